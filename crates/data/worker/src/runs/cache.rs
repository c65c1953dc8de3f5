//! The state of the read-ahead cache, and its decisions: what to read ahead, and what to evict.
//! It does no I/O, which is left to [`super::read_ahead`].
//!
//! Each cell of a run is normally served exactly once. So unlike most caches, this one drops what has
//! just been used, and keeps only what has not. A granule is in one of four states:
//!
//! ```text
//!   unread --read ahead--> in memory --all cells served--> served
//!                           |     ^                          ^
//!                     evict v     | read back                |
//!                           overflow ------------------------+
//! ```
//!
//! Every granule also stays in its run, so a wrong decision here costs reads and never rows.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use lazyjoin_model::Span;
use lazyjoin_rows::Run;

use super::slabs::{Pages, SLAB_BYTES, Slabs};
use crate::scratch::Extent;

/// What a granule takes in the cache's maps, in memory or in overflow.
const ENTRY_BYTES: u64 = 144;

#[derive(Default)]
pub struct Cache {
    runs: HashMap<u64, CachedRun>,
    /// Numbers the runs, and the moments at which granules are loaded.
    serial: u64,
    slabs: Slabs,
    /// Over all runs.
    entries: u64,
}

struct CachedRun {
    run: Arc<Run>,
    /// For each granule, how many of its cells no pull has been given yet.
    unserved_cells: Box<[u16]>,
    entries: BTreeMap<usize, Entry>,
}

/// A granule that has been read, and has cells left to serve. It is in one place or in both.
#[derive(Default)]
struct Entry {
    in_memory: Option<Pages>,
    in_overflow: Option<OverflowPosition>,
    loaded_at: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GranuleId {
    pub run: u64,
    pub granule: u32,
}

/// Granules of many runs that were evicted together, and written in the order of their partitions.
pub struct Overflow {
    pub extent: Extent,
    pub granules: Box<[OverflowGranule]>,
}

pub struct OverflowGranule {
    pub id: GranuleId,
    pub partitions: Span,
    /// Its place in the extent.
    pub bytes: Range<u32>,
}

#[derive(Clone)]
pub struct OverflowPosition {
    pub overflow: Arc<Overflow>,
    pub position: usize,
}

/// How to get a granule that is not in memory.
pub enum Miss {
    InOverflow(OverflowPosition),
    /// These granules of the run, which include the one that was asked for, are to be read and cached.
    ReadAhead(Range<usize>),
    /// These, which start with the one that was asked for, are to be read but not cached.
    ReadDirectly(Range<usize>),
}

/// A granule that is to leave memory.
pub struct Victim {
    pub id: GranuleId,
    pub partitions: Span,
    pub bytes: usize,
    /// Whether it has been in overflow before, and so need not be written.
    pub is_in_overflow: bool,
    loaded_at: u64,
}

impl Cache {
    /// Returns the run's id.
    pub fn add_run(&mut self, run: Arc<Run>, cell_counts: Vec<u16>) -> u64 {
        self.serial += 1;
        let cached =
            CachedRun { run, unserved_cells: cell_counts.into(), entries: BTreeMap::new() };
        self.runs.insert(self.serial, cached);
        self.serial
    }

    pub fn remove_run(&mut self, id: u64) {
        let entries = self.runs.remove(&id).into_iter().flat_map(|run| run.entries.into_values());
        entries.for_each(|entry| self.discard(entry));
    }

    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.slabs.used_bytes() + self.index_bytes()
    }

    /// The part of the memory that eviction to overflow does not free.
    pub fn index_bytes(&self) -> u64 {
        self.entries * ENTRY_BYTES
    }

    /// Fills `out` with the granule, and returns whether it was in memory.
    pub fn read(&self, id: GranuleId, out: &mut [u8]) -> bool {
        let entry = self.runs.get(&id.run).and_then(|run| run.entries.get(&(id.granule as usize)));
        let pages = entry.and_then(|entry| entry.in_memory.as_ref());
        pages.inspect(|pages| self.slabs.read(pages, out)).is_some()
    }

    /// The first of the `wanted` granules is not in memory. A read-ahead is about `read_ahead_bytes` long.
    pub fn plan_miss(&self, run: u64, wanted: Range<usize>, read_ahead_bytes: u64) -> Miss {
        let cached = &self.runs[&run];
        match cached.entries.get(&wanted.start).and_then(|entry| entry.in_overflow.clone()) {
            Some(at) => Miss::InOverflow(at),
            None => cached.plan_read(wanted, read_ahead_bytes),
        }
    }

    /// Keeps a granule that has been read, unless it has been served meanwhile or its run is gone.
    pub fn insert(&mut self, id: GranuleId, bytes: &[u8]) {
        let granule = id.granule as usize;
        let Some(run) = self.runs.get_mut(&id.run).filter(|it| it.unserved_cells[granule] > 0)
        else {
            return;
        };
        self.entries += u64::from(!run.entries.contains_key(&granule));
        let entry = run.entries.entry(granule).or_default();
        if entry.in_memory.is_none() {
            self.serial += 1;
            (entry.in_memory, entry.loaded_at) = (Some(self.slabs.store(bytes)), self.serial);
        }
    }

    /// A cell that is served twice is counted twice, which at worst drops its granule early.
    pub fn mark_served(&mut self, id: GranuleId, cells: u16) {
        let (Some(run), granule) = (self.runs.get_mut(&id.run), id.granule as usize) else {
            return;
        };
        run.unserved_cells[granule] = run.unserved_cells[granule].saturating_sub(cells);
        if run.unserved_cells[granule] == 0
            && let Some(entry) = run.entries.remove(&granule)
        {
            self.discard(entry);
        }
    }

