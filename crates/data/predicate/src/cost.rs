//! Upper bounds on the memory for evaluating an expression, which are computed when it is bound.
//!
//! Only text can grow, and no function returns more text than a constant times what it is given. So
//! the memory for a row is a fixed amount plus some number of copies of the row's own text.

use std::iter::Sum;
use std::ops::{Add, Range};

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef};
use arrow_schema::DataType;

use crate::bind::{Expr, Node};
use crate::functions::Function;
use crate::syntax::Op;
use crate::{PredicateError, Result};

/// The widest value that is not text is a decimal.
const VALUE_BYTES: usize = 16;
/// The longest text that a cast makes is that of a decimal.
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

#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The memory for the expression's result.
    pub value: Footprint,
    /// The most that is allocated at one time while it is computed.
    pub peak: Footprint,
}

impl Cost {
    pub fn of(node: &Node, data_type: &DataType) -> Cost {
        let is_text = matches!(data_type, DataType::Utf8 | DataType::Binary);
        let fixed = |bytes| Footprint { fixed_bytes: bytes, copies: 0 };
        let (op, operands) = match node {
            Node::Column(_) => {
                let value = Footprint { fixed_bytes: VALUE_BYTES, copies: is_text.into() };
                return Cost { value, peak: fixed(VALUE_BYTES) };
            }
            Node::Literal(literal) => {
                let value = fixed(VALUE_BYTES + text_bytes(literal, 0));
                return Cost { value, peak: value };
            }
            Node::InList(subject, _) => (&Op::In, std::slice::from_ref(&**subject)),
            Node::Call(op, operands) => (op, &operands[..]),
        };
        let values = operands.iter().map(|it| it.cost.value);
        let value = match op {
            _ if !is_text => fixed(VALUE_BYTES),
            Op::Cast { .. } => fixed(CAST_TEXT_BYTES) + values.sum(),
            Op::Function(Function::Pad(length)) => fixed(*length) + values.sum(),
            Op::Case | Op::Coalesce => values.fold(Footprint::default(), Footprint::max),
            _ => values.sum(),
        };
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

fn text_bytes(values: &ArrayRef, row: usize) -> usize {
    match values.data_type() {
        DataType::Utf8 => values.as_string::<i32>().value_length(row) as usize,
        DataType::Binary => values.as_binary::<i32>().value_length(row) as usize,
        _ => 0,
    }
}
