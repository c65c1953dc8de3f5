//! `lazyjoin coordinator` and `lazyjoin worker`: one node in the foreground, until a signal.

use std::net::SocketAddr;
use std::time::Duration;

use lazyjoin_client::Client;
use lazyjoin_coordinator::{Coordinator, StartError};
use lazyjoin_model::{Address, GIB};
use lazyjoin_web::{Access, CoordinatorSite, Server, Site, WorkerSite};
use lazyjoin_wire::Role;
use lazyjoin_worker::{MEMORY_BYTES_MIN, Worker, WorkerError};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tracing::Level;

use crate::args::{CoordinatorArgs, NodeArgs, Resources, WorkerArgs};
use crate::cluster::Cluster;
use crate::ending::{Report, Stop};
use crate::{allocator, format, process};

const MEMORY_BYTES_DEFAULT: u64 = 8 * GIB;
/// A node is safe to kill at any moment, so one that is slow to stop is not waited for.
const STOP_TIME: Duration = Duration::from_secs(5);

pub fn coordinator(args: CoordinatorArgs, cluster: &Cluster) -> Result<Report, Stop> {
    let peers = match args.peers.is_empty() && cluster.is_configured() {
        true => cluster.coordinators()?,
        false => args.peers,
    };
    let security = cluster.security(Role::Node)?;
    start_logging(&args.node)?;
    format::COORDINATOR.check(&args.node.data)?;
    let NodeArgs { listen, advertise, data, http, .. } = args.node;
    let access = if http.is_some() { cluster.page_access() } else { Access::Nobody };
    let mut coordinators = peers.clone();
    let config =
        lazyjoin_coordinator::Config { listen: listen.0, advertise, peers, data, one_copy: false };
    process::run(2, async |signal| {
        let life = async {
            let coordinator = Coordinator::start(config, security.clone()).await?;
            coordinators.push(coordinator.address());
            let client = Client::new(coordinators, security);
            let site = CoordinatorSite::new(coordinator.probe(), client, access);
            beside_http(http, site, coordinator.run(signal.clone())).await
        };
        until_stopped(life, &signal, Duration::ZERO).await
    })
}

pub fn worker(args: WorkerArgs, cluster: &Cluster) -> Result<Report, Stop> {
    let (coordinators, security) = (cluster.coordinators()?, cluster.security(Role::Node)?);
    start_logging(&args.node)?;
    format::WORKER.check(&args.node.data)?;
    if let Some(input) = args.input.as_ref().filter(|input| !input.is_dir()) {
        tracing::warn!(
            "--input {} is not a folder, so there is nothing to attach",
            input.display()
        );
    }
    let allowance = Allowance::of(args.resources, 1);
    let config = lazyjoin_worker::Config {
        listen: args.node.listen.0,
        advertise: args.node.advertise,
        coordinators,
        data: args.node.data,
        input: args.input,
        memory_bytes: allowance.memory_bytes,
        scratch_bytes: allowance.scratch_bytes,
        threads: allowance.threads,
        bandwidth_bytes_per_second: args.bandwidth,
        machine: args.machine,
        rack: args.rack,
    };
    allowance.run(async |signal| {
        let life = async {
            let worker = Worker::start(config, security).await?;
            let site = WorkerSite(worker.pulse());
            let working = work_until_drained(worker, &signal, args.drain_time);
            Ok(beside_http(args.node.http, site, working).await??)
        };
        until_stopped(life, &signal, args.drain_time).await
    })
}

async fn work_until_drained(
    worker: Worker,
    signal: &CancellationToken,
    drain_time: Duration,
) -> Result<(), WorkerError> {
    let (drain, shutdown) = (worker.drain(), CancellationToken::new());
    // On the runtime's own threads, a transfer that ends wakes the dispatcher without a switch.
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
        ending = working => ending.expect("a panic ends the process"),
        never = stopping => never,
    }
}

impl From<StartError> for Stop {
    fn from(error: StartError) -> Stop {
        if error.is_bad_input() { Stop::bad_input(error) } else { Stop::failed(error) }
    }
}

impl From<WorkerError> for Stop {
    fn from(error: WorkerError) -> Stop {
        match error {
            WorkerError::Refused(_) | WorkerError::Retired => Stop::bad_input(error),
            _ => Stop::failed(error),
        }
    }
}

/// [`Resources`], with the defaults filled in.
pub struct Allowance {
    pub memory_bytes: u64,
    pub scratch_bytes: Option<u64>,
    pub threads: usize,
}

impl Allowance {
    /// For each of `workers` that share this machine.
    pub fn of(resources: Resources, workers: usize) -> Allowance {
        let memory_bytes = (allocator::machine_bytes() / 2).min(MEMORY_BYTES_DEFAULT);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Allowance {
            memory_bytes: resources
                .memory
                .unwrap_or(MEMORY_BYTES_MIN.max(memory_bytes / workers as u64)),
            scratch_bytes: resources.scratch,
            threads: resources.threads.map_or(cores.div_ceil(workers), usize::from),
        }
    }

    /// Runs a command that has a worker in it, as [`process::run`] does.
    pub fn run<T>(
        &self,
        command: impl AsyncFnOnce(CancellationToken) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        // Encrypting and moving bytes costs a small part of what joining them does.
        let io_threads = (self.threads / 8).clamp(self.threads.min(2), 8);
        allocator::supervise(self.memory_bytes, self.threads, || process::run(io_threads, command))
    }
}

fn start_logging(node: &NodeArgs) -> Result<(), Stop> {
    process::start_logging(Level::INFO, node.log_format)?;
    let advertised = node.advertise.as_ref().unwrap_or(&node.listen);
    if advertised.0.parse::<SocketAddr>().is_ok_and(|socket| socket.ip().is_unspecified()) {
        tracing::warn!("other machines cannot reach this node at {advertised}; pass --advertise");
    }
    Ok(())
}

/// Serves `site` for as long as the node lives, if it has an `--http`.
async fn beside_http<T>(
    address: Option<Address>,
    site: impl Site,
    life: impl Future<Output = T>,
) -> Result<T, Stop> {
    let mut _serving = None;
    if let Some(address) = address {
        let server = Server::bind(&address).await.map_err(Stop::failed)?;
        _serving = Some(AbortOnDropHandle::new(tokio::spawn(server.serve(site))));
    }
    // Every port is bound. Under anything but systemd, this does nothing.
    sd_notify::notify(&[sd_notify::NotifyState::Ready]).ok();
    Ok(life.await)
}

async fn until_stopped(
    life: impl Future<Output = Result<(), Stop>>,
    signal: &CancellationToken,
    drain_time: Duration,
) -> Result<Report, Stop> {
    let overdue = async {
        signal.cancelled().await;
        timeout(drain_time + STOP_TIME, process::next_stop_signal()).await.ok();
    };
    tokio::select! {
        ending = life => ending?,
        () = overdue => tracing::warn!("stopping without waiting any longer"),
    }
    Ok(Report::stopped())
}
