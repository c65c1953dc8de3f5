//! Lists one snapshot of an Iceberg table as a join's input.
//!
//! The metadata is loaded once, and all else that is read is immutable, so the list is of one
//! snapshot whatever writers do meanwhile. No data file is opened, and no folder is listed.

use std::pin::pin;

use futures::TryStreamExt;
use iceberg::spec::{
    DataContentType, DataFile, DataFileFormat, Literal, MAIN_BRANCH, ManifestContentType,
    ManifestFile, PartitionSpec, PrimitiveType, Schema, SnapshotRef, Transform,
};
use lazyjoin_model::{Checksum, Object, Origin, PartitionValues, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Listed, ListedObject, TableWrite};
use lazyjoin_protocol::snapshot::{Snapshot, SnapshotFile};
use lazyjoin_rows::FileFilter;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::columns::Columns;
use super::deletes::DeleteIndex;
use super::manifest::{self, ColumnTypes};
use super::metadata::{Metadata, Purpose};
use super::pruning::Pruning;
use super::ranges::is_stored;
use super::table::Table;
use super::write::{destination, is_placeholder};
use super::{unreadable, unsupported, url, values};
use crate::found::Found;
use crate::{Buckets, Result};

/// Returns `None` unless `name` is an Iceberg table, with or without `@SNAPSHOT`. Files in which no
/// row can pass `filter` are left out. If the name is one of the branch of `pinned`, that snapshot is
/// listed.
pub async fn list_iceberg(
    buckets: &Buckets,
    name: &Url,
    filter: Option<&str>,
    pinned: Option<Origin>,
    found: &mut Found,
) -> Result<Option<Listed>> {
    let buckets = &buckets.for_table(name);
    let Some((table, wanted)) = Table::find(buckets, name).await? else { return Ok(None) };
    let listing = list(buckets, table, wanted, filter, pinned, found);
    buckets.turns.run(name, listing).await.map(Some)
}

/// Lists the table that a job writes, at the snapshot that the job has found. It may have no version hint yet.
pub(crate) async fn list_destination(
    buckets: &Buckets,
    write: &TableWrite,
    origin: Origin,
    found: &mut Found,
) -> Result<Listed> {
    let buckets = &buckets.for_table(&write.table);
    let listing = list(buckets, destination(write).await?, None, None, Some(origin), found);
    buckets.turns.run(&write.table, listing).await
}

async fn list(
    buckets: &Buckets,
    table: Table,
    wanted: Option<&str>,
    filter: Option<&str>,
    pinned: Option<Origin>,
    found: &mut Found,
) -> Result<Listed> {
    let missing = || Fault::Unreadable("there is no such Iceberg table; check its name".into());
    let metadata = table.load_for(Purpose::Scan, buckets).await?;
    let metadata = metadata.filter(|it| !is_placeholder(&it.table)).ok_or_else(missing)?;
    let schema_id = metadata.choose(wanted)?.1.schema_id();
    let metadata = metadata.read_by(schema_id);
    let (mut snapshot, iceberg_schema) = metadata.choose(wanted)?;
    let branch = wanted.unwrap_or(MAIN_BRANCH);
    let is_branch =
        branch == MAIN_BRANCH || metadata.refs.get(branch).is_some_and(|it| it.is_branch());
    let is_latest = is_branch && !matches!(table, Table::MetadataFile(_));
    let identity = is_latest.then(|| metadata.identity(branch));
    match pinned.filter(|it| Some(it.table) == identity).map(|it| it.version as i64) {
        None => {}
        Some(0) => snapshot = None,
        Some(id) => snapshot = metadata.choose(Some(&id.to_string()))?.0,
    }
    let version = snapshot.map_or(0, |it| it.snapshot_id() as u64);
    let (name, uuid) = (Some(table.name(branch).await?), Some(metadata.uuid_of(branch)));
    let origin = identity.map(|table| Origin { name, uuid, ..Origin::bare(table, version) });
    let version = Some(version);
    let columns = Columns::for_reading(metadata.name_mapping()?);
    let schema = columns.declare(iceberg_schema.as_struct().fields())?;
    let filter = filter.and_then(|text| FileFilter::bind(&schema, text));
    let pruning = filter.map(|it| Pruning::new(it, &iceberg_schema, &metadata));

    let mut manifests = Vec::new();
    for manifest in manifests_of(buckets, snapshot, &metadata).await? {
        tokio::task::consume_budget().await;
        let is_kept = (manifest.has_added_files() || manifest.has_existing_files())
            && pruning.as_ref().is_none_or(|it| it.keeps_manifest(&manifest, &metadata));
        manifests.extend(is_kept.then_some(manifest));
    }
    let (of_data, of_deletes) =
        manifests.into_iter().partition(|it| it.content == ManifestContentType::Data);

    let mut deletes = DeleteIndex::new(buckets, &metadata, &iceberg_schema, &columns);
    let types = manifest::all_columns(&metadata);
    let mut manifests = pin!(manifest::read_in_parts(buckets, &metadata, of_deletes, &types));
    while let Some((manifest, entries)) = manifests.try_next().await? {
        let spec = metadata.spec(manifest.partition_spec_id)?;
        entries.iter().filter(|it| it.is_alive()).try_for_each(|it| deletes.add(it, spec))?;
    }

    let used = pruning.iter().flat_map(Pruning::columns).chain(deletes.data_file_columns());
    let mut types = ColumnTypes::from_iter(used.map(|it| (it.id, it.kind.clone())));
    for field in metadata.table.partition_specs_iter().flat_map(|spec| spec.fields()) {
        if field.transform == Transform::Identity
            && let Some(kind) = metadata.primitive_type(field.source_id)
        {
            types.entry(field.source_id).or_insert(kind);
        }
    }
    let mut manifests = pin!(manifest::read_in_parts(buckets, &metadata, of_data, &types));
    while let Some((manifest, entries)) = manifests.try_next().await? {
        let spec = metadata.spec(manifest.partition_spec_id)?;
        for entry in entries.iter().filter(|it| it.is_alive()) {
            // A large manifest must not keep the worker's heartbeats waiting.
            tokio::task::consume_budget().await;
            let file = entry.data_file();
            if pruning.as_ref().is_some_and(|it| !it.keeps_file(entry, spec, &metadata)) {
                continue;
            }
            if file.content_type() != DataContentType::Data {
                let path = file.file_path();
                return Err(unreadable(format!("a manifest of data lists the deletes `{path}`")));
            }
            check_format(file)?;
            let object = Object::immutable(buckets.bind(&url(file.file_path())?));
            // An entry keeps this id when its manifest is rewritten, and version 1 has no sequence numbers.
            let added_by = entry.snapshot_id.unwrap_or_default() as u64;
            let stated = SnapshotFile {
                path: object.url.to_string(),
                rows: Some(file.record_count()),
                partition_values: identity_values(file, spec, &iceberg_schema, &metadata)?,
                deletes: deletes.deletes_of(entry, spec)?,
                addition: Checksum(xxh3_64_with_seed(metadata.table.uuid().as_bytes(), added_by)),
            };
            let object = ListedObject { object, bytes: file.file_size_in_bytes() };
            found.add(object, Some(stated)).await?;
        }
    }
    let (files, objects) = Default::default();
    let snapshot = Snapshot { schema, files, delete_files: deletes.into_lists() };
    Ok(Listed {
        objects,
        snapshot: Some(snapshot),
        unseen: None,
        left_out: Default::default(),
        version,
        origin,
    })
}

