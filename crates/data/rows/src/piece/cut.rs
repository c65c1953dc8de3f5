//! Divides rows into pieces, and holds those while they are written.
//!
//! The size of every piece is known before any is written. So rows are written in their own order, each to
//! the end of its piece.

use super::ROWS_MAX;
use super::fields::Lanes;
use super::frame::Frame;
use crate::bits::{store_varint, varint_bytes};
use crate::column::{length_of, start_of};
use crate::simd::{prefetch, vectorized};

/// What a piece may take as it is, and once decoded, unless it has only one row.
const BYTES_MAX: u64 = 16 << 10;
const DECODED_BYTES_MAX: usize = 128 << 10;

/// Text up to this length is copied with no branch on its length.
const WINDOW_BYTES: usize = 64;

/// Which piece each row goes to.
pub struct Cut {
    /// In the order of their first rows.
    pub pieces: Vec<PlannedPiece>,
    /// For each row, a position in `pieces`.
    pub piece_of: Vec<u32>,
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
pub struct Output<'a> {
    cut: &'a Cut,
    pub(super) bytes: Vec<u8>,
    /// For each piece, the bit at which its records or lanes end so far, and the byte at which its text begins.
    lane_ends: Vec<usize>,
    text_starts: Vec<usize>,
}

impl Cut {
    /// Each row has one of so many `groups`, and takes so many bits under `frame`.
    pub(super) fn new(frame: &Frame, group_of: &[u32], groups: u32, row_bits: &[u64]) -> Cut {
        let rows_max = (DECODED_BYTES_MAX / frame.row_bytes_max.max(1)).clamp(1, ROWS_MAX) as u32;
        let mut pieces: Vec<PlannedPiece> = Vec::with_capacity(group_of.len().min(groups as usize));
        let mut open = vec![u32::MAX; groups as usize];
        let place = |(&group, &bits): (&u32, &u64)| {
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
        let piece_of = group_of.iter().zip(row_bits).map(place).collect();
        Cut { pieces, piece_of, groups }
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
    pub fn write(
        &self,
        starts: &[usize],
        length: usize,
        fill: impl FnOnce(&mut Output),
    ) -> Vec<u8> {
        let mut bytes = vec![0; length + WINDOW_BYTES];
        // A fresh page that is read before it is written faults twice.
        bytes.iter_mut().step_by(4096).for_each(|byte| *byte = std::hint::black_box(0));
        let placed = || self.pieces.iter().zip(starts.iter().copied());
        let begin = |(piece, start): (&PlannedPiece, usize)| {
            8 * (start + store_varint(piece.rows.into(), &mut bytes[start..]))
        };
        let lane_ends = placed().map(begin).collect();
        let text_starts = placed().map(|(piece, start)| start + piece.bytes()).collect();
        let mut out = Output { cut: self, bytes, lane_ends, text_starts };
        fill(&mut out);
        let mut ends = out.lane_ends.iter().zip(&out.text_starts);
        assert!(ends.all(|(lanes, &text)| lanes.div_ceil(8) == text), "a piece has the wrong size");
        out.bytes.truncate(length);
        out.bytes
    }
}

impl PlannedPiece {
    #[inline]
    pub fn bytes(self) -> usize {
        varint_bytes(self.rows.into()) + self.bits.div_ceil(8) as usize
    }
}

impl<'a> Output<'a> {
    pub(super) fn piece_of(&self) -> &'a [u32] {
        &self.cut.piece_of
    }

    /// Makes room for one more record in each of `pieces`, and puts where in `offsets`.
    pub(super) fn place_records(
        &mut self,
        pieces: &[u32],
        record_bytes: usize,
        offsets: &mut Vec<usize>,
    ) {
        let (bytes, ends) = (self.bytes.as_slice(), self.lane_ends.as_mut_slice());
        offsets.clear();
        offsets.extend(pieces.iter().map(|&piece| {
            let offset = ends[piece as usize] / 8;
            ends[piece as usize] = 8 * (offset + record_bytes);
            prefetch(bytes, offset + record_bytes);
            offset
        }));
    }

    /// For fields of about `width` bits, of which the next goes to the next of `pieces`.
    pub(super) fn lanes<'b>(&'b mut self, pieces: &'b [u32], width: u32) -> Lanes<'b> {
        if pieces.len() > 4 * self.cut.pieces.len() {
            self.fetch(width);
        }
        Lanes { bytes: &mut self.bytes, ends: &mut self.lane_ends, pieces }
    }

    /// Brings into the cache what lanes are about to write. Only one row in many begins a cache line,
    /// so a lane's own loop would wait for each of those in turn.
    fn fetch(&self, width: u32) {
        const LINE_BITS: usize = 512;
        for (piece, &start) in self.cut.pieces.iter().zip(&self.lane_ends) {
            let end = start + (piece.rows * width) as usize + LINE_BITS;
            (start..end).step_by(LINE_BITS).for_each(|bit| prefetch(&self.bytes, bit / 8));
        }
    }

    /// Puts each string in front of the text of its piece.
    pub(super) fn text(&mut self, data: &[u8], places: &[u64], pieces: &[u32]) {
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
