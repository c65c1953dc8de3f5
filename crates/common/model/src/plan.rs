//! What is fixed about a join before any row moves.

use serde::{Deserialize, Serialize};

use crate::{
    EarlierCuts, Estimate, Extent, Groups, JobId, Part, Partitioning, Schema, Side, Sides, Sieve,
    Span, StagePlan, WorkerId,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Plan {
    /// The versions of the two tables, which stay readable until the job ends.
    pub inputs: Sides<JobId>,
    pub result: Schema,
    pub partitioning: Partitioning,
    /// A file whose partition values fail the predicate has no splits.
    pub splits: Sides<Vec<Split>>,
    pub estimates: Sides<Estimate>,
    /// Present if the join is a stage of a refresh.
    #[serde(default)]
    pub stage: Option<StagePlan>,
    #[serde(default)]
    pub sieve: Option<Sieve>,
    /// Present if there are local hot partitions.
    pub local_hot_sets: Option<LocalHotPartitions>,
    /// Present if the result is cut by groups.
    #[serde(default)]
    pub groups: Option<Groups>,
    /// No task crosses these. There are none unless the join repeats another.
    #[serde(default)]
    pub earlier_cuts: EarlierCuts,
    /// The versions of the tables that its steps look rows up in.
    #[serde(default)]
    pub lookups: Vec<JobId>,
    /// The sides of which every cover must have all splits. See [`JoinSpec::uncut_sides`](crate::JoinSpec::uncut_sides).
    #[serde(default)]
    pub uncut: Sides<bool>,
}

/// Who should scan which splits of the big table, and join their rows in the local hot partitions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LocalHotPartitions {
    pub side: Side,
    /// Each owner's range of splits. The ranges are in order, and include every split once. With
    /// [`Groups`], an owner may have one in each group, and a small group has none.
    pub owners: Vec<(WorkerId, Span)>,
}

impl Plan {
    /// The versions and views whose rows it reads.
    pub fn reads(&self) -> impl Iterator<Item = JobId> {
        [self.inputs.left, self.inputs.right].into_iter().chain(self.lookups.iter().copied())
    }

    pub fn extent(&self) -> Extent {
        Extent {
            partitions: self.partitioning.partitions,
            splits: self.splits.map(|list| list.len() as u32),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Split {
    /// A position in the table's list of files.
    pub file: u32,
    pub part: Part,
    /// Whether a scan keeps only the rows whose class is in the stage's dirty set.
    #[serde(default)]
    pub only_dirty: bool,
    /// What a stage's maps and lists call the file.
    #[serde(default)]
    pub number: Option<u32>,
    /// Whether the file is one of a refreshed result, which gives back rows of the big table.
    #[serde(default)]
    pub is_result: bool,
}
