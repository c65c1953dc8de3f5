//! Reads literals, each in the type that DuckDB gives it.

use std::sync::Arc;

use arrow_array::{
    Array, BinaryArray, BooleanArray, Decimal128Array, Float64Array, NullArray, StringArray,
};
use arrow_schema::DataType;
use sqlparser::ast::{self, Expr, UnaryOperator, Value};

use crate::syntax::Term;
use crate::types;

pub fn constant(value: &Value) -> Option<Term> {
    Some(match value {
        Value::Null => null(),
        Value::Boolean(truth) => literal(BooleanArray::from(vec![*truth])),
        Value::SingleQuotedString(string) => text(string.clone()),
        Value::Number(digits, false) => number(digits, 1)?,
        Value::HexStringLiteral(digits) => {
            let byte = |at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok();
            let bytes: Vec<u8> = (0..digits.len()).step_by(2).map(byte).collect::<Option<_>>()?;
            literal(BinaryArray::from_iter_values([bytes]))
        }
        _ => return None,
    })
}

/// The number that `tree` is, if it is one under any signs and brackets.
pub fn signed_number(mut tree: &Expr) -> Option<Term> {
    let mut sign = 1;
    loop {
        match tree {
            Expr::Nested(inner) => tree = inner,
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => (tree, sign) = (expr, -sign),
            Expr::Value(it) if let Value::Number(digits, false) = &it.value => {
                return number(digits, sign);
            }
            _ => return None,
        }
    }
}

/// A numeric literal is an integer or a decimal. It is a float only if it has an exponent, or more
/// digits than a decimal holds. DuckDB keeps an integer of that length exact, so that is refused.
fn number(digits: &str, sign: i8) -> Option<Term> {
    let digits = digits.replace('_', "");
    let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
    let precision = whole.len() + fraction.len();
    match format!("{whole}{fraction}").parse::<i128>().map(|it| it * i128::from(sign)) {
        Ok(units) if precision <= types::PRECISION.into() => {
            let decimal = DataType::Decimal128(precision as u8, fraction.len() as i8);
            let data_type = match units {
                _ if digits.contains('.') => decimal.clone(),
                _ if i32::try_from(units.abs()).is_ok() => DataType::Int32,
                _ if i64::try_from(units).is_ok() => DataType::Int64,
                _ => types::HUGEINT,
            };
            let value = Decimal128Array::from(vec![units]).with_data_type(decimal);
            arrow_cast::cast(&value, &data_type).ok().map(Term::Literal)
        }
        _ if !digits.contains(['.', 'e', 'E']) => None,
        _ => Some(literal(Float64Array::from(vec![digits.parse::<f64>().ok()? * f64::from(sign)]))),
    }
}

/// The text of an `INTERVAL` literal in the form that Arrow's cast parses, such as `3 DAY`.
pub fn interval_words(interval: &ast::Interval) -> Option<String> {
    let amount = match (&*interval.value, &interval.last_field) {
        (Expr::Value(value), None) if let Value::Number(digits, _) = &value.value => digits,
        (amount, None) => quoted(amount)?,
        _ => return None,
    };
    match &interval.leading_field {
        // DuckDB drops the fraction of `1.5 DAY`, and keeps that of `'1.5 days'`.
        Some(unit) => amount.parse::<i64>().ok().map(|count| format!("{count} {unit}")),
        None => is_plain_interval(amount).then(|| amount.to_owned()),
    }
}

/// Whether Arrow reads the text as DuckDB does, if at all. It would take a bare number for months.
pub fn is_plain_interval(words: &str) -> bool {
    words.ends_with(char::is_alphabetic) && has_plain_fractions(words)
}

/// Whether each fraction in the text of an interval comes to whole microseconds. Arrow and DuckDB
/// round the others differently, and a fraction of a month or a year too.
fn has_plain_fractions(words: &str) -> bool {
    words.split('.').skip(1).all(|after| {
        let unit = after.trim_start_matches(|it: char| it.is_ascii_digit());
        let digits = after.len() - unit.len();
        let unit = unit.trim_start().split(|it: char| !it.is_alphabetic()).next().unwrap_or("");
        match unit.to_lowercase().trim_end_matches('s') {
            "week" | "day" | "hour" | "minute" | "second" => digits <= 6,
            "millisecond" => digits <= 3,
            _ => false,
        }
    })
}

/// The text of a string literal, if `tree` is one.
pub fn quoted(tree: &Expr) -> Option<&str> {
    let Expr::Value(value) = tree else { return None };
    if let Value::SingleQuotedString(string) = &value.value { Some(string) } else { None }
}

pub fn literal(value: impl Array + 'static) -> Term {
    Term::Literal(Arc::new(value))
}

pub fn text(string: String) -> Term {
    literal(StringArray::from(vec![string]))
}

pub fn null() -> Term {
    literal(NullArray::new(1))
}
