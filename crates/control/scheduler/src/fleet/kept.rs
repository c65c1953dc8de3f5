//! Which parts of objects the workers keep on their disks, as their heartbeats have said.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{KeptKey, Part, WorkerId};

use super::Fleet;
use crate::by_worker::ByWorker;

/// It is bounded by the workers' own lists, which it mirrors.
#[derive(Clone, Debug, Default)]
pub(super) struct Kept {
    parts: BTreeMap<(KeptKey, WorkerId), Vec<Part>>,
    keys: ByWorker<BTreeSet<KeptKey>>,
}

impl Kept {
    pub fn hear(&mut self, worker: WorkerId, changes: &[(KeptKey, Vec<Part>)]) {
        for (key, parts) in changes {
            if parts.is_empty() {
                self.keys[worker].remove(key);
                self.parts.remove(&(*key, worker));
            } else {
                self.keys[worker].insert(*key);
                self.parts.insert((*key, worker), parts.clone());
            }
        }
    }

    /// A worker lists all that it keeps in each session.
    pub fn forget(&mut self, worker: WorkerId) {
        for key in std::mem::take(&mut self.keys[worker]) {
            self.parts.remove(&(key, worker));
        }
    }
}

impl Fleet {
    pub(crate) fn kept_parts(&self, key: KeptKey) -> impl Iterator<Item = (WorkerId, Part)> {
        let kept = self.kept.parts.range((key, WorkerId(0))..=(key, WorkerId(u32::MAX)));
        kept.flat_map(|(&(_, worker), parts)| parts.iter().map(move |&part| (worker, part)))
            .filter(|&(worker, _)| self.is_live(worker))
    }
}
