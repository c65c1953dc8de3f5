//! One modelled worker: its orders, its processors, its store, and what it reports.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{FileFacts, JobId, SegmentId, Sides, SplitId, SplitTotals, Traffic};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{
    Answer, Claim, Computation, Described, Event, Heartbeat, Holdings, JobEvent, JobHoldings,
    JobOrder, Order, Question, Scan, Scanned, Written,
};
use lazyjoin_worker::Budget;

use super::fetching::{Fetching, Portion};
use super::setting::{
    BIG, BLOCK_RATIO, Input, JOIN_PART, ROW_BYTES, RUN_RATIO, SCAN_PART, Setting,
};
use super::sources::Job;
use super::transfers::{Transfers, Weather};
use crate::data;

/// As in a real worker.
const UNJOINED_CLAIMS_PER_JOIN: usize = 8;

pub struct StandIn {
    setting: Setting,
    budget: Budget,
    input: Input,
    pub transfers: Transfers,
    pub events: Vec<Event>,
    pub used: Used,
    pace: Duration,
    beat_at: Duration,
    job: Option<JobId>,
    may_say_hungry: bool,
    /// Each with the CPU seconds that it still needs. Joins go first.
    joins: Vec<(SegmentId, Written, f64)>,
    scans: Vec<(Scanned, f64)>,
    /// The CPU seconds owed for blocks that it has served, which go before both.
    pub merge_seconds: f64,
    scanned: BTreeMap<SplitId, Scanned>,
    claims: BTreeMap<SegmentId, (Claim, Option<Written>)>,
    store: BTreeMap<SegmentId, FileFacts>,
    traffic: Traffic,
}

/// What a worker has needed so far, supposing that nothing stays in memory or in the page cache.
#[derive(Clone, Copy, Debug, Default)]
pub struct Used {
    pub cpu_seconds: f64,
    pub read_bytes: f64,
    pub written_bytes: f64,
    pub run_bytes: f64,
    pub block_bytes_max: f64,
    pub stored_bytes: f64,
    pub open_claims_max: usize,
}

impl StandIn {
    pub fn new(setting: Setting, input: Input, transfers: Transfers) -> StandIn {
        StandIn {
            setting,
            budget: setting.budget(),
            input,
            transfers,
            events: Vec::new(),
            used: Used::default(),
            pace: Duration::from_millis(500),
            beat_at: Duration::ZERO,
            job: None,
            may_say_hungry: true,
            joins: Vec::new(),
            scans: Vec::new(),
            merge_seconds: 0.0,
            scanned: BTreeMap::new(),
            claims: BTreeMap::new(),
            store: BTreeMap::new(),
            traffic: Traffic::default(),
        }
    }

    pub fn begin_session(&mut self, job: Option<&Job>) -> Holdings {
        self.scans.clear();
        self.may_say_hungry = true;
        let joining = self.joins.iter().map(|&(id, ..)| Event::Job(id.job, JobEvent::Fetched(id)));
        self.events = joining.collect();
        let holdings = |job: &Job| JobHoldings {
            job: job.brief.job,
            window: job.brief.extent.whole().partitions,
            scanned: self.scanned.values().cloned().collect(),
            claims: self.claims.values().copied().collect(),
        };
        let job = job.filter(|job| self.job == Some(job.brief.job));
        Holdings { jobs: Vec::from_iter(job.map(holdings)) }
    }

    pub fn obey(&mut self, order: Order, job: Option<&Job>) {
        match order {
            Order::Pace { every, .. } => self.pace = every,
            Order::Open(brief) => (self.job, self.may_say_hungry) = (Some(brief.job), true),
            Order::Job(id, order) if self.job == Some(id) => {
                self.obey_for_job(order, job.expect("the job is open"));
            }
            Order::Close(id) if self.job == Some(id) => {
                self.release(|_| true);
                self.transfers.abandon_copies(|segment| segment.job == id);
                (self.job, self.scans, self.scanned, self.traffic) = Default::default();
            }
            Order::Copy { segment, .. } if self.store.contains_key(&segment) => {
                self.events.push(Event::Copied(segment, Ok(())));
            }
            Order::Borrow { copy, facts, lenders, .. } => {
                self.transfers.copy(copy, facts, lenders[0].0 as usize)
            }
            Order::Copy { segment, facts, from } => {
                self.transfers.copy(segment, facts, from.0 as usize);
            }
            Order::AbandonCopy(segment) => self.transfers.abandon_copies(|id| id == segment),
            Order::DeleteJob(job) => self.store.retain(|segment, _| segment.job != job),
            Order::DeleteSegments(ids) => self.store.retain(|segment, _| !ids.contains(segment)),
            Order::Ask(number, question) => {
                self.events.push(Event::Answer(number, self.answer(question)));
            }
            _ => {}
        }
    }

