//! Dictionaries of frequent strings, which rows keep from the Parquet reader to the join.
//!
//! A column's `data` may begin with a copy of a dictionary. A row whose place is that of an entry is
//! *coded*, and any other is a *literal*, which may still equal an entry. So code that knows nothing
//! of dictionaries stays right, and code that does can hash or copy a string once for all its rows.
//!
//! ```text
//! data     [0] s h i p [1] r a i l [2] (padding) l i t e r a l s ...      [code: 2 bytes]
//! ```
//!
//! Entry 0 is the empty string, at place 0. That is the word of a null too, so loops over codes need
//! no branch for nulls.

use std::cmp::Reverse;
use std::sync::Arc;

use super::distinct::{Distinct, Numbering};
use super::short::{self, PADDING};
use super::{Column, Kind, Values, length_of, place, reserve, start_of};
use crate::bits::width;
use crate::simd::{Lookup, WordLookup, fill, for_each_where, vectorized};

/// If this many strings hardly repeat, no more are looked at.
const TRIAL: usize = 512;

/// Distinct strings, each with a small number as its code. It never changes.
#[derive(Debug)]
pub struct Dictionary {
    data: Vec<u8>,
    /// By code: the place of each entry in `data`, and its [`short::hash`].
    places: Vec<u64>,
    hashes: Vec<u64>,
    numbering: Numbering,
    length_max: usize,
}

/// Remembers a word for each entry of one dictionary, which is computed when it is first needed.
#[derive(Clone, Default)]
pub struct CodeMap {
    of: Option<Arc<Dictionary>>,
    words: Vec<u64>,
    /// The codes that have a word, so that forgetting takes no longer than learning did.
    known: Vec<u16>,
}

impl Dictionary {
    pub const ENTRIES_MAX: usize = 8000;
    /// About the memory of an entry, besides its bytes.
    const ENTRY_BYTES: usize = 42;

    /// A dictionary of the `strings` in `data`, and the place that each has in it. Codes are given in
    /// order, from 1.
    pub fn of(data: &[u8], strings: &[u64]) -> (Arc<Dictionary>, Vec<u64>) {
        assert!(strings.len() < Self::ENTRIES_MAX, "a code would not fit");
        let count = strings.len() + 1;
        let bytes = strings.iter().map(|&it| length_of(it)).sum::<usize>() + 2 * count;
        let mut ours = Vec::with_capacity(bytes + PADDING.len());
        let (mut places, mut hashes) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let mut numbering = Numbering::with_capacity(count);
        let mut enter = |&string: &u64| {
            let hash = short::hash(data, string);
            let equal = |code| short::equal(&ours, places[code], data, string);
            let (code, is_new) = numbering.number(hash, equal);
            if is_new {
                places.push(place(ours.len(), length_of(string)));
                hashes.push(hash);
                short::append(data, string, &mut ours);
                ours.extend_from_slice(&(code as u16).to_le_bytes());
            }
            places[code as usize]
        };
        enter(&0);
        let entered = strings.iter().map(enter).collect();
        ours.extend_from_slice(&PADDING);
        let length_max = strings.iter().map(|&it| length_of(it)).max().unwrap_or(0);
        (Arc::new(Dictionary { data: ours, places, hashes, numbering, length_max }), entered)
    }

    /// What a column that has this dictionary begins with.
    pub fn data(&self) -> &[u8] {
        &self.data
    }

    /// The place of each entry, by its code.
    pub fn places(&self) -> &[u64] {
        &self.places
    }

    pub fn length_max(&self) -> usize {
        self.length_max
    }

    /// Gives the code of a place in a column that has this dictionary, unless it is a literal's.
    #[inline(always)]
    pub fn coder(&self) -> impl Fn(u64) -> Option<usize> + Copy {
        let (data, places) = (self.data.as_slice(), self.places.as_slice());
        #[inline(always)]
        move |place| {
            let end = start_of(place) + length_of(place);
            let code = usize::from(u16::from_le_bytes(*data.get(end..end + 2)?.first_chunk()?));
            (places.get(code) == Some(&place)).then_some(code)
        }
    }

    /// The same with no branch, for loops that use vectors. A literal gets the number of entries.
    #[inline(always)]
    pub fn coder_of_many(&self) -> impl Fn(u64) -> u32 + Copy {
        let data = WordLookup::of(&self.data).expect("it is padded");
        let (places, count) =
            (Lookup::of(&self.places).expect("it has the empty string"), self.places.len());
        #[inline(always)]
        move |place| {
            let code = data.at(start_of(place) + length_of(place)) as usize & 0xffff;
            (if places.at(code) == place { code.min(count - 1) } else { count }) as u32
        }
    }

