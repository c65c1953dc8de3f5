//! Edits beside troubles that never end. Each must end first, and write little more than its result.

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

fn beside_changes_of_leader(script: &str, gap_seconds: u64) -> String {
    let kill = |number| {
        let at = number * gap_seconds;
        format!("fault kind=LeaderKilled worker=0 at=JoinSubmitted+{at}s lasts=100ms\n")
    };
    script.to_owned() + &String::from_iter((1..=TROUBLES / gap_seconds).map(kill))
}

/// B694
#[test]
fn a_large_append_commits_beside_small_ones_that_never_stop() {
    for clients in [1, 2] {
        for run in Run::with_each_timing(&beside_rivals(clients, "append")) {
            run.assert_none_has_failed();
            run.assert_recuts_once();
            let last = format!("rival-0-{}", TROUBLES / clients - 1);
            assert!(run.end_of("large") < run.end_of(&last));
        }
    }
}

#[test]
fn a_large_append_ends_beside_replacements_that_never_stop() {
    for run in Run::with_each_timing(&beside_rivals(1, "replace")) {
        run.assert_recuts_once();
        assert!(run.end_of("large") < run.end_of(&format!("rival-0-{}", TROUBLES - 1)));
    }
}

/// B695
#[test]
fn a_large_append_commits_though_no_leader_lasts_while_it_is_copied() {
    for run in Run::with_each_timing(&beside_changes_of_leader(LARGE_APPEND, 8)) {
        run.assert_none_has_failed();
        run.assert_recuts_once();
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
