//! Which records of drops a worker is sent.

use lazyjoin_catalog::{Command, QuorumCommand};
use lazyjoin_leader::{Input, Ticket};
use lazyjoin_model::*;
use lazyjoin_protocol::client::{Request, Response};
use lazyjoin_protocol::recovery::RecoveryStep;
use lazyjoin_protocol::session::{Answer, Event, Question, RecordsCursor, RecordsMark};

use crate::copies::{loaded, settle};
use crate::script::{Script, ask};
use crate::trimming::SOUND;
use crate::{confirms, keeps, uploaded, witnesses};

/// Plays one round of a worker that has the records up to a mark, and returns the pages.
fn round(script: &mut Script, has: &mut Option<RecordsMark>) -> Vec<Vec<Fact>> {
    assert_eq!(script.pages, [], "a page was sent unasked");
    let (mut cursor, mut pages) = (RecordsCursor { has: *has, taking: None }, Vec::new());
    while pages.is_empty() || cursor.taking.is_some() {
        script.feed([Input::Event(WorkerId(1), Event::RecordsWanted(cursor))]);
        let page = script.pages.pop().expect("it was answered");
        cursor = page.next;
        pages.push(page.facts);
    }
    *has = cursor.has;
    pages
}

fn recover(script: &mut Script, facts: &[Fact]) {
    let step = |step| Input::Request(Ticket(rand::random()), Role::Node, Request::Recover(step));
    let finish = RecoveryStep::Finish { is_complete: true };
    script.feed([step(RecoveryStep::Recall(facts.to_vec())), step(finish), Input::Tick]);
    settle(script);
}

fn names(count: u32) -> Vec<Fact> {
    (0..count).map(|number| Fact::Spent(([7; 16], number))).collect()
}

#[test]
fn a_worker_is_sent_each_record_once_in_small_pages_and_none_under_the_next_leader() {
    let ((mut script, _), mut has) = (loaded(), None);
    recover(&mut script, &names(2048));
    let pages = round(&mut script, &mut has);
    assert!(pages.iter().all(|page| page.len() <= 512));
    assert_eq!(pages.concat(), names(2048));

    let mut script = script.with_next_leader();
    assert_eq!(round(&mut script, &mut has), [[]]);
    assert_eq!(round(&mut script, &mut None).concat(), names(2048));
}

#[test]
fn a_worker_is_sent_a_drop_that_it_missed_but_only_once_a_majority_has_recorded_it() {
    let ((mut script, segment), mut has) = (loaded(), None);
    round(&mut script, &mut has);
    let drop = Request::Drop { table: "t".into(), version: segment.job, token: 1 };
    script.feed([ask(drop), Input::Tick]);
    assert_eq!(round(&mut script, &mut has), [[]]);

    settle(&mut script);
    assert!(round(&mut script, &mut has).concat().contains(&Fact::Dropped(segment.job)));
    assert_eq!(round(&mut script, &mut has), [[]]);
}

#[test]
fn a_worker_is_sent_what_a_recovery_has_recalled() {
    let ((mut script, _), mut has) = (loaded(), None);
    round(&mut script, &mut has);
    recover(&mut script, &names(1));
    assert_eq!(round(&mut script, &mut has).concat(), names(1));

    // The worker asks in the middle of this one, and is then away until another coordinator leads.
    script.leader.note_stale_founding(9);
    assert_eq!(round(&mut script, &mut has), [[]]);
    recover(&mut script, &names(2));
    // Every round ends with what is known of gaps.
    let all = [&[Fact::Disproved(9)], &names(2)[..], &[Fact::Disproved(9)]].concat();
    assert_eq!(round(&mut script.with_next_leader(), &mut has).concat(), all);
}

#[track_caller]
fn witness_failure(script: &mut Script, answer: Answer) {
    let has_failure = |question: &Question| {
        let Question::Witness(_, facts) = question else { return false };
        facts.iter().any(|it| matches!(it, Fact::Failed { .. }))
    };
    script.feed([Input::Tick]);
    let mut was_asked = false;
    while let Some(worker) = script.asked_of(witnesses) {
        was_asked |= script.asked_of(has_failure).is_some();
        script.answer(worker, witnesses, answer.clone());
        script.confirm();
    }
    assert!(was_asked);
}

#[test]
fn a_failure_is_final_only_once_witnesses_have_recorded_its_name() {
    let is_final = |script: &mut Script| {
        let job = Request::Job { name: "t".into(), wait: Default::default() };
        let reply = script.reply_without_witnesses(job);
        let Some(Ok(Response::Job(job))) = reply else { panic!("{reply:?}") };
        !job.is_unwitnessed
    };
    let (mut script, _) = uploaded();
    script.witness_and_confirm();
    script.feed([ask(Request::Cancel("t".into()))]);
    witness_failure(&mut script, Answer::SyncedWithoutFailures);
    assert!(!is_final(&mut script));

    // A decision goes ahead, and does not make the failure final.
    script.feed([Input::Request(Ticket(0), Role::Node, Request::RevokeKey(KeyId(7)))]);
    witness_failure(&mut script, Answer::SyncedWithoutFailures);
    let passed =
        |it: &Command| matches!(it, Command::Quorum(QuorumCommand::WitnessedWithoutFailures(_)));
    assert!(script.commands().any(passed));
    script.confirm();
    assert!(!is_final(&mut script));

    script.read_slowly(2, 2);
    witness_failure(&mut script, Answer::Synced);
    assert!(is_final(&mut script));
    assert!(matches!(round(&mut script, &mut None).concat()[..], [.., Fact::Failed { .. }]));
}

/// A log may yet go on without an entry that is not both witnessed and confirmed.
#[test]
fn no_worker_gets_a_manifest_or_a_record_of_an_entry_that_the_log_may_lose() {
    let records: fn(&Question) -> bool =
        |it| matches!(it, Question::Witness(_, facts) if !facts.is_empty());
    let is_asked_only_once_settled = |script: &mut Script, stores: fn(&Question) -> bool| {
        script.feed([Input::Tick]);
        script.connect(2, Default::default());
        assert_eq!(script.asked_of(stores), None);
        let marks = |it: &Question| matches!(it, Question::Witness(_, facts) if facts.is_empty());
        script.answer_all(marks, Answer::Synced);
        assert_eq!(script.asked_of(stores), None);
        script.confirm();
        assert!(script.asked_of(stores).is_some());
    };
    let (mut script, segment) = uploaded();
    script.witness_and_confirm();
    script.answer_all(confirms, SOUND);
    is_asked_only_once_settled(&mut script, keeps);
    settle(&mut script);
    script.feed([ask(Request::Drop { table: "t".into(), version: segment.job, token: 1 })]);
    is_asked_only_once_settled(&mut script, records);
}
