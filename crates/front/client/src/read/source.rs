//! Fetches verified chunks of one file, failing over between the workers that hold it.
//!
//! A holder that is late with a chunk gets a rival, and the first to deliver wins. To give it up instead would
//! never end if all holders are slow, or must first read the whole file for its checksums.

use std::sync::atomic::Ordering;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::select_all;
use lazyjoin_model::{Address, FileStats, Location, TableFile};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::WorkerStatus;
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_rows::{CHUNK_BYTES, ChunkSums};
use lazyjoin_wire::{Connection, Purpose, WireError};
use tokio::time::{Instant, sleep, timeout};

use super::chunks::ChunkParts;
use super::holders::Holders;
use crate::Error;
use crate::silence::LastMove;
use crate::transfer::{ROUND_PAUSE, TransferError, obstacle, stall_time, watch};

/// The size of one chunk's checksum.
const SUM_BYTES: u64 = 8;
const IDLE_LINKS_MAX: usize = 8;

/// It keeps using one holder until that holder fails or is overtaken.
pub(super) struct Source<'a> {
    file: File<'a>,
    link: Option<Link>,
}

/// What the attempts at one file share.
struct File<'a> {
    holders: &'a Holders<'a>,
    location: &'a Location,
    stats: FileStats,
    /// The checksum of each chunk, fetched once and verified against the whole file's checksum.
    sums: OnceLock<ChunkSums>,
    /// Of the chunk that is being fetched.
    last_move: LastMove,
}

struct Link {
    worker: WorkerStatus,
    connection: Connection,
    stall_time: Duration,
}

/// A chunk, and the connection over which it came.
type Delivery = (Bytes, Link);

impl<'a> Source<'a> {
    pub fn new(holders: &'a Holders<'a>, file: &'a TableFile) -> Source<'a> {
        let (sums, last_move) = Default::default();
        let file = File { holders, location: &file.location, stats: file.stats, sums, last_move };
        Source { file, link: None }
    }

    /// As [`Source::chunk`], for a read that may end or pause after any chunk. It keeps no connection
    /// of its own, and chooses its holder afresh each time, so it leaves one that is merely slow.
    pub async fn lone_chunk(&mut self, parts: &ChunkParts) -> Result<Bytes, Error> {
        let chunk = self.chunk(parts).await?;
        self.file.holders.client.idle_links.put(self.link.take().expect("the chunk came over it"));
        Ok(chunk)
    }

    /// Fetches parts of one chunk, in rounds that try every holder once.
    pub async fn chunk(&mut self, parts: &ChunkParts) -> Result<Bytes, Error> {
        let (began, holders) = (Instant::now(), self.file.holders);
        self.file.last_move = LastMove::default();
        let (mut rounds_before, mut has_leader) = (0, true);
        loop {
            let mut reasons = Vec::new();
            let round = self.file.round(self.link.take(), parts, rounds_before, &mut reasons);
            if let Some((chunk, link)) = round.await? {
                self.link = Some(link);
                return Ok(chunk);
            }
            // Only a round that ends after the timeout shows that the holders were out for all of it.
            let is_stuck = self.file.last_move.or_later(began).elapsed() > holders.stall_timeout;
            if has_leader || !is_stuck {
                sleep(ROUND_PAUSE).await;
                has_leader = holders.refresh().await?;
            }
            if is_stuck {
                let obstacle = obstacle(self.file.location, &reasons);
                return Err(Error::stuck(holders.stall_timeout, vec![obstacle]));
            }
            rounds_before += 1;
        }
    }
}

impl File<'_> {
    /// Begins with the holder of `open`. At most two attempts run at once: the oldest, and the latest.
    async fn round(
        &self,
        mut open: Option<Link>,
        parts: &ChunkParts,
        rounds_before: u32,
        reasons: &mut Vec<String>,
    ) -> Result<Option<Delivery>, Error> {
        let (holders, mut tried, mut running) = (self.holders, Vec::new(), Vec::new());
        let mut late = None;
        loop {
            let linked = open.as_ref().map(|it| it.worker.clone());
            if let Some(worker) = linked.or_else(|| holders.best(self.location, &tried)) {
                // It counts at once, since the reader may not wait for the end of the race.
                late.into_iter().for_each(|it| holders.count_failure(it));
                tried.push(worker.id);
                let attempt = self.attempt(worker.clone(), open.take(), parts, rounds_before);
                running.truncate(1);
                running.push((worker, Box::pin(attempt)));
            }
            let Some(latest) = running.last().map(|it| it.0.id) else { return Ok(None) };
            let first = select_all(running.iter_mut().map(|it| &mut it.1));
            let first = timeout(holders.patience(), first).await.map(|it| (it.0, it.1));
            late = first.is_err().then_some(latest);
            match first {
                Ok((Ok(delivery), _)) => return Ok(Some(delivery)),
                Ok((Err(error), at)) => {
                    let (worker, _) = running.remove(at);
                    reasons.push(error.describe_remote(&worker.address)?);
                    holders.count_failure(worker.id);
                }
                Err(_) => {}
            }
        }
    }

