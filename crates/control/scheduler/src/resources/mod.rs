//! How fast each resource of the cluster is, learnt from the work that the cluster is doing anyway.
//!
//! ```text
//!               rack uplink, each way
//!                 |              |
//!   processors -- sender's       receiver's -- processors
//!   disk       -- outbound link  inbound link  disk
//! ```
//!
//! A piece of work loads several of these, and goes at the pace of the slowest. Every one has the
//! same [`estimate::Estimate`]. They differ only in how it is known that one is being waited for:
//! see [`links`], [`uplinks`] and [`local`].
//!
//! A *speed* is a rate over the typical rate for that kind of resource, and is at most 1. When every
//! disk is the limit, each therefore has a speed of 1, and nothing is moved away from any.
//!
//! Heartbeats go to [`Resources::observe`], and [`Resources::advance`] turns them into rates once in
//! each *round*, which is a few heartbeats long.

mod estimate;
mod links;
mod local;
mod outdated;
mod overload;
mod queue_delay;
mod slow_reads;
mod store;
#[cfg(test)]
mod tests;
mod uplinks;

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{Bottleneck, Direction, StoreRates, WorkerId};
use lazyjoin_protocol::session::{Flow, Heartbeat, Usage};

use crate::costs::cheapest;

use links::{Links, Path, Sample};
use local::LocalResource;
pub(crate) use queue_delay::{QueueDelay, QueueDelayMeter};
use slow_reads::SlowReads;
use store::Store;
pub(crate) use uplinks::Rack;
use uplinks::Uplinks;

/// Below this speed, a worker is kept off every path that others must wait on. What it could carry
/// there is worth less than the delay that it would cause.
pub(crate) const CRAWLING: f64 = 0.25;
/// Below this speed, a resource is reported as slow, and the work on it may be moved.
pub(crate) const SLOW: f64 = 0.65;
/// Measured rates and sizes are good to about a fifth. So a resource with this part of the typical rate
/// counts as typical, one that is busy for this part of the time counts as saturated, a slow one is
/// trusted with this part of its rate, and a move must cut a load or a time to this part.
pub(crate) const MARGIN: f64 = 0.8;
/// About this many flows keep a link full, and with the second number waiting it can be judged.
pub(crate) const FLOWS_PER_LINK: f64 = 6.0;
pub(crate) const BACKLOG_FLOWS: f64 = 2.5;
/// For each byte that it sends, an ordinary worker's disk does at least this many times the work of one that only sends.
const DISK_WORK_OVER_SENDING: f64 = 3.0;
/// A typical rate falls to no less than this part in a round. At the end of a join most workers are
/// idle, and a slow one must not pass for typical then.
const DECAY: f64 = 0.9;
/// The time over which the use of processors, disks and uplinks is averaged.
const SMOOTHING_SECONDS: f64 = 1.5;

#[derive(Clone, Debug, Default)]
pub(crate) struct Resources {
    links: Links,
    uplinks: Uplinks,
    processors: LocalResource,
    disks: LocalResource,
    slow_reads: SlowReads,
    store: Store,
    /// For how much of the last moments each kind of resource was the one that most workers waited for.
    bottlenecks: BTreeMap<Bottleneck, Smoothed>,
    round_began_at: Duration,
}

/// The resources that a worker has to itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Resource {
    Link(Direction),
    Processors,
    Disk,
}

impl Resources {
    /// Starts afresh with a worker that has begun a session.
    pub fn connect(&mut self, worker: WorkerId, rack: Option<&str>) {
        self.links.forget(worker);
        self.processors.forget(worker);
        self.disks.forget(worker);
        self.store.forget(worker);
        self.uplinks.set_rack(worker, rack);
    }

    pub fn begin_job(&mut self) {
        self.links.begin_job();
    }

    pub fn forget_rates(&mut self) {
        (self.links, self.processors, self.disks, self.store, self.bottlenecks) =
            Default::default();
        self.uplinks.forget_rates();
    }

