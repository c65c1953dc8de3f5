//! The set of witnesses follows the workers closely, so that the next fault finds it up to date.
//! When most of them go at once all the same, reads are answered and jobs end.

use std::time::Duration;

use lazyjoin_leader::Input;
use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{JobState, Refusal, Reply, Request, Response};
use lazyjoin_protocol::session::{Answer, Event, Heartbeat, Question, RetainedWork};

use crate::script::{Script, ask, request, schema};
use crate::{confirms, keeps};

/// Lets every change that has begun come to its end, and returns the numbers of the witnesses.
fn settled(script: &mut Script) -> Vec<u32> {
    script.witness_and_confirm();
    let WitnessSets { current, next } = script.leader.catalog().witnesses();
    assert_eq!(*next, None);
    current.iter().map(|worker| worker.0).collect()
}

fn beat(worker: u32) -> Input {
    Input::Event(WorkerId(worker), Event::Heartbeat(Heartbeat::default()))
}

/// Lets seconds pass in which only the first `alive` workers are heard.
fn pass(script: &mut Script, seconds: u32, alive: u32) {
    for _ in 0..10 * seconds {
        script.now += Duration::from_millis(100);
        script.feed((0..alive).map(beat).chain([Input::Tick]));
    }
}

fn with_workers(count: u32) -> Script {
    let mut script = Script::with_two_workers();
    (2..count).for_each(|worker| script.connect(worker, RetainedWork::default()));
    assert_eq!(settled(&mut script), Vec::from_iter(0..count));
    script
}

fn lose(script: &mut Script, worker: u32) {
    script.feed([Input::SessionEnded(WorkerId(worker)), Input::Tick]);
}

#[test]
fn a_lost_worker_leaves_after_a_second() {
    let mut script = with_workers(2);
    lose(&mut script, 1);
    assert_eq!(settled(&mut script), [0, 1]);
    pass(&mut script, 1, 1);
    assert_eq!(settled(&mut script), [0]);
}

#[test]
fn workers_that_a_status_shows_as_lost_leave_at_once_while_two_are_left() {
    let mut script = with_workers(6);
    for worker in (1..6).rev() {
        lose(&mut script, worker);
        script.feed([ask(Request::Status)]);
        assert_eq!(settled(&mut script), Vec::from_iter(0..worker.max(2)));
    }
}

/// Its session has lasted, so nothing but its heartbeat tells of its return.
#[test]
fn a_paused_worker_is_a_witness_again_before_a_status_shows_it_up() {
    let mut script = with_workers(3);
    pass(&mut script, 3, 2);
    assert_eq!(settled(&mut script), [0, 1]);
    script.feed([beat(2), ask(Request::Status)]);
    assert_eq!(settled(&mut script), [0, 1, 2]);
}

/// Uploads a new version of `table` to the first two workers, which have yet to confirm it.
fn upload(script: &mut Script, name: &str, table: &str) -> JobId {
    let load = request(name, Work::Load { digest: Default::default() });
    let load = JobRequest { into: table.into(), replace: true, ..load };
    script.feed([ask(Request::Submit(load.into()))]);
    let job = script.last_job();
    let files = vec![TableFile {
        location: Location::Store(SegmentId { job, serial: 0 }),
        stats: FileStats::default(),
        partition_values: PartitionValues::default(),
        deletes: Vec::new(),
        holders: vec![WorkerId(0), WorkerId(1)],
    }];
    script.feed([ask(Request::Loaded { name: name.into(), schema: schema(), files })]);
    job
}

fn commit(script: &mut Script) {
    script.answer_all(confirms, Answer::MissingCopies(vec![]));
}

fn commit_and_confirm(script: &mut Script) {
    commit(script);
    script.witness_and_confirm();
    script.answer_all(keeps, Answer::Synced);
    settled(script);
    assert_eq!(script.leader.catalog().unwitnessed_decision(), None);
}

/// Of three workers, the third is lost, and a new process in `place` has the address of the first. It and
/// the second then record a commit.
fn commit_with_a_new_process(place: Place) -> Script {
    let mut script = with_workers(3);
    pass(&mut script, 3, 3);
    lose(&mut script, 2);
    script.connect_as(0, Incarnation::at(place, 2), RetainedWork::default());
    upload(&mut script, "first", "t");
    commit(&mut script);
    record_with(&mut script, 2);
    script
}

