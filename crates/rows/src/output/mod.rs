//! Writes a segment: one zstd Parquet file, checksummed as it goes.
//!
//! Rows are staged until they make a page of each column, and pages are kept until they make a row
//! group. Pages are encoded here rather than by the `parquet` crate, so that each column's encoding
//! can follow its data and all columns can share one zstd context.

mod choice;
mod chunk;
mod encode;
mod footer;
mod habits;
mod pages;
mod staged;

use std::io::Write;

use lazyjoin_model::FileFacts;
use parquet::errors::ParquetError;

use crate::column::{Column, SLOT_BYTES};
use crate::schema::Field;
use crate::{Checksummer, ChunkSums, JoinError};
use chunk::ChunkWriter;
use footer::Footer;
pub(crate) use habits::Habits;
use pages::Compressor;

const PAGE_ROWS_MAX: usize = 32 << 10;
const GROUP_ROWS_MAX: usize = 1 << 20;
const STAGED_BYTES_MAX: usize = 16 << 20;

pub(crate) struct SegmentWriter<'a> {
    sink: Sink<'a>,
    footer: Footer,
    chunks: Vec<ChunkWriter<'a>>,
    compressor: Compressor,
    staged_bytes_max: usize,
    group_bytes_max: usize,
    staged_rows: usize,
    group_rows: usize,
    decoded_bytes: u64,
}

/// Some rows of a column, in the order in which to write them.
#[derive(Clone, Copy)]
pub(crate) struct Excerpt<'a> {
    pub column: &'a Column,
    /// Anywhere in the column.
    pub has_nulls: bool,
    pub rows: &'a [u32],
}

struct Sink<'a> {
    out: &'a mut dyn Write,
    checksummer: Checksummer,
}

impl Sink<'_> {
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
    /// A quarter of `memory_bytes` is for staging, a quarter for encoding, and half for a row group.
    pub fn new(
        fields: &[Field],
        habits: &'a Habits,
        memory_bytes: usize,
        out: &'a mut dyn Write,
    ) -> Result<SegmentWriter<'a>, JoinError> {
        let footer = Footer::new(fields).map_err(unwritable)?;
        let leaves =
            fields.iter().flat_map(|field| field.leaves().into_iter().map(move |it| (field, it)));
        let chunks = leaves.zip(footer.descriptor.columns());
        let chunks = chunks
            .zip(0..)
            .map(|(((field, leaf), column), position)| {
                ChunkWriter::new(field, leaf, column, (habits, position))
            })
            .collect();
        let mut sink = Sink { out, checksummer: Checksummer::new() };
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
            decoded_bytes: 0,
        })
    }

    /// How many rows of up to `row_bytes` one call to [`SegmentWriter::append`] may bring.
    pub fn rows_per_append(&self, row_bytes: usize) -> usize {
        // A byte of a nested leaf can be a whole entry, which takes a slot when staged.
        let growth = if self.chunks.iter().any(|chunk| chunk.staged().leaf.is_nested()) {
            SLOT_BYTES / 2
        } else {
            1
        };
        (self.staged_bytes_max / 4 / (growth * row_bytes + self.chunks.len())).max(1)
    }

    /// Appends `rows` rows. For each leaf, `excerpts` has a column and the rows to take, or nulls.
    pub fn append<'c>(
        &mut self,
        excerpts: impl Iterator<Item = Option<Excerpt<'c>>>,
        rows: usize,
    ) -> Result<(), JoinError> {
        for (chunk, excerpt) in self.chunks.iter_mut().zip(excerpts) {
            chunk.stage(excerpt, rows)?;
        }
        self.staged_rows += rows;
        let staged_bytes: usize = self.chunks.iter().map(|chunk| chunk.staged().bytes()).sum();
        let plain_bytes =
            self.chunks.iter().map(|chunk| chunk.staged().plain_bytes()).max().unwrap_or(0);
        if self.staged_rows >= PAGE_ROWS_MAX
            || staged_bytes.max(2 * plain_bytes) > self.staged_bytes_max
        {
            self.write_pages(false)?;
        }
        Ok(())
    }

    /// Whether a row of so many bytes is more than a row group can hold.
    pub fn overflows(&self, row_bytes: usize) -> bool {
        row_bytes > self.group_bytes_max
    }

    /// Writes one row as a row group, a column at a time, so that only one of its values is copied
    /// at once.
    pub fn append_group<'c>(
        &mut self,
        excerpts: impl Iterator<Item = Option<Excerpt<'c>>>,
    ) -> Result<(), JoinError> {
        self.end_group()?;
        let mut written = Vec::new();
        for (chunk, excerpt) in self.chunks.iter_mut().zip(excerpts) {
            chunk.stage(excerpt, 1)?;
            self.decoded_bytes += chunk.staged().plain_bytes() as u64;
            chunk.write_page(&mut self.compressor, true, 0).map_err(unwritable)?;
            written.push(chunk.write_chunk(&mut self.compressor, &mut self.sink)?);
        }
        self.footer.push_group(1, &written);
        Ok(())
    }

    fn end_group(&mut self) -> Result<(), JoinError> {
        if self.staged_rows > 0 {
            self.write_pages(true)?;
        }
        if self.group_rows > 0 { self.write_group() } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<(FileFacts, ChunkSums), JoinError> {
        self.end_group()?;
        let (rows, parts_max) = (self.footer.rows, self.footer.groups.max(1) as u32);
        for piece in self.footer.finish().map_err(unwritable)? {
            self.sink.write(&piece)?;
        }
        self.sink.out.flush().map_err(JoinError::Write)?;

        let sums = self.sink.checksummer.finish();
        let decoded_bytes = self.decoded_bytes;
        Ok((
            FileFacts {
                bytes: sums.bytes(),
                rows,
                decoded_bytes,
                parts_max,
                checksum: sums.checksum(),
            },
            sums,
        ))
    }

    fn write_pages(&mut self, is_last: bool) -> Result<(), JoinError> {
        assert!(self.staged_rows > 0, "some readers take an empty page for the end of its chunk");
        if self.is_group_full() {
            self.write_group()?;
        }
        let keep_bytes = self.staged_bytes_max / self.chunks.len();
        for chunk in &mut self.chunks {
            self.decoded_bytes += chunk.staged().plain_bytes() as u64;
            chunk.write_page(&mut self.compressor, is_last, keep_bytes).map_err(unwritable)?;
        }

        self.group_rows += std::mem::take(&mut self.staged_rows);
        Ok(())
    }

    fn is_group_full(&self) -> bool {
        let bytes_max =
            self.group_bytes_max - self.footer.memory_bytes().min(self.group_bytes_max / 2);
        let bytes: usize = self.chunks.iter().map(ChunkWriter::group_bytes).sum();
        let growth: usize = self.chunks.iter().map(ChunkWriter::growth_bytes).sum();
        if self.group_rows == 0 || bytes + growth < bytes_max {
            return self.group_rows >= GROUP_ROWS_MAX;
        }
        // A blob alone can fill a row group. While it repeats, the group stays open to store it once.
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
        self.footer.push_group(std::mem::take(&mut self.group_rows), &chunks);
        Ok(())
    }
}
