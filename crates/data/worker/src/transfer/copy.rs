//! Stores files that arrive over the network, whether fetched from a peer or uploaded by a client.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use bytes::Bytes;
use lazyjoin_model::{FileStats, Location, SegmentId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_rows::Checksummer;
use lazyjoin_wire::Meter;
use tokio::sync::OwnedSemaphorePermit;

use super::credit::Credit;
use super::packing::Arriving;
use super::{Peer, TransferError};
use crate::disk::write_fault;
use crate::node::Node;
use crate::quota::Reservation;
use crate::store::{self, Draft};
use crate::traffic::ReceivedBytes;
use crate::waits::InputWatch;

/// Fetches the peer's file at `location` once it has a `turn`, which it gives up before it waits for the sync. If this
/// worker has a `twin` with the same checksum, it links that file under the segment's name instead.
pub async fn copy(
    mut file: IncomingFile,
    (peer, location): (Peer, Location),
    twin: Option<SegmentId>,
    turn: impl Future<Output = OwnedSemaphorePermit>,
    meter: Meter,
    mut received: ReceivedBytes,
) -> Result<(), TransferError> {
    let (node, segment, stats) = (file.node.clone(), file.segment, file.stats);
    let queued = Instant::now();
    let mut turn = std::pin::pin!(futures::future::maybe_done(turn));
    // Takes its place in the queue first, so that the check of the store cannot change the order.
    let _ = futures::poll!(&mut turn);
    if store::has(&node, segment, stats, &file.watch).await {
        return Ok(());
    }
    if let Some(twin) = twin
        && store::has(&node, twin, stats, &file.watch).await
    {
        let store = node.store.clone();
        let link = node.disk.file_ops.run(move || store.link(twin, segment, &stats));
        match link.stepping(file.watch.steps()).await {
            Ok(()) => {
                received.recomputed(stats.bytes);
                return Ok(());
            }
            // Not every file system has hard links.
            Err(fault) => tracing::debug!(%segment, %twin, %fault, "a twin was not linked"),
        }
    }
    turn.as_mut().await;
    let (turn, waited) = (turn.take_output(), queued.elapsed());

    let mut credit = Credit::new(stats.bytes, Instant::now());
    let credit_bytes = credit.grant().unwrap_or(0);
    let connections = &node.connections;
    let is_packed = !connections.is_fast_from(peer.id) && !connections.is_short_of_processors();
    let request = match location {
        Location::Store(segment) if is_packed => {
            DataRequest::ReadPacked { segment, stats, credit_bytes }
        }
        location => DataRequest::Read { location, stats, credit_bytes },
    };
    let (mut exchange, mut page) = (connections.ask(&peer, meter, &request).await?, None);
    let broken = |why: &str| TransferError::Broken(why.into());
    while let Some(piece) = exchange.next().await? {
        let (bytes, file_bytes) = match piece {
            Piece::Bytes(bytes) => (bytes.clone(), bytes.len() as u64),
            Piece::Packed { bytes, saved_bytes } if is_packed && page.is_none() => {
                let arriving = Arriving::new(&node, bytes, saved_bytes);
                page = Some(arriving.ok_or_else(|| broken("a packed page is too long"))?);
                file.saved_bytes.fetch_add(saved_bytes.into(), Ordering::Relaxed);
                (Bytes::new(), saved_bytes.into())
            }
            _ => return Err(broken("a block came in place of a file")),
        };
        received.copied(file_bytes);
        credit.receive(file_bytes, Instant::now());
        if let Some(bytes) = credit.grant() {
            exchange.grant(bytes).await?;
        }
        let appended = match page.as_mut().map(|it| it.append(&bytes)) {
            None => file.append(&bytes).await,
            Some(false) => Ok(()),
            Some(true) => {
                let mut whole = page.take().expect("it has just been appended to");
                let frame = whole.unpack(&node).await;
                file.append(&frame.ok_or_else(|| broken("a packed page is damaged"))?).await
            }
        };
        appended.map_err(TransferError::of_incoming_file)?;
    }
    drop((turn, exchange));

    let saved_bytes = file.saved_bytes.load(Ordering::Relaxed);
    let (took, syncing) = (queued.elapsed() - waited, Instant::now());
    file.commit().await.map_err(TransferError::of_incoming_file)?;
    received.mark_used();
    let (from, bytes, sync) = (peer.id.0, stats.bytes, syncing.elapsed());
    tracing::debug!(%segment, from, bytes, saved_bytes, ?waited, ?took, ?sync, "copy");
    Ok(())
}

/// Fails unless the disk would still have room for all of `--scratch`, or be a quarter empty.
pub async fn check_spare_room(node: &Node, bytes: u64) -> Result<(), TransferError> {
    let (disk, budget) = (node.disk.clone(), node.current_budget());
    let space = node.disk.file_ops.run(move || disk.space()).await;
    let space = space.map_err(|error| TransferError::Local(write_fault(error)))?;
    let scratch_bytes = budget.runs.scratch_bytes.saturating_add(budget.blocks.scratch_bytes);
    match space.free_bytes >= bytes.saturating_add(scratch_bytes.min(space.bytes / 4)) {
        true => Ok(()),
        false => Err(TransferError::Local(Fault::DiskFull)),
    }
}

/// A file on its way into the store. It appears there only if it has the length and the checksum in
/// `stats`, and fails with [`Fault::Transfer`] otherwise.
pub struct IncomingFile {
    pub node: Arc<Node>,
    pub segment: SegmentId,
    pub stats: FileStats,
    /// Its steps are those that it takes while it waits for a slow disk.
    pub watch: InputWatch,
    /// The bytes that packing has kept off the link.
    pub saved_bytes: Arc<AtomicU64>,
    lacking_bytes: u64,
    buffer: Vec<u8>,
    /// For the buffer. It is reserved with the first bytes, since a copy may wait long for its turn.
    memory: Option<Reservation>,
    /// Absent before the first write, and during each.
    written: Option<(Draft, Checksummer)>,
}

impl IncomingFile {
    pub fn new(node: Arc<Node>, segment: SegmentId, stats: FileStats) -> IncomingFile {
        let (memory, lacking_bytes) = (None, stats.bytes);
        IncomingFile {
            node,
            segment,
            stats,
            watch: InputWatch::default(),
            saved_bytes: Arc::default(),
            lacking_bytes,
            buffer: Vec::new(),
            memory,
            written: None,
        }
    }

    pub async fn append(&mut self, mut bytes: &[u8]) -> Result<(), Fault> {
        let too_long = || Fault::Transfer("the file is longer than promised".into());
        self.lacking_bytes =
            self.lacking_bytes.checked_sub(bytes.len() as u64).ok_or_else(too_long)?;
        let step_bytes = self.node.budget.copy_step_bytes().min(self.stats.bytes + 1);
        let memory = self.memory.get_or_insert_with(|| self.node.buffers.buffer(step_bytes));
        let step_bytes = memory.bytes();
        while !bytes.is_empty() {
            let room = step_bytes - self.buffer.len();
            let (now, later) = bytes.split_at(room.min(bytes.len()));
            self.buffer.reserve_exact(room);
            self.buffer.extend_from_slice(now);
            if now.len() == room {
                self.written = Some(self.write().await?);
            }
            bytes = later;
        }
        Ok(())
    }

    /// Returns once the file is synced.
    pub async fn commit(mut self) -> Result<(), Fault> {
        let (draft, checksummer) = self.write().await?;
        let IncomingFile { node, segment, stats, watch, lacking_bytes, .. } = self;
        let sums = checksummer.finish();
        if lacking_bytes > 0 || sums.checksum() != stats.checksum {
            return Err(Fault::Transfer("the file does not have the promised checksum".into()));
        }
        node.sums.insert(sums);
        node.disk.file_ops.run(move || draft.commit(segment, &stats)).stepping(watch.steps()).await
    }

    async fn write(&mut self) -> Result<(Draft, Checksummer), Fault> {
        let (written, bytes) = (self.written.take(), std::mem::take(&mut self.buffer));
        let store = self.node.store.clone();
        let write = move || {
            let begin = || Draft::create(store).map(|draft| (draft, Checksummer::new()));
            let (mut draft, mut checksummer) = written.map_or_else(begin, Ok)?;
            checksummer.update(&bytes);
            draft.write_all(&bytes).map_err(write_fault)?;
            Ok((draft, checksummer))
        };
        self.node.disk.streams.run(write).stepping(self.watch.steps()).await
    }
}
