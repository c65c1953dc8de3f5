//! A slice of the small table that has arrived, and that the joins of several tasks read.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use lazyjoin_protocol::Fault;
use lazyjoin_rows::{ExecContext, Indexed, StoredBlock, index};

use super::{FilteredOut, JoinWork, join_fault};
use crate::bugs::contained;
use crate::node::Node;
use crate::pool::Lane;
use crate::spool::{Handle, SpoolWriter};
use crate::traffic::Counters;

/// So many blocks are indexed in one turn on a thread, or fewer if they come to this many bytes.
const TURN_BLOCKS_MAX: usize = 512;
const TURN_BYTES_MAX: usize = 1 << 20;

pub struct SharedSlice {
    pub filtered_out: Option<Arc<FilteredOut>>,
    counters: Counters,
    blocks: tokio::sync::Mutex<Blocks>,
}

struct Blocks {
    all: Vec<StoredBlock<Handle>>,
    may_index: bool,
}

impl SharedSlice {
    pub fn new(
        mut all: Vec<StoredBlock<Handle>>,
        filtered_out: Option<Arc<FilteredOut>>,
        counters: Counters,
    ) -> SharedSlice {
        all.sort_by_key(|block| block.partition);
        let blocks = Blocks { all, may_index: filtered_out.is_none() }.into();
        SharedSlice { filtered_out, counters, blocks }
    }

    /// Adds the slice's blocks of the task's partitions to its input. The first task that has too few
    /// rows to need most of them has the slice indexed.
    pub(super) async fn add_to(&self, work: &mut JoinWork, node: &Arc<Node>) -> Result<(), Fault> {
        let is_own = |block: &&StoredBlock<Handle>| work.partitions.contains(block.partition);
        let rows = |all: &[_]| all.iter().filter(is_own).map(|it| u64::from(it.rows)).sum::<u64>();
        let mut blocks = self.blocks.lock().await;
        if blocks.may_index && 2 * rows(&blocks.all) > rows(&work.input.blocks) {
            match self.indexed(&blocks.all, work, node).await {
                Ok(indexed) => blocks.all = indexed,
                Err(Fault::ScratchFull | Fault::DiskFull) => {}
                Err(fault) => return Err(fault),
            }
            blocks.may_index = false;
        }
        work.input.blocks.extend(blocks.all.iter().filter(is_own).cloned());
        Ok(())
    }

    async fn indexed(
        &self,
        mut blocks: &[StoredBlock<Handle>],
        work: &JoinWork,
        node: &Arc<Node>,
    ) -> Result<Vec<StoredBlock<Handle>>, Fault> {
        let spool = node.spools.open(self.counters.clone());
        let (mut writer, mut all) = (SpoolWriter::new(spool.clone()), Vec::new());
        while !blocks.is_empty() {
            let turn = blocks[..blocks.len().min(TURN_BLOCKS_MAX)].to_vec();
            let (resolved, steps) = (work.resolved.clone(), work.steps.clone());
            let memory_bytes = node.budget.workspace_bytes as usize;
            let indexing = node.compute.run_in(Lane::Urgent(work.serial), move |cancelled| {
                let context = ExecContext { memory_bytes, cancelled, steps: &steps };
                let (mut made, mut rest, mut bytes) = (Vec::new(), &turn[..], 0);
                while !rest.is_empty() && bytes < TURN_BYTES_MAX {
                    let next = contained(|| index(&resolved, rest, context).map_err(join_fault))?;
                    rest = &rest[next.blocks_taken..];
                    bytes += next.block.as_ref().map_or(0, |it| it.handle.len());
                    made.push(next);
                }
                Ok::<_, Fault>(made)
            });
            for Indexed { blocks_taken, block } in indexing.await? {
                let taken = blocks.split_off(..blocks_taken).expect("they were in the turn");
                let Some(StoredBlock { side, content, partition, rows, handle }) = block else {
                    all.extend_from_slice(taken);
                    continue;
                };
                writer.begin(StoredBlock {
                    side,
                    content,
                    partition,
                    rows,
                    handle: handle.len() as u32,
                });
                writer.append(&handle).await?;
            }
        }
        spool.mark_fetched();
        spool.is_indexed.store(true, Ordering::Relaxed);
        all.extend(writer.finish());
        Ok(all)
    }
}
