//! The entropy coder for sequences of unsigned integers. Its table takes only a few bytes, so it
//! pays even for short sequences.
//!
//! As with the lengths and distances of DEFLATE, a number is split in two. Its bit length and its
//! first few bits make a *symbol*, which gets a Huffman code, and its remaining low bits are stored
//! as they are. If that would not pay for the table, all numbers are bit-packed at one width.
//!
//! ```text
//! bit-packed   width (1 byte, 0..=64), then the numbers
//!
//! Huffman      65 + leading bits in a symbol (1 byte)
//!              first symbol (1 byte), number of symbols - 1 (1 byte)
//!              code length of each symbol (4 bits each)
//!              length of the rest (varint)
//!              for each number: its symbol's code, then its low bits
//! ```
//!
//! The count of numbers is not stored. The reader is told it.

use crate::bits::{
    Cursor, STEP_BITS, bits_at, load, mask, pack, pack_slice, put_varint, unpack, width, write_bits,
};
use crate::simd::{self, WordLookup, vectorized};

const CODE_BITS_MAX: u32 = 11;
const SYMBOLS: usize = 256;

/// The first byte of the Huffman form is this plus the number of leading bits. A smaller first byte
/// is a bit width.
const HUFFMAN: u8 = 65;
const LEADING_BITS_MAX: u32 = 6;

/// Fewer numbers than this hardly pay for a table.
pub const HUFFMAN_COUNT_MIN: usize = 48;

pub fn write(numbers: &[u64], out: &mut Vec<u8>) {
    let widest = width(vectorized(
        #[inline(always)]
        || numbers.iter().fold(0, |all, number| all | number),
    ));
    if widest < 2 || numbers.len() < HUFFMAN_COUNT_MIN || !write_huffman(numbers, widest, out) {
        out.push(widest as u8);
        pack_slice(numbers, widest, numbers.len(), out);
    }
}

pub fn read(input: &mut Cursor<'_>, count: usize) -> Option<Vec<u64>> {
    match input.byte()? {
        width @ ..HUFFMAN => {
            let bytes = input.0;
            input.take((count * usize::from(width)).div_ceil(8))?;
            Some(read_packed(bytes, width.into(), count))
        }
        tag => read_huffman(input, count, (tag - HUFFMAN).into()),
    }
}

/// As [`unpack`], but a vector at a time where a word has the whole number.
fn read_packed(bytes: &[u8], width: u32, count: usize) -> Vec<u64> {
    let Some(words) = WordLookup::of(bytes).filter(|_| (1..=STEP_BITS).contains(&width)) else {
        return unpack(bytes, width, count).collect();
    };
    let (stride, mask) = (width as usize, mask(width));
    let (mut numbers, inside) =
        (Vec::with_capacity(count), count.min(8 * (bytes.len() - 8) / stride));
    let bits = Vec::from_iter((0..inside).map(|index| index * stride));
    simd::append(&mut numbers, &bits, move |bit| words.at(bit / 8) >> (bit % 8) & mask);
    numbers.extend((inside..count).map(|index| bits_at(bytes, index * stride, width)));
    numbers
}

/// Returns a number's symbol, and how many of its low bits the symbol leaves out. The symbol covers
/// the highest set bit and the `leading` bits after it.
#[inline(always)]
fn split(number: u64, leading: u32) -> (usize, u32) {
    let low = width(number | 1 << leading) - leading - 1;
    ((low << leading) as usize + (number >> low) as usize, low)
}

/// How many low bits follow the code of this symbol.
fn low_bits(symbol: usize, leading: u32) -> u32 {
    (symbol as u32 >> leading).saturating_sub(1)
}

/// A fast approximation of the logarithm, to within 0.01.
fn log2(number: u32) -> f32 {
    let bits = (number as f32).to_bits();
    let fraction = (bits & 0x7f_ffff) as f32 / (1 << 23) as f32;
    (bits >> 23) as f32 - 127.0 + fraction * (1.0 + 0.346 * (1.0 - fraction))
}

