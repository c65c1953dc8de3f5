//! Joins that share a cluster.

use crate::busy::Busy;
use crate::harness::wait_until;

const HELD: &str = "held back while a more urgent one runs";

/// A stalled machine may run one join before it starts the other, so this goes on until two have met.
fn assert_first_holds_second(first: &str, second: &str) {
    let (busy, mut round) = (Busy::of(2), 0);
    wait_until(|| {
        round += 1;
        let start = |(name, flag)| {
            let into = format!("{name}{round}");
            (busy.cluster.spawn_join(&busy.data, &into, &[flag]).unwrap(), into)
        };
        let was_held = [("a", first), ("b", second)].map(start).map(|(join, into)| {
            let outcome = join.wait().unwrap().succeeded().unwrap();
            busy.check(&into);
            outcome.stderr.contains(HELD)
        });
        assert!(!was_held[0]);
        was_held[1]
    });
}

#[test]
fn a_join_holds_back_one_of_a_lower_priority() {
    assert_first_holds_second("--priority=high", "--deadline=1h");
}

#[test]
fn a_join_holds_back_one_with_a_later_deadline() {
    assert_first_holds_second("--deadline=1h", "--deadline=9h");
}
