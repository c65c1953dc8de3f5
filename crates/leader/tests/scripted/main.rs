//! The leader against a quorum and workers that are played by hand.

mod s3;
mod script;

use std::time::Duration;

use lazyjoin_catalog::{Batch, Command};
use lazyjoin_leader::Input;
use lazyjoin_model::*;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{Answer, Described, Event, Question};

use crate::script::{Script, ask, submit};

/// A load of one file, which both workers have been asked to confirm.
fn uploaded() -> (Script, SegmentId) {
    let mut script = Script::with_two_workers();
    script.feed([submit("t", Work::Load)]);
    let segment = SegmentId { job: script.last_job(), serial: 0 };
    let files = vec![TableFile {
        location: Location::Store(segment),
        facts: FileFacts::default(),
        labels: Labels::default(),
        holders: vec![WorkerId(0), WorkerId(1)],
    }];
    script.feed([ask(Request::Loaded { name: "t".into(), schema: Schema::default(), files })]);
    (script, segment)
}

fn confirms(question: &Question) -> bool {
    matches!(question, Question::Confirm(_))
}

#[test]
fn a_load_does_not_count_a_copy_that_was_lost_after_its_holder_confirmed_it() {
    let is_published = |loses: bool| {
        let (mut script, segment) = uploaded();
        script.answer(0, confirms, Answer::Lacking(vec![]));
        script.feed(loses.then_some(Input::Event(WorkerId(0), Event::Lost(segment))));
        script.answer(1, confirms, Answer::Lacking(vec![]));
        script.commands().any(|command| matches!(command, Command::Publish { .. }))
    };
    assert!(is_published(false));
    assert!(!is_published(true));
}

#[test]
fn a_manifest_that_one_leader_did_not_store_is_stored_by_the_next() {
    let keeps = |question: &Question| matches!(question, Question::Keep { .. });
    let witnesses = |question: &Question| matches!(question, Question::Witness(_));
    let is_asked_again = |was_stored: bool| {
        let (mut script, _) = uploaded();
        script.answer_all(witnesses, Answer::Synced);
        script.answer_all(confirms, Answer::Lacking(vec![]));
        script.answer_all(witnesses, Answer::Synced);
        assert!(script.asked_of(keeps).is_some());
        if was_stored {
            script.answer_all(keeps, Answer::Synced);
        }
        script.feed([Input::Tick]);
        script.succeeded().asked_of(keeps).is_some()
    };
    assert!(is_asked_again(false));
    assert!(!is_asked_again(true));
}

#[test]
fn an_upload_that_lands_after_its_load_has_ended_is_swept() {
    let sweeps = |question: &Question| matches!(question, Question::Inventory(Some(_)));
    let wait = |script: &mut Script| {
        script.now += Duration::from_secs(3);
        script.feed([Input::Tick]);
    };
    let (mut script, segment) = uploaded();
    script.answer_all(confirms, Answer::Lacking(vec![]));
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
    script.feed(["a", "b", "c"].map(|name| submit(name, Work::Load)));
    let submits = |batch: &Batch| {
        batch.commands.iter().filter(|it| matches!(it, Command::Submit { .. })).count()
    };
    assert_eq!(Vec::from_iter(script.logged.iter().map(submits).filter(|&it| it > 0)), [1, 1, 1]);
}

#[test]
fn a_name_that_no_table_has_is_not_logged_by_dropping_it() {
    let mut script = Script::with_two_workers();
    script.feed([ask(Request::Drop { table: "t".repeat(1 << 20), version: JobId(1) })]);
    assert!(!script.commands().any(|command| matches!(command, Command::Drop { .. })));
}

#[test]
fn a_listing_too_long_for_the_log_fails_its_attach() {
    let mut script = Script::with_two_workers();
    script.feed([submit("t", Work::Attach { folder: "t".into(), allows_absent: false })]);
    let file = |number| (format!("t/{number}{}", "x".repeat(1 << 20)), FileFacts::default(), 0);
    let describes = |question: &Question| matches!(question, Question::Describe { .. });
    for (worker, count) in [(0, 130), (1, 0)] {
        let files = (0..count).map(file).collect();
        let described = Described { schemas: vec![Schema::default()], files };
        script.answer(worker, describes, Answer::Described(described));
    }
    assert!(script.commands().any(|it| matches!(it, Command::Fail(_, Failure::TooManyFiles(130)))));
}
