//! Estimates the run bytes of each partition of a split, whether or not the scan keeps it, in order to
//! report skewed partitions to the leader.

use lazyjoin_model::{Partitioning, Span};

use crate::simd::prefetch;

/// The most skewed partitions that are reported from each of the two ranges of partitions.
const HEAVY_MAX: usize = 64;

pub struct Sizes(Vec<u64>);

impl Sizes {
    pub fn new(partitions: u32) -> Sizes {
        Sizes(vec![0; partitions as usize])
    }

    /// Adds each row that has a partition.
    pub fn add(&mut self, partitions: &[Option<u32>], bytes: &[usize]) {
        // A million sizes do not stay in the processor's cache.
        const ROWS_AHEAD: usize = 32;
        let sizes = self.0.as_mut_slice();
        for (row, (partition, &bytes)) in partitions.iter().zip(bytes).enumerate() {
            if let Some(&Some(later)) = partitions.get(row + ROWS_AHEAD) {
                prefetch(sizes, later as usize);
            }
            if let &Some(partition) = partition {
                sizes[partition as usize] += bytes as u64;
            }
        }
    }

    /// Rows are added with a guess of their size. This corrects them all by what the `kept`
    /// partitions really took, unless those were too few rows to tell.
    pub fn scale(&mut self, kept: Span, run_bytes: u64) {
        const EVIDENCE_BYTES: u64 = 4 << 10;
        let guessed = self.within(kept);
        let prior = (self.0.iter().sum::<u64>() - guessed).min(EVIDENCE_BYTES);
        let factor = (run_bytes + prior) as f64 / (guessed + prior).max(1) as f64;
        self.0
            .iter_mut()
            .filter(|it| **it > 0)
            .for_each(|it| *it = (*it as f64 * factor + 0.5) as u64);
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// The total bytes of these partitions.
    pub fn within(&self, partitions: Span) -> u64 {
        self.of(partitions).iter().sum()
    }

    /// The skewed partitions of a split of `rows` rows, with their bytes. Shuffled partitions and
    /// local hot partitions are each compared with their own mean.
    pub fn heavy(&self, partitioning: &Partitioning, rows: u64) -> Vec<(u32, u64)> {
        let row_bytes = self.0.iter().sum::<u64>() as f64 / rows.max(1) as f64;
        let kinds = [partitioning.shuffled(), partitioning.local_hot()];
        kinds.into_iter().flat_map(|kind| self.heavy_among(kind, row_bytes)).collect()
    }

    /// The partitions that exceed 1.5 times the mean by more than chance explains: five standard
    /// deviations, plus four rows.
    fn heavy_among(&self, partitions: Span, row_bytes: f64) -> Vec<(u32, u64)> {
        let mean = self.within(partitions) as f64 / f64::from(partitions.len());
        let threshold = 1.5 * mean + 5.0 * (mean * row_bytes).sqrt() + 4.0 * row_bytes;
        let sizes = partitions.iter().zip(self.of(partitions).iter().copied());
        let mut heavy: Vec<_> = sizes.filter(|&(_, bytes)| bytes as f64 > threshold).collect();
        heavy.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
        heavy.truncate(HEAVY_MAX);
        heavy
    }

    fn of(&self, partitions: Span) -> &[u64] {
        self.0.get(partitions.start as usize..partitions.end as usize).unwrap_or_default()
    }
}
