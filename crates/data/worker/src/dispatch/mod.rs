//! The dispatcher is the one async task that owns the state of every job on this worker.
//!
//! It turns the leader's orders into background work, and the outcomes of that work into events for
//! the leader. It never waits for a disk, a peer or a thread, so a heartbeat is never late for those.
//!
//! ```text
//!   Dispatcher --+-- Job, for each open join --+-- Scans
//!                |                             +-- Tasks, with their pulls and filters
//!                +-- Copies
//!                +-- Context, which the others borrow to start work and to report
//! ```
//!
//! Background work is cancelled by dropping the state that it belongs to. It may finish at that very
//! moment, so every outcome is checked against that state before it counts.

mod context;
mod copies;
mod fetching;
mod filter;
mod job;
mod outbox;
mod popular;
mod scans;
mod spawner;
mod split_limit;
mod tasks;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lazyjoin_budget::pulling::Action;
use lazyjoin_budget::turns::{queued, queued_for_threads};
use lazyjoin_model::{JobId, Location, Traffic};
use lazyjoin_protocol::session::{
    Computation, Event, Heartbeat, HeartbeatTimes, JobDescriptor, JobEvent, Order, Question,
    RetainedWork,
};
use tokio::sync::mpsc;
use tokio::task::Id;
use tokio::time::sleep_until;
use tracing::field::display;

use crate::node::{Node, Notice};
use crate::parts::Parts;
use crate::pool::{Pool, lock};
use crate::questions;
use crate::session::Signal;
use crate::store::ManifestDrafts;
use crate::waits::InputWatch;
use context::Context;
use copies::{Copies, Source};
use job::{Job, JobInfo};
use spawner::{Done, Spawned};

/// The leader sets the interval between heartbeats. The default applies until it has.
const HEARTBEAT_INTERVAL_DEFAULT: Duration = Duration::from_millis(500);
const HEARTBEAT_INTERVAL_MIN: Duration = Duration::from_millis(10);
const HEARTBEAT_INTERVAL_MAX: Duration = Duration::from_secs(60);

pub struct Dispatcher {
    context: Context,
    jobs: BTreeMap<JobId, Job>,
    /// The join that is being resolved on the `resolver`'s thread. Later orders
    /// wait in `orders` meanwhile, so that they are obeyed in sequence. Heartbeats go on.
    resolving: Option<Spawned>,
    resolver: Pool,
    orders: VecDeque<Order>,
    copies: Copies,
    /// The leader's questions that are being answered, by their numbers.
    questions: HashMap<u64, (Spawned, InputWatch)>,
    manifest_drafts: ManifestDrafts,
    /// The steps of all open scans and joins, as of the last heartbeat.
    steps_computed: u64,
    /// Writes of the list of coordinators to the data folder.
    coordinator_writes: Vec<Spawned>,
    clock: HeartbeatClock,
    /// Whether the last order was [`Order::IsolateNext`].
    is_next_suspect: bool,
    is_drain_complete: bool,
}

struct HeartbeatClock {
    interval: Duration,
    /// The times that this worker reports count from here.
    epoch: Instant,
    /// When a heartbeat was last due, and when one was last sent. They differ if it was put off.
    due_at: Instant,
    sent_at: Instant,
    /// The times of the leader's last heartbeat in this session, which the next one echoes.
    last_from_leader: Option<HeartbeatTimes>,
}

impl Dispatcher {
    pub fn new(node: Arc<Node>) -> Dispatcher {
        let now = Instant::now();
        Dispatcher {
            context: Context::new(node),
            jobs: BTreeMap::new(),
            resolving: None,
            resolver: Pool::new("resolve", 1, 0),
            orders: VecDeque::new(),
            copies: Copies::default(),
            questions: HashMap::new(),
            manifest_drafts: ManifestDrafts::default(),
            steps_computed: 0,
            coordinator_writes: Vec::new(),
            clock: HeartbeatClock {
                interval: HEARTBEAT_INTERVAL_DEFAULT,
                epoch: now,
                due_at: now,
                sent_at: now,
                last_from_leader: None,
            },
            is_next_suspect: false,
            is_drain_complete: false,
        }
    }

