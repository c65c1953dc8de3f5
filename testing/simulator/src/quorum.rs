//! The model of the coordinators: one replicated catalog, and a real [`Leader`] for each Raft term.
//!
//! Raft itself is not run, but its guarantees are kept. Only the current term can append to the log
//! or confirm its leadership. A batch that is in flight when its term ends may or may not be
//! committed, and a deposed leader may go on giving orders for a while.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_catalog::{Batch, Catalog, Command, JobCommand, ObjectCommand, TableCommand};
use lazyjoin_leader::{Action, Input, Leader, Settings};
use lazyjoin_model::{Address, ClusterId, JobId, Timestamp, WitnessedPosition, Work, WorkerId};
use lazyjoin_protocol::session::{Event, Hello, HelloReply, Need, Order, Question};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::Promise;
use crate::env::{Environment, Milestone, trace};
use crate::fault::FaultKind;
use crate::host::host_at;
use crate::session::{Report, Session};
use crate::world::World;
use crate::{client, oracle};

pub const CLUSTER: ClusterId = ClusterId(1);
const ELECTION_SECONDS: std::ops::Range<f64> = 0.2..1.5;

#[derive(Default)]
pub struct Quorum {
    /// The state that the committed log yields. A leader's own catalog may be ahead of it.
    pub catalog: Catalog,
    /// The index of the last committed batch.
    pub index: u64,
    /// The coordinators that believe that they lead.
    pub terms: Vec<Term>,
    pub keeps_one_copy: bool,
    changed_keys_max: Option<u64>,
    /// The number of the latest term.
    newest: u64,
    /// No new leader is elected before this time.
    elect_at: Duration,
}

/// One leader, from its election until it learns that it has been deposed.
pub struct Term {
    pub number: u64,
    leader: Leader,
    started_at: Duration,
    tick_at: Duration,
    paused_until: Duration,
    /// Set once the leader is deposed, to the time at which it finds that out.
    ends_at: Option<Duration>,
    sessions: BTreeMap<WorkerId, Rc<Session>>,
    /// The batch that is being replicated, with the time at which it commits.
    batch: Option<(Duration, Batch)>,
    /// When the quorum will confirm that this leader still leads, if it has asked.
    confirm_at: Option<Duration>,
    /// Client requests and the quorum's answers, each with its time of arrival.
    inbox: Vec<(Duration, Input)>,
    readings: oracle::Readings,
}

impl Quorum {
    pub fn new(keeps_one_copy: bool, changed_keys_max: Option<u64>) -> Quorum {
        Quorum { keeps_one_copy, changed_keys_max, ..Quorum::default() }
    }

    /// A random one of the coordinators that answer as the leader of `term_min` or a later term.
    pub fn find(&mut self, term_min: u64, env: &mut Environment) -> Option<&mut Term> {
        let now = env.now;
        let answers = |term: &&mut Term| term.number >= term_min && term.paused_until <= now;
        self.terms.iter_mut().filter(answers).choose(&mut env.random)
    }

    /// Whether there is exactly one leader, and it has nothing in flight to the log.
    pub fn is_steady(&self) -> bool {
        matches!(&self.terms[..], [term] if term.ends_at.is_none() && term.batch.is_none())
    }
}

impl Term {
    pub fn welcome(&mut self, hello: Hello, env: &mut Environment) -> Rc<Session> {
        let host = host_at(&hello.address);
        let worker = self.leader.welcome(env.now - self.started_at, hello);
        trace!(env, "term {} welcomes h{host} as {worker}", self.number);
        let session = Rc::new(Session::new(host, worker, self.number));
        if let Some(old) = self.sessions.insert(worker, session.clone()) {
            old.orders.close(env);
        }
        session
    }

    pub fn turn_away(&mut self, hello: &Hello, env: &Environment) -> Option<HelloReply> {
        self.leader.turn_away(env.now - self.started_at, hello)
    }

    pub fn post(&mut self, input: Input, env: &mut Environment) {
        self.inbox.push((env.now + env.message_delay(), input));
    }

    fn handle(&mut self, input: Input, env: &mut Environment) {
        let before = self.leader.catalog().sequence();
        let running = self.leader.catalog().jobs().all_running().iter();
        let refreshes = running.filter(|job| job.refresh.is_some());
        let refreshes = Vec::from_iter(refreshes.map(|job| job.request.name.clone()));
        let running = self.leader.catalog().jobs().all_running().iter();
        let storing = running.filter(|job| !matches!(job.request.work, Work::Attach { .. }));
        let storing = Vec::from_iter(storing.map(|job| (job.id, job.request.name.clone())));
        if let Input::Event(worker, Event::Answer(number, _)) = input {
            self.readings.answered(worker, number, env.now);
        }
        self.leader.handle_and_analyze(env.now - self.started_at, input);
        let is_connected = |worker| self.sessions.contains_key(&worker);
        oracle::check_new_holders(self.leader.catalog(), before, is_connected, env);
        for refresh in &refreshes {
            oracle::check_unchanged_holders(self.leader.catalog(), refresh, is_connected, env);
        }
        let catalog = self.leader.catalog();
        for (job, name) in storing.iter().filter(|it| catalog.jobs().running(it.0).is_none()) {
            self.readings.check(*job, name, catalog, env);
        }
    }
}

