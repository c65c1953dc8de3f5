//! What a worker keeps when its process dies.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_model::{FileFacts, Location, Mark, SegmentId};

use crate::data::Content;

#[derive(Default)]
pub struct Disk {
    pub inputs: BTreeMap<String, File>,
    pub store: BTreeMap<SegmentId, File>,
    pub mark: Option<Mark>,
    /// When a fault last took each synced segment away.
    pub destroyed: BTreeMap<SegmentId, Duration>,
    backup: (BTreeMap<SegmentId, File>, Option<Mark>),
}

#[derive(Clone)]
pub struct File {
    pub content: Rc<Content>,
    pub is_synced: bool,
    /// A bit has flipped, which only reading it can show.
    pub is_damaged: bool,
}

impl File {
    pub fn synced(content: Rc<Content>) -> File {
        File { content, is_synced: true, is_damaged: false }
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

    pub fn has_sound(&self, location: &Location, facts: FileFacts) -> bool {
        self.file(location).is_some_and(|file| file.content.facts == facts && !file.is_damaged)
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
        self.backup = (self.store.clone(), self.mark);
    }

    pub fn restore(&mut self, now: Duration) {
        self.empty(now);
        (self.store, self.mark) = self.backup.clone();
    }

    /// Leaves the user's input alone.
    pub fn empty(&mut self, now: Duration) {
        for segment in Vec::from_iter(self.store.keys().copied()) {
            self.destroy(segment, now);
        }
        self.mark = None;
    }
}
