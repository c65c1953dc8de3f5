//! Proves that the checker accepts an honest history, and names the right promise for each way of doctoring it.

use lazyjoin_chaos::check::Promise::{self, *};
use lazyjoin_chaos::check::check;
use lazyjoin_chaos::history::{
    Call, Damage, Digest, End, Entry, Fault, Folder, Goal, Make, Request, Source, Span, Wait,
};
use serde_json::{Value, json};

const INPUT: Digest = Digest { rows: 1, hash: 10 };
const FIRST: Digest = Digest { rows: 5, hash: 50 };
const SECOND: Digest = Digest { rows: 5, hash: 51 };

/// Times are in seconds.
type Time = (u64, u64);

fn span((start, end): Time) -> Span {
    Span { start_ms: start * 1000, end_ms: end * 1000 }
}

fn call(time: Time, request: Request, code: i32, answer: Value) -> Call {
    Call {
        span: span(time),
        request,
        end: End::Exit(code),
        answer,
        said: String::new(),
        folder: None,
    }
}

fn make(job: &str, table: &str, source: Source, digest: Digest) -> Make {
    Make {
        job: job.into(),
        table: table.into(),
        replace: false,
        patience_s: 60,
        source,
        expected: vec![digest],
    }
}

fn join(job: &str, table: &str, digest: Digest) -> Make {
    let [left, right, how, placement] = ["in", "in", "inner", "lazy"].map(String::from);
    make(job, table, Source::Join { left, right, how, placement, narrowing: Vec::new() }, digest)
}

fn submit(time: Time, make: Make, code: i32, error: &str) -> Entry {
    Entry::Call(call(time, Request::Make(make), code, json!({ "error": error })))
}

fn replace(time: Time) -> Entry {
    submit(time, Make { replace: true, ..join("second", "t", SECOND) }, 0, "")
}

/// A new job, into a table of its own.
fn another(time: Time, code: i32, error: &str) -> Entry {
    submit(time, join("other", "u", SECOND), code, error)
}

fn job(time: Time, job: &str, state: &str) -> Entry {
    Entry::Call(call(time, Request::Job { job: job.into() }, 0, json!({ "state": state })))
}

fn export_with(time: Time, code: i32, folder: Option<Folder>) -> Entry {
    let request = Request::Export { table: "t".into(), patience_s: 60, streamed: false };
    Entry::Call(Call { folder, ..call(time, request, code, json!({})) })
}

fn folder(digest: Digest, copies: usize) -> Option<Folder> {
    Some(Folder { digest: Ok(digest), copies_min: Some(copies) })
}

fn export(time: Time, digest: Digest) -> Entry {
    export_with(time, 0, folder(digest, 2))
}

fn drop_table(time: Time, code: i32) -> Entry {
    Entry::Call(call(time, Request::Drop { table: "t".into() }, code, json!({})))
}

fn tables(time: Time, listed: &[(&str, &str)]) -> Entry {
    let mut tables = vec![json!({ "name": "in", "rows": 1, "version": "i" })];
    tables.extend(
        listed.iter().map(|(name, version)| json!({ "name": name, "rows": 5, "version": version })),
    );
    Entry::Call(call(time, Request::Tables, 0, json!({ "tables": tables })))
}

fn fault(time: Time, workers: &[usize], coordinators: &[usize], damage: Damage) -> Entry {
    let fatal =
        (time.1 - time.0 > 60 && workers.len().max(coordinators.len()) > 1).then(|| span(time));
    let (workers, coordinators) = (workers.into(), coordinators.into());
    Entry::Fault(Fault {
        span: span(time),
        kind: "Kill".into(),
        detail: String::new(),
        workers,
        coordinators,
        damage,
        flipped: Vec::new(),
        fatal,
    })
}

fn down(time: Time, workers: &[usize]) -> Entry {
    fault(time, workers, &[], Damage::None)
}

