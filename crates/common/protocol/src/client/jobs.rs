//! The state of a job.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{
    Address, Bottleneck, Direction, FAILURE_UNCHECKED, FAILURE_UNWITNESSED, JobId, JobRequest,
    OrphanObjects, Outcome, Redundancy, TABLE_UNASKED, Timestamp,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobStatus {
    pub id: JobId,
    /// It is shared with the catalog, since it can be large and thousands can wait for one job.
    pub request: Arc<JobRequest>,
    /// How the job's stored files must be spread.
    pub redundancy: Redundancy,
    pub state: JobState,
    /// Whether it has failed without learning if its table has the commit of an earlier run.
    pub is_table_unasked: bool,
    /// Whether it has failed, and too few workers have recorded that to keep old disks from undoing it.
    pub is_unwitnessed: bool,
    /// Whether it has failed, and this reply's look for a commit from elsewhere has got no answer.
    pub is_unchecked: bool,
    /// What an ended job may still have in object storage that no table names.
    pub orphans: Option<OrphanObjects>,
    /// In the answer to a repeated submission, what has changed since the job committed.
    pub repeat_warning: Option<String>,
    /// The quorum's present members, so that a client that waits can follow their replacement.
    pub coordinators: Vec<Address>,
}

impl JobStatus {
    /// Why this job's failure does not show that nothing was or will be published under its id.
    pub fn doubt(&self) -> Option<String> {
        let unasked = self.is_table_unasked.then_some(TABLE_UNASKED);
        let of_table = unasked.or(self.is_unchecked.then_some(FAILURE_UNCHECKED));
        let of_witnesses = self.is_unwitnessed.then_some(FAILURE_UNWITNESSED);
        let doubts = Vec::from_iter(of_witnesses.into_iter().chain(of_table));
        (!doubts.is_empty()).then(|| doubts.join("; "))
    }
}

/// The most jobs that one [`Request::Jobs`](super::Request::Jobs) lists.
pub const LISTED_JOBS_MAX: u32 = 1000;

/// One line of `lazyjoin jobs`. Unlike a [`JobStatus`], its size does not grow with the request, the
/// error or the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedJob {
    pub name: String,
    /// `join`, `attach` or `load`.
    pub kind: String,
    pub into: String,
    /// Known for a join for as long as its history is kept.
    pub started_at: Option<Timestamp>,
    pub state: ListedState,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ListedState {
    Running { fraction: f32 },
    Committed { rows: u64, bytes: u64 },
    Failed { error_kind: String },
    Cancelled,
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most jobs have ended")]
pub enum JobState {
    Running(Progress),
    Ended(Outcome),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub phase: Phase,
    /// From 0 to 1. It can fall, when work is lost.
    pub fraction: f32,
    pub time_left: Option<Duration>,
    /// What a join is waiting for at the moment.
    pub bottleneck: Option<Bottleneck>,
    pub slow_links: Vec<SlowLink>,
    /// Why the outcome is unknown, once a write to object storage has gone unanswered for the whole
    /// stall timeout.
    pub unknown_outcome: Option<String>,
    pub warnings: Vec<String>,
    /// For a query of several stages, how many have ended, and how many there are.
    pub stages: Option<(u32, u32)>,
}

/// The earliest phase that has not ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    #[default]
    Waiting,
    Scanning,
    Shuffling,
    Copying,
    /// The small files of a result in object storage are being merged.
    Merging,
    Committing,
    /// The job is bound to write a version of a Delta table, and cannot be cancelled.
    Publishing,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowLink {
    pub worker: Address,
    pub direction: Direction,
    pub bytes_per_second: u64,
    /// The rate of a typical link in the cluster.
    pub typical_bytes_per_second: u64,
}

impl JobState {
    /// Adds warnings, unless the job has failed or been abandoned.
    pub fn warn(&mut self, warnings: Vec<String>) {
        match self {
            JobState::Running(progress) => progress.warnings.extend(warnings),
            JobState::Ended(Outcome::Committed(summary)) => summary.warnings.extend(warnings),
            JobState::Ended(Outcome::Failed(_) | Outcome::Unknown(_)) => {}
        }
    }
}
