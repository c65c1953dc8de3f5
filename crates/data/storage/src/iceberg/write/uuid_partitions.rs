//! Writes a manifest whose partition values are UUIDs, which the `iceberg` crate cannot. It is shown them as
//! 16 bytes, which Avro stores alike, and the file's header then gets the true types.

use apache_avro::types::Value as Avro;
use apache_avro::{from_avro_datum, to_avro_datum};
use iceberg::spec::{
    DataFile, DataFileBuilder, Literal, PartitionSpec, PrimitiveLiteral, PrimitiveType, Schema,
    Type,
};
use serde_json::{Value, json};

use super::{decode, encode};
use crate::Result;
use crate::iceberg::unreadable;

const MAGIC: &[u8] = b"Obj\x01";

/// The ids of the partition fields of a spec that have that type.
pub(super) struct UuidPartitions(Vec<i32>);

impl UuidPartitions {
    pub fn of(spec: &PartitionSpec, schema: &Schema) -> Result<UuidPartitions> {
        let all = spec.partition_type(schema).map_err(unreadable)?;
        let uuids =
            all.fields().iter().filter(|it| *it.field_type == Type::Primitive(PrimitiveType::Uuid));
        Ok(UuidPartitions(uuids.map(|it| it.id).collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The schema that the crate is shown.
    pub fn disguised(&self, schema: &Schema) -> Result<Schema> {
        if self.is_empty() {
            return Ok(schema.clone());
        }
        let mut schema = json!(schema);
        visit_objects(&mut schema, &|field| {
            if field["type"] == "uuid" {
                *field = json!({ "id": field["id"], "name": field["name"], "required": field["required"], "type": "fixed[16]" });
            }
        });
        decode(&encode(&schema))
    }

    /// Gives a manifest that was so written the table's `schema`, and marks its UUIDs.
    pub fn restored(&self, file: Vec<u8>, schema: &Schema) -> Result<Vec<u8>> {
        if self.is_empty() {
            return Ok(file);
        }
        let (kind, mut rest) =
            (apache_avro::Schema::map(apache_avro::Schema::Bytes), &file[MAGIC.len()..]);
        let Ok(Avro::Map(mut header)) = from_avro_datum(&kind, &mut rest, None) else {
            unreachable!("an Avro file begins with a map")
        };
        let Some(Avro::Bytes(text)) = header.get_mut("avro.schema") else {
            unreachable!("an Avro file has its schema")
        };
        let mut entry: Value = decode(text)?;
        visit_objects(&mut entry, &|field| {
            // Only the first such field defines the type, and the others name it.
            if field["type"][1] == "fixed_16" || field["type"][1]["name"] == "fixed_16" {
                let id = &field["field-id"];
                let mut own =
                    json!({ "type": "fixed", "size": 16, "name": format!("fixed_of_{id}") });
                if self.0.iter().any(|it| id == it) {
                    own["logicalType"] = "uuid".into();
                }
                field["type"][1] = own;
            }
        });
        *text = encode(&entry);
        header.insert("schema".into(), Avro::Bytes(encode(schema)));
        Ok([MAGIC, &to_avro_datum(&kind, Avro::Map(header)).map_err(unreadable)?, rest].concat())
    }
}

/// The crate lets no part of a file's description be changed.
pub(super) fn with_uuids_as_bytes(file: DataFile) -> DataFile {
    let bytes = |value: Option<&Literal>| match value? {
        Literal::Primitive(PrimitiveLiteral::UInt128(it)) => Some(Literal::fixed(it.to_be_bytes())),
        _ => None,
    };
    if file.partition().iter().all(|it| bytes(it).is_none()) {
        return file;
    }
    let mut copy = DataFileBuilder::default();
    copy.partition(file.partition().iter().map(|it| bytes(it).or(it.cloned())).collect())
        .content(file.content_type())
        .file_path(file.file_path().into())
        .file_format(file.file_format())
        .record_count(file.record_count())
        .file_size_in_bytes(file.file_size_in_bytes())
        .column_sizes(file.column_sizes().clone())
        .value_counts(file.value_counts().clone())
        .null_value_counts(file.null_value_counts().clone())
        .nan_value_counts(file.nan_value_counts().clone())
        .lower_bounds(file.lower_bounds().clone())
        .upper_bounds(file.upper_bounds().clone())
        .key_metadata(file.key_metadata().map(Vec::from))
        .split_offsets(file.split_offsets().map(Vec::from))
        .equality_ids(file.equality_ids())
        .first_row_id(file.first_row_id())
        .referenced_data_file(file.referenced_data_file())
        .content_offset(file.content_offset())
        .content_size_in_bytes(file.content_size_in_bytes());
    if let Some(id) = file.sort_order_id() {
        copy.sort_order_id(id);
    }
    copy.build().expect("it has all that the file has")
}

fn visit_objects(json: &mut Value, change: &dyn Fn(&mut Value)) {
    match json {
        Value::Array(items) => items.iter_mut().for_each(|it| visit_objects(it, change)),
        Value::Object(members) => {
            members.values_mut().for_each(|it| visit_objects(it, change));
            change(json);
        }
        _ => {}
    }
}
