//! Builds the Bloom filter of a key column's chunk.
//!
//! A result is partitioned by hash, so every row group spans nearly the whole range of keys, and its
//! bounds rule out none. A filter does, and DuckDB and Spark consult it.
//! journal/result-indexes.md has the measurements.

use parquet::bloom_filter::Sbbf;
use twox_hash::XxHash64;

use crate::column::Values;
use crate::schema::{Physical, ScalarClass, ScalarType};
use crate::simd::{prefetch, vectorized};

/// Those of Parquet's specification, one for each word of a block.
const SALTS: [u32; 8] = [
    0x47b6_137b,
    0x4497_4d91,
    0x8824_ad5b,
    0xa2b7_289d,
    0x7054_95c7,
    0x2df1_424b,
    0x9efc_4947,
    0x5c6b_fb31,
];

/// What a filter may take however small its row group is.
const BYTES_MIN: usize = 256;
/// Sixteen bits for each row of the longest row group.
const BYTES_MAX: usize = 2 << 20;
/// The rates of false positives to aim for: the first at which the filter is small enough.
const FALSE_POSITIVE_RATES: [f64; 2] = [0.01, 0.1];

/// It starts at the largest size that could be written, and is folded once all keys are in it.
/// The `parquet` crate does that, but its own insertion waits for every cache miss.
pub struct BloomFilter(Vec<u8>);

impl BloomFilter {
    /// Whether equal values of this type have equal bytes, and readers agree on which those are.
    /// They do not for binary values: DuckDB 1.5 hashes their escaped text, and so finds no rows.
    pub fn suits(ScalarType { class, physical, .. }: ScalarType) -> bool {
        use ScalarClass::{Decimal, Integer, Text};
        matches!(
            (class, physical),
            (Integer | Text, _) | (Decimal { scale: 0 }, Physical::Int32 | Physical::Int64)
        )
    }

    pub fn new(bytes_max: usize) -> BloomFilter {
        BloomFilter(vec![0; 1 << bytes_max.clamp(BYTES_MIN, BYTES_MAX).ilog2()])
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Adds `words`, which are values in `values`. A key's rows come together, so most are skipped.
    pub fn insert(&mut self, physical: Physical, values: &Values, words: &[u64]) {
        let hash = |run: &[u64]| match physical {
            Physical::Int32 => XxHash64::oneshot(0, &(run[0] as u32).to_le_bytes()),
            Physical::Int64 => XxHash64::oneshot(0, &run[0].to_le_bytes()),
            _ => XxHash64::oneshot(0, values.bytes(run[0])),
        };
        let hashes = Vec::from_iter(words.chunk_by(u64::eq).map(hash));
        let (blocks, _) = self.0.as_chunks_mut::<4>().0.as_chunks_mut::<8>();
        vectorized(
            #[inline(always)]
            move || {
                let count = blocks.len() as u64;
                let block_of = |hash: u64| (((hash >> 32) * count) >> 32) as usize;
                for (at, &hash) in hashes.iter().enumerate() {
                    prefetch(blocks, block_of(*hashes.get(at + 32).unwrap_or(&0)));
                    for (word, salt) in blocks[block_of(hash)].iter_mut().zip(SALTS) {
                        let bit = 1 << ((hash as u32).wrapping_mul(salt) >> 27);
                        *word = (u32::from_le_bytes(*word) | bit).to_le_bytes();
                    }
                }
            },
        );
    }

    /// The filter as a file stores it, or `None` if one of `bytes_max` would rule out too little.
    pub fn finish(self, bytes_max: usize) -> Option<Vec<u8>> {
        let mut filter = Sbbf::new(&self.0);
        drop(self);
        FALSE_POSITIVE_RATES.into_iter().find(|&rate| {
            filter.fold_to_target_fpp(rate);
            32 * filter.num_blocks() <= bytes_max.max(BYTES_MIN)
                && filter.estimated_fpp() <= 2.0 * rate
        })?;
        let mut stored = Vec::new();
        filter.write(&mut stored).expect("it is written to memory");
        Some(stored)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::column::Kind;

    #[test]
    fn it_sets_the_same_bits_as_the_parquet_crate() {
        let (mut ours, mut theirs) = (BloomFilter::new(8192), Sbbf::new_with_num_of_bytes(8192));
        let (numbers, mut texts) =
            (Vec::from_iter((-300..300i64).map(|it| it as u64)), Values::new(Kind::Bytes));
        for &number in &numbers {
            let text = number.to_string().repeat(number as usize % 4);
            texts.push_bytes(text.as_bytes());
            theirs.insert(text.as_str());
            theirs.insert(&(number as i32));
            theirs.insert(&(number as i64));
        }
        ours.insert(Physical::Bytes, &texts, &texts.words);
        ours.insert(Physical::Int32, &Values::new(Kind::Integer), &numbers);
        ours.insert(Physical::Int64, &Values::new(Kind::Integer), &numbers);
        let mut bits = Vec::new();
        theirs.write_bitset(&mut bits).unwrap();
        assert!(ours.0 == bits);
    }
}
