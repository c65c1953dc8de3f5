//! Finds the type in which two key columns are compared. No value loses anything on the way there.

use std::sync::Arc;

use arrow_buffer::i256;
use arrow_schema::{DataType, TimeUnit};
use lazyjoin_model::Sides;
use parquet::basic::{LogicalType, Repetition, TimeUnit as StoredUnit, Type as Storage};
use parquet::schema::types::Type;

use super::{Field, leaf, node};

const PRECISION_MAX: i32 = 76;
pub const DAY_NANOS: i64 = 86_400_000_000_000;

pub enum Unjoinable {
    Float,
    Nested,
    Mismatch,
}

/// Which keys can meet, and in what units their values count.
#[derive(Clone, Copy, PartialEq)]
pub enum Class {
    Integer {
        bits: i32,
        signed: bool,
    },
    Decimal {
        precision: i32,
        scale: i32,
    },
    Temporal {
        scale: Timescale,
        unit_nanos: i64,
    },
    Text,
    Binary,
    /// Joins only to its like.
    Other,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Timescale {
    Date,
    Time,
    Duration,
    Instant,
    WallClock,
    /// INT96 does not say whether it is an instant or a wall-clock time.
    Int96,
}

/// The common type, and the factor by which each side's numbers are multiplied to reach it.
pub fn common_key(fields: Sides<&Field>) -> Result<(Field, Sides<i256>), Unjoinable> {
    let classes = Sides::try_from_fn(|side| classify(fields[side]))?;
    let unscaled = |field: Field| Ok((field, Sides::from_fn(|_| i256::ONE)));
    if let Some(field) = fields.left.unify(&fields.right.with(fields.left.name(), true)) {
        return unscaled(field);
    }
    match (classes.left, classes.right) {
        (Class::Text, Class::Text) => {
            unscaled(build((Storage::BYTE_ARRAY, -1), Some(LogicalType::String)))
        }
        (Class::Binary, Class::Binary) => unscaled(build((Storage::BYTE_ARRAY, -1), None)),
        (Class::Integer { bits: a, signed: left }, Class::Integer { bits: b, signed: right }) => {
            let signed = left || right;
            let needed = |bits, own| if own == signed { bits } else { 2 * bits };
            unscaled(match needed(a, left).max(needed(b, right)) {
                128 => decimal(20, 0),
                bits => {
                    let storage = if bits == 64 { Storage::INT64 } else { Storage::INT32 };
                    build((storage, -1), Some(LogicalType::integer(bits as i8, signed)))
                }
            })
        }
        (
            Class::Temporal { scale: a, unit_nanos: left },
            Class::Temporal { scale: b, unit_nanos: right },
        ) => {
            use Timescale::{Instant, Int96, WallClock};
            let field = match (a, b) {
                (Int96, other @ (Instant | WallClock)) | (other @ (Instant | WallClock), Int96) => {
                    let logical = LogicalType::timestamp(other == Instant, StoredUnit::NANOS);
                    build((Storage::INT64, -1), Some(logical))
                }
                _ if a != b => return Err(Unjoinable::Mismatch),
                _ if left <= right => fields.left.clone(),
                _ => fields.right.clone(),
            };
            let units = Sides { left, right };
            Ok((field, units.map(|&unit| i256::from(unit / left.min(right)))))
        }
        _ => {
            let digits = Sides::try_from_fn(|side| digits(classes[side]))?;
            let scale = digits.left.1.max(digits.right.1);
            let precision = digits.left.0.max(digits.right.0) + scale;
            if precision > PRECISION_MAX {
                return Err(Unjoinable::Mismatch);
            }
            let factors = digits.map(|own| i256::from(10).wrapping_pow((scale - own.1) as u32));
            Ok((decimal(precision, scale), factors))
        }
    }
}

/// The digits before and after the point.
fn digits(class: Class) -> Result<(i32, i32), Unjoinable> {
    match class {
        Class::Integer { bits, signed } => {
            Ok(((u64::MAX >> (64 - bits + i32::from(signed))).ilog10() as i32 + 1, 0))
        }
        Class::Decimal { precision, scale } => Ok((precision - scale, scale)),
        _ => Err(Unjoinable::Mismatch),
    }
}

pub fn classify(field: &Field) -> Result<Class, Unjoinable> {
    let (storage, _) = node::storage(&field.node).ok_or(Unjoinable::Nested)?;
    let temporal = |scale, unit_nanos| Class::Temporal { scale, unit_nanos };
    let stamp = |instant| if instant { Timescale::Instant } else { Timescale::WallClock };
    let (logical, interval) = node::meaning(&field.node);
    Ok(match logical {
        Some(LogicalType::String | LogicalType::Enum | LogicalType::Json) => Class::Text,
        Some(LogicalType::Uuid) => Class::Binary,
        Some(LogicalType::Float16) => return Err(Unjoinable::Float),
        Some(LogicalType::Date) => temporal(Timescale::Date, DAY_NANOS),
        Some(LogicalType::Time(time)) => temporal(Timescale::Time, stored_nanos(time.unit)),
        Some(LogicalType::Timestamp(it)) => {
            temporal(stamp(it.is_adjusted_to_u_t_c), stored_nanos(it.unit))
        }
        Some(LogicalType::Integer(it)) => {
            Class::Integer { bits: it.bit_width.into(), signed: it.is_signed }
        }
        Some(LogicalType::Decimal(it)) => {
            Class::Decimal { precision: it.precision, scale: it.scale }
        }
        Some(_) => Class::Other,
        // Equal intervals can be spelled differently: a month, or thirty days.
        None if interval => return Err(Unjoinable::Mismatch),
        None if leaf::is_int96(&field.node) => temporal(Timescale::Int96, 1),
        None => match (storage, field.value_type()) {
            (Storage::FLOAT | Storage::DOUBLE, _) => return Err(Unjoinable::Float),
            (Storage::BOOLEAN, _) => Class::Other,
            (Storage::BYTE_ARRAY | Storage::FIXED_LEN_BYTE_ARRAY, _) => Class::Binary,
            (_, DataType::Date64) => temporal(Timescale::Date, nanos(TimeUnit::Millisecond)),
            (_, &DataType::Time32(unit)) => temporal(Timescale::Time, nanos(unit)),
            (_, &DataType::Duration(unit)) => temporal(Timescale::Duration, nanos(unit)),
            (_, DataType::Timestamp(unit, zone)) => temporal(stamp(zone.is_some()), nanos(*unit)),
            (Storage::INT32, _) => Class::Integer { bits: 32, signed: true },
            _ => Class::Integer { bits: 64, signed: true },
        },
    })
}

fn stored_nanos(unit: StoredUnit) -> i64 {
    nanos(match unit {
        StoredUnit::MILLIS => TimeUnit::Millisecond,
        StoredUnit::MICROS => TimeUnit::Microsecond,
        StoredUnit::NANOS => TimeUnit::Nanosecond,
    })
}

fn nanos(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    }
}

fn decimal(precision: i32, scale: i32) -> Field {
    build(node::decimal_storage(precision), Some(LogicalType::decimal(scale, precision)))
}

fn build((storage, length): (Storage, i32), logical: Option<LogicalType>) -> Field {
    let mut builder = Type::primitive_type_builder("key", storage).with_length(length);
    if let Some(LogicalType::Decimal(decimal)) = &logical {
        builder = builder.with_precision(decimal.precision).with_scale(decimal.scale);
    }
    let builder = builder.with_repetition(Repetition::OPTIONAL).with_logical_type(logical);
    Field::of(Arc::new(builder.build().expect("a common key type is valid")))
}