    /// The [`short::hash`] of each entry, by its code.
    pub fn hashes(&self) -> &[u64] {
        &self.hashes
    }

    /// The place of the entry that equals the string at `place` in any `data`.
    #[inline(always)]
    fn find(&self, data: &[u8], place: u64) -> Option<u64> {
        self.find_hashed(data, place, short::hash(data, place))
    }

    /// The same for each entry of `other`, by its code.
    fn find_entries(&self, other: &Dictionary) -> impl Iterator<Item = Option<u64>> {
        let entries = other.places.iter().zip(&other.hashes);
        entries.map(|(&place, &hash)| self.find_hashed(&other.data, place, hash))
    }

    #[inline(always)]
    fn find_hashed(&self, data: &[u8], place: u64, hash: u64) -> Option<u64> {
        let equal = |code| short::equal(&self.data, self.places[code], data, place);
        Some(self.places[self.numbering.find(hash, equal)? as usize])
    }

    pub fn memory_bytes(&self) -> usize {
        let tables = 16 * self.places.capacity() + self.numbering.memory_bytes();
        size_of::<Dictionary>() + self.data.capacity() + tables
    }
}

/// A dictionary equals only itself. Comparing the entries would cost more than it could save.
impl PartialEq for Dictionary {
    fn eq(&self, other: &Dictionary) -> bool {
        std::ptr::eq(self, other)
    }
}

impl CodeMap {
    /// Never a valid place.
    const UNKNOWN: u64 = u64::MAX;

    /// Replaces each of `words` by what `compute` makes of it. That is called only once for each
    /// entry of `dictionary` that `code_of` names, and whenever it gives their number instead. Those of any
    /// other dictionary are forgotten.
    #[inline(never)]
    pub fn map(
        &mut self,
        dictionary: &Arc<Dictionary>,
        words: &mut [u64],
        code_of: impl Fn(u64) -> u32 + Copy,
        mut compute: impl FnMut(u64) -> u64,
    ) {
        self.turn_to(dictionary);
        const TILE: usize = 256;
        let mut found = [0; TILE];
        for tile in words.chunks_mut(TILE) {
            let (found, mapped) =
                (&mut found[..tile.len()], Lookup::of(&self.words).expect("it was sized"));
            fill(found, tile, move |word| mapped.at(code_of(word) as usize));
            let lacks_any = vectorized(
                #[inline(always)]
                || found.iter().fold(0, |most, &it| it.max(most)) == Self::UNKNOWN,
            );
            if !lacks_any {
                tile.copy_from_slice(found);
                continue;
            }
            for_each_where(
                found,
                |it| it == Self::UNKNOWN,
                |at| {
                    let code = code_of(tile[at]) as usize;
                    if self.words[code] != Self::UNKNOWN {
                        tile[at] = self.words[code];
                        return;
                    }
                    tile[at] = compute(tile[at]);
                    if code < dictionary.places.len() {
                        self.words[code] = tile[at];
                        self.known.push(code as u16);
                    }
                },
            );
            for (word, &found) in tile.iter_mut().zip(&*found) {
                *word = if found == Self::UNKNOWN { *word } else { found };
            }
        }
    }

    /// Learns at once where the entries of `dictionary` are in `target`, which is quicker if most will be needed.
    pub fn translate(&mut self, dictionary: &Arc<Dictionary>, target: &Dictionary) {
        if self.turn_to(dictionary) {
            for (code, found) in (0..).zip(target.find_entries(dictionary)) {
                self.words[usize::from(code)] = found.unwrap_or(Self::UNKNOWN);
                self.known.extend(found.map(|_| code));
            }
        }
    }

    /// Returns whether that is another dictionary than the last.
    fn turn_to(&mut self, dictionary: &Arc<Dictionary>) -> bool {
        let is_other = self.of.as_ref() != Some(dictionary);
        if is_other {
            self.clear();
            self.words.resize(self.words.len().max(dictionary.places.len() + 1), Self::UNKNOWN);
            self.of = Some(dictionary.clone());
        }
        is_other
    }

