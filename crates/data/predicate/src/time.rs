//! The calendar, and casts of dates and times. Arrow and DataFusion know nothing of `infinity`, which is
//! the greatest value of a date or a timestamp, and give null for distant years and for `24:00:00`.
//!
//! The calendar is the proleptic Gregorian one, and the only zone is UTC.

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{Array, ArrayRef, Int64Array};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use arrow_schema::DataType::{self, *};
use arrow_schema::TimeUnit;

use crate::{PredicateError, Result, types};

pub const SECOND_NANOS: i64 = 1_000_000_000;
pub const DAY_NANOS: i64 = 86_400 * SECOND_NANOS;
/// The calendar repeats every 400 years, counted here from 1 March of the year 0.
const ERA_DAYS: i64 = 146_097;
const DAYS_BEFORE_1970: i64 = 719_468;

/// A date, a timestamp or a time of day.
#[derive(Clone, Copy)]
pub enum Moment {
    /// Days since 1970, and nanoseconds since that day's midnight.
    At {
        days: i64,
        nanos: i64,
    },
    Infinite {
        sign: i64,
    },
}

impl Moment {
    #[inline(always)]
    fn of(ticks: i64, data_type: &DataType) -> Moment {
        // Each unit has its own arm, since a division by a constant is several times quicker.
        let within = |tick_nanos: i64| Moment::At {
            days: ticks.div_euclid(DAY_NANOS / tick_nanos),
            nanos: ticks.rem_euclid(DAY_NANOS / tick_nanos) * tick_nanos,
        };
        match data_type {
            Time64(_) => Moment::At { days: 0, nanos: ticks.saturating_mul(tick_nanos(data_type)) },
            _ if ticks.unsigned_abs() == infinity(data_type) as u64 => {
                Moment::Infinite { sign: ticks.signum() }
            }
            Date32 => within(DAY_NANOS),
            Timestamp(TimeUnit::Nanosecond, _) => within(1),
            _ => within(1000),
        }
    }

    /// Its days and nanoseconds.
    pub fn finite(self) -> Option<(i64, i64)> {
        if let Moment::At { days, nanos } = self { Some((days, nanos)) } else { None }
    }

    /// The number that stands for it in the type `to`, if it is in that type's range. Nanoseconds are
    /// rounded to microseconds, with halves away from 1970.
    pub fn ticks(self, to: &DataType) -> Option<i64> {
        let (days, nanos) = match (self, to) {
            (Moment::Infinite { .. }, Time64(_)) => return None,
            (Moment::Infinite { sign }, _) => return Some(sign * infinity(to)),
            (Moment::At { days, .. }, Date32) => (days, 0),
            (Moment::At { days, nanos }, _) => (days, nanos),
        };
        let tick_nanos = tick_nanos(to);
        let half = (tick_nanos - i64::from(days < 0)) / 2;
        let within_day = nanos.checked_add(half)?.div_euclid(tick_nanos);
        let ticks = i128::from(days) * i128::from(DAY_NANOS / tick_nanos) + i128::from(within_day);
        (ticks.abs() < infinity(to).into()).then_some(ticks as i64)
    }

    /// A day that the later month lacks becomes that month's last.
    pub fn plus_months(self, count: i64) -> Moment {
        let (Moment::At { days, nanos }, true) = (self, count != 0) else { return self };
        let (year, month, day) = civil(days);
        let months = year * 12 + month - 1 + count;
        let (year, month) = (months.div_euclid(12), months.rem_euclid(12) + 1);
        Moment::At {
            days: (first_day(year, month) + day).min(first_day(year, month + 1)) - 1,
            nanos,
        }
    }

    pub fn plus(self, more_days: i64, more_nanos: i64) -> Moment {
        let Moment::At { days, nanos } = self else { return self };
        let nanos = nanos + more_nanos % DAY_NANOS;
        let carried = more_nanos / DAY_NANOS + nanos.div_euclid(DAY_NANOS);
        Moment::At {
            days: days.saturating_add(more_days).saturating_add(carried),
            nanos: nanos.rem_euclid(DAY_NANOS),
        }
    }
}

pub fn is_moment(data_type: &DataType) -> bool {
    matches!(data_type, Date32 | Timestamp(..) | Time64(_))
}

/// Whether the first value is a date or a timestamp that is at most `-infinity`. As in DuckDB, the least of each type
/// is below that and yet finite, so a cast does not keep the order of those two.
pub fn is_least_or_next(values: &dyn Array) -> bool {
    let own = values.data_type();
    matches!(own, Date32 | Timestamp(..))
        && Moments::of(values).is_ok_and(|it| it.ticks.value(0) <= -infinity(own))
}

/// An array of dates, timestamps or times.
pub struct Moments {
    pub ticks: Int64Array,
    data_type: DataType,
}

impl Moments {
    pub fn of(values: &dyn Array) -> Result<Moments> {
        let ticks = arrow_cast::cast(values, &Int64)?.as_primitive::<Int64Type>().clone();
        Ok(Moments { ticks, data_type: values.data_type().clone() })
    }

    #[inline(always)]
    pub fn at(&self, row: usize) -> Moment {
        Moment::of(self.ticks.value(row), &self.data_type)
    }

    /// The ticks, with nulls for the infinities.
    pub fn finite(self) -> Int64Array {
        let infinity = infinity(&self.data_type) as u64;
        match self.ticks.values().iter().all(|it| it.unsigned_abs() != infinity) {
            true => self.ticks,
            false => self.ticks.unary_opt(|it| (it.unsigned_abs() != infinity).then_some(it)),
        }
    }
}

