//! Decides from minimum and maximum values that no row of a file or row group can pass a predicate,
//! so that it can be skipped. The answer is conservative: when the bounds do not prove that, the
//! rows are read.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, StringArray, new_null_array};
use arrow_ord::ord::make_comparator;
use arrow_schema::DataType;

use crate::cast::cast;
use crate::evaluate::{Rows, comparable, partition_point};
use crate::expr::{Expr, Node};
use crate::syntax::{Comparison, Op};
use crate::{time, types};

/// What is known of one column in some rows. The bounds need not be values that actually occur.
/// A writer's statistics become bounds only through [`crate::Statistics`].
#[derive(Clone, Debug)]
pub struct Bounds {
    /// A lower and an upper bound, if known, each as an array of one non-null value. NaN counts as
    /// the greatest float.
    pub least: Option<ArrayRef>,
    pub greatest: Option<ArrayRef>,
    pub may_be_null: bool,
    /// Whether some row may be non-null.
    pub may_be_present: bool,
}

impl Bounds {
    pub const UNKNOWN: Bounds =
        Bounds { least: None, greatest: None, may_be_null: true, may_be_present: true };

    /// Every row has the one value of this array, which may be null.
    pub fn exactly(value: ArrayRef) -> Bounds {
        let is_null = value.logical_null_count() > 0;
        let limit = (!is_null).then_some(value);
        Bounds {
            least: limit.clone(),
            greatest: limit,
            may_be_null: is_null,
            may_be_present: !is_null,
        }
    }

    /// The value, possibly null, that every row has, if the bounds prove that there is only one.
    fn sole_value(&self, data_type: &DataType) -> Option<ArrayRef> {
        match (self.may_be_null, self.may_be_present) {
            (_, false) => Some(new_null_array(data_type, 1)),
            // A float's 0.0 and -0.0 compare equal but give different quotients, so equal bounds do
            // not prove a single value.
            _ if data_type.is_floating() => None,
            (false, true) if order(&self.least, &self.greatest)?.is_eq() => self.least.clone(),
            _ => None,
        }
    }
}

/// Whether `condition` can evaluate to `wanted` for some row within the bounds. A null is neither
/// true nor false.
pub fn may_be(wanted: bool, condition: &Expr, columns: &[Bounds]) -> bool {
    if let Some(result) = sole_value(condition, columns) {
        return result.is_valid(0) && result.as_boolean().value(0) == wanted;
    }
    let bounds = |expr| bounds(expr, columns);
    match &condition.node {
        Node::Call(Op::Not, operands) => may_be(!wanted, &operands[0], columns),
        // As for the bare condition, rows that are never read cannot fail.
        Node::Call(Op::TrueOnError, operands) if wanted => may_be(true, &operands[0], columns),
        Node::Call(op @ (Op::And | Op::Or), operands) => {
            let mut each = operands.iter().map(|operand| may_be(wanted, operand, columns));
            if wanted == matches!(op, Op::And) { each.all(|may| may) } else { each.any(|may| may) }
        }
        Node::Call(Op::IsNull, operands) if wanted => bounds(&operands[0]).may_be_null,
        Node::Call(Op::IsNull, operands) => bounds(&operands[0]).may_be_present,
        Node::Call(Op::Compare(comparison), operands) => {
            let (a, b) = (bounds(&operands[0]), bounds(&operands[1]));
            let may_be_less =
                |a: &Bounds, b: &Bounds| order(&a.least, &b.greatest).is_none_or(Ordering::is_lt);
            let may_be_at_most =
                |a: &Bounds, b: &Bounds| order(&a.least, &b.greatest).is_none_or(Ordering::is_le);
            let is_possible = match (comparison, wanted) {
                (Comparison::Equal, true) => may_be_at_most(&a, &b) && may_be_at_most(&b, &a),
                (Comparison::Equal, false) => may_be_less(&a, &b) || may_be_less(&b, &a),
                (Comparison::Less, true) => may_be_less(&a, &b),
                (Comparison::Less, false) => may_be_at_most(&b, &a),
                (Comparison::LessOrEqual, true) => may_be_at_most(&a, &b),
                (Comparison::LessOrEqual, false) => may_be_less(&b, &a),
            };
            is_possible && a.may_be_present && b.may_be_present
        }
        Node::InList(value, sorted) if wanted => {
            let Bounds { least, greatest, .. } = bounds(value);
            let member = |at| Some(sorted.slice(at, 1));
            let is_below = |at| order(&member(at), &least).is_some_and(Ordering::is_lt);
            let first = partition_point(sorted.len(), is_below);
            first < sorted.len() && order(&member(first), &greatest).is_none_or(Ordering::is_le)
        }
        _ => true,
    }
}

