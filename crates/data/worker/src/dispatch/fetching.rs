//! What has arrived so far of a task, or of a slice that several tasks share.

use std::sync::Arc;

use lazyjoin_model::{RowChecksum, Side};
use lazyjoin_rows::StoredBlock;

use super::context::Context;
use super::filter::Filter;
use super::job::JobInfo;
use crate::compute::{FilteredOut, SharedSlice};
use crate::spool::{Handle, Spool};
use crate::traffic::ReceivedBytes;

pub struct Fetching {
    /// Joins start in the order in which their tasks arrived.
    pub serial: u64,
    pub spool: Arc<Spool>,
    /// Those of the pulls that have completed.
    pub blocks: Vec<StoredBlock<Handle>>,
    pub received: ReceivedBytes,
    pub filter: Filter,
    /// The side to which senders apply the filter, and the rows that they have left out.
    pub filtered_side: Side,
    pub filtered_out: RowChecksum,
}

pub struct Fetched {
    pub blocks: Vec<StoredBlock<Handle>>,
    pub received: ReceivedBytes,
    pub filtered_out: Option<Arc<FilteredOut>>,
}

impl Fetching {
    pub fn new(filtered_side: Side, info: &JobInfo, context: &mut Context) -> Fetching {
        Fetching {
            serial: if info.descriptor.overtakes { 0 } else { context.next_serial() },
            spool: context.node.spools.open(info.counters.clone()),
            blocks: Vec::new(),
            received: ReceivedBytes::new(info.counters.clone()),
            filter: Filter::Unwanted,
            filtered_side,
            filtered_out: RowChecksum::default(),
        }
    }

    pub fn finish(self) -> Fetched {
        let Fetching { mut blocks, received, filtered_side: side, filtered_out: rows, .. } = self;
        self.spool.mark_fetched();
        // Within a partition, the join then reads blocks in the order in which they were spilled.
        blocks.sort_unstable_by_key(|block| block.handle.first_piece);
        let filtered_out = match self.filter {
            Filter::Ready { bytes, memory } if rows.rows > 0 => {
                Some(FilteredOut { side, rows, filter: bytes, _memory: memory }.into())
            }
            _ => None,
        };
        Fetched { blocks, received, filtered_out }
    }

    pub fn into_slice(self, info: &JobInfo) -> Arc<SharedSlice> {
        let Fetched { blocks, mut received, filtered_out } = self.finish();
        received.mark_used();
        SharedSlice::new(blocks, filtered_out, info.counters.clone()).into()
    }
}