/// Casts between dates, timestamps and times of day.
pub fn cast(values: &dyn Array, to: &DataType, is_lenient: bool) -> Result<ArrayRef> {
    // The least value can be kept, though no computation may give it.
    if matches!((values.data_type(), to), (Timestamp(own, _), Timestamp(unit, _)) if own == unit)
        || values.data_type() == to
    {
        return typed(Moments::of(values)?.ticks, to);
    }
    let is_time_of_timestamp = matches!((values.data_type(), to), (Timestamp(..), Time64(_)));
    // What is rounded up to midnight starts the next day.
    let rounded =
        Timestamp(if let Time64(unit) = to { *unit } else { TimeUnit::Microsecond }, None);
    let round = |moment: Moment| match tick_nanos(values.data_type()) < tick_nanos(&rounded) {
        true => Some(Moment::of(moment.ticks(&rounded)?, &rounded)),
        false => Some(moment),
    };
    map(values, to, is_lenient, |moment| match is_time_of_timestamp {
        true => match round(moment)? {
            Moment::At { nanos, .. } => Moment::At { days: 0, nanos }.ticks(to),
            Moment::Infinite { .. } => None,
        },
        false => moment.ticks(to),
    })
}

/// The day of the week, from 0 for Monday. 1970 began on a Thursday.
pub fn weekday(days: i64) -> i64 {
    (days + 3).rem_euclid(7)
}

/// Counted from one.
pub fn day_of_year(days: i64) -> i64 {
    days - first_day(civil(days).0, 1) + 1
}

/// The ISO year and week. A week belongs to the year of its Thursday.
pub fn iso_week(days: i64) -> (i64, i64) {
    let thursday = days - weekday(days) + 3;
    (civil(thursday).0, (day_of_year(thursday) + 6) / 7)
}

/// Days since 1970, if there is such a date.
pub fn date(year: i64, month: i64, day: i64) -> Option<i64> {
    (i32::try_from(year).is_ok() && (1..=12).contains(&month)).then_some(())?;
    let first = first_day(year, month);
    (1..=first_day(year, month + 1) - first).contains(&day).then(|| first + day - 1)
}

/// The year, month and day of so many days since 1970.
pub fn civil(days: i64) -> (i64, i64, i64) {
    let estimate = ((days + DAYS_BEFORE_1970) * 400).div_euclid(ERA_DAYS);
    let year = (estimate - 1..=estimate + 1).rfind(|&year| first_day(year, 1) <= days);
    let year = year.expect("the estimate is off by at most a year");
    let month = (days - first_day(year, 1)) / 31 + 1;
    let month = month + i64::from(first_day(year, month + 1) <= days);
    (year, month, days - first_day(year, month) + 1)
}

/// Days from 1970 to the first of a month. Month 13 is the next January.
pub fn first_day(year: i64, month: i64) -> i64 {
    // Years that begin in March have their leap day at the end.
    let (year, month) = if month <= 2 { (year - 1, month + 9) } else { (year, month - 3) };
    let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
    year * 365 + leap_days + (153 * month + 2) / 5 - DAYS_BEFORE_1970
}

/// The nanoseconds that one stands for in a date, a timestamp or a time.
pub fn tick_nanos(data_type: &DataType) -> i64 {
    match data_type {
        Date32 => DAY_NANOS,
        Timestamp(TimeUnit::Nanosecond, _) | Time64(TimeUnit::Nanosecond) => 1,
        _ => 1000,
    }
}

/// Gives numbers the type `to`.
pub fn typed(ticks: Int64Array, to: &DataType) -> Result<ArrayRef> {
    Ok(arrow_cast::cast(&ticks, to)?)
}

fn infinity(data_type: &DataType) -> i64 {
    if *data_type == Date32 { i32::MAX.into() } else { i64::MAX }
}

/// As [`each`], for a function of one date, timestamp or time.
pub fn map(
    values: &dyn Array,
    to: &DataType,
    is_lenient: bool,
    compute: impl Fn(Moment) -> Option<i64>,
) -> Result<ArrayRef> {
    let moments = Moments::of(values)?;
    each((values.len(), values.nulls().cloned()), to, is_lenient, |row| compute(moments.at(row)))
}

/// Computes a number of the type `to` for each row that is not null. Where there is none, the row
/// becomes null if `is_lenient`, and is an error otherwise.
pub fn each(
    (rows, nulls): (usize, Option<NullBuffer>),
    to: &DataType,
    is_lenient: bool,
    compute: impl Fn(usize) -> Option<i64>,
) -> Result<ArrayRef> {
    let mut results = vec![0; rows];
    let present = NullBuffer::new(BooleanBuffer::collect_bool(rows, |row| {
        nulls.as_ref().is_none_or(|it| it.is_valid(row))
            && compute(row).map(|result| results[row] = result).is_some()
    }));
    if !is_lenient && present.null_count() > nulls.map_or(0, |it| it.null_count()) {
        return Err(out_of_range(to));
    }
    typed(Int64Array::new(results.into(), Some(present).filter(|it| it.null_count() > 0)), to)
}

pub fn out_of_range(of: &DataType) -> PredicateError {
    PredicateError::Value(format!("it is out of range for {}", types::name(of)))
}
