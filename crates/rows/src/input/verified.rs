//! A file of which every byte that is read is checked against the sums taken when it was attached.
//!
//! Reads are small and scattered, and the sums cover a MiB each. So the first read in a chunk checks
//! the whole chunk and notes the sums of its *pieces*, against which all reads are then checked.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::fs::File;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::remote::RemoteFile;
use super::{FileError, Result, corrupt};
use crate::sums::{CHUNK_BYTES, ChunkSums};

pub const PIECE_BYTES: u64 = 8 << 10;
const PIECES: usize = (CHUNK_BYTES / PIECE_BYTES) as usize;

/// Forgetting them all costs each column one more look at its current chunk.
const NOTED_CHUNKS_MIN: usize = 256;

pub enum VerifiedFile {
    Local(LocalFile),
    /// It has no sums. Its server vouches for it.
    Remote(RemoteFile),
}

impl VerifiedFile {
    /// So many places in the file will be read in turns.
    pub fn expect_readers(&self, readers: usize) {
        if let VerifiedFile::Local(file) = self {
            file.noted_chunks_max.set(NOTED_CHUNKS_MIN.max(2 * readers));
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
        match self {
            VerifiedFile::Local(file) => file.read(range),
            VerifiedFile::Remote(file) => file.read(range),
        }
    }
}

pub struct LocalFile {
    file: File,
    sums: ChunkSums,
    pieces: RefCell<HashMap<u64, Vec<u32>>>,
    noted_chunks_max: Cell<usize>,
}

impl LocalFile {
    pub fn open(path: &Path, sums: &ChunkSums) -> Result<LocalFile> {
        let file = File::open(path)?;
        if file.metadata()?.len() != sums.bytes() {
            return Err(FileError::Changed);
        }
        let (pieces, noted_chunks_max) = (RefCell::default(), Cell::new(NOTED_CHUNKS_MIN));
        Ok(LocalFile { file, sums: sums.clone(), pieces, noted_chunks_max })
    }

    pub fn len(&self) -> u64 {
        self.sums.bytes()
    }

    pub fn memory_bytes(&self) -> usize {
        self.pieces.borrow().len() * (4 * PIECES + 64) + 8 * (self.len() / CHUNK_BYTES) as usize
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        if range.start > range.end || range.end > self.len() {
            return Err(corrupt("it points beyond its own end"));
        }
        let start = range.start - range.start % PIECE_BYTES;
        let end = range.end.next_multiple_of(PIECE_BYTES).min(self.len());
        let mut bytes = vec![0; (end - start) as usize];
        self.read_unverified(&mut bytes, start)?;
        let mut noted = self.pieces.borrow_mut();
        for (piece, bytes) in (start / PIECE_BYTES..).zip(bytes.chunks(PIECE_BYTES as usize)) {
            let chunk = piece / PIECES as u64;
            if !noted.contains_key(&chunk) {
                if noted.len() >= self.noted_chunks_max.get() {
                    noted.clear();
                }
                noted.insert(chunk, self.sum_pieces(chunk)?);
            }
            if noted[&chunk][piece as usize % PIECES] != xxh3_64(bytes) as u32 {
                return Err(FileError::Changed);
            }
        }
        bytes.truncate((range.end - start) as usize);
        bytes.drain(..(range.start - start) as usize);
        Ok(bytes)
    }

    fn sum_pieces(&self, chunk: u64) -> Result<Vec<u32>> {
        const STEP_BYTES: usize = 8 * PIECE_BYTES as usize;
        let (mut whole, mut pieces) = (Xxh3Default::new(), Vec::with_capacity(PIECES));
        let mut buffer = vec![0; STEP_BYTES];
        let end = ((chunk + 1) * CHUNK_BYTES).min(self.len());
        for start in (chunk * CHUNK_BYTES..end).step_by(STEP_BYTES) {
            let bytes = &mut buffer[..STEP_BYTES.min((end - start) as usize)];
            self.read_unverified(bytes, start)?;
            whole.update(bytes);
            pieces.extend(bytes.chunks(PIECE_BYTES as usize).map(|piece| xxh3_64(piece) as u32));
        }
        if self.sums.hash(chunk) == Some(whole.digest()) {
            Ok(pieces)
        } else {
            Err(FileError::Changed)
        }
    }

    fn read_unverified(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => FileError::Changed,
            _ => FileError::Io(error),
        })
    }
}
