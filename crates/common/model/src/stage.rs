//! A stage of a refresh: an ordinary join whose scans and tasks do something more, or something else.
//!
//! Every stage is right however its cells are cut into tasks, so the ledger needs no rule for it.
//! `journal/refresh-rows.md` has the reasons.

use serde::{Deserialize, Serialize};

use crate::{Classes, JobId, JoinType, RowChecksum, Schema, Side, Sides};

/// The first byte of a strike's segment, which makes it a file of deletion vectors as Delta has them.
pub const VECTORS_HEADER: [u8; 1] = [1];

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StagePlan {
    pub kind: StageKind,
    /// These two are of the join that is being refreshed, whatever the stage's own inputs are.
    pub how: JoinType,
    pub schemas: Sides<Schema>,
    pub big: Side,
    pub classes: Classes,
    /// Whether the result is cast to the types of a Delta or Iceberg table.
    pub is_conformed: bool,
    /// A table whose classes are the dirty set. `None` is the empty set.
    pub dirty: Option<JobId>,
    /// A table of more classes that the small side keeps, where its splits keep only dirty rows.
    pub wanted: Option<JobId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StageKind {
    /// Subtracts the index, on the right, from the digests of the small table. It yields each class
    /// whose difference is not zero, with that difference.
    Tally,
    /// Yields every class in some files of the big table, on the left, and of the result.
    Keys,
    /// Yields a deletion vector for each of the result's files, on the left: its dead and dirty rows.
    Strike,
    Join(Emits),
}

/// *Lone rows* are those that the small side emits without a partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Emits {
    All,
    NoLoneRows,
    OnlyLoneRows,
}

/// What a stage's scan has found. A field that does not apply is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StageTotals {
    /// The checksum of the dirty set that it used.
    pub set: u64,
    /// For a tally, the wrapping sum of the split's digests.
    pub digest_sum: u64,
    /// For a strike, the live rows outside the dirty set and in it, with the sums of their classes.
    pub kept: RowChecksum,
    pub struck: RowChecksum,
    /// The rows in the file's new deletion vector, and its size.
    pub dead_rows: u64,
    pub vector_bytes: u64,
}

impl StagePlan {
    /// The kind of join whose tasks need the same rows as this stage's do.
    pub fn scheduled_as(&self) -> JoinType {
        let keeping = |side| if side == Side::Left { JoinType::Left } else { JoinType::Right };
        match self.kind {
            StageKind::Tally | StageKind::Keys | StageKind::Strike => JoinType::Full,
            StageKind::Join(emits) if emits == Emits::All || !self.how.emits_pairs() => self.how,
            StageKind::Join(emits) => {
                let side = if emits == Emits::NoLoneRows { self.big } else { self.big.other() };
                if self.how.keeps_unmatched(side) { keeping(side) } else { JoinType::Inner }
            }
        }
    }

    /// What every worker holds for a set whose table has so many rows.
    pub fn set_bytes(rows: u64) -> u64 {
        rows.saturating_mul(4)
    }

    /// The partition in which a strike sends a split's vector. A segment has its vectors in the order
    /// of their partitions, and then of their splits.
    pub fn vector_partition(split: u32, partitions: u32) -> u32 {
        split % partitions
    }
}
