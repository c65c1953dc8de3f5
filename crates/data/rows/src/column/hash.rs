//! The hashes of keys and of whole rows. Each depends only on the row's values, and never on its
//! batch, so every worker computes the same one.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::short;
use super::{Column, Kind};
use crate::simd::vectorized;

/// Scrambles a word, one to one.
#[inline]
pub fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (word ^ word >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// The xxh3 hash of each row's key columns, which picks its partition. A null counts as zero or as
/// the empty string, which is what its word stands for.
pub fn key_hashes(keys: &[Column], rows: Range<usize>, seed: u64) -> Vec<u64> {
    let mut hashes = vec![seed; rows.len()];
    for Column { values, .. } in keys {
        let rows = hashes.iter_mut().zip(&values.words[rows.clone()]);
        match values.kind {
            Kind::Bytes => rows.for_each(|(h, &w)| *h = xxh3_64_with_seed(values.bytes(w), *h)),
            _ => rows.for_each(|(h, w)| *h = xxh3_64_with_seed(&w.to_le_bytes(), *h)),
        }
    }
    hashes
}

/// The hash of each whole row, which is summed into the row checksum. Every step is one to one, so
/// changing any one number in a row always changes its hash.
pub fn row_hashes(columns: &[Column], rows: Range<usize>) -> Vec<u64> {
    const NULL: u64 = 0x1319_8a2e_0370_7344;
    let step = |hash: u64, word: u64, null: bool| {
        (hash ^ word).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(29)
            ^ NULL & u64::from(null).wrapping_neg()
    };
    let mut all_hashes = vec![0x243f_6a88_85a3_08d3; rows.len()];
    let (hashes, of_empty) = (all_hashes.as_mut_slice(), short::hash(&[], 0));
    vectorized(
        #[inline(always)]
        move || {
            for Column { values, nulls } in columns {
                let (words, data) = (&values.words[rows.clone()], values.data.as_slice());
                let rows = hashes.iter_mut().zip(words).zip(&nulls[rows.clone()]);
                if let Some(dictionary) = values.dictionary() {
                    let (code_of, of_entries) = (dictionary.coder(), dictionary.hashes());
                    for ((hash, &word), &null) in rows {
                        let own = match code_of(word) {
                            Some(code) => of_entries[code],
                            None => short::hash(data, word),
                        };
                        *hash = step(*hash, own, null);
                    }
                } else if values.kind == Kind::Bytes {
                    for ((hash, &word), &null) in rows {
                        let own = if word == 0 { of_empty } else { short::hash(data, word) };
                        *hash = step(*hash, own, null);
                    }
                } else {
                    for ((hash, &word), &null) in rows {
                        *hash = step(*hash, word, null);
                    }
                }
            }
            for hash in hashes {
                *hash = mix(*hash);
            }
        },
    );
    all_hashes
}

/// Maps a hash evenly onto `0..count`.
#[inline]
pub fn reduce(hash: u64, count: u32) -> u32 {
    ((u128::from(hash) * u128::from(count)) >> 64) as u32
}
