//! Writes a segment, which is one zstd-compressed Parquet file, and checksums it on the way.
//!
//! ```text
//!            many rows, a column at a time
//! append ---------------------------------> Page --ChunkWriter--> Pages --> file
//!    `---- a few rows ----> Staged -------'                       of the open row group
//!
//! file        "PAR1"  row group ...  page indexes  footer  footer length  "PAR1"
//! row group   a column chunk for each leaf, and then the Bloom filters of the keys
//! chunk       [dictionary page]  data page  data page  ...
//! ```
//!
//! Pages are encoded here rather than by the `parquet` crate's column writer. The result is half
//! of a join's network traffic, so each column's encoding is chosen by trial. The library given the
//! same trials is nearly as compact, but it is much slower and exceeds a small memory budget.
//! journal/parquet-writer.md has the measurements.

mod bloom;
mod choice;
mod chunk;
mod compress;
mod copy;
mod dictionary;
mod encode;
mod encoding_cache;
mod footer;
mod leaf;
mod packing;
mod page;
mod page_index;
mod pages;
mod runs;
mod spool;
mod staged;
mod stated;
mod statistics;

use std::io::Write;
use std::ops::Range;

use lazyjoin_model::{ColumnStats, Encodings, FileStats};
use parquet::errors::ParquetError;

use crate::column::{Batch, Column, Kind, SLOT_BYTES, length_of};
use crate::schema::{Field, Physical};
use crate::{Checksummer, ChunkSums, JoinError, NewScratch};
use chunk::{ChunkWriter, LeafMemory};
use compress::{Compressor, LONG_PAGE_BYTES_MAX};
pub(crate) use encoding_cache::EncodingCache;
pub(crate) use footer::footer_of_result;
pub use footer::is_result_file;
use footer::{Chunk, Footer};
use leaf::{LeafWriter, Source};
pub use packing::PackablePage;
use runs::Runs;
use staged::Staged;
pub use stated::statistics_of_result;

/// Shorter pages let a reader skip more, but make the file larger: see journal/result-indexes.md.
const PAGE_ROWS_MAX: usize = 32 << 10;
/// Fewer rows are staged until more come, unless the table is too wide for that to gain much.
const PAGE_ROWS_MIN: usize = 8 << 10;
/// A row's entry in a dictionary and in its hash table, apart from a string's bytes.
const DICTIONARY_ROW_BYTES: usize = 24;
/// A caller can be cancelled, and shows progress, only between two calls.
const APPEND_BYTES_MAX: usize = 128 << 20;
/// zstd is sure to find the repeats of a value that is at most this long.
const SHORT_VALUE_BYTES_MAX: usize = 256;
/// See [`Compressor::growth_max`].
const GROWTH_MAX: f64 = 1.02;
const FAST_LINK_GROWTH_MAX: f64 = 1.07;
/// Of one file. Any further ones are copied as they are.
const PACKABLE_PAGES_MAX: usize = 4 << 10;
const GROUP_ROWS_MAX: usize = 1 << 20;
/// A row group's Bloom filters take at most its size over this, and so do its column indexes.
const INDEX_BYTES_DIVISOR: usize = 32;
/// What a row group's column indexes may take however small it is.
const COLUMN_INDEX_BYTES_MIN: usize = 16 << 10;
/// Staging more than this would only make pages larger.
const STAGED_BYTES_MAX: usize = 16 << 20;

/// Writes one Parquet file within a memory budget. Call `append` for each batch of rows, and then
/// `finish`. It decides by itself where pages and row groups end.
pub(crate) struct SegmentWriter<'a> {
    sink: Sink<'a>,
    footer: Footer,
    /// One for each leaf of the result.
    leaves: Vec<LeafWriter<'a>>,
    compressor: Compressor,
    staged_bytes_max: usize,
    group_bytes_max: usize,
    staged_rows: usize,
    /// The rows in the finished pages of the open row group.
    group_rows: usize,
}

/// How the files of one result are written.
pub(crate) struct FileFormat<'a> {
    pub fields: &'a [Field],
    pub encodings: Encodings,
    pub encoding_cache: &'a EncodingCache,
}

#[derive(Clone)]
pub(crate) struct WrittenFile {
    pub stats: FileStats,
    pub sums: ChunkSums,
    /// Empty if a row group was copied that had no statistics.
    pub columns: Vec<ColumnStats>,
    pub packable: Vec<PackablePage>,
}

