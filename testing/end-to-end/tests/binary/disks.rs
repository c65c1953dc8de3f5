//! Full, failing and hung disks under real nodes, by the testbed's preloaded library.
#![cfg(target_os = "linux")]

use lazyjoin_testbed::data::{Keys, Nightly};
use lazyjoin_testbed::shim::{self, Health};
use lazyjoin_testbed::{Cluster, ClusterSpec, NaiveJoin, Node};

use crate::harness::{Shell, copy_folder, spec, wait_until};
use crate::returning::position_of;
use crate::samples;

pub fn start(spec: ClusterSpec) -> (Cluster, Shell) {
    let shell = Shell::new();
    let shim = shim::build(&shell.path("")).unwrap();
    let cluster = Cluster::prepare(spec.with_env("LD_PRELOAD", shim.display())).unwrap();
    for node in cluster.workers().chain(cluster.coordinators()) {
        shim::allow_faults(&cluster.data_dir(node)).unwrap();
    }
    let cluster = cluster.launch().unwrap();
    let shell = shell.on(&cluster);
    (cluster, shell)
}

pub fn set_health(cluster: &Cluster, nodes: impl IntoIterator<Item = Node>, health: Health) {
    nodes.into_iter().for_each(|node| shim::set_health(&cluster.data_dir(node), health).unwrap());
}

/// Waits until every worker has the spare files with which a full disk records a drop.
pub fn wait_for_reserves(cluster: &Cluster) {
    let has_all = |node| cluster.data_dir(node).join("spare-records/63").exists();
    wait_until(|| cluster.workers().all(has_all));
}

#[test]
fn a_drop_that_no_worker_can_record_is_not_confirmed() {
    let (cluster, shell) = start(spec(2));
    shell.ok("load t parcels");
    wait_for_reserves(&cluster);
    set_health(&cluster, cluster.workers(), Health::Full);
    for node in cluster.workers() {
        std::fs::remove_dir_all(cluster.data_dir(node).join("spare-records")).unwrap();
    }
    let _dropping = shell.spawn("drop t");
    wait_until(|| {
        assert_eq!(shell.tables(), ["t"], "it was confirmed with no record");
        shell.json("status")["warnings"].to_string().contains("have recorded it on their disks")
    });
    set_health(&cluster, cluster.workers(), Health::Sound);
    wait_until(|| shell.tables().is_empty());
}

#[test]
fn a_commit_on_full_disks_survives_coordinators_that_return_from_old_disks() {
    let (cluster, shell) = start(spec(3));
    samples::write_tables(&cluster.input_dir(0));
    let leader = cluster.leader().unwrap();
    let followers = Vec::from_iter(cluster.coordinators().filter(|&node| node != leader));
    let keeper = Node::Worker(2);
    let keepers_first = position_of(&cluster, keeper);
    // This comes first, or a position from before the disks were full could expose the backups.
    set_health(&cluster, cluster.workers(), Health::Full);
    for &node in &followers {
        cluster.kill(node);
        copy_folder(&cluster.data_dir(node), &shell.path(&format!("backup/{node}")));
        cluster.start_node(node).unwrap();
        wait_until(|| !shell.json("status")["coordinators"].to_string().contains("false"));
    }
    let positions = || [0, 1].map(|it| position_of(&cluster, Node::Worker(it)));
    let before = positions();
    let attaching = shell.spawn("attach scans scans --min-copies 1 --stall-timeout 10m");
    // That is said only once the full disks have witnessed the commit.
    wait_until(|| crate::recovering::waits_for_manifest(&shell, "scans"));
    set_health(&cluster, [keeper], Health::Sound);
    attaching.exits(0);

    cluster.nodes().for_each(|node| cluster.kill(node));
    assert_ne!(positions(), before, "no full disk has recorded the commit");
    for &node in &followers {
        cluster.wipe(node).unwrap();
        copy_folder(&shell.path(&format!("backup/{node}")), &cluster.data_dir(node));
    }
    // It takes all three workers to vouch for a log, so the one that had room returns too, but knows nothing.
    if let Some((last, first)) = position_of(&cluster, keeper).zip(keepers_first) {
        let data = cluster.data_dir(keeper);
        std::fs::rename(data.join(last), data.join(first)).unwrap();
    }
    cluster.workers().chain(followers.clone()).for_each(|node| cluster.start_node(node).unwrap());
    wait_until(|| {
        assert_eq!(cluster.status().unwrap(), None, "the old disks have formed a quorum");
        cluster.log(followers[0]).contains("has seen a newer state")
    });
    cluster.start_node(leader).unwrap();
    wait_until(|| cluster.status().unwrap().is_some());
    assert_eq!(shell.tables(), ["scans"]);
}

#[test]
fn two_workers_with_room_finish_a_join_among_full_and_failing_disks() {
    let (cluster, shell) = start(spec(6));
    for worker in [0, 1] {
        samples::write_tables(&cluster.input_dir(worker));
    }
    shell.attach_samples();
    set_health(&cluster, [Node::Worker(2)], Health::Full);
    set_health(&cluster, (3..6).map(Node::Worker), Health::Failing);
    shell.join_and_check();
}

