//! `lazyjoin coordinator` and `lazyjoin worker`, which run one node in the foreground until a
//! signal.
//!
//! On the first signal a worker drains: it hands over its part of running joins. A second signal,
//! or the end of `--drain-time`, stops it at once.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lazyjoin_client::Client;
use lazyjoin_coordinator::{Coordinator, StartError};
use lazyjoin_gateway::Gateway;
use lazyjoin_model::{Address, GIB, MIB, Tenure};
use lazyjoin_web::{CoordinatorSite, Server, Site, WorkerSite};
use lazyjoin_wire::Role;
use lazyjoin_worker::{MEMORY_BYTES_MIN, Worker, WorkerError};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tracing::Level;

use crate::args::{NodeArgs, Resources, WorkerArgs};
use crate::cluster::Cluster;
use crate::outcome::{CliError, CliResult, Report};
use crate::{allocator, data_format, process};

const MEMORY_BYTES_DEFAULT: u64 = 8 * GIB;
/// Twice what the rewriting of a file takes, since the allocator may still hold the worker's memory.
const FILE_THREAD_BYTES: u64 = 64 << 20;
/// By how much a process may pass `--memory`.
const EXCESS_BYTES: u64 = 64 * MIB;
/// A node is safe to kill at any moment, so one that is slow to stop is not waited for.
const STOP_TIME: Duration = Duration::from_secs(5);

pub enum ClusterKind {
    /// A cluster that an operator keeps. Without `peers`, the quorum is `--coordinators`.
    Standing { peers: Vec<Address>, changed_keys_max: Option<u64> },
    /// A cluster for one job, which has one coordinator. See [`crate::hosted`].
    Hosted { one_copy: bool },
}

pub fn coordinator(node: NodeArgs, kind: ClusterKind, cluster: &Cluster) -> CliResult {
    let is_hosted = matches!(kind, ClusterKind::Hosted { .. });
    let one_copy = matches!(kind, ClusterKind::Hosted { one_copy: true });
    let changed_keys_max = match kind {
        ClusterKind::Standing { changed_keys_max, .. } => changed_keys_max,
        ClusterKind::Hosted { .. } => None,
    };
    let peers = match kind {
        ClusterKind::Standing { peers, .. } if peers.is_empty() && cluster.is_configured() => {
            cluster.coordinators()?
        }
        ClusterKind::Standing { peers, .. } => peers,
        ClusterKind::Hosted { .. } => Vec::new(),
    };
    let security = cluster.security(Role::Node)?;
    start_logging(&node)?;
    process::keep_files_private();
    let NodeArgs { listen, advertise, data, http, .. } = node;
    if http.is_some() {
        cluster.warn_if_page_is_closed();
    }
    let mut coordinators = peers.clone();
    let config = lazyjoin_coordinator::Config {
        build: crate::build::this(),
        listen: listen.0,
        advertise,
        peers,
        data,
        one_copy,
        is_hosted,
        changed_keys_max,
    };
    data_format::open_coordinator(&config)?;
    process::run(2, async |signal| {
        let running = async {
            let coordinator = Coordinator::start(config, security.clone()).await?;
            coordinators.push(coordinator.address());
            let client = Client::new(coordinators, security.clone());
            let site = CoordinatorSite::new(coordinator.probe(), client, security);
            serve_http_during(http, site, coordinator.run(signal.clone())).await
        };
        until_stopped(running, &signal, Duration::ZERO).await
    })
}

pub fn worker(node: NodeArgs, args: WorkerArgs, cluster: &Cluster) -> CliResult {
    let tenure = if args.ephemeral { Tenure::Ephemeral } else { Tenure::Stable };
    check_input(&args, tenure)?;
    worker_with(tenure, node, args, cluster)
}

/// A worker that is forgotten unasked could have its files silently left out of an attach.
pub fn check_input(args: &WorkerArgs, tenure: Tenure) -> CliResult<()> {
    let kind = match (tenure, &args.input) {
        (Tenure::Stable, _) | (_, None) => return Ok(()),
        (Tenure::Ephemeral, _) => "an --ephemeral",
        (Tenure::Hosted, _) => "a hosted",
    };
    Err(CliError::bad_input(format!(
        "{kind} worker may vanish, so it takes no --input; keep the tables in storage that every \
         worker can read"
    )))
}

