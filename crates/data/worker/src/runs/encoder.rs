//! Makes the blocks that a pull asks for, by merging runs on the merge pool, one batch at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use lazyjoin_model::{JobId, RowChecksum, Side, SplitId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::Pull;
use lazyjoin_rows::{Block, Content, KeyFilter, StoredBlock};

use super::outgoing::Outgoing;
use super::section::{Damage, Section};
use crate::bugs::contained;
use crate::node::{Node, Notice};
use crate::pool::{Pending, lock};
use crate::quota::Reservation;

/// A division or a filter may leave nothing to send for a long time. The receiver would take the silence
/// for a dead sender, and other pulls want the thread. So a batch also ends after this many steps have
/// made no block, or this many rows have been filtered out.
const EMPTY_STEPS_PER_BATCH: u32 = 8;
const DROPPED_ROWS_PER_BATCH: u64 = 100_000;

/// The answer to one pull. It keeps the scans that it began with, so blocks from two scans of a
/// split are never mixed.
pub struct Encoder {
    node: Arc<Node>,
    job: JobId,
    filter: Option<Arc<KeyFilter>>,
    sections: VecDeque<Section>,
}

pub struct Batch {
    pub blocks: Vec<StoredBlock<Outgoing>>,
    /// The rows that the filter ruled out, if any, and the filter's digest after it had done so.
    pub dropped: Option<(RowChecksum, u64)>,
    /// Encodes the rest, unless this batch is the last.
    pub rest: Option<Encoder>,
    /// Whether the batch was kept small because the memory for buffers is used up.
    pub is_short_of_memory: bool,
    _memory: Reservation,
}

impl Encoder {
    /// Fails with [`Fault::Missing`] unless this worker serves all that the pull asks for.
    pub fn new(node: Arc<Node>, pull: &Pull) -> Result<Encoder, Fault> {
        let open = |(side, bytes): &(Side, Bytes)| {
            KeyFilter::from_bytes(bytes).map(|it| (*side, Arc::new(it))).ok_or(Fault::Forbidden)
        };
        let filter = pull.filter.as_ref().map(open).transpose()?;
        let (served, partitions) = (lock(&node.runs.served), pull.partitions);
        let mut sections = VecDeque::new();
        for side in Side::BOTH {
            for (content, wanted) in [(Content::Rows, &pull.rows), (Content::Keys, &pull.keys)] {
                let find = |&index| {
                    let found = served.get(pull.job, SplitId { side, index })?;
                    let has_content = content == Content::Keys || !found.keys_only;
                    (has_content && found.pass.encloses(partitions)).then_some((index, found))
                };
                let splits: Option<Vec<_>> = wanted[side].iter().map(find).collect();
                let splits = splits.ok_or(Fault::Missing)?;
                if !splits.is_empty() && !partitions.is_empty() {
                    let filter =
                        filter.clone().filter(|it| it.0 == side && content == Content::Rows);
                    let form = (pull.level, filter.map(|(_, filter)| filter));
                    let shelf = node.runs.divisions.shelf(pull.job);
                    sections.push_back(Section::new(
                        shelf,
                        (side, content),
                        splits,
                        partitions,
                        form,
                    ));
                }
            }
        }
        drop(served);
        Ok(Encoder { node, job: pull.job, filter: filter.map(|(_, filter)| filter), sections })
    }

    /// Starts at once, so a caller can send one batch while the next is made.
    pub fn encode(self) -> Pending<Result<Batch, Fault>> {
        self.node.merges.clone().run(|| contained(|| self.batch()))
    }

    fn batch(mut self) -> Result<Batch, Fault> {
        let Node { budget, buffers, runs, .. } = &*self.node;
        let target = budget.merge_target_for(self.sections.iter().map(Section::run_count).sum());
        let mut memory =
            buffers.reserve(target).unwrap_or_else(|| buffers.buffer(budget.merge_target_bytes));
        let (mut blocks, mut bytes, mut dropped) = (Vec::new(), 0, RowChecksum::default());
        let mut empty_steps = 0;
        // Going on while the batch is small finishes a small pull in one turn on the pool.
        while bytes < memory.bytes() / 8
            && empty_steps < EMPTY_STEPS_PER_BATCH
            && dropped.rows < DROPPED_ROWS_PER_BATCH
            && let Some(mut section) = self.sections.pop_front()
        {
            let merged = section.next(runs, memory.bytes(), &mut dropped);
            let merged = merged.map_err(|damage| self.report_damage(&section, damage))?;
            empty_steps += u32::from(merged.is_empty());
            let (side, content) = (section.side, section.content);
            for Block { partition, rows, bytes: encoded } in merged {
                bytes += encoded.len();
                let handle = Outgoing::new(&self.node, encoded);
                blocks.push(StoredBlock { side, content, partition, rows, handle });
            }
            if !section.is_done() {
                self.sections.push_front(section);
            }
        }
        let is_short_of_memory = (memory.bytes() as u64) < budget.merge_target_bytes;
        memory.resize(blocks.iter().map(|block| block.handle.memory_bytes()).sum());
        let filter = self.filter.as_ref().filter(|_| dropped.rows > 0);
        let dropped = filter.map(|filter| (dropped, filter.digest()));
        let rest = (!self.sections.is_empty()).then_some(self);
        Ok(Batch { blocks, dropped, rest, is_short_of_memory, _memory: memory })
    }

    /// The dispatcher then drops those splits' runs, and the leader has them scanned again.
    fn report_damage(&self, section: &Section, Damage { error, scans }: Damage) -> Fault {
        let fault = Fault::Disk(error.to_string());
        for (index, scan) in scans {
            let split = SplitId { side: section.side, index };
            let (job, fault) = (self.job, fault.clone());
            self.node.notices.send(Notice::DamagedRuns { job, split, scan, fault }).ok();
        }
        fault
    }
}
