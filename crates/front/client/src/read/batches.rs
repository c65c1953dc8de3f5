//! Reads a file in batches whose size in bytes is bounded, however unevenly long its rows are.
//!
//! Arrow's reader fills each batch with a fixed number of rows. So every page is measured before that
//! reader gets it. If the batch could grow too large, the reader is stopped, and the row group is read
//! again in smaller batches, of which the rows that were already yielded are dropped.
//!
//! That reader also holds each page whole. So from the first page that is too large for that, the file is
//! read through [`PageStreams`].

use std::collections::{HashMap, VecDeque};
use std::io::BufReader;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use arrow_array::RecordBatch;
use arrow_schema::ArrowError;
use lazyjoin_model::MIB;
use lazyjoin_rows::{PageStreams, next_page_size};
use parquet::arrow::FieldLevels;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowGroups};
use parquet::basic::{Compression, Encoding, Type};
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{AsBytes, DataType};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::ChunkReader;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;

use super::chunks::ChunkedFile;

/// Only a batch of one row may be larger.
const BATCH_BYTES_MAX: u64 = 32 * MIB;
/// One page of each column may take so much together, and each so much, before they are streamed.
const PAGES_BYTES: usize = 128 << 20;
const PAGE_BYTES_MIN: usize = 2 << 20;
const PAGE_BYTES_MAX: usize = 16 << 20;
const SHRINK_FACTOR: usize = 4;
/// What Arrow needs for a value's offset and levels.
const OVERHEAD_BYTES: u64 = 8;
const MEASURED_ROWS_MAX: u64 = 1024;

pub(super) struct Batches {
    file: Arc<ChunkedFile>,
    footer: Arc<ParquetMetaData>,
    levels: FieldLevels,
    leaves: usize,
    usual_rows: usize,
    yielded_rows: u64,
}

/// One reader's passage over some row groups.
#[derive(Clone)]
struct Attempt {
    file: Arc<ChunkedFile>,
    footer: Arc<ParquetMetaData>,
    groups: Range<usize>,
    batch_rows: usize,
    /// The largest page that may be held, or `None` if pages are streamed.
    page_bytes_max: Option<usize>,
    tally: Arc<Mutex<Tally>>,
}

/// At most how many bytes the pages that have been read can add to the present batch.
#[derive(Default)]
struct Tally {
    bytes: u64,
    /// The part of each leaf's latest page, which goes on into the next batch.
    latest: HashMap<usize, u64>,
    is_too_large: bool,
    /// Whether what is too large is a page, and not the batch.
    needs_streams: bool,
}

impl Batches {
    pub fn new(
        file: ChunkedFile,
        footer: Arc<ParquetMetaData>,
        levels: FieldLevels,
        leaves: usize,
        usual_rows: usize,
    ) -> Batches {
        Batches { file: file.into(), footer, levels, leaves, usual_rows, yielded_rows: 0 }
    }

