//! Gives one form to the expressions that DuckDB's parser gives one.
//!
//! Under grouping sets that decides values. With `ROLLUP (seen::DATE, seen)`, an expression that is the first group
//! has the day in a day's subtotal, and any other is computed from a `seen` that is null.

use sqlparser::ast::{
    BinaryOperator, CaseWhen, DateTimeField, Expr, GroupByExpr, Interval, TrimWhereField,
    UnaryOperator,
};
use sqlparser::dialect::DuckDbDialect;
use sqlparser::parser::Parser;

use super::expression::{bare, operands};
use crate::joined;
use crate::template::literal;

/// Returns `None` if the tree's root has that form already.
pub fn as_duckdb_parses(tree: &Expr, groups: &GroupByExpr) -> Option<Expr> {
    if let Expr::TypedString(it) = tree {
        return parsed(&format!(
            "{}::{}",
            literal(&it.value.value.clone().into_string()?),
            it.data_type
        ));
    }
    // A macro is expanded only if it is no group. A group may name the same columns in another way.
    let expands = |name: &str| !lower(groups).contains(&format!("{name}("));
    let mut own = tree.clone();
    let mut parts = Vec::from_iter(operands(&mut own)?.into_iter().map(|it| it.clone()));
    let call = |name: &str, count| format!("{name}({})", joined(vec!["x"; count], ", "));
    let form = match tree {
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => return negated(bare(expr).clone()),
        Expr::Case { operand: Some(subject), .. } => {
            let Expr::Case { operand, conditions, .. } = &mut own else { return None };
            for CaseWhen { condition, .. } in conditions {
                let (left, right) =
                    (Expr::Nested(subject.clone()), Expr::Nested(condition.clone().into()));
                *condition = Expr::BinaryOp {
                    left: left.into(),
                    op: BinaryOperator::Eq,
                    right: right.into(),
                };
            }
            *operand = None;
            return Some(own);
        }
        Expr::Case { else_result: None, .. } => {
            parts.push(parsed("NULL")?);
            format!("CASE{} ELSE x END", " WHEN x THEN x".repeat(parts.len() / 2))
        }
        Expr::Function(it) => match (&*lower(&it.name), parts.len()) {
            _ if it.over.is_some() || it.filter.is_some() => return None,
            ("date", 1) => "x::DATE".into(),
            ("ifnull", 2) => call("coalesce", 2),
            (name @ "date_add", 2) if expands(name) => "x + x".into(),
            (name @ "nullif", 2) if expands(name) => {
                let (left, right) =
                    (Expr::Nested(parts[0].clone().into()), Expr::Nested(parts[1].clone().into()));
                let is_equal = Expr::BinaryOp {
                    left: left.into(),
                    op: BinaryOperator::Eq,
                    right: right.into(),
                };
                parts = vec![is_equal, parsed("NULL")?, parts.swap_remove(0)];
                "CASE WHEN x THEN x ELSE x END".into()
            }
            (name @ "if", 3) if expands(name) => "CASE WHEN x THEN x ELSE x END".into(),
            _ => return None,
        },
        Expr::Substring { special: false, shorthand: false, substring_from: Some(_), .. } => {
            call("substring", parts.len())
        }
        Expr::IsUnknown(_) => "x IS NULL".into(),
        Expr::IsNotUnknown(_) => "x IS NOT NULL".into(),
        Expr::Interval(Interval { leading_field: Some(unit), last_field: None, value, .. }) => {
            let amount = if let Expr::Nested(_) = **value { "(x)" } else { "1" };
            format!("INTERVAL {amount} {}", unit.to_string().strip_suffix('S')?)
        }
        Expr::Extract { field, .. } if !matches!(field, DateTimeField::Custom(_)) => {
            parts.insert(0, parsed(&literal(field.to_string().trim_end_matches('S')))?);
            call("date_part", 2)
        }
        Expr::Trim { trim_where: None, trim_what: Some(_), .. } => call("trim", 2),
        Expr::AtTimeZone { .. } => {
            parts.reverse();
            call("timezone", 2)
        }
        Expr::Trim { trim_where: Some(side), .. } => match side {
            TrimWhereField::Leading => call("ltrim", parts.len()),
            TrimWhereField::Trailing => call("rtrim", parts.len()),
            TrimWhereField::Both => call("trim", parts.len()),
        },
        _ => return None,
    };
    let mut form = parsed(&form)?;
    for (place, part) in operands(&mut form)?.into_iter().zip(parts) {
        *place = if let Expr::Value(_) = part { part } else { Expr::Nested(part.into()) };
    }
    Some(form)
}

fn lower(part: impl ToString) -> String {
    part.to_string().to_lowercase()
}

fn negated(mut tree: Expr) -> Option<Expr> {
    match &mut tree {
        Expr::In { negated: it @ false, .. } | Expr::Between { negated: it @ false, .. } => {
            *it = true
        }
        _ => return None,
    }
    Some(tree)
}

fn parsed(text: &str) -> Option<Expr> {
    Parser::new(&DuckDbDialect).try_with_sql(text).and_then(|mut it| it.parse_expr()).ok()
}
