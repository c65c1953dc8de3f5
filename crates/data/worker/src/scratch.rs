//! Scratch space: the disk that holds whatever does not fit in memory while a join runs.
//!
//! Each [`Scratch`] has one file, which it hands out as [`Extent`]s. The file is never synced, and
//! never grows past the quota, because freed ranges are used again. It is deleted whenever no extent
//! is left in it. Nothing here detects damage: all that is stored carries checksums of its own.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};

use lazyjoin_protocol::Fault;
use lazyjoin_rows::ReadAt;

use crate::aligned::{AlignedWriter, WRITE_BYTES};
use crate::disk::{Disk, write_fault};
use crate::pool::lock;
use crate::quota::{Quota, Reservation};
use crate::traffic::Counters;

/// Extents are whole pages. To write part of a page that is not cached, the kernel would read it first.
const PAGE_BYTES: u64 = 4096;

pub struct Scratch {
    /// The start of the file's name.
    name: &'static str,
    pub quota: Quota,
    file: Mutex<Weak<ScratchFile>>,
    disk: Arc<Disk>,
}

/// Bytes on scratch. Dropping them frees their space at once, and never blocks.
pub struct Extent {
    file: Arc<ScratchFile>,
    /// Where the bytes lie in the file, in order. There is one range unless the file is fragmented.
    ranges: Vec<Range<u64>>,
    space: Reservation,
}

struct ExtentWriter<'a> {
    scratch: &'a Scratch,
    extent: Extent,
    written_bytes: u64,
}

struct ScratchFile {
    /// Taken only on drop.
    open: Option<(File, PathBuf)>,
    free: Mutex<FreeRanges>,
    disk: Arc<Disk>,
}

impl Scratch {
    pub fn new(name: &'static str, bytes_max: u64, disk: Arc<Disk>) -> Scratch {
        Scratch { name, quota: Quota::new(bytes_max), file: Mutex::default(), disk }
    }

    /// The largest extent that the quota has room for now.
    pub fn free_bytes(&self) -> u64 {
        self.quota.free_bytes() / PAGE_BYTES * PAGE_BYTES
    }

    /// The part of the quota that the file has not grown into. Blocks.
    pub fn untouched_bytes(&self) -> u64 {
        let file = lock(&self.file).upgrade();
        let bytes = file.map_or(Ok(0), |it| it.handle().metadata().map(|it| it.len()));
        self.quota.bytes_max().saturating_sub(bytes.unwrap_or(u64::MAX))
    }

    /// Stores `parts` end to end. Blocks.
    pub fn write(&self, parts: &[impl AsRef<[u8]>], counters: &Counters) -> Result<Extent, Fault> {
        let bytes = parts.iter().map(|part| part.as_ref().len() as u64).sum();
        let write_all =
            |out: &mut dyn Write| parts.iter().try_for_each(|part| out.write_all(part.as_ref()));
        Ok(self.write_with(bytes, counters, write_all)?.0)
    }

    /// Stores what `produce` writes, and returns its result too. The first `expected_bytes` are
    /// allocated together, so that they can be read back in one piece. Blocks.
    pub fn write_with<T>(
        &self,
        expected_bytes: u64,
        counters: &Counters,
        produce: impl FnOnce(&mut dyn Write) -> io::Result<T>,
    ) -> Result<(Extent, T), Fault> {
        let file = self.file().map_err(write_fault)?;
        let extent = Extent { file, ranges: Vec::new(), space: self.quota.charge(0) };
        let mut writer = ExtentWriter { scratch: self, extent, written_bytes: 0 };
        writer.grow_to(expected_bytes)?;
        // A short extent is one write, wherever it lies.
        let first = writer.extent.ranges.first().filter(|_| expected_bytes > WRITE_BYTES as u64);
        let position = first.map_or(0, |range| range.start);
        let mut out = AlignedWriter::new(writer, position, expected_bytes as usize);
        let produced = produce(&mut out).map_err(write_fault)?;
        let writer = out.finish().map_err(write_fault)?;
        counters.count(|traffic| traffic.spilled_bytes += writer.written_bytes);
        Ok((writer.extent, produced))
    }

    fn file(&self) -> io::Result<Arc<ScratchFile>> {
        let mut current = lock(&self.file);
        if let Some(file) = current.upgrade() {
            return Ok(file);
        }
        let (file, path) = self.disk.create(self.name)?;
        // Readers ask for exactly what they need, so the kernel's read-ahead would be wasted.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random).ok();
        let (open, disk) = (Some((file, path)), self.disk.clone());
        let file = Arc::new(ScratchFile { open, free: Mutex::default(), disk });
        *current = Arc::downgrade(&file);
        Ok(file)
    }
}

impl ExtentWriter<'_> {
    fn grow_to(&mut self, bytes: u64) -> Result<(), Fault> {
        let Extent { file, ranges, space } = &mut self.extent;
        let lacking = bytes.next_multiple_of(PAGE_BYTES).saturating_sub(space.bytes() as u64);
        if lacking > 0 {
            space.absorb(self.scratch.quota.reserve(lacking).ok_or(Fault::ScratchFull)?);
            for range in lock(&file.free).take(lacking, self.scratch.quota.bytes_max()) {
                match ranges.last_mut() {
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => ranges.push(range),
                }
            }
        }
        Ok(())
    }
}