    /// `flows` are those of the heartbeat that come from known peers.
    pub fn observe(
        &mut self,
        worker: WorkerId,
        heartbeat: &Heartbeat,
        flows: &[Flow],
        delay: Option<QueueDelay>,
    ) {
        self.processors.observe(worker, heartbeat.processors, heartbeat.interval);
        self.disks.observe(worker, heartbeat.disk, heartbeat.interval);
        self.disks.observe_bytes(worker, heartbeat.disk_bytes, heartbeat.interval);
        self.store.observe(worker, heartbeat, flows, delay);
        self.links.observe_heartbeat(worker, heartbeat.interval.as_secs_f64(), delay);
        for &Flow { from, bytes, waited_micros } in flows {
            let flow = Sample::of(bytes as f64, f64::from(waited_micros) / 1e6);
            let path = Path {
                sender_speed: self.local_speed(from),
                receiver_speed: self.local_speed(worker),
                flow_rate_max: self.uplinks.flow_rate_max(from, worker),
            };
            self.links.observe_flow(from, worker, flow, path);
            let speed =
                self.speed(from, Direction::Outbound).min(self.speed(worker, Direction::Inbound));
            self.uplinks.observe(from, worker, flow, speed >= SLOW);
        }
        let storage =
            [(Direction::Inbound, heartbeat.downloads), (Direction::Outbound, heartbeat.uploads)];
        for (direction, Usage { work, busy }) in
            storage.into_iter().filter(|it| it.1 != Usage::default())
        {
            let flow = Sample::of(work as f64, busy.as_secs_f64());
            self.links.observe_storage(worker, direction, flow);
            self.uplinks.observe_storage(worker, direction, flow);
        }
    }

    pub fn set_slow_read(&mut self, worker: WorkerId, part: Option<f64>) {
        self.slow_reads.set(worker, part, &self.disks);
    }

    pub fn reads_slowly(&self, worker: WorkerId) -> bool {
        self.slow_reads.is_slow(worker)
    }

    /// Turns what was observed into rates, if at least `round` has passed since that was last done.
    pub fn advance(&mut self, now: Duration, round: Duration, live: &[WorkerId]) {
        if now - self.round_began_at < round {
            return;
        }
        let seconds = (now - std::mem::replace(&mut self.round_began_at, now)).as_secs_f64();
        self.processors.close_round(live);
        self.disks.close_round(live);
        self.uplinks.close_round(seconds);
        // Processors that are merely busy explain nothing, since scans and joins give way to serving.
        let is_saturated = |it| self.disks.busy(it) > MARGIN || self.processors.speed(it) < 1.0;
        let is_computing = |it| self.processors.busy(it) > MARGIN;
        self.links.close_round(seconds, live.len(), is_saturated, is_computing);
        self.note_bottleneck(seconds, live);
        for &worker in live {
            for resource in Resource::ALL {
                let speed = self.speed_of(worker, resource);
                if speed < 1.0 {
                    tracing::debug!(%worker, ?resource, speed, "a resource is slow");
                }
            }
        }
    }

    /// How fast the worker can receive or send. Either needs its processors and its disk too.
    pub fn speed(&self, worker: WorkerId, direction: Direction) -> f64 {
        self.links.speed(worker, direction).min(self.local_speed(worker))
    }

    /// How fast the worker can send if it does little else.
    pub fn sending_speed(&self, worker: WorkerId) -> f64 {
        let disk = self.speed_of(worker, Resource::Disk) * DISK_WORK_OVER_SENDING;
        self.links.speed(worker, Direction::Outbound).min(self.processors.speed(worker)).min(disk)
    }

    pub fn speed_of(&self, worker: WorkerId, resource: Resource) -> f64 {
        match resource {
            Resource::Link(direction) => self.links.speed(worker, direction),
            Resource::Processors => self.processors.speed(worker),
            Resource::Disk => self.disks.speed(worker).min(self.slow_reads.speed(worker)),
        }
    }

    /// Whether the link itself is slow. A worker that is short of processors answers late, and so can
    /// make its link seem slow too.
    pub fn is_link_slow(&self, worker: WorkerId, direction: Direction) -> bool {
        self.links.speed(worker, direction) < SLOW && self.local_speed(worker) >= SLOW
    }

    fn local_speed(&self, worker: WorkerId) -> f64 {
        self.processors.speed(worker).min(self.speed_of(worker, Resource::Disk))
    }

    /// The kind of resource that most of the cluster has lately been waiting for.
    pub fn bottleneck(&self) -> Bottleneck {
        let longest = cheapest(&self.bottlenecks, |(_, part)| -part.0);
        longest.map_or(Bottleneck::Links, |(&kind, _)| kind)
    }