/// See [`crate::Predicate::required_values`].
pub fn required_values(condition: &Expr, operand: usize) -> Option<Vec<ArrayRef>> {
    let is_operand = |expr: &Expr| matches!(expr.node, Node::Column(it) if it == operand);
    match &condition.node {
        Node::Call(Op::And, parts) => parts.iter().find_map(|it| required_values(it, operand)),
        Node::Call(Op::Or, parts) => {
            let each = parts.iter().map(|it| required_values(it, operand));
            each.collect::<Option<Vec<_>>>().map(|each| each.concat())
        }
        Node::Call(Op::Compare(Comparison::Equal), sides) => match &sides[..] {
            [other, Expr { node: Node::Literal(value), .. }]
            | [Expr { node: Node::Literal(value), .. }, other] => {
                is_operand(other).then(|| vec![value.clone()])
            }
            _ => None,
        },
        Node::InList(value, list) => is_operand(value).then(|| vec![list.clone()]),
        _ => None,
    }
}

/// The bounds of an expression. They are known for a column, for an order-preserving cast of one,
/// and for a constant.
fn bounds(expr: &Expr, columns: &[Bounds]) -> Bounds {
    match &expr.node {
        Node::Column(operand) => columns[*operand].clone(),
        Node::Call(Op::Cast { to, is_lenient: false }, operands)
            if types::keeps_order(&operands[0].data_type, to) =>
        {
            let inner = bounds(&operands[0], columns);
            let convert = |limit: Option<ArrayRef>| {
                cast(&limit.filter(|it| !time::is_least_or_next(it))?, to, false).ok()
            };
            Bounds { least: convert(inner.least), greatest: convert(inner.greatest), ..inner }
        }
        Node::Call(Op::Pad(_), operands) => {
            // Padding lifts `ab` above `ab\t`, but no value above the bound's first word and a `!`.
            let inner = bounds(&operands[0], columns);
            let above = |greatest: ArrayRef| {
                let word =
                    greatest.as_string_opt::<i32>()?.value(0).split(|it| it <= ' ').next()?;
                Some(Arc::new(StringArray::from(vec![format!("{word}!")])) as ArrayRef)
            };
            Bounds { greatest: inner.greatest.and_then(above), ..inner }
        }
        _ => sole_value(expr, columns).map_or(Bounds::UNKNOWN, Bounds::exactly),
    }
}

/// Evaluates an expression if each column that it reads has a single value, as a partition column
/// does.
fn sole_value(expr: &Expr, columns: &[Bounds]) -> Option<ArrayRef> {
    let mut row = vec![new_null_array(&DataType::Null, 1); columns.len()];
    let mut unvisited = vec![expr];
    while let Some(Expr { node, data_type, .. }) = unvisited.pop() {
        match node {
            Node::Column(operand) => row[*operand] = columns[*operand].sole_value(data_type)?,
            Node::Literal(_) => {}
            Node::Call(_, operands) => unvisited.extend(operands),
            Node::InList(value, _) => unvisited.push(value),
        }
    }
    expr.cost.peak.rows_within(0, &row, 0..1).ok()?;
    Rows::new(&row, 1).array(expr).ok()
}

/// Compares two bounds, or returns `None` if either is unknown.
pub fn order(a: &Option<ArrayRef>, b: &Option<ArrayRef>) -> Option<Ordering> {
    let (a, b) = (comparable(a.clone()?), comparable(b.clone()?));
    Some(make_comparator(&a, &b, Default::default()).ok()?(0, 0))
}
