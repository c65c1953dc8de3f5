//! A join with no cluster, which runs one coordinator and one worker inside this process.
//!
//! It is the same join as on a cluster: both inputs are attached as tables, and joined into a
//! third. The inputs stay where they lie, and the worker's store is beside the output folder, so
//! the result's files are only renamed into place, once the small ones are merged.

use std::cell::{Cell, RefCell};
use std::fs;
use std::hash::{Hash, Hasher};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use lazyjoin_client::{Client, Error, Part, Staging, Timeouts};
use lazyjoin_coordinator::Coordinator;
use lazyjoin_model::{
    AttachOptions, Binding, Checksum, Failure, JobRequest, JoinRequest, Location, Marks,
    PartitionValues, Reason, RefreshKind, Refreshed, Side, Sides, StoreKind, Summary, Table, Url,
    Work, WriteOptions, is_hidden,
};
use lazyjoin_rows::{FormatCheck, Glob, GlobMatch, Roots};
use lazyjoin_sql::{SqlError, TableName};
use lazyjoin_storage::{ListedFile, find_local_delta, find_local_iceberg};
use lazyjoin_wire::Security;
use lazyjoin_worker::Worker;
use tokio_util::sync::CancellationToken;
use tracing::Level;
use xxhash_rust::xxh3::Xxh3;

use crate::args::RunArgs;
use crate::folder_jobs::FolderJobs;
use crate::local::wait_for_workers;
use crate::node::WorkerResources;
use crate::outcome::{CliError, CliResult, Report};
use crate::progress::ProgressDisplay;
use crate::sql::{Compilation, Source};
use crate::write_args::{LocalOutput, local_url};
use crate::{delta, dry_run, jobs, printing, process, summary};

const ANY_PORT: &str = "127.0.0.1:0";
const UNCOMPARED: &str =
    "this job committed earlier, but whether its inputs are still the same is not known";
const RESULT_TABLE: &str = "result";

pub fn join(join: JoinRequest, lookup_bytes: Option<u64>, args: &RunArgs) -> CliResult {
    if args.copies.copies_across.is_some() {
        return Err(CliError::bad_input(
            "--copies-across is for a cluster; a join without one writes a single copy",
        ));
    }
    let paths = join.inputs().filter(|_| !join.is_query());
    let inputs = paths.map(|path| Input::find(path)).collect::<CliResult<Vec<_>>>()?;
    let request = jobs::join_request(args, join.clone());
    let out = &PathBuf::from(&request.into);
    let output = args.write.with_no_cluster(&request.into, args.refresh)?;
    let replaces = (args.job.replace || args.refresh) && matches!(output, LocalOutput::Folder(_));
    let replaced = replaces.then(|| out.to_owned());
    inputs.iter().try_for_each(|input| input.refuse_to_replace(replaced.as_deref()))?;
    process::start_logging(Level::ERROR, process::LogFormat::Text)?;
    let resources = WorkerResources::of_one_job(args.resources);
    let request = JobRequest {
        deadline: args.deadline,
        is_sole_writer: args.sole_writer,
        refresh: args.refresh,
        ..request
    };

    let (is_dry_run, fingerprint) = (args.dry_run, Cell::default());
    let standalone = Standalone {
        shown: request.work.clone().into(),
        request,
        join,
        inputs: inputs.into(),
        replaced,
        lookup_bytes,
        marks: args.input.marks(),
        resources,
        is_dry_run,
        fingerprint,
        binding: Cell::default(),
        input_warnings: RefCell::default(),
    };
    match output {
        _ if standalone.request.is_printed() => standalone.print(args.arrow),
        LocalOutput::Table(table, write) => standalone.join_into_table(&table, write),
        LocalOutput::Folder(write) => standalone.join_into_folder(out, write),
    }
}

fn temporary_workspace() -> Result<tempfile::TempDir, Error> {
    let private = std::fs::Permissions::from_mode(0o700);
    let workspace = tempfile::Builder::new().prefix("lazyjoin-").permissions(private).tempdir();
    workspace.map_err(|cause| Error::Write { path: std::env::temp_dir(), cause })
}

