//! The family of seeds whose joins write a table in object storage, and the model of that table.
//!
//! A write to the table may be answered with an error and land seconds later, when its worker or its
//! leader may be long gone. Another writer takes versions at the worst moments. The model checks that
//! a job is in the table at most once, and exactly if it has committed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use lazyjoin_catalog::{Command, JobCommand, ObjectCommand};
use lazyjoin_model::{Commit, Failure, FileLists, Intent, JobId, SegmentId, Url, Work};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Publication, StorageRequest, StorageResponse};
use rand::Rng;

use crate::client::Operation;
use crate::env::{Environment, Milestone, trace};
use crate::scenario::Scenario;
use crate::{Promise, data};

pub const TABLE_SEEDS: Range<u64> = 400_000_000..500_000_000;
const TABLE: &str = "s3://lake/out";

#[derive(Default)]
pub struct Table {
    /// The job that wrote each version, or `None` for the other writer.
    versions: Vec<Option<JobId>>,
    /// The writes that were sent and have not arrived, by when they will.
    in_flight: BTreeSet<(Duration, JobId, u64)>,
    /// The segments that each list accounts for, by job, run and number.
    lists: BTreeMap<(JobId, u64, u32), Vec<SegmentId>>,
    /// The jobs with which the other writer has truly conflicted.
    pub conflicts: BTreeSet<JobId>,
    /// Where in the quorum's log each job's intent for each version is.
    intents: BTreeMap<(JobId, u64), u64>,
    ended: BTreeSet<JobId>,
}

impl Scenario {
    /// Sends every join into the table. A client that would go on to read the result stops.
    pub fn with_table(mut self) -> Scenario {
        for client in &mut self.clients {
            client
                .operations
                .retain(|it| !matches!(it, Operation::Run(job, _) if job.name == "chained"));
            let joins = client.requests_mut().filter(|it| matches!(it.work, Work::Join(_)));
            joins.for_each(|request| request.into = TABLE.into());
        }
        self
    }
}

impl Table {
    pub fn segments(
        &self,
        job: JobId,
        FileLists { run, count }: FileLists,
    ) -> Option<Vec<SegmentId>> {
        let lists = (0..count).map(|number| self.lists.get(&(job, run, number)).cloned());
        lists.collect::<Option<Vec<_>>>().map(|lists| lists.concat())
    }

    fn version_of(&self, job: JobId) -> Option<u64> {
        self.versions.iter().position(|&it| it == Some(job)).map(|it| it as u64)
    }
}

/// Lets the writes arrive whose time has come.
pub fn step(env: &mut Environment) {
    while let Some(&(_, job, version)) = env.table.in_flight.first().filter(|it| it.0 <= env.now) {
        env.table.in_flight.pop_first();
        if write(job, version, env) {
            env.count("path: a write landed after it had seemed to fail".into());
        }
    }
}

/// Notes a command that the quorum has logged at `index`, and checks it against the table.
pub fn note_logged(command: &Command, index: u64, env: &mut Environment) {
    let (job, version) = match *command {
        Command::Object(ObjectCommand::Intend { job, ref intent, .. }) => {
            env.table.intents.insert((job, intent.version), index);
            return;
        }
        Command::Object(ObjectCommand::LoseRace { .. }) => {
            return env.count("path: a race for a version was lost".into());
        }
        Command::Object(ObjectCommand::Settle { job, commit }) => (job, Some(commit.version)),
        Command::Job(JobCommand::Fail(job, _)) => (job, None),
        _ => return,
    };
    env.table.ended.insert(job);
    if env.table.version_of(job) != version {
        env.violate(Promise::Final, format!("job {job} has ended, and its table disagrees"));
    }
}

