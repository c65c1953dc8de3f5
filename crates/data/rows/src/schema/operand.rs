//! Presents a column to a predicate, as an Arrow array of one of the few types that predicates
//! compute in. An operand is a top-level column, or a field of a struct at any depth.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::{
    Array, ArrayRef, BinaryArray, BooleanArray, Date32Array, Decimal128Array, FixedSizeBinaryArray,
    Float32Array, Float64Array, Int64Array, StringArray, StructArray, make_array,
};
use arrow_buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow_schema::{DataType, TimeUnit};
use lazyjoin_predicate::{
    COLLATED, GEOMETRY, JSON, UUID, character, decimal, instant, opaque, zoned_time,
};
use parquet::basic::{LogicalType, Repetition, Type as Storage};

use super::key::{Class, DAY_NANOS, Timescale, Unjoinable, classify};
use super::{Field, Leaf, Number, node};
use crate::bits::Cursor;
use crate::column::{Column, length_of, short};
use crate::input::read_number;
use crate::output::Selection;

/// A column, or a field of a struct, that a predicate or a computed key reads.
#[derive(Clone, Debug)]
pub struct Operand {
    /// The top-level column.
    pub field: Field,
    /// The index, among the column's leaves, of the only one that must be read. For a list, a map or
    /// a struct it is the first, which is enough to tell which rows are null.
    pub leaf: usize,
    nesting: Option<Nesting>,
    /// The type in which the predicate sees it.
    pub data_type: DataType,
    number: Option<Number>,
    /// The nanoseconds in the stored unit of time, and in the unit of `data_type`. Both are 1 for
    /// other types.
    stored_unit_nanos: i64,
    unit_nanos: i64,
}

/// How the value of a struct's field is found in the entries of its leaf. See `schema::leaf`.
#[derive(Clone, Debug)]
struct Nesting {
    leaf: Leaf,
    /// The lowest definition level at which the field, and every struct around it, is not null.
    defined: u64,
    is_primitive: bool,
}

/// Finds operands within one column. Each struct is taken apart only once, since a request may name
/// thousands of its fields.
#[derive(Default)]
pub struct Operands {
    /// By the path of a struct: its fields, each with the number of leaves before it.
    structs: HashMap<Vec<usize>, Vec<(Field, usize)>>,
    leaves: Option<Vec<Leaf>>,
}

impl Operands {
    /// The field that is reached from `column` through the struct fields with these indexes.
    pub fn at(&mut self, column: &Field, path: &[usize]) -> Operand {
        let (mut field, mut leaf, mut defined) = (column.clone(), 0, 1);
        for (depth, &index) in path.iter().enumerate() {
            let fields = self.structs.entry(path[..depth].to_vec()).or_insert_with(|| {
                let placed = |next: &mut usize, it: Field| {
                    let first = std::mem::replace(next, *next + it.leaves().len());
                    Some((it, first))
                };
                field.struct_fields().into_iter().scan(0, placed).collect()
            });
            (field, leaf) = (fields[index].0.clone(), leaf + fields[index].1);
            defined += u64::from(node::repetition(&field.node) != Repetition::REQUIRED);
        }
        let nesting = (!path.is_empty()).then(|| Nesting {
            leaf: self.leaves.get_or_insert_with(|| column.leaves())[leaf].clone(),
            defined,
            is_primitive: field.node.is_primitive(),
        });
        let mut operand = Operand { field: column.clone(), leaf, nesting, ..Operand::of(&field) };
        if let Err(Unjoinable::Collated) = classify(&field) {
            operand.data_type = DataType::Utf8;
        }
        operand
    }
}

impl Operand {
    /// The type to bind names against: that of the column, with the fields of any structs.
    pub fn type_of(field: &Field) -> DataType {
        Operand::declared_type(field, &field.leaves(), false)
    }

    /// The same with the units that its integers remember, which only the binder heeds.
    pub fn type_with_units(field: &Field) -> DataType {
        Operand::declared_type(field, &field.leaves(), true)
    }

