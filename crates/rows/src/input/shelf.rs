//! Where a scan puts decompressed pages that it can neither hold nor stream.
//!
//! Some pages must be read out of order: dictionaries, and values whose bytes are split into lanes.
//! And a table may have more columns than there is memory for streams. A page that outgrows its
//! column's share first borrows from a reserve that all columns share, and is otherwise *shelved*.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Result, corrupt_scratch};
use crate::ReadAt;

/// Keeps bytes until the result is dropped, preferably not in memory.
pub type Stow = Rc<dyn Fn(Vec<u8>) -> Box<dyn ReadAt>>;

/// Each piece is followed by its checksum. They are small, since a look-up reads a whole one.
const PIECE_BYTES: usize = 248;
const SUM_BYTES: usize = 8;
const SLAB_PIECES: usize = 1024;
const SLAB_BYTES: usize = SLAB_PIECES * PIECE_BYTES;

#[derive(Clone)]
pub struct Shelf {
    stow: Stow,
    reserve_bytes: Rc<Cell<usize>>,
}

/// Part of the reserve, until it is dropped.
#[derive(Default)]
pub struct Lease {
    reserve_bytes: Rc<Cell<usize>>,
    bytes: usize,
}

/// Bytes that can be appended to, and read anywhere.
pub struct Shelved {
    stow: Stow,
    slabs: Vec<Box<dyn ReadAt>>,
    /// What follows the slabs, and is not yet enough for another.
    tail: Vec<u8>,
    stowed_bytes: usize,
    /// The number and bytes of the piece that was read last. The next look-up is often in it.
    last_piece: RefCell<Option<(usize, [u8; PIECE_BYTES])>>,
}

/// For callers that have no scratch.
pub fn stow_in_memory() -> Stow {
    Rc::new(|bytes| Box::new(bytes))
}

impl Shelf {
    pub fn new(stow: Stow, reserve_bytes: usize) -> Shelf {
        Shelf { stow, reserve_bytes: Rc::new(Cell::new(reserve_bytes)) }
    }

    pub fn borrow(&self, bytes: usize) -> Option<Lease> {
        self.reserve_bytes.set(self.reserve_bytes.get().checked_sub(bytes)?);
        Some(Lease { reserve_bytes: self.reserve_bytes.clone(), bytes })
    }

    pub fn begin(&self) -> Shelved {
        Shelved {
            stow: self.stow.clone(),
            slabs: Vec::new(),
            tail: Vec::new(),
            stowed_bytes: 0,
            last_piece: RefCell::default(),
        }
    }
}

impl Lease {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.reserve_bytes.set(self.reserve_bytes.get() + self.bytes);
    }
}

impl Shelved {
    pub fn len(&self) -> usize {
        self.stowed_bytes + self.tail.len()
    }

    pub fn append(&mut self, mut bytes: &[u8]) {
        assert!(self.stowed_bytes.is_multiple_of(SLAB_BYTES), "it was sealed");
        while !bytes.is_empty() {
            let (now, later) = bytes.split_at(bytes.len().min(SLAB_BYTES - self.tail.len()));
            self.tail.extend_from_slice(now);
            if self.tail.len() == SLAB_BYTES {
                self.seal();
            }
            bytes = later;
        }
    }

    /// Stows the tail. Nothing can be appended after a tail that was less than a slab.
    pub fn seal(&mut self) {
        let tail = std::mem::take(&mut self.tail);
        if tail.is_empty() {
            return;
        }
        let mut slab =
            Vec::with_capacity(tail.len().div_ceil(PIECE_BYTES) * (PIECE_BYTES + SUM_BYTES));
        for (piece, bytes) in (self.stowed_bytes / PIECE_BYTES..).zip(tail.chunks(PIECE_BYTES)) {
            let start = slab.len();
            slab.extend_from_slice(bytes);
            slab.resize(start + PIECE_BYTES, 0);
            slab.extend(checksum(&slab[start..], piece));
        }
        self.stowed_bytes += tail.len();
        self.slabs.push((self.stow)(slab));
    }

    pub fn read(&self, mut out: &mut [u8], mut offset: usize) -> Result<()> {
        assert!(offset + out.len() <= self.len(), "a read passes the end");
        let mut last_piece = self.last_piece.borrow_mut();
        while !out.is_empty() && offset < self.stowed_bytes {
            if let Some((_, bytes)) = last_piece.as_ref().filter(|it| it.0 == offset / PIECE_BYTES)
            {
                let count = io::Read::read(&mut &bytes[offset % PIECE_BYTES..], out)?;
                (out, offset) = (&mut out[count..], offset + count);
                continue;
            }
            let (slab, within) = (offset / SLAB_BYTES, offset % SLAB_BYTES);
            let end = (within + out.len()).min(SLAB_BYTES);
            let pieces = within / PIECE_BYTES..end.div_ceil(PIECE_BYTES);
            let mut stored = vec![0; pieces.len() * (PIECE_BYTES + SUM_BYTES)];
            let position = pieces.start * (PIECE_BYTES + SUM_BYTES);
            self.slabs[slab].read_exact_at(&mut stored, position as u64)?;
            for stored in stored.chunks(PIECE_BYTES + SUM_BYTES) {
                let (bytes, stated) = stored.split_at(PIECE_BYTES);
                if stated != checksum(bytes, offset / PIECE_BYTES) {
                    return Err(corrupt_scratch());
                }
                let count = io::Read::read(&mut &bytes[offset % PIECE_BYTES..], out)?;
                if count == out.len() {
                    *last_piece = bytes.try_into().ok().map(|bytes| (offset / PIECE_BYTES, bytes));
                }
                (out, offset) = (&mut out[count..], offset + count);
            }
        }
        if !out.is_empty() {
            out.copy_from_slice(&self.tail[offset - self.stowed_bytes..][..out.len()]);
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.tail.capacity()
    }
}

fn checksum(piece: &[u8], index: usize) -> [u8; SUM_BYTES] {
    xxh3_64_with_seed(piece, index as u64).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filled(stow: Stow, bytes: &[u8]) -> Shelved {
        let mut shelved = Shelf::new(stow, 0).begin();
        bytes.chunks(70_001).for_each(|part| shelved.append(part));
        shelved
    }

    #[test]
    fn any_range_reads_back_before_and_after_sealing() {
        let bytes: Vec<_> = (0..2 * SLAB_BYTES + 999).map(|at| (at % 251) as u8).collect();
        let mut shelved = filled(stow_in_memory(), &bytes);
        let cuts = [0, 1, PIECE_BYTES, SLAB_BYTES - 1, 2 * SLAB_BYTES + 3, bytes.len()];
        for _ in 0..2 {
            for (start, end) in cuts.iter().flat_map(|&start| cuts.map(|end| (start, end))) {
                let mut read = vec![0; end.saturating_sub(start)];
                shelved.read(&mut read, start).unwrap();
                assert!(read == bytes[start..end.max(start)], "{start}..{end}");
            }
            shelved.seal();
        }
    }

    #[test]
    fn a_flipped_bit_is_noticed() {
        let flip: Stow = Rc::new(|mut bytes| {
            bytes[300] ^= 1;
            Box::new(bytes)
        });
        let shelved = filled(flip, &vec![7; SLAB_BYTES]);
        assert!(shelved.read(&mut [0; 9], 0).is_ok());
        assert!(shelved.read(&mut [0; 9], 245).is_err());
    }
}
