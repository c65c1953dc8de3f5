//! `lazyjoin retire`.

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::busy::Busy;
use crate::harness::{
    Shell, cluster, cluster_with_tables, contents, parquet_files, spec, wait_until,
};
use crate::samples;

const DEPARTING: Node = Node::Worker(0);

fn retire(cluster: &Cluster, worker: Node) -> String {
    format!("retire {}", cluster.address(worker))
}

fn is_listed(shell: &Shell, cluster: &Cluster, worker: Node) -> bool {
    shell.json("status")["workers"].to_string().contains(&cluster.address(worker).to_string())
}

#[test]
fn a_worker_retires_during_a_join_and_a_failover_and_a_new_worker_takes_its_id() {
    let busy = Busy::start(ClusterSpec { spare_workers: 1, ..spec(4) }, 2, &[]);
    let Busy { cluster, shell, .. } = &busy;
    busy.begin_join("earlier").wait().unwrap().succeeded().unwrap();
    let join = busy.begin_join("out");
    let mut retiring = shell.spawn(&retire(cluster, DEPARTING));
    retiring.until(|it| it.stderr().contains("to go"));
    cluster.restart(cluster.leader().unwrap()).unwrap();
    assert!(retiring.exits(0).stdout.contains("safe to switch off"));
    assert_eq!(cluster.wait_for_exit(DEPARTING), Some(0));
    assert!(!is_listed(shell, cluster, DEPARTING));

    cluster.start_node(Node::Worker(4)).unwrap();
    busy.finish(join, "out");
    busy.begin_join("later").wait().unwrap().succeeded().unwrap();
    cluster.kill(Node::Worker(1));
    ["earlier", "later"].into_iter().for_each(|table| busy.check(table));
}

#[test]
fn a_dead_worker_retires_once_its_copies_are_made_again() {
    let (cluster, shell) = cluster(3);
    shell.ok("load scans scans");
    cluster.kill(DEPARTING);
    assert_eq!(shell.json(&retire(&cluster, DEPARTING))["state"], "retired");
    for worker in [1, 2].map(Node::Worker) {
        assert!(contents(&cluster.data_dir(worker)) == contents(&shell.path("scans")));
    }
    shell.ok(&retire(&cluster, DEPARTING));
}

#[test]
fn a_damaged_copy_does_not_count_as_the_replacement_of_a_retiring_one() {
    let (cluster, shell) = cluster(3);
    shell.ok("load scans scans");
    cluster.kill(Node::Worker(1));
    let sound = contents(&cluster.data_dir(DEPARTING));
    for copy in parquet_files(&cluster.data_dir(Node::Worker(1))) {
        if sound.contains(&std::fs::read(&copy).unwrap()) {
            samples::corrupt_last_page(&copy);
        }
    }
    cluster.start_node(Node::Worker(1)).unwrap();
    shell.ok(&retire(&cluster, DEPARTING));
    assert!(contents(&cluster.data_dir(Node::Worker(1))) == contents(&shell.path("scans")));
}

#[test]
fn retiring_a_dead_worker_frees_an_attach_that_waits_for_it() {
    let (cluster, shell) = cluster(3);
    samples::write_tables(&cluster.input_dir(1));
    cluster.kill(DEPARTING);
    let attach = shell.spawn_job("attach scans scans --min-copies 1 --stall-timeout 1h", "j");
    shell.ok(&retire(&cluster, DEPARTING));
    attach.exits(0);
}

#[test]
fn a_retired_address_enrols_again_only_with_an_empty_disk() {
    let (cluster, shell) = cluster_with_tables(3);
    shell.ok(&retire(&cluster, DEPARTING));
    assert_eq!(cluster.wait_for_exit(DEPARTING), Some(0));
    cluster.start_node(DEPARTING).unwrap();
    assert_eq!(cluster.wait_for_exit(DEPARTING), Some(2));
    assert!(cluster.log(DEPARTING).lines().last().unwrap().contains("empty --data"));

    cluster.wipe(DEPARTING).unwrap();
    cluster.start_node(DEPARTING).unwrap();
    cluster.wait_until_up().unwrap();
    shell.join_and_check();
}

#[test]
fn a_retirement_that_would_lose_data_requires_force() {
    let (cluster, shell) = cluster(2);
    let line = retire(&cluster, DEPARTING);
    shell.fails("retire nobody:1", 2, &["nobody:1", "status"]);
    shell.ok("load scans scans");
    shell.fails(&line, 2, &["`scans`", "two copies", "--force"]);
    shell.ok("drop scans");
    samples::write_tables(&cluster.input_dir(0));
    shell.ok("attach parcels parcels --min-copies 1");
    shell.fails(&line, 2, &["parcels/0.parquet", "attached", "--force"]);
    assert_eq!(shell.json("status")["workers"][0]["retiring"], false);

    shell.ok(&format!("{line} --force"));
    assert_eq!(shell.json("tables")["tables"][0]["files_unavailable"], 2);
    shell.fails("export parcels out --stall-timeout 1s", 1, &["parcels/"]);
}