pub fn worker_with(
    tenure: Tenure,
    node: NodeArgs,
    args: WorkerArgs,
    cluster: &Cluster,
) -> CliResult {
    let (coordinators, security) = (cluster.coordinators()?, cluster.security(Role::Node)?);
    start_logging(&node)?;
    process::keep_files_private();
    data_format::open_worker(&node.data)?;
    let real_input = args.input.as_deref().and_then(real_folder);
    if let Some(input) = args.input.as_ref().filter(|_| real_input.is_none()) {
        tracing::warn!(
            "--input {} is not a folder or does not answer, so attaches will be refused until it is back",
            input.display()
        );
    }
    check_shared(&args.shared, real_input.as_deref().or(args.input.as_deref()))?;
    let resources = WorkerResources::of(args.resources, 1);
    let gateway = args.gateway.config(resources.memory_bytes, cluster)?;
    let config = lazyjoin_worker::Config {
        build: crate::build::this(),
        listen: node.listen.0,
        advertise: node.advertise,
        coordinators: coordinators.clone(),
        data: node.data,
        input: args.input,
        shared: args.shared,
        memory_bytes: resources.memory_bytes - gateway.as_ref().map_or(0, |it| it.memory_bytes),
        scratch_bytes: resources.scratch_bytes,
        threads: resources.threads,
        is_alone: false,
        bandwidth_bytes_per_second: args.bandwidth,
        machine: args.machine,
        rack: args.rack,
        tenure,
        // Somebody is waiting to start a stable worker again.
        notice: if tenure == Tenure::Ephemeral { args.drain_time } else { Duration::ZERO },
        scrub: args.scrub.config(),
        program: process::own_program(),
    };
    resources.run(async |signal| {
        let running = async {
            let worker = Worker::start(config, security.clone()).await?;
            let mut _serving = None;
            if let Some(config) = gateway {
                let address = config.listen.clone();
                let bound = Gateway::bind(config, &worker, coordinators, security.clone()).await;
                let gateway = bound.map_err(|cause| {
                    CliError::failed(format!("cannot serve --s3-listen {address}: {cause}"))
                })?;
                _serving = Some(AbortOnDropHandle::new(tokio::spawn(gateway.serve())));
            }
            let site = WorkerSite(worker.metrics(), security);
            let working = work_until_drained(worker, &signal, args.drain_time);
            Ok(serve_http_during(node.http, site, working).await??)
        };
        until_stopped(running, &signal, args.drain_time).await
    })
}

/// The path without its links, unless it is no folder or its mount does not answer.
fn real_folder(path: &Path) -> Option<PathBuf> {
    const TIME_MAX: Duration = Duration::from_secs(10);
    let ((sender, answer), path) = (std::sync::mpsc::channel(), path.to_owned());
    std::thread::spawn(move || sender.send(path.canonicalize().ok().filter(|it| it.is_dir())));
    answer.recv_timeout(TIME_MAX).ok()?
}

/// Jobs write in a shared folder, and a worker promises never to write in its `--input`.
fn check_shared(shared: &[PathBuf], input: Option<&Path>) -> CliResult<()> {
    // A folder may not be mounted yet.
    let absolute = |path: &Path| std::path::absolute(path).unwrap_or_else(|_| path.into());
    let Some(input) = input.map(absolute) else { return Ok(()) };
    let overlaps = |folder: &&PathBuf| {
        let real = real_folder(folder).unwrap_or_else(|| absolute(folder));
        real.starts_with(&input) || input.starts_with(&real)
    };
    match shared.iter().find(overlaps) {
        Some(folder) => Err(CliError::bad_input(format!(
            "--shared {} overlaps --input, in which nothing may be written; choose separate folders",
            folder.display()
        ))),
        None => Ok(()),
    }
}

async fn work_until_drained(
    worker: Worker,
    signal: &CancellationToken,
    drain_time: Duration,
) -> Result<(), WorkerError> {
    let (drain, shutdown) = (worker.drain_token(), CancellationToken::new());
    // The worker is spawned, and not awaited on the main thread. On the runtime's own threads, a
    // finished transfer wakes the dispatcher without a switch of threads.
    let working = AbortOnDropHandle::new(tokio::spawn(worker.run(shutdown.clone())));
    let stopping = async {
        signal.cancelled().await;
        drain.cancel();
        sleep(drain_time).await;
        tracing::warn!("--drain-time is up, so others will redo what is left");
        shutdown.cancel();
        std::future::pending().await
    };
    tokio::select! {
        outcome = working => outcome.expect("a panic ends the process"),
        never = stopping => never,
    }
}

impl From<StartError> for CliError {
    fn from(error: StartError) -> CliError {
        if error.is_bad_input() { CliError::bad_input(error) } else { CliError::failed(error) }
    }
}

