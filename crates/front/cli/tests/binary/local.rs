//! `lazyjoin local`, followed as a new user would.

use std::fs;
use std::net::{TcpListener, TcpStream};

use crate::harness::{JOIN, Running, Shell, wait_until};

/// Starts a cluster, and applies the lines that it prints. Returns it with its nodes' addresses.
pub fn start(shell: &mut Shell, flags: &str) -> (Running, Vec<String>) {
    let mut local = shell.spawn(&format!("local --workers 2 --memory 32MiB {flags}"));
    local.until(|local| local.stdout().ends_with('\n'));
    let variable = |line: &str| {
        let (name, value) = line.strip_prefix("export ").unwrap().split_once('=').unwrap();
        (name.to_owned(), value.to_owned())
    };
    shell.env = local.stdout().lines().map(variable).collect();
    let stderr = local.stderr();
    let addresses = stderr.split_whitespace().filter(|word| word.starts_with("127.0.0.1:"));
    let addresses: Vec<_> = addresses.map(String::from).collect();
    assert_eq!(addresses.iter().filter(listens).count(), 5);
    (local, addresses)
}

fn listens(address: &&String) -> bool {
    TcpStream::connect(address).is_ok()
}

#[test]
fn a_local_cluster_joins_stops_cleanly_and_starts_again_with_its_tables() {
    let mut shell = Shell::new();
    let (local, addresses) = start(&mut shell, "--data cluster --input parcels");
    shell.ok("load scans scans");
    shell.ok("attach parcels .");
    shell.ok(JOIN);
    local.signal(libc::SIGINT);
    local.exits(0);
    assert_eq!(addresses.iter().find(listens), None);

    let _again = start(&mut shell, "--data cluster");
    shell.check_table("out", "inner");
}

#[test]
fn the_nodes_end_when_the_command_is_killed() {
    let mut shell = Shell::new();
    let (local, addresses) = start(&mut shell, "--data cluster --insecure");
    shell.ok("load scans scans --insecure");
    drop(local);
    wait_until(|| addresses.iter().find(listens).is_none());
}

#[test]
fn the_error_of_a_node_that_cannot_start_is_shown() {
    let shell = Shell::empty();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap().to_string();
    fs::create_dir(shell.path("cluster")).unwrap();
    fs::write(shell.path("cluster/addresses"), &address).unwrap();
    shell.fails("local --workers 2 --data cluster", 1, &["coordinator-0 did not start", &address]);
}

#[test]
fn a_second_cluster_in_the_same_folder_does_not_start() {
    let mut shell = Shell::empty();
    let _first = start(&mut shell, "--data cluster");
    shell.fails("local --workers 2 --data cluster", 1, &["another one is running"]);
}

#[test]
fn the_temporary_folder_is_removed_at_the_end() {
    let mut shell = Shell::empty();
    shell.env.push(("TMPDIR".into(), shell.path("").display().to_string()));
    let (local, _) = start(&mut shell, "--threads 1");
    assert_eq!(shell.names().len(), 1);
    local.signal(libc::SIGTERM);
    local.exits(0);
    assert_eq!(shell.names(), [""; 0]);
}

#[test]
fn a_cluster_starts_again_after_a_worker_was_retired() {
    lazyjoin_testbed::known_issue("B114", "did not start", || {
        let mut shell = Shell::empty();
        let (local, addresses) = start(&mut shell, "--data cluster");
        shell.ok(&format!("retire {} --force --keys cluster/keys", addresses[4]));
        local.signal(libc::SIGTERM);
        local.exits(0);
        shell.env.clear();
        let mut local = shell.spawn("local --workers 2 --memory 32MiB --data cluster");
        local.until(|local| local.stdout().ends_with('\n'));
    });
}
