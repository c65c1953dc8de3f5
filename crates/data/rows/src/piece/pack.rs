//! Packs the rows of a batch into pieces, by group.
//!
//! Rows are never sorted or gathered. The size of every piece is found first, and so its place. Then
//! the rows' records are built in their order of arrival, and each is copied to the end of its piece.
//! No branch in that depends on the data, so it takes as long for pieces of one row as of a thousand.

use std::sync::Arc;

use super::fields::{FieldWriter, Lanes, Records};
use super::frame::{Form, Frame};
use super::survey::{Tags, survey};
use super::{PLAIN, ROWS_MAX, SPECIAL};
use crate::bits::{store_varint, varint_bytes};
use crate::column::{Batch, Kind, Values, length_of, start_of};
use crate::simd::{prefetch, vectorized};

/// What a piece may take as it is, and once decoded, unless it has only one row.
const BYTES_MAX: u64 = 16 << 10;
const DECODED_BYTES_MAX: usize = 128 << 10;

/// Text up to this length is copied with no branch on its length.
const WINDOW_BYTES: usize = 64;

/// Records are built for so many rows at a time: as many as take [`TILE_BYTES`], within these bounds.
const TILE_ROWS_MIN: usize = 32;
const TILE_ROWS_MAX: usize = 512;
const TILE_BYTES: usize = 16 << 10;

pub struct Packer<'a> {
    batch: &'a Batch,
    frame: Arc<Frame>,
    /// For each column.
    tags: Vec<Tags>,
    /// In the order of their first rows.
    pieces: Vec<PlannedPiece>,
    /// For each row, a position in `pieces`.
    piece_of: Vec<u32>,
    groups: u32,
}

#[derive(Clone, Copy)]
pub struct PlannedPiece {
    pub group: u32,
    pub rows: u32,
    /// Of its records, its lanes and its text.
    bits: u64,
}

/// The pieces while they are written. Every bit of `bytes` is zero until then.
struct Output<'a> {
    pieces: &'a [PlannedPiece],
    bytes: Vec<u8>,
    /// For each piece, the bit at which its records or lanes end so far, and the byte at which its text begins.
    lane_ends: Vec<usize>,
    text_starts: Vec<usize>,
}

impl<'a> Packer<'a> {
    /// The most memory that packing takes besides the pieces: for each row, for each value, and for
    /// each piece.
    pub const ROW_BYTES: usize = 20;
    pub const VALUE_BYTES: usize = 2;
    pub const PIECE_BYTES: usize = 44;

    /// Chooses a frame for `batch`, which has at least one row. [`survey`] says how it follows from
    /// the `previous` one.
    pub fn new(batch: &'a Batch, previous: Option<&Arc<Frame>>, widens: bool) -> Packer<'a> {
        let survey = |(at, column)| survey(column, previous.map(|it| it.form(at)), widens);
        let (forms, tags): (Vec<_>, _) = batch.columns.iter().enumerate().map(survey).unzip();
        let frame = Frame::of(&forms, previous);
        Packer { batch, frame, tags, pieces: Vec::new(), piece_of: Vec::new(), groups: 0 }
    }

    /// Divides the rows into pieces. Each row has one of so many `groups`, and no piece mixes them.
    pub fn cut(self, group_of: &[u32], groups: u32) -> Packer<'a> {
        let rows_max =
            (DECODED_BYTES_MAX / self.frame.row_bytes_max.max(1)).clamp(1, ROWS_MAX) as u32;
        let mut pieces: Vec<PlannedPiece> = Vec::with_capacity(group_of.len().min(groups as usize));
        let mut open = vec![u32::MAX; groups as usize];
        let place = |(&group, bits): (&u32, u64)| {
            let open = &mut open[group as usize];
            match pieces.get_mut(*open as usize) {
                Some(piece) if piece.rows < rows_max && piece.bits + bits <= 8 * BYTES_MAX => {
                    (piece.rows, piece.bits) = (piece.rows + 1, piece.bits + bits);
                }
                _ => {
                    *open = pieces.len() as u32;
                    crate::column::reserve(&mut pieces, 1);
                    pieces.push(PlannedPiece { group, rows: 1, bits });
                }
            }
            *open
        };
        let piece_of = group_of.iter().zip(self.row_bits(group_of.len())).map(place).collect();
        Packer { pieces, piece_of, groups, ..self }
    }

