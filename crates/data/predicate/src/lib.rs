//! The one evaluator of SQL expressions. A [`Predicate`], like a `WHERE` clause, says which rows take
//! part in a join, and an [`Expression`] computes a column.
//!
//! ```text
//!  text --parse--> Syntax --bind to columns--> Predicate --+--evaluate--> which rows of a batch
//!                                                          +--may_hold--> whether to read at all
//! ```
//!
//! The result for a row depends only on that row's values: never on a clock, a time zone, the
//! machine or the rest of its batch. So every scan of a split finds the same rows, which retries
//! rely on. Only operators and functions that are known to be deterministic are accepted. Where SQL
//! dialects differ, the meaning is DuckDB's.
//!
//! The text may be hostile. Its length and its operators are counted before it is parsed, the
//! tree's size while it is bound, and the memory for a row before that row is evaluated.
//!
//! A [`KeyExpression`] computes a join key in the same language. This crate knows nothing of Parquet,
//! or of how rows are joined.

mod arithmetic;
mod bind;
mod cast;
mod coerce;
mod conjuncts;
mod cost;
mod dialect;
mod evaluate;
mod expr;
mod expression;
mod fold;
mod functions;
mod key;
mod like;
mod literals;
mod meaning;
mod names;
mod parse;
mod prune;
mod spread;
mod statistics;
mod syntax;
mod text;
mod time;
mod types;
mod units;

use std::sync::atomic::AtomicBool;

use arrow_array::ArrayRef;
use arrow_array::cast::AsArray;
use arrow_buffer::{BooleanBuffer, BooleanBufferBuilder};
use arrow_schema::{ArrowError, DataType};

use bind::Bound;
pub use conjuncts::Inequality;
pub use cost::TextNeed;
pub use dialect::BoundedDialect;
pub use evaluate::rows_where;
pub use expression::Expression;
pub use fold::{Fold, Folding};
pub use functions::{INTERPOLATED, Zone};
pub use key::KeyExpression;
pub use names::{Columns, Names, Unresolved};
pub use parse::is_comparison;
pub use prune::Bounds;
pub use statistics::Statistics;
pub use syntax::{
    AS_CHAR, AS_STORED, ASSIGNED, ChoiceKind, ChoiceSyntax, IN_MICROSECONDS, Syntax, TRUE_ON_ERROR,
};
pub use text::padding;
pub use types::{
    COLLATED, GEOMETRY, HUGEINT, JSON, UTC, UUID, char_length, character, decimal, instant,
    is_zoned_time, opaque, widened, without_marks, zoned_time,
};
pub use units::Unit;

/// An expression whose names and types have been checked against a table.
#[derive(Clone, Debug)]
pub struct Predicate(Bound);

/// An error message quotes at most this much of the user's text.
const EXCERPT_CHARS: usize = 200;

/// Why a predicate cannot be parsed, bound or evaluated. Each message says what to change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PredicateError {
    #[error("it is not a SQL expression: {0}")]
    Syntax(String),
    #[error(
        "`{0}` is not deterministic, and a row that is read again must get the same verdict; \
         write its value as a literal"
    )]
    NotDeterministic(String),
    #[error("`{0}` is not supported; docs/reference/expressions.md lists what is")]
    Unsupported(String),
    #[error("it is too long or too deeply nested; put long lists in a table, and use a semi join")]
    TooLarge,
    #[error(
        "a LIKE pattern may have at most {} characters; use starts_with, ends_with or contains",
        like::PATTERN_CHARS_MAX
    )]
    LongPattern,
    #[error("there is no column `{column}`; use one of {}, or put text in single quotes", .existing.join(", "))]
    MissingColumn { column: String, existing: Vec<String> },
    #[error("`{within}` has no field `{field}`; {}", field_advice(.existing))]
    MissingField { within: String, field: String, existing: Vec<String> },
    #[error("`{name}` could be `{}`; spell it exactly", .candidates.join("` or `"))]
    AmbiguousName { name: String, candidates: Vec<String> },
    #[error("{0}")]
    Types(String),
    /// A value that cannot be cast, an overflow, or a division of whole numbers by zero.
    #[error("{0}")]
    Value(String),
    #[error("the evaluation was cancelled")]
    Cancelled,
}

