//! Upper bounds on the memory for evaluating an expression, which are computed when it is bound.
//!
//! Only text can grow, and no function returns more text than a constant times what it is given. So
//! the memory for a row is a fixed amount plus some number of copies of the row's own text. A row
//! for which that comes to more than a batch's memory gets a closer estimate, its [`TextNeed`].

use std::iter::Sum;
use std::ops::{Add, Range};

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef};
use arrow_buffer::BooleanBuffer;
use arrow_schema::DataType;

use crate::bind::Bound;
use crate::expr::{Expr, Node};
use crate::syntax::Op;
use crate::{PredicateError, Result};

/// The widest value that is not text is a decimal.
const VALUE_BYTES: usize = 16;
/// The longest text that a cast makes of a number or a time is that of a decimal.
const CAST_TEXT_BYTES: usize = 41;
/// Evaluating one row may take this much memory, plus [`ROW_COPIES_MAX`] times the row's own text.
const ROW_BYTES_MAX: usize = 8 << 20;
const ROW_COPIES_MAX: usize = 4;
/// The same two limits for the value of a computed key.
const KEPT_BYTES_MAX: usize = 1 << 10;
const KEPT_COPIES_MAX: usize = 8;

/// The memory for one row: `fixed_bytes`, plus `copies` times the text that the row has in the
/// predicate's columns.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    pub fixed_bytes: usize,
    /// How many copies of the row's text.
    pub copies: usize,
}

/// The most text that a function returns.
#[derive(Clone, Copy)]
pub enum Growth {
    /// So many bytes.
    Fixed(usize),
    /// So many times its first argument.
    Times(usize),
    /// All its arguments together.
    Sum,
    /// The same, with the first between each two of the others.
    Separated,
}

#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The memory for the expression's result.
    pub value: Footprint,
    /// The most that is allocated at one time while it is computed.
    pub peak: Footprint,
}

impl Cost {
    pub fn of(node: &Node, data_type: &DataType) -> Cost {
        let (op, operands) = match node {
            Node::Column(_) => {
                let value =
                    Footprint { fixed_bytes: VALUE_BYTES, copies: is_text(data_type).into() };
                return Cost { value, peak: fixed(VALUE_BYTES) };
            }
            Node::Literal(literal) => {
                let value = fixed(VALUE_BYTES + text_bytes(literal, 0));
                return Cost { value, peak: value };
            }
            Node::InList(subject, _) => (&Op::In, std::slice::from_ref(&**subject)),
            Node::Call(op, operands) => (op, &operands[..]),
        };
        let value = value_of(op, data_type, operands.iter().map(|it| it.cost.value));
        let peaks = operands.iter().map(|it| it.cost.peak);
        let is_computed = |it: &&Expr| !matches!(it.node, Node::Literal(_));
        let held = match op {
            // These drop each operand before they compute the next.
            Op::And | Op::Or => peaks.fold(Footprint::default(), Footprint::max),
            // These use a literal as it is, and do not repeat it for each row.
            Op::Compare(_) | Op::NullSafeEqual => {
                operands.iter().filter(is_computed).map(|it| it.cost.peak).sum()
            }
            _ => peaks.sum(),
        };
        Cost { value, peak: held + value }
    }
}

/// The text that an expression builds from one row, not counting the row's own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TextNeed {
    /// The length of its result.
    pub value_bytes: usize,
    /// The most that it holds at one time.
    pub peak_bytes: usize,
}

impl TextNeed {
    /// The most that any of the `wanted` rows needs, of those that may not fit in `memory_bytes`.
    /// It fails at a row that no memory would be enough for.
    pub(crate) fn of_long_rows(
        bound: &Bound,
        operands: &[ArrayRef],
        wanted: &BooleanBuffer,
        memory_bytes: usize,
    ) -> Result<TextNeed> {
        let (peak, mut most) = (bound.root.cost.peak, TextNeed::default());
        let may_not_fit =
            |own_bytes: usize| peak.fixed_bytes + peak.copies * own_bytes > memory_bytes;
        if !may_not_fit(operands.iter().map(|it| it.get_buffer_memory_size()).sum()) {
            return Ok(most);
        }
        for row in wanted.set_indices() {
            if may_not_fit(operands.iter().map(|values| text_bytes(values, row)).sum()) {
                peak.rows_within(memory_bytes, operands, row..row + 1)?;
                let lengths = Vec::from_iter(operands.iter().map(|it| cased_bytes(it, row)));
                let need = TextNeed::of(&bound.root, &lengths);
                most.value_bytes = most.value_bytes.max(need.value_bytes);
                most.peak_bytes = most.peak_bytes.max(need.peak_bytes);
            }
        }
        Ok(most)
    }

    fn of(expr: &Expr, lengths: &[usize]) -> TextNeed {
        let (op, operands) = match &expr.node {
            Node::Column(at) => return TextNeed { value_bytes: lengths[*at], peak_bytes: 0 },
            Node::Literal(literal) => {
                let bytes = text_bytes(literal, 0);
                return TextNeed { value_bytes: bytes, peak_bytes: bytes };
            }
            Node::InList(subject, _) => (&Op::In, std::slice::from_ref(&**subject)),
            Node::Call(op, operands) => (op, &operands[..]),
        };
        // The value of each operand is held while the later ones, and then the result, are computed.
        let (mut held_bytes, mut peak_bytes, mut values) = (0, 0, Vec::new());
        for operand in operands {
            let need = TextNeed::of(operand, lengths);
            peak_bytes = peak_bytes.max(held_bytes + need.peak_bytes);
            held_bytes += need.value_bytes.min(need.peak_bytes);
            values.push(fixed(need.value_bytes));
        }
        let value_bytes = value_of(op, &expr.data_type, values.into_iter()).fixed_bytes;
        TextNeed { value_bytes, peak_bytes: peak_bytes.max(held_bytes + value_bytes) }
    }
}

