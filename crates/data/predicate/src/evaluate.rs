//! Computes an expression for a batch of rows, with Arrow's kernels.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arrow_arith::{boolean, numeric};
use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type, Int64Type, IntervalMonthDayNanoType};
use arrow_array::{
    Array, ArrayRef, BooleanArray, Datum, DictionaryArray, Scalar, StringArray, UInt32Array,
    new_null_array,
};
use arrow_buffer::{BooleanBuffer, BooleanBufferBuilder};
use arrow_ord::cmp;
use arrow_ord::ord::make_comparator;
use arrow_schema::DataType;
use arrow_select::concat::concat;
use arrow_select::nullif::nullif;
use arrow_select::take::take;
use arrow_select::zip::zip;

use crate::bind::Bound;
use crate::cast::cast;
use crate::expr::{Expr, Node};
use crate::functions::{Arguments, intervals};
use crate::syntax::{Arithmetic, Comparison, Op};
use crate::{PredicateError, Result, excerpt, padding};

/// The most operands whose values an error shows.
const SHOWN_OPERANDS_MAX: usize = 4;

/// A batch on which expressions are evaluated.
#[derive(Clone)]
pub struct Rows<'a> {
    operands: &'a [ArrayRef],
    /// The rows whose outcome an earlier condition has already decided. Kernels cannot
    /// short-circuit, so they compute these rows too, but must not fail on them. That is how `n <>
    /// 0 AND total % n = 0` avoids a division by zero.
    settled: BooleanBuffer,
    cancelled: Option<&'a AtomicBool>,
}

impl Bound {
    /// Evaluates as many rows at a time as fit in `memory_bytes`, but at least one, and passes each
    /// array of results to `sink`.
    pub fn evaluate(
        &self,
        operands: &[ArrayRef],
        rows: usize,
        memory_bytes: usize,
        cancelled: &AtomicBool,
        mut sink: impl FnMut(ArrayRef),
    ) -> Result<()> {
        let evaluate = |start, count| {
            let slice = Vec::from_iter(operands.iter().map(|it| it.slice(start, count)));
            let rows = Rows::new(&slice, count).cancelled_by(cancelled);
            if let (Node::Call(Op::Case, operands), true) = (&self.root.node, self.may_be_coded)
                && let Some((codes, literals)) = rows.choice(operands)?
            {
                return Ok(Arc::new(DictionaryArray::new(codes, literals)) as ArrayRef);
            }
            match self.is_filter {
                true => Ok(Arc::new(BooleanArray::from(rows.passing(&self.root)?)) as ArrayRef),
                false => rows.array(&self.root),
            }
        };
        let mut start = 0;
        while start < rows {
            let count = self.root.cost.peak.rows_within(memory_bytes, operands, start..rows)?;
            for (piece, values) in
                in_pieces(start..start + count, |it| evaluate(it.start, it.len()))
            {
                sink(values.map_err(|error| match error {
                    PredicateError::Value(why) => {
                        PredicateError::Value(why + &self.shown(operands, piece.start))
                    }
                    error => error,
                })?);
            }
            start += count;
        }
        Ok(())
    }

    /// The operands of one row, to follow the reason for an error.
    fn shown(&self, operands: &[ArrayRef], row: usize) -> String {
        let show = |(name, values): (&String, &ArrayRef)| {
            let text = cast(&values.slice(row, 1), &DataType::Utf8, false).ok()?;
            let quote = if *values.data_type() == DataType::Utf8 { "'" } else { "" };
            Some(match text.as_string::<i32>().iter().next()? {
                Some(text) => format!("`{name}` is {quote}{}{quote}", excerpt(text)),
                None => format!("`{name}` is null"),
            })
        };
        let shown = self.names.iter().zip(operands).filter_map(show).take(SHOWN_OPERANDS_MAX);
        let shown = Vec::from_iter(shown).join(" and ");
        if shown.is_empty() { shown } else { format!(", where {shown}") }
    }
}