#[test]
fn a_retirement_that_cannot_end_says_so_and_can_be_called_off() {
    let (cluster, shell) = cluster_with_tables(3);
    cluster.kill(Node::Worker(1));
    let line = retire(&cluster, DEPARTING);
    let stop = shell.fails(&format!("{line} --stall-timeout 1s"), 1, &["not safe", "--cancel"]);
    assert_eq!(stop["state"], "retiring");
    assert!(shell.ok("status").stdout.contains("resting, retiring"));

    assert_eq!(shell.json(&format!("{line} --cancel"))["state"], "staying");
    shell.join_and_check();
}

/// Restarted coordinators need half of the workers to confirm that their disks are current. If
/// retired workers still counted, that half could never be reached.
#[test]
fn retired_workers_no_longer_count_as_witnesses() {
    let (cluster, shell) = cluster(5);
    for worker in (0..3).map(Node::Worker) {
        cluster.kill(worker);
        shell.ok(&retire(&cluster, worker));
    }
    shell.load_samples();
    let leader = cluster.leader().unwrap();
    cluster.coordinators().for_each(|node| cluster.kill(node));
    let follower = cluster.coordinators().find(|&node| node != leader).unwrap();
    [leader, follower].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    wait_until(|| cluster.status().unwrap().is_some());
    shell.join_and_check();
}

#[test]
fn refusals_stop_no_other_retirement_and_are_all_named() {
    let (cluster, shell) = cluster_with_tables(3);
    let strangers = Vec::from_iter((1..=70).map(|port| format!("127.0.0.1:{port}")));
    let address = cluster.address(DEPARTING).to_string();
    let line = format!("retire {} {address}", strangers.join(" "));
    let outcome = shell.fails(&line, 2, &["127.0.0.1:1;", "127.0.0.1:70;"]);
    assert_eq!((&outcome["workers"], &outcome["left"]), (&json!([address]), &json!(strangers)));
    assert!(!is_listed(&shell, &cluster, DEPARTING));
}

#[test]
fn every_retirement_that_stalls_is_named() {
    let (cluster, shell) = cluster(4);
    shell.ok("load scans scans");
    shell.ok("drop scans");
    // With no witness left, no retirement can end.
    cluster.workers().for_each(|it| cluster.kill(it));
    let [one, other] = [0, 1].map(|it| cluster.address(Node::Worker(it)).to_string());
    let line = format!("retire 127.0.0.1:1 {one} {other} --stall-timeout 1s");
    shell.fails(&line, 1, &[&one, &other, "127.0.0.1:1"]);
}

#[test]
fn a_worker_that_was_not_seen_to_stop_is_named_as_left_out() {
    let (cluster, shell) = cluster(3);
    cluster.kill(DEPARTING);
    let left = json!([cluster.address(DEPARTING).to_string()]);
    wait_until(|| shell.json("retire --stopped")["left"] == left);
    assert!(is_listed(&shell, &cluster, DEPARTING));
}

/// A refresh renames its files, so copies of the old names would be begun again after each.
#[test]
fn a_refresh_leaves_no_file_with_a_worker_that_is_retiring() {
    let Busy { cluster, shell, .. } = &Busy::of(3);
    let attach = |table: &str, file: usize, rows: i64| {
        let keys = samples::numbers((0..rows).map(|it| it % 50));
        let mut random = StdRng::seed_from_u64(79);
        let noise = samples::numbers((0..rows).map(|_| random.random()));
        for worker in 0..3 {
            let path = cluster.input_dir(worker).join(format!("{table}/{file}.parquet"));
            samples::write(&path, [("k", keys.clone()), (table, noise.clone())]);
        }
        shell.ok(&format!("attach {table} {table} --replace"));
    };
    let refresh = || shell.json("join big small --on k --into out --refresh")["refresh"].take();
    attach("small", 0, 50);
    attach("big", 0, 1_000_000);
    refresh();
    attach("big", 1, 10);
    let segments = shell.json("segments out")["segments"].take();
    let largest = segments.as_array().unwrap().iter().max_by_key(|it| it["bytes"].as_u64());
    let leaver = &largest.unwrap()["holders"][0]["address"];
    let mut retiring = shell.spawn(&format!("retire {}", leaver.as_str().unwrap()));
    retiring.until(|it| it.stderr().contains("to go"));
    assert_eq!(refresh(), "incremental");
    assert!(!shell.json("segments out").to_string().contains(&leaver.to_string()));
    retiring.exits(0);
}