/// Writes nothing and returns false if bit packing at the width `widest` would be about as small.
fn write_huffman(numbers: &[u64], widest: u32, out: &mut Vec<u8>) -> bool {
    // A longer sequence can pay for a larger table, and so for finer symbols.
    let leading = match (widest, numbers.len()) {
        (..=6, 256..) => 5,
        (..=16, 1024..) => 3,
        (..=3, _) | (_, 512..) => 2,
        (_, 128..) => 1,
        _ => 0,
    };
    let mut symbols = Vec::new();
    simd::append(&mut symbols, numbers, move |number| split(number, leading).0 as u8);
    let counts = count_symbols(&symbols);
    let end = split(mask(widest), leading).0 + 1;
    let counts = &counts[..end];
    let first = counts.iter().take_while(|&&count| count == 0).count();
    let counts = &counts[first..end - counts.iter().rev().take_while(|&&count| count == 0).count()];

    // Many sequences are so nearly uniform that not even a perfect code would pay. The entropy
    // shows that without building a code.
    let count_bits = |count: u32| count as f32 * log2(count.max(1));
    let symbol_bits = |(at, &count): (usize, &u32)| {
        (count * low_bits(first + at, leading)) as f32 - count_bits(count)
    };
    let bits_min =
        count_bits(numbers.len() as u32) + counts.iter().enumerate().map(symbol_bits).sum::<f32>();
    let pays = |bits: usize| {
        bits + 4 * counts.len() + 32 + numbers.len() / 8 < numbers.len() * widest as usize
    };
    if !pays(bits_min as usize) {
        return false;
    }
    let lengths = code_lengths(counts);
    let bits_of = |at: usize| counts[at] * (u32::from(lengths[at]) + low_bits(first + at, leading));
    let bits = (0..counts.len()).map(|at| bits_of(at) as usize).sum::<usize>();
    if !pays(bits) {
        return false;
    }

    out.extend([HUFFMAN + leading as u8, first as u8, (counts.len() - 1) as u8]);
    pack(lengths.iter().map(|&length| length.into()), 4, lengths.len(), out);
    /// A symbol's code and that code's length, the mask of its low bits, and the length of both
    /// together.
    #[derive(Clone, Copy, Default)]
    struct EncodeEntry {
        low_mask: u64,
        code: u32,
        code_bits: u8,
        all_bits: u8,
    }
    let mut table = [EncodeEntry::default(); SYMBOLS];
    for (at, code) in assign_codes(&lengths).expect("Huffman's lengths make a code") {
        let (code_bits, low) = (lengths[at], low_bits(first + at, leading));
        table[first + at] = EncodeEntry {
            low_mask: mask(low),
            code: code.into(),
            code_bits,
            all_bits: code_bits + low as u8,
        };
    }
    put_varint(bits.div_ceil(8) as u64, out);
    write_bits(
        bits,
        out,
        #[inline(always)]
        |writer| {
            for (&number, &symbol) in numbers.iter().zip(&symbols) {
                let EncodeEntry { low_mask, code, code_bits, all_bits } =
                    table[usize::from(symbol)];
                if u32::from(all_bits) <= STEP_BITS {
                    writer.put((number & low_mask) << code_bits | u64::from(code), all_bits.into());
                } else {
                    writer.put(code.into(), code_bits.into());
                    writer.put(number & low_mask, (all_bits - code_bits).into());
                }
            }
        },
    );
    true
}

/// Neighbours are counted apart, since each would otherwise wait for the last if they are equal.
fn count_symbols(symbols: &[u8]) -> [u32; SYMBOLS] {
    let (mut counts, (pairs, last)) = ([[0u32; SYMBOLS]; 2], symbols.as_chunks::<2>());
    for &[first, second] in pairs {
        counts[0][usize::from(first)] += 1;
        counts[1][usize::from(second)] += 1;
    }
    last.iter().for_each(|&symbol| counts[0][usize::from(symbol)] += 1);
    std::array::from_fn(|symbol| counts[0][symbol] + counts[1][symbol])
}

fn read_huffman(input: &mut Cursor<'_>, count: usize, leading: u32) -> Option<Vec<u64>> {
    let (first, symbols) = (usize::from(input.byte()?), usize::from(input.byte()?) + 1);
    if leading > LEADING_BITS_MAX || low_bits(first + symbols - 1, leading) > 63 {
        return None;
    }
    let lengths: Vec<u8> =
        unpack(input.take(symbols.div_ceil(2))?, 4, symbols).map(|it| it as u8).collect();
    let codes = assign_codes(&lengths)?;

    let mut table = vec![DecodeEntry::default(); 1 << lengths.iter().max()?];
    for (at, code) in codes {
        let (code_bits, low) = (lengths[at], low_bits(first + at, leading));
        let high = (first + at - (low << leading) as usize) as u8;
        let entry =
            DecodeEntry { all_bits: code_bits + low as u8, code_bits, low_bits: low as u8, high };
        table[code.into()..].iter_mut().step_by(1 << code_bits).for_each(|slot| *slot = entry);
    }

    let length = input.count(usize::MAX)?;
    let (bytes, mut at) = (input.0, 0);
    input.take(length)?;
    let mut numbers = vec![0; count];
    let widest =
        (0..symbols).map(|at| u32::from(lengths[at]) + low_bits(first + at, leading)).max()?;
    let done = vectorized(
        #[inline(always)]
        || match STEP_BITS / widest.max(1) {
            0 => 0,
            1 => read_groups::<1>(&table, bytes, &mut at, &mut numbers),
            2 | 3 => read_groups::<2>(&table, bytes, &mut at, &mut numbers),
            _ => read_groups::<4>(&table, bytes, &mut at, &mut numbers),
        },
    );
    for number in &mut numbers[done..] {
        let entry = table[bits_at(bytes, at, CODE_BITS_MAX) as usize & (table.len() - 1)];
        let low = bits_at(bytes, at + usize::from(entry.code_bits), entry.low_bits.into());
        *number = u64::from(entry.high) << entry.low_bits | low;
        at += usize::from(entry.all_bits);
    }
    (at.div_ceil(8) == length).then_some(numbers)
}

