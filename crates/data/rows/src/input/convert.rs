//! Converts integers, decimals and times from the form in which a file stores them to the form in
//! which they are shipped.
//!
//! That is needed when a key is cast to the type that both sides share, when the files of a table
//! store a decimal differently or have narrower types, and for Spark's legacy calendar. The arithmetic is exact, in 256
//! bits, and a value that does not fit is never rounded. Text is converted only to pad a `CHAR`.

use arrow_buffer::i256;
use lazyjoin_predicate::padding;

use super::calendar::Rebase;
use crate::bits::load;
use crate::column::{Column, Values, place, reserve};
use crate::schema::{Cast, Leaf, Number, Physical, Widening};

const JULIAN_DAY_OF_EPOCH: i128 = 2_440_588;
const DAY_NANOS: i128 = crate::schema::DAY_NANOS as i128;

/// The conversion of one leaf.
pub enum Conversion {
    FloatToDouble,
    /// From floats or doubles to the bits of [`float_key`].
    FloatKey(Physical),
    IntegerToDouble(Number),
    Exact(Box<Exact>),
    /// Pads text with spaces to so many characters.
    Pad(usize),
    /// Fits text to a `CHAR` or a `VARCHAR` that is being written. Longer text does not fit.
    Limit {
        length: usize,
        pads: bool,
    },
}

/// Reads a number as `from`, rebases it, widens it to its table's type, rescales it by `cast`, and
/// writes it as `to`.
pub struct Exact {
    from: Number,
    to: Number,
    rebase: Option<Rebase>,
    widening: Widening,
    /// The form of its table's type, which a widened number may not fit.
    table: Option<Number>,
    cast: Cast,
}

/// Why a valid value cannot be converted. The message follows the name of its column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error(
        "has a value beyond the range or precision of its type, or of the key that it is joined \
         to; cast both keys to one type"
    )]
    Range,
    #[error(
        "has a timestamp before 1900 in Spark's legacy calendar, and what it means depends on the \
         time zone of the reader; rewrite the file with Spark's rebase modes set to CORRECTED"
    )]
    Calendar,
    #[error("is a CHAR that is longer than a row may be")]
    Length,
}

impl Conversion {
    /// `None` if the values can stay as they are. `table` is the leaf as its table has it, which
    /// differs from `shipped` only for a key.
    pub fn between(
        stored: &Leaf,
        table: &Leaf,
        shipped: &Leaf,
        rebase: Option<Rebase>,
        widening: Widening,
        cast: Cast,
    ) -> Option<Conversion> {
        match widening {
            _ if let Some(length) = shipped.char_length => return Some(Conversion::Pad(length)),
            _ if cast.is_canonical
                && matches!(stored.physical, Physical::Float | Physical::Double) =>
            {
                return Some(Conversion::FloatKey(stored.physical));
            }
            Widening::FloatToDouble => return Some(Conversion::FloatToDouble),
            Widening::IntegerToDouble => return stored.number.map(Conversion::IntegerToDouble),
            _ => {}
        }
        let (from, to) = (stored.number?, shipped.number?);
        let alike = match (from, to) {
            // Some writers give a time before 1970 the next day, and negative nanoseconds.
            (Number::Int96, _) => from == to && !cast.is_canonical,
            _ => from == to || (from, to) == (Number::Signed32, Number::Signed64),
        };
        let is_rescaled = widening != Widening::None || is_scaled(&cast);
        let is_needed = !alike || rebase.is_some() || is_rescaled || cast.bound.is_some();
        let exact = Exact { from, to, rebase, widening, table: table.number, cast };
        is_needed.then(|| Conversion::Exact(Box::new(exact)))
    }

    /// For the text that is written to `target`, if that is a `CHAR` or a `VARCHAR`.
    pub fn limit(target: &Leaf, varchar_length: Option<usize>) -> Option<Conversion> {
        let length = target.char_length.or(varchar_length)?;
        Some(Conversion::Limit { length, pads: varchar_length.is_none() })
    }

    /// Whether it is from nanoseconds to a coarser unit.
    pub fn drops_digits(&self) -> bool {
        matches!(self, Conversion::Exact(it) if matches!(it.widening, Widening::Divide(_)))
    }

    /// Whether the value is so early that rebasing may change it.
    pub fn rebases(&self, values: &Values, word: u64) -> bool {
        let Conversion::Exact(exact) = self else { return false };
        let number = || read(exact.from, values, word).and_then(|it| it.to_i128());
        exact
            .rebase
            .as_ref()
            .is_some_and(|rebase| !number().is_some_and(|it| rebase.is_unaffected(it)))
    }

