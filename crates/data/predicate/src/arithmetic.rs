//! Binds the arithmetic operators, with the result types that DuckDB gives them.

use std::sync::Arc;

use arrow_arith::arity::try_binary;
use arrow_arith::numeric;
use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Float64Type};
use arrow_array::{ArrowNativeTypeOp, Decimal128Array, Float64Array};
use arrow_schema::ArrowError;
use arrow_schema::DataType::{self, *};

use crate::coerce::convert;
use crate::expr::{Expr, call};
use crate::functions::{Function, intervals};
use crate::syntax::Arithmetic::{self, *};
use crate::syntax::Op;
use crate::types::{self, INTERVAL, PRECISION, TIMESTAMP, name};
use crate::{PredicateError, Result};

/// DuckDB keeps a product of decimals within 64 bits, which hold so many digits, if both factors are.
const SHORT_PRECISION: u8 = 18;

pub fn bind(kind: Arithmetic, operands: Vec<Expr>) -> Result<Expr> {
    let [left, right]: [Expr; 2] = operands.try_into().expect("it is binary");
    let (a, b) = (left.declared.clone(), right.declared.clone());
    let is_untyped = |it: &Expr| it.is_string_literal() || it.data_type == Null;
    match (kind, &left.data_type, &right.data_type) {
        (_, Null, Null) => bind(kind, vec![convert(left, &Int64)?, right]),
        _ if is_untyped(&left) && b.is_numeric() => {
            bind(kind, vec![untyped(kind, left, &b)?, right])
        }
        _ if is_untyped(&right) && a.is_numeric() => {
            bind(kind, vec![left, untyped(kind, right, &a)?])
        }
        _ if a.is_numeric() && b.is_numeric() => of_numbers(kind, left, right),

        (Add, Int64 | Time64(_), Date32)
        | (Add, Interval(_), Date32 | Timestamp(..) | Time64(_))
        | (Multiply, Int64, Interval(_)) => bind(kind, vec![right, left]),
        (Add, Timestamp(..), Utf8) if is_untyped(&right) => {
            bind(kind, vec![left, convert(right, &INTERVAL)?])
        }
        (Add | Subtract, Date32, Null) => bind(kind, vec![left, convert(right, &Int64)?]),
        (Add | Subtract, Timestamp(..), Null) => bind(kind, vec![left, convert(right, &INTERVAL)?]),
        (Add | Subtract, Date32, Int64) => intervals::add_days(left, kind, right),
        (Add | Subtract, Date32, Interval(_)) => {
            intervals::add(convert(left, &TIMESTAMP)?, kind, right)
        }
        (Add | Subtract, Timestamp(..) | Time64(_), Interval(_)) => {
            intervals::add(left, kind, right)
        }
        (Add, Date32, Time64(_)) => intervals::at_time(left, right),
        (Subtract, Date32, Date32) => {
            let days = |it| call(Op::Cast { to: Int64, is_lenient: false }, vec![it], Int64);
            call(Op::Arithmetic(kind), vec![days(left)?, days(right)?], Int64)
        }
        (Subtract, Date32 | Timestamp(..), Date32 | Timestamp(..)) => {
            intervals::between(convert(left, &TIMESTAMP)?, convert(right, &TIMESTAMP)?)
        }
        (Add | Subtract, Interval(_), Interval(_)) => {
            call(Op::Arithmetic(kind), vec![left, right], a)
        }
        (Multiply, Interval(_), Int64) => intervals::multiply(left, right),
        _ => Err(PredicateError::Types(format!(
            "this arithmetic cannot be done on {} and {}; cast one of them",
            name(&a),
            name(&b)
        ))),
    }
}

/// Gives a null or quoted text the type of the number that it meets.
fn untyped(kind: Arithmetic, operand: Expr, other: &DataType) -> Result<Expr> {
    match other {
        Decimal128(..) if operand.data_type == Utf8 => {
            Err(PredicateError::Types("write this number without its quotes".into()))
        }
        _ if kind == Divide && *other != Float32 => convert(operand, &Float64),
        _ => convert(operand, other),
    }
}

