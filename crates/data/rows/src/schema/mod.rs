//! The columns of a file or a table, and how the schemas of many files are merged into one.
//!
//! Each column is described in up to three ways:
//!
//! - Its Parquet *node* says how it is stored. The engine goes by this.
//! - Its Arrow *hint* is the field from the Arrow schema that some writers embed in the footer. It
//!   carries what Parquet cannot say, such as time zones and dictionary types, and is passed on to
//!   the result's readers.
//! - Its `metadata` is what Spark, pandas and GeoParquet say about it in their own JSON, and is
//!   passed on too.
//!
//! A [`Schema`], which the catalog stores, holds all of these as a Parquet file with no rows.

mod assignment;
mod categories;
mod chars;
mod computed;
mod delta;
mod delta_columns;
mod entries;
mod evolution;
mod fitting;
mod folder_types;
pub(crate) mod hint;
mod identity;
mod in_place;
mod int128;
mod key;
mod leaf;
mod lists;
mod mapping;
mod metadata;
mod nested_key;
mod node;
mod operand;
mod recoding;
mod scalar;
mod spark_default;
mod target;
mod units;
mod variant;
mod widening;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow_schema::{DataType, Field as Hint};
use lazyjoin_model::{PartitionValues, Schema};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{ConvertedType, LogicalType, Repetition};
use parquet::errors::ParquetError;
use parquet::file::metadata::{FileMetaData, KeyValue};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

pub(crate) use assignment::Assignment;
pub(crate) use categories::{
    ORDERED_BYTES_MAX as CATEGORY_BYTES_MAX, UNORDERED_BYTES_MAX as UNORDERED_CATEGORY_BYTES_MAX,
    is_categorical,
};
pub(crate) use computed::{append_array, computed_field};
pub use delta::DeltaSchema;
pub use delta_columns::DeltaColumns;
pub(crate) use entries::{Entries, EntryFormat};
pub(crate) use evolution::Evolution;
pub use evolution::{evolved_column, unify};
pub use fitting::{Fitting, partition_columns};
pub use folder_types::folder_types_file;
pub(crate) use folder_types::{keeps_text, take_folder_types};
pub use identity::{ColumnIdentity, column_identities};
pub use in_place::InPlace;
pub(crate) use key::{
    Cast, DAY_NANOS, Unjoinable, common_key, is_stored_unaltered, key_source, unit_nanos,
};
pub(crate) use leaf::{Leaf, Number, Physical};
pub(crate) use lists::{Elements, ListLeaf};
pub use mapping::{DeclaredColumn, StoredAs, declare};
pub(crate) use mapping::{LeafDefault, LeafMapping, ValueSource};
use metadata::{Documents, Metadata};
pub(crate) use metadata::{SPARK_VERSION_KEY, arrow_footer_entries, find_value};
pub(crate) use nested_key::key_leaves;
pub use node::logical_type;
pub(crate) use node::with_raw_leaves;
pub(crate) use operand::{Operand, Operands};
pub(crate) use recoding::Recoding;
pub use scalar::scalar_text;
pub(crate) use scalar::{ScalarClass, ScalarType};
pub use target::LayoutError;
pub(crate) use target::{PartitionSource, map_result, partition_source};
pub use units::with_units_of_all;
pub use variant::plain_variant;
pub(crate) use variant::{Primitive, Shape, Shredding, Typed};
pub(crate) use widening::Widening;

