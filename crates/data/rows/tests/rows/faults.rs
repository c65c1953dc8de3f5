//! Damage to a file, a run or a block gives a typed error, and never a panic or wrong rows.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow_array::types::Int32Type;
use arrow_array::{Float64Array, Int64Array, ListArray, StringArray};
use lazyjoin_model::{BlockLevel, JoinType, Side, Span};
use lazyjoin_rows::*;
use parquet::basic::Compression;
use parquet::file::properties::{WriterProperties, WriterVersion};
use rand::prelude::*;

use crate::pipeline::{Job, LIGHT, batch, context, parquet, parquet_with};

const ALL: Span = Span { start: 0, end: 3 };

fn job_of(left: Vec<u8>) -> anyhow::Result<Job> {
    let right = parquet(&batch([("key", Arc::new(Int64Array::from_iter_values(0..100)))]));
    Job::new(&[left], &[right], &["key"], JoinType::Left)
}

fn sample(rows: i32, properties: WriterProperties) -> Vec<u8> {
    let lists = (0..rows).map(|row| (row % 7 > 0).then(|| (0..row % 4).map(Some)));
    let texts = (0..rows).map(|it| (it % 5 > 0).then(|| it.to_string()));
    let floats = (0..rows).map(|it| f64::from(it).sqrt());
    let table = batch([
        ("key", Arc::new(Int64Array::from_iter_values((0..rows).map(i64::from)))),
        ("text", Arc::new(StringArray::from_iter(texts))),
        ("float", Arc::new(Float64Array::from_iter_values(floats))),
        ("list", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists))),
    ]);
    parquet_with(&table, properties)
}

fn job(rows: i32) -> Job {
    job_of(sample(rows, WriterProperties::default())).unwrap()
}

#[test]
fn a_truncated_file_is_corrupt() {
    let file = sample(100, WriterProperties::default());
    for length in [0, 3, 12, file.len() / 2, file.len() - 1] {
        let error = job_of(file[..length].to_vec()).err().unwrap();
        assert!(matches!(error.downcast_ref(), Some(FileError::Corrupt(_))), "{error}");
    }
}

#[test]
fn no_damage_to_a_file_causes_a_panic() {
    let mut rng = StdRng::seed_from_u64(5);
    let mut refused = 0;
    for (version, dictionary, codec) in [
        (WriterVersion::PARQUET_1_0, true, Compression::UNCOMPRESSED),
        (WriterVersion::PARQUET_2_0, false, Compression::UNCOMPRESSED),
        (WriterVersion::PARQUET_2_0, true, Compression::SNAPPY),
    ] {
        let properties =
            WriterProperties::builder().set_writer_version(version).set_compression(codec);
        let file = sample(40, properties.set_dictionary_enabled(dictionary).build());
        for at in 0..file.len() {
            let mut damaged = file.clone();
            damaged[at] ^= rng.random_range(1..=255);
            refused += usize::from(job_of(damaged).and_then(|job| job.segment()).is_err());
        }
    }
    assert!(refused > 1000, "{refused}");
}

#[test]
fn a_file_that_changes_after_it_was_described_is_noticed() {
    let job = job(200_000);
    let path = job.path(Side::Left, 0);
    let original = std::fs::read(path).unwrap();
    let flipped = |at: usize| [&original[..at], &[original[at] ^ 1], &original[at + 1..]].concat();
    for changed in [
        flipped(0),
        flipped(original.len() / 2),
        flipped(original.len() - 1),
        original[1..].to_vec(),
    ] {
        std::fs::write(path, changed).unwrap();
        assert!(matches!(job.scan(Side::Left, 0, ALL), Err(ScanError::File(FileError::Changed))));
    }
}

