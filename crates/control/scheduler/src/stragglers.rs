//! Takes back work that would end late, or never.
//!
//! There are three reasons to do so:
//!
//! - Its worker is lost, cut off, leaving or stuck. This holds under every policy.
//! - Its worker is slow, and the work is late by [`Forecast::is_late`](crate::forecast::Forecast::is_late).
//! - It is among the last of the join, and overdue. Idle workers then race it with a speculative task.

use std::time::Duration;

use lazyjoin_model::{Cover, Direction, SegmentId, WorkerId};
use lazyjoin_protocol::session::Computation;

use crate::by_worker::ByWorker;
use crate::copies::Attempt;
use crate::fleet::{OVERDUE_MIN, STUCK_AFTER};
use crate::forecast::{Backlog, Forecast, GAIN_MIN_SECONDS};
use crate::interface::{Step, View};
use crate::resources::{CRAWLING, Resource, SLOW};
use crate::state::JoinState;
use crate::tasks::{OpenTask, TaskPhase};

/// Each timeout makes the next this much longer, so that work which is just long does get done.
const TIMEOUT_GROWTH: f64 = 1.3;
const TIMEOUTS_COUNTED_MAX: i32 = 30;
/// A task that is as large as so many ordinary ones gets only one rival.
const OVERSIZED_TASKS: f64 = 4.0;
/// The last cells of a join are taken from slow workers only so often. If all links have slowed, only
/// the one that is at work shows it, and each worker would lose them in its turn. They are still raced.
const LAST_MOVES_MAX: usize = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Stragglers {
    /// When each worker last wrote a segment.
    wrote_at: ByWorker<Duration>,
    /// Of the time that joins have taken.
    join_mean: Duration,
    join_max: Duration,
    /// How many timeouts have lately proved needed.
    timeouts: i32,
    /// The tasks and copies that were taken from one worker for another.
    pub moves: u64,
    /// What had been done of those that were taken because their worker seemed slow.
    wasted_bytes: f64,
    /// The cells that were taken for that reason after their pass had ended. That costs a whole scan, and
    /// they may go back to the same worker, so it is done only once for each.
    rescanned: Vec<Cover>,
    /// Whether every cell of the pass had a task when this review began.
    is_ending: bool,
    /// The cells that were taken for that reason at such a time, once for each time.
    last_moves: Vec<Cover>,
}

impl Stragglers {
    pub fn note_written(&mut self, open: &OpenTask, now: Duration) {
        let wrote_before_at = std::mem::replace(&mut self.wrote_at[open.worker], now);
        if open.phase == TaskPhase::Joining {
            let took = now - open.phase_since.max(wrote_before_at);
            (self.join_mean, self.join_max) =
                ((self.join_mean * 15 + took) / 16, self.join_max.max(took));
        }
    }

    /// A segment was accepted with no speculative task left open, so the timeouts are long enough.
    pub fn shorten_timeouts(&mut self) {
        self.timeouts = (self.timeouts - 1).max(0);
    }

    fn lengthen_timeouts(&mut self) {
        self.timeouts = (self.timeouts + 1).min(TIMEOUTS_COUNTED_MAX);
    }

    pub fn review(&mut self, join: &mut JoinState, view: View, out: &mut Vec<Step>) {
        self.revoke_from_leavers(join, view, out);
        let (are_sources_ready, cut_off) = (join.senders.are_ready(), join.senders.cut_off(view));
        let is_fast = |join: &JoinState, worker| join.shares.task_speed(view.fleet, worker) >= SLOW;
        // While an input file has no live holder, no task can end anywhere, so no move gains anything.
        let may_move = !join.shares.are_fixed()
            && self.may_waste(join)
            && join.senders.are_available()
            && view.fleet.willing().any(|it| !join.receivers[it].is_cut_off && is_fast(join, it));
        self.is_ending = join.is_pass_assigned();
        for (worker, _) in view.roster.iter() {
            // A pull over a cut takes up to 20 s to fail. Others with nothing to do need not wait for that.
            let is_holding_up = view.fleet.waits_across_cut(worker)
                && (self.is_ending || join.receivers[worker].is_cut_off);
            join.receivers[worker].is_cut_off = cut_off.contains(&worker) || is_holding_up;
            self.free_stuck_tasks(worker, are_sources_ready, join, view, out);

            let done_bytes =
                || join.tasks.of(worker).map(|open| open.cost - open.unfetched_bytes()).sum();
            if may_move && view.fleet.resources().is_overloaded(worker) {
                // All that its link can carry is needed for its heartbeats and for its files' replicas.
                self.revoke(worker, |_| true, "its link is overloaded", join, out);
            } else if may_move
                && view.fleet.is_live(worker)
                && !is_fast(join, worker)
                && !view.fleet.is_in_grace(worker, done_bytes())
            {
                self.rest_inbound_link(worker, join, view, out);
                self.revoke_late_tasks(worker, join, out);
            }
        }
        if !join.shares.are_fixed() {
            self.redirect_late_copies(join, view, out);
            self.race_the_last(are_sources_ready, join, view, out);
        }
    }

