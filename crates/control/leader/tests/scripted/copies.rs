//! When a copy counts: one that a listing has shown, and those that must outlive a retiring worker.

use lazyjoin_catalog::{Catalog, Command, JobCommand, TableCommand, WorkerCommand};
use lazyjoin_leader::{Input, Ticket};
use lazyjoin_manifest::Manifest;
use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{Request, Response, Retirement};
use lazyjoin_protocol::packed::PackedText;
use lazyjoin_protocol::recovery::{RecoveryStep, Restoration};
use lazyjoin_protocol::session::{
    Answer, Arrival, Event, Heartbeat, Question, RetainedWork, StoredCopy,
};

use crate::script::{Script, ask, schema, submit};
use crate::trimming::{SOUND, verifies, wait};
use crate::{confirms, keeps, uploaded};

/// Workers 0 and 1 hold a table of one file, and worker 2 has just come.
pub fn loaded() -> (Script, SegmentId) {
    let (mut script, segment) = uploaded();
    script.answer_all(confirms, SOUND);
    script.connect(2, RetainedWork::default());
    settle(&mut script);
    (script, segment)
}

/// Lets some time pass, and answers all that is not about stored files.
pub fn settle(script: &mut Script) {
    let job = script.last_job();
    for _ in 0..2 {
        wait(script);
        script.witness_and_confirm();
        script.answer_all(keeps, Answer::Synced);
        script.answer_all(
            |it| *it == Question::Manifests,
            Answer::Manifests(vec![job], Vec::new(), Vec::new()),
        );
    }
}

fn load(name: &str) -> Input {
    submit(name, Work::Load { digest: Default::default() })
}

/// Worker 0 begins to retire, and its file is copied to worker 2.
fn begin_retirement(script: &mut Script, segment: SegmentId) {
    script.feed([ask(Request::Retire(Address("m0:1".into()), Some(DataLoss::Refused)))]);
    script.feed([Input::Event(WorkerId(2), Event::Copied(segment, Ok(())))]);
    settle(script);
}

/// Whether the worker retires once every holder has verified its copy.
fn retires(script: &mut Script) -> bool {
    for _ in 0..3 {
        script.answer_all(verifies, SOUND);
        settle(script);
    }
    script.commands().any(|it| matches!(it, Command::Worker(WorkerCommand::Retire(_))))
}

#[test]
fn a_copy_that_a_listing_shows_counts_only_once_it_is_confirmed() {
    let is_credited = |is_lost: bool, answer: Answer| {
        let (mut script, segment) = loaded();
        let listing = Answer::Inventory(vec![StoredCopy::new(segment, &FileStats::default())]);
        script.answer(2, |it| *it == Question::Inventory(None), listing);
        script.feed(is_lost.then_some(Input::Event(WorkerId(2), Event::Lost(segment))));
        script.answer(2, confirms, answer);
        script
            .commands()
            .any(|it| matches!(it, Command::Table(TableCommand::SetHolder { holds: true, .. })))
    };
    assert!(is_credited(false, SOUND));
    assert!(!is_credited(true, SOUND));
    assert!(!is_credited(false, Answer::Failed { file: None, fault: Fault::DiskFull }));
}

#[test]
fn a_repair_whose_file_is_lost_before_it_is_reported_is_made_again() {
    let (mut script, segment) = loaded();
    script.feed([Input::Event(WorkerId(1), Event::Lost(segment))]);
    settle(&mut script);
    for is_lost in [true, false] {
        let (target, _) = std::mem::take(&mut script.copying).pop().expect("a repair is ordered");
        script.feed(is_lost.then_some(Input::Event(target, Event::Lost(segment))));
        script.feed([Input::Event(target, Event::Copied(segment, Ok(())))]);
        settle(&mut script);
        let credits = |it: &Command| {
            matches!(it, Command::Table(TableCommand::SetHolder { holds: true, .. }))
        };
        assert_eq!(script.commands().any(credits), !is_lost);
    }
}

