//! Resolves an interrupted or failed join that has no cluster and writes a Delta table in object
//! storage.
//!
//! On a cluster, the leader would finish or undo the write. Here the leader dies with the command,
//! so the command must learn the outcome, or say that it could not, and delete unused objects.

use std::cell::Cell;
use std::time::Duration;

use lazyjoin_client::{Client, Error};
use lazyjoin_model::{Failure, JobRequest, Outcome, Summary, Url};
use lazyjoin_protocol::client::JobState;
use lazyjoin_storage::Buckets;
use tokio::time::timeout;

use crate::outcome::{CliError, CliResult, Exit};

/// How long a user who pressed Ctrl-C waits for the log write, and again for the clean-up.
const LAST_STEP_TIME: Duration = Duration::from_secs(5);
const CLEAN_UP_TIME: Duration = Duration::from_secs(60);

/// Cancels the job, which `error` kept us from seeing commit. Returns its summary if it
/// committed after all, and otherwise the error to report.
pub async fn resolve_outcome(
    client: &Client,
    request: &JobRequest,
    table: &Url,
    error: CliError,
) -> CliResult<Summary> {
    let name = &request.name;
    let unknown = |why: &str| unknown_outcome(name, table, why);
    let job = match client.cancel(name).await {
        Ok(job) => job,
        Err(Error::Failed(Failure::NoSuchJob(_))) => return Err(error.before_start_of(request)),
        Err(error) => return Err(unknown(&error.to_string())),
    };
    match &job.state {
        JobState::Ended(Outcome::Failed(_)) if job.doubt().is_none() => Err(error),
        JobState::Ended(Outcome::Unknown(reason)) => Err(unknown(reason)),
        state => {
            let reason =
                if let JobState::Running(it) = state { it.unknown_outcome.clone() } else { None };
            match timeout(LAST_STEP_TIME, client.follow(job, |_| {})).await {
                Ok(Ok(summary)) => Ok(summary),
                Ok(Err(error @ (Error::Failed(_) | Error::Unproven(_)))) => Err(error.into()),
                _ => {
                    let why = reason.unwrap_or_else(|| "interrupted".into());
                    Err(unknown(&format!("the write to the table is unconfirmed ({why})")))
                }
            }
        }
    }
}

/// If the command's own worker stops, its work is broken off wherever it is. This notes whether that
/// has happened.
#[derive(Default)]
pub struct Writing {
    is_under_way: Cell<bool>,
}

impl Writing {
    pub async fn around<T>(&self, work: impl Future<Output = T>) -> T {
        self.is_under_way.set(true);
        let outcome = work.await;
        self.is_under_way.set(false);
        outcome
    }

    pub fn explain(&self, name: &str, table: &Url, error: CliError) -> CliError {
        if self.is_under_way.get() { unknown_outcome(name, table, &error.message) } else { error }
    }
}

fn unknown_outcome(name: &str, table: &Url, why: &str) -> CliError {
    let message = format!(
        "{why}; `{table}` has the whole result or none of it, and if it has, its history names job \
         `{name}`"
    );
    CliError::new(Exit::Unknown, message)
}

/// Deletes what job `name` has written and not published, if it has ended. That may fail, since no
/// reader sees those objects. With `is_hurried`, it is given only a few seconds.
pub async fn delete_orphans(client: &Client, name: &str, is_hurried: bool) {
    let deletion = async {
        let orphans = client.job(name).await.ok()?.orphans?;
        let bucket = Buckets::new(&["/".into()]).of(&orphans.folder).ok()?;
        // The job has lived in this process only, so nobody else can have committed it.
        bucket.delete_orphans(&orphans, async { Ok(None) }).await.ok()
    };
    timeout(if is_hurried { LAST_STEP_TIME } else { CLEAN_UP_TIME }, deletion).await.ok();
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_stop_leaves_the_outcome_unknown_only_if_it_breaks_the_work_off() {
        let (writing, table) = (Writing::default(), Url::parse("s3://lake/t").unwrap());
        let exit = || writing.explain("j", &table, CliError::failed("the worker stopped")).exit;
        assert_ne!(exit(), Exit::Unknown);
        assert!(writing.around(ready(())).now_or_never().is_some());
        assert_ne!(exit(), Exit::Unknown);
        assert!(writing.around(pending::<()>()).now_or_never().is_none());
        assert_eq!(exit(), Exit::Unknown);
    }
}
