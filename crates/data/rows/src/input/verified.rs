//! A file of which every byte that is read is checked against the checksums taken when it was attached.
//!
//! The reader's steps are small and scattered, while each checksum covers a *chunk* of a MiB. So the
//! first read in a chunk fetches and checks all of it, and the last few chunks are kept in memory.
//! That is one disk read for each MiB, as long as the columns are read nearly one after the other.
//! If a chunk must go before all of it was used, the checksums of its *pieces* are noted. A read that
//! returns to it then fetches only the pieces that it needs, and checks them against those.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::io::ErrorKind;
use std::ops::Range;

use super::read_ahead::ReadAhead;
use super::remote::RemoteFile;
use super::{DiskFile, FileError, Result, corrupt};
use crate::sums::{CHUNK_BYTES, ChunkSums};
use crate::xxh3::xxh3_64;

pub const PIECE_BYTES: u64 = 8 << 10;
const PIECES: usize = (CHUNK_BYTES / PIECE_BYTES) as usize;

/// Forgetting the pieces' checksums costs each column one more read of its current chunk.
const NOTED_CHUNKS_MIN: usize = 256;
const KEPT_CHUNKS_MAX: usize = 32;

pub enum VerifiedFile {
    Local(LocalFile),
    /// An object has no chunk checksums. The object store guarantees that its version does not change.
    Remote(RemoteFile),
}

impl VerifiedFile {
    /// So many places in the file will be read in turns, and about `memory_bytes` may hold chunks.
    pub fn expect_readers(&self, readers: usize, memory_bytes: usize) {
        if let VerifiedFile::Local(file) = self {
            file.noted_chunks_max.set(NOTED_CHUNKS_MIN.max(2 * readers));
            let kept_chunks_max = (memory_bytes / CHUNK_BYTES as usize).min(KEPT_CHUNKS_MAX);
            file.kept_chunks_max.set(kept_chunks_max);
            file.let_go_of_excess(&mut file.kept_chunks.borrow_mut());
        }
    }

    pub fn len(&self) -> u64 {
        match self {
            VerifiedFile::Local(file) => file.len(),
            VerifiedFile::Remote(file) => file.len(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            VerifiedFile::Local(file) => file.memory_bytes(),
            VerifiedFile::Remote(file) => file.memory_bytes(),
        }
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        super::cancellation::check()?;
        match self {
            VerifiedFile::Local(file) => file.read(range),
            VerifiedFile::Remote(file) => file.read(range),
        }
    }
}

pub struct LocalFile {
    file: Box<dyn DiskFile>,
    /// Where in `file` this one begins.
    start: u64,
    sums: ChunkSums,
    /// The most recently used is last.
    kept_chunks: RefCell<VecDeque<Chunk>>,
    kept_chunks_max: Cell<usize>,
    /// For each chunk that has been checked and let go, the checksums of its pieces, unless it was used up.
    pieces: RefCell<HashMap<u64, Option<Vec<u32>>>>,
    noted_chunks_max: Cell<usize>,
    read_ahead: RefCell<ReadAhead>,
}

struct Chunk {
    index: u64,
    bytes: Vec<u8>,
    /// A bit for each piece that has not been read.
    unused: u128,
    is_fetched_again: bool,
}

impl Chunk {
    /// Whether no read is likely to return to it.
    fn is_used_up(&self) -> bool {
        self.unused == 0 && !self.is_fetched_again
    }
}

impl LocalFile {
    pub fn whole(file: Box<dyn DiskFile>, sums: &ChunkSums) -> Result<LocalFile> {
        if file.bytes()? != sums.bytes() {
            return Err(FileError::Changed);
        }
        Ok(LocalFile::within(file, 0, sums))
    }

    pub fn within(file: Box<dyn DiskFile>, start: u64, sums: &ChunkSums) -> LocalFile {
        LocalFile {
            file,
            start,
            sums: sums.clone(),
            kept_chunks: RefCell::default(),
            kept_chunks_max: Cell::new(1),
            pieces: RefCell::default(),
            noted_chunks_max: Cell::new(NOTED_CHUNKS_MIN),
            read_ahead: RefCell::default(),
        }
    }

    /// Says which byte ranges will be read, so that they can be fetched ahead of that.
    pub fn expect_ranges(&self, ranges: impl Iterator<Item = Range<u64>>) {
        *self.read_ahead.borrow_mut() = ReadAhead::of(ranges);
    }

    pub fn len(&self) -> u64 {
        self.sums.bytes()
    }