type Result<T, E = PredicateError> = std::result::Result<T, E>;

impl From<ArrowError> for PredicateError {
    fn from(error: ArrowError) -> PredicateError {
        PredicateError::Value(match error {
            ArrowError::CastError(why) | ArrowError::ParseError(why) => excerpt(&why),
            ArrowError::DivideByZero => "division by zero".into(),
            error => error.to_string(),
        })
    }
}

impl Predicate {
    /// Resolves column names and checks types. `columns` has the name and type of each of the
    /// table's columns.
    ///
    /// A column's type is one of `Boolean`, an integer, a [`Unit`], a `Decimal128`, `Float32`, `Float64`, `Utf8`, [`character`],
    /// `Binary`, [`UUID`], `Date32`, a `Time64`, a [`zoned_time`], an [`instant`] or a `Timestamp` with no zone in
    /// microseconds or nanoseconds, [`opaque`], and a `Struct` whose fields have these types. Its
    /// arrays have the [`widened`] form of that type.
    pub fn bind(syntax: &Syntax, columns: &Columns) -> Result<Predicate> {
        let bound = bind::bind(&syntax.0, columns)?;
        let root = coerce::expect(bound.root, &DataType::Boolean)?;
        Ok(Predicate(Bound { root, is_filter: true, ..bound }))
    }

    /// The indexes, in the table, of the columns that it reads. The other methods take one array or
    /// bound for each of these, in this order.
    pub fn operands(&self) -> &[usize] {
        &self.0.operands
    }

    /// Each of the [`Predicate::operands`], with the indexes of the struct fields that lead from the
    /// column to the value that is read. The path of a column itself is empty.
    pub fn operand_paths(&self) -> impl Iterator<Item = (usize, &[usize])> {
        self.0.operand_paths()
    }

    /// About how many operations it takes to evaluate one row, or to call [`Predicate::may_hold`].
    pub fn weight(&self) -> usize {
        self.0.weight
    }

    /// What [`Predicate::evaluate`] would build from the rows that do not fit in `memory_bytes`.
    pub fn text_need(
        &self,
        operands: &[ArrayRef],
        rows: usize,
        memory_bytes: usize,
    ) -> Result<TextNeed> {
        TextNeed::of_long_rows(&self.0, operands, &BooleanBuffer::new_set(rows), memory_bytes)
    }

    /// Returns a bit for each row, which is set if the predicate is true, and clear if it is false
    /// or null. It evaluates as many rows at a time as fit in `memory_bytes`, but at least one.
    pub fn evaluate(
        &self,
        operands: &[ArrayRef],
        rows: usize,
        memory_bytes: usize,
        cancelled: &AtomicBool,
    ) -> Result<BooleanBuffer> {
        let mut passing = BooleanBufferBuilder::new(rows);
        self.0.evaluate(operands, rows, memory_bytes, cancelled, |results| {
            passing.append_buffer(&evaluate::rows_where(results.as_boolean(), true));
        })?;
        Ok(passing.finish())
    }

    /// Returns false only if the predicate cannot be true for any row within these bounds. This is
    /// what prunes files and row groups.
    pub fn may_hold(&self, operands: &[Bounds]) -> bool {
        prune::may_be(true, &self.0.root, operands)
    }

    /// If the predicate can be true only where an operand has one of a few values, returns arrays
    /// of those. This prunes partitions that are made by a hash, which has no useful bounds.
    pub fn required_values(&self, operand: usize) -> Option<Vec<ArrayRef>> {
        prune::required_values(&self.0.root, operand)
    }
}

impl From<Predicate> for Expression {
    fn from(predicate: Predicate) -> Expression {
        Expression(predicate.0)
    }
}

fn field_advice(existing: &[String]) -> String {
    match existing {
        // A planner gives a list one field, which cannot be named.
        _ if existing.iter().all(|it| it == "\0") => {
            "it is not a struct whose fields can be read".into()
        }
        _ => format!("use one of {}", existing.join(", ")),
    }
}

/// The beginning of a text that may be too long for a message.
pub fn excerpt(text: &str) -> String {
    match text.char_indices().nth(EXCERPT_CHARS) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}
