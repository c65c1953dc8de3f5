//! Writers for Parquet's encodings, as its specification (`Encodings.md`) defines them. `input` has
//! the readers, with a diagram of each layout.

use parquet::basic::Encoding;

use super::compress::{PageBody, Repeats, Shape};
use super::runs::expand;
use crate::bits::{mask, pack, put_varint, store_varint, width, zigzag};
use crate::column::short;
use crate::column::{Kind, Values, length_of, place, start_of, total_length};
use crate::schema::Physical;
use crate::simd::{self, vectorized};

/// The values in a block and in a miniblock of `DELTA_BINARY_PACKED`, as in parquet-java.
const DELTA_BLOCK: usize = 128;
const DELTA_MINIBLOCK: usize = 32;
/// A string of up to this length is copied with whatever follows it, so that its length causes no branch.
const TEXT_WINDOW_BYTES: usize = 64;

/// Appends `words`, which are values in `values`, in any encoding but `RLE_DICTIONARY`. If there are
/// `runs`, each word comes as often as they say.
pub fn values<'a>(
    encoding: Encoding,
    physical: Physical,
    values: &Values,
    (words, runs): (&'a [u64], Option<&[u32]>),
    body: &mut PageBody<'a>,
) {
    if encoding == Encoding::DELTA_BYTE_ARRAY {
        return prefixes_and_suffixes(values, words, runs, body);
    }
    let (narrow, start) = (matches!(physical, Physical::Int32 | Physical::Float), body.bytes.len());
    let size = if narrow { 4 } else { 8 };
    if encoding == Encoding::PLAIN && values.kind != Kind::Bytes && physical != Physical::Boolean {
        let repeats = |runs: &[u32]| Repeats { size, numbers: words.into(), lengths: runs.into() };
        match runs {
            Some(runs) => body.shape = Some((start, Shape::Repeats(repeats(runs)))),
            None if physical == Physical::Double => {
                body.shape = Some((start, Shape::Doubles(words)))
            }
            None if narrow => {
                simd::append_bytes(&mut body.bytes, words, |it| (it as u32).to_le_bytes())
            }
            None => simd::append_bytes(&mut body.bytes, words, u64::to_le_bytes),
        }
        return;
    }
    let expanded = runs.map(|runs| expand(words, runs));
    let (words, out) = (expanded.as_deref().unwrap_or(words), &mut body.bytes);
    match (encoding, physical) {
        (Encoding::PLAIN, Physical::Boolean) => {
            pack(words.iter().map(|word| word & 1), 1, words.len(), out)
        }
        (Encoding::PLAIN, Physical::Fixed(_)) => strings(values, words, |_| [], body),
        (Encoding::PLAIN, Physical::Bytes) => {
            strings(values, words, |word| (length_of(word) as u32).to_le_bytes(), body)
        }
        (Encoding::DELTA_BINARY_PACKED, _) => delta(words, if narrow { 32 } else { 64 }, out),
        (Encoding::BYTE_STREAM_SPLIT, _) => {
            let streams = size;
            out.resize(start + streams * words.len(), 0);
            split_streams(words, streams, &mut out[start..]);
            (0..streams).for_each(|stream| body.end_section_at(start + stream * words.len()));
        }
        (Encoding::DELTA_LENGTH_BYTE_ARRAY, _) => {
            delta(&lengths(words), 32, out);
            body.end_section();
            strings(values, words, |_| [], body);
        }
        _ => unreachable!("{encoding} is never chosen for {physical:?}"),
    }
}

fn lengths(places: &[u64]) -> Vec<u64> {
    let mut lengths = Vec::new();
    simd::append(&mut lengths, places, |place| length_of(place) as u64);
    lengths
}

