//! Builds the footer of a segment.
//!
//! Wide rows in little memory make thousands of row groups, and the `parquet` crate would hold
//! about a KB for each of their column chunks. So row groups are encoded here as soon as they end,
//! in Thrift's compact protocol. At the end the crate writes the footer of an empty file with the
//! same schema, and they are spliced into that. Until then all but the latest are kept compressed in a
//! temporary file.
//!
//! ```text
//! FileMetaData:   version, schema | num_rows, row_groups | key-value metadata, created_by, ...
//! written by:     the crate       | this module          | the crate
//! ```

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
use parquet::schema::types::{SchemaDescPtr, SchemaDescriptor};
use xxhash_rust::xxh3::xxh3_64;

use super::statistics;
use crate::bits::{put_varint, zigzag};
use crate::column::reserve;
use crate::schema::{self, Field, ScalarType};
use crate::thrift::wire::{BINARY, FALSE, I32, I64, LIST, STOP, STRUCT, TRUE};
use crate::{JoinError, Scratch};

/// parquet-java parses this string to work around bugs of old writers, so it must have this form.
const CREATED_BY: &str = concat!("lazyjoin version ", env!("CARGO_PKG_VERSION"), " (build 0)");
/// It is enough for a few row groups of the widest table, which repeat each other's column names.
const PACK_BYTES: usize = 512 << 10;

pub struct Footer {
    pub descriptor: SchemaDescPtr,
    /// The key-value metadata: the Arrow schema, and the JSON of Spark, pandas and GeoParquet.
    hints: Option<Vec<KeyValue>>,
    pub groups: usize,
    pub rows: u64,
    /// The earlier row groups, which are in `scratch`, and the latest ones. Parquet allows a footer of
    /// 4 GiB, which is 8,192 packs.
    packs: Vec<Pack>,
    scratch: Box<dyn Scratch>,
    encoded_groups: Vec<u8>,
    /// The statistics of each leaf over all row groups, if the file has any.
    pub totals: Option<Vec<ColumnStats>>,
}

/// Some encoded row groups, compressed.
struct Pack {
    range: Range<u64>,
    checksum: u64,
    unpacked_bytes: usize,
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
    pub statistics: ColumnStats,
}

impl Chunk {
    /// A chunk of another file, as it is once it has been copied to `start`.
    pub fn moved(stated: &ColumnChunkMetaData, start: u64) -> Chunk {
        let (old_start, length) = stated.byte_range();
        let scalar_type = ScalarType::of(stated.column_descr().self_type());
        let found = stated.statistics();
        let bound = |plain: Option<&[u8]>| scalar_type?.decode(plain?);
        Chunk {
            encodings: stated.encodings().collect(),
            entries: stated.num_values() as usize,
            uncompressed_bytes: stated.uncompressed_size() as usize,
            start,
            data_start: start + (stated.data_page_offset() as u64 - old_start),
            end: start + length,
            statistics: ColumnStats {
                values: stated.num_values() as u64,
                nulls: found.and_then(|it| it.null_count_opt()).unwrap_or(0),
                nans: found.and_then(|it| it.nan_count_opt()).unwrap_or(0),
                bounds: found
                    .and_then(|it| bound(it.min_bytes_opt()).zip(bound(it.max_bytes_opt()))),
                ..ColumnStats::default()
            },
        }
    }
}

impl Footer {
    pub fn new(
        fields: &[Field],
        has_statistics: bool,
        scratch: Box<dyn Scratch>,
    ) -> Result<Footer> {
        let (root, hints) = schema::footer_parts(fields)?;
        let descriptor = Arc::new(SchemaDescriptor::new(root));
        let totals = has_statistics.then(|| vec![ColumnStats::default(); descriptor.num_columns()]);
        let (packs, encoded_groups) = Default::default();
        Ok(Footer { descriptor, hints, groups: 0, rows: 0, packs, scratch, encoded_groups, totals })
    }

    pub fn memory_bytes(&self) -> usize {
        self.encoded_groups.capacity() + self.packs.capacity() * size_of::<Pack>()
    }

