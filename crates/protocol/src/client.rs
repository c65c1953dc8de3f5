//! From a client to a coordinator: a [`Request`], then a [`Reply`], as often as it likes.
//!
//! Every request is safe to send again when its reply was lost.

use std::time::Duration;

use lazyjoin_model::{
    Address, ClusterId, Direction, Failure, JobId, JobRequest, Losses, Outcome, Redundancy, Schema,
    Site, Table, TableFile, WorkerId, WorkerState,
};
use serde::{Deserialize, Serialize};

use crate::forecast::Forecast;
use crate::overview::Overview;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Forms the quorum. Any coordinator takes this; all other requests need the leader.
    Init,
    Status,
    Tables,
    Table(String),
    /// Drops this version of a table, and succeeds too if it is already gone or replaced.
    Drop {
        table: String,
        version: JobId,
    },
    /// Answered with the job as it stands, which may be an earlier one of that name.
    Submit(Box<JobRequest>),
    /// Checks and plans a join as a submit would, and changes nothing.
    Forecast(Box<JobRequest>),
    /// Answered when the job ends, or after `wait`, whichever is first. For a load, this is also
    /// the sign that its client is alive.
    Job {
        name: String,
        wait: Duration,
    },
    /// Answered with the ended job, which is committed or still publishing if the cancel came
    /// too late.
    Cancel(String),
    /// What the page shows, with the story of this job or else of the most current join.
    Overview(Option<String>),
    /// Names the files of a load, all uploaded. Answered when the job ends, or after a moment.
    /// Send it until the job has ended, since a new leader knows nothing of the files.
    Loaded {
        name: String,
        schema: Schema,
        files: Vec<TableFile>,
    },
    /// Begins a worker's retirement, which then goes on by itself, or with `None`, calls it off.
    Retire(Address, Option<Losses>),
    Retirement(Address),
    /// Takes the next step towards giving the seat of `old` to `new`. Until `new` votes, the answer
    /// is [`Refusal::NotReady`].
    ReplaceCoordinator {
        old: Address,
        new: Address,
    },
}

impl Request {
    /// Whether it changes the cluster's members, which takes the nodes' own credentials.
    pub fn is_for_operators(&self) -> bool {
        matches!(self, Request::Retire(..) | Request::ReplaceCoordinator { .. })
    }

    /// A dry run has a worker try out its right to write, if the result is for S3.
    pub fn is_for_readers(&self) -> bool {
        self.is_read_only() && !matches!(self, Request::Forecast(it) if it.destination().is_some())
    }

    pub fn is_read_only(&self) -> bool {
        matches!(
            self,
            Request::Status
                | Request::Forecast(_)
                | Request::Retirement(_)
                | Request::Overview(_)
                | Request::Tables
                | Request::Table(_)
                | Request::Job { .. }
        )
    }
}

pub type Reply = Result<Response, Refusal>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Formed(ClusterId),
    Status(Status),
    Tables(Vec<TableStatus>),
    /// With the whole roster, in which to look up the holders.
    Table(Table, Vec<WorkerStatus>),
    Dropped,
    Job(Box<JobStatus>),
    Retirement(Retirement),
    Coordinators(Vec<Address>),
    Forecast(Box<Forecast>),
    Overview(Box<Overview>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request had no effect. Ask the leader, if one is named, or else ask again soon.
    #[error("this coordinator does not lead")]
    Elsewhere { leader: Option<Address> },
    /// The request had no effect.
    #[error("the quorum has not been formed; run `lazyjoin init`")]
    Unformed,
    /// The request cannot go ahead yet, for this reason. Ask again soon.
    #[error("{0}")]
    NotReady(String),
    /// The request may or may not have had its effect. Ask again.
    #[error("the coordinator lost the lead while it handled the request")]
    Interrupted,
    #[error("these credentials do not allow that")]
    Forbidden,
    /// The request had no effect, and would fail again.
    #[error(transparent)]
    Failed(#[from] Failure),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub cluster: ClusterId,
    pub leader: Address,
    /// Each seat that has a coordinator, and whether that one answers and votes.
    pub coordinators: Vec<(Address, bool)>,
    pub workers: Vec<WorkerStatus>,
    /// The jobs that have not ended.
    pub jobs: Vec<JobStatus>,
    /// The tables that are short of copies.
    pub short: Vec<TableStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub id: WorkerId,
    pub address: Address,
    pub site: Site,
    pub state: WorkerState,
    pub is_retiring: bool,
    /// Its outbound link is rated slow. What that can carry is best left to files with no other holder.
    pub sends_slowly: bool,
    pub inbound_bytes_per_second: Option<u64>,
    pub outbound_bytes_per_second: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retirement {
    NotAsked,
    UnderWay {
        /// The files that cannot yet do without the worker's copy.
        files: u64,
        bytes: u64,
        obstacle: Option<String>,
    },
    Done,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableStatus {
    pub name: String,
    pub version: JobId,
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
    /// Stored files with too few copies on workers that have shown them, and files with none.
    pub files_short: u64,
    pub files_unavailable: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobStatus {
    pub id: JobId,
    pub request: JobRequest,
    /// How the job's stored files must be spread.
    pub redundancy: Redundancy,
    pub state: JobState,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    pub slow_links: Vec<SlowLink>,
    /// Why the outcome is unknown, once a write to S3 has gone unanswered for the whole patience.
    pub doubt: Option<String>,
    pub warnings: Vec<String>,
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
