//! A copy counts only once its holder has shown it, and one that cannot be shown is made again.
#![cfg(target_os = "linux")]

use std::fs;
use std::os::unix::fs::symlink;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{
    JOIN, Shell, cluster, cluster_from, contents, entries, parquet_files, spec, wait_until,
};
use crate::samples;
use crate::scrubbing::flip_silently;

const FIRST: Node = Node::Worker(0);

fn retire_first(cluster: &Cluster) -> String {
    format!("retire {}", cluster.address(FIRST))
}

fn in_racks(racks: &str) -> (Cluster, Shell) {
    let racks = Vec::from_iter(racks.chars().map(String::from));
    cluster_from(ClusterSpec { racks: racks.clone(), ..spec(racks.len()) })
}

fn is_whole(shell: &Shell, table: &str) -> bool {
    let tables = shell.json("tables");
    tables["tables"]
        .as_array()
        .unwrap()
        .iter()
        .any(|it| it["name"] == table && it["files_short"] == 0)
}

#[test]
fn no_load_and_no_join_commits_a_copy_that_has_rotted_since_it_was_stored() {
    let shell = Shell::new();
    let env = shell.preload(include_str!("rot.c"), "ROT_MARKERS");
    let cluster = Cluster::start(ClusterSpec { env, ..spec(2) }).unwrap();
    let shell = shell.on(&cluster);
    shell.ok("load scans scans");
    for worker in cluster.workers() {
        assert!(contents(&cluster.data_dir(worker)) == contents(&shell.path("scans")));
    }

    shell.ok("load parcels parcels");
    shell.ok(JOIN);
    // The two never run together again, so neither can mend the other's copies.
    cluster.kill(FIRST);
    shell.check_table("out", "inner");
    cluster.kill(Node::Worker(1));
    cluster.start_node(FIRST).unwrap();
    shell.check_table("out", "inner");
    assert!(shell.names().iter().any(|name| name.starts_with("rotten-")));
}

#[test]
fn a_retirement_reads_the_copies_and_the_manifests_that_stay() {
    let (cluster, shell) = cluster(3);
    shell.ok("load scans scans");
    let (stays, sound) = (cluster.data_dir(Node::Worker(1)), contents(&cluster.data_dir(FIRST)));
    for copy in parquet_files(&stays) {
        if sound.contains(&fs::read(&copy).unwrap()) {
            flip_silently(&copy);
        }
    }
    let manifest = entries(&stays.join("store"))[0].join("manifest.json");
    wait_until(|| manifest.exists());
    let text = fs::read_to_string(&manifest).unwrap();
    fs::write(&manifest, text.replacen("scans", "damaged", 1)).unwrap();

    shell.ok(&retire_first(&cluster));
    assert!(!fs::read_to_string(&manifest).unwrap().contains("damaged"));
    assert!(contents(&stays) == contents(&shell.path("scans")));
}

#[test]
fn the_last_true_copy_of_an_attached_file_keeps_its_worker_from_retiring() {
    let (cluster, shell) = cluster(3);
    (0..2).for_each(|worker| samples::write_tables(&cluster.input_dir(worker)));
    shell.ok("attach parcels parcels");
    let other = cluster.input_dir(1).join("parcels/1.parquet");
    flip_silently(&other);

    let mut retiring = shell.spawn(&retire_first(&cluster));
    retiring.until(|it| it.stderr().contains("`parcels/1.parquet` of table `parcels` is attached"));
    flip_silently(&other);
    retiring.exits(0);
}

#[test]
fn a_forced_retirement_moves_the_last_copies_though_the_rule_cannot_be_met() {
    let (cluster, shell) = in_racks("aab");
    shell.ok("load scans scans");
    cluster.kill(Node::Worker(2));
    wait_until(|| shell.json("status")["workers"].to_string().contains("down"));
    shell.ok(&format!("{} --force", retire_first(&cluster)));
    assert!(contents(&cluster.data_dir(Node::Worker(1))) == contents(&shell.path("scans")));
}

#[test]
fn a_table_that_was_made_on_one_machine_spreads_to_a_second() {
    let worker_args = vec!["--machine=first".into()];
    let (_cluster, shell) = cluster_from(ClusterSpec { worker_args, ..spec(2) });
    shell.ok("load scans scans");
    let _second = shell.start_worker("--listen 127.0.0.1:0 --data second --machine second");
    wait_until(|| shell.json("status")["workers"][2]["state"] == "up");
    wait_until(|| is_whole(&shell, "scans"));
    assert!(contents(&shell.path("second")) == contents(&shell.path("scans")));
}

#[test]
fn the_copies_in_a_folder_that_cannot_be_listed_are_made_again() {
    let (cluster, shell) = cluster(3);
    shell.ok("load scans scans");
    cluster.kill(FIRST);
    let folder = &entries(&cluster.data_dir(FIRST).join("store"))[0];
    fs::remove_dir_all(folder).unwrap();
    symlink(folder, folder).unwrap();
    cluster.start_node(FIRST).unwrap();
    for worker in [1, 2].map(Node::Worker) {
        wait_until(|| parquet_files(&cluster.data_dir(worker)).len() as i64 == samples::SCAN_FILES);
    }
    wait_until(|| is_whole(&shell, "scans"));
}

#[test]
fn files_that_have_nowhere_to_go_hold_up_no_other_repair() {
    let (cluster, shell) = in_racks("aab");
    for table in ["a", "b", "c"] {
        shell.ok(&format!("load {table} scans"));
    }
    cluster.kill(Node::Worker(2));
    wait_until(|| shell.json("status")["workers"].to_string().contains("down"));
    let store = cluster.data_dir(FIRST).join("store");
    let earlier = entries(&store);
    shell.ok("load near scans --copies-across machines");
    let folder = entries(&store).into_iter().find(|it| !earlier.contains(it)).unwrap();
    cluster.kill(FIRST);
    fs::remove_dir_all(&folder).unwrap();
    cluster.start_node(FIRST).unwrap();
    wait_until(|| folder.exists() && parquet_files(&folder).len() as i64 == samples::SCAN_FILES);
}

#[test]
fn a_table_is_not_called_whole_for_copies_that_rotted_while_their_worker_was_away() {
    let (cluster, shell) = cluster(2);
    shell.ok("load scans scans");
    cluster.kill(FIRST);
    wait_until(|| !is_whole(&shell, "scans"));
    parquet_files(&cluster.data_dir(FIRST)).iter().for_each(|copy| flip_silently(copy));
    cluster.start_node(FIRST).unwrap();
    wait_until(|| is_whole(&shell, "scans"));
    assert!(contents(&cluster.data_dir(FIRST)) == contents(&shell.path("scans")));
}
