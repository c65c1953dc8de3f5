//! The roster, and what is known of the workers and their inputs.

use lazyjoin_model::{DataLoss, InputChange, WorkerId, WorkerRecord};
use serde::{Deserialize, Serialize};

use super::{Subject, Witnessing};
use crate::Catalog;

/// This is enough for the splits that a few lost racks were reading. Forgetting a suspect that
/// really is harmful costs one more worker.
const SUSPECTS_MAX: usize = 4096;

/// Input that may have killed a worker: the hash of a split, a folder or a batch of objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Suspect(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WorkerCommand {
    /// Puts a worker on the roster, or records its new incarnation.
    Enrol(WorkerRecord),
    /// Records something about a worker's `--input`, for later attaches.
    Input(InputChange),
    /// Begins a worker's retirement, or with `None`, calls it off.
    SetRetiring(WorkerId, Option<DataLoss>),
    /// Takes a worker off the roster, and off every table.
    Retire(WorkerId),
    /// A worker was lost while it was reading these.
    Suspect(Vec<Suspect>),
    /// A worker has read all of this without harm.
    ClearSuspect(Suspect),
    /// As `Retire`, for an ephemeral worker that is gone. If it returns, it enrols as a new one.
    Forget(WorkerId),
    /// A worker has been told to stop, and has begun to drain.
    Stopped(WorkerId),
}

impl Subject for WorkerCommand {
    fn witnessing(&self) -> Witnessing {
        match self {
            Self::SetRetiring(..) | Self::Retire(_) => Witnessing::Needed,
            Self::Forget(_) | Self::Stopped(_) => Witnessing::NotNeeded,
            Self::Enrol(_) | Self::Input(_) | Self::Suspect(_) | Self::ClearSuspect(_) => {
                Witnessing::NotNeeded
            }
        }
    }
}

impl Catalog {
    pub(crate) fn apply_to_workers(&mut self, command: WorkerCommand) {
        use WorkerCommand::*;
        match command {
            Enrol(member) => self.enrol(member),
            Input(change) => self.inputs.apply(change),
            SetRetiring(worker, losses) => self.roster.set_retiring(worker, losses),
            Retire(worker) => {
                self.roster.remove(worker);
                self.forget_files_of(worker);
            }
            Forget(worker) => {
                self.roster.forget(worker);
                self.forget_files_of(worker);
            }
            Stopped(worker) => self.roster.note_stop(worker),
            Suspect(suspects) => {
                self.suspects.extend(suspects);
                self.suspects.drain(..self.suspects.len().saturating_sub(SUSPECTS_MAX));
            }
            ClearSuspect(suspect) => self.suspects.retain(|&other| other != suspect),
        }
    }

    fn forget_files_of(&mut self, worker: WorkerId) {
        self.inputs.forget(worker);
        self.tables.remove_holder(worker);
    }

    fn enrol(&mut self, member: WorkerRecord) {
        let worker = self.roster.id_for(&member.address);
        let earlier = self.roster.get(worker).map(|it| it.incarnation.place());
        if self.witnesses.contains(&worker) && earlier != Some(member.incarnation.place()) {
            self.moves.note(worker);
        }
        self.roster.enrol(member);
    }
}
