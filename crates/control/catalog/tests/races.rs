//! Whichever command is logged first wins a race, and data gets a tombstone only when nothing needs
//! it.

use std::time::Duration;

use lazyjoin_catalog::{
    Batch, Catalog, Command, Denial, JobCommand, ObjectCommand, QuorumCommand, RecoveryCommand,
    Sealed, TableCommand,
};
use lazyjoin_ledger::{Entry, Segment};
use lazyjoin_model::{
    Commit, Compaction, Failure, FileLists, Intent, JobId, JobRequest, JoinRequest, JoinSpec,
    JoinType, Layout, Outcome, Output, Partitioning, Plan, Policy, Redundancy, Schema, SegmentId,
    Sides, Table, Url, Work, WriteMode,
};

fn submit(job: u64, into: &str, replace: bool, reads: Option<u64>) -> Command {
    let work = Work::Load { digest: Default::default() };
    let request = JobRequest::new(format!("job-{job}"), into.into(), Duration::ZERO, work);
    let request = Box::new(JobRequest { replace, ..request });
    let plan = reads.map(|input| Plan {
        inputs: Sides::from_fn(|_| JobId(input)),
        result: Schema::default(),
        partitioning: Partitioning::plain(0, 1),
        estimates: Sides::default(),
        earlier_cuts: Default::default(),
        lookups: Vec::new(),
        uncut: Default::default(),
        groups: None,
        local_hot_sets: None,
        splits: Sides::default(),
        stage: None,
        sieve: None,
    });
    Command::Job(JobCommand::Submit {
        expects: None,
        sources: Default::default(),
        job: JobId(job),
        request,
        redundancy: Redundancy::TwoMachines,
        plan: plan.map(Box::new),
    })
}

fn publish(job: u64) -> Command {
    let table = Table::new(JobId(job), Schema::default(), Vec::new());
    Command::Job(JobCommand::Publish { table, summary: Box::default(), confirmations: None })
}

fn cancel(job: u64) -> Command {
    Command::Job(JobCommand::Fail(JobId(job), Failure::Cancelled))
}

fn after(commands: impl IntoIterator<Item = Command>) -> Catalog {
    let mut catalog = Catalog::default();
    commands.into_iter().for_each(|command| catalog.apply(command).unwrap());
    catalog
}

fn version_of(catalog: &Catalog, table: &str) -> Option<u64> {
    catalog.tables().named(table).map(|version| version.table.job.0)
}

fn tombstoned(catalog: &Catalog) -> Vec<u64> {
    catalog.tables().tombstones().map(|job| job.0).collect()
}

#[test]
fn a_cancel_that_comes_first_wins() {
    let mut catalog = after([submit(1, "t", false, None), cancel(1)]);
    assert_eq!(catalog.apply(publish(1)), Err(Denial::NotRunning));
    assert_eq!((version_of(&catalog, "t"), tombstoned(&catalog)), (None, vec![1]));
}

#[test]
fn a_cancel_that_comes_second_changes_nothing() {
    let mut catalog = after([submit(1, "t", false, None), publish(1)]);
    assert_eq!(catalog.apply(cancel(1)), Err(Denial::NotRunning));
    assert!(matches!(catalog.jobs().named("job-1"), Some((_, Some(Outcome::Committed(_))))));
    assert_eq!((version_of(&catalog, "t"), tombstoned(&catalog)), (Some(1), vec![]));
}

#[test]
fn the_second_job_into_a_table_must_have_asked_to_replace_it() {
    let jobs =
        [(1, false), (2, false), (3, true)].map(|(job, replace)| submit(job, "t", replace, None));
    let mut catalog = after(jobs.into_iter().chain([publish(1)]));
    assert_eq!(catalog.apply(publish(2)), Err(Failure::TableExists("t".into()).into()));
    catalog.apply(publish(3)).unwrap();
    assert_eq!((version_of(&catalog, "t"), tombstoned(&catalog)), (Some(3), vec![1]));
}

#[test]
fn a_join_into_its_own_input_does_not_undo_a_commit_that_it_never_read() {
    let joins = [2, 3].map(|job| submit(job, "t", true, Some(1)));
    let others = [submit(4, "other", true, Some(1)), publish(2), publish(4)];
    let made = [submit(1, "t", false, None), publish(1)];
    let mut catalog = after(made.into_iter().chain(joins).chain(others));
    assert_eq!(catalog.apply(publish(3)), Err(Failure::InputReplaced("t".into()).into()));
    assert_eq!(version_of(&catalog, "t"), Some(2));
}

