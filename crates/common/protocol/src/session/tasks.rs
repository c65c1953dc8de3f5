//! Pulling a few partitions, and joining them into a segment.

use lazyjoin_model::{
    Cover, Extent, FileStats, JoinType, RowChecksum, SegmentId, Side, Sides, Span, WorkerId,
};
use serde::{Deserialize, Serialize};

/// A slice is not sifted for more distinct keys than this, and then comes whole.
pub const SIFTED_KEYS_MAX: usize = 400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    pub id: SegmentId,
    pub cover: Cover,
    /// An estimate of the size of all its blocks.
    pub bytes: u64,
    /// A task that would yield more rows fails with [`Fault::TooLarge`], to be cut smaller.
    pub result_rows_max: u64,
    /// Whether to choose among a split's sources by [`RackPreference`](super::RackPreference), and
    /// not by their order.
    pub prefers_own_rack: bool,
    pub twin: Option<Twin>,
    /// Without one, the task pulls both sides itself.
    pub slice: Option<Slice>,
}

/// The small table's rows in some partitions, which a worker pulls once for several tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub side: Side,
    pub partitions: Span,
    /// An estimate.
    pub bytes: u64,
    /// Whether it is pulled through a Bloom filter of its tasks' keys. Otherwise it is kept for later tasks.
    pub is_sifted: bool,
}

impl Slice {
    /// Whether a task over `cover` is right with this slice. It sees only the rows that may match, and
    /// the checksum of those that a filter has left out is of all the slice's partitions together.
    pub fn serves(self, cover: Cover, extent: Extent, how: JoinType) -> bool {
        let Slice { side, partitions, is_sifted, .. } = self;
        (partitions == cover.partitions || (partitions.encloses(cover.partitions) && !is_sifted))
            && extent.splits_read(cover, side).len() == extent.splits[side].max(1)
            && !(extent.owns(cover, side) && how.emits_alone(side))
    }
}

/// A task over the same cover, on a worker in another rack. Each of the two must write bytes that
/// depend only on its rows, so that either file can be the second copy of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twin {
    pub id: SegmentId,
    pub worker: WorkerId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub stats: FileStats,
    /// The checksums of the whole rows that the task took in from each side. Before a commit, their
    /// sums must equal those of the scans.
    pub input_checksums: Sides<RowChecksum>,
    /// How many of those rows match a key that the task saw, if it could count them.
    pub matched_rows: Sides<Option<u64>>,
    /// In a refresh's join, the segment's rows and the sum of their classes.
    pub classes: RowChecksum,
    /// The size of the task's blocks, or about what it would have been without a Bloom filter.
    pub block_bytes: u64,
}