    /// A speed is measured against the other workers'. Where all wait for one thing, or all are slow
    /// in bursts, each seems slow in its turn, and work could be passed round for ever. So a join
    /// throws away no more than its own size for that reason. Stuck work is still freed and raced.
    fn may_waste(&self, join: &JoinState) -> bool {
        let Forecast { input_bytes, assigned_bytes, unassigned_bytes, .. } = join.forecast;
        self.wasted_bytes <= input_bytes.max(assigned_bytes + unassigned_bytes)
    }

    /// A worker that is draining or retiring finishes the tasks that can end soon. But no task can
    /// end before the scan does, and a worker with nobody to hand over to may retire with tasks open.
    fn revoke_from_leavers(&mut self, join: &mut JoinState, view: View, out: &mut Vec<Step>) {
        if !join.senders.is_scanned() {
            for leaver in view.fleet.live().filter(|&worker| view.fleet.is_leaving(worker)) {
                self.revoke(leaver, OpenTask::is_fetching, "its worker is leaving", join, out);
            }
        }
        join.revoke_all(
            |_, open| view.roster.get(open.worker).is_none(),
            "its worker has retired",
            out,
        );
    }

    fn revoke(
        &mut self,
        worker: WorkerId,
        is_doomed: impl Fn(&OpenTask) -> bool,
        reason: &str,
        join: &mut JoinState,
        out: &mut Vec<Step>,
    ) {
        let doomed = join.tasks.of(worker).filter(|open| is_doomed(open));
        for id in Vec::from_iter(doomed.map(|open| open.task.id)) {
            join.revoke(id, reason, out);
            self.moves += 1;
        }
    }

    /// Frees the cells of a worker that cannot get on. Its tasks run on as speculative ones, and
    /// count again if it recovers before anyone else takes their cells.
    fn free_stuck_tasks(
        &mut self,
        worker: WorkerId,
        are_sources_ready: bool,
        join: &mut JoinState,
        view: View,
        out: &mut Vec<Step>,
    ) {
        let (fleet, wrote_at) = (view.fleet, self.wrote_at[worker]);
        let timeout =
            STUCK_AFTER.max(self.join_max * 4).mul_f64(TIMEOUT_GROWTH.powi(self.timeouts));
        let is_old = |at: Duration| fleet.now() - at > timeout.min(view.wait_max);
        let mut has_timed_out = false;

        for open in Vec::from_iter(join.tasks.of(worker).copied()) {
            let id = open.task.id;
            let is_idle = is_old(open.phase_since)
                && match open.phase {
                    // A task adopted from another leader may be joining, for all that is known.
                    TaskPhase::Fetching { .. } => {
                        are_sources_ready && is_old(fleet.received_at(worker).max(wrote_at))
                    }
                    // Until some join has ended, nothing says that another worker would be quicker.
                    TaskPhase::Joining => {
                        let may_be_long = fleet.is_computing(worker) && self.join_max.is_zero();
                        is_old(wrote_at) && (!may_be_long || view.stands_still())
                    }
                    TaskPhase::Copying(_) => false,
                };
            let is_hung = fleet.hung_work(worker).any(|work| work == Computation::Join(id));
            let is_stuck = is_idle || is_hung || join.copies.is_given_up(id, view);
            let is_blocked = !fleet.delivers(worker)
                || fleet.is_disk_stalled(worker)
                || (fleet.are_all_threads_hung(worker) && !open.is_written())
                || (join.receivers[worker].is_cut_off && open.is_fetching());
            if !join.tasks.is_speculative(id) && (is_stuck || is_blocked) {
                let is_cut_off = join.receivers[worker].is_cut_off;
                tracing::debug!(%worker, cover = ?open.task.cover, is_stuck, is_cut_off, "raced");
                has_timed_out |= is_stuck;
                join.tasks.make_speculative(id);
                self.moves += 1;
            } else if !is_stuck && !is_blocked && fleet.takes_work(worker) {
                join.tasks.promote(id);
            }
        }
        if has_timed_out {
            self.lengthen_timeouts();
            join.back_off(worker, "its tasks do not advance", view, out);
        }
    }

