//! Deletes rows of the files that a refresh keeps: with position deletes in format version 2, and with
//! deletion vectors in version 3.
//!
//! A data file has one delete file, which serves no other. So a reader opens only what it needs, and the
//! expiry of a snapshot can never take a file that a later one shares.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use iceberg::metadata_columns::{
    RESERVED_FIELD_ID_DELETE_FILE_PATH as PATH_ID,
    RESERVED_FIELD_ID_DELETE_FILE_POS as POSITION_ID, RESERVED_FIELD_ID_POS as ROW_POSITION_ID,
};
use iceberg::spec::{
    DataContentType, DataFile, DataFileBuilder, DataFileFormat, Datum, ManifestContentType,
};
use lazyjoin_model::{DeletionVector, Output};
use parquet::basic::{Compression, Encoding};
use parquet::data_type::{ByteArray, ByteArrayType, Int64Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use roaring::RoaringTreemap;
use serde_json::json;
use uuid::Uuid;

use super::{Base, decode};
use crate::deletion_vector::MAGIC;
use crate::iceberg::manifest::{self, ColumnTypes};
use crate::iceberg::metadata::Metadata;
use crate::iceberg::{unreadable, url};
use crate::output::{EncodedDeletes, FramedVector, Kept};
use crate::{Buckets, Result};

const PUFFIN_MAGIC: &[u8] = b"PFA1";
const BATCH_ROWS: usize = 4096;

pub(crate) fn encode_deletes(
    output: &Output,
    vectors: Vec<FramedVector>,
) -> Result<Vec<EncodedDeletes>> {
    let Base { takes_vectors, .. } = decode(&output.base)?;
    let encode = |vector: FramedVector| {
        let (extension, bytes, offset) = match takes_vectors {
            true => ("puffin", puffin(&vector), PUFFIN_MAGIC.len() as u64),
            false => ("parquet", position_deletes(&vector).map_err(unreadable)?, 0),
        };
        let name = format!("{}-deletes.{extension}", Uuid::new_v4());
        Ok(EncodedDeletes { name, bytes, offsets: vec![(vector.data_file, offset)] })
    };
    vectors.into_iter().map(encode).collect()
}

fn puffin(FramedVector { data_file, rows, bytes }: &FramedVector) -> Vec<u8> {
    let blob = json!({
        "type": "deletion-vector-v1",
        "fields": [ROW_POSITION_ID],
        "snapshot-id": -1,
        "sequence-number": -1,
        "offset": PUFFIN_MAGIC.len(),
        "length": bytes.len(),
        "properties": { "referenced-data-file": data_file.as_str(), "cardinality": rows.to_string() },
    });
    let footer = json!({ "blobs": [blob] }).to_string();
    let (length, flags) = ((footer.len() as u32).to_le_bytes(), [0; 4]);
    [PUFFIN_MAGIC, bytes, PUFFIN_MAGIC, footer.as_bytes(), &length, &flags, PUFFIN_MAGIC].concat()
}

fn position_deletes(vector: &FramedVector) -> parquet::errors::Result<Vec<u8>> {
    let bitmap = RoaringTreemap::deserialize_from(&vector.bytes[size_of::<u32>() + MAGIC.len()..])?;
    let schema = parse_message_type(&format!(
        "message table {{ required binary file_path (STRING) = {PATH_ID}; required int64 pos = {POSITION_ID}; }}"
    ))?;
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_column_dictionary_enabled("pos".into(), false)
        .set_column_encoding("pos".into(), Encoding::DELTA_BINARY_PACKED)
        .set_statistics_truncate_length(None);
    let mut file =
        SerializedFileWriter::new(Vec::new(), schema.into(), Arc::new(properties.build()))?;
    let (mut group, rows) = (file.next_row_group()?, bitmap.len() as usize);
    let batches = || (0..rows).step_by(BATCH_ROWS).map(|done| BATCH_ROWS.min(rows - done));

    let mut column = group.next_column()?.expect("it has two");
    let paths = vec![ByteArray::from(vector.data_file.as_str()); BATCH_ROWS.min(rows)];
    for count in batches() {
        column.typed::<ByteArrayType>().write_batch(&paths[..count], None, None)?;
    }
    column.close()?;
    let (mut column, mut positions) = (group.next_column()?.expect("it has two"), bitmap.iter());
    for count in batches() {
        let batch = Vec::from_iter(positions.by_ref().take(count).map(|it| it as i64));
        column.typed::<Int64Type>().write_batch(&batch, None, None)?;
    }
    column.close()?;
    group.close()?;
    file.into_inner()
}

/// Describes the new delete files as a manifest does. Each is in the partition of its data file.
pub(super) async fn describe_deletes(
    buckets: &Buckets,
    metadata: &Metadata,
    kept: &Kept,
    base: &Base,
) -> Result<Vec<DataFile>> {
    let snapshot = metadata.table.current_snapshot().filter(|_| kept.values().any(Option::is_some));
    let mut manifests = manifest::read_list(buckets, snapshot.map(|it| &**it)).await?;
    manifests.retain(|it| it.content == ManifestContentType::Data);
    let (no_columns, mut described) = (ColumnTypes::new(), Vec::new());
    let mut parts = pin!(manifest::read_in_parts(buckets, metadata, manifests, &no_columns));
    while let Some((_, entries)) = parts.try_next().await? {
        for file in entries.iter().filter(|it| it.is_alive()).map(|it| it.data_file()) {
            if let Some(Some(deletes)) = kept.get(&url(file.file_path())?) {
                described.push(describe(deletes, file, base)?);
            }
        }
    }
    Ok(described)
}

fn describe(deletes: &DeletionVector, of: &DataFile, base: &Base) -> Result<DataFile> {
    let mut builder = DataFileBuilder::default();
    builder
        .content(DataContentType::PositionDeletes)
        .file_path(deletes.file.to_string())
        .partition_spec_id(base.spec.spec_id())
        .partition(of.partition().clone())
        .record_count(deletes.rows)
        .file_size_in_bytes(deletes.file_bytes)
        .referenced_data_file(Some(of.file_path().into()));
    let bounds = || HashMap::from([(PATH_ID, Datum::string(of.file_path()))]);
    match base.takes_vectors {
        true => builder
            .file_format(DataFileFormat::Puffin)
            .content_offset(Some(deletes.offset as i64))
            .content_size_in_bytes(Some(deletes.bytes as i64)),
        // Readers from before `referenced_data_file` find the data file by these.
        false => builder
            .file_format(DataFileFormat::Parquet)
            .lower_bounds(bounds())
            .upper_bounds(bounds()),
    };
    builder.build().map_err(unreadable)
}
