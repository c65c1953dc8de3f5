//! Statistics, page indexes and Bloom filters agree with the values, as the `parquet` crate reads them.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow_array::builder::{Int64Builder, ListBuilder};
use arrow_array::*;
use arrow_buffer::i256;
use arrow_schema::DataType;
use bytes::Bytes;
use lazyjoin_model::JoinType;
use lazyjoin_rows::*;
use parquet::basic::{BoundaryOrder, ColumnOrder, ConvertedType, LogicalType, SortOrder, Type};
use parquet::bloom_filter::Sbbf;
use parquet::column::reader::{ColumnReader, get_column_reader};
use parquet::data_type::AsBytes;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::page_index::index_reader::{decode_column_index, decode_offset_index};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescriptor;
use rand::prelude::*;

use crate::pipeline::{Job, batch, context, lines, parquet, parquet_with, read};
use crate::types::{every_type, table};

/// A data page, with its values in the plain encoding.
struct Page {
    rows: usize,
    nulls: usize,
    values: Vec<Vec<u8>>,
}

fn footer(file: &Bytes) -> ParquetMetaData {
    ParquetMetaDataReader::new().parse_and_finish(file).unwrap()
}

fn slice(file: &Bytes, range: std::ops::Range<u64>) -> Bytes {
    file.slice(range.start as usize..range.end as usize)
}

/// Decodes one page with no other at hand but the dictionary's.
fn read_page(file: &Bytes, chunk: &ColumnChunkMetaData, page: Bytes) -> Page {
    let dictionary = slice(file, chunk.byte_range().0..chunk.data_page_offset() as u64);
    let bytes = Bytes::from([dictionary, page].concat());
    let alone = ColumnChunkMetaData::builder(chunk.column_descr_ptr())
        .set_compression(parquet::basic::Compression::ZSTD(Default::default()))
        .set_total_compressed_size(bytes.len() as i64);
    let pages = SerializedPageReader::new(Arc::new(bytes), &alone.build().unwrap(), 0, None);
    let reader = get_column_reader(chunk.column_descr_ptr(), Box::new(pages.unwrap()));
    let (mut definitions, mut repetitions) = (Vec::new(), Vec::new());
    macro_rules! read {
        ($($variant:ident)*) => { match reader { $(ColumnReader::$variant(mut reader) => {
            let mut values = Vec::new();
            let levels = (Some(&mut definitions), Some(&mut repetitions));
            let (rows, _, entries) =
                reader.read_records(1 << 20, levels.0, levels.1, &mut values).unwrap();
            let values = Vec::from_iter(values.iter().map(|it| it.as_bytes().to_vec()));
            Page { rows, nulls: entries - values.len(), values }
        })* } };
    }
    let page = read!(BoolColumnReader Int32ColumnReader Int64ColumnReader Int96ColumnReader
        FloatColumnReader DoubleColumnReader ByteArrayColumnReader FixedLenByteArrayColumnReader);
    assert!(repetitions.first().is_none_or(|&level| level == 0), "a page begins within a row");
    page
}

fn page_bounds(index: &ColumnIndexMetaData, page: usize) -> Option<[Vec<u8>; 2]> {
    macro_rules! bounds {
        ($($variant:ident)*) => { match index { $(ColumnIndexMetaData::$variant(it) => {
            [it.min_value(page)?, it.max_value(page)?].map(|bound| bound.as_bytes().to_vec())
        })* } };
    }
    Some(bounds!(BOOLEAN INT32 INT64 INT96 FLOAT DOUBLE BYTE_ARRAY FIXED_LEN_BYTE_ARRAY))
}

fn float(column: &ColumnDescriptor, plain: &[u8]) -> Option<f64> {
    match column.physical_type() {
        Type::FLOAT => Some(f32::from_le_bytes(plain.try_into().unwrap()).into()),
        Type::DOUBLE => Some(f64::from_le_bytes(plain.try_into().unwrap())),
        _ => None,
    }
}

