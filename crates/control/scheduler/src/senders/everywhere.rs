//! Has every holder of a file scan it, and not only its assignee, so that more tasks find a source in
//! their own rack. The extra scans come after a worker's own, and need as much scratch again.

use lazyjoin_model::{Direction, Location};

use super::Senders;
use crate::by_worker::ByWorker;
use crate::costs::RUN_BYTES_PER_INPUT_BYTE;
use crate::interface::{Step, View};
use crate::resources::{MARGIN, SLOW};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Scanners {
    Assignees,
    AllHolders,
}

impl Senders {
    /// It does nothing unless every worker has the scratch for all that it holds. Nor does it for
    /// input in object storage, since a second download would itself cross an uplink.
    pub fn begin_scanning_everywhere(&mut self, view: View) {
        let mut held_bytes = ByWorker::<f64>::default();
        for state in &self.splits {
            let file = state.file(view);
            if matches!(file.location, Location::Object(_)) {
                return;
            }
            file.holders.iter().for_each(|&holder| held_bytes[holder] += state.bytes);
        }
        let has_room = |(worker, bytes): (_, &f64)| {
            let capacity = view.fleet.capacity(worker);
            capacity.is_none_or(|it| bytes * RUN_BYTES_PER_INPUT_BYTE <= it.run_bytes_max as f64)
        };
        if held_bytes.iter().all(has_room) {
            (self.scanners, self.review_due_at) = (Scanners::AllHolders, view.fleet.now());
        }
    }

    pub fn scans_everywhere(&self) -> bool {
        self.scanners == Scanners::AllHolders
    }

    /// Gives back the scratch of the extra scans. Returns whether there were any.
    pub fn stop_scanning_everywhere(&mut self, out: &mut Vec<Step>) -> bool {
        if std::mem::replace(&mut self.scanners, Scanners::Assignees) == Scanners::Assignees {
            return false;
        }
        for at in 0..self.splits.len() {
            let state = &self.splits[at];
            let Some(assignee) = state.assignee.filter(|&it| state.is_begun_by(it)) else {
                continue;
            };
            let begun = state.scans.iter().map(|scan| scan.0).chain(state.scanned_by.clone());
            for worker in Vec::from_iter(begun.filter(|&worker| worker != assignee)) {
                self.discard(worker, at, out);
            }
        }
        true
    }

    /// Queues the extra scans behind all others, at the workers that have time for them. On a slow or
    /// saturated disk they would hold up the pulls of splits that no other worker serves.
    pub(super) fn queue_extra_scans(&mut self, view: View) {
        let (resources, mut has_time) = (view.fleet.resources(), ByWorker::<bool>::default());
        for worker in view.fleet.willing() {
            has_time[worker] = resources.speed(worker, Direction::Outbound) >= SLOW
                && resources.disk_busy(worker) < MARGIN;
        }
        for (at, state) in self.splits.iter().enumerate() {
            let is_extra = |&it: &_| Some(it) != state.assignee && !state.is_begun_by(it);
            for holder in state.holders(view).filter(is_extra).filter(|&it| has_time[it]) {
                self.workers[holder].queue.push_back(at);
            }
        }
    }
}
