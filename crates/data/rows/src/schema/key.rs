//! Type coercion for join keys: finds the type in which two key columns are compared, which is also
//! the type of the result's key.
//!
//! Keys of the same Parquet type keep the type and metadata of the side whose values the result
//! holds. Other keys are cast to a type that holds the values of both. Where common readers support
//! no such type, a value that does not fit cannot equal any value of the other side. It then
//! matches nothing, or fails the join if its row must be in the result.

use std::sync::Arc;

use arrow_buffer::i256;
use arrow_schema::{DataType, TimeUnit};
use lazyjoin_model::{JoinType, Side, Sides};
use parquet::basic::{LogicalType, Repetition, TimeUnit as StoredUnit, Type as Storage};
use parquet::schema::types::Type;

use super::{Field, hint, int128, leaf, node};

/// The most digits that a 256-bit decimal holds.
const PRECISION_MAX: i32 = 76;
/// Spark and Polars have no wider decimal, and DuckDB reads one as a double.
const COMMON_PRECISION_MAX: i32 = 38;
const MICROSECOND_NANOS: i64 = 1_000;
pub const DAY_NANOS: i64 = 86_400_000_000_000;

/// Why two columns cannot be joined on.
pub enum Unjoinable {
    Float,
    Nested,
    Collated,
    Mismatch,
}

/// How one side's key is rescaled to the common type: multiplied by `factor`, and then divided by
/// `divisor`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cast {
    pub factor: i256,
    /// A number that is not a multiple of this does not fit.
    pub divisor: i256,
    /// A rescaled number of this magnitude or more does not fit either.
    pub bound: Option<i256>,
    /// Whether a number that does not fit becomes null, rather than failing the scan. That is safe
    /// if the join drops this side's unmatched rows.
    pub drops_unfit: bool,
    /// Whether equal values must be shipped as equal bytes, as those of a key must.
    pub is_canonical: bool,
}

impl Cast {
    pub const NONE: Cast = Cast {
        factor: i256::ONE,
        divisor: i256::ONE,
        bound: None,
        drops_unfit: false,
        is_canonical: false,
    };
    pub(super) const UNSCALED: Cast = Cast { is_canonical: true, ..Cast::NONE };

    /// Converts from the unit `from` to the unit `to`. One must be a multiple of the other.
    fn between(from: i256, to: i256, drops_unfit: bool) -> Cast {
        let [factor, divisor] = [from / to, to / from].map(|it| it.max(i256::ONE));
        Cast { factor, divisor, drops_unfit, ..Cast::UNSCALED }
    }
}

/// A key's family of types, which decides what it can be joined to, and the unit of its values.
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
    /// Can be joined only to a key of exactly the same type.
    Other,
}

/// What a temporal value measures. Only values of the same sort can be compared.
#[derive(Clone, Copy, PartialEq)]
pub enum Timescale {
    Date,
    Time,
    Duration,
    /// A timestamp that is adjusted to UTC, which is Spark's `TIMESTAMP`.
    Instant,
    /// A local timestamp, which is Spark's `TIMESTAMP_NTZ`.
    WallClock,
    /// INT96 does not say whether it is an instant or a wall-clock time.
    Int96,
}

/// The common key's field, and each side's cast to it.
type Common = (Field, Sides<Cast>);

