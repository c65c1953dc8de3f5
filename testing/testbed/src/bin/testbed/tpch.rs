//! TPC-H `lineitem` and `orders`, with both key columns named `orderkey`. The rows do not depend on a seed.
//!
//! The generator gives them in key order, which flatters every engine. They are written in date order, as a real table grows.

use std::fmt::Display;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Date32Type;
use arrow_array::{
    ArrayRef, Date32Array, Decimal128Array, Int32Array, Int64Array, RecordBatch, RecordBatchReader,
    StringArray, UInt32Array,
};
use arrow_select::concat::concat_batches;
use arrow_select::take::take_record_batch;
use bytes::Bytes;
use lazyjoin_testbed::Result;
use lazyjoin_testbed::data::{Dataset, ROW_GROUP_ROWS, Table, write_table};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rayon::prelude::*;
use tpchgen::dates::TPCHDate;
use tpchgen::generators::{LineItem, LineItemGenerator, Order, OrderGenerator};

const KEY: &str = "orderkey";
/// The size of both tables together as zstd Parquet, at scale factor 1.
const BYTES_PER_SCALE: f64 = 185e6;
/// The generator makes this much at a time on each thread.
const PART_BYTES: u64 = 16_000_000;
/// The days since 1970 on which orders are placed, and those on which their items are shipped.
const ORDER_DAYS: Range<i32> = 8035..10441;
const SHIPPING_DAYS: Range<i32> = 8036..10562;

pub fn generate(dir: &Path, bytes: u64, files: usize) -> Result<Dataset> {
    let (scale, parts) = (bytes as f64 / BYTES_PER_SCALE, bytes.div_ceil(PART_BYTES) as i32);
    let order_files = (files / 5).max(1);
    let files = files.saturating_sub(order_files).max(1);
    let by_date = ByDate { table: "lineitem", column: "l_shipdate", days: SHIPPING_DAYS, files };
    let left = by_date.write(dir, parts, |part| {
        line_items(&Vec::from_iter(LineItemGenerator::new(scale, part, parts)))
    })?;
    let by_date =
        ByDate { table: "orders", column: "o_orderdate", days: ORDER_DAYS, files: order_files };
    let right = by_date.write(dir, parts, |part| {
        orders(&Vec::from_iter(OrderGenerator::new(scale, part, parts)))
    })?;
    Ok(Dataset { left, right, key: KEY.into() })
}

type Columns = Vec<(&'static str, ArrayRef)>;

/// A table that is sorted by a column of dates, and whose files each hold as many days.
struct ByDate {
    table: &'static str,
    column: &'static str,
    days: Range<i32>,
    files: usize,
}

impl ByDate {
    /// Every one of the `parts`, which count from one, has rows for every file. They wait in memory, compressed.
    fn write(&self, dir: &Path, parts: i32, rows: impl Fn(i32) -> Columns + Sync) -> Result<Table> {
        let divide = |part| self.divide(&self.sort(&RecordBatch::try_from_iter(rows(part))?));
        let parts = (1..=parts).into_par_iter().map(divide).collect::<Result<Vec<_>>>()?;
        write_table(dir, self.table, self.files, |file| {
            let rows = unpack(parts.iter().map(|part| &part[file])).expect("they were packed here");
            let rows = self.sort(&rows);
            // The writer takes its schema from the first batch, so even an empty file has one.
            let starts = (0..rows.num_rows().max(1)).step_by(ROW_GROUP_ROWS);
            starts.map(move |start| rows.slice(start, ROW_GROUP_ROWS.min(rows.num_rows() - start)))
        })
    }

    fn dates<'a>(&self, rows: &'a RecordBatch) -> &'a [i32] {
        rows[self.column].as_primitive::<Date32Type>().values()
    }

    fn sort(&self, rows: &RecordBatch) -> RecordBatch {
        let (dates, mut order) = (self.dates(rows), Vec::from_iter(0..rows.num_rows() as u32));
        order.sort_by_key(|&row| dates[row as usize]);
        take_record_batch(rows, &UInt32Array::from(order)).expect("every index is a row")
    }

    /// The packed rows of each file.
    fn divide(&self, sorted: &RecordBatch) -> Result<Vec<Bytes>> {
        let file_of = |day: i32| (day - self.days.start) as usize * self.files / self.days.len();
        let start = |file| self.dates(sorted).partition_point(|&day| file_of(day) < file);
        assert_eq!(start(self.files), sorted.num_rows(), "every date is among the days");
        let rows_of = |file| sorted.slice(start(file), start(file + 1) - start(file));
        (0..self.files).map(|file| pack(&rows_of(file))).collect()
    }
}

