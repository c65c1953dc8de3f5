use super::*;
use Direction::{Inbound, Outbound};

const WORKERS: u32 = 12;
const ROUND: Duration = Duration::from_millis(400);
const BYTES_PER_SECOND: f64 = 10e6;
const ODD_ONE: WorkerId = WorkerId(3);

/// Each worker pulls from every other, at the pace of the slower end.
#[derive(Default)]
struct Shuffle {
    resources: Resources,
    now: Duration,
}

/// How the odd one differs from the rest.
#[derive(Clone, Copy)]
struct Odd {
    inbound_speed: f64,
    outbound_speed: f64,
    /// The part of the time for which it has anything to receive.
    busy: f64,
    /// If this is known, so is that of the others, who have none.
    delay: Option<QueueDelay>,
    own: Local,
    others: Local,
}

#[derive(Clone, Copy)]
struct Local {
    processors: Usage,
    disk: Usage,
}

const fn usage(work: u64, busy_percent: u64) -> Usage {
    Usage { work, busy: Duration::from_millis(ROUND.as_millis() as u64 * busy_percent / 100) }
}

fn heartbeat() -> Heartbeat {
    Heartbeat { interval: ROUND, ..Heartbeat::default() }
}

fn all(workers: u32) -> Vec<WorkerId> {
    (0..workers).map(WorkerId).collect()
}

const AT_EASE: Local = Local { processors: usage(1000, 30), disk: usage(1000, 30) };
const HEALTHY: Odd = Odd {
    inbound_speed: 1.0,
    outbound_speed: 1.0,
    busy: 1.0,
    delay: None,
    own: AT_EASE,
    others: AT_EASE,
};
const NO_DELAY: QueueDelay = QueueDelay { inbound: 0.0, outbound: 0.0 };

impl Shuffle {
    fn run(mut self, rounds: u32, odd: Odd) -> Shuffle {
        for _ in 0..rounds {
            for receiver in (0..WORKERS).map(WorkerId) {
                let senders = (0..WORKERS).map(WorkerId).filter(|&sender| sender != receiver);
                let flows = Vec::from_iter(senders.map(|from| flow(from, receiver, odd)));
                let delay =
                    odd.delay.map(|delay| if receiver == ODD_ONE { delay } else { NO_DELAY });
                let Local { processors, disk } =
                    if receiver == ODD_ONE { odd.own } else { odd.others };
                let heartbeat = Heartbeat { processors, disk, ..heartbeat() };
                self.resources.observe(receiver, &heartbeat, &flows, delay);
            }
            self.now += ROUND;
            self.resources.advance(self.now, ROUND, &all(WORKERS));
        }
        self
    }

    /// Each end that counts as slow, with its speed in hundredths.
    fn slow_ends(&self) -> Vec<(WorkerId, Direction, u32)> {
        let ends =
            (0..WORKERS).flat_map(|worker| [Inbound, Outbound].map(|way| (WorkerId(worker), way)));
        let speeds =
            ends.map(|(w, way)| (w, way, (self.resources.speed(w, way) * 100.0).round() as u32));
        speeds.filter(|&(.., speed)| speed < 100).collect()
    }
}

fn flow(from: WorkerId, to: WorkerId, odd: Odd) -> Flow {
    let (speed, busy) = match (from, to) {
        (ODD_ONE, _) => (odd.outbound_speed, 1.0),
        (_, ODD_ONE) => (odd.inbound_speed, odd.busy),
        _ => (1.0, 1.0),
    };
    let waited = ROUND.mul_f64(busy);
    let bytes = speed * BYTES_PER_SECOND / f64::from(WORKERS - 1) * waited.as_secs_f64();
    Flow { from, bytes: bytes as u64, waited_micros: waited.as_micros() as u32 }
}

fn is_about_a_tenth(ends: &[(WorkerId, Direction, u32)], expected: Direction) -> bool {
    matches!(*ends, [(ODD_ONE, direction, 9..=12)] if direction == expected)
}