impl Write for ExtentWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(4 * WRITE_BYTES)];
        self.grow_to(self.written_bytes + bytes.len() as u64).map_err(io::Error::other)?;
        let file = &self.extent.file;
        for (position, part) in self.extent.locate(self.written_bytes, bytes.len()) {
            file.disk.watch(|| file.handle().write_all_at(&bytes[part], position))?;
        }
        file.disk.note_bytes(bytes.len());
        self.written_bytes += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Extent {
    /// Has the kernel start to fetch a range, and does not wait for it.
    pub fn request(&self, range: Range<u64>) {
        for (position, part) in self.locate(range.start, (range.end - range.start) as usize) {
            let range = position..position + part.len() as u64;
            self.file.disk.watch(|| lazyjoin_rows::DiskFile::request(self.file.handle(), range));
        }
    }

    /// Maps `length` bytes at `offset` to positions in the file, each with its part of those bytes.
    fn locate(&self, offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
        let mut passed = 0;
        self.ranges.iter().filter_map(move |range| {
            let first = passed;
            passed += range.end - range.start;
            let (start, end) = (first.max(offset), passed.min(offset + length as u64));
            let part = || (start - offset) as usize..(end - offset) as usize;
            (start < end).then(|| (range.start + start - first, part()))
        })
    }
}

impl ReadAt for Extent {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if offset + buffer.len() as u64 > self.space.bytes() as u64 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for (position, part) in self.locate(offset, buffer.len()) {
            self.file
                .disk
                .watch(|| self.file.handle().read_exact_at(&mut buffer[part], position))?;
        }
        self.file.disk.note_bytes(buffer.len());
        Ok(())
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        let mut free = lock(&self.file.free);
        self.ranges.drain(..).for_each(|range| free.give_back(range));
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

/// The unused ranges of a file, as a map from start to end. The last one is endless.
struct FreeRanges(BTreeMap<u64, u64>);

impl Default for FreeRanges {
    fn default() -> FreeRanges {
        FreeRanges(BTreeMap::from([(0, u64::MAX)]))
    }
}

impl FreeRanges {
    /// Takes the first range that holds all of `bytes` below `file_bytes_max`. If there is none, it
    /// takes the lowest ranges, however small, so that the file still keeps within its quota.
    fn take(&mut self, mut bytes: u64, file_bytes_max: u64) -> Vec<Range<u64>> {
        let fitting =
            self.0.iter().find(|&(&start, &end)| start + bytes <= end.min(file_bytes_max));
        let from = fitting.map_or(0, |(&start, _)| start);
        let mut taken = Vec::with_capacity(1);
        while bytes > 0 {
            let (&start, &end) = self.0.range(from..).next().expect("the last range is endless");
            let cut = end.min(start + bytes);
            self.0.remove(&start);
            if cut < end {
                self.0.insert(cut, end);
            }
            bytes -= cut - start;
            taken.push(start..cut);
        }
        taken
    }

    fn give_back(&mut self, range: Range<u64>) {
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
        fn extents_keep_their_bytes_and_the_file_keeps_to_its_quota(
            steps in prop::collection::vec((1..20_000_usize, any::<Option<usize>>()), 1..60),
        ) {
            let folder = tempfile::tempdir().unwrap();
            let scratch = Scratch::new("test", 16 * PAGE_BYTES, Arc::new(Disk::new(folder.path().into())));
            let mut kept: Vec<(Extent, Vec<u8>)> = Vec::new();
            for (step, (length, freed)) in steps.into_iter().enumerate() {
                let bytes: Vec<u8> = (0..length).map(|at| (at % 251 + step) as u8).collect();
                let lengths = kept.iter().map(|(_, bytes)| bytes.len()).chain([length]);
                let pages: u64 = lengths.map(|length| (length as u64).div_ceil(PAGE_BYTES)).sum();
                // Some extents are allocated at once, and the others grow as they are written.
                let expected_bytes = (length / (1 + step % 3)) as u64;
                let write = |out: &mut dyn Write| bytes.chunks(3000).try_for_each(|it| out.write_all(it));
                match scratch.write_with(expected_bytes, &Counters::default(), write) {
                    Ok((extent, ())) => kept.push((extent, bytes)),
                    Err(fault) => prop_assert!(fault == Fault::ScratchFull && pages > 16),
                }
                let file_bytes = scratch.file().unwrap().handle().metadata().unwrap().len();
                prop_assert!(file_bytes <= 16 * PAGE_BYTES);
                for (extent, bytes) in &kept {
                    let mut tail = vec![0; bytes.len() - bytes.len() / 3];
                    extent.read_exact_at(&mut tail, bytes.len() as u64 / 3).unwrap();
                    prop_assert!(bytes.ends_with(&tail));
                }
                if let Some(freed) = freed {
                    kept.remove(freed % kept.len());
                }
            }
        }
    }
}
