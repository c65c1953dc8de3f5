//! The second level of partitioning, which sorts the rows of a few [`Bands`] into their partitions.
//!
//! It takes the cells of those bands from many runs, a *chunk* at a time. It moves their rows into
//! ordinary runs, as they are if they have one frame, and otherwise by unpacking and packing them. A chunk
//! has far more rows than a band has partitions, so the new cells are large. Chunks are independent, so several threads can share the work.

use std::sync::Arc;

use lazyjoin_model::Span;

use super::gather::{Gathered, GatheredCell, Gatherer, MergeError, Order, RunSelection};
use crate::column::hash::mix;
use crate::piece::{Frame, Piece, Regrouper, Unpacker};
use crate::run::{Bands, Cells, Draft, Run, RunBuilder};

/// A larger chunk would keep other pulls waiting, and its rows would leave the processor's cache.
const CHUNK_BYTES_MAX: usize = 2 << 20;
/// Reading ahead must leave each partition this much of a chunk.
const CELL_BYTES_MIN: usize = 4 << 10;
/// Pieces are moved as they are if one in so many of a chunk has their frame.
const FRAMES_MAX: usize = 6;
/// The rows that are moved at once may take twice a chunk's target, and this much more.
const PORTION_EXTRA_BYTES: usize = 1 << 20;
/// What the work takes for each piece, and for each row that is unpacked besides its values.
const PIECE_BYTES: usize = 96;
const UNPACKED_ROW_BYTES: usize = 32;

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
    portion_bytes_max: usize,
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
        let (labels, width) =
            (self.bands.labels_of(zone), self.bands.widths()[self.bands.zone_at(zone.start)]);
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
            portion_bytes_max: 2 * target + PORTION_EXTRA_BYTES,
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
        let (mut runs, mut rest) = (Vec::new(), Vec::from_iter(&self.gathered.cells));
        let mut salts = (0..).map(|it| mix(salt.wrapping_add(it)));
        let mut salt = || salts.next().expect("there is no end to them");
        for frame in self.common_frames() {
            let has_it = |cell: &&GatheredCell| is_same(self.selection.frame(cell), frame);
            let alike: Vec<_>;
            (alike, rest) = rest.into_iter().partition(has_it);
            let row_bytes = Regrouper::row_bytes(frame);
            let portions = self.portions(&alike, |piece| piece.rows * row_bytes);
            runs.extend(portions.map(|cells| self.regroup(frame, cells, salt())));
        }
        if !rest.is_empty() {
            let RunSelection { resolved, side, content, .. } = &*self.selection;
            let (bands, dictionary_bytes_max) =
                (Bands::none(self.partitions), self.portion_bytes_max / 32);
            let mut builder =
                RunBuilder::new(resolved, (*side, *content), bands, dictionary_bytes_max);
            let mut unpacker = Unpacker::default();
            let bytes_of =
                |piece: Piece| piece.decoded_bytes_max() + piece.rows * UNPACKED_ROW_BYTES;
            for cells in self.portions(&rest, bytes_of) {
                let (pieces, partitions) = self.open(cells);
                let pieces = (&self.gathered.bytes[..], &pieces[..]);
                runs.extend(builder.repack(&mut unpacker, pieces, partitions, salt()));
            }
        }
        runs
    }

    /// The frames that many of its cells have, unless only some of their columns are wanted.
    fn common_frames(&self) -> Vec<&Arc<Frame>> {
        let RunSelection { resolved, side, content, .. } = &*self.selection;
        let (cells, columns) = (&self.gathered.cells, resolved.kinds(*side, *content).len());
        let mut counts = Vec::<(&Arc<Frame>, usize)>::new();
        let sample = cells.iter().step_by(cells.len().div_ceil(8 * FRAMES_MAX));
        for frame in sample.clone().map(|cell| self.selection.frame(cell)) {
            match counts.iter_mut().find(|it| is_same(it.0, frame)) {
                Some((_, count)) => *count += 1,
                None => counts.push((frame, 1)),
            }
        }
        counts.retain(|&(frame, count)| {
            frame.columns == columns && count * FRAMES_MAX >= sample.len()
        });
        counts.into_iter().map(|(frame, _)| frame).collect()
    }

    /// Cuts `cells` into portions that fit in memory. They are of equal size, since a short last one
    /// would have tiny cells.
    fn portions<'a, 'b>(
        &self,
        mut cells: &'a [&'b GatheredCell],
        memory_of: impl Fn(Piece) -> usize + Copy,
    ) -> impl Iterator<Item = &'a [&'b GatheredCell]> {
        let bytes_of = move |cell: &&GatheredCell| PIECE_BYTES + memory_of(self.piece(cell));
        let total_bytes: usize = cells.iter().map(bytes_of).sum();
        let even_bytes = total_bytes.div_ceil(total_bytes.div_ceil(self.portion_bytes_max).max(1));
        std::iter::from_fn(move || {
            let mut bytes = 0;
            let has_room = |cell: &&&GatheredCell| {
                let before = bytes;
                bytes += bytes_of(cell);
                before < even_bytes
            };
            cells.split_off(..cells.iter().take_while(has_room).count()).filter(|it| !it.is_empty())
        })
    }

    fn regroup(&self, frame: &Arc<Frame>, cells: &[&GatheredCell], salt: u64) -> (Run, Vec<u8>) {
        let RunSelection { resolved, side, content, .. } = &*self.selection;
        let (pieces, partitions) = self.open(cells);
        let rows = Regrouper::new(&self.gathered.bytes, &pieces, resolved.kinds(*side, *content));
        let cut = rows.cut(&partitions, self.partitions.len());
        let cells = Cells::of_partitions(self.partitions, partitions);
        let draft = Draft { bands: Bands::none(self.partitions), cells: &cells, cut: &cut };
        draft.write((frame.clone(), 0), salt, |out| rows.write(out))
    }

    /// The pieces of `cells`, and the partition of each of their rows, counted from its own first one.
    fn open(&self, cells: &[&GatheredCell]) -> (Vec<Piece<'_>>, Vec<u32>) {
        let pieces = Vec::from_iter(cells.iter().map(|cell| self.piece(cell)));
        let mut partitions = Vec::with_capacity(pieces.iter().map(|piece| piece.rows).sum());
        for (cell, piece) in cells.iter().zip(&pieces) {
            let first = self.bands.partitions_of(cell.label).start - self.partitions.start;
            let positions = &self.gathered.bytes[piece.bytes.end..cell.bytes.end as usize];
            if self.bands.position_bytes() == 1 {
                partitions.extend(positions.iter().map(|&it| first + u32::from(it)));
            } else {
                let positions = positions.as_chunks().0.iter().copied().map(u16::from_le_bytes);
                partitions.extend(positions.map(|it| first + u32::from(it)));
            }
        }
        (pieces, partitions)
    }

    fn piece(&self, cell: &GatheredCell) -> Piece<'_> {
        let range = cell.bytes.start as usize..cell.bytes.end as usize;
        let mut piece = Piece::at(self.selection.frame(cell), &self.gathered.bytes, range);
        piece.bytes.end -= piece.rows * self.bands.position_bytes();
        piece
    }
}

fn is_same(one: &Arc<Frame>, other: &Arc<Frame>) -> bool {
    Arc::ptr_eq(one, other) || one == other
}
