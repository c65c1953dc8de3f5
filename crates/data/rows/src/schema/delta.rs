//! Expresses a schema in Delta Lake's types.
//!
//! A type that Delta lacks becomes the one that Spark would read it as, if that means the same. INT96 is
//! rewritten in microseconds, because Arrow's readers take it for nanoseconds and overflow after the year 2262.

use std::collections::BTreeSet;

use arrow_schema::{DataType, Field as Hint};
use lazyjoin_model::Schema;
use parquet::basic::{LogicalType, Type as Storage};
use parquet::schema::types::Type;
use serde_json::{Value, json};

use super::metadata::spark;
use super::{Field, SchemaError, decode, hint, node};

pub struct DeltaSchema {
    /// The JSON of a struct type, as in a Delta log's `schemaString`. Every column is nullable.
    pub json: Value,
    /// The names of the simple types in it. Some need a newer version of the Delta protocol.
    pub types: BTreeSet<&'static str>,
}

impl DeltaSchema {
    /// The schema of a result. It refuses any column that a common Delta reader would misread or
    /// fail on.
    pub fn of(schema: &Schema) -> Result<DeltaSchema, SchemaError> {
        DeltaSchema::of_fields(&decode(schema)?)
    }

    /// The same for readers of files that exist, with the metadata by which Spark pads `CHAR`s and compares them.
    pub fn for_readers(schema: &Schema) -> Result<DeltaSchema, SchemaError> {
        DeltaSchema::with_chars(&decode(schema)?)
    }

    pub(crate) fn with_chars(fields: &[Field]) -> Result<DeltaSchema, SchemaError> {
        let mut schema = DeltaSchema::of_fields(fields)?;
        for (at, field) in fields.iter().enumerate() {
            if let Some(marker) = field.metadata.spark.as_ref().and_then(|it| it.char_marker()) {
                schema.json["fields"][at]["metadata"] = json!({ spark::CHAR_TYPE: marker });
            }
        }
        Ok(schema)
    }

    fn of_fields(fields: &[Field]) -> Result<DeltaSchema, SchemaError> {
        let mut types = BTreeSet::new();
        if let Some(column) = duplicate_name(fields.iter().map(Field::name)) {
            return Err(SchemaError::DeltaDuplicateName { column: column.to_owned() });
        }
        let column = |field: Field| {
            let kind = match foreign_type(&field) {
                Some(kind) => Err(kind),
                None => delta_type(&field.node, &mut types).ok_or_else(|| field.type_text()),
            };
            let kind = kind
                .map_err(|kind| SchemaError::NotForDelta { column: field.name().into(), kind })?;
            Ok(member(field.name(), kind))
        };
        let columns = fields
            .iter()
            .map(Field::unshredded)
            .map(column)
            .collect::<Result<Value, SchemaError>>()?;
        Ok(DeltaSchema { json: json!({ "type": "struct", "fields": columns }), types })
    }
}

/// The Delta type, as JSON, of a normalised node, or `None` if Delta has none.
fn delta_type(node: &Type, types: &mut BTreeSet<&'static str>) -> Option<Value> {
    let mut part = |at: usize| delta_type(node.get_fields().first()?.get_fields().get(at)?, types);
    let name = match (node::logical_type(node), node::storage(node).map(|it| it.0)) {
        (Some(LogicalType::List), None) => return Some(spark::array(part(0)?)),
        (Some(LogicalType::Map), None) => return Some(spark::map(part(0)?, part(1)?)),
        (Some(LogicalType::Variant(_)), None) => "variant",
        (None, None) if duplicate_name(node.get_fields().iter().map(|it| it.name())).is_none() => {
            let members =
                node.get_fields().iter().map(|it| Some(member(it.name(), delta_type(it, types)?)));
            return Some(spark::structure(members.collect::<Option<Vec<_>>>()?.into_iter()));
        }
        (Some(LogicalType::Decimal(it)), _) if it.precision <= 38 => {
            return Some(json!(format!("decimal({},{})", it.precision, it.scale)));
        }
        (Some(LogicalType::Integer(it)), _) => {
            match i32::from(it.bit_width) << u8::from(!it.is_signed) {
                8 => "byte",
                16 => "short",
                32 => "integer",
                64 => "long",
                _ => "decimal(20,0)",
            }
        }
        (Some(LogicalType::String | LogicalType::Enum | LogicalType::Json), _) => "string",
        (Some(LogicalType::Uuid | LogicalType::Bson), _) => "binary",
        (Some(LogicalType::Date), _) => "date",
        (Some(LogicalType::Timestamp(it)), _) if !it.is_adjusted_to_u_t_c => "timestamp_ntz",
        (Some(LogicalType::Timestamp(_)), _) => "timestamp",
        (None, Some(storage)) if !node::is_interval(node) => match storage {
            Storage::BOOLEAN => "boolean",
            Storage::INT32 => "integer",
            Storage::INT64 => "long",
            Storage::INT96 => "timestamp",
            Storage::FLOAT => "float",
            Storage::DOUBLE => "double",
            Storage::BYTE_ARRAY | Storage::FIXED_LEN_BYTE_ARRAY => "binary",
        },
        _ => return None,
    };
    types.insert(name);
    Some(json!(name))
}

fn member(name: &str, kind: Value) -> Value {
    spark::member(&name.into(), kind, Default::default())
}

/// A name that differs from an earlier one only in case. Delta's column names are case-insensitive.
fn duplicate_name<'a>(mut names: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let mut seen = std::collections::HashSet::new();
    names.find(|name| !seen.insert(name.to_lowercase()))
}

/// Describes a column whose Parquet node does not say all that its values mean, and whose variants are plain.
/// For example, a duration is stored as a bare integer, and would lose its unit.
pub(super) fn foreign_type(field: &Field) -> Option<String> {
    let leaves = field.leaves().into_iter().zip(field.leaf_hints());
    let mut counts = leaves.filter(|(leaf, hint)| match hint::value_type(hint.data_type()) {
        DataType::Date64 => leaf.epoch_unit_nanos.is_none(),
        kind => matches!(kind, DataType::Duration(_)),
    });
    let mut stated = field.metadata.clone();
    stated.spark.take_if(|it| it.is_ordinary_but_for_variants());
    let stated = stated.type_text();
    foreign_extension(&field.hint)
        .or(counts.next().map(|it| it.1.data_type().to_string()))
        .or(stated)
}

fn foreign_extension(hint: &Hint) -> Option<String> {
    const STATED_BY_PARQUET: [&str; 3] = ["arrow.uuid", "arrow.json", "arrow.parquet.variant"];
    if let Some(extension) = hint.extension_type_name().filter(|it| !STATED_BY_PARQUET.contains(it))
    {
        return Some(extension.to_owned());
    }
    match hint::value_type(hint.data_type()) {
        DataType::Struct(members) => members.iter().find_map(|it| foreign_extension(it)),
        DataType::Map(entries, _) => foreign_extension(entries),
        other => foreign_extension(hint::element(other)?),
    }
}