#[test]
fn equal_links_are_measured_and_none_is_slow() {
    let shuffle = Shuffle::default().run(8, HEALTHY);
    assert_eq!(shuffle.slow_ends(), []);
    assert!((shuffle.resources.typical_link_rate() / BYTES_PER_SECOND - 1.0).abs() < 0.01);
}

#[test]
fn a_slow_receiver_is_blamed_and_not_its_senders() {
    let ends = Shuffle::default().run(8, Odd { inbound_speed: 0.1, ..HEALTHY }).slow_ends();
    assert!(is_about_a_tenth(&ends, Inbound), "{ends:?}");
}

#[test]
fn a_slow_sender_is_blamed_and_not_its_receivers() {
    let ends = Shuffle::default().run(8, Odd { outbound_speed: 0.1, ..HEALTHY }).slow_ends();
    assert!(is_about_a_tenth(&ends, Outbound), "{ends:?}");
}

#[test]
fn a_link_with_little_to_carry_is_not_slow() {
    for busy in [0.0, 0.05] {
        assert_eq!(Shuffle::default().run(20, Odd { busy, ..HEALTHY }).slow_ends(), []);
    }
}

#[test]
fn a_link_that_turns_slow_is_found_within_three_rounds_and_one_bad_round_is_ignored() {
    let (warm, slow) = (Shuffle::default().run(8, HEALTHY), Odd { inbound_speed: 0.1, ..HEALTHY });
    let shuffle = warm.run(1, slow).run(1, HEALTHY);
    assert_eq!(shuffle.slow_ends(), []);
    let ends = shuffle.run(3, slow).slow_ends();
    assert!(is_about_a_tenth(&ends, Inbound), "{ends:?}");
}

/// Two senders are at work after a fast job, and the odd one's link is full.
fn slow_ends_in_next_job(odd_speed: f64, other_speed: f64) -> Vec<(WorkerId, Direction, u32)> {
    let mut shuffle = Shuffle::default().run(8, Odd { delay: Some(NO_DELAY), ..HEALTHY });
    shuffle.resources.begin_job();
    for _ in 0..6 {
        for to in all(WORKERS) {
            let senders = [(ODD_ONE, odd_speed, 1.0), (WorkerId(0), other_speed, 0.5)];
            let flows = senders.into_iter().filter(|it| it.0 != to).map(|(from, speed, busy)| {
                let Flow { bytes, waited_micros, .. } = flow(from, to, HEALTHY);
                let waited_micros = (f64::from(waited_micros) * busy) as u32;
                Flow { from, bytes: (bytes as f64 * speed) as u64, waited_micros }
            });
            let delay = QueueDelay { outbound: if to == ODD_ONE { 0.1 } else { 0.0 }, ..NO_DELAY };
            shuffle.resources.observe(to, &heartbeat(), &Vec::from_iter(flows), Some(delay));
        }
        shuffle.now += ROUND;
        shuffle.resources.advance(shuffle.now, ROUND, &all(WORKERS));
    }
    shuffle.slow_ends()
}

#[test]
fn a_link_is_not_slow_beside_rates_that_only_an_earlier_job_has_shown() {
    assert_eq!(slow_ends_in_next_job(0.1, 0.1), []);
    for other_speed in [0.3, 1.0] {
        let ends = slow_ends_in_next_job(0.1, other_speed);
        assert!(is_about_a_tenth(&ends, Outbound), "{ends:?}");
    }
}

#[test]
fn a_slow_link_is_still_known_in_the_next_job() {
    let slow = Odd { inbound_speed: 0.1, ..HEALTHY };
    let mut shuffle = Shuffle::default().run(8, slow);
    shuffle.resources.begin_job();
    assert!(is_about_a_tenth(&shuffle.run(1, slow).slow_ends(), Inbound));
}

#[test]
fn a_link_that_recovers_is_trusted_again_though_it_is_given_only_what_it_is_thought_to_carry() {
    let mut shuffle = Shuffle::default().run(8, Odd { inbound_speed: 0.1, ..HEALTHY });
    for _ in 0..12 {
        let busy = shuffle.resources.speed(ODD_ONE, Inbound);
        shuffle = shuffle.run(1, Odd { busy, ..HEALTHY });
    }
    assert_eq!(shuffle.slow_ends(), []);
}

