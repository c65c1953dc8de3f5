//! Casts to text, for the types that Arrow writes differently from DuckDB.

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use arrow_array::{Array, StringArray};
use arrow_schema::DataType::{self, *};

use crate::time::{Moment, Moments, SECOND_NANOS, civil};
use crate::{Result, UUID};

/// Returns `None` if Arrow's cast will do.
pub fn write(values: &dyn Array) -> Result<Option<StringArray>> {
    fn each<T>(
        values: impl IntoIterator<Item = Option<T>>,
        write: impl Fn(T) -> String,
    ) -> StringArray {
        values.into_iter().map(|it| it.map(&write)).collect()
    }
    Ok(Some(match values.data_type() {
        Float64 => each(values.as_primitive::<Float64Type>(), double),
        Binary => each(values.as_binary::<i32>(), bytes),
        &UUID => each(values.as_fixed_size_binary(), uuid),
        Interval(_) => each(values.as_primitive::<IntervalMonthDayNanoType>(), interval),
        own @ (Date32 | Timestamp(..) | Time64(_)) => {
            let moments = Moments::of(values)?;
            let rows = (0..values.len()).map(|row| values.is_valid(row).then_some(row));
            each(rows, |row| moment(moments.at(row), own))
        }
        _ => return Ok(None),
    }))
}

pub fn infinity(sign: i64) -> &'static str {
    if sign < 0 { "-infinity" } else { "infinity" }
}

/// Of two shortest forms that are equally near, Rust picks the even one only if it is given the length.
fn double(number: f64) -> String {
    let shortest = format!("{number:?}");
    let places = |digits: &str| digits.split_once('.').map_or(0, |it| it.1.len());
    let even = match shortest.split_once('e') {
        _ if number.is_nan() => {
            return "nan".into();
        }
        Some((digits, _)) => format!("{number:.*e}", places(digits)),
        None => format!("{number:.*}", places(&shortest)),
    };
    let text = if even.parse() == Ok(number) { even } else { shortest };
    match text.split_once('e') {
        Some((digits, exponent)) => format!("{digits}e{:+03}", exponent.parse().unwrap_or(0)),
        None => text,
    }
}

fn bytes(bytes: &[u8]) -> String {
    bytes.iter().fold(String::new(), |mut text, &byte| {
        match byte {
            b' '..=b'~' if !br#"\'""#.contains(&byte) => text.push(byte.into()),
            _ => text += &format!("\\x{byte:02X}"),
        }
        text
    })
}

fn uuid(bytes: &[u8]) -> String {
    let dash = |at| if matches!(at, 4 | 6 | 8 | 10) { "-" } else { "" };
    bytes.iter().enumerate().map(|(at, byte)| format!("{}{byte:02x}", dash(at))).collect()
}

fn moment(moment: Moment, data_type: &DataType) -> String {
    match (moment, data_type) {
        (Moment::Infinite { sign }, _) => infinity(sign).into(),
        (Moment::At { days, .. }, Date32) => date(days),
        (Moment::At { days, nanos }, Timestamp(_, zone)) => {
            format!("{} {}{}", date(days), clock(nanos), if zone.is_some() { "+00" } else { "" })
        }
        (Moment::At { nanos, .. }, _) => clock(nanos),
    }
}

fn date(days: i64) -> String {
    match civil(days) {
        (year @ 1.., month, day) => format!("{year:04}-{month:02}-{day:02}"),
        (year, month, day) => format!("{:04}-{month:02}-{day:02} (BC)", 1 - year),
    }
}

fn clock(nanos: i64) -> String {
    let (seconds, fraction) = ((nanos / SECOND_NANOS).abs(), (nanos % SECOND_NANOS).abs());
    let (sign, minutes) = (if nanos < 0 { "-" } else { "" }, seconds / 60);
    let mut text =
        format!("{sign}{:02}:{:02}:{:02}.{fraction:09}", minutes / 60, minutes % 60, seconds % 60);
    text.truncate(text.trim_end_matches('0').trim_end_matches('.').len());
    text
}

fn interval(IntervalMonthDayNano { months, days, nanoseconds }: IntervalMonthDayNano) -> String {
    let counts = [(months / 12, "year"), (months % 12, "month"), (days, "day")];
    let word = |(count, unit): (i32, _)| {
        format!("{count} {unit}{}", if count.unsigned_abs() == 1 { "" } else { "s" })
    };
    let mut words = Vec::from_iter(counts.into_iter().filter(|it| it.0 != 0).map(word));
    if nanoseconds != 0 || words.is_empty() {
        words.push(clock(nanoseconds));
    }
    words.join(" ")
}
