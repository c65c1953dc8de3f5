//! What every stand-in knows of the open job. All are told the same, so they share one copy.

use std::sync::Arc;

use lazyjoin_model::{KIB, Side, Sides, Span, Tally};
use lazyjoin_protocol::session::{Brief, Sources};
use lazyjoin_worker::pulling::OPEN_CLAIMS;
use xxhash_rust::xxh3::xxh3_64;

use super::keys::{Popularity, Weights};
use super::setting::Setting;

/// Tallies only have to reconcile, so every split has the same.
const ROWS_PER_SPLIT: u64 = 1 << 24;

pub struct Job {
    pub brief: Arc<Brief>,
    pub weights: Weights,
    pub tables: Sides<Listing>,
    /// Grows whenever a source changes.
    pub revision: u64,
    pub open_claims_max: usize,
}

/// Who serves the splits of one table.
pub struct Listing {
    /// The first source of each split, and its bytes.
    splits: Vec<Option<(usize, f64)>>,
    sourceless: usize,
    bytes_by_sender: Vec<f64>,
    listed_bytes: f64,
    table_bytes: f64,
}

impl Job {
    pub fn new(brief: Arc<Brief>, setting: &Setting, popularity: &Popularity) -> Job {
        let tables = Sides::from_fn(|side| Listing {
            splits: vec![None; brief.extent.splits[side] as usize],
            sourceless: brief.extent.splits[side] as usize,
            bytes_by_sender: vec![0.0; setting.workers],
            listed_bytes: 0.0,
            table_bytes: setting.table_bytes()[side],
        });
        let (weights, splits) = (popularity.weigh(&brief.partitioning), brief.extent.splits);
        let fitting =
            setting.budget().wanted_splits_max.div_ceil((splits.left + splits.right).into());
        let open_claims_max = (fitting as usize).clamp(OPEN_CLAIMS.start, OPEN_CLAIMS.end);
        Job { brief, weights, tables, revision: 0, open_claims_max }
    }

    pub fn set_sources(&mut self, changes: impl IntoIterator<Item = Sources>) {
        for Sources { split, workers, kib } in changes {
            let bytes = (u64::from(kib) * KIB) as f64;
            let source = workers.first().map(|first| (first.0 as usize, bytes));
            self.revision += u64::from(self.tables[split.side].set(split.index, source));
        }
    }

    /// The rows of so many splits in these partitions.
    pub fn tally(&self, partitions: Span, splits: u32) -> Tally {
        let before = |end: u32| Tally {
            rows: ROWS_PER_SPLIT * u64::from(end) / u64::from(self.brief.extent.partitions)
                * u64::from(splits),
            hash_sum: xxh3_64(&end.to_le_bytes()).wrapping_mul(splits.into()),
        };
        before(partitions.end) + -before(partitions.start)
    }

    /// The input's bytes in these splits and partitions, were all splits alike.
    pub fn bytes(&self, side: Side, splits: Span, partitions: Span) -> f64 {
        let table = &self.tables[side];
        let part = f64::from(splits.len()) / table.splits.len() as f64;
        table.table_bytes * part * self.weights.part(side, partitions)
    }
}

impl Listing {
    /// Returns whether that is a change.
    fn set(&mut self, split: u32, source: Option<(usize, f64)>) -> bool {
        let old = std::mem::replace(&mut self.splits[split as usize], source);
        for (source, sign) in [(old, -1.0), (source, 1.0)] {
            if let Some((sender, bytes)) = source {
                self.bytes_by_sender[sender] += sign * bytes;
                self.listed_bytes += sign * bytes;
            }
        }
        self.sourceless += usize::from(source.is_none());
        self.sourceless -= usize::from(old.is_none());
        old != source
    }

    pub fn source(&self, split: u32) -> Option<(usize, f64)> {
        self.splits[split as usize]
    }

    pub fn is_complete(&self) -> bool {
        self.sourceless == 0
    }

    /// The part of the table that one sender serves, and that all do.
    pub fn part_of(&self, sender: usize) -> f64 {
        self.bytes_by_sender[sender] / self.whole_bytes()
    }

    pub fn listed_part(&self) -> f64 {
        self.listed_bytes / self.whole_bytes()
    }

    fn whole_bytes(&self) -> f64 {
        match self.is_complete() {
            true => self.listed_bytes,
            false => self.table_bytes.max(self.listed_bytes),
        }
    }
}
