//! The end of a join with no cluster whose result goes to S3. No leader outlives the command, so
//! the command itself must learn the outcome, or say that it could not, and tidy up.

use std::time::Duration;

use lazyjoin_client::{Client, Error};
use lazyjoin_model::{Failure, Leftovers, Outcome, Summary, Url};
use lazyjoin_objects::Buckets;
use lazyjoin_protocol::client::JobState;
use tokio::time::timeout;

use crate::ending::{Exit, Stop};

/// How long someone who pressed Ctrl-C is kept waiting, for the write and then for the tidying.
const LAST_STEP_TIME: Duration = Duration::from_secs(5);

/// For the job `name`, which was not seen to commit, for the reason `stop`.
pub async fn settle(client: &Client, name: &str, table: &Url, stop: Stop) -> Result<Summary, Stop> {
    let unknown = |why: &str| {
        let message = format!(
            "{why}; `{table}` has the whole result or none of it, and if it has, its history \
             names job `{name}`"
        );
        Stop::new(Exit::Unknown, message)
    };
    let job = match client.cancel(name).await {
        Ok(job) => job,
        Err(Error::Failed(Failure::NoSuchJob(_))) => return Err(stop),
        Err(error) => return Err(unknown(&error.to_string())),
    };
    let leftovers = Leftovers { job: job.id, table: table.clone(), published: Vec::new() };
    let stop = match &job.state {
        JobState::Ended(Outcome::Failed(_)) => stop,
        state => {
            let doubt = if let JobState::Running(it) = state { it.doubt.clone() } else { None };
            match timeout(LAST_STEP_TIME, client.follow(job, |_| {})).await {
                Ok(Ok(summary)) => return Ok(summary),
                Ok(Err(error @ Error::Failed(_))) => error.into(),
                _ => {
                    let why = doubt.unwrap_or_else(|| "interrupted".into());
                    return Err(unknown(&format!(
                        "the write to the Delta log is unconfirmed ({why})"
                    )));
                }
            }
        }
    };
    if let Ok(bucket) = Buckets::default().of(table) {
        // No reader sees what stays.
        timeout(LAST_STEP_TIME, bucket.tidy(&leftovers)).await.ok();
    }
    Err(stop)
}
