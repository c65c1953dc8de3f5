//! A run holds rows in a compact form, sorted by partition, like a spill file of Spark's sort shuffle.
//!
//! ```text
//!   run      = granule*
//!   granule  = cell* checksum        a few KiB; a long row has a granule to itself
//!   cell     = label, [source], length, piece, [position*]
//! ```
//!
//! A cell's *label* names either a partition or one of the run's [`Bands`], and is stored as the step
//! from the cell before it. The cell of a band ends with the position of each row's partition in that band.
//!
//! A scan makes runs that have one *source*, and [`combine_runs`] merges many of those into a run with
//! one source for each. Only then do cells name their source, so that a reader can still take the rows
//! of some splits and not others.
//!
//! No general compressor is used, so any span of labels is a range of granules, and its pieces can
//! be copied out as they are.

mod bands;
mod builder;
mod combine;
mod draft;
mod habits;
mod pooling;

use std::ops::Range;
use std::sync::Arc;

use lazyjoin_model::Span;

use crate::bits::Cursor;
use crate::piece::Frame;
use crate::xxh3::xxh3_64_with_seed;
pub use bands::Bands;
pub(crate) use builder::RunBuilder;
pub use combine::combine_runs;
pub(crate) use draft::Draft;
pub(crate) use habits::Habits;
pub(crate) use pooling::Cells;

const CHECKSUM_BYTES: usize = 8;
/// A row or a cell of this size gets a granule to itself.
const LONG_ROW_BYTES: usize = 128 << 10;

/// The index of a run. It stays in memory, wherever the run's bytes are kept.
#[derive(Clone, Debug)]
pub struct Run {
    rows: u64,
    /// Seeds the checksums, so that a granule of another run does not pass for one of this run.
    salt: u64,
    granules: Box<[Granule]>,
    bands: Bands,
    /// For each source, the frame of its pieces.
    pub(crate) frames: Box<[Arc<Frame>]>,
    /// The memory of the frames and their dictionaries, apart from what they share with earlier runs.
    frame_bytes: usize,
}

/// It never has cells of both a partition and a band.
#[derive(Clone, Copy, Debug)]
struct Granule {
    /// The labels of its first and its last cell.
    first: u32,
    last: u32,
    /// The offset at which the granule's bytes end.
    end: u32,
}

/// The rows that one source has under one label, or some of them.
pub(crate) struct Cell<'a> {
    pub label: u32,
    pub source: u32,
    /// The piece, and any positions.
    pub bytes: &'a [u8],
}

impl Granule {
    fn new(first: u32, last: u32, end: usize) -> Granule {
        Granule { first, last, end: end.try_into().expect("a run is shorter than 4 GiB") }
    }
}

impl Run {
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// The length of the run's bytes.
    pub fn bytes(&self) -> u64 {
        self.offset(self.granules.len())
    }

    pub fn sources(&self) -> usize {
        self.frames.len()
    }

    /// What this index itself takes in memory.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Run>() + size_of_val(&*self.granules) + self.frame_bytes
    }

    pub fn bands(&self) -> Bands {
        self.bands
    }

    /// Whether any of `partitions` may have a cell of its own.
    pub fn may_have_cells_of(&self, partitions: Span) -> bool {
        !self.granules_of(partitions).is_empty()
    }

    /// Where a granule starts, or the last one ends.
    pub(crate) fn offset(&self, granule: usize) -> u64 {
        granule.checked_sub(1).map_or(0, |previous| self.granules[previous].end.into())
    }

    /// Estimates the bytes of all earlier labels, by spreading each granule evenly over its own.
    pub(crate) fn bytes_before(&self, label: u32) -> u64 {
        let next = self.granules.partition_point(|it| it.first < label);
        let Some(granule) = next.checked_sub(1) else { return 0 };
        let (first, end) = (self.granules[granule].first, self.granules[granule].last + 1);
        let (start, bytes) = (self.offset(granule), self.offset(next) - self.offset(granule));
        start + bytes * u64::from(label.min(end) - first) / u64::from(end - first)
    }

    /// The granules that may hold cells with these labels.
    pub(crate) fn granules_of(&self, labels: Span) -> Range<usize> {
        self.granules.partition_point(|it| it.last < labels.start)
            ..self.granules.partition_point(|it| it.first < labels.end)
    }

    /// Whether the granule is so large that it must be a single row.
    pub(crate) fn is_long_row(&self, granule: usize) -> bool {
        self.offset(granule + 1) - self.offset(granule) > 2 * LONG_ROW_BYTES as u64
    }

    /// The cells in the granule's `bytes`, or `None` if those fail their checksum.
    pub(crate) fn cells<'a>(
        &self,
        granule: usize,
        bytes: &'a [u8],
    ) -> Option<impl Iterator<Item = Cell<'a>> + use<'a>> {
        // A granule is too short for the processor to learn to read ahead in it.
        (0..bytes.len().min(16 << 10)).step_by(64).for_each(|at| crate::simd::prefetch(bytes, at));
        let (cells, stated) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
        let (mut cursor, mut label) = (Cursor(cells), self.granules[granule].first);
        let names_sources = self.sources() > 1;
        let next = move || {
            label += cursor.varint()? as u32;
            let source = if names_sources { cursor.varint()? as u32 } else { 0 };
            let length = cursor.count(usize::MAX)?;
            Some(Cell { label, source, bytes: cursor.take(length)? })
        };
        (*stated == checksum(cells, self.salt, granule)).then(|| std::iter::from_fn(next))
    }
}

fn checksum(cells: &[u8], salt: u64, granule: usize) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(cells, checksum_seed(salt, granule)).to_le_bytes()
}

fn checksum_seed(salt: u64, granule: usize) -> u64 {
    salt.wrapping_add(granule as u64)
}
