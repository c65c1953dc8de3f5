//! A worker that goes round its senders, and asks each for what its oldest claims still lack.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{FileFacts, GIB, SegmentId, Sides, SplitTotals, Tally, WorkerId};
use lazyjoin_protocol::session::{
    Answer, Brief, Capacity, Claim, Described, Event, Flow, Heartbeat, JobEvent, JobOrder, Order,
    Question, Scan, Scanned, Written,
};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::LINK_BYTES_PER_SECOND;
use super::sources::Sources;
use crate::data;
use crate::network::Demand;
use crate::stage::STEP;

pub const CAPACITY: Capacity = Capacity {
    join_memory_bytes: 2 * GIB,
    run_bytes_max: 1500 * GIB,
    block_bytes_max: 500 * GIB,
    scans: 8,
};
/// Of input, for each thread that scans or joins. It is an assumption, and not a measurement.
const COMPUTE_BYTES_PER_SECOND: f64 = 50e6;
/// As in a real worker.
const PULLS_IN_FLIGHT: usize = 8;
const STRAGGLERS_MAX: usize = 6;
const COPIES_IN_FLIGHT: usize = 6;
/// A step has room for several small pulls in a row, which are made as one.
const PULL_BYTES_MIN: f64 = 1e6;
const VISITS_PER_STEP_MAX: usize = 32;
/// A claim is whole when it lacks only what rounding explains.
const ROUNDING: f64 = 1e-5;
const ROWS_PER_SPLIT: u64 = 1 << 24;

pub struct Worker {
    pub id: WorkerId,
    pub inputs: Vec<(String, FileFacts, u32)>,
    pub events: Vec<Event>,
    brief: Option<Arc<Brief>>,
    pace: Duration,
    beat_at: Duration,
    /// The senders, in this worker's own order, with the next one first.
    round: VecDeque<usize>,
    /// Oldest first.
    fetching: Vec<Fetching>,
    may_say_hungry: bool,
    pulls: Vec<Transfer>,
    copies: Vec<(SegmentId, Transfer)>,
    /// By sender, with the last step in which it was waited for.
    flows: Vec<(Flow, Duration)>,
    flowing: Vec<usize>,
    /// What each will report, and the bytes of input that it has yet to get through.
    computing: Vec<(JobEvent, f64)>,
}

struct Fetching {
    claim: Claim,
    bytes: f64,
    /// Parts of the whole: asked of each sender, asked in all, and had.
    asked_of: Vec<f32>,
    asked: f64,
    had: f64,
}

struct Transfer {
    from: usize,
    bytes: f64,
    bytes_left: f64,
    straggles_at: Duration,
    /// The part of each claim that it brings.
    parts: Vec<(SegmentId, f32)>,
}

impl Worker {
    pub fn new(id: WorkerId, workers: usize, random: &mut StdRng) -> Worker {
        let mut round = Vec::from_iter(0..workers);
        round.shuffle(random);
        let idle =
            |from| (Flow { from: WorkerId(from), bytes: 0, waited_micros: 0 }, Duration::MAX);
        Worker {
            id,
            inputs: Vec::new(),
            events: Vec::new(),
            brief: None,
            pace: Duration::from_millis(500),
            beat_at: Duration::ZERO,
            round: round.into(),
            fetching: Vec::new(),
            may_say_hungry: true,
            pulls: Vec::new(),
            copies: Vec::new(),
            flows: (0..workers as u32).map(idle).collect(),
            flowing: Vec::new(),
            computing: Vec::new(),
        }
    }

    pub fn obey(&mut self, order: Order, now: Duration) {
        match order {
            Order::Pace(pace) => self.pace = pace,
            Order::Open(brief) => self.brief = Some(brief),
            Order::Job(_, JobOrder::Scan(scan)) => self.scan(&scan),
            Order::Job(_, JobOrder::Claim(claim)) => {
                let asked_of = vec![0.0; self.round.len()];
                self.fetching.push(Fetching { claim, bytes: 0.0, asked_of, asked: 0.0, had: 0.0 });
                self.may_say_hungry = true;
            }
            Order::Job(_, JobOrder::Release(id)) => {
                self.fetching.retain(|open| open.claim.id != id);
                self.pulls.retain(|pull| pull.parts.iter().any(|&(of, _)| of != id));
                self.computing
                    .retain(|(it, _)| !matches!(it, JobEvent::Written(of, _) if *of == id));
            }
            Order::Copy { segment, facts, from } => {
                let copy = Transfer::new(from.0 as usize, facts.bytes as f64, Vec::new(), now);
                self.copies.push((segment, copy));
            }
            Order::AbandonCopy(id) => self.copies.retain(|(segment, _)| *segment != id),
            Order::Ask(number, question) => {
                self.events.push(Event::Answer(number, self.answer(question)))
            }
            _ => {}
        }
    }

