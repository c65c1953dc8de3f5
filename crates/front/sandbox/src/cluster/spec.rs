//! The description of a cluster to start.

use std::path::PathBuf;
use std::time::Duration;

use crate::network::Links;

/// Start from [`ClusterSpec::new`], and override fields with `ClusterSpec { links, ..ClusterSpec::new(..) }`.
#[derive(Clone, Debug)]
pub struct ClusterSpec {
    /// The `lazyjoin` executable.
    pub binary: PathBuf,
    pub workers: usize,
    /// Workers, numbered after the others, that have an address and a link but hold no input and are not started.
    pub spare_workers: usize,
    /// The workers from this number on, spare ones included, are `--ephemeral`.
    pub stable_workers: usize,
    pub coordinators: usize,
    /// Each worker's `--memory`.
    pub memory_bytes: u64,
    /// Each worker's `--threads`.
    pub threads: usize,
    /// More flags for every worker, such as `--scratch`.
    pub worker_args: Vec<String>,
    /// More flags for every coordinator.
    pub coordinator_args: Vec<String>,
    /// The `--rack` of each worker in turn. Those beyond the list name none.
    pub racks: Vec<String>,
    /// An `--input` folder for all workers together, in place of a separate one for each.
    pub shared_input: Option<PathBuf>,
    /// Whether every node gets an `--http`.
    pub http: bool,
    /// More environment for every process.
    pub env: Vec<(String, String)>,
    /// With links, each node has a namespace and the workers' links are shaped. Without, all are on loopback.
    pub links: Option<Links>,
    /// Where the nodes' disks go.
    pub work_dir: PathBuf,
    /// Where to keep logs after the cluster has gone.
    pub log_dir: Option<PathBuf>,
    /// The longest wait for any one command or condition.
    pub timeout: Duration,
}

impl ClusterSpec {
    /// Three coordinators and `workers` small workers, on loopback.
    pub fn new(binary: impl Into<PathBuf>, workers: usize) -> Self {
        Self {
            binary: binary.into(),
            workers,
            spare_workers: 0,
            stable_workers: usize::MAX,
            coordinators: 3,
            memory_bytes: 64 << 20,
            threads: 2,
            worker_args: Vec::new(),
            coordinator_args: Vec::new(),
            racks: Vec::new(),
            shared_input: None,
            http: false,
            env: Vec::new(),
            links: None,
            work_dir: std::env::temp_dir(),
            log_dir: None,
            timeout: Duration::from_secs(600),
        }
    }

    /// Adds a variable to the environment of every node and client.
    pub fn with_env(mut self, name: &str, value: impl ToString) -> Self {
        self.env.push((name.into(), value.to_string()));
        self
    }
}
