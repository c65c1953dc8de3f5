//! The checksums of files: one xxh3 hash for each MiB, and one [`Checksum`] over those hashes.
//!
//! The catalog keeps only the single checksum. Whoever has the list of hashes can check it against
//! that, and can then verify any chunk without reading the rest of the file.

use lazyjoin_model::{Checksum, FileStats};
use serde::{Deserialize, Serialize};

use crate::xxh3::{Hasher, xxh3_64};

pub const CHUNK_BYTES: u64 = 1 << 20;

/// The hash of each MiB of a file, so that a reader can verify just the parts that it reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSums {
    bytes: u64,
    hashes: Vec<u64>,
}

impl ChunkSums {
    /// The checksum of the whole file, which covers its length and every chunk's hash.
    pub fn checksum(&self) -> Checksum {
        let mut hasher = Hasher::default();
        [self.bytes].iter().chain(&self.hashes).for_each(|word| hasher.update(&word.to_le_bytes()));
        Checksum(hasher.digest())
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Those of a file with these parts, of which only the last may end inside a chunk.
    pub fn of_parts(parts: impl IntoIterator<Item = ChunkSums>) -> ChunkSums {
        parts.into_iter().fold(ChunkSums::default(), |mut all, part| {
            assert!(all.bytes.is_multiple_of(CHUNK_BYTES), "a part begins inside a chunk");
            all.bytes += part.bytes;
            all.hashes.extend(part.hashes);
            all
        })
    }

    /// The stats of the file that has these checksums.
    pub(crate) fn file_stats(&self, rows: u64, decoded_bytes: u64, parts_max: u32) -> FileStats {
        FileStats { bytes: self.bytes, rows, decoded_bytes, parts_max, checksum: self.checksum() }
    }

    /// Whether `bytes` are exactly the chunk with this index.
    pub fn matches_chunk(&self, chunk: u64, bytes: &[u8]) -> bool {
        self.hash(chunk) == Some(xxh3_64(bytes))
    }

    /// Verifies some parts of a chunk, which `answer` holds, followed by the hash of the whole chunk
    /// as its holder read it, and then by the hash of those parts. Returns the parts' length.
    pub fn verify_parts(&self, chunk: u64, answer: &[u8]) -> Option<usize> {
        let (rest, of_parts) = answer.split_last_chunk()?;
        let (parts, of_chunk) = rest.split_last_chunk()?;
        let is_intact = self.hash(chunk)? == u64::from_le_bytes(*of_chunk)
            && xxh3_64(parts) == u64::from_le_bytes(*of_parts);
        is_intact.then_some(parts.len())
    }

    pub fn encode(&self) -> Vec<u8> {
        self.hashes.iter().flat_map(|hash| hash.to_le_bytes()).collect()
    }

    /// The inverse of [`ChunkSums::encode`]. Returns `None` unless the hashes match the file's
    /// recorded checksum.
    pub fn decode(encoded: &[u8], stats: &FileStats) -> Option<ChunkSums> {
        let hashes = encoded.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        Some(ChunkSums { bytes: stats.bytes, hashes }).filter(|it| it.checksum() == stats.checksum)
    }

    pub fn hash(&self, chunk: u64) -> Option<u64> {
        self.hashes.get(chunk as usize).copied()
    }
}

/// Computes a file's [`ChunkSums`] from its bytes, given in pieces of any size.
#[derive(Clone, Default)]
pub struct Checksummer {
    sums: ChunkSums,
    chunk: Hasher,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_a_chunk_pass_only_if_both_the_chunk_and_the_parts_are_intact() {
        let mut checksummer = Checksummer::new();
        checksummer.update(b"a whole chunk");
        let sums = checksummer.finish();
        let verify = |received: &[u8], read: &[u8]| {
            let hashes = [xxh3_64(read), xxh3_64(b"whole")].map(u64::to_le_bytes).concat();
            sums.verify_parts(0, &[received, &hashes].concat())
        };
        assert_eq!(verify(b"whole", b"a whole chunk"), Some(5));
        assert_eq!(verify(b"whale", b"a whole chunk"), None);
        assert_eq!(verify(b"whole", b"a whole chink"), None);
    }
}
