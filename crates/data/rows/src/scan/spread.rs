//! Divides a hot key among several partitions, when the steps need only narrower groups to stay whole.
//!
//! A row of the spread side takes one of its key's *ways*, by the hash of the other columns of its groups.
//! A row of the other side takes all of them.

use std::collections::HashMap;

use lazyjoin_model::{Fingerprint, Partitioning, RowChecksum, Side};

use crate::ResolvedJoin;
use crate::column::dictionary::CodeMap;
use crate::column::hash::{mix, reduce};
use crate::column::{Batch, Column};
use crate::grouping::{Order, View};
use crate::output::Selection;

pub struct Spreader {
    partitions: u32,
    ways: HashMap<Fingerprint, u32, foldhash::fast::RandomState>,
    /// Present on the spread side.
    by: Option<Order>,
    uncopied: Vec<Copies>,
}

/// Rows of the other side, which have taken their ways up to `way`.
struct Copies {
    batch: Batch,
    rows: Vec<HotRow>,
    way: u32,
}

struct HotRow {
    first_partition: u32,
    ways: u32,
    hash: u64,
}

impl Spreader {
    pub fn new(resolved: &ResolvedJoin, partitioning: &Partitioning, side: Side) -> Option<Self> {
        let spread = partitioning.spread.as_ref()?;
        let by = resolved.spread_by(spread.side)?.seeded(partitioning.seed);
        Some(Spreader {
            partitions: partitioning.partitions,
            ways: spread.ways.iter().copied().collect(),
            by: (side == spread.side).then_some(by),
            uncopied: Vec::new(),
        })
    }

    /// Moves the hot rows of the spread side, or keeps those of the other for [`Spreader::next_copies`].
    pub fn reroute(
        &mut self,
        resolved: &ResolvedJoin,
        batch: &Batch,
        (key_hashes, row_hashes): (&[u64], &[u64]),
        routes: &mut [Option<u32>],
    ) {
        let (strict_keys, mut picked, mut rows) =
            (resolved.strict_keys(batch), Vec::new(), Vec::new());
        for (row, (&route, &key_hash)) in routes.iter().zip(key_hashes).enumerate() {
            // A null key matches nothing, so it needs no copies, and any partition will do.
            let ways = match strict_keys.iter().any(|key| key.nulls[row]) {
                true => self.by.as_ref().map(|_| &self.partitions),
                false => self.ways.get(&Fingerprint::of(key_hash)),
            };
            if let Some((first_partition, &ways)) = route.zip(ways) {
                picked.push(row as u32);
                rows.push(HotRow {
                    first_partition,
                    ways: ways.clamp(1, self.partitions),
                    hash: row_hashes[row],
                });
            }
        }
        if let Some(by) = &self.by {
            let view = |(leaf, column)| {
                let rows = if by.has(leaf) { &picked[..] } else { &[] };
                View::gather(Some(Selection { column, has_nulls: true, rows }), rows.len())
            };
            let columns = Vec::from_iter(batch.columns.iter().enumerate().map(view));
            for ((&row, hot), hash) in
                picked.iter().zip(rows).zip(by.hashes(&columns, picked.len()))
            {
                routes[row as usize] = hot.partition(reduce(mix(hash), hot.ways), self.partitions);
            }
        } else if !rows.is_empty() {
            let copy = |source: &Column| {
                let mut column = Column::new(source.values.kind);
                column.extend_from(source, &picked, &mut CodeMap::default());
                column
            };
            let batch = Batch { columns: batch.columns.iter().map(copy).collect() };
            self.uncopied.push(Copies { batch, rows, way: 0 });
        }
    }

    /// Some rows to ship once more, with their partitions. They are added to `shipped`.
    pub fn next_copies(&mut self, shipped: &mut RowChecksum) -> Option<(&Batch, Vec<Option<u32>>)> {
        self.uncopied.retain(|it| it.rows.iter().any(|row| row.ways > it.way + 1));
        let Copies { batch, rows, way } = self.uncopied.last_mut()?;
        *way += 1;
        let copied = rows.iter().filter(|row| *way < row.ways);
        *shipped += copied.map(|row| RowChecksum { rows: 1, hash_sum: row.hash }).sum();
        Some((batch, rows.iter().map(|row| row.partition(*way, self.partitions)).collect()))
    }

    pub fn memory_bytes(&self) -> usize {
        self.uncopied.iter().map(|it| it.batch.memory_bytes() + size_of_val(&it.rows[..])).sum()
    }
}

impl HotRow {
    /// A key's ways are evenly spaced, so no two are the same partition.
    fn partition(&self, way: u32, partitions: u32) -> Option<u32> {
        (way < self.ways)
            .then(|| (self.first_partition + way * (partitions / self.ways)) % partitions)
    }
}
