//! The last step of `quantile_cont`, which rounds in its own way for each type, as in DuckDB.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Decimal128Type;
use arrow_array::{Decimal128Array, Float64Array};
use arrow_buffer::i256;
use arrow_schema::DataType::{Decimal128, Float32, Float64};

use super::{Binding, Function};
use crate::Result;
use crate::coerce::{convert, expect, expect_all, unify};
use crate::expr::Expr;
use crate::types::decimal;

/// The number that is the given fraction of the way from one to another. The fraction is a double, and may be
/// repeated as a decimal.
pub const INTERPOLATED: &str = "lazyjoin_interpolated";
/// A double has room for the digits of any smaller integer, and for its half.
const DOUBLE_MAX: i128 = 10_i128.pow(15);
const FRACTION_SCALE: i8 = 18;

pub fn binding(name: &str, count: usize) -> Option<Binding> {
    matches!((name, count), (INTERPOLATED, 3 | 4)).then_some(interpolated)
}

fn interpolated(mut operands: Vec<Expr>) -> Result<Expr> {
    let fractions = operands.split_off(2);
    let fraction = expect(fractions[0].clone(), &Float64)?;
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
    let exact = convert(fractions[fractions.len() - 1].clone(), &decimal(FRACTION_SCALE))?;
    let kernel = Function::new(move |it| {
        let values = (0..it.rows).map(|row| {
            let [from, to, exact] =
                [0, 1, 3].map(|at| it.arrays[at].as_primitive::<Decimal128Type>().value(row));
            // DuckDB cuts off the digits of a narrow result, and those of the step towards a wide one.
            match precision <= 18 {
                true => between([from, to], it.doubles(2).value(row), exact),
                false => from.wrapping_add(step([from, to], it.doubles(2).value(row), exact)),
            }
        });
        let values = Decimal128Array::new(values.collect(), it.nulls());
        Ok(Arc::new(values.with_data_type(it.arrays[0].data_type().clone())))
    });
    kernel.call([ends, vec![fraction, exact]].concat(), declared)
}

/// DuckDB's value as long as a double holds both ends, and otherwise the exact one.
fn between([from, to]: [i128; 2], part: f64, exact_part: i128) -> i128 {
    if [from, to].iter().all(|it| (-DOUBLE_MAX..DOUBLE_MAX).contains(it)) {
        return (to as f64 - from as f64).mul_add(part, from as f64) as i128;
    }
    let ([from, to, part], one) = ([from, to, exact_part].map(i256::from_i128), one());
    ((from * one + (to - from) * part) / one).as_i128()
}

/// As [`between`] from zero to the distance of the ends, which may need more than 128 bits, and then wraps.
fn step([from, to]: [i128; 2], part: f64, exact_part: i128) -> i128 {
    if from.abs_diff(to) < DOUBLE_MAX as u128 {
        return ((to - from) as f64 * part) as i128;
    }
    let [from, to, part] = [from, to, exact_part].map(i256::from_i128);
    ((to - from) * part / one()).as_i128()
}

fn one() -> i256 {
    i256::from_i128(10_i128.pow(FRACTION_SCALE as u32))
}
