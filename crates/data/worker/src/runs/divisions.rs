//! Shares divisions among pulls, and keeps them within their memory.
//!
//! Tasks are handed out roughly in the order of their partitions. So the first pull to reach a band has
//! it divided, the next ones find their rows ready, and the last one frees it.
//!
//! A division mixes the rows of its splits, so a pull can use it only if it wants them all. It takes those
//! that it can, and begins another for the splits that are left. During the scan, each pull asks for what
//! has been scanned since its last one, so the divisions of the quickest receiver serve the others too.
//!
//! When memory is short, rows that have been served go first. Then the rows that wait for lagging
//! receivers are spilled. So in any order of pulls, a row is at worst written and read once more.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};

use lazyjoin_model::{JobId, Side, Span};
use lazyjoin_rows::{Content, Division};

use super::divided::Divided;
use super::inputs::Inputs;
use super::{Runs, SplitRuns};
use crate::pool::lock;
use crate::quota::Quota;

/// So many answers are remembered for each job.
const ANSWERS_MAX: usize = 2048;

/// Those of all jobs.
pub struct Divisions {
    /// Only counts. [`Runs`] supplies the limit.
    pub memory: Quota,
    shelves: Mutex<HashMap<JobId, Weak<Shelf>>>,
    clock: AtomicU64,
    /// Held while room is made.
    evicting: Mutex<()>,
}

/// The divisions of one job. It lives for as long as the job is served, and then until its last pull ends.
#[derive(Default)]
pub struct Shelf(Mutex<Shelved>);

#[derive(Default)]
struct Shelved {
    entries: Vec<Entry>,
    answers: VecDeque<Answer>,
}

struct Entry {
    subject: (Side, Content),
    partitions: Span,
    first_split: u32,
    divided: Weak<Divided>,
    /// Set once it is done. Until then it keeps runs in memory, so it ends with the last pull that waits for it.
    kept: Option<Arc<Divided>>,
}

/// Says that a task has had these partitions of some splits, and so can use no division with any of those.
/// Only two of the splits are noted, since a wrong guess costs nothing but room.
#[derive(Clone, Copy)]
struct Answer {
    subject: (Side, Content),
    partitions: Span,
    splits: [u32; 2],
}

/// The splits that a pull wants, by their indexes and in that order.
pub type Wanted = [(u32, Arc<SplitRuns>)];

impl Default for Divisions {
    fn default() -> Divisions {
        let (shelves, clock, evicting) = Default::default();
        Divisions { memory: Quota::new(u64::MAX), shelves, clock, evicting }
    }
}

impl Divisions {
    pub fn shelf(&self, job: JobId) -> Arc<Shelf> {
        let mut shelves = lock(&self.shelves);
        shelves.get(&job).and_then(Weak::upgrade).unwrap_or_else(|| {
            let shelf = Arc::default();
            shelves.retain(|_, it| it.strong_count() > 0);
            shelves.insert(job, Arc::downgrade(&shelf));
            shelf
        })
    }

    /// Brings the divisions within their memory, as far as the merges that are reading them allow. Blocks to spill.
    pub fn make_room(&self, runs: &Runs) {
        let bytes_max = runs.division_bytes_max();
        if self.memory.used_bytes() <= bytes_max {
            return;
        }
        let _evicting = lock(&self.evicting);
        if self.memory.used_bytes() <= bytes_max {
            return;
        }
        let all = self.by_last_use();
        let mut index_bytes: u64 = all.iter().map(|it| it.index_bytes()).sum();
        for divided in &all[..all.len().saturating_sub(1)] {
            if index_bytes > bytes_max / 2 {
                index_bytes = index_bytes.saturating_sub(divided.index_bytes());
                divided.fail();
            }
        }
        let is_over = |_: &_| self.memory.used_bytes() > bytes_max / 16 * 15;
        all.iter().take_while(is_over).for_each(|it| it.trim(runs));
        all.iter().take_while(is_over).for_each(|it| it.spill(runs));
        self.all_shelves().iter().for_each(|shelf| lock(&shelf.0).tidy());
    }

    /// What divisions have on scratch is only a second copy. The oldest go until `is_enough`.
    pub fn free_scratch(&self, is_enough: impl Fn() -> bool) {
        if !is_enough() {
            let spilled = self.by_last_use().into_iter().filter(|it| it.is_on_scratch());
            spilled.take_while(|_| !is_enough()).for_each(|it| it.fail());
        }
    }

    fn by_last_use(&self) -> Vec<Arc<Divided>> {
        let mut all = Vec::new();
        for shelf in self.all_shelves() {
            all.extend(lock(&shelf.0).entries.iter().filter_map(|it| it.divided.upgrade()));
        }
        all.sort_by_cached_key(|it| it.last_use());
        all
    }

    fn all_shelves(&self) -> Vec<Arc<Shelf>> {
        lock(&self.shelves).values().filter_map(Weak::upgrade).collect()
    }
}

