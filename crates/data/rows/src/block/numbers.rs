//! Stores a sequence of integers in whichever of the usual lightweight encodings suits it:
//! constant, frame of reference, delta, run-length or dictionary. The small numbers that remain go
//! to the entropy coder, [`codes`].
//!
//! The first byte names the encoding. `min` and `value` are zigzag varints, and `numbers` is this
//! format again. The count is not stored.
//!
//! ```text
//! CONSTANT             value
//! OFFSETS              min, divisor, codes((n - min) / divisor)
//! DELTAS               min, divisor, range bits, first offset, codes(zigzag(difference))
//! WRAPPED_DELTAS       min, divisor, range bits, first offset, codes(difference mod 2^range bits)
//! RUNS                 run count, codes(run length - 1), numbers(the value of each run)
//! DICTIONARY           codes(references), numbers(the distinct values)
//! PACKED + w           the numbers, bit-packed at width w
//! PACKED_OFFSETS + w   min, then n - min bit-packed at width w
//! SMALL_CONSTANT + v   nothing
//! ```

use super::codes;
use crate::bits::{Cursor, mask, pack, pack_slice, put_varint, unpack, unzigzag, width, zigzag};
use crate::column::changes;
use crate::column::distinct::Numbering;
use crate::column::scale::Divisor;
use crate::simd::{self, vectorized};

const CONSTANT: u8 = 0;
/// Frame of reference: each number's distance from the minimum, divided by their common divisor.
const OFFSETS: u8 = 1;
/// The differences between neighbouring offsets, for numbers that drift up and down.
const DELTAS: u8 = 2;
/// The same differences modulo the range, for numbers that rise and now and then start over, as
/// sorted pieces do.
const WRAPPED_DELTAS: u8 = 3;
/// Run-length encoding.
const RUNS: u8 = 4;
/// [`references`], and then each distinct number once.
const DICTIONARY: u8 = 5;

/// The tags from here on include a width or a value, because in a block of a few rows the headers
/// would otherwise be as large as the values.
const PACKED: u8 = 6;
/// The least, and the distances from it, packed.
const PACKED_OFFSETS: u8 = PACKED + 65;
const SMALL_CONSTANT: u8 = PACKED_OFFSETS + 65;

/// For this many numbers or fewer, delta encodings are not tried.
const FEW: usize = 8;
/// How deeply run-length and dictionary encodings may nest. It bounds the decoder's recursion.
const DEPTH_MAX: u32 = 3;
/// About how many pairs of neighbours are sampled to choose between offsets and deltas.
const SAMPLE: usize = 64;
/// A sequence that takes fewer bits than this cannot pay for a dictionary.
const DICTIONARY_BITS_MIN: f32 = 160.0;

/// `numbers` are in two's complement, and there is at least one.
pub fn write(numbers: &[u64], out: &mut Vec<u8>) {
    write_at(numbers, 0, out);
}

/// As [`write()`], for a sequence of any length in which every element is `number`.
pub fn write_constant(number: u64, out: &mut Vec<u8>) {
    if number <= u64::from(u8::MAX - SMALL_CONSTANT) {
        return out.push(SMALL_CONSTANT + number as u8);
    }
    out.push(CONSTANT);
    put_varint(zigzag(number), out);
}

pub fn read(input: &mut Cursor<'_>, count: usize) -> Option<Vec<u64>> {
    read_at(input, count, 0)
}

/// Turns dictionary indexes, numbered in order of first appearance, into references: zero for a
/// value's first appearance, and its index plus one afterwards. Frequent values tend to appear
/// early, so they get small references without any sorting.
pub fn references(numbers: &[u64]) -> Vec<u64> {
    let mut seen = 0;
    let refer = |&number: &u64| {
        let new = number == seen;
        seen = seen.max(number + 1);
        if new { 0 } else { number + 1 }
    };
    numbers.iter().map(refer).collect()
}

/// Replaces [`references`] with their values. `read_distinct` is given the number of distinct
/// values, and reads them.
pub fn resolve(
    mut references: Vec<u64>,
    read_distinct: impl FnOnce(usize) -> Option<Vec<u64>>,
) -> Option<Vec<u64>> {
    let distinct = read_distinct(references.iter().filter(|&&it| it == 0).count())?;
    let mut seen = 0;
    for reference in &mut references {
        let new = *reference == 0;
        *reference = *distinct.get(if new { seen } else { reference.wrapping_sub(1) } as usize)?;
        seen += u64::from(new);
    }
    Some(references)
}

