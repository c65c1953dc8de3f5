//! Measures Arrow IPC and Parquet as block encodings, on blocks like those of `stages --senders 1`.
//!
//! Usage: `rivals LEFT RIGHT KEY`. Schemas and footers are not counted, since they could be implied.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use arrow_array::{RecordBatch, UInt32Array};
use arrow_ipc::writer::StreamWriter;
use arrow_row::{RowConverter, SortField};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterVersion};

fn main() -> Result<()> {
    let [_, left, right, key] =
        <[String; 4]>::try_from(std::env::args().collect::<Vec<_>>()).ok().context("usage")?;
    let tables = [load(left.as_ref())?, load(right.as_ref())?];
    let input_bytes = (tables[0].1 + tables[1].1) as f64;
    let rows = (tables[0].0.num_rows() + tables[1].0.num_rows()) as f64;
    for block_rows in [100, 1000, 10_000] {
        let partitions = tables[0].0.num_rows() / block_rows;
        let blocks =
            [cut(&tables[0].0, &key, partitions)?, cut(&tables[1].0, &key, partitions)?].concat();
        for level in [1, 3, 9] {
            let mut zstd = zstd::bulk::Compressor::new(level)?;
            for name in ["ipc", "parquet-dictionary", "parquet-delta"] {
                let (start_ns, mut bytes) = (cpu_ns()?, 0);
                for block in &blocks {
                    bytes += if name == "ipc" {
                        ipc(block, &mut zstd)?
                    } else {
                        parquet(block, level, name.ends_with("delta"))?
                    };
                }
                let (ratio, ns) = (bytes as f64 / input_bytes, (cpu_ns()? - start_ns) / rows);
                println!(
                    "{block_rows:6} rows {name:18} level {level}: {ratio:.2} of the input, {ns:.0} ns a row"
                );
            }
        }
    }
    Ok(())
}

fn cpu_ns() -> Result<f64> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(text.split(' ').next().context("schedstat")?.parse()?)
}

fn load(folder: &Path) -> Result<(RecordBatch, u64)> {
    let mut paths: Vec<_> = folder.read_dir()?.flatten().map(|entry| entry.path()).collect();
    paths.sort();
    let (mut batches, mut bytes) = (Vec::new(), 0);
    for path in paths {
        bytes += path.metadata()?.len();
        for batch in ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?.build()? {
            batches.push(batch?);
        }
    }
    Ok((arrow_select::concat::concat_batches(&batches[0].schema(), &batches)?, bytes))
}

fn cut(table: &RecordBatch, key: &str, partitions: usize) -> Result<Vec<RecordBatch>> {
    let keys = table.column_by_name(key).context("no such key")?;
    let converter = RowConverter::new(vec![SortField::new(keys.data_type().clone())])?;
    let mut members = vec![Vec::new(); partitions];
    for (row, key) in converter.convert_columns(std::slice::from_ref(keys))?.iter().enumerate() {
        if keys.is_valid(row) {
            members[xxhash_rust::xxh3::xxh3_64(key.data()) as usize % partitions].push(row as u32);
        }
    }
    let take = |rows| Ok(arrow_select::take::take_record_batch(table, &UInt32Array::from(rows))?);
    members.into_iter().filter(|rows| !rows.is_empty()).map(take).collect()
}

fn ipc(block: &RecordBatch, zstd: &mut zstd::bulk::Compressor<'_>) -> Result<usize> {
    let mut writer = StreamWriter::try_new(Vec::new(), &block.schema())?;
    let schema_bytes = writer.get_ref().len();
    writer.write(block)?;
    Ok(zstd.compress(&writer.get_ref()[schema_bytes..])?.len())
}

fn parquet(block: &RecordBatch, level: i32, delta: bool) -> Result<usize> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(level)?))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_dictionary_enabled(!delta)
        .set_writer_version(if delta {
            WriterVersion::PARQUET_2_0
        } else {
            WriterVersion::PARQUET_1_0
        });
    let mut writer = ArrowWriter::try_new(Vec::new(), block.schema(), Some(properties.build()))?;
    writer.write(block)?;
    writer.flush()?;
    Ok(writer.bytes_written())
}
