//! Binds casts: those that the text has, and those that DuckDB makes without being asked.

use std::sync::Arc;

use arrow_arith::aggregate::{max, min};
use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Int64Type};
use arrow_array::{ArrayRef, StringArray};
use arrow_schema::DataType::{self, *};
use arrow_schema::TimeUnit;

use crate::cost::Growth;
use crate::expr::{Expr, Node, call};
use crate::functions::{Function, with_one_nan};
use crate::syntax::Op;
use crate::types::{self, GEOMETRY, HUGEINT, JSON, name};
use crate::{PredicateError, Result};

/// The longest text of an interval.
const INTERVAL_TEXT_BYTES: usize = 80;
const UUID_BYTES: usize = 16;

/// `CAST`, or `TRY_CAST` if it `is_lenient`.
pub fn cast(operand: Expr, to: &DataType, is_lenient: bool) -> Result<Expr> {
    let plain = |it| call(Op::Cast { to: to.clone(), is_lenient }, vec![it], to.clone());
    let to_text = Function::new(|it| crate::cast::cast(&it.arrays[0], &Utf8, false));
    match (&operand.data_type, to) {
        // DuckDB casts the value that the JSON stands for, so that `"5"` gives 5.
        _ if operand.declared == JSON && *to != Utf8 => {
            Err(PredicateError::Types("JSON can be cast only to VARCHAR".into()))
        }
        // DuckDB writes `POINT (10 59)`.
        (_, Utf8) if operand.declared == GEOMETRY => {
            Err(PredicateError::Types("a geometry cannot be cast to text; cast it to BLOB".into()))
        }
        (_, Utf8) if types::is_zoned_time(&operand.declared) => {
            let with_offset = |text: Option<&str>| Some(format!("{}+00", text?));
            Function::new(move |it| {
                Ok(Arc::new(StringArray::from_iter(it.texts(0).iter().map(with_offset))))
            })
            .growing(Growth::Times(2))
            .call([plain(operand)?], Utf8)
        }
        (Utf8, Utf8) => Ok(Expr { char_length: None, ..operand.declared_as(Utf8) }),
        // DuckDB writes some with the shortest digits, and others with all.
        (Float32, Utf8) => Err(PredicateError::Types(
            "a FLOAT cannot be cast to text; cast it to DOUBLE or DECIMAL first".into(),
        )),
        (Binary, Utf8) => to_text.growing(Growth::Times(4)).call([operand], Utf8),
        (&types::UUID, Binary) => {
            Function::new(|it| crate::cast::cast(&it.arrays[0], &Binary, false))
                .growing(Growth::Fixed(UUID_BYTES))
                .call([operand], Binary)
        }
        (Interval(_), Utf8) => {
            to_text.growing(Growth::Fixed(INTERVAL_TEXT_BYTES)).call([operand], Utf8)
        }
        (_, Utf8) if types::is_fraction(&operand.declared) => {
            let shorten = |text: Option<&str>| Some(text?.replacen("0.", ".", 1));
            Function::new(move |it| {
                Ok(Arc::new(StringArray::from_iter(it.texts(0).iter().map(shorten))))
            })
            .call([plain(operand)?], Utf8)
        }
        (Utf8, Interval(_)) => {
            match crate::literals::is_plain_interval(operand.constant_text("an interval")?) {
                true => {
                    call(Op::Cast { to: to.clone(), is_lenient: false }, vec![operand], to.clone())
                }
                false => {
                    Err(PredicateError::Types("write an interval as in '1 day 2 hours'".into()))
                }
            }
        }
        (Boolean, _) if to.is_numeric() && *to != Int64 => plain(convert(operand, &Int64)?),
        (Decimal128(..), Boolean) => plain(convert(operand, &Float64)?),
        (from, _) if types::is_castable(from, to) => plain(operand),
        _ => {
            let (from, to) = (name(&operand.declared), name(to));
            Err(PredicateError::Types(format!("{from} cannot be cast to {to}")))
        }
    }
}

/// An implicit cast. Unlike [`cast`], it does not check that the values fit a narrow type.
pub fn convert(operand: Expr, to: &DataType) -> Result<Expr> {
    let wide = types::widened(to);
    let converted = if operand.data_type == wide { operand } else { cast(operand, &wide, false)? };
    Ok(converted.declared_as(to.clone()))
}

