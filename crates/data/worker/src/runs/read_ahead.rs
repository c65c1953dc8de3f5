//! Reads spilled runs in large pieces, although each pull wants only a few kB of each.
//!
//! Tasks are handed out roughly in the order of their partitions. So the first pull to reach an unread
//! part of a run reads far beyond what it wants, and the next pulls find their rows in the cache.
//!
//! When receivers drift too far apart for the cache, the granules that wait for the laggards are
//! written to *overflow*, sorted by partition across all runs. A laggard then needs a read or two for
//! its pull, where it would have needed one for each run. So in any order of pulls, a row is at worst
//! written and read once more. Only a repeated pull reads every run by itself, and then reads no more
//! than it wants.
//!
//! If the runs are few and each pull wants much of them, the kernel is asked to read ahead instead. The
//! cache's memory then stays unused, so the kernel has room for that.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use lazyjoin_model::{KIB, MIB, Span};
use lazyjoin_rows::{CombinedRun, MergedCells, ReadAt, Run};

use super::cache::{
    Cache, GranuleId, Miss, Overflow, OverflowGranule, OverflowPosition, Victim, choose_victims,
};
use super::{RunGroup, Runs};
use crate::pool::lock;
use crate::quota::{Quota, Reservation};
use crate::scratch::{Extent, Scratch};
use crate::traffic::Counters;

/// At this size a hard disk spends about as long reading as seeking.
const READ_BYTES_MAX: u64 = MIB;
/// Below this, reading ahead would save nothing, and the cache is not used.
const READ_AHEAD_BYTES_MIN: u64 = 12 * KIB;
/// In a join that is cut by groups, a pull that wants this much of a run is for one worker's whole range.
/// The next range is another worker's, which comes to that group at another time.
const RANGE_BYTES_MIN: u64 = 32 * KIB;
/// A read of this size costs less than its two copies through the cache would.
const DIRECT_BYTES_MIN: usize = 32 << 10;
const AMPLE_READS_PER_RUN: u64 = 3;
/// Merges wait while overflow is written, so one eviction must not take long.
const EVICTION_BYTES_MAX: u64 = 64 * MIB;

#[derive(Default)]
pub struct ReadAhead {
    /// Never held across a read or a write.
    cache: Arc<Mutex<Cache>>,
    /// Held during an eviction.
    evicting: Mutex<()>,
}

/// A combined run on scratch. It is kept for as long as any of its splits is served.
pub struct SpilledRun {
    id: u64,
    pub run: Arc<Run>,
    extent: Arc<Extent>,
    counters: Counters,
    is_of_group: bool,
    cache: Arc<Mutex<Cache>>,
    /// Held during a read, so that two pulls do not read the same granules ahead. It says for each
    /// [`READ_BYTES_MAX`] of the run whether the kernel has been asked for that.
    reading: Mutex<Vec<bool>>,
    _index: Reservation,
}

/// Reads one spilled run through the cache, for one pull.
pub struct CachedReader {
    pub runs: Arc<Runs>,
    pub spilled: Arc<SpilledRun>,
    /// The partitions that the pull still wants.
    pub partitions: Span,
    /// How many spilled runs the pull reads, all of which must share the cache.
    pub run_count: u64,
}

impl ReadAhead {
    pub fn register(
        &self,
        CombinedRun { run, cell_counts }: CombinedRun,
        extent: Arc<Extent>,
        group: &RunGroup,
        indexes: &Quota,
    ) -> Arc<SpilledRun> {
        let _index = indexes.charge((run.memory_bytes() + size_of_val(&*cell_counts)) as u64);
        let (run, cache) = (Arc::new(run), self.cache.clone());
        let id = lock(&cache).add_run(run.clone(), cell_counts);
        let (counters, is_of_group) = (group.counters.clone(), group.of_files.is_some());
        Arc::new(SpilledRun {
            id,
            run,
            extent,
            counters,
            is_of_group,
            cache,
            reading: Mutex::default(),
            _index,
        })
    }

    pub fn has_spilled_runs(&self) -> bool {
        lock(&self.cache).run_count() > 0
    }

    /// With so much memory for the cache, more would save no reads.
    pub fn ample_bytes(&self) -> u64 {
        AMPLE_READS_PER_RUN * READ_BYTES_MAX * lock(&self.cache).run_count().max(8) as u64
    }

    pub fn memory_bytes(&self) -> u64 {
        lock(&self.cache).memory_bytes()
    }

