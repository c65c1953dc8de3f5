//! Made-up nights, and what their chronicles must say.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_chronicle::{Annals, Chronicle, Chronicler, Condition, Gauge, Kind, Look, Sighting};
use lazyjoin_model::{Incarnation, JobId, Timestamp, WorkerId};

const RATE: u64 = 125_000_000;
const START: Timestamp = Timestamp(1_800_000_000_000);

struct Night {
    chronicler: Chronicler,
    look: Look,
    now: Timestamp,
    saves: Vec<Chronicle>,
}

impl Night {
    fn new(workers: usize, deadline_seconds: u64) -> Night {
        let workers = vec![sighting(1.0); workers];
        let look = Look { workers, typical_bytes_per_second: Some(RATE), ..Look::default() };
        let deadline = Some(START + Duration::from_secs(deadline_seconds));
        let chronicler = Chronicler::new(JobId(1), deadline, None, START);
        Night { chronicler, look, now: START, saves: Vec::new() }
    }

    /// Each second, every worker gets all that its link carries from its neighbour.
    fn run(&mut self, seconds: u32, gain_per_second: f64) {
        let workers = self.look.workers.len();
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            self.look.fraction += gain_per_second;
            for (to, sighting) in (0..).zip(&self.look.workers) {
                let bytes = sighting.and_then(|it| it.inbound.bytes_per_second).unwrap_or(0);
                let from = WorkerId((to + 1) % workers as u32);
                self.chronicler.count_flow(from, WorkerId(to), bytes, workers);
            }
            if self.chronicler.is_look_due(self.now) {
                self.chronicler.look(self.now, &self.look);
            }
            self.saves.extend(self.chronicler.save(self.now));
        }
    }

    fn kinds(&self) -> Vec<Kind> {
        self.chronicler.chronicle().incidents.kept.iter().map(|it| it.kind).collect()
    }

    fn seconds_left(&self) -> Option<u64> {
        Some(self.chronicler.chronicle().expected_at()?.since(self.now).as_secs())
    }
}

fn sighting(inbound_speed: f64) -> Option<Sighting> {
    let gauge = |speed| Gauge {
        bytes_per_second: Some((RATE as f64 * speed) as u64),
        is_slow: speed < 0.65,
    };
    Some(Sighting {
        incarnation: Incarnation(0),
        inbound: gauge(inbound_speed),
        outbound: gauge(1.0),
    })
}

fn bytes(value: &impl serde::Serialize) -> usize {
    postcard::to_stdvec(value).unwrap().len()
}

#[test]
fn a_year_of_wild_nights_on_a_thousand_workers_is_bounded() {
    let mut night = Night::new(1000, 7200);
    night.run(10, 1e-4);
    night.look.workers[500] = None;
    for spell in 0..240 {
        for worker in (0..1000).step_by(7) {
            night.look.workers[worker] =
                sighting(if (spell + worker) % 2 == 0 { 0.1 } else { 1.0 });
        }
        night.chronicler.note(night.now, Kind::Struck, Some(WorkerId(1)), &"é".repeat(spell));
        night.run(30, 1e-4);
    }
    let last = night.chronicler.finish(night.now);
    assert!(last.incidents.dropped > 0 && night.kinds().contains(&Kind::WorkerLost));
    assert_eq!(last.workers[500].inbound.strip.last().unwrap().condition, Condition::Absent);

    // However often the columns were paired, no byte is lost.
    let received: u64 = last.workers.iter().map(|worker| worker.inbound.bytes).sum();
    assert_eq!(last.columns.iter().map(|column| column.bytes).sum::<u64>(), received);
    let link = &last.workers[500].inbound;
    assert_eq!(link.strip.iter().map(|cell| cell.kib).sum::<u64>(), link.bytes / 1024);

    let (logged, last) = (night.saves.iter().map(bytes).sum::<usize>(), Arc::new(last));
    let mut annals = Annals::default();
    (0..1000).for_each(|job| annals.write(JobId(job), format!("nightly-{job}"), last.clone()));
    println!(
        "{} B, {} saves of {logged} B in all, annals {} B",
        bytes(&last),
        night.saves.len(),
        bytes(&annals)
    );
    assert!(bytes(&last) < 64_000 && logged < 4_000_000 && bytes(&annals) < 2_500_000);
    assert_eq!(annals.get(JobId(970)).unwrap().workers.len(), 1000);
    assert_eq!(annals.get(JobId(634)).unwrap().lost_workers, 1);
}

