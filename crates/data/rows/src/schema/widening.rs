//! Which types a table's column may have had in its older files, and how those values are widened.

use arrow_buffer::i256;
use parquet::basic::{LogicalType, TimeUnit, Type as Storage};
use parquet::schema::types::{Type, TypePtr};

use super::key::stored_nanos;
use super::{DAY_NANOS, node};

/// The digits that a decimal needs before its point to hold an `INT32` and an `INT64`.
const INT32_DIGITS: i32 = 10;
const INT64_DIGITS: i32 = 20;

/// How a stored value becomes a value of its table's type.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Widening {
    /// It stays the same number or the same bytes.
    None,
    /// A decimal gains digits after its point, or a time gets a finer unit.
    Multiply(i256),
    /// A timestamp loses the digits that its table's type does not have, as it does in Spark.
    Truncate(i128),
    /// As `Truncate`, but a value that has such digits does not fit.
    Divide(i128),
    FloatToDouble,
    IntegerToDouble,
}

/// What matters of a primitive type for widening it.
#[derive(Clone, Copy)]
enum Family {
    Integer { bits: i8, is_signed: bool },
    Decimal { whole_digits: i32, scale: i32 },
    Float,
    Double,
    Date,
    Time { unit_nanos: i64 },
    Timestamp { unit_nanos: i64 },
    Bytes,
    Other,
}

impl Widening {
    /// Between two normalised primitive nodes. Returns `None` unless the table's type holds every
    /// value of the stored one.
    pub fn between(stored: &TypePtr, table: &TypePtr) -> Option<Widening> {
        use Family::*;
        let power_of_ten = |digits: i32| {
            Some(Widening::multiply(i256::from(10).checked_pow(digits.try_into().ok()?)?))
        };
        match (Family::of(stored), Family::of(table)) {
            _ if node::unify(table, stored).is_some() => Some(Widening::None),
            (Integer { bits: from, is_signed }, Integer { bits: to, is_signed: also }) => {
                (from < to && is_signed == also).then_some(Widening::None)
            }
            (Integer { bits, is_signed: true }, Decimal { whole_digits, scale }) => {
                let needed = if bits == 64 { INT64_DIGITS } else { INT32_DIGITS };
                power_of_ten(scale).filter(|_| needed <= whole_digits)
            }
            (Decimal { whole_digits, scale }, Decimal { whole_digits: more, scale: finer }) => {
                power_of_ten(finer - scale).filter(|_| whole_digits <= more)
            }
            (Integer { bits: ..=32, is_signed: true }, Double) => Some(Widening::IntegerToDouble),
            (Float, Double) => Some(Widening::FloatToDouble),
            (Date, Timestamp { unit_nanos }) => {
                Some(Widening::multiply((DAY_NANOS / unit_nanos).into()))
            }
            // Writers of table formats have not always said whether a timestamp is in UTC, nor
            // whether bytes are text. The table's schema decides.
            (Timestamp { unit_nanos: from }, Timestamp { unit_nanos: to }) => {
                Some(match from < to {
                    true => Widening::Truncate((to / from).into()),
                    false => Widening::multiply((from / to).into()),
                })
            }
            (Bytes, Bytes) => Some(Widening::None),
            _ => None,
        }
    }

    /// As [`Widening::between`], and for what [`wider`] adds, or the writers of a table format leave
    /// in its files. An integer that the table's type cannot hold exactly fails the scan.
    pub fn for_reading(stored: &TypePtr, table: &TypePtr) -> Option<Widening> {
        use Family::*;
        let is_readable = match (Family::of(stored), Family::of(table)) {
            (Integer { bits: from, is_signed: false }, Integer { bits: to, is_signed: true }) => {
                from < to || to >= 32
            }
            (Integer { .. }, Double) => return Some(Widening::IntegerToDouble),
            (Time { unit_nanos: from }, Time { unit_nanos: to }) if from > to => {
                return Some(Widening::multiply((from / to).into()));
            }
            (Other, Bytes) => match node::logical_type(stored) {
                Some(logical) => matches!(logical, LogicalType::Json | LogicalType::Enum),
                None => {
                    stored.get_physical_type() == Storage::FIXED_LEN_BYTE_ARRAY
                        && !node::is_interval(stored)
                        && node::logical_type(table).is_none()
                }
            },
            _ => false,
        };
        Widening::between(stored, table).or(is_readable.then_some(Widening::None))
    }

    /// As [`Widening::between`], and for the types that table formats lack. It drops no digits, so a value
    /// may not fit.
    pub fn for_writing(result: &TypePtr, table: &TypePtr) -> Option<Widening> {
        use Family::*;
        match (Family::of(result), Family::of(table)) {
            (Integer { bits: from, is_signed: false }, Integer { bits: to, is_signed: true }) => {
                (from < to || to >= 32).then_some(Widening::None)
            }
            (
                Integer { is_signed: false, .. },
                Decimal { whole_digits: INT64_DIGITS.., scale: 0 },
            ) => Some(Widening::None),
            (Time { unit_nanos: from }, Time { unit_nanos: to })
            | (Timestamp { unit_nanos: from }, Timestamp { unit_nanos: to }) => {
                Some(Widening::between_units(from, to))
            }
            (Other, Bytes) => match node::logical_type(result) {
                Some(LogicalType::Uuid | LogicalType::Bson) => {
                    node::logical_type(table).is_none().then_some(Widening::None)
                }
                _ => Widening::for_reading(result, table),
            },
            _ => Widening::between(result, table),
        }
    }