fn pack(rows: &RecordBatch) -> Result<Bytes> {
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties))?;
    writer.write(rows)?;
    Ok(writer.into_inner()?.into_boxed_slice().into())
}

fn unpack<'a>(packs: impl Iterator<Item = &'a Bytes>) -> Result<RecordBatch> {
    let mut batches = Vec::new();
    for pack in packs {
        let reader = ParquetRecordBatchReader::try_new(pack.clone(), ROW_GROUP_ROWS)?;
        batches.push(RecordBatch::new_empty(reader.schema()));
        batches.extend(reader.collect::<std::result::Result<Vec<_>, _>>()?);
    }
    Ok(concat_batches(&batches[0].schema(), &batches)?)
}

fn line_items(rows: &[LineItem]) -> Columns {
    vec![
        (KEY, longs(rows, |row| row.l_orderkey)),
        ("l_partkey", longs(rows, |row| row.l_partkey)),
        ("l_suppkey", longs(rows, |row| row.l_suppkey)),
        ("l_linenumber", integers(rows, |row| row.l_linenumber)),
        ("l_quantity", hundredths(rows, |row| row.l_quantity * 100)),
        ("l_extendedprice", hundredths(rows, |row| row.l_extendedprice.into_inner())),
        ("l_discount", hundredths(rows, |row| row.l_discount.into_inner())),
        ("l_tax", hundredths(rows, |row| row.l_tax.into_inner())),
        ("l_returnflag", texts(rows, |row| row.l_returnflag)),
        ("l_linestatus", texts(rows, |row| row.l_linestatus)),
        ("l_shipdate", dates(rows, |row| row.l_shipdate)),
        ("l_commitdate", dates(rows, |row| row.l_commitdate)),
        ("l_receiptdate", dates(rows, |row| row.l_receiptdate)),
        ("l_shipinstruct", texts(rows, |row| row.l_shipinstruct)),
        ("l_shipmode", texts(rows, |row| row.l_shipmode)),
        ("l_comment", texts(rows, |row| row.l_comment)),
    ]
}

fn orders(rows: &[Order]) -> Columns {
    vec![
        (KEY, longs(rows, |row| row.o_orderkey)),
        ("o_custkey", longs(rows, |row| row.o_custkey)),
        ("o_orderstatus", texts(rows, |row| row.o_orderstatus)),
        ("o_totalprice", hundredths(rows, |row| row.o_totalprice.into_inner())),
        ("o_orderdate", dates(rows, |row| row.o_orderdate)),
        ("o_orderpriority", texts(rows, |row| row.o_orderpriority)),
        ("o_clerk", texts(rows, |row| row.o_clerk)),
        ("o_shippriority", integers(rows, |row| row.o_shippriority)),
        ("o_comment", texts(rows, |row| row.o_comment)),
    ]
}

fn longs<Row>(rows: &[Row], value: impl Fn(&Row) -> i64) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(rows.iter().map(value)))
}

fn integers<Row>(rows: &[Row], value: impl Fn(&Row) -> i32) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values(rows.iter().map(value)))
}

fn hundredths<Row>(rows: &[Row], value: impl Fn(&Row) -> i64) -> ArrayRef {
    let values = Decimal128Array::from_iter_values(rows.iter().map(|row| value(row).into()));
    Arc::new(values.with_precision_and_scale(15, 2).expect("a valid decimal type"))
}

fn dates<Row>(rows: &[Row], value: impl Fn(&Row) -> TPCHDate) -> ArrayRef {
    Arc::new(Date32Array::from_iter_values(rows.iter().map(|row| value(row).to_unix_epoch())))
}

fn texts<Row, Text: Display>(rows: &[Row], value: impl Fn(&Row) -> Text) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(rows.iter().map(|row| value(row).to_string())))
}
