//! The oracle, which checks a run against what truly happened: what is on the disks, what the
//! quorum logged, and what the clients were told.
//!
//! It never asks the leader and does not use the ledger's arithmetic, so a bug there cannot hide
//! itself. Safety is checked as each command is committed, each reply is delivered and each file is
//! deleted. Liveness is checked at intervals once the faults have healed.

mod batches;
mod copies;
mod custody;
mod deadline;
mod edits;
mod endings;
mod history;
pub mod liveness;
mod readings;
pub mod recoveries;
mod replicas;
pub mod replies;
mod results;
pub mod retirements;
pub mod shortages;
mod stages;

use lazyjoin_catalog::{
    Catalog, Command, JobCommand, ObjectCommand, QuorumCommand, StageCommand, TableCommand,
    WorkerCommand,
};
use lazyjoin_ledger::Entry;
use lazyjoin_model::{DataLoss, JobId, Outcome, ResourceUse, SegmentId, Work, WorkerId};

pub use self::copies::{check_new_holders, check_trimming, check_unchanged_holders};
use self::history::Timed;
pub use self::history::{ComputeUnit, History};
pub use self::readings::Readings;
use crate::env::{Environment, Milestone, trace, variant};
use crate::host::host_at;
use crate::world::World;

/// What the oracle checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A committed join has each cell of its result exactly once.
    Exact,
    /// Each file of a committed table was synced on two machines, and in two racks if its rule says so.
    Durable,
    /// What a client is told is logged, current and never taken back.
    Final,
    /// Nothing that a commit names, or may yet name, is deleted.
    Kept,
    /// A job fails only for a reason that is true, and which it names.
    Justified,
    /// Every job ends.
    Ends,
    /// Lost copies are made again.
    Repaired,
    /// Garbage is deleted, and then the leader rests.
    CleanedUp,
    /// No queue of messages or of work grows without limit.
    Bounded,
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

