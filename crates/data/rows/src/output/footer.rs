//! Builds the end of a segment: the page indexes of all its row groups, and then the footer.
//!
//! Wide rows in little memory make thousands of row groups, and the `parquet` crate would hold
//! about a KB for each of their column chunks. So row groups are encoded here as soon as they end,
//! in Thrift's compact protocol, and wait in a [`Spool`]. At the end the crate writes the footer of an
//! empty file with the same schema, and they are spliced into that.
//!
//! ```text
//! FileMetaData:   version, schema | num_rows, row_groups | key-value metadata, created_by, ...
//! written by:     the crate       | this module          | the crate
//! ```
//!
//! Where a chunk's indexes will lie is known only at the end, so the spool has a record for each
//! chunk, of three parts with their lengths in front. The first is the footer's bytes from the record
//! before up to the fields that point to the indexes, and the others are the indexes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use lazyjoin_model::ColumnStats;
use parquet::basic::{CompressionCodec, Encoding};
use parquet::errors::Result;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, KeyValue, ParquetMetaData, ParquetMetaDataWriter,
    RowGroupMetaData,
};
use parquet::schema::types::{ColumnDescriptor, SchemaDescPtr, SchemaDescriptor};

use super::page_index::PageIndex;
use super::spool::Spool;
use super::{Sink, statistics, unwritable};
use crate::schema::{self, Field, ScalarType};
use crate::thrift::Struct;
use crate::thrift::wire::{BINARY, FALSE, I32, I64, LIST, STOP, STRUCT, TRUE};
use crate::{JoinError, Scratch};

/// parquet-java parses this string to work around bugs of old writers, so it must have this form.
const CREATED_BY: &str = concat!("lazyjoin version ", env!("CARGO_PKG_VERSION"), " (build 0)");

pub struct Footer {
    pub descriptor: SchemaDescPtr,
    /// The key-value metadata: the Arrow schema, and the JSON of Spark, pandas and GeoParquet.
    hints: Option<Vec<KeyValue>>,
    pub groups: usize,
    pub rows: u64,
    records: Spool,
    /// The footer's bytes that follow the last record's chunk.
    unrecorded: Vec<u8>,
    /// The statistics of each leaf over all row groups, unless one was copied that had none for it.
    pub totals: Vec<Option<ColumnStats>>,
}

/// A column chunk that has been written.
pub struct Chunk {
    pub encodings: Vec<Encoding>,
    /// Parquet's `num_values`, which counts nulls too.
    pub entries: usize,
    pub uncompressed_bytes: usize,
    /// Offsets in the file. The dictionary page, if there is one, lies between `start` and
    /// `data_start`.
    pub start: u64,
    pub data_start: u64,
    pub end: u64,
    pub statistics: Option<ColumnStats>,
    pub index: Option<PageIndex>,
    pub bloom_filter: Option<Range<u64>>,
}

impl Footer {
    pub fn new(fields: &[Field], scratch: Box<dyn Scratch>) -> Result<Footer> {
        let (root, hints) = schema::footer_parts(fields)?;
        let descriptor = Arc::new(SchemaDescriptor::new(root));
        let totals = vec![Some(ColumnStats::default()); descriptor.num_columns()];
        let (records, unrecorded) = (Spool::new(scratch), Vec::new());
        Ok(Footer { descriptor, hints, groups: 0, rows: 0, records, unrecorded, totals })
    }

    pub fn memory_bytes(&self) -> usize {
        self.records.memory_bytes()
    }

    /// Records a row group. The field ids are those of `RowGroup` and `ColumnChunk` in
    /// `parquet.thrift`.
    pub fn push_group(&mut self, rows: usize, chunks: Vec<Chunk>) -> io::Result<()> {
        // A reader that skips pages must be able to skip the same rows in every column.
        let is_indexed = chunks.iter().all(|chunk| chunk.index.is_some());
        let uncompressed_bytes = chunks.iter().map(|chunk| chunk.uncompressed_bytes as u64).sum();
        let bytes = &mut self.unrecorded;
        Struct::new(bytes).list(1, STRUCT, chunks.len());
        for (at, (chunk, column)) in chunks.into_iter().zip(self.descriptor.columns()).enumerate() {
            let mut fields = Struct::new(bytes);
            fields.number(2, I64, 0);
            fields.field(3, STRUCT);
            write_metadata(&chunk, column, bytes);

            let index = chunk.index.filter(|_| is_indexed).unwrap_or_default();
            let parts = [&bytes[..], &index.column_index, &index.offset_index];
            let lengths = parts.map(|part| (part.len() as u32).to_le_bytes());
            self.records.push(&[lengths.as_flattened(), parts[0], parts[1], parts[2]])?;
            bytes.clear();
            match (&mut self.totals[at], chunk.statistics) {
                (Some(total), Some(more)) => {
                    let bytes = chunk.end - chunk.start;
                    statistics::add(total, &ColumnStats { bytes, ..more })
                }
                _ => self.totals[at] = None,
            }
        }
        let mut group = Struct::after(1, bytes);
        group.number(2, I64, uncompressed_bytes);
        group.number(3, I64, rows as u64);
        group.end();
        self.groups += 1;
        self.rows += rows as u64;
        Ok(())
    }