#[test]
fn describing_a_segment_gives_the_stats_that_its_join_returned() {
    let job = job(200_000);
    let (joined, file) = job.join(job.input(job.extent().whole()).unwrap()).unwrap();
    let path = job.path(Side::Left, 0);
    std::fs::write(path, &file).unwrap();
    let described = describe(path).unwrap();
    let stats =
        lazyjoin_model::FileStats { decoded_bytes: joined.stats.decoded_bytes, ..described.stats };
    assert_eq!(
        (stats, described.sums, described.schema),
        (joined.stats, joined.sums, job.resolved.result_schema())
    );
}

#[test]
fn a_flipped_bit_in_a_run_is_noticed() {
    let job = job(1000);
    let good = job.scan(Side::Left, 0, ALL).unwrap().1.remove(0);
    for at in (0..good.run.bytes() as usize).step_by(97) {
        let mut bytes = vec![0; good.run.bytes() as usize];
        good.bytes.read_exact_at(&mut bytes, 0).unwrap();
        bytes[at] ^= 1 << (at % 8);
        let runs = vec![good.clone(), StoredRun { run: good.run.clone(), bytes: Arc::new(bytes) }];
        let rows = RunSelection::all(&job.resolved, (Side::Left, Content::Rows), runs);
        let merged = Merge::new(rows, ALL).next(1 << 20);
        assert!(matches!(merged, Err(MergeError::Corrupt { run: 1 })));
    }
}

#[test]
fn a_damaged_or_misfiled_block_is_noticed() {
    let job = job(1000);
    let damages: [fn(&mut StoredBlock<bytes::Bytes>); 5] = [
        |block| {
            block.handle =
                [&block.handle[..9], &[!block.handle[9]], &block.handle[10..]].concat().into()
        },
        |block| block.handle.truncate(5),
        |block| block.partition += 1,
        |block| block.rows += 1,
        |block| block.side = Side::Right,
    ];
    for (damage, level) in damages.iter().flat_map(|it| [(it, BlockLevel::Dense), (it, LIGHT)]) {
        job.level.set(level);
        let mut input = job.input(job.extent().whole()).unwrap();
        damage(&mut input.blocks[0]);
        assert!(matches!(job.join(input), Err(JoinError::Corrupt { .. })));
    }
}

#[test]
fn a_full_disk_and_a_cancellation_are_returned_as_their_own_errors() {
    let job = job(1000);
    let (split, roomy) = (job.split(Side::Left, 0), context(job.memory_bytes));
    let cancelled = ExecContext { cancelled: &AtomicBool::new(true), ..roomy };
    let full = |_, _| Err(io::Error::from(ErrorKind::StorageFull));
    let keep = Keep { partitions: ALL, content: Content::Rows };
    let scan = |context| scan(&job.resolved, &job.partitioning, split, keep, context, full);
    assert!(matches!(scan(roomy), Err(ScanError::Sink(it)) if it.kind() == ErrorKind::StorageFull));
    assert!(matches!(scan(cancelled), Err(ScanError::Cancelled)));

    let input = job.input(job.extent().whole()).unwrap();
    let join = |context| {
        join(
            &job.resolved,
            input.clone(),
            context,
            &mut [0; 100][..],
            &lazyjoin_rows::scratch_in_memory,
        )
    };
    assert!(matches!(join(roomy), Err(JoinError::Write(it)) if it.kind() == ErrorKind::WriteZero));
    assert!(matches!(join(cancelled), Err(JoinError::Cancelled)));
}

#[test]
fn a_scan_that_is_cancelled_in_its_predicate_does_not_blame_the_predicate() {
    let job = job(1000);
    let resolved = job.with_left_predicate(JoinType::Left, "key > 5").unwrap();
    let context = ExecContext { cancelled: &AtomicBool::new(true), ..context(job.memory_bytes) };
    let (split, keep) =
        (job.split(Side::Left, 0), Keep { partitions: ALL, content: Content::Rows });
    let outcome = scan(&resolved, &job.partitioning, split, keep, context, |_, _| Ok(()));
    assert!(matches!(outcome, Err(ScanError::File(FileError::Cancelled))), "{outcome:?}");
}
