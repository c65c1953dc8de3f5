//! The columns of a file or a table.
//!
//! A column is described twice. Its Parquet *node* says how it is stored, and is what the engine
//! goes by. Its Arrow *hint* carries what Parquet cannot say (time zones, layouts, metadata), and is
//! passed on for other readers. A [`Schema`] holds both, as a Parquet file with no rows.

mod delta;
mod hint;
mod key;
mod leaf;
mod node;
mod operand;

use std::sync::Arc;

use arrow_schema::{DataType, Field as Hint};
use lazyjoin_model::Schema;
use parquet::arrow::{ARROW_SCHEMA_META_KEY, encode_arrow_schema, parquet_to_arrow_schema};
use parquet::basic::{ConvertedType, Repetition};
use parquet::errors::ParquetError;
use parquet::file::metadata::{FileMetaData, KeyValue, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

pub use delta::DeltaSchema;
pub(crate) use key::{Unjoinable, common_key};
pub(crate) use leaf::{Leaf, Number, Physical};
pub(crate) use operand::Operand;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SchemaError {
    #[error("the schema cannot be decoded")]
    Malformed,
    #[error("column `{column}` is in some files but not in others; give all the same columns")]
    Missing { column: String },
    #[error(
        "column `{column}` is {ours} in some files and {theirs} in others; cast it to one type"
    )]
    Differs { column: String, ours: String, theirs: String },
    #[error(
        "a Delta table cannot hold column `{column}`, which is {kind}; cast it, or leave it out with --select"
    )]
    NotForDelta { column: String, kind: String },
    #[error("a Delta table cannot hold `{column}` beside a name that differs only in case")]
    DeltaTwin { column: String },
}

/// The schema of a table that has files of both schemas. Columns are matched by name.
pub fn unify(ours: &Schema, theirs: &Schema) -> Result<Schema, SchemaError> {
    if ours == theirs {
        return Ok(ours.clone());
    }
    let (ours, theirs) = (decode(ours)?, decode(theirs)?);
    let missing = |field: &Field| SchemaError::Missing { column: field.name().to_owned() };
    if let Some(extra) = theirs.iter().find(|field| find(&ours, field.name()).is_none()) {
        return Err(missing(extra));
    }
    let unify = |field: &Field| {
        let other = find(&theirs, field.name()).ok_or_else(|| missing(field))?;
        field.unify(other).ok_or_else(|| SchemaError::Differs {
            column: field.name().to_owned(),
            ours: field.type_text(),
            theirs: other.type_text(),
        })
    };
    let fields = ours.iter().map(unify).collect::<Result<Vec<_>, _>>()?;
    encode(&fields).map_err(|_| SchemaError::Malformed)
}

/// The name and type of each column, for people to read.
pub fn columns(schema: &Schema) -> Result<Vec<(String, String)>, SchemaError> {
    Ok(decode(schema)?.iter().map(|field| (field.name().to_owned(), field.type_text())).collect())
}

/// A top-level column.
#[derive(Clone, Debug)]
pub(crate) struct Field {
    /// In the form that [`node::normalise`] gives.
    node: TypePtr,
    hint: Hint,
}

impl Field {
    /// A flat column that no file has.
    pub fn of(node: TypePtr) -> Field {
        let hints = derive_hints(std::slice::from_ref(&node)).expect("a flat column has a hint");
        Field { node, hint: hints[0].clone() }
    }

    pub fn name(&self) -> &str {
        self.node.name()
    }

    pub fn type_text(&self) -> String {
        let info = self.node.get_basic_info();
        match (self.hint.extension_type_name(), info.converted_type()) {
            (Some(extension), _) => extension.to_owned(),
            (_, ConvertedType::INTERVAL) => "Interval".to_owned(),
            _ if leaf::is_int96(&self.node) => "Timestamp(INT96)".to_owned(),
            _ => self.hint.data_type().to_string(),
        }
    }

    pub fn is_nullable(&self) -> bool {
        self.node.is_optional()
    }

    pub fn leaves(&self) -> Vec<Leaf> {
        leaf::leaves(&self.node)
    }

