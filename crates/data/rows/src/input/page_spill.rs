//! Spills decompressed pages that a scan can neither hold in memory nor stream.
//!
//! Some pages must be read out of order: dictionaries, and `BYTE_STREAM_SPLIT` pages. And a table
//! may have more columns than there is memory for decompression streams. A page that outgrows its
//! column's share of memory first takes from a *reserve* that all columns share, and is spilled if
//! that is used up.
//!
//! Spilled bytes are written in slabs of 256 KiB. Each piece of a slab has its own checksum, so
//! that a small read can be verified:
//!
//! ```text
//! slab = 1024 x [240 bytes of the page | xxh3 of them, seeded by the piece's index: 8 bytes]
//! ```

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;

use super::parked::Parked;
use super::{Result, corrupt_scratch};
use crate::ReadAt;
use crate::xxh3::xxh3_64_with_seed;

pub type PageSpiller = Rc<dyn SpillPages>;

/// Stores bytes until the returned handle is dropped.
pub trait SpillPages {
    /// For a slab that the reader cannot do without. It goes on disk if it can.
    fn spill(&self, slab: Vec<u8>) -> Box<dyn ReadAt>;

    /// Whether a disk has room to spare for a page of this size, which could be decompressed again instead.
    fn may_park(&self, _bytes: usize) -> bool {
        false
    }

    fn park(&self, _page: &[u8]) -> Option<Box<dyn ReadAt>> {
        None
    }
}

impl<F: Fn(Vec<u8>) -> Box<dyn ReadAt>> SpillPages for F {
    fn spill(&self, slab: Vec<u8>) -> Box<dyn ReadAt> {
        self(slab)
    }
}

/// Pieces are small, because looking up one value reads and checks a whole one. With any more bytes, xxh3
/// would take a way that is slow to begin.
const PIECE_BYTES: usize = 240;
const SUM_BYTES: usize = 8;
const SLAB_PIECES: usize = 1024;
const SLAB_BYTES: usize = SLAB_PIECES * PIECE_BYTES;

/// The reserve and the spiller of one reader. Clones share both.
#[derive(Clone)]
pub struct PageSpill {
    page_spiller: PageSpiller,
    reserve_bytes: Rc<Cell<usize>>,
    /// So much of the reserve is only for pages that would otherwise be spilled.
    essential_bytes: usize,
    /// Keeps small data pages out of the reserve. Once spilled they are read in order, and a dictionary is not.
    pub favours_dictionaries: bool,
}

/// Memory taken from the reserve, which is returned when this is dropped.
#[derive(Default)]
pub struct Reservation {
    reserve_bytes: Rc<Cell<usize>>,
    bytes: usize,
}

/// A spilled page: bytes that can be appended to, and read at any offset.
pub struct Spilled {
    page_spiller: PageSpiller,
    slabs: Vec<Box<dyn ReadAt>>,
    /// The bytes after the last slab, which are not yet enough for another.
    tail: Vec<u8>,
    spilled_bytes: usize,
    /// The index and bytes of the piece that was read last. The next look-up is often in the same
    /// one.
    last_piece: RefCell<Option<(usize, [u8; PIECE_BYTES])>>,
}

/// A spiller that keeps slabs in memory, for callers that have no scratch disk.
pub fn page_spiller_in_memory() -> PageSpiller {
    Rc::new(|bytes: Vec<u8>| Box::new(bytes) as Box<dyn ReadAt>)
}

impl PageSpill {
    pub fn new(page_spiller: PageSpiller, reserve_bytes: usize) -> PageSpill {
        PageSpill {
            page_spiller,
            reserve_bytes: Rc::new(Cell::new(reserve_bytes)),
            essential_bytes: reserve_bytes / 2,
            favours_dictionaries: false,
        }
    }

