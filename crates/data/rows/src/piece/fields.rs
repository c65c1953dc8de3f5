//! Turns the values of a column into bit fields, and writes those into records or into lanes.

use super::frame::{Form, Lane};
use crate::bits::mask;
use crate::column::scale::Divisor;
use crate::column::start_of;
use crate::simd::{self, WordLookup, vectorized};

pub trait FieldWriter {
    /// Writes the `field` of each item, in `width` bits.
    fn field<T: Copy>(&mut self, items: &[T], width: u32, field: impl Fn(T) -> u64 + Copy);

    /// Writes special floats, or the strings in `data` that follow the form's pattern. A word of `data` must
    /// follow the last of those.
    fn specials(&mut self, form: &Form, data: &[u8], words: &[u64]) {
        let Some(pattern) = &form.pattern else { return self.field(words, 64, |word| word) };
        let data = WordLookup::of(data).expect("it is padded");
        let mut loaded = Vec::new();
        for part in pattern.parts().filter(|part| part.width() > 0) {
            loaded.clear();
            simd::append(&mut loaded, words, move |it| data.at(start_of(it) + part.offset));
            self.field(
                &loaded,
                part.width(),
                #[inline(always)]
                move |bytes| part.field(bytes),
            );
        }
    }

    /// Writes the `number` of each item, as its distance from the lane's base.
    fn numbers<T: Copy>(&mut self, lane: Lane, items: &[T], number: impl Fn(T) -> u64 + Copy) {
        let divisor = Divisor::new(lane.divisor);
        self.field(
            items,
            lane.width,
            #[inline(always)]
            move |it| divisor.divide(number(it).wrapping_sub(lane.base as u64)),
        );
    }
}

/// The records of a few hundred rows. The first words of all come first, then the second words, and so
/// on, so that a field is added to many records with one vector instruction.
#[derive(Default)]
pub struct Records {
    words: Vec<u64>,
    rows: usize,
    /// What each record has so far.
    bits: usize,
}

impl Records {
    pub fn begin(&mut self, rows: usize, record_bits: usize) {
        self.words.clear();
        self.words.resize(rows * record_bits.div_ceil(64), 0);
        (self.rows, self.bits) = (rows, 0);
    }

    /// Copies each record to its offset in `bytes`, which are zero there, and go on for a word after it.
    pub fn copy_to(&self, offsets: &[usize], bytes: &mut [u8]) {
        for (number, words) in self.words.chunks(self.rows).enumerate() {
            let (bytes, is_whole) = (&mut bytes[8 * number..], 64 * (number + 1) <= self.bits);
            for (&word, &offset) in words.iter().zip(offsets) {
                let to: &mut [u8; 8] = bytes[offset..].first_chunk_mut().expect("there is room");
                *to = (word | if is_whole { 0 } else { u64::from_le_bytes(*to) }).to_le_bytes();
            }
        }
    }
}

impl FieldWriter for Records {
    fn field<T: Copy>(&mut self, items: &[T], width: u32, field: impl Fn(T) -> u64 + Copy) {
        if width == 0 {
            return;
        }
        let (shift, mask) = (self.bits as u32 % 64, mask(width));
        let (words, next_words) = self.words[self.bits / 64 * self.rows..].split_at_mut(self.rows);
        self.bits += width as usize;
        vectorized(
            #[inline(always)]
            move || {
                let (shift, mask, field) = (shift, mask, field);
                if shift + width <= 64 {
                    for (word, &item) in words.iter_mut().zip(items) {
                        *word |= (field(item) & mask) << shift;
                    }
                } else {
                    for ((word, next), &item) in words.iter_mut().zip(next_words).zip(items) {
                        let field = field(item) & mask;
                        (*word, *next) = (*word | field << shift, field >> (64 - shift));
                    }
                }
            },
        );
    }
}

/// Adds each field to the end of the lanes of its row's piece. Every bit after those is still zero.
pub struct Lanes<'a> {
    pub bytes: &'a mut [u8],
    /// For each piece, the bit at which its lanes end so far.
    pub ends: &'a mut [usize],
    /// The piece of each item.
    pub pieces: &'a [u32],
}

impl FieldWriter for Lanes<'_> {
    fn field<T: Copy>(&mut self, items: &[T], width: u32, field: impl Fn(T) -> u64 + Copy) {
        if width == 0 {
            return;
        }
        // With whole words, a processor can forward each store to the next load of the same piece.
        let ((words, _), ends, pieces) = (self.bytes.as_chunks_mut(), &mut *self.ends, self.pieces);
        vectorized(
            #[inline(always)]
            move || {
                let (words, ends, width, field) = (words, ends, width as usize, field);
                let add = |word: &mut [u8; 8], bits| {
                    *word = u64::to_le_bytes(u64::from_le_bytes(*word) | bits)
                };
                for (&item, &piece) in items.iter().zip(pieces) {
                    let (field, at) = (field(item), ends[piece as usize]);
                    ends[piece as usize] = at + width;
                    add(&mut words[(at + width) / 64], field >> 1 >> (63 - at % 64));
                    add(&mut words[at / 64], field << (at % 64));
                }
            },
        );
    }
}
