//! A worker is *jammed* when all the scans that it can run for a join wait for an input that hangs.
//!
//! It would never begin the rest of its splits, so those would never be overdue. They go to their
//! other holders at once. The worker is still fit for tasks and copies, and for other joins.

use lazyjoin_model::WorkerId;
use lazyjoin_protocol::session::Computation;

use super::Senders;
use crate::interface::{Step, View};

impl Senders {
    pub(super) fn is_jammed(&self, worker: WorkerId, view: View) -> bool {
        let hung = self.hung_scans(worker, view).count() as u32;
        view.fleet.capacity(worker).is_some_and(|capacity| hung >= capacity.scans.max(1))
    }

    /// Makes room for a split that no other holder can scan, since its file may be on a sound disk.
    pub(super) fn ease_jam(&mut self, worker: WorkerId, view: View, out: &mut Vec<Step>) {
        let is_its_own = |&at: &usize| self.splits[at].assignee == Some(worker);
        if self.is_jammed(worker, view) && self.workers[worker].queue.iter().any(is_its_own) {
            let is_done = |&at: &usize| !self.splits[at].scanned_by.is_empty();
            let needless = self.hung_scans(worker, view).find(is_done);
            needless.into_iter().for_each(|at| self.discard(worker, at, out));
        }
    }

    /// The positions of their splits.
    fn hung_scans(&self, worker: WorkerId, view: View) -> impl Iterator<Item = usize> {
        view.fleet.scans_with_hung_input(worker).filter_map(move |work| match work {
            Computation::Scan(job, split) if job == self.job && self.is_scanning(worker, split) => {
                Some(self.position(split))
            }
            _ => None,
        })
    }
}
