//! Published tables, and the tombstones that allow stored data to be deleted.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_ledger::Rejection;
use lazyjoin_model::{
    CommitOrder, Failure, JobId, Landmark, Lineage, Location, Record, Redundancy, Roster,
    SegmentId, Table, TableFile, WorkerId, WriteMark, fallback_name, is_fallback_name,
};
use serde::{Deserialize, Serialize};

use crate::left_files::Uncut;
use crate::recipe::Recipe;
use crate::replicas::{ManagedFile, Replicas};

use crate::is_recoverable;

/// A worker that was away for more tombstones than this keeps its garbage, which wastes space but
/// loses nothing.
const TOMBSTONES_MAX: usize = 20_000;
/// Each is sent to every worker that connects.
const DOUBTFUL_MAX: usize = 256;

/// Table names, and the versions that they refer to. A version is known by the job that made it.
///
/// ```text
/// named --dropped or replaced--> unnamed --no join reads it, and no lease holds it--> tombstone
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tables {
    names: BTreeMap<String, JobId>,
    versions: BTreeMap<JobId, Version>,
    /// The versions whose manifests may not be on any worker yet, oldest first.
    without_manifest: Vec<JobId>,
    /// Oldest first.
    tombstones: VecDeque<JobId>,
    /// The jobs that failed after they were [carried over](crate::Past), and those whose files an
    /// operator has discarded, oldest first.
    doubtful: VecDeque<JobId>,
    /// Lists of some versions' files, each of which lasts as long as a job pins it.
    #[serde(default)]
    views: BTreeMap<JobId, Table>,
    /// The versions that outlast their replacement, and how long each may then go unread.
    #[serde(default)]
    leases: BTreeMap<JobId, Duration>,
    /// The replaced versions that are to be [cut down](crate::left_files) to the files that have left their tables.
    #[serde(default)]
    pub(crate) uncut: BTreeMap<JobId, Uncut>,
}

/// The result of one job. Only the holders of its files change, unless it is [cut down](crate::left_files).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    /// The name that it has, or had until it was dropped or replaced.
    pub name: String,
    pub order: CommitOrder,
    /// It is [sorted](Table::sort).
    pub table: Table,
    /// Absent for attached files, whose copies are the user's own.
    pub redundancy: Option<Redundancy>,
    /// Present if a refresh made it.
    #[serde(default)]
    pub record: Option<Arc<Record>>,
    /// Present if its join kept its cuts. No manifest has it.
    #[serde(default)]
    pub recipe: Option<Arc<Recipe>>,
    /// Present if its files are attached, and have managed copies.
    #[serde(default)]
    pub replicas: Option<Replicas>,
    /// Absent if an earlier release made it. Ask [`Catalog::lineage_of`](crate::Catalog::lineage_of).
    #[serde(default)]
    pub lineage: Option<Arc<Lineage>>,
}

impl Version {
    pub(crate) fn new(
        name: String,
        order: CommitOrder,
        mut table: Table,
        redundancy: Redundancy,
        roster: &Roster,
    ) -> Result<Version, Rejection> {
        table.sort();
        for file in table.all_files_mut() {
            file.holders.retain(|&holder| roster.get(holder).is_some());
        }
        let (record, recipe, replicas, lineage) = Default::default();
        let mut version =
            Version { name, order, table, redundancy: None, record, recipe, replicas, lineage };
        for file in version.table.all_files() {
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

    /// Whether no worker is known to have one of the stored files that readers need.
    pub fn lacks_files(&self) -> bool {
        self.is_stored() && self.table.needed_files().any(|file| file.holders.is_empty())
    }

    /// How far apart the cluster keeps the copies of its files, if it looks after them at all.
    pub fn rule(&self) -> Option<Redundancy> {
        self.redundancy.or(self.replicas.as_ref().map(|it| it.rule))
    }

    /// The file of this version that has this name in the workers' stores.
    pub fn stored(&self, segment: SegmentId) -> Option<&TableFile> {
        self.managed(segment).map(|it| it.file)
    }

    pub fn managed(&self, segment: SegmentId) -> Option<ManagedFile<'_>> {
        if let Some(replicas) = self.replicas.as_ref().filter(|_| segment.job == self.table.job) {
            return replicas.get(segment.serial, &self.table);
        }
        let file = self.file_at(&Location::Store(segment))?;
        Some(ManagedFile { segment, file, stores: &file.holders })
    }

    /// The files that its [rule](Version::rule) applies to, hidden ones included.
    pub fn managed_files(&self) -> impl Iterator<Item = ManagedFile<'_>> {
        let stored = self.table.all_files().take_while(|_| self.is_stored()).filter_map(|file| {
            Some(ManagedFile { segment: file.location.segment()?, file, stores: &file.holders })
        });
        stored.chain(self.replicas.iter().flat_map(|it| it.all(&self.table)))
    }

