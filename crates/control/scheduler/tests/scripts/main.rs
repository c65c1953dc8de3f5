//! A schedule against two workers that are played by hand.

mod refresh;
mod script;
mod sieve;
mod spread;
mod store;

use lazyjoin_ledger::Ledger;
use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Arrival, Heartbeat, JobEvent, RetainedJob, Task, Usage};

use crate::script::{JOB, Script, WORKERS, written};

const SLOW: WorkerId = WORKERS[0];
const QUICK: WorkerId = WORKERS[1];

fn scanned(partitions: u32, local_hot_partitions: u32) -> Script {
    let plain = Partitioning::plain(0, partitions);
    let mut script = Script::new(Partitioning { local_hot_partitions, ..plain });
    script.scan_all();
    script
}

/// A task that a worker has from an earlier leader.
fn held_task(script: &Script, serial: u32, partition: u32) -> Task {
    let cover = Cover { partitions: Span::single(partition), ..script.ledger.extent().whole() };
    let id = SegmentId { job: JOB, serial: serial.into() };
    Task {
        id,
        cover,
        bytes: 10 * MIB,
        result_rows_max: u64::MAX,
        prefers_own_rack: false,
        slice: None,
        twin: None,
    }
}

#[test]
fn a_worker_whose_input_hangs_loses_all_its_splits_and_still_gets_tasks() {
    let mut script = Script::new(Partitioning::plain(0, 8));
    script.hung = Some(SLOW);
    // For half a minute, the other worker does each scan that it is given.
    (0..150).for_each(|_| script.scan_all());
    script.drive(|schedule, _, _| assert_eq!(schedule.scanned_bytes(QUICK), 21 * MIB));
    script.fetch(SLOW);
}

#[test]
fn what_a_leaving_worker_has_scanned_is_scanned_again_only_if_the_join_would_outlast_its_notice() {
    for (seconds, is_scanned_again) in [(0, true), (3600, false)] {
        let mut script = scanned(8, 0);
        script.leaving = Some((SLOW, std::time::Duration::from_secs(seconds)));
        (0..20).for_each(|_| script.tick());
        assert_eq!(!script.scans.is_empty(), is_scanned_again);
        script.drive(|schedule, view, _| assert!(schedule.needs(SLOW, view)));
        let ticks = script.tick_until(|script| !script.scans.is_empty());
        assert!(u64::from(ticks) <= 10 * seconds);
    }
}

#[test]
fn of_two_held_tasks_over_the_same_cells_only_one_is_accepted() {
    for is_second_written in [true, false] {
        let mut script = Script::new(Partitioning::plain(0, 8));
        let [first, second] = [0, 1].map(|serial| held_task(&script, serial, 0));
        let tasks = vec![(first, Some(written())), (second, is_second_written.then(written))];
        let holdings = RetainedJob { job: JOB, pass: script.pass, scanned: vec![], tasks };
        script.drive(|schedule, view, out| schedule.adopt(SLOW, Some(holdings), view, out));
        script.write(SLOW, second);
        assert_eq!(script.ledger.segments().len(), 1);
    }
}

#[test]
fn a_segment_needs_another_copy_once_its_holders_are_on_one_machine() {
    let mut script = Script::new(Partitioning::plain(0, 8));
    script.ledger = Ledger::new(script.ledger.extent(), Redundancy::TwoMachines);
    script.scan_all();
    let task = script.fetch(SLOW);
    script.write(SLOW, task);
    script.tick();
    script.drive(|schedule, view, out| schedule.copied(QUICK, task.id, Ok(()), view, out));
    (0..10).for_each(|_| script.tick());
    assert_eq!((script.ledger.segments().len(), script.is_copying()), (1, false));

    script.move_worker(QUICK, SLOW);
    script.tick_until(Script::is_copying);
}