/// The order that Parquet defines for the column's type, in which -0 is below +0.
fn compare(column: &ColumnDescriptor, one: &[u8], other: &[u8]) -> Ordering {
    let number = |big_endian: Vec<u8>| {
        let is_negative = column.sort_order() == SortOrder::SIGNED && big_endian[0] > 127;
        let mut wide = [if is_negative { 255 } else { 0 }; 32];
        wide[32 - big_endian.len()..].copy_from_slice(&big_endian);
        i256::from_be_bytes(wide)
    };
    if let Some((one, other)) = float(column, one).zip(float(column, other)) {
        return one.total_cmp(&other);
    }
    let reversed = |bytes: &[u8]| Vec::from_iter(bytes.iter().rev().copied());
    match (column.physical_type(), column.converted_type()) {
        (Type::INT32 | Type::INT64, _) => number(reversed(one)).cmp(&number(reversed(other))),
        (_, ConvertedType::DECIMAL) => number(one.to_vec()).cmp(&number(other.to_vec())),
        _ => one.cmp(other),
    }
}

fn check_bounds(column: &ColumnDescriptor, [min, max]: [&[u8]; 2], values: &[Vec<u8>]) {
    if column.physical_type() == Type::FIXED_LEN_BYTE_ARRAY {
        assert_eq!([min.len(), max.len()], [column.type_length() as usize; 2], "{column:?}");
    }
    if column.converted_type() == ConvertedType::UTF8 {
        assert!(str::from_utf8(min).is_ok() && str::from_utf8(max).is_ok());
    }
    let is_zero = |bound, zero: f64| float(column, bound).map(f64::to_bits) == Some(zero.to_bits());
    assert!(!is_zero(min, 0.0) && !is_zero(max, -0.0), "{column:?} leaves out a zero");
    for value in values {
        let is_within = compare(column, min, value).is_le() && compare(column, value, max).is_le();
        assert!(is_within, "{column:?}: {value:?} is outside {min:?} to {max:?}");
    }
    for bound in [min, max].into_iter().filter(|it| it.len() < 40 && float(column, it) != Some(0.0))
    {
        assert!(values.iter().any(|it| it == bound), "{column:?}: {bound:?} is loose");
    }
}

/// Checks every chunk of a file whose row groups all have a page index, and returns how many pages
/// the longest chunk has.
fn check(file: &Bytes) -> usize {
    // Polars 1.38 cannot parse a footer that has any other order.
    for order in footer(file).file_metadata().column_orders().unwrap() {
        assert!(matches!(order, ColumnOrder::TYPE_DEFINED_ORDER(_)), "{order:?}");
    }
    let mut pages_max = 0;
    for group in footer(file).row_groups() {
        for chunk in group.columns() {
            let column = chunk.column_descr();
            let locations = decode_offset_index(&slice(file, chunk.offset_index_range().unwrap()));
            let (mut offset, mut rows, mut pages) = (chunk.data_page_offset(), 0, Vec::new());
            for location in locations.unwrap().page_locations() {
                assert_eq!((location.offset, location.first_row_index), (offset, rows));
                offset += i64::from(location.compressed_page_size);
                let page =
                    read_page(file, chunk, slice(file, location.offset as u64..offset as u64));
                rows += page.rows as i64;
                pages.push(page);
            }
            let (start, length) = chunk.byte_range();
            assert_eq!((offset as u64, rows), (start + length, group.num_rows()));
            pages_max = pages_max.max(pages.len());

            let values = Vec::from_iter(pages.iter().flat_map(|page| page.values.clone()));
            if let Some(filter) = Sbbf::read_from_column_chunk(chunk, file).unwrap() {
                assert!(values.iter().all(|value| filter.check(&value[..])), "{column:?}");
            }
            let nans = values.iter().filter(|it| float(column, it).is_some_and(f64::is_nan));
            let (stated, nans) = (chunk.statistics().unwrap(), nans.count() as u64);
            let nulls = pages.iter().map(|page| page.nulls as u64).sum();
            assert_eq!(stated.null_count_opt(), Some(nulls));
            assert_eq!(stated.nan_count_opt().unwrap_or(0), nans);
            let has_no_order = column.type_precision() > 38
                || matches!(
                    column.logical_type_ref(),
                    Some(LogicalType::Float16 | LogicalType::Unknown)
                );
            let bounds = stated.min_bytes_opt().zip(stated.max_bytes_opt());
            if has_no_order || nans > 0 {
                assert_eq!((bounds, chunk.column_index_range()), (None, None), "{column:?}");
                continue;
            }
            if !values.is_empty() {
                check_bounds(column, bounds.unwrap().into(), &values);
            }
            check_column_index(column, &slice(file, chunk.column_index_range().unwrap()), &pages);
        }
    }
    pages_max
}

