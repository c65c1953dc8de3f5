//! Reads the pages of one column chunk in order, and yields their levels and values.
//!
//! ```text
//! chunk            [header, dictionary page]  header, data page  header, data page  ...
//! data page, v1    compressed( length, repetition levels, length, definition levels, values )
//! data page, v2    repetition levels, definition levels, compressed( values )
//! ```
//!
//! Levels whose maximum is zero are left out. An *entry* is one pair of levels, with a value unless
//! it is null.

use std::rc::Rc;

use parquet::basic::CompressionCodec as Codec;

use super::codec::{Decompressor, StoredPage};
use super::dictionary::Dictionary;
use super::header::{self, PageKind};
use super::hybrid::HybridDecoder;
use super::page_spill::PageSpill;
use super::range_reader::{RangeReader, unwrap_error};
use super::source::PageSource;
use super::values::{RLE, ValueReader};
use super::verified::VerifiedFile;
use super::{Chunk, Result, check_size, corrupt, limits};
use crate::bits::width;
use crate::column::Values;
use crate::schema::{Leaf, Physical};

/// A cursor in a column chunk. Call `read_levels`, and then `read_values` for the entries that are
/// not null.
pub struct Pages {
    file: Rc<VerifiedFile>,
    page_spill: PageSpill,
    codec: Codec,
    physical: Physical,
    /// The maximum repetition level and the maximum definition level.
    levels_max: [u32; 2],
    /// This column's share of the reader's memory for pages.
    share_bytes: usize,
    /// The file offset of the next page header.
    next_page: u64,
    /// Entries whose levels have not been read, in the chunk and in the current page.
    entries_left: usize,
    page_entries_left: usize,
    dictionary: Option<Dictionary>,
    page: Option<Page>,
    /// The most extra memory that loading one of this chunk's pages has needed.
    transient_bytes: usize,
    /// The largest page so far, once decompressed.
    largest_page_bytes: usize,
    /// A longer page is refused, for a reader that has no scratch.
    pub page_bytes_max: usize,
    /// Such a reader also streams a dictionary of this size for as long as its indexes mostly ascend.
    pub streamed_bytes_min: usize,
}

/// The decoders of the current data page.
struct Page {
    /// For repetition levels and for definition levels, unless the column has none.
    levels: Vec<Option<(HybridDecoder, PageSource)>>,
    values: ValueReader,
}

impl Pages {
    pub fn new(
        file: &Rc<VerifiedFile>,
        page_spill: &PageSpill,
        chunk: &Chunk,
        leaf: &Leaf,
        share_bytes: usize,
    ) -> Result<Pages> {
        if chunk.is_in_other_file {
            return Err(corrupt("its columns are kept in other files"));
        }
        let start = chunk.first_page.map(u64::from);
        let (Some(start), Ok(entries_left)) = (start, usize::try_from(chunk.values)) else {
            return Err(corrupt("its footer misplaces a column"));
        };
        Ok(Pages {
            file: file.clone(),
            page_spill: page_spill.clone(),
            codec: chunk.codec,
            physical: leaf.physical,
            levels_max: [leaf.repetition_max().into(), leaf.definition_max().into()],
            share_bytes,
            next_page: start,
            entries_left,
            page_entries_left: 0,
            dictionary: None,
            page: None,
            transient_bytes: 0,
            largest_page_bytes: 0,
            page_bytes_max: usize::MAX,
            streamed_bytes_min: usize::MAX,
        })
    }

    pub fn is_exhausted(&self) -> bool {
        self.entries_left == 0
    }

