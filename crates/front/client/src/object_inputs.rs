//! Joins whose inputs are folders in object storage.
//!
//! The leader joins only tables. So the client attaches each folder as a temporary table, named
//! after the job, and drops that table once the submitted join holds its own reference to the
//! files. A repeated attach of such a folder makes a temporary table too, to compare with its own.

use std::time::Duration;

use lazyjoin_model::{AttachOptions, Failure, JobId, JobRequest, Summary, Url, Work};
use lazyjoin_protocol::client::Request;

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

    /// Whether a job of the request's name exists.
    pub async fn is_repeat(&self, request: &JobRequest) -> Result<bool, Error> {
        let question = Request::Job { name: request.name.clone(), wait: Duration::ZERO };
        match self.ask_about_job(question, first_request_timeouts(request)).await {
            Err(Error::Failed(Failure::NoSuchJob(_))) => Ok(false),
            known => known.map(|_| true),
        }
    }

    /// Runs `ask` while the request's inputs in object storage, if it has any, are attached.
    /// Returns the warnings of those attaches too.
    pub(crate) async fn with_object_inputs_attached<T>(
        &self,
        request: &JobRequest,
        ask: impl Future<Output = Result<T, Error>>,
    ) -> Result<(T, Vec<String>), Error> {
        let folders = object_inputs(request)?;
        let outcome = async {
            let (mut warnings, mut other_side) = (Vec::new(), None);
            for folder in &folders {
                warnings.extend(self.attach_folder(folder, request, other_side).await?.warnings);
                other_side = Some(folder.table_for(&request.name));
            }
            Ok((ask.await?, warnings))
        };
        let outcome = outcome.await;
        for folder in &folders {
            // A failed drop is harmless: the table takes no disk space, and `tables` lists it.
            self.drop_table(&folder.table_for(&request.name)).await.ok();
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
        let name = format!("listing-{:016x}", rand::random::<u64>());
        let into = Url::parse(folder)?.table_for(&name);
        let again = JobRequest { name, into, is_name_generated: true, ..request.clone() };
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

    async fn attach_folder(
        &self,
        folder: &Url,
        join: &JobRequest,
        other_side: Option<String>,
    ) -> Result<Summary, Error> {
        let Work::Join(work) = &join.work else { unreachable!("only a join has inputs") };
        let is_it = |name: &String| Url::parse(name).as_ref() == Ok(folder);
        let options = work.attach_options(is_it, other_side, self.marks);
        self.attach_for(join, &folder.table_for(&join.name), &folder.to_string(), options).await
    }

    /// Makes or replaces `table` for the sake of `join`.
    pub async fn attach_for(
        &self,
        join: &JobRequest,
        table: &str,
        folder: &str,
        options: AttachOptions,
    ) -> Result<Summary, Error> {
        let options = AttachOptions { skips_stamps: !join.refresh, ..options };
        let request = JobRequest {
            name: format!("listing-{:016x}", rand::random::<u64>()),
            into: table.into(),
            is_name_generated: true,
            replace: true,
            write: Default::default(),
            work: Work::Attach { folder: folder.into(), options },
            ..join.clone()
        };
        let listing = async { self.follow(self.submit_as_is(&request).await?, |_| {}).await };
        match listing.await {
            // Whatever became of the listing, the join was never submitted.
            Err(Error::OutcomeUnknown { cause, .. }) => {
                Err(Error::stuck(join.stall_timeout, vec![cause.to_string()]))
            }
            outcome => outcome,
        }
    }
}

fn object_inputs(request: &JobRequest) -> Result<Vec<Url>, Failure> {
    let Work::Join(join) = &request.work else { return Ok(Vec::new()) };
    let texts = [&join.tables.left, &join.tables.right].into_iter();
    let texts = texts.filter(|text| Url::is_meant_by(text));
    let mut folders = texts.map(|text| Url::parse(text)).collect::<Result<Vec<_>, _>>()?;
    folders.dedup();
    Ok(folders)
}
