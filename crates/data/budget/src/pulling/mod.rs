//! Decides which pull a receiver starts next, and when it asks the leader for another task. That
//! decides whether the worker's inbound link stays full.
//!
//! [`Pulling`] does no I/O, and time is an argument. Tell it what has happened, and then call
//! [`Pulling::poll`] until it returns nothing. Each split that a task wants is in one of three states,
//! and so reaches the task exactly once:
//!
//! ```text
//!   waiting --a pull starts--> in exactly one pull --the pull ends whole--> received
//!      ^------------------------------+ the pull fails, or is abandoned
//! ```
//!
//! `task_fetch` tracks those states and groups the waiting splits by sender, `peer_health` says which
//! senders to avoid, and `policy` chooses among the rest. `slices` lets tasks share their small side.

mod peer_health;
mod policy;
mod slices;
mod task_fetch;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use lazyjoin_model::{
    Extent, JobId, JoinType, LARGE_CLUSTER_WORKERS_MIN, Racks, SegmentId, Side, Span, SplitId,
    WorkerId,
};
use lazyjoin_protocol::data::Pull;
use lazyjoin_protocol::session::{Arrival, Sources, Task};

pub use peer_health::Outcome;
use peer_health::PeerHealth;
use policy::{Choice, Policy};
pub use policy::{DIALS_MAX, OPEN_TASKS, PULLS_IN_FLIGHT, SMALL_PULL_GAP, STRAGGLERS_MAX};
use slices::OpenSlice;
use task_fetch::{Batch, Routes, TaskFetch};

/// A pull is a straggler once it has lasted twice as long as a typical one, and at least this long, at
/// under a quarter of the typical rate.
const STRAGGLER_AGE_MIN: Duration = Duration::from_millis(200);

const OBSERVATION_INTERVAL: Range<Duration> = Duration::from_millis(25)..Duration::from_millis(250);
/// The last scans are those of this part of the splits.
const LAST_SCANS_PART: f64 = 0.1;
const RECENT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PullId(u64);

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// To be answered with [`Pulling::finish`], unless the pull is abandoned first.
    Start {
        id: PullId,
        /// The id of a task, or of a slice.
        task: SegmentId,
        from: WorkerId,
        pull: Pull,
        /// How much the time spent waiting for it says about the link, from 0 for a tiny pull to 1.
        weight: f32,
    },
    /// The pull is to be cancelled, and whatever it has brought discarded.
    Abandon(PullId),
    /// The task has every split, and can be joined.
    Fetched(SegmentId),
    /// The leader is to be asked for another task. This is said once for each task that arrives.
    ReadyForTask(JobId),
    /// The slice's members have all their keys. It is held back until its filter is built from those.
    Sift(SegmentId),
    /// No task will use the slice any more.
    DropSlice(SegmentId),
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The memory and scratch for the blocks of all open tasks.
    pub block_bytes_max: u64,
    /// The part of that which is memory.
    pub block_memory_bytes: u64,
    /// Bounds the memory that describes open tasks, though a few tasks are always allowed.
    pub wanted_splits_max: u64,
    /// Bounds the tasks that wait for the scan. Their blocks are spilled, and receivers drift apart
    /// while they work through them, which makes the senders write those rows once more.
    pub early_task_bytes_max: u64,
    /// How many pulls from itself a worker with no peers makes at once.
    pub local_pulls: usize,
    /// How many tasks can be joined at once.
    pub joins: usize,
}

pub struct Pulling {
    limits: Limits,
    me: WorkerId,
    jobs: BTreeMap<JobId, Job>,
    /// Those that overtake, and then the oldest first, but a job's local tasks before its others.
    /// A task stays until it is released, since its blocks take room until then.
    tasks: Vec<TaskFetch>,
    slices: Vec<OpenSlice>,
    pulls: BTreeMap<PullId, PullInFlight>,
    health: PeerHealth,
    typical: Option<TypicalPull>,
    /// When pulls from others ended whole, within the last [`RECENT`].
    recently_ended: VecDeque<Instant>,
    /// The peers from which some pull has ended whole, since this worker last had no job.
    met: BTreeSet<WorkerId>,
    small_pull_began: Option<Instant>,
    serial: u64,
    actions: VecDeque<Action>,
}

