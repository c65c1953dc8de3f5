//! Converts the dates and timestamps of Spark's legacy calendar to the proleptic Gregorian one.
//!
//! Spark 2, and any later Spark in the `LEGACY` rebase mode, counts days before 1582-10-15 in the
//! Julian calendar, and ignores the local mean time that most zones had before 1900. Only its footer
//! says so. Such values are converted as they are read, exactly as Spark converts them, so keys and
//! predicates see true dates, and the files of one table may differ. Every result is proleptic.

use parquet::file::metadata::KeyValue;

use crate::schema::{DAY_NANOS, Leaf, Number, SPARK_VERSION_KEY, Widening, find_value};

const DAY_SECONDS: i64 = 86_400;
const SECOND_NANOS: i64 = 1_000_000_000;

/// 1582-10-15, and the Julian 0001-01-01.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
const FIRST_JULIAN_DAY: i64 = -719_164;

/// From 1900-01-01 on, the two calendars agree in every time zone.
const AGREED_SECONDS: i64 = -2_208_988_800;

/// The shifts that Spark applies in each time zone. They are the same in Spark 3.5 and 4.1, but no
/// single edition of the tz database gives them, so they are listed.
const ZONES: &str = include_str!("zones.txt");

/// Which calendar a file uses, according to Spark's keys in its footer.
#[derive(Clone, Debug, Default)]
pub struct Calendar {
    /// Spark has one rebase mode for dates and timestamps, and another for INT96.
    is_legacy: bool,
    is_int96_legacy: bool,
    /// The writer's time zone, if the footer names a known one.
    zone: Option<Zone>,
}

/// The conversion of one leaf from the legacy calendar, which Spark calls rebasing.
#[derive(Clone, Debug)]
pub struct Rebase {
    unit_nanos: i64,
    zone: Option<Zone>,
}

/// One line of `zones.txt`. The default is UTC.
#[derive(Clone, Debug, Default, PartialEq)]
struct Zone {
    offset_seconds: i64,
    /// In order of time.
    periods: Vec<Period>,
}

/// Timestamps before `end_seconds`, and after the previous period, are shifted by `shift_seconds`.
#[derive(Clone, Debug, PartialEq)]
struct Period {
    end_seconds: i64,
    shift_seconds: i64,
}

impl Calendar {
    pub fn of(pairs: Option<&Vec<KeyValue>>) -> Calendar {
        let pairs = pairs.map_or(&[][..], Vec::as_slice);
        let Some(version) = find_value(pairs, SPARK_VERSION_KEY) else {
            return Calendar::default();
        };
        // Spark also compares versions as text.
        let is_legacy = |since, key| version < since || pairs.iter().any(|pair| pair.key == key);
        Calendar {
            is_legacy: is_legacy("3.0.0", "org.apache.spark.legacyDateTime"),
            is_int96_legacy: is_legacy("3.1.0", "org.apache.spark.legacyINT96"),
            zone: find_value(pairs, "org.apache.spark.timeZone").and_then(Zone::named),
        }
    }

    /// `None` if the values of this leaf are proleptic already.
    pub fn rebase(&self, stored: &Leaf) -> Option<Rebase> {
        let is_int96 = stored.number == Some(Number::Int96);
        let is_legacy = if is_int96 { self.is_int96_legacy } else { self.is_legacy };
        let unit_nanos = stored.epoch_unit_nanos.filter(|_| is_legacy)?;
        Some(Rebase { unit_nanos, zone: self.zone.clone() })
    }

    /// For a file that Spark would read by a declared schema. It then goes by the `declared` type, but for a date.
    pub fn rebase_as(&self, stored: &Leaf, declared: &Leaf, widening: Widening) -> Option<Rebase> {
        let factor = if let Widening::Multiply(it) = widening { it.as_i128() as i64 } else { 1 };
        let epoch_unit_nanos = match stored.epoch_unit_nanos {
            Some(DAY_NANOS) => Some(DAY_NANOS),
            own => declared.epoch_unit_nanos.map(|unit| own.unwrap_or(unit.saturating_mul(factor))),
        };
        self.rebase(&Leaf { epoch_unit_nanos, ..stored.clone() })
    }
}

impl Rebase {
    /// Whether a stored value is so late that the calendars agree on it.
    #[inline]
    pub fn is_unaffected(&self, stored: i128) -> bool {
        stored * i128::from(self.unit_nanos) >= i128::from(AGREED_SECONDS * SECOND_NANOS)
    }

    /// The value in the proleptic calendar. Returns `None` if that would depend on the time zone of
    /// the JVM that reads the file.
    pub fn apply(&self, stored: i128) -> Option<i128> {
        if self.is_unaffected(stored) {
            return Some(stored);
        }
        if self.unit_nanos == DAY_NANOS {
            return Some(stored + i128::from(julian_shift_days(stored.try_into().ok()?)));
        }
        let units_per_second = i128::from(SECOND_NANOS / self.unit_nanos);
        let seconds = stored.div_euclid(units_per_second).try_into().ok()?;
        Some(stored + i128::from(self.zone.as_ref()?.shift_seconds(seconds)?) * units_per_second)
    }
}

impl Zone {
    fn named(name: &str) -> Option<Zone> {
        let name = if ["Z", "+00:00"].contains(&name) { "UTC" } else { name };
        let mut lines = ZONES.lines().filter(|it| !it.starts_with('#')).map(|it| it.split(' '));
        let mut rule = lines.find_map(|mut words| {
            words.next()?.split(',').any(|known| known == name).then_some(words)
        })?;
        let offset_seconds = rule.next()?.parse().ok()?;
        let period = |text: &str| {
            let (end, shift) = text.split_once(':')?;
            Some(Period { end_seconds: end.parse().ok()?, shift_seconds: shift.parse().ok()? })
        };
        Some(Zone { offset_seconds, periods: rule.map(period).collect::<Option<_>>()? })
    }

    /// The seconds to add to a stored timestamp. Returns `None` before the year 1 in any zone but
    /// UTC, because Spark then asks the JVM.
    fn shift_seconds(&self, stored: i64) -> Option<i64> {
        let day = (stored + self.offset_seconds).div_euclid(DAY_SECONDS);
        let period = self.periods.iter().find(|period| stored < period.end_seconds);
        (day >= FIRST_JULIAN_DAY || *self == Zone::default())
            .then(|| julian_shift_days(day) * DAY_SECONDS + period.map_or(0, |it| it.shift_seconds))
    }
}

/// The days to add to a day of the legacy calendar to reach the proleptic day with the same year,
/// month and day of the month.
fn julian_shift_days(day: i64) -> i64 {
    // The years begin in March here, so that a leap day is the last of its year.
    const MARCH_OF_YEAR_ZERO: i64 = -719_470;
    let year = (4 * (day - MARCH_OF_YEAR_ZERO) + 3).div_euclid(1461);
    if day < FIRST_GREGORIAN_DAY { 2 - year.div_euclid(100) + year.div_euclid(400) } else { 0 }
}
