//! What a stand-in's task still needs from whom.
//!
//! A real worker keeps track of every split, which a thousand of them in one process cannot afford.
//! So what a task reads of many splits is one *spread*, of which it keeps only the part that it has
//! had from each sender. The few splits of a local hot partitions or a hot key are kept one by one.

use std::collections::VecDeque;

use lazyjoin_model::{Side, Sides, WorkerId};
use lazyjoin_protocol::session::{RackPreference, Task};

use super::setting::{BIG, BLOCK_OVERHEAD_BYTES, BLOCK_RATIO};
use super::sources::Job;

/// As in a real worker, a pull waits until it has this part of what its sender will have.
const GOOD_PART: f64 = 0.25;
const SINGLE_SPLITS_MAX: u32 = 1024;
/// A spread is whole when it lacks only what rounding explains.
const ROUNDING: f64 = 1e-5;
/// Far more than can be busy or straggling at once.
const SENDERS_TRIED_MAX: usize = 96;

pub struct Fetching {
    pub task: Task,
    preference: Option<RackPreference>,
    /// What the spread has of each side, in the input's bytes.
    spread: Sides<f64>,
    asked_of: Vec<f32>,
    asked: f64,
    had: f64,
    /// The single splits of the big side that are in no pull, and how many are not yet had.
    waiting: Vec<u32>,
    lacking: usize,
    singles: usize,
    single_bytes: f64,
    /// The part of what it has had that came from its own runs, in the input's bytes.
    pub local_bytes: f64,
    /// Whether it has waited for the scan. All of such a task's blocks are spilled.
    pub is_early: bool,
    /// The senders with a pull that is worth making, and what that was judged by.
    due: VecDeque<usize>,
    /// Those of them that had single splits, in order.
    single_senders: Vec<usize>,
    planned_revision: Option<u64>,
    planned_part: f64,
}

/// What one pull brings.
pub struct Portion {
    pub from: usize,
    pub input_bytes: f64,
    pub wire_bytes: f64,
    preference: Option<RackPreference>,
    part: f32,
    splits: Vec<u32>,
}

impl Portion {
    /// Whether its sender no longer serves what it asks for. A real worker gives up such a pull.
    pub fn has_moved(&self, job: &Job) -> bool {
        let is_listed = |side| job.tables[side].lists(self.from, self.preference);
        let is_served =
            |&split: &u32| job.tables[BIG].is_served_by(split, self.from, self.preference);
        !Side::BOTH.into_iter().any(is_listed) || !self.splits.iter().all(is_served)
    }
}

impl Fetching {
    pub fn new(task: Task, job: &Job, me: usize, workers: usize) -> Fetching {
        let (extent, cover) = (job.descriptor.extent, task.cover);
        let read = Sides::from_fn(|side| extent.splits_read(cover, side));
        let mut spread = Sides::from_fn(|side| job.bytes(side, read[side], cover.partitions));
        let mut waiting = Vec::new();
        if read[BIG].len() <= SINGLE_SPLITS_MAX.min(extent.splits[BIG] / 2) {
            (spread[BIG], waiting) = (0.0, read[BIG].iter().collect());
        }
        spread[BIG.other()] = spread[BIG.other()].max(1.0);
        Fetching {
            task,
            preference: RackPreference::of(&task, WorkerId(me as u32), &job.descriptor.racks),
            spread,
            asked_of: vec![0.0; workers],
            asked: 0.0,
            had: 0.0,
            lacking: waiting.len(),
            singles: waiting.len(),
            waiting,
            single_bytes: 0.0,
            local_bytes: 0.0,
            is_early: false,
            due: VecDeque::new(),
            single_senders: Vec::new(),
            planned_revision: None,
            planned_part: 0.0,
        }
    }

    /// Looks for pulls that have become worth making. `order` is this receiver's order of senders.
    pub fn plan(&mut self, job: &Job, order: &[usize]) {
        let listed = self.listed_part(job);
        let is_ripe = self.is_listed(job) || listed - self.planned_part >= GOOD_PART;
        // Second sources come in a long stream, and planning again for each would stall the model.
        let can_wait = self.preference.is_some()
            && self.planned_revision.is_some()
            && (!self.due.is_empty() || (self.waiting.is_empty() && self.asked > 1.0 - ROUNDING));
        if self.planned_revision == Some(job.revision) || !is_ripe || can_wait {
            return;
        }
        (self.planned_revision, self.planned_part) = (Some(job.revision), listed);
        let singles =
            self.waiting.iter().filter_map(|&split| job.tables[BIG].source(split, self.preference));
        let mut singles = Vec::from_iter(singles.map(|(sender, _)| sender));
        singles.sort_unstable();
        singles.dedup();
        let spread = order.iter().copied().filter(|&sender| self.unasked(sender, job) > 0.0);
        let spread = spread.filter(|sender| singles.binary_search(sender).is_err());
        self.due = singles.iter().copied().chain(spread).collect();
        self.single_senders = singles;
    }