#[test]
fn a_join_that_must_spill_names_full_disks_and_is_exact_once_enough_have_room() {
    let (cluster, shell) = start(ClusterSpec { memory_bytes: 16 << 20, ..spec(3) });
    let data = Nightly { bytes: 30_000_000, files: 8, keys: Keys::Uniform, seed: 1 };
    let data = data.generate(&cluster.dir().join("data")).unwrap();
    cluster.attach(&data, 2, 1).unwrap();
    let join = format!("join scans parcels --on {} --into out", data.key);

    set_health(&cluster, cluster.workers(), Health::Full);
    shell.fails(
        &format!("{join} --stall-timeout 20s"),
        1,
        &["the disk is full", "cannot write a file"],
    );

    set_health(&cluster, [0, 1].map(Node::Worker), Health::Sound);
    let summary = shell.json(&join);
    assert!(summary["spilled_bytes"].as_u64() > Some(0), "{summary}");
    NaiveJoin::of(&data).unwrap().check(&cluster.export("out").unwrap()).unwrap();
}

#[test]
fn a_commit_that_too_few_disks_can_witness_is_not_confirmed_until_they_can() {
    let (cluster, shell) = start(spec(3));
    samples::write_tables(&cluster.input_dir(0));
    set_health(&cluster, [1, 2].map(Node::Worker), Health::Failing);
    let (attach, failing) =
        ("attach scans scans --min-copies 1 --job-id j", cluster.address(Node::Worker(1)));
    let words = ["until 2 workers", &format!("worker {failing}: disk error")];
    shell.fails(&format!("{attach} --stall-timeout 10s"), 3, &words);

    // The next leader knows that the commit still lacks its witnesses.
    cluster.restart(cluster.leader().unwrap()).unwrap();
    shell.fails("job j", 1, &words);
    assert!(shell.tables().is_empty());

    set_health(&cluster, [Node::Worker(1)], Health::Sound);
    wait_until(|| shell.command("job j").output().unwrap().status.success());
    assert_eq!(shell.tables(), ["scans"]);
}

#[test]
fn a_client_outwaits_the_detection_of_workers_that_died_before_they_witnessed_its_commit() {
    let (cluster, shell) = start(spec(2));
    samples::write_tables(&cluster.input_dir(0));
    let others = [Node::Worker(1)];
    // The failing disks hold the commit in the moment between its log entry and its witnesses.
    set_health(&cluster, others, Health::Failing);
    let attach = shell.spawn("attach scans scans --min-copies 1 --stall-timeout 10s");
    wait_until(|| cluster.coordinators().any(|node| cluster.log(node).contains("a job has ended")));
    others.into_iter().for_each(|worker| cluster.kill(worker));
    attach.exits(0);
}

#[test]
fn clients_are_told_that_the_coordinators_disks_are_full() {
    let (cluster, shell) = start(spec(2));
    shell.load_samples();
    set_health(&cluster, cluster.coordinators(), Health::Full);
    let _write = shell.spawn("drop scans");
    let is_full = |&node: &Node| cluster.log(node).contains("the quorum's store failed");
    wait_until(|| cluster.coordinators().filter(is_full).count() >= 2);
    let folder = cluster.data_dir(cluster.coordinators().find(is_full).unwrap());
    shell.fails("tables", 1, &["No space left on device", folder.to_str().unwrap()]);

    set_health(&cluster, cluster.coordinators(), Health::Sound);
    wait_until(|| cluster.status().unwrap().is_some());
    assert!(shell.tables().contains(&"parcels".into()));
}

#[test]
fn a_transient_failure_of_every_coordinators_disk_is_not_mistaken_for_damage() {
    let (cluster, shell) = start(spec(2));
    shell.load_samples();
    set_health(&cluster, cluster.coordinators(), Health::FailingBehindCache);
    let _write = shell.spawn("drop scans");
    let has_reopened = |&node: &Node| cluster.log(node).matches("store failed").count() >= 3;
    wait_until(|| cluster.coordinators().filter(has_reopened).count() >= 1);
    for node in cluster.coordinators() {
        assert!(!cluster.data_dir(node).join("quorum.redb.set-aside").exists());
    }
    set_health(&cluster, cluster.coordinators(), Health::Sound);
    wait_until(|| cluster.status().unwrap().is_some());
    assert!(shell.tables().contains(&"parcels".into()));
}

#[test]
fn a_worker_whose_scratch_reads_hang_reports_a_stalled_disk() {
    let (cluster, shell) = start(ClusterSpec { memory_bytes: 16 << 20, ..spec(2) });
    let data = Nightly { bytes: 30_000_000, files: 8, keys: Keys::Uniform, seed: 1 };
    let data = data.generate(&cluster.dir().join("data")).unwrap();
    cluster.attach(&data, 2, 1).unwrap();
    set_health(&cluster, cluster.workers(), Health::ScratchReadsHung);
    let mut join = cluster.spawn_join(&data, "out", &[]).unwrap();
    wait_until(|| {
        assert!(!join.has_ended(), "{}", join.stderr());
        shell.json("status")["workers"].to_string().contains("resting")
    });
    set_health(&cluster, cluster.workers(), Health::Sound);
    join.wait().unwrap().succeeded().unwrap();
}
