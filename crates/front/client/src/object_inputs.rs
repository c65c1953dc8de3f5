//! Joins whose inputs are folders in object storage.
//!
//! The leader joins only tables. So the client attaches each folder as a temporary table, names that
//! version in its request, and drops the table once the submitted join holds its own reference to the
//! files. A repeated attach of such a folder makes a temporary table too, to compare with its own.
//!
//! Several commands may have one job id, and a dead command's listing runs on. So every temporary
//! table has a random name.

use std::time::Duration;

use lazyjoin_model::{
    AttachOptions, Failure, ForgottenState, JobId, JobRequest, Summary, Url, Work,
};
use lazyjoin_protocol::client::{JobState, Request};

use crate::jobs::first_request_timeouts;
use crate::{Client, Error};

impl Client {
    /// Whether the request has inputs in object storage and repeats an existing job, in which case
    /// the inputs need not be attached again.
    pub(crate) async fn is_repeated_join_of_objects(
        &self,
        request: &JobRequest,
    ) -> Result<bool, Error> {
        Ok(!object_inputs(request)?.is_empty() && self.is_repeat(request).await?)
    }

    /// Whether a job of the request's name exists, so that the request will start none.
    pub async fn is_repeat(&self, request: &JobRequest) -> Result<bool, Error> {
        let question = Request::Job { name: request.name.clone(), wait: Duration::ZERO };
        match self.ask_about_job(question, first_request_timeouts(request)).await {
            Err(Error::Failed(Failure::NoSuchJob(_))) => Ok(false),
            // Its table may know it still.
            Err(Error::Failed(Failure::JobForgotten {
                state: ForgottenState::Committed, ..
            })) => Ok(true),
            known => Ok(!matches!(known?.state, JobState::Ended(it) if it.leaves_name_open())),
        }
    }

    /// Runs `ask` while the request's inputs in object storage, if it has any, are attached, and gives
    /// it the request with their versions. Returns the warnings of those attaches too.
    pub(crate) async fn with_object_inputs_attached<T>(
        &self,
        request: &JobRequest,
        ask: impl AsyncFnOnce(JobRequest) -> Result<T, Error>,
    ) -> Result<(T, Vec<String>), Error> {
        let (folders, mut tables) = (object_inputs(request)?, Vec::new());
        let outcome = async {
            let (mut bound, mut warnings) = (request.clone(), Vec::new());
            for folder in &folders {
                let Work::Join(join) = &request.work else {
                    unreachable!("only a join has inputs")
                };
                let is_it = |name: &String| Url::parse(name).as_ref() == Ok(folder);
                let options = join.attach_options(is_it, tables.last().cloned(), self.marks);
                let table = temporary_table(folder);
                tables.push(table.clone());
                let (version, summary) =
                    self.attach_for(request, &table, folder.as_str(), options).await?;
                let names = join.inputs().filter(|name| is_it(name));
                bound.input_versions.extend(names.map(|name| (name.clone(), version)));
                warnings.extend(summary.warnings);
            }
            Ok((ask(bound).await?, warnings))
        };
        let outcome = outcome.await;
        for table in tables {
            // If this fails, the leader drops the table later.
            self.drop_table(&table).await.ok();
        }
        outcome
    }

    /// Fails if the request repeats the committed attach `job`, and the folder now gives other files.
    pub(crate) async fn check_repeated_attach_of_objects(
        &self,
        request: &JobRequest,
        job: JobId,
    ) -> Result<(), Error> {
        let Work::Attach { folder, options } = &request.work else { return Ok(()) };
        if !Url::is_meant_by(folder) || options.is_listed_by_client {
            return Ok(());
        }
        let table = temporary_table(&Url::parse(folder)?);
        let again = request.listing(rand::random(), table, request.work.clone());
        let change = async {
            self.follow(self.submit_as_is(&again).await?, |_| {}).await?;
            let (now, _) = self.table(&again.into).await?;
            let (made, _) = self.table(&request.into).await?;
            Ok::<_, Error>(match made.job == job {
                true if made.digest() == now.digest() => None,
                true => Some(format!("the files of `{folder}` have changed")),
                false => Some(format!("its table `{}` was replaced", request.into)),
            })
        };
        let change = change.await;
        self.drop_table(&again.into).await.ok();
        let job = request.name.clone();
        let change = match change {
            Ok(None) => return Ok(()),
            Ok(Some(change)) => change,
            Err(error) if error.is_bad_input() => format!("it can no longer be done ({error})"),
            Err(error) => {
                let cause = match error {
                    Error::OutcomeUnknown { cause, .. } => cause.to_string(),
                    error => error.to_string(),
                };
                let reason = format!(
                    "job `{job}` committed earlier, but whether its files are still the same is not \
                     known: {cause}"
                );
                return Err(Error::Unproven(reason));
            }
        };
        Err(Failure::JobOutdated { job, change }.into())
    }

    /// Makes the temporary `table` for the sake of `join`, and returns its version.
    pub async fn attach_for(
        &self,
        join: &JobRequest,
        table: &str,
        folder: &str,
        options: AttachOptions,
    ) -> Result<(JobId, Summary), Error> {
        let options = AttachOptions { skips_stamps: !join.refresh, ..options };
        let work = Work::Attach { folder: folder.into(), options };
        let request = join.listing(rand::random(), table.into(), work);
        let listing = async {
            let job = self.submit_as_is(&request).await?;
            Ok((job.id, self.follow(job, |_| {}).await?))
        };
        match listing.await {
            // Whatever became of the listing, the join was never submitted.
            Err(Error::OutcomeUnknown { cause, .. }) => {
                Err(Error::stuck(join.stall_timeout, vec![cause.to_string()]))
            }
            outcome => outcome,
        }
    }
}

/// A name for one listing of `folder`, which no other command has.
pub fn temporary_table(folder: &Url) -> String {
    folder.table_for(format!("{:016x}", rand::random::<u64>()))
}

fn object_inputs(request: &JobRequest) -> Result<Vec<Url>, Failure> {
    let Work::Join(join) = &request.work else { return Ok(Vec::new()) };
    let texts = [&join.tables.left, &join.tables.right].into_iter();
    let texts = texts.filter(|text| Url::is_meant_by(text));
    let mut folders = texts.map(|text| Url::parse(text)).collect::<Result<Vec<_>, _>>()?;
    folders.dedup();
    Ok(folders)
}