/// Everything is written but `late`. Returns who is given its cells once they are raced.
fn racers(mut script: Script, late: Task) -> Vec<WorkerId> {
    script.tell(QUICK, JobEvent::ReadyForTask);
    while let Some((worker, task)) = script.tasks.pop() {
        script.write(worker, task);
        script.tell(QUICK, JobEvent::ReadyForTask);
        script.tick();
    }
    let covered: u128 = script.ledger.segments().map(|it| it.segment.cover.cells()).sum();
    assert_eq!(covered + late.cover.cells(), script.ledger.extent().whole().cells());
    WORKERS.into_iter().for_each(|worker| script.tell(worker, JobEvent::ReadyForTask));
    script.tick_until(|script| script.backed_off == [SLOW]);
    assert!(script.tasks.iter().all(|(_, task)| task.cover.overlaps(late.cover)));
    script.tasks.iter().map(|&(worker, _)| worker).collect()
}

#[test]
fn raced_cells_go_to_another_worker() {
    let mut script = scanned(8, 0);
    let late = script.fetch(SLOW);
    assert_eq!(racers(script, late), [QUICK]);
}

#[test]
fn raced_cells_of_a_local_hot_go_to_another_worker() {
    let mut script = scanned(8, 1);
    let late = script.take_task(SLOW).expect("a local hot partitions needs no hunger");
    assert_eq!(racers(script, late), [QUICK]);
}

#[test]
fn an_idle_worker_races_tasks_that_wait_across_a_cut_before_they_are_found_stuck() {
    let mut script = Script::new(Partitioning::plain(0, 2));
    // Two, since a last one would be raced for being overdue.
    let tasks = Vec::from([0, 1].map(|partition| (held_task(&script, partition, partition), None)));
    let holdings = RetainedJob { job: JOB, pass: script.pass, scanned: vec![], tasks };
    script.drive(|schedule, view, out| schedule.adopt(SLOW, Some(holdings), view, out));
    script.scan_all();
    script.tell(QUICK, JobEvent::ReadyForTask);
    assert_eq!(script.tasks, []);

    script.starved = Some(SLOW);
    script.tick_until(|script| script.tasks.iter().any(|&(worker, _)| worker == QUICK));
    assert_eq!(script.backed_off, []);
}

#[test]
fn a_failed_task_does_not_go_straight_back() {
    let mut script = scanned(1, 0);
    let task = script.fetch(SLOW);
    script.tell(SLOW, JobEvent::ReadyForTask);
    script.tell(SLOW, JobEvent::TaskFailed(task.id, Fault::DiskFull));
    assert_eq!(script.tasks, []);
}

/// Lets a join of that worker's stand still, and returns the ticks until it is doubted.
fn stall(script: &mut Script, worker: WorkerId) -> (Task, u32) {
    let task = script.fetch(worker);
    script.backed_off.clear();
    (task, script.tick_until(|script| script.backed_off.contains(&worker)))
}

#[test]
fn stalls_that_were_got_round_do_not_put_off_the_next_doubt() {
    let mut script = scanned(256, 0);
    let waits = [(); 12].map(|()| {
        let (_, ticks) = stall(&mut script, SLOW);
        let task = script.fetch(QUICK);
        script.write(QUICK, task);
        ticks
    });
    assert_eq!(waits, [waits[0]; 12]);
}

#[test]
fn cells_that_stall_everywhere_are_given_longer_although_others_are_accepted() {
    let mut script = scanned(256, 0);
    let (first, first_wait) = stall(&mut script, SLOW);
    let (second, other) = (script.fetch(QUICK), script.fetch(QUICK));
    script.write(QUICK, other);
    let second_wait = script.tick_until(|script| script.backed_off.contains(&QUICK));
    assert!(first.cover.overlaps(second.cover) && second_wait > first_wait);
}

#[test]
fn scratch_that_fills_on_two_workers_at_once_narrows_the_pass_once() {
    let mut script = Script::new(Partitioning::plain(0, 64));
    script.tick();
    let (whole, scans) = (script.pass, script.scans.clone());
    let passes = WORKERS.map(|worker| {
        let &(_, split) = scans.iter().find(|scan| scan.0 == worker).expect("it scans");
        let fault = Fault::ScratchFull;
        script.tell(worker, JobEvent::ScanFailed { split, pass: whole, fault });
        script.tick();
        script.pass
    });
    assert!(passes[0].len() < whole.len());
    assert_eq!(passes[1], passes[0]);
}