    pub fn memory_bytes(&self) -> usize {
        let kept = self.len().min(self.kept_chunks_max.get() as u64 * CHUNK_BYTES) as usize;
        kept + self.pieces.borrow().len() * (4 * PIECES + 64)
            + 8 * (self.len() / CHUNK_BYTES) as usize
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        if range.start > range.end || range.end > self.len() {
            return Err(corrupt("it points beyond its own end"));
        }
        let mut out = Vec::with_capacity((range.end - range.start) as usize);
        if range.is_empty() {
            return Ok(out);
        }
        let kept = &mut *self.kept_chunks.borrow_mut();
        for index in range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES) {
            let first = index * CHUNK_BYTES;
            let part = range.start.max(first)..range.end.min(first + CHUNK_BYTES);
            let mut chunk = match kept.iter().position(|chunk| chunk.index == index) {
                Some(position) => kept.remove(position).expect("it was just found"),
                None => {
                    if let Some(Some(sums)) = self.pieces.borrow().get(&index) {
                        self.read_pieces(part, sums, &mut out)?;
                        continue;
                    }
                    let oldest = (kept.len() >= self.kept_chunks_max.get()).then_some(0);
                    let spare = kept.iter().position(Chunk::is_used_up).or(oldest);
                    let spare = spare.and_then(|position| kept.remove(position));
                    self.read_chunk(index, spare.map_or(Vec::new(), |it| self.let_go(it)))?
                }
            };
            let [start, end] = [part.start, part.end].map(|at| at - first);
            chunk.unused &= !piece_flags(start..end);
            out.extend_from_slice(&chunk.bytes[start as usize..end as usize]);
            kept.push_back(chunk);
            self.let_go_of_excess(kept);
        }
        Ok(out)
    }

    /// Reads a chunk into the buffer `bytes`, and checks it.
    fn read_chunk(&self, index: u64, mut bytes: Vec<u8>) -> Result<Chunk> {
        let length = CHUNK_BYTES.min(self.len() - index * CHUNK_BYTES) as usize;
        bytes.reserve_exact(length.saturating_sub(bytes.len()));
        bytes.resize(length, 0);
        self.read_ahead.borrow_mut().advance(index).into_iter().for_each(|it| self.request(it));
        self.read_unverified(&mut bytes, index * CHUNK_BYTES)?;
        if self.sums.hash(index) != Some(xxh3_64(&bytes)) {
            return Err(FileError::Changed);
        }
        let is_fetched_again = self.pieces.borrow().contains_key(&index);
        Ok(Chunk { index, bytes, unused: piece_flags(0..length as u64), is_fetched_again })
    }

    /// Returns its buffer.
    fn let_go(&self, chunk: Chunk) -> Vec<u8> {
        let mut noted = self.pieces.borrow_mut();
        if noted.len() >= self.noted_chunks_max.get() {
            noted.clear();
        }
        let sums = (!chunk.is_used_up()).then(|| piece_checksums(&chunk.bytes).collect());
        noted.insert(chunk.index, sums);
        chunk.bytes
    }

    fn let_go_of_excess(&self, kept: &mut VecDeque<Chunk>) {
        for chunk in kept.drain(..kept.len().saturating_sub(self.kept_chunks_max.get())) {
            self.let_go(chunk);
        }
    }

    fn request(&self, chunk: u64) {
        let start = self.start + chunk * CHUNK_BYTES;
        self.file.request(start..start + CHUNK_BYTES);
    }

    /// Appends `range`, which lies within one chunk, whose pieces have these `sums`.
    fn read_pieces(&self, range: Range<u64>, sums: &[u32], out: &mut Vec<u8>) -> Result<()> {
        let start = range.start - range.start % PIECE_BYTES;
        let end = range.end.next_multiple_of(PIECE_BYTES).min(self.len());
        let mut bytes = vec![0; (end - start) as usize];
        self.read_unverified(&mut bytes, start)?;
        let expected = &sums[(start % CHUNK_BYTES / PIECE_BYTES) as usize..];
        if piece_checksums(&bytes).zip(expected).any(|(found, &expected)| found != expected) {
            return Err(FileError::Changed);
        }
        out.extend_from_slice(&bytes[(range.start - start) as usize..(range.end - start) as usize]);
        Ok(())
    }

    fn read_unverified(&self, buffer: &mut Vec<u8>, offset: u64) -> Result<()> {
        self.file.fill(buffer, self.start + offset).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => FileError::Changed,
            _ => FileError::Io(error),
        })
    }
}

/// A bit for each piece that has any of these bytes of a chunk, of which there is at least one.
fn piece_flags(bytes: Range<u64>) -> u128 {
    const { assert!(PIECES == u128::BITS as usize) };
    u128::MAX << (bytes.start / PIECE_BYTES) & u128::MAX >> (127 - (bytes.end - 1) / PIECE_BYTES)
}

fn piece_checksums(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.chunks(PIECE_BYTES as usize).map(|piece| xxh3_64(piece) as u32)
}
