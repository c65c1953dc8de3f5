//! Classes of keys, digests of rows, and sets of classes.
//!
//! The hashes are seeded at every step, and tell a null from a zero: two rows with one digest would
//! hide a change. They outlive a job, but not a release.

use std::sync::Arc;

use lazyjoin_model::{Classes, StagePlan};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::column::hash::{mix, reduce};
use crate::column::{Column, Kind, map_places};

/// Which keys a scan keeps: those whose class is in one of the sets.
#[derive(Clone)]
pub struct KeyTest {
    pub classes: Classes,
    pub dirty: Arc<ClassSet>,
    pub wanted: Option<Arc<ClassSet>>,
}

impl KeyTest {
    #[inline]
    pub(crate) fn admits(&self, class: u64) -> bool {
        self.dirty.contains(class) || self.wanted.as_ref().is_some_and(|it| it.contains(class))
    }

    /// Which of the first `rows` rows pass.
    pub(crate) fn hits(&self, keys: &[Column], rows: usize) -> Vec<usize> {
        let classes = classes_of(keys, rows, self.classes);
        (0..rows).filter(|&row| self.admits(classes[row])).collect()
    }
}

/// A blocked Bloom filter, which also has about one in 10,000 of the classes that were not added.
/// Those depend only on its size and on what was added, so every worker has the same ones.
pub struct ClassSet {
    blocks: Vec<[u64; 2]>,
    checksum: std::sync::OnceLock<u64>,
}

impl ClassSet {
    /// An empty set for so many classes.
    pub fn with_room(classes: u64) -> ClassSet {
        let blocks = StagePlan::set_bytes(classes).div_ceil(size_of::<[u64; 2]>() as u64);
        let blocks = vec![[0; 2]; blocks.clamp(1, u32::MAX.into()) as usize];
        ClassSet { blocks, checksum: Default::default() }
    }

    pub(crate) fn insert(&mut self, class: u64) {
        let (block, picks) = self.place_of(class);
        self.blocks[block][0] |= four_bits(picks >> 40);
        self.blocks[block][1] |= four_bits(picks >> 16);
        self.checksum.take();
    }

    #[inline]
    pub(crate) fn contains(&self, class: u64) -> bool {
        let (block, picks) = self.place_of(class);
        let [first, second] = self.blocks[block];
        four_bits(picks >> 40) & !first == 0 && four_bits(picks >> 16) & !second == 0
    }

    pub fn checksum(&self) -> u64 {
        let words = self.blocks.as_flattened();
        *self.checksum.get_or_init(|| words.iter().fold(0, |hash, &word| step(hash, word)))
    }

    #[inline]
    fn place_of(&self, class: u64) -> (usize, u64) {
        let hash = mix(class);
        let picks = hash.rotate_left(32).wrapping_mul(0xd6e8_feb8_6659_fd93);
        (reduce(hash, self.blocks.len() as u32) as usize, picks)
    }
}

/// The bits that the lowest 24 bits of `picks` name.
#[inline]
fn four_bits(picks: u64) -> u64 {
    (0..4).fold(0, |bits, at| bits | 1 << (picks >> (6 * at) & 63))
}

/// The class of each of the first `rows` keys. A null is a value like any other.
pub(crate) fn classes_of(keys: &[Column], rows: usize, classes: Classes) -> Vec<u64> {
    classes_at(keys, 0..rows, classes)
}

pub(super) fn classes_at(keys: &[Column], rows: impl Rows, classes: Classes) -> Vec<u64> {
    let mut hashes = digests_of(keys, rows, classes.seed);
    hashes.iter_mut().for_each(|hash| *hash >>= 64 - classes.bits.clamp(1, 64));
    hashes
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
            let mut set = ClassSet::with_room(10_000);
            classes.for_each(|class| set.insert(class));
            set
        };
        let set = build(&mut (0..10_000));
        assert!((0..10_000).all(|class| set.contains(class)));
        assert!((10_000..1_010_000).filter(|&class| set.contains(class)).count() < 200);
        assert_eq!(set.checksum(), build(&mut (0..10_000).rev().chain(0..5)).checksum());
        assert_ne!(set.checksum(), build(&mut (0..9_999)).checksum());
    }
}
