//! The splits that a worker has scanned, which may be a million. Each takes about 270 bytes while it
//! is *warm*. Beyond some thousands, those whose rows are in one spilled run are kept *cold*, in a
//! quarter of that, and each pull warms its own copies.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use lazyjoin_model::{JobId, Side, Span, SplitId};
use lazyjoin_protocol::open_join::SCANNED_SPLIT_BYTES;
use lazyjoin_protocol::session::Scanned;
use lazyjoin_rows::ResolvedJoin;

use super::divisions::Shelf;
use super::spilled::SpilledRun;
use super::write_buffer::RunPlace;
use super::{RunSlot, Runs, SplitRuns};
use crate::pool::lock;
use crate::quota::Reservation;

/// Splits with neighbouring indexes are kept together.
const PAGE_SPLITS: u32 = 64;
/// One split of a job stays warm for so much of the runs' memory.
const MEMORY_BYTES_PER_WARM_SPLIT: u64 = 4096;

/// What pulls can find, of every job.
#[derive(Default)]
pub(super) struct Splits {
    warm: HashMap<(JobId, SplitId), Arc<SplitRuns>>,
    cold: HashMap<(JobId, Page), ColdPage>,
}

type Page = (Side, u32);

struct ColdPage {
    resolved: ResolvedJoin,
    pass: Span,
    splits: Vec<Cold>,
}

struct Cold {
    scan: u64,
    /// None if the scan kept no rows.
    spilled: Option<Arc<SpilledRun>>,
    source: u32,
    position: u8,
    keys_only: bool,
}

/// Keeps the runs of one job's splits, all of one pass, on offer to pulls until it is dropped.
pub struct Served {
    runs: Arc<Runs>,
    job: JobId,
    shelf: Arc<Shelf>,
    /// What each scan told the leader, encoded one after another.
    reports: BTreeMap<Page, Vec<u8>>,
    /// The warm splits that may yet become cold, the oldest first.
    cooling: VecDeque<SplitId>,
    memory: Reservation,
}

fn page(split: SplitId) -> Page {
    (split.side, split.index / PAGE_SPLITS)
}

fn position(split: SplitId) -> u8 {
    (split.index % PAGE_SPLITS) as u8
}

impl Splits {
    pub fn get(&self, job: JobId, split: SplitId) -> Option<Arc<SplitRuns>> {
        self.warm.get(&(job, split)).cloned().or_else(|| {
            let ColdPage { resolved, pass, splits } = self.cold.get(&(job, page(split)))?;
            let cold = splits.iter().find(|it| it.position == position(split))?;
            let place = |spilled| RunPlace::Scratch { spilled, source: cold.source as usize };
            Some(Arc::new(SplitRuns {
                scan: cold.scan,
                resolved: resolved.clone(),
                pass: *pass,
                keys_only: cold.keys_only,
                runs: cold.spilled.iter().cloned().map(place).map(RunSlot::new).collect(),
            }))
        })
    }

    /// The result keeps the runs, so that they can be dropped after the lock is released.
    fn remove(&mut self, job: JobId, split: SplitId) -> Option<Arc<SplitRuns>> {
        let (runs, key) = (self.get(job, split), (job, page(split)));
        self.warm.remove(&(job, split));
        if let Some(ColdPage { splits, .. }) = self.cold.get_mut(&key) {
            splits.retain(|it| it.position != position(split));
            if splits.is_empty() {
                self.cold.remove(&key);
            }
        }
        runs
    }

