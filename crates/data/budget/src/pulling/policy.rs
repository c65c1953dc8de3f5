//! The policy of [`super::Pulling`]: which pull comes next, and when to ask for another task.
//!
//! It keeps a bounded number of pulls in flight, spread over different senders, and serves the oldest
//! task first. While the scan is under way it prefers to wait until a pull has grown large, but starts
//! a small one rather than leave the link idle.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use lazyjoin_model::{
    JobId, KIB, LARGE_CLUSTER_WORKERS_MIN, TINY_PULL_BYTES, WorkerId, are_pulls_tiny,
};

use super::peer_health::PeerHealth;
use super::task_fetch::{Batch, TaskFetch};
use super::{Job, Limits, PullId, PullInFlight};

/// Fewer would leave the link idle, and many more would overload a slow one.
pub const PULLS_IN_FLIGHT: usize = 8;
/// How many pulls that are much slower than the rest may run besides those.
pub const STRAGGLERS_MAX: usize = 6;
/// With many senders a pull is short, and spends much of its time on the round trip. So as many are in
/// flight as have ended in half a second, up to this. A slow link therefore keeps to the usual number.
const WIDE_PULLS_MAX: usize = 20;
/// Among many senders, dozens are slow at once. So as many stragglers may run as pulls have recently
/// ended, up to this.
const WIDE_STRAGGLERS_MAX: usize = 48;
/// With many senders, so many first pulls may run besides those. A first packet can take a second.
pub const DIALS_MAX: usize = 64;
/// What a pull holds in memory: TLS's buffer, and up to so much that is read ahead, in a frame or in a piece.
const CONNECTION_BYTES: u64 = 32 * KIB;
const ARRIVING_BYTES_MAX: u64 = 150 * KIB;
/// The buffers of the usual pulls fit in what a worker may use beyond `--memory`.
const FREE_BUFFER_BYTES: u64 =
    (PULLS_IN_FLIGHT + STRAGGLERS_MAX) as u64 * (CONNECTION_BYTES + ARRIVING_BYTES_MAX);
/// Those of further pulls may borrow one part in so many of the memory for blocks.
const BORROWED_DIVISOR: u64 = 4;
/// In a large cluster whose pulls are tiny, the number in flight follows how many have recently
/// ended, within these bounds.
const TINY_PULLS_MIN: usize = 3;
/// Even the smallest pull says this much about its link.
const WEIGHT_MIN: f32 = 0.1;
/// With few peers, each may serve up to this many at once. With many, each serves one.
const PULLS_PER_PEER_MAX: usize = 4;
/// How many pulls should be ready to start, to last until a new task can arrive.
const PULLS_READY: usize = 4;

/// While its batch can still grow, a pull is worth delaying until it has one in so many of the bytes that a sender
/// will have for the task in the end. Small pulls cost more CPU, and compress worse.
const SMALL_PULL_DIVISOR: u64 = 4;
/// The largest of this many batches is large enough. Comparing a thousand would cost more than a tiny pull.
const BATCHES_COMPARED: usize = 32;
/// Small pulls start only while fewer than this many pulls are in pull, and only this often.
const PULLS_WHEN_IDLE: usize = 2;
pub const SMALL_PULL_GAP: Duration = Duration::from_millis(20);

/// A worker that cannot keep up with its joins should leave the tasks to others.
const UNJOINED_TASKS_PER_JOIN: usize = 8;
/// A worker may always have the lower number of tasks open, and the upper one if memory allows.
pub const OPEN_TASKS: std::ops::Range<usize> = 4..256;

/// A view of the receiver's state, which the fields of [`super::Pulling`] describe.
pub(super) struct Policy<'a> {
    pub limits: Limits,
    pub me: WorkerId,
    pub jobs: &'a BTreeMap<JobId, Job>,
    pub tasks: &'a [TaskFetch],
    pub pulls: &'a BTreeMap<PullId, PullInFlight>,
    pub health: &'a PeerHealth,
    pub recently_ended: usize,
    pub met: &'a BTreeSet<WorkerId>,
    pub small_pull_began: Option<Instant>,
}

