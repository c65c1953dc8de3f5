//! Functions of dates, timestamps and times. DataFusion's know nothing of `infinity`, end at the year
//! 2262 or 262,143, and have other result types and format codes.

use std::sync::Arc;

use DataType::{Date32, Float64, Int64, Interval, Time64, Timestamp, Utf8};
use arrow_array::builder::StringBuilder;
use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int64Type, IntervalMonthDayNanoType};
use arrow_schema::DataType;
use arrow_schema::TimeUnit::Microsecond;

use super::{Arguments, Binding, Function, intervals};
use crate::coerce::{convert, expect, expect_all, unify};
use crate::cost::Growth;
use crate::expr::{Expr, only};
use crate::text::Format;
use crate::time::{self, DAY_NANOS, Moment, Moments, SECOND_NANOS, civil, first_day, weekday};
use crate::types::{TIMESTAMP, instant};
use crate::{PredicateError, Result, excerpt};

/// `time_bucket` counts from this year's January, or from its first Monday.
const BUCKET_YEAR: i64 = 2000;
const BUCKET_MONDAY: i64 = 10_959;

#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    Millennium,
    Century,
    Decade,
    Year,
    Quarter,
    Month,
    Week,
    Day,
    Hour,
    Minute,
    Second,
    Millisecond,
    Microsecond,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    YearWeek,
    Epoch,
}

/// How long a part, or a bucket, is.
#[derive(Clone, Copy)]
enum Length {
    Months(i64),
    Nanos(i128),
}

pub fn binding(name: &str, count: usize) -> Option<Binding> {
    Some(match (name, count) {
        ("date_part" | "datepart", 2) => date_part,
        ("date_trunc" | "datetrunc", 2) => date_trunc,
        ("date_diff" | "datediff", 3) => |it| difference(it, boundaries_between),
        ("date_sub" | "datesub", 3) => |it| difference(it, whole_parts_between),
        ("time_bucket", 2) => time_bucket,
        ("epoch_ms", 1) => |it| match it[0].data_type {
            Int64 => {
                from_integers(it, TIMESTAMP, |it, row| it.integers(0).value(row).checked_mul(1000))
            }
            _ => since_1970(only(it), 1_000_000),
        },
        ("epoch_us", 1) => |it| since_1970(only(it), 1000),
        ("epoch_ns", 1) => |it| since_1970(only(it), 1),
        ("last_day", 1) => |it| {
            map(dated(only(it))?, Date32, true, |moment| {
                let (year, month, _) = civil(moment.finite()?.0);
                Moment::At { days: first_day(year, month + 1) - 1, nanos: 0 }.ticks(&Date32)
            })
        },
        ("make_date", 3) => |it| {
            from_integers(it, Date32, |it, row| {
                Moment::At { days: date_at(it, row)?, nanos: 0 }.ticks(&Date32)
            })
        },
        ("make_time", 3) => |it| {
            let operands = expect_all(it, &[Int64, Int64, Float64])?;
            each(operands, Time64(Microsecond), |it, row| Some(clock_at(it, 0, row)? / 1000))
        },
        ("make_timestamp", 1) => {
            |it| from_integers(it, TIMESTAMP, |it, row| Some(it.integers(0).value(row)))
        }
        ("make_timestamp", 6) => |it| {
            each(
                expect_all(it, &[Int64, Int64, Int64, Int64, Int64, Float64])?,
                TIMESTAMP,
                |it, row| {
                    Moment::At { days: date_at(it, row)?, nanos: clock_at(it, 3, row)? }
                        .ticks(&TIMESTAMP)
                },
            )
        },
        ("to_timestamp", 1) => |it| {
            each(expect_all(it, &[Float64])?, instant(Microsecond), |it, row| {
                intervals::nearest(it.doubles(0).value(row) * 1e6)
            })
        },
        ("dayname", 1) => |it| strftime(finite_date(only(it))?, "%A"),
        ("monthname", 1) => |it| strftime(finite_date(only(it))?, "%B"),
        ("strftime", 2) => |mut it| {
            let format = it.remove(usize::from(it[1].data_type == Utf8));
            strftime(only(it), format.constant_text("the format")?)
        },
        ("strptime", 2) => |it| strptime(it, false),
        ("try_strptime", 2) => |it| strptime(it, true),
        _ => return None,
    })
}