/// An entry of the decoding table, which is indexed by the next bits of input. The default entry,
/// for bits that are no valid code, consumes nothing and yields zero.
#[derive(Clone, Copy, Default)]
struct DecodeEntry {
    all_bits: u8,
    code_bits: u8,
    low_bits: u8,
    /// The number without its low bits.
    high: u8,
}

/// Decodes groups of `N` numbers with one load for each group, so `N` numbers must fit in
/// [`STEP_BITS`]. Returns how many numbers it decoded.
#[inline(always)]
fn read_groups<const N: usize>(
    table: &[DecodeEntry],
    bytes: &[u8],
    at: &mut usize,
    numbers: &mut [u64],
) -> usize {
    assert!(!table.is_empty());
    let (groups, mut bit) = (numbers.as_chunks_mut::<N>().0, *at);
    for group in groups.iter_mut() {
        let mut window = load(bytes, bit / 8) >> (bit % 8);
        for number in group {
            let DecodeEntry { all_bits, code_bits, low_bits, high } =
                table[window as usize & (table.len() - 1)];
            *number = u64::from(high) << low_bits | window >> code_bits & !(!0 << low_bits);
            window >>= all_bits;
            bit += usize::from(all_bits);
        }
    }
    *at = bit;
    N * groups.len()
}

/// The length of each symbol's Huffman code, or zero for a symbol that does not occur. If a code
/// comes out longer than [`CODE_BITS_MAX`], the rarest symbols are given more weight and the tree
/// is built again.
fn code_lengths(counts: &[u32]) -> Vec<u8> {
    let mut leaves = Vec::with_capacity(counts.len());
    let occurring = (0..).zip(counts).filter(|&(_, &count)| count > 0);
    leaves.extend(occurring.map(|(at, count): (u32, _)| count << 8 | at));
    leaves.sort_unstable();
    let mut lengths = vec![0; counts.len()];
    let nodes = 2 * leaves.len() - 1;
    let mut floor = counts.iter().sum::<u32>() >> CODE_BITS_MAX;
    loop {
        // Merged nodes come about in order of weight, so the lightest is at the head of one of two queues.
        let mut weights: Vec<u32> = Vec::with_capacity(nodes);
        weights.extend(leaves.iter().map(|leaf| (leaf >> 8).max(floor)));
        let mut parents = vec![0u16; nodes];
        let (mut leaf, mut merged) = (0, leaves.len());
        for node in leaves.len()..nodes {
            let mut weight = 0;
            for _ in 0..2 {
                let is_leaf =
                    leaf < leaves.len() && (merged == node || weights[leaf] <= weights[merged]);
                let child = if is_leaf { &mut leaf } else { &mut merged };
                (parents[*child], weight) = (node as u16, weight + weights[*child]);
                *child += 1;
            }
            weights.push(weight);
        }
        let mut depths = weights;
        depths[nodes - 1] = 0;
        (0..nodes - 1).rev().for_each(|node| depths[node] = depths[usize::from(parents[node])] + 1);
        if depths.iter().all(|&depth| depth <= CODE_BITS_MAX) {
            leaves
                .iter()
                .zip(depths)
                .for_each(|(leaf, depth)| lengths[(leaf & 0xff) as usize] = depth.max(1) as u8);
            return lengths;
        }
        floor = 2 * floor + 2;
    }
}

/// The index and canonical Huffman code of each symbol that has one, with the code's first bit
/// lowest. Returns `None` if no prefix code has these lengths.
fn assign_codes(lengths: &[u8]) -> Option<impl Iterator<Item = (usize, u16)>> {
    let mut next = [0u32; CODE_BITS_MAX as usize + 1];
    for &length in lengths {
        *next.get_mut(usize::from(length))? += 1;
    }
    let mut code = 0;
    for first in &mut next[1..] {
        code = (code + std::mem::replace(first, code)) << 1;
    }
    let assign = move |(at, &length): (usize, &u8)| {
        let code = &mut next[usize::from(length)];
        *code += 1;
        (at, (*code as u16 - 1).reverse_bits() >> (16 - length))
    };
    let coded = lengths.iter().enumerate().filter(|&(_, &length)| length > 0);
    (code <= 2 << CODE_BITS_MAX).then(|| coded.map(assign))
}
