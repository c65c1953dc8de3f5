//! Shows a column to a predicate, as an Arrow array of one of the few types that predicates know.

use std::sync::Arc;

use arrow_array::{
    ArrayRef, BinaryArray, BooleanArray, Date32Array, Decimal128Array, Float32Array, Float64Array,
    Int64Array, StringArray, StructArray, make_array,
};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use arrow_schema::{DataType, TimeUnit};
use lazyjoin_predicate::{decimal, opaque};
use parquet::basic::{LogicalType, Type as Storage};

use super::key::{Class, DAY_NANOS, Timescale, classify};
use super::{Field, Number, node};
use crate::column::Column;
use crate::input::read_number;

#[derive(Clone, Debug)]
pub struct Operand {
    pub field: Field,
    pub data_type: DataType,
    number: Option<Number>,
    /// The nanoseconds in a stored unit of time, and in a unit of `data_type`.
    units: (i64, i64),
    is_uuid: bool,
}

impl Operand {
    pub fn of(field: &Field) -> Operand {
        let is_uuid = node::meaning(&field.node).0 == Some(LogicalType::Uuid);
        let storage = node::storage(&field.node).map(|(storage, _)| storage);
        let mut units = (1, 1);
        let data_type = match (classify(field), storage) {
            (Ok(Class::Integer { bits: 64, signed: false }), _) => decimal(0),
            (Ok(Class::Integer { .. }), _) => DataType::Int64,
            (Ok(Class::Decimal { precision: ..=38, scale }), _) => decimal(scale as i8),
            (Ok(Class::Temporal { scale, unit_nanos }), _) => {
                let (data_type, shown_nanos) = temporal(scale, unit_nanos);
                units = (unit_nanos, shown_nanos);
                data_type
            }
            (Ok(Class::Binary), _) if !is_uuid => DataType::Binary,
            (Ok(Class::Text | Class::Binary), _) => DataType::Utf8,
            (_, Some(Storage::BOOLEAN)) => DataType::Boolean,
            (_, Some(Storage::FLOAT)) => DataType::Float32,
            (_, Some(Storage::DOUBLE)) => DataType::Float64,
            _ => opaque(),
        };
        let number = field.leaves().first().and_then(|leaf| leaf.number);
        Operand { field: field.clone(), data_type, number, units, is_uuid }
    }

    /// The first `rows` rows of the column's first leaf. `None` if text is not UTF-8.
    pub fn array(&self, column: &Column, rows: usize) -> Option<ArrayRef> {
        let (values, words) = (&column.values, column.values.words[..rows].iter().copied());
        let present = BooleanBuffer::collect_bool(rows, |row| !column.nulls[row]);
        let nulls = Some(NullBuffer::new(present)).filter(|nulls| nulls.null_count() > 0);
        let strings = words.clone().map(|word| values.bytes(word));
        let numbers = words.clone().map(|word| {
            self.number.and_then(|form| read_number(form, values, word)?.to_i128()).unwrap_or(0)
        });
        let array: ArrayRef = match self.data_type {
            DataType::Struct(_) => {
                return Some(Arc::new(StructArray::new_empty_fields(rows, nulls)));
            }
            DataType::Boolean => Arc::new(BooleanArray::from_iter(words.map(|word| word != 0))),
            DataType::Float32 => {
                Arc::new(Float32Array::from_iter_values(words.map(|it| f32::from_bits(it as u32))))
            }
            DataType::Float64 => {
                Arc::new(Float64Array::from_iter_values(words.map(f64::from_bits)))
            }
            DataType::Binary => Arc::new(BinaryArray::from_iter_values(strings)),
            DataType::Utf8 if self.is_uuid => {
                Arc::new(StringArray::from_iter_values(strings.map(spell_uuid)))
            }
            DataType::Utf8 => {
                Arc::new(StringArray::try_from_binary(BinaryArray::from_iter_values(strings)).ok()?)
            }
            DataType::Decimal128(..) => Arc::new(Decimal128Array::from_iter_values(numbers)),
            DataType::Date32 => {
                Arc::new(Date32Array::from_iter_values(numbers.map(|it| self.in_units(it) as i32)))
            }
            _ => Arc::new(Int64Array::from_iter_values(numbers.map(|it| self.in_units(it)))),
        };
        let data = array.to_data().into_builder().data_type(self.data_type.clone()).nulls(nulls);
        data.build().ok().map(make_array)
    }

    /// Times beyond the range of the type stay at its ends, which keeps their order.
    fn in_units(&self, stored: i128) -> i64 {
        let shown = match self.units {
            (from, to) if from == to => stored,
            (from, to) => (stored * i128::from(from)).div_euclid(to.into()),
        };
        shown.clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }
}

fn temporal(scale: Timescale, unit_nanos: i64) -> (DataType, i64) {
    match scale {
        Timescale::Date => (DataType::Date32, DAY_NANOS),
        Timescale::Time => (DataType::Time64(TimeUnit::Nanosecond), 1),
        Timescale::Duration => (DataType::Int64, unit_nanos),
        Timescale::Instant | Timescale::WallClock if unit_nanos == 1 => {
            (DataType::Timestamp(TimeUnit::Nanosecond, None), 1)
        }
        // INT96 has nanoseconds, but 64 bits of those would end in 2262.
        _ => (DataType::Timestamp(TimeUnit::Microsecond, None), 1000),
    }
}

fn spell_uuid(bytes: &[u8]) -> String {
    let dash = |at| if matches!(at, 4 | 6 | 8 | 10) { "-" } else { "" };
    bytes.iter().enumerate().map(|(at, byte)| format!("{}{byte:02x}", dash(at))).collect()
}
