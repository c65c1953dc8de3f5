//! Lets a scan, which runs on a blocking thread, read an object. A task on the runtime does the
//! download, over several connections if it has several ranges, and hands over one piece at a time. So
//! each connection has only a piece or two in memory.

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{KIB, Object};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{FileError, PREFETCH_BYTES, RangeSink, ReadAt, Remote};
use tokio::sync::mpsc;

use super::{bucket, pay};
use crate::compute::Steps;
use crate::node::Node;
use crate::reader::cancellation;
use crate::waits::wait;

/// Less than this does not count as an answer, so a store that only trickles is taken for silent.
const ANSWER_BYTES_MIN: usize = 4 << 10;
/// A download takes a step for so many bytes, however they were cut into pieces.
pub const STEP_BYTES: u64 = 16 << 10;

/// A connection's buffers, and the slab that it is filling.
const CONNECTION_BYTES: u64 = 768 * KIB;
const CONNECTIONS_MAX: u64 = 32;
/// All scans' prefetches together may take one part in so many of the runs' scratch.
const PREFETCH_SCRATCH_DIVISOR: u64 = 16;

/// Each has the position of its range.
type Piece = (usize, Bytes);
type Pieces = mpsc::Receiver<Result<Piece, Fault>>;

pub struct Download {
    node: Arc<Node>,
    object: Object,
    bytes: u64,
    cancelled: Arc<AtomicBool>,
    steps: Steps,
}

impl Download {
    pub fn of(
        node: &Arc<Node>,
        object: &Object,
        bytes: u64,
        cancelled: &Arc<AtomicBool>,
        steps: &Steps,
    ) -> Rc<dyn Remote> {
        Rc::new(Download {
            node: node.clone(),
            object: object.clone(),
            bytes,
            cancelled: cancelled.clone(),
            steps: steps.clone(),
        })
    }

    /// The requests end when the receiver is dropped.
    fn request(&self, ranges: Vec<Range<u64>>) -> Pieces {
        let (object, size, (sender, receiver)) =
            (self.object.clone(), self.bytes, mpsc::channel(1));
        let (node, connections) = (self.node.clone(), self.connections());
        self.node.objects.runtime.spawn(async move {
            let (node, object, sender) = (&node, &object, &sender);
            let relay = |(at, range)| async move {
                let bucket = bucket(node, &object.url).await?;
                let mut request = node.objects.downloads.begin();
                let mut pieces = pin!(bucket.read(object, size, range).await?);
                while let Some(piece) = pieces.try_next().await? {
                    pay(node, piece.len(), 0).await;
                    request.note_received(piece.len());
                    // While the scan is not taking pieces, the link is not what is waited for.
                    drop(request);
                    sender.send(Ok((at, piece))).await.ok();
                    request = node.objects.downloads.begin();
                }
                Ok(())
            };
            let relays = stream::iter(ranges).enumerate().map(relay).buffer_unordered(connections);
            let outcome = tokio::select! {
                outcome = relays.try_collect::<()>() => outcome,
                () = sender.closed() => Ok(()),
            };
            if let Err(fault) = outcome {
                sender.send(Err(fault)).await.ok();
            }
        });
        receiver
    }

    /// One more than have threads can be downloading.
    fn scans(&self) -> u64 {
        self.node.budget.workspaces as u64 + 1
    }
}

impl Remote for Download {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn fetch(
        &self,
        range: Range<u64>,
        sink: &mut dyn FnMut(&[u8]) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        self.fetch_each(&[range], &mut |_, bytes| sink(bytes))
    }

    fn fetch_each(&self, ranges: &[Range<u64>], sink: &mut RangeSink) -> Result<(), FileError> {
        let wrong_length =
            || wrap_fault(Fault::StorageUnavailable("an answer had the wrong length".into()));
        // The scan's own memory has room for the first connection.
        let others = ranges.len().min(self.connections()).saturating_sub(1);
        let _memory = self.node.buffers.charge(others as u64 * CONNECTION_BYTES);
        let mut awaited = Vec::from_iter(ranges.iter().map(|it| it.end - it.start));
        let mut pieces = self.request(ranges.to_vec());
        loop {
            let arrived;
            (arrived, pieces) = wait(next_pieces(pieces)).map_err(wrap_fault)?;
            if self.cancelled.load(Ordering::Relaxed) {
                return Err(wrap_fault(cancellation()));
            }
            if arrived.is_empty() {
                break;
            }
            for (at, piece) in arrived {
                let before = awaited[at];
                awaited[at] = before.checked_sub(piece.len() as u64).ok_or_else(wrong_length)?;
                self.steps
                    .fetch_add(before / STEP_BYTES - awaited[at] / STEP_BYTES, Ordering::Relaxed);
                sink(at, &piece)?;
            }
        }
        if awaited.iter().all(|&it| it == 0) { Ok(()) } else { Err(wrong_length()) }
    }

    /// The other half of the buffers is for serving pulls, and for uploads.
    fn connections(&self) -> usize {
        (1 + self.node.budget.buffer_bytes / 2 / self.scans() / CONNECTION_BYTES)
            .min(CONNECTIONS_MAX) as usize
    }

    fn prefetch_bytes_max(&self) -> u64 {
        let bytes =
            self.node.current_budget().runs.scratch_bytes / PREFETCH_SCRATCH_DIVISOR / self.scans();
        bytes.clamp(PREFETCH_BYTES, 4 * PREFETCH_BYTES)
    }

    fn spill(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        self.steps.fetch_add(1, Ordering::Relaxed);
        Ok(Box::new(self.node.runs.spill(bytes, &Default::default()).map_err(io::Error::other)?))
    }
}

/// Returns none at the end of the answer.
async fn next_pieces(mut pieces: Pieces) -> Result<(Vec<Piece>, Pieces), Fault> {
    let (mut arrived, mut bytes) = (Vec::new(), 0);
    while bytes < ANSWER_BYTES_MIN
        && let Some(piece) = pieces.recv().await.transpose()?
    {
        bytes += piece.1.len();
        arrived.push(piece);
    }
    Ok((arrived, pieces))
}

/// Carries a fault through the reader's error type. `file_fault` unwraps it again.
fn wrap_fault(fault: Fault) -> FileError {
    FileError::Io(io::Error::other(fault))
}