fn check_column_index(column: &ColumnDescriptor, bytes: &[u8], pages: &[Page]) {
    let index = decode_column_index(bytes, column.physical_type()).unwrap();
    assert_eq!(index.num_pages() as usize, pages.len());
    let mut all_bounds = Vec::new();
    for (at, page) in pages.iter().enumerate() {
        assert_eq!(index.null_count(at), Some(page.nulls as i64));
        assert_eq!(index.is_null_page(at), page.values.is_empty());
        if let Some([min, max]) = page_bounds(&index, at) {
            check_bounds(column, [&min, &max], &page.values);
            all_bounds.push([min, max]);
        }
    }
    let is_ascending = all_bounds
        .is_sorted_by(|one, next| (0..2).all(|at| compare(column, &one[at], &next[at]).is_le()));
    assert_eq!(index.get_boundary_order() == Some(BoundaryOrder::ASCENDING), is_ascending);
}

/// The segment of a full join of `rows` with a table that has the first `keys` of their keys.
fn segment(rows: &RecordBatch, keys: usize, memory_bytes: usize) -> Bytes {
    let keys = rows.project(&[0]).unwrap().slice(0, keys);
    let mut job = Job::new(&[parquet(&keys)], &[parquet(rows)], &["key"], JoinType::Full).unwrap();
    job.memory_bytes = memory_bytes;
    job.segment().unwrap().into()
}

fn merge(files: &[Bytes]) -> (Bytes, Merged) {
    let folder = tempfile::tempdir().unwrap();
    let store = |(index, file): (usize, &Bytes)| {
        let path = folder.path().join(index.to_string());
        std::fs::write(&path, file).unwrap();
        (describe(&path).unwrap(), path)
    };
    let files = Vec::from_iter(files.iter().enumerate().map(store));
    let layout = ResolvedLayout::new(&plain_layout(&files[0].0.schema, &[]).unwrap()).unwrap();
    let format = PieceFormat::Parquet;
    let sources =
        files.iter().map(|(it, path)| MergeSource { path, start: 0, sums: &it.sums, format });
    let (sources, mut out) = (Vec::from_iter(sources), Vec::new());
    let merged = merge_files(&layout, &sources, context(16 << 20), &mut out, &scratch_in_memory);
    (out.into(), merged.unwrap())
}

#[test]
fn every_type_is_indexed_rightly_before_and_after_merging() {
    // Only the row groups of the longest table are large enough to be copied as they are.
    for (rows, memory_bytes) in [(1, 8 << 20), (300, MEMORY_BYTES_MIN), (9000, 64 << 20)] {
        let rows = table(&every_type(), rows);
        let segments = [8 << 20, memory_bytes].map(|it| segment(&rows, rows.num_rows() / 2, it));
        let (merged, _) = merge(&segments);
        assert_eq!(footer(&merged).file_metadata().num_rows() as usize, 2 * rows.num_rows());
        segments.iter().chain([&merged]).for_each(|file| _ = check(file));
    }
}

/// The small side's rows come in runs, which are written without looking at each row. Some runs are longer
/// than a page, and in the least memory they span row groups.
#[test]
fn repeated_rows_of_every_type_come_through_and_are_indexed_rightly() {
    const KEYS: usize = 1500;
    let small = table(&every_type(), KEYS);
    let nans = (0..KEYS).map(|at| [Some(f64::NAN), None, Some(at as f64 / 7.0)][at % 3]);
    let names = small.schema_ref().fields().iter().map(|field| field.name().as_str());
    let nans = ("nans", Arc::new(Float64Array::from_iter(nans)) as ArrayRef);
    let columns = names.zip(small.columns().to_vec()).chain([nans]);
    let small =
        RecordBatch::try_from_iter_with_nullable(columns.map(|it| (it.0, it.1, true))).unwrap();
    let partners = |key| std::iter::repeat_n(key as u32, if key == 700 { 34_000 } else { key % 9 });
    let partners = UInt32Array::from_iter_values((0..KEYS).flat_map(partners));
    // A few columns at a time, so that this side is the smaller one.
    for (at, columns) in Vec::from_iter(1..small.num_columns()).chunks(8).enumerate() {
        let small = small.project(&[&[0], columns].concat()).unwrap();
        let expected =
            arrow_select::take::take_record_batch(&read(parquet(&small)), &partners).unwrap();
        let big = parquet(&expected.project(&[0]).unwrap());
        let mut job = Job::new(&[big], &[parquet(&small)], &["key"], JoinType::Inner).unwrap();
        job.partitioning.partitions = 1;
        for memory_bytes in [MEMORY_BYTES_MIN, 64 << 20] {
            job.memory_bytes = memory_bytes;
            let segment = Bytes::from(job.segment().unwrap());
            check(&segment);
            assert!(lines(&read(segment)) == lines(&expected), "{at} in {memory_bytes}");
        }
    }
}

