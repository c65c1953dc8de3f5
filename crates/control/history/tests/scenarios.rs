//! Made-up scenarios, and what their job histories must say.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_history::{
    Condition, HistoryRecorder, HistoryStore, JobHistory, Kind, LinkSnapshot, Snapshot,
    WorkerSnapshot,
};
use lazyjoin_model::{Incarnation, JobId, Timestamp, WorkerId};

const RATE: u64 = 125_000_000;
const START: Timestamp = Timestamp(1_800_000_000_000);

struct Scenario {
    recorder: HistoryRecorder,
    snapshot: Snapshot,
    now: Timestamp,
    saves: Vec<JobHistory>,
}

impl Scenario {
    fn new(workers: usize, deadline_seconds: u64) -> Scenario {
        let workers = vec![seen(1.0); workers];
        let snapshot =
            Snapshot { workers, typical_bytes_per_second: Some(RATE), ..Snapshot::default() };
        let deadline = Some(START + Duration::from_secs(deadline_seconds));
        let recorder = HistoryRecorder::new(JobId(1), deadline, None, START);
        Scenario { recorder, snapshot, now: START, saves: Vec::new() }
    }

    /// Each second, every worker gets all that its link carries from its neighbour.
    fn run(&mut self, seconds: u32, gain_per_second: f64) {
        let workers = self.snapshot.workers.len();
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            self.snapshot.fraction += gain_per_second;
            for (to, seen) in (0..).zip(&self.snapshot.workers) {
                let bytes = seen.and_then(|it| it.inbound.bytes_per_second).unwrap_or(0);
                let from = WorkerId((to + 1) % workers as u32);
                self.recorder.count_flow(from, WorkerId(to), bytes, workers);
            }
            if self.recorder.is_snapshot_due(self.now) {
                self.recorder.snapshot(self.now, &self.snapshot);
            }
            self.saves.extend(self.recorder.save(self.now));
        }
    }

    fn kinds(&self) -> Vec<Kind> {
        self.recorder.job_history().incidents.kept.iter().map(|it| it.kind).collect()
    }

    fn seconds_left(&self) -> Option<u64> {
        Some(self.recorder.job_history().expected_at()?.since(self.now).as_secs())
    }
}

fn seen(inbound_speed: f64) -> Option<WorkerSnapshot> {
    let measured = |speed| LinkSnapshot {
        bytes_per_second: Some((RATE as f64 * speed) as u64),
        is_slow: speed < 0.65,
    };
    Some(WorkerSnapshot {
        incarnation: Incarnation(0),
        inbound: measured(inbound_speed),
        outbound: measured(1.0),
    })
}

fn bytes(value: &impl serde::Serialize) -> usize {
    postcard::to_stdvec(value).unwrap().len()
}

#[test]
fn a_worker_that_dies_before_the_first_snapshot_is_reported_as_lost() {
    let mut scenario = Scenario::new(3, 7200);
    (0..2).for_each(|worker| scenario.recorder.add_worker(WorkerId(worker)));
    // The third was down before the join started, so the join has not lost it.
    scenario.snapshot.workers[1..].fill(None);
    scenario.run(5, 0.1);
    let workers = &scenario.recorder.job_history().workers;
    assert_eq!(Vec::from_iter(workers.iter().map(|it| it.absent_millis > 0)), [false, true, false]);
}

#[test]
fn the_history_of_a_year_of_troubled_joins_on_a_thousand_workers_is_bounded() {
    let mut scenario = Scenario::new(1000, 7200);
    scenario.run(10, 1e-4);
    scenario.snapshot.workers[500] = None;
    for period in 0..240 {
        for worker in (0..1000).step_by(7) {
            scenario.snapshot.workers[worker] =
                seen(if (period + worker) % 2 == 0 { 0.1 } else { 1.0 });
        }
        let detail = "é".repeat(period);
        scenario.recorder.note(scenario.now, Kind::BackedOff, Some(WorkerId(1)), &detail);
        scenario.run(30, 1e-4);
    }
    let last = scenario.recorder.job_history().compact();
    assert!(last.incidents.dropped > 0 && scenario.kinds().contains(&Kind::WorkerLost));
    assert_eq!(last.workers[500].inbound.strip.last().unwrap().condition, Condition::Absent);

    // However often the columns were paired, no byte is lost.
    let received: u64 = last.workers.iter().map(|worker| worker.inbound.bytes).sum();
    assert_eq!(last.columns.iter().map(|column| column.bytes).sum::<u64>(), received);
    let link = &last.workers[500].inbound;
    assert_eq!(link.strip.iter().map(|cell| cell.kib).sum::<u64>(), link.bytes / 1024);

    let (logged, last) = (scenario.saves.iter().map(bytes).sum::<usize>(), Arc::new(last));
    let mut store = HistoryStore::default();
    (0..1000).for_each(|job| store.write(JobId(job), format!("nightly-{job}"), last.clone()));
    println!(
        "{} B, {} saves of {logged} B in all, history store {} B",
        bytes(&last),
        scenario.saves.len(),
        bytes(&store)
    );
    assert!(bytes(&last) < 64_000 && logged < 4_000_000 && bytes(&store) < 2_500_000);
    assert_eq!(store.get(JobId(970)).unwrap().workers.len(), 1000);
    assert_eq!(store.get(JobId(634)).unwrap().lost_workers, 1);
}