/// Selected rows of a column, in the order in which to write them. A row may appear many times.
#[derive(Clone, Copy)]
pub(crate) struct Selection<'a> {
    pub column: &'a Column,
    /// Whether any row of the column is null, selected or not.
    pub has_nulls: bool,
    pub rows: &'a [u32],
}

impl Selection<'_> {
    /// The length of the longest selected string, or zero.
    pub fn longest(self) -> usize {
        let values = &self.column.values;
        let rows = if values.kind == Kind::Bytes { self.rows } else { &[] };
        rows.iter().map(|&row| length_of(values.words[row as usize])).max().unwrap_or(0)
    }
}

/// The output, and the checksums of what has been written to it.
struct Sink<'a> {
    out: &'a mut dyn Write,
    checksummer: Checksummer,
    packable: Vec<PackablePage>,
}

impl<'a> Sink<'a> {
    fn new(out: &'a mut dyn Write) -> Sink<'a> {
        Sink { out, checksummer: Checksummer::new(), packable: Vec::new() }
    }

    fn write(&mut self, bytes: &[u8]) -> Result<(), JoinError> {
        self.checksummer.update(bytes);
        self.out.write_all(bytes).map_err(JoinError::Write)
    }

    fn position(&self) -> u64 {
        self.checksummer.bytes()
    }
}

fn unwritable(error: ParquetError) -> JoinError {
    JoinError::Unwritable(error.to_string())
}

impl<'a> SegmentWriter<'a> {
    /// A quarter of `memory_bytes` is for staged values, a quarter for encoding a page, and half
    /// for the open row group.
    pub fn new(
        format: FileFormat<'a>,
        memory_bytes: usize,
        out: &'a mut dyn Write,
        new_scratch: NewScratch<'_>,
    ) -> Result<SegmentWriter<'a>, JoinError> {
        let FileFormat { fields, encodings, encoding_cache } = format;
        let footer = Footer::new(fields, new_scratch()).map_err(unwritable)?;
        // Long pages wait uncompressed, so together they may take only half of the row group's memory.
        let leaves = fields.iter().flat_map(|field| field.leaves());
        let staged_bytes_max = (memory_bytes / 4).min(STAGED_BYTES_MAX);
        let spare_bytes = staged_bytes_max / 4 / footer.descriptor.num_columns().max(1);
        let doubles = leaves.filter(|leaf| leaf.physical == Physical::Double).count();
        let long_page_bytes = (memory_bytes / 4 / doubles.max(2)).min(LONG_PAGE_BYTES_MAX);
        let mut leaves = Vec::new();
        for field in fields {
            for (at, leaf) in field.leaves().into_iter().enumerate() {
                let candidates =
                    choice::candidates(leaf.physical, field.hints_dictionary(), encodings);
                let chunk = ChunkWriter::new(
                    leaf.clone(),
                    footer.descriptor.column(leaves.len()),
                    candidates,
                    field.categories(at),
                    encoding_cache,
                    leaves.len(),
                    LeafMemory { long_page_bytes, spare_bytes },
                );
                leaves.push(LeafWriter { staged: Staged::new(leaf), chunk });
            }
        }
        let mut sink = Sink::new(out);
        sink.write(b"PAR1")?;
        Ok(SegmentWriter {
            sink,
            footer,
            leaves,
            compressor: Compressor::new(GROWTH_MAX),
            staged_bytes_max,
            group_bytes_max: memory_bytes / 2,
            staged_rows: 0,
            group_rows: 0,
        })
    }

    /// Names the leaves by which readers look rows up. A chunk that already has a page gets no Bloom filter.
    pub fn set_keys(&mut self, leaves: &[usize]) {
        let bytes = self.group_bytes_max / INDEX_BYTES_DIVISOR / leaves.len().max(1);
        leaves.iter().for_each(|&leaf| self.leaves[leaf].chunk.set_key(bytes));
    }

    /// Lets the file be a little larger, where that saves more time than sending it takes.
    pub fn expect_fast_link(&mut self) {
        self.compressor.growth_max = FAST_LINK_GROWTH_MAX;
    }

    /// How many rows of up to `row_bytes` each are worth collecting for one [`SegmentWriter::append`].
    /// The budget has room for their row numbers.
    pub fn rows_per_append(&self, row_bytes: usize) -> usize {
        let rows = (self.staged_bytes_max / DICTIONARY_ROW_BYTES).min(GROUP_ROWS_MAX / 2);
        rows.min(APPEND_BYTES_MAX / row_bytes.max(1)).max(1)
    }

