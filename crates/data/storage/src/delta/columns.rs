//! Turns a Delta table's schema into the engine's, with the physical name or field id by which each
//! column is found in a file.
//!
//! Every column is declared nullable, as Spark does when it reads files.

use std::sync::Arc;

use delta_kernel::parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Storage};
use delta_kernel::parquet::schema::types::Type;
use delta_kernel::schema::{DataType, PrimitiveType, StructField, StructType};
use delta_kernel::table_features::ColumnMappingMode;
use lazyjoin_model::Schema;
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{DeclaredColumn, StoredAs, plain_variant};
use serde_json::Value;

use super::unsupported;
use crate::Result;

/// The key of a column's metadata that has the lengths of its `CHAR`s and `VARCHAR`s.
const LENGTHS: &str = "__CHAR_VARCHAR_TYPE_STRING";
/// Marks a column of a file list whose binary parts stand for strings.
const TEXT: &str = "lazyjoin.text";
/// Holds the JSON by which the footers of a layout's files are to describe a column to Spark.
const FOOTER: &str = "lazyjoin.footer";

pub(crate) fn declare(schema: &StructType, mode: ColumnMappingMode) -> Result<Schema> {
    declare_columns(members(schema, mode)?, schema)
}

/// The same for a table that refuses the files which Spark refuses.
pub(crate) fn declare_strict(schema: &StructType, mode: ColumnMappingMode) -> Result<Schema> {
    let mut columns = members(schema, mode)?;
    columns.iter_mut().for_each(|it| it.stored_as.make_strict());
    declare_columns(columns, schema)
}

fn declare_columns(columns: Vec<DeclaredColumn>, schema: &StructType) -> Result<Schema> {
    let mut json = serde_json::to_value(schema).map_err(invalid)?;
    remove_delta_metadata(&mut json);
    lazyjoin_rows::declare(columns, &json.to_string()).map_err(invalid)
}

/// The columns of a table that is to be written, from its schema in Spark's JSON. Unlike a table that
/// is read, it keeps its `NOT NULL` constraints. Physical names and field ids are taken from the
/// columns' metadata if `is_mapped`.
pub(crate) fn declare_target(schema: &str, is_mapped: bool) -> Result<Schema> {
    let schema: StructType = serde_json::from_str(schema).map_err(invalid)?;
    let columns = schema.fields().map(|it| target_member(it, is_mapped)).collect::<Result<_>>()?;
    let described = schema.fields().filter_map(|field| {
        let own = serde_json::to_value(field).ok()?;
        let Some(stated) = own["metadata"][FOOTER].as_str() else {
            return field.metadata().contains_key(LENGTHS).then_some(own);
        };
        let mut stated: serde_json::Map<_, _> = serde_json::from_str(stated).ok()?;
        stated.insert("name".to_owned(), own["name"].clone());
        Some(Value::Object(stated))
    });
    let described = serde_json::json!({ "type": "struct", "fields": Vec::from_iter(described) });
    lazyjoin_rows::declare(columns, &described.to_string()).map_err(invalid)
}

fn target_member(field: &StructField, is_mapped: bool) -> Result<DeclaredColumn> {
    let metadata = serde_json::to_value(field.metadata()).ok().filter(|_| is_mapped);
    let metadata = metadata.unwrap_or_default();
    let name = metadata["delta.columnMapping.physicalName"].as_str().unwrap_or(field.name());
    let nested_ids = ["parquet.field.nested.ids", "delta.columnMapping.nested.ids"];
    let nested_ids = nested_ids.iter().find_map(|key| metadata.get(key)).unwrap_or_default();
    let place = TargetPlace { path: name.to_owned(), nested_ids, is_mapped };
    let mut column = target_part(field.name(), field.data_type(), field.is_nullable(), &place)?;
    let id = metadata["parquet.field.id"].as_i64().or(metadata["delta.columnMapping.id"].as_i64());
    (column.stored_as.name, column.stored_as.field_id) = (name.to_owned(), id.map(|it| it as i32));
    Ok(column)
}

/// A part of a member of a struct, such as `tags.element`, and the field ids of all its parts.
struct TargetPlace<'a> {
    path: String,
    nested_ids: &'a Value,
    is_mapped: bool,
}

fn target_part(
    name: &str,
    data_type: &DataType,
    is_nullable: bool,
    place: &TargetPlace,
) -> Result<DeclaredColumn> {
    let repetition = if is_nullable { Repetition::OPTIONAL } else { Repetition::REQUIRED };
    let inner = |name: &str, data_type, is_nullable| {
        let place = TargetPlace { path: format!("{}.{name}", place.path), ..*place };
        let mut part = target_part(name, data_type, is_nullable, &place)?;
        part.stored_as.field_id = place.nested_ids[&place.path].as_i64().map(|it| it as i32);
        Ok::<_, Fault>(part)
    };
    let (logical, level, parts) = match data_type {
        DataType::UserDefined(it) => return target_part(name, it.sql_type(), is_nullable, place),
        DataType::Struct(members) => {
            let members = members.fields().map(|it| target_member(it, place.is_mapped));
            return group(name, repetition, None, members.collect::<Result<_>>()?);
        }
        DataType::Array(it) => (
            LogicalType::List,
            "list",
            vec![inner("element", it.element_type(), it.contains_null())?],
        ),
        DataType::Map(it) => {
            let key = inner("key", it.key_type(), false)?;
            let value = inner("value", it.value_type(), it.value_contains_null())?;
            (LogicalType::Map, "key_value", vec![key, value])
        }
        _ => return part(name, data_type, repetition, ColumnMappingMode::None),
    };
    group(name, repetition, Some(logical), vec![group(level, Repetition::REPEATED, None, parts)?])
}

