//! Packs the rows of a batch into pieces, by group.
//!
//! Rows are never sorted or gathered. The size of every piece is found first, and so its place. Then
//! each lane is one pass over its column, which adds every row's field to the end of that row's piece.
//! No branch in it depends on the data, so it takes as long for pieces of one row as of a thousand.

use std::sync::Arc;

use super::frame::{Form, Frame};
use super::survey::{Tags, survey};
use super::{PLAIN, ROWS_MAX, SPECIAL};
use crate::bits::{store_varint, varint_bytes};
use crate::column::scale::{Decimals, Divisor};
use crate::column::{Batch, Kind, Values, length_of, start_of};
use crate::simd::{prefetch, vectorized};

/// What a piece may take as it is, and once decoded, unless it has only one row.
const BYTES_MAX: u64 = 16 << 10;
const DECODED_BYTES_MAX: usize = 128 << 10;

/// Text up to this length is copied with no branch on its length.
const WINDOW_BYTES: usize = 64;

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
    rows: u32,
    /// Of its lanes and its text.
    bits: u64,
}

/// The pieces while they are written. Every bit of `bytes` is zero until then.
struct Output<'a> {
    pieces: &'a [PlannedPiece],
    bytes: Vec<u8>,
    /// For each piece, the bit at which its lanes end so far, and the byte at which its text begins.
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
        for (at, (column, tags)) in self.batch.columns.iter().zip(&self.tags).enumerate() {
            out.column(self.frame.form(at), &column.values, tags, &self.piece_of);
        }
        let mut ends = out.lane_ends.iter().zip(&out.text_starts);
        assert!(ends.all(|(lanes, &text)| lanes.div_ceil(8) == text), "a piece has the wrong size");
        out.bytes.truncate(length);
        out.bytes
    }

    /// What each row takes in all lanes and in text.
    fn row_bits(&self, rows: usize) -> Vec<u64> {
        let (mut bits, mut common) = (vec![0; rows], 0);
        for (at, (column, tags)) in self.batch.columns.iter().zip(&self.tags).enumerate() {
            let (form, Values { kind, words, .. }) = (self.frame.form(at), &column.values);
            let special = form.pattern.as_ref().map_or(64, |it| it.bits()).into();
            let plain = u64::from(form.plain.map_or(0, |it| it.width));
            let text_mask = if *kind == Kind::Bytes { u64::MAX } else { 0 };
            let bits_of = |tag: u16, word: u64| match tag {
                SPECIAL => special,
                PLAIN => plain + 8 * length_of(word & text_mask) as u64,
                _ => 0,
            };
            common += u64::from(form.tag_width());
            let rows = bits.iter_mut().zip(words);
            match tags {
                Tags::All(PLAIN) if *kind == Kind::Bytes => {
                    rows.for_each(|(bits, &word)| *bits += bits_of(PLAIN, word))
                }
                &Tags::All(tag) => common += bits_of(tag, 0),
                Tags::Each(_) if form.tags[0] > PLAIN => {}
                Tags::Each(tags) => vectorized(
                    #[inline(always)]
                    || {
                        for ((bits, &word), &tag) in rows.zip(tags) {
                            let only = |wanted| {
                                bits_of(wanted, word) & u64::from(tag == wanted).wrapping_neg()
                            };
                            *bits += only(SPECIAL) + only(PLAIN);
                        }
                    },
                ),
            }
        }
        bits.iter_mut().for_each(|bits| *bits += common);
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
    fn column(&mut self, form: &Form, values: &Values, tags: &Tags, piece_of: &[u32]) {
        let (width, low) = (form.tag_width(), form.tags[0]);
        match tags {
            &Tags::All(tag) => self.lane(piece_of, piece_of, width, |_| (tag - low).into()),
            Tags::Each(tags) => self.lane(tags, piece_of, width, |tag| (tag - low).into()),
        }
        let rows_with = |tag| (tags.select(tag, &values.words), tags.select(tag, piece_of));
        if form.may_have(SPECIAL) {
            let ((words, pieces), data) = (rows_with(SPECIAL), values.data.as_slice());
            match &form.pattern {
                Some(pattern) => pattern.parts().for_each(|part| {
                    self.lane(
                        &words,
                        &pieces,
                        part.width(),
                        #[inline(always)]
                        move |it| part.field(data, start_of(it)),
                    )
                }),
                None => self.lane(&words, &pieces, 64, |word| word),
            }
        }
        let Some(lane) = form.plain.filter(|_| form.may_have(PLAIN)) else { return };
        let ((words, pieces), divisor) = (rows_with(PLAIN), Divisor::new(lane.divisor));
        let field = move |number: u64| divisor.divide(number.wrapping_sub(lane.base as u64));
        match form.decimal_places.and_then(|places| Decimals::new(values.kind, places)) {
            _ if values.kind == Kind::Bytes => {
                self.lane(&words, &pieces, lane.width, move |it| field(length_of(it) as u64));
                self.text(&values.data, &words, &pieces);
            }
            Some(decimals) => {
                self.lane(&words, &pieces, lane.width, move |it| field(decimals.digits(it)))
            }
            None => self.lane(&words, &pieces, lane.width, field),
        }
    }

    /// Adds the `field` of each item, which must fit in `width` bits, to the lanes of its piece.
    fn lane<T: Copy>(
        &mut self,
        items: &[T],
        pieces: &[u32],
        width: u32,
        field: impl Fn(T) -> u64 + Copy,
    ) {
        if width == 0 {
            return;
        }
        if items.len() > 4 * self.pieces.len() {
            self.fetch(width);
        }
        // With whole words, a processor can forward each store to the next load of the same piece.
        let ((words, _), ends) = (self.bytes.as_chunks_mut::<8>(), self.lane_ends.as_mut_slice());
        vectorized(
            #[inline(always)]
            move || {
                let (words, ends, width, field) = (words, ends, width as usize, field);
                let add = |word: &mut [u8; 8], bits| {
                    *word = u64::to_le_bytes(u64::from_le_bytes(*word) | bits)
                };
                for (&item, &piece) in items.iter().zip(pieces) {
                    let (field, at) = (field(item), ends[piece as usize]);
                    ends[piece as usize] = at + width;
                    add(&mut words[(at + width) / 64], field >> 1 >> (63 - at % 64));
                    add(&mut words[at / 64], field << (at % 64));
                }
            },
        );
    }

    /// Brings into the cache what a lane is about to write. Only one row in many begins a cache line,
    /// so the lane's own loop would wait for each of those in turn.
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
                for (&place, &piece) in places.iter().zip(pieces) {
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
