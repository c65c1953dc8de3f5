//! A Bloom filter of one side's keys, like Spark's runtime filter. A receiver builds it from the
//! small side, and senders use it to drop rows of the big side that can match nothing.
//!
//! Dropped rows count as received, so the row checksums cannot reveal a wrong filter. Two checks do
//! that. A sender reports the [`KeyFilter::digest`] of the filter that it applied, and before a task
//! is joined, [`KeyFilter::verify`] shows that this filter admits every key of the task's small side.
//!
//! On the network it is a sequence of little-endian 64-bit words:
//!
//! ```text
//! [hash seed] [bits] [bits] ...
//! ```

use std::sync::atomic::Ordering;

use bytes::Bytes;
use fastbloom::BloomFilter;
use lazyjoin_model::Side;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::block::Decoder;
use crate::column::hash::key_hashes;
use crate::column::{Batch, Column, reserve};
use crate::oversized::{self, OversizedScope};
use crate::{BlockHandle, ExecContext, JoinError, Merge, ResolvedJoin, StoredBlock};

/// With these parameters, about one absent key in a hundred is a false positive.
const BITS_PER_KEY: u64 = 10;
/// A filter of few keys is tested against very many rows, so up to this size it gets twice the bits.
const GENEROUS_BYTES_MAX: u64 = 32 << 10;
const HASHES: u32 = 6;

pub struct KeyFilter {
    seed: u64,
    bits: BloomFilter,
}

impl KeyFilter {
    /// The encoded size of a filter that is built from `rows` keys.
    pub fn bytes_for(rows: u64) -> u64 {
        8 + 8 * (rows * BITS_PER_KEY).div_ceil(64).max(1)
    }

    /// Builds a filter of the keys in `blocks`. Besides the filter, it takes about as much memory
    /// as a merge.
    pub fn of(
        resolved: &ResolvedJoin,
        blocks: &[StoredBlock<impl BlockHandle>],
        seed: u64,
    ) -> Result<KeyFilter, JoinError> {
        let _oversized = OversizedScope::open(&oversized::MERGES, Merge::memory_bytes(0));
        let bytes = KeyFilter::bytes_for(blocks.iter().map(|block| u64::from(block.rows)).sum());
        let mut bits = BloomFilter::with_num_bits(8 * (bytes as usize - 8)).hashes(HASHES);
        let mut decoder = Decoder::default();
        for block in blocks {
            let (batch, rows) = decode(resolved, block, &mut decoder)?;
            for hash in key_hashes(&batch.columns[..resolved.keys()], 0..rows, seed) {
                bits.insert_hash(hash);
            }
        }
        Ok(KeyFilter { seed, bits })
    }

    /// As [`KeyFilter::of`], for keys that repeat. It is `None` if they are more than `keys_max`, or if
    /// a block is unreadable.
    pub fn of_distinct(
        resolved: &ResolvedJoin,
        blocks: &[StoredBlock<impl BlockHandle>],
        seed: u64,
        keys_max: usize,
    ) -> Option<KeyFilter> {
        let _oversized = OversizedScope::open(&oversized::MERGES, Merge::memory_bytes(0));
        let (mut decoder, mut hashes) = (Decoder::default(), Vec::new());
        let deduplicate = |hashes: &mut Vec<u64>| {
            hashes.sort_unstable();
            hashes.dedup();
            Some(hashes.len() as u64).filter(|_| hashes.len() <= keys_max)
        };
        for block in blocks {
            let (batch, rows) = decode(resolved, block, &mut decoder).ok()?;
            reserve(&mut hashes, rows);
            hashes.extend(key_hashes(&batch.columns[..resolved.keys()], 0..rows, seed));
            if hashes.len() > keys_max + keys_max / 8 {
                deduplicate(&mut hashes)?;
            }
        }
        let keys = deduplicate(&mut hashes)?;
        let generous_bytes = KeyFilter::bytes_for(2 * keys).min(GENEROUS_BYTES_MAX);
        let bytes = KeyFilter::bytes_for(keys).max(generous_bytes);
        let mut bits = BloomFilter::with_num_bits(8 * (bytes as usize - 8)).hashes(HASHES);
        hashes.into_iter().for_each(|hash| _ = bits.insert_hash(hash));
        Some(KeyFilter { seed, bits })
    }

