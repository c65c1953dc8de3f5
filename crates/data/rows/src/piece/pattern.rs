//! Packs strings of one length and similar form, such as tracking codes, into fewer bits a byte.
//!
//! Such a string is often the join key, and stored as it is, it would be over a third of a run. It
//! is cut into parts of eight bytes, counted from its end. Each part has a lane, which holds the
//! distance of every byte from the lowest at its position, in as many bits as the part's most varied
//! byte needs.
//!
//! ```text
//! string   1Z | 7KQ0C247 | 11930258      18 bytes
//! bits      0 |    6     |    4          10 bytes
//! ```
//!
//! Dense blocks store these strings more tightly. This form costs only a few shifts for each part.

use crate::bits::{Cursor, load, mask, width};
use crate::column::{length_of, start_of};
use crate::simd::vectorized;

/// The longest strings that are packed, which admits a UUID.
pub const LENGTH_MAX: usize = 48;

/// The lowest and the highest byte at each position of the strings of one length. Both are zero beyond it.
#[derive(Debug, PartialEq, Eq)]
pub struct Pattern {
    length: usize,
    lowest: [u8; LENGTH_MAX],
    highest: [u8; LENGTH_MAX],
}

#[derive(Clone, Copy)]
pub struct Part {
    /// Where it begins in the string, and how long it is. Only the first can be shorter than eight bytes.
    pub offset: usize,
    length: u32,
    base: u64,
    /// For each byte.
    bits: u32,
}

impl Pattern {
    /// The pattern of the strings at `places`, which all have one length, if there are any.
    pub fn of(data: &[u8], places: &[u64]) -> Option<Pattern> {
        let length = length_of(*places.first()?);
        let (mut lowest, mut highest) = vectorized(
            #[inline(always)]
            || {
                let (mut lowest, mut highest) = ([u8::MAX; LENGTH_MAX], [0; LENGTH_MAX]);
                let mut padded = [0; LENGTH_MAX];
                for &place in places {
                    let from = &data[start_of(place)..];
                    let window = from.first_chunk::<LENGTH_MAX>().unwrap_or_else(|| {
                        padded[..length].copy_from_slice(&from[..length]);
                        &padded
                    });
                    for at in 0..LENGTH_MAX {
                        (lowest[at], highest[at]) =
                            (lowest[at].min(window[at]), highest[at].max(window[at]));
                    }
                }
                (lowest, highest)
            },
        );
        lowest[length..].fill(0);
        highest[length..].fill(0);
        Some(Pattern { length, lowest, highest })
    }

    /// The pattern of the strings of both.
    pub fn with(&self, other: &Pattern) -> Pattern {
        let lowest = std::array::from_fn(|at| self.lowest[at].min(other.lowest[at]));
        let highest = std::array::from_fn(|at| self.highest[at].max(other.highest[at]));
        Pattern { length: self.length, lowest, highest }
    }

    pub fn length(&self) -> usize {
        self.length
    }

    /// What one string takes in all lanes.
    pub fn bits(&self) -> u32 {
        self.parts().map(Part::width).sum()
    }

    /// Whether it saves enough to repay the work.
    pub fn pays(&self) -> bool {
        self.bits() as usize <= 6 * self.length
    }

    pub fn parts(&self) -> impl Iterator<Item = Part> {
        (1..self.length + 1).rev().step_by(8).rev().map(|end| {
            let offset = end.saturating_sub(8);
            let length = (end - offset) as u32;
            let [base, top] =
                [&self.lowest, &self.highest].map(|it| load(it, offset) & mask(8 * length));
            let distances = top.wrapping_sub(base).to_le_bytes();
            let bits = width(distances.iter().fold(0, |all, distance| all | distance).into());
            Part { offset, length, base, bits }
        })
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(self.length as u8);
        out.extend_from_slice(&self.lowest[..self.length]);
        out.extend_from_slice(&self.highest[..self.length]);
    }

    pub fn read(input: &mut Cursor<'_>) -> Option<Pattern> {
        let length = input.count(LENGTH_MAX)?;
        let mut pattern = Pattern { length, lowest: [0; LENGTH_MAX], highest: [0; LENGTH_MAX] };
        pattern.lowest[..length].copy_from_slice(input.take(length)?);
        pattern.highest[..length].copy_from_slice(input.take(length)?);
        Some(pattern)
    }
}

impl Part {
    /// The width of its lane.
    pub fn width(self) -> u32 {
        self.length * self.bits
    }

    /// The field for a string that has these eight bytes at the part's offset.
    #[inline(always)]
    pub fn field(self, bytes: u64) -> u64 {
        gather((bytes & mask(8 * self.length)).wrapping_sub(self.base), self.bits)
    }

    /// The bytes that `field` stands for.
    #[inline(always)]
    pub fn bytes(self, field: u64) -> u64 {
        scatter(field, self.bits).wrapping_add(self.base)
    }
}

/// Moves the low `bits` of each byte together, by joining pairs of bytes, then pairs of those, and so on.
#[inline(always)]
fn gather(word: u64, bits: u32) -> u64 {
    let word = word & 0x00ff_00ff_00ff_00ff | (word & 0xff00_ff00_ff00_ff00) >> (8 - bits);
    let word = word & 0x0000_ffff_0000_ffff | (word & 0xffff_0000_ffff_0000) >> (16 - 2 * bits);
    word & 0xffff_ffff | (word >> 32) << (4 * bits)
}

/// The inverse of [`gather`]. It ignores whatever lies above the gathered bits.
#[inline(always)]
fn scatter(word: u64, bits: u32) -> u64 {
    let split = |word: u64, bits: u32, repeated: u64, distance: u32| {
        let low = ((1 << bits) - 1) * repeated;
        word & low | (word >> bits & low) << distance
    };
    let word = split(word, 4 * bits, 1, 32);
    let word = split(word, 2 * bits, 0x0000_0001_0000_0001, 16);
    split(word, bits, 0x0001_0001_0001_0001, 8)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::column::{Kind, Values};

    fn pattern(strings: &[&str]) -> Pattern {
        let mut values = Values::new(Kind::Bytes);
        strings.iter().for_each(|string| values.push_bytes(string.as_bytes()));
        Pattern::of(&values.data, &values.words).unwrap()
    }

    #[test]
    fn tracking_codes_are_packed_and_free_text_is_not() {
        assert_eq!(pattern(&["1Z7KQ0C24711930258", "1ZZ009A19090000009"]).bits(), 80);
        assert!(!pattern(&["signed for by Jo", "left at the door"]).pays());
    }
}
