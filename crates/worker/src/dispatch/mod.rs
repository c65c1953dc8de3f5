//! The one task that owns the state of every job. It turns orders into tasks, and their outcomes
//! into events. It never waits for a disk, a peer or a pool, so neither do heartbeats.

mod claims;
mod copies;
mod filters;
mod jobs;
mod tasks;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lazyjoin_model::{Address, JobId, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Event, Heartbeat, Holdings, Order, Question, Stamps};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::Id;
use tokio::time::sleep_until;

use crate::node::{Node, Notice};
use crate::pulling::{Limits, PullId, Pulling};
use crate::questions;
use crate::session::Signal;
use crate::transfer::Peer;
use crate::turns::queued;
use claims::PullTask;
use copies::{COPIES_IN_FLIGHT, CopyTask};
use jobs::Job;
use tasks::{Done, Task, Tasks};

/// Until the leader says otherwise.
const PACE_DEFAULT: Duration = Duration::from_millis(500);
const PACE_MIN: Duration = Duration::from_millis(10);
const PACE_MAX: Duration = Duration::from_secs(60);
/// Behind so many unsent events, a heartbeat is put off and its figures go into a later one.
const BACKLOG_MAX: usize = 16;
/// Beyond this the oldest news is dropped, and the next leader learns it from an inventory.
const UNSENT_MAX: usize = 4096;
/// A draining worker that has had no leader for this long has nobody to hand over to.
const LEADERLESS_MAX: Duration = Duration::from_secs(3);

pub struct Dispatcher {
    node: Arc<Node>,
    tasks: Tasks,
    session: Option<mpsc::Sender<Event>>,
    /// News of stored segments that came between sessions, which holdings do not carry.
    unsent: VecDeque<Event>,
    me: Option<WorkerId>,
    roster: HashMap<WorkerId, Address>,
    pace: Duration,
    /// When this session's latest pace was sent, and how long after `epoch` it was heard.
    paced: Option<(Duration, Duration)>,
    epoch: Instant,
    last_beat: Instant,
    last_beat_sent: Instant,
    /// Numbers scans and claims in the order of their arrival.
    serial: u64,
    jobs: BTreeMap<JobId, Job>,
    pulling: Pulling,
    pulls: BTreeMap<PullId, PullTask>,
    copies: BTreeMap<SegmentId, CopyTask>,
    copy_turns: Arc<Semaphore>,
    questions: HashMap<Id, Task>,
    /// The writing of the list of coordinators.
    noting: Vec<Task>,
    session_ended_at: Instant,
    is_dismissed: bool,
}

impl Dispatcher {
    pub fn new(node: Arc<Node>) -> Dispatcher {
        let limits = Limits {
            block_bytes_max: node.budget.capacity().block_bytes_max,
            wanted_splits_max: node.budget.wanted_splits_max,
            local_pulls: node.budget.merges,
            joins: node.budget.workspaces,
        };
        Dispatcher {
            node,
            tasks: Tasks::default(),
            session: None,
            unsent: VecDeque::new(),
            me: None,
            roster: HashMap::new(),
            pace: PACE_DEFAULT,
            paced: None,
            epoch: Instant::now(),
            last_beat: Instant::now(),
            last_beat_sent: Instant::now(),
            serial: 0,
            jobs: BTreeMap::new(),
            pulling: Pulling::new(limits),
            pulls: BTreeMap::new(),
            copies: BTreeMap::new(),
            copy_turns: Arc::new(Semaphore::new(COPIES_IN_FLIGHT)),
            questions: HashMap::new(),
            noting: Vec::new(),
            session_ended_at: Instant::now(),
            is_dismissed: false,
        }
    }

    /// Returns once the worker has drained.
    pub async fn run(
        mut self,
        mut signals: mpsc::Receiver<Signal>,
        mut notices: mpsc::UnboundedReceiver<Notice>,
    ) {
        let mut observed_at = Instant::now();
        let drain = self.node.drain.clone();
        let mut is_draining = false;
        while !(is_draining && self.has_drained()) {
            tokio::select! {
                () = drain.cancelled(), if !is_draining => {
                    tracing::info!(joins = self.jobs.len(), "draining");
                    is_draining = true;
                    self.beat();
                }
                Some(signal) = signals.recv() => self.heed(signal),
                Some(notice) = notices.recv() => self.report(notice),
                (task, done) = self.tasks.next() => {
                    // A task may have found a segment damaged before it fetched a new copy.
                    while let Ok(notice) = notices.try_recv() {
                        self.report(notice);
                    }
                    self.finish(task, done);
                }
                () = sleep_until((observed_at + self.pulling.glance()).into()), if self.pulling.is_busy() => {
                    observed_at = Instant::now();
                    self.observe_pulls();
                }
                () = sleep_until((self.last_beat + self.pace).into()) => self.beat(),
            }
            self.drive_pulls();
        }
    }

    /// Readers and repairs are not waited for: they move to the other copy.
    fn has_drained(&self) -> bool {
        let is_leaderless =
            self.session.is_none() && self.session_ended_at.elapsed() > LEADERLESS_MAX;
        self.jobs.is_empty() || self.is_dismissed || is_leaderless
    }

