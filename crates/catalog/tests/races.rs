//! Whichever command is logged first settles a race, and data is buried only when nothing needs it.

use std::time::Duration;

use lazyjoin_catalog::{Batch, Catalog, Command, Denial};
use lazyjoin_model::{
    Failure, JobId, JobRequest, Outcome, Partitioning, Plan, Redundancy, Schema, Sides, Table, Work,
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
