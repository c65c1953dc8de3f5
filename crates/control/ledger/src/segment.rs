//! A segment is the output of one finished task: a Parquet file, and the cells that it covers.

use std::collections::BTreeMap;

use lazyjoin_model::{Cover, FileStats, RowChecksum, SegmentId, Sides, WorkerId};
use serde::{Deserialize, Serialize};

use crate::Revision;

/// A Parquet file that holds the result's rows for `cover`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    pub cover: Cover,
    pub stats: FileStats,
    /// The input rows from which it was made.
    pub input_checksums: Sides<RowChecksum>,
    /// How many of those rows match a key that its task saw, if the task could count them.
    pub matched_rows: Sides<Option<u64>>,
    /// In a refresh's join, its rows and the sum of their classes.
    #[serde(default)]
    pub classes: RowChecksum,
}

/// A segment in the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Accepted {
    pub segment: Segment,
    /// Each holder, and the revision at which its copy was entered.
    pub(crate) copies: BTreeMap<WorkerId, Revision>,
}

impl Accepted {
    pub fn holders(&self) -> impl Iterator<Item = WorkerId> + Clone {
        self.copies.keys().copied()
    }

    pub fn is_held_by(&self, worker: WorkerId) -> bool {
        self.copies.contains_key(&worker)
    }
}
