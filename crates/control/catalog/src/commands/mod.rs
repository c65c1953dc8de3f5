//! What is written in the quorum's log. Each subject's file has its commands, says how the leader must
//! treat each, and applies them.

mod earlier;
mod jobs;
mod keys;
mod objects;
mod quorum;
mod recovery;
mod stages;
mod tables;
mod workers;

use std::fmt;

use lazyjoin_ledger::Rejection;
use lazyjoin_model::{Failure, JobId};
use serde::{Deserialize, Serialize};

pub use jobs::{Incarnations, JobCommand};
pub use keys::KeyCommand;
pub use objects::ObjectCommand;
pub use quorum::QuorumCommand;
pub use recovery::RecoveryCommand;
pub use stages::StageCommand;
pub use tables::TableCommand;
pub use workers::{Suspect, WorkerCommand};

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
#[derive(Clone, PartialEq, Serialize, Deserialize, derive_more::From)]
pub enum Command {
    Quorum(QuorumCommand),
    Worker(WorkerCommand),
    Job(JobCommand),
    Table(TableCommand),
    Object(ObjectCommand),
    Recovery(RecoveryCommand),
    Key(KeyCommand),
    Stage(StageCommand),
}

/// Whether workers must witness a command before anything is done because of it. Each case includes
/// those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Witnessing {
    NotNeeded,
    /// See [`Command::needs_witnesses`].
    Needed,
    /// It must never be forgotten, so reads do not show it until it is witnessed.
    Decision,
    /// A commit, an intent or a revocation.
    Commit,
}

/// The commands of one subject. [`Command`]'s methods of the same names explain these.
trait Subject: fmt::Debug {
    fn witnessing(&self) -> Witnessing;

    fn may_be_large(&self) -> bool {
        false
    }

    fn can_wait(&self) -> bool {
        false
    }

    fn publishes(&self) -> Option<JobId> {
        None
    }
}

impl Command {
    /// Whether its size depends on a request or a table. A batch has at most one of these.
    pub fn may_be_large(&self) -> bool {
        self.subject().may_be_large()
    }

    /// Whether the leader may leave it unlogged until its next tick, which saves disk syncs.
    pub fn can_wait(&self) -> bool {
        self.subject().can_wait()
    }

    /// The job whose table this command publishes on the workers, if any.
    pub fn publishes(&self) -> Option<JobId> {
        self.subject().publishes()
    }

    /// Whether a client may be told of it, or data deleted because of it. Such a command must
    /// outlast any accident of the coordinators' disks, so workers witness it first.
    pub fn needs_witnesses(&self) -> bool {
        self.witnessing() >= Witnessing::Needed
    }

    pub(crate) fn witnessing(&self) -> Witnessing {
        self.subject().witnessing()
    }

    fn subject(&self) -> &dyn Subject {
        match self {
            Command::Quorum(it) => it,
            Command::Worker(it) => it,
            Command::Job(it) => it,
            Command::Table(it) => it,
            Command::Object(it) => it,
            Command::Recovery(it) => it,
            Command::Key(it) => it,
            Command::Stage(it) => it,
        }
    }
}

/// A command's name is unique, so traces leave out its subject.
impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.subject().fmt(f)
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
