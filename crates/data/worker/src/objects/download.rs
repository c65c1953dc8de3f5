//! Lets a scan, which runs on a blocking thread, read an object. A task on the runtime does the
//! download and hands over one piece at a time, so at most a piece or two is in memory.
//!
//! One connection to a cloud's store is much slower than a worker's link. So if memory is to spare,
//! a large range is cut into parts, and the next few are downloaded while the scan takes the first.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::TryStreamExt;
use lazyjoin_model::{MIB, Object};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{FileError, ReadAt, Remote};
use tokio::sync::mpsc;

use super::bucket;
use crate::compute::Steps;
use crate::node::Node;
use crate::reader::cancellation;
use crate::waits::wait;

/// Less than this does not count as an answer, so a store that only trickles is taken for silent.
const ANSWER_BYTES_MIN: usize = 4 << 10;
/// A download takes a step for so many bytes, however they were cut into pieces.
pub const STEP_BYTES: u64 = 16 << 10;

/// A request for this much spends most of its time receiving, and not waiting for its first byte.
const PART_BYTES: u64 = 8 * MIB;
const PARTS_AT_ONCE: usize = 4;

type Pieces = mpsc::Receiver<Result<Bytes, Fault>>;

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

    /// The request ends when the receiver is dropped. At most `pieces_max` wait to be taken.
    fn request(&self, range: Range<u64>, pieces_max: usize) -> Pieces {
        let (object, size, (sender, receiver)) =
            (self.object.clone(), self.bytes, mpsc::channel(pieces_max));
        let node = self.node.clone();
        self.node.objects.runtime.spawn(async move {
            let relay = async {
                let bucket = bucket(&node, &object.url).await?;
                let mut request = node.objects.downloads.begin();
                let mut pieces = pin!(bucket.read(&object, size, range).await?);
                while let Some(piece) = pieces.try_next().await? {
                    node.connections.pay(piece.len(), 0).await;
                    request.note_received(piece.len());
                    // While the scan is not taking pieces, the link is not what is waited for.
                    drop(request);
                    sender.send(Ok(piece)).await.ok();
                    request = node.objects.downloads.begin();
                }
                Ok(())
            };
            let outcome = tokio::select! {
                outcome = relay => outcome,
                () = sender.closed() => Ok(()),
            };
            if let Err(fault) = outcome {
                sender.send(Err(fault)).await.ok();
            }
        });
        receiver
    }

    /// Passes the answer to one request, which must have `awaited` bytes, to `sink`.
    fn receive(
        &self,
        mut pieces: Pieces,
        mut awaited: u64,
        sink: &mut dyn FnMut(&[u8]) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        let wrong_length =
            || wrap_fault(Fault::StorageUnavailable("an answer had the wrong length".into()));
        loop {
            let arrived;
            (arrived, pieces) = wait(next_pieces(pieces)).map_err(wrap_fault)?;
            if self.cancelled.load(Ordering::Relaxed) {
                return Err(wrap_fault(cancellation()));
            }
            if arrived.is_empty() {
                break;
            }
            for piece in arrived {
                let before = awaited;
                awaited = awaited.checked_sub(piece.len() as u64).ok_or_else(wrong_length)?;
                self.steps.fetch_add(before / STEP_BYTES - awaited / STEP_BYTES, Ordering::Relaxed);
                sink(&piece)?;
            }
        }
        if awaited == 0 { Ok(()) } else { Err(wrong_length()) }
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
        let (bytes, buffers) = (range.end - range.start, &self.node.buffers);
        let ahead_bytes = bytes.min(PARTS_AT_ONCE as u64 * PART_BYTES);
        // The other half of the buffers is for serving pulls, and for uploads.
        let has_room = buffers.free_bytes() >= ahead_bytes + buffers.bytes_max() / 2;
        let memory = (bytes > PART_BYTES && has_room).then(|| buffers.charge(ahead_bytes));
        let (part_bytes, pieces_max) = match memory {
            Some(_) => (PART_BYTES, PART_BYTES as usize),
            None => (bytes.max(1), 1),
        };
        let mut parts = range.clone().step_by(part_bytes as usize).map(|start| {
            let end = range.end.min(start + part_bytes);
            (end - start, self.request(start..end, pieces_max))
        });
        let mut under_way = VecDeque::from_iter(parts.by_ref().take(PARTS_AT_ONCE));
        while let Some((bytes, pieces)) = under_way.pop_front() {
            self.receive(pieces, bytes, sink)?;
            under_way.extend(parts.next());
        }
        Ok(())
    }

    fn spill(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        self.steps.fetch_add(1, Ordering::Relaxed);
        Ok(Box::new(self.node.runs.spill(bytes, &Default::default()).map_err(io::Error::other)?))
    }
}

/// Returns none at the end of the answer.
async fn next_pieces(mut pieces: Pieces) -> Result<(Vec<Bytes>, Pieces), Fault> {
    let (mut arrived, mut bytes) = (Vec::new(), 0);
    while bytes < ANSWER_BYTES_MIN
        && let Some(piece) = pieces.recv().await.transpose()?
    {
        bytes += piece.len();
        arrived.push(piece);
    }
    Ok((arrived, pieces))
}

/// Carries a fault through the reader's error type. `file_fault` unwraps it again.
fn wrap_fault(fault: Fault) -> FileError {
    FileError::Io(io::Error::other(fault))
}
