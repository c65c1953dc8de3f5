//! How much of a table a join is expected to ship. Only placement goes by this, never correctness.

use serde::{Deserialize, Serialize};

use crate::{Side, Sides, TableFile};

/// Sizes are in the input's Parquet bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Estimate {
    /// All that is in the files, or the parts of them, that are looked at.
    pub stored_rows: u64,
    pub stored_bytes: u64,
    /// How many of those rows pass the predicate.
    pub rows: u64,
    /// How many of those bytes are in the columns that are shipped.
    pub column_bytes: u64,
}

impl Estimate {
    /// For a join that takes all rows and columns of these files.
    pub fn whole<'a>(files: impl IntoIterator<Item = &'a TableFile>) -> Estimate {
        let add = |(rows, bytes), it: &TableFile| (rows + it.facts.rows, bytes + it.facts.bytes);
        let (rows, bytes) = files.into_iter().fold((0, 0), add);
        Estimate { stored_rows: rows, stored_bytes: bytes, rows, column_bytes: bytes }
    }

    pub fn row_part(self) -> f64 {
        part(self.rows, self.stored_rows)
    }

    pub fn column_part(self) -> f64 {
        part(self.column_bytes, self.stored_bytes)
    }

    /// What is shipped.
    pub fn bytes(self) -> u64 {
        (self.column_bytes as f64 * self.row_part()) as u64
    }
}

impl Sides<Estimate> {
    pub fn bytes(self) -> u64 {
        self.left.bytes() + self.right.bytes()
    }

    pub fn big_side(self) -> Side {
        if self.left.bytes() < self.right.bytes() { Side::Right } else { Side::Left }
    }
}

fn part(some: u64, all: u64) -> f64 {
    if some >= all { 1.0 } else { some as f64 / all as f64 }
}
