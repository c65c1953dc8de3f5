//! From Parquet to Arrow. A table's files may order and lay out their columns differently, so each
//! batch is given the table's own schema.

use arrow_array::{ArrayRef, RecordBatch, UInt32Array};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::{ArrowError, FieldRef, Schema, SchemaRef};
use arrow_select::take::take;
use bytes::Bytes;
use lazyjoin_model::{FileFacts, MIB};
use lazyjoin_rows::guarded;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder as ReaderBuilder;
use tokio::sync::mpsc;

use super::chunks::ChunkedFile;
use crate::Error;

const BATCH_BYTES: u64 = 4 * MIB;
const BATCH_ROWS_MAX: u64 = 64 << 10;

/// These columns of a table, or all of them if none is named.
pub(super) fn schema(
    table: &str,
    stored: &lazyjoin_model::Schema,
    columns: &[String],
) -> Result<Schema, Error> {
    let reader = ReaderBuilder::try_new(Bytes::copy_from_slice(&stored.0)).map_err(|error| {
        Error::Undecodable { what: format!("the schema of `{table}`"), reason: error.to_string() }
    })?;
    let fields = reader.schema().fields();
    if columns.is_empty() {
        return Ok(Schema::new(fields.clone()));
    }
    let find = |column: &String| {
        fields.find(column).map(|(_, field)| field.clone()).ok_or_else(|| Error::NoSuchColumn {
            table: table.to_owned(),
            column: column.clone(),
            columns: fields.iter().map(|field| format!("`{}`", field.name())).collect(),
        })
    };
    columns.iter().map(find).collect::<Result<Vec<_>, _>>().map(Schema::new)
}

/// Sends exactly the first `rows` of a file, unless the receiver leaves. It blocks.
pub(super) fn rows(
    file: ChunkedFile,
    facts: FileFacts,
    rows: u64,
    schema: SchemaRef,
    labels: &[(String, ArrayRef)],
    batches: &mpsc::Sender<RecordBatch>,
) -> Result<(), ArrowError> {
    let decode = || {
        let reader = ReaderBuilder::try_new(file.clone())?;
        let stored = reader.parquet_schema();
        let is_wanted = |name| schema.fields().find(name).is_some();
        let leaves = 0..stored.num_columns();
        let leaves: Vec<_> =
            leaves.filter(|&leaf| is_wanted(stored.get_column_root(leaf).name())).collect();
        file.expect_readers(leaves.len());
        let projection = ProjectionMask::leaves(stored, leaves);
        let row_bytes = facts.decoded_bytes.div_ceil(facts.rows).max(1);
        let batch_rows = (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS_MAX.min(rows));
        let mut reader =
            reader.with_projection(projection).with_batch_size(batch_rows as usize).build()?;

        let mut rows_left = rows as usize;
        while rows_left > 0 {
            let batch = reader.next().ok_or_else(|| malformed("it ends before its last row"))??;
            let batch = conform(&batch.slice(0, batch.num_rows().min(rows_left)), &schema, labels)?;
            rows_left -= batch.num_rows();
            if batches.blocking_send(batch).is_err() {
                break;
            }
        }
        Ok(())
    };
    guarded(decode).unwrap_or_else(|| Err(malformed("a page is malformed")))
}

fn conform(
    batch: &RecordBatch,
    schema: &SchemaRef,
    labels: &[(String, ArrayRef)],
) -> Result<RecordBatch, ArrowError> {
    // By default, a value that does not fit would become null.
    let exactly = CastOptions { safe: false, ..CastOptions::default() };
    let column = |field: &FieldRef| -> Result<ArrayRef, ArrowError> {
        if let Some((_, value)) = labels.iter().find(|(name, _)| name == field.name()) {
            return take(value, &UInt32Array::from_value(0, batch.num_rows()), None);
        }
        let values = batch.column(batch.schema_ref().index_of(field.name())?);
        cast_with_options(values, field.data_type(), &exactly)
    };
    let columns = schema.fields().iter().map(column).collect::<Result<_, _>>()?;
    RecordBatch::try_new(schema.clone(), columns)
}

fn malformed(reason: &str) -> ArrowError {
    ArrowError::ParquetError(reason.to_owned())
}
