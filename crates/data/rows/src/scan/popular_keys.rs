//! The set of a plan's popular keys, in which every scanned row is looked up.
//!
//! Any share of the rows may be in it, so a look-up that branched on its answer would often be
//! mispredicted. This one compares a whole bucket at once.

use std::collections::HashSet;

use lazyjoin_model::Fingerprint;

const BUCKET_KEYS: usize = 4;

pub struct PopularKeys {
    /// A power of two of them, indexed by a key's low bits. An unused slot has the complement of
    /// its bucket's index, which no key of that bucket equals.
    buckets: Vec<[u32; BUCKET_KEYS]>,
    /// The keys whose buckets were full.
    overflow: HashSet<u32, foldhash::fast::RandomState>,
}

impl PopularKeys {
    pub fn of(keys: &[Fingerprint]) -> PopularKeys {
        let count = (keys.len() * 3 / 4).next_power_of_two().max(2);
        let mut buckets = Vec::from_iter((0..count as u32).map(|index| [!index; BUCKET_KEYS]));
        let mut overflow = HashSet::default();
        for key in keys.iter().map(|key| u32::from_le_bytes(key.0)) {
            let index = key as usize & (count - 1);
            match buckets[index].iter_mut().find(|slot| **slot == !(index as u32)) {
                Some(slot) => *slot = key,
                None => _ = overflow.insert(key),
            }
        }
        PopularKeys { buckets, overflow }
    }

    /// A large set is seldom in the cache, so call this for many keys before looking any of them up.
    #[inline(always)]
    pub fn prefetch(&self, key: Fingerprint) {
        crate::simd::prefetch(
            &self.buckets,
            u32::from_le_bytes(key.0) as usize & (self.buckets.len() - 1),
        );
    }

    #[inline(always)]
    pub fn has(&self, key: Fingerprint) -> bool {
        let key = u32::from_le_bytes(key.0);
        let index = key as usize & (self.buckets.len() - 1);
        let bucket = self.buckets[index];
        let is_full = bucket[BUCKET_KEYS - 1] != !(index as u32);
        bucket.iter().fold(is_full && self.overflow.contains(&key), |any, &it| any | (it == key))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_has_exactly_its_keys(numbers in vec(-40..40i32, 0..60), step in 1..9i32) {
            let key = |number: i32| Fingerprint((number * step).to_le_bytes());
            let set = PopularKeys::of(&Vec::from_iter(numbers.iter().map(|&it| key(it))));
            for number in -50..50 {
                prop_assert_eq!(set.has(key(number)), numbers.contains(&number));
            }
        }
    }
}