impl Part {
    /// Whether a function of this name gives the part of the same name.
    pub fn is_function(name: &str) -> bool {
        Part::of_function(name).is_some()
    }

    fn of_function(name: &str) -> Option<Part> {
        Some(match name {
            "millennium" => Part::Millennium,
            "century" => Part::Century,
            "decade" => Part::Decade,
            "year" => Part::Year,
            "quarter" => Part::Quarter,
            "month" => Part::Month,
            "week" | "weekofyear" => Part::Week,
            "day" | "dayofmonth" => Part::Day,
            "hour" => Part::Hour,
            "minute" => Part::Minute,
            "second" => Part::Second,
            "millisecond" => Part::Millisecond,
            "microsecond" => Part::Microsecond,
            "dayofweek" | "weekday" | "dow" => Part::DayOfWeek,
            "isodow" => Part::IsoDayOfWeek,
            "dayofyear" | "doy" => Part::DayOfYear,
            "isoyear" => Part::IsoYear,
            "yearweek" => Part::YearWeek,
            "epoch" => Part::Epoch,
            _ => return None,
        })
    }

    fn named(operand: &Expr) -> Result<Part> {
        let name = operand.constant_text("the part")?.to_lowercase();
        let full = match name.as_str() {
            "y" | "yr" | "yrs" => "year",
            "mon" | "mons" => "month",
            "w" => "week",
            "d" => "day",
            "h" | "hr" | "hrs" => "hour",
            "m" | "min" | "mins" => "minute",
            "s" | "sec" | "secs" => "second",
            "ms" => "millisecond",
            "us" => "microsecond",
            other => other.strip_suffix('s').unwrap_or(other),
        };
        Part::of_function(full).ok_or_else(|| PredicateError::Unsupported(excerpt(&name)))
    }

    fn length(self) -> Result<Length> {
        let nanos = |count: i64| Length::Nanos(count.into());
        Ok(match self {
            Part::Millennium => Length::Months(12_000),
            Part::Century => Length::Months(1200),
            Part::Decade => Length::Months(120),
            Part::Year => Length::Months(12),
            Part::Quarter => Length::Months(3),
            Part::Month => Length::Months(1),
            Part::Week => nanos(7 * DAY_NANOS),
            Part::Day => nanos(DAY_NANOS),
            Part::Hour => nanos(3600 * SECOND_NANOS),
            Part::Minute => nanos(60 * SECOND_NANOS),
            Part::Second => nanos(SECOND_NANOS),
            Part::Millisecond => nanos(1_000_000),
            Part::Microsecond => nanos(1000),
            _ => {
                return Err(PredicateError::Types("the part must be a unit, such as 'day'".into()));
            }
        })
    }

    /// For a part of a time of day. The seconds count among their own fractions.
    pub(super) fn of_clock(self, nanos: i64) -> Option<i64> {
        let (minutes, rest) = (nanos / (60 * SECOND_NANOS), nanos % (60 * SECOND_NANOS));
        Some(match self {
            Part::Hour => minutes / 60,
            Part::Minute => minutes % 60,
            Part::Second => rest / SECOND_NANOS,
            Part::Millisecond => rest / 1_000_000,
            Part::Microsecond => rest / 1000,
            _ => return None,
        })
    }

    fn of(self, moment: Moment) -> Option<i64> {
        let (days, nanos) = moment.finite()?;
        // There is no century zero.
        let period = |years: i64| match civil(days).0 {
            year @ 1.. => (year - 1) / years + 1,
            year => year / years - 1,
        };
        Some(match self {
            Part::Millennium => period(1000),
            Part::Century => period(100),
            Part::Decade => civil(days).0 / 10,
            Part::Year => civil(days).0,
            Part::Quarter => (civil(days).1 + 2) / 3,
            Part::Month => civil(days).1,
            Part::Week => time::iso_week(days).1,
            Part::Day => civil(days).2,
            Part::DayOfWeek => weekday(days + 1),
            Part::IsoDayOfWeek => weekday(days) + 1,
            Part::DayOfYear => time::day_of_year(days),
            Part::IsoYear => time::iso_week(days).0,
            Part::YearWeek => match time::iso_week(days) {
                (year @ 1.., week) => year * 100 + week,
                (year, week) => year * 100 - week,
            },
            _ => self.of_clock(nanos)?,
        })
    }
}

