//! Assigns each row of a split to a partition, like Spark's `HashPartitioner`, and keeps the
//! split's row checksum.
//!
//! A row's partition and its share of the checksum depend only on the plan, the row and its
//! position in the split. So a second scan of the split, on any worker and with any memory, gives
//! the same answer.

use std::collections::HashSet;

use foldhash::fast::RandomState;
use lazyjoin_model::{
    Fingerprint, Partitioning, RowChecksum, Side, Span, SplitId, SplitTotals, StageKind, StagePlan,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ResolvedJoin;
use crate::column::Batch;
use crate::column::hash::{key_hashes, mix, reduce, row_hashes};

pub struct Router {
    resolved: ResolvedJoin,
    seed: u64,
    /// The partitions for ordinary keys.
    shuffled: Span,
    /// The partitions for popular keys and null keys, which stay on the scanning worker if they
    /// can.
    local_hot: Span,
    popular: HashSet<Fingerprint, RandomState>,
    /// Whether the join emits this side's unmatched rows. If not, rows that a null key keeps from
    /// matching are dropped here.
    keeps_null_keys: bool,
    split_seed: u64,
    /// How many rows have been routed so far.
    position: u64,
    pub totals: SplitTotals,
}

impl Router {
    pub fn new(resolved: &ResolvedJoin, partitioning: &Partitioning, split: SplitId) -> Router {
        let name = u64::from(split.index) << 1 | u64::from(split.side == Side::Right);
        let or_all =
            |span: Span| if span.is_empty() { Span::new(0, partitioning.partitions) } else { span };
        let is_strike = resolved.stage().is_some_and(|stage| stage.kind == StageKind::Strike);
        let of_vector = StagePlan::vector_partition(split.index, partitioning.partitions);
        Router {
            resolved: resolved.clone(),
            seed: partitioning.seed,
            shuffled: if is_strike {
                Span::single(of_vector)
            } else {
                or_all(partitioning.shuffled())
            },
            local_hot: or_all(partitioning.local_hot()),
            popular: partitioning.popular.iter().copied().collect(),
            keeps_null_keys: resolved.how().keeps_unmatched(split.side),
            split_seed: xxh3_64_with_seed(&name.to_le_bytes(), partitioning.seed),
            position: 0,
            totals: SplitTotals::default(),
        }
    }

    /// Returns the partition of each of the batch's first `rows` rows, or `None` for a row that is
    /// dropped.
    pub fn route(&mut self, batch: &Batch, rows: usize) -> Vec<Option<u32>> {
        let within = |span: Span, hash| span.start + reduce(hash, span.len());
        let route = |&hash: &u64| {
            let is_popular = self.popular.contains(&Fingerprint::of(hash));
            Some(within(if is_popular { self.local_hot } else { self.shuffled }, hash))
        };
        let keys = &batch.columns[..self.resolved.keys()];
        let hashes = key_hashes(keys, 0..rows, self.seed);
        let mut routes: Vec<_> = hashes.iter().map(route).collect();
        for key in self.resolved.strict_keys(batch) {
            for row in (0..rows).filter(|&row| key.nulls[row]) {
                // Such rows match nothing, so they are spread evenly by their position.
                let hash =
                    xxh3_64_with_seed(&(self.position + row as u64).to_le_bytes(), self.split_seed);
                routes[row] = self.keeps_null_keys.then_some(within(self.local_hot, hash));
            }
        }
        for (route, hash_sum) in routes.iter().zip(row_hashes(&batch.columns, 0..rows)) {
            match route {
                Some(_) => self.totals.shipped += RowChecksum { rows: 1, hash_sum },
                None => {
                    self.totals.dropped_rows += 1;
                    self.totals.dropped_null_keys += 1;
                }
            }
        }
        self.position += rows as u64;
        routes
    }

    /// A seed for a run's checksums, which differs for each run of each split.
    pub fn salt(&self) -> u64 {
        mix(self.split_seed ^ self.position)
    }
}
