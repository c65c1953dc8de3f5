//! The commands that start a job on a cluster (`join`, `sql`, `attach`, `load`), and `jobs`, `job` and
//! `cancel`.

use std::path::Path;
use std::time::{Duration, SystemTime};

use lazyjoin_client::{Client, Error, Files, Timeouts, first_request_timeouts};
use lazyjoin_model::{
    AttachOptions, Checksum, Cuts, Failure, JobRequest, JoinRequest, Outcome, Summary, Work,
};
use lazyjoin_protocol::client::{JobState, JobStatus, ListedJob, ListedState, Phase, Progress};
use serde_json::json;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::args::{AttachArgs, JobArgs, LoadArgs, Resources, RunArgs};
use crate::cluster::Cluster;
use crate::file_lists::{self, FileLists};
use crate::outcome::{CliError, CliResult, Exit, Report, state_after};
use crate::progress::{self, ProgressDisplay};
use crate::sql::Compilation;
use crate::submission::{Submission, source};
use crate::units::{count, date, size};
use crate::{console, process, summary};

/// How long someone who pressed Ctrl-C is kept waiting while their load is cancelled.
const CANCEL_TIME: Duration = Duration::from_secs(3);
const DEFAULT_STALL_TIMEOUT: Duration = Duration::from_secs(120);

pub fn join(
    join: JoinRequest,
    lookup_bytes: Option<u64>,
    args: &RunArgs,
    cluster: &Cluster,
) -> CliResult {
    if args.resources != Resources::default() {
        return Err(CliError::bad_input(
            "--memory, --scratch and --threads are for a join without a cluster; on a cluster, \
             give them to `lazyjoin worker`",
        ));
    }
    for name in [&join.tables.left, &join.tables.right].into_iter().chain(&args.into) {
        source(name)?;
    }
    let (is_query, lists) = (join.is_query(), FileLists::of(&join)?);
    let request = join_request(args, join);
    let (copies_across, write) = (args.copies.copies_across, args.write.on_cluster(&request.into)?);
    let request = JobRequest {
        copies_across,
        write,
        is_sole_writer: args.sole_writer,
        refresh: args.refresh,
        trusts_reads_within: args.trust_reads_within,
        cuts: args
            .cut_like
            .map_or(if args.keep_cuts { Cuts::Kept } else { Cuts::Forgotten }, Cuts::Like),
        ..request
    };
    let marks = args.input.marks();
    let client =
        cluster.client(args.job.stall_timeout.filter(|_| !args.dry_run))?.with_marks(marks);
    let request = &JobRequest { deadline: args.deadline, priority: args.priority, ..request };
    let timeouts = if args.dry_run { Timeouts::DEFAULT } else { first_request_timeouts(request) };
    let query = is_query.then(|| Compilation::new(&client, request, timeouts, marks, lookup_bytes));
    let replaced_version = args.replaces_version.as_deref();
    let mut submission = Submission { client: &client, request, lists, query, replaced_version };
    process::run(1, async |signal| {
        let outcome = if args.dry_run {
            let report = signal.run_until_cancelled(submission.forecast()).await;
            report.unwrap_or_else(|| Err(CliError::interrupted()))
        } else {
            let submit = submission.submit(|error| allow_for_earlier_runs(error, &args.job));
            run_on_cluster(&client, request, &args.job, submit, &signal).await
        };
        if let Some(query) = &mut submission.query {
            let patience = if signal.is_cancelled() { CANCEL_TIME } else { request.stall_timeout };
            timeout(patience, query.drop_temporary_tables()).await.ok();
        }
        let names = submission.query.iter().flat_map(Compilation::table_names);
        let outcome = outcome.map(|it| it.with_table_names(names)).map_err(file_lists::reword);
        if !request.is_printed() || args.dry_run {
            return outcome;
        }
        outcome?;
        let rows =
            crate::printing::report(&client, &request.into, request.stall_timeout, args.arrow);
        let report = signal.run_until_cancelled(rows).await;
        // If this fails, the leader drops the table later.
        timeout(CANCEL_TIME, client.drop_table(&request.into)).await.ok();
        report.unwrap_or_else(|| Err(CliError::interrupted()))
    })
}

/// With no `--into`, its table is the temporary one for rows that are printed.
pub fn join_request(args: &RunArgs, join: JoinRequest) -> JobRequest {
    let request = request(&args.job, "", Work::Join(join));
    let into = args.into.clone().unwrap_or_else(|| JobRequest::printed_table(&request.name));
    JobRequest { into, ..request }
}

