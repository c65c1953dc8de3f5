//! Terms, epochs and coordinators, and the workers that witness the log.

use lazyjoin_model::{
    Address, ClusterId, JobId, Membership, WitnessSets, WitnessedPosition, WorkerId,
};
use serde::{Deserialize, Serialize};

use super::{Subject, Witnessing};
use crate::unconfirmed::Unconfirmed;
use crate::{Catalog, Mark};

/// More than a cluster has workers.
const STRAYS_MAX: usize = 4096;
/// The version of the protocol from which an `--input` with nothing but empty folders counts as empty, and a
/// retirement logs that [an owner leaves](super::TableCommand::OwnerLeaves).
const STRICTER_ATTACHES_SINCE: u16 = 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum QuorumCommand {
    /// Opens a term. Witnessing it covers whatever earlier leaders left unwitnessed.
    Lead,
    /// The quorum has been formed again, and may have gone back. See [`Past`](crate::Past).
    BeginEpoch(u64),
    /// The leader is about to transfer the lead to a coordinator that more workers can reach. Each
    /// running job allows only a few of these.
    HandOver,
    /// Records the set of coordinators, unless a newer one is on record.
    ChangeMembership(Membership),
    /// Begins or ends a change of the witnesses.
    SetWitnesses(WitnessSets<WorkerId>),
    /// Enough workers have witnessed the log up to this sequence.
    Witnessed(u64),
    /// The new epoch may lack the entry that failed this job. See [`Job::awaits_client`](crate::Job).
    AwaitClient(JobId),
    /// A client is still waiting for that job, so it goes on under every later leader too.
    Claim(JobId),
    /// This witness may have lost a promise to a standby, so it counts as [moved](lazyjoin_model::Moves).
    DoubtWitness(WorkerId),
    /// The nodes now speak this version of the protocol. See [`Job::is_of_other_release`](crate::Job).
    BeginProtocol(u16),
    /// The job has not got beyond this mark for so long, which the next leader is to know.
    StandStill {
        job: JobId,
        seconds: u64,
        #[serde(default)]
        mark: Mark,
    },
    /// Stored logs have it. It changes nothing.
    Repeat { job: JobId, seconds: u64 },
    /// As [`QuorumCommand::Witnessed`], but too few of those workers had room to record the failures.
    WitnessedWithoutFailures(u64),
    /// This worker was refused, since its disk has this position in another cluster. See [`Catalog::strays`].
    NoteStray(Address, WitnessedPosition),
    /// Records the cluster's id, which outlasts a recovery.
    NameCluster(ClusterId),
}

impl Subject for QuorumCommand {
    fn witnessing(&self) -> Witnessing {
        match self {
            Self::ChangeMembership(_) => Witnessing::Decision,
            Self::Lead | Self::BeginEpoch(_) => Witnessing::Needed,
            // The leader has the beginning of a change witnessed, but no reply depends on that.
            Self::SetWitnesses(_) | Self::DoubtWitness(_) => Witnessing::NotNeeded,
            // If it is lost, the next leader logs it again.
            Self::BeginProtocol(_) | Self::NoteStray(..) | Self::NameCluster(_) => {
                Witnessing::NotNeeded
            }
            Self::HandOver
            | Self::StandStill { .. }
            | Self::Repeat { .. }
            | Self::Witnessed(_)
            | Self::WitnessedWithoutFailures(_)
            | Self::AwaitClient(_)
            | Self::Claim(_) => Witnessing::NotNeeded,
        }
    }
}

impl Catalog {
    pub(crate) fn apply_to_quorum(&mut self, command: QuorumCommand) {
        use QuorumCommand::*;
        match command {
            Lead => self.jobs.count_leader(),
            BeginEpoch(epoch) => {
                // A new epoch may have lost a `Witnessed`.
                self.unconfirmed = Unconfirmed::unknown();
                self.epoch = epoch;
                self.jobs.carry_over();
            }
            BeginProtocol(version) => {
                if (self.protocol_version + 1..=version).contains(&STRICTER_ATTACHES_SINCE) {
                    self.inputs.note_seen_by_names();
                    // A worker that has retired may have been their last owner.
                    if self.roster.retired_count() > 0 {
                        self.tables.doubt_former_owners();
                    }
                }
                self.protocol_version = version;
                self.jobs.note_other_release();
            }
            NameCluster(cluster) => self.cluster = Some(cluster),
            AwaitClient(job) => self.jobs.await_client(job, true),
            Claim(job) => self.jobs.await_client(job, false),
            DoubtWitness(worker) => self.moves.note(worker),
            StandStill { job, seconds, mark } => self.jobs.note_standstill(job, seconds, mark),
            Repeat { .. } => {}
            HandOver => self.jobs.count_handover(),
            ChangeMembership(membership) => {
                if self.membership.as_ref().map_or(0, |last| last.version) < membership.version {
                    self.membership = Some(membership);
                }
            }
            SetWitnesses(witnesses) => {
                self.moves.follow(&witnesses);
                self.witnesses = witnesses;
            }
            Witnessed(sequence) => {
                self.unwitnessed_failures.confirm(sequence);
                self.confirm_decisions(sequence);
            }
            WitnessedWithoutFailures(sequence) => self.confirm_decisions(sequence),
            NoteStray(worker, position) => {
                self.strays.retain(|it| it.0 != worker);
                self.strays.insert(0, (worker, position));
                self.strays.truncate(STRAYS_MAX);
            }
        }
    }

    /// The workers that were refused for having another cluster's disks, latest first. This cluster has
    /// run since each had that position, so it is no sign that the coordinators' disks are the wrong ones.
    pub fn strays(&self) -> &[(Address, WitnessedPosition)] {
        &self.strays
    }

    fn confirm_decisions(&mut self, sequence: u64) {
        self.unconfirmed.confirm(sequence);
        self.unwitnessed_decision.take_if(|decision| *decision <= sequence);
        self.unwitnessed_commit.take_if(|commit| *commit <= sequence);
    }
}
