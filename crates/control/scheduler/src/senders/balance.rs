//! Spreads the splits over their holders in proportion to what each can send.
//!
//! The balance need not be fine. Blocks are only half of what a worker sends; the rest is copies
//! of its segments, and a sender with more than its share simply gets fewer tasks.

use lazyjoin_model::{Direction, LARGE_CLUSTER_WORKERS_MIN, Location, WorkerId, WorkerState};
use lazyjoin_protocol::session::Computation;

use super::{Senders, SplitState};
use crate::by_worker::ByWorker;
use crate::costs::cheapest;
use crate::fleet::{OVERDUE_MIN, STUCK_AFTER};
use crate::interface::{Step, View};
use crate::resources::{CRAWLING, MARGIN, SLOW};
use crate::shares::Shares;

/// A split is taken from its owner only while this part of the owner's load is yet to be scanned,
/// or so many times the part that all workers have left. Few are then holding up many.
const STEAL_FROM_LOCAL_HOT_ABOVE: f64 = 0.3;
const LAGGARD_FACTOR: f64 = 8.0;
const SWEEPS_MAX: usize = 4;
/// A scan that takes this many times the usual is begun again by another holder.
const OVERDUE_FACTOR: u32 = 5;

impl Senders {
    pub(super) fn balance(&mut self, view: View, shares: &Shares) {
        self.weigh(view, shares);
        self.find_spared(view, shares);
        let floor = if shares.are_fixed() { STUCK_AFTER } else { 2 * OVERDUE_MIN };
        let usual = self.scan_time.unwrap_or(floor);
        let allowed = (usual * OVERDUE_FACTOR).max(floor).min(view.wait_max);
        let overdue_before = view.fleet.now().checked_sub(allowed);
        let (job, seconds_left) = (self.job, self.seconds_left);
        let mut overdue = ByWorker::<u32>::default();
        for &(worker, at) in self.splits.iter().flat_map(|state| &state.scans) {
            overdue[worker] += u32::from(Some(at) < overdue_before);
        }
        // It is ordered no further scan, so the splits that wait for one would never become overdue.
        let is_full = |worker| {
            view.fleet.capacity(worker).is_some_and(|capacity| overdue[worker] > capacity.scans)
                && (!view.fleet.is_computing(worker) || view.stands_still())
        };
        let (mut can_serve, mut can_scan) = <(ByWorker<bool>, ByWorker<bool>)>::default();
        for worker in view.fleet.live() {
            // Nothing is scanned again for a worker that leaves only after the join has ended.
            can_serve[worker] = (view.fleet.state(worker) == WorkerState::Up
                || view.fleet.has_notice_for(worker, seconds_left / MARGIN))
                && !(view.stands_still() && view.fleet.serves_nobody(worker));
            can_scan[worker] =
                view.fleet.takes_work(worker) && !self.is_jammed(worker, view) && !is_full(worker);
        }
        let is_able = |senders: &Senders, state: &SplitState, worker| {
            let is_overdue = |&(by, at): &_| by == worker && Some(at) < overdue_before;
            let is_hung = |work| work == Computation::Scan(job, state.id);
            if state.scanned_by.contains(&worker) {
                return can_serve[worker];
            }
            can_scan[worker]
                && !senders.is_spared(worker, state)
                && !view.fleet.hung_work(worker).any(is_hung)
                && !state.scans.iter().any(is_overdue)
        };

        for at in 0..self.splits.len() {
            let state = &self.splits[at];
            let is_sound =
                |w| is_able(self, state, w) && state.holders(view).any(|holder| holder == w);
            if !state.assignee.is_some_and(is_sound) {
                let able = state.holders(view).filter(|&holder| is_able(self, state, holder));
                let fresh = |&w: &WorkerId| if state.is_begun_by(w) { SLOW } else { 1.0 };
                let away = |&w: &WorkerId| f64::from(state.owner != Some(w));
                let best =
                    cheapest(able, |w| self.relative_load(*w, state.bytes) * fresh(w) * away(w));
                // A holder that is leaving comes before one that keeps failing.
                let live = || state.holders(view).filter(|&w| view.fleet.is_live(w));
                let last_resort =
                    || live().find(|&w| view.fleet.is_fit(w)).or_else(|| live().next());
                let assignee = best.or_else(last_resort);
                let is_raced = state.scans.iter().any(|scan| Some(scan.1) < overdue_before);
                self.assign(at, assignee);
                self.splits[at].is_raced = is_raced;
            }
        }
        // The first worker to return is assigned every object. It must give up those that it has not begun
        // before its load is judged, or each one that follows would download the same splits again.
        for moves_begun in
            [false, true].into_iter().skip(usize::from(self.undownloaded_bytes() == 0.0))
        {
            for _ in 0..SWEEPS_MAX {
                let mut moved = false;
                for at in 0..self.splits.len() {
                    let state = &self.splits[at];
                    let is_able = |holder| is_able(self, state, holder);
                    if (moves_begun || !state.is_begun())
                        && let Some(better) = self.better_holder(state, is_able, view, shares)
                    {
                        self.assign(at, Some(better));
                        moved = true;
                    }
                }
                if !moved {
                    break;
                }
            }
        }
    }

