//! A whole cluster of real processes on this machine, on shaped links or on loopback. The testbed's
//! scenarios and trials, the rehearsal, the demo and the tests of the binary all
//! start their clusters with it.
//!
//! Every method takes `&self`, so clients and faults can run from several threads at once. Dropping
//! the cluster kills its processes and deletes its disks.
//!
//! ```no_run
//! # use lazyjoin_sandbox::{Cluster, ClusterSpec, Node, data::Dataset};
//! # fn example(data: &Dataset) -> lazyjoin_sandbox::Result<()> {
//! let cluster = Cluster::start(ClusterSpec::new("target/release/lazyjoin", 4))?;
//! cluster.attach(data, 2, 7)?;
//! let join = cluster.spawn_join(data, "result", &["--how", "left"])?;
//! cluster.kill(Node::Worker(1));
//! join.wait()?.succeeded()?;
//! let files = cluster.export("result")?;
//! # Ok(()) }
//! ```

mod client;
mod hosts;
mod input;
mod nodes;
mod relay;
mod replacement;
mod spec;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::thread;
use std::time::{Duration, Instant};

pub use client::{Client, Outcome};
use hosts::Hosts;
pub use nodes::Node;
pub use relay::Relay;
pub use replacement::ReplacedCoordinator;
use serde_json::Value;
pub use spec::ClusterSpec;

use crate::network::{Direction, Host, Network};
use crate::workdir::create_dir;
use crate::{Error, Result, Workdir};

const HTTP_PORT: u16 = 7480;

pub struct Cluster {
    spec: ClusterSpec,
    /// Fields are dropped in order, so the processes end before their network and directory go.
    nodes: BTreeMap<Node, Mutex<nodes::NodeProcess>>,
    /// One entry for each coordinator.
    replacements: Vec<Mutex<replacement::Replacements>>,
    racks: Mutex<BTreeMap<usize, String>>,
    hosts: Hosts,
    clients_started: AtomicUsize,
    dir: Workdir,
}

impl Cluster {
    /// Makes keys, starts every node, forms the quorum, and returns once all workers are up.
    pub fn start(spec: ClusterSpec) -> Result<Self> {
        Self::prepare(spec)?.launch()
    }

    /// The second half of [`Cluster::start`], for callers that change something after
    /// [`Cluster::prepare`].
    pub fn launch(self) -> Result<Self> {
        let workers = (0..self.spec.workers).map(Node::Worker);
        self.coordinators().chain(workers).try_for_each(|node| self.start_node(node))?;
        let mut init = self.spawn(&["init"])?;
        self.wait_until("the quorum to form", || Ok(init.has_ended().then_some(())))?;
        init.wait()?.succeeded()?;
        self.wait_until_up()?;
        Ok(self)
    }

    /// Makes the network, the directories and the keys, and starts nothing.
    pub fn prepare(spec: ClusterSpec) -> Result<Self> {
        let workers = spec.workers + spec.spare_workers;
        let nodes =
            (0..workers).map(Node::Worker).chain((0..spec.coordinators).map(Node::Coordinator));
        let cluster = Self {
            nodes: nodes.map(|node| (node, Mutex::default())).collect(),
            replacements: (0..spec.coordinators).map(|_| Mutex::default()).collect(),
            racks: Mutex::new(spec.racks.iter().cloned().enumerate().collect()),
            hosts: Hosts::new(workers + spec.coordinators + 1, spec.links)?,
            clients_started: AtomicUsize::new(0),
            dir: Workdir::new_in(&spec.work_dir)?,
            spec,
        };
        if let Some(network) = cluster.network() {
            network.shape(
                &(0..workers).collect::<Vec<_>>(),
                Direction::Both,
                Some(network.links().rate),
            )?;
        }
        create_dir(&cluster.log_dir())?;
        (0..workers).try_for_each(|worker| create_dir(&cluster.input_dir(worker)))?;
        cluster.run(&["keygen", &cluster.keys_dir().to_string_lossy()])?.succeeded()?;
        Ok(cluster)
    }

    pub fn spec(&self) -> &ClusterSpec {
        &self.spec
    }