    /// `leaves` are the field's own, but taken from its column, since only that tells a `CHAR`.
    fn declared_type(field: &Field, mut leaves: &[Leaf], remembers: bool) -> DataType {
        let char_length = leaves.first().and_then(|it| it.char_length);
        let child = |it: Field| {
            let own = leaves.split_off(..it.leaves().len()).expect("they are among the struct's");
            arrow_schema::Field::new(it.name(), Operand::declared_type(&it, own, remembers), true)
        };
        match field.struct_fields() {
            fields if fields.is_empty() => match classify(field) {
                _ if let Some(unit) = field.unit_of_type() => unit.declared(),
                Ok(Class::Integer { bits: 64, signed: true })
                    if remembers && let Some(unit) = field.metadata.units.at(0) =>
                {
                    unit.declared()
                }
                Ok(Class::Temporal { scale, unit_nanos })
                    if node::is_zoned_time(&field.node)
                        && let (DataType::Time64(unit), _) = temporal(scale, unit_nanos) =>
                {
                    zoned_time(unit)
                }
                Ok(Class::Integer { bits, signed }) => integer(bits, signed),
                Ok(Class::Text) if let Some(length) = char_length => character(length),
                Ok(Class::Decimal { precision: precision @ ..=38, scale }) => {
                    DataType::Decimal128(precision as u8, scale as i8)
                }
                _ if node::logical_type(&field.node) == Some(LogicalType::Json) => JSON,
                Ok(Class::Binary) if field.metadata.geo.is_some() => GEOMETRY,
                Err(Unjoinable::Collated) => COLLATED,
                _ => Operand::of(field).data_type,
            },
            fields => DataType::Struct(fields.into_iter().map(child).collect()),
        }
    }

    pub fn of(field: &Field) -> Operand {
        let is_uuid = node::logical_type(&field.node) == Some(LogicalType::Uuid);
        let storage = node::storage(&field.node).map(|(storage, _)| storage);
        let (mut stored_unit_nanos, mut unit_nanos) = (1, 1);
        let data_type = match (classify(field), storage) {
            (Ok(Class::Integer { bits: 64, signed: false }), _) => decimal(0),
            (Ok(Class::Integer { .. }), _) => DataType::Int64,
            (Ok(Class::Decimal { precision: ..=38, scale }), _) => decimal(scale as i8),
            (Ok(Class::Temporal { scale, unit_nanos: stored }), _) => {
                let data_type;
                (stored_unit_nanos, (data_type, unit_nanos)) = (stored, temporal(scale, stored));
                data_type
            }
            (Ok(Class::Binary), _) if is_uuid => UUID,
            (Ok(Class::Binary), _) => DataType::Binary,
            (Ok(Class::Text), _) => DataType::Utf8,
            (_, Some(Storage::BOOLEAN)) => DataType::Boolean,
            (_, Some(Storage::FLOAT)) => DataType::Float32,
            (_, Some(Storage::DOUBLE)) => DataType::Float64,
            _ => opaque(),
        };
        let number = field.leaves().first().and_then(|leaf| leaf.number);
        let (field, leaf, nesting) = (field.clone(), 0, None);
        Operand { field, leaf, nesting, data_type, number, stored_unit_nanos, unit_nanos }
    }

    /// Converts the first `rows` rows of the operand's leaf. Returns `None` if text is not UTF-8.
    pub fn array(&self, column: &Column, rows: usize) -> Option<ArrayRef> {
        self.array_of(column, true, rows, |at| at)
    }

    /// As [`Operand::array`], for selected rows.
    pub fn gather(&self, Selection { column, has_nulls, rows }: Selection) -> Option<ArrayRef> {
        self.array_of(column, has_nulls, rows.len(), |at| rows[at] as usize)
    }

    fn array_of(
        &self,
        column: &Column,
        has_nulls: bool,
        count: usize,
        row: impl Fn(usize) -> usize + Copy,
    ) -> Option<ArrayRef> {
        match &self.nesting {
            Some(nesting) => {
                let flat = nesting.flatten(column, (0..count).map(row));
                self.flat_array(&flat, true, count, std::convert::identity)
            }
            None => self.flat_array(column, has_nulls, count, row),
        }
    }