    /// Passes each row to `sink` once, until the file ends or `sink` returns false.
    pub fn read(
        mut self,
        mut sink: impl FnMut(RecordBatch) -> Result<bool, ArrowError>,
    ) -> Result<(), ArrowError> {
        let mut starts = vec![0_u64];
        for group in self.footer.row_groups() {
            starts.push(starts[starts.len() - 1].saturating_add(group.num_rows() as u64));
        }
        let count = starts.len() - 1;
        let group_of = |row: u64| starts.partition_point(|&start| start <= row) - 1;
        let (mut groups, mut batch_rows) = (0..count, self.usual_rows);
        let page_bytes = (PAGES_BYTES / self.leaves.max(1)).clamp(PAGE_BYTES_MIN, PAGE_BYTES_MAX);
        let mut streams = None;
        while !groups.is_empty() {
            let (file, footer, tally) = (self.file.clone(), self.footer.clone(), Arc::default());
            let page_bytes_max = streams.is_none().then_some(page_bytes);
            let attempt =
                Attempt { file, footer, groups: groups.clone(), batch_rows, page_bytes_max, tally };
            let mut row = starts[groups.start];
            let reader = ParquetRecordBatchReader::try_new_with_row_groups(
                &self.levels,
                &attempt,
                batch_rows,
                None,
            );
            for batch in reader? {
                if attempt.tally().is_too_large {
                    break;
                }
                let batch = batch?;
                let (rows, repeated) = (batch.num_rows(), (self.yielded_rows - row) as usize);
                attempt.tally().begin_batch();
                row += rows as u64;
                self.yielded_rows = self.yielded_rows.max(row);
                if rows > repeated && !sink(batch.slice(repeated, rows - repeated))? {
                    return Ok(());
                }
            }
            // Where a reader begins again depends on the footer's counts, so those must be right.
            let miscounted =
                || ArrowError::ParquetError("a row group has too many or too few rows".into());
            if attempt.tally().needs_streams {
                let file = Rc::new(ChunkedFile::clone(&self.file));
                let opened = PageStreams::open(file, self.leaves, self.leaves * page_bytes);
                streams = Some(opened.map_err(|it| ArrowError::ParquetError(it.to_string()))?);
                groups.start = group_of(self.yielded_rows).min(groups.end - 1);
            } else if attempt.tally().is_too_large {
                let (first, last) =
                    (group_of(self.yielded_rows), group_of(row + batch_rows as u64));
                groups = first..count.min(last.max(first) + 1);
                batch_rows = batch_rows.div_ceil(SHRINK_FACTOR);
            } else if row == starts[groups.end] {
                (groups, batch_rows) = (groups.end..count, self.usual_rows);
            } else {
                return Err(miscounted());
            }
        }
        Ok(())
    }
}

impl Tally {
    fn begin_batch(&mut self) {
        self.bytes = self.latest.values().sum();
    }
}

impl Attempt {
    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl RowGroups for Attempt {
    fn num_rows(&self) -> usize {
        self.row_groups().map(|group| group.num_rows() as usize).sum()
    }

    fn column_chunks(&self, leaf: usize) -> Result<Box<dyn PageIterator>> {
        Ok(Box::new(Chunks { attempt: self.clone(), leaf }))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(self.footer.row_groups()[self.groups.clone()].iter())
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.footer
    }
}

/// One leaf's chunk of each row group.
struct Chunks {
    attempt: Attempt,
    leaf: usize,
}

impl PageIterator for Chunks {}

impl Iterator for Chunks {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        let Attempt { groups, footer, .. } = &mut self.attempt;
        let group = groups.find(|&it| footer.row_group(it).num_rows() > 0)?;
        let (attempt, leaf) = (self.attempt.clone(), self.leaf);
        let group = self.attempt.footer.row_group(group);
        let (chunk, rows) = (group.column(leaf), group.num_rows() as usize);
        let column = chunk.column_descr_ptr();
        let pages = match attempt.page_bytes_max {
            Some(_) => SerializedPageReader::new(attempt.file.clone(), chunk, rows, None)
                .map(|it| Box::new(it) as _),
            None => PageStreams::of(leaf, chunk),
        };
        let ((start, bytes), codec) = (chunk.byte_range(), chunk.compression());
        let unread = start..start.saturating_add(bytes);
        Some(pages.map(|pages| {
            let (dictionary, entry_bytes_max) = Default::default();
            Box::new(MeasuredPages {
                pages,
                unread,
                codec,
                attempt,
                leaf,
                column,
                dictionary,
                entry_bytes_max,
            }) as _
        }))
    }
}

struct MeasuredPages {
    pages: Box<dyn PageReader>,
    unread: Range<u64>,
    codec: Compression,
    attempt: Attempt,
    leaf: usize,
    column: ColumnDescPtr,
    dictionary: Option<Page>,
    entry_bytes_max: u64,
}

