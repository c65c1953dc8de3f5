//! Window functions, as a step of a query.

use serde::{Deserialize, Serialize};

use crate::SortKey;

/// Appends a column for each of the `values`. One task must have all rows that are equal in `within`, which
/// are one *window*. Those that are also equal in `order` are *peers*.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    pub within: Vec<String>,
    pub order: Vec<SortKey>,
    /// All see peers in the same order.
    pub values: Vec<WindowCall>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowCall {
    pub name: String,
    pub function: WindowFunction,
    /// Names of columns.
    pub arguments: Vec<String>,
    /// A column that must be true for a row to count in an aggregate.
    pub filter: Option<String>,
    pub frame: Frame,
    /// Two columns of one type for each [`FrameEdge::Range`]: the first key of the order, and the value that it
    /// has at that edge of the row's frame.
    pub bounds: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile(u64),
    /// The argument so many rows later, as in `lead`, or earlier, as in `lag`.
    Shift {
        rows: i64,
        skips_nulls: bool,
    },
    /// The argument in this row of the frame. The first is 1, and the last is -1.
    Nth {
        row: i64,
        skips_nulls: bool,
    },
    /// DuckDB's name for an aggregate, which is computed over the frame.
    Aggregate(String),
    /// In a window's first row, the argument in all its rows: as text with this separator, or else as a list. It is
    /// null in the other rows, and wherever the filter is not true, which must be among the window's `within`.
    Collect {
        separator: Option<String>,
    },
}

/// The rows of a window that a function reads for one row. Both edges belong to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    pub start: FrameEdge,
    pub end: FrameEdge,
}

/// A negative distance precedes the row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameEdge {
    Unbounded,
    Rows(i64),
    /// Counts sets of peers.
    Groups(i64),
    /// See [`WindowCall::bounds`].
    Range,
}

impl Frame {
    pub const WHOLE: Frame = Frame { start: FrameEdge::Unbounded, end: FrameEdge::Unbounded };
}
