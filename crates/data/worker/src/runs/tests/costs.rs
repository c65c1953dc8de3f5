//! Pulls in several orders with little memory, and counts the reads that the kernel sees.

use std::collections::HashMap;
use std::sync::Arc;

use lazyjoin_budget::Budget;
use lazyjoin_model::{BlockLevel, FileStats, GIB, MIB, Span};

use super::Sender;
use crate::runs::write_buffer::RunPlace;
use crate::runs::{RunSlot, SplitRuns};

/// The bytes that serving read and wrote are multiples of the runs' bytes.
#[derive(Debug)]
struct Cost {
    reads_per_mb: f64,
    read: f64,
    written: f64,
}

impl Sender {
    /// Spills all runs, and then serves them as if each had been scanned so many times. Only their place on
    /// disk is shared, so a sender can have far more runs than this machine has room for.
    fn multiply(&mut self, copies: u32) {
        let runs = &*self.runs;
        runs.write_buffer.spill_all(runs);
        let (scanned, mut index) = (std::mem::take(&mut self.splits), 0..);
        for _ in 0..copies {
            let mut twins = HashMap::new();
            let mut twin = |slot: &Arc<RunSlot>| {
                let RunPlace::Scratch { spilled, source } = slot.place() else { unreachable!() };
                let twin = twins.entry(Arc::as_ptr(&spilled)).or_insert_with(|| spilled.twin(runs));
                RunSlot::new(RunPlace::Scratch { spilled: twin.clone(), source })
            };
            for ((_, split), index) in scanned.iter().zip(&mut index) {
                let (resolved, runs) =
                    (split.resolved.clone(), split.runs.iter().map(&mut twin).collect());
                self.splits.push((index, Arc::new(SplitRuns { resolved, runs, ..**split })));
            }
        }
        self.run_bytes *= u64::from(copies);
    }

    /// Pulls every split for each of `tasks`.
    fn cost_of(&self, tasks: &[Span]) -> Cost {
        self.cost_of_work(|| tasks.iter().for_each(|&task| drop(self.pull(task, |_| true))))
    }

    fn cost_of_work(&self, work: impl FnOnce()) -> Cost {
        let count = |name: &str| -> f64 {
            let text = std::fs::read_to_string("/proc/thread-self/io").unwrap();
            text.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim().parse().unwrap()
        };
        let names = ["syscr:", "rchar:", "wchar:"];
        let before = names.map(count);
        work();
        let [reads, read, written] =
            [0, 1, 2].map(|at| (count(names[at]) - before[at]) / self.run_bytes as f64);
        Cost { reads_per_mb: reads * 1e6, read, written }
    }
}

#[test]
fn pulls_in_rough_order_read_each_byte_once_however_many_tasks_there_are() {
    for tasks in [200, 2000] {
        let sender = Sender::with_memory(8 * MIB);
        let cost = sender.cost_of(&sender.tasks(tasks, tasks as usize / 50));
        assert!(cost.reads_per_mb < 4.0 && cost.read < 1.05 && cost.written < 0.02, "{cost:?}");
        assert_eq!(sender.runs.divisions.memory.used_bytes(), 0, "served rows are still kept");
    }
}

#[test]
fn receivers_that_drift_far_apart_cost_one_more_write_and_not_a_read_of_every_run() {
    let sender = Sender::with_memory(8 * MIB);
    let cost = sender.cost_of(&sender.tasks(500, 250));
    // To read each run for each task would be about 85 reads for each MB.
    assert!(cost.reads_per_mb < 25.0 && cost.read < 3.0 && cost.written < 1.0, "{cost:?}");
}

