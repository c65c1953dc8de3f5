//! Turns runs of `PLAIN` numbers into matches, in a time that goes by the runs and not by the values.

use super::sequences::{BLOCK_BYTES_MAX, MATCH_BYTES_MIN, Sequence, Sequences};
use crate::bits::{load, mask, width};

/// A longer run is cut, so that it fits in a block.
const RUN_BYTES_MAX: usize = 32 << 10;

impl Sequences {
    /// `numbers` have `size` bytes each, and come in runs of these `lengths`. Of each run, only the low
    /// bytes in which it differs from the last are literal.
    pub fn push_repeats(&mut self, numbers: &[u8], size: usize, lengths: &[u32]) {
        self.offsets_repeat = true;
        self.sequences.reserve_exact(lengths.len() + 2 * numbers.len().div_ceil(RUN_BYTES_MAX));
        let (mut at, mut block_start, mut unmatched) = (0, 0, 0);
        let mut previous = !load(numbers, 0);
        for &length in lengths {
            let (number, end) = (load(numbers, at), at + length as usize * size);
            while at < end {
                let bytes = RUN_BYTES_MAX.min(end - at);
                if at + bytes > block_start + BLOCK_BYTES_MAX {
                    self.end_block(std::mem::take(&mut unmatched));
                    block_start = at;
                }
                let changed =
                    (number ^ std::mem::replace(&mut previous, number)) & mask(8 * size as u32);
                let mut literal_bytes = width(changed).div_ceil(8) as usize;
                if bytes - literal_bytes < MATCH_BYTES_MIN {
                    literal_bytes = bytes;
                    unmatched += bytes as u32;
                } else {
                    self.sequences.push(Sequence {
                        offset: size as u32,
                        literal_bytes: std::mem::take(&mut unmatched) + literal_bytes as u32,
                        match_bytes: (bytes - literal_bytes) as u32,
                        unused: 0,
                    });
                }
                self.literals.extend_from_slice(&number.to_le_bytes());
                self.literals.truncate(self.literals.len() - 8 + literal_bytes);
                at += bytes;
            }
        }
        self.end_block(unmatched);
    }
}
