//! Lets the Python trials use [`Cluster`], so that they need no code of their own to start nodes.
//!
//! `trials/cluster.py` connects to a Unix socket and exchanges lines of JSON. Its first line is a
//! [`Request`], which is answered with the cluster's client environment once all workers are up.
//! Each later line is a [`Step`], and is answered with the workers' resource usage. The cluster is
//! stopped when the connection closes.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::thread;

use serde::Deserialize;
use serde_json::json;

use crate::error::Doing;
use crate::{Cluster, ClusterSpec, Node, Result, Usage};

#[derive(Deserialize)]
struct Request {
    binary: PathBuf,
    /// The nodes' disks go in this folder, and every worker reads its `input` subfolder.
    home: PathBuf,
    workers: usize,
    memory_bytes: u64,
    worker_args: Vec<String>,
    coordinator_args: Vec<String>,
    env: Vec<(String, String)>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Step {
    Usage,
    RestartCoordinator,
    /// These name a worker by its number.
    Kill(usize),
    /// Also empties its disk.
    Wipe(usize),
    Pause(usize),
    Resume(usize),
    Start(usize),
}

/// Starts a cluster for each connection to `socket`, for as long as this process lives.
pub(crate) fn serve_clusters(socket: &Path) -> Result<()> {
    let listener = UnixListener::bind(socket).doing("listen for a trial")?;
    thread::spawn(move || {
        for trial in listener.incoming().flatten() {
            thread::spawn(move || serve(&trial).map_err(|error| eprintln!("{error}")));
        }
    });
    Ok(())
}

fn serve(mut trial: &UnixStream) -> Result<()> {
    let mut lines = BufReader::new(trial).lines().map_while(std::io::Result::ok);
    let request = serde_json::from_str(&lines.next().unwrap_or_default());
    let Request { binary, home, workers, memory_bytes, worker_args, coordinator_args, env } =
        request.expect("cluster.py sends a valid request");
    let cluster = Cluster::start(ClusterSpec {
        coordinators: 1,
        memory_bytes,
        // This is a worker's own default, under which its memory is hardest to keep in bounds.
        threads: thread::available_parallelism().map_or(1, usize::from),
        worker_args,
        coordinator_args,
        env,
        shared_input: Some(home.join("input")),
        work_dir: home,
        ..ClusterSpec::new(binary, workers)
    })?;
    writeln!(trial, "{}", json!(cluster.client_env())).doing("answer a trial")?;
    for line in lines {
        match serde_json::from_str(&line).expect("cluster.py sends a valid step") {
            Step::Usage => {}
            Step::Kill(worker) => cluster.kill(Node::Worker(worker)),
            Step::Wipe(worker) => cluster.wipe(Node::Worker(worker))?,
            Step::Pause(worker) => cluster.pause(Node::Worker(worker)),
            Step::Resume(worker) => cluster.resume(Node::Worker(worker)),
            Step::RestartCoordinator => {
                cluster.restart(Node::Coordinator(0))?;
                cluster.wait_until_up()?;
            }
            Step::Start(worker) => {
                cluster.start_node(Node::Worker(worker))?;
                cluster.wait_until_up()?;
            }
        }
        cluster.ensure_none_ended()?;
        let usages = cluster.workers().map(|worker| cluster.usage(worker));
        let usage = usages.fold(Usage::default(), Usage::and);
        writeln!(trial, "{}", json!(usage)).doing("answer a trial")?;
    }
    Ok(())
}