#[test]
fn work_is_not_passed_round_for_ever_by_disks_that_seem_slow_in_turn() {
    let mut script = scanned(8, 0);
    let is_taken_back = |round: usize| {
        let worker = WORKERS[round % 2];
        script.slow_disk = Some(WORKERS[1 - round % 2]);
        (0..20).for_each(|_| script.tick());
        let task = script.fetch(worker);
        script.slow_disk = Some(worker);
        (0..100).for_each(|_| script.tick());
        let mut is_open = false;
        script.drive(|schedule, _, _| is_open = schedule.is_with(worker, task.id));
        !is_open
    };
    let rounds = (0..100).map(is_taken_back).take_while(|&it| it).count();
    assert!((4..40).contains(&rounds), "it was taken back {rounds} times");
}

#[test]
fn the_last_task_is_not_passed_round_for_ever_by_links_that_crawl_once_they_have_it() {
    let mut script = Script::new(Partitioning::plain(0, 1));
    let mut task = held_task(&script, 0, 0);
    let holdings =
        RetainedJob { job: JOB, pass: script.pass, scanned: vec![], tasks: vec![(task, None)] };
    script.drive(|schedule, view, out| schedule.adopt(SLOW, Some(holdings), view, out));
    script.scan_all();
    let is_passed_on = |round: usize| {
        let (worker, other) = (WORKERS[round % 2], WORKERS[1 - round % 2]);
        let interval = std::time::Duration::from_millis(100);
        for _ in 0..40 {
            script.fleet.set_now(script.fleet.now() + interval);
            for (worker, work) in [(worker, 1000), (other, 100_000)] {
                let downloads = Usage { work, busy: interval };
                script
                    .fleet
                    .hear(worker, &Heartbeat { interval, downloads, ..Heartbeat::default() });
            }
            script.fleet.tick();
        }
        script.tell(other, JobEvent::ReadyForTask);
        script.drive(|schedule, view, out| schedule.review(view, out));
        let mut is_open = false;
        script.drive(|schedule, _, _| is_open = schedule.is_with(worker, task.id));
        while let Some(next) = script.take_task(other) {
            task = next;
            script.tell(other, JobEvent::ReadyForTask);
        }
        !is_open
    };
    assert_eq!((0..100).map(is_passed_on).take_while(|&it| it).count(), 2);
}

#[test]
fn a_copy_that_has_arrived_is_left_alone_while_it_moves_up_in_the_queue_of_its_disk() {
    for step in [1, 0] {
        let mut script = Script::new(Partitioning::plain(0, 8));
        script.ledger = Ledger::new(script.ledger.extent(), Redundancy::TwoMachines);
        script.scan_all();
        let task = script.fetch(QUICK);
        script.write(QUICK, task);
        for tick in 0..300 {
            let progress = vec![Arrival { id: task.id, fraction: 1.0, bytes: KIB + tick * step }];
            let heartbeat = Heartbeat { progress, ..Heartbeat::default() };
            script.drive(|schedule, view, _| schedule.hear(SLOW, &heartbeat, view));
            script.tick();
        }
        assert_eq!(script.backed_off.contains(&SLOW), step == 0);
    }
}

#[test]
fn an_outranked_join_begins_no_work_and_keeps_what_it_has_begun() {
    let mut script = Script::new(Partitioning::plain(0, 8));
    let outrank = |script: &mut Script, is_outranked| {
        script.drive(|schedule, _, _| schedule.set_outranked(is_outranked));
        script.tick();
    };
    outrank(&mut script, true);
    assert!(script.scans.is_empty());
    outrank(&mut script, false);
    script.scan_all();
    let begun = script.fetch(QUICK);

    outrank(&mut script, true);
    script.tell(QUICK, JobEvent::ReadyForTask);
    script.write(QUICK, begun);
    script.tick();
    assert_eq!((script.ledger.segments().len(), script.tasks.len()), (1, 0));
    outrank(&mut script, false);
    assert_eq!(script.tasks.len(), 1);
}
