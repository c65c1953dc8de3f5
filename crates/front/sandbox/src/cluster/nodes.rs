//! Starting, killing, pausing and wiping the nodes of a cluster, and reading their logs and usage.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use rustix::process::Signal;

use super::Cluster;
use crate::error::Doing;
use crate::process::Process;
use crate::{Error, Result, Usage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    Worker(usize),
    Coordinator(usize),
}

/// A node's present process, and what its earlier ones used.
#[derive(Default)]
pub(super) struct NodeProcess {
    /// Present from `start_node` until `kill`, even if the process has ended by itself.
    pub(super) process: Option<Process>,
    earlier_usage: Usage,
}

const LOG_TAIL_LINES: usize = 20;

impl Cluster {
    /// Starts a node, always with the same command line. Does nothing if it is running.
    pub fn start_node(&self, node: Node) -> Result<()> {
        let mut node_process = self.node_process(node);
        if !node_process.is_running() {
            // If the shell that started a run ends, a paused node in the run's process group is sent
            // SIGHUP, and stops for good. A node still dies with this process.
            let mut command = self.node_command(node)?;
            command.process_group(0);
            node_process.process = Some(Process::spawn(command)?);
        }
        Ok(())
    }

    /// Sends SIGKILL, and returns once the process is gone.
    pub fn kill(&self, node: Node) {
        let mut node_process = self.node_process(node);
        if let Some(mut process) = node_process.process.take() {
            node_process.earlier_usage = node_process.earlier_usage.and(process.usage());
        }
    }

    pub fn restart(&self, node: Node) -> Result<()> {
        self.kill(node);
        self.start_node(node)
    }

    pub fn rack(&self, worker: usize) -> Option<String> {
        self.racks.lock().expect("no panic").get(&worker).cloned()
    }

    /// It takes effect when the worker next starts.
    pub fn set_rack(&self, worker: usize, rack: &str) {
        self.racks.lock().expect("no panic").insert(worker, rack.into());
    }

    pub fn pause(&self, node: Node) {
        self.signal(node, Signal::STOP);
    }

    pub fn resume(&self, node: Node) {
        self.signal(node, Signal::CONT);
    }

    /// Sends SIGTERM, and does not wait.
    pub fn terminate(&self, node: Node) {
        self.signal(node, Signal::TERM);
    }

    /// Waits for a node to end by itself, and returns its exit code. One that does not is killed.
    pub fn wait_for_exit(&self, node: Node) -> Option<i32> {
        let began = Instant::now();
        while self.is_running(node) && began.elapsed() < self.spec.timeout {
            thread::sleep(Duration::from_millis(10));
        }
        let status = self.node_process(node).process.as_mut().and_then(Process::ended);
        self.kill(node);
        status?.code()
    }

    /// Kills a node and deletes its `--data`. Its `--input` stays.
    pub fn wipe(&self, node: Node) -> Result<()> {
        self.kill(node);
        match fs::remove_dir_all(self.data_dir(node)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome.doing(format_args!("wipe the disk of {node}")),
        }
    }

    /// A paused node is running.
    pub fn is_running(&self, node: Node) -> bool {
        self.node_process(node).is_running()
    }

    pub fn process_id(&self, node: Node) -> Option<u32> {
        self.node_process(node).process.as_ref().map(Process::id)
    }

    /// Fails with the exit status and the log of a node that has ended without being killed.
    pub fn ensure_none_ended(&self) -> Result<()> {
        let ended = |&node| Some((node, self.node_process(node).process.as_mut()?.ended()?));
        let Some((node, status)) = self.nodes.keys().find_map(ended) else { return Ok(()) };
        let log = self.log(node);
        // A backtrace's frames are indented, and would crowd out the message before them.
        let lines: Vec<&str> = log.lines().filter(|line| !line.starts_with(' ')).collect();
        Err(Error::NodeEnded {
            node,
            status,
            log: lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n"),
        })
    }

    /// What the node has used, over all of its restarts.
    pub fn usage(&self, node: Node) -> Usage {
        let mut node_process = self.node_process(node);
        node_process
            .process
            .as_mut()
            .map(Process::usage)
            .unwrap_or_default()
            .and(node_process.earlier_usage)
    }

    /// The same for the node's present process alone.
    pub fn usage_since_start(&self, node: Node) -> Usage {
        self.node_process(node).process.as_mut().map(Process::usage).unwrap_or_default()
    }

    /// All that the node has printed, over all of its restarts.
    pub fn log(&self, node: Node) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path(node)).unwrap_or_default()).into_owned()
    }

    pub fn data_dir(&self, node: Node) -> PathBuf {
        let folder = match self.replacements(node).map_or(0, |count| count.begun) {
            0 => node.to_string(),
            replacements => format!("{node}.{replacements}"),
        };
        self.dir().join(folder).join("data")
    }

    pub fn input_dir(&self, worker: usize) -> PathBuf {
        let own = || self.dir().join(Node::Worker(worker).to_string()).join("input");
        self.spec.shared_input.clone().unwrap_or_else(own)
    }

    fn log_path(&self, node: Node) -> PathBuf {
        self.log_dir().join(format!("{node}.log"))
    }

    pub(super) fn node_command(&self, node: Node) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.log_path(node));
        let (log, mut command) = (log.doing("open a log")?, self.lazyjoin(self.host(node)));
        command.stdout(log.try_clone().doing("open a log")?).stderr(log);
        match node {
            Node::Coordinator(_) => command
                .args(["coordinator", "--peers", &self.coordinator_addresses(Some(node))])
                .args(&self.spec.coordinator_args),
            Node::Worker(index) => command
                .args(["worker", "--memory", &format!("{}MiB", self.spec.memory_bytes >> 20)])
                .args(["--threads", &self.spec.threads.to_string()])
                .arg(match index < self.spec.stable_workers {
                    true => format!("--input={}", self.input_dir(index).display()),
                    false => "--ephemeral".into(),
                })
                .args(self.rack(index).map(|rack| format!("--rack={rack}")))
                .args(&self.spec.worker_args),
        };
        command
            .args(["--listen", &self.address(node).to_string(), "--data"])
            .arg(self.data_dir(node));
        if self.spec.http {
            command.args(["--http", &self.http_address(node).to_string()]);
        }
        Ok(command)
    }

    fn signal(&self, node: Node, signal: Signal) {
        if let Some(process) = &mut self.node_process(node).process {
            process.signal(signal);
        }
    }

    pub(super) fn node_process(&self, node: Node) -> MutexGuard<'_, NodeProcess> {
        self.nodes[&node].lock().expect("no panic while changing a node")
    }
}

impl NodeProcess {
    fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| process.ended().is_none())
    }
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Worker(index) => write!(formatter, "worker-{index}"),
            Self::Coordinator(index) => write!(formatter, "coordinator-{index}"),
        }
    }
}

/// A failed test's logs go with its cluster, and a node that has died is often the cause.
impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() && !self.nodes.values().any(|node| node.is_poisoned()) {
            self.ensure_none_ended().unwrap_or_else(|ended| eprintln!("{ended}"));
        }
    }
}
