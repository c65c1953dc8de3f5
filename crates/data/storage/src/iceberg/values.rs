//! Converts single values between Iceberg's literals and the forms in which the engine takes them.
//! Each function returns `None` for a value that has no such form.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Float32Type, Float64Type, Int64Type};
use arrow_array::{
    Array, ArrayRef, BinaryArray, BooleanArray, Date32Array, Decimal128Array, Float32Array,
    Float64Array, Int64Array, StringArray, Time64MicrosecondArray, TimestampMicrosecondArray,
    TimestampNanosecondArray,
};
use arrow_cast::cast;
use arrow_cast::display::array_value_to_string;
use arrow_schema::DataType;
use chrono::{DateTime, Datelike};
use iceberg::spec::{Datum, PrimitiveLiteral as Literal, PrimitiveType};
use lazyjoin_model::Scalar;
use lazyjoin_predicate::{UTC, UUID};

/// An array of one value, in the type in which a predicate sees a column of this type.
pub(super) fn array(literal: &Literal, kind: &PrimitiveType) -> Option<ArrayRef> {
    use PrimitiveType as Kind;
    let zone = matches!(kind, Kind::Timestamptz | Kind::TimestamptzNs).then_some(UTC);
    Some(match (literal, kind) {
        (&Literal::Boolean(it), Kind::Boolean) => Arc::new(BooleanArray::from(vec![it])),
        (&Literal::Int(it), Kind::Date) => Arc::new(Date32Array::from(vec![it])),
        (&Literal::Int(it), Kind::Int | Kind::Long) => {
            Arc::new(Int64Array::from(vec![i64::from(it)]))
        }
        (&Literal::Long(it), Kind::Int | Kind::Long) => Arc::new(Int64Array::from(vec![it])),
        (&Literal::Long(it), Kind::Time) => Arc::new(Time64MicrosecondArray::from(vec![it])),
        (&Literal::Long(it), Kind::Timestamp | Kind::Timestamptz) => {
            Arc::new(TimestampMicrosecondArray::from(vec![it]).with_timezone_opt(zone))
        }
        (&Literal::Long(it), Kind::TimestampNs | Kind::TimestamptzNs) => {
            Arc::new(TimestampNanosecondArray::from(vec![it]).with_timezone_opt(zone))
        }
        (Literal::Float(it), Kind::Float) => Arc::new(Float32Array::from(vec![it.0])),
        (Literal::Double(it), Kind::Double) => Arc::new(Float64Array::from(vec![it.0])),
        (Literal::String(it), Kind::String) => Arc::new(StringArray::from(vec![it.as_str()])),
        (Literal::Binary(it), Kind::Binary | Kind::Fixed(_)) => {
            Arc::new(BinaryArray::from(vec![&it[..]]))
        }
        (&Literal::Int128(it), &Kind::Decimal { scale, .. }) => Arc::new(
            Decimal128Array::from(vec![it])
                .with_data_type(lazyjoin_predicate::decimal(scale as i8)),
        ),
        _ => return None,
    })
}

/// The reverse of [`array`]. An `int` that is out of range becomes a `long`, which has the same hash.
pub(super) fn datum(array: &dyn Array, row: usize, kind: &PrimitiveType) -> Option<Datum> {
    let of_bytes = |bytes: &[u8]| Datum::try_from_bytes(bytes, kind.clone()).ok();
    match array.data_type() {
        _ if array.is_null(row) => None,
        DataType::Boolean => Some(Datum::bool(array.as_boolean().value(row))),
        DataType::Float32 => Some(Datum::float(array.as_primitive::<Float32Type>().value(row))),
        DataType::Float64 => Some(Datum::double(array.as_primitive::<Float64Type>().value(row))),
        DataType::Utf8 => Some(Datum::string(array.as_string::<i32>().value(row))),
        DataType::Binary => of_bytes(array.as_binary::<i32>().value(row)),
        &UUID => of_bytes(array.as_fixed_size_binary().value(row)),
        DataType::Decimal128(..) => {
            of_bytes(&array.as_primitive::<Decimal128Type>().value(row).to_be_bytes())
        }
        _ => {
            let number = cast(&array.slice(row, 1), &DataType::Int64).ok()?;
            let number = number.as_primitive::<Int64Type>().value(0);
            match (kind, i32::try_from(number)) {
                (PrimitiveType::Int | PrimitiveType::Date, Ok(it)) => of_bytes(&it.to_le_bytes()),
                (PrimitiveType::Int, Err(_)) => Some(Datum::long(number)),
                _ => of_bytes(&number.to_le_bytes()),
            }
        }
    }
}

