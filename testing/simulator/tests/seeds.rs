//! A sample of each family of random seeds. `simulate seeds` runs many more.

use lazyjoin_simulator::{
    DEPARTURE_SEEDS, EDIT_SEEDS, FAULT_KINDS, FULL_DISK_SEEDS, GROUP_SEEDS, HISTORY_SEEDS,
    LIMIT_SEEDS, MAP_SEEDS, NIGHT_SEEDS, ONE_COPY_SEEDS, PRIORITY_SEEDS, QUERY_SEEDS, RACK_SEEDS,
    READ_BACK_SEEDS, REFRESH_SEEDS, REPLICA_SEEDS, REWRITE_SEEDS, SLOW_CPU_SEEDS_FROM,
    STATEMENT_SEEDS_FROM, Sweep, TABLE_SEEDS, TURNOVER_SEEDS, in_parallel, run, run_interrupted,
    sweep,
};

/// Runs `count` seeds from `first` and expects no violation. So that the sample cannot become
/// toothless, some seed must also have reached each of `paths`, which are ends of counter names.
#[track_caller]
fn keeps_every_promise(first: u64, count: u64, paths: &[&str]) -> Sweep {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(first..first + count, threads);
    assert!(sweep.violations.is_empty(), "{sweep}\nSee why with `simulate replay SEED`.");
    for path in paths {
        assert!(sweep.counts.keys().any(|what| what.ends_with(path)), "no seed reached `{path}`");
    }
    sweep
}

#[test]
fn every_promise_holds_through_every_kind_of_fault() {
    let paths = ["Redo", "Retire", "TooLarge", "a pass slid", "Join failed: Mismatch"];
    let sweep = keeps_every_promise(0, 3000, &paths);
    let injected = sweep.counts.keys().filter(|what| what.starts_with("fault during a join"));
    assert_eq!(injected.count(), FAULT_KINDS, "{sweep}");
}

#[test]
fn scans_and_joins_may_outlast_the_stall_timeout_but_may_not_hang() {
    let paths = ["ThreadsHung", "Join failed: Stuck", "Join committed"];
    keeps_every_promise(SLOW_CPU_SEEDS_FROM, 300, &paths);
}

#[test]
fn every_promise_holds_while_workers_drain_and_retire() {
    let paths = ["was dismissed", "Some(Refused)", "Some(Accepted)"];
    keeps_every_promise(DEPARTURE_SEEDS.start, 600, &paths);
}

#[test]
fn every_promise_holds_when_all_nodes_restart_after_any_step_of_a_procedure() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    // These have short logs, since the time grows with the square of the length.
    let departures = [2, 3, 12, 13, 14, 18, 20, 22].map(|it| DEPARTURE_SEEDS.start + it);
    let seeds = [&departures[..], &[TABLE_SEEDS.start, QUERY_SEEDS.start]].concat();
    let paths = in_parallel(&seeds, threads, |&seed| {
        let mut paths = std::collections::BTreeSet::new();
        for (index, report) in run_interrupted(seed) {
            assert_eq!(report.violation, None, "seed {seed}, stopped after entry {index}");
            paths.extend(report.counts.into_keys());
        }
        paths
    });
    for path in
        ["Some(Refused)", "Some(Accepted)", "Join committed", "Load committed", "Attach committed"]
    {
        assert!(paths.iter().flatten().any(|it| it.ends_with(path)), "no seed reached `{path}`");
    }
}

#[test]
fn no_copy_is_lost_when_all_nodes_restart_after_any_step_of_a_replication_or_a_move() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    // These have short logs, and move managed copies.
    let seeds = [6, 10, 38, 52, 65].map(|it| REPLICA_SEEDS.start + it);
    let paths = in_parallel(&seeds, threads, |&seed| {
        let mut paths = std::collections::BTreeSet::new();
        for (index, report) in run_interrupted(seed) {
            assert_eq!(report.violation, None, "seed {seed}, stopped after entry {index}");
            paths.extend(report.counts.into_keys());
        }
        paths
    });
    for path in ["made: true, and kept: false", "of an attached file: true", "was trimmed"] {
        assert!(paths.iter().flatten().any(|it| it.ends_with(path)), "no seed reached `{path}`");
    }
}