    /// Records a row group. The field ids are those of `RowGroup`, `ColumnChunk` and
    /// `ColumnMetaData` in `parquet.thrift`.
    pub fn push_group(&mut self, rows: usize, chunks: &[Chunk]) -> io::Result<()> {
        let mut bytes = Vec::new();
        let mut group = Struct { out: &mut bytes, last_id: 0 };
        group.list(1, STRUCT, chunks.len());
        for (chunk, column) in chunks.iter().zip(self.descriptor.columns()) {
            let mut outer = Struct { out: group.out, last_id: 0 };
            outer.number(2, I64, 0);
            outer.field(3, STRUCT);
            let mut inner = Struct { out: outer.out, last_id: 0 };
            inner.number(1, I32, column.physical_type() as u64);
            inner.list(2, I32, chunk.encodings.len());
            chunk.encodings.iter().for_each(|&it| put_varint(zigzag(it as u64), inner.out));
            inner.list(3, BINARY, column.path().parts().len());
            for name in column.path().parts() {
                put_varint(name.len() as u64, inner.out);
                inner.out.extend(name.bytes());
            }
            inner.number(4, I32, CompressionCodec::ZSTD as u64);
            inner.number(5, I64, chunk.entries as u64);
            inner.number(6, I64, chunk.uncompressed_bytes as u64);
            inner.number(7, I64, chunk.end - chunk.start);
            inner.number(9, I64, chunk.data_start);
            if chunk.start < chunk.data_start {
                inner.number(11, I64, chunk.start);
            }
            if self.totals.is_some() {
                inner.field(12, STRUCT);
                write_statistics(&chunk.statistics, ScalarType::of(column.self_type()), inner.out);
            }
            group.out.extend([STOP, STOP]);
        }
        for (total, chunk) in self.totals.iter_mut().flatten().zip(chunks) {
            let bytes = chunk.end - chunk.start;
            statistics::add(total, ColumnStats { bytes, ..chunk.statistics.clone() });
        }
        group.number(2, I64, chunks.iter().map(|chunk| chunk.uncompressed_bytes as u64).sum());
        group.number(3, I64, rows as u64);
        bytes.push(STOP);

        reserve(&mut self.encoded_groups, bytes.len());
        self.encoded_groups.extend(bytes);
        if self.encoded_groups.len() >= PACK_BYTES {
            let pack = zstd::bulk::compress(&self.encoded_groups, 1).expect("any bytes compress");
            self.scratch.write_all(&pack).and_then(|()| self.scratch.flush())?;
            let start = self.packs.last().map_or(0, |it| it.range.end);
            self.packs.push(Pack {
                range: start..start + pack.len() as u64,
                checksum: xxh3_64(&pack),
                unpacked_bytes: self.encoded_groups.len(),
            });
            self.encoded_groups.clear();
        }
        self.groups += 1;
        self.rows += rows as u64;
        Ok(())
    }

    /// Returns the rest of the file in pieces, so that the row groups are never whole in memory.
    pub fn finish(self) -> Result<impl Iterator<Item = Result<Vec<u8>, JoinError>>> {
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
        head.truncate(count_at - 1);

        let mut file = Struct { out: &mut head, last_id: 2 };
        file.number(3, I64, self.rows);
        file.list(4, STRUCT, self.groups);
        let groups_bytes = self.packs.iter().map(|it| it.unpacked_bytes).sum::<usize>()
            + self.encoded_groups.len();
        tail.extend(u32::try_from(head.len() + groups_bytes + tail.len())?.to_le_bytes());
        tail.extend(b"PAR1");
        let unpacked = self.packs.into_iter().map(move |pack| {
            let bytes = self.scratch.read_range(pack.range).map_err(JoinError::Read)?;
            if xxh3_64(&bytes) != pack.checksum {
                return Err(JoinError::Read(io::Error::other("a footer was damaged on the disk")));
            }
            Ok(zstd::bulk::decompress(&bytes, pack.unpacked_bytes).expect("it was compressed here"))
        });
        Ok([Ok(head)].into_iter().chain(unpacked).chain([self.encoded_groups, tail].map(Ok)))
    }
}

/// Writes a `Statistics` struct. A chunk with a NaN gets no bounds, because readers that do not know
/// of `nan_count` would skip it when they look for one.
fn write_statistics(stats: &ColumnStats, scalar_type: Option<ScalarType>, out: &mut Vec<u8>) {
    use crate::schema::ScalarClass::{Binary, Double, Float, Text};
    let (mut fields, class) = (Struct { out, last_id: 0 }, scalar_type.map(|it| it.class));
    fields.number(3, I64, stats.nulls);
    if let (Some((min, max)), Some(scalar_type), 0) = (&stats.bounds, scalar_type, stats.nans) {
        for (id, bound) in [(5, max), (6, min)] {
            let plain = scalar_type.encode(bound);
            fields.field(id, BINARY);
            put_varint(plain.len() as u64, fields.out);
            fields.out.extend(plain);
        }
        let is_exact = !matches!(class, Some(Text | Binary | Float | Double));
        [7, 8].into_iter().for_each(|id| fields.field(id, if is_exact { TRUE } else { FALSE }));
    }
    if matches!(class, Some(Float | Double)) {
        fields.number(9, I64, stats.nans);
    }
    out.push(STOP);
}

