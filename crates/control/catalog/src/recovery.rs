//! What the catalog remembers so that it can be rebuilt from the workers, and how far that has
//! come.
//!
//! ```text
//! NotNeeded --RequireRecovery--> Required --Recovered--> NotNeeded, or Partial
//!                                (Recall, Withdraw, Restore)
//! ```
//!
//! A catalog that requires recovery is empty or old, so it forgets its running jobs and its
//! tombstones. None of these commands makes a tombstone or overwrites a table.

use std::collections::VecDeque;

use lazyjoin_model::{Ending, Fact, Gap, JobId, NameHash, RecoveryState, Url};
use serde::{Deserialize, Serialize};

use crate::jobs::ENDED_MAX;

/// As many as there are tombstones.
const DROPPED_MAX: usize = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recovery {
    state: RecoveryState,
    /// The quorum's epoch in which recovery was last required, or else 0. A new epoch begins whenever
    /// the quorum is formed again.
    epoch: u64,
    /// The versions that were dropped or replaced, oldest first. A recovery must not bring them
    /// back. A refresh that wrote no version counts too, since no manifest tells that it has run.
    dropped: VecDeque<Dropped>,
    /// A majority of the workers has a record of the drops, failures and revocations up to this sequence.
    drops_recorded: u64,
    /// The sequence of the latest revocation.
    revoked_at: u64,
    /// Each [`Fact::Renamed`], [`Fact::Kept`], [`Fact::Inherited`], [`Fact::Gap`] and [`Fact::Disproved`] with its
    /// sequence, oldest first. Workers record them as they do drops.
    #[serde(default)]
    rulings: VecDeque<(u64, Fact)>,
    /// Each [`Fact::Failed`] with its sequence, oldest first.
    #[serde(default)]
    failures: VecDeque<(u64, Fact)>,
    /// Each with the sequence at which it was noted, in that order. No two have one subject.
    #[serde(default)]
    endings: Vec<(u64, Ending)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Dropped {
    sequence: u64,
    version: JobId,
    /// Of the job that made it, if that is known.
    name: Option<NameHash>,
    /// The version that [continues](lazyjoin_model::Lineage) it.
    #[serde(default)]
    successor: Option<JobId>,
}

impl Dropped {
    fn facts(&self) -> impl Iterator<Item = Fact> + use<> {
        [Fact::Dropped(self.version)].into_iter().chain(self.name.map(Fact::Spent))
    }
}

impl Recovery {
    pub fn state(&self) -> RecoveryState {
        self.state
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn dropped(&self) -> impl Iterator<Item = JobId> {
        self.dropped.iter().map(|it| it.version)
    }

    /// The sequence at which the version was dropped or replaced, if that is remembered.
    pub(crate) fn dropped_at(&self, version: JobId) -> Option<u64> {
        self.dropped.iter().rev().find(|it| it.version == version).map(|it| it.sequence)
    }

    /// Each of those versions with that sequence.
    pub(crate) fn ends(&self) -> impl Iterator<Item = (JobId, u64)> {
        self.dropped.iter().map(|it| (it.version, it.sequence))
    }

    /// This version, and then each that has continued it, as far as that is remembered.
    pub fn succession(&self, version: JobId) -> Vec<JobId> {
        let mut versions = vec![version];
        // One that a recovery has brought back has ended twice, and only its last end counts.
        let first = self.dropped.iter().rposition(|it| it.version == version);
        for it in self.dropped.iter().skip(first.unwrap_or(usize::MAX)) {
            versions.extend(it.successor.filter(|_| versions.last() == Some(&it.version)));
        }
        versions
    }

    /// The versions of whose ends workers may have no record yet.
    pub(crate) fn unrecorded_versions(&self) -> impl Iterator<Item = JobId> {
        let recent = self.dropped.iter().rev().take_while(|it| it.sequence > self.drops_recorded);
        recent.map(|it| it.version)
    }

    /// The versions that a recovery has decided to give their fallback names.
    pub fn renamed(&self) -> impl Iterator<Item = JobId> {
        self.rulings
            .iter()
            .filter_map(|it| if let Fact::Renamed(job) = it.1 { Some(job) } else { None })
    }

    /// Those that no worker has disproved, oldest first.
    pub fn open_gaps(&self) -> impl Iterator<Item = Gap> {
        Gap::open_among(self.rulings.iter().map(|it| it.1))
    }

    /// The epochs that have proved to begin from a backup.
    pub fn disproved(&self) -> impl Iterator<Item = u64> {
        let epoch = |it| if let Fact::Disproved(epoch) = it { Some(epoch) } else { None };
        self.rulings.iter().filter_map(move |it| epoch(it.1))
    }

    /// Whether workers may lack the record of a drop after one sequence and up to another.
    pub fn has_unrecorded_drops(&self, after: u64, until: u64) -> bool {
        self.drops_between(after.max(self.drops_recorded), until).next().is_some()
    }

    /// The drops up to `sequence` of which workers may have no record yet.
    pub fn unrecorded_drops(&self, sequence: u64) -> Vec<Fact> {
        self.drops_between(self.drops_recorded, sequence).collect()
    }

    pub(crate) fn unrecorded_drops_of(
        &self,
        sequence: u64,
        is_meant: impl Fn(JobId) -> bool,
    ) -> Vec<Fact> {
        let recent = self.dropped.iter().rev().take_while(|it| it.sequence > self.drops_recorded);
        recent
            .filter(|it| it.sequence <= sequence && is_meant(it.version))
            .flat_map(Dropped::facts)
            .collect()
    }

    /// A majority of the workers has recorded the drops up to this sequence.
    pub fn drops_recorded(&self) -> u64 {
        self.drops_recorded
    }

    /// The rulings, the endings and then the drops after one sequence and up to another, latest first.
    pub(crate) fn drops_between(&self, after: u64, until: u64) -> impl Iterator<Item = Fact> {
        let later = self.dropped.iter().rev().take_while(move |it| it.sequence > after);
        let rulings = self.rulings.iter().rev().take_while(move |it| it.0 > after);
        let rulings = rulings.filter(move |it| it.0 <= until).map(|it| it.1);
        let endings = self.endings.iter().rev().take_while(move |it| it.0 > after);
        let endings = endings.filter(move |it| it.0 <= until).map(|it| Fact::Ended(it.1));
        let drops = later.filter(move |it| it.sequence <= until).flat_map(Dropped::facts);
        rulings.chain(endings).chain(drops)
    }

    /// The failures after one sequence and up to another, latest first.
    pub(crate) fn failures_between(&self, after: u64, until: u64) -> impl Iterator<Item = Fact> {
        let later = self.failures.iter().rev().take_while(move |it| it.0 > after);
        later.filter(move |it| it.0 <= until).map(|it| it.1)
    }

    pub(crate) fn note_failure(&mut self, failure: Fact, sequence: u64) {
        self.failures.push_back((sequence, failure));
        self.failures.drain(..self.failures.len().saturating_sub(ENDED_MAX));
    }

    pub fn has_unrecorded_revocation(&self) -> bool {
        self.revoked_at > self.drops_recorded
    }

    pub(crate) fn revoked_at(&self) -> u64 {
        self.revoked_at
    }

    pub(crate) fn note_revocation(&mut self, sequence: u64) {
        self.revoked_at = sequence;
    }

    pub(crate) fn note_drops_recorded(&mut self, sequence: u64) {
        self.drops_recorded = self.drops_recorded.max(sequence);
    }

    pub(crate) fn note_drop(
        &mut self,
        version: JobId,
        name: Option<NameHash>,
        successor: Option<JobId>,
        sequence: u64,
    ) {
        if self.dropped.len() == DROPPED_MAX {
            self.dropped.pop_front();
        }
        self.dropped.push_back(Dropped { sequence, version, name, successor });
        let void = [Fact::Renamed(version), Fact::Kept(version), Fact::Inherited(version)];
        self.rulings.retain(|it| !void.contains(&it.1));
    }

    pub(crate) fn note_ruling(&mut self, ruling: Fact, sequence: u64) {
        if self.rulings.iter().all(|it| it.1 != ruling) {
            self.rulings.push_back((sequence, ruling));
            self.rulings.drain(..self.rulings.len().saturating_sub(DROPPED_MAX));
        }
    }

    pub(crate) fn note_ending(&mut self, ending: Ending, sequence: u64) {
        let endings = &mut self.endings;
        let replaced = match endings.iter().rposition(|it| it.1.subject() == ending.subject()) {
            Some(known) if endings[known].1.at >= ending.at => return,
            None if endings.len() == DROPPED_MAX => {
                (0..DROPPED_MAX).min_by_key(|&it| endings[it].1.at)
            }
            known => known,
        };
        replaced.inspect(|&at| _ = endings.remove(at));
        endings.push((sequence, ending));
    }

    pub(crate) fn require(&mut self, epoch: u64) {
        (self.state, self.epoch) = (RecoveryState::Required, epoch);
    }

    pub(crate) fn finish(&mut self, is_complete: bool) {
        self.state = if is_complete { RecoveryState::NotNeeded } else { RecoveryState::Partial };
    }
}

/// Whether a table's manifest is kept on workers. A join's own listing of a folder in object
/// storage is a table only for a moment, and is not worth keeping.
pub fn is_recoverable(table: &str) -> bool {
    !Url::is_meant_by(table)
}
