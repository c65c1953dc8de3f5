//! Counts and checksums of rows that do not depend on their order.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Neg};

use serde::{Deserialize, Serialize};

/// How many rows, and the sum of their hashes. A sum, because equal rows cancel under XOR.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tally {
    pub rows: u64,
    pub hash_sum: u64,
}

impl Add for Tally {
    type Output = Tally;

    fn add(self, other: Tally) -> Tally {
        Tally {
            rows: self.rows.wrapping_add(other.rows),
            hash_sum: self.hash_sum.wrapping_add(other.hash_sum),
        }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        *self = *self + other;
    }
}

impl Neg for Tally {
    type Output = Tally;

    fn neg(self) -> Tally {
        Tally { rows: self.rows.wrapping_neg(), hash_sum: self.hash_sum.wrapping_neg() }
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Tally>>(tallies: I) -> Tally {
        tallies.fold(Tally::default(), Add::add)
    }
}

/// What became of a split's rows. Every scan of the split must find the same totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SplitTotals {
    /// The rows that fell in some partition. The segments must take in exactly these.
    pub shipped: Tally,
    /// The rows that cannot be in the result, such as those that fail the predicate, or have a
    /// null key in an inner join.
    pub dropped_rows: u64,
}
