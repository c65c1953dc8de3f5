//! Moves the rows of some pieces into other pieces with the same frame, without decoding them.
//!
//! A record is copied as it is. Only the columns that have lanes or text are looked into, for the
//! number of bits that each row has there. That takes about a third of the time of unpacking and packing.

use super::cut::{Cut, Output};
use super::fields::FieldWriter;
use super::frame::{Form, Frame};
use super::{PLAIN, Piece, SPECIAL};
use crate::bits::{bits_at, varint_bytes};
use crate::column::{Kind, place};
use crate::simd::for_each_where;

/// Records are placed for so many rows at a time, which lets their places be fetched ahead.
const TILE_ROWS: usize = 256;

pub struct Regrouper<'a> {
    frame: &'a Frame,
    bytes: &'a [u8],
    /// For each row: where its record begins, and its bits in all.
    records: Vec<u32>,
    row_bits: Vec<u64>,
    /// In the order in which a piece has them.
    tails: Vec<Tail>,
}

/// What the rows with one tag of one column have outside their records.
struct Tail {
    rows: Vec<u32>,
    /// The width of each lane, and its field for each of `rows`.
    lanes: Vec<(u32, Vec<u64>)>,
    /// For strings that are text, their places in the old pieces.
    text: Option<Vec<u64>>,
}

/// How far an old piece has been read.
struct Unread {
    /// The number of the first row of the next piece.
    rows_end: u32,
    /// The bit at which its next lane begins, and the byte at which its next text ends.
    at: usize,
    end: usize,
}

impl<'a> Regrouper<'a> {
    /// The most memory that regrouping takes for each row, besides the old and the new pieces.
    pub fn row_bytes(frame: &Frame) -> usize {
        let of_column = |form: &Form| {
            let may_have_text = form.may_have(PLAIN) && !form.is_mostly_plain;
            let has_lanes = form.may_have(SPECIAL) && !form.is_in_record(SPECIAL);
            let lanes = form.pattern.as_ref().map_or(1, |it| it.parts().count());
            // A row has one tag. Its number is in a list that may have twice the capacity.
            let (plain, special) =
                (usize::from(may_have_text) * 24, usize::from(has_lanes) * (8 + 8 * lanes));
            plain.max(special)
        };
        26 + (0..frame.columns).map(|at| of_column(frame.form(at))).sum::<usize>()
    }