    /// Fails unless the filter that is encoded in `bytes` admits every key of `side` in `blocks`. If it
    /// does, no row that it has dropped matches one of those keys.
    pub fn verify(
        bytes: &[u8],
        resolved: &ResolvedJoin,
        side: Side,
        blocks: &[StoredBlock<impl BlockHandle>],
        context: ExecContext<'_>,
    ) -> Result<(), JoinError> {
        let _oversized = OversizedScope::open(&oversized::SCANS_AND_JOINS, context.memory_bytes);
        let filter = KeyFilter::from_bytes(bytes).ok_or(JoinError::WrongFilter)?;
        let mut decoder = Decoder::default();
        for block in blocks.iter().filter(|block| block.side == side) {
            // This counts no step, because a task must take the same steps with and without a filter.
            if context.cancelled.load(Ordering::Relaxed) {
                return Err(JoinError::Cancelled);
            }
            let (batch, rows) = decode(resolved, block, &mut decoder)?;
            if filter.admits(&batch.columns[..resolved.keys()], rows).contains(&false) {
                return Err(JoinError::WrongFilter);
            }
        }
        Ok(())
    }

    /// A hash of the filter as it now is in memory.
    pub fn digest(&self) -> u64 {
        let mut hasher = Xxh3Default::new();
        self.words().for_each(|word| hasher.update(&word));
        hasher.digest()
    }

    /// The [`KeyFilter::digest`] of the filter that is encoded in `bytes`.
    pub fn digest_of(bytes: &[u8]) -> u64 {
        xxh3_64(bytes)
    }

    pub fn to_bytes(&self) -> Bytes {
        self.words().flatten().collect()
    }

    fn words(&self) -> impl Iterator<Item = [u8; 8]> {
        [self.seed].into_iter().chain(self.bits.iter()).map(u64::to_le_bytes)
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<KeyFilter> {
        let ([seed, words @ ..], []) = bytes.as_chunks() else { return None };
        let words: Vec<_> = words.iter().map(|&word| u64::from_le_bytes(word)).collect();
        let bits = (!words.is_empty()).then(|| BloomFilter::from_vec(words).hashes(HASHES))?;
        Some(KeyFilter { seed: u64::from_le_bytes(*seed), bits })
    }

    /// Whether each of the first `rows` keys may be in the filter.
    pub(crate) fn admits(&self, keys: &[Column], rows: usize) -> Vec<bool> {
        let hashes = key_hashes(keys, 0..rows, self.seed);
        hashes.into_iter().map(|hash| self.bits.contains_hash(hash)).collect()
    }
}

/// A block's rows, and how many they are.
fn decode(
    resolved: &ResolvedJoin,
    block: &StoredBlock<impl BlockHandle>,
    decoder: &mut Decoder,
) -> Result<(Batch, usize), JoinError> {
    let &StoredBlock { side, content, partition, ref handle, .. } = block;
    oversized::load(handle.bytes() as usize);
    let bytes = handle.read().map_err(JoinError::Read)?;
    let mut batch = Batch::new(resolved.kinds(side, content));
    let rows = decoder.decode(block.subject(), &bytes, &mut batch);
    Ok((batch, rows.ok_or(JoinError::Corrupt { side, partition })?))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::column::Kind;

    proptest! {
        #[test]
        fn fuzz_filters(bytes in vec(any::<u8>(), 0..48)) {
            let filter = KeyFilter::from_bytes(&bytes);
            prop_assert_eq!(filter.is_some(), bytes.len() >= 16 && bytes.len() % 8 == 0);
            if let Some(filter) = filter {
                let mut key = Column::new(Kind::Integer);
                key.push_null();
                prop_assert_eq!(filter.admits(&[key], 1).len(), 1);
                prop_assert_eq!(filter.digest(), KeyFilter::digest_of(&bytes));
                prop_assert_eq!(filter.to_bytes(), bytes);
            }
        }
    }
}
