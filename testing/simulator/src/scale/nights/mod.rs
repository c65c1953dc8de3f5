//! Projects the nights of a refreshed table at full size. The real leader attaches both tables, plans
//! every stage and commits every file, on a virtual clock. Only its CPU time is real.

mod stage;
mod tables;
mod worker;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_leader::{Action, Input, Leader, Mode, Settings, Ticket};
use lazyjoin_model::{
    ClusterId, JobRequest, Outcome, RefreshKind, Role, Timestamp, WitnessedPosition, WorkerId,
};
use lazyjoin_protocol::client::{JobState, Request, Response};
use lazyjoin_protocol::sizes::encoded_bytes;
use lazyjoin_refresh::Purpose;

use self::worker::{Common, Used, Worker};
use super::crew::hello;
use super::projection::{INPUTS_PER_CALL, STEPS_PER_TICK, cpu_time};
use super::setting::Setting;
use crate::host::address;

const REST: Duration = Duration::from_secs(40);
/// The first night only makes the table, so its machines are so many times as fast.
const FIRST_NIGHT_SPEED: f64 = 8.0;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct NightOptions {
    /// As the coordinator's flag, by which a small table behaves as a large one does
    #[arg(long)]
    pub changed_keys_max: Option<u64>,
    /// Refresh with `--trust-reads-within 24h`
    #[arg(long)]
    pub trust_reads: bool,
}

/// One cluster, whose every item is the next night. The first joins in full, and its times mean nothing.
pub struct Nights {
    setting: Setting,
    options: NightOptions,
    common: Common,
    workers: Vec<Worker>,
    leader: Leader,
    /// What the quorum has logged.
    catalog: Catalog,
    inbox: Vec<Input>,
    now: Duration,
    tick_at: Duration,
    night: Night,
}

#[derive(Debug, Default)]
pub struct Night {
    pub number: usize,
    /// The last job's.
    pub outcome: Option<Outcome>,
    pub attach_time: Duration,
    /// With the attach.
    pub time: Duration,
    /// When each stage began and ended, in the night's time.
    stages: Vec<(Purpose, Duration, Duration)>,
    /// Of the result: those with rows, and hidden ones.
    pub files: [usize; 2],
    /// Of the largest command, as a message, which is what the leader holds against its limit.
    command_bytes_max: usize,
    /// Each is that of the worker with the highest.
    used: Used,
    /// Real CPU time inside the leader, in all and in its longest call.
    leader_time: Duration,
    leader_call_max: Duration,
}

impl Nights {
    pub fn new(setting: Setting, options: NightOptions) -> Nights {
        let settings = Settings {
            address: address(0),
            cluster: ClusterId(1),
            one_copy: false,
            is_hosted: false,
            changed_keys_max: options.changed_keys_max,
            seed: setting.seed,
            began_at: Timestamp(0),
        };
        let (mut leader, mut inbox) = (Leader::new(settings, Catalog::default()), Vec::new());
        for at in 0..setting.workers {
            let worker = leader.welcome(Duration::ZERO, hello(&setting, at));
            inbox.push(Input::RetainedWork(worker, Default::default()));
        }
        let common = Common { setting, stages: BTreeMap::new(), ranges: Default::default() };
        let workers = (0..setting.workers).map(Worker::new).collect();
        let (catalog, now, tick_at, night) = Default::default();
        Nights { setting, options, common, workers, leader, catalog, inbox, now, tick_at, night }
    }

    fn run(&mut self, request: JobRequest, began_at: Duration) -> Outcome {
        let again = Request::Job { name: request.name.clone(), wait: Duration::from_secs(1) };
        let mut asking = Some(Request::Submit(request.into()));
        loop {
            self.inbox.extend(asking.take().map(|it| Input::Request(Ticket(0), Role::Client, it)));
            match self.consult() {
                Some(JobState::Ended(outcome)) => return outcome,
                Some(JobState::Running(_)) => asking = Some(again.clone()),
                None => {}
            }
            self.step();
            self.note_stages(self.now - began_at);
        }
    }

    fn step(&mut self) {
        let step = self.leader.tick_interval() / STEPS_PER_TICK;
        self.now += step;
        self.workers.iter_mut().for_each(|it| it.advance(step, self.now, &mut self.common));
    }

    /// Stands for the day, in which the leader evens out the disks and forgets the rates that it has measured.
    fn rest(&mut self) {
        let mut busy_at = self.now;
        while self.now < busy_at + REST {
            self.consult();
            self.step();
            busy_at = if self.workers.iter().any(Worker::is_busy) { self.now } else { busy_at };
        }
    }

    /// Gives the leader all that has happened, and the workers what it answers, until both are silent. So
    /// a round trip takes no time. Returns what the client is told, if anything.
    fn consult(&mut self) -> Option<JobState> {
        let (now, mut told) = (self.now, None);
        if self.tick_at <= now {
            self.inbox.push(Input::Tick);
            self.tick_at = now + self.leader.tick_interval();
        }
        loop {
            for (worker, id) in self.workers.iter_mut().zip(0..) {
                self.inbox.extend(worker.events.drain(..).map(|it| Input::Event(WorkerId(id), it)));
            }
            if self.inbox.is_empty() {
                return told;
            }
            let mut inbox = std::mem::take(&mut self.inbox).into_iter();
            while inbox.len() > 0 {
                let inputs = inbox.by_ref().take(INPUTS_PER_CALL);
                self.call(|leader| inputs.for_each(|input| leader.handle(now, input)));
                while let Some(analysis) = self.call(|leader| leader.next_analysis(Mode::Start)) {
                    let analyzed = Input::Analyzed(analysis.run().into());
                    self.call(|leader| leader.handle(now, analyzed));
                }
            }
            for action in self.call(Leader::take_actions) {
                told = self.carry_out(action).or(told);
            }
        }
    }

