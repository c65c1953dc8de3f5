//! Hash tables that give each distinct value a number, in order of first appearance. They build
//! dictionaries, and the join's table of keys.

use super::short::{self, PADDING};
use super::{Kind, Values, map_places, reserve, start_of, total_length};
use crate::simd::{Lookup, for_each_where, prefetch};

/// A table with fewer slots than this is kept at a much lower load, because collisions would cost
/// more than the memory does.
const SPARSE_SLOTS_MAX: usize = 4096;

/// An open-addressing hash table that maps a value to its number. It holds no values: the owner
/// keeps those, indexed by number, and passes in a function that compares with one.
///
/// ```text
/// slot = [upper 32 bits of the hash | number + 1],  or 0 if it is empty
/// ```
#[derive(Debug)]
pub struct Numbering {
    /// A power of two long, probed linearly, and at most half full.
    slots: Vec<u64>,
    len: u32,
    /// The table grows when `len` exceeds this.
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

    /// Call it for each of `hashes` in turn, before that is looked up.
    #[inline(always)]
    pub fn prefetch(&self, hashes: &[u64], at: usize) {
        const AHEAD: usize = 12;
        if let Some(&hash) = hashes.get(at + AHEAD) {
            self.prefetch_slot(hash);
        }
    }

    #[inline(always)]
    fn prefetch_slot(&self, hash: u64) {
        prefetch(&self.slots, (hash >> 32) as usize & (self.slots.len() - 1));
    }

    /// Appends for each hash the number, plus one, of the first value that seems to have it, or else zero.
    pub fn find_many(&self, hashes: &[u64], out: &mut Vec<u32>) {
        const UNDECIDED: u32 = u32::MAX;
        let (slots, start) = (Lookup::of(&self.slots).expect("there are slots"), out.len());
        let mask = self.slots.len() - 1;
        // Nearly every value is in its own slot or the next.
        crate::simd::append(out, hashes, move |hash| {
            let at = (hash >> 32) as usize;
            let [first, second] = [at, at + 1].map(|at| slots.at(at & mask));
            let decide = |slot: u64, other| {
                if (slot == 0) | ((slot ^ hash) >> 32 == 0) { slot as u32 } else { other }
            };
            decide(first, decide(second, UNDECIDED))
        });
        let (out, mut undecided) = (&mut out[start..], Vec::with_capacity(hashes.len() / 4));
        for_each_where(out, |it| it == UNDECIDED, |at| undecided.push(at));
        for at in undecided {
            out[at] = self.find(hashes[at], |_| true).map_or(0, |number| number + 1);
        }
    }

    /// Gives the value whose number is `n - 1` the number `numbers[n] - 1`. `numbers[0]` must be zero.
    pub fn renumber(&mut self, numbers: &[u32]) {
        for slot in &mut self.slots {
            *slot = *slot >> 32 << 32 | u64::from(numbers[*slot as u32 as usize]);
        }
    }

