//! Joins a fetched task into a segment, and stores or uploads that.

use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use bytes::Bytes;
use lazyjoin_model::{Failure, RowChecksum, SegmentId, Side, Sides, Span};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::Written;
use lazyjoin_rows::{
    BlockHandle, ExecContext, JoinError, JoinInput, Joined, KeyFilter, ResolvedJoin, Scratch,
};

use super::{Lookups, SharedSlice, Steps};
use crate::aligned::AlignedWriter;
use crate::bugs::contained;
use crate::disk::write_fault;
use crate::node::Node;
use crate::objects::{Destination, upload_pieces};
use crate::pool::Lane;
use crate::quota::Reservation;
use crate::reader::cancellation;
use crate::spool::Handle;
use crate::store::{Draft, Store};
use crate::uncopied::Keeping;

pub const WRITE_BUFFER_BYTES: usize = crate::aligned::WRITE_BYTES;

pub struct JoinWork {
    pub segment: SegmentId,
    /// Of the joins that are queued, the one with the lowest number starts first.
    pub serial: u64,
    pub resolved: ResolvedJoin,
    pub input: JoinInput<Handle>,
    pub partitions: Span,
    /// It has the blocks of the side that `input` lacks.
    pub slice: Option<Arc<SharedSlice>>,
    pub filtered_out: Option<Arc<FilteredOut>>,
    pub lookups: Option<Arc<Lookups>>,
    pub steps: Steps,
    /// The table in object storage to which the segment goes, in place of the store.
    pub destination: Option<Destination>,
}

/// The rows that senders left out because of the task's Bloom filter. They count as input of the task,
/// which is joined only if the filter proves to be right.
pub struct FilteredOut {
    pub side: Side,
    pub rows: RowChecksum,
    pub filter: Bytes,
    pub _memory: Reservation,
}

impl JoinWork {
    /// The workspace is free for the next join while this one's segment is synced or uploaded.
    pub async fn run(mut self, node: Arc<Node>) -> Result<Written, Fault> {
        if let Some(lookups) = &self.lookups {
            lookups.ready(&node, &self.steps).await?;
        }
        if let Some(slice) = self.slice.take() {
            slice.add_to(&mut self, &node).await?;
        }
        let (segment, blocks, shared) = (self.segment, self.input.blocks.len(), node.clone());
        let block_bytes: u64 = self.input.blocks.iter().map(|block| block.handle.bytes()).sum();
        let block_rows: u64 = self.input.blocks.iter().map(|block| u64::from(block.rows)).sum();
        let (mut filtered_out, queued) = (Sides::<RowChecksum>::default(), Instant::now());
        if let Some(&FilteredOut { side, rows, .. }) = self.filtered_out.as_deref() {
            filtered_out[side] = rows;
        }
        let (destination, steps) = (self.destination.clone(), self.steps.clone());
        let block = match &destination {
            Some(it) => it.claim_block(&node, segment, self.partitions).await?,
            None => 0,
        };
        let joining = node.compute.run_in(Lane::Urgent(self.serial), move |cancelled| {
            (queued.elapsed(), contained(|| self.write(&shared, block, cancelled)))
        });
        let (waited, written) = joining.await;
        let (
            draft,
            Joined { stats, sums, pieces, packable, input_checksums, matched_rows, classes },
        ) = written?;
        let (took, syncing) = (queued.elapsed() - waited, Instant::now());
        match destination {
            Some(it) => upload_pieces(&node, &it, segment, draft, stats, pieces, &steps).await?,
            None => {
                let commit = node.disk.file_ops.run(move || draft.commit(segment, &stats));
                commit.stepping(&steps).await?;
                node.sums.insert(sums);
                node.packables.insert(stats, packable);
                node.spools.uncopied.note_stored(segment, stats);
            }
        }
        let (rows, bytes, sync) = (stats.rows, stats.bytes, syncing.elapsed());
        tracing::debug!(%segment, blocks, block_bytes, rows, bytes, ?waited, ?took, ?sync, "join");
        let filtered_rows = filtered_out.left.rows + filtered_out.right.rows;
        Ok(Written {
            stats,
            input_checksums: Sides::from_fn(|side| input_checksums[side] + filtered_out[side]),
            matched_rows,
            block_bytes: block_bytes + filtered_rows * (block_bytes / block_rows.max(1)),
            classes,
        })
    }

    fn write(
        self,
        node: &Node,
        block: u32,
        cancelled: &AtomicBool,
    ) -> Result<(Draft, Joined), Fault> {
        // The first step tells the leader that the join has a thread, and no longer waits for one.
        self.steps.store(1, Ordering::Relaxed);
        let draft = Draft::create(node.store.clone())?;
        let is_copied =
            self.destination.is_none() && !self.input.is_reproducible && node.peers.count() > 1;
        let draft = Keeping::new(draft, self.segment, is_copied.then_some(&node.spools.uncopied));
        let mut out = AlignedWriter::new(draft, 0, usize::MAX);
        let memory_bytes = node.budget.workspace_bytes as usize - WRITE_BUFFER_BYTES;
        let context = ExecContext { memory_bytes, cancelled, steps: &self.steps };
        if let Some(FilteredOut { side, filter, .. }) = self.filtered_out.as_deref() {
            KeyFilter::verify(filter, &self.resolved, side.other(), &self.input.blocks, context)
                .map_err(join_fault)?;
        }
        let (resolved, scratch) = (&self.resolved, &|| new_scratch(node));
        let joined = match self.destination.as_ref().and_then(|it| it.layout.as_ref()) {
            None => lazyjoin_rows::join(resolved, self.input, context, &mut out, scratch),
            Some(layout) => lazyjoin_rows::join_in_layout(
                resolved,
                (layout, block),
                self.input,
                context,
                &mut out,
                scratch,
            ),
        };
        let joined = joined.map_err(join_fault)?;
        Ok((out.finish().map_err(write_fault)?.file, joined))
    }
}

pub fn join_fault(error: JoinError) -> Fault {
    match error {
        JoinError::Write(error) => write_fault(error),
        JoinError::TooLarge { rows_estimate } => Fault::TooLarge { rows: rows_estimate },
        JoinError::Unwritable(_) | JoinError::Unfit(_) => Fault::Unreadable(error.to_string()),
        JoinError::Read(_) | JoinError::Corrupt { .. } => Fault::Disk(error.to_string()),
        JoinError::RepeatedKey { .. } => Failure::CheckFailed(error.to_string()).into(),
        JoinError::WrongFilter => Fault::Transfer(error.to_string()),
        JoinError::HasEnough => unreachable!("it does not leave the join"),
        JoinError::Cancelled => cancellation(),
    }
}

/// Where a task puts the rows of its partitions, or a long footer, until it writes them. Most tasks
/// never need the file.
pub fn new_scratch(node: &Node) -> Box<dyn Scratch> {
    Box::new(Spill { store: node.store.clone(), file: None })
}

struct Spill {
    store: Arc<Store>,
    file: Option<BufWriter<Draft>>,
}

impl Write for Spill {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.file.is_none() {
            let draft = Draft::create(self.store.clone()).map_err(io::Error::other)?;
            self.file = Some(BufWriter::with_capacity(WRITE_BUFFER_BYTES, draft));
        }
        self.file.as_mut().expect("it was just made").write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.as_mut().map_or(Ok(()), Write::flush)
    }
}

impl Scratch for Spill {
    fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let file = self.file.as_ref().expect("only what was written is read");
        file.get_ref().read(range).map_err(io::Error::other)
    }
}
