//! Classes of keys, digests of rows, and sets of classes.
//!
//! Two keys of one class only cost work, so that hash is a quick one. Two rows with one digest would
//! hide a change, so that is xxh3, seeded at every step. Both outlive a job, but not a release.

use std::sync::Arc;

use lazyjoin_model::{Classes, StagePlan};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::SieveKeys;
use crate::column::hash::{TILE_ROWS, hash_strings, mix, reduce};
use crate::column::{Column, Kind, map_places};
use crate::simd::vectorized;

const NULL: u64 = 0x1319_8a2e_0370_7344;

/// Which keys a scan keeps: those whose class is in one of the sets.
#[derive(Clone)]
pub struct KeyTest {
    pub classes: Classes,
    pub set: Arc<ClassSet>,
    pub other_set: Option<Arc<ClassSet>>,
    /// Present if it is a sieve, and not a refresh's dirty set.
    pub sieve: Option<Arc<SieveKeys>>,
}

impl KeyTest {
    /// Passes exactly these classes, which must ascend.
    pub(super) fn exactly(members: Vec<u64>, classes: Classes) -> KeyTest {
        let mut set = ClassSet::with_room(members.len() as u64, classes);
        members.iter().for_each(|&class| set.insert(class));
        let set = Arc::new(ClassSet { members: Some(members), ..set });
        KeyTest { classes, set, other_set: None, sieve: None }
    }

    /// Which of the first `rows` rows pass.
    pub(crate) fn hits(&self, keys: &[Column], rows: usize) -> Vec<usize> {
        self.hits_among(&classes_of(keys, rows, self.classes))
    }

    pub(crate) fn hits_among(&self, classes: &[u64]) -> Vec<usize> {
        let mut hits = self.set.find(classes);
        if let Some(other_set) = &self.other_set {
            hits.extend(other_set.find(classes));
            hits.sort();
            hits.dedup();
        }
        hits
    }
}

/// A blocked Bloom filter. At four bytes a class, it also has about one in 10,000 of the others.
/// Those depend only on its size and on what was added, so every worker has the same ones.
pub struct ClassSet {
    /// They are in the order of their classes, so sorted classes are inserted with few cache misses.
    blocks: Vec<[u64; 2]>,
    unused_bits: u8,
    /// If present, it has these classes and no others.
    members: Option<Vec<u64>>,
    checksum: std::sync::OnceLock<u64>,
}

impl ClassSet {
    /// An empty set for so many classes.
    pub fn with_room(count: u64, classes: Classes) -> ClassSet {
        ClassSet::of_bytes(StagePlan::set_bytes(count), classes)
    }

    pub(crate) fn of_bytes(bytes: u64, classes: Classes) -> ClassSet {
        let blocks = bytes.div_ceil(size_of::<[u64; 2]>() as u64);
        let blocks = vec![[0; 2]; blocks.clamp(1, u32::MAX.into()) as usize];
        let (members, checksum) = Default::default();
        ClassSet { blocks, unused_bits: unused_bits(classes), members, checksum }
    }

    #[inline]
    pub(crate) fn insert(&mut self, class: u64) {
        let (block, picks) = (self.block_of(class), mix(class));
        self.blocks[block][0] |= four_bits(picks >> 40);
        self.blocks[block][1] |= four_bits(picks >> 16);
    }

    /// The positions of those of `classes` that it has.
    fn find(&self, classes: &[u64]) -> Vec<usize> {
        let (mut firsts, mut lacking) = (vec![0; classes.len()], vec![0; classes.len()]);
        vectorized(
            #[inline(always)]
            || {
                // A loop that only loads has many cache misses under way at once.
                for (first, &class) in firsts.iter_mut().zip(classes) {
                    *first = self.blocks[self.block_of(class)][0];
                }
                for ((lacking, first), &class) in lacking.iter_mut().zip(&firsts).zip(classes) {
                    *lacking = four_bits(mix(class) >> 40) & !first;
                }
            },
        );
        let has_rest =
            |class| four_bits(mix(class) >> 16) & !self.blocks[self.block_of(class)][1] == 0;
        let is_member =
            |class| self.members.as_ref().is_none_or(|it| it.binary_search(class).is_ok());
        let passes =
            |&at: &usize| lacking[at] == 0 && has_rest(classes[at]) && is_member(&classes[at]);
        (0..classes.len()).filter(passes).collect()
    }