    /// The `pieces` lie in `bytes`, and have equal frames, whose columns are of these `kinds`. There is at
    /// least one, and they must have been made by this process.
    pub fn new(bytes: &'a [u8], pieces: &[Piece<'a>], kinds: &[Kind]) -> Regrouper<'a> {
        let frame = pieces[0].frame;
        assert_eq!(frame.columns, kinds.len());
        let stride = frame.record_bits.div_ceil(8);
        let mut records = Vec::with_capacity(pieces.iter().map(|piece| piece.rows).sum());
        let mut open = |piece: &Piece| {
            let first = piece.bytes.start + varint_bytes(piece.rows as u64);
            records.extend((0..piece.rows).map(|row| (first + row * stride) as u32));
            let at = 8 * (first + piece.rows * stride);
            Unread { rows_end: records.len() as u32, at, end: piece.bytes.end }
        };
        let mut unread = Vec::from_iter(pieces.iter().map(&mut open));
        let row_bits = vec![8 * stride as u64; records.len()];
        let mut regrouper = Regrouper { frame, bytes, records, row_bits, tails: Vec::new() };
        let mut field_at = 0;
        for (column, &kind) in kinds.iter().enumerate() {
            regrouper.read_column(frame.form(column), kind, field_at, &mut unread);
            field_at += frame.form(column).record_bits();
        }
        assert!(unread.iter().all(|it| it.at.div_ceil(8) == it.end), "a piece has the wrong size");
        regrouper
    }

    /// As [`Packer::cut`](super::Packer::cut).
    pub fn cut(&self, group_of: &[u32], groups: u32) -> Cut {
        assert_eq!(group_of.len(), self.records.len());
        Cut::new(self.frame, group_of, groups, &self.row_bits)
    }

    /// Fills the pieces of its own [`Regrouper::cut`].
    pub fn write(&self, out: &mut Output) {
        let (piece_of, stride, mut offsets) =
            (out.piece_of(), self.frame.record_bits.div_ceil(8), Vec::new());
        for (records, pieces) in self.records.chunks(TILE_ROWS).zip(piece_of.chunks(TILE_ROWS)) {
            out.place_records(pieces, stride, &mut offsets);
            let (from, to) = ((self.bytes, records), (&mut out.bytes[..], &offsets[..]));
            match stride {
                8..16 => copy_records::<8>(from, to, stride),
                16..32 => copy_records::<16>(from, to, stride),
                32..64 => copy_records::<32>(from, to, stride),
                _ => records.iter().zip(&offsets).for_each(|(&from, &to)| {
                    out.bytes[to..][..stride]
                        .copy_from_slice(&self.bytes[from as usize..][..stride])
                }),
            }
        }
        for Tail { rows, lanes, text } in &self.tails {
            let pieces = Vec::from_iter(rows.iter().map(|&row| piece_of[row as usize]));
            for (width, fields) in lanes {
                out.lanes(&pieces, *width).field(fields, *width, |field| field);
            }
            text.iter().for_each(|places| out.text(self.bytes, places, &pieces));
        }
    }

    /// Reads the lanes and the text of a column whose fields begin at bit `field_at` of the records.
    fn read_column(&mut self, form: &Form, kind: Kind, field_at: usize, unread: &mut [Unread]) {
        let (mut tags, tag_width) = (Vec::new(), form.tag_width());
        for tag in [SPECIAL, PLAIN].into_iter().filter(|&tag| form.may_have(tag)) {
            let has_text = tag == PLAIN && kind == Kind::Bytes;
            if form.is_in_record(tag) && !has_text {
                continue;
            }
            if tags.is_empty() {
                let fields = self.record_fields(field_at, tag_width);
                tags.extend(fields.map(|field| form.tags[0] + field as u16));
            }
            let mut rows = Vec::new();
            for_each_where(&tags, |it| it == tag, |row| rows.push(row as u32));
            if rows.is_empty() {
                continue;
            }
            let widths = match (tag, &form.pattern) {
                _ if form.is_in_record(tag) => Vec::new(),
                (SPECIAL, Some(pattern)) => pattern.parts().map(|part| part.width()).collect(),
                _ => vec![form.value_bits(tag)],
            };
            let lanes = widths.into_iter().map(|it| (it, self.read_lane(&rows, it, unread)));
            let lanes = Vec::from_iter(lanes);
            let text = has_text.then(|| {
                let lengths = match lanes.first() {
                    Some((_, fields)) => fields.clone(),
                    None => self.record_fields(field_at, form.value_bits(PLAIN)).collect(),
                };
                self.read_text(form, &rows, lengths, unread)
            });
            self.tails.push(Tail { rows, lanes, text });
        }
    }

    fn record_fields(&self, field_at: usize, width: u32) -> impl Iterator<Item = u64> {
        self.records.iter().map(move |&at| bits_at(self.bytes, 8 * at as usize + field_at, width))
    }

    fn read_lane(&mut self, rows: &[u32], width: u32, unread: &mut [Unread]) -> Vec<u64> {
        let mut current = 0;
        let read = |&row: &u32| {
            let piece = piece_with(row, unread, &mut current);
            piece.at += width as usize;
            self.row_bits[row as usize] += u64::from(width);
            bits_at(self.bytes, piece.at - width as usize, width)
        };
        rows.iter().map(read).collect()
    }

    /// Turns the fields that state the lengths of the strings of `rows` into their places.
    fn read_text(
        &mut self,
        form: &Form,
        rows: &[u32],
        mut fields: Vec<u64>,
        unread: &mut [Unread],
    ) -> Vec<u64> {
        let (lane, mut current) = (form.plain.expect("plain strings have lengths"), 0);
        for (field, &row) in fields.iter_mut().zip(rows) {
            let length = field.wrapping_mul(lane.divisor).wrapping_add(lane.base as u64);
            let piece = piece_with(row, unread, &mut current);
            piece.end -= length as usize;
            self.row_bits[row as usize] += 8 * length;
            *field = place(piece.end, length as usize);
        }
        fields
    }
}

/// Moves `current` on to the piece that has `row`.
#[inline(always)]
fn piece_with<'a>(row: u32, unread: &'a mut [Unread], current: &mut usize) -> &'a mut Unread {
    while unread[*current].rows_end <= row {
        *current += 1;
    }
    &mut unread[*current]
}

/// Copies records of `N` to twice as many bytes, each by its first and its last `N`.
fn copy_records<const N: usize>(
    (from, records): (&[u8], &[u32]),
    (to, offsets): (&mut [u8], &[usize]),
    stride: usize,
) {
    for (&record, &offset) in records.iter().zip(offsets) {
        let (from, to) = (&from[record as usize..][..stride], &mut to[offset..][..stride]);
        to[..N].copy_from_slice(&from[..N]);
        to[stride - N..].copy_from_slice(&from[stride - N..]);
    }
}