/// Requires a date or a timestamp.
pub(super) fn dated(operand: Expr) -> Result<Expr> {
    if let Date32 | Timestamp(..) = operand.data_type {
        Ok(operand)
    } else {
        expect(operand, &TIMESTAMP)
    }
}

fn finite_date(operand: Expr) -> Result<Expr> {
    map(dated(operand)?, Date32, true, |it| Some(it.finite()?.0))
}

/// A timestamp in microseconds, which has a zone if this has.
fn timestamp_like(operand: &Expr) -> DataType {
    if let Timestamp(_, Some(_)) = operand.data_type { instant(Microsecond) } else { TIMESTAMP }
}

/// A timestamp without its nanoseconds. A cast would round those, perhaps into the next year.
fn whole_micros(operand: Expr) -> Result<Expr> {
    let to = timestamp_like(&operand);
    if operand.data_type == to {
        return Ok(operand);
    }
    map(operand, to, false, |moment| match moment {
        Moment::At { days, nanos } => {
            Moment::At { days, nanos: nanos - nanos % 1000 }.ticks(&TIMESTAMP)
        }
        infinite => infinite.ticks(&TIMESTAMP),
    })
}

fn map(
    operand: Expr,
    to: DataType,
    is_lenient: bool,
    compute: impl Fn(Moment) -> Option<i64> + Send + Sync + 'static,
) -> Result<Expr> {
    let returns = to.clone();
    Function::new(move |it| time::map(&it.arrays[0], &to, is_lenient, &compute))
        .call([operand], returns)
}

/// A function that fails on a row for which `compute` has no value.
fn each(
    operands: Vec<Expr>,
    to: DataType,
    compute: fn(&Arguments, usize) -> Option<i64>,
) -> Result<Expr> {
    let returns = to.clone();
    Function::new(move |it| time::each((it.rows, it.nulls()), &to, false, |row| compute(it, row)))
        .call(operands, returns)
}

fn from_integers(
    operands: Vec<Expr>,
    to: DataType,
    compute: fn(&Arguments, usize) -> Option<i64>,
) -> Result<Expr> {
    each(expect_all(operands, &[Int64])?, to, compute)
}

fn date_at(arguments: &Arguments, row: usize) -> Option<i64> {
    let [year, month, day] = [0, 1, 2].map(|at| arguments.integers(at).value(row));
    time::date(year, month, day)
}

/// Nanoseconds since midnight, from three arguments that begin at `first`.
fn clock_at(arguments: &Arguments, first: usize, row: usize) -> Option<i64> {
    let [hour, minute] = [first, first + 1].map(|at| arguments.integers(at).value(row));
    let seconds = arguments.doubles(first + 2).value(row);
    ((0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..61.0).contains(&seconds))
        .then_some(())?;
    let micros = (seconds.fract() * 1e6).round() as i64;
    Some(((hour * 60 + minute) * 60 + seconds as i64) * SECOND_NANOS + micros * 1000)
        .filter(|&it| it <= DAY_NANOS)
}

fn date_part(mut operands: Vec<Expr>) -> Result<Expr> {
    let (part, operand) = (Part::named(&operands.remove(0))?, only(operands));
    match (part, &operand.data_type) {
        (_, Interval(_)) => intervals::part(part, operand),
        (Part::Epoch, Date32 | Time64(Microsecond)) => epoch(operand),
        (Part::Epoch, _) => epoch(whole_micros(dated(operand)?)?),
        (_, Time64(_)) if part.of_clock(0).is_none() => {
            Err(PredicateError::Types("a time has only hours, minutes and seconds".into()))
        }
        (_, Time64(_)) => map(operand, Int64, true, move |it| part.of(it)),
        _ => map(dated(operand)?, Int64, true, move |it| part.of(it)),
    }
}

/// For days or microseconds.
fn epoch(operand: Expr) -> Result<Expr> {
    let is_date = operand.data_type == Date32;
    let seconds =
        move |ticks: i64| if is_date { ticks as f64 * 86_400.0 } else { ticks as f64 / 1e6 };
    Function::new(move |it| {
        Ok(Arc::new(Moments::of(&it.arrays[0])?.finite().unary::<_, Float64Type>(seconds)))
    })
    .call([operand], Float64)
}