    /// Returns once the worker has drained.
    pub async fn run(
        mut self,
        mut signals: mpsc::Receiver<Signal>,
        mut notices: mpsc::UnboundedReceiver<Notice>,
    ) {
        let mut observed_at = Instant::now();
        let drain = self.context.node.drain.clone();
        let mut draining_since = None;
        while !draining_since.is_some_and(|it| self.has_drained(it)) {
            let next_observation = observed_at + self.context.pulling.observation_interval();
            tokio::select! {
                () = drain.cancelled(), if draining_since.is_none() => {
                    tracing::info!(joins = self.jobs.len(), "draining");
                    draining_since = Some(Instant::now());
                    self.send_heartbeat();
                }
                Some(signal) = signals.recv(), if self.resolving.is_none() => self.handle_signal(signal),
                Some(notice) = notices.recv() => self.handle_notice(notice),
                (spawned, done) = self.context.spawner.next() => {
                    // A copy may have found the old segment damaged before it fetched the new one.
                    // The leader must hear of those in that order.
                    while let Ok(notice) = notices.try_recv() {
                        self.handle_notice(notice);
                    }
                    self.handle_outcome(spawned, done);
                }
                () = sleep_until(next_observation.into()), if self.context.pulling.is_busy() => {
                    observed_at = Instant::now();
                    self.jobs.values().for_each(|job| job.tasks.observe_pulls(&mut self.context));
                }
                () = sleep_until((self.clock.due_at + self.clock.interval).into()) => self.send_heartbeat(),
            }
            self.drive_pulls();
        }
    }

    /// Readers and repairs are not waited for, since they move on to the other copy.
    /// Coordinators that are all down may be back in a moment, so only `--drain-time` ends that wait.
    fn has_drained(&self, since: Instant) -> bool {
        /// How long an idle worker waits for its leader to note that it has stopped cleanly.
        const GOODBYE_TIME_MAX: Duration = Duration::from_secs(3);
        let has_joins = self.context.node.cluster_has_joins.load(Relaxed);
        let is_idle = self.jobs.is_empty() && self.resolving.is_none() && !has_joins;
        let is_unheard = !self.context.outbox.is_connected() || since.elapsed() > GOODBYE_TIME_MAX;
        (is_idle && is_unheard) || self.is_drain_complete
    }

    fn handle_signal(&mut self, signal: Signal) {
        match signal {
            Signal::Began { me, retained_work, events } => {
                self.context.node.authorizer.begin_session(&events);
                (self.context.me, self.clock.last_from_leader) = (Some(me), None);
                self.context.pulling.begin_session(me);
                lock(&self.context.node.objects.kept).begin_session();
                let unsent = self.context.outbox.connect(events);
                let jobs = self.jobs.values_mut().map(|it| it.retain_work(&self.context)).collect();
                retained_work.send(RetainedWork { jobs }).ok();
                self.context.outbox.send(Event::InputHistory(self.context.node.mount.history()));
                self.handle_notice(Notice::InputChanged);
                // The retained work does not tell a task that is being joined from one being fetched.
                let joining = self.jobs.values().flat_map(|job| job.tasks.joins());
                let fetched = joining.map(|(id, _)| Event::Job(id.job, JobEvent::Fetched(id)));
                unsent.into_iter().chain(fetched).for_each(|event| self.context.outbox.send(event));
                self.send_heartbeat();
            }
            Signal::Orders(orders) => {
                self.orders.extend(orders);
                self.obey_orders();
            }
            Signal::Ended => {
                self.context.node.authorizer.end_session();
                self.context.outbox.disconnect();
                self.questions.clear();
                self.manifest_drafts = ManifestDrafts::default();
                self.jobs.values_mut().for_each(|job| job.scans.cancel_running());
            }
        }
    }

    fn obey_orders(&mut self) {
        while self.resolving.is_none()
            && let Some(order) = self.orders.pop_front()
        {
            self.handle_order(order);
        }
    }