async fn manifests_of(
    buckets: &Buckets,
    snapshot: Option<&SnapshotRef>,
    metadata: &Metadata,
) -> Result<Vec<ManifestFile>> {
    let Some(named) = snapshot.and_then(|it| metadata.named_manifests.get(&it.snapshot_id()))
    else {
        return manifest::read_list(buckets, snapshot.map(|it| &**it)).await;
    };
    let mut manifests = Vec::new();
    for location in named {
        manifests.push(manifest::describe(buckets, location).await?);
    }
    Ok(manifests)
}

pub(super) fn check_format(file: &DataFile) -> Result<()> {
    match file.file_format() {
        _ if file.key_metadata().is_some() => Err(unsupported("encryption")),
        DataFileFormat::Parquet => Ok(()),
        DataFileFormat::Orc => Err(unsupported(format!("an ORC file (`{}`)", file.file_path()))),
        DataFileFormat::Avro => Err(unsupported(format!("an Avro file (`{}`)", file.file_path()))),
        DataFileFormat::Puffin => {
            Err(unreadable(format!("`{}` cannot hold rows", file.file_path())))
        }
    }
}

/// The fields that the file is partitioned by as they are, which files that came from a Hive table lack.
/// Those that a folder could name are passed as folders, so that the file's own values need not be read.
fn identity_values(
    file: &DataFile,
    spec: &PartitionSpec,
    schema: &Schema,
    metadata: &Metadata,
) -> Result<PartitionValues> {
    let (mut folders, mut others) = (Vec::new(), Vec::new());
    for (field, value) in spec.fields().iter().zip(file.partition().iter()) {
        // An equality delete may name a field that has been dropped.
        let id = field.source_id;
        let source = schema.field_by_id(id).or(metadata.field(id));
        let source = source.filter(|_| field.transform == Transform::Identity);
        let Some((name, kind)) =
            source.and_then(|it| Some((it.name.as_str(), it.field_type.as_primitive_type()?)))
        else {
            continue;
        };
        // Its count of no nulls was then copied from a footer, whose writer may count too few.
        let may_hide_nulls =
            value.is_some() && is_stored(file, id) && metadata.may_be_imported(file.file_path());
        let is_folder = !may_hide_nulls
            && schema.as_struct().field_by_id(id).is_some()
            && !name.is_empty()
            && !name.contains(['/', '='])
            && !may_have_other_values(file, id, kind, value);
        let literal = value.and_then(Literal::as_primitive_literal);
        match literal.as_ref().map(|it| values::text(it, kind)) {
            None if is_folder => folders.push((name, None)),
            Some(Some(text)) if is_folder => folders.push((name, Some(text))),
            _ if is_stored(file, id) => {}
            _ => {
                let malformed =
                    || unreadable(format!("a partition value of `{name}` is malformed"));
                let plain = literal.map(|it| values::plain(&it, kind).ok_or_else(malformed));
                others.push((id, plain.transpose()?));
            }
        }
    }
    let folders = folders.iter().map(|(name, value)| (*name, value.as_deref()));
    let folders = PartitionValues::of_values(folders, |it| schema.field_by_name(it).is_some())
        .expect("the names were checked");
    Ok(others.iter().fold(folders, |all, (id, plain)| all.with_field(*id, plain.as_deref())))
}

/// Whether the file stores the column of an identity partition, and its counts do not show that every row
/// has the `stated` value, which may be [incomplete](super::ranges::Column::stored_range_by) or
/// [rounded](super::ranges::Range::before_rounding).
fn may_have_other_values(
    file: &DataFile,
    id: i32,
    kind: &PrimitiveType,
    stated: Option<&Literal>,
) -> bool {
    let nulls = if stated.is_some() { 0 } else { file.record_count() };
    let is_float = matches!(kind, PrimitiveType::Float | PrimitiveType::Double);
    is_stored(file, id) && (is_float || file.null_value_counts().get(&id) != Some(&nulls))
}
