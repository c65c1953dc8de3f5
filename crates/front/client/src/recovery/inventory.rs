//! The merged listings of the workers' stores. It does no I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_manifest::{KEEPERS, Manifest, default_site};
use lazyjoin_model::{
    Address, ClusterId, Fact, FileStats, JobId, RecoveryState, SegmentId, Site, WitnessedPosition,
    fallback_name, is_fallback_name,
};
use lazyjoin_protocol::recovery::{KnownWorkers, RecoveryStatus};
use lazyjoin_protocol::session::StoredCopy;

use super::endings::{COMPLETE_MAX, Endings, Verdict, committed_at, has_replaced};

/// The listing of one worker's store.
#[derive(Default)]
pub struct Store {
    /// The roster as this worker last heard it.
    pub workers: Vec<Address>,
    /// See [`KnownWorkers::departed`].
    pub departed: Vec<u64>,
    pub position: Option<WitnessedPosition>,
    pub segments: Vec<StoredCopy>,
    pub facts: Vec<Fact>,
    /// Each manifest, or why it cannot be read.
    pub manifests: Vec<(JobId, Result<Manifest, String>)>,
    pub is_blank: bool,
    pub filled_after: Option<u64>,
    pub is_ephemeral: bool,
}

/// Why a worker's store was not listed.
pub enum Unseen {
    OtherCluster(ClusterId),
    Failed(String),
}

