//! Writes a result in the [`Layout`] of the table that it goes to: with that table's columns and
//! types, and divided by partition value.
//!
//! ```text
//! result rows --Conformer--> the table's leaves --Partitioner--> LayoutWriter --> pieces
//!             casts, nulls,                      a tuple of
//!             rules                              values for each row
//!
//! small pieces of many tasks --merge--> one file
//! ```
//!
//! A *piece* is the rows that one task has for one partition value. It is a Parquet file if it may
//! be published as it is, and otherwise a sequence of blocks, which cost no footer.

mod conform;
mod domain;
mod long_rows;
mod merge;
mod new_categories;
mod partition_keys;
mod partitioner;
mod pieces;
mod recut;
mod rules;
mod transform;
mod writer;

use std::sync::Arc;

use lazyjoin_model::{
    Encodings, Layout, PartitionField, PartitionValues, Rules, Scalar, Schema, Transform,
};
use parquet::schema::types::SchemaDescriptor;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

pub(crate) use self::conform::{Conformer, NestedKey};
pub(crate) use self::domain::each_entry;
pub use self::merge::{MergeSource, Merged, encodings_of, is_mergeable, merge_files};
pub use self::new_categories::FoundCategories;
pub use self::partition_keys::PartitionKeys;
use self::partitioner::PartitionColumn;
pub(crate) use self::pieces::damaged;
pub use self::pieces::{
    NewScratch, Piece, PieceFormat, SMALL_FILE_BYTES, Scratch, scratch_in_memory,
};
pub use self::recut::{RecutFile, Recutter};
use self::rules::ResolvedRules;
pub(crate) use self::writer::LayoutWriter;
use crate::column::Kind;
use crate::output::{EncodingCache, FileFormat};
use crate::schema::{self, Field, LayoutError, Leaf, partition_source, scalar_text};

/// What is escaped in the name of a partition's folder. Every reader decodes at least this much.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
/// The longest name that file systems allow a folder.
const NAME_BYTES_MAX: usize = 255;

/// A layout that has been checked. Clones share their state, and are cheap.
#[derive(Clone, Debug)]
pub struct ResolvedLayout(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    /// The table's columns, under their logical names.
    columns: Vec<Field>,
    partitions: Vec<PartitionColumn>,
    stores_partition_columns: bool,
    spreads_files: bool,
    rules: Rules,
    /// The columns that files store, under their physical names.
    stored: Vec<Field>,
    /// For each leaf of those, its position among the leaves of `columns`, and its kind in memory.
    stored_leaves: Vec<usize>,
    kinds: Vec<Kind>,
    encodings: Encodings,
    encoding_cache: EncodingCache,
}

/// A leaf that a layout's files store.
pub struct StoredLeaf {
    /// The physical names from its column down to it.
    pub path: Vec<String>,
    pub field_id: Option<i32>,
    /// Its column's logical name.
    pub column: String,
    /// Whether it is one value of each row, and not a part of a list, a map or a variant.
    pub is_value: bool,
}

/// The layout of plain Parquet files with the result's own types, in Hive's folders.
pub fn plain_layout(
    result: &Schema,
    partition_by: &[PartitionField],
) -> Result<Layout, LayoutError> {
    let (mut columns, mut partition_by) = (schema::decode(result)?, partition_by.to_vec());
    for field in &mut partition_by {
        if let Some(source) = partition_source(&columns, &field.source) {
            columns[source.column] = columns[source.column].as_partition_column();
            if field.transform == Transform::Identity {
                field.name = columns[source.column].name().to_owned();
                // Plain folders promise nothing about nulls.
                columns[source.column] = columns[source.column].with(&field.name, true);
            }
            let name = &field.name;
            if name.starts_with('.') {
                return Err(LayoutError::HiddenPartition(name.clone()));
            }
            let own = (field.transform == Transform::Identity).then_some(source.column);
            let mut others = columns.iter().enumerate().filter(|it| Some(it.0) != own);
            if let Some((_, other)) = others.find(|it| it.1.name().eq_ignore_ascii_case(name)) {
                return Err(LayoutError::PartitionLikeColumn(name.clone(), other.name().into()));
            }
        }
    }
    let schema = schema::encode(&columns).map_err(|_| schema::SchemaError::Malformed)?;
    Ok(Layout {
        schema,
        partition_by,
        stores_partition_columns: false,
        spreads_files: false,
        rules: Box::default(),
    })
}

impl ResolvedLayout {
    /// For a caller that writes no file, and so does not care about encodings.
    pub fn new(layout: &Layout) -> Result<ResolvedLayout, LayoutError> {
        ResolvedLayout::with_encodings(layout, Encodings::default())
    }

    pub fn spreads_files(&self) -> bool {
        self.0.spreads_files
    }