    pub fn frame(&self) -> &Arc<Frame> {
        &self.frame
    }

    pub fn pieces(&self) -> &[PlannedPiece] {
        &self.pieces
    }

    /// For each row, a position in [`Packer::pieces`].
    pub fn piece_of(&self) -> &[u32] {
        &self.piece_of
    }

    /// The positions of the pieces, by group. Within a group, rows keep their order.
    pub fn order(&self) -> Vec<u32> {
        let (mut next, mut start) = (vec![0u32; self.groups as usize], 0);
        self.pieces.iter().for_each(|piece| next[piece.group as usize] += 1);
        next.iter_mut().for_each(|next| start += std::mem::replace(next, start));
        let mut order = vec![0; self.pieces.len()];
        for (position, piece) in (0..).zip(&self.pieces) {
            order[next[piece.group as usize] as usize] = position;
            next[piece.group as usize] += 1;
        }
        order
    }

    /// Returns `length` bytes that have each piece at its offset in `starts`, and zeros between them.
    pub fn write(&self, starts: &[usize], length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length + WINDOW_BYTES];
        // A fresh page that is read before it is written faults twice.
        bytes.iter_mut().step_by(4096).for_each(|byte| *byte = std::hint::black_box(0));
        let placed = || self.pieces.iter().zip(starts.iter().copied());
        let begin = |(piece, start): (&PlannedPiece, usize)| {
            8 * (start + store_varint(piece.rows.into(), &mut bytes[start..]))
        };
        let lane_ends = placed().map(begin).collect();
        let text_starts = placed().map(|(piece, start)| start + piece.bytes()).collect();
        let mut out = Output { pieces: &self.pieces, bytes, lane_ends, text_starts };
        self.write_records(&mut out);
        for (at, (column, tags)) in self.batch.columns.iter().zip(&self.tags).enumerate() {
            out.column(self.frame.form(at), &column.values, tags, &self.piece_of);
        }
        let mut ends = out.lane_ends.iter().zip(&out.text_starts);
        assert!(ends.all(|(lanes, &text)| lanes.div_ceil(8) == text), "a piece has the wrong size");
        out.bytes.truncate(length);
        out.bytes
    }

    fn write_records(&self, out: &mut Output) {
        let record_bytes = self.frame.record_bits.div_ceil(8);
        let tile_rows = (TILE_BYTES / record_bytes.max(1)).clamp(TILE_ROWS_MIN, TILE_ROWS_MAX);
        let tile_rows = tile_rows.next_multiple_of(TILE_ROWS_MIN);
        let (mut records, mut offsets) = (Records::default(), Vec::new());
        for (start, pieces) in (0..).step_by(tile_rows).zip(self.piece_of.chunks(tile_rows)) {
            let (bytes, ends) = (out.bytes.as_slice(), out.lane_ends.as_mut_slice());
            offsets.clear();
            offsets.extend(pieces.iter().map(|&piece| {
                let offset = ends[piece as usize] / 8;
                ends[piece as usize] = 8 * (offset + record_bytes);
                prefetch(bytes, offset + record_bytes);
                offset
            }));
            let rows = start..start + pieces.len();
            records.begin(rows.len(), self.frame.record_bits);
            for (at, (column, tags)) in self.batch.columns.iter().zip(&self.tags).enumerate() {
                let (form, values) = (self.frame.form(at), &column.values);
                let (width, low) = (form.tag_width(), form.tags[0]);
                match tags {
                    &Tags::All(tag) => records.field(pieces, width, move |_| (tag - low).into()),
                    Tags::Each(tags) => {
                        records.field(&tags[rows.clone()], width, move |tag| (tag - low).into())
                    }
                }
                if let Some(tag) = [SPECIAL, PLAIN].into_iter().find(|&it| form.is_in_record(it)) {
                    records.values(form, tag, values, &values.words[rows.clone()]);
                }
            }
            records.copy_to(&offsets, &mut out.bytes);
        }
    }

    /// What each row takes in its record, in lanes and in text.
    fn row_bits(&self, rows: usize) -> Vec<u64> {
        let mut bits = vec![self.frame.record_bits.next_multiple_of(8) as u64; rows];
        for (at, (column, tags)) in self.batch.columns.iter().zip(&self.tags).enumerate() {
            let (form, Values { kind, words, .. }) = (self.frame.form(at), &column.values);
            let [special, plain] = [SPECIAL, PLAIN].map(|tag| {
                let has_lanes = form.may_have(tag) && !form.is_in_record(tag);
                if has_lanes { u64::from(form.value_bits(tag)) } else { 0 }
            });
            let text_mask = if *kind == Kind::Bytes && form.may_have(PLAIN) { u64::MAX } else { 0 };
            if special | plain | text_mask == 0 {
                continue;
            }
            let rows = bits.iter_mut().zip(words);
            vectorized(
                #[inline(always)]
                move || {
                    let bits_of = move |tag: u16, word: u64| {
                        let only = |wanted| u64::from(tag == wanted).wrapping_neg();
                        let text = 8 * length_of(word & text_mask) as u64;
                        special & only(SPECIAL) | (plain + text) & only(PLAIN)
                    };
                    match tags {
                        &Tags::All(tag) => {
                            for (bits, &word) in rows {
                                *bits += bits_of(tag, word);
                            }
                        }
                        Tags::Each(tags) => {
                            for ((bits, &word), &tag) in rows.zip(tags) {
                                *bits += bits_of(tag, word);
                            }
                        }
                    }
                },
            );
        }
        bits
    }
}

