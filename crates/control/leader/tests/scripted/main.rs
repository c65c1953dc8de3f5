//! Tests of the leader alone, in which each test plays the quorum and the workers.

mod claims;
mod copies;
mod heavy_joins;
mod hostile;
mod lapses;
mod leases;
mod merging;
mod objects;
mod permissions;
mod reading_back;
mod records;
mod script;
mod stalls;
mod stamps;
mod store;
mod suspects;
mod temporary_tables;
mod times;
mod trimming;
mod witnesses;

use std::time::Duration;

use lazyjoin_catalog::{Batch, Command, JobCommand, TableCommand};
use lazyjoin_leader::{Input, Ticket};
use lazyjoin_model::*;
use lazyjoin_protocol::client::{JobState, Request, Response};
use lazyjoin_protocol::session::{Answer, Described, DescribedFile, Event, Question};

use crate::script::{Script, ask, schema, submit};

/// A load of one file, which both workers have been asked to confirm.
fn uploaded() -> (Script, SegmentId) {
    let mut script = Script::with_two_workers();
    script.feed([submit("t", Work::Load { digest: Default::default() })]);
    let segment = SegmentId { job: script.last_job(), serial: 0 };
    let files = one_file(segment);
    script.feed([ask(Request::Loaded { name: "t".into(), schema: schema(), files })]);
    (script, segment)
}

fn one_file(segment: SegmentId) -> Vec<TableFile> {
    vec![TableFile {
        location: Location::Store(segment),
        stats: FileStats::default(),
        partition_values: PartitionValues::default(),
        deletes: Vec::new(),
        holders: vec![WorkerId(0), WorkerId(1)],
    }]
}

fn confirms(question: &Question) -> bool {
    matches!(question, Question::Confirm(_) | Question::Verify(_))
}

fn witnesses(question: &Question) -> bool {
    matches!(question, Question::Witness(..))
}

fn keeps(question: &Question) -> bool {
    matches!(question, Question::StoreManifest { .. })
}

#[test]
fn a_load_does_not_count_a_copy_that_was_lost_after_its_holder_confirmed_it() {
    let is_published = |loses: bool| {
        let (mut script, segment) = uploaded();
        script.answer(0, confirms, Answer::MissingCopies(vec![]));
        script.feed(loses.then_some(Input::Event(WorkerId(0), Event::Lost(segment))));
        script.answer(1, confirms, Answer::MissingCopies(vec![]));
        script.commands().any(|command| matches!(command, Command::Job(JobCommand::Publish { .. })))
    };
    assert!(is_published(false));
    assert!(!is_published(true));
}

#[test]
fn a_load_whose_client_is_silent_also_names_the_workers_that_it_lacks() {
    let mut script = Script::with_two_workers();
    script.feed([submit("t", Work::Load { digest: Default::default() })]);
    script.feed([Input::SessionEnded(WorkerId(1))]);
    script.now += Duration::from_secs(100);
    script.feed([Input::Tick]);
    let says_why = |it: &Failure| it.to_string().contains("its copies also lack");
    assert!(
        script
            .commands()
            .any(|it| matches!(it, Command::Job(JobCommand::Fail(_, why)) if says_why(why)))
    );
}

#[test]
fn only_the_client_that_uploads_keeps_a_load_alive() {
    let fails_while_polled_by = |role, poll: &Request| {
        let mut script = Script::with_two_workers();
        script.feed([submit("t", Work::Load { digest: Default::default() })]);
        for ticket in 0..10 {
            script.now += Duration::from_secs(10);
            script.feed([Input::Request(Ticket(ticket), role, poll.clone()), Input::Tick]);
        }
        script
            .commands()
            .any(|it| matches!(it, Command::Job(JobCommand::Fail(_, Failure::Stuck { .. }))))
    };
    let uploading = Request::Uploading { name: "t".into(), wait: Duration::ZERO };
    let asking = Request::Job { name: "t".into(), wait: Duration::ZERO };
    assert!(!fails_while_polled_by(Role::Client, &uploading));
    assert!(fails_while_polled_by(Role::Reader, &uploading));
    assert!(fails_while_polled_by(Role::Client, &asking));
    assert!(fails_while_polled_by(Role::Reader, &asking));
}

