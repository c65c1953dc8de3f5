//! A key or a column that a scan computes from the columns of its table.

use std::sync::atomic::AtomicBool;

use arrow_array::ArrayRef;
use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int64Type};
use arrow_buffer::BooleanBuffer;
use lazyjoin_predicate::{Expression, PredicateError, excerpt};

use super::{Scope, Shipped};
use crate::column::Column;
use crate::input::{FileError, float_key};
use crate::schema::{Field, Leaf, Operand, append_array};

#[derive(Debug)]
pub struct Computed {
    /// What it is for people, and its text as the user wrote it.
    role: String,
    pub text: String,
    pub expression: Expression,
    pub operands: Vec<Operand>,
    leaf: Leaf,
}

impl Scope<'_> {
    /// `field` says how the values are stored, and `role` is "key" or "column".
    pub(super) fn computed(
        &self,
        (role, text): (&str, &str),
        expression: Expression,
        field: &Field,
    ) -> Shipped {
        let (role, text) = (role.to_owned(), excerpt(text));
        let operands = self.operands(expression.operand_paths());
        let computed =
            Computed { role, text, expression, operands, leaf: field.leaves().remove(0) };
        Shipped { computed: Some(computed.into()), ..Shipped::whole(field) }
    }
}

impl Computed {
    /// Appends the values of the `wanted` rows to `out`.
    pub fn append(
        &self,
        operands: &[ArrayRef],
        wanted: &BooleanBuffer,
        memory_bytes: usize,
        cancelled: &AtomicBool,
        out: &mut Column,
    ) -> Result<(), FileError> {
        let sink = |values| self.store(&values, out);
        match self.expression.evaluate_where(operands, wanted, memory_bytes, cancelled, sink) {
            Ok(()) => Ok(()),
            Err(PredicateError::Cancelled) => Err(FileError::Cancelled),
            Err(error) => Err(FileError::Unfit(format!(
                "the {} `{}` fails on a row: {error}; use TRY_CAST, or filter such rows out",
                self.role, self.text
            ))),
        }
    }

    /// Appends values of the expression as they are shipped.
    pub fn store(&self, values: &ArrayRef, out: &mut Column) {
        match values.data_type().is_floating() && self.leaf.number.is_some() {
            true => append_array(&float_keys(values), &self.leaf, out),
            false => append_array(values, &self.leaf, out),
        }
    }
}

fn float_keys(floats: &ArrayRef) -> ArrayRef {
    let doubles =
        arrow_cast::cast(floats, &arrow_schema::DataType::Float64).expect("they are floats");
    std::sync::Arc::new(
        doubles.as_primitive::<Float64Type>().unary::<_, Int64Type>(|it| float_key(it) as i64),
    )
}