    /// Nothing may be added afterwards.
    pub fn checksum(&self) -> u64 {
        let words = self.blocks.as_flattened();
        *self.checksum.get_or_init(|| words.iter().fold(0, |hash, &word| step(hash, word)))
    }

    #[inline]
    fn block_of(&self, class: u64) -> usize {
        reduce(class << self.unused_bits, self.blocks.len() as u32) as usize
    }
}

/// The bits that the lowest 24 bits of `picks` name.
#[inline(always)]
fn four_bits(picks: u64) -> u64 {
    (0..4).fold(0, |bits, at| bits | 1 << (picks >> (6 * at) & 63))
}

/// The class of each of the first `rows` keys. A null is a value like any other.
pub(crate) fn classes_of(keys: &[Column], rows: usize, classes: Classes) -> Vec<u64> {
    classes_at(keys, 0..rows, classes)
}

pub(super) fn classes_at(keys: &[Column], rows: impl Rows, classes: Classes) -> Vec<u64> {
    let mut hashes = vec![classes.seed; rows.len()];
    for Column { values, nulls } in keys {
        let mut words = Vec::from_iter(rows.clone().map(|row| values.words[row]));
        if values.kind == Kind::Bytes {
            let places = words.clone();
            let tiles = places.chunks(TILE_ROWS).zip(words.chunks_mut(TILE_ROWS));
            tiles.for_each(|(places, words)| hash_strings(values, places, words));
        }
        for (word, row) in words.iter_mut().zip(rows.clone()) {
            *word = if nulls[row] { NULL } else { *word };
        }
        let pairs = hashes.iter_mut().zip(&words);
        vectorized(
            #[inline(always)]
            move || {
                for (hash, word) in pairs {
                    *hash = mix(*hash ^ word);
                }
            },
        );
    }
    hashes.iter_mut().for_each(|hash| *hash >>= unused_bits(classes));
    hashes
}

fn unused_bits(classes: Classes) -> u8 {
    64 - classes.bits.clamp(1, 64)
}

pub(super) trait Rows: ExactSizeIterator<Item = usize> + Clone {}
impl<T: ExactSizeIterator<Item = usize> + Clone> Rows for T {}

/// A hash of all the values of each of these rows.
pub(super) fn digests_of(columns: &[Column], rows: impl Rows, seed: u64) -> Vec<u64> {
    let (mut hashes, null) = (vec![seed; rows.len()], step(!seed, 0));
    for Column { values, nulls } in columns {
        let mut words = Vec::from_iter(rows.clone().map(|row| values.words[row]));
        if values.kind == Kind::Bytes {
            words = map_places(&words, |place| xxh3_64_with_seed(values.bytes(place), seed));
        }
        for ((hash, word), row) in hashes.iter_mut().zip(words).zip(rows.clone()) {
            *hash = step(*hash, if nulls[row] { null } else { word });
        }
    }
    hashes
}

#[inline]
fn step(hash: u64, word: u64) -> u64 {
    xxh3_64_with_seed(&word.to_le_bytes(), hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_has_its_classes_in_any_order_and_few_others() {
        let build = |classes: &mut dyn Iterator<Item = u64>| {
            let mut set = ClassSet::with_room(10_000, Classes { seed: 0, bits: 64 });
            classes.for_each(|class| set.insert(step(0, class)));
            set
        };
        let set = build(&mut (0..10_000));
        let found = set.find(&Vec::from_iter((0..1_010_000).map(|class| step(0, class))));
        assert!(found.iter().copied().take(10_000).eq(0..10_000) && found.len() < 10_200);
        assert_eq!(set.checksum(), build(&mut (0..10_000).rev().chain(0..5)).checksum());
        assert_ne!(set.checksum(), build(&mut (0..9_999)).checksum());
    }
}
