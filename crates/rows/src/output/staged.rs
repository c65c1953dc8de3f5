//! The levels and values of one leaf that will make its next page.

use super::pages::Body;
use super::{Excerpt, encode};
use crate::bits::Cursor;
use crate::column::{
    Column, Kind, SLOT_BYTES, Values, length_of, map_places, place, reserve, short,
};
use crate::schema::{Leaf, Physical};

pub struct Staged {
    pub leaf: Leaf,
    repetitions: Vec<u8>,
    definitions: Vec<u8>,
    /// Without the nulls. Repeated strings mostly share one copy.
    pub values: Values,
    /// The length of the strings, were each a copy.
    pub string_bytes: usize,
}

impl Staged {
    pub fn new(leaf: Leaf) -> Staged {
        let values = Values::new(leaf.physical.kind());
        Staged { leaf, repetitions: Vec::new(), definitions: Vec::new(), values, string_bytes: 0 }
    }

    pub fn entries(&self) -> usize {
        self.definitions.len()
    }

    pub fn bytes(&self) -> usize {
        (SLOT_BYTES + 1) * self.entries() + self.values.data.len()
    }

    /// About what the values take in the widest encoding.
    pub fn plain_bytes(&self) -> usize {
        SLOT_BYTES * self.entries() + self.string_bytes
    }

    /// Takes `count` rows: those of the excerpt, or nulls. `None` if one does not suit the leaf.
    pub fn push(&mut self, excerpt: Option<Excerpt<'_>>, count: usize) -> Option<()> {
        reserve(&mut self.definitions, count);
        match excerpt {
            None => self.push_nulls(count),
            Some(Excerpt { column, rows, .. }) if self.leaf.is_nested() => {
                self.push_nested(column, rows)
            }
            Some(excerpt) => self.push_flat(excerpt),
        }
    }

    pub fn write_levels(&self, body: &mut Body) {
        encode::levels(&self.repetitions, self.leaf.repetition_max(), body);
        encode::levels(&self.definitions, self.leaf.definition_max(), body);
    }

    /// Keeps no more room for the next page than `keep_bytes` allows.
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

    fn push_flat(&mut self, Excerpt { column, has_nulls, rows }: Excerpt<'_>) -> Option<()> {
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

    fn push_nested(&mut self, Column { values, nulls }: &Column, rows: &[u32]) -> Option<()> {
        let repetitions = usize::from(self.leaf.repetition_max()) + 1;
        let (shift, defined) = (self.leaf.definition_shift(), self.leaf.definition_max());
        for &row in rows {
            if nulls[row as usize] {
                self.push_nulls(1)?;
                continue;
            }
            let mut entries = Cursor(values.bytes(values.words[row as usize]));
            let mut is_first = true;
            while is_first || !entries.0.is_empty() {
                let levels = entries.count(usize::from(defined + shift + 1) * repetitions - 1)?;
                let (definition, repetition) = (levels / repetitions, levels % repetitions);
                (definition > 0 && (repetition == 0) == std::mem::take(&mut is_first))
                    .then_some(())?;
                self.repetitions.push(repetition as u8);
                self.definitions.push(definition as u8 - shift);
                if definition as u8 - shift == defined {
                    self.leaf.physical.take(&mut entries, &mut self.values)?;
                }
            }
        }
        self.string_bytes = self.values.data.len();
        Some(())
    }
}
