//! Jobs beside troubles that never end. Each must end first, and write little more than its result.

use lazyjoin_simulator::{Report, run_script};

const LARGE_APPEND: &str = include_str!("timed/large-append.txt");
const WORKERS: u64 = 4;
/// The troubles last for more than twice as long as any job here takes.
const TROUBLES: u64 = 80;

struct Run(Report);

impl Run {
    fn with_each_timing(script: &str) -> impl Iterator<Item = Run> {
        (0..3).map(move |timing| {
            println!("timing {timing}");
            let script = script.replace("timing_seeds=", &format!("timing_seeds={timing}"));
            let report = run_script(&script, true).unwrap();
            assert_eq!(report.violation, None);
            Run(report)
        })
    }

    /// The place in the trace of the first line that has these words.
    fn find(&self, words: &str) -> usize {
        let at = self.0.trace.iter().position(|line| line.contains(words));
        at.unwrap_or_else(|| panic!("the trace has no `{words}`"))
    }

    fn end_of(&self, job: &str) -> usize {
        self.find(&format!("is told that `{job}` has ended"))
    }

    fn count(&self, what: &str) -> u64 {
        self.0.counts.iter().filter(|it| it.0.contains(what)).map(|it| it.1).sum()
    }

    /// Each worker has one batch.
    fn assert_recuts_once(&self) {
        assert!((1..=WORKERS).contains(&self.count("segments were recut")), "{:?}", self.0.counts);
    }

    /// The workers have stored at most so many times what they do for this script, which has no troubles.
    fn assert_stores_at_most(&self, times: f64, calm: &str) {
        let alone = Run::with_each_timing(calm).next().unwrap().0.stored_bytes;
        let all = self.0.stored_bytes;
        assert!(all as f64 <= times * alone as f64, "{all} bytes, and {alone} with no trouble");
    }

    /// How many leaders were lost from the end of the large append's join to its own end, and after that.
    fn leaders_lost(&self) -> [usize; 2] {
        let (joined, ended) = (self.find("LOG EndStage"), self.end_of("large"));
        let is_kill = |line: &&String| line.contains("FAULT") && line.contains("LeaderKilled");
        [joined..ended, ended..self.0.trace.len()]
            .map(|lines| self.0.trace[lines].iter().filter(is_kill).count())
    }

    fn assert_none_has_failed(&self) {
        assert_eq!(self.count("Join failed"), 0, "{:?}", self.0.counts);
    }
}

fn beside_rivals(clients: u64, flags: &str) -> String {
    let mut script = LARGE_APPEND.to_owned();
    for client in 0..clients {
        script += "client at=JoinSubmitted+0ms\n";
        for number in 0..TROUBLES / clients {
            script += &format!(
                "join job=rival-{client}-{number} left=right right=right type=Semi policy=Lazy into=out stall_timeout=20s {flags}\n"
            );
        }
    }
    script
}

fn beside_changes_of_leader(script: &str, gap_seconds: u64, seconds: u64) -> String {
    let kill = |number| {
        let at = number * gap_seconds;
        format!("fault kind=LeaderKilled worker=0 at=JoinSubmitted+{at}s lasts=100ms\n")
    };
    script.to_owned() + &String::from_iter((1..=seconds / gap_seconds).map(kill))
}

fn on_every_worker(kind: &str, at: &str) -> String {
    (0..WORKERS).map(|it| format!("fault kind={kind} worker={it} at={at}+0ms\n")).collect()
}

/// B694
#[test]
fn a_large_append_commits_beside_small_ones_that_never_stop() {
    for clients in [1, 2] {
        for run in Run::with_each_timing(&beside_rivals(clients, "append")) {
            run.assert_none_has_failed();
            run.assert_recuts_once();
            run.assert_stores_at_most(1.5, LARGE_APPEND);
            let last = format!("rival-0-{}", TROUBLES / clients - 1);
            assert!(run.end_of("large") < run.end_of(&last));
        }
    }
}

#[test]
fn a_large_append_ends_beside_replacements_that_never_stop() {
    for run in Run::with_each_timing(&beside_rivals(1, "replace")) {
        run.assert_recuts_once();
        run.assert_stores_at_most(1.5, LARGE_APPEND);
        assert!(run.end_of("large") < run.end_of(&format!("rival-0-{}", TROUBLES - 1)));
    }
}

/// B695
#[test]
fn a_large_append_commits_though_no_leader_lasts_while_it_is_copied() {
    for run in Run::with_each_timing(&beside_changes_of_leader(LARGE_APPEND, 8, TROUBLES)) {
        run.assert_none_has_failed();
        run.assert_recuts_once();
        run.assert_stores_at_most(1.5, LARGE_APPEND);
    }
}

