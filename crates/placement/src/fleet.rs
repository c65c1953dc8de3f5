//! Which workers can be given work, and how fast their links are. All jobs share this.
//!
//! Slow is not dead: a slow worker gets less, and only a silent one gets nothing. Every judgement
//! here is a guess that is undone as soon as the worker is heard from.

use std::time::Duration;

use lazyjoin_model::{CROWD_WORKERS_MIN, Direction, WorkerId, WorkerState};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Capacity, Computation, Event, Heartbeat, JobEvent};

use crate::ByWorker;
use crate::cuts::Cuts;
use crate::links::{LagGauge, Links, rank};
use crate::threads::Threads;

const SILENT_AFTER: Duration = Duration::from_millis(1500);
const DOWN_AFTER: Duration = Duration::from_secs(10);
/// Both of those grow by this many heartbeats, which come less often in a large cluster.
const HEARTBEATS_MISSED: u32 = 8;
const PROBE_ROUNDS: u32 = 2;
const DISK_MEMORY_SECONDS: f64 = 3.0;
const DISK_SLOW_ABOVE: f64 = 0.6;
const BENCH_MIN: Duration = Duration::from_millis(500);
const BENCH_MAX: Duration = Duration::from_secs(8);
const STRIKES_FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
/// A worker is mute once its peers have waited this long between them, and for at least the second
/// span, without a byte from it. Nobody then asks it for much, so the verdict lapses by itself.
const MUTE_AFTER_WAITED: Duration = Duration::from_secs(8);
const MUTE_AFTER_MIN: Duration = Duration::from_secs(3);
const MUTE_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub struct Fleet {
    now: Duration,
    ticked_at: Duration,
    workers: ByWorker<Worker>,
    links: Links,
    cuts: Cuts,
    usual_disk_busy: f64,
}

#[derive(Clone, Debug, Default)]
struct Worker {
    /// Present during a session.
    capacity: Option<Capacity>,
    heard_at: Duration,
    silent: bool,
    lag: LagGauge,
    draining: bool,
    retiring: bool,
    disk_stalled: bool,
    /// The part of the last few seconds for which it was waiting on its disk.
    disk_busy: f64,
    threads: Threads,
    /// Whether every one of them hangs.
    is_wedged: bool,
    received_at: Duration,
    unreachable: Vec<WorkerId>,
    waits_across_cut: bool,
    vain_wait: Option<VainWait>,
    /// Since it last stored anything. Its scans may still succeed, in memory.
    is_disk_full: bool,
    bench: Duration,
    benched_until: Duration,
    last_fault: Option<String>,
}

/// How a worker's peers have waited for it since any of them last got a byte.
#[derive(Clone, Copy, Debug)]
struct VainWait {
    first_at: Duration,
    last_at: Duration,
    total: Duration,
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
    pub fn pace(&self) -> Duration {
        Duration::from_millis((self.workers.values.len() as u64).clamp(100, 1000))
    }

    /// How often the links' rates are judged.
    pub(crate) fn round(&self) -> Duration {
        (self.pace() * 2).max(Duration::from_millis(400))
    }

    /// How long a slow link needs a backlog, to be judged afresh.
    pub(crate) fn probe(&self) -> Duration {
        self.round() * PROBE_ROUNDS
    }

    pub fn tick(&mut self) {
        let (now, pace) = (self.now, self.pace());
        // If this coordinator was itself held up, the workers' messages are waiting to be read.
        let held_up = (now - self.ticked_at).saturating_sub(2 * pace);
        self.ticked_at = now;
        for worker in self.workers.values_mut() {
            worker.heard_at = (worker.heard_at + held_up).min(now);
            worker.silent = now - worker.heard_at > SILENT_AFTER + pace * HEARTBEATS_MISSED;
            worker.vain_wait.take_if(|wait| worker.silent || now - wait.last_at > MUTE_FOR);
        }
        let busy = self.live().map(|worker| self.workers[worker].disk_busy);
        self.usual_disk_busy = rank(busy, 0.5).unwrap_or(0.0);
        self.links.advance(now, self.round(), self.live().count());
    }

    pub fn connect(&mut self, worker: WorkerId, capacity: Capacity) {
        let (heard_at, received_at) = (self.now, self.now);
        self.workers[worker] =
            Worker { capacity: Some(capacity), heard_at, received_at, ..Worker::default() };
        self.links.forget(worker);
    }

    pub fn disconnect(&mut self, worker: WorkerId) {
        self.workers[worker].capacity = None;
    }

