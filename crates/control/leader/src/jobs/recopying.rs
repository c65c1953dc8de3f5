//! Makes new copies for a job whose files are all written, but have lost holders before its commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::Mark;
use lazyjoin_model::{Policy, SegmentId, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Heartbeat, Order};
use lazyjoin_scheduler::{Copies, Shares, Step};

use crate::cluster::views::Director;
use crate::progress::watermark::{ATTEMPTS_MAX, Rise, Watermark};

/// Heartbeats catch each attempt at another point, so one must stay beyond the others for this long.
const BEYOND_MIN: Duration = Duration::from_secs(5);

/// What a worker has reported of a copy that it was told to make.
pub(crate) struct EndedCopy {
    pub worker: WorkerId,
    pub segment: SegmentId,
    pub result: Result<(), Fault>,
}

#[derive(Default)]
pub(super) struct Recopying {
    pub copies: Copies,
    watermarks: BTreeMap<SegmentId, Watermark>,
    /// The workers whose disks have refused their last copy.
    refusing: BTreeSet<WorkerId>,
}

impl Recopying {
    /// Carries out `steps`, and orders the copies that are wanted.
    pub fn review(&mut self, mut steps: Vec<Step>, cluster: &mut Director) {
        let (roster, shares) = (cluster.catalog().roster(), Shares::new(Policy::Lazy));
        self.copies.leave_to_others(|it| cluster.outbox.repairing.contains(&it));
        self.copies.review(cluster.fleet, roster, &shares, &mut steps);
        carry_out(steps, cluster);
    }

    /// Returns whether the heartbeat shows progress. A copy may take longer than the stall timeout,
    /// but must not keep breaking for ever. What a disk has refused once is not progress when it is sent again.
    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, now: Duration) -> bool {
        self.copies.hear(worker, heartbeat, now);
        let mut has_advanced = false;
        // A repair may be sending the same file elsewhere. Both counts in turn would look like one copy that keeps breaking.
        let is_ours =
            |id| self.copies.is_wanted(id) && self.copies.target(id).is_none_or(|it| it == worker);
        for copy in heartbeat.progress.iter().filter(|it| is_ours(it.id)) {
            let rise = self.watermarks.entry(copy.id).or_default().note(copy.bytes, now);
            let is_new =
                |it: Rise| it.furthest_for >= Some(BEYOND_MIN) || !self.refusing.contains(&worker);
            has_advanced |= rise.is_some_and(|it| it.times_done <= ATTEMPTS_MAX && is_new(it));
        }
        // A worker takes its copies in turn, so the wait behind those of others ends while they advance.
        let is_queued = |id: SegmentId| {
            heartbeat.queued.contains(&id.job)
                && self.copies.target(id) == Some(worker)
                && !self.copies.has_failed(id)
        };
        let is_behind_others = !heartbeat.queued.is_empty()
            && !self.refusing.contains(&worker)
            && heartbeat.is_receiving();
        let awaits_repair =
            || self.copies.left_to_others().any(|it| heartbeat.queued.contains(&it.job));
        has_advanced
            || (is_behind_others && (self.copies.under_way().any(is_queued) || awaits_repair()))
    }

    /// Adds the bytes that have arrived to the `mark`. A worker goes on with a copy while its leader is replaced.
    pub fn mark(&self, mark: Mark) -> Mark {
        let counts = self.watermarks.values().map(Watermark::count_max);
        Mark { steps: counts.fold(mark.steps, u64::saturating_add), ..mark }
    }

    /// A worker has ended a copy, of any job. If that was one of these, its source can send the next.
    pub fn ended(&mut self, copy: &EndedCopy, cluster: &mut Director) {
        if self.copies.is_wanted(copy.segment) && self.finished(copy, cluster) {
            self.review(Vec::new(), cluster);
        }
    }

    /// Gives up every wanted copy that is no longer `of_use`.
    pub fn retain(&mut self, of_use: impl Fn(SegmentId) -> bool, cluster: &mut Director) {
        let mut steps = Vec::new();
        for id in Vec::from_iter(self.copies.wanted().filter(|&it| !of_use(it))) {
            self.copies.end(id, None, &mut steps);
        }
        carry_out(steps, cluster);
    }

    /// Takes over the copies of `other` that are under way.
    pub fn absorb(&mut self, other: Recopying) {
        self.copies.absorb(other.copies);
    }

    /// Returns whether the worker has made the copy.
    pub fn finished(&mut self, copy: &EndedCopy, cluster: &mut Director) -> bool {
        let (worker, segment, result) = (copy.worker, copy.segment, copy.result.clone());
        let (mut steps, is_copied) = (Vec::new(), result.is_ok());
        match result {
            Ok(()) => _ = self.refusing.remove(&worker),
            Err(Fault::DiskFull | Fault::Disk(_)) => _ = self.refusing.insert(worker),
            Err(_) => {}
        }
        self.copies.finished(segment, worker, result, cluster.fleet.now(), &mut steps);
        carry_out(steps, cluster);
        is_copied
    }
}

/// A job's own files are swept after its commit. Those of an unchanged table are not.
fn carry_out(steps: Vec<Step>, cluster: &mut Director) {
    for step in steps {
        if let Step::Order(worker, Order::AbandonCopy(segment)) = step
            && cluster.catalog().tables().version(segment.job).is_some()
        {
            cluster.outbox.abandoned_copies.push((segment.job, worker));
        }
        cluster.carry_out(step);
    }
}
