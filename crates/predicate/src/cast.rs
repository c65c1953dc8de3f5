//! Arrow's casts, with SQL's rounding.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{DurationMicrosecondType, Float64Type, IntervalMonthDayNanoType};
use arrow_array::{Array, ArrayRef, StringArray};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::DataType::{self, *};

use crate::{Result, types};

const DAY_MICROS: i64 = 86_400_000_000;
const MONTH_DAYS: i64 = 30;

/// The values must fit in `to`, and come back in the [`types::widened`] form of it.
pub fn cast(values: &dyn Array, to: &DataType, is_lenient: bool) -> Result<ArrayRef> {
    let options = CastOptions { safe: is_lenient, ..CastOptions::default() };
    let convert = |values: &dyn Array, to| cast_with_options(values, to, &options);
    let narrow = match (values.data_type(), to) {
        (Float32 | Float64, _) if to.is_integer() => {
            let floats = convert(values, &Float64)?;
            let floats = floats.as_primitive::<Float64Type>();
            convert(&floats.unary::<_, Float64Type>(f64::round_ties_even), to)?
        }
        (Decimal128(..), _) if to.is_integer() => {
            convert(&cast_with_options(values, &types::decimal(0), &options)?, to)?
        }
        (Utf8, _) if !matches!(to, Utf8 | Binary) => {
            let strings = values.as_string::<i32>().iter();
            convert(&StringArray::from_iter(strings.map(|it| Some(it?.trim_ascii()))), to)?
        }
        (Interval(_), Duration(_)) => {
            let intervals = values.as_primitive::<IntervalMonthDayNanoType>();
            Arc::new(intervals.unary::<_, DurationMicrosecondType>(|interval| {
                let days = i64::from(interval.months) * MONTH_DAYS + i64::from(interval.days);
                days.saturating_mul(DAY_MICROS).saturating_add(interval.nanoseconds / 1000)
            }))
        }
        _ => convert(values, to)?,
    };
    Ok(cast_with_options(&narrow, &types::widened(to), &options)?)
}
