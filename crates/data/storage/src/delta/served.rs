//! Makes the log under which one version of a cluster's table is served as a Delta table.
//!
//! The log is a checkpoint that lists every file, and a commit of the same version that changes none. It has
//! no history, so a reader cannot combine it with the log of another version. It depends only on what is passed
//! in, so every worker makes the same bytes.

use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::actions::get_commit_schema;
use delta_kernel::arrow::json::reader::{Decoder, ReaderBuilder};
use delta_kernel::engine::arrow_conversion::TryIntoArrow;
use lazyjoin_model::{Checksum, DataFile, JobId, Scalar, Table, TableFile};
use lazyjoin_rows::{DeltaSchema, InPlace, statistics_of_result};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::commit::{ENGINE, addition};
use super::definition::Definition;
use super::statistics::{INDEXED_COLUMNS, statistics_json, widened};
use super::vectors::{descriptor_at, vector_file};
use super::{VERSION_DIGITS, version_name};

/// The kinds of action for which readers expect a checkpoint to have columns.
const ACTIONS: [&str; 5] = ["txn", "add", "remove", "metaData", "protocol"];
/// Over all files. A table with more files gets statistics for fewer columns, so that its log stays small.
const STATISTICS_MAX: usize = 1 << 20;
const ROW_GROUP_BYTES: usize = 512 << 10;
const PHYSICAL_NAME: &str = "delta.columnMapping.physicalName";

/// The files of a log's folder, by name and in the order of their names.
pub type ServedLog = [(String, Bytes); 3];

/// One file of the table, as readers are to find it.
pub struct ServedFile<'a> {
    pub file: &'a TableFile,
    pub name: String,
    /// Of the [file](vector_file) that holds its deletion vector, and no other.
    pub vector_id: u128,
    /// Its Thrift `FileMetaData`, or nothing if it is to have no statistics.
    pub footer: &'a [u8],
}

pub struct ServedLogWriter {
    version: u64,
    columns: InPlace,
    partition_keys: Vec<String>,
    indexed_columns: usize,
    commit: String,
    actions: u64,
    decoder: Decoder,
    checkpoint: ArrowWriter<Vec<u8>>,
}

impl ServedLogWriter {
    /// The most that parsing one footer takes. A file whose footer needs more has no statistics.
    pub const FOOTER_MEMORY_BYTES: usize = 4 << 20;

