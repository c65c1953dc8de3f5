//! Looks at a job's destination before any work is done, and commits nothing there.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::TryStreamExt;
use iceberg::spec::{
    FormatVersion, MAIN_BRANCH, MetadataLog, PartitionSpec, Schema, SnapshotRef, TableMetadata,
};
use lazyjoin_model::{
    Commit, Failure, HIDDEN_FOLDER, ICEBERG_PREFIX, Layout, Origin, Output, Rules, TableFormat,
    Url, WriteMode,
};
use lazyjoin_protocol::objects::TableWrite;
use serde_json::json;
use uuid::Uuid;

use super::creation::{create, format_version, is_placeholder, not_visible};
use super::hint::STAGED_HINT;
use super::lineage::{begins_a_history, last_refresh};
use super::own_inputs::own_inputs;
use super::{
    Base, EARLIER_FILES_MAX, Existing, JOB_NAME, Numbered, committed_earlier, data_folder,
    definition, encode, refused, rivals, secure, server, summary,
};
use crate::iceberg::columns::Columns;
use crate::iceberg::metadata::{Metadata, Purpose};
use crate::iceberg::table::{Table, VERSION_HINT, is_metadata_file, latest_file, version_hint};
use crate::iceberg::{file_bytes_max, parse, url};
use crate::output::{Found, Present, Standing, check_binding, is_bound, read_version};
use crate::stores::is_being_written;
use crate::{Buckets, Result};

const MANAGED: &str = "it has no version hint; name it as iceberg:CATALOG.NAMESPACE.TABLE";

pub(crate) async fn prepare(
    buckets: &Buckets,
    write: &TableWrite,
) -> Result<Found<(Output, Option<Standing>)>> {
    let (buckets, table) = (&buckets.for_table(&write.table), destination(write).await?);
    let (mut warnings, mut spreads_files, mut standing) = (Vec::new(), false, None);
    let mut metadata = match write.is_dry_run {
        true => table.load(buckets).await?,
        false => rivals::load_final(buckets, &table).await?,
    };
    let mut staged = None;
    if metadata.is_none() {
        check_binding(write, None)?;
        staged = new_table(buckets, write, &table).await?;
        if staged.is_none() {
            metadata = table.load(buckets).await?;
        }
    }
    let (base, data_path) = match metadata {
        Some(metadata) => {
            let is_managed = is_managed(buckets, &table, &metadata).await?;
            if let Some(commit) = find_earlier_run(buckets, write, &metadata).await? {
                server::check_commit(buckets, &table, &metadata, commit.version).await?;
                if !is_managed && !write.is_dry_run {
                    secure(
                        buckets,
                        &table,
                        &write.job_name,
                        Numbered::of(commit.version, &metadata),
                    )
                    .await?;
                }
                return Ok(Found::CommittedEarlier(commit));
            } else if is_managed {
                return Err(refused(write, MANAGED));
            }
            if is_bound(write) {
                check_binding(write, Some(present(&metadata)?))?;
            }
            server::check_table(buckets, write, &table, &metadata).await?;
            super::check_defaults(write, &metadata.table)?;
            let own = own_inputs(buckets, write, &table, &metadata).await?;
            let last_refresh = match write.refreshes {
                Some(_) => last_refresh(buckets, &metadata).await?,
                None => None,
            };
            let base = existing_table(write, &metadata, own, last_refresh.is_some())?;
            check_right_to_commit(&table).await?;
            warnings = rivals::check(buckets, write, &table, &metadata).await?;
            rivals::check_hint(buckets, write, &table).await?;
            if write.refreshes.is_some() && !write.is_dry_run {
                super::secure_current(buckets, &table, &metadata).await?;
            }
            let property = |name| metadata.table.properties().get(name);
            spreads_files = property("write.object-storage.enabled")
                .is_some_and(|it| it.eq_ignore_ascii_case("true"));
            let version = base.existing.as_ref().and_then(|it| it.snapshot_id).unwrap_or(0) as u64;
            standing = Some(Standing {
                origin: Origin::bare(metadata.identity(MAIN_BRANCH), version),
                last_refresh,
                takes_deletes: metadata.table.format_version() > FormatVersion::V1,
            })
            .filter(|_| !is_placeholder(&metadata.table));
            (base, property("write.data.path").cloned())
        }
        None => {
            let base = staged.ok_or_else(not_visible)?;
            let data_path = base.properties.get("write.data.path").cloned();
            (base, data_path)
        }
    };
    let folder = buckets.bind(&data_folder(&base.location, data_path)?);
    warnings.extend(check_outside_tables(buckets, &folder, &base).await?);
    let layout = Layout {
        schema: Columns::for_writing().declare(base.schema.as_struct().fields())?,
        partition_by: definition::partition_fields(&base.spec, &base.schema)
            .map_err(|why| refused(write, why))?,
        stores_partition_columns: true,
        spreads_files,
        rules: Rules { constants: defaults(write, &base.schema)?, ..Rules::default() }.into(),
    };
    Ok(Found::Ready((Output::new(folder, layout, encode(&base), warnings), standing)))
}