pub struct Choice {
    /// A position among the tasks.
    pub task: usize,
    pub from: WorkerId,
    /// Whether the pull would have been worth delaying, and starts only because the link is idle.
    pub is_small: bool,
    pub weight: f32,
    pub buffer_bytes: u64,
}

/// How busy the worker is with pulls from others.
struct Load {
    /// The peers that are the first source of something, and those of them that deliver well.
    senders: usize,
    healthy: usize,
    pulls_max: usize,
    /// The pulls in flight that count towards `pulls_max`, which leaves out some stragglers and first pulls.
    occupied: usize,
}

impl Load {
    fn slots(&self) -> usize {
        self.pulls_max.min(self.healthy.max(1) * PULLS_PER_PEER_MAX)
    }

    fn per_peer(&self, pulls: usize) -> usize {
        pulls.div_ceil(self.healthy.max(1))
    }
}

impl Policy<'_> {
    pub fn choose(&self, now: Instant) -> Option<Choice> {
        let load = self.load();
        let local_max = if load.senders == 0 { self.limits.local_pulls } else { 1 };
        let is_gap_over = self.small_pull_began.is_none_or(|began| now - began >= SMALL_PULL_GAP);
        let small_allowed = is_gap_over && load.occupied < PULLS_WHEN_IDLE;
        let has_slot = load.occupied < load.slots()
            && self.borrowed_bytes() <= self.limits.block_memory_bytes / BORROWED_DIVISOR;
        let per_peer = if has_slot { load.per_peer(load.slots()) } else { 0 };
        if per_peer == 0 && self.pulls_from(self.me) >= local_max {
            return None;
        }
        // Each peer gets a first pull before any gets a second. With no slot, only a local one can start.
        (per_peer.min(1)..=per_peer).find_map(|pulls_max| {
            let is_free = |peer| {
                let pulls_max = if peer == self.me { local_max } else { pulls_max };
                pulls_max > 0 && self.is_healthy(peer) && self.pulls_from(peer) < pulls_max
            };
            self.best(&load, is_free).filter(|choice| small_allowed || !choice.is_small)
        })
    }

    pub fn borrowed_bytes(&self) -> u64 {
        let remote = self.pulls.values().filter(|pull| pull.batch.from != self.me);
        remote.map(|pull| pull.buffer_bytes).sum::<u64>().saturating_sub(FREE_BUFFER_BYTES)
    }

    /// A pull from the oldest task that has a pull worth making, or else the largest of the small pulls.
    fn best(&self, load: &Load, is_free: impl Fn(WorkerId) -> bool) -> Option<Choice> {
        let mut largest_small: Option<(u64, Choice)> = None;
        for (task, fetch) in self.tasks.iter().enumerate() {
            let is_free = |batch: &&Batch| is_free(batch.from);
            let mut ripe = ripe_batches(fetch, load).filter(is_free);
            // Sizes are compared coarsely, or every receiver would go to the same sender.
            let size = |batch: &&Batch| Reverse(fetch.expected_bytes(batch).checked_ilog2());
            let batch = if fetch.is_growing() {
                let any = fetch.batches().filter(is_free);
                (ripe.take(BATCHES_COMPARED).min_by_key(size))
                    .or_else(|| any.take(BATCHES_COMPARED).min_by_key(size))
            } else {
                ripe.next()
            };
            let Some(batch) = batch else { continue };
            let (bytes, is_small) =
                (fetch.expected_bytes(batch), batch.weight < ripe_weight(fetch, load));
            let buffer_bytes = CONNECTION_BYTES + 2 * bytes.min(ARRIVING_BYTES_MAX / 2);
            let weight = weight(fetch, batch, load);
            let choice = Choice { task, from: batch.from, is_small, weight, buffer_bytes };
            if !is_small {
                return Some(choice);
            }
            // Each small pull must double what the task has from a sender. Otherwise an idle link would
            // fetch every split by itself, and the senders would read their runs in tiny pieces.
            let is_doubling = bytes >= fetch.received_bytes() / (load.senders as u64 + 1);
            if is_doubling && largest_small.as_ref().is_none_or(|&(largest, _)| bytes > largest) {
                largest_small = Some((bytes, choice));
            }
        }
        largest_small.map(|(_, choice)| choice)
    }

    pub fn job_wanting_a_task(&self) -> Option<JobId> {
        let mut jobs = self.jobs.iter().filter(|(_, job)| job.may_ask_for_task).map(|(&id, _)| id);
        let is_first_in_line = |job| {
            self.jobs[&job].overtakes
                && self.tasks.iter().all(|fetch| fetch.task.id.job != job || fetch.is_fetched())
        };
        jobs.find(|&job| {
            self.has_room(job) && (is_first_in_line(job) || self.is_running_short(job))
        })
    }

    /// Whether the space for blocks, the joins and the bookkeeping can take one more task of the job.
    fn has_room(&self, job: JobId) -> bool {
        let block_bytes: u64 = self.tasks.iter().map(TaskFetch::block_bytes).sum();
        let room = self.limits.block_bytes_max.saturating_sub(block_bytes);
        // So that a job whose tasks are stuck cannot shut another out.
        let Some(newest) = self.tasks.iter().rfind(|fetch| fetch.task.id.job == job) else {
            return room > 0;
        };
        let unjoined = self.tasks.iter().filter(|fetch| fetch.is_fetched()).count();
        let wanted: u64 = self.tasks.iter().map(|fetch| u64::from(fetch.wanted_count)).sum();
        let open_max =
            if wanted < self.limits.wanted_splits_max { OPEN_TASKS.end } else { OPEN_TASKS.start };
        // Another job's may wait for long, if that is held in the middle of its scan.
        let early =
            self.tasks.iter().filter(|fetch| fetch.task.id.job == job && fetch.is_growing());
        // The slowest of many scans ends long after the others, whose links should not idle meanwhile.
        let early_bytes =
            |fetch: &TaskFetch| match are_many(self.jobs[&job].routes.senders_besides(self.me)) {
                true => fetch.unscanned_bytes(),
                false => fetch.task.bytes,
            };
        // While tasks queue for the joins, one more would only be spilled and read again.
        let would_wait_on_disk = unjoined > self.limits.joins
            && block_bytes + newest.task.bytes > self.limits.block_memory_bytes;
        newest.task.bytes <= room
            && !would_wait_on_disk
            && early.map(early_bytes).sum::<u64>() < self.limits.early_task_bytes_max
            && unjoined < UNJOINED_TASKS_PER_JOIN * self.limits.joins
            && self.tasks.len() < open_max
    }

    /// Whether too few good pulls are in pull or ready. A backlog at one peer does not count,
    /// since it cannot fill the link.
    fn is_running_short(&self, job: JobId) -> bool {
        let load = self.load();
        let is_alone = load.senders == 0;
        let enough =
            if is_alone { self.limits.local_pulls + 1 } else { load.slots() + PULLS_READY };
        let ready =
            self.tasks.iter().flat_map(|fetch| ripe_batches(fetch, &load).map(|batch| batch.from));
        let peers = self.pulls.values().map(|pull| pull.batch.from).chain(ready);
        let mut counts = BTreeMap::<WorkerId, usize>::new();
        let mut supply = peers.filter(|&peer| (peer == self.me) == is_alone).filter(|&peer| {
            let count = counts.entry(peer).or_default();
            *count += 1;
            *count <= load.per_peer(enough) && self.is_healthy(peer)
        });
        // A task may be fetched from a second source when no first one answers.
        let has_none = self.tasks.iter().all(|fetch| fetch.task.id.job != job);
        (is_alone || load.healthy > 0 || has_none) && supply.nth(enough - 1).is_none()
    }

    fn load(&self) -> Load {
        let remote = || self.pulls.values().filter(|pull| pull.batch.from != self.me);
        let stragglers = remote().filter(|pull| pull.is_straggler).count();
        let of_job = |job: &Job| {
            // Beyond so many, the count changes nothing.
            let healthy =
                job.routes.senders().filter(|&peer| peer != self.me && self.is_healthy(peer));
            (
                healthy.take(WIDE_PULLS_MAX + PULLS_READY).count(),
                job.routes.senders_besides(self.me),
            )
        };
        let (healthy, senders) = self.jobs.values().map(of_job).max().unwrap_or_default();
        // A tiny answer comes all at once, so TCP cannot keep a slow link's queue short, and only
        // the count of pulls can. A pull that is stuck at a slow sender costs this link nothing.
        let is_tiny = |fetch: &TaskFetch| are_pulls_tiny(fetch.task.bytes, senders);
        let (pulls_max, stragglers_max, dials_max) = match self.recently_ended {
            ended if !self.tasks.is_empty() && self.tasks.iter().all(is_tiny) => (
                (TINY_PULLS_MIN + ended / 2).min(PULLS_IN_FLIGHT),
                ended.min(WIDE_STRAGGLERS_MAX),
                0,
            ),
            ended if are_many(senders) => (
                (ended / 2).clamp(PULLS_IN_FLIGHT, WIDE_PULLS_MAX),
                ended.clamp(STRAGGLERS_MAX, WIDE_STRAGGLERS_MAX),
                DIALS_MAX,
            ),
            _ => (PULLS_IN_FLIGHT, STRAGGLERS_MAX, 0),
        };
        let dials = remote()
            .filter(|it| !it.is_straggler && it.bytes == 0 && !self.met.contains(&it.batch.from));
        let occupied =
            remote().count() - stragglers.min(stragglers_max) - dials.take(dials_max).count();
        Load { senders, healthy, pulls_max, occupied }
    }

    fn is_healthy(&self, peer: WorkerId) -> bool {
        !self.health.avoids(peer)
            && !self.pulls.values().any(|pull| pull.is_straggler && pull.batch.from == peer)
    }

    fn pulls_from(&self, peer: WorkerId) -> usize {
        self.pulls.values().filter(|pull| pull.batch.from == peer).count()
    }
}

