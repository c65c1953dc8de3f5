//! Data for the page: an invented join on 1,000 workers, recorded by the real history recorder.

use std::time::Duration;

use lazyjoin_history::{HistoryRecorder, Kind, LinkSnapshot, Snapshot, WorkerSnapshot};
use lazyjoin_model::{
    Address, Incarnation, JobId, Sides, Site, Timestamp, Traffic, WorkerId, WorkerState,
};
use lazyjoin_protocol::client::{Phase, WorkerStatus};
use lazyjoin_protocol::overview::{JoinDetails, JoinState, JoinSummary, Overview};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const WORKERS: u32 = 1000;
const BYTES_PER_SECOND: f64 = 118e6;
const START: Timestamp = Timestamp(1_798_765_200_000);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const LENGTH: Duration = Duration::from_secs(97 * 60);
const ALLOWED: Duration = Duration::from_secs(120 * 60);

pub fn address(worker: u32) -> Address {
    Address(format!("10.8.{}.{}:7401", worker / 20, worker % 20 + 10))
}

/// A worker's inbound and outbound speed as fractions of the full rate, or `None` once it is lost.
/// One rack and thirty other workers turn slow, and then three workers die.
fn speeds(worker: u32, minute: u64) -> Option<[f64; 2]> {
    let is_slow = (worker / 20 == 31 && minute >= 24)
        || (worker % 20 == worker / 20 * 7 % 20
            && worker < 600
            && minute >= u64::from(worker) / 15);
    let is_lost =
        [(101, 38), (702, 52), (703, 52)].iter().any(|it| worker == it.0 && minute >= it.1);
    let outbound = if worker / 20 == 31 && is_slow { 0.1 } else { 1.0 };
    (!is_lost).then_some([if is_slow { 0.1 } else { 1.0 }, outbound])
}

pub fn overview(age: Duration) -> Overview {
    let (mut random, mut look) = (StdRng::seed_from_u64(1), Snapshot::default());
    let mut history_recorder = HistoryRecorder::new(JobId(1), Some(START + ALLOWED), None, START);
    history_recorder.note(START, Kind::PopularKeys, None, "8192 keys");
    for elapsed in (1..).map(|looks| SAMPLE_INTERVAL * looks).take_while(|&elapsed| elapsed <= age)
    {
        let minute = elapsed.as_secs() / 60;
        let speeds = Vec::from_iter((0..WORKERS).map(|worker| speeds(worker, minute)));
        let senders = Vec::from_iter(
            (0..WORKERS).filter(|&it| speeds[it as usize].is_some_and(|it| it[1] == 1.0)),
        );
        let earlier = std::mem::take(&mut look.workers);
        for (worker, speeds) in (0..).zip(speeds) {
            let mut gauge = |speed: f64| LinkSnapshot {
                bytes_per_second: Some(
                    (BYTES_PER_SECOND * speed * random.random_range(0.9..1.0)) as u64,
                ),
                is_slow: speed < 1.0,
            };
            let sighting = speeds.map(|it| WorkerSnapshot {
                incarnation: Incarnation(0),
                inbound: gauge(it[0]),
                outbound: gauge(it[1]),
            });
            let bytes = sighting.and_then(|it| it.inbound.bytes_per_second).unwrap_or(0)
                * SAMPLE_INTERVAL.as_secs();
            let from = WorkerId(senders[random.random_range(0..senders.len())]);
            history_recorder.count_flow(from, WorkerId(worker), bytes, WORKERS as usize);
            let is_slow = |it: &Option<WorkerSnapshot>| it.map(|it| it.inbound.is_slow);
            let has_turned =
                earlier.get(worker as usize).is_some_and(|it| is_slow(it) != is_slow(&sighting));
            look.moves += 6 * u64::from(has_turned);
            look.traffic +=
                Traffic { shuffled_bytes: bytes, resent_bytes: bytes / 200, ..Traffic::default() };
            look.workers.push(sighting);
        }
        look.fraction = elapsed.div_duration_f64(LENGTH);
        look.time_left = Some(LENGTH - elapsed);
        look.typical_bytes_per_second = Some(BYTES_PER_SECOND as u64);
        look.hot_partitions = if minute >= 11 { vec![0.014, 0.003] } else { Vec::new() };
        history_recorder.snapshot(START + elapsed, &look);
    }

    let job_history = history_recorder.job_history().compact();
    let summary = JoinSummary {
        state: JoinState::Running,
        fraction: look.fraction as f32,
        expected_at: job_history.expected_at(),
        ended_at: None,
        slow_links: job_history.slow_links,
        lost_workers: job_history.lost_workers,
        ..past_join(0, &mut random)
    };
    let workers = (0..).zip(&look.workers).map(|(worker, sighting)| WorkerStatus {
        build: None,
        id: WorkerId(worker),
        address: address(worker),
        site: Site {
            machine: address(worker).0,
            rack: Some(format!("rack-{}", worker / 20)),
            ..Site::default()
        },
        state: if sighting.is_some() { WorkerState::Up } else { WorkerState::Down },
        is_retiring: false,
        has_stopped: false,
        sends_slowly: false,
        inbound_bytes_per_second: None,
        outbound_bytes_per_second: None,
    });
    let joins = [summary.clone()]
        .into_iter()
        .chain((1..400).map(|ago| past_join(ago, &mut random)))
        .collect();
    let (phase, job_history) = (Some(Phase::Shuffling), Some(job_history));
    Overview {
        now: START + age,
        leader: Address("10.8.250.1:7400".into()),
        workers: workers.collect(),
        joins,
        details: Some(JoinDetails {
            resources: Default::default(),
            statement: None,
            stages: Vec::new(),
            summary,
            phase,
            obstacles: Vec::new(),
            warnings: Vec::new(),
            job_history,
        }),
    }
}

fn past_join(days_ago: u64, random: &mut StdRng) -> JoinSummary {
    let started_at = Timestamp(START.0 - days_ago * 24 * 3600 * 1000);
    let length = LENGTH.mul_f64(if days_ago == 4 { 1.3 } else { random.random_range(0.9..1.05) });
    JoinSummary {
        name: format!("nightly-{}", 400 - days_ago),
        tables: Sides { left: "scans".into(), right: "parcels".into() },
        into: "enriched".into(),
        how: "inner".into(),
        placement: "lazy".into(),
        state: JoinState::Committed,
        fraction: 1.0,
        deadline: Some(started_at + ALLOWED),
        is_late: false,
        started_at: Some(started_at),
        expected_at: None,
        ended_at: Some(started_at + length),
        rows: 1 << 40,
        bytes: random.random_range(270..290) << 40,
        slow_links: random.random_range(0..60),
        lost_workers: random.random_range(0..3),
    }
}