    pub fn clear(&mut self) {
        self.known.drain(..).for_each(|code| self.words[usize::from(code)] = Self::UNKNOWN);
        self.of = None;
    }

    pub fn memory_bytes(&self) -> usize {
        8 * self.words.capacity() + 2 * self.known.capacity()
    }
}

impl Values {
    /// The dictionary that `data` begins with.
    pub fn dictionary(&self) -> Option<&Arc<Dictionary>> {
        self.dictionary.as_ref()
    }

    /// Only for values that have no string bytes yet. [`Values::clear`] undoes it.
    pub fn begin_with(&mut self, dictionary: &Arc<Dictionary>) {
        assert!(self.data.is_empty(), "a dictionary must come first");
        self.data.extend_from_slice(&dictionary.data);
        self.dictionary = Some(dictionary.clone());
    }

    /// Adds the entries of `other` to this column's dictionary, if the column has no literals yet and there
    /// would be at most `entries_max` in all. Coded rows keep their places.
    pub fn extend_dictionary(&mut self, other: &Arc<Dictionary>, entries_max: usize) {
        let entries_max = entries_max.min(Dictionary::ENTRIES_MAX);
        let Some(own) = self.dictionary.as_ref().filter(|it| it.data.len() == self.data.len())
        else {
            if self.data.is_empty() && other.places.len() <= entries_max {
                self.begin_with(other);
            }
            return;
        };
        if own.places.len().max(other.places.len()) > entries_max {
            return;
        }
        let new = other.places.iter().zip(own.find_entries(other)).filter(|it| it.1.is_none());
        let new = Vec::from_iter(new.map(|(&entry, _)| entry + place(own.data.len(), 0)));
        if !new.is_empty() && own.places.len() + new.len() <= entries_max {
            let (data, entries) =
                ([own.data(), other.data()].concat(), [&own.places[1..], &new].concat());
            self.data.clear();
            self.begin_with(&Dictionary::of(&data, &entries).0);
        }
    }

    /// Makes the strings from `start` on empty, and frees their bytes. The earlier ones must be empty already.
    pub fn blank_from(&mut self, start: usize) {
        if self.kind == Kind::Bytes {
            self.words[start..].fill(0);
            self.data.truncate(self.dictionary.as_ref().map_or(0, |it| it.data.len()));
        }
    }

    /// Makes literals of the coded rows. They keep their places.
    pub fn forget_dictionary(&mut self) {
        self.dictionary = None;
    }

    /// As [`Values::store`], but a string that the dictionary has is not copied.
    #[inline(always)]
    pub fn intern(&mut self, data: &[u8], at: u64) -> u64 {
        if length_of(at) == 0 {
            return 0;
        }
        let entry = self.dictionary.as_ref().and_then(|dictionary| dictionary.find(data, at));
        entry.unwrap_or_else(|| self.store(data, at))
    }

    /// The total length of the literals among the values from `start` on.
    pub fn literal_bytes(&self, start: usize) -> usize {
        let first = place(self.dictionary.as_ref().map_or(0, |it| it.data.len()), 0);
        let words = if self.kind == Kind::Bytes { &self.words[start..] } else { &[] };
        vectorized(
            #[inline(always)]
            || {
                let mut bytes = 0;
                for &word in words {
                    bytes += if word >= first { length_of(word) } else { 0 };
                }
                bytes
            },
        )
    }
}

impl Column {
    /// Appends these `rows` of `source`. Strings are coded if this column's dictionary has them.
    /// `copies` says where the entries of the source's dictionary went, and must be cleared with the column.
    pub fn extend_from(&mut self, source: &Column, rows: &[u32], copies: &mut CodeMap) {
        let (theirs, start) = (&source.values, self.len());
        reserve(&mut self.nulls, rows.len());
        reserve(&mut self.values.words, rows.len());
        match source.has_nulls() {
            true => gather(&source.nulls, rows, &mut self.nulls),
            false => self.nulls.resize(start + rows.len(), false),
        }
        let mut words = std::mem::take(&mut self.values.words);
        gather(&theirs.words, rows, &mut words);
        let (ours, added) = (&mut self.values, &mut words[start..]);
        match (theirs.dictionary(), ours.dictionary()) {
            _ if theirs.kind != Kind::Bytes => {}
            (Some(coded), _) => {
                copies.map(coded, added, coded.coder_of_many(), |it| ours.intern(&theirs.data, it))
            }
            (None, Some(_)) => added.iter_mut().for_each(|it| *it = ours.intern(&theirs.data, *it)),
            (None, None) => short::append_all(&theirs.data, added, &mut ours.data),
        }
        self.values.words = words;
    }

