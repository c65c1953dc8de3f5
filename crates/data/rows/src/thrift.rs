//! Reads and writes the elements of Thrift's compact protocol, in which Parquet's footers and page headers are
//! written.
//!
//! ```text
//! struct       field*  0x00
//! field        [id delta: 4 bits | type: 4 bits]  value     delta 0: a zigzag varint id follows
//! list         [length: 4 bits   | type: 4 bits]  element*  length 15: a varint length follows
//! integer      zigzag varint
//! binary       varint length, bytes
//! ```
//!
//! Reading allocates nothing, and every step consumes a byte, so a false length cannot cost more than
//! reading the bytes that follow it.

use std::io::{self, BufRead, ErrorKind, Read};

use crate::bits::{put_varint, read_varint, unzigzag, zigzag};

/// Parquet's own structs nest about half as deep.
const SKIP_DEPTH_MAX: usize = 16;

/// The type tags of the compact protocol.
pub mod wire {
    pub const STOP: u8 = 0;
    pub const TRUE: u8 = 1;
    pub const FALSE: u8 = 2;
    pub const BYTE: u8 = 3;
    pub const I16: u8 = 4;
    pub const I32: u8 = 5;
    pub const I64: u8 = 6;
    pub const DOUBLE: u8 = 7;
    pub const BINARY: u8 = 8;
    pub const LIST: u8 = 9;
    pub const SET: u8 = 10;
    pub const MAP: u8 = 11;
    pub const STRUCT: u8 = 12;
    pub const UUID: u8 = 13;
}

/// Writes the fields of a struct. Their ids must ascend, in steps of at most 15.
pub struct Struct<'a> {
    pub out: &'a mut Vec<u8>,
    last_id: u8,
}

impl<'a> Struct<'a> {
    pub fn new(out: &'a mut Vec<u8>) -> Struct<'a> {
        Struct::after(0, out)
    }

    /// Continues a struct whose last field had this id.
    pub fn after(last_id: u8, out: &'a mut Vec<u8>) -> Struct<'a> {
        Struct { out, last_id }
    }

    pub fn field(&mut self, id: u8, kind: u8) {
        self.out.push((id - std::mem::replace(&mut self.last_id, id)) << 4 | kind);
    }

    pub fn number(&mut self, id: u8, kind: u8, number: u64) {
        self.field(id, kind);
        put_varint(zigzag(number), self.out);
    }

    /// Begins a list, whose elements must follow.
    pub fn list(&mut self, id: u8, kind: u8, len: usize) {
        self.field(id, wire::LIST);
        self.out.push((len.min(15) as u8) << 4 | kind);
        if len >= 15 {
            put_varint(len as u64, self.out);
        }
    }

    pub fn numbers(&mut self, id: u8, kind: u8, numbers: impl ExactSizeIterator<Item = u64>) {
        self.list(id, kind, numbers.len());
        numbers.for_each(|number| put_varint(zigzag(number), self.out));
    }

    /// Writes the value of a field or of a list's element.
    pub fn binary_element(&mut self, bytes: &[u8]) {
        put_varint(bytes.len() as u64, self.out);
        self.out.extend_from_slice(bytes);
    }

    pub fn end(self) {
        self.out.push(wire::STOP);
    }
}

#[inline]
pub fn byte(input: &mut impl BufRead) -> io::Result<u8> {
    let byte = *input.fill_buf()?.first().ok_or(ErrorKind::UnexpectedEof)?;
    input.consume(1);
    Ok(byte)
}

pub fn varint(input: &mut impl BufRead) -> io::Result<u64> {
    read_varint(|| byte(input))?.ok_or_else(|| ErrorKind::InvalidData.into())
}

/// Reads the header of a struct's next field, sets `id` to that field's id, and returns its type.
/// Returns `None` at the end of the struct.
pub fn field(input: &mut impl BufRead, id: &mut u64) -> io::Result<Option<u8>> {
    let tag = byte(input)?;
    if tag & 0xf == wire::STOP {
        return Ok(None);
    }
    *id = match tag >> 4 {
        0 => unzigzag(varint(input)?),
        step => id.wrapping_add(step.into()),
    };
    Ok(Some(tag & 0xf))
}

/// Reads the header of a list: the type of its elements, and how many it claims to have.
pub fn list(input: &mut impl BufRead) -> io::Result<(u8, u64)> {
    let tag = byte(input)?;
    Ok((tag & 0xf, if tag >> 4 == 0xf { varint(input)? } else { (tag >> 4).into() }))
}

pub fn skip_field(input: &mut impl BufRead, kind: u8) -> io::Result<()> {
    skip_field_at(input, kind, 0)
}

/// A boolean field has its value in its type, but a boolean in a list takes a byte.
fn skip_field_at(input: &mut impl BufRead, kind: u8, depth: usize) -> io::Result<()> {
    if matches!(kind, wire::TRUE | wire::FALSE) { Ok(()) } else { skip(input, kind, depth) }
}

fn skip(input: &mut impl BufRead, kind: u8, depth: usize) -> io::Result<()> {
    let bytes = match kind {
        _ if depth > SKIP_DEPTH_MAX => return Err(ErrorKind::InvalidData.into()),
        wire::TRUE | wire::FALSE | wire::BYTE => return byte(input).map(drop),
        wire::I16 | wire::I32 | wire::I64 => return varint(input).map(drop),
        wire::DOUBLE => 8,
        wire::UUID => 16,
        wire::BINARY => varint(input)?,
        wire::LIST | wire::SET => {
            let (element, count) = list(input)?;
            return (0..count).try_for_each(|_| skip(input, element, depth + 1));
        }
        wire::MAP => {
            let count = varint(input)?;
            let kinds = if count > 0 { byte(input)? } else { 0 };
            let mut all = (0..count).flat_map(|_| [kinds >> 4, kinds & 0xf]);
            return all.try_for_each(|kind| skip(input, kind, depth + 1));
        }
        wire::STRUCT => {
            while let Some(kind) = field(input, &mut 0)? {
                skip_field_at(input, kind, depth + 1)?;
            }
            return Ok(());
        }
        _ => return Err(ErrorKind::InvalidData.into()),
    };
    let mut rest = input.take(bytes);
    while let count @ 1.. = rest.fill_buf()?.len() {
        rest.consume(count);
    }
    if rest.limit() == 0 { Ok(()) } else { Err(ErrorKind::UnexpectedEof.into()) }
}