    pub fn drop_overflow(&self) {
        lock(&self.cache).drop_overflow();
    }

    pub fn compact(&self, bytes_max: u64) {
        lock(&self.cache).compact(bytes_max);
    }

    /// Evicts until the cache takes at most `bytes_max`. Blocks while overflow is written.
    pub fn shrink_to(&self, bytes_max: u64, scratch: &Scratch, counters: &Counters) {
        let is_over = || self.memory_bytes() > bytes_max;
        if !is_over() {
            return;
        }
        let _evicting = lock(&self.evicting);
        while is_over() {
            if lock(&self.cache).index_bytes() > bytes_max / 2 {
                lock(&self.cache).drop_oldest_overflow();
            }
            let candidates = lock(&self.cache).eviction_candidates();
            let victims = choose_victims(candidates, (bytes_max / 4).clamp(1, EVICTION_BYTES_MAX));
            if victims.is_empty() {
                return self.drop_overflow();
            }
            let (kept, unwritten): (Vec<_>, Vec<_>) =
                victims.into_iter().partition(|victim| victim.is_in_overflow);
            // If overflow cannot be written, the granules are read from their runs again.
            let overflow = self.write_overflow(&unwritten, scratch, counters);
            let mut cache = lock(&self.cache);
            kept.iter().for_each(|victim| cache.evict(victim.id, None));
            for (position, victim) in unwritten.iter().enumerate() {
                let at = overflow.clone().map(|overflow| OverflowPosition { overflow, position });
                cache.evict(victim.id, at);
            }
        }
    }

    /// Returns nothing if there are no victims, or if scratch is full or cannot be written.
    fn write_overflow(
        &self,
        victims: &[Victim],
        scratch: &Scratch,
        counters: &Counters,
    ) -> Option<Arc<Overflow>> {
        let write = |out: &mut dyn io::Write| {
            let (mut granules, mut buffer, mut end) = (Vec::new(), Vec::new(), 0);
            for &Victim { id, partitions, bytes, .. } in victims {
                buffer.resize(bytes, 0);
                // A victim that has been served meanwhile is gone, and its place is never read.
                let is_written = lock(&self.cache).read(id, &mut buffer);
                out.write_all(&buffer)?;
                let partitions = if is_written { partitions } else { Span::new(0, 0) };
                granules.push(OverflowGranule { id, partitions, bytes: end..end + bytes as u32 });
                end += bytes as u32;
            }
            Ok(granules.into())
        };
        let bytes = victims.iter().map(|victim| victim.bytes as u64).reduce(|sum, it| sum + it)?;
        let (extent, granules) = scratch.write_with(bytes, counters, write).ok()?;
        Some(Arc::new(Overflow { extent, granules }))
    }
}

impl SpilledRun {
    /// Lets the cache drop the granules that have no cell left to serve.
    pub fn mark_served(&self, merged: &[MergedCells]) {
        let mut cache = lock(&self.cache);
        merged.iter().for_each(|it| cache.mark_served(self.granule_id(it.granule), it.cells));
    }

    fn granule_id(&self, granule: usize) -> GranuleId {
        GranuleId { run: self.id, granule: granule as u32 }
    }
}

impl Drop for SpilledRun {
    fn drop(&mut self) {
        lock(&self.cache).remove_run(self.id);
    }
}

impl ReadAt for CachedReader {
    /// The range must be whole granules.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let SpilledRun { id, run, extent, cache, reading, .. } = &*self.spilled;
        let mut wanted = run.granule_at(offset)..run.granule_at(offset + buffer.len() as u64);
        let mut requested = lock(reading);
        let mut read_ahead_bytes = self.read_ahead_bytes();
        if read_ahead_bytes > 0
            && buffer.len() >= DIRECT_BYTES_MIN
            && self.runs.cache_bytes_max() >= self.runs.read_ahead.ample_bytes()
        {
            read_ahead_bytes = 0;
            requested.resize(run.bytes().div_ceil(READ_BYTES_MAX) as usize, false);
            for at in
                offset / READ_BYTES_MAX..(offset + buffer.len() as u64).div_ceil(READ_BYTES_MAX)
            {
                if !std::mem::replace(&mut requested[at as usize], true) {
                    extent.request(at * READ_BYTES_MAX..(at + 1) * READ_BYTES_MAX);
                }
            }
        }
        while !wanted.is_empty() {
            let within = |granule| (run.offset(granule) - offset) as usize;
            let (start, first) = (run.offset(wanted.start), self.spilled.granule_id(wanted.start));
            let miss = {
                let cache = lock(cache);
                if cache.read(first, &mut buffer[within(wanted.start)..within(wanted.start + 1)]) {
                    wanted.start += 1;
                    continue;
                }
                cache.plan_miss(*id, wanted.clone(), read_ahead_bytes)
            };
            let end = match &miss {
                Miss::InOverflow(_) => wanted.start + 1,
                Miss::ReadAhead(read) | Miss::ReadDirectly(read) => read.end.min(wanted.end),
            };
            let out = &mut buffer[within(wanted.start)..within(end)];
            match miss {
                Miss::InOverflow(at) => self.read_overflow(&at, out)?,
                Miss::ReadAhead(granules) => self.read_ahead(granules, out, start)?,
                Miss::ReadDirectly(_) => extent.read_exact_at(out, start)?,
            }
            wanted.start = end;
        }
        Ok(())
    }
}

