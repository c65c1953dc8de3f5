//! What a client says, and how it exits, when a job does not simply run to its end.

use lazyjoin_testbed::{Cluster, Node};

use crate::harness::{JOIN, Running, Shell, cluster, cluster_with_tables, spec, wait_until};

/// Job `j`, which cannot end while the workers stay paused.
fn stalled_join(flags: &str) -> (Cluster, Shell, Running) {
    let (cluster, shell) = cluster_with_tables(2);
    cluster.workers().for_each(|worker| cluster.pause(worker));
    let join = shell.spawn_until_progress(&format!("{JOIN} --job-id j --json {flags}"));
    (cluster, shell, join)
}

/// Job `j` has ended while the workers were paused. This resumes them.
fn check_unknown_until_witnessed(cluster: &Cluster, shell: &Shell, state: &str) {
    let repeat = format!("{JOIN} --job-id j --stall-timeout 10m");
    let job = shell.json("job j");
    assert_eq!(job["state"], "unknown");
    assert!(job["error"].to_string().contains("too few workers have recorded"), "{job}");
    assert_eq!(shell.json("jobs")["jobs"][0]["state"], "unknown");
    shell.fails(&repeat, 3, &["too few workers have recorded"]);
    cluster.workers().for_each(|worker| cluster.resume(worker));
    wait_until(|| shell.json("job j")["state"] != "unknown");
    assert_eq!(shell.json("job j")["state"], state);
    assert_eq!(shell.fails(&repeat, 1, &[])["state"], state);
    cluster.wait_until_up().unwrap();
}

#[test]
fn a_cancelled_join_publishes_nothing() {
    let (cluster, shell, join) = stalled_join("--stall-timeout 10m");
    assert_eq!(shell.json("job j")["state"], "running");
    assert_eq!(shell.json("status")["jobs"][0]["job"], "j");
    shell.fails("cancel j", 3, &["cannot be confirmed"]);
    assert_eq!(join.exits(3).json().unwrap()["state"], "unknown");
    check_unknown_until_witnessed(&cluster, &shell, "cancelled");
    assert_eq!(shell.json("cancel j")["state"], "cancelled");
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}

#[test]
fn ctrl_c_detaches_and_the_job_carries_on() {
    let (cluster, shell, join) = stalled_join("--stall-timeout 10m");
    join.signal(libc::SIGINT);
    assert!(join.exits(3).stderr.contains("lazyjoin cancel j"));
    cluster.workers().for_each(|worker| cluster.resume(worker));
    shell.ok(&format!("{JOIN} --job-id j --stall-timeout 10m"));
    shell.check_table("out", "inner");
}

#[test]
fn a_join_without_workers_fails_once_its_stall_timeout_ends() {
    let (cluster, shell, join) = stalled_join("--stall-timeout 10");
    let told = join.exits(3).stderr;
    assert!(told.contains("--stall-timeout") && told.contains("too few workers have recorded"));
    check_unknown_until_witnessed(&cluster, &shell, "failed");
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}

#[test]
fn without_a_quorum_the_outcome_is_unknown() {
    let (cluster, _shell, join) = stalled_join("--stall-timeout 15s");
    cluster.coordinators().for_each(|node| cluster.kill(node));
    let outcome = join.exits(3);
    assert!(outcome.stderr.contains("lazyjoin job j"));
    assert_eq!(outcome.json().unwrap()["state"], "unknown");
}

#[test]
fn with_a_job_id_and_no_quorum_the_outcome_is_unknown_and_not_failed() {
    let (cluster, shell) = cluster(2);
    shell.ok("load scans scans --job-id l");
    shell.ok("load parcels parcels");
    shell.ok(&format!("{JOIN} --job-id j"));
    cluster.coordinators().for_each(|node| cluster.kill(node));
    let lines = ["load scans scans --job-id l", &format!("{JOIN} --job-id j"), JOIN];
    let [load, join, unnamed] = lines.map(|line| shell.spawn(line));
    assert!(load.exits(3).stderr.contains("lazyjoin job l"));
    assert!(join.exits(3).stderr.contains("lazyjoin job j"));
    unnamed.exits(1);
}

#[test]
fn a_command_that_is_given_a_stall_timeout_waits_for_coordinators_that_are_all_down() {
    let (cluster, shell) = cluster_with_tables(2);
    cluster.coordinators().for_each(|node| cluster.kill(node));
    let patient = [JOIN, "export scans copied", "head scans"]
        .map(|command| shell.spawn(&format!("{command} --stall-timeout 10m")));
    // Two failed commands in a row take longer than any search for a leader that began before them.
    (0..2).for_each(|_| drop(shell.spawn(JOIN).exits(1)));
    cluster.coordinators().for_each(|node| cluster.restart(node).unwrap());
    patient.into_iter().for_each(|command| drop(command.exits(0)));
    shell.check_table("out", "inner");
}

#[test]
fn a_load_that_cannot_cancel_itself_leaves_its_outcome_unknown() {
    let (cluster, shell) = cluster(2);
    cluster.pause(Node::Worker(1));
    let load = shell.spawn_until_progress("load scans scans --stall-timeout 10s");
    cluster.coordinators().for_each(|node| cluster.kill(node));
    assert!(load.exits(3).stderr.contains("lazyjoin job "));
}

#[test]
fn a_join_outlasts_a_frozen_leader() {
    let (cluster, shell, join) = stalled_join("--stall-timeout 10m");
    cluster.pause(cluster.leader().unwrap());
    cluster.workers().for_each(|worker| cluster.resume(worker));
    join.exits(0);
    shell.check_table("out", "inner");
}

/// Otherwise a node that is paused when the tests' shell ends dies of SIGHUP, and its join waits for it.
#[test]
fn a_node_of_a_test_has_a_process_group_of_its_own() {
    let (cluster, _shell) = cluster(2);
    for node in cluster.nodes() {
        let id = rustix::process::Pid::from_raw(cluster.process_id(node).unwrap() as i32);
        assert_eq!(rustix::process::getpgid(id).ok(), id, "{node}");
    }
}

#[test]
fn init_waits_for_the_coordinators_and_only_one_of_them_forms_the_quorum() {
    let cluster = Cluster::prepare(spec(2)).unwrap();
    let shell = Shell::empty().on(&cluster);
    let init = shell.spawn("init");
    shell.fails("init --stall-timeout 1s", 1, &["--coordinators"]);
    cluster.coordinators().for_each(|node| cluster.start_node(node).unwrap());
    init.exits(0);
    shell.ok("status");
    let logs = String::from_iter(cluster.coordinators().map(|node| cluster.log(node)));
    assert_eq!(logs.matches("bootstrapping an epoch").count(), 1, "{logs}");
}