    pub fn due(&self) -> impl Iterator<Item = usize> {
        self.due.iter().copied().take(SENDERS_TRIED_MAX)
    }

    pub fn next_due(&mut self, is_free: impl Fn(usize) -> bool) -> Option<usize> {
        let at = self.due().position(is_free)?;
        self.due.remove(at)
    }

    /// The part of the spread that could be asked for now.
    pub fn unasked_part(&self, job: &Job) -> f64 {
        self.listed_part(job) - self.asked
    }

    /// Pulls far smaller than `bytes_min` would take the model longer than they take a link, so
    /// each stands for several.
    pub fn ask(&mut self, from: usize, job: &Job, bytes_min: f64) -> Option<Portion> {
        let (spread_bytes, senders) = (self.spread_bytes(), self.asked_of.len() as f64);
        let pulls = (bytes_min * senders / spread_bytes).clamp(1.0, senders);
        let part = (self.unasked(from, job) * pulls).min(self.unasked_part(job).max(0.0)) as f32;
        let preference = self.preference;
        let source =
            |split: &u32| job.tables[BIG].source(*split, preference).filter(|it| it.0 == from);
        let has_none = self.planned_revision == Some(job.revision)
            && self.single_senders.binary_search(&from).is_err();
        let searched = if has_none { 0 } else { self.waiting.len() };
        let splits =
            Vec::from_iter(self.waiting.extract_if(..searched, |split| source(split).is_some()));
        if part == 0.0 && splits.is_empty() {
            return None;
        }
        self.asked_of[from] += part;
        self.asked += f64::from(part);
        if self.waiting.is_empty() && self.asked > 1.0 - ROUNDING {
            self.due.clear();
        }
        let partitions = self.task.cover.partitions;
        let single_bytes: f64 = splits.iter().filter_map(source).map(|it| it.1).sum();
        let single_bytes = single_bytes * job.weights.part(BIG, partitions);
        let blocks = f64::from(partitions.len()) * pulls;
        let wire = |bytes: f64| bytes * BLOCK_RATIO + bytes.min(blocks * BLOCK_OVERHEAD_BYTES);
        let mut bytes = self.spread.map(|bytes| bytes * f64::from(part));
        bytes[BIG] += single_bytes;
        let wire_bytes = wire(bytes.left) + wire(bytes.right);
        Some(Portion {
            from,
            input_bytes: bytes.left + bytes.right,
            wire_bytes,
            preference,
            part,
            splits,
        })
    }

    pub fn receive(&mut self, portion: &Portion) {
        self.had += f64::from(portion.part);
        self.lacking -= portion.splits.len();
        self.single_bytes += portion.input_bytes - self.spread_bytes() * f64::from(portion.part);
    }

    pub fn put_back(&mut self, portion: Portion) {
        self.asked_of[portion.from] -= portion.part;
        self.asked -= f64::from(portion.part);
        self.waiting.extend(portion.splits);
        self.planned_revision = None;
    }

    pub fn is_fetched(&self, job: &Job) -> bool {
        self.lacking == 0 && self.had > 1.0 - ROUNDING && self.is_listed(job)
    }

    pub fn had_bytes(&self) -> f64 {
        self.spread_bytes() * self.had + self.single_bytes.max(0.0)
    }

    pub fn fraction(&self) -> f32 {
        match self.singles {
            0 => self.had as f32,
            singles => 1.0 - self.lacking as f32 / singles as f32,
        }
    }

    fn unasked(&self, sender: usize, job: &Job) -> f64 {
        let served = self.weighted(|side| job.tables[side].part_of(sender, self.preference));
        Some(served - f64::from(self.asked_of[sender])).filter(|&it| it > 1e-9).unwrap_or(0.0)
    }

    pub fn listed_part(&self, job: &Job) -> f64 {
        self.weighted(|side| job.tables[side].listed_part())
    }

    pub fn is_listed(&self, job: &Job) -> bool {
        Side::BOTH.iter().all(|&side| self.spread[side] == 0.0 || job.tables[side].is_complete())
    }

    fn weighted(&self, part: impl Fn(Side) -> f64) -> f64 {
        (self.spread.left * part(Side::Left) + self.spread.right * part(Side::Right))
            / self.spread_bytes()
    }

    fn spread_bytes(&self) -> f64 {
        self.spread.left + self.spread.right
    }
}
