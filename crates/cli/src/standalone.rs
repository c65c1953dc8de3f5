//! A join with no cluster: one coordinator and one worker inside this process.
//!
//! The inputs are attached where they lie, and the worker's store is beside the output, so no
//! file is copied on the way in or out.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use lazyjoin_client::{Client, Error, Staging};
use lazyjoin_coordinator::Coordinator;
use lazyjoin_model::{Failure, JobRequest, JoinRequest, Location, Side, Sides, Table, Url, Work};
use lazyjoin_wire::Security;
use lazyjoin_worker::Worker;
use tokio_util::sync::CancellationToken;
use tracing::Level;

use crate::args::JoinArgs;
use crate::ending::{Report, Stop};
use crate::local::wait_for_workers;
use crate::node::Allowance;
use crate::{delta, forecast, jobs, process, summary};

const ANY_PORT: &str = "127.0.0.1:0";
const RESULT_TABLE: &str = "result";

pub fn join(args: &JoinArgs) -> Result<Report, Stop> {
    let paths = args.tables();
    let inputs = Sides::try_from_fn(|side| Input::find(&paths[side]))?;
    let out = Path::new(&args.into);
    if args.job.replace {
        refuse_to_replace_inputs(out, &inputs)?;
    }
    process::start_logging(Level::ERROR, process::LogFormat::Text)?;
    let allowance = Allowance::of(args.resources, 1);
    let join = JoinRequest { tables: paths, spec: args.spec(), policy: args.placement };
    let request = jobs::request(&args.job, &args.into, Work::Join(join.clone()));
    let request = JobRequest { deadline: args.deadline, ..request };

    if Url::is_meant_by(&args.into) {
        return join_into_s3(&request, join, &inputs, &allowance, args.dry_run);
    }

    // It outlives the runtime, so that no thread is still writing in it when it is removed.
    let mut staging = None;
    allowance.run(async |signal| {
        let staging =
            staging.insert(Staging::beside(out, args.job.replace).map_err(explain_output)?);
        let workspace = staging.workspace();
        let work = async |client: &Client| {
            let inner = attach_inputs(client, &request, join, &inputs).await?;
            let explain = |error| explain(error, &inputs);
            if args.dry_run {
                return forecast::report(
                    &request,
                    &client.forecast(&inner).await.map_err(explain)?,
                )
                .map(|report| (report, None));
            }
            let summary = jobs::submit_and_follow(client, &inner).await.map_err(explain)?;
            let (table, _) = client.table(RESULT_TABLE).await?;
            Ok((summary::report(&request, &summary), Some(table)))
        };
        let joined = signal.run_until_cancelled(with_nodes(&workspace, &allowance, work)).await;
        let (report, table) = joined.ok_or_else(Stop::interrupted)??;
        if let Some(table) = table {
            gather(&table, staging).map_err(|cause| Error::Write { path: out.into(), cause })?;
            staging.publish().map_err(explain_output)?;
        }
        Ok(report)
    })
}

fn join_into_s3(
    request: &JobRequest,
    join: JoinRequest,
    inputs: &Sides<Input>,
    allowance: &Allowance,
    is_dry_run: bool,
) -> Result<Report, Stop> {
    let table = Url::parse(&request.into).map_err(Error::from)?;
    let workspace = tempfile::Builder::new().prefix("lazyjoin-").tempdir();
    let workspace =
        workspace.map_err(|cause| Error::Write { path: std::env::temp_dir(), cause })?;
    allowance.run(async |signal| {
        let work = async |client: &Client| {
            let jobs = async {
                let work = attach_inputs(client, request, join, inputs).await?.work;
                let inner = JobRequest { work, ..request.clone() };
                let explain = |error| explain(error, inputs);
                if is_dry_run {
                    return forecast::report(
                        request,
                        &client.forecast(&inner).await.map_err(explain)?,
                    );
                }
                let summary = jobs::submit_and_follow(client, &inner).await.map_err(explain)?;
                Ok(summary::report(request, &summary))
            };
            let stop = match signal.run_until_cancelled(jobs).await {
                Some(Ok(report)) => return Ok(report),
                Some(Err(stop)) => stop,
                None => Stop::interrupted(),
            };
            Ok(summary::report(request, &delta::settle(client, &request.name, &table, stop).await?))
        };
        with_nodes(workspace.path(), allowance, work).await
    })
}

/// Runs `work` against a cluster that lives only as long.
async fn with_nodes<T>(
    workspace: &Path,
    allowance: &Allowance,
    work: impl AsyncFnOnce(&Client) -> Result<T, Stop>,
) -> Result<T, Stop> {
    let security = Security::ephemeral();
    let config = lazyjoin_coordinator::Config {
        listen: ANY_PORT.into(),
        advertise: None,
        peers: Vec::new(),
        data: workspace.join("coordinator"),
        one_copy: true,
    };
    let coordinator = Coordinator::start(config, security.clone()).await.map_err(Stop::failed)?;
    let coordinators = vec![coordinator.address()];
    let config = lazyjoin_worker::Config {
        listen: ANY_PORT.into(),
        advertise: None,
        coordinators: coordinators.clone(),
        data: workspace.join("worker"),
        input: Some("/".into()),
        memory_bytes: allowance.memory_bytes,
        scratch_bytes: allowance.scratch_bytes,
        threads: allowance.threads,
        bandwidth_bytes_per_second: None,
        machine: None,
        rack: None,
    };
    let worker = Worker::start(config, security.clone()).await.map_err(Stop::failed)?;

    let client = Client::new(coordinators, security);
    let work = async {
        client.init(crate::local::START_TIME).await?;
        wait_for_workers(&client, 1).await?;
        work(&client).await
    };
    let never = CancellationToken::new();
    tokio::select! {
        outcome = work => outcome,
        () = coordinator.run(never.clone()) => unreachable!("it runs until its token is cancelled"),
        Err(error) = worker.run(never.clone()) => Err(Stop::failed(error)),
    }
}

