//! Looks in a job's table when a client repeats that job, since the catalog may be behind the table.
//!
//! | The catalog says | If the table has the job's commit | If it has none | If it cannot be asked |
//! |---|---|---|---|
//! | unknown | the write has landed, so the job is settled | unknown, since it may land yet | unknown |
//! | failed | another run of it has committed elsewhere, so the job is settled | failed | unproven |
//! | committed | committed | refused: it was overwritten, or the table was deleted | unproven |
//!
//! A commit from other arguments or inputs leaves the name of a failed job open. The commit of a job with a
//! layout is its list, with all of the files. A search commits nothing.

use std::time::Duration;

use lazyjoin_catalog::{Catalog, Job, ObjectCommand};
use lazyjoin_model::{Failure, JobRequest, Outcome, OutputFormat, WorkerId};
use lazyjoin_protocol::client::Refusal;
use lazyjoin_protocol::objects::{ForgottenWrite, StandIn, StorageRequest, StorageResponse};
use lazyjoin_protocol::session::Answer;

use super::cleanup::write_of;
use super::hedged_request::HedgedRequest;
use super::inspection::hash_of_arguments;
use crate::cluster::lingering::Lingering;
use crate::cluster::outbox::{Inquiry, Outbox, Topic};
use crate::cluster::views::{Asker, Observer, Proposer};
use crate::interface::Ticket;

/// A search may take the repeat's stall timeout, or this if that is shorter.
const TIME_MIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Searches(Lingering<Search>);

struct Search {
    write: ForgottenWrite,
    request: HedgedRequest,
    /// Whether the table has the commit, or why it cannot be asked.
    answer: Option<Result<bool, Failure>>,
    began_at: Duration,
}

impl Searches {
    /// Asks a worker if that is due. Once the search is over, it returns whether the request may be answered
    /// from the catalog. That is at once unless the request repeats an ended job in a store.
    pub fn advance(
        &mut self,
        request: &JobRequest,
        ticket: Ticket,
        cluster: &mut Asker,
    ) -> Option<Result<(), Refusal>> {
        let Some(write) = sought_by(request, cluster.catalog()) else { return Some(Ok(())) };
        let (now, job) = (cluster.fleet.now(), write.job);
        let begin =
            || Search { write, request: HedgedRequest::default(), answer: None, began_at: now };
        let (id, search) = self.0.resume(request, ticket, now, begin)?;
        // Another run has taken the name meanwhile, and gets a search of its own.
        if search.write.job != job {
            self.0.stop(id, cluster.outbox);
            return None;
        }
        if search.answer.is_some() || now - search.began_at >= request.stall_timeout.max(TIME_MIN) {
            let verdict = search.verdict(cluster.observer());
            self.0.stop(id, cluster.outbox);
            return Some(verdict);
        }
        let find = |_: &_| StorageRequest::FindCommit(search.write.clone().into());
        search.request.send(Topic::Submission(id, Inquiry::Search), cluster, find);
        None
    }

    pub fn answer(&mut self, id: Ticket, worker: WorkerId, answer: Answer, cluster: &mut Proposer) {
        let Some(search) = self.0.get_mut(id) else { return };
        let table = &search.write.table;
        let Some(response) =
            search.request.receive(worker, answer, table, cluster.observer()).transpose()
        else {
            return;
        };
        correct(&search.write, &response, cluster);
        search.answer.get_or_insert(response.map(|it| it != StorageResponse::NoCommit));
    }

    pub fn stop_unwanted(&mut self, now: Duration, outbox: &mut Outbox) {
        self.0.stop_unwanted(now, outbox);
    }
}

impl Search {
    fn verdict(&self, cluster: Observer) -> Result<(), Refusal> {
        let ForgottenWrite { job_name: job, table, reported_version, .. } = &self.write;
        if let Some((_, Some(Outcome::Failed(failure)))) = cluster.catalog().jobs().named(job) {
            return self.verdict_on(failure, cluster);
        }
        let Some(version) = reported_version else { return Ok(()) };
        let obstacle = match &self.answer {
            Some(Ok(true)) => return Ok(()),
            Some(Ok(false)) if self.is_known_only_by_its_snapshot(cluster.catalog()) => {
                "its snapshot is gone, and may have expired".into()
            }
            Some(Ok(false)) => {
                let change = match self.write.format {
                    OutputFormat::Files(_) => format!("`{table}` no longer has all of its files"),
                    _ => format!(
                        "`{table}` has lost its version {version}: another writer has overwritten it, or \
                         the table was deleted or restored"
                    ),
                };
                return Err(Failure::JobOutdated { job: job.clone(), change }.into());
            }
            Some(Err(failure)) => failure.to_string(),
            None => self.request.obstacle(table, cluster),
        };
        Err(Refusal::Unproven(format!(
            "job `{job}` committed earlier, but whether its table still has that commit is not known: \
             {obstacle}"
        )))
    }

