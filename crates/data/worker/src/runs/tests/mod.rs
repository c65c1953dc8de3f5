//! A sender for tests, which scans a real file into [`Runs`] and answers pulls from those.

#[cfg(target_os = "linux")]
mod costs;
mod rows;
mod served;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use bytes::Bytes;
use lazyjoin_budget::{Budget, Space};
use lazyjoin_model::{
    BlockLevel, GIB, JobId, JoinSpec, JoinType, MIB, Part, PartitionValues, Partitioning,
    RowChecksum, Side, Sides, Span, SplitId,
};
use lazyjoin_rows::{
    Block, Content, Description, ExecContext, JoinInput, Keep, MEMORY_BYTES_MIN, Origin,
    ResolvedJoin, ScanError, Split, StoredBlock,
};
use parquet::arrow::ArrowWriter;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::divisions::Shelf;
use super::section::{Damage, Section};
use super::{RunGroup, Runs, SplitRuns};
use crate::disk::Disk;
use crate::traffic::Counters;

/// Each of its splits is a scan of the same file, with another seed for the partitions.
struct Sender {
    folder: tempfile::TempDir,
    file: (PathBuf, Description),
    resolved: ResolvedJoin,
    budget: Budget,
    scan_bytes: usize,
    level: BlockLevel,
    runs: Arc<Runs>,
    shelf: Arc<Shelf>,
    partitions: u32,
    splits: Vec<(u32, Arc<SplitRuns>)>,
    /// How many pull at once.
    threads: u64,
    run_bytes: u64,
    counters: Counters,
}

/// The rows that some blocks have of each partition, and the checksum of them all.
type Contents = (BTreeMap<u32, u32>, RowChecksum);

/// A budget with so much memory and scratch for runs, and with batches of one MiB.
fn budget(memory_bytes: u64, scratch_bytes: u64) -> Budget {
    let mut budget = Budget::new(256 * MIB, 0, 1);
    budget.runs = Space { memory_bytes, scratch_bytes };
    budget
}

