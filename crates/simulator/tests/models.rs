//! The model check and the projection, at sizes that take seconds.

use lazyjoin_model::{Outcome, Policy};
use lazyjoin_simulator::{Bounds, Night, Scale, check, project};

#[test]
fn no_order_of_events_makes_the_ledger_commit_a_wrong_result() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    for bounds in [Bounds { faults: 1, changes: 0 }, Bounds { faults: 0, changes: 1 }] {
        let checked = check(bounds, threads).unwrap_or_else(|broken| panic!("{broken}"));
        assert!(checked.commits > 0, "{checked}");
    }
}

/// The clock is virtual, so these times are the same on any machine.
#[test]
fn slow_links_cost_little_unless_placement_ignores_them() {
    let time = |night, policy| {
        let projection =
            project(Scale { workers: 20, input_bytes: 200_000_000_000, night, policy });
        assert!(matches!(projection.outcome, Outcome::Committed(_)), "{projection}");
        projection.time
    };
    let calm = time(Night::Calm, Policy::Lazy);
    for night in [Night::SlowIn, Night::SlowBoth, Night::Late] {
        let stretch = time(night, Policy::Lazy).div_duration_f64(calm);
        assert!(stretch < 1.5, "{night:?} takes {stretch:.2} times as long");
    }
    assert!(time(Night::SlowIn, Policy::Even) > 4 * calm);
}
