//! `lazyjoin hosted`: the nodes of a cluster that lives for one job, inside a *host* such as Spark,
//! Ray or Kubernetes. docs/guide/hosts.md has the contract on which hosts rely.
//!
//! ```text
//! host --stdin: the secret, and then EOF--> supervisor --starts, restarts--> node
//!      <--stdout: one line, when ready-----      |                            |
//!                                                `--- both hold one pipe -----+--> janitor
//! ```
//!
//! The host starts the supervisor, which ends when its stdin does. A pipe is used because Linux
//! sends its parent-death signal when the parent *thread* ends, and a JVM's threads come and go. The
//! node is this same command line run again, and cannot outlive the supervisor. The janitor removes
//! the node's folder once both have gone, however they went.

mod janitor;
mod supervisor;

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use lazyjoin_model::{Address, Tenure};
use lazyjoin_worker::WorkerError;
use serde::{Deserialize, Serialize};

use crate::args::{NodeArgs, WorkerArgs};
use crate::cluster::Cluster;
use crate::node;
use crate::outcome::{CliError, CliResult};
use crate::process::LogFormat;
use crate::units::parse_duration;

pub const EXAMPLE: &str = "\
The host makes up one random secret, and writes it as a line to the stdin of every node. Each node
prints one line of JSON when it is ready. When its stdin ends, it stops and removes its files.

Example, for a scheduler that gives its processes no pipe:
  lazyjoin hosted worker --host w1 --secret-file secret --coordinators driver:7400
  lazyjoin hosted coordinator --host driver --port 7400 --secret-file secret --min-workers 8 -- \\
      lazyjoin join s3://lake/scans/ s3://lake/parcels/ --on parcel_id --into s3://lake/enriched/";

/// Holds a [`Launch`] as JSON. Its presence tells the node from its supervisor.
const LAUNCH_VARIABLE: &str = "LAZYJOIN_HOSTED_NODE";
/// The exit code by which a node tells its supervisor that a leader has called it retired. Nothing
/// else shows that its data is of no further use.
const RETIRED_CODE: i32 = 75;

#[derive(clap::Subcommand)]
pub enum HostedCommand {
    /// Run the cluster's only coordinator. It needs no `init`
    Coordinator(HostedCoordinatorArgs),
    /// Run a worker. Workers may come and go at any time, and SIGTERM hands over what one holds
    #[command(mut_arg("input", |it| it.hide(true)))]
    Worker {
        #[command(flatten)]
        node: HostedNodeArgs,
        #[command(flatten)]
        worker: WorkerArgs,
    },
    #[command(hide = true)]
    Janitor { folder: PathBuf },
}

#[derive(clap::Args)]
pub struct HostedNodeArgs {
    /// The name or IP address at which the other nodes reach this machine
    #[arg(long, value_name = "HOST")]
    host: String,
    /// The address to listen on [default: --host]
    #[arg(long, value_name = "HOST")]
    bind: Option<String>,
    /// The port to listen on [default: any that is free]
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true)]
    port: u16,
    /// Where to make the node's private folder, which holds its keys, spills and results [default: $TMPDIR]
    #[arg(long, value_name = "DIR")]
    work_dir: Option<PathBuf>,
    /// Read the secret from this file, and run until a signal, whatever becomes of stdin
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// How to write the log on stderr
    #[arg(long, value_name = "FORMAT", default_value = "text", env = "LAZYJOIN_LOG_FORMAT")]
    log_format: LogFormat,
}

#[derive(clap::Args)]
pub struct HostedCoordinatorArgs {
    #[command(flatten)]
    node: HostedNodeArgs,
    /// Keep only one copy of each result, for a host that can run the join again if a worker is lost
    #[arg(long)]
    one_copy: bool,
    /// Be ready only once this many workers are up
    #[arg(long, value_name = "N", default_value_t = 0)]
    min_workers: usize,
    /// Fail if the cluster is not ready after this long
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = parse_duration)]
    start_timeout: Duration,
    /// When ready, run this command against the cluster, and then stop with its exit code
    #[arg(last = true)]
    command: Vec<OsString>,
}

/// What a supervisor has chosen for its node. It stays the same through restarts.
#[derive(Serialize, Deserialize)]
struct Launch {
    folder: PathBuf,
    port: u16,
    /// Where a coordinator serves the page.
    page_port: Option<u16>,
}

pub fn run(command: HostedCommand, cluster: &Cluster) -> CliResult {
    if cluster.insecure {
        return Err(CliError::bad_input("a hosted cluster always uses TLS; leave out --insecure"));
    }
    let launch = std::env::var(LAUNCH_VARIABLE).ok().and_then(|it| serde_json::from_str(&it).ok());
    match (command, launch) {
        (HostedCommand::Janitor { folder }, _) => janitor::run(&folder),
        (HostedCommand::Coordinator(args), None) => supervisor::supervise_coordinator(&args),
        (HostedCommand::Worker { node, worker }, None) => {
            node::check_input(&worker, Tenure::Hosted)?;
            supervisor::supervise_worker(&node, worker.drain_time, cluster.coordinators()?)
        }
        (HostedCommand::Coordinator(args), Some(launch)) => {
            let kind = node::ClusterKind::Hosted { one_copy: args.one_copy };
            let cluster = cluster.with_keys(&Launch::keys(&launch));
            node::coordinator(args.node.for_node(&launch), kind, &cluster)
        }
        (HostedCommand::Worker { node, worker }, Some(launch)) => {
            let cluster = cluster.with_keys(&launch.keys());
            match node::worker_with(Tenure::Hosted, node.for_node(&launch), worker, &cluster) {
                Err(error) if error.message == WorkerError::Retired.to_string() => {
                    std::process::exit(RETIRED_CODE)
                }
                outcome => outcome,
            }
        }
    }
}

impl HostedNodeArgs {
    fn listen(&self, port: u16) -> Address {
        address(self.bind.as_ref().unwrap_or(&self.host), port)
    }

    fn advertise(&self, port: u16) -> Address {
        address(&self.host, port)
    }

    fn for_node(&self, launch: &Launch) -> NodeArgs {
        NodeArgs {
            listen: self.listen(launch.port),
            advertise: Some(self.advertise(launch.port)),
            data: launch.data(),
            http: launch.page_port.map(|port| self.listen(port)),
            log_format: self.log_format,
        }
    }
}

impl Launch {
    fn keys(&self) -> PathBuf {
        self.folder.join("keys")
    }

    fn data(&self) -> PathBuf {
        self.folder.join("data")
    }
}

fn address(host: &str, port: u16) -> Address {
    match host.parse::<std::net::Ipv6Addr>() {
        Ok(_) => Address(format!("[{host}]:{port}")),
        Err(_) => Address(format!("{host}:{port}")),
    }
}
