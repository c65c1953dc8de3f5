//! Says whether other programs get a table's own values if they read its files as they lie.

use std::collections::HashMap;

use arrow_schema::DataType;
use lazyjoin_model::{PartitionValues, Scalar, Schema};
use parquet::basic::{LogicalType, TimeUnit};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::Type;

use super::{Evolution, Field, ScalarType, SchemaError, decode, hint, node};
use crate::partition_values;

/// The columns of a table whose files are handed to other programs.
pub struct InPlace(Vec<Field>);

/// What decides the type that other programs give a column of one file.
#[derive(PartialEq)]
pub struct Description {
    data_type: DataType,
    is_masked: bool,
    has_needed_hint: bool,
}

impl InPlace {
    pub fn of(schema: &Schema) -> Result<InPlace, SchemaError> {
        decode(schema).map(InPlace)
    }

    pub(crate) fn of_fields(fields: &[Field]) -> InPlace {
        InPlace(fields.into())
    }

    pub(crate) fn column(&self, name: &str) -> Option<&Field> {
        super::find(&self.0, name)
    }

    /// Whether any one file shows the columns of all, which is what readers of a folder assume.
    pub fn has_uniform_files(&self) -> bool {
        self.0.iter().all(|it| it.evolution() == Evolution::None && it.metadata.stored_as.is_none())
    }

    /// What a file's footer makes of the table's columns for Arrow's readers, pandas and Polars, who read a folder as its
    /// first file says. It is `None` if the footer cannot be used.
    pub fn as_described_by(&self, footer: &FileMetaData) -> Option<Vec<Option<Description>>> {
        let stored = super::fields_of(footer).ok()?;
        let stored = HashMap::<_, _>::from_iter(stored.iter().map(|it| (it.name(), it)));
        let has_hints = footer.key_value_metadata().is_some_and(|it| hint::stored(it).is_some());
        let described = |column: &Field| {
            let own = stored.get(column.name())?;
            Some(Description {
                data_type: own.hint.data_type().clone(),
                is_masked: column.is_masked() && own.is_masked(),
                has_needed_hint: has_hints && own.needs_hint(),
            })
        };
        Some(self.0.iter().map(described).collect())
    }

    /// Why a reader that is told the table's [`DeltaSchema`](super::DeltaSchema) could misread the files.
    pub fn obstacle_to_delta(&self) -> Option<String> {
        self.0.iter().find_map(|field| {
            let has_default = || !matches!(field.spark_default(), Ok(None));
            let reason = match field.evolution() {
                _ if field.metadata.stored_as.is_some() => "is defined by another table format",
                Evolution::Widened => "has different types in different files",
                Evolution::Added if has_default() => "has a default in the files that lack it",
                _ if field.unshredded().node != field.node => "has shredded variants",
                _ if has_nanoseconds(&field.node) => "has nanoseconds, and Delta only microseconds",
                _ => return None,
            };
            Some(format!("column `{}` {reason}", field.name()))
        })
    }

    /// The name and the value of each column that a file has from its folders, where `None` is null.
    /// Returns `None` if the values do not fit the schema.
    pub fn partition_of(&self, values: &PartitionValues) -> Option<Vec<(&str, Option<Scalar>)>> {
        let columns = self.0.iter().filter_map(|it| Some((it, it.partition_value(values)?)));
        let scalar = |field: &Field, text| {
            let column = partition_values::value(field, text)?;
            if column.nulls.first() == Some(&true) {
                return Some(None);
            }
            ScalarType::of(&field.node)?.scalar(&column.values, column.values.words[0]).map(Some)
        };
        columns.map(|(field, text)| Some((field.name(), scalar(field, text)?))).collect()
    }
}

fn has_nanoseconds(node: &Type) -> bool {
    match node::logical_type(node) {
        Some(LogicalType::Timestamp(it)) => it.unit == TimeUnit::NANOS,
        _ => node.is_group() && node.get_fields().iter().any(|it| has_nanoseconds(it)),
    }
}
