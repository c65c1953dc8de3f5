//! The hashes of keys and of whole rows. Each depends only on the row's values, and never on its
//! batch, so every worker computes the same one.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::short;
use super::{Column, Kind, map_places};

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
    let step =
        |hash: u64, word: u64| (hash ^ word).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(29);
    let mut hashes = vec![0x243f_6a88_85a3_08d3; rows.len()];
    for Column { values, nulls } in columns {
        let (mut words, of_strings) = (&values.words[rows.clone()], &mut Vec::new());
        if let Some(dictionary) = values.dictionary() {
            of_strings.extend(words.iter().map(|&place| dictionary.hash(&values.data, place)));
            words = of_strings;
        } else if values.kind == Kind::Bytes {
            *of_strings = map_places(
                words,
                #[inline(always)]
                |place| short::hash(&values.data, place),
            );
            words = of_strings;
        }
        hashes.iter_mut().zip(words).for_each(|(hash, &word)| *hash = step(*hash, word));
        let nulls = &nulls[rows.clone()];
        if nulls.iter().fold(false, |any, &null| any | null) {
            let pairs = hashes.iter_mut().zip(nulls);
            pairs.for_each(|(hash, &null)| *hash ^= NULL & u64::from(null).wrapping_neg());
        }
    }
    hashes.iter_mut().for_each(|hash| *hash = mix(*hash));
    hashes
}

/// Maps a hash evenly onto `0..count`.
#[inline]
pub fn reduce(hash: u64, count: u32) -> u32 {
    ((u128::from(hash) * u128::from(count)) >> 64) as u32
}
