//! Tests the checker itself. Each case adds a few hand-written entries to a correct history, and
//! lists the promises that the checker must then report as broken. An empty list means that the
//! checker must accept the history.

use lazyjoin_chaos::check::Promise::{self, *};
use lazyjoin_chaos::check::check;
use lazyjoin_chaos::history::{
    Call, Damage, Digest, End, Entry, Fault, Folder, Goal, PublishingJob, Request, Source, Span,
    Wait,
};
use serde_json::{Value, json};

// The contents of the input table, of the first join's result, and of any other join's result.
const INPUT: Digest = Digest { rows: 1, hash: 10 };
const FIRST: Digest = Digest { rows: 5, hash: 50 };
const SECOND: Digest = Digest { rows: 5, hash: 51 };

/// The start and the end of an entry, in seconds.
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

fn make(job: &str, table: &str, source: Source, digest: Digest) -> PublishingJob {
    PublishingJob {
        job: job.into(),
        table: table.into(),
        replace: false,
        stall_timeout_s: 60,
        source,
        expected: vec![digest],
    }
}

fn join(job: &str, table: &str, digest: Digest) -> PublishingJob {
    let [left, right, how, placement] = ["in", "in", "inner", "lazy"].map(String::from);
    make(job, table, Source::Join { left, right, how, placement, predicates: Vec::new() }, digest)
}

fn submit(time: Time, make: PublishingJob, code: i32, error: &str) -> Entry {
    Entry::Call(call(time, Request::PublishingJob(make), code, json!({ "error": error })))
}

/// A successful job `second`, which replaces table `t`.
fn replace(time: Time) -> Entry {
    submit(time, PublishingJob { replace: true, ..join("second", "t", SECOND) }, 0, "")
}

/// A job `other`, which writes a new table `u`.
fn other_join(time: Time, code: i32, error: &str) -> Entry {
    submit(time, join("other", "u", SECOND), code, error)
}

/// `lazyjoin job`, which reports `state`.
fn job(time: Time, job: &str, state: &str) -> Entry {
    Entry::Call(call(time, Request::Job { job: job.into() }, 0, json!({ "state": state })))
}

fn export_with(time: Time, code: i32, folder: Option<Folder>) -> Entry {
    let request = Request::Export { table: "t".into(), stall_timeout_s: 60, streamed: false };
    Entry::Call(Call { folder, ..call(time, request, code, json!({})) })
}

/// An exported folder, each of whose files was found on at least `copies` workers.
fn folder(digest: Digest, copies: usize) -> Option<Folder> {
    Some(Folder { digest: Ok(digest), copies_min: Some(copies) })
}

fn export(time: Time, digest: Digest) -> Entry {
    export_with(time, 0, folder(digest, 2))
}

fn drop_table(time: Time, code: i32) -> Entry {
    Entry::Call(call(time, Request::Drop { table: "t".into() }, code, json!({})))
}

/// `lazyjoin tables`, which lists the input table and these pairs of a name and a version.
fn tables(time: Time, listed: &[(&str, &str)]) -> Entry {
    let mut tables = vec![json!({ "name": "in", "rows": 1, "version": "i" })];
    tables.extend(
        listed.iter().map(|(name, version)| json!({ "name": name, "rows": 5, "version": version })),
    );
    Entry::Call(call(time, Request::Tables, 0, json!({ "tables": tables })))
}

/// Kills these nodes. The fault counts as one that no job can survive if it takes down two nodes of
/// one kind for longer than the stall timeout.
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