/// `DELTA_BYTE_ARRAY`. All but the first string of a run are nothing but prefix.
fn prefixes_and_suffixes(
    values: &Values,
    places: &[u64],
    runs: Option<&[u32]>,
    body: &mut PageBody,
) {
    let previous = [0].into_iter().chain(places.iter().copied());
    let share = |(previous, &place)| short::shared_prefix(&values.data, previous, place) as u64;
    let prefixes: Vec<u64> = previous.zip(places).map(share).collect();
    let cut = |(&it, &prefix): (&u64, &u64)| {
        place(start_of(it) + prefix as usize, length_of(it) - prefix as usize)
    };
    let suffixes: Vec<u64> = places.iter().zip(&prefixes).map(cut).collect();
    let lists = match runs {
        None => [prefixes, lengths(&suffixes)],
        Some(runs) => {
            let mut all_prefixes = expand(&lengths(places), runs);
            let (mut all_suffixes, mut at) = (vec![0; all_prefixes.len()], 0);
            for ((prefix, &suffix), &run) in prefixes.into_iter().zip(&suffixes).zip(runs) {
                (all_prefixes[at], all_suffixes[at]) = (prefix, length_of(suffix) as u64);
                at += run as usize;
            }
            [all_prefixes, all_suffixes]
        }
    };
    lists.iter().for_each(|list| delta(list, 32, &mut body.bytes));
    body.end_section();
    strings(values, &suffixes, |_| [], body);
}

/// Ends the page with each string behind its `head`.
fn strings<const N: usize>(
    values: &Values,
    places: &[u64],
    head: impl Fn(u64) -> [u8; N],
    body: &mut PageBody,
) {
    let (out, bytes) = (&mut body.bytes, N * places.len() + total_length(places));
    let first = out.len();
    out.reserve_exact(bytes + TEXT_WINDOW_BYTES);
    out.resize(first + bytes + TEXT_WINDOW_BYTES, 0);
    let mut starts = vec![0; bytes / 8 + 1];
    let (from, to, flags) = (values.data.as_slice(), &mut out[first..], starts.as_mut_slice());
    vectorized(
        #[inline(always)]
        move || {
            let mut end = 0;
            for &place in places {
                to[end..end + N].copy_from_slice(&head(place));
                flags[(end + N) / 8] |= 1 << ((end + N) % 8);
                let (start, length, to) = (start_of(place), length_of(place), &mut to[end + N..]);
                match (from[start..].first_chunk::<TEXT_WINDOW_BYTES>(), to.first_chunk_mut()) {
                    (Some(window), Some(to)) if length <= TEXT_WINDOW_BYTES => *to = *window,
                    _ => copy_exactly(&from[start..start + length], to),
                }
                end += N + length;
            }
        },
    );
    out.truncate(first + bytes);
    body.shape = Some((first, Shape::Text(starts)));
}

/// If this were inlined, the compiler would make one call of `memcpy` serve for windows too.
#[inline(never)]
fn copy_exactly(string: &[u8], out: &mut [u8]) {
    out[..string.len()].copy_from_slice(string);
}

/// `BYTE_STREAM_SPLIT`: byte `n` of each word goes to stream `n`. Eight words at a time are
/// transposed as an 8 by 8 matrix of bytes.
fn split_streams(words: &[u64], streams: usize, out: &mut [u8]) {
    let (squares, rest) = words.as_chunks::<8>();
    for (index, mut square) in squares.iter().copied().enumerate() {
        for (span, mask) in
            [(1, 0x00ff_00ff_00ff_00ff), (2, 0x0000_ffff_0000_ffff), (4, 0xffff_ffff)]
        {
            for row in (0..8).filter(|row| row & span == 0) {
                let swapped = (square[row] >> (8 * span) ^ square[row + span]) & mask;
                square[row] ^= swapped << (8 * span);
                square[row + span] ^= swapped;
            }
        }
        for (stream, bytes) in square.iter().enumerate().take(streams) {
            out[stream * words.len() + 8 * index..][..8].copy_from_slice(&bytes.to_le_bytes());
        }
    }
    for (at, word) in (8 * squares.len()..).zip(rest) {
        (0..streams)
            .for_each(|stream| out[stream * words.len() + at] = (word >> (8 * stream)) as u8);
    }
}

