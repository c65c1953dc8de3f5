//! Stores strings of equal length and similar form, such as tracking codes, as integers.
//!
//! Each position is either the same in all the strings or drawn from one of a few alphabets.
//! Neighbouring positions with the same alphabet form a *field*, which is read as one number in
//! that base and stored by [`numbers`].
//!
//! ```text
//! strings   1Z 0047 GB      field   [alphabet: 4 bits | length - 1: 4 bits]
//!           1Z 9310 GB              if it is fixed, its bytes, once
//!           -- ---- --              otherwise numbers, one for each string
//!        fixed base 10 fixed
//! ```

use super::numbers;
use crate::bits::Cursor;
use crate::simd::vectorized;

/// The longest strings for which a pattern is sought.
pub const LENGTH_MAX: usize = 48;

/// The strings are looked at through windows of a whole vector.
const WINDOW_BYTES: usize = LENGTH_MAX.next_power_of_two();

/// Ordered from the smallest, so that the first one that fits a position is the best.
const ALPHABETS: [&[u8]; 8] = [
    b"0123456789",
    b"0123456789ABCDEF",
    b"0123456789abcdef",
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZ",
    b"abcdefghijklmnopqrstuvwxyz",
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ",
    b"0123456789abcdefghijklmnopqrstuvwxyz",
    b"-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz",
];
/// The index of the alphabet of all 256 bytes.
const ANY: usize = ALPHABETS.len();
/// Stands in for an alphabet at a position where all the strings have the same byte.
const FIXED: usize = ANY + 1;

/// The longest field, since its length has four bits in its header.
const FIELD_BYTES_MAX: usize = 16;

/// If a pattern needs more bits than this for each byte, zstd is likely to do as well.
const BITS_MAX: f32 = 5.4;

struct Tables {
    /// For each alphabet, the digit of each byte, and the byte of each digit.
    digits: [[u8; 256]; ANY + 1],
    letters: [[u8; 256]; ANY + 1],
}

static TABLES: Tables = {
    let mut tables = Tables { digits: [[0; 256]; ANY + 1], letters: [[0; 256]; ANY + 1] };
    let mut alphabet = 0;
    while alphabet <= ANY {
        let mut digit = 0;
        while digit < base(alphabet) as usize {
            let letter = if alphabet == ANY { digit as u8 } else { ALPHABETS[alphabet][digit] };
            tables.digits[alphabet][letter as usize] = digit as u8;
            tables.letters[alphabet][digit] = letter;
            digit += 1;
        }
        alphabet += 1;
    }
    tables
};

/// A bit for each of [`ALPHABETS`] that has the letter. Comparisons take a vector of letters, as no table would.
#[inline(always)]
fn alphabets_with(letter: u8) -> u8 {
    let among = |first: u8, count: u8, alphabets: u8| {
        if letter.wrapping_sub(first) < count { alphabets } else { 0 }
    };
    among(b'0', 10, 0b1110_0111)
        | among(b'A', 6, 0b0000_0010)
        | among(b'a', 6, 0b0000_0100)
        | among(b'A', 26, 0b1010_1000)
        | among(b'a', 26, 0b1101_0000)
        | among(b'-', 1, 0b1000_0000)
        | among(b'_', 1, 0b1000_0000)
}

const fn base(alphabet: usize) -> u32 {
    if alphabet < ANY { ALPHABETS[alphabet].len() as u32 } else { 256 }
}

/// The alphabet of each position.
pub struct Pattern(Vec<usize>);

