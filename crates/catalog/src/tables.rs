//! Published tables, and the tombstones that allow stored data to be deleted.

use std::collections::{BTreeMap, VecDeque};

use lazyjoin_ledger::Rejection;
use lazyjoin_model::{JobId, Location, Redundancy, Roster, SegmentId, Table, TableFile, WorkerId};
use serde::{Deserialize, Serialize};

/// A worker that was away for more jobs than this keeps its garbage, which is the safe way to err.
const TOMBSTONES_MAX: usize = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tables {
    names: BTreeMap<String, JobId>,
    versions: BTreeMap<JobId, Version>,
    /// The stored versions whose manifests may not be beside their data yet, oldest first.
    unkept: Vec<JobId>,
    /// Oldest first.
    tombstones: VecDeque<JobId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    /// Its files are in the order of their locations.
    pub table: Table,
    /// Absent for attached files, whose copies are the user's own.
    pub redundancy: Option<Redundancy>,
}

impl Version {
    pub(crate) fn new(
        mut table: Table,
        redundancy: Redundancy,
        roster: &Roster,
    ) -> Result<Version, Rejection> {
        table.files.sort_by(|a, b| a.location.cmp(&b.location));
        for file in &mut table.files {
            file.holders.retain(|&holder| roster.get(holder).is_some());
        }
        let mut version = Version { table, redundancy: None };
        for file in &version.table.files {
            if let Location::Store(segment) = file.location {
                if !roster.spreads(redundancy, file.holders.iter().copied()) {
                    return Err(Rejection::TooFewCopies(segment));
                }
                version.redundancy = Some(redundancy);
            }
        }
        Ok(version)
    }

    /// Whether its files are in the workers' own stores.
    pub fn is_stored(&self) -> bool {
        self.redundancy.is_some()
    }

    pub fn stored(&self, segment: SegmentId) -> Option<&TableFile> {
        Some(&self.table.files[self.position(segment)?])
    }

    fn position(&self, segment: SegmentId) -> Option<usize> {
        self.table.files.binary_search_by(|file| file.location.cmp(&Location::Store(segment))).ok()
    }
}

impl Tables {
    pub fn named(&self, name: &str) -> Option<&Version> {
        self.version(*self.names.get(name)?)
    }

    pub fn all_named(&self) -> impl Iterator<Item = (&str, &Version)> {
        self.names.iter().map(|(name, job)| (name.as_str(), &self.versions[job]))
    }

    /// A version that was replaced or dropped has none.
    pub fn name_of(&self, version: JobId) -> Option<&str> {
        self.names.iter().find(|&(_, &job)| job == version).map(|(name, _)| name.as_str())
    }

    pub fn version(&self, job: JobId) -> Option<&Version> {
        self.versions.get(&job)
    }

    pub fn versions(&self) -> impl Iterator<Item = &Version> {
        self.versions.values()
    }

    /// The jobs whose stored data may be deleted, oldest first.
    pub fn tombstones(&self) -> impl DoubleEndedIterator<Item = JobId> {
        self.tombstones.iter().copied()
    }

    pub fn unkept(&self) -> &[JobId] {
        &self.unkept
    }

    pub(crate) fn note_kept(&mut self, version: JobId) {
        self.unkept.retain(|&job| job != version);
    }

    pub(crate) fn publish(&mut self, name: String, version: Version) {
        self.unkept.extend(version.is_stored().then_some(version.table.job));
        self.names.insert(name, version.table.job);
        self.versions.insert(version.table.job, version);
    }

    pub(crate) fn unname(&mut self, name: &str, version: JobId) {
        if self.names.get(name) == Some(&version) {
            self.names.remove(name);
        }
    }

    pub(crate) fn bury(&mut self, job: JobId) {
        if self.tombstones.len() == TOMBSTONES_MAX {
            self.tombstones.pop_front();
        }
        self.tombstones.push_back(job);
    }

    pub(crate) fn bury_unnamed(&mut self, is_read: impl Fn(JobId) -> bool) {
        let mut unused: Vec<_> = self.versions.keys().copied().collect();
        let mut named: Vec<_> = self.names.values().copied().collect();
        named.sort_unstable();
        unused.retain(|&job| named.binary_search(&job).is_err() && !is_read(job));
        for job in unused {
            self.versions.remove(&job);
            self.bury(job);
        }
    }

    pub(crate) fn remove_holder(&mut self, worker: WorkerId) {
        for file in self.versions.values_mut().flat_map(|version| &mut version.table.files) {
            file.holders.retain(|&holder| holder != worker);
        }
    }

    pub(crate) fn set_holder(&mut self, segment: SegmentId, worker: WorkerId, holds: bool) {
        let Some(version) = self.versions.get_mut(&segment.job) else { return };
        let Some(at) = version.position(segment) else { return };
        let holders = &mut version.table.files[at].holders;
        holders.retain(|&holder| holder != worker);
        holders.extend(holds.then_some(worker));
    }
}