    /// An overdue scan that ends first keeps its split. The scan that raced it would be of no use, and
    /// could hold the only thread of a worker whose tasks are now ready to be joined.
    pub(super) fn end_race(
        &mut self,
        winner: WorkerId,
        at: usize,
        view: View,
        shares: &Shares,
        out: &mut Vec<Step>,
    ) {
        let state = &self.splits[at];
        let is_enough = view.fleet.takes_work(winner)
            && shares.speed(view.fleet, winner, Direction::Outbound) >= SLOW
            && !self.workers[winner].is_unreachable_for_some
            && !self.scans_everywhere();
        let loser = state.assignee.filter(|it| !state.scanned_by.contains(it));
        if let Some(loser) = loser.filter(|_| state.is_raced && is_enough) {
            if state.is_begun_by(loser) {
                self.discard(loser, at, out);
            }
            self.assign(at, Some(winner));
        }
    }

    /// Every task waits for the slowest sender, which must also send the results of its own splits' local
    /// hot set. So a slow one gets well under its share: in the scenario `uneven` that took 46 s to 40 s.
    fn weigh(&mut self, view: View, shares: &Shares) {
        let mut total_weight = 0.0;
        for worker in view.fleet.live() {
            let speed = match self.undownloaded_bytes() > 0.0 {
                true => shares.task_speed(view.fleet, worker),
                false => shares.speed(view.fleet, worker, Direction::Outbound),
            };
            self.workers[worker].weight = match speed {
                _ if shares.are_fixed() => speed,
                ..CRAWLING if self.undownloaded_bytes() == 0.0 => {
                    view.fleet.resources().sending_speed(worker) / 100.0
                }
                ..CRAWLING => speed / 100.0,
                _ => speed * speed,
            };
            total_weight += self.workers[worker].weight;
        }
        self.live = view.fleet.live().count();
        self.fair_load = (self.total_bytes / total_weight).max(1.0);
    }

    fn better_holder(
        &self,
        state: &SplitState,
        is_able: impl Fn(WorkerId) -> bool,
        view: View,
        shares: &Shares,
    ) -> Option<WorkerId> {
        let assignee = state.assignee.filter(|&it| !state.stays_with(it, view))?;
        let relative_load = self.relative_load(assignee, 0.0);
        // To scan it again is worth it only if its load makes the assignee a slow sender. An object is downloaded
        // whole, however little of it is left to send.
        let is_worth_a_scan = || {
            let is_downloaded =
                state.is_begun() && matches!(state.file(view).location, Location::Object(_));
            let crawls = shares.task_speed(view.fleet, assignee) < CRAWLING;
            let part = if is_downloaded && !crawls { self.part_left } else { 1.0 };
            1.0 / (1.0 + (relative_load - 1.0) * part) < SLOW
                && !shares.are_fixed()
                && !view.fleet.is_in_grace(assignee, self.workers[assignee].scanned_bytes)
        };
        let limit = match state.is_begun_by(assignee) || state.owner == Some(assignee) {
            false => relative_load * 0.99,
            true if is_worth_a_scan() => relative_load * MARGIN,
            true => return None,
        };
        let others = state.holders(view).filter(|&holder| holder != assignee && is_able(holder));
        cheapest(others, |&holder| self.relative_load(holder, state.bytes))
            .filter(|&holder| self.relative_load(holder, state.bytes) < limit)
    }

