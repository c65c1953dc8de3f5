//! Stores byte strings. Repeated strings go through a dictionary, strings that look like codes are
//! stored as a [`pattern`], and the rest are compressed with zstd.
//!
//! ```text
//! has dictionary (1 byte)                  absent if there is only one string
//! references (numbers)                     only with a dictionary; the rest is then its entries
//! length of each string (numbers)
//! pattern count, their lengths (1 byte each)    absent if there are fewer than 8 strings
//! one pattern for each of those lengths
//! size of the zstd frame, or 0 (varint)    absent if the remaining text is under 160 bytes
//! the remaining strings, end to end        compressed if there is a frame
//! ```

use zstd::bulk::{Compressor, Decompressor};

use super::numbers::{self, references, resolve};
use super::pattern::{self, LENGTH_MAX, Pattern};
use crate::bits::{Cursor, mask, put_varint};
use crate::column::dictionary::CodeMap;
use crate::column::distinct::Numbering;
use crate::column::short;
use crate::column::{Values, length_of, place, reserve, start_of};

const ZSTD_LEVEL: i32 = 1;

/// Shorter text gains only a few bytes from zstd, and compressing it takes longer than the rest of
/// a small block.
const ZSTD_BYTES_MIN: usize = 160;

/// No zstd frame expands by more than this.
const ZSTD_RATIO_MAX: usize = 1 << 15;

/// If this many leading strings hardly repeat, no dictionary is built.
const TRIAL: usize = 512;

/// The fewest strings of one length that can pay for a pattern.
const PATTERN_COUNT_MIN: usize = 8;

/// Strings with more different lengths than this are taken to be free text.
const PATTERN_LENGTHS_MAX: u32 = 6;

pub fn compressor() -> Compressor<'static> {
    let mut compressor = Compressor::new(ZSTD_LEVEL).expect("the level is valid");
    compressor.include_contentsize(false).expect("the parameter is valid");
    compressor
}

/// Writes the strings of `values` at `places`, of which there is at least one.
pub fn write(values: &Values, places: &[u64], zstd: &mut Compressor<'_>, out: &mut Vec<u8>) {
    if places.len() == 1 {
        return write_each(values, places, zstd, out);
    }
    let (trial, rest) = places.split_at(places.len().min(TRIAL));
    let mut numbering = Numbering::with_capacity(trial.len());
    let mut distinct = Vec::with_capacity(trial.len());
    let mut numbers = number_all(values, trial, &mut numbering, &mut distinct);
    if !rest.is_empty() && distinct.len() < TRIAL - TRIAL / 256 {
        numbering.expect((distinct.len() * places.len() / TRIAL / 2).min(places.len()));
        numbers.extend(number_all(values, rest, &mut numbering, &mut distinct));
    }
    let repeats =
        numbers.len() == places.len() && places.len() - distinct.len() > places.len() / 64;
    out.push(repeats.into());
    if repeats {
        numbers::write(&references(&numbers), out);
    }
    write_each(values, if repeats { &distinct } else { places }, zstd, out);
}

/// The dictionary index of each string. The places of new strings are appended to `distinct`.
fn number_all(
    values: &Values,
    places: &[u64],
    numbering: &mut Numbering,
    distinct: &mut Vec<u64>,
) -> Vec<u64> {
    let data = values.data.as_slice();
    let mut number = |place| {
        let equal = |number| short::equal(data, distinct[number], data, place);
        let (number, new) = numbering.number(short::hash(data, place), equal);
        if new {
            distinct.push(place);
        }
        u64::from(number)
    };
    let mut numbers = places.to_vec();
    match values.dictionary().filter(|it| it.places().len() <= places.len()) {
        Some(coded) => CodeMap::default().map(coded, &mut numbers, coded.coder_of_many(), number),
        None => numbers.iter_mut().for_each(|it| *it = number(*it)),
    }
    numbers
}

/// Appends the strings' bytes to `data` and returns their places. Their total length is subtracted
/// from `room_bytes`, and decoding fails if it is larger.
pub fn read(
    input: &mut Cursor<'_>,
    count: usize,
    room_bytes: &mut usize,
    zstd: &mut Decompressor<'_>,
    data: &mut Vec<u8>,
) -> Option<Vec<u64>> {
    let places = match if count == 1 { 0 } else { input.byte()? } {
        0 => read_each(input, count, *room_bytes, zstd, data)?,
        _ => resolve(numbers::read(input, count)?, |count| {
            read_each(input, count, *room_bytes, zstd, data)
        })?,
    };
    *room_bytes = room_bytes.checked_sub(places.iter().map(|&place| length_of(place)).sum())?;
    Some(places)
}

/// The set of string lengths that are stored as a pattern, with one bit for each length.
#[derive(Clone, Copy)]
struct Patterned(u64);

impl Patterned {
    fn has(self, length: usize) -> bool {
        length <= LENGTH_MAX && self.0 >> length & 1 == 1
    }

    fn lengths(self) -> impl Iterator<Item = usize> {
        let mut left = self.0 & mask(LENGTH_MAX as u32 + 1) & !1;
        std::iter::from_fn(move || {
            let lowest = left.trailing_zeros() as usize;
            left &= left.checked_sub(1)?;
            Some(lowest)
        })
    }
}