impl<'a> Rows<'a> {
    pub fn new(operands: &'a [ArrayRef], count: usize) -> Rows<'a> {
        Rows { operands, settled: BooleanBuffer::new_unset(count), cancelled: None }
    }

    /// Makes evaluation check `flag` before each operation.
    pub fn cancelled_by(self, flag: &'a AtomicBool) -> Rows<'a> {
        Rows { cancelled: Some(flag), ..self }
    }

    /// Evaluates `expr` for every row.
    pub fn array(&self, expr: &Expr) -> Result<ArrayRef> {
        if self.cancelled.is_some_and(|flag| flag.load(Ordering::Relaxed)) {
            return Err(PredicateError::Cancelled);
        }
        match &expr.node {
            Node::Column(operand) => Ok(self.operands[*operand].clone()),
            Node::Literal(value) => Ok(take(value, &UInt32Array::from_value(0, self.len()), None)?),
            Node::Call(op, operands) => apply(op, operands, self),
            Node::InList(value, sorted) => {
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

    /// Evaluates an operand of an operation that can fail, with nulls in the settled rows so that
    /// those cannot make it fail.
    fn guarded(&self, expr: &Expr) -> Result<ArrayRef> {
        match self.settled.count_set_bits() {
            0 => self.array(expr),
            _ => Ok(nullif(&self.array(expr)?, &BooleanArray::new(self.settled.clone(), None))?),
        }
    }

    /// The rows in which a condition is true. A null is then as good as false, and guards as that does.
    fn passing(&self, condition: &Expr) -> Result<BooleanBuffer> {
        match &condition.node {
            Node::Call(Op::And, parts) => {
                parts.iter().try_fold(BooleanBuffer::new_set(self.len()), |all, part| {
                    Ok(&all & &self.without(&!&all).passing(part)?)
                })
            }
            Node::Call(Op::Or, parts) => {
                parts.iter().try_fold(BooleanBuffer::new_unset(self.len()), |any, part| {
                    Ok(&any | &self.without(&any).passing(part)?)
                })
            }
            _ => Ok(rows_where(self.array(condition)?.as_boolean(), true)),
        }
    }

    /// The operands of an operation that is null if any of them is. A row that has a null needs no other
    /// operand, so those cannot fail it. That is decided once [`in_pieces`] has singled the row out.
    fn strict(
        &self,
        operands: &[Expr],
        evaluate: impl Fn(&Expr) -> Result<ArrayRef>,
    ) -> Result<Vec<ArrayRef>> {
        let values = Vec::from_iter(operands.iter().map(evaluate));
        let is_null =
            self.len() == 1 && values.iter().flatten().any(|it| it.logical_null_count() > 0);
        let excused = |(value, operand): (_, &Expr)| match value {
            Err(PredicateError::Value(_)) if is_null => Ok(new_null_array(&operand.data_type, 1)),
            value => value,
        };
        values.into_iter().zip(operands).map(excused).collect()
    }

    /// The operands of a binary kernel. A literal stays a scalar, instead of being repeated for each row.
    fn pair(
        &self,
        op: &Op,
        operands: &[Expr],
        evaluate: fn(&Self, &Expr) -> Result<ArrayRef>,
        prepare: fn(ArrayRef) -> ArrayRef,
    ) -> Result<[Box<dyn Datum>; 2]> {
        let value = |it: &Expr| it.constant().cloned().map_or_else(|| evaluate(self, it), Ok);
        let values = match op {
            Op::NullSafeEqual => operands.iter().map(value).collect::<Result<_>>()?,
            _ => self.strict(operands, value)?,
        };
        Ok([0, 1].map(|at| match (operands[at].constant(), prepare(values[at].clone())) {
            (Some(_), value) => Box::new(Scalar::new(value)) as Box<dyn Datum>,
            (None, values) => Box::new(values),
        }))
    }

    /// For a `CASE` whose results are all literals: which of them each row gets, and the literals.
    fn choice(&self, operands: &[Expr]) -> Result<Option<(UInt32Array, ArrayRef)>> {
        let (branches, otherwise) = operands.as_chunks();
        let results = branches.iter().map(|[_, result]| result).chain(otherwise);
        let literals: Option<Vec<_>> = results.map(|it| Some(&**it.constant()?)).collect();
        let Some(literals) = literals else { return Ok(None) };
        let (mut rest, mut codes) = (self.clone(), vec![branches.len() as u32; self.len()]);
        for (code, [condition, _]) in (0..).zip(branches) {
            let taken = &rest.passing(condition)? & &!&rest.settled;
            taken.set_indices().for_each(|row| codes[row] = code);
            rest = rest.without(&taken);
        }
        Ok(Some((codes.into(), concat(&literals)?)))
    }

    /// The same batch with more of its rows settled.
    fn without(&self, settled: &BooleanBuffer) -> Rows<'a> {
        Rows { settled: &self.settled | settled, ..*self }
    }

    fn len(&self) -> usize {
        self.settled.len()
    }
}

/// Evaluates one call. The binder has already cast its operands to the types that `op` needs.
pub fn apply(op: &Op, operands: &[Expr], rows: &Rows) -> Result<ArrayRef> {
    let first = &operands[0];
    Ok(match op {
        Op::And | Op::Or => {
            let (kernel, decisive): (fn(&_, &_) -> _, _) = match op {
                Op::And => (boolean::and_kleene, false),
                _ => (boolean::or_kleene, true),
            };
            let mut results = rows.array(first)?.as_boolean().clone();
            for next in &operands[1..] {
                let next = rows.without(&rows_where(&results, decisive)).array(next)?;
                results = kernel(&results, next.as_boolean())?;
            }
            Arc::new(results)
        }
        Op::TrueOnError => {
            let test = |piece: &Range<usize>| {
                let slices = rows.operands.iter().map(|it| it.slice(piece.start, piece.len()));
                let settled = rows.settled.slice(piece.start, piece.len());
                Rows { operands: &Vec::from_iter(slices), settled, ..*rows }.passing(first)
            };
            let mut passing = BooleanBufferBuilder::new(rows.len());
            for (piece, outcome) in in_pieces(0..rows.len(), test) {
                match outcome {
                    Err(PredicateError::Value(_)) => passing.append_n(piece.len(), true),
                    outcome => passing.append_buffer(&outcome?),
                }
            }
            Arc::new(BooleanArray::from(passing.finish()))
        }
        Op::Not => Arc::new(boolean::not(rows.array(first)?.as_boolean())?),
        Op::IsNull => Arc::new(boolean::is_null(&rows.array(first)?)?),
        Op::Like(pattern) => {
            let texts = rows.array(first)?;
            Arc::new(BooleanArray::from_unary(texts.as_string::<i32>(), |it| pattern.matches(it)))
        }
        Op::Compare(_) | Op::NullSafeEqual => {
            let kernel = match op {
                Op::Compare(Comparison::Equal) => cmp::eq,
                Op::Compare(Comparison::Less) => cmp::lt,
                Op::Compare(Comparison::LessOrEqual) => cmp::lt_eq,
                _ => cmp::not_distinct,
            };
            let [left, right] = rows.pair(op, operands, Rows::array, comparable)?;
            Arc::new(kernel(&*left, &*right)?)
        }
        Op::In | Op::Between | Op::Named(..) => unreachable!("it is bound as something else"),
        Op::Case if let Some((codes, literals)) = rows.choice(operands)? => {
            take(&literals, &codes, None)?
        }
        Op::Case => {
            let (branches, otherwise) = operands.as_chunks();
            let (mut rest, mut chosen) = (rows.clone(), Vec::new());
            for [condition, result] in branches {
                let taken = rest.passing(condition)?;
                chosen.push((rest.without(&!&taken).array(result)?, taken.clone()));
                rest = rest.without(&taken);
            }
            chosen.into_iter().try_rfold(rest.array(&otherwise[0])?, |later, (result, taken)| {
                zip(&BooleanArray::new(taken, None), &result, &later)
            })?
        }
        Op::Coalesce => {
            let mut values = rows.array(first)?;
            for next in &operands[1..] {
                if values.logical_null_count() > 0 {
                    let known = boolean::is_not_null(&values)?;
                    values = zip(&known, &values, &rows.without(known.values()).array(next)?)?;
                }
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
            let [left, right] = rows.pair(op, operands, Rows::guarded, std::convert::identity)?;
            kernel(&*left, &*right)?
        }
        Op::Pad(length) => {
            let pad = |it: &str| [it, &" ".repeat(padding(it.as_bytes(), *length))].concat();
            let texts = rows.array(first)?;
            Arc::new(StringArray::from_iter(texts.as_string::<i32>().iter().map(|it| it.map(pad))))
        }
        Op::Function(function) => {
            let argument = |it: &Expr| match it.constant() {
                Some(value) if function.takes_scalars => Ok(value.clone()),
                _ => rows.guarded(it),
            };
            let arrays = match function.is_strict {
                true => rows.strict(operands, argument)?,
                false => operands.iter().map(argument).collect::<Result<_>>()?,
            };
            (function.kernel)(&Arguments { arrays, rows: rows.len(), cancelled: rows.cancelled })?
        }
    })
}

/// Evaluates all the rows, in order. Kernels do not say which row they have failed on, so a piece that fails is
/// halved until it is one row.
fn in_pieces<T>(
    mut rest: Range<usize>,
    evaluate: impl Fn(&Range<usize>) -> Result<T>,
) -> impl Iterator<Item = (Range<usize>, Result<T>)> {
    let mut count = rest.len();
    std::iter::from_fn(move || {
        while !rest.is_empty() {
            let piece = rest.start..rest.end.min(rest.start + count);
            match evaluate(&piece) {
                Err(PredicateError::Value(_)) if piece.len() > 1 => count = piece.len() / 2,
                outcome => {
                    (rest.start, count) =
                        (piece.end, if outcome.is_ok() { 2 * piece.len() } else { 1 });
                    return Some((piece, outcome));
                }
            }
        }
        None
    })
}

/// The rows whose value is `wanted`. Null rows are never among them.
pub fn rows_where(results: &BooleanArray, wanted: bool) -> BooleanBuffer {
    let alike = if wanted { results.values().clone() } else { !results.values() };
    results.nulls().map_or(alike.clone(), |present| &alike & present.inner())
}

/// Normalises floats for comparison. Arrow orders floats by their bits, but in SQL the two zeros
/// are equal, and so are all NaNs. Intervals are compared by their length.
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
        DataType::Interval(_) => {
            let intervals = values.as_primitive::<IntervalMonthDayNanoType>();
            Arc::new(intervals.unary::<_, Int64Type>(intervals::micros))
        }
        _ => values,
    }
}

/// A binary search for the first position in `0..len` for which `is_before` is false.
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
