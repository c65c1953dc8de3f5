//! Puts rows in the order of a column that numbers them.

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{RecordBatch, UInt32Array};
use arrow_schema::{ArrowError, SchemaRef};
use arrow_select::concat::concat_batches;
use arrow_select::take::take_record_batch;

/// The last column has the numbers, and is left out.
pub fn in_numbered_order(
    schema: &SchemaRef,
    batches: Vec<RecordBatch>,
) -> Result<RecordBatch, ArrowError> {
    let mut rows = concat_batches(schema, &batches)?;
    drop(batches);
    let numbers = rows.remove_column(rows.num_columns() - 1);
    let numbers = numbers.as_primitive::<Int64Type>().values();
    let mut positions = Vec::from_iter(0..numbers.len() as u32);
    positions.sort_by_key(|&at| numbers[at as usize]);
    take_record_batch(&rows, &UInt32Array::from(positions))
}
