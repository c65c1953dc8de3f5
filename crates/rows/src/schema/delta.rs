//! A schema in the terms of a Delta table.
//!
//! Values are written as they were read, so a column fits only if Delta has a type that is stored
//! in the same way, and means the same.

use arrow_schema::{DataType, Field as Hint, TimeUnit};
use lazyjoin_model::Schema;
use serde_json::{Value, json};

use super::{Field, Number, SchemaError, decode, derive_hints};

pub struct DeltaSchema {
    /// A struct type, as the protocol spells it. Every column may be null.
    pub json: Value,
    /// Whether it has timestamps without a zone, which only newer readers know.
    pub has_local_time: bool,
}

impl DeltaSchema {
    pub fn of(schema: &Schema) -> Result<DeltaSchema, SchemaError> {
        let (fields, mut has_local_time) = (decode(schema)?, false);
        let nodes: Vec<_> = fields.iter().map(|field| field.node.clone()).collect();
        let stored = derive_hints(&nodes).map_err(|_| SchemaError::Malformed)?;
        if let Some(column) = twin(stored.iter()) {
            return Err(SchemaError::DeltaTwin { column: column.to_owned() });
        }
        let column = |(field, stored): (&Field, &Hint)| {
            let mut int96 = field.leaves().into_iter().map(|it| it.number == Some(Number::Int96));
            let kind = spell(stored.data_type(), &mut int96, &mut has_local_time);
            let kind = kind.filter(|_| !has_duration(field.hint.data_type()));
            kind.map(|kind| member(field.name(), kind)).ok_or_else(|| SchemaError::NotForDelta {
                column: field.name().to_owned(),
                kind: field.type_text(),
            })
        };
        let columns = fields.iter().zip(&stored).map(column).collect::<Result<Value, _>>()?;
        Ok(DeltaSchema { json: json!({ "type": "struct", "fields": columns }), has_local_time })
    }
}

/// `int96` tells, for each leaf in turn, whether it is stored as that.
fn spell(
    kind: &DataType,
    int96: &mut dyn Iterator<Item = bool>,
    has_local_time: &mut bool,
) -> Option<Value> {
    use DataType::*;
    let mut inner = |hint: &Hint| spell(hint.data_type(), int96, has_local_time);
    let name = match kind {
        List(element) => {
            return Some(
                json!({ "type": "array", "elementType": inner(element)?, "containsNull": true }),
            );
        }
        Map(entries, _) => {
            let Struct(pair) = entries.data_type() else { return None };
            let (key, value) = (inner(pair.first()?)?, inner(pair.get(1)?)?);
            return Some(
                json!({ "type": "map", "keyType": key, "valueType": value, "valueContainsNull": true }),
            );
        }
        Struct(members) if twin(members.iter().map(AsRef::as_ref)).is_none() => {
            let members = members.iter().map(|it| Some(member(it.name(), inner(it)?)));
            return Some(
                json!({ "type": "struct", "fields": members.collect::<Option<Value>>()? }),
            );
        }
        _ if int96.next()? => "timestamp",
        Decimal128(digits, scale) => return Some(json!(format!("decimal({digits},{scale})"))),
        Boolean => "boolean",
        Int8 => "byte",
        Int16 => "short",
        Int32 => "integer",
        Int64 => "long",
        Float32 => "float",
        Float64 => "double",
        Utf8 => "string",
        Binary => "binary",
        Date32 => "date",
        Timestamp(TimeUnit::Millisecond | TimeUnit::Microsecond, Some(_)) => "timestamp",
        Timestamp(TimeUnit::Millisecond | TimeUnit::Microsecond, None) => {
            *has_local_time = true;
            "timestamp_ntz"
        }
        _ => return None,
    };
    Some(json!(name))
}

fn member(name: &str, kind: Value) -> Value {
    json!({ "name": name, "type": kind, "nullable": true, "metadata": {} })
}

/// Delta does not tell capitals from small letters.
fn twin<'a>(members: impl Iterator<Item = &'a Hint>) -> Option<&'a str> {
    let mut seen = std::collections::HashSet::new();
    members.map(|member| member.name().as_str()).find(|name| !seen.insert(name.to_lowercase()))
}

/// Parquet stores a duration as a bare number, which would lose its unit.
fn has_duration(kind: &DataType) -> bool {
    match super::hint::value_type(kind) {
        DataType::Duration(_) => true,
        DataType::Struct(members) => members.iter().any(|it| has_duration(it.data_type())),
        DataType::Map(entries, _) => has_duration(entries.data_type()),
        other => super::hint::element(other).is_some_and(|it| has_duration(it.data_type())),
    }
}
