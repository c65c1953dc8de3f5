//! Joins a fetched claim into a segment, and stores or uploads that.

use std::io::BufWriter;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use lazyjoin_model::{SegmentId, Sides, Tally, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::Written;
use lazyjoin_rows::{Allowance, BlockHandle, Intake, JoinError, Joined, Shape};

use super::Steps;
use crate::disk::write_fault;
use crate::node::Node;
use crate::objects::upload;
use crate::pool::Lane;
use crate::reading::cancellation;
use crate::spool::Handle;
use crate::store::Draft;

const WRITE_BUFFER_BYTES: usize = 256 << 10;

pub struct JoinWork {
    pub segment: SegmentId,
    /// Joins start in this order.
    pub serial: u64,
    pub shape: Shape,
    pub intake: Intake<Handle>,
    /// Rows that a filter kept at their senders. They count as taken in.
    pub ruled_out: Sides<Tally>,
    pub steps: Steps,
    /// The table in S3 to which the segment goes, in place of the store.
    pub destination: Option<Url>,
}

impl JoinWork {
    /// The workspace is free for the next join while this one's segment is synced or uploaded.
    pub async fn run(mut self, node: Arc<Node>) -> Result<Written, Fault> {
        let (segment, blocks, shared) = (self.segment, self.intake.blocks.len(), node.clone());
        let block_bytes: u64 = self.intake.blocks.iter().map(|block| block.handle.bytes()).sum();
        let (ruled_out, queued) = (self.ruled_out, Instant::now());
        let (destination, steps) = (self.destination.take(), self.steps.clone());
        let joining = node.compute.run_in(Lane::Urgent(self.serial), move |cancelled| {
            (queued.elapsed(), self.write(&shared, cancelled))
        });
        let (waited, written) = joining.await;
        let (draft, Joined { facts, sums, intake }) = written?;
        let (took, syncing) = (queued.elapsed() - waited, Instant::now());
        node.disk.chores.run(move || draft.commit(segment, &facts)).await?;
        match destination {
            Some(table) => upload(&node, &table, segment, facts, &steps).await?,
            None => drop(node.sums.insert(sums)),
        }
        let (rows, bytes, sync) = (facts.rows, facts.bytes, syncing.elapsed());
        tracing::debug!(%segment, blocks, block_bytes, rows, bytes, ?waited, ?took, ?sync, "join");
        Ok(Written { facts, intake: Sides::from_fn(|side| intake[side] + ruled_out[side]) })
    }

    fn write(self, node: &Node, cancelled: &AtomicBool) -> Result<(Draft, Joined), Fault> {
        self.steps.store(1, Ordering::Relaxed);
        let draft = Draft::create(node.store.clone())?;
        let mut out = BufWriter::with_capacity(WRITE_BUFFER_BYTES, draft);
        let memory_bytes = node.budget.workspace_bytes as usize - WRITE_BUFFER_BYTES;
        let allowance = Allowance { memory_bytes, cancelled, steps: &self.steps };
        let joined = lazyjoin_rows::join(&self.shape, self.intake, allowance, &mut out);
        let joined = joined.map_err(|error| match error {
            JoinError::Write(error) => write_fault(error),
            JoinError::TooLarge { rows_estimate } => Fault::TooLarge { rows: rows_estimate },
            JoinError::Unwritable(_) => Fault::Unreadable(error.to_string()),
            JoinError::Read(_) | JoinError::Corrupt { .. } => Fault::Disk(error.to_string()),
            JoinError::Cancelled => cancellation(),
        })?;
        Ok((out.into_inner().map_err(|error| write_fault(error.into_error()))?, joined))
    }
}