    /// The same rows with a dictionary of their own frequent strings, which takes about `bytes_max` of
    /// memory at most. Returns `None` unless that leaves clearly fewer bytes in literals.
    pub fn with_own_dictionary(&self, bytes_max: usize) -> Option<Column> {
        let bytes_before = Some(self.values.literal_bytes(0)).filter(|&bytes| bytes > 0)?;
        let (dictionary, _) =
            Dictionary::of(&self.values.data, &frequent(&self.values, bytes_max)?);
        let coded = self.with_dictionary(&dictionary);
        let code_bytes = self.len() * width(dictionary.places.len() as u64) as usize / 8;
        let bytes = coded.values.literal_bytes(0) + dictionary.data.len() + code_bytes;
        (bytes < bytes_before / 4 * 3).then_some(coded)
    }

    /// The same strings, coded as far as `dictionary` has them.
    pub fn with_dictionary(&self, dictionary: &Arc<Dictionary>) -> Column {
        let mut coded = Column::new(Kind::Bytes);
        coded.values.begin_with(dictionary);
        coded.extend_from(self, &Vec::from_iter(0..self.len() as u32), &mut CodeMap::default());
        coded
    }
}

/// Appends these `rows` of `items`. Most are usually consecutive, and those are copied together.
pub fn gather<T: Copy>(items: &[T], rows: &[u32], out: &mut Vec<T>) {
    const STEP: usize = 16;
    let is_range = |rows: &[u32]| {
        rows.iter().zip(&rows[1..]).fold(0, |gaps, (&row, &next)| gaps | next ^ row.wrapping_add(1))
            == 0
    };
    vectorized(
        #[inline(always)]
        move || {
            if !rows.is_empty() && is_range(rows) {
                return out.extend_from_slice(&items[rows[0] as usize..][..rows.len()]);
            }
            let (steps, rest) = rows.as_chunks::<STEP>();
            for step in steps {
                match is_range(step) {
                    true => out.extend_from_slice(&items[step[0] as usize..][..STEP]),
                    false => out.extend(step.iter().map(|&row| items[row as usize])),
                }
            }
            out.extend(rest.iter().map(|&row| items[row as usize]));
        },
    );
}

/// The places of the strings that repeat most, if at least half of all strings repeat. A dictionary
/// that mostly misses is not worth a look-up for every row.
fn frequent(values: &Values, mut room_bytes: usize) -> Option<Vec<u64>> {
    /// Fewer strings would not repay the work.
    const ROWS_MIN: usize = 32;
    if values.len() < ROWS_MIN {
        return None;
    }
    let step = values.len().div_ceil((room_bytes / 8).max(TRIAL));
    let (mut sample, mut sample_bytes) = (Vec::new(), 0);
    for &word in values.words.iter().step_by(step) {
        if (1..room_bytes / 16).contains(&length_of(word)) && sample_bytes < 4 * room_bytes {
            sample_bytes += length_of(word);
            sample.push(word);
        }
    }
    let (trial, rest) = sample.split_at(sample.len().min(TRIAL));
    let mut distinct = Distinct::new(Kind::Bytes, trial.len());
    let mut numbers = distinct.number_all(values, trial);
    if distinct.len() >= trial.len() - trial.len() / 64 {
        return None;
    }
    numbers.extend(distinct.number_all(values, rest));
    let mut counts = vec![(0, 0); distinct.len()];
    for (&number, &place) in numbers.iter().zip(&sample) {
        counts[number as usize] = (counts[number as usize].0 + 1, place);
    }
    // Where nearly all strings repeat, the others probably will too.
    match 8 * counts.iter().filter(|&&(count, _)| count == 1).count() / sample.len() {
        0 => {}
        1..4 => counts.retain(|&(count, _)| count > 1),
        _ => return None,
    }
    counts.sort_by_key(|&(count, _)| Reverse(count));
    let places = counts.into_iter().map(|(_, place)| place).take(Dictionary::ENTRIES_MAX - 1);
    let fits = |&place: &u64| {
        let left = room_bytes.checked_sub(length_of(place) + Dictionary::ENTRY_BYTES);
        left.inspect(|&left| room_bytes = left).is_some()
    };
    Some(places.filter(fits).collect())
}
