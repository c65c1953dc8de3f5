//! Keeps the managed copies of the files that an attach has taken out of a replicated table.
//!
//! They stay where they are, under the version that was replaced. That is cut down to them, and becomes a table of
//! its own, which is repaired, recovered and dropped like any other.
//!
//! ```text
//! named --replaced--> leaving --the replacement is confirmed--> set apart --nothing reads it--> cut, and named again
//! ```
//!
//! Its manifest lists the whole version until it is set apart, since the replacement may yet be lost.

use std::borrow::Cow;

use lazyjoin_model::{Fact, JobId, TableFile, Timestamp, WorkerId, fallback_name};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Tables, Version};

/// The files that a commit takes out of the version that it replaces.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leaving {
    /// Their positions in that version, in order.
    pub files: Vec<u32>,
    pub kept_until: Timestamp,
}

/// A replaced version that is still whole.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Uncut {
    leaving: Leaving,
    /// The sequence of its replacement, until it is set apart.
    unconfirmed_at: Option<u64>,
}

impl Version {
    /// When it is to be dropped, if it has the files that have left another table.
    pub fn kept_until(&self) -> Option<Timestamp> {
        self.replicas.as_ref()?.kept_until
    }

    /// Whether it has the files that have left the table of this name.
    fn has_left(&self, table: &str) -> bool {
        self.kept_until().is_some() && self.name == fallback_name(table, self.table.job)
    }

    fn cut_to(&self, leaving: &Leaving) -> Version {
        let mut cut = self.clone();
        cut.replicas.iter_mut().for_each(|it| it.cut(&mut cut.table, leaving));
        cut
    }
}

impl Tables {
    /// The replaced versions that are to be set apart, now that the log is confirmed up to this sequence.
    pub fn due_to_be_set_apart(&self, confirmed: u64) -> impl Iterator<Item = JobId> {
        let is_due = move |it: &Uncut| it.unconfirmed_at.is_some_and(|at| at <= confirmed);
        self.uncut.iter().filter(move |it| is_due(it.1)).map(|it| *it.0)
    }

    pub fn is_set_apart(&self, version: &Version) -> bool {
        let uncut = self.uncut.get(&version.table.job);
        uncut.map_or(version.kept_until().is_some(), |it| it.unconfirmed_at.is_none())
    }

    /// The holders that a repair, a trim or a retirement may count on. The user's copy of a file that is leaving
    /// still serves readers, but the cut forgets it.
    pub fn lasting_holders<'a>(&self, version: &'a Version, file: &'a TableFile) -> &'a [WorkerId] {
        let uncut = self.uncut.get(&version.table.job).zip(version.replicas.as_ref());
        let leaving = uncut
            .map(|(uncut, replicas)| (&uncut.leaving.files, replicas.of(file)))
            .filter(|(files, replica)| files.binary_search(&replica.position).is_ok());
        leaving.map_or(&file.holders, |(_, replica)| &replica.stores)
    }

    /// The version as a recovery is to find it.
    pub fn as_recorded<'a>(&self, version: &'a Version) -> Cow<'a, Version> {
        let job = version.table.job;
        let Some(Uncut { leaving, unconfirmed_at: None }) = self.uncut.get(&job) else {
            return Cow::Borrowed(version);
        };
        Cow::Owned(Version { name: fallback_name(&version.name, job), ..version.cut_to(leaving) })
    }

    /// The versions that are kept for the files that have left this table.
    pub(crate) fn left_from<'a>(&'a self, table: &'a str) -> impl Iterator<Item = &'a Version> {
        self.versions().filter(move |it| match self.uncut.contains_key(&it.table.job) {
            true => it.name == table,
            false => it.has_left(table) && self.name_of(it.table.job).is_some(),
        })
    }

    /// A join or a lease knows the files of a version by their positions, so the cut waits for them.
    pub(crate) fn cut_unread(&mut self, is_read: impl Fn(JobId) -> bool) {
        let is_free = |job| !is_read(job) && !self.leases().contains_key(&job);
        let due = self.uncut.iter().filter(|it| it.1.unconfirmed_at.is_none() && is_free(*it.0));
        for job in Vec::from_iter(due.map(|it| *it.0)) {
            self.cut(job);
        }
    }

    /// A catalog that needs recovery is compared with the disks only by its named versions.
    pub(crate) fn cut_all(&mut self) {
        Vec::from_iter(self.uncut.keys().copied()).into_iter().for_each(|job| self.cut(job));
    }

    fn cut(&mut self, job: JobId) {
        let Uncut { leaving, .. } = self.uncut.remove(&job).expect("it has yet to be cut");
        let cut = self.version(job).expect("it gets no tombstone").cut_to(&leaving);
        self.add_under_fallback_name(cut);
    }
}

impl Catalog {
    /// Call this in the place of [`Catalog::note_drop`], for a version that has just been replaced.
    pub(crate) fn note_leaving(&mut self, version: JobId, leaving: Leaving) {
        self.tables.uncut.insert(version, Uncut { leaving, unconfirmed_at: Some(self.sequence) });
        self.recovery.note_ruling(Fact::Renamed(version), self.sequence);
    }

    pub(crate) fn set_apart(&mut self, version: JobId) {
        let Some(uncut) = self.tables.uncut.get_mut(&version) else { return };
        uncut.unconfirmed_at = None;
        self.tables.want_manifest(version);
        self.tombstone_unused();
    }

    /// Drops the files that have left a table, up to those of the version that a request has dropped. If that has
    /// been replaced since, the later ones have left a table that began after the drop.
    pub(crate) fn drop_left_files(&mut self, table: &str, dropped: JobId, token: u64) {
        let last = self.tables.version(dropped).map(|it| it.order);
        let has_ended = self.tables.named(table).is_none();
        let left = self.tables.left_from(table).filter(|it| has_ended || Some(it.order) <= last);
        for (job, name) in Vec::from_iter(left.map(|it| (it.table.job, it.name.clone()))) {
            self.drops.note(job, token, self.sequence);
            if self.tables.uncut.remove(&job).is_none() {
                self.note_change(&name, None);
                self.tables.remove_name(&name, job);
            }
            self.tables.end_leases(|it| it.table.job == job);
            self.note_drop(job, None);
        }
    }
}
