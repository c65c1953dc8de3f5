//! Joins whose columns take much of a worker's memory run one at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_leader::Input;
use lazyjoin_model::*;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{Answer, Described, DescribedFile, Question};

use crate::script::{Script, ask, request, schema_of, submit};

fn attach(script: &mut Script, table: &str, columns: usize, files: usize) {
    let columns = String::from_iter((0..columns).map(|it| format!("optional int64 c{it};")));
    let stats = FileStats { rows: 1, bytes: 100, ..FileStats::default() };
    let file = |it| DescribedFile {
        path: format!("{table}/{it}.parquet"),
        stats,
        schema_index: 0,
        state: None,
    };
    let files = (0..files).map(file).collect();
    let described = Described { schemas: vec![schema_of(&columns)], files, ..Default::default() };
    script.feed([submit(table, Work::attach(table))]);
    script.answer_all(|it| matches!(it, Question::Describe { .. }), Answer::Described(described));
}

fn join(script: &mut Script, name: &str, table: &str) -> JobId {
    join_at(Priority::Normal, script, name, table)
}

fn join_at(priority: Priority, script: &mut Script, name: &str, table: &str) -> JobId {
    submit_at(priority, script, name, table);
    settle(script);
    script.last_job()
}

fn submit_at(priority: Priority, script: &mut Script, name: &str, table: &str) {
    let spec = JoinSpec::new(vec![Sides::from_fn(|_| "c0".into())], JoinType::Semi);
    let tables = Sides::from_fn(|_| table.into());
    let usual = request(name, Work::Join(JoinRequest::new(tables, spec, Policy::Lazy)));
    script.feed([ask(Request::Submit(JobRequest { priority, ..usual }.into()))]);
}

fn settle(script: &mut Script) {
    settle_with(2, script);
}

/// Lets the time for a plan's samples pass.
fn settle_with(workers: u32, script: &mut Script) {
    script.read_slowly(workers, 2);
    script.witness_and_confirm();
    script.now += Duration::from_millis(100);
    script.feed([Input::Tick]);
}

fn opened(script: &Script) -> BTreeSet<JobId> {
    script.opened.keys().copied().collect()
}

/// Returns the script, two wide joins and then a narrow one.
fn joining(task_bytes_max: u64) -> (Script, [JobId; 3]) {
    let mut script = Script::with_two_workers();
    script.task_bytes_max = task_bytes_max;
    script.feed([0, 1].map(|it| Input::SessionEnded(WorkerId(it))));
    (0..2).for_each(|worker| script.connect(worker, Default::default()));
    attach(&mut script, "wide", 2000, 1);
    attach(&mut script, "narrow", 20, 1);
    let joins = [("a", "wide"), ("b", "wide"), ("c", "narrow")];
    let jobs = joins.map(|(name, table)| join(&mut script, name, table));
    (script, jobs)
}

#[test]
fn on_small_workers_a_wide_join_waits_for_another_and_a_narrow_one_does_not() {
    let (mut script, [first, second, narrow]) = joining(4 * MIB);
    assert_eq!(opened(&script), BTreeSet::from([first, narrow]));
    script.feed([ask(Request::Cancel("a".into()))]);
    settle(&mut script);
    assert_eq!(opened(&script), BTreeSet::from([first, second, narrow]));
}

#[test]
fn on_large_workers_wide_joins_run_together() {
    let (script, jobs) = joining(GIB);
    assert_eq!(opened(&script), BTreeSet::from(jobs));
}

/// A new leader starts its joins before any worker has told it how much memory it has.
#[test]
fn a_new_leader_keeps_a_wide_join_waiting_and_takes_over_those_that_ran_together() {
    for (task_bytes_max, waits) in [(4 * MIB, true), (GIB, false)] {
        let (script, [first, second, narrow]) = joining(task_bytes_max);
        let mut script = script.with_next_leader();
        settle(&mut script);
        let running = [first, narrow].into_iter().chain((!waits).then_some(second));
        assert_eq!(opened(&script), running.collect());
    }
}

#[test]
fn workers_are_told_how_many_splits_one_of_them_must_scan() {
    let mut script = Script::with_two_workers();
    attach(&mut script, "t", 1, 101);
    let job = join(&mut script, "a", "t");
    assert_eq!(script.opened[&job].scans_min, 101);
}

