//! Fetches a small input file from all of its holders at once, each at its own pace.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazyjoin_model::{FileFacts, KIB, Location, SegmentId};
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_wire::Meter;

use super::{Arrival, Peer, Setback};
use crate::node::Node;

/// A lender's link crawls, and may have many loans to share. Its heartbeats wait behind a few of these.
const EXCERPT_BYTES: u64 = 8 * KIB;
const EXCERPTS_PER_LENDER: usize = 2;
/// Its queue may be many seconds long at first.
const FAILURES_PER_LENDER: usize = 4;
/// Bounds what waits in memory for an earlier excerpt.
const EXCERPTS_AHEAD_MAX: u64 = 64;

/// Stores the file as `copy`. It fails only once every lender has. `meter` counts what has arrived.
pub async fn borrow(
    node: Arc<Node>,
    lenders: Vec<Peer>,
    (copy, facts, location): (SegmentId, FileFacts, Location),
    meter: Meter,
) -> Result<(), Setback> {
    let fetch = async |lender, index: u64| {
        let start = index * EXCERPT_BYTES;
        let bytes = EXCERPT_BYTES.min(facts.bytes - start) as u32;
        let request = DataRequest::Excerpt { location: location.clone(), facts, start, bytes };
        (lender, index, excerpt(&node, lender, &request).await)
    };
    let count = facts.bytes.div_ceil(EXCERPT_BYTES);
    let mut idle = Vec::from_iter((0..EXCERPTS_PER_LENDER).flat_map(|_| &lenders));
    let mut failures_left = FAILURES_PER_LENDER * lenders.len();
    let (mut flights, mut early) = (FuturesUnordered::new(), BTreeMap::new());
    // How many lenders are being asked for each excerpt.
    let mut askers = BTreeMap::<u64, usize>::new();
    let (mut arrival, mut stored) = (Arrival::new(node.clone(), copy, facts), 0);
    while stored < count {
        // After a full queue, one connection may back off for long. So idle ones race it.
        for lender in idle.drain(..) {
            let lacking = (stored..count.min(stored + EXCERPTS_AHEAD_MAX))
                .filter(|it| !early.contains_key(it));
            let index = lacking
                .min_by_key(|it| askers.get(it).copied().unwrap_or(0))
                .expect("the next one is lacking");
            *askers.entry(index).or_default() += 1;
            flights.push(fetch(lender, index));
        }
        let nobody = || Setback::Broken("nobody lends the file".into());
        let (lender, index, outcome) = flights.next().await.ok_or_else(nobody)?;
        askers.entry(index).and_modify(|it| *it -= 1);
        match outcome {
            Ok(bytes) => {
                idle.push(lender);
                if index >= stored && !early.contains_key(&index) {
                    meter.count(bytes.len(), 0);
                    early.insert(index, bytes);
                }
            }
            Err(Setback::Broken(_)) if failures_left > 0 => {
                failures_left -= 1;
                idle.push(lender);
            }
            Err(setback) if flights.is_empty() => return Err(setback),
            Err(_) => {}
        }
        while let Some(bytes) = early.remove(&stored) {
            arrival.append(&bytes).await.map_err(Setback::of_arrival)?;
            askers.remove(&stored);
            stored += 1;
        }
    }
    arrival.commit().await.map_err(Setback::of_arrival)
}

async fn excerpt(node: &Node, lender: &Peer, request: &DataRequest) -> Result<Vec<u8>, Setback> {
    let mut exchange = node.connections.ask(lender, Meter::default(), request).await?;
    match exchange.next().await? {
        Some(Piece::Bytes(bytes)) if exchange.next().await?.is_none() => Ok(bytes.into()),
        _ => Err(Setback::Broken("an excerpt did not come as one piece".into())),
    }
}
