//! Which keys are joined where the big table's rows lie.
//!
//! A few samples tell the leader which keys they repeat. If rarer keys would pay too, a [`Census`] finds
//! those among the workers, so that the leader hears of each key once.

use std::cmp::Reverse;
use std::time::Duration;

use lazyjoin_model::{Fingerprint, KeySample, MIB, WorkerId};
use lazyjoin_protocol::open_join::POPULAR_KEY_BYTES_PER_SCAN;
use lazyjoin_protocol::session::{Census, Scan};

use super::{Draft, LOCAL_HOT_GAIN_MIN};
use crate::costs::PULL_OVERHEAD_BYTES;

const LOCAL_HOT_ROWS_PART_MIN: f64 = 0.1;
pub(super) const SAMPLES_MAX: usize = 32;
/// The answers of all samples, and the list that each worker gets, must be a small part of a share.
const SHARE_DIVISOR: u64 = 64;
const SAMPLE_KEYS_MAX: u64 = 1 << 18;
/// The list is in the log entry that starts the job.
const CENSUS_KEYS_MAX: u64 = 1 << 21;
const CENSUS_MEMBERS_MAX: usize = 128;
/// A census reaches the keys that only just pay. A repeat takes about five times its row's bytes in the input, on
/// the link and in the result, and a popular key's row saves only half of its own. See journal/popular-keys.md.
const CENSUS_GAIN_MIN: u64 = 4 * LOCAL_HOT_GAIN_MIN;
/// With fewer members or less input, a census finds too little for its time.
const CENSUS_MEMBERS_MIN: usize = 8;
/// That time grows with the cluster, and the gain falls: on 400 workers, shares of 1.25 GB did not repay it.
const CENSUS_SHARE_BYTES_PER_WORKER_MIN: u64 = 16 * MIB;
/// A census is so large that it should see the rarest key that pays this often, if that fits the members.
const CENSUS_SIGHTINGS: f64 = 5.0;
const CENSUS_MEMBER_ROWS_MAX: u64 = 1 << 22;
const CENSUS_BYTES_PER_ROW: u64 = 16;
/// A census may take as long as a share does at this rate.
const CENSUS_SHARE_BYTES_PER_SECOND: f64 = 250e6;
const CENSUS_TIME_MIN: Duration = Duration::from_millis(500);
const CENSUS_TIME_MAX: Duration = Duration::from_secs(3);

/// What workers have found of the big table's keys.
#[derive(Default)]
pub struct Sampled {
    pub samples: Vec<KeySample>,
    /// The answers of a census, which share no key.
    pub census: Vec<KeySample>,
}

