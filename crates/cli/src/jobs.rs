//! The commands that start jobs on a cluster, and those that ask after them.

use std::path::Path;
use std::time::{Duration, SystemTime};

use lazyjoin_client::{Client, Error, Files};
use lazyjoin_model::{JobRequest, JoinRequest, Outcome, Summary, Url, Work};
use lazyjoin_protocol::client::{JobState, JobStatus, Progress};
use serde_json::json;
use tokio::time::timeout;

use crate::args::{AttachArgs, JobArgs, JoinArgs, LoadArgs, Resources};
use crate::cluster::Cluster;
use crate::ending::{Exit, Report, Stop, state_after};
use crate::progress::{self, Meter};
use crate::{console, forecast, process, summary};

/// How long someone who pressed Ctrl-C is kept waiting while their load is cancelled.
const CANCEL_TIME: Duration = Duration::from_secs(3);
const DEFAULT_PATIENCE: Duration = Duration::from_secs(120);

pub fn join(args: JoinArgs, cluster: &Cluster) -> Result<Report, Stop> {
    if args.resources != Resources::default() {
        return Err(Stop::bad_input(
            "--memory, --scratch and --threads are for a join without a cluster; on a cluster, \
             give them to `lazyjoin worker`",
        ));
    }
    let is_path = |name: &&String| name.contains('/') && !Url::is_meant_by(name);
    if let Some(path) = [&args.left, &args.right, &args.into].into_iter().find(is_path) {
        return Err(Stop::bad_input(format!(
            "`{path}` cannot be a name: a cluster joins its own tables, and s3:// folders; `lazyjoin \
             load` makes a table, or unset LAZYJOIN_COORDINATORS to join local folders here"
        )));
    }
    let join = JoinRequest { tables: args.tables(), spec: args.spec(), policy: args.placement };
    let request = request(&args.job, &args.into, Work::Join(join));
    if args.dry_run {
        let ask =
            async |client: &Client| forecast::report(&request, &client.forecast(&request).await?);
        return cluster.ask(ask);
    }
    run_on_cluster(&JobRequest { deadline: args.deadline, ..request }, &args.job, cluster)
}

pub fn attach(args: AttachArgs, cluster: &Cluster) -> Result<Report, Stop> {
    let work = Work::Attach { folder: args.subdir, allows_absent: args.allow_absent_workers };
    run_on_cluster(&request(&args.job, &args.table, work), &args.job, cluster)
}

/// The job needs no client, so a signal only detaches from it.
fn run_on_cluster(request: &JobRequest, args: &JobArgs, cluster: &Cluster) -> Result<Report, Stop> {
    let (client, name) = (cluster.client(args.patience)?, &request.name);
    let ending = process::run(1, async |signal| {
        console::remark(format_args!("job {name}"));
        match signal.run_until_cancelled(submit_and_follow(&client, request)).await {
            Some(Ok(summary)) => Ok(summary::report(request, &summary)),
            Some(Err(error)) => Err(allow_for_earlier_runs(error, args).into()),
            None => Err(detached(name)),
        }
    });
    ending.map_err(|stop| stop.of_job(name))
}

pub async fn submit_and_follow(client: &Client, request: &JobRequest) -> Result<Summary, Error> {
    let mut meter = Meter::new();
    let job = client.submit(request).await?;
    let summary = client.follow(job, |progress| meter.show(progress)).await?;
    meter.warn(&summary.warnings);
    Ok(summary)
}

pub fn load(args: LoadArgs, cluster: &Cluster) -> Result<Report, Stop> {
    let client = cluster.client(args.job.patience)?;
    let request = request(&args.job, &args.table, Work::Load);
    let name = &request.name;
    let ending = process::run(1, async |signal| {
        console::remark(format_args!("job {name}"));
        let files = signal.run_until_cancelled(Files::inspect(&args.paths)).await;
        let files = files.ok_or_else(Stop::interrupted)??;
        let load = async {
            let mut meter = Meter::new();
            let job = client.submit(&request).await?;
            client.load(job, &files, |progress| meter.show(progress)).await
        };
        let summary = match signal.run_until_cancelled(load).await {
            Some(summary) => summary.map_err(|error| allow_for_earlier_runs(error, &args.job))?,
            None => match timeout(CANCEL_TIME, client.cancel(name)).await {
                Ok(Ok(job)) => client.follow(job, |_| {}).await?,
                _ => return Err(detached(name)),
            },
        };
        Ok(summary::report(&request, &summary))
    });
    ending.map_err(|stop| stop.of_job(name))
}

