//! The last step of `quantile_cont`, which rounds in its own way for each type, as in DuckDB.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Decimal128Type;
use arrow_array::{Decimal128Array, Float64Array};
use arrow_schema::DataType::{Decimal128, Float32, Float64};

use super::{Binding, Function};
use crate::Result;
use crate::coerce::{convert, expect, expect_all, unify};
use crate::expr::Expr;

/// The number that is the given fraction of the way from a lesser one to a greater.
pub const INTERPOLATED: &str = "lazyjoin_interpolated";

pub fn binding(name: &str, count: usize) -> Option<Binding> {
    ((name, count) == (INTERPOLATED, 3)).then_some(interpolated)
}

fn interpolated(mut operands: Vec<Expr>) -> Result<Expr> {
    let fraction = expect(operands.remove(2), &Float64)?;
    let ends = unify(operands)?;
    let declared = ends[0].declared.clone();
    let Decimal128(precision, _) = declared else {
        let is_narrow = declared == Float32;
        let kernel = Function::new(move |it| {
            let values =
                (0..it.rows).map(|row| match [0, 1, 2].map(|at| it.doubles(at).value(row)) {
                    [low, _, 0.0] => low,
                    [low, high, part] if is_narrow => (high - low).mul_add(part, low),
                    [low, high, part] => low.mul_add(1.0 - part, high * part),
                });
            Ok(Arc::new(Float64Array::new(values.collect(), it.nulls())))
        });
        let value =
            kernel.call([expect_all(ends, &[Float64])?, vec![fraction]].concat(), Float64)?;
        return if is_narrow { convert(value, &Float32) } else { Ok(value) };
    };
    let kernel = Function::new(move |it| {
        let values = (0..it.rows).map(|row| {
            let [low, high] =
                [0, 1].map(|at| it.arrays[at].as_primitive::<Decimal128Type>().value(row));
            match it.doubles(2).value(row) {
                0.0 => low,
                part if precision <= 18 => {
                    (high as f64 - low as f64).mul_add(part, low as f64) as i128
                }
                part => low.saturating_add((high.abs_diff(low) as f64 * part) as i128),
            }
        });
        let values = Decimal128Array::new(values.collect(), it.nulls());
        Ok(Arc::new(values.with_data_type(it.arrays[0].data_type().clone())))
    });
    kernel.call([ends, vec![fraction]].concat(), declared)
}