struct Standalone {
    /// The request as the user gave it, with paths where a cluster would have tables.
    request: JobRequest,
    join: JoinRequest,
    /// A query's are found as it is compiled. So is its plan, which a dry run has to show.
    inputs: RefCell<Vec<Input>>,
    shown: RefCell<Work>,
    /// The folder that the result may replace.
    replaced: Option<PathBuf>,
    lookup_bytes: Option<u64>,
    marks: Marks,
    resources: WorkerResources,
    is_dry_run: bool,
    /// Tells a retry into a folder from another job of its name. It is known once the inputs are attached.
    fingerprint: Cell<u64>,
    /// Known once a statement that changes a table is compiled.
    binding: Cell<Option<Binding>>,
    /// Those of the attaches, which have been shown, and belong in the summary too.
    input_warnings: RefCell<Vec<String>>,
}

enum Ended {
    Committed(Box<Summary>),
    /// The report of a dry run.
    Forecast(Report),
}

impl Standalone {
    fn join_into_folder(&self, out: &Path, write: WriteOptions) -> CliResult {
        // The staging folder outlives the runtime, so no thread is still writing when it is
        // removed.
        let mut staging = None;
        self.resources.run(async |signal| {
            let earlier = FolderJobs::read(out)?;
            let is_repeat = earlier.has(&self.request);
            let staging = Staging::beside(out, earlier.yields_to(&self.request) || is_repeat)
                .map(|it| &*staging.insert(it));
            let staging = staging.map_err(explain_output)?;
            let staged = async {
                match write.partition_by.is_empty() {
                    _ if is_repeat => {
                        let attach = async |client: &Client| self.folder_job(client, &write).await;
                        with_nodes(&staging.workspace(), &self.resources, attach).await?;
                        self.report_repeat(&earlier)
                    }
                    true => self.stage_segments(staging, write).await,
                    false => self.stage_partitions(staging, write).await,
                }
            };
            let report = signal.run_until_cancelled(staged).await;
            let mut report = match report.unwrap_or_else(|| Err(CliError::interrupted())) {
                Err(error) if is_repeat => return Err(error.leaving_unknown(UNCOMPARED)),
                report => report?,
            };
            let (kind, reason) = (RefreshKind::Full, Reason::PlainFolder.to_string());
            let refresh = self.request.refresh.then_some(Refreshed { kind, reason });
            report.text.extend(summary::refresh_line(&refresh));
            summary::extend(&mut report.json, summary::refresh_json(&refresh));
            if self.is_dry_run || is_repeat {
                return Ok(report);
            }
            let published = signal.run_until_cancelled(self.publish(staging, out, report));
            published.await.ok_or_else(CliError::interrupted)?
        })
    }

    /// Publishes the result unless a job of its name has done so meanwhile. It waits only before the
    /// rename, so an interruption means that nothing was published.
    async fn publish(&self, staging: &Staging, out: &Path, report: Report) -> CliResult {
        let rows = report.json["rows"].as_u64().expect("a summary has its rows");
        let matches = serde_json::from_value(report.json["matches"].clone()).unwrap_or_default();
        loop {
            let lock = FolderJobs::lock(out).await.map_err(|cause| self.unwritable(cause))?;
            let earlier = FolderJobs::read(out)?;
            if earlier.has(&self.request) {
                return self.report_repeat(&earlier);
            }
            let replaces = lock.is_some() && earlier.yields_to(&self.request);
            earlier
                .pass_on(&self.request, self.fingerprint.get(), rows, matches, &staging.contents())
                .map_err(|cause| self.unwritable(cause))?;
            match if replaces { staging.publish() } else { staging.publish_as_new() } {
                // Another job has made the folder just now, so its record has yet to be read.
                Err(Error::OutputExists(_)) if lock.is_none() && out.is_dir() => {}
                outcome => return outcome.map(|()| report).map_err(explain_output),
            }
        }
    }

    fn report_repeat(&self, earlier: &FolderJobs) -> CliResult {
        let summary = earlier.repeated_by(&self.request, self.fingerprint.get())?;
        Ok(summary::report(&self.request, &summary))
    }

