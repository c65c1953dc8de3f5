//! Runs stand-ins under the real leader on a virtual clock. Only the leader's CPU time is real.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_leader::{Action, Input, Leader, Mode, Settings, Ticket};
use lazyjoin_model::{
    ClusterId, JobRequest, Outcome, Role, Table, Timestamp, WitnessedPosition, WorkerId,
};
use lazyjoin_protocol::client::{JobState, Progress, Request, Response};
use lazyjoin_scenarios::{Fault, Health, Plan, Scenario, Workers};
use rustix::time::{ClockId, clock_gettime};

use super::crew::{Crew, Planned, READER, hello};
use super::resources::Speeds;
use super::setting::Setting;
use super::stand_in::Used;
use crate::host::address;

pub(super) const STEPS_PER_TICK: u32 = 4;
/// As in a coordinator.
pub(super) const INPUTS_PER_CALL: usize = 128;
const ELECTION_TIME: Duration = Duration::from_millis(1500);
/// Peak rates are the highest means over this part of the limit.
const SPELL_PART: f64 = 0.05;

#[derive(Debug)]
pub struct Projection {
    pub outcome: Outcome,
    pub time: Duration,
    /// The chances that two, and three, workers lost at once take every copy of some result file.
    pub fatal: [f64; 2],
    limit: Duration,
    /// What workers received from other racks, over the input's bytes.
    pub crossed: f64,
    read_back_bytes: f64,
    /// The part of their time for which the inbound links were full.
    pub links_full: f64,
    pub shown: Shown,
    /// Each figure is that of the worker with the highest.
    needs: Needs,
    /// Real CPU time inside the leader during the join, in all and in its longest call.
    leader_time: Duration,
    leader_call_max: Duration,
}

/// What the client was shown while the join ran.
#[derive(Debug, Default)]
pub struct Shown {
    pub slow_links_max: usize,
    pub warnings: BTreeSet<String>,
    /// Each forecast of the time left, after the time since the join was submitted.
    forecasts: Vec<(Duration, Duration)>,
}

#[derive(Debug, Default)]
struct Needs {
    cpu_seconds: f64,
    scratch_bytes: f64,
    stored_bytes: f64,
    open_tasks: usize,
    /// Read and written.
    disk_bytes: [f64; 2],
    peak_disk_bytes_per_second: [f64; 2],
}

struct Cluster {
    setting: Setting,
    crew: Crew,
    now: Duration,
    /// What the quorum has logged.
    catalog: Catalog,
    term: Term,
    plan: Plan,
    /// The moments of the plan that are still to come, the last first.
    moments: Vec<f64>,
    /// When the join was submitted, which the moments count from.
    submitted_at: Duration,
    spell: (Duration, Vec<Used>),
    shown: Shown,
    needs: Needs,
    leader_time: Duration,
    leader_call_max: Duration,
}

struct Term {
    leader: Leader,
    began_at: Duration,
    tick_at: Duration,
    inbox: Vec<Input>,
    is_in_session: Vec<bool>,
    is_asked: bool,
}

/// The events of `scenario` are timed against `calm`. One that has a random time comes at the fraction `at` of it.
pub fn project(setting: Setting, scenario: &Scenario, at: f64, calm: Duration) -> Projection {
    let (mut cluster, join) = Cluster::with_tables(setting);
    let workers = Workers { count: setting.workers, holders: &[], exempt: Some(READER) };
    let scenario = scenario.clone().with_fixed_times(at);
    cluster.plan = Plan::draw(&scenario, workers, calm.as_secs_f64(), setting.seed);
    cluster.moments = cluster.plan.moments().into_iter().rev().collect();
    cluster.submitted_at = cluster.now;
    (cluster.shown, cluster.leader_time, cluster.leader_call_max) = Default::default();
    let outcome = cluster.run(join);
    cluster.measure();
    let crossed_bytes: f64 = cluster.crew.stand_ins.iter().map(|it| it.used.crossed_bytes).sum();
    let read_back_bytes = cluster.crew.stand_ins.iter().map(|it| it.used.read_back_bytes).sum();
    let crossed = crossed_bytes / (setting.gigabytes * 1e9);
    let Cluster { now, catalog, shown, needs, leader_time, leader_call_max, .. } = cluster;
    let (time, limit) = (now - cluster.submitted_at, setting.limit());
    let result = catalog.tables().named("result").map(|version| &version.table);
    let fatal = result.map_or([0.0; 2], |table| fatal_losses(table, setting.workers));
    let received_bytes = match &outcome {
        Outcome::Committed(it) => it.traffic.shuffled_bytes + it.traffic.copied_bytes,
        _ => 0,
    };
    let link_seconds = received_bytes as f64 / setting.link_bytes_per_second();
    let links_full = link_seconds / setting.workers as f64 / time.as_secs_f64();
    Projection {
        outcome,
        time,
        fatal,
        limit,
        crossed,
        read_back_bytes,
        links_full,
        shown,
        needs,
        leader_time,
        leader_call_max,
    }
}

