//! Coordinators can lose a failure that no worker has recorded. So such a failure exits with 3, and its job
//! goes on only for a command that still waits for it.

use std::fs;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use serde_json::Value;

use crate::harness::{JOIN, Running, Shell, copy_folder, spec, wait_until};
use crate::recovering::start;
use crate::replacement_mishaps::voters;

const AWAY: Node = Node::Coordinator(0);
const EMPTIED: Node = Node::Coordinator(1);
const KEPT: Node = Node::Coordinator(2);
const NOT_FINAL: [&str; 2] = ["no progress", "too few workers have recorded"];

/// Starts the join `j`, which cannot advance. It is on the disks of both coordinators that are then up.
fn begin_join(stall_timeout: &str) -> (Cluster, Shell, Running) {
    let shell = Shell::new();
    let env = shell.preload(include_str!("throttle.c"), "THROTTLE");
    let cluster = Cluster::start(ClusterSpec { env, ..spec(2) }).unwrap();
    let shell = shell.on(&cluster);
    shell.load_samples();
    cluster.kill(AWAY);
    fs::write(shell.path("gated"), "").unwrap();
    let join = shell.spawn_job(&format!("{JOIN} --stall-timeout {stall_timeout}"), "j");
    (cluster, shell, join)
}

fn restart_with_one_disk(cluster: &Cluster, shell: &Shell) {
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.wipe(EMPTIED).unwrap();
    fs::remove_file(shell.path("gated")).unwrap();
    start(cluster, cluster.workers().chain([EMPTIED, KEPT]));
}

/// Waits for a job to have an outcome, without claiming it.
fn final_state(shell: &Shell, job: &str) -> Value {
    wait_until(|| {
        let told = shell.spawn(&format!("job {job} --json")).wait();
        let is_open = |it: Value| it["state"] == "running" || it["state"] == "unknown";
        told.code == Some(0) && !is_open(told.json().unwrap())
    });
    shell.json(&format!("job {job}"))["state"].take()
}

/// Stops the workers, lets `fail` end the job, and restarts every node on its disk from before that.
fn forget_failure(cluster: &Cluster, shell: &Shell, fail: impl FnOnce()) {
    start(cluster, [AWAY]);
    wait_until(|| voters(cluster) == 3);
    cluster.workers().for_each(|node| cluster.kill(node));
    forget(cluster, shell, || {
        fail();
        fs::remove_file(shell.path("gated")).unwrap();
    });
}

/// Starts every node, with the coordinators on their disks from before `event`.
fn forget(cluster: &Cluster, shell: &Shell, event: impl FnOnce()) {
    for node in cluster.coordinators() {
        cluster.pause(node);
        copy_folder(&cluster.data_dir(node), &shell.path(&node.to_string()));
        cluster.resume(node);
    }
    event();
    for node in cluster.coordinators() {
        cluster.wipe(node).unwrap();
        copy_folder(&shell.path(&node.to_string()), &cluster.data_dir(node));
    }
    start(cluster, cluster.nodes());
}

#[test]
fn a_join_that_has_stopped_does_not_commit_from_disks_that_were_copied_while_it_ran() {
    let (cluster, shell, join) = begin_join("20s");
    forget_failure(&cluster, &shell, || drop(join.exits(3)));
    assert_eq!(final_state(&shell, "j"), "failed");
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}

#[test]
fn a_join_that_can_still_commit_for_a_paused_client_is_not_reported_cancelled() {
    let (cluster, shell, join) = begin_join("10m");
    join.signal(libc::SIGSTOP);
    forget_failure(&cluster, &shell, || {
        wait_until(|| {
            assert_ne!(shell.spawn("cancel j").wait().code, Some(0), "no witness has the cancel");
            let told = shell.spawn("job j --json").wait().json();
            let told = told.filter(|it| it["error_kind"] == "cancelled");
            told.inspect(|it| assert_eq!(it["state"], "unknown")).is_some()
        })
    });
    join.signal(libc::SIGCONT);
    // The answer to its last poll may have told it of the cancel.
    assert!(matches!(join.wait().code, Some(0 | 3)));
}

#[test]
fn a_task_gets_no_new_job_id_until_the_failure_of_its_last_try_has_witnesses() {
    let (cluster, shell, _other) = begin_join("10m");
    start(&cluster, [AWAY]);
    wait_until(|| voters(&cluster) == 3);
    let line = "join scans parcels --on id --into late --stall-timeout 10m";
    let _first = shell.spawn_job(line, "night.1");
    let told = |line: &str, field: &str| {
        let told = shell.spawn(&format!("{line} --json")).wait();
        Some(told.json().filter(|_| told.code == Some(0))?[field].as_str()?.to_owned())
    };
    let assert_next = |id: &str| {
        wait_until(|| told("job-id-for night", "job").inspect(|it| assert_eq!(*it, id)).is_some())
    };
    cluster.workers().for_each(|node| cluster.kill(node));
    wait_until(|| {
        shell.spawn("cancel night.1").wait();
        told("job night.1", "error").is_some_and(|it| it.contains("too few workers have recorded"))
    });
    assert_next("night.1");
    start(&cluster, cluster.workers());
    assert_eq!(final_state(&shell, "night.1"), "cancelled");
    assert_next("night.2");
}

/// No disk or process that is left can tell this repeat from a first run.
#[test]
fn a_join_that_a_repeat_can_still_commit_does_not_exit_with_1() {
    let (cluster, shell, _other) = begin_join("10m");
    let line = "join scans parcels --on id --into late --stall-timeout";
    forget_failure(&cluster, &shell, || {
        shell.fails(&format!("{line} 20s --job-id late"), 3, &NOT_FINAL);
        // A generated id is printed, and can be repeated too.
        shell.fails(&format!("{line} 5s"), 3, &NOT_FINAL);
    });
    shell.ok(&format!("{line} 10m --job-id late"));
    shell.check_table("late", "inner");
}

#[test]
fn a_join_that_exited_with_1_does_not_commit_for_a_repeat_on_old_disks() {
    let (cluster, shell) = crate::harness::cluster(2);
    shell.load_samples();
    let line = format!("{JOIN} --job-id j --stall-timeout 10s");
    cluster.kill(Node::Worker(1));
    forget(&cluster, &shell, || drop(shell.fails(&line, 1, &["no progress"])));
    shell.fails(&line, 3, &["lazyjoin recover"]);
}

#[test]
fn a_join_that_has_stopped_does_not_commit_from_a_log_that_missed_its_failure() {
    let (cluster, shell, join) = begin_join("20s");
    start(&cluster, [AWAY]);
    wait_until(|| voters(&cluster) == 3);
    cluster.workers().for_each(|node| cluster.kill(node));
    // It misses the failure by going back to this copy. If it were away, a stall of the machine would
    // rightly leave the other two waiting for the workers.
    cluster.pause(KEPT);
    copy_folder(&cluster.data_dir(KEPT), &shell.path("lagging"));
    cluster.resume(KEPT);
    join.exits(3);

    cluster.wipe(KEPT).unwrap();
    copy_folder(&shell.path("lagging"), &cluster.data_dir(KEPT));
    restart_with_one_disk(&cluster, &shell);
    assert_eq!(final_state(&shell, "j"), "failed");
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}

#[test]
fn a_join_whose_client_still_waits_goes_on_from_one_disk() {
    let (cluster, shell, join) = begin_join("10m");
    restart_with_one_disk(&cluster, &shell);
    join.exits(0);
    shell.check_table("out", "inner");
}
