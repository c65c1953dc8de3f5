//! Takes back work that would end late, or never.
//!
//! Work on a worker that is gone, cut off or stuck moves under every policy. Work on one that is
//! merely slow moves only under `lazy`.

use std::time::Duration;

use lazyjoin_model::{Direction, SegmentId, WorkerId};
use lazyjoin_protocol::session::Computation;

use crate::claims::{Open, Stage};
use crate::shares::{CRAWLING, SLOW};
use crate::{Schedule, Step, View};

const STUCK_MIN: Duration = Duration::from_secs(15);
const STRETCH_PER_DOUBT: f64 = 1.3;
const DOUBTS_MAX: u32 = 30;
const OVERDUE_MIN_SECONDS: f64 = 1.0;
/// A move must gain at least this, since it throws away what was done.
const GAIN_MIN_SECONDS: f64 = 0.3;
/// A worker with this part of an even share to send is needed as a sender.
const DUTY_MIN: f64 = 0.6;
/// A slow worker keeps its claims for this part of the time that fetching them again would take.
const GRACE_PART: f64 = 0.03;
const REST_PER_PROBE: u32 = 3;
/// A claim that has outgrown both its estimate and an ordinary claim by this much is cut anew.
const OUTGROWN: f64 = 3.0;

/// How long work may take before it is doubted.
#[derive(Clone, Debug, Default)]
pub(crate) struct Doubts {
    join_mean: Duration,
    join_max: Duration,
    /// Each doubt lengthens the next wait, so that work which is just long does get done.
    doubts: u32,
}

impl Doubts {
    pub fn note_join(&mut self, took: Duration) {
        self.join_mean = (self.join_mean * 15 + took) / 16;
        self.join_max = self.join_max.max(took);
    }

    /// A segment was accepted with no doubted work left open, so the waits are long enough.
    pub fn forgive(&mut self) {
        self.doubts = self.doubts.saturating_sub(1);
    }

    fn doubt(&mut self) {
        self.doubts = DOUBTS_MAX.min(self.doubts + 1);
    }

    fn stretch(&self) -> f64 {
        STRETCH_PER_DOUBT.powi(self.doubts as i32)
    }
}

impl Schedule {
    pub(crate) fn unstick(&mut self, view: View, out: &mut Vec<Step>) {
        let (are_sources_ready, cut_off) = (self.senders.are_ready(), self.senders.cut_off(view));
        let can_hand_over = view.fleet.willing().any(|worker| {
            !self.receivers[worker].cut_off
                && self.shares.speed_both_ways(view.fleet, worker) >= SLOW
        });
        let is_window_claimed = self.is_window_claimed();
        for (worker, _) in view.roster.iter() {
            let is_live = view.fleet.is_live(worker);
            // A pull over a cut takes up to 20 s to fail. Others with nothing to do need not wait for that.
            let is_holding_up = view.fleet.waits_across_cut(worker)
                && (is_window_claimed || self.receivers[worker].cut_off);
            self.receivers[worker].cut_off = cut_off.contains(&worker) || is_holding_up;
            self.review_standing(worker, are_sources_ready, view, out);
            let is_slow = self.shares.speed_both_ways(view.fleet, worker) < SLOW;
            let since = self.receivers[worker].slow_since.or(Some(view.fleet.now()));
            self.receivers[worker].slow_since = since.filter(|_| is_slow);
            if can_hand_over && !self.shares.are_fixed() {
                self.free_choked(worker, view, out);
            }
            if is_live
                && can_hand_over
                && !self.shares.are_fixed()
                && self.is_slow_for_long(worker, view)
            {
                self.rest_inbound(worker, view, out);
                self.shed_excess(worker, view, out);
            }
        }
        self.recut_outgrown(out);
        if !self.shares.are_fixed() {
            self.redirect_slow_copies(view, out);
            self.race_the_last(are_sources_ready, view, out);
        }
    }

    /// A verdict rests on two rounds, and a worker may hold a quarter of an hour's work. So the more
    /// there is to throw away, the longer its link has to recover.
    fn is_slow_for_long(&self, worker: WorkerId, view: View) -> bool {
        self.receivers[worker].slow_since.is_some_and(|since| {
            let done_bytes: f64 =
                self.claims.of(worker).map(|it| it.cost - it.unfetched_bytes()).sum();
            let slow_for = view.fleet.now() - since + 2 * view.fleet.round();
            slow_for.as_secs_f64() >= GRACE_PART * done_bytes / view.fleet.links().typical()
        })
    }