/// Whether the file's footer shows that some release of lazyjoin wrote it.
pub fn is_result_file(path: &Path) -> bool {
    footer_of_result(path).is_some()
}

pub fn footer_of_result(path: &Path) -> Option<ParquetMetaData> {
    let footer = || crate::parse_footer(&File::open(path).ok()?).ok();
    crate::guarded(footer).flatten().filter(|footer| {
        footer.file_metadata().created_by().is_some_and(|it| it.starts_with("lazyjoin version "))
    })
}

/// Writes the fields of a Thrift struct. Their ids must ascend, in steps of at most 15.
struct Struct<'a> {
    out: &'a mut Vec<u8>,
    last_id: u8,
}

impl Struct<'_> {
    fn field(&mut self, id: u8, kind: u8) {
        self.out.push((id - std::mem::replace(&mut self.last_id, id)) << 4 | kind);
    }

    fn number(&mut self, id: u8, kind: u8, number: u64) {
        self.field(id, kind);
        put_varint(zigzag(number), self.out);
    }

    fn list(&mut self, id: u8, kind: u8, len: usize) {
        self.field(id, LIST);
        self.out.push((len.min(15) as u8) << 4 | kind);
        if len >= 15 {
            put_varint(len as u64, self.out);
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow_schema::{DataType, Field as Hint};
    use parquet::arrow::ArrowWriter;

    use super::*;

    const COLUMNS: usize = 600;
    const GROUPS: usize = 300;

    /// Returns the footer, and where its last row group ends.
    fn wide_footer(groups: usize) -> (Footer, u64) {
        let hints = (0..COLUMNS).map(|at| Hint::new(format!("column_{at}"), DataType::Int64, true));
        let hints = Arc::new(arrow_schema::Schema::new(Vec::from_iter(hints)));
        let empty = ArrowWriter::try_new(Vec::new(), hints, None).unwrap().finish().unwrap();
        let fields = schema::fields_of(empty.file_metadata()).unwrap();
        let (mut footer, mut end) =
            (Footer::new(&fields, false, crate::scratch_in_memory()).unwrap(), 4);
        for _ in 0..groups {
            let chunk = |_| {
                let start = end;
                end += 400 + start % 97;
                let (encodings, statistics) = (vec![Encoding::PLAIN], ColumnStats::default());
                let (entries, uncompressed_bytes, data_start) = (60, 500, start);
                Chunk { encodings, entries, uncompressed_bytes, start, data_start, end, statistics }
            };
            footer.push_group(60, &Vec::from_iter((0..COLUMNS).map(chunk))).unwrap();
        }
        (footer, end)
    }

    #[test]
    fn the_memory_of_a_footer_has_a_bound() {
        let [short, long] = [GROUPS, 4 * GROUPS].map(|it| wide_footer(it).0.memory_bytes());
        assert!(long <= short + PACK_BYTES, "it grows from {short} to {long} bytes");
    }

    #[test]
    fn a_footer_that_is_damaged_on_the_disk_is_not_written() {
        let (mut footer, _) = wide_footer(GROUPS);
        let end = footer.packs.last().unwrap().range.end;
        let mut stored = footer.scratch.read_range(0..end).unwrap();
        stored[end as usize / 2] ^= 1;
        footer.scratch = Box::new(stored);
        assert!(footer.finish().unwrap().any(|it| matches!(it, Err(JoinError::Read(_)))));
    }

    #[test]
    fn the_row_groups_of_a_wide_file_take_little_memory_and_are_all_written() {
        let (footer, end) = wide_footer(GROUPS);
        assert!(footer.memory_bytes() < 16 * COLUMNS * GROUPS, "{}", footer.memory_bytes());

        let bytes = bytes::Bytes::from_iter(footer.finish().unwrap().flat_map(Result::unwrap));
        let parsed = crate::parse_footer(&bytes).unwrap();
        let chunks = parsed.row_groups().iter().flat_map(|group| group.columns());
        let follow = |end, (start, length)| (start == end).then_some(start + length);
        assert_eq!(chunks.map(|it| it.byte_range()).try_fold(4, follow), Some(end));
    }
}
