//! Which copies of a replicated table's files are the user's own, and which are managed.
//!
//! A file's `holders` are the workers that can serve it in either way, and nothing that reads a
//! table needs to know more. Only what looks after the copies does.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{
    Failure, JobId, Landmark, Redundancy, SegmentId, Table, TableFile, Timestamp, WorkerId,
    WriteMark,
};
use serde::{Deserialize, Serialize};

use crate::Leaving;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replicas {
    /// What was attached.
    pub folder: String,
    pub rule: Redundancy,
    /// By their [serials](lazyjoin_model::managed_serial).
    files: BTreeMap<u64, Replica>,
    /// By these an owner shows that a file which it no longer lists was deleted, and not lost with a disk.
    #[serde(default)]
    pub landmarks: BTreeMap<WorkerId, Vec<Landmark>>,
    /// Whether a recovery has restored it, so that a worker may have managed copies that are not known here.
    #[serde(default)]
    pub is_restored: bool,
    /// Present if these files have [left](crate::left_files) another table. No copy of the user's then counts.
    #[serde(default)]
    pub kept_until: Option<Timestamp>,
    /// How often its files have gained owners since the attach. Each time, its manifest is written again.
    #[serde(default)]
    pub revision: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replica {
    /// In the table's files.
    pub(crate) position: u32,
    /// The workers that have been seen with the file under their `--input`, though it may be gone now.
    /// It takes the word of all of them to show that the user has deleted it.
    pub owners: Vec<WorkerId>,
    /// The workers that have a managed copy. Each is among the file's holders.
    pub stores: Vec<WorkerId>,
    /// Those of the user's copies, where an attach has listed them or a search has read them.
    #[serde(default)]
    pub write_marks: Vec<(WorkerId, WriteMark)>,
}

/// A file whose copies the cluster looks after.
#[derive(Clone, Copy)]
pub struct ManagedFile<'a> {
    /// Its name in the workers' stores.
    pub segment: SegmentId,
    pub file: &'a TableFile,
    /// The holders that have it in their stores. Any others have it under `--input`.
    pub stores: &'a [WorkerId],
}

impl Replicas {
    /// `table` is sorted. Its holders become the owners, and no file has a managed copy yet.
    pub fn new(folder: String, rule: Redundancy, table: &Table) -> Result<Replicas, Failure> {
        let mut files = BTreeMap::new();
        for (file, position) in table.files.iter().zip(0..) {
            let (owners, stores, write_marks) = (file.holders.clone(), Vec::new(), Vec::new());
            let replica = Replica { position, owners, stores, write_marks };
            if let Some(other) = files.insert(serial(file), replica) {
                return Err(Failure::BadRequest(format!(
                    "the copies of `{}` and `{}` would have the same name; rename one of them",
                    table.files[other.position as usize].location, file.location
                )));
            }
        }
        let (landmarks, is_restored, kept_until, revision) = Default::default();
        Ok(Replicas { folder, rule, files, landmarks, is_restored, kept_until, revision })
    }

    /// What is known of this file of its table.
    pub fn of(&self, file: &TableFile) -> &Replica {
        &self.files[&serial(file)]
    }

    pub fn of_mut(&mut self, file: &TableFile) -> &mut Replica {
        self.files.get_mut(&serial(file)).expect("it is a file of the table")
    }

    pub fn get<'a>(&'a self, serial: u64, table: &'a Table) -> Option<ManagedFile<'a>> {
        self.files.get(&serial).map(|replica| replica.managed(serial, table))
    }

