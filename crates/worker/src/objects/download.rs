//! An object, as a scan sees it. The runtime does the waiting, and the scan's thread takes the
//! bytes as they come, so no more than a piece or two is ever in memory.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use lazyjoin_model::Object;
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{FileError, ReadAt, Remote};
use tokio::sync::mpsc;

use crate::compute::Steps;
use crate::node::Node;
use crate::reading::cancellation;

/// How often a scan that waits for S3 looks whether it is still wanted.
const WAKING_GAP: Duration = Duration::from_millis(200);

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

    /// The request ends when the receiver is dropped. An empty piece only wakes the reader.
    fn request(&self, range: Range<u64>) -> Result<mpsc::Receiver<Result<Bytes, Fault>>, Fault> {
        let bucket = self.node.objects.buckets.of(&self.object.url)?;
        let (object, size, (sender, receiver)) =
            (self.object.clone(), self.bytes, mpsc::channel(1));
        let node = self.node.clone();
        self.node.objects.runtime.spawn(async move {
            let relay = async {
                let mut pieces = pin!(bucket.read(&object, size, range).await?);
                while let Some(piece) = pieces.try_next().await? {
                    node.connections.pay(piece.len(), 0).await;
                    sender.send(Ok(piece)).await.ok();
                }
                Ok(())
            };
            let outcome = tokio::select! {
                outcome = relay => outcome,
                () = sender.closed() => Ok(()),
                never = keep_waking(&sender) => match never {},
            };
            if let Err(fault) = outcome {
                sender.send(Err(fault)).await.ok();
            }
        });
        Ok(receiver)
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
        let mut awaited = range.end - range.start;
        let mut pieces = self.request(range).map_err(carry)?;
        let misshapen = || carry(Fault::S3Unavailable("an answer had the wrong length".into()));
        while let Some(piece) = pieces.blocking_recv() {
            if self.cancelled.load(Ordering::Relaxed) {
                return Err(carry(cancellation()));
            }
            let piece = piece.map_err(carry)?;
            awaited = awaited.checked_sub(piece.len() as u64).ok_or_else(misshapen)?;
            sink(&piece)?;
        }
        if awaited == 0 { Ok(()) } else { Err(misshapen()) }
    }

    fn stow(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        self.steps.fetch_add(1, Ordering::Relaxed);
        self.node.runs.spill(bytes).map_err(io::Error::other)
    }
}

async fn keep_waking(sender: &mpsc::Sender<Result<Bytes, Fault>>) -> Infallible {
    loop {
        tokio::time::sleep(WAKING_GAP).await;
        sender.try_send(Ok(Bytes::new())).ok();
    }
}

/// `file_fault` takes it out again.
fn carry(fault: Fault) -> FileError {
    FileError::Io(io::Error::other(fault))
}
