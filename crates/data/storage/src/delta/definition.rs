//! Decides how a Delta table is defined once a job has written it, and from that the job's layout.
//!
//! A table keeps its columns, partitioning and properties unless the job says otherwise. There is one
//! exception, so that a nightly job can gain a column: `--replace` gives the result's columns to a
//! table whose columns nobody but lazyjoin has ever defined.

use lazyjoin_model::{Failure, JobId, Layout, PartitionField, Transform, WriteMode};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::TableWrite;
use lazyjoin_rows::{DeltaColumns, DeltaSchema, LayoutError, ResolvedLayout};
use serde_json::{Value, json};

use super::columns::declare_target;
use super::features::{LOCAL_TIME, Protocol, VARIANT, VECTORS, is_enabled};
use super::log::unreadable;
use super::rules;
use crate::Result;
use crate::output::unfit;

/// The property of a table that lazyjoin has created, which holds a checksum of the columns that
/// lazyjoin last gave it. Any other writer's change to them, even a comment, makes it stale.
const OWN_SCHEMA: &str = "lazyjoin.schemaChecksum";
const FEED_COLUMNS: [&str; 3] = ["_change_type", "_commit_version", "_commit_timestamp"];
const ENABLE_VECTORS: &str = "delta.enableDeletionVectors";
const ICEBERG_COMPATIBLE: &str = "delta.enableIcebergCompatV2";

/// The `protocol` and `metaData` actions of a table.
#[derive(Clone, PartialEq)]
pub(super) struct Definition {
    pub protocol: Protocol,
    pub metadata: Value,
    pub has_column_mapping: bool,
}

/// What a job makes of a table.
pub(super) struct Target {
    pub definition: Definition,
    pub layout: Layout,
    pub warning: Option<String>,
}

impl Target {
    /// It depends only on its arguments, so every worker finds the same.
    pub fn of(
        write: &TableWrite,
        existing: Option<&Definition>,
        time_millis: u64,
    ) -> Result<Target> {
        let (typed, untyped) = match existing.is_none() || write.mode.replaces_all() {
            true => (write.result.clone(), Vec::new()),
            false => lazyjoin_rows::split_untyped(&write.result).map_err(unfit)?,
        };
        let (result, mode) = (DeltaSchema::of(&typed).map_err(unfit)?, write.mode);
        let (mut definition, mut warning) = (Definition::new(write.job, time_millis), None);
        let mut takes_columns = true;
        if let Some(existing) = existing {
            existing.protocol.check(&existing.metadata, mode)?;
            if let Some(what) =
                existing.obstacle_to_rewrite().filter(|_| mode == WriteMode::Rewrite)
            {
                return Err(refusal(format!(
                    "DELETE, UPDATE and MERGE are not supported in a Delta table with {what}"
                )));
            }
            let columns = DeltaColumns::parse(existing.schema_string()).map_err(unreadable)?;
            let difference = columns.difference(&result, "the result");
            takes_columns = match mode {
                WriteMode::ReplaceSchema => difference.is_some(),
                WriteMode::Replace if existing.is_own() => {
                    let table = &write.table;
                    warning = difference
                        .map(|it| format!("the schema of `{table}` was replaced too: {it}"));
                    warning.is_some()
                }
                _ => false,
            };
            definition = existing.clone();
        } else if mode == WriteMode::Rewrite {
            return Err(refusal(format!("`{}` is no Delta table", write.table)));
        } else if write.refreshes.is_some() {
            definition.enable_vectors();
            warning = Some(format!(
                "`{}` is created with deletion vectors, which its readers must support",
                write.table
            ));
        }
        if takes_columns {
            definition.set_columns(&result, existing.is_none_or(Definition::is_own))?;
        }
        let schema: Value = serde_json::from_str(definition.schema_string()).map_err(unreadable)?;

        let (asked, present) =
            (partition_columns(&write.partition_by, &schema)?, definition.partition_columns());
        if asked != present && (!asked.is_empty() || mode == WriteMode::ReplaceSchema) {
            if existing.is_some() && (!mode.replaces_all() || definition.protocol.has("clustering"))
            {
                let present = match present.is_empty() {
                    true => "is not partitioned".to_owned(),
                    false => format!("is partitioned by `{}`", present.join("`, `")),
                };
                return Err(refusal(format!(
                    "the Delta table {present}; leave out --partition-by"
                )));
            }
            if is_enabled(&definition.metadata, ICEBERG_COMPATIBLE) && !present.is_empty() {
                return Err(refusal(format!(
                    "a Delta table with {ICEBERG_COMPATIBLE} must stay partitioned by `{}`; pass that as \
                     --partition-by, or write a new table",
                    present.join(",")
                )));
            }
            // Its readers disagree on how bytes are spelled there.
            let is_binary = |name: &&String| {
                find_column(&schema, name).is_some_and(|it| it["type"] == "binary")
            };
            if let Some(name) = asked.iter().find(is_binary) {
                return Err(refusal(format!(
                    "cannot partition a Delta table by the bytes of `{name}`"
                )));
            }
            definition.metadata["partitionColumns"] = asked.into();
        }
        let (mut layout, properties) =
            (definition.layout(&schema)?, &definition.metadata["configuration"]);
        let is_written = |name: &str| {
            find_column(&result.json, name).is_some()
                || untyped.iter().any(|it| it.to_lowercase() == name.to_lowercase())
        };
        *layout.rules = rules::of((&schema, &layout), properties, &is_written, time_millis)?;
        if let Some(formats) = properties["delta.universalFormat.enabledFormats"].as_str() {
            warning = Some(format!(
                "readers of `{}` as {formats} see this commit only once Spark has next written the table",
                write.table
            ));
        }
        if mode == WriteMode::ReplacePartitions && layout.partition_by.is_empty() {
            return Err(refusal(
                "--replace-partitions needs a partitioned table; pass --replace".into(),
            ));
        }
        let fits = ResolvedLayout::new(&layout).and_then(|it| it.check(&write.result));
        fits.map_err(|error| match error {
            LayoutError::NotInTable(_) | LayoutError::Type { .. } if mode == WriteMode::Replace => {
                refusal(format!("{error}, or pass --overwrite-schema"))
            }
            error => unfit(error),
        })?;
        Ok(Target { definition, layout, warning })
    }
}