impl From<String> for Unseen {
    fn from(reason: String) -> Unseen {
        Unseen::Failed(reason)
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StoredFile {
    pub segment: SegmentId,
    pub bytes: u64,
    checksum: u64,
}

#[derive(Default)]
pub struct Inventory {
    /// The workers that have been inspected.
    present: BTreeSet<Address>,
    /// The workers that any of those has on its list.
    on_record: BTreeSet<Address>,
    /// The hashes of those that any has seen leave.
    departed: BTreeSet<u64>,
    /// What they have witnessed. A quorum that this recovery forms overwrites it.
    positions: Vec<WitnessedPosition>,
    /// The workers that could not be looked at, and why.
    pub absent: BTreeMap<Address, String>,
    /// The holders of each stored file. Copies of different length or checksum count as different
    /// files.
    pub(super) holders: BTreeMap<StoredFile, Vec<Address>>,
    /// Of each job's manifests, the one with the latest order.
    pub manifests: BTreeMap<JobId, Manifest>,
    /// The manifests that name other files than that one. A job can commit twice if its cluster has
    /// gone back to a backup, and their orders then do not tell which commit was the last.
    rivals: BTreeMap<JobId, Vec<Manifest>>,
    /// For each version with a manifest that cannot be decoded, the reasons.
    pub unreadable: BTreeMap<JobId, Vec<String>>,
    /// The stored files of the tables that have no manifest, as the catalog has them.
    pub catalogued_files: BTreeMap<JobId, Vec<(SegmentId, FileStats)>>,
    /// The workers that run on a blank disk, or on one of this other cluster.
    changed_disks: BTreeMap<Address, Option<ClusterId>>,
    /// For each disk that stopped being blank after an open [gap](Fact::Gap), the epoch of that.
    filled_after: BTreeMap<Address, u64>,
    ephemeral: BTreeSet<Address>,
    /// The versions with a record of a drop that is known to be true.
    dropped: BTreeSet<JobId>,
    /// For each version, how many workers have a record of its drop that may be false.
    maybe_dropped: BTreeMap<JobId, usize>,
    /// The subset of `maybe_dropped` for which a manifest without a table name records the drop.
    pub dropped_by_manifest: BTreeSet<JobId>,
    /// The spent job names, the revoked keys, and what earlier recoveries have decided.
    pub other_facts: BTreeSet<Fact>,
    pub(super) endings: Endings,
    /// How many workers have a manifest of each version.
    keepers: BTreeMap<JobId, usize>,
}

impl Inventory {
    pub fn add(&mut self, worker: Address, store: Result<Store, Unseen>) {
        self.changed_disks.remove(&worker);
        let Store {
            workers,
            departed,
            position,
            segments,
            facts,
            manifests,
            is_blank,
            filled_after,
            is_ephemeral,
        } = match store {
            Ok(store) => store,
            Err(Unseen::Failed(reason)) => return drop(self.absent.insert(worker, reason)),
            Err(Unseen::OtherCluster(other)) => {
                self.absent.insert(worker.clone(), format!("{worker} belongs to cluster {other}"));
                self.changed_disks.insert(worker, Some(other));
                return;
            }
        };
        self.filled_after.extend(filled_after.map(|it| (worker.clone(), it)));
        self.ephemeral.extend(is_ephemeral.then(|| worker.clone()));
        self.changed_disks.extend(is_blank.then(|| (worker.clone(), None)));
        let mut maybe_dropped = BTreeSet::new();
        for StoredCopy { segment, bytes, checksum } in segments {
            let file = StoredFile { segment, bytes, checksum: checksum.0 };
            self.holders.entry(file).or_default().push(worker.clone());
        }
        for fact in facts {
            match fact {
                Fact::Dropped(job) => self.dropped.insert(job),
                Fact::MaybeDropped(job) => maybe_dropped.insert(job),
                Fact::Ended(ending) => {
                    self.endings.add(ending);
                    continue;
                }
                _ => self.other_facts.insert(fact),
            };
        }
        for (job, manifest) in manifests {
            match manifest {
                Err(reason) => self.unreadable.entry(job).or_default().push(reason),
                Ok(Manifest { name: None, .. }) => {
                    maybe_dropped.insert(job);
                    self.dropped_by_manifest.insert(job);
                }
                Ok(manifest) => self.add_manifest(job, manifest),
            }
        }
        maybe_dropped.into_iter().for_each(|job| *self.maybe_dropped.entry(job).or_default() += 1);
        self.on_record.extend(workers);
        self.departed.extend(departed);
        self.positions.extend(position);
        self.absent.remove(&worker);
        self.present.insert(worker);
    }

    fn add_manifest(&mut self, job: JobId, mut manifest: Manifest) {
        *self.keepers.entry(job).or_default() += 1;
        let Some(latest) = self.manifests.get_mut(&job) else {
            return drop(self.manifests.insert(job, manifest));
        };
        if rank(&manifest) > rank(latest) {
            std::mem::swap(latest, &mut manifest);
        }
        if latest.kept_until.is_none() && !stored_files(latest).eq(stored_files(&manifest)) {
            self.rivals.entry(job).or_default().push(manifest);
        }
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

    /// The workers whose own disks may only be unmounted, each with the other cluster that its present
    /// disk is of. A whole catalog knows all that those disks did.
    pub fn changed_disks(&self, status: &RecoveryStatus) -> BTreeMap<Address, Option<ClusterId>> {
        let mut changed = self.changed_disks.clone();
        // A catalog that has proved to be old has given a disk no more than it had.
        let since = self.disproved().chain(status.disproved.iter().copied()).min();
        let filled =
            self.filled_after.iter().filter(|it| since.is_some_and(|since| since <= *it.1));
        let stable = self.workers_on_disks(status).filter(|it| !it.1.is_ephemeral());
        let taken = stable.map(|it| it.0).filter(|it| self.ephemeral.contains(it));
        for worker in filled.map(|it| it.0.clone()).chain(taken) {
            changed.entry(worker).or_default();
        }
        changed.retain(|_, _| status.state != RecoveryState::NotNeeded);
        changed
    }

    /// The epochs that began from a backup, by a worker's record or by its position.
    pub fn disproved(&self) -> impl Iterator<Item = u64> {
        self.other_facts.iter().filter_map(|fact| match *fact {
            Fact::Disproved(epoch) => Some(epoch),
            Fact::Gap(gap) if self.positions.iter().any(|&it| gap.spans(it)) => Some(gap.epoch),
            _ => None,
        })
    }

    /// The workers that do not answer at all. Any one may be the only witness of a drop or a replacement,
    /// since the witnesses shrink to the workers that are up. Once the cluster works again, each has either
    /// been looked at or been given up.
    pub fn unseen_disks(&self, status: &RecoveryStatus) -> BTreeSet<Address> {
        let mut unseen = self.awaited(status);
        unseen.retain(|it| status.state == RecoveryState::Required && !self.is_foreign(it));
        unseen
    }

    /// Whether the operator has given up every disk that may know more than the listings show.
    pub fn lacks_only(&self, lost_disks: &BTreeSet<Address>, status: &RecoveryStatus) -> bool {
        self.unseen_disks(status).is_subset(lost_disks)
            && self.changed_disks(status).keys().all(|it| lost_disks.contains(it))
    }

    /// Whether the worker has answered, from another cluster's disk.
    pub fn is_foreign(&self, worker: &Address) -> bool {
        matches!(self.changed_disks.get(worker), Some(Some(_)))
    }

    pub fn has_tried(&self, worker: &Address) -> bool {
        self.absent.contains_key(worker)
    }

    /// The workers that are known of, and have not answered.
    pub fn awaited(&self, status: &RecoveryStatus) -> BTreeSet<Address> {
        let known = status.workers.iter().map(|(worker, _)| worker.clone());
        let named = self.workers_on_disks(status).map(|(worker, _)| worker);
        known.chain(named).filter(|worker| !self.present.contains(worker)).collect()
    }

    /// The workers that any worker lists, or the newest manifest if they have not left since. Empty unless the catalog's own list
    /// may be stale.
    pub fn workers_on_disks(
        &self,
        status: &RecoveryStatus,
    ) -> impl Iterator<Item = (Address, Site)> {
        let newest = self.manifests.values().max_by_key(|it| it.rank_in(status.cluster));
        let named = newest.into_iter().flat_map(|it| it.workers.iter().flatten().cloned());
        let named = named.filter(|(worker, _)| {
            self.on_record.contains(worker)
                || !self.departed.contains(&KnownWorkers::hash_of(worker))
        });
        let recorded = self.on_record.iter().map(|it| (it.clone(), default_site(it)));
        (status.state == RecoveryState::Required)
            .then(|| named.chain(recorded))
            .into_iter()
            .flatten()
    }

    /// Whether the full list of workers is known. If the catalog is lost and no manifest was found,
    /// there may be workers that have not connected.
    pub fn knows_roster(&self, status: &RecoveryStatus) -> bool {
        status.state != RecoveryState::Required || !self.manifests.is_empty()
    }

    /// The manifests of the versions that nobody knows to have been dropped or replaced. Of a
    /// job's manifests it takes the one that lacks the fewest files, and of those the latest.
    pub fn live_manifests(&self, status: &RecoveryStatus) -> Vec<&Manifest> {
        let missing = |manifest| self.files_missing(manifest);
        let jobs = self.live_candidates(status).into_iter();
        jobs.filter_map(|all| all.into_iter().max_by_key(|&it| (Reverse(missing(it)), rank(it))))
            .collect()
    }

    fn files_missing(&self, manifest: &Manifest) -> usize {
        stored_files(manifest).filter(|(id, stats)| self.holders_of(*id, stats).is_empty()).count()
    }

    /// For each of those versions, the manifests that may be the true one.
    fn live_candidates(&self, status: &RecoveryStatus) -> Vec<Vec<&Manifest>> {
        let (gone, dropped) = (gone(status), self.dropped(status));
        let stands = |job: &JobId| !gone.contains(job) && !dropped.contains(job);
        let live = self.manifests.iter().filter(|(job, _)| stands(job));
        live.map(|(job, it)| self.rivals.get(job).into_iter().flatten().chain([it]).collect())
            .collect()
    }

    /// The versions that the workers know to have been dropped or replaced, unless the catalog knows better.
    pub fn dropped(&self, status: &RecoveryStatus) -> BTreeSet<JobId> {
        let believed = &BTreeSet::from_iter(self.suspects(status)) - &self.disputed(status);
        let mut dropped = self.dropped.clone();
        dropped.extend(self.judged(status).filter(|it| it.1 == Verdict::Dropped).map(|it| it.0));
        &(&dropped - &BTreeSet::from_iter(status.standing.iter().copied())) | &believed
    }

    /// The versions that may be kept, but not under their names.
    pub fn renamed(&self, status: &RecoveryStatus) -> BTreeSet<JobId> {
        let ruled = |it: &Fact| if let Fact::Renamed(job) = *it { Some(job) } else { None };
        self.other_facts.iter().filter_map(ruled).chain(status.renamed.iter().copied()).collect()
    }

    /// What later drops and commits under their names say of this cluster's versions that do not stand.
    pub(super) fn judged(&self, status: &RecoveryStatus) -> impl Iterator<Item = (JobId, Verdict)> {
        let (renamed, standing) = (self.renamed(status), BTreeSet::from_iter(&status.standing));
        let catalogued = BTreeMap::from_iter(status.tables.iter().map(|(name, job)| (job, name)));
        let present = status.tables.iter().filter(|it| standing.contains(&it.1));
        let present =
            BTreeMap::from_iter(present.map(|(name, job)| (name, self.manifests.get(job))));
        self.manifests.iter().filter_map(move |(&job, manifest)| {
            let is_exempt = standing.contains(&job)
                || manifest.cluster.is_some_and(|it| it != status.cluster)
                || self.other_facts.contains(&Fact::Kept(job));
            let own = manifest.name.as_ref().filter(|_| !is_exempt)?;
            let name = match catalogued.get(&job) {
                Some(&name) if is_fallback_name(name, job) => name.clone(),
                _ if renamed.contains(&job) && !is_fallback_name(own, job) => {
                    fallback_name(own, job)
                }
                _ => own.clone(),
            };
            let later = present.get(&name).copied().flatten();
            let is_replaced = later.is_some_and(|later| has_replaced(later, manifest));
            Some((
                job,
                if is_replaced { Verdict::Dropped } else { self.endings.verdict(&name, manifest) },
            ))
        })
    }

    /// The versions whose drop may have been forgotten, and that the cluster shows no sign of having looked after.
    /// They are older than every ending which is sure to be on record, or may have been dropped by an earlier
    /// release, which left only a record of the version.
    fn older_than_records(&self, status: &RecoveryStatus) -> impl Iterator<Item = JobId> {
        let (since, renamed) = (self.endings.complete_since(), self.renamed(status));
        let known = BTreeSet::from_iter(status.settled.iter().copied());
        let is_forsaken = move |job: &JobId| match status.state {
            RecoveryState::Required => self.keepers[job] < self.present.len().min(KEEPERS),
            _ => !known.contains(job),
        };
        let has_all_versions = self.dropped.len() + self.maybe_dropped.len() < COMPLETE_MAX;
        let old = self.manifests.iter().filter(move |&(&job, it)| {
            let leaves_ending =
                it.lineage.is_some() || self.other_facts.contains(&Fact::Inherited(job));
            committed_at(it) < since || !(leaves_ending || has_all_versions)
        });
        old.map(|(&job, _)| job).filter(is_forsaken).filter(move |job| {
            !(self.dropped.contains(job)
                || renamed.contains(job)
                || self.other_facts.contains(&Fact::Kept(*job)))
        })
    }

    /// The versions that get their names only on the operator's word, since they may have been dropped.
    pub fn doubted(&self, status: &RecoveryStatus) -> BTreeSet<JobId> {
        self.older_than_records(status).chain(self.disputed(status)).collect()
    }

    /// The versions of which the disks disagree whether they were dropped, and that may still be whole.
    /// An absent worker agrees with nobody, and may have any file.
    fn disputed(&self, status: &RecoveryStatus) -> BTreeSet<JobId> {
        let is_disputed = |job: &JobId| {
            let mut manifests =
                self.rivals.get(job).into_iter().flatten().chain(self.manifests.get(job));
            self.maybe_dropped[job] < self.present.len()
                && manifests.any(|it| self.lacks_nothing(it))
        };
        let (is_any_absent, gone) = (!self.awaited(status).is_empty(), gone(status));
        let suspects = self.suspects(status).filter(|job| !gone.contains(job));
        suspects.filter(|job| is_any_absent || is_disputed(job)).collect()
    }

    /// Whether a reader could read all of this manifest's table.
    fn lacks_nothing(&self, manifest: &Manifest) -> bool {
        let mut stored =
            manifest.table.needed_files().filter_map(|it| Some((it.location.segment()?, it.stats)));
        stored.all(|(id, stats)| !self.holders_of(id, &stats).is_empty())
    }

    /// The versions against which there are only records that may be false, and that nothing has overruled.
    fn suspects(&self, status: &RecoveryStatus) -> impl Iterator<Item = JobId> {
        let standing = BTreeSet::from_iter(&status.standing);
        self.maybe_dropped.keys().copied().filter(move |job| {
            !(self.dropped.contains(job)
                || standing.contains(job)
                || self.other_facts.contains(&Fact::Kept(*job)))
        })
    }

    /// Whether the job's manifests differ in their files.
    pub fn has_rivals(&self, job: JobId) -> bool {
        self.rivals.contains_key(&job)
    }

    pub fn holders_of(&self, segment: SegmentId, stats: &FileStats) -> &[Address] {
        let file = StoredFile { segment, bytes: stats.bytes, checksum: stats.checksum.0 };
        self.holders.get(&file).map_or(&[], Vec::as_slice)
    }

    /// For each of the manifest's files that no worker has under its own name, the ended version under whose name one has it.
    /// A disk from a backup has the names of an earlier version, and the leader links those once the cluster works.
    pub fn other_names(&self, manifest: &Manifest) -> BTreeMap<SegmentId, JobId> {
        let mut lacking = BTreeMap::<_, Vec<_>>::new();
        for (id, it) in
            stored_files(manifest).filter(|(id, it)| self.holders_of(*id, it).is_empty())
        {
            lacking.entry((it.bytes, it.checksum.0)).or_default().push(id);
        }
        let held = self.holders.iter().take_while(|_| !lacking.is_empty());
        let strays = held
            .filter(|(it, holders)| self.dropped.contains(&it.segment.job) && !holders.is_empty());
        let names = strays.flat_map(|(it, _)| {
            let names = lacking.get(&(it.bytes, it.checksum)).into_iter().flatten();
            names.map(|&name| (name, it.segment.job))
        });
        names.collect()
    }

    /// Whether no worker has one of the files that the catalog lists for this version.
    pub fn lacks_catalogued_file(&self, version: JobId) -> bool {
        let mut files = self.catalogued_files.get(&version).into_iter().flatten();
        files.any(|(segment, stats)| self.holders_of(*segment, stats).is_empty())
    }

    /// Each worker's copies of the files of the live versions.
    pub fn copies(
        &self,
        status: &RecoveryStatus,
    ) -> BTreeMap<Address, Vec<(SegmentId, FileStats)>> {
        let mut copies: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        let manifested = self.live_candidates(status).into_iter().flatten().flat_map(stored_files);
        for (segment, stats) in manifested.chain(self.catalogued_files.values().flatten().copied())
        {
            for holder in self.holders_of(segment, &stats) {
                copies.entry(holder.clone()).or_default().insert(segment, stats);
            }
        }
        copies.into_iter().map(|(holder, files)| (holder, Vec::from_iter(files))).collect()
    }
}

/// The versions that the catalog knows, and that are no tables.
fn gone(status: &RecoveryStatus) -> BTreeSet<JobId> {
    let mut gone = BTreeSet::from_iter(status.settled.iter().copied());
    status.tables.iter().for_each(|(_, version)| _ = gone.remove(version));
    gone
}

/// Orders two manifests of one job. If a recovery renamed the table, the new name sorts later.
fn rank(manifest: &Manifest) -> impl Ord {
    (manifest.order, &manifest.name, manifest.revision)
}

fn stored_files(manifest: &Manifest) -> impl Iterator<Item = (SegmentId, FileStats)> {
    manifest.table.all_files().filter_map(|file| Some((manifest.stored_name(file)?, file.stats)))
}

#[cfg(test)]
pub(super) mod tests {
    use lazyjoin_model::{CommitOrder, Location, Schema, Table, TableFile};
    use lazyjoin_protocol::recovery::{RecoveryStep, Restoration};

    use super::super::naming::Choices;
    use super::super::plan::plan;
    use super::*;

    const JOB: JobId = JobId(1);

    fn segment(serial: u64) -> SegmentId {
        SegmentId { job: JOB, serial }
    }

    pub fn manifest(sequence: u64, serials: &[u64]) -> Manifest {
        let file = |&serial| TableFile {
            location: Location::Store(segment(serial)),
            stats: FileStats::default(),
            partition_values: Default::default(),
            deletes: Vec::new(),
            holders: Vec::new(),
        };
        Manifest {
            name: Some("t".into()),
            cluster: None,
            order: CommitOrder { epoch: 0, sequence },
            table: Table::new(JOB, Schema(Vec::new()), serials.iter().map(file).collect()),
            workers: Vec::new(),
            redundancy: None,
            request: None,
            input_digests: None,
            record: None,
            replicated_folder: None,
            landmarks: Default::default(),
            write_marks: Vec::new(),
            kept_until: None,
            revision: 0,
            lineage: None,
        }
    }

    pub fn manifest_of(restoration: &Restoration) -> Manifest {
        let text = restoration.manifest.unpack(usize::MAX).unwrap();
        Manifest::decode(&text, Default::default()).unwrap()
    }

    /// Each worker has one of the manifests, and all of the files.
    fn inventory(manifests: [&Manifest; 2], serials: &[u64]) -> Inventory {
        let mut inventory = Inventory::default();
        for (worker, manifest) in ["a:1", "b:1"].into_iter().zip(manifests) {
            let copy = |&serial| StoredCopy::new(segment(serial), &FileStats::default());
            let segments = serials.iter().map(copy).collect();
            let manifests = vec![(JOB, Ok(manifest.clone()))];
            inventory
                .add(Address(worker.into()), Ok(Store { segments, manifests, ..Store::default() }));
        }
        inventory
    }

    pub fn lost_catalog() -> RecoveryStatus {
        RecoveryStatus {
            disproved: Vec::new(),
            cluster: ClusterId(1),
            has_leader: true,
            state: RecoveryState::Required,
            workers: Vec::new(),
            tables: Vec::new(),
            settled: Vec::new(),
            standing: Vec::new(),
            renamed: Default::default(),
            unknown_tables: 0,
            may_mend: false,
        }
    }

    /// To restore one would overwrite copies of the other, which may be the only one that can be whole.
    #[test]
    fn of_two_manifests_that_both_lack_files_neither_is_restored_while_a_worker_is_away() {
        let away = Address("c:1".into());
        let status = RecoveryStatus { workers: vec![(away.clone(), false)], ..lost_catalog() };
        let mut inventory = inventory([&manifest(9, &[0, 1]), &manifest(5, &[0, 2])], &[0]);
        inventory.add(away.clone(), Err(Unseen::Failed("it is away".into())));
        let choices = Choices { lost_disks: [away.clone()].into(), ..Choices::default() };
        let restored = |inventory: &Inventory| {
            plan(&status, inventory, &choices).unwrap().0.into_iter().find_map(|step| match step {
                RecoveryStep::Restore(it) => Some(manifest_of(&it).order.sequence),
                _ => None,
            })
        };
        assert_eq!(restored(&inventory), None);
        let segments = vec![StoredCopy::new(segment(2), &FileStats::default())];
        inventory.add(away, Ok(Store { segments, ..Store::default() }));
        assert_eq!(restored(&inventory), Some(5));
    }

    #[test]
    fn of_two_manifests_of_one_job_the_one_whose_files_are_left_is_restored() {
        let status = lost_catalog();
        let restored = |inventory: &Inventory| {
            let table = &plan(&status, inventory, &Default::default()).unwrap().1.tables[0];
            (table.files, table.files_missing)
        };
        let (forgotten, again) = (manifest(9, &[0, 1]), manifest(5, &[0, 2, 3]));
        for manifests in [[&forgotten, &again], [&again, &forgotten]] {
            assert_eq!(restored(&inventory(manifests, &[0, 2, 3])), (3, 0));

            // If both are whole, the order decides, until the files have been read.
            let mut both = inventory(manifests, &[0, 1, 2, 3]);
            assert_eq!(restored(&both), (2, 0));
            for (worker, copies) in both.copies(&status) {
                assert_eq!(copies.len(), 4);
                both.remove_bad_copies(worker, Ok(vec![segment(1)]));
            }
            assert_eq!(restored(&both), (3, 0));
        }
    }
}