pub fn attach(args: AttachArgs, cluster: &Cluster) -> CliResult {
    let options = AttachOptions {
        min_copies: args.min_copies,
        min_workers: args.min_workers.unwrap_or(0),
        accepted_inputs: args.accept_input,
        accepted_deletions: args.accept_deletions,
        allows_absent: args.allow_absent_workers,
        marks: args.input.marks(),
        replicates: args.replicate,
        ..AttachOptions::default()
    };
    let work = Work::Attach { folder: args.subdir, options };
    let client = cluster.client(args.job.stall_timeout)?;
    let request = &request(&args.job, &args.table, work);
    process::run(1, async |signal| {
        let submit = async {
            client.submit(request).await.map_err(|it| allow_for_earlier_runs(it, &args.job))
        };
        run_on_cluster(&client, request, &args.job, submit, &signal).await
    })
}

/// Submits a job and follows it. The job goes on without its client, so a signal only detaches.
async fn run_on_cluster(
    client: &Client,
    request: &JobRequest,
    args: &JobArgs,
    submit: impl Future<Output = CliResult<JobStatus>>,
    signal: &CancellationToken,
) -> CliResult {
    let name = &request.name;
    console::stderr(format_args!("job {name}"));
    let run = async {
        let summary = follow(client, submit.await?)
            .await
            .map_err(|error| allow_for_earlier_runs(error, args))?;
        Ok(summary::report(request, &summary))
    };
    let outcome = signal.run_until_cancelled(run).await.unwrap_or_else(|| Err(detached(name)));
    outcome.map_err(|error| error.of_job(name))
}

pub async fn submit_and_follow(client: &Client, request: &JobRequest) -> Result<Summary, Error> {
    follow(client, client.submit(request).await?).await
}

async fn follow(client: &Client, job: JobStatus) -> Result<Summary, Error> {
    let mut display = ProgressDisplay::new();
    let summary = client.follow(job, |progress| display.show(progress)).await?;
    display.warn(&summary.warnings);
    Ok(summary)
}

/// A load needs its client for the upload, so here a signal cancels the job.
pub fn load(args: LoadArgs, cluster: &Cluster) -> CliResult {
    let client = cluster.client(args.job.stall_timeout)?;
    let request = request(&args.job, &args.table, Work::Load { digest: Checksum::default() });
    let request = JobRequest { copies_across: args.copies.copies_across, ..request };
    let name = &request.name;
    let outcome = process::run(1, async |signal| {
        console::stderr(format_args!("job {name}"));
        let files =
            signal.run_until_cancelled(Files::inspect(&args.paths, args.input.marks())).await;
        let files = files.ok_or_else(CliError::interrupted)??;
        let request = JobRequest { work: files.work(), ..request.clone() };
        let left_out = Vec::from_iter(files.left_out.warning());
        ProgressDisplay::new().warn(&left_out);
        let load = async {
            let mut display = ProgressDisplay::new();
            let job = client.submit(&request).await?;
            client.load(job, &files, |progress| display.show(progress)).await
        };
        let mut summary = match signal.run_until_cancelled(load).await {
            Some(summary) => summary.map_err(|error| allow_for_earlier_runs(error, &args.job))?,
            None => match timeout(CANCEL_TIME, client.cancel_own(&request)).await {
                Ok(Ok(job)) => client.follow(job, |_| {}).await?,
                Ok(Err(taken @ Error::Failed(Failure::JobNameTaken(_)))) => {
                    return Err(taken.leaving_unknown(name).into());
                }
                _ => return Err(detached(name)),
            },
        };
        summary.warnings.extend(left_out);
        Ok(summary::report(&request, &summary))
    });
    outcome.map_err(|error| error.of_job(name))
}

/// Builds a job's request. Without `--job-id`, its name is the date and 48 random bits.
pub fn request(args: &JobArgs, into: &str, work: Work) -> JobRequest {
    let name = args.job_id.clone().unwrap_or_else(|| {
        let now = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let day = now[..10].replace('-', "");
        format!("{day}-{:012x}", rand::random::<u64>() >> 16)
    });
    let stall_timeout = args.stall_timeout.unwrap_or(DEFAULT_STALL_TIMEOUT);
    JobRequest {
        replace: args.replace,
        is_name_generated: args.job_id.is_none() || args.generated_job_id,
        ..JobRequest::new(name, into.into(), stall_timeout, work)
    }
}

/// With `--job-id`, an earlier run may have submitted the same job. So if this run reaches no
/// leader, the outcome is unknown and not a failure.
fn allow_for_earlier_runs(error: Error, args: &JobArgs) -> CliError {
    match (&error, &args.job_id) {
        (Error::NoLeader { .. }, Some(name)) => error.leaving_unknown(name).into(),
        _ => error.into(),
    }
}

