//! The hash table of a hash join: the distinct keys of the build side's rows that are in memory.
//!
//! Each distinct key gets a number, which is called its *group*. Rows of both sides are then sorted
//! by group, and joined group by group.

use std::ops::Range;

use lazyjoin_model::Side;

use super::reproducible::compare;
use crate::bits::load;
use crate::column::distinct::Numbering;
use crate::column::hash::key_hashes;
use crate::column::{Batch, Column, Kind};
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
    pub fn new(resolved: &ResolvedJoin, side: Side, seed: u64) -> BuildKeys {
        let keys = Batch::new(resolved.kinds(side, Content::Keys));
        BuildKeys {
            resolved: resolved.clone(),
            seed,
            numbering: Numbering::with_capacity(256),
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
        let theirs = &batch.columns[..self.keys.columns.len()];
        let hashes = key_hashes(theirs, rows.clone(), self.seed);
        let strict_keys = self.resolved.strict_keys(batch);
        let group = |(row, hash): (usize, u64)| {
            if strict_keys.iter().any(|key| key.nulls[row]) {
                return NO_MATCH;
            }
            let ours = &mut self.keys.columns;
            let (number, new) = self.numbering.number(hash, |key| equal(ours, key, theirs, row));
            if new {
                ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.push_from(theirs, row));
            }
            number + 1
        };
        rows.zip(hashes).map(group).collect()
    }

    /// Looks up the keys of `rows`, and returns their groups.
    pub fn find(&self, batch: &Batch, rows: Range<usize>) -> impl Iterator<Item = u32> {
        let (ours, theirs) = (&self.keys.columns, &batch.columns[..self.keys.columns.len()]);
        rows.clone().zip(key_hashes(theirs, rows, self.seed)).map(move |(row, hash)| {
            let found = self.numbering.find(hash, |key| equal(ours, key, theirs, row));
            found.map_or(NO_MATCH, |number| number + 1)
        })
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
        ranked.sort_unstable_by(|ours, theirs| {
            let [our_row, their_row] = [ours.1, theirs.1].map(|group| group as usize - 1);
            ours.0.cmp(&theirs.0).then_with(|| compare(&self.keys.columns, our_row, their_row))
        });
        ranked.iter().map(|&(_, group)| group).collect()
    }
}

/// Here a null equals a null. The table has none but those of null-safe keys.
#[inline]
fn equal(ours: &[Column], our_row: usize, theirs: &[Column], their_row: usize) -> bool {
    ours.iter().zip(theirs).all(|(ours, theirs)| {
        let (our_word, their_word) = (ours.values.words[our_row], theirs.values.words[their_row]);
        ours.nulls[our_row] == theirs.nulls[their_row]
            && ours.values.equal(our_word, &theirs.values, their_word)
    })
}
