//! What a REST catalog can demand of a table's readers, beyond what the table's own metadata says.
//!
//! A catalog trusts its client to filter and mask, since the client can open the files. lazyjoin does
//! neither, and so reads no table for which that is asked.

use std::collections::BTreeMap;

use serde_json::Value;

use super::metadata::Members;
use super::unsupported;
use crate::Result;

pub(super) const PLANNING_MODE: &str = "scan-planning-mode";

/// Fails unless a reader may plan a scan of the table in this `LoadTableResult` by itself, and return every
/// value as it is stored. `default_mode` is the catalog's own [`PLANNING_MODE`].
pub(super) fn check(loaded: &Members<'_>, default_mode: Option<&str>) -> Result<()> {
    let restrictions = loaded.get::<Option<BTreeMap<String, Value>>>("read-restrictions")?;
    if let Some((name, _)) = restrictions.iter().flatten().find(|(_, it)| !is_void(it)) {
        return Err(unsupported(format!("its catalog's `read-restrictions` (`{name}`)")));
    }
    let config: Value = loaded.get("config")?;
    match config[PLANNING_MODE].as_str().or(default_mode) {
        Some(mode) if !mode.eq_ignore_ascii_case("client") => {
            Err(unsupported(format!("its catalog's `{PLANNING_MODE}: {mode}`")))
        }
        _ => Ok(()),
    }
}

/// Whether a restriction is absent, has no columns, or is a filter that is always true.
fn is_void(restriction: &Value) -> bool {
    restriction.is_null()
        || restriction.as_array().is_some_and(Vec::is_empty)
        || *restriction == true
        || restriction["type"] == "true"
}