#[test]
fn a_retirement_waits_only_for_the_loads_that_began_before_it() {
    let retires_beside_load = |is_earlier: bool| {
        let (mut script, segment) = loaded();
        script.feed(is_earlier.then(|| load("other")));
        begin_retirement(&mut script, segment);
        script.feed((!is_earlier).then(|| load("other")));
        retires(&mut script)
    };
    assert!(retires_beside_load(false));
    assert!(!retires_beside_load(true));
}

#[test]
fn a_retirement_that_has_had_to_wait_verifies_the_copies_again() {
    let (mut script, segment) = loaded();
    script.feed([load("other")]);
    begin_retirement(&mut script, segment);
    (0..10).for_each(|_| assert!(!retires(&mut script)));

    script.feed([ask(Request::Cancel("other".into()))]);
    (0..2).for_each(|_| settle(&mut script));
    assert!(script.asked_of(verifies).is_some());
    assert!(!script.commands().any(|it| matches!(it, Command::Worker(WorkerCommand::Retire(_)))));
    assert!(retires(&mut script));
}

#[test]
fn a_retirement_ends_though_the_manifests_take_long_to_read_every_time() {
    let (mut script, segment) = loaded();
    begin_retirement(&mut script, segment);
    let has_retired = (0..10).any(|_| {
        for _ in 0..15 {
            script.answer_all(verifies, SOUND);
            wait(&mut script);
        }
        script.answer_all(
            |it| *it == Question::Manifests,
            Answer::Manifests(vec![segment.job], Vec::new(), Vec::new()),
        );
        wait(&mut script);
        script.commands().any(|it| matches!(it, Command::Worker(WorkerCommand::Retire(_))))
    });
    assert!(has_retired);
}

#[test]
fn a_copy_that_its_holder_lists_after_a_restart_is_short_until_it_is_confirmed() {
    for is_sound in [true, false] {
        let (script, segment) = loaded();
        let mut script = script.with_next_leader();
        script.connect(2, RetainedWork::default());
        let files_short = |script: &mut Script| {
            settle(script);
            let Ok(Response::Tables(tables)) = script.reply_to(Request::Tables) else { panic!() };
            tables[0].files_short
        };
        settle(&mut script);
        for worker in 0..2 {
            let listing = Answer::Inventory(vec![StoredCopy::new(segment, &FileStats::default())]);
            script.answer(worker, |it| *it == Question::Inventory(None), listing);
        }
        assert_eq!(files_short(&mut script), 1);
        script.answer(0, confirms, SOUND);
        script.answer(1, confirms, Answer::Failed { file: None, fault: Fault::DiskFull });
        assert_eq!(files_short(&mut script), 1);
        let missing = Vec::from_iter((!is_sound).then_some(segment));
        script.answer(1, confirms, Answer::MissingCopies(missing));
        assert_eq!(files_short(&mut script), u64::from(!is_sound));
    }
}

#[test]
fn a_worker_does_not_retire_with_a_last_copy_that_the_catalog_does_not_name_yet() {
    let (mut script, segment) = loaded();
    script.feed([0, 1].map(|worker| Input::Event(WorkerId(worker), Event::Lost(segment))));
    script.feed([ask(Request::Retire(Address("m0:1".into()), Some(DataLoss::Refused)))]);
    assert!(!retires(&mut script));
    let listing = Answer::Inventory(vec![StoredCopy::new(segment, &FileStats::default())]);
    script.answer(0, |it| *it == Question::Inventory(None), listing);
    assert!(!retires(&mut script));
    script.answer(0, confirms, SOUND);
    assert!(!retires(&mut script));
    script.feed([1, 2].map(|it| Input::Event(WorkerId(it), Event::Copied(segment, Ok(())))));
    settle(&mut script);
    assert!(retires(&mut script));
}

#[test]
fn a_worker_that_lists_nothing_retires_only_by_force_while_a_file_has_no_copy() {
    let (mut script, segment) = loaded();
    script.answer_all(|it| *it == Question::Inventory(None), Answer::Inventory(vec![]));
    script.feed([0, 1].map(|worker| Input::Event(WorkerId(worker), Event::Lost(segment))));
    for losses in [DataLoss::Refused, DataLoss::Accepted] {
        script.feed([ask(Request::Retire(Address("m0:1".into()), Some(losses)))]);
        assert_eq!(retires(&mut script), losses == DataLoss::Accepted);
    }
}

