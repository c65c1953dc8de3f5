//! Functions of numbers.

use std::sync::{Arc, LazyLock};

use DataType::{Boolean, Decimal128, Float32, Float64, Int8, Int64, Interval};
use arrow_arith::arity::binary;
use arrow_arith::numeric;
use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Float32Type, Float64Type, Int64Type};
use arrow_array::{ArrayRef, BooleanArray, Float64Array};
use arrow_schema::DataType;
use datafusion_functions::math;

use super::library::{growing, plain};
use super::{Binding, Function};
use crate::coerce::{convert, expect, expect_all};
use crate::cost::Growth;
use crate::expr::{Expr, only};
use crate::time::{self, Moments};
use crate::{PredicateError, Result, types};

/// A double holds no higher power of ten exactly.
const EXACT_PLACES_MAX: i32 = 22;

#[derive(Clone, Copy, PartialEq)]
enum Rounding {
    Down,
    Up,
    /// Halves go away from zero.
    Nearest,
    TowardsZero,
}

pub fn binding(name: &str, count: usize) -> Option<Binding> {
    Some(match (name, count) {
        ("abs", 1) => |it| {
            let operand = number(only(it))?;
            let returns = operand.declared.clone();
            growing(math::abs(), vec![operand], returns, Growth::Times(1))
        },

        // The system's C library, which DataFusion's would call, gives other last bits on other machines.
        ("exp", 1) => |it| of_double(it, libm::exp),
        ("ln", 1) => |it| of_double(it, libm::log),
        ("log2", 1) => |it| of_double(it, libm::log2),
        ("log" | "log10", 1) => |it| of_double(it, libm::log10),
        ("log", 2) => |it| of_two_doubles(it, |base, it| libm::log10(it) / libm::log10(base)),
        ("pow" | "power" | "^", 2) => |it| of_two_doubles(it, power),
        ("sin", 1) => |it| of_double(it, libm::sin),
        ("cos", 1) => |it| of_double(it, libm::cos),
        ("tan", 1) => |it| of_double(it, libm::tan),
        ("asin", 1) => |it| of_double(it, libm::asin),
        ("acos", 1) => |it| of_double(it, libm::acos),
        ("atan", 1) => |it| of_double(it, libm::atan),
        ("atan2", 2) => |it| of_two_doubles(it, libm::atan2),

        ("degrees", 1) => |it| of_double(it, f64::to_degrees),
        ("radians", 1) => |it| of_double(it, f64::to_radians),
        ("isnan", 1) => |it| plain(math::isnan(), it, &[Float64], Boolean),

        // DataFusion's fail where DuckDB gives a NaN or an infinity, or round to other types.
        ("sqrt", 1) => |it| of_double(it, f64::sqrt),
        ("floor", 1) => |it| round(it, Rounding::Down),
        ("ceil" | "ceiling", 1) => |it| round(it, Rounding::Up),
        ("round", 1 | 2) => |it| round(it, Rounding::Nearest),
        ("trunc", 1 | 2) => |it| round(it, Rounding::TowardsZero),
        ("sign", 1) => |operands| {
            let sign = |it: f64| i64::from(it > 0.0) - i64::from(it < 0.0);
            Function::new(move |it| Ok(Arc::new(it.doubles(0).unary::<_, Int64Type>(sign))))
                .call(expect_all(operands, &[Float64])?, Int8)
        },
        ("isinf", 1) => |it| classify(only(it), f64::is_infinite),
        ("isfinite", 1) => |it| classify(only(it), f64::is_finite),
        ("pi", 0) => {
            |_| Ok(Expr::literal(Arc::new(Float64Array::from(vec![std::f64::consts::PI])), Float64))
        }
        ("-", 1) => |it| {
            let operand = only(it);
            let operand =
                if let Interval(_) = operand.data_type { operand } else { number(operand)? };
            let returns = operand.declared.clone();
            Function::new(|it| Ok(numeric::neg(&it.arrays[0])?)).call([operand], returns)
        },
        ("&", 2) => |it| of_bits(it, |a, b| a & b),
        ("|", 2) => |it| of_bits(it, |a, b| a | b),
        ("xor", 2) => |it| of_bits(it, |a, b| a ^ b),
        _ => return None,
    })
}

