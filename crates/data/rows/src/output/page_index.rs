//! Builds the page index of a column chunk, by which a reader fetches only the pages that it needs.
//!
//! The *offset index* says where each data page lies and at which row it begins. The *column index*
//! has each page's bounds and count of nulls. The field ids are those of `parquet.thrift`.

use std::io::{self, ErrorKind};

use lazyjoin_model::{ColumnStats, Scalar};

use super::statistics;
use crate::bits::unzigzag;
use crate::schema::ScalarType;
use crate::thrift::wire::{BINARY, FALSE, I32, I64, STRUCT, TRUE};
use crate::thrift::{self, Struct};

/// The members of `BoundaryOrder`.
const UNORDERED: u64 = 0;
const ASCENDING: u64 = 1;

/// What the index needs to know of a data page, besides its size.
pub struct PageSummary {
    pub statistics: ColumnStats,
    /// How many rows begin in the page, or `None` if it continues a row of the page before.
    pub rows: Option<usize>,
}

/// The two indexes of a chunk, encoded.
#[derive(Default)]
pub struct PageIndex {
    /// Empty unless every page has bounds that any reader may trust, or only nulls.
    pub column_index: Vec<u8>,
    pub offset_index: Vec<u8>,
}

/// A data page's offset in the file, its size with its header, and its first row in the row group.
type Location = [u64; 3];

impl PageSummary {
    pub fn memory_bytes(&self) -> usize {
        let string_bytes = match &self.statistics.bounds {
            Some((Scalar::Text(min), Scalar::Text(max))) => min.len() + max.len(),
            Some((Scalar::Binary(min), Scalar::Binary(max))) => min.len() + max.len(),
            _ => 0,
        };
        size_of::<(usize, PageSummary)>() + string_bytes
    }
}

impl PageIndex {
    /// `pages` has the size of each data page, and the first of them lies at `start`. Returns `None`
    /// if one begins within a row, which Parquet allows only in a chunk that has no index.
    pub fn of(
        pages: &[(usize, PageSummary)],
        start: u64,
        scalar_type: Option<ScalarType>,
    ) -> Option<PageIndex> {
        let (mut locations, mut offset, mut row) = (Vec::new(), start, 0);
        for (bytes, page) in pages {
            locations.push([offset, *bytes as u64, row]);
            (offset, row) = (offset + *bytes as u64, row + page.rows? as u64);
        }
        let pages = Vec::from_iter(pages.iter().map(|(_, page)| &page.statistics));
        let column_index = scalar_type.and_then(|it| column_index(&pages, it)).unwrap_or_default();
        Some(PageIndex { column_index, offset_index: offset_index(&locations) })
    }

    /// The index once its chunk has been copied from the offset `from` to the offset `to`. Returns
    /// `None` if the offset index cannot be parsed.
    pub fn moved(self, from: u64, to: u64) -> Option<PageIndex> {
        let mut locations = parse_offset_index(&self.offset_index).ok()?;
        for [offset, ..] in &mut locations {
            *offset = offset.checked_sub(from)?.checked_add(to)?;
        }
        Some(PageIndex { offset_index: offset_index(&locations), ..self })
    }
}

fn column_index(pages: &[&ColumnStats], scalar_type: ScalarType) -> Option<Vec<u8>> {
    let mut bounds: Vec<Option<&(Scalar, Scalar)>> = Vec::new();
    for page in pages {
        let is_null = page.nulls == page.values;
        bounds.push(if is_null { None } else { Some(statistics::stated_bounds(page)?) });
    }
    let is_ascending = bounds.iter().flatten().is_sorted_by(|one, next| {
        statistics::compare(&one.0, &next.0).is_le() && statistics::compare(&one.1, &next.1).is_le()
    });

    let mut bytes = Vec::new();
    let mut index = Struct::new(&mut bytes);
    index.list(1, TRUE, pages.len());
    index.out.extend(bounds.iter().map(|it| if it.is_none() { TRUE } else { FALSE }));
    for (id, is_max) in [(2, false), (3, true)] {
        index.list(id, BINARY, pages.len());
        for page in &bounds {
            let plain = page.map(|(min, max)| scalar_type.encode(if is_max { max } else { min }));
            index.binary_element(&plain.unwrap_or_default());
        }
    }
    index.number(4, I32, if is_ascending { ASCENDING } else { UNORDERED });
    index.numbers(5, I64, pages.iter().map(|page| page.nulls));
    if scalar_type.is_float() {
        index.numbers(8, I64, pages.iter().map(|page| page.nans));
    }
    index.end();
    Some(bytes)
}

fn offset_index(locations: &[Location]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut index = Struct::new(&mut bytes);
    index.list(1, STRUCT, locations.len());
    for &[offset, bytes, first_row] in locations {
        let mut location = Struct::new(index.out);
        location.number(1, I64, offset);
        location.number(2, I32, bytes);
        location.number(3, I64, first_row);
        location.end();
    }
    index.end();
    bytes
}

/// The inverse of [`offset_index`].
fn parse_offset_index(mut input: &[u8]) -> io::Result<Vec<Location>> {
    let (input, mut locations) = (&mut input, Vec::new());
    thrift::field(input, &mut 0)?;
    for _ in 0..thrift::list(input)?.1 {
        let (mut id, mut location) = (0, Vec::new());
        while thrift::field(input, &mut id)?.is_some() {
            location.push(unzigzag(thrift::varint(input)?));
        }
        locations.push(location.try_into().map_err(|_| ErrorKind::InvalidData)?);
    }
    Ok(locations)
}
