//! Puts rows in the order of a column that numbers them.

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{Array, ArrayRef, RecordBatch, UInt32Array, make_array};
use arrow_cast::cast;
use arrow_data::ArrayData;
use arrow_schema::{ArrowError, DataType, SchemaRef};
use arrow_select::concat::concat;
use arrow_select::take::{take, take_record_batch};

/// The last column has the numbers, and is left out.
pub fn in_numbered_order(
    schema: &SchemaRef,
    batches: Vec<RecordBatch>,
) -> Result<RecordBatch, ArrowError> {
    let column = |at: usize| {
        let parts =
            with_shared_dictionaries(batches.iter().map(|it| it.column(at).to_data()).collect())?;
        joined(&parts)
    };
    let mut rows = match batches.is_empty() {
        true => RecordBatch::new_empty(schema.clone()),
        false => RecordBatch::try_new(
            schema.clone(),
            (0..schema.fields().len()).map(column).collect::<Result<_, _>>()?,
        )?,
    };
    drop(batches);
    let numbers = rows.remove_column(rows.num_columns() - 1);
    let numbers = numbers.as_primitive::<Int64Type>().values();
    let mut positions = Vec::from_iter(0..numbers.len() as u32);
    positions.sort_by_key(|&at| numbers[at as usize]);
    take_record_batch(&rows, &UInt32Array::from(positions))
}

fn joined(parts: &[ArrayData]) -> Result<ArrayRef, ArrowError> {
    let parts = Vec::from_iter(parts.iter().cloned().map(make_array));
    concat(&Vec::from_iter(parts.iter().map(|it| &**it)))
}

/// Gives the parts of a column one dictionary for each leaf, with each value once, where it first appears. Arrow
/// would join their own dictionaries end to end, or keep only the values in use, which loses a categorical's order.
fn with_shared_dictionaries(parts: Vec<ArrayData>) -> Result<Vec<ArrayData>, ArrowError> {
    let children = |at: usize| Vec::from_iter(parts.iter().map(|it| it.child_data()[at].clone()));
    if let DataType::Dictionary(..) = parts[0].data_type() {
        let (all, mut start) = (cast(&joined(&children(0))?, parts[0].data_type())?, 0);
        let recoded = |part: &ArrayData| {
            let part = make_array(part.clone());
            let (own, first) = (part.as_any_dictionary(), start);
            start += own.values().len();
            Ok(take(&all.slice(first, own.values().len()), own.keys(), None)?.to_data())
        };
        return parts.iter().map(recoded).collect();
    }
    let shared = (0..parts[0].child_data().len()).map(|at| with_shared_dictionaries(children(at)));
    let shared = shared.collect::<Result<Vec<_>, _>>()?;
    let rebuilt = |(at, part): (usize, ArrayData)| match shared.is_empty() {
        true => Ok(part),
        false => {
            part.into_builder().child_data(shared.iter().map(|it| it[at].clone()).collect()).build()
        }
    };
    parts.into_iter().enumerate().map(rebuilt).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow_array::types::Int8Type;
    use arrow_array::{DictionaryArray, Int8Array, Int64Array, StringArray, StructArray};
    use arrow_schema::Field;

    use super::*;

    #[test]
    fn categories_keep_their_order_and_are_listed_once_at_any_depth() {
        let names =
            |count| StringArray::from_iter_values((0..count).rev().map(|it| format!("{it}")));
        let batch = |number: i8, values: StringArray| {
            let codes = Int8Array::from(vec![Some(100 - number), None]);
            let flat: ArrayRef = Arc::new(DictionaryArray::new(codes, Arc::new(values)));
            let member = Arc::new(Field::new("member", flat.data_type().clone(), true));
            let nested = Arc::new(StructArray::from(vec![(member, flat.clone())]));
            let numbers = Arc::new(Int64Array::from(vec![-i64::from(number), 1]));
            RecordBatch::try_from_iter([("flat", flat), ("nested", nested), ("number", numbers)])
                .unwrap()
        };
        let batches = vec![batch(0, names(126)), batch(1, names(126)), batch(2, names(120))];
        let rows = in_numbered_order(&batches[0].schema(), batches).unwrap();
        for column in [rows.column(0), rows.column(1).as_struct().column(0)] {
            let column = column.as_dictionary::<Int8Type>();
            assert_eq!(column.values().as_string(), &names(126));
            let values = column.downcast_dict::<StringArray>().unwrap();
            assert_eq!(
                Vec::from_iter(values),
                [Some("21"), Some("26"), Some("25"), None, None, None]
            );
        }
    }
}
