//! The small expression language to which SQL is reduced. Everything in it is deterministic.

use std::collections::HashSet;
use std::rc::Rc;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array};
use arrow_schema::DataType;

use crate::Result;
use crate::functions::{Binding, Function};
use crate::like::Pattern;
use crate::literals::literal;

/// The planner's name for a function that returns its argument. See [`Syntax::as_choice`].
pub const AS_STORED: &str = "as_stored";
/// The planner's function, for use within [`AS_STORED`], that cuts each INT96 of a nested column to microseconds.
pub const IN_MICROSECONDS: &str = "in_microseconds";
/// The planner's function, for use within [`AS_STORED`], that gives a table's column new values. Its first argument
/// says which of the columns after it a row takes, counted from 0, and any other number gives a null.
pub const ASSIGNED: &str = "assigned";
/// The planner's function that has text compared as a `CHAR` of the length that is its second argument.
pub const AS_CHAR: &str = "as_char";
/// The planner's function that is true where its argument is true or fails.
pub const TRUE_ON_ERROR: &str = "true_on_error";

/// A parsed expression that uses only supported syntax. Its column names and types have not been
/// checked yet.
#[derive(Clone, Debug)]
pub struct Syntax(pub(crate) Term);

pub struct ChoiceSyntax<'a> {
    pub columns: Vec<&'a str>,
    /// Which of them a row takes.
    pub position: Syntax,
    pub kind: ChoiceKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ChoiceKind {
    Plain,
    /// See [`IN_MICROSECONDS`].
    InMicroseconds,
    /// See [`ASSIGNED`].
    Assigned,
}

impl Syntax {
    pub fn parse(text: &str) -> Result<Syntax> {
        crate::parse::parse(text).map(Syntax)
    }

    /// A reference to the column with this name, whatever characters the name has.
    pub fn column(name: &str) -> Syntax {
        Syntax(Term::Column([name.to_owned()].into()))
    }

    /// The column's name, if the expression is only a reference to a top-level column.
    pub fn as_column(&self) -> Option<&str> {
        self.0.as_column()
    }

    /// Takes apart `as_stored(...)` of a `coalesce` or a `CASE` that yields one of some top-level columns, or
    /// fails. [`IN_MICROSECONDS`] counts as a choice with one column.
    pub fn as_choice(&self) -> Option<ChoiceSyntax<'_>> {
        let Term::Call(Op::Named(name, _), inner) = &self.0 else { return None };
        let (AS_STORED, [Term::Call(op, terms)]) = (&**name, &**inner) else { return None };
        let (op, kind) = match op {
            Op::Named(name, _) if &**name == IN_MICROSECONDS => {
                (&Op::Coalesce, ChoiceKind::InMicroseconds)
            }
            Op::Named(name, _) if &**name == ASSIGNED => {
                let (position, columns) = terms.split_first()?;
                let columns = columns.iter().map(Term::as_column).collect::<Option<_>>()?;
                let position =
                    Op::Cast { to: DataType::Int64, is_lenient: false }.of([position.clone()]);
                return Some(ChoiceSyntax {
                    columns,
                    position: Syntax(position),
                    kind: ChoiceKind::Assigned,
                });
            }
            _ => (op, ChoiceKind::Plain),
        };
        let (mut columns, mut branches) = (Vec::new(), Vec::new());
        for (at, term) in terms.iter().enumerate() {
            let is_last = at + 1 == terms.len();
            match (op, term) {
                (Op::Case, _) if at % 2 == 0 && !is_last => branches.push(term.clone()),
                (Op::Case, Term::Call(Op::Named(name, _), _)) if &**name == "error" => {
                    branches.push(term.clone())
                }
                (Op::Case | Op::Coalesce, Term::Column(path)) if path.len() == 1 => {
                    if matches!(op, Op::Coalesce) && !is_last {
                        branches.push(Op::Not.of([Op::IsNull.of([term.clone()])]));
                    }
                    branches.push(literal(Int64Array::from(vec![columns.len() as i64])));
                    columns.push(path[0].as_str());
                }
                _ => return None,
            }
        }
        Some(ChoiceSyntax { columns, position: Syntax(Op::Case.of(branches)), kind })
    }

    /// The names of the top-level columns that it reads, with repetitions.
    pub fn columns(&self) -> Vec<&str> {
        let (mut names, mut unvisited, mut seen) = (Vec::new(), vec![&self.0], HashSet::new());
        while let Some(term) = unvisited.pop() {
            match term {
                Term::Column(path) => names.push(path[0].as_str()),
                // Shared operands are visited once, since each level of them can double the tree.
                Term::Call(_, terms) if seen.insert(Rc::as_ptr(terms)) => {
                    unvisited.extend(&**terms)
                }
                _ => {}
            }
        }
        names
    }

    /// Whether its outermost operator is a comparison, or another that states a condition.
    pub fn is_condition(&self) -> bool {
        matches!(&self.0, Term::Call(op, _) if op.is_condition())
    }
}

/// An untyped expression tree.
#[derive(Clone, Debug)]
pub(crate) enum Term {
    /// The name of a column, followed by the names of any struct fields within it.
    Column(Rc<[String]>),
    /// An array of one value, in the type that DuckDB gives it.
    Literal(ArrayRef),
    /// The operands are reference-counted, because rewriting `BETWEEN` and similar forms repeats an
    /// operand.
    Call(Op, Rc<[Term]>),
}

#[derive(Clone, Debug)]
pub(crate) enum Op {
    And,
    Or,
    Not,
    TrueOnError,
    IsNull,
    Compare(Comparison),
    /// `IS NOT DISTINCT FROM`.
    NullSafeEqual,
    /// Whether the first operand equals any of the others.
    In,
    /// Whether the first operand is from the second to the third, in a type that all three share.
    Between,
    /// The operands are pairs of a condition and a result, followed by the `ELSE` result.
    Case,
    Coalesce,
    /// A lenient cast, which is `TRY_CAST`, gives null where a strict one fails.
    Cast {
        to: DataType,
        is_lenient: bool,
    },
    Arithmetic(Arithmetic),
    Like(Arc<Pattern>),
    /// A function as it was parsed. Its binding makes one of the other operations of it.
    Named(Arc<str>, Binding),
    Function(Function),
    /// Adds spaces up to so many characters. It has no name in SQL, and is applied to a `CHAR`.
    Pad(usize),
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
    /// `/`, which always gives a float.
    Divide,
    /// `//`, the division of integers, which rounds towards zero.
    Quotient,
    Remainder,
}

impl Op {
    pub fn is_condition(&self) -> bool {
        use Op::{And, Between, Compare, In, IsNull, Like, Not, NullSafeEqual, Or};
        matches!(
            self,
            And | Or | Not | IsNull | Compare(_) | NullSafeEqual | In | Between | Like(_)
        )
    }

    pub fn of(self, operands: impl IntoIterator<Item = Term>) -> Term {
        Term::Call(self, operands.into_iter().collect())
    }
}

impl Term {
    pub fn negated_if(self, is_negated: bool) -> Term {
        if is_negated { Op::Not.of([self]) } else { self }
    }
}

impl Term {
    fn as_column(&self) -> Option<&str> {
        match self {
            Term::Column(path) if path.len() == 1 => Some(&path[0]),
            _ => None,
        }
    }
}
