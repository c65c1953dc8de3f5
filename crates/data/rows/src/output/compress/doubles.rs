//! Finds matches between `PLAIN` doubles.
//!
//! The low four or five bytes of a decimal fraction, such as a price or a coordinate, depend only on its
//! last digits. So they recur, but far apart, and only at the start of a value.

use super::matcher::{Found, Match, Matcher, SLOTS};
use super::sequences::{BLOCK_BYTES_MAX, MATCH_BYTES_MIN, Sequences};
use crate::simd::vectorized;

/// So many words are looked up, then compared, and then written, so that their cache misses overlap.
const TILE: usize = 256;

impl Matcher {
    /// `words` take no more than the frame's window.
    pub fn push_doubles(&mut self, words: &[u64], page: &mut Sequences) {
        const BLOCK_WORDS: usize = BLOCK_BYTES_MAX / 8;
        self.forget(SLOTS);
        page.sequences.reserve_exact(words.len() + words.len().div_ceil(BLOCK_WORDS));
        for first in (0..words.len()).step_by(BLOCK_WORDS) {
            let words = &words[..words.len().min(first + BLOCK_WORDS)];
            let (latest, found) = self.begin_block(words.len() - first);
            let counts = vectorized(
                #[inline(always)]
                move || match_words(words, first, latest, found),
            );
            self.end_block(counts, page);
        }
    }
}

/// Makes a block of the words from `first` on. Each is matched with the `latest` one that had the same
/// two low bytes. Fractions of six decimal places have 15,625 different endings, which all differ in
/// those. They are evenly spaced, so a hash that multiplies can make most of them collide.
///
/// A match also takes in the high byte before it, which is an exponent.
#[inline(always)]
fn match_words(
    words: &[u64],
    first: usize,
    latest: &mut [u32; SLOTS],
    mut found: Found<'_>,
) -> (usize, usize) {
    let (mut earlier, mut matches) = ([0; TILE], [Match::NONE; TILE]);
    let (mut rests, mut rest_bytes, mut backs) = ([0u64; TILE], [0u32; TILE], [0u32; TILE]);
    // A block's first word is literal, so that every other has one before it.
    found.push_literal(words[first].to_le_bytes(), 8);
    let last = words.len() - 1;
    for start in (first + 1..words.len()).step_by(TILE) {
        let len = TILE.min(words.len() - start);
        let (tile, before) = (&words[start..][..len], &words[start - 1..][..len]);
        for at in 0..len {
            earlier[at] =
                std::mem::replace(&mut latest[tile[at] as usize % SLOTS], (start + at) as u32);
        }
        for at in 0..len {
            let theirs = earlier[at] as usize;
            let differences = tile[at] ^ words[theirs.min(last)];
            let alike = differences.trailing_zeros() / 8;
            let alike = if alike >= MATCH_BYTES_MIN as u32 { alike } else { 0 };
            let is_same_before = (before[at] ^ words[theirs.wrapping_sub(1).min(last)]) >> 56 == 0;
            backs[at] = u32::from((alike > 0) & (theirs > 0) & is_same_before);
            (rests[at], rest_bytes[at]) = (tile[at].wrapping_shr(8 * alike), 8 - alike);
        }
        // The byte before must be a literal of this tile.
        backs[0] = 0;
        for at in 1..len {
            backs[at] &= u32::from(rest_bytes[at - 1] > 0);
        }
        for at in 0..len {
            let offset = 8 * ((start + at) as u32 - earlier[at]);
            matches[at] = Match::new(offset, 8 - rest_bytes[at] + backs[at]);
        }
        let mut kept_bytes = rest_bytes;
        for at in 1..len {
            kept_bytes[at - 1] -= backs[at];
        }
        for at in 0..len {
            found.push_match_if(rest_bytes[at] < 8, matches[at]);
            found.push_literal(rests[at].to_le_bytes(), kept_bytes[at] as usize);
        }
    }
    found.counts()
}
