//! What a worker does in S3: scans read from it, segments go to it, and the leader sends errands.

mod download;
mod errands;
mod upload;

use std::sync::Arc;

use lazyjoin_model::Url;
use lazyjoin_objects::{Bucket, Buckets, PART_BYTES_MIN};
use lazyjoin_protocol::Fault;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

pub use self::download::Download;
pub use self::errands::run_errand;
pub use self::upload::upload;
use crate::budget::Budget;
use crate::node::Node;

/// One connection to S3 carries about 50 MB a second.
const PARTS_MAX: u64 = 12;

/// It costs no thread and no memory until it is used.
pub struct Objects {
    buckets: Buckets,
    runtime: Handle,
    /// A turn for each part of an upload that is in memory.
    parts: Semaphore,
}

impl Objects {
    pub fn new(budget: &Budget, runtime: Handle) -> Objects {
        // Parts take the place of the copies that such a join does not make.
        let parts = (budget.buffer_bytes / 2 / PART_BYTES_MIN).clamp(1, PARTS_MAX);
        Objects { buckets: Buckets::default(), runtime, parts: Semaphore::new(parts as usize) }
    }
}

async fn bucket(node: &Arc<Node>, url: &Url) -> Result<Bucket, Fault> {
    let (shared, url) = (node.clone(), url.clone());
    node.disk.chores.run(move || shared.objects.buckets.of(&url)).await
}
