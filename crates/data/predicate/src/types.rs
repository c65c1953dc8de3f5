//! The types of expressions, and the rules for coercing and casting them.
//!
//! Each expression has a *declared* type, which is DuckDB's, but is computed in the widest of that type's
//! family: all integers are `Int64`, for example, and all decimals have 38 digits.

use std::ops::RangeInclusive;

use arrow_schema::DataType::{self, *};
use arrow_schema::TimeUnit::{self, Microsecond, Nanosecond};
use arrow_schema::{Fields, IntervalUnit};
use sqlparser::ast::{self, ExactNumberInfo};

use crate::{PredicateError, Result};

pub const PRECISION: u8 = 38;
pub const TIMESTAMP: DataType = Timestamp(Microsecond, None);
pub const INTERVAL: DataType = Interval(IntervalUnit::MonthDayNano);
/// DuckDB's integer of 128 bits. Here it has 38 digits, and its values are decimals.
pub const HUGEINT: DataType = Decimal256(PRECISION, 0);
/// The zone of every [`instant`].
pub const UTC: &str = "+00:00";
pub const UUID: DataType = FixedSizeBinary(16);
/// The type to declare for a column of JSON, whose values are given as `Utf8`.
pub const JSON: DataType = LargeUtf8;
/// The type to declare for a column of geometries, whose values are given as `Binary`.
pub const GEOMETRY: DataType = LargeBinary;

/// The type to declare for text that has a collation, whose values are given as `Utf8`. It must be made
/// plain text before it is compared.
pub const COLLATED: DataType = Utf8View;

/// SQL's `TIMESTAMPTZ`.
pub fn instant(unit: TimeUnit) -> DataType {
    Timestamp(unit, Some(UTC.into()))
}

/// The type to declare for a column of `CHAR(length)`, whose values are given as `Utf8`, with or
/// without their padding.
pub fn character(length: usize) -> DataType {
    DataType::new_fixed_size_list(Utf8, length.try_into().unwrap_or(i32::MAX), false)
}

/// The inverse of [`character`].
pub fn char_length(declared: &DataType) -> Option<usize> {
    if let FixedSizeList(_, length) = declared { Some(*length as usize) } else { None }
}

/// SQL's `TIMETZ`: the type to declare for a time of day in UTC, whose values are given as `Time64`.
pub fn zoned_time(unit: TimeUnit) -> DataType {
    Duration(unit)
}

pub fn is_zoned_time(declared: &DataType) -> bool {
    matches!(declared, Duration(_))
}

/// The type of every decimal of this scale.
pub fn decimal(scale: i8) -> DataType {
    Decimal128(PRECISION, scale)
}

/// Whether it is a decimal that has no digits before the point. DuckDB writes those as `.5`.
pub fn is_fraction(data_type: &DataType) -> bool {
    matches!(*data_type, Decimal128(precision, scale) if precision == scale as u8)
}

/// For a column of which a predicate can ask only whether it is null.
pub fn opaque() -> DataType {
    Struct(Fields::empty())
}

/// The type in which values of `narrow` are computed.
pub fn widened(narrow: &DataType) -> DataType {
    match narrow {
        List(_) => Int64,
        UInt64 | &HUGEINT => decimal(0),
        &JSON | FixedSizeList(..) => Utf8,
        &GEOMETRY => Binary,
        Duration(unit) => Time64(*unit),
        Decimal128(_, scale) => decimal(*scale),
        integer if integer.is_integer() => Int64,
        other => other.clone(),
    }
}

/// The SQL type of a column that was declared with a [`Unit`](crate::Unit), [`character`] or [`GEOMETRY`].
pub fn without_marks(declared: &DataType) -> DataType {
    if matches!(declared, List(_) | FixedSizeList(..) | &GEOMETRY) {
        widened(declared)
    } else {
        declared.clone()
    }
}

pub fn is_integer(declared: &DataType) -> bool {
    declared.is_integer() || *declared == HUGEINT
}

/// The values of an integer, or the unscaled ones of a decimal.
pub fn range(declared: &DataType) -> Option<RangeInclusive<i128>> {
    let bits = 8 * declared.primitive_width()?;
    match *declared {
        Decimal128(digits, _) | Decimal256(digits, _) => {
            Some(1 - 10_i128.pow(digits.into())..=10_i128.pow(digits.into()) - 1)
        }
        _ if declared.is_signed_integer() => Some(-1 << (bits - 1)..=(1 << (bits - 1)) - 1),
        _ => declared.is_integer().then(|| 0..=(1 << bits) - 1),
    }
}

/// The digits before and after the point of the narrowest decimal that holds an exact number.
pub fn digits(declared: &DataType) -> Option<(u8, u8)> {
    match *declared {
        Decimal128(precision, scale) => Some((precision - scale as u8, scale as u8)),
        _ => Some((range(declared)?.end().ilog10() as u8 + 1, 0)),
    }
}

/// A decimal with these digits, or with as many as there can be.
pub fn with_digits(whole: u8, scale: u8) -> DataType {
    Decimal128((whole + scale).min(PRECISION), scale as i8)
}

/// The first of `candidates` that holds both integers.
pub fn holding(a: &DataType, b: &DataType, candidates: &[DataType]) -> DataType {
    let holds = |wide: &DataType, narrow| {
        range(wide)
            .zip(range(narrow))
            .is_some_and(|(it, own)| it.contains(own.start()) && it.contains(own.end()))
    };
    [a, b]
        .into_iter()
        .chain(candidates)
        .find(|it| holds(it, a) && holds(it, b))
        .map_or(HUGEINT, Clone::clone)
}

