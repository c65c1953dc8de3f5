//! Makes the blocks that a pull asks for, by merging runs on the merge pool, one batch at a time.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use lazyjoin_model::{BlockLevel, JobId, RowChecksum, Side, Span, SplitId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::Pull;
use lazyjoin_rows::{
    Block, Content, KeyFilter, Merge, MergeError, RunSource, StoredBlock, StoredRun,
};

use super::outgoing::Outgoing;
use super::read_ahead::{CachedReader, SpilledRun};
use super::write_buffer::RunPlace;
use super::{Runs, SplitRuns};
use crate::bugs::contained;
use crate::node::{Node, Notice};
use crate::pool::{Pending, lock};
use crate::quota::Reservation;

/// A filter may leave nothing to send for a long time, and the receiver would take the silence for a
/// dead sender. So a batch also ends after this many rows have been filtered out.
const DROPPED_ROWS_PER_BATCH: u64 = 100_000;

/// The answer to one pull. It keeps the scans that it began with, so blocks from two scans of a
/// split are never mixed.
pub struct Encoder {
    node: Arc<Node>,
    job: JobId,
    filter: Option<Arc<KeyFilter>>,
    sections: VecDeque<Section>,
}

/// The part of a pull that one [`Merge`] can answer: either the rows or the keys of one side.
pub(super) struct Section {
    pub side: Side,
    pub content: Content,
    pub level: BlockLevel,
    pub filter: Option<Arc<KeyFilter>>,
    /// By the index of the split.
    pub splits: Vec<(u32, Arc<SplitRuns>)>,
    /// Those that have not been begun.
    pub partitions: Span,
    /// Kept between batches only in the middle of a partition. Otherwise each batch looks the runs
    /// up again, so that a slow receiver does not keep runs in memory after they were spilled.
    pub unfinished: Option<OpenMerge>,
}

pub(super) struct OpenMerge {
    merge: Merge,
    /// For each run of the merge.
    inputs: Vec<MergeInput>,
}

struct MergeInput {
    spilled: Option<Arc<SpilledRun>>,
    /// The positions in [`Section::splits`] of the splits that have rows in the run.
    splits: Vec<usize>,
}

/// A run could not be read, so the scans of these splits are lost.
#[derive(Debug)]
pub(super) struct Damage {
    error: MergeError,
    /// Positions in [`Section::splits`].
    splits: Vec<usize>,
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
                let mut splits = splits.ok_or(Fault::Missing)?;
                splits.sort_by_key(|&(index, _)| index);
                if !splits.is_empty() && !partitions.is_empty() {
                    let filter =
                        filter.clone().filter(|it| it.0 == side && content == Content::Rows);
                    let (filter, unfinished) = (filter.map(|(_, filter)| filter), None);
                    let section = Section {
                        side,
                        content,
                        level: pull.level,
                        filter,
                        splits,
                        partitions,
                        unfinished,
                    };
                    sections.push_back(section);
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
        let splits = self.sections.iter().flat_map(|section| &section.splits);
        let target = budget.merge_target_for(splits.map(|(_, split)| split.runs.len()).sum());
        let mut memory =
            buffers.reserve(target).unwrap_or_else(|| buffers.buffer(budget.merge_target_bytes));
        let (mut blocks, mut bytes, mut dropped) = (Vec::new(), 0, RowChecksum::default());
        // Going on while the batch is small finishes a small pull in one turn on the pool.
        while bytes < memory.bytes() / 8
            && dropped.rows < DROPPED_ROWS_PER_BATCH
            && let Some(mut section) = self.sections.pop_front()
        {
            let merged = section.merge_next(runs, memory.bytes(), &mut dropped);
            let merged = merged.map_err(|damage| self.report_damage(&section, damage))?;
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
    fn report_damage(&self, section: &Section, Damage { error, splits }: Damage) -> Fault {
        let fault = Fault::Disk(error.to_string());
        for (index, runs) in splits.into_iter().map(|position| &section.splits[position]) {
            let split = SplitId { side: section.side, index: *index };
            let (job, scan, fault) = (self.job, runs.scan, fault.clone());
            self.node.notices.send(Notice::DamagedRuns { job, split, scan, fault }).ok();
        }
        fault
    }
}

impl Section {
    pub fn is_done(&self) -> bool {
        self.partitions.is_empty()
    }

    /// Makes blocks from about `run_bytes` more of the runs. Blocks while it reads them.
    pub fn merge_next(
        &mut self,
        runs: &Arc<Runs>,
        run_bytes: usize,
        dropped: &mut RowChecksum,
    ) -> Result<Vec<Block>, Damage> {
        let mut open = self.unfinished.take().unwrap_or_else(|| self.open_merge(runs));
        let blocks = open.merge.next(run_bytes).map_err(|error| {
            let (MergeError::Read { run, .. } | MergeError::Corrupt { run }) = error;
            Damage { error, splits: open.inputs[run].splits.clone() }
        })?;
        *dropped += open.merge.take_dropped();
        for cells in open.merge.take_merged().chunk_by(|one, next| one.run == next.run) {
            open.inputs[cells[0].run].spilled.iter().for_each(|run| run.mark_served(cells));
        }
        match open.merge.untouched_partitions() {
            Some(partitions) => self.partitions = partitions,
            None => self.unfinished = Some(open),
        }
        Ok(blocks)
    }

    /// Finds where each run is now. Many of them are sources of the same spilled run.
    fn open_merge(&self, runs: &Arc<Runs>) -> OpenMerge {
        let (mut places, mut inputs, mut sources) = (Vec::new(), Vec::new(), Vec::new());
        let mut positions_of_spilled = HashMap::new();
        for (split, (_, scanned)) in self.splits.iter().enumerate() {
            for place in scanned.runs.iter().map(|slot| slot.place()) {
                let (run, source, spilled) = match &place {
                    RunPlace::Memory(_) => (inputs.len(), 0, None),
                    RunPlace::Scratch { spilled, source } => {
                        let known = positions_of_spilled.entry(Arc::as_ptr(spilled));
                        (*known.or_insert(inputs.len()), *source, Some(spilled.clone()))
                    }
                };
                if run == inputs.len() {
                    places.push(place);
                    inputs.push(MergeInput { spilled, splits: Vec::new() });
                }
                if inputs[run].splits.last() != Some(&split) {
                    inputs[run].splits.push(split);
                }
                sources.push(RunSource { run, source });
            }
        }
        let (partitions, run_count) = (self.partitions, positions_of_spilled.len() as u64);
        let stored = places.into_iter().map(|place| match place {
            RunPlace::Memory(held) => StoredRun { run: held.run.clone(), bytes: held },
            RunPlace::Scratch { spilled, .. } => StoredRun {
                run: spilled.run.clone(),
                bytes: Arc::new(CachedReader {
                    runs: runs.clone(),
                    spilled,
                    partitions,
                    run_count,
                }),
            },
        });
        let resolved = &self.splits[0].1.resolved;
        let merge = Merge::new(resolved, self.side, stored.collect(), partitions, self.content);
        OpenMerge {
            merge: merge.only(sources).at_level(self.level).through(self.filter.clone()),
            inputs,
        }
    }
}