    /// Appends the converted values to `out`. Returns the positions of those that do not fit and
    /// must become nulls, which happens only if the cast allows it.
    pub fn apply(&self, values: &Values, out: &mut Values) -> Result<Vec<usize>, Unfit> {
        match self {
            Conversion::Exact(exact) => return exact.apply(values, out),
            &Conversion::Pad(length) => {
                (length <= crate::row_bytes_max()).then_some(()).ok_or(Unfit::Length)?;
                for &word in &values.words {
                    let (start, text) = (out.data.len(), values.bytes(word));
                    let bytes = text.len() + padding(text, length);
                    reserve(&mut out.data, bytes);
                    out.data.extend_from_slice(text);
                    out.data.resize(start + bytes, b' ');
                    out.words.push(place(start, bytes));
                }
            }
            &Conversion::Limit { length, pads } => {
                for &word in &values.words {
                    let (start, text) = (out.data.len(), values.bytes(word));
                    let bytes = text.len() + if pads { padding(text, length) } else { 0 };
                    let fits = padding(text, length.saturating_add(1)) > 0
                        && (!pads || bytes <= crate::row_bytes_max());
                    fits.then_some(()).ok_or(Unfit::Length)?;
                    reserve(&mut out.data, bytes);
                    out.data.extend_from_slice(text);
                    out.data.resize(start + bytes, b' ');
                    out.words.push(place(start, bytes));
                }
            }
            Conversion::FloatKey(Physical::Float) => {
                out.words.extend(
                    values.words.iter().map(|&it| float_key(f32::from_bits(it as u32).into())),
                );
            }
            Conversion::FloatKey(_) => {
                out.words.extend(values.words.iter().map(|&it| float_key(f64::from_bits(it))))
            }
            Conversion::FloatToDouble => {
                let double = |&word: &u64| f64::from(f32::from_bits(word as u32)).to_bits();
                out.words.extend(values.words.iter().map(double));
            }
            Conversion::IntegerToDouble(form) => {
                for &word in &values.words {
                    let integer = read(*form, values, word).ok_or(Unfit::Range)?.as_i128();
                    let double = Some(integer as f64).filter(|&it| it as i128 == integer);
                    out.words.push(double.ok_or(Unfit::Range)?.to_bits());
                }
            }
        }
        Ok(Vec::new())
    }
}

impl Exact {
    fn apply(&self, values: &Values, out: &mut Values) -> Result<Vec<usize>, Unfit> {
        let mut dropped = Vec::new();
        for (position, &word) in values.words.iter().enumerate() {
            let mut number = read(self.from, values, word).ok_or(Unfit::Range)?;
            if let Some(rebase) = &self.rebase {
                number = i256::from_i128(rebase.apply(number.as_i128()).ok_or(Unfit::Calendar)?);
            }
            match self.widening {
                Widening::Multiply(factor) => {
                    number = number.checked_mul(factor).ok_or(Unfit::Range)?
                }
                Widening::Truncate(unit) => {
                    // Spark cuts an INT96's time of day towards zero, and some writers make it negative.
                    let is_negative =
                        self.from == Number::Int96 && (load(values.bytes(word), 0) as i64) < 0;
                    let up = if is_negative { unit - 1 } else { 0 };
                    number = i256::from_i128((number.as_i128() + up).div_euclid(unit))
                }
                Widening::Divide(unit) => {
                    (number.as_i128() % unit == 0).then_some(()).ok_or(Unfit::Range)?;
                    number = i256::from_i128(number.as_i128() / unit)
                }
                _ => {}
            }
            if self.scale(number).and_then(|number| write(self.to, number, out)).is_none() {
                // The key's type holds all that the two tables' types have in common. It says nothing
                // of a number that is beyond its own table's type, which the other side may well have.
                let may_drop =
                    self.cast.drops_unfit && self.table.is_none_or(|it| holds(it, number));
                may_drop.then_some(()).ok_or(Unfit::Range)?;
                out.words.push(0);
                dropped.push(position);
            }
        }
        Ok(dropped)
    }

    #[inline]
    fn scale(&self, mut number: i256) -> Option<i256> {
        let Cast { factor, divisor, bound, .. } = self.cast;
        if factor != i256::ONE {
            number = number.checked_mul(factor)?;
        }
        if divisor != i256::ONE {
            let quotient = number / divisor;
            number = (quotient * divisor == number).then_some(quotient)?;
        }
        bound.is_none_or(|bound| -bound < number && number < bound).then_some(number)
    }
}

