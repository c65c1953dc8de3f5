//! A side's *predicate*: the SQL expression that says which of its rows take part in a join.
//!
//! ```text
//!  text --parse--> Syntax --bind to columns--> Predicate --+--evaluate--> which rows of a batch
//!                                                          +--may_hold--> whether to read at all
//! ```
//!
//! A row's verdict depends on its own values alone: never on a clock, a time zone, the machine or
//! the rest of its batch. So every scan of a split finds the same rows. Only what is known to be
//! like that is accepted. Where dialects differ, the meaning is DuckDB's.
//!
//! This crate knows nothing of Parquet or of joins.

mod bind;
mod cast;
mod evaluate;
mod functions;
mod parse;
mod prune;
mod syntax;
mod types;

use arrow_array::ArrayRef;
use arrow_array::cast::AsArray;
use arrow_buffer::BooleanBuffer;
use arrow_schema::{ArrowError, DataType};

use bind::Expr;
use evaluate::Rows;
pub use prune::Bounds;
pub use syntax::Syntax;
pub use types::{decimal, opaque};

/// An expression whose names and types have been checked against a table.
#[derive(Clone, Debug)]
pub struct Predicate {
    root: Expr,
    operands: Vec<usize>,
}

/// Each message says what to change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PredicateError {
    #[error("it is not a SQL expression: {0}")]
    Syntax(String),
    #[error(
        "`{0}` is not deterministic, and a row that is read again must get the same verdict; \
         write its value as a literal"
    )]
    NotDeterministic(String),
    #[error("`{0}` is not supported; docs/joins.md lists what is")]
    Unsupported(String),
    #[error("it is too long or too deeply nested; put long lists in a table, and use a semi join")]
    TooLarge,
    #[error("there is no column `{column}`; use one of {}, or put text in single quotes", .existing.join(", "))]
    MissingColumn { column: String, existing: Vec<String> },
    #[error("{0}")]
    Types(String),
    /// A value that cannot be cast, an overflow, or a division of whole numbers by zero.
    #[error("{0}")]
    Value(String),
}

type Result<T, E = PredicateError> = std::result::Result<T, E>;

impl From<ArrowError> for PredicateError {
    fn from(error: ArrowError) -> PredicateError {
        PredicateError::Value(match error {
            ArrowError::CastError(why) | ArrowError::ParseError(why) => why,
            ArrowError::DivideByZero => "division by zero".into(),
            error => error.to_string(),
        })
    }
}

impl Predicate {
    /// A column's type is one of `Boolean`, `Int64`, [`decimal`], `Float32`, `Float64`, `Utf8`,
    /// `Binary`, `Date32`, `Time64` in nanoseconds, a `Timestamp` in microseconds or nanoseconds
    /// with no zone, and [`opaque`].
    pub fn bind(syntax: &Syntax, columns: &[(&str, DataType)]) -> Result<Predicate> {
        let (root, operands) = bind::bind(&syntax.0, columns)?;
        Ok(Predicate { root, operands })
    }

    /// The positions of the columns that it reads. The other methods take one item for each.
    pub fn operands(&self) -> &[usize] {
        &self.operands
    }

    /// The rows for which it is true, and so neither false nor null.
    pub fn evaluate(&self, operands: &[ArrayRef], rows: usize) -> Result<BooleanBuffer> {
        let verdicts = Rows::new(operands, rows).array(&self.root)?;
        Ok(evaluate::rows_where(verdicts.as_boolean(), true))
    }

    /// False only if it is true for no row within these bounds.
    pub fn may_hold(&self, operands: &[Bounds]) -> bool {
        prune::may_be(true, &self.root, operands)
    }
}
