//! Spares a worker whose inbound link crawls from fetching a sieve or a dirty set.
//!
//! It needs that before its first scan that tests keys. All such splits would wait for the fetch, and
//! so would the requests for the blocks of its other splits, which queue behind it.

use lazyjoin_model::{Direction, WorkerId};

use super::{Senders, SplitState};
use crate::interface::{Step, View};
use crate::resources::CRAWLING;
use crate::shares::Shares;

impl Senders {
    pub(super) fn find_spared(&mut self, view: View, shares: &Shares) {
        for worker in view.fleet.live() {
            let sender = &mut self.workers[worker];
            sender.is_spared_key_test = !sender.has_key_test
                && !shares.are_fixed()
                && shares.speed(view.fleet, worker, Direction::Inbound) < CRAWLING;
        }
    }

    pub(super) fn is_spared(&self, worker: WorkerId, split: &SplitState) -> bool {
        split.tests_keys && split.keeper != Some(worker) && self.workers[worker].is_spared_key_test
    }

    /// Takes back the scans that another holder now has, which ends the fetch.
    pub(super) fn stop_spared(&mut self, at: usize, out: &mut Vec<Step>) {
        let state = &self.splits[at];
        let mut scanning = state.scans.iter().map(|&(worker, _)| worker);
        if let Some(worker) =
            scanning.find(|&it| self.is_spared(it, state) && state.assignee != Some(it))
        {
            self.discard(worker, at, out);
        }
    }
}
