//! Builds the log entry that commits a job's files. It depends only on the job, its intent and the
//! previous version, so any worker can write it.

use std::collections::BTreeMap;

use lazyjoin_model::{DataFile, Failure, Intent, JobId, TableIdentity, WriteMode};
use lazyjoin_protocol::objects::TableWrite;
use lazyjoin_rows::ResolvedLayout;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::definition::{Definition, Target};
use super::features::is_enabled;
use super::input::resolve;
use super::log::Log;
use super::replaced::Replaced;
use super::rules::raise_mark;
use super::statistics::{
    INDEXED_COLUMNS, exclude_user_types, partition_text, statistics_json, widened,
};
use super::vectors::descriptor;
use crate::Result;
use crate::output::{DataFiles, Details, Edit, Receipt, Run, removed_by, unfit};

pub(super) const ENGINE: &str = "lazyjoin";
/// What precedes the name of an [`OldJob`] in the `appId` of a `txn` action.
pub(super) const OLD_JOB_PREFIX: &str = "lazyjoin-0.1:";
/// What follows the [`receipt_prefix`] and precedes the job's [`Details`] in another such `appId`. A release
/// that knows no such counts would not find a receipt that had them, and would commit the job again.
pub(super) const MATCHES_LABEL: &str = "matches/";
/// The `appId` of the `txn` action whose version is the id of the last refresh, or 0 once another job has
/// replaced its rows. A property would do too, but a change of `metaData` fails every concurrent writer.
pub(super) const LAST_REFRESH: &str = "lazyjoin-refresh";
/// The same for the [`id_hash`] of the table as that refresh left it. Earlier releases wrote none.
pub(super) const REFRESHED_TABLE: &str = "lazyjoin-refreshed-table";
/// The same for the number of versions, from the first, whose every [`OldJob`] is recorded. No job reads those again.
pub(super) const SURVEYED: &str = "lazyjoin-surveyed";
/// The end of the year 9999. A table may ask for `txn` actions to be dropped once they are old, and a
/// receipt must stay, since its absence is taken for proof that the job has not committed.
const NEVER_OLD_MILLIS: i64 = 253_402_300_799_000;
/// A path in the log is a URI, so the `%` of an escaped folder is escaped again.
const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'/').remove(b'=');

/// A job that release 0.1 committed as this version.
#[derive(Serialize, Deserialize)]
pub(super) struct OldJob {
    pub version: u64,
    pub name: String,
}

/// What a commit is to record of those.
pub(super) struct OldJobs {
    pub jobs: Vec<OldJob>,
    /// With them, this incarnation of the table has recorded all in so many of its versions.
    pub surveyed: Option<(TableIdentity, u64)>,
}

/// What precedes a job's [`Receipt`] in the `appId` of a `txn` action. Unlike the commit itself, that
/// outlives the clean-up of the log.
pub(super) fn receipt_prefix(job_name: &str) -> String {
    format!("{ENGINE}:{job_name}/")
}

pub(super) fn id_hash(table_id: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(table_id.as_bytes())
}

