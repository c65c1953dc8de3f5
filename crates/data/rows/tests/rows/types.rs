//! Payloads of every type, stored in every way, come through unchanged.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::types::Int64Type;
use arrow_array::*;
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_schema::{DataType, Field, Fields, Schema, TimeUnit};
use lazyjoin_model::{JoinType, Side};
use parquet::basic::{Compression, Encoding};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::Int96;
use parquet::file::properties::{WriterProperties, WriterVersion};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::Type;
use rand::prelude::*;

use crate::pipeline::{Job, batch, lines, parquet, parquet_with, read};

pub fn every_type() -> Vec<DataType> {
    use DataType::*;
    let field = |name, data_type, nullable| Arc::new(Field::new(name, data_type, nullable));
    let record = Struct(Fields::from([field("a", Int32, false), field("b", Utf8, true)]));
    let entry = Struct(Fields::from([field("key", Utf8, false), field("value", Float64, true)]));
    let deep =
        Struct(Fields::from([field("inner", List(field("item", record.clone(), true)), true)]));
    let mut types = vec![Null, Boolean, Int8, Int16, Int32, Int64, UInt8, UInt16, UInt32, UInt64];
    types.extend([
        Float16,
        Float32,
        Float64,
        Utf8,
        LargeUtf8,
        Utf8View,
        Binary,
        LargeBinary,
        BinaryView,
    ]);
    types.extend([
        FixedSizeBinary(5),
        Date32,
        Date64,
        Time32(TimeUnit::Second),
        Time64(TimeUnit::Nanosecond),
    ]);
    types.extend([Duration(TimeUnit::Millisecond), Timestamp(TimeUnit::Second, None)]);
    types.extend([Timestamp(TimeUnit::Microsecond, Some("+05:30".into())), Decimal32(7, 2)]);
    types.extend([Decimal128(15, 2), Decimal128(25, 5), Decimal256(50, 10), Decimal256(76, 0)]);
    types.extend([
        Dictionary(Box::new(Int32), Box::new(Utf8)),
        Dictionary(Box::new(Int32), Box::new(Int64)),
    ]);
    types.extend([List(field("item", Int64, true)), LargeList(field("x", Boolean, false))]);
    types.extend([
        FixedSizeList(field("item", Float32, true), 3),
        Map(field("entries", entry, false), false),
    ]);
    types.extend([
        record,
        List(field("item", deep, true)),
        List(field("item", Decimal128(25, 5), true)),
    ]);
    types
}

fn random(data_type: &DataType, rows: usize, nullable: bool, rng: &mut StdRng) -> ArrayRef {
    use DataType::*;
    let nulls = nullable.then(|| NullBuffer::from_iter((0..rows).map(|_| rng.random_ratio(4, 5))));
    let offsets = OffsetBuffer::<i32>::from_lengths((0..rows).map(|_| rng.random_range(0..4)));
    let elements = offsets[rows] as usize;
    let mut child = |field: &Field, rows| random(field.data_type(), rows, field.is_nullable(), rng);
    let cast = |array: &dyn Array| arrow_cast::cast(array, data_type).unwrap();
    match data_type {
        Null => Arc::new(NullArray::new(rows)),
        List(it) | LargeList(it) => {
            cast(&ListArray::new(it.clone(), offsets, child(it, elements), nulls))
        }
        &FixedSizeList(ref it, size) => Arc::new(FixedSizeListArray::new(
            it.clone(),
            size,
            child(it, rows * size as usize),
            nulls,
        )),
        Struct(all) => Arc::new(StructArray::new(
            all.clone(),
            all.iter().map(|it| child(it, rows)).collect(),
            nulls,
        )),
        Map(it, _) => {
            let entries = StructArray::from(child(it, elements).to_data());
            Arc::new(MapArray::new(it.clone(), offsets, entries, nulls, false))
        }
        Dictionary(_, values) => cast(&random(values, rows, nullable, rng)),
        Boolean => {
            Arc::new(BooleanArray::new((0..rows).map(|_| rng.random::<bool>()).collect(), nulls))
        }
        Decimal32(precision, _) | Decimal128(precision, _) | Decimal256(precision, _) => {
            let bound = 10i128.pow(u32::from(*precision - 10.min(*precision - 3)).min(28));
            let values = (0..rows).map(|_| rng.random_range(1 - bound..bound)).collect();
            cast(&Decimal128Array::new(values, nulls).with_precision_and_scale(38, 0).unwrap())
        }
        Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView => {
            let text = |_| format!("é{:x}", rng.random::<u16>()).repeat(rng.random_range(0..5));
            let (offsets, bytes, _) =
                StringArray::from_iter_values((0..rows).map(text)).into_parts();
            cast(&StringArray::new(offsets, bytes, nulls))
        }
        // Random bits include NaNs with payloads, and the masks add zeros of both signs.
        _ => {
            let width = data_type.primitive_width().unwrap_or(5);
            let mut bytes = arrow_buffer::MutableBuffer::from_len_zeroed(rows * width);
            for value in bytes.chunks_mut(width) {
                rng.fill(value);
                if rng.random_ratio(1, 8) {
                    value.fill(0);
                    value[width - 1] = rng.random::<u8>() & 0x80;
                }
            }
            let data = new_empty_array(data_type).to_data().into_builder().len(rows).nulls(nulls);
            make_array(data.buffers(vec![bytes.into()]).build().unwrap())
        }
    }
}