/// Those commands state no expectation, so their versions have no lineage.
#[test]
fn an_earlier_releases_append_outlasts_a_compaction_and_no_other_replacement() {
    let with = |job, change: &dyn Fn(&mut JobRequest)| {
        let mut command = submit(job, "t", job > 1, None);
        let Command::Job(JobCommand::Submit { request, .. }) = &mut command else { unreachable!() };
        change(request);
        [command, publish(job)]
    };
    for input in ["t", "other"] {
        let append = with(1, &|it| it.write.mode = Some(WriteMode::Append));
        let tables = Sides::from_fn(|_| input.to_owned());
        let join =
            JoinRequest::new(tables, JoinSpec::new(Vec::new(), JoinType::Inner), Policy::Lazy);
        let replacement = with(2, &|it| it.work = Work::Join(join.clone()));
        let catalog = after(append.into_iter().chain(replacement));
        let (append, _) = catalog.jobs().named("job-1").unwrap();
        assert_eq!(catalog.applied(&append.request).is_some(), input == "t", "from {input}");
    }
}

#[test]
fn a_dropped_table_lives_until_its_last_reader_ends() {
    let drop = Command::Table(TableCommand::Drop {
        table: "t".into(),
        version: JobId(1),
        token: 1,
        ends_name: true,
    });
    let readers = [submit(2, "a", false, Some(1)), submit(3, "b", false, Some(1))];
    let made = [submit(1, "t", false, None), publish(1)];
    let mut catalog = after(made.into_iter().chain(readers).chain([drop, cancel(2)]));
    assert_eq!((version_of(&catalog, "t"), tombstoned(&catalog)), (None, vec![2]));
    catalog.apply(cancel(3)).unwrap();
    assert_eq!(tombstoned(&catalog), [2, 3, 1]);
}

#[test]
fn a_drop_that_is_sent_again_does_not_remove_a_newer_version() {
    let drop = || {
        Command::Table(TableCommand::Drop {
            table: "t".into(),
            version: JobId(1),
            token: 1,
            ends_name: true,
        })
    };
    let make = |job| [submit(job, "t", false, None), publish(job)];
    let catalog = after(make(1).into_iter().chain([drop()]).chain(make(2)).chain([drop()]));
    assert_eq!(version_of(&catalog, "t"), Some(2));
}

#[test]
fn a_batch_that_is_logged_twice_is_applied_once() {
    let batch = Batch { start: 0, commands: vec![submit(1, "t", false, None), publish(1)] };
    let mut catalog = Catalog::default();
    assert!(catalog.apply_batch(batch.clone()));
    let once = catalog.clone();
    assert!(catalog.apply_batch(batch));
    assert!(
        !catalog
            .apply_batch(Batch { start: 5, commands: vec![Command::Quorum(QuorumCommand::Lead)] })
    );
    assert_eq!(catalog, once);
}

const LISTS: FileLists = FileLists { run: 0, count: 1 };

/// Job 2 has joined an empty table into object storage, so its ledger is complete.
fn ready_to_publish() -> Catalog {
    let mut join = submit(2, "s3://lake/out", false, Some(1));
    let Command::Job(JobCommand::Submit { request, redundancy, .. }) = &mut join else {
        unreachable!()
    };
    let (tables, spec) = (Sides::default(), JoinSpec::new(Vec::new(), JoinType::Inner));
    request.work = Work::Join(JoinRequest::new(tables, spec, Policy::Lazy));
    *redundancy = Redundancy::ObjectStore;
    let mut catalog = after([submit(1, "t", false, None), publish(1), join]);
    let cover = catalog.jobs().join(JobId(2)).unwrap().plan.extent().whole();
    let (id, (stats, input_checksums)) =
        (SegmentId { job: JobId(2), serial: 7 }, Default::default());
    let layout = Layout {
        schema: Schema::default(),
        partition_by: Vec::new(),
        stores_partition_columns: false,
        spreads_files: false,
        rules: Box::default(),
    };
    let (folder, (base, warnings)) = (Url::parse("s3://lake/out").unwrap(), Default::default());
    let output = Output::new(folder, layout, base, warnings).into();
    catalog.apply(ObjectCommand::Prepare { job: JobId(2), output }).unwrap();
    let compaction = Compaction { run: 0, small_bytes: 0, file_bytes: 1, task_bytes: 1 };
    let sealed = Sealed { compaction, lists: LISTS, summary: Default::default() };
    let seal = Command::Object(ObjectCommand::Seal { job: JobId(2), sealed: sealed.into() });
    assert!(matches!(catalog.apply(seal.clone()), Err(Denial::Ledger(_))));
    let accept = Entry::Accept(
        Segment {
            id,
            cover,
            stats,
            input_checksums,
            matched_rows: Default::default(),
            classes: Default::default(),
        },
        Vec::new(),
    );
    catalog.apply(JobCommand::Enter(JobId(2), accept)).unwrap();
    assert_eq!(catalog.apply(intend(0)), Err(Denial::WrongStage));
    catalog.apply(seal).unwrap();
    assert!(catalog.apply(JobCommand::Enter(JobId(2), Entry::Retire(id))).is_err());
    catalog
}

