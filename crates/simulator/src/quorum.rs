//! The coordinators: one replicated catalog, and a real [`Leader`] for each term.
//!
//! Only the current term's batches and confirmations succeed. A batch that is in flight when its
//! term ends may or may not land, and a deposed leader may go on giving orders for a while.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_catalog::{Batch, Catalog, Command};
use lazyjoin_leader::{Action, Input, Leader, Settings};
use lazyjoin_model::{Address, ClusterId, Mark, Timestamp, WorkerId};
use lazyjoin_protocol::session::{Event, Hello, Order, Question};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::Promise;
use crate::fault::Kind;
use crate::host::host_at;
use crate::session::{Report, Session};
use crate::stage::{Moment, Stage, note};
use crate::world::World;

const CLUSTER: ClusterId = ClusterId(1);
const ELECTION_SECONDS: std::ops::Range<f64> = 0.2..1.5;

#[derive(Default)]
pub struct Quorum {
    pub catalog: Catalog,
    pub index: u64,
    /// The coordinators that believe that they lead.
    pub terms: Vec<Term>,
    pub keeps_one_copy: bool,
    newest: u64,
    elect_at: Duration,
}

pub struct Term {
    pub number: u64,
    leader: Leader,
    started_at: Duration,
    tick_at: Duration,
    paused_until: Duration,
    /// Once it is deposed: when it finds that out.
    ends_at: Option<Duration>,
    lines: BTreeMap<WorkerId, Rc<Session>>,
    batch: Option<(Duration, Batch)>,
    confirm_at: Option<Duration>,
    inbox: Vec<(Duration, Input)>,
}

impl Quorum {
    pub fn new(keeps_one_copy: bool) -> Quorum {
        Quorum { keeps_one_copy, ..Quorum::default() }
    }

    /// Any coordinator that answers as a leader of `term_min` or later.
    pub fn find(&mut self, term_min: u64, stage: &mut Stage) -> Option<&mut Term> {
        let now = stage.now;
        let answers = |term: &&mut Term| term.number >= term_min && term.paused_until <= now;
        self.terms.iter_mut().filter(answers).choose(&mut stage.random)
    }

    pub fn is_steady(&self) -> bool {
        matches!(&self.terms[..], [term] if term.ends_at.is_none() && term.batch.is_none())
    }
}

impl Term {
    pub fn welcome(&mut self, hello: Hello, stage: &mut Stage) -> Rc<Session> {
        let host = host_at(&hello.address);
        let worker = self.leader.welcome(stage.now - self.started_at, hello);
        note!(stage, "term {} welcomes h{host} as {worker}", self.number);
        let session = Rc::new(Session::new(host, worker, self.number));
        if let Some(old) = self.lines.insert(worker, session.clone()) {
            old.orders.close(stage);
        }
        session
    }

    pub fn has_retired(&self, hello: &Hello) -> bool {
        self.leader.has_retired(hello)
    }

    pub fn post(&mut self, input: Input, stage: &mut Stage) {
        self.inbox.push((stage.now + stage.lag(), input));
    }

    fn handle(&mut self, input: Input, now: Duration) {
        self.leader.handle(now - self.started_at, input);
    }
}

impl World {
    pub fn step_quorum(&mut self) {
        let (quorum, stage) = (&mut self.quorum, &mut self.stage);
        let now = stage.now;
        for term in quorum.terms.extract_if(.., |term| term.ends_at.is_some_and(|at| at <= now)) {
            note!(stage, "term {} stops", term.number);
            term.lines.values().for_each(|line| line.orders.close(stage));
        }
        if now >= quorum.elect_at && quorum.terms.iter().all(|term| term.ends_at.is_some()) {
            self.elect();
        }
        for at in 0..self.quorum.terms.len() {
            self.replicate(at);
            if self.quorum.terms[at].paused_until <= now {
                self.feed(at);
                for action in self.quorum.terms[at].leader.take_actions() {
                    self.carry_out(at, action);
                }
            }
        }
    }

    fn elect(&mut self) {
        let (quorum, now) = (&mut self.quorum, self.stage.now);
        quorum.newest += 1;
        note!(self.stage, "term {} begins", quorum.newest);
        self.stage.facts.note_disturbance(now);
        let (address, seed) = (Address("coordinator:7000".into()), self.stage.random.random());
        let (began_at, one_copy) = (Timestamp(0) + now, quorum.keeps_one_copy);
        let settings = Settings { address, cluster: CLUSTER, one_copy, seed, began_at };
        quorum.terms.push(Term {
            number: quorum.newest,
            leader: Leader::new(settings, quorum.catalog.clone()),
            started_at: now,
            tick_at: now,
            paused_until: now,
            ends_at: None,
            lines: BTreeMap::new(),
            batch: None,
            confirm_at: None,
            inbox: Vec::new(),
        });
    }

