//! Where disks are blank or disagree, nothing is served until the operator has chosen.

use std::fs;
use std::path::PathBuf;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{
    Shell, cluster, cluster_from, contents, entries, parquet_files, spec, wait_until,
};
#[cfg(target_os = "linux")]
use crate::recovering::refusing_manifests;
use crate::recovering::{lose_coordinators, start, version};

/// The versions among which `recover` has the operator choose for this name, latest first.
#[track_caller]
pub fn disputed(shell: &Shell, name: &str) -> Vec<String> {
    let report = shell.fails("recover", 3, &["disagree"]);
    let dispute = report["disputes"].as_array().unwrap().iter().find(|it| it["name"] == name);
    let versions = dispute.unwrap()["versions"].as_array().unwrap().iter();
    versions.map(|it| it["version"].as_str().unwrap().to_owned()).collect()
}

/// The flags that give up the earlier disks of these workers.
pub fn accepting(cluster: &Cluster, workers: &[Node]) -> String {
    String::from_iter(
        workers.iter().map(|&it| format!(" --accept-lost-disk {}", cluster.address(it))),
    )
}

fn disk_aside(cluster: &Cluster, node: Node) -> PathBuf {
    cluster.data_dir(node).with_extension("aside")
}

fn unmount(cluster: &Cluster, node: Node) {
    cluster.kill(node);
    fs::rename(cluster.data_dir(node), disk_aside(cluster, node)).unwrap();
}

fn mount(cluster: &Cluster, node: Node) {
    cluster.wipe(node).unwrap();
    fs::rename(disk_aside(cluster, node), cluster.data_dir(node)).unwrap();
}

pub fn assert_has_rows_of(shell: &Shell, table: &str, folder: &str) {
    shell.ok(&format!("export {table} exported"));
    assert!(contents(&shell.path("exported")) == contents(&shell.path(folder)));
    fs::remove_dir_all(shell.path("exported")).unwrap();
}

const WITNESSES: [Node; 2] = [Node::Worker(1), Node::Worker(2)];

/// Worker 0 has missed a replacement of `t`. The coordinators are then lost, and the other workers are
/// stopped and without their disks.
fn with_unmounted_witnesses() -> (Cluster, Shell) {
    unmount_witnesses(cluster(3))
}

fn unmount_witnesses((cluster, shell): (Cluster, Shell)) -> (Cluster, Shell) {
    shell.ok("load t scans");
    let folder = cluster.data_dir(Node::Worker(0)).join("store").join(version(&shell, "t"));
    wait_until(|| folder.join("manifest.json").exists());
    cluster.kill(Node::Worker(0));
    wait_until(|| shell.json("status").to_string().contains("\"down\""));
    shell.ok("load t parcels --replace");
    WITNESSES.into_iter().for_each(|it| unmount(&cluster, it));
    lose_coordinators(&cluster);
    start(&cluster, [Node::Worker(0)]);
    (cluster, shell)
}

#[test]
fn a_recovery_serves_nothing_while_workers_run_on_blank_disks() {
    let (cluster, shell) = with_unmounted_witnesses();
    start(&cluster, WITNESSES);
    let [first, second] = WITNESSES.map(|it| cluster.address(it).to_string());
    let report =
        shell.fails("recover --delete-leftovers", 3, &["--accept-lost-disk", &first, &second]);
    assert_eq!(report["error_kind"], "choice_needed");
    let report = shell.fails(&format!("recover --accept-lost-disk {first}"), 3, &[&second]);
    assert_eq!(report["changed_disks"].as_array().unwrap().len(), 1);
    shell.fails("tables", 1, &["`lazyjoin recover`"]);

    WITNESSES.into_iter().for_each(|it| mount(&cluster, it));
    start(&cluster, WITNESSES);
    shell.ok("recover");
    assert_eq!(shell.tables(), ["t"]);
    assert_has_rows_of(&shell, "t", "parcels");
}