    /// Writes the rest of the file.
    pub(super) fn finish(self, sink: &mut Sink) -> Result<(), JoinError> {
        let mut index_start = sink.position();
        self.records.read(|records| {
            split(records).try_for_each(|[_, indexes @ ..]| {
                indexes.into_iter().try_for_each(|index| sink.write(index))
            })
        })?;

        let (footer_start, (head, tail)) = (sink.position(), self.ends().map_err(unwritable)?);
        sink.write(&head)?;
        let mut bytes = Vec::new();
        self.records.read(|records| {
            split(records).try_for_each(|[start, column_index, offset_index]| {
                let offset_index_start = index_start + column_index.len() as u64;
                start.clone_into(&mut bytes);
                let mut chunk = Struct::after(3, &mut bytes);
                for (id, start, index) in
                    [(4, offset_index_start, offset_index), (6, index_start, column_index)]
                {
                    if !index.is_empty() {
                        chunk.number(id, I64, start);
                        chunk.number(id + 1, I32, index.len() as u64);
                    }
                }
                chunk.end();
                index_start = offset_index_start + offset_index.len() as u64;
                sink.write(&bytes)
            })
        })?;
        sink.write(&self.unrecorded)?;
        sink.write(&tail)?;
        let length = u32::try_from(sink.position() - footer_start);
        sink.write(&length.map_err(|error| unwritable(error.into()))?.to_le_bytes())?;
        sink.write(b"PAR1")
    }

    /// The footer's bytes before its first row group, and those after its last.
    fn ends(&self) -> Result<(Vec<u8>, Vec<u8>)> {
        let empty = |groups| -> Result<Vec<u8>> {
            let (hints, descriptor) = (self.hints.clone(), self.descriptor.clone());
            let file =
                FileMetaData::new(2, 0, Some(CREATED_BY.to_owned()), hints, descriptor, None);
            let mut bytes = Vec::new();
            ParquetMetaDataWriter::new(&mut bytes, &ParquetMetaData::new(file, groups)).finish()?;
            Ok(bytes)
        };
        // To find `num_rows`, which `row_groups` follows, compare an empty file's footer with that
        // of a file of one row. They first differ there.
        let mut head = empty(Vec::new())?;
        let placeholder = RowGroupMetaData::builder(self.descriptor.clone());
        let columns = self
            .descriptor
            .columns()
            .iter()
            .map(|column| ColumnChunkMetaData::builder(column.clone()).build());
        let placeholder =
            placeholder.set_num_rows(1).set_column_metadata(columns.collect::<Result<_>>()?);
        let other = empty(vec![placeholder.build()?])?;
        let count_at =
            head.iter().zip(other).take_while(|(ours, theirs)| **ours == *theirs).count();
        assert_eq!(head[count_at - 1..][..3], [1 << 4 | I64, 0, 1 << 4 | LIST]);
        let mut tail = head[count_at + 3..head.len() - 8].to_vec();
        state_type_orders(&mut tail, self.descriptor.num_columns());
        head.truncate(count_at - 1);

        let mut file = Struct::after(2, &mut head);
        file.number(3, I64, self.rows);
        file.list(4, STRUCT, self.groups);
        Ok((head, tail))
    }
}

/// Makes each of the `column_orders`, with which a footer ends, a `TYPE_ORDER`. The crate gives floats
/// and INT96 newer orders, whose bounds many readers ignore, and for which Polars 1.38 refuses the file.
fn state_type_orders(footer: &mut [u8], columns: usize) {
    let end = footer.len() - 1;
    for order in footer[end - 3 * columns..end].as_chunks_mut().0 {
        assert!(matches!(*order, [member, STOP, STOP] if member & 0xf == STRUCT));
        order[0] = 1 << 4 | STRUCT;
    }
}

/// The three parts of each record.
fn split(mut records: &[u8]) -> impl Iterator<Item = [&[u8]; 3]> {
    std::iter::from_fn(move || {
        let (lengths, _) = records.split_off(..12)?.as_chunks();
        Some(std::array::from_fn(|at| {
            let length = u32::from_le_bytes(lengths[at]) as usize;
            records.split_off(..length).expect("a record is whole")
        }))
    })
}

