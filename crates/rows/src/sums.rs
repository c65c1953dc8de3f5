//! The checksums of files.

use lazyjoin_model::{Checksum, FileFacts};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

pub const CHUNK_BYTES: u64 = 1 << 20;

/// The hash of each MiB of a file, so that a reader can verify just the parts that it reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSums {
    bytes: u64,
    hashes: Vec<u64>,
}

impl ChunkSums {
    pub fn checksum(&self) -> Checksum {
        let mut hasher = Xxh3Default::new();
        [self.bytes].iter().chain(&self.hashes).for_each(|word| hasher.update(&word.to_le_bytes()));
        Checksum(hasher.digest())
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn is_true_chunk(&self, chunk: u64, bytes: &[u8]) -> bool {
        self.hash(chunk) == Some(xxh3_64(bytes))
    }

    pub fn encode(&self) -> Vec<u8> {
        self.hashes.iter().flat_map(|hash| hash.to_le_bytes()).collect()
    }

    /// Returns `None` unless these are the sums of the file that has these facts.
    pub fn decode(encoded: &[u8], facts: &FileFacts) -> Option<ChunkSums> {
        let hashes = encoded.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        Some(ChunkSums { bytes: facts.bytes, hashes }).filter(|it| it.checksum() == facts.checksum)
    }

    pub fn hash(&self, chunk: u64) -> Option<u64> {
        self.hashes.get(chunk as usize).copied()
    }
}

/// Computes a file's [`ChunkSums`] from its bytes, given in pieces of any size.
#[derive(Clone, Default)]
pub struct Checksummer {
    sums: ChunkSums,
    chunk: Xxh3Default,
}

impl Checksummer {
    pub fn new() -> Checksummer {
        Checksummer::default()
    }

    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = (CHUNK_BYTES - self.sums.bytes % CHUNK_BYTES) as usize;
            let (head, rest) = bytes.split_at(room.min(bytes.len()));
            self.chunk.update(head);
            self.sums.bytes += head.len() as u64;
            if head.len() == room {
                self.sums.hashes.push(std::mem::take(&mut self.chunk).digest());
            }
            bytes = rest;
        }
    }

    pub fn finish(mut self) -> ChunkSums {
        if !self.sums.bytes.is_multiple_of(CHUNK_BYTES) {
            self.sums.hashes.push(self.chunk.digest());
        }
        self.sums
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.sums.bytes
    }
}
