//! The hash table of a hash join: the distinct keys of the build side's rows that are in memory.
//!
//! Each distinct key gets a number, which is called its *group*. Rows of both sides are then sorted
//! by group, and joined group by group.

use std::ops::Range;

use lazyjoin_model::Side;

use super::reproducible::compare;
use crate::bits::load;
use crate::column::distinct::Numbering;
use crate::column::hash::mix;
use crate::column::{Batch, Column, Kind, short};
use crate::simd::vectorized;
use crate::{Content, ResolvedJoin};

/// The group of the rows that a null keeps from matching, or whose key is not in the table.
/// Real keys are numbered from one.
pub const NO_MATCH: u32 = 0;

/// The memory that the join needs for each key outside this table: its rank in
/// [`BuildKeys::order`], its entry in each side's `Groups`, and a flag for whether it has matched.
const WORKING_BYTES: usize = 24;

pub struct BuildKeys {
    resolved: ResolvedJoin,
    seed: u64,
    numbering: Numbering,
    /// Each distinct key once. The key of group `n` is in row `n - 1`.
    keys: Batch,
}

impl BuildKeys {
    /// The table first grows when it has more keys than `capacity`.
    pub fn new(resolved: &ResolvedJoin, side: Side, seed: u64, capacity: usize) -> BuildKeys {
        let keys = Batch::new(resolved.kinds(side, Content::Keys));
        BuildKeys {
            resolved: resolved.clone(),
            seed,
            numbering: Numbering::with_capacity(capacity),
            keys,
        }
    }

    /// The number of groups, including [`NO_MATCH`].
    pub fn groups(&self) -> usize {
        self.numbering.len() + 1
    }

    /// Includes the memory that the hash table will take when it next doubles.
    pub fn memory_bytes(&self) -> usize {
        self.keys.memory_bytes() + 2 * self.numbering.memory_bytes() + WORKING_BYTES * self.groups()
    }

    /// Adds the keys of `rows`, and returns their groups.
    pub fn insert(&mut self, batch: &Batch, rows: Range<usize>) -> Vec<u32> {
        let (mut groups, mut were_known) = (Vec::with_capacity(rows.len()), false);
        for tile in tiles(rows) {
            // Looking keys up is several times quicker than inserting them.
            let (start, keys_before) = (groups.len(), self.numbering.len());
            if were_known {
                groups.extend(self.find_tile(batch, tile.clone()));
            }
            if !were_known || groups[start..].contains(&NO_MATCH) {
                groups.truncate(start);
                groups.extend(self.insert_tile(batch, tile));
            }
            were_known =
                self.numbering.len() == keys_before && !groups[start..].contains(&NO_MATCH);
        }
        groups
    }