    pub fn hear(&mut self, id: WorkerId, heartbeat: &Heartbeat) {
        let known = |peer: WorkerId| (peer.0 as usize) < self.workers.values.len() && peer != id;
        let flows: Vec<_> = heartbeat.flows.iter().copied().filter(|f| known(f.from)).collect();
        let unreachable =
            Vec::from_iter(heartbeat.unreachable.iter().copied().filter(|&p| known(p)));
        self.cuts.hear(id, heartbeat.interval, &flows, &unreachable);
        let waits_across_cut =
            flows.iter().any(|flow| self.is_live(flow.from) && self.may_be_cut(id, flow.from));
        self.links.observe(id, heartbeat.interval, &flows);
        if let Some(stamps) = heartbeat.stamps {
            let pace = self.pace();
            self.links.observe_lag(id, self.workers[id].lag.read(stamps, pace, self.now));
        }
        for flow in &flows {
            let (now, sender) = (self.now, &mut self.workers[flow.from]);
            let (first_at, total) =
                sender.vain_wait.map_or((now, Duration::ZERO), |wait| (wait.first_at, wait.total));
            let total = total + Duration::from_micros(flow.waited_micros.into());
            sender.vain_wait =
                (flow.bytes == 0).then_some(VainWait { first_at, last_at: now, total });
        }

        let worker = &mut self.workers[id];
        worker.heard_at = self.now;
        worker.silent = false;
        worker.draining = heartbeat.draining;
        worker.disk_stalled = heartbeat.disk_stalled;
        let seconds = heartbeat.interval.as_secs_f64();
        let busy_seconds = heartbeat.disk_busy.as_secs_f64().min(seconds);
        worker.disk_busy = (worker.disk_busy * DISK_MEMORY_SECONDS + busy_seconds)
            / (DISK_MEMORY_SECONDS + seconds);
        worker.threads.hear(&heartbeat.computing, heartbeat.interval);
        let hung = worker.threads.hung().count() as u32;
        worker.is_wedged = worker.capacity.is_some_and(|capacity| hung >= capacity.scans.max(1));
        (worker.unreachable, worker.waits_across_cut) = (unreachable, waits_across_cut);
        if flows.iter().any(|flow| flow.bytes > 0) {
            worker.received_at = self.now;
        }
    }

    /// Gives the worker no new work for a while, and for longer each time that it fails again.
    pub fn strike(&mut self, worker: WorkerId, fault: String) {
        let worker = &mut self.workers[worker];
        worker.last_fault = Some(fault);
        // One cause often fails many tasks at once.
        if self.now >= worker.benched_until {
            let is_fresh = self.now - worker.benched_until > STRIKES_FORGOTTEN_AFTER;
            worker.bench = if is_fresh { BENCH_MIN } else { worker.bench * 2 };
            worker.bench = worker.bench.clamp(BENCH_MIN, BENCH_MAX);
            worker.benched_until = self.now + worker.bench;
        }
    }

    /// A success shortens the next bench. A worker that fails only now and then may be the only one that
    /// can do the rest, and must not come to spend nearly all of its time on the bench.
    pub fn note_outcome(&mut self, worker: WorkerId, event: &Event) {
        let worker = &mut self.workers[worker];
        match event {
            Event::Copied(_, Err(Fault::DiskFull))
            | Event::Job(_, JobEvent::ClaimFailed(_, Fault::DiskFull)) => {
                worker.is_disk_full = true
            }
            Event::Copied(_, Ok(())) | Event::Job(_, JobEvent::Written(..)) => {
                (worker.bench, worker.is_disk_full) = (worker.bench / 4, false);
            }
            Event::Job(_, JobEvent::Scanned(_)) if !worker.is_disk_full => worker.bench /= 4,
            _ => {}
        }
    }

    /// Tonight's slow links say nothing about tomorrow's.
    pub fn forget_rates(&mut self) {
        (self.links, self.cuts) = Default::default();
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
        self.delivers(id)
            && !self.is_disk_stalled(id)
            && !self.is_wedged(id)
            && self.now >= self.workers[id].benched_until
    }

    /// It lasts until the worker's next session.
    pub fn set_retiring(&mut self, worker: WorkerId, is_retiring: bool) {
        self.workers[worker].retiring = is_retiring;
    }

    pub fn is_draining(&self, worker: WorkerId) -> bool {
        self.workers[worker].draining
    }

    pub(crate) fn is_leaving(&self, worker: WorkerId) -> bool {
        self.workers[worker].draining || self.workers[worker].retiring
    }