    fn handle_order(&mut self, order: Order) {
        let (context, is_suspect) = (&mut self.context, std::mem::take(&mut self.is_next_suspect));
        let node = context.node.clone();
        match order {
            Order::LeaderHeartbeat { every, sent_at: leader_sent_at, has_joins, .. } => {
                node.cluster_has_joins.store(has_joins, Relaxed);
                let now = self.clock.epoch.elapsed();
                self.clock.interval = every.clamp(HEARTBEAT_INTERVAL_MIN, HEARTBEAT_INTERVAL_MAX);
                self.clock.last_from_leader =
                    Some(HeartbeatTimes { leader_sent_at, received_at: now, sent_at: now });
            }
            // The newcomer's entry among the witnesses has this saved.
            Order::Peers(peers) => node.members.add(context.set_addresses(&peers)),
            Order::EphemeralPeers(peers) => drop(context.set_addresses(&peers)),
            Order::Members(peers) => {
                node.members.replace(context.set_addresses(&peers));
                if let Some(position) = node.witness.newest() {
                    let shared = node.clone();
                    node.disk.file_ops.detach(move || shared.members.save(position.cluster));
                }
            }
            Order::InputHistory(history) => node.mount.recall(history),
            Order::Landmarks(landmarks) => crate::landmarks::look_for(&node, landmarks),
            Order::Scrub => node.store.request_scrub(),
            Order::DrainComplete => self.is_drain_complete = true,
            // The session has already applied these.
            Order::Revoked(_) | Order::EarlierRecords(_) | Order::RollCall(_) => {}
            Order::AllowReads { version, files } => node.authorizer.allow_reads(version, files),
            Order::RevokeReads(version) => node.authorizer.revoke_reads(version),
            Order::Authorization { number, is_allowed } => {
                node.authorizer.answer(number, is_allowed)
            }
            Order::Coordinators(named) => {
                let write = node.coordinators.learn(named);
                self.coordinator_writes
                    .push(context.spawner.spawn(write, |()| Done::CoordinatorsSaved));
            }
            Order::Open(descriptor) if self.jobs.contains_key(&descriptor.job) => {
                self.open_pulling(&descriptor)
            }
            Order::Open(descriptor) => {
                let resolved =
                    self.resolver.run(move || Box::new(JobInfo::resolve(descriptor, &node)));
                self.resolving = Some(context.spawner.spawn(resolved, Done::Resolved));
            }
            Order::Job(id, order) => {
                if let Some(job) = self.jobs.get_mut(&id) {
                    job.handle_order(order, is_suspect, context);
                }
            }
            Order::Close(job) => self.close_job(job),
            Order::Copy { segment, stats, from, attached, need } => {
                let job = self.jobs.get(&segment.job);
                let counters = job.map(|job| job.info.counters.clone()).unwrap_or_default();
                let twin = job.and_then(|job| job.tasks.identical_twin(segment, stats));
                let location = attached.map_or(Location::Store(segment), Location::Input);
                let source = Source { from, location, twin, need };
                self.copies.start(segment, stats, source, counters, context);
            }
            Order::Replicate { copy, stats, replica_sources, source } => {
                self.copies.start_replica(copy, stats, source, &replica_sources, context)
            }
            Order::AbandonCopy(segment) => self.copies.abandon(segment, context),
            Order::DeleteJob(job) => {
                self.close_job(job);
                node.store.delete_job(job);
            }
            Order::DeleteSegments(segments) => {
                for &segment in &segments {
                    self.copies.cancel(segment);
                    if let Some(job) = self.jobs.get_mut(&segment.job) {
                        job.tasks.release(segment, context);
                    }
                }
                node.store.delete_segments(&segments);
            }
            Order::Trim(segment, stats) => {
                self.copies.cancel(segment);
                node.store.trim(segment, &stats);
            }
            Order::Ask(number, question) => {
                // A commit follows, and its summary should have the final traffic.
                if matches!(
                    question,
                    Question::Confirm(_) | Question::Verify(_) | Question::VerifyOlder(..)
                ) {
                    self.send_heartbeat();
                }
                let watch = InputWatch::default();
                let parts = Parts::new(self.context.outbox.session(), number, watch.clone());
                let drafts = self.manifest_drafts.clone();
                let answer =
                    questions::answer(node, question, is_suspect, watch.clone(), parts, drafts);
                let label = move |answer| Done::Answer(number, answer);
                self.questions.insert(number, (self.context.spawner.spawn(answer, label), watch));
            }
            Order::CancelQuestion(number) => drop(self.questions.remove(&number)),
            Order::IsolateNext => self.is_next_suspect = true,
        }
    }

