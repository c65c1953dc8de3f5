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
use crate::column::{Batch, Column, Kind, Values, VisitRows, place, reserve, short};
use crate::simd::{self, Lookup, WordLookup, fill, for_each_where, map, vectorized};

/// Fields are read so many at a time, and the excess is overwritten by those of the next piece.
const STEP: usize = 8;

/// An empty column begins with a dictionary that takes less than this for each row.
const ADOPTED_BYTES_PER_ROW: usize = 64;

/// What is left of one piece.
pub struct Unread {
    pub rows: usize,
    /// The byte at which its records begin, what each of them has, and the bit of their next field.
    records: usize,
    pub record_bits: usize,
    field_at: usize,
    /// The byte of each record at which its window begins.
    window_at: Option<usize>,
    /// Its first row in the tile.
    row: usize,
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
    /// The byte at which each row's record begins.
    records: Vec<usize>,
    /// Eight bytes of each row's record. Loading those is most of the work, and they hold several fields.
    windows: Vec<u64>,
}

/// The bytes of a tile's pieces, with [`Unpacker::records`] and [`Unpacker::windows`].
struct Tile<'a> {
    bytes: &'a [u8],
    records: &'a [usize],
    windows: &'a mut [u64],
}

impl Unread {
    /// The piece that is this `range` of `bytes`. The caller must set `record_bits`.
    #[inline]
    pub fn open(bytes: &[u8], range: Range<usize>) -> Option<Unread> {
        let (end, mut input) = (range.end, Cursor(bytes.get(range)?));
        let rows = input.count(ROWS_MAX).filter(|&rows| rows > 0)?;
        let records = end - input.0.len();
        Some(Unread {
            rows,
            records,
            record_bits: 0,
            field_at: 0,
            window_at: None,
            row: 0,
            at: 0,
            end,
            count: 0,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.at.div_ceil(8) == self.end
    }
}

impl Default for Unpacker {
    fn default() -> Unpacker {
        let (fields, rows) = (vec![0; ROWS_MAX + STEP], vec![0; ROWS_MAX + 1]);
        let (records, windows) = (vec![0; ROWS_MAX], vec![0; ROWS_MAX]);
        Unpacker { fields, tags: Vec::new(), rows, records, windows }
    }
}

impl Unpacker {
    /// Appends the rows of `pieces`, which lie in `bytes`. `out` may have only their leading columns.
    pub fn append(&mut self, bytes: &[u8], pieces: &[Piece<'_>], out: &mut Batch) -> Option<()> {
        let open = |piece: &Piece| {
            let record_bits = piece.frame.record_bits;
            Some(Unread { record_bits, ..Unread::open(bytes, piece.bytes.clone())? })
        };
        let mut unread = pieces.iter().map(open).collect::<Option<Vec<_>>>()?;
        let forms = (0..out.columns.len()).flat_map(|at| super::forms(pieces, at));
        self.read(&mut Vec::from_iter(forms), bytes, &mut unread, out, &mut |_, _| ())
    }

    /// Appends the rows of `pieces`. `forms` has what [`super::forms`] gives for each column in turn.
    pub fn read(
        &mut self,
        mut forms: &mut [(impl Borrow<Form>, usize)],
        bytes: &[u8],
        mut pieces: &mut [Unread],
        out: &mut Batch,
        visit: VisitRows<'_>,
    ) -> Option<()> {
        let rows = pieces.iter().map(|piece| piece.rows).sum();
        // For each column: its unread forms, and where the entries of their dictionary are in `out`.
        let mut cursors = Vec::with_capacity(out.columns.len());
        for column in &mut out.columns {
            let (mut count, mut formed) = (0, 0);
            while formed < pieces.len() {
                (count, formed) = (count + 1, formed + forms.get(count)?.1);
            }
            let own = forms.split_off_mut(..count)?;
            prepare(own, rows, column);
            cursors.push((own, CodeMap::default()));
        }
        while !pieces.is_empty() {
            let (mut count, mut rows) = (0, 0);
            while let Some(next) = pieces.get_mut(count).filter(|it| rows + it.rows <= ROWS_MAX) {
                next.at = 8 * next.records + next.rows * next.record_bits.next_multiple_of(8);
                let (first, stride) = (next.records, next.record_bits.div_ceil(8));
                for (row, record) in self.records[rows..][..next.rows].iter_mut().enumerate() {
                    *record = first + row * stride;
                }
                (next.row, count, rows) = (rows, count + 1, rows + next.rows);
            }
            let tile = pieces.split_off_mut(..count)?;
            for ((forms, copies), column) in cursors.iter_mut().zip(&mut out.columns) {
                let mut rest = &mut *tile;
                while !rest.is_empty() {
                    let (form, unread) = forms.first_mut()?;
                    let alike = rest.split_off_mut(..rest.len().min(*unread))?;
                    *unread -= alike.len();
                    self.some_rows((*form).borrow(), bytes, alike, copies, column)?;
                    if *unread == 0 {
                        forms.split_off_first_mut();
                    }
                }
            }
            let end = out.rows();
            visit(out, end - rows..end);
        }
        Some(())
    }

    fn some_rows(
        &mut self,
        form: &Form,
        bytes: &[u8],
        pieces: &mut [Unread],
        copies: &mut CodeMap,
        out: &mut Column,
    ) -> Option<()> {
        let start = out.len();
        pieces.iter_mut().for_each(|piece| piece.count = piece.rows);
        if let [tag @ (SPECIAL | PLAIN), high] = form.tags
            && tag == high
        {
            let words = self.values(form, tag, bytes, pieces, &mut out.values)?;
            out.values.words.extend_from_slice(words);
            out.nulls.resize(out.values.len(), false);
            return Some(());
        }
        self.read_tags(form, bytes, pieces, &mut out.nulls)?;
        if form.is_mostly_plain {
            let words = self.values(form, PLAIN, bytes, pieces, &mut out.values)?;
            out.values.words.extend_from_slice(words);
            let words = &mut out.values.words[start..];
            for_each_where(&out.nulls[start..], |null| null, |row| words[row] = 0);
        } else {
            self.entries(form, copies, &mut out.values);
        }
        for tag in [SPECIAL, PLAIN] {
            if form.may_have(tag) && !form.is_in_record(tag) && self.find_rows(tag, pieces) > 0 {
                let count = self.values(form, tag, bytes, pieces, &mut out.values)?.len();
                let (found, words) =
                    (self.rows.iter().zip(&self.fields[..count]), &mut out.values.words[start..]);
                found.for_each(|(&row, &word)| words[usize::from(row)] = word);
            }
        }
        Some(())
    }

    fn read_tags(
        &mut self,
        form: &Form,
        bytes: &[u8],
        pieces: &mut [Unread],
        nulls: &mut Vec<bool>,
    ) -> Option<()> {
        let fields = read_records(
            &mut Tile { bytes, records: &self.records, windows: &mut self.windows },
            pieces,
            form.tag_width(),
            &mut self.fields,
        );
        let ([low, high], start) = (form.tags, nulls.len());
        self.tags.resize(fields.len(), 0);
        nulls.resize(start + fields.len(), false);
        let rows = self.tags.iter_mut().zip(&mut nulls[start..]).zip(&*fields);
        let highest = vectorized(
            #[inline(always)]
            move || {
                let (mut highest, low) = (0, low);
                for ((tag, null), &field) in rows {
                    *tag = low.wrapping_add(field as u16);
                    (*null, highest) = (*tag == NULL, highest.max(*tag));
                }
                highest
            },
        );
        (highest <= high).then_some(())
    }

    /// Appends the words of the rows that are coded, and zero for the others.
    fn entries(&self, form: &Form, copies: &mut CodeMap, values: &mut Values) {
        let code = |tag: u16| tag.saturating_sub(FIRST_ENTRY);
        let mut words = std::mem::take(&mut values.words);
        let start = words.len();
        match form.dictionary.as_ref().map(|it| (it, it.places())) {
            None => words.resize(start + self.tags.len(), 0),
            Some((own, places)) if values.dictionary() == Some(own) => {
                let places = Lookup::of(places).expect("it has the empty string");
                simd::append(&mut words, &self.tags, move |tag| places.at(code(tag).into()));
            }
            Some((other, places)) => {
                simd::append(&mut words, &self.tags, move |tag| code(tag).into());
                if let Some(own) = values.dictionary().filter(|_| places.len() <= self.tags.len()) {
                    copies.translate(other, own);
                }
                let copy = |code| values.intern(other.data(), places[code as usize]);
                copies.map(other, &mut words[start..], |code| code as u32, copy);
            }
        }
        values.words = words;
    }

    /// Lists the rows that have this tag, counts them for each piece, and returns how many they are.
    fn find_rows(&mut self, tag: u16, pieces: &mut [Unread]) -> usize {
        let (rows, mut found) = (self.rows.as_mut_slice(), 0);
        let note = |row| (rows[found], found) = (row as u16, found + 1);
        vectorized(
            #[inline(always)]
            || for_each_where(&self.tags, |it| it == tag, note),
        );
        let mut tags = self.tags.as_slice();
        for piece in pieces.iter_mut().take_while(|_| found > 0) {
            let own = tags.split_off(..piece.rows).expect("every row has a tag");
            piece.count = own.iter().map(|&it| u16::from(it == tag)).sum::<u16>().into();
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
        let (fields, tile) = (
            &mut self.fields,
            &mut Tile { bytes, records: &self.records, windows: &mut self.windows },
        );
        let read: ReadFields = if form.is_in_record(tag) { read_records } else { read_lane };
        if tag == SPECIAL {
            return Some(match out.kind {
                Kind::Bytes => {
                    read_pattern(form.pattern.as_ref()?, read, tile, pieces, fields, &mut out.data)
                }
                _ => read(tile, pieces, 64, fields),
            });
        }
        let Lane { base, divisor, width } = form.plain?;
        let words = read(tile, pieces, width, fields);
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

/// Makes room in a column for `rows` that have these forms, and gives it their commonest dictionary if it is empty.
fn prepare(forms: &[(impl Borrow<Form>, usize)], rows: usize, out: &mut Column) {
    reserve(&mut out.nulls, rows);
    reserve(&mut out.values.words, rows);
    let dictionaries =
        forms.iter().filter_map(|(form, count)| Some((form.borrow().dictionary.as_ref()?, count)));
    if out.values.data.is_empty()
        && let Some((dictionary, _)) = dictionaries.max_by_key(|&(_, count)| count)
        && dictionary.data().len() < ADOPTED_BYTES_PER_ROW * rows
    {
        out.values.begin_with(dictionary);
    }
}

type ReadFields = for<'a> fn(&mut Tile<'_>, &mut [Unread], u32, &'a mut [u64]) -> &'a mut [u64];

/// Reads the next field of every record into the start of `out`, and returns that.
fn read_records<'a>(
    &mut Tile { bytes, records, ref mut windows }: &mut Tile<'_>,
    pieces: &mut [Unread],
    width: u32,
    out: &'a mut [u64],
) -> &'a mut [u64] {
    let (mask, mut end) = (mask(width), 0);
    // A field is loaded with the bytes after it, which the last records may not have.
    let place = |it: &Unread| (it.field_at, it.window_at, it.at / 8 + 16 <= bytes.len());
    for alike in pieces.chunk_by_mut(|one, next| place(one) == place(next)) {
        let ((field_at, mut window_at, has_room), last) =
            (place(&alike[0]), &alike[alike.len() - 1]);
        let (rows, field_end) = (alike[0].row..last.row + last.rows, field_at + width as usize);
        let (records, windows) = (&records[rows.clone()], &mut windows[rows]);
        let fields = &mut out[end..][..records.len()];
        match WordLookup::of(bytes).filter(|_| has_room) {
            _ if width == 0 => fields.fill(0),
            Some(words) => {
                let byte =
                    window_at.filter(|byte| field_end <= 8 * byte + 64).unwrap_or(field_at / 8);
                if window_at.replace(byte) != Some(byte) {
                    fill(windows, records, move |record| words.at(record + byte));
                }
                let shift = (field_at - 8 * byte) as u32;
                fill(fields, windows, move |window| window >> shift & mask);
                if shift + width > 64 {
                    for (field, record) in fields.iter_mut().zip(records) {
                        *field |= words.at(record + byte + 8) << (64 - shift) & mask;
                    }
                }
            }
            None => fill(fields, records, |record| bits_at(bytes, 8 * record + field_at, width)),
        }
        alike
            .iter_mut()
            .for_each(|piece| (piece.field_at, piece.window_at) = (field_end, window_at));
        end += records.len();
    }
    &mut out[..end]
}

/// Reads the next lane of every piece into the start of `out`, and returns that.
fn read_lane<'a>(
    &mut Tile { bytes, .. }: &mut Tile<'_>,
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
    read: ReadFields,
    tile: &mut Tile<'_>,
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
        let words = read(tile, pieces, part.width(), fields);
        map(
            words,
            #[inline(always)]
            move |field| part.bytes(field),
        );
        let strings = &mut data[start + part.offset..];
        for (at, word) in (0..).step_by(length).zip(&*words) {
            strings[at..at + 8].copy_from_slice(&word.to_le_bytes());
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