/// A load and a join, each of whose holders are reading for its commit.
pub fn committing() -> [Script; 2] {
    let mut join = Script::joining("out", None);
    join.work_until(verifies);
    [uploaded().0, join]
}

fn has_failed(script: &Script) -> bool {
    script.commands().any(|it| matches!(it, Command::Job(JobCommand::Fail(..))))
}

#[test]
fn reading_for_a_commit_is_progress_though_it_outlasts_the_stall_timeout() {
    for mut script in committing() {
        script.read_slowly(2, 200);
        assert!(!has_failed(&script));
        script.answer_all(confirms, SOUND);
        script.read_slowly(2, 1);
        script.answer_all(confirms, SOUND);
        assert!(script.leader.catalog().tables().version(script.last_job()).is_some());
    }
}

#[test]
fn reading_that_fails_every_time_is_no_progress_for_ever() {
    for mut script in committing() {
        for _ in 0..20 {
            script.read_slowly(2, 10);
            for worker in 0..2 {
                if !has_failed(&script) {
                    let failed = Answer::Failed { file: None, fault: Fault::DiskFull };
                    script.answer(worker, confirms, failed);
                }
            }
        }
        assert!(has_failed(&script));
    }
}

#[test]
fn a_retirement_shows_its_client_that_the_copies_are_being_read() {
    let (mut script, segment) = loaded();
    begin_retirement(&mut script, segment);
    let mut steps = || {
        script.read_slowly(3, 1);
        settle(&mut script);
        match script.reply_to(Request::Retirement(Address("m0:1".into()))) {
            Ok(Response::Retirement(Retirement::UnderWay { steps, .. })) => steps,
            other => panic!("{other:?}"),
        }
    };
    assert!(steps() < steps());
}

#[test]
fn a_retirement_shows_its_client_that_a_copy_advances_unless_that_keeps_breaking() {
    let (mut script, id) = loaded();
    script.feed([ask(Request::Retire(Address("m0:1".into()), Some(DataLoss::Refused)))]);
    settle(&mut script);
    let mut steps_at = |bytes| {
        let progress = vec![Arrival { id, fraction: 0.5, bytes }];
        let beat = Heartbeat { progress, ..Heartbeat::default() };
        script.feed([Input::Event(WorkerId(2), Event::Heartbeat(beat))]);
        match script.reply_to(Request::Retirement(Address("m0:1".into()))) {
            Ok(Response::Retirement(Retirement::UnderWay { steps, .. })) => steps,
            other => panic!("{other:?}"),
        }
    };
    assert!(steps_at(1) < steps_at(1000));
    let tries = [(); 6].map(|()| steps_at(1) < steps_at(1000));
    assert_eq!(tries, [true, true, true, false, false, false]);
}

#[test]
fn a_request_to_retire_that_is_sent_again_is_logged_once() {
    let (mut script, _) = loaded();
    for _ in 0..3 {
        let request = Request::Retire(Address("m0:1".into()), Some(DataLoss::Refused));
        assert!(script.reply_to(request).is_ok());
    }
    assert_eq!(
        script
            .commands()
            .filter(|it| matches!(it, Command::Worker(WorkerCommand::SetRetiring(..))))
            .count(),
        1
    );
}

#[test]
fn a_worker_that_missed_the_end_of_a_load_is_told_of_it_though_its_upload_has_yet_to_land() {
    let mut script = Script::with_two_workers();
    script.feed([submit("t", Work::Load { digest: Default::default() })]);
    let job = script.last_job();
    assert!(script.reply_to(Request::Cancel("t".into())).is_ok());

    let mut script = script.with_next_leader();
    script.witness_and_confirm();
    wait(&mut script);
    script.answer_all(|it| matches!(it, Question::Inventory(_)), Answer::Inventory(Vec::new()));
    script.witness_and_confirm();
    assert!(script.deleted.contains(&job));
}

