//! Presents the files of a table as Arrow batches of one schema, for `lazyjoin cat` and `head`.
//! Joins do not use this module.
//!
//! The `parquet` crate's Arrow reader decodes the pages. By default it would overflow on INT96
//! timestamps after 2262, drop the months of an interval, ignore Spark's legacy calendar, and
//! reorder categories. So it is given a footer that describes those leaves as raw values, and
//! [`leaves`] then converts them to the table's types.

mod leaves;
mod spark;

use std::sync::Arc;

use arrow_array::{ArrayRef, new_null_array};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::{ArrowError, DataType, Field as Hint, IntervalUnit, SchemaRef, TimeUnit};
use lazyjoin_model::Schema;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use parquet::schema::types::SchemaDescriptor;

use crate::input::Calendar;
use crate::schema::{self, Evolution, Field, Leaf, Number, SchemaError, hint};
use leaves::Repair;
pub use spark::SparkTypes;

/// A projection of a table, with the Arrow schema that every batch will have.
#[derive(Clone)]
pub struct ArrowTable {
    fields: Arc<[Field]>,
    schema: SchemaRef,
}

/// How to read one file of an [`ArrowTable`].
pub struct ArrowFile {
    table: ArrowTable,
    metadata: ArrowReaderMetadata,
    /// The conversion, if any, for each leaf of each of the table's columns.
    repairs: Vec<Vec<Option<Repair>>>,
}

#[derive(Debug, thiserror::Error)]
pub enum ArrowTableError {
    #[error(transparent)]
    Schema(#[from] SchemaError),
    #[error("there is no column `{column}`")]
    NoSuchColumn { column: String, existing: Vec<String> },
    #[error("column `{column}` {reason}, so leave it out with --column")]
    Unfit { column: String, reason: &'static str },
    #[error(
        "column `{column}` has a type that Spark cannot be given, so leave it out with the option `columns`"
    )]
    NotForSpark { column: String },
}

impl ArrowTable {
    /// Selects `columns` in the order given, or every column if the list is empty.
    pub fn new(table: &Schema, columns: &[String]) -> Result<ArrowTable, ArrowTableError> {
        let all = schema::decode(table)?;
        let find = |column: &String| {
            let field =
                schema::find(&all, column).ok_or_else(|| ArrowTableError::NoSuchColumn {
                    column: column.clone(),
                    existing: all.iter().map(|field| field.name().to_owned()).collect(),
                })?;
            Ok(field
                .clone()
                .with_renamed_references(|name| columns.iter().find(|it| *it == name).cloned()))
        };
        let chosen = columns.iter().map(find).collect::<Result<Vec<_>, ArrowTableError>>()?;
        let fields = if chosen.is_empty() { all } else { chosen };
        let hints = fields.iter().map(streamed).collect::<Result<Vec<_>, _>>()?;
        let documents = schema::arrow_footer_entries(&fields).into_iter();
        let schema = arrow_schema::Schema::new(hints)
            .with_metadata(documents.collect::<arrow_schema::Metadata>());
        Ok(ArrowTable { fields: fields.into(), schema: Arc::new(schema) })
    }

    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// Gives `values` the type of the column at `position`.
    pub fn cast(&self, position: usize, values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        // By default, a value that does not fit would become null.
        let exactly = CastOptions { safe: false, ..CastOptions::default() };
        cast_with_options(values, self.schema.field(position).data_type(), &exactly)
    }

    /// The one value that the column at `position` has in the files that lack it.
    pub fn default_value(&self, position: usize) -> Result<ArrayRef, ArrowError> {
        let field = &self.fields[position];
        let value = field.spark_default().map_err(|why| ArrowError::CastError(why.to_string()))?;
        match value.and_then(|it| schema::Operand::of(field).array(&it, 1)) {
            Some(value) => self.cast(position, &value),
            None => Ok(new_null_array(self.schema.field(position).data_type(), 1)),
        }
    }

