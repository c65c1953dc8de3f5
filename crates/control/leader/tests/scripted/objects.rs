//! The end of a join into object storage, from a complete ledger to the intent to publish.

use std::time::Duration;

use lazyjoin_catalog::{Command, JobCommand, ObjectCommand};
use lazyjoin_leader::Input;
use lazyjoin_ledger::Entry;
use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{JobState, Refusal, Request, Response};
use lazyjoin_protocol::objects::{StorageRequest, StorageResponse};
use lazyjoin_protocol::session::DescribedFile;
use lazyjoin_protocol::session::*;

use crate::script::{Script, ask, request, schema, submit};

pub const STATS: FileStats =
    FileStats { bytes: 100, rows: 1, decoded_bytes: 100, parts_max: 1, checksum: Checksum(0) };

pub fn inspects(question: &Question) -> bool {
    matches!(question, Question::StorageRequest(StorageRequest::Inspect(_)))
}

pub fn prepares(question: &Question) -> bool {
    matches!(question, Question::StorageRequest(StorageRequest::Prepare(_)))
}

pub fn compacts(question: &Question) -> bool {
    matches!(question, Question::StorageRequest(StorageRequest::Compact(_)))
}

pub fn publishes(question: &Question) -> bool {
    matches!(question, Question::StorageRequest(StorageRequest::Publish(..)))
}

pub fn scanned(split: SplitId, pass: Span, totals: SplitTotals) -> Scanned {
    let (keys_only, run_bytes, local_hot_run_bytes, heavy) = Default::default();
    Scanned { split, pass, keys_only, totals, run_bytes, local_hot_run_bytes, heavy }
}

impl Script {
    pub fn joining(into: &str, deadline: Option<Timestamp>) -> Script {
        let mut script = Script::with_two_workers();
        script.attach_table(STATS);
        script.submit_join("join", into, deadline);
        script
    }

