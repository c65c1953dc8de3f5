//! A file that lies far away, where every request costs as much as reading some megabytes.
//!
//! Readers take small steps in many columns by turns. So the columns that are wanted of the next
//! row groups are fetched first, in as few requests as can be, and kept in scratch until they are
//! read. What is not wanted is not fetched.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use xxhash_rust::xxh3::xxh3_64;

use super::verified::PIECE_BYTES;
use super::{Result, corrupt, corrupt_scratch};
use crate::ReadAt;

/// Enough for most footers, and for the length that follows them.
const TAIL_BYTES: u64 = 64 << 10;
/// A gap is cheaper to read than to go round, up to this size.
const GAP_BYTES_MAX: u64 = 128 << 10;
/// Small row groups are fetched together, up to this size.
const AHEAD_BYTES: u64 = 16 << 20;
const SLAB_BYTES: usize = 256 << 10;

/// Bytes that never change, or else fail to be fetched with [`super::FileError::Changed`].
pub trait Remote {
    fn bytes(&self) -> u64;

    /// Shows all of `range` to `sink`, in order, and returns the first error of either.
    fn fetch(&self, range: Range<u64>, sink: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>;

    /// Keeps bytes outside memory until the result is dropped.
    fn stow(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>>;
}

pub struct RemoteFile {
    remote: Rc<dyn Remote>,
    tail: Vec<u8>,
    /// In order, and each from the start of a piece.
    held: RefCell<Vec<Held>>,
}

struct Held {
    range: Range<u64>,
    slabs: Vec<Box<dyn ReadAt>>,
    /// One for each piece, since scratch can be damaged.
    sums: Vec<u32>,
}

impl RemoteFile {
    pub fn open(remote: Rc<dyn Remote>) -> Result<RemoteFile> {
        let tail = fetch(&*remote, remote.bytes().saturating_sub(TAIL_BYTES)..remote.bytes())?;
        Ok(RemoteFile { remote, tail, held: RefCell::default() })
    }

    pub fn len(&self) -> u64 {
        self.remote.bytes()
    }

    pub fn memory_bytes(&self) -> usize {
        let sums: usize = self.held.borrow().iter().map(|held| held.sums.len()).sum();
        // A connection buffers about two slabs, beside the one that is being filled.
        self.tail.len() + 8 * sums + 3 * SLAB_BYTES
    }

    /// The first of `groups` is about to be read, and the others later. Each is a list of ranges.
    pub fn prepare(&self, mut groups: impl Iterator<Item = Vec<Range<u64>>>) -> Result<()> {
        let mut wanted = groups.next().unwrap_or_default();
        let mut held = self.held.borrow_mut();
        let is_here = |range| self.in_tail(range).is_some() || find(&held, range).is_some();
        if wanted.iter().all(is_here) {
            return Ok(());
        }
        let size = |ranges: &[Range<u64>]| ranges.iter().map(|it| it.end - it.start).sum::<u64>();
        let mut wanted_bytes = size(&wanted);
        for later in groups {
            wanted_bytes += size(&later);
            if wanted_bytes > AHEAD_BYTES {
                break;
            }
            wanted.extend(later);
        }
        held.clear();
        for range in coalesce(wanted, self.len()) {
            held.push(self.hold(range)?);
        }
        Ok(())
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        if range.start > range.end || range.end > self.len() {
            return Err(corrupt("it points beyond its own end"));
        }
        if let Some(bytes) = self.in_tail(&range) {
            return Ok(bytes.to_vec());
        }
        match find(&self.held.borrow(), &range) {
            Some(held) => held.read(range),
            None => fetch(&*self.remote, range),
        }
    }

    fn in_tail(&self, range: &Range<u64>) -> Option<&[u8]> {
        let start = range.start.checked_sub(self.len() - self.tail.len() as u64)?;
        self.tail.get(start as usize..)?.get(..(range.end - range.start) as usize)
    }

    fn hold(&self, range: Range<u64>) -> Result<Held> {
        let mut held = Held { range: range.clone(), slabs: Vec::new(), sums: Vec::new() };
        let (mut slab, mut unfetched) = (Vec::new(), range.end - range.start);
        self.remote.fetch(range, &mut |mut bytes| {
            while !bytes.is_empty() {
                let (now, later) = bytes.split_at(bytes.len().min(SLAB_BYTES - slab.len()));
                slab.extend_from_slice(now);
                (bytes, unfetched) = (later, unfetched - now.len() as u64);
                if slab.len() == SLAB_BYTES || unfetched == 0 {
                    held.sums
                        .extend(slab.chunks(PIECE_BYTES as usize).map(|it| xxh3_64(it) as u32));
                    held.slabs.push(self.remote.stow(&slab)?);
                    slab.clear();
                }
            }
            Ok(())
        })?;
        Ok(held)
    }
}

impl Held {
    fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let within = |at: u64| (at.min(self.range.end) - self.range.start) as usize;
        let start = within(range.start - range.start % PIECE_BYTES);
        let mut bytes = vec![0; within(range.end.next_multiple_of(PIECE_BYTES)) - start];
        let (mut unread, mut at) = (&mut bytes[..], start);
        while !unread.is_empty() {
            let (now, later) = unread.split_at_mut(unread.len().min(SLAB_BYTES - at % SLAB_BYTES));
            self.slabs[at / SLAB_BYTES].read_exact_at(now, (at % SLAB_BYTES) as u64)?;
            (at, unread) = (at + now.len(), later);
        }
        let sums = &self.sums[start / PIECE_BYTES as usize..];
        if bytes.chunks(PIECE_BYTES as usize).zip(sums).any(|(it, &sum)| xxh3_64(it) as u32 != sum)
        {
            return Err(corrupt_scratch());
        }
        bytes.truncate(within(range.end) - start);
        bytes.drain(..within(range.start) - start);
        Ok(bytes)
    }
}

fn fetch(remote: &dyn Remote, range: Range<u64>) -> Result<Vec<u8>> {
    let mut all = Vec::new();
    if !range.is_empty() {
        remote.fetch(range, &mut |bytes| {
            all.extend_from_slice(bytes);
            Ok(())
        })?;
    }
    Ok(all)
}

fn find<'a>(held: &'a [Held], range: &Range<u64>) -> Option<&'a Held> {
    let last = held[..held.partition_point(|it| it.range.start <= range.start)].last();
    last.filter(|it| range.end <= it.range.end)
}