    async fn attempt(
        &self,
        worker: WorkerStatus,
        open: Option<Link>,
        parts: &ChunkParts,
        rounds_before: u32,
    ) -> Result<Delivery, TransferError> {
        let (client, stall_time) = (self.holders.client, stall_time(rounds_before));
        let began = Instant::now();
        let idle = || Some(Link { stall_time, ..client.idle_links.take(&worker.address)? });
        if let Some(link) = open.or_else(idle) {
            match self.chunk_over(link, parts, began).await {
                // No failure: a worker closes a connection that was idle for long.
                Err(TransferError::Worker(it)) if !matches!(it, WireError::TimedOut { .. }) => {}
                outcome => return outcome,
            }
        }
        let connection =
            client.security.connect_within(&worker.address, Purpose::Data, stall_time).await?;
        self.chunk_over(Link { worker, connection, stall_time }, parts, began).await
    }

    async fn chunk_over(
        &self,
        mut link: Link,
        parts: &ChunkParts,
        began: Instant,
    ) -> Result<Delivery, TransferError> {
        let (location, stats) = (self.location.clone(), self.stats);
        let sums = match self.sums.get() {
            Some(sums) => sums,
            None => {
                let request = DataRequest::ChunkChecksums { location: location.clone(), stats };
                let bytes = SUM_BYTES * stats.bytes.div_ceil(CHUNK_BYTES);
                let encoded = link.ask(&request, bytes, &self.last_move).await?;
                let sums = ChunkSums::decode(&encoded, &stats);
                let sums = sums.ok_or(TransferError::File(Fault::Changed))?;
                self.sums.get_or_init(|| sums)
            }
        };
        let (index, is_whole) = (parts.index, parts.is_whole(stats.bytes));
        let ranges = if is_whole { Vec::new() } else { parts.ranges.clone() };
        let request = DataRequest::Chunk { location, stats, index, ranges };
        let mut chunk = link.ask(&request, parts.bytes() + 2 * SUM_BYTES, &self.last_move).await?;
        self.holders.received_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        let is_intact = match is_whole {
            true => sums.matches_chunk(index, &chunk),
            false => sums.verify_parts(index, &chunk) == Some(parts.bytes() as usize),
        };
        if !is_intact {
            return Err(TransferError::File(Fault::Changed));
        }
        chunk.truncate(parts.bytes() as usize);
        self.holders.note_chunk(link.worker.id, chunk.len(), began.elapsed());
        Ok((chunk, link))
    }
}

impl Link {
    /// Sends one request and collects its answer, which may be at most `bytes_max` long.
    async fn ask(
        &mut self,
        request: &DataRequest,
        bytes_max: u64,
        last_move: &LastMove,
    ) -> Result<Bytes, TransferError> {
        let mut watch = watch(&self.connection, &self.worker.address, self.stall_time, last_move);
        watch.run(self.connection.send(request)).await?;
        let mut answer = BytesMut::with_capacity(bytes_max as usize);
        loop {
            match watch.piece(&mut self.connection).await? {
                Piece::Bytes(bytes) if (answer.len() + bytes.len()) as u64 <= bytes_max => {
                    answer.extend_from_slice(&bytes);
                }
                Piece::End(outcome) => {
                    return outcome.map(|()| answer.freeze()).map_err(TransferError::File);
                }
                _ => return Err(TransferError::File(Fault::Changed)),
            }
        }
    }
}

/// Connections to holders that short reads have finished with, the latest last.
#[derive(Default)]
pub(crate) struct IdleLinks(Mutex<Vec<Link>>);

impl IdleLinks {
    fn put(&self, link: Link) {
        let mut links = self.0.lock().expect("not poisoned");
        if links.len() == IDLE_LINKS_MAX {
            links.remove(0);
        }
        links.push(link);
    }

    fn take(&self, address: &Address) -> Option<Link> {
        let mut links = self.0.lock().expect("not poisoned");
        links.iter().rposition(|it| it.worker.address == *address).map(|at| links.remove(at))
    }
}
