//! Makes the commit that would add a job's files to the table as it is now.

use std::collections::{BTreeMap, HashSet};
use std::pin::pin;
use std::time::SystemTime;

use futures::TryStreamExt;
use iceberg::spec::{
    FormatVersion, MAIN_BRANCH, ManifestContentType, ManifestEntry, ManifestFile, Schema,
    SnapshotRetention, TableMetadata,
};
use lazyjoin_model::{Failure, Intent, WriteMode};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Publication, TableWrite};
use serde_json::{Value, json};

use super::conflicts::{Overlap, Replaced};
use super::creation::{
    CREATED_BY, create_unless_proved, format_version, is_placeholder, not_visible,
};
use super::deletes::describe_deletes;
use super::lineage::{last_refresh, marked_refresh, refresh_numbers};
use super::manifests::{ManifestsWriter, describe, files_per_manifest};
use super::next_file::next_file;
use super::prepare::{check_created_meanwhile, check_right_to_commit, check_site, destination};
use super::publish::Proposal;
use super::{
    Base, FINGERPRINT, JOB_NAME, LAST_REFRESH, MATCHES, Numbered, REFRESH_NUMBER, REPLACES_TABLE,
    check_defaults, committed_earlier, conflict, decode, encode, receipt_property, refused, rivals,
    secure, server, snapshot_id, summary,
};
use crate::iceberg::manifest;
use crate::iceberg::metadata::Metadata;
use crate::iceberg::table::Table;
use crate::iceberg::unreadable;
use crate::output::{
    CHANGED_SINCE_READ, Details, Edit, Found, Notes, Receipt, Run, check_refreshable,
    relies_on_all_rows, removed_by,
};
use crate::{Buckets, Result};

/// A long manifest is written again as several, each of so many of the parts in which it is read.
const PARTS_PER_MANIFEST: usize = 4;

/// Each total in a snapshot's summary, with what adds to it and what takes from it.
const TOTALS: [[&str; 3]; 6] = [
    ["total-data-files", "added-data-files", "deleted-data-files"],
    ["total-records", "added-records", "deleted-records"],
    ["total-files-size", "added-files-size", "removed-files-size"],
    ["total-delete-files", "added-delete-files", "removed-delete-files"],
    ["total-position-deletes", "added-position-deletes", "removed-position-deletes"],
    ["total-equality-deletes", "", "removed-equality-deletes"],
];