    fn carry_out(&mut self, action: Action) -> Option<JobState> {
        match action {
            Action::Order(to, order) => self.workers[to.0 as usize].obey(order, &mut self.common),
            Action::EndSession(worker) => panic!("the leader has given up worker {worker}"),
            Action::Log(batch) => {
                let position =
                    WitnessedPosition { cluster: ClusterId(1), term: 1, index: batch.end() };
                let sizes = batch.commands.iter().map(encoded_bytes);
                self.night.command_bytes_max = sizes.fold(self.night.command_bytes_max, usize::max);
                assert!(self.catalog.apply_batch(batch));
                self.inbox.push(Input::Logged(position));
            }
            Action::Confirm => self.inbox.push(Input::Confirmed),
            Action::Reply(_, reply) => match *reply {
                Ok(Response::Job(job)) => return Some(job.state),
                other => panic!("a job was refused: {other:?}"),
            },
        }
        None
    }

    fn call<T>(&mut self, call: impl FnOnce(&mut Leader) -> T) -> T {
        let began = cpu_time();
        let outcome = call(&mut self.leader);
        let took = cpu_time() - began;
        self.night.leader_time += took;
        self.night.leader_call_max = self.night.leader_call_max.max(took);
        outcome
    }

    fn note_stages(&mut self, time: Duration) {
        let running = self.common.stages.keys().filter_map(|&it| self.catalog.jobs().running(it));
        for purpose in running.filter_map(|job| Some(job.stage?.purpose)) {
            match self.night.stages.iter_mut().find(|it| it.0 == purpose) {
                Some((.., end)) => *end = time,
                None => self.night.stages.push((purpose, time, time)),
            }
        }
    }
}

impl Iterator for Nights {
    type Item = Night;

    fn next(&mut self) -> Option<Night> {
        let (setting, number) = (self.setting, self.night.number);
        self.rest();
        self.common.setting = setting.hastened(if number == 0 { FIRST_NIGHT_SPEED } else { 1.0 });
        self.night = Night { number, ..Night::default() };
        let began_at = self.now;
        for (worker, input) in self.workers.iter_mut().zip(tables::inputs(&setting, number as i64))
        {
            (worker.input, worker.used) = (input, Used::default());
        }
        let [left, right, join] = setting.jobs(number);
        for attach in [left, right] {
            let outcome = self.run(attach, began_at);
            assert!(matches!(outcome, Outcome::Committed(_)), "{outcome:?}");
        }
        self.night.attach_time = self.now - began_at;
        let trusts_reads_within = self.options.trust_reads.then_some(Duration::from_hours(24));
        let refresh = JobRequest { refresh: true, trusts_reads_within, ..join };
        self.night.outcome = Some(self.run(refresh, began_at));
        self.night.time = self.now - began_at;
        self.common.stages.clear();

        let result = self.catalog.tables().named("result").map(|version| &version.table);
        self.night.files = result.map_or([0, 0], |it| [it.files.len(), it.hidden.len()]);
        let highest =
            |of: fn(&Used) -> f64| self.workers.iter().map(|it| of(&it.used)).fold(0.0, f64::max);
        self.night.used = Used {
            cpu_seconds: highest(|it| it.cpu_seconds),
            disk_seconds: highest(|it| it.disk_seconds),
            received_bytes: highest(|it| it.received_bytes),
            recopied_bytes: highest(|it| it.recopied_bytes),
        };
        Some(std::mem::replace(&mut self.night, Night { number: number + 1, ..Night::default() }))
    }
}

impl Night {
    /// That of a table with a row for each night.
    pub const HEADER: &str = "\
        | Night | Refresh | Seconds | Attach | Stages, from and to | Files, hidden | Largest command, MB \
        | CPU s | Disk s | Received GB, of kept files | Leader CPU s, longest call |\n\
        |--:|---|--:|--:|---|--:|--:|--:|--:|--:|--:|";

    /// `None` unless it has committed.
    pub fn kind(&self) -> Option<RefreshKind> {
        let Some(Outcome::Committed(summary)) = &self.outcome else { return None };
        summary.refresh.as_ref().map(|it| it.kind)
    }
}

impl fmt::Display for Night {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let refresh = match (&self.outcome, self.kind()) {
            (Some(Outcome::Committed(it)), Some(RefreshKind::Full)) => {
                format!("full: {}", it.refresh.as_ref().map_or("", |it| &it.reason))
            }
            (_, Some(kind)) => kind.to_string(),
            (outcome, None) => format!("{outcome:?}"),
        };
        let stage = |(purpose, start, end): &(Purpose, Duration, Duration)| {
            format!("{purpose:?} {}-{}", start.as_secs(), end.as_secs())
        };
        write!(
            f,
            "| {} | {refresh} | {} | {} | {} | {}, {} | {:.2} | {:.0} | {:.0} | {:.1}, {:.1} | {:.0}, {:.2} |",
            self.number,
            self.time.as_secs(),
            self.attach_time.as_secs(),
            Vec::from_iter(self.stages.iter().map(stage)).join(", "),
            self.files[0],
            self.files[1],
            self.command_bytes_max as f64 / 1e6,
            self.used.cpu_seconds,
            self.used.disk_seconds,
            self.used.received_bytes / 1e9,
            self.used.recopied_bytes / 1e9,
            self.leader_time.as_secs_f64(),
            self.leader_call_max.as_secs_f64(),
        )
    }
}
