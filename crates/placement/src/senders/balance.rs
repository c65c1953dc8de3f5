//! Spreads the splits over their holders in proportion to what each can send.
//!
//! The balance need not be fine. Blocks are only half of what a worker sends; the rest is copies
//! of its segments, and a sender with more than its share simply gets fewer claims.

use std::time::Duration;

use lazyjoin_model::{Direction, WorkerId, WorkerState};
use lazyjoin_protocol::session::Computation;

use super::{Senders, SplitState};
use crate::shares::CRAWLING;
use crate::{Shares, View, cheapest};

/// A split that has been scanned moves only from a sender with this many times its fair load.
const RESCAN_ABOVE: f64 = 1.5;
/// And only to one that would then be this much better off, so that it does not come back.
const RESCAN_GAIN: f64 = 0.85;
/// A slow link is full before a fast one is, and then has no slack for its share of everything.
const SLOW_LINK_DISCOUNT: f64 = 0.72;
const RELIEF: f64 = 0.45;
const STEAL_BELOW: f64 = 1.2;
/// A split is taken from its owner only while this part of the owner's load is yet to be scanned.
const STEAL_FROM_HOME_ABOVE: f64 = 0.3;
const PASSES_MAX: usize = 4;
/// A scan that takes this many times the usual is begun again by another holder.
const OVERDUE_FACTOR: u32 = 5;
const OVERDUE_MIN: Duration = Duration::from_secs(2);
const OVERDUE_MIN_FIXED: Duration = Duration::from_secs(15);

impl Senders {
    pub(super) fn balance(&mut self, view: View, shares: &Shares) {
        self.weigh(view, shares);
        let floor = if shares.are_fixed() { OVERDUE_MIN_FIXED } else { OVERDUE_MIN };
        let usual = self.scan_time.unwrap_or(floor);
        let overdue_before = view.fleet.now().checked_sub((usual * OVERDUE_FACTOR).max(floor));
        let job = self.job;
        let is_able = |state: &SplitState, worker| {
            let is_overdue = |&(by, at): &_| by == worker && Some(at) < overdue_before;
            let can_serve = view.fleet.state(worker) == WorkerState::Up;
            let is_hung = |work| work == Computation::Scan(job, state.id);
            let can_scan = view.fleet.takes_work(worker)
                && !view.fleet.hung_work(worker).any(is_hung)
                && !state.scans.iter().any(is_overdue);
            if state.scanned_by.contains(&worker) { can_serve } else { can_scan }
        };

        for at in 0..self.splits.len() {
            let state = &self.splits[at];
            let is_sound = |w| is_able(state, w) && state.holders(view).any(|holder| holder == w);
            if !state.assignee.is_some_and(is_sound) {
                let able = state.holders(view).filter(|&holder| is_able(state, holder));
                let fresh = |&w: &WorkerId| if state.is_begun_by(w) { 1.0 } else { RESCAN_ABOVE };
                let away = |&w: &WorkerId| f64::from(state.owner != Some(w));
                let best = cheapest(able, |w| self.strain(*w, state.bytes) * fresh(w) * away(w));
                let last_resort = || state.holders(view).find(|&w| view.fleet.is_live(w));
                self.assign(at, best.or_else(last_resort));
            }
        }
        for _ in 0..PASSES_MAX {
            let mut moved = false;
            for at in 0..self.splits.len() {
                let state = &self.splits[at];
                let able = || state.holders(view).filter(|&holder| is_able(state, holder));
                if let Some(better) = self.better_holder(state, able, shares) {
                    self.assign(at, Some(better));
                    moved = true;
                }
            }
            if !moved {
                break;
            }
        }
    }

    fn weigh(&mut self, view: View, shares: &Shares) {
        let mut total_weight = 0.0;
        for worker in view.fleet.live() {
            let speed = shares.speed(view.fleet, worker, Direction::Outbound);
            self.workers[worker].weight = match speed {
                _ if shares.are_fixed() => speed,
                ..CRAWLING => speed / 100.0,
                ..1.0 if self.workers[worker].is_relieved => speed * RELIEF,
                ..1.0 => speed * SLOW_LINK_DISCOUNT,
                _ => speed,
            };
            total_weight += self.workers[worker].weight;
        }
        self.fair_load = (self.total_bytes / total_weight).max(1.0);
    }

    fn better_holder<I: Iterator<Item = WorkerId>>(
        &self,
        state: &SplitState,
        able: impl Fn() -> I,
        shares: &Shares,
    ) -> Option<WorkerId> {
        let assignee = state.assignee?;
        let others = || able().filter(|&holder| holder != assignee);
        // An owner whose link has recovered still has the runs.
        let is_back = |owner: &WorkerId| {
            *owner != assignee
                && state.scanned_by.contains(owner)
                && self.workers[*owner].weight >= 1.0
                && others().any(|holder| holder == *owner)
        };
        if let Some(owner) =
            state.owner.filter(is_back).filter(|&it| self.strain(it, state.bytes) < STEAL_BELOW)
        {
            return Some(owner);
        }
        let strain = self.strain(assignee, 0.0);
        let limit = match state.is_begun_by(assignee) || state.owner == Some(assignee) {
            false => strain * 0.99,
            true if strain > RESCAN_ABOVE && !shares.are_fixed() => strain * RESCAN_GAIN,
            true => return None,
        };
        cheapest(others(), |&holder| self.strain(holder, state.bytes))
            .filter(|&holder| self.strain(holder, state.bytes) < limit)
    }

    /// Takes over a split that nobody has begun, for a worker that has run out of its own.
    pub(super) fn steal(&mut self, worker: WorkerId) -> Option<usize> {
        while let Some(at) = self.workers[worker].stealable.pop() {
            let state = &self.splits[at];
            let is_far_behind = |owner: WorkerId| {
                let sender = &self.workers[owner];
                sender.queue.len() as f64 * state.bytes > sender.load * STEAL_FROM_HOME_ABOVE
            };
            if !state.is_begun()
                && state.owner.is_none_or(is_far_behind)
                && self.strain(worker, state.bytes) < STEAL_BELOW
            {
                self.assign(at, Some(worker));
                return Some(at);
            }
        }
        None
    }

    /// The worker's load, with `more_bytes` added, over its fair load.
    fn strain(&self, worker: WorkerId, more_bytes: f64) -> f64 {
        let sender = &self.workers[worker];
        (sender.load + more_bytes) / (sender.weight * self.fair_load)
    }

    fn assign(&mut self, at: usize, assignee: Option<WorkerId>) {
        let state = &mut self.splits[at];
        if let Some(old) = std::mem::replace(&mut state.assignee, assignee) {
            self.workers[old].load -= state.bytes;
            self.moves += u64::from(state.is_begun_by(old) && assignee != Some(old));
        }
        if let Some(new) = assignee {
            self.workers[new].load += state.bytes;
        }
    }
}
