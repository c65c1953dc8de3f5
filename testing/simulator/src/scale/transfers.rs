//! What comes in over a stand-in's link: pulls, chosen much as a real worker chooses, and copies.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_budget::pulling::{DIALS_MAX, PULLS_IN_FLIGHT, SMALL_PULL_GAP, STRAGGLERS_MAX};
use lazyjoin_model::{FileStats, LARGE_CLUSTER_WORKERS_MIN, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Arrival, Flow};

use super::fetching::{Fetching, Portion};
use super::machine::Machine;
use super::resources::{Demand, Resource, Resources};
use super::setting::{BLOCK_RATIO, MERGE_PART, Setting};
use super::sources::Job;

/// A real worker has 16. The model was calibrated with this many.
const COPIES_IN_FLIGHT: usize = 6;
/// As in a real worker.
const PULLS_READY: usize = 4;
const PULLS_WHEN_IDLE: f64 = 2.0;
const STRAGGLER_SECONDS_MIN: f64 = 0.2;
/// Bounds the model's work for one worker in one step.
const PULLS_PER_STEP_MAX: f64 = 24.0;

pub struct Transfers {
    pub me: usize,
    pub machine: Machine,
    /// The senders, in this worker's own order, and the next to be asked for a small pull.
    order: Vec<usize>,
    turn: usize,
    /// Oldest first.
    pub tasks: Vec<Fetching>,
    pulls: Vec<Transfer<(SegmentId, Portion)>>,
    copies: Vec<Transfer<(SegmentId, FileStats)>>,
    /// What one of the pulls in flight would carry in a step.
    lane_bytes: f64,
    copied_in_step_bytes: f64,
    /// Bytes and seconds waited since the last heartbeat, by sender.
    flows: BTreeMap<usize, (f64, f64)>,
}

struct Transfer<T> {
    of: T,
    from: usize,
    bytes: f64,
    bytes_left: f64,
    seconds: f64,
    /// Nothing arrives until it has lasted this long.
    dial_seconds: f64,
}

/// What a worker's link and its peers are like during one step.
#[derive(Clone, Copy)]
pub struct Weather<'a> {
    pub seconds: f64,
    pub room_bytes: f64,
    pub is_gone: &'a [bool],
}

impl Transfers {
    pub fn new(me: usize, order: Vec<usize>, setting: &Setting) -> Transfers {
        let (turn, tasks, pulls, copies, copied_in_step_bytes, flows) = Default::default();
        let (machine, lane_bytes) = (Machine::new(setting, me), 1.0);
        Transfers {
            me,
            machine,
            order,
            turn,
            tasks,
            pulls,
            copies,
            lane_bytes,
            copied_in_step_bytes,
            flows,
        }
    }

    pub fn release(&mut self, doomed: impl Fn(SegmentId) -> bool) {
        self.tasks.retain(|open| !doomed(open.task.id));
        self.pulls.retain(|pull| !doomed(pull.of.0));
    }

    pub fn copy(&mut self, segment: SegmentId, stats: FileStats, from: usize) {
        self.abandon_copies(|id| id == segment);
        self.copies.push(Transfer::new((segment, stats), from, stats.bytes as f64));
    }

    pub fn abandon_copies(&mut self, doomed: impl Fn(SegmentId) -> bool) {
        self.copies.retain(|copy| !doomed(copy.of.0));
    }

