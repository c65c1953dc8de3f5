//! The sender's side of the shuffle: it keeps the runs of every scanned split, and serves any
//! partitions of any of those splits for as long as the job lasts.
//!
//! ```text
//!            small runs              one large run,               the next bands,
//!   scan --> in memory  --spill-->   of many splits  --divide-->  by partition   --merge--> blocks
//!                |                   on scratch           ^                         ^
//!                +----------------------------------------+-------------------------+
//! ```
//!
//! A task wants a thin slice of every run. So the number of disk reads is the number of runs times
//! the number of times that each is visited. [`write_buffer`] keeps the first small. The second is
//! at most a few thousand, since a run that would have more partitions than that has *bands* of them,
//! which [`divisions`] sort out when their turn comes. The two share one allotment of memory: the write
//! buffer has most of it while scans are under way, and the divisions get it afterwards.

mod divided;
mod divisions;
mod encoder;
mod inputs;
mod outgoing;
mod section;
mod served;
mod spilled;
#[cfg(test)]
mod tests;
mod write_buffer;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use lazyjoin_budget::Budget;
use lazyjoin_model::{JobId, KIB, Side, Span};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{ResolvedJoin, Run};
use smallvec::SmallVec;

use crate::disk::Disk;
use crate::quota::Quota;
use crate::scratch::{Extent, Scratch};
use crate::traffic::Counters;
use divisions::Divisions;
pub use encoder::Encoder;
pub use served::Served;
pub use write_buffer::RunSlot;
use write_buffer::WriteBuffer;

/// A run below this size is short because its split is, and a narrower pass would not shrink its index.
const SHORT_RUN_BYTES: u64 = 256 * KIB;
/// With fewer spilled runs, bands are so small that a quarter of the memory holds many.
const SPILLS_OF_LARGE_SCAN: u64 = 4;
/// Every column of every scan may make such a spill at once.
const ROOM_OVER_OPTIONAL_SPILL: u64 = 64;

pub struct Runs {
    /// For indexes, the write buffer and the divisions together.
    memory_bytes: u64,
    /// Indexes cannot be spilled, so the other two get what these leave.
    indexes: Quota,
    /// Nor can the columns of open joins, and the records of their splits.
    pub open_joins: Quota,
    write_buffer: WriteBuffer,
    divisions: Divisions,
    scratch: Scratch,
    /// Has one more owner for each [`RunSink`], and so counts the scans that are queued or running.
    scans: Arc<()>,
    /// The same for each spilled run.
    spilled: Arc<()>,
    /// Whether the scans have ended once since runs were first spilled. A scan after that is a rescan,
    /// or a small part of what is being served, and must not starve the divisions of all the other runs.
    is_serving: AtomicBool,
    /// The part of their workspaces that running scans have lent to the write buffer.
    lent: Quota,
    served: Mutex<served::Splits>,
}

/// What one scan of a split left.
pub struct SplitRuns {
    /// Tells this scan from a later one of the same split.
    pub scan: u64,
    pub resolved: ResolvedJoin,
    /// The partitions whose rows were kept.
    pub pass: Span,
    pub keys_only: bool,
    pub runs: SmallVec<[Arc<RunSlot>; 1]>,
}

/// Takes the runs of one scan. Its calls block when runs must be spilled.
pub struct RunSink {
    runs: Arc<Runs>,
    group: RunGroup,
    kept: Vec<Arc<RunSlot>>,
    _scan: Arc<()>,
}

/// Runs are spilled together only with others of their group, since a merge reads only one group.
#[derive(Clone)]
pub struct RunGroup {
    /// Its split's group, if the join is cut. No pull wants rows of two.
    pub of_files: Option<u32>,
    pub job: JobId,
    pub side: Side,
    pub counters: Counters,
}

impl Runs {
    pub fn new(budget: &Budget, disk: Arc<Disk>) -> Runs {
        Runs {
            memory_bytes: budget.runs.memory_bytes,
            indexes: Quota::new(budget.index_bytes_max()),
            open_joins: Quota::new(u64::MAX),
            write_buffer: WriteBuffer::default(),
            divisions: Divisions::default(),
            scratch: Scratch::new("runs", budget.runs.scratch_bytes, disk),
            scans: Arc::default(),
            spilled: Arc::default(),
            is_serving: AtomicBool::new(false),
            lent: Quota::new(u64::MAX),
            served: Mutex::default(),
        }
    }

    /// To be called when the scan is queued, so that memory is set aside between one scan and the next.
    pub fn begin_scan(self: &Arc<Self>, group: RunGroup) -> RunSink {
        if self.spilled_runs() == 0 {
            self.is_serving.store(false, Ordering::Relaxed);
        }
        RunSink { runs: self.clone(), group, kept: Vec::new(), _scan: self.scans.clone() }
    }

