//! Showing that stored segments are whole and synced. What an earlier incarnation wrote is believed
//! only once it has been read, and synced again: that process may have died before its sync.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::{StreamExt, stream};
use lazyjoin_model::{FileFacts, Location, SegmentId};
use lazyjoin_protocol::Fault;
use tokio::time::sleep;

use super::has_length;
use crate::disk::write_fault;
use crate::node::Node;
use crate::pool::Lane;
use crate::reading::{READ_BYTES, Reading};

/// A restarted worker has more urgent things to do at first.
const SCRUB_DELAY: Duration = Duration::from_secs(10);
const SCRUB_PERIOD: Duration = Duration::from_secs(600);
/// After each read, for at most 10 MiB a second.
const SCRUB_REST: Duration = Duration::from_millis(25);

/// Which of `segments` are not here, whole and synced.
pub async fn confirm(
    node: &Arc<Node>,
    mut segments: Vec<(SegmentId, FileFacts)>,
) -> Vec<SegmentId> {
    let store = node.store.clone();
    let doubtful = node.disk.chores.run(move || {
        store.finish_deletions();
        segments.retain(|(segment, facts)| {
            !(store.is_proven(*segment) && has_length(&store.path(*segment, facts), facts.bytes))
        });
        segments
    });
    let checks = stream::iter(doubtful.await).map(|(segment, facts)| {
        let shared = node.clone();
        node.compute.run_in(Lane::Steady, move |cancelled| {
            let reading = Reading::open(shared.clone(), Location::Store(segment), facts);
            reading.and_then(|it| prove(&shared, segment, it, cancelled)).err().map(|_| segment)
        })
    });
    let lacking: Vec<_> = checks.buffered(node.budget.workspaces).collect().await;
    lacking.into_iter().flatten().collect()
}

/// Like [`confirm`], but for a segment that need not be here, whose absence is no loss.
pub async fn has(node: &Arc<Node>, segment: SegmentId, facts: FileFacts) -> bool {
    let path = node.store.path(segment, &facts);
    node.disk.streams.run(move || path.exists()).await
        && confirm(node, vec![(segment, facts)]).await.is_empty()
}

/// Slowly reads every segment that is not yet proven, so that damage is found before it matters.
pub async fn scrub(node: Arc<Node>) -> ! {
    sleep(SCRUB_DELAY).await;
    loop {
        let store = node.store.clone();
        let inventory = node.disk.chores.run(move || store.inventory(None)).await;
        for (segment, bytes, checksum) in inventory.unwrap_or_default() {
            let facts = FileFacts { bytes, checksum, ..FileFacts::default() };
            if !node.store.is_proven(segment)
                && let Err(fault) = scrub_one(&node, segment, facts).await
            {
                tracing::debug!(%segment, %fault, "a segment failed its scrub");
            }
        }
        sleep(SCRUB_PERIOD).await;
    }
}

async fn scrub_one(node: &Arc<Node>, segment: SegmentId, facts: FileFacts) -> Result<(), Fault> {
    let (chores, shared) = (&node.disk.chores, node.clone());
    let mut reading =
        chores.run(move || Reading::open(shared, Location::Store(segment), facts)).await?;
    while !reading.is_at_end() {
        let read = chores.run(move || reading.read(READ_BYTES).map(|_| reading)).await;
        // Another copy is made, but the file keeps its name: an inventory may yet find it sound.
        if let Err(Fault::Disk(_)) = read {
            node.store.report_lost(segment);
        }
        reading = read?;
        sleep(SCRUB_REST).await;
    }
    let node = node.clone();
    chores.run_in(Lane::Steady, move |cancelled| prove(&node, segment, reading, cancelled)).await
}

fn prove(
    node: &Node,
    segment: SegmentId,
    mut reading: Reading,
    cancelled: &AtomicBool,
) -> Result<(), Fault> {
    reading.verify(cancelled)?;
    node.disk.sync(&reading.path).and_then(|()| node.store.prove(segment)).map_err(write_fault)
}