impl CachedReader {
    /// On average half of each read-ahead is still unserved, so these fill under half of the cache.
    /// The rest is for granules that wait for lagging receivers, and for pulls of other partitions.
    /// Lengths vary at random, or all runs would need their next read at the same moment.
    fn read_ahead_bytes(&self) -> u64 {
        let (SpilledRun { run, is_of_group, .. }, wanted) = (&*self.spilled, self.partitions);
        if *is_of_group
            && run.bytes_before(wanted.end) >= run.bytes_before(wanted.start) + RANGE_BYTES_MIN
        {
            return 0;
        }
        match (self.runs.cache_bytes_max() / 4 * 3 / self.run_count.max(4)).min(READ_BYTES_MAX) {
            ..READ_AHEAD_BYTES_MIN => 0,
            bytes => rand::random_range(bytes / 4 * 3..bytes / 4 * 5),
        }
    }

    /// Reads and caches `granules`, and fills `out` with the run's bytes at `offset`, which are among them.
    fn read_ahead(&self, granules: Range<usize>, out: &mut [u8], offset: u64) -> io::Result<()> {
        let run = &self.spilled.run;
        let start = run.offset(granules.start);
        let bytes = self.read_for_cache(&self.spilled.extent, start..run.offset(granules.end))?;
        let within = |granule| (run.offset(granule) - start) as usize;
        let mut cache = lock(&self.spilled.cache);
        for granule in granules {
            let id = self.spilled.granule_id(granule);
            cache.insert(id, &bytes[within(granule)..within(granule + 1)]);
        }
        bytes.read_exact_at(out, offset - start)
    }

    /// Fills `out` with one granule of overflow, and caches those around it that this pull wants too.
    fn read_overflow(&self, at: &OverflowPosition, out: &mut [u8]) -> io::Result<()> {
        let Overflow { extent, granules } = &*at.overflow;
        let own = &granules[at.position].bytes;
        let reach = (self.runs.cache_bytes_max() / 4).min(READ_BYTES_MAX) as u32;
        let near = granules.partition_point(|it| it.bytes.end + reach <= own.start)
            ..granules.partition_point(|it| it.bytes.start < own.end + reach);
        let is_wanted = |it: &&OverflowGranule| it.partitions.overlaps(self.partitions);
        let wanted = || granules[near.clone()].iter().filter(is_wanted);
        let start = wanted().map(|it| it.bytes.start).fold(own.start, u32::min);
        let end = wanted().map(|it| it.bytes.end).fold(own.end, u32::max);
        let bytes = self.read_for_cache(extent, start.into()..end.into())?;
        let within = |offset: u32| (offset - start) as usize;
        let mut cache = lock(&self.spilled.cache);
        for granule in wanted() {
            cache
                .insert(granule.id, &bytes[within(granule.bytes.start)..within(granule.bytes.end)]);
        }
        bytes.read_exact_at(out, (own.start - start).into())
    }

    /// Makes room in the cache for a range of `extent`, and reads it.
    fn read_for_cache(&self, extent: &Extent, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (Runs { read_ahead, scratch, .. }, length) = (&*self.runs, range.end - range.start);
        let bytes_max = self.runs.cache_bytes_max().saturating_sub(length);
        read_ahead.shrink_to(bytes_max, scratch, &self.spilled.counters);
        let mut bytes = vec![0; length as usize];
        extent.read_exact_at(&mut bytes, range.start).map(|()| bytes)
    }
}
