//! Gives stored files names of another job, so that a refreshed table keeps them when the version that
//! it came from is deleted. The file system counts the references.

use std::io::ErrorKind::{AlreadyExists, NotFound};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lazyjoin_model::{JobId, Location, SegmentId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::Link;

use super::inventory::Condition;
use super::{Draft, Store, StoredCopy, confirm};
use crate::disk::write_fault;
use crate::node::Node;
use crate::pool::Lane;
use crate::reader::{CheckedReader, READ_BYTES};
use crate::waits::InputWatch;

/// Returns the new names that are missing, once all others are known to be intact and synced. A file
/// that this process has verified under its old name is not read. Any other is, since the leader takes a
/// reading of the old name for one of the new.
pub async fn adopt(
    node: &Arc<Node>,
    links: Vec<Link>,
    watch: &InputWatch,
) -> Result<Vec<SegmentId>, Fault> {
    for links in links.chunk_by(|a, b| a.to.job == b.to.job) {
        let (store, links, steps) = (node.store.clone(), links.to_vec(), watch.clone());
        let linking =
            node.disk.file_ops.run(move || link_all(&store, links[0].to.job, links, &steps));
        for link in linking.stepping(watch.steps()).await? {
            let (shared, watch) = (node.clone(), watch.clone());
            let copying = node
                .disk
                .checks
                .run_in(Lane::InOrder, move |cancelled| copy(shared, link, &watch, cancelled));
            if let Err(fault) = copying.await {
                tracing::warn!(segment = %link.from, %fault, "a file was neither linked nor copied");
            }
        }
    }
    confirm(node, links.iter().map(|link| (link.to, link.stats)).collect(), watch).await
}

/// Returns the links that the file system refused to make. Blocks.
fn link_all(
    store: &Store,
    job: JobId,
    links: Vec<Link>,
    watch: &InputWatch,
) -> Result<Vec<Link>, Fault> {
    let mut refused = Vec::new();
    store.name_files(job, || {
        let mut verified = Vec::new();
        for link in links {
            let [from, to] = [link.from, link.to].map(|it| StoredCopy::new(it, &link.stats));
            if store.inventory.condition(from) == Some(Condition::ReportedLost) {
                continue;
            }
            match store.disk.watch(|| store.inventory.link(from, to)) {
                Ok(is_verified) => verified.extend(is_verified.then_some(link.to.serial)),
                Err(error) if error.kind() == NotFound => store.inventory.check(from),
                Err(error) if error.kind() == AlreadyExists => store.inventory.unverify(link.to),
                Err(_) => refused.push(link),
            }
            watch.note_step();
        }
        Ok(verified)
    })?;
    Ok(refused)
}

/// Not every file system has hard links. Blocks.
fn copy(
    node: Arc<Node>,
    Link { from, to, stats }: Link,
    watch: &InputWatch,
    cancelled: &AtomicBool,
) -> Result<(), Fault> {
    let store = node.store.clone();
    let mut draft = Draft::create(store.clone())?;
    let mut reader = CheckedReader::open(node, Location::Store(from), stats)?;
    while !reader.is_at_end() && !cancelled.load(Ordering::Relaxed) {
        draft.write_all(&reader.read(READ_BYTES)?).map_err(write_fault)?;
        watch.note_step();
    }
    reader.verify(cancelled)?;
    draft.commit(to, &stats).inspect(|()| store.inventory.unverify(to))
}