/// Each column keeps to one of its choices for a long stretch, so that whole pages have only that.
#[test]
fn pages_of_only_nulls_zeros_or_long_strings_are_indexed_rightly() {
    const ROWS: usize = 150_000;
    fn stretches<T: Clone>(rng: &mut StdRng, choices: &[T]) -> Vec<Option<T>> {
        let mut values = Vec::new();
        while values.len() < ROWS {
            let usual = choices.get(rng.random_range(0..=choices.len())).cloned();
            values.extend(std::iter::repeat_n(usual, rng.random_range(1..20_000)));
            values.push(choices.choose(rng).cloned());
        }
        values.truncate(ROWS);
        values
    }
    for seed in 0..4 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let floats = [0.0, -0.0, 1.5, -1.5, f64::INFINITY, f64::NEG_INFINITY, 5e-324];
        let texts =
            ["", "\0", "a", "a\0", "abcdefgh", "abcdefgh\0", "é", "\u{10ffff}"].map(String::from);
        let long = [
            "é".repeat(40),
            format!("a{}", "é".repeat(40)),
            format!("z{}", "\u{10ffff}".repeat(9)),
        ];
        let bytes = [vec![], vec![128], vec![127; 70], [vec![254; 50], vec![255; 50]].concat()];
        let decimals = Decimal128Array::from(stretches(rng, &[0, -1, 255, -256, 10i128.pow(24)]));
        let prices = (0..ROWS).map(|_| f64::from(rng.random_range(-999_999..999_999)) / 100.0);
        let prices = Arc::new(Float64Array::from_iter_values(prices));
        let rows = batch([
            ("key", Arc::new(Int64Array::from_iter_values(0..ROWS as i64))),
            ("price", prices),
            ("double", Arc::new(Float64Array::from(stretches(rng, &floats)))),
            ("float", Arc::new(Float32Array::from(stretches(rng, &floats.map(|it| it as f32))))),
            ("nan", Arc::new(Float64Array::from(stretches(rng, &[f64::NAN, -f64::NAN, 1.0, 2.0])))),
            ("text", Arc::new(StringArray::from(stretches(rng, &[&texts[..], &long].concat())))),
            ("bytes", Arc::new(BinaryArray::from_iter(stretches(rng, &bytes)))),
            ("u32", Arc::new(UInt32Array::from(stretches(rng, &[0, 1 << 31, u32::MAX, 7])))),
            ("u64", Arc::new(UInt64Array::from(stretches(rng, &[0, 1 << 63, u64::MAX, 7])))),
            ("decimal", Arc::new(decimals.with_precision_and_scale(25, 2).unwrap())),
        ]);
        assert!(check(&segment(&rows, ROWS, 16 << 20)) > 3, "seed {seed}");
    }
}

