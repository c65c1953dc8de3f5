//! The hash table of a hash join: the distinct keys of the build side's rows that are in memory.
//!
//! Each distinct key gets a number, which is called its *group*. Rows of both sides are then sorted
//! by group, and joined group by group.

use std::ops::Range;

use lazyjoin_model::Side;

use super::reproducible::compare;
use crate::bits::{load, mask, width};
use crate::column::distinct::Numbering;
use crate::column::hash::mix;
use crate::column::{Batch, Column, Kind, Values, any, reserve, short, start_of};
use crate::simd::{Lookup, fill, for_each_where, prefetch, vectorized};
use crate::{Content, ResolvedJoin};

/// The group of the rows that a null keeps from matching, or whose key is not in the table.
/// Real keys are numbered from one.
pub const NO_MATCH: u32 = 0;

/// The memory that the join needs for each key outside this table: its rank in
/// [`BuildKeys::order`], its entry in each side's `Groups`, and a flag for whether it has matched.
const WORKING_BYTES: usize = 24;

const TILE_ROWS: usize = 256;

pub struct BuildKeys {
    resolved: ResolvedJoin,
    seed: u64,
    numbering: Numbering,
    /// Each distinct key once. The key of group `n` is in row `n - 1`.
    keys: Batch,
    /// False only if none of those has a null.
    has_nulls: bool,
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
            has_nulls: false,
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
                self.find_tile(batch, tile.clone(), &mut groups);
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
        self.has_nulls |= theirs.iter().any(|it| any(&it.nulls[rows.clone()]));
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
        self.find_all(batch, rows, &mut groups);
        groups.into_iter()
    }

    /// The same, but it appends them to `groups`.
    pub fn find_all(&self, batch: &Batch, rows: Range<usize>, groups: &mut Vec<u32>) {
        reserve(groups, rows.len());
        tiles(rows).for_each(|tile| self.find_tile(batch, tile, groups));
    }

    /// It first goes by the hashes alone, and then compares the keys a column at a time. Each loop is
    /// so short that the processor waits for the memory of many rows at once.
    fn find_tile(&self, batch: &Batch, rows: Range<usize>, groups: &mut Vec<u32>) {
        let (ours, theirs) = (&self.keys.columns, &batch.columns[..self.keys.columns.len()]);
        let (hashes, start) = (hashes(theirs, rows.clone(), self.seed), groups.len());
        self.numbering.find_many(&hashes, groups);
        let groups = &mut groups[start..];
        let has_keys = |(ours, theirs): (&Column, &Column)| {
            let (nulls, words) = (&theirs.nulls[rows.clone()], &theirs.values.words[rows.clone()]);
            (!(self.has_nulls || any(nulls)) || has_same_nulls(&ours.nulls, groups, nulls))
                && has_same_values(&ours.values, groups, &theirs.values, words)
        };
        if !ours.iter().zip(theirs).all(has_keys) {
            for ((found, hash), row) in groups.iter_mut().zip(hashes).zip(rows) {
                let number = self.numbering.find(hash, |key| equal(ours, key, theirs, row));
                *found = number.map_or(NO_MATCH, |number| number + 1);
            }
        }
    }

    /// Numbers the groups afresh, in [`BuildKeys::order`], so that a join
    /// goes through all its lists from start to end. Returns the new number of each old group.
    pub fn sort(&mut self) -> Vec<u32> {
        let (mut old_rows, mut numbers) = (self.order(), vec![NO_MATCH; self.groups()]);
        for (number, old) in (1..).zip(&mut old_rows) {
            numbers[*old as usize] = number;
            *old -= 1;
        }
        self.keys.columns.iter_mut().for_each(|column| column.keep_from(0, &old_rows));
        self.numbering.renumber(&numbers);
        numbers
    }

    /// Every group but [`NO_MATCH`], sorted by its key. Sorted keys compress better, and their
    /// order does not depend on which came first.
    pub fn order(&self) -> Vec<u32> {
        let values = &self.keys.columns[0].values;
        let mut ranks: Vec<u64> = match (values.kind, values.words.first()) {
            (_, None) => return Vec::new(),
            (Kind::Bytes, Some(&first)) => {
                // Strings are ranked by the eight bytes after their common prefix, so that most
                // comparisons are of integers.
                let share = |&word: &u64| short::shared_prefix(&values.data, first, word);
                let shared = values.words.iter().map(share).min().unwrap_or(0);
                values.words.iter().map(|&it| load(values.bytes(it), shared).swap_bytes()).collect()
            }
            _ => values.words.iter().map(|word| word ^ 1 << 63).collect(),
        };
        // Plain words are sorted quickest, so each has its group below as much of its rank as fits.
        let (least, group_bits) = (*ranks.iter().min().unwrap_or(&0), width(ranks.len() as u64));
        let spare_bits = ranks.iter().fold(1, |all, rank| all | (rank - least)).leading_zeros();
        for (group, rank) in (1..).zip(&mut ranks) {
            *rank = (*rank - least) << spare_bits & !mask(group_bits) | group;
        }
        ranks.sort_unstable();
        let group = |&rank: &u64| (rank & mask(group_bits)) as u32;
        for tied in ranks.chunk_by_mut(|one, next| (one ^ next) >> group_bits == 0) {
            let row = |rank: &u64| group(rank) as usize - 1;
            tied.sort_unstable_by(|ours, theirs| {
                compare(&self.keys.columns, row(ours), row(theirs))
            });
        }
        ranks.iter().map(group).collect()
    }
}

/// As many rows at a time as have their keys and their slots in the first-level cache.
fn tiles(rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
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

/// Whether, in one column, each row that was given a group is null just if that group's key is.
fn has_same_nulls(ours: &[bool], groups: &[u32], theirs: &[bool]) -> bool {
    groups.iter().zip(theirs).all(|(&it, &null)| it == NO_MATCH || ours[it as usize - 1] == null)
}

/// The same for their values, which are `words` in `theirs`.
fn has_same_values(ours: &Values, groups: &[u32], theirs: &Values, words: &[u64]) -> bool {
    let Some(our_words) = Lookup::of(&ours.words) else { return true };
    let mut keys = [0; TILE_ROWS];
    let keys = &mut keys[..groups.len()];
    fill(keys, groups, move |group| our_words.at(group.wrapping_sub(1) as usize));
    vectorized(
        #[inline(always)]
        move || {
            let mut differences = 0;
            if ours.kind == Kind::Bytes {
                for start in keys.iter().map(|&key| start_of(key)) {
                    prefetch(&ours.data, start);
                    prefetch(&ours.data, start + short::WINDOW_BYTES - 1);
                }
                for_each_where(
                    groups,
                    |group| group != NO_MATCH,
                    #[inline(always)]
                    |at| {
                        differences |=
                            u64::from(!short::equal(&ours.data, keys[at], &theirs.data, words[at]))
                    },
                );
            } else {
                for ((&key, &word), &group) in keys.iter().zip(words).zip(groups) {
                    differences |= if group == NO_MATCH { 0 } else { key ^ word };
                }
            }
            differences == 0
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