impl Footprint {
    /// Whether a value is small enough to be kept for every row of a batch.
    pub fn is_small(self) -> bool {
        self.fixed_bytes <= KEPT_BYTES_MAX && self.copies <= KEPT_COPIES_MAX
    }

    /// How many of the leading `rows` can be evaluated together in `memory_bytes`, but at least
    /// one.
    ///
    /// It fails at a row that exceeds the limit for a single row. That limit does not depend on
    /// `memory_bytes`, so every worker fails on the same rows.
    pub fn rows_within(
        self,
        memory_bytes: usize,
        operands: &[ArrayRef],
        rows: Range<usize>,
    ) -> Result<usize> {
        if self.copies == 0 {
            return Ok((memory_bytes / self.fixed_bytes).clamp(1, rows.len()));
        }
        let all_bytes: usize = operands.iter().map(|it| bytes_of_rows(it, rows.clone())).sum();
        if self.fixed_bytes * rows.len() + self.copies * all_bytes
            <= memory_bytes.min(ROW_BYTES_MAX)
        {
            return Ok(rows.len());
        }
        let mut total_bytes = 0;
        for (count, row) in rows.clone().enumerate() {
            let own_bytes: usize = operands.iter().map(|values| text_bytes(values, row)).sum();
            let bytes = self.fixed_bytes + self.copies * own_bytes;
            if bytes > ROW_BYTES_MAX + ROW_COPIES_MAX * own_bytes {
                return Err(PredicateError::Value(format!(
                    "it would build too much text from a row of {own_bytes} bytes"
                )));
            }
            total_bytes += bytes;
            if total_bytes > memory_bytes && count > 0 {
                return Ok(count);
            }
        }
        Ok(rows.len())
    }

    fn times(self, times: usize) -> Footprint {
        let scaled = |it: usize| it.saturating_mul(times).min(u32::MAX as usize);
        Footprint { fixed_bytes: scaled(self.fixed_bytes), copies: scaled(self.copies) }
    }

    fn max(self, other: Footprint) -> Footprint {
        let fixed_bytes = self.fixed_bytes.max(other.fixed_bytes);
        Footprint { fixed_bytes, copies: self.copies.max(other.copies) }
    }
}

impl Add for Footprint {
    type Output = Footprint;

    fn add(self, other: Footprint) -> Footprint {
        let fixed_bytes = self.fixed_bytes + other.fixed_bytes;
        Footprint { fixed_bytes, copies: self.copies + other.copies }
    }
}

impl Sum for Footprint {
    fn sum<I: Iterator<Item = Footprint>>(parts: I) -> Footprint {
        parts.fold(Footprint::default(), Footprint::add)
    }
}

/// The memory for the result of a call, from that of its operands' `values`.
fn value_of(
    op: &Op,
    data_type: &DataType,
    mut values: impl ExactSizeIterator<Item = Footprint>,
) -> Footprint {
    match op {
        _ if !is_text(data_type) => fixed(VALUE_BYTES),
        Op::Cast { .. } => fixed(CAST_TEXT_BYTES) + values.sum(),
        Op::Pad(length) => fixed(*length) + values.sum(),
        Op::Function(function) => {
            let first = values.next().unwrap_or_default();
            match function.growth {
                Growth::Fixed(bytes) => fixed(VALUE_BYTES) + fixed(1).times(bytes),
                Growth::Times(times) => first.times(times),
                Growth::Sum => first + values.sum(),
                Growth::Separated => first.times(values.len()) + values.sum(),
            }
        }
        Op::Case | Op::Coalesce => values.fold(Footprint::default(), Footprint::max),
        _ => values.sum(),
    }
}

fn fixed(bytes: usize) -> Footprint {
    Footprint { fixed_bytes: bytes, copies: 0 }
}

fn is_text(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Utf8 | DataType::Binary)
}

/// The length of a text in whichever case is longer. Some letters take two bytes in one case, and
/// three in the other.
fn cased_bytes(values: &ArrayRef, row: usize) -> usize {
    let can_grow = values.as_string_opt::<i32>().is_some_and(|it| !it.value(row).is_ascii());
    text_bytes(values, row) + usize::from(can_grow) * text_bytes(values, row) / 2
}

fn text_bytes(values: &ArrayRef, row: usize) -> usize {
    bytes_of_rows(values, row..row + 1)
}

fn bytes_of_rows(values: &ArrayRef, rows: Range<usize>) -> usize {
    let offsets = match values.data_type() {
        DataType::Utf8 => values.as_string::<i32>().value_offsets(),
        DataType::Binary => values.as_binary::<i32>().value_offsets(),
        _ => return 0,
    };
    (offsets[rows.end] - offsets[rows.start]) as usize
}
