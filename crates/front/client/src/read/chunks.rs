//! Presents a file on a worker to the `parquet` crate as a [`ChunkReader`]. All calls block.
//!
//! The `parquet` crate reads one page at a time from each column. So a small LRU cache holds about
//! two chunks for each column, and a row group is never in memory as a whole.
//!
//! A *selective* file fetches only the parts of each chunk that the decoder has said it will read.
//! That is only a hint: a read outside those parts fetches the whole chunk.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::{Buf, Bytes, BytesMut};
use lazyjoin_protocol::data::CHUNK_RANGES_MAX;
use lazyjoin_rows::{CHUNK_BYTES, FileError, ReadAt, Remote};
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::{ChunkReader, Length};
use tokio::sync::{mpsc, oneshot};

const CACHED_CHUNKS_MIN: usize = 4;
const CACHED_CHUNKS_MAX: usize = 128;
/// So much of a file's end is fetched first, in the hope that it holds the whole footer.
const FOOTER_GUESS_BYTES: u64 = 4 << 10;
/// The footer's length, and the marker `PAR1`.
const TRAILER_BYTES: u64 = 8;

/// What to fetch, and where to send its bytes.
pub(super) type ChunkRequest = (ChunkParts, oneshot::Sender<Bytes>);

/// Some parts of one chunk, or all of it as one part.
#[derive(Clone)]
pub(super) struct ChunkParts {
    pub index: u64,
    /// Ascending positions in the file.
    pub ranges: Vec<Range<u64>>,
}

impl ChunkParts {
    pub fn bytes(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    pub fn is_whole(&self, file_bytes: u64) -> bool {
        self.bytes() == CHUNK_BYTES.min(file_bytes - self.index * CHUNK_BYTES)
    }

    /// Where the fetched bytes have the file's bytes from `position` to the end of its part.
    fn locate(&self, position: u64) -> Option<Range<usize>> {
        let mut end = 0;
        self.ranges.iter().find_map(|range| {
            end += range.end - range.start;
            range.contains(&position).then(|| (end - (range.end - position)) as usize..end as usize)
        })
    }
}

#[derive(Clone)]
pub(super) struct ChunkedFile {
    bytes: u64,
    is_selective: bool,
    requests: mpsc::Sender<ChunkRequest>,
    cache: Arc<Mutex<ChunkCache>>,
}

struct ChunkCache {
    /// The least recently used comes first.
    chunks: VecDeque<(ChunkParts, Bytes)>,
    count_max: usize,
    /// What the decoder is going to read, as ascending ranges that do not touch.
    expected: Vec<Range<u64>>,
}

impl ChunkedFile {
    /// Returns the file, and the channel on which it asks for chunks. The channel closes when the
    /// file and all its clones are dropped.
    pub fn new(bytes: u64, is_selective: bool) -> (ChunkedFile, mpsc::Receiver<ChunkRequest>) {
        let (requests, receiver) = mpsc::channel(1);
        let cache = ChunkCache {
            chunks: VecDeque::new(),
            count_max: CACHED_CHUNKS_MIN,
            expected: Vec::new(),
        };
        (
            ChunkedFile { bytes, is_selective, requests, cache: Arc::new(Mutex::new(cache)) },
            receiver,
        )
    }

    /// Says that these leaves will be read side by side, each up to a multiple of `step_bytes`.
    pub fn expect_columns(&self, footer: &ParquetMetaData, leaves: &[usize], step_bytes: u64) {
        self.cache.lock().expect("not poisoned").count_max =
            (CACHED_CHUNKS_MIN + 2 * leaves.len()).min(CACHED_CHUNKS_MAX);
        let groups = footer.row_groups().iter();
        let chunks = groups.flat_map(|it| leaves.iter().map(|&leaf| it.column(leaf).byte_range()));
        self.expect_ranges(chunks.map(|(start, bytes)| {
            start..start.saturating_add(bytes).min(self.bytes).next_multiple_of(step_bytes)
        }));
    }