#[test]
fn a_recovery_serves_nothing_while_the_workers_that_may_know_of_a_replacement_are_absent() {
    let (cluster, shell) = with_unmounted_witnesses();
    let [first, second] = WITNESSES.map(|it| cluster.address(it).to_string());
    let unseen = |flags: &str| {
        let report = once_seen(&shell, flags, 1);
        assert_eq!(report["error_kind"], "choice_needed", "{report}");
        report["unseen_disks"].clone()
    };
    assert_eq!(unseen(""), serde_json::json!([first, second]));
    assert_eq!(unseen(&accepting(&cluster, &WITNESSES[..1])), serde_json::json!([second]));

    WITNESSES.into_iter().for_each(|it| mount(&cluster, it));
    start(&cluster, WITNESSES);
    shell.fails("tables", 1, &["`lazyjoin recover`"]);
    shell.ok("recover");
    assert_has_rows_of(&shell, "t", "parcels");
}

/// The report of the first `recover` that looks at so many workers. Its wait is so short that it may end before
/// one has called.
fn once_seen(shell: &Shell, flags: &str, workers: usize) -> serde_json::Value {
    let command = format!("recover --stall-timeout 1s --json {flags}");
    let mut report = serde_json::Value::Null;
    wait_until(|| {
        report = shell.spawn(&command).wait().json().unwrap();
        report["workers_seen"] == workers
    });
    report
}

/// By then the leader has put its own files on the disk.
#[test]
fn a_disk_that_arrives_blank_after_a_partial_recovery_is_asked_about_until_it_is_accepted() {
    let (cluster, shell) = with_unmounted_witnesses();
    let partial = once_seen(&shell, &accepting(&cluster, &WITNESSES), 1);
    assert_eq!(partial["error_kind"], "workers_absent");
    let [blank, absent] = WITNESSES;
    start(&cluster, [blank]);
    wait_until(|| cluster.data_dir(blank).join("workers.lazyjoin").exists());
    cluster.restart(blank).unwrap();
    let ends_as = |flags: &str| once_seen(&shell, flags, 2)["error_kind"].take();
    assert_eq!(ends_as(""), "choice_needed");
    assert_eq!(ends_as(&accepting(&cluster, &[blank])), "workers_absent");
    assert_eq!(ends_as(""), "workers_absent");

    mount(&cluster, absent);
    start(&cluster, [absent]);
    shell.ok("recover");
    assert_has_rows_of(&shell, "t", "parcels");
}

/// While the shell's file `held` has some text, workers wait to open any path that contains it.
#[cfg(target_os = "linux")]
fn holding_paths() -> (Cluster, Shell) {
    let shell = Shell::new();
    let env = shell.preload(include_str!("held_path.c"), "HELD_PATH");
    let cluster = Cluster::start(ClusterSpec { env, ..spec(3) }).unwrap();
    let shell = shell.on(&cluster);
    (cluster, shell)
}

#[test]
#[cfg(target_os = "linux")]
fn a_disk_is_blank_although_a_manifest_reaches_it_before_its_first_position() {
    let (cluster, shell) = unmount_witnesses(holding_paths());
    let partial = once_seen(&shell, &accepting(&cluster, &WITNESSES), 1);
    assert_eq!(partial["error_kind"], "workers_absent");
    let (blank, data) = (WITNESSES[0], cluster.data_dir(WITNESSES[0]));
    let manifest = data.join("store").join(version(&shell, "t")).join("manifest.json");
    fs::write(shell.path("held"), data.join("spare-records/0").to_str().unwrap()).unwrap();
    start(&cluster, [blank]);
    wait_until(|| manifest.exists());
    fs::remove_file(shell.path("held")).unwrap();
    wait_until(|| data.join("workers.lazyjoin").exists());
    assert_eq!(once_seen(&shell, "", 2)["error_kind"], "choice_needed");
}

#[test]
#[cfg(target_os = "linux")]
fn a_disk_is_blank_until_it_has_the_records_of_earlier_drops() {
    let (cluster, shell) = holding_paths();
    shell.ok("load t scans");
    let folder = cluster.data_dir(Node::Worker(0)).join("store").join(version(&shell, "t"));
    wait_until(|| folder.join("manifest.json").exists());
    cluster.kill(Node::Worker(0));
    wait_until(|| shell.json("status").to_string().contains("\"down\""));
    shell.ok("drop t");
    WITNESSES.into_iter().for_each(|it| unmount(&cluster, it));
    fs::write(shell.path("held"), "records-receipt").unwrap();
    start(&cluster, WITNESSES);
    let has_joined = |it| cluster.data_dir(it).join("workers.lazyjoin").exists();
    wait_until(|| WITNESSES.into_iter().all(has_joined));
    lose_coordinators(&cluster);
    fs::remove_file(shell.path("held")).unwrap();
    start(&cluster, [Node::Worker(0)]);
    let report = once_seen(&shell, "", 3);
    assert_eq!(report["error_kind"], "choice_needed");
    assert_eq!(report["changed_disks"].as_array().unwrap().len(), 2);
}

