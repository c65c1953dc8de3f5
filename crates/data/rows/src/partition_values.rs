//! Turns Hive-style partition folders, such as `day=2027-01-01/`, into typed columns. Types are
//! inferred by DuckDB's rules, unless an export has stated them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_array::timezone::Tz;
use arrow_array::types::{Date32Type, Decimal128Type};
use arrow_cast::parse::{Parser, parse_decimal, string_to_datetime};
use arrow_schema::DataType;
use chrono::{DateTime, NaiveDate, NaiveDateTime};
use lazyjoin_model::{PartitionValues, Schema};
use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Storage};
use parquet::schema::types::Type;
use percent_encoding::percent_decode_str;

use crate::column::Column;
use crate::schema::{self, Evolution, Field, Operand, Physical, SchemaError};

const NULL: &str = PartitionValues::NULL;

/// The types that a partition column can have. It is `Text` unless all of its values parse as one
/// of the others.
#[derive(Clone, Copy, PartialEq)]
enum ValueType {
    Integer,
    Date,
    Timestamp,
    Text,
}

/// Adds to a table's schema the partition columns that its files' folders name, and returns the new
/// schema and each file's partition values. `paths` are relative to the folder that the user named.
/// An error comes with the indexes of two paths that disagree.
///
/// A folder is ignored if the files themselves have a column of its name.
pub fn add_partition_columns(
    schema: Schema,
    paths: &[&str],
) -> Result<(Schema, Vec<PartitionValues>), ([usize; 2], SchemaError)> {
    let mut partition_values: Vec<_> =
        paths.iter().map(|path| with_plain_names(&PartitionValues::of_path(path))).collect();
    if partition_values.iter().all(PartitionValues::is_empty) {
        return Ok((schema, partition_values));
    }
    let mut fields = schema::decode(&schema).map_err(|error| ([0, 0], error))?;
    let mut stated = schema::take_folder_types(&mut fields);
    let mut first_with = HashMap::new();
    for (file, own) in partition_values.iter().enumerate() {
        for (name, _) in own.iter() {
            first_with
                .entry(PartitionValues::column_name(name).to_ascii_lowercase())
                .or_insert(file);
        }
    }
    // A column that only some files store would be null in the others, whatever their folders say.
    for field in fields.iter().filter(|it| it.evolution() != Evolution::None) {
        if let Some(&with) = first_with.get(&field.name().to_ascii_lowercase()) {
            let other = if with == 0 { paths.len() - 1 } else { 0 };
            return Err(([with, other], SchemaError::Missing { column: field.name().to_owned() }));
        }
    }
    let stored: HashSet<_> = fields.iter().map(|it| it.name().to_ascii_lowercase()).collect();
    let is_stored =
        |name: &str| stored.contains(&PartitionValues::column_name(name).to_ascii_lowercase());
    for (index, own) in partition_values.iter_mut().enumerate() {
        *own = own.iter().filter(|(name, _)| !is_stored(name)).collect();
        // DuckDB would take the outer folder's value, and other readers the inner one's.
        let innermost = |name| of_folder(own, &PartitionValues::column_name(name));
        if let Some((name, _)) = own.iter().find(|&(name, value)| innermost(name) != Some(value)) {
            return Err(([index, index], SchemaError::TwoFolders { column: name.to_owned() }));
        }
    }

    let names: BTreeSet<_> = partition_values
        .iter()
        .flat_map(PartitionValues::iter)
        .map(|(name, _)| PartitionValues::column_name(name))
        .collect();
    for name in names.iter().map(|it| &**it) {
        let first =
            |has| partition_values.iter().position(|own| of_folder(own, name).is_some() == has);
        if let (Some(with), Some(without)) = (first(true), first(false)) {
            return Err(([with, without], SchemaError::Missing { column: name.to_owned() }));
        }
        let values: BTreeSet<_> =
            partition_values.iter().filter_map(|own| of_folder(own, name)).collect();
        let holds_all = |field: &Field| values.iter().all(|text| schema::keeps_text(field, text));
        if let Some(field) = stated.remove(name).filter(holds_all) {
            fields.push(field.with(name, true));
            continue;
        }
        let is_instant = values.iter().any(|it| has_offset(it));
        let are_numbers = values.iter().all(|it| is_number(it));
        let mut types = values.into_iter().filter(|value| !is_null(value)).map(ValueType::of);
        let value_type = types.next().filter(|&first| types.all(|value_type| value_type == first));
        let value_type = value_type.unwrap_or(ValueType::Text);
        fields.push(
            value_type
                .field(name, is_instant)
                .with_numbered_folders(are_numbers && value_type == ValueType::Text),
        );
    }
    let schema = schema::encode(&fields).map_err(|_| ([0, 0], SchemaError::Malformed))?;
    let columns: HashSet<_> = fields.iter().map(Field::name).collect();
    let kept_name = |name: &str| match PartitionValues::column_name(name) {
        own if columns.contains(name) => {
            PartitionValues::kept_name(&own, |it| columns.contains(it))
        }
        _ => name.to_owned(),
    };
    Ok((schema, partition_values.iter().map(|own| own.renamed(kept_name)).collect()))
}

