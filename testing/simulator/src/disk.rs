//! A simulated worker's disk, which is all that the worker keeps when its process dies.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_model::{FileStats, JobId, Location, SegmentId, WitnessedPosition, managed_serial};

use crate::data::Content;
use crate::inputs::Times;
use crate::records::Records;

#[derive(Default)]
pub struct Disk {
    /// The user's files under `--input`, by path.
    pub inputs: BTreeMap<String, File>,
    /// Those of their folder, and the latest that the disk has given out.
    pub folder: Times,
    pub clock: u64,
    /// Whether a fault has taken files from under `--input`.
    pub has_lost_inputs: bool,
    /// The files of loaded tables and of join results.
    pub store: BTreeMap<SegmentId, File>,
    pub witnessed_position: Option<WitnessedPosition>,
    /// The jobs whose manifests it keeps.
    pub manifests: BTreeSet<JobId>,
    pub records: Records,
    /// When a fault last destroyed each synced segment. The oracle uses this to tell a copy that
    /// was lost after it was confirmed from one that never existed.
    pub destroyed: BTreeMap<SegmentId, Duration>,
    /// The store and the witnessed log position that an `OldDisk` fault brings back.
    backup: (BTreeMap<SegmentId, File>, Option<WitnessedPosition>),
}

#[derive(Clone)]
pub struct File {
    pub content: Rc<Content>,
    pub is_synced: bool,
    /// A bit has flipped, which only reading it can show.
    pub is_damaged: bool,
    /// It has been damaged ever since its sync, so no reading can have found it sound.
    pub was_never_sound: bool,
    /// Only the user's files have any.
    pub times: Times,
}

impl File {
    pub fn synced(content: Rc<Content>) -> File {
        File { is_synced: true, ..File::unsynced(content) }
    }

    pub fn unsynced(content: Rc<Content>) -> File {
        File {
            content,
            is_synced: false,
            is_damaged: false,
            was_never_sound: false,
            times: Times::default(),
        }
    }
}

impl Disk {
    pub fn file(&self, location: &Location) -> Option<&File> {
        match location {
            Location::Input(path) => self.inputs.get(path),
            Location::Store(segment) => self.store.get(segment),
            Location::Object(_) => None,
        }
    }

    /// Where a worker reads this file: for an attached one, from a managed copy if there is any.
    pub fn resolve(&self, location: &Location, stats: FileStats) -> Location {
        let Location::Input(path) = location else { return location.clone() };
        let serial = managed_serial(path, &stats);
        let managed = self.store.keys().find(|name| name.serial == serial);
        managed.map_or_else(|| location.clone(), |&name| Location::Store(name))
    }

    /// Whether the disk has this very file, undamaged.
    pub fn has_sound(&self, location: &Location, stats: FileStats) -> bool {
        self.file(&self.resolve(location, stats))
            .is_some_and(|file| file.content.has(stats) && !file.is_damaged)
    }

    pub fn destroy(&mut self, segment: SegmentId, now: Duration) {
        if self.store.remove(&segment).is_some_and(|file| file.is_synced) {
            self.destroyed.insert(segment, now);
        }
    }

    pub fn lose_unsynced(&mut self) {
        self.store.retain(|_, file| file.is_synced);
    }

    pub fn back_up(&mut self) {
        self.backup = (self.store.clone(), self.witnessed_position);
    }

    pub fn restore(&mut self, now: Duration) {
        self.empty(now);
        (self.store, self.witnessed_position) = self.backup.clone();
    }

    /// Erases all that the worker has stored, and leaves the user's input files alone.
    pub fn empty(&mut self, now: Duration) {
        for segment in Vec::from_iter(self.store.keys().copied()) {
            self.destroy(segment, now);
        }
        self.witnessed_position = None;
        self.manifests.clear();
        self.records.were_lost = true;
    }
}