/// Whether a widened number is in the range of this form. Decimals are widened to types that hold them.
fn holds(form: Number, number: i256) -> bool {
    match form {
        Number::Signed32 => number.to_i128().is_some_and(|it| i32::try_from(it).is_ok()),
        Number::Signed64 => number.to_i128().is_some_and(|it| i64::try_from(it).is_ok()),
        Number::Unsigned32 | Number::Unsigned64 | Number::Int96 | Number::BigEndian(_) => true,
    }
}

/// Bits that are equal for floats that SQL calls equal, which both zeros are, and all NaNs.
pub fn float_key(value: f64) -> u64 {
    if value.is_nan() { u64::MAX } else { (value + 0.0).to_bits() }
}

fn is_scaled(cast: &Cast) -> bool {
    cast.factor != i256::ONE || cast.divisor != i256::ONE
}

/// Converts a column of one row to the form `shipped`. Returns `None` if its value does not fit.
pub fn converted(row: Column, conversion: Option<&Conversion>, shipped: &Leaf) -> Option<Column> {
    let mut column = Column::new(shipped.kind());
    match conversion {
        None => return Some(row),
        Some(_) if row.nulls[0] => column.push_null(),
        Some(conversion) => {
            let dropped = conversion.apply(&row.values, &mut column.values).ok()?;
            column.nulls.push(!dropped.is_empty());
        }
    }
    Some(column)
}

/// An INT96 as nanoseconds since 1970.
///
/// ```text
/// [nanoseconds within the day: 8 bytes] [Julian day number: 4 bytes]     both little-endian
/// ```
#[inline]
pub fn int96_nanos(bytes: &[u8]) -> i128 {
    let (nanos, day) = (load(bytes, 0) as i64, (load(bytes, 4) >> 32) as i32);
    (i128::from(day) - JULIAN_DAY_OF_EPOCH) * DAY_NANOS + i128::from(nanos)
}

/// The integer that `word` holds in the given form. Returns `None` if it has more than 256 bits.
#[inline]
pub fn read(form: Number, values: &Values, word: u64) -> Option<i256> {
    Some(i256::from_i128(match form {
        Number::Signed32 | Number::Signed64 => (word as i64).into(),
        Number::Unsigned32 => (word as u32).into(),
        Number::Unsigned64 => word.into(),
        Number::Int96 => int96_nanos(values.bytes(word)),
        Number::BigEndian(_) => {
            let bytes = values.bytes(word);
            if let Ok(bytes) = bytes.try_into() {
                return Some(i256::from_i128(i128::from_be_bytes(bytes)));
            }
            let sign = bytes.first().map_or(0, |&first| first as i8 >> 7);
            if bytes.len() > 16 {
                let mut wide = [sign as u8; 32];
                wide[32usize.checked_sub(bytes.len())?..].copy_from_slice(bytes);
                return Some(i256::from_be_bytes(wide));
            }
            bytes.iter().fold(sign.into(), |sum: i128, &byte| sum << 8 | i128::from(byte))
        }
    }))
}

/// Appends `number` in the given form, or returns `None` if it does not fit.
#[inline]
fn write(form: Number, number: i256, out: &mut Values) -> Option<()> {
    let narrow = number.to_i128();
    match form {
        Number::Signed32 => out.words.push(i32::try_from(narrow?).ok()? as u64),
        Number::Signed64 => out.words.push(i64::try_from(narrow?).ok()? as u64),
        Number::Unsigned32 => out.words.push(u32::try_from(narrow?).ok()? as i32 as u64),
        Number::Unsigned64 => out.words.push(u64::try_from(narrow?).ok()?),
        Number::BigEndian(Some(16)) => out.push_bytes(&narrow?.to_be_bytes()),
        Number::BigEndian(Some(width @ 17..=32)) => {
            let spare_bits = 8 * (32 - width) as u8;
            (number << spare_bits >> spare_bits == number).then_some(())?;
            out.push_bytes(&number.to_be_bytes()[32 - width..]);
        }
        Number::Int96 => {
            let day = i32::try_from(narrow?.div_euclid(DAY_NANOS) + JULIAN_DAY_OF_EPOCH).ok()?;
            let whole = i128::from(day) << 64 | narrow?.rem_euclid(DAY_NANOS);
            out.push_bytes(&whole.to_le_bytes()[..12]);
        }
        Number::BigEndian(_) => unreachable!("nothing is converted to {form:?}"),
    }
    Some(())
}
