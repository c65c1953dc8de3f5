use super::*;
use Direction::{Inbound, Outbound};

const WORKERS: u32 = 12;
const ROUND: Duration = Duration::from_millis(400);
const BYTES_PER_SECOND: f64 = 10e6;
const ODD_ONE: WorkerId = WorkerId(3);

/// Each worker pulls from every other, at the pace of the slower end.
#[derive(Default)]
struct Shuffle {
    links: Links,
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
    lag: Option<Lag>,
}

const HEALTHY: Odd = Odd { inbound_speed: 1.0, outbound_speed: 1.0, busy: 1.0, lag: None };
const NO_LAG: Lag = Lag { inbound: 0.0, outbound: 0.0 };

impl Shuffle {
    fn run(mut self, rounds: u32, odd: Odd) -> Shuffle {
        for _ in 0..rounds {
            for receiver in (0..WORKERS).map(WorkerId) {
                let senders = (0..WORKERS).map(WorkerId).filter(|&sender| sender != receiver);
                let flows = Vec::from_iter(senders.map(|from| flow(from, receiver, odd)));
                self.links.observe(receiver, ROUND, &flows);
                if let Some(lag) = odd.lag {
                    self.links
                        .observe_lag(receiver, if receiver == ODD_ONE { lag } else { NO_LAG });
                }
            }
            self.now += ROUND;
            self.links.advance(self.now, ROUND, WORKERS as usize);
        }
        self
    }

    /// Each end that counts as slow, with its speed in hundredths.
    fn slow_ends(&self) -> Vec<(WorkerId, Direction, u32)> {
        let ends =
            (0..WORKERS).flat_map(|worker| [Inbound, Outbound].map(|way| (WorkerId(worker), way)));
        let speeds =
            ends.map(|(w, way)| (w, way, (self.links.speed(w, way) * 100.0).round() as u32));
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
    assert!((shuffle.links.typical() / BYTES_PER_SECOND - 1.0).abs() < 0.01);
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

#[test]
fn a_link_that_recovers_is_trusted_again_though_it_is_given_only_what_it_is_thought_to_carry() {
    let mut shuffle = Shuffle::default().run(8, Odd { inbound_speed: 0.1, ..HEALTHY });
    for _ in 0..12 {
        let busy = shuffle.links.speed(ODD_ONE, Inbound);
        shuffle = shuffle.run(1, Odd { busy, ..HEALTHY });
    }
    assert_eq!(shuffle.slow_ends(), []);
}

#[test]
fn slow_links_share_an_uplink_only_if_they_are_fast_to_each_other() {
    let sharing = |speed_within: f64| {
        let (mut links, is_slow) = (Links::default(), |worker: WorkerId| worker.0 < 3);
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
                links.observe(to, ROUND, &Vec::from_iter(flows));
            }
            links.advance(ROUND * round, ROUND, WORKERS as usize);
        }
        Vec::from_iter((0..WORKERS).filter(|&worker| links.shares_uplink(WorkerId(worker))))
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
            shuffle.links.observe(WorkerId(to), ROUND, &Vec::from_iter(flows));
        }
        shuffle.now += ROUND;
        shuffle.links.advance(shuffle.now, ROUND, WORKERS as usize);
    }
    let is_sender =
        |&(worker, way, _): &(WorkerId, _, _)| worker.0 < SLOW_SENDERS && way == Outbound;
    assert!(shuffle.slow_ends().iter().all(is_sender), "{:?}", shuffle.slow_ends());
}

#[test]
fn a_slow_link_is_found_at_once_by_its_queue_and_only_after_long_without_one() {
    let slow = |lag| Odd { inbound_speed: 0.1, lag: Some(lag), ..HEALTHY };
    let warm = || Shuffle::default().run(8, HEALTHY);
    let ends = warm().run(3, slow(Lag { inbound: 0.05, ..NO_LAG })).slow_ends();
    assert!(is_about_a_tenth(&ends, Inbound), "{ends:?}");

    let shuffle = warm().run(6, slow(NO_LAG));
    assert_eq!(shuffle.slow_ends(), []);
    let ends = shuffle.run(4, slow(NO_LAG)).slow_ends();
    assert!(is_about_a_tenth(&ends, Inbound), "{ends:?}");
}

#[test]
fn a_link_with_no_queue_and_no_line_is_never_slow() {
    let odd = Odd { inbound_speed: 0.5, lag: Some(NO_LAG), ..HEALTHY };
    assert_eq!(Shuffle::default().run(30, odd).slow_ends(), []);
}

#[test]
fn a_link_that_is_rated_too_low_recovers_though_it_is_given_less_than_its_rate() {
    let mut shuffle = Shuffle::default().run(8, Odd { inbound_speed: 0.5, ..HEALTHY });
    assert_ne!(shuffle.slow_ends(), []);
    for _ in 0..30 {
        let busy = 0.7 * shuffle.links.speed(ODD_ONE, Inbound);
        shuffle = shuffle.run(1, Odd { busy, lag: Some(NO_LAG), ..HEALTHY });
    }
    assert_eq!(shuffle.slow_ends(), []);
}

/// Who is choked in a crowd on thin links, where each pulls from the next. The odd one receives at
/// `speed` with `lag`, and everyone's messages are held up by `noise`.
fn choked(speed: f64, lag: f64, noise: f64) -> Vec<WorkerId> {
    let (mut links, crowd) = (Links::default(), (0..40).map(WorkerId));
    for round in 1..=8 {
        for to in crowd.clone() {
            let (speed, lag) = if to == ODD_ONE { (speed, lag) } else { (1.0, 0.0) };
            let (from, bytes) = (WorkerId((to.0 + 1) % 40), (speed * 100e3) as u64);
            links.observe(to, ROUND, &[Flow { from, bytes, waited_micros: 400_000 }]);
            links.observe_lag(to, Lag { inbound: lag + noise, outbound: noise });
        }
        links.advance(ROUND * round, ROUND, 40);
    }
    crowd.filter(|&worker| links.is_choked(worker)).collect()
}

#[test]
fn a_thin_link_is_choked_only_if_its_own_queue_is_long_while_it_carries_little() {
    assert_eq!(choked(0.1, 0.5, 0.0), [ODD_ONE]);
    assert_eq!(choked(0.1, 0.0, 0.0), [], "it is idle");
    assert_eq!(choked(1.0, 0.5, 0.0), [], "it is full");
    assert_eq!(choked(0.1, 0.0, 0.5), [], "the processors are busy");
}