    pub fn submit_join(&mut self, name: &str, into: &str, deadline: Option<Timestamp>) {
        let join = JoinRequest::new(
            Sides::from_fn(|_| "t".into()),
            JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], JoinType::Inner),
            Policy::Lazy,
        );
        let into = into.into();
        let request = JobRequest { into, deadline, ..request(name, Work::Join(join)) };
        self.feed([ask(Request::Submit(request.into()))]);
    }

    /// Returns a join whose ledger is complete, and the worker that is inspecting its table.
    pub fn inspecting(deadline: Option<Timestamp>) -> (Script, u32) {
        let mut script = Script::joining("s3://bucket/out", deadline);
        script.work_through_merge();
        let inspector = script.work_until(inspects);
        (script, inspector)
    }

    fn work_through_merge(&mut self) {
        self.work_up_to_merge();
        self.answer_all(compacts, Answer::Storage(StorageResponse::Compacted));
    }

    pub fn work_up_to_merge(&mut self) {
        self.find_table_ready();
        self.work_until(compacts);
    }

    pub fn find_table_ready(&mut self) {
        self.work_until(prepares);
        let layout = Layout {
            schema: schema(),
            partition_by: Vec::new(),
            stores_partition_columns: false,
            spreads_files: false,
            rules: Box::default(),
        };
        let (folder, (base, warnings)) =
            (Url::parse("s3://bucket/out").unwrap(), Default::default());
        let output = Output::new(folder, layout, base, warnings).into();
        self.answer_all(prepares, Answer::Storage(StorageResponse::Prepared(output)));
    }

    pub fn attach_table(&mut self, stats: FileStats) {
        let file =
            DescribedFile { path: "t/0.parquet".into(), stats, schema_index: 0, state: None };
        let (schemas, files) = (vec![schema()], vec![file]);
        let described = Described { schemas, files, ..Default::default() };
        self.feed([submit("t", Work::attach("t"))]);
        self.answer_all(|it| matches!(it, Question::Describe { .. }), Answer::Described(described));
    }

    /// Has the workers obey every order until one is asked such a question, and returns that
    /// one.
    #[track_caller]
    pub fn work_until(&mut self, is_wanted: fn(&Question) -> bool) -> u32 {
        let mut pass = Span::new(0, 0);
        for _ in 0..100 {
            if let Some(worker) = self.asked_of(is_wanted) {
                return worker;
            }
            self.answer_all(
                |it| matches!(it, Question::Witness(..) | Question::StoreManifest { .. }),
                Answer::Synced,
            );
            self.confirm();
            self.now += Duration::from_millis(100);
            let beat = |worker| Input::Event(worker, Event::Heartbeat(Heartbeat::default()));
            self.feed([beat(WorkerId(0)), beat(WorkerId(1)), Input::Tick]);
            for (worker, segment) in std::mem::take(&mut self.copying) {
                self.feed([Input::Event(worker, Event::Copied(segment, Ok(())))]);
            }
            for (worker, order) in std::mem::take(&mut self.ordered) {
                let event = match order {
                    JobOrder::Pass(span) => {
                        pass = span;
                        JobEvent::ReadyForTask
                    }
                    JobOrder::Scan(scan) => {
                        JobEvent::Scanned(scanned(scan.split, pass, SplitTotals::default()))
                    }
                    JobOrder::Task(Task { id, .. }) => JobEvent::Written(
                        id,
                        Written {
                            stats: STATS,
                            input_checksums: Sides::default(),
                            matched_rows: Default::default(),
                            block_bytes: 1,
                            classes: Default::default(),
                        },
                    ),
                    _ => JobEvent::ReadyForTask,
                };
                self.feed([Input::Event(worker, Event::Job(self.last_job(), event))]);
            }
        }
        panic!("nobody is asked, after {:?}", self.commands().last());
    }

    /// An answer that this version is free, and that every segment accepted so far is there.
    pub fn inspected(&self, version: u64) -> Answer {
        let accepted = self
            .commands()
            .filter(|it| matches!(it, Command::Job(JobCommand::Enter(_, Entry::Accept(..)))));
        Answer::Storage(StorageResponse::Inspected {
            intent: Intent { version, ..Intent::default() },
            totals: Commit { rows: STATS.rows * accepted.count() as u64, ..Commit::default() },
            warnings: Vec::new(),
        })
    }

    /// Returns a join that has logged its intent, and has asked a worker to write.
    fn publishing() -> Script {
        let (mut script, inspector) = Script::inspecting(None);
        script.answer(inspector, inspects, script.inspected(0));
        script.work_until(publishes);
        script
    }

    /// Answers every request to write with this fault, for so many seconds.
    fn fail_writes(&mut self, fault: &Fault, seconds: u64) {
        for _ in 0..seconds {
            self.answer_all(publishes, Answer::Failed { file: None, fault: fault.clone() });
            self.now += Duration::from_secs(1);
            let beat = |worker| Input::Event(worker, Event::Heartbeat(Heartbeat::default()));
            self.feed([beat(WorkerId(0)), beat(WorkerId(1)), Input::Tick]);
        }
    }

    /// The join's outcome, and whether any of its objects may be deleted.
    fn ending(&self) -> Option<(Outcome, bool)> {
        let mut catalog = lazyjoin_catalog::Catalog::default();
        self.commands().for_each(|command| catalog.apply(command.clone()).unwrap());
        Some((catalog.jobs().named("join")?.1?.clone(), !catalog.orphans().is_empty()))
    }

    pub fn intended(&self) -> Option<&Summary> {
        self.commands().find_map(|command| match command {
            Command::Object(ObjectCommand::Intend { summary, .. }) => Some(&**summary),
            _ => None,
        })
    }
}

#[test]
fn a_sealed_ledger_is_not_redone_for_a_scan_that_is_reported_late() {
    let (mut script, inspector) = Script::inspecting(None);
    let other_totals = SplitTotals { dropped_rows: 1, ..SplitTotals::default() };
    let (split, pass) = (SplitId { side: Side::Left, index: 0 }, Span::single(0));
    let scanned = vec![scanned(split, pass, other_totals)];
    let held = RetainedJob { job: script.last_job(), pass, scanned, tasks: Vec::new() };
    script.connect(1 - inspector, RetainedWork { jobs: vec![held] });
    script.answer(inspector, inspects, script.inspected(0));
    assert!(
        !script
            .commands()
            .any(|it| matches!(it, Command::Job(JobCommand::Enter(_, Entry::Redo { .. }))))
    );
    assert!(script.intended().is_some());
}

#[test]
fn files_with_other_rows_than_the_ledger_are_not_published() {
    let (mut script, inspector) = Script::inspecting(None);
    let mut answer = script.inspected(0);
    let Answer::Storage(StorageResponse::Inspected { totals, .. }) = &mut answer else {
        unreachable!()
    };
    totals.rows += 1;
    script.answer(inspector, inspects, answer);
    assert!(
        script
            .commands()
            .any(|it| matches!(it, Command::Job(JobCommand::Fail(_, Failure::Mismatch(_)))))
    );
    assert!(script.intended().is_none());
}

