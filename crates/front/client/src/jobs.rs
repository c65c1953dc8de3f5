//! Submits jobs, and follows them to their end.
//!
//! Once a submission may have reached the leader, only the job's own outcome counts as a failure, and only
//! if it is final. Every other error leaves the outcome unknown, because the job may still commit.

use std::num::NonZeroU64;
use std::time::Duration;

use lazyjoin_model::{Failure, JobId, JobRequest, KeyCounts, Outcome, Summary};
use lazyjoin_protocol::client::{JobState, JobStatus, Progress, Request, Response};
use lazyjoin_protocol::forecast::Forecast;

use crate::leader::{Timeouts, expect_response};
use crate::{Client, Error};

/// How long the leader holds a poll. It answers at once when the job ends, so this only sets how
/// often progress is refreshed.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// The client waits at least this long for a leader, so that a short stall timeout does not turn an
/// election into an error.
pub(crate) const STALL_TIMEOUT_MIN: Duration = Duration::from_secs(5);

impl Client {
    /// Starts a job, or finds the one that was submitted under the same name.
    pub async fn submit(&self, request: &JobRequest) -> Result<JobStatus, Error> {
        let token = rand::random();
        let submit = async |request| self.submit_with_token(&request, token).await;
        let (mut job, mut warnings) = match self.is_repeated_join_of_objects(request).await? {
            true => (submit(request.clone()).await.map_err(Error::of_bare_repeat)?, Vec::new()),
            false => self.with_object_inputs_attached(request, submit).await?,
        };
        if job.request.token != Some(token)
            && matches!(job.state, JobState::Ended(Outcome::Committed(_)))
        {
            self.check_repeated_attach_of_objects(request, job.id).await?;
        }
        warnings.extend(job.repeat_warning.take());
        job.state.warn(warnings);
        Ok(job)
    }

    /// Submits a job without attaching any inputs in object storage first.
    pub(crate) async fn submit_as_is(&self, request: &JobRequest) -> Result<JobStatus, Error> {
        self.submit_with_token(request, rand::random()).await
    }

    async fn submit_with_token(
        &self,
        request: &JobRequest,
        token: NonZeroU64,
    ) -> Result<JobStatus, Error> {
        let request = &JobRequest { token: Some(token), ..request.clone() };
        let timeouts = first_request_timeouts(request);
        match self.ask_about_job(Request::Submit(Box::new(request.clone())), timeouts).await {
            Err(Error::RefusedInDoubt(_)) => self.submit_for_good(request).await,
            Err(error) if error.is_in_doubt() || matches!(error, Error::Misanswered) => {
                Err(error.leaving_unknown(&request.name))
            }
            outcome => outcome,
        }
    }

    /// Has the leader either start a job that it has refused, or log it as failed. A copy of the
    /// first request that is still on its way then finds the job, and starts nothing.
    async fn submit_for_good(&self, request: &JobRequest) -> Result<JobStatus, Error> {
        let submit = Request::SubmitForGood(Box::new(request.clone()));
        match self.ask_about_job(submit, job_timeouts(request)).await {
            Err(Error::Failed(failure) | Error::RefusedInDoubt(failure)) if is_final(&failure) => {
                Err(failure.into())
            }
            outcome => outcome.map_err(|error| error.leaving_unknown(&request.name)),
        }
    }

    /// Checks and plans a join, and starts nothing.
    pub async fn forecast(&self, request: &JobRequest) -> Result<Forecast, Error> {
        let timeouts = first_request_timeouts(request);
        let forecast = async |it| self.ask(Request::Forecast(Box::new(it)), timeouts).await;
        let response = self.with_object_inputs_attached(request, forecast).await?.0;
        expect_response!(response, Response::Forecast(forecast) => *forecast)
    }

    /// Samples the keys of the left table of a join, whose tables are the cluster's.
    pub async fn count_keys(
        &self,
        request: JobRequest,
        timeouts: Timeouts,
    ) -> Result<KeyCounts, Error> {
        let response = self.ask(Request::CountKeys(request.into()), timeouts).await?;
        expect_response!(response, Response::KeyCounts(counts) => counts)
    }

