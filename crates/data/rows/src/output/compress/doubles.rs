//! Finds matches between `PLAIN` doubles.
//!
//! The low four or five bytes of a decimal fraction, such as a price or a coordinate, depend only on its
//! last digits. So they recur, but far apart, and only at the start of a value.

use std::hint::select_unpredictable;

use super::sequences::{BLOCK_BYTES_MAX, MATCH_BYTES_MIN, PADDING_BYTES, Sequence, Sequences};
use crate::simd::vectorized;

/// Fractions of six decimal places have 15,625 different endings, which all differ in their last 16 bits.
/// They are evenly spaced, so a hash that multiplies can make most of them collide.
const SLOTS: usize = 1 << 16;
/// So many words are looked up, then compared, and then written, so that their cache misses overlap.
const TILE_WORDS: usize = 256;

impl Sequences {
    pub fn push_doubles(&mut self, words: &[[u8; 8]]) {
        const BLOCK_WORDS: usize = BLOCK_BYTES_MAX / 8;
        self.sequences.reserve_exact(words.len() + words.len().div_ceil(BLOCK_WORDS));
        let mut latest: Box<[u32; SLOTS]> = vec![0; SLOTS].try_into().expect("it is so long");
        for first in (0..words.len()).step_by(BLOCK_WORDS) {
            let words = &words[..words.len().min(first + BLOCK_WORDS)];
            vectorized(
                #[inline(always)]
                || self.match_words(words, first, &mut latest),
            );
        }
    }

    /// Makes a block of the words from `first` on. Each is matched with the `latest` one that had the
    /// same four low bytes. A match also takes in the high bytes before it, which are an exponent.
    ///
    /// Matches come at random, so the loop has no branch: it always writes a sequence, and then
    /// counts it or not.
    #[inline(always)]
    fn match_words(&mut self, words: &[[u8; 8]], first: usize, latest: &mut [u32; SLOTS]) {
        let (sequence_start, literal_start) = (self.sequences.len(), self.literals.len());
        let block_words = words.len() - first;
        self.sequences.resize(sequence_start + block_words, Sequence::default());
        self.literals.resize(literal_start + 8 * block_words + PADDING_BYTES, 0);
        let (sequences, literals) =
            (&mut self.sequences[sequence_start..], &mut self.literals[literal_start..]);
        // A block's first word is literal, so that every other has one before it.
        literals[..8].copy_from_slice(&words[first]);
        let (mut count, mut end, mut unmatched) = (0, 8, 8u32);
        for start in (first + 1..words.len()).step_by(TILE_WORDS) {
            let tile = &words[start..words.len().min(start + TILE_WORDS)];
            let (mut earlier, mut alike, mut reaches_back) =
                ([0; TILE_WORDS], [0; TILE_WORDS], [false; TILE_WORDS]);
            for ((at, word), earlier) in (start as u32..).zip(tile).zip(&mut earlier) {
                *earlier =
                    std::mem::replace(&mut latest[u64::from_le_bytes(*word) as usize % SLOTS], at);
            }
            for (at, word) in (0..TILE_WORDS).zip(tile) {
                let earlier = earlier[at] as usize;
                alike[at] = (u64::from_le_bytes(*word) ^ u64::from_le_bytes(words[earlier]))
                    .trailing_zeros()
                    / 8;
                reaches_back[at] = (earlier > 0)
                    & (words[earlier.saturating_sub(1)][7] == words[start + at - 1][7]);
            }
            for (at, word) in (0..TILE_WORDS).zip(tile) {
                let is_match = alike[at] >= MATCH_BYTES_MIN as u32;
                let back = u32::from(is_match & reaches_back[at] & (unmatched > 0));
                let matched = select_unpredictable(is_match, alike[at], 0);
                sequences[count] = Sequence {
                    offset: 8 * ((start + at) as u32 - earlier[at]),
                    literal_bytes: unmatched - back,
                    match_bytes: matched + back,
                    unused: 0,
                };
                count += usize::from(is_match);
                end -= back as usize;
                let rest = u64::from_le_bytes(*word).wrapping_shr(8 * matched);
                literals[end..end + 8].copy_from_slice(&rest.to_le_bytes());
                end += 8 - matched as usize;
                unmatched = select_unpredictable(is_match, 0, unmatched) + 8 - matched;
            }
        }
        self.sequences.truncate(sequence_start + count);
        self.literals.truncate(literal_start + end);
        self.end_block(unmatched);
    }
}