#[test]
fn every_promise_holds_when_segments_are_accepted_as_soon_as_they_are_written() {
    keeps_every_promise(ONE_COPY_SEEDS.start, 300, &["Retire", "Join committed"]);
}

#[test]
fn every_promise_holds_while_racks_are_lost_and_relabelled() {
    let paths = ["under TwoRacks", "under TwoMachines", "Relabel", "a surplus copy was trimmed"];
    keeps_every_promise(RACK_SEEDS.start, 600, &paths);
}

#[test]
fn every_promise_holds_while_uplinks_disks_and_processors_set_the_pace() {
    let paths = ["SlowDisk", "SlowProcessors", "by Disks", "by Processors", "by RackUplinks"];
    let found = ["a slow disk was named", "slow processors were named"];
    let twins = ["a twin was kept as the second copy", "a twin came out in other bytes"];
    keeps_every_promise(LIMIT_SEEDS.start, 600, &[&paths[..], &found, &twins].concat());
}

#[test]
fn every_promise_holds_while_disks_that_read_back_turn_slow_or_rot() {
    let paths = ["SlowDisk", "a file rotted at its sync", "read ahead of the last segment"];
    let late = ["a sound copy was dropped for another", "a kept file was read beside the stages"];
    keeps_every_promise(READ_BACK_SEEDS.start, 400, &[&paths[..], &late].concat());
}

#[test]
fn every_promise_holds_when_all_holders_of_a_file_have_full_disks() {
    let paths = ["a temporary replica was ordered", "Join committed"];
    keeps_every_promise(FULL_DISK_SEEDS.start, 400, &paths);
}

#[test]
fn every_promise_holds_while_urgent_joins_hold_others_back() {
    keeps_every_promise(PRIORITY_SEEDS.start, 200, &["a pass slid", "Join committed"]);
}

#[test]
fn a_job_is_in_its_table_exactly_if_it_has_committed_whatever_other_writers_do() {
    let paths =
        ["had seemed to fail", "a version was lost", "failed: CommitConflict", "failed: Cancelled"];
    keeps_every_promise(TABLE_SEEDS.start, 400, &paths);
}

#[test]
fn every_promise_holds_for_joins_that_are_cut_by_groups() {
    let paths =
        ["only lone rows", "sifted: true", "sifted: false", "a pass slid", "Join committed"];
    keeps_every_promise(GROUP_SEEDS.start, 600, &paths);
}

#[test]
fn every_promise_holds_while_ephemeral_workers_come_and_go() {
    let paths = ["a surplus copy was trimmed", "Join committed"];
    keeps_every_promise(TURNOVER_SEEDS.start, 400, &paths);
}

#[test]
fn every_promise_holds_for_each_stage_of_a_query() {
    let paths = ["a stage was run again", "failed: Cancelled", "Join committed"];
    keeps_every_promise(QUERY_SEEDS.start, 200, &paths);
}

#[test]
fn every_kind_of_refresh_succeeds_only_with_two_sound_copies_while_workers_die() {
    let kinds = ["was full", "was incremental", "was unchanged"];
    let stages = ["ended: Tally", "ended: Strike", "ended: Keys", "ended: LoneJoin"];
    keeps_every_promise(REFRESH_SEEDS.start, 400, &[&kinds[..], &stages].concat());
}

#[test]
fn an_append_keeps_every_row_in_two_sound_copies_while_workers_die_and_rivals_commit() {
    keeps_every_promise(EDIT_SEEDS.start, 200, &["segments were recut", "followed its rival's"]);
}

#[test]
fn a_rewrite_removes_exactly_its_marked_rows_or_fails_while_workers_die_and_rivals_commit() {
    keeps_every_promise(STATEMENT_SEEDS_FROM, 200, &["a rewrite struck rows", "InputReplaced"]);
}

#[test]
fn edits_drops_replacements_and_repeats_of_a_table_have_one_serial_order() {
    let paths =
        ["a commit that it had not seen", "the repeat of an edit was refused", "InputReplaced"];
    let recoveries = ["had to ask", "not yet confirmed", "confirmed a repeat", "refused a repeat"];
    keeps_every_promise(HISTORY_SEEDS.start, 300, &[&paths[..], &recoveries].concat());
}

#[test]
fn a_refresh_by_maps_succeeds_only_with_two_sound_copies_while_workers_die() {
    let stages = ["ended: Map", "ended: MapSmall", "ended: Lists", "ended: Strike"];
    keeps_every_promise(MAP_SEEDS.start, 400, &stages);
}