/// Casts all operands to their common type. A string literal takes the type of the others, as in
/// `day = '2027-01-01'`.
pub fn unify(operands: Vec<Expr>) -> Result<Vec<Expr>> {
    let (mut common, typed) =
        (Null, Vec::from_iter(operands.iter().filter(|it| !it.is_string_literal())));
    for (position, operand) in typed.iter().enumerate() {
        let own = match (position, operands.get(1)) {
            (0, Some(next)) if next.written_integer.is_none() => {
                operand.type_beside(&next.declared)
            }
            _ => operand.type_beside(&common),
        };
        common = types::common(&common, own).ok_or_else(|| {
            PredicateError::Types(match common {
                Null => format!("{} cannot be compared", name(own)),
                _ => format!("{} cannot meet {}; cast one of them", name(&common), name(own)),
            })
        })?;
    }
    if typed.len() < operands.len() {
        let has = |wanted: fn(&DataType) -> bool| operands.iter().any(|it| wanted(&it.data_type));
        // DuckDB reads the text as either, depending on their order.
        if has(|it| matches!(it, Timestamp(TimeUnit::Nanosecond, None)))
            && has(|it| matches!(it, Timestamp(_, Some(_))))
        {
            let why = "text beside both a TIMESTAMP_NS and a TIMESTAMPTZ could be either; cast it";
            return Err(PredicateError::Types(why.into()));
        }
        // DuckDB heeds the offset if the column is adjusted to UTC, and ignores it if not.
        if matches!(types::widened(&common), Time64(_)) && operands.iter().any(is_text_with_offset)
        {
            let why = "a time of day cannot be compared with text that has an offset";
            return Err(PredicateError::Types(why.into()));
        }
        if common == GEOMETRY {
            return Err(PredicateError::Types("a geometry cannot meet text".into()));
        }
        if common == Null {
            common = Utf8;
        }
    }
    operands.into_iter().map(|operand| convert(operand, &common)).collect()
}

/// Requires an operand of the type `wanted`. Only a string literal or a null is cast to it, and any
/// number to a double.
pub fn expect(operand: Expr, wanted: &DataType) -> Result<Expr> {
    let is_number = *wanted == Float64 && operand.data_type.is_numeric();
    if is_number || operand.is_string_literal() || [wanted, &Null].contains(&&operand.data_type) {
        return convert(operand, wanted);
    }
    let (found, wanted) = (name(&operand.declared), name(wanted));
    Err(PredicateError::Types(match found == wanted {
        true => "it has an integer that may not fit a BIGINT; cast it to that".into(),
        false => format!("it has {found} where {wanted} is needed"),
    }))
}

/// [`expect`] for each operand. The last of the `wanted` types stands for all further ones.
pub fn expect_all(operands: Vec<Expr>, wanted: &[DataType]) -> Result<Vec<Expr>> {
    let expected = |(at, operand)| expect(operand, &wanted[usize::min(at, wanted.len() - 1)]);
    operands.into_iter().enumerate().map(expected).collect()
}

/// Makes an expression fail on a value that its declared type cannot hold. Values on the way to it
/// need only fit the wider types in which they are computed.
pub fn storable(root: Expr) -> Result<Expr> {
    let declared = match root.declared {
        Null => return convert(root, &Int32),
        Float32 | Float64 => return with_one_nan(root),
        HUGEINT => types::decimal(0),
        GEOMETRY => Binary,
        ref other => other.clone(),
    };
    let is_sure = declared == Int64 || matches!(root.node, Node::Column(_));
    let Some(range) = types::range(&declared).filter(|_| !is_sure) else {
        return Ok(root.declared_as(declared));
    };
    let kind = match declared {
        Decimal128(precision, scale) => format!("DECIMAL({precision}, {scale})"),
        _ => format!("an integer from {} to {}", range.start(), range.end()),
    };
    let check = move |values: &ArrayRef| {
        let limits = match values.as_primitive_opt::<Int64Type>() {
            Some(integers) => [min(integers), max(integers)].map(|it| it.map(i128::from)),
            None => [min::<Decimal128Type>, max].map(|limit| limit(values.as_primitive())),
        };
        match limits.iter().flatten().all(|it| range.contains(it)) {
            true => Ok(values.clone()),
            false => Err(PredicateError::Value(format!("the result overflows its type, {kind}"))),
        }
    };
    Function::new(move |it| check(&it.arrays[0])).call([root], declared)
}

fn is_text_with_offset(operand: &Expr) -> bool {
    let time = operand.constant_text("").ok().and_then(|it| it.split_once(':'));
    time.is_some_and(|(_, rest)| rest.contains(['+', '-']))
}