fn write_at(numbers: &[u64], depth: u32, out: &mut Vec<u8>) {
    let runs = changes(numbers) + 1;
    if runs == 1 {
        return write_constant(numbers[0], out);
    }
    let widen = |(least, most): (i64, i64), &it: &u64| (least.min(it as i64), most.max(it as i64));
    let (least, most) = vectorized(
        #[inline(always)]
        || numbers.iter().fold((i64::MAX, i64::MIN), widen),
    );
    let least = least as u64;
    let divisor = Divisor::of(numbers.iter().map(|number| number.wrapping_sub(least)));
    let saved_bits = numbers.len() * divisor.value.ilog2() as usize;
    let divisor = if saved_bits > 16 + varint_bits(divisor.value) { divisor } else { Divisor::ONE };
    let offset = move |number: u64| divisor.divide(number.wrapping_sub(least));
    let range_bits = width(offset(most as u64));
    let (form, bits) = match numbers.len() {
        ..=FEW => (OFFSETS, range_bits as f32),
        _ => choose_form(numbers, offset, range_bits),
    };

    // The constants below are rough costs in bits: of a run's length, and of the extra headers.
    let count = numbers.len() as f32;
    if depth < DEPTH_MAX && runs as f32 * (bits + 4.0) + 48.0 < count * bits {
        return write_runs(numbers, runs, depth, out);
    }
    if depth < DEPTH_MAX
        && bits > 5.0
        && range_bits > 7
        && count * bits > DICTIONARY_BITS_MIN
        && may_repeat(numbers)
        && write_dictionary(numbers, bits, range_bits, out)
    {
        return;
    }
    if form == OFFSETS && divisor.value == 1 && numbers.len() < codes::HUFFMAN_COUNT_MIN {
        return write_packed(numbers, least, most as u64, out);
    }
    out.push(form);
    put_varint(zigzag(least), out);
    put_varint(divisor.value, out);
    if form != OFFSETS {
        out.push(range_bits as u8);
        put_varint(offset(numbers[0]), out);
    }
    let (range, mut coded) = (mask(range_bits), Vec::new());
    simd::append(&mut coded, &numbers[usize::from(form != OFFSETS)..], offset);
    let pairs = coded.iter_mut().zip(if form == OFFSETS { &[] } else { numbers });
    vectorized(
        #[inline(always)]
        move || {
            for (code, &before) in pairs {
                let delta = code.wrapping_sub(offset(before));
                *code = if form == DELTAS { zigzag(delta) } else { delta & range };
            }
        },
    );
    codes::write(&coded, out);
}

/// Bit-packs a short sequence, and subtracts the minimum only if that saves more than storing it
/// costs.
fn write_packed(numbers: &[u64], least: u64, most: u64, out: &mut Vec<u8>) {
    let (count, whole_bits, range_bits) =
        (numbers.len(), width(least | most), width(most.wrapping_sub(least)));
    if count * whole_bits.saturating_sub(range_bits) as usize <= varint_bits(zigzag(least)) {
        out.push(PACKED + whole_bits as u8);
        return pack_slice(numbers, whole_bits, count, out);
    }
    out.push(PACKED_OFFSETS + range_bits as u8);
    put_varint(zigzag(least), out);
    pack(numbers.iter().map(|number| number.wrapping_sub(least)), range_bits, count, out);
}

fn read_packed(input: &mut Cursor<'_>, count: usize, least: u64, width: u8) -> Option<Vec<u64>> {
    let bytes = input.0;
    input.take((count * usize::from(width)).div_ceil(8))?;
    Some(unpack(bytes, width.into(), count).map(|offset| offset.wrapping_add(least)).collect())
}

fn varint_bits(value: u64) -> usize {
    8 * width(value | 1).div_ceil(7) as usize
}

/// Chooses among `OFFSETS`, `DELTAS` and `WRAPPED_DELTAS` from a sample. Also returns about how
/// many bits the choice takes for each number.
fn choose_form(numbers: &[u64], offset: impl Fn(u64) -> u64, range_bits: u32) -> (u8, f32) {
    let pairs =
        numbers.windows(2).step_by((numbers.len() / SAMPLE).max(numbers.len().min(48) / 16) | 1);
    let (count, mut sums, mut widths) = (pairs.len() as f32, [0; 3], [0u64; 3]);
    for pair in pairs {
        let delta = offset(pair[1]).wrapping_sub(offset(pair[0]));
        for (form, code) in
            [offset(pair[1]), zigzag(delta), delta & mask(range_bits)].into_iter().enumerate()
        {
            sums[form] += width(code);
            widths[form] |= 1 << (width(code) % 64);
        }
    }
    // The more the widths vary, the more it costs to say which one a number has.
    let bits = |form: usize| sums[form] as f32 / count + 0.15 * widths[form].count_ones() as f32;
    let forms = [(OFFSETS, bits(0)), (DELTAS, bits(1) + 0.4), (WRAPPED_DELTAS, bits(2) + 0.4)];
    let (form, bits) = forms
        .into_iter()
        .reduce(|best, next| if next.1 < best.1 { next } else { best })
        .expect("there are forms");
    (form, bits.max(1.0))
}