#[test]
fn a_refresh_of_rewritten_files_succeeds_only_with_two_sound_copies_while_workers_die() {
    keeps_every_promise(REWRITE_SEEDS.start, 100, &["ended: Print", "ended: Compare"]);
}

#[test]
fn no_copy_is_lost_while_attached_files_are_replicated_and_files_move_to_new_workers() {
    let attaches =
        ["made: true, and kept: false", "made: false, and kept: true", "outlived its owners"];
    let moves = ["of an attached file: true", "of an attached file: false", "was trimmed"];
    keeps_every_promise(REPLICA_SEEDS.start, 400, &[attaches, moves].concat());
}

#[test]
fn a_replicated_table_follows_its_user_and_what_leaves_it_lasts_for_seven_days() {
    let faults = ["suffered Rot", "suffered Rollback", "suffered Swap"];
    let left = ["was Ordinary", "was BackupCopiedOver", "was RollbackAndWrite", "was given up"];
    keeps_every_promise(NIGHT_SEEDS.start, 400, &[&faults[..], &left].concat());
}

/// Most of the table has one key, and lies with two of four workers whose links are slow.
#[test]
fn the_task_of_a_whole_hot_key_is_not_starved_by_its_own_rivals() {
    assert_eq!(run(90_001_690, false).violation, None);
}

#[test]
fn the_task_of_a_whole_hot_key_may_outlast_the_stall_timeout_while_it_makes_progress() {
    assert_eq!(run(90_001_006, false).violation, None);
}

#[test]
fn a_seed_replays_exactly_and_tracing_changes_nothing() {
    for seed in 0..20 {
        let (traced, plain) = (run(seed, true), run(seed, false));
        assert!(traced == run(seed, true), "seed {seed} gave two different runs");
        assert_eq!((traced.counts, traced.simulated), (plain.counts, plain.simulated));
    }
}

/// The job ahead loses several races to other writers, which takes longer than one stall timeout.
/// Scripts have no table in object storage, so this is kept as a seed.
#[test]
fn a_job_waits_its_turn_at_a_table_while_the_job_ahead_advances() {
    assert_eq!(run(410_002_058, false).violation, None);
}

/// The job ahead loses a race, and its next inspection first goes to a worker whose disk hangs.
#[test]
fn a_job_waits_its_turn_at_a_table_while_the_job_ahead_takes_a_step_within_one_try() {
    assert_eq!(run(412_010_006, false).violation, None);
}

#[test]
fn the_merging_of_files_moves_from_a_worker_whose_disk_hangs() {
    assert_eq!(run(413_000_428, false).violation, None);
}

/// The worker restarts with an empty store during a long scan, which it then has to do again.
#[test]
fn a_scan_that_is_redone_is_progress_though_its_worker_has_lacked_another_file() {
    assert_eq!(run(1_012_011_894, false).violation, None);
}

#[test]
fn a_join_with_a_short_stall_timeout_is_not_failed_for_one_worker_that_delivers_no_data() {
    for seed in [12_001_960, 512_003_705, 712_007_560] {
        assert_eq!(run(seed, false).violation, None, "seed {seed}");
    }
}

/// The disk is full for 14 s of a stall timeout of 18 s, and its worker has just been backed off for 8 s.
#[test]
fn a_worker_is_tried_again_as_soon_as_its_disk_has_room() {
    assert_eq!(run(29_002_024, false).violation, None);
}

/// The last copy of a file of 112 MB is behind a link that needs 236 s for it.
#[test]
fn a_large_file_is_repaired_over_a_slow_link() {
    assert_eq!(run(526_005_878, false).violation, None);
}

/// A worker that missed the failure of a load has listed its store before the files arrive.
#[test]
fn an_upload_that_lands_after_its_load_has_failed_is_deleted() {
    assert_eq!(run(526_007_720, false).violation, None);
}

/// A holder is wiped after the upload, and the new copy needs 40 s on a slow link. The stall timeout is 11 s.
#[test]
fn a_load_goes_on_while_a_lost_copy_is_slowly_made_again() {
    assert_eq!(run(1_030_002_588, false).violation, None);
}

