//! Collects the levels and values of one leaf until they fill a page, where rows come a few at a time.
//! This is also where nested leaves are unpacked into Parquet's levels again.

use super::page::Page;
use crate::column::{Kind, SLOT_BYTES, Values, map_places, reserve};
use crate::schema::{Entries, Leaf};

pub struct Staged {
    pub leaf: Leaf,
    /// One repetition level for each entry of a nested leaf, and one definition level for each
    /// entry of any leaf.
    repetitions: Vec<u8>,
    definitions: Vec<u8>,
    /// The non-null values. Repeated strings mostly share one copy.
    pub values: Values,
    /// The total length of the strings, counting shared bytes once for each value.
    pub string_bytes: usize,
    /// See [`Page::recurs`].
    pub recurs: bool,
}

impl Staged {
    pub fn new(leaf: Leaf) -> Staged {
        let (values, (repetitions, definitions)) =
            (Values::new(leaf.physical.kind()), Default::default());
        Staged { leaf, repetitions, definitions, values, string_bytes: 0, recurs: false }
    }

    /// The number of values including nulls, which Parquet calls `num_values`.
    pub fn entries(&self) -> usize {
        self.definitions.len()
    }

    /// The memory that the staged entries take.
    pub fn bytes(&self) -> usize {
        (SLOT_BYTES + 1) * self.entries() + self.values.data.len()
    }

    /// The same, with the room for more numbers.
    pub fn memory_bytes(&self) -> usize {
        self.values.memory_bytes() + self.definitions.capacity() + self.repetitions.capacity()
    }

    /// Makes room for so many entries in all.
    pub fn reserve(&mut self, entries: usize) {
        self.values.words.reserve_exact(entries.saturating_sub(self.values.len()));
        self.definitions.reserve_exact(entries.saturating_sub(self.entries()));
    }

    /// About how large the page would be in the `PLAIN` encoding, which is the largest.
    pub fn plain_bytes(&self) -> usize {
        SLOT_BYTES * self.entries() + self.string_bytes
    }

    pub fn page(&self) -> Page<'_> {
        Page {
            entries: self.entries(),
            repetitions: &self.repetitions,
            definitions: self.definitions.as_slice().into(),
            nulls: self.entries() - self.values.len(),
            words: self.values.words.as_slice().into(),
            source: &self.values,
            lengths: None,
            string_bytes: self.string_bytes,
            recurs: self.recurs,
        }
    }

    /// Appends a copy of the entries of `page`, which is of the same leaf.
    pub fn push(&mut self, page: &Page) {
        fn extend<T: Copy>(ours: &mut Vec<T>, theirs: &[T]) {
            reserve(ours, theirs.len());
            ours.extend_from_slice(theirs);
        }
        let (entries, mut words) = (self.entries() + page.entries, page.expand(&page.words));
        extend(&mut self.repetitions, page.repetitions);
        reserve(&mut self.definitions, page.entries);
        self.definitions.extend_from_slice(&page.definitions);
        self.definitions.resize(entries, self.leaf.definition_max());
        if page.source.kind == Kind::Bytes {
            let copies = map_places(
                &words,
                #[inline(always)]
                |string| self.values.store(&page.source.data, string),
            );
            words = copies.into();
        }
        extend(&mut self.values.words, &words);
        self.string_bytes += page.string_bytes;
        self.recurs |= page.recurs;
    }

    /// Empties it, and keeps at most `keep_bytes` of string buffer for the next page.
    pub fn clear(&mut self, keep_bytes: usize) {
        self.values.clear(keep_bytes);
        (self.string_bytes, self.recurs) = (0, false);
        if self.leaf.is_nested() || keep_bytes == 0 {
            (self.values.words, self.repetitions, self.definitions) = Default::default();
        }
        self.definitions.clear();
    }

    /// Returns `None` if the leaf cannot be null.
    pub fn push_nulls(&mut self, count: usize) -> Option<()> {
        self.definitions.resize(self.definitions.len() + count, 0);
        if self.leaf.is_nested() {
            self.repetitions.resize(self.definitions.len(), 0);
        }
        (self.leaf.definition_shift() == 0 || count == 0).then_some(())
    }

    /// Unpacks entries of one row of a nested leaf, until the row ends or they take `bytes_max`.
    /// `is_first` says that they begin the row.
    pub fn push_entries(
        &mut self,
        entries: &mut Entries,
        mut is_first: bool,
        bytes_max: usize,
    ) -> Option<()> {
        let repetitions = u32::from(self.leaf.repetition_max()) + 1;
        let (shift, defined) = (self.leaf.definition_shift(), self.leaf.definition_max());
        let end_bytes = self.bytes() + bytes_max.max(1);
        while is_first || (!entries.is_done() && self.bytes() < end_bytes) {
            let levels = u32::try_from(entries.next(&mut self.values)?).ok()?;
            let (definition, repetition) = (levels / repetitions, levels % repetitions);
            let is_level = (1..=u32::from(defined + shift)).contains(&definition);
            (is_level && (repetition == 0) == std::mem::take(&mut is_first)).then_some(())?;
            self.repetitions.push(repetition as u8);
            self.definitions.push(definition as u8 - shift);
        }
        self.string_bytes = self.values.data.len();
        Some(())
    }
}
