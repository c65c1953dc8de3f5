//! Every worker comes to have the records of drops, so that a recovery undoes none.

use std::fs;

use lazyjoin_testbed::{Cluster, Node};

use crate::harness::{cluster, wait_until};
use crate::recovering::{assert_is_spent, lose_coordinators};

fn has_records(cluster: &Cluster, worker: Node) -> bool {
    let has = |kind| fs::read_dir(cluster.data_dir(worker).join(kind)).map(Iterator::count);
    ["dropped", "spent"].into_iter().all(|kind| has(kind).is_ok_and(|count| count > 0))
}

#[test]
fn the_records_return_to_disks_that_lose_them_under_running_workers() {
    let (cluster, shell) = cluster(2);
    let monday = "load t scans --job-id monday";
    shell.ok(monday);
    // No table is left, so no worker can notice the loss by a manifest.
    shell.ok("drop t");
    for worker in cluster.workers() {
        wait_until(|| has_records(&cluster, worker));
        for kind in ["dropped", "spent"] {
            let folder = cluster.data_dir(worker).join(kind);
            fs::rename(&folder, folder.with_extension("lost")).unwrap();
        }
        wait_until(|| has_records(&cluster, worker));
    }
    shell.ok("load kept parcels");
    lose_coordinators(&cluster);
    shell.ok("recover");
    assert_is_spent(&shell, monday, "monday");
}

#[test]
fn a_worker_that_ran_on_without_a_session_takes_over_the_drops_that_it_missed() {
    let (cluster, shell) = cluster(3);
    let away = Node::Worker(2);
    shell.ok("load t scans --job-id monday");
    cluster.pause(away);
    wait_until(|| shell.json("status").to_string().contains("\"down\""));
    shell.ok("drop t");
    cluster.resume(away);
    wait_until(|| has_records(&cluster, away));
}

#[test]
fn a_recovered_catalog_hands_on_the_records_of_earlier_drops() {
    let (cluster, shell) = cluster(2);
    shell.ok("load kept parcels");
    shell.ok("load t scans --job-id monday");
    let version = shell.json("describe t")["version"].as_str().unwrap().to_owned();
    let has = |worker, folder| cluster.data_dir(worker).join(folder).join(&version).exists();
    shell.ok("drop t");
    wait_until(|| cluster.workers().all(|it| has(it, "dropped") && !has(it, "store")));
    lose_coordinators(&cluster);
    shell.ok("recover");
    let folder = cluster.data_dir(Node::Worker(0)).join("dropped");
    fs::rename(&folder, folder.with_extension("lost")).unwrap();
    wait_until(|| has(Node::Worker(0), "dropped"));
}
