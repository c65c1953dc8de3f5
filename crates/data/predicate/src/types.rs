//! The few types in which a predicate computes, and the rules for coercing and casting them. Each
//! is the widest of its family: all integers are `Int64`, for example, and all decimals have 38
//! digits.

use std::sync::Arc;

use arrow_schema::DataType::{self, *};
use arrow_schema::TimeUnit::{self, Microsecond, Nanosecond};
use arrow_schema::{Field, Fields};
use sqlparser::ast::{self, ExactNumberInfo};

use crate::{PredicateError, Result};

pub const PRECISION: u8 = 38;
pub const TIMESTAMP: DataType = Timestamp(Microsecond, None);
/// The type in which intervals are compared.
pub const ELAPSED: DataType = Duration(Microsecond);
/// The zone of every [`instant`].
pub const UTC: &str = "+00:00";
pub const UUID: DataType = FixedSizeBinary(16);
/// The type to declare for a column of JSON, whose values are given as `Utf8`.
pub const JSON: DataType = LargeUtf8;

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

/// The type to declare for a column of integers that count some `unit`, whose values are given as `Int64`.
pub fn counted(unit: &str) -> DataType {
    List(Field::new(unit, Int64, false).into())
}

/// The inverse of [`counted`].
pub fn unit(declared: &DataType) -> Option<Arc<str>> {
    if let List(unit) = declared { Some(unit.name().as_str().into()) } else { None }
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

/// The type in which values of `narrow` are computed. A cast may name a narrower type, such as
/// `TINYINT`.
pub fn widened(narrow: &DataType) -> DataType {
    match narrow {
        List(_) => Int64,
        UInt64 => decimal(0),
        &JSON | FixedSizeList(..) => Utf8,
        Decimal128(_, scale) => decimal(*scale),
        integer if integer.is_integer() => Int64,
        other => other.clone(),
    }
}

/// The type in which values of both are compared.
pub fn common(a: &DataType, b: &DataType) -> Option<DataType> {
    Some(match (a, b) {
        (Struct(_), _) | (_, Struct(_)) => return None,
        (Interval(_) | Duration(_), Interval(_) | Duration(_)) => ELAPSED,
        (Null, other) | (other, Null) => other.clone(),
        _ if a == b => a.clone(),
        (Float64, other) | (other, Float64) if other.is_numeric() => Float64,
        (Float32, other) | (other, Float32) if other.is_numeric() => Float32,
        (Decimal128(_, a), Decimal128(_, b)) => decimal(*a.max(b)),
        (exact @ Decimal128(..), Int64) | (Int64, exact @ Decimal128(..)) => exact.clone(),
        (Timestamp(a, zone), Timestamp(b, other)) => {
            Timestamp(*a.max(b), zone.clone().or(other.clone()))
        }
        (Time64(_), Time64(_)) => Time64(Nanosecond),
        (stamp @ Timestamp(..), Date32) | (Date32, stamp @ Timestamp(..)) => stamp.clone(),
        _ => return None,
    })
}

/// Whether the cast is supported. Arrow has more casts than SQL, and formats floats and times as
/// text differently from DuckDB.
pub fn is_castable(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        _ if from == to => true,
        (Time64(_), Time64(_)) => true,
        (Null | Utf8, _) | (Int64 | Decimal128(..) | Boolean | Date32 | &UUID, Utf8) => true,
        (Int64, Boolean) | (Timestamp(_, None), Time64(_)) => true,
        (Boolean, _) => to.is_integer(),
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
        Sql::Boolean | Sql::Bool => Boolean,
        Sql::TinyInt(None) => Int8,
        Sql::SmallInt(None) => Int16,
        Sql::Int(None) | Sql::Integer(None) => Int32,
        Sql::BigInt(None) => Int64,
        Sql::UBigInt => UInt64,
        Sql::Real | Sql::Float(Digits::None) => Float32,
        Sql::Double(Digits::None) | Sql::DoublePrecision => Float64,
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
        Sql::Varchar(None) | Sql::Text | Sql::String(None) => Utf8,
        Sql::Date => Date32,
        Sql::Time(None, ast::TimezoneInfo::None) => Time64(Microsecond),
        Sql::Timestamp(None, ast::TimezoneInfo::Tz | ast::TimezoneInfo::WithTimeZone) => {
            instant(Microsecond)
        }
        Sql::Timestamp(None, _) | Sql::Datetime(None) => TIMESTAMP,
        _ => return Err(unsupported()),
    })
}

/// The name of a type in error messages.
pub fn name(data_type: &DataType) -> &'static str {
    match data_type {
        Null => "null",
        Boolean => "a boolean",
        Float32 | Float64 => "a float",
        Decimal128(..) => "a decimal",
        Utf8 => "text",
        Binary => "bytes",
        Date32 => "a date",
        Time64(_) => "a time",
        Timestamp(_, None) => "a timestamp",
        Timestamp(..) => "a timestamp with a zone",
        &UUID => "a UUID",
        Interval(_) | Duration(_) => "an interval",
        integer if integer.is_integer() => "an integer",
        _ => "a column that allows only IS NULL",
    }
}
