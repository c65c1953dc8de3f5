//! The in-memory format of rows, which every stage uses.
//!
//! A column has one 64-bit *word* for each row. A number is its own word. A byte string's word is
//! its *place*: its offset and length in the column's `data` buffer, like one of Arrow's string
//! views. So rows of every type are gathered, sorted and repeated by the same loops over `u64`, and
//! rows that hold the same string can share its bytes.
//!
//! ```text
//! row      0          1       2          3
//! nulls    false      true    false      false
//! words    [0 | 5]    0       [5 | 3]    [0 | 5]      [offset: 32 bits | length: 32 bits]
//! data     h e l l o b y e
//! ```

pub mod dictionary;
pub mod distinct;
pub mod hash;
pub mod scale;
pub mod short;

use std::sync::Arc;

use dictionary::Dictionary;

/// The largest row that is supported. Together with the limits on batches, this keeps offsets and
/// lengths within 32 bits.
pub const ROW_BYTES_MAX: usize = 512 << 20;

/// The memory for one value in a [`Column`], apart from a string's bytes: a word and a null flag.
pub const SLOT_BYTES: usize = 9;

/// Vectors shorter than this double when they grow. See [`reserve`].
const GROWTH_MIN: usize = 512;

/// How the words of a column are to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Booleans and integers, with their sign extended.
    Integer,
    /// The bits of an `f32`, with their sign extended.
    Float,
    /// The bits of an `f64`.
    Double,
    /// A [`place`] in `data`. Several values may refer to the same bytes.
    Bytes,
}

/// A sequence of values of one kind.
#[derive(Clone, Debug)]
pub struct Values {
    pub kind: Kind,
    /// One word for each value.
    pub words: Vec<u64>,
    /// The bytes of the strings. It is empty for the other kinds.
    pub data: Vec<u8>,
    /// If present, `data` begins with a copy of it.
    dictionary: Option<Arc<Dictionary>>,
}

/// Values of which some may be null. The word of a null is zero.
#[derive(Clone, Debug)]
pub struct Column {
    pub values: Values,
    pub nulls: Vec<bool>,
}

/// Columns of equal length, the keys first.
#[derive(Clone, Debug)]
pub struct Batch {
    pub columns: Vec<Column>,
}

/// Is given the last rows of a batch as soon as they are decoded, while they are in the processor's cache.
/// It may remove some, but must leave the strings' bytes.
pub type VisitRows<'a> = &'a mut dyn FnMut(&mut Batch, std::ops::Range<usize>);

/// Packs the offset and length of a string into one word.
#[inline]
pub fn place(start: usize, length: usize) -> u64 {
    (start as u64) << 32 | length as u64
}

#[inline]
pub fn start_of(place: u64) -> usize {
    (place >> 32) as usize
}

#[inline]
pub fn length_of(place: u64) -> usize {
    place as u32 as usize
}

/// Makes room for `more` elements. A long vector grows by a quarter instead of doubling, because
/// unused capacity counts against the memory budget.
#[inline]
pub fn reserve<T>(vec: &mut Vec<T>, more: usize) {
    if vec.capacity() - vec.len() < more {
        vec.reserve_exact(more.max(vec.len() / 4).max(vec.len().min(GROWTH_MIN)));
    }
}

/// A fold has no early exit, so it takes a vector of flags at a time.
pub fn any(flags: &[bool]) -> bool {
    crate::simd::vectorized(
        #[inline(always)]
        || flags.iter().fold(0, |any, &flag| any | u8::from(flag)) != 0,
    )
}

/// How many items differ from the one before.
pub fn changes<T: Eq>(items: &[T]) -> usize {
    let later = items.get(1..).unwrap_or_default();
    crate::simd::vectorized(
        #[inline(always)]
        || items.iter().zip(later).map(|(item, next)| usize::from(item != next)).sum(),
    )
}

/// The total length of the strings at `places`.
pub fn total_length(places: &[u64]) -> usize {
    crate::simd::vectorized(
        #[inline(always)]
        || places.iter().fold(0, |total, &place| total + length_of(place)),
    )
}

/// The greatest of `numbers`, or zero.
pub fn greatest(numbers: &[u32]) -> u32 {
    crate::simd::vectorized(
        #[inline(always)]
        || numbers.iter().fold(0, |most, &it| it.max(most)),
    )
}

/// The least of `numbers`, or else the greatest that there could be.
pub fn least(numbers: &[u32]) -> u32 {
    crate::simd::vectorized(
        #[inline(always)]
        || numbers.iter().fold(u32::MAX, |least, &it| it.min(least)),
    )
}

