//! When a join gets a sieve, and how its scans are then ordered.

use std::time::Duration;

use lazyjoin_model::*;
use lazyjoin_protocol::session::{Flow, Heartbeat};
use lazyjoin_scheduler::{Draft, Survey};

use crate::script::{Script, WORKERS, table};

fn sieved() -> Script {
    let sieve = Sieve { side: Side::Left, keys: 1000, seed: 0 };
    Script::with_sieve(Partitioning::plain(0, 8), Some(sieve))
}

#[test]
fn the_big_side_is_scanned_only_after_the_small_one() {
    let mut script = sieved();
    script.tick();
    assert_eq!(Vec::from_iter(script.scans.iter().map(|it| it.1.side)), [Side::Right]);
    script.scan_all();
    script.drive(|it, _, _| {
        assert_eq!(WORKERS.map(|w| it.scanned_bytes(w)).iter().sum::<u64>(), 21 * MIB)
    });
}

#[test]
fn a_worker_whose_inbound_link_crawls_is_spared_the_sieve() {
    let (mut script, [slow, quick], interval) = (sieved(), WORKERS, Duration::from_millis(100));
    for _ in 0..20 {
        script.fleet.set_now(script.fleet.now() + interval);
        for (worker, from, bytes) in [(slow, quick, 50_000), (quick, slow, 1_000_000)] {
            let flows = vec![Flow { from, bytes, waited_micros: interval.as_micros() as u32 }];
            script.fleet.hear(worker, &Heartbeat { interval, flows, ..Heartbeat::default() });
        }
        script.fleet.tick();
    }
    script.scan_all();
    script.drive(|schedule, _, _| assert!(schedule.scanned_bytes(quick) >= 20 * MIB));
}

#[test]
fn a_sieve_is_planned_only_if_few_rows_match_and_the_others_are_dropped() {
    let (fleet, mut big, small) = (sieved().fleet, table(20), table(16));
    big.files.iter_mut().for_each(|file| file.stats.rows = 100_000);
    let is_sieved = |how, small_rows_seen, matches| {
        let tables = Sides { left: &big, right: &small };
        let mut draft = Draft::new(tables, how, Policy::Lazy, &fleet, Racks::default());
        let sample =
            |rows, end| KeySample { rows, narrow: (0..end).collect(), ..KeySample::default() };
        let mut survey = Survey::default();
        survey.note(Side::Left, sample(1000, 1000));
        survey.note(Side::Right, sample(small_rows_seen, matches));
        draft.note_survey(&survey, 0);
        draft.plan(Schema::default(), 0, &Default::default()).sieve.is_some()
    };
    assert!(is_sieved(JoinType::Inner, 16_000, 200) && is_sieved(JoinType::Right, 16_000, 0));
    assert!(!is_sieved(JoinType::Inner, 16_000, 400) && !is_sieved(JoinType::Inner, 8000, 200));
    for how in [JoinType::Left, JoinType::Full, JoinType::Anti] {
        assert!(!is_sieved(how, 16_000, 0));
    }
}
