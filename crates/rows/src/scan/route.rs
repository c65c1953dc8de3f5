//! Decides what becomes of each row of a split, and counts them.
//!
//! A row's partition and its share of the tally depend on the plan, the row and its position in the
//! split, and on nothing else.

use std::collections::HashSet;

use foldhash::fast::RandomState;
use lazyjoin_model::{Fingerprint, Partitioning, Side, Span, SplitId, SplitTotals, Tally};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Shape;
use crate::column::Batch;
use crate::column::hash::{key_hashes, mix, reduce, row_hashes};

pub struct Router {
    seed: u64,
    /// Where ordinary keys go, and where popular and null keys go.
    away: Span,
    home: Span,
    popular: HashSet<Fingerprint, RandomState>,
    keys: usize,
    keeps_null_keys: bool,
    split_seed: u64,
    position: u64,
    pub totals: SplitTotals,
}

impl Router {
    pub fn new(shape: &Shape, partitioning: &Partitioning, split: SplitId) -> Router {
        let name = u64::from(split.index) << 1 | u64::from(split.side == Side::Right);
        let or_all =
            |span: Span| if span.is_empty() { Span::new(0, partitioning.partitions) } else { span };
        Router {
            seed: partitioning.seed,
            away: or_all(partitioning.shuffled()),
            home: or_all(partitioning.home()),
            popular: partitioning.popular.iter().copied().collect(),
            keys: shape.keys(),
            keeps_null_keys: shape.how().keeps_unmatched(split.side),
            split_seed: xxh3_64_with_seed(&name.to_le_bytes(), partitioning.seed),
            position: 0,
            totals: SplitTotals::default(),
        }
    }

    /// The partition of each of the next rows, unless it is dropped.
    pub fn route(&mut self, batch: &Batch, rows: usize) -> Vec<Option<u32>> {
        let within = |span: Span, hash| span.start + reduce(hash, span.len());
        let route = |&hash: &u64| {
            let is_popular = self.popular.contains(&Fingerprint::of(hash));
            Some(within(if is_popular { self.home } else { self.away }, hash))
        };
        let keys = &batch.columns[..self.keys];
        let hashes = key_hashes(keys, 0..rows, self.seed);
        let mut routes: Vec<_> = hashes.iter().map(route).collect();
        for key in keys {
            for row in (0..rows).filter(|&row| key.nulls[row]) {
                // A null key matches nothing, so its row can go anywhere.
                let hash =
                    xxh3_64_with_seed(&(self.position + row as u64).to_le_bytes(), self.split_seed);
                routes[row] = self.keeps_null_keys.then_some(within(self.home, hash));
            }
        }
        for (route, hash_sum) in routes.iter().zip(row_hashes(&batch.columns, 0..rows)) {
            match route {
                Some(_) => self.totals.shipped += Tally { rows: 1, hash_sum },
                None => self.totals.dropped_rows += 1,
            }
        }
        self.position += rows as u64;
        routes
    }

    /// Differs for each run of each split.
    pub fn salt(&self) -> u64 {
        mix(self.split_seed ^ self.position)
    }
}