/// Adds `more` to a correct history, in which job `first` commits table `t` by second 9, and
/// asserts that the checker reports exactly the promises in `broken`.
#[track_caller]
fn expect<const N: usize>(more: [Entry; N], broken: &[Promise]) {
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
    expect([], &[]);
    expect([export((20, 21), Digest { rows: 4, hash: 40 })], &[ExactResult, LinearTables]);
    expect([export((20, 21), SECOND)], &[ExactResult, LinearTables]);
    let miscount = json!({ "state": "committed", "rows": 6 });
    expect(
        [Entry::Call(call((20, 21), Request::Job { job: "first".into() }, 0, miscount))],
        &[ExactResult],
    );
    expect([export_with((20, 21), 0, None)], &[WholeExport]);
    expect([export_with((20, 21), 1, folder(FIRST, 2))], &[WholeExport, Readable]);
    let torn = Folder { digest: Err("no footer".into()), copies_min: None };
    expect([export_with((20, 21), 0, Some(torn))], &[WholeExport]);
}

#[test]
fn outcomes_never_change() {
    expect([job((20, 21), "first", "committed")], &[]);
    expect([job((20, 21), "first", "failed")], &[FinalOutcome]);
    expect([job((20, 21), "first", "running")], &[FinalOutcome]);
    expect(
        [Entry::Call(call((20, 21), Request::Job { job: "first".into() }, 2, json!({})))],
        &[FinalOutcome],
    );
    let cancelled = json!({ "state": "cancelled" });
    let cancel = |job: &str| {
        Entry::Call(call((7, 8), Request::Cancel { job: job.into() }, 0, cancelled.clone()))
    };
    let stopped = Entry::Call(call(
        (6, 8),
        Request::PublishingJob(join("other", "u", SECOND)),
        1,
        cancelled.clone(),
    ));
    expect([cancel("first")], &[FinalOutcome]);
    expect([cancel("other"), stopped.clone()], &[]);
    expect([stopped], &[FinalOutcome]);

    let not_final = json!({ "error": "the job was cancelled; too few workers have recorded that" });
    let stopped = call((6, 8), Request::PublishingJob(join("other", "u", SECOND)), 3, not_final);
    expect([cancel("other"), Entry::Call(stopped)], &[Completes]);
}

#[test]
fn exit_codes_agree_with_what_is_seen_later() {
    let no_quorum = || fault((20, 90), &[], &[0, 1], Damage::None);
    let ended = |code| other_join((19, 85), code, "10.0.0.1 is missing");
    expect([no_quorum(), ended(3), job((95, 96), "other", "committed")], &[]);
    expect([no_quorum(), ended(3), tables((95, 96), &[("t", "a"), ("u", "b")])], &[]);
    expect([no_quorum(), ended(1), job((95, 96), "other", "committed")], &[HonestExitCode]);
    expect([no_quorum(), ended(1), job((95, 96), "other", "running")], &[HonestExitCode]);
    expect([no_quorum(), ended(1), tables((95, 96), &[("t", "a"), ("u", "b")])], &[LinearTables]);
}

#[test]
fn versions_are_linearizable() {
    expect([replace((20, 30)), export((21, 22), FIRST), export((23, 24), SECOND)], &[]);
    expect([replace((20, 30)), export((21, 22), SECOND), export((23, 24), FIRST)], &[LinearTables]);
    expect([replace((20, 30)), export((31, 32), FIRST)], &[LinearTables]);
    expect(
        [replace((20, 30)), export((21, 22), SECOND), job((23, 24), "second", "running")],
        &[LinearTables],
    );
    expect([replace((20, 30)), tables((21, 22), &[])], &[LinearTables]);
    expect(
        [replace((20, 30)), tables((21, 22), &[("t", "b")]), tables((23, 24), &[("t", "a")])],
        &[LinearTables],
    );
    expect([submit((4, 9), join("rival", "t", SECOND), 0, "")], &[LinearTables]);
    expect([submit((4, 9), join("rival", "t", SECOND), 2, "`t` exists")], &[]);
    expect([submit((4, 9), join("rival", "t", SECOND), 1, "no progress")], &[Completes]);
    expect([export_with((20, 21), 2, None)], &[LinearTables]);
    expect([drop_table((20, 21), 0), export_with((22, 23), 2, None)], &[]);
    expect([drop_table((20, 21), 0), export((22, 23), FIRST)], &[LinearTables]);
    expect([drop_table((20, 21), 2)], &[LinearTables]);
    expect([tables((20, 21), &[("t", "a"), ("nobody's", "b")])], &[LinearTables]);
}

