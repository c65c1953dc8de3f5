//! One division, from its first chunk until its rows have been served.
//!
//! Every pull that needs it lends a hand with its chunks, and all go on once the last is done. It is only
//! a cache. If it fails, or is given up for want of room, its pulls divide for themselves.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use lazyjoin_model::{KIB, Span};
use lazyjoin_rows::{Division, MergeError, ReadAt, Run, StoredRun, combine_runs};

use super::Runs;
use super::inputs::{Origins, SplitSlot};
use crate::pool::lock;
use crate::quota::{Quota, Reservation};
use crate::scratch::Extent;
use crate::traffic::Counters;

/// A pull with no chunk left to take waits so long for those of others, and then gives up its thread.
const WAIT_MAX: Duration = Duration::from_millis(50);
/// Less than this is divided again sooner than it is written and read.
const SPILL_BYTES_MIN: u64 = 16 * KIB;
const SPILL_BYTES_MAX: u64 = 1 << 30;
/// What a division takes besides its lists, and each of its parts besides its run.
const OVERHEAD_BYTES: usize = 512;

/// The pooled rows that some splits have in some bands, sorted into their partitions.
pub struct Divided {
    /// The index of each split and the number of its scan, in order.
    pub scans: Box<[(u32, u64)]>,
    pub partitions: Span,
    /// The runs of those splits in which some of the partitions have cells of their own.
    pub unpooled: Vec<SplitSlot>,
    /// By the clock of [`super::divisions::Divisions`].
    pub used_at: AtomicU64,
    counters: Counters,
    /// Locked while a chunk is read. It is dropped at its end, since it keeps runs in memory.
    unread: Mutex<Option<Unread>>,
    state: Mutex<State>,
    changed: Condvar,
    memory: Reservation,
}

struct Unread {
    division: Division,
    origins: Origins,
    chunks: u64,
}

struct State {
    /// In the order of their chunks.
    parts: Vec<Arc<Part>>,
    /// For each partition.
    demand: Vec<Demand>,
    /// How many pulls are at work on a chunk.
    hands: usize,
    is_read: bool,
    has_failed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Demand {
    Expected,
    /// Its rows are still there, but need not be kept.
    Served,
    /// Some parts lack its rows.
    Gone,
}

struct Part {
    chunk: u64,
    run: Arc<Run>,
    bytes: PartBytes,
    _memory: Reservation,
}

enum PartBytes {
    Memory(Vec<u8>),
    Scratch(Extent),
}

pub enum Progress {
    /// With its runs, and the leading part of the wanted partitions that those have. That is not empty.
    Done(Vec<StoredRun>, Span),
    Unfinished,
    Unusable,
}

/// Counts a pull among the hands. Unless its chunk is stored, the division fails, as it does on a panic.
struct Hand<'a> {
    divided: &'a Divided,
    is_done: bool,
}

impl Divided {
    /// No room is spent on the partitions that have been `served` already.
    pub fn new(
        scans: Vec<(u32, u64)>,
        (division, origins): (Division, Origins),
        unpooled: Vec<SplitSlot>,
        served: impl Iterator<Item = u32>,
        (memory, counters): (&Quota, Counters),
    ) -> Divided {
        let partitions = division.partitions();
        let mut demand = vec![Demand::Expected; partitions.len() as usize];
        served.for_each(|it| demand[(it - partitions.start) as usize] = Demand::Gone);
        let bytes = size_of_val(&*scans) + size_of_val(&*unpooled) + demand.len() + OVERHEAD_BYTES;
        let state =
            State { parts: Vec::new(), demand, hands: 0, is_read: false, has_failed: false };
        Divided {
            scans: scans.into(),
            partitions,
            unpooled,
            used_at: AtomicU64::new(0),
            counters,
            unread: Some(Unread { division, origins, chunks: 0 }).into(),
            state: state.into(),
            changed: Condvar::new(),
            memory: memory.charge(bytes as u64),
        }
    }

    pub fn has_split(&self, index: u32) -> bool {
        self.scans.binary_search_by_key(&index, |it| it.0).is_ok()
    }

    /// Whether it has the rows of this partition, or will have.
    pub fn has(&self, partition: u32) -> bool {
        let state = lock(&self.state);
        !state.has_failed && !self.available(&state, Span::single(partition)).is_empty()
    }

    /// Whether some pull may yet want it.
    pub fn is_expected(&self) -> bool {
        let state = lock(&self.state);
        !state.has_failed && state.demand.contains(&Demand::Expected)
    }