struct Job {
    how: JoinType,
    extent: Extent,
    routes: Routes,
    /// Whether `routes` are from an earlier session. They are used until the leader lists its own,
    /// which leave out every split that has lost its sources meanwhile.
    has_old_routes: bool,
    may_ask_for_task: bool,
    overtakes: bool,
}

struct PullInFlight {
    task: SegmentId,
    batch: Batch,
    began: Instant,
    bytes: u64,
    /// About the most memory that it takes before its blocks reach their task.
    buffer_bytes: u64,
    is_straggler: bool,
}

/// Moving averages over the pulls from other workers that ended whole.
#[derive(Clone, Copy)]
struct TypicalPull {
    seconds: f64,
    bytes_per_second: f64,
}

impl Pulling {
    pub fn new(limits: Limits) -> Pulling {
        Pulling {
            limits,
            me: WorkerId(u32::MAX),
            jobs: BTreeMap::new(),
            tasks: Vec::new(),
            slices: Vec::new(),
            pulls: BTreeMap::new(),
            health: PeerHealth::default(),
            typical: None,
            recently_ended: VecDeque::new(),
            met: BTreeSet::new(),
            small_pull_began: None,
            serial: 0,
            actions: VecDeque::new(),
        }
    }

    pub fn set_block_bytes_max(&mut self, bytes: u64) {
        self.limits.block_bytes_max = bytes;
    }

    pub fn begin_session(&mut self, me: WorkerId) {
        self.me = me;
        for job in self.jobs.values_mut() {
            (job.may_ask_for_task, job.has_old_routes) = (true, true);
        }
    }

    pub fn open(&mut self, job: JobId, extent: Extent, how: JoinType) {
        let routes = || Routes::new(extent, Racks::default());
        let new = || Job {
            how,
            extent,
            routes: routes(),
            has_old_routes: false,
            may_ask_for_task: true,
            overtakes: false,
        };
        self.jobs.entry(job).or_insert_with(new).may_ask_for_task = true;
    }

    /// Puts the job's tasks ahead of those of larger jobs.
    pub fn let_overtake(&mut self, job: JobId) {
        self.jobs.entry(job).and_modify(|job| job.overtakes = true);
    }