/// The footer key under which a [`Schema`] keeps the [`Metadata`] of its columns. Results do not
/// have this key.
const METADATA_KEY: &str = "lazyjoin.columns";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SchemaError {
    #[error("the schema cannot be decoded")]
    Malformed,
    #[error("the table would be too large: {0}")]
    TooLarge(String),
    #[error("column `{column}` is in some files but not in others; give all the same columns")]
    Missing { column: String },
    #[error(
        "column `{column}` is stored in some files, while pandas wrote it only as a RangeIndex in \
         others; write them all with `index=True`"
    )]
    RangeIndex { column: String },
    #[error("two folders of one path give column `{column}` different values; rename one")]
    TwoFolders { column: String },
    #[error("column `{ours}` is spelled `{theirs}` in some files; give it one name")]
    CaseDiffers { ours: String, theirs: String },
    #[error(
        "column `{column}` is {ours} in some files and {theirs} in others; cast it to one type"
    )]
    Differs { column: String, ours: String, theirs: String },
    #[error(
        "a Delta table cannot hold column `{column}`, which is {kind}; cast it, or leave it out with --select"
    )]
    NotForDelta { column: String, kind: String },
    #[error("a Delta table cannot hold `{column}` beside a name that differs only in case")]
    DeltaDuplicateName { column: String },
    #[error("column `{column}` has a name that lazyjoin needs for itself; rename it")]
    Reserved { column: String },
}

/// Adds a file's schema to the distinct ones found so far, and returns its index among them.
///
/// It is merged into the first one if they are compatible. Each file may have its own categories,
/// and the list would otherwise grow with the number of files.
pub fn merge_schema_into(found: &mut Vec<Schema>, schema: Schema) -> u32 {
    if let Some(position) = found.iter().position(|known| *known == schema) {
        return position as u32;
    }
    if let Some(Ok(merged)) = found.first().map(|first| unify(first, &schema)) {
        found[0] = merged;
        return 0;
    }
    found.push(schema);
    found.len() as u32 - 1
}

/// The Parquet node of each column, for a table format to derive its own types from. If a column's
/// node does not say all that its values mean, as for a duration, the error has its name and type.
pub fn self_describing_nodes(schema: &Schema) -> Result<Vec<TypePtr>, (String, String)> {
    let node = |field: Field| match delta::foreign_type(&field) {
        Some(kind) => Err((field.name().to_owned(), kind)),
        None => Ok(field.node),
    };
    decode(schema)
        .expect("the join made the schema")
        .iter()
        .map(Field::unshredded)
        .map(node)
        .collect()
}

/// The columns that have a type, and the names of those that have only nulls, which fit any column of a table.
pub fn split_untyped(schema: &Schema) -> Result<(Schema, Vec<String>), SchemaError> {
    let (untyped, typed): (Vec<_>, Vec<_>) =
        decode(schema)?.into_iter().partition(Field::is_untyped);
    let typed = encode(&typed).map_err(|_| SchemaError::Malformed)?;
    Ok((typed, untyped.iter().map(|it| it.name().to_owned()).collect()))
}

/// The name and type of each column, for people to read.
pub fn columns(schema: &Schema) -> Result<Vec<(String, String)>, SchemaError> {
    Ok(decode(schema)?.iter().map(|field| (field.name().to_owned(), field.type_text())).collect())
}

/// A top-level column, with all three of its descriptions. It is an immutable value, apart from the
/// categories that are added when a file is described.
#[derive(Clone, Debug)]
pub(crate) struct Field {
    /// In the form that [`node::normalise`] gives.
    node: TypePtr,
    hint: Hint,
    metadata: Metadata,
    /// The other columns of its table whose names, if taken for escaped ones, would be its own.
    lookalikes: Vec<String>,
}

impl Field {
    /// A flat column that does not come from a file, such as a partition column or a common key.
    pub fn of(node: TypePtr) -> Field {
        let hints = derive_hints(std::slice::from_ref(&node)).expect("a flat column has a hint");
        Field {
            node,
            hint: hints[0].clone(),
            metadata: Metadata::default(),
            lookalikes: Vec::new(),
        }
    }

    /// A column that has only nulls.
    pub fn untyped() -> Field {
        key::build((parquet::basic::Type::INT32, -1), Some(parquet::basic::LogicalType::Unknown))
    }