    fn obey_for_job(&mut self, order: JobOrder, job: &Job) {
        match order {
            JobOrder::Window(window) => {
                assert_eq!(window, job.brief.extent.whole().partitions, "scratch is ample");
            }
            JobOrder::Scan(scan) => self.scan(&scan, job),
            JobOrder::Claim(claim) if !self.claims.contains_key(&claim.id) => {
                self.claims.insert(claim.id, (claim, None));
                self.transfers.claims.push(Fetching::new(claim, job, self.setting.workers));
                self.may_say_hungry = true;
            }
            JobOrder::Release(claim) => self.release(|id| id == claim),
            _ => {}
        }
    }

    fn release(&mut self, doomed: impl Fn(SegmentId) -> bool) {
        self.claims.retain(|&id, _| !doomed(id));
        self.joins.retain(|&(id, ..)| !doomed(id));
        self.transfers.release(doomed);
    }

    fn answer(&self, question: Question) -> Answer {
        match question {
            Question::Describe { folder } => {
                let files = self.input.iter().filter(|(path, ..)| path.starts_with(&folder));
                let (schemas, files) = (vec![data::schema()], files.cloned().collect());
                Answer::Described(Described { schemas, files })
            }
            Question::Inventory(job) => {
                let stored = self.store.iter().filter(|(id, _)| job.is_none_or(|it| id.job == it));
                Answer::Inventory(stored.map(|(&id, it)| (id, it.bytes, it.checksum)).collect())
            }
            Question::Confirm(copies) => {
                let ids = copies.into_iter().map(|(id, _)| id);
                Answer::Lacking(ids.filter(|id| !self.store.contains_key(id)).collect())
            }
            _ => Answer::Synced,
        }
    }

    fn scan(&mut self, scan: &Scan, job: &Job) {
        let (split, window) = (scan.split, job.brief.extent.whole().partitions);
        let bytes = scan.facts.bytes as f64 / f64::from(scan.part.count);
        let run_bytes = |part: f64| (bytes * RUN_RATIO * part) as u64;
        let heavy = job.weights.heavy(bytes / ROW_BYTES[BIG]).filter(|_| split.side == BIG);
        let shipped = job.tally(window, 1);
        let scanned = Scanned {
            split,
            window,
            keys_only: false,
            totals: SplitTotals { shipped, dropped_rows: shipped.rows / 100 },
            run_bytes: run_bytes(1.0),
            home_run_bytes: run_bytes(job.weights.part(split.side, job.brief.partitioning.home())),
            heavy: heavy.map(|(partition, part)| (partition, run_bytes(part))).collect(),
        };
        let is_known = self.scanned.contains_key(&split);
        let seconds = if is_known { 0.0 } else { self.setting.cpu_seconds_for(bytes, SCAN_PART) };
        self.scans.push((scanned, seconds));
    }

    pub fn pull(&mut self, job: &Job, weather: Weather) {
        let is_short = self.transfers.start_pulls(job, weather);
        let open = self.transfers.claims.len() + self.joins.len();
        self.used.open_claims_max = self.used.open_claims_max.max(open);
        let has_room = self.joins.len() < UNJOINED_CLAIMS_PER_JOIN * self.budget.workspaces
            && open < job.open_claims_max;
        if is_short && has_room && self.job.is_some() && std::mem::take(&mut self.may_say_hungry) {
            self.events.push(Event::Job(job.brief.job, JobEvent::Hungry));
        }
    }

