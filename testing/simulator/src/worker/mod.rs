//! A model of a worker's process, which speaks the protocol in `lazyjoin_protocol::session`.
//!
//! It moves no rows. Scans, joins and transfers only take time and yield checksums, but pulls are
//! chosen by the real worker's code. In each step it handles the orders that have arrived,
//! looks for a leader if it needs one, advances its local work and its pulls, and sends a heartbeat
//! if one is due.
//!
//! [`Process`] routes orders and events between its parts, each of which owns its state: a [`Job`]
//! for each open join, the [`Store`], an [`Activity`] for each piece of local work, its pulls and
//! copies in [`Transfers`], and a [`Meter`] for its processors and its disk.

mod activities;
mod job;
mod questions;
mod stages;
mod store;
pub mod traffic;
mod transfers;
mod usage;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_budget::pulling::Outcome;
use lazyjoin_budget::turns::{queued, queued_for_threads};
use lazyjoin_catalog::Catalog;
use lazyjoin_model::{
    FileStats, Incarnation, JobId, Location, Place, SegmentId, Side, Sides, Span, WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{
    Computation, Event, Heartbeat, Hello, HelloReply, JobEvent, JobOrder, Need, Order, RetainedJob,
    RetainedWork, Scan, Scanned,
};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::Promise;
use crate::disk::File;
use crate::env::{Environment, variant};
use crate::host::{Hardware, address, host_at};
use crate::oracle::{check_deletion, check_trimming};
use crate::quorum::Quorum;
use crate::session::{Report, Session};
use activities::{Activity, ActivityKind};
pub use job::result_bytes;
use job::{Job, OpenTask, PullError};
use store::Store;
use transfers::{COPIES_IN_FLIGHT, Notice, Payload, Request, Transfer, TransferError, Transfers};
use usage::Meter;

/// After this long without a message from its leader, a worker looks for the leader of a later
/// term.
const SILENCE_BEFORE_LATER_TERM: Duration = Duration::from_millis(2500);
/// After this long, it also opens a new session with a leader of the same term.
const SILENCE_BEFORE_RECONNECT: Duration = Duration::from_secs(10);
const DISK_STALLED_AFTER: Duration = Duration::from_secs(3);
/// A bound on one worker's tasks, local work and transfers, far above what a small cluster needs.
const OUTSTANDING_WORK_MAX: usize = 1000;

/// One incarnation of a worker. All of this is lost when the process dies.
pub struct Process {
    incarnation: Incarnation,
    session: Option<Rc<Session>>,
    term_followed: u64,
    heard_at: Duration,
    /// The host of each worker.
    roster: BTreeMap<WorkerId, usize>,
    heartbeat_interval: Duration,
    last_heartbeat_at: Duration,
    /// Events about stored segments that came up between sessions, and go to the next leader.
    unsent: Vec<Event>,
    jobs: BTreeMap<JobId, Job>,
    transfers: Transfers,
    meter: Meter,
    activities: Vec<Activity>,
    threads: usize,
    disk_stuck_since: Option<Duration>,
    pub store: Store,
    /// Set by a fault: the row checksum of the next join, or of the next scan, will be wrong.
    pub corrupts_next_join: bool,
    pub corrupts_next_scan: bool,
    /// When it was told to drain.
    pub signalled_at: Option<Duration>,
    /// Whether the leader has said that the drain is complete.
    pub is_drain_complete: bool,
}

impl Process {
    pub fn start(hardware: &Hardware, env: &mut Environment) -> Box<Process> {
        Box::new(Process {
            incarnation: Incarnation::at(Place(0), env.random.random::<u64>() as u32),
            session: None,
            term_followed: 0,
            heard_at: env.now,
            roster: BTreeMap::new(),
            heartbeat_interval: Duration::from_millis(500),
            last_heartbeat_at: env.now,
            unsent: Vec::new(),
            jobs: BTreeMap::new(),
            transfers: Transfers::new(hardware),
            threads: hardware.spec.capacity.scans as usize,
            meter: Meter::default(),
            activities: Vec::new(),
            disk_stuck_since: None,
            store: Store::default(),
            corrupts_next_join: false,
            corrupts_next_scan: false,
            signalled_at: None,
            is_drain_complete: false,
        })
    }

    pub fn step(&mut self, hardware: &mut Hardware, quorum: &mut Quorum, env: &mut Environment) {
        while let Some(session) =
            self.session.as_ref().filter(|_| !hardware.condition.is_inbound_cut)
            && let Some(message) = session.orders.receive(env.now)
        {
            self.heard_at = env.now;
            match message {
                Some(order) => self.handle_order(order, hardware, &quorum.catalog, env),
                None => drop(self.close_session(env)),
            }
        }
        self.seek_leader(hardware, quorum, env);
        self.advance_activities(hardware, env);
        self.drive_pulls(hardware, env);
        let is_held_up = |session: &Rc<Session>| session.reports.is_overdue(env.now);
        if env.now >= self.last_heartbeat_at + self.heartbeat_interval
            && !self.session.as_ref().is_some_and(is_held_up)
        {
            self.send_heartbeat(env);
        }
    }

    /// Ends the process. If `is_silent`, its machine has died too, and the leader sees no
    /// connection close.
    pub fn die(mut self, is_silent: bool, env: &mut Environment) {
        match self.session.take_if(|_| is_silent) {
            Some(session) => session.reports.sever(env),
            None => drop(self.close_session(env)),
        }
    }

    /// Closes the session, and drops the scans and questions that belonged to it. Returns whether
    /// there was one.
    pub fn close_session(&mut self, env: &mut Environment) -> bool {
        self.activities.retain(|activity| {
            !matches!(activity.kind, ActivityKind::Scan(..) | ActivityKind::Answer(..))
        });
        self.session.take().map(|session| session.reports.close(env)).is_some()
    }

    /// Flips a bit in the runs of a random split. Returns whether there were any.
    pub fn damage_runs(&mut self, env: &mut Environment) -> bool {
        let runs = self.jobs.values_mut().flat_map(|job| job.runs.values_mut());
        runs.choose(&mut env.random).map(|runs| runs.is_damaged = true).is_some()
    }

    pub fn is_copying(&self) -> bool {
        self.transfers.open.iter().any(Transfer::is_copy)
    }

    pub fn has_open_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Whether the job waits here behind another job: for a thread, for a turn to copy or pull, or
    /// for scratch. The oracle does not count such a wait as a hang.
    pub fn keeps_waiting(&self, job: JobId, hardware: &Hardware) -> bool {
        let is_behind = |session: Vec<JobId>, served: usize| {
            let (ahead, behind) = session.split_at(served.min(session.len()));
            behind.contains(&job) && ahead.iter().any(|&other| other != job)
        };
        let threads = self.activities.iter().filter_map(Activity::computation).map(|it| it.0.job());
        let is_pulling = |job: &Job| job.tasks.values().any(|open| !open.is_fetched);
        let others_hold = |holds: fn(&Job) -> bool| {
            self.jobs.iter().any(|(&other, open)| other != job && holds(open))
        };
        is_behind(threads.collect(), hardware.spec.capacity.scans as usize)
            || is_behind(self.transfers.copy_turns().map(|it| it.0).collect(), COPIES_IN_FLIGHT)
            || (others_hold(|other| !other.tasks.is_empty())
                && self
                    .jobs
                    .get(&job)
                    .is_some_and(|open| open.tasks.is_empty() || is_pulling(open))
                && self.transfers.pulling.turns().any(|turn| turn == (job, false)))
            || (self.jobs.get(&job).is_some_and(|open| open.lacks_scratch)
                && others_hold(|other| !other.runs.is_empty() || !other.tasks.is_empty()))
    }

    /// Whether the job's present pass covers only some partitions, because scratch is short.
    pub fn has_narrowed(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|open| open.pass.len() < open.descriptor.extent.partitions)
    }

    pub fn has_begun_pass(&self, job: JobId) -> bool {
        let mut computations = self.activities.iter().filter_map(Activity::computation);
        self.jobs.get(&job).is_some_and(|open| !open.runs.is_empty())
            || computations.any(|it| matches!(it.0, Computation::Scan(of, _) if of == job))
    }

    fn seek_leader(&mut self, hardware: &mut Hardware, quorum: &mut Quorum, env: &mut Environment) {
        let silence = env.now - self.heard_at;
        let term_min = match &self.session {
            Some(_) if silence < SILENCE_BEFORE_LATER_TERM => return,
            Some(session) if silence < SILENCE_BEFORE_RECONNECT => session.term + 1,
            _ => self.term_followed,
        };
        // At time zero all workers connect in order, so that host and worker numbers agree in a
        // trace.
        let is_trying = env.now.is_zero() || env.random.random_ratio(1, 4);
        if hardware.condition.is_unreachable() || !is_trying {
            return;
        }
        let (spec, witnessed_position) = (&hardware.spec, hardware.disk.witnessed_position);
        let term_min = term_min
            .max(witnessed_position.map_or(0, |witnessed_position| witnessed_position.term));
        let Some(term) = quorum.find(term_min, env) else { return };
        self.close_session(env);
        let hello = Hello {
            build: Default::default(),
            input_path: None,
            coordinators: Vec::new(),
            address: address(spec.number),
            site: spec.site.clone(),
            incarnation: self.incarnation,
            witnessed_position,
            promise: None,
            has_witnessed: false,
            revoked: Vec::new(),
            capacity: spec.capacity,
        };
        let reply = term.turn_away(&hello, env);
        assert_ne!(reply, Some(HelloReply::AddressInUse), "no two processes share an address");
        if matches!(reply, Some(HelloReply::NotLeader { .. })) {
            return;
        } else if reply.is_some() {
            // The address belongs to a retired worker. The operator does what the log message
            // advises, and empties the disk.
            if quorum
                .catalog
                .roster()
                .retired(&hello.address)
                .is_some_and(|it| it != self.incarnation)
            {
                hardware.disk.empty(env.now);
            }
            return;
        }
        let session = term.welcome(hello, env);
        if session.term > self.term_followed {
            env.history.record_new_leader_of(hardware.spec.number);
        }
        self.begin_session(session, env);
    }

    fn begin_session(&mut self, session: Rc<Session>, env: &mut Environment) {
        let retained = |job: &Job| RetainedJob {
            job: job.descriptor.job,
            pass: job.pass,
            scanned: job.runs.values().map(|runs| runs.scanned.clone()).collect(),
            tasks: job.tasks.values().map(|open| (open.task, open.written)).collect(),
        };
        let jobs = self.jobs.values().map(retained).collect();
        session.reports.send(Report::RetainedWork(RetainedWork { jobs }), env);
        self.transfers.pulling.begin_session(session.worker);
        (self.term_followed, self.heard_at, self.transfers.needs_poll) =
            (session.term, env.now, true);
        self.session = Some(session);

        let tasks = self.jobs.values().flat_map(|job| &job.tasks);
        let joining = tasks.filter(|(_, open)| open.is_fetched && open.written.is_none());
        let fetched =
            Vec::from_iter(joining.map(|(&id, _)| Event::Job(id.job, JobEvent::Fetched(id))));
        for event in std::mem::take(&mut self.unsent).into_iter().chain(fetched) {
            self.emit(event, env);
        }
        self.send_heartbeat(env);
    }

    fn send_heartbeat(&mut self, env: &mut Environment) {
        let computations = || self.activities.iter().filter_map(Activity::computation);
        let turns = computations().map(|(what, steps)| (what.job(), steps > 0)).collect();
        let threads = queued_for_threads(turns, computations().count().min(self.threads));
        let heartbeat = Heartbeat {
            interval: env.now - std::mem::replace(&mut self.last_heartbeat_at, env.now),
            flows: self.transfers.take_flows(),
            unreachable: self.transfers.pulling.unreachable(env.instant()),
            progress: self.transfers.progress(),
            computing: computations().filter(|&(_, steps)| steps > 0).collect(),
            queued: [
                threads,
                queued(self.transfers.pulling.turns()),
                queued(self.transfers.copy_turns()),
            ]
            .concat(),
            traffic: self.jobs.iter().map(|(&id, job)| (id, job.traffic)).collect(),
            disk_stalled: self.disk_stuck_since.is_some_and(|at| env.now > at + DISK_STALLED_AFTER),
            draining: self.signalled_at.is_some(),
            notice: Duration::ZERO,
            ..self.meter.take_usage()
        };
        self.emit(Event::Heartbeat(heartbeat), env);

        let tasks: usize = self.jobs.values().map(|job| job.tasks.len()).sum();
        if tasks + self.activities.len() + self.transfers.open.len() > OUTSTANDING_WORK_MAX {
            env.violate(Promise::Bounded, "a worker's tasks pile up".into());
        }
    }

    /// Sends an event to the leader. Without a session, only events about stored segments are kept
    /// for later.
    fn emit(&mut self, event: Event, env: &mut Environment) {
        if let Event::Job(job, JobEvent::ScanFailed { fault, .. } | JobEvent::TaskFailed(_, fault)) =
            &event
            && let Some(job) = self.jobs.get_mut(job)
        {
            job.lacks_scratch |= *fault == Fault::ScratchFull;
        }
        match &self.session {
            Some(session) => session.reports.send(Report::Event(event), env),
            None if matches!(event, Event::Lost(_) | Event::Copied(..)) => self.unsent.push(event),
            None => {}
        }
    }

    /// `catalog` is the quorum's committed state, against which the oracle checks every deletion.
    fn handle_order(
        &mut self,
        order: Order,
        hardware: &mut Hardware,
        catalog: &Catalog,
        env: &mut Environment,
    ) {
        self.transfers.needs_poll |= !matches!(order, Order::LeaderHeartbeat { .. });
        match order {
            Order::LeaderHeartbeat { every, .. } => self.heartbeat_interval = every,
            Order::Scrub => unreachable!("no client asks for a scrub"),
            // No simulated input crashes a worker, so there is nothing to isolate.
            Order::IsolateNext => {}
            Order::DrainComplete => self.is_drain_complete = true,
            Order::Coordinators(_) | Order::EarlierRecords(_) | Order::Revoked(_) => {}
            Order::RollCall(_) => unreachable!("the quorum calls the roll, and not the leader"),
            Order::InputHistory(_) => {}
            Order::Landmarks(landmarks) => landmarks.iter().for_each(|it| {
                self.store.landmarks.recognize(it, &hardware.disk, hardware.spec.number);
            }),
            // Simulated clients never read rows from a worker.
            Order::AllowReads { .. } | Order::RevokeReads(_) | Order::Authorization { .. } => {}
            Order::Peers(peers) | Order::Members(peers) | Order::EphemeralPeers(peers) => {
                self.roster
                    .extend(peers.unpack().iter().map(|(worker, at)| (*worker, host_at(at))));
            }
            Order::Open(descriptor) => {
                self.transfers.pulling.open(descriptor.job, descriptor.extent, descriptor.spec.how);
                self.transfers.pulling.set_racks(descriptor.job, &descriptor.racks);
                let pass = Span::new(0, descriptor.extent.partitions);
                let (runs, tasks, slices, traffic, lacks_scratch) = Default::default();
                let job = Job { descriptor, pass, runs, tasks, slices, traffic, lacks_scratch };
                self.jobs.entry(job.descriptor.job).or_insert(job);
            }
            Order::Job(id, order) => match (self.jobs.get_mut(&id), order) {
                (None, _) => {}
                (Some(_), JobOrder::Release(task)) => self.release(task),
                (Some(job), order) => {
                    let reply = job.handle_order(
                        order,
                        &mut self.activities,
                        &mut self.transfers.pulling,
                        hardware,
                        env,
                    );
                    reply.into_iter().for_each(|event| self.emit(Event::Job(id, event), env));
                }
            },
            Order::Close(job) => self.close(job),
            Order::Copy { segment, stats, from, attached, need } => {
                if need == Need::Balance {
                    env.history.record_move(segment, hardware.spec.number, env.now);
                }
                if !self.link_twin(segment, stats, hardware, env) {
                    let location = attached.map_or(Location::Store(segment), Location::Input);
                    self.copy(
                        segment,
                        Request::Copy(location, stats),
                        from,
                        need == Need::Retirement,
                    );
                }
            }
            // A real worker asks all of the sources at once.
            Order::Replicate { copy, stats, replica_sources, source } => {
                env.count("path: a temporary replica was ordered".into());
                self.store.replicas.insert(copy);
                self.copy(copy, Request::Copy(source, stats), replica_sources[0], false)
            }
            Order::AbandonCopy(segment) => {
                self.abandon_copies(|id| id == segment);
                if self.store.replicas.remove(&segment) {
                    self.store.confirmed.remove(&segment);
                    if hardware.disk.store.remove(&segment).is_some() {
                        env.count("path: a temporary replica was given up".into());
                    }
                }
            }
            Order::DeleteJob(job) => {
                check_deletion(job, None, catalog, env);
                self.close(job);
                self.store.deleted_jobs.insert(job);
                hardware.disk.manifests.remove(&job);
                hardware.disk.store.retain(|segment, _| segment.job != job);
            }
            Order::DeleteSegments(segments) => {
                for segment in segments {
                    check_deletion(segment.job, Some(segment), catalog, env);
                    self.abandon_copies(|id| id == segment);
                    self.release(segment);
                    self.store.confirmed.remove(&segment);
                    hardware.disk.store.remove(&segment);
                }
            }
            Order::Trim(segment, _) => {
                check_trimming(segment, hardware.spec.number, catalog, env);
                self.abandon_copies(|id| id == segment);
                self.store.confirmed.remove(&segment);
                hardware.disk.store.remove(&segment);
            }
            // The answer is sent anyway, as it could be by a real worker, and the leader must
            // ignore it.
            Order::CancelQuestion(_) => {}
            Order::Ask(number, question) => {
                self.activities.push(Activity::answering(number, question, hardware, env));
            }
        }
    }

    fn close(&mut self, job: JobId) {
        self.jobs.remove(&job);
        self.transfers.close(job);
        self.activities.retain(|activity| activity.job() != Some(job));
    }

    fn release(&mut self, id: SegmentId) {
        if let Some(job) = self.jobs.get_mut(&id.job) {
            job.tasks.remove(&id);
        }
        self.transfers.release(id);
        self.activities.retain(
            |activity| !matches!(activity.kind, ActivityKind::Join(of) | ActivityKind::SyncWritten(of, _) if of == id),
        );
    }

    fn fail_task(&mut self, id: SegmentId, fault: Fault, env: &mut Environment) {
        if self.transfers.pulling.is_slice(id) {
            let members = Vec::from_iter(self.transfers.pulling.members_of(id));
            return members.into_iter().for_each(|it| self.fail_task(it, fault.clone(), env));
        }
        self.transfers.pulling.discard_slices(id.job);
        env.count(format!("path: a task failed: {}", variant(&fault)));
        self.release(id);
        self.emit(Event::Job(id.job, JobEvent::TaskFailed(id, fault)), env);
    }

    fn abandon_copies(&mut self, is_abandoned: impl Fn(SegmentId) -> bool) {
        self.transfers.abandon_copies(&is_abandoned);
        self.activities.retain(
            |activity| !matches!(activity.kind, ActivityKind::SyncCopy(id) if is_abandoned(id)),
        );
    }

    fn advance_activities(&mut self, hardware: &mut Hardware, env: &mut Environment) {
        if hardware.condition.is_disk_hung {
            let is_waiting = !self.activities.is_empty();
            self.disk_stuck_since = self.disk_stuck_since.or(is_waiting.then_some(env.now));
            return;
        }
        self.disk_stuck_since = None;
        let threads = activities::advance(&mut self.activities, &self.jobs, hardware, env);
        self.meter.note_computing(threads, hardware);
        // Transfers keep half of what the scans and joins have left.
        let is_shared = !self.transfers.open.is_empty() || self.meter.has_transfers;
        let share = if is_shared { 0.5 } else { 1.0 };
        let room_bytes = share * self.meter.disk_room_bytes(hardware);
        if let Some((number, bytes)) = activities::read(&mut self.activities, room_bytes) {
            self.meter.note_reading(number, bytes);
        }
        while let Some(at) = self.activities.iter().position(Activity::is_done) {
            let kind = self.activities.remove(at).kind;
            self.finish(kind, hardware, env);
        }
    }

    fn finish(&mut self, kind: ActivityKind, hardware: &mut Hardware, env: &mut Environment) {
        let event = match kind {
            ActivityKind::Scan(job, scan) => match self.scan(job, &scan, hardware, env) {
                Ok(scanned) => {
                    env.history.record_scanned(job, scan.split, env.now);
                    Event::Job(job, JobEvent::Scanned(scanned))
                }
                Err(fault) => {
                    env.count(format!("path: a scan failed: {}", variant(&fault)));
                    let (split, pass) = (scan.split, self.jobs[&job].pass);
                    Event::Job(job, JobEvent::ScanFailed { split, pass, fault })
                }
            },
            ActivityKind::Join(id) => {
                let job = self.jobs.get_mut(&id.job).expect("a job outlives its local work");
                return match job.join(id, &mut self.corrupts_next_join, hardware, env) {
                    Ok(it) => self
                        .activities
                        .push(Activity::on_disk(ActivityKind::SyncWritten(id, it), env)),
                    Err(fault) => self.fail_task(id, fault, env),
                };
            }
            ActivityKind::SyncWritten(id, written) => {
                if let Err(fault) = self.store.sync(id, hardware, env) {
                    return self.fail_task(id, fault, env);
                }
                env.history.record_joined(&hardware.disk.store[&id].content, env.now);
                let open = self.open_task(id).expect("a task outlives its local work");
                (open.written, open.pulled.block_bytes) = (Some(written), 0);
                self.transfers.release(id);
                Event::Job(id.job, JobEvent::Written(id, written))
            }
            ActivityKind::SyncCopy(id) => Event::Copied(id, self.store.sync(id, hardware, env)),
            ActivityKind::Answer(number, question) => {
                let incarnation = self.incarnation;
                let answer = |store: &mut _, env: &mut _| {
                    questions::answer(question, incarnation, store, hardware, env)
                };
                Event::Answer(number, self.with_store(env, answer))
            }
        };
        self.emit(event, env);
    }

    fn scan(
        &mut self,
        id: JobId,
        scan: &Scan,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<Scanned, Fault> {
        hardware.try_read(env)?;
        let file = self
            .with_store(env, |store, env| store.read(&scan.location, scan.stats, hardware, env))?;
        let held_bytes =
            self.jobs.values().flat_map(|job| job.runs.values()).map(|runs| runs.bytes).sum();
        let job = self.jobs.get_mut(&id).expect("a job outlives its local work");
        job.scan(scan, file, held_bytes, &mut self.corrupts_next_scan, hardware, env)
    }

    /// Lets `read` use the store, and then reports the segments that it found lost.
    fn with_store<T>(
        &mut self,
        env: &mut Environment,
        read: impl FnOnce(&mut Store, &mut Environment) -> T,
    ) -> T {
        let outcome = read(&mut self.store, env);
        for id in std::mem::take(&mut self.store.lost) {
            if self.open_task(id).is_some_and(|open| open.written.is_some()) {
                self.release(id);
            }
            self.emit(Event::Lost(id), env);
        }
        for (path, checksum) in std::mem::take(&mut self.store.differing) {
            self.emit(Event::InputDiffers(path, checksum), env);
        }
        outcome
    }

    /// Keeps this worker's twin of `segment` as its copy, if that is identical. Returns whether it was.
    fn link_twin(
        &mut self,
        segment: SegmentId,
        stats: FileStats,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> bool {
        let twin = self.jobs.get(&segment.job).and_then(|job| job.identical_twin(segment, stats));
        let Some(twin) = twin.filter(|&twin| {
            self.with_store(env, |store, env| store.confirm(twin, stats, hardware, env))
                && hardware.try_write(env).is_ok()
        }) else {
            return false;
        };
        env.count("path: a twin was kept as the second copy".into());
        self.abandon_copies(|id| id == segment);
        let link = File { is_synced: false, ..hardware.disk.store[&twin].clone() };
        env.history.record_copying(&link.content);
        hardware.disk.store.insert(segment, link);
        self.activities.push(Activity::on_disk(ActivityKind::SyncCopy(segment), env));
        true
    }

    fn copy(&mut self, segment: SegmentId, request: Request, from: WorkerId, is_urgent: bool) {
        if !self.transfers.is_copying(segment, from) {
            self.abandon_copies(|id| id == segment);
            self.transfers.start_copy(segment, request, from, is_urgent);
        }
    }

    fn drive_pulls(&mut self, hardware: &mut Hardware, env: &mut Environment) {
        self.skip_needless_copies(hardware, env);
        // Poll before ending transfers, since an order may have abandoned a pull that has just
        // ended.
        if self.transfers.needs_poll {
            self.poll_pulls(hardware, env);
        }
        while let Some(transfer) = self.transfers.take_ended() {
            self.end_transfer(transfer, hardware, env);
        }
        if self.transfers.is_poll_due(env.now) {
            self.poll_pulls(hardware, env);
        }
    }

    fn poll_pulls(&mut self, hardware: &Hardware, env: &mut Environment) {
        let me = self.session.as_ref().map(|session| session.worker);
        for notice in self.transfers.poll(me, &self.jobs, env) {
            let event = match notice {
                Notice::Fetched(id) => {
                    let slice = self.transfers.pulling.slice_of(id);
                    let shared = slice.map(|it| self.jobs[&id.job].slices[&it].read.clone());
                    let open = self.open_task(id).expect("a fetched task is open");
                    for side in Side::BOTH {
                        open.pulled.read[side]
                            .extend(shared.iter().flat_map(|it| it[side].clone()));
                    }
                    open.is_fetched = true;
                    let activity = Activity::computing(
                        ActivityKind::Join(id),
                        open.pulled.block_bytes,
                        hardware,
                    );
                    self.activities.push(activity);
                    Event::Job(id.job, JobEvent::Fetched(id))
                }
                Notice::DropSlice(id) => {
                    self.jobs.values_mut().for_each(|job| _ = job.slices.remove(&id));
                    continue;
                }
                Notice::ReadyForTask(job) => Event::Job(job, JobEvent::ReadyForTask),
            };
            self.emit(event, env);
        }
    }

    /// Finishes without a transfer each ordered copy of which the worker already has a sound file.
    fn skip_needless_copies(&mut self, hardware: &mut Hardware, env: &mut Environment) {
        let is_here = |it: &mut Transfer| {
            it.is_copy() && it.payload.is_none() && hardware.disk.store.contains_key(&it.segment)
        };
        for transfer in Vec::from_iter(self.transfers.open.extract_if(.., is_here)) {
            let (id, Request::Copy(_, stats)) = (transfer.segment, &transfer.request) else {
                continue;
            };
            if hardware.condition.is_disk_hung
                || self.with_store(env, |store, env| store.confirm(id, *stats, hardware, env))
            {
                self.activities.push(Activity::on_disk(ActivityKind::SyncCopy(id), env));
            } else {
                self.transfers.open.push(transfer);
            }
        }
    }

    fn serve(
        &mut self,
        segment: SegmentId,
        request: &Request,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<Payload, Fault> {
        hardware.try_read(env)?;
        let mut payload = Payload {
            sender: self.incarnation,
            bytes: 1.0,
            file_parts: Sides::default(),
            file: None,
            is_new: false,
        };
        let (pull, &cover) = match request {
            Request::Pull(_, pull, cover) => (pull, cover),
            Request::Copy(location, stats) => {
                let file =
                    self.with_store(env, |store, env| store.read(location, *stats, hardware, env))?;
                let is_new = match location.segment() == Some(segment) {
                    true => env.history.record_copying(&file),
                    false => env.history.record_replicating(segment.job, location),
                };
                return Ok(Payload {
                    bytes: stats.bytes as f64,
                    file: Some(file),
                    is_new,
                    ..payload
                });
            }
        };
        let job = self.jobs.get_mut(&pull.job).filter(|job| job.pass.encloses(pull.partitions));
        let job = job.ok_or(Fault::Missing)?;
        match job.serve(pull, cover, &mut payload, env) {
            Ok(()) => Ok(payload),
            Err(PullError::Missing) => Err(Fault::Missing),
            Err(PullError::Damaged(split)) => {
                let fault = Fault::Disk("scratch fails its checksum".into());
                let event = JobEvent::ScanFailed { split, pass: job.pass, fault: fault.clone() };
                self.emit(Event::Job(pull.job, event), env);
                Err(fault)
            }
        }
    }

    fn end_transfer(&mut self, transfer: Transfer, hardware: &mut Hardware, env: &mut Environment) {
        let outcome = transfer.outcome();
        let Transfer { segment, peer, request, payload, end, .. } = transfer;
        let payload = end.expect("it has ended").map(|()| payload.expect("it was served"));
        if let Request::Pull(id, ..) = request {
            return match payload
                .map_or(Ok(()), |payload| self.keep_blocks(segment, payload, hardware))
            {
                Ok(()) => self.transfers.pulling.finish(id, outcome, env.instant()),
                Err(fault) => self.fail_task(segment, fault, env),
            };
        }
        if outcome != Outcome::Refused {
            self.transfers.pulling.note_copy(peer, outcome, env.instant());
        }
        let file = match payload {
            Ok(_) if self.store.deleted_jobs.contains(&segment.job) => Err(Fault::Missing),
            Ok(payload) => {
                hardware.try_write(env).map(|()| payload.file.expect("a copy carries a file"))
            }
            Err(TransferError::Refused(fault @ (Fault::Missing | Fault::Changed))) => Err(fault),
            Err(_) => Err(Fault::Transfer("the peer failed".into())),
        };
        match file {
            // As in a real worker, a verified link that a refresh has made meanwhile stays.
            Ok(_)
                if self.store.confirmed.contains(&segment)
                    && hardware.disk.store.contains_key(&segment) =>
            {
                self.activities.push(Activity::on_disk(ActivityKind::SyncCopy(segment), env));
            }
            Ok(content) => {
                // A real worker syncs its draft before that replaces a file that is not verified.
                let is_synced = hardware.disk.store.get(&segment).is_some_and(|it| it.is_synced);
                hardware.disk.store.insert(segment, File { is_synced, ..File::unsynced(content) });
                env.history.record_unlinked(segment, hardware.spec.number);
                env.history.record_arrival(segment, hardware.spec.number, env.now);
                self.activities.push(Activity::on_disk(ActivityKind::SyncCopy(segment), env));
            }
            Err(fault) => self.emit(Event::Copied(segment, Err(fault)), env),
        }
    }

    fn keep_blocks(
        &mut self,
        id: SegmentId,
        mut payload: Payload,
        hardware: &Hardware,
    ) -> Result<(), Fault> {
        let job = self.jobs.get_mut(&id.job).expect("a job outlives its pulls");
        let is_slice = self.transfers.pulling.is_slice(id);
        let member = is_slice.then(|| self.transfers.pulling.members_of(id).next()).flatten();
        let bytes_max = member.and_then(|it| job.sifted_bytes(it)).unwrap_or(u64::MAX);
        let open = match is_slice {
            true => job.slices.entry(id).or_default(),
            false => &mut job.tasks.get_mut(&id).expect("a task outlives its pulls").pulled,
        };
        open.block_bytes = (open.block_bytes + payload.bytes as u64).min(bytes_max);
        for side in Side::BOTH {
            open.read[side].append(&mut payload.file_parts[side]);
        }
        let tasks = self.jobs.values().flat_map(|job| job.tasks.values().map(|it| &it.pulled));
        let slices = self.jobs.values().flat_map(|job| job.slices.values());
        match tasks.chain(slices).map(|open| open.block_bytes).sum::<u64>()
            > hardware.spec.capacity.block_bytes_max
        {
            true => Err(Fault::ScratchFull),
            false => Ok(()),
        }
    }

    fn open_task(&mut self, id: SegmentId) -> Option<&mut OpenTask> {
        self.jobs.get_mut(&id.job)?.tasks.get_mut(&id)
    }
}