#[test]
fn slow_links_share_an_uplink_only_if_they_are_fast_to_each_other() {
    let sharing = |speed_within: f64| {
        let (mut resources, is_slow) = (Resources::default(), |worker: WorkerId| worker.0 < 3);
        for round in 1..=12 {
            for to in (0..WORKERS).map(WorkerId) {
                let flows = (0..WORKERS).map(WorkerId).filter(|&from| from != to).map(|from| {
                    let speed = match (is_slow(from), is_slow(to)) {
                        (true, true) => speed_within,
                        (false, false) => 1.0,
                        _ => 0.05,
                    };
                    let sound = flow(from, to, HEALTHY);
                    Flow { bytes: (sound.bytes as f64 * speed) as u64, ..sound }
                });
                resources.observe(to, &heartbeat(), &Vec::from_iter(flows), None);
            }
            resources.advance(ROUND * round, ROUND, &all(WORKERS));
        }
        Vec::from_iter(
            (0..WORKERS).filter(|&worker| resources.shares_unnamed_uplink(WorkerId(worker))),
        )
    };
    assert_eq!(sharing(1.0), [0, 1, 2]);
    assert_eq!(sharing(0.05), []);
}

#[test]
fn a_link_that_is_only_a_little_slow_is_found() {
    let ends = Shuffle::default().run(12, Odd { inbound_speed: 0.7, ..HEALTHY }).slow_ends();
    assert!(matches!(*ends, [(ODD_ONE, Inbound, 65..=79)]), "{ends:?}");
}

#[test]
fn receivers_that_all_wait_for_a_few_slow_senders_are_not_slow() {
    const SLOW_SENDERS: u32 = 3;
    let mut shuffle = Shuffle::default().run(8, HEALTHY);
    for _ in 0..20 {
        for to in SLOW_SENDERS..WORKERS {
            // No two receivers have quite the same luck.
            let bytes = BYTES_PER_SECOND / f64::from(100 + to) * ROUND.as_secs_f64();
            let (bytes, waited_micros) = (bytes as u64, ROUND.as_micros() as u32);
            let flows =
                (0..SLOW_SENDERS).map(|from| Flow { from: WorkerId(from), bytes, waited_micros });
            shuffle.resources.observe(WorkerId(to), &heartbeat(), &Vec::from_iter(flows), None);
        }
        shuffle.now += ROUND;
        shuffle.resources.advance(shuffle.now, ROUND, &all(WORKERS));
    }
    let is_sender =
        |&(worker, way, _): &(WorkerId, _, _)| worker.0 < SLOW_SENDERS && way == Outbound;
    assert!(shuffle.slow_ends().iter().all(is_sender), "{:?}", shuffle.slow_ends());
}

#[test]
fn a_slow_link_is_found_at_once_by_its_queue_and_only_after_long_without_one() {
    let slow = |delay| Odd { inbound_speed: 0.1, delay: Some(delay), ..HEALTHY };
    let warm = || Shuffle::default().run(8, HEALTHY);
    let ends = warm().run(3, slow(QueueDelay { inbound: 0.05, ..NO_DELAY })).slow_ends();
    assert!(is_about_a_tenth(&ends, Inbound), "{ends:?}");

    let shuffle = warm().run(6, slow(NO_DELAY));
    assert_eq!(shuffle.slow_ends(), []);
    let ends = shuffle.run(4, slow(NO_DELAY)).slow_ends();
    assert!(is_about_a_tenth(&ends, Inbound), "{ends:?}");
}

/// At a tenth of its rate, the link carries only 5 KB in that time.
#[test]
fn a_heartbeat_that_waits_for_a_processor_is_not_taken_for_a_queue() {
    let delay = Some(QueueDelay { inbound: 0.005, ..NO_DELAY });
    let starved = Odd { inbound_speed: 0.1, delay, ..HEALTHY };
    assert_eq!(Shuffle::default().run(8, HEALTHY).run(6, starved).slow_ends(), []);
}