    /// Returns the pulls that have ended, for their senders to pay for.
    pub fn finish_pulls(&mut self, job: &Job, is_gone: &[bool]) -> Vec<Portion> {
        let portions = self.transfers.finish_pulls(job, is_gone);
        let bytes: f64 = portions.iter().map(|portion| portion.wire_bytes).sum();
        self.traffic.shuffled_bytes += bytes as u64;
        self.used.written_bytes += bytes;
        let held = self.transfers.claims.iter().map(Fetching::had_bytes).sum::<f64>() * BLOCK_RATIO;
        self.used.block_bytes_max = self.used.block_bytes_max.max(held);
        for open in self.transfers.claims.extract_if(.., |open| open.is_fetched(job)) {
            let (Claim { id, cover, .. }, bytes) = (open.claim, open.had_bytes());
            let read = |side| job.brief.extent.splits_read(cover, side).len();
            let intake = Sides::from_fn(|side| job.tally(cover.partitions, read(side)));
            let result_bytes = (bytes * self.setting.result_ratio) as u64;
            let checksum = intake.left.hash_sum ^ id.serial;
            let written = Written { facts: data::facts(result_bytes, checksum), intake };
            self.joins.push((id, written, self.setting.cpu_seconds_for(bytes, JOIN_PART)));
            self.used.read_bytes += bytes * BLOCK_RATIO;
            self.events.push(Event::Job(id.job, JobEvent::Fetched(id)));
        }
        portions
    }

    /// Returns the sender and the bytes of each copy that has arrived.
    pub fn finish_copies(&mut self, is_gone: &[bool]) -> Vec<(usize, u64)> {
        let mut arrived = Vec::new();
        for (segment, facts, from) in self.transfers.finish_copies(is_gone) {
            if let Some(from) = from {
                self.keep(segment, facts);
                self.traffic.copied_bytes += facts.bytes;
                arrived.push((from, facts.bytes));
            }
            let outcome = from.map(drop).ok_or_else(|| Fault::Transfer("refused".into()));
            self.events.push(Event::Copied(segment, outcome));
        }
        arrived
    }

    fn keep(&mut self, segment: SegmentId, facts: FileFacts) {
        self.store.insert(segment, facts);
        self.used.written_bytes += facts.bytes as f64;
        self.used.stored_bytes += facts.bytes as f64;
    }

    pub fn compute(&mut self, seconds: f64) {
        let merged = self.merge_seconds.min(self.setting.cores * seconds);
        self.merge_seconds -= merged;
        let running = (self.joins.len() + self.scans.len()).min(self.budget.workspaces);
        let each = seconds.min((self.setting.cores * seconds - merged) / running.max(1) as f64);
        self.used.cpu_seconds += merged + each * running as f64;
        let joins = self.joins.iter_mut().map(|join| &mut join.2);
        let mut tasks = joins.chain(self.scans.iter_mut().map(|scan| &mut scan.1));
        let mut spare = 0.0;
        for left in tasks.by_ref().take(running) {
            spare += (each - *left).max(0.0);
            *left -= each;
        }
        // A thread that is done within the step goes on to the next task.
        for left in tasks {
            let spent = spare.min(*left).min(each);
            (spare, *left) = (spare - spent, *left - spent);
        }
        let Some(job) = self.job else { return };
        for (id, written, _) in Vec::from_iter(self.joins.extract_if(.., |join| join.2 <= 0.0)) {
            self.keep(id, written.facts);
            self.claims.get_mut(&id).expect("a join has its claim").1 = Some(written);
            self.events.push(Event::Job(job, JobEvent::Written(id, written)));
        }
        for (scanned, _) in self.scans.extract_if(.., |scan| scan.1 <= 0.0) {
            if self.scanned.insert(scanned.split, scanned.clone()).is_none() {
                let bytes = scanned.run_bytes as f64;
                self.used.read_bytes += bytes / RUN_RATIO;
                self.used.written_bytes += bytes;
                self.used.run_bytes += bytes;
                let is_full = self.used.run_bytes > self.budget.runs.memory_bytes as f64;
                self.traffic.spilled_bytes += if is_full { scanned.run_bytes } else { 0 };
            }
            self.events.push(Event::Job(job, JobEvent::Scanned(scanned)));
        }
    }

    pub fn beat(&mut self, now: Duration) {
        if now >= self.beat_at + self.pace {
            let joins = self.joins.iter().map(|join| Computation::Join(join.0));
            let scans =
                self.scans.iter().filter_map(|it| Some(Computation::Scan(self.job?, it.0.split)));
            let running = joins.chain(scans).take(self.budget.workspaces);
            self.events.push(Event::Heartbeat(Heartbeat {
                computing: running.map(|work| (work, now.as_millis() as u64)).collect(),
                interval: now - std::mem::replace(&mut self.beat_at, now),
                flows: self.transfers.take_flows(),
                progress: self.transfers.progress(),
                traffic: Vec::from_iter(self.job.map(|job| (job, self.traffic))),
                ..Heartbeat::default()
            }));
        }
    }
}
