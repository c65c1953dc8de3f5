//! Checks a request that reuses the id of an earlier job.
//!
//! A client that is told "committed" goes on to read the table. So it is told that only if the
//! earlier job had the same arguments, and the table is still the one that that job made, or for a change
//! in part, if the table's [lineage](lazyjoin_model::Lineage) has the job. The files of a load or an attach are among its arguments. A join's arguments are names of tables, so an
//! input that has changed since earns only a warning.
//!
//! A copy of the very request that started the job is no repeat. Its client has missed the answer,
//! and learns how its job ended whatever has happened since.

use lazyjoin_catalog::{Catalog, Job, RecoveryCommand, Version};
use lazyjoin_model::{
    Failure, ForgottenState, JobRequest, Outcome, Redundancy, Side, Work, digest_of,
};
use lazyjoin_rows::with_plain_names;

use crate::cluster::log::Log;
use crate::cluster::views::Observer;

pub(crate) fn check(request: &JobRequest, catalog: &Catalog) -> Result<(), Failure> {
    let Some((job, _)) = catalog.jobs().meant_by(request) else {
        return catalog.jobs().check_unused(request);
    };
    if !job.is_repeated_by(request) && !loads_same_files(job, request, catalog) {
        return Err(Failure::JobNameTaken(request.name.clone()));
    }
    repeated_commit(request, catalog).map_or(Ok(()), |job| check_result(job, request, catalog))
}

/// Tells the catalog of the request's job, if only its table still knows that it has committed.
pub(super) fn recognize(request: &JobRequest, log: &mut Log) {
    let catalog = log.catalog();
    if catalog.jobs().awaits_recognition(&request.name)
        && let Some(applied) = catalog.applied(request)
    {
        let rule = catalog.tables().named(&request.into).and_then(Version::rule);
        let (token, input_versions) = Default::default();
        let is_name_generated = applied.is_name_generated;
        let request = JobRequest { token, input_versions, is_name_generated, ..request.clone() };
        let job = Job::new(applied.job, request, rule.unwrap_or(Redundancy::TwoMachines), None);
        log.must_apply(RecoveryCommand::Recognize(job.into()));
    }
}

/// The digest of a load by release 0.1 covers the escaped names of its folders, and a repeat's the plain ones.
fn loads_same_files(job: &Job, request: &JobRequest, catalog: &Catalog) -> bool {
    let (Work::Load { .. }, Some(version)) = (&job.request.work, catalog.tables().version(job.id))
    else {
        return false;
    };
    let files = &version.table.files;
    let values = Vec::from_iter(files.iter().map(|it| with_plain_names(&it.partition_values)));
    let work = Work::Load { digest: digest_of(files.iter().map(|it| &it.stats).zip(&values)) };
    request.has_arguments_of(&JobRequest { work, ..JobRequest::clone(&job.request) })
}

/// Whether another release's run has the request's name, and frees it once it has looked for its commit. If
/// that stalls, the request follows that run, and so learns why.
pub(super) fn awaits_earlier_run(request: &JobRequest, cluster: Observer) -> bool {
    let jobs = cluster.catalog().jobs();
    jobs.named(&request.name).is_some_and(|(job, _)| {
        jobs.must_run_again(job.id) && cluster.fleet.now() < job.request.stall_timeout
    })
}

/// The committed job of the request's name, unless this request is the one that started it.
pub(super) fn repeated_commit<'a>(request: &JobRequest, catalog: &'a Catalog) -> Option<&'a Job> {
    let (job, outcome) = catalog.jobs().named(&request.name)?;
    let is_own = request.token.is_some() && request.token == job.request.token;
    (matches!(outcome, Some(Outcome::Committed(_))) && !is_own).then_some(job)
}

pub(super) fn outdated(request: &JobRequest, change: String) -> Failure {
    Failure::JobOutdated { job: request.name.clone(), change }
}

/// Fails unless the table still has what the job has committed.
fn check_result(job: &Job, request: &JobRequest, catalog: &Catalog) -> Result<(), Failure> {
    let into = &job.request.into;
    let version = match catalog.jobs().named(&job.request.name) {
        Some((_, Some(Outcome::Committed(summary)))) => {
            summary.unchanged_version().unwrap_or(job.id)
        }
        _ => job.id,
    };
    let keeps_rows = job.request.mode().keeps_rows();
    let change = match catalog.tables().named(into) {
        // A search asks such a table itself.
        _ if job.request.destination().is_some() => return Ok(()),
        None => "dropped",
        Some(it) if it.table.job == version => return Ok(()),
        Some(_) if keeps_rows && catalog.applied(request).is_some() => return Ok(()),
        Some(it) if keeps_rows && catalog.lineage_of(it).has_forgotten => {
            let (job, state) = (request.name.clone(), ForgottenState::Committed);
            return Err(Failure::JobForgotten { job, state });
        }
        Some(it) if catalog.lineage_of(it).has_version(version) => {
            "changed by later jobs, whose work a new run would erase"
        }
        Some(_) => "replaced",
    };
    Err(outdated(request, format!("its table `{into}` was {change}")))
}

/// The warning for a request that repeats a committed join, if an input has changed since.
pub(crate) fn warning(request: &JobRequest, catalog: &Catalog) -> Option<String> {
    let (job, tables) = (repeated_commit(request, catalog)?, catalog.tables());
    let (Work::Join(join), Some(digests)) = (&job.request.work, job.input_digests) else {
        return None;
    };
    // An input that was dropped, or that the join itself replaced, does not make the result out of
    // date.
    let differs = |&(name, &digest): &(&String, &_)| {
        let input = tables.input(name, &request.input_versions);
        input.is_ok_and(|table| table.job != job.id && table.digest() != digest)
    };
    let sides = Side::BOTH.into_iter().map(|side| (&join.tables[side], &digests[side]));
    let (name, _) = sides.chain(join.other_inputs().zip(&job.other_digests)).find(differs)?;
    Some(format!(
        "job `{}` committed earlier and was not run again, so its result does not reflect the files \
         that `{name}` was given since; a join of those needs another --job-id",
        request.name
    ))
}
