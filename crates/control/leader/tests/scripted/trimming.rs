//! A third copy is deleted only after the other two were verified, and the log's entry was
//! witnessed.

use std::time::Duration;

use lazyjoin_catalog::{Command, TableCommand};
use lazyjoin_leader::Input;
use lazyjoin_model::{SegmentId, WorkerId};
use lazyjoin_protocol::session::{Answer, Event, Heartbeat, Question, RetainedWork};

use crate::script::Script;
use crate::{confirms, keeps, uploaded, witnesses};

pub const SOUND: Answer = Answer::MissingCopies(Vec::new());

pub fn verifies(question: &Question) -> bool {
    matches!(question, Question::Verify(..))
}

pub fn wait(script: &mut Script) {
    script.now += Duration::from_millis(600);
    let beat = |worker| Input::Event(WorkerId(worker), Event::Heartbeat(Heartbeat::default()));
    script.feed([beat(0), beat(1), beat(2), Input::Tick]);
}

fn is_logged(script: &Script) -> bool {
    script.commands().any(|command| matches!(command, Command::Table(TableCommand::Trim { .. })))
}

/// Worker 2 has the third copy, worker 0 has read its own, and worker 1 has been asked to.
fn with_three_copies() -> (Script, SegmentId) {
    let (mut script, segment) = uploaded();
    script.answer_all(confirms, SOUND);
    script.witness_and_confirm();
    script.answer_all(keeps, Answer::Synced);
    script.connect(2, RetainedWork::default());
    script.answer_all(witnesses, Answer::Synced);
    script.feed([Input::Event(WorkerId(2), Event::Copied(segment, Ok(())))]);
    wait(&mut script);
    script.answer(0, verifies, SOUND);
    wait(&mut script);
    assert!(!is_logged(&script));
    (script, segment)
}

#[test]
fn a_surplus_copy_goes_only_once_its_entry_is_witnessed_and_while_both_keepers_stand() {
    let trimmed = |is_holder_lost: bool| {
        let (mut script, segment) = with_three_copies();
        script.answer(1, verifies, SOUND);
        (0..2).for_each(|_| wait(&mut script));
        assert!(is_logged(&script) && script.trimmed.is_empty());
        script.feed(is_holder_lost.then_some(Input::Event(WorkerId(0), Event::Lost(segment))));
        script.answer_all(witnesses, Answer::Synced);
        wait(&mut script);
        script.trimmed
    };
    assert_eq!(trimmed(false), [WorkerId(2)]);
    assert_eq!(trimmed(true), []);
}

#[test]
fn a_verification_by_a_holder_whose_session_has_since_ended_does_not_count() {
    let (mut script, _) = with_three_copies();
    script.connect(0, RetainedWork::default());
    script.answer(1, verifies, SOUND);
    wait(&mut script);
    assert!(!is_logged(&script));
}
