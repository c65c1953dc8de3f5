//! Which writer features of Delta lazyjoin honours, and which it refuses by name.
//!
//! lazyjoin only adds and removes files and deletion vectors, which most features allow as they are.
//! Those that are about rows are in [`rules`](super::rules).

use lazyjoin_model::WriteMode;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::unsupported;
use crate::Result;

pub(super) const LOCAL_TIME: &str = "timestampNtz";
pub(super) const VARIANT: &str = "variantType";
pub(super) const VECTORS: &str = "deletionVectors";
/// What each writer version up to 6 adds to those before it, without naming it.
const LEGACY: [(u32, &str); 7] = [
    (2, "appendOnly"),
    (2, "invariants"),
    (3, "checkConstraints"),
    (4, "changeDataFeed"),
    (4, "generatedColumns"),
    (5, "columnMapping"),
    (6, "identityColumns"),
];
/// These have no bearing on what a checkpoint of the latest version holds.
const NOT_IN_CHECKPOINTS: [&str; 5] = [
    "checkConstraints",
    "checkpointProtection",
    "generatedColumns",
    "identityColumns",
    "invariants",
];
/// With the legacy ones, the features that a table may list.
const KNOWN: [&str; 18] = [
    "allowColumnDefaults",
    "checkpointProtection",
    "clustering",
    VECTORS,
    "domainMetadata",
    "icebergCompatV2",
    "inCommitTimestamp",
    "materializePartitionColumns",
    "rowTracking",
    LOCAL_TIME,
    "typeWidening",
    "typeWidening-preview",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantShredding-preview",
    VARIANT,
    "variantType-preview",
];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Protocol {
    min_reader_version: u32,
    min_writer_version: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    reader_features: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    writer_features: Option<Vec<String>>,
}

impl Protocol {
    /// The lowest that every reader and writer knows.
    pub const BASIC: Protocol = Protocol {
        min_reader_version: 1,
        min_writer_version: 2,
        reader_features: None,
        writer_features: None,
    };

    pub fn has(&self, feature: &str) -> bool {
        self.writer_features.iter().flatten().any(|it| it == feature)
    }

    /// The same, with a feature that both readers and writers must know.
    pub fn with(self, feature: &str) -> Protocol {
        if self.has(feature) {
            return self;
        }
        let writer_features = self.all_writer_features();
        let mapping = (self.min_reader_version == 2).then(|| "columnMapping".to_owned());
        let add = |names: Vec<String>| Some([names, vec![feature.to_owned()]].concat());
        Protocol {
            min_reader_version: 3,
            min_writer_version: 7,
            reader_features: add(self.reader_features.unwrap_or(Vec::from_iter(mapping))),
            writer_features: add(writer_features),
        }
    }

    /// In the form that the oldest readers know.
    pub fn with_column_mapping(self) -> Protocol {
        match self == Protocol::BASIC {
            true => Protocol { min_reader_version: 2, min_writer_version: 5, ..self },
            false => self.with("columnMapping"),
        }
    }

    /// The same, with only what the writer of a checkpoint must know.
    pub fn for_checkpoint(self) -> Protocol {
        let mut names = self.all_writer_features();
        names.retain(|it| !NOT_IN_CHECKPOINTS.contains(&it.as_str()));
        // A writer version implies it even where readers need not know it, and it cannot be in use.
        names.retain(|it| it != "columnMapping" || self.min_reader_version > 1);
        Protocol {
            min_writer_version: self.min_writer_version.max(7),
            writer_features: Some(names),
            ..self
        }
    }

    fn all_writer_features(&self) -> Vec<String> {
        let implied = LEGACY.iter().filter(|(since, _)| *since <= self.min_writer_version);
        self.writer_features.clone().unwrap_or(implied.map(|(_, name)| name.to_string()).collect())
    }

    /// Fails unless lazyjoin may write in this mode to a table with this `metaData` action.
    pub fn check(&self, metadata: &Value, mode: WriteMode) -> Result<()> {
        if self.min_writer_version > 7 {
            return Err(unsupported(&format!("writer version {}", self.min_writer_version)));
        }
        let is_known = |name: &str| KNOWN.contains(&name) || LEGACY.iter().any(|it| it.1 == name);
        if let Some(name) = self.writer_features.iter().flatten().find(|it| !is_known(it)) {
            return Err(unsupported(&format!("the writer feature {name}")));
        }
        // A `MERGE` may only insert, which shows once its changes are known.
        match mode {
            WriteMode::Append | WriteMode::Rewrite => Ok(()),
            _ => check_removable(metadata, "pass --append"),
        }
    }
}

/// Fails if no row may leave a table with this `metaData` action.
pub(super) fn check_removable(metadata: &Value, advice: &str) -> Result<()> {
    match is_enabled(metadata, "delta.appendOnly") {
        true => Err(lazyjoin_protocol::Fault::Unreadable(format!(
            "the Delta table is append-only (delta.appendOnly); {advice}"
        ))),
        false => Ok(()),
    }
}

pub(super) fn is_enabled(metadata: &Value, property: &str) -> bool {
    metadata["configuration"][property].as_str().is_some_and(|it| it.eq_ignore_ascii_case("true"))
}