pub fn step(world: &mut World) {
    let (quorum, env) = (&mut world.quorum, &mut world.env);
    let now = env.now;
    for term in quorum.terms.extract_if(.., |term| term.ends_at.is_some_and(|at| at <= now)) {
        trace!(env, "term {} stops", term.number);
        term.sessions.values().for_each(|session| session.orders.close(env));
    }
    if now >= quorum.elect_at && quorum.terms.iter().all(|term| term.ends_at.is_some()) {
        elect(world);
    }
    for at in 0..world.quorum.terms.len() {
        replicate(world, at);
        if world.quorum.terms[at].paused_until <= now {
            deliver_inputs(world, at);
            for action in world.quorum.terms[at].leader.take_actions() {
                carry_out(world, at, action);
            }
        }
    }
}

fn elect(world: &mut World) {
    let (quorum, now) = (&mut world.quorum, world.env.now);
    quorum.newest += 1;
    trace!(world.env, "term {} begins", quorum.newest);
    world.env.history.record_disturbance(now);
    let (address, seed) = (Address("coordinator:7000".into()), world.env.random.random());
    let (began_at, one_copy) =
        (Timestamp(0) + now + world.nights.days_passed, quorum.keeps_one_copy);
    let settings = Settings {
        address,
        cluster: CLUSTER,
        one_copy,
        is_hosted: false,
        changed_keys_max: quorum.changed_keys_max,
        seed,
        began_at,
    };
    quorum.terms.push(Term {
        number: quorum.newest,
        leader: Leader::new(settings, quorum.catalog.clone()),
        started_at: now,
        tick_at: now,
        paused_until: now,
        ends_at: None,
        sessions: BTreeMap::new(),
        batch: None,
        confirm_at: None,
        inbox: Vec::new(),
        readings: Default::default(),
    });
}

fn replicate(world: &mut World, at: usize) {
    let (term, now) = (&mut world.quorum.terms[at], world.env.now);
    if term.ends_at.is_some() {
        return;
    }
    if term.confirm_at.take_if(|at| *at <= now).is_some() {
        term.post(Input::Confirmed, &mut world.env);
    }
    if let Some((_, batch)) = term.batch.take_if(|(at, _)| *at <= now) {
        let witnessed_position = WitnessedPosition {
            cluster: CLUSTER,
            term: term.number,
            index: world.quorum.index + 1,
        };
        term.post(Input::Logged(witnessed_position), &mut world.env);
        commit(world, batch);
    }
}

/// Commits a batch, and has the oracle check each of its commands.
fn commit(world: &mut World, batch: Batch) {
    world.quorum.index += 1;
    world.env.reach(Milestone::Logged(world.quorum.index));
    if batch.start != world.quorum.catalog.sequence() {
        world.env.violate(Promise::Final, "the leader has parted from the log".into());
    }
    for command in batch.commands {
        oracle::apply_and_check(world, command);
    }
}

/// Hands the leader at index `at` of `terms` every message that has arrived, and a tick if one
/// is due.
fn deliver_inputs(world: &mut World, at: usize) {
    let (term, env) = (&mut world.quorum.terms[at], &mut world.env);
    let now = env.now;
    let mut sessions = Vec::from_iter(term.sessions.values().cloned());
    let first = env.random.random_range(0..=sessions.len());
    sessions.rotate_left(first);
    for session in sessions
        .iter()
        .filter(|session| !world.hosts[session.host].hardware.condition.is_outbound_cut)
    {
        while let Some(report) = session.reports.receive(now) {
            if !matches!(report, Some(Report::Event(Event::Heartbeat(_)))) {
                trace!(env, "term {} <- {} {report:?}", term.number, session.worker);
            }
            let Some(report) = report else {
                term.sessions.remove(&session.worker);
                term.handle(Input::SessionEnded(session.worker), env);
                break;
            };
            let input = match report {
                Report::RetainedWork(retained) => Input::RetainedWork(session.worker, retained),
                Report::Event(event) => Input::Event(session.worker, event),
            };
            term.handle(input, env);
        }
    }
    for (_, input) in Vec::from_iter(term.inbox.extract_if(.., |(at, _)| *at <= now)) {
        term.handle(input, env);
    }
    if term.tick_at <= now {
        term.handle(Input::Tick, env);
        term.tick_at = now + term.leader.tick_interval();
    }
}

