//! What a committed job did. Its traffic is what its last leader saw.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::{
    Address, Bottleneck, JobId, Left, Redundancy, RefreshKind, Refreshed, Replicated, ResourceUse,
    Sides, TableIdentity, Timestamp, Url,
};

pub const MISSED_DEADLINE: &str = "the join has missed its deadline";

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Summary {
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
    /// Absent for attached files, unless they are replicated.
    pub redundancy: Option<Redundancy>,
    /// For an attach, how many files were found with each number of copies.
    pub files_by_copies: BTreeMap<u32, u64>,
    /// The version that it wrote, if the result is a table in object storage. For an attach of such a
    /// table, the version that it listed.
    pub table_version: Option<u64>,
    /// The list of its files, if they are for its caller to commit.
    pub file_list: Option<Url>,
    /// If the join was [cut like](crate::Cuts::Like) an earlier one, the earlier segment of which each is a piece.
    #[serde(default)]
    pub origins: Vec<u32>,
    /// For each side of a join, unless its tasks could not count exactly.
    pub matches: Sides<Option<MatchCounts>>,
    pub phases: Phases,
    pub traffic: Traffic,
    /// How many tasks and splits were taken from one worker and given to another.
    pub moves: u64,
    pub workers: Vec<WorkerShare>,
    pub resources: ResourceUse,
    pub warnings: Vec<String>,
    #[serde(default)]
    pub refresh: Option<Refreshed>,
    /// A query's earlier stages, in the order in which they ended.
    #[serde(default)]
    pub stages: Vec<StageSummary>,
    /// The table in object storage that a refresh has left unchanged, and that so has no receipt of it.
    #[serde(default)]
    pub unchanged_table: Option<TableIdentity>,
    /// The refresh that had written the rows of that table.
    #[serde(default)]
    pub unchanged_since: Option<JobId>,
    /// Present for an attach that keeps managed copies.
    #[serde(default)]
    pub replicated: Option<Replicated>,
    /// Present for an attach that has taken files out of a replicated table.
    #[serde(default)]
    pub left: Option<Box<Left>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StageSummary {
    pub name: String,
    pub rows: u64,
    pub bytes: u64,
    /// Counted from the job's submission.
    pub end_millis: u64,
    #[serde(default)]
    pub bottleneck: Option<Bottleneck>,
}

impl Summary {
    /// The version of its table that a refresh has left as it was.
    pub fn unchanged_version(&self) -> Option<JobId> {
        let RefreshKind::Unchanged(version) = self.refresh.as_ref()?.kind else { return None };
        Some(version)
    }

    /// Those that a rewrite has deleted, updated or inserted. It may have written others again.
    pub fn changed_rows(&self) -> Option<u64> {
        Some(self.stages.iter().rfind(|it| it.name == crate::Rewrite::CHANGES)?.rows)
    }

    /// For a job whose stages are no longer known.
    pub fn recall_changed_rows(&mut self, rows: Option<u64>) {
        if let (None, Some(rows)) = (self.changed_rows(), rows) {
            let name = crate::Rewrite::CHANGES.to_owned();
            self.stages.push(StageSummary {
                name,
                rows,
                bytes: 0,
                end_millis: 0,
                bottleneck: None,
            });
        }
    }

    /// Adds the times, the traffic, the use of resources and the warnings of one of the job's stages.
    pub fn add_stage(&mut self, stage: &Summary) {
        let (ours, its) = (&mut self.phases, stage.phases);
        ours.scan_millis = ours.scan_millis.max(its.scan_millis);
        ours.shuffle_millis = ours.shuffle_millis.max(its.shuffle_millis);
        ours.join_millis = ours.join_millis.max(its.join_millis);
        ours.copy_millis = ours.copy_millis.max(its.copy_millis);
        self.traffic += stage.traffic;
        self.moves += stage.moves;
        self.resources.add_stage(&stage.resources);
        let mut earlier =
            BTreeMap::from_iter(self.workers.drain(..).map(|it| (it.address.clone(), it)));
        for mut share in stage.workers.iter().cloned() {
            if let Some(earlier) = earlier.remove(&share.address) {
                share.scanned_bytes += earlier.scanned_bytes;
                share.traffic += earlier.traffic;
            }
            self.workers.push(share);
        }
        self.workers.extend(earlier.into_values());
        for warning in &stage.warnings {
            if !self.warnings.contains(warning) {
                self.warnings.push(warning.clone());
            }
        }
    }

    /// Notes that the job, so many milliseconds after its submission, has yet to commit or is just doing so.
    pub fn note_time(&mut self, millis: u64, now: Timestamp, deadline: Option<Timestamp>) {
        self.phases.commit_millis = self.phases.commit_millis.max(millis);
        if deadline.is_some_and(|it| it < now)
            && !self.warnings.iter().any(|it| it == MISSED_DEADLINE)
        {
            self.warnings.push(MISSED_DEADLINE.into());
        }
    }
}

/// How many of one side's rows have a partner on the other side, and how many have none. Rows that
/// fail the side's predicate are in neither count, and rows with a null key are unmatched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MatchCounts {
    pub matched: u64,
    pub unmatched: u64,
}

/// The phases overlap, so each is given by when it ended, counted from the job's submission. One that
/// ended under an earlier leader is given by when the last leader took over.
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
    /// Second copies that were not sent, because their worker had joined the same rows itself.
    pub recomputed_bytes: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Traffic) {
        self.shuffled_bytes += other.shuffled_bytes;
        self.resent_bytes += other.resent_bytes;
        self.spilled_bytes += other.spilled_bytes;
        self.copied_bytes += other.copied_bytes;
        self.recomputed_bytes += other.recomputed_bytes;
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
