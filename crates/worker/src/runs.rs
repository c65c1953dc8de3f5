//! The runs of every scanned split, and their encoding into the blocks that a pull asks for.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};

use lazyjoin_model::{JobId, Side, Span, SplitId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::Pull;
use lazyjoin_rows::{Content, Merge, MergeError, ReadAt, Run, Shape, StoredBlock, StoredRun};

use crate::budget::Budget;
use crate::disk::Disk;
use crate::node::{Damage, Node};
use crate::outgoing::Outgoing;
use crate::pool::{Pending, lock};
use crate::quota::{Quota, Reservation};
use crate::scratch::{Shelf, Stash};
use crate::traffic::Counters;

pub struct Runs {
    shelf: Shelf,
    indexes: Quota,
    served: Mutex<HashMap<(JobId, SplitId), Arc<SplitRuns>>>,
}

/// What one scan left.
pub struct SplitRuns {
    pub scan: u64,
    pub shape: Shape,
    pub window: Span,
    pub runs: Vec<StoredRun>,
}

struct RunBytes {
    stash: Stash,
    _index: Reservation,
}

impl Runs {
    pub fn new(budget: &Budget, disk: Arc<Disk>) -> Runs {
        let shelf = Shelf::new("runs", budget.runs, disk);
        Runs { shelf, indexes: Quota::new(budget.index_bytes), served: Mutex::default() }
    }

    /// Blocks if the bytes must go to scratch.
    pub fn stow(&self, run: Run, bytes: Vec<u8>, counters: &Counters) -> Result<StoredRun, Fault> {
        let index_bytes = run.memory_bytes() as u64;
        let _index = self
            .indexes
            .reserve(index_bytes)
            .unwrap_or_else(|| self.shelf.memory.charge(index_bytes));
        let stash = self.shelf.hold(bytes).or_else(|bytes| self.shelf.spill(&bytes, counters))?;
        Ok(StoredRun { run: Arc::new(run), bytes: Arc::new(RunBytes { stash, _index }) })
    }

    /// Keeps bytes that are needed only for a while. If scratch is full they stay in memory, since
    /// fewer partitions would not make them smaller.
    pub fn set_aside(&self, bytes: Vec<u8>, counters: &Counters) -> Box<dyn ReadAt> {
        match self.shelf.spill(&bytes, counters) {
            Ok(stash) => Box::new(stash),
            Err(_) => Box::new(bytes),
        }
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

/// The answer to one pull, made a batch at a time. It keeps the runs that it began with, so blocks
/// from two scans of a split are never mixed.
pub struct Encoder {
    node: Arc<Node>,
    job: JobId,
    partitions: Span,
    sections: VecDeque<Section>,
    /// Of the first section, once that has begun.
    merge: Option<Merge>,
}

struct Section {
    side: Side,
    content: Content,
    splits: Vec<(u32, Arc<SplitRuns>)>,
}

pub struct Batch {
    pub blocks: Vec<StoredBlock<Outgoing>>,
    /// What encodes the rest, unless this batch is the last.
    pub rest: Option<Encoder>,
    /// Whether it was kept small because buffers are short.
    pub is_lean: bool,
    _room: Reservation,
}

impl Encoder {
    pub fn new(node: Arc<Node>, pull: &Pull) -> Result<Encoder, Fault> {
        let served = lock(&node.runs.served);
        let mut sections = VecDeque::new();
        for side in Side::BOTH {
            for (content, wanted) in [(Content::Rows, &pull.rows), (Content::Keys, &pull.keys)] {
                let find = |&index| {
                    let found = served.get(&(pull.job, SplitId { side, index }))?;
                    found.window.encloses(pull.partitions).then(|| (index, found.clone()))
                };
                let splits: Option<Vec<_>> = wanted[side].iter().map(find).collect();
                let mut splits = splits.ok_or(Fault::Missing)?;
                splits.sort_by_key(|&(index, _)| index);
                if !splits.is_empty() && !pull.partitions.is_empty() {
                    sections.push_back(Section { side, content, splits });
                }
            }
        }
        drop(served);
        Ok(Encoder { node, job: pull.job, partitions: pull.partitions, sections, merge: None })
    }

    /// Starts at once, so a caller can send one batch while the next is made.
    pub fn encode(self) -> Pending<Result<Batch, Fault>> {
        self.node.merges.clone().run(|| self.batch())
    }

    fn batch(mut self) -> Result<Batch, Fault> {
        let mut room = self.node.buffers.buffer(self.node.budget.merge_target_bytes);
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        // Going on while the batch is small finishes a small pull in one turn on the pool.
        while bytes < room.bytes() / 8
            && let Some(section) = self.sections.front()
        {
            let merge = self.merge.get_or_insert_with(|| section.merge(self.partitions));
            let merged = merge.next(room.bytes()).map_err(|error| self.blame(section, error))?;
            let (side, content) = (section.side, section.content);
            if merged.is_empty() {
                self.merge = None;
                self.sections.pop_front();
            }
            for block in merged {
                bytes += block.bytes.len();
                let (partition, rows, handle) = (block.partition, block.rows, Outgoing::new(&self.node, block.bytes));
                blocks.push(StoredBlock { side, content, partition, rows, handle });
            }
        }
        let is_lean = (room.bytes() as u64) < self.node.budget.merge_target_bytes;
        room.resize(blocks.iter().map(|block| block.handle.memory_bytes()).sum());
        Ok(Batch {
            blocks,
            rest: (!self.sections.is_empty()).then_some(self),
            is_lean,
            _room: room,
        })
    }

    fn blame(&self, section: &Section, error: MergeError) -> Fault {
        let (MergeError::Read { run, .. } | MergeError::Corrupt { run }) = error;
        let fault = Fault::Disk(error.to_string());
        let mut owners = section.splits.iter().flat_map(|it| it.1.runs.iter().map(move |_| it));
        let (index, runs) = owners.nth(run).expect("a merge names one of its own runs");
        let split = SplitId { side: section.side, index: *index };
        let damage = Damage::Runs { job: self.job, split, scan: runs.scan, fault: fault.clone() };
        self.node.damage.send(damage).ok();
        fault
    }
}

impl Section {
    fn merge(&self, partitions: Span) -> Merge {
        let runs = self.splits.iter().flat_map(|(_, split)| split.runs.iter().cloned()).collect();
        Merge::new(&self.splits[0].1.shape, self.side, runs, partitions, self.content)
    }
}
