//! Finite state entropy coding (RFC 8878, 4.1).
//!
//! A decoder's state names a symbol, and some bits of the stream then lead to its next state. The
//! encoder goes the other way, from the last symbol to the first. It has a *step* ready for each symbol
//! and each next state, so that a symbol takes one load.

use super::stream::BlockBuffer;
use crate::bits::mask;

pub const SYMBOLS_MAX: usize = 64;
const STATES_LOG_MIN: u32 = 5;
pub const STATES_LOG_MAX: u32 = 8;
const STEPS: usize = SYMBOLS_MAX << STATES_LOG_MAX;

/// A state, and above it how many bits of the next state the decoder reads there.
pub type Step = u16;

pub struct Table {
    /// There are two to this power. It is zero if there is only one symbol.
    pub states_log: u32,
    /// How many states each symbol has.
    shares: [u16; SYMBOLS_MAX],
    /// Each symbol's state in which the decoder reads the most bits.
    firsts: [u8; SYMBOLS_MAX],
    steps: Box<[Step; STEPS]>,
}

#[derive(Clone, Copy)]
pub struct Steps<'a>(&'a [Step; STEPS]);

impl Steps<'_> {
    /// The step for a symbol that comes before that of the `next` one.
    #[inline(always)]
    pub fn before(self, next: Step, symbol: u8) -> Step {
        self.0[(usize::from(symbol) % SYMBOLS_MAX) << STATES_LOG_MAX | usize::from(next as u8)]
    }
}

impl Default for Table {
    fn default() -> Table {
        let steps = vec![0; STEPS].try_into().expect("it is so long");
        Table { states_log: 0, shares: [0; SYMBOLS_MAX], firsts: [0; SYMBOLS_MAX], steps }
    }
}

impl Table {
    /// Fits it to symbols that come about as often as `counts` say. Any whose count is zero must not come.
    pub fn fit(&mut self, counts: &[u32; SYMBOLS_MAX], states_log: u32) {
        let symbols = counts.iter().filter(|&&count| count > 0).count();
        let least = symbols.next_power_of_two().ilog2().max(STATES_LOG_MIN);
        self.states_log = if symbols == 1 { 0 } else { states_log.clamp(least, STATES_LOG_MAX) };
        let states = 1usize << self.states_log;
        self.shares = shares(counts, states);

        let (mut owners, mut state) = ([0u8; 1 << STATES_LOG_MAX], 0);
        for (symbol, &share) in (0..).zip(&self.shares) {
            for _ in 0..share {
                owners[state] = symbol;
                state = (state + states / 2 + states / 8 + 3) & (states - 1);
            }
        }
        // Each symbol's states in their order, so that the loop below takes the same branch again and again.
        let (mut next, mut start, mut sorted) = (self.shares, 0, [0u8; 1 << STATES_LOG_MAX]);
        next.iter_mut().for_each(|next| start += std::mem::replace(next, start));
        for (state, &symbol) in owners[..states].iter().enumerate() {
            sorted[usize::from(next[usize::from(symbol)])] = state as u8;
            next[usize::from(symbol)] += 1;
        }
        let mut sorted = sorted.as_slice();
        for (symbol, &share) in self.shares.iter().enumerate().filter(|it| *it.1 > 0) {
            let own = sorted.split_off(..share.into()).expect("the shares add up");
            self.firsts[symbol] = own[0];
            for (rank, &state) in (usize::from(share)..).zip(own) {
                let bits = self.states_log - rank.ilog2();
                let first = (symbol << STATES_LOG_MAX) + (rank << bits) - states;
                self.steps[first..][..1 << bits].fill((bits << 8) as Step | Step::from(state));
            }
        }
    }

    /// The step for the last symbol of a stream.
    pub fn last_step(&self, symbol: u8) -> Step {
        self.firsts[usize::from(symbol)].into()
    }

    #[inline(always)]
    pub fn steps(&self) -> Steps<'_> {
        Steps(&self.steps)
    }

    /// States the table: its only symbol, or else every symbol's share.
    pub fn describe(&self, out: &mut BlockBuffer) {
        let mut shares = self.shares.iter().map(|&share| u64::from(share)).peekable();
        if self.states_log == 0 {
            return out.push_number(shares.take_while(|&share| share == 0).count(), 1);
        }
        let (mut bits, mut left) = (out.bits(), 1u64 << self.states_log);
        bits.push((self.states_log - STATES_LOG_MIN).into(), 4);
        while let Some(share) = shares.next().filter(|_| left > 0) {
            // Of the numbers up to `left + 1`, as many small ones as possible take one bit less.
            let (number, width) = (share + 1, (left + 1).ilog2() + 1);
            let short_ones = mask(width) - (left + 1);
            match number {
                _ if number < short_ones => bits.push(number, (width - 1).into()),
                _ if number >> (width - 1) == 0 => bits.push(number, width.into()),
                _ => bits.push(number + short_ones, width.into()),
            }
            left -= share;
            if share == 0 {
                let zeros = std::iter::from_fn(|| shares.next_if_eq(&0)).count() as u64;
                (0..zeros / 3).for_each(|_| bits.push(3, 2));
                bits.push(zeros % 3, 2);
            }
        }
        bits.end();
    }
}

/// The bits that lead from `step` to the `next` one, and how many they are.
#[inline(always)]
pub fn transition(step: Step, next: Step) -> (u32, u32) {
    let width = u32::from(step >> 8);
    (u32::from(next) & !u32::MAX.wrapping_shl(width), width)
}

/// Divides the states in proportion to `counts`, with at least one for each symbol that comes.
fn shares(counts: &[u32; SYMBOLS_MAX], states: usize) -> [u16; SYMBOLS_MAX] {
    let mut symbols = Vec::from_iter((0..SYMBOLS_MAX).filter(|&symbol| counts[symbol] > 0));
    symbols.sort_by_key(|&symbol| counts[symbol]);
    let (mut shares, mut left) = ([0; SYMBOLS_MAX], states as u64);
    let mut total: u64 = counts.iter().map(|&count| u64::from(count)).sum();
    // The rarest come first, so that what they get beyond their due is taken evenly from the others.
    for (at, &symbol) in symbols.iter().enumerate() {
        let (count, later) = (u64::from(counts[symbol]), (symbols.len() - at - 1) as u64);
        let share = ((count * left + total / 2) / total).clamp(1, left - later);
        (shares[symbol], left, total) = (share as u16, left - share, total - count);
    }
    shares
}