    /// How many rows of up to `row_bytes` each may be copied at once, in all their columns.
    pub fn rows_per_copy(&self, row_bytes: usize) -> usize {
        // One byte of a nested leaf can hold a whole value with its levels, which takes a word when
        // it is staged.
        let has_nested = self.leaves.iter().any(|it| it.staged.leaf.is_nested());
        let growth = if has_nested { SLOT_BYTES / 2 } else { 1 };
        let rows = self.copy_bytes_max() / (growth * row_bytes + self.leaves.len());
        rows.clamp(1, PAGE_ROWS_MAX / 8)
    }

    /// The memory in which a caller may hold copies of the values that it appends.
    pub fn copy_bytes_max(&self) -> usize {
        self.staged_bytes_max / 4
    }

    /// Appends any number of `rows`. `selections` has an item for each leaf, which is `None` if the leaf
    /// is null in all of them. The more rows come at once, the quicker each is written.
    pub fn append<'c>(
        &mut self,
        selections: impl Iterator<Item = Option<Selection<'c>>>,
        rows: usize,
    ) -> Result<(), JoinError> {
        let (selections, mut all_runs) = (Vec::from_iter(selections), Vec::<Runs>::new());
        let find = |all: &[Runs], rows| all.iter().position(|it| std::ptr::eq(it.all_rows, rows));
        for Selection { column, rows, .. } in selections.iter().flatten() {
            if find(&all_runs, *rows).is_none() {
                all_runs.push(Runs::of(rows, column.len()));
            }
        }
        let with_runs = |it: Selection<'c>| Some((it, &all_runs[find(&all_runs, it.rows)?]));
        let sources = Vec::from_iter(selections.iter().map(|it| it.and_then(with_runs)));

        let stageable_rows = self.staged_bytes_max / (SLOT_BYTES + 1) / self.leaves.len().max(1);
        let (rows_min, mut rest) = ((stageable_rows / 2).clamp(2, PAGE_ROWS_MIN), 0..rows);
        while !rest.is_empty() {
            let fitting = sources.iter().flatten().map(|&it| self.rows_that_fit(it, rest.clone()));
            let rows_max = fitting.fold(self.rows_per_append(0), usize::min);
            let part = rest.start..rest.start + rest.len().div_ceil(rest.len().div_ceil(rows_max));
            rest.start = part.end;
            if part.len() >= rows_min {
                self.write_columns(&sources, part)?;
                continue;
            }
            let longest =
                |&(it, _): &Source| Selection { rows: &it.rows[part.clone()], ..it }.longest();
            let string_bytes: usize = sources.iter().flatten().map(longest).sum();
            let step = self.rows_per_copy(string_bytes + SLOT_BYTES * sources.len());
            for start in part.clone().step_by(step) {
                self.stage(&sources, start..part.end.min(start + step))?;
            }
        }
        Ok(())
    }

    /// How many of the first rows of `part` have strings that one column may add to its chunk at once.
    /// It is at least one.
    fn rows_that_fit(&self, (selection, runs): Source, part: Range<usize>) -> usize {
        let values = &selection.column.values;
        if values.kind != Kind::Bytes {
            return part.len();
        }
        if runs.covers_much_of(part.clone(), values.len()) {
            let (longest, bytes_max) = (values.length_max(), self.staged_bytes_max);
            if longest <= SHORT_VALUE_BYTES_MAX
                && (longest * runs.count_within(part.clone()) <= bytes_max
                    || values.string_bytes() + longest * runs.repeats <= bytes_max)
            {
                return part.len();
            }
        }
        let ((rows, lengths), mut fitting, mut bytes) = (runs.within(part), 0, 0);
        for (at, &row) in rows.iter().enumerate() {
            let size = length_of(values.words[row as usize]);
            let count = lengths.as_ref().map_or(1, |lengths| lengths[at] as usize);
            bytes += if size <= SHORT_VALUE_BYTES_MAX { size } else { size * count };
            if bytes > self.staged_bytes_max {
                fitting += count.saturating_sub((bytes - self.staged_bytes_max).div_ceil(size));
                break;
            }
            fitting += count;
        }
        fitting.max(1)
    }

    /// Writes a `part` of the rows a column at a time, so that each column is in the cache while it is
    /// gathered. If the row group fills its memory on the way, it ends with these rows, and from then on
    /// each column goes to the file as soon as it has them.
    fn write_columns(
        &mut self,
        sources: &[Option<Source>],
        part: Range<usize>,
    ) -> Result<(), JoinError> {
        if self.staged_rows > 0 && self.is_group_full() {
            self.write_group()?;
        }
        self.write_staged_in_open_group(false, 0)?;
        self.group_rows += part.len();
        let (mut bytes, bytes_max) = self.group_bytes();
        let (zstd, mut written) = (&mut self.compressor, Vec::new());
        let mut is_last = self.group_rows + part.len() > GROUP_ROWS_MAX;
        for (at, &source) in sources.iter().enumerate() {
            let leaf = &mut self.leaves[at];
            bytes -= leaf.chunk.group_bytes();
            leaf.write_pages(source, part.clone(), is_last, self.staged_bytes_max, zstd)?;
            bytes += leaf.chunk.group_bytes();
            is_last |= bytes >= bytes_max;
            while is_last && written.len() <= at {
                written.push(self.leaves[written.len()].chunk.write_chunk(zstd, &mut self.sink)?);
            }
        }
        if is_last { self.close_group(written) } else { Ok(()) }
    }

    /// Stages a `part` of the rows, which is no longer than [`SegmentWriter::rows_per_copy`].
    fn stage(&mut self, sources: &[Option<Source>], part: Range<usize>) -> Result<(), JoinError> {
        let (bytes_max, zstd) = (self.staged_bytes_max, &mut self.compressor);
        let (mut staged_bytes, mut has_early_pages) = (0, false);
        for (leaf, &source) in self.leaves.iter_mut().zip(sources) {
            has_early_pages |= leaf.stage(source, part.clone(), bytes_max, zstd)?;
            // The lists of many columns can be too much together.
            if leaf.staged.leaf.is_nested() && staged_bytes > 2 * bytes_max {
                leaf.write_early_page(zstd, bytes_max)?;
                has_early_pages = true;
            }
            staged_bytes += leaf.staged.bytes();
        }
        self.staged_rows += part.len();
        if has_early_pages {
            self.write_staged_in_open_group(false, bytes_max / self.leaves.len())?;
            return if self.is_group_full() { self.write_group() } else { Ok(()) };
        }
        let plain_bytes = self.leaves.iter().map(|it| it.staged.plain_bytes()).max().unwrap_or(0);
        if self.staged_rows >= PAGE_ROWS_MAX || staged_bytes.max(2 * plain_bytes) > bytes_max {
            self.write_staged(false)?;
        }
        Ok(())
    }

    /// Appends rows of a batch that has a column for each leaf.
    pub fn append_rows(&mut self, batch: &Batch, rows: &[u32]) -> Result<(), JoinError> {
        let select = |column| Some(Selection { column, has_nulls: true, rows });
        self.append(batch.columns.iter().map(select), rows.len())
    }

    /// Whether a single row of `row_bytes` exceeds the memory for a row group.
    pub fn overflows(&self, row_bytes: usize) -> bool {
        row_bytes > self.group_bytes_max
    }

    /// Writes one very large row as a row group of its own. It goes a column at a time, so that
    /// only one of its values is copied at once.
    pub fn append_group<'c>(
        &mut self,
        selections: impl Iterator<Item = Option<Selection<'c>>>,
    ) -> Result<(), JoinError> {
        self.end_group()?;
        let mut written = Vec::new();
        let zstd = &mut self.compressor;
        for (leaf, selection) in self.leaves.iter_mut().zip(selections) {
            leaf.write_only_row(selection, self.staged_bytes_max, zstd)?;
            written.push(leaf.chunk.write_chunk(zstd, &mut self.sink)?);
        }
        self.group_rows = 1;
        self.close_group(written)
    }

    fn end_group(&mut self) -> Result<(), JoinError> {
        if self.staged_rows > 0 {
            self.write_staged(true)?;
        }
        if self.group_rows > 0 { self.write_group() } else { Ok(()) }
    }

    /// Writes the last row group and the footer, and gives the output back.
    pub fn finish_file(mut self) -> Result<(WrittenFile, &'a mut dyn Write), JoinError> {
        self.end_group()?;
        let (rows, parts_max) = (self.footer.rows, self.footer.groups.max(1) as u32);
        let totals = std::mem::take(&mut self.footer.totals);
        let columns = match totals.iter().any(Option::is_some) {
            true => totals.into_iter().map(Option::unwrap_or_default).collect(),
            false => Vec::new(),
        };
        self.footer.finish(&mut self.sink)?;
        self.sink.out.flush().map_err(JoinError::Write)?;

        let sums = self.sink.checksummer.finish();
        let decoded_bytes = self.leaves.iter().map(|leaf| leaf.chunk.decoded_bytes).sum();
        let stats = sums.file_stats(rows, decoded_bytes, parts_max);
        Ok((WrittenFile { stats, sums, columns, packable: self.sink.packable }, self.sink.out))
    }

    /// Turns the staged rows into one page of each column. `is_last` says that the row group ends
    /// after them.
    fn write_staged(&mut self, is_last: bool) -> Result<(), JoinError> {
        if self.is_group_full() {
            self.write_group()?;
        }
        self.write_staged_in_open_group(is_last, self.staged_bytes_max / self.leaves.len())
    }

    /// Each leaf keeps at most `keep_bytes` of buffers.
    fn write_staged_in_open_group(
        &mut self,
        is_last: bool,
        keep_bytes: usize,
    ) -> Result<(), JoinError> {
        for leaf in &mut self.leaves {
            leaf.write_staged(&mut self.compressor, is_last, keep_bytes)?;
        }
        self.group_rows += std::mem::take(&mut self.staged_rows);
        Ok(())
    }

    /// The memory of the open row group, and its limit. The footer's latest row groups take up to half
    /// of that.
    fn group_bytes(&self) -> (usize, usize) {
        let footer_bytes = self.footer.memory_bytes().min(self.group_bytes_max / 2);
        let bytes = self.leaves.iter().map(|leaf| leaf.chunk.group_bytes()).sum();
        (bytes, self.group_bytes_max - footer_bytes)
    }

    /// Whether the open row group must end before the staged rows are added.
    fn is_group_full(&self) -> bool {
        let (bytes, bytes_max) = self.group_bytes();
        let growth: usize = self.leaves.iter().map(LeafWriter::growth_bytes).sum();
        if self.group_rows == 0 || bytes + growth < bytes_max {
            return self.group_rows >= GROUP_ROWS_MAX;
        }
        // One blob can fill a row group. While the same blob repeats, the group stays open, so that
        // its dictionary stores the blob only once.
        match self.leaves.iter().map(|it| it.chunk.known_blob_bytes(&it.staged.values)).sum() {
            None | Some(0) => true,
            Some(blobs) => bytes.saturating_sub(blobs) >= bytes_max,
        }
    }

    fn write_group(&mut self) -> Result<(), JoinError> {
        let (zstd, sink) = (&mut self.compressor, &mut self.sink);
        let chunks = self.leaves.iter_mut().map(|leaf| leaf.chunk.write_chunk(zstd, sink));
        let chunks = chunks.collect::<Result<_, _>>()?;
        self.close_group(chunks)
    }

    /// Writes the Bloom filters of the chunks that have just been written, and records the row group.
    fn close_group(&mut self, mut chunks: Vec<Chunk>) -> Result<(), JoinError> {
        let group_bytes: u64 = chunks.iter().map(|chunk| chunk.end - chunk.start).sum();
        let mut spare_bytes = group_bytes as usize / INDEX_BYTES_DIVISOR;
        // Wide rows in little memory make pages that are too short to pay for their bounds.
        let indexes = chunks.iter().filter_map(|chunk| chunk.index.as_ref());
        let index_bytes: usize = indexes.map(|index| index.column_index.len()).sum();
        let indexes_all = index_bytes <= spare_bytes.max(COLUMN_INDEX_BYTES_MIN);
        for (writer, chunk) in self.leaves.iter_mut().map(|it| &mut it.chunk).zip(&mut chunks) {
            if let Some(index) = chunk.index.as_mut().filter(|_| !indexes_all && !writer.is_key()) {
                index.column_index.clear();
            }
            if let Some(filter) = writer.take_bloom_filter().and_then(|it| it.finish(spare_bytes)) {
                let start = self.sink.position();
                self.sink.write(&filter)?;
                chunk.bloom_filter = Some(start..self.sink.position());
                spare_bytes = spare_bytes.saturating_sub(filter.len());
            }
        }
        self.footer
            .push_group(std::mem::take(&mut self.group_rows), chunks)
            .map_err(JoinError::Write)
    }
}
