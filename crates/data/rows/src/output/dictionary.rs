//! Looks the values of a page up in its chunk's dictionary.

use super::statistics::integer_extremes;
use crate::column::distinct::Distinct;
use crate::column::{Kind, Values, greatest, start_of};
use crate::simd::{Lookup, fill, for_each_where, gather};

const SLOTS_MAX: usize = 8192;
/// So many words are looked up at once, and then those that were not known.
const TILE: usize = 512;
const UNKNOWN: u32 = u32::MAX;

/// The values of a page, as indexes into a dictionary.
pub struct Indexed {
    pub indexes: Vec<u32>,
    /// Each of the page's values at least once, if that list came for free. Its statistics need no more.
    pub distinct: Option<Vec<u64>>,
}

/// The indexes that the values of one source have got so far in one dictionary.
///
/// Most words of a page repeat, and a word is far cheaper to recognize than a value is to look up. So
/// there is a slot for each code of a string, or for each integer of a narrow range.
#[derive(Default)]
pub struct KnownIndexes {
    /// The last is for all other values, and stays unknown.
    slots: Vec<u32>,
    /// The integer of the first slot.
    least: i64,
}

impl KnownIndexes {
    /// Adds to `dictionary` those of `words`, which are values in `source`, that it lacks.
    pub fn index(&mut self, dictionary: &mut Distinct, source: &Values, words: &[u64]) -> Indexed {
        if let Some(coded) = source.dictionary().filter(|it| it.places().len() <= 2 * words.len()) {
            let (places, code_of) = (coded.places(), coded.coder_of_many());
            self.slots.resize(places.len() + 1, UNKNOWN);
            let (mut is_seen, mut distinct) = (vec![false; places.len() + 1], Vec::new());
            // A page soon has every entry of a small dictionary, but seldom the empty string.
            let mut lacks_some = true;
            let indexes = self.by_slot(dictionary, source, words, code_of, |codes, tile| {
                if lacks_some {
                    codes.iter().for_each(|&code| is_seen[code as usize] = true);
                    lacks_some = is_seen[1..places.len()].contains(&false);
                } else {
                    is_seen[0] |= crate::column::least(codes) == 0;
                }
                if greatest(codes) == places.len() as u32 {
                    let is_literal = |code| code == places.len() as u32;
                    for_each_where(codes, is_literal, |at| distinct.push(tile[at]));
                }
            });
            for_each_where(&is_seen[..places.len()], |it| it, |code| distinct.push(places[code]));
            return Indexed { indexes, distinct: Some(distinct) };
        }
        if source.kind == Kind::Bytes {
            let (numbers, distinct) = number_places(words);
            let indexes = gather(&dictionary.number_each(source, &distinct), &numbers);
            return Indexed { indexes, distinct: Some(distinct) };
        }
        let indexes = match self.cover(source, words) {
            Some(least) => {
                let slot_of = move |word: u64| word.wrapping_sub(least as u64) as u32;
                self.by_slot(dictionary, source, words, slot_of, |_, _| ())
            }
            None => dictionary.number_each(source, words),
        };
        Indexed { indexes, distinct: None }
    }

    /// Gives each of `words` a slot, if they are integers of a narrow range. Returns that of the first slot.
    fn cover(&mut self, source: &Values, words: &[u64]) -> Option<i64> {
        words.first().filter(|_| source.kind == Kind::Integer)?;
        let [least, greatest] = integer_extremes(words, |word| word as i64);
        if least < self.least || greatest.abs_diff(self.least) >= self.slots.len().max(1) as u64 - 1
        {
            let range = Some(greatest.abs_diff(least)).filter(|&it| it < 2 * words.len() as u64)?;
            // The next page probably reaches a little further.
            self.least = least.saturating_sub(range as i64 / 16);
            self.slots = vec![UNKNOWN; (range + range / 8 + 2) as usize];
        }
        Some(self.least)
    }