fn present(metadata: &Metadata) -> Result<Present> {
    Ok(Present {
        table: metadata.identity(MAIN_BRANCH),
        version: metadata.table.current_snapshot_id().unwrap_or(0) as u64,
        columns: Columns::for_writing()
            .declare(metadata.table.current_schema().as_struct().fields())?,
    })
}

/// Makes those checks of an existing table that `prepare` could not, since it found none.
pub(super) async fn check_created_meanwhile(
    buckets: &Buckets,
    write: &TableWrite,
    table: &Table,
    metadata: &Metadata,
) -> Result<()> {
    if is_managed(buckets, table, metadata).await? {
        return Err(refused(write, MANAGED));
    }
    rivals::check_hint(buckets, write, table).await
}

/// Fails unless the table may be created, with its data files in `folder`. Other jobs know it by its
/// manifests, so if this holds after those were written, no job creates a table around it or inside it.
pub(super) async fn check_site(
    buckets: &Buckets,
    write: &TableWrite,
    table: &Table,
    folder: &Url,
    base: &Base,
) -> Result<()> {
    if let Table::InFolder(own) = table {
        check_vacant(buckets, write, own).await?;
    }
    check_outside_tables(buckets, folder, base).await.map(drop)
}

/// Returns the warnings of what could not be checked.
async fn check_outside_tables(buckets: &Buckets, folder: &Url, base: &Base) -> Result<Vec<String>> {
    let (own, bucket) = (url(base.location.trim_end_matches('/'))?, buckets.of(folder)?);
    let mut warnings = Vec::from_iter(bucket.check_outside_tables(folder, &own).await?);
    if folder.relative_to(&own).is_none() {
        warnings.extend(buckets.of(&own)?.check_outside_tables(&own, &own).await?);
    }
    Ok(warnings)
}

/// Whether it is sure that no snapshot has expired. Those from before an upgrade from version 1 took no sequence
/// number. If all of them have expired, only a later one's parent or its inherited files show that they existed.
pub(super) fn has_every_snapshot(table: &TableMetadata) -> bool {
    let has_whole_past = |it: &SnapshotRef| match it.parent_snapshot_id() {
        Some(parent) => table.snapshot_by_id(parent).is_some(),
        None => begins_a_history(it),
    };
    table.format_version() > FormatVersion::V1
        && table.snapshots().len() as i64 >= table.last_sequence_number()
        && table.snapshots().all(|it| it.sequence_number() > 0 && has_whole_past(it))
}

/// Looks in the table, and if some of its snapshots have expired, in the earlier metadata files that
/// it still lists.
async fn find_earlier_run(
    buckets: &Buckets,
    write: &TableWrite,
    metadata: &Metadata,
) -> Result<Option<Commit>> {
    let table = &metadata.table;
    let found = committed_earlier(write, metadata)?;
    if found.is_some() || has_every_snapshot(table) {
        return Ok(found);
    }
    let name = json!(write.job_name).to_string();
    for MetadataLog { metadata_file, .. } in
        table.metadata_log().iter().rev().take(EARLIER_FILES_MAX)
    {
        let (url, name) = (url(metadata_file)?, name.clone());
        let Some(bytes) = buckets.of(&url)?.get(&url, file_bytes_max()).await? else { break };
        // Searching a file is far quicker than parsing it.
        let parse_if_named = move || {
            let text = Metadata::decompressed(&bytes)?;
            String::from_utf8_lossy(&text)
                .contains(&name)
                .then(|| Metadata::of_file(&text, url.to_string(), Purpose::Commit))
                .transpose()
        };
        if let Some(commit) = parse(parse_if_named)
            .await?
            .map(|it| committed_earlier(write, &it))
            .transpose()?
            .flatten()
        {
            return Ok(Some(commit));
        }
    }
    Ok(None)
}

