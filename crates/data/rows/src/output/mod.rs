//! Writes a segment, which is one zstd-compressed Parquet file, and checksums it on the way.
//!
//! ```text
//! append --> Staged --write_page--> Pages --write_chunk--> file
//!            the next page          the compressed pages
//!            of each leaf           of the open row group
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
mod copy;
mod encode;
mod encoding_cache;
mod footer;
mod page_index;
mod pages;
mod spool;
mod staged;
mod statistics;

use std::io::Write;

use lazyjoin_model::{ColumnStats, Encodings, FileStats};
use parquet::errors::ParquetError;

use crate::column::{Batch, Column, SLOT_BYTES};
use crate::schema::{Field, Physical};
use crate::{Checksummer, ChunkSums, JoinError, NewScratch};
use chunk::ChunkWriter;
pub(crate) use encoding_cache::EncodingCache;
pub(crate) use footer::footer_of_result;
pub use footer::is_result_file;
use footer::{Chunk, Footer};
use pages::{Compressor, LONG_PAGE_BYTES_MAX};
use staged::Staged;

/// Shorter pages let a reader skip more, but make the file larger: see journal/result-indexes.md.
const PAGE_ROWS_MAX: usize = 32 << 10;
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
    chunks: Vec<ChunkWriter<'a>>,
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
}

/// Selected rows of a column, in the order in which to write them. A row may appear many times.
#[derive(Clone, Copy)]
pub(crate) struct Selection<'a> {
    pub column: &'a Column,
    /// Whether any row of the column is null, selected or not.
    pub has_nulls: bool,
    pub rows: &'a [u32],
}

/// The output, and the checksums of what has been written to it.
struct Sink<'a> {
    out: &'a mut dyn Write,
    checksummer: Checksummer,
}

impl<'a> Sink<'a> {
    fn new(out: &'a mut dyn Write) -> Sink<'a> {
        Sink { out, checksummer: Checksummer::new() }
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
        let doubles = leaves.filter(|leaf| leaf.physical == Physical::Double).count();
        let long_page_bytes = (memory_bytes / 4 / doubles.max(2)).min(LONG_PAGE_BYTES_MAX);
        let mut chunks = Vec::new();
        for field in fields {
            for (at, leaf) in field.leaves().into_iter().enumerate() {
                let candidates =
                    choice::candidates(leaf.physical, field.hints_dictionary(), encodings);
                let (position, categories) = (chunks.len(), field.categories(at));
                let (staged, column) = (Staged::new(leaf), footer.descriptor.column(position));
                chunks.push(ChunkWriter::new(
                    staged,
                    column,
                    candidates,
                    categories,
                    encoding_cache,
                    position,
                    long_page_bytes,
                ));
            }
        }
        let mut sink = Sink::new(out);
        sink.write(b"PAR1")?;
        Ok(SegmentWriter {
            sink,
            footer,
            chunks,
            compressor: Compressor::new(),
            staged_bytes_max: (memory_bytes / 4).min(STAGED_BYTES_MAX),
            group_bytes_max: memory_bytes / 2,
            staged_rows: 0,
            group_rows: 0,
        })
    }

    /// Names the leaves by which readers look rows up. A chunk that already has a page gets no Bloom filter.
    pub fn set_keys(&mut self, leaves: &[usize]) {
        let bytes = self.group_bytes_max / INDEX_BYTES_DIVISOR / leaves.len().max(1);
        leaves.iter().for_each(|&leaf| self.chunks[leaf].set_key(bytes));
    }

    /// How many rows of up to `row_bytes` each may be passed to one call of
    /// [`SegmentWriter::append`].
    pub fn rows_per_append(&self, row_bytes: usize) -> usize {
        // One byte of a nested leaf can hold a whole value with its levels, which takes a word when
        // it is staged.
        let growth = if self.chunks.iter().any(|chunk| chunk.staged().leaf.is_nested()) {
            SLOT_BYTES / 2
        } else {
            1
        };
        (self.staged_bytes_max / 4 / (growth * row_bytes + self.chunks.len())).max(1)
    }

    /// Appends `rows` rows. `selections` has an item for each leaf, which is `None` if the leaf is
    /// null in all of them.
    pub fn append<'c>(
        &mut self,
        selections: impl Iterator<Item = Option<Selection<'c>>>,
        rows: usize,
    ) -> Result<(), JoinError> {
        let (bytes_max, zstd) = (self.staged_bytes_max, &mut self.compressor);
        let (mut staged_bytes, mut has_early_pages) = (0, false);
        for (chunk, selection) in self.chunks.iter_mut().zip(selections) {
            has_early_pages |= chunk.stage(selection, rows, bytes_max, zstd)?;
            // The lists of many columns can be too much together.
            if chunk.staged().leaf.is_nested() && staged_bytes > 2 * bytes_max {
                chunk.write_early_page(zstd, bytes_max)?;
                has_early_pages = true;
            }
            staged_bytes += chunk.staged().bytes();
        }
        self.staged_rows += rows;
        if has_early_pages {
            self.write_pages_in_open_group(false)?;
            return if self.is_group_full() { self.write_group() } else { Ok(()) };
        }
        let plain_bytes =
            self.chunks.iter().map(|chunk| chunk.staged().plain_bytes()).max().unwrap_or(0);
        if self.staged_rows >= PAGE_ROWS_MAX
            || staged_bytes.max(2 * plain_bytes) > self.staged_bytes_max
        {
            self.write_pages(false)?;
        }
        Ok(())
    }