#[test]
fn the_write_waits_until_workers_have_witnessed_the_intent() {
    let (mut script, inspector) = Script::inspecting(None);
    script.answer(inspector, inspects, script.inspected(0));
    script.feed([Input::Tick]);
    assert!(script.intended().is_some() && script.asked_of(publishes).is_none());
    script.work_until(publishes);
}

/// The inspection of a refresh writes lists, and a retry of such a write would outlast the clean-up.
#[test]
fn an_inspection_is_withdrawn_once_another_has_answered_or_its_job_has_ended() {
    for is_overtaken in [true, false] {
        let (mut script, slow) = Script::inspecting(None);
        script.witness_and_confirm();
        let asked = script.questions_of(slow);
        script.read_slowly(2, 6);
        match is_overtaken {
            true => script.answer(1 - slow, inspects, script.inspected(0)),
            false => script.feed([ask(Request::Cancel("join".into()))]),
        }
        assert!(script.cancelled.contains(asked.last().unwrap()));
    }
}

#[test]
fn a_job_waits_its_turn_at_a_table_for_as_long_as_the_job_ahead_reads_it() {
    let (mut script, _) = Script::inspecting(None);
    script.submit_join("behind", "s3://bucket/out", None);
    script.work_through_merge();
    for (is_reading, expected_failures) in [(true, 0), (false, 2)] {
        for beat in 0..400 {
            script.now += Duration::from_millis(500);
            for worker in 0..2 {
                let open = script.questions_of(worker).into_iter().filter(|_| is_reading);
                let answering = open.map(|number| (number, beat)).collect();
                let beat = Event::Heartbeat(Heartbeat { answering, ..Heartbeat::default() });
                script.feed([Input::Event(WorkerId(worker), beat)]);
            }
            script.feed([Input::Tick]);
            script.witness_and_confirm();
        }
        let failures =
            script.commands().filter(|it| matches!(it, Command::Job(JobCommand::Fail(..))));
        assert_eq!(failures.count(), expected_failures);
    }
}

/// Each attempt takes ten steps, and is dropped after a minute.
#[test]
fn work_that_a_worker_drops_for_lack_of_room_is_progress_again_but_not_for_ever() {
    let minutes_until_failure = |fault: Fault| {
        let (mut script, _) = Script::inspecting(None);
        let has_failed_after = |_: &u32| {
            for beat in 0..120 {
                script.now += Duration::from_millis(500);
                for worker in 0..2 {
                    let open = script.questions_of(worker).into_iter();
                    let answering = open.map(|number| (number, 10)).filter(|_| beat > 1).collect();
                    let beat = Event::Heartbeat(Heartbeat { answering, ..Heartbeat::default() });
                    script.feed([Input::Event(WorkerId(worker), beat)]);
                }
                script.feed([Input::Tick]);
                script.witness_and_confirm();
            }
            script.answer_all(inspects, Answer::Failed { file: None, fault: fault.clone() });
            script.commands().any(|it| matches!(it, Command::Job(JobCommand::Fail(..))))
        };
        (1..30).find(has_failed_after).expect("it never fails")
    };
    let down = minutes_until_failure(Fault::StorageUnavailable("down".into()));
    let dropped = minutes_until_failure(Fault::NoRoom);
    assert!(dropped >= down + 6, "{down} {dropped}");
    let check = || assert!(dropped <= down, "it fails late, after {dropped} and not {down}");
    lazyjoin_asserts::known_issue("A7", "it fails late", check);
}

#[test]
fn the_summary_tells_of_a_missed_deadline() {
    let (mut script, _) = Script::inspecting(Some(Timestamp(1)));
    script.feed([Input::Tick]);
    script.answer_all(inspects, script.inspected(0));
    assert_eq!(script.intended().unwrap().warnings, ["the join has missed its deadline"]);
}

#[test]
fn a_store_that_stays_down_after_the_intent_ends_the_job_as_unknown_after_a_day() {
    let mut script = Script::publishing();
    let down = Fault::StorageUnavailable("down".into());
    script.fail_writes(&down, 600);
    assert_eq!(script.ending(), None);
    script.fail_writes(&down, 24 * 3600);
    assert!(
        matches!(script.ending(), Some((Outcome::Unknown(why), false)) if why.contains("down"))
    );
}

