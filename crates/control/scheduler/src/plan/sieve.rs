//! Whether a join gets a sieve.
//!
//! The big side's scans must wait for it, so it has to be small, and few of their rows may match. That
//! is found by a *survey*: both sides' keys in one narrow range of their hash.

use std::collections::BTreeSet;

use lazyjoin_model::{KeySample, Side, Sides, Sieve, WorkerId};
use lazyjoin_protocol::session::{NarrowKeys, Scan};

use super::{Draft, TASKS_PER_WORKER_MIN};
use crate::costs::PULL_OVERHEAD_BYTES;

/// With fewer, a survey takes as long as the sieve could save.
const BIG_ROWS_MIN: u64 = 1 << 20;
const BIG_OVER_SMALL_MIN: u64 = 4;
/// Each worker is told of every one, and fetches its keys.
const SMALL_SPLITS_MAX: usize = 2048;
/// For a key on a link, and while those of its split are sorted.
const SENT_KEY_BYTES: u64 = 4;
const SORTED_KEY_BYTES: u64 = 16;
/// Keys may take this part of what any link carries without a sieve.
const SHARE_DIVISOR: u64 = 10;
const MATCHING_PART_MAX: f64 = 0.3;

/// How many of the small side's keys are in the narrow range.
const NARROW_KEYS: u64 = 1 << 14;
/// So many splits of each side are read at first.
const FIRST_SPLITS: usize = 8;
/// A big split is read until so many of its rows should have been in the range.
const NARROW_ROWS_PER_SPLIT: f64 = 64.0;
const NARROW_ROWS_MIN: usize = 32;

/// What a survey has found so far.
#[derive(Default)]
pub struct Survey {
    rows: Sides<u64>,
    hashes: Sides<Vec<u32>>,
}

impl Survey {
    pub fn note(&mut self, side: Side, sample: KeySample) {
        self.rows[side] = self.rows[side].saturating_add(sample.rows);
        self.hashes[side].extend(sample.narrow);
    }

    /// The part of the big side that matches, if that is small.
    /// The keys that it has not seen are taken to match as often as those that it has.
    fn few_matching_part(&self, sieve: Sieve) -> Option<f64> {
        let (big, small) = (&self.hashes[sieve.side], sieve.side.other());
        let keys = BTreeSet::from_iter(&self.hashes[small]);
        let matches = big.iter().filter(|hash| keys.contains(hash)).count() as f64;
        let seen_part = ((self.rows[small] as f64 + 1.0) / (sieve.keys as f64 + 1.0)).min(1.0);
        let part = (matches + 1.0) / seen_part / big.len() as f64;
        (big.len() >= NARROW_ROWS_MIN && part < MATCHING_PART_MAX).then_some(part)
    }
}

impl Draft<'_> {
    /// What to read first, or after the `first` answers. Most joins show in those that many rows
    /// match. Otherwise the rest of the small side is read, since both may be sorted.
    pub fn survey_wanted(&self, first: Option<&Survey>) -> Vec<(WorkerId, Scan, NarrowKeys)> {
        let is_open = |&sieve: &Sieve| first.is_none_or(|it| it.few_matching_part(sieve).is_some());
        let Some(sieve) = self.affordable_sieve(0).filter(is_open) else { return Vec::new() };
        let part = (NARROW_KEYS as f64 / sieve.keys as f64).min(1.0);
        let hash_max = (part * f64::from(u32::MAX)) as u32;
        let mut wanted = Vec::new();
        for side in Side::BOTH {
            let (mut splits, is_big) = (self.splits(side), side == sieve.side);
            let rows_max = if is_big { (NARROW_ROWS_PER_SPLIT / part) as u32 } else { u32::MAX };
            let gap = splits.len().div_ceil(FIRST_SPLITS) as u32;
            let is_wanted = |at: &u32| match first {
                None => at.is_multiple_of(gap),
                Some(_) => !is_big && !at.is_multiple_of(gap),
            };
            for (owner, own) in self.share_out(side, &mut splits) {
                let read =
                    |at| (owner, self.scan(side, at, &splits), NarrowKeys { hash_max, rows_max });
                wanted.extend(own.iter().filter(is_wanted).map(read));
            }
        }
        wanted
    }

    /// Call it once all that [`Draft::survey_wanted`] names has been asked for.
    pub fn note_survey(&mut self, survey: &Survey, seed: u64) {
        let sieve = self.affordable_sieve(seed);
        self.sieve = sieve.and_then(|sieve| Some((sieve, survey.few_matching_part(sieve)?)));
    }

    /// The part of a side's rows that is expected to pass the sieve, with a margin for the survey's error.
    pub(super) fn sieved_part(&self, side: Side) -> f64 {
        self.sieve.filter(|(sieve, _)| sieve.side == side).map_or(1.0, |(_, part)| 2.0 * part)
    }

    /// Most of such a join is its scan, so finer tasks would only cost overhead and make small files.
    pub(super) fn sieved_tasks_max(&self) -> u64 {
        let tasks = self.capacities().map(|it| TASKS_PER_WORKER_MIN.max(it.scans.into()));
        if self.sieve.is_some() { tasks.sum() } else { u64::MAX }
    }

    fn affordable_sieve(&self, seed: u64) -> Option<Sieve> {
        let (side, small) = (self.big_side(), self.big_side().other());
        let sieve = Sieve { side, keys: self.estimates[small].rows, seed };
        let rows_min = self.estimates[small].stored_rows.saturating_mul(BIG_OVER_SMALL_MIN);
        if self.how.keeps_unmatched(side) || self.estimates[side].rows < rows_min.max(BIG_ROWS_MIN)
        {
            return None;
        }
        let (splits, files) = (self.splits(small), &self.tables[small].files);
        let split_rows =
            splits.iter().map(|it| files[it.file as usize].stats.rows / u64::from(it.part.count));
        let sorted_bytes = split_rows.max().unwrap_or(0).saturating_mul(SORTED_KEY_BYTES);
        let received_bytes =
            sieve.keys as f64 * SENT_KEY_BYTES as f64 + splits.len() as f64 * PULL_OVERHEAD_BYTES;
        let senders = (self.files[small].len() as u64).clamp(1, self.workers());
        let sent_bytes = received_bytes * (self.workers() - 1) as f64 / senders as f64;
        let fits = splits.len() <= SMALL_SPLITS_MAX
            && sent_bytes as u64 <= self.share_bytes() / SHARE_DIVISOR
            && self.capacities().all(|it| {
                sieve.bytes() <= it.task_bytes_max && sorted_bytes <= it.join_memory_bytes
            });
        fits.then_some(sieve)
    }
}