    fn replicate(&mut self, at: usize) {
        let (term, now) = (&mut self.quorum.terms[at], self.stage.now);
        if term.ends_at.is_some() {
            return;
        }
        if term.confirm_at.take_if(|at| *at <= now).is_some() {
            term.post(Input::Confirmed, &mut self.stage);
        }
        if let Some((_, batch)) = term.batch.take_if(|(at, _)| *at <= now) {
            let mark = Mark { cluster: CLUSTER, term: term.number, index: self.quorum.index + 1 };
            term.post(Input::Logged(mark), &mut self.stage);
            self.land(batch);
        }
    }

    fn land(&mut self, batch: Batch) {
        self.quorum.index += 1;
        if batch.start != self.quorum.catalog.sequence() {
            self.stage.violate(Promise::Final, "the leader has parted from the log".into());
        }
        for command in batch.commands {
            self.apply_and_judge(command);
        }
    }

    fn feed(&mut self, at: usize) {
        let (term, stage) = (&mut self.quorum.terms[at], &mut self.stage);
        let now = stage.now;
        let mut lines = Vec::from_iter(term.lines.values().cloned());
        let first = stage.random.random_range(0..=lines.len());
        lines.rotate_left(first);
        for line in lines.iter().filter(|line| !self.hosts[line.host].gear.ailments.is_mute) {
            while let Some(report) = line.reports.receive(now) {
                if !matches!(report, Some(Report::Event(Event::Heartbeat(_)))) {
                    note!(stage, "term {} <- {} {report:?}", term.number, line.worker);
                }
                let Some(report) = report else {
                    term.lines.remove(&line.worker);
                    term.handle(Input::SessionEnded(line.worker), now);
                    break;
                };
                let input = match report {
                    Report::Holdings(holdings) => Input::Holdings(line.worker, holdings),
                    Report::Event(event) => Input::Event(line.worker, event),
                };
                term.handle(input, now);
            }
        }
        for (_, input) in Vec::from_iter(term.inbox.extract_if(.., |(at, _)| *at <= now)) {
            term.handle(input, now);
        }
        if term.tick_at <= now {
            term.handle(Input::Tick, now);
            term.tick_at = now + term.leader.tick_interval();
        }
    }

    fn carry_out(&mut self, at: usize, action: Action) {
        let (term, stage) = (&mut self.quorum.terms[at], &mut self.stage);
        match action {
            Action::Order(worker, order) => {
                if !matches!(order, Order::Pace { .. }) {
                    note!(stage, "term {} -> {worker} {order:?}", term.number);
                    stage.facts.leader_acted_at = stage.now;
                }
                let has_joins = || {
                    self.quorum.catalog.jobs().all_running().iter().any(|job| job.join.is_some())
                };
                if matches!(order, Order::Ask(_, Question::Confirm(_))) && has_joins() {
                    stage.reach(Moment::HoldersAsked);
                }
                if let Some(line) = term.lines.get(&worker) {
                    line.orders.send(order, stage);
                }
            }
            Action::EndSession(worker) => {
                note!(stage, "term {} hangs up on {worker}", term.number);
                if let Some(line) = term.lines.remove(&worker) {
                    line.orders.close(stage);
                }
            }
            Action::Log(batch) => {
                if batch.commands.iter().any(|it| matches!(it, Command::Commit { .. })) {
                    stage.reach(Moment::CommitProposed);
                }
                stage.facts.leader_acted_at = stage.now;
                let earlier = term.batch.replace((stage.now + stage.lag(), batch));
                assert!(earlier.is_none(), "two batches are in flight");
            }
            Action::Confirm => {
                let earlier = term.confirm_at.replace(stage.now + stage.lag());
                assert!(earlier.is_none(), "two confirmations are in flight");
            }
            Action::Reply(ticket, reply) => self.deliver_reply(ticket, *reply),
        }
    }

    /// Returns whether the fault had any effect.
    pub fn strike_leader(&mut self, kind: Kind, lasts: Duration) -> bool {
        let (quorum, stage) = (&mut self.quorum, &mut self.stage);
        let (is_outage, until) =
            (matches!(kind, Kind::QuorumOutage | Kind::PowerLossEverywhere), stage.now + lasts);
        let elect_at = stage.after(ELECTION_SECONDS);
        quorum.elect_at = quorum.elect_at.max(if is_outage { elect_at + lasts } else { elect_at });
        let Some(term) = quorum.terms.iter_mut().find(|term| term.ends_at.is_none()) else {
            return is_outage;
        };
        match kind {
            Kind::LeaderPaused => {
                term.paused_until = until;
                term.ends_at = (until > elect_at).then(|| stage.after(0.0..1.0) + lasts);
            }
            Kind::LeaderCutOff => term.ends_at = Some(until),
            _ => term.ends_at = Some(stage.now),
        }
        if is_outage {
            std::mem::take(&mut term.lines).values().for_each(|line| line.orders.sever(stage));
        }
        if let Some((_, batch)) = term.batch.take_if(|_| term.ends_at.is_some()) {
            let lands = stage.random.random();
            stage.count(format!("path: a deposed leader's batch lands: {lands}"));
            if lands {
                self.land(batch);
            }
        }
        true
    }
}
