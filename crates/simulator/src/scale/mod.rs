//! Projects a join of full size: the real leader, with hundreds of coarsely modelled workers.
//!
//! Nothing fails here, and no key is hot. Links are shared as in the seeded runs, but a claim keeps
//! only the part that it has had from each sender, and not each split. Rows take as many bytes on
//! the wire, and in the result, as in the input. The leader's time is real, and all else is not.

mod sources;
mod worker;

use std::fmt;
use std::time::{Duration, Instant};

use lazyjoin_catalog::Catalog;
use lazyjoin_leader::{Action, Input, Leader, Settings, Ticket};
use lazyjoin_model::{
    ClusterId, How, Incarnation, JobRequest, JoinRequest, JoinSpec, Mark, Outcome, Policy, Sides,
    Site, Work, WorkerId,
};
use lazyjoin_protocol::client::{JobState, Request, Response};
use lazyjoin_protocol::session::{Hello, Holdings, JobOrder, Order};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::index::sample;

use crate::data::{self, KEY};
use crate::host::address;
use crate::network::share;
use crate::scenario::AMPLE_PATIENCE;
use crate::stage::STEP;
use sources::Sources;
use worker::{CAPACITY, Worker};

const LINK_BYTES_PER_SECOND: f64 = 125e6;
const FILE_BYTES: u64 = 1_000_000_000;
/// One in so many workers is slow, and runs at this part of the rate.
const SLOW_ONE_IN: usize = 20;
const SLOW_SPEED: f64 = 0.1;
/// When links turn slow on a `late` night, as a part of the limit.
const LATE_AT: f64 = 0.5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Night {
    Calm,
    SlowIn,
    SlowBoth,
    Late,
}

#[derive(Clone, Copy, Debug)]
pub struct Scale {
    pub workers: usize,
    pub input_bytes: u64,
    pub night: Night,
    pub policy: Policy,
}

#[derive(Debug)]
pub struct Projection {
    pub outcome: Outcome,
    pub time: Duration,
    /// The input and the result, once each, over the sum of the healthy links.
    pub limit: Duration,
    /// Real time inside the leader during the join, in all and in its longest call.
    pub leader_time: Duration,
    pub leader_call_max: Duration,
    pub orders: u64,
    pub commands: u64,
}

struct Cluster {
    scale: Scale,
    now: Duration,
    leader: Leader,
    tick_at: Duration,
    inbox: Vec<Input>,
    workers: Vec<Worker>,
    sources: Sources,
    slow_from: Duration,
    leader_time: Duration,
    leader_call_max: Duration,
    orders: u64,
    commands: u64,
}

pub fn project(scale: Scale) -> Projection {
    let mut cluster = Cluster::new(scale);
    let tables = Sides { left: String::from("left"), right: String::from("right") };
    for table in [&tables.left, &tables.right] {
        cluster.run(table, Work::Attach { folder: table.clone(), allows_absent: false });
    }
    let seconds = 2.0 * scale.input_bytes as f64 / LINK_BYTES_PER_SECOND / scale.workers as f64;
    let (limit, started_at) = (Duration::from_secs_f64(seconds), cluster.now);
    cluster.slow_from = match scale.night {
        Night::Calm => Duration::MAX,
        Night::SlowIn | Night::SlowBoth => started_at,
        Night::Late => started_at + limit.mul_f64(LATE_AT),
    };
    (cluster.leader_time, cluster.leader_call_max) = Default::default();
    let spec = JoinSpec::new(vec![Sides::from_fn(|_| KEY.into())], How::Inner);
    let outcome =
        cluster.run("out", Work::Join(JoinRequest { tables, spec, policy: scale.policy }));
    let Cluster { now, leader_time, leader_call_max, orders, commands, .. } = cluster;
    Projection {
        outcome,
        time: now - started_at,
        limit,
        leader_time,
        leader_call_max,
        orders,
        commands,
    }
}

impl Cluster {
    fn new(scale: Scale) -> Cluster {
        let mut random = StdRng::seed_from_u64(0);
        let settings = Settings {
            address: address(scale.workers),
            cluster: ClusterId(1),
            one_copy: false,
            seed: 0,
            began_at: Default::default(),
        };
        let mut leader = Leader::new(settings, Catalog::default());
        let (mut workers, mut inbox) = (Vec::new(), Vec::new());
        for number in 0..scale.workers {
            let site =
                Site { machine: format!("m{number}"), rack: Some(format!("r{}", number / 20)) };
            let (address, incarnation) = (address(number), Incarnation(0));
            let hello = Hello { address, site, incarnation, mark: None, capacity: CAPACITY };
            let id = leader.welcome(Duration::ZERO, hello);
            inbox.push(Input::Holdings(id, Holdings::default()));
            workers.push(Worker::new(id, scale.workers, &mut random));
        }
        for file in 0..scale.input_bytes / FILE_BYTES {
            let path = format!("{}/{file}", if file % 16 == 0 { "right" } else { "left" });
            for holder in sample(&mut random, scale.workers, 2) {
                workers[holder].inputs.push((path.clone(), data::facts(FILE_BYTES, file), 0));
            }
        }
        let (now, tick_at, leader_time, leader_call_max, orders, commands) = Default::default();
        let (sources, slow_from) = (Sources::new(scale.workers), Duration::MAX);
        Cluster {
            scale,
            now,
            leader,
            tick_at,
            inbox,
            workers,
            sources,
            slow_from,
            leader_time,
            leader_call_max,
            orders,
            commands,
        }
    }

