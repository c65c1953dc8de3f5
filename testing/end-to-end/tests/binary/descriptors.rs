//! Nodes that are short of file descriptors or threads, and peers that try to make them so.
#![cfg(target_os = "linux")]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use lazyjoin_model::{Address, FileStats, Location};
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use lazyjoin_wire::{Connection, Purpose, Role, Security};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::harness::{BINARY, Shell, copy_folder, parquet_files, segment_at, spec, wait_until};
use crate::monitoring::metric;

const VICTIM: Node = Node::Worker(0);
const DESCRIPTORS: u64 = 256;

/// Starts a cluster whose nodes have a low limit on file descriptors, which they cannot raise.
fn start() -> (Cluster, Shell) {
    let shell = Shell::new();
    let binary = shell.path("limited");
    let script = format!("#!/bin/sh\nulimit -n {DESCRIPTORS}\nexec '{BINARY}' \"$@\"\n");
    // A child process writes the script. If this process did, a child of another test could inherit
    // the open descriptor, and running the script would fail with "text file busy".
    fs::write(shell.path("script"), script).unwrap();
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg(shell.path("script")).arg(&binary).status().unwrap().success());
    fs::set_permissions(&binary, fs::Permissions::from_mode(0o755)).unwrap();
    let env = vec![("LAZYJOIN_SCRUB_INTERVAL".into(), "1s".into())];
    let cluster = Cluster::start(ClusterSpec { binary, env, http: true, ..spec(2) }).unwrap();
    let shell = shell.on(&cluster);
    shell.load_samples();
    (cluster, shell)
}

async fn connect_to_victim(cluster: &Cluster, role: Role) -> Option<Connection> {
    let security = Security::load(cluster.keys_dir(), role).unwrap();
    security.connect(&Address(cluster.address(VICTIM).to_string()), Purpose::Data).await.ok()
}

/// A request for each stored segment, with a length and a checksum that it does not have.
fn wrong_requests(cluster: &Cluster) -> Vec<DataRequest> {
    let request = |path: &std::path::PathBuf| {
        let location = Location::Store(segment_at(path));
        DataRequest::Read { location, stats: FileStats::default(), credit_bytes: 0 }
    };
    parquet_files(&cluster.data_dir(VICTIM)).iter().map(request).collect()
}

/// Runs a load first. Its messages follow any earlier report of a lost copy on the worker's
/// session, so the leader has seen such a report by the time the load commits.
fn assert_no_copy_was_dropped(cluster: &Cluster, shell: &Shell) {
    shell.ok("load later parcels");
    for log in cluster.coordinators().map(|node| cluster.log(node)) {
        assert!(!log.contains("missing or damaged"), "{log}");
    }
}

#[tokio::test]
async fn a_worker_without_descriptors_loses_no_copy_to_a_wrong_checksum_or_to_its_scrub() {
    let (cluster, shell) = start();
    let mut connection = connect_to_victim(&cluster, Role::Node).await.unwrap();
    let mut ask = async |request: &DataRequest| {
        connection.send(request).await.unwrap();
        assert!(matches!(connection.recv().await.unwrap(), Piece::End(Err(_))));
    };
    let requests = wrong_requests(&cluster);
    ask(&requests[0]).await;

    let worker = Pid::from_raw(cluster.process_id(VICTIM).unwrap() as i32);
    let limit = |count| Rlimit { current: Some(count), maximum: Some(DESCRIPTORS) };
    prlimit(worker, Resource::Nofile, limit(0)).unwrap();
    for request in &requests {
        ask(request).await;
    }
    // The victim has no descriptor left to serve metrics, so wait for the other worker's scrub
    // passes.
    let passes = || metric(&cluster, Node::Worker(1), "lazyjoin_worker_scrub_passes_total");
    let enough = passes().map(|passes| passes + 2.0);
    wait_until(|| passes() >= enough);
    prlimit(worker, Resource::Nofile, limit(DESCRIPTORS)).unwrap();
    assert_no_copy_was_dropped(&cluster, &shell);
}

#[tokio::test]
async fn readers_cannot_use_up_a_workers_descriptors() {
    let (cluster, shell) = start();
    let mut held = Vec::new();
    for _ in 0..DESCRIPTORS {
        held.extend(connect_to_victim(&cluster, Role::Reader).await);
        let open = fs::read_dir(format!("/proc/{}/fd", cluster.process_id(VICTIM).unwrap()));
        assert!((open.unwrap().count() as u64) < DESCRIPTORS / 2);
    }
    for request in wrong_requests(&cluster) {
        held[0].send(&request).await.unwrap();
        assert!(matches!(held[0].recv().await.unwrap(), Piece::End(Err(_))));
    }
    shell.join_and_check();
    assert_no_copy_was_dropped(&cluster, &shell);
}

