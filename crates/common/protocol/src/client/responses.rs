//! The answer to a request that succeeded, grouped by subject.

use lazyjoin_model::{
    Address, ClusterId, FileStats, KeyCounts, KeyId, KeyRecord, SegmentId, Table,
};
use serde::{Deserialize, Serialize};

use super::{JobStatus, Lease, ListedJob, Refusal, Retirement, Status, TableStatus, WorkerStatus};
use crate::forecast::Forecast;
use crate::overview::Overview;
use crate::recovery::RecoveryStatus;

pub type Reply = Result<Response, Refusal>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    // The cluster
    Formed(ClusterId),
    Status(Status),
    Overview(Box<Overview>),
    RecoveryStatus(RecoveryStatus),
    RecoveryStepTaken,

    // Membership
    Retirement(Retirement),
    Coordinators(Vec<Address>),

    // Keys
    Keys(Vec<KeyRecord>),
    RevokedKeys(Vec<KeyId>),

    // Tables
    Tables(Vec<TableStatus>),
    /// With the whole roster, in which to look up the holders.
    Table(Table, Vec<WorkerStatus>),
    Dropped,
    /// No copy of this drop has had an effect, or ever will.
    DroppedByAnother,
    /// How many workers were told to scrub.
    Scrubbing(u64),

    // Jobs
    Job(Box<JobStatus>),
    JobName(String),
    Jobs(Vec<ListedJob>),
    Forecast(Box<Forecast>),
    KeyCounts(KeyCounts),
    StoredFiles(Vec<(SegmentId, FileStats)>),

    // Gateways
    /// With the table and the roster, if the request wants the files.
    Leased(Lease, Option<(Table, Vec<WorkerStatus>)>),

    // Clients that cannot reach the leader
    Relaying,
}
