//! Varints, zigzag encoding and bit packing. Bits are packed from the least significant one
//! upwards, as in Parquet. Runs, blocks and Parquet pages all use these.
//!
//! ```text
//! values of width 3:   a = a2 a1 a0,  b = b2 b1 b0,  c = c2 c1 c0
//! byte 0: c1 c0 b2 b1 b0 a2 a1 a0     byte 1: 0 0 0 0 0 0 0 c2
//! ```

/// The bits needed to hold `value`.
#[inline]
pub fn width(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// A word whose lowest `width` bits are set, for any width up to 64.
#[inline]
pub fn mask(width: u32) -> u64 {
    ((1u128 << (width & 127)) - 1) as u64
}

/// Maps 0, -1, 1, -2, ... (in two's complement) to 0, 1, 2, 3, ..., so that numbers near zero have
/// short varints.
#[inline]
pub fn zigzag(value: u64) -> u64 {
    (value << 1) ^ ((value as i64 >> 63) as u64)
}

#[inline]
pub fn unzigzag(code: u64) -> u64 {
    (code >> 1) ^ (code & 1).wrapping_neg()
}

/// Appends a ULEB128 varint: seven bits in each byte, with the top bit set on all but the last.
#[inline]
pub fn put_varint(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// The length of the varint for `value`.
#[inline]
pub fn varint_bytes(value: u64) -> usize {
    width(value | 1).div_ceil(7) as usize
}

/// As [`put_varint`], but over the start of `out`. Returns the varint's length.
#[inline]
pub fn store_varint(mut value: u64, out: &mut [u8]) -> usize {
    let mut at = 0;
    while value >= 0x80 {
        (out[at], value, at) = (value as u8 | 0x80, value >> 7, at + 1);
    }
    out[at] = value as u8;
    at + 1
}

/// Reads a ULEB128 varint. Returns `None` if it has not ended after 64 bits.
#[inline(always)]
pub fn read_varint<E>(mut next_byte: impl FnMut() -> Result<u8, E>) -> Result<Option<u64>, E> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = next_byte()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

/// Reads a little-endian word at byte `at`. Bytes beyond the end of the slice read as zero.
#[inline]
pub fn load(bytes: &[u8], at: usize) -> u64 {
    #[cold]
    fn load_tail(bytes: &[u8], at: usize) -> u64 {
        let tail = bytes.get(at..).unwrap_or_default();
        tail.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
    }
    // In a loop this is one comparison, where `bytes.get(at..at + 8)` is two.
    match at < bytes.len().saturating_sub(7) {
        // SAFETY: the eight bytes from `at` are within the slice.
        true => u64::from_le_bytes(unsafe { *bytes.as_ptr().add(at).cast() }),
        false => load_tail(bytes, at),
    }
}

/// The most bits that one load or store can move from any bit position.
pub const STEP_BITS: u32 = 56;

/// The `width` bits that start at bit `at`.
#[inline]
pub fn bits_at(bytes: &[u8], at: usize, width: u32) -> u64 {
    let mut word = load(bytes, at / 8) >> (at % 8);
    if width > STEP_BITS {
        word |= load(bytes, at / 8 + 4) << (32 - at % 8);
    }
    word & mask(width)
}

/// The inverse of [`pack`].
pub fn unpack(bytes: &[u8], width: u32, count: usize) -> impl Iterator<Item = u64> {
    (0..count).map(move |index| bits_at(bytes, index * width as usize, width))
}

/// Appends `count` values of `width` bits each. If `values` is shorter, the rest are zero.
#[inline]
pub fn pack(values: impl Iterator<Item = u64>, width: u32, count: usize, out: &mut Vec<u8>) {
    write_bits(
        count * width as usize,
        out,
        #[inline(always)]
        |writer| {
            for value in values {
                writer.put(value, width);
            }
        },
    );
}

/// As [`pack`], but faster for narrow values, because it stores two or four with one write.
#[inline]
pub fn pack_slice<T: Copy + Into<u64>>(values: &[T], width: u32, count: usize, out: &mut Vec<u8>) {
    #[inline(always)]
    fn put_groups<const N: usize>(
        values: &[impl Copy + Into<u64>],
        width: u32,
        writer: &mut BitWriter<'_>,
    ) {
        let (groups, rest) = values.as_chunks::<N>();
        for group in groups {
            let joined =
                group.iter().rev().fold(0, |joined, &value| joined << width | value.into());
            writer.step(joined, N as u32 * width);
        }
        for &value in rest {
            writer.step(value.into(), width);
        }
    }
    write_bits(
        count * width as usize,
        out,
        #[inline(always)]
        |writer| match STEP_BITS.checked_div(width) {
            None => {}
            Some(4..) => put_groups::<4>(values, width, writer),
            Some(2..) => put_groups::<2>(values, width, writer),
            Some(_) => {
                for &value in values {
                    writer.put(value.into(), width);
                }
            }
        },
    );
}

/// Appends room for `bits` bits, rounded up to a whole byte, and lets `write` fill it.
#[inline(always)]
pub fn write_bits(bits: usize, out: &mut Vec<u8>, write: impl FnOnce(&mut BitWriter<'_>)) {
    let start = out.len();
    let end = start + bits.div_ceil(8);
    out.resize(end + 8, 0);
    let bytes = out.as_mut_slice();
    // Shifts by a variable are three times as quick with the newer instructions.
    crate::simd::vectorized(
        #[inline(always)]
        move || write(&mut BitWriter { bytes, at: start, pending: 0, pending_bits: 0 }),
    );
    out.truncate(end);
}

/// Writes bits into a buffer that has eight spare bytes at its end, so that every store can be a
/// whole word.
pub struct BitWriter<'a> {
    bytes: &'a mut [u8],
    at: usize,
    /// The bits of the byte at `at` that have been written so far.
    pending: u64,
    pending_bits: u32,
}

impl BitWriter<'_> {
    /// `value` must fit in `width` bits.
    #[inline(always)]
    pub fn put(&mut self, value: u64, width: u32) {
        if width > STEP_BITS {
            self.step(value & mask(32), 32);
            self.step(value >> 32, width - 32);
        } else {
            self.step(value, width);
        }
    }

    #[inline(always)]
    fn step(&mut self, value: u64, width: u32) {
        self.pending |= value << self.pending_bits;
        self.pending_bits += width;
        self.bytes[self.at..self.at + 8].copy_from_slice(&self.pending.to_le_bytes());
        self.at += self.pending_bits as usize / 8;
        self.pending >>= self.pending_bits & !7;
        self.pending_bits &= 7;
    }
}

/// Reads from the front of untrusted bytes. Each method returns `None` if they are malformed or end
/// too soon.
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline]
    pub fn take(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    #[inline]
    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline]
    pub fn varint(&mut self) -> Option<u64> {
        read_varint(|| self.byte().ok_or(())).ok()?
    }

    /// A varint that may not exceed `max`.
    #[inline]
    pub fn count(&mut self, max: usize) -> Option<usize> {
        usize::try_from(self.varint()?).ok().filter(|&count| count <= max)
    }
}