    /// A full, crawling inbound link delays the requests and acknowledgements for all that its worker
    /// sends. That is worth far more than what the link could receive, so the link is left idle, and only
    /// tried now and then. Without this, the scenario `one-copy` took 34.7 s in place of 32.4.
    fn rest_inbound_link(
        &mut self,
        worker: WorkerId,
        join: &mut JoinState,
        view: View,
        out: &mut Vec<Step>,
    ) {
        let (now, trial) = (view.fleet.now(), view.fleet.time_to_judge());
        let must_send =
            join.senders.part_served(worker) > 0.0 || join.senders.is_sending_replica(worker, view);
        let is_pulling = |open: &OpenTask| open.unfetched_bytes() > 0.0;
        let was_tried =
            join.tasks.of(worker).any(|it| is_pulling(it) && now > it.phase_since + trial);
        if view.fleet.resources().is_inbound_flooded(worker) && must_send && was_tried {
            join.receivers[worker].rests_until = now + 3 * trial;
            for open in Vec::from_iter(join.tasks.of(worker).copied().filter(is_pulling)) {
                self.take_from_slow(&open, "its link must rest", join, out);
            }
        }
    }

    /// Returns false, and leaves the task, if it has been moved too often.
    fn take_from_slow(
        &mut self,
        open: &OpenTask,
        reason: &str,
        join: &mut JoinState,
        out: &mut Vec<Step>,
    ) -> bool {
        let earlier = self.last_moves.iter().filter(|it| it.overlaps(open.task.cover));
        let may_move = earlier.count() < LAST_MOVES_MAX;
        if may_move {
            join.revoke(open.task.id, reason, out);
            self.last_moves.extend(self.is_ending.then_some(open.task.cover));
            self.moves += 1;
        }
        may_move
    }

    /// A slow worker keeps the tasks that are nearest their end, as many as it can finish in time.
    fn revoke_late_tasks(&mut self, worker: WorkerId, join: &mut JoinState, out: &mut Vec<Step>) {
        let counted = join.tasks.of(worker).filter(|open| !join.tasks.is_speculative(open.task.id));
        let needs_scan = |join: &JoinState, cover| !join.passes.cover().encloses(cover);
        let (kept, mut others): (Vec<OpenTask>, Vec<_>) = counted.partition(|open| {
            // The cells of a local hot set would come straight back to it. Its splits must move first.
            join.local_hot.is_local(worker, open.task.cover)
                || (needs_scan(join, open.task.cover)
                    && self.rescanned.iter().any(|it| it.overlaps(open.task.cover)))
        });
        let bytes_left = |open: &OpenTask| {
            let backlog = join.backlog_of(open);
            backlog.inbound_bytes + backlog.outbound_bytes
        };
        others.sort_by(|a, b| bytes_left(a).total_cmp(&bytes_left(b)));

        let mut backlog =
            kept.iter().fold(join.fixed_backlog(worker), |sum, open| sum + join.backlog_of(open));
        for open in others {
            if join.forecast.is_late(worker, backlog + join.backlog_of(&open), open.cost)
                && self.take_from_slow(&open, "it would end late", join, out)
            {
                self.rescanned.extend(needs_scan(join, open.task.cover).then_some(open.task.cover));
                self.wasted_bytes += open.cost - open.unfetched_bytes();
            } else {
                backlog = backlog + join.backlog_of(&open);
            }
        }
    }

    /// A copy leaves a slow target if it is late by the rule. It leaves one that crawls in any case, since
    /// it holds back the other tasks of its writer. One that has arrived on a slow disk and waits for its
    /// sync has no bytes left to show for it. Without this, the scenario `wander` took 39.6 s in place of 37.4.
    fn redirect_late_copies(&mut self, join: &mut JoinState, view: View, out: &mut Vec<Step>) {
        let (fleet, resources) = (view.fleet, view.fleet.resources());
        let speed = |worker| resources.speed(worker, Direction::Inbound);
        let to_slow_targets = join.copies.attempts().filter(|(_, it)| speed(it.to) < SLOW);
        for (id, Attempt { to, bytes_left, started_at, .. }) in Vec::from_iter(to_slow_targets) {
            let backlog = Backlog { inbound_bytes: join.copies.backlog(to), outbound_bytes: 0.0 };
            let is_late = join.forecast.is_late(to, backlog, bytes_left)
                || speed(to) < CRAWLING
                || resources.speed_of(to, Resource::Disk) < SLOW;
            if is_late
                && self.may_waste(join)
                && fleet.now() > started_at + fleet.round()
                && join.copies.other_targets(id, fleet, view.roster).any(|it| speed(it) >= SLOW)
            {
                self.wasted_bytes += join.copies.arrived_bytes(id);
                join.copies.redirect(id, out);
                self.moves += 1;
            }
        }
    }