    /// Returns the index of each word. `visit` is shown the slots of some words at a time, and those words.
    #[inline(always)]
    fn by_slot(
        &mut self,
        dictionary: &mut Distinct,
        source: &Values,
        words: &[u64],
        slot_of: impl Fn(u64) -> u32 + Copy,
        mut visit: impl FnMut(&[u32], &[u64]),
    ) -> Vec<u32> {
        let (mut indexes, mut slots) = (Vec::with_capacity(words.len()), [0; TILE]);
        let mut unknown = Vec::with_capacity(words.len().min(TILE));
        for tile in words.chunks(TILE) {
            let (start, slots) = (indexes.len(), &mut slots[..tile.len()]);
            fill(slots, tile, slot_of);
            visit(slots, tile);
            let known = Lookup::of(&self.slots).expect("there is a last slot");
            crate::simd::append(&mut indexes, slots, move |slot| known.at(slot as usize));
            if greatest(&indexes[start..]) != UNKNOWN {
                continue;
            }
            let own = &mut indexes[start..];
            unknown.clear();
            for_each_where(own, |index| index == UNKNOWN, |at| unknown.push(at));
            for &at in &unknown {
                let (slot, last) = (slots[at] as usize, self.slots.len() - 1);
                own[at] = match self.slots[slot] {
                    UNKNOWN => dictionary.number(source, tile[at]),
                    index => index,
                };
                (self.slots[slot], self.slots[last]) = (own[at], UNKNOWN);
            }
        }
        indexes
    }
}

/// Returns a number for each place, and the place of each number. Rows that came from one entry of an
/// input's dictionary still share a place. One that is forgotten gets a second number.
fn number_places(places: &[u64]) -> (Vec<u32>, Vec<u64>) {
    let bits = (places.len() / 2).clamp(8, SLOTS_MAX).next_power_of_two().ilog2();
    // All ones is never a valid place, so it marks an empty slot.
    let mut recent = vec![(u64::MAX, 0); 1 << bits];
    let (mut numbers, mut distinct) = (vec![0; places.len()], Vec::with_capacity(places.len()));
    for (number, &place) in numbers.iter_mut().zip(places) {
        let hash = (start_of(place) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let slot = &mut recent[(hash >> (64 - bits)) as usize];
        if slot.0 != place {
            *slot = (place, distinct.len() as u32);
            distinct.push(place);
        }
        *number = slot.1;
    }
    (numbers, distinct)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::column::dictionary::Dictionary;
    use crate::column::{Column, place};

    /// Each page's indexes must stand for its values, and its distinct ones must be just those.
    fn check(source: &Values, page_rows: usize) {
        let (mut known, mut dictionary) = (KnownIndexes::default(), Distinct::new(source.kind, 0));
        let value = |values: &Values, word: u64| match values.kind {
            Kind::Bytes => values.bytes(word).to_vec(),
            _ => word.to_le_bytes().to_vec(),
        };
        let all = |words: &[u64]| BTreeSet::from_iter(words.iter().map(|&it| value(source, it)));
        for words in source.words.chunks(page_rows) {
            let Indexed { indexes, distinct } = known.index(&mut dictionary, source, words);
            let entries = &dictionary.values;
            let found = indexes.iter().map(|&it| value(entries, entries.words[it as usize]));
            assert!(found.eq(words.iter().map(|&it| value(source, it))));
            assert!(distinct.is_none_or(|distinct| all(&distinct) == all(words)));
        }
        assert_eq!(dictionary.len(), all(&source.words).len());
    }

    proptest! {
        #[test]
        fn integers_whose_range_moves_keep_their_indexes(
            first in prop_oneof![Just(i64::MIN), Just(-700), Just(i64::MAX - 2000)],
            steps in vec(prop_oneof![2000 => -3..5i64, 1 => any::<i64>()], 1..3000),
            page_rows in 1..1500usize,
        ) {
            let (mut source, mut number) = (Values::new(Kind::Integer), first);
            for step in steps {
                number = number.wrapping_add(step);
                source.words.push(number as u64);
            }
            check(&source, page_rows);
        }

        /// Zero is the empty string, and the letters from `entries` on are literals.
        #[test]
        fn coded_strings_and_literals_keep_their_indexes(
            letters in vec(prop_oneof![600 => 1..4u8, 1 => 0..9u8], 1..3000),
            entries in 1..9usize,
            page_rows in 1..3000usize,
        ) {
            let mut column = Column::new(Kind::Bytes);
            for letter in letters {
                column.values.push_bytes(&b" abcdefgh"[usize::from(letter)..][..usize::from(letter > 0)]);
                column.nulls.push(false);
            }
            let places = Vec::from_iter((1..entries).map(|at| place(at, 1)));
            check(&column.with_dictionary(&Dictionary::of(b" abcdefgh", &places).0).values, page_rows);
        }
    }
}