#[test]
fn a_job_whose_table_says_nothing_after_a_restore_ends_as_unknown_by_force_or_after_a_day() {
    for is_forced in [true, false] {
        let mut script = Script::inspecting(None).0.with_next_leader();
        script.leader.begin_in_epoch(2);
        script.feed([Input::Tick]);
        script = script.with_next_leader();
        script.work_until(prepares);
        script.read_slowly(2, 600);
        script.feed([ask(Request::Cancel("join".into())), Input::Tick]);
        assert_eq!(script.ending(), None);
        match is_forced {
            true => script.feed([ask(Request::Abandon("join".into())), Input::Tick]),
            false => script.read_slowly(2, 24 * 3600),
        }
        assert!(matches!(script.ending(), Some((Outcome::Unknown(_), false))));
    }
}

#[test]
fn a_log_that_shows_no_outcome_ends_the_job_as_unknown_after_its_stall_timeout() {
    let mut script = Script::publishing();
    let cleaned = Fault::Unreadable("cleaned".into());
    script.fail_writes(&cleaned, 50);
    assert_eq!(script.ending(), None);
    script.fail_writes(&cleaned, 20);
    assert!(matches!(script.ending(), Some((Outcome::Unknown(_), false))));
}

#[test]
fn a_job_that_lost_its_race_fails_only_if_no_write_of_it_can_still_land() {
    for (is_reversible, is_repeated) in [(true, true), (true, false), (false, true)] {
        let mut script = Script::publishing();
        script.fail_writes(&Fault::StorageUnavailable("no answer".into()), is_repeated.into());
        script.work_until(publishes);
        script.answer_all(publishes, Answer::Storage(StorageResponse::LostRace { is_reversible }));
        script.feed([ask(Request::Cancel("join".into())), Input::Tick]);
        match script.ending().unwrap() {
            (Outcome::Unknown(_), false) => assert!(is_reversible && is_repeated),
            (Outcome::Failed(_), true) => assert!(!(is_reversible && is_repeated)),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_refused_commit_fails_its_job_only_if_every_write_was_refused() {
    for is_one_unanswered in [false, true] {
        let mut script = Script::publishing();
        script
            .fail_writes(&Fault::StorageUnavailable("no answer".into()), is_one_unanswered.into());
        for _ in 0..2 {
            assert_eq!(script.ending(), None, "another worker may have other credentials");
            script.work_until(publishes);
            script.answer_all(
                publishes,
                Answer::Storage(StorageResponse::CommitRefused("no".into())),
            );
        }
        match script.ending() {
            None => assert!(is_one_unanswered),
            Some((Outcome::Failed(Failure::BadObject { .. }), _)) => assert!(!is_one_unanswered),
            other => panic!("{other:?}"),
        }
    }
}

fn request_of_join(script: &Script) -> JobRequest {
    let request = script.commands().find_map(|command| match command {
        Command::Job(JobCommand::Submit { request, .. }) if request.name == "join" => {
            Some(*request.clone())
        }
        _ => None,
    });
    request.unwrap()
}

fn finds(question: &Question) -> bool {
    matches!(question, Question::StorageRequest(StorageRequest::FindCommit(_)))
}

#[test]
fn a_command_that_has_lost_to_a_rival_waits_for_a_slow_look_although_its_stall_timeout_is_short() {
    let mut script = Script::with_two_workers();
    script.attach_table(STATS);
    let join = request_of_join(&Script::joining("s3://bucket/out", None));
    let join = JobRequest { stall_timeout: Duration::from_secs(20), ..join };
    script.feed([ask(Request::Submit(join.into()))]);
    script.work_until(prepares);
    let table = Url::parse("s3://bucket/out").unwrap();
    let fault =
        Failure::CommitConflict { table, version: 0, reason: "it came first".into() }.into();
    script.answer_all(prepares, Answer::Failed { file: None, fault });
    script.witness_and_confirm();
    script.answer_all(|it| matches!(it, Question::StoreManifest { .. }), Answer::Synced);
    script.witness_and_confirm();

    let poll = || ask(Request::Job { name: "join".into(), wait: Duration::from_secs(1) });
    for _ in 0..8 {
        script.feed([poll()]);
        script.read_slowly(2, 1);
        script.witness_and_confirm();
        assert!(!matches!(script.reply.take(), Some(Ok(Response::Job(job))) if job.is_unchecked));
    }
    script.feed([poll()]);
    script.answer_all(finds, Answer::Storage(StorageResponse::NoCommit));
    script.witness_and_confirm();
    let Some(Ok(Response::Job(job))) = script.reply else { panic!("{:?}", script.reply) };
    assert!(matches!(job.state, JobState::Ended(Outcome::Failed(_))) && !job.is_unchecked);
}

#[test]
fn a_repeat_of_an_unknown_job_only_looks_and_settles_it_only_on_its_commit() {
    let mut script = Script::publishing();
    script.feed([ask(Request::Abandon("join".into())), Input::Tick]);
    script = script.with_next_leader();
    let repeat = Request::Submit(request_of_join(&script).into());
    let commit = Commit { version: 3, files: 1, rows: 7, bytes: 9, ..Commit::default() };
    let cleaned = Answer::Failed { file: None, fault: Fault::Unreadable("cleaned".into()) };
    let found = Answer::Storage(StorageResponse::Committed(commit));
    for answer in [Answer::Storage(StorageResponse::NoCommit), cleaned, found] {
        assert!(matches!(script.ending(), Some((Outcome::Unknown(_), false))));
        script.feed([ask(repeat.clone())]);
        script.work_until(finds);
        script.witness_and_confirm();
        // The client is told to ask again, and the search goes on meanwhile.
        script.read_slowly(2, 2);
        script.feed([ask(repeat.clone())]);
        script.answer_all(finds, answer);
    }
    let Some((Outcome::Committed(summary), false)) = script.ending() else { panic!("unknown") };
    assert_eq!((summary.table_version, summary.rows), (Some(3), 7));
    // The repeat of a committed job looks too, and is refused if another writer has erased the commit.
    for response in [StorageResponse::Committed(commit), StorageResponse::NoCommit] {
        script.feed([ask(repeat.clone())]);
        script.work_until(finds);
        script.answer_all(finds, Answer::Storage(response.clone()));
        script.witness_and_confirm();
        assert_eq!(matches!(script.reply, Some(Ok(_))), response != StorageResponse::NoCommit);
    }
    assert!(matches!(script.reply, Some(Err(Refusal::Failed(Failure::JobOutdated { .. })))));
    assert!([finds, prepares, publishes].into_iter().all(|it| script.asked_of(it).is_none()));
}

/// Returns a bound job that awaits its client, and is looking for its commit.
fn unclaimed() -> Script {
    let script = Script::publishing();
    let job = script.leader.catalog().jobs().all_running()[0].id;
    let doubt = lazyjoin_catalog::QuorumCommand::AwaitClient(job);
    let mut script = script.with_next_leader_after(doubt.into());
    script.work_until(|it| prepares(it) || publishes(it));
    assert_eq!(script.asked_of(publishes), None);
    script
}

#[test]
fn a_bound_job_that_may_have_been_reported_failed_only_looks_until_a_client_claims_it() {
    let mut script = unclaimed();
    script.answer_all(prepares, Answer::Storage(StorageResponse::Committed(Commit::default())));
    assert!(matches!(script.ending(), Some((Outcome::Committed(_), _))));

    let (mut script, fault) = (unclaimed(), Failure::TableExists("out".into()).into());
    script.answer_all(prepares, Answer::Failed { file: None, fault });
    script.witness_and_confirm();
    assert_eq!(script.asked_of(prepares), None);
    script.read_slowly(2, 5);
    assert_eq!(script.asked_of(publishes), None);
    let wait = std::time::Duration::from_secs(1);
    script.feed([ask(Request::Job { name: "join".into(), wait })]);
    script.work_until(publishes);
}

#[test]
fn an_unclaimed_job_sees_a_write_that_lands_after_its_first_looks() {
    let mut script = unclaimed();
    (0..3).for_each(|_| script.find_table_ready());
    script.work_until(prepares);
    script.answer_all(prepares, Answer::Storage(StorageResponse::Committed(Commit::default())));
    assert!(matches!(script.ending(), Some((Outcome::Committed(_), _))));
}

#[test]
fn an_unclaimed_job_lets_other_jobs_into_its_table() {
    let mut script = unclaimed();
    script.find_table_ready();
    script.submit_join("next", "s3://bucket/out", None);
    script.work_through_merge();
    script.work_until(inspects);
    assert_eq!(script.asked_of(publishes), None);
}

#[test]
fn a_job_whose_write_lands_after_it_had_lost_its_race_keeps_its_summary() {
    let mut script = Script::publishing();
    script.fail_writes(&Fault::StorageUnavailable("no answer".into()), 1);
    script.work_until(publishes);
    let lost = StorageResponse::LostRace { is_reversible: true };
    script.answer_all(publishes, Answer::Storage(lost));
    script.feed([ask(Request::Cancel("join".into())), Input::Tick]);
    assert!(matches!(script.ending(), Some((Outcome::Unknown(_), false))));

    script.feed([ask(Request::Submit(request_of_join(&script).into()))]);
    script.work_until(finds);
    script.answer_all(finds, Answer::Storage(StorageResponse::Committed(Commit::default())));
    let Some((Outcome::Committed(found), false)) = script.ending() else { panic!("unknown") };
    let intended = script.intended().unwrap();
    assert!(!intended.workers.is_empty());
    assert_eq!((&found.warnings, &found.workers), (&intended.warnings, &intended.workers));
}

#[test]
fn a_job_that_has_lost_an_object_asks_its_table_for_a_copys_commit_before_it_fails() {
    let lost = Failure::ObjectLost(Url::parse("s3://bucket/out/index").unwrap());
    let commit = Commit { version: 3, files: 1, rows: 7, bytes: 9, ..Commit::default() };
    let unreadable = Answer::Failed { file: None, fault: Fault::Unreadable("cleaned".into()) };
    let found = Answer::Storage(StorageResponse::Committed(commit));
    for step in [compacts, inspects] {
        for answer in [&found, &Answer::Storage(StorageResponse::NoCommit), &unreadable] {
            let mut script = Script::joining("s3://bucket/out", None);
            script.work_up_to_merge();
            if script.asked_of(step).is_none() {
                script.answer_all(compacts, Answer::Storage(StorageResponse::Compacted));
                script.work_until(step);
            }
            script.answer_all(step, Answer::Failed { file: None, fault: lost.clone().into() });
            script.work_until(finds);
            script.answer_all(finds, answer.clone());
            match script.ending().unwrap().0 {
                Outcome::Committed(summary) => assert!(*answer == found && summary.rows == 7),
                outcome => assert!(*answer != found && outcome == Outcome::Failed(lost.clone())),
            }
        }
    }
}

#[test]
fn a_search_that_gets_no_answer_ends_after_the_repeats_stall_timeout() {
    let mut script = Script::publishing();
    script.feed([ask(Request::Abandon("join".into())), Input::Tick]);
    let request = JobRequest { stall_timeout: Duration::from_secs(8), ..request_of_join(&script) };
    let repeat = Request::Submit(request.into());
    for _ in 0..4 {
        script.feed([ask(repeat.clone())]);
        script.witness_and_confirm();
        script.read_slowly(2, 2);
    }
    let Ok(Response::Job(job)) = script.reply_to(repeat) else { panic!("it still searches") };
    assert!(matches!(job.state, JobState::Ended(Outcome::Unknown(_))));
}

#[test]
fn a_logged_refusal_does_not_quote_a_long_request_whole() {
    let mut script = Script::publishing();
    let mut request = JobRequest { name: "refused".into(), ..request_of_join(&script) };
    let Work::Join(join) = &mut request.work else { unreachable!() };
    join.spec.select = vec!["x".repeat(1_000_000)];
    script.reply_to(Request::SubmitForGood(request.into())).unwrap();
    let logged = script.commands().find_map(|command| match command {
        Command::Job(JobCommand::Refuse { failure, .. }) => Some(failure.to_string().len()),
        _ => None,
    });
    assert!(logged.unwrap() < 10_000, "{logged:?}");
}

#[test]
fn repeats_that_race_with_each_other_a_cancel_and_a_failover_settle_a_job_once() {
    let mut script = Script::publishing();
    script.feed([ask(Request::Abandon("join".into())), Input::Tick]);
    let request = request_of_join(&script);
    let repeat = |token| {
        let token = std::num::NonZeroU64::new(token);
        ask(Request::Submit(JobRequest { token, ..request.clone() }.into()))
    };
    script.feed([repeat(1)]);
    script.work_until(finds);
    script = script.with_next_leader();
    script.feed([repeat(1), repeat(2), ask(Request::Abandon("join".into()))]);
    script.work_until(finds);
    script.witness_and_confirm();
    let commit = Commit { version: 3, files: 1, rows: 7, bytes: 9, ..Commit::default() };
    script.answer_all(finds, Answer::Storage(StorageResponse::Committed(commit)));
    script.feed([ask(Request::Abandon("join".into())), Input::Tick]);
    assert_eq!(
        script
            .commands()
            .filter(|it| matches!(it, Command::Object(ObjectCommand::Settle { .. })))
            .count(),
        1
    );
    assert!(matches!(script.ending(), Some((Outcome::Committed(_), false))));
}