    /// A new leader opens every running job again, which keeps the job's state.
    fn open_pulling(&mut self, descriptor: &JobDescriptor) {
        // A join that is refused for its splits gets no routes to them.
        let mut extent = descriptor.extent;
        if split_limit::check(&self.context.node.budget, extent, 0).is_err() {
            extent.splits = Default::default();
        }
        self.context.pulling.open(descriptor.job, extent, descriptor.spec.how);
        self.context.pulling.set_racks(descriptor.job, &descriptor.racks);
        if descriptor.overtakes {
            self.context.pulling.let_overtake(descriptor.job);
        }
    }

    fn open_job(&mut self, info: JobInfo) {
        let (job, worker) = (info.descriptor.job, self.context.me.map(display));
        tracing::info!(%job, worker, "a join is opened");
        self.open_pulling(&info.descriptor);
        self.jobs.insert(job, Job::new(info, &mut self.context));
    }

    fn close_job(&mut self, job: JobId) {
        if let Some(closed) = self.jobs.remove(&job) {
            let Traffic {
                shuffled_bytes,
                resent_bytes,
                spilled_bytes,
                copied_bytes,
                recomputed_bytes,
            } = closed.info.counters.total();
            let worker = self.context.me.map(display);
            tracing::info!(%job, worker, shuffled_bytes, resent_bytes, spilled_bytes, copied_bytes, recomputed_bytes, "a join is closed");
        }
        self.context.pulling.close(job);
        self.copies.cancel_job(job);
    }

    fn handle_outcome(&mut self, spawned: Id, done: Done) {
        match done {
            Done::Resolved(info) => {
                self.resolving = None;
                self.open_job(*info);
                self.obey_orders();
            }
            Done::Job(id, done) => {
                if let Some(job) = self.jobs.get_mut(&id) {
                    job.handle_outcome(spawned, done, &mut self.context);
                }
            }
            Done::Copy(segment, outcome) => {
                self.copies.finish(spawned, segment, outcome, &mut self.context)
            }
            Done::CoordinatorsSaved => self.coordinator_writes.retain(|it| it.id() != spawned),
            Done::Answer(number, answer) => {
                if self.questions.get(&number).is_some_and(|(it, _)| it.id() == spawned) {
                    self.questions.remove(&number);
                    self.context.outbox.send(Event::Answer(number, answer));
                }
            }
        }
    }

    fn handle_notice(&mut self, notice: Notice) {
        let Context { node, outbox, .. } = &mut self.context;
        match notice {
            Notice::Uploaded(job) => outbox.send(Event::Uploaded(job)),
            Notice::Indexed(segment, index) => outbox.send(Event::Indexed(segment, index)),
            Notice::InputChanged => outbox.send(Event::Input(node.mount.state())),
            Notice::InputDiffers(path, checksum) => {
                outbox.send(Event::InputDiffers(path, checksum))
            }
            Notice::ManifestLost => outbox.send(Event::ManifestLost),
            Notice::Lost(segment) => {
                tracing::debug!(%segment, "a segment is missing or damaged");
                node.metrics.note_lost_copy();
                if let Some(job) = self.jobs.get_mut(&segment.job) {
                    job.tasks.forget_written(segment);
                }
                outbox.send(Event::Lost(segment));
            }
            Notice::DamagedRuns { job: id, split, scan, fault } => {
                let job = self.jobs.get_mut(&id);
                if let Some(event) = job.and_then(|job| job.scans.drop_damaged(split, scan, fault))
                {
                    outbox.send(Event::Job(id, event));
                }
            }
        }
    }