    /// Puts the file's last `bytes` in the cache, and no column's pages along with them.
    pub fn fetch_tail(&self, bytes: u64) -> Result<(), FileError> {
        let tail = self.bytes.saturating_sub(bytes)..self.bytes;
        self.expect_ranges([tail.clone()]);
        Remote::fetch(self, tail, &mut |_| Ok(()))
    }

    /// Says that only these ranges will be read from now on.
    fn expect_ranges(&self, ranges: impl IntoIterator<Item = Range<u64>>) {
        if !self.is_selective {
            return;
        }
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
        self.cache.lock().expect("not poisoned").expected = ranges;
    }

    /// Says that only the footer will be read for now. It reads the trailer, to find the footer.
    pub fn expect_footer(&self) -> Result<(), ParquetError> {
        if self.is_selective && self.bytes >= TRAILER_BYTES {
            let expect_last = |bytes| {
                self.expect_ranges(std::iter::once(self.bytes.saturating_sub(bytes)..self.bytes))
            };
            expect_last(FOOTER_GUESS_BYTES);
            let footer_bytes = self.get_bytes(self.bytes - TRAILER_BYTES, 4)?.get_u32_le();
            expect_last(u64::from(footer_bytes) + TRAILER_BYTES);
        }
        Ok(())
    }

    /// Returns between one and `length` bytes from `position` on, all from one chunk.
    fn piece(&self, position: u64, length: usize) -> io::Result<Bytes> {
        let mut cache = self.cache.lock().expect("not poisoned");
        let has_it = |(parts, _): &(ChunkParts, _)| {
            parts.index == position / CHUNK_BYTES && parts.locate(position).is_some()
        };
        let found = cache.chunks.iter().position(has_it);
        let (parts, chunk) = match found.and_then(|found| cache.chunks.remove(found)) {
            Some(cached) => cached,
            None => {
                let parts = self.parts_to_fetch(position, &cache.expected);
                (parts.clone(), self.fetch(parts).ok_or(io::ErrorKind::BrokenPipe)?)
            }
        };
        let rest = parts.locate(position).expect("these parts were chosen to hold it");
        let piece = chunk.slice(rest.start..rest.end.min(rest.start + length));
        // The middle of a large page is read only once, and must not push out the other columns.
        if piece.len() < CHUNK_BYTES as usize {
            cache.chunks.push_back((parts, chunk));
        }
        if cache.chunks.len() > cache.count_max {
            cache.chunks.pop_front();
        }
        Ok(piece)
    }

    /// The `expected` parts of the chunk that holds `position`, or all of that chunk if `position`
    /// is not among them or they are too many for one request.
    fn parts_to_fetch(&self, position: u64, expected: &[Range<u64>]) -> ChunkParts {
        let index = position / CHUNK_BYTES;
        let chunk = index * CHUNK_BYTES..self.bytes.min((index + 1) * CHUNK_BYTES);
        let later = &expected[expected.partition_point(|it| it.end <= chunk.start)..];
        let within = later.iter().take_while(|it| it.start < chunk.end);
        let ranges = within.map(|it| it.start.max(chunk.start)..it.end.min(chunk.end)).collect();
        let mut parts = ChunkParts { index, ranges };
        if parts.ranges.len() > CHUNK_RANGES_MAX || parts.locate(position).is_none() {
            parts.ranges = vec![chunk];
        }
        parts
    }

    fn fetch(&self, parts: ChunkParts) -> Option<Bytes> {
        let (reply, chunk) = oneshot::channel();
        self.requests.blocking_send((parts, reply)).ok()?;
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

impl Remote for ChunkedFile {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    /// It has a cache of its own.
    fn is_near(&self, _: Range<u64>) -> bool {
        true
    }

    fn fetch(
        &self,
        mut range: Range<u64>,
        sink: &mut dyn FnMut(&[u8]) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        while !range.is_empty() {
            let piece = self.piece(range.start, (range.end - range.start) as usize)?;
            range.start += piece.len() as u64;
            sink(&piece)?;
        }
        Ok(())
    }

    fn spill(&self, _: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        Err(io::Error::other("a client has no scratch"))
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
