//! Checks that scans, merges and joins each stay within their memory budget.
//!
//! zstd does not use Rust's allocator, so the size of the heap is read from glibc, after every
//! sizeable allocation. That covers the whole process, which is why this file has a single test.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "rows/pipeline.rs"]
mod pipeline;
#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "rows/plain.rs"]
mod plain;

use std::alloc::{GlobalAlloc, Layout, System};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use arrow_array::types::Int32Type;
use arrow_array::{ArrayRef, Float64Array, Int64Array, ListArray, RecordBatch, StringArray};
use lazyjoin_model::{BlockLevel, JoinType, Named, Side, Step, Steps};
use lazyjoin_rows::{
    Content, Division, Keep, MEMORY_BYTES_MIN, Merge, RunSelection, Scratch, join, light_level,
    scan, scratch_in_memory,
};
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use pipeline::{Job, context, parquet_with};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;

struct Watched;

#[global_allocator]
static ALLOCATOR: Watched = Watched;
static WATCHING: AtomicBool = AtomicBool::new(false);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

fn heap_bytes() -> usize {
    // SAFETY: the call has no preconditions.
    let info = unsafe { libc::mallinfo2() };
    info.uordblks + info.hblkhd
}

fn note(pointer: *mut u8, bytes: usize) -> *mut u8 {
    if bytes >= 16 << 10 && WATCHING.load(Relaxed) {
        PEAK_BYTES.fetch_max(heap_bytes(), Relaxed);
    }
    pointer
}

// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises.
        note(unsafe { System.alloc(layout) }, layout.size())
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as the caller promises.
        note(unsafe { System.realloc(pointer, layout, bytes) }, bytes)
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as the caller promises.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// How far the heap grows above its starting size while `work` runs.
fn peak_bytes(work: impl FnOnce()) -> usize {
    let before = heap_bytes();
    PEAK_BYTES.store(before, Relaxed);
    WATCHING.store(true, Relaxed);
    work();
    WATCHING.store(false, Relaxed);
    PEAK_BYTES.load(Relaxed) - before
}

#[derive(Clone, Copy, Debug)]
struct Table {
    rows: usize,
    keys: i64,
    text_bytes: usize,
    list_len: i32,
}

/// One row group with one page for each column, as DuckDB writes.
fn file(
    Table { rows, keys, text_bytes, list_len }: Table,
    side: Side,
    codec: Compression,
) -> Vec<u8> {
    let mut rng = StdRng::seed_from_u64(side as u64);
    let key = |_| format!("1Z{:016}", rng.random_range(0..keys));
    let key: ArrayRef = Arc::new(StringArray::from_iter_values((0..rows).map(key)));
    let text = (0..rows).map(|_| Alphanumeric.sample_string(&mut rng, text_bytes));
    let payloads: [ArrayRef; 4] = [
        Arc::new(StringArray::from_iter_values(text)),
        Arc::new(Int64Array::from_iter_values((0..rows).map(|_| rng.random_range(0..1 << 40)))),
        Arc::new(Float64Array::from_iter_values((0..rows).map(|_| rng.random()))),
        Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(
            (0..rows).map(|_| Some((0..list_len).map(Some))),
        )),
    ];
    let payloads =
        payloads.into_iter().enumerate().map(|(at, column)| (format!("{side}{at}"), column));
    let batch =
        RecordBatch::try_from_iter([("key".to_owned(), key)].into_iter().chain(payloads)).unwrap();
    let properties = WriterProperties::builder()
        .set_compression(codec)
        .set_dictionary_enabled(false)
        .set_data_page_size_limit(usize::MAX)
        .set_data_page_row_count_limit(usize::MAX);
    parquet_with(&batch, properties.build())
}

struct ScratchFile(std::fs::File);

impl Write for ScratchFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Scratch for ScratchFile {
    fn read_range(&self, range: std::ops::Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.0.read_exact_at(&mut bytes, range.start).map(|()| bytes)
    }
}

fn computing_job(rows: i64, text_bytes: usize) -> Job {
    let tables =
        [1, 2].map(|seed| plain::batch_of(&plain::table(seed, rows, rows, rows, text_bytes)));
    let computed = ["upper(text) || t", "rpad(t, 500, 'x')", "low / h"]
        .map(|it| Named { name: it.into(), expression: it.into() });
    let after = vec![Step::Filter("lower(text) <> t".into()), Step::Project(computed.into())];
    let steps = Steps { after, condition: Some("low >= l AND low < h".into()), ..Steps::default() };
    plain::job(tables.each_ref(), JoinType::Left, ["low;text", "l=low;h=high;t=text"], steps)
        .unwrap()
}

fn excesses_of_queries() -> Vec<String> {
    let scratch = || Box::new(ScratchFile(tempfile::tempfile().unwrap())) as Box<dyn Scratch>;
    let mut excesses = Vec::new();
    for (rows, text_bytes) in [(80_000, 10), (500, 40_000)] {
        let computing = ("computing", computing_job(rows, text_bytes));
        for (name, job) in plain::holding_jobs(rows, text_bytes).into_iter().chain([computing]) {
            let input = job.input(job.extent().whole()).unwrap();
            for allowed in [MEMORY_BYTES_MIN, 16 << 20] {
                let join =
                    || join(&job.resolved, input.clone(), context(allowed), io::sink(), &scratch);
                let peak = peak_bytes(|| drop(join().unwrap()));
                println!("{name} of {rows} rows took {} of {} KiB", peak >> 10, allowed >> 10);
                excesses.extend((peak > allowed).then(|| format!("{name} of {rows} rows")));
            }
        }
    }
    excesses
}

