//! The log's entries.

use super::*;

pub type Suspect = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub start: u64,
    #[serde(serialize_with = "by_subject")]
    pub commands: Vec<Command>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Lead,
    BeginEpoch(u64),
    Unpublished(JobId),
    MayHaveCommitted(JobId),
    Discard(JobId),
    HandOver,
    Enrol(WorkerRecord),
    Input(InputChange),
    SetRetiring(WorkerId, Option<DataLoss>),
    Retire(WorkerId),
    ChangeMembership(Membership),
    Submit {
        job: JobId,
        request: JobRequest,
        redundancy: Redundancy,
        plan: Option<Plan>,
    },
    Refuse {
        job: JobId,
        request: JobRequest,
        failure: Failure,
    },
    Enter(JobId, LedgerEntry),
    Commit {
        job: JobId,
        confirmations: Confirmations,
        summary: Summary,
    },
    Publish {
        table: Table,
        summary: Summary,
    },
    ManifestStored(JobId),
    Fail(JobId, Failure),
    /// No release wrote this variant. It only keeps the numbers of those after it.
    Unreleased(Never),
    SetHolder {
        segment: SegmentId,
        worker: WorkerId,
        holds: bool,
    },
    Trim {
        segment: SegmentId,
        surplus: WorkerId,
        retained: [WorkerId; 2],
    },
    Prepare {
        job: JobId,
        output: Output,
    },
    Seal {
        job: JobId,
        sealed: Sealed,
    },
    Intend {
        job: JobId,
        intent: Intent,
        summary: Summary,
    },
    LoseRace {
        job: JobId,
        lost_races: u32,
        may_yet_land: bool,
    },
    Abandon {
        job: JobId,
        reason: String,
    },
    Settle {
        job: JobId,
        commit: Commit,
    },
    OrphansDeleted(JobId),
    JobHistory {
        job: JobId,
        name: String,
        job_history: JobHistory,
    },
    SetWitnesses(WitnessSets<WorkerId>),
    Witnessed(u64),
    DropsRecorded(u64),
    RequireRecovery {
        epoch: u64,
    },
    Withdraw(Vec<JobId>),
    Restore {
        version: Version,
        job: Option<Job>,
    },
    Recovered {
        is_complete: bool,
    },
    RegisterKey {
        key: KeyInfo,
        now: Timestamp,
    },
    RevokeKey(KeyId),
    Suspect(Vec<Suspect>),
    ClearSuspect(Suspect),
    Recall(Vec<Fact>),
    Drop {
        table: String,
        version: JobId,
        token: u64,
    },
    DropsConfirmed(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Never {}

/// Format 5 groups the commands by subject.
fn by_subject<S: serde::Serializer>(commands: &[Command], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(commands.iter().map(|it| BTreeMap::from([(it.subject(), it)])))
}

impl Command {
    fn subject(&self) -> &'static str {
        match self {
            Self::Lead
            | Self::BeginEpoch(..)
            | Self::HandOver
            | Self::ChangeMembership(..)
            | Self::SetWitnesses(..)
            | Self::Witnessed(..) => "Quorum",
            Self::Enrol(..)
            | Self::Input(..)
            | Self::SetRetiring(..)
            | Self::Retire(..)
            | Self::Suspect(..)
            | Self::ClearSuspect(..) => "Worker",
            Self::Submit { .. }
            | Self::Refuse { .. }
            | Self::Enter(..)
            | Self::Commit { .. }
            | Self::Publish { .. }
            | Self::Fail(..)
            | Self::JobHistory { .. } => "Job",
            Self::ManifestStored(..)
            | Self::Drop { .. }
            | Self::DropsConfirmed(..)
            | Self::DropsRecorded(..)
            | Self::SetHolder { .. }
            | Self::Trim { .. }
            | Self::MayHaveCommitted(..)
            | Self::Discard(..) => "Table",
            Self::Prepare { .. }
            | Self::Seal { .. }
            | Self::Intend { .. }
            | Self::LoseRace { .. }
            | Self::Abandon { .. }
            | Self::Settle { .. }
            | Self::Unpublished(..)
            | Self::OrphansDeleted(..) => "Object",
            Self::RequireRecovery { .. }
            | Self::Recall(..)
            | Self::Withdraw(..)
            | Self::Restore { .. }
            | Self::Recovered { .. } => "Recovery",
            Self::RegisterKey { .. } | Self::RevokeKey(..) => "Key",
            Self::Unreleased(never) => match *never {},
        }
    }
}