    /// Attaches the inputs, notes the fingerprint, and returns the job that joins them for a folder.
    async fn folder_job(&self, client: &Client, write: &WriteOptions) -> CliResult<JobRequest> {
        let (work, tables) = self.attach_inputs(client).await?;
        if !self.request.is_name_generated {
            let mut hasher = Xxh3::new();
            self.join.hash_arguments(&write.partition_by, &mut hasher);
            for table in tables {
                client.table(&table).await?.0.digest().hash(&mut hasher);
            }
            self.fingerprint.set(hasher.finish());
        }
        Ok(self.inner_job(RESULT_TABLE, work))
    }

    /// Joins into a table of the worker's, and moves its segments into the staging folder.
    async fn stage_segments(&self, staging: &Staging, write: WriteOptions) -> CliResult {
        let work = async |client: &Client| {
            let job = self.folder_job(client, &write).await?;
            Ok(match self.run(client, &job).await? {
                Ended::Forecast(report) => Err(report),
                Ended::Committed(summary) => Ok((summary, client.table(RESULT_TABLE).await?.0)),
            })
        };
        let (summary, table) = match with_nodes(&staging.workspace(), &self.resources, work).await?
        {
            Ok(joined) => joined,
            Err(forecast) => return Ok(forecast),
        };
        let joined_at = Instant::now();
        move_segments(&table, staging).map_err(|cause| self.unwritable(cause))?;
        let merged =
            staging.finish(&table, write.file_bytes, self.resources.file_threads()).await?;
        let summary = Summary { files: merged.files as u64, bytes: merged.bytes, ..*summary };
        Ok(self.report_staged(summary, joined_at, merged.warnings))
    }

    /// Adds to the join's summary what this process has done since, and shows the new warnings.
    fn report_staged(
        &self,
        mut summary: Summary,
        joined_at: Instant,
        warnings: Vec<String>,
    ) -> Report {
        let shown = summary.warnings.len();
        summary.warnings.extend(warnings);
        let millis = summary.phases.commit_millis + joined_at.elapsed().as_millis() as u64;
        summary.note_time(millis, SystemTime::now().into(), self.request.deadline);
        ProgressDisplay::new().warn(&summary.warnings[shown..]);
        summary::report(&self.request, &summary)
    }

    /// Has the worker write partitioned files in the workspace, as it would for a table format, and
    /// moves those that it lists into the staging folder.
    async fn stage_partitions(&self, staging: &Staging, write: WriteOptions) -> CliResult {
        let folder = local_url(&staging.workspace().join("files"))?;
        let mut parts = Vec::new();
        let work = async |client: &Client| {
            let job = self.folder_job(client, &write).await?;
            let ended = self
                .run(client, &JobRequest { into: folder.to_string(), write, ..job.clone() })
                .await?;
            // A folder with no file would not even tell its readers the columns.
            if matches!(&ended, Ended::Committed(summary) if summary.files == 0) {
                let dry_run = JobRequest { name: RESULT_TABLE.into(), ..job };
                parts.push(staging.write_empty_part(&client.forecast(&dry_run).await?.result)?);
            }
            Ok(ended)
        };
        let summary = match with_nodes(&staging.workspace(), &self.resources, work).await? {
            Ended::Committed(summary) => *summary,
            Ended::Forecast(report) => return Ok(report),
        };
        let joined_at = Instant::now();
        let path = |url: &Url| Path::new("/").join(url.key());
        let list =
            fs::read_to_string(path(summary.file_list.as_ref().expect("the files are listed")));
        for (index, line) in list.map_err(|cause| self.unwritable(cause))?.lines().enumerate() {
            let file: ListedFile = serde_json::from_str(line).map_err(CliError::failed)?;
            let part = staging.partitioned_part(&PartitionValues::of_path(&file.path), index)?;
            fs::rename(path(&folder.join(&file.path)), &part)
                .map_err(|cause| self.unwritable(cause))?;
            let ListedFile { rows, bytes, checksum, .. } = file;
            let checksum = Checksum(u64::from_str_radix(&checksum, 16).map_err(CliError::failed)?);
            parts.push(Part { path: part, rows, bytes, checksum });
        }
        staging.check(parts, summary.rows, self.resources.file_threads()).await?;
        let (redundancy, file_list) = (Some(lazyjoin_model::Redundancy::OneCopy), None);
        Ok(self.report_staged(Summary { redundancy, file_list, ..summary }, joined_at, Vec::new()))
    }