    /// Divides one more chunk, if one is left. The error comes with the splits whose run was unreadable.
    pub fn advance(
        &self,
        runs: &Runs,
        wanted: Span,
        run_bytes: usize,
    ) -> Result<Progress, (MergeError, Vec<u32>)> {
        if let Some(hand) = Hand::lend(self)
            && self.divide_chunk(hand, runs, run_bytes)?
        {
            return Ok(Progress::Unfinished);
        }
        let is_busy = |state: &mut State| state.hands > 0 && !state.has_failed;
        let waited = self.changed.wait_timeout_while(lock(&self.state), WAIT_MAX, is_busy);
        let (state, _) = waited.expect("nothing panics while it holds the state");
        let available = self.available(&state, wanted);
        let stored = |part: &Arc<Part>| StoredRun { run: part.run.clone(), bytes: part.clone() };
        Ok(match (state.has_failed || available.is_empty(), state.hands) {
            (true, _) => Progress::Unusable,
            (false, 0) => Progress::Done(state.parts.iter().map(stored).collect(), available),
            (false, _) => Progress::Unfinished,
        })
    }

    /// Returns whether there was one.
    fn divide_chunk(
        &self,
        mut hand: Hand,
        runs: &Runs,
        run_bytes: usize,
    ) -> Result<bool, (MergeError, Vec<u32>)> {
        // If it is poisoned, the hand that panicked has failed the division.
        let Ok(mut guard) = self.unread.lock() else { return Ok(false) };
        let Some(mut unread) = guard.take() else {
            hand.is_done = true;
            return Ok(false);
        };
        let chunk = unread.division.next(run_bytes).map_err(|it| unread.origins.blame(it))?;
        let Some(chunk) = chunk else {
            (lock(&self.state).is_read, hand.is_done) = (true, true);
            return Ok(false);
        };
        let number = unread.chunks;
        *guard = Some(Unread { chunks: number + 1, ..unread });
        drop(guard);

        for (run, bytes) in chunk.divide(rand::random()) {
            let mut part = Part::new(number, run, PartBytes::Memory(bytes), runs);
            let demand = lock(&self.state).demand.clone();
            if demand.contains(&Demand::Gone) {
                part = self.trimmed(&part, &demand, runs);
            }
            let mut state = lock(&self.state);
            let at = state.parts.partition_point(|it| it.chunk <= number);
            if !state.has_failed {
                state.parts.insert(at, part);
            }
        }
        hand.is_done = true;
        Ok(true)
    }

    pub fn mark_served(&self, partitions: Span) {
        let mut state = lock(&self.state);
        for partition in partitions.intersect(self.partitions).iter() {
            let demand = &mut state.demand[(partition - self.partitions.start) as usize];
            if *demand == Demand::Expected {
                *demand = Demand::Served;
            }
        }
    }

    /// Frees its memory and its scratch.
    pub fn fail(&self) {
        let mut state = lock(&self.state);
        (state.has_failed, state.parts) = (true, Vec::new());
        self.changed.notify_all();
    }

    /// The memory that spilling would not free.
    pub fn index_bytes(&self) -> u64 {
        let state = lock(&self.state);
        let parts = state.parts.iter().map(|it| it.run.memory_bytes() + OVERHEAD_BYTES);
        (self.memory.bytes() + parts.sum::<usize>()) as u64
    }

    pub fn is_on_scratch(&self) -> bool {
        lock(&self.state).parts.iter().any(|it| it.in_memory().is_none())
    }

    /// Frees the rows that have been served, if they are at least a third of those in memory. Only one
    /// thread at a time may call this or [`Divided::spill`].
    pub fn trim(&self, runs: &Runs) {
        let state = lock(&self.state);
        let count = |demand| state.demand.iter().filter(|&&it| it == demand).count();
        if 2 * count(Demand::Served) < count(Demand::Expected) {
            return;
        }
        drop(state);
        let (parts, demand) = self.give_up_served();
        for part in parts {
            self.replace(std::slice::from_ref(&part), self.trimmed(&part, &demand, runs));
        }
    }