#[test]
fn a_keys_filter_rules_out_other_keys_and_survives_merging() {
    use DataType::*;
    for key_type in [Int16, Int32, Int64, UInt32, UInt64, Utf8] {
        let [small, large] = [1000, 30_000].map(|rows| {
            let mut rows = table(&[Int64, Int64, Int64, Int64], rows).columns().to_vec();
            rows[0] = arrow_cast::cast(&rows[0], &key_type).unwrap();
            let names = ["key", "a", "b", "c", "d", "e", "f", "g", "h"];
            let rows = RecordBatch::try_from_iter(names.into_iter().zip(rows)).unwrap();
            segment(&rows, rows.num_rows(), 16 << 20)
        });
        let (merged, _) = merge(&[small.clone(), large.clone(), small.clone()]);
        for file in [small, large, merged] {
            check(&file);
            for group in footer(&file).row_groups() {
                let filter = Sbbf::read_from_column_chunk(group.column(0), &file).unwrap().unwrap();
                let passed = (0..1000).filter(|it| filter.check(&*format!("absent {it}"))).count();
                assert!(passed < 200, "{key_type}: {passed} of 1000");
                assert!(group.columns()[1..].iter().all(|it| it.bloom_filter_offset().is_none()));
            }
        }
    }
}

/// DuckDB 1.5 looks up a blob's escaped text in a filter, and so would find none of these rows.
#[test]
fn a_binary_key_gets_no_filter() {
    let keys = || (0..1000).map(|row| [0xff, row as u8 % 10]);
    let fixed = FixedSizeBinaryArray::try_from_iter(keys()).unwrap();
    for keys in [Arc::new(BinaryArray::from_iter_values(keys())) as ArrayRef, Arc::new(fixed)] {
        let file = segment(&batch([("key", keys)]), 1000, 16 << 20);
        let key = footer(&file).row_group(0).column(0).clone();
        assert!(key.bloom_filter_offset().is_none() && key.column_index_range().is_some());
    }
}

#[test]
fn a_filter_that_would_be_much_of_its_row_group_is_left_out() {
    let rows = batch([("key", Arc::new(Int64Array::from_iter_values(0..100_000)))]);
    let file = segment(&rows, 100_000, 64 << 20);
    assert!(
        footer(&file).row_groups().iter().all(|it| it.column(0).bloom_filter_offset().is_none())
    );
}

#[test]
fn a_wide_row_group_of_few_rows_has_a_column_index_only_for_its_key() {
    let file = segment(&table(&vec![DataType::Int32; 400], 100), 100, 64 << 20);
    for group in footer(&file).row_groups() {
        for (leaf, chunk) in group.columns().iter().enumerate() {
            assert!(chunk.statistics().is_some() && chunk.offset_index_range().is_some());
            assert_eq!(chunk.column_index_range().is_some(), leaf == 0);
        }
    }
}

#[test]
fn a_row_group_with_a_list_that_spans_pages_has_no_page_index() {
    let (mut lists, mut rng) = (ListBuilder::new(Int64Builder::new()), StdRng::seed_from_u64(1));
    [3, 200_000, 5]
        .into_iter()
        .for_each(|length| lists.append_value((0..length).map(|_| Some(rng.random()))));
    let keys = Arc::new(Int64Array::from_iter_values(0..3));
    let rows = batch([("key", keys), ("list", Arc::new(lists.finish()))]);
    let file = segment(&rows, 3, MEMORY_BYTES_MIN);
    for file in [merge(std::slice::from_ref(&file)).0, file] {
        let footer = footer(&file);
        let long = footer.row_groups().iter().find(|it| it.column(1).num_values() >= 200_000);
        let ranges = |it: &ColumnChunkMetaData| [it.offset_index_range(), it.column_index_range()];
        assert!(long.unwrap().columns().iter().flat_map(ranges).all(|it| it.is_none()));
        assert!(long.unwrap().column(1).statistics().unwrap().max_bytes_opt().is_some());
        assert!(lines(&read(file)) == lines(&rows));
    }
}

/// The tables that release 0.1 stored have no statistics, and exporting one merges its files.
#[test]
fn a_copied_row_group_that_had_no_statistics_is_given_none() {
    let rows = table(&[DataType::Int64], 30_000);
    let properties = WriterProperties::builder()
        .set_compression(parquet::basic::Compression::ZSTD(Default::default()))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true);
    let (file, merged) = merge(&[parquet_with(&rows, properties.build()).into()]);
    let footer = footer(&file);
    let is_bare =
        |it: &ColumnChunkMetaData| it.statistics().is_none() && it.offset_index_range().is_none();
    assert!(footer.row_group(0).columns().iter().all(is_bare));
    assert_eq!(merged.columns, []);
    assert!(lines(&read(file)) == lines(&rows));
}
