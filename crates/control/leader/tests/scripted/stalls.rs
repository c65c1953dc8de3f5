//! What a join's stall timeout counts as progress.

use std::time::Duration;

use lazyjoin_catalog::{Command, JobCommand};
use lazyjoin_leader::Input;
use lazyjoin_model::WorkerId;
use lazyjoin_protocol::session::{Answer, Event, Heartbeat, Question};

use crate::script::Script;

/// Whether a join fails in two stall timeouts, for all of which its scans wait for threads.
fn fails_while_queued(advancing_questions: &[u64]) -> bool {
    let mut script = Script::joining("out", None);
    for _ in 0..240 {
        script.now += Duration::from_millis(500);
        script.answer_all(|it| matches!(it, Question::Witness(..)), Answer::Synced);
        let (queued, advancing_questions) = (vec![script.last_job()], advancing_questions.into());
        let beat = Heartbeat { queued, advancing_questions, ..Heartbeat::default() };
        let beats = [0, 1].map(|it| Input::Event(WorkerId(it), Event::Heartbeat(beat.clone())));
        script.feed(beats.into_iter().chain([Input::Tick]));
    }
    script.commands().any(|it| matches!(it, Command::Job(JobCommand::Fail(..))))
}

#[test]
fn a_join_waits_behind_reading_that_is_for_no_job_while_that_advances() {
    assert!(!fails_while_queued(&[u64::MAX]));
    assert!(fails_while_queued(&[]));
}
