//! Intervals, and the arithmetic of dates and times.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int64Type, IntervalMonthDayNano as Interval};
use arrow_array::{ArrayRef, IntervalMonthDayNanoArray};
use arrow_schema::DataType::{Date32, Float64, Int64, Time64, Timestamp};
use arrow_schema::TimeUnit::Microsecond;

use super::{Arguments, Binding, Function, Part};
use crate::coerce::{convert, expect_all};
use crate::expr::Expr;
use crate::syntax::Arithmetic;
use crate::time::{self, DAY_NANOS, Moment, Moments, SECOND_NANOS};
use crate::types::{self, INTERVAL, TIMESTAMP};
use crate::{PredicateError, Result};

const DAY_MICROS: i64 = DAY_NANOS / 1000;
const MONTH_DAYS: i64 = 30;

pub(super) fn binding(name: &str, count: usize) -> Option<Binding> {
    Some(match (name, count) {
        ("to_years", 1) => |it| counting(it, Interval::new(12, 0, 0)),
        ("to_quarters", 1) => |it| counting(it, Interval::new(3, 0, 0)),
        ("to_months", 1) => |it| counting(it, Interval::new(1, 0, 0)),
        ("to_weeks", 1) => |it| counting(it, Interval::new(0, 7, 0)),
        ("to_days", 1) => |it| counting(it, Interval::new(0, 1, 0)),
        ("to_hours", 1) => |it| counting(it, Interval::new(0, 0, 3600 * SECOND_NANOS)),
        ("to_minutes", 1) => |it| counting(it, Interval::new(0, 0, 60 * SECOND_NANOS)),
        ("to_seconds", 1) => |it| measuring(it, 1e6),
        ("to_milliseconds", 1) => |it| measuring(it, 1e3),
        ("to_microseconds", 1) => |it| counting(it, Interval::new(0, 0, 1000)),
        _ => return None,
    })
}

/// Its length, by which intervals are compared.
pub fn micros(interval: Interval) -> i64 {
    let days = i64::from(interval.months) * MONTH_DAYS + i64::from(interval.days);
    days.saturating_mul(DAY_MICROS).saturating_add(interval.nanoseconds / 1000)
}

pub(super) fn nearest(number: f64) -> Option<i64> {
    (number.abs() < i64::MAX as f64).then(|| number.round_ties_even() as i64)
}

/// Adds an interval to a timestamp or a time of day, or subtracts it.
pub fn add(moment: Expr, kind: Arithmetic, interval: Expr) -> Result<Expr> {
    let (sign, own, returns) = (sign(kind), moment.data_type.clone(), moment.declared.clone());
    let add = Function::new(move |it| {
        let (moments, intervals) = (Moments::of(&it.arrays[0])?, intervals(it, 1));
        time::each((it.rows, it.nulls()), &own, false, |row| {
            let Interval { months, days, nanoseconds } = intervals.value(row);
            let (months, days) = (sign * i64::from(months), sign * i64::from(days));
            let (moment, nanos) = (moments.at(row), nanoseconds.checked_mul(sign)?);
            if let Time64(_) = own {
                let nanos =
                    (moment.finite()?.1 % DAY_NANOS + nanos % DAY_NANOS).rem_euclid(DAY_NANOS);
                return Moment::At { days: 0, nanos }.ticks(&own);
            }
            // With a zone, DuckDB adds the hours first if any part is negative, which matters at the
            // end of a month.
            let is_early = matches!(own, Timestamp(_, Some(_))) && months.min(days).min(nanos) < 0;
            let early = if is_early { nanos } else { 0 };
            moment.plus(0, early).plus_months(months).plus(days, nanos - early).ticks(&own)
        })
    });
    add.call([moment, interval], returns)
}

pub fn add_days(date: Expr, kind: Arithmetic, days: Expr) -> Result<Expr> {
    let add = Function::new(move |it| {
        let (dates, days) = (Moments::of(&it.arrays[0])?, it.integers(1));
        time::each((it.rows, it.nulls()), &Date32, false, |row| {
            dates.at(row).plus(days.value(row).saturating_mul(sign(kind)), 0).ticks(&Date32)
        })
    });
    add.call([date, days], Date32)
}

pub fn at_time(date: Expr, time: Expr) -> Result<Expr> {
    let add = Function::new(|it| {
        let [dates, times] = [Moments::of(&it.arrays[0])?, Moments::of(&it.arrays[1])?];
        time::each((it.rows, it.nulls()), &TIMESTAMP, false, |row| {
            dates.at(row).plus(0, times.at(row).finite()?.1).ticks(&TIMESTAMP)
        })
    });
    let is_zoned = types::is_zoned_time(&time.declared);
    let sum = add.call([date, time], TIMESTAMP)?;
    if is_zoned { convert(sum, &types::instant(Microsecond)) } else { Ok(sum) }
}

