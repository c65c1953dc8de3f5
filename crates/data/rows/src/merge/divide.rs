//! The second level of partitioning, which sorts the rows of a few [`Bands`] into their partitions.
//!
//! It takes the cells of those bands from many runs, a *chunk* at a time. It unpacks them, and packs
//! the rows again into ordinary runs. A chunk has far more rows than a band has partitions, so the new
//! cells are large. Chunks are independent, so several threads can share the work.

use std::sync::Arc;

use lazyjoin_model::Span;

use super::gather::{Gathered, GatheredCell, Gatherer, MergeError, Order, RunSelection};
use crate::column::hash::mix;
use crate::piece::{Piece, Unpacker};
use crate::run::{Bands, Run, RunBuilder};

/// A larger chunk would keep other pulls waiting, and its rows would leave the processor's cache.
const CHUNK_BYTES_MAX: usize = 2 << 20;
/// Reading ahead must leave each partition this much of a chunk.
const CELL_BYTES_MIN: usize = 4 << 10;
/// The rows that are unpacked at once may take twice a chunk's target, and this much more.
const DECODED_EXTRA_BYTES: usize = 1 << 20;

/// A cursor over the pooled rows of some bands, which yields each of them in exactly one chunk.
pub struct Division {
    selection: Arc<RunSelection>,
    bands: Bands,
    partitions: Span,
    cells: Gatherer,
    has_begun: bool,
}

/// Cells of bands that have been read, and are yet to be divided.
pub struct BandChunk {
    selection: Arc<RunSelection>,
    bands: Bands,
    partitions: Span,
    gathered: Gathered,
    decoded_bytes_max: usize,
}

impl Division {
    /// Takes the first band of `wanted`, and those after it while they fit in one chunk. The wanted
    /// partitions must be [alike](Bands::alike). Returns `None` if they are in no band.
    pub fn new(selection: RunSelection, wanted: Span, run_bytes_target: usize) -> Option<Division> {
        let bands = selection.bands()?;
        let labels = Some(bands.labels_of(wanted)).filter(|it| !it.is_empty())?;
        let labels = Gatherer::new(labels, Order::ByLabel)
            .next_span(&selection.runs, chunk_bytes(run_bytes_target));
        let end = bands.partitions_of(labels.end - 1).end;
        Division::of(Arc::new(selection), bands, Span::new(wanted.start, end))
    }

    /// Takes in the next bands that begin `within` these partitions, until it has about `bytes`, so that
    /// each run is read in a longer piece. It begins with the first of those if that is near.
    pub fn widened(self, within: Span, bytes: u64, run_bytes_target: usize) -> Division {
        let zone = self.bands.zone_of(self.partitions.start);
        let (labels, width) = (self.bands.labels_of(zone), self.bands.width_at(zone.start));
        let of_run = |run: &Run| run.bytes_before(labels.end) - run.bytes_before(labels.start);
        let zone_bytes: u64 = self.selection.runs.iter().map(|it| of_run(&it.run)).sum();
        let count = (bytes * u64::from(labels.len()) / zone_bytes.max(1))
            .min((chunk_bytes(run_bytes_target) / CELL_BYTES_MIN) as u64 / u64::from(width));
        let (own, within) = (self.partitions, within.intersect(zone));
        let behind = own.start.saturating_sub(within.start) / width;
        let behind = if u64::from(behind) < count / 2 { behind } else { 0 };
        let start = own.start - behind * width;
        let ahead = within.end.saturating_sub(start).div_ceil(width).min(count as u32);
        let wanted = Span::new(start, own.end.max(start + ahead * width).min(zone.end));
        Division::of(self.selection, self.bands, wanted).expect("it has its own bands")
    }

    /// Takes every band that has any of `wanted`.
    pub(super) fn of(selection: Arc<RunSelection>, bands: Bands, wanted: Span) -> Option<Division> {
        let labels = Some(bands.labels_of(wanted)).filter(|it| !it.is_empty())?;
        let [first, last] = [labels.start, labels.end - 1].map(|it| bands.partitions_of(it));
        let (partitions, cells) =
            (Span::new(first.start, last.end), Gatherer::new(labels, Order::ByRun));
        Some(Division { selection, bands, partitions, cells, has_begun: false })
    }