    /// All that is in memory, for [`choose_victims`].
    pub fn eviction_candidates(&self) -> Vec<Victim> {
        let of_run = self.runs.iter().flat_map(|(&run, cached)| {
            let in_memory = cached.entries.iter().filter(|(_, entry)| entry.in_memory.is_some());
            in_memory.map(move |(&granule, entry)| Victim {
                id: GranuleId { run, granule: granule as u32 },
                bytes: (cached.run.offset(granule + 1) - cached.run.offset(granule)) as usize,
                partitions: cached.run.partitions_of(granule),
                is_in_overflow: entry.in_overflow.is_some(),
                loaded_at: entry.loaded_at,
            })
        });
        of_run.collect()
    }

    /// Takes a granule out of memory. With no copy in overflow, it counts as unread again.
    pub fn evict(&mut self, id: GranuleId, written_to: Option<OverflowPosition>) {
        let (Some(run), granule) = (self.runs.get_mut(&id.run), id.granule as usize) else {
            return;
        };
        let Some(entry) = run.entries.get_mut(&granule) else { return };
        entry.in_memory.take().into_iter().for_each(|pages| self.slabs.free(pages));
        entry.in_overflow = written_to.or(entry.in_overflow.take());
        if entry.in_overflow.is_none() {
            run.entries.remove(&granule);
            self.entries -= 1;
        }
    }

    /// Forgets the older half of what is only in overflow. Much of that is never served, because it is
    /// of splits that receivers now pull from another worker.
    pub fn drop_oldest_overflow(&mut self) {
        let entries = self.runs.values().flat_map(|run| run.entries.values());
        let mut ages =
            Vec::from_iter(entries.filter(|it| it.in_memory.is_none()).map(|it| it.loaded_at));
        let middle = ages.len() / 2;
        if !ages.is_empty() {
            let median = *ages.select_nth_unstable(middle).1;
            self.retain(|entry| entry.in_memory.is_some() || entry.loaded_at > median);
        }
    }

    /// Frees all the scratch that overflow takes.
    pub fn drop_overflow(&mut self) {
        let entries = self.runs.values_mut().flat_map(|run| run.entries.values_mut());
        entries.for_each(|entry| entry.in_overflow = None);
        self.retain(|entry| entry.in_memory.is_some());
    }

    /// Only for entries that are not in memory, whose pages would otherwise leak.
    fn retain(&mut self, is_kept: impl Fn(&Entry) -> bool) {
        self.runs.values_mut().for_each(|run| run.entries.retain(|_, entry| is_kept(entry)));
        self.entries = self.runs.values().map(|run| run.entries.len() as u64).sum();
    }

    /// Frees the slabs that evictions have left nearly empty, if they keep more than `bytes_max` allocated.
    pub fn compact(&mut self, bytes_max: u64) {
        if self.slabs.allocated_bytes() > bytes_max + bytes_max / 16 + SLAB_BYTES {
            for entry in self.runs.values_mut().flat_map(|run| run.entries.values_mut()) {
                entry.in_memory = entry.in_memory.take().map(|pages| self.slabs.relocate(pages));
            }
        }
    }

    fn discard(&mut self, entry: Entry) {
        self.entries -= 1;
        entry.in_memory.into_iter().for_each(|pages| self.slabs.free(pages));
    }
}

impl CachedRun {
    /// Plans the read for `wanted`, whose first granule is not cached. It takes in unread neighbours,
    /// but never served ones. So a retry, whose neighbours are all served, reads only what it wants.
    fn plan_read(&self, wanted: Range<usize>, read_ahead_bytes: u64) -> Miss {
        let is_unread = |at: &usize| self.unserved_cells[*at] > 0 && !self.entries.contains_key(at);
        let bytes = |start, end| self.run.offset(end) - self.run.offset(start);
        let next_cached = self.entries.range(wanted.clone()).next();
        let Range { mut start, mut end } = wanted.start..next_cached.map_or(wanted.end, |it| *it.0);
        if bytes(start, end) >= read_ahead_bytes || !(start..end).any(|at| is_unread(&at)) {
            return Miss::ReadDirectly(start..end);
        }
        // Pulls arrive a little out of order. A short gap behind this one would soon cost a read too.
        let gap = (0..start).rev().take_while(is_unread);
        let reach =
            gap.take_while(|&at| bytes(at, end) <= read_ahead_bytes).last().unwrap_or(start);
        if reach == 0 || !is_unread(&(reach - 1)) {
            start = reach;
        }
        while end < self.unserved_cells.len()
            && is_unread(&end)
            && bytes(start, end) < read_ahead_bytes
        {
            end += 1;
        }
        Miss::ReadAhead(start..end)
    }
}

/// Chooses about `bytes` of granules from neighbouring partitions, and sorts them by partition.
///
/// What has waited longest is wanted by a receiver that lags. Its granules from all runs are evicted
/// together, however old each is, so that one read brings them all back.
pub fn choose_victims(mut candidates: Vec<Victim>, bytes: u64) -> Vec<Victim> {
    if candidates.is_empty() {
        return candidates;
    }
    let quarter = candidates.len() / 4;
    candidates.select_nth_unstable_by_key(quarter, |it| it.loaded_at);
    let first = candidates[..=quarter].iter().map(|it| it.partitions.start).min().unwrap_or(0);
    candidates.sort_unstable_by_key(|it| it.partitions.start.wrapping_sub(first));
    let mut chosen_bytes = 0;
    candidates.retain(|it| {
        let is_chosen = chosen_bytes < bytes;
        chosen_bytes += it.bytes as u64;
        is_chosen
    });
    candidates.sort_by_key(|it| it.partitions.start);
    candidates
}
