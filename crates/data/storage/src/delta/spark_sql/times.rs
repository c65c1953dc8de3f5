//! Spells out each step of an expression at which Spark uses its session's time zone. DuckDB's dialect would
//! take those in UTC. An *instant* is Spark's `timestamp`, and a *clock time* its `timestamp_ntz`.

use std::sync::LazyLock;

use arrow_schema::DataType;
use regex::Regex;
use sqlparser::ast::{BinaryOperator as Op, Expr};

use super::{Result, Translator, interval_parts};

/// A translated literal of text, with whatever follows its date and time of day.
static LITERAL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^\(*' *[\d-]+(?:[ T][\d:.]+)? *([^']*)'\)*$").expect("it is valid")
});

impl Translator {
    pub(super) fn is_instant(&self, text: &str) -> bool {
        matches!(self.kind(text), DataType::Timestamp(_, Some(_)))
    }

    /// Anything but an instant stays as it is.
    pub(super) fn clock_time(&self, text: &str) -> String {
        match self.is_instant(text) {
            true => self.in_zone("spark_clock_time", text),
            false => text.into(),
        }
    }

    /// `clock_time` is made from that of the instant `like`, whose offset it keeps if it can.
    pub(super) fn instant_like(&self, clock_time: &str, like: &str) -> String {
        self.in_zone("spark_instant", &format!("CAST({clock_time} AS TIMESTAMP), {like}"))
    }

    /// Casts a date, a clock time or text to an instant.
    pub(super) fn instant(&self, text: &str) -> Option<String> {
        let in_utc = self.cast_in_utc(text.into(), "timestamp")?;
        let in_zone = || self.in_zone("spark_instant", &format!("CAST({in_utc} AS TIMESTAMP)"));
        Some(match (self.kind(text), LITERAL.captures(text)) {
            (DataType::Utf8, Some(literal)) if literal[1].is_empty() => in_zone(),
            (DataType::Utf8, None) => format!(
                "CASE WHEN regexp_full_match({text}, '[0-9-]+([ T][0-9:.]+)?') THEN {} ELSE {in_utc} END",
                in_zone()
            ),
            (DataType::Date32 | DataType::Timestamp(_, None), _) => in_zone(),
            _ => in_utc,
        })
    }

    /// Beside an instant, a date, a clock time or text becomes one too.
    pub(super) fn meeting_times(&self, texts: Vec<String>) -> Vec<String> {
        let has_instant = texts.iter().any(|it| self.is_instant(it));
        let converted = |text: String| match self.kind(&text) {
            DataType::Utf8 | DataType::Date32 | DataType::Timestamp(_, None) if has_instant => {
                self.instant(&text).unwrap_or(text)
            }
            _ => text,
        };
        texts.into_iter().map(converted).collect()
    }

    /// Spark adds days and months to an instant, and subtracts two instants, by the zone's clocks.
    pub(super) fn sum(&self, left: &Expr, op: &Op, right: &Expr) -> Result<Option<String>> {
        if *op == Op::Plus && literal_interval(left).is_some() && literal_interval(right).is_none()
        {
            return self.sum(right, op, left);
        }
        let [mut time, other]: [String; 2] =
            self.meeting([left, right])?.try_into().expect("there are two");
        let length = literal_interval(right).map(|(count, unit)| (count, per_day(unit), unit));
        if matches!((self.kind(&time), length), (DataType::Date32, Some((_, Some(_), _)))) {
            time = self.instant(&time).expect("a date can be cast");
        }
        let moved =
            |by: &str| self.instant_like(&format!("{} {op} {by}", self.clock_time(&time)), &time);
        Ok(match (self.is_instant(&time), self.is_instant(&other), length) {
            (false, false, _) => Some(format!("{time} {op} {other}")),
            (true, true, _) => {
                Some(format!("{} {op} {}", self.clock_time(&time), self.clock_time(&other)))
            }
            (true, _, Some((count, Some(per_day), unit))) => {
                let time = match count / per_day {
                    0 => time.clone(),
                    days => moved(&format!("INTERVAL '{days} day'")),
                };
                Some(format!("{time} {op} INTERVAL '{} {unit}'", count % per_day))
            }
            (true, _, Some(_)) => Some(moved(&other)),
            // An interval that is computed cannot be taken apart here.
            _ => (self.used_zone() == "UTC").then(|| format!("{time} {op} {other}")),
        })
    }

    fn in_zone(&self, function: &str, arguments: &str) -> String {
        format!("{function}('{}', {arguments})", self.used_zone())
    }

    fn used_zone(&self) -> &str {
        self.uses_zone.set(true);
        &self.zone
    }
}

fn literal_interval(expr: &Expr) -> Option<(u64, &'static str)> {
    match expr {
        Expr::Nested(inner) => literal_interval(inner),
        Expr::Interval(_) => interval_parts(&expr.to_string()),
        _ => None,
    }
}

/// How many of a unit that is shorter than a day make one.
fn per_day(unit: &str) -> Option<u64> {
    Some(match unit {
        "hour" => 24,
        "minute" => 1440,
        "second" => 86_400,
        "millisecond" => 86_400_000,
        "microsecond" => 86_400_000_000,
        _ => return None,
    })
}
