//! Page headers, which are Thrift structs in the compact protocol.

use std::io::{self, ErrorKind, Read};

use super::stretch::Stretch;
use crate::bits::unzigzag;

const DEPTH_MAX: usize = 8;

pub struct Header {
    pub page: PageKind,
    pub raw_bytes: usize,
    pub stored_bytes: usize,
    pub crc: Option<u32>,
}

pub enum PageKind {
    Dictionary {
        values: usize,
    },
    /// The levels are compressed along with the values.
    Data {
        entries: usize,
        encoding: i64,
        level_encodings: [i64; 2],
    },
    /// The levels come first, uncompressed.
    DataV2 {
        entries: usize,
        encoding: i64,
        level_bytes: [usize; 2],
        compressed: bool,
    },
    Other,
}

/// The integers and booleans of a struct, by field id.
type Scalars = [Option<i64>; 9];

pub fn read(input: &mut Stretch) -> io::Result<Header> {
    let mut members = [Scalars::default(); 9];
    let top = read_struct(input, &mut members, 0)?;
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
    Ok(Header { page, raw_bytes: size(top[2])?, stored_bytes: size(top[3])?, crc })
}

fn read_struct(input: &mut Stretch, members: &mut [Scalars], depth: usize) -> io::Result<Scalars> {
    let mut scalars = Scalars::default();
    let mut id = 0usize;
    while let tag @ 1.. = input.byte()? {
        id = match tag >> 4 {
            0 => unzigzag(input.varint()?) as usize,
            step => id.wrapping_add(step.into()),
        };
        let value = match (tag & 0xf, members.get_mut(id)) {
            (1, _) => Some(1),
            (2, _) => Some(0),
            (12, Some(member)) => {
                *member = read_struct(input, &mut [], depth + 1)?;
                None
            }
            (kind, _) => read_value(input, kind, depth + 1)?,
        };
        if let Some(scalar) = scalars.get_mut(id) {
            *scalar = value;
        }
    }
    Ok(scalars)
}

fn read_value(input: &mut Stretch, kind: u8, depth: usize) -> io::Result<Option<i64>> {
    let skipped_bytes = match kind {
        _ if depth > DEPTH_MAX => return Err(ErrorKind::InvalidData.into()),
        1..=3 => 1,
        4..=6 => return Ok(Some(unzigzag(input.varint()?) as i64)),
        7 => 8,
        8 => input.varint()?,
        9 | 10 => {
            let tag = input.byte()?;
            let count = if tag >> 4 == 0xf { input.varint()? } else { (tag >> 4).into() };
            (0..count).try_for_each(|_| read_value(input, tag & 0xf, depth + 1).map(drop))?;
            0
        }
        12 => read_struct(input, &mut [], depth).map(|_| 0)?,
        _ => return Err(ErrorKind::InvalidData.into()),
    };
    if io::copy(&mut input.take(skipped_bytes), &mut io::sink())? < skipped_bytes {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    Ok(None)
}