    /// Joins into a table in object storage or on a local disk. The job has the user's name, because
    /// the table records it.
    fn join_into_table(&self, table: &Url, write: WriteOptions) -> CliResult {
        let request = JobRequest { into: table.to_string(), write, ..self.request.clone() };
        let (workspace, names) = (temporary_workspace()?, RefCell::new(Vec::new()));
        self.resources.run(async |signal| {
            let work = async |client: &Client| {
                let jobs = async {
                    let (work, tables) = self.attach_inputs(client).await?;
                    if let (Work::Join(run), Work::Join(shown)) = (&work, &*self.shown.borrow()) {
                        names.replace(run.inputs().cloned().zip(shown.inputs().cloned()).collect());
                    }
                    let statement_tables = if self.join.is_query() { tables } else { Vec::new() };
                    let binding = self.binding.get();
                    self.run(
                        client,
                        &JobRequest { work, statement_tables, binding, ..request.clone() },
                    )
                    .await
                };
                let ended = signal.run_until_cancelled(jobs).await;
                let summary = match ended.unwrap_or_else(|| Err(CliError::interrupted())) {
                    Ok(Ended::Forecast(report)) => return Ok(report),
                    Ok(Ended::Committed(summary)) => Ok(*summary),
                    Err(error) if self.is_dry_run => return Err(error),
                    Err(error) => delta::resolve_outcome(client, &request, table, error).await,
                };
                delta::delete_orphans(
                    client,
                    &request.name,
                    summary.is_err() || signal.is_cancelled(),
                )
                .await;
                Ok(summary::report(
                    &JobRequest { write: request.write.clone(), ..self.request.clone() },
                    &summary?,
                ))
            };
            let writing = delta::Writing::default();
            let watched = async |client: &Client| writing.around(work(client)).await;
            let outcome = with_nodes(workspace.path(), &self.resources, watched).await;
            let outcome = outcome.map(|it| it.with_table_names(names.take().into_iter()));
            outcome.map_err(|error| writing.explain(&request.name, table, error))
        })
    }

    /// Runs a statement into a table of the worker's, and reads that.
    fn print(&self, as_arrow: bool) -> CliResult {
        let workspace = temporary_workspace()?;
        self.resources.run(async |signal| {
            let work = async |client: &Client| {
                let job = self.inner_job(RESULT_TABLE, self.compile(client).await?.0);
                match self.run(client, &job).await? {
                    Ended::Forecast(report) => Ok(report),
                    Ended::Committed(_) => {
                        printing::report(client, RESULT_TABLE, job.stall_timeout, as_arrow).await
                    }
                }
            };
            let report =
                signal.run_until_cancelled(with_nodes(workspace.path(), &self.resources, work));
            report.await.unwrap_or_else(|| Err(CliError::interrupted()))
        })
    }

    fn unwritable(&self, cause: io::Error) -> Error {
        Error::Write { path: self.request.into.clone().into(), cause }
    }

    /// Attaches the inputs. Returns the work of joining them, and their tables in the user's order.
    async fn attach_inputs(&self, client: &Client) -> CliResult<(Work, Vec<String>)> {
        if self.join.is_query() {
            return self.compile(client).await;
        }
        // A table that is joined to itself is attached once, so that both sides see one version.
        let folders = Sides::from_fn(|side| self.inputs.borrow()[side as usize].attached());
        let is_self_join = folders.left == folders.right;
        let tables =
            Sides::from_fn(|side| if is_self_join { Side::Left } else { side }.to_string());
        for side in Side::BOTH.into_iter().filter(|&side| side == Side::Left || !is_self_join) {
            let folder = folders[side].clone();
            let other_side = (side == Side::Right).then(|| tables.left.clone());
            let options = self.join.attach_options(
                |it| is_self_join || *it == self.join.tables[side],
                other_side,
                self.marks,
            );
            // The only worker is in this process, so none can be missing.
            let options = AttachOptions {
                min_copies: Some(1),
                skips_stamps: !self.request.refresh,
                ..options
            };
            let attach = self.inner_job(&tables[side], Work::Attach { folder, options });
            let attached = jobs::submit_and_follow(client, &attach).await;
            let summary = attached.map_err(|error| in_user_terms(error, &self.inputs.borrow()))?;
            self.input_warnings.borrow_mut().extend(summary.warnings);
        }
        let names = vec![tables.left.clone(), tables.right.clone()];
        Ok((Work::Join(JoinRequest { tables, ..self.join.clone() }), names))
    }