/// B695 and B702
#[test]
fn an_append_commits_though_both_holders_of_a_file_that_it_recuts_or_keeps_are_full() {
    let small = "    file bytes=1000 parts=1\n";
    let many_kept =
        LARGE_APPEND.replace(small, &small.repeat(24)).replace(" append recut", " append");
    for (script, at) in [(LARGE_APPEND, "HoldersAsked"), (&many_kept, "JoinSubmitted")] {
        let full = [0, 1].map(|it| format!("fault kind=DiskFull worker={it} at={at}+0ms\n"));
        for run in Run::with_each_timing(&(script.to_owned() + &full.concat())) {
            run.assert_none_has_failed();
        }
    }
}

/// B698
#[test]
fn a_slow_disk_reads_on_at_once_if_the_copies_that_would_replace_it_have_nowhere_to_go() {
    for run in Run::with_each_timing(include_str!("timed/full-disk-beside-a-slow-one.txt")) {
        run.assert_none_has_failed();
        let seconds = |at: usize| -> f64 {
            run.0.trace[at].split_whitespace().next().unwrap().parse().unwrap()
        };
        let took = seconds(run.end_of("small")) - seconds(run.find("FAULT"));
        assert!(took < 300.0, "it has waited for half of its stall timeout: {took} s");
    }
}

#[test]
fn an_append_that_gets_further_under_each_leader_outlasts_any_number_of_them() {
    let slow = LARGE_APPEND.to_owned() + &on_every_worker("SlowBothWays", "HoldersAsked");
    for run in Run::with_each_timing(&beside_changes_of_leader(&slow, 7, 600)) {
        run.assert_none_has_failed();
        run.assert_stores_at_most(2.0, LARGE_APPEND);
        assert!(matches!(run.leaders_lost(), [(12..), (1..)]), "{:?}", run.leaders_lost());
    }
}

/// No leader lasts for the reading back, which the next must begin again: that of the table's files, or that of
/// the join's own segments (B920).
#[test]
fn an_append_that_gets_no_further_fails_while_its_leaders_keep_changing() {
    let timed = LARGE_APPEND.replace("compute_rate", "disk_rate=2000000 timed_reads compute_rate");
    let large =
        "    file bytes=1000 parts=1\n".to_owned() + &"file bytes=1000000 parts=1\n".repeat(40);
    let of_table = timed.replace("    file bytes=1000 parts=1\n", &large);
    let of_join = timed.replace("file bytes=2000000", "file bytes=8000000");
    for script in [of_table, of_join] {
        let troubled = beside_changes_of_leader(&script, 7, 600).replace("seeds=", "seeds=0");
        let run = Run(run_script(&troubled, false).unwrap());
        // The oracle knows that these troubles would have ended, and so objects to any failure.
        let failure = run.0.violation.as_ref().expect("it has outlasted the troubles");
        assert!(failure.detail.contains("leader after leader"), "{failure:?}");
        assert!(run.0.simulated.as_secs() < 400);
        run.assert_stores_at_most(1.5, &script);
    }
}

/// B881. The full disk can make no link, so its part of the result is copied.
#[test]
fn a_small_append_passes_one_whose_result_needs_copies_and_those_are_made_once() {
    // Its segments are too few to be recut.
    let calm = (LARGE_APPEND.replace(" append recut", " append"))
        .replace("bytes=2000000", "bytes=300000")
        .replace("link_rate=200000", "link_rate=30000")
        .replace("  load job=first into=out stall_timeout=120s\n    file bytes=1000 parts=1\n", "");
    let mut script = calm.clone()
        + "fault kind=DiskFull worker=0 at=HoldersAsked+0ms\n"
        + &on_every_worker("SlowBothWays", "HoldersAsked")
        + "client at=HoldersAsked+5s\n";
    for number in 0..TROUBLES {
        script += &format!(
            "join job=small-{number} left=right right=right type=Inner policy=Lazy into=out stall_timeout=20s append\n"
        );
    }
    for run in Run::with_each_timing(&script) {
        run.assert_none_has_failed();
        run.assert_stores_at_most(1.5, &calm);
        assert_eq!(run.count("segments were recut"), 0);
        assert!(run.end_of("small-2") < run.end_of("large"));
        assert!(run.end_of("large") < run.end_of(&format!("small-{}", TROUBLES - 1)));
    }
}

/// B700
#[test]
fn an_append_writes_little_more_beside_disks_that_stay_bad() {
    let script = LARGE_APPEND
        .replace("compute_rate=20000000", "compute_rate=20000000 disk_rate=2000000 timed_reads");
    for kinds in
        [["RottingDisk", "SlowDisk"], ["RottingDisk", "DiskFull"], ["SlowDisk", "DiskHung"]]
    {
        let fault =
            |at| format!("fault kind={} worker={} at=JoinSubmitted+0ms\n", kinds[at], 3 * at);
        let script = script.clone() + &fault(0) + &fault(1);
        for run in Run::with_each_timing(&script) {
            run.assert_none_has_failed();
            run.assert_stores_at_most(2.0, LARGE_APPEND);
        }
    }
}
