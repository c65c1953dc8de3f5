//! Decodes a Parquet file into Arrow batches. A table's files may order and lay out their columns
//! differently, so each batch is converted to the table's schema.

use arrow_array::{ArrayRef, RecordBatch, UInt32Array};
use arrow_schema::{ArrowError, FieldRef};
use arrow_select::take::take;
use lazyjoin_model::{FileStats, MIB, Schema};
use lazyjoin_rows::{ArrowFile, ArrowTable, ArrowTableError, guarded, parse_footer};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use tokio::sync::mpsc;

use super::batches::Batches;
use super::chunks::ChunkedFile;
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

/// Sends exactly the first `rows` of a file that are not deleted, unless the receiver leaves. It blocks.
pub(super) fn rows(
    file: ChunkedFile,
    stats: FileStats,
    mut deleted: DeletedRows,
    rows: u64,
    table: &ArrowTable,
    partition_values: &[(String, ArrayRef)],
    batches: &mpsc::Sender<RecordBatch>,
) -> Result<(), ArrowError> {
    let decode = || {
        file.expect_footer()?;
        let footer = parse_footer(&file).map_err(|error| malformed(&error.to_string()))?;
        let opened = table.open(footer)?;
        let described = opened.metadata();
        let schema = table.schema();
        let stored = described.parquet_schema();
        let is_wanted = |name| schema.fields().find(name).is_some();
        let leaves = 0..stored.num_columns();
        let leaves: Vec<_> =
            leaves.filter(|&leaf| is_wanted(stored.get_column_root(leaf).name())).collect();
        file.expect_readers(leaves.len());
        let groups = described.metadata().row_groups().iter();
        let chunks =
            groups.flat_map(|group| leaves.iter().map(|&leaf| group.column(leaf).byte_range()));
        file.expect_ranges(chunks.map(|(start, bytes)| start..start.saturating_add(bytes)));
        let projection = ProjectionMask::leaves(stored, leaves.iter().copied());
        let row_bytes = stats.decoded_bytes.div_ceil(stats.rows + deleted.count()).max(1);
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
    guarded(decode).unwrap_or_else(|| Err(malformed("a page is malformed")))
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
