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
    let (_, nodes) = stderr.split_once("pid").expect("it lists its nodes");
    let addresses = nodes.split_whitespace().filter(|word| word.starts_with("127."));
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

fn stop(local: Running) {
    local.signal(libc::SIGTERM);
    local.exits(0);
}

/// Runs `before` on a cluster that has the sample tables, and `between` once that has stopped.
fn restarted(
    before: impl FnOnce(&Shell, &[String]),
    between: impl FnOnce(&Shell),
) -> (Running, Shell) {
    let mut shell = Shell::new();
    let (local, addresses) = start(&mut shell, "--data cluster");
    shell.load_samples();
    before(&shell, &addresses);
    stop(local);
    between(&shell);
    (start(&mut shell, "--data cluster").0, shell)
}

#[test]
fn a_cluster_with_a_retired_worker_restarts() {
    let retire =
        |shell: &Shell, nodes: &[String]| _ = shell.ok(&format!("retire {} --force", nodes[3]));
    let (local, mut shell) = restarted(retire, |_| ());
    shell.ok(JOIN);
    stop(local);
    let _again = start(&mut shell, "--data cluster");
    shell.check_table("out", "inner");
}

#[test]
fn a_cluster_whose_first_client_key_was_revoked_restarts() {
    let revoke = |shell: &Shell, _: &[String]| {
        shell.ok("keys issue ada ada --role client");
        shell.ok("keys revoke client");
    };
    let (_local, shell) = restarted(revoke, |_| ());
    shell.ok(&format!("{JOIN} --keys ada"));
}

#[test]
fn a_cluster_that_has_lost_its_coordinators_starts_and_can_be_recovered() {
    let wipe = |shell: &Shell| {
        for number in 0..3 {
            fs::remove_dir_all(shell.path(&format!("cluster/coordinator-{number}"))).unwrap();
        }
    };
    let (local, shell) = restarted(|_, _| (), wipe);
    assert!(local.stderr().contains("lazyjoin recover"));
    shell.ok("recover");
    shell.join_and_check();
}

#[test]
fn a_start_that_cannot_write_leaves_the_addresses_as_they_were() {
    let start_in_vain = |shell: &Shell| {
        let script = "trap '' XFSZ; ulimit -f 0; exec \"$0\" local --workers 3 --data cluster";
        let mut sh = std::process::Command::new("sh");
        sh.args(["-c", script]).arg(shell.command("").get_program()).current_dir(shell.path(""));
        assert_eq!(sh.output().unwrap().status.code(), Some(1));
    };
    let (_local, shell) = restarted(|_, _| (), start_in_vain);
    shell.join_and_check();
}

#[test]
fn a_cluster_that_is_asked_for_fewer_workers_starts_all_that_it_has() {
    let shell = Shell::empty();
    for workers in [4, 2] {
        let mut local =
            shell.spawn(&format!("local --workers {workers} --memory 32MiB --data cluster"));
        local.until(|it| it.stdout().ends_with('\n'));
        assert_eq!(local.stderr().matches("worker-").count(), 4);
        stop(local);
    }
}
