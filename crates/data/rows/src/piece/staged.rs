//! Holds the rows of one column until they are packed.
//!
//! The rows of a run do not fit in the processor's cache, but those of one batch do. So each batch is
//! tagged and measured as it arrives, and is then kept in under half of the bytes that it came in.

use std::borrow::Cow;
use std::mem::{replace, take};
use std::sync::Arc;

use super::numbers::Numbers;
use super::survey::Bounds;
use super::tags::Tags;
use super::{FIRST_ENTRY, NULL, PLAIN, SPECIAL};
use crate::column::dictionary::{CodeMap, Dictionary, gather};
use crate::column::scale::Decimals;
use crate::column::{
    Column, Kind, SLOT_BYTES, Values, any, length_of, place, reserve, short, start_of, total_length,
};
use crate::simd;

const TAG_BYTES: usize = size_of::<u16>();

pub struct StagedColumn {
    pub(super) rows: usize,
    pub(super) tags: Tags,
    /// Unless it has strings: a number for every row, which counts only if the row is plain.
    pub(super) numbers: Numbers,
    pub(super) plain_numbers: usize,
    /// How floats become those numbers. The first that are not null decide it, until a survey does.
    decimals: Option<Option<Decimals>>,
    /// The strings of the plain rows. Their data begins with the column's dictionary.
    pub(super) literals: Values,
    literal_bytes: usize,
    /// The words of the special rows. Only a survey makes a string special.
    pub(super) specials: Vec<u64>,
    /// The [`mark`] of each entry of the source's dictionary.
    marks: CodeMap,
}

impl StagedColumn {
    pub fn new(kind: Kind) -> StagedColumn {
        StagedColumn {
            rows: 0,
            tags: Tags::All(NULL),
            numbers: Numbers::default(),
            plain_numbers: 0,
            decimals: (kind == Kind::Integer).then_some(None),
            literals: Values::new(kind),
            literal_bytes: 0,
            specials: Vec::new(),
            marks: CodeMap::default(),
        }
    }

    /// All the rows of a column, with its dictionary.
    pub fn of(Column { mut values, nulls }: Column) -> StagedColumn {
        let (mut staged, words) = (StagedColumn::new(values.kind), take(&mut values.words));
        let nulls = if any(&nulls) { &nulls[..] } else { &[] };
        if values.kind == Kind::Bytes {
            let marks = marks(&values, &words);
            drop(words);
            staged.literals = values;
            staged.push_marks(&marks, nulls);
        } else {
            staged.push_numbers(&words, nulls);
        }
        staged
    }