#[test]
fn a_link_with_no_queue_and_no_line_is_never_slow() {
    let odd = Odd { inbound_speed: 0.5, delay: Some(NO_DELAY), ..HEALTHY };
    assert_eq!(Shuffle::default().run(30, odd).slow_ends(), []);
}

#[test]
fn a_link_that_is_rated_too_low_recovers_though_it_is_given_less_than_its_rate() {
    let mut shuffle = Shuffle::default().run(8, Odd { inbound_speed: 0.5, ..HEALTHY });
    assert_ne!(shuffle.slow_ends(), []);
    for _ in 0..30 {
        let busy = 0.7 * shuffle.resources.speed(ODD_ONE, Inbound);
        shuffle = shuffle.run(1, Odd { busy, delay: Some(NO_DELAY), ..HEALTHY });
    }
    assert_eq!(shuffle.slow_ends(), []);
}

/// Who is overloaded in a large cluster on thin resources, where each pulls from the next. The odd one receives at
/// `speed` with `delay`, and everyone's messages are held up by `noise`.
fn overloaded(speed: f64, delay: f64, noise: f64) -> Vec<WorkerId> {
    let mut resources = Resources::default();
    for round in 1..=8 {
        for to in all(40) {
            let (speed, delay) = if to == ODD_ONE { (speed, delay) } else { (1.0, 0.0) };
            let (from, bytes) = (WorkerId((to.0 + 1) % 40), (speed * 100e3) as u64);
            let delay = Some(QueueDelay { inbound: delay + noise, outbound: noise });
            resources.observe(
                to,
                &heartbeat(),
                &[Flow { from, bytes, waited_micros: 400_000 }],
                delay,
            );
        }
        resources.advance(ROUND * round, ROUND, &all(40));
    }
    all(40).into_iter().filter(|&worker| resources.is_overloaded(worker)).collect()
}

#[test]
fn a_thin_link_is_overloaded_only_if_its_own_queue_is_long_while_it_carries_little() {
    assert_eq!(overloaded(0.1, 0.5, 0.0), [ODD_ONE]);
    assert_eq!(overloaded(0.1, 0.0, 0.0), [], "it is idle");
    assert_eq!(overloaded(1.0, 0.5, 0.0), [], "it is full");
    assert_eq!(overloaded(0.1, 0.0, 0.5), [], "the processors are busy");
}

#[test]
fn a_slow_disk_or_slow_processors_slow_their_worker_and_its_link_is_not_blamed() {
    let slow = usage(100, 100);
    for (own, resource) in [
        (Local { disk: slow, ..AT_EASE }, Resource::Disk),
        (Local { processors: slow, ..AT_EASE }, Resource::Processors),
    ] {
        let odd = Odd { outbound_speed: 0.1, delay: Some(NO_DELAY), own, ..HEALTHY };
        let shuffle = Shuffle::default().run(8, HEALTHY).run(30, odd);
        let is_slow = |&it: &Resource| shuffle.resources.speed_of(ODD_ONE, it) < SLOW;
        assert_eq!(Vec::from_iter(Resource::ALL.into_iter().filter(is_slow)), [resource]);
        assert!(matches!(*shuffle.slow_ends(), [(ODD_ONE, Inbound, 10), (ODD_ONE, Outbound, 10)]));
        assert_eq!(shuffle.resources.bottleneck(), Bottleneck::Links);
        assert_eq!(shuffle.run(30, HEALTHY).slow_ends(), [], "it recovers");
    }
}

#[test]
fn a_busy_disk_with_few_operations_is_slow_only_if_it_moves_few_bytes_too() {
    for (odd_bytes, is_slow) in [(1_000_000, false), (100_000, true)] {
        let mut resources = Resources::default();
        for round in 1..=30 {
            for worker in all(WORKERS) {
                let (disk, disk_bytes) = match worker {
                    ODD_ONE => (usage(30, 100), odd_bytes),
                    _ => (usage(1000, 100), 1_000_000),
                };
                resources.observe(
                    worker,
                    &Heartbeat { disk, disk_bytes, ..heartbeat() },
                    &[],
                    None,
                );
            }
            resources.advance(ROUND * round, ROUND, &all(WORKERS));
        }
        assert_eq!(resources.speed_of(ODD_ONE, Resource::Disk) < SLOW, is_slow);
    }
}

