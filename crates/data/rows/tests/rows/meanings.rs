//! Values keep their meaning where writers store them in different forms, or where files and sides
//! describe them with different metadata.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use arrow_array::cast::AsArray;
use arrow_array::types::{Int64Type, TimestampMicrosecondType};
use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use arrow_schema::DataType::{self, *};
use arrow_schema::TimeUnit::{self, *};
use arrow_schema::{Field, Schema};
use lazyjoin_model::{JoinType, PartitionValues, Side};
use lazyjoin_rows::rewrite_file;
use parquet::arrow::add_encoded_arrow_schema_to_metadata;
use parquet::column::writer::ColumnWriter;
use parquet::data_type::{Int96, Int96Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::pipeline::{Job, batch, context, lines, parquet, parquet_with, read};

const DAY_NANOS: i64 = 86_400_000_000_000;
const ENUM: &str = "_PL_ENUM_VALUES2";

fn join(left: &[Vec<u8>], right: &[Vec<u8>], how: JoinType) -> Result<RecordBatch> {
    Ok(read(Job::new(left, right, &["key"], how)?.segment()?))
}

/// A file with one INT96 key, of so many days since 1970 and nanoseconds, as pyarrow describes it.
fn int96(days: i64, nanos: i64, unit: TimeUnit) -> Vec<u8> {
    let schema = parse_message_type("message m { required int96 key; }").unwrap();
    let mut properties = WriterProperties::default();
    let hints = Schema::new(vec![Field::new("key", Timestamp(unit, None), false)]);
    add_encoded_arrow_schema_to_metadata(&hints, &mut properties);
    let mut writer = SerializedFileWriter::new(vec![], schema.into(), properties.into()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    let value = Int96::from(vec![nanos as u32, (nanos >> 32) as u32, (days + 2_440_588) as u32]);
    column.typed::<Int96Type>().write_batch(&[value], None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    writer.into_inner().unwrap()
}

/// A file whose only column, the key, has this field metadata.
fn described(values: ArrayRef, metadata: &[(&str, &str)]) -> Vec<u8> {
    let metadata = metadata.iter().map(|&(key, value)| (key.to_owned(), value.to_owned()));
    let field = Field::new("key", values.data_type().clone(), true);
    let schema = Schema::new(vec![field.with_metadata(HashMap::<_, _>::from_iter(metadata))]);
    parquet(&RecordBatch::try_new(schema.into(), vec![values]).unwrap())
}

fn category(value: &str, metadata: &[(&str, &str)]) -> Vec<u8> {
    let dictionary = Dictionary(Box::new(UInt8), Box::new(Utf8));
    described(arrow_cast::cast(&StringArray::from(vec![value]), &dictionary).unwrap(), metadata)
}

fn number(extension: Option<(&str, &str)>) -> Vec<u8> {
    let entries = |(name, it)| [("ARROW:extension:name", name), ("ARROW:extension:metadata", it)];
    let metadata = Vec::from_iter(extension.into_iter().flat_map(entries));
    described(Arc::new(Int64Array::from(vec![684])), &metadata)
}

#[test]
fn both_forms_of_an_int96_before_1970_are_one_key() {
    let forms = [int96(-9, 5000, Microsecond), int96(-8, 5000 - DAY_NANOS, Microsecond)];
    for how in JoinType::ALL {
        let rows = |right| lines(&join(&forms[..1], right, how).unwrap());
        assert_eq!(rows(&forms[1..]), rows(&forms[..1]), "{how}");
    }
}

#[test]
fn an_int96_key_of_a_full_join_has_the_finer_unit_of_its_sides() {
    let (coarse, fine) = ([int96(0, 0, Millisecond)], [int96(0, 500_000, Microsecond)]);
    for (left, right) in [(&coarse, &fine), (&fine, &coarse)] {
        let result = join(left, right, JoinType::Full).unwrap();
        let mut micros = result["key"].as_primitive::<TimestampMicrosecondType>().values().to_vec();
        micros.sort();
        assert_eq!(micros, [0, 500]);
    }
    // Readers would overflow on the year 9999 in nanoseconds.
    let (late, finest) = ([int96(2_932_896, 0, Microsecond)], [int96(0, 1, Nanosecond)]);
    let error = join(&late, &finest, JoinType::Full).unwrap_err().to_string();
    assert!(error.contains("beyond the range"), "{error}");
}

#[test]
fn an_enum_lists_the_categories_of_every_file_and_side_or_is_no_enum() {
    let listed = |result: RecordBatch| {
        assert_eq!(lines(&result).len(), 2);
        result.schema().field(0).metadata().get(ENUM).cloned()
    };
    let (few, more) = (category("a", &[(ENUM, "1;a")]), category("b", &[(ENUM, "1;a1;b")]));
    let nothing = [parquet(&batch([("key", Arc::new(StringArray::from(vec!["z"])) as _)]))];
    for files in [[few.clone(), more.clone()], [more, few.clone()]] {
        assert_eq!(listed(join(&files, &nothing, JoinType::Left).unwrap()).unwrap(), "1;a1;b");
        assert_eq!(
            listed(join(&files[..1], &files[1..], JoinType::Full).unwrap()).unwrap(),
            "1;a1;b"
        );
    }
    for files in [[few.clone(), category("c", &[])], [category("c", &[]), few.clone()]] {
        assert_eq!(listed(join(&files, &nothing, JoinType::Left).unwrap()), None);
        assert_eq!(listed(join(&files[..1], &files[1..], JoinType::Full).unwrap()), None);
    }
    let unrelated = [category("c", &[(ENUM, "1;c")])];
    assert_eq!(listed(join(&[few], &unrelated, JoinType::Full).unwrap()), None);
}

#[test]
fn numbers_with_different_units_are_neither_one_column_nor_equal_keys() {
    let months = Some(("pandas.period", r#"{"freq": "M"}"#));
    let days = Some(("pandas.period", r#"{"freq": "D"}"#));
    let (metres, feet) = (Some(("length", "m")), Some(("length", "ft")));
    for (one, other) in [(months, days), (months, None), (None, days), (metres, feet)] {
        let files = [number(one), number(other)];
        assert!(join(&files, &files[..1], JoinType::Inner).is_err(), "{one:?} beside {other:?}");
        assert!(join(&files[..1], &files[1..], JoinType::Inner).is_err(), "{one:?} = {other:?}");
        assert_eq!(join(&files[..1], &files[..1], JoinType::Inner).unwrap().num_rows(), 1);
    }
}

#[test]
fn an_int96_beside_microseconds_keeps_its_value_or_fails() {
    let micros = TimestampMicrosecondArray::from(vec![7]).with_timezone("+00:00");
    let micros = [described(Arc::new(micros), &[])];
    let beside = |nanos| {
        join(&[int96(2_932_896, nanos, Nanosecond), micros[0].clone()], &micros, JoinType::Left)
    };
    let result = beside(1000).unwrap();
    let mut found = result["key"].as_primitive::<TimestampMicrosecondType>().values().to_vec();
    found.sort();
    assert_eq!(found, [7, 2_932_896 * (DAY_NANOS / 1000) + 1]);
    let error = beside(1001).unwrap_err().to_string();
    assert!(error.contains("beyond the range or precision"), "{error}");
}

/// A file with one key of this type, which is the number `ticks`.
fn ticks(ticks: i64, data_type: DataType) -> Vec<u8> {
    let bare = if data_type.primitive_width() == Some(8) { Int64 } else { Int32 };
    let number = arrow_cast::cast(&Int64Array::from(vec![ticks]), &bare).unwrap();
    described(arrow_cast::cast(&number, &data_type).unwrap(), &[])
}

#[test]
fn a_key_that_its_own_table_cannot_hold_never_just_matches_nothing() {
    let late = ticks(253_402_214_400_000, Timestamp(Millisecond, None));
    let mixed = [late.clone(), ticks(1, Timestamp(Nanosecond, None))];
    for how in JoinType::ALL {
        for other in [&mixed[..1], &mixed] {
            for (left, right) in [(&mixed[..], other), (other, &mixed[..])] {
                let error = join(left, right, how).unwrap_err().to_string();
                assert!(error.contains("beyond the range"), "{how}: {error}");
            }
        }
    }
    // Here no row of the other table can have that key.
    assert_eq!(join(&[late], &mixed[1..], JoinType::Inner).unwrap().num_rows(), 0);
}

/// A file whose key is stored as `node`, though its writer had it as `held`, as pyarrow writes them.
fn stored_as(node: &str, number: i32, held: DataType) -> Vec<u8> {
    let schema = parse_message_type(&format!("message m {{ required {node}; }}")).unwrap();
    let mut properties = WriterProperties::default();
    let hints = Schema::new(vec![Field::new("key", held, false)]);
    add_encoded_arrow_schema_to_metadata(&hints, &mut properties);
    let mut writer = SerializedFileWriter::new(vec![], schema.into(), properties.into()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    match column.untyped() {
        ColumnWriter::Int32ColumnWriter(it) => it.write_batch(&[number], None, None).unwrap(),
        ColumnWriter::Int64ColumnWriter(it) => {
            it.write_batch(&[number.into()], None, None).unwrap()
        }
        _ => unreachable!("{node} is no integer"),
    };
    column.close().unwrap();
    group.close().unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn files_that_differ_only_in_a_unit_or_a_sign_are_one_table() {
    let millis = "int64 key (TIMESTAMP(MILLIS,false))";
    let seconds = || stored_as(millis, 2000, Timestamp(Second, None));
    let coerced = stored_as(millis, 2001, Timestamp(Nanosecond, None));
    let clock = stored_as("int32 key (TIME(MILLIS,false))", 2000, Time32(Second));
    let cases = [
        (seconds(), Timestamp(Millisecond, None), Timestamp(Millisecond, None), 2000),
        (seconds(), Timestamp(Microsecond, None), Timestamp(Microsecond, None), 2_000_000),
        (coerced, Timestamp(Millisecond, None), Timestamp(Millisecond, None), 2001),
        (stored_as("int32 key (DATE)", 9, Date64), Date32, Date32, 9),
        (clock, Time64(Nanosecond), Time64(Nanosecond), 2_000_000_000),
        (ticks(9, Time64(Microsecond)), Time64(Nanosecond), Time64(Nanosecond), 9000),
        (stored_as("int32 key (UINT_32)", -1, UInt32), Int8, Int64, u32::MAX.into()),
        (ticks(255, UInt8), Int8, Int16, 255),
        (ticks(i64::MAX, UInt64), Int8, Int64, i64::MAX),
        (ticks(2, Duration(Second)), Duration(Millisecond), Duration(Millisecond), 2000),
    ];
    for (file, other, table, value) in cases {
        let other = ticks(1, other);
        for files in [[file.clone(), other.clone()], [other, file]] {
            let result = join(&files, &files, JoinType::Inner).unwrap();
            assert_eq!(*result["key"].data_type(), table);
            let found = arrow_cast::cast(&result["key"], &Int64).unwrap();
            let mut found = found.as_primitive::<Int64Type>().values().to_vec();
            found.sort();
            assert_eq!(found, [1, value], "{table}");
        }
    }
    let largest = stored_as("int64 key (UINT_64)", -1, UInt64);
    for files in [[largest, ticks(-1, Int8)], [ticks(1, Duration(Second)), ticks(1, Int32)]] {
        assert!(join(&files, &files, JoinType::Inner).is_err());
    }
}

/// Release 0.1 kept none of Spark's metadata in a table's schema.
#[test]
fn a_type_that_only_the_files_of_a_table_declare_is_not_joined_as_the_stored_one() {
    let (text, number): (ArrayRef, ArrayRef) =
        (Arc::new(StringArray::from(vec!["ab"])), Arc::new(Int64Array::from(vec![1])));
    for (values, kind, metadata, is_refused) in [
        (&text, "string", r#"{"__CHAR_VARCHAR_TYPE_STRING":"char(5)"}"#, true),
        (&text, "string", r#"{"__COLLATIONS":{"key":"spark.UTF8_LCASE"}}"#, true),
        (&number, "interval day", "{}", true),
        (&text, "string", r#"{"__CHAR_VARCHAR_TYPE_STRING":"varchar(5)"}"#, false),
    ] {
        let rows = batch([("key", values.clone())]);
        let json =
            format!(r#"{{"fields":[{{"name":"key","type":"{kind}","metadata":{metadata}}}]}}"#);
        let pair = KeyValue::new("org.apache.spark.sql.parquet.row.metadata".into(), json);
        let properties = WriterProperties::builder().set_key_value_metadata(Some(vec![pair]));
        let (marked, plain) = ([parquet_with(&rows, properties.build())], [parquet(&rows)]);

        let mut old = Job::new(&plain, &plain, &["key"], JoinType::Left).unwrap();
        old.replace_file(Side::Left, &marked[0]);
        let refusal = old.segment().err().map(|it| it.to_string());
        assert_eq!(refusal.is_some(), is_refused, "{kind} {metadata}");
        assert!(refusal.iter().all(|it| it.contains("attach the table again")), "{refusal:?}");

        // An export must hand the type on, so that its files can be loaded again.
        let ((path, sums, _), mut exported) = (&old.splits.left[0], Vec::new());
        let (schema, context) = (&old.schemas.left, context(old.memory_bytes));
        rewrite_file(schema, PartitionValues::NONE, &[], (path, sums), context, &mut exported)
            .unwrap();
        let schema_of = |file| {
            Job::new(file, &plain, &["key"], JoinType::Left)
                .map(|it| it.schemas.left)
                .map_err(|it| it.to_string())
        };
        let exported = [exported];
        assert_eq!(schema_of(&exported), schema_of(if is_refused { &marked } else { &plain }));
    }
}