/// Runs the calm join only until its first task is assigned.
pub fn plan(setting: Setting) -> Planned {
    let (mut cluster, join) = Cluster::with_tables(setting);
    let outcome = cluster.run_until(join, |crew| crew.planned.is_some());
    cluster.crew.planned.unwrap_or_else(|| panic!("the join had no task: {outcome:?}"))
}

impl Shown {
    fn note(&mut self, progress: Progress, elapsed: Duration) {
        self.slow_links_max = self.slow_links_max.max(progress.slow_links.len());
        self.warnings.extend(progress.warnings);
        self.forecasts.extend(progress.time_left.map(|left| (elapsed, left)));
    }
}

/// A file that has a third copy is counted as if that had been trimmed.
fn fatal_losses(table: &Table, workers: usize) -> [f64; 2] {
    let mut sharers = vec![BTreeSet::new(); workers];
    for file in &table.files {
        if let [one, other, ..] = file.holders[..] {
            sharers[one.0 as usize].insert(other.0 as usize);
            sharers[other.0 as usize].insert(one.0 as usize);
        }
    }
    let pairs = sharers.iter().map(BTreeSet::len).sum::<usize>() / 2;
    // Inclusion and exclusion, over the triples that hold one, two and three fatal pairs.
    let paths: usize = sharers.iter().map(|it| it.len() * it.len().saturating_sub(1) / 2).sum();
    let closing = |own: &BTreeSet<usize>| -> usize {
        own.iter().map(|&other| own.intersection(&sharers[other]).count()).sum()
    };
    let triangles = sharers.iter().map(closing).sum::<usize>() / 6;
    let triples = pairs * (workers - 2) + triangles - paths;
    let all_pairs = (workers * (workers - 1) / 2) as f64;
    [pairs as f64 / all_pairs, triples as f64 / (all_pairs * (workers - 2) as f64 / 3.0)]
}

impl Term {
    fn new(setting: &Setting, catalog: Catalog, began_at: Duration) -> Term {
        let seed = setting.seed ^ catalog.sequence();
        let (address, cluster) = (address(0), ClusterId(1));
        let settings = Settings {
            address,
            cluster,
            one_copy: false,
            is_hosted: false,
            changed_keys_max: None,
            seed,
            began_at: Timestamp(0) + began_at,
        };
        Term {
            leader: Leader::new(settings, catalog),
            began_at,
            tick_at: began_at,
            inbox: Vec::new(),
            is_in_session: vec![false; setting.workers],
            is_asked: false,
        }
    }
}

impl Cluster {
    /// Attaches both tables. Also returns the request for their join.
    fn with_tables(setting: Setting) -> (Cluster, JobRequest) {
        let mut cluster = Cluster {
            setting,
            crew: Crew::new(setting),
            now: Duration::ZERO,
            catalog: Catalog::default(),
            term: Term::new(&setting, Catalog::default(), Duration::ZERO),
            plan: Plan::default(),
            moments: Vec::new(),
            submitted_at: Duration::ZERO,
            spell: (Duration::ZERO, vec![Used::default(); setting.workers]),
            shown: Shown::default(),
            needs: Needs::default(),
            leader_time: Duration::ZERO,
            leader_call_max: Duration::ZERO,
        };
        let [left, right, join] = setting.jobs(0);
        cluster.run(left);
        cluster.run(right);
        (cluster, join)
    }

    fn run(&mut self, request: JobRequest) -> Outcome {
        self.run_until(request, |_| false).expect("only its end stops the job")
    }