/// Applies `map` to the place of each string, but skips the call for a place that it has seen
/// recently.
///
/// Rows that came from one dictionary entry, or from one row with many matches, have the same
/// place. A small direct-mapped cache therefore saves most of the hashing and copying.
#[inline(always)]
pub fn map_places(places: &[u64], mut map: impl FnMut(u64) -> u64) -> Vec<u64> {
    const SLOTS_MAX: usize = 1024;
    /// If this many leading places hardly repeat, the cache is not used for the rest.
    const TRIAL: usize = 192;

    let mut mapped = vec![0; places.len()];
    let slots = (places.len() / 2).clamp(8, SLOTS_MAX).next_power_of_two();
    // All ones is never a valid place, so it marks an empty slot.
    let mut recent = vec![(u64::MAX, 0); slots];
    let (mut done, mut misses) = (0, 0);
    for end in [TRIAL.min(places.len()), places.len()] {
        if misses > TRIAL - TRIAL / 8 {
            break;
        }
        for (out, &place) in mapped[done..end].iter_mut().zip(&places[done..end]) {
            let slot = &mut recent
                [(place.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54) as usize & (slots - 1)];
            if slot.0 != place {
                *slot = (place, map(place));
                misses += 1;
            }
            *out = slot.1;
        }
        done = end;
    }
    for (out, &place) in mapped[done..].iter_mut().zip(&places[done..]) {
        *out = map(place);
    }
    mapped
}

impl Values {
    pub fn new(kind: Kind) -> Values {
        Values { kind, words: Vec::new(), data: Vec::new(), dictionary: None }
    }

    pub fn len(&self) -> usize {
        self.words.len()
    }

    /// The string at `place`.
    #[inline]
    pub fn bytes(&self, place: u64) -> &[u8] {
        &self.data[start_of(place)..][..length_of(place)]
    }

    #[inline]
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.words.push(place(self.data.len(), bytes.len()));
        reserve(&mut self.data, bytes.len());
        self.data.extend_from_slice(bytes);
    }

    /// Appends a copy of the string whose place in `data` is `at`.
    #[inline(always)]
    pub fn push_string(&mut self, data: &[u8], at: u64) {
        let copy = self.store(data, at);
        self.words.push(copy);
    }

    /// Copies the bytes of the string whose place in `data` is `at`, and returns the place of the
    /// copy. It does not add a value.
    #[inline(always)]
    pub fn store(&mut self, data: &[u8], at: u64) -> u64 {
        let copy = place(self.data.len(), length_of(at));
        short::append(data, at, &mut self.data);
        copy
    }

    /// Appends the value that `word` stands for in `source`.
    #[inline]
    pub fn push_from(&mut self, source: &Values, word: u64) {
        match self.kind {
            Kind::Bytes => self.push_string(&source.data, word),
            _ => self.words.push(word),
        }
    }

    /// Whether `word` here and `other_word` in `other` are the same value, bit for bit.
    #[inline(always)]
    pub fn equal(&self, word: u64, other: &Values, other_word: u64) -> bool {
        match self.kind {
            Kind::Bytes => short::equal(&self.data, word, &other.data, other_word),
            _ => word == other_word,
        }
    }

    /// The total length of the strings, counting shared bytes once for each value.
    pub fn string_bytes(&self) -> usize {
        match self.kind {
            Kind::Bytes => total_length(&self.words),
            _ => 0,
        }
    }

    /// The length of the longest string, or zero.
    pub fn longest(&self) -> usize {
        let places = if self.kind == Kind::Bytes { &self.words[..] } else { &[] };
        crate::simd::vectorized(
            #[inline(always)]
            || places.iter().fold(0, |longest, &place| longest.max(place as u32)) as usize,
        )
    }

    /// An upper bound on [`Values::longest`], which takes no pass over the rows if they have no literals.
    pub fn length_max(&self) -> usize {
        match &self.dictionary {
            Some(it) if it.data().len() == self.data.len() => it.length_max(),
            None if self.data.is_empty() => 0,
            _ => self.longest(),
        }
    }

    /// Removes all values. It keeps the string buffer for reuse, unless that is larger than
    /// `keep_bytes`.
    pub fn clear(&mut self, keep_bytes: usize) {
        self.words.clear();
        self.data.clear();
        self.dictionary = None;
        if self.data.capacity() > keep_bytes {
            self.data = Vec::new();
        }
    }

    pub fn memory_bytes(&self) -> usize {
        8 * self.words.capacity() + self.data.capacity()
    }
}

