//! Describes the cluster, its tables and its jobs to clients.

use std::collections::BTreeMap;

use lazyjoin_catalog::{Job, Version};
use lazyjoin_model::{Build, Direction, Location, Outcome, TableFile, Work, WorkerId};
use lazyjoin_protocol::client::{
    JobState, JobStatus, Refusal, Reply, Response, Status, TableStatus, WorkerStatus,
};

use super::keys::{expiring_keys, key_warnings};
use super::times;
use crate::cluster::views::{Observer, Proposer};
use crate::interface::{Action, Ticket};
use crate::jobs::Jobs;
use crate::objects::Check;
use crate::tables::keepers::Keepers;
use crate::tables::maintenance::Maintenance;
use crate::tables::rules::Attainable;

pub fn status(
    jobs: &Jobs,
    maintenance: &Maintenance,
    keepers: &Keepers,
    builds: &BTreeMap<WorkerId, Build>,
    cluster: Observer,
) -> Status {
    let running = cluster.catalog().jobs().submitted();
    let Observer { log, fleet, .. } = cluster;
    let mut short = table_statuses(maintenance, cluster);
    short.retain(|table| table.files_short + table.files_unavailable > 0);
    let capacities = fleet.live().filter_map(|it| fleet.capacity(it));
    let absence = log.absent_witnesses(fleet).filter(|_| !cluster.expects_workers());
    Status {
        cluster: cluster.settings.cluster,
        leader: cluster.settings.address.clone(),
        coordinators: Vec::new(),
        strays: Vec::new(),
        foreign_stores: Vec::new(),
        workers: worker_statuses(builds, cluster),
        jobs: running.map(|job| job_status(job, None, jobs, cluster)).collect(),
        short,
        unknown_tables: keepers.unknown_tables(cluster),
        expiring_keys: expiring_keys(cluster),
        unconfirmed: log.obstacle(fleet).or(absence),
        lookup_bytes_max: capacities.map(|it| it.lookup_bytes_max()).min().unwrap_or(0),
        balance: maintenance.balance(cluster),
    }
}

pub fn worker_statuses(builds: &BTreeMap<WorkerId, Build>, cluster: Observer) -> Vec<WorkerStatus> {
    let (fleet, roster) = (cluster.fleet, cluster.catalog().roster());
    let statuses = roster.iter().map(|(id, member)| WorkerStatus {
        id,
        address: member.address.clone(),
        site: member.site.clone(),
        state: fleet.state(id),
        build: builds.get(&id).cloned(),
        is_retiring: !roster.stays(id),
        has_stopped: roster.has_stopped(id) && !cluster.outbox.is_in_session(id),
        sends_slowly: fleet.is_slow(id, Direction::Outbound),
        inbound_bytes_per_second: fleet.measured_rate(id, Direction::Inbound),
        outbound_bytes_per_second: fleet.measured_rate(id, Direction::Outbound),
    });
    statuses.collect()
}

pub fn table_statuses(maintenance: &Maintenance, cluster: Observer) -> Vec<TableStatus> {
    let (tables, attainable) = (cluster.visible().all_named(), Attainable::now(cluster));
    tables
        .map(|(name, version)| table_status(name, version, &attainable, maintenance, cluster))
        .collect()
}

/// Counts only the copies on live workers that have listed their stores in their present sessions.
/// A file is short until they have also confirmed theirs. An attached one is short if it has been seen on
/// fewer workers than its user has stated, and some worker has yet to look for it.
fn table_status(
    name: &str,
    version: &Version,
    attainable: &Attainable,
    maintenance: &Maintenance,
    cluster: Observer,
) -> TableStatus {
    let counts = |&w: &WorkerId| cluster.fleet.is_live(w) && maintenance.has_listed_store(w);
    let (table, roster) = (&version.table, cluster.catalog().roster());
    let rule = version.rule().map(|rule| attainable.demanded(rule));
    let is_unavailable = |file: &&TableFile| {
        !matches!(file.location, Location::Object(_)) && !file.holders.iter().any(counts)
    };
    let are_copies_hidden = || !maintenance.input_search.is_complete(cluster);
    let stated = stated_copies(version, cluster).filter(|_| are_copies_hidden()).unwrap_or(0);
    let is_short = |file: &&TableFile| {
        let holders = file.holders.iter().copied().filter(counts);
        let name = rule.and_then(|_| file.location.name_in_store(table.job, &file.stats));
        let shown =
            holders.filter(|&holder| name.is_none_or(|it| !maintenance.is_unshown(holder, it)));
        rule.map_or(file.holders.len() < stated as usize, |rule| !roster.spreads(rule, shown))
    };
    let files_unavailable = table.needed_files().filter(is_unavailable).count() as u64;
    let files_short = table.all_files().filter(is_short).count() as u64;
    TableStatus {
        name: name.into(),
        version: table.job,
        rows: table.rows(),
        bytes: table.bytes(),
        files: table.files.len() as u64,
        redundancy: version.rule(),
        files_short,
        files_unavailable,
        kept_until: version.kept_until(),
    }
}