    /// Waits for a submitted job to commit.
    pub async fn follow(
        &self,
        mut job: JobStatus,
        mut on_progress: impl FnMut(&Progress),
    ) -> Result<Summary, Error> {
        loop {
            let doubt = job.doubt();
            match job.state {
                JobState::Ended(Outcome::Committed(summary)) => return Ok(summary),
                JobState::Ended(Outcome::Failed(
                    failure @ (Failure::TableUnasked { .. } | Failure::Upgraded),
                )) => {
                    return Err(Error::Unproven(failure.to_string()));
                }
                // A refusal of bad input is true of this command, whatever becomes of its id.
                JobState::Ended(Outcome::Failed(failure)) => {
                    return Err(match doubt.filter(|_| !failure.is_bad_input()) {
                        Some(doubt) => Error::Unproven(format!("{failure}; {doubt}")),
                        None => failure.into(),
                    });
                }
                JobState::Ended(Outcome::Unknown(reason)) => {
                    return Err(Error::Abandoned(reason).leaving_unknown(&job.request.name));
                }
                JobState::Running(Progress { unknown_outcome: Some(obstacle), .. }) => {
                    return Err(Error::Unconfirmed(obstacle).leaving_unknown(&job.request.name));
                }
                JobState::Running(progress) => on_progress(&progress),
            }
            let answer = self.poll(&job.request).await;
            let next = answer.map_err(|error| error.leaving_unknown(&job.request.name))?;
            job = same_job(job.id, &job.request, next)?;
        }
    }

    /// Returns the job's state when it ends, or after [`PROGRESS_INTERVAL`].
    async fn poll(&self, request: &JobRequest) -> Result<JobStatus, Error> {
        let poll = Request::Job { name: request.name.clone(), wait: PROGRESS_INTERVAL };
        self.ask_about_job(poll, job_timeouts(request)).await
    }

    pub async fn job(&self, name: &str) -> Result<JobStatus, Error> {
        let request = Request::Job { name: name.to_owned(), wait: Duration::ZERO };
        self.ask_about_job(request, Timeouts::DEFAULT).await
    }

    /// The one of `TASK.1`, `TASK.2`, ... that has committed or is running, or else the next.
    pub async fn next_job_name(&self, task: &str) -> Result<String, Error> {
        let response = self.ask(Request::NextJobName(task.to_owned()), Timeouts::DEFAULT).await?;
        expect_response!(response, Response::JobName(name) => name)
    }

    /// Returns the job, which is committed or still publishing if the cancel came too late.
    pub async fn cancel(&self, name: &str) -> Result<JobStatus, Error> {
        self.find_job(name).await?;
        self.stop(name, Request::Cancel(name.to_owned())).await
    }

    /// As [`Client::cancel`], but it fails and cancels nothing if another job has the request's name.
    pub async fn cancel_own(&self, request: &JobRequest) -> Result<JobStatus, Error> {
        let job = self.stop(&request.name, Request::CancelOwn(request.clone().into())).await?;
        match job.request.has_arguments_of(request) {
            true => Ok(job),
            false => Err(Failure::JobNameTaken(request.name.clone()).into()),
        }
    }

    /// As [`Client::cancel`], but a job that is publishing ends too, with its outcome unknown.
    pub async fn abandon(&self, name: &str) -> Result<JobStatus, Error> {
        self.find_job(name).await?;
        self.stop(name, Request::Abandon(name.to_owned())).await
    }

    /// This changes nothing, so its refusal is final however many copies of it went unanswered.
    async fn find_job(&self, name: &str) -> Result<(), Error> {
        let response = self.ask(Request::FindJob(name.to_owned()), Timeouts::DEFAULT).await?;
        expect_response!(response, Response::JobName(_) => ())
    }

    async fn stop(&self, name: &str, request: Request) -> Result<JobStatus, Error> {
        match self.ask_about_job(request, Timeouts::DEFAULT).await {
            Err(error) if error.is_in_doubt() => Err(error.leaving_unknown(name)),
            outcome => outcome,
        }
    }

    pub(crate) async fn ask_about_job(
        &self,
        request: Request,
        timeouts: Timeouts,
    ) -> Result<JobStatus, Error> {
        let response = self.ask(request, timeouts).await?;
        expect_response!(response, Response::Job(job) => *job)
    }
}

/// Whether this refusal shows that no copy of the request has started a job, or ever will.
fn is_final(failure: &Failure) -> bool {
    matches!(
        failure,
        Failure::JobNameTaken(_)
            | Failure::JobOutdated { .. }
            | Failure::BadRequest(_)
            | Failure::InputWithdrawn(_)
    )
}

/// Timeouts for a command's first request. If no coordinator answers at all, the address is
/// probably wrong, so the client gives up before the job's stall timeout.
pub fn first_request_timeouts(request: &JobRequest) -> Timeouts {
    Timeouts::with_total(job_timeouts(request).total)
}

pub(crate) fn job_timeouts(request: &JobRequest) -> Timeouts {
    Timeouts::of(request.stall_timeout.max(STALL_TIMEOUT_MIN))
}

/// Jobs are asked for by name, which another job can take if a recovery forgets the first.
pub(crate) fn same_job(
    id: JobId,
    request: &JobRequest,
    found: JobStatus,
) -> Result<JobStatus, Error> {
    if found.id == id || found.request.has_arguments_of(request) {
        return Ok(found);
    }
    Err(Error::from(Failure::JobNameTaken(request.name.clone())).leaving_unknown(&request.name))
}