/// Applies a committed command to the quorum's catalog, and checks the promises that it bears
/// on.
pub fn apply_and_check(world: &mut World, command: Command) {
    trace!(world.env, "LOG {}", summarize(&command));
    let ending = match command {
        Command::Job(JobCommand::Fail(job, _))
        | Command::Stage(StageCommand::EndStage { job, .. })
        | Command::Stage(StageCommand::LeaveUnchanged { job, .. })
        | Command::Object(ObjectCommand::Settle { job, .. }) => Some(job),
        _ => command.publishes(),
    };
    let ending = ending.and_then(|job| world.quorum.catalog.jobs().running(job)).cloned();
    if let (Command::Job(JobCommand::Fail(_, failure)), Some(job)) = (&command, &ending) {
        endings::check_failure(world, job, failure);
    }
    if let Command::Worker(WorkerCommand::Retire(worker)) = command {
        retirements::check_retirement(world, worker);
    }
    if let Command::Table(TableCommand::Trim { segment, surplus, .. }) = command {
        copies::check_trim(world, segment, surplus);
    }
    if let Command::Job(JobCommand::Edit { table, .. }) = &command {
        edits::check_edit(world, table);
    }
    if let Command::Job(JobCommand::Replicate { table, replicas, confirmations, .. }) = &command {
        replicas::check_replicated(world, table, replicas, confirmations);
        custody::check_night(world, table);
    }
    if let Command::Job(JobCommand::Submit { request, redundancy, .. }) = &command {
        copies::check_rule(world, request, *redundancy);
    }
    if world.quorum.catalog.apply(command.clone()).is_err() {
        return;
    }
    world.env.history.roster_size = world.quorum.catalog.roster().iter().len();
    record_witnesses(world, &command);
    match &command {
        Command::Table(TableCommand::Drop { table, .. }) => {
            custody::check_left_files(world, Some(table))
        }
        _ => custody::check_left_files(world, None),
    }
    crate::table::note_logged(&command, world.quorum.index, &mut world.env);
    if let Command::Job(JobCommand::Submit { job, .. })
    | Command::Job(JobCommand::Enter(job, Entry::Redo { .. })) = command
        && let Some(job) = world.quorum.catalog.jobs().running(job).cloned()
    {
        match command {
            Command::Job(JobCommand::Submit { .. }) => {
                stages::record_tables(world, &job);
                deadline::record_submitted(world, &job)
            }
            _ => deadline::record_redone(world, &job),
        }
    }
    if let Command::Stage(command) = &command {
        stages::follow(world, command, ending.as_ref());
    }
    let (catalog, env) = (&world.quorum.catalog, &mut world.env);
    match &command {
        Command::Job(JobCommand::Submit { job, request, .. }) => {
            env.history.record_disturbance(env.now);
            env.history.batches.note_start(request);
            if env.history.left_open.remove(&request.name) {
                env.history.ended.remove(&request.name);
            }
            if let Work::Join(join) = &request.work {
                let files = |name: &String| {
                    let files = catalog.tables().named(name).map(|it| &it.table.files);
                    files.into_iter().flatten().map(|file| file.stats).collect()
                };
                env.history.inputs.insert(*job, join.tables.map(files));
            }
        }
        Command::Job(JobCommand::Enter(job, entry)) => {
            env.history.record_entry(*job, entry, catalog, env.now);
            match entry {
                Entry::Accept(..) => env.reach(Milestone::SegmentAccepted),
                Entry::Totals(..) => {}
                Entry::DropCopy(id, worker) => {
                    let host = catalog.roster().get(*worker).map(|it| host_at(&it.address));
                    let file = host.and_then(|host| world.hosts[host].hardware.disk.store.get(id));
                    let is_sound = file.is_some_and(|file| !file.is_damaged);
                    env.count(match is_sound {
                        true => "path: a sound copy was dropped for another".into(),
                        false => "path: a ledger took DropCopy".into(),
                    })
                }
                entry => env.count(format!("path: a ledger took {}", variant(entry))),
            }
        }
        Command::Worker(WorkerCommand::SetRetiring(..)) => {
            env.history.has_seen_faults = true;
            env.history.may_have_lost_workers = true;
            env.history.record_disturbance(env.now);
        }
        Command::Table(TableCommand::Drop { table, version, token, .. }) => {
            let is_gone = catalog.tables().named(table).is_none();
            let present = env.history.versions.get(table).and_then(|it| it.last()?.job);
            if present.is_some_and(|it| it != *version && is_gone) {
                env.count("path: a drop followed a commit that it had not seen".into());
            }
            let is_meant = |it| env.history.batches.are_of_one_table([it, *version]);
            if present.is_some_and(|it| is_meant(it) != is_gone) {
                env.violate(
                    Promise::Final,
                    format!("a drop of `{table}` has ended another table, or none"),
                );
            }
            env.history.batches.note_drop(table, *version, *token, is_gone, env.now);
            record_version(table, catalog, env)
        }
        // A table is gone for readers from now on, although earlier commits are still unconfirmed.
        Command::Table(TableCommand::DropsConfirmed(sequence)) => {
            env.count("path: room was made for a manifest".into());
            for versions in env.history.versions.values_mut() {
                if let Some(at) = versions.iter().rposition(|it| it.confirmed_at.is_some())
                    && versions[at].job.is_some_and(|it| catalog.drops().is_confirmed_early(it))
                {
                    let (sequence, confirmed_at) = (*sequence, Some(env.now));
                    versions.insert(
                        at + 1,
                        history::TableVersion { job: None, sequence, confirmed_at },
                    );
                }
            }
        }
        Command::Quorum(QuorumCommand::Witnessed(sequence)) => {
            let versions = env.history.versions.values_mut().flatten();
            for version in versions.filter(|it| it.sequence <= *sequence) {
                version.confirmed_at.get_or_insert(env.now);
            }
        }
        _ => {}
    }
    let Some(job) = ending.filter(|it| it.stage.is_none()) else { return };
    if job.request.destination().is_none() {
        record_version(&job.request.into, catalog, env);
        if let Some(version) = catalog.tables().version(job.id) {
            if !env.history.batches.is_serial(&job.request) {
                let detail =
                    format!("`{}` has not taken effect as if it ran alone", job.request.name);
                env.violate(Promise::Exact, detail);
            }
            env.history.batches.note_commit(&job.request, &version.table, env.now);
        }
    }
    env.history.record_disturbance(env.now);
    env.history
        .ended
        .insert(job.request.name.clone(), Timed { value: world.quorum.index, at: env.now });
    let work = variant(&job.request.work);
    match catalog.jobs().named(&job.request.name).and_then(|(_, outcome)| outcome).cloned() {
        Some(Outcome::Committed(summary)) => {
            env.count(format!("ending: {work} committed"));
            if let Some(refreshed) = &summary.refresh {
                env.count(format!("ending: a refresh was {}", refreshed.kind));
            }
            if let Some(tally) = summary.replicated {
                let (copied, kept) = (tally.copied_files > 0, tally.kept_files > 0);
                env.count(format!("ending: managed copies were made: {copied}, and kept: {kept}"));
            }
            count_causes(&summary.resources, env);
            results::check_table(world, &job, &summary);
        }
        Some(Outcome::Failed(failure)) => {
            env.count(format!("ending: {work} failed: {}", variant(&failure)));
        }
        // The modelled table always shows who wrote a version, and nobody abandons a job.
        Some(Outcome::Unknown(reason)) => {
            env.violate(Promise::Final, format!("a job has ended as unknown: {reason}"));
        }
        None => env.violate(Promise::Final, "an ended job has no outcome".into()),
    }
}