#[test]
fn the_commands_that_the_report_prints_can_give_a_name_to_no_version() {
    let (cluster, shell) = cluster(2);
    shell.ok("load t parcels");
    let doubted = version(&shell, "t");
    let records = cluster.data_dir(Node::Worker(0)).join("dropped");
    fs::create_dir_all(&records).unwrap();
    fs::write(records.join(&doubted), "").unwrap();
    lose_coordinators(&cluster);

    let report = shell.spawn("recover").exits(3).stdout;
    let commands = report.lines().filter_map(|it| it.trim().strip_prefix("lazyjoin "));
    let [choose, set_aside] = Vec::from_iter(commands)[..] else { panic!("{report}") };
    assert_eq!(shell.json(&format!("{choose} --dry-run"))["tables"][0]["name"], "t");
    shell.ok(set_aside);
    lose_coordinators(&cluster);
    shell.ok("recover --delete-leftovers");
    assert_eq!(shell.tables(), [format!("t.{doubted}")]);
    assert_has_rows_of(&shell, &format!("t.{doubted}"), "parcels");
}

#[test]
fn another_clusters_disks_on_most_machines_stop_a_restart_until_they_are_moved_aside() {
    let (cluster, shell) = in_place_of_an_earlier_cluster(3);

    let swapped = [Node::Coordinator(0), Node::Coordinator(1), Node::Worker(0), Node::Worker(1)];
    let own = |node| cluster.data_dir(node).with_extension("own");
    cluster.nodes().for_each(|node| cluster.kill(node));
    for node in swapped {
        fs::rename(cluster.data_dir(node), own(node)).unwrap();
        mount(&cluster, node);
    }
    // Until the third coordinator answers, the others are all that anyone could know of.
    start(&cluster, cluster.coordinators());
    wait_until(|| cluster.log(Node::Coordinator(0)).contains("belong to different clusters"));
    start(&cluster, cluster.workers());
    shell.fails("tables", 1, &["belong to different clusters"]);

    for node in swapped {
        unmount(&cluster, node);
        fs::rename(own(node), cluster.data_dir(node)).unwrap();
    }
    start(&cluster, swapped);
    cluster.wait_until_up().unwrap();
    assert_has_rows_of(&shell, "t", "parcels");
}

/// Only the third worker has a disk of the present cluster left.
#[test]
fn another_clusters_disks_on_every_coordinator_stop_a_restart_while_a_worker_objects() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    shell.ok("load t scans");
    let swapped = Vec::from_iter(cluster.coordinators().chain([Node::Worker(0), Node::Worker(1)]));
    let own = Node::Worker(2);
    swapped.iter().for_each(|&node| unmount(&cluster, node));
    start(&cluster, swapped.iter().copied().chain([own]));
    shell.ok("init --stall-timeout 10m");
    wait_until(|| cluster.data_dir(own).join("workers.lazyjoin").exists());
    shell.ok("load t parcels");

    swapped.iter().for_each(|&node| cluster.kill(node));
    swapped.iter().for_each(|&node| mount(&cluster, node));
    start(&cluster, cluster.coordinators());
    // Until the other workers start, no log can be vouched for, so the objection cannot come too late.
    wait_until(|| cluster.log(Node::Coordinator(0)).contains("must hear from more nodes"));
    start(&cluster, [Node::Worker(0), Node::Worker(1)]);
    let objection = format!("{} belongs to another cluster", cluster.address(own));
    shell.fails("tables", 1, &[&objection]);

    // The operator decides that the third disk is the stray one.
    cluster.wipe(own).unwrap();
    start(&cluster, [own]);
    cluster.wait_until_up().unwrap();
    assert_has_rows_of(&shell, "t", "scans");
}