/// The type that has the values of both.
pub fn common(a: &DataType, b: &DataType) -> Option<DataType> {
    Some(match (a, b) {
        (Struct(_) | &COLLATED, _) | (_, Struct(_) | &COLLATED) => return None,
        (Null, other) | (other, Null) => other.clone(),
        _ if a == b => a.clone(),
        (&JSON, Utf8) | (Utf8, &JSON) => JSON,
        (&GEOMETRY, Binary) | (Binary, &GEOMETRY) => Binary,
        (Float64, other) | (other, Float64) if other.is_numeric() => Float64,
        (Float32, other) | (other, Float32) if other.is_numeric() => Float32,
        _ if is_integer(a) && is_integer(b) => holding(a, b, &[Int16, Int32, Int64]),
        _ if let Some((a, b)) = digits(a).zip(digits(b)) => with_digits(a.0.max(b.0), a.1.max(b.1)),
        (Timestamp(a, zone), Timestamp(b, other)) => {
            Timestamp(*a.max(b), zone.clone().or(other.clone()))
        }
        (Duration(a), Duration(b)) => Duration(*a.max(b)),
        (Time64(a) | Duration(a), Time64(b) | Duration(b)) => Time64(*a.max(b)),
        (stamp @ Timestamp(..), Date32) | (Date32, stamp @ Timestamp(..)) => stamp.clone(),
        _ => return None,
    })
}

/// Whether `cast::cast` can make it. Arrow has more casts than SQL.
pub fn is_castable(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        _ if from == to => true,
        (Struct(_), _) => false,
        (Null | Utf8, _) | (_, Utf8) | (Time64(_) | Timestamp(_, None), Time64(_)) => true,
        (Int64 | Float32 | Float64, Boolean) | (Boolean, Int64) => true,
        _ => keeps_order(from, to),
    }
}

/// Whether a value between two others is still between them after the cast.
pub fn keeps_order(from: &DataType, to: &DataType) -> bool {
    let is_dated = |it: &DataType| matches!(it, Date32 | Timestamp(..));
    (from.is_numeric() && to.is_numeric()) || (is_dated(from) && is_dated(to))
}

/// The Arrow type for a SQL type name in a cast.
pub fn named(name: &ast::DataType) -> Result<DataType> {
    use ExactNumberInfo as Digits;
    use ast::DataType as Sql;
    let unsupported = || PredicateError::Unsupported(name.to_string());
    Ok(match name {
        Sql::Decimal(digits) | Sql::Numeric(digits) => {
            let (precision, scale) = match *digits {
                Digits::None => (18, 3),
                Digits::Precision(precision) => (precision, 0),
                Digits::PrecisionAndScale(precision, scale) => (precision, scale as u64),
            };
            if !(1..=PRECISION.into()).contains(&precision) || scale > precision {
                return Err(unsupported());
            }
            Decimal128(precision as u8, scale as i8)
        }
        // DuckDB ignores the length.
        Sql::Varchar(_) | Sql::Char(_) | Sql::CharacterVarying(_) => Utf8,
        _ => match name.to_string().to_uppercase().as_str() {
            "BOOLEAN" | "BOOL" => Boolean,
            "TINYINT" | "INT1" => Int8,
            "SMALLINT" | "INT2" | "SHORT" => Int16,
            "INTEGER" | "INT" | "INT4" => Int32,
            "BIGINT" | "INT8" | "LONG" => Int64,
            "HUGEINT" => HUGEINT,
            "UTINYINT" => UInt8,
            "USMALLINT" => UInt16,
            "UINTEGER" => UInt32,
            "UBIGINT" => UInt64,
            "FLOAT" | "REAL" | "FLOAT4" => Float32,
            "DOUBLE" | "DOUBLE PRECISION" | "FLOAT8" => Float64,
            "TEXT" | "STRING" => Utf8,
            "BLOB" | "BYTEA" | "BINARY" | "VARBINARY" => Binary,
            "UUID" => UUID,
            "DATE" => Date32,
            "TIME" => Time64(Microsecond),
            "TIMESTAMP" | "TIMESTAMP(6)" | "TIMESTAMP WITHOUT TIME ZONE" | "DATETIME" => TIMESTAMP,
            "TIMESTAMPTZ" | "TIMESTAMP WITH TIME ZONE" => instant(Microsecond),
            "TIME_NS" => Time64(Nanosecond),
            "TIMESTAMP_NS" => Timestamp(Nanosecond, None),
            "TIMESTAMPTZ_NS" => instant(Nanosecond),
            "INTERVAL" => INTERVAL,
            _ => return Err(unsupported()),
        },
    })
}

/// The name of a type in error messages.
pub fn name(data_type: &DataType) -> &'static str {
    match data_type {
        Null => "null",
        Boolean => "a boolean",
        Float32 | Float64 => "a float",
        Decimal128(..) => "a decimal",
        Utf8 | &JSON => "text",
        &COLLATED => "collated text",
        Binary => "bytes",
        &GEOMETRY => "a geometry",
        Date32 => "a date",
        Time64(_) | Duration(_) => "a time",
        Timestamp(_, None) => "a timestamp",
        Timestamp(..) => "a timestamp with a zone",
        &UUID => "a UUID",
        Interval(_) => "an interval",
        integer if is_integer(integer) => "an integer",
        _ => "a column that allows only IS NULL",
    }
}