    /// Takes `bytes` from the reserve, or returns `None` if it has too few left.
    pub fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        self.reserve_bytes.set(self.reserve_bytes.get().checked_sub(bytes)?);
        Some(Reservation { reserve_bytes: self.reserve_bytes.clone(), bytes })
    }

    /// Raises a reservation to `bytes`, for something that only saves time. Returns whether there was room to spare.
    pub fn try_spare(&self, reservation: &mut Reservation, bytes: usize) -> bool {
        let (added, left) = (bytes.saturating_sub(reservation.bytes), self.reserve_bytes.get());
        let has_room = added <= left.saturating_sub(self.essential_bytes);
        if has_room {
            self.reserve_bytes.set(left - added);
            reservation.bytes += added;
        }
        has_room
    }

    pub fn may_park(&self, bytes: usize) -> bool {
        self.page_spiller.may_park(bytes)
    }

    /// Parks the page from `start` on.
    pub fn park(&self, page: &[u8], start: usize) -> Option<Parked> {
        Some(Parked::new(page, start, self.page_spiller.park(&page[start..])?))
    }

    /// Starts an empty spilled page.
    pub fn begin(&self) -> Spilled {
        let (page_spiller, last_piece) = (self.page_spiller.clone(), RefCell::default());
        Spilled { page_spiller, slabs: Vec::new(), tail: Vec::new(), spilled_bytes: 0, last_piece }
    }
}

impl Reservation {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.reserve_bytes.set(self.reserve_bytes.get() + self.bytes);
    }
}

impl Spilled {
    pub fn len(&self) -> usize {
        self.spilled_bytes + self.tail.len()
    }

    pub fn append(&mut self, mut bytes: &[u8]) {
        assert!(self.spilled_bytes.is_multiple_of(SLAB_BYTES), "it was sealed");
        while !bytes.is_empty() {
            let (now, later) = bytes.split_at(bytes.len().min(SLAB_BYTES - self.tail.len()));
            self.tail.extend_from_slice(now);
            if self.tail.len() == SLAB_BYTES {
                self.seal();
            }
            bytes = later;
        }
    }

    /// Spills the tail. Nothing can be appended after a tail that was less than a slab.
    pub fn seal(&mut self) {
        let tail = std::mem::take(&mut self.tail);
        if tail.is_empty() {
            return;
        }
        let mut slab =
            Vec::with_capacity(tail.len().div_ceil(PIECE_BYTES) * (PIECE_BYTES + SUM_BYTES));
        for (piece, bytes) in (self.spilled_bytes / PIECE_BYTES..).zip(tail.chunks(PIECE_BYTES)) {
            let start = slab.len();
            slab.extend_from_slice(bytes);
            slab.resize(start + PIECE_BYTES, 0);
            slab.extend(checksum(&slab[start..], piece));
        }
        self.spilled_bytes += tail.len();
        self.slabs.push(self.page_spiller.spill(slab));
    }

    /// Fills `out` with the bytes at `offset`, and verifies those that come from a slab.
    pub fn read(&self, mut out: &mut [u8], mut offset: usize) -> Result<()> {
        assert!(offset + out.len() <= self.len(), "a read passes the end");
        let mut last_piece = self.last_piece.borrow_mut();
        while !out.is_empty() && offset < self.spilled_bytes {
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
            out.copy_from_slice(&self.tail[offset - self.spilled_bytes..][..out.len()]);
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

    fn filled(page_spiller: PageSpiller, bytes: &[u8]) -> Spilled {
        let mut spilled = PageSpill::new(page_spiller, 0).begin();
        bytes.chunks(70_001).for_each(|part| spilled.append(part));
        spilled
    }

    #[test]
    fn any_range_reads_back_before_and_after_sealing() {
        let bytes: Vec<_> = (0..2 * SLAB_BYTES + 999).map(|at| (at % 251) as u8).collect();
        let mut spilled = filled(page_spiller_in_memory(), &bytes);
        let cuts = [0, 1, PIECE_BYTES, SLAB_BYTES - 1, 2 * SLAB_BYTES + 3, bytes.len()];
        for _ in 0..2 {
            for (start, end) in cuts.iter().flat_map(|&start| cuts.map(|end| (start, end))) {
                let mut read = vec![0; end.saturating_sub(start)];
                spilled.read(&mut read, start).unwrap();
                assert!(read == bytes[start..end.max(start)], "{start}..{end}");
            }
            spilled.seal();
        }
    }

    #[test]
    fn a_flipped_bit_is_noticed() {
        let flip: PageSpiller = Rc::new(|mut bytes: Vec<u8>| -> Box<dyn ReadAt> {
            bytes[300] ^= 1;
            Box::new(bytes)
        });
        let spilled = filled(flip, &vec![7; SLAB_BYTES]);
        assert!(spilled.read(&mut [0; 9], 0).is_ok());
        assert!(spilled.read(&mut [0; 9], 245).is_err());
    }
}