fn wait(time: Time, goal: Goal, unmet: Option<&str>) -> Entry {
    Entry::Wait(Wait { span: span(time), goal, unmet: unmet.map(String::from) })
}

/// Judges an honest history, in which job `first` commits table `t` by second 9, with `more` added to it.
#[track_caller]
fn judge<const N: usize>(more: [Entry; N], broken: &[Promise]) {
    let mut history = vec![
        submit((0, 1), make("load", "in", Source::Load { dir: "in".into() }, INPUT), 0, ""),
        tables((2, 3), &[]),
        submit((4, 9), join("first", "t", FIRST), 0, ""),
        job((5, 6), "first", "running"),
        export((10, 11), FIRST),
        tables((10, 11), &[("t", "a")]),
    ];
    history.extend(more);
    let violations = check(&history);
    let mut found: Vec<_> = violations.iter().map(|violation| violation.promise).collect();
    found.sort();
    found.dedup();
    assert_eq!(found, broken, "{violations:#?}");
}

#[test]
fn results_are_exact_and_whole() {
    judge([], &[]);
    judge([export((20, 21), Digest { rows: 4, hash: 40 })], &[ExactResult, LinearTables]);
    judge([export((20, 21), SECOND)], &[ExactResult, LinearTables]);
    let miscount = json!({ "state": "committed", "rows": 6 });
    judge(
        [Entry::Call(call((20, 21), Request::Job { job: "first".into() }, 0, miscount))],
        &[ExactResult],
    );
    judge([export_with((20, 21), 0, None)], &[WholeExport]);
    judge([export_with((20, 21), 1, folder(FIRST, 2))], &[WholeExport, Readable]);
    let torn = Folder { digest: Err("no footer".into()), copies_min: None };
    judge([export_with((20, 21), 0, Some(torn))], &[WholeExport]);
}

#[test]
fn outcomes_never_change() {
    judge([job((20, 21), "first", "committed")], &[]);
    judge([job((20, 21), "first", "failed")], &[FinalOutcome]);
    judge([job((20, 21), "first", "running")], &[FinalOutcome]);
    judge(
        [Entry::Call(call((20, 21), Request::Job { job: "first".into() }, 2, json!({})))],
        &[FinalOutcome],
    );
    let cancelled = json!({ "state": "cancelled" });
    let cancel = |job: &str| {
        Entry::Call(call((7, 8), Request::Cancel { job: job.into() }, 0, cancelled.clone()))
    };
    let stopped =
        Entry::Call(call((6, 8), Request::Make(join("other", "u", SECOND)), 1, cancelled.clone()));
    judge([cancel("first")], &[FinalOutcome]);
    judge([cancel("other"), stopped.clone()], &[]);
    judge([stopped], &[FinalOutcome]);
}

#[test]
fn exit_codes_agree_with_what_is_seen_later() {
    let no_quorum = || fault((20, 90), &[], &[0, 1], Damage::None);
    let ended = |code| another((19, 85), code, "10.0.0.1 is missing");
    judge([no_quorum(), ended(3), job((95, 96), "other", "committed")], &[]);
    judge([no_quorum(), ended(3), tables((95, 96), &[("t", "a"), ("u", "b")])], &[]);
    judge([no_quorum(), ended(1), job((95, 96), "other", "committed")], &[HonestExitCode]);
    judge([no_quorum(), ended(1), job((95, 96), "other", "running")], &[HonestExitCode]);
    judge([no_quorum(), ended(1), tables((95, 96), &[("t", "a"), ("u", "b")])], &[LinearTables]);
}