#[test]
fn a_repeated_pull_reads_each_spilled_run_once_and_no_further_than_it_wants() {
    let sender = Sender::with_memory(8 * MIB);
    let tasks = sender.tasks(100, 1);
    sender.cost_of(&tasks);
    let cost = sender.cost_of(&Vec::from_iter(tasks.into_iter().step_by(10)));
    assert!(cost.reads_per_mb < 2.5 && cost.read < 0.13 && cost.written == 0.0, "{cost:?}");
}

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
fn receivers_that_follow_the_scan_at_their_own_pace_share_its_divisions() {
    let sender = Sender::with_memory(24 * MIB);
    let cost = sender.cost_of_work(|| {
        for (task, pace) in
            sender.tasks(500, 1).into_iter().zip([16, 32, 64, 16].into_iter().cycle())
        {
            (0..64 / pace).for_each(|step| drop(sender.pull(task, |index| index / pace == step)));
        }
    });
    // A spilled run that has splits of two steps is read for both.
    assert!(cost.read < 2.0 && cost.written < 0.02, "{cost:?}");
}

/// Prints a table of `journal/two-levels.md`. `MEASURED_FILE` names a file of the testbed's table `scans`, which
/// is scanned over and over. `MEASURED_LINES=07` would choose the first line and the last.
/// Run it with `cargo test --release -p lazyjoin-worker cost_of_a_row -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement, which takes minutes and 2 GB of memory and 5 GB of disk"]
fn the_cost_of_a_row_against_the_number_of_partitions() {
    let path = std::env::var("MEASURED_FILE").unwrap();
    let nanoseconds = || -> f64 {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        text.split(' ').next().unwrap().parse().unwrap()
    };
    let full_size =
        [1024, 1 << 14, 1 << 17, 1 << 20].map(|partitions| (8 * GIB, partitions, 5, 32));
    let cases = [256, 1024, 2048, 13_834].map(|partitions| (128 * MIB, partitions, 1, 3));
    for (at, (memory_bytes, partitions, gib, copies)) in
        cases.into_iter().chain(full_size).enumerate()
    {
        if std::env::var("MEASURED_LINES").is_ok_and(|it| !it.contains(&at.to_string())) {
            continue;
        }
        let (budget, folder) =
            (Budget::new(memory_bytes, 16 * GIB, 8), tempfile::tempdir().unwrap());
        let mut sender = Sender::of_file(budget, partitions, (path.as_ref(), "parcel_id"), folder);
        sender.scan_bytes = budget.scan_bytes() as usize;
        let FileStats { bytes, rows, .. } = sender.file.1.stats;
        let began = nanoseconds();
        sender.scan((gib * GIB / bytes) as usize).unwrap();
        let rows = (gib * GIB / bytes * rows) as f64;
        let (row_bytes, scan) = (sender.run_bytes as f64 / rows, (nanoseconds() - began) / rows);
        let mut line = format!(
            "{partitions} partitions in {} MiB: scan {scan:.0} ns, {row_bytes:.1} bytes",
            memory_bytes / MIB
        );

        sender.multiply(copies);
        let tasks = sender.tasks(partitions.min((sender.run_bytes / 1_800_000) as u32), 8);
        let half_gib = tasks.chunks((tasks.len() / copies as usize / gib as usize / 2).max(1));
        for (level, tasks) in [sender.level, BlockLevel::Dense].into_iter().zip(half_gib) {
            let (began, mut sent_rows, mut sent_bytes) = (nanoseconds(), 0.0, 0.0);
            sender.level = level;
            let cost = sender.cost_of_work(|| {
                for block in tasks.iter().flat_map(|&task| sender.pull(task, |_| true)) {
                    sent_rows += f64::from(block.rows);
                    sent_bytes += block.bytes.len() as f64;
                }
            });
            let part = sent_rows / rows / f64::from(copies);
            let [reads, read, written] =
                [cost.reads_per_mb, cost.read, cost.written].map(|it| it / part);
            let (serve, row_bytes) = ((nanoseconds() - began) / sent_rows, sent_bytes / sent_rows);
            line += &format!(
                "; serve {serve:.0} ns, {row_bytes:.1} bytes, {reads:.1} reads a MB, {read:.2} read, {written:.2} written"
            );
        }
        println!("{line}");
    }
}
