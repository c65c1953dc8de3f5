//! What an integer counts. Expressions see a duration, a Spark interval or a pandas period as the integer that it
//! is stored as, so its unit travels beside the type, into whatever is computed from it.

use std::sync::Arc;

use arrow_schema::{DataType, Field};

use crate::expr::Expr;
use crate::syntax::{AS_STORED, Arithmetic, Op};
use crate::{PredicateError, Result, excerpt};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unit {
    pub name: Arc<str>,
    /// `wait * 1000` may be a longer time in this unit, or the same time in another.
    pub is_in_doubt: bool,
}

impl Unit {
    pub fn new(name: &str) -> Unit {
        Unit { name: name.into(), is_in_doubt: false }
    }

    /// The type to declare for a column of it, whose values are given as `Int64`.
    pub fn declared(&self) -> DataType {
        DataType::List(Field::new(&*self.name, DataType::Int64, self.is_in_doubt).into())
    }

    /// The inverse of [`Unit::declared`].
    pub fn of(declared: &DataType) -> Option<Unit> {
        let DataType::List(it) = declared else { return None };
        Some(Unit { is_in_doubt: it.is_nullable(), ..Unit::new(it.name()) })
    }

    /// The unit of a column that has values of both. Nothing shows whether a product was scaled to fit another unit.
    pub fn beside(self, other: Unit) -> Unit {
        match self.name == other.name {
            true => Unit { is_in_doubt: self.is_in_doubt && other.is_in_doubt, ..self },
            false => Unit { is_in_doubt: true, ..Unit::new("several units") },
        }
    }
}

/// The unit of a call's value, if that is an integer. A cast gives a bare number.
pub fn of_call(op: &Op, operands: &[Expr]) -> Result<Option<Unit>> {
    check_common(operands)?;
    let common = operands.iter().filter_map(|it| it.unit.clone()).reduce(Unit::beside);
    Ok(match op {
        Op::Cast { .. } => None,
        _ if keeps_unit(op) => common,
        _ => common.map(|it| Unit { is_in_doubt: true, ..it }),
    })
}

/// Numbers mean nothing together if their units differ.
pub fn check_common(operands: &[Expr]) -> Result<()> {
    let mut units = operands.iter().filter_map(|it| it.unit.as_ref()).filter(|it| !it.is_in_doubt);
    let Some(first) = units.next() else { return Ok(()) };
    match units.find(|other| *other != first) {
        None => Ok(()),
        Some(other) => Err(PredicateError::Types(format!(
            "a count of {} cannot meet a count of {}; cast both to BIGINT, and scale one",
            excerpt(&first.name),
            excerpt(&other.name)
        ))),
    }
}

fn keeps_unit(op: &Op) -> bool {
    use Arithmetic::{Add, Subtract};
    match op {
        Op::Named(name, _) => matches!(&**name, "-" | "abs" | "greatest" | "least" | AS_STORED),
        _ => matches!(op, Op::Case | Op::Coalesce | Op::Arithmetic(Add | Subtract)),
    }
}
