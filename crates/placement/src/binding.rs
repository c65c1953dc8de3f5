//! Binds partitions to receivers, as late as will keep their links full.
//!
//! A receiver gets a claim when it says that it is running out of things to pull. So shares follow
//! real speeds without any estimate. Estimates only hold a receiver back: from more than it could
//! send on, and from a claim that it would finish after everyone else.

use lazyjoin_model::{Cover, Direction, SegmentId, Span, WorkerId, are_pulls_tiny};
use lazyjoin_protocol::session::{Claim, JobOrder};

use crate::claims::{Open, Stage};
use crate::{Schedule, Step, View};

/// No claim can finish before the scan does, so filling the links until then takes many open
/// claims. This part of a share is what a lost receiver can waste.
const OPEN_SHARE_MAX: f64 = 0.6;
/// This part of the join stays unbound until the scan is over, to even out the end with.
const RESERVE: f64 = 0.15;
const OPEN_CLAIMS_MAX: usize = 96;
/// Even the slowest link gets this many, or it could never show that it has recovered.
const OPEN_CLAIMS_MIN: usize = 3;
/// Claims that are fetched and not yet copied. More than this, and the receiver is held up by its
/// processors or its outbound link rather than its inbound one.
const UNSENT_CLAIMS_MAX: f64 = 10.0;
/// A probe fills the queue of a link that is still slow, so this many of their lengths lie between.
const PROBES_APART: u32 = 10;
/// Sizes are estimates, so part of a receiver's room for blocks is left free.
const BLOCK_ROOM_USED: f64 = 0.6;

impl Schedule {
    pub(crate) fn bind_all(&mut self, view: View, out: &mut Vec<Step>) {
        if self.senders.is_scanned() {
            let shuffled = self.window.clip(self.sizes.shuffled());
            self.hot = self.sizes.hotter_than(self.outlook.claim_bytes, shuffled.partitions);
        }
        let mut workers: Vec<_> = view.fleet.live().collect();
        // If there is not enough for all, the fastest get it.
        let speed = |worker| self.shares.speed_both_ways(view.fleet, worker);
        workers.sort_by(|&a, &b| speed(b).total_cmp(&speed(a)));
        for worker in workers {
            self.offer(worker, view, out);
        }
    }

    pub(crate) fn bind(&mut self, worker: WorkerId, view: View, out: &mut Vec<Step>) {
        let receiver = &self.receivers[worker];
        // Before there is anything to pull, every receiver is hungry, the slow ones too.
        let is_resting = view.fleet.now() < receiver.rests_until;
        let is_telling = self.senders.scanned_fraction() > self.scanned_fraction_min(view);
        // Its home comes first, since only the shuffle can go anywhere and so even out the end.
        let is_due_home = self.homes.kept_bytes(worker) > 0.0
            && self.senders.has_scanned_all(worker)
            && self.claims.of(worker).any(|open| open.is_local);
        if !receiver.hungry
            || is_resting
            || self.senders.is_lending(worker, view)
            || (view.fleet.links().is_choked(worker) && !self.shares.are_fixed())
            || is_due_home
            || receiver.cut_off
            || !self.takes_work(worker, view)
            || !is_telling
            || !self.has_room(worker, view)
        {
            return;
        }
        let share = self.outlook.unclaimed_bytes / self.outlook.speed_total.max(1.0);
        let bytes =
            self.size_for(worker, share, view) * self.shares.speed_both_ways(view.fleet, worker);
        let bytes = bytes.max(self.least_claim_bytes());
        let cover = self.next_cover(bytes).and_then(|cover| self.fit(worker, cover, view));
        let Some(cover) = cover else { return };
        let cost = self.sizes.cost(cover);
        let is_due = match self.shares.are_fixed() {
            true => self.is_within_quota(worker, cost, view),
            false => {
                self.would_finish_in_time(worker, cost, view) || self.begin_probe(worker, view)
            }
        };
        // Whatever the estimates say, somebody must do it.
        let is_only_hope = self.claims.counted_len() == 0 || view.fleet.live().nth(1).is_none();
        if is_due || is_only_hope {
            self.outlook.unclaimed_bytes -= cost;
            self.outlook.bound_bytes_total += cost;
            self.issue(worker, cover, view, out);
        }
    }

    pub(crate) fn issue(
        &mut self,
        worker: WorkerId,
        cover: Cover,
        view: View,
        out: &mut Vec<Step>,
    ) {
        self.homes.note_claimed(cover, self.sizes.cost(cover));
        let claim = Claim {
            id: SegmentId { job: self.job, serial: self.next_serial },
            cover,
            bytes: self.sizes.bytes(cover) as u64,
            result_rows_max: self.sizes.result_rows_max(cover, self.outlook.claim_bytes),
        };
        self.next_serial += 1;
        self.open_claim(worker, claim, view);
        self.receivers[worker].hungry = false;
        self.order(worker, JobOrder::Claim(claim), out);
    }

    pub(crate) fn open_claim(&mut self, worker: WorkerId, claim: Claim, view: View) {
        let (cost, stage) = (self.sizes.cost(claim.cover), Stage::Fetching { fraction: 0.0 });
        self.receivers[worker].bound_bytes += cost;
        let (is_local, stage_since) = (self.homes.is_local(worker, claim.cover), view.fleet.now());
        self.claims.insert(Open { claim, worker, cost, is_local, stage, stage_since });
    }

    /// Where pulls are tiny, claims are few and the scan is short. To begin sooner would bind them
    /// on poor estimates, and send the whole crowd to the first few senders.
    fn scanned_fraction_min(&self, view: View) -> f64 {
        let workers = view.roster.staying().count();
        if are_pulls_tiny(self.outlook.claim_bytes as u64, workers) { 0.9 } else { 0.0 }
    }

