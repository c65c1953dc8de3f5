//! Merges runs into the blocks that a pull asks for.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use lazyjoin_model::{JobId, Side, Span, SplitId, Tally};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::Pull;
use lazyjoin_rows::{Content, KeyFilter, Merge, MergeError, StoredBlock};

use super::SplitRuns;
use super::outgoing::Outgoing;
use crate::node::{Node, Notice};
use crate::pool::{Pending, lock};
use crate::quota::Reservation;

const DROPPED_ROWS_PER_BATCH: u64 = 100_000;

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
    filter: Option<Arc<KeyFilter>>,
    splits: Vec<(u32, Arc<SplitRuns>)>,
}

pub struct Batch {
    pub blocks: Vec<StoredBlock<Outgoing>>,
    /// The rows that the filter ruled out.
    pub dropped: Tally,
    /// What encodes the rest, unless this batch is the last.
    pub rest: Option<Encoder>,
    /// Whether it was kept small because buffers are short.
    pub is_lean: bool,
    _room: Reservation,
}

impl Encoder {
    pub fn new(node: Arc<Node>, pull: &Pull) -> Result<Encoder, Fault> {
        let open = |(side, bytes): &(Side, Bytes)| {
            KeyFilter::from_bytes(bytes).map(|it| (*side, Arc::new(it))).ok_or(Fault::Forbidden)
        };
        let mut filter = pull.filter.as_ref().map(open).transpose()?;
        let served = lock(&node.runs.served);
        let mut sections = VecDeque::new();
        for side in Side::BOTH {
            for (content, wanted) in [(Content::Rows, &pull.rows), (Content::Keys, &pull.keys)] {
                let find = |&index| {
                    let found = served.get(&(pull.job, SplitId { side, index }))?;
                    let has_content = content == Content::Keys || !found.keys_only;
                    (has_content && found.window.encloses(pull.partitions))
                        .then(|| (index, found.clone()))
                };
                let splits: Option<Vec<_>> = wanted[side].iter().map(find).collect();
                let mut splits = splits.ok_or(Fault::Missing)?;
                splits.sort_by_key(|&(index, _)| index);
                if !splits.is_empty() && !pull.partitions.is_empty() {
                    let filter = filter
                        .take_if(|it| it.0 == side && content == Content::Rows)
                        .map(|it| it.1);
                    sections.push_back(Section { side, content, filter, splits });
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
        let (budget, buffers) = (&self.node.budget, &self.node.buffers);
        let splits = self.sections.iter().flat_map(|section| &section.splits);
        let target = budget.merge_target_for(splits.map(|(_, split)| split.runs.len()).sum());
        let mut room =
            buffers.reserve(target).unwrap_or_else(|| buffers.buffer(budget.merge_target_bytes));
        let (mut blocks, mut bytes, mut dropped) = (Vec::new(), 0, Tally::default());
        // Going on while the batch is small finishes a small pull in one turn on the pool.
        // A filter may leave nothing to send for long, and silence would be taken for death.
        while bytes < room.bytes() / 8
            && dropped.rows < DROPPED_ROWS_PER_BATCH
            && let Some(section) = self.sections.front()
        {
            let merge = self.merge.get_or_insert_with(|| section.merge(self.partitions));
            let (merged, is_done) = (merge.next(room.bytes()), merge.is_done());
            dropped += merge.take_dropped();
            let merged = merged.map_err(|error| self.blame(section, error))?;
            let (side, content) = (section.side, section.content);
            if is_done {
                self.merge = None;
                self.sections.pop_front();
            }
            for block in merged {
                bytes += block.bytes.len();
                let (partition, rows, handle) =
                    (block.partition, block.rows, Outgoing::new(&self.node, block.bytes));
                blocks.push(StoredBlock { side, content, partition, rows, handle });
            }
        }
        let is_lean = (room.bytes() as u64) < self.node.budget.merge_target_bytes;
        room.resize(blocks.iter().map(|block| block.handle.memory_bytes()).sum());
        Ok(Batch {
            blocks,
            dropped,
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
        let notice =
            Notice::DamagedRuns { job: self.job, split, scan: runs.scan, fault: fault.clone() };
        self.node.notices.send(notice).ok();
        fault
    }
}

impl Section {
    fn merge(&self, partitions: Span) -> Merge {
        let runs = self.splits.iter().flat_map(|(_, split)| split.runs.iter().cloned()).collect();
        Merge::new(&self.splits[0].1.shape, self.side, runs, partitions, self.content)
            .through(self.filter.clone())
    }
}