/// Appends repetition or definition levels, preceded by their length in bytes, as a version 1 data
/// page has them. A column whose maximum level is zero has none. `levels` may be empty if all
/// `entries` have the maximum.
pub fn levels(levels: &[u8], entries: usize, level_max: u8, body: &mut PageBody) {
    if level_max > 0 {
        let start = body.bytes.len();
        body.bytes.extend([0; 4]);
        if levels.iter().fold(0, |differences, level| differences | level ^ level_max) == 0 {
            put_varint((entries as u64) << 1, &mut body.bytes);
            body.bytes.push(level_max);
        } else {
            hybrid(levels, width(level_max.into()), 64, &mut body.bytes);
        }
        let length = (body.bytes.len() - start - 4) as u32;
        body.bytes[start..start + 4].copy_from_slice(&length.to_le_bytes());
        body.end_section();
    }
}

/// Parquet's RLE/bit-packing hybrid. At least `run_min` equal numbers become an RLE run, and all
/// others are bit-packed.
pub fn hybrid<T: Copy + Eq + Into<u64>>(
    numbers: &[T],
    width: u32,
    run_min: usize,
    out: &mut Vec<u8>,
) {
    let put_packed = |numbers: &[T], out: &mut Vec<u8>| {
        if !numbers.is_empty() {
            put_varint((numbers.len().div_ceil(8) as u64) << 1 | 1, out);
            pack_groups(numbers, width, out);
        }
    };
    let (mut packed_start, mut at) = (0, 0);
    // Only the last bit-packed run may end within a group of eight, so RLE runs are sought only at
    // the start of a group.
    while let Some(&first) = numbers.get(at) {
        if run_min >= 16
            && let Some(next) = numbers[at..].first_chunk::<16>()
            && (next[5] != first) | (next[10] != first) | (next[15] != first)
        {
            at += 8;
            continue;
        }
        let run = numbers[at..].iter().take_while(|&&number| number == first).count();
        if run < run_min {
            at += run.next_multiple_of(8);
            continue;
        }
        put_packed(&numbers[packed_start..at], out);
        put_run(first.into(), width, run as u64, out);
        at += run;
        packed_start = at;
    }
    put_packed(&numbers[packed_start..], out);
}

/// The hybrid as one bit-packed run of 16-bit `numbers`, each of which comes as often as its length says.
pub fn packed_repeats(numbers: &[u32], lengths: &[u32], body: &mut PageBody) {
    let (count, mut lengths) = (lengths.iter().sum::<u32>(), lengths.to_vec());
    let Some(last) = lengths.last_mut() else { return };
    *last += count.next_multiple_of(8) - count;
    put_varint(u64::from(count.div_ceil(8)) << 1 | 1, &mut body.bytes);
    let numbers = numbers.iter().map(|&number| number.into()).collect();
    body.shape = Some((body.bytes.len(), Shape::Repeats(Repeats { size: 2, numbers, lengths })));
}

/// The hybrid with RLE runs alone. Each of `numbers` comes as often as its length says.
pub fn runs(numbers: &[u32], lengths: &[u32], width: u32, out: &mut Vec<u8>) {
    let mut run = 0;
    for (at, (&number, &length)) in numbers.iter().zip(lengths).enumerate() {
        run += u64::from(length);
        if numbers.get(at + 1) != Some(&number) {
            put_run(number.into(), width, std::mem::take(&mut run), out);
        }
    }
}

#[inline(always)]
fn put_run(number: u64, width: u32, run: u64, out: &mut Vec<u8>) {
    put_varint(run << 1, out);
    let end = out.len() + width.div_ceil(8) as usize;
    out.extend_from_slice(&number.to_le_bytes());
    out.truncate(end);
}

