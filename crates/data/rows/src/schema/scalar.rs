//! Converts between the stored values of a leaf and typed [`Scalar`]s, in which statistics and
//! partition values are stated.

use chrono::{DateTime, NaiveDate};
use lazyjoin_model::Scalar;
use parquet::basic::{LogicalType, TimeUnit};
use parquet::schema::types::Type;

use super::{Leaf, Number, Physical, node};
use crate::column::Values;
use crate::input::read_number;

/// A primitive type whose values have an order on which all readers agree.
#[derive(Clone, Copy, Debug)]
pub struct ScalarType {
    pub class: ScalarClass,
    pub physical: Physical,
    pub number: Option<Number>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ScalarClass {
    Boolean,
    Integer,
    Float,
    Double,
    Decimal {
        scale: u8,
    },
    Date,
    /// In microseconds.
    Timestamp {
        is_utc: bool,
    },
    /// A time of day, or a timestamp in another unit. Its scalars are integers.
    OtherTime,
    Text,
    Binary,
}

impl ScalarType {
    pub fn of(node: &Type) -> Option<ScalarType> {
        node::storage(node)?;
        let Leaf { physical, number, is_interval, .. } = Leaf::of(node);
        let class = match (node::logical_type(node), physical) {
            _ if is_interval || number == Some(Number::Int96) => return None,
            _ if number == Some(Number::Unsigned64) => ScalarClass::Decimal { scale: 0 },
            (None, Physical::Boolean) => ScalarClass::Boolean,
            (None, Physical::Float) => ScalarClass::Float,
            (None, Physical::Double) => ScalarClass::Double,
            (None | Some(LogicalType::Integer(_)), Physical::Int32 | Physical::Int64) => {
                ScalarClass::Integer
            }
            (None | Some(LogicalType::Uuid), _) => ScalarClass::Binary,
            (Some(LogicalType::String | LogicalType::Enum), _) => ScalarClass::Text,
            (Some(LogicalType::Date), _) => ScalarClass::Date,
            (Some(LogicalType::Decimal(it)), _) if it.precision <= 38 => {
                ScalarClass::Decimal { scale: it.scale.try_into().ok()? }
            }
            (Some(LogicalType::Timestamp(it)), _) if it.unit == TimeUnit::MICROS => {
                ScalarClass::Timestamp { is_utc: it.is_adjusted_to_u_t_c }
            }
            (Some(LogicalType::Timestamp(_) | LogicalType::Time(_)), _) => ScalarClass::OtherTime,
            _ => return None,
        };
        Some(ScalarType { class, physical, number })
    }

    pub fn is_float(&self) -> bool {
        matches!(self.class, ScalarClass::Float | ScalarClass::Double)
    }

    /// The value as a number (for a decimal, the unscaled one), unless it is a float or a string.
    #[inline]
    pub fn number(&self, values: &Values, word: u64) -> Option<i128> {
        match self.number {
            Some(Number::Signed32 | Number::Signed64) => Some((word as i64).into()),
            Some(form) => read_number(form, values, word)?.to_i128(),
            None => (self.class == ScalarClass::Boolean).then_some(word.into()),
        }
    }

    /// Returns `None` for text that is not UTF-8.
    pub fn scalar(&self, values: &Values, word: u64) -> Option<Scalar> {
        let number = || self.number(values, word);
        Some(match self.class {
            ScalarClass::Boolean => Scalar::Boolean(word != 0),
            ScalarClass::Integer | ScalarClass::OtherTime => Scalar::Integer(number()? as i64),
            ScalarClass::Float => Scalar::Float(word as u32),
            ScalarClass::Double => Scalar::Double(word),
            ScalarClass::Decimal { scale } => Scalar::Decimal { unscaled: number()?, scale },
            ScalarClass::Date => Scalar::Date(word as i32),
            ScalarClass::Timestamp { is_utc } => Scalar::Timestamp { micros: word as i64, is_utc },
            ScalarClass::Text => Scalar::Text(str::from_utf8(values.bytes(word)).ok()?.to_owned()),
            ScalarClass::Binary => Scalar::Binary(values.bytes(word).to_vec()),
        })
    }

    /// A scalar of this type as a footer's statistics have it.
    pub fn encode(&self, scalar: &Scalar) -> Vec<u8> {
        let number: i128 = match *scalar {
            Scalar::Text(ref text) => return text.as_bytes().to_vec(),
            Scalar::Binary(ref bytes) => return bytes.clone(),
            Scalar::Boolean(value) => return vec![value.into()],
            Scalar::Integer(number) | Scalar::Timestamp { micros: number, .. } => number.into(),
            Scalar::Float(bits) => bits.into(),
            Scalar::Double(bits) => bits.into(),
            Scalar::Decimal { unscaled, .. } => unscaled,
            Scalar::Date(days) => days.into(),
        };
        match self.physical {
            Physical::Int32 | Physical::Float => number.to_le_bytes()[..4].to_vec(),
            Physical::Int64 | Physical::Double => number.to_le_bytes()[..8].to_vec(),
            Physical::Fixed(length) => {
                let byte = |at: usize| (number >> (8 * at).min(127)) as u8;
                (0..length).rev().map(byte).collect()
            }
            _ => number.to_be_bytes().to_vec(),
        }
    }

    /// The inverse of [`ScalarType::encode`].
    pub fn decode(&self, plain: &[u8]) -> Option<Scalar> {
        let values = self.physical.value(plain);
        self.scalar(&values, values.words[0])
    }
}

/// A value as Hive's folders and Delta's partition values spell it. Bytes are in hexadecimal, and
/// timestamps in UTC. Returns `None` for a time that is more than 260,000 years away.
pub fn scalar_text(scalar: &Scalar) -> Option<String> {
    let float = |text: String| text.replace("inf", "Infinity");
    Some(match scalar {
        Scalar::Boolean(value) => value.to_string(),
        Scalar::Integer(number) => number.to_string(),
        Scalar::Float(bits) => float(format!("{:?}", f32::from_bits(*bits))),
        Scalar::Double(bits) => float(format!("{:?}", f64::from_bits(*bits))),
        Scalar::Decimal { unscaled, scale } => {
            let (scale, sign) = (usize::from(*scale), if *unscaled < 0 { "-" } else { "" });
            let digits = format!("{:0width$}", unscaled.unsigned_abs(), width = scale + 1);
            let (whole, fraction) = digits.split_at(digits.len() - scale);
            [sign, whole, if scale == 0 { "" } else { "." }, fraction].concat()
        }
        Scalar::Date(days) => NaiveDate::from_epoch_days(*days)?.to_string(),
        Scalar::Timestamp { micros, .. } => {
            DateTime::from_timestamp_micros(*micros)?.format("%Y-%m-%d %H:%M:%S%.6f").to_string()
        }
        Scalar::Text(text) => text.clone(),
        Scalar::Binary(bytes) => bytes.iter().map(|byte| format!("{byte:02x}")).collect(),
    })
}