/// Lets the first `alive` workers record all that they are asked to, for longer than any timeout.
fn record_with(script: &mut Script, alive: u32) {
    for _ in 0..4 {
        script.witness_and_confirm();
        script.answer_all(keeps, Answer::Synced);
        pass(script, 4, alive);
    }
    script.witness_and_confirm();
}

#[test]
fn a_worker_that_restarts_in_its_place_confirms_a_commit_with_one_other() {
    let mut script = commit_with_a_new_process(Place(0));
    assert!(matches!(outcome(&mut script, "first"), Some(Outcome::Committed(_))));
}

/// The process that had the address may only sleep, and it and the third could vouch for an old log.
#[test]
fn a_standby_takes_one_more_witness_to_confirm_a_commit_under_any_leader() {
    let mut script = commit_with_a_new_process(Place(1));
    for _ in 0..2 {
        assert!(script.leader.catalog().unwitnessed_commit().is_some());
        let Some(Err(Refusal::Unconfirmed(why))) = job(&mut script, "first") else { panic!() };
        assert!(why.contains("3 workers") && why.contains("worker m2:1"), "{why}");
        script = script.with_next_leader();
        script.connect_as(0, Incarnation::at(Place(1), 2), RetainedWork::default());
        record_with(&mut script, 2);
    }
    script.connect(2, RetainedWork::default());
    record_with(&mut script, 3);
    assert!(matches!(outcome(&mut script, "first"), Some(Outcome::Committed(_))));
}

#[test]
fn a_standby_counts_in_full_once_the_others_have_witnessed_its_move() {
    let mut script = with_workers(3);
    pass(&mut script, 3, 3);
    let places =
        |it: &Script| Vec::from_iter(it.leader.catalog().confirmed_places().map(|it| it.1.0));
    script.connect_as(0, Incarnation::at(Place(1), 2), RetainedWork::default());
    assert_eq!(places(&script), [0, 0]);
    assert_eq!(settled(&mut script), [0, 1, 2]);
    assert_eq!(places(&script), [1, 0, 0]);
    lose(&mut script, 2);
    upload(&mut script, "first", "t");
    commit(&mut script);
    record_with(&mut script, 2);
    assert!(matches!(outcome(&mut script, "first"), Some(Outcome::Committed(_))));
}

/// Six workers, and the confirmed version of the table `t`.
fn with_a_table() -> (Script, JobId) {
    let mut script = with_workers(6);
    pass(&mut script, 3, 6);
    let version = upload(&mut script, "first", "t");
    commit_and_confirm(&mut script);
    (script, version)
}

fn lose_all_but_two(script: &mut Script) {
    script.feed((2..6).map(|worker| Input::SessionEnded(WorkerId(worker))));
}

fn tables(script: &mut Script) -> Vec<(String, JobId)> {
    match script.reply_without_witnesses(Request::Tables) {
        Some(Ok(Response::Tables(all))) => {
            all.into_iter().map(|it| (it.name, it.version)).collect()
        }
        other => panic!("{other:?}"),
    }
}

fn job(script: &mut Script, name: &str) -> Option<Reply> {
    script.reply_without_witnesses(Request::Job { name: name.into(), wait: Duration::ZERO })
}

fn outcome(script: &mut Script, name: &str) -> Option<Outcome> {
    let Ok(Response::Job(status)) = job(script, name)? else { return None };
    let JobState::Ended(outcome) = status.state else { return None };
    Some(outcome)
}

#[test]
fn with_one_worker_left_nothing_is_decided_and_a_job_fails_in_time() {
    let (mut script, first) = with_a_table();
    upload(&mut script, "second", "t");
    script.answer(1, confirms, Answer::MissingCopies(vec![]));
    script.feed((1..6).map(|worker| Input::SessionEnded(WorkerId(worker))));
    pass(&mut script, 3, 1);
    commit(&mut script);
    let drop = script.reply_without_witnesses(Request::Drop {
        table: "t".into(),
        version: first,
        token: 1,
    });
    assert!(matches!(drop, Some(Err(Refusal::NotReady(_)))), "{drop:?}");
    assert_eq!(script.leader.catalog().unwitnessed_decision(), None);
    assert_eq!(tables(&mut script), [("t".into(), first)]);

    pass(&mut script, 61, 1);
    script.witness_and_confirm();
    let Some(Outcome::Failed(failure)) = outcome(&mut script, "second") else { panic!() };
    assert!(failure.to_string().contains("worker m5:1: it does not answer"), "{failure}");
}

