//! Small fixed tables, and ways to damage their files.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringArray};
use parquet::arrow::ArrowWriter;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::properties::WriterProperties;

pub const SCAN_FILES: i64 = 6;

/// Each side has null keys, repeated keys, and keys that the other lacks.
pub fn write_tables(folder: &Path) {
    for file in 0..SCAN_FILES {
        let rows = file * 2000..(file + 1) * 2000;
        let ids = rows.clone().map(|row| (row % 97 != 0).then_some(row * 7 % 1500));
        let columns = [("id", Arc::new(Int64Array::from_iter(ids)) as _), ("depot", texts(rows))];
        write(&folder.join(format!("scans/{file}.parquet")), columns);
    }
    for file in 0..2 {
        let rows = file * 900..(file + 1) * 900;
        let ids = rows.clone().map(|row| (row % 89 != 0).then_some(200 + row as i32 % 1600));
        let columns = [("id", Arc::new(Int32Array::from_iter(ids)) as _), ("city", texts(rows))];
        write(&folder.join(format!("parcels/{file}.parquet")), columns);
    }
}

pub fn numbers(values: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

pub fn texts(values: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values.map(|value| format!("text {value}"))))
}

pub fn write<const N: usize>(path: &Path, columns: [(&str, ArrayRef); N]) {
    let nullable = columns.map(|(name, values)| (name, values, true));
    let batch = RecordBatch::try_from_iter_with_nullable(nullable).unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(1500));
    write_batch(path, &batch, properties.build());
}

pub fn write_batch(path: &Path, batch: &RecordBatch, properties: WriterProperties) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let file = File::create(path).unwrap();
    let mut writer = ArrowWriter::try_new(file, batch.schema(), Some(properties)).unwrap();
    writer.write(batch).unwrap();
    writer.close().unwrap();
}

pub fn truncate(path: &Path) {
    let bytes = fs::read(path).unwrap();
    fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
}

/// Leaves the length, the footer and the first rows as they are, so that only a scan can tell.
pub fn corrupt_last_page(path: &Path) {
    let footer = ParquetMetaDataReader::new().parse_and_finish(&File::open(path).unwrap()).unwrap();
    let page = footer.row_groups().last().unwrap().column(0).data_page_offset() as usize;
    let mut bytes = fs::read(path).unwrap();
    bytes[page..page + 16].fill(0xff);
    fs::write(path, bytes).unwrap();
}
