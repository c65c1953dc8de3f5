//! A run holds rows in a compact form, sorted by partition, like a spill file of Spark's sort shuffle.
//!
//! ```text
//!   run      = granule*
//!   granule  = cell* checksum        a few KiB; a long row has a granule to itself
//!   cell     = partition, [source], length, piece
//! ```
//!
//! A cell's partition is stored as the step from the cell before it. A scan makes runs that have one
//! *source*, and [`combine_runs`] merges many of those into a run with one source for each. Only then
//! do cells name their source, so that a reader can still take the rows of some splits and not others.
//!
//! No general compressor is used, so any span of partitions is a range of granules, and its pieces can
//! be copied out as they are.

mod builder;
mod combine;
mod habits;

use std::ops::Range;
use std::sync::Arc;

use lazyjoin_model::Span;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::bits::Cursor;
use crate::piece::Frame;
pub(crate) use builder::RunBuilder;
pub use combine::{CombinedRun, combine_runs};
pub(crate) use habits::Habits;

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
    last_partition: u32,
    /// For each source, the frame of its pieces.
    pub(crate) frames: Box<[Arc<Frame>]>,
    /// The memory of the frames and their dictionaries, apart from what they share with earlier runs.
    frame_bytes: usize,
}

#[derive(Clone, Copy, Debug)]
struct Granule {
    /// Twice the partition of the first cell, plus one if the granule before also has cells of that
    /// partition. So a granule that begins a partition sorts before those that continue it.
    start: u32,
    /// The offset at which the granule's bytes end.
    end: u32,
}

/// The rows that one source has in one partition, or some of them.
pub(crate) struct Cell<'a> {
    pub partition: u32,
    pub source: u32,
    pub piece: &'a [u8],
}

impl Granule {
    /// `previous_partition` is that of the last cell before this granule, if there is one.
    fn new(first_partition: u32, previous_partition: Option<u32>, end: usize) -> Granule {
        let start = 2 * first_partition + u32::from(previous_partition == Some(first_partition));
        Granule { start, end: end.try_into().expect("a run is shorter than 4 GiB") }
    }

    fn first_partition(self) -> u32 {
        self.start / 2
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

    /// Where a granule starts, or the last one ends.
    pub fn offset(&self, granule: usize) -> u64 {
        granule.checked_sub(1).map_or(0, |previous| self.granules[previous].end.into())
    }

    /// The granule that has the byte at `offset`, or the number of granules if that is past the end.
    pub fn granule_at(&self, offset: u64) -> usize {
        self.granules.partition_point(|it| u64::from(it.end) <= offset)
    }

    /// The partitions for which a merge reads this granule.
    pub fn partitions_of(&self, granule: usize) -> Span {
        let next = self.granules.get(granule + 1);
        let end = next.map_or(self.last_partition + 1, |next| next.start.div_ceil(2));
        Span::new(self.granules[granule].first_partition(), end)
    }

    /// Estimates the bytes of all earlier partitions, by spreading each granule evenly over its own.
    pub fn bytes_before(&self, partition: u32) -> u64 {
        let next = self.granules_before(partition);
        let Some(granule) = next.checked_sub(1) else { return 0 };
        let Span { start: first, end } = self.partitions_of(granule);
        let (start, bytes) = (self.offset(granule), self.offset(next) - self.offset(granule));
        start + bytes * u64::from(partition.min(end) - first) / u64::from(end - first)
    }

    /// The granules that may hold rows of `partitions`.
    pub(crate) fn granules_of(&self, partitions: Span) -> Range<usize> {
        let first = self.granules_before(partitions.start);
        let straddling = first.checked_sub(1).filter(|&granule| {
            self.partitions_of(granule).contains(partitions.start) && !self.is_long_row(granule)
        });
        straddling.unwrap_or(first)..self.granules_before(partitions.end)
    }

    /// How many granules begin in an earlier partition.
    fn granules_before(&self, partition: u32) -> usize {
        self.granules.partition_point(|it| it.first_partition() < partition)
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
        let (mut cursor, mut partition) = (Cursor(cells), self.granules[granule].first_partition());
        let names_sources = self.sources() > 1;
        let next = move || {
            partition += cursor.varint()? as u32;
            let source = if names_sources { cursor.varint()? as u32 } else { 0 };
            let length = cursor.count(usize::MAX)?;
            Some(Cell { partition, source, piece: cursor.take(length)? })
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
