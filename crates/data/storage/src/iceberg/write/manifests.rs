//! Writes the manifests and the manifest list of a new snapshot. They have fresh names, and no reader
//! finds them until the snapshot is committed.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use iceberg::io::FileIO;
use iceberg::spec::{
    DataContentType, DataFile, DataFileBuilder, DataFileFormat, FieldSummary, FormatVersion,
    Literal, ManifestContentType, ManifestEntry, ManifestFile, ManifestListWriter, ManifestWriter,
    ManifestWriterBuilder, PartitionSpec, PrimitiveType, Schema, Struct, Type,
};
use lazyjoin_model::{JOB_FOLDER_PREFIX, Url};
use serde_json::json;
use uuid::Uuid;

use super::Base;
use super::definition::plain_name;
use super::uuid_partitions::{UuidPartitions, with_uuids_as_bytes};
use crate::iceberg::{parse, unreadable, url, values};
use crate::{Buckets, Result};

/// About as many as make Iceberg's usual manifest of 8 MB.
const FILES_PER_MANIFEST: usize = 5000;
/// What the crate takes for one leaf of one file, until the manifest is written.
const LEAF_BYTES: usize = 1500;
/// The crate writes to a file in memory, whose bytes are then stored as any other object is.
const IN_MEMORY: &str = "memory:///file";

pub(super) struct ManifestsWriter<'a> {
    pub buckets: &'a Buckets,
    /// The folder for the table's metadata.
    pub folder: String,
    pub version: FormatVersion,
    pub snapshot_id: i64,
    /// The manifests of the new snapshot so far.
    pub manifests: Vec<ManifestFile>,
    /// The counts for its summary, such as `added-records`.
    pub counts: BTreeMap<&'static str, u64>,
}

