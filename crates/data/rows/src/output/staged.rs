//! Collects the levels and values of one leaf for its next page. This is where values are copied
//! out of the join's batches, and where nested leaves are unpacked into Parquet's levels again.

use parquet::basic::Encoding;

use super::pages::PageBody;
use super::{Selection, encode};
use crate::column::{
    Column, Kind, SLOT_BYTES, Values, length_of, map_places, place, reserve, short,
};
use crate::schema::{Entries, Leaf, Physical};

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
}

impl Staged {
    pub fn new(leaf: Leaf) -> Staged {
        let (values, (repetitions, definitions)) =
            (Values::new(leaf.physical.kind()), Default::default());
        Staged { leaf, repetitions, definitions, values, string_bytes: 0 }
    }

    /// The number of values including nulls, which Parquet calls `num_values`.
    pub fn entries(&self) -> usize {
        self.definitions.len()
    }

    /// How many rows begin among the entries, or `None` if the first continues an earlier row.
    pub fn rows(&self) -> Option<usize> {
        let continuations = self.repetitions.iter().filter(|&&level| level > 0).count();
        let begins_row = self.repetitions.first().is_none_or(|&level| level == 0);
        begins_row.then(|| self.entries() - continuations)
    }

    /// The memory that the staged entries take.
    pub fn bytes(&self) -> usize {
        (SLOT_BYTES + 1) * self.entries() + self.values.data.len()
    }

    /// About how large the page would be in the `PLAIN` encoding, which is the largest.
    pub fn plain_bytes(&self) -> usize {
        SLOT_BYTES * self.entries() + self.string_bytes
    }

    /// Stages `count` rows: those of the selection of a flat leaf, or nulls. Returns `None` if one does not fit
    /// the leaf, such as a null in a required column.
    pub fn push(&mut self, selection: Option<Selection<'_>>, count: usize) -> Option<()> {
        reserve(&mut self.definitions, count);
        match selection {
            None => self.push_nulls(count),
            Some(selection) => self.push_flat(selection),
        }
    }

    /// An empty buffer for the same leaf.
    pub fn empty_copy(&self) -> Staged {
        Staged::new(self.leaf.clone())
    }

    /// Appends the entries of `other`, whose values must be numbers.
    pub fn extend(&mut self, other: &Staged) {
        fn extend<T: Copy>(ours: &mut Vec<T>, theirs: &[T]) {
            reserve(ours, theirs.len());
            ours.extend_from_slice(theirs);
        }
        assert_ne!(other.values.kind, Kind::Bytes, "strings would need their bytes too");
        extend(&mut self.repetitions, &other.repetitions);
        extend(&mut self.definitions, &other.definitions);
        extend(&mut self.values.words, &other.values.words);
    }

    pub fn write_levels(&self, body: &mut PageBody) {
        encode::levels(&self.repetitions, self.leaf.repetition_max(), body);
        encode::levels(&self.definitions, self.leaf.definition_max(), body);
    }

    pub fn write_values(&self, encoding: Encoding, body: &mut PageBody) {
        encode::values(encoding, self.leaf.physical, &self.values, &self.values.words, body);
    }

    /// Empties it, and keeps at most `keep_bytes` of string buffer for the next page.
    pub fn clear(&mut self, keep_bytes: usize) {
        self.values.clear(keep_bytes);
        self.string_bytes = 0;
        if self.leaf.is_nested() {
            (self.values.words, self.repetitions, self.definitions) = Default::default();
        }
        self.definitions.clear();
    }

    fn push_nulls(&mut self, count: usize) -> Option<()> {
        self.definitions.resize(self.definitions.len() + count, 0);
        if self.leaf.is_nested() {
            self.repetitions.resize(self.definitions.len(), 0);
        }
        (self.leaf.definition_shift() == 0 || count == 0).then_some(())
    }

    fn push_flat(&mut self, Selection { column, has_nulls, rows }: Selection<'_>) -> Option<()> {
        let (Column { values, nulls }, start) = (column, self.values.len());
        let (words, source) = (&mut self.values.words, values.words.as_slice());
        reserve(words, rows.len());
        words.extend(rows.iter().map(|&row| source[row as usize]));
        if has_nulls {
            self.definitions.extend(rows.iter().map(|&row| u8::from(!nulls[row as usize])));
            let defined = &self.definitions[self.definitions.len() - rows.len()..];
            let (added, mut kept) = (&mut words[start..], 0);
            for (at, &defined) in defined.iter().enumerate() {
                added[kept] = added[at];
                kept += usize::from(defined);
            }
            words.truncate(start + kept);
            (self.leaf.definition_shift() == 0 || kept == rows.len()).then_some(())?;
        } else {
            self.definitions.resize(self.definitions.len() + rows.len(), 1);
        }
        if values.kind == Kind::Bytes {
            let data = &mut self.values.data;
            let copies = map_places(
                &words[start..],
                #[inline(always)]
                |string| {
                    short::append(&values.data, string, data);
                    place(data.len() - length_of(string), length_of(string))
                },
            );
            words[start..].copy_from_slice(&copies);
            let mut lengths = words[start..].iter().map(|&word| length_of(word));
            self.string_bytes += lengths.clone().sum::<usize>();
            if let Physical::Fixed(fixed) = self.leaf.physical {
                lengths.all(|length| length == fixed).then_some(())?;
            }
        }
        Some(())
    }

    /// Unpacks entries of one row of a nested leaf, until the row ends or they take `bytes_max`.
    /// `is_first` says that they begin the row.
    pub fn push_entries(
        &mut self,
        entries: &mut Entries,
        mut is_first: bool,
        bytes_max: usize,
    ) -> Option<()> {
        let repetitions = u64::from(self.leaf.repetition_max()) + 1;
        let (shift, defined) = (self.leaf.definition_shift(), self.leaf.definition_max());
        let end_bytes = self.bytes() + bytes_max.max(1);
        while is_first || (!entries.is_done() && self.bytes() < end_bytes) {
            let levels = entries.next(&mut self.values)?;
            let (definition, repetition) = (levels / repetitions, levels % repetitions);
            let is_level = (1..=u64::from(defined + shift)).contains(&definition);
            (is_level && (repetition == 0) == std::mem::take(&mut is_first)).then_some(())?;
            self.repetitions.push(repetition as u8);
            self.definitions.push(definition as u8 - shift);
        }
        self.string_bytes = self.values.data.len();
        Some(())
    }
}
