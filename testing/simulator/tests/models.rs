//! The model check and the projection, at sizes that take seconds.

use std::time::Duration;

use lazyjoin_model::{Outcome, RefreshKind};
use lazyjoin_scenarios::Draw;
use lazyjoin_simulator::scale::{NightOptions, Nights, Scenario, Setting, calibrate, project};
use lazyjoin_simulator::{Bounds, check, check_refreshes};

#[test]
fn no_order_of_events_makes_the_ledger_commit_a_wrong_result() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    for (faults, changes, across_racks) in [(1, 0, false), (0, 1, false), (1, 0, true)] {
        let bounds = Bounds { faults, changes, across_racks };
        let checked = check(bounds, threads).unwrap_or_else(|broken| panic!("{broken}"));
        assert!(checked.commits > 0, "{checked}");
    }
}

#[test]
fn no_order_of_events_deletes_a_file_that_a_refreshed_table_needs() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    for (faults, changes) in [(2, 0), (1, 1)] {
        let checked = check_refreshes(Bounds { faults, changes, across_racks: false }, threads);
        assert!(checked.unwrap_or_else(|broken| panic!("{broken}")).commits > 0);
    }
}

/// The clock is virtual, so these times are the same on any machine.
#[test]
fn slow_links_cost_little_unless_placement_ignores_them() {
    let time = |scenario, policy: &str, calm| {
        let arguments = format!("--workers 20 --gigabytes 100 --policy {policy}");
        let scenario = Scenario::load(scenario).unwrap();
        let projection = project(Setting::parse(&arguments).unwrap(), &scenario, 0.5, calm);
        assert!(matches!(projection.outcome, Outcome::Committed(_)), "{projection}");
        projection.time
    };
    let calm = time("calm", "lazy", Duration::ZERO);
    for scenario in ["slow-in", "slow-both", "late", "crash", "failover"] {
        let stretch = time(scenario, "lazy", calm).div_duration_f64(calm);
        assert!(stretch < 1.5, "{scenario:?} takes {stretch:.2} times as long");
    }
    assert!(time("slow-in", "even", calm) > 4 * calm);
}