pub(crate) async fn intend(
    buckets: &Buckets,
    publication @ Publication { write, output, .. }: &Publication,
    edit: &Edit,
    Notes { warnings, replaced_refresh }: &mut Notes,
) -> Result<Found<Intent>> {
    let (base, table): (Base, _) = (decode(&output.base)?, destination(write).await?);
    let buckets = &buckets.for_table(&write.table);
    let mut metadata = rivals::load_final(buckets, &table).await?;
    if metadata.is_none() && base.existing.is_none() {
        check_site(buckets, write, &table, &output.folder, &base).await?;
        if create_unless_proved(buckets, write, &table, &base).await? {
            metadata = Some(rivals::load_final(buckets, &table).await?.ok_or_else(not_visible)?);
        }
    }
    if let Some(metadata) = &metadata
        && let Some(commit) = committed_earlier(write, metadata)?
    {
        server::check_commit(buckets, &table, metadata, commit.version).await?;
        secure(buckets, &table, &write.job_name, Numbered::of(commit.version, metadata)).await?;
        return Ok(Found::CommittedEarlier(commit));
    }
    let current = metadata.as_ref().map(|it| &it.table);
    check_definition(write, &base, current)?;
    current.map(|it| check_defaults(write, it)).transpose()?;
    // This worker may not be the one that has prepared the job, and its server is the one that has the files.
    if let Some(metadata) = &metadata {
        server::check_table(buckets, write, &table, metadata).await?;
        if base.existing.is_none() {
            check_created_meanwhile(buckets, write, &table, metadata).await?;
        }
    }
    let identity = metadata.as_ref().map(|it| it.identity(MAIN_BRANCH));
    let fingerprint = Run::of(write, identity.as_slice()).fingerprint();
    let receipt = Receipt::new(write.job, fingerprint, edit.totals(snapshot_id(write.job) as u64));
    let details = Details::of(publication);
    let per_manifest = files_per_manifest(&base);
    // A partition that does not fit its type is refused before anything is written.
    let (mut added, mut partitions) =
        (edit.added.stream().try_chunks(per_manifest), HashSet::new());
    while let Some(mut files) = added.try_next().await.map_err(|it| it.1)? {
        files.iter_mut().for_each(|it| it.columns.clear());
        let described = describe(&files, &output.folder, &base)?;
        let replacing = described.iter().filter(|_| write.mode == WriteMode::ReplacePartitions);
        partitions.extend(replacing.map(|it| it.partition().clone()));
    }
    let replaced = match write.mode {
        _ if !edit.kept.is_empty() => Replaced::AllBut(&edit.kept),
        WriteMode::Create | WriteMode::Append => Replaced::Nothing,
        WriteMode::Replace | WriteMode::ReplaceSchema => Replaced::Everything,
        WriteMode::Rewrite => Replaced::Named(removed_by(write)?),
        WriteMode::ReplacePartitions => {
            Replaced::partitions_of(&partitions, &base.spec, &base.schema)
        }
    };
    let version = current
        .map_or(base.schema.calc_min_compatible_format().max(FormatVersion::V2), |it| {
            format_version(it, &base.schema)
        });
    let folder =
        current.map_or(Ok(format!("{}/metadata", base.location)), |it| it.metadata_location());
    let (snapshot_id, (manifests, counts)) = (snapshot_id(write.job), Default::default());
    let mut writer = ManifestsWriter {
        buckets,
        folder: folder.map_err(unreadable)?,
        version,
        snapshot_id,
        manifests,
        counts,
    };
    let mut inherited = current;
    if let Some(metadata) = &metadata {
        let (read, is_input) =
            base.existing.as_ref().map_or((None, false), |it| (it.snapshot_id, it.is_input));
        if is_input
            && relies_on_all_rows(write, &[metadata.identity(MAIN_BRANCH)])
            && Replaced::Everything.is_changed_since(read, is_input, buckets, metadata).await?
        {
            return Err(conflict(write, &metadata.table, CHANGED_SINCE_READ));
        }
        if replaced.is_changed_since(read, is_input, buckets, metadata).await? {
            return Err(conflict(
                write,
                &metadata.table,
                "it changed rows that this job would remove",
            ));
        }
        if write.refreshes.is_some() && !is_placeholder(&metadata.table) {
            check_refreshable(write, last_refresh(buckets, metadata).await?)
                .map_err(|why| conflict(write, &metadata.table, why))?;
        }
        check_right_to_commit(&table).await?;
        let losses = rivals::check(buckets, write, &table, metadata).await?;
        warnings.extend(losses.into_iter().filter(|it| !output.warnings.contains(it)));
        match carry_over(write, metadata, &replaced, &mut writer).await {
            // The old manifests would only have said which files are removed.
            Err(fault) if matches!(replaced, Replaced::Everything) && is_damage(&fault) => {
                tracing::warn!(table = %write.table, %fault, "a damaged table is replaced");
                (writer.manifests, writer.counts, inherited) = Default::default();
            }
            outcome => outcome?,
        }
        let removed = writer.counts.get("deleted-data-files").copied().unwrap_or(0);
        if matches!(&replaced, Replaced::Named(named) if named.len() as u64 != removed) {
            return Err(conflict(
                write,
                &metadata.table,
                "it no longer has the files that were read",
            ));
        }
        let deletes = describe_deletes(buckets, metadata, &edit.kept, &base).await?;
        if !deletes.is_empty() && base.takes_vectors != (version >= FormatVersion::V3) {
            return Err(conflict(write, &metadata.table, "it changed the table's format version"));
        }
        writer.add(&deletes, ManifestContentType::Deletes, &base).await?;
    }
    let mut added = edit.added.stream().try_chunks(per_manifest);
    while let Some(files) = added.try_next().await.map_err(|it| it.1)? {
        let files = describe(&{ files }, &output.folder, &base)?;
        writer.add(&files, ManifestContentType::Data, &base).await?;
    }

    let parent = current.and_then(|it| it.current_snapshot_id());
    let sequence_number = current.map_or(1, |it| it.next_sequence_number());
    let first_row_id = current.map_or(0, |it| it.next_row_id());
    let (manifest_list, next_row_id) = writer.finish(parent, sequence_number, first_row_id).await?;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    // Readers refuse a history whose times go backwards.
    let time_millis = now.max(current.map_or(0, |it| it.last_updated_ms() as u64 + 1));
    let mut snapshot = json!({
        "snapshot-id": snapshot_id,
        "parent-snapshot-id": parent,
        "sequence-number": sequence_number,
        "timestamp-ms": time_millis,
        "manifest-list": manifest_list,
        "summary": summarise(write, receipt.fingerprint, details, &writer.counts, inherited),
        "schema-id": base.schema.schema_id(),
        "first-row-id": next_row_id.map(|_| first_row_id),
        "added-rows": next_row_id.map(|it| it - first_row_id),
    });
    snapshot.as_object_mut().expect("it is one").retain(|_, value| !value.is_null());

    let retention =
        metadata.as_ref().and_then(|it| it.refs.get(MAIN_BRANCH)).map(|it| it.retention.clone());
    let mut main = json!(retention.unwrap_or(SnapshotRetention::branch(None, None, None)));
    (main["action"], main["ref-name"], main["snapshot-id"]) =
        ("set-snapshot-ref".into(), MAIN_BRANCH.into(), snapshot_id.into());
    let mut updates = definition_updates(&base, current, version);
    updates.extend([json!({ "action": "add-snapshot", "snapshot": snapshot }), main]);
    // Properties are read with every load of the table, so only an id that a user chose gets one.
    if !write.is_name_generated {
        let properties =
            json!({ receipt_property(&write.job_name): format!("{receipt}/{details}") });
        updates.push(json!({ "action": "set-properties", "updates": properties }));
    }
    *replaced_refresh = current.filter(|_| write.mode.replaces_all()).and_then(marked_refresh);
    if write.refreshes.is_some() {
        let mut properties = json!({ LAST_REFRESH: write.job.to_string() });
        if version > FormatVersion::V1 {
            let uuid = current.map_or(base.uuid.clone(), |it| it.uuid().to_string());
            let kept = current.filter(|_| !edit.kept.is_empty()).and_then(refresh_numbers);
            let first = kept.map_or(sequence_number, |it| *it.start());
            properties[REFRESH_NUMBER] = format!("{uuid}/{sequence_number}/{first}").into();
        }
        updates.push(json!({ "action": "set-properties", "updates": properties }));
    } else if replaced_refresh.is_some() {
        // Some catalogs fail on the removal of a property that is not there.
        let is_set = |name: &&str| current.is_some_and(|it| it.properties().contains_key(*name));
        let removals = Vec::from_iter([LAST_REFRESH, REFRESH_NUMBER].into_iter().filter(is_set));
        updates.push(json!({ "action": "remove-properties", "removals": removals }));
    }
    if current.is_some_and(|it| it.properties().contains_key(CREATED_BY)) {
        updates.push(json!({ "action": "remove-properties", "removals": [CREATED_BY] }));
    }
    let proposal = Proposal {
        requirements: requirements(current),
        updates,
        built_on: metadata.as_ref().map(|it| it.location.clone()),
        parent,
        sequence_number,
        first_row_id,
    };
    if let Table::InFolder(_) = table {
        // A job cannot fail while it is bound to publish.
        next_file(metadata, &proposal.updates, &base).map_err(|fault| match fault {
            Fault::Unreadable(why) => refused(write, why),
            fault => fault,
        })?;
    }
    Ok(Found::Ready(Intent {
        version: snapshot_id as u64,
        time_millis,
        token: encode(&proposal),
        ..Intent::default()
    }))
}

