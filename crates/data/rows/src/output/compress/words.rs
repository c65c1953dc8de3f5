//! Finds matches in text that is made of words, such as comments, names, addresses and URLs.
//!
//! zstd's search tries one byte after another, and each try depends on the last. Here only the start of
//! each word is looked up, whatever matched before it, and its match is then extended both ways.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::matcher::{Found, Match, Matcher, SLOTS, STRIDE};
use super::sequences::{BLOCK_BYTES_MAX, Sequences};
use crate::bits::load;
use crate::simd::{alike_bytes, flags_where, vectorized};

const WINDOW_BYTES: usize = 256 << 10;
/// A word is looked up by so many bytes, which may reach into the next.
const HASHED_BYTES: u32 = 7;
const MATCH_BYTES_MIN: u32 = 6;
/// How far a match is extended backwards and forwards.
const BACK: usize = 8;
const AHEAD: usize = 32;
/// Each loop takes the words that begin in so many bytes.
const TILE_BYTES: usize = 1024;

/// Where matches are sought.
#[derive(Clone, Copy, PartialEq)]
pub enum Seek {
    /// At the start of each string, in the string before it. That is enough for sorted keys.
    Prefixes,
    Words,
}

/// Strings end to end.
#[derive(Clone, Copy)]
pub struct Text<'a> {
    pub bytes: &'a [u8],
    /// A bit for each byte, which is set if a string begins there. That may be within a word.
    pub starts: &'a [u8],
}

impl Matcher {
    pub fn push_words(&mut self, text: Text<'_>, seek: Seek, page: &mut Sequences) {
        page.offsets_repeat = seek == Seek::Prefixes;
        let bytes = text.bytes.len();
        let slots_log = (bytes / 4).clamp(256, SLOTS).ilog2();
        self.forget(if seek == Seek::Words { 1 << slots_log } else { 1 });
        let block_bytes = bytes.div_ceil(bytes.div_ceil(BLOCK_BYTES_MAX).max(1)).max(1);
        for start in (0..bytes).step_by(block_bytes.next_multiple_of(64)) {
            let block = start..bytes.min(start + block_bytes.next_multiple_of(64));
            let (latest, found) = self.begin_block(block.len() / MATCH_BYTES_MIN as usize);
            let counts = vectorized(
                #[inline(always)]
                move || match_words((text, seek), block, (latest, slots_log), found),
            );
            self.end_block(counts, page);
        }
    }
}

/// `block` begins at a multiple of 64, and ends at one unless it is the last.
#[inline(always)]
fn match_words(
    (text, seek): (Text<'_>, Seek),
    block: Range<usize>,
    (latest, slots_log): (&mut [u32; SLOTS], u32),
    mut found: Found<'_>,
) -> (usize, usize) {
    let bytes = text.bytes;
    let (mut starts, mut taken) = ([0u32; TILE_BYTES + 16], [0u16; TILE_BYTES]);
    let [mut offsets, mut firsts, mut ends] = [[0u32; TILE_BYTES]; 3];
    let mut matched_end = block.start;
    // Words too near either end of the text are left out, so that every comparison stays inside it.
    let searched = block.start.max(64)..block.end.min(bytes.len().saturating_sub(64 + AHEAD));
    for tile in searched.clone().step_by(TILE_BYTES) {
        let count =
            find_words((text, seek), tile..searched.end.min(tile + TILE_BYTES), &mut starts);
        let count = count.min(TILE_BYTES);
        // With one slot, each string finds the one before it.
        let slot_mask = if seek == Seek::Words { SLOTS - 1 } else { 0 };
        for at in 0..count {
            let hashed = load(bytes, starts[at] as usize) << (64 - 8 * HASHED_BYTES);
            let slot = hashed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - slots_log);
            offsets[at] = std::mem::replace(&mut latest[slot as usize & slot_mask], starts[at]);
        }
        for at in 0..count {
            let around = |start: u32| {
                let all: &[u8; BACK + AHEAD] =
                    bytes[start as usize - BACK..].first_chunk().expect("it is inside");
                let (before, after) = (all.first_chunk(), all.last_chunk());
                (u64::from_le_bytes(*before.expect("it fits")), after.expect("it fits"))
            };
            let earlier = offsets[at].max(BACK as u32);
            let (ours, theirs) = (around(starts[at]), around(earlier));
            offsets[at] = starts[at] - earlier;
            firsts[at] = starts[at] - (ours.0 ^ theirs.0).leading_zeros() / 8;
            ends[at] = starts[at] + alike_bytes(ours.1, theirs.1);
        }
        for at in 0..count {
            let end = ends[at].min(block.end as u32);
            let is_good =
                (offsets[at] < WINDOW_BYTES as u32) & (end >= firsts[at] + MATCH_BYTES_MIN);
            ends[at] = if is_good { end } else { 0 };
        }
        // A match is taken if enough of it lies beyond the last that was.
        let (mut taken_count, mut end_min) = (0, matched_end as u32 + MATCH_BYTES_MIN);
        for (at, &end) in (0..).zip(&ends[..count]) {
            taken[taken_count % TILE_BYTES] = at;
            taken_count += usize::from(end >= end_min);
            end_min = select_unpredictable(end >= end_min, end + MATCH_BYTES_MIN, end_min);
        }
        for at in taken[..taken_count].iter().map(|&at| usize::from(at) % TILE_BYTES) {
            let first = firsts[at] as usize;
            let first = select_unpredictable(first > matched_end, first, matched_end);
            match bytes[matched_end..].first_chunk::<STRIDE>() {
                Some(&stride) if first - matched_end <= STRIDE => {
                    found.push_literal(stride, first - matched_end)
                }
                _ => found.push_literals(&bytes[matched_end..first]),
            }
            matched_end = ends[at] as usize;
            found.push_match_if(true, Match::new(offsets[at], (matched_end - first) as u32));
        }
    }
    found.push_literals(&bytes[matched_end..block.end]);
    found.counts()
}

/// Lists where the words of a tile begin, and returns how many they are.
#[inline(always)]
fn find_words(
    (text, seek): (Text<'_>, Seek),
    tile: Range<usize>,
    starts: &mut [u32; TILE_BYTES + 16],
) -> usize {
    let is_letter = |byte: u8| (byte >= b'A') | (byte.wrapping_sub(b'0') < 10);
    let mut count = 0;
    for at in tile.step_by(64) {
        let letters = flags_where(text.bytes[at..].first_chunk().expect("it is inside"), is_letter);
        let continued = letters << 1 | u64::from(is_letter(text.bytes[at - 1]));
        let words = if seek == Seek::Words { letters & !continued } else { 0 };
        let (mut flags, mut next) = (words | load(text.starts, at / 8), count);
        count += flags.count_ones() as usize;
        // Most stretches have no more words than are listed at once, so their number causes no branch.
        while next < count {
            for start in &mut starts[next..][..16] {
                *start = at as u32 + flags.trailing_zeros();
                flags &= flags.wrapping_sub(1);
            }
            next += 16;
        }
    }
    count
}