    /// A smaller claim would be mostly overhead.
    fn least_claim_bytes(&self) -> f64 {
        (2.0 * self.outlook.overhead_bytes).min(self.outlook.claim_bytes / 2.0)
    }

    /// Claims shrink as the worker's share of what is left does.
    pub(crate) fn size_for(&self, worker: WorkerId, share_bytes: f64, view: View) -> f64 {
        let ordinary = self.outlook.claim_bytes;
        let room = view.fleet.capacity(worker).map_or(0, |capacity| capacity.block_bytes_max);
        let least = (ordinary / 4.0).max(self.least_claim_bytes());
        (share_bytes / 2.0).max(least).min(ordinary).min(room as f64 / 6.0)
    }

    /// Hot partitions and homes wait until the scan has shown where to cut them. Then they go first,
    /// since their rows may all lie with a few senders.
    fn next_cover(&mut self, bytes: f64) -> Option<Cover> {
        let (unclaimed, shuffled) =
            (self.claims.unclaimed(), self.window.clip(self.sizes.shuffled()));
        if !self.senders.is_scanned() {
            let is_beyond_reserve =
                self.outlook.unclaimed_bytes > self.outlook.input_bytes * RESERVE;
            let cover =
                || self.sizes.carve(unclaimed.within(shuffled), bytes, self.outlook.claim_bytes);
            return is_beyond_reserve.then(cover)?;
        }
        let carve = |within| self.sizes.carve(unclaimed.within(within), bytes, f64::INFINITY);
        while let Some(&partition) = self.hot.last() {
            let partitions = shuffled.partitions.intersect(Span::single(partition));
            match carve(Cover { partitions, ..shuffled }) {
                Some(cover) => return Some(cover),
                None => self.hot.pop(),
            };
        }
        let homes = self.homes.open().into_iter().map(|home| self.window.clip(home));
        homes.chain([shuffled]).find_map(carve)
    }

    /// Cuts the cover down to the worker's room for blocks, unless that is taken.
    pub(crate) fn fit(&self, worker: WorkerId, cover: Cover, view: View) -> Option<Cover> {
        let room = view.fleet.capacity(worker)?.block_bytes_max as f64 * BLOCK_ROOM_USED;
        let unwritten = self.claims.of(worker).filter(|open| !open.is_written());
        let taken: f64 = unwritten.map(|open| open.cost.min(2.0 * open.claim.bytes as f64)).sum();
        Some(self.sizes.fit(cover, room))
            .filter(|&it| taken == 0.0 || taken + self.sizes.bytes(it) <= room)
    }

    pub(crate) fn has_room(&self, worker: WorkerId, view: View) -> bool {
        let Some(capacity) = view.fleet.capacity(worker) else { return false };
        let (mut count, mut open_bytes, mut unsent_bytes) = (0, 0.0, 0.0);
        for open in self.claims.of(worker) {
            count += 1;
            open_bytes += open.cost;
            unsent_bytes += if open.is_fetching() && !open.is_local { 0.0 } else { open.cost };
        }
        let speed = self.shares.speed(view.fleet, worker, Direction::Outbound);
        // A worker with many processors needs as many claims to keep them busy.
        let unsent_max =
            self.outlook.claim_bytes * UNSENT_CLAIMS_MAX.max(2.0 * f64::from(capacity.scans));
        let open_max = (self.outlook.share_bytes * OPEN_SHARE_MAX).max(unsent_max);
        count < OPEN_CLAIMS_MIN
            || (count < OPEN_CLAIMS_MAX
                && open_bytes < open_max * speed
                && unsent_bytes < unsent_max * speed)
    }

    /// What the worker is to be bound in all, if shares are fixed.
    pub(crate) fn quota(&self, worker: WorkerId, view: View) -> f64 {
        let outlook = &self.outlook;
        let part = self.shares.speed_both_ways(view.fleet, worker) / outlook.speed_total;
        (outlook.bound_bytes_total + outlook.unclaimed_bytes) * part
    }

    fn is_within_quota(&self, worker: WorkerId, cost: f64, view: View) -> bool {
        let quota = self.quota(worker, view);
        self.receivers[worker].bound_bytes + cost.min(quota) / 4.0 <= quota
    }

    /// Whether a slow link is to be tried with a claim that it may have to give back. Where even the
    /// smallest claim is too much for it, nothing else could show that it has recovered.
    fn begin_probe(&mut self, worker: WorkerId, view: View) -> bool {
        let (now, probe) = (view.fleet.now(), view.fleet.probe());
        let needed =
            self.seconds_afresh(self.outlook.claim_bytes, view) + 4.0 * probe.as_secs_f64();
        let is_due = self.outlook.seconds_left > needed
            && now > self.receivers[worker].relieved_at + probe * PROBES_APART
            && self.claims.of(worker).next().is_none();
        if is_due {
            self.receivers[worker].probed_until = now + 2 * probe;
        }
        is_due
    }

    fn would_finish_in_time(&self, worker: WorkerId, cost: f64, view: View) -> bool {
        let mut backlog = self.backlog(worker);
        backlog.add(cost, cost * self.outlook.result_ratio());
        let afresh = self.seconds_afresh(cost, view);
        // The claim must come in before its segment can go out, however idle the links are.
        let alone = afresh / self.shares.speed_both_ways(view.fleet, worker);
        let seconds_left = self.outlook.seconds_left;
        self.seconds_for(worker, backlog, view) <= seconds_left + afresh / 2.0
            && alone <= seconds_left + afresh
    }
}