    /// Returns false if it is worth trying again once the split's run has been spilled.
    fn cool(&mut self, job: JobId, split: SplitId) -> bool {
        let Some(warm) = self.warm.get(&(job, split)).filter(|it| it.runs.len() <= 1) else {
            return true;
        };
        let (spilled, source) = match warm.runs.first().map(|slot| slot.place()) {
            Some(RunPlace::Memory(_)) => return false,
            Some(RunPlace::Scratch { spilled, source }) => (Some(spilled), source as u32),
            None => (None, 0),
        };
        let SplitRuns { scan, ref resolved, pass, keys_only, .. } = **warm;
        let empty = || ColdPage { resolved: resolved.clone(), pass, splits: Vec::new() };
        let splits = &mut self.cold.entry((job, page(split))).or_insert_with(empty).splits;
        splits.reserve_exact(1);
        splits.push(Cold { scan, spilled, source, position: position(split), keys_only });
        self.warm.remove(&(job, split));
        true
    }
}

impl Served {
    pub fn new(runs: Arc<Runs>, job: JobId) -> Served {
        let memory = runs.open_joins.charge(0);
        let shelf = runs.divisions.shelf(job);
        Served { runs, job, shelf, reports: BTreeMap::new(), cooling: VecDeque::new(), memory }
    }

    pub fn count(&self) -> u64 {
        self.memory.bytes() as u64 / SCANNED_SPLIT_BYTES
    }

    pub fn add(&mut self, report: &Scanned, mut runs: SplitRuns) {
        let (job, split) = (self.job, report.split);
        runs.runs.shrink_to_fit();
        append(self.reports.entry(page(split)).or_default(), report);
        self.memory.resize((self.count() + 1) * SCANNED_SPLIT_BYTES);
        self.cooling.push_back(split);
        let mut served = lock(&self.runs.served);
        assert!(served.get(job, split).is_none(), "{split} of job {job} is served twice");
        served.warm.insert((job, split), Arc::new(runs));
        // Trying two for each that is added catches up after a spill.
        for _ in 0..2 {
            if self.cooling.len() as u64 > self.runs.memory_bytes / MEMORY_BYTES_PER_WARM_SPLIT
                && let Some(oldest) = self.cooling.pop_front()
                && !served.cool(job, oldest)
            {
                self.cooling.push_back(oldest);
            }
        }
    }

    pub fn remove(&mut self, split: SplitId) {
        if self.report(split).is_some() {
            let reports = self.reports.entry(page(split)).or_default();
            let all = decode(&std::mem::take(reports));
            all.iter().filter(|it| it.split != split).for_each(|it| append(reports, it));
            self.unserve(split);
        }
    }

    /// Removes the last splits, until there are at most `count_max`.
    pub fn truncate(&mut self, count_max: u64) {
        while self.count() > count_max
            && let Some((_, page)) = self.reports.pop_last()
        {
            decode(&page).into_iter().for_each(|it| self.unserve(it.split));
        }
    }

    fn unserve(&mut self, split: SplitId) {
        self.memory.resize((self.count() - 1) * SCANNED_SPLIT_BYTES);
        self.shelf.clear();
        let _runs = lock(&self.runs.served).remove(self.job, split);
    }

    /// The number of the scan whose runs are served.
    pub fn scan(&self, split: SplitId) -> Option<u64> {
        lock(&self.runs.served).get(self.job, split).map(|runs| runs.scan)
    }

    pub fn report(&self, split: SplitId) -> Option<Scanned> {
        self.scan(split)?;
        decode(self.reports.get(&page(split))?).into_iter().find(|it| it.split == split)
    }

    pub fn reports(&self) -> impl Iterator<Item = Scanned> {
        self.reports.values().flat_map(|page| decode(page))
    }
}

impl Drop for Served {
    fn drop(&mut self) {
        self.truncate(0);
    }
}

fn append(page: &mut Vec<u8>, report: &Scanned) {
    let report = postcard::to_stdvec(report).expect("it is plain data");
    page.reserve_exact(report.len());
    page.extend(report);
}

/// The reports of one page, in the order of their splits.
fn decode(mut page: &[u8]) -> Vec<Scanned> {
    let mut reports = Vec::new();
    while !page.is_empty() {
        let report: Scanned;
        (report, page) = postcard::take_from_bytes(page).expect("it was encoded here");
        reports.push(report);
    }
    reports.sort_by_key(|it| it.split);
    reports
}