impl From<WorkerError> for CliError {
    fn from(error: WorkerError) -> CliError {
        match error {
            WorkerError::Refused(_) | WorkerError::Retired | WorkerError::AddressInUse(_) => {
                CliError::bad_input(error)
            }
            _ => CliError::failed(error),
        }
    }
}

/// [`Resources`], with the defaults filled in.
pub struct WorkerResources {
    pub memory_bytes: u64,
    pub scratch_bytes: Option<u64>,
    pub threads: usize,
}

impl WorkerResources {
    /// The resources for each of `workers` workers that share this machine.
    pub fn of(resources: Resources, workers: usize) -> WorkerResources {
        let memory_bytes = (allocator::machine_bytes() / 2).min(MEMORY_BYTES_DEFAULT);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        WorkerResources {
            memory_bytes: resources
                .memory
                .unwrap_or(MEMORY_BYTES_MIN.max(memory_bytes / workers as u64)),
            scratch_bytes: resources.scratch,
            threads: resources.threads.map_or(cores.div_ceil(workers), usize::from),
        }
    }

    /// Those of a join with no cluster. It gives them back when it ends, and what it spills goes at the speed of one
    /// disk while all threads wait. So it may have half of a machine of any size.
    pub fn of_one_job(resources: Resources) -> WorkerResources {
        let half = MEMORY_BYTES_MIN.max(allocator::machine_bytes() / 2);
        WorkerResources::of(Resources { memory: resources.memory.or(Some(half)), ..resources }, 1)
    }

    /// How many of the result's files may be merged or checked at once, when the worker has ended.
    pub fn file_threads(&self) -> usize {
        self.threads.min((self.memory_bytes / FILE_THREAD_BYTES) as usize)
    }

    /// Runs a command that has a worker in it, as [`process::run`] does.
    pub fn run<T>(
        &self,
        command: impl AsyncFnOnce(CancellationToken) -> CliResult<T>,
    ) -> CliResult<T> {
        let reserve_bytes = lazyjoin_rows::oversized_reserve_for(self.memory_bytes as usize);
        lazyjoin_rows::set_oversized_reserve(reserve_bytes);
        // Anything larger than this could not be held even once within the bound on memory.
        lazyjoin_rows::set_oversized_bytes_max(
            self.memory_bytes.saturating_add(EXCESS_BYTES) as usize
        );
        // Encrypting and moving bytes costs a small part of what joining them does.
        let io_threads = (self.threads / 8).clamp(self.threads.min(2), 8);
        allocator::supervise(self.memory_bytes, self.threads, || process::run(io_threads, command))
            .map_err(|error| CliError::failed(format!("cannot start a thread: {error}")))?
    }
}

fn start_logging(node: &NodeArgs) -> CliResult<()> {
    process::start_logging(Level::INFO, node.log_format)?;
    let advertised = node.advertise.as_ref().unwrap_or(&node.listen);
    if advertised.0.parse::<SocketAddr>().is_ok_and(|socket| socket.ip().is_unspecified()) {
        tracing::warn!("other machines cannot reach this node at {advertised}; pass --advertise");
    }
    Ok(())
}

/// Serves `site` for as long as the node lives, if it has an `--http`.
async fn serve_http_during<T>(
    address: Option<Address>,
    site: impl Site,
    node: impl Future<Output = T>,
) -> CliResult<T> {
    let mut _serving = None;
    if let Some(address) = address {
        let server = Server::bind(&address).await.map_err(CliError::failed)?;
        _serving = Some(AbortOnDropHandle::new(tokio::spawn(server.serve(site))));
    }
    // Tell systemd that every port is bound. Without systemd this does nothing.
    sd_notify::notify(&[sd_notify::NotifyState::Ready]).ok();
    Ok(node.await)
}

/// Runs `node` to its end. After a signal, waits only for `drain_time` and a little more, or until
/// a second signal.
async fn until_stopped(
    node: impl Future<Output = CliResult<()>>,
    signal: &CancellationToken,
    drain_time: Duration,
) -> CliResult {
    let overdue = async {
        signal.cancelled().await;
        timeout(drain_time + STOP_TIME, process::next_stop_signal()).await.ok();
    };
    tokio::select! {
        // After a pause both may be due, and the node should still say why it stops.
        biased;
        outcome = node => outcome?,
        () = overdue => tracing::warn!("stopping without waiting any longer"),
    }
    Ok(Report::stopped())
}