#[test]
fn a_slow_disk_has_not_recovered_because_the_others_wait_for_it() {
    let own = Local { disk: usage(100, 100), ..AT_EASE };
    let odd = Odd { own, delay: Some(NO_DELAY), ..HEALTHY };
    let others = Local { disk: usage(0, 0), ..AT_EASE };
    let shuffle = Shuffle::default().run(8, HEALTHY).run(30, odd).run(100, Odd { others, ..odd });
    assert!(shuffle.resources.speed_of(ODD_ONE, Resource::Disk) < CRAWLING);
}

#[test]
fn when_every_disk_is_the_limit_no_worker_is_slow_and_the_disks_are_named() {
    let full = |work| Local { disk: usage(work, 100), ..AT_EASE };
    let (own, others) = (full(500), full(1000));
    let odd = Odd { outbound_speed: 0.2, delay: Some(NO_DELAY), own, others, ..HEALTHY };
    let shuffle =
        Shuffle::default().run(30, Odd { own: others, outbound_speed: 1.0, ..odd }).run(30, odd);
    assert_eq!(shuffle.slow_ends(), []);
    assert_eq!(shuffle.resources.bottleneck(), Bottleneck::Disks);
}

#[test]
fn a_link_that_carries_only_downloads_is_found_slow() {
    let mut resources = Resources::default();
    for round in 1..=4 {
        for worker in all(WORKERS) {
            let downloads = usage(if worker == ODD_ONE { 400_000 } else { 4_000_000 }, 100);
            resources.observe(worker, &Heartbeat { downloads, ..heartbeat() }, &[], None);
        }
        resources.advance(ROUND * round, ROUND, &all(WORKERS));
    }
    let ends = Shuffle { resources, ..Shuffle::default() }.slow_ends();
    assert!(is_about_a_tenth(&ends, Inbound), "{ends:?}");
}

#[test]
fn uplinks_are_scarce_only_if_flows_between_racks_are_slower_than_those_inside() {
    for (speed_across, bottleneck) in [(1.0, Bottleneck::Links), (0.2, Bottleneck::RackUplinks)] {
        let (mut shuffle, rack) = (Shuffle::default(), |worker: WorkerId| worker.0 / 4);
        for worker in all(WORKERS) {
            shuffle.resources.connect(worker, Some(&rack(worker).to_string()));
        }
        for round in 1..=12 {
            for to in all(WORKERS) {
                let flows = all(WORKERS).into_iter().filter(|&from| from != to).map(|from| {
                    let speed = if rack(from) == rack(to) { 1.0 } else { speed_across };
                    let sound = flow(from, to, HEALTHY);
                    Flow { bytes: (sound.bytes as f64 * speed) as u64, ..sound }
                });
                shuffle.resources.observe(to, &heartbeat(), &Vec::from_iter(flows), None);
            }
            shuffle.resources.advance(ROUND * round, ROUND, &all(WORKERS));
        }
        assert_eq!((shuffle.resources.bottleneck(), shuffle.slow_ends()), (bottleneck, vec![]));
        let is_scarce = |to| shuffle.resources.crosses_scarce_uplink(WorkerId(0), WorkerId(to));
        assert_eq!([is_scarce(1), is_scarce(4)], [false, speed_across < 1.0]);
    }
}

#[test]
fn a_slow_link_that_is_given_nothing_drifts_back_until_it_is_worth_trying() {
    let idle = Odd { busy: 0.0, delay: Some(NO_DELAY), ..HEALTHY };
    let shuffle = Shuffle::default().run(8, Odd { inbound_speed: 0.1, ..HEALTHY }).run(10, idle);
    assert!(shuffle.resources.speed(ODD_ONE, Inbound) < CRAWLING);
    assert!(shuffle.run(30, idle).resources.speed(ODD_ONE, Inbound) > CRAWLING);
}

