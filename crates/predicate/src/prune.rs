//! Decides from bounds alone that no row can pass. Whatever is in doubt is read.

use std::cmp::Ordering;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, new_null_array};
use arrow_ord::ord::make_comparator;
use arrow_schema::DataType;

use crate::bind::{Expr, Node};
use crate::cast::cast;
use crate::evaluate::{Rows, comparable, partition_point};
use crate::syntax::{Comparison, Op};
use crate::types;

/// What is known of one column in some rows. The limits need not be among its values.
#[derive(Clone, Debug)]
pub struct Bounds {
    /// Arrays of one value, which is not null. NaN counts as the greatest float.
    pub least: Option<ArrayRef>,
    pub greatest: Option<ArrayRef>,
    pub may_be_null: bool,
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

    fn sole_value(&self, data_type: &DataType) -> Option<ArrayRef> {
        match (self.may_be_null, self.may_be_present) {
            (_, false) => Some(new_null_array(data_type, 1)),
            // The two zeros of a float are equal, and yet divide differently.
            _ if data_type.is_floating() => None,
            (false, true) if order(&self.least, &self.greatest)?.is_eq() => self.least.clone(),
            _ => None,
        }
    }
}

/// Whether a condition can be `wanted` for some row. A null is neither true nor false.
pub fn may_be(wanted: bool, condition: &Expr, columns: &[Bounds]) -> bool {
    if let Some(verdict) = sole_value(condition, columns) {
        return verdict.is_valid(0) && verdict.as_boolean().value(0) == wanted;
    }
    let bounds = |expr| bounds(expr, columns);
    match &condition.node {
        Node::Call(Op::Not, operands) => may_be(!wanted, &operands[0], columns),
        Node::Call(op @ (Op::And | Op::Or), operands) => {
            let mut each = operands.iter().map(|operand| may_be(wanted, operand, columns));
            if wanted == (*op == Op::And) { each.all(|may| may) } else { each.any(|may| may) }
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
        Node::Among(value, sorted) if wanted => {
            let Bounds { least, greatest, .. } = bounds(value);
            let member = |at| Some(sorted.slice(at, 1));
            let is_below = |at| order(&member(at), &least).is_some_and(Ordering::is_lt);
            let first = partition_point(sorted.len(), is_below);
            first < sorted.len() && order(&member(first), &greatest).is_none_or(Ordering::is_le)
        }
        _ => true,
    }
}

fn bounds(expr: &Expr, columns: &[Bounds]) -> Bounds {
    match &expr.node {
        Node::Column(operand) => columns[*operand].clone(),
        Node::Call(Op::Cast { to, is_lenient: false }, operands)
            if types::keeps_order(&operands[0].data_type, to) =>
        {
            let inner = bounds(&operands[0], columns);
            let convert = |limit: Option<ArrayRef>| cast(&limit?, to, false).ok();
            Bounds { least: convert(inner.least), greatest: convert(inner.greatest), ..inner }
        }
        _ => sole_value(expr, columns).map_or(Bounds::UNKNOWN, Bounds::exactly),
    }
}

/// What any expression comes to when each of its columns has just one value.
fn sole_value(expr: &Expr, columns: &[Bounds]) -> Option<ArrayRef> {
    let mut row = vec![new_null_array(&DataType::Null, 1); columns.len()];
    let mut unvisited = vec![expr];
    while let Some(Expr { node, data_type }) = unvisited.pop() {
        match node {
            Node::Column(operand) => row[*operand] = columns[*operand].sole_value(data_type)?,
            Node::Literal(_) => {}
            Node::Call(_, operands) => unvisited.extend(operands),
            Node::Among(value, _) => unvisited.push(value),
        }
    }
    Rows::new(&row, 1).array(expr).ok()
}

fn order(a: &Option<ArrayRef>, b: &Option<ArrayRef>) -> Option<Ordering> {
    let (a, b) = (comparable(a.clone()?), comparable(b.clone()?));
    Some(make_comparator(&a, &b, Default::default()).ok()?(0, 0))
}