    /// Its value in a file, if it is a partition column there.
    pub fn partition_value<'a>(&self, values: &'a PartitionValues) -> Option<&'a str> {
        values.get(self.name(), |name| self.lookalikes.iter().any(|it| it == name))
    }

    pub fn name(&self) -> &str {
        self.node.name()
    }

    /// Polars reads JSON as bytes and a column of no type as integers, unless the file has an Arrow schema.
    fn needs_hint(&self) -> bool {
        fn is_in(node: &Type) -> bool {
            matches!(logical_type(node), Some(LogicalType::Json | LogicalType::Unknown))
                || node.is_group() && node.get_fields().iter().any(|it| is_in(it))
        }
        is_in(&self.node)
    }

    /// The column's type for people to read, as error messages show it.
    pub fn type_text(&self) -> String {
        let stated = self.metadata.type_text();
        if let Some(text) = stated.or_else(|| int128::name(&self.hint).map(str::to_owned)) {
            return text;
        }
        let info = self.node.get_basic_info();
        match (self.hint.extension_type_name(), info.converted_type()) {
            (Some(extension), _) => extension.to_owned(),
            (_, ConvertedType::INTERVAL) => "Interval".to_owned(),
            _ if leaf::is_int96(&self.node) => "Timestamp(INT96)".to_owned(),
            _ if hint::is_ordered(&self.hint) => format!("ordered {}", self.hint.data_type()),
            _ => self.hint.data_type().to_string(),
        }
    }

    pub fn is_nested(&self) -> bool {
        self.node.is_group()
    }

    pub fn is_nullable(&self) -> bool {
        self.node.is_optional()
    }

    /// Whether it has only nulls, and no type of its own.
    pub fn is_untyped(&self) -> bool {
        node::is_untyped(&self.node)
    }

    pub fn leaves(&self) -> Vec<Leaf> {
        let mut leaves = leaf::leaves(&self.node);
        if let Some(marker) = self.metadata.spark.as_ref().and_then(|it| it.char_marker()) {
            let lengths = chars::lengths(&self.node, marker, "char");
            leaves.iter_mut().zip(lengths).for_each(|(leaf, length)| leaf.char_length = length);
        }
        leaves
    }

    /// For each leaf, its length if it is a `VARCHAR`.
    pub fn varchar_lengths(&self) -> Vec<Option<usize>> {
        let marker = self.metadata.spark.as_ref().and_then(|it| it.char_marker());
        chars::lengths(&self.node, marker.unwrap_or_default(), "varchar")
    }

    /// For each leaf, the fixed length of each list or map above it, from the outermost.
    pub fn list_lengths(&self) -> Vec<Vec<Option<usize>>> {
        hint::list_lengths(&self.hint)
    }

    /// For each leaf that is a timestamp, the nanoseconds in the unit that it is stored in.
    pub fn timestamp_units(&self) -> Vec<Option<i64>> {
        fn units(node: &Type) -> Vec<Option<i64>> {
            match logical_type(node) {
                _ if node.is_group() => node.get_fields().iter().flat_map(|it| units(it)).collect(),
                Some(parquet::basic::LogicalType::Timestamp(it)) => {
                    vec![Some(key::stored_nanos(it.unit))]
                }
                _ => vec![leaf::is_int96(node).then_some(1)],
            }
        }
        units(&self.node)
    }

    pub fn leaf_hints(&self) -> Vec<&Hint> {
        hint::leaves(&self.hint)
    }

    /// The fields of a struct. Any other type has none, and nor has a struct with a collated string
    /// anywhere in it, because its fields would not carry their collations.
    pub fn struct_fields(&self) -> Vec<Field> {
        let DataType::Struct(hints) = self.hint.data_type() else { return Vec::new() };
        let is_struct = self.node.is_group() && node::logical_type(&self.node).is_none();
        if !is_struct
            || self.node.get_fields().len() != hints.len()
            || self.metadata.spark.as_ref().is_some_and(|it| it.has_collated_member())
        {
            return Vec::new();
        }
        let mut members = self.metadata.spark.as_ref().map(|it| it.members()).unwrap_or_default();
        let field = |(node, hint): (&TypePtr, &Arc<Hint>)| Field {
            lookalikes: Vec::new(),
            node: node.clone(),
            hint: Hint::clone(hint),
            metadata: Metadata { spark: members.remove(node.name()), ..Metadata::default() },
        };
        let mut leaves = 0..;
        let with_units = |it: Field| {
            let own = leaves.by_ref().take(hint::leaves(&it.hint).len());
            it.remembering(own.map(|at| self.metadata.units.at(at)))
        };
        self.node.get_fields().iter().zip(hints).map(field).map(with_units).collect()
    }

    /// Whether Arrow readers will read some of this column as a dictionary array.
    pub fn hints_dictionary(&self) -> bool {
        hint::leaves(&self.hint).iter().any(|it| matches!(it.data_type(), DataType::Dictionary(..)))
    }

    pub fn has_int128(&self) -> bool {
        hint::leaves(&self.hint).into_iter().any(|leaf| int128::name(leaf).is_some())
    }

    /// Whether it is a partition column of text, all of whose values are whole numbers such as `09`.
    pub fn has_numbered_folders(&self) -> bool {
        self.metadata.has_numbered_folders
    }

    pub(crate) fn with_numbered_folders(mut self, has_them: bool) -> Field {
        self.metadata.has_numbered_folders = has_them;
        self
    }

    pub fn is_from_spark(&self) -> bool {
        self.metadata.spark.is_some()
    }

    /// Whether this column of a table would misread a file's column, which Spark's metadata makes a
    /// `CHAR`, a collated string or an interval. Only the tables of release 0.1 have lost that metadata.
    pub fn lacks_spark_type_of(&self, stored: &Field) -> bool {
        let Metadata { spark: None, stored_as: None, evolution: Evolution::None, .. } =
            self.metadata
        else {
            return false;
        };
        stored.is_compared_as_spark_declares()
    }

    fn is_compared_as_spark_declares(&self) -> bool {
        self.metadata.spark.as_ref().is_some_and(|it| {
            it.is_collated()
                || it.has_collated_member()
                || it.interval().is_some()
                || self.leaves().iter().any(|leaf| leaf.char_length.is_some())
                || self.struct_fields().iter().any(Field::is_compared_as_spark_declares)
        })
    }

    /// The field that the `parquet` crate's Arrow reader would give this column. It ignores a hint
    /// that does not fit the node.
    pub fn arrow_field(&self) -> Result<Hint, ParquetError> {
        let descriptor = SchemaDescriptor::new(root(vec![self.node.clone()])?);
        let pairs = vec![hint::encode(std::slice::from_ref(&self.hint), &[])];
        Ok(parquet_to_arrow_schema(&descriptor, Some(&pairs))?.field(0).clone())
    }

    /// The same column with another name and nullability.
    pub fn with(&self, name: &str, nullable: bool) -> Field {
        let repetition = if nullable { Repetition::OPTIONAL } else { Repetition::REQUIRED };
        Field {
            node: node::relabel(&self.node, name, repetition),
            hint: self.hint.clone().with_name(name).with_nullable(nullable),
            ..self.clone()
        }
    }

    /// A column that can hold the values of both. Returns `None` unless they have the same type,
    /// and differ only in nullability or in how writers represent that type.
    pub fn unify(&self, other: &Field) -> Option<Field> {
        let node = node::unify(&self.node, &other.node)?;
        let metadata = metadata::unify(self, other, &node)?;
        let mut field =
            Field { node, hint: hint::unify(&self.hint, &other.hint)?, metadata, ..self.clone() };
        field.widen_codes();
        Some(field)
    }

    /// Whether the same stored value means the same in both. Neither may be nested.
    pub(crate) fn is_annotated_like(&self, other: &Field) -> bool {
        node::are_annotated_alike(&self.node, &other.node)
            && self.has_int128() == other.has_int128()
    }

    pub fn value_type(&self) -> &DataType {
        hint::value_type(self.hint.data_type())
    }
}