fn detached(name: &str) -> CliError {
    let message = format!(
        "interrupted, but the job may still commit; `lazyjoin job {name}` shows it, and \
         `lazyjoin cancel {name}` stops it"
    );
    CliError::new(Exit::Unknown, message)
}

pub async fn list(client: &Client, limit: u32) -> CliResult {
    let (mut lines, mut objects) = (Vec::new(), Vec::new());
    for ListedJob { name, kind, into, started_at, state } in client.jobs(limit).await? {
        let (state, detail, fields) = match state {
            ListedState::Running { fraction } => {
                ("running", format!("{:.0}%", 100.0 * fraction), json!({ "fraction": fraction }))
            }
            ListedState::Committed { rows, bytes } => {
                let detail = format!("{}, {}", count(rows, "row"), size(bytes));
                ("committed", detail, json!({ "rows": rows, "bytes": bytes }))
            }
            ListedState::Failed { error_kind } => {
                ("failed", error_kind.clone(), json!({ "error_kind": error_kind }))
            }
            ListedState::Unknown => ("unknown", String::new(), json!({})),
            ListedState::Cancelled => ("cancelled", String::new(), json!({})),
        };
        let started = started_at.map(date);
        let mut json = json!({ "job": name, "kind": kind, "table": into, "state": state, "started_at": started });
        summary::extend(&mut json, fields);
        objects.push(json);
        lines.push([name, kind, into, started.unwrap_or_else(|| "-".into()), state.into(), detail]);
    }
    let text = console::table(["job", "kind", "table", "started", "state", "detail"], 6, lines);
    Ok(Report { text, json: json!({ "jobs": objects }) })
}

pub async fn show(client: &Client, name: &str, file: Option<&Path>) -> CliResult {
    let mut report = describe(&client.job(name).await?);
    if let Some(file) = file {
        let overview = client.overview(Some(name.into())).await?;
        if overview.details.is_none() {
            return Err(CliError::bad_input(format!(
                "job `{name}` is not a join, so it has no report"
            )));
        }
        let failed =
            |error| CliError::failed(format!("cannot write `{}`: {error}", file.display()));
        std::fs::write(file, lazyjoin_web::report(&overview)).map_err(failed)?;
        report.text = format!("{}\nsaved a report as {}", report.text.trim_end(), file.display());
        report.json["report"] = json!(file.to_string_lossy());
    }
    Ok(report)
}

pub async fn cancel(client: &Client, name: &str, is_forced: bool) -> CliResult {
    let job = if is_forced { client.abandon(name).await } else { client.cancel(name).await };
    let job = job.map_err(|error| CliError::from(error).of_job(name))?;
    let table = &job.request.into;
    if let Some(doubt) = job.doubt() {
        let stopped = CliError::failed(format!("job `{name}` has stopped"));
        return Err(stopped.leaving_unknown(&doubt).of_job(name));
    }
    let (state, why) = match job.state {
        JobState::Ended(Outcome::Failed(_)) => return Ok(describe(&job)),
        JobState::Ended(Outcome::Unknown(reason)) => {
            return Err(CliError::from(Error::Abandoned(reason).leaving_unknown(name)).of_job(name));
        }
        JobState::Ended(Outcome::Committed(_)) => {
            ("committed", format!("has committed table `{table}`"))
        }
        JobState::Running(progress) => {
            let advice = format!(
                "`lazyjoin job {name}` shows how it ends, and --force ends it with its outcome unknown"
            );
            let is_looking = progress.phase == Phase::Waiting;
            let deed = if is_looking { "may have published" } else { "is publishing" };
            ("running", format!("{deed} `{table}`, which cannot be taken back; {advice}"))
        }
    };
    let error = CliError::failed(format!("too late: job `{name}` {why}"));
    Err(CliError { state, kind: "too_late", ..error }.of_job(name))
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
            let doubt = job.doubt();
            let (state, verdict) = match failure.leaves_name_open() || job.is_table_unasked {
                true if *failure == Failure::Upgraded => ("unknown", "a repeat may still commit"),
                true => ("unknown", "only the table can tell what an earlier run has published"),
                false => doubt
                    .as_deref()
                    .map_or((state_after(failure), "nothing was published"), |it| ("unknown", it)),
            };
            let text = format!("{failure}\n{verdict}");
            let error = doubt.map_or(failure.to_string(), |it| format!("{failure}; {it}"));
            let json = json!({ "error": error, "error_kind": failure.kind() });
            (state, Report { text, json })
        }
        JobState::Ended(Outcome::Unknown(reason)) => {
            let text = Error::Abandoned(reason.clone()).to_string();
            let json = json!({ "error": text, "error_kind": "outcome_unknown" });
            ("unknown", Report { text, json })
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
