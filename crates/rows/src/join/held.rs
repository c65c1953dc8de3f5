//! The distinct keys of the rows that a join holds in memory.

use std::ops::Range;

use crate::bits::load;
use crate::column::distinct::Numbering;
use crate::column::hash::key_hashes;
use crate::column::{Batch, Column, Kind};

/// The group of the rows whose key is null or unknown. Keys are numbered from one.
pub const STRAY: u32 = 0;

/// For each key, its place in the order and in two sets of groups, and a flag.
const WORKING_BYTES: usize = 24;

pub struct HeldKeys {
    seed: u64,
    numbering: Numbering,
    keys: Batch,
}

impl HeldKeys {
    pub fn new(kinds: &[Kind], seed: u64) -> HeldKeys {
        HeldKeys { seed, numbering: Numbering::with_capacity(256), keys: Batch::new(kinds) }
    }

    /// Including [`STRAY`].
    pub fn groups(&self) -> usize {
        self.numbering.len() + 1
    }

    /// Allows for the table's next doubling.
    pub fn memory_bytes(&self) -> usize {
        self.keys.memory_bytes() + 2 * self.numbering.memory_bytes() + WORKING_BYTES * self.groups()
    }

    /// Adds the keys of `rows`, and returns their groups.
    pub fn insert(&mut self, batch: &Batch, rows: Range<usize>) -> Vec<u32> {
        let theirs = &batch.columns[..self.keys.columns.len()];
        let hashes = key_hashes(theirs, rows.clone(), self.seed);
        let group = |(row, hash): (usize, u64)| {
            if has_null(theirs, row) {
                return STRAY;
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

    /// The groups of `rows`.
    pub fn find(&self, batch: &Batch, rows: Range<usize>) -> impl Iterator<Item = u32> {
        let (ours, theirs) = (&self.keys.columns, &batch.columns[..self.keys.columns.len()]);
        rows.clone().zip(key_hashes(theirs, rows, self.seed)).map(move |(row, hash)| {
            let found = self.numbering.find(hash, |key| equal(ours, key, theirs, row));
            found.filter(|_| !has_null(theirs, row)).map_or(STRAY, |number| number + 1)
        })
    }

    /// The groups of all keys, roughly in the order of the first key column. Only the size of the
    /// result depends on it.
    pub fn order(&self) -> Vec<u32> {
        let values = &self.keys.columns[0].values;
        let mut ranked: Vec<(u64, u32)> = match (values.kind, values.words.first()) {
            (Kind::Bytes, Some(&first)) => {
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
            let bytes = |group: u32| values.bytes(values.words[group as usize - 1]);
            ours.0.cmp(&theirs.0).then_with(|| match values.kind {
                Kind::Bytes => bytes(ours.1).cmp(bytes(theirs.1)),
                _ => ours.1.cmp(&theirs.1),
            })
        });
        ranked.iter().map(|&(_, group)| group).collect()
    }
}

#[inline]
fn has_null(keys: &[Column], row: usize) -> bool {
    keys.iter().any(|key| key.nulls[row])
}

#[inline]
fn equal(ours: &[Column], our_row: usize, theirs: &[Column], their_row: usize) -> bool {
    ours.iter().zip(theirs).all(|(Column { values: ours, .. }, Column { values: theirs, .. })| {
        ours.equal(ours.words[our_row], theirs, theirs.words[their_row])
    })
}
