//! The *managed copies* that `attach --replicate` makes of a user's files, in the workers' own stores.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{FileStats, JobId, Location, SegmentId, Timestamp};

/// The serial under which any job stores a managed copy of this attached file. It follows from the
/// file alone, so a worker finds its copy when it is asked for the path.
pub fn managed_serial(path: &str, stats: &FileStats) -> u64 {
    xxh3_64_with_seed(path.as_bytes(), stats.checksum.0)
}

impl Location {
    /// The name of the file in a store: its own, or that of a managed copy which `job` has made.
    pub fn name_in_store(&self, job: JobId, stats: &FileStats) -> Option<SegmentId> {
        match self {
            Location::Input(path) => Some(SegmentId { job, serial: managed_serial(path, stats) }),
            _ => self.segment(),
        }
    }
}

/// Shows that a worker still has the file system on which an attach found its files, and no earlier
/// image of it. It is the file that was made there last, changed last, or moved in last with its folder: a new disk
/// lacks it, a restore makes another inode of it, and an image that lacks any other file lacks one of those three.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Landmark {
    /// All of those files are below it. Both paths are relative to `--input`.
    pub folder: String,
    pub path: String,
    pub file: Inode,
    /// The file's time of change. Times are in nanoseconds, by the file system's clock.
    pub changed_at: u64,
    /// When the oldest of those files was made.
    pub oldest_born_at: u64,
}

/// What a file keeps for life, and no copy of it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Inode {
    pub number: u64,
    /// Its time of change, if the file system keeps no time of birth.
    pub born_at: u64,
}

/// A hash of a file's inode, size and time of modification. A write or a replacement changes it, and rot, a
/// `chmod` and a move do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteMark(pub u64);

impl Landmark {
    /// Whether the file at this path may have been on its file system.
    pub fn covers(&self, path: &str) -> bool {
        self.folder.is_empty()
            || path.strip_prefix(&self.folder).is_some_and(|rest| rest.starts_with('/'))
    }
}

/// How an attach came by its managed copies. Those that an earlier leader made for it count as kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replicated {
    pub copied_files: u64,
    pub copied_bytes: u64,
    /// The copies that were already there, and crossed no link.
    pub kept_files: u64,
    pub kept_bytes: u64,
}

/// The files of a replicated table that an attach has taken out, or replaced by others of their names.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Left {
    pub files: u64,
    /// Absent if none had a managed copy, or the user has accepted their deletion.
    pub kept: Option<KeptFiles>,
}

/// Those of them that stay readable, as a table of their own.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeptFiles {
    pub table: String,
    pub files: u64,
    pub bytes: u64,
    pub until: Timestamp,
    /// Whether that table appears only once the joins and the leases of the replaced version have ended.
    pub awaits_readers: bool,
}
