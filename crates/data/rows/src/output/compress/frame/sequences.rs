//! The sequences section of a block (RFC 8878, 3.1.1.3.2).
//!
//! A *sequence* is a match and the number of literals before it. Each of its three numbers becomes a
//! symbol, which is entropy-coded, and some *extra* bits. Only the steps from state to state and the
//! joining of the bits go one sequence at a time. All else is in loops that use vectors.

use super::Match;
use super::fse::{self, STATES_LOG_MAX, SYMBOLS_MAX, Step, Table};
use super::stream::{BitStream, BlockBuffer};
use crate::simd::vectorized;

const LITERALS: usize = 0;
const OFFSET: usize = 1;
const LENGTH: usize = 2;

const TILE: usize = 256;
/// The width of a sequence's extra bits is kept above them.
const EXTRA_BITS: u32 = 56;

/// From each of these numbers of literals on, and from each of these lengths less three, a symbol stands
/// for twice as many numbers. After the last, each power of two has one symbol.
const LITERALS_BOUNDS: [u32; 5] = [16, 24, 32, 48, 64];
const LENGTH_BOUNDS: [u32; 6] = [32, 40, 48, 64, 96, 128];

#[derive(Default)]
pub struct Sequences {
    pub tables: [Table; 3],
    symbols: [Vec<u8>; 3],
    extras: Vec<u64>,
}

impl Sequences {
    /// `matches` begins with [`Match::NONE`]. Returns `None` if the section is too short for old
    /// releases of zstd, which want four bytes from the start of the last table on.
    pub fn write(&mut self, matches: &[Match], out: &mut BlockBuffer) -> Option<()> {
        let count = matches.len() - 1;
        match count {
            0..0x80 => out.push_number(count, 1),
            0x80..0x7f00 => out.push(&[0x80 | (count >> 8) as u8, count as u8]),
            _ => out.push_number((count - 0x7f00) << 8 | 0xff, 3),
        }
        if count == 0 {
            return Some(());
        }
        if self.extras.len() < count {
            self.extras = vec![0; count + count / 8];
            self.symbols = std::array::from_fn(|_| vec![0; self.extras.len()]);
        }
        let [literals, offsets, lengths] = self.symbols.each_mut().map(|it| &mut it[..count]);
        let extras = &mut self.extras[..count];
        vectorized(
            #[inline(always)]
            move || split(matches, literals, offsets, lengths, extras),
        );
        // A larger table is more exact, but takes longer to make and more room in the cache.
        let states_log = count.ilog2().saturating_sub(4).min(STATES_LOG_MAX);
        for (table, symbols) in self.tables.iter_mut().zip(&self.symbols) {
            table.fit(&counts(&symbols[..count]), states_log);
        }
        let mode = |table: &Table| if table.states_log == 0 { 1 } else { 2 };
        out.push(&[self.tables.iter().fold(0, |modes, table| (modes | mode(table)) << 2)]);
        let mut last_table = None;
        for table in &self.tables {
            last_table = Some(out.len).filter(|_| table.states_log > 0).or(last_table);
            table.describe(out);
        }
        let stream = out.bits();
        vectorized(
            #[inline(always)]
            move || self.encode(count, stream),
        );
        last_table.is_none_or(|start| out.len - start >= 4).then_some(())
    }

    #[inline(always)]
    fn encode(&self, count: usize, mut stream: BitStream<'_>) {
        let extra = |word: u64| (word & ((1 << EXTRA_BITS) - 1), word >> EXTRA_BITS);
        let mut next = [0, 1, 2].map(|at| self.tables[at].last_step(self.symbols[at][count - 1]));
        let (value, width) = extra(self.extras[count - 1]);
        stream.push(value, width);

        let tables = self.tables.each_ref().map(Table::steps);
        let (mut symbols, mut steps) = ([[0; TILE]; 3], [[0 as Step; TILE + 1]; 3]);
        let (mut values, mut widths) = ([0u64; TILE], [0u64; TILE]);
        for start in (0..count - 1).step_by(TILE).rev() {
            let len = TILE.min(count - 1 - start);
            let extras = &self.extras[start..][..len];
            for kind in 0..3 {
                symbols[kind][..len].copy_from_slice(&self.symbols[kind][start..][..len]);
                steps[kind][len] = next[kind];
            }
            for at in (0..len).rev() {
                for kind in 0..3 {
                    next[kind] = tables[kind].before(next[kind], symbols[kind][at]);
                    steps[kind][at] = next[kind];
                }
            }
            let transitions = |at: usize| {
                let (mut all, mut all_width) = (0, 0);
                for kind in [OFFSET, LENGTH, LITERALS] {
                    let (value, width) = fse::transition(steps[kind][at], steps[kind][at + 1]);
                    (all, all_width) = (all | value.wrapping_shl(all_width), all_width + width);
                }
                (u64::from(all), u64::from(all_width))
            };
            let mut widest = 0;
            for at in 0..len {
                let ((low, low_width), (high, high_width)) = (transitions(at), extra(extras[at]));
                values[at] = low | high.wrapping_shl(low_width as u32);
                widths[at] = low_width + high_width;
                widest = widest.max(widths[at]);
            }
            if widest <= BitStream::WIDTH_MAX {
                // Two at once halve the work on the stream, and nearly always fit.
                let (odd, pairs) = (len % 2, len / 2);
                for at in (0..pairs).rev().map(|pair| odd + 2 * pair) {
                    let (first, second) = ((at + 1) % TILE, at % TILE);
                    let width = widths[first] + widths[second];
                    if width <= BitStream::WIDTH_MAX {
                        stream.push(
                            values[first] | values[second].wrapping_shl(widths[first] as u32),
                            width,
                        );
                    } else {
                        [first, second]
                            .into_iter()
                            .for_each(|at| stream.push(values[at], widths[at]));
                    }
                }
                (0..odd).for_each(|at| stream.push(values[at], widths[at]));
            } else {
                for at in (0..len).rev() {
                    for (value, width) in [transitions(at), extra(extras[at])] {
                        stream.push(value, width);
                    }
                }
            }
        }
        for kind in [LENGTH, OFFSET, LITERALS] {
            stream.push((next[kind] as u8).into(), self.tables[kind].states_log.into());
        }
        stream.end_with_mark();
    }
}