    /// Frees the cells of a worker that cannot get on. Its claims run on as spares, and count again
    /// if it recovers before anyone else takes them.
    fn review_standing(
        &mut self,
        worker: WorkerId,
        are_sources_ready: bool,
        view: View,
        out: &mut Vec<Step>,
    ) {
        let (fleet, receiver) = (view.fleet, self.receivers[worker].clone());
        let stuck_after = STUCK_MIN.max(self.doubts.join_max * 4).mul_f64(self.doubts.stretch());
        let is_old = |at: Duration| fleet.now() - at > stuck_after;
        let mut is_stuck = false;

        for open in Vec::from_iter(self.claims.of(worker).copied()) {
            let id = open.claim.id;
            let is_idle = is_old(open.stage_since)
                && match open.stage {
                    // A claim adopted from another leader may be joining, for all that is known.
                    Stage::Fetching { .. } => {
                        are_sources_ready
                            && is_old(fleet.received_at(worker).max(receiver.wrote_at))
                    }
                    // Until some join has ended, nothing says that another worker would be quicker.
                    Stage::Joining => {
                        is_old(receiver.wrote_at)
                            && !(fleet.is_computing(worker) && self.doubts.join_max.is_zero())
                    }
                    Stage::Copying(_) => false,
                };
            let is_hung = fleet.hung_work(worker).any(|work| work == Computation::Join(id));
            let is_hopeless = is_idle || is_hung || self.copies.is_hopeless(id);
            let is_blocked = !fleet.delivers(worker)
                || fleet.is_disk_stalled(worker)
                || (fleet.is_wedged(worker) && !open.is_written())
                || (receiver.cut_off && open.is_fetching());
            if !self.claims.is_spare(id) && (is_hopeless || is_blocked) {
                is_stuck |= is_hopeless;
                self.claims.make_spare(id);
                self.moves += 1;
            } else if !is_hopeless && !is_blocked && fleet.takes_work(worker) {
                self.claims.promote(id);
            }
        }
        if is_stuck {
            self.doubts.doubt();
            self.strike(worker, "its claims do not advance", view, out);
        }
    }

    /// All that a choked link can carry is needed for its heartbeats and its loans.
    fn free_choked(&mut self, worker: WorkerId, view: View, out: &mut Vec<Step>) {
        if view.fleet.links().is_choked(worker) {
            for id in Vec::from_iter(self.claims.of(worker).map(|open| open.claim.id)) {
                self.revoke(id, "its link is choked", out);
                self.moves += 1;
            }
        }
    }

    /// A full, crawling inbound link delays the requests and acknowledgements for all that its worker
    /// sends. That is worth far more than what the link could receive, so it is only probed.
    fn rest_inbound(&mut self, worker: WorkerId, view: View, out: &mut Vec<Step>) {
        let is_drowning = view.fleet.links().is_drowning(worker);
        let must_send = self.senders.duty(worker) * view.fleet.live().count() as f64 > DUTY_MIN
            || self.senders.is_lending(worker, view);
        let pulling = || self.claims.of(worker).filter(|open| open.unfetched_bytes() > 0.0);
        let probe = view.fleet.probe();
        let is_probed = pulling().any(|open| view.fleet.now() > open.stage_since + probe);
        let is_faster = |other| self.shares.speed_both_ways(view.fleet, other) >= SLOW;
        if is_drowning && must_send && is_probed && view.fleet.willing().any(is_faster) {
            self.receivers[worker].rests_until = view.fleet.now() + probe * REST_PER_PROBE;
            self.receivers[worker].relieved_at = view.fleet.now();
            for id in Vec::from_iter(pulling().map(|open| open.claim.id)) {
                self.revoke(id, "its link must rest", out);
                self.moves += 1;
            }
        }
    }

    /// Revokes the claims that a slow worker would finish after the others could redo them.
    fn shed_excess(&mut self, worker: WorkerId, view: View, out: &mut Vec<Step>) {
        if view.fleet.now() < self.receivers[worker].probed_until {
            return;
        }
        let counted = self.claims.of(worker).filter(|open| !self.claims.is_spare(open.claim.id));
        let (at_home, mut others): (Vec<Open>, Vec<Open>) =
            counted.partition(|open| self.homes.is_local(worker, open.claim.cover));
        let left = |open: &Open| open.unfetched_bytes() + self.uncopied_bytes(open);
        others.sort_by(|a, b| left(a).total_cmp(&left(b)));

        let mut backlog = self.fixed_backlog(worker);
        // Cells of a home that it keeps would come straight back to it. Its splits must move first.
        for open in at_home {
            backlog.add(open.unfetched_bytes(), self.uncopied_bytes(&open));
            if self.seconds_for(worker, backlog, view) > self.deadline(open.cost, view)
                && self.shares.speed(view.fleet, worker, Direction::Outbound) < 1.0
            {
                self.senders.relieve(worker);
            }
        }
        for open in others {
            let mut with_it = backlog;
            with_it.add(open.unfetched_bytes(), self.uncopied_bytes(&open));
            if self.seconds_for(worker, with_it, view) > self.deadline(open.cost, view) {
                self.revoke(open.claim.id, "it would end late", out);
                self.receivers[worker].relieved_at = view.fleet.now();
                self.moves += 1;
            } else {
                backlog = with_it;
            }
        }
    }