pub(in crate::iceberg) async fn destination(write: &TableWrite) -> Result<Table> {
    let name = write.table.as_str();
    match name.strip_prefix(ICEBERG_PREFIX) {
        Some(name) if name.contains('@') => {
            Err(refused(write, "only its main branch can be written"))
        }
        Some(name) => Table::in_catalog(name).await,
        None if is_metadata_file(name) => {
            Err(refused(write, "name it in its catalog, or by its folder"))
        }
        None => Ok(Table::InFolder(write.table.clone())),
    }
}

/// A job that has logged its intent cannot give up, so it must not learn only then that it may read
/// the table and not write it. This asks for a commit that changes nothing and whose condition fails.
pub(super) async fn check_right_to_commit(table: &Table) -> Result<()> {
    let Table::InCatalog { catalog, namespace, name } = table else { return Ok(()) };
    let requirement = json!({ "type": "assert-table-uuid", "uuid": Uuid::new_v4() });
    let body = json!({ "requirements": [requirement], "updates": [] });
    let response = catalog.request(namespace, Some(name), Some(&body)).await?;
    match response.status.as_u16() {
        401 | 403 | 405 | 406 => Err(catalog.refusal(&response)),
        _ => Ok(()),
    }
}

/// Some catalogs number their metadata files as a table in a folder does, but write no version hint.
/// A commit to the folder would never reach such a catalog.
async fn is_managed(buckets: &Buckets, table: &Table, metadata: &Metadata) -> Result<bool> {
    let Table::InFolder(folder) = table else { return Ok(false) };
    let is_just_created = metadata.table.metadata_log().is_empty()
        && metadata.table.current_snapshot().is_some_and(|it| summary(it, JOB_NAME).is_some());
    Ok(!is_just_created && version_hint(buckets, folder).await?.is_none())
}

/// A table that `is_refreshed` once more follows its inputs when those gain or widen a column.
fn existing_table(
    write: &TableWrite,
    metadata: &Metadata,
    own_inputs: Vec<u64>,
    is_refreshed: bool,
) -> Result<Base> {
    let (table, wanted) = (&metadata.table, &write.partition_by);
    let refused = |why: String| refused(write, why);
    let (mut schema, mut spec) = (
        Schema::clone(table.current_schema()),
        PartitionSpec::clone(table.default_partition_spec()),
    );
    if is_refreshed && write.mode == WriteMode::Replace {
        schema = definition::extended(&write.result, table).map_err(refused)?;
        let fitting = schema.check_format_compatibility(table.format_version());
        fitting.map_err(|it| refused(it.message().into()))?;
    }
    match if is_placeholder(table) { WriteMode::ReplaceSchema } else { write.mode } {
        WriteMode::Create => return Err(Failure::TableExists(write.table.to_string()).into()),
        // The rows that it moves would get new ids.
        WriteMode::Rewrite if table.format_version() >= FormatVersion::V3 => {
            return Err(refused(
                "DELETE, UPDATE and MERGE are not supported in format version 3".into(),
            ));
        }
        WriteMode::ReplaceSchema => {
            schema = definition::schema(&write.result, Some(table)).map_err(refused)?;
            spec = definition::spec(wanted, &schema, Some(table)).map_err(refused)?;
            schema
                .check_format_compatibility(format_version(table, &schema))
                .map_err(|it| refused(it.message().into()))?;
            if table.format_version() == FormatVersion::V1
                && spec.spec_id() != table.default_partition_spec_id()
            {
                return Err(refused(
                    "lazyjoin cannot repartition a table of format version 1".into(),
                ));
            }
        }
        _ if !wanted.is_empty() => {
            let shape = |spec: &PartitionSpec| {
                let fields = spec
                    .fields()
                    .iter()
                    .filter(|it| it.transform != iceberg::spec::Transform::Void);
                Vec::from_iter(fields.map(|it| (it.source_id, it.transform)))
            };
            if shape(&definition::spec(wanted, &schema, None).map_err(refused)?) != shape(&spec) {
                let names =
                    Vec::from_iter(spec.fields().iter().map(|it| it.name.as_str())).join(", ");
                return Err(refused(format!(
                    "it is partitioned by ({names}); leave out --partition-by, or pass --replace --overwrite-schema"
                )));
            }
        }
        _ => {}
    }
    let current = table.current_snapshot_id().unwrap_or(0) as u64;
    let read = read_version(own_inputs, current);
    let existing = Existing {
        snapshot_id: Some(read.unwrap_or(current) as i64).filter(|&id| id != 0),
        is_input: read.is_some(),
        schema_id: table.current_schema_id(),
        spec_id: table.default_partition_spec_id(),
    };
    let (uuid, location) = (table.uuid().to_string(), table.location().to_owned());
    let takes_vectors = format_version(table, &schema) >= FormatVersion::V3;
    Ok(Base {
        uuid,
        location,
        schema,
        spec,
        existing: Some(existing),
        takes_vectors,
        properties: BTreeMap::new(),
        stated_endpoint: None,
    })
}