pub(crate) fn find<'a>(fields: &'a [Field], name: &str) -> Option<&'a Field> {
    fields.iter().find(|field| field.name() == name)
}

/// The columns of a file, from its footer. A hint that is missing or does not fit is derived from
/// the Parquet type.
pub(crate) fn fields_of(footer: &FileMetaData) -> Result<Vec<Field>, ParquetError> {
    let nodes = footer.schema().get_fields().iter().map(|node| node::normalise(node, 0));
    let nodes = nodes.collect::<Result<Vec<_>, _>>()?;
    let derived = derive_hints(&nodes)?;
    let pairs = footer.key_value_metadata().map_or(&[][..], Vec::as_slice);
    let stored = hint::stored(pairs);
    let documents = Documents::parse(|key| {
        find_value(pairs, key).or_else(|| Some(stored.as_ref()?.metadata().get(key)?))
    });
    // The leader decodes schemas too, so the time must be linear in the number of columns.
    let hints = stored.iter().flat_map(|schema| schema.fields().iter().rev());
    let hints: HashMap<_, _> = hints.map(|hint| (hint.name().as_str(), &**hint)).collect();
    let (mut fields, mut names) = (Vec::new(), HashSet::new());
    for (node, derived) in nodes.into_iter().zip(derived) {
        if !names.insert(node.name().to_owned()) {
            return Err(ParquetError::General(format!("two columns are named `{}`", node.name())));
        }
        let stored = hints.get(node.name()).copied();
        let stored = stored.filter(|it| hint::leaves(it).len() == hint::leaves(&derived).len());
        let hint = stored.cloned().unwrap_or(derived).with_nullable(node.is_optional());
        fields.push(Field {
            metadata: documents.metadata_of(&node),
            node,
            hint,
            lookalikes: Vec::new(),
        });
    }
    let unstored = documents.range_index().filter(|&it| !names.contains(it));
    if let Some(first) = fields.first_mut().filter(|_| footer.num_rows() > 0) {
        first.metadata.range_indexes.extend(unstored.map(str::to_owned));
    }
    if let Some(first) = fields.first_mut() {
        first.metadata.folder_types.extend(find_value(pairs, folder_types::KEY).map(str::to_owned));
    }
    Ok(fields)
}

