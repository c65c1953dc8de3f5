//! Lays the pieces of a new run out in cells and granules.

use std::sync::Arc;

use super::pooling::Cells;
use super::{Bands, CHECKSUM_BYTES, Granule, LONG_ROW_BYTES, Run, checksum};
use crate::bits::{store_varint, varint_bytes};
use crate::piece::{Cut, Frame, Output, PlannedPiece};

/// A merge reads whole granules for what may be a few rows, and the index has an entry for each. So a
/// run is cut into [`GRANULES`], or if it is short into as few as [`GRANULES_OF_SHORT_RUN`] of the
/// usual size, within the least and the greatest size.
const GRANULE_BYTES_MIN: usize = 1 << 10;
const GRANULE_BYTES_USUAL: usize = 4 << 10;
const GRANULE_BYTES_MAX: usize = 8 << 10;
const GRANULES: usize = 2048;
const GRANULES_OF_SHORT_RUN: usize = 384;

/// A run whose rows have their cells and their pieces. The groups of `cut` are the numbers of `cells`.
pub struct Draft<'a> {
    pub bands: Bands,
    pub cells: &'a Cells,
    pub cut: &'a Cut,
}

/// Where the pieces and the granules of a run lie.
struct Layout {
    starts: Vec<usize>,
    granules: Vec<Granule>,
    bytes: usize,
}

impl Draft<'_> {
    /// Returns the index and the bytes of the run, whose pieces `fill` writes. The frame comes with the
    /// memory that it does not share with earlier runs.
    pub fn write(
        &self,
        (frame, frame_bytes): (Arc<Frame>, usize),
        salt: u64,
        fill: impl FnOnce(&mut Output),
    ) -> (Run, Vec<u8>) {
        let order = self.cut.order();
        let Layout { starts, granules, bytes } = self.lay_out(&order, |_, _| ());
        let mut bytes = self.cut.write(&starts, bytes, fill);
        self.write_positions(starts, &mut bytes);
        self.lay_out(&order, |at, number| _ = store_varint(number, &mut bytes[at..]));
        let mut start = 0;
        for (position, granule) in granules.iter().enumerate() {
            let own = &mut bytes
                [std::mem::replace(&mut start, granule.end as usize)..granule.end as usize];
            let (cells, sum) = own.split_last_chunk_mut().expect("a granule has a checksum");
            *sum = checksum(cells, salt, position);
        }
        let (rows, granules) = (self.cut.piece_of.len() as u64, granules.into());
        let run =
            Run { rows, salt, granules, bands: self.bands, frames: [frame].into(), frame_bytes };
        (run, bytes)
    }

    /// Writes after each piece of a band where in that band its rows belong. The pieces are at `starts`.
    fn write_positions(&self, starts: Vec<usize>, out: &mut [u8]) {
        if self.cells.positions.is_empty() {
            return;
        }
        // Any row may be pooled, so the others write too, where the run's last checksum is yet to go.
        let (width, unused) = (self.bands.position_bytes(), out.len() - CHECKSUM_BYTES);
        let mut ends = starts;
        for (end, piece) in ends.iter_mut().zip(&self.cut.pieces) {
            let is_pooled = self.bands.is_band(self.cells.labels[piece.group as usize]);
            *end = if is_pooled { *end + piece.bytes() } else { unused };
        }
        for (&position, &piece) in self.cells.positions.iter().zip(&self.cut.piece_of) {
            let (end, [low, high]) = (&mut ends[piece as usize], position.to_le_bytes());
            out[*end + width - 1] = high;
            out[*end] = low;
            *end = unused.min(*end + width);
        }
    }

    /// Puts the pieces into cells in this `order`, and those into granules. `header` is given the
    /// offset and the value of each number in the cells' headers.
    fn lay_out(&self, order: &[u32], mut header: impl FnMut(usize, u64)) -> Layout {
        let pieces = &self.cut.pieces;
        let piece_bytes: usize = pieces.iter().map(|piece| piece.bytes()).sum();
        let granule_bytes = (piece_bytes / GRANULES)
            .max((piece_bytes / GRANULES_OF_SHORT_RUN).min(GRANULE_BYTES_USUAL))
            .clamp(GRANULE_BYTES_MIN, GRANULE_BYTES_MAX);
        let (mut starts, mut granules, mut end) = (vec![0; pieces.len()], Vec::new(), 0);
        let cell = |&at: &u32| {
            let piece @ PlannedPiece { group, rows, .. } = pieces[at as usize];
            let label = self.cells.labels[group as usize];
            let positions = if self.bands.is_band(label) { rows as usize } else { 0 };
            (at as usize, label, piece.bytes() + positions * self.bands.position_bytes())
        };
        let mut cells = order.iter().map(cell).peekable();
        while let Some(&(_, first, _)) = cells.peek() {
            let (start, mut previous) = (end, first);
            while let Some((at, label, bytes)) = cells.next_if(|&(_, label, bytes)| {
                let is_alike = self.bands.is_band(label) == self.bands.is_band(first);
                end == start || (end - start < granule_bytes && bytes < LONG_ROW_BYTES && is_alike)
            }) {
                for number in [u64::from(label - previous), bytes as u64] {
                    header(end, number);
                    end += varint_bytes(number);
                }
                (starts[at], end, previous) = (end, end + bytes, label);
            }
            end += CHECKSUM_BYTES;
            granules.push(Granule::new(first, previous, end));
        }
        Layout { starts, granules, bytes: end }
    }
}
