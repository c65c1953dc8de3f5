//! Whatever becomes of the divisions, a pull gets the rows that it would get from runs with no bands.

use std::os::unix::fs::FileExt;

use lazyjoin_model::{GIB, MIB, Span};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::ScanError;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Sender, budget};

const PARTITIONS: u32 = 4000;
const SPLITS: u32 = 24;

/// It has about 24 MB of runs.
fn with_bands(memory_bytes: u64, scratch_bytes: u64) -> Sender {
    let mut sender = Sender::new(budget(memory_bytes, scratch_bytes), PARTITIONS, 25_000);
    sender.scan(SPLITS as usize).unwrap();
    assert!(sender.splits[0].1.runs[0].bands().count() > 0);
    sender
}

/// The same rows, which are neither pooled nor spilled.
fn plain() -> Sender {
    let mut sender = Sender::new(budget(GIB, GIB), PARTITIONS, 25_000);
    sender.scan_bytes = 256 << 20;
    sender.scan(SPLITS as usize).unwrap();
    assert_eq!(sender.splits[0].1.runs[0].bands().count(), 0);
    assert_eq!(sender.counters.total().spilled_bytes, 0);
    sender
}

fn assert_alike(senders: [&Sender; 2], task: Span, is_wanted: impl Fn(u32) -> bool + Copy) {
    let [one, other] = senders.map(|it| it.contents(it.pull(task, is_wanted)));
    assert_eq!(one, other, "{task:?}");
}

#[test]
fn any_splits_yield_the_same_rows_in_any_order() {
    let (plain, sender) = (plain(), with_bands(3 * MIB, GIB));
    let spilled_bytes = sender.counters.total().spilled_bytes;
    let subsets: [fn(u32) -> bool; 4] =
        [|it| it % 3 == 0, |it| it % 3 != 0, |it| it > 18, |_| true];
    for is_wanted in subsets {
        sender.shelf.clear();
        for task in sender.tasks(130, 130) {
            assert_alike([&plain, &sender], task, is_wanted);
        }
    }
    assert!(sender.counters.total().spilled_bytes > spilled_bytes * 3 / 2, "no division spilled");
}

#[test]
fn pulls_that_race_overlap_repeat_and_give_up_get_their_own_rows() {
    let plain = plain();
    for (memory_bytes, is_scratch_full) in [(GIB, false), (2 * MIB, false), (MIB, true)] {
        let sender = Sender { threads: 4, ..with_bands(memory_bytes, GIB) };
        let quota = sender.runs.scratch_quota();
        let _taken = quota.charge(if is_scratch_full { quota.free_bytes() } else { 0 });
        let receive = |seed| {
            let mut random = StdRng::seed_from_u64(seed);
            for turn in 0..60 {
                let start = turn * 20 + random.random_range(0..100);
                let task = Span::new(start, start + random.random_range(1..60));
                // As during a scan, the splits come in a few steps.
                let edge = random.random_range(0..4) * 6;
                assert_alike([&plain, &sender], task, |index| index >= edge);
                if edge > 0 {
                    assert_alike([&plain, &sender], task, |index| index < edge);
                }
                let mut abandoned = sender.section(Span::single(start + 200), |_| true);
                abandoned.next(&sender.runs, 16 << 10, &mut Default::default()).unwrap();
                match random.random_range(0..20) {
                    0 => sender.shelf.clear(),
                    1 => sender.runs.divisions.free_scratch(|| false),
                    _ => {}
                }
            }
        };
        std::thread::scope(|scope| {
            (0..sender.threads).for_each(|seed| drop(scope.spawn(move || receive(seed))))
        });
        sender.shelf.clear();
        assert_eq!(sender.runs.divisions.memory.used_bytes(), 0);
    }
}

#[test]
fn a_division_that_nobody_finishes_is_freed() {
    let sender = with_bands(GIB, GIB);
    let mut section = sender.section(Span::single(0), |_| true);
    assert!(section.next(&sender.runs, 16 << 10, &mut Default::default()).unwrap().is_empty());
    assert!(sender.runs.divisions.memory.used_bytes() > 0);
    drop(section);
    assert_eq!(sender.runs.divisions.memory.used_bytes(), 0);
}

#[test]
fn divisions_give_their_scratch_up_to_a_scan_and_only_runs_can_fill_that() {
    let (plain, mut sender) = (plain(), with_bands(4 * MIB, 40 * MIB));
    let free_bytes = sender.runs.scratch.free_bytes();
    let tasks = sender.tasks(400, 400);
    tasks[..100].iter().for_each(|&task| drop(sender.pull(task, |_| true)));
    assert!(sender.runs.scratch.free_bytes() < free_bytes / 2, "few divisions are spilled");
    sender.scan(12).unwrap();

    let Err(ScanError::Sink(error)) = sender.scan(12) else { panic!("scratch is not full") };
    assert_eq!(error.downcast().ok(), Some(Fault::ScratchFull));
    for &task in &tasks[100..150] {
        assert_alike([&plain, &sender], task, |index| index < SPLITS);
    }
}

#[test]
fn a_damaged_division_costs_one_pull_and_a_damaged_run_costs_its_splits() {
    let (plain, sender) = (plain(), with_bands(2 * MIB, GIB));
    let files = walk(sender.folder.path());
    let is_runs =
        |it: &&std::path::PathBuf| it.file_name().unwrap().to_str().unwrap().contains("runs");
    let file =
        std::fs::File::options().write(true).open(files.iter().find(is_runs).unwrap()).unwrap();
    let length = || file.metadata().unwrap().len();
    let runs_bytes = length().next_multiple_of(4096);
    sender
        .tasks(40, 1)
        .iter()
        .for_each(|task| drop(sender.pull(Span::single(task.start), |_| true)));
    file.write_all_at(&vec![0; (length() - runs_bytes) as usize], runs_bytes).unwrap();

    let damage = sender.finish(sender.section(Span::single(1), |_| true)).unwrap_err();
    assert_eq!(damage.scans, []);
    assert_alike([&plain, &sender], Span::single(1), |_| true);

    file.write_all_at(&vec![0; runs_bytes as usize], 0).unwrap();
    sender.shelf.clear();
    let damage = sender.finish(sender.section(Span::single(1), |_| true)).unwrap_err();
    assert_eq!(damage.scans[0], (0, 0));
}

fn walk(folder: &std::path::Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { walk(&path) } else { vec![path] }).collect()
}