impl PlannedPiece {
    #[inline]
    pub fn bytes(self) -> usize {
        varint_bytes(self.rows.into()) + self.bits.div_ceil(8) as usize
    }
}

impl Output<'_> {
    /// Writes the lanes and the text of a column.
    fn column(&mut self, form: &Form, values: &Values, tags: &Tags, piece_of: &[u32]) {
        for tag in [SPECIAL, PLAIN].into_iter().filter(|&tag| form.may_have(tag)) {
            let has_text = tag == PLAIN && values.kind == Kind::Bytes;
            if form.is_in_record(tag) && !has_text {
                continue;
            }
            let (words, pieces) = (tags.select(tag, &values.words), tags.select(tag, piece_of));
            if !form.is_in_record(tag) {
                if words.len() > 4 * self.pieces.len() {
                    self.fetch(form.value_bits(tag));
                }
                Lanes { bytes: &mut self.bytes, ends: &mut self.lane_ends, pieces: &pieces }
                    .values(form, tag, values, &words);
            }
            if has_text {
                self.text(&values.data, &words, &pieces);
            }
        }
    }

    /// Brings into the cache what lanes are about to write. Only one row in many begins a cache line,
    /// so a lane's own loop would wait for each of those in turn.
    fn fetch(&self, width: u32) {
        const LINE_BITS: usize = 512;
        for (piece, &start) in self.pieces.iter().zip(&self.lane_ends) {
            let end = start + (piece.rows * width) as usize + LINE_BITS;
            (start..end).step_by(LINE_BITS).for_each(|bit| prefetch(&self.bytes, bit / 8));
        }
    }

    /// Puts each string in front of the text of its piece.
    fn text(&mut self, data: &[u8], places: &[u64], pieces: &[u32]) {
        static EDGE: [[u8; WINDOW_BYTES]; 2] = [[0xff; WINDOW_BYTES], [0; WINDOW_BYTES]];
        let (bytes, starts) = (self.bytes.as_mut_slice(), self.text_starts.as_mut_slice());
        vectorized(
            #[inline(always)]
            move || {
                for (at, (&place, &piece)) in places.iter().zip(pieces).enumerate() {
                    if let Some(&later) = pieces.get(at + 16) {
                        prefetch(bytes, starts[later as usize].wrapping_sub(WINDOW_BYTES / 2));
                    }
                    let (from, length) = (&data[start_of(place)..], length_of(place));
                    starts[piece as usize] -= length;
                    let to = &mut bytes[starts[piece as usize]..];
                    match from.first_chunk::<WINDOW_BYTES>().filter(|_| length <= WINDOW_BYTES) {
                        Some(&window) => {
                            let mask =
                                &EDGE.as_flattened()[WINDOW_BYTES - length..][..WINDOW_BYTES];
                            let to = &mut to[..WINDOW_BYTES];
                            for at in 0..WINDOW_BYTES {
                                to[at] |= window[at] & mask[at];
                            }
                        }
                        None => to[..length].copy_from_slice(&from[..length]),
                    }
                }
            },
        );
    }
}