    /// It finds hidden files too.
    pub fn file_at(&self, location: &Location) -> Option<&TableFile> {
        let mut lists = [&self.table.files, &self.table.hidden].into_iter();
        lists.find_map(|files| files.get(position(files, location)?))
    }

    fn stored_mut(&mut self, segment: SegmentId) -> Option<&mut TableFile> {
        let mut lists = [&mut self.table.files, &mut self.table.hidden].into_iter();
        lists.find_map(|files| position(files, &Location::Store(segment)).map(|at| &mut files[at]))
    }
}

fn position(sorted: &[TableFile], location: &Location) -> Option<usize> {
    sorted.binary_search_by(|file| file.location.cmp(location)).ok()
}

impl Tables {
    pub fn named(&self, name: &str) -> Option<&Version> {
        self.version(*self.names.get(name)?)
    }

    /// The table that an input of a request stands for, given its
    /// [`input_versions`](lazyjoin_model::JobRequest::input_versions).
    pub fn input(&self, name: &str, versions: &BTreeMap<String, JobId>) -> Result<&Table, Failure> {
        let version = match versions.get(name) {
            None => self.named(name).ok_or_else(|| Failure::NoSuchTable(name.into())),
            Some(job) => {
                let current = self.version(*job).filter(|it| self.names.get(&it.name) == Some(job));
                // One that has been cut down is another table, though it has the same id.
                let current = current.filter(|it| it.kept_until().is_none() || it.name == name);
                current.ok_or_else(|| Failure::InputWithdrawn(name.into()))
            }
        };
        Ok(&version?.table)
    }

    pub fn all_named(&self) -> impl Iterator<Item = (&str, &Version)> {
        self.names.iter().map(|(name, job)| (name.as_str(), &self.versions[job]))
    }