#[test]
fn a_link_is_reported_as_slow_only_if_its_rate_falls_far_or_for_long() {
    let mut scenario = Scenario::new(4, 1000);
    scenario.run(2, 0.0);
    for (speed, seconds, slow_links) in
        [(0.5, 5, 0), (1.0, 5, 0), (0.1, 5, 1), (1.0, 5, 0), (0.5, 20, 1)]
    {
        scenario.snapshot.workers[1] = seen(speed);
        scenario.run(seconds, 0.001);
        assert_eq!(scenario.recorder.job_history().last_column().unwrap().slow_links, slow_links);
    }
    assert_eq!(scenario.kinds(), [Kind::SlowInbound, Kind::LinkRecovered, Kind::SlowInbound]);
}

#[test]
fn the_forecast_follows_recent_progress_when_the_links_promise_too_much() {
    let mut scenario = Scenario::new(4, 200);
    scenario.snapshot.time_left = Some(Duration::from_secs(50));
    scenario.run(50, 0.01);
    assert_eq!((scenario.seconds_left(), scenario.recorder.is_late()), (Some(50), false));

    // Lost work does not lower the rate of progress.
    scenario.snapshot.fraction -= 0.1;
    scenario.run(10, 0.01);
    assert!(scenario.seconds_left().unwrap() <= 51 && !scenario.recorder.is_late());

    scenario.run(50, 0.001);
    assert!(scenario.seconds_left().unwrap().abs_diff(450) < 5 && scenario.recorder.is_late());

    scenario.snapshot.is_computing = true;
    scenario.run(20, 0.0);
    assert!(!scenario.recorder.is_stalled());
    scenario.snapshot.is_computing = false;
    scenario.run(20, 0.0);
    assert!(scenario.recorder.is_stalled() && scenario.recorder.is_late());
    assert_eq!(scenario.seconds_left(), None);
}

#[test]
fn a_forecast_made_during_the_scan_does_not_mark_the_join_late() {
    let mut scenario = Scenario::new(4, 100);
    (scenario.snapshot.is_scanning, scenario.snapshot.time_left) =
        (true, Some(Duration::from_secs(150)));
    scenario.run(2, 0.01);
    assert_eq!(scenario.seconds_left(), None);
    scenario.run(10, 0.01);
    assert_eq!((scenario.seconds_left(), scenario.recorder.is_late()), (Some(150), false));
    scenario.snapshot.is_scanning = false;
    scenario.run(5, 0.01);
    assert_eq!(scenario.kinds(), [Kind::Late]);
}

#[test]
fn a_new_leader_carries_on_though_its_clock_is_behind_and_its_workers_are_late() {
    let mut scenario = Scenario::new(4, 1000);
    scenario.snapshot.workers[2] = seen(0.1);
    scenario.run(100, 0.001);
    let saved = scenario.saves.pop().unwrap();
    let bytes = saved.workers[0].inbound.bytes;

    scenario.now = START + Duration::from_secs(30);
    scenario.recorder = HistoryRecorder::new(JobId(1), None, Some(saved), scenario.now);
    scenario.snapshot.workers[0] = None;
    scenario.run(4, 0.001);
    scenario.snapshot.workers[0] = seen(1.0);
    scenario.run(10, 0.001);
    let job_history = scenario.recorder.job_history();
    assert_eq!(scenario.kinds(), [Kind::SlowInbound, Kind::NewLeader]);
    assert_eq!(job_history.workers[0].inbound.bytes, bytes + 10 * RATE);
    assert!(
        job_history
            .columns
            .iter()
            .filter(|it| it.seen_millis > 0)
            .is_sorted_by_key(|it| it.at_millis)
    );
}
