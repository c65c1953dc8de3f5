//! Reads a file in object storage, where each request costs as much as reading some megabytes.
//!
//! The column readers take turns at making small reads. So the wanted column chunks of the next row
//! groups are prefetched in one round of requests, and cached on the scratch disk until they
//! have been read. Other columns are not fetched, except in small gaps.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use super::verified::PIECE_BYTES;
use super::{Result, corrupt, corrupt_scratch};
use crate::ReadAt;
use crate::xxh3::xxh3_64;

/// The end of the file is fetched when it is opened. This much holds most footers.
const TAIL_BYTES: u64 = 64 << 10;
/// Two ranges with a gap up to this size are fetched in one request.
const GAP_BYTES_MIN: u64 = 128 << 10;
/// So are those with a gap up to this size, the nearest first, while there would be too many requests.
const GAP_BYTES_MAX: u64 = 4 << 20;
/// Stores limit requests, so those of one prefetch should have this much on average.
const REQUEST_BYTES_MIN: u64 = 1 << 20;
/// One connection is much slower than a link, so a large prefetch is cut into so many parts.
const PARTS: u64 = 6;
/// A request for this much spends most of its time receiving, and not waiting for its first byte.
const PART_BYTES_MIN: u64 = 8 << 20;
/// Small row groups are prefetched together, at first up to this size.
pub const PREFETCH_BYTES: u64 = 16 << 20;
/// Prefetched bytes are spilled in slabs of this size.
const SLAB_BYTES: usize = 256 << 10;

/// An object in remote storage. Its bytes never change: if the object is replaced, a fetch fails
/// with [`super::FileError::Changed`].
pub trait Remote {
    /// The object's size.
    fn bytes(&self) -> u64;

    /// Whether small fetches within `range` are cheap, so that it need not be prefetched.
    fn is_near(&self, _range: Range<u64>) -> bool {
        false
    }

