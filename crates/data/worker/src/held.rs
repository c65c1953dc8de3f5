//! Reads a small stored file that a scan needs besides its own, such as a deletion vector. It comes from
//! this worker's store if it is there, and otherwise from its holders.
//!
//! Every failure is a [`Fault::Transfer`], since the leader would take any other to be about the file
//! that is scanned. Only an attached file that no holder has unchanged fails the job.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lazyjoin_model::{Failure, Location, TableFile, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{DataRequest, PIECE_BYTES_MAX};
use lazyjoin_rows::{CHUNK_BYTES, Checksummer, ChunkSums, FileError, ReadAt, Remote};
use tokio_util::task::AbortOnDropHandle;

use crate::compute::{Steps, page_spiller};
use crate::node::Node;
use crate::reader::{CheckedReader, cancellation};
use crate::store::StoredCopy;
use crate::transfer::{TransferError, read_range};
use crate::waits::wait;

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
    let (shared, file) = (node.clone(), file.clone());
    let request = |start| {
        let (location, stats) = (file.location.clone(), file.stats);
        let bytes = u64::min(range.end - start, PIECE_BYTES_MAX as u64) as u32;
        DataRequest::ReadRange { location, stats, start, bytes }
    };
    let requests = Vec::from_iter(range.clone().step_by(PIECE_BYTES_MAX).map(request));
    begin(node, async move {
        let (node, location) = (shared.clone(), file.location.clone());
        let local = move || CheckedReader::open(node, location, file.stats)?.read_at(range);
        if let Ok(bytes) = shared.disk.streams.run(local).await {
            match (check(bytes), file.location.segment()) {
                (Some(checked), _) => return Ok(checked),
                (None, Some(id)) => {
                    shared.store.inventory.mark_suspect(StoredCopy::new(id, &file.stats))
                }
                (None, None) => {}
            }
        }
        fetch(&shared, &file, &requests, check).await
    })
}

/// A file of any size that other workers hold. Only the chunks that are wanted are fetched, and each is verified.
pub struct HeldFile {
    node: Arc<Node>,
    file: TableFile,
    sums: Arc<ChunkSums>,
    steps: Steps,
    last_chunk: RefCell<Option<(u64, Vec<u8>)>>,
}

impl HeldFile {
    pub fn open(node: &Arc<Node>, file: TableFile, steps: &Steps) -> Result<HeldFile, Fault> {
        let (shared, asked) = (node.clone(), file.clone());
        let sums = wait(begin(node, async move {
            let (location, stats) = (asked.location.clone(), asked.stats);
            let request = DataRequest::ChunkChecksums { location, stats };
            fetch(&shared, &asked, &[request], |sums| ChunkSums::decode(&sums, &stats)).await
        }))?;
        let (node, steps) = (node.clone(), steps.clone());
        Ok(HeldFile { node, file, sums: sums.into(), steps, last_chunk: RefCell::default() })
    }
}

impl Remote for HeldFile {
    fn bytes(&self) -> u64 {
        self.file.stats.bytes
    }

    fn fetch(
        &self,
        range: Range<u64>,
        sink: &mut dyn FnMut(&[u8]) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        for chunk in range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES) {
            let (start, sums) = (chunk * CHUNK_BYTES, self.sums.clone());
            let end = self.bytes().min(start + CHUNK_BYTES);
            let check = move |bytes: Vec<u8>| sums.matches_chunk(chunk, &bytes).then_some(bytes);
            let bytes = match self.last_chunk.take() {
                Some((last, bytes)) if last == chunk => bytes,
                _ => wait(read(&self.node, &self.file, start..end, check))
                    .map_err(io::Error::other)?,
            };
            self.steps.fetch_add(1, Ordering::Relaxed);
            let [from, to] =
                [range.start, range.end].map(|it| (it.clamp(start, end) - start) as usize);
            sink(&bytes[from..to])?;
            self.last_chunk.replace(Some((chunk, bytes)));
        }
        Ok(())
    }

    fn spill(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        Ok(page_spiller(&self.node, Default::default()).spill(bytes.to_vec()))
    }
}

/// The workers to ask once all of a file's holders have failed. A join names those when it starts, and a
/// repair or a retirement may have moved a stored file since.
pub fn possible_heirs(node: &Node, file: &Location, holders: &[WorkerId]) -> Vec<WorkerId> {
    let mut workers = node.peers.ids();
    workers.retain(|it| file.segment().is_some() && !holders.contains(it));
    workers
}

async fn fetch<T>(
    node: &Node,
    file: &TableFile,
    requests: &[DataRequest],
    check: impl Fn(Vec<u8>) -> Option<T>,
) -> Result<T, Fault> {
    let (mut untried, mut asked) = (file.holders.clone(), FuturesUnordered::new());
    rand::seq::SliceRandom::shuffle(&mut untried[..], &mut rand::rng());
    let (mut reason, mut reason_of_holders) = ("no worker has it".to_owned(), None);
    let mut may_have_it = file.holders.clone();
    loop {
        let ask = |holder| fetch_from(node, holder, requests).map(move |answer| (holder, answer));
        asked.extend(untried.pop().map(ask));
        let (holder, error) = match tokio::time::timeout(HEDGE_AFTER, asked.next()).await {
            Err(_) => continue,
            Ok(None) => match reason_of_holders.replace(reason.clone()) {
                Some(reason) => {
                    return Err(Fault::Transfer(format!("{}: {reason}", file.location)));
                }
                None => {
                    untried = possible_heirs(node, &file.location, &file.holders);
                    continue;
                }
            },
            Ok(Some((holder, Ok(bytes)))) => match check(bytes) {
                Some(checked) => return Ok(checked),
                None => (holder, TransferError::Refused(Fault::Changed)),
            },
            Ok(Some((holder, Err(error)))) => (holder, error),
        };
        // A stored file may yet be repaired.
        if let TransferError::Refused(Fault::Changed | Fault::Missing) = error
            && file.location.segment().is_none()
        {
            may_have_it.retain(|&it| it != holder);
            if may_have_it.is_empty()
                && let Some(worker) = node.peers.get(holder).address
            {
                return Err(Failure::FileChanged { file: file.location.to_string(), worker }.into());
            }
        }
        reason = error.into_reason();
    }
}

async fn fetch_from(
    node: &Node,
    holder: WorkerId,
    requests: &[DataRequest],
) -> Result<Vec<u8>, TransferError> {
    let (peer, mut fetched) = (node.peers.get(holder), Vec::new());
    for request in requests {
        fetched.extend(read_range(node, &peer, request).await?);
    }
    Ok(fetched)
}
