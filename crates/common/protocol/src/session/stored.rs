//! The files in a worker's store, and who may read or add to them.

use lazyjoin_model::{
    Checksum, DeletionVector, Encodings, FileStats, JobId, Layout, Location, Schema, SegmentId,
    TableFile,
};
use serde::{Deserialize, Serialize};

/// The most files of all [`Order::AllowReads`](super::Order::AllowReads) that a worker remembers.
/// It asks about any others.
pub const ALLOWED_FILES_MAX: usize = 32_768;

/// A segment in a worker's store, with the size and checksum that it had when it was stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredCopy {
    pub segment: SegmentId,
    pub bytes: u64,
    pub checksum: Checksum,
}

impl StoredCopy {
    pub fn new(segment: SegmentId, stats: &FileStats) -> StoredCopy {
        StoredCopy { segment, bytes: stats.bytes, checksum: stats.checksum }
    }
}

/// What an [`Order::Copy`](super::Order::Copy) is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    #[default]
    Ordinary,
    /// An operator is waiting to switch a worker off, so it goes ahead of the transfers of joins.
    Retirement,
    /// It only evens out the disks, so it is refused with `DiskFull` if joins may need its room.
    Balance,
}

/// A second name for a stored file, by which another job keeps it. Neither name depends on the other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub from: SegmentId,
    pub to: SegmentId,
    pub stats: FileStats,
}

/// Some segments of a result, whose rows are to lie in files that fit a table's columns and partitions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recut {
    pub segments: Vec<(SegmentId, FileStats)>,
    pub result: Schema,
    pub layout: Layout,
    /// A segment of this size stays as it is, if it has rows of only one partition.
    pub kept_bytes_min: u64,
    pub encodings: Encodings,
    /// The name of the first file to write. The others have the next serials.
    pub first: SegmentId,
}

/// To store new deletion vectors for some files of a rewrite's target, which have their marks in one list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StrikeMarked {
    pub list: TableFile,
    /// Each with its position in the target, and with the file that has its present vector.
    pub files: Vec<(u32, Option<(DeletionVector, TableFile)>)>,
    pub to: SegmentId,
}

impl Recut {
    /// More than the partitions that one may have.
    pub const FILES_MAX: u64 = 1 << 16;
}

/// All that a key other than a node's can be allowed to do at a worker's data port.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Access {
    /// Allowed if a committed table names this file, with these stats and this worker as a holder.
    Read(Location, FileStats),
    /// Allowed if this job is a load that is running.
    Upload(JobId),
    /// Always allowed. The answer shows that the worker has heard of every revocation from before it asked.
    Lease,
}
