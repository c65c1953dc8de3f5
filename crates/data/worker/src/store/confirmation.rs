//! Shows that stored segments are intact and synced, as the leader requires before it counts them.
//!
//! A file that an earlier process wrote counts only once this process has read it and synced it
//! again, because that process may have died before its own sync.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use lazyjoin_model::{FileStats, SegmentId};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::Checksummer;

use super::direct::DirectReader;
use super::inventory::{Condition, FileStamp};
use super::{Store, StoredCopy};
use crate::disk::{is_transient_process_error, unless_absent, write_fault};
use crate::node::Node;
use crate::pool::Lane;
use crate::reader::cancellation;
use crate::waits::InputWatch;

/// Like [`verify`], but does not read a file that this process has written or read, unless
/// something has touched it since.
pub async fn confirm(
    node: &Arc<Node>,
    segments: Vec<(SegmentId, FileStats)>,
    watch: &InputWatch,
) -> Result<Vec<SegmentId>, Fault> {
    find_missing(node, segments, watch, |copy, store| {
        store.inventory.is_verified(copy.segment) && store.inventory.condition(copy).is_some()
    })
    .await
}

/// Reads all of `segments` from the disk. Returns those that are missing or damaged, once all the
/// others are known to be intact and synced. An I/O error fails the whole call, because the leader
/// treats every copy in the answer as lost.
pub async fn verify(
    node: &Arc<Node>,
    segments: Vec<(SegmentId, FileStats)>,
    watch: &InputWatch,
) -> Result<Vec<SegmentId>, Fault> {
    find_missing(node, segments, watch, |_, _| false).await
}

/// Like [`verify`], but does not read an untouched file that this process has read within `age`.
pub async fn verify_older(
    node: &Arc<Node>,
    segments: Vec<(SegmentId, FileStats)>,
    age: Duration,
    watch: &InputWatch,
) -> Result<Vec<SegmentId>, Fault> {
    find_missing(node, segments, watch, move |copy, Store { inventory, .. }| {
        inventory.is_verified(copy.segment) && inventory.was_read_within(copy, age)
    })
    .await
}

/// Whether a segment is known to be here, whole and synced, so that it need not be fetched.
pub async fn has(
    node: &Arc<Node>,
    segment: SegmentId,
    stats: FileStats,
    watch: &InputWatch,
) -> bool {
    let path = node.store.path(segment, &stats);
    node.disk.streams.run(move || path.exists()).stepping(watch.steps()).await
        && confirm(node, vec![(segment, stats)], watch)
            .await
            .is_ok_and(|missing| missing.is_empty())
}

async fn find_missing(
    node: &Arc<Node>,
    segments: Vec<(SegmentId, FileStats)>,
    watch: &InputWatch,
    is_trusted: impl Fn(StoredCopy, &Store) -> bool + Send + 'static,
) -> Result<Vec<SegmentId>, Fault> {
    let (store, steps) = (node.store.clone(), watch.clone());
    let to_read = node.disk.file_ops.run(move || {
        store.check_owned()?;
        store.finish_deletions();
        let copies = segments.iter().map(|(segment, stats)| StoredCopy::new(*segment, stats));
        let checked = copies.inspect(|&copy| {
            store.inventory.check(copy);
            // The leader gives up the copies of a holder that is late and takes no steps.
            steps.note_step();
        });
        Ok::<_, Fault>(Vec::from_iter(checked.filter(|&copy| !is_trusted(copy, &store))))
    });
    let checks = stream::iter(to_read.stepping(watch.steps()).await?).map(|copy| {
        let (store, watch) = (node.store.clone(), watch.clone());
        node.disk.checks.run_in(Lane::InOrder, move |cancelled| {
            Ok((!is_sound(copy, &store, &watch, cancelled)?).then_some(copy.segment))
        })
    });
    let outcomes: Vec<_> = checks.buffered(2 * node.disk.checks.threads_max()).collect().await;
    outcomes.into_iter().filter_map(Result::transpose).collect()
}

fn is_sound(
    copy: StoredCopy,
    store: &Store,
    watch: &InputWatch,
    cancelled: &AtomicBool,
) -> Result<bool, Fault> {
    if store.inventory.condition(copy) == Some(Condition::ReportedLost) {
        return Ok(false);
    }
    let read = || {
        let path = store.inventory.path_of(copy);
        let mut reader =
            store.disk.watch_check(|| DirectReader::open(&path, Checksummer::new()))?;
        while !reader.is_at_end && !cancelled.load(Ordering::Relaxed) {
            let before = reader.position;
            store.disk.watch_check(|| reader.read())?;
            store.disk.note_bytes((reader.position - before) as usize);
            watch.note_step();
        }
        Ok(reader)
    };
    let began = Instant::now();
    let outcome = unless_absent(read());
    tracing::debug!(segment = %copy.segment, bytes = copy.bytes, took = ?began.elapsed(), "read back");
    if cancelled.load(Ordering::Relaxed) {
        return Err(cancellation());
    }
    Ok(judge(outcome, copy, store)? && store.inventory.record_listed(copy))
}

/// Records what came of reading a file to its end, which is `None` if the file is gone. Returns
/// whether it is what its name says, and syncs it if it is. Blocks.
pub(super) fn judge(
    outcome: io::Result<Option<DirectReader<Checksummer>>>,
    copy: StoredCopy,
    store: &Store,
) -> Result<bool, Fault> {
    let inventory = &store.inventory;
    let reader = outcome.map_err(|error| {
        match is_transient_process_error(&error) {
            true => inventory.mark_suspect(copy),
            false => inventory.note_unreadable(copy, &error),
        }
        Fault::Disk(error.to_string())
    })?;
    let Some(DirectReader { file, metadata, position, sink, .. }) = reader else {
        inventory.check(copy);
        return Ok(false);
    };
    if (position, sink.finish().checksum()) != (copy.bytes, copy.checksum) {
        inventory.set_aside(copy, metadata.ino());
        return Ok(false);
    }
    inventory.note_healthy(copy, FileStamp::of(&metadata));
    if !inventory.is_verified(copy.segment) {
        let synced = store.disk.watch(|| file.sync_all());
        let SegmentId { job, serial } = copy.segment;
        synced.and_then(|()| inventory.mark_verified(job, &[serial])).map_err(write_fault)?;
    }
    Ok(true)
}
