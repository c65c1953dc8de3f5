//! Writes Parquet as DuckDB does by default: the same row groups, zstd level 3, one page for each column chunk, and dictionaries
//! only where values repeat.
//!
//! A benchmark's limit is computed from the size of these files, so looser packing would flatter the engine. The engine's reader
//! should also be tested on the large pages that real files have.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use arrow_array::{Array, RecordBatch};
use arrow_row::{RowConverter, SortField};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use rayon::prelude::*;

use super::{Table, TableFile};
use crate::Result;
use crate::error::Doing;

pub const ROW_GROUP_ROWS: usize = 122_880;
pub(super) const ZSTD_LEVEL: i32 = 3;
const PAGE_BYTES_MAX: usize = 100 << 20;
/// A column gets a dictionary if its values occur at least this often on average.
const DICTIONARY_REPEATS_MIN: usize = 5;

/// Writes `files` files under `dir/name`, in parallel. `batches` is given a file's index, and must yield at least one batch, which may be empty.
pub fn write_table<Batches>(
    dir: &Path,
    name: &str,
    files: usize,
    batches: impl Fn(usize) -> Batches + Sync,
) -> Result<Table>
where
    Batches: Iterator<Item = RecordBatch>,
{
    write_files(dir, name, (0..files).collect(), batches)
}

pub(super) fn file_name(index: usize) -> String {
    format!("part-{index:05}.parquet")
}

/// Writes only the files of a table that have these indexes.
pub(super) fn write_files<Batches>(
    dir: &Path,
    name: &str,
    indexes: Vec<usize>,
    batches: impl Fn(usize) -> Batches + Sync,
) -> Result<Table>
where
    Batches: Iterator<Item = RecordBatch>,
{
    let dir = dir.join(name);
    fs::create_dir_all(&dir).doing(format_args!("create {}", dir.display()))?;
    let write = |index: usize| write_file(&dir, file_name(index), ZSTD_LEVEL, batches(index));
    let files = indexes.into_par_iter().with_max_len(1).map(write).collect::<Result<_>>()?;
    Ok(Table { name: name.into(), dir, files })
}

pub(super) fn write_file(
    dir: &Path,
    name: String,
    zstd_level: i32,
    batches: impl Iterator<Item = RecordBatch>,
) -> Result<TableFile> {
    let path = dir.join(&name);
    let file = File::create(&path).doing(format_args!("create {}", path.display()))?;
    let rows = encode(&file, zstd_level, batches)?;
    let bytes = file.metadata().doing(format_args!("measure {}", path.display()))?.len();
    Ok(TableFile { name, rows, bytes })
}

/// Returns the number of rows written.
pub(super) fn encode(
    sink: impl Write + Send,
    zstd_level: i32,
    batches: impl Iterator<Item = RecordBatch>,
) -> Result<u64> {
    let mut batches = batches.peekable();
    let first = batches.peek().expect("a batch to take the schema from");
    let options = ArrowWriterOptions::new()
        .with_properties(properties(first, zstd_level)?)
        .with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(sink, first.schema(), options)?;
    for batch in batches {
        writer.write(&batch)?;
    }
    Ok(writer.close()?.file_metadata().num_rows() as u64)
}

fn properties(sample: &RecordBatch, zstd_level: i32) -> Result<WriterProperties> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(zstd_level)?))
        .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
        .set_data_page_row_count_limit(ROW_GROUP_ROWS)
        .set_data_page_size_limit(PAGE_BYTES_MAX)
        .set_dictionary_page_size_limit(PAGE_BYTES_MAX)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true);
    for (field, column) in sample.schema().fields().iter().zip(sample.columns()) {
        // With level 3 everywhere, our files are sometimes larger than DuckDB's. Level 4 for text keeps them just smaller.
        if column.data_type().is_string() {
            let harder = Compression::ZSTD(ZstdLevel::try_new(zstd_level + 1)?);
            properties = properties.set_column_compression(field.name().as_str().into(), harder);
        }
        let converter = RowConverter::new(vec![SortField::new(column.data_type().clone())])?;
        let values = converter.convert_columns(std::slice::from_ref(column))?;
        let distinct_max = column.len() / DICTIONARY_REPEATS_MIN;
        let mut distinct = HashSet::new();
        let repeats =
            values.iter().all(|value| !distinct.insert(value) || distinct.len() <= distinct_max);
        properties =
            properties.set_column_dictionary_enabled(field.name().as_str().into(), repeats);
    }
    Ok(properties.build())
}