/// The job's files are of use only to the table that they were laid out for.
fn check_definition(
    write: &TableWrite,
    base: &Base,
    current: Option<&TableMetadata>,
) -> Result<()> {
    if write.mode == WriteMode::Rewrite && !base.existing.as_ref().is_some_and(|it| it.is_input) {
        return Err(refused(write, "it is not the table that the statement has read"));
    }
    let Some(now) = current else {
        return base
            .existing
            .as_ref()
            .map_or(Ok(()), |_| Err(Failure::ObjectLost(write.table.clone()).into()));
    };
    // The ids of a new definition are in the job's manifests, so the catalog must not choose others.
    let is_id_taken = now
        .schema_by_id(base.schema.schema_id())
        .is_some_and(|it| it.as_struct() != base.schema.as_struct())
        || now
            .partition_spec_by_id(base.spec.spec_id())
            .is_some_and(|it| !it.is_compatible_with(&base.spec));
    let is_redefined =
        **now.current_schema() != base.schema || **now.default_partition_spec() != base.spec;
    // A refresh follows its inputs when those gain or widen a column.
    let may_redefine = write.mode == WriteMode::ReplaceSchema
        || (write.mode == WriteMode::Replace && write.refreshes.is_some())
        || is_placeholder(now);
    let reason = match &base.existing {
        _ if write.mode == WriteMode::Create && !is_placeholder(now) => {
            "neither --append nor --replace was given"
        }
        Some(_) if now.uuid().to_string() != base.uuid => "it is another table of the same name",
        Some(then) if then.schema_id != now.current_schema_id() => "it changed the table's columns",
        Some(then) if then.spec_id != now.default_partition_spec_id() => {
            "it changed the table's partitioning"
        }
        Some(_) if is_id_taken => "it added a schema or a partition spec",
        Some(_) if may_redefine => return Ok(()),
        // Two jobs that both found no table, or a placeholder, can both write if they would have created the same one.
        Some(then)
            if (then.schema_id, then.spec_id) == (base.schema.schema_id(), base.spec.spec_id()) =>
        {
            return Ok(());
        }
        None if !is_redefined => return Ok(()),
        _ => "it created the table with other columns or partitions",
    };
    Err(conflict(write, now, reason))
}