#[test]
fn a_wide_join_makes_room_for_a_more_urgent_one_and_then_goes_on_but_not_for_ever() {
    let (mut script, [first, ..]) = joining(4 * MIB);
    let is_passed = |number: &u32| {
        let name = format!("urgent{number}");
        (script.opened, script.closed) = Default::default();
        let urgent = join_at(Priority::High, &mut script, &name, "wide");
        if script.closed.is_empty() {
            assert_eq!(opened(&script), BTreeSet::new());
            return false;
        }
        assert_eq!(opened(&script), BTreeSet::from([urgent]));
        script.feed([ask(Request::Cancel(name))]);
        settle(&mut script);
        assert_eq!(opened(&script), BTreeSet::from([first, urgent]));
        true
    };
    assert_eq!((0..20).take_while(is_passed).count(), 2);
}

#[test]
fn the_youngest_of_four_joins_that_take_memory_makes_room_for_a_more_urgent_one() {
    let (mut script, _) = joining(GIB);
    script.feed([ask(Request::Cancel("c".into()))]);
    let [_, youngest, waiting] = ["d", "e", "f"].map(|name| join(&mut script, name, "wide"));
    assert!(opened(&script).contains(&youngest) && !opened(&script).contains(&waiting));
    script.opened.clear();
    let urgent = join_at(Priority::High, &mut script, "urgent", "wide");
    assert_eq!(opened(&script), BTreeSet::from([urgent]));
    script.feed([ask(Request::Cancel("urgent".into()))]);
    settle(&mut script);
    assert_eq!(opened(&script), BTreeSet::from([youngest, urgent]));
}

#[test]
fn a_new_leader_does_not_keep_a_displaced_join_open_beside_the_urgent_one() {
    let (mut script, [first, ..]) = joining(4 * MIB);
    join_at(Priority::High, &mut script, "urgent", "wide");
    let mut script = script.with_next_leader();
    settle(&mut script);
    script.opened.clear();
    script.feed([ask(Request::Cancel("urgent".into()))]);
    settle(&mut script);
    assert_eq!(opened(&script), BTreeSet::from([first]));
}

#[test]
fn no_join_makes_room_for_one_whose_input_has_no_holder_that_is_up() {
    let (mut script, _) = joining(4 * MIB);
    script.feed([submit(
        "away",
        Work::Attach {
            folder: "away".into(),
            options: AttachOptions { min_copies: Some(1), ..Default::default() },
        },
    )]);
    let columns = String::from_iter((0..2000).map(|it| format!("optional int64 c{it};")));
    let stats = FileStats { rows: 1, bytes: 100, ..FileStats::default() };
    let files =
        vec![DescribedFile { path: "away/0.parquet".into(), stats, schema_index: 0, state: None }];
    let described = Described { schemas: vec![schema_of(&columns)], files, ..Default::default() };
    let describes = |it: &Question| matches!(it, Question::Describe { .. });
    script.witness_and_confirm();
    script.answer(1, describes, Answer::Described(described));
    script.answer(0, describes, Answer::Described(Default::default()));
    script.witness_and_confirm();
    script.feed([Input::SessionEnded(WorkerId(1))]);
    let attach = script.last_job();
    submit_at(Priority::High, &mut script, "urgent", "away");
    settle_with(1, &mut script);
    assert_ne!(script.last_job(), attach);
    assert!(script.closed.is_empty());
}

#[test]
fn a_displaced_join_goes_on_while_the_urgent_one_is_stuck() {
    let (mut script, [first, ..]) = joining(4 * MIB);
    script.opened.clear();
    let urgent = join_at(Priority::High, &mut script, "urgent", "wide");
    assert_eq!(opened(&script), BTreeSet::from([urgent]));
    script.read_slowly(2, 45);
    let has_gone_on = opened(&script).contains(&first);
    script.read_slowly(2, 20);
    assert!(opened(&script).contains(&first), "it waits for more than one stall timeout");
    lazyjoin_asserts::known_issue("B162", "it waits", || assert!(has_gone_on, "it waits"));
}
