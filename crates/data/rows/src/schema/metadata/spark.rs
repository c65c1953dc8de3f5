//! Spark's own schema, which it stores as JSON in the footer and prefers to the Parquet schema.
//!
//! Only this schema tells an interval from an integer, an ML vector from a struct, and a collated
//! string from a plain one. Spark takes it to be complete, so a result that has one must also list
//! the columns of other writers in it, with the types that Spark would have inferred for them.

use std::collections::HashMap;

use parquet::basic::{LogicalType, TimeUnit, Type as Storage};
use parquet::schema::types::Type;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::schema::{Field, node};

pub const SCHEMA_KEY: &str = "org.apache.spark.sql.parquet.row.metadata";
pub const VERSION_KEY: &str = "org.apache.spark.version";

/// Spark 3 refuses dates before 1582 and timestamps before 1900 unless a footer names a version of
/// Spark. Naming this one or a later one tells it that they are in the proleptic Gregorian calendar,
/// as every result's are.
const PROLEPTIC_VERSION: &str = "3.1.0";

const COLLATIONS: &str = "__COLLATIONS";
pub const CHAR_TYPE: &str = "__CHAR_VARCHAR_TYPE_STRING";

/// Stands for a type that Spark lacks. Spark cannot parse it, tries to infer the schema instead,
/// and then reports the same error as for the input.
const UNSUPPORTED: &str = "unsupported";

/// The Spark types that a Parquet schema can express by itself.
const ORDINARY_TYPES: [&str; 13] = [
    "binary",
    "boolean",
    "byte",
    "date",
    "decimal",
    "double",
    "float",
    "integer",
    "long",
    "short",
    "string",
    "timestamp",
    "timestamp_ntz",
];

/// A `StructField` without its name. It is nullable at every level, as is everything that Spark
/// reads from files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    data_type: Value,
    metadata: Map<String, Value>,
}

/// The fields of Spark's schema in one footer, by name.
pub struct Document(HashMap<String, Value>);

impl Document {
    pub fn new(json: Value) -> Document {
        let fields = json["fields"].as_array().into_iter().flatten();
        Document(fields.filter_map(|it| Some((it["name"].as_str()?.into(), it.clone()))).collect())
    }

    pub fn column(&self, node: &Type) -> Option<Column> {
        let field = self.0.get(node.name())?;
        let metadata = field["metadata"].as_object().cloned().unwrap_or_default();
        let column = Column { data_type: normalise(&field["type"], &|_| true), metadata };
        // pyarrow keeps the document when it rewrites a file, even if it has cast the column.
        let is_stale = is_ordinary(&column.data_type)
            && normalise(&column.data_type, &|_| false) != infer(node);
        (!is_stale && field["type"] != UNSUPPORTED).then_some(column)
    }
}

impl Column {
    pub fn infer(node: &Type) -> Column {
        Column { data_type: infer(node), metadata: Map::new() }
    }

    /// Merges the fields of two files, or returns `None` if their types differ. Where comments and
    /// other metadata differ, `self` wins, as the first file does in Spark.
    pub fn unify(mut self, mut other: Column) -> Option<Column> {
        let collations = |it: &Column| it.metadata.get(COLLATIONS).cloned();
        if self.collated_type() != other.collated_type() || collations(&self) != collations(&other)
        {
            return None;
        }
        // Spark pads a CHAR to its length when it reads it, so the marker is dropped unless both files
        // have the same one.
        if self.metadata.get(CHAR_TYPE) != other.metadata.remove(CHAR_TYPE).as_ref() {
            self.metadata.remove(CHAR_TYPE);
        }
        other.metadata.append(&mut self.metadata);
        Some(Column { data_type: self.data_type, metadata: other.metadata })
    }

    /// The same metadata, for a key that has been cast to the type of `node`.
    pub fn retyped(&self, node: &Type) -> Column {
        let mut metadata = self.metadata.clone();
        metadata.remove(CHAR_TYPE);
        Column { data_type: infer(node), metadata }
    }

