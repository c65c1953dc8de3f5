//! How the rows of the nightly tables fall on keys, and so on partitions.
//!
//! A key is known by its rank. The planner sees only samples, as it would of real rows, so how much
//! stays at local hot partitions is its own doing.

use std::cmp::Reverse;
use std::collections::HashSet;

use lazyjoin_model::{Fingerprint, KeySample, Partitioning, Side, Sides, Span};
use lazyjoin_protocol::session::Census;
use rand::Rng;
use rand::rngs::StdRng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::setting::{BIG, Keys, ROW_BYTES, Setting};

const ZIPF_EXPONENT: f64 = 0.9;
/// Rarer keys are taken to be spread evenly.
const RANKS_MAX: f64 = 2_500_000.0;
/// A key that a sample has less often than this is hardly ever repeated in two.
const REPEATED_MEAN_MIN: f64 = 0.01;
/// As in a real scan.
const HEAVY_MAX: usize = 64;

pub struct Popularity {
    /// The part of the big table that each of the commonest keys has.
    parts: Vec<f64>,
    keys: f64,
}

/// The part of each table that is in each partition of one job.
pub struct Weights {
    before: Sides<Vec<f64>>,
    /// For the shuffled and the local hot partitions: the big table's mean part, and its largest parts.
    kinds: [(f64, Vec<(u32, f64)>); 2],
}

impl Popularity {
    pub fn new(setting: &Setting) -> Popularity {
        let keys = setting.table_bytes()[BIG.other()] / ROW_BYTES[BIG.other()];
        let ranks = if setting.keys == Keys::Zipf { keys.min(RANKS_MAX) as usize } else { 0 };
        let weights = Vec::from_iter((1..=ranks).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT)));
        let integral = |rank: f64| (rank + 0.5).powf(1.0 - ZIPF_EXPONENT) / (1.0 - ZIPF_EXPONENT);
        let total = weights.iter().sum::<f64>() + integral(keys) - integral(ranks as f64);
        Popularity { parts: weights.into_iter().map(|weight| weight / total).collect(), keys }
    }

    pub fn sample(&self, rows: u64, keys_max: usize, random: &mut StdRng) -> KeySample {
        let parts = self.parts.iter().take_while(|&&part| part * rows as f64 > REPEATED_MEAN_MIN);
        let counts = parts.map(|part| poisson(part * rows as f64, random));
        let counts = (0..).map(Fingerprint::of).zip(counts);
        let mut repeated = Vec::from_iter(counts.filter(|&(_, count)| count > 1));
        repeated.sort_by_key(|&(_, count)| Reverse(count));
        repeated.truncate(keys_max);
        KeySample { rows, null_rows: rows / 100, repeated, narrow: Default::default() }
    }

    /// One member's answer, if each has sampled so many `rows`.
    pub fn census(
        &self,
        census: &Census,
        rows: u64,
        keys_max: usize,
        random: &mut StdRng,
    ) -> KeySample {
        let members = census.members.len();
        let rows = rows * members as u64;
        let range = (0..).zip(&self.parts).skip(census.position as usize).step_by(members);
        // For keys like these, the corrected count is about one less than that seen.
        let count = |(rank, part): (u64, &f64)| {
            (Fingerprint::of(rank), poisson(part * rows as f64, random).saturating_sub(1))
        };
        let rows_min = (census.part_min * rows as f64).max(1.0);
        let mut repeated =
            Vec::from_iter(range.map(count).filter(|it| f64::from(it.1) >= rows_min));
        repeated.sort_by_key(|&(_, count)| Reverse(count));
        repeated.truncate(keys_max);
        KeySample { rows, repeated, ..KeySample::default() }
    }

    pub fn weigh(&self, partitioning: &Partitioning) -> Weights {
        let (shuffled, local_hot) = (partitioning.shuffled(), partitioning.local_hot());
        let popular = HashSet::<_>::from_iter(partitioning.popular.iter());
        let rest = if shuffled.is_empty() { local_hot } else { shuffled };
        let mut parts = Sides::from_fn(|_| vec![0.0; partitioning.partitions as usize]);
        for (rank, &part) in (0_u64..).zip(&self.parts) {
            let kind = if popular.contains(&Fingerprint::of(rank)) { local_hot } else { rest };
            let hash = xxh3_64_with_seed(&rank.to_le_bytes(), partitioning.seed);
            let partition = kind.start as usize + (hash % u64::from(kind.len())) as usize;
            parts[BIG][partition] += part;
            // With the other keys that have its fingerprint.
            parts[BIG.other()][partition] += 1.0 / self.keys + 1.0 / f64::from(u32::MAX);
        }
        for side in Side::BOTH {
            let even = (1.0 - parts[side].iter().sum::<f64>()).max(0.0) / f64::from(rest.len());
            rest.iter().for_each(|partition| parts[side][partition as usize] += even);
        }
        let kinds = [shuffled, local_hot].map(|kind| {
            let mut parts = Vec::from_iter(kind.iter().map(|at| (at, parts[BIG][at as usize])));
            let mean = parts.iter().map(|it| it.1).sum::<f64>() / f64::from(kind.len().max(1));
            parts.sort_by(|a, b| b.1.total_cmp(&a.1));
            parts.truncate(HEAVY_MAX);
            (mean, parts)
        });
        let before = parts.map(|parts| {
            let sums = parts.iter().scan(0.0, |sum, part| {
                *sum += part;
                Some(*sum)
            });
            [0.0].into_iter().chain(sums).collect()
        });
        Weights { before, kinds }
    }
}

impl Weights {
    pub fn part(&self, side: Side, partitions: Span) -> f64 {
        self.before[side][partitions.end as usize] - self.before[side][partitions.start as usize]
    }

    /// The partitions that a scan of so many rows of the big table would report, with their parts.
    pub fn heavy(&self, rows: f64) -> impl Iterator<Item = (u32, f64)> {
        self.kinds.iter().flat_map(move |(mean, largest)| {
            let threshold = 1.5 * mean + 5.0 * (mean / rows).sqrt() + 4.0 / rows;
            largest.iter().copied().take_while(move |&(_, part)| part > threshold)
        })
    }
}

fn poisson(mean: f64, random: &mut StdRng) -> u32 {
    if mean > 30.0 {
        return mean as u32;
    }
    let (mut count, mut chance, mut left) = (0, (-mean).exp(), random.random::<f64>());
    while left > chance && chance > 0.0 {
        count += 1;
        (left, chance) = (left - chance, chance * mean / f64::from(count));
    }
    count
}