#[test]
fn reads_leave_out_the_decisions_that_lack_their_witnesses_under_any_leader() {
    let (mut script, first) = with_a_table();
    let dropped = upload(&mut script, "old", "u");
    commit_and_confirm(&mut script);
    upload(&mut script, "second", "t");
    upload(&mut script, "third", "v");
    commit(&mut script);
    script.feed([ask(Request::Drop { table: "u".into(), version: dropped, token: 1 })]);
    lose_all_but_two(&mut script);

    for _ in 0..2 {
        for _ in 0..3 {
            pass(&mut script, 5, 2);
            script.answer_all(keeps, Answer::Synced);
            script.witness_and_confirm();
        }
        assert_eq!(tables(&mut script), [("t".into(), first), ("u".into(), dropped)]);
        let table = script.reply_without_witnesses(Request::Table("t".into()));
        assert!(matches!(table, Some(Ok(Response::Table(table, _))) if table.job == first));
        assert!(matches!(outcome(&mut script, "first"), Some(Outcome::Committed(_))));
        assert!(matches!(job(&mut script, "second"), Some(Err(Refusal::Unconfirmed(_)))));
        script = script.with_next_leader();
    }
}

/// The tables that reads fall back on must have every commit that a client has heard of.
#[test]
fn a_commit_that_was_confirmed_while_a_later_one_waited_is_not_left_out() {
    let is_stored = |it: &Script| it.leader.catalog().tables().without_manifest().len() < 2;
    let mut script = with_workers(6);
    pass(&mut script, 3, 6);
    let first = upload(&mut script, "first", "t");
    commit(&mut script);
    // The round that covers the first commit ends only once its manifest is stored.
    script.witness_and_confirm();
    upload(&mut script, "second", "u");
    commit(&mut script);
    while let Some(keeper) = script.asked_of(keeps).filter(|_| !is_stored(&script)) {
        script.answer(keeper, keeps, Answer::Synced);
    }
    lose_all_but_two(&mut script);
    pass(&mut script, 4, 2);
    assert_eq!(tables(&mut script), [("t".into(), first)]);
}

/// No worker is asked to witness it, so coordinators on old disks could run the job again.
#[test]
fn behind_an_unconfirmed_commit_no_later_failure_is_told() {
    let (mut script, _) = with_a_table();
    upload(&mut script, "second", "t");
    commit(&mut script);
    lose_all_but_two(&mut script);
    for _ in 0..3 {
        script.answer_all(keeps, Answer::Synced);
        pass(&mut script, 5, 2);
    }
    let load = request("third", Work::Load { digest: Default::default() });
    let reply = script.reply_without_witnesses(Request::Submit(load.into()));
    assert!(matches!(reply, Some(Err(Refusal::Unconfirmed(_)))), "{reply:?}");
    pass(&mut script, 61, 2);
    assert!(matches!(job(&mut script, "third"), Some(Err(Refusal::Unconfirmed(_)))));
    lose(&mut script, 1);
    pass(&mut script, 3, 1);
    assert!(matches!(job(&mut script, "third"), Some(Err(Refusal::Unconfirmed(_)))));
}

#[test]
fn a_failure_waits_for_witnesses_that_are_only_slow_although_a_commit_has_followed_it() {
    let (mut script, first) = with_a_table();
    upload(&mut script, "second", "u");
    script.feed([ask(Request::Cancel("second".into()))]);
    upload(&mut script, "third", "t");
    commit(&mut script);
    pass(&mut script, 4, 6);
    assert_eq!(tables(&mut script), [("t".into(), first)]);
    assert!(matches!(job(&mut script, "second"), Some(Err(Refusal::Unconfirmed(_)))));
}