    pub fn kind(&self) -> Kind {
        self.literals.kind
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn dictionary(&self) -> Option<&Arc<Dictionary>> {
        self.literals.dictionary()
    }

    /// Only for a column that has no rows.
    pub fn begin_with(&mut self, dictionary: &Arc<Dictionary>) {
        self.literals.begin_with(dictionary);
    }

    /// The total length of the strings that are not coded.
    pub fn literal_bytes(&self) -> usize {
        self.literal_bytes
    }

    /// Appends these `rows` of `source`, which ascend. Strings are coded if the dictionary has them.
    pub fn push(&mut self, source: &Column, rows: &[u32]) {
        let nulls = if source.has_nulls() { taken(&source.nulls, rows) } else { Cow::default() };
        let (theirs, words) = (&source.values, taken(&source.values.words, rows));
        if theirs.kind != Kind::Bytes {
            return self.push_numbers(&words, &nulls);
        }
        let ours = &mut self.literals;
        if theirs.dictionary().is_none() && ours.dictionary().is_none() {
            let (tags, start) = (plain_or_null(rows.len(), &nulls), ours.len());
            extend(&mut ours.words, &tags.select(PLAIN, &words));
            short::append_with_gaps(&theirs.data, &mut ours.words[start..], &mut ours.data);
            self.literal_bytes += total_length(&ours.words[start..]);
            return self.push_tags(tags, rows.len());
        }
        let mut words = words.into_owned();
        let mut intern = |place| {
            let copy = ours.intern(&theirs.data, place);
            let code = ours.dictionary().and_then(|it| it.coder()(copy));
            mark(copy, code.is_some(), code.unwrap_or(0) as u32)
        };
        match theirs.dictionary() {
            Some(coded) => self.marks.map(coded, &mut words, coded.coder_of_many(), intern),
            None => words.iter_mut().for_each(|it| *it = intern(*it)),
        }
        self.push_marks(&words, &nulls);
    }

    /// Replaces a column of strings by what `recode` makes of it, if anything. Returns whether it did.
    pub fn recode(&mut self, recode: impl FnOnce(&Column) -> Option<Column>) -> bool {
        let column = self.take_column();
        let coded = recode(&column);
        let is_recoded = coded.is_some();
        *self = StagedColumn::of(coded.unwrap_or(column));
        is_recoded
    }

    /// Removes the rows and the dictionary, and keeps the largest buffers.
    pub fn clear(&mut self) {
        let old = replace(self, StagedColumn::new(self.kind()));
        (self.numbers.bytes, self.literals) = (old.numbers.bytes, old.literals);
        (self.decimals, self.marks) = (old.decimals, old.marks);
        if self.kind() == Kind::Bytes && old.specials.capacity() > self.literals.words.capacity() {
            self.literals.words = old.specials;
        }
        self.numbers.bytes.clear();
        self.literals.clear(usize::MAX);
        self.marks.clear();
    }

    /// What its rows take. Numbers and tags count in full, since the next batch may make them so.
    pub fn bytes(&self) -> usize {
        self.row_bytes() * self.rows
            + 8 * (self.specials.len() + self.literals.len())
            + self.literals.data.len()
    }

    /// The same, with unused capacity.
    pub fn memory_bytes(&self) -> usize {
        let tags = if let Tags::Each(tags) = &self.tags { tags.capacity() } else { 0 };
        (self.row_bytes() * self.rows).max(self.numbers.bytes.capacity() + TAG_BYTES * tags)
            + 8 * self.specials.capacity()
            + self.literals.memory_bytes()
            + self.marks.memory_bytes()
    }

    pub fn shrink(&mut self) {
        self.numbers.bytes.shrink_to_fit();
        self.literals.words.shrink_to_fit();
        self.literals.data.shrink_to_fit();
    }

    pub(super) fn decimal_places(&self) -> Option<u8> {
        self.decimals.flatten().map(|it| it.places)
    }

    /// Some of the floats, from all over the column. It is empty only if all are null.
    pub(super) fn sample_of_floats(&self) -> Vec<u64> {
        if self.plain_numbers == self.rows {
            return self.plain_words(self.rows.div_ceil(Decimals::SAMPLE).max(1));
        }
        let (mut words, mut tags) = (self.words(), (0..).map(|row| self.tags.get(row)));
        words.retain(|_| tags.next() != Some(NULL));
        words
    }

    /// Stages the floats again, unless they have these `decimals` already.
    pub(super) fn set_decimals(&mut self, decimals: Option<Decimals>) {
        if decimals.map(|it| it.places) != self.decimal_places() {
            let Column { values, nulls } = self.take_column();
            self.decimals = Some(decimals);
            self.push_numbers(&values.words, &nulls);
        }
    }

    fn row_bytes(&self) -> usize {
        if self.kind() == Kind::Bytes { TAG_BYTES } else { SLOT_BYTES }
    }

    /// `nulls` may be empty if no row is null.
    fn push_numbers(&mut self, words: &[u64], nulls: &[bool]) {
        let mut tags = plain_or_null(words.len(), nulls);
        if self.decimals.is_none() {
            let present = tags.select(PLAIN, words);
            self.decimals = (!present.is_empty()).then(|| Decimals::of(self.kind(), &present));
        }
        let mut numbers = Cow::from(words);
        if let Some(decimals) = self.decimals.flatten()
            && !decimals.to_digits(numbers.to_mut())
        {
            let tag = |&word: &u64| if decimals.is_exact(word) { PLAIN } else { SPECIAL };
            tags = Tags::of(words.iter().map(tag).collect(), nulls);
            extend(&mut self.specials, &tags.select(SPECIAL, words));
        }
        let plain = tags.select(PLAIN, &numbers);
        self.plain_numbers += plain.len();
        self.numbers.append(&numbers, Bounds::of(&plain, |number| number));
        self.push_tags(tags, words.len());
    }

    fn push_marks(&mut self, marks: &[u64], nulls: &[bool]) {
        let mut tags = Vec::new();
        simd::append(&mut tags, marks, |mark| {
            PLAIN.max(if length_of(mark) == 0 { start_of(mark) as u16 } else { 0 })
        });
        let tags = Tags::of(tags, nulls);
        let places = tags.select(PLAIN, marks);
        self.literal_bytes += total_length(&places);
        extend(&mut self.literals.words, &places);
        self.push_tags(tags, marks.len());
    }

    fn push_tags(&mut self, tags: Tags, count: usize) {
        self.tags.append(self.rows, (tags, count));
        self.rows += count;
    }

    /// What every `step`th row would be if it were a plain number.
    fn plain_words(&self, step: usize) -> Vec<u64> {
        let mut words = self.numbers.every(step);
        if let Some(decimals) = self.decimals.flatten() {
            words.iter_mut().for_each(|word| *word = decimals.float(*word));
        }
        words
    }

    /// The word that each row has in a [`Column`].
    fn words(&self) -> Vec<u64> {
        let mut words = match self.dictionary().map(|it| it.places()) {
            None => self.plain_words(1),
            Some(entries) => {
                let code = |row| usize::from(self.tags.get(row).saturating_sub(FIRST_ENTRY));
                (0..self.rows).map(|row| entries[code(row)]).collect()
            }
        };
        words.resize(self.rows, 0);
        let of_strings = (self.kind() == Kind::Bytes).then_some((PLAIN, &self.literals.words[..]));
        for (tag, listed) in
            [(NULL, &[][..]), (SPECIAL, &self.specials)].into_iter().chain(of_strings)
        {
            let mut listed = listed.iter().copied();
            self.tags.for_each(tag, self.rows, |row| words[row] = listed.next().unwrap_or(0));
        }
        words
    }

    fn take_column(&mut self) -> Column {
        let words = self.words();
        let nulls = (0..self.rows).map(|row| self.tags.get(row) == NULL).collect();
        let mut values = replace(self, StagedColumn::new(self.kind())).literals;
        values.words = words;
        Column { values, nulls }
    }
}

/// One word that says all about a string. A literal's is its place, and that of a coded string has its
/// tag for a start, and no length.
#[inline(always)]
fn mark(string: u64, is_coded: bool, code: u32) -> u64 {
    match (is_coded, length_of(string)) {
        (true, _) => place(usize::from(FIRST_ENTRY) + code as usize, 0),
        (false, 0) => 0,
        (false, _) => string,
    }
}

/// The [`mark`] of each of these strings of `values`.
fn marks(values: &Values, strings: &[u64]) -> Vec<u64> {
    let mut marks = Vec::new();
    match values.dictionary().map(|it| (it.coder_of_many(), it.places().len() as u32)) {
        None => simd::append(&mut marks, strings, |string| mark(string, false, 0)),
        Some((code_of, entries)) => simd::append(&mut marks, strings, move |string| {
            let code = code_of(string);
            mark(string, code < entries, code)
        }),
    }
    marks
}

/// `nulls` may be empty if no row is null.
fn plain_or_null(rows: usize, nulls: &[bool]) -> Tags {
    if nulls.is_empty() { Tags::All(PLAIN) } else { Tags::of(vec![PLAIN; rows], nulls) }
}

/// These `rows` of `items`, which ascend.
pub fn taken<'a, T: Copy>(items: &'a [T], rows: &[u32]) -> Cow<'a, [T]> {
    if rows.last().is_none_or(|&last| last as usize + 1 == rows.len()) {
        return items[..rows.len()].into();
    }
    let mut taken = Vec::with_capacity(rows.len());
    gather(items, rows, &mut taken);
    taken.into()
}

fn extend(words: &mut Vec<u64>, more: &[u64]) {
    reserve(words, more.len());
    words.extend_from_slice(more);
}