/// A key that counts the rows, and a column of each type.
pub fn table(types: &[DataType], rows: usize) -> RecordBatch {
    let mut rng = StdRng::seed_from_u64(rows as u64);
    let mut fields = vec![Field::new("key", DataType::Int64, false)];
    let mut columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter_values(0..rows as i64))];
    for (index, data_type) in types.iter().enumerate() {
        for nullable in [true, *data_type == DataType::Null] {
            let field = Field::new(format!("c{}", fields.len()), data_type.clone(), nullable);
            fields
                .push(field.with_metadata(HashMap::from([("note".to_owned(), index.to_string())])));
            columns.push(random(data_type, rows, nullable, &mut rng));
        }
    }
    RecordBatch::try_new(Arc::new(Schema::new(fields)), columns).unwrap()
}

fn keys(keys: std::ops::Range<i64>) -> [Vec<u8>; 1] {
    [parquet(&batch([("key", Arc::new(Int64Array::from_iter_values(keys)))]))]
}

/// Checks that every value of `file` comes through a full outer join with a table that has its keys
/// and three more.
fn check_unchanged(file: Vec<u8>, memory_bytes: usize) {
    let expected = read(file.clone());
    let rows = expected.num_rows();
    let mut job = Job::new(&keys(0..rows as i64 + 3), &[file], &["key"], JoinType::Full).unwrap();
    job.memory_bytes = memory_bytes;
    let found = read(job.segment().unwrap());
    assert_eq!(found.num_rows(), rows + 3);
    let keys = cast::as_primitive_array::<Int64Type>(found.column(0)).values();
    let origins =
        UInt32Array::from_iter(keys.iter().map(|&key| (key < rows as i64).then_some(key as u32)));
    for (index, field) in expected.schema().fields().iter().enumerate().skip(1) {
        assert_eq!(found.schema().field(index), &Field::clone(field).with_nullable(true));
        let expected = arrow_select::take::take(expected.column(index), &origins, None).unwrap();
        let converter = arrow_row::RowConverter::new(vec![arrow_row::SortField::new(
            field.data_type().clone(),
        )])
        .unwrap();
        let [found, expected] = [found.column(index).clone(), expected]
            .map(|it| converter.convert_columns(&[it]).unwrap());
        assert!(found.iter().eq(expected.iter()), "{field:?}");
    }
}

#[test]
fn every_type_comes_through_an_outer_join() {
    for rows in [0, 1, 3000] {
        check_unchanged(parquet(&table(&every_type(), rows)), 8 << 20);
    }
}