    /// With few transfers left, no resource has the backlog by which it could be found slow. But most
    /// workers are idle, so whatever is overdue can be raced for nothing.
    fn race_the_last(
        &mut self,
        are_sources_ready: bool,
        join: &mut JoinState,
        view: View,
        out: &mut Vec<Step>,
    ) {
        if !join.is_pass_assigned() || join.tasks.counted_len() > view.fleet.live().count() / 2 {
            return;
        }
        let is_overdue = |since: Duration, cost: f64| {
            let usual = join.forecast.seconds_to_redo(cost) + 2.0 * self.join_mean.as_secs_f64();
            let allowed =
                (2.0 * usual).max(OVERDUE_MIN.as_secs_f64()) * TIMEOUT_GROWTH.powi(self.timeouts);
            (view.fleet.now() - since).as_secs_f64() > allowed
        };
        // A second task would only wait for the same sender, and slow the first.
        let is_source_slow = view.fleet.live().any(|worker| {
            join.senders.part_served(worker) > 0.0
                && join.shares.speed(view.fleet, worker, Direction::Outbound) < CRAWLING
        });
        let can_refetch = are_sources_ready && !is_source_slow;
        let is_late = |open: &OpenTask| {
            is_overdue(open.phase_since, open.cost) && self.is_worth_racing(open, join, view)
        };
        // A worker that is known to crawl need not first be waited for. A race throws nothing away.
        let is_behind = |open: &OpenTask| {
            join.shares.task_speed(view.fleet, open.worker) < CRAWLING
                && join.tasks.rivals(open.task.id).is_empty()
                && join.forecast.seconds_for(open.worker, join.backlog_of(open))
                    > join.forecast.seconds_to_redo(open.cost)
        };
        let tasks: Vec<OpenTask> = (join.tasks.counted().copied())
            .filter(|open| can_refetch && (is_late(open) || is_behind(open)))
            .collect();
        let repairs: Vec<SegmentId> = (join.copies.attempts())
            .filter(|(id, _)| join.tasks.get(*id).is_none())
            // Another target would only begin again at the same slow holder.
            .filter(|(_, attempt)| {
                view.fleet.resources().speed(attempt.from, Direction::Outbound) >= SLOW
            })
            .filter(|(_, attempt)| is_overdue(attempt.started_at, join.copies.backlog(attempt.to)))
            .map(|(id, _)| id)
            .filter(|&id| join.copies.other_targets(id, view.fleet, view.roster).next().is_some())
            .collect();

        if !tasks.is_empty() || !repairs.is_empty() {
            self.lengthen_timeouts();
        }
        self.moves += (tasks.len() + repairs.len()) as u64;
        for open in tasks {
            join.tasks.make_speculative(open.task.id);
            join.receivers[open.worker].backed_off_at = Some(view.fleet.now());
            out.push(Step::Raced(open.worker));
        }
        repairs.into_iter().for_each(|id| join.copies.redirect(id, out));
    }

    /// A copy that will be done before a new task could be is left alone.
    fn is_worth_racing(&self, open: &OpenTask, join: &JoinState, view: View) -> bool {
        // A task that could not be cut, as of a key that must stay whole, may have most of the input. Each further
        // one would pull all of it from the same senders.
        if open.cost > OVERSIZED_TASKS * join.forecast.task_bytes
            && !join.tasks.rivals(open.task.id).is_empty()
        {
            return false;
        }
        let TaskPhase::Copying(written) = open.phase else { return true };
        let Some(attempt) = join.copies.attempt(open.task.id) else { return false };
        // If a second copy is as late as the first, a third would only share the same slow link.
        if join.tasks.rivals(open.task.id).into_iter().any(|it| join.copies.attempt(it).is_some()) {
            return false;
        }
        let seconds = (view.fleet.now() - attempt.started_at).as_secs_f64();
        let done_bytes = (written.stats.bytes as f64 - attempt.bytes_left).max(1.0);
        let redone_seconds =
            join.forecast.seconds_to_redo(open.cost) + self.join_mean.as_secs_f64();
        seconds * attempt.bytes_left / done_bytes > redone_seconds + GAIN_MIN_SECONDS
    }
}
