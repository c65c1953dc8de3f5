//! Decodes a Parquet file into Arrow batches. A table's files may order and lay out their columns
//! differently, so each batch is converted to the table's schema.

use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, UInt32Array};
use arrow_schema::{ArrowError, FieldRef};
use arrow_select::take::take;
use lazyjoin_model::{MIB, Schema, TableFile};
use lazyjoin_rows::{
    ArrowFile, ArrowTable, ArrowTableError, FileError, RowFilter, guarded, parse_footer,
};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use tokio::sync::mpsc;

use super::batches::Batches;
use super::chunks::ChunkedFile;
use super::filter::narrow;
use super::vectors::DeletedRows;
use crate::Error;

const BATCH_BYTES: u64 = 4 * MIB;
const BATCH_ROWS_MAX: u64 = 64 << 10;

/// The Arrow form of these columns of a table, or of all its columns if none is named.
pub(super) fn table(name: &str, schema: &Schema, columns: &[String]) -> Result<ArrowTable, Error> {
    ArrowTable::new(schema, columns).map_err(|error| match error {
        ArrowTableError::NoSuchColumn { column, existing } => Error::NoSuchColumn {
            table: name.to_owned(),
            column,
            columns: existing.iter().map(|column| format!("`{column}`")).collect(),
        },
        error => Error::Undecodable { what: format!("`{name}`"), reason: error.to_string() },
    })
}

/// What is wanted of one file.
pub(super) struct Wanted {
    pub file: TableFile,
    pub deleted: DeletedRows,
    pub filter: Option<Arc<RowFilter>>,
    pub rows_max: u64,
    pub table: ArrowTable,
    pub partition_values: Vec<(String, ArrayRef)>,
}

/// Sends the first rows of a file that are not deleted and that pass the filter, unless the receiver leaves.
/// Returns how many there are. It blocks.
pub(super) fn rows(
    file: ChunkedFile,
    wanted: Wanted,
    batches: &mpsc::Sender<RecordBatch>,
) -> Result<u64, Error> {
    let Wanted { file: TableFile { location, stats, partition_values: folders, .. }, .. } = &wanted;
    let undecodable = |reason: String| Error::Undecodable { what: format!("`{location}`"), reason };
    let open = || {
        file.expect_footer().map_err(|error| undecodable(error.to_string()))?;
        let footer = parse_footer(&file)
            .map_err(|it| undecodable(malformed(&it.to_string()).to_string()))?;
        let Some(filter) = &wanted.filter else {
            return Ok((footer, wanted.deleted.clone(), stats.rows));
        };
        let (footer, others) = narrow(&file, footer, filter, folders, &wanted.deleted).map_err(
            |error| match error {
                FileError::Predicate(error) => Error::BadFilter(error.to_string()),
                error => undecodable(error.to_string()),
            },
        )?;
        let rows: u64 = footer.row_groups().iter().map(|it| it.num_rows() as u64).sum();
        let passing = rows - others.count();
        Ok((footer, others, passing))
    };
    let bad_page = || malformed("a page is malformed");
    let (footer, mut deleted, rows) =
        guarded(open).unwrap_or_else(|| Err(undecodable(bad_page().to_string())))?;
    let (rows, table, partition_values) =
        (rows.min(wanted.rows_max), &wanted.table, &wanted.partition_values);
    if rows == 0 {
        return Ok(0);
    }
    let decode = || {
        let opened = table.open(footer)?;
        let described = opened.metadata();
        let schema = table.schema();
        let stored = described.parquet_schema();
        let is_wanted = |name| schema.fields().find(name).is_some();
        let leaves = 0..stored.num_columns();
        let leaves: Vec<_> =
            leaves.filter(|&leaf| is_wanted(stored.get_column_root(leaf).name())).collect();
        file.expect_columns(described.metadata(), &leaves, 1);
        let projection = ProjectionMask::leaves(stored, leaves.iter().copied());
        let row_bytes = stats.decoded_bytes.div_ceil(stats.rows + wanted.deleted.count()).max(1);
        let batch_rows =
            (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS_MAX.min(rows + deleted.count()));
        let levels =
            parquet_to_arrow_field_levels(stored, projection, Some(described.schema().fields()))?;
        let reader = Batches::new(
            file,
            described.metadata().clone(),
            levels,
            leaves.len(),
            batch_rows as usize,
        );

        let mut rows_left = rows as usize;
        reader.read(|batch| {
            let batch = deleted.remove_from(batch)?;
            if batch.num_rows() == 0 {
                return Ok(true);
            }
            let batch = batch.slice(0, batch.num_rows().min(rows_left));
            rows_left -= batch.num_rows();
            if batches.blocking_send(conform(&batch, table, &opened, partition_values)?).is_err() {
                rows_left = 0;
            }
            Ok(rows_left > 0)
        })?;
        if rows_left == 0 { Ok(()) } else { Err(malformed("it ends before its last row")) }
    };
    let decoded = guarded(decode).unwrap_or_else(|| Err(bad_page()));
    decoded.map(|()| rows).map_err(|error| undecodable(error.to_string()))
}

/// Converts a batch to the table's schema, and adds the columns that the file lacks.
fn conform(
    batch: &RecordBatch,
    table: &ArrowTable,
    file: &ArrowFile,
    partition_values: &[(String, ArrayRef)],
) -> Result<RecordBatch, ArrowError> {
    let schema = table.schema();
    let column = |(position, field): (usize, &FieldRef)| -> Result<ArrayRef, ArrowError> {
        let repeated = |value| take(&value, &UInt32Array::from_value(0, batch.num_rows()), None);
        if let Some((_, value)) = partition_values.iter().find(|(name, _)| name == field.name()) {
            return repeated(table.cast(position, value)?);
        }
        match batch.column_by_name(field.name()) {
            Some(values) => file.conform(position, values),
            None => repeated(table.default_value(position)?),
        }
    };
    let columns = schema.fields().iter().enumerate().map(column).collect::<Result<_, _>>()?;
    RecordBatch::try_new(schema, columns)
}

fn malformed(reason: &str) -> ArrowError {
    ArrowError::ParquetError(reason.to_owned())
}