/// The `--min-copies` of an attach of the workers' own files.
fn stated_copies(version: &Version, cluster: Observer) -> Option<u32> {
    let Location::Input(_) = version.table.files.first()?.location else { return None };
    match &cluster.catalog().jobs().ended(version.table.job)?.job.request.work {
        Work::Attach { options, .. } => options.min_copies,
        _ => None,
    }
}

/// Tells a client of a job. An outcome that is not visible waits for its witnesses.
pub fn tell_of_job(ticket: Ticket, name: &str, jobs: &Jobs, cluster: &mut Proposer) {
    tell_of_checked_job(ticket, name, Check::Passed, jobs, cluster)
}

pub fn tell_of_checked_job(
    ticket: Ticket,
    name: &str,
    check: Check,
    jobs: &Jobs,
    cluster: &mut Proposer,
) {
    let reply = checked_reply(name, check, jobs, cluster.observer());
    match cluster.catalog().jobs().named(name) {
        // No worker is asked to witness what follows an unconfirmed decision, so even a failure waits.
        Some((job, Some(_))) if cluster.visible().hides_end_of(job.id) => {
            cluster.log.reply(ticket, reply)
        }
        Some((_, Some(Outcome::Failed(_) | Outcome::Unknown(_)))) => {
            cluster.reply_with_failures(ticket, reply)
        }
        _ => cluster.reply_to_read(ticket, reply),
    }
}

/// That a job has the name is no outcome, so it waits for no witness, and holds up no cancel.
pub fn tell_of_name(ticket: Ticket, name: String, cluster: &mut Proposer) {
    let jobs = cluster.catalog().jobs();
    if jobs.named(&name).is_none() {
        return cluster.reply_to_read(ticket, Err(jobs.why_unknown(&name).into()));
    }
    cluster.log.when_confirmed(Action::Reply(ticket, Ok(Response::JobName(name)).into()));
}

/// A cancel promises that the job will never commit, which only witnesses can make true.
pub fn tell_of_cancel(
    ticket: Ticket,
    name: &str,
    check: Check,
    jobs: &Jobs,
    cluster: &mut Proposer,
) {
    if let Some((_, Some(Outcome::Failed(_)))) = cluster.catalog().jobs().named(name) {
        let reply = checked_reply(name, check, jobs, cluster.observer());
        return cluster.log.reply_as_to_commit(ticket, reply);
    }
    tell_of_checked_job(ticket, name, check, jobs, cluster)
}

fn checked_reply(name: &str, check: Check, jobs: &Jobs, cluster: Observer) -> Reply {
    let mut reply = job_reply(name, jobs, cluster);
    if let Ok(Response::Job(job)) = &mut reply {
        job.is_unchecked = check == Check::Missed && job.request.may_have_run_elsewhere();
    }
    reply
}

/// A new name promises that no earlier try will commit, which only witnesses can make true.
pub fn tell_of_next_name(ticket: Ticket, task: &str, cluster: &mut Proposer) {
    let jobs = cluster.catalog().jobs();
    let safe = jobs.next_name_for(task, |job| cluster.log.is_failure_unwitnessed(job));
    let once_witnessed = jobs.next_name_for(task, |_| false);
    if safe == once_witnessed || cluster.log.absent_witnesses(cluster.fleet).is_some() {
        cluster.log.reply(ticket, Ok(Response::JobName(safe)))
    } else {
        cluster.log.reply_as_to_commit(ticket, Ok(Response::JobName(once_witnessed)))
    }
}

pub fn job_reply(name: &str, jobs: &Jobs, cluster: Observer) -> Reply {
    if cluster.catalog().needs_recovery() {
        return Err(Refusal::CatalogLost);
    }
    let named = cluster.catalog().jobs().named(name);
    let (job, outcome) = named.ok_or_else(|| cluster.catalog().jobs().why_unknown(name))?;
    Ok(Response::Job(Box::new(job_status(job, outcome, jobs, cluster))))
}

fn job_status(job: &Job, outcome: Option<&Outcome>, jobs: &Jobs, cluster: Observer) -> JobStatus {
    let mut state = match outcome {
        Some(outcome) => JobState::Ended(outcome.clone()),
        None => JobState::Running(times::progress(job, jobs, cluster)),
    };
    // Warnings about keys are not logged with the outcome, so that they disappear once the key has
    // been replaced.
    match &mut state {
        JobState::Running(progress) => progress.warnings.extend(key_warnings(cluster)),
        JobState::Ended(Outcome::Committed(summary)) => {
            summary.warnings.extend(key_warnings(cluster))
        }
        JobState::Ended(Outcome::Failed(_) | Outcome::Unknown(_)) => {}
    }
    let orphans = cluster.catalog().orphans().iter().find(|it| it.job == job.id).cloned();
    JobStatus {
        id: job.id,
        request: job.request.clone(),
        redundancy: job.redundancy,
        state,
        is_table_unasked: job.is_table_unasked,
        is_unwitnessed: cluster.log.is_failure_unwitnessed(job.id),
        is_unchecked: false,
        orphans,
        repeat_warning: None,
        coordinators: Vec::new(),
    }
}
