//! Moves a finished segment from the store to S3.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use lazyjoin_model::{FileFacts, Location, SegmentId, Url};
use lazyjoin_protocol::Fault;

use super::bucket;
use crate::compute::Steps;
use crate::node::Node;
use crate::pool::lock;
use crate::reading::Reading;

/// Each has retries of its own. To give up is to fetch and join the whole claim again.
const ATTEMPTS_MAX: usize = 3;

/// However this ends, the segment leaves the store.
pub async fn upload(
    node: &Arc<Node>,
    table: &Url,
    segment: SegmentId,
    facts: FileFacts,
    steps: &Steps,
) -> Result<(), Fault> {
    let _departure = Departure(node, segment);
    // Parts that are sent a second time are no progress.
    let steps_before = steps.load(Ordering::Relaxed);
    let note_part = |parts| {
        steps.fetch_max(steps_before + parts, Ordering::Relaxed);
    };
    for _ in 1..ATTEMPTS_MAX {
        match attempt(node, table, segment, facts, &note_part).await {
            Err(Fault::S3Unavailable(reason)) => {
                tracing::warn!(%segment, reason, "an upload failed")
            }
            outcome => return outcome,
        }
    }
    attempt(node, table, segment, facts, &note_part).await
}

async fn attempt(
    node: &Arc<Node>,
    table: &Url,
    segment: SegmentId,
    facts: FileFacts,
    note_part: &(dyn Fn(u64) + Sync),
) -> Result<(), Fault> {
    let (chores, shared) = (&node.disk.chores, node.clone());
    let reading = chores.run(move || Reading::open(shared, Location::Store(segment), facts));
    let reading = Arc::new(Mutex::new(reading.await?));
    let mut parts = 0;
    let read = |bytes_max| {
        parts += 1;
        note_part(parts);
        let reading = reading.clone();
        let part = chores.run(move || {
            let mut reading = lock(&reading);
            let part = reading.read(bytes_max)?;
            // The last part is withheld from a file that has been damaged since it was written.
            if reading.is_at_end() {
                reading.verify(&AtomicBool::new(false))?;
            }
            Ok::<_, Fault>(part)
        });
        async {
            let part = part.await?;
            node.connections.pay(0, part.len()).await;
            Ok(part)
        }
    };
    let url = table.segment(segment);
    bucket(node, table).await?.upload(&url, facts.bytes, &node.objects.parts, read).await
}

struct Departure<'a>(&'a Node, SegmentId);

impl Drop for Departure<'_> {
    fn drop(&mut self) {
        self.0.store.delete_segments(&[self.1]);
    }
}