#[test]
fn saturated_processors_are_named_from_the_first_round_after_an_idle_time() {
    let mut shuffle = Shuffle::default();
    for _ in 0..20 {
        for worker in all(WORKERS) {
            shuffle.resources.observe(worker, &heartbeat(), &[], None);
        }
        shuffle.now += ROUND;
        shuffle.resources.advance(shuffle.now, ROUND, &all(WORKERS));
    }
    let full = Local { processors: usage(1000, 100), ..AT_EASE };
    let shuffle = shuffle.run(1, Odd { own: full, others: full, ..HEALTHY });
    assert_eq!(shuffle.resources.bottleneck(), Bottleneck::Processors);
}

#[test]
fn a_crawling_inbound_link_is_flooded_only_if_it_has_a_queue() {
    for (inbound, is_flooded) in [(0.0, false), (0.3, true)] {
        let delay = Some(QueueDelay { inbound, ..NO_DELAY });
        let shuffle = Shuffle::default().run(20, Odd { inbound_speed: 0.1, delay, ..HEALTHY });
        assert!(is_about_a_tenth(&shuffle.slow_ends(), Inbound));
        assert_eq!(shuffle.resources.is_inbound_flooded(ODD_ONE), is_flooded);
    }
}

#[test]
fn the_rate_that_is_reported_of_an_idle_slow_link_is_the_one_that_it_carried() {
    let slow = Odd { inbound_speed: 0.1, ..HEALTHY };
    let shuffle = Shuffle::default().run(8, slow).run(60, Odd { busy: 0.0, ..slow });
    assert!(shuffle.resources.speed(ODD_ONE, Inbound) > 0.3);
    let measured = shuffle.resources.measured_link_rate(ODD_ONE, Inbound).unwrap();
    assert!((measured as f64 / BYTES_PER_SECOND - 0.1).abs() < 0.01, "{measured}");
}

/// The round in which one outbound link of 40 is first rated slow, if it is within 30. It changes after ten
/// rounds, by which time the processors' use is known.
fn round_of_verdict(speed: f64, delay: f64, processors_busy_percent: u64) -> Option<u32> {
    let mut resources = Resources::default();
    (1..=30).find(|&round| {
        let (speed, delay) = if round > 10 { (speed, delay) } else { (1.0, 0.0) };
        for to in all(40) {
            let flow = |from| {
                let is_odd = from == ODD_ONE && speed < 1.0;
                let (speed, share) = if is_odd { (speed, 1.0) } else { (1.0, 0.25) };
                let bytes = (speed * BYTES_PER_SECOND * ROUND.as_secs_f64() / 39.0) as u64;
                Flow { from, bytes, waited_micros: ROUND.mul_f64(share).as_micros() as u32 }
            };
            let flows = Vec::from_iter(all(40).into_iter().filter(|&it| it != to).map(flow));
            let delay =
                QueueDelay { outbound: if to == ODD_ONE { delay } else { 0.0 }, ..NO_DELAY };
            let processors = usage(1000, processors_busy_percent);
            resources.observe(to, &Heartbeat { processors, ..heartbeat() }, &flows, Some(delay));
        }
        resources.advance(ROUND * round, ROUND, &all(40));
        resources.speed(ODD_ONE, Outbound) < 1.0
    })
}

#[test]
fn busy_processors_excuse_a_short_delay_and_a_line_but_not_a_link_that_crawls() {
    let at_once = round_of_verdict(0.1, 0.05, 30).unwrap();
    assert_eq!(round_of_verdict(0.1, 0.5, 100), Some(at_once));
    assert!(round_of_verdict(0.1, 0.05, 100).is_some_and(|round| round > at_once + 2));
    assert!(round_of_verdict(0.5, 0.05, 30).is_some());
    assert_eq!(round_of_verdict(0.5, 0.05, 100), None);
}