    /// Threads that wait for a disk can make the processors look taken, and not the other way round,
    /// so disks come before those. A round in which nothing was waited for counts for no kind, so the
    /// idle time before a short join does not hide what set its pace.
    fn note_bottleneck(&mut self, seconds: f64, live: &[WorkerId]) {
        let kinds = [
            (Bottleneck::Disks, self.disks.are_saturated()),
            (Bottleneck::Processors, self.processors.are_saturated()),
            (Bottleneck::RackUplinks, self.uplinks.are_full()),
            (Bottleneck::Store, self.store.is_waited_for(live)),
            (Bottleneck::Links, self.links.are_in_use()),
        ];
        let first = kinds.iter().position(|&(_, is_waited_for)| is_waited_for);
        for (at, (kind, _)) in kinds.into_iter().enumerate() {
            let waited_seconds = if first == Some(at) { seconds } else { 0.0 };
            self.bottlenecks.entry(kind).or_default().add(waited_seconds, seconds);
        }
    }

    /// What a healthy link carries, in bytes a second. When something else holds back every link,
    /// this falls to what they do carry, so it is also the pace of the cluster.
    pub fn typical_link_rate(&self) -> f64 {
        self.links.typical_or_guess()
    }

    pub fn store_rates(&self) -> StoreRates {
        self.store.rates()
    }

    pub fn measured_typical_link_rate(&self) -> Option<u64> {
        self.links.typical.map(|rate| rate as u64)
    }

    /// In bytes a second, if the link has carried anything.
    pub fn measured_link_rate(&self, worker: WorkerId, direction: Direction) -> Option<u64> {
        Some(self.links.estimate(worker, direction).measured as u64).filter(|&rate| rate > 0)
    }

    /// Whether the link has been seen to carry at least half of the typical rate, both ways.
    pub fn is_link_proven(&self, worker: WorkerId) -> bool {
        let rate = |direction| self.links.estimate(worker, direction).rate;
        rate(Direction::Inbound).min(rate(Direction::Outbound)) > self.typical_link_rate() / 2.0
    }

    /// See [`overload`].
    pub fn is_overloaded(&self, worker: WorkerId) -> bool {
        self.links.is_overloaded(worker)
    }

    /// Whether the inbound link crawls, and had a queue of more than it could carry in the last round.
    pub fn is_inbound_flooded(&self, worker: WorkerId) -> bool {
        self.links.estimate(worker, Direction::Inbound).is_waited_for()
            && self.links.is_inbound_queued(worker)
            && self.links.speed(worker, Direction::Inbound) < CRAWLING
    }

    /// Whether the worker seems to be behind a slow uplink that no `--rack` tells of.
    pub fn shares_unnamed_uplink(&self, worker: WorkerId) -> bool {
        self.links.shares_uplink(worker)
    }

    /// Whether most racks are waiting for their uplinks.
    pub fn are_uplinks_full(&self) -> bool {
        self.uplinks.are_full()
    }

    pub fn crosses_scarce_uplink(&self, from: WorkerId, to: WorkerId) -> bool {
        self.uplinks.is_scarce(from, to)
    }

    pub fn racks(&self) -> &[Rack] {
        &self.uplinks.racks
    }

    /// The part of the last moments for which the worker was waiting for its processors.
    pub fn processors_busy(&self, worker: WorkerId) -> f64 {
        self.processors.busy(worker)
    }

    pub fn disk_busy(&self, worker: WorkerId) -> f64 {
        self.disks.busy(worker)
    }
}

impl Resource {
    const ALL: [Resource; 4] = [
        Resource::Link(Direction::Inbound),
        Resource::Link(Direction::Outbound),
        Resource::Processors,
        Resource::Disk,
    ];
}

/// The speed that a resource can be counted on for. A slow worker that ends early wastes little, and
/// one that ends late idles all the others.
pub(crate) fn trusted(speed: f64) -> f64 {
    if speed < 1.0 { speed * MARGIN } else { speed }
}

/// A moving average of an amount for each second.
#[derive(Clone, Copy, Debug, Default)]
struct Smoothed(f64);

impl Smoothed {
    fn add(&mut self, amount: f64, seconds: f64) {
        self.0 = (self.0 * SMOOTHING_SECONDS + amount) / (SMOOTHING_SECONDS + seconds);
    }
}

/// The value that `part` of all values are below.
fn rank(values: impl Iterator<Item = f64>, part: f64) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get((values.len() as f64 * part) as usize).copied()
}