/// Writes the strings without looking for repeats.
fn write_each(values: &Values, places: &[u64], zstd: &mut Compressor<'_>, out: &mut Vec<u8>) {
    let lengths: Vec<u64> = places.iter().map(|&place| length_of(place) as u64).collect();
    numbers::write(&lengths, out);

    let seen = lengths.iter().fold(0, |seen, &length| seen | 1 << length.min(63));
    let may_have_patterns =
        places.len() >= PATTERN_COUNT_MIN && u64::count_ones(seen) <= PATTERN_LENGTHS_MAX;
    let find = |length| {
        let mut alike = Vec::with_capacity(places.len());
        let places = places.iter().filter(|&&place| length_of(place) == length);
        alike.extend(places.map(|&place| start_of(place)));
        let pattern = (alike.len() >= PATTERN_COUNT_MIN)
            .then(|| Pattern::of(&values.data, &alike, length))??;
        Some((length, pattern, alike))
    };
    let patterns: Vec<_> =
        Patterned(if may_have_patterns { seen } else { 0 }).lengths().filter_map(find).collect();
    out.extend((places.len() >= PATTERN_COUNT_MIN).then_some(patterns.len() as u8));
    out.extend(patterns.iter().map(|&(length, ..)| length as u8));
    patterns.iter().for_each(|(_, pattern, alike)| pattern.write(&values.data, alike, out));

    let patterned = Patterned(patterns.iter().map(|(length, ..)| 1 << length).sum());
    let rest = places.iter().copied().filter(|&place| !patterned.has(length_of(place)));
    let text_bytes: usize = rest.clone().map(length_of).sum();
    if let Some(only) = rest.clone().next().filter(|&first| length_of(first) == text_bytes) {
        return write_text(values.bytes(only), zstd, out);
    }
    let mut text = Vec::with_capacity(text_bytes + short::WINDOW_BYTES);
    rest.for_each(|place| short::append(&values.data, place, &mut text));
    write_text(&text, zstd, out);
}

/// Writes short text as it is. Longer text follows the size of its zstd frame, which is zero if the
/// text did not compress and so follows as it is.
fn write_text(text: &[u8], zstd: &mut Compressor<'_>, out: &mut Vec<u8>) {
    if text.len() < ZSTD_BYTES_MIN {
        return out.extend_from_slice(text);
    }
    let start = out.len();
    reserve(out, zstd::zstd_safe::compress_bound(text.len()) + 64);
    let mut end = std::io::Cursor::new(&mut *out);
    end.set_position(start as u64);
    let frame_bytes = zstd.compress_to_buffer(text, &mut end).expect("zstd has room for any text");
    if !(1..text.len()).contains(&frame_bytes) {
        out.truncate(start);
        out.push(0);
        return out.extend_from_slice(text);
    }
    // The frame's size is known only now, so it is appended and then rotated to the front.
    put_varint(frame_bytes as u64, out);
    let size_bytes = out.len() - start - frame_bytes;
    out[start..].rotate_right(size_bytes);
}

fn read_each(
    input: &mut Cursor<'_>,
    count: usize,
    room_bytes: usize,
    zstd: &mut Decompressor<'_>,
    data: &mut Vec<u8>,
) -> Option<Vec<u64>> {
    let mut places = numbers::read(input, count)?;
    let total = places.iter().try_fold(0u64, |total, &length| total.checked_add(length))? as usize;
    if total > room_bytes.min(count * LENGTH_MAX + input.0.len() * ZSTD_RATIO_MAX) {
        return None;
    }
    let patterns =
        if count < PATTERN_COUNT_MIN { 0 } else { input.count(PATTERN_LENGTHS_MAX as usize)? };
    let patterned =
        Patterned(input.take(patterns)?.iter().fold(0, |all, length| all | 1 << (length % 64)));

    // The text comes first in `data`, so that it decompresses into place.
    let unpatterned = places.iter().filter(|&&length| !patterned.has(length as usize));
    let text = data.len()..data.len() + unpatterned.sum::<u64>() as usize;
    let mut ends = [text.start, text.end];
    for length in &mut places {
        let (bytes, end) =
            (*length as usize, &mut ends[usize::from(patterned.has(*length as usize))]);
        *length = place(*end, bytes);
        *end += bytes;
    }
    crate::oversized::load(total);
    reserve(data, total);
    data.resize(text.start + total, 0);

    for length in patterned.lengths() {
        let mut starts = Vec::with_capacity(count);
        let alike = places.iter().filter(|&&place| length_of(place) == length);
        starts.extend(alike.map(|&place| start_of(place)));
        pattern::read(input, length, &starts, data)?;
    }
    let text = &mut data[text];
    match if text.len() < ZSTD_BYTES_MIN { 0 } else { input.count(usize::MAX)? } {
        0 => text.copy_from_slice(input.take(text.len())?),
        frame => {
            let written = zstd.decompress_to_buffer(input.take(frame)?, text).ok()?;
            (written == text.len()).then_some(())?;
        }
    }
    Some(places)
}