impl Draft<'_> {
    /// The splits whose keys should be sampled first, each by a different worker.
    pub fn samples_wanted(&self) -> Vec<(WorkerId, Scan)> {
        let is_wanted = self.may_have_popular_keys() || self.may_spread();
        if is_wanted { self.splits_to_sample(SAMPLES_MAX) } else { Vec::new() }
    }

    /// The most keys that a sample may name.
    pub fn sample_keys_max(&self) -> usize {
        (self.list_keys_max() / self.workers()).min(SAMPLE_KEYS_MAX) as usize
    }

    /// Each member's split, the census, and the most keys that a member may name.
    pub fn census_wanted(&self, samples: &[KeySample]) -> Option<(Vec<Scan>, Census, usize)> {
        let is_large = self.share_bytes() / self.workers() >= CENSUS_SHARE_BYTES_PER_WORKER_MIN
            && self.workers() >= CENSUS_MEMBERS_MIN as u64;
        if !is_large || !self.may_have_popular_keys() || self.sieve.is_some() {
            return None;
        }
        // If the samples' rarest keys are far commoner than those that pay, there may be more between.
        let (part_min, sampled) =
            (self.popular_part_min(CENSUS_GAIN_MIN), self.sampled_keys(samples));
        let part: f64 = sampled.iter().map(|it| it.1).sum();
        let sample_rows = samples.iter().map(|it| it.rows).max()? as f64;
        let is_blind = part_min * sample_rows < 1.0 || sampled.len() == self.sample_keys_max();
        if !is_blind || part < LOCAL_HOT_ROWS_PART_MIN / 2.0 {
            return None;
        }
        let (members, scans): (Vec<_>, Vec<_>) =
            self.splits_to_sample(CENSUS_MEMBERS_MAX).into_iter().unzip();
        if members.len() < CENSUS_MEMBERS_MIN {
            return None;
        }
        let memory_bytes = self.capacities().map(|it| it.join_memory_bytes).min()?;
        let rows_max = ((CENSUS_SIGHTINGS / part_min) as u64 / members.len() as u64)
            .min(memory_bytes / CENSUS_BYTES_PER_ROW)
            .min(CENSUS_MEMBER_ROWS_MAX) as u32;
        let keys_max = (memory_bytes / POPULAR_KEY_BYTES_PER_SCAN / 3)
            .min(self.list_keys_max())
            .min(CENSUS_KEYS_MAX);
        let keys_max = keys_max as usize / members.len();
        let seconds = self.share_bytes() as f64 / CENSUS_SHARE_BYTES_PER_SECOND;
        let time = Duration::from_secs_f64(seconds).clamp(CENSUS_TIME_MIN, CENSUS_TIME_MAX);
        Some((scans, Census { members, position: 0, rows_max, part_min, time }, keys_max))
    }

    /// The keys whose rows are better joined where they lie, and the part of the big table that they have.
    pub(super) fn popular_keys(&self, found: &Sampled) -> (Vec<Fingerprint>, f64) {
        let counted = found.census.iter().flat_map(|it| {
            it.repeated.iter().map(|&(key, rows)| (key, f64::from(rows) / it.rows.max(1) as f64))
        });
        let mut keys = Vec::from_iter(counted.chain(self.sampled_keys(&found.samples)));
        keys.sort_unstable_by_key(|&(key, _)| u32::from_le_bytes(key.0));
        keys.dedup_by_key(|&mut (key, _)| key);

        let keeps_nulls = u64::from(self.how.keeps_unmatched(self.big_side()));
        let null_rows: u64 = found.samples.iter().map(|it| it.null_rows * keeps_nulls).sum();
        let part =
            null_rows as f64 / rows(&found.samples) + keys.iter().map(|it| it.1).sum::<f64>();
        // A local hot set is one more task, with a pull from every sender.
        let overhead_part =
            2.0 * PULL_OVERHEAD_BYTES * self.workers() as f64 / self.share_bytes() as f64;
        if part < LOCAL_HOT_ROWS_PART_MIN.max(overhead_part) {
            return (Vec::new(), 0.0);
        }
        // Some partitions must be left for the keys that no sample has seen.
        (keys.into_iter().map(|(key, _)| key).collect(), part.min(0.9))
    }

    /// The popular keys that the first samples show, each with its part of the big table.
    fn sampled_keys(&self, samples: &[KeySample]) -> Vec<(Fingerprint, f64)> {
        let mut seen = Vec::from_iter(samples.iter().flat_map(|it| &it.repeated).copied());
        seen.sort_unstable_by_key(|&(key, _)| u32::from_le_bytes(key.0));
        let (rows, part_min) = (rows(samples), self.popular_part_min(LOCAL_HOT_GAIN_MIN));
        // A key that only one sample repeats is clustered there, and may be rare over all.
        let keys = seen.chunk_by(|a, b| a.0 == b.0).filter(|it| it.len() > 1);
        let counts = keys.map(|it| (it[0].0, it.iter().map(|it| u64::from(it.1)).sum::<u64>()));
        let mut counts = Vec::from_iter(counts.filter(|it| it.1 as f64 >= part_min * rows));
        counts.sort_by_key(|&(_, count)| Reverse(count));
        counts.truncate(self.sample_keys_max());
        counts.into_iter().map(|(key, count)| (key, count as f64 / rows)).collect()
    }

    /// The part of the big table that a key must have.
    fn popular_part_min(&self, gain_min: u64) -> f64 {
        let (big, small) =
            (self.estimates[self.big_side()], self.estimates[self.big_side().other()]);
        let repeat_bytes = small.bytes() as f64 / small.rows.max(1) as f64 * self.workers() as f64;
        // The rows of other keys with its fingerprint go to every worker too.
        let strangers = small.rows as f64 / f64::from(u32::MAX);
        (gain_min as f64 + strangers) * repeat_bytes / big.bytes() as f64
    }

    fn list_keys_max(&self) -> u64 {
        self.share_bytes() / SHARE_DIVISOR / size_of::<Fingerprint>() as u64
    }

    fn may_have_popular_keys(&self) -> bool {
        self.allows_local_hot_sets() && !self.is_small_side_tiny()
    }

    fn splits_to_sample(&self, count_max: usize) -> Vec<(WorkerId, Scan)> {
        let (side, mut splits) = (self.big_side(), self.some_splits(self.big_side()));
        let owners = self.share_out(side, &mut splits);
        let count = owners.len().min(count_max);
        let sample = |at: usize| {
            let (owner, own) = owners[at * owners.len() / count];
            // Each looks at another stretch of the table, since a key may be popular in only one.
            let index = own.start + (own.len() as usize * at / count) as u32;
            (owner, self.scan(side, index, &splits))
        };
        (0..count).map(sample).collect()
    }
}

fn rows(samples: &[KeySample]) -> f64 {
    samples.iter().map(|sample| sample.rows).sum::<u64>().max(1) as f64
}
