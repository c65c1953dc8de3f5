//! The runs of every scanned split, which are kept for as long as they are served.

mod encoder;
mod outgoing;

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};

use lazyjoin_model::{JobId, Span, SplitId};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{ReadAt, Run, Shape, StoredRun};

use crate::budget::Budget;
use crate::disk::Disk;
use crate::node::Node;
use crate::pool::lock;
use crate::quota::{Quota, Reservation};
use crate::scratch::{Stash, Stashes};
use crate::traffic::Counters;
pub use encoder::Encoder;

const SHORT_RUN_BYTES: usize = 256 << 10;

pub struct Runs {
    stashes: Stashes,
    /// Their own share, and the most that they may take with what they borrow.
    indexes: Quota,
    indexes_max: Quota,
    served: Mutex<HashMap<(JobId, SplitId), Arc<SplitRuns>>>,
}

/// What one scan left.
pub struct SplitRuns {
    pub scan: u64,
    pub shape: Shape,
    pub window: Span,
    pub keys_only: bool,
    pub runs: Vec<StoredRun>,
}

struct RunBytes {
    stash: Stash,
    _index: [Reservation; 2],
}

impl Runs {
    pub fn new(budget: &Budget, disk: Arc<Disk>) -> Runs {
        let stashes = Stashes::new("runs", budget.runs, disk);
        let [indexes, indexes_max] = [budget.index_bytes, budget.index_bytes_max()].map(Quota::new);
        Runs { stashes, indexes, indexes_max, served: Mutex::default() }
    }

    /// Blocks if the bytes must go to scratch.
    pub fn keep(&self, run: Run, bytes: Vec<u8>, counters: &Counters) -> Result<StoredRun, Fault> {
        let index_bytes = run.memory_bytes() as u64;
        let counted = match bytes.len() {
            // A narrower window would not make such runs fewer.
            ..SHORT_RUN_BYTES => self.indexes_max.charge(index_bytes),
            _ => self.indexes_max.reserve(index_bytes).ok_or(Fault::ScratchFull)?,
        };
        let share = self
            .indexes
            .reserve(index_bytes)
            .unwrap_or_else(|| self.stashes.memory.charge(index_bytes));
        let stash =
            self.stashes.hold(bytes).or_else(|bytes| self.stashes.spill(&bytes, counters))?;
        Ok(StoredRun {
            run: Arc::new(run),
            bytes: Arc::new(RunBytes { stash, _index: [counted, share] }),
        })
    }

    /// Keeps bytes that are needed only for a while. If scratch is full they stay in memory, since
    /// fewer partitions would not make them smaller.
    pub fn shelve(&self, bytes: Vec<u8>, counters: &Counters) -> Box<dyn ReadAt> {
        match self.stashes.spill(&bytes, counters) {
            Ok(stash) => Box::new(stash),
            Err(_) => Box::new(bytes),
        }
    }

    /// For bytes that are too many to fall back on memory.
    pub fn spill(&self, bytes: &[u8]) -> Result<Box<dyn ReadAt>, Fault> {
        Ok(Box::new(self.stashes.spill(bytes, &Counters::default())?))
    }

    /// Serves a split's runs for as long as the result is kept.
    pub fn serve(node: Arc<Node>, job: JobId, split: SplitId, runs: SplitRuns) -> Served {
        let scan = runs.scan;
        let earlier = lock(&node.runs.served).insert((job, split), Arc::new(runs));
        assert!(earlier.is_none(), "{split} of job {job} is served twice");
        Served { node, key: (job, split), scan }
    }
}

pub struct Served {
    node: Arc<Node>,
    key: (JobId, SplitId),
    pub scan: u64,
}

impl Drop for Served {
    fn drop(&mut self) {
        lock(&self.node.runs.served).remove(&self.key);
    }
}

impl ReadAt for RunBytes {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.stash.read_exact_at(buffer, offset)
    }
}
