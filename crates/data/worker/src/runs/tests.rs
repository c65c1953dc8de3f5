//! Scans a real file into [`Runs`] with little memory, pulls from it in several orders, and counts
//! the reads that the kernel sees.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use lazyjoin_budget::{Budget, Space};
use lazyjoin_model::{
    GIB, JobId, JoinSpec, JoinType, MIB, Part, PartitionValues, Partitioning, Side, Sides, Span,
    SplitId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::Scanned;
use lazyjoin_rows::{
    Block, Content, Description, ExecContext, Keep, Origin, ResolvedJoin, ScanError, Split,
    combine_runs,
};
use parquet::arrow::ArrowWriter;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::encoder::Section;
use super::write_buffer::RunPlace;
use super::{RunGroup, RunSlot, Runs, Served, SplitRuns};
use crate::disk::Disk;
use crate::pool::lock;
use crate::traffic::Counters;

/// One sender. Each of its splits is a scan of the same file, with another seed for the partitions.
struct Sender {
    _folder: tempfile::TempDir,
    file: (PathBuf, Description),
    budget: Budget,
    runs: Arc<Runs>,
    partitions: u32,
    splits: Vec<(u32, Arc<SplitRuns>)>,
    run_bytes: u64,
    counters: Counters,
}

/// A budget with so much memory and scratch for runs, and with batches of one MiB.
fn budget(memory_bytes: u64, scratch_bytes: u64) -> Budget {
    let mut budget = Budget::new(256 * MIB, 0, 1);
    budget.runs = Space { memory_bytes, scratch_bytes };
    budget
}

impl Sender {
    /// Each split makes one run of about 40 bytes a row.
    fn new(budget: Budget, partitions: u32, rows_per_split: usize) -> Sender {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let column = |name| {
            let values = (0..rows_per_split).map(|_| random.random::<i64>());
            (name, Arc::new(Int64Array::from_iter_values(values)) as ArrayRef)
        };
        let batch = RecordBatch::try_from_iter(["k", "a", "b", "c", "d"].map(column)).unwrap();
        let path = folder.path().join("input.parquet");
        let file = File::create(&path).unwrap();
        let mut writer = ArrowWriter::try_new(file, batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        writer.close().unwrap();

        Sender {
            budget,
            runs: Arc::new(Runs::new(&budget, Arc::new(Disk::new(folder.path().into())))),
            file: (path.clone(), lazyjoin_rows::describe(&path).unwrap()),
            _folder: folder,
            partitions,
            splits: Vec::new(),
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
        let (path, Description { schema, sums, .. }) = &self.file;
        let spec = JoinSpec::new(vec![Sides::from_fn(|_| "k".to_owned())], JoinType::Semi);
        let resolved = ResolvedJoin::new(&Sides::from_fn(|_| schema.clone()), &spec).unwrap();
        let group = RunGroup {
            of_files: None,
            job: JobId(1),
            side: Side::Left,
            counters: self.counters.clone(),
        };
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
            };
            let (cancelled, steps) = &Default::default();
            let context = ExecContext { memory_bytes: 256 << 20, cancelled, steps };
            let partitioning = Partitioning::plain(index.into(), self.partitions);
            let keep = Keep { partitions: pass, content: Content::Rows };
            let push = |run, bytes| sink.push(run, bytes).map_err(std::io::Error::other);
            let scanned =
                lazyjoin_rows::scan(&resolved, &partitioning, split, keep, context, push)?;
            self.run_bytes += scanned.run_bytes;
            let (resolved, runs) = (resolved.clone(), sink.finish());
            let runs = SplitRuns {
                scan: index.into(),
                resolved,
                pass,
                keys_only: false,
                runs: runs.into(),
            };
            self.splits.push((index, Arc::new(runs)));
        }
        Ok(())
    }

    /// Spills all runs as one, and then serves that as if `count` such runs had been spilled. Only
    /// their place on disk is shared, so a sender can have far more runs than this machine has room for.
    fn multiply(&mut self, count: usize) {
        let SplitRuns { pass, resolved, .. } = &*self.splits[0].1;
        let (runs, pass, resolved) = (&self.runs, *pass, resolved.clone());
        let slots = self.splits.drain(..).flat_map(|(_, split)| split.runs.clone());
        let held = Vec::from_iter(slots.map(|slot| match slot.place() {
            RunPlace::Memory(held) => held,
            RunPlace::Scratch { .. } => panic!("the runs were spilled already"),
        }));
        let parts = Vec::from_iter(held.iter().map(|it| (&*it.run, &it.bytes[..])));
        let combine = |out: &mut dyn std::io::Write| combine_runs(&parts, 1, out);
        let (extent, combined) =
            runs.scratch.write_with(self.run_bytes, &self.counters, combine).unwrap();
        let extent = Arc::new(extent);
        for index in 0..count as u32 {
            let (combined, counters) = (combined.clone(), self.counters.clone());
            let spilled = runs.read_ahead.register(
                combined,
                extent.clone(),
                &RunGroup { of_files: None, job: JobId(1), side: Side::Left, counters },
                &runs.indexes,
            );
            let place = |source| RunPlace::Scratch { spilled: spilled.clone(), source };
            let slots = (0..parts.len()).map(place).map(RunSlot::new).collect();
            let (scan, resolved) = (index.into(), resolved.clone());
            let split = SplitRuns { scan, resolved, pass, keys_only: false, runs: slots };
            self.splits.push((index, Arc::new(split)));
        }
        self.run_bytes = count as u64 * combined.run.bytes();
    }

    fn pull(&self, partitions: Span, is_wanted: impl Fn(u32) -> bool) -> Vec<Block> {
        let splits = self.splits.iter().filter(|(index, _)| is_wanted(*index)).cloned().collect();
        let (side, content) = (Side::Left, Content::Rows);
        let mut section = Section {
            side,
            content,
            level: Default::default(),
            filter: None,
            splits,
            partitions,
            unfinished: None,
        };
        let run_count = section.splits.iter().map(|(_, split)| split.runs.len()).sum();
        let (mut blocks, batch_bytes) =
            (Vec::new(), self.budget.merge_target_for(run_count) as usize);
        while !section.is_done() {
            blocks.extend(
                section.merge_next(&self.runs, batch_bytes, &mut Default::default()).unwrap(),
            );
            assert!(self.runs.read_ahead.memory_bytes() <= self.runs.memory_bytes);
        }
        blocks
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

    /// Pulls every split for each of `tasks`.
    #[cfg(target_os = "linux")]
    fn cost_of(&self, tasks: &[Span]) -> Cost {
        let count = |name: &str| -> f64 {
            let text = std::fs::read_to_string("/proc/thread-self/io").unwrap();
            text.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim().parse().unwrap()
        };
        let names = ["syscr:", "rchar:", "wchar:"];
        let before = names.map(count);
        tasks.iter().for_each(|&task| drop(self.pull(task, |_| true)));
        let [reads, read, written] =
            [0, 1, 2].map(|at| (count(names[at]) - before[at]) / self.run_bytes as f64);
        Cost { reads_per_mb: reads * 1e6, read, written }
    }
}

/// The bytes that serving read and wrote are multiples of the runs' bytes.
#[cfg(target_os = "linux")]
#[derive(Debug)]
struct Cost {
    reads_per_mb: f64,
    read: f64,
    written: f64,
}

fn report(index: u32) -> Scanned {
    Scanned {
        split: SplitId { side: Side::Left, index },
        pass: Span::new(0, 8),
        keys_only: false,
        totals: Default::default(),
        run_bytes: index.into(),
        local_hot_run_bytes: 0,
        heavy: Vec::new(),
    }
}

#[test]
fn scanned_splits_take_memory_from_the_runs_until_they_are_forgotten() {
    let mut sender = Sender::new(budget(MIB / 4, GIB), 8, 10);
    sender.scan(1000).unwrap();
    let (runs, id) = (sender.runs.clone(), |index| SplitId { side: Side::Left, index });
    let (mut served, rows_bytes) = (Served::new(runs.clone(), JobId(1)), runs.memory_for_rows());
    for (index, runs) in sender.splits.drain(..) {
        served.add(&report(index), Arc::into_inner(runs).unwrap());
    }
    assert_eq!(runs.memory_for_rows(), (rows_bytes - 80_000).max(MIB / 8));
    served.remove(id(7));
    served.truncate(300);
    let kept = Vec::from_iter(served.reports().map(|it| it.split.index));
    assert_eq!(kept, Vec::from_iter((0..256).filter(|&index| index != 7)));
    assert!((0..1000).all(|index| served.scan(id(index)).is_some() == kept.contains(&index)));
    assert_eq!(served.count(), 255);
    drop(served);
    assert_eq!(runs.open_joins.used_bytes(), 0);
}

#[test]
fn splits_that_are_kept_cold_yield_the_same_blocks_and_reports() {
    let mut sender = Sender::new(budget(MIB / 4, GIB), 8, 10);
    sender.scan(1000).unwrap();
    let (job, all, is_kept) = (JobId(1), Span::new(0, 8), |index| index % 7 != 0);
    let id = |index| SplitId { side: Side::Left, index };
    let (blocks, mut served) = (sender.pull(all, is_kept), Served::new(sender.runs.clone(), job));
    for (index, runs) in sender.splits.drain(..).rev() {
        served.add(&report(index), Arc::into_inner(runs).unwrap());
    }
    (0..1000).filter(|&it| !is_kept(it)).for_each(|index| served.remove(id(index)));
    assert!(served.reports().eq((0..1000).filter(|&it| is_kept(it)).map(report)));

    let runs = sender.runs.clone();
    let find = |index| Some((index, lock(&runs.served).get(job, id(index))?));
    sender.splits.extend((0..1000).filter_map(find));
    assert!(sender.splits.iter().all(|(index, runs)| runs.scan == u64::from(*index)));
    let warm = sender.splits.iter().filter(|(_, runs)| Arc::strong_count(runs) > 1);
    assert!(warm.count() < 200);
    assert!(sender.pull(all, |_| true) == blocks);
    drop(served);
    assert!((0..1000).all(|index| find(index).is_none()));
}

#[test]
fn spilled_runs_yield_the_same_blocks_for_any_splits_in_any_order() {
    let (unspilled, spilled) = (Sender::with_memory(GIB), Sender::with_memory(6 * MIB));
    assert_eq!(unspilled.counters.total().spilled_bytes, 0);
    let subsets: [fn(u32) -> bool; 3] = [|it| it % 3 == 0, |it| it % 3 != 0, |it| it > 50];
    for is_wanted in subsets {
        for task in spilled.tasks(100, 100) {
            assert!(spilled.pull(task, is_wanted) == unspilled.pull(task, is_wanted), "{task:?}");
        }
    }
    assert!(spilled.counters.total().spilled_bytes > spilled.run_bytes * 5 / 4, "no overflow");
}

#[cfg(target_os = "linux")]
#[test]
fn pulls_in_rough_order_read_each_byte_once_however_many_tasks_there_are() {
    for tasks in [200, 2000] {
        let sender = Sender::with_memory(8 * MIB);
        let cost = sender.cost_of(&sender.tasks(tasks, tasks as usize / 50));
        assert!(cost.reads_per_mb < 4.0 && cost.read < 1.05 && cost.written < 0.02, "{cost:?}");
        assert_eq!(sender.runs.read_ahead.memory_bytes(), 0, "served granules are still cached");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn receivers_that_drift_far_apart_cost_one_more_write_and_not_a_read_of_every_run() {
    let sender = Sender::with_memory(8 * MIB);
    let cost = sender.cost_of(&sender.tasks(500, 250));
    // To read each run for each task would be about 85 reads for each MB.
    assert!(cost.reads_per_mb < 25.0 && cost.read < 3.0 && cost.written < 1.0, "{cost:?}");
}

#[cfg(target_os = "linux")]
#[test]
fn a_repeated_pull_reads_each_spilled_run_once_and_no_further_than_it_wants() {
    let sender = Sender::with_memory(8 * MIB);
    let tasks = sender.tasks(100, 1);
    sender.cost_of(&tasks);
    let cost = sender.cost_of(&Vec::from_iter(tasks.into_iter().step_by(10)));
    assert!(cost.reads_per_mb < 2.5 && cost.read < 0.13 && cost.written == 0.0, "{cost:?}");
}

#[cfg(target_os = "linux")]
#[test]
fn splits_that_are_scanned_in_the_middle_of_the_shuffle_are_read_ahead_too() {
    let mut sender = Sender::with_memory(8 * MIB);
    let tasks = sender.tasks(1000, 20);
    sender.cost_of(&tasks[..500]);
    sender.scan(16).unwrap();
    let cost = sender.cost_of(&tasks[500..]);
    // To read each run for each task would be about 125 reads for each MB.
    assert!(cost.reads_per_mb < 6.0 && cost.read < 0.6 && cost.written < 0.05, "{cost:?}");
}

#[test]
fn overflow_gives_its_scratch_up_to_a_scan_and_only_runs_can_fill_that() {
    let mut sender = Sender::new(budget(4 * MIB, 40 * MIB), 2000, 25_000);
    sender.scan(24).unwrap();
    let free_bytes = sender.runs.scratch.free_bytes();
    let first = Vec::from_iter(
        sender.tasks(20, 20).into_iter().map(|it| sender.pull(it, |at| at % 2 == 0)),
    );
    assert!(sender.runs.scratch.free_bytes() < free_bytes / 2, "there is little overflow");
    sender.scan(12).unwrap();

    let Err(ScanError::Sink(error)) = sender.scan(12) else { panic!("scratch is not full") };
    assert_eq!(error.downcast().ok(), Some(Fault::ScratchFull));
    let is_wanted = |at| at % 2 == 0 && at < 24;
    assert!(
        first.into_iter().eq(sender.tasks(20, 20).into_iter().map(|it| sender.pull(it, is_wanted)))
    );
}

/// Prints a table of `journal/disks.md`, for a sender with `--memory 8GiB` and 17 or 170 GB of runs.
/// It serves 17 GB of them, and then a hundredth of those tasks again.
#[cfg(target_os = "linux")]
#[test]
#[ignore = "a measurement, which takes minutes and 4 GB of memory"]
fn reads_for_each_mb_at_full_size() {
    const RUNS_PER_SPILL: usize = 25;
    let budget = Budget::new(8 * GIB, 16 * GIB, 8);
    for (runs, tasks) in [(250, 1000), (2500, 1000), (250, 25_000), (2500, 25_000), (2500, 75_000)]
    {
        let mut sender = Sender::new(budget, 1 << 20, 1_600_000);
        sender.scan(RUNS_PER_SPILL).unwrap();
        sender.multiply(runs / RUNS_PER_SPILL);
        let all = sender.tasks(tasks, tasks as usize / 100);
        let served = &all[..all.len() * 250 / runs];
        let repeated = Vec::from_iter(served.iter().copied().step_by(100));
        print!("{runs} runs of {} GB in all, {tasks} tasks:", sender.run_bytes / 1_000_000_000);
        for pulls in [served, &repeated] {
            let Cost { reads_per_mb, read, written } = sender.cost_of(pulls);
            let part = pulls.len() as f64 / all.len() as f64;
            print!(" {:.2?}", [reads_per_mb, read, written].map(|it| it / part));
        }
        println!(" (reads a MB, read and written, for first and repeated pulls)");
    }
}

/// Prints a table of `journal/disks.md`. Each sender has 2.6 GB of runs and the memory of
/// `--memory 128MiB`. Run both with `cargo test --release -p lazyjoin-worker reads_for -- --ignored --nocapture`.
#[cfg(target_os = "linux")]
#[test]
#[ignore = "a measurement, which takes minutes"]
fn reads_for_each_mb_against_the_numbers_of_tasks_and_runs() {
    let budget = Budget::new(128 * MIB, 16 * GIB, 2);
    for (runs, tasks) in [(250, 1000), (2500, 1000), (250, 25_000), (2500, 25_000), (2500, 75_000)]
    {
        let mut sender = Sender::new(budget, tasks.max(15_000), 64_000_000 / runs);
        sender.scan(runs).unwrap();
        let Cost { reads_per_mb, read, written } =
            sender.cost_of(&sender.tasks(tasks, tasks as usize / 100));
        println!(
            "{runs} runs, {tasks} tasks: {reads_per_mb:.1} reads a MB, {read:.2} read, {written:.2} written"
        );
    }
}
