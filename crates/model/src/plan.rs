//! What is fixed about a join before any row moves.

use serde::{Deserialize, Serialize};

use crate::{Extent, JobId, Part, Schema, Sides};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Plan {
    /// The versions of the two tables, which stay readable until the job ends.
    pub inputs: Sides<JobId>,
    pub result: Schema,
    pub seed: u64,
    pub partitions: u32,
    pub splits: Sides<Vec<Split>>,
}

impl Plan {
    pub fn extent(&self) -> Extent {
        Extent { partitions: self.partitions, splits: self.splits.map(|list| list.len() as u32) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Split {
    /// A position in the table's list of files.
    pub file: u32,
    pub part: Part,
}