    /// Returns `None` if the job still runs.
    fn run_until(&mut self, request: JobRequest, is_enough: fn(&Crew) -> bool) -> Option<Outcome> {
        let mut next = Request::Submit(request.clone().into());
        while !is_enough(&self.crew) {
            self.inflict();
            if !std::mem::replace(&mut self.term.is_asked, true) {
                self.term.inbox.push(Input::Request(Ticket(0), Role::Client, next.clone()));
            }
            match self.consult() {
                Some(JobState::Ended(outcome)) => return Some(outcome),
                Some(JobState::Running(progress)) => {
                    self.shown.note(progress, self.now - self.submitted_at);
                    next = Request::Job { name: request.name.clone(), wait: Duration::from_secs(1) }
                }
                None => {}
            }
            let step = self.term.leader.tick_interval() / STEPS_PER_TICK;
            self.now += step;
            self.crew.advance(step, self.now);
            if self.now >= self.spell.0 + self.setting.limit().mul_f64(SPELL_PART) {
                self.measure();
            }
        }
        None
    }

    fn inflict(&mut self) {
        let seconds = (self.now - self.submitted_at).as_secs_f64();
        while let Some(moment) = self.moments.pop_if(|moment| *moment <= seconds) {
            for (worker, health) in self.plan.health(moment).into_iter().enumerate() {
                let is_frozen = health.is_paused || health.is_lost;
                let Health { inbound, outbound, cpu: processors, disk, .. } = health;
                self.crew.speeds[worker] = if is_frozen {
                    Speeds::FROZEN
                } else {
                    Speeds { inbound, outbound, processors, disk }
                };
                if health.is_lost && !std::mem::replace(&mut self.crew.is_gone[worker], true) {
                    self.term.inbox.push(Input::SessionEnded(WorkerId(worker as u32)));
                } else if !health.is_lost && self.crew.is_gone[worker] {
                    self.crew.replace(worker);
                    self.term.is_in_session[worker] = false;
                }
            }
            if self.plan.beginning_at(moment).any(|it| matches!(it.kind, Fault::KillLeader)) {
                let began_at = self.now + ELECTION_TIME;
                self.term = Term::new(&self.setting, self.catalog.clone(), began_at);
            }
        }
    }

    /// Gives the leader all that has happened. Returns what the client is told, if anything.
    fn consult(&mut self) -> Option<JobState> {
        let (now, mut told) = (self.now.checked_sub(self.term.began_at)?, None);
        for at in 0..self.setting.workers {
            let (worker, term) = (WorkerId(at as u32), &mut self.term);
            if self.crew.is_frozen(at) {
                continue;
            }
            if !std::mem::replace(&mut term.is_in_session[at], true) {
                assert_eq!(term.leader.welcome(now, hello(&self.setting, at)), worker);
                term.inbox.push(Input::RetainedWork(worker, self.crew.begin_session(worker)));
            }
            let events = self.crew.stand_ins[at].events.drain(..);
            term.inbox.extend(events.map(|event| Input::Event(worker, event)));
        }
        if self.term.tick_at <= self.now {
            self.term.inbox.push(Input::Tick);
            self.term.tick_at = self.now + self.term.leader.tick_interval();
        }
        let mut inbox = std::mem::take(&mut self.term.inbox).into_iter();
        while inbox.len() > 0 {
            let inputs = inbox.by_ref().take(INPUTS_PER_CALL);
            self.call(|leader| inputs.for_each(|input| leader.handle(now, input)));
            // A coordinator plans on another thread, so that takes CPU time and holds up no call.
            while let Some(analysis) = self.call(|leader| leader.next_analysis(Mode::Start)) {
                let began = cpu_time();
                let analyzed = Input::Analyzed(analysis.run().into());
                self.leader_time += cpu_time() - began;
                self.call(|leader| leader.handle(now, analyzed));
            }
        }
        for action in self.call(Leader::take_actions) {
            match action {
                Action::Order(worker, order) => self.crew.obey(worker, order),
                Action::EndSession(worker) => self.term.is_in_session[worker.0 as usize] = false,
                Action::Log(batch) => {
                    let witnessed_position =
                        WitnessedPosition { cluster: ClusterId(1), term: 1, index: batch.end() };
                    assert!(self.catalog.apply_batch(batch));
                    self.term.inbox.push(Input::Logged(witnessed_position));
                }
                Action::Confirm => self.term.inbox.push(Input::Confirmed),
                Action::Reply(_, reply) => match *reply {
                    Ok(Response::Job(job)) => (told, self.term.is_asked) = (Some(job.state), false),
                    other => panic!("a job was refused: {other:?}"),
                },
            }
        }
        told
    }

    fn call<T>(&mut self, call: impl FnOnce(&mut Leader) -> T) -> T {
        let began = cpu_time();
        let outcome = call(&mut self.term.leader);
        let took = cpu_time() - began;
        (self.leader_time, self.leader_call_max) =
            (self.leader_time + took, self.leader_call_max.max(took));
        outcome
    }