/// The common type, and how each side's numbers reach it.
pub fn common_key(fields: Sides<&Field>, how: JoinType) -> Result<Common, Unjoinable> {
    let classes = Sides::try_from_fn(|side| classify(fields[side]))?;
    // A key with no type has only nulls, which any type holds.
    if let Some(side) = Side::BOTH.into_iter().find(|&side| fields[side].is_untyped()) {
        return Ok(unscaled(fields[side.other()].clone().null_padded()));
    }
    if !mean_alike(fields) {
        return Err(Unjoinable::Mismatch);
    }
    let (left, right) = (fields.left, fields.right);
    if classes.left == classes.right && node::unify(&left.node, &right.node).is_some() {
        let field = match key_source(how) {
            Some(side) => fields[side].clone(),
            None if leaf::is_int96(&left.node)
                && left.hint.data_type() != right.hint.data_type() =>
            {
                return Ok(int96_of_both(fields, Sides::from_fn(|_| 1)));
            }
            None => {
                let unified = left.unify(right).filter(|it| !it.has_unknown_order());
                unified.unwrap_or_else(|| plain(fields))
            }
        };
        return Ok(unscaled(field));
    }
    let (field, casts) = match (classes.left, classes.right) {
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
        ) => return common_time(fields, Sides { left: (a, left), right: (b, right) }, how),
        _ => common_decimal(Sides::try_from_fn(|side| digits(classes[side]))?, how)?,
    };
    let side = key_source(how).unwrap_or(Side::Left);
    Ok((field.described_like(fields[side], fields[side.other()]), casts))
}

/// The side from which every key in the result comes. A full outer join has none.
pub fn key_source(how: JoinType) -> Option<Side> {
    Side::BOTH.into_iter().find(|side| !how.keeps_unmatched(side.other()))
}

/// Whether equal stored values mean the same on both sides, as far as the keys' metadata tells.
fn mean_alike(fields: Sides<&Field>) -> bool {
    let stated = fields.map(|&it| {
        (it.metadata.spark.as_ref().and_then(|it| it.interval()), int128::name(&it.hint))
    });
    stated.left == stated.right
        && hint::extensions_agree(&fields.left.hint, &fields.right.hint)
        && fields.left.metadata.places_agree(&fields.right.metadata)
}

/// The common type of two temporal keys, which is normally the one with the finer unit. `times` has
/// each side's timescale and its unit in nanoseconds.
fn common_time(
    fields: Sides<&Field>,
    times: Sides<(Timescale, i64)>,
    how: JoinType,
) -> Result<Common, Unjoinable> {
    use Timescale::{Instant, Int96, WallClock};
    let own = |side: Side| (fields[side].clone(), times[side].1);
    let (field, unit) = match Side::BOTH.into_iter().find(|&side| times[side].0 == Int96) {
        Some(side) => {
            let (scale @ (Instant | WallClock), unit) = times[side.other()] else {
                return Err(Unjoinable::Mismatch);
            };
            // Only INT96 holds both nanoseconds and the year 9999, but not every reader reads it
            // correctly. So it is chosen only if its unmatched rows might not fit another type.
            let fits = unit >= MICROSECOND_NANOS && has_whole_microseconds(fields[side]);
            if how.keeps_unmatched(side) && !fits {
                if key_source(how).is_none() {
                    return Ok(int96_of_both(fields, times.map(|it| it.1)));
                }
                own(side)
            } else if unit <= MICROSECOND_NANOS {
                own(side.other())
            } else {
                let logical = LogicalType::timestamp(scale == Instant, StoredUnit::MICROS);
                let field = build((Storage::INT64, -1), Some(logical));
                (field.described_like(fields.left, fields.right), MICROSECOND_NANOS)
            }
        }
        None if times.left.0 != times.right.0 => return Err(Unjoinable::Mismatch),
        None => own(if times.left.1 <= times.right.1 { Side::Left } else { Side::Right }),
    };
    let cast =
        |side: Side| Cast::between(times[side].1.into(), unit.into(), !how.keeps_unmatched(side));
    Ok((field, Sides::from_fn(cast)))
}