    /// Moves the rows that are still expected to scratch, as one run. If it cannot, the division fails. Blocks.
    pub fn spill(&self, runs: &Runs) {
        let (mut parts, demand) = self.give_up_served();
        let mut bytes = 0;
        parts.retain(|part| {
            bytes += part.run.bytes();
            bytes <= SPILL_BYTES_MAX
        });
        let Some(first) = parts.first() else { return };
        let expected = demand.iter().filter(|&&it| it == Demand::Expected).count() as u64;
        let bytes = parts.iter().map(|it| it.run.bytes()).sum::<u64>();
        if bytes < SPILL_BYTES_MIN && lock(&self.state).is_read {
            return self.fail();
        }
        let combine = |out: &mut dyn io::Write| self.combine(&parts, &demand, out);
        match runs.scratch.write_with(
            bytes * expected / demand.len() as u64,
            &self.counters,
            combine,
        ) {
            Ok((extent, run)) => {
                self.replace(&parts, Part::new(first.chunk, run, PartBytes::Scratch(extent), runs))
            }
            Err(_) => self.fail(),
        }
    }

    /// Returns the parts that are in memory, and what must be kept of them.
    fn give_up_served(&self) -> (Vec<Arc<Part>>, Vec<Demand>) {
        let mut state = lock(&self.state);
        let served = state.demand.iter_mut().filter(|it| **it == Demand::Served);
        served.for_each(|it| *it = Demand::Gone);
        let parts = state.parts.iter().filter(|it| it.in_memory().is_some());
        (parts.cloned().collect(), state.demand.clone())
    }

    fn trimmed(&self, part: &Arc<Part>, demand: &[Demand], runs: &Runs) -> Arc<Part> {
        let mut bytes = Vec::with_capacity(part.run.bytes() as usize);
        let run = self.combine(std::slice::from_ref(part), demand, &mut bytes);
        let run = run.expect("memory takes any write");
        Part::new(part.chunk, run, PartBytes::Memory(bytes), runs)
    }

    fn combine(
        &self,
        parts: &[Arc<Part>],
        demand: &[Demand],
        out: &mut dyn io::Write,
    ) -> io::Result<Run> {
        let held = parts.iter().map(|it| (&*it.run, it.in_memory().expect("it is not spilled")));
        let is_kept = |it: u32| demand[(it - self.partitions.start) as usize] != Demand::Gone;
        combine_runs(&Vec::from_iter(held), is_kept, rand::random(), out)
    }

    fn replace(&self, old: &[Arc<Part>], new: Arc<Part>) {
        let mut state = lock(&self.state);
        let is_old = |part: &Arc<Part>| old.iter().any(|it| Arc::ptr_eq(it, part));
        if let Some(at) = state.parts.iter().position(is_old) {
            state.parts.retain(|part| !is_old(part));
            state.parts.insert(at, new);
        }
    }

    /// The leading part of `wanted` whose rows it has.
    fn available(&self, state: &State, wanted: Span) -> Span {
        let has = |it: &u32| {
            self.partitions.contains(*it)
                && state.demand[(it - self.partitions.start) as usize] != Demand::Gone
        };
        Span::new(wanted.start, wanted.start + wanted.iter().take_while(has).count() as u32)
    }

    pub fn last_use(&self) -> u64 {
        self.used_at.load(Ordering::Relaxed)
    }
}

impl<'a> Hand<'a> {
    /// Returns `None` if there is nothing left to do.
    fn lend(divided: &'a Divided) -> Option<Hand<'a>> {
        let mut state = lock(&divided.state);
        (!state.is_read && !state.has_failed).then(|| {
            state.hands += 1;
            Hand { divided, is_done: false }
        })
    }
}

impl Drop for Hand<'_> {
    fn drop(&mut self) {
        if !self.is_done {
            self.divided.fail();
        }
        lock(&self.divided.state).hands -= 1;
        self.divided.changed.notify_all();
    }
}

impl Part {
    fn new(chunk: u64, run: Run, mut bytes: PartBytes, runs: &Runs) -> Arc<Part> {
        let mut memory_bytes = run.memory_bytes() + OVERHEAD_BYTES;
        if let PartBytes::Memory(bytes) = &mut bytes {
            bytes.shrink_to_fit();
            memory_bytes += bytes.len();
        }
        let _memory = runs.divisions.memory.charge(memory_bytes as u64);
        Arc::new(Part { chunk, run: Arc::new(run), bytes, _memory })
    }
}

impl ReadAt for Part {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match &self.bytes {
            PartBytes::Memory(bytes) => bytes.read_exact_at(buffer, offset),
            PartBytes::Scratch(extent) => extent.read_exact_at(buffer, offset),
        }
    }

    fn in_memory(&self) -> Option<&[u8]> {
        match &self.bytes {
            PartBytes::Memory(bytes) => Some(bytes),
            PartBytes::Scratch(_) => None,
        }
    }
}