/// The write default of each column that the result lacks.
fn defaults(write: &TableWrite, schema: &Schema) -> Result<Vec<(String, Vec<u8>)>> {
    let fields = schema.field_id_to_fields().values();
    let mut with_default = Vec::from_iter(fields.filter(|it| it.write_default.is_some()));
    with_default.sort_by_key(|it| it.id);
    let (typed, untyped) =
        lazyjoin_rows::split_untyped(&write.result).map_err(|why| refused(write, why))?;
    let (mut result, mut constants) = (None, Vec::new());
    for field in with_default {
        let name = schema.name_by_field_id(field.id).unwrap_or_default();
        let result = result.get_or_insert_with(|| definition::schema(&typed, None));
        let result = result.as_ref().map_err(|why| refused(write, why))?;
        let is_written = |name| result.field_by_name_case_insensitive(name).is_some();
        // A struct that the result lacks is null, so its members need no value.
        let parent = name.strip_suffix(&field.name).and_then(|it| it.strip_suffix('.'));
        if is_written(name)
            || untyped.iter().any(|it| it.to_lowercase() == name.to_lowercase())
            || !parent.is_none_or(is_written)
        {
            continue;
        }
        let plain = match (&field.write_default, field.field_type.as_primitive_type()) {
            (Some(iceberg::spec::Literal::Primitive(value)), Some(kind)) if name == field.name => {
                crate::iceberg::values::plain(value, kind)
            }
            _ => None,
        };
        let nested = || {
            refused(
                write,
                format!("the result lacks `{name}`, whose default is nested; add it with --select"),
            )
        };
        constants.push((name.into(), plain.ok_or_else(nested)?));
    }
    Ok(constants)
}

/// `None` if the table exists now.
async fn new_table(buckets: &Buckets, write: &TableWrite, table: &Table) -> Result<Option<Base>> {
    let schema = definition::schema(&write.result, None).map_err(|why| refused(write, why))?;
    let spec =
        definition::spec(&write.partition_by, &schema, None).map_err(|why| refused(write, why))?;
    let Table::InCatalog { catalog, namespace, name } = table else {
        check_vacant(buckets, write, &write.table).await?;
        let (uuid, location) = (Uuid::new_v4().to_string(), write.table.to_string());
        return Ok(Some(Base {
            uuid,
            location,
            schema,
            spec,
            existing: None,
            takes_vectors: false,
            properties: BTreeMap::new(),
            stated_endpoint: None,
        }));
    };
    create(buckets, write, (catalog, namespace, name), &schema, &spec).await
}

/// Only what another job of lazyjoin has left may be there. Anything else may be a table that some
/// catalog manages, or someone's plain files.
async fn check_vacant(buckets: &Buckets, write: &TableWrite, folder: &Url) -> Result<()> {
    let bucket = buckets.of(folder)?;
    let mut entries = pin!(bucket.entries(folder)?);
    while let Some(entry) = entries.try_next().await? {
        // Another job may be making the first commit at this very moment.
        let is_first_commit = [VERSION_HINT, "metadata/v1.metadata.json"]
            .contains(&&*entry.relative)
            || entry.relative.starts_with(STAGED_HINT)
            || entry.relative.starts_with(&format!("metadata/{HIDDEN_FOLDER}/"));
        let name = entry.relative;
        let is_of_a_job = is_first_commit
            || name.contains(lazyjoin_model::JOB_FOLDER_PREFIX)
            || name.strip_prefix("metadata/").is_some_and(is_being_written);
        let is_of_another_table =
            TableFormat::recognise(&name).is_some_and(|it| it != (TableFormat::Iceberg, ""));
        if is_of_another_table || !is_of_a_job {
            // Another writer may have created this very table just now.
            if latest_file(buckets, folder).await?.is_some() {
                break;
            }
            return Err(refused(
                write,
                format!(
                    "it holds `{name}`, and is not an Iceberg table with a version hint; choose an empty folder, or name the table in its catalog"
                ),
            ));
        }
    }
    Ok(())
}
