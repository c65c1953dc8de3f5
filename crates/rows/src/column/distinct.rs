//! Numbers distinct values in the order of their first appearance.

use super::short::{self, PADDING};
use super::{Kind, Values, map_places, reserve};

/// A smaller table is kept much emptier, since collisions cost more than its memory.
const SPARSE_SLOTS_MAX: usize = 4096;

/// A hash table of numbers, whose owner keeps the values that they stand for.
#[derive(Debug)]
pub struct Numbering {
    /// The upper half of a hash above a number plus one, or zero. At most half are taken.
    slots: Vec<u64>,
    len: u32,
    len_max: u32,
    sparse_slots_max: usize,
}

impl Numbering {
    pub fn with_capacity(capacity: usize) -> Numbering {
        let slots = (2 * capacity).max((4 * capacity).min(SPARSE_SLOTS_MAX));
        let slots = slots.next_power_of_two().max(8);
        Numbering {
            slots: vec![0; slots],
            len: 0,
            len_max: capacity as u32,
            sparse_slots_max: SPARSE_SLOTS_MAX,
        }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    #[inline(always)]
    pub fn find(&self, hash: u64, equal: impl Fn(usize) -> bool) -> Option<u32> {
        self.probe(hash, equal).ok()
    }

    /// A value's number, and whether it is new.
    #[inline(always)]
    pub fn number(&mut self, hash: u64, equal: impl Fn(usize) -> bool) -> (u32, bool) {
        match self.probe(hash, equal) {
            Ok(number) => (number, false),
            Err(vacant) => {
                self.len += 1;
                self.slots[vacant] = hash >> 32 << 32 | u64::from(self.len);
                if self.len > self.len_max {
                    self.grow();
                }
                (self.len - 1, true)
            }
        }
    }

    /// The number of `word` among `distinct`, to which it is added if it is new.
    #[inline(always)]
    pub fn number_word(&mut self, word: u64, distinct: &mut Vec<u64>) -> u32 {
        let (number, new) = self
            .number((word ^ word >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93), |number| {
                distinct[number] == word
            });
        if new {
            distinct.push(word);
        }
        number
    }

    pub fn memory_bytes(&self) -> usize {
        8 * self.slots.len()
    }

    #[inline(always)]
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
        let slots = (2 * self.len()).max((16 * self.len()).min(self.sparse_slots_max));
        let slots = slots.next_power_of_two();
        self.len_max = (slots / if slots < self.sparse_slots_max { 8 } else { 2 }) as u32;
        let larger = vec![0; slots];
        for slot in std::mem::replace(&mut self.slots, larger) {
            if slot != 0
                && let Err(vacant) = self.probe(slot, |_| false)
            {
                self.slots[vacant] = slot;
            }
        }
    }
}

/// The distinct values seen so far, by number. Strings lie end to end, before some padding.
#[derive(Debug)]
pub struct Distinct {
    pub values: Values,
    numbering: Numbering,
}

impl Distinct {
    pub fn new(kind: Kind, capacity: usize) -> Distinct {
        Distinct { values: Values::new(kind), numbering: Numbering::with_capacity(capacity) }
    }

    /// Spends no more than about `bytes` on speed.
    pub fn sparing(mut self, bytes: usize) -> Distinct {
        self.numbering.sparse_slots_max = (bytes / 16).next_power_of_two().min(SPARSE_SLOTS_MAX);
        self
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    /// The number of the string at `place` in `source`.
    #[inline(always)]
    pub fn find(&self, source: &Values, place: u64) -> Option<u32> {
        let Values { words, data, .. } = &self.values;
        let equal = |number| short::equal(data, words[number], &source.data, place);
        self.numbering.find(short::hash(&source.data, place), equal)
    }

    /// The number of each of `words`, which are values in `source`.
    pub fn number_all(&mut self, source: &Values, words: &[u64]) -> Vec<u32> {
        let Distinct { values: ours, numbering } = self;
        if source.kind != Kind::Bytes {
            let mut numbers = vec![0; words.len()];
            for (number, &word) in numbers.iter_mut().zip(words) {
                *number = numbering.number_word(word, &mut ours.words);
            }
            return numbers;
        }
        let numbers = map_places(
            words,
            #[inline(always)]
            |place| {
                let equal = |it| short::equal(&ours.data, ours.words[it], &source.data, place);
                let (number, new) = numbering.number(short::hash(&source.data, place), equal);
                if new {
                    ours.data.truncate(ours.data.len().saturating_sub(PADDING.len()));
                    ours.push_string(&source.data, place);
                    reserve(&mut ours.data, PADDING.len());
                    ours.data.extend_from_slice(&PADDING);
                }
                number.into()
            },
        );
        numbers.iter().map(|&number| number as u32).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        self.values.memory_bytes() + self.numbering.memory_bytes()
    }
}