/// The earlier one's disks are aside. It had `scans` as its table `t`, and the present one has `parcels`.
fn in_place_of_an_earlier_cluster(workers: usize) -> (Cluster, Shell) {
    let (cluster, shell) = cluster(workers);
    shell.ok("load t scans");
    cluster.nodes().for_each(|node| unmount(&cluster, node));
    start(&cluster, cluster.nodes());
    shell.ok("init --stall-timeout 10m");
    cluster.wait_until_up().unwrap();
    shell.ok("load t parcels");
    (cluster, shell)
}

fn swap_disks(cluster: &Cluster, node: Node) {
    let (data, aside) = (cluster.data_dir(node), disk_aside(cluster, node));
    let between = data.with_extension("between");
    for (from, to) in [(&data, &between), (&aside, &data), (&between, &aside)] {
        fs::rename(from, to).unwrap();
    }
}

fn warnings(shell: &Shell) -> String {
    shell.spawn("status --json").wait().json().unwrap()["warnings"].to_string()
}

#[test]
fn one_coordinator_is_not_overruled_by_an_earlier_clusters_disks_on_every_other_node() {
    let own = Node::Coordinator(2);
    let (cluster, shell) = in_place_of_an_earlier_cluster(2);
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.nodes().filter(|&it| it != own).for_each(|node| swap_disks(&cluster, node));
    start(&cluster, cluster.coordinators());
    wait_until(|| cluster.log(Node::Coordinator(0)).contains("belong to different clusters"));
    start(&cluster, cluster.workers());
    shell.fails("tables", 1, &["belong to different clusters"]);

    // While it is away nothing speaks for its cluster. It then joins the other, and keeps its log.
    cluster.kill(own);
    wait_until(|| warnings(&shell) == "[]");
    start(&cluster, [own]);
    wait_until(|| warnings(&shell).contains("came with another cluster's log"));
    let is_kept = |it: &PathBuf| it.to_string_lossy().contains("quorum.redb.of-cluster-");
    let kept = entries(&cluster.data_dir(own)).into_iter().find(is_kept).unwrap();
    assert!(warnings(&shell).contains(kept.file_name().unwrap().to_str().unwrap()));

    // Nothing else of that cluster's coordinators is left, and the operator follows the warning.
    cluster.nodes().for_each(|node| cluster.kill(node));
    fs::rename(&kept, kept.with_file_name("quorum.redb")).unwrap();
    cluster.coordinators().filter(|&it| it != own).for_each(|it| cluster.wipe(it).unwrap());
    cluster.workers().for_each(|node| swap_disks(&cluster, node));
    start(&cluster, cluster.nodes());
    cluster.wait_until_up().unwrap();
    assert_has_rows_of(&shell, "t", "parcels");
}

#[test]
fn a_stray_worker_that_the_cluster_has_refused_is_named_and_stops_no_restart() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    let (stray, own) = (Node::Worker(2), Vec::from_iter(cluster.nodes()));
    start(&cluster, [stray]);
    wait_until(|| cluster.data_dir(stray).join("workers.lazyjoin").exists());
    shell.ok("load t scans");
    cluster.kill(stray);
    let files = parquet_files(&cluster.data_dir(stray));
    let own = Vec::from_iter(own.into_iter().filter(|&it| it != stray));
    own.iter().for_each(|&node| cluster.wipe(node).unwrap());
    start(&cluster, own.iter().copied());
    shell.ok("init --stall-timeout 10m");
    shell.ok("load t parcels");

    start(&cluster, [stray]);
    let warning = format!("{} has the --data of cluster", cluster.address(stray));
    wait_until(|| warnings(&shell).contains(&warning));
    own.iter().for_each(|&node| cluster.kill(node));
    start(&cluster, own.iter().copied());
    wait_until(|| warnings(&shell).contains(&warning));
    assert_has_rows_of(&shell, "t", "parcels");
    assert_eq!(parquet_files(&cluster.data_dir(stray)), files);
}

