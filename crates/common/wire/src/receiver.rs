//! The receiving half of a connection. Its buffer grows with the bytes that arrive, and not with
//! the length that a header claims, so a peer cannot make it allocate memory cheaply.

use std::io;

use bytes::{BufMut, Bytes};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, ReadHalf};

use crate::WireError;
use crate::sender::HEADER_BYTES;
use crate::socket::Transport;

const FRAME_BYTES_MAX_DEFAULT: usize = 4 * 1024 * 1024;

/// A frame's buffer starts at most this large, and then at most doubles. It has room for
/// 64 KiB of a file and their header.
const FIRST_ALLOCATION_BYTES: usize = 65 * 1024;

pub struct Receiver {
    stream: ReadHalf<Box<dyn Transport>>,
    frame_bytes_max: usize,
    header: [u8; HEADER_BYTES],
    header_bytes: usize,
    frame: Vec<u8>,
}

impl Receiver {
    pub(crate) fn new(stream: ReadHalf<Box<dyn Transport>>) -> Self {
        Self {
            stream,
            frame_bytes_max: FRAME_BYTES_MAX_DEFAULT,
            header: [0; HEADER_BYTES],
            header_bytes: 0,
            frame: Vec::new(),
        }
    }

    /// Sets the largest frame that this end accepts. It starts at 4 MiB.
    pub fn set_frame_limit(&mut self, bytes_max: usize) {
        self.frame_bytes_max = bytes_max;
    }

    /// The next message from a node. That of a client or a reader is for
    /// [`decode_within`](crate::decode_within). Cancelling the call loses nothing.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, WireError> {
        match postcard::take_from_bytes(&self.recv_bytes().await?)? {
            (message, []) => Ok(message),
            _ => Err(postcard::Error::DeserializeBadEncoding.into()),
        }
    }

    /// The length of the next frame, none of which is read yet. Cancelling the call loses nothing.
    pub async fn next_frame_bytes(&mut self) -> Result<usize, WireError> {
        while self.header_bytes < HEADER_BYTES {
            let read = self.stream.read(&mut self.header[self.header_bytes..]).await;
            self.header_bytes += self.progress(read)?;
        }
        let bytes = u32::from_be_bytes(self.header) as usize;
        if bytes > self.frame_bytes_max {
            return Err(WireError::FrameTooLarge { bytes, bytes_max: self.frame_bytes_max });
        }
        Ok(bytes)
    }

    /// The next frame. Cancelling the call loses nothing.
    pub async fn recv_bytes(&mut self) -> Result<Bytes, WireError> {
        let bytes = self.next_frame_bytes().await?;
        while self.frame.len() < bytes {
            let missing = bytes - self.frame.len();
            if self.frame.len() == self.frame.capacity() {
                self.frame.reserve_exact(missing.min(self.frame.len().max(FIRST_ALLOCATION_BYTES)));
            }
            let read = self.stream.read_buf(&mut (&mut self.frame).limit(missing)).await;
            self.progress(read)?;
        }
        self.header_bytes = 0;
        Ok(std::mem::take(&mut self.frame).into())
    }

    /// Returns the number of bytes read, or why the stream ended. Frames carry their lengths, so a
    /// truncation is noticed whether or not TLS's `close_notify` came.
    fn progress(&self, read: io::Result<usize>) -> Result<usize, WireError> {
        match read {
            Ok(bytes @ 1..) => Ok(bytes),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error.into()),
            _ if self.header_bytes == 0 => Err(WireError::Closed),
            _ => Err(WireError::Truncated),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tokio::io::AsyncWriteExt;

    use super::*;

    const LIMIT_BYTES: usize = 200;

    /// The frames in `bytes`, which arrive `step_bytes` at a time, and the error that ends them.
    async fn receive(bytes: &[u8], step_bytes: usize) -> (Vec<Bytes>, WireError) {
        let (mut far, near) = tokio::io::duplex(step_bytes);
        let mut receiver = Receiver::new(tokio::io::split(Box::new(near) as Box<dyn Transport>).0);
        receiver.set_frame_limit(LIMIT_BYTES);
        let send = async move { far.write_all(bytes).await };
        let receive = async move {
            let mut frames = Vec::new();
            loop {
                match receiver.recv_bytes().await {
                    Ok(frame) => frames.push(frame),
                    Err(error) => break (frames, error),
                }
            }
        };
        tokio::join!(send, receive).1
    }

    proptest! {
        #[test]
        fn fuzz_frames(
            bytes in vec(prop_oneof![8 => Just(0), 2 => 0..9u8, 1 => any::<u8>()], 0..600),
            step_bytes in 1..40usize,
        ) {
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            let (frames, error) = runtime.block_on(receive(&bytes, step_bytes));
            let mut rest = &bytes[..];
            for frame in frames {
                prop_assert!(frame.len() <= LIMIT_BYTES);
                let framed = [&(frame.len() as u32).to_be_bytes(), &frame[..]].concat();
                prop_assert_eq!(rest.split_off(..framed.len()), Some(&framed[..]));
            }
            let stated = rest.first_chunk().map_or(1, |&header| u32::from_be_bytes(header) as usize);
            prop_assert!(match error {
                WireError::Closed => rest.is_empty(),
                WireError::Truncated => (1..HEADER_BYTES + stated).contains(&rest.len()),
                WireError::FrameTooLarge { .. } => stated > LIMIT_BYTES,
                _ => false,
            }, "{}", error);
        }
    }
}