#[test]
fn a_running_join_keeps_its_inputs() {
    let input = |job| PublishingJob {
        replace: true,
        ..make(job, "in", Source::Load { dir: "in".into() }, INPUT)
    };
    let change = || submit((24, 25), input("reload"), 0, "");
    let seen_running = || job((21, 22), "second", "running");
    let either = PublishingJob {
        replace: true,
        expected: vec![FIRST, SECOND],
        ..join("second", "t", FIRST)
    };
    let ended = |code, error| submit((20, 30), either.clone(), code, error);
    expect([ended(0, ""), change(), export((31, 32), SECOND)], &[]);
    expect([ended(0, ""), seen_running(), change(), export((31, 32), FIRST)], &[]);
    expect([ended(0, ""), seen_running(), change(), export((31, 32), SECOND)], &[LinearTables]);
    expect([ended(1, "`in` is gone"), change()], &[]);
    expect([ended(1, "`in` is gone"), seen_running(), change()], &[Completes]);
}

#[test]
fn a_result_survives_any_one_machine() {
    let failed = || export_with((40, 100), 1, None);
    let wiped = |damage| fault((20, 21), &[0], &[], damage);
    let repaired = || wait((22, 25), Goal::Repaired, None);
    expect([export_with((20, 21), 0, folder(FIRST, 1))], &[TwoCopies]);
    let before_commit = |damage| fault((4, 5), &[0], &[], damage);
    let (running, one_copy) =
        (|| job((7, 8), "first", "running"), || export_with((20, 21), 0, folder(FIRST, 1)));
    expect([before_commit(Damage::Stored), running(), one_copy()], &[TwoCopies]);
    expect([before_commit(Damage::Silent), running(), one_copy()], &[TwoCopies]);
    expect([before_commit(Damage::Silent), running(), failed()], &[Readable]);
    let Entry::Fault(early) = before_commit(Damage::Silent) else { unreachable!() };
    let early = Entry::Fault(Fault { flipped: vec!["data/store/a/0.parquet".into()], ..early });
    expect([early, running(), down((30, 110), &[1]), failed()], &[Readable]);
    expect([down((30, 110), &[1]), failed()], &[Readable]);
    expect([down((30, 110), &[1, 2]), failed()], &[]);
    expect([wiped(Damage::Stored), down((30, 110), &[1]), failed()], &[]);
    expect([wiped(Damage::Stored), repaired(), down((30, 110), &[1]), failed()], &[Readable]);
    let flipped = |path: &str| {
        let Entry::Fault(fault) = wiped(Damage::Silent) else { unreachable!() };
        let flip = Entry::Fault(Fault { flipped: vec![path.into()], ..fault });
        [flip, tables((22, 23), &[("t", "a")]), down((30, 110), &[1]), failed()]
    };
    expect(flipped("data/store/a/0.parquet"), &[]);
    expect(flipped("data/scratch/draft-0"), &[]);
    expect(flipped("data/store/i/0.parquet"), &[Readable]);
    expect(flipped("data/scratch/0"), &[Readable]);
    expect([fault((2, 3), &[0, 1], &[], Damage::Stored), failed()], &[Readable]);
}