    fn insert_tile(&mut self, batch: &Batch, rows: Range<usize>) -> Vec<u32> {
        let theirs = &batch.columns[..self.keys.columns.len()];
        let hashes = hashes(theirs, rows.clone(), self.seed);
        let strict_keys = self.resolved.strict_keys(batch);
        let group = |(at, row): (usize, usize)| {
            self.numbering.prefetch(&hashes, at);
            if strict_keys.iter().any(|key| key.nulls[row]) {
                return NO_MATCH;
            }
            let ours = &mut self.keys.columns;
            let (number, new) =
                self.numbering.number(hashes[at], |key| equal(ours, key, theirs, row));
            if new {
                ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.push_from(theirs, row));
            }
            number + 1
        };
        rows.enumerate().map(group).collect()
    }

    /// Looks up the keys of `rows`, and returns their groups.
    pub fn find(&self, batch: &Batch, rows: Range<usize>) -> impl Iterator<Item = u32> {
        let mut groups = Vec::with_capacity(rows.len());
        tiles(rows).for_each(|tile| groups.extend(self.find_tile(batch, tile)));
        groups.into_iter()
    }

    /// It first goes by the hashes alone, and then compares the keys a column at a time. Each loop is
    /// so short that the processor waits for the memory of many rows at once.
    fn find_tile(&self, batch: &Batch, rows: Range<usize>) -> Vec<u32> {
        let (ours, theirs) = (&self.keys.columns, &batch.columns[..self.keys.columns.len()]);
        let hashes = hashes(theirs, rows.clone(), self.seed);
        let group = |number: Option<u32>| number.map_or(NO_MATCH, |number| number + 1);
        let mut groups = Vec::from_iter(hashes.iter().enumerate().map(|(at, &hash)| {
            self.numbering.prefetch(&hashes, at);
            group(self.numbering.find(hash, |_| true))
        }));
        if !ours
            .iter()
            .zip(theirs)
            .all(|(ours, theirs)| has_keys(ours, &groups, theirs, rows.clone()))
        {
            for ((found, hash), row) in groups.iter_mut().zip(hashes).zip(rows) {
                *found = group(self.numbering.find(hash, |key| equal(ours, key, theirs, row)));
            }
        }
        groups
    }

    /// Every group but [`NO_MATCH`], sorted by its key. Sorted keys compress better, and their
    /// order does not depend on which came first.
    pub fn order(&self) -> Vec<u32> {
        let values = &self.keys.columns[0].values;
        let mut ranked: Vec<(u64, u32)> = match (values.kind, values.words.first()) {
            (Kind::Bytes, Some(&first)) => {
                // Strings are ranked by the eight bytes after their common prefix, so that most
                // comparisons are of integers.
                let shared = values.words.iter().fold(values.bytes(first), |shared, &word| {
                    let alike = shared.iter().zip(values.bytes(word)).take_while(|(a, b)| a == b);
                    &shared[..alike.count()]
                });
                let rank = |&word: &u64| load(values.bytes(word), shared.len()).swap_bytes();
                values.words.iter().map(rank).zip(1..).collect()
            }
            _ => values.words.iter().map(|word| word ^ 1 << 63).zip(1..).collect(),
        };
        ranked.sort_unstable_by_key(|&(rank, _)| rank);
        for tied in ranked.chunk_by_mut(|one, next| one.0 == next.0) {
            let row = |&(_, group): &(u64, u32)| group as usize - 1;
            tied.sort_unstable_by(|ours, theirs| {
                compare(&self.keys.columns, row(ours), row(theirs))
            });
        }
        ranked.iter().map(|&(_, group)| group).collect()
    }
}

/// As many rows at a time as have their keys and their slots in the first-level cache.
fn tiles(rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    const TILE_ROWS: usize = 256;
    rows.clone().step_by(TILE_ROWS).map(move |start| start..rows.end.min(start + TILE_ROWS))
}

/// These never leave the process, so they need not be the slower hashes that pick partitions.
fn hashes(keys: &[Column], rows: Range<usize>, seed: u64) -> Vec<u64> {
    let mut hashes = vec![seed; rows.len()];
    for Column { values, .. } in keys {
        let rows = hashes.iter_mut().zip(&values.words[rows.clone()]);
        if values.kind == Kind::Bytes {
            rows.for_each(|(hash, &word)| *hash = short::hash_with_seed(&values.data, word, *hash));
        } else {
            vectorized(
                #[inline(always)]
                || rows.for_each(|(hash, &word)| *hash = mix(word ^ *hash)),
            );
        }
    }
    hashes
}

/// Whether, in one column, each of `rows` that was given a group has that group's key.
fn has_keys(ours: &Column, groups: &[u32], theirs: &Column, rows: Range<usize>) -> bool {
    let mut rows = groups.iter().zip(&theirs.values.words[rows.clone()]).zip(&theirs.nulls[rows]);
    vectorized(
        #[inline(always)]
        || {
            for ((&group, &word), &null) in &mut rows {
                let Some(key) = (group as usize).checked_sub(1) else { continue };
                if ours.nulls[key] != null
                    || !ours.values.equal(ours.values.words[key], &theirs.values, word)
                {
                    return false;
                }
            }
            true
        },
    )
}

/// Here a null equals a null. The table has none but those of null-safe keys.
#[inline(always)]
fn equal(ours: &[Column], our_row: usize, theirs: &[Column], their_row: usize) -> bool {
    ours.iter().zip(theirs).all(|(ours, theirs)| {
        let (our_word, their_word) = (ours.values.words[our_row], theirs.values.words[their_row]);
        ours.nulls[our_row] == theirs.nulls[their_row]
            && ours.values.equal(our_word, &theirs.values, their_word)
    })
}
