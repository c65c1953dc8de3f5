//! Reads Parquet's `PageHeader`, which is a Thrift struct. These are the fields that are used, by
//! id:
//!
//! ```text
//! PageHeader             1 type, 2 uncompressed_page_size, 3 compressed_page_size, 4 crc
//!  5 DataPageHeader        1 num_values, 2 encoding, 3 definition_level_encoding,
//!                          4 repetition_level_encoding
//!  7 DictionaryPageHeader  1 num_values
//!  8 DataPageHeaderV2      1 num_values, 4 encoding, 5 definition_levels_byte_length,
//!                          6 repetition_levels_byte_length, 7 is_compressed
//! ```

use std::io::{self, BufRead, ErrorKind};

use crate::bits::unzigzag;
use crate::thrift::{self, wire};

pub struct Header {
    pub page: PageKind,
    pub uncompressed_bytes: usize,
    pub compressed_bytes: usize,
    pub crc: Option<u32>,
}

/// `entries` is Parquet's `num_values`, which counts nulls too. In each pair, repetition levels
/// come first and definition levels second.
pub enum PageKind {
    Dictionary {
        values: usize,
    },
    /// A version 1 data page, whose levels are compressed together with its values.
    Data {
        entries: usize,
        encoding: i64,
        level_encodings: [i64; 2],
    },
    /// A version 2 data page, whose levels come first and are not compressed.
    DataV2 {
        entries: usize,
        encoding: i64,
        level_bytes: [usize; 2],
        compressed: bool,
    },
    /// An index page or a page of an unknown type, which is skipped.
    Other,
}

/// The integers and booleans of a struct, by field id.
type Scalars = [Option<i64>; 9];

pub fn read(input: &mut impl BufRead) -> io::Result<Header> {
    let mut members = [Scalars::default(); 9];
    let top = read_struct(input, &mut members)?;
    let number = |field: Option<i64>| field.ok_or(io::Error::from(ErrorKind::InvalidData));
    let size = |field: Option<i64>| {
        number(field.filter(|size| (0..=i32::MAX.into()).contains(size))).map(|size| size as usize)
    };
    let [.., data, _, dictionary, v2] = members;
    let page = match number(top[1])? {
        0 => PageKind::Data {
            entries: size(data[1])?,
            encoding: number(data[2])?,
            level_encodings: [number(data[4])?, number(data[3])?],
        },
        2 => PageKind::Dictionary { values: size(dictionary[1])? },
        3 => PageKind::DataV2 {
            entries: size(v2[1])?,
            encoding: number(v2[4])?,
            level_bytes: [size(v2[6])?, size(v2[5])?],
            compressed: v2[7] != Some(0),
        },
        _ => PageKind::Other,
    };
    let crc = top[4].map(|crc| crc as u32);
    Ok(Header { page, uncompressed_bytes: size(top[2])?, compressed_bytes: size(top[3])?, crc })
}

/// The memory that the page at `position` says it needs, and the position of the next. Pages that hold no values
/// are passed over. `open` reads the file from a position on.
pub fn next_page_size<R: BufRead>(
    mut position: u64,
    open: impl Fn(u64) -> io::Result<R>,
) -> io::Result<(usize, u64)> {
    loop {
        let mut input = open(position)?.take(u64::MAX);
        let Header { page, uncompressed_bytes, compressed_bytes, .. } = read(&mut input)?;
        position += u64::MAX - input.limit() + compressed_bytes as u64;
        if !matches!(page, PageKind::Other) {
            return Ok((uncompressed_bytes.max(compressed_bytes), position));
        }
    }
}

/// Returns a struct's scalar fields, and stores those of each nested struct in `members` under its
/// field id.
fn read_struct(input: &mut impl BufRead, members: &mut [Scalars]) -> io::Result<Scalars> {
    let (mut scalars, mut id) = (Scalars::default(), 0);
    while let Some(kind) = thrift::field(input, &mut id)? {
        let value = match (kind, members.get_mut(id as usize)) {
            (wire::TRUE, _) => Some(1),
            (wire::FALSE, _) => Some(0),
            (wire::I16..=wire::I64, _) => Some(unzigzag(thrift::varint(input)?) as i64),
            (wire::STRUCT, Some(member)) => {
                *member = read_struct(input, &mut [])?;
                None
            }
            _ => thrift::skip_field(input, kind).map(|()| None)?,
        };
        if let Some(scalar) = scalars.get_mut(id as usize) {
            *scalar = value;
        }
    }
    Ok(scalars)
}