    /// Says where the workers are, for the job's tasks that prefer sources in their own rack.
    pub fn set_racks(&mut self, id: JobId, racks: &Racks) {
        if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.routes.racks != *racks) {
            job.routes.racks = racks.clone();
            self.reroute();
        }
    }

    pub fn close(&mut self, job: JobId) {
        self.drop_tasks(|task| task.job == job);
        self.jobs.remove(&job);
        self.met.retain(|_| !self.jobs.is_empty());
        self.close_slices();
    }

    /// A new pass has begun, so no split has a source until the leader names one again.
    pub fn forget_sources(&mut self, id: JobId) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.routes = Routes::new(job.extent, job.routes.racks.clone());
            self.reroute();
        }
    }

    /// Routes waiting splits to their new sources, and abandons pulls that can no longer succeed.
    pub fn set_sources(&mut self, job: JobId, changes: impl IntoIterator<Item = Sources>) {
        if self.jobs.get_mut(&job).is_some_and(|job| std::mem::take(&mut job.has_old_routes)) {
            self.forget_sources(job);
        }
        self.reroute_if_health_changed();
        for sources in changes {
            let Some(Job { routes, .. }) = self.jobs.get_mut(&job) else { return };
            let Some(first) = routes.listed(sources.split).map(|old| old.first().copied()) else {
                continue;
            };
            let choose = |routes: &Routes, preference| {
                routes.choose(sources.split, preference, &self.health)
            };
            let is_of_job = |fetch: &TaskFetch| fetch.task.id.job == job;
            let preferring =
                self.tasks.iter().filter(|it| is_of_job(it) && it.preference.is_some());
            let mut preferred_before =
                VecDeque::from_iter(preferring.map(|fetch| choose(routes, fetch.preference)));
            let before = choose(routes, None);
            routes.set(&sources);
            let after = choose(routes, None);
            for fetch in self.tasks.iter_mut().filter(|fetch| is_of_job(fetch)) {
                let (before, after) = match fetch.preference {
                    None => (before, after),
                    preference => {
                        (preferred_before.pop_front().flatten(), choose(routes, preference))
                    }
                };
                fetch.redirect(sources.split, before, after);
            }
            if first != sources.workers.first().copied() {
                self.abandon(job, sources.split, |it| !sources.workers.contains(&it.batch.from));
            }
            // A peer that keeps failing was asked only for lack of another source. Now that there is one,
            // the task should not wait for that pull to time out.
            if let Some((before, after)) = before.zip(after)
                && self.health.suspects(before.from)
                && !self.health.suspects(after.from)
            {
                self.abandon(job, sources.split, |it| {
                    it.batch.from == before.from && it.bytes == 0
                });
            }
        }
    }

    /// Adds a task. Its job must be open, or the task is ignored.
    pub fn task(&mut self, task: Task) {
        self.reroute_if_health_changed();
        let Some(job) = self.jobs.get_mut(&task.id.job) else { return };
        job.may_ask_for_task = true;
        let slice = task.slice.filter(|slice| slice.serves(task.cover, job.extent, job.how));
        let mut own = task;
        slice.iter().for_each(|slice| own.cover.splits[slice.side] = Span::new(0, 0));
        let slice = slice.map(|slice| self.enter_slice(task, slice));
        self.begin_fetch(own, slice);
    }

    fn begin_fetch(&mut self, task: Task, slice: Option<SegmentId>) {
        let job = &self.jobs[&task.id.job];
        let mut fetch = TaskFetch::new(task, job.extent, job.how, self.me, &job.routes);
        fetch.slice = slice;
        fetch.route_all(&job.routes, &self.health);
        let is_fetched = fetch.is_fetched();
        let overtakes = |fetch: &TaskFetch| self.jobs[&fetch.task.id.job].overtakes;
        let place = self.tasks.partition_point(|it| overtakes(it) || !overtakes(&fetch));
        // A local task needs next to nothing of the inbound link, and gives the outbound one a segment to send.
        let is_passed =
            |it: &TaskFetch| fetch.is_local && !it.is_local && it.task.id.job == task.id.job;
        let place = self.tasks.iter().position(is_passed).unwrap_or(place);
        self.tasks.insert(place, fetch);
        if is_fetched {
            self.note_fetched(task.id);
        }
    }

    /// Starts no more of the task's pulls of `side` until [`Pulling::stop_holding_back`]. Returns false, and
    /// does nothing, if none are left to start.
    pub fn hold_back(&mut self, id: SegmentId, side: Side) -> bool {
        let is_waiting = find(&mut self.tasks, id).is_waiting_for(side);
        if is_waiting {
            self.set_held(id, Some(side));
        }
        is_waiting
    }

    pub fn stop_holding_back(&mut self, id: SegmentId) {
        self.set_held(id, None);
    }

    fn set_held(&mut self, id: SegmentId, side: Option<Side>) {
        self.reroute_if_health_changed();
        let fetch = find(&mut self.tasks, id);
        fetch.held = side;
        fetch.route_all(&self.jobs[&id.job].routes, &self.health);
    }

    pub fn has_all_of(&self, id: SegmentId, side: Side) -> bool {
        self.tasks.iter().any(|fetch| fetch.task.id == id && fetch.has_all_of(side))
    }

    /// How many other workers are the first source of some split.
    pub fn remote_senders(&self, job: JobId) -> usize {
        self.jobs.get(&job).map_or(0, |job| job.routes.senders_besides(self.me))
    }

    /// Whether the tasks of a large cluster all wait for a few scans.
    pub fn awaits_last_scans(&self, job: JobId) -> bool {
        let is_few = |part| part > 0.0 && part < LAST_SCANS_PART;
        self.remote_senders(job) >= LARGE_CLUSTER_WORKERS_MIN
            && is_few(self.jobs[&job].routes.sourceless_part())
    }

    /// Forgets a task whose blocks are gone, and abandons its pulls.
    pub fn release(&mut self, id: SegmentId) {
        self.drop_tasks(|task| task == id);
    }

    /// Notes how many bytes of a pull have come so far.
    pub fn observe(&mut self, id: PullId, bytes: u64, now: Instant) {
        let Some(pull) = self.pulls.get_mut(&id) else { return };
        pull.bytes = bytes;
        let seconds = (now - pull.began).as_secs_f64();
        pull.is_straggler = self.typical.is_some_and(|typical| {
            seconds > STRAGGLER_AGE_MIN.as_secs_f64().max(2.0 * typical.seconds)
                && bytes as f64 / seconds < typical.bytes_per_second / 4.0
        });
    }

    pub fn finish(&mut self, id: PullId, outcome: Outcome, now: Instant) {
        let Some(pull) = self.pulls.remove(&id) else { return };
        self.health.note(pull.batch.from, outcome, now);
        let Outcome::Whole { bytes } = outcome else { return self.put_back(pull) };
        if pull.batch.from != self.me {
            self.learn(bytes, now - pull.began);
            self.recently_ended.push_back(now);
            self.met.insert(pull.batch.from);
        }
        let fetch = find(&mut self.tasks, pull.task);
        fetch.receive(pull.batch, bytes);
        if fetch.is_fetched() {
            self.note_fetched(pull.task);
        }
    }

    /// Copies tell as much about a peer as pulls do.
    pub fn note_copy(&mut self, from: WorkerId, outcome: Outcome, now: Instant) {
        self.health.note(from, outcome, now);
    }

    pub fn poll(&mut self, now: Instant) -> Option<Action> {
        if let Some(action) = self.actions.pop_front().or_else(|| self.review_slices()) {
            return Some(action);
        }
        self.health.expire(now);
        while self.recently_ended.pop_front_if(|at| now - *at > RECENT).is_some() {}
        self.reroute_if_health_changed();
        if let Some(choice) = self.is_busy().then(|| self.policy().choose(now)).flatten() {
            return Some(self.start(choice, now));
        }
        let job = self.policy().job_wanting_a_task()?;
        self.jobs.get_mut(&job)?.may_ask_for_task = false;
        Some(Action::ReadyForTask(job))
    }

    /// Whether [`Pulling::poll`] may have something to say merely because time has passed.
    pub fn is_busy(&self) -> bool {
        self.tasks.iter().any(|fetch| !fetch.is_fetched())
    }

    /// How often pulls should be observed while it is busy. Each observation wakes the worker,
    /// which in a large cluster costs as much as a pull.
    pub fn observation_interval(&self) -> Duration {
        let typical = Duration::from_secs_f64(self.typical.map_or(0.0, |typical| typical.seconds));
        let is_large_cluster =
            self.jobs.keys().any(|&job| self.remote_senders(job) >= LARGE_CLUSTER_WORKERS_MIN);
        if is_large_cluster {
            typical.clamp(OBSERVATION_INTERVAL.start, OBSERVATION_INTERVAL.end)
        } else {
            OBSERVATION_INTERVAL.start
        }
    }

    /// What the buffers of the pulls in flight take from the memory for blocks.
    pub fn borrowed_bytes(&self) -> u64 {
        self.policy().borrowed_bytes()
    }

    /// How many transfers from the peer have failed in a row.
    pub fn failures(&self, peer: WorkerId) -> u32 {
        self.health.failures(peer)
    }

    /// The peers that the leader should be told this worker cannot reach.
    pub fn unreachable(&self, now: Instant) -> Vec<WorkerId> {
        let awaited = |peer| self.pulls.values().any(|it| it.batch.from == peer && it.bytes == 0);
        self.health.unreachable(now, awaited).filter(|&peer| peer != self.me).collect()
    }

    /// The fraction that has arrived of each task that is not yet fetched. A slice on its way counts for half.
    pub fn progress(&self) -> impl Iterator<Item = Arrival> {
        let arrival = |fetch: &TaskFetch| {
            let pulls = self.pulls.values().filter(|pull| pull.task == fetch.task.id);
            fetch.arrival(pulls.map(|pull| (&pull.batch, pull.bytes)))
        };
        self.tasks.iter().filter(|fetch| !self.is_slice(fetch.task.id)).filter_map(move |fetch| {
            let Some(slice) = self.tasks.iter().find(|it| Some(it.task.id) == fetch.slice) else {
                return (!fetch.is_fetched()).then(|| arrival(fetch));
            };
            let (own, shared) = (arrival(fetch), arrival(slice));
            let is_first = self.members_of(shared.id).next() == Some(own.id);
            let bytes = own.bytes + if is_first { shared.bytes } else { 0 };
            Some(Arrival { fraction: own.fraction.midpoint(shared.fraction), bytes, ..own })
        })
    }

    /// For [`crate::turns::queued`]. A job waits if it has a pull to make from a peer that answers,
    /// or has yet to ask for its first task. A job is being served if it has a pull in flight, or a
    /// fetched task that takes up the space for blocks.
    pub fn turns(&self) -> impl Iterator<Item = (JobId, bool)> {
        let tasks = if self.jobs.len() > 1 { &self.tasks[..] } else { &[] };
        let is_ready = |fetch: &&TaskFetch| fetch.batches().any(|it| !self.health.avoids(it.from));
        let is_unasked = |(id, job): &(&JobId, &Job)| {
            job.may_ask_for_task && tasks.iter().all(|fetch| fetch.task.id.job != **id)
        };
        let waiting = tasks.iter().filter(is_ready).map(|fetch| fetch.task.id.job);
        let waiting = waiting.chain(self.jobs.iter().filter(is_unasked).map(|(&id, _)| id));
        let served = tasks.iter().filter(|fetch| fetch.is_fetched()).map(|fetch| fetch.task.id);
        let served = served.chain(self.pulls.values().map(|pull| pull.task));
        Vec::from_iter(waiting.map(|job| (job, false)))
            .into_iter()
            .chain(served.map(|task| (task.job, true)))
    }

    fn policy(&self) -> Policy<'_> {
        Policy {
            limits: self.limits,
            me: self.me,
            jobs: &self.jobs,
            tasks: &self.tasks,
            pulls: &self.pulls,
            health: &self.health,
            recently_ended: self.recently_ended.len(),
            met: &self.met,
            small_pull_began: self.small_pull_began,
        }
    }

    fn start(&mut self, choice: Choice, now: Instant) -> Action {
        let fetch = &mut self.tasks[choice.task];
        let batch = fetch.take(choice.from, &self.jobs[&fetch.task.id.job].routes);
        let (task, pull) = (fetch.task.id, fetch.request(&batch));
        self.serial += 1;
        let id = PullId(self.serial);
        let (began, buffer_bytes, is_straggler) = (now, choice.buffer_bytes, false);
        self.pulls
            .insert(id, PullInFlight { task, batch, began, bytes: 0, buffer_bytes, is_straggler });
        self.health.note_attempt(choice.from, now);
        if choice.is_small {
            self.small_pull_began = Some(now);
        }
        Action::Start { id, task, from: choice.from, pull, weight: choice.weight }
    }

    fn learn(&mut self, bytes: u64, took: Duration) {
        let seconds = took.as_secs_f64().max(1e-6);
        let bytes_per_second = bytes as f64 / seconds;
        let typical = self.typical.get_or_insert(TypicalPull { seconds, bytes_per_second });
        typical.seconds += (seconds - typical.seconds) / 8.0;
        typical.bytes_per_second += (bytes_per_second - typical.bytes_per_second) / 8.0;
    }

    fn abandon(
        &mut self,
        job: JobId,
        split: SplitId,
        is_pointless: impl Fn(&PullInFlight) -> bool,
    ) {
        let is_stale = |_: &PullId, pull: &mut PullInFlight| {
            pull.task.job == job && is_pointless(pull) && pull.batch.splits.contains(&split)
        };
        for (id, pull) in self.pulls.extract_if(.., is_stale).collect::<Vec<_>>() {
            self.actions.push_back(Action::Abandon(id));
            self.put_back(pull);
        }
    }

    fn put_back(&mut self, pull: PullInFlight) {
        let routes = &self.jobs[&pull.task.job].routes;
        find(&mut self.tasks, pull.task).put_back(pull.batch, routes, &self.health);
    }

    fn drop_tasks(&mut self, is_dropped: impl Fn(SegmentId) -> bool) {
        self.tasks.retain(|fetch| !is_dropped(fetch.task.id));
        self.actions.retain(|action| !matches!(action, Action::Fetched(task) if is_dropped(*task)));
        let pulls = self.pulls.extract_if(.., |_, pull| is_dropped(pull.task));
        self.actions.extend(pulls.map(|(id, _)| Action::Abandon(id)));
    }

    /// Waiting splits are batched by the source that `health` preferred at the time. So this must be
    /// called before any batch is used or changed.
    fn reroute_if_health_changed(&mut self) {
        if self.health.take_changed() {
            self.reroute();
        }
    }

    fn reroute(&mut self) {
        for fetch in &mut self.tasks {
            fetch.route_all(&self.jobs[&fetch.task.id.job].routes, &self.health);
        }
    }
}

fn find(tasks: &mut [TaskFetch], id: SegmentId) -> &mut TaskFetch {
    tasks.iter_mut().find(|fetch| fetch.task.id == id).expect("a task outlives its pulls")
}
