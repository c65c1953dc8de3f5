//! A join into object storage wastes no work and no requests, and keeps its precedence until it has committed.

use lazyjoin_catalog::{Command, JobCommand};
use lazyjoin_leader::Input;
use lazyjoin_ledger::Entry;
use lazyjoin_model::*;
use lazyjoin_protocol::client::{JobState, Request, Response};
use lazyjoin_protocol::objects::{StorageRequest, StorageResponse};
use lazyjoin_protocol::session::*;

use crate::objects::{STATS, compacts, prepares, scanned};
use crate::script::Script;

const OUT: &str = "s3://bucket/out";

impl Script {
    fn report(&mut self, worker: WorkerId, event: JobEvent) {
        self.feed([Input::Event(worker, Event::Job(self.last_job(), event))]);
    }

    /// Restarts the quorum once all is scanned and one task is open, which is returned with its worker.
    fn restarted() -> (Script, WorkerId, SegmentId) {
        let (mut script, mut open) = (Script::joining(OUT, None), None);
        script.find_table_ready();
        let (job, pass) = (script.last_job(), Span::new(0, 0));
        let mut held = vec![RetainedJob { job, pass, scanned: Vec::new(), tasks: Vec::new() }; 2];
        for _ in 0..10 {
            script.answer_all(|it| matches!(it, Question::StoreManifest { .. }), Answer::Synced);
            script.witness_and_confirm();
            script.read_slowly(2, 1);
            for (worker, order) in std::mem::take(&mut script.ordered) {
                let own = &mut held[worker.0 as usize];
                match order {
                    JobOrder::Pass(span) => own.pass = span,
                    JobOrder::Scan(scan) => {
                        let done = scanned(scan.split, own.pass, SplitTotals::default());
                        own.scanned.push(done.clone());
                        script.report(worker, JobEvent::Scanned(done));
                        script.report(worker, JobEvent::ReadyForTask);
                    }
                    JobOrder::Task(task) => {
                        own.tasks.push((task, None));
                        open = Some((worker, task.id));
                    }
                    _ => {}
                }
            }
        }
        let (mut script, (worker, task)) = (script.in_next_epoch(), open.unwrap());
        for (worker, own) in (0..).zip(held) {
            script.connect(worker, RetainedWork { jobs: vec![own] });
        }
        (script, worker, task)
    }
}

fn written(id: SegmentId) -> JobEvent {
    let (input_checksums, matched_rows, block_bytes, classes) = Default::default();
    JobEvent::Written(
        id,
        Written { stats: STATS, input_checksums, matched_rows, block_bytes, classes },
    )
}

#[test]
fn runs_and_tasks_outlast_a_restart_of_the_quorum() {
    for ends_meanwhile in [false, true] {
        let (mut script, worker, task) = Script::restarted();
        if ends_meanwhile {
            script.report(worker, written(task));
        }
        script.read_slowly(2, 3);
        assert!(script.closed.is_empty() && script.ordered.is_empty());
        script.find_table_ready();
        script.read_slowly(2, 1);
        assert!(!script.ordered.iter().any(|it| matches!(it.1, JobOrder::Scan(_))));
        if !ends_meanwhile {
            script.report(worker, written(task));
        }
        script.read_slowly(2, 1);
        let accepts = |it: &_| matches!(it, Command::Job(JobCommand::Enter(_, Entry::Accept(it, _))) if it.id == task);
        assert!(script.commands().any(accepts));
    }
}

#[test]
fn that_work_is_dropped_if_the_table_has_the_commit() {
    let (mut script, ..) = Script::restarted();
    script.read_slowly(2, 1);
    script.answer_all(prepares, Answer::Storage(StorageResponse::Committed(Commit::default())));
    assert_eq!(script.closed.len(), 2);
}

#[test]
fn an_index_that_was_reported_is_not_read_from_the_store() {
    let (mut script, worker, task) = Script::restarted();
    script.read_slowly(2, 1);
    script.find_table_ready();
    script.feed([Input::Event(worker, Event::Indexed(task, vec![7]))]);
    script.report(worker, written(task));
    script.work_until(|it| {
        matches!(it, Question::StorageRequest(StorageRequest::Compact(it)) if it.indexes.values().eq([&[7]]))
    });
}

#[test]
fn an_urgent_job_holds_others_while_it_merges_and_for_a_few_seconds_of_its_commit() {
    let mut script = Script::with_two_workers();
    script.attach_table(FileStats { bytes: 5 * MIB, ..STATS });
    script.submit_join("urgent", OUT, Some(Timestamp::default()));
    script.work_up_to_merge();
    script.submit_join("backfill", "other", None);
    let is_held_after = |script: &mut Script, seconds| {
        for _ in 0..seconds {
            script.read_slowly(2, 1);
            for worker in 0..2 {
                let open = script.questions_of(worker).into_iter();
                let answering = open.map(|number| (number, script.now.as_secs())).collect();
                let beat = Event::Heartbeat(Heartbeat { answering, ..Heartbeat::default() });
                script.feed([Input::Event(WorkerId(worker), beat)]);
            }
        }
        let Ok(Response::Status(status)) = script.reply_to(Request::Status) else { unreachable!() };
        matches!(&status.jobs[1].state, JobState::Running(it) if it.warnings.concat().contains("held back"))
    };
    assert!(is_held_after(&mut script, 10));
    script.answer_all(compacts, Answer::Storage(StorageResponse::Compacted));
    assert!(is_held_after(&mut script, 3));
    assert!(!is_held_after(&mut script, 4));
}
