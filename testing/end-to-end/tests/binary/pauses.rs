//! Nodes that are paused again and again all come back, and the cluster settles.

use lazyjoin_testbed::{ClusterSpec, Node};

use crate::harness::{JOIN, cluster_from, cluster_with_tables, spec, wait_until};

#[test]
fn workers_that_are_paused_in_turn_under_a_join_are_all_heard_again() {
    let (cluster, shell) = cluster_with_tables(3);
    cluster.pause(Node::Worker(0));
    let join = shell.spawn(&format!("{JOIN} --stall-timeout 10m"));
    for worker in cluster.workers() {
        cluster.pause(worker);
        let address = cluster.address(worker).to_string();
        wait_until(|| {
            let status = shell.json("status");
            let mut workers = status["workers"].as_array().unwrap().iter();
            workers.any(|it| it["address"] == address && it["state"] == "down")
        });
        cluster.resume(worker);
    }
    join.exits(0);
    cluster.wait_until_up().unwrap();
    shell.check_table("out", "inner");
    cluster.ensure_none_ended().unwrap();
}

#[test]
fn leaders_that_wake_deposed_do_not_keep_a_join_from_its_end() {
    let (cluster, shell) = cluster_from(ClusterSpec { coordinators: 3, ..spec(3) });
    shell.load_samples();
    for round in 0..3 {
        let leader = cluster.leader().unwrap();
        cluster.pause(leader);
        wait_until(|| cluster.leader().is_ok_and(|it| it != leader));
        cluster.resume(leader);
        shell.ok(&format!("load t{round} parcels --stall-timeout 10m"));
    }
    shell.join_and_check();
    cluster.ensure_none_ended().unwrap();
}