    async fn compile(&self, client: &Client) -> CliResult<(Work, Vec<String>)> {
        let locate = |path: &str, is_name: bool| {
            if is_name && !Path::new(path).exists() && !path.contains(['/', '*', ':']) {
                let name = TableName::Identifier(path.into());
                return Err(CliError::bad_input(SqlError::MissingTable(name)));
            }
            let input = Input::find(path)?;
            input.refuse_to_replace(self.replaced.as_deref())?;
            let source = Source::Folder(input.attached());
            self.inputs.borrow_mut().push(input);
            Ok(source)
        };
        let mut query = Compilation::new(
            client,
            &self.request,
            Timeouts::DEFAULT,
            self.marks,
            self.lookup_bytes,
        );
        let plan = query.plan(locate, |error| in_user_terms(error, &self.inputs.borrow())).await?;
        ProgressDisplay::new().warn(&query.warnings);
        self.binding.set(query.binding());
        self.input_warnings.replace(query.warnings.clone());
        self.shown.replace(query.in_user_terms(&plan));
        Ok((Work::Join(plan), query.tables()))
    }

    /// Runs the job or its dry run. Errors have the user's paths in place of table names.
    async fn run(&self, client: &Client, job: &JobRequest) -> CliResult<Ended> {
        let in_user_terms = |error| in_user_terms(error, &self.inputs.borrow());
        if self.is_dry_run {
            let forecast = client.forecast(job).await.map_err(in_user_terms)?;
            let shown = JobRequest { work: self.shown.borrow().clone(), ..self.request.clone() };
            return dry_run::report(&shown, &forecast).map(Ended::Forecast);
        }
        let mut summary = jobs::submit_and_follow(client, job).await.map_err(in_user_terms)?;
        summary.warnings.extend(self.input_warnings.take());
        Ok(Ended::Committed(summary.into()))
    }

    fn inner_job(&self, table: &str, work: Work) -> JobRequest {
        let name = format!("{table}-{:016x}", rand::random::<u64>());
        JobRequest { name, into: table.into(), work, refresh: false, ..self.request.clone() }
    }
}

/// Starts a coordinator and a worker, runs `work` against them, and drops them.
async fn with_nodes<T>(
    workspace: &Path,
    resources: &WorkerResources,
    work: impl AsyncFnOnce(&Client) -> CliResult<T>,
) -> CliResult<T> {
    lazyjoin_storage::declare_that_jobs_have_no_copy();
    let security = Security::ephemeral();
    let config = lazyjoin_coordinator::Config {
        build: crate::build::this(),
        listen: ANY_PORT.into(),
        advertise: None,
        peers: Vec::new(),
        data: workspace.join("coordinator"),
        one_copy: true,
        is_hosted: false,
        changed_keys_max: None,
    };
    let coordinator =
        Coordinator::start(config, security.clone()).await.map_err(CliError::failed)?;
    let coordinators = vec![coordinator.address()];
    let config = lazyjoin_worker::Config {
        build: crate::build::this(),
        listen: ANY_PORT.into(),
        advertise: None,
        coordinators: coordinators.clone(),
        data: workspace.join("worker"),
        input: Some("/".into()),
        shared: vec!["/".into()],
        memory_bytes: resources.memory_bytes,
        scratch_bytes: resources.scratch_bytes,
        threads: resources.threads,
        is_alone: true,
        bandwidth_bytes_per_second: None,
        program: None,
        machine: None,
        rack: None,
        tenure: Default::default(),
        notice: Default::default(),
        scrub: Default::default(),
    };
    let worker = Worker::start(config, security.clone()).await.map_err(CliError::failed)?;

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
        Err(error) = worker.run(never.clone()) => Err(CliError::failed(error)),
    }
}

