//! Lets a pending node bootstrap an epoch from another's log.
//!
//! The node with the best log normally bootstraps. Behind a partial cut it may reach too few others
//! to do so, while a peer that reaches it and a majority would wait for it for ever. That peer then
//! borrows the log. The rules and the evidence are the same as for its own log, and a log does not
//! change while its node is pending, so it makes no difference to safety which of them bootstraps.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::members::{NodeId, PeerSet};
use crate::message::{Reply, Request};
use crate::raft::Snapshot;
use crate::store::{Stored, decode, encode, off_runtime};

/// Even the slowest link that a call allows for carries this in time.
const PIECE_BYTES: usize = 256 << 10;
/// How long the chosen node has to bootstrap by itself. Each member waits this much longer than the
/// one before it, because two rival epochs could split the majority.
const PATIENCE_STEP: Duration = Duration::from_millis(500);

/// The log of a pending node, which is encoded only if a peer asks for it.
pub(crate) struct Loan {
    stored: Stored,
    encoded: OnceLock<Bytes>,
}

impl Loan {
    pub fn new(stored: Stored) -> Arc<Self> {
        Arc::new(Self { stored, encoded: OnceLock::new() })
    }

    /// The encoded log from `offset` on, or its next piece. It is empty at the end.
    pub async fn piece(self: Arc<Self>, offset: usize) -> Option<Bytes> {
        let cut = move || {
            let Stored { epoch_info, snapshot, entries } = &self.stored;
            let parts = (epoch_info, &snapshot.meta, &snapshot.snapshot, entries);
            let all = self.encoded.get_or_init(|| encode(&parts).into());
            let rest = all.slice(offset.min(all.len())..);
            Ok(rest.slice(..PIECE_BYTES.min(rest.len())))
        };
        off_runtime(cut).await.ok()
    }
}

/// Fetches the log of the node that the rules have chosen, if that node does not bootstrap.
#[derive(Default)]
pub(crate) struct Borrower {
    /// The chosen node, and since when it has been that.
    lender: Option<(NodeId, Instant)>,
    log: Option<Stored>,
}

impl Borrower {
    /// Notes which other node the rules choose now, and returns whether its log has been fetched.
    pub fn has_log_of(&mut self, chosen: Option<NodeId>) -> bool {
        if self.lender.map(|(lender, _)| lender) != chosen {
            *self = Self { lender: chosen.map(|it| (it, Instant::now())), log: None };
        }
        self.log.is_some()
    }

    pub fn into_log(self) -> Option<Stored> {
        self.log
    }

    /// That may take long, so the rules must be asked again before the log is used.
    pub async fn fetch_if_due(&mut self, members: &PeerSet, own: NodeId) {
        let patience = PATIENCE_STEP * (own.member() as u32 + 1);
        if self.log.is_none()
            && let Some((lender, _)) = self.lender.filter(|(_, since)| since.elapsed() > patience)
        {
            self.log = fetch(members, lender).await;
        }
    }
}

async fn fetch(members: &PeerSet, of: NodeId) -> Option<Stored> {
    let (peer, mut bytes) = (members.peer(of.member())?, Vec::new());
    loop {
        match peer.call(&Request::Log { of, offset: bytes.len() }, &[]).await {
            Ok(Reply::Log(piece)) if piece.is_empty() => break,
            Ok(Reply::Log(piece)) => bytes.extend_from_slice(&piece),
            _ => return None,
        }
    }
    let (epoch_info, meta, snapshot, entries) = off_runtime(move || decode(&bytes)).await.ok()?;
    tracing::info!(peer = %peer.address, "borrowed the log of a coordinator that reaches too few");
    Some(Stored { epoch_info, snapshot: Snapshot { meta, snapshot }, entries })
}