/// Writes a `ColumnMetaData` struct.
fn write_metadata(chunk: &Chunk, column: &ColumnDescriptor, out: &mut Vec<u8>) {
    let mut fields = Struct::new(out);
    fields.number(1, I32, column.physical_type() as u64);
    fields.numbers(2, I32, chunk.encodings.iter().map(|&it| it as u64));
    fields.list(3, BINARY, column.path().parts().len());
    column.path().parts().iter().for_each(|name| fields.binary_element(name.as_bytes()));
    fields.number(4, I32, CompressionCodec::ZSTD as u64);
    fields.number(5, I64, chunk.entries as u64);
    fields.number(6, I64, chunk.uncompressed_bytes as u64);
    fields.number(7, I64, chunk.end - chunk.start);
    fields.number(9, I64, chunk.data_start);
    if chunk.start < chunk.data_start {
        fields.number(11, I64, chunk.start);
    }
    let scalar_type = ScalarType::of(column.self_type());
    if let Some(statistics) = &chunk.statistics
        && statistics::may_be_stated(statistics, scalar_type)
    {
        fields.field(12, STRUCT);
        write_statistics(statistics, scalar_type, fields.out);
    }
    if let Some(filter) = &chunk.bloom_filter {
        fields.number(14, I64, filter.start);
        fields.number(15, I32, filter.end - filter.start);
    }
    fields.end();
}

/// Writes a `Statistics` struct.
fn write_statistics(stats: &ColumnStats, scalar_type: Option<ScalarType>, out: &mut Vec<u8>) {
    use crate::schema::ScalarClass::{Binary, Double, Float, Text};
    let mut fields = Struct::new(out);
    fields.number(3, I64, stats.nulls);
    if let Some(((min, max), scalar_type)) = statistics::stated_bounds(stats).zip(scalar_type) {
        for (id, bound) in [(5, max), (6, min)] {
            fields.field(id, BINARY);
            fields.binary_element(&scalar_type.encode(bound));
        }
        let is_exact = !matches!(scalar_type.class, Text | Binary | Float | Double);
        [7, 8].into_iter().for_each(|id| fields.field(id, if is_exact { TRUE } else { FALSE }));
    }
    if scalar_type.is_some_and(|it| it.is_float()) {
        fields.number(9, I64, stats.nans);
    }
    fields.end();
}

/// Whether the file's footer shows that some release of lazyjoin wrote it.
pub fn is_result_file(path: &Path) -> bool {
    footer_of_result(path).is_some()
}

pub fn footer_of_result(path: &Path) -> Option<ParquetMetaData> {
    let footer = || crate::parse_footer(&File::open(path).ok()?).ok();
    crate::guarded(footer).flatten().filter(is_of_result)
}

pub(super) fn is_of_result(footer: &ParquetMetaData) -> bool {
    footer.file_metadata().created_by().is_some_and(|it| it.starts_with("lazyjoin version "))
}

#[cfg(test)]
mod tests {
    use arrow_schema::{DataType, Field as Hint};
    use parquet::arrow::ArrowWriter;

    use super::*;
    use crate::output::spool::PACK_BYTES;

    const COLUMNS: usize = 600;
    const GROUPS: usize = 300;

    /// Returns the footer, and where its last row group ends.
    fn wide_footer(groups: usize) -> (Footer, u64) {
        let hints = (0..COLUMNS).map(|at| Hint::new(format!("column_{at}"), DataType::Int64, true));
        let hints = Arc::new(arrow_schema::Schema::new(Vec::from_iter(hints)));
        let empty = ArrowWriter::try_new(Vec::new(), hints, None).unwrap().finish().unwrap();
        let fields = schema::fields_of(empty.file_metadata()).unwrap();
        let (mut footer, mut end) = (Footer::new(&fields, crate::scratch_in_memory()).unwrap(), 4);
        for _ in 0..groups {
            let chunk = |_| {
                let start = end;
                end += 400 + start % 97;
                Chunk {
                    encodings: vec![Encoding::PLAIN],
                    entries: 60,
                    uncompressed_bytes: 500,
                    start,
                    data_start: start,
                    end,
                    statistics: None,
                    index: None,
                    bloom_filter: None,
                }
            };
            footer.push_group(60, Vec::from_iter((0..COLUMNS).map(chunk))).unwrap();
        }
        (footer, end)
    }

    #[test]
    fn the_memory_of_a_footer_has_a_bound() {
        let [short, long] = [GROUPS, 4 * GROUPS].map(|it| wide_footer(it).0.memory_bytes());
        assert!(long <= short + PACK_BYTES, "it grows from {short} to {long} bytes");
    }

    #[test]
    fn the_row_groups_of_a_wide_file_take_little_memory_and_are_all_written() {
        let (footer, end) = wide_footer(GROUPS);
        assert!(footer.memory_bytes() < 16 * COLUMNS * GROUPS, "{}", footer.memory_bytes());

        let mut bytes = Vec::new();
        footer.finish(&mut Sink::new(&mut bytes)).unwrap();
        let parsed = crate::parse_footer(&bytes::Bytes::from(bytes)).unwrap();
        let chunks = parsed.row_groups().iter().flat_map(|group| group.columns());
        let follow = |end, (start, length)| (start == end).then_some(start + length);
        assert_eq!(chunks.map(|it| it.byte_range()).try_fold(4, follow), Some(end));
    }
}