#[test]
fn a_failure_that_came_between_a_round_and_the_commit_that_holds_it_up_is_not_told() {
    let (mut script, first) = with_a_table();
    for name in ["second", "third"] {
        upload(&mut script, name, name);
        script.feed([ask(Request::Cancel(name.into()))]);
    }
    upload(&mut script, "fourth", "t");
    commit(&mut script);
    lose_all_but_two(&mut script);
    script.witness_and_confirm();
    pass(&mut script, 4, 2);
    assert_eq!(tables(&mut script), [("t".into(), first)]);
    assert!(matches!(job(&mut script, "third"), Some(Err(Refusal::Unconfirmed(_)))));
    let listed = script.reply_without_witnesses(Request::Jobs(10));
    assert!(matches!(listed, Some(Err(Refusal::Unconfirmed(_)))), "{listed:?}");
}

#[test]
fn an_earlier_failure_is_still_told_behind_an_unconfirmed_commit() {
    let (mut script, _) = with_a_table();
    upload(&mut script, "second", "u");
    script.reply_to(Request::Cancel("second".into())).unwrap();
    upload(&mut script, "third", "t");
    commit(&mut script);
    lose_all_but_two(&mut script);
    script.answer_all(keeps, Answer::Synced);
    pass(&mut script, 4, 2);
    assert_eq!(outcome(&mut script, "second"), Some(Outcome::Failed(Failure::Cancelled)));
}

/// Its heartbeats arrive, so it is neither lost nor stalled.
#[test]
fn a_worker_that_hears_nothing_holds_up_reads_only_for_a_time() {
    let mut script = with_workers(2);
    pass(&mut script, 3, 2);
    upload(&mut script, "first", "t");
    script.feed([ask(Request::Cancel("first".into()))]);
    for _ in 0..2 {
        script.answer(0, crate::witnesses, Answer::Synced);
        pass(&mut script, 6, 2);
    }
    assert_eq!(tables(&mut script), []);
}

fn drop_of(table: &str, version: JobId, token: u64) -> Request {
    Request::Drop { table: table.into(), version, token }
}

#[test]
fn of_several_drops_of_a_version_only_the_first_succeeds_under_any_leader() {
    for is_replaced in [false, true] {
        let mut script = with_workers(2);
        pass(&mut script, 3, 2);
        let first = upload(&mut script, "first", "t");
        commit_and_confirm(&mut script);
        if !is_replaced {
            script.feed([ask(drop_of("t", first, 1))]);
            script.witness_and_confirm();
        }
        let second = upload(&mut script, "second", "t");
        commit_and_confirm(&mut script);
        for _ in 0..2 {
            assert_eq!(script.reply_to(drop_of("t", first, 1)), Ok(Response::Dropped));
            assert_eq!(script.reply_to(drop_of("t", first, 2)), Ok(Response::DroppedByAnother));
            assert_eq!(tables(&mut script), [("t".into(), second)]);
            script = script.with_next_leader();
            script.answer_all(keeps, Answer::Synced);
        }
        let unknown = script.reply_to(drop_of("t", JobId(1), 1));
        assert!(matches!(unknown, Err(Refusal::Unproven(_))), "{unknown:?}");
    }
}

/// Lets seconds pass in which both workers witness all, and have no room for a manifest.
fn pass_on_full_disks(script: &mut Script, seconds: u32) {
    for _ in 0..seconds {
        script.answer_all(keeps, Answer::Failed { file: None, fault: Fault::DiskFull });
        script.witness_and_confirm();
        pass(script, 1, 2);
    }
}