/// `end - start`, for timestamps in microseconds.
pub fn between(end: Expr, start: Expr) -> Result<Expr> {
    let subtract = Function::new(|it| {
        let [end, start] = [Moments::of(&it.arrays[0])?, Moments::of(&it.arrays[1])?];
        each(it, |row| {
            end.at(row).finite().and(start.at(row).finite())?;
            let micros = end.ticks.value(row).checked_sub(start.ticks.value(row))?;
            Some(Interval::new(0, (micros / DAY_MICROS) as i32, micros % DAY_MICROS * 1000))
        })
    });
    subtract.call([end, start], INTERVAL)
}

pub fn multiply(interval: Expr, count: Expr) -> Result<Expr> {
    let multiply = Function::new(|it| {
        let (intervals, counts) = (intervals(it, 0), it.integers(1));
        each(it, |row| times(intervals.value(row), counts.value(row)))
    });
    multiply.call([interval, count], INTERVAL)
}

pub(super) fn part(part: Part, interval: Expr) -> Result<Expr> {
    let of = move |it: Interval| match part {
        Part::Year => Some((it.months / 12).into()),
        Part::Month => Some((it.months % 12).into()),
        Part::Day => Some(it.days.into()),
        _ => part.of_clock(it.nanoseconds),
    };
    // Here, unlike in a comparison, a year has 365.25 days.
    let seconds = |it: Interval| {
        let days = f64::from(it.months / 12) * 365.25
            + f64::from(it.months % 12 * 30)
            + f64::from(it.days);
        days * 86_400.0 + (it.nanoseconds / 1000) as f64 / 1e6
    };
    match part {
        Part::Epoch => {
            Function::new(move |it| Ok(Arc::new(intervals(it, 0).unary::<_, Float64Type>(seconds))))
                .call([interval], Float64)
        }
        _ if of(Interval::ZERO).is_none() => {
            Err(PredicateError::Types("an interval has no such part".into()))
        }
        _ => Function::new(move |it| Ok(Arc::new(intervals(it, 0).unary_opt::<_, Int64Type>(of))))
            .call([interval], Int64),
    }
}

/// Its length in whole units of so many nanoseconds.
pub(super) fn in_units(interval: Expr, unit_nanos: i64) -> Result<Expr> {
    let units = move |it: Interval| {
        let days = i64::from(it.months) * MONTH_DAYS + i64::from(it.days);
        let units = days
            .checked_mul(DAY_NANOS / unit_nanos)
            .and_then(|days| days.checked_add(it.nanoseconds / unit_nanos));
        units.ok_or_else(|| time::out_of_range(&Int64))
    };
    Function::new(move |it| Ok(Arc::new(intervals(it, 0).try_unary::<_, Int64Type, _>(units)?)))
        .call([interval], Int64)
}

fn counting(operands: Vec<Expr>, unit: Interval) -> Result<Expr> {
    let unit = Expr::literal(Arc::new(IntervalMonthDayNanoArray::from(vec![unit])), INTERVAL);
    multiply(unit, expect_all(operands, &[Int64])?.remove(0))
}

fn measuring(operands: Vec<Expr>, unit_micros: f64) -> Result<Expr> {
    let measure = Function::new(move |it| {
        let amounts = it.doubles(0);
        each(it, |row| times(Interval::new(0, 0, 1000), nearest(amounts.value(row) * unit_micros)?))
    });
    measure.call(expect_all(operands, &[Float64])?, INTERVAL)
}

fn times(interval: Interval, count: i64) -> Option<Interval> {
    let scaled = |it: i32| i64::from(it).checked_mul(count)?.try_into().ok();
    Some(Interval::new(
        scaled(interval.months)?,
        scaled(interval.days)?,
        interval.nanoseconds.checked_mul(count)?,
    ))
}

fn sign(kind: Arithmetic) -> i64 {
    if kind == Arithmetic::Add { 1 } else { -1 }
}

fn intervals<'a>(arguments: &'a Arguments, at: usize) -> &'a IntervalMonthDayNanoArray {
    arguments.arrays[at].as_primitive()
}

/// Computes an interval for each row in which no argument is null, and fails if there is none.
fn each(arguments: &Arguments, compute: impl Fn(usize) -> Option<Interval>) -> Result<ArrayRef> {
    let (nulls, mut results) = (arguments.nulls(), vec![Interval::ZERO; arguments.rows]);
    for row in (0..arguments.rows).filter(|&row| nulls.as_ref().is_none_or(|it| it.is_valid(row))) {
        results[row] = compute(row).ok_or_else(|| time::out_of_range(&INTERVAL))?;
    }
    Ok(Arc::new(IntervalMonthDayNanoArray::new(results.into(), nulls)))
}
