//! Turns floats into two sequences of integers, keeping every bit.

use super::numbers;
use crate::bits::{Cursor, mask};
use crate::column::Kind;
use crate::column::scale::Decimals;

/// In place of a number of decimal places: signs with exponents, and then mantissas.
const FIELDS: u8 = 0xff;

pub fn write(kind: Kind, words: &[u64], out: &mut Vec<u8>) {
    let (first, second): (Vec<u64>, Vec<u64>) = match Decimals::of(kind, words) {
        Some(decimals) => {
            out.push(decimals.places);
            let own: Vec<u64> = words.iter().map(|&word| decimals.digits(word)).collect();
            let exact = |all, (&digits, &word)| all & (decimals.float(digits) == word);
            if own.iter().zip(words).fold(true, exact) {
                numbers::write(&own, out);
                return numbers::write_constant(0, out);
            }
            // A float that is no such decimal borrows its neighbour's digits, to keep their range narrow.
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
    let pairs = words.iter_mut().zip(numbers::read(input, count)?);
    if form == FIELDS {
        pairs.for_each(|(word, mantissa)| *word = *word << mantissa_bits(kind) | mantissa);
    } else {
        let decimals = Decimals::new(kind, form)?;
        pairs.for_each(|(word, error)| *word = decimals.float(*word).wrapping_add(error));
    }
    Some(words)
}

fn mantissa_bits(kind: Kind) -> u32 {
    (if kind == Kind::Float { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS }) - 1
}
