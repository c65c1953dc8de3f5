//! Makes a temporary replica of an input file. If it is given several holders, they are all very slow.
//! It then asks all of them at once for small ranges, so each contributes as much as its link allows.

use std::collections::BTreeMap;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazyjoin_model::{KIB, Location};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_wire::Meter;
use tokio::sync::OwnedSemaphorePermit;

use super::{IncomingFile, Peer, TransferError, copy};
use crate::disk::write_fault;
use crate::node::Node;
use crate::store;
use crate::traffic::{Counters, ReceivedBytes};

/// Small, because a holder's heartbeats wait behind a few of these, from every replica being made.
const RANGE_BYTES: u64 = 8 * KIB;
const RANGES_PER_HOLDER: usize = 2;
/// A holder's queue may be many seconds long at first, so requests to it may time out.
const FAILURES_PER_HOLDER: usize = 4;
/// Bounds the ranges that wait in memory for an earlier one.
const RANGES_AHEAD_MAX: u64 = 64;

/// A replica stays until its job ends, and its runs and the job's segments need the same disk. So one is
/// taken only if the disk has room for all of them this many times over.
const ROOM_PER_REPLICA_BYTE: u64 = 2;

/// Fetches the file at `location`. With it, this worker has `all_bytes` of replicas. `meter` counts what
/// has arrived.
pub async fn replicate(
    file: IncomingFile,
    location: Location,
    mut holders: Vec<Peer>,
    all_bytes: u64,
    turn: impl Future<Output = OwnedSemaphorePermit>,
    meter: Meter,
) -> Result<(), TransferError> {
    let node = file.node.clone();
    if store::has(&node, file.segment, file.stats, &file.watch).await {
        return Ok(());
    }
    let disk = node.disk.clone();
    let free_bytes = node.disk.file_ops.run(move || disk.free_bytes()).await;
    let free_bytes = free_bytes.map_err(|error| TransferError::Local(write_fault(error)))?;
    if free_bytes < all_bytes.saturating_mul(ROOM_PER_REPLICA_BYTE) {
        return Err(TransferError::Local(Fault::DiskFull));
    }
    // Ranges cost a round trip each, which a large file from one holder cannot afford.
    if holders.len() == 1 && file.stats.bytes > RANGE_BYTES * RANGES_AHEAD_MAX {
        let uncounted = ReceivedBytes::new(Counters::default());
        return copy(file, (holders.remove(0), location), None, turn, meter, uncounted).await;
    }
    fetch_ranges(file, location, holders, meter).await
}

/// Fails only once every holder has.
async fn fetch_ranges(
    mut file: IncomingFile,
    location: Location,
    holders: Vec<Peer>,
    meter: Meter,
) -> Result<(), TransferError> {
    let (node, stats) = (file.node.clone(), file.stats);
    let fetch = async |holder, index: u64| {
        let start = index * RANGE_BYTES;
        let bytes = RANGE_BYTES.min(stats.bytes - start) as u32;
        let request = DataRequest::ReadRange { location: location.clone(), stats, start, bytes };
        (holder, index, read_range(&node, holder, &request).await)
    };
    let count = stats.bytes.div_ceil(RANGE_BYTES);
    let mut idle = Vec::from_iter((0..RANGES_PER_HOLDER).flat_map(|_| &holders));
    let mut failures_left = FAILURES_PER_HOLDER * holders.len();
    let (mut requests, mut out_of_order) = (FuturesUnordered::new(), BTreeMap::new());
    // How many holders are being asked for each range.
    let mut requests_by_range = BTreeMap::<u64, usize>::new();
    let mut stored = 0;
    while stored < count {
        // After losing packets, one connection may back off for a long time. So once every range has
        // been asked for, idle holders are asked for those that are still awaited.
        for holder in idle.drain(..) {
            let lacking = (stored..count.min(stored + RANGES_AHEAD_MAX))
                .filter(|it| !out_of_order.contains_key(it));
            let index = lacking
                .min_by_key(|it| requests_by_range.get(it).copied().unwrap_or(0))
                .expect("the next one is lacking");
            *requests_by_range.entry(index).or_default() += 1;
            requests.push(fetch(holder, index));
        }
        let nobody = || TransferError::Broken("nobody serves the file".into());
        let (holder, index, outcome) = requests.next().await.ok_or_else(nobody)?;
        requests_by_range.entry(index).and_modify(|it| *it -= 1);
        match outcome {
            Ok(bytes) => {
                idle.push(holder);
                if index >= stored && !out_of_order.contains_key(&index) {
                    meter.count(bytes.len(), 0);
                    out_of_order.insert(index, bytes);
                }
            }
            Err(TransferError::Broken(_)) if failures_left > 0 => {
                failures_left -= 1;
                idle.push(holder);
            }
            Err(error) if requests.is_empty() => return Err(error),
            Err(_) => {}
        }
        while let Some(bytes) = out_of_order.remove(&stored) {
            file.append(&bytes).await.map_err(TransferError::of_incoming_file)?;
            requests_by_range.remove(&stored);
            stored += 1;
        }
    }
    file.commit().await.map_err(TransferError::of_incoming_file)
}

pub async fn read_range(
    node: &Node,
    holder: &Peer,
    request: &DataRequest,
) -> Result<Vec<u8>, TransferError> {
    let mut exchange = node.connections.ask(holder, Meter::default(), request).await?;
    loop {
        return match exchange.next().await? {
            // A holder that computes checksums says so meanwhile.
            Some(Piece::Bytes(bytes)) if bytes.is_empty() => continue,
            Some(Piece::Bytes(bytes)) if exchange.next().await?.is_none() => Ok(bytes.into()),
            _ => Err(TransferError::Broken("a range did not come as one piece".into())),
        };
    }
}