/// Gives the new snapshot the manifests of the current one, without the files that are replaced.
async fn carry_over(
    write: &TableWrite,
    metadata: &Metadata,
    replaced: &Replaced<'_>,
    writer: &mut ManifestsWriter<'_>,
) -> Result<()> {
    let (buckets, current) = (writer.buckets, metadata.table.current_snapshot());
    let mut manifests = manifest::read_list(buckets, current.map(|it| &**it)).await?;
    manifests.retain(|it| it.has_added_files() || it.has_existing_files());
    if matches!(replaced, Replaced::Nothing) {
        writer.manifests.extend(manifests);
        return Ok(());
    }
    writer.manifests.extend(manifests.extract_if(.., |it| !replaced.may_be_in(it, metadata)));
    let columns = manifest::all_columns(metadata);
    let read = |manifests| manifest::read_in_parts(buckets, metadata, manifests, &columns);
    let sort = async |manifest: &ManifestFile, entries: Vec<ManifestEntry>| {
        let (spec, mut removed, mut kept) =
            (metadata.spec(manifest.partition_spec_id)?, Vec::new(), Vec::new());
        for entry in entries.into_iter().filter(|it| it.is_alive()) {
            match replaced.settled_overlap(buckets, &entry, spec, metadata).await? {
                Overlap::Whole => removed.push(entry),
                // Spark would leave such rows in the table, beside the new ones.
                Overlap::Possible if manifest.content == ManifestContentType::Data => {
                    let path = entry.file_path();
                    return Err(refused(
                        write,
                        format!(
                            "`{path}` is from an earlier partitioning or was imported, and may have rows of the \
                         partitions to replace beside others; rewrite it first, as Spark's rewrite_data_files does, \
                         but rewrite an imported one by joining the table into itself with --replace"
                        ),
                    ));
                }
                _ => kept.push(entry),
            }
        }
        Ok([removed, kept])
    };
    // A manifest may not fit in memory, so one that has a file to remove is read a second time.
    let (mut parts, mut changed) = (pin!(read(manifests.clone())), HashSet::new());
    while let Some((manifest, entries)) = parts.try_next().await? {
        if !sort(&manifest, entries).await?[0].is_empty() {
            changed.insert(manifest.manifest_path);
        }
    }
    writer.manifests.extend(manifests.extract_if(.., |it| !changed.contains(&it.manifest_path)));
    for manifest in manifests {
        let spec = metadata.spec(manifest.partition_spec_id)?;
        let fits = |schema: &&Schema| spec.partition_type(schema).is_ok();
        let schema = metadata.schemas().into_iter().map(|it| &**it).find(fits);
        let schema = schema
            .ok_or_else(|| unreadable("no schema has the columns of an old partition spec"))?;
        let mut groups = pin!(read(vec![manifest.clone()]).try_chunks(PARTS_PER_MANIFEST));
        while let Some(parts) = groups.try_next().await.map_err(|error| error.1)? {
            let entries = parts.into_iter().flat_map(|(_, entries)| entries).collect();
            let sorted = sort(&manifest, entries).await?;
            if sorted.iter().any(|it| !it.is_empty()) {
                writer.rewrite(schema, spec, &manifest, sorted).await?;
            }
        }
    }
    Ok(())
}

/// Whether a file is lost or malformed, and not merely too large for this worker or of an unsupported kind.
fn is_damage(fault: &Fault) -> bool {
    matches!(fault, Fault::Unreadable(why) if !why.contains("memory") && !why.contains("not support"))
}

