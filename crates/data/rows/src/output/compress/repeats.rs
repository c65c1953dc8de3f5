//! Turns runs of numbers into matches, in a time that goes by the runs and not by the values.

use std::hint::select_unpredictable;

use super::matcher::{Match, Matcher};
use super::sequences::{BLOCK_BYTES_MAX, MATCH_BYTES_MIN, Sequences};
use crate::bits::{mask, width};
use crate::simd::vectorized;

/// Numbers of two, four or eight bytes, each of which comes as often as its length says.
pub struct Repeats {
    pub size: usize,
    pub numbers: Vec<u64>,
    pub lengths: Vec<u32>,
}

impl Repeats {
    pub fn bytes(&self) -> usize {
        self.size * self.lengths.iter().sum::<u32>() as usize
    }

    pub fn spell_out(&self, out: &mut Vec<u8>) {
        let (mut at, end) = (out.len(), out.len() + self.bytes());
        out.resize(end + 8, 0);
        for (number, &length) in self.numbers.iter().zip(&self.lengths) {
            for _ in 0..length {
                out[at..at + 8].copy_from_slice(&number.to_le_bytes());
                at += self.size;
            }
        }
        out.truncate(end);
    }
}

impl Matcher {
    /// Of each run, only the low bytes in which it differs from the last are literal.
    pub fn push_repeats(&mut self, repeats: &Repeats, page: &mut Sequences) {
        page.offsets_repeat = true;
        let &Repeats { size, ref numbers, ref lengths } = repeats;
        let mut runs = numbers.iter().copied().zip(lengths.iter().map(|&it| size * it as usize));
        let mut left_bytes = repeats.bytes();
        let block_bytes = left_bytes.div_ceil(left_bytes.div_ceil(BLOCK_BYTES_MAX).max(1));
        let (mut previous, mut rest_bytes) = (!numbers.first().unwrap_or(&0), 0);
        while left_bytes > 0 {
            let mut room = block_bytes.next_multiple_of(size).min(left_bytes);
            left_bytes -= room;
            let (_, mut found) =
                self.begin_block((runs.len() + 1).min(room / size.max(MATCH_BYTES_MIN)));
            let (runs, carried) = (&mut runs, (previous, rest_bytes));
            let counts;
            (counts, previous, rest_bytes) = vectorized(
                #[inline(always)]
                move || {
                    let (mut previous, mut bytes) = carried;
                    while room > 0 {
                        let mut number = previous;
                        if bytes == 0 {
                            (number, bytes) = runs.next().expect("the runs add up");
                        }
                        let taken = bytes.min(room);
                        let changed = width((number ^ previous) & mask(8 * size as u32));
                        let changed = changed.div_ceil(8) as usize;
                        let is_match = taken >= changed + MATCH_BYTES_MIN;
                        // What is too short for a match is one number, or two of two bytes.
                        let twice = if size == 2 { number << 16 | number & 0xffff } else { number };
                        let literals = select_unpredictable(is_match, changed, taken);
                        found.push_literal(twice.to_le_bytes(), literals);
                        found.push_match_if(
                            is_match,
                            Match::new(size as u32, (taken - literals) as u32),
                        );
                        (previous, bytes, room) = (number, bytes - taken, room - taken);
                    }
                    (found.counts(), previous, bytes)
                },
            );
            self.end_block(counts, page);
        }
    }
}
