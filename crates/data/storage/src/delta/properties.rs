//! Shows `delta_kernel` a table's properties in the only spelling that it understands.
//!
//! Spark stores a value as it was typed, such as `True` or `30 days`. The kernel would silently take the default for it.

use std::sync::Arc;
use std::time::Duration;

use delta_kernel::table_configuration::TableConfiguration;
use delta_kernel::{Snapshot, SnapshotRef};
use serde_json::{Value, from_value, to_value};

use super::log::{guarded, unreadable};
use crate::Result;

/// A retention that is longer, or cannot be read, keeps everything. The kernel refuses one that reaches before 1970.
const RETENTION_MAX: Duration = Duration::from_secs(50 * 365 * 24 * 3600);
const WORDS: [&str; 7] = ["true", "false", "none", "name", "id", "classic", "v2"];

pub(super) fn respelt(snapshot: &SnapshotRef) -> Result<SnapshotRef> {
    let stated = snapshot.table_configuration();
    let changes =
        Vec::from_iter(stated.metadata().configuration().iter().filter_map(|(key, value)| {
            Some((key, plain_spelling(key, value).filter(|it| it != value)?))
        }));
    if changes.is_empty() {
        return Ok(snapshot.clone());
    }
    restated(snapshot, stated.protocol(), |properties| {
        changes.into_iter().for_each(|(key, value)| properties[key] = value.into());
    })
}

/// The same version, as if it had this protocol and other properties. Nothing in the log changes.
pub(super) fn restated(
    snapshot: &Snapshot,
    protocol: impl serde::Serialize,
    change: impl FnOnce(&mut Value),
) -> Result<SnapshotRef> {
    let mut metadata = to_value(snapshot.table_configuration().metadata()).map_err(unreadable)?;
    change(&mut metadata["configuration"]);
    guarded(|| {
        let (metadata, protocol) = (from_value(metadata)?, from_value(to_value(protocol)?)?);
        let (root, version) = (snapshot.table_root().clone(), snapshot.version());
        let configuration = TableConfiguration::try_new(metadata, protocol, root, version)?;
        Snapshot::new(snapshot.log_segment().clone(), configuration).map(Arc::new)
    })
}

fn plain_spelling(key: &str, value: &str) -> Option<String> {
    let (name, value) = (key.strip_prefix("delta.")?, value.trim().to_lowercase());
    if name.ends_with("RetentionDuration") {
        let time = humantime::parse_duration(value.trim_start_matches("interval").trim());
        let seconds = time.unwrap_or(RETENTION_MAX).min(RETENTION_MAX).as_secs();
        return Some(format!("interval {seconds} seconds"));
    }
    WORDS.contains(&&*value).then_some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_retention_keeps_at_least_what_it_says() {
        let spelling = |text| plain_spelling("delta.deletedFileRetentionDuration", text).unwrap();
        for text in ["30 days", "720 hours", "INTERVAL 30 DAYS", "interval 1 week 23 days"] {
            assert_eq!(spelling(text), "interval 2592000 seconds", "{text}");
        }
        for text in ["interval '30' day", "36500 days"] {
            assert_eq!(spelling(text), "interval 1576800000 seconds", "{text}");
        }
    }
}