/// The file's Arrow schema, if it has one, without dictionary types, field metadata or anything
/// else that could make Arrow's reader fail.
pub(crate) fn plain_hints(footer: &FileMetaData, fields: &[Field]) -> Option<KeyValue> {
    hint::stored(footer.key_value_metadata()?)?;
    let mut plain = |leaf: &Hint| {
        Hint::new(leaf.name(), hint::value_type(leaf.data_type()).clone(), leaf.is_nullable())
    };
    let hints = Vec::from_iter(fields.iter().map(|it| hint::map_leaves(&it.hint, &mut plain)));
    Some(hint::encode(&hints, &[]))
}

/// The Parquet schema and the key-value metadata for the footer of a result with these columns.
pub(crate) fn footer_parts(
    fields: &[Field],
) -> Result<(TypePtr, Option<Vec<KeyValue>>), ParquetError> {
    let documents = [metadata::spark_footer_entries(fields), arrow_footer_entries(fields)].concat();
    let (root, mut hints) = root_and_hints(fields, &documents)?;
    if hints.is_none() && fields.iter().any(Field::needs_hint) {
        let all = Vec::from_iter(fields.iter().map(|field| field.hint.clone()));
        hints = Some(hint::encode(&all, &documents));
    }
    let pairs = documents.into_iter().map(|(key, value)| KeyValue::new(key, value));
    Ok((root, Some(Vec::from_iter(pairs.chain(hints))).filter(|pairs| !pairs.is_empty())))
}

