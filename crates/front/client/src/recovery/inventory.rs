//! The merged listings of the workers' stores. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_manifest::Manifest;
use lazyjoin_model::{Address, Fact, FileStats, JobId, RecoveryState, SegmentId, Site};
use lazyjoin_protocol::recovery::RecoveryStatus;
use lazyjoin_protocol::session::StoredCopy;

/// The listing of one worker's store.
pub(super) struct Store {
    pub segments: Vec<StoredCopy>,
    pub facts: Vec<Fact>,
    /// Each manifest, or why it cannot be read.
    pub manifests: Vec<(JobId, Result<Manifest, String>)>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StoredFile {
    pub segment: SegmentId,
    pub bytes: u64,
    checksum: u64,
}

#[derive(Default)]
pub(super) struct Inventory {
    /// The workers that have been inspected.
    present: BTreeSet<Address>,
    /// The workers that could not be looked at, and why.
    pub absent: BTreeMap<Address, String>,
    /// The holders of each stored file. Copies of different length or checksum count as different
    /// files.
    pub holders: BTreeMap<StoredFile, Vec<Address>>,
    pub manifests: BTreeMap<JobId, Manifest>,
    /// For each version with a manifest that cannot be decoded, the reasons.
    pub unreadable: BTreeMap<JobId, Vec<String>>,
    pub dropped: BTreeSet<JobId>,
    /// The subset of `dropped` for which a manifest without a table name records the drop.
    pub dropped_by_manifest: BTreeSet<JobId>,
    /// The spent job names and the revoked keys.
    pub other_facts: BTreeSet<Fact>,
}

impl Inventory {
    pub fn add(&mut self, worker: Address, store: Result<Store, String>) {
        let Store { segments, facts, manifests } = match store {
            Ok(store) => store,
            Err(reason) => return drop(self.absent.insert(worker, reason)),
        };
        for StoredCopy { segment, bytes, checksum } in segments {
            let file = StoredFile { segment, bytes, checksum: checksum.0 };
            self.holders.entry(file).or_default().push(worker.clone());
        }
        for fact in facts {
            match fact {
                Fact::Dropped(job) => self.dropped.insert(job),
                _ => self.other_facts.insert(fact),
            };
        }
        for (job, manifest) in manifests {
            match manifest {
                Err(reason) => self.unreadable.entry(job).or_default().push(reason),
                Ok(Manifest { name: None, .. }) => {
                    self.dropped.insert(job);
                    self.dropped_by_manifest.insert(job);
                }
                Ok(manifest)
                    if self.manifests.get(&job).is_none_or(|it| is_later(&manifest, it)) =>
                {
                    self.manifests.insert(job, manifest);
                }
                Ok(_) => {}
            }
        }
        self.absent.remove(&worker);
        self.present.insert(worker);
    }

    /// Stops counting `worker` as a holder of the files in `lacking`. If the check itself failed,
    /// the worker counts as absent and as holding nothing.
    pub fn remove_bad_copies(&mut self, worker: Address, lacking: Result<Vec<SegmentId>, String>) {
        let lacking = lacking.map(BTreeSet::from_iter);
        if lacking.as_ref().is_ok_and(BTreeSet::is_empty) {
            return;
        }
        for (StoredFile { segment, .. }, holders) in &mut self.holders {
            if lacking.as_ref().ok().is_none_or(|lacking| lacking.contains(segment)) {
                holders.retain(|holder| *holder != worker);
            }
        }
        if let Err(reason) = lacking {
            self.present.remove(&worker);
            self.absent.insert(worker, reason);
        }
    }

    pub fn present(&self) -> impl Iterator<Item = &Address> {
        self.present.iter()
    }

    pub fn has_tried(&self, worker: &Address) -> bool {
        self.absent.contains_key(worker)
    }

    /// The workers that are known of, and have not answered.
    pub fn awaited(&self, status: &RecoveryStatus) -> BTreeSet<Address> {
        let known = status.workers.iter().map(|(worker, _)| worker);
        let named = self.workers_in_manifest(status).map(|(worker, _)| worker);
        known.chain(named).filter(|worker| !self.present.contains(worker)).cloned().collect()
    }

    /// The workers that the newest manifest lists. Empty unless the catalog's own list may be
    /// stale.
    pub fn workers_in_manifest(
        &self,
        status: &RecoveryStatus,
    ) -> impl Iterator<Item = &(Address, Site)> {
        let newest = self.manifests.values().max_by_key(|it| it.rank_in(status.cluster));
        let wanted = newest.filter(|_| status.state == RecoveryState::Required);
        wanted.into_iter().flat_map(|manifest| manifest.workers.iter().flatten())
    }

    /// Whether the full list of workers is known. If the catalog is lost and no manifest was found,
    /// there may be workers that have not connected.
    pub fn knows_roster(&self, status: &RecoveryStatus) -> bool {
        status.state != RecoveryState::Required || !self.manifests.is_empty()
    }

    /// The manifests of the versions that nobody knows to have been dropped or replaced.
    pub fn live_manifests(&self, status: &RecoveryStatus) -> Vec<&Manifest> {
        let mut gone = BTreeSet::from_iter(&status.settled);
        status.tables.iter().for_each(|(_, version)| _ = gone.remove(version));
        let stands = |job: &JobId| !gone.contains(job) && !self.dropped.contains(job);
        self.manifests.iter().filter(|(job, _)| stands(job)).map(|(_, it)| it).collect()
    }

    pub fn holders_of(&self, segment: SegmentId, stats: &FileStats) -> &[Address] {
        let file = StoredFile { segment, bytes: stats.bytes, checksum: stats.checksum.0 };
        self.holders.get(&file).map_or(&[], Vec::as_slice)
    }

    /// Each worker's copies of the files of the live versions.
    pub fn copies(
        &self,
        status: &RecoveryStatus,
    ) -> BTreeMap<Address, Vec<(SegmentId, FileStats)>> {
        let mut copies: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for file in self.live_manifests(status).iter().flat_map(|it| &it.table.files) {
            let Some(segment) = file.location.segment() else { continue };
            for holder in self.holders_of(segment, &file.stats) {
                copies.entry(holder.clone()).or_default().push((segment, file.stats));
            }
        }
        copies
    }
}

/// Orders two manifests of one job. If a recovery renamed the table, the new name sorts later.
fn is_later(one: &Manifest, other: &Manifest) -> bool {
    (one.order, &one.name) > (other.order, &other.name)
}
