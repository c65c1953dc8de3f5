//! Join keys that are computed, such as the two sides of `ON CAST(ref AS BIGINT) = id`.
//!
//! They are written in the language of predicates, and are as deterministic. That matters even more
//! here, because a key decides the partition to which its row is sent.

use arrow_schema::DataType::{self, *};

use crate::bind::{self, Bound};
use crate::coerce::convert;
use crate::expr::{Expr, Node};
use crate::syntax::Op;
use crate::{Columns, Expression, PredicateError, Result, Syntax, types, units};

/// One side of a computed key, whose names and types have been checked against its table.
#[derive(Clone, Debug)]
pub struct KeyExpression(Bound);

impl KeyExpression {
    /// As [`Predicate::bind`](crate::Predicate::bind), for an expression of any type.
    pub fn bind(syntax: &Syntax, columns: &Columns) -> Result<KeyExpression> {
        let bound = bind::bind(&syntax.0, columns)?;
        if bound.operands.is_empty() {
            return Err(PredicateError::Types("a key must read at least one column".into()));
        }
        // A scan keeps the keys of a whole batch, which must stay in proportion to that batch.
        if !bound.root.cost.value.is_small() {
            return Err(PredicateError::Types("it would build too much text for a key".into()));
        }
        Ok(KeyExpression(bound))
    }

    /// Casts both sides to the type in which `=` would compare them. Two of their values are then
    /// equal exactly if their bits are, but for the zeros and NaNs of floats.
    pub fn unify(left: Self, right: Self) -> Result<[Expression; 2]> {
        let names = [&left, &right].map(|key| types::name(key.data_type()));
        let refuse = |why: String| Err(PredicateError::Types(why));
        let common = match types::common(left.data_type(), right.data_type()) {
            Some(Null | Interval(_)) => return refuse(format!("{} cannot be a key", names[0])),
            Some(common) => common,
            None => return refuse(format!("{} cannot meet {}; cast one", names[0], names[1])),
        };
        let roots = [left.0.root.clone(), right.0.root.clone()];
        units::check_common(&roots)?;
        let char_length = bind::common_char_length(&roots);
        let cast = |KeyExpression(bound)| -> Result<Expression> {
            let root = match char_length {
                Some(length) => bind::pad(bound.root, length)?,
                None => convert(bound.root, &common)?,
            };
            Ok(Expression(Bound { root, ..bound }))
        };
        Ok([cast(left)?, cast(right)?])
    }

    fn data_type(&self) -> &DataType {
        &self.0.root.data_type
    }

    /// Whether it is the outcome of a test, however that is wrapped, and not a stored boolean.
    pub fn is_test(&self) -> bool {
        fn has_test(expr: &Expr) -> bool {
            match &expr.node {
                Node::Column(_) | Node::Literal(_) => false,
                Node::InList(..) => true,
                Node::Call(Op::Function(_), _) if expr.data_type == Boolean => true,
                Node::Call(op, operands) => op.is_condition() || operands.iter().any(has_test),
            }
        }
        *self.data_type() == Boolean && has_test(&self.0.root)
    }
}