/// The Parquet schema, and the Arrow schema unless readers would derive the same one from that.
fn root_and_hints(
    fields: &[Field],
    documents: &[(String, String)],
) -> Result<(TypePtr, Option<KeyValue>), ParquetError> {
    let nodes: Vec<_> = fields.iter().map(|field| field.node.clone()).collect();
    let hints: Vec<_> = fields.iter().map(|field| field.hint.clone()).collect();
    let pair = (derive_hints(&nodes)? != hints).then(|| hint::encode(&hints, documents));
    Ok((root(nodes)?, pair))
}

/// Encodes columns as a [`Schema`]. [`decode`] is the inverse.
pub(crate) fn encode(fields: &[Field]) -> Result<Schema, ParquetError> {
    let (root, hints) = root_and_hints(fields, &[])?;
    let metadata = Vec::from_iter(fields.iter().map(|field| &field.metadata));
    let metadata = metadata.iter().any(|&it| *it != Metadata::default()).then(|| {
        let json = serde_json::to_string(&metadata).expect("metadata is JSON");
        KeyValue::new(METADATA_KEY.to_owned(), json)
    });
    let pairs = Some(Vec::from_iter(hints.into_iter().chain(metadata))).filter(|it| !it.is_empty());
    let properties =
        WriterProperties::builder().set_created_by(String::new()).set_key_value_metadata(pairs);
    let writer = SerializedFileWriter::new(Vec::new(), root, Arc::new(properties.build()))?;
    writer.into_inner().map(Schema)
}

pub(crate) fn decode(schema: &Schema) -> Result<Vec<Field>, SchemaError> {
    let footer = crate::parse_schema(schema).map_err(|error| match error {
        crate::FileError::TooLarge(why) => SchemaError::TooLarge(why),
        _ => SchemaError::Malformed,
    })?;
    let parse = || fields_of_schema(footer.file_metadata());
    crate::guard::guarded(parse).and_then(Result::ok).ok_or(SchemaError::Malformed)
}

fn fields_of_schema(footer: &FileMetaData) -> Result<Vec<Field>, ParquetError> {
    let mut fields = fields_of(footer)?;
    let json = footer.key_value_metadata().and_then(|pairs| find_value(pairs, METADATA_KEY));
    let all: Vec<Metadata> = serde_json::from_str(json.unwrap_or("[]"))
        .map_err(|error| ParquetError::General(error.to_string()))?;
    fields.iter_mut().zip(all).for_each(|(field, metadata)| field.metadata = metadata);
    // A table that release 0.1 attached may have the shreddings of its files merged like structs.
    for field in fields.iter_mut().filter(|it| it.evolution() == Evolution::Widened) {
        *field = field.unshredded();
    }
    let escaped =
        fields.iter().map(Field::name).filter(|&it| PartitionValues::column_name(it) != it);
    for name in Vec::from_iter(escaped.map(str::to_owned)) {
        let column = PartitionValues::column_name(&name);
        if let Some(field) = fields.iter_mut().find(|it| it.name() == column) {
            field.lookalikes.push(name);
        }
    }
    Ok(fields)
}

fn root(nodes: Vec<TypePtr>) -> Result<TypePtr, ParquetError> {
    Type::group_type_builder("schema").with_fields(nodes).build().map(Arc::new)
}

/// The Arrow fields that these nodes have when a file embeds no Arrow schema.
fn derive_hints(nodes: &[TypePtr]) -> Result<Vec<Hint>, ParquetError> {
    let schema = parquet_to_arrow_schema(&SchemaDescriptor::new(root(nodes.to_vec())?), None)?;
    if schema.fields().len() != nodes.len() {
        return Err(ParquetError::General("a column is an empty struct".to_owned()));
    }
    Ok(schema.fields().iter().map(|hint| Hint::clone(hint)).collect())
}
