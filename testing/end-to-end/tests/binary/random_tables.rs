//! Two tables that can be joined, and that differ in every way that Parquet allows.

use std::path::Path;
use std::sync::Arc;

use arrow_array::{
    Array, ArrayRef, BooleanArray, Decimal128Array, FixedSizeBinaryArray, FixedSizeListArray,
    Float64Array, Int64Array, ListArray, MapArray, RecordBatch, StringArray, StructArray,
};
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_cast::cast;
use arrow_schema::DataType::{self, *};
use arrow_schema::{Field, Fields, SchemaRef, TimeUnit};
use parquet::basic::Compression;
use parquet::file::properties::{WriterProperties, WriterVersion};
use rand::prelude::*;

use crate::samples::write_batch;

const KEY_NAMES: [&str; 3] = ["k0", "k1", "k2"];
const INTEGERS: [DataType; 8] = [Int8, Int16, Int32, Int64, UInt8, UInt16, UInt32, UInt64];
/// Some of these numbers have the same bits when truncated to a narrower type, and must not match.
const EDGES: [i128; 8] =
    [-1, 255, 65_535, u32::MAX as i128, u64::MAX as i128, 1 << 32, 1 << 63, i64::MIN as i128];
/// Bounds the pairs that ordinary keys make, and those of the hot key.
const PAIRS_MAX: usize = 300_000;

/// Writes a table into each folder, and returns the names of their key columns, and their schemas.
pub fn write(seed: u64, folders: [&Path; 2]) -> (&'static [&'static str], Vec<SchemaRef>) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let key_names = &KEY_NAMES[..pick(rng, &[1, 1, 1, 2, 3])];
    let key_types: Vec<[DataType; 2]> = key_names.iter().map(|_| key_types(rng)).collect();
    let rows = [(); 2].map(|()| pick(rng, &[0, 1, 40, 700, 700, 6000, 6000, 6000, 50_000]));
    let distinct = pick(rng, &[3, 100, 5000, 5000]).max(rows[0] * rows[1] / PAIRS_MAX) as u64;
    let hot_share = (PAIRS_MAX as f64 / (rows[0] * rows[1]).max(1) as f64).sqrt().min(0.5);
    let hot_share = pick(rng, &[0.0, hot_share]);

    let mut schemas = Vec::new();
    for (side, folder) in folders.into_iter().enumerate() {
        let null_share = pick(rng, &[0.0, 0.0, 0.05, 0.5]);
        let ids: Vec<u64> = (0..rows[side])
            .map(|_| if rng.random_bool(hot_share) { 9 } else { rng.random_range(0..distinct) })
            .collect();
        let mut columns: Vec<(String, ArrayRef)> = Vec::new();
        for (name, types) in key_names.iter().zip(&key_types) {
            // Occasionally changing one column makes multi-column keys that agree in all their
            // other columns.
            let part = |&id: &u64| {
                let id = id + u64::from(rng.random_bool(0.1));
                (!rng.random_bool(null_share)).then_some(id)
            };
            columns.push((name.to_string(), keys(ids.iter().map(part).collect(), &types[side])));
        }
        for index in 0..rng.random_range(0..6) {
            columns.push((format!("{} {index}", ["l", "r"][side]), payload(rng, rows[side], 2)));
        }
        columns.shuffle(rng);
        let table = RecordBatch::try_from_iter(columns).unwrap();
        write_files(rng, folder, &table);
        schemas.push(table.schema());
    }
    (key_names, schemas)
}

fn pick<T: Clone>(rng: &mut StdRng, choices: &[T]) -> T {
    choices.choose(rng).unwrap().clone()
}

fn text_types() -> [DataType; 4] {
    [Utf8, LargeUtf8, Utf8View, Dictionary(Box::new(Int32), Box::new(Utf8))]
}

fn time_types() -> [DataType; 5] {
    [
        Date32,
        Timestamp(TimeUnit::Millisecond, None),
        Timestamp(TimeUnit::Microsecond, None),
        Timestamp(TimeUnit::Nanosecond, None),
        Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
    ]
}

fn key_types(rng: &mut StdRng) -> [DataType; 2] {
    let family = match rng.random_range(0..9) {
        0..3 => INTEGERS.to_vec(),
        3..6 => text_types().to_vec(),
        6 => vec![Binary, LargeBinary, BinaryView],
        7 => vec![pick(rng, &time_types())],
        _ => vec![Decimal128(9, 2), Decimal128(18, 2), Decimal128(30, 2)],
    };
    [(); 2].map(|()| pick(rng, &family))
}

/// Equal ids make equal keys. A number that the type cannot hold becomes null.
fn keys(ids: Vec<Option<u64>>, data_type: &DataType) -> ArrayRef {
    let text = |id: u64| match id {
        0 => String::new(),
        _ => format!("{}{id}", ["", "ünï ", "a prefix longer than a view "][id as usize % 3]),
    };
    let number = |id: u64| EDGES.get(id as usize).copied().unwrap_or(i128::from(id) - 20);
    let ids = ids.into_iter();
    let source: ArrayRef = if data_type.is_numeric() {
        let numbers = Decimal128Array::from_iter(ids.map(|id| id.map(number)));
        Arc::new(numbers.with_precision_and_scale(38, 0).unwrap())
    } else if data_type.is_temporal() {
        Arc::new(Int64Array::from_iter(ids.map(|id| id.map(|id| id as i64 - 20))))
    } else {
        Arc::new(StringArray::from_iter(ids.map(|id| id.map(text))))
    };
    cast(&source, data_type).unwrap()
}