    /// Looks a value up, and inserts it if it is absent. Returns its number and whether it was
    /// inserted.
    #[inline(always)]
    pub fn number(&mut self, hash: u64, equal: impl Fn(usize) -> bool) -> (u32, bool) {
        match self.probe(hash, equal) {
            Ok(number) => (number, false),
            Err(vacant) => {
                self.len += 1;
                self.slots[vacant] = hash >> 32 << 32 | u64::from(self.len);
                if self.len > self.len_max {
                    self.grow(self.len());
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

    /// The value's number, or else the index of the empty slot where it belongs.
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

    /// Makes the table large enough for so many values.
    pub fn expect(&mut self, len: usize) {
        if len > self.len_max as usize {
            self.grow(len);
        }
    }

    /// Makes room for `len` values.
    #[cold]
    fn grow(&mut self, len: usize) {
        let slots = (2 * len).max((16 * len).min(self.sparse_slots_max));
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

/// A dictionary: the distinct values seen so far, indexed by their numbers. Strings are stored end
/// to end, followed by [`PADDING`].
#[derive(Debug)]
pub struct Distinct {
    pub values: Values,
    numbering: Numbering,
}

impl Distinct {
    pub fn new(kind: Kind, capacity: usize) -> Distinct {
        Distinct { values: Values::new(kind), numbering: Numbering::with_capacity(capacity) }
    }

    /// Limits to about `bytes` the memory that is spent on keeping a small table sparse.
    pub fn with_spare_bytes(mut self, bytes: usize) -> Distinct {
        self.numbering.sparse_slots_max = (bytes / 16).next_power_of_two().min(SPARSE_SLOTS_MAX);
        self
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    /// Makes the table large enough for so many values.
    pub fn expect(&mut self, len: usize) {
        self.numbering.expect(len);
    }

    pub fn into_values(self) -> Values {
        self.values
    }

    /// The number of a value in `source`, which is added if it is new.
    pub fn number(&mut self, source: &Values, word: u64) -> u32 {
        match source.kind {
            Kind::Bytes => self.number_string(source, word, short::hash(&source.data, word)),
            _ => self.numbering.number_word(word, &mut self.values.words),
        }
    }

    /// The number of the string at `place` in `source`.
    #[inline(always)]
    pub fn find(&self, source: &Values, place: u64) -> Option<u32> {
        let Values { words, data, .. } = &self.values;
        let equal = |number| short::equal(data, words[number], &source.data, place);
        self.numbering.find(short::hash(&source.data, place), equal)
    }

    /// The number of each of `words`, which are values in `source`. New values are added.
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
            |place| self.number_string(source, place, short::hash(&source.data, place)).into(),
        );
        numbers.iter().map(|&number| number as u32).collect()
    }

    /// As [`Distinct::number_all`], for `words` that hardly repeat.
    pub fn number_each(&mut self, source: &Values, words: &[u64]) -> Vec<u32> {
        /// After so many values, it is known at what rate new ones come.
        const HEAD: usize = 256;
        let (known, (head, rest)) = (self.len(), words.split_at(words.len().min(HEAD)));
        let mut numbers = Vec::with_capacity(words.len());
        self.extend_numbers(source, head, &mut numbers);
        if self.len() - known > HEAD - HEAD / 32 {
            self.expect(self.len() + rest.len() * (self.len() - known) / HEAD);
            reserve(&mut self.values.words, rest.len());
            if source.kind == Kind::Bytes {
                reserve(&mut self.values.data, total_length(rest) + 2 * PADDING.len());
            }
        }
        rest.chunks(HEAD).for_each(|tile| self.extend_numbers(source, tile, &mut numbers));
        numbers
    }

    fn extend_numbers(&mut self, source: &Values, words: &[u64], numbers: &mut Vec<u32>) {
        if source.kind != Kind::Bytes {
            let Distinct { values, numbering } = self;
            return numbers
                .extend(words.iter().map(|&it| numbering.number_word(it, &mut values.words)));
        }
        // Each of these loops waits for the memory of many strings at once.
        words.iter().for_each(|&place| prefetch(&source.data, start_of(place)));
        let hash = |&place: &u64| {
            let hash = short::hash(&source.data, place);
            self.numbering.prefetch_slot(hash);
            hash
        };
        let hashes = Vec::from_iter(words.iter().map(hash));
        numbers.extend(
            words.iter().zip(hashes).map(|(&it, hash)| self.number_string(source, it, hash)),
        );
    }

    #[inline(always)]
    fn number_string(&mut self, source: &Values, place: u64, hash: u64) -> u32 {
        let ours = &mut self.values;
        let equal = |it| short::equal(&ours.data, ours.words[it], &source.data, place);
        let (number, new) = self.numbering.number(hash, equal);
        if new {
            ours.data.truncate(ours.data.len().saturating_sub(PADDING.len()));
            ours.push_string(&source.data, place);
            reserve(&mut ours.data, PADDING.len());
            ours.data.extend_from_slice(&PADDING);
        }
        number
    }

    pub fn memory_bytes(&self) -> usize {
        self.values.memory_bytes() + self.numbering.memory_bytes()
    }
}
