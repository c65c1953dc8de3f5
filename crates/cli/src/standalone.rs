//! A join with no cluster: one coordinator and one worker inside this process.
//!
//! The inputs are attached where they lie, and the worker's store is beside the output, so no
//! file is copied on the way in or out.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use lazyjoin_client::{Client, Error, Staging};
use lazyjoin_coordinator::Coordinator;
use lazyjoin_model::{
    Failure, JobRequest, JoinRequest, Location, Side, Sides, Table, Url, Work, is_hidden,
};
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

    let standalone = Standalone { request, join, inputs, allowance, is_dry_run: args.dry_run };
    match Url::is_meant_by(&args.into) {
        true => standalone.join_into_s3(),
        false => standalone.join_into_folder(out),
    }
}

struct Standalone {
    /// As the user gave it, with paths where a cluster has tables.
    request: JobRequest,
    join: JoinRequest,
    inputs: Sides<Input>,
    allowance: Allowance,
    is_dry_run: bool,
}

impl Standalone {
    fn join_into_folder(&self, out: &Path) -> Result<Report, Stop> {
        // It outlives the runtime, so that no thread is still writing in it when it is removed.
        let mut staging = None;
        self.allowance.run(async |signal| {
            let staging =
                staging.insert(Staging::beside(out, self.request.replace).map_err(explain_output)?);
            let workspace = staging.workspace();
            let work = async |client: &Client| {
                let work = self.attach_inputs(client).await?;
                let report = self.run(client, &self.inner_job(RESULT_TABLE, work)).await?;
                if self.is_dry_run {
                    return Ok((report, None));
                }
                Ok((report, Some(client.table(RESULT_TABLE).await?.0)))
            };
            let joined = signal.run_until_cancelled(with_nodes(&workspace, &self.allowance, work));
            let (report, table) = joined.await.ok_or_else(Stop::interrupted)??;
            if let Some(table) = table {
                gather(&table, staging)
                    .map_err(|cause| Error::Write { path: out.into(), cause })?;
                staging.publish().map_err(explain_output)?;
            }
            Ok(report)
        })
    }

    /// The job keeps the user's name, which the Delta log records.
    fn join_into_s3(&self) -> Result<Report, Stop> {
        let request = &self.request;
        let table = Url::parse(&request.into).map_err(Error::from)?;
        let workspace = tempfile::Builder::new().prefix("lazyjoin-").tempdir();
        let workspace =
            workspace.map_err(|cause| Error::Write { path: std::env::temp_dir(), cause })?;
        self.allowance.run(async |signal| {
            let work = async |client: &Client| {
                let jobs = async {
                    let work = self.attach_inputs(client).await?;
                    self.run(client, &JobRequest { work, ..request.clone() }).await
                };
                let stop = match signal.run_until_cancelled(jobs).await {
                    Some(Ok(report)) => return Ok(report),
                    Some(Err(stop)) => stop,
                    None => Stop::interrupted(),
                };
                let summary = delta::settle(client, &request.name, &table, stop).await?;
                Ok(summary::report(request, &summary))
            };
            with_nodes(workspace.path(), &self.allowance, work).await
        })
    }

    /// Returns the work of joining them.
    async fn attach_inputs(&self, client: &Client) -> Result<Work, Stop> {
        let tables = Sides::from_fn(|side| side.to_string());
        for side in Side::BOTH {
            let folder = self.inputs[side].from_root.clone();
            let attach =
                self.inner_job(&tables[side], Work::Attach { folder, allows_absent: false });
            let attached = jobs::submit_and_follow(client, &attach).await;
            attached.map_err(|error| explain(error, &self.inputs))?;
        }
        Ok(Work::Join(JoinRequest { tables, ..self.join.clone() }))
    }

    /// Reports on the job in the user's terms.
    async fn run(&self, client: &Client, job: &JobRequest) -> Result<Report, Stop> {
        let explain = |error| explain(error, &self.inputs);
        if self.is_dry_run {
            return forecast::report(&self.request, &client.forecast(job).await.map_err(explain)?);
        }
        let summary = jobs::submit_and_follow(client, job).await.map_err(explain)?;
        Ok(summary::report(&self.request, &summary))
    }

    fn inner_job(&self, table: &str, work: Work) -> JobRequest {
        let name = format!("{table}-{:016x}", rand::random::<u64>());
        JobRequest { name, into: table.into(), work, ..self.request.clone() }
    }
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

    /// Whether this input lies under `real`, or is searched as far down as that.
    fn overlaps(&self, real: &Path) -> bool {
        let input = Path::new("/").join(&self.from_root);
        let is_searched = |below: &Path| !below.iter().any(|it| is_hidden(&it.to_string_lossy()));
        input.starts_with(real) || real.strip_prefix(&input).is_ok_and(is_searched)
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
    match [&inputs.left, &inputs.right].into_iter().find(|input| input.overlaps(&real)) {
        Some(input) => Err(Stop::bad_input(format!(
            "replacing `{}` would delete files of the input `{}`; choose another --into",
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
