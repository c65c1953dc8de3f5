//! The memory in which the matches of a block are collected. The modules beside this one each find
//! them for one kind of page, far sooner than zstd's own search would.
//!
//! Matches come at random, so the loops have no branch for them: they always write one, and then
//! count it or not.

use super::sequences::{PADDING_BYTES, Sequence, Sequences};
use crate::column::reserve;

pub const SLOTS: usize = 1 << 16;
const LITERALS: usize = 128 << 10;
/// The most bytes that are written at once, of which only some may count.
pub const STRIDE: usize = 16;

#[derive(Default)]
pub struct Matcher {
    /// Where each value, or each hash, was last seen. These are empty until a page needs them.
    latest: Vec<u32>,
    literals: Vec<u8>,
    matches: Vec<Match>,
}

/// Says that once so many of its block's literals have been copied, some earlier bytes come again.
#[derive(Clone, Copy)]
pub struct Match(u64);

impl Match {
    /// Stands before the first match of a block.
    pub const NONE: Match = Match(0);

    #[inline(always)]
    pub fn new(offset: u32, length: u32) -> Match {
        Match(u64::from(offset) << 40 | u64::from(length) << 20)
    }

    #[inline(always)]
    fn after(self, literals: usize) -> Match {
        Match(self.0 + literals as u64)
    }

    fn literals_end(self) -> u32 {
        self.0 as u32 & 0xf_ffff
    }

    fn sequence(self, previous: Match) -> Sequence {
        let (offset, match_bytes) = ((self.0 >> 40) as u32, (self.0 >> 20) as u32 & 0xf_ffff);
        let literal_bytes = self.literals_end() - previous.literals_end();
        Sequence { offset, literal_bytes, match_bytes, unused: 0 }
    }
}

/// The literals and the matches of a block so far.
pub struct Found<'a> {
    literals: &'a mut [u8; LITERALS + STRIDE],
    matches: &'a mut [Match],
    literal_count: usize,
    match_count: usize,
}

impl Matcher {
    /// Begins a page that uses so many of the first slots.
    pub fn forget(&mut self, slots: usize) {
        self.latest.iter_mut().take(slots).for_each(|slot| *slot = 0);
    }

    /// For a block with at most so many matches.
    pub fn begin_block(&mut self, matches_max: usize) -> (&mut [u32; SLOTS], Found<'_>) {
        if self.latest.is_empty() {
            (self.latest, self.literals) = (vec![0; SLOTS], vec![0; LITERALS + STRIDE]);
        }
        if self.matches.len() < matches_max + 2 {
            self.matches = vec![Match::NONE; matches_max + 2];
        }
        let literals = self.literals.first_chunk_mut().expect("it is so long");
        let found =
            Found { literals, matches: &mut self.matches, literal_count: 0, match_count: 1 };
        (self.latest.first_chunk_mut().expect("it is so long"), found)
    }

    /// Adds the block that has these [`Found::counts`] to `page`.
    pub fn end_block(&mut self, (literals, matches): (usize, usize), page: &mut Sequences) {
        let matches = &self.matches[..matches];
        reserve(&mut page.literals, literals + PADDING_BYTES);
        page.literals.extend_from_slice(&self.literals[..literals]);
        reserve(&mut page.sequences, matches.len());
        page.sequences
            .extend(matches.array_windows().map(|&[previous, own]| own.sequence(previous)));
        page.end_block(literals as u32 - matches[matches.len() - 1].literals_end());
    }
}

impl Found<'_> {
    /// Adds the first `count` of `bytes`.
    #[inline(always)]
    pub fn push_literal<const N: usize>(&mut self, bytes: [u8; N], count: usize) {
        self.literals[self.literal_count % LITERALS..][..N].copy_from_slice(&bytes);
        self.literal_count += count;
    }

    #[inline(always)]
    pub fn push_literals(&mut self, bytes: &[u8]) {
        self.literals[self.literal_count..][..bytes.len()].copy_from_slice(bytes);
        self.literal_count += bytes.len();
    }

    #[inline(always)]
    pub fn push_match_if(&mut self, counts: bool, found: Match) {
        self.matches[self.match_count] = found.after(self.literal_count);
        self.match_count += usize::from(counts);
    }

    #[inline(always)]
    pub fn counts(&self) -> (usize, usize) {
        (self.literal_count, self.match_count)
    }
}
