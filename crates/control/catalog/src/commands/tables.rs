//! Published tables: their manifests, their copies and their deletion.

use std::time::Duration;

use lazyjoin_ledger::Rejection;
use lazyjoin_model::{Ending, JobId, Landmark, SegmentId, WorkerId, WriteMark};
use serde::{Deserialize, Serialize};

use super::{Subject, Witnessing};
use crate::{Catalog, Denial, is_recoverable};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TableCommand {
    /// The keepers of this table have stored its manifest, or have failed to and will be replaced.
    ManifestStored(JobId),
    /// Drops a table, but only if the name refers to this version, or to one that continues it. The first
    /// token to come for a version is [remembered](crate::Drops).
    Drop {
        table: String,
        version: JobId,
        token: u64,
        /// Whether it leaves an [`Ending`]. A temporary table needs none.
        #[serde(default)]
        ends_name: bool,
    },
    /// Enough workers have witnessed the drops up to this sequence. They take effect ahead of earlier
    /// commits, whose manifests wait for the room that they make.
    DropsConfirmed(u64),
    /// A majority of the workers has a record of every drop and replacement up to this sequence.
    DropsRecorded(u64),
    /// Notes that a copy of a published segment was made, found or lost.
    SetHolder { segment: SegmentId, worker: WorkerId, holds: bool },
    /// The tombstone of one worker's copy of a published segment. It is denied unless the
    /// `retained` holders, which have just verified their copies, are enough without it.
    Trim { segment: SegmentId, surplus: WorkerId, retained: [WorkerId; 2] },
    /// A worker has a manifest of this job, which has a doubtful tombstone. Its files are kept.
    MayHaveCommitted(JobId),
    /// The operator's word that the files of this job, which belong to no table, may be deleted.
    Discard(JobId),
    /// The worker has read sound copies of these attached files, given by their positions in the version.
    FoundInputs {
        version: JobId,
        worker: WorkerId,
        files: Vec<u32>,
        /// Chosen among the replicated files of which it was no owner until now.
        #[serde(default)]
        landmarks: Vec<Landmark>,
        /// One for each of the files, unless an earlier release has logged this.
        #[serde(default)]
        marks: Vec<WriteMark>,
    },
    /// Keeps a version after its replacement, until [`TableCommand::EndLease`] or a drop of its table.
    Lease { version: JobId, length: Duration },
    /// Nobody has read this replaced version for the length of its lease.
    EndLease(JobId),
    /// The worker's `--input` no longer has these files of a replicated version, given by their positions.
    LostInputs { version: JobId, worker: WorkerId, files: Vec<u32> },
    /// This worker is about to retire, and so can never show that its replicated files were deleted.
    OwnerLeaves(WorkerId),
    /// The replacement of this version is confirmed, so it is on record only for the files that have left its table.
    SetApart(JobId),
}

impl Subject for TableCommand {
    fn witnessing(&self) -> Witnessing {
        match self {
            Self::SetApart(_) => Witnessing::Commit,
            Self::Drop { .. } => Witnessing::Decision,
            Self::Trim { .. } | Self::Discard(_) | Self::EndLease(_) => Witnessing::Needed,
            Self::ManifestStored(_)
            | Self::DropsConfirmed(_)
            | Self::DropsRecorded(_)
            | Self::SetHolder { .. }
            | Self::FoundInputs { .. }
            | Self::LostInputs { .. }
            | Self::OwnerLeaves(_)
            | Self::Lease { .. }
            | Self::MayHaveCommitted(_) => Witnessing::NotNeeded,
        }
    }

    fn publishes(&self) -> Option<JobId> {
        if let Self::SetApart(version) = self { Some(*version) } else { None }
    }

    fn can_wait(&self) -> bool {
        matches!(self, Self::SetHolder { .. } | Self::ManifestStored(_) | Self::DropsRecorded(_))
    }
}

impl Catalog {
    pub(crate) fn apply_to_tables(&mut self, command: TableCommand) -> Result<(), Denial> {
        use TableCommand::*;
        match command {
            ManifestStored(job) => self.tables.note_manifest_stored(job),
            Drop { table, version, token, ends_name } => {
                self.drop_table(&table, version, token, ends_name)
            }
            DropsConfirmed(sequence) => {
                self.drops.confirm_until(sequence);
                self.unconfirmed.remove_versions(|it| self.drops.is_confirmed_early(it));
            }
            DropsRecorded(sequence) => self.recovery.note_drops_recorded(sequence),
            SetHolder { segment, worker, holds } => self.set_holder(segment, worker, holds),
            Trim { segment, surplus, retained } => self.trim(segment, surplus, retained)?,
            MayHaveCommitted(job) => self.tables.forget_doubtful(job),
            Discard(job) => self.discard(job),
            FoundInputs { version, worker, files, landmarks, marks } => {
                if self.roster.get(worker).is_some() {
                    self.tables.add_holder(version, &files, worker, landmarks, &marks);
                }
            }
            LostInputs { version, worker, files } => {
                self.tables.remove_inputs(version, &files, worker)
            }
            OwnerLeaves(worker) => self.tables.note_owner_leaves(worker),
            SetApart(version) => self.set_apart(version),
            Lease { version, length } => self.tables.lease(version, length),
            EndLease(version) => {
                self.tables.end_leases(|it| it.table.job == version);
                self.tombstone_unused();
            }
        }
        Ok(())
    }

    fn drop_table(&mut self, name: &str, version: JobId, token: u64, ends_name: bool) {
        // Readers may be shown any of them until the drop is confirmed, and none afterwards.
        let versions = self.recovery.succession(version);
        versions.iter().for_each(|&it| self.drops.note(it, token, self.sequence));
        let last = versions[versions.len() - 1];
        self.note_change(name, None);
        let had_name = self.tables.remove_name(name, last);
        if had_name && is_recoverable(name) {
            self.note_drop(last, None);
            if let Some(dropped) = self.tables.version(last).filter(|_| ends_name) {
                let (table, at) = (Ending::hash_of(name), (self.epoch, self.sequence));
                let ending = Ending { table, since_epoch: dropped.order.epoch, at };
                self.recovery.note_ending(ending, self.sequence);
            }
        }
        self.drop_left_files(name, last, token);
        self.tables
            .end_leases(|it| versions.contains(&it.table.job) || had_name && it.name == name);
        self.tombstone_unused();
    }

    /// Only a job that is on record as dropped is sure to be garbage. Any other may be a table that
    /// this catalog has lost, so its tombstone is doubtful.
    fn discard(&mut self, job: JobId) {
        let is_in_use = self.tables.version(job).is_some() || self.jobs.running(job).is_some();
        let is_buried = self.tables.tombstones().any(|it| it == job);
        let is_dropped = self.recovery.dropped().any(|it| it == job);
        if is_in_use || is_buried || self.jobs.is_reading(job) || self.needs_recovery() {
            return;
        }
        match is_dropped {
            true => self.tables.add_tombstone(job),
            false => self.tables.add_doubtful_tombstone(job),
        }
    }

    fn set_holder(&mut self, segment: SegmentId, worker: WorkerId, holds: bool) {
        if self.roster.get(worker).is_some() {
            self.tables.set_holder(segment, worker, holds);
        }
    }

    fn trim(
        &mut self,
        segment: SegmentId,
        surplus: WorkerId,
        retained: [WorkerId; 2],
    ) -> Result<(), Rejection> {
        if !self.are_enough_holders(segment, retained) || retained.contains(&surplus) {
            return Err(Rejection::TooFewCopies(segment));
        }
        self.set_holder(segment, surplus, false);
        Ok(())
    }
}
