//! The buffer in which one block is put together, from bytes and from streams of bits.

const CAPACITY: usize = 128 << 10;

/// Writes beyond [`CAPACITY`] wrap around, so that they need no check. Such a block is longer than
/// its content, and is thrown away.
pub struct BlockBuffer {
    bytes: Box<[u8; CAPACITY + 8]>,
    pub len: usize,
}

/// Adds bits from the least significant one upwards.
pub struct BitStream<'a> {
    bytes: &'a mut [u8; CAPACITY + 8],
    len: &'a mut usize,
    at: usize,
    pending: u64,
    pending_bits: u64,
}

impl Default for BlockBuffer {
    fn default() -> BlockBuffer {
        BlockBuffer { bytes: vec![0; CAPACITY + 8].try_into().expect("it is so long"), len: 0 }
    }
}

impl BlockBuffer {
    /// What has been written, if that is less than `bytes_max`.
    pub fn shorter_than(&self, bytes_max: usize) -> Option<&[u8]> {
        (self.len < bytes_max.min(CAPACITY)).then(|| &self.bytes[..self.len])
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.len += bytes.len();
        self.put(self.len - bytes.len(), bytes);
    }

    /// Appends the low `bytes` of a number.
    pub fn push_number(&mut self, number: usize, bytes: usize) {
        self.push(&(number as u64).to_le_bytes()[..bytes]);
    }

    /// Fills in bytes for which room was left.
    pub fn put(&mut self, at: usize, bytes: &[u8]) {
        if let Some(room) = self.bytes.get_mut(at..at + bytes.len()) {
            room.copy_from_slice(bytes);
        }
    }

    #[inline(always)]
    pub fn bits(&mut self) -> BitStream<'_> {
        let BlockBuffer { bytes, len } = self;
        BitStream { bytes, at: *len, len, pending: 0, pending_bits: 0 }
    }
}

impl BitStream<'_> {
    pub const WIDTH_MAX: u64 = 56;

    /// `value` must fit in `width` bits.
    #[inline(always)]
    pub fn push(&mut self, value: u64, width: u64) {
        self.pending |= value.wrapping_shl(self.pending_bits as u32);
        self.pending_bits += width;
        self.bytes[self.at % CAPACITY..][..8].copy_from_slice(&self.pending.to_le_bytes());
        self.at += self.pending_bits as usize / 8;
        self.pending = self.pending.wrapping_shr(self.pending_bits as u32 & !7);
        self.pending_bits &= 7;
    }

    /// Pads the last byte with zeros.
    #[inline(always)]
    pub fn end(mut self) {
        self.push(0, 7);
        *self.len = self.at;
    }

    /// Ends a stream that is read backwards, from the last bit that is set.
    #[inline(always)]
    pub fn end_with_mark(mut self) {
        self.push(1, 1);
        self.end();
    }
}
