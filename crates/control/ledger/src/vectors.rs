//! Where a strike has put each deletion vector. That follows from the covers and the totals, so no
//! task has to list it.

use lazyjoin_model::{SegmentId, Side, SplitId, StagePlan, VECTORS_HEADER};

use crate::Ledger;

/// The deletion vector of one left split, which is a whole file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredVector {
    pub split: u32,
    pub segment: SegmentId,
    pub offset: u64,
    pub bytes: u64,
    pub rows: u64,
}

impl Ledger {
    /// For a strike that has reconciled, the vector of every file that has dead rows.
    pub fn vectors(&self) -> Vec<StoredVector> {
        let partition = |split| StagePlan::vector_partition(split, self.extent.partitions);
        let mut splits = Vec::from_iter(0..self.extent.splits.left);
        splits.sort_by_key(|&split| partition(split));
        let mut vectors = Vec::new();
        for accepted in self.segments() {
            let (segment, cover) = (accepted.segment.id, accepted.segment.cover);
            let first = |wanted| splits.partition_point(|&split| partition(split) < wanted);
            let mut offset = VECTORS_HEADER.len() as u64;
            for &split in &splits[first(cover.partitions.start)..first(cover.partitions.end)] {
                let totals = self.totals(SplitId { side: Side::Left, index: split });
                let found = totals.and_then(|totals| totals.stage).unwrap_or_default();
                let (bytes, rows) = (found.vector_bytes, found.dead_rows);
                if rows > 0
                    && cover.splits.left.contains(split)
                    && self.extent.owns(cover, Side::Left)
                {
                    vectors.push(StoredVector { split, segment, offset, bytes, rows });
                    offset += bytes;
                }
            }
        }
        vectors
    }
}
