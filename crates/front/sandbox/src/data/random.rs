//! A SplitMix64 random number generator that can be forked for each row.
//!
//! A row's values then depend only on the seed and the row's number, so files can be generated in any order and on any machine.

const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy)]
pub struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(scramble(seed))
    }

    /// An independent generator for one numbered thing, such as a row.
    pub fn fork(self, number: u64) -> Self {
        Self(scramble(self.0 ^ scramble(number.wrapping_add(GOLDEN_GAMMA))))
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_GAMMA);
        scramble(self.0)
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    /// Favours small numbers, as real codes favour a few common values.
    pub fn skewed_below(&mut self, bound: u64) -> u64 {
        (self.fraction().powi(2) * bound as f64) as u64
    }

    pub fn fraction(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.fraction() < probability
    }

    /// Earlier choices are more likely than later ones.
    pub fn pick<'a, T>(&mut self, choices: &'a [T]) -> &'a T {
        &choices[self.skewed_below(choices.len() as u64) as usize]
    }

    /// A pronounceable proper name.
    pub fn name(&mut self) -> String {
        const SYLLABLES: [&str; 24] = [
            "an", "ber", "ton", "ley", "mar", "son", "ford", "el", "ri", "wood", "ka", "ham", "li",
            "ster", "o", "vich", "den", "ash", "mi", "gar", "well", "ro", "field", "chen",
        ];
        let mut name: String = (0..2 + self.below(2)).map(|_| *self.pick(&SYLLABLES)).collect();
        name[..1].make_ascii_uppercase();
        name
    }

    /// Incompressible bytes. The length is rounded down to a multiple of eight.
    pub fn noise(&mut self, bytes: u64) -> Vec<u8> {
        (0..bytes / 8).flat_map(|_| self.bits().to_le_bytes()).collect()
    }
}

fn scramble(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