#[test]
fn joins_complete_when_enough_nodes_survive_and_otherwise_fail_with_a_clear_error() {
    let failed = |time| other_join(time, 1, "part-3.parquet is missing");
    expect([fault((19, 99), &[0], &[1], Damage::None), failed((20, 85))], &[Completes]);
    expect([down((21, 25), &[0, 1]), failed((20, 85))], &[Completes]);
    expect([down((19, 99), &[0, 1]), other_join((20, 85), 3, "")], &[Completes]);
    expect([down((19, 99), &[0, 1]), failed((20, 85))], &[]);
    expect([down((19, 99), &[0, 1]), failed((20, 50))], &[FailsExplicitly]);
    expect(
        [down((19, 99), &[0, 1]), other_join((20, 85), 1, "timed out after 60.0 s")],
        &[FailsExplicitly],
    );
    expect([down((19, 99), &[0, 1]), other_join((20, 85), 0, "")], &[FailsExplicitly]);
    expect([down((19, 199), &[0, 1]), failed((20, 120))], &[NoHang]);
    expect([Entry::Call(call((20, 30), Request::Status, 1, json!({})))], &[Answers]);
}

#[test]
fn status_lists_the_new_coordinator_and_never_the_old_one_after_a_replacement() {
    let change_membership = |time, old: &str, new: &str, code| {
        let request =
            Request::ChangeMembership { old: old.into(), new: new.into(), stall_timeout_s: 60 };
        Entry::Call(call(time, request, code, json!({})))
    };
    let status = |time, leader: &str, members: [&str; 3]| {
        let members = members.map(|address| json!({ "address": address }));
        let answer = json!({ "leader": leader, "coordinators": members });
        Entry::Call(call(time, Request::Status, 0, answer))
    };
    let done = || change_membership((20, 22), "c", "d", 0);
    expect([done(), status((21, 23), "c", ["a", "b", "c"])], &[]);
    expect([done(), status((23, 24), "d", ["a", "b", "d"])], &[]);
    expect([done(), status((23, 24), "a", ["a", "b", "c"])], &[MembershipChanges]);
    expect([done(), status((23, 24), "c", ["a", "b", "d"])], &[MembershipChanges]);
    expect([done(), status((23, 24), "a", ["a", "b", "e"])], &[MembershipChanges]);
    expect(
        [done(), change_membership((23, 26), "d", "e", 0), status((24, 25), "a", ["a", "b", "e"])],
        &[],
    );
    expect([change_membership((20, 80), "c", "d", 1)], &[Answers]);
    expect([Entry::Call(call((20, 21), Request::Init, 1, json!({})))], &[Answers]);
}

#[test]
fn nodes_must_recover_and_stay_within_their_memory_and_scratch_limits() {
    for (goal, promise) in [
        (Goal::Up, Rejoins),
        (Goal::Repaired, Rebuilds),
        (Goal::JobsEnded, NoHang),
        (Goal::Manifested, Manifests),
        (Goal::Collected, Collects),
        (Goal::Witnessed, Completes),
        (Goal::Scrubbed, Scrubs),
    ] {
        expect([wait((20, 140), goal, Some("not yet"))], &[promise]);
    }
    expect([Entry::Crash { node: "worker-0".into(), at_ms: 0, log: String::new() }], &[NoCrash]);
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
    expect([scratch(9)], &[]);
    expect([scratch(10)], &[BoundedScratch]);
    expect([peak(80 << 20)], &[]);
    expect([peak(81 << 20)], &[BoundedMemory]);
    expect(
        [Entry::Call(call((20, 21), Request::Intrude { args: vec![] }, 0, json!({})))],
        &[NoIntruders],
    );
    expect([Entry::Call(call((20, 21), Request::Status, 0, Value::Null))], &[JsonLast]);
}

#[test]
fn joins_and_reads_must_survive_the_loss_of_one_rack() {
    let racks = || Entry::Racks { at_ms: 0, of_workers: vec![0, 0, 1, 1, 2] };
    let (unread, unjoined) =
        (|| export_with((20, 81), 1, None), || other_join((20, 81), 1, "10.0.0.1 is down"));
    expect([down((19, 82), &[0, 1]), unread(), unjoined()], &[]);
    expect([racks(), down((19, 82), &[1, 2]), unread(), unjoined()], &[]);
    expect([racks(), down((19, 82), &[0, 1]), unread(), unjoined()], &[Readable, Completes]);
}
