//! How much of a table a join is expected to shuffle, after its predicate and its selection of
//! columns. Only scheduling depends on this, and never correctness.

use serde::{Deserialize, Serialize};

use crate::{Side, Sides, TableFile};

/// Sizes are in the input's Parquet bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Estimate {
    /// This and `stored_bytes` count everything in the files, or parts of files, that were
    /// examined.
    pub stored_rows: u64,
    pub stored_bytes: u64,
    /// How many of those rows pass the predicate.
    pub rows: u64,
    /// The size of the columns that are shipped, in all the rows. Computed ones can make it the greater.
    pub column_bytes: u64,
}

/// What a sample says of some keys of one table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyCounts {
    /// How many rows pass the predicate.
    pub rows: u64,
    /// The chance that two rows have equal keys, if each is drawn from all rows. For `n` equally frequent keys it is `1 / n`.
    pub equal_chance: f64,
}

impl KeyCounts {
    /// How many rows have the key of a typical row.
    pub fn rows_per_key(self) -> f64 {
        self.rows as f64 * self.equal_chance
    }
}

impl Estimate {
    /// For a join that takes all rows and columns of these files.
    pub fn whole<'a>(files: impl IntoIterator<Item = &'a TableFile>) -> Estimate {
        let add = |(rows, bytes), it: &TableFile| (rows + it.stats.rows, bytes + it.stats.bytes);
        let (rows, bytes) = files.into_iter().fold((0, 0), add);
        Estimate { stored_rows: rows, stored_bytes: bytes, rows, column_bytes: bytes }
    }

    /// The fraction of rows that pass the predicate.
    pub fn row_part(self) -> f64 {
        if self.rows >= self.stored_rows { 1.0 } else { self.rows as f64 / self.stored_rows as f64 }
    }

    /// The size of the shuffled columns over that of the files.
    pub fn column_part(self) -> f64 {
        match self.stored_bytes {
            0 => 1.0,
            stored => self.column_bytes as f64 / stored as f64,
        }
    }

    /// The bytes that are expected to be shuffled.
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
