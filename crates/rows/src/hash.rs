//! The hashes of keys and rows. Each depends on a row's values alone, never on its batch.

use std::ops::Range;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::column::{Column, Kind, Memo};

/// Scrambles a word, one to one.
#[inline]
pub fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (word ^ word >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// The xxh3 hash of each row's key. That of a null key means nothing.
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

/// What each row adds to a tally. A change to any one number always changes it.
pub fn row_hashes(columns: &[Column], rows: Range<usize>) -> Vec<u64> {
    const START: u64 = 0x243f_6a88_85a3_08d3;
    const NULL: u64 = 0x1319_8a2e_0370_7344;
    let mut hashes = vec![START; rows.len()];
    for Column { values, nulls } in columns {
        let rows = hashes.iter_mut().zip(&values.words[rows.clone()]).zip(&nulls[rows.clone()]);
        let add = |hash: &mut u64, word: u64, null: bool| {
            *hash = mix(*hash ^ word).wrapping_add(if null { NULL } else { START });
        };
        match values.kind {
            Kind::Bytes => {
                let mut memo = Memo::new();
                for ((hash, &word), &null) in rows {
                    add(hash, memo.get(word, || xxh3_64(values.bytes(word))), null);
                }
            }
            _ => rows.for_each(|((h, &w), &null)| add(h, w, null)),
        }
    }
    hashes
}

/// Maps a hash evenly onto `0..count`.
#[inline]
pub fn reduce(hash: u64, count: u32) -> u32 {
    ((u128::from(hash) * u128::from(count)) >> 64) as u32
}
