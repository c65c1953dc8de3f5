//! The small language that SQL is reduced to. Everything in it is deterministic.

use std::rc::Rc;

use arrow_arith::temporal::DatePart;
use arrow_array::ArrayRef;
use arrow_schema::DataType;

use crate::Result;
use crate::functions::Function;

/// An expression that uses only what is supported, but has not met a table yet.
#[derive(Clone, Debug)]
pub struct Syntax(pub(crate) Term);

impl Syntax {
    pub fn parse(text: &str) -> Result<Syntax> {
        crate::parse::parse(text).map(Syntax)
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Term {
    Column(String),
    /// An array of one value.
    Literal(ArrayRef),
    /// Shared, since `BETWEEN` and its like repeat an operand.
    Call(Op, Rc<[Term]>),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Op {
    And,
    Or,
    Not,
    IsNull,
    Compare(Comparison),
    /// `IS NOT DISTINCT FROM`.
    Same,
    /// Whether the first operand equals any of the others.
    In,
    /// Pairs of a condition and a result, and then the result otherwise.
    Case,
    Coalesce,
    /// A lenient cast gives null where a strict one fails.
    Cast {
        to: DataType,
        is_lenient: bool,
    },
    Arithmetic(Arithmetic),
    /// The pattern escapes with a backslash.
    Like {
        ignores_case: bool,
    },
    Extract(DatePart),
    Function(Function),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Comparison {
    Equal,
    Less,
    LessOrEqual,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    /// Always of floats.
    Divide,
    /// Of whole numbers, towards zero.
    Quotient,
    Remainder,
}

impl Op {
    pub fn of(self, operands: impl IntoIterator<Item = Term>) -> Term {
        Term::Call(self, operands.into_iter().collect())
    }
}

impl Term {
    pub fn negated_if(self, is_negated: bool) -> Term {
        if is_negated { Op::Not.of([self]) } else { self }
    }
}