/// Its cluster may have moved to these addresses without it, and these may be an earlier cluster's disks.
#[test]
fn a_disk_that_comes_from_other_coordinators_during_an_outage_stops_the_restart_once() {
    let ((other, its_shell), (cluster, shell)) = (cluster(2), cluster(3));
    its_shell.ok("load t scans");
    shell.ok("load t parcels");
    let stray = Node::Worker(0);
    unmount(&other, stray);
    let files = contents(&disk_aside(&other, stray).join("store"));
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.wipe(stray).unwrap();
    fs::rename(disk_aside(&other, stray), cluster.data_dir(stray)).unwrap();
    start(&cluster, cluster.coordinators().chain([stray]));
    wait_until(|| cluster.log(Node::Coordinator(0)).contains("must hear from more nodes"));
    start(&cluster, cluster.workers().filter(|&it| it != stray));
    shell.fails("tables", 1, &[&format!("{} belongs to another cluster", cluster.address(stray))]);

    // The operator follows the message. Once the cluster runs, the disk stops nothing.
    unmount(&cluster, stray);
    start(&cluster, [stray]);
    cluster.wait_until_up().unwrap();
    cluster.wipe(stray).unwrap();
    fs::rename(disk_aside(&cluster, stray), cluster.data_dir(stray)).unwrap();
    start(&cluster, [stray]);
    let warning = format!("{} has the --data of cluster", cluster.address(stray));
    wait_until(|| warnings(&shell).contains(&warning));
    assert_has_rows_of(&shell, "t", "parcels");
    shell.ok("load u scans");
    assert!(contents(&cluster.data_dir(stray).join("store")) == files);
}

/// The other cluster never had the third worker, so none of its disks lists it.
#[test]
fn a_recovery_asks_about_a_worker_that_the_larger_cluster_has_never_had() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    shell.ok("load t scans");
    let (swapped, own) = ([Node::Worker(0), Node::Worker(1)], Node::Worker(2));
    cluster.coordinators().chain(swapped).for_each(|node| unmount(&cluster, node));
    start(&cluster, cluster.coordinators().chain(swapped).chain([own]));
    shell.ok("init --stall-timeout 10m");
    wait_until(|| cluster.data_dir(own).join("workers.lazyjoin").exists());

    cluster.coordinators().for_each(|node| cluster.kill(node));
    swapped.into_iter().for_each(|node| mount(&cluster, node));
    start(&cluster, swapped);
    lose_coordinators(&cluster);
    let address = cluster.address(own).to_string();
    // A dry run changes nothing, so it can be repeated until every worker has called.
    wait_until(|| {
        let report = shell.spawn("recover --dry-run --json").wait().json().unwrap();
        report["changed_disks"][0]["address"] == address
    });
    shell.fails("recover", 3, &["--accept-lost-disk", &address]);
    shell.ok(&format!("recover --accept-lost-disk {address}"));
    assert_has_rows_of(&shell, "t", "scans");
}

/// The leader cannot give the new disks the manifest, as if it had been lost too soon for that.
#[test]
#[cfg(target_os = "linux")]
fn a_disk_that_joins_a_working_cluster_is_blank_until_every_table_has_a_manifest_again() {
    let (cluster, shell) = refusing_manifests(1);
    let has = |worker, file| cluster.data_dir(worker).join(file).exists();
    let rejoin = || {
        cluster.workers().for_each(|it| cluster.kill(it));
        cluster.workers().for_each(|it| cluster.wipe(it).unwrap());
        start(&cluster, cluster.workers());
        wait_until(|| cluster.workers().all(|it| has(it, "workers.lazyjoin")));
    };
    cluster.workers().for_each(|it| unmount(&cluster, it));
    rejoin();
    lose_coordinators(&cluster);
    let report = shell.fails("recover --stall-timeout 5s", 3, &["blank"]);
    assert_eq!(report["error_kind"], "choice_needed");
    cluster.workers().for_each(|it| mount(&cluster, it));
    start(&cluster, cluster.workers());
    shell.ok("recover");
    assert_has_rows_of(&shell, "t", "parcels");

    rejoin();
    assert!(cluster.workers().any(|it| has(it, "blank.lazyjoin")));
    fs::remove_file(shell.path("refuse")).unwrap();
    // A new leader offers the manifest again at once.
    cluster.restart(Node::Coordinator(0)).unwrap();
    wait_until(|| !cluster.workers().any(|it| has(it, "blank.lazyjoin")));
}