/// Moves the result's files from the worker's store into the staging folder. The worker has already
/// synced them.
fn move_segments(table: &Table, staging: &Staging) -> io::Result<()> {
    let data = staging.workspace().join("worker");
    for (index, file) in table.files.iter().enumerate() {
        let Location::Store(segment) = file.location else {
            panic!("a join's result is made of segments");
        };
        fs::rename(
            lazyjoin_worker::segment_path(&data, segment, &file.stats),
            staging.part(index),
        )?;
    }
    Ok(())
}

/// A folder or file to join.
struct Input {
    as_given: PathBuf,
    /// The path relative to `/`, which is the worker's `--input`.
    from_root: String,
    /// Its URL, with any chosen version, if it is in a store or is a Delta or Iceberg table. Those
    /// name their files by URLs, wherever they are.
    url: Option<String>,
    /// If the input is a glob, the other fields name the folder that it starts in, and this is the
    /// rest of it.
    pattern: Option<String>,
}

impl Input {
    fn find(path: &str) -> CliResult<Input> {
        let (as_given, from_root) = (path.into(), path.to_owned());
        if Url::is_meant_by(path) {
            return Ok(Input { as_given, from_root, url: Some(path.into()), pattern: None });
        }
        if let Some((root, name)) = find_local_table(path) {
            let url = Some(Url::local(&name).map_err(Error::from)?.to_string());
            let from_root = root.to_string_lossy().trim_start_matches('/').to_owned();
            return Ok(Input { as_given, from_root, url, pattern: None });
        }
        let (path, pattern) = split_glob(path);
        let real = fs::canonicalize(path).map_err(|error| {
            CliError::bad_input(format!(
                "cannot read `{path}`: {error}; give a Parquet file or folder, or if it is a \
                 cluster's table, pass --coordinators or set LAZYJOIN_COORDINATORS"
            ))
        })?;
        // Refuse a folder inside a Delta or Iceberg table here. The worker gets the resolved path,
        // so it would miss a table that lies above a symbolic link in the given path.
        FormatCheck::within(&Roots::everywhere()).check(Path::new(path)).map_err(Error::from)?;
        let not_text =
            || CliError::bad_input(format!("the path to `{path}` is not UTF-8; rename it"));
        let from_root = real.to_str().ok_or_else(not_text)?.trim_start_matches('/').to_owned();
        Ok(Input { as_given: path.into(), from_root, url: None, pattern })
    }

    /// The folder that the worker is asked to attach.
    fn attached(&self) -> String {
        match (&self.url, &self.pattern) {
            (Some(url), _) => url.clone(),
            (_, Some(pattern)) => Path::new(&self.from_root).join(pattern).display().to_string(),
            _ => self.from_root.clone(),
        }
    }

    fn refuse_to_replace(&self, out: Option<&Path>) -> CliResult<()> {
        match out.filter(|it| it.canonicalize().is_ok_and(|real| self.overlaps(&real))) {
            Some(out) => Err(CliError::bad_input(format!(
                "replacing `{}` would delete files of the input `{}`; choose another --into",
                out.display(),
                self.as_given.display()
            ))),
            None => Ok(()),
        }
    }

    /// Whether replacing the folder `real` would delete files of this input.
    fn overlaps(&self, real: &Path) -> bool {
        let input = Path::new("/").join(&self.from_root);
        let is_searched = |below: &Path| {
            let glob = self.pattern.as_deref().and_then(|pattern| Glob::parse(pattern).ok());
            !below.iter().any(|it| is_hidden(&it.to_string_lossy()))
                && glob.is_none_or(|it| it.test(&below.to_string_lossy()) != GlobMatch::None)
        };
        input.starts_with(real) || real.strip_prefix(&input).is_ok_and(is_searched)
    }