pub fn request(args: &JobArgs, into: &str, work: Work) -> JobRequest {
    let name = args.job_id.clone().unwrap_or_else(|| {
        let now = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let day = now[..10].replace('-', "");
        format!("{day}-{:012x}", rand::random::<u64>() >> 16)
    });
    JobRequest {
        name,
        into: into.into(),
        replace: args.replace,
        patience: args.patience.unwrap_or(DEFAULT_PATIENCE),
        deadline: None,
        work,
    }
}

/// A job that the user has named may be running or committed, though this run reached no leader.
fn allow_for_earlier_runs(error: Error, args: &JobArgs) -> Error {
    match (&error, &args.job_id) {
        (Error::NoLeader { .. }, Some(name)) => error.leaving_unknown(name),
        _ => error,
    }
}

fn detached(name: &str) -> Stop {
    let message = format!(
        "interrupted, but the job may still commit; `lazyjoin job {name}` shows it, and \
         `lazyjoin cancel {name}` stops it"
    );
    Stop::new(Exit::Unknown, message)
}

pub async fn show(client: &Client, name: &str, file: Option<&Path>) -> Result<Report, Stop> {
    let mut report = describe(&client.job(name).await?);
    if let Some(file) = file {
        let overview = client.overview(Some(name.into())).await?;
        if overview.story.is_none() {
            return Err(Stop::bad_input(format!(
                "job `{name}` is not a join, so it has no report"
            )));
        }
        let failed = |error| Stop::failed(format!("cannot write `{}`: {error}", file.display()));
        std::fs::write(file, lazyjoin_web::report(&overview)).map_err(failed)?;
        report.text = format!("{}\nsaved a report as {}", report.text.trim_end(), file.display());
        report.json["report"] = json!(file.to_string_lossy());
    }
    Ok(report)
}

pub async fn cancel(client: &Client, name: &str) -> Result<Report, Stop> {
    let job = client.cancel(name).await.map_err(|error| Stop::from(error).of_job(name))?;
    let table = &job.request.into;
    let (state, why) = match job.state {
        JobState::Ended(Outcome::Failed(_)) => return Ok(describe(&job)),
        JobState::Ended(Outcome::Committed(_)) => {
            ("committed", format!("has committed table `{table}`"))
        }
        JobState::Running(_) => {
            let advice = format!("`lazyjoin job {name}` shows how it ends");
            ("running", format!("is publishing `{table}`, which cannot be taken back; {advice}"))
        }
    };
    let stop = Stop::failed(format!("too late: job `{name}` {why}"));
    Err(Stop { state, kind: "too_late", ..stop }.of_job(name))
}

/// The first line of the text is `job NAME: STATE`.
pub fn describe(job: &JobStatus) -> Report {
    let request = &job.request;
    let (state, detail) = match &job.state {
        JobState::Running(progress) => ("running", running(request, progress)),
        JobState::Ended(Outcome::Committed(summary)) => {
            ("committed", summary::report(request, summary))
        }
        JobState::Ended(Outcome::Failed(failure)) => {
            let text = format!("{failure}\nnothing was published");
            let json = json!({ "error": failure.to_string(), "error_kind": failure.kind() });
            (state_after(failure), Report { text, json })
        }
    };
    let mut json = summary::job_json(request, state);
    summary::extend(&mut json, detail.json);
    Report { text: format!("job {}: {state}\n{}", request.name, detail.text), json }
}

fn running(request: &JobRequest, progress: &Progress) -> Report {
    let mut text = format!("making `{}`: {}", request.into, progress::describe(progress));
    text.extend(progress.warnings.iter().map(|warning| format!("\nwarning: {warning}")));
    Report { text, json: progress::json(progress) }
}