#[test]
fn every_stage_stays_within_its_memory_budget() {
    let narrow = Table { rows: 120_000, keys: 100_000, text_bytes: 10, list_len: 1 };
    let wide = Table { rows: 600, keys: 400, text_bytes: 60_000, list_len: 0 };
    let hot = Table { rows: 60, keys: 1, ..wide };
    let nested = Table { rows: 5000, keys: 5000, text_bytes: 0, list_len: 300 };
    let zstd = Compression::ZSTD(parquet::basic::ZstdLevel::try_new(3).unwrap());
    let mut excesses = excesses_of_queries();
    for (table, codec) in
        [(narrow, zstd), (wide, zstd), (wide, Compression::SNAPPY), (hot, zstd), (nested, zstd)]
    {
        let [left, right] = Side::BOTH.map(|side| [file(table, side, codec)]);
        let mut job = Job::new(&left, &right, &["key"], JoinType::Full).unwrap();
        job.partitioning.partitions = 2;
        let whole = job.extent().whole();
        let runs = job.scan(Side::Left, 0, whole.partitions).unwrap().1;
        let mut check = |stage: &str, allowed: usize, peak: usize| {
            println!("{table:?} {codec}: {stage} took {} of {} KiB", peak >> 10, allowed >> 10);
            excesses.extend((peak > allowed).then(|| format!("{stage} of {table:?}")));
        };

        let predicate = "upper(left0) || key > 'C' AND left3 IS NOT NULL";
        let narrowed = job.with_left_predicate(JoinType::Full, predicate).unwrap();
        for memory_bytes in [MEMORY_BYTES_MIN, 16 << 20] {
            let (split, context) = (job.split(Side::Left, 0), context(memory_bytes));
            for (stage, resolved) in [("scan", &job.resolved), ("scan with a predicate", &narrowed)]
            {
                let keep = Keep { partitions: whole.partitions, content: Content::Rows };
                let scan =
                    || scan(resolved, &job.partitioning, split, keep, context, |_, _| Ok(()));
                check(stage, memory_bytes, peak_bytes(|| drop(scan().unwrap())));
            }
            for level in [BlockLevel::Dense, light_level(memory_bytes)] {
                job.level.set(level);
                let input = job.input(whole).unwrap();
                let join = || {
                    join(&job.resolved, input.clone(), context, std::io::sink(), &scratch_in_memory)
                };
                check("join", memory_bytes, peak_bytes(|| drop(join().unwrap())));
            }
        }
        let levels = |target| [(target, BlockLevel::Dense), (target, pipeline::LIGHT)];
        for (target, level) in [128 << 10, 1 << 20].into_iter().flat_map(levels) {
            let (runs, partitions) = (runs.clone(), whole.partitions);
            let rows = RunSelection::all(&job.resolved, (Side::Left, Content::Rows), runs);
            let mut merge = Merge::new(rows, partitions).at_level(level);
            let peak = peak_bytes(|| {
                while !merge.is_done() {
                    merge.next(target).unwrap();
                }
            });
            check("merge", Merge::memory_bytes(target), peak);
        }

        job.partitioning.partitions = 20_000;
        job.page_spiller = std::rc::Rc::new(pipeline::Parking::default());
        let (split, all) = (job.split(Side::Left, 0), job.extent().whole().partitions);
        let (keep, least) =
            (Keep { partitions: all, content: Content::Rows }, context(MEMORY_BYTES_MIN));
        let scan = || scan(&job.resolved, &job.partitioning, split, keep, least, |_, _| Ok(()));
        check("scan into bands", MEMORY_BYTES_MIN, peak_bytes(|| drop(scan().unwrap())));
        let runs = job.scan(Side::Left, 0, all).unwrap().1;
        for target in [128 << 10, 1 << 20, 8 << 20] {
            let rows = RunSelection::all(&job.resolved, (Side::Left, Content::Rows), runs.clone());
            for content in [Content::Rows, Content::Keys] {
                let selection =
                    RunSelection::all(&job.resolved, (Side::Left, content), runs.clone());
                let mut division = Division::new(selection, all, 1 << 30).unwrap();
                let divide = || {
                    while let Some(chunk) = division.next(target).unwrap() {
                        chunk.divide(0);
                    }
                };
                check("division", Merge::memory_bytes(target), peak_bytes(divide));
            }
            let mut merge = Merge::new(rows, all).at_level(pipeline::LIGHT);
            let peak = peak_bytes(|| {
                while !merge.is_done() {
                    merge.next(target).unwrap();
                }
            });
            check("merge of bands", Merge::memory_bytes(target), peak);
        }
    }
    assert_eq!(excesses, [""; 0]);
}