/// Readers take whole pieces, so the ranges grow to those.
fn coalesce(mut ranges: Vec<Range<u64>>, file_bytes: u64) -> Vec<Range<u64>> {
    ranges.sort_by_key(|range| range.start);
    let mut joined: Vec<Range<u64>> = Vec::new();
    for Range { start, end } in ranges.into_iter().filter(|range| !range.is_empty()) {
        let (start, end) =
            (start - start % PIECE_BYTES, end.next_multiple_of(PIECE_BYTES).min(file_bytes));
        match joined.last_mut() {
            Some(last) if start <= last.end + GAP_BYTES_MAX => last.end = last.end.max(end),
            _ => joined.push(start..end),
        }
    }
    joined
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Fake {
        bytes: Vec<u8>,
        fetched: RefCell<Vec<Range<u64>>>,
        flips: bool,
    }

    impl Remote for Fake {
        fn bytes(&self) -> u64 {
            self.bytes.len() as u64
        }

        fn fetch(
            &self,
            range: Range<u64>,
            sink: &mut dyn FnMut(&[u8]) -> Result<()>,
        ) -> Result<()> {
            self.fetched.borrow_mut().push(range.clone());
            self.bytes[range.start as usize..range.end as usize].chunks(70_001).try_for_each(sink)
        }

        fn stow(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>> {
            let mut bytes = bytes.to_vec();
            bytes[0] ^= u8::from(self.flips);
            Ok(Box::new(bytes))
        }
    }

    fn prepared(flips: bool) -> (Rc<Fake>, RemoteFile) {
        let bytes = (0..3_000_003).map(|at| (at % 251) as u8).collect();
        let fake = Rc::new(Fake { bytes, fetched: RefCell::default(), flips });
        let file = RemoteFile::open(fake.clone()).unwrap();
        let groups =
            [vec![4..9_000, 20_000..600_000], vec![600_000..700_000, 2_000_000..3_000_003]];
        for first in 0..2 {
            file.prepare(groups[first..].iter().cloned()).unwrap();
        }
        (fake, file)
    }

    #[test]
    fn near_ranges_come_in_one_request_and_any_range_reads_back() {
        let (fake, file) = prepared(false);
        assert_eq!(fake.fetched.borrow()[1..], [0..704_512, 1_998_848..3_000_003]);
        let cuts = [0, 5, 8192, 262_143, 600_000, 1_500_000, 2_000_001, 2_990_000, 3_000_003];
        for (start, end) in cuts.iter().flat_map(|&start| cuts.map(|end| (start, end.max(start)))) {
            assert!(file.read(start..end).unwrap() == fake.bytes[start as usize..end as usize]);
        }
    }

    #[test]
    fn damaged_scratch_is_noticed() {
        let (_, file) = prepared(true);
        assert!(file.read(9_000..10_000).is_ok());
        assert!(file.read(100..200).is_err());
    }
}