    /// Appends rows of a batch that has a column for each leaf.
    pub fn append_rows(&mut self, batch: &Batch, rows: &[u32]) -> Result<(), JoinError> {
        let row_bytes = rows.iter().map(|&row| batch.row_bytes(row as usize)).max().unwrap_or(0);
        for rows in rows.chunks(self.rows_per_append(row_bytes).min(PAGE_ROWS_MAX / 8)) {
            let select = |column| Some(Selection { column, has_nulls: true, rows });
            self.append(batch.columns.iter().map(select), rows.len())?;
        }
        Ok(())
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
        for (chunk, selection) in self.chunks.iter_mut().zip(selections) {
            chunk.write_only_row(selection, self.staged_bytes_max, &mut self.compressor)?;
            written.push(chunk.write_chunk(&mut self.compressor, &mut self.sink)?);
        }
        self.close_group(1, written)
    }

    fn end_group(&mut self) -> Result<(), JoinError> {
        if self.staged_rows > 0 {
            self.write_pages(true)?;
        }
        if self.group_rows > 0 { self.write_group() } else { Ok(()) }
    }

    /// Writes the last row group and the footer, and gives the output back.
    pub fn finish_file(mut self) -> Result<(WrittenFile, &'a mut dyn Write), JoinError> {
        self.end_group()?;
        let (rows, parts_max) = (self.footer.rows, self.footer.groups.max(1) as u32);
        let columns = self.footer.totals.take().unwrap_or_default();
        self.footer.finish(&mut self.sink)?;
        self.sink.out.flush().map_err(JoinError::Write)?;

        let sums = self.sink.checksummer.finish();
        let decoded_bytes = self.chunks.iter().map(|chunk| chunk.decoded_bytes).sum();
        let stats = sums.file_stats(rows, decoded_bytes, parts_max);
        Ok((WrittenFile { stats, sums, columns }, self.sink.out))
    }

    /// Turns the staged rows into one page of each column. `is_last` says that the row group ends
    /// after them.
    fn write_pages(&mut self, is_last: bool) -> Result<(), JoinError> {
        if self.is_group_full() {
            self.write_group()?;
        }
        self.write_pages_in_open_group(is_last)
    }

    fn write_pages_in_open_group(&mut self, is_last: bool) -> Result<(), JoinError> {
        let keep_bytes = self.staged_bytes_max / self.chunks.len();
        for chunk in &mut self.chunks {
            chunk.write_page(&mut self.compressor, is_last, keep_bytes).map_err(unwritable)?;
        }

        self.group_rows += std::mem::take(&mut self.staged_rows);
        Ok(())
    }

    /// Whether the open row group must end before the staged rows are added. The footer's latest
    /// row groups take up to half of the row group's memory.
    fn is_group_full(&self) -> bool {
        let bytes_max =
            self.group_bytes_max - self.footer.memory_bytes().min(self.group_bytes_max / 2);
        let bytes: usize = self.chunks.iter().map(ChunkWriter::group_bytes).sum();
        let growth: usize = self.chunks.iter().map(ChunkWriter::growth_bytes).sum();
        if self.group_rows == 0 || bytes + growth < bytes_max {
            return self.group_rows >= GROUP_ROWS_MAX;
        }
        // One blob can fill a row group. While the same blob repeats, the group stays open, so that
        // its dictionary stores the blob only once.
        match self.chunks.iter().map(ChunkWriter::known_blob_bytes).sum() {
            None | Some(0) => true,
            Some(blobs) => bytes.saturating_sub(blobs) >= bytes_max,
        }
    }

    fn write_group(&mut self) -> Result<(), JoinError> {
        let chunks = self
            .chunks
            .iter_mut()
            .map(|chunk| chunk.write_chunk(&mut self.compressor, &mut self.sink));
        let chunks = chunks.collect::<Result<Vec<_>, _>>()?;
        let rows = std::mem::take(&mut self.group_rows);
        self.close_group(rows, chunks)
    }

    /// Writes the Bloom filters of the chunks that have just been written, and records the row group.
    fn close_group(&mut self, rows: usize, mut chunks: Vec<Chunk>) -> Result<(), JoinError> {
        let group_bytes: u64 = chunks.iter().map(|chunk| chunk.end - chunk.start).sum();
        let mut spare_bytes = group_bytes as usize / INDEX_BYTES_DIVISOR;
        // Wide rows in little memory make pages that are too short to pay for their bounds.
        let indexes = chunks.iter().filter_map(|chunk| chunk.index.as_ref());
        let index_bytes: usize = indexes.map(|index| index.column_index.len()).sum();
        let indexes_all = index_bytes <= spare_bytes.max(COLUMN_INDEX_BYTES_MIN);
        for (writer, chunk) in self.chunks.iter_mut().zip(&mut chunks) {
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
        self.footer.push_group(rows, chunks).map_err(JoinError::Write)
    }
}