    fn answer(&self, question: Question) -> Answer {
        match question {
            Question::Errand(_) => unreachable!("no table is in S3"),
            Question::Survey(_) => unreachable!("the join takes all rows and columns"),
            // Uniform keys, which leave nothing at home.
            Question::Sample(_) => Answer::Sampled(Default::default()),
            Question::Describe { folder } => {
                let files = self.inputs.iter().filter(|(path, ..)| path.starts_with(&folder));
                Answer::Described(Described {
                    schemas: vec![data::schema()],
                    files: files.cloned().collect(),
                })
            }
            Question::Inventory(_) => Answer::Inventory(Vec::new()),
            Question::Confirm(_) => Answer::Lacking(Vec::new()),
            Question::Witness(_) | Question::Keep { .. } => Answer::Synced,
        }
    }

    fn scan(&mut self, scan: &Scan) {
        let window = self.brief.as_ref().expect("the job is open").extent.whole().partitions;
        let run_bytes = scan.facts.bytes / u64::from(scan.part.count);
        let totals =
            SplitTotals { shipped: Tally { rows: ROWS_PER_SPLIT, hash_sum: 0 }, dropped_rows: 0 };
        let scanned = Scanned {
            keys_only: false,
            split: scan.split,
            window,
            totals,
            run_bytes,
            home_run_bytes: 0,
            heavy: Vec::new(),
        };
        self.computing.push((JobEvent::Scanned(scanned), run_bytes as f64));
    }

    pub fn demands(&self) -> impl Iterator<Item = Demand> {
        let copies = self.copies.iter().take(COPIES_IN_FLIGHT).map(|(_, copy)| copy);
        self.pulls.iter().chain(copies).map(|transfer| Demand {
            links: [2 * self.id.0 as usize, 2 * transfer.from + 1],
            wanted_bytes: transfer.bytes_left,
        })
    }

    /// Takes the bytes granted to each of [`Worker::demands`].
    pub fn receive(&mut self, granted: &mut impl Iterator<Item = f64>, now: Duration) {
        let copies = self.copies.iter_mut().take(COPIES_IN_FLIGHT).map(|(_, copy)| copy);
        for (transfer, bytes) in self.pulls.iter_mut().chain(copies).zip(granted) {
            transfer.bytes_left -= bytes;
            let (flow, waited_at) = &mut self.flows[transfer.from];
            self.flowing.extend((flow.waited_micros == 0).then_some(transfer.from));
            flow.bytes += bytes as u64;
            if std::mem::replace(waited_at, now) != now {
                flow.waited_micros += STEP.as_micros() as u32;
            }
        }
    }

    pub fn step(&mut self, now: Duration, sources: &Sources) {
        if let Some(brief) = self.brief.clone() {
            self.finish_transfers(&brief, sources);
            self.start_pulls(&brief, sources, now);
            for (_, bytes_left) in self.computing.iter_mut().take(CAPACITY.scans as usize) {
                *bytes_left -= COMPUTE_BYTES_PER_SECOND * STEP.as_secs_f64();
            }
            let done = self.computing.extract_if(.., |(_, bytes_left)| *bytes_left <= 0.0);
            self.events.extend(done.map(|(event, _)| Event::Job(brief.job, event)));
        }
        if now >= self.beat_at + self.pace {
            self.beat(now);
        }
    }