#[test]
fn a_manifest_that_one_leader_did_not_store_is_stored_by_the_next() {
    let is_asked_again = |was_stored: bool| {
        let (mut script, _) = uploaded();
        script.answer_all(witnesses, Answer::Synced);
        script.answer_all(confirms, Answer::MissingCopies(vec![]));
        script.witness_and_confirm();
        assert!(script.asked_of(keeps).is_some());
        if was_stored {
            script.answer_all(keeps, Answer::Synced);
        }
        script.feed([Input::Tick]);
        let mut script = script.with_next_leader();
        script.witness_and_confirm();
        script.asked_of(keeps).is_some()
    };
    assert!(is_asked_again(false));
    assert!(!is_asked_again(true));
}

/// The workers list a manifest of the job, which is of its forgotten commit if the log has gone back.
#[test]
fn a_listed_manifest_of_a_job_that_outlasted_an_epoch_is_stored_again() {
    for is_carried_over in [false, true] {
        let (mut script, segment) = uploaded();
        if is_carried_over {
            script.leader.begin_in_epoch(1);
        }
        let list = |script: &mut Script| {
            let listed = Answer::Manifests(vec![segment.job], Vec::new(), Vec::new());
            script.answer_all(|it| *it == Question::Manifests, listed);
        };
        script.answer_all(confirms, Answer::MissingCopies(vec![]));
        script.witness_and_confirm();
        list(&mut script);
        let failure = Answer::Failed { file: None, fault: lazyjoin_protocol::Fault::DiskFull };
        (0..2).for_each(|worker| script.answer(worker, keeps, failure.clone()));
        script.witness_and_confirm();
        let is_stored = |it: &Script| {
            it.commands().any(|it| matches!(it, Command::Table(TableCommand::ManifestStored(_))))
        };
        assert_eq!(is_stored(&script), !is_carried_over);

        for _ in 0..4 {
            script.read_slowly(2, 1);
            script.answer_all(keeps, Answer::Synced);
            script.witness_and_confirm();
        }
        assert!(is_stored(&script));
        let mut script = script.with_next_leader();
        list(&mut script);
        script.witness_and_confirm();
        script.read_slowly(2, 2);
        assert_eq!(script.asked_of(keeps).is_some(), is_carried_over);
        script.answer_all(keeps, Answer::Synced);
        script.read_slowly(2, 40);
        assert_eq!(script.asked_of(keeps), None);
    }
}

#[test]
fn no_worker_records_a_replacement_before_the_new_manifest_is_stored() {
    let records = |it: &Question| matches!(it, Question::Witness(_, facts) if !facts.is_empty());
    let (mut script, _) = uploaded();
    script.answer_all(confirms, Answer::MissingCopies(vec![]));
    for _ in 0..3 {
        script.witness_and_confirm();
        script.answer_all(keeps, Answer::Synced);
    }

    let work = Work::Load { digest: Default::default() };
    let again = JobRequest { into: "t".into(), replace: true, ..script::request("again", work) };
    script.feed([ask(Request::Submit(again.into()))]);
    let files = one_file(SegmentId { job: script.last_job(), serial: 0 });
    script.feed([ask(Request::Loaded { name: "again".into(), schema: schema(), files })]);
    script.answer_all(confirms, Answer::MissingCopies(vec![]));
    script.answer_all(
        |it| matches!(it, Question::Witness(_, none) if none.is_empty()),
        Answer::Synced,
    );
    script.confirm();
    script.connect(2, Default::default());
    assert!(script.asked_of(keeps).is_some());
    assert_eq!(script.asked_of(records), None);
    // The worker that has not been asked yet takes the place of the keepers that fail.
    let failure = Answer::Failed { file: None, fault: lazyjoin_protocol::Fault::DiskFull };
    (0..2).for_each(|worker| script.answer(worker, keeps, failure.clone()));
    assert_eq!(script.asked_of(records), None);
    script.answer(2, keeps, Answer::Synced);
    script.answer_all(keeps, failure);
    assert!(script.asked_of(records).is_some());
}