/// As a Hive-style folder would spell it, which is how the engine takes partition values.
pub(super) fn text(literal: &Literal, kind: &PrimitiveType) -> Option<String> {
    let is_ordinary = |seconds| {
        DateTime::from_timestamp(seconds, 0).is_some_and(|it| (1..=9999).contains(&it.year()))
    };
    match (literal, kind) {
        (Literal::Binary(it), PrimitiveType::Binary) => return String::from_utf8(it.clone()).ok(),
        (Literal::Float(it), PrimitiveType::Float) => return Some(it.0.to_string()),
        (Literal::Double(it), PrimitiveType::Double) => return Some(it.0.to_string()),
        (&Literal::Int(days), PrimitiveType::Date) if is_ordinary(i64::from(days) * 86_400) => {}
        (&Literal::Long(micros), PrimitiveType::Timestamp | PrimitiveType::Timestamptz)
            if is_ordinary(micros.div_euclid(1_000_000)) =>
        {
            return array_value_to_string(&TimestampMicrosecondArray::from(vec![micros]), 0).ok();
        }
        (_, PrimitiveType::Boolean | PrimitiveType::Int | PrimitiveType::Long) => {}
        (_, PrimitiveType::String | PrimitiveType::Decimal { .. }) => {}
        _ => return None,
    }
    array_value_to_string(&array(literal, kind)?, 0).ok()
}

/// In Parquet's plain encoding, for the storage that the engine gives the type.
pub(super) fn plain(literal: &Literal, kind: &PrimitiveType) -> Option<Vec<u8>> {
    Some(match (literal, kind) {
        (&Literal::Boolean(it), _) => vec![it.into()],
        (&Literal::Int(it), _) => i64::from(it).to_le_bytes().into(),
        (Literal::Long(it), _) => it.to_le_bytes().into(),
        // A snapshot from before the column was widened is read by the narrower type.
        (Literal::Double(it), PrimitiveType::Float) => (it.0 as f32).to_le_bytes().into(),
        (Literal::Float(it), _) => it.to_le_bytes().into(),
        (Literal::Double(it), _) => it.to_le_bytes().into(),
        (Literal::String(it), _) => it.as_bytes().into(),
        (Literal::Binary(it), &PrimitiveType::Fixed(bytes)) if it.len() as u64 != bytes => {
            return None;
        }
        (Literal::Binary(it), _) => it.clone(),
        (Literal::UInt128(it), _) => it.to_be_bytes().into(),
        (&Literal::Int128(it), PrimitiveType::Decimal { precision: ..=18, .. }) => {
            i64::try_from(it).ok()?.to_le_bytes().into()
        }
        (Literal::Int128(it), _) => it.to_be_bytes().into(),
        (Literal::AboveMax | Literal::BelowMin, _) => return None,
    })
}

/// A statistic or a partition value of a file that the engine has written.
pub(super) fn of_scalar(scalar: &Scalar, kind: &PrimitiveType) -> Option<Datum> {
    let bytes: Vec<u8> = match *scalar {
        Scalar::Boolean(it) => vec![it.into()],
        Scalar::Integer(it) if *kind == PrimitiveType::Int => {
            i32::try_from(it).ok()?.to_le_bytes().into()
        }
        Scalar::Integer(it) | Scalar::Timestamp { micros: it, .. } => it.to_le_bytes().into(),
        Scalar::Float(bits) => bits.to_le_bytes().into(),
        Scalar::Double(bits) => bits.to_le_bytes().into(),
        Scalar::Decimal { unscaled, .. } => unscaled.to_be_bytes().into(),
        Scalar::Date(days) => days.to_le_bytes().into(),
        Scalar::Text(ref it) => it.as_bytes().into(),
        Scalar::Binary(ref it) => it.clone(),
    };
    Datum::try_from_bytes(&bytes, kind.clone()).ok()
}