    /// All workers, spare ones included, whether running or not.
    pub fn workers(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.spec.workers + self.spec.spare_workers).map(Node::Worker)
    }

    pub fn coordinators(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.spec.coordinators).map(Node::Coordinator)
    }

    /// The coordinators, followed by the workers.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        self.coordinators().chain(self.workers())
    }

    /// The shaped network, or `None` if the cluster is on loopback.
    pub fn network(&self) -> Option<&Network> {
        self.hosts.network()
    }

    /// The node's host in the network. Workers come first, so a worker's host has the worker's own
    /// number.
    pub fn host(&self, node: Node) -> Host {
        match node {
            Node::Worker(index) => index,
            Node::Coordinator(index) => self.workers().count() + index,
        }
    }

    /// Where client commands run. Its link is not shaped.
    pub fn client_host(&self) -> Host {
        self.nodes.len()
    }

    pub fn address(&self, node: Node) -> SocketAddr {
        self.address_after(node, self.replacements(node).map_or(0, |count| count.begun))
    }

    /// Each replacement of a coordinator listens on the next port of the same host.
    fn address_after(&self, node: Node, replacements: u16) -> SocketAddr {
        let first = self.hosts.address(self.host(node));
        SocketAddr::new(first.ip(), first.port() + replacements)
    }

    /// Where the node serves HTTP, if the spec asks for that.
    pub fn http_address(&self, node: Node) -> SocketAddr {
        SocketAddr::new(self.address(node).ip(), HTTP_PORT)
    }

    /// A directory that is deleted with the cluster. Tests may keep their own files in it.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn keys_dir(&self) -> PathBuf {
        self.dir().join("keys")
    }

    pub fn log_dir(&self) -> PathBuf {
        self.spec.log_dir.clone().unwrap_or_else(|| self.dir().join("logs"))
    }

    /// The environment variables with which a `lazyjoin` command finds this cluster and its keys.
    pub fn client_env(&self) -> Vec<(String, String)> {
        vec![
            ("LAZYJOIN_COORDINATORS".into(), self.coordinator_addresses(None)),
            ("LAZYJOIN_KEYS".into(), self.keys_dir().display().to_string()),
        ]
    }

    /// What `lazyjoin status --json` says, or `None` if it fails.
    pub fn status(&self) -> Result<Option<Value>> {
        Ok(self.run(&["status", "--json"])?.succeeded().ok().and_then(|outcome| outcome.json()))
    }

    /// Waits until `status` names a running coordinator as the leader.
    pub fn leader(&self) -> Result<Node> {
        self.wait_until("a leader", || {
            let status = self.status()?.unwrap_or_default();
            let leads = |&node: &Node| {
                self.is_running(node) && status["leader"] == self.address(node).to_string()
            };
            Ok(self.coordinators().find(leads))
        })
    }

    /// Waits until `status` shows every running worker as up.
    pub fn wait_until_up(&self) -> Result<()> {
        self.wait_until("all workers to be up", || {
            let status = self.status()?.unwrap_or_default();
            let Some(listed) = status["workers"].as_array() else { return Ok(None) };
            let is_up = |node| {
                let address = self.address(node).to_string();
                listed.iter().any(|worker| worker["address"] == address && worker["state"] == "up")
            };
            Ok(self.workers().filter(|&node| self.is_running(node)).all(is_up).then_some(()))
        })
    }

    /// Polls until `probe` has an answer. Fails at once if a node ends by itself, and after the spec's timeout.
    pub fn wait_until<T>(
        &self,
        what: &str,
        mut probe: impl FnMut() -> Result<Option<T>>,
    ) -> Result<T> {
        let began = Instant::now();
        loop {
            if let Some(answer) = probe()? {
                return Ok(answer);
            }
            self.ensure_none_ended()?;
            if began.elapsed() > self.spec.timeout {
                return Err(Error::TimedOut { what: what.into(), after: self.spec.timeout });
            }
            thread::sleep(Duration::from_millis(50));
        }
    }

    /// The list for `--peers` or for clients. Until a replacement is announced, only the new
    /// coordinator itself, as `asker`, gets its address.
    fn coordinator_addresses(&self, asker: Option<Node>) -> String {
        let address = |node| {
            let count = *self.replacements(node).expect("a coordinator");
            self.address_after(
                node,
                if asker == Some(node) { count.begun } else { count.announced },
            )
        };
        self.coordinators().map(|node| address(node).to_string()).collect::<Vec<_>>().join(",")
    }

    /// The `lazyjoin` binary on `host`, told where the cluster is.
    fn lazyjoin(&self, host: Host) -> Command {
        let mut command = self.hosts.command(host, &self.spec.binary);
        command.envs(self.client_env()).envs(self.spec.env.iter().cloned()).stdin(Stdio::null());
        command
    }
}