impl Definition {
    /// A rewrite writes no change files, gives the rows that it moves new ids, and fills no column itself.
    fn obstacle_to_rewrite(&self) -> Option<&'static str> {
        let has = |key: &str| self.schema_string().contains(&format!("\"{key}\""));
        let obstacles = [
            (self.has_change_feed(), "a change data feed"),
            (is_enabled(&self.metadata, "delta.enableRowTracking"), "row tracking"),
            (has("CURRENT_DEFAULT"), "column defaults"),
            (has("delta.identity.start"), "an identity column"),
        ];
        obstacles.into_iter().find_map(|(is_there, what)| is_there.then_some(what))
    }

    /// Spark still honours the property's old name, unless the new one is set.
    fn has_change_feed(&self) -> bool {
        let mut names = ["delta.enableChangeDataFeed", "delta.enableChangeDataCapture"].into_iter();
        let name = names.find(|it| !self.metadata["configuration"][it].is_null());
        name.is_some_and(|it| is_enabled(&self.metadata, it))
    }

    /// A new table, which has no columns yet.
    pub fn new(job: JobId, time_millis: u64) -> Definition {
        // In the form of a UUID. A job's id is random already.
        let (job, time) = (job.to_string(), time_millis & 0xffff_ffff_ffff);
        let id = format!(
            "{}-{}-4{}-8{}00-{time:012x}",
            &job[..8],
            &job[8..12],
            &job[12..15],
            &job[15..]
        );
        let metadata = json!({
            "id": id,
            "createdTime": time_millis,
            "format": { "provider": "parquet", "options": {} },
            "partitionColumns": [],
            "configuration": {},
        });
        Definition { protocol: Protocol::BASIC, metadata, has_column_mapping: false }
    }

    pub fn enable_vectors(&mut self) {
        self.protocol = self.protocol.clone().with(VECTORS);
        self.metadata["configuration"][ENABLE_VECTORS] = "true".into();
    }

    pub fn takes_vectors(&self) -> bool {
        self.protocol.has(VECTORS) && is_enabled(&self.metadata, ENABLE_VECTORS)
    }

    pub fn schema_string(&self) -> &str {
        self.metadata["schemaString"].as_str().unwrap_or_default()
    }

    pub fn partition_columns(&self) -> Vec<String> {
        let names = self.metadata["partitionColumns"].as_array().into_iter().flatten();
        names.filter_map(Value::as_str).map(str::to_owned).collect()
    }

    /// For each partition column, its key in a file's `partitionValues` and its field of the schema.
    pub fn partition_keys(&self) -> Result<Vec<(String, Value)>> {
        let schema: Value = serde_json::from_str(self.schema_string()).map_err(unreadable)?;
        let key = |name: String| {
            let field = find_column(&schema, &name).ok_or(LayoutError::NoPartitionColumn(name));
            let field = field.map_err(unfit)?;
            let physical = &field["metadata"]["delta.columnMapping.physicalName"];
            let key =
                physical.as_str().filter(|_| self.has_column_mapping).or(field["name"].as_str());
            Ok((key.unwrap_or_default().to_owned(), field.clone()))
        };
        self.partition_columns().into_iter().map(key).collect()
    }

    fn is_own(&self) -> bool {
        self.metadata["configuration"][OWN_SCHEMA] == self.schema_checksum()
    }

    fn schema_checksum(&self) -> String {
        // Spark spells the same columns in its own way whenever it sets a property.
        let schema: Value = serde_json::from_str(self.schema_string()).unwrap_or_default();
        format!("{:08x}", crc32fast::hash(schema.to_string().as_bytes()))
    }

    pub fn set_columns(&mut self, result: &DeltaSchema, is_own: bool) -> Result<()> {
        if self.has_column_mapping || self.protocol.has("clustering") {
            let reason =
                "lazyjoin cannot replace the schema of a table with column mapping or clustering";
            return Err(refusal(reason.into()));
        }
        if self.has_change_feed()
            && let Some(name) =
                FEED_COLUMNS.iter().find(|it| find_column(&result.json, it).is_some())
        {
            return Err(refusal(format!(
                "the table's change data feed reserves the name `{name}`; rename that column, or leave it out"
            )));
        }
        self.metadata["schemaString"] = result.json.to_string().into();
        if is_own {
            self.metadata["configuration"][OWN_SCHEMA] = self.schema_checksum().into();
        }
        for (name, feature) in [("timestamp_ntz", LOCAL_TIME), ("variant", VARIANT)] {
            if result.types.contains(name) {
                self.protocol = self.protocol.clone().with(feature);
            }
        }
        Ok(())
    }

    fn layout(&self, schema: &Value) -> Result<Layout> {
        let field = |(key, field): (String, Value)| {
            let column = field["name"].as_str().unwrap_or_default();
            PartitionField { name: key, ..PartitionField::identity(column) }
        };
        Ok(Layout {
            schema: declare_target(&schema.to_string(), self.has_column_mapping)?,
            partition_by: self.partition_keys()?.into_iter().map(field).collect(),
            stores_partition_columns: self.protocol.has("materializePartitionColumns")
                || is_enabled(&self.metadata, "delta.writePartitionColumnsToParquet")
                || is_enabled(&self.metadata, ICEBERG_COMPATIBLE),
            spreads_files: is_enabled(&self.metadata, "delta.randomizeFilePrefixes"),
            rules: Box::default(),
        })
    }
}

/// The columns that `--partition-by` names, as the schema spells them.
fn partition_columns(asked: &[PartitionField], schema: &Value) -> Result<Vec<String>> {
    let column = |field: &PartitionField| {
        let name = field.source.join(".");
        if field.transform != Transform::Identity {
            let transform = field.transform;
            return Err(refusal(format!(
                "a Delta table is partitioned by columns, and not by {transform} of `{name}`"
            )));
        }
        let found = find_column(schema, &name).and_then(|it| it["name"].as_str());
        found.map(str::to_owned).ok_or_else(|| unfit(LayoutError::NoPartitionColumn(name)))
    };
    asked.iter().map(column).collect()
}

/// Delta's column names are case-insensitive.
fn find_column<'a>(schema: &'a Value, name: &str) -> Option<&'a Value> {
    let is_it = |it: &&Value| {
        it["name"].as_str().is_some_and(|it| it.to_lowercase() == name.to_lowercase())
    };
    schema["fields"].as_array()?.iter().find(is_it)
}

fn refusal(reason: String) -> Fault {
    Failure::BadJoin(reason).into()
}
