//! Between a client and a coordinator: each [`Request`] gets one [`Reply`], and a connection can
//! carry any number of them.
//!
//! Every request is idempotent, so a client simply sends it again if the reply was lost.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{
    Address, Bottleneck, ClusterId, DataLoss, Direction, Failure, JobId, JobRequest, KeyId,
    KeyInfo, KeyRecord, OrphanObjects, Outcome, Redundancy, Schema, Site, Table, TableFile,
    Timestamp, WorkerId, WorkerState,
};
use serde::{Deserialize, Serialize};

use crate::forecast::Forecast;
use crate::objects::Listed;
use crate::overview::Overview;
use crate::recovery::{RecoveryStatus, RecoveryStep};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Forms the quorum. Any coordinator takes this; all other requests need the leader.
    Init,
    Status,
    Tables,
    Table(String),
    /// Drops this version of a table, and succeeds too if it has been replaced. Of all drops of one
    /// version, only those with the token of the first are answered with [`Response::Dropped`].
    Drop {
        table: String,
        version: JobId,
        /// Random, and the same in every copy of the request.
        token: u64,
    },
    /// Answered with the job's status. If a job of that name exists, the answer is about that one.
    Submit(Box<JobRequest>),
    /// As [`Request::Submit`], but a job that cannot start is logged as failed, so that a copy of
    /// the request that the network still holds can never start it.
    SubmitForGood(Box<JobRequest>),
    /// Checks and plans a join as a submit would, and changes nothing.
    Forecast(Box<JobRequest>),
    /// Answered when the job ends, or after `wait`, whichever is first.
    Job {
        name: String,
        wait: Duration,
    },
    /// The only sign that the client of a load is alive. It is answered as [`Request::Job`] is.
    Uploading {
        name: String,
        wait: Duration,
    },
    /// Asks which of the names `TASK.1`, `TASK.2`, ... the next try at this task must use.
    NextJobName(String),
    /// Lists the running jobs, and then the latest of those that have ended, up to this many in all.
    Jobs(u32),
    /// Answered with the ended job, which is committed or still publishing if the cancel came
    /// too late.
    Cancel(String),
    /// As `Cancel`, but a job that is publishing is ended too, with its outcome unknown.
    Abandon(String),
    /// What the page shows, with the details of this job or else of the most current join.
    Overview(Option<String>),
    /// Lists the files of a load, once all are uploaded. Answered when the job ends, or after a
    /// moment. Repeat it until the job has ended, since a new leader knows nothing of the files.
    Loaded {
        name: String,
        schema: Schema,
        files: Vec<TableFile>,
    },
    /// Gives an attach that is listed by its client the files. It is answered and repeated in the
    /// same way.
    Listed {
        name: String,
        listed: Box<Listed>,
    },
    /// Begins a worker's retirement, which then goes on by itself, or with `None`, calls it off.
    Retire(Address, Option<DataLoss>),
    /// Asks how far a worker's retirement has got.
    Retirement(Address),
    /// Has every worker that is up start a scrub, and does not wait for them.
    Scrub,
    /// Takes the next step towards replacing `old` by `new` in the quorum. Until `new` votes, the
    /// answer is [`Refusal::NotReady`].
    ReplaceCoordinator {
        old: Address,
        new: Address,
    },
    Recover(RecoveryStep),
    /// Records these keys, and lists all that the cluster knows.
    Keys(Vec<KeyInfo>),
    /// Answered with the list of keys, once nothing can undo the revocation.
    RevokeKey(KeyId),
}

impl Request {
    /// Whether it changes the cluster's nodes or keys, or rebuilds its catalog. Only a node's key
    /// may.
    pub fn is_for_operators(&self) -> bool {
        matches!(
            self,
            Request::Keys(_)
                | Request::RevokeKey(_)
                | Request::Retire(..)
                | Request::ReplaceCoordinator { .. }
                | Request::Recover(_)
        )
    }

