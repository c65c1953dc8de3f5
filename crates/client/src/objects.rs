//! Joins that name folders in S3 as their inputs. Each folder is attached under a name of the job's
//! own, which is dropped again once the join has taken hold of it.

use std::time::Duration;

use lazyjoin_model::{Failure, JobRequest, Url, Work};
use lazyjoin_protocol::client::Request;

use crate::jobs::first_limits_of;
use crate::{Client, Error};

impl Client {
    /// Whether the request has inputs in S3 that need no listing, since its job is known.
    pub(crate) async fn was_listed(&self, request: &JobRequest) -> Result<bool, Error> {
        if inputs_in_s3(request)?.is_empty() {
            return Ok(false);
        }
        let question = Request::Job { name: request.name.clone(), wait: Duration::ZERO };
        match self.ask_about_job(question, first_limits_of(request)).await {
            Err(Error::Failed(Failure::NoSuchJob(_))) => Ok(false),
            known => known.map(|_| true),
        }
    }

    /// Runs `ask` while the request's inputs in S3, if it has any, are attached.
    pub(crate) async fn with_inputs_listed<T>(
        &self,
        request: &JobRequest,
        ask: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let folders = inputs_in_s3(request)?;
        let outcome = async {
            for folder in &folders {
                self.list(folder, request).await?;
            }
            ask.await
        };
        let outcome = outcome.await;
        for folder in &folders {
            // One that stays takes no room on any worker, and `tables` shows it.
            self.drop_table(&folder.table_for(&request.name)).await.ok();
        }
        outcome
    }

    async fn list(&self, folder: &Url, join: &JobRequest) -> Result<(), Error> {
        let request = JobRequest {
            name: format!("listing-{:016x}", rand::random::<u64>()),
            into: folder.table_for(&join.name),
            replace: true,
            work: Work::Attach { folder: folder.to_string(), allows_absent: false },
            ..join.clone()
        };
        let listing = async { self.follow(self.submit_as_is(&request).await?, |_| {}).await };
        match listing.await {
            // Whatever became of the listing, the join was never submitted.
            Err(Error::OutcomeUnknown { cause, .. }) => {
                Err(Error::stuck(join.patience, vec![cause.to_string()]))
            }
            outcome => outcome.map(drop),
        }
    }
}

fn inputs_in_s3(request: &JobRequest) -> Result<Vec<Url>, Failure> {
    let Work::Join(join) = &request.work else { return Ok(Vec::new()) };
    let texts = [&join.tables.left, &join.tables.right].into_iter();
    let texts = texts.filter(|text| Url::is_meant_by(text));
    let mut folders = texts.map(|text| Url::parse(text)).collect::<Result<Vec<_>, _>>()?;
    folders.dedup();
    Ok(folders)
}
