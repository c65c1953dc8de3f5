//! Who may scan a split that lies in S3.
//!
//! Any worker could, but weighing every worker for every split at every tick would cost the square
//! of the cluster's size. So each such split has a few *readers*, who stand in for holders. One
//! that can take no work and has nothing of the split is replaced. When a worker joins, the readers of
//! every split that nobody has begun are drawn again, so that it gets its share of those.

use lazyjoin_model::{Location, WorkerId};

use super::Senders;
use crate::interface::View;

/// One more than a stored file has holders, so that two slow links rarely meet.
const READERS: usize = 3;

impl Senders {
    /// Whether the worker has objects left to download, or has just arrived and may yet be given some.
    pub fn has_downloads(&self, worker: WorkerId) -> bool {
        self.undownloaded_bytes() > 0.0
            && !(self.has_scanned_all(worker) && self.workers[worker].was_drawn)
    }

    pub(super) fn choose_readers(&mut self, view: View) {
        let willing: Vec<_> = view.fleet.willing().collect();
        let mut has_newcomer = false;
        for &worker in &willing {
            has_newcomer |= !std::mem::replace(&mut self.workers[worker].was_drawn, true);
        }
        for (at, state) in self.splits.iter_mut().enumerate() {
            if !matches!(state.file(view).location, Location::Object(_)) {
                continue;
            }
            let mut readers = std::mem::take(&mut state.readers);
            // While S3 is down nobody is willing, and the split is no less available for that.
            let is_fit = |&worker: &WorkerId| match willing.is_empty() || state.is_begun_by(worker)
            {
                true => view.fleet.is_live(worker),
                false => view.fleet.takes_work(worker),
            };
            readers.retain(|it| is_fit(it) && (state.is_begun() || !has_newcomer));
            let known = state.owner.iter().chain(&state.scanned_by).copied();
            for worker in known.filter(is_fit) {
                if !readers.contains(&worker) {
                    readers.push(worker);
                }
            }
            // Each round of splits has other distances, so no two workers share many.
            let distance = 1 + at / willing.len().max(1);
            let scattered = (0..READERS).map(|step| at + step * distance);
            for turn in scattered.chain(at..).take(READERS + willing.len()) {
                if readers.len() >= READERS.min(willing.len()) {
                    break;
                }
                let worker = willing[turn % willing.len()];
                if !readers.contains(&worker) {
                    readers.push(worker);
                }
            }
            state.readers = readers;
        }
    }
}
