//! What is written in the quorum's log.

use std::sync::Arc;

use lazyjoin_history::JobHistory;
use lazyjoin_ledger::{Confirmations, Entry, Rejection};
use lazyjoin_model::{
    Commit, DataLoss, Fact, Failure, InputChange, Intent, JobId, JobRequest, KeyId, KeyInfo,
    Membership, Output, Plan, Redundancy, SegmentId, Summary, Table, Timestamp, WitnessSets,
    WorkerId, WorkerRecord,
};
use serde::{Deserialize, Serialize};

use crate::{Job, Sealed, Version};

/// One entry of the log. It names its place in the sequence, so it is safe to propose again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// How many commands came before the first of these.
    pub start: u64,
    pub commands: Vec<Command>,
}

impl Batch {
    pub fn end(&self) -> u64 {
        self.start + self.commands.len() as u64
    }
}

/// One change to the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Opens a term. Witnessing it covers whatever earlier leaders left unwitnessed.
    Lead,
    /// The quorum has been formed again, and may have gone back. See [`Past`](crate::Past).
    BeginEpoch(u64),
    /// The table in object storage has no commit of this job, which comes from an earlier epoch.
    Unpublished(JobId),
    /// A worker has a manifest of this job, which has a doubtful tombstone. Its files are kept.
    MayHaveCommitted(JobId),
    /// The operator's word that the files of this job, which belong to no table, may be deleted.
    Discard(JobId),
    /// The leader is about to transfer the lead to a coordinator that more workers can reach. Each
    /// running job allows only a few of these.
    HandOver,
    /// Puts a worker on the roster, or records its new incarnation.
    Enrol(WorkerRecord),
    /// Records something about a worker's `--input`, for later attaches.
    Input(InputChange),
    /// Begins a worker's retirement, or with `None`, calls it off.
    SetRetiring(WorkerId, Option<DataLoss>),
    /// Takes a worker off the roster, and off every table.
    Retire(WorkerId),
    /// Records the set of coordinators, unless a newer one is on record.
    ChangeMembership(Membership),
    /// Starts a job. A join comes with its plan.
    Submit {
        job: JobId,
        request: Box<JobRequest>,
        redundancy: Redundancy,
        plan: Option<Plan>,
    },
    /// Records a job that could not start as failed, unless its name is known.
    Refuse {
        job: JobId,
        request: Box<JobRequest>,
        failure: Failure,
    },
    /// Makes an entry in a join's ledger.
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
    /// The keepers of this table have stored its manifest, or have failed to and will be replaced.
    ManifestStored(JobId),
    /// Ends a job. If its past is known, this is also the tombstone of whatever it has stored.
    Fail(JobId, Failure),
    /// A [`Command::Drop`] in the log of an earlier release. It is no longer written.
    DropWithoutToken {
        table: String,
        version: JobId,
    },
    /// Notes that a copy of a published segment was made, found or lost.
    SetHolder {
        segment: SegmentId,
        worker: WorkerId,
        holds: bool,
    },
    /// The tombstone of one worker's copy of a published segment. It is denied unless the
    /// `retained` holders, which have just verified their copies, are enough without it.
    Trim {
        segment: SegmentId,
        surplus: WorkerId,
        retained: [WorkerId; 2],
    },
    /// Fixes the layout in which a join into object storage writes its files.
    Prepare {
        job: JobId,
        output: Arc<Output>,
    },
    /// Ends the joining of such a job, if its ledger yields a manifest. It permits the deletion of
    /// pieces that have been merged.
    Seal {
        job: JobId,
        sealed: Box<Sealed>,
    },
    /// Binds a sealed job to publish. From then on that write may land at any time, so nothing but
    /// [`Command::Settle`], [`Command::LoseRace`] or [`Command::Abandon`] can follow.
    Intend {
        job: JobId,
        intent: Intent,
        summary: Box<Summary>,
    },
    /// Another writer has taken the version of the intent that followed so many lost races. The job
    /// is no longer bound.
    LoseRace {
        job: JobId,
        lost_races: u32,
        /// A write of that intent may be on its way, and would land if the other writer's change were
        /// undone. From then on the job cannot be said to have failed.
        may_yet_land: bool,
    },
    /// Ends a job that cannot fail, with its outcome unknown.
    Abandon {
        job: JobId,
        reason: String,
    },
    /// Ends a job whose commit is in its table, or gives it that outcome in place of an unknown one.
    Settle {
        job: JobId,
        commit: Commit,
    },
    /// What the job left in object storage has been deleted, or given up on.
    OrphansDeleted(JobId),
    /// The history of a join so far, for the next leader and for people.
    JobHistory {
        job: JobId,
        name: String,
        job_history: Arc<JobHistory>,
    },
    /// Begins or ends a change of the witnesses.
    SetWitnesses(WitnessSets<WorkerId>),
    /// Enough workers have witnessed the log up to this sequence.
    Witnessed(u64),
    /// A majority of the workers has a record of every drop and replacement up to this sequence.
    DropsRecorded(u64),
    /// The quorum began this epoch on empty or old disks, so commands that were confirmed to clients
    /// may be missing.
    RequireRecovery {
        epoch: u64,
    },
    /// Workers have a record that these versions were dropped or replaced. It deletes no data.
    Withdraw(Vec<JobId>),
    /// Publishes a version that was committed before, unless the catalog knows what became of it. A job
    /// that is [carried over](crate::Past) has several manifests, and a whole one replaces one that lacks files.
    Restore {
        version: Box<Version>,
        job: Option<Box<Job>>,
    },
    /// Ends a recovery.
    Recovered {
        is_complete: bool,
    },
    RegisterKey {
        key: KeyInfo,
        now: Timestamp,
    },
    RevokeKey(KeyId),
    /// A worker was lost while it was reading these.
    Suspect(Vec<Suspect>),
    /// A worker has read all of this without harm.
    ClearSuspect(Suspect),
    /// Workers have a record of these spent job names and revoked keys.
    Recall(Vec<Fact>),
    /// Drops a table, but only if the name still refers to this version. The first token to come for a
    /// version is [remembered](crate::Drops).
    Drop {
        table: String,
        version: JobId,
        token: u64,
    },
    /// Enough workers have witnessed the drops up to this sequence. They take effect ahead of earlier
    /// commits, whose manifests wait for the room that they make.
    DropsConfirmed(u64),
}