#[test]
fn a_table_that_commits_while_every_worker_is_retiring_is_not_confirmed_without_a_manifest() {
    let retire = |script: &mut Script, worker, losses| {
        script.feed([ask(Request::Retire(Address(format!("m{worker}:1")), losses))]);
    };
    let is_confirmed = |script: &Script| {
        script.commands().any(|it| matches!(it, Command::Table(TableCommand::ManifestStored(_))))
    };
    let (mut script, _) = uploaded();
    (0..2).for_each(|worker| retire(&mut script, worker, Some(DataLoss::Refused)));
    script.answer_all(confirms, SOUND);
    script.witness_and_confirm();
    assert!(script.commands().any(|it| matches!(it, Command::Job(JobCommand::Publish { .. }))));
    assert!(!is_confirmed(&script));

    (0..2).for_each(|worker| retire(&mut script, worker, None));
    script.witness_and_confirm();
    assert!(script.asked_of(keeps).is_some());
    script.answer_all(keeps, Answer::Failed { file: None, fault: Fault::DiskFull });
    script.witness_and_confirm();
    assert!(!is_confirmed(&script));
    wait(&mut script);
    script.answer_all(keeps, Answer::Synced);
    script.witness_and_confirm();
    assert!(is_confirmed(&script));
}

#[test]
fn a_load_waits_for_a_new_copy_that_advances_unless_that_keeps_breaking() {
    let fails = |bytes_at: fn(u64) -> u64| {
        let (mut script, id) = uploaded();
        script.answer(0, confirms, SOUND);
        script.answer(1, confirms, Answer::MissingCopies(vec![id]));
        for second in 1..200 {
            script.read_slowly(1, 1);
            let progress = vec![Arrival { id, fraction: 0.5, bytes: bytes_at(second) }];
            let beat = Heartbeat { progress, ..Heartbeat::default() };
            script.feed([Input::Event(WorkerId(1), Event::Heartbeat(beat))]);
        }
        script.commands().any(|it| matches!(it, Command::Job(JobCommand::Fail(..))))
    };
    assert!(!fails(|second| second));
    assert!(fails(|second| second % 5));
    assert!(fails(|_| 1));
}

#[test]
fn a_table_gets_another_keeper_though_a_worker_never_lists_its_manifests() {
    let (mut script, _) = uploaded();
    script.answer_all(confirms, SOUND);
    script.witness_and_confirm();
    script.answer_all(keeps, Answer::Synced);
    script.witness_and_confirm();
    script.connect(2, RetainedWork::default());
    script.answer(
        2,
        |it| *it == Question::Manifests,
        Answer::Manifests(Vec::new(), Vec::new(), Vec::new()),
    );
    script.witness_and_confirm();
    script.read_slowly(3, 20);
    assert_eq!(script.asked_of(keeps), None);
    script.read_slowly(3, 20);
    assert_eq!(script.asked_of(keeps), Some(2));
}

#[test]
fn a_table_that_is_recovered_late_takes_no_name_from_a_later_commit() {
    let (mut script, segment) = loaded();
    let lost = JobId(7);
    let manifest = Manifest {
        name: Some("t".into()),
        cluster: None,
        order: Default::default(),
        table: Table::new(lost, schema(), Vec::new()),
        workers: Vec::new(),
        redundancy: None,
        request: None,
        input_digests: None,
        record: None,
        replicated_folder: None,
        landmarks: Default::default(),
        write_marks: Vec::new(),
        kept_until: None,
        revision: 0,
        lineage: None,
    };
    let step = |step| Input::Request(Ticket(rand::random()), Role::Node, Request::Recover(step));
    let manifest = PackedText::new(manifest.encode());
    let restoration = Restoration { version: lost, manifest, has_rivals: false, displaces: None };
    script.feed([step(RecoveryStep::Restore(restoration)), Input::Tick]);
    settle(&mut script);

    let mut catalog = Catalog::default();
    script.logged.iter().for_each(|batch| assert!(catalog.apply_batch(batch.clone())));
    assert_eq!(catalog.tables().name_of(segment.job), Some("t"));
    assert_eq!(catalog.tables().name_of(lost), Some(&*fallback_name("t", lost)));
}
