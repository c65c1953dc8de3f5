//! Brings whole numbers from the form that a file stores into the form that travels, exactly.

use arrow_buffer::i256;

use crate::bits::load;
use crate::column::{Column, Values};
use crate::schema::{Leaf, Number};

const JULIAN_DAY_OF_EPOCH: i128 = 2_440_588;
const DAY_NANOS: i128 = 86_400_000_000_000;

pub struct Conversion {
    from: Number,
    to: Number,
    factor: i256,
}

impl Conversion {
    /// `None` if the values can stay as they are.
    pub fn between(stored: &Leaf, shipped: &Leaf, factor: i256) -> Option<Conversion> {
        let (from, to) = (stored.number?, shipped.number?);
        let alike = from == to || (from, to) == (Number::Signed32, Number::Signed64);
        (!alike || factor != i256::ONE).then_some(Conversion { from, to, factor })
    }

    /// `None` if a value does not fit.
    pub fn apply(&self, values: &Values, out: &mut Values) -> Option<()> {
        let scaled = self.factor != i256::ONE;
        for &word in &values.words {
            let number = read(self.from, values, word)?;
            write(self.to, if scaled { number.checked_mul(self.factor)? } else { number }, out)?;
        }
        Some(())
    }
}

/// A column of one row, as `shipped`. `None` if its value does not fit.
pub fn converted(row: Column, conversion: Option<&Conversion>, shipped: &Leaf) -> Option<Column> {
    let mut column = Column::new(shipped.kind());
    match conversion {
        None => return Some(row),
        Some(_) if row.nulls[0] => column.push_null(),
        Some(conversion) => {
            conversion.apply(&row.values, &mut column.values)?;
            column.nulls.push(false);
        }
    }
    Some(column)
}

#[inline]
pub fn read(form: Number, values: &Values, word: u64) -> Option<i256> {
    Some(i256::from_i128(match form {
        Number::Signed32 | Number::Signed64 => (word as i64).into(),
        Number::Unsigned32 => (word as u32).into(),
        Number::Unsigned64 => word.into(),
        Number::Int96 => {
            let bytes = values.bytes(word);
            let (nanos, day) = (load(bytes, 0) as i64, (load(bytes, 4) >> 32) as i32);
            (i128::from(day) - JULIAN_DAY_OF_EPOCH) * DAY_NANOS + i128::from(nanos)
        }
        Number::BigEndian(_) => {
            let bytes = values.bytes(word);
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
        Number::BigEndian(_) | Number::Int96 => unreachable!("nothing is converted to {form:?}"),
    }
    Some(())
}