    /// The user's spelling of one of the worker's paths, if it lies in this input.
    fn user_path(&self, file: &str) -> Option<String> {
        let rest = Path::new(file).strip_prefix(&self.from_root).ok()?;
        let path: PathBuf = self.as_given.iter().chain(rest).collect();
        Some(path.display().to_string())
    }
}

/// If `path` names a Delta or Iceberg table, returns the table's own folder, and the same name as
/// an absolute path.
fn find_local_table(path: &str) -> Option<(PathBuf, PathBuf)> {
    if let Some(name) = find_local_iceberg(path) {
        let folder = name.parent().filter(|it| it.ends_with("metadata")).and_then(Path::parent);
        let text = name.to_string_lossy();
        let without_snapshot = text.rsplit_once('@').filter(|_| !name.exists()).map(|it| it.0);
        return Some((
            folder.or(without_snapshot.map(Path::new)).unwrap_or(&name).into(),
            name.clone(),
        ));
    }
    let (root, suffix) = find_local_delta(path)?;
    let mut name = root.clone();
    name.as_mut_os_string().push(suffix);
    Some((root, name))
}

/// Cuts a glob into the deepest folder in it that exists, and the rest. Any other path stays whole.
fn split_glob(path: &str) -> (&str, Option<String>) {
    let existing = Path::new(path).ancestors().find(|it| it.exists()).unwrap_or(Path::new(""));
    let rest = Path::new(path).strip_prefix(existing).ok().and_then(Path::to_str);
    match rest.filter(|rest| Glob::split(rest).is_some()) {
        Some(rest) => {
            (existing.to_str().filter(|it| !it.is_empty()).unwrap_or("."), Some(rest.into()))
        }
        None => (path, None),
    }
}

fn explain_output(error: Error) -> CliError {
    match error {
        Error::OutputExists(out) => CliError::bad_input(format!(
            "`{}` exists; pass --replace, or choose another --into",
            out.display()
        )),
        error => error.into(),
    }
}

/// Rewrites an error with the user's paths, and without the internal workers, tables and jobs.
fn in_user_terms(error: Error, inputs: &[Input]) -> CliError {
    let user_path = |file: &str| {
        let found = inputs.iter().find_map(|input| input.user_path(file));
        found.unwrap_or_else(|| format!("/{file}"))
    };
    let failure = match error {
        Error::Failed(failure) => failure,
        // Whatever became of the job, the output is not published without it.
        Error::OutcomeUnknown { cause, .. } => return CliError::failed(cause),
        error => return CliError::failed(error),
    };
    CliError::bad_input(match failure {
        Failure::NoFiles(folder) => Error::NoFiles(user_path(&folder).into()).to_string(),
        Failure::BadObject { url, reason }
            if url.store() == StoreKind::SharedFolder && !url.scheme().is_empty() =>
        {
            format!("cannot use `{}`: {reason}", user_path(url.key()))
        }
        Failure::BadFile { file, reason, .. } => {
            format!("cannot read `{}`: {reason}; rewrite it or leave it out", user_path(&file))
        }
        Failure::NotParquet(file) => {
            return Error::from(Failure::NotParquet(user_path(&file))).into();
        }
        Failure::InTable { folder, format } => {
            return Error::from(Failure::InTable { folder: user_path(&folder), format }).into();
        }
        Failure::Marked { file, mark } => {
            let file = if Url::is_meant_by(&file) { file } else { user_path(&file) };
            return Error::from(Failure::Marked { file, mark }).into();
        }
        Failure::UnfitValue { file, reason } => {
            Failure::UnfitValue { file: user_path(&file), reason }.to_string()
        }
        Failure::BadRow { side, file, reason } => {
            Failure::BadRow { side, file: user_path(&file), reason }.to_string()
        }
        Failure::FileChanged { file, .. } => {
            format!("`{}` changed during the join; run it again", user_path(&file))
        }
        Failure::SchemasDisagree { files, reason } => {
            Failure::SchemasDisagree { files: files.map(|file| user_path(&file)), reason }
                .to_string()
        }
        failure => return Error::Failed(failure).into(),
    })
}
