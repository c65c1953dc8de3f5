//! The literals section of a block, which has Huffman codes if those pay (RFC 8878, 3.1.1.3.1 and 4.2).

use super::fse::{self, SYMBOLS_MAX, Step, Table};
use super::stream::BlockBuffer;
use crate::simd::vectorized;

const RAW: usize = 0;
const REPEATED: usize = 1;
const CODED: usize = 2;

const CODE_BITS_MAX: u8 = 11;
/// Fewer bytes cannot pay for a table of codes.
const CODED_BYTES_MIN: usize = 64;
/// Codes must save one part in so many, since they also cost every reader time.
const SAVING_DIVISOR: usize = 64;

/// Each byte's code, and its length, which is zero for a byte that never comes.
struct Codes {
    codes: [u64; 256],
    lengths: [u8; 256],
    length_max: u8,
}

/// `table` is only borrowed for its memory.
pub fn write(literals: &[u8], table: &mut Table, out: &mut BlockBuffer) {
    let (start, count) = (out.len, literals.len());
    let header = |kind: usize, out: &mut BlockBuffer| match count {
        ..32 => out.push_number(count << 3 | kind, 1),
        32..4096 => out.push_number(count << 4 | 1 << 2 | kind, 2),
        _ => out.push_number(count << 4 | 3 << 2 | kind, 3),
    };
    if count >= CODED_BYTES_MIN {
        if literals.iter().all(|&byte| byte == literals[0]) {
            header(REPEATED, out);
            return out.push(&literals[..1]);
        }
        if write_coded(literals, table, out).is_some() {
            return;
        }
        out.len = start;
    }
    header(RAW, out);
    out.push(literals);
}

/// Returns `None`, and leaves rubbish in `out`, if codes do not pay.
fn write_coded(literals: &[u8], table: &mut Table, out: &mut BlockBuffer) -> Option<()> {
    let (counts, count) = (counts(literals), literals.len());
    let codes = Codes::of(&counts);
    let bits = counts.iter().zip(codes.lengths).map(|(&count, it)| count as usize * it as usize);
    let counted = counts.iter().sum::<u32>() as usize;
    (bits.sum::<usize>() / 8 < counted - counted / SAVING_DIVISOR).then_some(())?;

    let (format, size_bits) = match count {
        ..1024 => (1, 10),
        1024..16384 => (2, 14),
        _ => (3, 18),
    };
    let (start, header_bytes) = (out.len, format + 2);
    out.len += header_bytes;
    codes.describe(table, out)?;
    let sizes = out.len;
    out.len += 6;
    for (number, quarter) in literals.chunks(count.div_ceil(4)).enumerate() {
        let stream = out.len;
        codes.encode(quarter, out);
        if number < 3 {
            out.put(sizes + 2 * number, &((out.len - stream) as u16).to_le_bytes());
        }
    }
    let bytes = Some(out.len - start - header_bytes).filter(|&bytes| bytes < count)?;
    let header = (bytes as u64) << (4 + size_bits) | (count << 4 | format << 2 | CODED) as u64;
    out.put(start, &header.to_le_bytes()[..header_bytes]);
    Some(())
}

/// How often each byte comes, or numbers in about that proportion. Only a byte that never comes has zero.
fn counts(literals: &[u8]) -> [u32; 256] {
    /// The first so many bytes of each stretch are a sample.
    const SAMPLED: usize = 64;
    const STRETCH: usize = 256;
    const SAMPLED_BYTES_MIN: usize = 16 << 10;
    // Equal bytes in a row would wait for each other in one table.
    let mut tables = [[0u32; 256]; 4];
    let add = |bytes: &[u8], tables: &mut [[u32; 256]; 4]| {
        let (fours, rest) = bytes.as_chunks::<4>();
        for four in fours {
            (0..4).for_each(|at| tables[at][usize::from(four[at])] += 1);
        }
        rest.iter().for_each(|&byte| tables[0][usize::from(byte)] += 1);
    };
    let sum = |tables: &[[u32; 256]; 4]| -> [u32; 256] {
        std::array::from_fn(|byte| tables.iter().map(|table| table[byte]).sum())
    };
    if literals.len() < SAMPLED_BYTES_MIN {
        add(literals, &mut tables);
        return sum(&tables);
    }
    let (stretches, rest) = literals.as_chunks::<STRETCH>();
    stretches.iter().for_each(|stretch| add(&stretch[..SAMPLED], &mut tables));
    // Where nearly every byte comes, it costs little to keep a code for each that the sample lacks.
    let sample = sum(&tables);
    if sample.iter().filter(|&&count| count == 0).count() < 32 {
        return sample.map(|count| count.max(1));
    }
    stretches.iter().for_each(|stretch| add(&stretch[SAMPLED..], &mut tables));
    add(rest, &mut tables);
    sum(&tables)
}