/// The only two workers were cut from each other, so each seems to serve nobody. The stall timeout is 10 s.
#[test]
fn files_are_merged_by_workers_that_seem_to_serve_nobody() {
    assert_eq!(run(451_001_359, false).violation, None);
}

#[test]
fn a_retiring_workers_file_goes_to_another_target_if_its_copy_crawls() {
    assert_eq!(run(537_001_765, false).violation, None);
}

/// It tries many timings, since any change to the leader's messages makes each of them another run.
#[track_caller]
fn is_known_to_fail(number: &str, reason: &str, seed: u64) {
    lazyjoin_asserts::known_issue(number, reason, || {
        for timing in 0..100 {
            assert_eq!(
                lazyjoin_simulator::run_retimed(seed, timing).violation,
                None,
                "seed {seed}, timing {timing}"
            );
        }
    });
}

#[test]
fn a_retirement_is_not_held_up_by_joins_and_repairs_on_slow_disks_or_uplinks() {
    assert_eq!(run(816_002_814, false).violation, None);
}

/// A rack is lost, and the repairs of another table take minutes over a scarce uplink.
#[test]
fn the_files_of_a_retiring_worker_do_not_queue_behind_other_repairs() {
    assert_eq!(run(837_001_144, false).violation, None);
}

/// Only one worker is in a rack that can take the copies, and a join uses its slow disk too.
#[test]
fn a_retirement_is_not_held_up_by_a_join_on_the_only_worker_that_can_take_its_files() {
    assert_eq!(run(829_000_415, false).violation, None);
}

/// Two copies share one slow link with those of a join.
#[test]
fn a_retirements_copies_do_not_queue_behind_those_of_a_join() {
    assert_eq!(run(541_003_758, false).violation, None);
}

/// In the first, two copies share a rack's uplink with the fetches of two joins. In the second, two joins
/// fill the target's link.
#[test]
fn a_retirement_is_not_held_up_by_the_transfers_of_joins() {
    for seed in [841_004_024, 814_006_933] {
        is_known_to_fail("Late retirements", "never retires", seed);
    }
}

#[track_caller]
fn holds_with_each_timing(seed: u64, timings: u64) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let run =
        |&timing: &u64| Some((timing, lazyjoin_simulator::run_retimed(seed, timing).violation?));
    let broken = in_parallel(&Vec::from_iter(0..timings), threads, run);
    assert_eq!(broken.into_iter().flatten().next(), None, "seed {seed}");
}

/// B491
#[test]
fn a_job_is_not_stuck_while_its_copies_wait_behind_those_of_an_earlier_version() {
    holds_with_each_timing(50_400_256, 100);
    holds_with_each_timing(50_300_352, 100);
}

/// B209
#[test]
fn a_split_whose_two_holders_are_both_slow_is_pulled_to_its_end() {
    holds_with_each_timing(80_000_984, 16);
}

/// B921
#[test]
fn an_append_fails_in_time_though_the_only_holder_of_a_file_is_tried_again_and_again() {
    holds_with_each_timing(50_400_070, 8);
}

#[test]
fn an_append_makes_its_result_again_if_only_a_worker_that_serves_nobody_has_it() {
    is_known_to_fail("B922", "has no two confirmed copies", 50_400_168);
}

/// U20 and U21
#[test]
fn the_seeds_that_hung_with_some_timings_end_with_each() {
    for seed in [60_100_871, 60_100_585, 90_001_690] {
        holds_with_each_timing(seed, 8);
    }
}

/// U21. Both workers are lost for good between the logging of the commit and its confirmation.
#[test]
fn a_client_is_told_the_outcome_of_a_commit_that_has_lost_every_worker() {
    is_known_to_fail("N4", "hangs", 600_000_297);
}

/// Each advances throughout. In the first, the slow disk is the only one of its rack, and so reads back the whole
/// result. In the second, `even` gives it a full share. In the last, five nights take longer than any run may.
#[test]
fn jobs_beside_slow_disks_end_in_time() {
    is_known_to_fail("A8", "hangs beside other jobs", 60_732_907);
    is_known_to_fail("A8", "have not ended", 60_731_491);
    is_known_to_fail("A8", "have not ended", 60_100_147);
}

/// B411
#[test]
fn two_slow_disks_do_not_let_their_readings_lapse_in_turn() {
    assert_eq!(run(60_100_571, false).violation, None);
}