    /// From one unit of time to another, both in nanoseconds. It drops no digits.
    pub(super) fn between_units(from: i64, to: i64) -> Widening {
        match from < to {
            true => Widening::Divide((to / from).into()),
            false => Widening::multiply((from / to).into()),
        }
    }

    /// The same, except that it drops no digits.
    pub fn exact(self) -> Widening {
        if let Widening::Truncate(unit) = self { Widening::Divide(unit) } else { self }
    }

    pub(super) fn multiply(factor: i256) -> Widening {
        if factor == i256::ONE { Widening::None } else { Widening::Multiply(factor) }
    }
}

/// Whether Spark's Parquet reader refuses a stored type under its table's, or reads other values from
/// it. The answer matters only for the pairs that the engine could read. `is_text` says that Spark
/// reads the table's bytes as strings.
pub fn spark_refuses(stored: &TypePtr, table: &TypePtr, is_text: bool) -> bool {
    use Family::*;
    match (Family::of(stored), Family::of(table)) {
        // Spark takes a column with no type for the `INT32` that it is stored as.
        (_, family) if node::is_untyped(stored) => {
            !node::is_untyped(table) && !matches!(family, Integer { .. } | Double | Date)
        }
        (Integer { bits: from, is_signed: false }, Integer { bits: to, .. }) => from >= to,
        (Other, Bytes) => {
            is_text && matches!(node::storage(stored), Some((Storage::FIXED_LEN_BYTE_ARRAY, _)))
        }
        (Integer { bits, is_signed }, Double) => bits == 64 || (bits == 32 && !is_signed),
        // The instant at which a day begins depends on the time zone.
        (Date, Timestamp { .. }) => {
            matches!(node::logical_type(table), Some(LogicalType::Timestamp(it)) if it.is_adjusted_to_u_t_c)
        }
        (Timestamp { unit_nanos: 1 }, Timestamp { .. }) => {
            stored.get_physical_type() != Storage::INT96
        }
        _ => false,
    }
}

/// The narrowest type that holds two different primitive types of plain files, or all but their
/// largest values. No schema says what those files mean, so only numbers change their family.
pub fn wider(ours: &TypePtr, theirs: &TypePtr) -> Option<TypePtr> {
    use Family::*;
    match (Family::of(ours), Family::of(theirs)) {
        (Integer { bits: a, is_signed }, Integer { bits: b, is_signed: also }) => {
            if is_signed == also {
                return Some(if a < b { theirs } else { ours }.clone());
            }
            let (signed, unsigned) = if is_signed { (a, b) } else { (b, a) };
            let bits = signed.max(2 * unsigned.min(32));
            let storage = if bits == 64 { Storage::INT64 } else { Storage::INT32 };
            let node = Type::primitive_type_builder("integer", storage)
                .with_logical_type(Some(LogicalType::integer(bits, true)));
            node.build().ok().map(TypePtr::new)
        }
        (Time { unit_nanos: a }, Time { unit_nanos: b }) => {
            Some(if b < a { theirs } else { ours }.clone())
        }
        (Integer { .. } | Float, Double) => Some(theirs.clone()),
        (Double, Integer { .. } | Float) => Some(ours.clone()),
        (Decimal { whole_digits: a, scale: x }, Decimal { whole_digits: b, scale: y }) => {
            let (precision, scale) = (a.max(b) + x.max(y), x.max(y));
            node::decimal(ours.name(), precision, scale).ok().filter(|_| precision <= 38)
        }
        (Timestamp { .. }, Timestamp { .. }) => {
            // INT96 is taken for Spark's: an instant in microseconds, in any year.
            let [ours, theirs] = [ours, theirs].map(|it| match node::logical_type(it) {
                Some(LogicalType::Timestamp(it)) => (it.is_adjusted_to_u_t_c, it.unit),
                _ => (true, TimeUnit::MICROS),
            });
            let units = [TimeUnit::NANOS, TimeUnit::MICROS, TimeUnit::MILLIS];
            let unit = units.into_iter().find(|unit| [ours.1, theirs.1].contains(unit))?;
            let node = Type::primitive_type_builder("time", Storage::INT64)
                .with_logical_type(Some(LogicalType::timestamp(ours.0, unit)));
            node.build().ok().filter(|_| ours.0 == theirs.0).map(TypePtr::new)
        }
        _ => None,
    }
}

impl Family {
    fn of(node: &Type) -> Family {
        let Some((storage, _)) = node::storage(node) else { return Family::Other };
        match (node::logical_type(node), storage) {
            (None, Storage::INT32) => Family::Integer { bits: 32, is_signed: true },
            (None, Storage::INT64) => Family::Integer { bits: 64, is_signed: true },
            (Some(LogicalType::Integer(it)), _) => {
                Family::Integer { bits: it.bit_width, is_signed: it.is_signed }
            }
            (Some(LogicalType::Decimal(it)), _) => {
                Family::Decimal { whole_digits: it.precision - it.scale, scale: it.scale }
            }
            (None, Storage::FLOAT) => Family::Float,
            (None, Storage::DOUBLE) => Family::Double,
            (Some(LogicalType::Date), _) => Family::Date,
            (None, Storage::INT96) => Family::Timestamp { unit_nanos: 1 },
            (Some(LogicalType::Timestamp(it)), _) => {
                Family::Timestamp { unit_nanos: stored_nanos(it.unit) }
            }
            (Some(LogicalType::Time(it)), _) => Family::Time { unit_nanos: stored_nanos(it.unit) },
            (None | Some(LogicalType::String), Storage::BYTE_ARRAY) => Family::Bytes,
            _ => Family::Other,
        }
    }
}