fn write_runs(numbers: &[u64], runs: usize, depth: u32, out: &mut Vec<u8>) {
    let (mut lengths, mut values, mut run) = (vec![0; runs], vec![0; runs], 0);
    for pair in numbers.windows(2) {
        let same = pair[0] == pair[1];
        values[run] = pair[0];
        lengths[run] += u64::from(same);
        run += usize::from(!same);
    }
    values[run] = numbers[numbers.len() - 1];
    out.push(RUNS);
    put_varint(runs as u64, out);
    codes::write(&lengths, out);
    write_at(&values, depth + 1, out);
}

/// A cheap test for repeated values, which saves building a hash table for most short sequences.
/// Long ones always pass, because [`write_dictionary`] gives up early by itself.
fn may_repeat(numbers: &[u64]) -> bool {
    if numbers.len() > 128 {
        return true;
    }
    let (mut seen, mut repeats) = ([0u64; 32], 0);
    for number in numbers {
        let bit = (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 53) as usize;
        repeats += seen[bit / 64] >> (bit % 64) & 1;
        seen[bit / 64] |= 1 << (bit % 64);
    }
    repeats as usize > numbers.len() / 8
}

/// Writes nothing and returns false unless a dictionary would take less than `bits` for each
/// number.
fn write_dictionary(numbers: &[u64], bits: f32, range_bits: u32, out: &mut Vec<u8>) -> bool {
    const TRIAL: usize = 256;
    let mut numbering = Numbering::with_capacity(numbers.len().min(2 * TRIAL));
    let mut distinct = Vec::with_capacity(numbers.len().min(TRIAL));
    let mut numbered = Vec::with_capacity(numbers.len());
    for &value in numbers {
        numbered.push(numbering.number_word(value, &mut distinct).into());
        let dense = width(distinct.len() as u64) + 1 >= range_bits;
        if dense || (numbered.len() == TRIAL && distinct.len() > TRIAL - TRIAL / 32) {
            return false;
        }
    }
    let references = references(&numbered);
    let reference_bits: u32 = references.iter().map(|&reference| width(reference) + 1).sum();
    if (distinct.len() as f32 * bits + reference_bits as f32 + 96.0) > numbers.len() as f32 * bits {
        return false;
    }
    out.push(DICTIONARY);
    codes::write(&references, out);
    write_at(&distinct, DEPTH_MAX, out);
    true
}

fn read_at(input: &mut Cursor<'_>, count: usize, depth: u32) -> Option<Vec<u64>> {
    match input.byte().filter(|_| count > 0)? {
        CONSTANT => Some(vec![unzigzag(input.varint()?); count]),
        form @ (OFFSETS | DELTAS | WRAPPED_DELTAS) => {
            let (least, divisor) = (unzigzag(input.varint()?), input.varint()?);
            let mut offsets = match form {
                OFFSETS => codes::read(input, count)?,
                _ => {
                    let (range, mut offset) = (mask(input.count(64)? as u32), input.varint()?);
                    let mut offsets = Vec::with_capacity(count);
                    offsets.push(offset);
                    offsets.extend(codes::read(input, count - 1)?.into_iter().map(|code| {
                        offset =
                            offset.wrapping_add(if form == DELTAS { unzigzag(code) } else { code });
                        offset & range
                    }));
                    offsets
                }
            };
            simd::map(&mut offsets, move |it| it.wrapping_mul(divisor).wrapping_add(least));
            Some(offsets)
        }
        RUNS if depth < DEPTH_MAX => {
            let runs = input.count(count)?;
            let lengths = codes::read(input, runs)?;
            let mut numbers = Vec::with_capacity(count);
            for (value, more) in read_at(input, runs, depth + 1)?.into_iter().zip(lengths) {
                let more = Some(more as usize).filter(|&more| more < count - numbers.len())?;
                numbers.resize(numbers.len() + more + 1, value);
            }
            (numbers.len() == count).then_some(numbers)
        }
        DICTIONARY if depth < DEPTH_MAX => {
            resolve(codes::read(input, count)?, |distinct| read_at(input, distinct, DEPTH_MAX))
        }
        form @ PACKED..PACKED_OFFSETS => read_packed(input, count, 0, form - PACKED),
        form @ PACKED_OFFSETS..SMALL_CONSTANT => {
            let least = unzigzag(input.varint()?);
            read_packed(input, count, least, form - PACKED_OFFSETS)
        }
        form @ SMALL_CONSTANT.. => Some(vec![(form - SMALL_CONSTANT).into(); count]),
        RUNS | DICTIONARY => None,
    }
}