impl ManifestsWriter<'_> {
    pub async fn add(
        &mut self,
        files: &[DataFile],
        content: ManifestContentType,
        base: &Base,
    ) -> Result<()> {
        let names = match content {
            ManifestContentType::Data => ["added-data-files", "added-records", "added-files-size"],
            ManifestContentType::Deletes => {
                ["added-delete-files", "added-position-deletes", "added-files-size"]
            }
        };
        for files in files.chunks(FILES_PER_MANIFEST) {
            for file in files {
                self.count(names, file);
            }
            let files = files.to_vec();
            // A negative sequence number is inherited from the snapshot.
            let fill = |writer: &mut ManifestWriter| {
                files.into_iter().try_for_each(|it| writer.add_file(it, -1))
            };
            self.write(&base.schema, &base.spec, content, fill).await?;
        }
        Ok(())
    }

    /// Writes a manifest again, with the entries of `removed` marked as deleted by this snapshot.
    pub async fn rewrite(
        &mut self,
        schema: &Schema,
        spec: &PartitionSpec,
        original: &ManifestFile,
        [removed, kept]: [Vec<ManifestEntry>; 2],
    ) -> Result<()> {
        for file in removed.iter().map(ManifestEntry::data_file) {
            let names = match file.content_type() {
                DataContentType::Data => {
                    ["deleted-data-files", "deleted-records", "removed-files-size"]
                }
                DataContentType::PositionDeletes => {
                    ["removed-delete-files", "removed-position-deletes", "removed-files-size"]
                }
                DataContentType::EqualityDeletes => {
                    ["removed-delete-files", "removed-equality-deletes", "removed-files-size"]
                }
            };
            self.count(names, file);
        }
        let fill = |writer: &mut ManifestWriter| {
            let numbers = |it: &ManifestEntry| {
                let sequence_number = it.sequence_number.unwrap_or_default();
                (sequence_number, it.file_sequence_number.or(Some(sequence_number)))
            };
            for entry in removed {
                let (of_data, of_file) = numbers(&entry);
                writer.add_delete_file(with_uuids_as_bytes(entry.data_file), of_data, of_file)?;
            }
            for entry in kept {
                let (of_data, of_file) = numbers(&entry);
                writer.add_existing_file(
                    with_uuids_as_bytes(entry.data_file),
                    entry.snapshot_id.unwrap_or_default(),
                    of_data,
                    of_file,
                )?;
            }
            Ok(())
        };
        self.write(schema, spec, original.content, fill).await?;
        // Readers disagree on the order of UUIDs, so their ranges stay as their writer gave them.
        if !UuidPartitions::of(spec, schema)?.is_empty() {
            self.manifests.last_mut().expect("it was written").partitions =
                original.partitions.clone();
        }
        Ok(())
    }

    /// Writes the manifest list. Returns its location, and in version 3 the next unused row id.
    pub async fn finish(
        &mut self,
        parent: Option<i64>,
        sequence_number: i64,
        first_row_id: u64,
    ) -> Result<(String, Option<u64>)> {
        let (memory, id) = (FileIO::new_with_memory(), self.snapshot_id);
        let writing = async {
            let file = memory.new_output(IN_MEMORY)?.writer().await?;
            let mut writer = match self.version {
                FormatVersion::V1 => ManifestListWriter::v1(file, id, parent),
                FormatVersion::V2 => ManifestListWriter::v2(file, id, parent, sequence_number),
                FormatVersion::V3 => {
                    ManifestListWriter::v3(file, id, parent, sequence_number, Some(first_row_id))
                }
            };
            writer.add_manifests(self.manifests.drain(..))?;
            let next_row_id = writer.next_row_id();
            writer.close().await.map(|_| next_row_id)
        };
        let next_row_id = writing.await.map_err(unreadable)?;
        Ok((
            self.store(
                written(&memory).await?,
                &format!("snap-{id}-1-{JOB_FOLDER_PREFIX}{}", Uuid::new_v4()),
            )
            .await?,
            next_row_id,
        ))
    }

    async fn write(
        &mut self,
        schema: &Schema,
        spec: &PartitionSpec,
        content: ManifestContentType,
        fill: impl FnOnce(&mut ManifestWriter) -> iceberg::Result<()> + Send + 'static,
    ) -> Result<()> {
        let memory = FileIO::new_with_memory();
        let file = memory.new_output(IN_MEMORY).map_err(unreadable)?;
        let uuids = UuidPartitions::of(spec, schema)?;
        let builder = ManifestWriterBuilder::new(
            file,
            Some(self.snapshot_id),
            Arc::new(uuids.disguised(schema)?),
            with_avro_names(spec)?,
        );
        let mut writer = match (self.version, content) {
            (FormatVersion::V1, _) => builder.build_v1(),
            (FormatVersion::V2, ManifestContentType::Data) => builder.build_v2_data(),
            (FormatVersion::V2, ManifestContentType::Deletes) => builder.build_v2_deletes(),
            (FormatVersion::V3, ManifestContentType::Data) => builder.build_v3_data(),
            (FormatVersion::V3, ManifestContentType::Deletes) => builder.build_v3_deletes(),
        };
        let runtime = tokio::runtime::Handle::current();
        let encode = move || {
            fill(&mut writer)
                .and_then(|()| runtime.block_on(writer.write_manifest_file()))
                .map_err(unreadable)
        };
        let mut manifest = parse(encode).await?;
        let kinds = spec.partition_type(schema).map_err(unreadable)?;
        for (range, field) in manifest.partitions.iter_mut().flatten().zip(kinds.fields()) {
            widen_for_nan(range, &field.field_type);
        }
        let bytes = uuids.restored(written(&memory).await?, schema)?;
        manifest.manifest_length = bytes.len() as i64;
        let manifest_path =
            self.store(bytes, &format!("{JOB_FOLDER_PREFIX}{}-m0", Uuid::new_v4())).await?;
        self.manifests.push(ManifestFile { manifest_path, ..manifest });
        Ok(())
    }

    async fn store(&self, bytes: Vec<u8>, stem: &str) -> Result<String> {
        let location = format!("{}/{stem}.avro", self.folder);
        let url = url(&location)?;
        self.buckets.of(&url)?.put(&url, bytes).await?;
        Ok(location)
    }

    fn count(&mut self, names: [&'static str; 3], file: &DataFile) {
        for (name, count) in
            names.into_iter().zip([1, file.record_count(), file.file_size_in_bytes()])
        {
            *self.counts.entry(name).or_default() += count;
        }
    }
}

/// Keeps Spark from skipping a manifest for `x > 3` if it has a partition of NaN.
fn widen_for_nan(range: &mut FieldSummary, kind: &Type) {
    if range.contains_nan == Some(true) {
        let infinity = match kind {
            Type::Primitive(PrimitiveType::Float) => f32::INFINITY.to_le_bytes().to_vec(),
            _ => f64::INFINITY.to_le_bytes().to_vec(),
        };
        range.lower_bound.get_or_insert(infinity.clone().into());
        range.upper_bound = Some(infinity.into());
    }
}

async fn written(memory: &FileIO) -> Result<Vec<u8>> {
    Ok(memory.new_input(IN_MEMORY).map_err(unreadable)?.read().await.map_err(unreadable)?.into())
}

/// A manifest is built in memory, so it has fewer files if they are wide.
pub(super) fn files_per_manifest(base: &Base) -> usize {
    let bytes = LEAF_BYTES * leaves_of(base).len().max(1);
    (lazyjoin_rows::list_bytes_max() / bytes).clamp(1, FILES_PER_MANIFEST)
}

