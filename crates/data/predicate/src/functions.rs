//! The scalar functions that a predicate may call, and the names of non-deterministic ones, which
//! get an error of their own.

use std::sync::Arc;

use arrow_arith::temporal::DatePart;
use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Float32Type, Float64Type, Int64Type};
use arrow_array::{Array, ArrayRef, Int64Array, StringArray};
use arrow_buffer::OffsetBuffer;
use arrow_schema::{ArrowError, DataType};
use arrow_string::concat_elements::concat_elements_dyn;
use arrow_string::like;

use crate::syntax::{Op, Term};
use crate::{Result, text, types};

/// Functions whose result depends on when or where they run. So does every name that begins with
/// `current_`.
const VOLATILE: [&str; 13] = [
    "now",
    "today",
    "localtime",
    "localtimestamp",
    "get_current_time",
    "get_current_timestamp",
    "transaction_timestamp",
    "random",
    "rand",
    "uuid",
    "uuidv4",
    "gen_random_uuid",
    "nextval",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Function {
    Abs,
    Floor,
    Ceil,
    Round,
    Lower,
    Upper,
    Trim,
    Length,
    Substring,
    Concatenate,
    StartsWith,
    EndsWith,
    Contains,
    /// Adds spaces up to so many characters. It has no name in SQL, and is applied to a `CHAR`.
    Pad(usize),
}

impl Function {
    /// Looks up a function that is written as an ordinary call. The others, such as `substring` and
    /// `||`, have their own SQL syntax.
    pub fn named(name: &str, arguments: usize) -> Option<Function> {
        Some(match (name, arguments) {
            ("abs", 1) => Function::Abs,
            ("round", 1) => Function::Round,
            ("lower", 1) => Function::Lower,
            ("upper", 1) => Function::Upper,
            ("length", 1) => Function::Length,
            ("starts_with", 2) => Function::StartsWith,
            ("ends_with", 2) => Function::EndsWith,
            ("contains", 2) => Function::Contains,
            _ => return None,
        })
    }

    pub fn of(self, terms: impl IntoIterator<Item = Term>) -> Term {
        Op::Function(self).of(terms)
    }

    /// The type of the argument at `position`, or `None` if it may be any number.
    pub fn parameter(self, position: usize) -> Option<DataType> {
        match self {
            Function::Abs | Function::Floor | Function::Ceil | Function::Round => None,
            Function::Substring if position > 0 => Some(DataType::Int64),
            _ => Some(DataType::Utf8),
        }
    }

    pub fn apply(self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let first = &arguments[0];
        let strings = || first.as_string::<i32>().iter();
        Ok(match self {
            Function::Abs => numeric(first, f64::abs, |units, _| units.abs())?,
            Function::Floor => whole(first, f64::floor, |units, one| units.div_euclid(one))?,
            Function::Ceil => whole(first, f64::ceil, |units, one| -(-units).div_euclid(one))?,
            Function::Round => whole(first, f64::round, |units, one| {
                units.saturating_add(units.signum() * (one / 2)) / one
            })?,
            Function::Lower => map_case(first.as_string(), u8::to_ascii_lowercase, text::lower),
            Function::Upper => map_case(first.as_string(), u8::to_ascii_uppercase, text::upper),
            Function::Trim => {
                let trimmed = strings().map(|it| Some(it?.trim_matches(text::is_space)));
                Arc::new(StringArray::from_iter(trimmed))
            }
            Function::Pad(length) => {
                let pad =
                    |it: &str| [it, &" ".repeat(text::padding(it.as_bytes(), length))].concat();
                Arc::new(StringArray::from_iter(strings().map(|it| it.map(pad))))
            }
            Function::Length => {
                let lengths = strings().map(|it| Some(it?.chars().count() as i64));
                Arc::new(Int64Array::from_iter(lengths))
            }
            Function::Substring => {
                let numbers =
                    |at: usize| arguments.get(at).map(|it| it.as_primitive::<Int64Type>());
                let mut lengths = numbers(2).map(Int64Array::iter);
                let parts = strings().zip(numbers(1).into_iter().flatten()).map(|(text, start)| {
                    let length = lengths.as_mut().map_or(Some(i64::MAX), |it| it.next().flatten());
                    Some(substring(text?, start?, length?))
                });
                Arc::new(StringArray::from_iter(parts))
            }
            Function::Concatenate => concat_elements_dyn(first, &arguments[1])?,
            Function::StartsWith => Arc::new(like::starts_with(first, &arguments[1])?),
            Function::EndsWith => Arc::new(like::ends_with(first, &arguments[1])?),
            Function::Contains => Arc::new(like::contains(first, &arguments[1])?),
        })
    }
}

/// Writes straight into the result, so that a long text is not held once more.
fn map_case(
    texts: &StringArray,
    of_ascii: impl Fn(&u8) -> u8,
    of_any: impl Fn(char) -> char,
) -> ArrayRef {
    let offsets = texts.value_offsets();
    let mut bytes = Vec::with_capacity((offsets[texts.len()] - offsets[0]) as usize);
    let offsets = OffsetBuffer::from_lengths(texts.iter().map(|text| {
        let (text, start) = (text.unwrap_or_default(), bytes.len());
        if text.is_ascii() {
            bytes.extend(text.as_bytes().iter().map(&of_ascii));
        } else {
            for letter in text.chars().map(&of_any) {
                bytes.extend_from_slice(letter.encode_utf8(&mut [0; 4]).as_bytes());
            }
        }
        bytes.len() - start
    }));
    Arc::new(StringArray::new(offsets, bytes.into(), texts.nulls().cloned()))
}

/// Whether a call of this name depends on when or where it is made.
pub fn is_volatile(name: &str) -> bool {
    name.starts_with("current_") || VOLATILE.contains(&name)
}

pub fn date_part(name: &str) -> Option<DatePart> {
    Some(match name.to_lowercase().as_str() {
        "year" => DatePart::Year,
        "quarter" => DatePart::Quarter,
        "month" => DatePart::Month,
        "week" => DatePart::WeekISO,
        "day" => DatePart::Day,
        "dow" | "dayofweek" => DatePart::DayOfWeekSunday0,
        "doy" | "dayofyear" => DatePart::DayOfYear,
        "hour" => DatePart::Hour,
        "minute" => DatePart::Minute,
        "second" => DatePart::Second,
        _ => return None,
    })
}

/// Applies a function of one number: `float` to floats, and `exact` to integers and decimals.
/// `exact` is given the unscaled value, and the unscaled value of 1.
fn numeric(
    values: &ArrayRef,
    float: fn(f64) -> f64,
    exact: fn(i128, i128) -> i128,
) -> Result<ArrayRef> {
    Ok(match *values.data_type() {
        DataType::Float64 => {
            Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(float))
        }
        DataType::Float32 => {
            let narrow = |value: f32| float(value.into()) as f32;
            Arc::new(values.as_primitive::<Float32Type>().unary::<_, Float32Type>(narrow))
        }
        DataType::Decimal128(_, scale) => {
            let (decimals, one) =
                (values.as_primitive::<Decimal128Type>(), 10i128.pow(scale as u32));
            let results = decimals.unary::<_, Decimal128Type>(|it| exact(it.max(-i128::MAX), one));
            Arc::new(results.with_data_type(values.data_type().clone()))
        }
        _ => {
            Arc::new(values.as_primitive::<Int64Type>().try_unary::<_, Int64Type, _>(|value| {
                let overflow = |_| ArrowError::ArithmeticOverflow(value.to_string());
                i64::try_from(exact(value.into(), 1)).map_err(overflow)
            })?)
        }
    })
}

/// As [`numeric`], for a function that rounds to a whole number, so that a decimal result has a
/// scale of zero.
fn whole(
    values: &ArrayRef,
    float: fn(f64) -> f64,
    exact: fn(i128, i128) -> i128,
) -> Result<ArrayRef> {
    let results = numeric(values, float, exact)?;
    Ok(match results.as_primitive_opt::<Decimal128Type>() {
        Some(decimals) => Arc::new(decimals.clone().with_data_type(types::decimal(0))),
        None => results,
    })
}

/// SQL's `substring`. Characters are counted from one. A negative start counts from the end, and a
/// negative length takes the characters before the start.
fn substring(text: &str, start: i64, length: i64) -> String {
    let start = if start < 0 { text.chars().count() as i64 + start } else { start - 1 };
    let end = start.saturating_add(length);
    let [first, last] = [start.min(end), start.max(end)].map(|at| at.max(0) as usize);
    text.chars().take(last).skip(first).collect()
}