    /// Prepares to read the file that has this footer.
    pub fn open(&self, footer: ParquetMetaData) -> Result<ArrowFile, ArrowError> {
        let file = footer.file_metadata();
        let (stored, calendar) =
            (schema::fields_of(file)?, Calendar::of(file.key_value_metadata()));
        let repairs_of = |(field, target): (&Field, &Arc<Hint>)| {
            // A file lacks its partition columns, and any that were added after it was written.
            let leaves = schema::find(&stored, field.name()).map_or(Vec::new(), Field::leaves);
            let leaves = leaves.iter().zip(hint::leaves(target)).enumerate();
            Vec::from_iter(leaves.map(|(at, (leaf, target))| {
                Repair::of(leaf, &calendar, target.data_type(), field.categories(at))
            }))
        };
        let repairs = self.fields.iter().zip(self.schema.fields()).map(repairs_of).collect();

        let root = schema::with_raw_leaves(file.schema())?;
        let pairs = schema::plain_hints(file, &stored).map(|pair| vec![pair]);
        let rows = footer.row_groups().iter().map(|group| group.num_rows()).sum();
        let descriptor = Arc::new(SchemaDescriptor::new(root));
        let file = FileMetaData::new(file.version(), rows, None, pairs, descriptor, None);
        let mut groups = footer.into_builder().take_row_groups();
        for chunk in groups.iter_mut().flat_map(|group| group.columns_mut()) {
            // Some writers say with an offset of zero that there is no dictionary.
            if chunk.dictionary_page_offset() == Some(0) {
                *chunk = chunk.clone().into_builder().set_dictionary_page_offset(None).build()?;
            }
        }
        let footer = ParquetMetaData::new(file, groups);
        let metadata = ArrowReaderMetadata::try_new(footer.into(), Default::default())?;
        Ok(ArrowFile { table: self.clone(), metadata, repairs })
    }
}

impl ArrowFile {
    /// What Arrow's reader must be given in place of the file's own footer.
    pub fn metadata(&self) -> ArrowReaderMetadata {
        self.metadata.clone()
    }

    /// Converts an array that Arrow's reader returned for the column at `position` to the table's
    /// type for that column.
    pub fn conform(&self, position: usize, values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        let (target, repairs) = (self.table.schema.field(position), &self.repairs[position]);
        if values.data_type().is_null() {
            return Ok(new_null_array(target.data_type(), values.len()));
        }
        let values = leaves::repair(values, repairs).map_err(|reason| {
            ArrowError::CastError(format!("column `{}` {reason}", target.name()))
        })?;
        let cast = self.table.cast(position, &values)?;
        // Arrow rounds an integer to a double without a word.
        let may_be_rounded = values.data_type().is_integer() && cast.data_type().is_floating();
        if may_be_rounded && *arrow_cast::cast(&cast, values.data_type())? != *values {
            let reason =
                format!("column `{}` has an integer that a double cannot hold", target.name());
            return Err(ArrowError::CastError(reason));
        }
        Ok(cast)
    }
}

/// The Arrow field that a column has in the output, or an error if Arrow cannot hold it faithfully.
fn streamed(field: &Field) -> Result<Hint, ArrowTableError> {
    let unfit = |reason| ArrowTableError::Unfit { column: field.name().to_owned(), reason };
    if field.has_int128() {
        return Err(unfit("has 128-bit integers, which an Arrow stream cannot hold"));
    }
    if field.has_unknown_order() {
        return Err(unfit("is an ordered categorical whose files give no one order"));
    }
    if field.evolution() == Evolution::Widened && field.leaves().iter().any(Leaf::is_nested) {
        return Err(unfit("has members that differ between files, which only a join reconciles"));
    }
    let mut leaves = field.leaves().into_iter();
    let read = field.arrow_field().map_err(|_| SchemaError::Malformed)?;
    let mut stated = field.leaf_hints().into_iter();
    Ok(hint::map_leaves(&read, &mut |hint| {
        let stated = stated.next().map(|it| hint::value_type(it.data_type()));
        hint.clone().with_data_type(match (leaves.next(), hint::value_type(hint.data_type())) {
            (Some(Leaf { is_interval: true, .. }), _) => {
                DataType::Interval(IntervalUnit::MonthDayNano)
            }
            // Spark's timestamps are microseconds, and often too early or late for nanoseconds.
            (Some(Leaf { number: Some(Number::Int96), .. }), DataType::Timestamp(_, zone))
                if field.is_from_spark() =>
            {
                DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
            }
            // Arrow's reader drops the zone if the writer stored another unit than it had in memory.
            (_, DataType::Timestamp(unit, read @ Some(_)))
                if let Some(DataType::Timestamp(_, zone @ Some(_))) = stated
                    && zone != read =>
            {
                DataType::Timestamp(*unit, zone.clone())
            }
            // Only the order of strings and bytes is known, so this dictionary would state a false one.
            (_, values) if hint::is_ordered(hint) && !schema::is_categorical(hint) => {
                values.clone()
            }
            _ => hint.data_type().clone(),
        })
    }))
}
