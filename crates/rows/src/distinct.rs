//! Numbers distinct values in the order of their first appearance.

use xxhash_rust::xxh3::xxh3_64;

use crate::column::{Kind, Memo, Values};
use crate::hash::mix;

/// A hash table of numbers, whose owner keeps the values that they stand for.
#[derive(Debug)]
pub struct Numbering {
    /// The upper half of a hash above a number plus one, or zero. At most half are taken.
    slots: Vec<u64>,
    len: u32,
}

impl Numbering {
    pub fn with_capacity(capacity: usize) -> Numbering {
        Numbering { slots: vec![0; (2 * capacity).next_power_of_two().max(8)], len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    #[inline]
    pub fn find(&self, hash: u64, equal: impl Fn(usize) -> bool) -> Option<u32> {
        self.probe(hash, equal).ok()
    }

    /// A value's number, and whether it is new.
    #[inline]
    pub fn number(&mut self, hash: u64, equal: impl Fn(usize) -> bool) -> (u32, bool) {
        match self.probe(hash, equal) {
            Ok(number) => (number, false),
            Err(vacant) => {
                self.len += 1;
                self.slots[vacant] = hash >> 32 << 32 | u64::from(self.len);
                if 2 * self.len() > self.slots.len() {
                    self.grow();
                }
                (self.len - 1, true)
            }
        }
    }

    /// The number of `word` among `distinct`, to which it is added if it is new.
    #[inline]
    pub fn number_word(&mut self, word: u64, distinct: &mut Vec<u64>) -> u32 {
        let (number, new) = self.number(mix(word), |number| distinct[number] == word);
        if new {
            distinct.push(word);
        }
        number
    }

    pub fn memory_bytes(&self) -> usize {
        8 * self.slots.len()
    }

    #[inline]
    fn probe(&self, hash: u64, equal: impl Fn(usize) -> bool) -> Result<u32, usize> {
        let mut at = (hash >> 32) as usize;
        loop {
            at &= self.slots.len() - 1;
            match self.slots[at] {
                0 => return Err(at),
                slot if slot >> 32 == hash >> 32 && equal(slot as u32 as usize - 1) => {
                    return Ok(slot as u32 - 1);
                }
                _ => at += 1,
            }
        }
    }

    #[cold]
    fn grow(&mut self) {
        let factor = if self.slots.len() < 2048 { 4 } else { 2 };
        let larger = vec![0; factor * self.slots.len()];
        for slot in std::mem::replace(&mut self.slots, larger) {
            if slot != 0
                && let Err(vacant) = self.probe(slot, |_| false)
            {
                self.slots[vacant] = slot;
            }
        }
    }
}

/// The distinct values seen so far, by number.
#[derive(Debug)]
pub struct Distinct {
    pub values: Values,
    numbering: Numbering,
}

impl Distinct {
    pub fn new(kind: Kind, capacity: usize) -> Distinct {
        Distinct { values: Values::new(kind), numbering: Numbering::with_capacity(capacity) }
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    #[inline]
    pub fn find(&self, string: &[u8]) -> Option<u32> {
        self.numbering
            .find(xxh3_64(string), |it| self.values.bytes(self.values.words[it]) == string)
    }

    /// The number of each of `words`, which are values in `source`.
    pub fn number_all(&mut self, source: &Values, words: &[u64]) -> Vec<u32> {
        let Distinct { values: ours, numbering } = self;
        if source.kind != Kind::Bytes {
            return words
                .iter()
                .map(|&word| numbering.number_word(word, &mut ours.words))
                .collect();
        }
        let mut number = |string: &[u8]| {
            let (number, new) =
                numbering.number(xxh3_64(string), |it| ours.bytes(ours.words[it]) == string);
            if new {
                ours.push_bytes(string);
            }
            u64::from(number)
        };
        let mut memo = Memo::new();
        words.iter().map(|&word| memo.get(word, || number(source.bytes(word))) as u32).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        self.values.memory_bytes() + self.numbering.memory_bytes()
    }
}
