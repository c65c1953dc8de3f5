//! Submitting a job, and learning how it ended.
//!
//! Once a submit may have landed, only the job's own outcome counts as failure. Every other error
//! becomes [`Error::OutcomeUnknown`].

use std::time::Duration;

use lazyjoin_model::{JobRequest, Outcome, Summary};
use lazyjoin_protocol::client::{JobState, JobStatus, Progress, Request, Response};
use lazyjoin_protocol::forecast::Forecast;

use crate::leader::{Limits, SEARCH_TIME};
use crate::{Client, Error};

/// The leader answers at once when the job ends, so this only sets how fresh progress is.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// However small the patience, a change of leader is waited out.
const PATIENCE_MIN: Duration = Duration::from_secs(5);

impl Client {
    /// Starts a job, or finds the one that was submitted under the same name.
    pub async fn submit(&self, request: &JobRequest) -> Result<JobStatus, Error> {
        if self.was_listed(request).await? {
            return self.submit_as_is(request).await;
        }
        self.with_inputs_listed(request, self.submit_as_is(request)).await
    }

    pub(crate) async fn submit_as_is(&self, request: &JobRequest) -> Result<JobStatus, Error> {
        let limits = first_limits_of(request);
        match self.ask_about_job(Request::Submit(Box::new(request.clone())), limits).await {
            Err(error) if error.is_in_doubt() => Err(error.leaving_unknown(&request.name)),
            outcome => outcome,
        }
    }

    /// Checks and plans a join, and starts nothing.
    pub async fn forecast(&self, request: &JobRequest) -> Result<Forecast, Error> {
        let limits = first_limits_of(request);
        let forecast = self.ask(Request::Forecast(Box::new(request.clone())), limits);
        match self.with_inputs_listed(request, forecast).await? {
            Response::Forecast(forecast) => Ok(*forecast),
            _ => Err(Error::Misanswered),
        }
    }

    /// Waits for a submitted job to commit.
    pub async fn follow(
        &self,
        mut job: JobStatus,
        mut on_progress: impl FnMut(&Progress),
    ) -> Result<Summary, Error> {
        loop {
            match job.state {
                JobState::Ended(Outcome::Committed(summary)) => return Ok(summary),
                JobState::Ended(Outcome::Failed(failure)) => return Err(failure.into()),
                JobState::Running(Progress { doubt: Some(obstacle), .. }) => {
                    return Err(Error::Unconfirmed(obstacle).leaving_unknown(&job.request.name));
                }
                JobState::Running(progress) => on_progress(&progress),
            }
            let answer = self.poll(&job.request).await;
            job = answer.map_err(|error| error.leaving_unknown(&job.request.name))?;
        }
    }

    pub(crate) async fn poll(&self, request: &JobRequest) -> Result<JobStatus, Error> {
        let poll = Request::Job { name: request.name.clone(), wait: PROGRESS_INTERVAL };
        self.ask_about_job(poll, limits_of(request)).await
    }

    pub async fn job(&self, name: &str) -> Result<JobStatus, Error> {
        let request = Request::Job { name: name.to_owned(), wait: Duration::ZERO };
        self.ask_about_job(request, Limits::BRIEF).await
    }

    /// Returns the job, which is committed or still publishing if the cancel came too late.
    pub async fn cancel(&self, name: &str) -> Result<JobStatus, Error> {
        match self.ask_about_job(Request::Cancel(name.to_owned()), Limits::BRIEF).await {
            Err(error) if error.is_in_doubt() => Err(error.leaving_unknown(name)),
            outcome => outcome,
        }
    }

    pub(crate) async fn ask_about_job(
        &self,
        request: Request,
        limits: Limits,
    ) -> Result<JobStatus, Error> {
        match self.ask(request, limits).await? {
            Response::Job(job) => Ok(*job),
            _ => Err(Error::Misanswered),
        }
    }
}

/// For a request that may be the first, and so the first to find a wrong address.
pub(crate) fn first_limits_of(request: &JobRequest) -> Limits {
    Limits { in_silence: SEARCH_TIME, ..limits_of(request) }
}

pub(crate) fn limits_of(request: &JobRequest) -> Limits {
    Limits::of(request.patience.max(PATIENCE_MIN))
}
