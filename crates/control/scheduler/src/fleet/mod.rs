//! Which workers can be given work, and how fast each is. All jobs share this.
//!
//! Slow is not dead: a slow worker gets less, and only a silent one gets nothing. Every judgement
//! here is a guess that is undone as soon as the worker is heard from.

mod cuts;
mod hung_work;
mod kept;

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_model::{Direction, LARGE_CLUSTER_WORKERS_MIN, StoreRates, WorkerId, WorkerState};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{
    Capacity, Computation, DOWN_AFTER, Event, FAILURES_REPORTED_FOR, Heartbeat, JobEvent,
};

use self::cuts::Cuts;
use self::hung_work::Threads;
use self::kept::Kept;
use crate::by_worker::ByWorker;
use crate::resources::{FLOWS_PER_LINK, QueueDelayMeter, Resource, Resources, SLOW};

const SILENT_AFTER: Duration = Duration::from_millis(1500);
/// That and [`DOWN_AFTER`] grow by this many heartbeats, which come less often in a large cluster.
const HEARTBEATS_MISSED: u32 = 8;
/// Rounds begin at half of this length, and grow to it as one in so many parts of the time that the
/// cluster has been busy. A short join cannot wait for a verdict, and loses little by a wrong one.
const ROUND_MIN: Duration = Duration::from_millis(400);
const ROUNDS_IN_AGE: u32 = 16;
const BACKOFF_MIN: Duration = Duration::from_millis(500);
const BACKOFF_MAX: Duration = Duration::from_secs(8);
/// A transfer that has gone this long with few bytes or none is in trouble.
pub(crate) const SUSPECTED_AFTER: Duration = Duration::from_secs(4);
/// Work that has not advanced at all for this long is stuck. A step of a scan or a join is only
/// milliseconds of work, but may have to wait for the disk.
pub(crate) const STUCK_AFTER: Duration = Duration::from_secs(15);
/// No work is raced sooner than this.
pub(crate) const OVERDUE_MIN: Duration = Duration::from_secs(1);
/// A disk is taken to spoil what it stores once it has lost so many new copies. Each loss is held against it for
/// so much longer, up to the limit.
const SPOILED_MIN: u32 = 3;
const SPOILED_FOR: Duration = Duration::from_secs(10);
const SPOILED_FOR_MAX: Duration = Duration::from_secs(600);
/// A slow worker keeps its work for this part of the time that doing it again would take. Without
/// that, links that were slow for moments cost 6% at full size (`journal/slow-senders.md`).
const GRACE_PART: f64 = 0.03;

#[derive(Clone, Debug, Default)]
pub struct Fleet {
    now: Duration,
    ticked_at: Duration,
    /// When the cluster last had no work.
    idle_at: Duration,
    workers: ByWorker<Worker>,
    resources: Resources,
    cuts: Cuts,
    kept: Kept,
    /// The workers that are fetching the stored files of one that retires.
    heirs: BTreeSet<WorkerId>,
}

#[derive(Clone, Debug, Default)]
struct Worker {
    /// Present during a session.
    capacity: Option<Capacity>,
    heard_at: Duration,
    /// When its session began, if peers were failing to reach it then.
    returned_at: Option<Duration>,
    silent: bool,
    /// Since when any of its resources has been short of typical.
    slow_since: Option<Duration>,
    queue_delay: QueueDelayMeter,
    /// Present while it drains.
    may_stay_until: Option<Duration>,
    retiring: bool,
    disk_stalled: bool,
    threads: Threads,
    are_all_threads_hung: bool,
    /// When it last got a byte from any peer, and when any peer last got one from it.
    received_at: Duration,
    sent_at: Duration,
    /// How many heartbeats have told of waiting for it: since the last tick, and on average between two.
    callers: u32,
    usual_callers: f64,
    unreachable: Vec<WorkerId>,
    waits_across_cut: bool,
    /// Since it last stored anything. Its scans may still succeed, in memory.
    is_disk_full: bool,
    /// Whether it could not write the small file of its last probe, and has stored nothing since.
    has_failed_probe: bool,
    /// The files of running jobs that it has lately lost, and when it lost the last.
    spoiled: u32,
    spoiled_at: Duration,
    backoff: Duration,
    backed_off_until: Duration,
    last_fault: Option<String>,
}