    pub fn with_encodings(layout: &Layout, encodings: Encodings) -> Result<Self, LayoutError> {
        let columns = schema::decode(&layout.schema)?;
        let leaves = Vec::from_iter(columns.iter().flat_map(Field::leaves));
        let (mut partitions, mut in_folders) = (Vec::<PartitionColumn>::new(), Vec::new());
        for field in &layout.partition_by {
            let missing = || LayoutError::NoPartitionColumn(field.source.join("."));
            let source = partition_source(&columns, &field.source).ok_or_else(missing)?;
            if partitions.iter().any(|it| it.name.to_lowercase() == field.name.to_lowercase()) {
                return Err(LayoutError::PartitionedTwice(field.name.clone()));
            }
            if field.transform == Transform::Identity && field.source.len() == 1 {
                in_folders.extend((!layout.stores_partition_columns).then_some(source.column));
            }
            partitions.push(PartitionColumn::new(
                field,
                source,
                &leaves,
                layout.stores_partition_columns,
            )?);
        }

        let (mut stored, mut stored_leaves, mut first_leaf) = (Vec::new(), Vec::new(), 0);
        for (at, column) in columns.iter().enumerate() {
            let own = first_leaf..first_leaf + column.leaves().len();
            first_leaf = own.end;
            if !in_folders.contains(&at) {
                stored.push(column.physical());
                stored_leaves.extend(own);
            }
        }
        if stored.is_empty() {
            return Err(LayoutError::OnlyPartitionColumns);
        }
        let kinds = stored_leaves.iter().map(|&at| Leaf::kind(&leaves[at])).collect();
        let encoding_cache = EncodingCache::default();
        let parts = Parts {
            columns,
            partitions,
            stores_partition_columns: layout.stores_partition_columns,
            spreads_files: layout.spreads_files,
            rules: Rules::clone(&layout.rules),
            stored,
            stored_leaves,
            kinds,
            encodings,
            encoding_cache,
        };
        Ok(ResolvedLayout(Arc::new(parts)))
    }

    /// Fails unless a result with this schema can be written in the layout.
    pub fn check(&self, result: &Schema) -> Result<(), LayoutError> {
        self.fitting(&schema::decode(result)?, 0).map(drop)
    }

    /// Whether a task needs a block of identity values.
    pub fn numbers_rows(&self) -> bool {
        !self.0.rules.identities.is_empty()
    }

    fn fitting(
        &self,
        result: &[Field],
        block: u32,
    ) -> Result<(Conformer, ResolvedRules), LayoutError> {
        let rules = ResolvedRules::new(&self.0.rules, &self.0.columns, block)?;
        Ok((Conformer::new(&rules.unfilled(&self.0.columns), result)?, rules))
    }

    /// In the order of a file's column statistics.
    pub fn leaves(&self) -> Vec<StoredLeaf> {
        let (root, _) = schema::footer_parts(&self.0.stored).expect("the schema was decoded");
        let descriptor = SchemaDescriptor::new(root);
        let owners = self
            .0
            .columns
            .iter()
            .flat_map(|it| it.variant_leaves().into_iter().zip(std::iter::repeat(it.name())));
        let owners = Vec::from_iter(owners);
        let leaf = |(column, &at): (&parquet::schema::types::ColumnDescPtr, &usize)| {
            let (is_in_variant, name) = owners[at];
            let info = column.self_type().get_basic_info();
            StoredLeaf {
                path: column.path().parts().to_vec(),
                field_id: info.has_id().then(|| info.id()),
                column: name.to_owned(),
                is_value: column.max_rep_level() == 0 && !is_in_variant,
            }
        };
        descriptor.columns().iter().zip(&self.0.stored_leaves).map(leaf).collect()
    }

    /// The `name=value/` folders of a partition.
    pub fn folders(&self, partition: &[Option<Scalar>]) -> String {
        let escape = |text: &str| utf8_percent_encode(text, ESCAPED).to_string();
        let escape_only = |text: &str, needs_it: fn(char) -> bool| {
            let spell = |it: char| if needs_it(it) { escape(&it.to_string()) } else { it.into() };
            String::from_iter(text.chars().map(spell))
        };
        let folder = |(column, value): (&PartitionColumn, &Option<Scalar>)| {
            let name = escape_only(&PartitionValues::folder_name(&column.name), char::is_control);
            let value = match value.as_ref().and_then(scalar_text) {
                None => PartitionValues::NULL.to_owned(),
                Some(text) if text == PartitionValues::NULL => text.replace('_', "%5F"),
                // Some stores refuse an empty value. Where files hold their own, nobody reads it.
                Some(text) if text.is_empty() && self.0.stores_partition_columns => "_".into(),
                Some(text) if name.len() + escape(&text).len() < NAME_BYTES_MAX => escape(&text),
                // An escape takes three times the room, and no reader needs one for a letter outside ASCII.
                Some(text) => escape_only(&text, |it| it.is_ascii() || it.is_control()),
            };
            format!("{name}={value}/")
        };
        self.0.partitions.iter().zip(partition).map(folder).collect()
    }

    fn file_format(&self) -> FileFormat<'_> {
        let Parts { stored, encodings, encoding_cache, .. } = &*self.0;
        FileFormat { fields: stored, encodings: *encodings, encoding_cache }
    }
}