    /// Starts pulls. Returns whether too few good ones are left to start.
    pub fn start_pulls(&mut self, job: &Job, weather: Weather) -> bool {
        let lanes = PULLS_IN_FLIGHT as f64;
        let copies = self.copies.len().min(COPIES_IN_FLIGHT) as f64;
        let fair = weather.room_bytes * lanes / (lanes + copies);
        self.lane_bytes = fair.max(weather.room_bytes - self.copied_in_step_bytes) / lanes;
        let bytes_min = weather.room_bytes / PULLS_PER_STEP_MAX;
        let per_peer = PULLS_IN_FLIGHT.div_ceil(self.order.len() - 1);
        let slow = self
            .pulls
            .iter()
            .filter(|pull| !pull.is_dialling() && pull.straggles(self.lane_bytes, weather));
        let slow = Vec::from_iter(slow.map(|pull| pull.from));
        let is_healthy = |peer: usize| !weather.is_gone[peer] && !slow.contains(&peer);
        let mut occupied = self.pulls.iter().map(|pull| pull.lanes(self.lane_bytes)).sum::<f64>()
            - slow.len().min(STRAGGLERS_MAX) as f64;
        let dials_max = if self.order.len() > LARGE_CLUSTER_WORKERS_MIN { DIALS_MAX } else { 0 };
        let mut dials = self.pulls.iter().filter(|it| it.is_dialling()).take(dials_max).count();
        occupied -= dials as f64;
        let (before, mut ready) = (self.pulls.len(), 0);
        for open in &mut self.tasks {
            open.plan(job, &self.order);
            while occupied < lanes - 0.5
                && let Some(from) = open.next_due(|peer| {
                    let busy = self.pulls.iter().filter(|pull| pull.from == peer);
                    is_healthy(peer) && busy.count() < per_peer
                })
            {
                if let Some(portion) = open.ask(from, job, bytes_min) {
                    let pull = Transfer::pull(open, portion, self.me, &mut self.machine);
                    match pull.is_dialling() && dials < dials_max {
                        true => dials += 1,
                        false => occupied += pull.lanes(self.lane_bytes),
                    }
                    self.pulls.push(pull);
                }
            }
            // Planning every task whenever a source changes would stall the model for seconds.
            ready += open.due().filter(|&peer| is_healthy(peer)).count();
            if occupied >= lanes - 0.5 && ready >= PULLS_READY + self.pulls.len() - before {
                break;
            }
        }
        // A step's worth more than a real worker keeps ready, since a task takes a step to come.
        let is_short = ready < PULLS_READY + self.pulls.len() - before;
        for _ in 0..(weather.seconds / SMALL_PULL_GAP.as_secs_f64()) as usize {
            self.turn = (self.turn + 1) % self.order.len();
            let from = self.order[self.turn];
            if occupied < PULLS_WHEN_IDLE
                && is_healthy(from)
                && let Some(open) = (self.tasks.iter_mut())
                    .max_by(|a, b| a.unasked_part(job).total_cmp(&b.unasked_part(job)))
                && let Some(portion) = open.ask(from, job, 0.0)
            {
                let pull = Transfer::pull(open, portion, self.me, &mut self.machine);
                occupied += pull.lanes(self.lane_bytes);
                self.pulls.push(pull);
            }
        }
        is_short
    }

    /// A pull is merged from runs by its sender, and a copy is only read. Only a copy is written here.
    pub fn demand(&self, setting: &Setting, resources: &Resources, demands: &mut Vec<Demand>) {
        let (large, input_bytes) = (setting.disk_seconds_for(1.0), 1.0 / BLOCK_RATIO);
        let merge = setting.cpu_seconds_for(input_bytes, MERGE_PART);
        let read = setting.disk_seconds_for_runs(input_bytes);
        let pulls = self.pulls.iter().map(|it| {
            (it.from, if it.is_dialling() { 0.0 } else { it.bytes_left }, merge, read, 0.0)
        });
        let copies = self.copies.iter().take(COPIES_IN_FLIGHT);
        for (from, bytes, merge, read, write) in
            pulls.chain(copies.map(|it| (it.from, it.bytes_left, 0.0, large, large)))
        {
            let mut demand = resources.transfer(Some(from), Some(self.me), bytes);
            resources.load(&mut demand, from, Resource::Processors, merge);
            resources.load(&mut demand, from, Resource::Disk, read);
            resources.load(&mut demand, self.me, Resource::Disk, write);
            demands.push(demand);
        }
    }

    /// Takes the bytes granted to each of [`Transfers::demand`].
    pub fn receive(&mut self, granted: &mut impl Iterator<Item = f64>, seconds: f64) {
        let mut flows = Vec::with_capacity(self.pulls.len() + COPIES_IN_FLIGHT);
        for (pull, bytes) in self.pulls.iter_mut().zip(&mut *granted) {
            flows.push(pull.advance(bytes, seconds, self.lane_bytes));
        }
        self.copied_in_step_bytes = 0.0;
        for (copy, bytes) in self.copies.iter_mut().take(COPIES_IN_FLIGHT).zip(granted) {
            self.copied_in_step_bytes += bytes;
            flows.push(copy.advance(bytes, seconds, self.lane_bytes));
        }
        flows.sort_unstable_by_key(|flow| flow.0);
        for same in flows.chunk_by(|a, b| a.0 == b.0).filter(|same| same[0].0 != self.me) {
            let flow = self.flows.entry(same[0].0).or_default();
            flow.0 += same.iter().map(|it| it.1).sum::<f64>();
            flow.1 += same.iter().map(|it| it.2).fold(0.0, f64::max);
        }
    }