/// Returns the job that joins them.
async fn attach_inputs(
    client: &Client,
    request: &JobRequest,
    join: JoinRequest,
    inputs: &Sides<Input>,
) -> Result<JobRequest, Stop> {
    let job = |table: String, work| JobRequest {
        name: format!("{table}-{:016x}", rand::random::<u64>()),
        into: table,
        work,
        ..request.clone()
    };
    let tables = Sides::from_fn(|side| side.to_string());
    for side in Side::BOTH {
        let folder = inputs[side].from_root.clone();
        let attach = job(tables[side].clone(), Work::Attach { folder, allows_absent: false });
        jobs::submit_and_follow(client, &attach).await.map_err(|error| explain(error, inputs))?;
    }
    Ok(job(RESULT_TABLE.into(), Work::Join(JoinRequest { tables, ..join })))
}

/// The worker has synced every segment, so a new name is all that each needs.
fn gather(table: &Table, staging: &Staging) -> io::Result<()> {
    let data = staging.workspace().join("worker");
    for (index, file) in table.files.iter().enumerate() {
        let Location::Store(segment) = file.location else {
            panic!("a join's result is made of segments");
        };
        fs::rename(
            lazyjoin_worker::segment_path(&data, segment, &file.facts),
            staging.part(index),
        )?;
    }
    Ok(())
}

/// A folder or file to join.
struct Input {
    as_given: PathBuf,
    /// How the worker, whose `--input` is the root, names it.
    from_root: String,
}

impl Input {
    fn find(path: &str) -> Result<Input, Stop> {
        if Url::is_meant_by(path) {
            return Ok(Input { as_given: path.into(), from_root: path.to_owned() });
        }
        let real = fs::canonicalize(path).map_err(|error| {
            Stop::bad_input(format!(
                "cannot read `{path}`: {error}; give a Parquet file or folder, or if it is a \
                 cluster's table, pass --coordinators or set LAZYJOIN_COORDINATORS"
            ))
        })?;
        let not_text = || Stop::bad_input(format!("the path to `{path}` is not UTF-8; rename it"));
        let from_root = real.to_str().ok_or_else(not_text)?.trim_start_matches('/').to_owned();
        Ok(Input { as_given: path.into(), from_root })
    }

    /// The user's spelling of one of the worker's paths, if it lies in this input.
    fn respell(&self, file: &str) -> Option<String> {
        let rest = Path::new(file).strip_prefix(&self.from_root).ok()?;
        let path: PathBuf = self.as_given.iter().chain(rest).collect();
        Some(path.display().to_string())
    }
}

fn refuse_to_replace_inputs(out: &Path, inputs: &Sides<Input>) -> Result<(), Stop> {
    let Ok(real) = out.canonicalize() else { return Ok(()) };
    let inside = |input: &&Input| Path::new("/").join(&input.from_root).starts_with(&real);
    match [&inputs.left, &inputs.right].into_iter().find(inside) {
        Some(input) => Err(Stop::bad_input(format!(
            "replacing `{}` would delete the input `{}`; choose another --into",
            out.display(),
            input.as_given.display()
        ))),
        None => Ok(()),
    }
}

fn explain_output(error: Error) -> Stop {
    match error {
        Error::OutputExists(out) => Stop::bad_input(format!(
            "`{}` exists; pass --replace, or choose another --into",
            out.display()
        )),
        error => error.into(),
    }
}

/// Retells an error without the workers, tables and jobs that this user never saw.
fn explain(error: Error, inputs: &Sides<Input>) -> Stop {
    let respell = |file: &str| {
        let found = Side::BOTH.into_iter().find_map(|side| inputs[side].respell(file));
        found.unwrap_or_else(|| format!("/{file}"))
    };
    let failure = match error {
        Error::Failed(failure) => failure,
        // Whatever became of the job, the output is not published without it.
        Error::OutcomeUnknown { cause, .. } => return Stop::failed(cause),
        error => return Stop::failed(error),
    };
    Stop::bad_input(match failure {
        Failure::NoFiles(folder) => Error::NoFiles(respell(&folder).into()).to_string(),
        Failure::BadFile { file, reason, .. } => {
            format!("cannot read `{}`: {reason}; mend or remove it", respell(&file))
        }
        Failure::BadRow { side, file, reason } => {
            Failure::BadRow { side, file: respell(&file), reason }.to_string()
        }
        Failure::FileChanged { file, .. } => {
            format!("`{}` changed during the join; run it again", respell(&file))
        }
        Failure::SchemasDisagree { files, reason } => {
            Failure::SchemasDisagree { files: files.map(|file| respell(&file)), reason }.to_string()
        }
        failure => return Error::Failed(failure).into(),
    })
}