    /// The entries that tables have for the file at `location`. Several tables can have attached
    /// one input file. A version that was replaced or dropped does not count.
    pub fn files_at<'a>(
        &'a self,
        location: &'a Location,
    ) -> impl Iterator<Item = (JobId, &'a TableFile)> {
        let could_hold = |job: &&JobId| location.segment().is_none_or(|it| it.job == **job);
        self.names
            .values()
            .filter(could_hold)
            .filter_map(|job| Some((*job, self.versions[job].file_at(location)?)))
    }

    /// Returns `None` for a version that was replaced or dropped.
    pub fn name_of(&self, version: JobId) -> Option<&str> {
        self.names.iter().find(|&(_, &job)| job == version).map(|(name, _)| name.as_str())
    }

    pub fn version(&self, job: JobId) -> Option<&Version> {
        self.versions.get(&job)
    }

    /// The table of a version, or a view.
    pub fn table(&self, id: JobId) -> Option<&Table> {
        self.version(id).map(|version| &version.table).or_else(|| self.views.get(&id))
    }

    pub(crate) fn add_view(&mut self, view: Table) {
        self.views.insert(view.job, view);
    }

    pub(crate) fn view_mut(&mut self, id: JobId) -> &mut Table {
        self.views.get_mut(&id).expect("the view is pinned")
    }

    /// It gets no manifest, and lasts only while a job pins it.
    pub(crate) fn add_unnamed(&mut self, version: Version) {
        self.versions.insert(version.table.job, version);
    }

    pub fn versions(&self) -> impl Iterator<Item = &Version> {
        self.versions.values()
    }

    pub fn leases(&self) -> &BTreeMap<JobId, Duration> {
        &self.leases
    }

    pub(crate) fn lease(&mut self, version: JobId, length: Duration) {
        if self.versions.contains_key(&version) {
            self.leases.insert(version, length);
        }
    }

    pub(crate) fn end_leases(&mut self, is_ended: impl Fn(&Version) -> bool) {
        self.leases.retain(|job, _| self.versions.get(job).is_some_and(|it| !is_ended(it)));
    }

    /// The jobs whose stored data may be deleted, oldest first.
    pub fn tombstones(&self) -> impl DoubleEndedIterator<Item = JobId> {
        self.tombstones.iter().copied()
    }

    /// The jobs whose data may be deleted only if no worker has a manifest of theirs.
    pub fn doubtful_tombstones(&self) -> impl Iterator<Item = JobId> {
        self.doubtful.iter().copied()
    }

    pub(crate) fn add_doubtful_tombstone(&mut self, job: JobId) {
        self.forget_doubtful(job);
        self.doubtful.push_back(job);
        self.doubtful.drain(..self.doubtful.len().saturating_sub(DOUBTFUL_MAX));
    }

    pub(crate) fn forget_doubtful(&mut self, job: JobId) {
        self.doubtful.retain(|&other| other != job);
    }

    pub fn without_manifest(&self) -> &[JobId] {
        &self.without_manifest
    }

    pub(crate) fn note_manifest_stored(&mut self, version: JobId) {
        self.without_manifest.retain(|&job| job != version);
    }

    pub(crate) fn want_manifest(&mut self, version: JobId) {
        self.note_manifest_stored(version);
        self.without_manifest.push(version);
    }

    /// Gives the version its name, and returns the version that had the name before.
    pub(crate) fn publish(&mut self, version: Version) -> Option<JobId> {
        let job = version.table.job;
        self.without_manifest.extend(is_recoverable(&version.name).then_some(job));
        let replaced = self.names.insert(version.name.clone(), job);
        self.versions.insert(job, version);
        replaced
    }

    /// Removes the name if it refers to this version, and returns whether it did.
    pub(crate) fn remove_name(&mut self, name: &str, version: JobId) -> bool {
        self.names.get(name) == Some(&version) && self.names.remove(name).is_some()
    }

    /// Publishes a recovered version. A version that had its name is kept under a fallback name,
    /// since a recovery deletes nothing.
    pub(crate) fn restore(&mut self, version: Version) {
        self.withdraw(version.table.job, false);
        self.forget_doubtful(version.table.job);
        let mut displaced = self.publish(version);
        while let Some(job) = displaced {
            displaced = self.give_fallback_name(job);
            // Or a later recovery would give it the name back, once its successor is dropped.
            self.want_manifest(job);
        }
    }

    /// Gives a named version its fallback name, unless it has that already.
    pub(crate) fn set_aside(&mut self, job: JobId) {
        let name = self.name_of(job).filter(|name| !is_fallback_name(name, job)).map(str::to_owned);
        let mut displaced = name.and_then(|name| self.names.remove(&name));
        while let Some(job) = displaced {
            displaced = self.give_fallback_name(job);
        }
    }

    pub(crate) fn add_under_fallback_name(&mut self, version: Version) {
        let mut displaced = Some(version.table.job);
        self.add_unnamed(version);
        while let Some(job) = displaced {
            displaced = self.give_fallback_name(job);
        }
    }

    /// Returns the version that had that name.
    fn give_fallback_name(&mut self, job: JobId) -> Option<JobId> {
        let version = self.versions.get_mut(&job).expect("a name has a version");
        version.name = fallback_name(&version.name, job);
        self.names.insert(version.name.clone(), job)
    }

    /// The versions that a recovery has given their fallback names.
    pub(crate) fn renamed(&self) -> impl Iterator<Item = JobId> {
        self.names.iter().filter(|&(name, &job)| is_fallback_name(name, job)).map(|(_, &job)| job)
    }

    /// Gives a named version that lacks files those of another commit of its job, if they are all there.
    pub(crate) fn mend(&mut self, whole: &Version) {
        let job = whole.table.job;
        if self.name_of(job).is_some()
            && !whole.lacks_files()
            && let Some(version) = self.versions.get_mut(&job).filter(|it| it.lacks_files())
        {
            version.table = whole.table.clone();
            self.want_manifest(job);
        }
    }

    /// Takes away a version's name, and forgets the version too unless a join is reading it. It
    /// gets no tombstone.
    pub(crate) fn withdraw(&mut self, version: JobId, is_read: bool) {
        self.names.retain(|_, job| *job != version);
        self.note_manifest_stored(version);
        self.leases.remove(&version);
        self.uncut.remove(&version);
        if !is_read {
            self.versions.remove(&version);
        }
    }

    pub(crate) fn forget_tombstones(&mut self) {
        self.tombstones.clear();
        self.doubtful.clear();
    }

    pub(crate) fn add_tombstone(&mut self, job: JobId) {
        if self.tombstones.len() == TOMBSTONES_MAX {
            self.tombstones.pop_front();
        }
        self.tombstones.push_back(job);
    }

    pub(crate) fn tombstone_unnamed(&mut self, is_read: impl Fn(JobId) -> bool) {
        self.views.retain(|&view, _| is_read(view));
        self.cut_unread(&is_read);
        let mut unused: Vec<_> = self.versions.keys().copied().collect();
        let mut named: Vec<_> = self.names.values().copied().collect();
        named.sort_unstable();
        unused.retain(|&job| named.binary_search(&job).is_err() && !is_read(job));
        unused.retain(|job| !self.leases.contains_key(job) && !self.uncut.contains_key(job));
        for job in unused {
            self.versions.remove(&job);
            self.add_tombstone(job);
        }
    }

    pub(crate) fn remove_holder(&mut self, worker: WorkerId) {
        let replicated = self.versions.values_mut().flat_map(|version| &mut version.replicas);
        replicated.for_each(|replicas| replicas.remove_worker(worker));
        let tables = self.versions.values_mut().map(|version| &mut version.table);
        for file in tables.chain(self.views.values_mut()).flat_map(Table::all_files_mut) {
            file.holders.retain(|&holder| holder != worker);
        }
    }

    /// Adds a holder to the files at these positions of a version, also where a view lists them.
    pub(crate) fn add_holder(
        &mut self,
        version: JobId,
        positions: &[u32],
        worker: WorkerId,
        landmarks: Vec<Landmark>,
        marks: &[WriteMark],
    ) {
        let Some(Version { table, replicas, .. }) = self.versions.get_mut(&version) else { return };
        let found = positions.iter().filter_map(|&at| table.files.get(at as usize));
        if let Some(replicas) = replicas {
            replicas.add_owner(worker, found.clone(), landmarks);
            found
                .clone()
                .zip(marks)
                .for_each(|(file, &mark)| replicas.note_mark(file, worker, mark));
        }
        let found = BTreeMap::from_iter(found.map(|it| (it.location.clone(), it.stats.checksum)));
        for file in self.views.values_mut().chain([table]).flat_map(Table::all_files_mut) {
            let is_found = found.get(&file.location) == Some(&file.stats.checksum);
            if is_found && !file.holders.contains(&worker) {
                file.holders.push(worker);
            }
        }
    }

    pub(crate) fn note_owner_leaves(&mut self, worker: WorkerId) {
        for Version { table, replicas, .. } in self.versions.values_mut() {
            replicas.iter_mut().for_each(|it| it.note_owner_leaves(worker, table));
        }
    }

    pub(crate) fn doubt_former_owners(&mut self) {
        for Version { table, replicas, .. } in self.versions.values_mut() {
            replicas.iter_mut().for_each(|it| it.doubt_former_owners(table));
        }
    }

    /// Stops counting on a worker's own copies of these files of a replicated version.
    pub(crate) fn remove_inputs(&mut self, version: JobId, positions: &[u32], worker: WorkerId) {
        let Some(Version { table, replicas: Some(replicas), .. }) = self.versions.get_mut(&version)
        else {
            return;
        };
        for &at in positions {
            if let Some(file) = table.files.get_mut(at as usize)
                && !replicas.of(file).stores.contains(&worker)
            {
                file.holders.retain(|&holder| holder != worker);
            }
        }
    }

    pub(crate) fn set_holder(&mut self, segment: SegmentId, worker: WorkerId, holds: bool) {
        if let Some(Version { table, replicas: Some(replicas), .. }) =
            self.versions.get_mut(&segment.job)
        {
            // A view may list the same file of another table, so it only ever gains holders.
            let file = replicas.set_store(segment.serial, worker, holds, table).filter(|_| holds);
            for viewed in self.views.values_mut().flat_map(Table::all_files_mut) {
                let is_it =
                    |it: &TableFile| (&it.location, it.stats) == (&viewed.location, viewed.stats);
                if file.is_some_and(is_it) && !viewed.holders.contains(&worker) {
                    viewed.holders.push(worker);
                }
            }
            return;
        }
        let own = self.versions.get_mut(&segment.job).and_then(|it| it.stored_mut(segment));
        let viewed = self.views.values_mut().flat_map(Table::all_files_mut);
        for file in viewed.filter(|file| file.location.segment() == Some(segment)).chain(own) {
            file.holders.retain(|&holder| holder != worker);
            file.holders.extend(holds.then_some(worker));
        }
    }
}
