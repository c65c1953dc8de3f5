//! The hashes of keys and of whole rows. Each depends only on the row's values, and never on its
//! batch, so every worker computes the same one.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::short;
use super::{Column, Kind, Values, greatest};
use crate::simd::{Lookup, fill, for_each_where, vectorized};

/// The hashes of so many rows stay in the first-level cache while every column is added to them.
pub const TILE_ROWS: usize = 1024;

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
    let mut all_hashes = vec![0x243f_6a88_85a3_08d3; rows.len()];
    let mut of_strings = vec![0; rows.len().min(TILE_ROWS)];
    for (start, hashes) in rows.step_by(TILE_ROWS).zip(all_hashes.chunks_mut(TILE_ROWS)) {
        let tile = start..start + hashes.len();
        for Column { values, nulls } in columns {
            let mut words = &values.words[tile.clone()];
            if values.kind == Kind::Bytes {
                hash_strings(values, words, &mut of_strings);
                words = &of_strings;
            }
            add_column(words, &nulls[tile.clone()], hashes);
        }
        vectorized(
            #[inline(always)]
            move || {
                for hash in hashes {
                    *hash = mix(*hash);
                }
            },
        );
    }
    all_hashes
}

fn add_column(words: &[u64], nulls: &[bool], hashes: &mut [u64]) {
    const NULL: u64 = 0x1319_8a2e_0370_7344;
    vectorized(
        #[inline(always)]
        move || {
            for ((hash, &word), &null) in hashes.iter_mut().zip(words).zip(nulls) {
                *hash = (*hash ^ word).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(29)
                    ^ NULL & u64::from(null).wrapping_neg();
            }
        },
    );
}

/// Sets each of `hashes` to the [`short::hash`] of its string. There may be up to [`TILE_ROWS`].
pub fn hash_strings(values: &Values, places: &[u64], hashes: &mut [u64]) {
    let (data, hashes) = (values.data.as_slice(), &mut hashes[..places.len()]);
    let Some(dictionary) = values.dictionary() else {
        return short::hash_all(data, places, hashes);
    };
    let (code_of, literal) = (dictionary.coder_of_many(), dictionary.hashes().len() as u32);
    let of_entries = Lookup::of(dictionary.hashes()).expect("it has the empty string");
    let mut codes = [0; TILE_ROWS];
    let codes = &mut codes[..places.len()];
    fill(codes, places, code_of);
    fill(hashes, codes, move |code| of_entries.at(code as usize));
    if greatest(codes) == literal {
        for_each_where(
            codes,
            |code| code == literal,
            |at| hashes[at] = short::hash(data, places[at]),
        );
    }
}

/// Maps a hash evenly onto `0..count`.
#[inline]
pub fn reduce(hash: u64, count: u32) -> u32 {
    ((u128::from(hash) * u128::from(count)) >> 64) as u32
}
