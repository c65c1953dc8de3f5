//! Fetches verified pieces of files within the gateway's memory, and gives way to joins.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lazyjoin_client::FileBytes;
use lazyjoin_model::{KIB, KeyInfo};
use lazyjoin_wire::{Share, Shares};
use lazyjoin_worker::Guest;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::limits::permits;
use crate::refusal::Refusal;

/// The buffers of a connection to a holder.
const LINK_BYTES: u64 = 128 * KIB;
/// While the cluster has joins, only so many pieces are on their way at once. Links and disks are shared
/// by the number of transfers, so that bounds the readers' part of them however many readers there are.
const TURNS: usize = 2;
/// A turn ends after this at the latest, so that one stalled reader does not hold up the others.
const TURN_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Transfers {
    worker: &'static Guest,
    memory: Shares,
    memory_permits: usize,
    turns: Shares,
}

/// The right to fetch one piece.
pub(crate) struct Admission {
    memory: Share,
    sent: CancellationToken,
}

/// Holds a piece's memory until the last of its bytes has been written to a socket.
struct Piece {
    bytes: Bytes,
    _memory: Share,
    _sent: DropGuard,
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Transfers {
    pub fn new(worker: &'static Guest, memory_bytes: u64) -> Transfers {
        let memory_permits = permits(memory_bytes) as usize;
        let (memory, turns) = (Shares::with_reserve(memory_permits), Shares::in_turns(TURNS));
        Transfers { worker, memory, memory_permits, turns }
    }

    /// Whether a piece may be fetched while the one before it is still being sent.
    pub fn may_read_ahead(&self) -> bool {
        self.memory.available() > self.memory_permits / 2
    }

    /// Waits until the first piece of `range` may be fetched, for a reader or for the gateway itself.
    pub async fn admit(&self, reader: Option<&KeyInfo>, range: &Range<u64>) -> Admission {
        let (piece, sent) = (FileBytes::first_piece(range), CancellationToken::new());
        if self.worker.cluster_has_joins() {
            let turn = self.turns.take(reader, 1).await;
            let ending = timeout(TURN_TIME, sent.clone().cancelled_owned());
            tokio::spawn(async move { drop((ending.await, turn)) });
        }
        let bytes = piece.end - piece.start;
        let memory = self.memory.take(reader, permits(bytes + LINK_BYTES)).await;
        self.worker.pay(bytes as usize).await;
        Admission { memory, sent }
    }
}

impl Admission {
    /// It is cancelled once the piece has been dropped.
    pub fn sent(&self) -> CancellationToken {
        self.sent.clone()
    }

    /// Returns the first piece of `range`.
    pub async fn fetch(
        self,
        file: &mut FileBytes<'_>,
        range: &Range<u64>,
    ) -> Result<Bytes, Refusal> {
        Ok(self.hold(file.piece(range).await?))
    }

    /// Counts bytes that the gateway has made itself as this piece.
    pub fn hold(mut self, bytes: Bytes) -> Bytes {
        self.memory.give_back(permits(LINK_BYTES) as usize);
        Bytes::from_owner(Piece { bytes, _memory: self.memory, _sent: self.sent.drop_guard() })
    }
}