    pub(crate) fn is_wedged(&self, worker: WorkerId) -> bool {
        self.workers[worker].is_wedged
    }

    pub(crate) fn is_computing(&self, worker: WorkerId) -> bool {
        self.workers[worker].threads.advance()
    }

    pub(crate) fn hung_work(&self, worker: WorkerId) -> impl Iterator<Item = Computation> {
        self.workers[worker].threads.hung()
    }

    /// Whether it heartbeats, but delivers no data to anyone. What it joined would be of no use.
    pub(crate) fn is_mute(&self, worker: WorkerId) -> bool {
        self.workers[worker].vain_wait.is_some_and(|wait| {
            wait.total > MUTE_AFTER_WAITED && wait.last_at - wait.first_at > MUTE_AFTER_MIN
        })
    }

    pub fn delivers(&self, worker: WorkerId) -> bool {
        self.is_live(worker) && !self.is_mute(worker)
    }

    pub fn willing(&self) -> impl Iterator<Item = WorkerId> {
        self.live().filter(|&worker| self.takes_work(worker))
    }

    pub fn state(&self, id: WorkerId) -> WorkerState {
        let worker = &self.workers[id];
        match self.is_live(id) {
            true if self.is_leaving(id) || worker.disk_stalled => WorkerState::Resting,
            true => WorkerState::Up,
            false if self.silence(id) > DOWN_AFTER + self.pace() * HEARTBEATS_MISSED => {
                WorkerState::Down
            }
            false => WorkerState::Silent,
        }
    }

    pub fn silence(&self, worker: WorkerId) -> Duration {
        self.now - self.workers[worker].heard_at
    }

    pub fn capacity(&self, worker: WorkerId) -> Option<Capacity> {
        self.workers[worker].capacity
    }

    /// Whether it is mostly waiting on its disk, while others are not.
    pub(crate) fn is_disk_slow(&self, worker: WorkerId) -> bool {
        self.workers[worker].disk_busy > DISK_SLOW_ABOVE.max(3.0 * self.usual_disk_busy)
    }

    pub fn is_disk_stalled(&self, worker: WorkerId) -> bool {
        self.workers[worker].disk_stalled
    }

    pub fn measured_rate(&self, worker: WorkerId, direction: Direction) -> Option<u64> {
        self.links.measured(worker, direction)
    }

    pub fn is_slow(&self, worker: WorkerId, direction: Direction) -> bool {
        self.links.speed(worker, direction) < crate::shares::SLOW
    }

    /// What a healthy link carries, in bytes a second, once that is known.
    pub fn typical_rate(&self) -> Option<u64> {
        self.links.measured_typical()
    }

    pub(crate) fn links(&self) -> &Links {
        &self.links
    }

    /// The peers from which `worker` lately failed to get bytes.
    pub(crate) fn unreachable_from(&self, worker: WorkerId) -> &[WorkerId] {
        &self.workers[worker].unreachable
    }

    /// Whether it is waiting for a peer from which nothing has come for a while. In a crowd that
    /// says nothing, since the line at a slow sender is longer.
    pub(crate) fn waits_across_cut(&self, worker: WorkerId) -> bool {
        self.workers[worker].waits_across_cut && self.workers.values.len() < CROWD_WORKERS_MIN
    }

    pub(crate) fn may_be_cut(&self, one: WorkerId, other: WorkerId) -> bool {
        self.cuts.doubts(one, other)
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
    use super::*;

    #[test]
    fn a_disk_is_slow_only_if_it_is_much_busier_than_the_others() {
        let slow_disks = |busy: [f64; 5]| {
            let mut fleet = Fleet::default();
            let capacity =
                Capacity { join_memory_bytes: 1, run_bytes_max: 1, block_bytes_max: 1, scans: 1 };
            (0..5).for_each(|worker| fleet.connect(WorkerId(worker), capacity));
            for tick in 1..100 {
                let interval = fleet.pace();
                fleet.set_now(interval * tick);
                for (worker, part) in (0..).map(WorkerId).zip(busy) {
                    let disk_busy = interval.mul_f64(part);
                    fleet.hear(worker, &Heartbeat { interval, disk_busy, ..Heartbeat::default() });
                }
                fleet.tick();
            }
            Vec::from_iter(fleet.live().filter(|&worker| fleet.is_disk_slow(worker)))
        };
        assert_eq!(slow_disks([0.1, 1.0, 0.2, 0.1, 0.1]), [WorkerId(1)]);
        assert_eq!(slow_disks([0.9, 1.0, 0.8, 0.9, 0.7]), []);
    }
}