/// An INT96 key that has the values of both sides, which are stored in units of `stored_nanos`.
///
/// Readers cut an INT96 to the unit that its hint names, and hold it in 64 bits. So the hint gets the
/// finer unit, and a value of the other side must fit in that.
fn int96_of_both(fields: Sides<&Field>, stored_nanos: Sides<i64>) -> Common {
    let stated = fields.map(|it| match it.value_type() {
        DataType::Timestamp(_, zone) if it.is_from_spark() => (TimeUnit::Microsecond, zone.clone()),
        DataType::Timestamp(unit, zone) => (*unit, zone.clone()),
        _ => (TimeUnit::Nanosecond, None),
    });
    let unit = stated.left.0.max(stated.right.0);
    let zone = match (&stated.left.1, &stated.right.1) {
        (left, right) if left == right => left.clone(),
        _ => Some("UTC".into()),
    };
    let mut field = build((Storage::INT96, -1), None);
    field.hint.set_data_type(DataType::Timestamp(unit, zone));
    let mut field = field.described_like(fields.left, fields.right);
    if unit == TimeUnit::Nanosecond {
        // It would say that the values are microseconds.
        field.metadata.spark = None;
    }
    let is_hinted =
        fields.map(|it| matches!(it.value_type(), DataType::Timestamp(own, _) if *own < unit));
    let range = i256::from_i128(i128::from(i64::MAX) * i128::from(unit_nanos(unit)));
    let cast = |side: Side| Cast {
        bound: is_hinted[side].then_some(range),
        ..Cast::between(stored_nanos[side].into(), i256::ONE, false)
    };
    (field, Sides::from_fn(cast))
}

impl Field {
    /// Whether it may have digits below the microseconds that an expression sees.
    pub fn hides_nanoseconds(&self) -> bool {
        self.leaves().iter().zip(self.leaf_hints()).any(|(leaf, hint)| {
            let flat = || Field { hint: hint.clone(), ..self.clone() };
            leaf.number == Some(leaf::Number::Int96) && !has_whole_microseconds(&flat())
        })
    }
}

/// Whether an INT96 column is known to have no digits below a microsecond.
fn has_whole_microseconds(int96: &Field) -> bool {
    let is_coarse = |unit: &TimeUnit| unit_nanos(*unit) >= MICROSECOND_NANOS;
    int96.is_from_spark()
        || matches!(int96.value_type(), DataType::Timestamp(it, _) if is_coarse(it))
}

/// The common decimal type. `digits` has each side's digits before and after the point.
fn common_decimal(digits: Sides<(i32, i32)>, how: JoinType) -> Result<Common, Unjoinable> {
    let finest = digits.left.1.max(digits.right.1);
    let needed = digits.left.0.max(digits.right.0) + finest;
    let own = digits.map(|(whole, scale)| whole + scale);
    let is_common = own.left.max(own.right) <= COMMON_PRECISION_MAX;
    let allowed = if is_common { COMMON_PRECISION_MAX } else { PRECISION_MAX };
    let (precision, scale) = match key_source(how) {
        _ if needed <= allowed => (needed, finest),
        Some(side) => (own[side], digits[side].1),
        None => (allowed, finest),
    };
    if finest > PRECISION_MAX {
        return Err(Unjoinable::Mismatch);
    }
    let power = |exponent: i32| i256::from(10).wrapping_pow(exponent as u32);
    let cast = |side: Side| {
        let may_not_fit = digits[side].0 > precision - scale || digits[side].1 > scale;
        let (from, to) = (power(finest - digits[side].1), power(finest - scale));
        let cast = Cast::between(from, to, may_not_fit && !how.keeps_unmatched(side));
        Cast { bound: may_not_fit.then(|| power(precision)), ..cast }
    };
    Ok((decimal(precision, scale), Sides::from_fn(cast)))
}

/// The bare Parquet type, for keys that are stored alike but whose categories or extension types
/// disagree.
fn plain(fields: Sides<&Field>) -> Field {
    let mut field = Field::of(fields.left.node.clone());
    // Seconds are stored as milliseconds, so the sides' units may differ, and the finer holds both.
    let is_seconds = |it| {
        matches!(it, &DataType::Timestamp(TimeUnit::Second, _) | DataType::Time32(TimeUnit::Second))
    };
    let side = if is_seconds(fields.left.value_type()) { Side::Right } else { Side::Left };
    field.hint.set_data_type(fields[side].value_type().clone());
    field.described_like(fields.left, fields.right)
}

fn unscaled(field: Field) -> Common {
    (field, Sides::from_fn(|_| Cast::UNSCALED))
}

