//! A schedule against two workers that are played by hand.

mod script;

use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Claim, JobEvent, JobHoldings};

use crate::script::{JOB, Script, WORKERS, written};

const SLOW: WorkerId = WORKERS[0];
const QUICK: WorkerId = WORKERS[1];

fn scanned(partitions: u32, home_partitions: u32) -> Script {
    let plain = Partitioning::plain(0, partitions);
    let mut script = Script::new(Partitioning { home_partitions, ..plain });
    script.scan_all();
    script
}

/// A claim that a worker has from an earlier leader.
fn held_claim(script: &Script, serial: u32, partition: u32) -> Claim {
    let cover = Cover { partitions: Span::single(partition), ..script.ledger.extent().whole() };
    let id = SegmentId { job: JOB, serial: serial.into() };
    Claim { id, cover, bytes: 10 * MIB, result_rows_max: u64::MAX }
}

#[test]
fn of_two_held_claims_over_the_same_cells_only_one_is_accepted() {
    for is_second_written in [true, false] {
        let mut script = Script::new(Partitioning::plain(0, 8));
        let [first, second] = [0, 1].map(|serial| held_claim(&script, serial, 0));
        let claims = vec![(first, Some(written())), (second, is_second_written.then(written))];
        let holdings = JobHoldings { job: JOB, window: script.window, scanned: vec![], claims };
        script.drive(|schedule, view, out| schedule.adopt(SLOW, Some(holdings), view, out));
        script.write(SLOW, second);
        assert_eq!(script.ledger.segments().len(), 1);
    }
}

/// Everything is written but `late`. Returns who is given its cells once they are raced.
fn racers(mut script: Script, late: Claim) -> Vec<WorkerId> {
    script.tell(QUICK, JobEvent::Hungry);
    while let Some((worker, claim)) = script.claims.pop() {
        script.write(worker, claim);
        script.tell(QUICK, JobEvent::Hungry);
        script.tick();
    }
    let covered: u128 = script.ledger.segments().map(|it| it.segment.cover.cells()).sum();
    assert_eq!(covered + late.cover.cells(), script.ledger.extent().whole().cells());
    WORKERS.into_iter().for_each(|worker| script.tell(worker, JobEvent::Hungry));
    script.tick_until(|script| script.struck == [SLOW]);
    assert!(script.claims.iter().all(|(_, claim)| claim.cover.overlaps(late.cover)));
    script.claims.iter().map(|&(worker, _)| worker).collect()
}

#[test]
fn raced_cells_go_to_another_worker() {
    let mut script = scanned(8, 0);
    let late = script.fetch(SLOW);
    assert_eq!(racers(script, late), [QUICK]);
}

#[test]
fn raced_cells_of_a_home_go_to_another_worker() {
    let mut script = scanned(8, 1);
    let late = script.take_claim(SLOW).expect("a home needs no hunger");
    assert_eq!(racers(script, late), [QUICK]);
}

#[test]
fn an_idle_worker_races_claims_that_wait_across_a_cut_before_they_are_found_stuck() {
    let mut script = Script::new(Partitioning::plain(0, 2));
    // Two, since a last one would be raced for being overdue.
    let claims =
        Vec::from([0, 1].map(|partition| (held_claim(&script, partition, partition), None)));
    let holdings = JobHoldings { job: JOB, window: script.window, scanned: vec![], claims };
    script.drive(|schedule, view, out| schedule.adopt(SLOW, Some(holdings), view, out));
    script.scan_all();
    script.tell(QUICK, JobEvent::Hungry);
    assert_eq!(script.claims, []);

    script.starved = Some(SLOW);
    script.tick_until(|script| script.claims.iter().any(|&(worker, _)| worker == QUICK));
    assert_eq!(script.struck, []);
}

#[test]
fn a_failed_claim_does_not_go_straight_back() {
    let mut script = scanned(1, 0);
    let claim = script.fetch(SLOW);
    script.tell(SLOW, JobEvent::Hungry);
    script.tell(SLOW, JobEvent::ClaimFailed(claim.id, Fault::DiskFull));
    assert_eq!(script.claims, []);
}

/// Lets a join of that worker's stand still, and returns the ticks until it is doubted.
fn stall(script: &mut Script, worker: WorkerId) -> (Claim, u32) {
    let claim = script.fetch(worker);
    script.struck.clear();
    (claim, script.tick_until(|script| script.struck.contains(&worker)))
}

#[test]
fn stalls_that_were_got_round_do_not_put_off_the_next_doubt() {
    let mut script = scanned(256, 0);
    let waits = [(); 12].map(|()| {
        let (_, ticks) = stall(&mut script, SLOW);
        let claim = script.fetch(QUICK);
        script.write(QUICK, claim);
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
    let second_wait = script.tick_until(|script| script.struck.contains(&QUICK));
    assert!(first.cover.overlaps(second.cover) && second_wait > first_wait);
}

#[test]
fn scratch_that_fills_on_two_workers_at_once_narrows_the_window_once() {
    let mut script = Script::new(Partitioning::plain(0, 64));
    script.tick();
    let (whole, scans) = (script.window, script.scans.clone());
    let windows = WORKERS.map(|worker| {
        let &(_, split) = scans.iter().find(|scan| scan.0 == worker).expect("it scans");
        let fault = Fault::ScratchFull;
        script.tell(worker, JobEvent::ScanFailed { split, window: whole, fault });
        script.tick();
        script.window
    });
    assert!(windows[0].len() < whole.len());
    assert_eq!(windows[1], windows[0]);
}
