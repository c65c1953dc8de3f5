//! Converts batches to the types that Spark's direct read gives a table. They are those of its Delta schema.

use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::{ArrowError, DataType, Field as Hint, Schema, SchemaRef, TimeUnit};
use serde_json::Value;

use super::{ArrowTable, ArrowTableError};
use crate::schema::{DeltaSchema, SchemaError, hint};

pub struct SparkTypes {
    /// Spark's `StructType`.
    pub json: Value,
    /// The one layout of each type that Spark's Arrow vectors read.
    pub arrow: SchemaRef,
}

impl SparkTypes {
    pub fn of(table: &ArrowTable) -> Result<SparkTypes, ArrowTableError> {
        let lacking = |column: &str| ArrowTableError::NotForSpark { column: column.to_owned() };
        let json = match DeltaSchema::with_chars(&table.fields) {
            Err(SchemaError::NotForDelta { column, .. }) => return Err(lacking(&column)),
            schema => schema?.json,
        };
        let mut hints = Vec::new();
        for (position, field) in table.fields.iter().enumerate() {
            let wanted = member(&json["fields"][position]).ok_or_else(|| lacking(field.name()))?;
            hints.push(sorted_like(&wanted, table.schema.field(position)));
        }
        Ok(SparkTypes { json, arrow: Schema::new(hints).into() })
    }

    /// Fails on a value that its type cannot hold exactly.
    pub fn cast(&self, batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
        let exactly = CastOptions { safe: false, ..CastOptions::default() };
        let stored = batch.schema();
        let column = |(at, values): (usize, &ArrayRef)| {
            let cast = cast_with_options(values, self.arrow.field(at).data_type(), &exactly)?;
            if has_nanoseconds(stored.field(at))
                && *cast_with_options(&cast, values.data_type(), &exactly)? != **values
            {
                let name = stored.field(at).name();
                return Err(ArrowError::CastError(format!(
                    "column `{name}` has a time that Spark's microseconds cannot hold"
                )));
            }
            Ok(cast)
        };
        let columns = batch.columns().iter().enumerate().map(column);
        RecordBatch::try_new(self.arrow.clone(), columns.collect::<Result<_, _>>()?)
    }
}

fn has_nanoseconds(field: &Hint) -> bool {
    hint::leaves(field).iter().any(|leaf| {
        matches!(hint::value_type(leaf.data_type()), DataType::Timestamp(TimeUnit::Nanosecond, _))
    })
}

/// Arrow casts no map with sorted keys to one without, and Spark reads both alike.
fn sorted_like(wanted: &Hint, stored: &Hint) -> Hint {
    let mut children = hint::children(stored.data_type()).iter();
    let mut child = |it: &Hint| children.next().map_or(it.clone(), |own| sorted_like(it, own));
    let data_type = match (hint::map_children(wanted.data_type(), &mut child), stored.data_type()) {
        (DataType::Map(entries, _), &DataType::Map(_, is_sorted)) => {
            DataType::Map(entries, is_sorted)
        }
        (other, _) => other,
    };
    wanted.clone().with_data_type(data_type)
}

fn member(json: &Value) -> Option<Hint> {
    Some(Hint::new(json["name"].as_str()?, layout(&json["type"])?, true))
}

fn layout(json: &Value) -> Option<DataType> {
    let part = |name: &str, is_nullable| Some(Hint::new(name, layout(&json[name])?, is_nullable));
    Some(match json.as_str().or(json["type"].as_str())? {
        "boolean" => DataType::Boolean,
        "byte" => DataType::Int8,
        "short" => DataType::Int16,
        "integer" => DataType::Int32,
        "long" => DataType::Int64,
        "float" => DataType::Float32,
        "double" => DataType::Float64,
        "string" => DataType::Utf8,
        "binary" => DataType::Binary,
        "date" => DataType::Date32,
        "timestamp" => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
        "timestamp_ntz" => DataType::Timestamp(TimeUnit::Microsecond, None),
        "array" => DataType::List(part("elementType", true)?.into()),
        "map" => {
            let key = part("keyType", false)?.with_name("key");
            let entry = vec![key, part("valueType", true)?.with_name("value")];
            DataType::Map(Arc::new(Hint::new_struct("entries", entry, false)), false)
        }
        "struct" => {
            DataType::Struct(json["fields"].as_array()?.iter().map(member).collect::<Option<_>>()?)
        }
        other => {
            let (digits, scale) =
                other.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
            DataType::Decimal128(digits.parse().ok()?, scale.parse().ok()?)
        }
    })
}