#[test]
fn a_commit_waits_for_room_for_its_manifest_and_a_drop_or_a_cancel_can_make_that_room() {
    for (table, changes_leader) in [("new", false), ("new", true), ("t", false), ("t", true)] {
        let mut script = with_workers(2);
        pass(&mut script, 3, 2);
        let [first, other] = ["t", "u"].map(|name| {
            let version = upload(&mut script, name, name);
            commit_and_confirm(&mut script);
            version
        });
        let waiting = upload(&mut script, "waiting", table);
        commit(&mut script);
        let cancelled = upload(&mut script, "cancelled", "v");
        pass_on_full_disks(&mut script, 5);
        if changes_leader {
            script = script.with_next_leader();
            script.answer_all(
                |it| *it == Question::Manifests,
                Answer::Manifests(vec![first, other], Vec::new(), Vec::new()),
            );
            pass_on_full_disks(&mut script, 5);
        }
        assert_eq!(tables(&mut script), [("t".into(), first), ("u".into(), other)]);

        script.feed([ask(Request::Cancel("cancelled".into())), ask(drop_of("u", other, 1))]);
        let early = script.reply_without_witnesses(drop_of("u", other, 1));
        assert!(matches!(early, Some(Err(Refusal::Unconfirmed(_)))), "{early:?}");
        assert!(script.deleted.is_empty(), "files were deleted without witnesses");
        // Only the drop is to be recorded, and not the replacement.
        let counts_two = |it: &Question| match it {
            Question::Witness(_, facts) => {
                facts.iter().filter(|it| matches!(it, Fact::Dropped(_))).count() > 1
            }
            _ => false,
        };
        assert_eq!(script.asked_of(counts_two), None);
        pass_on_full_disks(&mut script, 2);
        assert_eq!(script.deleted, [other, cancelled].into());
        assert_eq!(script.reply_to(drop_of("u", other, 1)), Ok(Response::Dropped));
        assert_eq!(tables(&mut script), [("t".into(), first)]);
        assert!(matches!(job(&mut script, "waiting"), Some(Err(Refusal::Unconfirmed(_)))));

        // The version that is being replaced can be dropped too.
        script.feed([ask(drop_of("t", first, 2))]);
        pass_on_full_disks(&mut script, 2);
        assert_eq!(script.deleted, [first, other, cancelled].into());
        assert_eq!(tables(&mut script), []);

        script.answer_all(keeps, Answer::Synced);
        script.witness_and_confirm();
        assert!(matches!(outcome(&mut script, "waiting"), Some(Outcome::Committed(_))));
        assert_eq!(tables(&mut script), [(table.into(), waiting)]);
    }
}

/// After a restart of the quorum, the leader cannot tell what the waiting commit has replaced.
#[test]
fn a_drop_can_make_room_for_a_manifest_after_the_quorum_has_restarted() {
    let mut script = with_workers(2);
    pass(&mut script, 3, 2);
    let [first, other] = ["t", "u"].map(|name| {
        let version = upload(&mut script, name, name);
        commit_and_confirm(&mut script);
        version
    });
    upload(&mut script, "waiting", "t");
    commit(&mut script);
    pass_on_full_disks(&mut script, 5);
    let mut script = script.with_next_leader();
    script.leader.begin_in_epoch(1);
    script.answer_all(
        |it| *it == Question::Manifests,
        Answer::Manifests(vec![first, other], Vec::new(), Vec::new()),
    );
    let look_up = |script: &mut Script, name: &str| match script
        .reply_without_witnesses(Request::Table(name.into()))
    {
        Some(Ok(Response::Table(table, _))) => Some(table.job),
        Some(Err(Refusal::Unconfirmed(_))) | None => None,
        other => panic!("{other:?}"),
    };
    for _ in 0..5 {
        script.answer_all(keeps, Answer::Failed { file: None, fault: Fault::DiskFull });
        pass(&mut script, 1, 2);
    }
    assert_eq!(look_up(&mut script, "u"), None, "no worker has witnessed this leader's log");

    pass_on_full_disks(&mut script, 2);
    assert_eq!(["t", "u"].map(|name| look_up(&mut script, name)), [None, Some(other)]);
    script.feed([ask(drop_of("u", other, 1))]);
    pass_on_full_disks(&mut script, 2);
    assert_eq!(script.reply_to(drop_of("u", other, 1)), Ok(Response::Dropped));
    assert_eq!(script.deleted, [other].into());
}

#[test]
fn a_new_leader_advises_force_only_once_the_workers_have_had_time_to_find_it() {
    let mut script = with_workers(10).with_next_leader();
    let mut advises_force = |seconds| {
        pass(&mut script, seconds, 2);
        let Ok(Response::Status(status)) = script.reply_to(Request::Status) else { panic!() };
        status.unconfirmed.is_some_and(|it| it.contains("--force"))
    };
    assert!(!advises_force(1));
    assert!(advises_force(3));
}
