//! What all of a worker's tasks and threads share.

use std::path::PathBuf;
use std::sync::Arc;

use lazyjoin_model::{JobId, SegmentId, SplitId};
use lazyjoin_protocol::Fault;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::budget::Budget;
use crate::coordinators::Coordinators;
use crate::disk::Disk;
use crate::input::Input;
use crate::objects::Objects;
use crate::outflow::Outflow;
use crate::pool::Pool;
use crate::quota::Quota;
use crate::runs::Runs;
use crate::scratch::Stashes;
use crate::store::Store;
use crate::sums::SumsCache;
use crate::transfer::Connections;
use crate::vitals::Pulse;
use crate::witness::Witness;

/// Scans and joins can wait; a block that is not encoded in time leaves a link idle.
const COMPUTE_NICENESS: i32 = 10;

pub struct Node {
    pub budget: Budget,
    /// For scans, joins and whatever else reads a whole file. Each thread has one workspace.
    pub compute: Pool,
    pub merges: Pool,
    pub buffers: Quota,
    pub disk: Arc<Disk>,
    pub input: Input,
    pub store: Arc<Store>,
    pub witness: Witness,
    pub sums: SumsCache,
    pub runs: Runs,
    pub blocks: Stashes,
    pub connections: Connections,
    pub objects: Objects,
    pub outflow: Outflow,
    pub pulse: Pulse,
    pub coordinators: Coordinators,
    /// Cancelled when the worker is to hand over its work and stop.
    pub drain: CancellationToken,
    pub notices: mpsc::UnboundedSender<Notice>,
}

/// What happened without an order, for the dispatcher to report. There is at most one for each
/// upload and each failed read.
#[derive(Debug)]
pub enum Notice {
    Uploaded(JobId),
    Lost(SegmentId),
    /// `scan` tells these runs from those of a later scan of the split.
    DamagedRuns {
        job: JobId,
        split: SplitId,
        scan: u64,
        fault: Fault,
    },
}

impl Node {
    /// Blocks, to read the mark.
    pub fn new(
        budget: Budget,
        disk: Arc<Disk>,
        input: Option<PathBuf>,
        connections: Connections,
        notices: mpsc::UnboundedSender<Notice>,
        runtime: Handle,
    ) -> Node {
        Node {
            budget,
            compute: Pool::new("compute", budget.workspaces, COMPUTE_NICENESS),
            merges: Pool::new("merge", budget.merges, 0),
            buffers: Quota::new(budget.buffer_bytes),
            input: Input(input),
            store: Arc::new(Store::new(disk.clone(), notices.clone())),
            witness: Witness::load(disk.clone()),
            sums: SumsCache::new(budget.sums_bytes),
            runs: Runs::new(&budget, disk.clone()),
            blocks: Stashes::new("blocks", budget.blocks, disk.clone()),
            connections,
            outflow: Outflow::default(),
            pulse: Pulse::default(),
            coordinators: Coordinators::load(disk.clone()),
            drain: CancellationToken::new(),
            objects: Objects::new(&budget, runtime),
            disk,
            notices,
        }
    }
}
