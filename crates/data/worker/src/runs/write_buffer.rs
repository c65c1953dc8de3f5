//! Holds the runs of all scans in memory, and spills them together as one large run when it is full.
//!
//! A scan's own runs are only as large as its workspace allows. Combining them makes the runs on
//! scratch as large as the whole buffer, however many threads scan and however small the splits are.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, Weak};

use lazyjoin_model::{GIB, Span};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{Bands, ReadAt, Run, combine_runs};

use super::spilled::SpilledRun;
use super::{RunGroup, Runs};
use crate::pool::lock;
use crate::quota::{Quota, Reservation};
use crate::traffic::Counters;

/// Keeps a run's offsets within 32 bits.
const SPILL_BYTES_MAX: u64 = 2 * GIB;
/// What a run takes besides its rows while it is in memory, here and in the pulls that read it. Counting
/// that has the runs of many tiny files combined too.
const RUN_OVERHEAD_BYTES: u64 = 2048;

pub struct WriteBuffer {
    /// Only counts. The limit moves as the indexes grow, so [`Runs`] supplies it.
    memory: Quota,
    /// The slots whose runs are in memory, and some whose runs have since been spilled or dropped.
    slots: Mutex<Vec<Weak<RunSlot>>>,
    /// Held during a spill.
    spilling: Mutex<()>,
}

/// One run of one scan. It has the same rows before and after it is spilled.
pub struct RunSlot(Mutex<RunPlace>);

#[derive(Clone)]
pub enum RunPlace {
    Memory(Arc<HeldRun>),
    /// The rows are those of one source of a combined run.
    Scratch {
        spilled: Arc<SpilledRun>,
        source: usize,
    },
}

pub struct HeldRun {
    pub run: Arc<Run>,
    pub bytes: Vec<u8>,
    group: RunGroup,
    _memory: [Reservation; 2],
}

/// A run that may be spilled, and the slot that must then point to its new place.
struct Candidate {
    slot: Arc<RunSlot>,
    held: Arc<HeldRun>,
}

impl Default for WriteBuffer {
    fn default() -> WriteBuffer {
        let (slots, spilling) = Default::default();
        WriteBuffer { memory: Quota::new(u64::MAX), slots, spilling }
    }
}

impl WriteBuffer {
    pub fn held_bytes(&self) -> u64 {
        self.memory.used_bytes()
    }

    /// Takes the run even if the buffer is full. [`WriteBuffer::spill_if_full`] must follow, and
    /// until that returns, the bytes count towards the workspace of their scan.
    pub fn hold(
        &self,
        group: RunGroup,
        run: Run,
        mut bytes: Vec<u8>,
        indexes: &Quota,
    ) -> Arc<RunSlot> {
        bytes.shrink_to_fit();
        let _memory = [
            self.memory.charge(run.bytes() + RUN_OVERHEAD_BYTES),
            indexes.charge(run.memory_bytes() as u64),
        ];
        let held = Arc::new(HeldRun { run: Arc::new(run), bytes, group, _memory });
        let slot = RunSlot::new(RunPlace::Memory(held));
        let mut slots = lock(&self.slots);
        if slots.len() == slots.capacity() {
            slots.retain(|slot| slot.strong_count() > 0);
        }
        slots.push(Arc::downgrade(&slot));
        slot
    }

    /// One scan starts to spill when the buffer is nearly full, so that the others can go on in the
    /// rest of it. They wait, and a failure to spill matters, only once that is full too.
    pub fn spill_if_full(&self, runs: &Runs) -> Result<(), Fault> {
        let bytes_max = runs.write_buffer_bytes_max();
        let (is_full, is_nearly_full) =
            (|| self.held_bytes() > bytes_max, || self.held_bytes() > bytes_max / 8 * 7);
        let turn =
            if is_full() { Some(lock(&self.spilling)) } else { self.spilling.try_lock().ok() };
        if turn.is_none() || !is_nearly_full() {
            return Ok(());
        }
        self.spill(runs).or_else(|fault| if is_full() { Err(fault) } else { Ok(()) })
    }

    /// Spills although the buffer is not full. If that fails, the runs are served from memory instead.
    pub fn try_to_empty(&self, runs: &Runs) {
        let _turn = lock(&self.spilling);
        self.spill(runs).ok();
    }

