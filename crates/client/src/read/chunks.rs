//! A file on a worker, as the Parquet library reads one. All calls block.
//!
//! The library reads a page at a time from each column. So a chunk or two for each column are kept,
//! and a row group of any size is never held whole.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::sync::{Arc, Mutex};

use bytes::{Bytes, BytesMut};
use lazyjoin_rows::CHUNK_BYTES;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use tokio::sync::{mpsc, oneshot};

const KEPT_MIN: usize = 4;
const KEPT_MAX: usize = 128;

/// The index of a chunk, and where to send it.
pub(super) type Wanted = (u64, oneshot::Sender<Bytes>);

#[derive(Clone)]
pub(super) struct ChunkedFile {
    bytes: u64,
    wanted: mpsc::Sender<Wanted>,
    kept: Arc<Mutex<Kept>>,
}

struct Kept {
    /// The least recently used comes first.
    chunks: VecDeque<(u64, Bytes)>,
    count_max: usize,
}

impl ChunkedFile {
    /// The receiver ends when the file and all its clones are dropped.
    pub fn new(bytes: u64) -> (ChunkedFile, mpsc::Receiver<Wanted>) {
        let (wanted, receiver) = mpsc::channel(1);
        let kept = Kept { chunks: VecDeque::new(), count_max: KEPT_MIN };
        (ChunkedFile { bytes, wanted, kept: Arc::new(Mutex::new(kept)) }, receiver)
    }

    pub fn expect_readers(&self, readers: usize) {
        self.kept.lock().expect("not poisoned").count_max = (KEPT_MIN + 2 * readers).min(KEPT_MAX);
    }

    /// At least one byte from `position` on, and at most `length`.
    fn piece(&self, position: u64, length: usize) -> io::Result<Bytes> {
        let index = position / CHUNK_BYTES;
        let mut kept = self.kept.lock().expect("not poisoned");
        let found = kept.chunks.iter().position(|(other, _)| *other == index);
        let chunk = match found.and_then(|found| kept.chunks.remove(found)) {
            Some((_, chunk)) => chunk,
            None => self.fetch(index).ok_or(io::ErrorKind::BrokenPipe)?,
        };
        let start = (position % CHUNK_BYTES) as usize;
        let piece = chunk.slice(start..chunk.len().min(start + length));
        // The middle of a large page is read only once, and must not push out the other columns.
        if piece.len() < CHUNK_BYTES as usize {
            kept.chunks.push_back((index, chunk));
        }
        if kept.chunks.len() > kept.count_max {
            kept.chunks.pop_front();
        }
        Ok(piece)
    }

    fn fetch(&self, index: u64) -> Option<Bytes> {
        let (reply, chunk) = oneshot::channel();
        self.wanted.blocking_send((index, reply)).ok()?;
        chunk.blocking_recv().ok()
    }
}

impl Length for ChunkedFile {
    fn len(&self) -> u64 {
        self.bytes
    }
}

impl ChunkReader for ChunkedFile {
    type T = Cursor;

    fn get_read(&self, position: u64) -> Result<Cursor, ParquetError> {
        Ok(Cursor { file: self.clone(), position })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        if start.saturating_add(length as u64) > self.bytes {
            return Err(ParquetError::EOF("a page lies beyond the end of the file".into()));
        }
        let mut bytes = BytesMut::with_capacity(length);
        while bytes.len() < length {
            bytes.extend_from_slice(&self.piece(start + bytes.len() as u64, length - bytes.len())?);
        }
        Ok(bytes.freeze())
    }
}

pub(super) struct Cursor {
    file: ChunkedFile,
    position: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.position >= self.file.bytes {
            return Ok(0);
        }
        let piece = self.file.piece(self.position, buffer.len())?;
        buffer[..piece.len()].copy_from_slice(&piece);
        self.position += piece.len() as u64;
        Ok(piece.len())
    }
}
