//! Every worker comes to have the records of drops, so that a recovery undoes none.

use std::fs;
use std::path::PathBuf;

use lazyjoin_testbed::{Cluster, Node};

use crate::choices::{accepting, disputed};
use crate::harness::{JOIN, Shell, cluster, cluster_with_tables, wait_until};
use crate::recovering::{assert_is_spent, lose_coordinators, start, version};

fn record(cluster: &Cluster, worker: Node, version: &str) -> PathBuf {
    cluster.data_dir(worker).join(format!("dropped/{version}-settled"))
}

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
    let has_files = |worker| cluster.data_dir(worker).join("store").join(&version).exists();
    shell.ok("drop t");
    wait_until(|| {
        cluster.workers().all(|it| record(&cluster, it, &version).exists() && !has_files(it))
    });
    lose_coordinators(&cluster);
    shell.ok("recover");
    let folder = cluster.data_dir(Node::Worker(0)).join("dropped");
    fs::rename(&folder, folder.with_extension("lost")).unwrap();
    wait_until(|| record(&cluster, Node::Worker(0), &version).exists());
}

/// Recovers from the loss of the coordinators while these workers run without their disks. The operator
/// wrongly gives those up for lost, and they then return.
fn recover_with_unmounted_disks(cluster: &Cluster, shell: &Shell, workers: &[Node]) {
    let disk = |worker| cluster.data_dir(worker).with_extension("unmounted");
    cluster.nodes().for_each(|node| cluster.kill(node));
    workers.iter().for_each(|&it| fs::rename(cluster.data_dir(it), disk(it)).unwrap());
    start(cluster, cluster.workers());
    lose_coordinators(cluster);
    // It exits with 1 if a file had both of its copies on those disks.
    let recover = format!("recover {}", accepting(cluster, workers));
    wait_until(|| shell.spawn(&recover).wait().stdout.starts_with("recovered"));
    for &worker in workers {
        cluster.kill(worker);
        fs::remove_dir_all(cluster.data_dir(worker)).unwrap();
        fs::rename(disk(worker), cluster.data_dir(worker)).unwrap();
    }
    start(cluster, workers.iter().copied());
    cluster.wait_until_up().unwrap();
}

/// Worker 0 misses the command, and a recovery that sees only its disk restores the old `t`.
fn with_undone(command: &str) -> (Cluster, Shell) {
    let (cluster, shell) = cluster(3);
    shell.ok("load t scans");
    let old = version(&shell, "t");
    let folder = cluster.data_dir(Node::Worker(0)).join("store").join(&old);
    wait_until(|| folder.join("manifest.json").exists());
    cluster.kill(Node::Worker(0));
    wait_until(|| shell.json("status").to_string().contains("\"down\""));
    shell.ok(command);
    recover_with_unmounted_disks(&cluster, &shell, &[1, 2].map(Node::Worker));
    assert_eq!(version(&shell, "t"), old);
    (cluster, shell)
}

#[test]
fn a_second_recovery_learns_of_a_replacement_from_disks_that_the_first_did_not_see() {
    let (_cluster, shell) = with_undone("load t parcels --replace");
    let old = version(&shell, "t");
    wait_until(|| shell.json("status")["unknown_tables"] == 1);
    shell.ok("recover");
    assert_eq!(shell.tables(), ["t"]);
    assert_ne!(version(&shell, "t"), old);
}

#[test]
fn a_second_recovery_learns_of_a_drop_from_disks_that_the_first_did_not_see() {
    let (_cluster, shell) = with_undone("drop t");
    wait_until(|| shell.spawn("recover").wait().code == Some(0));
    assert!(shell.tables().is_empty());
}

#[test]
fn a_version_that_a_recovery_has_renamed_does_not_get_the_name_of_a_dropped_table() {
    let (cluster, shell) = with_undone("load t parcels --replace");
    let renamed = format!("t.{}", version(&shell, "t"));
    for worker in [1, 2].map(Node::Worker) {
        fs::remove_file(record(&cluster, worker, &version(&shell, "t"))).unwrap();
    }
    wait_until(|| shell.json("status")["unknown_tables"] == 1);
    shell.spawn(&format!("recover --choose {}", disputed(&shell, "t")[0])).wait();
    assert_eq!(shell.tables(), ["t", &renamed]);
    shell.ok("drop t");
    recover_with_unmounted_disks(&cluster, &shell, &[]);
    assert_eq!(shell.tables(), [renamed]);
}

#[test]
fn the_id_of_an_unchanged_refresh_does_not_run_again_after_a_recovery() {
    let (cluster, shell) = cluster_with_tables(2);
    let refresh = |night| format!("{JOIN} --refresh --job-id {night}");
    shell.ok(&refresh("monday"));
    assert_eq!(shell.json(&refresh("tuesday"))["refresh"], "unchanged");
    shell.ok("drop out");
    lose_coordinators(&cluster);
    shell.ok("recover");
    assert_is_spent(&shell, &refresh("tuesday"), "tuesday");
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}

/// A later recovery may withdraw the restored version, and must not take the refresh with it.
#[test]
fn a_refresh_of_a_restored_table_commits_a_version_of_its_own() {
    let (cluster, shell) = cluster(2);
    shell.load_samples();
    let refresh = "join scans parcels --on id --into t --refresh";
    shell.ok(refresh);
    lose_coordinators(&cluster);
    shell.ok("recover");
    let restored = version(&shell, "t");
    for kind in ["incremental", "unchanged"] {
        assert_eq!(shell.json(refresh)["refresh"], kind);
    }
    assert_ne!(version(&shell, "t"), restored);
    shell.check_table("t", "inner");
}
