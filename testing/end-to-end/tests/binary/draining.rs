//! What a node does on SIGTERM.

use lazyjoin_testbed::{Client, ClusterSpec, Node};

use crate::busy::Busy;
use crate::harness::{Shell, cluster, cluster_from, spec, wait_until};
use crate::samples;

/// Longer than any test waits, so a worker that exits has finished draining and not timed out.
const NO_LIMIT: &str = "--drain-time=1h";
const DEPARTING: Node = Node::Worker(0);

#[test]
fn every_worker_is_restarted_in_turn_under_joins() {
    let busy = Busy::start(spec(4), 2, &[NO_LIMIT]);
    for (pair, table) in [([0, 1], "first"), ([2, 3], "second")] {
        let join = busy.begin_join(table);
        for worker in pair.map(Node::Worker) {
            busy.cluster.terminate(worker);
            assert_eq!(busy.cluster.wait_for_exit(worker), Some(0));
            busy.cluster.start_node(worker).unwrap();
            busy.cluster.wait_until_up().unwrap();
        }
        busy.finish(join, table);
    }
}

#[test]
fn a_worker_stays_while_a_join_needs_a_file_that_only_it_has() {
    let (busy, join) = join_of_only_copies();
    busy.cluster.terminate(DEPARTING);
    assert_eq!(busy.cluster.wait_for_exit(DEPARTING), Some(0));
    busy.finish(join, "out");
}

#[test]
fn a_worker_stays_for_its_only_copy_through_a_slow_election() {
    let (busy, join) = join_of_only_copies();
    let leader = busy.cluster.leader().unwrap();
    let follower = busy.cluster.coordinators().find(|&it| it != leader).unwrap();
    busy.cluster.pause(follower);
    busy.cluster.kill(leader);
    busy.cluster.terminate(DEPARTING);
    // This is the fault's length. A worker used to give up after 3 s.
    std::thread::sleep(std::time::Duration::from_secs(4));
    busy.cluster.resume(follower);
    busy.cluster.start_node(leader).unwrap();
    assert_eq!(busy.cluster.wait_for_exit(DEPARTING), Some(0));
    busy.finish(join, "out");
}

#[test]
fn a_worker_in_a_join_stops_in_its_drain_time_once_every_coordinator_has_stopped() {
    let busy = endless_join("--drain-time=4s");
    busy.cluster.coordinators().for_each(|node| busy.cluster.kill(node));
    busy.cluster.terminate(DEPARTING);
    assert_eq!(busy.cluster.wait_for_exit(DEPARTING), Some(0));
    assert!(busy.cluster.log(DEPARTING).contains("--drain-time is up"));
}

/// The worker cannot tell this from the stop of the whole cluster, in the test above.
#[test]
fn a_worker_stays_for_its_only_copy_while_every_coordinator_is_briefly_down() {
    let (busy, join) = join_of_only_copies();
    busy.cluster.coordinators().for_each(|node| busy.cluster.kill(node));
    busy.cluster.terminate(DEPARTING);
    // This is the fault's length. A worker used to give up after 3 s.
    std::thread::sleep(std::time::Duration::from_secs(5));
    busy.cluster.coordinators().for_each(|node| busy.cluster.start_node(node).unwrap());
    assert_eq!(busy.cluster.wait_for_exit(DEPARTING), Some(0));
    busy.finish(join, "out");
}

#[test]
fn an_idle_worker_stops_without_a_coordinator() {
    let (cluster, _shell) =
        cluster_from(ClusterSpec { worker_args: vec![NO_LIMIT.into()], ..spec(2) });
    cluster.coordinators().for_each(|node| cluster.pause(node));
    cluster.terminate(DEPARTING);
    assert_eq!(cluster.wait_for_exit(DEPARTING), Some(0));
}

/// The job cannot begin before the drain, since the only holder of its other inputs is down until then.
fn stays_for(job: &str, prepare: impl FnOnce(&Shell)) {
    let (cluster, shell) =
        cluster_from(ClusterSpec { worker_args: vec![NO_LIMIT.into()], ..spec(4) });
    for (worker, table, columns) in
        [(0, "last", ["m", "z"]), (1, "a", ["k", "x"]), (1, "b", ["k", "m"])]
    {
        let rows = if table == "last" { 0..1000 } else { 0..100_000 };
        let path = cluster.input_dir(worker).join(table).join("0.parquet");
        samples::write(&path, columns.map(|name| (name, samples::numbers(rows.clone()))));
        shell.ok(&format!("attach {table} {table} --min-copies 1"));
    }
    cluster.kill(Node::Worker(1));
    prepare(&shell);
    let job = shell.spawn_job(&format!("{job} --into out --stall-timeout 60s --json"), "j");
    cluster.terminate(DEPARTING);
    wait_until(|| !cluster.is_running(DEPARTING) || shell.ok("status").stdout.contains("resting"));
    // This is the fault's length. A worker that has opened no join used to leave after 3 s.
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert!(cluster.is_running(DEPARTING), "it has left with the only copy");
    cluster.start_node(Node::Worker(1)).unwrap();
    assert_eq!(job.exits(0).json().unwrap()["rows"], 1000);
    assert_eq!(cluster.wait_for_exit(DEPARTING), Some(0));
}