    /// Whether a repeat may be told of its job's failure.
    fn verdict_on(&self, failure: &Failure, cluster: Observer) -> Result<(), Refusal> {
        let ForgottenWrite { job_name: job, table, .. } = &self.write;
        let obstacle = match &self.answer {
            Some(Ok(_)) => return Ok(()),
            // The command is refused as it was before, which claims nothing about other runs.
            Some(Err(_)) if failure.is_bad_input() => return Ok(()),
            Some(Err(refusal)) => refusal.to_string(),
            None => self.request.obstacle(table, cluster),
        };
        Err(Refusal::Unproven(format!(
            "job `{job}` failed on this cluster ({failure}), but whether it has committed elsewhere is \
             not known: {obstacle}"
        )))
    }

    /// An Iceberg table keeps no receipt of a job whose name was generated.
    fn is_known_only_by_its_snapshot(&self, catalog: &Catalog) -> bool {
        let job = catalog.jobs().named(&self.write.job_name);
        self.write.format == OutputFormat::Iceberg
            && self.write.stand_in.is_none()
            && job.is_some_and(|(it, _)| it.request.is_name_generated)
    }
}

/// Tells the catalog what the table has answered, unless another job has taken the name since.
pub(super) fn correct(
    write: &ForgottenWrite,
    answer: &Result<StorageResponse, Failure>,
    cluster: &mut Proposer,
) {
    let known = cluster.catalog().jobs().named(&write.job_name).filter(|it| it.0.id == write.job);
    if let Some(command) = known.and_then(|(job, outcome)| correction(job, outcome?, answer)) {
        cluster.log.must_apply(command);
    }
}

/// What the catalog must learn from the table's answer about an ended job.
fn correction(
    job: &Job,
    outcome: &Outcome,
    answer: &Result<StorageResponse, Failure>,
) -> Option<ObjectCommand> {
    match (outcome, answer) {
        (Outcome::Committed(_), _) => None,
        (_, &Ok(StorageResponse::Committed(commit))) => {
            Some(ObjectCommand::Settle { job: job.id, commit })
        }
        (_, Ok(_)) => job.is_table_unasked.then_some(ObjectCommand::Unpublished(job.id)),
        (Outcome::Failed(_), Err(Failure::JobNameTaken(_))) => Some(ObjectCommand::Reopen(job.id)),
        (_, Err(_)) => None,
    }
}

/// What to look for, if the request repeats an ended job. A copy of the request that started a job is no
/// repeat, and only wants to learn how that job ended.
fn sought_by(request: &JobRequest, catalog: &Catalog) -> Option<ForgottenWrite> {
    let (job, outcome) = catalog.jobs().named(&request.name)?;
    let run = || Some(other_run(job, request));
    let (reported_version, stand_in) = match outcome? {
        Outcome::Unknown(_) => (None, run()),
        _ if request.token.is_some() && request.token == job.request.token => return None,
        Outcome::Failed(_) => (None, run()),
        Outcome::Committed(it) if it.file_list.is_some() => (Some(0), None),
        Outcome::Committed(it) if it.unchanged_version().is_some() => {
            let (table, author) = (it.unchanged_table, it.unchanged_since);
            (it.table_version, Some(StandIn::Unchanged { table, author, rows: it.rows }))
        }
        Outcome::Committed(it) => {
            (it.table_version, catalog.jobs().task_of(&request.name).map(StandIn::Try))
        }
    };
    let write = write_of(job, job.request.destination()?)?;
    let has_trace = job.request.writes_log() || reported_version.is_some();
    let write = ForgottenWrite { reported_version, stand_in, ..write };
    (has_trace && job.is_repeated_by(request)).then_some(write)
}

/// Any run of the job's name with the request's arguments and the job's inputs.
pub(super) fn other_run(job: &Job, request: &JobRequest) -> StandIn {
    // A job that was refused has no inputs, so any commit of its name had others.
    let inputs = job.input_digests.unwrap_or_default();
    let other_inputs = job.other_digests.clone();
    let (arguments, statement_order) = (hash_of_arguments(request), job.request.statement_order());
    StandIn::Run { arguments, inputs, other_inputs, statement_order }
}
