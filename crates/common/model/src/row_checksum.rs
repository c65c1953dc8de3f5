//! Counts and checksums of rows that do not depend on their order.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Neg};

use serde::{Deserialize, Serialize};

use crate::{SieveTotals, StageTotals};

/// A count of rows, and the wrapping sum of their hashes. XOR would not do, since equal rows would
/// cancel out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowChecksum {
    pub rows: u64,
    pub hash_sum: u64,
}

impl Add for RowChecksum {
    type Output = RowChecksum;

    fn add(self, other: RowChecksum) -> RowChecksum {
        RowChecksum {
            rows: self.rows.wrapping_add(other.rows),
            hash_sum: self.hash_sum.wrapping_add(other.hash_sum),
        }
    }
}

impl AddAssign for RowChecksum {
    fn add_assign(&mut self, other: RowChecksum) {
        *self = *self + other;
    }
}

impl Neg for RowChecksum {
    type Output = RowChecksum;

    fn neg(self) -> RowChecksum {
        RowChecksum { rows: self.rows.wrapping_neg(), hash_sum: self.hash_sum.wrapping_neg() }
    }
}

impl Sum for RowChecksum {
    fn sum<I: Iterator<Item = RowChecksum>>(row_checksums: I) -> RowChecksum {
        row_checksums.fold(RowChecksum::default(), Add::add)
    }
}

/// What became of a split's rows. Every scan of the split must find the same totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SplitTotals {
    /// The rows that fell in some partition. The segments must take in exactly these.
    pub shipped: RowChecksum,
    /// The rows that cannot be in the result, such as those that fail the predicate, or have a
    /// null key in an inner join.
    pub dropped_rows: u64,
    /// Those of the dropped rows that passed the predicate. They count as unmatched.
    pub dropped_null_keys: u64,
    /// Present if the split was read for a stage of a refresh, and not as any join reads it.
    #[serde(default)]
    pub stage: Option<StageTotals>,
    #[serde(default)]
    pub sieve: Option<SieveTotals>,
}
