//! Segments that arrive over the network, fetched from a peer or uploaded by a client.

use std::io::Write;
use std::sync::Arc;
use std::time::Instant;

use lazyjoin_model::{FileFacts, KIB, Location, SegmentId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_rows::Checksummer;
use lazyjoin_wire::Meter;
use tokio::sync::OwnedSemaphorePermit;

use super::credit::Credit;
use super::{Peer, Setback};
use crate::disk::write_fault;
use crate::node::Node;
use crate::quota::Reservation;
use crate::store::{self, Draft};
use crate::traffic::Receipt;

const WRITE_BYTES: u64 = 128 * KIB;

/// Fetches a segment once it has a `turn`, which it gives up before it waits for the sync.
pub async fn copy(
    node: Arc<Node>,
    peer: Peer,
    (segment, facts): (SegmentId, FileFacts),
    turn: impl Future<Output = OwnedSemaphorePermit>,
    meter: Meter,
    mut receipt: Receipt,
) -> Result<(), Setback> {
    let queued = Instant::now();
    let mut turn = std::pin::pin!(futures::future::maybe_done(turn));
    // Takes its place in the queue before the look at the disk can change the order.
    let _ = futures::poll!(&mut turn);
    if store::has(&node, segment, facts).await {
        return Ok(());
    }
    turn.as_mut().await;
    let (turn, waited) = (turn.take_output(), queued.elapsed());

    let mut credit = Credit::new(facts.bytes, Instant::now());
    let (location, credit_bytes) = (Location::Store(segment), credit.grant().unwrap_or(0));
    let request = DataRequest::Read { location, facts, credit_bytes };
    let mut exchange = node.connections.ask(&peer, meter, &request).await?;
    let mut arrival = Arrival::new(node.clone(), segment, facts);
    while let Some(piece) = exchange.next().await? {
        let Piece::Bytes(bytes) = piece else {
            return Err(Setback::Broken("a block came in place of a file".into()));
        };
        receipt.copied(bytes.len() as u64);
        credit.receive(bytes.len() as u64, Instant::now());
        if let Some(bytes) = credit.grant() {
            exchange.grant(bytes).await?;
        }
        arrival.append(&bytes).await.map_err(Setback::of_arrival)?;
    }
    drop((turn, exchange));

    let (took, syncing) = (queued.elapsed() - waited, Instant::now());
    arrival.commit().await.map_err(Setback::of_arrival)?;
    receipt.settle();
    let (from, bytes, sync) = (peer.id.0, facts.bytes, syncing.elapsed());
    tracing::debug!(%segment, from, bytes, ?waited, ?took, ?sync, "copy");
    Ok(())
}

/// A segment on its way to the disk. Bytes that are not the promised ones are a [`Fault::Transfer`].
pub struct Arrival {
    node: Arc<Node>,
    segment: SegmentId,
    facts: FileFacts,
    lacking_bytes: u64,
    buffer: Vec<u8>,
    room: Reservation,
    /// Absent before the first write, and during each.
    written: Option<(Draft, Checksummer)>,
}

impl Arrival {
    pub fn new(node: Arc<Node>, segment: SegmentId, facts: FileFacts) -> Arrival {
        let (room, lacking_bytes) = (node.buffers.buffer(WRITE_BYTES), facts.bytes);
        Arrival { node, segment, facts, lacking_bytes, buffer: Vec::new(), room, written: None }
    }

    pub async fn append(&mut self, bytes: &[u8]) -> Result<(), Fault> {
        let too_long = || Fault::Transfer("the file is longer than promised".into());
        self.lacking_bytes =
            self.lacking_bytes.checked_sub(bytes.len() as u64).ok_or_else(too_long)?;
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= self.room.bytes() {
            self.written = Some(self.write().await?);
        }
        Ok(())
    }

    pub async fn commit(mut self) -> Result<(), Fault> {
        let (draft, checksummer) = self.write().await?;
        let Arrival { node, segment, facts, lacking_bytes, .. } = self;
        let sums = checksummer.finish();
        if lacking_bytes > 0 || sums.checksum() != facts.checksum {
            return Err(Fault::Transfer("the file does not have the promised checksum".into()));
        }
        node.sums.insert(sums);
        node.disk.chores.run(move || draft.commit(segment, &facts)).await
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
        self.node.disk.streams.run(write).await
    }
}
