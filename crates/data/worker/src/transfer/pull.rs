//! Carries out one pull: one request to one sender, for the blocks of one task. The task gets all of
//! those blocks or none, which is what lets a failed pull be repeated without doubling rows.

use std::sync::Arc;
use std::time::Instant;

use lazyjoin_model::RowChecksum;
use lazyjoin_protocol::data::{DataRequest, Piece, Pull};
use lazyjoin_rows::{BlockHandle, Content, KeyFilter, StoredBlock};
use lazyjoin_wire::Meter;

use super::{Peer, TransferError};
use crate::node::Node;
use crate::runs::Encoder;
use crate::spool::{Handle, SpoolWriter};
use crate::traffic::{Counters, ReceivedBytes};

/// What a completed pull brought.
pub struct Delivery {
    pub blocks: Vec<StoredBlock<Handle>>,
    pub bytes: u64,
    /// The rows that the pull's filter ruled out, if it had one.
    pub dropped: Option<RowChecksum>,
    pub received: ReceivedBytes,
}

/// Pulls from `peer`, or without one from this worker's own runs.
pub async fn pull(
    node: Arc<Node>,
    peer: Option<Peer>,
    mut pull: Pull,
    meter: Meter,
    mut spool: SpoolWriter,
    counters: Counters,
) -> Result<Delivery, TransferError> {
    if peer.as_ref().is_none_or(|peer| node.connections.is_fast_from(peer.id)) {
        pull.level = lazyjoin_rows::light_level(node.budget.workspace_bytes as usize);
    }
    let (began, partitions) = (Instant::now(), pull.partitions);
    let splits = [&pull.rows, &pull.keys].map(|it| it.left.len() + it.right.len());
    let mut received = ReceivedBytes::new(counters.clone());
    let mut first_byte = None;
    let mut dropped = Dropped::new(&pull);
    let mut key_rows_sent = None;
    match &peer {
        Some(peer) => {
            let request = DataRequest::Pull(pull.clone());
            let mut exchange = node.connections.ask(peer, meter, &request).await?;
            first_byte = Some(began.elapsed());
            while let Some(piece) = exchange.next().await? {
                match piece {
                    Piece::Dropped { rows, filter_digest } => dropped.add(rows, filter_digest)?,
                    Piece::KeyRows(rows) => key_rows_sent = Some(rows),
                    piece => take_piece(piece, &pull, &mut spool, &mut received).await?,
                }
            }
        }
        None => key_rows_sent = Some(pull_locally(&node, &pull, &mut spool, &mut dropped).await?),
    }
    if spool.lacking_bytes() > 0 {
        return Err(TransferError::Broken("the answer ended inside a block".into()));
    }
    let blocks = spool.finish();
    // Keys that travel alone are in no row checksum. A lost one would make the rows that match it look
    // unmatched, so they are counted at both ends.
    if pull.wants_keys() && key_rows_sent != Some(StoredBlock::key_rows(&blocks)) {
        return Err(TransferError::Broken(
            "the keys that came are not those that were sent".into(),
        ));
    }
    let bytes = blocks.iter().map(|block| block.handle.bytes()).sum();
    let (from, took) = (peer.map(|peer| peer.id.0), began.elapsed());
    let (splits, count) = (splits[0] + splits[1], blocks.len());
    tracing::debug!(from, ?partitions, splits, blocks = count, bytes, ?pull.level, ?first_byte, ?took, "pull");
    Ok(Delivery { blocks, bytes, dropped: dropped.filter_digest.map(|_| dropped.rows), received })
}

/// The rows that a pull's filter has ruled out so far.
struct Dropped {
    rows: RowChecksum,
    /// That of the filter which was sent, if one was.
    filter_digest: Option<u64>,
}

impl Dropped {
    fn new(pull: &Pull) -> Dropped {
        let filter_digest = pull.filter.as_ref().map(|(_, bytes)| KeyFilter::digest_of(bytes));
        Dropped { rows: RowChecksum::default(), filter_digest }
    }

    fn add(&mut self, rows: RowChecksum, filter_digest: u64) -> Result<(), TransferError> {
        if self.filter_digest != Some(filter_digest) {
            return Err(TransferError::Broken(
                "rows were dropped by a filter that was not sent".into(),
            ));
        }
        self.rows += rows;
        Ok(())
    }
}

async fn take_piece(
    piece: Piece,
    pull: &Pull,
    spool: &mut SpoolWriter,
    received: &mut ReceivedBytes,
) -> Result<(), TransferError> {
    match piece {
        Piece::Block { side, keys_only, partition, rows, bytes } if spool.lacking_bytes() == 0 => {
            let (content, splits) =
                if keys_only { (Content::Keys, &pull.keys) } else { (Content::Rows, &pull.rows) };
            if splits[side].is_empty() || !pull.partitions.contains(partition) {
                return Err(TransferError::Broken("a block came that was not asked for".into()));
            }
            spool.begin(StoredBlock { side, content, partition, rows, handle: bytes });
            Ok(())
        }
        Piece::Bytes(bytes) if bytes.len() <= spool.lacking_bytes() => {
            received.shuffled(bytes.len() as u64);
            spool.append(&bytes).await.map_err(TransferError::Local)
        }
        _ => Err(TransferError::Broken("a block's bytes disagree with its header".into())),
    }
}

/// Answers the pull from this worker's own runs. Returns the rows of the keys-only blocks.
async fn pull_locally(
    node: &Arc<Node>,
    pull: &Pull,
    spool: &mut SpoolWriter,
    dropped: &mut Dropped,
) -> Result<u64, TransferError> {
    let mut key_rows_made = 0;
    let mut next = Some(Encoder::new(node.clone(), pull).map_err(TransferError::Refused)?.encode());
    while let Some(encoding) = next {
        let mut batch = encoding.await.map_err(TransferError::Refused)?;
        next = batch.rest.take().map(Encoder::encode);
        if let Some((rows, filter_digest)) = batch.dropped {
            dropped.add(rows, filter_digest)?;
        }
        key_rows_made += StoredBlock::key_rows(&batch.blocks);
        for StoredBlock { side, content, partition, rows, handle } in batch.blocks.drain(..) {
            spool.begin(StoredBlock { side, content, partition, rows, handle: handle.bytes() });
            let mut parts = handle.parts(node);
            while let Some(part) = parts.next().await.map_err(TransferError::Refused)? {
                spool.take(part).await.map_err(TransferError::Local)?;
            }
        }
    }
    Ok(key_rows_made)
}
