//! Casts. They are Arrow's, with corrections wherever Arrow would give a different value from
//! DuckDB.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type};
use arrow_array::{Array, ArrayRef};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::DataType::{self, *};

use crate::{PredicateError, Result, text, time, types};

/// Casts `values` to `to`, and returns them in the [`types::widened`] form of that type. A value
/// that does not fit becomes null if `is_lenient`, as in `TRY_CAST`, and is an error otherwise.
pub fn cast(values: &dyn Array, to: &DataType, is_lenient: bool) -> Result<ArrayRef> {
    let options = CastOptions { safe: is_lenient, ..CastOptions::default() };
    let convert = |values: &dyn Array, to: &DataType| match to {
        &types::HUGEINT => cast_with_options(values, &types::decimal(0), &options),
        _ => cast_with_options(values, to, &options),
    };
    let narrow = match (values.data_type(), to) {
        (Float32 | Float64, _) if types::is_integer(to) => {
            let floats = convert(values, &Float64)?;
            let floats = floats.as_primitive::<Float64Type>();
            convert(&floats.unary::<_, Float64Type>(f64::round_ties_even), to)?
        }
        (Decimal128(..), _) if to.is_integer() => {
            convert(&cast_with_options(values, &types::decimal(0), &options)?, to)?
        }
        (Float64, Float32) => {
            let doubles = values.as_primitive::<Float64Type>();
            let narrow =
                |it: f64| Some(it as f32).filter(|single| single.is_finite() == it.is_finite());
            let overflow = |it| PredicateError::Value(format!("{it:e} is too large for a FLOAT"));
            Arc::new(match is_lenient {
                true => doubles.unary_opt::<_, Float32Type>(narrow),
                false => doubles.try_unary(|it| narrow(it).ok_or_else(|| overflow(it)))?,
            })
        }
        (Utf8, _) if !matches!(to, Utf8 | Interval(_)) => {
            convert(&text::read(values.as_string(), to, is_lenient)?, to)?
        }
        (from, _) if time::is_moment(from) && time::is_moment(to) => {
            time::cast(values, to, is_lenient)?
        }
        (_, Utf8) if let Some(texts) = text::write(values)? => Arc::new(texts),
        _ => convert(values, to)?,
    };
    Ok(cast_with_options(&narrow, &types::widened(to), &options)?)
}
