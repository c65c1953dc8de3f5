//! Computes an expression for a batch of rows, with Arrow's kernels.

use std::sync::Arc;

use arrow_arith::{boolean, numeric, temporal};
use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type};
use arrow_array::{Array, ArrayRef, BooleanArray, Datum, Scalar, UInt32Array};
use arrow_buffer::BooleanBuffer;
use arrow_ord::cmp;
use arrow_ord::ord::make_comparator;
use arrow_schema::DataType;
use arrow_select::nullif::nullif;
use arrow_select::take::take;
use arrow_select::zip::zip;
use arrow_string::like;

use crate::Result;
use crate::bind::{Expr, Node};
use crate::cast::cast;
use crate::syntax::{Arithmetic, Comparison, Op};

#[derive(Clone)]
pub struct Rows<'a> {
    operands: &'a [ArrayRef],
    /// The rows that an earlier condition has settled. What is computed for them is not used, and
    /// must not fail: that is how `n <> 0 AND total % n = 0` guards itself.
    settled: BooleanBuffer,
}

impl<'a> Rows<'a> {
    pub fn new(operands: &'a [ArrayRef], count: usize) -> Rows<'a> {
        Rows { operands, settled: BooleanBuffer::new_unset(count) }
    }

    pub fn array(&self, expr: &Expr) -> Result<ArrayRef> {
        match &expr.node {
            Node::Column(operand) => Ok(self.operands[*operand].clone()),
            Node::Literal(value) => Ok(take(value, &UInt32Array::from_value(0, self.len()), None)?),
            Node::Call(op, operands) => apply(op, operands, self),
            Node::Among(value, sorted) => {
                let values = comparable(self.array(value)?);
                let order = make_comparator(&values, sorted, Default::default())?;
                let found = BooleanBuffer::collect_bool(values.len(), |row| {
                    let at = partition_point(sorted.len(), |member| order(row, member).is_gt());
                    at < sorted.len() && order(row, at).is_eq()
                });
                Ok(Arc::new(BooleanArray::new(found, values.logical_nulls())))
            }
        }
    }

    /// The values of an operand that may make its operation fail.
    fn guarded(&self, expr: &Expr) -> Result<ArrayRef> {
        match self.settled.count_set_bits() {
            0 => self.array(expr),
            _ => Ok(nullif(&self.array(expr)?, &BooleanArray::new(self.settled.clone(), None))?),
        }
    }

    fn comparand(&self, expr: &Expr) -> Result<Box<dyn Datum>> {
        Ok(match &expr.node {
            Node::Literal(value) => Box::new(Scalar::new(comparable(value.clone()))),
            _ => Box::new(comparable(self.array(expr)?)),
        })
    }

    fn without(&self, settled: &BooleanBuffer) -> Rows<'a> {
        Rows { operands: self.operands, settled: &self.settled | settled }
    }

    fn len(&self) -> usize {
        self.settled.len()
    }
}

pub fn apply(op: &Op, operands: &[Expr], rows: &Rows) -> Result<ArrayRef> {
    let first = &operands[0];
    Ok(match op {
        Op::And | Op::Or => {
            let (kernel, decisive): (fn(&_, &_) -> _, _) = match op {
                Op::And => (boolean::and_kleene, false),
                _ => (boolean::or_kleene, true),
            };
            let mut verdicts = rows.array(first)?.as_boolean().clone();
            for next in &operands[1..] {
                let next = rows.without(&rows_where(&verdicts, decisive)).array(next)?;
                verdicts = kernel(&verdicts, next.as_boolean())?;
            }
            Arc::new(verdicts)
        }
        Op::Not => Arc::new(boolean::not(rows.array(first)?.as_boolean())?),
        Op::IsNull => Arc::new(boolean::is_null(&rows.array(first)?)?),
        Op::Compare(_) | Op::Same | Op::Like { .. } => {
            let kernel = match op {
                Op::Compare(Comparison::Equal) => cmp::eq,
                Op::Compare(Comparison::Less) => cmp::lt,
                Op::Compare(Comparison::LessOrEqual) => cmp::lt_eq,
                Op::Like { ignores_case: false } => like::like,
                Op::Like { ignores_case: true } => like::ilike,
                _ => cmp::not_distinct,
            };
            Arc::new(kernel(&*rows.comparand(first)?, &*rows.comparand(&operands[1])?)?)
        }
        Op::In => unreachable!("it is bound as a look-up and comparisons"),
        Op::Case => {
            let (branches, [otherwise]) = operands.as_chunks() else {
                unreachable!("it has an ELSE")
            };
            let (mut rest, mut chosen) = (rows.clone(), Vec::new());
            for [condition, result] in branches {
                let taken = rows_where(rest.array(condition)?.as_boolean(), true);
                chosen.push((rest.without(&!&taken).array(result)?, taken.clone()));
                rest = rest.without(&taken);
            }
            chosen.into_iter().try_rfold(rest.array(otherwise)?, |later, (result, taken)| {
                zip(&BooleanArray::new(taken, None), &result, &later)
            })?
        }
        Op::Coalesce => {
            let mut values = rows.array(first)?;
            for next in &operands[1..] {
                let known = boolean::is_not_null(&values)?;
                values = zip(&known, &values, &rows.without(known.values()).array(next)?)?;
            }
            values
        }
        Op::Cast { to, is_lenient } => cast(&rows.guarded(first)?, to, *is_lenient)?,
        Op::Arithmetic(kind) => {
            let kernel = match kind {
                Arithmetic::Add => numeric::add,
                Arithmetic::Subtract => numeric::sub,
                Arithmetic::Multiply => numeric::mul,
                Arithmetic::Divide | Arithmetic::Quotient => numeric::div,
                Arithmetic::Remainder => numeric::rem,
            };
            kernel(&rows.guarded(first)?, &rows.array(&operands[1])?)?
        }
        Op::Extract(part) => {
            cast(&temporal::date_part(&rows.array(first)?, *part)?, &DataType::Int64, false)?
        }
        Op::Function(function) => {
            let arguments = operands.iter().map(|operand| rows.guarded(operand));
            function.apply(&arguments.collect::<Result<Vec<_>>>()?)?
        }
    })
}

/// The rows that are `wanted`, and so are not null.
pub fn rows_where(verdicts: &BooleanArray, wanted: bool) -> BooleanBuffer {
    let alike = if wanted { verdicts.values().clone() } else { !verdicts.values() };
    verdicts.nulls().map_or(alike.clone(), |present| &alike & present.inner())
}

/// Arrow orders floats by their bits. In SQL the two zeros are equal, and so are all NaNs.
pub fn comparable(values: ArrayRef) -> ArrayRef {
    match values.data_type() {
        DataType::Float32 => {
            let plain = |it: f32| if it.is_nan() { f32::NAN.abs() } else { it + 0.0 };
            Arc::new(values.as_primitive::<Float32Type>().unary::<_, Float32Type>(plain))
        }
        DataType::Float64 => {
            let plain = |it: f64| if it.is_nan() { f64::NAN.abs() } else { it + 0.0 };
            Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(plain))
        }
        _ => values,
    }
}

/// The first position in `0..len` that `is_before` denies.
pub fn partition_point(len: usize, is_before: impl Fn(usize) -> bool) -> usize {
    let (mut start, mut end) = (0, len);
    while start < end {
        match start.midpoint(end) {
            middle if is_before(middle) => start = middle + 1,
            middle => end = middle,
        }
    }
    start
}