    fn run(&mut self, into: &str, work: Work) -> Outcome {
        let (name, patience) = (into.to_owned(), AMPLE_PATIENCE);
        let request = JobRequest {
            name: name.clone(),
            into: name.clone(),
            replace: false,
            patience,
            deadline: None,
            work,
        };
        self.inbox.push(Input::Request(Ticket(0), Request::Submit(Box::new(request))));
        loop {
            match self.step() {
                Some(JobState::Ended(outcome)) => return outcome,
                Some(JobState::Running(_)) => {
                    let poll = Request::Job { name: name.clone(), wait: Duration::from_secs(1) };
                    self.inbox.push(Input::Request(Ticket(0), poll));
                }
                None => {}
            }
        }
    }

    /// Returns what the client is told, if anything.
    fn step(&mut self) -> Option<JobState> {
        let (now, mut told) = (self.now, None);
        if self.tick_at <= now {
            self.inbox.push(Input::Tick);
            self.tick_at = now + self.leader.tick_interval();
        }
        for input in std::mem::take(&mut self.inbox) {
            self.timed(|leader| leader.handle(now, input));
        }
        for action in self.timed(Leader::take_actions) {
            match action {
                Action::Order(worker, order) => self.order(worker, order),
                Action::Log(batch) => {
                    self.commands += batch.commands.len() as u64;
                    let mark = Mark { cluster: ClusterId(1), term: 1, index: batch.end() };
                    self.inbox.push(Input::Logged(mark));
                }
                Action::Confirm => self.inbox.push(Input::Confirmed),
                Action::Reply(_, reply) => match *reply {
                    Ok(Response::Job(job)) => told = Some(job.state),
                    other => panic!("a job was refused: {other:?}"),
                },
                Action::EndSession(worker) => panic!("healthy {worker} was declared dead"),
            }
        }
        self.move_bytes();
        self.now += STEP;
        for worker in &mut self.workers {
            worker.step(self.now, &self.sources);
            self.inbox.extend(worker.events.drain(..).map(|event| Input::Event(worker.id, event)));
        }
        told
    }

    fn order(&mut self, worker: WorkerId, order: Order) {
        self.orders += 1;
        match order {
            // All workers are told the same, so they share one copy.
            Order::Job(_, JobOrder::Sources(changes)) if worker.0 == 0 => {
                self.sources.set(&changes)
            }
            order => {
                if let Order::Open(brief) = &order {
                    self.sources.open(brief.extent, self.scale.input_bytes);
                }
                self.workers[worker.0 as usize].obey(order, self.now);
            }
        }
    }

    fn move_bytes(&mut self) {
        let (night, is_late) = (self.scale.night, self.now >= self.slow_from);
        let room = (0..self.workers.len()).flat_map(|worker| {
            let is_slow = is_late && worker % SLOW_ONE_IN == SLOW_ONE_IN / 2;
            let speed = |is_slow| if is_slow { SLOW_SPEED } else { 1.0 };
            [speed(is_slow), speed(is_slow && night != Night::SlowIn)]
        });
        let room = room.map(|speed| speed * LINK_BYTES_PER_SECOND * STEP.as_secs_f64()).collect();
        let demands = Vec::from_iter(self.workers.iter().flat_map(Worker::demands));
        let mut granted = share(&demands, room).into_iter();
        for worker in &mut self.workers {
            worker.receive(&mut granted, self.now);
        }
    }

    fn timed<T>(&mut self, call: impl FnOnce(&mut Leader) -> T) -> T {
        let began = Instant::now();
        let result = call(&mut self.leader);
        let took = began.elapsed();
        self.leader_time += took;
        self.leader_call_max = self.leader_call_max.max(took);
        result
    }
}

impl fmt::Display for Projection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let summary = match &self.outcome {
            Outcome::Committed(summary) => summary,
            Outcome::Failed(failure) => {
                return write!(f, "failed after {:.0?}: {failure}", self.time);
            }
        };
        write!(
            f,
            "projected {:.0?}, {:.3} of the calm limit; {} segments, {} moves; leader {:.1?} \
             ({:.1}% of a core, longest call {:.0?}), {} orders, {} commands",
            self.time,
            self.time.div_duration_f64(self.limit),
            summary.files,
            summary.moves,
            self.leader_time,
            100.0 * self.leader_time.div_duration_f64(self.time),
            self.leader_call_max,
            self.orders,
            self.commands,
        )
    }
}
