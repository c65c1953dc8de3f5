//! What a table demands of the rows that are written to it, besides their types.

use serde::{Deserialize, Serialize};

use crate::Named;

/// Expressions are in DuckDB's dialect, over the table's columns. The first three lists are of columns
/// that the result lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rules {
    /// Each with its value in Parquet's plain encoding.
    pub constants: Vec<(String, Vec<u8>)>,
    pub identities: Vec<Identity>,
    /// Each may read those before it.
    pub computed: Vec<Named>,
    /// Each must be true of every row. Its name says what it is, for the error.
    pub checks: Vec<Named>,
    /// What stands for `current_timestamp` in the expressions, or zero if they have none.
    pub time_millis: u64,
}

/// A column that numbers rows. Each task claims a *block* of numbers, so they are unique, with gaps.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    pub column: String,
    pub first: i64,
    pub step: i64,
}

impl Identity {
    const BLOCK_ROWS: u64 = 1 << 30;

    /// `None` if the block or the column's type has no more numbers.
    pub fn value(&self, block: u32, row: u64) -> Option<i64> {
        let position =
            (row < Self::BLOCK_ROWS).then(|| u64::from(block) * Self::BLOCK_ROWS + row)?;
        (i128::from(self.first) + i128::from(self.step) * i128::from(position)).try_into().ok()
    }
}