    /// Passes all the bytes of `range` to `sink`, in order. Stops at the first error of the fetch
    /// or of `sink`.
    fn fetch(&self, range: Range<u64>, sink: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>;

    /// The same for several ranges, whose bytes may come interleaved. `sink` is told the range's position.
    fn fetch_each(&self, ranges: &[Range<u64>], sink: &mut RangeSink) -> Result<()> {
        let mut ranges = ranges.iter().enumerate();
        ranges.try_for_each(|(at, range)| self.fetch(range.clone(), &mut |bytes| sink(at, bytes)))
    }

    /// How many of those ranges it fetches at once.
    fn connections(&self) -> usize {
        1
    }

    /// How much may be spilled at a time, unless one row group has more.
    fn prefetch_bytes_max(&self) -> u64 {
        PREFETCH_BYTES
    }

    /// Stores a slab outside memory until the returned handle is dropped.
    fn spill(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>>;
}

pub type RangeSink<'a> = dyn FnMut(usize, &[u8]) -> Result<()> + 'a;

/// A file that has been fetched whole.
impl Remote for Vec<u8> {
    fn bytes(&self) -> u64 {
        self.len() as u64
    }

    fn fetch(&self, range: Range<u64>, sink: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        sink(&self[range.start as usize..range.end as usize])
    }

    fn spill(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        Ok(Box::new(bytes.to_vec()))
    }
}

/// A [`Remote`] with a cache of its last bytes and of the prefetched ranges.
pub struct RemoteFile {
    remote: Rc<dyn Remote>,
    tail: Vec<u8>,
    /// Sorted by offset. Each starts at a piece boundary.
    cached: RefCell<Vec<CachedRange>>,
}

/// The start of a scan's input, fetched ahead of the scan, perhaps by another thread.
pub struct Prefetched {
    tail: Vec<u8>,
    /// The first [`RemoteFile`] that is opened with these takes them.
    cached: RefCell<Vec<CachedRange>>,
}

impl Prefetched {
    /// Fetches only the end of the file.
    pub(crate) fn tail_of(remote: &dyn Remote) -> Result<Prefetched> {
        let tail = fetch(remote, remote.bytes().saturating_sub(TAIL_BYTES)..remote.bytes())?;
        Ok(Prefetched { tail, cached: RefCell::default() })
    }

    /// Whether the whole footer is in the tail, going by the length that precedes the final marker.
    pub(crate) fn has_footer(&self) -> bool {
        let footer_end = self.tail.len().checked_sub(8);
        footer_end.is_some_and(|end| crate::bits::load(&self.tail[end..end + 4], 0) <= end as u64)
    }
}

struct CachedRange {
    range: Range<u64>,
    slabs: Vec<Box<dyn ReadAt>>,
    /// A checksum for each piece, because the scratch disk can corrupt them.
    sums: Vec<u32>,
}

impl RemoteFile {
    pub fn open(remote: Rc<dyn Remote>) -> Result<RemoteFile> {
        let Prefetched { tail, cached } = Prefetched::tail_of(&*remote)?;
        Ok(RemoteFile { remote, tail, cached })
    }

    pub fn resume(remote: Rc<dyn Remote>, prefetched: &Prefetched) -> RemoteFile {
        let (tail, cached) = (prefetched.tail.clone(), prefetched.cached.take().into());
        RemoteFile { remote, tail, cached }
    }

    /// Moves the cache out, for [`RemoteFile::resume`].
    pub fn take_prefetched(&self) -> Prefetched {
        Prefetched { tail: self.tail.clone(), cached: self.cached.take().into() }
    }

    pub fn len(&self) -> u64 {
        self.remote.bytes()
    }

    pub fn memory_bytes(&self) -> usize {
        let sums: usize = self.cached.borrow().iter().map(|cached| cached.sums.len()).sum();
        // A connection buffers about two slabs, beside the one that is being filled.
        self.tail.len() + 8 * sums + 3 * SLAB_BYTES
    }

    /// Prefetches a row group, unless it is cached already, and drops the earlier ones. Each item
    /// of `groups` lists the wanted byte ranges of one row group. The first is about to be read,
    /// and the others are fetched too if they are small.
    pub fn prefetch(&self, mut groups: impl Iterator<Item = Vec<Range<u64>>>) -> Result<()> {
        let mut wanted = groups.next().unwrap_or_default();
        let mut cached = self.cached.borrow_mut();
        let is_here = |range| self.in_tail(range).is_some() || find(&cached, range).is_some();
        if wanted.iter().all(|it| is_here(it) || self.remote.is_near(it.clone())) {
            return Ok(());
        }
        // A sample reads only the start.
        let bytes_max =
            if cached.is_empty() { PREFETCH_BYTES } else { self.remote.prefetch_bytes_max() };
        let mut wanted_bytes = size(&wanted);
        for later in groups {
            wanted_bytes += size(&later);
            if wanted_bytes > bytes_max {
                break;
            }
            wanted.extend(later);
        }
        cached.clear();
        *cached = self.fetch_and_cache(coalesce(wanted, self.len(), self.remote.connections()))?;
        Ok(())
    }

    /// Reads from the cache, or makes a request if the range was not prefetched.
    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        if range.start > range.end || range.end > self.len() {
            return Err(corrupt("it points beyond its own end"));
        }
        if let Some(bytes) = self.in_tail(&range) {
            return Ok(bytes.to_vec());
        }
        match find(&self.cached.borrow(), &range) {
            Some(cached) => cached.read(range),
            None => fetch(&*self.remote, range),
        }
    }

    fn in_tail(&self, range: &Range<u64>) -> Option<&[u8]> {
        let start = range.start.checked_sub(self.len() - self.tail.len() as u64)?;
        self.tail.get(start as usize..)?.get(..(range.end - range.start) as usize)
    }

    /// Fetches ranges into spilled slabs. No two of them touch.
    fn fetch_and_cache(&self, ranges: Vec<Range<u64>>) -> Result<Vec<CachedRange>> {
        let part_bytes = size(&ranges).div_ceil(PARTS.min(self.remote.connections() as u64));
        let part_bytes = part_bytes.max(PART_BYTES_MIN).next_multiple_of(SLAB_BYTES as u64);
        let cut = |Range { start, end }| {
            (start..end)
                .step_by(part_bytes as usize)
                .map(move |start: u64| start..end.min(start + part_bytes))
        };
        let empty =
            |range| (CachedRange { range, slabs: Vec::new(), sums: Vec::new() }, Vec::new());
        let mut parts = Vec::from_iter(ranges.into_iter().flat_map(cut).map(empty));
        // The last row group usually reaches into the tail, which need not be fetched again.
        let (tail_start, remote) = (self.len() - self.tail.len() as u64, &*self.remote);
        let requests = parts.iter().map(|(it, _)| it.range.start..it.range.end.min(tail_start));
        let requests = Vec::from_iter(requests.take_while(|it| !it.is_empty()));
        remote.fetch_each(&requests, &mut |at, bytes| {
            let (part, slab) = &mut parts[at];
            part.append(slab, bytes, remote)
        })?;
        let mut whole = Vec::<CachedRange>::new();
        for (mut part, mut slab) in parts {
            let Range { start, end } = part.range;
            let rest = self.in_tail(&(tail_start.clamp(start, end)..end));
            part.append(&mut slab, rest.unwrap_or_default(), remote)?;
            match whole.last_mut().filter(|last| last.range.end == start) {
                Some(last) => {
                    last.range.end = end;
                    last.slabs.extend(part.slabs);
                    last.sums.extend(part.sums);
                }
                None => whole.push(part),
            }
        }
        Ok(whole)
    }
}

impl CachedRange {
    /// `slab` has the bytes that have arrived since the last was spilled.
    fn append(&mut self, slab: &mut Vec<u8>, mut bytes: &[u8], remote: &dyn Remote) -> Result<()> {
        while !bytes.is_empty() {
            let now;
            (now, bytes) = bytes.split_at(bytes.len().min(SLAB_BYTES - slab.len()));
            slab.extend_from_slice(now);
            let is_last = self.range.start + (self.slabs.len() * SLAB_BYTES + slab.len()) as u64
                == self.range.end;
            if slab.len() == SLAB_BYTES || is_last {
                self.sums.extend(slab.chunks(PIECE_BYTES as usize).map(|it| xxh3_64(it) as u32));
                self.slabs.push(remote.spill(slab)?);
                slab.clear();
            }
            if is_last {
                slab.shrink_to_fit();
            }
        }
        Ok(())
    }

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
        // Each column keeps what it has read, and in a wide file that may be far less than a piece.
        bytes.shrink_to_fit();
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

fn find<'a>(cached: &'a [CachedRange], range: &Range<u64>) -> Option<&'a CachedRange> {
    let last = cached[..cached.partition_point(|it| it.range.start <= range.start)].last();
    last.filter(|it| range.end <= it.range.end)
}