pub(super) fn build(
    write: &TableWrite,
    intent: &Intent,
    earlier: Option<&Log>,
    edit: &Edit,
    OldJobs { jobs: old_jobs, surveyed }: &OldJobs,
    details: Details,
    mut write_line: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let existing = earlier.map(Log::definition).transpose()?;
    let Target { mut definition, layout, .. } =
        Target::of(write, existing.as_ref(), intent.time_millis)?;
    let mut leaves = ResolvedLayout::new(&layout).map_err(unfit)?.leaves();
    exclude_user_types(&mut leaves, definition.schema_string());
    for identity in &layout.rules.identities {
        raise_mark(&mut definition.metadata["schemaString"], identity, &leaves, &edit.added)?;
    }
    let (Definition { protocol, metadata, .. }, time) = (&definition, intent.time_millis);
    let mut append = |action: Value| write_line(format!("{action}\n").as_bytes());

    let commit = edit.totals(intent.version);
    let mut info = commit_info(write, &definition, &edit.added, time);
    if let Some(previous) = earlier.map(Log::in_commit_timestamp).transpose()?.flatten() {
        info["inCommitTimestamp"] = (previous + 1).max(time as i64).into();
    }
    if protocol.has("rowTracking") {
        // Any other commit may have copied rows, which then have new ids.
        let is_preserved = matches!(write.mode, WriteMode::Create | WriteMode::Append);
        info["tags"] = json!({ "delta.rowTracking.preserved": is_preserved.to_string() });
    }
    append(json!({ "commitInfo": info }))?;
    if existing.as_ref().is_none_or(|it| it.protocol != *protocol) {
        append(json!({ "protocol": protocol }))?;
    }
    if existing.as_ref().is_none_or(|it| it.metadata != *metadata) {
        append(json!({ "metaData": metadata }))?;
    }
    let identities = earlier.map(|it| it.identities(&write.table)).unwrap_or_default();
    let fingerprint = Run::of(write, &identities).fingerprint();
    let receipt = Receipt::new(write.job, fingerprint, commit);
    let prefix = receipt_prefix(&write.job_name);
    let own_ids = [format!("{prefix}{receipt}"), format!("{prefix}{MATCHES_LABEL}{details}")];
    let old_ids = old_jobs.iter().map(|it| (format!("{OLD_JOB_PREFIX}{}", it.name), it.version));
    let incarnation = earlier.map(|it| it.incarnation(&write.table));
    let surveyed = surveyed.filter(|(table, _)| Some(*table) == incarnation);
    let old_ids = old_ids.chain(surveyed.map(|(_, versions)| (SURVEYED.to_owned(), versions)));
    let last_refresh = match write.refreshes {
        Some(_) => Some(write.job.0),
        None => replaced_refresh(write, earlier)?.map(|_| 0),
    };
    let old_ids = old_ids.chain(last_refresh.map(|job| (LAST_REFRESH.to_owned(), job)));
    let table = write.refreshes.map(|_| id_hash(metadata["id"].as_str().unwrap_or_default()));
    let old_ids = old_ids.chain(table.map(|hash| (REFRESHED_TABLE.to_owned(), hash)));
    for (id, version) in own_ids.map(|id| (id, intent.version)).into_iter().chain(old_ids) {
        let version = version as i64;
        append(
            json!({ "txn": { "appId": id, "version": version, "lastUpdated": NEVER_OLD_MILLIS } }),
        )?;
    }

    let replaced = Replaced::by(write.mode, &definition, &layout, edit)?;
    let mut named = removed_by(write)?;
    if let Some(log) = earlier.filter(|_| !matches!(replaced, Replaced::Nothing)) {
        log.visit_files(!edit.kept.is_empty(), |file| {
            let url = resolve(&write.table, file["path"].as_str().unwrap_or_default());
            let is_named = url.as_ref().is_ok_and(|it| named.remove(it));
            match url.ok().and_then(|it| edit.kept.get(&it)) {
                Some(Some(vector)) => {
                    append(json!({ "remove": removal(&file, time) }))?;
                    append(
                        json!({ "add": with_vector(&file, descriptor(vector, &write.table))? }),
                    )?;
                }
                None if is_named
                    || replaced.has(&file["fileConstantValues"]["partitionValues"])? =>
                {
                    append(json!({ "remove": removal(&file, time) }))?
                }
                _ => {}
            }
            Ok(())
        })?;
    }
    if let Some(file) = named.into_iter().min() {
        let (table, version) = (write.table.clone(), intent.version.saturating_sub(1));
        let reason = format!("the table no longer has `{file}`");
        return Err(Failure::CommitConflict { table, version, reason }.into());
    }

    let tracks_rows =
        protocol.has("rowTracking") && !is_enabled(metadata, "delta.rowTrackingSuspended");
    let mut last_row_id = earlier.filter(|_| tracks_rows).map(Log::last_row_id).transpose()?;
    let indexed = indexed_columns(metadata);
    let clustering = earlier.map(Log::clustering_columns).transpose()?.unwrap_or_default();
    for file in edit.added.iter() {
        let file = &file?;
        let keys = layout.partition_by.iter().map(|field| &field.name);
        let mut add =
            addition(file, keys, statistics_json(file, &leaves, indexed, &clustering), time);
        if let Some(last) = &mut last_row_id {
            (add["baseRowId"], add["defaultRowCommitVersion"]) =
                ((*last + 1).into(), intent.version.into());
            *last += file.rows as i64;
        }
        append(json!({ "add": add }))?;
    }
    if let Some(last) = last_row_id {
        let configuration = json!({ "rowIdHighWaterMark": last }).to_string();
        let domain = json!({ "domain": "delta.rowTracking", "configuration": configuration, "removed": false });
        append(json!({ "domainMetadata": domain }))?;
    }
    Ok(())
}