/// The columns that a table's files store, without those that [`add_partition_columns`] gave these values.
pub fn without_partition_columns(
    schema: &Schema,
    values: &PartitionValues,
) -> Result<Schema, SchemaError> {
    let mut fields = schema::decode(schema)?;
    fields.retain(|field| field.partition_value(values).is_none());
    schema::encode(&fields).map_err(|_| SchemaError::Malformed)
}

/// A column's value among the folders of a path, all of whose names have escapes.
fn of_folder<'a>(folders: &'a PartitionValues, column: &str) -> Option<&'a str> {
    folders.iter().filter(|it| PartitionValues::column_name(it.0) == column).last().map(|it| it.1)
}

/// Writers escape a column's name as they do its values. A name stays as it is written if `export`
/// could not write it plainly as a folder that means the same.
pub fn with_plain_names(written: &PartitionValues) -> PartitionValues {
    written.renamed(|name| {
        let plain = percent_decode_str(name).decode_utf8().ok();
        let plain = plain.filter(|it| !it.contains(['/', '=', '%', '\0']) && !it.starts_with('.'));
        plain.unwrap_or(name.into()).into_owned()
    })
}

/// Whether the text is a time whose offset makes it another time in UTC. A plain timestamp that is
/// compared with the same text would not equal it, since the offset does not count there.
fn has_offset(text: &str) -> bool {
    let Some((_, time)) = text.split_at_checked("2027-01-01T".len()) else { return false };
    let zone = time.trim_start_matches(|it: char| it.is_ascii_digit() || ":.".contains(it));
    parse_time(text).is_some_and(|it| parse_time(&text[..text.len() - zone.len()]) != Some(it))
}

fn parse_time(text: &str) -> Option<DateTime<Tz>> {
    let utc: Tz = "+00:00".parse().expect("it is an offset");
    let parse = |text: &str| string_to_datetime(&utc, text).ok();
    text.contains(':').then(|| parse(text).or_else(|| parse(&format!("{text}:00"))))?
}

/// Whether the text is a time with nanoseconds or a leap second, which a timestamp would turn into
/// another time.
fn is_inexact_time(text: &str) -> bool {
    let nanos = parse_time(text).map_or(0, |it| it.timestamp_subsec_nanos());
    !nanos.is_multiple_of(1000) || nanos >= 1_000_000_000
}

/// The name of each partition column, with its value as an Arrow array of one row. Returns `None`
/// if the values do not fit the schema.
pub fn partition_value_arrays(
    schema: &Schema,
    partition_values: &PartitionValues,
) -> Option<Vec<(String, ArrayRef)>> {
    let fields =
        if partition_values.is_empty() { Vec::new() } else { schema::decode(schema).ok()? };
    let partitioned =
        fields.iter().filter_map(|field| Some((field, field.partition_value(partition_values)?)));
    let array = |(field, text): (&Field, &str)| {
        Some((field.name().to_owned(), Operand::of(field).array(&value(field, text)?, 1)?))
    };
    partitioned.map(array).collect()
}