fn count_early_reading(of: JobId, catalog: &Catalog, env: &mut Environment) {
    let jobs = catalog.jobs();
    let mut parents = jobs.all_running().iter().filter_map(|it| jobs.running(it.stage?.parent));
    if jobs.join(of).is_some_and(|it| it.ledger.rows() > 0 && !it.ledger.uncovered().is_empty()) {
        env.count("path: a copy was read ahead of the last segment".into());
    } else if parents.any(|it| it.refresh.as_ref().is_some_and(|it| it.base == Some(Ok(of)))) {
        env.count("path: a kept file was read beside the stages".into());
    }
}

fn carry_out(world: &mut World, at: usize, action: Action) {
    let (term, env) = (&mut world.quorum.terms[at], &mut world.env);
    match action {
        Action::Order(worker, order) => {
            if !matches!(order, Order::LeaderHeartbeat { .. }) {
                trace!(env, "term {} -> {worker} {order:?}", term.number);
                env.history.leader_acted_at = env.now;
            }
            let has_joins =
                || world.quorum.catalog.jobs().all_running().iter().any(|job| job.join.is_some());
            if matches!(order, Order::Ask(_, Question::Confirm(_) | Question::Verify(_)))
                && has_joins()
            {
                env.reach(Milestone::HoldersAsked);
            }
            if let Order::Copy { attached, need, .. } = &order {
                attached.iter().for_each(|_| env.reach(Milestone::ManagedCopyOrdered));
                if *need == Need::Balance {
                    env.reach(Milestone::MoveOrdered);
                    env.count(format!(
                        "path: a move was ordered, of an attached file: {}",
                        attached.is_some()
                    ));
                }
            }
            if let Order::Ask(number, question) = &order {
                term.readings.asked(worker, *number, question, env.now);
            }
            let catalog = term.leader.catalog();
            if let Order::Ask(_, Question::Verify(copies)) = &order
                && let Some(record) = catalog.roster().get(worker)
            {
                let published =
                    copies.iter().filter(|it| catalog.tables().version(it.0.job).is_some());
                env.history.to_verify.extend(published.map(|it| (it.0, host_at(&record.address))));
                copies.first().inspect(|it| count_early_reading(it.0.job, catalog, env));
            }
            if let Some(session) = term.sessions.get(&worker) {
                session.orders.send(order, env);
            }
        }
        Action::EndSession(worker) => {
            trace!(env, "term {} hangs up on {worker}", term.number);
            if let Some(session) = term.sessions.remove(&worker) {
                session.orders.close(env);
            }
        }
        Action::Log(batch) => {
            if batch.commands.iter().any(|it| {
                matches!(
                    it,
                    Command::Job(JobCommand::Commit { .. })
                        | Command::Object(ObjectCommand::Intend { .. })
                )
            }) {
                env.reach(Milestone::CommitProposed);
            }
            if batch
                .commands
                .iter()
                .any(|it| matches!(it, Command::Table(TableCommand::Trim { .. })))
            {
                env.reach(Milestone::TrimProposed);
            }
            env.history.leader_acted_at = env.now;
            let earlier = term.batch.replace((env.now + env.message_delay(), batch));
            assert!(earlier.is_none(), "two batches are in flight");
        }
        Action::Confirm => {
            let earlier = term.confirm_at.replace(env.now + env.message_delay());
            assert!(earlier.is_none(), "two confirmations are in flight");
        }
        Action::Reply(ticket, reply) => client::deliver_reply(world, ticket, *reply),
    }
}

/// Injects a fault on the coordinators. Returns whether it had any effect.
pub fn inject_on_leader(world: &mut World, kind: FaultKind, lasts: Duration) -> bool {
    let (quorum, env) = (&mut world.quorum, &mut world.env);
    let (is_outage, until) =
        (matches!(kind, FaultKind::QuorumOutage | FaultKind::PowerLossEverywhere), env.now + lasts);
    let elect_at = env.after(ELECTION_SECONDS);
    quorum.elect_at = quorum.elect_at.max(if is_outage { elect_at + lasts } else { elect_at });
    let Some(term) = quorum.terms.iter_mut().find(|term| term.ends_at.is_none()) else {
        return is_outage;
    };
    match kind {
        FaultKind::LeaderPaused => {
            term.paused_until = until;
            term.ends_at = (until > elect_at).then(|| env.after(0.0..1.0) + lasts);
        }
        FaultKind::LeaderCutOff => term.ends_at = Some(until),
        _ => term.ends_at = Some(env.now),
    }
    if is_outage {
        std::mem::take(&mut term.sessions).values().for_each(|session| session.orders.sever(env));
    }
    if let Some((_, batch)) = term.batch.take_if(|_| term.ends_at.is_some()) {
        let commits = env.random.random();
        env.count(format!("path: a deposed leader's batch lands: {commits}"));
        if commits {
            commit(world, batch);
        }
    }
    true
}
