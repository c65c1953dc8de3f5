//! Finds the small integers behind wide values, such as whole seconds stored as microseconds, or
//! cents stored as floats. Runs and blocks store those integers in fewer bits.

use super::Kind;

/// A common divisor of some numbers. It divides its multiples with one shift and one multiplication
/// by a modular inverse, which is much faster than a division.
#[derive(Clone, Copy, Debug)]
pub struct Divisor {
    pub value: u64,
    inverse_of_odd_part: u64,
}

impl Divisor {
    pub const ONE: Divisor = Divisor { value: 1, inverse_of_odd_part: 1 };

    /// The greatest common divisor, or 1 if there is nothing but zeros.
    pub fn of(numbers: impl Iterator<Item = u64>) -> Divisor {
        let (mut divisor, mut quotient_max) = (None::<Divisor>, 0);
        for number in numbers.filter(|&number| number != 0) {
            // Multiplying by the inverse maps exactly the multiples of the divisor to small
            // numbers.
            let divides = |it: Divisor| {
                let odd_quotient = number.wrapping_mul(it.inverse_of_odd_part);
                odd_quotient.rotate_right(it.value.trailing_zeros()) <= quotient_max
            };
            if !divisor.is_some_and(divides) {
                let (mut common, mut rest) = (number, divisor.map_or(0, |it| it.value));
                while rest != 0 {
                    (common, rest) = (rest, common % rest);
                }
                (divisor, quotient_max) = (Some(Divisor::new(common)), u64::MAX / common);
                if common == 1 {
                    break;
                }
            }
        }
        divisor.unwrap_or(Divisor::ONE)
    }

    pub fn new(value: u64) -> Divisor {
        let odd = value >> value.trailing_zeros();
        // Newton's method doubles the number of correct low bits in each step, from three.
        let step = |x: u64, _| x.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(x)));
        Divisor { value, inverse_of_odd_part: (0..5).fold(odd, step) }
    }

    /// Exact for a multiple of the divisor, and meaningless otherwise.
    #[inline]
    pub fn divide(self, number: u64) -> u64 {
        (number >> self.value.trailing_zeros()).wrapping_mul(self.inverse_of_odd_part)
    }
}

/// Adding this to a float rounds it to a whole number, and leaves that in the low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;

/// Converts floats that have few decimal places to integers and back, as the ALP encoding does:
/// with two places, 12.34 becomes 1234. Not every float survives the round trip, so callers
/// compare, and store the difference too.
#[derive(Clone, Copy, Debug)]
pub struct Decimals {
    pub places: u8,
    /// Whether the floats are `f32`.
    single: bool,
    /// Ten to the power of `places`.
    factor: f64,
}

impl Decimals {
    pub const SAMPLE: usize = 32;

    pub fn new(kind: Kind, places: u8) -> Option<Decimals> {
        const FACTORS: [f64; 13] =
            [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12];
        let single = kind == Kind::Float;
        FACTORS.get(usize::from(places)).map(|&factor| Decimals { places, single, factor })
    }

    /// The fewest decimal places at which the most of a sample of `words` survive the round trip.
    /// Returns `None` unless more than three quarters do.
    pub fn of(kind: Kind, words: &[u64]) -> Option<Decimals> {
        // Beyond these sizes any float would pass, and its digits would save nothing.
        let (digits_max, error_max) = if kind == Kind::Float { (1 << 22, 0) } else { (1 << 46, 1) };
        let sample = words.iter().step_by(words.len().div_ceil(Self::SAMPLE).max(1));
        let (mut best, mut best_hits) = (None, sample.len() * 3 / 4);
        for decimals in (0..).map_while(|places| Decimals::new(kind, places)) {
            let suits = |&&word: &&u64| {
                let digits = decimals.digits(word);
                (digits as i64).unsigned_abs() < digits_max
                    && decimals.float(digits).abs_diff(word) <= error_max
            };
            let misses_max = sample.len() - best_hits;
            let hits =
                sample.len() - sample.clone().filter(|it| !suits(it)).take(misses_max).count();
            if hits > best_hits {
                (best, best_hits) = (Some(decimals), hits);
            }
            if hits == sample.len() {
                break;
            }
        }
        best
    }

    /// The float with the bits `word`, scaled and rounded to an integer.
    #[inline]
    pub fn digits(self, word: u64) -> u64 {
        let value =
            if self.single { f32::from_bits(word as u32).into() } else { f64::from_bits(word) };
        (value * self.factor + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits())
    }

    /// Whether the float comes back from its digits bit for bit.
    #[inline(always)]
    pub fn is_exact(self, word: u64) -> bool {
        let digits = self.digits(word);
        (digits.wrapping_add(1 << 50) < 1 << 51) & (self.float(digits) == word)
    }

    /// Replaces floats by their digits, and returns whether all of them come back from those.
    pub fn to_digits(self, words: &mut [u64]) -> bool {
        crate::simd::vectorized(
            #[inline(always)]
            move || {
                let (mut misses, decimals) = (0, self);
                for word in words {
                    misses += u64::from(!decimals.is_exact(*word));
                    *word = decimals.digits(*word);
                }
                misses == 0
            },
        )
    }

    /// The bits of the float that `digits` stands for.
    #[inline]
    pub fn float(self, digits: u64) -> u64 {
        let value = digits as i64 as f64 / self.factor;
        if self.single { (value as f32).to_bits() as i32 as u64 } else { value.to_bits() }
    }
}
