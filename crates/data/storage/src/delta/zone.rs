//! The time zone of a Delta table's writers. Spark computes a table's rules in the zone of its session, and once
//! logged partition values in it. Nothing in the table says which zone that was, so the user states it in a
//! property, or after the name of a table that is only read.

use std::borrow::Cow;

use chrono::{NaiveDate, NaiveDateTime, NaiveTime};
use lazyjoin_model::{Failure, Scalar};
use lazyjoin_predicate::{Zone, excerpt};
use lazyjoin_protocol::Fault;

use super::statistics::partition_text;
use crate::Result;

pub(super) const ZONE_PROPERTY: &str = "lazyjoin.timeZone";
/// What precedes a zone at the end of a table's name.
const ZONE_LABEL: &str = "@tz=";
/// Java, and so Spark, allows no zone to be further from UTC.
pub(super) const OFFSET_MICROS_MAX: i64 = 18 * 3_600_000_000;

/// `name` is the value of the property, if the table has it.
pub(super) fn stated(name: Option<&str>) -> Result<Option<Zone>> {
    let unknown = |name| {
        Fault::Unreadable(format!(
            "the table's `{ZONE_PROPERTY}` is `{}`, and not a time zone such as UTC or Europe/Paris",
            excerpt(name)
        ))
    };
    name.map(|it| Zone::named(it).ok_or_else(|| unknown(it))).transpose()
}

/// Refuses the rule `what` in a table that states no zone.
pub(super) fn unstated(what: &str) -> Fault {
    Failure::BadJoin(format!(
        "{what} depends on a time zone; state that of the table's other writers and readers, as with \
         ALTER TABLE … SET TBLPROPERTIES ('{ZONE_PROPERTY}' = 'UTC')"
    ))
    .into()
}

/// Splits `TABLE@tz=Europe/Paris` into the table and the name of the zone.
pub fn split_zone(name: &str) -> (&str, Option<&str>) {
    let split = name.rsplit_once(ZONE_LABEL);
    split.map_or((name, None), |(table, zone)| (table.trim_end_matches('/'), Some(zone)))
}

/// The zone that [`split_zone`] has found.
pub(super) fn named(name: &str) -> Result<Zone> {
    Zone::named(name).ok_or_else(|| {
        let name = excerpt(name);
        Fault::Unreadable(format!("`{name}` is not a time zone such as UTC or Europe/Paris"))
    })
}

/// A partition value that is a clock time in an unknown zone. It has that time as if it were in UTC.
pub(super) struct Zoneless {
    pub micros: i64,
}

impl Zoneless {
    /// Refuses to read the value `text` of this `column`.
    pub fn unreadable(column: &str, text: &str) -> Fault {
        Fault::Unreadable(format!(
            "{}, or put {ZONE_LABEL}UTC after its name",
            Zoneless::reason(column, text)
        ))
    }

    /// Refuses to guess whether it is a partition that the job replaces.
    pub fn irreplaceable(column: &str, text: &str) -> Fault {
        let reason = Zoneless::reason(column, text);
        Failure::BadJoin(format!("cannot tell which partitions to replace: {reason}")).into()
    }

    fn reason(column: &str, text: &str) -> String {
        format!(
            "the Delta log has `{}` in `{column}` with no time zone; give the zone of its writer, \
             as with the table property '{ZONE_PROPERTY}' = 'UTC'",
            excerpt(text)
        )
    }
}

/// A partition value of the type `timestamp`, spelt so that it is right if it is read in UTC.
pub(super) fn in_utc(
    text: &str,
    zone: Option<Zone>,
) -> std::result::Result<Cow<'_, str>, Zoneless> {
    let Some(clock_time) = clock_time(text).filter(|_| !is_padded(text)) else {
        return Ok(text.into());
    };
    let micros = clock_time.and_utc().timestamp_micros();
    let zone = zone.ok_or(Zoneless { micros })?;
    let instant =
        zone.instant(micros, None).map(|micros| Scalar::Timestamp { micros, is_utc: true });
    partition_text(&instant).map(Cow::Owned).ok_or(Zoneless { micros })
}

/// `None` if the text has a zone, or is no time at all.
fn clock_time(text: &str) -> Option<NaiveDateTime> {
    let (day, time) = text.split_once([' ', 'T', 't']).unwrap_or((text, "00:00"));
    let formats = ["%H:%M:%S%.f", "%H:%M", "%H%M%S"];
    let time = formats.into_iter().find_map(|it| NaiveTime::parse_from_str(time, it).ok())?;
    Some(day.parse::<NaiveDate>().ok()?.and_time(time))
}

/// Whether its fraction of a second is padded to six digits. Writers that do so, such as delta-rs, log UTC.
/// Spark logs local time, and drops every trailing zero.
fn is_padded(text: &str) -> bool {
    text.rsplit_once('.').is_some_and(|(_, digits)| digits.len() == 6 && digits.ends_with('0'))
}
