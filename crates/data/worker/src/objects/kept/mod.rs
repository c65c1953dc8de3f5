//! Keeps what a refresh's scans have downloaded, since the next refresh reads nearly the same objects.
//! `journal/kept-objects.md` has the reasons.
//!
//! It is only a cache. Its files are scratch, so a restart forgets them, and bytes that are missing or
//! damaged are downloaded again.

mod reader;
mod shelves;
mod stretch;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lazyjoin_model::GIB;

pub use self::reader::KeptObject;
pub use self::shelves::Shelves;
use self::stretch::Stretch;
use crate::node::Node;
use crate::pool::lock;

pub type Kept = Mutex<Shelves<Arc<Stretch>>>;

/// Kept objects take half of the room that is spare beyond this. The rest is what other work can write
/// before they give way.
const SPARE_BYTES_MIN: u64 = GIB;
const REVIEW_PAUSE: Duration = Duration::from_millis(250);

/// Drops what has grown old, and what takes room that other work may soon need.
pub async fn give_way(node: &Arc<Node>) -> ! {
    loop {
        tokio::time::sleep(REVIEW_PAUSE).await;
        if !lock(&node.objects.kept).is_empty() {
            let shared = node.clone();
            node.disk.file_ops.run(move || review(&shared)).await;
        }
    }
}

/// Blocks.
fn review(node: &Node) {
    let (free_bytes, scratch_bytes) = (node.disk.free_bytes(), node.runs.untouched_scratch_bytes());
    let mut kept = lock(&node.objects.kept);
    let spare_bytes = scratch_bytes.min(free_bytes.unwrap_or(0) + kept.bytes());
    kept.limit(spare_bytes.saturating_sub(SPARE_BYTES_MIN) / 2, Instant::now());
}