#[test]
fn versions_are_linearizable() {
    judge([replace((20, 30)), export((21, 22), FIRST), export((23, 24), SECOND)], &[]);
    judge([replace((20, 30)), export((21, 22), SECOND), export((23, 24), FIRST)], &[LinearTables]);
    judge([replace((20, 30)), export((31, 32), FIRST)], &[LinearTables]);
    judge(
        [replace((20, 30)), export((21, 22), SECOND), job((23, 24), "second", "running")],
        &[LinearTables],
    );
    judge([replace((20, 30)), tables((21, 22), &[])], &[LinearTables]);
    judge(
        [replace((20, 30)), tables((21, 22), &[("t", "b")]), tables((23, 24), &[("t", "a")])],
        &[LinearTables],
    );
    judge([submit((4, 9), join("rival", "t", SECOND), 0, "")], &[LinearTables]);
    judge([submit((4, 9), join("rival", "t", SECOND), 2, "`t` exists")], &[]);
    judge([submit((4, 9), join("rival", "t", SECOND), 1, "no progress")], &[Completes]);
    judge([export_with((20, 21), 2, None)], &[LinearTables]);
    judge([drop_table((20, 21), 0), export_with((22, 23), 2, None)], &[]);
    judge([drop_table((20, 21), 0), export((22, 23), FIRST)], &[LinearTables]);
    judge([drop_table((20, 21), 2)], &[LinearTables]);
    judge([tables((20, 21), &[("t", "a"), ("nobody's", "b")])], &[LinearTables]);
}

#[test]
fn a_running_join_keeps_its_inputs() {
    let input =
        |job| Make { replace: true, ..make(job, "in", Source::Load { dir: "in".into() }, INPUT) };
    let change = || submit((24, 25), input("reload"), 0, "");
    let seen_running = || job((21, 22), "second", "running");
    let either =
        Make { replace: true, expected: vec![FIRST, SECOND], ..join("second", "t", FIRST) };
    let ended = |code, error| submit((20, 30), either.clone(), code, error);
    judge([ended(0, ""), change(), export((31, 32), SECOND)], &[]);
    judge([ended(0, ""), seen_running(), change(), export((31, 32), FIRST)], &[]);
    judge([ended(0, ""), seen_running(), change(), export((31, 32), SECOND)], &[LinearTables]);
    judge([ended(1, "`in` is gone"), change()], &[]);
    judge([ended(1, "`in` is gone"), seen_running(), change()], &[Completes]);
}

#[test]
fn a_result_survives_any_one_machine() {
    let failed = || export_with((40, 100), 1, None);
    let wiped = |damage| fault((20, 21), &[0], &[], damage);
    let repaired = || wait((22, 25), Goal::Repaired, None);
    judge([export_with((20, 21), 0, folder(FIRST, 1))], &[TwoCopies]);
    let before_commit = |damage| fault((4, 5), &[0], &[], damage);
    let (running, one_copy) =
        (|| job((7, 8), "first", "running"), || export_with((20, 21), 0, folder(FIRST, 1)));
    judge([before_commit(Damage::Stored), running(), one_copy()], &[TwoCopies]);
    judge([before_commit(Damage::Silent), running(), one_copy()], &[TwoCopies]);
    judge([before_commit(Damage::Silent), running(), failed()], &[Readable]);
    judge([down((30, 110), &[1]), failed()], &[Readable]);
    judge([down((30, 110), &[1, 2]), failed()], &[]);
    judge([wiped(Damage::Stored), down((30, 110), &[1]), failed()], &[]);
    judge([wiped(Damage::Stored), repaired(), down((30, 110), &[1]), failed()], &[Readable]);
    let flipped = |path: &str| {
        let Entry::Fault(fault) = wiped(Damage::Silent) else { unreachable!() };
        let flip = Entry::Fault(Fault { flipped: vec![path.into()], ..fault });
        [flip, tables((22, 23), &[("t", "a")]), down((30, 110), &[1]), failed()]
    };
    judge(flipped("data/store/a/0.parquet"), &[]);
    judge(flipped("data/scratch/draft-0"), &[]);
    judge(flipped("data/store/i/0.parquet"), &[Readable]);
    judge(flipped("data/scratch/0"), &[Readable]);
    judge([fault((2, 3), &[0, 1], &[], Damage::Stored), failed()], &[Readable]);
}

