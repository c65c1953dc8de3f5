//! Attaches tables whose files the client has listed itself, as a host such as Spark does.

use lazyjoin_model::{AttachOptions, JobId, JobRequest, Url, Work};
use lazyjoin_protocol::client::{JobState, Request};
use lazyjoin_protocol::objects::Listed;

use crate::jobs::job_timeouts;
use crate::{Client, Error};

impl Client {
    /// Makes the temporary `table` for the sake of `join`, and returns its version. The workers read
    /// the files' footers, and `location` only names the table in their errors.
    pub async fn attach_listed(
        &self,
        table: &str,
        location: &Url,
        listed: Listed,
        join: &JobRequest,
    ) -> Result<JobId, Error> {
        let skips_stamps = !join.refresh;
        let options =
            AttachOptions { is_listed_by_client: true, skips_stamps, ..AttachOptions::default() };
        let work = Work::Attach { folder: location.to_string(), options };
        let request = join.listing(rand::random(), table.into(), work);
        let listing = Request::Listed { name: request.name.clone(), listed: Box::new(listed) };
        let attach = async {
            let mut job = self.submit_as_is(&request).await?;
            // The list is repeated until the job ends, because a new leader has not heard it.
            while matches!(job.state, JobState::Running(_)) {
                job = self.ask_about_job(listing.clone(), job_timeouts(&request)).await?;
            }
            let version = job.id;
            self.follow(job, |_| {}).await.map(|_| version)
        };
        attach.await.map_err(|error| match error {
            // Whatever became of the listing, the join has not been submitted.
            Error::OutcomeUnknown { cause, .. } => {
                Error::stuck(join.stall_timeout, vec![cause.to_string()])
            }
            error => error,
        })
    }
}