/// Finds the symbols and the extra bits of each match after the first.
#[inline(always)]
fn split(
    matches: &[Match],
    of_literals: &mut [u8],
    of_offsets: &mut [u8],
    of_lengths: &mut [u8],
    extras: &mut [u64],
) {
    #[inline(always)]
    fn symbol<const N: usize>(number: u32, bounds: [u32; N]) -> (u8, u32) {
        let (mut symbol, mut width, mut first_symbol) = (number, 0, bounds[0]);
        for at in 0..N - 1 {
            if number >= bounds[at] {
                width = at as u32 + 1;
                symbol = first_symbol + ((number - bounds[at]) >> width);
            }
            first_symbol += (bounds[at + 1] - bounds[at]) >> (at + 1);
        }
        if number >= bounds[N - 1] {
            width = (number | 1).ilog2();
            symbol = first_symbol + width - bounds[N - 1].ilog2();
        }
        (symbol as u8, width)
    }
    let low = |number: u32, width: u32| number & !u32::MAX.wrapping_shl(width);
    // The middle loop has nothing wider than 32 bits, and so takes twice as many sequences at once.
    let [mut literals, mut offsets, mut lengths, mut widths] = [[0u32; TILE]; 4];
    for start in (0..extras.len()).step_by(TILE) {
        let len = TILE.min(extras.len() - start);
        let (previous, matches) = (&matches[start..][..len], &matches[start + 1..][..len]);
        for at in 0..len {
            let (own, previous) = (matches[at], previous[at]);
            (literals[at], lengths[at]) =
                (own.literals_end() - previous.literals_end(), own.length() - 3);
            let repeats = (own.offset() == previous.offset()) & (literals[at] > 0);
            offsets[at] = if repeats { 1 } else { own.offset() + 3 };
        }
        let (of_literals, of_offsets, of_lengths) = (
            &mut of_literals[start..][..len],
            &mut of_offsets[start..][..len],
            &mut of_lengths[start..][..len],
        );
        for at in 0..len {
            let (literals_width, length_width, offset_width);
            (of_literals[at], literals_width) = symbol(literals[at], LITERALS_BOUNDS);
            (of_lengths[at], length_width) = symbol(lengths[at], LENGTH_BOUNDS);
            offset_width = (offsets[at] | 1).ilog2();
            of_offsets[at] = offset_width as u8;
            literals[at] = low(lengths[at], length_width).wrapping_shl(literals_width)
                | low(literals[at], literals_width);
            offsets[at] = low(offsets[at], offset_width);
            lengths[at] = literals_width + length_width;
            widths[at] = lengths[at] + offset_width;
        }
        for (at, extra) in (0..len).zip(&mut extras[start..]) {
            *extra = u64::from(literals[at])
                | u64::from(offsets[at]).wrapping_shl(lengths[at])
                | u64::from(widths[at]) << EXTRA_BITS;
        }
    }
}

/// About how often each symbol comes. Only one that never does has zero.
fn counts(symbols: &[u8]) -> [u32; SYMBOLS_MAX] {
    const SAMPLE: usize = 1024;
    let present = vectorized(
        #[inline(always)]
        || symbols.iter().fold(0u64, |present, &it| present | 1u64.wrapping_shl(it.into())),
    );
    let mut counts = std::array::from_fn(|symbol| (present >> symbol & 1) as u32);
    if !present.is_power_of_two() {
        // An odd step does not fall in with data that repeats after a power of two.
        for &symbol in symbols.iter().step_by((symbols.len() / SAMPLE) | 1) {
            counts[usize::from(symbol) % SYMBOLS_MAX] += 2;
        }
    }
    counts
}