/// A column of a random type, nested at most `depth` deep.
fn payload(rng: &mut StdRng, rows: usize, depth: u32) -> ArrayRef {
    let null_share = pick(rng, &[0.0, 0.1, 0.1, 1.0]);
    let present: Vec<bool> = (0..rows).map(|_| !rng.random_bool(null_share)).collect();
    if depth == 0 || rng.random_bool(0.6) {
        return leaf(rng, &present);
    }
    let lengths = present.iter().map(|&here| if here { rng.random_range(0..4) } else { 0 });
    let offsets = OffsetBuffer::<i32>::from_lengths(lengths);
    let items = offsets[rows] as usize;
    let nulls = Some(NullBuffer::from(present));
    let field =
        |name, values: &ArrayRef| Arc::new(Field::new(name, values.data_type().clone(), true));
    match rng.random_range(0..5) {
        kind @ 0..2 => {
            let values = payload(rng, items, depth - 1);
            let item = field("item", &values);
            let list = ListArray::new(item.clone(), offsets, values, nulls);
            cast(&list, &[List(item.clone()), LargeList(item)][kind]).unwrap()
        }
        2 => {
            let values = payload(rng, 2 * rows, depth - 1);
            Arc::new(FixedSizeListArray::new(field("item", &values), 2, values, nulls))
        }
        3 => {
            let members = [(); 2].map(|()| payload(rng, rows, depth - 1));
            let fields = Fields::from([field("a", &members[0]), field("b", &members[1])]);
            Arc::new(StructArray::new(fields, members.to_vec(), nulls))
        }
        _ => {
            let names: ArrayRef =
                Arc::new(StringArray::from_iter_values((0..items).map(|item| format!("n{item}"))));
            let values = payload(rng, items, depth - 1);
            let fields = [Arc::new(Field::new("key", Utf8, false)), field("value", &values)];
            let entries = StructArray::new(fields.into(), vec![names, values], None);
            let entry = Arc::new(Field::new("entries", entries.data_type().clone(), false));
            Arc::new(MapArray::new(entry, offsets, entries, nulls, false))
        }
    }
}

fn leaf(rng: &mut StdRng, present: &[bool]) -> ArrayRef {
    let distinct = pick(rng, &[2, 50, 100_000]);
    let mut ids: Vec<Option<u64>> =
        present.iter().map(|here| here.then(|| rng.random_range(0..distinct))).collect();
    // Statistics can then tell row groups apart.
    if rng.random() {
        ids.sort();
    }
    match rng.random_range(0..8) {
        0 => Arc::new(BooleanArray::from_iter(ids.iter().map(|id| id.map(|id| id % 2 == 0)))),
        1 => {
            let odd = [f64::NAN, -0.0, 0.0, f64::INFINITY];
            let float = |id: u64| odd.get(id as usize).copied().unwrap_or(id as f64 / 7.0);
            let floats = Float64Array::from_iter(ids.iter().map(|id| id.map(float)));
            cast(&floats, &pick(rng, &[Float32, Float64])).unwrap()
        }
        2 => {
            let bytes = ids.iter().map(|id| id.map(u64::to_le_bytes));
            Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(bytes, 8).unwrap())
        }
        _ => {
            let [data_type, _] = key_types(rng);
            keys(ids, &data_type)
        }
    }
}

/// Cuts at random places, so some files are empty, and writes each piece in its own way.
fn write_files(rng: &mut StdRng, folder: &Path, table: &RecordBatch) {
    let rows = table.num_rows();
    let mut cuts = vec![0, rows];
    for _ in 0..rng.random_range(0..7) {
        cuts.push(rng.random_range(0..=rows + rows / 4).min(rows));
    }
    cuts.sort();
    let codecs = [
        Compression::UNCOMPRESSED,
        Compression::SNAPPY,
        Compression::LZ4_RAW,
        Compression::GZIP(Default::default()),
        Compression::BROTLI(Default::default()),
        Compression::ZSTD(Default::default()),
    ];
    for (index, cut) in cuts.windows(2).enumerate() {
        let versions = [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0];
        let properties = WriterProperties::builder()
            .set_compression(pick(rng, &codecs))
            .set_dictionary_enabled(rng.random())
            .set_writer_version(pick(rng, &versions))
            .set_max_row_group_row_count(Some(pick(rng, &[97, 2000, 1 << 20])))
            .set_data_page_size_limit(pick(rng, &[512, 1 << 20]));
        let path = folder.join(format!("{}{index}.parquet", pick(rng, &["", "", "more/"])));
        write_batch(&path, &table.slice(cut[0], cut[1] - cut[0]), properties.build());
    }
}