    /// Fails with the reason why Delta's readers would not get the table's own values from its files.
    pub fn new(
        name: &str,
        version: u64,
        table: &Table,
        has_vectors: bool,
        maps_columns: bool,
    ) -> Result<Self, String> {
        let columns = InPlace::of(&table.schema).map_err(text)?;
        if let Some(obstacle) = columns.obstacle_to_delta() {
            return Err(obstacle);
        }
        // Readers expect a table to keep its id from one version to the next.
        let mut definition = Definition::new(JobId(xxh3_64(name.as_bytes())), 0);
        let schema = DeltaSchema::for_readers(&table.schema).map_err(text)?;
        definition.set_columns(&schema, false).map_err(text)?;
        if has_vectors {
            definition.enable_vectors();
        }
        let first = table.files.first().and_then(|it| columns.partition_of(&it.partition_values));
        definition.metadata["partitionColumns"] = first.iter().flatten().map(|it| it.0).collect();
        if maps_columns {
            map_columns(&mut definition, schema.json);
        }
        let partition_keys = definition.partition_keys().map_err(text)?;

        let schema = get_commit_schema().project(&ACTIONS).map_err(text)?;
        let schema: Arc<arrow_schema::Schema> =
            Arc::new(schema.as_ref().try_into_arrow().map_err(text)?);
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::None);
        let options = ArrowWriterOptions::new().with_skip_arrow_metadata(true);
        let options = options.with_properties(properties.build());
        let info = json!({ "commitInfo": {
            "operation": "WRITE",
            "operationParameters": { "mode": "Overwrite" },
            "engineInfo": ENGINE,
            "txnId": table.job.to_string(),
        }});
        let protocol = json!({ "protocol": definition.protocol });
        let metadata = json!({ "metaData": definition.metadata });
        let mut writer = ServedLogWriter {
            version,
            columns,
            partition_keys: partition_keys.into_iter().map(|(key, _)| key).collect(),
            indexed_columns: INDEXED_COLUMNS.min(STATISTICS_MAX / table.files.len().max(1)),
            commit: format!("{info}\n{protocol}\n{metadata}\n"),
            actions: 0,
            decoder: ReaderBuilder::new(schema.clone()).build_decoder().map_err(text)?,
            checkpoint: ArrowWriter::try_new_with_options(Vec::new(), schema, options)
                .map_err(text)?,
        };
        writer.append(&[protocol, metadata]).map(|()| writer)
    }

    pub fn add(&mut self, served: ServedFile) -> Result<(), String> {
        let ServedFile { file, name, vector_id, footer } = served;
        let partition = self.columns.partition_of(&file.partition_values);
        let partition = partition.ok_or("a file's folders do not fit the columns")?;
        if let Some((column, _)) = partition.iter().find(|it| it.1 == Some(Scalar::Text("".into())))
        {
            return Err(format!(
                "the partition column `{column}` has an empty string, which Delta reads as null"
            ));
        }
        let (leaves, columns): (Vec<_>, _) =
            statistics_of_result(footer, Self::FOOTER_MEMORY_BYTES).into_iter().unzip();
        let data = DataFile {
            path: name,
            rows: file.stats.rows + file.deleted_rows(),
            bytes: file.stats.bytes,
            checksum: Checksum::default(),
            etag: None,
            partition: partition.into_iter().map(|(_, value)| value).collect(),
            columns,
        };
        let statistics = statistics_json(&data, &leaves, self.indexed_columns, &[]);
        let mut add = addition(&data, self.partition_keys.iter(), statistics.clone(), 0);
        match (file.vector(), &file.deletes[..]) {
            (_, []) => {}
            (Some(vector), [_]) => {
                let offset = vector_file::HEADER.len() as u64;
                add["deletionVector"] = descriptor_at(vector, "", vector_id, offset);
                add["stats"] = widened(&statistics).map_err(text)?.into();
            }
            _ => return Err("it has the delete files of another table format".into()),
        }
        self.append(&[json!({ "add": add })])
    }

    /// What the log takes so far.
    pub fn memory_bytes(&self) -> usize {
        self.commit.len() + self.checkpoint.inner().capacity() + self.checkpoint.memory_size()
    }

    pub fn finish(self) -> Result<ServedLog, String> {
        let (version, mut checkpoint) = (self.version, self.checkpoint.into_inner().map_err(text)?);
        checkpoint.shrink_to_fit();
        let hint = json!({ "version": version, "size": self.actions }).to_string();
        Ok([
            (format!("{version:0VERSION_DIGITS$}.checkpoint.parquet"), checkpoint.into()),
            (version_name(version), self.commit.into()),
            ("_last_checkpoint".into(), hint.into()),
        ])
    }

    fn append(&mut self, actions: &[Value]) -> Result<(), String> {
        self.actions += actions.len() as u64;
        self.decoder.serialize(actions).map_err(text)?;
        let batch = self.decoder.flush().map_err(text)?.expect("it has been given rows");
        self.checkpoint.write(&batch).map_err(text)?;
        if self.checkpoint.in_progress_size() >= ROW_GROUP_BYTES {
            self.checkpoint.flush().map_err(text)?;
        }
        Ok(())
    }
}

/// Gives each column its own name as its physical one, but a partition column a name that states its position.
/// Spark compares physical names before each action of a frame, and so refuses a version with other partitions.
fn map_columns(definition: &mut Definition, mut schema: Value) {
    let (partition_columns, mut last_id) = (definition.partition_columns(), 0);
    number_fields(&mut schema, &mut last_id);
    for field in schema["fields"].as_array_mut().into_iter().flatten() {
        if let Some(at) = partition_columns.iter().position(|it| field["name"] == **it) {
            let name = format!("_lazyjoin_partition_{}_of_{}", at + 1, partition_columns.len());
            field["metadata"][PHYSICAL_NAME] = name.into();
        }
    }
    definition.metadata["schemaString"] = schema.to_string().into();
    let properties = &mut definition.metadata["configuration"];
    properties["delta.columnMapping.mode"] = "name".into();
    properties["delta.columnMapping.maxColumnId"] = last_id.to_string().into();
    definition.protocol = definition.protocol.clone().with_column_mapping();
    definition.has_column_mapping = true;
}

fn number_fields(kind: &mut Value, last_id: &mut u64) {
    for field in kind.get_mut("fields").and_then(Value::as_array_mut).into_iter().flatten() {
        *last_id += 1;
        field["metadata"]["delta.columnMapping.id"] = (*last_id).into();
        field["metadata"][PHYSICAL_NAME] = field["name"].clone();
        number_fields(&mut field["type"], last_id);
    }
    for inner in ["elementType", "keyType", "valueType"] {
        kind.get_mut(inner).into_iter().for_each(|it| number_fields(it, last_id));
    }
}

fn text(error: impl ToString) -> String {
    error.to_string()
}