    fn redirect_slow_copies(&mut self, view: View, out: &mut Vec<Step>) {
        let typical = view.fleet.links().typical();
        for (id, attempt) in Vec::from_iter(self.copies.attempts()) {
            let speed = self.shares.speed(view.fleet, attempt.to, Direction::Inbound);
            let seconds = self.copies.backlog(attempt.to) / (speed * typical);
            let afresh = self.seconds_afresh(attempt.bytes_left, view) + GAIN_MIN_SECONDS;
            // Even with time to spare, a copy that crawls holds back the claims of its writer.
            let spare_seconds = if speed < CRAWLING { 0.0 } else { self.outlook.seconds_left };
            let is_late = speed < SLOW && seconds > afresh + spare_seconds;
            let is_faster = |to| {
                self.shares.speed(view.fleet, to, Direction::Inbound) >= SLOW
                    && !view.fleet.is_disk_slow(to)
            };
            if (is_late || view.fleet.is_disk_slow(attempt.to))
                && view.fleet.now() > attempt.started_at + 5 * view.fleet.pace()
                && self.copies.other_targets(id, view.fleet, view.roster).any(is_faster)
            {
                self.copies.redirect(id, out);
                self.moves += 1;
            }
        }
    }

    /// With few transfers left, no link has the backlog by which it could be found slow. But most
    /// workers are idle, so whatever is overdue can be raced for nothing.
    fn race_the_last(&mut self, are_sources_ready: bool, view: View, out: &mut Vec<Step>) {
        let is_end =
            self.is_window_claimed() && self.claims.counted_len() <= view.fleet.live().count() / 2;
        if !is_end {
            return;
        }
        let is_overdue = |since: Duration, cost: f64| {
            let usual = self.seconds_afresh(cost, view) + 2.0 * self.doubts.join_mean.as_secs_f64();
            let allowed = (2.0 * usual).max(OVERDUE_MIN_SECONDS) * self.doubts.stretch();
            (view.fleet.now() - since).as_secs_f64() > allowed
        };
        // A second claim would only wait for the same sender, and slow the first.
        let is_source_slow = view.fleet.live().any(|worker| {
            self.senders.duty(worker) > 0.0
                && self.shares.speed(view.fleet, worker, Direction::Outbound) < CRAWLING
        });
        let can_refetch = are_sources_ready && !is_source_slow;
        let claims: Vec<SegmentId> = (self.claims.counted())
            .filter(|open| can_refetch && is_overdue(open.stage_since, open.cost))
            .filter(|open| self.is_worth_racing(open, view))
            .map(|open| open.claim.id)
            .collect();
        let repairs: Vec<SegmentId> = (self.copies.attempts())
            .filter(|(id, _)| self.claims.get(*id).is_none())
            .filter(|(_, attempt)| is_overdue(attempt.started_at, self.copies.backlog(attempt.to)))
            .map(|(id, _)| id)
            .filter(|&id| self.copies.other_targets(id, view.fleet, view.roster).next().is_some())
            .collect();

        if !claims.is_empty() || !repairs.is_empty() {
            self.doubts.doubt();
        }
        self.moves += (claims.len() + repairs.len()) as u64;
        for id in claims {
            let worker = self.claims.get(id).expect("it was just listed").worker;
            self.claims.make_spare(id);
            self.strike(worker, "it is holding up the end", view, out);
        }
        for id in repairs {
            self.copies.redirect(id, out);
        }
    }

    /// A copy that will be done before a new claim could be is left alone.
    fn is_worth_racing(&self, open: &Open, view: View) -> bool {
        let Stage::Copying(written) = open.stage else { return true };
        let Some(attempt) = self.copies.attempt(open.claim.id) else { return false };
        // If a second copy is as late as the first, a third would only share the same slow link.
        let is_copying = |rival| self.copies.attempt(rival).is_some();
        if self.claims.rivals(open.claim.id).into_iter().any(is_copying) {
            return false;
        }
        let seconds = (view.fleet.now() - attempt.started_at).as_secs_f64();
        let done_bytes = (written.facts.bytes as f64 - attempt.bytes_left).max(1.0);
        let afresh = self.seconds_afresh(open.cost, view) + self.doubts.join_mean.as_secs_f64();
        seconds * attempt.bytes_left / done_bytes > afresh + GAIN_MIN_SECONDS
    }

    /// A key can turn hot after its partition was bound.
    pub(crate) fn recut_outgrown(&mut self, out: &mut Vec<Step>) {
        let outgrown = self.claims.all().filter(|open| {
            let expected = self.outlook.claim_bytes.max(open.claim.bytes as f64);
            open.is_fetching() && self.sizes.bytes(open.claim.cover) > OUTGROWN * expected
        });
        for id in Vec::from_iter(outgrown.map(|open| open.claim.id)) {
            self.milestones += 1;
            self.revoke(id, "it has outgrown its estimate", out);
        }
    }

    /// The latest that a claim may end, in seconds from now, before it is better redone elsewhere.
    fn deadline(&self, cost: f64, view: View) -> f64 {
        self.outlook.seconds_left + 2.0 * self.seconds_afresh(cost, view) + GAIN_MIN_SECONDS
    }
}
