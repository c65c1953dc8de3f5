//! The state of a table, and leases on its versions.

use std::time::Duration;

use lazyjoin_model::{JobId, Redundancy, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableStatus {
    pub name: String,
    pub version: JobId,
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
    /// Absent for attached files, unless they are replicated.
    pub redundancy: Option<Redundancy>,
    /// Files with too few copies on workers that have shown them.
    pub files_short: u64,
    pub files_unavailable: u64,
    /// Present if its files have left a replicated table.
    pub kept_until: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseRequest {
    pub table: String,
    /// The [`Lease::sequence`] of the version, or `None` for the one that has the name now.
    pub sequence: Option<u64>,
    /// How long after this request the version is to stay readable.
    pub length: Duration,
    pub wants_files: bool,
}

impl LeaseRequest {
    /// However often its lease is renewed, a version stays no longer after its replacement.
    pub const LENGTH_MAX: Duration = Duration::from_secs(24 * 3600);
}

/// A version that is leased, and what it takes to hold its list of files.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    pub version: JobId,
    /// It is higher for each later version, even after a recovery.
    pub sequence: u64,
    /// Whether a refresh made it, so that its files may have deleted rows and a hidden column.
    pub is_refreshed: bool,
    pub files: u64,
    pub encoded_bytes: u64,
}
