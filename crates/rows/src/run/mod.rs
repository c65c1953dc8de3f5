//! A run: rows in a compact form, sorted by partition and otherwise in the order of their file.
//!
//! ```text
//!   run      = granule*
//!   granule  = cell* checksum        closed by the row that takes it past a few KiB
//!                                    (a long row has one to itself)
//!   cell     = partition, length, row*      the partition as a step from the cell before
//! ```
//!
//! No general compressor is used, so any span of partitions is a range of granules, and its rows can
//! be lifted out as they are.

mod builder;
mod codec;
mod decoder;
mod dictionaries;

use std::ops::Range;
use std::sync::Arc;

use lazyjoin_model::Span;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::bits::Cursor;
pub(crate) use builder::RunBuilder;
use codec::Codec;
pub(crate) use decoder::Decoder;
pub(crate) use dictionaries::Latest as LatestDictionaries;

const CHECKSUM_BYTES: usize = 8;
const LONG_ROW_BYTES: usize = 128 << 10;

/// The part of a run that stays in memory, wherever its bytes are.
#[derive(Debug)]
pub struct Run {
    rows: u64,
    /// Tells this run's granules from those of any other.
    salt: u64,
    granules: Box<[Granule]>,
    last_partition: u32,
    pub(crate) codec: Arc<Codec>,
    /// Only what it does not share with an earlier run.
    codec_bytes: usize,
}

#[derive(Clone, Copy, Debug)]
struct Granule {
    first_partition: u32,
    end: u32,
}

impl Run {
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// The length of the run's bytes.
    pub fn bytes(&self) -> u64 {
        self.offset(self.granules.len())
    }

    /// What this index itself takes in memory.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Run>() + size_of_val(&*self.granules) + self.codec_bytes
    }

    /// Roughly how many of the run's bytes belong to `partitions`.
    pub fn bytes_in(&self, partitions: Span) -> u64 {
        self.bytes_before(partitions.end).saturating_sub(self.bytes_before(partitions.start))
    }

    /// Supposes that a granule's bytes are spread evenly over its partitions.
    pub(crate) fn bytes_before(&self, partition: u32) -> u64 {
        let next = self.granules.partition_point(|it| it.first_partition < partition);
        let Some(granule) = next.checked_sub(1) else { return 0 };
        let first = self.granules[granule].first_partition;
        let end = self.granules.get(next).map_or(self.last_partition + 1, |it| it.first_partition);
        let (start, bytes) = (self.offset(granule), self.offset(next) - self.offset(granule));
        start + bytes * u64::from(partition.min(end) - first) / u64::from(end - first)
    }

    /// The granules that may hold rows of `partitions`.
    pub(crate) fn granules_of(&self, partitions: Span) -> Range<usize> {
        if partitions.start > self.last_partition {
            return 0..0;
        }
        let before = |partition| self.granules.partition_point(|it| it.first_partition < partition);
        let first = before(partitions.start);
        let straddling = first.checked_sub(1).filter(|&granule| !self.is_long_row(granule));
        straddling.unwrap_or(first)..before(partitions.end)
    }

    /// Whether the granule is so large that it must be a single row.
    pub(crate) fn is_long_row(&self, granule: usize) -> bool {
        self.offset(granule + 1) - self.offset(granule) > 2 * LONG_ROW_BYTES as u64
    }

    /// Where a granule starts, or the last one ends.
    pub(crate) fn offset(&self, granule: usize) -> u64 {
        granule.checked_sub(1).map_or(0, |previous| self.granules[previous].end.into())
    }

    /// The partition and rows of each cell, or `None` if `bytes` are not those of the granule.
    pub(crate) fn cells<'a>(
        &self,
        granule: usize,
        bytes: &'a [u8],
    ) -> Option<impl Iterator<Item = (u32, &'a [u8])> + use<'a>> {
        let (cells, stated) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
        let (mut cursor, mut partition) = (Cursor(cells), self.granules[granule].first_partition);
        let next = move || {
            partition += cursor.varint()? as u32;
            let length = cursor.count(usize::MAX)?;
            Some((partition, cursor.take(length)?))
        };
        (*stated == checksum(cells, self.salt, granule)).then(|| std::iter::from_fn(next))
    }
}

fn checksum(cells: &[u8], salt: u64, granule: usize) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(cells, salt.wrapping_add(granule as u64)).to_le_bytes()
}