fn members(schema: &StructType, mode: ColumnMappingMode) -> Result<Vec<DeclaredColumn>> {
    schema.fields().map(|field| member(field, mode)).collect()
}

fn member(field: &StructField, mode: ColumnMappingMode) -> Result<DeclaredColumn> {
    let mut column = part(field.name(), field.data_type(), Repetition::OPTIONAL, mode)?;
    column.stored_as.name = field.physical_name(mode).to_owned();
    if field.metadata().contains_key(TEXT) {
        column.stored_as.make_text();
    }
    if mode == ColumnMappingMode::Id {
        let id = field.column_mapping_id().and_then(|id| id.try_into().ok());
        column.stored_as.field_id = Some(id.ok_or_else(|| invalid("a column has no field id"))?);
    }
    Ok(column)
}

/// A column, or a part of one, in the way that Spark would write it to Parquet.
fn part(
    name: &str,
    data_type: &DataType,
    repetition: Repetition,
    mode: ColumnMappingMode,
) -> Result<DeclaredColumn> {
    let (logical, children) = match data_type {
        // Its members keep their names in a table that maps columns.
        DataType::UserDefined(it) => {
            return part(name, it.sql_type(), repetition, ColumnMappingMode::None);
        }
        DataType::Primitive(primitive) => {
            let node = primitive_node(name, primitive, repetition)?;
            return Ok(declared(node, Vec::new()));
        }
        DataType::Struct(fields) => (None, members(fields, mode)?),
        DataType::Array(array) => {
            let element = part("element", array.element_type(), Repetition::OPTIONAL, mode)?;
            (
                Some(LogicalType::List),
                vec![group("list", Repetition::REPEATED, None, vec![element])?],
            )
        }
        DataType::Map(map) => {
            let key = part("key", map.key_type(), Repetition::REQUIRED, mode)?;
            let value = part("value", map.value_type(), Repetition::OPTIONAL, mode)?;
            let entries = group("key_value", Repetition::REPEATED, None, vec![key, value])?;
            (Some(LogicalType::Map), vec![entries])
        }
        DataType::Variant(_) => {
            return Ok(declared(Type::clone(&plain_variant(name, repetition)), Vec::new()));
        }
    };
    group(name, repetition, logical, children)
}

fn primitive_node(name: &str, data_type: &PrimitiveType, repetition: Repetition) -> Result<Type> {
    let timestamp = |is_utc| Some(LogicalType::timestamp(is_utc, TimeUnit::MICROS));
    let (mut precision, mut scale) = (-1, -1);
    let (storage, logical) = match data_type {
        PrimitiveType::Boolean => (Storage::BOOLEAN, None),
        PrimitiveType::Byte => (Storage::INT32, Some(LogicalType::integer(8, true))),
        PrimitiveType::Short => (Storage::INT32, Some(LogicalType::integer(16, true))),
        PrimitiveType::Integer => (Storage::INT32, None),
        PrimitiveType::Long => (Storage::INT64, None),
        PrimitiveType::Float => (Storage::FLOAT, None),
        PrimitiveType::Double => (Storage::DOUBLE, None),
        PrimitiveType::String => (Storage::BYTE_ARRAY, Some(LogicalType::String)),
        PrimitiveType::Binary => (Storage::BYTE_ARRAY, None),
        PrimitiveType::Date => (Storage::INT32, Some(LogicalType::Date)),
        PrimitiveType::Timestamp => (Storage::INT64, timestamp(true)),
        PrimitiveType::TimestampNtz => (Storage::INT64, timestamp(false)),
        PrimitiveType::Void => (Storage::INT32, Some(LogicalType::Unknown)),
        // The engine chooses a decimal's storage by its precision.
        PrimitiveType::Decimal(decimal) => {
            (precision, scale) = (decimal.precision().into(), decimal.scale().into());
            (Storage::BYTE_ARRAY, Some(LogicalType::decimal(scale, precision)))
        }
        other => return Err(unsupported(&format!("the type {other} for `{name}`"))),
    };
    let builder = Type::primitive_type_builder(name, storage).with_repetition(repetition);
    builder
        .with_logical_type(logical)
        .with_precision(precision)
        .with_scale(scale)
        .build()
        .map_err(invalid)
}

fn group(
    name: &str,
    repetition: Repetition,
    logical: Option<LogicalType>,
    children: Vec<DeclaredColumn>,
) -> Result<DeclaredColumn> {
    if children.is_empty() {
        return Err(unsupported(&format!("a struct with no members for `{name}`")));
    }
    let (nodes, stored_as) = children.into_iter().map(|it| (it.node, it.stored_as)).unzip();
    let builder = Type::group_type_builder(name).with_repetition(repetition);
    let node = builder.with_logical_type(logical).with_fields(nodes).build().map_err(invalid)?;
    Ok(declared(node, stored_as))
}

fn declared(node: Type, children: Vec<StoredAs>) -> DeclaredColumn {
    let stored_as = StoredAs { name: node.name().to_owned(), children, ..StoredAs::default() };
    DeclaredColumn { node: Arc::new(node), stored_as }
}

/// Physical names, generation expressions and the like are not true of a join's result.
fn remove_delta_metadata(json: &mut Value) {
    match json {
        Value::Array(items) => items.iter_mut().for_each(remove_delta_metadata),
        Value::Object(entries) => {
            entries
                .retain(|key, _| !key.starts_with("delta.") && !key.starts_with("parquet.field."));
            entries.values_mut().for_each(remove_delta_metadata);
        }
        _ => {}
    }
}

fn invalid(why: impl std::fmt::Display) -> Fault {
    Fault::Unreadable(format!("the Delta table's schema cannot be used: {why}"))
}
