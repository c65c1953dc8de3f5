//! The columnar format of rows in runs, on scratch, and on fast links.
//!
//! A *piece* is some rows of one partition or band, stored as bit fields of fixed widths. A piece
//! often has only a few dozen rows, so it has no headers. Its widths, bases and dictionaries are in a
//! [`Frame`], which many pieces share.
//!
//! ```text
//! piece    row count (varint), a record for each row, lanes, padding to a byte, text
//!
//! record   the fields that every row has, padded to a byte: for each column its tag, and its
//!          value if all rows have one tag, or if nearly all are plain numbers
//! lanes    for each other column, the fields of its special rows, and then those of its plain rows
//! ```
//!
//! | Tag | A number | A byte string |
//! |---|---|---|
//! | 0, special | a float that is not a decimal, as its bits | it follows the column's [`pattern`] |
//! | 1, plain | its distance from a base, over a divisor | its length is stored so, and its bytes are text |
//! | 2 | null | null |
//! | 3 + n | | entry n of the column's dictionary |
//!
//! A field that is the same in all rows has a width of zero, as the tags usually do. Text is laid
//! from the piece's end backwards, so a reader finds that of each column as it comes to it, and one
//! that wants only the keys stops early.
//!
//! Both directions handle one column of many pieces at a time. So their loops are hundreds of rows
//! long, however small the pieces are.

mod cut;
mod fields;
mod frame;
mod numbers;
mod pack;
mod pattern;
mod regroup;
mod staged;
mod survey;
mod tags;
mod unpack;

use std::ops::Range;

use crate::bits::Cursor;
pub use cut::{Cut, Output, PlannedPiece};
pub use frame::{Form, Frame};
pub use pack::Packer;
pub use regroup::Regrouper;
pub use staged::{StagedColumn, taken};
pub use unpack::{Unpacker, Unread};

const SPECIAL: u16 = 0;
const PLAIN: u16 = 1;
const NULL: u16 = 2;
const FIRST_ENTRY: u16 = 3;

const ROWS_MAX: usize = 2048;

/// A piece that this process has made, somewhere in a buffer.
#[derive(Clone)]
pub struct Piece<'a> {
    pub frame: &'a Frame,
    pub bytes: Range<usize>,
    pub rows: usize,
}

impl<'a> Piece<'a> {
    #[inline]
    pub fn at(frame: &'a Frame, buffer: &[u8], bytes: Range<usize>) -> Piece<'a> {
        let rows = Cursor(&buffer[bytes.clone()]).count(ROWS_MAX).expect("a piece has a row count");
        Piece { frame, bytes, rows }
    }

    /// An upper bound on what [`Batch::bytes`](crate::column::Batch::bytes) says of its rows.
    #[inline]
    pub fn decoded_bytes_max(&self) -> usize {
        self.rows * self.frame.row_bytes_max + self.bytes.len()
    }
}

/// The forms of one column of `pieces`, each with the number of consecutive pieces that have it.
pub fn forms<'a>(pieces: &[Piece<'a>], column: usize) -> impl Iterator<Item = (&'a Form, usize)> {
    let is_alike = move |one: &Piece, next: &Piece| {
        let (one, next) = (one.frame.form(column), next.frame.form(column));
        std::ptr::eq(one, next) || one == next
    };
    pieces.chunk_by(is_alike).map(move |alike| (alike[0].frame.form(column), alike.len()))
}