impl Pattern {
    /// The strings begin at `starts` in `data`, and have one `length`, of at most [`LENGTH_MAX`]. `None` if
    /// they look like free text.
    pub fn of(data: &[u8], starts: &[usize], length: usize) -> Option<Pattern> {
        let window = |start: usize| match data[start..].first_chunk::<WINDOW_BYTES>() {
            Some(&window) => window,
            None => std::array::from_fn(|at| data.get(start + at).copied().unwrap_or(0)),
        };
        let (members, differences) = vectorized(
            #[inline(always)]
            || {
                let (mut members, mut differences) = ([0xffu8; WINDOW_BYTES], [0u8; WINDOW_BYTES]);
                let first = window(starts[0]);
                for &start in starts {
                    let string = window(start);
                    for at in 0..WINDOW_BYTES {
                        members[at] &= alphabets_with(string[at]);
                        differences[at] |= string[at] ^ first[at];
                    }
                }
                (members, differences)
            },
        );
        let alphabet = |(members, difference): (u8, u8)| match difference {
            0 => FIXED,
            _ => members.trailing_zeros() as usize,
        };
        let alphabets: Vec<usize> =
            members.into_iter().zip(differences).take(length).map(alphabet).collect();
        let varying = alphabets.iter().filter(|&&alphabet| alphabet != FIXED);
        #[expect(clippy::disallowed_methods, reason = "it only chooses between lossless encodings")]
        let bits: f32 = varying.map(|&alphabet| (base(alphabet) as f32).log2()).sum();
        (bits <= BITS_MAX * length as f32).then_some(Pattern(alphabets))
    }

    pub fn write(&self, data: &[u8], starts: &[usize], out: &mut Vec<u8>) {
        let mut start = 0;
        for alike in self.0.chunk_by(|one, next| one == next) {
            let alphabet = alike[0];
            let digits_max = (1u64 << 32).ilog(base(alphabet).into()) as usize;
            for field in alike.chunks(if alphabet == FIXED { FIELD_BYTES_MAX } else { digits_max })
            {
                let positions = start..start + field.len();
                start = positions.end;
                out.push((alphabet * FIELD_BYTES_MAX + field.len() - 1) as u8);
                if alphabet == FIXED {
                    out.extend_from_slice(&data[starts[0]..][positions]);
                    continue;
                }
                let (base, digits) = (u64::from(base(alphabet)), &TABLES.digits[alphabet]);
                let to_number = |&start: &usize| {
                    let letters = data[start + positions.start..start + positions.end].iter();
                    letters
                        .fold(0, |number, &it| number * base + u64::from(digits[usize::from(it)]))
                };
                numbers::write(&starts.iter().map(to_number).collect::<Vec<_>>(), out);
            }
        }
    }
}

/// Decodes one string of `length` bytes into `data` at each of the offsets in `starts`.
pub fn read(
    input: &mut Cursor<'_>,
    length: usize,
    starts: &[usize],
    data: &mut [u8],
) -> Option<()> {
    let mut done = 0;
    while done < length {
        let tag = usize::from(input.byte()?);
        let (alphabet, field) = (tag / FIELD_BYTES_MAX, tag % FIELD_BYTES_MAX + 1);
        if alphabet > FIXED || done + field > length {
            return None;
        }
        if alphabet == FIXED {
            let fixed = input.take(field)?;
            starts.iter().for_each(|start| data[start + done..][..field].copy_from_slice(fixed));
        } else {
            let (base, letters) = (u64::from(base(alphabet)), &TABLES.letters[alphabet]);
            // For numbers of 32 bits, multiplying by this divides exactly.
            let reciprocal = u128::from(u64::MAX / base + 1);
            for (start, mut number) in starts.iter().zip(numbers::read(input, starts.len())?) {
                for letter in data[start + done..][..field].iter_mut().rev() {
                    let quotient = ((u128::from(number) * reciprocal) >> 64) as u64;
                    *letter = letters
                        [usize::from(number.wrapping_sub(quotient.wrapping_mul(base)) as u8)];
                    number = quotient;
                }
            }
        }
        done += field;
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_letter_is_found_in_just_the_alphabets_that_have_it() {
        for letter in 0..=u8::MAX {
            let has_it = |number: usize| alphabets_with(letter) >> number & 1 == 1;
            assert_eq!(std::array::from_fn(has_it), ALPHABETS.map(|it| it.contains(&letter)));
        }
    }
}