/// Gives every NaN the same bits. Those that arithmetic gives depend on the processor, and even on
/// whether a row falls in the vectorised part of a loop.
pub fn with_one_nan(float: Expr) -> Result<Expr> {
    let returns = float.declared.clone();
    Function::new(|it| Ok(one_nan(&it.arrays[0]))).call([float], returns)
}

/// As [`with_one_nan`], for floats that have been computed already.
pub fn one_nan(floats: &ArrayRef) -> ArrayRef {
    map_floats(floats, |it| if it.is_nan() { f64::NAN.abs() } else { it })
}

/// The double nearest to it. `powi` and `powf` promise no particular rounding.
pub fn power_of_ten(exponent: i32) -> f64 {
    format!("1e{exponent}").parse().expect("it is a number")
}

/// People write `pow(10, -5)` for `1e-5`, which `libm` misses by a bit.
fn power(base: f64, exponent: f64) -> f64 {
    const EXPONENT_MAX: i32 = 330;
    static TENS: LazyLock<Vec<f64>> =
        LazyLock::new(|| (-EXPONENT_MAX..=EXPONENT_MAX).map(power_of_ten).collect());
    match base == 10.0 && exponent.fract() == 0.0 && exponent.abs() <= EXPONENT_MAX.into() {
        true => TENS[(exponent as i32 + EXPONENT_MAX) as usize],
        false => libm::pow(base, exponent),
    }
}

fn number(operand: Expr) -> Result<Expr> {
    match operand.data_type {
        _ if operand.data_type.is_numeric() => Ok(operand),
        DataType::Null => convert(operand, &Int64),
        _ => expect(operand, &Float64),
    }
}

fn of_double(operands: Vec<Expr>, apply: fn(f64) -> f64) -> Result<Expr> {
    Function::new(move |it| Ok(map_floats(&it.arrays[0], apply)))
        .call(expect_all(operands, &[Float64])?, Float64)
}

fn of_two_doubles(operands: Vec<Expr>, apply: fn(f64, f64) -> f64) -> Result<Expr> {
    Function::new(move |it| {
        Ok(Arc::new(binary::<_, _, _, Float64Type>(it.doubles(0), it.doubles(1), apply)?))
    })
    .call(expect_all(operands, &[Float64])?, Float64)
}

fn of_bits(operands: Vec<Expr>, apply: fn(i128, i128) -> i128) -> Result<Expr> {
    let [a, b] = [0, 1].map(|at| operands[at].type_beside(&operands[1 - at].declared));
    if !types::is_integer(a) || !types::is_integer(b) {
        return Err(PredicateError::Types("both operands must be integers".into()));
    }
    let returns = types::holding(a, b, &[Int64]);
    let of_bits =
        Function::new(move |it| match it.arrays[0].as_primitive_opt::<Decimal128Type>() {
            Some(wide) => {
                let other = it.arrays[1].as_primitive::<Decimal128Type>();
                Ok(Arc::new(
                    binary::<_, _, _, Decimal128Type>(wide, other, apply)?
                        .with_data_type(types::decimal(0)),
                ))
            }
            None => {
                let narrow = |a: i64, b: i64| apply(a.into(), b.into()) as i64;
                Ok(Arc::new(binary::<_, _, _, Int64Type>(it.integers(0), it.integers(1), narrow)?))
            }
        });
    of_bits.call(
        operands.into_iter().map(|it| convert(it, &returns)).collect::<Result<Vec<_>>>()?,
        returns,
    )
}

/// Tests a number, or a date or a timestamp as if it were one.
fn classify(operand: Expr, test: fn(f64) -> bool) -> Result<Expr> {
    if !time::is_moment(&operand.data_type) {
        return Function::new(move |it| {
            Ok(Arc::new(BooleanArray::from_unary(it.doubles(0), test)))
        })
        .call([expect(operand, &Float64)?], Boolean);
    }
    let of_moments = Function::new(move |it| {
        let moments = Moments::of(&it.arrays[0])?;
        let each =
            (0..it.rows).map(|row| test(moments.at(row).finite().map_or(f64::INFINITY, |_| 0.0)));
        Ok(Arc::new(BooleanArray::new(each.collect(), it.nulls())))
    });
    of_moments.call([operand], Boolean)
}

