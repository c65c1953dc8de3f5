//! Where runs and received blocks are kept: in memory while there is room, and then on scratch.
//!
//! Each set of [`Stashes`] has one file, which is never synced and never grows past its quota, since
//! freed pages are used again. The file is deleted whenever nothing is left in it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};

use lazyjoin_protocol::Fault;
use lazyjoin_rows::ReadAt;

use crate::budget::Room;
use crate::disk::{Disk, write_fault};
use crate::pool::lock;
use crate::quota::{Quota, Reservation};
use crate::traffic::Counters;

/// To write part of a page that has left the page cache, the kernel would first have to read it.
const PAGE_BYTES: u64 = 4096;

pub struct Stashes {
    name: &'static str,
    pub memory: Quota,
    scratch: Quota,
    file: Mutex<Weak<ScratchFile>>,
    disk: Arc<Disk>,
}

/// Bytes in memory or on scratch. Dropping them frees their room at once, and never blocks.
pub struct Stash {
    place: Place,
    _room: Reservation,
}

enum Place {
    Memory(Vec<u8>),
    Scratch(Arc<ScratchFile>, Vec<Range<u64>>),
}

struct ScratchFile {
    /// Taken only on drop.
    open: Option<(File, PathBuf)>,
    free: Mutex<FreeRanges>,
    disk: Arc<Disk>,
}

impl Stashes {
    pub fn new(name: &'static str, room: Room, disk: Arc<Disk>) -> Stashes {
        let (memory, scratch) = (Quota::new(room.memory_bytes), Quota::new(room.scratch_bytes));
        Stashes { name, memory, scratch, file: Mutex::default(), disk }
    }

    /// Keeps `bytes` in memory, or hands them back if there is no room.
    pub fn hold(&self, mut bytes: Vec<u8>) -> Result<Stash, Vec<u8>> {
        let Some(room) = self.memory.reserve(bytes.len() as u64) else { return Err(bytes) };
        bytes.shrink_to_fit();
        Ok(Stash { place: Place::Memory(bytes), _room: room })
    }

    /// Writes `bytes` to scratch, and blocks while it does.
    pub fn spill(&self, bytes: &[u8], counters: &Counters) -> Result<Stash, Fault> {
        let padded = (bytes.len() as u64).next_multiple_of(PAGE_BYTES);
        let room = self.scratch.reserve(padded).ok_or(Fault::ScratchFull)?;
        let file = self.file().map_err(write_fault)?;
        let ranges = lock(&file.free).take(padded);
        let stash = Stash { place: Place::Scratch(file.clone(), ranges.clone()), _room: room };
        for (position, part) in locate(&ranges, 0, bytes.len()) {
            let write = || file.handle().write_all_at(&bytes[part], position);
            self.disk.watch(write).map_err(write_fault)?;
        }
        counters.count(|traffic| traffic.spilled_bytes += bytes.len() as u64);
        Ok(stash)
    }

    fn file(&self) -> io::Result<Arc<ScratchFile>> {
        let mut current = lock(&self.file);
        if let Some(file) = current.upgrade() {
            return Ok(file);
        }
        let open = Some(self.disk.create(self.name)?);
        let file = Arc::new(ScratchFile { open, free: Mutex::default(), disk: self.disk.clone() });
        *current = Arc::downgrade(&file);
        Ok(file)
    }
}

impl ReadAt for Stash {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match &self.place {
            Place::Memory(bytes) => bytes.read_exact_at(buffer, offset),
            Place::Scratch(file, ranges) => {
                let mut filled = 0;
                for (position, part) in locate(ranges, offset, buffer.len()) {
                    filled = part.end;
                    file.handle().read_exact_at(&mut buffer[part], position)?;
                }
                if filled < buffer.len() {
                    Err(io::ErrorKind::UnexpectedEof.into())
                } else {
                    Ok(())
                }
            }
        }
    }
}

/// Maps `length` bytes at `offset` of a stash to positions in its file, each with its part of them.
fn locate(
    ranges: &[Range<u64>],
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, Range<usize>)> {
    let mut passed = 0;
    ranges.iter().filter_map(move |range| {
        let first = passed;
        passed += range.end - range.start;
        let (start, end) = (first.max(offset), passed.min(offset + length as u64));
        let part = || (start - offset) as usize..(end - offset) as usize;
        (start < end).then(|| (range.start + start - first, part()))
    })
}

impl Drop for Stash {
    fn drop(&mut self) {
        if let Place::Scratch(file, ranges) = &mut self.place {
            let mut free = lock(&file.free);
            ranges.drain(..).for_each(|range| free.give(range));
        }
    }
}

impl ScratchFile {
    fn handle(&self) -> &File {
        &self.open.as_ref().expect("the file is open until it is dropped").0
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        if let Some((file, path)) = self.open.take() {
            self.disk.discard(file, path);
        }
    }
}

/// The ends of a file's unused ranges, by their starts. The last one is endless.
struct FreeRanges(BTreeMap<u64, u64>);

impl Default for FreeRanges {
    fn default() -> FreeRanges {
        FreeRanges(BTreeMap::from([(0, u64::MAX)]))
    }
}

impl FreeRanges {
    fn take(&mut self, mut bytes: u64) -> Vec<Range<u64>> {
        let mut taken = Vec::with_capacity(1);
        while bytes > 0 {
            let (start, end) = self.0.pop_first().expect("the last range is endless");
            let cut = end.min(start + bytes);
            if cut < end {
                self.0.insert(cut, end);
            }
            bytes -= cut - start;
            taken.push(start..cut);
        }
        taken
    }

    fn give(&mut self, range: Range<u64>) {
        let end = self.0.remove(&range.end).unwrap_or(range.end);
        let before = self.0.range(..range.start).next_back();
        let start = before.filter(|&(_, &end)| end == range.start).map_or(range.start, |(&s, _)| s);
        self.0.insert(start, end);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn stashes_keep_their_bytes_and_the_file_keeps_to_its_quota(
            steps in prop::collection::vec((1..20_000_usize, any::<Option<usize>>()), 1..60),
        ) {
            let folder = tempfile::tempdir().unwrap();
            let room = Room { memory_bytes: 0, scratch_bytes: 16 * PAGE_BYTES };
            let stashes = Stashes::new("test", room, Arc::new(Disk::new(folder.path().into())));
            let mut kept: Vec<(Stash, Vec<u8>)> = Vec::new();
            for (step, (length, freed)) in steps.into_iter().enumerate() {
                let bytes: Vec<u8> = (0..length).map(|at| (at % 251 + step) as u8).collect();
                let lengths = kept.iter().map(|(_, bytes)| bytes.len()).chain([length]);
                let pages: u64 = lengths.map(|length| (length as u64).div_ceil(PAGE_BYTES)).sum();
                match stashes.spill(&bytes, &Counters::default()) {
                    Ok(stash) => kept.push((stash, bytes)),
                    Err(fault) => prop_assert!(fault == Fault::ScratchFull && pages > 16),
                }
                let file_bytes = stashes.file().unwrap().handle().metadata().unwrap().len();
                prop_assert!(file_bytes <= room.scratch_bytes);
                for (stash, bytes) in &kept {
                    let mut tail = vec![0; bytes.len() - bytes.len() / 3];
                    stash.read_exact_at(&mut tail, bytes.len() as u64 / 3).unwrap();
                    prop_assert!(bytes.ends_with(&tail));
                }
                if let Some(freed) = freed {
                    kept.remove(freed % kept.len());
                }
            }
        }
    }
}