    /// Takes over a split that nobody has begun, for a worker that has run out of its own. Processors at half
    /// the usual speed are never found slow, and cost a projected 32% without this, and 13% with it.
    pub(super) fn steal(&mut self, worker: WorkerId) -> Option<usize> {
        let part_min =
            STEAL_FROM_LOCAL_HOT_ABOVE.min(LAGGARD_FACTOR * (1.0 - self.scanned_fraction()));
        let is_ending =
            part_min < STEAL_FROM_LOCAL_HOT_ABOVE && self.live >= LARGE_CLUSTER_WORKERS_MIN;
        let load_max = 1.0 / if is_ending { SLOW } else { MARGIN };
        while let Some(at) = self.workers[worker].stealable.pop() {
            let state = &self.splits[at];
            let is_far_behind = |owner: WorkerId| {
                let sender = &self.workers[owner];
                sender.queue.len() as f64 * state.bytes > sender.load * part_min
            };
            if !state.is_begun()
                && state.keeper.is_none_or(|it| Some(it) != state.assignee)
                && !self.is_spared(worker, state)
                && !self.leaving_disks.contains(&(state.file_id(), worker))
                && state.owner.is_none_or(is_far_behind)
                && (state.split.only_dirty || self.relative_load(worker, state.bytes) < load_max)
            {
                self.assign(at, Some(worker));
                return Some(at);
            }
        }
        None
    }

    /// Whether a large cluster is going to wait for this worker's scans. Scans give way to transfers,
    /// so a slow machine that went on pulling would hardly scan at all. Extra scans would make every worker seem to lag.
    pub fn lags(&self, worker: WorkerId) -> bool {
        let left = self.workers[worker].queue.len() + self.workers[worker].scans as usize;
        let all_left = self.scope.splits().saturating_sub(self.scanned_splits);
        self.live >= LARGE_CLUSTER_WORKERS_MIN
            && !self.scans_everywhere()
            && all_left > 0
            && (all_left as f64) < (left * self.live) as f64 * SLOW
    }

    /// Finds what each slow sender has that no much faster holder could take over.
    pub(super) fn find_stranded(&mut self, view: View, shares: &Shares) {
        let mut speeds = ByWorker::<f64>::default();
        for worker in view.fleet.live() {
            speeds[worker] = shares.speed(view.fleet, worker, Direction::Outbound);
        }
        self.workers.values_mut().for_each(|it| it.stranded_load = 0.0);
        if view.fleet.live().all(|it| speeds[it] >= SLOW) {
            return;
        }
        for state in &self.splits {
            let Some(slow) = state.assignee.filter(|&it| speeds[it] < SLOW) else { continue };
            let is_faster = |it| view.fleet.takes_work(it) && speeds[slow] < speeds[it] * SLOW;
            if shares.are_fixed() || !state.holders(view).any(is_faster) {
                self.workers[slow].stranded_load += state.bytes;
            }
        }
    }

    /// The part of every task that this worker must send although it is slow.
    pub fn part_stranded(&self, worker: WorkerId) -> f64 {
        self.workers[worker].stranded_load / self.total_bytes.max(1.0)
    }

    /// The worker's load, with `more_bytes` added, over its fair load.
    fn relative_load(&self, worker: WorkerId, more_bytes: f64) -> f64 {
        let sender = &self.workers[worker];
        (sender.load + more_bytes) / (sender.weight * self.fair_load)
    }

    fn assign(&mut self, at: usize, assignee: Option<WorkerId>) {
        let state = &mut self.splits[at];
        state.is_raced = false;
        self.splits_without_assignee += usize::from(assignee.is_none());
        self.splits_without_assignee -= usize::from(state.assignee.is_none());
        if let Some(old) = std::mem::replace(&mut state.assignee, assignee) {
            self.workers[old].load -= state.bytes;
            self.moves += u64::from(state.is_begun_by(old) && assignee != Some(old));
        }
        if let Some(new) = assignee {
            self.workers[new].load += state.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::Span;

    use super::super::everywhere::Scanners;
    use super::*;
    use crate::local_hot::tests::planned;

    #[test]
    fn a_worker_does_not_lag_for_its_extra_scans() {
        let (plan, tables) = planned(&[(WorkerId(0), Span::new(0, 319))]);
        let mut senders = Senders::new(plan.inputs.left, &plan, tables.map(|it| it));
        senders.live = LARGE_CLUSTER_WORKERS_MIN;
        let mut lags = |scanners, queued| {
            senders.scanners = scanners;
            senders.workers[WorkerId(0)].queue = (0..queued).collect();
            senders.lags(WorkerId(0))
        };
        assert!(!lags(Scanners::Assignees, 10) && lags(Scanners::Assignees, 20));
        assert!(!lags(Scanners::AllHolders, 20));
    }
}