/// Merges ranges that are close together. Readers read whole pieces, so each range is first widened
/// to piece boundaries.
fn coalesce(mut ranges: Vec<Range<u64>>, file_bytes: u64, connections: usize) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_by_key(|range| range.start);
    for Range { start, end } in &mut ranges {
        (*start, *end) =
            (*start - *start % PIECE_BYTES, end.next_multiple_of(PIECE_BYTES).min(file_bytes));
    }
    ranges.dedup_by(|next, last| join_if(next.start <= last.end + GAP_BYTES_MIN, last, next));

    let count_max = connections.min((size(&ranges) / REQUEST_BYTES_MIN).max(PARTS) as usize);
    let mut gaps =
        Vec::from_iter(ranges.windows(2).map(|it| (it[1].start - it[0].end, it[1].start)));
    gaps.sort_unstable();
    gaps.truncate(ranges.len().saturating_sub(count_max));
    // On a slow link the bytes are what costs, so gaps may at most double them.
    let mut spare_bytes = size(&ranges);
    let is_cheap = |&(bytes, _): &(u64, u64)| {
        bytes <= GAP_BYTES_MAX
            && spare_bytes.checked_sub(bytes).map(|left| spare_bytes = left).is_some()
    };
    let widest = gaps.into_iter().take_while(is_cheap).last();
    ranges.dedup_by(|next, last| {
        join_if(Some((next.start - last.end, next.start)) <= widest, last, next)
    });
    ranges
}

fn join_if(is_near: bool, last: &mut Range<u64>, next: &Range<u64>) -> bool {
    if is_near {
        last.end = last.end.max(next.end);
    }
    is_near
}

fn size(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|it| it.end - it.start).sum()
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

        fn connections(&self) -> usize {
            2
        }

        fn spill(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>> {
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
            file.prefetch(groups[first..].iter().cloned()).unwrap();
        }
        (fake, file)
    }

    #[test]
    fn near_ranges_come_in_one_request_and_any_range_reads_back() {
        let (fake, file) = prepared(false);
        assert_eq!(fake.fetched.borrow()[1..], [0..704_512, 1_998_848..3_000_003 - TAIL_BYTES]);
        let cuts = [0, 5, 8192, 262_143, 600_000, 1_500_000, 2_000_001, 2_990_000, 3_000_003];
        for (start, end) in cuts.iter().flat_map(|&start| cuts.map(|end| (start, end.max(start)))) {
            assert!(file.read(start..end).unwrap() == fake.bytes[start as usize..end as usize]);
        }
    }

    #[test]
    fn every_other_column_takes_one_round_of_requests_and_a_narrow_selection_stays_narrow() {
        let requests = |column_bytes: u64, step, connections| {
            let chunks = (0..40).step_by(step).map(|at| at * column_bytes..(at + 1) * column_bytes);
            let ranges = coalesce(chunks.collect(), u64::MAX, connections);
            (ranges.len(), size(&ranges) / column_bytes)
        };
        assert_eq!([32, 2].map(|it| requests(1 << 20, 2, it)), [(20, 20), (2, 38)]);
        assert_eq!(requests(1 << 18, 2, 32), (6, 34));
        assert_eq!(requests(1 << 18, 10, 2), (4, 4));
    }

    #[test]
    fn damaged_scratch_is_noticed() {
        let (_, file) = prepared(true);
        assert!(file.read(9_000..10_000).is_ok());
        assert!(file.read(100..200).is_err());
    }
}