    #[cfg(test)]
    pub fn spill_all(&self, runs: &Runs) {
        self.candidates_by_group().into_iter().for_each(|it| spill_as_one_run(it, runs).unwrap());
    }

    /// Spills one group after another, the largest first. The last few runs stay, since a small
    /// spilled run costs as many reads as a large one.
    fn spill(&self, runs: &Runs) -> Result<(), Fault> {
        let mut groups = self.candidates_by_group();
        groups.sort_by_key(|group| memory_of(group));
        let mut left_bytes: u64 = groups.iter().map(|group| memory_of(group)).sum();
        while left_bytes > runs.write_buffer_bytes_max() / 8
            && let Some(mut group) = groups.pop()
        {
            // Cells grow a little when they name their sources.
            let with_margin = |bytes: u64| bytes + bytes / 16;
            runs.free_scratch_for(with_margin(bytes_of(&group)));
            let (bytes_max, mut bytes) = (runs.scratch.free_bytes().min(SPILL_BYTES_MAX), 0);
            let fitting = group.iter().take_while(|candidate| {
                bytes += candidate.held.run.bytes();
                with_margin(bytes) <= bytes_max
            });
            let later = group.split_off(fitting.count().max(1));
            left_bytes -= memory_of(&group);
            spill_as_one_run(group, runs)?;
            groups.extend(Some(later).filter(|later| !later.is_empty()));
        }
        Ok(())
    }

    fn candidates_by_group(&self) -> Vec<Vec<Candidate>> {
        let mut groups = BTreeMap::<_, Vec<Candidate>>::new();
        lock(&self.slots).retain(|slot| {
            let Some(slot) = slot.upgrade() else { return false };
            let RunPlace::Memory(held) = slot.place() else { return false };
            let RunGroup { job, side, of_files, .. } = held.group;
            // A cancelled scan may still hold runs of an earlier pass.
            let group = groups.entry((job, side, of_files, held.run.bands())).or_default();
            group.push(Candidate { slot, held });
            true
        });
        groups.into_values().collect()
    }
}

fn spill_as_one_run(candidates: Vec<Candidate>, runs: &Runs) -> Result<(), Fault> {
    let group @ RunGroup { counters, .. } = &candidates[0].held.group;
    let parts = Vec::from_iter(candidates.iter().map(|it| (&*it.held.run, &it.held.bytes[..])));
    let combine = |out: &mut dyn io::Write| combine_runs(&parts, |_| true, rand::random(), out);
    let (extent, run) = runs.scratch.write_with(bytes_of(&candidates), counters, combine)?;
    let spilled = SpilledRun::new(runs, run, extent.into(), group);
    for (source, candidate) in candidates.iter().enumerate() {
        *lock(&candidate.slot.0) = RunPlace::Scratch { spilled: spilled.clone(), source };
    }
    Ok(())
}

fn bytes_of(candidates: &[Candidate]) -> u64 {
    candidates.iter().map(|candidate| candidate.held.run.bytes()).sum()
}

fn memory_of(candidates: &[Candidate]) -> u64 {
    bytes_of(candidates) + candidates.len() as u64 * RUN_OVERHEAD_BYTES
}

impl RunSlot {
    pub fn new(place: RunPlace) -> Arc<RunSlot> {
        Arc::new(RunSlot(Mutex::new(place)))
    }

    /// The result stays readable even if the run is spilled meanwhile, and keeps its memory in use.
    pub fn place(&self) -> RunPlace {
        lock(&self.0).clone()
    }

    pub fn bands(&self) -> Bands {
        lock(&self.0).run().bands()
    }

    pub fn may_have_cells_of(&self, partitions: Span) -> bool {
        lock(&self.0).run().may_have_cells_of(partitions)
    }

    /// Those of its job.
    pub fn counters(&self) -> Counters {
        match &*lock(&self.0) {
            RunPlace::Memory(held) => held.group.counters.clone(),
            RunPlace::Scratch { spilled, .. } => spilled.counters.clone(),
        }
    }
}

impl RunPlace {
    fn run(&self) -> &Run {
        match self {
            RunPlace::Memory(held) => &held.run,
            RunPlace::Scratch { spilled, .. } => &spilled.run,
        }
    }
}

impl ReadAt for HeldRun {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.bytes.read_exact_at(buffer, offset)
    }

    fn in_memory(&self) -> Option<&[u8]> {
        Some(&self.bytes)
    }
}
