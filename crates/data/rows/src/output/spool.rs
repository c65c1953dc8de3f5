//! Keeps what a file's end will need in bounded memory: all but the latest bytes are compressed into a
//! temporary file.

use std::io;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use crate::column::reserve;
use crate::{JoinError, Scratch};

/// It is enough for a few row groups of the widest table, which repeat each other's column names.
pub const PACK_BYTES: usize = 512 << 10;

/// A sequence of records that is appended to, and then read any number of times.
pub struct Spool {
    /// The earlier records, which are in `scratch`.
    packs: Vec<Pack>,
    scratch: Box<dyn Scratch>,
    latest: Vec<u8>,
}

/// Some whole records, compressed.
struct Pack {
    range: Range<u64>,
    checksum: u64,
    unpacked_bytes: usize,
}

impl Spool {
    pub fn new(scratch: Box<dyn Scratch>) -> Spool {
        Spool { packs: Vec::new(), scratch, latest: Vec::new() }
    }

    pub fn memory_bytes(&self) -> usize {
        self.latest.capacity() + self.packs.capacity() * size_of::<Pack>()
    }

    /// Appends one record, which is `parts` end to end.
    pub fn push(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        reserve(&mut self.latest, parts.iter().map(|part| part.len()).sum());
        parts.iter().for_each(|part| self.latest.extend_from_slice(part));
        if self.latest.len() >= PACK_BYTES {
            let pack = zstd::bulk::compress(&self.latest, 1).expect("any bytes compress");
            self.scratch.write_all(&pack).and_then(|()| self.scratch.flush())?;
            let start = self.packs.last().map_or(0, |it| it.range.end);
            self.packs.push(Pack {
                range: start..start + pack.len() as u64,
                checksum: xxh3_64(&pack),
                unpacked_bytes: self.latest.len(),
            });
            self.latest.clear();
        }
        Ok(())
    }

    /// Passes all records to `visit` in order, some whole ones at a time.
    pub fn read(
        &self,
        mut visit: impl FnMut(&[u8]) -> Result<(), JoinError>,
    ) -> Result<(), JoinError> {
        for pack in &self.packs {
            let bytes = self.scratch.read_range(pack.range.clone()).map_err(JoinError::Read)?;
            if xxh3_64(&bytes) != pack.checksum {
                return Err(JoinError::Read(io::Error::other("a footer was damaged on the disk")));
            }
            let records = zstd::bulk::decompress(&bytes, pack.unpacked_bytes);
            visit(&records.expect("it was compressed here"))?;
        }
        visit(&self.latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_that_are_damaged_on_the_disk_are_not_read() {
        let mut spool = Spool::new(crate::scratch_in_memory());
        (0..PACK_BYTES).for_each(|number| spool.push(&[&number.to_le_bytes()]).unwrap());
        assert!(spool.read(|_| Ok(())).is_ok());

        let end = spool.packs.last().unwrap().range.end;
        let mut stored = spool.scratch.read_range(0..end).unwrap();
        stored[end as usize / 2] ^= 1;
        spool.scratch = Box::new(stored);
        assert!(matches!(spool.read(|_| Ok(())), Err(JoinError::Read(_))));
    }
}