    /// Runs `scan`, while the write buffer may use `bytes` more. Blocks to spill if it has used them.
    pub fn with_lent_memory<T>(
        &self,
        bytes: u64,
        scan: impl FnOnce() -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let lent = self.lent.charge(bytes);
        let outcome = scan();
        drop(lent);
        let spilled = self.write_buffer.spill_if_full(self);
        outcome.and_then(|scanned| spilled.map(|()| scanned))
    }

    /// Lends the runs' scratch to other bytes that a scan or a merge must put aside. Blocks.
    pub fn spill(&self, bytes: &[u8], counters: &Counters) -> Result<Extent, Fault> {
        self.free_scratch_for(bytes.len() as u64);
        self.scratch.write(&[bytes], counters)
    }

    /// Whether scratch has room for so many bytes that need not be there, and that the next spill of runs cannot miss.
    pub fn has_room_to_spare(&self, bytes: u64) -> bool {
        self.scratch.free_bytes() >= self.memory_bytes + ROOM_OVER_OPTIONAL_SPILL * bytes
    }

    /// Lends it to received blocks, with room for `bytes` if that can be made. Blocks.
    pub fn lend_scratch(&self, bytes: u64) -> &Scratch {
        self.free_scratch_for(bytes);
        &self.scratch
    }

    pub fn scratch_quota(&self) -> &Quota {
        &self.scratch.quota
    }

    /// As [`Scratch::untouched_bytes`].
    pub fn untouched_scratch_bytes(&self) -> u64 {
        self.scratch.untouched_bytes()
    }

    /// What divisions have on scratch is only a second copy, so it gives way to anything else.
    fn free_scratch_for(&self, bytes: u64) {
        self.divisions.free_scratch(|| self.scratch.free_bytes() >= bytes);
    }

    /// Those that are queued or running.
    pub fn scans(&self) -> usize {
        Arc::strong_count(&self.scans) - 1
    }

    fn spilled_runs(&self) -> u64 {
        Arc::strong_count(&self.spilled) as u64 - 1
    }

    /// What the indexes and the open joins leave. If they outgrow their share, they use the slack beyond `--memory`.
    fn memory_for_rows(&self) -> u64 {
        let fixed_bytes = self.indexes.used_bytes() + self.open_joins.used_bytes();
        self.memory_bytes.saturating_sub(fixed_bytes).max(self.memory_bytes / 2)
    }

    fn write_buffer_bytes_max(&self) -> u64 {
        self.write_buffer_share() + self.lent.used_bytes()
    }

    fn write_buffer_share(&self) -> u64 {
        let quarters = if self.is_serving.load(Ordering::Relaxed) { 1 } else { 3 };
        self.memory_for_rows() / 4 * quarters
    }

    fn division_bytes_max(&self) -> u64 {
        let buffered = self.write_buffer.held_bytes().min(self.write_buffer_share());
        let set_aside = if self.scans() > 0 { self.write_buffer_share() } else { buffered };
        self.memory_for_rows().saturating_sub(set_aside)
    }
}

impl RunSink {
    pub fn push(&mut self, run: Run, bytes: Vec<u8>) -> Result<(), Fault> {
        let runs = &*self.runs;
        if run.bytes() >= SHORT_RUN_BYTES && runs.indexes.free_bytes() < run.memory_bytes() as u64 {
            return Err(Fault::ScratchFull);
        }
        runs.divisions.make_room(runs);
        let is_large = run.bytes() > runs.write_buffer_bytes_max() / 2;
        self.kept.push(runs.write_buffer.hold(self.group.clone(), run, bytes, &runs.indexes));
        // Waiting would add little to such a run. It may be one huge row, and a worker that is copying
        // those needs all the memory that it can get.
        if is_large {
            runs.write_buffer.try_to_empty(runs);
        }
        runs.write_buffer.spill_if_full(runs)
    }

    /// The last scan to end empties the write buffer, if the runs have bands and most of them are on scratch
    /// already. The divisions need that memory more than those runs do.
    pub fn finish(self) -> Vec<Arc<RunSlot>> {
        let runs = &*self.runs;
        if runs.scans() == 1
            && runs.spilled_runs() >= SPILLS_OF_LARGE_SCAN
            && self.kept.first().is_none_or(|slot| slot.bands().count() > 0)
        {
            runs.write_buffer.try_to_empty(runs);
            runs.is_serving.store(true, Ordering::Relaxed);
        }
        self.kept
    }
}