/// Parses a partition value into a column of one row, as if a file had stored it. Returns `None` if
/// the text is not of the field's type.
pub(crate) fn value(field: &Field, text: &str) -> Option<Column> {
    let leaf = field.leaves().pop().filter(|leaf| !leaf.is_nested())?;
    let mut column = Column::new(leaf.kind());
    if text == NULL || (leaf.physical != Physical::Bytes && is_null(text)) {
        column.push_null();
        return Some(column);
    }
    let values = &mut column.values;
    match Operand::of(field).data_type {
        DataType::Utf8 | DataType::Binary => {
            let decoded = percent_decode_str(text).decode_utf8().unwrap_or(text.into());
            values.push_bytes(decoded.as_bytes());
        }
        DataType::Int64 if leaf.physical == Physical::Int32 => {
            let number = match field.value_type() {
                DataType::Int8 => text.parse::<i8>().ok()?.into(),
                DataType::Int16 => text.parse::<i16>().ok()?.into(),
                _ => text.parse::<i32>().ok()?,
            };
            values.words.push(number as u64);
        }
        DataType::Int64 => values.words.push(text.parse::<i64>().ok()? as u64),
        DataType::Date32 => values.words.push(declared_days(text)? as u64),
        DataType::Timestamp(..) => {
            // A Delta log keeps the old values of a column that was widened from a date.
            let midnight = || declared_days(text)?.checked_mul(86_400_000_000);
            let text = &percent_decode_str(text).decode_utf8().ok()?;
            values.words.push(declared_micros(text).or_else(midnight)? as u64);
        }
        DataType::Boolean => values.words.push(text.to_lowercase().parse::<bool>().ok()?.into()),
        DataType::Float32 => values.words.push(text.parse::<f32>().ok()?.to_bits() as i32 as u64),
        DataType::Float64 => values.words.push(text.parse::<f64>().ok()?.to_bits()),
        DataType::Decimal128(precision, scale) => {
            let unscaled = parse_decimal::<Decimal128Type>(text, precision, scale).ok()?;
            match leaf.physical {
                Physical::Int32 => values.words.push(i32::try_from(unscaled).ok()? as u64),
                Physical::Int64 => values.words.push(i64::try_from(unscaled).ok()? as u64),
                _ => values.push_bytes(&unscaled.to_be_bytes()),
            }
        }
        _ => return None,
    }
    column.nulls.push(false);
    Some(column)
}

/// A year outside 0 to 9999 has a sign. No type is inferred from it, but a column of dates may have it.
fn declared_days(text: &str) -> Option<i64> {
    let signed = || Some(text.parse::<NaiveDate>().ok()?.to_epoch_days().into());
    if text.starts_with(['+', '-']) { signed() } else { ValueType::Date.number(text) }
}

/// The same for a column of timestamps.
fn declared_micros(text: &str) -> Option<i64> {
    ValueType::Timestamp.number(text).or_else(|| {
        let time = text.strip_suffix('Z').unwrap_or(text).replacen(' ', "T", 1);
        Some(time.parse::<NaiveDateTime>().ok()?.and_utc().timestamp_micros())
    })
}

/// Whether the text is null in a column of numbers or times. In a column of text only Hive's marker
/// is null, and `null` is a word.
/// Whether a folder's value can be taken for an integer, as `09` can.
pub(crate) fn is_number(value: &str) -> bool {
    value == NULL || value.parse::<i64>().is_ok()
}

fn is_null(text: &str) -> bool {
    text == NULL || text.eq_ignore_ascii_case("null")
}

impl ValueType {
    const TYPED: [ValueType; 3] = [ValueType::Integer, ValueType::Date, ValueType::Timestamp];

    fn of(text: &str) -> ValueType {
        ValueType::TYPED
            .into_iter()
            .find(|value_type| value_type.number(text).is_some() && !is_inexact_time(text))
            .unwrap_or(ValueType::Text)
    }

    /// The value as Parquet would store it (days or microseconds for times), if the text has this
    /// type.
    fn number(self, text: &str) -> Option<i64> {
        let has_time = text.contains(':');
        match self {
            // As a number, `01` would lose its zero.
            ValueType::Integer => text.parse().ok().filter(|it: &i64| it.to_string() == text),
            ValueType::Date if !has_time && text.matches('-').count() == 2 && text.len() <= 10 => {
                Date32Type::parse(text).map(i64::from)
            }
            // Arrow's own parser for microseconds goes through nanoseconds, which end in 2262.
            ValueType::Timestamp => Some(parse_time(text)?.timestamp_micros()),
            _ => None,
        }
    }

    fn field(self, name: &str, is_instant: bool) -> Field {
        let (storage, logical) = match self {
            ValueType::Integer => (Storage::INT64, None),
            ValueType::Date => (Storage::INT32, Some(LogicalType::Date)),
            ValueType::Timestamp => {
                (Storage::INT64, Some(LogicalType::timestamp(is_instant, TimeUnit::MICROS)))
            }
            ValueType::Text => (Storage::BYTE_ARRAY, Some(LogicalType::String)),
        };
        let node = Type::primitive_type_builder(name, storage).with_logical_type(logical);
        let node = node.with_repetition(Repetition::OPTIONAL).build();
        Field::of(Arc::new(node.expect("a partition column's type is valid")))
    }
}
