//! What a job's stall timeout counts as progress.

use std::time::Duration;

use lazyjoin_catalog::{Command, JobCommand};
use lazyjoin_leader::Input;
use lazyjoin_model::{Outcome, Work, WorkerId};
use lazyjoin_protocol::client::{JobState, Request, Response};
use lazyjoin_protocol::objects::StorageResponse;
use lazyjoin_protocol::session::{Answer, Event, Heartbeat, Question};

use crate::objects::compacts;
use crate::script::{Script, submit};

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

/// Plays one term for each pair of seconds. The join advances for the first, and stands still for the second.
fn fails_in_terms(terms: &[(u64, u64)]) -> bool {
    let mut script = Script::joining("out", None);
    for &(advancing, still) in terms {
        for beat in 0..2 * (advancing + still) {
            script.now += Duration::from_millis(500);
            script.witness_and_confirm();
            let advancing_questions = Vec::from_iter((beat < 2 * advancing).then_some(u64::MAX));
            let (queued, advancing_questions) =
                (vec![script.last_job()], advancing_questions.into());
            let beat = Heartbeat { queued, advancing_questions, ..Heartbeat::default() };
            let beats = [0, 1].map(|it| Input::Event(WorkerId(it), Event::Heartbeat(beat.clone())));
            script.feed(beats.into_iter().chain([Input::Tick]));
        }
        script = script.with_next_leader();
    }
    script.commands().any(|it| matches!(it, Command::Job(JobCommand::Fail(..))))
}

#[test]
fn a_join_fails_once_it_has_stood_still_for_two_stall_timeouts_under_any_number_of_leaders() {
    assert!(fails_in_terms(&[(0, 45); 3]));
    assert!(fails_in_terms(&[(0, 6); 25]));
    assert!(fails_in_terms(&[(20, 30); 6]), "what each leader does again is no progress");
}

#[test]
fn changes_of_leader_do_not_fail_a_join_that_advances() {
    assert!(!fails_in_terms(&[(20, 0); 50]));
    assert!(!fails_in_terms(&[(0, 58), (0, 58)]));
    assert!(!fails_in_terms(&[(0, 50), (0, 50), (70, 50), (0, 50)]));
}

/// Plays terms of so many seconds, in which every question advances and none is answered. Returns how many
/// have ended before the job fails.
fn terms_survived(mut script: Script, terms: &[u64]) -> usize {
    for (ended, seconds) in terms.iter().enumerate() {
        for steps in 1..=2 * seconds {
            script.now += Duration::from_millis(500);
            script.witness_and_confirm();
            script.answer_all(compacts, Answer::Storage(StorageResponse::Compacted));
            for worker in 0..2 {
                let answering = script.questions_of(worker).iter().map(|&it| (it, steps)).collect();
                let beat = Event::Heartbeat(Heartbeat { answering, ..Heartbeat::default() });
                script.feed([Input::Event(WorkerId(worker), beat)]);
            }
            script.feed([Input::Tick]);
        }
        for command in script.commands() {
            if let Command::Job(JobCommand::Fail(_, failure)) = command {
                assert!(failure.to_string().contains("leader after leader"), "{failure}");
                return ended;
            }
        }
        script = script.with_next_leader();
    }
    terms.len()
}

/// One job at each stage whose work ends with its leader.
fn listings() -> [Script; 4] {
    let attaching = |folder| {
        let mut script = Script::with_two_workers();
        script.feed([submit("t", Work::attach(folder))]);
        script
    };
    let (preparing, (inspecting, _)) =
        (Script::joining("s3://bucket/out", None), Script::inspecting(None));
    [attaching("t"), attaching("s3://bucket/t"), preparing, inspecting]
}

#[test]
fn a_listing_that_outlasts_every_leader_fails() {
    for (seconds, survived) in [(200, 9), (20, 9), (5, 25)] {
        for script in listings() {
            let terms = terms_survived(script, &[seconds; 40]);
            assert!(terms <= survived, "it has outlasted {terms} terms of {seconds} s");
        }
    }
}

#[test]
fn a_listing_outlasts_eight_leaders_and_any_number_within_two_stall_timeouts() {
    for terms in [&[200; 9][..], &[[3; 30].as_slice(), &[600]].concat()] {
        for script in listings() {
            assert_eq!(terms_survived(script, terms), terms.len());
        }
    }
}

/// Restarts the whole quorum every 20 s, while a job's table never answers. Returns after how many restarts
/// the job has ended with its outcome unknown.
fn restarts_until_unknown(takes_steps: bool) -> Option<u32> {
    let (mut script, _) = Script::inspecting(None);
    for restarts in 1..=20 {
        script = script.in_next_epoch();
        for steps in 1..=40 {
            script.now += Duration::from_millis(500);
            script.witness_and_confirm();
            for worker in 0..2 {
                let asked = script.questions_of(worker).into_iter().filter(|_| takes_steps);
                let answering = asked.map(|it| (it, steps)).collect();
                let beat = Event::Heartbeat(Heartbeat { answering, ..Heartbeat::default() });
                script.feed([Input::Event(WorkerId(worker), beat)]);
            }
            script.feed([Input::Tick]);
        }
        let reply = script.reply_to(Request::Job { name: "join".into(), wait: Duration::ZERO });
        let Ok(Response::Job(job)) = reply else { panic!("{reply:?}") };
        if matches!(&job.state, JobState::Ended(Outcome::Unknown(_))) {
            return Some(restarts);
        }
    }
    None
}

/// B533
#[test]
fn a_look_at_a_table_that_outlasts_every_quorum_ends_its_job() {
    for takes_steps in [false, true] {
        let restarts = restarts_until_unknown(takes_steps);
        assert!(restarts.is_some_and(|it| (6..=10).contains(&it)), "{takes_steps}: {restarts:?}");
    }
}