#[test]
fn a_dip_is_passed_over_but_a_crawl_and_a_lasting_slowness_are_not() {
    let mut night = Night::new(4, 1000);
    night.run(2, 0.0);
    for (speed, seconds, slow_links) in
        [(0.5, 5, 0), (1.0, 5, 0), (0.1, 5, 1), (1.0, 5, 0), (0.5, 20, 1)]
    {
        night.look.workers[1] = sighting(speed);
        night.run(seconds, 0.001);
        assert_eq!(night.chronicler.chronicle().last_column().unwrap().slow_links, slow_links);
    }
    assert_eq!(night.kinds(), [Kind::SlowInbound, Kind::LinkRecovered, Kind::SlowInbound]);
}

#[test]
fn the_forecast_follows_the_pace_when_the_links_promise_too_much() {
    let mut night = Night::new(4, 200);
    night.look.time_left = Some(Duration::from_secs(50));
    night.run(50, 0.01);
    assert_eq!((night.seconds_left(), night.chronicler.is_late()), (Some(50), false));

    // Lost work is not a loss of pace.
    night.look.fraction -= 0.1;
    night.run(10, 0.01);
    assert!(night.seconds_left().unwrap() <= 51 && !night.chronicler.is_late());

    night.run(50, 0.001);
    assert!(night.seconds_left().unwrap().abs_diff(450) < 5 && night.chronicler.is_late());

    night.look.is_computing = true;
    night.run(20, 0.0);
    assert!(!night.chronicler.is_stalled());
    night.look.is_computing = false;
    night.run(20, 0.0);
    assert!(night.chronicler.is_stalled() && night.chronicler.is_late());
    assert_eq!(night.seconds_left(), None);
}

#[test]
fn a_forecast_made_during_the_scan_is_doubted() {
    let mut night = Night::new(4, 100);
    (night.look.is_scanning, night.look.time_left) = (true, Some(Duration::from_secs(150)));
    night.run(2, 0.01);
    assert_eq!(night.seconds_left(), None);
    night.run(10, 0.01);
    assert_eq!((night.seconds_left(), night.chronicler.is_late()), (Some(150), false));
    night.look.is_scanning = false;
    night.run(5, 0.01);
    assert_eq!(night.kinds(), [Kind::Late]);
}

#[test]
fn a_new_leader_carries_on_though_its_clock_is_behind_and_its_workers_are_late() {
    let mut night = Night::new(4, 1000);
    night.look.workers[2] = sighting(0.1);
    night.run(100, 0.001);
    let saved = night.saves.pop().unwrap();
    let bytes = saved.workers[0].inbound.bytes;

    night.now = START + Duration::from_secs(30);
    night.chronicler = Chronicler::new(JobId(1), None, Some(saved), night.now);
    night.look.workers[0] = None;
    night.run(4, 0.001);
    night.look.workers[0] = sighting(1.0);
    night.run(10, 0.001);
    let chronicle = night.chronicler.chronicle();
    assert_eq!(night.kinds(), [Kind::SlowInbound, Kind::NewLeader]);
    assert_eq!(chronicle.workers[0].inbound.bytes, bytes + 10 * RATE);
    assert!(
        chronicle
            .columns
            .iter()
            .filter(|it| it.seen_millis > 0)
            .is_sorted_by_key(|it| it.at_millis)
    );
}