    /// Replaces `levels` with those of up to `count` more entries, or of none at the chunk's end.
    /// The values of all earlier entries must have been read.
    pub fn read_levels(
        &mut self,
        count: usize,
        levels: &mut [Vec<u32>; 2],
        decompressor: &mut Decompressor,
    ) -> Result<()> {
        levels.iter_mut().for_each(Vec::clear);
        while self.page_entries_left == 0 && self.entries_left > 0 {
            self.page = None;
            self.load_next_page(0, decompressor)?;
        }
        let Some(page) = &mut self.page else { return Ok(()) };
        let count = count.min(self.page_entries_left);
        for ((out, reader), max) in levels.iter_mut().zip(&mut page.levels).zip(self.levels_max) {
            match reader {
                Some((hybrid, source)) => hybrid.read(source, count, out)?,
                None => out.resize(count, 0),
            }
            if max > 0 && crate::column::greatest(out) > max {
                return Err(corrupt("a page has a level that its column lacks"));
            }
        }
        self.page_entries_left -= count;
        self.entries_left -= count;
        Ok(())
    }

    /// How many of the next entries of a flat leaf are known to have values, with no look at their levels.
    pub fn defined_entries(&self) -> usize {
        match self.page.as_ref().map(|page| &page.levels[1]) {
            None => 0,
            Some(None) => self.page_entries_left,
            Some(Some((hybrid, _))) => {
                hybrid.repeats_of(self.levels_max[1]).min(self.page_entries_left)
            }
        }
    }

    /// Passes over the levels of so many of [`Pages::defined_entries`], whose values have been read.
    pub fn skip_levels(&mut self, count: usize) -> Result<()> {
        if let Some((hybrid, source)) = self.page.as_mut().and_then(|it| it.levels[1].as_mut()) {
            hybrid.skip(source, count)?;
        }
        self.page_entries_left -= count;
        self.entries_left -= count;
        Ok(())
    }

    /// As [`ValueReader::read`].
    pub fn read_values(
        &mut self,
        count: usize,
        bytes_max: usize,
        out: &mut Values,
    ) -> Result<usize> {
        let page = self.page.as_mut().expect("levels are read before values");
        page.values.read(self.dictionary.as_mut(), count, bytes_max, out)
    }

    /// Passes over the values of entries whose levels have been read.
    pub fn skip_values(&mut self, count: usize) -> Result<()> {
        self.page.as_mut().map_or(Ok(()), |page| page.values.skip(count))
    }

    /// Passes over up to `rows` entries of a flat leaf with their values, and returns how many. A page
    /// that it passes whole is not read, so it can also pass all that is left of a nested leaf.
    pub fn skip_rows(&mut self, rows: usize, decompressor: &mut Decompressor) -> Result<usize> {
        let rows = rows.min(self.entries_left);
        let entries_after = self.entries_left - rows;
        while let wanted @ 1.. = self.entries_left - entries_after {
            let Some(page) = self.page.as_mut().filter(|_| self.page_entries_left > 0) else {
                self.page = None;
                self.load_next_page(wanted, decompressor)?;
                continue;
            };
            let count = wanted.min(self.page_entries_left);
            if count < self.page_entries_left {
                page.values.skip(match &mut page.levels[1] {
                    Some((hybrid, source)) => hybrid.skip(source, count)?,
                    None => count,
                })?;
            }
            self.page_entries_left -= count;
            self.entries_left -= count;
        }
        Ok(rows)
    }

    pub fn memory_bytes(&self) -> usize {
        let page = self.page.as_ref().map_or(0, |page| {
            let levels = page.levels.iter().flatten().map(|(_, source)| source.memory_bytes());
            levels.sum::<usize>() + page.values.memory_bytes()
        });
        page + self.dictionary.as_ref().map_or(0, Dictionary::memory_bytes)
    }

    /// No value of the current page is longer.
    pub fn value_bytes_max(&self) -> usize {
        if matches!(self.physical, Physical::Bytes | Physical::Fixed(_)) {
            self.largest_page_bytes
        } else {
            8
        }
    }

    pub fn transient_bytes(&self) -> usize {
        self.transient_bytes
    }

