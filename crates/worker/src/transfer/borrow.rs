//! Fetches a small input file from all of its holders at once, each at its own pace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazyjoin_model::{FileFacts, KIB, Location, SegmentId};
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_wire::Meter;

use super::{Arrival, Peer, Setback};
use crate::node::Node;

/// A lender's link crawls, and its heartbeats wait behind all that it has been asked for.
const EXCERPT_BYTES: u64 = 16 * KIB;
const EXCERPTS_PER_LENDER: usize = 2;
/// Bounds what waits in memory for an earlier excerpt.
const EXCERPTS_AHEAD_MAX: u64 = 32;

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
    let mut idle = Vec::from_iter((0..EXCERPTS_PER_LENDER).flat_map(|_| &lenders));
    let mut wanted = BTreeSet::from_iter(0..facts.bytes.div_ceil(EXCERPT_BYTES));
    let (mut flights, mut early, mut stored) = (FuturesUnordered::new(), BTreeMap::new(), 0);
    let mut arrival = Arrival::new(node.clone(), copy, facts);
    let mut setback = Setback::Broken("nobody lends the file".into());
    loop {
        while let Some(&index) = wanted.first().filter(|&&it| it < stored + EXCERPTS_AHEAD_MAX)
            && let Some(lender) = idle.pop()
        {
            wanted.remove(&index);
            flights.push(fetch(lender, index));
        }
        match flights.next().await {
            Some((lender, index, Ok(bytes))) => {
                meter.count(bytes.len(), 0);
                idle.push(lender);
                early.insert(index, bytes);
            }
            Some((_, index, Err(latest))) => {
                wanted.insert(index);
                setback = latest;
            }
            None if wanted.is_empty() => {
                return arrival.commit().await.map_err(Setback::of_arrival);
            }
            None => return Err(setback),
        }
        while let Some(bytes) = early.remove(&stored) {
            arrival.append(&bytes).await.map_err(Setback::of_arrival)?;
            stored += 1;
        }
    }
}

async fn excerpt(node: &Node, lender: &Peer, request: &DataRequest) -> Result<Vec<u8>, Setback> {
    let mut exchange = node.links.ask(lender, Meter::default(), request).await?;
    match exchange.next().await? {
        Some(Piece::Bytes(bytes)) if exchange.next().await?.is_none() => Ok(bytes.into()),
        _ => Err(Setback::Broken("an excerpt did not come as one piece".into())),
    }
}