impl MeasuredPages {
    /// Stops the attempt before a page that must be streamed.
    fn admit_next(&mut self) -> Result<()> {
        let Some(bytes_max) = self.attempt.page_bytes_max.filter(|_| !self.unread.is_empty())
        else {
            return Ok(());
        };
        let open = |position| Ok(BufReader::new(self.attempt.file.get_read(position)?));
        let (bytes, next) = next_page_size(self.unread.start, open)?;
        self.unread.start = next;
        // Arrow's reader inflates these to their ends, whatever size the page states.
        let may_understate =
            matches!(self.codec, Compression::GZIP(_) | Compression::BROTLI(_) | Compression::LZ4);
        if bytes <= bytes_max && !may_understate {
            return Ok(());
        }
        let mut tally = self.attempt.tally();
        (tally.is_too_large, tally.needs_streams) = (true, true);
        Err(ParquetError::General("the page is too large".into()))
    }

    fn charge(&self, page: &Page) -> Result<()> {
        let (mut tally, mut bytes) = (self.attempt.tally(), self.bound(page));
        let varies = self.column.max_rep_level() > 0 || self.width().is_none();
        if varies && tally.bytes.saturating_add(bytes) > BATCH_BYTES_MAX / 2 {
            // If the page is malformed, Arrow's reader will say how.
            bytes = self.measure(page).map_or(bytes, |exact| exact.min(bytes));
        }
        bytes = bytes.min(BATCH_BYTES_MAX + 1);
        tally.bytes += bytes;
        tally.latest.insert(self.leaf, bytes);
        tally.is_too_large |= tally.bytes > BATCH_BYTES_MAX && self.attempt.batch_rows > 1;
        match tally.is_too_large {
            true => Err(ParquetError::General("the batch is too large".into())),
            false => Ok(()),
        }
    }

    /// fastparquet ends each page with eight zeros. Arrow's reader refuses them after values of a
    /// fixed length, as which it is given INT96.
    fn without_padding(&self, mut page: Page) -> Page {
        const PADDING: [u8; 8] = [0; 8];
        let width = match self.column.physical_type() {
            Type::INT96 => 12,
            Type::FIXED_LEN_BYTE_ARRAY => self.column.type_length() as usize,
            _ => return page,
        };
        if self.column.max_rep_level() == 0
            && let Page::DataPage {
                buf,
                encoding: Encoding::PLAIN,
                def_level_encoding: Encoding::RLE,
                ..
            } = &mut page
            && let Some(unpadded) = buf.strip_suffix(&PADDING)
        {
            let levels = match (self.column.max_def_level(), unpadded.first_chunk()) {
                (1.., Some(length)) => 4 + u32::from_le_bytes(*length) as usize,
                _ => 0,
            };
            let is_whole = |end: usize| end >= levels && (end - levels).is_multiple_of(width);
            if !is_whole(buf.len()) && is_whole(unpadded.len()) {
                buf.truncate(unpadded.len());
            }
        }
        page
    }

    fn width(&self) -> Option<u64> {
        match self.column.physical_type() {
            Type::BYTE_ARRAY => None,
            Type::FIXED_LEN_BYTE_ARRAY => Some(self.column.type_length() as u64),
            _ => Some(8),
        }
    }

    /// At most what the page adds to one batch, without decoding it.
    fn bound(&self, page: &Page) -> u64 {
        let (mut values, page_bytes) = (u64::from(page.num_values()), page.buffer().len() as u64);
        if self.column.max_rep_level() == 0 {
            values = values.min(self.attempt.batch_rows as u64);
        }
        let each = |bytes: u64| values.saturating_mul(bytes.saturating_add(OVERHEAD_BYTES));
        match (self.width(), page.encoding()) {
            (Some(width), _) => each(width),
            (_, Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY) => {
                each(self.entry_bytes_max)
            }
            (_, Encoding::DELTA_BYTE_ARRAY) => each(page_bytes),
            _ => each(0) + page_bytes,
        }
    }