/// Counts units of so many nanoseconds, with halves rounded away from 1970.
fn since_1970(operand: Expr, unit_nanos: i64) -> Result<Expr> {
    let operand = match operand.data_type {
        Interval(_) => return intervals::in_units(operand, unit_nanos),
        Timestamp(..) if unit_nanos > 1 => whole_micros(operand)?,
        _ => dated(operand)?,
    };
    let tick_nanos = time::tick_nanos(&operand.data_type);
    let (factor, divisor) = (tick_nanos / unit_nanos, unit_nanos / tick_nanos);
    let units = move |ticks: i64| match factor {
        0 => Ok(ticks / divisor + ticks % divisor * 2 / divisor),
        _ => ticks.checked_mul(factor).ok_or_else(|| time::out_of_range(&Int64)),
    };
    Function::new(move |it| {
        Ok(Arc::new(Moments::of(&it.arrays[0])?.finite().try_unary::<_, Int64Type, _>(units)?))
    })
    .call([operand], Int64)
}

fn date_trunc(mut operands: Vec<Expr>) -> Result<Expr> {
    let (part, operand) = (Part::named(&operands.remove(0))?, dated(only(operands))?);
    let (length, to) = (part.length()?, timestamp_like(&operand));
    map(operand, to, false, move |moment| {
        let Some((days, nanos)) = moment.finite() else { return moment.ticks(&TIMESTAMP) };
        let (days, nanos) = match length {
            Length::Months(count) => (first_of_month(periods(days, count) * count), 0),
            _ if part == Part::Week => (days - weekday(days), 0),
            Length::Nanos(count) => (days, nanos - nanos % count as i64),
        };
        Moment::At { days, nanos }.ticks(&TIMESTAMP)
    })
}

/// The number of the period of so many months that a day is in. DuckDB rounds years towards zero.
fn periods(days: i64, months: i64) -> i64 {
    let (year, month, _) = civil(days);
    if months < 12 { (year * 12 + month - 1).div_euclid(months) } else { year / (months / 12) }
}

fn first_of_month(months: i64) -> i64 {
    first_day(months.div_euclid(12), months.rem_euclid(12) + 1)
}

fn total_nanos((days, nanos): (i64, i64)) -> i128 {
    i128::from(days) * i128::from(DAY_NANOS) + i128::from(nanos)
}

fn difference(
    mut operands: Vec<Expr>,
    count: fn(Length, [(i64, i64); 2], bool) -> i128,
) -> Result<Expr> {
    let length = Part::named(&operands.remove(0))?.length()?;
    let in_micros = |it: Expr| match it.data_type {
        Date32 => Ok(it),
        Time64(_) if matches!(length, Length::Nanos(it) if it < DAY_NANOS.into()) => Ok(it),
        // DuckDB rounds nanoseconds only if they have no zone.
        Timestamp(_, Some(_)) => convert(whole_micros(it)?, &TIMESTAMP),
        _ => convert(dated(it)?, &TIMESTAMP),
    };
    let has_zone = operands.iter().any(|it| timestamp_like(it) != TIMESTAMP);
    let has_text = operands.iter().any(Expr::is_string_literal);
    let operands = if has_text { unify(operands)? } else { operands };
    let operands = operands.into_iter().map(in_micros).collect::<Result<Vec<_>>>()?;
    let subtract = Function::new(move |it| {
        let [start, end] = [Moments::of(&it.arrays[0])?, Moments::of(&it.arrays[1])?];
        let ends = |row| Some([start.at(row).finite()?, end.at(row).finite()?]);
        let finite = (0..it.rows).map(|row| ends(row).is_some()).collect();
        let nulls = arrow_buffer::NullBuffer::union(it.nulls().as_ref(), Some(&finite));
        time::each((it.rows, nulls), &Int64, false, |row| {
            count(length, ends(row)?, has_zone).try_into().ok()
        })
    });
    subtract.call(unify(operands)?, Int64)
}