/// Links that were idle at that moment still seem fast, and would be given the others' work in turn.
#[test]
fn the_last_tasks_are_not_passed_round_when_all_links_slow() {
    let time = |scenario: &Scenario, seed, at| {
        let size = "--workers 20 --mbit 100 --gigabytes 0.5 --file-megabytes 4";
        let setting = Setting::parse(&format!("{size} --seed {seed}")).unwrap();
        let projection = project(setting, scenario, at, setting.limit());
        assert!(matches!(projection.outcome, Outcome::Committed(_)), "{projection}");
        projection.time.saturating_sub(setting.limit().mul_f64(at))
    };
    let scenarios = ["calm", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/all-links-slow.toml")];
    let [calm, slow] = scenarios.map(|name| {
        let scenario = Scenario::load(name).unwrap();
        let runs = (1..=4).flat_map(|seed| [0.80, 0.82, 0.84].map(|at| time(&scenario, seed, at)));
        runs.sum::<Duration>()
    });
    let stretch = slow.div_duration_f64(calm);
    assert!(
        stretch < 100.0,
        "at a hundredth of the rate, the rest takes {stretch:.0} times as long"
    );
}

/// Only a few links at a time are found slow, so it would take minutes to find most of them.
#[test]
fn nor_are_those_of_a_larger_cluster() {
    let slow = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/all-links-slow.toml");
    let size = "--workers 60 --mbit 100 --gigabytes 1.5 --file-megabytes 4 --seed 1";
    let setting = Setting::parse(size).unwrap();
    let projection = project(setting, &Scenario::load(slow).unwrap(), 0.3, setting.limit());
    let Outcome::Committed(summary) = &projection.outcome else { panic!("{projection}") };
    assert!(summary.moves < summary.files, "{projection}");
}

/// How many times as long a join takes if 5% of the links slow at the part `at` of its calm time.
fn stretch_when_links_slow(arguments: &str, at: f64) -> f64 {
    let time = |scenario, calm| {
        let scenario = Scenario::load(scenario).unwrap();
        let projection = project(Setting::parse(arguments).unwrap(), &scenario, at, calm);
        assert!(matches!(projection.outcome, Outcome::Committed(_)), "{projection}");
        projection.time
    };
    let calm = time("calm", Duration::ZERO);
    time("late", calm).div_duration_f64(calm)
}

fn stretch_of_short_join(gigabytes: f64, seed: u64, at: f64) -> f64 {
    let size = format!("--workers 20 --mbit 8 --gigabytes {gigabytes} --file-megabytes 0.1");
    stretch_when_links_slow(&format!("{size} --seed {seed}"), at)
}

/// The join takes two seconds.
#[test]
fn a_short_join_keeps_the_bound_when_a_link_slows_midway() {
    let stretches = [1, 2, 3].map(|seed| stretch_of_short_join(0.012, seed, 0.6));
    assert!(stretches.iter().all(|&it| it <= 1.5), "they take {stretches:.2?} times as long");
}

/// The slow link has only two copies to receive, which is no backlog.
#[test]
fn a_link_that_slows_with_few_transfers_left_is_found() {
    let stretch = stretch_of_short_join(0.012, 11, 0.50625);
    assert!(stretch <= 1.5, "it takes {stretch:.2} times as long");
}

/// Three files have both of their copies on the two slow workers.
#[test]
fn slow_holders_share_the_sending_of_the_files_that_only_they_have() {
    let arguments = "--workers 40 --mbit 2 --gigabytes 0.08 --file-megabytes 0.125 --seed 11";
    let stretch = stretch_when_links_slow(arguments, 0.50625);
    assert!(stretch <= 1.5, "it takes {stretch:.2} times as long");
}

/// The slow disk is left with 110 MB of files that only it and the slow link have. It took 1.76 times as
/// long when it scanned them itself, and the time left that was shown was a hundred times too long.
#[test]
fn a_slow_disk_hands_over_the_files_that_no_sound_worker_has() {
    let mut scenario = Scenario::load("all-at-once").unwrap();
    for (event, at) in scenario.events.iter_mut().zip([0.25, 0.013, 0.21]) {
        event.at = Draw::Exactly(at);
    }
    let size = "--workers 20 --gigabytes 5.12 --file-megabytes 16 --mbit 100 --memory-mib 64";
    let costs = "--cores 2 --cpu-seconds 35 --result-ratio 0.8 --seed 32";
    let setting = Setting::parse(&format!("{size} {costs}")).unwrap().with(&scenario.setup);
    let calm = project(setting, &Scenario::load("calm").unwrap(), 0.0, Duration::ZERO);
    let night = project(setting, &scenario, 0.0, calm.time);
    assert!(matches!(night.outcome, Outcome::Committed(_)), "{night}");
    assert!(night.time < calm.time.mul_f64(1.35) && night.forecast_error() < 1.0, "{night}");
}

/// Half of such a join is no longer than it takes to find the slow link and move its work.
#[test]
fn a_join_of_about_a_second_keeps_the_bound_when_a_link_slows_midway() {
    let stretches = Vec::from_iter((1..=16).map(|seed| stretch_of_short_join(0.006, seed, 0.5)));
    lazyjoin_asserts::known_issue("F9", "times as long", || {
        assert!(stretches.iter().all(|&it| it <= 1.5), "they take {stretches:.2?} times as long");
    });
}

/// Without twins, the second copy alone sends 0.95 times the input across racks.
#[test]
fn a_join_spares_the_uplinks_only_where_they_are_scarce_and_that_pays() {
    let run = |arguments: &str| {
        let setting = format!("--workers 20 --rack-workers 5 --gigabytes 100 {arguments}");
        let calm = Scenario::load("calm").unwrap();
        let projection = project(Setting::parse(&setting).unwrap(), &calm, 0.0, Duration::ZERO);
        let Outcome::Committed(summary) = &projection.outcome else { panic!("{projection}") };
        (projection.crossed, summary.traffic.recomputed_bytes as f64 / summary.bytes as f64)
    };
    for keys in ["zipf", "uniform"] {
        let (crossed, recomputed) = run(&format!("--keys {keys} --oversubscription 8"));
        assert!(
            crossed < 0.6 && recomputed > 0.8,
            "{keys}: {crossed} crossed, {recomputed} twinned"
        );
    }
    assert_eq!(run("").1, 0.0, "twins were used on a flat network");
    let (_, recomputed) = run("--oversubscription 8 --result-ratio 0.01 --keys uniform");
    assert!(recomputed < 0.7, "{recomputed} of a tiny result was twinned");
}

#[test]
fn projections_match_the_real_runs_on_twenty_machines() {
    let calibration = calibrate("fleet of 20", 2).unwrap();
    let errors = calibration.held_out_errors();
    assert!(errors.len() >= 2 && errors.iter().all(|error| error.abs() <= 0.15), "{calibration}");
}

#[test]
fn slow_links_and_crashes_cost_little_with_tables_in_object_storage() {
    for keys in ["zipf", "uniform"] {
        let time = |scenario, calm| {
            let arguments = format!("--s3 --keys {keys} --workers 20 --gigabytes 100");
            let scenario = Scenario::load(scenario).unwrap();
            let projection = project(Setting::parse(&arguments).unwrap(), &scenario, 0.5, calm);
            assert!(matches!(projection.outcome, Outcome::Committed(_)), "{projection}");
            projection.time
        };
        let calm = time("s3-calm", Duration::ZERO);
        for scenario in ["s3-slow-in", "s3-slow-both", "s3-late", "crash"] {
            let stretch = time(scenario, calm).div_duration_f64(calm);
            assert!(stretch < 1.15, "{scenario} with {keys} keys takes {stretch:.2} times as long");
        }
    }
}

/// Each worker's share outgrows its scratch, as that of 64 TB does on 100 workers.
#[test]
fn a_join_in_several_passes_can_be_projected() {
    let setting = Setting::parse("--workers 2 --gigabytes 1300").unwrap();
    let calm = project(setting, &Scenario::load("calm").unwrap(), 0.0, Duration::ZERO);
    assert!(matches!(calm.outcome, Outcome::Committed(_)), "{calm}");
}

/// The real leader places the copies. With so many files, free placement would use over 5% of the pairs.
#[test]
fn two_losses_among_400_workers_seldom_break_a_result() {
    let setting = Setting::parse("--workers 400 --rack-workers 40 --gigabytes 1000").unwrap();
    let projection = project(setting, &Scenario::load("calm").unwrap(), 0.0, Duration::ZERO);
    let Outcome::Committed(summary) = &projection.outcome else { panic!("{projection}") };
    let (files, fatal) = (summary.files, projection.fatal[0]);
    println!("{files} files lie on {fatal:.4} of the pairs");
    assert!(files > 5000 && fatal <= 0.05, "{files} files lie on {fatal} of the pairs");
}

/// Their processors differ, their hosts steal time, and their first packets take seconds.
#[test]
fn uneven_machines_keep_their_links_full_and_are_reported_truly() {
    let size = "--workers 100 --gigabytes 30 --file-megabytes 20 --mbit 64 --memory-mib 256";
    let machines =
        "--cores 1 --cpu-seconds 45 --unevenness 2 --stolen 0.11 --first-packet-millis 2000";
    let setting = Setting::parse(&format!("{size} {machines}")).unwrap();
    let calm = project(setting, &Scenario::load("calm").unwrap(), 0.0, Duration::ZERO);
    let Outcome::Committed(summary) = &calm.outcome else { panic!("{calm}") };
    assert!(calm.links_full > 0.8 && summary.moves * 100 < summary.files, "{calm}");
    assert!(calm.shown.warnings.is_empty() && calm.forecast_error() < 0.2, "{calm}");

    let late = project(setting, &Scenario::load("late").unwrap(), 0.4, calm.time);
    assert!(late.time < calm.time.mul_f64(1.5) && late.forecast_error() < 0.5, "{late}");
}

#[test]
fn nights_by_maps_are_incremental_and_read_less_if_they_trust_recent_readings() {
    let setting = Setting::parse("--workers 4 --gigabytes 8 --disk-megabytes 200").unwrap();
    let [reading, trusting] = [false, true].map(|trust_reads| {
        let options = NightOptions { changed_keys_max: Some(100_000), trust_reads };
        let nights = Vec::from_iter(Nights::new(setting, options).skip(1).take(2));
        assert!(nights.iter().all(|it| it.kind() == Some(RefreshKind::Incremental)), "{nights:?}");
        nights[1].time
    });
    assert!(trusting < reading, "{trusting:?} {reading:?}");
}

#[test]
fn a_share_that_outgrows_its_scratch_is_projected_in_passes() {
    let size = "--workers 4 --gigabytes 4000 --file-megabytes 4000 --mbit 100000 --cores 256";
    let setting = Setting::parse(&format!("{size} --disk-megabytes 50000")).unwrap();
    let projection = project(setting, &Scenario::load("calm").unwrap(), 0.5, Duration::ZERO);
    assert!(matches!(projection.outcome, Outcome::Committed(_)), "{projection}");
}
