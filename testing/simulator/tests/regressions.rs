//! Runs the scripts in `regressions/`. Each is a scenario that once broke a promise, and its first
//! lines say what went wrong. `src/script.rs` describes the format.

use std::fs;

use lazyjoin_asserts::known_issue;
use lazyjoin_simulator::{in_parallel, run_script};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/regressions");

#[test]
fn scenarios_that_once_broke_a_promise_now_keep_them_all() {
    let scripts = Vec::from_iter(fs::read_dir(FOLDER).unwrap().map(|entry| entry.unwrap().path()));
    assert!(!scripts.is_empty());
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let failures = in_parallel(&scripts, threads, |path| {
        let report = run_script(&fs::read_to_string(path).unwrap(), false);
        let violation = report.unwrap_or_else(|error| panic!("{path:?}: {error:#}")).violation?;
        Some(format!("`simulate play {}`: {violation:?}", path.display()))
    });
    let failures = Vec::from_iter(failures.into_iter().flatten());
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn timed(name: &str) -> String {
    fs::read_to_string(format!("{FOLDER}/../timed/{name}.txt")).unwrap()
}

/// Plays a script, and returns the last line of its trace that has each of `words`, with its time in
/// seconds.
fn lines_with<const N: usize>(script: &str, words: [&str; N]) -> [(f64, String); N] {
    let report = run_script(script, true).unwrap();
    assert_eq!(report.violation, None);
    words.map(|word| {
        let line = report.trace.iter().rfind(|line| line.contains(word));
        let line = line.unwrap_or_else(|| panic!("the trace has no `{word}`"));
        (line.split_whitespace().next().unwrap().parse().unwrap(), line.clone())
    })
}

/// For bugs that only some timings show. Any change to the leader's messages makes each timing another run.
fn assert_commits_with_any_timing(script: &str) {
    for timing in 0..500 {
        println!("timing {timing}");
        lines_with(
            &script.replace("timing_seeds=", &format!("timing_seeds={timing}")),
            ["LOG Commit"],
        );
    }
}

#[test]
fn a_join_that_lacks_workers_fails_after_one_stall_timeout_whatever_else_it_could_do() {
    for name in ["only-holder-is-lost", "second-machine-is-lost"] {
        let [(lost_at, _), (failed_at, failure)] = lines_with(&timed(name), ["FAULT", "LOG Fail"]);
        assert!((20.0..25.0).contains(&(failed_at - lost_at)), "{name}: {failure}");
    }
}

#[test]
fn copies_for_slow_disks_do_not_put_off_the_failure_of_a_join_that_lacks_its_input() {
    let script = timed("disks-turn-slow-while-input-is-lost");
    let [(lost_at, _), (accepted_at, _), (failed_at, failure)] =
        lines_with(&script, ["kind: LostForGood", "Accept(", "LOG Fail"]);
    let waited = failed_at - lost_at.max(accepted_at);
    // Each entry shows in the trace a moment after the leader has made it.
    assert!((59.0..61.0).contains(&waited), "after {waited} s: {failure}");
}

#[test]
fn a_join_goes_on_without_input_that_it_needs_no_more() {
    let [(lost_at, _), (committed_at, _)] =
        lines_with(&timed("input-is-lost-once-it-is-fetched"), ["FAULT", "LOG Commit"]);
    assert!(committed_at - lost_at > 2.0 * 8.0);
}

#[test]
fn joins_with_short_scratch_do_not_crawl_behind_a_cut() {
    for policy in ["Lazy", "Weighted", "Even"] {
        let cut = timed("short-scratch-behind-a-cut").replace("Weighted", policy);
        let whole = Vec::from_iter(cut.lines().filter(|it| !it.contains("PairCut"))).join("\n");
        let [cut, whole] = [cut, whole].map(|it| lines_with(&it, ["LOG Commit"])[0].0);
        assert!(cut < 2.0 * whole, "{policy}: {cut} s with the cuts, and {whole} s without");
    }
}

#[test]
fn a_join_whose_second_disk_is_full_fails_after_one_stall_timeout() {
    for kind in ["DiskFull", "DiskHung", "ThreadsHung"] {
        let script = timed("second-machine-is-lost").replace("LostForGood", kind);
        let [(full_at, _), (failed_at, failure)] = lines_with(&script, ["FAULT", "LOG Fail"]);
        assert!((20.0..40.0).contains(&(failed_at - full_at)), "{kind}: {failure}");
        assert!(failure.contains("h1:7000"), "{kind}: {failure}");
    }
}

#[test]
fn a_join_outlasts_a_disk_that_is_full_for_less_than_its_stall_timeout() {
    let script =
        timed("second-machine-is-lost").replace("kind=LostForGood", "lasts=18s kind=DiskFull");
    lines_with(&script, ["LOG Commit"]);
}

#[test]
fn a_full_disk_may_take_longer_than_the_stall_timeout_to_hand_over_the_last_segment() {
    let [(full_at, _), (committed_at, _)] =
        lines_with(&timed("full-disk-hands-over-its-segment"), ["FAULT", "LOG Commit"]);
    assert!(committed_at - full_at > 2.0 * 8.0);
}

#[test]
fn a_join_whose_two_workers_are_cut_fails_one_stall_timeout_after_a_transfer_has_shown_that() {
    let report = run_script(&timed("only-two-workers-are-cut"), true).unwrap();
    assert_eq!(report.violation, None);
    // Nothing needs to cross the cut until a split of the big table has been scanned.
    let [tried_at, failed_at] = ["Totals(SplitId { side: Left", "LOG Fail"].map(|word| {
        let line = report.trace.iter().find(|line| line.contains(word)).unwrap();
        line.split_whitespace().next().unwrap().parse::<f64>().unwrap()
    });
    assert!(failed_at - tried_at < 2.0 * 20.0, "from {tried_at} s to {failed_at} s");
}

#[test]
fn a_manifest_is_sent_to_a_hung_disk_once_and_to_a_retiring_worker_seldom() {
    let report = run_script(&timed("manifests-pile-up-at-a-hung-disk"), true).unwrap();
    assert_eq!(report.violation, None);
    let sent_to = |worker| {
        let is_sent = |line: &&String| line.contains(worker) && line.contains("StoreManifest");
        report.trace.iter().filter(is_sent).count()
    };
    // There are two tables. The retirement lasts for under a minute.
    assert_eq!(sent_to("-> w3"), 2);
    assert!(sent_to("-> w1") <= 8, "{} were sent", sent_to("-> w1"));
}

#[test]
fn a_draining_worker_stays_for_its_only_copy_while_it_or_another_is_briefly_silent() {
    for fault in [
        "Pause worker=1 at=JoinSubmitted+2s lasts=3s",
        "Pause worker=0 at=JoinSubmitted+6s lasts=2800ms",
        "SessionReset worker=1 at=JoinSubmitted+6s",
    ] {
        let script = format!("{}fault kind={fault}", timed("only-holder-drains"));
        let report = run_script(&script, true).unwrap();
        assert_eq!(report.violation, None);
        // The join takes over 20 s.
        let dismissal = report.trace.iter().find(|line| line.contains("DrainComplete"));
        let time = |line: &String| line.split_whitespace().next().unwrap().parse::<f64>().unwrap();
        assert!(dismissal.is_none_or(|it| time(it) > 20.0), "{fault}: {dismissal:?}");
    }
}

#[test]
fn a_draining_worker_stops_once_those_to_whom_it_could_hand_over_are_down() {
    let lost = "fault kind=Kill worker=1 at=JoinSubmitted+3s lasts=30s";
    let script = format!("{}{lost}", timed("only-holder-drains"));
    let [(dismissed_at, _)] = lines_with(&script, ["DrainComplete"]);
    assert!((10.0..20.0).contains(&dismissed_at), "at {dismissed_at} s");
}

#[test]
fn a_join_with_a_stall_timeout_of_five_seconds_goes_around_a_worker_that_serves_nobody() {
    let script = fs::read_to_string(format!("{FOLDER}/source-serves-nobody.txt")).unwrap();
    lines_with(&script.replace("stall_timeout=9s", "stall_timeout=5s"), ["LOG Commit"]);
}

#[test]
fn a_join_with_a_stall_timeout_of_five_seconds_goes_around_two_workers_in_turn() {
    known_issue("F1", "no progress for", || {
        assert_commits_with_any_timing(&timed("two-cuts-within-a-stall-timeout-of-five-seconds"));
    });
}

#[test]
fn a_join_goes_around_a_worker_whose_partners_are_all_cut_from_it_or_full() {
    let script = timed("only-partners-are-cut-or-full");
    lines_with(&script.replace("stall_timeout=30s", "stall_timeout=120s"), ["LOG Commit"]);
    known_issue("F1", "has no `LOG Commit`", || assert_commits_with_any_timing(&script));
}

#[test]
fn a_scan_that_has_lost_its_race_gives_up_its_thread() {
    let report = run_script(&timed("overdue-scan-ends-first"), true).unwrap();
    assert_eq!(report.violation, None);
    let first = |words: [&str; 2]| {
        let line = report.trace.iter().find(|line| words.iter().all(|word| line.contains(word)));
        line.unwrap().split_whitespace().next().unwrap().parse::<f64>().unwrap()
    };
    let (raced_at, won_at) = (first(["-> w0", "side: Left"]), first(["<- w1", "side: Left"]));
    assert!(raced_at < won_at, "there was no race");
    // No join takes over 30 s, and the other scan had 50 s to go.
    let written_at = first(["<- w0", "Written("]);
    assert!(written_at - won_at < 30.0, "from {won_at} s to {written_at} s");
}

#[test]
fn a_join_whose_only_holder_no_peer_can_reach_fails_after_one_stall_timeout() {
    // The cut comes during the scan of its file, or just after it, when tasks are waiting for its rows.
    for at in ["+5s", "+100s"] {
        let script = timed("only-holder-is-unreachable").replace("+5s", at);
        let [(cut_at, _), (failed_at, failure)] = lines_with(&script, ["FAULT", "LOG Fail"]);
        assert!((20.0..40.0).contains(&(failed_at - cut_at)), "cut at {cut_at} s: {failure}");
        assert!(failure.contains("(to h0:7000)"), "{failure}");
    }
}

#[test]
fn a_join_outlasts_a_short_cut_of_its_only_holder_and_any_cut_of_one_peer() {
    // Workers 0 and 1 each have the only copy of a table, so with those two cut, each seems to serve nobody.
    for fault in ["lasts=18s kind=DataPortCut", "kind=PairCut other=1", "kind=PairCut other=2"] {
        let script = timed("only-holder-is-unreachable").replace("kind=DataPortCut", fault);
        lines_with(&script, ["LOG Commit"]);
    }
}

#[test]
fn holders_whose_disks_are_full_hand_their_file_to_a_worker_with_room() {
    let one = timed("only-holder-has-a-full-disk");
    let both = one.replace("parts=10 on=0", "parts=10 on=0,1").replace(
        "worker machine=m2",
        "worker machine=m2 threads=1 link_rate=1000000\nworker machine=m3",
    ) + "fault kind=DiskFull worker=1 at=JoinSubmitted+5s\n";
    for script in [one, both] {
        for policy in ["Lazy", "Weighted", "Even"] {
            lines_with(&script.replace("Lazy", policy), ["Replicate", "LOG Commit"]);
        }
    }
}

#[test]
fn a_file_on_a_full_disk_is_handed_over_again_when_its_replica_is_of_no_use() {
    let script = timed("only-holder-has-a-full-disk").replace(
        "worker machine=m2",
        "worker machine=m2 threads=1 link_rate=1000000\nworker machine=m3",
    );
    for kind in ["DiskFull", "DiskHung", "LostForGood", "DataPortCut"] {
        for worker in 1..4 {
            // The small table must outlive any one worker.
            let fault = format!("fault kind={kind} worker={worker} at=JoinSubmitted+30s\n");
            lines_with(
                &(script.replace("parts=1 on=1", "parts=1 on=1,2") + &fault),
                ["LOG Commit"],
            );
        }
    }
}

/// B522
#[test]
fn a_worker_with_no_room_for_a_segment_deletes_its_replicas_for_a_slow_disk() {
    let full = "fault kind=DiskFull worker=2 at=SegmentAccepted+0ms lasts=10s";
    for (fault, is_given_up) in [("", false), (full, true)] {
        let report = run_script(&(timed("slow-disk-sends-its-files") + fault), true).unwrap();
        assert_eq!(report.violation, None);
        assert!(report.trace.iter().any(|line| line.contains("LOG Commit")));
        assert!(report.counts.contains_key("path: a temporary replica was ordered"));
        let path = "path: a temporary replica was given up";
        assert_eq!(report.counts.contains_key(path), is_given_up, "{fault}");
    }
}

#[test]
fn a_join_into_object_storage_that_finds_every_disk_full_fails_after_one_stall_timeout() {
    let script = timed("second-machine-is-lost")
        .replace("into=out", "into=s3://lake/out")
        .replace("LostForGood", "DiskFull")
        + "fault kind=DiskFull worker=0 at=JoinSubmitted+5s";
    let [(full_at, _), (failed_at, failure)] = lines_with(&script, ["FAULT", "LOG Fail"]);
    assert!((20.0..2.0 * 20.0).contains(&(failed_at - full_at)), "it fails at {failed_at} s");
    assert!(failure.contains("cannot write a file"), "{failure}");
}

#[test]
fn a_join_into_object_storage_outlasts_disks_that_are_full_for_less_than_its_stall_timeout() {
    let script = timed("second-machine-is-lost")
        .replace("into=out", "into=s3://lake/out")
        .replace("kind=LostForGood", "lasts=18s kind=DiskFull")
        + "fault kind=DiskFull worker=0 at=JoinSubmitted+5s lasts=18s";
    lines_with(&script, ["LOG Intend"]);
    // One worker with room is enough.
    lines_with(&script.replace("lasts=18s kind", "kind"), ["LOG Intend"]);
}

#[test]
fn tasks_do_not_go_round_among_full_disks_while_a_worker_with_room_is_idle() {
    lines_with(&timed("full-disks-under-fixed-shares"), ["LOG Commit"]);
    lines_with(&timed("full-disks-are-first-in-line"), ["LOG Intend"]);
}

#[test]
fn a_task_goes_to_a_disk_that_has_room_again_before_those_that_are_still_full() {
    lines_with(&timed("one-disk-gets-room-again"), ["LOG Intend"]);
    lines_with(&timed("one-disk-gets-room-after-its-share"), ["LOG Intend"]);
}

#[test]
fn a_join_outlasts_one_failure_of_a_scan_that_takes_a_stall_timeout() {
    lines_with(&timed("long-scan-fails-once"), ["LOG Commit"]);
}

#[test]
fn a_join_ends_though_only_very_slow_workers_have_room() {
    known_issue("F1", "no progress for 120 s", || {
        assert_commits_with_any_timing(&timed("only-slow-workers-have-room"))
    });
}

#[test]
fn a_worker_is_not_shunned_for_good_because_one_that_is_cut_from_it_keeps_asking() {
    let names = [
        "one-worker-asks-in-vain",
        "only-one-worker-reaches-all-input",
        "only-partner-serves-nobody",
    ];
    for name in names {
        lines_with(&timed(name), ["LOG Commit"]);
    }
}

#[test]
fn a_join_finds_the_one_worker_of_three_from_which_a_segment_can_be_fetched() {
    lines_with(&timed("only-one-worker-can-send"), ["LOG Commit"]);
}

#[test]
fn a_commit_is_confirmed_though_one_keeper_of_its_manifest_hears_nothing() {
    lines_with(&timed("keeper-hears-nothing"), ["LOG Commit", "is told that `first` has ended"]);
}

#[test]
fn other_keepers_are_asked_for_a_manifest_that_none_of_the_first_has_stored() {
    lines_with(&timed("first-keepers-store-nothing"), ["is told that `first` has ended"]);
}

#[test]
fn a_table_that_is_confirmed_with_one_manifest_gets_more_while_its_other_keepers_hear_nothing() {
    let script = timed("first-keepers-store-nothing")
        .replace("fault kind=DiskFull", "# fault kind=DiskFull");
    let words = ["LOG Commit", "StoreManifest"];
    let [(committed_at, _), (asked_at, _)] = lines_with(&script, words);
    assert!(asked_at > committed_at + 5.0, "no further keeper was asked");
}

#[test]
fn accepted_segments_are_kept_while_every_disk_stalls() {
    let report = run_script(&timed("both-disks-stall"), true).unwrap();
    assert_eq!(report.violation, None);
    assert_eq!(report.trace.iter().find(|line| line.contains("Retire(Segment")), None);
}

#[test]
fn the_segments_of_a_retiring_worker_are_copied_before_new_ones() {
    let script = timed("retirement-early-in-a-long-join");
    let [(retired_at, _), (committed_at, _)] = lines_with(&script, ["LOG Retire(", "LOG Commit"]);
    assert!(retired_at < committed_at);
}

#[test]
fn even_placement_is_not_held_up_by_a_slow_link() {
    known_issue("A8", "held up", || {
        let script = timed("short-scratch-behind-a-cut").replace("Weighted", "Even");
        let without = |word| Vec::from_iter(script.lines().filter(|it| !it.contains(word)));
        let [slow, calm] = ["PairCut", "fault"]
            .map(|word| lines_with(&without(word).join("\n"), ["LOG Commit"])[0].0);
        assert!(slow < 1.5 * calm, "it is held up, for {slow} s in place of {calm} s");
    });
}

#[test]
fn a_failure_is_told_though_one_of_the_last_witnesses_hears_nothing() {
    known_issue("N4", "hangs", || {
        lines_with(&timed("last-witness-hears-nothing"), ["is told that `first` has ended"]);
    });
}
