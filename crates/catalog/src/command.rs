//! What is written in the quorum's log.

use std::sync::Arc;

use lazyjoin_chronicle::Chronicle;
use lazyjoin_ledger::{Confirmations, Entry, Rejection};
use lazyjoin_model::{
    Failure, Intent, JobId, JobRequest, Losses, Member, Plan, Redundancy, Seating, SegmentId,
    Summary, Table, WorkerId,
};
use serde::{Deserialize, Serialize};

/// One entry of the log. It names its place in the sequence, so it is safe to propose again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub start: u64,
    pub commands: Vec<Command>,
}

impl Batch {
    pub fn end(&self) -> u64 {
        self.start + self.commands.len() as u64
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Opens a term. Witnessing it covers whatever earlier leaders left unwitnessed.
    Lead,
    /// The leader is about to step aside for a better placed one. It counts against each running job.
    HandOver,
    Enrol(Member),
    /// Begins a worker's retirement, or with `None`, calls it off.
    SetRetiring(WorkerId, Option<Losses>),
    /// Takes a worker off the roster, and off every table.
    Retire(WorkerId),
    /// Has no effect unless it is newer than the last.
    Reseat(Seating),
    /// A join comes with its plan.
    Submit {
        job: JobId,
        request: Box<JobRequest>,
        redundancy: Redundancy,
        plan: Option<Plan>,
    },
    Enter(JobId, Entry),
    /// Publishes a join's manifest, if its ledger yields one.
    Commit {
        job: JobId,
        confirmations: Confirmations,
        summary: Box<Summary>,
    },
    /// Publishes the files of a load or an attach.
    Publish {
        table: Table,
        summary: Box<Summary>,
    },
    /// Workers have had their chance to store this table's manifest beside its data.
    Kept(JobId),
    /// Also the tombstone of whatever the job has stored.
    Fail(JobId, Failure),
    Drop {
        table: String,
        version: JobId,
    },
    /// Notes that a copy of a published segment was made, found or lost.
    SetHolder {
        segment: SegmentId,
        worker: WorkerId,
        holds: bool,
    },
    /// Binds a join to publish its manifest in S3, if its ledger yields one. From then on that
    /// write may land at any time, so nothing but [`Command::Settle`] can end the job.
    Intend {
        job: JobId,
        intent: Intent,
        summary: Box<Summary>,
    },
    /// The intended version exists, and is the job's own or another writer's.
    Settle {
        job: JobId,
        is_ours: bool,
    },
    /// Nobody need look for the job's leftovers in S3 again.
    Tidied(JobId),
    /// The history of a join so far, for the next leader and for people.
    Chronicle {
        job: JobId,
        name: String,
        chronicle: Arc<Chronicle>,
    },
}

impl Command {
    /// Whether its size depends on a request or a table. A batch has at most one of these.
    pub fn may_be_large(&self) -> bool {
        matches!(self, Command::Submit { .. } | Command::Publish { .. } | Command::Fail(..))
    }

    pub fn publishes(&self) -> Option<JobId> {
        match self {
            Command::Commit { job, .. } => Some(*job),
            Command::Publish { table, .. } => Some(table.job),
            _ => None,
        }
    }

    /// Whether a client may be told of it, or data deleted because of it. Such a command must
    /// outlast any accident of the coordinators' disks, so workers witness it first.
    pub fn is_momentous(&self) -> bool {
        use Command::*;
        match self {
            Lead | SetRetiring(..) | Retire(_) | Reseat(_) | Drop { .. } => true,
            Commit { .. } | Publish { .. } | Fail(..) | Intend { .. } | Settle { .. } => true,
            HandOver | Enrol(_) | Submit { .. } | Enter(..) | SetHolder { .. } => false,
            Kept(_) | Tidied(_) | Chronicle { .. } => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("the job is not running")]
    NotRunning,
    #[error("the job is bound to publish")]
    Irrevocable,
    #[error("the job does not publish in this way")]
    OtherWay,
    #[error(transparent)]
    Ledger(#[from] Rejection),
    #[error(transparent)]
    Request(#[from] Failure),
}