    fn measure(&mut self) {
        let all = Vec::from_iter(self.crew.stand_ins.iter().map(|stand_in| stand_in.used));
        let (began_at, before) = std::mem::replace(&mut self.spell, (self.now, all));
        let seconds = (self.now - began_at).max(self.setting.limit().mul_f64(SPELL_PART));
        let (needs, raise) = (&mut self.needs, |need: &mut f64, to: f64| *need = need.max(to));
        for (used, before) in self.spell.1.iter().zip(before) {
            raise(&mut needs.cpu_seconds, used.cpu_seconds);
            raise(&mut needs.scratch_bytes, used.run_bytes + used.block_bytes_max);
            raise(&mut needs.stored_bytes, used.stored_bytes);
            needs.open_tasks = needs.open_tasks.max(used.open_tasks_max);
            let ways =
                [(used.read_bytes, before.read_bytes), (used.written_bytes, before.written_bytes)];
            for (way, (bytes, before)) in ways.into_iter().enumerate() {
                raise(&mut needs.disk_bytes[way], bytes);
                let rate = (bytes - before) / seconds.as_secs_f64();
                raise(&mut needs.peak_disk_bytes_per_second[way], rate);
            }
        }
    }
}

pub(super) fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

impl Projection {
    /// That of a table with a row for each projection, after its scenario and its time over calm.
    pub const HEADER: &str = "\
        | Scenario | Over calm | Seconds | Over the limit | Scan ends | Segments | Moves | Received GB | Mean cores \
        | Open tasks | Scratch GB | Stored GB | Read MB/s, mean / peak \
        | Written MB/s, mean / peak | Leader CPU s, longest call | Fatal pairs, triples \
        | Across racks, over the input | Result GB | Links full | Slow links, warnings | Forecast off by |\n\
        |---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|";

    /// How many times over the two copies of the result were read back.
    pub fn read_over_stored(&self) -> f64 {
        let Outcome::Committed(summary) = &self.outcome else { return 0.0 };
        self.read_back_bytes / (2.0 * summary.bytes as f64)
    }

    /// The worst error of the time left that was shown after the first quarter of the join. It is a
    /// part of the true time left, or of a quarter of the join if that is more.
    pub fn forecast_error(&self) -> f64 {
        let later = self.shown.forecasts.iter().filter(|&&(elapsed, _)| elapsed > self.time / 4);
        let errors = later.map(|&(elapsed, shown)| {
            let left = self.time - elapsed;
            shown.abs_diff(left).div_duration_f64(left.max(self.time / 4))
        });
        errors.fold(0.0, f64::max)
    }
}

impl fmt::Display for Projection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (needs, seconds) = (&self.needs, self.time.as_secs_f64());
        let summary = match &self.outcome {
            Outcome::Committed(summary) => summary,
            Outcome::Unknown(reason) => return write!(f, "{seconds:.0} | unknown: {reason} |"),
            Outcome::Failed(failure) => return write!(f, "{seconds:.0} | failed: {failure} |"),
        };
        let disk = |way: usize| {
            let peak = needs.peak_disk_bytes_per_second[way];
            format!("{:.0} / {:.0}", needs.disk_bytes[way] / seconds / 1e6, peak / 1e6)
        };
        write!(
            f,
            "{seconds:.0} | {:.2} | {} | {} | {} | {:.1} | {:.1} | {} | {:.0} | {:.0} | {} | {} | {:.0}, {:.2} \
             | {:.1}%, {:.1}% | {:.2} | {:.1} | {:.0}% | {}, {} | {:.0}% |",
            self.time.div_duration_f64(self.limit),
            summary.phases.scan_millis / 1000,
            summary.files,
            summary.moves,
            (summary.traffic.shuffled_bytes + summary.traffic.copied_bytes) as f64 / 1e9,
            needs.cpu_seconds / seconds,
            needs.open_tasks,
            needs.scratch_bytes / 1e9,
            needs.stored_bytes / 1e9,
            disk(0),
            disk(1),
            self.leader_time.as_secs_f64(),
            self.leader_call_max.as_secs_f64(),
            100.0 * self.fatal[0],
            100.0 * self.fatal[1],
            self.crossed,
            summary.bytes as f64 / 1e9,
            100.0 * self.links_full,
            self.shown.slow_links_max,
            self.shown.warnings.len(),
            100.0 * self.forecast_error(),
        )
    }
}