#[test]
fn every_codec_is_read_whole_and_as_a_stream() {
    let table = table(&[DataType::Utf8, DataType::Int64], 50_000);
    let (gzip, brotli, zstd) = Default::default();
    use Compression::*;
    for codec in [UNCOMPRESSED, SNAPPY, GZIP(gzip), BROTLI(brotli), LZ4, LZ4_RAW, ZSTD(zstd)] {
        for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
            let properties = WriterProperties::builder()
                .set_compression(codec)
                .set_writer_version(version)
                .set_dictionary_enabled(false)
                .set_write_page_header_statistics(true)
                .set_data_page_row_count_limit(usize::MAX);
            let file = parquet_with(&table, properties.build());
            for memory_bytes in [2 << 20, 64 << 20] {
                check_unchanged(file.clone(), memory_bytes);
            }
        }
    }
}

#[test]
fn every_encoding_is_read() {
    use DataType::*;
    let cases = [
        (Encoding::PLAIN, every_type()),
        (Encoding::DELTA_BINARY_PACKED, vec![Int8, Int32, UInt32, Int64, UInt64]),
        (Encoding::DELTA_LENGTH_BYTE_ARRAY, vec![Binary]),
        (Encoding::DELTA_BYTE_ARRAY, vec![Utf8, FixedSizeBinary(5), Decimal128(25, 5)]),
        (
            Encoding::BYTE_STREAM_SPLIT,
            vec![Int32, Int64, Float16, Float32, Float64, FixedSizeBinary(5)],
        ),
        (Encoding::RLE, vec![Boolean]),
    ];
    for (encoding, types) in cases {
        let properties = WriterProperties::builder()
            .set_dictionary_enabled(false)
            .set_encoding(encoding)
            .set_column_encoding("key".into(), Encoding::PLAIN)
            .set_write_batch_size(77)
            .set_data_page_row_count_limit(300);
        check_unchanged(parquet_with(&table(&types, 1000), properties.build()), 8 << 20);
    }
}

#[test]
fn blobs_come_through_from_a_dictionary_larger_than_memory() {
    let mut rng = StdRng::seed_from_u64(1);
    let blob = |size| (0..size).map(|_| rng.random::<u8>() & 0x3f).collect::<Vec<_>>();
    let blobs = [3 << 20, 0, 700_000, 5 << 20, 1].map(blob);
    let blobs = BinaryArray::from_iter([0, 1, 2, 2, 3, 0, 9, 4, 3].map(|at| blobs.get(at)));
    let table =
        batch([("key", Arc::new(Int64Array::from_iter_values(0..9))), ("blob", Arc::new(blobs))]);
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_dictionary_page_size_limit(1 << 30);
    check_unchanged(parquet_with(&table, properties.build()), 6 << 20);
}

#[test]
fn columns_whose_range_and_nulls_change_from_page_to_page_come_through() {
    for seed in 0..12 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut numbers = Vec::new();
        while numbers.len() < 40_000 {
            let (range, present) =
                (1i64 << rng.random_range(0..40), [0.0, 0.0002, 0.5, 1.0][rng.random_range(0..4)]);
            let stretch = 0..rng.random_range(1..15_000);
            numbers.extend(
                stretch.map(|_| rng.random_bool(present).then(|| rng.random_range(0..range))),
            );
        }
        let keys = Arc::new(Int64Array::from_iter_values(0..numbers.len() as i64));
        let numbers = Int64Array::from(numbers);
        let [texts, floats] =
            [DataType::Utf8, DataType::Float64].map(|it| arrow_cast::cast(&numbers, &it).unwrap());
        let table = batch([
            ("key", keys),
            ("text", texts),
            ("float", floats),
            ("number", Arc::new(numbers)),
        ]);
        check_unchanged(parquet(&table), 1 << 20);
    }
}