/// DELTA_BINARY_PACKED, with differences that wrap around at `bits`.
fn delta(numbers: &[u64], bits: u32, out: &mut Vec<u8>) {
    let first = zigzag(signed(numbers.first().copied().unwrap_or(0), bits) as u64);
    let header = [DELTA_BLOCK, DELTA_BLOCK / DELTA_MINIBLOCK, numbers.len()].map(|it| it as u64);
    header.into_iter().chain([first]).for_each(|number| put_varint(number, out));

    // A block is put together here, so that `out` grows only once for it.
    let (mut steps, mut block) = ([0u64; DELTA_BLOCK], [0; 8 * DELTA_BLOCK + 32]);
    let first_bytes = out.len();
    for start in (1..numbers.len()).step_by(DELTA_BLOCK) {
        let count = DELTA_BLOCK.min(numbers.len() - start);
        let mut widths = [0; DELTA_BLOCK / DELTA_MINIBLOCK];
        let least = vectorized(
            #[inline(always)]
            || match numbers[start - 1..].first_chunk::<{ DELTA_BLOCK + 1 }>() {
                Some(whole) => steps_above_least(whole, bits, &mut steps, &mut widths),
                None => {
                    steps_above_least(&numbers[start - 1..], bits, &mut steps[..count], &mut widths)
                }
            },
        );
        steps[count..].fill(0);
        let mut end = store_varint(zigzag(least as u64), &mut block);
        block[end..][..widths.len()].copy_from_slice(&widths);
        end += widths.len();
        for (steps, width) in steps.chunks(DELTA_MINIBLOCK).zip(widths) {
            pack_eights(steps.as_chunks().0, width.into(), &mut block[end..]);
            end += DELTA_MINIBLOCK / 8 * usize::from(width);
        }
        if out.len() == first_bytes {
            out.reserve_exact((end + end / 16) * numbers.len().div_ceil(DELTA_BLOCK));
        }
        out.extend_from_slice(&block[..end]);
    }
}

/// Fills `steps` with the differences between `numbers`, less the least of them, which it returns.
#[inline(always)]
fn steps_above_least(numbers: &[u64], bits: u32, steps: &mut [u64], widths: &mut [u8]) -> i64 {
    let (mut least, mask) = (i64::MAX, mask(bits));
    for ((step, &earlier), &later) in steps.iter_mut().zip(numbers).zip(&numbers[1..]) {
        *step = later.wrapping_sub(earlier);
        least = least.min(signed(*step, bits));
    }
    for (steps, miniblock_width) in steps.chunks_mut(DELTA_MINIBLOCK).zip(widths) {
        let mut all = 0;
        for step in steps {
            *step = step.wrapping_sub(least as u64) & mask;
            all |= *step;
        }
        *miniblock_width = width(all) as u8;
    }
    least
}

#[inline(always)]
fn signed(number: u64, bits: u32) -> i64 {
    (number << (64 - bits)) as i64 >> (64 - bits)
}

/// Bit-packs `numbers`, with zeros up to a multiple of eight.
fn pack_groups<T: Copy + Into<u64>>(numbers: &[T], width: u32, out: &mut Vec<u8>) {
    let (start, (whole, rest)) = (out.len(), numbers.as_chunks());
    let end = start + whole.len() * width as usize;
    out.resize(end + 8, 0);
    pack_eights(whole, width, &mut out[start..]);
    out.truncate(end);
    if !rest.is_empty() {
        pack(rest.iter().map(|&it| it.into()), width, 8, out);
    }
}

/// Eight numbers fill exactly `width` bytes, but `out` must have a word to spare. With a loop for each
/// width, every shift is a constant.
fn pack_eights<T: Copy + Into<u64>>(groups: &[[T; 8]], width: u32, out: &mut [u8]) {
    fn pack_at<const WIDTH: usize, T: Copy + Into<u64>>(groups: &[[T; 8]], out: &mut [u8]) {
        for (index, group) in groups.iter().enumerate() {
            let mut words = [0u64; 9];
            for (at, &number) in group.iter().enumerate() {
                let shifted = u128::from(number.into()) << (at * WIDTH % 64);
                words[at * WIDTH / 64] |= shifted as u64;
                if at * WIDTH % 64 + WIDTH > 64 {
                    words[at * WIDTH / 64 + 1] = (shifted >> 64) as u64;
                }
            }
            let out = out[index * WIDTH..][..WIDTH.next_multiple_of(8)].as_chunks_mut().0;
            out.iter_mut().zip(words).for_each(|(to, word)| *to = word.to_le_bytes());
        }
    }
    macro_rules! pack_by_width {
        ($($width:literal)+) => {
            match width {
                $($width => pack_at::<$width, T>(groups, out),)+
                _ => assert_eq!(width, 0),
            }
        };
    }
    pack_by_width!(
        1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32 33 34
        35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63 64
    );
}