pub fn answer(request: StorageRequest, env: &mut Environment) -> Result<StorageResponse, Fault> {
    match request {
        StorageRequest::Prepare(write) => Ok(StorageResponse::Prepared(data::output(&write))),
        StorageRequest::Compact(task) => {
            let own = task.segments.iter().filter(|&serial| {
                serial % u64::from(task.part.count) == u64::from(task.part.index)
            });
            let own = own.map(|&serial| SegmentId { job: task.job, serial }).collect();
            env.table.lists.entry((task.job, task.compaction.run, task.number)).or_insert(own);
            Ok(StorageResponse::Compacted)
        }
        StorageRequest::Inspect(publication) => inspect(&publication, env),
        StorageRequest::Publish(publication, intent) => {
            publish(publication.write.job, intent.version, env)
        }
        StorageRequest::FindCommit(write) => Ok(match env.table.version_of(write.job) {
            Some(version) => StorageResponse::Committed(Commit { version, ..Commit::default() }),
            None => StorageResponse::NoCommit,
        }),
        StorageRequest::DeleteUnnamed(write) => {
            if !env.table.ended.contains(&write.job) {
                env.violate(Promise::Kept, format!("{write:?} is cleaned up while it runs"));
            }
            Ok(StorageResponse::OrphansDeleted)
        }
        StorageRequest::DeleteOrphans(orphans, _) => {
            let is_in_table = env.table.version_of(orphans.job).is_some();
            if !env.table.ended.contains(&orphans.job) || is_in_table != orphans.published.is_some()
            {
                env.violate(Promise::Kept, format!("{orphans:?} are deleted while needed"));
            }
            Ok(StorageResponse::OrphansDeleted)
        }
        request => unreachable!("no input is in object storage, yet it was asked to {request:?}"),
    }
}

fn inspect(publication: &Publication, env: &mut Environment) -> Result<StorageResponse, Fault> {
    let (job, version) = (publication.write.job, env.table.versions.len() as u64);
    env.reach(Milestone::HoldersAsked);
    if env.table.conflicts.contains(&job) {
        let (table, reason) = (Url::parse(TABLE).expect("it is valid"), String::new());
        return Err(Failure::CommitConflict { table, version, reason }.into());
    }
    let segments = env.table.segments(job, publication.lists);
    let segments =
        segments.unwrap_or_else(|| panic!("job {job} is inspected before it has its lists"));
    let rows = segments.iter().map(|&id| env.history.stats_of(id).rows).sum();
    Ok(StorageResponse::Inspected {
        intent: Intent { version, ..Intent::default() },
        totals: Commit { rows, ..Commit::default() },
        warnings: Vec::new(),
    })
}

fn publish(job: JobId, version: u64, env: &mut Environment) -> Result<StorageResponse, Fault> {
    let logged_at = env.table.intents.get(&(job, version));
    if !logged_at.is_some_and(|&index| env.history.is_witnessed(index)) {
        env.violate(
            Promise::Final,
            format!("job {job} writes version {version} before its intent has enough witnesses"),
        );
    }
    if env.table.versions.len() as u64 == version && env.random.random_ratio(1, 4) {
        trace!(env, "FAULT another writer takes version {version}");
        env.table.versions.push(None);
        env.table.conflicts.extend(env.random.random_ratio(1, 4).then_some(job));
    }
    if env.random.random_ratio(1, 3) {
        let arrives_at = env.after(0.0..2.0);
        env.table.in_flight.insert((arrives_at, job, version));
        return Err(Fault::StorageUnavailable("the request timed out".into()));
    }
    write(job, version, env);
    Ok(match env.table.versions[version as usize] == Some(job) {
        true => StorageResponse::Published(version),
        false => StorageResponse::LostRace { is_reversible: false },
    })
}

/// The conditional write. Returns whether it took effect.
fn write(job: JobId, version: u64, env: &mut Environment) -> bool {
    if env.table.versions.len() as u64 != version {
        return false;
    }
    trace!(env, "job {job} writes version {version}");
    if env.table.version_of(job).is_some() || env.table.ended.contains(&job) {
        env.violate(Promise::Final, format!("job {job} is written twice, or after it has ended"));
    }
    env.table.versions.push(Some(job));
    true
}
