//! Converts between instants and the clock times of a zone, as Spark does. Only the rules of Delta tables are
//! translated into these functions, which DuckDB does not have.

use arrow_array::timezone::Tz;
use arrow_schema::DataType;
use arrow_schema::TimeUnit::Microsecond;
use chrono::{DateTime, Offset, TimeZone};

use super::{Binding, Function};
use crate::coerce::expect_all;
use crate::expr::Expr;
use crate::time::{self, Moments, civil, first_day, weekday};
use crate::types::{TIMESTAMP, instant};
use crate::{PredicateError, Result, excerpt};

const DAY_MICROS: i64 = time::DAY_NANOS / 1000;
/// The library lists each change of a zone's clocks until this year.
const LISTED_YEAR_MAX: i64 = 2090;
/// What Java, and so Spark, takes these for. The library itself knows `EST`, `HST` and `MST`.
const ABBREVIATIONS: [(&str, &str); 25] = [
    ("ACT", "Australia/Darwin"),
    ("AET", "Australia/Sydney"),
    ("AGT", "America/Argentina/Buenos_Aires"),
    ("ART", "Africa/Cairo"),
    ("AST", "America/Anchorage"),
    ("BET", "America/Sao_Paulo"),
    ("BST", "Asia/Dhaka"),
    ("CAT", "Africa/Harare"),
    ("CNT", "America/St_Johns"),
    ("CST", "America/Chicago"),
    ("CTT", "Asia/Shanghai"),
    ("EAT", "Africa/Addis_Ababa"),
    ("ECT", "Europe/Paris"),
    ("IET", "America/Indiana/Indianapolis"),
    ("IST", "Asia/Kolkata"),
    ("JST", "Asia/Tokyo"),
    ("MIT", "Pacific/Apia"),
    ("NET", "Asia/Yerevan"),
    ("NST", "Pacific/Auckland"),
    ("PLT", "Asia/Karachi"),
    ("PNT", "America/Phoenix"),
    ("PRT", "America/Puerto_Rico"),
    ("PST", "America/Los_Angeles"),
    ("SST", "Pacific/Guadalcanal"),
    ("VST", "Asia/Ho_Chi_Minh"),
];

/// Its times are in microseconds since 1970.
#[derive(Clone, Copy)]
pub struct Zone(Tz);

impl Zone {
    /// From a name such as `Europe/Paris` or `PST`, or an offset such as `+02:00` or `GMT+8`.
    pub fn named(name: &str) -> Option<Zone> {
        let name = ABBREVIATIONS.iter().find(|it| it.0 == name).map_or(name, |it| it.1);
        name.parse().ok().or_else(|| full_offset(name)?.parse().ok()).map(Zone)
    }

    fn clock_time(self, instant: i64) -> Option<i64> {
        instant.checked_add(self.offset(instant)?)
    }

    /// A clock time that occurs twice has the offset of the instant `like`, or else is the earlier one. One
    /// that is skipped moves on by the length of the gap.
    pub fn instant(self, clock_time: i64, like: Option<i64>) -> Option<i64> {
        let [before, after] = [-DAY_MICROS, DAY_MICROS].map(|it| clock_time.saturating_add(it));
        let with_offset_of = |other| clock_time.checked_sub(self.offset(other)?);
        let mut candidates = like.into_iter().chain([before, after]).filter_map(with_offset_of);
        let exact = candidates.find(|&it| self.clock_time(it) == Some(clock_time));
        exact.or_else(|| with_offset_of(before))
    }

    fn offset(self, mut instant: i64) -> Option<i64> {
        let year = civil(instant.div_euclid(DAY_MICROS)).0;
        if year > LISTED_YEAR_MAX {
            let calendar = |year| [1, 3].map(|month| weekday(first_day(year, month)));
            let twin = (0..=LISTED_YEAR_MAX).rfind(|&it| calendar(it) == calendar(year))?;
            instant -= (first_day(year, 1) - first_day(twin, 1)) * DAY_MICROS;
        }
        let time = DateTime::from_timestamp_micros(instant)?.naive_utc();
        Some(i64::from(self.0.offset_from_utc_datetime(&time).fix().local_minus_utc()) * 1_000_000)
    }
}

/// Spark also takes an offset with a prefix, or with single digits.
fn full_offset(name: &str) -> Option<String> {
    let offset = ["GMT", "UTC", "UT"].iter().find_map(|it| name.strip_prefix(it)).unwrap_or(name);
    let offset = if matches!(name, "Z" | "UT") { "+0" } else { offset };
    let (sign, digits) = offset.split_at_checked(1).filter(|it| matches!(it.0, "+" | "-"))?;
    let parts = Vec::from_iter(digits.split(':').map(|it| match it.len() {
        1 => format!("0{it}"),
        _ => it.into(),
    }));
    Some(format!("{sign}{}", parts.join(":")))
}

/// The first argument of each is the zone's name.
pub(super) fn binding(name: &str, count: usize) -> Option<Binding> {
    Some(match (name, count) {
        ("spark_clock_time", 2) => {
            |it| convert(it, &[instant(Microsecond)], TIMESTAMP, |zone, it, _| zone.clock_time(it))
        }
        ("spark_instant", 2 | 3) => |it| {
            let from = &[TIMESTAMP, instant(Microsecond)][..it.len() - 1];
            convert(it, from, instant(Microsecond), Zone::instant)
        },
        _ => return None,
    })
}

fn convert(
    mut operands: Vec<Expr>,
    from: &[DataType],
    to: DataType,
    compute: fn(Zone, i64, Option<i64>) -> Option<i64>,
) -> Result<Expr> {
    let name = operands.remove(0).constant_text("the zone")?.to_owned();
    let unknown = || PredicateError::Types(format!("`{}` is no time zone", excerpt(&name)));
    let (zone, returns) = (Zone::named(&name).ok_or_else(unknown)?, to.clone());
    let kernel = Function::new(move |it| {
        let ticks = it.arrays.iter().map(|it| Ok(Moments::of(it)?.ticks));
        let ticks = ticks.collect::<Result<Vec<_>>>()?;
        time::each((it.rows, it.nulls()), &to, false, |row| {
            compute(zone, ticks[0].value(row), ticks.get(1).map(|it| it.value(row)))
        })
    });
    kernel.call(expect_all(operands, from)?, returns)
}