/// Rounds the first operand to as many decimal places as the second says, or to none.
fn round(operands: Vec<Expr>, rounding: Rounding) -> Result<Expr> {
    let places =
        operands.get(1).map(|it| it.constant_integer("the number of places")).transpose()?;
    let (places, operand) = (places.unwrap_or(0).clamp(-400, 400) as i32, number(only(operands))?);
    let (returns, scale) = match (&operand.declared, rounding) {
        (&Decimal128(precision, 0), Rounding::Nearest) if places < 0 => {
            (types::with_digits(precision + 1, 0), 0)
        }
        (&Decimal128(precision, scale), _) => {
            (Decimal128(precision, places.clamp(0, scale.into()) as i8), scale)
        }
        (Float32, _) => (Float32, 0),
        (Float64, _) | (_, Rounding::Down | Rounding::Up) => (Float64, 0),
        (unsigned, Rounding::Nearest) if unsigned.is_unsigned_integer() => {
            (types::holding(unsigned, &Int64, &[]), 0)
        }
        (integer, _) => (integer.clone(), 0),
    };
    if returns.is_floating() {
        return Function::new(move |it| Ok(rounding.floats(&it.arrays[0], places)))
            .call([convert(operand, &returns)?], returns);
    } else if places >= scale.into() {
        return Ok(operand.declared_as(returns));
    }
    let power = |exponent: i32| 10_i128.checked_pow(exponent.max(0) as u32);
    let (unit, zeros, wide) =
        (power(i32::from(scale) - places), power(-places), types::widened(&returns));
    let exact = move |units| match unit.zip(zeros) {
        Some((unit, zeros)) => rounding.quotient(units, unit).checked_mul(zeros),
        None => Some(0),
    };
    let overflow = || PredicateError::Value("the rounded number overflows".into());
    let of_exact =
        Function::new(move |it| match it.arrays[0].as_primitive_opt::<Decimal128Type>() {
            Some(decimals) => {
                let rounded =
                    decimals.try_unary::<_, Decimal128Type, _>(|it| exact(it).ok_or_else(overflow));
                Ok(Arc::new(rounded?.with_data_type(wide.clone())))
            }
            None => {
                let narrow = |it: i64| {
                    exact(it.into()).and_then(|it| it.try_into().ok()).ok_or_else(overflow)
                };
                Ok(Arc::new(it.integers(0).try_unary::<_, Int64Type, _>(narrow)?))
            }
        });
    of_exact.call([operand], returns)
}

impl Rounding {
    fn quotient(self, units: i128, unit: i128) -> i128 {
        let (quotient, rest) = (units / unit, units % unit);
        quotient
            + match self {
                Rounding::Down => rest.signum().min(0),
                Rounding::Up => rest.signum().max(0),
                Rounding::Nearest if rest.abs() >= unit / 2 => rest.signum(),
                _ => 0,
            }
    }

    fn floats(self, values: &ArrayRef, places: i32) -> ArrayRef {
        let whole = match self {
            Rounding::Down => f64::floor,
            Rounding::Up => f64::ceil,
            Rounding::Nearest => f64::round,
            Rounding::TowardsZero => f64::trunc,
        };
        let unit = power_of_ten(places.abs());
        let finite_or = |rounded: f64, other| if rounded.is_finite() { rounded } else { other };
        match places {
            0 => map_floats(values, whole),
            1..=EXACT_PLACES_MAX if self == Rounding::Nearest => {
                map_floats(values, |it| finite_or(rounded_product(it, unit) / unit, it))
            }
            1.. => map_floats(values, |it| finite_or(whole(it * unit) / unit, it)),
            _ if self == Rounding::Nearest && unit.is_infinite() => {
                map_floats(values, |it| if it.is_finite() { 0.0 } else { it })
            }
            _ => map_floats(values, |it| finite_or(whole(it / unit) * unit, it)),
        }
    }
}

/// The whole number nearest to `value * unit`. The multiplication may itself have rounded up to a half, as
/// it does for the double 0.015, which is a little less than that. Its exact error tells.
fn rounded_product(value: f64, unit: f64) -> f64 {
    let product = value * unit;
    let is_below_half =
        product.fract().abs() == 0.5 && value.mul_add(unit, -product) * product < 0.0;
    if is_below_half { product.trunc() } else { product.round() }
}

fn map_floats(values: &ArrayRef, map: impl Fn(f64) -> f64) -> ArrayRef {
    match values.as_primitive_opt::<Float32Type>() {
        Some(floats) => Arc::new(floats.unary::<_, Float32Type>(|it| map(it.into()) as f32)),
        None => Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(map)),
    }
}