    /// Whether Parquet's types say all of it, once its variants are marked as such.
    pub fn is_ordinary_but_for_variants(&self) -> bool {
        let plain = self.data_type.to_string().replace("\"variant\"", "\"binary\"");
        let plain =
            serde_json::from_str(&plain).map(|data_type| Column { data_type, ..self.clone() });
        plain.is_ok_and(|it| it.type_text().is_none())
    }

    /// Whether Spark compares some of its strings by other rules than their bytes.
    pub fn is_collated(&self) -> bool {
        self.metadata.contains_key(COLLATIONS)
            || self.data_type.as_str().is_some_and(|name| name.contains("collate"))
    }

    /// The type as it was declared, if it has a `CHAR` or a `VARCHAR` in it.
    pub fn char_marker(&self) -> Option<&str> {
        let stated = self.data_type.as_str().filter(|name| name.starts_with("char("));
        self.metadata.get(CHAR_TYPE).and_then(Value::as_str).or(stated)
    }

    /// The SQL for its value in the files that lack it.
    pub fn exists_default(&self) -> Option<&str> {
        self.metadata.get("EXISTS_DEFAULT")?.as_str()
    }

    /// The types of a struct's members, by name.
    pub fn members(&self) -> HashMap<&str, Column> {
        let column = |it: &Value| Column { data_type: it["type"].clone(), metadata: Map::new() };
        members(&self.data_type).filter_map(|it| Some((it["name"].as_str()?, column(it)))).collect()
    }

    pub fn data_type(&self) -> &Value {
        &self.data_type
    }

    /// Whether Spark would infer this very type for the node.
    pub fn is_implied_by(&self, node: &Type) -> bool {
        !self.is_collated() && self.collated_type() == infer(node)
    }

    pub fn interval(&self) -> Option<&str> {
        self.data_type.as_str().filter(|name| name.starts_with("interval"))
    }

    /// The type for people to read, if it is one that Parquet cannot express.
    pub fn type_text(&self) -> Option<String> {
        let collations = self.metadata.get(COLLATIONS).and_then(Value::as_object);
        let collation = collations.and_then(|all| all.values().next()?.as_str());
        let class = || self.data_type["class"].as_str().or(self.data_type["pyClass"].as_str());
        match collation {
            Some(collation) => Some(format!("text with the collation {collation}")),
            None if is_ordinary(&self.data_type) && !self.has_collated_member() => None,
            None => Some(match self.data_type.as_str().or_else(class) {
                Some(name) => name.to_owned(),
                None => format!("Spark's {}", self.collated_type()),
            }),
        }
    }

    pub fn has_collated_member(&self) -> bool {
        self.collated_type() != normalise(&self.data_type, &|_| false)
    }

    /// The data type, with no metadata but the collations of its struct members.
    fn collated_type(&self) -> Value {
        normalise(&self.data_type, &|key| key == COLLATIONS)
    }
}

/// The key-value pairs that Spark needs in the footer of a result with these columns.
pub fn footer_entries(fields: &[Field]) -> Vec<(String, String)> {
    let mut footer_entries = Vec::new();
    if fields.iter().flat_map(Field::leaves).any(|leaf| leaf.epoch_unit_nanos.is_some()) {
        footer_entries.push((VERSION_KEY.to_owned(), PROLEPTIC_VERSION.to_owned()));
    }
    if fields.iter().any(|field| field.metadata.spark.is_some()) {
        let column = |field: &Field| {
            let column = field.metadata.spark.clone().unwrap_or_else(|| Column::infer(&field.node));
            member(&field.name().into(), column.data_type, column.metadata)
        };
        footer_entries
            .push((SCHEMA_KEY.to_owned(), structure(fields.iter().map(column)).to_string()));
    }
    footer_entries
}

/// Makes every level nullable, and keeps only the metadata of struct members whose keys `keeps`
/// accepts.
fn normalise(data_type: &Value, keeps: &dyn Fn(&str) -> bool) -> Value {
    let inner = |key: &str| normalise(&data_type[key], keeps);
    match data_type["type"].as_str() {
        Some("array") => array(inner("elementType")),
        Some("map") => map(inner("keyType"), inner("valueType")),
        Some("struct") => structure(members(data_type).map(|it| {
            let mut metadata = it["metadata"].as_object().cloned().unwrap_or_default();
            metadata.retain(|key, _| keeps(key));
            member(&it["name"], normalise(&it["type"], keeps), metadata)
        })),
        _ => data_type.clone(),
    }
}