impl Fleet {
    /// Time counts from the fleet's making, when every worker is taken to have last been heard.
    pub fn set_now(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// How often workers send heartbeats and [`Fleet::tick`] is due: about a thousand heartbeats
    /// a second in all, however large the cluster.
    pub fn heartbeat_interval(&self) -> Duration {
        Duration::from_millis((self.workers.len() as u64).clamp(100, 1000))
    }

    /// How often the rates of resources are judged.
    pub(crate) fn round(&self) -> Duration {
        let least = ((self.now - self.idle_at) / ROUNDS_IN_AGE).clamp(ROUND_MIN / 2, ROUND_MIN);
        (self.heartbeat_interval() * 2).max(least)
    }

    /// How long a resource needs a backlog, to be judged afresh.
    pub(crate) fn time_to_judge(&self) -> Duration {
        self.round() * 2
    }

    pub fn tick(&mut self) {
        let (now, interval) = (self.now, self.heartbeat_interval());
        // If this coordinator was itself held up, the workers' messages are waiting to be read.
        let held_up = (now - self.ticked_at).saturating_sub(2 * interval);
        self.ticked_at = now;
        for worker in self.workers.values_mut() {
            worker.heard_at = (worker.heard_at + held_up).min(now);
            worker.usual_callers +=
                (f64::from(std::mem::take(&mut worker.callers)) - worker.usual_callers) / 4.0;
            worker.silent = now - worker.heard_at > SILENT_AFTER + interval * HEARTBEATS_MISSED;
        }
        self.cuts.forget_senders(now, DOWN_AFTER, |worker| self.workers[worker].silent);
        self.resources.advance(now, self.round(), &Vec::from_iter(self.live()));
        for (id, worker) in self.workers.iter_mut() {
            let speed = |direction| self.resources.speed(id, direction);
            let is_slow = speed(Direction::Inbound).min(speed(Direction::Outbound)) < 1.0;
            worker.slow_since = is_slow.then(|| worker.slow_since.unwrap_or(now));
        }
    }

    pub fn connect(&mut self, worker: WorkerId, capacity: Capacity, rack: Option<&str>) {
        let (heard_at, received_at) = (self.now, self.now);
        let was_missed = self.live().any(|it| self.unreachable_from(it).contains(&worker));
        let returned_at = was_missed.then_some(self.now);
        self.workers[worker] = Worker {
            capacity: Some(capacity),
            heard_at,
            returned_at,
            received_at,
            ..Worker::default()
        };
        self.kept.forget(worker);
        self.resources.connect(worker, rack);
        self.cuts.forget_senders(self.now, DOWN_AFTER, |it| it == worker);
    }

    pub fn disconnect(&mut self, worker: WorkerId) {
        self.workers[worker].capacity = None;
        self.kept.forget(worker);
    }

    pub fn hear(&mut self, id: WorkerId, heartbeat: &Heartbeat) {
        let known = |peer: WorkerId| (peer.0 as usize) < self.workers.len() && peer != id;
        let flows: Vec<_> = heartbeat.flows.iter().copied().filter(|f| known(f.from)).collect();
        let unreachable =
            Vec::from_iter(heartbeat.unreachable.iter().copied().filter(|&p| known(p)));
        self.cuts.hear(id, heartbeat.interval, &flows, &unreachable);
        let waits_across_cut = (flows.iter().map(|flow| flow.from)).any(|peer| {
            self.is_live(peer) && self.may_be_cut(id, peer) && !self.waits_in_line(id, peer)
        });
        let (interval, meter) = (self.heartbeat_interval(), &mut self.workers[id].queue_delay);
        let delay = heartbeat.times.map(|times| meter.read(times, interval, self.now));
        self.resources.observe(id, heartbeat, &flows, delay);
        self.kept.hear(id, &heartbeat.kept);
        self.cuts.note_senders(id, &flows, self.now);
        flows.iter().for_each(|flow| self.workers[flow.from].callers += 1);
        for flow in flows.iter().filter(|flow| flow.bytes > 0) {
            self.workers[flow.from].sent_at = self.now;
        }

        let worker = &mut self.workers[id];
        worker.heard_at = self.now;
        worker.silent = false;
        let until = worker.may_stay_until.unwrap_or(self.now.saturating_add(heartbeat.notice));
        worker.may_stay_until = heartbeat.draining.then_some(until);
        worker.disk_stalled = heartbeat.disk_stalled;
        if let (Some(capacity), Some(grown)) = (&mut worker.capacity, &heartbeat.capacity) {
            *capacity = **grown;
        }
        worker.threads.hear(heartbeat);
        let hung = worker.threads.lost() as u32;
        worker.are_all_threads_hung =
            worker.capacity.is_some_and(|capacity| hung >= capacity.scans.max(1));
        (worker.unreachable, worker.waits_across_cut) = (unreachable, waits_across_cut);
        if flows.iter().any(|flow| flow.bytes > 0) {
            worker.received_at = self.now;
        }
    }

    /// Gives the worker no new work for a while, and for longer each time that it fails again.
    pub fn back_off(&mut self, worker: WorkerId, fault: String) {
        let worker = &mut self.workers[worker];
        worker.last_fault = Some(fault);
        // One cause often fails many tasks at once.
        if self.now >= worker.backed_off_until {
            worker.backoff = (worker.backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
            worker.backed_off_until = self.now + worker.backoff;
        }
    }

    /// Lets the worker be tried at once. If it fails again, it is backed off for longer, as ever.
    pub fn end_backoff(&mut self, worker: WorkerId) {
        let until = &mut self.workers[worker].backed_off_until;
        *until = self.now.min(*until);
    }

    /// A success shortens the next backoff. A worker that fails only now and then may be the only one that
    /// can do the rest, and must not come to spend nearly all of its time backed off.
    pub fn note_outcome(&mut self, worker: WorkerId, event: &Event) {
        let is_trusted = !self.spoils_copies(worker);
        let worker = &mut self.workers[worker];
        let backoff = if is_trusted { worker.backoff / 4 } else { worker.backoff };
        match event {
            Event::Copied(_, Err(Fault::DiskFull))
            | Event::Job(_, JobEvent::TaskFailed(_, Fault::DiskFull)) => worker.is_disk_full = true,
            Event::Copied(_, Ok(())) | Event::Job(_, JobEvent::Written(..)) => {
                (worker.backoff, worker.is_disk_full) = (backoff, false);
                worker.has_failed_probe = false;
            }
            Event::Job(_, JobEvent::Scanned(_)) if !worker.is_disk_full => worker.backoff = backoff,
            _ => {}
        }
    }

    /// A file that the worker had stored for a running job has turned out to be damaged or gone.
    pub fn note_spoiled_copy(&mut self, id: WorkerId) {
        let (spoiled, worker) = (self.lately_spoiled(id).saturating_add(1), &mut self.workers[id]);
        (worker.spoiled, worker.spoiled_at) = (spoiled, self.now);
        if self.spoils_copies(id) {
            self.back_off(id, "its disk damages or loses the files that it stores".into());
        }
    }

    /// Whether its successes say nothing, since what it stores does not read back.
    pub fn spoils_copies(&self, worker: WorkerId) -> bool {
        self.lately_spoiled(worker) >= SPOILED_MIN
    }

    fn lately_spoiled(&self, id: WorkerId) -> u32 {
        let Worker { spoiled, spoiled_at, .. } = self.workers[id];
        let lasts = SPOILED_FOR.saturating_mul(spoiled).min(SPOILED_FOR_MAX);
        if self.now <= spoiled_at + lasts { spoiled } else { 0 }
    }

    /// Whether its disk was full when it last tried to store something, or it has failed time after time.
    pub(crate) fn keeps_failing(&self, worker: WorkerId) -> bool {
        self.workers[worker].is_disk_full || self.workers[worker].backoff >= BACKOFF_MAX / 2
    }

    pub fn note_probe(&mut self, worker: WorkerId, has_failed: bool) {
        self.workers[worker].has_failed_probe = has_failed;
    }

    pub(crate) fn has_failed_probe(&self, worker: WorkerId) -> bool {
        self.workers[worker].has_failed_probe
    }

    pub fn note_idle(&mut self) {
        self.idle_at = self.now;
    }

    /// The cluster had no join, and now has one. That is yet to bear out the rates of earlier ones.
    pub fn begin_job(&mut self) {
        self.resources.begin_job();
    }

    /// What was slow for one job may not be slow hours later, for the next.
    pub fn forget_rates(&mut self) {
        self.resources.forget_rates();
        self.cuts = Cuts::default();
    }

    pub fn is_live(&self, worker: WorkerId) -> bool {
        self.workers[worker].capacity.is_some() && !self.workers[worker].silent
    }

    pub fn live(&self) -> impl Iterator<Item = WorkerId> {
        self.workers.iter().map(|(worker, _)| worker).filter(|&worker| self.is_live(worker))
    }

    pub fn takes_work(&self, id: WorkerId) -> bool {
        self.is_fit(id) && !self.is_leaving(id)
    }

    /// Whether it could work. One that is leaving still scans what nobody else can.
    pub(crate) fn is_fit(&self, id: WorkerId) -> bool {
        self.is_sound(id) && !self.serves_nobody(id)
    }

    /// Whether it could fetch a copy and keep it, which it can do without serving anyone.
    pub fn takes_copies(&self, id: WorkerId) -> bool {
        self.is_sound(id) && !self.is_leaving(id)
    }

    fn is_sound(&self, id: WorkerId) -> bool {
        self.is_live(id)
            && !self.is_disk_stalled(id)
            && !self.are_all_threads_hung(id)
            && self.now >= self.workers[id].backed_off_until
    }

    /// It lasts until the worker's next session.
    pub fn set_retiring(&mut self, worker: WorkerId, is_retiring: bool) {
        self.workers[worker].retiring = is_retiring;
    }

    pub fn set_heirs(&mut self, heirs: BTreeSet<WorkerId>) {
        self.heirs = heirs;
    }

    /// Whether joins should leave its inbound link to those files. That costs them half of the cluster at most.
    pub(crate) fn is_left_to_inherit(&self, worker: WorkerId) -> bool {
        self.is_heir(worker) && 2 * self.heirs.len() <= self.willing().count()
    }

    pub(crate) fn is_heir(&self, worker: WorkerId) -> bool {
        self.heirs.contains(&worker)
    }

    pub fn is_draining(&self, worker: WorkerId) -> bool {
        self.workers[worker].may_stay_until.is_some()
    }

    /// Whether the worker is draining, but is sound and free to stay for longer than this.
    pub(crate) fn has_notice_for(&self, id: WorkerId, seconds: f64) -> bool {
        let left = self.workers[id].may_stay_until.and_then(|until| until.checked_sub(self.now));
        self.is_live(id)
            && !self.is_disk_stalled(id)
            && left.is_some_and(|it| it.as_secs_f64() > seconds.max(0.0))
    }

    pub fn is_leaving(&self, worker: WorkerId) -> bool {
        self.is_draining(worker) || self.workers[worker].retiring
    }

    pub fn are_all_threads_hung(&self, worker: WorkerId) -> bool {
        self.workers[worker].are_all_threads_hung
    }

    pub(crate) fn is_computing(&self, worker: WorkerId) -> bool {
        self.workers[worker].threads.is_any_advancing()
    }

    /// Whether its disk has stopped answering, and none of its scans or joins advances.
    pub fn is_halted(&self, worker: WorkerId) -> bool {
        self.is_disk_stalled(worker) && !self.is_computing(worker)
    }

    pub(crate) fn hung_work(&self, worker: WorkerId) -> impl Iterator<Item = Computation> {
        self.workers[worker].threads.hung()
    }

    /// The scans that have long had no answer from the worker's `--input`, or from object storage.
    pub(crate) fn scans_with_hung_input(
        &self,
        worker: WorkerId,
    ) -> impl Iterator<Item = Computation> {
        self.workers[worker].threads.with_hung_input()
    }

    /// Whether it heartbeats, but delivers no data to anyone. What it joined would be of no use.
    pub(crate) fn serves_nobody(&self, worker: WorkerId) -> bool {
        self.cuts.serves_nobody(worker)
    }

    /// A join with a short stall timeout has no time for the usual evidence that a worker serves nobody.
    pub fn hasten_verdicts(&mut self, wait_max: Duration) {
        self.cuts.hasten_verdicts(wait_max);
    }

    /// Lets a worker that seems to serve nobody be tried again, if some peer has yet to try.
    pub fn doubt_verdicts(&mut self) {
        self.cuts.doubt_senders(&Vec::from_iter(self.live()), self.now);
    }

    /// Lets the workers that serve nobody be tried again, once nobody has waited for them for so long.
    pub fn forget_verdicts_older_than(&mut self, age: Duration) {
        self.cuts.forget_senders(self.now, age, |_| false);
    }

    /// Whether any peer has had a byte from it in the last few seconds.
    pub fn has_sent_lately(&self, worker: WorkerId) -> bool {
        self.now - self.workers[worker].sent_at < SUSPECTED_AFTER
    }

    /// Whether data can be had from it.
    pub fn delivers(&self, worker: WorkerId) -> bool {
        self.is_live(worker) && !self.serves_nobody(worker)
    }

    /// The workers that take work.
    pub fn willing(&self) -> impl Iterator<Item = WorkerId> {
        self.live().filter(|&worker| self.takes_work(worker))
    }

    pub fn state(&self, id: WorkerId) -> WorkerState {
        let worker = &self.workers[id];
        match self.is_live(id) {
            true if self.is_leaving(id) || worker.disk_stalled => WorkerState::Resting,
            true => WorkerState::Up,
            false
                if self.silence(id)
                    > DOWN_AFTER + self.heartbeat_interval() * HEARTBEATS_MISSED =>
            {
                WorkerState::Down
            }
            false => WorkerState::Silent,
        }
    }

    /// Whether people should be told that the worker is lost. One whose heartbeats only wait in the queue
    /// of a slow link is not: its peers still get bytes from it, or its link is known to be slow.
    pub fn seems_lost(&self, id: WorkerId) -> bool {
        let worker = &self.workers[id];
        let is_delayed = self.now - worker.sent_at < SILENT_AFTER
            || (self.is_slow(id, Direction::Outbound) && self.state(id) != WorkerState::Down);
        worker.capacity.is_none() || (worker.silent && !is_delayed)
    }

    /// Whether the worker has been slow for too short a time to throw away so many bytes of its work.
    /// A verdict rests on two rounds, and a worker may hold a quarter of an hour's work. So the more
    /// there is to lose, the longer it has to recover.
    pub(crate) fn is_in_grace(&self, worker: WorkerId, done_bytes: f64) -> bool {
        self.workers[worker].slow_since.is_some_and(|since| {
            let slow_seconds = (self.now - since + self.time_to_judge()).as_secs_f64();
            slow_seconds < GRACE_PART * done_bytes / self.resources.typical_link_rate()
        })
    }

    pub fn silence(&self, worker: WorkerId) -> Duration {
        self.now - self.workers[worker].heard_at
    }

    pub fn capacity(&self, worker: WorkerId) -> Option<Capacity> {
        self.workers[worker].capacity
    }

    /// Sets at which part of the typical rate it reads its copies back, if that is slow. Call it at every tick.
    pub fn set_slow_read(&mut self, worker: WorkerId, part: Option<f64>) {
        self.resources.set_slow_read(worker, part);
    }

    /// Whether its disk lags its peers', in the work of joins or in reading copies back.
    pub fn is_disk_slow(&self, worker: WorkerId) -> bool {
        self.resources.reads_slowly(worker) || self.is_held_up_by_disk(worker)
    }

    /// Whether that also slows its part in joins.
    pub fn is_held_up_by_disk(&self, worker: WorkerId) -> bool {
        self.resources.speed_of(worker, Resource::Disk) < SLOW
    }

    pub fn is_disk_stalled(&self, worker: WorkerId) -> bool {
        self.workers[worker].disk_stalled
    }

    pub fn measured_rate(&self, worker: WorkerId, direction: Direction) -> Option<u64> {
        self.resources.measured_link_rate(worker, direction)
    }

    /// Whether the link itself is slow, whatever the worker's disk and processors are.
    pub fn is_slow(&self, worker: WorkerId, direction: Direction) -> bool {
        self.resources.is_link_slow(worker, direction)
    }

    /// What a healthy link carries, in bytes a second, once that is known.
    pub fn typical_rate(&self) -> Option<u64> {
        self.resources.measured_typical_link_rate()
    }

    pub fn store_rates(&self) -> StoreRates {
        self.resources.store_rates()
    }

    pub(crate) fn resources(&self) -> &Resources {
        &self.resources
    }

    /// The peers from which `worker` lately failed to get bytes.
    pub(crate) fn unreachable_from(&self, worker: WorkerId) -> &[WorkerId] {
        &self.workers[worker].unreachable
    }

    /// Whether the failures that peers report of it may all be from before its session.
    pub(crate) fn has_just_returned(&self, worker: WorkerId) -> bool {
        self.workers[worker]
            .returned_at
            .is_some_and(|at| self.now <= at + FAILURES_REPORTED_FOR + self.round())
    }

    /// Whether it is waiting for a peer from which nothing has come for a while. In a large cluster
    /// that says nothing, since hundreds of others may be waiting at a slow sender.
    pub(crate) fn waits_across_cut(&self, worker: WorkerId) -> bool {
        self.workers[worker].waits_across_cut && self.workers.len() < LARGE_CLUSTER_WORKERS_MIN
    }

    /// Whether it gets nothing from a slow peer only because that is serving many others. Anyone who took over its
    /// work would join the same line.
    pub(crate) fn waits_in_line(&self, worker: WorkerId, peer: WorkerId) -> bool {
        self.resources.speed(peer, Direction::Outbound) < SLOW
            && self.workers[peer].usual_callers > FLOWS_PER_LINK
            && self.has_sent_lately(peer)
            && self.cuts.waited(worker, peer) < STUCK_AFTER
    }

    pub fn may_be_cut(&self, one: WorkerId, other: WorkerId) -> bool {
        self.cuts.may_be_cut(one, other)
    }

    pub(crate) fn received_at(&self, worker: WorkerId) -> Duration {
        self.workers[worker].received_at
    }

    pub(crate) fn last_fault(&self, worker: WorkerId) -> Option<&str> {
        self.workers[worker].last_fault.as_deref()
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_protocol::session::{Flow, Usage};

    use super::*;

    const CAPACITY: Capacity = Capacity {
        join_memory_bytes: 1,
        run_bytes_max: 1,
        block_bytes_max: 1,
        task_bytes_max: 1,
        scans: 1,
    };

    #[test]
    fn to_wait_in_line_at_a_slow_sender_is_not_to_wait_across_a_cut() {
        let [sender, waiting] = [0, 1].map(WorkerId);
        for (sender_work, served, served_bytes, ticks, is_cut) in [
            (1, 8, 1, 60, false),
            (1, 8, 1, 160, true),
            (1, 8, 0, 60, true),
            (1, 2, 1, 60, true),
            (100, 8, 1, 60, true),
        ] {
            let (mut fleet, others) = (Fleet::default(), (2..2 + served).map(WorkerId));
            let workers = others.clone().chain([sender, waiting]);
            workers.for_each(|worker| fleet.connect(worker, CAPACITY, None));
            let interval = fleet.heartbeat_interval();
            let heartbeat = |work, bytes| Heartbeat {
                interval,
                disk: Usage { work, busy: interval },
                flows: vec![Flow { from: sender, bytes, waited_micros: 1000 }],
                ..Heartbeat::default()
            };
            for _ in 0..ticks {
                fleet.set_now(fleet.now() + interval);
                fleet.hear(sender, &heartbeat(sender_work, 0));
                others.clone().for_each(|it| fleet.hear(it, &heartbeat(100, served_bytes)));
                fleet.hear(waiting, &heartbeat(100, 0));
                fleet.tick();
            }
            assert_eq!(fleet.waits_across_cut(waiting), is_cut);
        }
    }

    #[test]
    fn a_worker_without_heartbeats_seems_lost_only_once_its_peers_get_nothing_from_it() {
        let (mut fleet, [quiet, peer]) = (Fleet::default(), [0, 1].map(WorkerId));
        [quiet, peer].into_iter().for_each(|worker| fleet.connect(worker, CAPACITY, None));
        for (bytes, seems_lost) in [(1000, false), (0, true)] {
            let (interval, waited_micros) = (fleet.heartbeat_interval(), 1000);
            let flows = vec![Flow { from: quiet, bytes, waited_micros }];
            let heartbeat = Heartbeat { interval, flows, ..Heartbeat::default() };
            for _ in 0..40 {
                fleet.set_now(fleet.now() + interval);
                fleet.hear(peer, &heartbeat);
                fleet.tick();
            }
            assert!(!fleet.is_live(quiet));
            assert_eq!(fleet.seems_lost(quiet), seems_lost);
        }
    }
}