    pub fn all<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = ManagedFile<'a>> {
        self.files.iter().map(|(&serial, replica)| replica.managed(serial, table))
    }

    /// Notes that a managed copy was made or lost, and returns its file. If the worker has the user's
    /// copy too, the next search of its `--input` makes it a holder again.
    pub fn set_store<'a>(
        &mut self,
        serial: u64,
        worker: WorkerId,
        holds: bool,
        table: &'a mut Table,
    ) -> Option<&'a TableFile> {
        let replica = self.files.get_mut(&serial)?;
        let file = &mut table.files[replica.position as usize];
        if holds || replica.stores.contains(&worker) {
            for workers in [&mut replica.stores, &mut file.holders] {
                workers.retain(|&it| it != worker);
                workers.extend(holds.then_some(worker));
            }
        }
        Some(file)
    }

    /// Whether the table counts on the worker's `--input` for this file.
    pub fn counts_on_input(&self, file: &TableFile, worker: WorkerId) -> bool {
        file.holders.contains(&worker) && !self.of(file).stores.contains(&worker)
    }

    /// Whether both have the user's copy of this file on one disk, so that it is a single copy.
    pub fn share_a_disk(&self, file: &TableFile, workers: [WorkerId; 2]) -> bool {
        workers.iter().all(|&it| self.counts_on_input(file, it))
            && see_one_disk(&self.landmarks, file, workers)
    }

    /// Whether both saw this file on one disk, when they were last known to have it.
    pub fn saw_one_disk(&self, file: &TableFile, workers: [WorkerId; 2]) -> bool {
        see_one_disk(&self.landmarks, file, workers)
    }

    /// Whether the table counts the copy with this mark already, as that of another worker.
    pub fn counts_elsewhere(&self, file: &TableFile, worker: WorkerId, mark: WriteMark) -> bool {
        let mut others = self.of(file).write_marks.iter().filter(|it| it.0 != worker);
        others.any(|it| it.1 == mark && self.counts_on_input(file, it.0))
    }

    pub(crate) fn note_mark(&mut self, file: &TableFile, worker: WorkerId, mark: WriteMark) {
        let marks = &mut self.of_mut(file).write_marks;
        marks.retain(|it| it.0 != worker);
        marks.push((worker, mark));
    }

    /// Has the next attach doubt the owners of each file of which no copy of the user's is left.
    pub(crate) fn doubt_former_owners(&mut self, table: &Table) {
        let has_own_copy =
            |file: &&TableFile| file.holders.iter().any(|&it| self.counts_on_input(file, it));
        let former =
            table.files.iter().filter(|it| !has_own_copy(it)).flat_map(|it| &self.of(it).owners);
        let former = BTreeSet::from_iter(former.copied());
        self.landmarks.retain(|owner, _| !former.contains(owner));
    }

    fn is_owner(&self, worker: WorkerId) -> bool {
        self.files.values().any(|it| it.owners.contains(&worker))
    }

    /// Its earlier landmarks are older than these files, so a disk that has only those may never have had them.
    pub(crate) fn add_owner<'a>(
        &mut self,
        worker: WorkerId,
        files: impl Iterator<Item = &'a TableFile>,
        landmarks: Vec<Landmark>,
    ) {
        let new = Vec::from_iter(files.filter(|it| !self.of(it).owners.contains(&worker)));
        if new.is_empty() {
            return;
        }
        self.revision += 1;
        // One that has lost its landmarks gets none that would vouch for its other files too.
        let mut own = self.landmarks.remove(&worker);
        if !self.is_owner(worker) {
            own = Some(Vec::new());
        }
        if let Some(mut own) = own.filter(|_| !landmarks.is_empty()) {
            own.extend(landmarks);
            self.landmarks.insert(worker, own);
        }
        new.into_iter().for_each(|file| self.of_mut(file).owners.push(worker));
    }

    /// Its files may have lived on only there. So another owner that has none of its own by now loses its say,
    /// unless it sees the very same disk.
    pub(crate) fn note_owner_leaves(&mut self, worker: WorkerId, table: &Table) {
        for Replica { position, owners, stores, .. } in self.files.values_mut() {
            if owners.contains(&worker) {
                let file = &table.files[*position as usize];
                owners.retain(|&it| {
                    file.holders.contains(&it) && !stores.contains(&it)
                        || see_one_disk(&self.landmarks, file, [it, worker])
                });
            }
        }
    }

    pub(crate) fn remove_worker(&mut self, worker: WorkerId) {
        self.landmarks.remove(&worker);
        for Replica { owners, stores, write_marks, .. } in self.files.values_mut() {
            write_marks.retain(|it| it.0 != worker);
            [owners, stores].into_iter().for_each(|workers| workers.retain(|&it| it != worker));
        }
    }

    /// Keeps only these files of `table`, and only their managed copies.
    pub(crate) fn cut(&mut self, table: &mut Table, Leaving { files, kept_until }: &Leaving) {
        let (all, mut replicas) =
            (std::mem::take(&mut table.files), std::mem::take(&mut self.files));
        for (file, position) in files.iter().map(|&at| &all[at as usize]).zip(0..) {
            let stores = replicas.remove(&serial(file)).expect("it is a file of the table").stores;
            table.files.push(TableFile { holders: stores.clone(), ..file.clone() });
            let (owners, write_marks) = Default::default();
            self.files.insert(serial(file), Replica { position, owners, stores, write_marks });
        }
        (self.landmarks, self.kept_until) = (BTreeMap::new(), Some(*kept_until));
    }

    /// Keeps only the managed copies whose workers are still holders in `table`.
    pub(crate) fn narrow_to(&mut self, table: &Table) {
        for Replica { position, stores, .. } in self.files.values_mut() {
            stores.retain(|it| table.files[*position as usize].holders.contains(it));
        }
    }
}

impl Replica {
    fn managed<'a>(&'a self, serial: u64, table: &'a Table) -> ManagedFile<'a> {
        let segment = SegmentId { job: table.job, serial };
        ManagedFile { segment, file: &table.files[self.position as usize], stores: &self.stores }
    }
}

/// Whether both have one landmark for the place of this file.
fn see_one_disk(
    landmarks: &BTreeMap<WorkerId, Vec<Landmark>>,
    file: &TableFile,
    workers: [WorkerId; 2],
) -> bool {
    let [ours, theirs] = workers.map(|it| landmarks.get(&it).map_or(&[][..], Vec::as_slice));
    ours.iter().any(|own| {
        theirs.iter().any(|it| (&it.path, it.file) == (&own.path, own.file))
            && own.covers(&file.location.to_string())
    })
}

fn serial(file: &TableFile) -> u64 {
    let name = file.location.name_in_store(JobId(0), &file.stats);
    name.expect("only files on the workers are replicated").serial
}