/// Whether a Parquet schema can express all of this type.
fn is_ordinary(data_type: &Value) -> bool {
    match (data_type.as_str(), data_type["type"].as_str()) {
        (Some(name), _) => ORDINARY_TYPES.contains(&name.split('(').next().unwrap_or(name)),
        (_, Some("array")) => is_ordinary(&data_type["elementType"]),
        (_, Some("map")) => ["keyType", "valueType"].iter().all(|it| is_ordinary(&data_type[it])),
        (_, Some("struct")) => members(data_type).all(|member| is_ordinary(&member["type"])),
        // A member with no stated type adds nothing to what Parquet says.
        _ => data_type.is_null(),
    }
}

/// The type that Spark infers for a column of a file that has no schema of Spark's. The node is in
/// the standard form that the `node` module gives every Parquet type.
fn infer(node: &Type) -> Value {
    let (logical, is_interval) = (node::logical_type(node), node::is_interval(node));
    let Some((storage, _)) = node::storage(node) else {
        let inner = node.get_fields().first().filter(|it| it.is_group()).map(|it| it.get_fields());
        return match (logical, inner) {
            (Some(LogicalType::List), Some([element])) => array(infer(element)),
            (Some(LogicalType::Map), Some([key, value])) => map(infer(key), infer(value)),
            (Some(LogicalType::List | LogicalType::Map), _) => UNSUPPORTED.into(),
            (Some(LogicalType::Variant(_)), _) => "variant".into(),
            _ => structure(
                node.get_fields().iter().map(|it| member(&it.name().into(), infer(it), Map::new())),
            ),
        };
    };
    Value::from(match logical {
        Some(LogicalType::String | LogicalType::Enum | LogicalType::Json) => "string",
        Some(LogicalType::Date) => "date",
        Some(LogicalType::Decimal(it)) => {
            return format!("decimal({},{})", it.precision, it.scale).into();
        }
        Some(LogicalType::Integer(it)) => match (it.bit_width, it.is_signed) {
            (8, true) => "byte",
            (8, false) | (16, true) => "short",
            (16, false) => "integer",
            (32, false) => "long",
            // Only unsigned 64-bit integers remain.
            _ => "decimal(20,0)",
        },
        Some(LogicalType::Timestamp(it)) if it.unit != TimeUnit::NANOS => {
            if it.is_adjusted_to_u_t_c { "timestamp" } else { "timestamp_ntz" }
        }
        Some(LogicalType::Time(it)) if it.unit == TimeUnit::MICROS => "time(6)",
        Some(LogicalType::Timestamp(_) | LogicalType::Time(_) | LogicalType::Uuid) => UNSUPPORTED,
        _ if is_interval => UNSUPPORTED,
        _ => match storage {
            Storage::BOOLEAN => "boolean",
            Storage::INT32 => "integer",
            Storage::INT64 => "long",
            Storage::INT96 => "timestamp",
            Storage::FLOAT => "float",
            Storage::DOUBLE => "double",
            Storage::BYTE_ARRAY | Storage::FIXED_LEN_BYTE_ARRAY => "binary",
        },
    })
}

fn members(structure: &Value) -> impl Iterator<Item = &Value> {
    structure["fields"].as_array().into_iter().flatten()
}

pub fn array(element: Value) -> Value {
    json!({ "type": "array", "elementType": element, "containsNull": true })
}

pub fn map(key: Value, value: Value) -> Value {
    json!({ "type": "map", "keyType": key, "valueType": value, "valueContainsNull": true })
}

pub fn structure(members: impl Iterator<Item = Value>) -> Value {
    json!({ "type": "struct", "fields": members.collect::<Value>() })
}

pub fn member(name: &Value, data_type: Value, metadata: Map<String, Value>) -> Value {
    json!({ "name": name, "type": data_type, "nullable": true, "metadata": metadata })
}
