//! Assigns each row of a split to a partition, like Spark's `HashPartitioner`, and keeps the
//! split's row checksum.
//!
//! A row's partition and its share of the checksum depend only on the plan, the row and its
//! position in the split. So a second scan of the split, on any worker and with any memory, gives
//! the same answer.

use lazyjoin_model::{
    Fingerprint, Partitioning, RowChecksum, Side, Span, SplitId, SplitTotals, StagePlan,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::popular_keys::PopularKeys;
use super::spread::Spreader;
use crate::ResolvedJoin;
use crate::column::Batch;
use crate::column::hash::{key_hashes, mix, reduce, row_hashes};

/// Rows that have no key may go anywhere. So many neighbours stay together, since they compress better so.
const STRETCH_ROWS: u64 = 2048;

pub struct Router {
    resolved: ResolvedJoin,
    seed: u64,
    /// The partitions for ordinary keys.
    shuffled: Span,
    /// The partitions for popular keys and null keys, which stay on the scanning worker if they
    /// can.
    local_hot: Span,
    popular: PopularKeys,
    spreader: Option<Spreader>,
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
        let of_vector = StagePlan::vector_partition(split.index, partitioning.partitions);
        Router {
            resolved: resolved.clone(),
            seed: partitioning.seed,
            shuffled: if resolved.is_strike() {
                Span::single(of_vector)
            } else {
                or_all(partitioning.shuffled())
            },
            local_hot: or_all(partitioning.local_hot()),
            popular: PopularKeys::of(&partitioning.popular),
            spreader: Spreader::new(resolved, partitioning, split.side),
            keeps_null_keys: resolved.how().keeps_unmatched(split.side)
                && resolved.unique().is_none(),
            split_seed: xxh3_64_with_seed(&name.to_le_bytes(), partitioning.seed),
            position: 0,
            totals: SplitTotals::default(),
        }
    }

    /// Returns the partition of each of the batch's first `rows` rows, or `None` for a row that is
    /// dropped. `withhold` sees those first, and names further rows that are not to be shipped now.
    pub fn route(
        &mut self,
        batch: &Batch,
        rows: usize,
        withhold: impl FnOnce(&[Option<u32>]) -> Vec<usize>,
    ) -> Vec<Option<u32>> {
        let within = |span: Span, hash| span.start + reduce(hash, span.len());
        let (popular, spans) = (&self.popular, [self.shuffled, self.local_hot]);
        let route = |&hash: &u64| {
            Some(within(spans[usize::from(popular.has(Fingerprint::of(hash)))], hash))
        };
        let keys = &batch.columns[..self.resolved.keys()];
        let mut routes = Vec::with_capacity(rows);
        let by_class = self.resolved.stage().and_then(|it| it.class_hashes(batch, rows));
        let key_hashes = by_class.unwrap_or_else(|| key_hashes(keys, 0..rows, self.seed));
        for hashes in key_hashes.chunks(256) {
            hashes.iter().for_each(|&hash| popular.prefetch(Fingerprint::of(hash)));
            routes.extend(hashes.iter().map(route));
        }
        if self.resolved.is_keyless() {
            for (route, position) in routes.iter_mut().zip(self.position..) {
                *route =
                    Some(within(self.local_hot, mix(self.split_seed ^ (position / STRETCH_ROWS))));
            }
        }
        let (mut hashes, mut dropped) = (row_hashes(&batch.columns, 0..rows), 0);
        for key in self.resolved.strict_keys(batch).iter().filter(|key| key.has_nulls()) {
            for (row, _) in key.nulls[..rows].iter().enumerate().filter(|(_, null)| **null) {
                // Such rows match nothing, so unless a step groups them, they are spread by their position.
                let hash =
                    xxh3_64_with_seed(&(self.position + row as u64).to_le_bytes(), self.split_seed);
                if self.keeps_null_keys {
                    if !self.resolved.keeps_keys_whole() {
                        routes[row] = Some(within(self.local_hot, hash));
                    }
                } else if routes[row].take().is_some() {
                    (hashes[row], dropped) = (0, dropped + 1);
                }
            }
        }
        let withheld = withhold(&routes);
        withheld.iter().for_each(|&row| (routes[row], hashes[row]) = (None, 0));
        if let Some(spreader) = &mut self.spreader {
            spreader.reroute(&self.resolved, batch, (&key_hashes, &hashes), &mut routes);
        }
        let hash_sum = hashes.into_iter().fold(0, u64::wrapping_add);
        self.totals.shipped +=
            RowChecksum { rows: (rows - withheld.len()) as u64 - dropped, hash_sum };
        self.totals.dropped_rows += dropped;
        self.totals.dropped_null_keys += dropped;
        self.position += rows as u64;
        routes
    }

    /// Rows that have been routed, and are due in further partitions.
    pub fn next_copies(&mut self) -> Option<(&Batch, Vec<Option<u32>>)> {
        self.spreader
            .as_mut()?
            .next_copies(&mut self.totals.shipped)
            .inspect(|_| self.position += 1)
    }

    pub fn memory_bytes(&self) -> usize {
        self.spreader.as_ref().map_or(0, Spreader::memory_bytes)
    }

    /// A seed for a run's checksums, which differs for each run of each split.
    pub fn salt(&self) -> u64 {
        mix(self.split_seed ^ self.position)
    }
}
