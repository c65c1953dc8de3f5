//! The rebuilding of the catalog from what the workers keep.

use lazyjoin_model::{Fact, JobId, KeyInfo, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Subject, Witnessing};
use crate::lineage::recovered_summary;
use crate::unconfirmed::Unconfirmed;
use crate::{Catalog, Job, Past, Version};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecoveryCommand {
    /// The quorum began this epoch on empty or old disks, so commands that were confirmed to clients
    /// may be missing.
    RequireRecovery { epoch: u64 },
    /// Workers have a record of these facts, or a recovery has just decided them.
    Recall(Vec<Fact>),
    /// Workers have a record that these versions were dropped or replaced. It deletes no data.
    Withdraw(Vec<JobId>),
    /// Publishes a version that was committed before, unless the catalog knows what became of it. A job
    /// that is [carried over](crate::Past) has several manifests, and a whole one replaces one that lacks files.
    Restore { version: Box<Version>, job: Option<Box<Job>> },
    /// Ends a recovery.
    Recovered { is_complete: bool },
    /// The table of this job contains its commit, which the catalog has forgotten or never seen.
    Recognize(Box<Job>),
}

impl Subject for RecoveryCommand {
    fn witnessing(&self) -> Witnessing {
        match self {
            Self::Restore { .. } => Witnessing::Commit,
            Self::RequireRecovery { .. }
            | Self::Recall(_)
            | Self::Withdraw(_)
            | Self::Recovered { .. } => Witnessing::Needed,
            Self::Recognize(_) => Witnessing::NotNeeded,
        }
    }

    fn may_be_large(&self) -> bool {
        matches!(self, Self::Restore { .. } | Self::Recall(_) | Self::Recognize(_))
    }

    fn publishes(&self) -> Option<JobId> {
        if let Self::Restore { version, .. } = self { Some(version.table.job) } else { None }
    }
}

impl Catalog {
    pub(crate) fn apply_to_recovery(&mut self, command: RecoveryCommand) {
        use RecoveryCommand::*;
        if matches!(command, RequireRecovery { .. } | Withdraw(_) | Restore { .. }) {
            // These change names in ways that a read cannot undo.
            self.unconfirmed = Unconfirmed::unknown();
        }
        match command {
            RequireRecovery { epoch } => self.require_recovery(epoch),
            Recall(facts) => facts.into_iter().for_each(|fact| self.recall(fact)),
            Withdraw(versions) => self.withdraw(versions),
            Restore { version, job } => self.restore(*version, job.map(|it| *it)),
            Recovered { is_complete } => self.recovery.finish(is_complete),
            Recognize(job) => self.recognize(*job),
        }
    }

    fn recognize(&mut self, job: Job) {
        if let Some(version) = self.tables.named(&job.request.into) {
            let summary = recovered_summary(job.id, version);
            self.jobs.recognize(job, summary);
        }
    }

    /// Forgets all that an old catalog cannot be trusted on. A job that is running here may have
    /// committed since, and failing it would delete its table. One that is bound to publish in
    /// object storage stays, since the Delta log says how it ended.
    fn require_recovery(&mut self, epoch: u64) {
        self.recovery.require(epoch);
        self.jobs.forget_unless_publishing();
        self.tables.forget_tombstones();
        self.tables.cut_all();
        self.orphans.clear();
        self.roster.forget_retirements();
    }

    fn recall(&mut self, fact: Fact) {
        match fact {
            // `RecoveryCommand::Withdraw` brings those that matter.
            Fact::Dropped(_) | Fact::MaybeDropped(_) => {}
            Fact::Renamed(version) => {
                self.unconfirmed = Unconfirmed::unknown();
                self.tables.set_aside(version);
                self.recovery.note_ruling(fact, self.sequence);
            }
            Fact::Kept(_) | Fact::Inherited(_) | Fact::Gap(_) | Fact::Disproved(_) => {
                self.recovery.note_ruling(fact, self.sequence)
            }
            Fact::Ended(ending) => self.recovery.note_ending(ending, self.sequence),
            Fact::Spent(name) | Fact::SpentGenerated(name) => {
                self.jobs.forgotten.add_committed(name)
            }
            Fact::Failed { name, is_for_store, .. } => {
                self.jobs.forgotten.add_failed(name, is_for_store)
            }
            Fact::Revoked { id, role, expires_at } => {
                let key = KeyInfo { id, role, name: "unknown".into(), expires_at };
                self.keys.register(key, Timestamp::default());
                self.keys.revoke(id);
                self.recovery.note_revocation(self.sequence);
            }
        }
    }

    /// Takes away the names of versions that workers know to have been dropped or replaced.
    fn withdraw(&mut self, versions: Vec<JobId>) {
        // Their records do not say who dropped them.
        self.drops.forget_until(self.sequence);
        for version in versions {
            self.tables.withdraw(version, self.jobs.is_reading(version));
            if self.recovery.dropped().all(|known| known != version) {
                self.note_drop(version, None);
            }
        }
    }

    fn restore(&mut self, version: Version, job: Option<Job>) {
        let id = version.table.job;
        let has_rivals = job.as_ref().is_some_and(|it| it.past != Past::Known);
        if has_rivals {
            self.jobs.note_rival_manifests(id);
        }
        if self.jobs.is_reading(id) {
            return;
        }
        if self.known_versions().any(|settled| settled == id) {
            if has_rivals {
                self.tables.mend(&version);
            }
            return;
        }
        if let Some(job) = job {
            self.jobs.restore_committed(job, recovered_summary(id, &version));
        }
        // Some of them may have had no manifest, and no record yet that their names are spent.
        let applied = version.lineage.iter().flat_map(|it| &it.applied);
        for earlier in applied.filter(|it| it.job != id) {
            self.jobs.forgotten.add_committed(earlier.name);
        }
        self.tables.restore(version);
    }
}
