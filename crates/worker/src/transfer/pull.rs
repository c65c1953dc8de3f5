//! Carries out one pull. Its blocks reach the claim all together, or not at all.

use std::sync::Arc;
use std::time::Instant;

use lazyjoin_model::Tally;
use lazyjoin_protocol::data::{DataRequest, Piece, Pull};
use lazyjoin_rows::{BlockHandle, Content, StoredBlock};
use lazyjoin_wire::Meter;

use super::{Peer, Setback};
use crate::node::Node;
use crate::runs::Encoder;
use crate::spool::{Handle, SpoolWriter};
use crate::traffic::{Counters, Receipt};

pub struct Delivery {
    pub blocks: Vec<StoredBlock<Handle>>,
    pub bytes: u64,
    /// The rows that the pull's filter ruled out, if it had one.
    pub dropped: Option<Tally>,
    pub receipt: Receipt,
}

/// Pulls from `peer`, or without one from this worker's own runs.
pub async fn pull(
    node: Arc<Node>,
    peer: Option<Peer>,
    pull: Pull,
    meter: Meter,
    counters: Counters,
) -> Result<Delivery, Setback> {
    let (began, partitions) = (Instant::now(), pull.partitions);
    let splits = [&pull.rows, &pull.keys].map(|it| it.left.len() + it.right.len());
    let mut spool = SpoolWriter::new(&node, &counters);
    let mut receipt = Receipt::new(counters.clone());
    let mut first_byte = None;
    let mut dropped = pull.filter.as_ref().map(|_| Tally::default());
    let mut key_rows_sent = None;
    match &peer {
        Some(peer) => {
            let request = DataRequest::Pull(pull.clone());
            let mut exchange = node.connections.ask(peer, meter, &request).await?;
            first_byte = Some(began.elapsed());
            while let Some(piece) = exchange.next().await? {
                match (piece, &mut dropped) {
                    (Piece::Dropped(tally), Some(dropped)) => *dropped += tally,
                    (Piece::KeyRows(rows), _) => key_rows_sent = Some(rows),
                    (piece, _) => take_piece(piece, &pull, &mut spool, &mut receipt).await?,
                }
            }
        }
        None => key_rows_sent = Some(encode_here(&node, &pull, &mut spool, &mut dropped).await?),
    }
    if spool.lacking() > 0 {
        return Err(Setback::Broken("the answer ended inside a block".into()));
    }
    let blocks = spool.finish().await.map_err(Setback::Local)?;
    // A lost key would make its partners stand alone, and no tally would show it.
    if pull.wants_keys() && key_rows_sent != Some(StoredBlock::key_rows(&blocks)) {
        return Err(Setback::Broken("the keys that came are not those that were sent".into()));
    }
    let bytes = blocks.iter().map(|block| block.handle.bytes()).sum();
    let (from, took) = (peer.map(|peer| peer.id.0), began.elapsed());
    let (splits, count) = (splits[0] + splits[1], blocks.len());
    tracing::debug!(from, ?partitions, splits, blocks = count, bytes, ?first_byte, ?took, "pull");
    Ok(Delivery { blocks, bytes, dropped, receipt })
}

async fn take_piece(
    piece: Piece,
    pull: &Pull,
    spool: &mut SpoolWriter<'_>,
    receipt: &mut Receipt,
) -> Result<(), Setback> {
    match piece {
        Piece::Block { side, keys_only, partition, rows, bytes } if spool.lacking() == 0 => {
            let (content, splits) =
                if keys_only { (Content::Keys, &pull.keys) } else { (Content::Rows, &pull.rows) };
            if splits[side].is_empty() || !pull.partitions.contains(partition) {
                return Err(Setback::Broken("a block came that was not asked for".into()));
            }
            spool.begin(StoredBlock { side, content, partition, rows, handle: bytes });
            Ok(())
        }
        Piece::Bytes(bytes) if bytes.len() as u64 <= spool.lacking() => {
            receipt.shuffled(bytes.len() as u64);
            spool.append(&bytes).await.map_err(Setback::Local)
        }
        _ => Err(Setback::Broken("a block's bytes disagree with its header".into())),
    }
}

/// Returns the rows of the keys-only blocks that it made.
async fn encode_here(
    node: &Arc<Node>,
    pull: &Pull,
    spool: &mut SpoolWriter<'_>,
    dropped: &mut Option<Tally>,
) -> Result<u64, Setback> {
    let mut key_rows_made = 0;
    let mut next = Some(Encoder::new(node.clone(), pull).map_err(Setback::Refused)?.encode());
    while let Some(encoding) = next {
        let mut batch = encoding.await.map_err(Setback::Refused)?;
        next = batch.rest.take().map(Encoder::encode);
        *dropped = dropped.map(|earlier| earlier + batch.dropped);
        key_rows_made += StoredBlock::key_rows(&batch.blocks);
        for StoredBlock { side, content, partition, rows, handle } in batch.blocks.drain(..) {
            spool.begin(StoredBlock { side, content, partition, rows, handle: handle.bytes() });
            let mut parts = handle.parts(node);
            while let Some(part) = parts.next().await.map_err(Setback::Refused)? {
                spool.append(&part).await.map_err(Setback::Local)?;
            }
        }
    }
    Ok(key_rows_made)
}
