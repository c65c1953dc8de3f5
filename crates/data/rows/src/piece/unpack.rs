//! Turns pieces back into columns. It trusts neither their bytes nor their forms: any that are wrong
//! give `None` or other values, and no more bytes of them than the forms and the row counts allow.

use std::borrow::Borrow;
use std::ops::Range;

use super::frame::{Form, Lane};
use super::pattern::Pattern;
use super::{FIRST_ENTRY, NULL, PLAIN, Piece, ROWS_MAX, SPECIAL};
use crate::bits::{Cursor, STEP_BITS, bits_at, mask};
use crate::column::dictionary::CodeMap;
use crate::column::scale::Decimals;
use crate::column::{Batch, Column, Kind, Values, place, reserve, short};
use crate::simd::vectorized;

/// Fields are read so many at a time, and the excess is overwritten by those of the next piece.
const STEP: usize = 8;

/// An empty column begins with a dictionary that takes less than this for each row.
const ADOPTED_BYTES_PER_ROW: usize = 64;

/// What is left of one piece.
pub struct Unread {
    pub rows: usize,
    /// The bit at which the next lane begins, and the byte at which the next text ends.
    at: usize,
    end: usize,
    /// How many fields the next lane has.
    count: usize,
}

/// Holds the buffers of the work, which is done for [`ROWS_MAX`] rows at a time so that they stay in the cache.
pub struct Unpacker {
    fields: Vec<u64>,
    tags: Vec<u16>,
    /// The rows that have the tag whose lanes are being read.
    rows: Vec<u16>,
    /// Where the entries of a dictionary are in the column that is being filled.
    copies: CodeMap,
}

impl Unread {
    /// The piece that is this `range` of `bytes`.
    #[inline]
    pub fn open(bytes: &[u8], range: Range<usize>) -> Option<Unread> {
        let (end, mut input) = (range.end, Cursor(bytes.get(range)?));
        let rows = input.count(ROWS_MAX).filter(|&rows| rows > 0)?;
        Some(Unread { rows, at: 8 * (end - input.0.len()), end, count: 0 })
    }

    pub fn is_empty(&self) -> bool {
        self.at.div_ceil(8) == self.end
    }
}

impl Default for Unpacker {
    fn default() -> Unpacker {
        let (fields, rows) = (vec![0; ROWS_MAX + STEP], vec![0; ROWS_MAX + 1]);
        Unpacker { fields, tags: Vec::new(), rows, copies: CodeMap::default() }
    }
}