    /// The most that the page adds to one batch.
    fn measure(&self, page: &Page) -> Result<u64> {
        let pages = self.dictionary.iter().chain([page]).cloned().collect();
        match get_column_reader(self.column.clone(), Box::new(HeldPages(pages))) {
            ColumnReader::BoolColumnReader(it) => self.measure_with(it, page),
            ColumnReader::Int32ColumnReader(it) => self.measure_with(it, page),
            ColumnReader::Int64ColumnReader(it) => self.measure_with(it, page),
            ColumnReader::Int96ColumnReader(it) => self.measure_with(it, page),
            ColumnReader::FloatColumnReader(it) => self.measure_with(it, page),
            ColumnReader::DoubleColumnReader(it) => self.measure_with(it, page),
            ColumnReader::ByteArrayColumnReader(it) => self.measure_with(it, page),
            ColumnReader::FixedLenByteArrayColumnReader(it) => self.measure_with(it, page),
        }
    }

    fn measure_with<T: DataType>(
        &self,
        mut reader: ColumnReaderImpl<T>,
        page: &Page,
    ) -> Result<u64> {
        // Only these values are copied when they are decoded, and lists can be of any length.
        let is_copied = page.encoding() == Encoding::DELTA_BYTE_ARRAY;
        let row_bytes_max = if is_copied { page.buffer().len() } else { 0 } as u64;
        let at_once = match u64::from(page.num_values()) > MIB && self.column.max_rep_level() > 0 {
            true => 1,
            false => (BATCH_BYTES_MAX / row_bytes_max.max(1)).clamp(1, MEASURED_ROWS_MAX) as usize,
        };
        let (mut total, mut row, mut longest_row) = (0, 0, 0_u64);
        loop {
            let (mut definitions, mut repetitions, mut values) = (vec![], vec![], vec![]);
            let (_, _, levels) = reader.read_records(
                at_once,
                Some(&mut definitions),
                Some(&mut repetitions),
                &mut values,
            )?;
            if levels == 0 {
                return Ok(longest_row.saturating_mul(self.attempt.batch_rows as u64).min(total));
            }
            let mut lengths = values.iter().map(|value| value.as_bytes().len() as u64);
            for level in 0..levels {
                let is_null =
                    definitions.get(level).is_some_and(|&it| it < self.column.max_def_level());
                let length = if is_null { None } else { lengths.next() };
                let bytes = OVERHEAD_BYTES + self.width().or(length).unwrap_or(0);
                row =
                    bytes + if repetitions.get(level).is_some_and(|&it| it > 0) { row } else { 0 };
                (total, longest_row) = (total + bytes, longest_row.max(row));
            }
        }
    }
}

/// The longest of some strings, each of which follows its length.
fn longest_entry(mut entries: &[u8]) -> u64 {
    let mut longest = 0;
    while let Some((length, rest)) = entries.split_first_chunk() {
        let length = u32::from_le_bytes(*length);
        longest = longest.max(length);
        entries = rest.get(length as usize..).unwrap_or_default();
    }
    longest.into()
}

impl PageReader for MeasuredPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.admit_next()?;
        let page = self.pages.get_next_page()?.map(|page| self.without_padding(page));
        match &page {
            Some(page) if page.is_dictionary_page() => {
                self.entry_bytes_max = self.width().unwrap_or_else(|| longest_entry(page.buffer()));
                self.dictionary = Some(page.clone());
            }
            Some(page) => self.charge(page)?,
            None => {}
        }
        Ok(page)
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.pages.at_record_boundary()
    }
}

impl Iterator for MeasuredPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}

/// One data page, after its dictionary if it has one.
struct HeldPages(VecDeque<Page>);

impl PageReader for HeldPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        Ok(self.0.pop_front())
    }

    /// It is asked only for what follows the data page.
    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        Ok(None)
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }
}

impl Iterator for HeldPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.0.pop_front().map(Ok)
    }
}
