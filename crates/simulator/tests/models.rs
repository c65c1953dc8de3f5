//! The model check and the projection, at sizes that take seconds.

use std::time::Duration;

use lazyjoin_model::Outcome;
use lazyjoin_simulator::scale::{Night, Setting, calibrate, project};
use lazyjoin_simulator::{Bounds, check};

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
    let time = |night, policy: &str, calm| {
        let arguments = format!("--workers 20 --gigabytes 100 --policy {policy}");
        let projection = project(Setting::parse(&arguments).unwrap(), night, 0.5, calm);
        assert!(matches!(projection.outcome, Outcome::Committed(_)), "{projection}");
        projection.time
    };
    let calm = time(Night::Calm, "lazy", Duration::ZERO);
    for night in [Night::SlowIn, Night::SlowBoth, Night::Late, Night::Crash, Night::Failover] {
        let stretch = time(night, "lazy", calm).div_duration_f64(calm);
        assert!(stretch < 1.5, "{night:?} takes {stretch:.2} times as long");
    }
    assert!(time(Night::SlowIn, "even", calm) > 4 * calm);
}

#[test]
fn projections_match_the_real_runs_on_twenty_machines() {
    let calibration = calibrate("fleet of 20", 2).unwrap();
    let errors = calibration.held_out_errors();
    assert!(errors.len() >= 2 && errors.iter().all(|error| error.abs() <= 0.15), "{calibration}");
}