fn are_many(senders: usize) -> bool {
    senders >= LARGE_CLUSTER_WORKERS_MIN
}

/// The pull's size as a fraction of a full one. The wait for a small pull is mostly a round trip, and a
/// sender with few rows must not look slow because of that.
fn weight(fetch: &TaskFetch, batch: &Batch, load: &Load) -> f32 {
    if fetch.is_local {
        return WEIGHT_MIN;
    }
    let full = (fetch.task.bytes / (load.senders as u64 + 1)).clamp(1, TINY_PULL_BYTES);
    (fetch.expected_bytes(batch) as f32 / full as f32).clamp(WEIGHT_MIN, 1.0)
}

/// The batches that are not worth delaying.
fn ripe_batches<'a>(fetch: &'a TaskFetch, load: &Load) -> impl Iterator<Item = &'a Batch> {
    let weight_min = ripe_weight(fetch, load);
    fetch.batches().filter(move |batch| batch.weight >= weight_min)
}

fn ripe_weight(fetch: &TaskFetch, load: &Load) -> u64 {
    let share = fetch.task.bytes / (load.senders as u64 + 1);
    let enough = (share / SMALL_PULL_DIVISOR).max(TINY_PULL_BYTES.min(share * 2 / 3));
    if fetch.is_growing() { fetch.weight_of(enough) } else { 0 }
}
