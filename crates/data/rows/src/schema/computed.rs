//! How a computed value is stored: its Parquet type, which is the one that DuckDB would write, and
//! its way from an Arrow array into a column. `schema::operand` is the way there.

use arrow_array::cast::AsArray;
use arrow_array::types::{
    ByteArrayType, Decimal128Type, Float32Type, Float64Type, Int64Type, UInt64Type,
};
use arrow_array::{Array, ArrayRef, GenericByteArray};
use arrow_schema::{DataType, TimeUnit};
use lazyjoin_predicate::{JSON, UUID, is_zoned_time, widened};
use parquet::basic::{LogicalType, TimeUnit as StoredUnit, Type as Storage};

use super::key::{build, decimal};
use super::{Field, Leaf, Physical};
use crate::AnalysisError;
use crate::column::{Column, Values, place, reserve};

/// A nullable column for values of an expression's type.
pub fn computed_field(name: &str, data_type: &DataType) -> Result<Field, AnalysisError> {
    use DataType::*;
    let plain = |storage, logical| build((storage, -1), logical);
    let unit = |unit: &TimeUnit| match unit {
        TimeUnit::Nanosecond => StoredUnit::NANOS,
        _ => StoredUnit::MICROS,
    };
    let refuse = |advice| Err(AnalysisError::Unstorable { column: name.to_owned(), advice });
    let field = match data_type {
        Boolean => plain(Storage::BOOLEAN, None),
        Int32 => plain(Storage::INT32, None),
        Int64 => plain(Storage::INT64, None),
        Int8 | Int16 | UInt8 | UInt16 | UInt32 | UInt64 => {
            let bits = 8 * data_type.primitive_width().expect("it is an integer") as i8;
            let logical = LogicalType::integer(bits, data_type.is_signed_integer());
            plain(if bits == 64 { Storage::INT64 } else { Storage::INT32 }, Some(logical))
        }
        Float32 => plain(Storage::FLOAT, None),
        Float64 => plain(Storage::DOUBLE, None),
        &Decimal128(precision, scale) => decimal(precision.into(), scale.into()),
        Utf8 => plain(Storage::BYTE_ARRAY, Some(LogicalType::String)),
        &JSON => plain(Storage::BYTE_ARRAY, Some(LogicalType::Json)),
        Binary => plain(Storage::BYTE_ARRAY, None),
        &UUID => build((Storage::FIXED_LEN_BYTE_ARRAY, 16), Some(LogicalType::Uuid)),
        Date32 => plain(Storage::INT32, Some(LogicalType::Date)),
        Time64(it) => plain(Storage::INT64, Some(LogicalType::time(false, unit(it)))),
        zoned
            if is_zoned_time(zoned)
                && let Time64(it) = widened(zoned) =>
        {
            plain(Storage::INT64, Some(LogicalType::time(true, unit(&it))))
        }
        Timestamp(it, zone) => {
            plain(Storage::INT64, Some(LogicalType::timestamp(zone.is_some(), unit(it))))
        }
        Interval(_) => {
            return refuse("Parquet would round an interval; use epoch() or date_diff()");
        }
        declared if widened(declared) != *declared => {
            return computed_field(name, &widened(declared));
        }
        _ => return refuse("a value of its type can only be selected as a whole column"),
    };
    Ok(field.with(name, true))
}

/// Appends values to the column of a [`computed_field`]'s leaf. They may be of that field's own type, or
/// of the [`widened`] one, and may be a dictionary.
pub fn append_array(array: &ArrayRef, leaf: &Leaf, out: &mut Column) {
    let start = out.len();
    reserve(&mut out.values.words, array.len());
    reserve(&mut out.nulls, array.len());
    append_values(array, leaf.physical, &mut out.values);
    out.nulls.resize(start + array.len(), false);
    if let Some(present) = array.logical_nulls().filter(|it| it.null_count() > 0) {
        for row in (!present.inner()).set_indices() {
            (out.nulls[start + row], out.values.words[start + row]) = (true, 0);
        }
    }
}

fn append_values(array: &ArrayRef, physical: Physical, out: &mut Values) {
    // An unsigned integer of 32 bits has its sign extended too.
    let word = |it: i64| if physical == Physical::Int32 { it as i32 as u64 } else { it as u64 };
    match array.data_type() {
        DataType::Dictionary(..) => {
            let (start, coded) = (out.len(), array.as_any_dictionary());
            append_values(coded.values(), physical, out);
            let entries = out.words.split_off(start);
            out.words.extend(coded.normalized_keys().into_iter().map(|code| entries[code]));
        }
        DataType::Utf8 => append_strings(array.as_string::<i32>(), out),
        DataType::Binary => append_strings(array.as_binary::<i32>(), out),
        &UUID => {
            array.as_fixed_size_binary().iter().for_each(|it| out.push_bytes(it.unwrap_or(&[])))
        }
        DataType::Float32 => {
            let floats = array.as_primitive::<Float32Type>().values();
            out.words.extend(floats.iter().map(|it| it.to_bits() as i32 as u64));
        }
        DataType::Float64 => {
            let floats = array.as_primitive::<Float64Type>().values();
            out.words.extend(floats.iter().map(|it| it.to_bits()));
        }
        DataType::Decimal128(..) => {
            let units = array.as_primitive::<Decimal128Type>().values().iter();
            match physical {
                Physical::Int32 | Physical::Int64 => {
                    out.words.extend(units.map(|&it| word(it as i64)))
                }
                _ => units.for_each(|it| out.push_bytes(&it.to_be_bytes())),
            }
        }
        DataType::UInt64 => out.words.extend(array.as_primitive::<UInt64Type>().values()),
        _ => {
            let numbers = arrow_cast::cast(array, &DataType::Int64).expect("the rest are integers");
            out.words
                .extend(numbers.as_primitive::<Int64Type>().values().iter().map(|&it| word(it)));
        }
    }
}

fn append_strings<T: ByteArrayType<Offset = i32>>(strings: &GenericByteArray<T>, out: &mut Values) {
    let offsets = strings.value_offsets();
    let (first, end, base) = (offsets[0], offsets[strings.len()], out.data.len());
    reserve(&mut out.data, (end - first) as usize);
    out.data.extend_from_slice(&strings.value_data()[first as usize..end as usize]);
    let placed = |it: &[i32]| place(base + (it[0] - first) as usize, (it[1] - it[0]) as usize);
    out.words.extend(offsets.windows(2).map(placed));
}