fn intend(version: u64) -> Command {
    let intent = Intent { version, ..Intent::default() };
    Command::Object(ObjectCommand::Intend { job: JobId(2), intent, summary: Box::default() })
}

#[test]
fn a_cancel_before_the_intent_wins_and_leaves_everything_to_be_deleted() {
    let mut catalog = ready_to_publish();
    catalog.apply(cancel(2)).unwrap();
    assert_eq!(catalog.apply(intend(0)), Err(Denial::NotRunning));
    assert_eq!(catalog.orphans()[0].published, None);
}

#[test]
fn a_job_from_an_earlier_epoch_fails_only_once_its_table_has_answered_and_keeps_its_data_files() {
    let mut catalog = ready_to_publish();
    catalog.apply(QuorumCommand::BeginEpoch(1)).unwrap();
    assert_eq!(catalog.apply(cancel(2)), Err(Denial::Irrevocable));
    catalog.apply(ObjectCommand::Unpublished(JobId(2))).unwrap();
    catalog.apply(cancel(2)).unwrap();
    let orphans = &catalog.orphans()[0];
    assert!(orphans.published.is_some() && orphans.files_digest.is_none());
}

#[test]
fn after_the_intent_nothing_but_the_tables_log_ends_the_job() {
    let mut catalog = ready_to_publish();
    let lose_race = |lost_races| {
        Command::Object(ObjectCommand::LoseRace { job: JobId(2), lost_races, may_yet_land: false })
    };
    assert_eq!(catalog.apply(lose_race(0)), Err(Denial::WrongStage));
    for (lost_races, version) in [(0, 4), (1, 5)] {
        catalog.apply(intend(version)).unwrap();
        let redo = Command::Job(JobCommand::Enter(JobId(2), Entry::Redo { serial_min: 9 }));
        for command in [cancel(2), intend(9), redo] {
            assert_eq!(catalog.apply(command), Err(Denial::Irrevocable));
        }
        assert_eq!(catalog.apply(lose_race(1 - lost_races)), Err(Denial::WrongStage));
        assert!(catalog.orphans().is_empty() && tombstoned(&catalog).is_empty());
        if lost_races == 0 {
            catalog.apply(lose_race(0)).unwrap();
        }
    }
    let mut beaten = catalog.clone();
    [lose_race(1), cancel(2)].into_iter().for_each(|command| beaten.apply(command).unwrap());
    assert_eq!(beaten.orphans()[0].published, None);

    let commit = Commit { version: 5, ..Commit::default() };
    catalog.apply(ObjectCommand::Settle { job: JobId(2), commit }).unwrap();
    let outcome = catalog.jobs().named("job-2").unwrap().1;
    assert!(matches!(outcome, Some(Outcome::Committed(it)) if it.table_version == Some(5)));
    assert_eq!(catalog.orphans()[0].published, Some(LISTS));
}

fn drop_of(version: u64, token: u64) -> Command {
    Command::Table(TableCommand::Drop {
        table: "t".into(),
        version: JobId(version),
        token,
        ends_name: true,
    })
}

#[test]
fn a_drop_that_has_been_forgotten_is_not_taken_for_a_replacement() {
    let make = |job| [submit(job, "t", true, None), publish(job)];
    let mut catalog = after(make(1).into_iter().chain(make(2)));
    assert!(catalog.is_undropped("t", JobId(1)));
    catalog.apply(drop_of(1, 7)).unwrap();
    catalog.apply(drop_of(1, 8)).unwrap();
    assert_eq!(catalog.drops().token_of(JobId(1)), Some(7));

    (10..20_010).for_each(|version| catalog.apply(drop_of(version, 9)).unwrap());
    assert_eq!(catalog.drops().token_of(JobId(1)), None);
    assert!(!catalog.is_undropped("t", JobId(1)));
    assert!(catalog.is_undropped("t", JobId(2)));
}

#[test]
fn a_drop_from_before_a_recovery_is_not_taken_for_a_replacement() {
    assert!(
        !after([Command::Recovery(RecoveryCommand::Withdraw(vec![JobId(1)]))])
            .is_undropped("t", JobId(1))
    );
}