    /// Whether Arrow readers will read some of this column as a dictionary array.
    pub fn hints_dictionary(&self) -> bool {
        hint::has_dictionary(self.hint.data_type())
    }

    pub fn with(&self, name: &str, nullable: bool) -> Field {
        let repetition = if nullable { Repetition::OPTIONAL } else { Repetition::REQUIRED };
        Field {
            node: node::relabel(&self.node, name, repetition),
            hint: self.hint.clone().with_name(name).with_nullable(nullable),
        }
    }

    /// The column that holds the values of both, if they differ only in how they are stored.
    pub fn unify(&self, other: &Field) -> Option<Field> {
        let node = node::unify(&self.node, &other.node)?;
        Some(Field { node, hint: hint::unify(&self.hint, &other.hint)? })
    }

    fn value_type(&self) -> &DataType {
        hint::value_type(self.hint.data_type())
    }
}

pub(crate) fn find<'a>(fields: &'a [Field], name: &str) -> Option<&'a Field> {
    fields.iter().find(|field| field.name() == name)
}

pub(crate) fn fields_of(footer: &FileMetaData) -> Result<Vec<Field>, ParquetError> {
    let nodes = footer.schema().get_fields().iter().map(|node| node::normalise(node, 0));
    let nodes = nodes.collect::<Result<Vec<_>, _>>()?;
    let derived = derive_hints(&nodes)?;
    let stored = footer.key_value_metadata().and_then(|pairs| hint::stored(pairs));
    let mut fields: Vec<Field> = Vec::new();
    for (node, derived) in nodes.into_iter().zip(derived) {
        if find(&fields, node.name()).is_some() {
            return Err(ParquetError::General(format!("two columns are named `{}`", node.name())));
        }
        let stored = stored.as_ref().and_then(|schema| schema.field_with_name(node.name()).ok());
        let hint = stored.cloned().unwrap_or(derived).with_nullable(node.is_optional());
        fields.push(Field { node, hint });
    }
    Ok(fields)
}

/// What a footer says of these columns. Hints are left out if they add nothing.
pub(crate) fn footer_parts(
    fields: &[Field],
) -> Result<(TypePtr, Option<Vec<KeyValue>>), ParquetError> {
    let nodes: Vec<_> = fields.iter().map(|field| field.node.clone()).collect();
    let hints: Vec<_> = fields.iter().map(|field| field.hint.clone()).collect();
    let pairs = (derive_hints(&nodes)? != hints).then(|| {
        let encoded = encode_arrow_schema(&arrow_schema::Schema::new(hints));
        vec![KeyValue::new(ARROW_SCHEMA_META_KEY.to_owned(), encoded)]
    });
    Ok((root(nodes)?, pairs))
}

pub(crate) fn encode(fields: &[Field]) -> Result<Schema, ParquetError> {
    let (root, pairs) = footer_parts(fields)?;
    let properties =
        WriterProperties::builder().set_created_by(String::new()).set_key_value_metadata(pairs);
    let writer = SerializedFileWriter::new(Vec::new(), root, Arc::new(properties.build()))?;
    writer.into_inner().map(Schema)
}

pub(crate) fn decode(schema: &Schema) -> Result<Vec<Field>, SchemaError> {
    let file = bytes::Bytes::copy_from_slice(&schema.0);
    let parse = || fields_of(ParquetMetaDataReader::new().parse_and_finish(&file)?.file_metadata());
    crate::guard::guarded(parse).and_then(Result::ok).ok_or(SchemaError::Malformed)
}

fn root(nodes: Vec<TypePtr>) -> Result<TypePtr, ParquetError> {
    Type::group_type_builder("schema").with_fields(nodes).build().map(Arc::new)
}

fn derive_hints(nodes: &[TypePtr]) -> Result<Vec<Hint>, ParquetError> {
    let schema = parquet_to_arrow_schema(&SchemaDescriptor::new(root(nodes.to_vec())?), None)?;
    if schema.fields().len() != nodes.len() {
        return Err(ParquetError::General("a column is an empty struct".to_owned()));
    }
    Ok(schema.fields().iter().map(|hint| Hint::clone(hint)).collect())
}