const CHAIN: &str = "sql `SELECT x, z FROM a JOIN b USING (k) LEFT JOIN last ON x + b.m = 2 * last.m WHERE x < 1000`";

#[test]
fn a_worker_stays_for_the_only_copy_of_a_later_stages_input() {
    stays_for(&format!("{CHAIN} --lookup-size 0"), |_| ());
}

#[test]
fn a_worker_stays_for_the_only_copy_of_a_lookup() {
    stays_for(CHAIN, |_| ());
}

#[test]
fn a_worker_stays_for_the_only_copy_of_a_table_that_a_check_does_not_read() {
    stays_for("join b last --on m --validate 1:m", |_| ());
}

#[test]
fn a_worker_stays_for_the_only_copy_of_a_queued_joins_input() {
    stays_for("join b last --on m --priority low", |shell| {
        for name in (0..10).map(|it| format!("earlier{it}")) {
            shell.spawn_job(&format!("join a b --on k --into {name}"), &name);
        }
    });
}

fn join_of_only_copies() -> (Busy, Client) {
    let busy = Busy::start(spec(4), 1, &[NO_LIMIT]);
    let join = busy.begin_join("out");
    wait_until(|| busy.cluster.log(DEPARTING).contains("a join is opened"));
    (busy, join)
}

fn endless_drain(flag: &str) -> Busy {
    let busy = endless_join(flag);
    busy.cluster.terminate(DEPARTING);
    busy
}

/// Starts a join that cannot finish: it needs the departing worker's files, and also those of a
/// frozen worker.
fn endless_join(flag: &str) -> Busy {
    let busy = Busy::start(spec(4), 1, &[flag]);
    busy.cluster.pause(Node::Worker(1));
    let _join = busy.cluster.spawn_join(&busy.data, "out", &["--stall-timeout", "1h"]).unwrap();
    // How far the join gets depends on whether the frozen worker seemed lost before it began.
    wait_until(|| busy.cluster.log(DEPARTING).contains("a join is opened"));
    busy
}

#[test]
fn a_drain_ends_when_the_drain_time_is_up() {
    let busy = endless_drain("--drain-time=1s");
    assert_eq!(busy.cluster.wait_for_exit(DEPARTING), Some(0));
    assert!(busy.cluster.log(DEPARTING).contains("--drain-time is up"));
    wait_until(|| busy.shell.ok("status").stdout.contains("stopped"));
}

#[test]
fn a_second_signal_ends_a_drain() {
    let busy = endless_drain(NO_LIMIT);
    wait_until(|| busy.shell.ok("status").stdout.contains("resting"));
    assert!(!busy.shell.ok("status").stdout.contains("stopped"));
    busy.cluster.terminate(DEPARTING);
    assert_eq!(busy.cluster.wait_for_exit(DEPARTING), Some(0), "{}", busy.cluster.log(DEPARTING));
    wait_until(|| busy.shell.ok("status").stdout.contains("stopped"));
}

#[test]
fn a_leader_hands_over_before_it_stops() {
    let busy = Busy::of(3);
    let join = busy.begin_join("out");
    let leader = busy.cluster.leader().unwrap();
    busy.cluster.terminate(leader);
    assert_eq!(busy.cluster.wait_for_exit(leader), Some(0));
    let log = busy.cluster.log(leader);
    let (_, afterwards) = log.split_once("handing over the lead").expect("it was leading");
    assert!(afterwards.contains("Following { leader: Some("), "{log}");
    busy.finish(join, "out");
}

#[test]
fn a_whole_cluster_stops_together() {
    let (cluster, _shell) = cluster(2);
    let nodes = Vec::from_iter(cluster.workers().chain(cluster.coordinators()));
    nodes.iter().for_each(|&node| cluster.terminate(node));
    assert!(nodes.iter().all(|&node| cluster.wait_for_exit(node) == Some(0)));
}

#[test]
fn whoever_ends_a_node_with_a_signal_leaves_a_trace() {
    let (cluster, _shell) = cluster_from(ClusterSpec { coordinators: 1, ..spec(1) });
    let report_after = |node, signal| {
        // SAFETY: `kill` takes plain integers, and the cluster has not reaped the node.
        unsafe { libc::kill(cluster.process_id(node).unwrap() as libc::pid_t, signal) };
        wait_until(|| !cluster.is_running(node));
        let report = cluster.ensure_none_ended().unwrap_err().to_string();
        cluster.kill(node);
        report
    };
    let killed = report_after(Node::Worker(0), libc::SIGKILL);
    assert!(killed.contains("SIGKILL"), "{killed}");
    let asked = report_after(Node::Coordinator(0), libc::SIGTERM);
    assert!(asked.contains("exit status: 0"), "{asked}");
    let log = cluster.log(Node::Coordinator(0));
    assert!(log.contains("asked this process to stop signal=15"), "{log}");
}
