//! Runs that pool their rows in bands yield the same rows, in the same partitions, as runs that do not.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow_array::{ArrayRef, Float64Array, Int64Array, StringArray};
use lazyjoin_model::{BlockLevel, JoinType, Partitioning, Side, Span};
use lazyjoin_rows::{Content, Division, MEMORY_BYTES_MIN, Merge, RunSelection, StoredRun};

use crate::pipeline::{Job, LIGHT, batch, lines, parquet, read};

const LEFT_ROWS: (Side, Content) = (Side::Left, Content::Rows);

/// A tenth of the left rows have one key, some have none, and a few are long.
fn job(partitioning: Partitioning) -> Job {
    let table = |name: &str, rows: i64| {
        let key = |row: i64| {
            (row % 97 != 0).then_some(if row % 10 == 0 && rows > 9000 { 5 } else { row % 9000 })
        };
        let text = |row: i64| match row % 7001 {
            3 => Some(format!("{row}").repeat(100_000)),
            4 => Some("y".repeat(40_000)),
            _ => (row % 5 != 0).then(|| format!("text {}", row % 13 * row)),
        };
        let keys = Int64Array::from_iter((0..rows).map(key));
        let texts = StringArray::from_iter((0..rows).map(text));
        [parquet(&batch([("key", Arc::new(keys)), (name, Arc::new(texts))]))]
    };
    let mut job =
        Job::new(&table("l", 30_000), &table("r", 4000), &["key"], JoinType::Full).unwrap();
    job.partitioning = partitioning;
    job
}

#[test]
fn every_row_reaches_its_own_partition_whatever_the_bands() {
    let local_hot = Partitioning { local_hot_partitions: 3000, ..Partitioning::plain(1, 8000) };
    for partitioning in [Partitioning::plain(1, 8000), local_hot] {
        let mut job = job(partitioning);
        for span in [0..8000, 17..18, 4990..5013] {
            let mut cover = job.extent().whole();
            cover.partitions = Span::new(span.start, span.end);
            let mut outcome = |memory_bytes, level| {
                job.memory_bytes = memory_bytes;
                job.level.set(level);
                let (input, mut counts) = (job.input(cover).unwrap(), BTreeMap::<_, u32>::new());
                input
                    .blocks
                    .iter()
                    .for_each(|it| *counts.entry((it.side, it.partition)).or_default() += it.rows);
                let bands = job.scan(Side::Left, 0, Span::new(0, 8000)).unwrap().1[0].run.bands();
                assert_eq!(bands.count() > 0, memory_bytes == MEMORY_BYTES_MIN);
                (counts, job.join(input).unwrap().0.input_checksums)
            };
            let plain = outcome(256 << 20, LIGHT);
            assert!(outcome(MEMORY_BYTES_MIN, LIGHT) == plain, "{span:?}");
            assert!(outcome(MEMORY_BYTES_MIN, BlockLevel::Dense) == plain, "{span:?}");
        }
    }
}

#[test]
fn a_million_partitions_give_the_result_of_three() {
    let [few, many] = [3, 1 << 20].map(|partitions| {
        let mut job = job(Partitioning::plain(1, partitions));
        job.memory_bytes = if partitions > 3 { 15 << 20 } else { 32 << 20 };
        lines(&read(job.segment().unwrap()))
    });
    assert!(few == many);
}