/// B521
#[test]
fn two_slow_disks_that_hold_little_do_not_let_their_readings_lapse_in_turn() {
    assert_eq!(run(60_732_257, false).violation, None);
}

/// In the first, a slow disk is the only one of its rack. In the second, all copies cross a slow link.
#[test]
fn a_refresh_may_take_longer_than_any_timeout_to_secure_the_files_that_it_keeps() {
    for seed in [60_100_871, 80_200_332] {
        assert_eq!(run(seed, false).violation, None);
    }
}

#[test]
fn moves_do_not_hold_up_the_trimming_of_hundreds_of_surplus_copies() {
    assert_eq!(run(80_200_743, false).violation, None);
}

#[test]
fn a_refresh_commits_though_both_holders_of_a_file_have_no_room_for_a_link() {
    assert_eq!(run(80_001_080, false).violation, None);
}

/// B342
#[test]
fn a_task_of_a_group_is_cut_until_it_fits_in_scarce_scratch() {
    assert_eq!(run(85_000_268, false).violation, None);
}

#[test]
fn a_join_behind_scarce_uplinks_has_a_segment_accepted_soon() {
    is_known_to_fail("A8", "hangs", 812_013_517);
}

#[test]
fn joins_on_a_slow_disk_end_in_time() {
    for timing in 0..10 {
        let report = lazyjoin_simulator::run_retimed(812_009_913, timing);
        assert_eq!(report.violation, None, "timing {timing}");
    }
}

/// One of two workers has a slow disk, and still scans most of the input in each of eight passes.
#[test]
fn a_join_of_many_passes_beside_a_slow_disk_ends_in_time() {
    is_known_to_fail("A8", "have not ended", 826_001_552);
}

/// No job ever starts, both witnesses are lost, and the operator is told so until the retirement is called off.
#[test]
fn a_request_to_retire_is_answered_though_most_workers_are_lost() {
    for seed in [709_000_981, 710_004_688, 812_004_982] {
        let report = run(seed, false);
        assert_eq!(report.violation, None, "seed {seed}");
        assert!(report.counts.contains_key("path: a retirement was called off"), "seed {seed}");
    }
}

/// The only worker on another machine has a full disk, so the last copy fails every few seconds.
#[test]
fn a_copy_that_keeps_failing_is_no_progress_though_its_count_never_falls() {
    assert_eq!(run(14_006_081, false).violation, None);
}

/// Of two workers, one is cut off for a while. The other joins on, and must then try it again.
#[test]
fn a_worker_that_served_nobody_is_tried_again_while_the_only_other_one_is_busy() {
    assert_eq!(run(1_014_005_634, false).violation, None);
}

/// A commit lacks its second witness, so the client of a later load is never told to begin.
const LOAD_BEHIND_A_COMMIT: u64 = 614_000_571;

#[test]
fn a_load_that_waited_for_witnesses_names_them_and_does_not_blame_its_client() {
    let trace = run(LOAD_BEHIND_A_COMMIT, true).trace;
    let failure = trace.iter().find(|line| line.contains("LOG Fail")).unwrap();
    assert!(failure.contains("cannot be confirmed") && failure.contains("h1:7000"), "{failure}");
    assert!(!failure.contains("client"), "{failure}");
}

#[test]
fn a_load_is_not_held_up_by_a_commit_that_lacks_its_second_witness() {
    is_known_to_fail("N4", "cannot be confirmed", LOAD_BEHIND_A_COMMIT);
}

/// One of two workers is off for 13 s, and the stall timeout is 10 s. The load was submitted before the
/// commit, but the leader died before it told the client to begin.
#[test]
fn a_load_is_not_held_up_by_a_commit_whose_second_witness_is_briefly_down() {
    is_known_to_fail("N4", "cannot be confirmed", 629_000_388);
}

#[test]
fn a_weighted_join_on_very_slow_processors_ends_in_time() {
    assert_eq!(run(1_031_003_805, false).violation, None);
}

#[test]
fn a_weighted_join_beside_hung_threads_ends_in_time() {
    assert_eq!(run(1_031_004_421, false).violation, None);
}

#[test]
fn a_join_with_a_short_stall_timeout_goes_around_two_workers_that_serve_nobody() {
    assert_eq!(run(831_002_579, false).violation, None);
}