#[test]
fn an_upload_that_lands_after_its_load_has_ended_is_swept() {
    let sweeps = |question: &Question| matches!(question, Question::Inventory(Some(_)));
    let wait = |script: &mut Script| {
        script.now += Duration::from_secs(3);
        script.feed([Input::Tick]);
    };
    let (mut script, segment) = uploaded();
    script.answer_all(confirms, Answer::MissingCopies(vec![]));
    wait(&mut script);
    script.answer_all(sweeps, Answer::Inventory(vec![]));
    wait(&mut script);
    assert_eq!(script.asked_of(sweeps), None);

    script.feed([Input::Event(WorkerId(1), Event::Uploaded(segment.job))]);
    wait(&mut script);
    assert_eq!(script.asked_of(sweeps), Some(1));
}

#[test]
fn commands_that_may_be_large_never_share_an_entry_of_the_log() {
    let mut script = Script::with_two_workers();
    script
        .feed(["a", "b", "c"].map(|name| submit(name, Work::Load { digest: Default::default() })));
    let submits = |batch: &Batch| {
        batch
            .commands
            .iter()
            .filter(|it| matches!(it, Command::Job(JobCommand::Submit { .. })))
            .count()
    };
    assert_eq!(Vec::from_iter(script.logged.iter().map(submits).filter(|&it| it > 0)), [1, 1, 1]);
}

#[test]
fn dropping_a_table_that_does_not_exist_logs_nothing() {
    let mut script = Script::with_two_workers();
    script.feed([ask(Request::Drop { table: "t".repeat(1 << 20), version: JobId(1), token: 1 })]);
    assert!(
        !script
            .commands()
            .any(|command| matches!(command, Command::Table(TableCommand::Drop { .. })))
    );
}

#[test]
fn a_listing_too_long_for_the_log_fails_its_attach() {
    let mut script = Script::with_two_workers();
    script.feed([submit("t", Work::attach("t"))]);
    let file = |number| DescribedFile {
        path: format!("t/{number}{}", "x".repeat(1 << 20)),
        stats: FileStats::default(),
        schema_index: 0,
        state: None,
    };
    let describes = |question: &Question| matches!(question, Question::Describe { .. });
    for (worker, count) in [(0, 130), (1, 0)] {
        let files = (0..count).map(file).collect();
        let described = Described { schemas: vec![Schema::default()], files, ..Default::default() };
        script.answer(worker, describes, Answer::Described(described));
    }
    assert!(
        script
            .commands()
            .any(|it| matches!(it, Command::Job(JobCommand::Fail(_, Failure::TooManyFiles(130)))))
    );
}

#[test]
fn a_repeat_attaches_to_its_job_after_many_long_requests() {
    let attach = |name: &str, letter: &str| {
        let options = AttachOptions { filter: Some(letter.repeat(200_000)), ..Default::default() };
        Request::Submit(script::request(name, Work::Attach { folder: "t".into(), options }).into())
    };
    let mut script = Script::with_two_workers();
    for name in (0..60).map(|number| format!("j{number}")) {
        script.feed([ask(attach(&name, "a")), ask(Request::Cancel(name))]);
    }
    let Ok(Response::Job(job)) = script.reply_to(attach("j0", "a")) else { panic!("refused") };
    assert_eq!(job.state, JobState::Ended(Outcome::Failed(Failure::Cancelled)));
    assert_eq!(script.reply_to(attach("j0", "b")), Err(Failure::JobNameTaken("j0".into()).into()));
}