/// The digits before and after the point of the narrowest decimal that holds this class.
fn digits(class: Class) -> Result<(i32, i32), Unjoinable> {
    match class {
        Class::Integer { bits, signed } => {
            Ok(((u64::MAX >> (64 - bits + i32::from(signed))).ilog10() as i32 + 1, 0))
        }
        Class::Decimal { precision, scale } => Ok((precision - scale, scale)),
        _ => Err(Unjoinable::Mismatch),
    }
}

/// Whether a table's `column` is known to store each value of a key as it is, so that it has the same hash.
pub fn is_stored_unaltered(key: &Field, column: &Field) -> bool {
    let date = Class::Temporal { scale: Timescale::Date, unit_nanos: DAY_NANOS };
    let (Ok(ours), Ok(theirs)) = (classify(key), classify(column)) else { return false };
    match (ours, theirs) {
        (Class::Integer { signed: true, .. }, Class::Integer { signed: true, .. }) => true,
        (Class::Binary, Class::Binary) => true,
        (Class::Text, Class::Text) => {
            column.leaves()[0].char_length.or(column.varchar_lengths()[0]).is_none()
        }
        _ => ours == date && theirs == date,
    }
}

pub fn classify(field: &Field) -> Result<Class, Unjoinable> {
    let (storage, _) = node::storage(&field.node).ok_or(Unjoinable::Nested)?;
    let temporal = |scale, unit_nanos| Class::Temporal { scale, unit_nanos };
    let stamp = |instant| if instant { Timescale::Instant } else { Timescale::WallClock };
    let (logical, interval) = (node::logical_type(&field.node), node::is_interval(&field.node));
    if field.metadata.spark.as_ref().is_some_and(|it| it.is_collated()) {
        return Err(Unjoinable::Collated);
    }
    Ok(match logical {
        _ if field.has_int128() => Class::Other,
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
        // Equal intervals can be stored differently, as one month or as thirty days.
        None if interval => return Err(Unjoinable::Mismatch),
        None if leaf::is_int96(&field.node) => temporal(Timescale::Int96, 1),
        None => match (storage, field.value_type()) {
            (Storage::FLOAT | Storage::DOUBLE, _) => return Err(Unjoinable::Float),
            (Storage::BOOLEAN, _) => Class::Other,
            (Storage::BYTE_ARRAY | Storage::FIXED_LEN_BYTE_ARRAY, _) => Class::Binary,
            (_, DataType::Date64) => temporal(Timescale::Date, unit_nanos(TimeUnit::Millisecond)),
            (_, &DataType::Time32(unit)) => temporal(Timescale::Time, unit_nanos(unit)),
            (_, &DataType::Duration(unit)) => temporal(Timescale::Duration, unit_nanos(unit)),
            (_, DataType::Timestamp(unit, zone)) => {
                temporal(stamp(zone.is_some()), unit_nanos(*unit))
            }
            (Storage::INT32, _) => Class::Integer { bits: 32, signed: true },
            _ => Class::Integer { bits: 64, signed: true },
        },
    })
}

pub fn stored_nanos(unit: StoredUnit) -> i64 {
    unit_nanos(match unit {
        StoredUnit::MILLIS => TimeUnit::Millisecond,
        StoredUnit::MICROS => TimeUnit::Microsecond,
        StoredUnit::NANOS => TimeUnit::Nanosecond,
    })
}

pub fn unit_nanos(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    }
}

pub fn decimal(precision: i32, scale: i32) -> Field {
    build(node::decimal_storage(precision), Some(LogicalType::decimal(scale, precision)))
}

pub fn build((storage, length): (Storage, i32), logical: Option<LogicalType>) -> Field {
    let mut builder = Type::primitive_type_builder("key", storage).with_length(length);
    if let Some(LogicalType::Decimal(decimal)) = &logical {
        builder = builder.with_precision(decimal.precision).with_scale(decimal.scale);
    }
    let builder = builder.with_repetition(Repetition::OPTIONAL).with_logical_type(logical);
    Field::of(Arc::new(builder.build().expect("a common key type is valid")))
}
