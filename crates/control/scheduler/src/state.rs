//! Who is doing which part of one join, which is what all of the scheduler's decisions read and change.

use std::time::Duration;

use lazyjoin_model::{EarlierCuts, JobId, JoinType, Plan, Policy, SegmentId, Sides, WorkerId};
use lazyjoin_protocol::session::{JobOrder, Order, Task};

use crate::by_worker::ByWorker;
use crate::copies::Copies;
use crate::costs::split_bytes;
use crate::forecast::{Backlog, Forecast};
use crate::homes::Homes;
use crate::interface::{Step, View};
use crate::local_hot::LocalHotSets;
use crate::passes::Passes;
use crate::racks::RackPlacement;
use crate::ranges::Ranges;
use crate::senders::Senders;
use crate::shares::Shares;
use crate::sizes::Sizes;
use crate::tasks::{OpenTask, TaskPhase, Tasks};
use crate::unassigned::Unassigned;

#[derive(Clone, Debug)]
pub(crate) struct JoinState {
    pub job: JobId,
    pub earlier_cuts: EarlierCuts,
    pub shares: Shares,
    pub sizes: Sizes,
    pub passes: Passes,
    pub senders: Senders,
    pub tasks: Tasks,
    pub local_hot: LocalHotSets,
    pub ranges: Ranges,
    pub homes: Option<Homes>,
    pub copies: Copies,
    pub racks: RackPlacement,
    pub receivers: ByWorker<Receiver>,
    pub forecast: Forecast,
    next_serial: u64,
}

/// Whether one worker should be given tasks.
#[derive(Clone, Debug, Default)]
pub(crate) struct Receiver {
    /// It has said that it is running out of things to pull, and has had no task since.
    pub is_ready: bool,
    /// It cannot reach any holder of some split, or holds up the rest by trying one in vain.
    pub is_cut_off: bool,
    /// The cost of the tasks that it has or has finished, which is what a fixed share counts.
    pub assigned_bytes: f64,
    /// Its inbound link is left idle until then, for the sake of what it sends.
    pub rests_until: Duration,
    /// When a step that backs it off was last queued.
    pub backed_off_at: Option<Duration>,
}

impl JoinState {
    pub fn new(
        job: JobId,
        plan: &Plan,
        how: JoinType,
        policy: Policy,
        first_serial: u64,
        view: View,
    ) -> JoinState {
        let shipped_bytes = Sides::from_fn(|side| {
            let part = plan.estimates[side].column_part();
            let shipped = |&it| (split_bytes(view.tables[side], it) as f64 * part).ceil() as u64;
            // The scans correct a size by a factor, which could do nothing for zero.
            plan.splits[side].iter().map(|it| u64::max(shipped(it), 1)).collect()
        });
        let homes = Homes::of(plan, view.roster);
        JoinState {
            job,
            earlier_cuts: plan.earlier_cuts.clone(),
            shares: Shares::new(policy),
            sizes: Sizes::new(plan, shipped_bytes),
            passes: Passes::new(plan.extent(), how),
            senders: Senders::new(job, plan, view.tables).of_stage(plan, homes.as_ref(), view),
            tasks: Tasks::new(Unassigned::new(plan, view.ledger.uncovered())),
            local_hot: LocalHotSets::new(plan),
            ranges: Ranges::default(),
            homes,
            copies: Copies::default(),
            racks: RackPlacement::new(plan, how, view),
            receivers: ByWorker::default(),
            forecast: Forecast::before_any_work(plan.estimates.bytes()),
            next_serial: first_serial,
        }
    }

    pub fn new_id(&mut self) -> SegmentId {
        self.next_serial += 1;
        SegmentId { job: self.job, serial: self.next_serial - 1 }
    }

    pub fn open_task(&mut self, worker: WorkerId, task: Task, view: View) {
        let (cost, phase) = (self.sizes.cost(task.cover), TaskPhase::Fetching { fraction: 0.0 });
        self.receivers[worker].assigned_bytes += cost;
        let (is_local, phase_since) =
            (self.local_hot.is_local(worker, task.cover), view.fleet.now());
        if !is_local {
            self.ranges.note_opened(worker, &task, cost, self.sizes.local_hot());
        }
        self.tasks.insert(OpenTask { task, worker, cost, is_local, phase, phase_since });
    }

