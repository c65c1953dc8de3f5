//! The footer of a segment.
//!
//! Wide rows in little memory make thousands of row groups, and the `parquet` crate would hold a KB
//! for each of their chunks. So it writes the footer of an empty file, and the row groups, kept all
//! along in Thrift's compact form, are put into that.

use std::sync::Arc;

use parquet::basic::{CompressionCodec, Encoding};
use parquet::errors::Result;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, KeyValue, ParquetMetaData, ParquetMetaDataWriter,
    RowGroupMetaData,
};
use parquet::schema::types::{SchemaDescPtr, SchemaDescriptor};

use crate::bits::{put_varint, zigzag};
use crate::column::reserve;
use crate::schema::{self, Field};

/// In the form that parquet-java needs to see before it trusts a file's encodings.
const CREATED_BY: &str = concat!("lazyjoin version ", env!("CARGO_PKG_VERSION"), " (build 0)");

const I32: u8 = 5;
const I64: u8 = 6;
const STRING: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;
const STOP: u8 = 0;

pub struct Footer {
    pub descriptor: SchemaDescPtr,
    hints: Option<Vec<KeyValue>>,
    pub groups: usize,
    pub rows: u64,
    encoded_groups: Vec<u8>,
}

/// A column chunk that has been written.
pub struct Chunk {
    pub encodings: Vec<Encoding>,
    pub entries: usize,
    pub raw_bytes: usize,
    /// The dictionary, if there is one, lies between `start` and `data_start`.
    pub start: u64,
    pub data_start: u64,
    pub end: u64,
}

impl Footer {
    pub fn new(fields: &[Field]) -> Result<Footer> {
        let (root, hints) = schema::footer_parts(fields)?;
        let descriptor = Arc::new(SchemaDescriptor::new(root));
        Ok(Footer { descriptor, hints, groups: 0, rows: 0, encoded_groups: Vec::new() })
    }

    pub fn memory_bytes(&self) -> usize {
        self.encoded_groups.capacity()
    }

    /// Field numbers are those of `RowGroup`, `ColumnChunk` and `ColumnMetaData` in `parquet.thrift`.
    pub fn push_group(&mut self, rows: usize, chunks: &[Chunk]) {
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
            inner.list(3, STRING, column.path().parts().len());
            for name in column.path().parts() {
                put_varint(name.len() as u64, inner.out);
                inner.out.extend(name.bytes());
            }
            inner.number(4, I32, CompressionCodec::ZSTD as u64);
            inner.number(5, I64, chunk.entries as u64);
            inner.number(6, I64, chunk.raw_bytes as u64);
            inner.number(7, I64, chunk.end - chunk.start);
            inner.number(9, I64, chunk.data_start);
            if chunk.start < chunk.data_start {
                inner.number(11, I64, chunk.start);
            }
            group.out.extend([STOP, STOP]);
        }
        group.number(2, I64, chunks.iter().map(|chunk| chunk.raw_bytes as u64).sum());
        group.number(3, I64, rows as u64);
        bytes.push(STOP);

        reserve(&mut self.encoded_groups, bytes.len());
        self.encoded_groups.extend(bytes);
        self.groups += 1;
        self.rows += rows as u64;
    }

    /// The rest of the file, in pieces.
    pub fn finish(self) -> Result<[Vec<u8>; 3]> {
        let empty = |groups| -> Result<Vec<u8>> {
            let (hints, descriptor) = (self.hints.clone(), self.descriptor.clone());
            let file =
                FileMetaData::new(2, 0, Some(CREATED_BY.to_owned()), hints, descriptor, None);
            let mut bytes = Vec::new();
            ParquetMetaDataWriter::new(&mut bytes, &ParquetMetaData::new(file, groups)).finish()?;
            Ok(bytes)
        };
        // A footer with one row first differs at the count of rows, which the row groups follow.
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
        tail.extend(((head.len() + self.encoded_groups.len() + tail.len()) as u32).to_le_bytes());
        tail.extend(b"PAR1");
        Ok([head, self.encoded_groups, tail])
    }
}

/// Writes the fields of a struct, in ascending order.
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