    /// Carries out whatever [`lazyjoin_budget::pulling::Pulling`] has decided since the last call.
    fn drive_pulls(&mut self) {
        let (context, now) = (&mut self.context, Instant::now());
        while let Some(action) = context.pulling.poll(now) {
            match action {
                Action::Start { id, task, from, pull, weight } => {
                    let Job { info, tasks, .. } =
                        self.jobs.get_mut(&task.job).expect("its job is open");
                    tasks.start_pull(
                        tasks::PullOrder { id, task, from, pull, weight },
                        info,
                        context,
                    );
                }
                Action::Abandon(id) => {
                    self.jobs.values_mut().for_each(|job| job.tasks.cancel_pull(id))
                }
                Action::Fetched(task) => {
                    let Job { info, tasks, .. } =
                        self.jobs.get_mut(&task.job).expect("its job is open");
                    tasks.start_join(task, info, context);
                }
                Action::Sift(slice) => {
                    let job = self.jobs.get_mut(&slice.job).expect("its job is open");
                    job.tasks.sift(slice, &job.info, context);
                }
                Action::DropSlice(slice) => {
                    self.jobs.values_mut().for_each(|job| job.tasks.drop_slice(slice))
                }
                Action::ReadyForTask(job) => context.report(job, JobEvent::ReadyForTask),
            }
        }
        context.pull_buffers.resize(context.pulling.borrowed_bytes());
    }

    fn send_heartbeat(&mut self) {
        let (Context { node, outbox, pulling, .. }, clock) = (&mut self.context, &mut self.clock);
        let now = Instant::now();
        clock.due_at = now;
        node.metrics.beat(now, outbox.is_connected());
        node.connections.close_old(now);
        node.spools.uncopied.drop_idle(now);
        // The figures of a heartbeat that is put off go into a later one.
        if outbox.is_congested() {
            return;
        }
        let computations = || self.jobs.values().flat_map(Job::computations);
        let turns = computations().map(|(what, steps)| (what.job(), steps > 0)).collect();
        let threads = queued_for_threads(turns, node.compute.busy());
        let silent_scans = self.jobs.iter().flat_map(|(&id, job)| {
            job.scans.take_silent().map(move |split| Computation::Scan(id, split))
        });
        let advancing = self.questions.iter().filter(|(_, (_, watch))| watch.take_advance());
        let advancing_questions: Box<[u64]> = advancing.map(|(&number, _)| number).collect();
        let computed = computations().map(|(_, steps)| steps).sum();
        let has_advanced = std::mem::replace(&mut self.steps_computed, computed) != computed
            || !advancing_questions.is_empty();
        let steps_of = |(&number, (_, watch)): (&u64, &(_, InputWatch))| {
            (number, watch.take_steps_with_waits(has_advanced))
        };
        let capacity = node.current_budget().capacity();
        pulling.set_block_bytes_max(capacity.block_bytes_max);
        let processors = node.processors.take_usage(node.budget.workspaces);
        node.connections.note_processors((node.runs.scans() == 0).then_some(processors.busy), now);
        let heartbeat = Heartbeat {
            interval: now - std::mem::replace(&mut clock.sent_at, now),
            times: clock
                .last_from_leader
                .map(|it| HeartbeatTimes { sent_at: now - clock.epoch, ..it }),
            flows: node.connections.take_flows(now),
            unreachable: pulling.unreachable(now),
            progress: pulling.progress().chain(self.copies.progress()).collect(),
            computing: computations().filter(|&(_, steps)| steps > 0).collect(),
            silent_scans: silent_scans.collect(),
            advancing_questions,
            answering: self.questions.iter().map(steps_of).filter(|it| it.1 > 0).collect(),
            queued: [threads, queued(pulling.turns()), queued(self.copies.turns())].concat(),
            traffic: self.jobs.iter().map(|(&id, job)| (id, job.info.counters.total())).collect(),
            processors,
            disk: node.disk.take_usage(now),
            disk_bytes: node.disk.take_bytes(),
            downloads: node.objects.downloads.take_usage(now),
            uploads: node.objects.uploads.take_usage(now),
            uploading: node.objects.segments.take_usage(now).busy,
            capped: node.objects.payments.take_usage(now).busy,
            disk_stalled: node.disk.is_stalled(now),
            draining: node.drain.is_cancelled(),
            notice: node.notice,
            kept: lock(&node.objects.kept).take_changes(),
            capacity: (capacity != node.budget.capacity()).then(|| capacity.into()),
        };
        node.metrics.note(&heartbeat);
        outbox.send(Event::Heartbeat(heartbeat));
    }
}
