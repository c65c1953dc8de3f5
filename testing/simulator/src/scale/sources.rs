//! What every stand-in knows of the open job. All are told the same, so they share one copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use lazyjoin_budget::pulling::OPEN_TASKS;
use lazyjoin_model::{KIB, RackId, Racks, RowChecksum, Side, Sides, Span, WorkerId};
use lazyjoin_protocol::session::{JobDescriptor, RackPreference, Sources};
use xxhash_rust::xxh3::xxh3_64;

use super::keys::{Popularity, Weights};
use super::setting::Setting;

/// Row checksums only have to reconcile, so every split has the same.
const ROWS_PER_SPLIT: u64 = 1 << 24;

pub struct Job {
    pub descriptor: Arc<JobDescriptor>,
    pub weights: Weights,
    pub tables: Sides<Listing>,
    /// That for which the sources are listed.
    pass: Span,
    /// Grows whenever a source changes.
    pub revision: u64,
    pub open_tasks_max: usize,
}

/// Who serves the splits of one table.
pub struct Listing {
    racks: Racks,
    splits: Vec<Option<Listed>>,
    sourceless: usize,
    /// The bytes for which each sender is the first source.
    bytes_by_sender: Vec<f64>,
    /// The bytes that each sender shares with another source.
    shared_bytes: Vec<BTreeMap<Shared, f64>>,
    listed_bytes: f64,
    table_bytes: f64,
}

/// A split's first two sources. The model ignores any others.
#[derive(Clone, Copy, PartialEq)]
struct Listed {
    first: usize,
    second: Option<usize>,
    bytes: f64,
}

/// All that a [`RackPreference`] needs to choose between a sender and a split's other source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shared {
    /// The sender's own position in the list.
    position: usize,
    other_rack: Option<RackId>,
}

impl Job {
    pub fn new(descriptor: Arc<JobDescriptor>, setting: &Setting, popularity: &Popularity) -> Job {
        let tables = Sides::from_fn(|side| Listing {
            racks: descriptor.racks.clone(),
            shared_bytes: vec![BTreeMap::new(); setting.workers],
            splits: vec![None; descriptor.extent.splits[side] as usize],
            sourceless: descriptor.extent.splits[side] as usize,
            bytes_by_sender: vec![0.0; setting.workers],
            listed_bytes: 0.0,
            table_bytes: setting.table_bytes()[side],
        });
        let (weights, splits) =
            (popularity.weigh(&descriptor.partitioning), descriptor.extent.splits);
        let fitting =
            setting.budget().wanted_splits_max.div_ceil((splits.left + splits.right).into());
        let open_tasks_max = (fitting as usize).clamp(OPEN_TASKS.start, OPEN_TASKS.end);
        let pass = descriptor.extent.whole().partitions;
        Job { descriptor, weights, tables, pass, revision: 0, open_tasks_max }
    }

    /// Another pass than before drops all sources.
    pub fn set_pass(&mut self, pass: Span) {
        if std::mem::replace(&mut self.pass, pass) != pass {
            for side in Side::BOTH {
                for split in 0..self.descriptor.extent.splits[side] {
                    self.revision += u64::from(self.tables[side].set(split, None));
                }
            }
        }
    }

    pub fn set_sources(&mut self, changes: impl IntoIterator<Item = Sources>) {
        for Sources { split, workers, kib } in changes {
            let bytes = (u64::from(kib) * KIB) as f64;
            let second = workers.get(1).map(|second| second.0 as usize);
            let source = workers.first().map(|it| Listed { first: it.0 as usize, second, bytes });
            self.revision += u64::from(self.tables[split.side].set(split.index, source));
        }
    }

    /// The rows of so many splits in these partitions.
    pub fn row_checksum(&self, partitions: Span, splits: u32) -> RowChecksum {
        let before = |end: u32| RowChecksum {
            rows: ROWS_PER_SPLIT * u64::from(end) / u64::from(self.descriptor.extent.partitions)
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
    fn set(&mut self, split: u32, source: Option<Listed>) -> bool {
        let old = std::mem::replace(&mut self.splits[split as usize], source);
        for (source, sign) in [(old, -1.0), (source, 1.0)] {
            let Some(Listed { first, second, bytes }) = source else { continue };
            self.bytes_by_sender[first] += sign * bytes;
            self.listed_bytes += sign * bytes;
            let Some(second) = second else { continue };
            for (position, (sender, other)) in
                [(first, second), (second, first)].into_iter().enumerate()
            {
                let shared = Shared { position, other_rack: self.rack_of(other) };
                *self.shared_bytes[sender].entry(shared).or_default() += sign * bytes;
            }
        }
        self.sourceless += usize::from(source.is_none());
        self.sourceless -= usize::from(old.is_none());
        old != source
    }

    /// The sender from which a task would pull a split, and the split's bytes.
    pub fn source(&self, split: u32, preference: Option<RackPreference>) -> Option<(usize, f64)> {
        let Listed { first, second, bytes } = self.splits[split as usize]?;
        let shared = Shared { position: 1, other_rack: self.rack_of(first) };
        let is_preferred =
            |&it: &usize| preference.is_some_and(|by| self.is_chosen(it, shared, by));
        Some((second.filter(is_preferred).unwrap_or(first), bytes))
    }

    /// Whether a task goes on with a pull of the split from this sender.
    pub fn is_served_by(
        &self,
        split: u32,
        sender: usize,
        preference: Option<RackPreference>,
    ) -> bool {
        self.splits[split as usize].is_some_and(|it| {
            it.first == sender || (preference.is_some() && it.second == Some(sender))
        })
    }

    /// Whether a task with this preference could pull anything at all from the sender.
    pub fn lists(&self, sender: usize, preference: Option<RackPreference>) -> bool {
        self.bytes_by_sender[sender] > 0.5
            || (preference.is_some() && self.shared_bytes[sender].values().any(|&it| it > 0.5))
    }

    fn is_chosen(&self, sender: usize, shared: Shared, preference: RackPreference) -> bool {
        preference.rank(self.rack_of(sender), shared.position)
            < preference.rank(shared.other_rack, 1 - shared.position)
    }

    fn rack_of(&self, worker: usize) -> Option<RackId> {
        self.racks.of(WorkerId(worker as u32))
    }

    pub fn is_complete(&self) -> bool {
        self.sourceless == 0
    }

    /// The part of the table that one sender serves to a task with this preference.
    pub fn part_of(&self, sender: usize, preference: Option<RackPreference>) -> f64 {
        let mut bytes = self.bytes_by_sender[sender];
        if let Some(preference) = preference {
            for (&shared, shared_bytes) in &self.shared_bytes[sender] {
                let is_chosen = self.is_chosen(sender, shared, preference);
                bytes += shared_bytes * (f64::from(is_chosen) - f64::from(shared.position == 0));
            }
        }
        bytes / self.whole_bytes()
    }

    /// The part of the table that all senders serve.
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