fn of_numbers(kind: Arithmetic, left: Expr, right: Expr) -> Result<Expr> {
    let a = left.type_beside(&right.declared).clone();
    let b = right.type_beside(&left.declared).clone();
    let common = match types::common(&a, &b).expect("any two numbers have one") {
        float @ (Float32 | Float64) => float,
        _ if kind == Divide => Float64,
        // It may be a sum of integers that has been stored, which DuckDB would divide as an integer.
        Decimal128(PRECISION, 0) if kind == Quotient => {
            let advice = "cast a DECIMAL(38, 0) to HUGEINT or to DOUBLE before `//`";
            return Err(PredicateError::Types(advice.into()));
        }
        Decimal128(..) if kind == Quotient => Float64,
        Decimal128(..) => return of_decimals(kind, left, right),
        _ => types::holding(&a, &b, &[Int64]),
    };
    let operands = vec![convert(left, &common)?, convert(right, &common)?];
    match (kind, &operands[0].data_type) {
        (Quotient, Decimal128(..)) => wide_quotient().call(operands, common),
        (Quotient, Float32 | Float64) => float_quotient().call(operands, common),
        _ => call(Op::Arithmetic(kind), operands, common),
    }
}

fn of_decimals(kind: Arithmetic, left: Expr, right: Expr) -> Result<Expr> {
    let [a, b] = [&left, &right].map(|it| types::digits(&it.declared).expect("it is exact"));
    let returns = match (kind, a.0 + b.0, a.1 + b.1) {
        (Multiply, _, scale) if scale > PRECISION => {
            let why = format!("this product would have {scale} decimal places; cast a factor");
            return Err(PredicateError::Types(why));
        }
        (Multiply, whole, scale @ ..SHORT_PRECISION)
            if (a.0 + a.1).max(b.0 + b.1) <= SHORT_PRECISION =>
        {
            types::with_digits(whole.min(SHORT_PRECISION - scale), scale)
        }
        (Multiply, whole, scale) => types::with_digits(whole, scale),
        _ => types::with_digits(a.0.max(b.0) + u8::from(kind != Remainder), a.1.max(b.1)),
    };
    // Each keeps its own scale, since a product's is the sum of the two.
    let exact = |it, scale| convert(it, &types::decimal(scale as i8));
    let (operands, scale) = (vec![exact(left, a.1)?, exact(right, b.1)?], a.1.max(b.1));
    match kind == Remainder && a.0.max(b.0) + scale > PRECISION {
        true => wide_remainder(scale as i8).call(operands, returns),
        false => call(Op::Arithmetic(kind), operands, returns),
    }
}

/// At their common scale the operands may need 76 digits, but the remainder is no longer than the shorter.
fn wide_remainder(scale: i8) -> Function {
    Function::new(move |it| {
        let wide = |at: usize| arrow_cast::cast(&it.arrays[at], &Decimal256(2 * PRECISION, scale));
        Ok(arrow_cast::cast(&numeric::rem(&wide(0)?, &wide(1)?)?, &types::decimal(scale))?)
    })
}

/// Arrow would give the quotient of two decimals more places.
fn wide_quotient() -> Function {
    Function::new(|it| {
        let [a, b] = [0, 1].map(|at| it.arrays[at].as_primitive::<Decimal128Type>());
        let quotients: Decimal128Array = try_binary(a, b, i128::div_checked)?;
        Ok(Arc::new(quotients.with_data_type(types::decimal(0))))
    })
}

/// In DuckDB, `//` of floats differs from `/` only in that it fails on a zero.
fn float_quotient() -> Function {
    Function::new(|it| {
        let divisors = arrow_cast::cast(&it.arrays[1], &Float64)?;
        let divisors = divisors.as_primitive::<Float64Type>().values().clone();
        match Float64Array::new(divisors, it.nulls()).iter().any(|it| it == Some(0.0)) {
            true => Err(ArrowError::DivideByZero.into()),
            false => Ok(numeric::div(&it.arrays[0], &it.arrays[1])?),
        }
    })
}