/// Input that may have killed a worker: the hash of a split, a folder or a batch of objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Suspect(pub u64);

impl Command {
    /// Whether its size depends on a request or a table. A batch has at most one of these.
    pub fn may_be_large(&self) -> bool {
        use Command::*;
        matches!(self, Submit { .. } | Prepare { .. } | Publish { .. } | Fail(..) | Restore { .. })
            || matches!(self, Refuse { .. } | Abandon { .. } | Recall(_))
    }

    /// Whether the leader may leave it unlogged until its next tick, which saves disk syncs.
    pub fn can_wait(&self) -> bool {
        use Command::*;
        matches!(self, Enter(..) | SetHolder { .. } | ManifestStored(_) | DropsRecorded(_))
    }

    /// The job whose table this command publishes on the workers, if any.
    pub fn publishes(&self) -> Option<JobId> {
        match self {
            Command::Commit { job, .. } => Some(*job),
            Command::Publish { table, .. } => Some(table.job),
            Command::Restore { version, .. } => Some(version.table.job),
            _ => None,
        }
    }

    /// Whether a client may be told of it, or data deleted because of it. Such a command must
    /// outlast any accident of the coordinators' disks, so workers witness it first.
    pub fn needs_witnesses(&self) -> bool {
        use Command::*;
        match self {
            Lead | SetRetiring(..) | Retire(_) | ChangeMembership(_) | RevokeKey(_) => true,
            Refuse { .. } | Abandon { .. } | BeginEpoch(_) | Discard(_) | Recall(_) => true,
            Unpublished(_) | MayHaveCommitted(_) => false,
            DropWithoutToken { .. } => true,
            DropsConfirmed(_) => false,
            Drop { .. } | Trim { .. } | Prepare { .. } | Seal { .. } => true,
            Commit { .. } | Publish { .. } | Fail(..) | Intend { .. } | Settle { .. } => true,
            RequireRecovery { .. } | Withdraw(_) | Restore { .. } | Recovered { .. } => true,
            HandOver | Enrol(_) | Submit { .. } | Enter(..) | SetHolder { .. } => false,
            // The leader has the beginning of a change witnessed, but no reply depends on that.
            SetWitnesses(_) => false,
            Input(_) | ManifestStored(_) | DropsRecorded(_) | Witnessed(_) => false,
            OrphansDeleted(_) | JobHistory { .. } | LoseRace { .. } => false,
            RegisterKey { .. } | Suspect(_) | ClearSuspect(_) => false,
        }
    }
}

/// Why a command had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("the job is not running")]
    NotRunning,
    #[error("the job is bound to publish")]
    Irrevocable,
    #[error("the job does not publish in this way")]
    WrongDestination,
    #[error("the job is at another stage")]
    WrongStage,
    #[error(transparent)]
    Ledger(#[from] Rejection),
    #[error(transparent)]
    Request(#[from] Failure),
}
