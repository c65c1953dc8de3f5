//! What a client asks, grouped by subject, and whose key may ask it.

use std::time::Duration;

use lazyjoin_model::{Address, DataLoss, JobId, JobRequest, KeyId, KeyInfo, Schema, TableFile};
use serde::{Deserialize, Serialize};

use super::LeaseRequest;
use crate::objects::Listed;
use crate::recovery::RecoveryStep;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    // The cluster
    /// Forms the quorum. Any coordinator takes this; all other requests need the leader.
    Init,
    Status,
    /// What the page shows, with the details of this job or else of the most current join.
    Overview(Option<String>),
    Recover(RecoveryStep),

    // Membership
    /// Begins a worker's retirement, which then goes on by itself, or with `None`, calls it off.
    Retire(Address, Option<DataLoss>),
    /// Asks how far a worker's retirement has got.
    Retirement(Address),
    /// Takes the next step towards replacing `old` by `new` in the quorum. Until `new` votes, the
    /// answer is [`Refusal::NotReady`](super::Refusal::NotReady).
    ReplaceCoordinator {
        old: Address,
        new: Address,
    },

    // Keys
    /// Records these keys, and lists all that the cluster knows.
    Keys(Vec<KeyInfo>),
    /// Answered with the list of keys, once nothing can undo the revocation.
    RevokeKey(KeyId),
    /// Any coordinator answers with the revocations that it knows of, whether or not it leads.
    RevokedKeys,

    // Tables
    Tables,
    Table(String),
    /// Drops this version of a table with those that continue it, and succeeds too if it has been replaced. Of all drops of one
    /// version, only those with the token of the first are answered with
    /// [`Response::Dropped`](super::Response::Dropped).
    Drop {
        table: String,
        version: JobId,
        /// Random, and the same in every copy of the request.
        token: u64,
    },
    /// Has every worker that is up start a scrub, and does not wait for them.
    Scrub,

    // Starting jobs
    /// Answered with the job's status. If a job of that name exists, the answer is about that one.
    Submit(Box<JobRequest>),
    /// As [`Request::Submit`], but a job that cannot start is logged as failed, so that a copy of
    /// the request that the network still holds can never start it.
    SubmitForGood(Box<JobRequest>),
    /// Checks and plans a join as a submit would, and changes nothing.
    Forecast(Box<JobRequest>),
    /// A dry run that only samples the keys of the join's left table, for the planner of a statement.
    CountKeys(Box<JobRequest>),
    /// Asks which of the names `TASK.1`, `TASK.2`, ... the next try at this task must use.
    NextJobName(String),

    // Jobs whose client has the files
    /// The only sign that the client of a load is alive. It is answered as [`Request::Job`] is.
    Uploading {
        name: String,
        wait: Duration,
    },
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

    // Following and ending jobs
    /// Answered when the job ends, or after `wait`, whichever is first.
    Job {
        name: String,
        wait: Duration,
    },
    /// Lists the running jobs, and then the latest of those that have ended, up to this many in all.
    Jobs(u32),
    /// Answered with the same name if a job has it, and at once. It comes before a `Cancel`, whose late copy
    /// could otherwise end a job that has taken the name since.
    FindJob(String),
    /// Answered with the ended job, which is committed or still publishing if the cancel came
    /// too late.
    Cancel(String),
    /// As `Cancel`, but a job that is publishing is ended too, with its outcome unknown.
    Abandon(String),
    /// As `Cancel`, but a job that has this name and other arguments is left alone.
    CancelOwn(Box<JobRequest>),

    // Gateways, and long reads
    /// Looks up a version of a table, and keeps it readable for a while even if it is replaced.
    Lease(LeaseRequest),

    // Clients that cannot reach the leader
    /// Has a follower pass every later request on this connection to its present leader, and each reply back.
    Relay,
    /// From that follower: every later request on this connection is from the holder of this key.
    RelayedFrom(Option<KeyInfo>),
}

impl Request {
    /// Whether it changes the cluster's nodes or keys, or rebuilds its catalog. Only a node's key may.
    pub fn is_for_operators(&self) -> bool {
        matches!(
            self,
            Request::Keys(_)
                | Request::RevokeKey(_)
                | Request::Retire(..)
                | Request::ReplaceCoordinator { .. }
                | Request::Recover(_)
                | Request::RelayedFrom(_)
        )
    }

    /// Whether a reader's key may send it. A forecast for a result in object storage is excluded,
    /// because it has a worker test its permission to write there. So is a lease, which keeps disks from being freed.
    pub fn is_for_readers(&self) -> bool {
        self.is_read_only()
            && !matches!(self, Request::Lease(_))
            && self.dry_run().is_none_or(|it| it.destination().is_none())
    }

    /// The job that it plans, and does not start.
    pub fn dry_run(&self) -> Option<&JobRequest> {
        match self {
            Request::Forecast(job) | Request::CountKeys(job) => Some(job),
            _ => None,
        }
    }

    pub fn is_read_only(&self) -> bool {
        matches!(
            self,
            Request::Status
                | Request::RevokedKeys
                | Request::Relay
                | Request::Forecast(_)
                | Request::CountKeys(_)
                | Request::Retirement(_)
                | Request::Overview(_)
                | Request::Recover(RecoveryStep::Status)
                | Request::Tables
                | Request::Table(_)
                | Request::Lease(_)
                | Request::Job { .. }
                | Request::FindJob(_)
                | Request::NextJobName(_)
                | Request::Jobs(_)
        )
    }
}