/// Checks that nothing needs the data that a worker is about to delete: one segment of `job`, or
/// all of them.
pub fn check_deletion(
    job: JobId,
    segment: Option<SegmentId>,
    catalog: &Catalog,
    env: &mut Environment,
) {
    let is_garbage = match (catalog.tables().version(job), segment) {
        (Some(version), Some(segment)) => version.stored(segment).is_none(),
        (Some(_), None) => false,
        (None, _) => catalog.tables().tombstones().any(|deleted| deleted == job),
    };
    let plans = catalog.jobs().all_running().iter().flat_map(|job| &job.join).map(|it| &it.plan);
    let is_read = plans.flat_map(|plan| plan.reads()).any(|read| {
        let mut files = catalog.tables().table(read).into_iter().flat_map(|it| &it.files);
        read == job || files.any(|file| file.location.segment().is_some_and(|it| it.job == job))
    });
    let history = &env.history;
    let is_shown = history.versions.keys().any(|it| history.confirmed_version(it) == Some(job));
    let is_read = is_read || is_shown;
    if !is_garbage || catalog.jobs().running(job).is_some() || (is_read && segment.is_none()) {
        env.violate(Promise::Kept, format!("{segment:?} of job {job} is deleted while needed"));
    }
}

fn record_version(table: &str, catalog: &Catalog, env: &mut Environment) {
    let job = catalog.tables().named(table).map(|version| version.table.job);
    let version = history::TableVersion { job, sequence: catalog.sequence(), confirmed_at: None };
    env.history.versions.entry(table.into()).or_default().push(version);
}

/// A command as the trace shows it, without its bulky fields.
fn summarize(command: &Command) -> String {
    match command {
        Command::Job(JobCommand::Submit { job, request, plan, redundancy, .. }) => {
            let extent = plan.as_ref().map(|plan| plan.extent());
            format!("Submit {job:?} {request:?} {redundancy:?} {extent:?}")
        }
        Command::Job(JobCommand::Commit { job, confirmations, .. }) => {
            format!("Commit {job:?} {confirmations:?}")
        }
        Command::Job(JobCommand::Publish { table, .. } | JobCommand::Replicate { table, .. }) => {
            let files = table.files.iter().map(|file| (&file.location, &file.holders));
            format!("Publish {:?} {:?}", table.job, Vec::from_iter(files))
        }
        command => format!("{command:?}"),
    }
}

/// Counts what the leader named as a job's limits, so that a sweep shows whether they were reached.
fn count_causes(resources: &ResourceUse, env: &mut Environment) {
    if let Some(bottleneck) = resources.bottleneck {
        env.count(format!("path: a join's pace was set by {bottleneck:?}"));
    }
    if resources.workers.iter().any(|it| it.is_disk_slow) {
        env.count("path: a slow disk was named".into());
    }
    if resources.workers.iter().any(|it| it.are_processors_slow) {
        env.count("path: slow processors were named".into());
    }
}

fn record_witnesses(world: &mut World, command: &Command) {
    let (quorum, history) = (&world.quorum, &mut world.env.history);
    let host = |&worker: &WorkerId| host_at(&quorum.catalog.roster()[worker].address);
    match command {
        Command::Quorum(QuorumCommand::SetWitnesses(sets)) => {
            drop(history.witness_sets.insert(quorum.index, sets.map(host)))
        }
        Command::Worker(WorkerCommand::SetRetiring(worker, Some(DataLoss::Accepted))) => {
            history.given_up.insert(host(worker));
        }
        _ => {}
    }
}
