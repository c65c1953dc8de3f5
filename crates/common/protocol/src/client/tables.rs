//! The state of a table.

use lazyjoin_model::{JobId, Redundancy};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableStatus {
    pub name: String,
    pub version: JobId,
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
    /// Absent for attached files, whose copies are the user's own.
    pub redundancy: Option<Redundancy>,
    /// Files with too few copies on workers that have shown them.
    pub files_short: u64,
    pub files_unavailable: u64,
}
