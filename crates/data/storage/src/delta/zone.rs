//! The time zone of a Delta table's writers. Spark computes a table's rules in the zone of its session, and once
//! logged partition values in it. Nothing in the table says which zone that was, so the user states it in a
//! property.

use std::borrow::Cow;

use chrono::NaiveDateTime;
use lazyjoin_model::{Failure, Scalar};
use lazyjoin_predicate::{Zone, excerpt};
use lazyjoin_protocol::Fault;

use super::statistics::partition_text;
use crate::Result;

pub(super) const ZONE_PROPERTY: &str = "lazyjoin.timeZone";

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

/// A partition value of the type `timestamp`, with its zone. Without one it is read as UTC.
pub(super) fn with_zone(text: &str, zone: Option<Zone>) -> Cow<'_, str> {
    let restated = zone.and_then(|zone| {
        let clock_time = NaiveDateTime::parse_from_str(text, "%Y-%m-%d %H:%M:%S%.f").ok()?;
        let micros = zone.instant(clock_time.and_utc().timestamp_micros(), None)?;
        partition_text(&Some(Scalar::Timestamp { micros, is_utc: true }))
    });
    restated.map_or(text.into(), Cow::Owned)
}