    /// Those of its bands.
    pub fn partitions(&self) -> Span {
        self.partitions
    }

    /// Reads the next chunk, or returns `None` at the end. That and [`BandChunk::divide`] stay within
    /// [`Merge::memory_bytes`](super::Merge::memory_bytes) for the same target.
    pub fn next(&mut self, run_bytes_target: usize) -> Result<Option<BandChunk>, MergeError> {
        // A disk serves many requests at once far faster than one after another.
        if !std::mem::replace(&mut self.has_begun, true) {
            for stored in &self.selection.runs {
                let granules = stored.run.granules_of(self.cells.labels);
                if !granules.is_empty() {
                    let range = stored.run.offset(granules.start)..stored.run.offset(granules.end);
                    stored.bytes.request(range);
                }
            }
        }
        let target = chunk_bytes(run_bytes_target);
        let chunk = |gathered| BandChunk {
            selection: self.selection.clone(),
            bands: self.bands,
            partitions: self.partitions,
            gathered,
            decoded_bytes_max: 2 * target + DECODED_EXTRA_BYTES,
        };
        Ok(self.cells.next(&self.selection, (target / 3 * 2).max(1))?.map(chunk))
    }
}

fn chunk_bytes(run_bytes_target: usize) -> usize {
    (run_bytes_target / 4 * 3).clamp(1, CHUNK_BYTES_MAX)
}

impl BandChunk {
    /// Runs of its rows, which have no bands. The `salt` should differ for each chunk.
    pub fn divide(self, salt: u64) -> Vec<(Run, Vec<u8>)> {
        let RunSelection { resolved, side, content, .. } = &*self.selection;
        let Gathered { bytes, cells, .. } = &self.gathered;
        let pieces = Vec::from_iter(cells.iter().map(|cell| self.piece(cell)));
        // Runs of equal size, since a short last one would have tiny cells.
        let total_bytes: usize = pieces.iter().map(Piece::decoded_bytes_max).sum();
        let even_bytes = total_bytes.div_ceil(total_bytes.div_ceil(self.decoded_bytes_max));

        let dictionary_bytes_max = self.decoded_bytes_max / 32;
        let bands = Bands::none(self.partitions);
        let mut builder = RunBuilder::new(resolved, (*side, *content), bands, dictionary_bytes_max);
        let (mut unpacker, mut runs, mut end) = (Unpacker::default(), Vec::new(), 0);
        while end < pieces.len() {
            let (start, mut decoded_bytes) = (end, 0);
            while end < pieces.len() && decoded_bytes < even_bytes {
                (decoded_bytes, end) = (decoded_bytes + pieces[end].decoded_bytes_max(), end + 1);
            }
            let (cells, pieces) = (&cells[start..end], &pieces[start..end]);
            let partitions = cells.iter().zip(pieces).flat_map(|(cell, piece)| {
                let first = self.bands.partitions_of(cell.label).start;
                let positions = &bytes[piece.bytes.end..cell.bytes.end as usize];
                let number =
                    |it: &[u8]| it.iter().rev().fold(0, |sum, &it| sum << 8 | u32::from(it));
                positions.chunks(self.bands.position_bytes()).map(move |it| first + number(it))
            });
            let salt = mix(salt.wrapping_add(start as u64));
            runs.extend(builder.repack(&mut unpacker, (bytes, pieces), partitions, salt));
        }
        runs
    }

    fn piece(&self, cell: &GatheredCell) -> Piece<'_> {
        let range = cell.bytes.start as usize..cell.bytes.end as usize;
        let mut piece = Piece::at(self.selection.frame(cell), &self.gathered.bytes, range);
        piece.bytes.end -= piece.rows * self.bands.position_bytes();
        piece
    }
}