impl Unpacker {
    /// Appends the rows of `pieces`, which lie in `bytes`. `out` may have only their leading columns.
    pub fn append(&mut self, bytes: &[u8], pieces: &[Piece<'_>], out: &mut Batch) -> Option<()> {
        let open = |piece: &Piece| Unread::open(bytes, piece.bytes.clone());
        let (mut unread, mut forms) =
            (pieces.iter().map(open).collect::<Option<Vec<_>>>()?, Vec::new());
        out.columns.iter_mut().enumerate().try_for_each(|(at, column)| {
            forms.clear();
            forms.extend(super::forms(pieces, at));
            self.column(&forms, bytes, &mut unread, column)
        })
    }

    /// Appends the next column of `pieces`. `forms` is as [`super::forms`] gives it.
    pub fn column(
        &mut self,
        forms: &[(impl Borrow<Form>, usize)],
        bytes: &[u8],
        mut pieces: &mut [Unread],
        out: &mut Column,
    ) -> Option<()> {
        let rows = pieces.iter().map(|piece| piece.rows).sum();
        reserve(&mut out.nulls, rows);
        reserve(&mut out.values.words, rows);
        self.copies.clear();
        let dictionaries = forms
            .iter()
            .filter_map(|(form, count)| Some((form.borrow().dictionary.as_ref()?, count)));
        if out.values.data.is_empty()
            && let Some((dictionary, _)) = dictionaries.max_by_key(|&(_, count)| count)
            && dictionary.data().len() < ADOPTED_BYTES_PER_ROW * rows
        {
            out.values.begin_with(dictionary);
        }
        for (form, count) in forms {
            let mut alike = pieces.split_off_mut(..*count)?;
            while !alike.is_empty() {
                let (mut count, mut rows) = (0, 0);
                while let Some(next) = alike.get(count).filter(|it| rows + it.rows <= ROWS_MAX) {
                    (count, rows) = (count + 1, rows + next.rows);
                }
                self.some_rows(form.borrow(), bytes, (alike.split_off_mut(..count)?, rows), out)?;
            }
        }
        pieces.is_empty().then_some(())
    }

    fn some_rows(
        &mut self,
        form: &Form,
        bytes: &[u8],
        (pieces, rows): (&mut [Unread], usize),
        out: &mut Column,
    ) -> Option<()> {
        let start = out.len();
        pieces.iter_mut().for_each(|piece| piece.count = piece.rows);
        if let [tag @ (SPECIAL | PLAIN), high] = form.tags
            && tag == high
        {
            let words = self.values(form, tag, bytes, pieces, &mut out.values)?;
            out.values.words.extend_from_slice(words);
            out.nulls.resize(start + rows, false);
            return Some(());
        }
        self.tags_and_entries(form, bytes, pieces, out)?;
        for tag in [SPECIAL, PLAIN] {
            if form.may_have(tag) && self.find_rows(tag, pieces) > 0 {
                let count = self.values(form, tag, bytes, pieces, &mut out.values)?.len();
                let (found, words) =
                    (self.rows.iter().zip(&self.fields[..count]), &mut out.values.words[start..]);
                found.for_each(|(&row, &word)| words[usize::from(row)] = word);
            }
        }
        Some(())
    }

    /// Appends the rows, with the words of those that are null or coded, and zero for the others.
    fn tags_and_entries(
        &mut self,
        form: &Form,
        bytes: &[u8],
        pieces: &mut [Unread],
        out: &mut Column,
    ) -> Option<()> {
        let (Unpacker { fields, tags, copies, .. }, [low, high]) = (self, form.tags);
        let fields = read_lane(bytes, pieces, form.tag_width(), fields);
        tags.clear();
        tags.extend(fields.iter().map(|&field| low + field as u16));
        if tags.iter().fold(false, |any, &tag| any | (tag > high)) {
            return None;
        }
        out.nulls.extend(tags.iter().map(|&tag| tag == NULL));
        let (codes, values) =
            (tags.iter().map(|tag| usize::from(tag.saturating_sub(FIRST_ENTRY))), &mut out.values);
        let mut words = std::mem::take(&mut values.words);
        match form.dictionary.as_ref().map(|it| (it, it.places())) {
            None => words.resize(out.nulls.len(), 0),
            Some((own, places)) if values.dictionary() == Some(own) => {
                words.extend(codes.map(|code| places[code]))
            }
            Some((other, places)) => {
                let start = words.len();
                words.extend(codes.map(|code| code as u64));
                let copy = |code| values.intern(other.data(), places[code as usize]);
                copies.map(other, &mut words[start..], |code| Some(code as usize), copy);
            }
        }
        values.words = words;
        Some(())
    }

    /// Lists the rows that have this tag, counts them for each piece, and returns how many they are.
    fn find_rows(&mut self, tag: u16, pieces: &mut [Unread]) -> usize {
        let (rows, mut first, mut found) = (self.rows.as_mut_slice(), 0, 0);
        if !self.tags.contains(&tag) {
            return 0;
        }
        for piece in pieces {
            let before = found;
            for (row, &it) in (first..).zip(&self.tags[first..first + piece.rows]) {
                rows[found] = row as u16;
                found += usize::from(it == tag);
            }
            (first, piece.count) = (first + piece.rows, found - before);
        }
        found
    }

    /// Returns the words of the rows that are special, or of those that are plain. The bytes of
    /// strings are added to `out`.
    fn values(
        &mut self,
        form: &Form,
        tag: u16,
        bytes: &[u8],
        pieces: &mut [Unread],
        out: &mut Values,
    ) -> Option<&[u64]> {
        let fields = &mut self.fields;
        if tag == SPECIAL {
            return Some(match out.kind {
                Kind::Bytes => {
                    read_pattern(form.pattern.as_ref()?, bytes, pieces, fields, &mut out.data)
                }
                _ => read_lane(bytes, pieces, 64, fields),
            });
        }
        let Lane { base, divisor, width } = form.plain?;
        let words = read_lane(bytes, pieces, width, fields);
        let number = move |field: u64| field.wrapping_mul(divisor).wrapping_add(base as u64);
        match form.decimal_places {
            Some(places) => {
                let decimals = Decimals::new(out.kind, places)?;
                map(words, move |field| decimals.float(number(field)));
            }
            None => map(words, number),
        }
        if out.kind == Kind::Bytes {
            read_text(bytes, pieces, words, &mut out.data)?;
        }
        Some(words)
    }
}

#[inline(always)]
fn map(words: &mut [u64], map: impl Fn(u64) -> u64 + Copy) {
    vectorized(
        #[inline(always)]
        move || {
            for word in words {
                *word = map(*word);
            }
        },
    );
}

/// Reads the next lane of every piece into the start of `out`, and returns that.
fn read_lane<'a>(
    bytes: &[u8],
    pieces: &mut [Unread],
    width: u32,
    out: &'a mut [u64],
) -> &'a mut [u64] {
    vectorized(
        #[inline(always)]
        move || {
            let (mask, stride, mut end) = (mask(width), width as usize, 0);
            for piece in pieces {
                let (steps, _) =
                    out[end..][..piece.count.next_multiple_of(STEP)].as_chunks_mut::<STEP>();
                let mut at = piece.at;
                for step in steps {
                    // Within a window of a fixed size, no load needs a check of its own.
                    match bytes.get(at / 8..).and_then(<[u8]>::first_chunk::<80>) {
                        Some(window) => {
                            let load = |byte: usize| {
                                u64::from_le_bytes(*window[byte..].first_chunk().expect("it fits"))
                            };
                            let bits = (0..STEP).map(|index| at % 8 + index * stride);
                            if width <= STEP_BITS {
                                for (field, bit) in step.iter_mut().zip(bits) {
                                    *field = load(bit / 8 % 64) >> (bit % 8) & mask;
                                }
                            } else {
                                for (field, bit) in step.iter_mut().zip(bits) {
                                    let high = load(bit / 8 % 64 + 4) << (32 - bit % 8);
                                    *field = (load(bit / 8 % 64) >> (bit % 8) | high) & mask;
                                }
                            }
                        }
                        None => {
                            *step = std::array::from_fn(|index| {
                                bits_at(bytes, at + index * stride, width)
                            })
                        }
                    }
                    at += STEP * stride;
                }
                (piece.at, end) = (piece.at + piece.count * stride, end + piece.count);
            }
            &mut out[..end]
        },
    )
}

