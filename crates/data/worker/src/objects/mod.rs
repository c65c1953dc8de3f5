//! A worker's use of object storage: scans download from it, segments are uploaded to it, and the
//! leader, which has no credentials, has workers make its requests.

mod compaction;
mod delete_cache;
mod deletes;
mod download;
mod kept;
mod pieces;
mod storage_requests;
mod upload;

use std::sync::Arc;

use lazyjoin_budget::Budget;
use lazyjoin_model::Url;
use lazyjoin_protocol::Fault;
use lazyjoin_storage::{Bucket, Buckets, UploadMemory};
use tokio::runtime::Handle;

pub use self::delete_cache::DeleteCache;
use self::delete_cache::SampledDeletes;
pub use self::deletes::{prefetch_vector, read_object, resolve_deletes, resolve_vector};
pub use self::download::Download;
use self::kept::{Kept, Shelves};
pub use self::kept::{KeptObject, give_way};
pub use self::pieces::{Destination, upload_pieces};
pub use self::storage_requests::{discard_listing, run_storage_request};
use crate::compute::Steps;
use crate::node::Node;
use crate::pool::Pool;
use crate::quota::Quota;
use crate::usage::Requests;

/// Each has a few connections of 75 MB a second, so this many fill any likely link.
const DOWNLOAD_THREADS_MAX: usize = 12;
/// The memory that describes one kept range of an object. All of them take as much as the cache of checksums.
const KEPT_STRETCH_BYTES: u64 = 256;

/// It costs no thread and no memory until it is used.
pub struct Objects {
    pub buckets: Buckets,
    pub runtime: Handle,
    /// For the downloads of scans that have no compute thread yet.
    pub download_threads: Pool,
    /// The same for small joins, which would otherwise wait for a large one's downloads to end.
    pub overtaking_threads: Pool,
    /// For making the client of a store, which may block for as long as that store is silent.
    connect_threads: Pool,
    upload_memory: UploadMemory,
    /// Rises whenever any upload gets further.
    upload_steps: Steps,
    pub kept: Kept,
    pub sampled_deletes: SampledDeletes,
    pub downloads: Requests,
    pub uploads: Requests,
    /// Whole segments on their way, and the waits of transfers for `--bandwidth`.
    pub segments: Requests,
    pub payments: Requests,
}

impl Objects {
    /// Uploads may borrow what is free of the first half of `block_memory`.
    pub fn new(budget: &Budget, block_memory: Quota, runtime: Handle) -> Objects {
        // A join into object storage makes no copies, so its parts can use the buffers that copies
        // would. From a `--memory` of 50 MiB it gets two parts, with up to 5 MiB from the allowance
        // beyond that limit: one part at a time left the outbound link a tenth idle.
        let least_bytes = UploadMemory::BYTES_FOR_TWO_PARTS.min(2 * budget.buffer_bytes);
        let upload_memory = UploadMemory::new(least_bytes.max(budget.buffer_bytes / 2));
        let upload_memory = upload_memory.borrowing(move |bytes| {
            block_memory
                .reserve(bytes)
                .filter(|_| block_memory.used_bytes() <= block_memory.free_bytes())
        });
        let [download_threads, overtaking_threads] =
            [(); 2].map(|()| Pool::new("download", budget.workspaces.min(DOWNLOAD_THREADS_MAX), 0));
        let (buckets, (upload_steps, downloads, uploads, segments, payments)) =
            (Buckets::new(&[]), Default::default());
        let connect_threads = Pool::new("connect", 64, 0);
        Objects {
            buckets,
            runtime,
            download_threads,
            overtaking_threads,
            connect_threads,
            upload_memory,
            upload_steps,
            kept: Shelves::new((budget.sums_bytes / KEPT_STRETCH_BYTES) as usize).into(),
            sampled_deletes: SampledDeletes::default(),
            downloads,
            uploads,
            segments,
            payments,
        }
    }
}

async fn bucket(node: &Arc<Node>, url: &Url) -> Result<Bucket, Fault> {
    let (shared, url) = (node.clone(), url.clone());
    node.objects.connect_threads.run(move || shared.objects.buckets.of(&url)).await
}

/// Waits until `--bandwidth` allows so many bytes.
async fn pay(node: &Node, inbound_bytes: usize, outbound_bytes: usize) {
    let _waiting = node.objects.payments.begin();
    node.connections.pay(inbound_bytes, outbound_bytes).await;
}