    /// Reads the next page header, and opens that page as the dictionary or as the current data
    /// page. A data page of at most `skipped_max` entries is passed over instead.
    fn load_next_page(
        &mut self,
        skipped_max: usize,
        decompressor: &mut Decompressor,
    ) -> Result<()> {
        limits::begin_page();
        let mut input = RangeReader::new(&self.file, self.next_page..self.file.len(), 1);
        let header = header::read(&mut input).map_err(unwrap_error)?;
        if header.uncompressed_bytes > self.page_bytes_max {
            return Err(limits::too_large("a page", self.page_bytes_max));
        }
        self.largest_page_bytes = self.largest_page_bytes.max(header.uncompressed_bytes);
        let range = input.position()..input.position() + header.compressed_bytes as u64;
        self.next_page = range.end;
        if let PageKind::Data { entries, .. } | PageKind::DataV2 { entries, .. } = header.page
            && (1..=skipped_max).contains(&entries)
        {
            self.entries_left -= entries;
            return Ok(());
        }
        let mut stored = StoredPage {
            file: self.file.clone(),
            range,
            codec: self.codec,
            uncompressed_bytes: header.uncompressed_bytes,
            page_spill: self.page_spill.clone(),
            window_bytes: 0,
        };
        if header.crc.is_some() && header.crc != Some(stored.crc()?) {
            return Err(corrupt("a page fails its checksum"));
        }

        let held_bytes = self.dictionary.as_ref().map_or(0, Dictionary::memory_bytes);
        let share_bytes = self.share_bytes.saturating_sub(held_bytes).max(self.share_bytes / 4);
        let (entries, encoding, levels, source) = match header.page {
            PageKind::Other => return Ok(()),
            PageKind::Dictionary { values } => {
                self.transient_bytes =
                    (header.uncompressed_bytes + header.compressed_bytes).min(3 << 20);
                let opened = Dictionary::open(
                    stored.with_window()?,
                    values,
                    self.physical,
                    share_bytes,
                    self.streamed_bytes_min,
                    decompressor,
                );
                self.dictionary = Some(opened?);
                return Ok(());
            }
            PageKind::Data { entries, encoding, level_encodings } => {
                let mut source =
                    PageSource::open(stored.with_window()?, share_bytes, decompressor)?;
                let mut levels = [Vec::new(), Vec::new()];
                for kind in (0..2).filter(|&kind| self.levels_max[kind] > 0) {
                    if level_encodings[kind] != RLE {
                        return Err(corrupt("its levels are in an encoding retired in 2013"));
                    }
                    let length = source.length()?;
                    levels[kind] = source.split_off(length)?;
                }
                (entries, encoding, levels, source)
            }
            PageKind::DataV2 { entries, encoding, level_bytes: [first, second], compressed } => {
                if first + second > header.compressed_bytes.min(header.uncompressed_bytes) {
                    return Err(corrupt("a page is shorter than its levels"));
                }
                check_size("a page", first + second)?;
                let values_start = stored.range.start + (first + second) as u64;
                let definitions_start = stored.range.start + first as u64;
                let repetitions = self.file.read(stored.range.start..definitions_start)?;
                let definitions = self.file.read(definitions_start..values_start)?;
                stored.range.start = values_start;
                stored.uncompressed_bytes -= first + second;
                stored.codec = if compressed { self.codec } else { Codec::UNCOMPRESSED };
                let source = PageSource::open(stored.with_window()?, share_bytes, decompressor)?;
                (entries, encoding, [repetitions, definitions], source)
            }
        };
        if entries > self.entries_left {
            return Err(corrupt("a page has more values than its column"));
        }
        let loading_bytes = source.transient_bytes().max(header.compressed_bytes.min(share_bytes));
        self.transient_bytes = self.transient_bytes.max(loading_bytes);
        let levels = levels.into_iter().zip(self.levels_max).map(|(bytes, max)| {
            (max > 0)
                .then(|| Ok((HybridDecoder::new(width(max.into()))?, PageSource::from(bytes))))
                .transpose()
        });
        let values = ValueReader::new(self.physical, source, encoding, entries);
        self.page = Some(Page { levels: levels.collect::<Result<_>>()?, values });
        self.page_entries_left = entries;
        Ok(())
    }
}