/// Describes the job's files as a manifest does.
pub(super) fn describe(
    files: &[lazyjoin_model::DataFile],
    folder: &Url,
    base: &Base,
) -> Result<Vec<DataFile>> {
    let leaves = leaves_of(base);
    let partition_type = base.spec.partition_type(&base.schema).map_err(unreadable)?;
    let describe = |file: &lazyjoin_model::DataFile| {
        // A refresh may have added a hidden one. A merged file has none if a row group of it had no statistics.
        assert!(
            file.columns.is_empty() || file.columns.len() >= leaves.len(),
            "the file has the layout's leaves"
        );
        let value = |(value, field): (&Option<_>, &Arc<iceberg::spec::NestedField>)| {
            let kind =
                field.field_type.as_primitive_type().expect("a partition value is primitive");
            // Wrapping around, as Spark does, would hide the rows from a reader's filter.
            let overflow = || {
                let why = format!(
                    "a value of the partition `{}` does not fit its type, {kind}",
                    field.name
                );
                lazyjoin_model::Failure::BadJoin(why).into()
            };
            value
                .as_ref()
                .map(|it| values::of_scalar(it, kind).map(Literal::from).ok_or_else(overflow))
                .transpose()
        };
        let partition = file
            .partition
            .iter()
            .zip(partition_type.fields())
            .map(value)
            .collect::<Result<Struct>>()?;
        let known = || leaves.iter().zip(&file.columns).filter(|(_, it)| it.covers(file.rows));
        // Readers take counts and bounds to be about rows, which those inside a list or a map are not.
        let columns = || known().filter(|(leaf, _)| !leaf.is_repeated);
        // For Spark, NaN is greater than any number. But its Iceberg reader would skip a file for `x > 3` by bounds,
        // which leave NaN out, or by a count that shows nothing else.
        let floats = columns().filter(|(leaf, stats)| {
            matches!(leaf.kind, PrimitiveType::Float | PrimitiveType::Double)
                && stats.nans < stats.values
        });
        let bounds = columns().filter_map(|(leaf, stats)| {
            // Readers disagree on the order of UUIDs.
            let (least, greatest) = stats
                .bounds
                .as_ref()
                .filter(|_| leaf.kind != PrimitiveType::Uuid && stats.nans == 0)?;
            Some((
                (leaf.id, values::of_scalar(least, &leaf.kind)?),
                (leaf.id, values::of_scalar(greatest, &leaf.kind)?),
            ))
        });
        let (lower, upper): (HashMap<_, _>, HashMap<_, _>) = bounds.unzip();
        DataFileBuilder::default()
            .content(DataContentType::Data)
            .file_path(folder.join(&file.path).to_string())
            .file_format(DataFileFormat::Parquet)
            .partition_spec_id(base.spec.spec_id())
            .partition(partition)
            .record_count(file.rows)
            .file_size_in_bytes(file.bytes)
            .column_sizes(known().map(|(leaf, it)| (leaf.id, it.bytes)).collect())
            .value_counts(columns().map(|(leaf, it)| (leaf.id, it.values)).collect())
            .null_value_counts(columns().map(|(leaf, it)| (leaf.id, it.nulls)).collect())
            .nan_value_counts(floats.map(|(leaf, it)| (leaf.id, it.nans)).collect())
            .lower_bounds(lower)
            .upper_bounds(upper)
            .build()
            .map_err(unreadable)
    };
    files.iter().map(describe).collect()
}

/// A primitive field, of which a file has one column chunk in each row group.
struct Leaf {
    id: i32,
    kind: PrimitiveType,
    is_repeated: bool,
}

fn leaves_of(base: &Base) -> Vec<Leaf> {
    let mut leaves = Vec::new();
    base.schema.as_struct().fields().iter().for_each(|it| collect_leaves(it, false, &mut leaves));
    leaves
}

fn collect_leaves(field: &iceberg::spec::NestedField, is_repeated: bool, leaves: &mut Vec<Leaf>) {
    match &*field.field_type {
        Type::Primitive(kind) => {
            leaves.push(Leaf { id: field.id, kind: kind.clone(), is_repeated })
        }
        Type::Struct(members) => {
            members.fields().iter().for_each(|it| collect_leaves(it, is_repeated, leaves))
        }
        Type::List(list) => collect_leaves(&list.element_field, true, leaves),
        Type::Map(map) => [&map.key_field, &map.value_field]
            .into_iter()
            .for_each(|it| collect_leaves(it, true, leaves)),
        // Its metadata and its value, whose bytes have no order that a reader could use.
        Type::Variant(_) => leaves.extend([(); 2].map(|()| Leaf {
            id: field.id,
            kind: PrimitiveType::Binary,
            is_repeated: true,
        })),
    }
}

/// The crate does not escape the names of partition values. Readers find them by their ids.
fn with_avro_names(spec: &PartitionSpec) -> Result<PartitionSpec> {
    let mut fields = spec.fields().to_vec();
    fields.iter_mut().for_each(|it| it.name = plain_name(&it.name));
    serde_json::from_value(json!({ "spec-id": spec.spec_id(), "fields": fields }))
        .map_err(unreadable)
}
