//! The *managed copies* that `attach --replicate` makes of a user's files, in the workers' own stores.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{FileStats, JobId, Location, SegmentId};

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

/// How an attach came by its managed copies. Those that an earlier leader made for it count as kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replicated {
    pub copied_files: u64,
    pub copied_bytes: u64,
    /// The copies that were already there, and crossed no link.
    pub kept_files: u64,
    pub kept_bytes: u64,
}