#[test]
fn a_blob_with_many_partners_is_stored_once() {
    let mut blob = vec![0; 3 << 20];
    StdRng::seed_from_u64(1).fill(&mut blob[..]);
    let ones = |rows| Arc::new(Int64Array::from(vec![1; rows]));
    let left = parquet(&batch([("key", ones(20))]));
    let right =
        parquet(&batch([("key", ones(1)), ("blob", Arc::new(BinaryArray::from_vec(vec![&blob])))]));
    let result = Job::new(&[left], &[right], &["key"], JoinType::Inner).unwrap().segment().unwrap();
    assert!(result.len() < 2 * blob.len(), "{}", result.len());
    assert!(
        cast::as_generic_binary_array::<i32>(read(result).column(1))
            .iter()
            .eq([Some(&blob[..]); 20])
    );
}

/// A file of one row with key 1, in which each leaf has one value at its deepest level.
fn handmade(columns: &str) -> Vec<u8> {
    let schema =
        parse_message_type(&format!("message m {{ required int64 key; {columns} }}")).unwrap();
    let mut writer =
        SerializedFileWriter::new(Vec::new(), Arc::new(schema), Default::default()).unwrap();
    let leaves = writer.schema_descr().columns().to_vec();
    let mut group = writer.next_row_group().unwrap();
    for leaf in leaves {
        let (levels, first) = (Some(&[leaf.max_def_level()][..]), Some(&[0][..]));
        let mut column = group.next_column().unwrap().unwrap();
        let mut bytes = vec![0; leaf.type_length().max(2) as usize];
        *bytes.last_mut().unwrap() = 1;
        // The year 9999 does not fit in 64 bits of nanoseconds.
        let late = Int96::from(vec![1_000_000, 0, 5_373_484]);
        match column.untyped() {
            ColumnWriter::Int32ColumnWriter(it) => it.write_batch(&[1], levels, first),
            ColumnWriter::Int64ColumnWriter(it) => it.write_batch(&[1], levels, first),
            ColumnWriter::Int96ColumnWriter(it) => it.write_batch(&[late], levels, first),
            ColumnWriter::ByteArrayColumnWriter(it) => {
                it.write_batch(&[bytes.into()], levels, first)
            }
            ColumnWriter::FixedLenByteArrayColumnWriter(it) => {
                it.write_batch(&[bytes.into()], levels, first)
            }
            _ => unreachable!(),
        }
        .unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn types_that_arrow_lacks_keep_their_annotations() {
    let file = handmade(
        "optional int96 stamp; required fixed_len_byte_array(16) id (UUID); optional binary doc (JSON);
         required binary kind (ENUM); optional fixed_len_byte_array(12) span (INTERVAL);",
    );
    let result = Job::new(std::slice::from_ref(&file), &keys(0..3), &["key"], JoinType::Inner)
        .unwrap()
        .segment()
        .unwrap();
    let [expected, found] = [file, result].map(|file| {
        let reader = SerializedFileReader::new(bytes::Bytes::from(file)).unwrap();
        let schema = reader.metadata().file_metadata().schema().get_fields().to_vec();
        // The library's rows cannot hold an interval, so its first page stands in for it.

        let root = Type::group_type_builder(reader.metadata().file_metadata().schema().name());
        let root = root.with_fields(schema[..5].to_vec()).build().unwrap();
        let rows = reader.get_row_iter(Some(root)).unwrap();
        let mut pages = reader.get_row_group(0).unwrap().get_column_page_reader(5).unwrap();
        let page = pages.next().unwrap().unwrap();
        let interval = page.buffer()[page.buffer().len() - 12..].to_vec();
        (schema, rows.map(Result::unwrap).collect::<Vec<_>>(), interval)
    });
    assert_eq!(found, expected);
}

#[test]
fn files_of_one_table_may_spell_a_type_differently() {
    let spellings = [
        "optional group xs (LIST) { repeated group list { optional int32 element; } }
         optional int32 price (DECIMAL(9,2)); optional group s { optional int64 n; }",
        "required group xs (LIST) { repeated group bag { required int32 item (INT_32); } }
         required group s { optional int64 n; } required binary price (DECIMAL(9,2));",
        "optional group xs (LIST) { repeated int32 array; }
         optional fixed_len_byte_array(4) price (DECIMAL(9,2)); optional group s { required int64 n; }",
        "repeated int32 xs; required int64 price (DECIMAL(9,2)); required group s { required int64 n; }",
    ];
    let job = Job::new(&spellings.map(handmade), &keys(0..3), &["key"], JoinType::Inner).unwrap();
    assert_eq!(lines(&read(job.segment().unwrap())), ["1,[1],0.01,{n: 1}"; 4]);
}

#[test]
fn nulls_stay_at_their_depth_when_files_differ_in_nullability_and_layout() {
    let list = |nullable, text| {
        DataType::List(Arc::new(Field::new(if nullable { "a" } else { "b" }, text, nullable)))
    };
    let kinds = [
        (true, false, DataType::Utf8View),
        (false, true, DataType::LargeUtf8),
        (false, false, DataType::Utf8),
    ];
    let tables = kinds.map(|(outer, inner, text)| {
        let lists = random(&list(inner, text), 50, outer, &mut StdRng::seed_from_u64(2));
        batch([("key", Arc::new(Int64Array::from_iter_values(0..50))), ("lists", lists)])
    });
    let job =
        Job::new(&tables.each_ref().map(parquet), &keys(0..50), &["key"], JoinType::Inner).unwrap();
    let mut expected: Vec<_> = tables.iter().flat_map(lines).collect();
    expected.sort();
    assert_eq!(lines(&read(job.segment().unwrap())), expected);
}

#[test]
fn decimal_fractions_come_through_long_pages_and_take_far_less_than_other_doubles() {
    const ROWS: i64 = 150_000;
    let bytes_per_row = |value: fn(&mut StdRng) -> f64| {
        let mut rng = StdRng::seed_from_u64(3);
        // A stretch of nulls, which is longer than an ordinary page, interrupts the values.
        let value =
            |row| (!(60_000..100_000).contains(&row) && row % 50 != 0).then(|| value(&mut rng));
        let values = Float64Array::from_iter((0..ROWS).map(value));
        let count = values.len() - values.null_count();
        let table = batch([
            ("key", Arc::new(Int64Array::from_iter_values(0..ROWS))),
            ("value", Arc::new(values)),
        ]);
        let mut job =
            Job::new(&[parquet(&table)], &keys(0..ROWS), &["key"], JoinType::Semi).unwrap();
        job.memory_bytes = 21 << 20;
        let segment = job.segment().unwrap();
        let bytes = segment.len() as f64;
        assert!(lines(&read(segment)) == lines(&table));
        bytes / count as f64
    };
    let coordinate = bytes_per_row(|rng| f64::from(rng.random_range(36_000_000..58_000_000)) / 1e6);
    let measurement = bytes_per_row(|rng| rng.random_range(36.0..58.0));
    assert!(coordinate < 0.85 * measurement, "{coordinate} bytes against {measurement}");
}

#[test]
fn codes_come_through_runs_whether_or_not_they_have_the_usual_form() {
    let mut rng = StdRng::seed_from_u64(4);
    let mut code = |row: i64| match row {
        // The form is learnt from the first rows.
        20_000.. if row % 7 == 0 => Some(format!("1z{:016x}", rng.random::<u64>())),
        30_000 => Some("long".repeat(100)),
        _ if row % 11 == 0 => {
            ["", "short", "1Z0000000000000000"].get(row as usize % 4).map(|&it| it.into())
        }
        _ => Some(format!("1Z{:06X}{:010}", rng.random_range(0..1 << 24), rng.random::<u32>())),
    };
    let table = batch([
        ("key", Arc::new(Int64Array::from_iter_values(0..40_000))),
        ("code", Arc::new(StringArray::from_iter((0..40_000).map(&mut code)))),
    ]);
    let job = Job::new(&[parquet(&table)], &keys(0..40_000), &["key"], JoinType::Semi).unwrap();
    assert!(lines(&read(job.segment().unwrap())) == lines(&table));
    let scanned = job.scan(Side::Left, 0, job.extent().whole().partitions).unwrap().0;
    assert!(scanned.run_bytes < 17 * 40_000, "{} bytes of runs", scanned.run_bytes);
}