/// Leaves the node so many free descriptors, or all of them.
fn leave_free(cluster: &Cluster, node: Node, free: Option<usize>) {
    let id = cluster.process_id(node).unwrap();
    let is_free = |it: &u64| fs::symlink_metadata(format!("/proc/{id}/fd/{it}")).is_err();
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let current = free.map_or(maximum, |free| (0..).filter(is_free).nth(free));
    prlimit(Pid::from_raw(id as i32), Resource::Nofile, Rlimit { current, maximum }).unwrap();
}

/// A cluster that shares a folder with a Delta and an Iceberg table, and that folder's URL.
fn with_lake(shell: Shell, env: Vec<(String, String)>) -> (Cluster, Shell, String) {
    copy_folder(&shell.path("scans"), &shell.path("lake/scans"));
    let worker_args = vec![format!("--shared={}", shell.path("lake").display())];
    let cluster = Cluster::start(ClusterSpec { worker_args, env, ..spec(2) }).unwrap();
    let url = format!("file://{}", shell.path("lake").display());
    let shell = shell.on(&cluster);
    shell.load_samples();
    for format in ["delta", "iceberg"] {
        shell.ok(&format!("join scans parcels --on id --format {format} --into {url}/{format}"));
    }
    (cluster, shell, url)
}

/// The shortage ends a while after the commands have begun. On a slow machine they may not meet it.
fn outlast(cluster: &Cluster, shell: &Shell, lines: &[String], end_shortage: impl FnOnce()) {
    let running = Vec::from_iter(lines.iter().map(|line| shell.spawn(line)));
    std::thread::sleep(Duration::from_secs(1));
    cluster.ensure_none_ended().unwrap();
    end_shortage();
    for command in running {
        command.exits(0);
    }
    cluster.ensure_none_ended().unwrap();
}

#[test]
fn a_worker_with_its_last_descriptors_opens_a_delta_table_once_it_has_more() {
    let (cluster, shell, url) = with_lake(Shell::new(), Vec::new());
    for free in 1..=3 {
        cluster.workers().for_each(|node| leave_free(&cluster, node, Some(free)));
        let restore = || cluster.workers().for_each(|node| leave_free(&cluster, node, None));
        outlast(&cluster, &shell, &[format!("attach t{free} {url}/delta")], restore);
    }
}

#[test]
fn an_attach_does_not_blame_its_files_for_a_lack_of_descriptors() {
    let (cluster, shell) = crate::harness::cluster(2);
    copy_folder(&shell.path("scans"), &cluster.input_dir(0).join("scans"));
    for free in 0..=2 {
        leave_free(&cluster, VICTIM, Some(free));
        let (began, attach) =
            (Instant::now(), shell.spawn(&format!("attach t{free} scans --min-copies 1")));
        std::thread::sleep(Duration::from_secs(1));
        leave_free(&cluster, VICTIM, None);
        // The worker waits for ten seconds, which a stall of this test can use up.
        let may_give_up = began.elapsed() >= Duration::from_secs(10);
        let outcome = attach.wait();
        assert!(outcome.code == Some(0) || may_give_up && outcome.code == Some(1), "{outcome:#?}");
    }
}

#[test]
fn a_worker_with_no_descriptor_for_its_profile_does_not_call_its_store_misconfigured() {
    let crate::s3::Lake { s3, shell } = crate::s3::Lake::alone();
    fs::write(shell.path("config"), "[profile nightly]\nregion = us-east-1\n").unwrap();
    let mut env = s3.env();
    env.push(("AWS_CONFIG_FILE".into(), shell.path("config").display().to_string()));
    env.push(("AWS_PROFILE".into(), "nightly".into()));
    let cluster = Cluster::start(ClusterSpec { env, ..spec(2) }).unwrap();
    let shell = shell.on(&cluster);
    shell.load_samples();
    cluster.workers().for_each(|node| leave_free(&cluster, node, Some(0)));
    let restore = || cluster.workers().for_each(|node| leave_free(&cluster, node, None));
    outlast(&cluster, &shell, &["attach t s3://lake/scans".into()], restore);
}

#[test]
fn nodes_that_can_start_no_thread_do_their_work_once_they_can() {
    let shell = Shell::new();
    let env = shell.preload(include_str!("no_threads.c"), "NO_THREADS");
    let flag = shell.path("no-threads");
    let (cluster, shell, url) = with_lake(shell, env);
    // The threads of a worker's pools end after three idle seconds.
    fs::write(&flag, "").unwrap();
    std::thread::sleep(Duration::from_secs(4));
    let lines = [
        format!("attach d {url}/delta"),
        format!("attach i {url}/iceberg"),
        "load more parcels".into(),
        "join scans parcels --on id --into out".into(),
    ];
    outlast(&cluster, &shell, &lines, || fs::remove_file(&flag).unwrap());
    shell.check_table("out", "inner");
}

#[test]
fn a_command_that_can_start_no_thread_fails_with_an_error() {
    let mut shell = Shell::new();
    shell.env = shell.preload(include_str!("no_threads.c"), "NO_THREADS");
    fs::write(shell.path("no-threads"), "").unwrap();
    let output = shell.command("join scans parcels --on id --into out").output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
}
