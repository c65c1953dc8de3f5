//! Writes a segment: one zstd Parquet file, checksummed as it goes.
//!
//! Rows are staged until they make a page of each column, and pages are kept until they make a row
//! group. The `parquet` crate writes headers and the footer. Pages are encoded here, so that each
//! column's encoding can follow its data and all columns can share one zstd context.

mod choice;
mod chunk;
mod encode;
mod pages;

use std::io::Write;
use std::sync::Arc;

use lazyjoin_model::FileFacts;
use parquet::errors::ParquetError;
use parquet::file::metadata::{
    FileMetaData, KeyValue, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::schema::types::{SchemaDescPtr, SchemaDescriptor};

use crate::column::{Column, SLOT_BYTES};
use crate::schema::{self, Field};
use crate::{Checksummer, ChunkSums, JoinError};
use chunk::ChunkWriter;
use pages::Compressor;

const PAGE_ROWS_MAX: usize = 32 << 10;
const GROUP_ROWS_MAX: usize = 1 << 20;
const STAGED_BYTES_MAX: usize = 16 << 20;

/// In the form that parquet-java needs to see before it trusts a file's encodings.
const CREATED_BY: &str = concat!("lazyjoin version ", env!("CARGO_PKG_VERSION"), " (build 0)");

pub(crate) struct SegmentWriter<'a> {
    sink: Sink<'a>,
    descriptor: SchemaDescPtr,
    hints: Option<Vec<KeyValue>>,
    chunks: Vec<ChunkWriter>,
    compressor: Compressor,
    groups: Vec<RowGroupMetaData>,
    staged_bytes_max: usize,
    group_bytes_max: usize,
    staged_rows: usize,
    group_rows: usize,
    rows: u64,
    decoded_bytes: u64,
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

    fn position(&self) -> i64 {
        self.checksummer.bytes() as i64
    }
}

fn unwritable(error: ParquetError) -> JoinError {
    JoinError::Unwritable(error.to_string())
}

impl<'a> SegmentWriter<'a> {
    /// A quarter of `memory_bytes` is for staging, a quarter for encoding, and half for a row group.
    pub fn new(
        fields: &[Field],
        memory_bytes: usize,
        out: &'a mut dyn Write,
    ) -> Result<SegmentWriter<'a>, JoinError> {
        let (root, hints) = schema::footer_parts(fields).map_err(unwritable)?;
        let descriptor = Arc::new(SchemaDescriptor::new(root));
        let leaves =
            fields.iter().flat_map(|field| field.leaves().into_iter().map(move |it| (field, it)));
        let chunks = leaves.zip(descriptor.columns());
        let chunks =
            chunks.map(|((field, leaf), column)| ChunkWriter::new(field, leaf, column)).collect();
        let mut sink = Sink { out, checksummer: Checksummer::new() };
        sink.write(b"PAR1")?;
        Ok(SegmentWriter {
            sink,
            descriptor,
            hints,
            chunks,
            compressor: Compressor::new(),
            groups: Vec::new(),
            staged_bytes_max: (memory_bytes / 4).min(STAGED_BYTES_MAX),
            group_bytes_max: memory_bytes / 2,
            staged_rows: 0,
            group_rows: 0,
            rows: 0,
            decoded_bytes: 0,
        })
    }

    /// How many rows of up to `row_bytes` one call to [`SegmentWriter::append`] may bring.
    pub fn rows_per_append(&self, row_bytes: usize) -> usize {
        // A byte of a nested leaf can be a whole entry, which takes a slot when staged.
        let growth =
            if self.chunks.iter().any(ChunkWriter::is_nested) { SLOT_BYTES / 2 } else { 1 };
        (self.staged_bytes_max / 4 / (growth * row_bytes + self.chunks.len())).max(1)
    }

    /// Appends `rows` rows. For each leaf, `sources` has a column and the rows to take, or nulls.
    pub fn append<'c>(
        &mut self,
        sources: impl Iterator<Item = Option<(&'c Column, &'c [u32])>>,
        rows: usize,
    ) -> Result<(), JoinError> {
        for (chunk, source) in self.chunks.iter_mut().zip(sources) {
            chunk.stage(source, rows)?;
        }
        self.staged_rows += rows;
        let staged_bytes: usize = self.chunks.iter().map(ChunkWriter::staged_bytes).sum();
        let plain_bytes = self.chunks.iter().map(ChunkWriter::plain_bytes).max().unwrap_or(0);
        if self.staged_rows >= PAGE_ROWS_MAX
            || staged_bytes.max(2 * plain_bytes) >= self.staged_bytes_max
        {
            self.write_pages(false)?;
            let group_bytes: usize = self.chunks.iter().map(ChunkWriter::group_bytes).sum();
            if self.group_rows >= GROUP_ROWS_MAX || group_bytes >= self.group_bytes_max {
                self.write_group()?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<(FileFacts, ChunkSums), JoinError> {
        if self.staged_rows > 0 {
            self.write_pages(true)?;
        }
        if self.group_rows > 0 {
            self.write_group()?;
        }
        let parts_max = self.groups.len().max(1) as u32;
        let created_by = Some(CREATED_BY.to_owned());
        let file =
            FileMetaData::new(2, self.rows as i64, created_by, self.hints, self.descriptor, None);
        let mut footer = Vec::new();
        let metadata = ParquetMetaData::new(file, self.groups);
        ParquetMetaDataWriter::new(&mut footer, &metadata).finish().map_err(unwritable)?;
        self.sink.write(&footer)?;
        self.sink.out.flush().map_err(JoinError::Write)?;

        let sums = self.sink.checksummer.finish();
        let (rows, decoded_bytes) = (self.rows, self.decoded_bytes);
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
        let keep_bytes = self.staged_bytes_max / self.chunks.len();
        for chunk in &mut self.chunks {
            self.decoded_bytes += chunk.plain_bytes() as u64;
            chunk.write_page(&mut self.compressor, is_last, keep_bytes).map_err(unwritable)?;
        }
        self.rows += self.staged_rows as u64;
        self.group_rows += std::mem::take(&mut self.staged_rows);
        Ok(())
    }

    fn write_group(&mut self) -> Result<(), JoinError> {
        let start = self.sink.position();
        let columns = self
            .chunks
            .iter_mut()
            .map(|chunk| chunk.write_chunk(&mut self.compressor, &mut self.sink));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        let group = RowGroupMetaData::builder(self.descriptor.clone())
            .set_num_rows(std::mem::take(&mut self.group_rows) as i64)
            .set_total_byte_size(columns.iter().map(|column| column.uncompressed_size()).sum())
            .set_file_offset(start)
            .set_column_metadata(columns);
        self.groups.push(group.build().map_err(unwritable)?);
        Ok(())
    }
}
