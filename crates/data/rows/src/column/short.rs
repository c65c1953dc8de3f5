//! Copies, compares and hashes byte strings, each given by a buffer and a [place](super::place) in
//! it.
//!
//! Most strings are short. Those are handled as a 32-byte *window* that starts at the string, so
//! there is no call to `memcpy` and no branch on the length. The bytes after the string are masked
//! out or overwritten. A long string, or one so near the end of its buffer that the window would
//! not fit, takes a slower path.
//!
//! ```text
//! data     ... [ s t r i n g | whatever follows it ......... ] ...
//!              `------------- window, 32 bytes -------------'
//! ```

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{length_of, reserve, start_of};
use crate::bits::load;
use crate::simd::{alike_bytes, flags_where, prefetch};

pub const WINDOW_BYTES: usize = 32;

/// What lies between two strings of a `PLAIN` page.
const GAP_BYTES: usize = 4;

/// Append this to a buffer so that even its last strings have a whole window.
pub const PADDING: [u8; WINDOW_BYTES] = [0; WINDOW_BYTES];

#[inline(always)]
pub fn is_short(place: u64) -> bool {
    length_of(place) <= WINDOW_BYTES
}

/// Appends the string to `out`.
#[inline(always)]
pub fn append(data: &[u8], place: u64, out: &mut Vec<u8>) {
    #[inline(never)]
    fn append_exactly(string: &[u8], out: &mut Vec<u8>) {
        reserve(out, string.len() + WINDOW_BYTES);
        out.extend_from_slice(string);
    }
    match window(data, place) {
        Some(window) if out.capacity() - out.len() >= WINDOW_BYTES => {
            let end = out.len() + length_of(place);
            out.extend_from_slice(window);
            out.truncate(end);
        }
        _ => append_exactly(string(data, place), out),
    }
}

/// As [`append_all`], but strings that lie together are copied at once, with up to [`GAP_BYTES`] between each two.
pub fn append_with_gaps(data: &[u8], places: &mut [u64], out: &mut Vec<u8>) {
    let (first, end, bytes) = crate::simd::vectorized(
        #[inline(always)]
        || {
            let (mut first, mut end, mut bytes) = (usize::MAX, 0, 0);
            for &place in &*places {
                let (start, length) = (start_of(place), length_of(place));
                first = first.min(if length > 0 { start } else { usize::MAX });
                end = end.max(if length > 0 { start + length } else { 0 });
                bytes += length;
            }
            (first.min(end), end, bytes)
        },
    );
    if end - first > bytes + GAP_BYTES * places.len() {
        return append_all(data, places, out);
    }
    let shift = super::place(out.len().wrapping_sub(first), 0);
    reserve(out, end - first + WINDOW_BYTES);
    out.extend_from_slice(&data[first..end]);
    crate::simd::vectorized(
        #[inline(always)]
        move || {
            for place in places {
                *place = if length_of(*place) > 0 { place.wrapping_add(shift) } else { 0 };
            }
        },
    );
}

/// Appends the strings to `out` end to end, and changes their `places` to those of the copies. An empty string's is zero.
pub fn append_all(data: &[u8], places: &mut [u64], out: &mut Vec<u8>) {
    crate::simd::vectorized(
        #[inline(always)]
        move || {
            let (data, mut end, mut bytes) = (data, out.len(), 0);
            for &place in &*places {
                bytes += length_of(place);
            }
            // Two windows, since the lengths of free text often lie on both sides of one.
            const COPIED_BYTES: usize = 2 * WINDOW_BYTES;
            reserve(out, bytes + COPIED_BYTES);
            out.resize(end + bytes + COPIED_BYTES, 0);
            let copies = out.as_mut_slice();
            for at in 0..places.len() {
                if let Some(&later) = places.get(at + 16) {
                    prefetch(data, start_of(later));
                    prefetch(data, start_of(later) + COPIED_BYTES - 1);
                }
                let place = &mut places[at];
                let (length, string_at) = (length_of(*place), std::mem::take(place));
                if length > 0 {
                    let start = start_of(string_at);
                    match data.get(start..start + COPIED_BYTES).filter(|_| length <= COPIED_BYTES) {
                        Some(windows) => copies[end..end + COPIED_BYTES].copy_from_slice(windows),
                        None => copy_exactly(string(data, string_at), &mut copies[end..]),
                    }
                    (*place, end) = (super::place(end, length), end + length);
                }
            }
            out.truncate(end);
        },
    );
}

#[inline(never)]
fn copy_exactly(string: &[u8], out: &mut [u8]) {
    out[..string.len()].copy_from_slice(string);
}

#[inline(always)]
pub fn equal(data: &[u8], place: u64, other_data: &[u8], other_place: u64) -> bool {
    length_of(place) == length_of(other_place)
        && match (window(data, place), window(other_data, other_place)) {
            (Some(ours), Some(theirs)) => alike_bytes(ours, theirs) as usize >= length_of(place),
            _ => string(data, place) == string(other_data, other_place),
        }
}

/// The length of the common prefix of two strings in the same buffer.
#[inline(always)]
pub fn shared_prefix(data: &[u8], place: u64, other_place: u64) -> usize {
    match (window(data, place), window(data, other_place)) {
        (Some(ours), Some(theirs)) => {
            (alike_bytes(ours, theirs) as usize).min(length_of(place)).min(length_of(other_place))
        }
        _ if place == other_place => length_of(place),
        _ => string(data, place)
            .iter()
            .zip(string(data, other_place))
            .take_while(|(a, b)| a == b)
            .count(),
    }
}

/// A hash that depends only on the string, and not on its place or on the bytes around it.
#[inline(always)]
pub fn hash(data: &[u8], place: u64) -> u64 {
    hash_with_seed(data, place, 0)
}

