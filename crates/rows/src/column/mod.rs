//! Rows in memory: columns of 64-bit words, which are either numbers or the places of byte strings.

pub mod distinct;
pub mod hash;
pub mod scale;
pub mod short;

/// The most that one row may take. With the bounds on batches, this keeps places within 32 bits.
pub const ROW_BYTES_MAX: usize = 512 << 20;

/// What a value takes in a [`Column`], besides its bytes.
pub const SLOT_BYTES: usize = 9;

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
    /// A start in `data` in the upper half, and a length in the lower. Values may share their bytes.
    Bytes,
}

/// A sequence of values of one kind.
#[derive(Clone, Debug)]
pub struct Values {
    pub kind: Kind,
    pub words: Vec<u64>,
    pub data: Vec<u8>,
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

/// Makes room for `more`. All but a short `Vec` grow by a quarter, where they would double.
#[inline]
pub fn reserve<T>(vec: &mut Vec<T>, more: usize) {
    if vec.capacity() - vec.len() < more {
        vec.reserve_exact(more.max(vec.len() / 4).max(vec.len().min(GROWTH_MIN)));
    }
}

/// How many words differ from the one before.
pub fn changes(words: &[u64]) -> usize {
    words.iter().zip(words.iter().skip(1)).filter(|(word, next)| word != next).count()
}

/// Maps the places of strings. Rows that came from one dictionary entry, or from one row that has many
/// partners, share a place, so remembering recent ones spares most of the hashing and copying.
#[inline(always)]
pub fn map_places(places: &[u64], mut map: impl FnMut(u64) -> u64) -> Vec<u64> {
    const SLOTS_MAX: usize = 1024;
    /// If so many places hardly repeat, no more are remembered.
    const TRIAL: usize = 192;

    let mut mapped = vec![0; places.len()];
    let slots = (places.len() / 2).clamp(8, SLOTS_MAX).next_power_of_two();
    // No place is all ones.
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
        Values { kind, words: Vec::new(), data: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.words.len()
    }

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

    /// Appends the string at `at` in `data`.
    #[inline(always)]
    pub fn push_string(&mut self, data: &[u8], at: u64) {
        let copy = self.store(data, at);
        self.words.push(copy);
    }

    /// Copies the bytes of the string at `at` in `data`, and returns their place here.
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

    #[inline]
    pub fn equal(&self, word: u64, other: &Values, other_word: u64) -> bool {
        match self.kind {
            Kind::Bytes => short::equal(&self.data, word, &other.data, other_word),
            _ => word == other_word,
        }
    }

    /// The length of all the strings, were each a copy.
    pub fn string_bytes(&self) -> usize {
        match self.kind {
            Kind::Bytes => self.words.iter().map(|&word| length_of(word)).sum(),
            _ => 0,
        }
    }

    /// Forgets the values, and the room for their bytes if that exceeds `keep_bytes`.
    pub fn clear(&mut self, keep_bytes: usize) {
        self.words.clear();
        self.data.clear();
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
        self.nulls.iter().fold(false, |any, &null| any | null)
    }

    /// The words of the rows that are not null.
    pub fn present(&self) -> impl Iterator<Item = u64> {
        let rows = self.values.words.iter().zip(&self.nulls);
        rows.filter_map(|(&word, &null)| (!null).then_some(word))
    }

    /// As [`Column::present`], among the first `rows` rows, and without a branch for each.
    pub fn present_among(&self, rows: usize) -> Vec<u64> {
        let (mut present, mut end) = (vec![0; rows], 0);
        for (&word, &null) in self.values.words[..rows].iter().zip(&self.nulls) {
            present[end] = word;
            end += usize::from(!null);
        }
        present.truncate(end);
        present
    }

    /// Moves words to their rows, when those from row `start` on were appended without the nulls.
    pub fn spread(&mut self, start: usize) {
        let words = &mut self.values.words;
        let mut unplaced = words.len();
        words.resize(self.nulls.len(), 0);
        for row in (start..self.nulls.len()).rev() {
            if unplaced > row {
                break;
            }
            let null = self.nulls[row];
            unplaced -= usize::from(!null);
            words[row] = if null { 0 } else { words[unplaced] };
        }
    }

    /// Forgets the first `rows` rows.
    pub fn advance(&mut self, rows: usize, keep_bytes: usize) {
        if rows == self.len() {
            self.values.clear(keep_bytes);
            self.nulls.clear();
        } else {
            let mut rest = Column::new(self.values.kind);
            (rows..self.len()).for_each(|row| rest.push_from(self, row));
            *self = rest;
        }
    }
}

impl Batch {
    pub fn new(kinds: &[Kind]) -> Batch {
        Batch { columns: kinds.iter().map(|&kind| Column::new(kind)).collect() }
    }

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

    pub fn advance(&mut self, rows: usize, keep_bytes: usize) {
        self.columns.iter_mut().for_each(|column| column.advance(rows, keep_bytes));
    }

    /// The size of the values, were each a copy.
    pub fn bytes(&self) -> usize {
        self.columns
            .iter()
            .map(|column| SLOT_BYTES * column.len() + column.values.string_bytes())
            .sum()
    }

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

    /// A size that no row exceeds.
    pub fn row_bytes_max(&self) -> usize {
        let longest = |values: &Values| match values.kind {
            Kind::Bytes => values.words.iter().map(|&word| word as u32).max().unwrap_or(0) as usize,
            _ => 0,
        };
        self.columns.iter().map(|column| SLOT_BYTES + longest(&column.values)).sum()
    }
}
