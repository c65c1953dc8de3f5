//! Logs a join's history. Its two ends lie outside the join's own stage, so other parts note them.

use std::sync::Arc;

use lazyjoin_catalog::JobCommand;
use lazyjoin_history::JobHistory;
use lazyjoin_model::{JobId, Timestamp};

use crate::cluster::log::Log;
use crate::cluster::views::Proposer;

/// Begins the history of a running join that has none. Every time that is shown of the join counts from `at`.
pub(crate) fn note_submission(name: &str, at: Timestamp, log: &mut Log) {
    if let Some((job, None)) = log.catalog().jobs().named(name)
        && job.join.is_some()
        && log.catalog().history_store().get(job.id).is_none()
    {
        log_history(job.id, name.into(), JobHistory::submitted_at(at), log);
    }
}

/// The job has just ended, or the next command ends it. A job that has no history, such as a load, gets none.
pub(crate) fn note_end(job: JobId, cluster: &mut Proposer) {
    let (catalog, now) = (cluster.catalog(), cluster.timestamp());
    let history = catalog.history_store().get(job).filter(|it| it.ended_at != Some(now));
    let found = || catalog.jobs().running(job).or_else(|| Some(&catalog.jobs().ended(job)?.job));
    let Some((mut history, job)) = history.and_then(|it| Some((it.clone(), found()?))) else {
        return;
    };
    history.end(now, job.request.deadline);
    log_history(job.id, job.request.name.clone(), history, cluster.log);
}

pub(crate) fn log_history(job: JobId, name: String, job_history: JobHistory, log: &mut Log) {
    log.must_apply(JobCommand::JobHistory { job, name, job_history: Arc::new(job_history) });
}