/// Sets each of `hashes` to the [`hash`] of its string. Empty, short and long strings each have a loop of
/// their own, since they come in no order that a processor could predict.
pub fn hash_all(data: &[u8], places: &[u64], hashes: &mut [u64]) {
    /// Vectors have no wide multiplication, so this loop is quicker without them.
    #[inline(never)]
    fn hash_flagged(data: &[u8], places: &[u64; 64], mut flags: u64, hashes: &mut [u64; 64]) {
        while flags != 0 {
            let at = flags.trailing_zeros() as usize % 64;
            (hashes[at], flags) = (hash(data, places[at]), flags & (flags - 1));
        }
    }
    let ((chunks, rest), (out, last)) = (places.as_chunks::<64>(), hashes.as_chunks_mut::<64>());
    let of_empty = hash(&PADDING, 0);
    crate::simd::vectorized(
        #[inline(always)]
        move || {
            for (places, hashes) in chunks.iter().zip(out) {
                hashes.fill(of_empty);
                let present = flags_where(places, |place| length_of(place) > 0);
                let short = flags_where(places, is_short);
                hash_flagged(data, places, present & short, hashes);
                hash_flagged(data, places, !short, hashes);
            }
        },
    );
    last.iter_mut().zip(rest).for_each(|(out, &place)| *out = hash(data, place));
}

#[inline(always)]
pub fn hash_with_seed(data: &[u8], place: u64, seed: u64) -> u64 {
    #[inline(never)]
    fn hash_exactly(string: &[u8], seed: u64) -> u64 {
        if string.len() > WINDOW_BYTES {
            return xxh3_64_with_seed(string, seed);
        }
        hash_words([0, 8, 16, 24].map(|at| load(string, at)), string.len(), seed)
    }
    match window(data, place) {
        Some(window) => {
            let (words, mask) = (words(window), mask(length_of(place)));
            hash_words([0, 1, 2, 3].map(|at| words[at] & mask[at]), length_of(place), seed)
        }
        None => hash_exactly(string(data, place), seed),
    }
}

/// For a short string, which is followed by zeros in `words`.
#[inline(always)]
fn hash_words(words: [u64; 4], length: usize, seed: u64) -> u64 {
    const KEYS: [u64; 4] = [
        0xa409_3822_299f_31d0,
        0x082e_fa98_ec4e_6c89,
        0x4528_21e6_38d0_1377,
        0xbe54_66cf_34e9_0c6c,
    ];
    let keyed = |at: usize| u128::from(words[at] ^ KEYS[at] ^ seed);
    let fold = |product: u128| product as u64 ^ (product >> 64) as u64;
    let folded = fold(keyed(0) * keyed(1)).wrapping_add(fold(keyed(2) * keyed(3)));
    (folded ^ length as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// The string's window, or `None` if the string must take the slower path.
#[inline(always)]
fn window(data: &[u8], place: u64) -> Option<&[u8; WINDOW_BYTES]> {
    let start = start_of(place);
    data.get(start..start + WINDOW_BYTES).filter(|_| is_short(place))?.first_chunk()
}

#[inline(always)]
fn string(data: &[u8], place: u64) -> &[u8] {
    &data[start_of(place)..][..length_of(place)]
}

#[inline(always)]
fn words(window: &[u8; WINDOW_BYTES]) -> [u64; 4] {
    let (words, _) = window.as_chunks();
    [0, 1, 2, 3].map(|at| u64::from_le_bytes(words[at]))
}

/// A mask for a window, with all bits set in its first `length` bytes.
#[inline(always)]
fn mask(length: usize) -> [u64; 4] {
    static EDGE: [[u8; WINDOW_BYTES]; 2] = [[0xff; WINDOW_BYTES], PADDING];
    let from_edge = &EDGE.as_flattened()[WINDOW_BYTES - length..];
    words(from_edge.first_chunk().expect("a window follows the edge"))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::column::place;

    proptest! {
        #[test]
        fn what_surrounds_a_string_changes_nothing(
            ours in vec(0..2u8, 0..40),
            edit in any::<Option<(usize, u8)>>(),
            surroundings in [vec(any::<u8>(), 0..40), vec(any::<u8>(), 0..40)],
        ) {
            let mut theirs = ours.clone();
            match edit {
                Some((at, byte)) if at % 41 < ours.len() => theirs[at % 41] = byte,
                Some(_) => theirs.push(0),
                None => {}
            }
            let lay = |string: &[u8], around: &[u8]| {
                ([around, string, around].concat(), place(around.len(), string.len()))
            };
            let (data, at) = lay(&ours, &surroundings[0]);
            let (their_data, their_at) = lay(&theirs, &surroundings[1]);
            prop_assert_eq!(equal(&data, at, &their_data, their_at), ours == theirs);
            prop_assert_eq!(hash(&data, at) == hash(&their_data, their_at), ours == theirs);
            let alike = ours.iter().zip(&theirs).take_while(|(a, b)| a == b).count();
            let (all, after) = ([&*data, &their_data].concat(), their_at + place(data.len(), 0));
            prop_assert_eq!(shared_prefix(&all, at, after), alike);
            let (mut places, mut copies) = ([after, 0, at], vec![7]);
            append_with_gaps(&all, &mut places, &mut copies);
            prop_assert_eq!(places.map(|it| string(&copies, it)), [&theirs[..], &[], &ours[..]]);
            let mut both = Vec::new();
            append(&data, at, &mut both);
            append(&their_data, their_at, &mut both);
            prop_assert_eq!(both, [ours, theirs].concat());
        }
    }
}
