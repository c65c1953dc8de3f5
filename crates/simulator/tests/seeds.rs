//! A sample of the seeds. `simulate seeds` runs many more.

use lazyjoin_simulator::{SLUGGISH_SEEDS_FROM, run, sweep};

const SEEDS: u64 = 3000;

#[test]
fn every_promise_holds_through_every_kind_of_fault() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(0..SEEDS, threads);
    assert!(sweep.violations.is_empty(), "{sweep}\nSee why with `simulate replay SEED`.");

    let landed = sweep.counts.keys().filter(|what| what.starts_with("fault during a join"));
    assert_eq!(landed.count(), lazyjoin_simulator::FAULT_KINDS, "{sweep}");
    for rare in ["Redo", "Retire", "TooLarge", "a window slid", "Join failed: Mismatch"] {
        assert!(sweep.counts.keys().any(|what| what.ends_with(rare)), "no seed met `{rare}`");
    }
}

#[test]
fn scans_and_joins_may_outlast_the_patience_but_may_not_hang() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(SLUGGISH_SEEDS_FROM..SLUGGISH_SEEDS_FROM + SEEDS / 10, threads);
    assert!(sweep.violations.is_empty(), "{sweep}\nSee why with `simulate replay SEED`.");
    for met in ["ThreadsHung", "Join failed: Stuck", "Join committed"] {
        assert!(sweep.counts.keys().any(|what| what.ends_with(met)), "no seed met `{met}`");
    }
}

#[test]
fn a_seed_replays_exactly_and_tracing_changes_nothing() {
    for seed in 0..20 {
        let (traced, plain) = (run(seed, true), run(seed, false));
        assert!(traced == run(seed, true), "seed {seed} went two ways");
        assert_eq!((traced.counts, traced.simulated), (plain.counts, plain.simulated));
    }
}

#[test]
fn every_promise_holds_while_workers_drain_and_retire() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let first = lazyjoin_simulator::DEPARTURE_SEEDS.start;
    let sweep = sweep(first..first + SEEDS / 5, threads);
    assert!(sweep.violations.is_empty(), "{sweep}\nSee why with `simulate replay SEED`.");
    for path in ["was dismissed", "Some(Refused)", "Some(Accepted)"] {
        assert!(sweep.counts.keys().any(|what| what.ends_with(path)), "no seed met `{path}`");
    }
}

#[test]
fn every_promise_holds_when_segments_are_accepted_as_soon_as_they_are_written() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let first = lazyjoin_simulator::ONE_COPY_SEEDS.start;
    let sweep = sweep(first..first + SEEDS / 10, threads);
    assert!(sweep.violations.is_empty(), "{sweep}\nSee why with `simulate replay SEED`.");
    for path in ["Retire", "Join committed"] {
        assert!(sweep.counts.keys().any(|what| what.ends_with(path)), "no seed met `{path}`");
    }
}

/// A change to placement changes what a seed does, so these may in time stop meeting their defects.
#[test]
fn seeds_that_once_found_a_defect_pass() {
    let widens_in_vain = 51_972;
    let retires_with_open_claims = 500_014_861;
    let hears_of_a_dropped_scan = 1_000_002_583;
    let (crawls_at_three_of_six, crawls_at_two_of_four) = (1_000_003_362, 1_000_005_907);
    let bisects_in_vain = 1_000_002_813;
    let loses_claims_behind_the_window = 1_000_007_176;
    let is_shut_out_by_a_doomed_job = 600_012_336;
    let rescans_with_no_claim_open = 1_000_007_655;
    let rescans_onto_a_full_disk = 1_000_003_213;
    let retires_through_a_busy_holder = 500_017_078;
    let has_its_table_in_one_split = 1_000_006_271;
    let holds_two_claims_on_the_same_cells = 600_002_346;
    let fails_a_scan_as_another_ends = 1_000_007_964;
    let shares_short_scratch_three_ways = 1_000_010_071;
    let retries_a_scan_long_after_it_failed = 74_082;
    for seed in [
        retries_a_scan_long_after_it_failed,
        fails_a_scan_as_another_ends,
        shares_short_scratch_three_ways,
        holds_two_claims_on_the_same_cells,
        has_its_table_in_one_split,
        widens_in_vain,
        retires_with_open_claims,
        hears_of_a_dropped_scan,
        crawls_at_three_of_six,
        crawls_at_two_of_four,
        bisects_in_vain,
        loses_claims_behind_the_window,
        is_shut_out_by_a_doomed_job,
        rescans_with_no_claim_open,
        rescans_onto_a_full_disk,
        retires_through_a_busy_holder,
    ] {
        assert_eq!(run(seed, false).violation, None, "seed {seed}");
    }
}