fn summarise(
    write: &TableWrite,
    fingerprint: u64,
    details: Details,
    counts: &BTreeMap<&str, u64>,
    current: Option<&TableMetadata>,
) -> BTreeMap<String, String> {
    let mut entries =
        BTreeMap::from_iter(counts.iter().map(|(&name, count)| (name, count.to_string())));
    let (count, parent) = (
        |name| counts.get(name).copied().unwrap_or(0),
        current.and_then(|it| it.current_snapshot()),
    );
    for [total, added, removed] in TOTALS {
        let before = parent.map_or(Some(0), |it| summary(it, total)?.parse::<u64>().ok());
        entries.extend(
            before
                .and_then(|it| (it + count(added)).checked_sub(count(removed)))
                .map(|it| (total, it.to_string())),
        );
    }
    let (operation, flag) = match write.mode {
        WriteMode::Create | WriteMode::Append => ("append", None),
        WriteMode::Replace | WriteMode::ReplaceSchema => ("overwrite", Some(REPLACES_TABLE)),
        WriteMode::Rewrite => ("overwrite", None),
        WriteMode::ReplacePartitions => ("overwrite", Some("replace-partitions")),
    };
    entries.extend(flag.map(|it| (it, "true".into())));
    entries.extend([
        ("operation", operation.into()),
        ("engine-name", "lazyjoin".into()),
        (JOB_NAME, write.job_name.clone()),
        (MATCHES, details.to_string()),
        (FINGERPRINT, format!("{fingerprint:016x}")),
    ]);
    entries.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

/// The updates that create the table or give it the job's columns, if it needs any.
fn definition_updates(
    base: &Base,
    current: Option<&TableMetadata>,
    version: FormatVersion,
) -> Vec<Value> {
    /// Stands for the schema, spec or sort order that was added last.
    const JUST_ADDED: i32 = -1;
    let (Base { schema, spec, .. }, mut updates) = (base, Vec::new());
    if current.is_none() {
        updates.push(json!({ "action": "assign-uuid", "uuid": base.uuid }));
    }
    if current.is_none_or(|it| it.format_version() != version) {
        updates.push(json!({ "action": "upgrade-format-version", "format-version": version }));
    }
    let mut define = |is_known: bool, add: Value, action: &str, key: &str, id: i32| {
        updates.extend((!is_known).then_some(add));
        updates.push(json!({ "action": action, key: if is_known { id } else { JUST_ADDED } }));
    };
    let is_redefined = current.is_none_or(|it| it.current_schema_id() != schema.schema_id());
    if is_redefined {
        let last_id = schema.highest_field_id().max(current.map_or(0, |it| it.last_column_id()));
        let add = json!({ "action": "add-schema", "schema": schema, "last-column-id": last_id });
        let is_known = current.is_some_and(|it| it.schema_by_id(schema.schema_id()).is_some());
        define(is_known, add, "set-current-schema", "schema-id", schema.schema_id());
    }
    if current.is_none_or(|it| it.default_partition_spec_id() != spec.spec_id()) {
        let is_known = current.is_some_and(|it| it.partition_spec_by_id(spec.spec_id()).is_some());
        define(
            is_known,
            json!({ "action": "add-spec", "spec": spec }),
            "set-default-spec",
            "spec-id",
            spec.spec_id(),
        );
    }
    // A sort order may name columns that are gone.
    let is_extended = |it: &TableMetadata| {
        it.current_schema().field_id_to_fields().keys().all(|&id| schema.field_by_id(id).is_some())
    };
    if is_redefined && current.is_none_or(|it| it.default_sort_order_id() != 0 && !is_extended(it))
    {
        let add =
            json!({ "action": "add-sort-order", "sort-order": { "order-id": 0, "fields": [] } });
        let is_known = current.is_some_and(|it| it.sort_order_by_id(0).is_some());
        define(is_known, add, "set-default-sort-order", "sort-order-id", 0);
    }
    if current.is_none() {
        updates.push(json!({ "action": "set-location", "location": base.location }));
        let properties = Some(&base.properties).filter(|it| !it.is_empty());
        updates.extend(properties.map(|it| json!({ "action": "set-properties", "updates": it })));
    }
    updates
}

/// The current schema and spec can come back, as when a column is added and dropped. The last assigned
/// ids never do, so they keep a late request from succeeding then.
fn requirements(current: Option<&TableMetadata>) -> Vec<Value> {
    let Some(table) = current else { return vec![json!({ "type": "assert-create" })] };
    vec![
        json!({ "type": "assert-table-uuid", "uuid": table.uuid() }),
        json!({ "type": "assert-ref-snapshot-id", "ref": MAIN_BRANCH, "snapshot-id": table.current_snapshot_id() }),
        json!({ "type": "assert-current-schema-id", "current-schema-id": table.current_schema_id() }),
        json!({ "type": "assert-default-spec-id", "default-spec-id": table.default_partition_spec_id() }),
        json!({ "type": "assert-last-assigned-field-id", "last-assigned-field-id": table.last_column_id() }),
        json!({ "type": "assert-last-assigned-partition-id", "last-assigned-partition-id": table.last_partition_id() }),
    ]
}
