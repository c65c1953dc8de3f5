//! What each partition of a split takes in runs, whether or not it is kept.

use lazyjoin_model::{Partitioning, Span};

const HEAVY_MAX: usize = 64;

pub struct Sizes(Vec<u64>);

impl Sizes {
    pub fn new(partitions: u32) -> Sizes {
        Sizes(vec![0; partitions as usize])
    }

    #[inline]
    pub fn add(&mut self, partition: u32, bytes: usize) {
        self.0[partition as usize] += bytes as u64;
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    pub fn within(&self, partitions: Span) -> u64 {
        self.of(partitions).iter().sum()
    }

    /// The partitions that are well above the mean of their kind, in a split of so many rows.
    pub fn heavy(&self, partitioning: &Partitioning, rows: u64) -> Vec<(u32, u64)> {
        let row_bytes = self.0.iter().sum::<u64>() as f64 / rows.max(1) as f64;
        let kinds = [partitioning.shuffled(), partitioning.home()];
        kinds.into_iter().flat_map(|kind| self.heavy_among(kind, row_bytes)).collect()
    }

    /// Those that are half as large again as the mean, by more than chance can explain.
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
