//! Pulls in several orders with little memory, and counts the reads that the kernel sees.

use lazyjoin_budget::Budget;
use lazyjoin_model::{BlockLevel, GIB, MIB, Span};

use super::Sender;

/// The bytes that serving read and wrote are multiples of the runs' bytes.
#[derive(Debug)]
struct Cost {
    reads_per_mb: f64,
    read: f64,
    written: f64,
}

impl Sender {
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

/// Each has `--memory` in MiB, the partitions, the MB of input, and a divisor for the tasks that are served at each level.
const CASES: &str = "128,256,1500,4 128,2048,1500,4 128,13834,1500,4 8192,1048576,3000,4";

/// Prints a table of `journal/two-levels.md`. `MEASURED_FILE` names a file of the testbed's table `scans`, which
/// is scanned over and over. Run it with `cargo test --release -p lazyjoin-worker cost_of_a_row -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement, which takes minutes"]
fn the_cost_of_a_row_against_the_number_of_partitions() {
    let path = std::env::var("MEASURED_FILE").unwrap();
    let nanoseconds = || -> f64 {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        text.split(' ').next().unwrap().parse().unwrap()
    };
    let cases = std::env::var("CASES").unwrap_or(CASES.into());
    for case in cases.split(' ') {
        let [memory, partitions, megabytes, served] =
            Vec::from_iter(case.split(',').map(|it| it.parse::<u64>().unwrap()))[..]
        else {
            panic!()
        };
        let (budget, partitions) = (Budget::new(memory * MIB, 16 * GIB, 8), partitions as u32);
        let folder = tempfile::tempdir().unwrap();
        let mut sender = Sender::of_file(budget, partitions, (path.as_ref(), "parcel_id"), folder);
        sender.scan_bytes = budget.scan_bytes() as usize;
        let splits = megabytes * 1_000_000 / sender.file.1.stats.bytes;
        let (rows, began) = ((splits * sender.file.1.stats.rows) as f64, nanoseconds());
        sender.scan(splits as usize).unwrap();
        print!(
            "{memory} MiB, {partitions} partitions: {:.1} bytes, scan {:.0} ns",
            sender.run_bytes as f64 / rows,
            (nanoseconds() - began) / rows
        );
        let tasks = sender.tasks((sender.run_bytes / 1_700_000) as u32, 8);
        for (level, tasks) in [sender.level, BlockLevel::Dense]
            .into_iter()
            .zip(tasks.chunks(tasks.len() / served as usize))
        {
            let (began, mut sent) = (nanoseconds(), [0.0; 2]);
            sender.level = level;
            let cost = sender.cost_of_work(|| {
                for block in tasks.iter().flat_map(|&task| sender.pull(task, |_| true)) {
                    sent = [sent[0] + f64::from(block.rows), sent[1] + block.bytes.len() as f64];
                }
            });
            let part = sent[0] / rows;
            let [reads, read, written] =
                [cost.reads_per_mb, cost.read, cost.written].map(|it| it / part);
            print!(
                "; serve {:.0} ns, {:.1} bytes, {reads:.1} reads/MB, {read:.2} read, {written:.2} written",
                (nanoseconds() - began) / sent[0],
                sent[1] / sent[0]
            );
        }
        println!();
    }
}