/// Appends the strings that follow `pattern` to `data`, and returns their places, in `fields`.
fn read_pattern<'a>(
    pattern: &Pattern,
    bytes: &[u8],
    pieces: &mut [Unread],
    fields: &'a mut [u64],
    data: &mut Vec<u8>,
) -> &'a mut [u64] {
    let count: usize = pieces.iter().map(|piece| piece.count).sum();
    let (start, length) = (data.len(), pattern.length());
    reserve(data, count * length + 8);
    data.resize(start + count * length + 8, 0);
    // Only the first part can be short of eight bytes, and the next part or string overwrites its excess.
    for part in pattern.parts() {
        let words = read_lane(bytes, pieces, part.width(), fields);
        map(
            words,
            #[inline(always)]
            move |field| part.bytes(field),
        );
        let strings = &mut data[start + part.offset..];
        for (row, word) in words.iter().enumerate() {
            strings[row * length..row * length + 8].copy_from_slice(&word.to_le_bytes());
        }
    }
    data.truncate(start + count * length);
    let places = &mut fields[..count];
    places.iter_mut().enumerate().for_each(|(row, it)| *it = place(start + row * length, length));
    places
}

/// Appends the next text of every piece to `data`, and turns the `lengths` of its strings into their places.
fn read_text(
    bytes: &[u8],
    pieces: &mut [Unread],
    mut lengths: &mut [u64],
    data: &mut Vec<u8>,
) -> Option<()> {
    for piece in pieces {
        let own = lengths.split_off_mut(..piece.count)?;
        let total = own.iter().fold(0, |total, &length| length.saturating_add(total)) as usize;
        piece.end = piece.end.checked_sub(total)?;
        short::append(bytes, place(piece.end, total), data);
        let mut start = data.len();
        for length in own {
            start -= *length as usize;
            *length = place(start, *length as usize);
        }
    }
    Some(())
}