impl Column {
    pub fn new(kind: Kind) -> Column {
        Column { values: Values::new(kind), nulls: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.nulls.len()
    }

    #[inline]
    pub fn push_null(&mut self) {
        self.values.words.push(0);
        self.nulls.push(true);
    }

    #[inline]
    pub fn push_from(&mut self, source: &Column, row: usize) {
        self.values.push_from(&source.values, source.values.words[row]);
        self.nulls.push(source.nulls[row]);
    }

    pub fn has_nulls(&self) -> bool {
        any(&self.nulls)
    }

    /// Keeps only these `rows` of those from `start` on, in their order. The others' strings stay in `data`.
    pub fn keep_from(&mut self, start: usize, rows: &[u32]) {
        fn keep<T: Copy>(items: &mut Vec<T>, start: usize, rows: &[u32]) {
            let kept = crate::simd::gather(&items[start..], rows);
            items.truncate(start);
            items.extend_from_slice(&kept);
        }
        keep(&mut self.values.words, start, rows);
        match any(&self.nulls[start..]) {
            true => keep(&mut self.nulls, start, rows),
            false => self.nulls.truncate(start + rows.len()),
        }
    }

    /// The words of those of the first `rows` rows that are not null.
    pub fn present_among(&self, rows: usize) -> Vec<u64> {
        let (mut present, mut end) = (vec![0; rows], 0);
        for (&word, &null) in self.values.words[..rows].iter().zip(&self.nulls) {
            present[end] = word;
            end += usize::from(!null);
        }
        present.truncate(end);
        present
    }

    /// Gives the null rows from `start` on their zero words. Decoders append the null flags and
    /// then only the non-null values, so this moves each value to its row.
    pub fn spread(&mut self, start: usize) {
        let words = &mut self.values.words;
        if words.len() == self.nulls.len() {
            return;
        }
        let mut present = Vec::from_iter(words.drain(start..)).into_iter();
        words.resize(self.nulls.len(), 0);
        let words = &mut words[start..];
        let place = |row: usize| words[row] = present.next().expect("the row has a value");
        crate::simd::for_each_where(&self.nulls[start..], |null| !null, place);
    }

    /// Removes the first `rows` rows. For `keep_bytes`, see [`Values::clear`].
    pub fn advance(&mut self, rows: usize, keep_bytes: usize) {
        if rows == self.len() {
            self.values.clear(keep_bytes);
            self.nulls.clear();
        } else if self.is_mostly_long_strings_from(rows) {
            self.values.words.drain(..rows);
            self.nulls.drain(..rows);
        } else {
            let mut rest = Column::new(self.values.kind);
            (rows..self.len()).for_each(|row| rest.push_from(self, row));
            *self = rest;
        }
    }

    /// Whether these rows are too long to copy, for the little that it would free.
    fn is_mostly_long_strings_from(&self, row: usize) -> bool {
        let (Values { words, data, .. }, bytes_min) = (&self.values, 1 << 20);
        data.len() > bytes_min
            && 2 * words[row..].iter().map(|&word| length_of(word)).sum::<usize>() > data.len()
    }
}

impl Batch {
    pub fn new(kinds: &[Kind]) -> Batch {
        Batch { columns: kinds.iter().map(|&kind| Column::new(kind)).collect() }
    }

    /// The rows that every column has. While a reader fills a batch, some columns may be ahead.
    pub fn rows(&self) -> usize {
        self.columns.iter().map(Column::len).min().unwrap_or(0)
    }

    /// Makes room for `rows` more rows, but not for their strings.
    pub fn reserve(&mut self, rows: usize) {
        for column in &mut self.columns {
            column.values.words.reserve_exact(rows);
            column.nulls.reserve_exact(rows);
        }
    }

    /// Makes room for the strings of all the rows that there is room for, if those are like the rows so
    /// far, and if the batch then takes at most `bytes_max`. Buffers that grow are copied again and again.
    pub fn reserve_strings(&mut self, bytes_max: usize) {
        let more = |Column { values, .. }: &Column| {
            let own = values.data.len() - values.dictionary().map_or(0, |it| it.data().len());
            let more = own * (values.words.capacity() - values.len()) / values.len().max(1);
            more + more / 16
        };
        if self.memory_bytes() + self.columns.iter().map(more).sum::<usize>() <= bytes_max {
            for column in &mut self.columns {
                let more = more(column);
                column.values.data.reserve_exact(more);
            }
        }
    }

    pub fn advance(&mut self, rows: usize, keep_bytes: usize) {
        self.columns.iter_mut().for_each(|column| column.advance(rows, keep_bytes));
    }

    /// The size of the values, counting shared strings once for each value.
    pub fn bytes(&self) -> usize {
        self.columns
            .iter()
            .map(|column| SLOT_BYTES * column.len() + column.values.string_bytes())
            .sum()
    }

    /// The memory that is allocated, including unused capacity.
    pub fn memory_bytes(&self) -> usize {
        let bytes = |column: &Column| column.values.memory_bytes() + column.nulls.capacity();
        self.columns.iter().map(bytes).sum()
    }

    pub fn row_bytes(&self, row: usize) -> usize {
        let bytes = |values: &Values| match values.kind {
            Kind::Bytes => length_of(values.words[row]),
            _ => 0,
        };
        self.columns.iter().map(|column| SLOT_BYTES + bytes(&column.values)).sum()
    }

    /// An upper bound on [`Batch::row_bytes`].
    pub fn row_bytes_max(&self) -> usize {
        self.columns.iter().map(|column| SLOT_BYTES + column.values.length_max()).sum()
    }
}
