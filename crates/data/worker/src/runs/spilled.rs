//! Runs on scratch, and how they are read.
//!
//! Pulls come roughly in the order of their partitions, and so go through each run from start to end.
//! So reads are made long where memory allows. A division takes several bands at once for that, and
//! for any shorter read the kernel is asked to read ahead.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use lazyjoin_model::{KIB, MIB};
use lazyjoin_rows::{ReadAt, Run, StoredRun};

use super::{RunGroup, Runs};
use crate::pool::lock;
use crate::quota::Reservation;
use crate::scratch::Extent;
use crate::traffic::Counters;

/// At this size a hard disk spends about as long reading as seeking.
const READ_AHEAD_BYTES_MAX: u64 = MIB;
const READ_AHEAD_BYTES_MIN: u64 = 64 * KIB;

/// A combined run of scans. It is kept for as long as any of its splits is served.
pub struct SpilledRun {
    pub run: Arc<Run>,
    pub counters: Counters,
    extent: Arc<Extent>,
    /// In a join that is cut by groups, the next partitions are another worker's, which comes to that
    /// group at another time. So nothing is read ahead.
    is_of_group: bool,
    /// For each [`READ_AHEAD_BYTES_MIN`] of the run, whether the kernel has been asked for it.
    requested: Mutex<Vec<bool>>,
    _index: Reservation,
    _counted: Arc<()>,
}

struct Reader {
    spilled: Arc<SpilledRun>,
    read_ahead_bytes: u64,
}

impl SpilledRun {
    pub fn new(runs: &Runs, run: Run, extent: Arc<Extent>, group: &RunGroup) -> Arc<SpilledRun> {
        let requested = vec![false; run.bytes().div_ceil(READ_AHEAD_BYTES_MIN) as usize];
        Arc::new(SpilledRun {
            _index: runs.indexes.charge((run.memory_bytes() + requested.len()) as u64),
            run: Arc::new(run),
            extent,
            counters: group.counters.clone(),
            is_of_group: group.of_files.is_some(),
            requested: requested.into(),
            _counted: runs.spilled.clone(),
        })
    }

    /// How much of it is worth reading at once. For all runs together that is half of their memory.
    pub fn read_ahead_bytes(&self, runs: &Runs) -> u64 {
        let bytes = (runs.memory_bytes / 2 / runs.spilled_runs().max(1)).min(READ_AHEAD_BYTES_MAX);
        if self.is_of_group { 0 } else { bytes }
    }

    /// Another run with the same bytes.
    #[cfg(test)]
    pub fn twin(&self, runs: &Runs) -> Arc<SpilledRun> {
        let (job, side, counters) =
            (lazyjoin_model::JobId(0), lazyjoin_model::Side::Left, self.counters.clone());
        let group = RunGroup { of_files: None, job, side, counters };
        SpilledRun::new(runs, Run::clone(&self.run), self.extent.clone(), &group)
    }

    pub fn stored(self: Arc<Self>, runs: &Runs) -> StoredRun {
        let read_ahead_bytes = self.read_ahead_bytes(runs);
        let run = self.run.clone();
        StoredRun { run, bytes: Arc::new(Reader { spilled: self, read_ahead_bytes }) }
    }
}

impl ReadAt for Reader {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if (buffer.len() as u64) < self.read_ahead_bytes {
            self.request(offset..offset + buffer.len() as u64);
        }
        self.spilled.extent.read_exact_at(buffer, offset)
    }

    fn request(&self, range: Range<u64>) {
        let SpilledRun { extent, requested, .. } = &*self.spilled;
        let units = self.read_ahead_bytes / READ_AHEAD_BYTES_MIN;
        if units == 0 {
            return extent.request(range);
        }
        let (first, end) =
            (range.start / READ_AHEAD_BYTES_MIN, range.end.div_ceil(READ_AHEAD_BYTES_MIN));
        let mut requested = lock(requested);
        let Some(first) = (first..end).find(|&unit| !requested[unit as usize]) else { return };
        let end = end.max(first + units).min(requested.len() as u64);
        requested[first as usize..end as usize].fill(true);
        drop(requested);
        extent.request(first * READ_AHEAD_BYTES_MIN..end * READ_AHEAD_BYTES_MIN);
    }
}
