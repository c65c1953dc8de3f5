//! Reads a small stored file that a scan needs besides its own, such as a deletion vector. It comes from
//! this worker's store if it is there, and otherwise from its holders. A call blocks only for this
//! worker's own disk.
//!
//! Every failure is a [`Fault::Transfer`], since the leader would take any other to be about the file
//! that is scanned.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lazyjoin_model::{TableFile, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{DataRequest, PIECE_BYTES_MAX};
use lazyjoin_rows::Checksummer;
use tokio_util::task::AbortOnDropHandle;

use crate::node::Node;
use crate::reader::{CheckedReader, cancellation};
use crate::store::StoredCopy;
use crate::transfer::{TransferError, read_range};

/// Each further holder is asked this much later, so that a paused or slow one costs little.
const HEDGE_AFTER: Duration = Duration::from_millis(200);

/// A read that is under way until it is dropped.
pub type Reading<T> = BoxFuture<'static, Result<T, Fault>>;

pub fn begin<T: Send + 'static>(
    node: &Node,
    read: impl Future<Output = Result<T, Fault>> + Send + 'static,
) -> Reading<T> {
    let reading = AbortOnDropHandle::new(node.objects.runtime.spawn(read));
    reading.map(|ended| ended.unwrap_or_else(|_| Err(cancellation()))).boxed()
}

pub fn read_whole(node: &Arc<Node>, file: &TableFile) -> Reading<Vec<u8>> {
    let checksum = file.stats.checksum;
    read(node, file, 0..file.stats.bytes, move |bytes| {
        let mut checksummer = Checksummer::new();
        checksummer.update(&bytes);
        (checksummer.finish().checksum() == checksum).then_some(bytes)
    })
}

/// Returns what `check` makes of the first copy of these bytes that it accepts. Nothing else checks them.
pub fn read<T: Send + 'static>(
    node: &Arc<Node>,
    file: &TableFile,
    range: Range<u64>,
    check: impl Fn(Vec<u8>) -> Option<T> + Send + Sync + 'static,
) -> Reading<T> {
    let local = CheckedReader::open(node.clone(), file.location.clone(), file.stats);
    if let Ok(bytes) = local.and_then(|reader| reader.read_at(range.clone())) {
        match (check(bytes), file.location.segment()) {
            (Some(checked), _) => return ready(Ok(checked)).boxed(),
            (None, Some(id)) => node.store.inventory.mark_suspect(StoredCopy::new(id, &file.stats)),
            (None, None) => {}
        }
    }
    let (shared, file) = (node.clone(), file.clone());
    begin(node, async move { fetch(&shared, &file, range, check).await })
}

async fn fetch<T>(
    node: &Node,
    file: &TableFile,
    range: Range<u64>,
    check: impl Fn(Vec<u8>) -> Option<T>,
) -> Result<T, Fault> {
    let (mut untried, mut asked) = (file.holders.clone(), FuturesUnordered::new());
    rand::seq::SliceRandom::shuffle(&mut untried[..], &mut rand::rng());
    let mut reason = "no worker has it".to_owned();
    loop {
        asked.extend(untried.pop().map(|holder| fetch_from(node, holder, file, range.clone())));
        reason = match tokio::time::timeout(HEDGE_AFTER, asked.next()).await {
            Err(_) => continue,
            Ok(None) => return Err(Fault::Transfer(format!("{}: {reason}", file.location))),
            Ok(Some(Ok(bytes))) => match check(bytes) {
                Some(checked) => return Ok(checked),
                None => Fault::Changed.to_string(),
            },
            Ok(Some(Err(error))) => error.into_reason(),
        };
    }
}

async fn fetch_from(
    node: &Node,
    holder: WorkerId,
    file: &TableFile,
    range: Range<u64>,
) -> Result<Vec<u8>, TransferError> {
    let (peer, mut fetched) = (node.peers.get(holder), Vec::new());
    for start in range.clone().step_by(PIECE_BYTES_MAX) {
        let (location, stats) = (file.location.clone(), file.stats);
        let bytes = (range.end - start).min(PIECE_BYTES_MAX as u64) as u32;
        let request = DataRequest::ReadRange { location, stats, start, bytes };
        fetched.extend(read_range(node, &peer, &request).await?);
    }
    Ok(fetched)
}
