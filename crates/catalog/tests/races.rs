//! Whichever command is logged first settles a race, and data is buried only when nothing needs it.

use std::time::Duration;

use lazyjoin_catalog::{Batch, Catalog, Command, Denial};
use lazyjoin_ledger::{Entry, Segment};
use lazyjoin_model::{
    Failure, How, Intent, JobId, JobRequest, JoinRequest, JoinSpec, Outcome, Partitioning, Plan,
    Policy, Redundancy, Schema, SegmentId, Sides, Table, Work,
};

fn submit(job: u64, into: &str, replace: bool, reads: Option<u64>) -> Command {
    let (name, into, patience) = (format!("job-{job}"), into.into(), Duration::ZERO);
    let request =
        Box::new(JobRequest { name, into, replace, patience, deadline: None, work: Work::Load });
    let plan = reads.map(|input| Plan {
        inputs: Sides::from_fn(|_| JobId(input)),
        result: Schema::default(),
        partitioning: Partitioning::plain(0, 1),
        estimates: Sides::default(),
        homes: None,
        splits: Sides::default(),
    });
    Command::Submit { job: JobId(job), request, redundancy: Redundancy::TwoMachines, plan }
}

fn publish(job: u64) -> Command {
    let table = Table { job: JobId(job), schema: Schema::default(), files: Vec::new() };
    Command::Publish { table, summary: Box::default() }
}

fn cancel(job: u64) -> Command {
    Command::Fail(JobId(job), Failure::Cancelled)
}

fn after(commands: impl IntoIterator<Item = Command>) -> Catalog {
    let mut catalog = Catalog::default();
    commands.into_iter().for_each(|command| catalog.apply(command).unwrap());
    catalog
}

fn version_of(catalog: &Catalog, table: &str) -> Option<u64> {
    catalog.tables().named(table).map(|version| version.table.job.0)
}

fn buried(catalog: &Catalog) -> Vec<u64> {
    catalog.tables().tombstones().map(|job| job.0).collect()
}

#[test]
fn a_cancel_that_comes_first_wins() {
    let mut catalog = after([submit(1, "t", false, None), cancel(1)]);
    assert_eq!(catalog.apply(publish(1)), Err(Denial::NotRunning));
    assert_eq!((version_of(&catalog, "t"), buried(&catalog)), (None, vec![1]));
}

#[test]
fn a_cancel_that_comes_second_changes_nothing() {
    let mut catalog = after([submit(1, "t", false, None), publish(1)]);
    assert_eq!(catalog.apply(cancel(1)), Err(Denial::NotRunning));
    assert!(matches!(catalog.jobs().named("job-1"), Some((_, Some(Outcome::Committed(_))))));
    assert_eq!((version_of(&catalog, "t"), buried(&catalog)), (Some(1), vec![]));
}

#[test]
fn the_second_job_into_a_table_must_have_asked_to_replace_it() {
    let jobs =
        [(1, false), (2, false), (3, true)].map(|(job, replace)| submit(job, "t", replace, None));
    let mut catalog = after(jobs.into_iter().chain([publish(1)]));
    assert_eq!(catalog.apply(publish(2)), Err(Failure::TableExists("t".into()).into()));
    catalog.apply(publish(3)).unwrap();
    assert_eq!((version_of(&catalog, "t"), buried(&catalog)), (Some(3), vec![1]));
}

#[test]
fn a_dropped_table_lives_until_its_last_reader_ends() {
    let drop = Command::Drop { table: "t".into(), version: JobId(1) };
    let readers = [submit(2, "a", false, Some(1)), submit(3, "b", false, Some(1))];
    let made = [submit(1, "t", false, None), publish(1)];
    let mut catalog = after(made.into_iter().chain(readers).chain([drop, cancel(2)]));
    assert_eq!((version_of(&catalog, "t"), buried(&catalog)), (None, vec![2]));
    catalog.apply(cancel(3)).unwrap();
    assert_eq!(buried(&catalog), [2, 3, 1]);
}

#[test]
fn a_drop_that_is_sent_again_spares_a_newer_version() {
    let drop = || Command::Drop { table: "t".into(), version: JobId(1) };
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
    assert!(!catalog.apply_batch(Batch { start: 5, commands: vec![Command::Lead] }));
    assert_eq!(catalog, once);
}

/// Job 2 has joined an empty table into S3, so its ledger is complete.
fn ready_for_s3() -> Catalog {
    let mut join = submit(2, "s3://lake/out", false, Some(1));
    let Command::Submit { request, redundancy, .. } = &mut join else { unreachable!() };
    let (tables, spec) = (Sides::default(), JoinSpec::new(Vec::new(), How::Inner));
    request.work = Work::Join(JoinRequest { tables, spec, policy: Policy::Lazy });
    *redundancy = Redundancy::ObjectStore;
    let mut catalog = after([submit(1, "t", false, None), publish(1), join]);
    let cover = catalog.jobs().join(JobId(2)).unwrap().plan.extent().whole();
    let (id, (facts, intake)) = (SegmentId { job: JobId(2), serial: 7 }, Default::default());
    assert!(matches!(catalog.apply(intend(0)), Err(Denial::Ledger(_))));
    let accept = Entry::Accept(Segment { id, cover, facts, intake }, Vec::new());
    catalog.apply(Command::Enter(JobId(2), accept)).unwrap();
    catalog
}

fn intend(version: u64) -> Command {
    let intent = Intent { version, time_millis: 0 };
    Command::Intend { job: JobId(2), intent, summary: Box::default() }
}

#[test]
fn a_cancel_before_the_intent_wins_and_leaves_everything_to_be_tidied() {
    let mut catalog = ready_for_s3();
    catalog.apply(cancel(2)).unwrap();
    assert_eq!(catalog.apply(intend(0)), Err(Denial::NotRunning));
    assert_eq!(catalog.leftovers()[0].published, [0; 0]);
}

#[test]
fn after_the_intent_nothing_but_the_log_in_s3_ends_the_job() {
    for (is_ours, published) in [(true, vec![7]), (false, vec![])] {
        let (mut catalog, settle) = (ready_for_s3(), Command::Settle { job: JobId(2), is_ours });
        assert_eq!(catalog.apply(settle.clone()), Err(Denial::OtherWay));
        catalog.apply(intend(4)).unwrap();
        let redo = Command::Enter(JobId(2), Entry::Redo { serial_min: 9 });
        for command in [cancel(2), intend(5), redo] {
            assert_eq!(catalog.apply(command), Err(Denial::Irrevocable));
        }
        assert!(catalog.leftovers().is_empty() && buried(&catalog).is_empty());
        catalog.apply(settle).unwrap();
        match catalog.jobs().named("job-2").unwrap().1.unwrap() {
            Outcome::Committed(summary) => assert!(is_ours && summary.delta_version == Some(4)),
            Outcome::Failed(why) => assert!(!is_ours && matches!(why, Failure::Forestalled { .. })),
        }
        assert_eq!(catalog.leftovers()[0].published, published);
    }
}
