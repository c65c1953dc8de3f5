//! The sending half of a connection. A frame is its length, as a big-endian `u32`, then its bytes.

use std::sync::Arc;

use bytes::Buf;
use serde::Serialize;
use tokio::io::{AsyncWriteExt, WriteHalf};

use crate::WireError;
use crate::socket::{Socket, Transport};

pub(crate) const HEADER_BYTES: usize = 4;

/// Dropping it ends the stream: the peer reads what was flushed, then [`WireError::Closed`].
pub struct Sender {
    stream: WriteHalf<Box<dyn Transport>>,
    socket: Arc<Socket>,
    queued: Vec<u8>,
    /// Set while a write is under way. If that write is cancelled or fails, this stays set, because
    /// part of a frame may have been sent.
    torn: bool,
}

impl Sender {
    pub(crate) fn new(stream: WriteHalf<Box<dyn Transport>>, socket: Arc<Socket>) -> Self {
        Self { stream, socket, queued: Vec::new(), torn: false }
    }

    /// Sends all that is queued and then `message`. If any send or flush is cancelled, later ones
    /// fail with [`WireError::Truncated`]: the peer never sees parts of two frames as one.
    pub async fn send<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), WireError> {
        self.queue(message)?;
        self.flush().await
    }

    /// Sends all that is queued and then one frame, without copying it first.
    pub async fn send_bytes(&mut self, frame: &[u8]) -> Result<(), WireError> {
        self.send_parts(&[], frame).await
    }

    /// The same for a frame that is `head` and then `tail`. Only `head` is copied.
    pub async fn send_parts(&mut self, head: &[u8], tail: &[u8]) -> Result<(), WireError> {
        self.queued.extend(header(head.len() + tail.len())?);
        self.queued.extend_from_slice(head);
        self.write(tail).await
    }

    /// Holds `message` in memory until the next send or flush.
    pub fn queue<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), WireError> {
        let start = self.queued.len();
        self.queued.extend([0; HEADER_BYTES]);
        let encoded = postcard::to_io(message, &mut self.queued).map_err(WireError::from);
        let header = encoded.and_then(|queued| header(queued.len() - start - HEADER_BYTES));
        header
            .map(|header| self.queued[start..start + HEADER_BYTES].copy_from_slice(&header))
            .inspect_err(|_| self.queued.truncate(start))
    }

    /// Holds a copy of `frame` until the next send or flush.
    pub fn queue_bytes(&mut self, frame: &[u8]) -> Result<(), WireError> {
        self.queued.extend(header(frame.len())?);
        self.queued.extend_from_slice(frame);
        Ok(())
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued.len()
    }

    /// Returns once the kernel has all that was queued.
    pub async fn flush(&mut self) -> Result<(), WireError> {
        self.write(&[]).await
    }

    async fn write(&mut self, tail: &[u8]) -> Result<(), WireError> {
        let queued = std::mem::take(&mut self.queued);
        if std::mem::replace(&mut self.torn, true) {
            return Err(WireError::Truncated);
        }
        self.stream.write_all_buf(&mut Buf::chain(&queued[..], tail)).await?;
        drop(queued);
        self.stream.flush().await?;
        self.torn = false;
        Ok(())
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.socket.stop_writing().ok();
    }
}

fn header(bytes: usize) -> Result<[u8; HEADER_BYTES], WireError> {
    let too_large = |_| WireError::FrameTooLarge { bytes, bytes_max: u32::MAX as usize };
    u32::try_from(bytes).map(u32::to_be_bytes).map_err(too_large)
}