    fn heed(&mut self, signal: Signal) {
        match signal {
            Signal::Began { me, holdings, events } => {
                (self.me, self.session, self.paced) = (Some(me), Some(events), None);
                self.pulling.begin_session(me);
                let jobs = self.jobs.values().map(Job::holdings).collect();
                holdings.send(Holdings { jobs }).ok();
                let fetched: Vec<_> = self.jobs.values().flat_map(Job::fetched_again).collect();
                for event in std::mem::take(&mut self.unsent).into_iter().chain(fetched) {
                    self.emit(event);
                }
                self.beat();
            }
            Signal::Orders(orders) => orders.into_iter().for_each(|order| self.obey(order)),
            Signal::Ended => {
                (self.session, self.session_ended_at) = (None, Instant::now());
                self.questions.clear();
                self.jobs.values_mut().for_each(|job| job.scans.clear());
            }
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Pace { every, sent_at } => {
                self.pace = every.clamp(PACE_MIN, PACE_MAX);
                self.paced = Some((sent_at, self.epoch.elapsed()));
            }
            Order::Peers(peers) => {
                for (peer, address) in peers.iter() {
                    if self.roster.insert(*peer, address.clone()).is_some_and(|old| old != *address)
                    {
                        self.node.connections.forget(*peer);
                    }
                }
            }
            Order::Dismiss => self.is_dismissed = true,
            Order::Coordinators(named) => {
                let noting = self.node.coordinators.learn(named);
                self.noting.push(self.tasks.spawn(noting, |()| Done::Noted));
            }
            Order::Open(brief) => self.open(brief),
            Order::Job(job, order) => self.obey_for_job(job, order),
            Order::Close(job) => self.close(job),
            Order::Copy { segment, facts, from } => self.copy(segment, facts, from),
            Order::Borrow { copy, facts, lenders, source } => {
                self.borrow(copy, facts, &lenders, source)
            }
            Order::AbandonCopy(segment) => drop(self.copies.remove(&segment)),
            Order::DeleteJob(job) => {
                self.close(job);
                self.node.store.delete_job(job);
            }
            Order::DeleteSegments(segments) => {
                for &segment in &segments {
                    self.copies.remove(&segment);
                    self.release(segment);
                }
                self.node.store.delete_segments(&segments);
            }
            Order::Ask(number, question) => {
                // A commit follows, and its summary should have the final traffic.
                if matches!(question, Question::Confirm(_)) {
                    self.beat();
                }
                let answer = questions::answer(self.node.clone(), question);
                let task = self.tasks.spawn(answer, move |answer| Done::Answer(number, answer));
                self.questions.insert(task.id(), task);
            }
        }
    }

    /// A task may end just as it is dropped, so an outcome counts only if its task is still known.
    fn finish(&mut self, task: Id, done: Done) {
        match done {
            Done::Scan(job, split, outcome) => self.finish_scan(task, job, split, outcome),
            Done::Pull(pull, outcome) => self.finish_pull(pull, outcome),
            Done::Filter(claim, bytes) => self.finish_filter(claim, bytes),
            Done::Join(claim, outcome) => self.finish_join(task, claim, outcome),
            Done::Copy(segment, outcome) => self.finish_copy(task, segment, outcome),
            Done::Noted => self.noting.retain(|it| it.id() != task),
            Done::Answer(number, answer) => {
                if self.questions.remove(&task).is_some() {
                    self.emit(Event::Answer(number, answer));
                }
            }
        }
    }

    fn report(&mut self, notice: Notice) {
        match notice {
            Notice::Uploaded(job) => self.emit(Event::Uploaded(job)),
            Notice::Lost(segment) => {
                tracing::debug!(%segment, "a segment is missing or damaged");
                self.forget_written(segment);
                self.emit(Event::Lost(segment));
            }
            Notice::DamagedRuns { job, split, scan, fault } => {
                self.drop_runs(job, split, scan, fault)
            }
        }
    }

    fn beat(&mut self) {
        let now = Instant::now();
        self.last_beat = now;
        self.node.pulse.beat(now, self.session.is_some());
        self.node.connections.close_old(now);
        let backlog = |events: &mpsc::Sender<Event>| events.max_capacity() - events.capacity();
        if self.session.as_ref().is_some_and(|events| backlog(events) > BACKLOG_MAX) {
            return;
        }
        let computations = || self.jobs.values().flat_map(Job::computations);
        let threads = queued(computations().map(|(what, steps)| (what.job(), steps > 0)));
        let heartbeat = Heartbeat {
            interval: now - std::mem::replace(&mut self.last_beat_sent, now),
            stamps: self.paced.map(|(pace_sent_at, pace_heard_at)| Stamps {
                pace_sent_at,
                pace_heard_at,
                sent_at: now - self.epoch,
            }),
            flows: self.node.connections.take_flows(now),
            unreachable: self.pulling.unreachable(now),
            progress: self.pulling.progress().chain(self.copy_progress()).collect(),
            computing: computations().filter(|&(_, steps)| steps > 0).collect(),
            queued: [threads, queued(self.pulling.turns()), queued(self.copy_turns())].concat(),
            traffic: self.jobs.iter().map(|(&id, job)| (id, job.counters.total())).collect(),
            disk_busy: self.node.disk.take_busy(now),
            disk_stalled: self.node.disk.is_stalled(now),
            draining: self.node.drain.is_cancelled(),
        };
        self.node.pulse.note(&heartbeat);
        self.emit(Event::Heartbeat(heartbeat));
    }

    fn emit(&mut self, event: Event) {
        let unsent = match &self.session {
            Some(events) => events.try_send(event).err().map(|error| error.into_inner()),
            None => Some(event),
        };
        let Some(event) = unsent else { return };
        // A session with a gap in it must end, and it does once its queue is closed.
        if self.session.take().is_some() {
            self.session_ended_at = Instant::now();
        }
        if matches!(event, Event::Lost(_) | Event::Copied(..)) {
            if self.unsent.len() == UNSENT_MAX {
                self.unsent.pop_front();
            }
            self.unsent.push_back(event);
        }
    }

    fn peer(&self, id: WorkerId) -> Peer {
        Peer {
            id,
            address: self.roster.get(&id).cloned(),
            strikes: self.pulling.strikes(id),
            rivals: self.roster.len(),
            weight: 1.0,
        }
    }
}