fn boundaries_between(length: Length, [start, end]: [(i64, i64); 2], _has_zone: bool) -> i128 {
    match length {
        // Unlike in `date_trunc`, quarters too are rounded towards the year zero.
        Length::Months(3) => (periods(end.0, 1) / 3 - periods(start.0, 1) / 3).into(),
        Length::Months(count) => (periods(end.0, count) - periods(start.0, count)).into(),
        Length::Nanos(count) => match count as i64 {
            week if week > DAY_NANOS => ((end.0 - start.0) / 7).into(),
            count => {
                i128::from(end.0 - start.0) * i128::from(DAY_NANOS / count)
                    + i128::from(end.1 / count - start.1 / count)
            }
        },
    }
}

fn whole_parts_between(length: Length, [start, end]: [(i64, i64); 2], has_zone: bool) -> i128 {
    match length {
        Length::Nanos(count) => (total_nanos(end) - total_nanos(start)) / count,
        // Only with a zone does DuckDB count backwards, which matters at the end of a month.
        _ if start > end && !has_zone => -whole_parts_between(length, [end, start], false),
        Length::Months(count) => {
            let months = periods(end.0, 1) - periods(start.0, 1);
            let reached = Moment::At { days: start.0, nanos: start.1 }.plus_months(months);
            let overshoots = reached.finite().cmp(&Some(end)) == end.cmp(&start);
            ((months - months.signum() * i64::from(overshoots)) / count).into()
        }
    }
}

fn time_bucket(mut operands: Vec<Expr>) -> Result<Expr> {
    let width = expect(operands.remove(0), &crate::types::INTERVAL)?;
    let width = width
        .constant()
        .and_then(|it| it.as_primitive::<IntervalMonthDayNanoType>().iter().next()?);
    let length = match width.map(|it| (it.months, total_nanos((it.days.into(), it.nanoseconds)))) {
        Some((months @ 1.., 0)) => Length::Months(months.into()),
        Some((0, nanos @ 1..)) => Length::Nanos(nanos),
        _ => {
            let why = "the width must be a constant, positive interval of either months or a fixed length";
            return Err(PredicateError::Types(why.into()));
        }
    };
    let operand = dated(only(operands))?;
    let to = if operand.data_type == Date32 { Date32 } else { timestamp_like(&operand) };
    map(operand, to.clone(), false, move |moment| {
        let Some((days, nanos)) = moment.finite() else { return moment.ticks(&to) };
        let start = match length {
            Length::Months(count) => {
                let months = periods(days, 1);
                Moment::At {
                    days: first_of_month(months - (months - BUCKET_YEAR * 12).rem_euclid(count)),
                    nanos: 0,
                }
            }
            Length::Nanos(count) => {
                let (past, day) = (
                    total_nanos((days - BUCKET_MONDAY, nanos)).rem_euclid(count),
                    i128::from(DAY_NANOS),
                );
                moment.plus(-(past / day) as i64, -(past % day) as i64)
            }
        };
        start.ticks(&to)
    })
}

fn strftime(operand: Expr, format: &str) -> Result<Expr> {
    let format = Format::parse(format, timestamp_like(&operand) != TIMESTAMP)?;
    let growth = Growth::Fixed(format.bytes_max());
    let write = Function::new(move |it| {
        let (moments, mut texts) = (Moments::of(&it.arrays[0])?, StringBuilder::new());
        let mut text = String::new();
        for row in 0..it.rows {
            text.clear();
            format.write(moments.at(row), &mut text);
            texts.append_option(it.arrays[0].is_valid(row).then_some(&text));
        }
        Ok(Arc::new(texts.finish()))
    });
    write.growing(growth).call([dated(operand)?], Utf8)
}

fn strptime(mut operands: Vec<Expr>, is_lenient: bool) -> Result<Expr> {
    let written = operands.remove(1).constant_text("the format")?.to_owned();
    let format = Format::parse(&written, false)?;
    let returns = format.type_read()?;
    let (to, constant_bytes) = (returns.clone(), format.bytes_max());
    let read = Function::new(move |it| {
        let read = |row| format.read(it.texts(0).value(row))?.ticks(&to);
        time::each((it.rows, it.nulls()), &to, is_lenient, read).map_err(|_| {
            PredicateError::Value(format!(
                "the text does not fit the format '{}'",
                excerpt(&written)
            ))
        })
    });
    Function { constant_bytes, ..read }.call(expect_all(operands, &[Utf8])?, returns)
}