    /// Whether a reader's key may send it. A forecast for a result in object storage is excluded,
    /// because it has a worker test its permission to write there.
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
                | Request::Recover(RecoveryStep::Status)
                | Request::Tables
                | Request::Table(_)
                | Request::Job { .. }
                | Request::NextJobName(_)
                | Request::Jobs(_)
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
    /// How many workers were told to scrub.
    Scrubbing(u64),
    Job(Box<JobStatus>),
    JobName(String),
    Jobs(Vec<ListedJob>),
    Retirement(Retirement),
    Coordinators(Vec<Address>),
    Forecast(Box<Forecast>),
    Overview(Box<Overview>),
    RecoveryStatus(RecoveryStatus),
    RecoveryStepTaken,
    Keys(Vec<KeyRecord>),
    /// No copy of this drop has had an effect, or ever will.
    DroppedByAnother,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request had no effect. Ask the leader, if one is named, or else ask again soon.
    #[error("this coordinator does not lead")]
    NotLeader { leader: Option<Address> },
    /// The request had no effect.
    #[error("the quorum has not been formed; run `lazyjoin init`")]
    NotInitialized,
    /// The request had no effect.
    #[error(
        "the coordinators have lost some or all of the catalog; if none has a newer --data, run \
         `lazyjoin recover`"
    )]
    CatalogLost,
    /// The request cannot go ahead yet, for this reason. Ask again soon.
    #[error("{0}")]
    NotReady(String),
    /// The request may or may not have had its effect. Ask again.
    #[error("the coordinator lost the lead while it handled the request")]
    Interrupted,
    /// The request may have had its effect, but the leader cannot answer for this reason. Ask
    /// again.
    #[error("{0}")]
    Unconfirmed(String),
    #[error("these credentials do not allow that")]
    Forbidden,
    /// The request had no effect. It came on a connection that was about to be ended.
    #[error("this key has been revoked")]
    KeyRevoked,
    /// This copy of the request had no effect. Another that arrives later may have.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// The request repeats a committed attach, or a join whose outcome is unknown. Ask again, for as
    /// long as this is the answer.
    #[error("the workers are still reading the table again")]
    Rereading,
    /// That comparison cannot be finished, or a drop is too old to be judged, for this reason.
    #[error("{0}")]
    Unproven(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub cluster: ClusterId,
    pub leader: Address,
    pub coordinators: Vec<CoordinatorStatus>,
    pub workers: Vec<WorkerStatus>,
    /// The jobs that have not ended.
    pub jobs: Vec<JobStatus>,
    /// The tables that are short of copies.
    pub short: Vec<TableStatus>,
    /// How many tables have a manifest on some worker, and are unknown to the catalog.
    pub unknown_tables: u64,
    /// The keys that expire soon or have lately expired, and are not revoked, earliest first.
    pub expiring_keys: Vec<KeyInfo>,
    /// Why the latest change cannot be confirmed, and which workers to bring back.
    pub unconfirmed: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    pub address: Address,
    /// Whether it answers the leader, and is a Raft voter rather than a learner.
    pub is_voting: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub id: WorkerId,
    pub address: Address,
    pub site: Site,
    pub state: WorkerState,
    pub is_retiring: bool,
    /// Whether its outbound link is rated slow. Readers then use it only for files that have no
    /// other holder.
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
        /// It rises while the copies that stay are being made or read, since one file can take long.
        steps: u64,
        /// How often the verification of the copies that stay has begun again. `files` rises then.
        restarts: u32,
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
    /// Absent for attached files, whose copies are the user's own.
    pub redundancy: Option<Redundancy>,
    /// Stored files with too few copies on workers that have shown them, and files with none.
    pub files_short: u64,
    pub files_unavailable: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobStatus {
    pub id: JobId,
    /// It is shared with the catalog, since it can be large and thousands can wait for one job.
    pub request: Arc<JobRequest>,
    /// How the job's stored files must be spread.
    pub redundancy: Redundancy,
    pub state: JobState,
    /// What an ended job may still have in object storage that no table names.
    pub orphans: Option<OrphanObjects>,
    /// In the answer to a repeated submission, what has changed since the job committed.
    pub repeat_warning: Option<String>,
    /// The quorum's present members, so that a client that waits can follow their replacement.
    pub coordinators: Vec<Address>,
}

/// The most jobs that one [`Request::Jobs`] lists.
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
