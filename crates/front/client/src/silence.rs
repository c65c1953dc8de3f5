//! Timeouts that measure silence, and not how long a transfer takes.

use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use lazyjoin_model::{Address, Effort};
use lazyjoin_protocol::data::Piece;
use lazyjoin_wire::{Connection, Meter, Unacknowledged, WireError};
use tokio::time::{Instant, timeout};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Requests, refusals and short answers stay below this, and so are never progress.
const CHATTER_BYTES_MAX: u64 = 32 << 10;
/// About how much of a file a worker has read for its checksums when it sends an empty piece.
const CHECKED_BYTES_PER_PIECE: u64 = 256 << 10;

/// When the bytes of one file or one message last moved, over all attempts to transfer it.
#[derive(Default)]
pub(crate) struct LastMove(Mutex<(Effort, Option<Instant>)>);

impl LastMove {
    /// The later of the last move and `start`.
    pub fn or_later(&self, start: Instant) -> Instant {
        self.state().1.map_or(start, |at| at.max(start))
    }

    fn note(&self, from: u64, to: u64) {
        let (effort, at) = &mut *self.state();
        if effort.advance(from, to) && to > CHATTER_BYTES_MAX {
            *at = Some(Instant::now());
        }
    }

    fn state(&self) -> MutexGuard<'_, (Effort, Option<Instant>)> {
        self.0.lock().expect("not poisoned")
    }
}

/// Watches one attempt at a transfer.
pub(crate) struct Watch<'a> {
    node: &'a Address,
    limit: Duration,
    /// Whether `limit` applies to each step as a whole, so that a node that crawls is given up.
    is_impatient: bool,
    last_move: &'a LastMove,
    meter: Meter,
    unacknowledged: Unacknowledged,
    moved_bytes: u64,
    checked_bytes: u64,
}

impl<'a> Watch<'a> {
    pub fn new(
        connection: &Connection,
        node: &'a Address,
        limit: Duration,
        last_move: &'a LastMove,
    ) -> Watch<'a> {
        let (meter, unacknowledged) = (Meter::default(), connection.unacknowledged());
        connection.attach_meter(meter.clone());
        Watch {
            node,
            limit,
            is_impatient: false,
            last_move,
            meter,
            unacknowledged,
            moved_bytes: 0,
            checked_bytes: 0,
        }
    }

    pub fn impatient(self, is_impatient: bool) -> Watch<'a> {
        Watch { is_impatient, ..self }
    }

    pub fn extend_limit(&mut self, by: Duration) {
        self.limit += by;
    }

    /// Runs one step of the transfer, unless the connection falls silent.
    pub async fn run<T>(
        &mut self,
        step: impl Future<Output = Result<T, WireError>>,
    ) -> Result<T, WireError> {
        let (mut step, mut since) = (pin!(step), Instant::now());
        while since.elapsed() < self.limit {
            let outcome = timeout(SAMPLE_INTERVAL, &mut step).await;
            if self.has_moved() && !self.is_impatient {
                since = Instant::now();
            }
            if let Ok(outcome) = outcome {
                return outcome;
            }
        }
        Err(WireError::TimedOut { address: self.node.clone(), limit: self.limit })
    }

    /// Receives the next piece of a file. The worker's reading for its checksums is progress too.
    pub async fn piece(&mut self, connection: &mut Connection) -> Result<Piece, WireError> {
        let piece = self.run(connection.recv()).await?;
        if matches!(&piece, Piece::Bytes(bytes) if bytes.is_empty()) {
            self.checked_bytes += CHECKED_BYTES_PER_PIECE;
            self.has_moved();
        }
        Ok(piece)
    }

    fn has_moved(&mut self) -> bool {
        let sent = self.meter.bytes_written().saturating_sub(self.unacknowledged.bytes() as u64);
        let before = self.moved_bytes;
        self.moved_bytes = before.max(self.meter.bytes_read() + sent + self.checked_bytes);
        self.last_move.note(before, self.moved_bytes);
        self.moved_bytes > before
    }
}