impl Sender {
    /// A row takes about 40 bytes, and a scan has room for about 300 bands.
    fn new(budget: Budget, partitions: u32, rows_per_split: usize) -> Sender {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let mut column = |name| {
            let values = (0..rows_per_split).map(|_| random.random::<i64>());
            (name, Arc::new(Int64Array::from_iter_values(values)) as ArrayRef)
        };
        let batch = RecordBatch::try_from_iter(["k", "a", "b", "c", "d"].map(&mut column)).unwrap();
        let path = folder.path().join("input.parquet");
        let file = File::create(&path).unwrap();
        let mut writer = ArrowWriter::try_new(file, batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        writer.close().unwrap();
        Sender::of_file(budget, partitions, (&path, "k"), folder)
    }

    fn of_file(
        budget: Budget,
        partitions: u32,
        (path, key): (&Path, &str),
        folder: tempfile::TempDir,
    ) -> Sender {
        let description = lazyjoin_rows::describe(path).unwrap();
        let spec = JoinSpec::new(vec![Sides::from_fn(|_| key.to_owned())], JoinType::Semi);
        let schemas = Sides::from_fn(|_| description.schema.clone());
        let runs = Arc::new(Runs::new(&budget, Arc::new(Disk::new(folder.path().into()))));
        Sender {
            folder,
            file: (path.into(), description),
            resolved: ResolvedJoin::new(&schemas, &spec).unwrap(),
            budget,
            scan_bytes: MEMORY_BYTES_MIN,
            level: lazyjoin_rows::light_level(budget.workspace_bytes as usize),
            shelf: runs.divisions.shelf(JobId(1)),
            runs,
            partitions,
            splits: Vec::new(),
            threads: 1,
            run_bytes: 0,
            counters: Counters::default(),
        }
    }

    /// About 64 MB of runs, in 2,000 partitions.
    fn with_memory(memory_bytes: u64) -> Sender {
        let mut sender = Sender::new(budget(memory_bytes, GIB), 2000, 25_000);
        sender.scan(64).unwrap();
        sender
    }

    /// Queues so many scans at once, as the leader does, and then runs them.
    fn scan(&mut self, splits: usize) -> Result<(), ScanError> {
        let ((path, Description { sums, .. }), counters) = (&self.file, self.counters.clone());
        let group = RunGroup { of_files: None, job: JobId(1), side: Side::Left, counters };
        for mut sink in Vec::from_iter((0..splits).map(|_| self.runs.begin_scan(group.clone()))) {
            let (index, pass) = (self.splits.len() as u32, Span::new(0, self.partitions));
            let split = Split {
                id: SplitId { side: Side::Left, index },
                origin: Origin::Disk { file: &File::open(path).unwrap(), sums },
                part: Part { index: 0, count: 1 },
                partition_values: PartitionValues::NONE,
                deletes: &[],
                page_spiller: &lazyjoin_rows::page_spiller_in_memory(),
                test: None,
                guide: None,
                is_result: false,
            };
            let (cancelled, steps) = &Default::default();
            let context = ExecContext { memory_bytes: self.scan_bytes, cancelled, steps };
            let partitioning = Partitioning::plain(index.into(), self.partitions);
            let keep = Keep { partitions: pass, content: Content::Rows };
            let push = |run, bytes| sink.push(run, bytes).map_err(std::io::Error::other);
            let scanned =
                lazyjoin_rows::scan(&self.resolved, &partitioning, split, keep, context, push)?;
            self.run_bytes += scanned.run_bytes;
            let (resolved, runs) = (self.resolved.clone(), sink.finish().into());
            let runs = SplitRuns { scan: index.into(), resolved, pass, keys_only: false, runs };
            self.splits.push((index, Arc::new(runs)));
        }
        Ok(())
    }

    fn section(&self, partitions: Span, is_wanted: impl Fn(u32) -> bool) -> Section {
        let splits = self.splits.iter().filter(|(index, _)| is_wanted(*index)).cloned().collect();
        let subject = (Side::Left, Content::Rows);
        Section::new(self.shelf.clone(), subject, splits, partitions, (self.level, None))
    }

    fn finish(&self, mut section: Section) -> Result<Vec<Block>, Damage> {
        let batch_bytes = self.budget.merge_target_for(section.run_count());
        let mut blocks = Vec::new();
        while !section.is_done() {
            blocks.extend(section.next(
                &self.runs,
                batch_bytes as usize,
                &mut Default::default(),
            )?);
            // Each other thread may have added a chunk, within its merge's memory, and not made room yet.
            let others_bytes = (self.threads - 1) * batch_bytes;
            assert!(
                self.runs.divisions.memory.used_bytes() <= self.runs.memory_bytes + others_bytes
            );
        }
        Ok(blocks)
    }

    fn pull(&self, partitions: Span, is_wanted: impl Fn(u32) -> bool) -> Vec<Block> {
        self.finish(self.section(partitions, is_wanted)).unwrap()
    }

    /// As a receiver finds them.
    fn contents(&self, blocks: Vec<Block>) -> Contents {
        let mut counts = BTreeMap::new();
        blocks.iter().for_each(|it| *counts.entry(it.partition).or_default() += it.rows);
        let stored = |Block { partition, rows, bytes }| {
            let (side, content) = (Side::Left, Content::Rows);
            StoredBlock { side, content, partition, rows, handle: Bytes::from(bytes) }
        };
        let input = JoinInput {
            blocks: blocks.into_iter().map(stored).collect(),
            owns: Sides::default(),
            result_rows_max: 0,
            is_reproducible: false,
            is_link_fast: false,
        };
        let (cancelled, steps) = &Default::default();
        let context = ExecContext { memory_bytes: MEMORY_BYTES_MIN, cancelled, steps };
        let scratch = &lazyjoin_rows::scratch_in_memory;
        let joined = lazyjoin_rows::join(&self.resolved, input, context, std::io::sink(), scratch);
        (counts, joined.unwrap().input_checksums.left)
    }

    /// Cuts the partitions into so many tasks, and shuffles each `window` of consecutive ones.
    fn tasks(&self, count: u32, window: usize) -> Vec<Span> {
        let edge =
            |task: u32| (u64::from(task) * u64::from(self.partitions) / u64::from(count)) as u32;
        let mut tasks =
            Vec::from_iter((0..count).map(|task| Span::new(edge(task), edge(task + 1))));
        let mut random = StdRng::seed_from_u64(2);
        tasks.chunks_mut(window).for_each(|window| window.shuffle(&mut random));
        tasks
    }
}
