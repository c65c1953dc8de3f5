//! The typed expression tree, which binding makes and evaluation walks.

use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Int64Type};
use arrow_array::{Array, ArrayRef};
use arrow_schema::DataType;

use crate::cost::Cost;
use crate::evaluate::Rows;
use crate::syntax::Op;
use crate::{PredicateError, Result, Unit, types};

/// The limit on the bytes of all literals and intermediate values, apart from the text of columns.
/// It bounds both the work of constant folding and the work that literals cause for each row.
pub const VALUE_BYTES_MAX: usize = 2 << 20;

/// A typed expression, with an upper bound on the memory for evaluating it.
#[derive(Clone, Debug)]
pub struct Expr {
    pub node: Node,
    /// The type that DuckDB gives it, and the wider one of its arrays.
    pub declared: DataType,
    pub data_type: DataType,
    pub cost: Cost,
    /// What its function counts for among the literals, even if the call has been folded.
    pub constant_bytes: usize,
    /// An integer that the text has as such. It takes the type of another, if it fits that.
    pub written_integer: Option<i128>,
    /// The length of a top-level `CHAR` column.
    pub char_length: Option<usize>,
    /// What this integer counts, if it comes from a duration or the like and has not been cast.
    pub unit: Option<Unit>,
}

#[derive(Clone, Debug)]
pub enum Node {
    /// An index into the expression's operands.
    Column(usize),
    Literal(ArrayRef),
    Call(Op, Vec<Expr>),
    /// `IN` with a list of constants, which are sorted and not null, for a binary search.
    InList(Box<Expr>, ArrayRef),
}

/// Builds a call, and folds it to a literal if all its operands are literals.
pub fn call(op: Op, operands: Vec<Expr>, declared: DataType) -> Result<Expr> {
    let is_constant = operands.iter().all(|it| it.constant().is_some());
    let constant_bytes = if let Op::Function(it) = &op { it.constant_bytes } else { 0 };
    let mut call = Expr::new(Node::Call(op, operands), declared);
    if call.cost.value.fixed_bytes > VALUE_BYTES_MAX {
        return Err(PredicateError::TooLarge);
    } else if is_constant {
        call = Expr::literal(Rows::new(&[], 1).array(&call)?, call.declared);
    }
    Ok(Expr { constant_bytes, ..call })
}

/// The operand of a call that has one.
pub fn only(mut operands: Vec<Expr>) -> Expr {
    operands.swap_remove(0)
}

impl Expr {
    pub fn new(node: Node, declared: DataType) -> Expr {
        let data_type = types::widened(&declared);
        let cost = Cost::of(&node, &data_type);
        let (constant_bytes, written_integer, char_length, unit) = Default::default();
        Expr { node, declared, data_type, cost, constant_bytes, written_integer, char_length, unit }
    }

    pub fn literal(value: ArrayRef, declared: DataType) -> Expr {
        Expr::new(Node::Literal(value), declared)
    }

    /// A literal of the text, whose array has its declared type.
    pub fn written(value: &ArrayRef) -> Result<Expr> {
        let declared = value.data_type();
        let mut literal =
            Expr::literal(arrow_cast::cast(value, &types::widened(declared))?, declared.clone());
        if types::is_integer(declared) {
            let number = arrow_cast::cast(value, &types::decimal(0))?;
            literal.written_integer = Some(number.as_primitive::<Decimal128Type>().value(0));
        }
        Ok(literal)
    }

    /// The same values as another type of the same family.
    pub fn declared_as(self, declared: DataType) -> Expr {
        Expr { declared, written_integer: None, ..self }
    }

    /// Its type where it meets a value of the `other`.
    pub fn type_beside<'a>(&'a self, other: &'a DataType) -> &'a DataType {
        let range = types::range(other).filter(|_| types::is_integer(other));
        let fits = range.zip(self.written_integer).is_some_and(|(range, it)| range.contains(&it));
        if fits { other } else { &self.declared }
    }

    pub fn constant(&self) -> Option<&ArrayRef> {
        if let Node::Literal(value) = &self.node { Some(value) } else { None }
    }

    /// For an argument that must be a literal. The error calls it `what`.
    pub fn constant_text(&self, what: &str) -> Result<&str> {
        let text = self.constant().and_then(|it| it.as_string_opt::<i32>()?.iter().next()?);
        text.ok_or_else(|| PredicateError::Types(format!("{what} must be text in quotes")))
    }

    pub fn constant_integer(&self, what: &str) -> Result<i64> {
        let number =
            self.constant().and_then(|it| it.as_primitive_opt::<Int64Type>()?.iter().next()?);
        number.ok_or_else(|| PredicateError::Types(format!("{what} must be a constant integer")))
    }

    pub fn padded_length(&self) -> Option<usize> {
        if let Node::Call(Op::Pad(length), _) = self.node { Some(length) } else { None }
    }

    pub fn is_string_literal(&self) -> bool {
        self.data_type == DataType::Utf8 && self.constant().is_some()
    }
}