    fn flat_array(
        &self,
        Column { values, nulls }: &Column,
        has_nulls: bool,
        count: usize,
        row: impl Fn(usize) -> usize + Copy,
    ) -> Option<ArrayRef> {
        let (all_words, nulls) = (values.words.as_slice(), nulls.as_slice());
        let words = (0..count).map(move |at| all_words[row(at)]);
        let present = || NullBuffer::new(BooleanBuffer::collect_bool(count, |at| !nulls[row(at)]));
        let nulls = has_nulls.then(present).filter(|nulls| nulls.null_count() > 0);
        let strings = |nulls| {
            let (mut places, mut bytes) = (Vec::from_iter(words.clone()), Vec::new());
            let offsets = OffsetBuffer::from_lengths(places.iter().map(|&it| length_of(it)));
            short::append_all(&values.data, &mut places, &mut bytes);
            BinaryArray::new(offsets, bytes.into(), nulls)
        };
        let is_signed = matches!(self.number, Some(Number::Signed32 | Number::Signed64));
        let is_as_stored = is_signed && self.stored_unit_nanos == self.unit_nanos;
        let numbers = words.clone().map(|word| match self.number {
            _ if is_signed => (word as i64).into(),
            form => form.and_then(|form| read_number(form, values, word)?.to_i128()).unwrap_or(0),
        });
        let integers = || match is_as_stored {
            true => Vec::from_iter(words.clone().map(|word| word as i64)),
            false => numbers.clone().map(|it| self.in_units(it)).collect(),
        };
        Some(match self.data_type {
            DataType::Struct(_) => Arc::new(StructArray::new_empty_fields(count, nulls)),
            DataType::Boolean => {
                Arc::new(BooleanArray::new(words.map(|word| word != 0).collect(), nulls))
            }
            DataType::Float32 => Arc::new(Float32Array::new(
                words.map(|it| f32::from_bits(it as u32)).collect(),
                nulls,
            )),
            DataType::Float64 => {
                Arc::new(Float64Array::new(words.map(f64::from_bits).collect(), nulls))
            }
            DataType::Binary => Arc::new(strings(nulls)),
            DataType::Utf8 => Arc::new(StringArray::try_from_binary(strings(nulls)).ok()?),
            UUID => {
                let uuids = words.map(|it| Some(values.bytes(it)).filter(|it| !it.is_empty()));
                Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(uuids, 16).ok()?)
            }
            DataType::Decimal128(..) => {
                let decimals = Decimal128Array::new(numbers.collect(), nulls);
                Arc::new(decimals.with_data_type(self.data_type.clone()))
            }
            DataType::Date32 => {
                Arc::new(Date32Array::new(integers().iter().map(|&it| it as i32).collect(), nulls))
            }
            _ => {
                let data = Int64Array::new(integers().into(), nulls).into_data().into_builder();
                make_array(data.data_type(self.data_type.clone()).build().ok()?)
            }
        })
    }

    /// Converts a stored time to the unit of `data_type`. Times beyond that type's range are
    /// clamped to its infinities, which preserves their order.
    fn in_units(&self, stored: i128) -> i64 {
        let (shown, least) = match (self.stored_unit_nanos, self.unit_nanos) {
            (from, to) if from == to => (stored, i64::MIN),
            (from, to) => ((stored * i128::from(from)).div_euclid(to.into()), -i64::MAX),
        };
        shown.clamp(least.into(), i64::MAX.into()) as i64
    }
}

impl Nesting {
    /// The field's values, as a top-level column would hold them. Only the first entry of each row
    /// matters, because no list or map lies between the column and the field.
    fn flatten(&self, entries: &Column, rows: impl Iterator<Item = usize>) -> Column {
        let mut flat = Column::new(self.leaf.physical.kind());
        let repetitions = u64::from(self.leaf.repetition_max()) + 1;
        for (word, is_null) in rows.map(|it| (entries.values.words[it], entries.nulls[it])) {
            let mut entry = Cursor(entries.values.bytes(word));
            let mut level = || entry.varint().expect("the reader wrote this entry") / repetitions;
            if is_null || level() < self.defined {
                flat.push_null();
                continue;
            }
            if self.is_primitive {
                self.leaf.physical.take(&mut entry, &mut flat.values).expect("it has a value");
            } else {
                flat.values.words.push(0);
            }
            flat.nulls.push(false);
        }
        flat
    }
}

fn integer(bits: i32, is_signed: bool) -> DataType {
    let (signed, unsigned) = match bits {
        8 => (DataType::Int8, DataType::UInt8),
        16 => (DataType::Int16, DataType::UInt16),
        32 => (DataType::Int32, DataType::UInt32),
        _ => (DataType::Int64, DataType::UInt64),
    };
    if is_signed { signed } else { unsigned }
}

/// The type in which a predicate sees a temporal column, and the nanoseconds in that type's unit.
fn temporal(scale: Timescale, unit_nanos: i64) -> (DataType, i64) {
    // INT96 has nanoseconds, but 64 bits of those would end in 2262.
    let (unit, nanos) = match unit_nanos == 1 && scale != Timescale::Int96 {
        true => (TimeUnit::Nanosecond, 1),
        false => (TimeUnit::Microsecond, 1000),
    };
    match scale {
        Timescale::Date => (DataType::Date32, DAY_NANOS),
        Timescale::Time => (DataType::Time64(unit), nanos),
        Timescale::Duration => (DataType::Int64, unit_nanos),
        Timescale::Instant => (instant(unit), nanos),
        Timescale::WallClock | Timescale::Int96 => (DataType::Timestamp(unit, None), nanos),
    }
}
