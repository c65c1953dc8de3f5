//! The end of a decompressed page, which waits on scratch, since reading it back takes a tenth of
//! the time of decompressing it again. It is only a cache: the file still has the page.

use crate::ReadAt;
use crate::xxh3::xxh3_64;

/// It is read and checked in parts of this size.
pub const PART_BYTES: usize = 16 << 10;

pub struct Parked {
    bytes: Box<dyn ReadAt>,
    /// Where in the page they begin.
    start: usize,
    /// The checksum of each part.
    sums: Vec<u64>,
}

impl Parked {
    pub fn new(page: &[u8], start: usize, bytes: Box<dyn ReadAt>) -> Parked {
        Parked { bytes, start, sums: page[start..].chunks(PART_BYTES).map(xxh3_64).collect() }
    }

    /// Fills `out` with the parts at `offset` in the page. False if they are lost or damaged.
    pub fn read(&self, out: &mut [u8], offset: usize) -> bool {
        let offset = offset - self.start;
        self.bytes.read_exact_at(out, offset as u64).is_ok()
            && (offset / PART_BYTES..)
                .zip(out.chunks(PART_BYTES))
                .all(|(number, part)| xxh3_64(part) == self.sums[number])
    }
}