    fn finish_transfers(&mut self, brief: &Brief, sources: &Sources) {
        let copied = self.copies.extract_if(.., |(_, copy)| copy.bytes_left <= 0.0);
        self.events.extend(copied.map(|(segment, _)| Event::Copied(segment, Ok(()))));
        // As when a source is no longer listed.
        let is_over =
            |pull: &mut Transfer| pull.bytes_left <= 0.0 || sources.part_of(pull.from) == 0.0;
        for pull in self.pulls.extract_if(.., is_over) {
            for (id, part) in pull.parts {
                let Some(open) = self.fetching.iter_mut().find(|open| open.claim.id == id) else {
                    continue;
                };
                if pull.bytes_left <= 0.0 {
                    open.had += f64::from(part);
                } else {
                    open.asked -= f64::from(part);
                    open.asked_of[pull.from] -= part;
                }
            }
        }
        let is_whole = |open: &mut Fetching| sources.are_complete() && open.had > 1.0 - ROUNDING;
        for Fetching { claim, bytes, .. } in self.fetching.extract_if(.., is_whole) {
            let (extent, cover) = (brief.extent, claim.cover);
            let before = |end: u32| ROWS_PER_SPLIT * u64::from(end) / u64::from(extent.partitions);
            let rows = before(cover.partitions.end) - before(cover.partitions.start);
            let intake = Sides::from_fn(|side| Tally {
                rows: rows * u64::from(extent.splits_read(cover, side).len()),
                hash_sum: 0,
            });
            let written = Written { facts: data::facts(bytes as u64, claim.id.serial), intake };
            self.events.push(Event::Job(brief.job, JobEvent::Fetched(claim.id)));
            self.computing.push((JobEvent::Written(claim.id, written), bytes));
        }
    }

    fn start_pulls(&mut self, brief: &Brief, sources: &Sources, now: Duration) {
        let stragglers = self.pulls.iter().filter(|pull| now > pull.straggles_at).count();
        let slots = PULLS_IN_FLIGHT + stragglers.min(STRAGGLERS_MAX);
        for _ in 0..VISITS_PER_STEP_MAX.min(self.round.len()) {
            if self.pulls.len() >= slots {
                return;
            }
            self.round.rotate_left(1);
            if self.pulls.iter().all(|pull| pull.from != self.round[0]) {
                self.visit(self.round[0], brief, sources, now);
            }
        }
        if self.pulls.len() < slots && std::mem::take(&mut self.may_say_hungry) {
            self.events.push(Event::Job(brief.job, JobEvent::Hungry));
        }
    }

    fn visit(&mut self, from: usize, brief: &Brief, sources: &Sources, now: Duration) {
        let (ready, mut bytes, mut parts) = (sources.part_of(from), 0.0, Vec::new());
        for open in &mut self.fetching {
            // What a claim has had from an earlier source, it does not need from a new one.
            let part = (ready - open.asked_of[from]).min((1.0 - open.asked) as f32);
            if part > 1e-9 && bytes < PULL_BYTES_MIN {
                let width = f64::from(open.claim.cover.partitions.len())
                    / f64::from(brief.extent.partitions);
                open.bytes = sources.input_bytes() * width;
                open.asked_of[from] += part;
                open.asked += f64::from(part);
                bytes += open.bytes * f64::from(part);
                parts.push((open.claim.id, part));
            }
        }
        if !parts.is_empty() {
            self.pulls.push(Transfer::new(from, bytes, parts, now));
        }
    }

    fn beat(&mut self, now: Duration) {
        let claims = self.fetching.iter().map(|open| (open.claim.id, open.had as f32));
        let copies = self.copies.iter().take(COPIES_IN_FLIGHT);
        let copies = copies.map(|(id, copy)| (*id, (1.0 - copy.bytes_left / copy.bytes) as f32));
        let flows = self.flowing.drain(..).map(|from| {
            let flow = &mut self.flows[from].0;
            std::mem::replace(flow, Flow { bytes: 0, waited_micros: 0, ..*flow })
        });
        self.events.push(Event::Heartbeat(Heartbeat {
            interval: now - std::mem::replace(&mut self.beat_at, now),
            flows: flows.collect(),
            progress: claims.chain(copies).collect(),
            ..Heartbeat::default()
        }));
    }
}

impl Transfer {
    fn new(from: usize, bytes: f64, parts: Vec<(SegmentId, f32)>, now: Duration) -> Transfer {
        let usual_seconds =
            bytes * (PULLS_IN_FLIGHT + COPIES_IN_FLIGHT) as f64 / LINK_BYTES_PER_SECOND;
        let straggles_at = now + Duration::from_secs_f64((2.0 * usual_seconds).max(0.2));
        Transfer { from, bytes, bytes_left: bytes, straggles_at, parts }
    }
}