#[test]
fn joins_complete_when_enough_survives_and_fail_plainly_when_not() {
    let failed = |time| another(time, 1, "part-3.parquet is missing");
    judge([fault((19, 99), &[0], &[1], Damage::None), failed((20, 85))], &[Completes]);
    judge([down((21, 25), &[0, 1]), failed((20, 85))], &[Completes]);
    judge([down((19, 99), &[0, 1]), another((20, 85), 3, "")], &[Completes]);
    judge([down((19, 99), &[0, 1]), failed((20, 85))], &[]);
    judge([down((19, 99), &[0, 1]), failed((20, 50))], &[FailsExplicitly]);
    judge(
        [down((19, 99), &[0, 1]), another((20, 85), 1, "timed out after 60.0 s")],
        &[FailsExplicitly],
    );
    judge([down((19, 99), &[0, 1]), another((20, 85), 0, "")], &[FailsExplicitly]);
    judge([down((19, 199), &[0, 1]), failed((20, 120))], &[NoHang]);
    judge([Entry::Call(call((20, 30), Request::Status, 1, json!({})))], &[Answers]);
}

#[test]
fn a_replaced_coordinator_stays_out_and_its_successor_stays_in() {
    let reseat = |time, old: &str, new: &str, code| {
        let request = Request::Reseat { old: old.into(), new: new.into(), patience_s: 60 };
        Entry::Call(call(time, request, code, json!({})))
    };
    let status = |time, leader: &str, seats: [&str; 3]| {
        let seats = seats.map(|address| json!({ "address": address }));
        let answer = json!({ "leader": leader, "coordinators": seats });
        Entry::Call(call(time, Request::Status, 0, answer))
    };
    let done = || reseat((20, 22), "c", "d", 0);
    judge([done(), status((21, 23), "c", ["a", "b", "c"])], &[]);
    judge([done(), status((23, 24), "d", ["a", "b", "d"])], &[]);
    judge([done(), status((23, 24), "a", ["a", "b", "c"])], &[Reseats]);
    judge([done(), status((23, 24), "c", ["a", "b", "d"])], &[Reseats]);
    judge([done(), status((23, 24), "a", ["a", "b", "e"])], &[Reseats]);
    judge([done(), reseat((23, 26), "d", "e", 0), status((24, 25), "a", ["a", "b", "e"])], &[]);
    judge([reseat((20, 80), "c", "d", 1)], &[Answers]);
    judge([Entry::Call(call((20, 21), Request::Init, 1, json!({})))], &[Answers]);
}

#[test]
fn nodes_recover_and_keep_their_bounds() {
    for (goal, promise) in [
        (Goal::Up, Rejoins),
        (Goal::Repaired, Rebuilds),
        (Goal::JobsEnded, NoHang),
        (Goal::Manifested, Manifests),
        (Goal::Collected, Collects),
    ] {
        judge([wait((20, 140), goal, Some("not yet"))], &[promise]);
    }
    judge([Entry::Crash { node: "worker-0".into(), at_ms: 0, log: String::new() }], &[NoCrash]);
    let peak = |peak_bytes| Entry::Memory {
        node: "worker-0".into(),
        at_ms: 0,
        peak_bytes,
        flag_bytes: 16 << 20,
    };
    let scratch = |peak_bytes| Entry::Scratch {
        node: "worker-0".into(),
        at_ms: 0,
        peak_bytes,
        flag_bytes: 9,
    };
    judge([scratch(9)], &[]);
    judge([scratch(10)], &[BoundedScratch]);
    judge([peak(80 << 20)], &[]);
    judge([peak(81 << 20)], &[BoundedMemory]);
    judge(
        [Entry::Call(call((20, 21), Request::Intrude { args: vec![] }, 0, json!({})))],
        &[NoStrangers],
    );
    judge([Entry::Call(call((20, 21), Request::Status, 0, Value::Null))], &[JsonLast]);
}
