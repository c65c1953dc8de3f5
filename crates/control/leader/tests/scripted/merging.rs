//! The merging of a result's small files is optional, so the job commits whatever becomes of it.

use lazyjoin_catalog::{Command, JobCommand};
use lazyjoin_model::{FileStats, MIB};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{StorageRequest, StorageResponse};
use lazyjoin_protocol::session::{Answer, Question, RetainedWork};

use crate::objects::{STATS, compacts, inspects};
use crate::script::Script;

fn merges(question: &Question) -> bool {
    matches!(question, Question::StorageRequest(StorageRequest::Compact(it)) if it.compaction.task_bytes > 0)
}

fn only_lists(question: &Question) -> bool {
    compacts(question) && !merges(question)
}

fn failed(fault: &Fault) -> Answer {
    Answer::Failed { file: None, fault: fault.clone() }
}

impl Script {
    fn merging() -> Script {
        let mut script = Script::joining("s3://bucket/out", None);
        script.work_up_to_merge();
        script
    }

    /// Does this to each merge until the leader gives up merging, and returns how many there were.
    fn spoil_merges(&mut self, spoil: impl Fn(&mut Script, u32)) -> usize {
        let mut spoiled = 0;
        while self.asked_of(only_lists).is_none() {
            assert!(
                !self.commands().any(|it| matches!(it, Command::Job(JobCommand::Fail(..)))),
                "after {spoiled}"
            );
            if let Some(worker) = self.asked_of(merges) {
                spoil(self, worker);
                spoiled += 1;
            }
            self.read_slowly(2, 1);
        }
        spoiled
    }

    fn warnings_once_listed(&mut self) -> String {
        self.answer_all(compacts, Answer::Storage(StorageResponse::Compacted));
        let inspector = self.work_until(inspects);
        self.answer(inspector, inspects, self.inspected(0));
        self.intended().unwrap().warnings.join("\n")
    }
}

#[test]
fn merges_that_fail_are_tried_only_a_few_times_and_the_files_are_published_as_they_are() {
    let faults = [
        (Fault::DiskFull, 2),
        (Fault::StorageUnavailable("too large".into()), 6),
        (Fault::Unreadable("a row is too long".into()), 6),
    ];
    for (fault, tries) in faults {
        let mut script = Script::merging();
        let spoiled = script.spoil_merges(|it, worker| it.answer(worker, merges, failed(&fault)));
        assert_eq!(spoiled, tries, "{fault}");
        let warnings = script.warnings_once_listed();
        assert!(warnings.contains("not merged") && warnings.contains(&fault.to_string()));
    }
}

#[test]
fn a_merge_that_kills_its_workers_is_given_up() {
    let mut script = Script::merging();
    let spoiled = script.spoil_merges(|script, worker| {
        script.connect(worker, RetainedWork::default());
        // The leader has forgotten the question with the session.
        script.answer(worker, merges, failed(&Fault::DiskFull));
    });
    assert!(spoiled <= 6, "{spoiled}");
    assert!(script.warnings_once_listed().contains("not merged"));
}

#[test]
fn a_merge_that_hangs_is_given_up_before_the_stall_timeout() {
    let mut script = Script::merging();
    script.spoil_merges(|_, _| {});
    assert!(script.warnings_once_listed().contains("not merged"));
}

#[test]
fn a_merge_that_outlasts_one_leader_after_another_is_given_up() {
    let mut script = Script::merging();
    for _ in 0..3 {
        assert!(script.asked_of(merges).is_some());
        script = script.with_next_leader();
        script.work_until(compacts);
    }
    assert!(script.asked_of(merges).is_none());
    assert!(script.warnings_once_listed().contains("not merged"));
}

#[test]
fn a_job_that_cannot_finish_fails_though_no_leader_lasts_a_stall_timeout() {
    let mut script = Script::merging();
    let timeout = script.leader.catalog().jobs().all_running()[0].request.stall_timeout;
    for _ in 0..20 {
        script.witness_and_confirm();
        script.read_slowly(2, timeout.as_secs() / 3);
        script = script.with_next_leader();
    }
    assert!(script.leader.catalog().jobs().all_running().is_empty(), "it runs on");
}

#[test]
fn the_next_leader_still_warns_that_merging_was_given_up() {
    let mut script = Script::with_two_workers();
    script.attach_table(FileStats { bytes: MIB, ..STATS });
    script.submit_join("join", "s3://bucket/out", None);
    script.work_up_to_merge();
    script.spoil_merges(|it, worker| it.answer(worker, merges, failed(&Fault::DiskFull)));
    let mut answer = script.inspected(0);
    let Answer::Storage(StorageResponse::Inspected { totals, .. }) = &mut answer else {
        unreachable!()
    };
    totals.files = totals.rows / STATS.rows;

    let mut script = script.with_next_leader();
    script.work_until(compacts);
    script.answer_all(compacts, Answer::Storage(StorageResponse::Compacted));
    let inspector = script.work_until(inspects);
    script.answer(inspector, inspects, answer);
    assert!(script.intended().unwrap().warnings.concat().contains("not merged"));
}

#[test]
fn a_merge_goes_from_a_full_disk_to_a_worker_with_room() {
    let mut script = Script::merging();
    let full = script.asked_of(merges).unwrap();
    script.answer(full, merges, failed(&Fault::DiskFull));
    assert_eq!(script.work_until(merges), 1 - full);
    assert_eq!(script.warnings_once_listed(), "");
}

#[test]
fn a_job_whose_files_cannot_even_be_listed_still_fails_after_one_stall_timeout() {
    let mut script = Script::merging();
    for _ in 0..62 {
        script.answer_all(compacts, failed(&Fault::StorageUnavailable("down".into())));
        script.read_slowly(2, 1);
    }
    let is_named = |it: &_| matches!(it, Command::Job(JobCommand::Fail(_, why)) if why.to_string().contains("down"));
    assert!(script.commands().any(is_named));
}
