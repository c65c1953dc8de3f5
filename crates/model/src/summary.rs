//! What a committed job did. Times and traffic are as its last leader saw them.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::{Address, Redundancy};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Summary {
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
    /// Absent for attached files, whose copies are the user's own.
    pub redundancy: Option<Redundancy>,
    /// The version that it wrote, if the result is a Delta table in S3.
    pub delta_version: Option<u64>,
    pub phases: Phases,
    pub traffic: Traffic,
    /// How many claims and splits were taken from one worker and given to another.
    pub moves: u64,
    pub workers: Vec<WorkerShare>,
    pub warnings: Vec<String>,
}

/// The phases overlap, so each is given by when it ended, counted from the job's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Phases {
    pub scan_millis: u64,
    pub shuffle_millis: u64,
    pub join_millis: u64,
    pub copy_millis: u64,
    pub commit_millis: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Traffic {
    /// Blocks received from other workers.
    pub shuffled_bytes: u64,
    /// The part of the shuffled and copied bytes that was thrown away, and so was sent again.
    pub resent_bytes: u64,
    /// Written to scratch.
    pub spilled_bytes: u64,
    /// Segments received from other workers.
    pub copied_bytes: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Traffic) {
        self.shuffled_bytes += other.shuffled_bytes;
        self.resent_bytes += other.resent_bytes;
        self.spilled_bytes += other.spilled_bytes;
        self.copied_bytes += other.copied_bytes;
    }
}

/// One worker's part in a join. Divide by the sum over all workers for its share.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WorkerShare {
    pub address: Address,
    pub inbound_bytes_per_second: u64,
    pub outbound_bytes_per_second: u64,
    /// The Parquet bytes of the splits that it scanned.
    pub scanned_bytes: u64,
    pub traffic: Traffic,
}