#[test]
fn frequent_keys_and_long_rows_are_not_divided() {
    let (job, all) = (job(Partitioning::plain(1, 8000)), Span::new(0, 8000));
    let runs = job.scan(Side::Left, 0, all).unwrap().1;
    let rows_of = |runs: Vec<StoredRun>| {
        let mut merge =
            Merge::without_bands(RunSelection::all(&job.resolved, LEFT_ROWS, runs), all);
        let mut rows = 0;
        while !merge.is_done() {
            rows += merge.next(1 << 20).unwrap().iter().map(|it| it.rows).sum::<u32>();
        }
        rows
    };
    let selection = RunSelection::all(&job.resolved, LEFT_ROWS, runs.clone());
    let mut division = Division::new(selection, all, 64 << 20).unwrap();
    assert_eq!(division.partitions(), all);
    let chunks = std::iter::from_fn(|| division.next(64 << 20).unwrap());
    let stored = |(run, bytes)| StoredRun { run: Arc::new(run), bytes: Arc::new(bytes) };
    let divided = Vec::from_iter(chunks.flat_map(|it| it.divide(0)).map(stored));
    // The five longest rows alone have 2 MB.
    assert!(divided.iter().map(|it| it.run.bytes()).sum::<u64>() < 800_000);
    let [own, pooled] = [runs, divided].map(rows_of);
    assert!((2900..3100).contains(&own), "{own}");
    assert_eq!(own + pooled, 30_000);
}

/// Pieces with one frame are moved without being decoded, so every form of a column must survive that.
/// Columns that drift give each run another frame, and those are decoded.
#[test]
fn every_form_of_a_column_is_divided_whether_or_not_runs_share_their_frames() {
    for drift in [0, 1 << 40] {
        let file = |number: i64| {
            let rows = || number * 3000..(number + 1) * 3000;
            let texts = |text: fn(i64) -> Option<String>| -> ArrayRef {
                Arc::new(StringArray::from_iter(rows().map(text)))
            };
            let numbers = |of: &dyn Fn(i64) -> Option<i64>| -> ArrayRef {
                Arc::new(Int64Array::from_iter(rows().map(of)))
            };
            let floats = |of: fn(i64) -> Option<f64>| -> ArrayRef {
                Arc::new(Float64Array::from_iter(rows().map(of)))
            };
            parquet(&batch([
                ("key", numbers(&|row| Some(row * 7919 % 30_011))),
                ("drifting", numbers(&|row| Some(number * number * drift + row % 2))),
                (
                    "half_null",
                    numbers(&|row| {
                        (row % 2 == 0).then_some(row.wrapping_mul(0x1234_5678_9abc_def1))
                    }),
                ),
                ("all_null", numbers(&|_| None)),
                (
                    "mostly_decimal",
                    floats(|row| {
                        Some(if row % 50 == 0 {
                            (row as f64).sqrt()
                        } else {
                            (row % 900) as f64 / 4.0
                        })
                    }),
                ),
                (
                    "half_decimal",
                    floats(|row| {
                        (row % 5 != 0).then_some(if row % 3 == 0 {
                            (row as f64).sqrt()
                        } else {
                            0.5
                        })
                    }),
                ),
                ("code", texts(|row| Some(format!("1Z{:018}", row * 104_729)))),
                (
                    "code_or_text",
                    texts(|row| {
                        (row % 7 != 0).then(|| {
                            if row % 5 == 0 {
                                format!("x{row}")
                            } else {
                                format!("AB{:011}", row * 31)
                            }
                        })
                    }),
                ),
                ("text", texts(|row| Some(format!("{row}{}", "é".repeat(row as usize % 70))))),
                (
                    "entry_or_text",
                    texts(|row| {
                        Some(if row % 9 == 0 {
                            format!("rare {row}")
                        } else {
                            format!("usual {}", row % 4)
                        })
                    }),
                ),
            ]))
        };
        let (left, nothing) = (
            Vec::from_iter((0..12).map(file)),
            parquet(&batch([("key", Arc::new(Int64Array::from(vec![-1])))])),
        );
        let [few, many] = [3, 2000].map(|partitions| {
            let mut job =
                Job::new(&left, std::slice::from_ref(&nothing), &["key"], JoinType::Left).unwrap();
            job.partitioning.partitions = partitions;
            lines(&read(job.segment().unwrap()))
        });
        assert!(few.len() == 36_000 && few == many, "{drift}");
    }
}
