//! An expression of any type: a computed column, or one side of a computed key.

use std::sync::atomic::AtomicBool;

use arrow_array::{ArrayRef, BooleanArray};
use arrow_buffer::BooleanBuffer;
use arrow_schema::DataType;
use arrow_select::filter::filter;

use crate::bind::{self, Bound};
use crate::{Columns, Result, Syntax, TextNeed, Unit, coerce};

/// An expression whose names and types have been checked against some columns.
#[derive(Clone, Debug)]
pub struct Expression(pub(crate) Bound);

impl Expression {
    /// As [`Predicate::bind`](crate::Predicate::bind), for an expression of any type.
    pub fn bind(text: &str, columns: &Columns) -> Result<Expression> {
        Expression::of(&Syntax::parse(text)?, columns)
    }

    pub fn of(syntax: &Syntax, columns: &Columns) -> Result<Expression> {
        let bound = bind::bind(&syntax.0, columns)?;
        Ok(Expression(Bound { root: coerce::storable(bound.root)?, ..bound }))
    }

    /// The type that DuckDB gives the text. Unlike [`Expression::data_type`], it may be `HUGEINT` or `Null`.
    pub fn type_of(text: &str, columns: &Columns) -> Result<DataType> {
        Ok(bind::bind(&Syntax::parse(text)?.0, columns)?.root.declared)
    }

    /// Lets its values come as dictionary arrays, where that saves repeating a few literals.
    pub fn coded(self) -> Expression {
        Expression(Bound { may_be_coded: true, ..self.0 })
    }

    /// The type that DuckDB gives it, but a decimal for a `HUGEINT`. Its arrays have the
    /// [`widened`](crate::widened) form of that.
    #[expect(clippy::misnamed_getters, reason = "the wider type is not the caller's concern")]
    pub fn data_type(&self) -> &DataType {
        &self.0.root.declared
    }

    /// What it counts, if it is a `BIGINT` that has been computed from a duration or the like.
    pub fn unit(&self) -> Option<Unit> {
        self.0.root.unit.clone().filter(|_| *self.data_type() == DataType::Int64)
    }

    /// As [`Predicate::weight`](crate::Predicate::weight). It also measures the memory of the tree.
    pub fn weight(&self) -> usize {
        self.0.weight
    }

    /// The most that one value takes: so many bytes, and so many copies of its operands' text.
    pub fn bytes_and_copies(&self) -> (usize, usize) {
        let value = self.0.root.cost.value;
        (value.fixed_bytes, value.copies)
    }

    /// As [`Predicate::operand_paths`](crate::Predicate::operand_paths).
    pub fn operand_paths(&self) -> impl Iterator<Item = (usize, &[usize])> {
        self.0.operand_paths()
    }

    /// As [`Predicate::text_need`](crate::Predicate::text_need), for the `wanted` rows.
    pub fn text_need(
        &self,
        operands: &[ArrayRef],
        wanted: &BooleanBuffer,
        memory_bytes: usize,
    ) -> Result<TextNeed> {
        TextNeed::of_long_rows(&self.0, operands, wanted, memory_bytes)
    }

    /// Passes the values of all rows to `sink`, in order, in as many pieces as `memory_bytes` requires.
    pub fn evaluate(
        &self,
        operands: &[ArrayRef],
        rows: usize,
        memory_bytes: usize,
        cancelled: &AtomicBool,
        sink: impl FnMut(ArrayRef),
    ) -> Result<()> {
        self.0.evaluate(operands, rows, memory_bytes, cancelled, sink)
    }

    /// As [`Expression::evaluate`], for only the `wanted` rows. So a predicate can keep a cast from
    /// failing on the others.
    pub fn evaluate_where(
        &self,
        operands: &[ArrayRef],
        wanted: &BooleanBuffer,
        memory_bytes: usize,
        cancelled: &AtomicBool,
        sink: impl FnMut(ArrayRef),
    ) -> Result<()> {
        let mask = BooleanArray::new(wanted.clone(), None);
        let operands =
            operands.iter().map(|it| filter(it, &mask)).collect::<Result<Vec<_>, _>>()?;
        self.evaluate(&operands, wanted.count_set_bits(), memory_bytes, cancelled, sink)
    }
}