    /// The pulls that have ended whole. Those whose sender is gone or unlisted are put back.
    pub fn finish_pulls(&mut self, job: &Job, is_gone: &[bool]) -> Vec<Portion> {
        let is_over = |it: &mut Transfer<(_, Portion)>| {
            it.bytes_left <= 0.0 || is_gone[it.from] || it.of.1.has_moved(job)
        };
        let mut whole = Vec::new();
        for Transfer { of: (id, portion), bytes_left, .. } in self.pulls.extract_if(.., is_over) {
            // A task that lacked no more than rounding explains has not waited for it.
            let Some(open) = self.tasks.iter_mut().find(|it| it.task.id == id) else { continue };
            if bytes_left <= 0.0 {
                open.receive(&portion);
                open.local_bytes += if portion.from == self.me { portion.input_bytes } else { 0.0 };
                whole.push(portion);
            } else {
                open.put_back(portion);
            }
        }
        whole
    }

    /// The copies that have ended, each with its sender if it is whole.
    pub fn finish_copies(
        &mut self,
        is_gone: &[bool],
    ) -> Vec<(SegmentId, FileStats, Option<usize>)> {
        let ended = self.copies.extract_if(.., |it| it.bytes_left <= 0.0 || is_gone[it.from]);
        ended.map(|it| (it.of.0, it.of.1, (it.bytes_left <= 0.0).then_some(it.from))).collect()
    }

    pub fn take_flows(&mut self) -> Vec<Flow> {
        let flow = |(from, (bytes, seconds)): (usize, (f64, f64))| Flow {
            from: WorkerId(from as u32),
            bytes: bytes as u64,
            waited_micros: Duration::from_secs_f64(seconds).as_micros() as u32,
        };
        let flows = std::mem::take(&mut self.flows).into_iter().map(flow);
        flows.filter(|it| it.bytes > 0 || it.waited_micros > 0).collect()
    }

    pub fn progress(&self) -> Vec<Arrival> {
        let tasks = self.tasks.iter().map(|it| (it.task.id, it.fraction(), it.had_bytes()));
        let copies =
            self.copies.iter().take(COPIES_IN_FLIGHT).map(|it| {
                (it.of.0, (1.0 - it.bytes_left / it.bytes) as f32, it.bytes - it.bytes_left)
            });
        let arrival = |(id, fraction, bytes)| Arrival { id, fraction, bytes: bytes as u64 };
        tasks.chain(copies).map(arrival).collect()
    }
}

impl Transfer<(SegmentId, Portion)> {
    fn pull(open: &Fetching, portion: Portion, me: usize, machine: &mut Machine) -> Self {
        let (from, bytes) = (portion.from, portion.wire_bytes);
        let (bytes, dial_seconds) =
            if from == me { (0.0, 0.0) } else { (bytes, machine.dial(from)) };
        Transfer { dial_seconds, ..Transfer::new((open.task.id, portion), from, bytes) }
    }
}

impl<T> Transfer<T> {
    fn new(of: T, from: usize, bytes: f64) -> Transfer<T> {
        Transfer { of, from, bytes, bytes_left: bytes, seconds: 0.0, dial_seconds: 0.0 }
    }

    fn is_dialling(&self) -> bool {
        self.seconds < self.dial_seconds
    }

    /// One that would end within the step leaves the rest of its lane to the next.
    fn lanes(&self, lane_bytes: f64) -> f64 {
        if self.is_dialling() || (self.seconds > 0.0 && self.bytes < lane_bytes) {
            return 1.0;
        }
        (self.bytes_left / lane_bytes).min(1.0)
    }

    fn straggles(&self, lane_bytes: f64, weather: Weather) -> bool {
        let usual_rate = lane_bytes / weather.seconds;
        self.seconds > STRAGGLER_SECONDS_MIN.max(2.0 * self.bytes / usual_rate)
            && (self.bytes - self.bytes_left) / self.seconds < usual_rate / 4.0
    }

    /// Returns the sender, the bytes, and the seconds waited for them.
    fn advance(&mut self, bytes: f64, seconds: f64, lane_bytes: f64) -> (usize, f64, f64) {
        self.bytes_left -= bytes;
        self.seconds += seconds;
        let part = if self.bytes_left > 0.0 { 1.0 } else { (bytes / lane_bytes).min(1.0) };
        (self.from, bytes, seconds * part)
    }
}
