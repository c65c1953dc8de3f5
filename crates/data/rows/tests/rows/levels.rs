//! What runs and the two levels of blocks cost in bytes. The other tests show that both hold the same
//! rows, since [`Job::segment`] joins through each.

use std::sync::Arc;

use arrow_array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use lazyjoin_model::{BlockLevel, Cover, JoinType, Side};
use rand::prelude::*;

use crate::pipeline::{Job, LIGHT, batch, parquet};

const ROWS: usize = 100_000;

/// Rows with about 160 bits of information in all, apart from the rare notes.
fn scans() -> RecordBatch {
    let mut random = StdRng::seed_from_u64(1);
    let mut draw = |end: i64| Vec::from_iter((0..ROWS).map(|_| random.random_range(0..end)));
    let keys = draw(10_000_000_000_000_000).into_iter().map(|it| format!("1Z{it:016}"));
    let times = draw(1 << 20).into_iter().zip(0..).map(|(it, row)| (it + 10 * row) * 1_000_000);
    let depots = draw(500).into_iter().map(|it| format!("depot number {it}"));
    let degrees = draw(1 << 25).into_iter().map(|it| it as f64 / 1e6);
    let notes =
        draw(30_000_000).into_iter().map(|it| (it < 1_000_000).then(|| format!("see {it}")));
    batch([
        ("key", Arc::new(StringArray::from_iter_values(keys))),
        ("time", Arc::new(Int64Array::from_iter_values(times))),
        ("depot", Arc::new(StringArray::from_iter_values(depots))),
        ("id", Arc::new(Int64Array::from(draw(1 << 52)))),
        ("degrees", Arc::new(Float64Array::from_iter_values(degrees))),
        ("note", Arc::new(StringArray::from_iter(notes))),
    ])
}

/// Joins the files with nothing.
fn job(files: &[Vec<u8>]) -> Job {
    let right = batch([("key", Arc::new(StringArray::from(Vec::<&str>::new())))]);
    Job::new(files, &[parquet(&right)], &["key"], JoinType::Left).unwrap()
}

fn block_bytes(job: &Job, level: BlockLevel) -> usize {
    job.level.set(level);
    let blocks = job.input(job.extent().whole()).unwrap().blocks;
    blocks.iter().map(|block| block.handle.len()).sum()
}

/// The bytes of all runs, and the memory of their indexes.
fn run_and_index_bytes(job: &Job) -> (usize, usize) {
    let Cover { partitions, splits } = job.extent().whole();
    let splits = splits.left.iter().take(job.splits.left.len());
    let runs = splits.flat_map(|index| job.scan(Side::Left, index, partitions).unwrap().1);
    runs.fold((0, 0), |sums, it| (sums.0 + it.run.bytes() as usize, sums.1 + it.run.memory_bytes()))
}

#[test]
fn runs_and_light_blocks_are_near_the_information_in_their_rows_and_dense_blocks_nearer() {
    let mut job = job(&[parquet(&scans())]);
    job.memory_bytes = 32 << 20;
    assert!(block_bytes(&job, BlockLevel::Dense) <= 2_025_000);
    for bytes in [run_and_index_bytes(&job).0, block_bytes(&job, LIGHT)] {
        assert!((2_025_000..2_400_000).contains(&bytes), "{bytes}");
    }
}

#[test]
fn cells_of_one_row_make_light_blocks_no_larger() {
    let table = scans();
    let files = Vec::from_iter((0..200).map(|file| parquet(&table.slice(20 * file, 20))));
    let (mut many, mut one) = (job(&files), job(&[parquet(&table.slice(0, 4000))]));
    (many.partitioning.partitions, one.partitioning.partitions) = (20, 20);
    let [many, one] = [many, one].map(|job| block_bytes(&job, LIGHT));
    assert!(many < one + one / 8, "{many} {one}");
}

#[test]
fn text_that_compresses_very_well_is_sent_densely_on_any_link() {
    let keys = StringArray::from_iter_values((0..5000).map(|row| row.to_string()));
    let texts = (0..5000).map(|row| format!("{row} {}", "lorem ipsum ".repeat(30)));
    let texts = StringArray::from_iter_values(texts);
    let job = job(&[parquet(&batch([("key", Arc::new(keys)), ("text", Arc::new(texts))]))]);
    assert!(block_bytes(&job, LIGHT) < run_and_index_bytes(&job).0 / 10);
}

#[test]
fn the_runs_of_wide_and_tiny_files_share_their_frames() {
    let mut random = StdRng::seed_from_u64(2);
    let file = |number: i64| {
        let key: ArrayRef = Arc::new(StringArray::from(vec![number.to_string(); 5]));
        let column = |at| {
            let values = [(); 5].map(|()| random.random_range(0..1000));
            (format!("c{at}"), Arc::new(Int64Array::from_iter_values(values)) as ArrayRef)
        };
        let columns = [("key".to_owned(), key)].into_iter().chain((0..500).map(column));
        parquet(&RecordBatch::try_from_iter(columns).unwrap())
    };
    let files = Vec::from_iter((0..200).map(file));
    let [few, all] = [&files[..20], &files].map(|files| run_and_index_bytes(&job(files)).1);
    assert!(all < 2 * few, "{few} {all}");
}
