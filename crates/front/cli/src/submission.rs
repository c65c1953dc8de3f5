//! Hands a join or a statement to a cluster: lists its inputs, plans for those versions, and begins
//! again if one of them is gone when the leader is asked.

use std::time::{Duration, Instant};

use lazyjoin_client::{Client, Error};
use lazyjoin_model::{Failure, JobRequest, Url, Work};
use lazyjoin_protocol::client::JobStatus;

use crate::dry_run;
use crate::file_lists::{self, FileLists};
use crate::outcome::{CliError, CliResult, Exit};
use crate::sql::{Compilation, Source};

pub struct Submission<'a> {
    pub client: &'a Client,
    /// As the user wrote it.
    pub request: &'a JobRequest,
    pub lists: FileLists,
    pub query: Option<Compilation<'a>>,
    /// The version of its own table from which the caller has made the statement's other inputs.
    pub replaced_version: Option<&'a str>,
}

impl Submission<'_> {
    /// `explain` words the cluster's errors.
    pub async fn submit(&mut self, explain: impl Fn(Error) -> CliError) -> CliResult<JobStatus> {
        let Submission { client, request, ref lists, ref mut query, replaced_version } = *self;
        let attempt = async || {
            let mut planned = request.clone();
            if let Some(query) = query.as_mut() {
                // The statement identifies the job, so a repeat needs neither a plan nor its tables.
                if let Some(job) = repeat(client, request).await.map_err(&explain)? {
                    return Ok(job);
                }
                planned.work = Work::Join(query.plan(|it, _| source(it), &explain).await?);
                query.bind(&mut planned);
            }
            // The job expects the version that it is bound to, and so sees to any later change.
            let bound = planned.input_versions.get(&request.into).map(ToString::to_string);
            if replaced_version.is_some_and(|it| bound.as_deref() != Some(it)) {
                return Err(Error::from(Failure::InputReplaced(request.into.clone())).into());
            }
            let job = lists.attached(client, planned, async |it| client.submit(it).await);
            job.await.map_err(&explain)
        };
        let mut job = match on_current_inputs(request.stall_timeout, attempt).await {
            // That this command could not start the job does not show that no other has.
            Err(error) if error.exit == Exit::Failed && !request.is_name_generated => {
                let job = repeat(client, request).await.map_err(&explain);
                job.and_then(|job| job.ok_or(error)).map_err(|it| it.before_start_of(request))?
            }
            job => job?,
        };
        if let Some(query) = query {
            job.state.warn(std::mem::take(&mut query.warnings));
            query.drop_temporary_tables().await;
        }
        Ok(job)
    }

    pub async fn forecast(&mut self) -> CliResult {
        let Submission { client, request, ref lists, ref mut query, .. } = *self;
        let attempt = async || {
            let (mut planned, mut shown) = (request.clone(), request.clone());
            if let Some(query) = query.as_mut() {
                let plan = query.plan(|it, _| source(it), CliError::from).await?;
                (shown.work, planned.work) = (query.in_user_terms(&plan), Work::Join(plan));
                query.bind(&mut planned);
            }
            let forecast = lists.attached(client, planned, async |it| client.forecast(it).await);
            dry_run::report(&shown, &forecast.await?)
        };
        on_current_inputs(request.stall_timeout, attempt).await
    }
}

/// Submits the request without its inputs, if its job exists.
async fn repeat(client: &Client, request: &JobRequest) -> Result<Option<JobStatus>, Error> {
    match client.is_repeat(request).await? {
        true => client.submit(request).await.map(Some).map_err(Error::of_bare_repeat),
        false => Ok(None),
    }
}

/// Repeats `attempt` while it loses an input, for up to `stall_timeout` from the first such loss.
async fn on_current_inputs<T>(
    stall_timeout: Duration,
    mut attempt: impl AsyncFnMut() -> CliResult<T>,
) -> CliResult<T> {
    let (withdrawn, mut first_loss) = (Failure::InputWithdrawn(String::new()).kind(), None);
    loop {
        let outcome = attempt().await;
        if !outcome.as_ref().is_err_and(|error| error.kind == withdrawn)
            || first_loss.get_or_insert_with(Instant::now).elapsed() > stall_timeout
        {
            return outcome;
        }
    }
}

pub fn source(name: &str) -> CliResult<Source> {
    match file_lists::path_in(name) {
        Some(path) => Ok(Source::List(path.into())),
        None if Url::is_meant_by(name) => Ok(Source::Folder(name.into())),
        None if !name.contains('/') => Ok(Source::Table(name.into())),
        None => Err(CliError::bad_input(format!(
            "`{name}` cannot be a name: a cluster joins its own tables, and URLs such as s3://; `lazyjoin \
             load` makes a table, or unset LAZYJOIN_COORDINATORS to join local folders here"
        ))),
    }
}