impl Codes {
    /// At least two bytes must have a count.
    fn of(counts: &[u32; 256]) -> Codes {
        let mut sorted = Vec::from_iter((0..).zip(counts).map(|(byte, &count)| count << 8 | byte));
        sorted.retain(|&entry| entry >> 8 > 0);
        sorted.sort_unstable();
        // Rare bytes are counted as more common than they are, until no code is too long.
        let mut count_min = counts.iter().sum::<u32>() >> (CODE_BITS_MAX + 1);
        let depths = loop {
            let depths = depths(sorted.iter().map(|entry| (entry >> 8).max(count_min)));
            if depths[0] <= CODE_BITS_MAX {
                break depths;
            }
            count_min += count_min / 2 + 1;
        };
        let (mut lengths, length_max) = ([0; 256], depths[0]);
        // The longest codes come first, and those of one length are in the order of their bytes.
        let mut next = [0u64; CODE_BITS_MAX as usize + 2];
        let mut of_length = next;
        for (&entry, &depth) in sorted.iter().zip(&depths) {
            lengths[entry as usize % 256] = depth;
            of_length[usize::from(depth)] += 1;
        }
        for length in (1..usize::from(length_max)).rev() {
            next[length] = (next[length + 1] + of_length[length + 1]) / 2;
        }
        let codes = lengths.map(|length| {
            next[usize::from(length)] += 1;
            next[usize::from(length)] - 1
        });
        Codes { codes, lengths, length_max }
    }

    /// States the *weight* of each byte but the last that has a code, which follows from the others.
    /// Returns `None` if the format has no way to.
    fn describe(&self, table: &mut Table, out: &mut BlockBuffer) -> Option<()> {
        const LISTED_MAX: usize = 128;
        let weights = self.lengths.map(|it| if it == 0 { 0 } else { self.length_max + 1 - it });
        let (weights, start) = (&weights[..weights.iter().rposition(|&it| it > 0)?], out.len);
        let listed_bytes = weights.len().div_ceil(2);
        if weights.iter().any(|&weight| weight != weights[0]) {
            out.len += 1;
            encode_weights(weights, table, out);
            let bytes = out.len - start - 1;
            if bytes < if weights.len() > LISTED_MAX { 128 } else { listed_bytes } {
                out.put(start, &[bytes as u8]);
                return Some(());
            }
            out.len = start;
        }
        (weights.len() <= LISTED_MAX).then(|| {
            out.push_number(127 + weights.len(), 1);
            weights.chunks(2).for_each(|two| out.push(&[two[0] << 4 | two.get(1).unwrap_or(&0)]));
        })
    }

    fn encode(&self, literals: &[u8], out: &mut BlockBuffer) {
        vectorized(
            #[inline(always)]
            move || {
                let join = |(bits, width): (u64, u64), &byte: &u8| {
                    let length = self.lengths[usize::from(byte)];
                    let bits = bits.wrapping_shl(length.into()) | self.codes[usize::from(byte)];
                    (bits, width + u64::from(length))
                };
                let ((first, fives), mut stream) = (literals.as_rchunks::<5>(), out.bits());
                for five in fives.iter().rev() {
                    let (bits, width) = five.iter().fold((0, 0), join);
                    stream.push(bits, width);
                }
                let (bits, width) = first.iter().fold((0, 0), join);
                stream.push(bits, width);
                stream.end_with_mark();
            },
        );
    }
}

/// The depth of each leaf in the Huffman tree of `counts`, which ascend. None is deeper than the first.
fn depths(counts: impl Iterator<Item = u32>) -> Vec<u8> {
    let mut nodes = Vec::with_capacity(512);
    nodes.extend(counts);
    let (leaves, mut parents) = (nodes.len(), [0u16; 512]);
    // Inner nodes ascend too, so the least node is the next of the one kind or of the other.
    let (mut leaf, mut inner) = (0, leaves);
    for parent in leaves..2 * leaves - 1 {
        let mut count = 0;
        for _ in 0..2 {
            let is_leaf = leaf < leaves && nodes.get(inner).is_none_or(|&it| nodes[leaf] <= it);
            let least = if is_leaf { &mut leaf } else { &mut inner };
            (parents[*least], count) = (parent as u16, count + nodes[*least]);
            *least += 1;
        }
        nodes.push(count);
    }
    let mut depths = vec![0; nodes.len()];
    for node in (0..nodes.len() - 1).rev() {
        depths[node] = depths[usize::from(parents[node])] + 1;
    }
    depths.truncate(leaves);
    depths
}

/// Two states of one table take turns. There are at least two different `weights`.
fn encode_weights(weights: &[u8], table: &mut Table, out: &mut BlockBuffer) {
    let mut counts = [0; SYMBOLS_MAX];
    weights.iter().for_each(|&weight| counts[usize::from(weight)] += 1);
    table.fit(&counts, 6);
    table.describe(out);
    let (mut bits, mut steps) = (out.bits(), [None::<Step>; 2]);
    for (at, &weight) in weights.iter().enumerate().rev() {
        steps[at % 2] = Some(steps[at % 2].map_or(table.last_step(weight), |next| {
            let step = table.steps().before(next, weight);
            let (value, width) = fse::transition(step, next);
            bits.push(value.into(), width.into());
            step
        }));
    }
    for step in steps.into_iter().rev().flatten() {
        bits.push((step as u8).into(), table.states_log.into());
    }
    bits.end_with_mark();
}
