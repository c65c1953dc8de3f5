//! Everything that the web page shows. The page is given these very types, as JSON.

use lazyjoin_history::JobHistory;
use lazyjoin_model::{Address, ResourceUse, Sides, StageSummary, Timestamp};
use serde::{Deserialize, Serialize};

use crate::client::{Phase, WorkerStatus};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    /// By the leader's clock, like all the other times but the deadlines.
    pub now: Timestamp,
    pub leader: Address,
    pub workers: Vec<WorkerStatus>,
    /// Those that have not ended, oldest first, and then the rest, newest first.
    pub joins: Vec<JoinSummary>,
    /// For the join that was asked for, or else the first that is late, or else the first.
    pub details: Option<JoinDetails>,
}

/// One row in the list of joins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinSummary {
    pub name: String,
    pub tables: Sides<String>,
    pub into: String,
    pub how: String,
    pub placement: String,
    pub state: JoinState,
    pub fraction: f32,
    pub deadline: Option<Timestamp>,
    /// Whether it has yet to end, and has missed its deadline or is clearly going to.
    pub is_late: bool,
    pub started_at: Option<Timestamp>,
    pub expected_at: Option<Timestamp>,
    pub ended_at: Option<Timestamp>,
    /// Of the result, once it is committed.
    pub rows: u64,
    pub bytes: u64,
    pub slow_links: u32,
    pub lost_workers: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JoinState {
    /// Behind other joins.
    Waiting,
    Running,
    /// It runs, but has lately got no further.
    Stalled,
    Committed,
    Failed,
    Cancelled,
    /// It has ended, and nobody could tell whether its table has its commit.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinDetails {
    pub summary: JoinSummary,
    pub phase: Option<Phase>,
    /// Why it has failed or stalled.
    pub obstacles: Vec<String>,
    pub warnings: Vec<String>,
    pub job_history: Option<JobHistory>,
    pub resources: ResourceUse,
    /// The SQL, if the job is a statement.
    pub statement: Option<String>,
    /// Its earlier stages that have ended.
    pub stages: Vec<StageSummary>,
}