    /// Stops the open tasks that `is_doomed` picks, and frees their cells. Returns how many they were.
    pub fn revoke_all(
        &mut self,
        is_doomed: impl Fn(&JoinState, &OpenTask) -> bool,
        reason: &str,
        out: &mut Vec<Step>,
    ) -> u64 {
        let doomed = self.tasks.all().filter(|open| is_doomed(self, open));
        let ids = Vec::from_iter(doomed.map(|open| open.task.id));
        ids.iter().for_each(|&id| self.revoke(id, reason, out));
        ids.len() as u64
    }

    pub fn revoke(&mut self, id: SegmentId, reason: &str, out: &mut Vec<Step>) {
        let open = self.forget_task(id, out);
        tracing::debug!(%open.worker, cover = ?open.task.cover, ?open.phase, reason, "revoked");
        self.order(open.worker, JobOrder::Release(id), out);
    }

    /// Frees the cells of a task that its worker no longer has.
    pub fn forget_task(&mut self, id: SegmentId, out: &mut Vec<Step>) -> OpenTask {
        self.copies.end(id, None, out);
        let open = self.tasks.remove(id);
        self.receivers[open.worker].assigned_bytes -= open.cost;
        open
    }

    pub fn review_senders(&mut self, view: View, out: &mut Vec<Step>) {
        let mut new_id = || {
            self.next_serial += 1;
            SegmentId { job: self.job, serial: self.next_serial - 1 }
        };
        self.senders.review_replicas(view, out);
        self.senders.relieve_full_disks(&mut new_id, view, out);
        self.senders.relieve_slow_disks(&mut new_id, view, &self.shares, out);
        self.senders.relieve_crawling_holders(&self.forecast, new_id, view, &self.shares, out);
        self.senders.seconds_left = self.forecast.seconds_left;
        let result_bytes = self.forecast.input_bytes * self.result_ratio();
        self.senders.part_left = (self.forecast.uncopied_bytes / result_bytes).min(1.0);
        self.senders.review(view, &self.shares, out);
    }

    pub fn back_off(
        &mut self,
        worker: WorkerId,
        reason: impl ToString,
        view: View,
        out: &mut Vec<Step>,
    ) {
        self.receivers[worker].backed_off_at = Some(view.fleet.now());
        out.push(Step::BackOff(worker, reason.to_string()));
    }

    /// Unlike the fleet, this knows of a backoff that is still queued. Without that, cells would go
    /// straight back to the worker that they were taken from.
    pub fn takes_work(&self, worker: WorkerId, view: View) -> bool {
        view.fleet.takes_work(worker)
            && self.receivers[worker].backed_off_at != Some(view.fleet.now())
    }

    /// Whether every cell of the present pass has a task or a segment.
    pub fn is_pass_assigned(&self) -> bool {
        self.tasks.unassigned().within(self.passes.cover()).next().is_none()
    }

    pub fn order(&self, worker: WorkerId, order: JobOrder, out: &mut Vec<Step>) {
        out.push(Step::Order(worker, Order::Job(self.job, order)));
    }

    /// What is left of a task: its rows to receive, and its segment to send on.
    pub fn backlog_of(&self, open: &OpenTask) -> Backlog {
        let attempt = || self.copies.attempt(open.task.id);
        let outbound_bytes = match open.phase {
            TaskPhase::Copying(written) => {
                attempt().map_or(written.stats.bytes as f64, |it| it.bytes_left)
            }
            _ => open.cost * self.result_ratio(),
        };
        Backlog { inbound_bytes: open.unfetched_bytes(), outbound_bytes }
    }

    /// What the worker must carry whatever becomes of its tasks: copies to keep, and rows to serve.
    pub fn fixed_backlog(&self, worker: WorkerId) -> Backlog {
        Backlog {
            inbound_bytes: self.copies.backlog(worker),
            outbound_bytes: self.senders.part_served(worker) * self.forecast.spread_bytes
                + self.local_hot.owed_bytes(worker)
                + self.forecast.repair_bytes[worker],
        }
    }

    /// All that the worker has to do, with its tasks and the rest of its local hot set.
    pub fn backlog(&self, worker: WorkerId) -> Backlog {
        let outbound_bytes = self.local_hot.kept_bytes(worker) * self.result_ratio();
        let own = self.fixed_backlog(worker) + Backlog { inbound_bytes: 0.0, outbound_bytes };
        self.tasks.of(worker).fold(own, |backlog, open| backlog + self.backlog_of(open))
    }

    /// The size of a task's segment over the task's cost.
    pub fn result_ratio(&self) -> f64 {
        self.sizes.result_ratio(self.forecast.task_bytes)
    }
}
