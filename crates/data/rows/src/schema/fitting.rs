//! Fits a result's columns to those of a table on the cluster, which keeps its files as they are.

use std::collections::BTreeSet;

use lazyjoin_model::{Layout, PartitionField, Schema, Table, TableFile, Transform, WriteMode};

use super::{
    Assignment, Field, LayoutError, ScalarClass, ScalarType, SchemaError, decode, encode,
    map_result,
};
use crate::{FoundCategories, ResolvedLayout, partition_values, plain_layout};

/// How a result becomes files of a table.
#[derive(Clone, Debug, PartialEq)]
pub struct Fitting {
    /// The table's columns, as each [`Assignment`] leaves them.
    table: Schema,
    /// That of the new files.
    pub layout: Layout,
    /// Whether the result's own files have the columns of that layout.
    pub has_same_columns: bool,
}

impl Fitting {
    /// With no `table`, the result is to be all of a new one. That of a rewrite comes from a full join, so its
    /// dtypes for pandas say nothing of its nulls.
    pub fn new(
        table: Option<&Table>,
        result: &Schema,
        asked: &[PartitionField],
        mode: WriteMode,
    ) -> Result<Fitting, LayoutError> {
        if let Some(field) = asked.iter().find(|it| it.transform != Transform::Identity) {
            return Err(LayoutError::PartitionTransform(field.name.clone()));
        }
        let (columns, partition_by) = match table {
            Some(table) => (table.schema.clone(), same_partitions(table, asked)?),
            None => {
                let Layout { schema, partition_by, .. } = plain_layout(result, asked)?;
                (schema, Vec::from_iter(partition_by.into_iter().map(|it| it.name)))
            }
        };
        let (columns, result) = (decode(&columns)?, decode(result)?);
        let nullable = Vec::from_iter(columns.iter().map(|it| it.with(it.name(), true)));
        map_result(&nullable, &result)?;

        let (mut united, mut written) = (Vec::new(), Vec::new());
        let mut has_same_columns = columns.len() == result.len();
        for (at, column) in columns.iter().enumerate() {
            let place = partition_by.iter().position(|it| it == column.name());
            place.map(|_| check_partition_type(column)).transpose()?;
            let source = source_of(column, &result);
            let Assignment { column: mut own, written: field, is_as_stored } =
                Assignment::new(column, source)?;
            has_same_columns &=
                is_as_stored && result.get(at).is_some_and(|it| it.name() == column.name());
            // pandas would round the integers of a plain column that has nulls.
            if mode != WriteMode::Rewrite
                && source.is_some_and(Field::is_masked)
                && !column.is_masked()
            {
                own = own.null_padded();
            }
            own.metadata.partition_place = place;
            united.push(own);
            written.push(field);
        }
        let encoded = |fields| encode(fields).map_err(|_| SchemaError::Malformed);
        let layout = Layout {
            schema: encoded(&written)?,
            partition_by: partition_by.iter().map(|it| PartitionField::identity(it)).collect(),
            stores_partition_columns: false,
            spreads_files: false,
            rules: Box::default(),
        };
        ResolvedLayout::new(&layout)?;
        Ok(Fitting { table: encoded(&united)?, layout, has_same_columns })
    }

    /// Whether the files that were written or taken for an `earlier` fitting of the same result serve this one. They
    /// may list fewer categories, as the table's older files do.
    pub fn takes_files_of(&self, earlier: &Fitting) -> bool {
        let (Ok(old), Ok(new)) = (decode(&earlier.layout.schema), decode(&self.layout.schema))
        else {
            return false;
        };
        let serves = |(old, new): (&Field, &Field)| {
            old.name() == new.name() && old.node == new.node && old.is_stored_as(new)
        };
        (self.has_same_columns || !earlier.has_same_columns)
            && self.layout.partition_by == earlier.layout.partition_by
            && old.len() == new.len()
            && (self.layout == earlier.layout || old.iter().zip(&new).all(serves))
    }

    /// The table's columns once it has these files. `found` has what each [`Recutter`](crate::Recutter) has found.
    pub fn table(
        &self,
        added: &[TableFile],
        found: &BTreeSet<FoundCategories>,
    ) -> Result<Schema, SchemaError> {
        let (mut columns, mut positions) = (decode(&self.table)?, 0..);
        for (column, written) in columns.iter_mut().zip(decode(&self.layout.schema)?) {
            for (leaf, position) in (0..column.leaves().len()).zip(&mut positions) {
                let mut add = |found: &FoundCategories| {
                    let new = found.get(&position).map(|it| Vec::from_iter(it.iter().cloned()));
                    new.is_some_and(|it| column.add_categories(leaf, &it))
                };
                if written.categories(leaf).is_none() && !found.iter().all(&mut add) {
                    column.forget_categories(leaf);
                }
            }
            let mut folders =
                added.iter().filter_map(|it| written.partition_value(&it.partition_values));
            column.metadata.has_numbered_folders &= folders.all(partition_values::is_number);
        }
        encode(&columns).map_err(|_| SchemaError::Malformed)
    }
}

/// The columns that `--partition-by` has named, or else those that the table's files have from their folders.
pub fn partition_columns(table: &Table) -> Result<Vec<String>, SchemaError> {
    let values = table.files.first().map(|file| &file.partition_values);
    let place = |field: &Field| {
        let is_it =
            |(name, _)| field.partition_value(&[(name, "")].into_iter().collect()).is_some();
        field.metadata.partition_place.or_else(|| values?.iter().position(is_it))
    };
    let fields = decode(&table.schema)?;
    let mut placed = Vec::from_iter(fields.iter().filter_map(|it| Some((place(it)?, it.name()))));
    placed.sort_unstable();
    Ok(placed.into_iter().map(|(_, name)| name.to_owned()).collect())
}

fn same_partitions(table: &Table, asked: &[PartitionField]) -> Result<Vec<String>, LayoutError> {
    let present = partition_columns(table)?;
    let asked_names = asked.iter().map(|it| it.name.to_lowercase());
    if asked.is_empty() || asked_names.eq(present.iter().map(|it| it.to_lowercase())) {
        return Ok(present);
    }
    Err(LayoutError::OtherPartitions(match present.is_empty() {
        true => "has no partitions".into(),
        false => format!("is partitioned by `{}`", present.join(",")),
    }))
}

fn source_of<'a>(column: &Field, result: &'a [Field]) -> Option<&'a Field> {
    let is_alike = |it: &&Field| it.name().to_lowercase() == column.name().to_lowercase();
    super::find(result, column.name()).or_else(|| result.iter().find(is_alike))
}

/// These are the types whose values can be read back from a folder's name, and are equal if they are spelled alike.
fn check_partition_type(column: &Field) -> Result<(), LayoutError> {
    use ScalarClass::{Boolean, Date, Decimal, Integer, Text, Timestamp};
    let class = ScalarType::of(&column.node).map(|it| it.class);
    match class {
        Some(Boolean | Integer | Decimal { .. } | Date | Timestamp { .. } | Text)
            if !column.value_type().is_unsigned_integer() && !column.is_untyped() =>
        {
            Ok(())
        }
        _ => Err(LayoutError::PartitionType {
            transform: "the values".into(),
            column: column.name().into(),
            kind: column.type_text(),
        }),
    }
}