/// The `add` action for a new file. `keys` name its partition values.
pub(super) fn addition<'a>(
    file: &DataFile,
    keys: impl Iterator<Item = &'a String>,
    statistics: String,
    time: u64,
) -> Value {
    json!({
        "path": utf8_percent_encode(&file.path, ESCAPED).to_string(),
        "partitionValues": BTreeMap::from_iter(keys.zip(file.partition.iter().map(partition_text))),
        "size": file.bytes,
        "modificationTime": time,
        "dataChange": true,
        "stats": statistics,
    })
}

/// The refresh whose mark this job would replace.
pub(super) fn replaced_refresh(write: &TableWrite, log: Option<&Log>) -> Result<Option<JobId>> {
    log.filter(|_| write.mode.replaces_all()).map_or(Ok(None), Log::marked_refresh)
}

fn commit_info(write: &TableWrite, definition: &Definition, added: &DataFiles, time: u64) -> Value {
    let [files, rows, bytes] = added.totals().map(|it| it.to_string());
    let mut parameters = json!({
        "mode": match write.mode {
            WriteMode::Create => "ErrorIfExists",
            WriteMode::Append => "Append",
            _ => "Overwrite",
        },
        "partitionBy": definition.metadata["partitionColumns"].to_string(),
    });
    if write.mode == WriteMode::ReplacePartitions {
        parameters["partitionOverwriteMode"] = "dynamic".into();
    }
    json!({
        "timestamp": time,
        "operation": if write.mode == WriteMode::Rewrite { "MERGE" } else { "WRITE" },
        "operationParameters": if write.mode == WriteMode::Rewrite { json!({}) } else { parameters },
        "operationMetrics": {
            "numFiles": files,
            "numOutputRows": rows,
            "numOutputBytes": bytes,
        },
        // The bare name marks a commit of release 0.1. See `Author::parse`.
        "engineInfo": format!("{ENGINE}/{}", env!("CARGO_PKG_VERSION")),
        "txnId": write.job.to_string(),
        "userMetadata": write.job_name,
    })
}

/// The `remove` action for one of the kernel's scan rows. A file is identified by its path together
/// with its deletion vector, so without that the file would stay in the table.
fn removal(file: &Value, time: u64) -> Value {
    let mut action = action_on(file);
    (action["deletionTimestamp"], action["extendedFileMetadata"]) = (time.into(), true.into());
    if let Some(mut vector) = file["deletionVector"].as_object().cloned() {
        vector.retain(|_, value| !value.is_null());
        action["deletionVector"] = vector.into();
    }
    action
}

/// The `add` action that puts such a file back with another deletion vector.
fn with_vector(file: &Value, vector: Value) -> Result<Value> {
    let mut action = action_on(file);
    action["modificationTime"] = file["modificationTime"].clone();
    action["stats"] = widened(file["stats"].as_str().unwrap_or_default())?.into();
    action["deletionVector"] = vector;
    Ok(action)
}

/// What those two actions share.
fn action_on(file: &Value) -> Value {
    let constants = &file["fileConstantValues"];
    let mut action = json!({
        "path": file["path"],
        "dataChange": true,
        "partitionValues": constants["partitionValues"].as_object().cloned().unwrap_or_default(),
        "size": file["size"],
    });
    for key in ["baseRowId", "defaultRowCommitVersion"] {
        if !constants[key].is_null() {
            action[key] = constants[key].clone();
        }
    }
    action
}

/// A table that names the columns to index gets statistics for all, which does no harm.
fn indexed_columns(metadata: &Value) -> usize {
    let property = |name: &str| metadata["configuration"][name].as_str();
    match property("delta.dataSkippingNumIndexedCols") {
        _ if property("delta.dataSkippingStatsColumns").is_some() => usize::MAX,
        Some(count) => count.parse().unwrap_or(usize::MAX),
        None => INDEXED_COLUMNS,
    }
}
