//! Builds the Bloom filter of a key column's chunk.
//!
//! A result is partitioned by hash, so every row group spans nearly the whole range of keys, and its
//! bounds rule out none. A filter does, and DuckDB and Spark consult it.
//! journal/result-indexes.md has the measurements.

use parquet::bloom_filter::Sbbf;

use crate::column::Values;
use crate::schema::{Physical, ScalarClass, ScalarType};

/// What a filter may take however small its row group is.
const BYTES_MIN: usize = 256;
/// Sixteen bits for each row of the longest row group.
const BYTES_MAX: usize = 2 << 20;
/// The rates of false positives to aim for: the first at which the filter is small enough.
const FALSE_POSITIVE_RATES: [f64; 2] = [0.01, 0.1];

/// It starts at the largest size that could be written, and is folded once all keys are in it.
pub struct BloomFilter(Sbbf);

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
        BloomFilter(Sbbf::new_with_num_of_bytes(1 << bytes_max.clamp(BYTES_MIN, BYTES_MAX).ilog2()))
    }

    pub fn bytes(&self) -> usize {
        32 * self.0.num_blocks()
    }

    /// Adds `words`, which are values in `values`. A key's rows come together, so most are skipped.
    pub fn insert(&mut self, physical: Physical, values: &Values, words: &[u64]) {
        for &word in words.chunk_by(u64::eq).map(|run| &run[0]) {
            match physical {
                Physical::Int32 => self.0.insert(&(word as u32).to_le_bytes()[..]),
                Physical::Int64 => self.0.insert(&word.to_le_bytes()[..]),
                _ => self.0.insert(values.bytes(word)),
            }
        }
    }

    /// The filter as a file stores it, or `None` if one of `bytes_max` would rule out too little.
    pub fn finish(mut self, bytes_max: usize) -> Option<Vec<u8>> {
        FALSE_POSITIVE_RATES.into_iter().find(|&rate| {
            self.0.fold_to_target_fpp(rate);
            self.bytes() <= bytes_max.max(BYTES_MIN) && self.0.estimated_fpp() <= 2.0 * rate
        })?;
        let mut stored = Vec::new();
        self.0.write(&mut stored).expect("it is written to memory");
        Some(stored)
    }
}