impl Shelf {
    /// Divisions that have the first of `partitions`, and among them each of `splits` once, unless it has
    /// no runs. A new one takes in further bands of `partitions` while they have under `run_bytes`.
    pub fn find_or_begin(
        &self,
        runs: &Runs,
        (subject, splits): ((Side, Content), &Wanted),
        mut partitions: Span,
        run_bytes: usize,
    ) -> Vec<Arc<Divided>> {
        let mut shelved = lock(&self.0);
        let mut found =
            Vec::from_iter(shelved.overlapping(subject, Span::single(partitions.start)));
        found.sort_by_key(|it| Reverse(it.scans.len()));
        let mut is_lacking = vec![true; splits.len()];
        found.retain(|divided| {
            let position = |&(index, scan): &(u32, u64)| {
                let at = splits.binary_search_by_key(&index, |it| it.0).ok()?;
                (splits[at].1.scan == scan && is_lacking[at]).then_some(at)
            };
            let positions: Option<Vec<_>> = divided.scans.iter().map(position).collect();
            let Some(positions) = positions.filter(|_| divided.has(partitions.start)) else {
                return false;
            };
            positions.into_iter().for_each(|at| is_lacking[at] = false);
            partitions = partitions.intersect(divided.partitions);
            true
        });
        let lacking = splits.iter().zip(is_lacking).filter(|it| it.1).map(|it| it.0.clone());
        found.extend(shelved.begin(
            runs,
            (subject, &Vec::from_iter(lacking)),
            partitions,
            run_bytes,
        ));
        let now = runs.divisions.clock.fetch_add(1, Ordering::Relaxed);
        found.iter().for_each(|it| it.used_at.store(now, Ordering::Relaxed));
        found.sort_by_key(|it| it.scans[0]);
        found
    }

    /// Call it once the division is done.
    pub fn keep(&self, divided: &Arc<Divided>) {
        let is_its = |entry: &&mut Entry| entry.divided.as_ptr() == Arc::as_ptr(divided);
        if let Some(entry) = lock(&self.0).entries.iter_mut().find(is_its) {
            entry.kept = Some(divided.clone());
        }
    }

    /// Notes that a pull has had these partitions of `splits`, and frees the divisions that nobody else will want.
    pub fn mark_served(&self, (subject, splits): ((Side, Content), &Wanted), partitions: Span) {
        let ends = [&splits[0], &splits[splits.len() - 1]].map(|it| it.0);
        let answer = Answer { subject, partitions, splits: ends };
        let mut shelved = lock(&self.0);
        shelved.entries.retain(|entry| {
            if entry.subject != subject || !entry.partitions.overlaps(partitions) {
                return true;
            }
            let Some(divided) = entry.divided.upgrade() else { return false };
            if splits.binary_search_by_key(&entry.first_split, |it| it.0).is_ok()
                || ends.iter().any(|&index| divided.has_split(index))
            {
                divided.mark_served(partitions);
            }
            divided.is_expected()
        });
        if shelved.answers.len() == ANSWERS_MAX {
            shelved.answers.pop_front();
        }
        shelved.answers.push_back(answer);
    }

    /// Frees them all, and with them whatever they keep of the runs of scans.
    pub fn clear(&self) {
        *lock(&self.0) = Shelved::default();
    }
}

impl Shelved {
    fn overlapping(
        &self,
        subject: (Side, Content),
        partitions: Span,
    ) -> impl Iterator<Item = Arc<Divided>> {
        let entries = self.entries.iter().filter(move |it| it.subject == subject);
        entries
            .filter(move |it| it.partitions.overlaps(partitions))
            .filter_map(|it| it.divided.upgrade())
    }

    /// Returns `None` if the splits have no runs.
    fn begin(
        &mut self,
        runs: &Runs,
        (subject, splits): ((Side, Content), &Wanted),
        wanted: Span,
        run_bytes: usize,
    ) -> Option<Arc<Divided>> {
        let SplitRuns { resolved, .. } = &*splits.first()?.1;
        self.entries.retain(|it| it.divided.strong_count() > 0);
        let slots =
            || splits.iter().flat_map(|(index, it)| it.runs.iter().map(|slot| (*index, slot)));
        let inputs = Inputs::of(slots(), runs);
        let read_ahead_bytes = inputs.read_ahead_bytes;
        let (selection, origins) = inputs.select(resolved, subject);
        let division = Division::new(selection, wanted, run_bytes)?;

        let has_split = |index: &u32| splits.binary_search_by_key(index, |it| it.0).is_ok();
        let answers = self.answers.iter().filter(|it| it.subject == subject);
        let served = answers.filter(|it| it.splits.iter().any(has_split)).map(|it| it.partitions);
        let entries = self.entries.iter().filter(|it| it.subject == subject);
        let divided = entries.filter(|it| has_split(&it.first_split)).map(|it| it.partitions);
        // It reads ahead only into what is untouched, so a repeated pull reads little more than it wants.
        let mut untouched = Span::new(0, u32::MAX);
        let touched = served.clone().map(|it| (it, wanted.end));
        for (touched, end_min) in touched.chain(divided.map(|it| (it, wanted.start))) {
            if touched.start <= wanted.start {
                untouched.start = untouched.start.max(touched.end.min(wanted.start));
            }
            if touched.end > wanted.start {
                untouched.end = untouched.end.min(touched.start.max(end_min));
            }
        }
        let division = division.widened(untouched, read_ahead_bytes, run_bytes);
        let partitions = division.partitions();
        let served = served.flat_map(|it| it.intersect(partitions).iter());
        let unpooled = slots().filter(|(_, slot)| slot.may_have_cells_of(partitions));
        let divided = Arc::new(Divided::new(
            splits.iter().map(|(index, it)| (*index, it.scan)).collect(),
            (division, origins),
            unpooled.map(|(index, slot)| (index, slot.clone())).collect(),
            served.filter(|&it| !wanted.contains(it)),
            (&runs.divisions.memory, slots().next()?.1.counters()),
        ));
        let (first_split, weak) = (splits[0].0, Arc::downgrade(&divided));
        let entry = Entry { subject, partitions, first_split, divided: weak, kept: None };
        self.entries.push(entry);
        Some(divided)
    }

    fn tidy(&mut self) {
        self.entries.retain(|entry| entry.divided.upgrade().is_some_and(|it| it.is_expected()));
    }
}
