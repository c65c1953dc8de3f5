//! Stores floats as two sequences of integers (see [`numbers`]), without losing a bit.
//!
//! ```text
//! decimals     decimal places (1 byte), scaled integers, corrections to the bits (mostly zero)
//! any others   0xff,                    signs with exponents, mantissas
//! ```

use super::numbers;
use crate::bits::{Cursor, mask};
use crate::column::Kind;
use crate::column::scale::Decimals;

/// The first byte for floats that are not decimals, and so are split into their IEEE 754 fields.
const FIELDS: u8 = 0xff;

pub fn write(kind: Kind, words: &[u64], out: &mut Vec<u8>) {
    let (first, second): (Vec<u64>, Vec<u64>) = match Decimals::of(kind, words) {
        Some(decimals) => {
            out.push(decimals.places);
            let mut own = words.to_vec();
            if decimals.to_digits(&mut own) {
                numbers::write(&own, out);
                return numbers::write_constant(0, out);
            }
            // A float that is not such a decimal reuses the previous integer, to keep the range of
            // the integers narrow. Its correction makes up the whole difference.
            let mut digits = 0;
            let split = |&word: &u64| {
                let own = decimals.digits(word);
                let error = word.wrapping_sub(decimals.float(own));
                if error.wrapping_add(2) <= 4 {
                    digits = own;
                    return (own, error);
                }
                (digits, word.wrapping_sub(decimals.float(digits)))
            };
            words.iter().map(split).unzip()
        }
        None => {
            out.push(FIELDS);
            let bits = mantissa_bits(kind);
            words.iter().map(|&word| ((word as i64 >> bits) as u64, word & mask(bits))).unzip()
        }
    };
    numbers::write(&first, out);
    numbers::write(&second, out);
}

pub fn read(kind: Kind, input: &mut Cursor<'_>, count: usize) -> Option<Vec<u64>> {
    let form = input.byte()?;
    let mut words = numbers::read(input, count)?;
    let second = numbers::read(input, count)?;
    let pairs = words.iter_mut().zip(&second);
    if form == FIELDS {
        pairs.for_each(|(word, mantissa)| *word = *word << mantissa_bits(kind) | mantissa);
    } else {
        let decimals = Decimals::new(kind, form)?;
        crate::simd::vectorized(
            #[inline(always)]
            move || {
                for (word, &error) in pairs {
                    *word = decimals.float(*word).wrapping_add(error);
                }
            },
        );
    }
    Some(words)
}

fn mantissa_bits(kind: Kind) -> u32 {
    (if kind == Kind::Float { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS }) - 1
}
