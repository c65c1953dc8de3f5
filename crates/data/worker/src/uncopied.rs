//! Keeps new segments in memory until their second copies are fetched, which saves reading them again.
//!
//! This is only a cache. It borrows what the blocks have left of their memory, and gives that back as soon
//! as they need it. Of each segment it has some first bytes, and the rest is read from the disk. Nothing
//! rests on it: a receiver checks the checksum, and both holders read their files back before a commit.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Write};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lazyjoin_model::{FileStats, SegmentId};

use crate::pool::lock;
use crate::quota::{Quota, Reservation};
use crate::reader::READ_BYTES;

/// A segment that lost a race, or whose join failed, is never fetched.
const IDLE_MAX: Duration = Duration::from_secs(10);
/// One part in so many of the memory is left free, for those who take only what is.
const FREE_DIVISOR: u64 = 16;

pub struct Uncopied {
    memory: Quota,
    segments: Mutex<BTreeMap<SegmentId, Kept>>,
}

struct Kept {
    /// Each with its offset in the file. They follow each other without a gap.
    parts: VecDeque<(u64, Bytes, Reservation)>,
    /// Absent until the segment is in the store.
    stats: Option<FileStats>,
    used_at: Instant,
}

/// Writes to a file, and offers the same bytes to the cache.
pub struct Keeping<'a, W> {
    pub file: W,
    /// Absent once a part was refused, since no later one would be of use.
    cache: Option<&'a Uncopied>,
    segment: SegmentId,
    offset: u64,
}

impl Uncopied {
    pub fn new(memory: Quota) -> Uncopied {
        Uncopied { memory, segments: Mutex::default() }
    }

    pub fn note_stored(&self, segment: SegmentId, stats: FileStats) {
        if let Some(kept) = lock(&self.segments).get_mut(&segment) {
            (kept.stats, kept.used_at) = (Some(stats), Instant::now());
        }
    }

    /// Gives up the part of this very file that begins at `offset`, if that is the first that it has.
    pub fn take(
        &self,
        segment: SegmentId,
        stats: FileStats,
        offset: u64,
    ) -> Option<(Bytes, Reservation)> {
        let mut segments = lock(&self.segments);
        let kept = segments.get_mut(&segment).filter(|kept| kept.stats == Some(stats))?;
        kept.used_at = Instant::now();
        kept.parts.pop_front_if(|part| part.0 == offset).map(|(_, bytes, memory)| (bytes, memory))
    }

    /// Drops parts until the memory is within its quota, the last that would be fetched first.
    pub fn make_room(&self) {
        for kept in lock(&self.segments).values_mut().rev() {
            while self.memory.is_exceeded() && kept.parts.pop_back().is_some() {}
        }
    }

    pub fn drop_idle(&self, now: Instant) {
        lock(&self.segments)
            .retain(|_, kept| !kept.parts.is_empty() && now - kept.used_at < IDLE_MAX);
    }

    fn keep(&self, segment: SegmentId, offset: u64, bytes: &[u8]) -> Option<()> {
        let memory = self.memory.reserve(bytes.len() as u64)?;
        (self.memory.free_bytes() >= self.memory.bytes_max() / FREE_DIVISOR).then_some(())?;
        let (bytes, used_at) = (Bytes::copy_from_slice(bytes), Instant::now());
        let mut segments = lock(&self.segments);
        if offset == 0 {
            segments.insert(segment, Kept { parts: VecDeque::new(), stats: None, used_at });
        }
        let kept = segments.get_mut(&segment)?;
        let end = kept.parts.back().map_or(0, |(start, bytes, _)| start + bytes.len() as u64);
        kept.used_at = used_at;
        (end == offset).then(|| kept.parts.push_back((offset, bytes, memory)))
    }
}

impl<'a, W> Keeping<'a, W> {
    pub fn new(file: W, segment: SegmentId, cache: Option<&'a Uncopied>) -> Self {
        Keeping { file, cache, segment, offset: 0 }
    }
}

impl<W: Write> Write for Keeping<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.file.write(bytes)?;
        // A part that is being sent cannot be given back, so none is large.
        for part in bytes[..written].chunks(READ_BYTES) {
            self.cache = self.cache.filter(|it| it.keep(self.segment, self.offset, part).is_some());
            self.offset += part.len() as u64;
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::JobId;

    use super::*;

    const SEGMENT: SegmentId = SegmentId { job: JobId(1), serial: 1 };

    fn fetch(cache: &Uncopied, stats: FileStats) -> Vec<u8> {
        let mut all = Vec::new();
        while let Some((part, _)) = cache.take(SEGMENT, stats, all.len() as u64) {
            all.extend(part);
        }
        all
    }

    #[test]
    fn a_segment_gives_way_to_blocks_and_what_is_left_of_it_is_its_beginning() {
        let (memory, stats) = (Quota::new(32), FileStats::default());
        let cache = Uncopied::new(memory.clone());
        let mut out = Keeping::new(Vec::new(), SEGMENT, Some(&cache));
        [b"first ", b"second"].iter().for_each(|part| out.write_all(*part).unwrap());
        let blocks = memory.charge(24);
        cache.make_room();
        assert_eq!(memory.used_bytes(), 30);
        drop(blocks);
        out.write_all(b" third").unwrap();
        assert_eq!(out.file, b"first second third");

        assert_eq!(fetch(&cache, stats), b"", "it is not stored yet");
        cache.note_stored(SEGMENT, stats);
        assert_eq!(fetch(&cache, FileStats { bytes: 1, ..stats }), b"");
        assert_eq!(fetch(&cache, stats), b"first ");
        assert_eq!(memory.used_bytes(), 0);
    }

    #[test]
    fn a_segment_that_nobody_fetches_is_dropped() {
        let memory = Quota::new(32);
        let cache = Uncopied::new(memory.clone());
        Keeping::new(io::sink(), SEGMENT, Some(&cache)).write_all(b"rows").unwrap();
        assert_eq!(memory.used_bytes(), 4);
        cache.drop_idle(Instant::now() + IDLE_MAX);
        assert_eq!(memory.used_bytes(), 0);
    }
}
