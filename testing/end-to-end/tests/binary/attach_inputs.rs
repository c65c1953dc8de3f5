//! An attach never omits a file silently, whichever workers are down or cannot see their `--input`.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use serde_json::json;

use crate::harness::{JOIN, Running, Shell, cluster, cluster_from, entries, spec, wait_until};
use crate::recovering::{Backup, lose_coordinators, start};

/// The rows in two of the six files of `scans`.
const THIRD_ROWS: u64 = 4000;
const SINGLE: &str = "on only one worker";
const HISTORY: &str = "input-history.lazyjoin";

/// Puts each third of the files of `scans` under `folder`, on the workers listed for that third.
pub fn place_scans(cluster: &Cluster, shell: &Shell, folder: &str, holders: [&[usize]; 3]) {
    for (file, holders) in entries(&shell.path("scans")).iter().zip(holders.into_iter().cycle()) {
        for &worker in holders {
            let folder = cluster.input_dir(worker).join(folder);
            fs::create_dir_all(&folder).unwrap();
            fs::copy(file, folder.join(file.file_name().unwrap())).unwrap();
        }
    }
}

/// A cluster whose workers have their files of `scans` before they start.
fn cluster_with_files(workers: usize, holders: [&[usize]; 3]) -> (Cluster, Shell) {
    let cluster = Cluster::prepare(spec(workers)).unwrap();
    let shell = Shell::new().on(&cluster);
    place_scans(&cluster, &shell, "scans", holders);
    (cluster.launch().unwrap(), shell)
}

fn address(cluster: &Cluster, worker: usize) -> String {
    cluster.address(Node::Worker(worker)).to_string()
}

/// Leaves an empty folder in place of the worker's input, and returns where the files have gone.
fn unmount(cluster: &Cluster, worker: usize) -> PathBuf {
    let input = cluster.input_dir(worker);
    let disk = input.with_extension("disk");
    fs::rename(&input, &disk).unwrap();
    fs::create_dir(input).unwrap();
    disk
}

/// Replaces a worker by one with a wiped disk and no `--input`.
fn restart_without_input(cluster: &Cluster, shell: &Shell, worker: usize) -> Running {
    cluster.wipe(Node::Worker(worker)).unwrap();
    shell.start_worker(&format!("--listen {} --data data-{worker}", address(cluster, worker)))
}

#[track_caller]
pub fn assert_attaches_all_rows(shell: &Shell, arguments: &str) {
    assert_eq!(shell.json(&format!("attach {arguments}"))["rows"], 3 * THIRD_ROWS);
}

#[test]
fn a_repeat_does_not_take_an_unmounted_input_for_deleted_files() {
    let (cluster, shell) = cluster_with_files(2, [&[0], &[1], &[1]]);
    let attach = "attach scans scans --min-copies 1 --job-id A";
    shell.ok(attach);
    let unproven = ["committed earlier", &address(&cluster, 0), "is now empty"];
    // Each repeat comes before the running worker's next look at its input, or nearly so.
    for _ in 0..4 {
        let disk = unmount(&cluster, 0);
        shell.fails(attach, 3, &unproven);
        fs::rename(disk, cluster.input_dir(0)).unwrap();
        shell.ok(attach);
    }
    cluster.kill(Node::Worker(0));
    unmount(&cluster, 0);
    cluster.start_node(Node::Worker(0)).unwrap();
    shell.fails(attach, 3, &unproven);
}

#[test]
fn a_worker_that_has_just_been_stopped_is_not_said_to_have_a_hung_input() {
    let (cluster, shell) = cluster_with_files(3, [&[0], &[1], &[2]]);
    cluster.terminate(Node::Worker(0));
    cluster.wait_for_exit(Node::Worker(0));
    let is_down = format!("{} is down", address(&cluster, 0));
    shell.fails("attach scans scans --min-copies 1 --stall-timeout 2s", 1, &[&is_down]);
}

#[test]
fn an_input_that_was_never_attached_is_missed_after_a_recovery_too() {
    let (cluster, shell) = cluster_with_files(3, [&[0], &[1], &[2]]);
    shell.ok("load parcels parcels");
    wait_until(|| cluster.data_dir(Node::Worker(2)).join(HISTORY).exists());
    cluster.kill(Node::Worker(2));
    unmount(&cluster, 2);
    lose_coordinators(&cluster);
    cluster.start_node(Node::Worker(2)).unwrap();
    shell.ok("recover");

    let emptied = address(&cluster, 2);
    shell.fails("attach scans scans", 1, &[&emptied, "is now empty"]);
    shell.ok(&format!("attach scans scans --accept-input {emptied} --min-copies 1"));
    cluster.restart(Node::Worker(2)).unwrap();
    assert_eq!(shell.json("attach again scans --min-copies 1")["rows"], 2 * THIRD_ROWS);
}

#[test]
fn an_input_that_a_backup_knows_as_empty_is_missed_though_its_worker_returns_after_the_recovery() {
    let (cluster, shell) = cluster_with_files(4, [&[0], &[1], &[]]);
    let late = Node::Worker(3);
    shell.ok("load parcels parcels");
    let backup = Backup::take(&cluster);
    place_scans(&cluster, &shell, "scans", [&[], &[], &[3]]);
    // Only the history of an input that has held files has its path.
    wait_until(|| fs::metadata(cluster.data_dir(late).join(HISTORY)).is_ok_and(|it| it.len() > 4));
    shell.ok("load more parcels");
    cluster.kill(late);
    unmount(&cluster, 3);
    backup.restore(&cluster, cluster.coordinators());
    start(&cluster, cluster.coordinators());
    let line = format!(
        "recover --stall-timeout 3s --json{}",
        crate::choices::accepting(&cluster, &[late])
    );
    // On a busy machine, it can give up before it has done anything.
    wait_until(|| {
        let recover = shell.command(&line).output().unwrap();
        String::from_utf8_lossy(&recover.stdout).contains("parcels")
    });

    start(&cluster, [late]);
    cluster.wait_until_up().unwrap();
    shell.fails("attach scans scans", 1, &[&address(&cluster, 3), "is now empty"]);
}

#[test]
fn the_history_of_an_input_is_written_again_once_it_was_wiped_under_its_worker() {
    let (cluster, shell) = cluster_with_files(2, [&[0], &[1], &[1]]);
    let history = cluster.data_dir(Node::Worker(1)).join(HISTORY);
    wait_until(|| fs::remove_file(&history).is_ok());
    shell.ok("load parcels parcels");
    wait_until(|| history.exists());
}

#[test]
fn a_wiped_worker_learns_the_history_of_its_input_in_time_for_a_recovery() {
    let (cluster, shell) = cluster_with_files(3, [&[0], &[1], &[2]]);
    let wiped = Node::Worker(2);
    shell.ok("load parcels parcels");
    // Only this shows that the catalog has heard of the files, and it leaves no manifest to tell of them.
    assert_attaches_all_rows(&shell, "seen scans --min-copies 1");
    shell.ok("drop seen");
    cluster.wipe(wiped).unwrap();
    unmount(&cluster, 2);
    start(&cluster, [wiped]);
    wait_until(|| fs::metadata(cluster.data_dir(wiped).join(HISTORY)).is_ok_and(|it| it.len() > 4));
    lose_coordinators(&cluster);
    shell.ok("recover");
    shell.fails("attach scans scans", 1, &[&address(&cluster, 2), "is now empty"]);
}

/// No disk is left that has seen the files, so only the other files' lack of a second copy shows it.
#[test]
fn an_attach_misses_no_disk_whose_history_was_lost_by_both_its_worker_and_the_catalog() {
    let (cluster, shell) = cluster_with_files(3, [&[0], &[1], &[2]]);
    shell.ok("load parcels parcels");
    cluster.wipe(Node::Worker(2)).unwrap();
    unmount(&cluster, 2);
    lose_coordinators(&cluster);
    start(&cluster, [Node::Worker(2)]);
    shell.ok(&format!("recover --accept-lost-disk {}", address(&cluster, 2)));
    shell.fails("attach scans scans", 1, &[&address(&cluster, 2), SINGLE, "--min-copies 1"]);
    assert_eq!(shell.tables(), ["parcels"]);
}

#[test]
fn a_worker_that_returns_with_another_input_folder_stops_an_attach() {
    let (cluster, shell) = cluster_with_files(3, [&[0], &[1], &[2]]);
    assert_attaches_all_rows(&shell, "first scans --min-copies 1");
    cluster.wipe(Node::Worker(0)).unwrap();
    let moved = address(&cluster, 0);
    let _worker = shell.start_worker(&format!("--listen {moved} --data data-0 --input parcels"));

    shell.fails("attach scans scans", 1, &[&moved, "now runs with", "--accept-input"]);
    let accepted = shell.json(&format!("attach scans scans --accept-input {moved} --min-copies 1"));
    assert_eq!(accepted["rows"], 2 * THIRD_ROWS);
}

#[test]
fn uneven_copies_beside_a_worker_that_never_had_an_input_are_warned_of() {
    let (cluster, shell) = cluster_with_files(3, [&[0, 1, 2], &[0, 2], &[1, 2]]);
    let _worker = shell.start_worker("--listen 127.0.0.1:0 --data data-3");
    wait_until(|| shell.json("status")["workers"].as_array().unwrap().len() == 4);
    assert!(shell.ok("attach a scans").stderr.contains("has only 2 of 3 copies"));
    assert!(!shell.ok("attach b scans --min-copies 1").stderr.contains("has only"));
    drop(cluster);
}

#[test]
fn an_attach_skips_a_dead_worker_only_if_a_flag_allows_it() {
    let (cluster, shell) = cluster_with_files(3, [&[0, 1], &[1, 2], &[2, 0]]);
    place_scans(&cluster, &shell, "single", [&[0], &[1], &[2]]);
    cluster.kill(Node::Worker(0));
    let dead = address(&cluster, 0);

    shell.fails("attach scans scans --stall-timeout 12s", 1, &[&dead, "--min-copies 2"]);
    let whole = shell.ok("attach scans scans --min-copies 2 --json");
    assert_eq!(whole.json().unwrap()["rows"], 3 * THIRD_ROWS);
    assert!(whole.stderr.contains(&dead));
    shell.ok("load parcels parcels");
    shell.join_and_check();

    shell.fails("attach single single --stall-timeout 3s", 1, &[&dead, "--allow-absent-workers"]);
    let partial = shell.ok("attach partial single --allow-absent-workers --json");
    assert_eq!(partial.json().unwrap()["rows"], 2 * THIRD_ROWS);
    assert!(partial.stderr.contains(&dead) && partial.stderr.contains("left out"));

    let waiting = shell.spawn_job("attach single single --min-copies 1 --json", "waiting");
    cluster.start_node(Node::Worker(0)).unwrap();
    assert_eq!(waiting.exits(0).json().unwrap()["rows"], 3 * THIRD_ROWS);
}

#[test]
fn one_file_with_two_copies_does_not_prove_that_all_files_have_two() {
    let (cluster, shell) = cluster_with_files(3, [&[0], &[1, 2], &[2]]);
    let summary = shell.ok("attach scans scans --min-copies 1").stdout;
    cluster.kill(Node::Worker(0));
    let dead = address(&cluster, 0);
    wait_until(|| shell.json("status").to_string().contains("down"));
    shell.fails("attach again scans --stall-timeout 1s", 1, &[&dead]);
    assert!(summary.contains("4 files on 1 worker, 2 files on 2 workers"), "{summary}");
}

#[test]
fn an_attach_notices_an_input_that_is_gone_even_after_the_workers_disk_is_wiped() {
    // Every remaining file has the same number of copies, so only the catalog's record of the
    // worker's earlier input shows that something is missing.
    let (cluster, shell) = cluster_with_files(4, [&[0, 1], &[2, 3], &[2, 3]]);
    let [first, second] = [0, 1].map(|worker| address(&cluster, worker));
    let _without_input = restart_without_input(&cluster, &shell, 1);
    cluster.wipe(Node::Worker(0)).unwrap();
    let disk = unmount(&cluster, 0);
    cluster.start_node(Node::Worker(0)).unwrap();

    let words = [&first, "is now empty", &second, "runs without one", "--accept-input"];
    assert_eq!(shell.fails("attach scans scans", 1, &words)["error_kind"], "incomplete_input");
    cluster.coordinators().for_each(|node| cluster.restart(node).unwrap());
    fs::remove_dir(cluster.input_dir(0)).unwrap();
    shell.fails("attach scans scans --min-copies 2", 1, &[&first, "cannot read its --input"]);
    assert_eq!(shell.tables(), [""; 0]);

    fs::rename(disk, cluster.input_dir(0)).unwrap();
    assert_attaches_all_rows(&shell, "scans scans --min-copies 2");
    shell.fails("attach unsure scans", 1, &[&second]);
    let accepting = format!("accepted scans --accept-input {second} --min-copies 1");
    assert_attaches_all_rows(&shell, &accepting);
    assert_attaches_all_rows(&shell, "remembered scans --min-copies 1");
}

#[test]
fn an_attach_notices_an_unmounted_input_even_if_files_lie_beneath_the_mount_point() {
    let cluster = Cluster::prepare(spec(2)).unwrap();
    let (shell, input) = (Shell::new().on(&cluster), cluster.input_dir(0));
    place_scans(&cluster, &shell, "scans", [&[0], &[1], &[1]]);
    let beneath = unmount(&cluster, 0);
    fs::remove_dir(&input).unwrap();
    // This folder is a mount point on every machine. Making one of our own would take privileges.
    symlink("/proc", &input).unwrap();
    let cluster = cluster.launch().unwrap();
    shell.ok("attach mounted scans --min-copies 1");

    fs::remove_file(&input).unwrap();
    fs::rename(beneath, input).unwrap();
    shell.fails("attach scans scans", 1, &[&address(&cluster, 0), "was a mount point"]);
}

#[test]
fn a_join_waits_for_an_input_that_is_not_mounted() {
    let (cluster, shell) = cluster_with_files(2, [&[0], &[1], &[1]]);
    assert_attaches_all_rows(&shell, "scans scans --min-copies 1");
    shell.ok("load parcels parcels");
    let disk = unmount(&cluster, 0);
    let words = [&address(&cluster, 0), "may not be mounted"];
    shell.fails(&format!("{JOIN} --stall-timeout 3s"), 1, &words);

    let join = shell.spawn_job(JOIN, "waiting");
    fs::rename(disk, cluster.input_dir(0)).unwrap();
    join.exits(0);
    shell.check_table("out", "inner");
}

#[test]
fn uneven_copies_beside_an_empty_input_are_refused_from_the_first_start() {
    let (_cluster, shell) = cluster_with_files(4, [&[2], &[2, 3], &[3]]);
    shell.fails("attach scans scans", 1, &["only 1 of 2 copies", "unmounted", "--min-copies 1"]);
    let summary = shell.json("attach scans scans --min-copies 1");
    assert_eq!(summary["files_by_copies"], json!({ "1": 4, "2": 2 }));
}

#[test]
fn workers_that_are_meant_to_hold_no_file_need_no_flag() {
    let (cluster, shell) = cluster_with_files(3, [&[0, 2]; 3]);
    let _without_input = shell.start_worker("--listen 127.0.0.1:0 --data bare");
    place_scans(&cluster, &shell, "other", [&[1], &[1], &[1]]);
    assert_attaches_all_rows(&shell, "scans scans --min-copies 1");

    // The running worker sees that its files were removed, and its folder was not.
    fs::remove_dir_all(cluster.input_dir(1).join("other")).unwrap();
    assert_attaches_all_rows(&shell, "emptied scans");
    cluster.restart(Node::Worker(1)).unwrap();
    assert_attaches_all_rows(&shell, "restarted scans");
}

#[test]
fn a_dangling_link_fails_the_attach() {
    let (cluster, shell) = cluster(2);
    place_scans(&cluster, &shell, "lake/scans", [&[0], &[0], &[]]);
    symlink("unmounted/lake", cluster.input_dir(1).join("lake")).unwrap();
    for folder in ["lake", "lake/scans"] {
        shell.fails(&format!("attach scans {folder}"), 2, &["`lake`", &address(&cluster, 1)]);
    }
}

#[test]
fn min_copies_and_min_workers_are_checked() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    place_scans(&cluster, &shell, "scans", [&[0, 1], &[1, 2], &[2]]);
    shell.fails("attach scans scans --min-copies 2", 1, &["only 1 of 2 copies"]);
    shell.fails("attach scans scans --min-workers 2", 1, &[SINGLE]);
    shell.fails("attach scans scans --min-workers 3 --stall-timeout 1s", 1, &["1 short of"]);
    cluster.start_node(Node::Worker(2)).unwrap();
    assert_attaches_all_rows(&shell, "scans scans --min-workers 3 --min-copies 1");
}

#[test]
fn an_attach_waits_for_a_worker_that_has_started_and_has_not_yet_joined() {
    waits_for_a_newcomer(|cluster, late| cluster.pause(late), |cluster, late| cluster.resume(late));
}

#[test]
fn an_attach_waits_for_a_new_worker_whose_connection_has_closed() {
    let start = |cluster: &Cluster, late| cluster.start_node(late).unwrap();
    waits_for_a_newcomer(|cluster, late| cluster.kill(late), start);
}

#[test]
fn an_attach_waits_for_a_new_worker_at_the_address_of_a_retired_one() {
    let (cluster, shell) = cluster(3);
    let (late, others) = (Node::Worker(2), [0, 1].map(Node::Worker));
    shell.ok(&format!("retire {}", address(&cluster, 2)));
    cluster.wait_for_exit(late);
    cluster.wipe(late).unwrap();
    place_scans(&cluster, &shell, "scans", [&[0], &[1], &[2]]);
    // Restarted coordinators have no leader until their witnesses are back.
    others.into_iter().chain(cluster.coordinators()).for_each(|node| cluster.kill(node));
    let calls = |node| cluster.log(node).matches("asks to join").count();
    let earlier = Vec::from_iter(cluster.coordinators().map(|node| (node, calls(node))));
    cluster.coordinators().chain([late]).for_each(|node| cluster.start_node(node).unwrap());
    wait_until(|| earlier.iter().all(|&(node, count)| calls(node) > count));
    cluster.kill(late);
    others.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    wait_until(|| shell.command("tables").output().unwrap().status.success());
    let attach =
        shell.command("attach scans scans --min-copies 1 --stall-timeout 3s").output().unwrap();
    assert!(!attach.status.success() && shell.tables().is_empty(), "{attach:?}");
    cluster.start_node(late).unwrap();
    cluster.wait_until_up().unwrap();
    assert_attaches_all_rows(&shell, "scans scans --min-copies 1");
}

fn waits_for_a_newcomer(stop: fn(&Cluster, Node), go_on: fn(&Cluster, Node)) {
    let cluster = Cluster::prepare(spec(3)).unwrap();
    let shell = Shell::new().on(&cluster);
    place_scans(&cluster, &shell, "scans", [&[0], &[1], &[2]]);
    cluster.nodes().for_each(|node| cluster.start_node(node).unwrap());
    let late = address(&cluster, 2);
    let has_heard = |node| {
        cluster.log(node).lines().any(|it| it.contains("asks to join") && it.contains(&late))
    };
    wait_until(|| cluster.coordinators().all(has_heard));
    stop(&cluster, Node::Worker(2));
    shell.ok("init");
    let attach =
        shell.command("attach scans scans --min-copies 1 --stall-timeout 3s").output().unwrap();
    assert!(!attach.status.success() && shell.tables().is_empty(), "{attach:?}");
    go_on(&cluster, Node::Worker(2));
    cluster.wait_until_up().unwrap();
    assert_attaches_all_rows(&shell, "scans scans --min-copies 1");
}

/// Nothing tells this cluster from one that has two workers, so that one needs a flag too.
#[test]
fn an_attach_with_no_flags_misses_no_worker_that_has_never_started() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    place_scans(&cluster, &shell, "scans", [&[0], &[1], &[2]]);
    shell.fails("attach scans scans", 1, &[SINGLE, "never started"]);
}

/// Nothing tells this folder from that of a worker which rightly has no files.
#[test]
fn an_attach_misses_no_disk_that_its_worker_has_never_seen_mounted() {
    let (cluster, shell) = cluster_from(spec(3));
    place_scans(&cluster, &shell, "scans", [&[0], &[1], &[]]);
    shell.fails("attach scans scans", 1, &[&address(&cluster, 2), SINGLE, "--min-copies 1"]);
    assert_eq!(shell.tables(), [""; 0]);
}

/// Nothing else tells this cluster from one that has a single pair.
#[test]
fn an_attach_that_states_its_workers_misses_no_mirrored_pair_that_has_never_started() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 2, ..spec(2) });
    place_scans(&cluster, &shell, "scans", [&[0, 1], &[0, 1], &[2, 3]]);
    shell.fails("attach scans scans --min-workers 4 --stall-timeout 3s", 1, &["--min-workers"]);
}

#[test]
fn an_attach_that_states_its_copies_misses_no_mirrored_pair_that_was_never_mounted() {
    let (cluster, shell) = cluster_with_files(4, [&[0, 1]; 3]);
    let [third, fourth] = [2, 3].map(|worker| address(&cluster, worker));
    let checked = "scans --min-workers 4 --min-copies 2";
    shell.fails(&format!("attach scans {checked}"), 1, &[&third, &fourth, "--accept-input"]);
    assert_eq!(shell.tables(), [""; 0]);
    assert!(shell.ok("attach unchecked scans").stderr.contains("has always been empty"));

    assert_attaches_all_rows(
        &shell,
        &format!("accepted {checked} --accept-input {third},{fourth}"),
    );
    cluster.nodes().for_each(|node| cluster.restart(node).unwrap());
    cluster.wait_until_up().unwrap();
    assert_attaches_all_rows(&shell, &format!("remembered {checked}"));
    assert_eq!(shell.json("attach quiet scans")["warnings"], json!([]));
}

#[test]
fn files_that_lie_once_are_attached_only_on_the_users_word_and_those_that_lie_twice_with_no_flag() {
    let (cluster, shell) = cluster_with_files(3, [&[0, 1], &[1, 2], &[2, 0]]);
    place_scans(&cluster, &shell, "single", [&[0, 1], &[1, 2], &[2]]);
    assert_eq!(shell.json("attach scans scans")["warnings"], json!([]));

    let error = shell.fails("attach single single", 1, &["single/2.parquet", "and 1 more", SINGLE]);
    assert_eq!(error["error_kind"], "incomplete_input");
    assert!(shell.ok("attach partial single --allow-absent-workers").stderr.contains(SINGLE));
    assert_eq!(shell.json("attach single single --min-copies 1")["warnings"], json!([]));
}

fn files_that_are(state: &str, shell: &Shell) -> u64 {
    shell.json("tables")["tables"][0][format!("files_{state}")].as_u64().unwrap()
}

#[test]
fn the_copies_of_a_worker_that_missed_the_attach_count_once_it_can_read_them() {
    let (cluster, shell) = cluster_with_files(3, [&[0, 1], &[1, 2], &[2, 0]]);
    shell.ok("attach scans scans");
    cluster.kill(Node::Worker(0));
    assert_attaches_all_rows(&shell, "scans scans --min-copies 2 --replace");
    assert_eq!(files_that_are("short", &shell), 4);

    let disk = unmount(&cluster, 0);
    cluster.restart(cluster.leader().unwrap()).unwrap();
    cluster.start_node(Node::Worker(0)).unwrap();
    cluster.wait_until_up().unwrap();
    assert_eq!(files_that_are("short", &shell), 4);
    fs::rename(disk, cluster.input_dir(0)).unwrap();
    wait_until(|| files_that_are("short", &shell) == 0);

    cluster.kill(Node::Worker(1));
    shell.ok("load parcels parcels");
    shell.join_and_check();
}

#[test]
fn a_scrub_finds_later_copies_of_attached_files_but_none_with_other_bytes() {
    let (cluster, shell) = cluster_with_files(3, [&[0], &[0], &[0, 1]]);
    shell.ok("attach scans scans --min-copies 1");
    place_scans(&cluster, &shell, "scans", [&[1], &[1], &[]]);
    crate::samples::corrupt_last_page(&cluster.input_dir(1).join("scans/0.parquet"));
    cluster.kill(Node::Worker(0));
    shell.ok("scrub");
    wait_until(|| files_that_are("unavailable", &shell) == 1);
}

#[test]
fn a_later_copy_of_a_file_is_found_though_a_listing_would_leave_its_name_out() {
    let (cluster, shell) = cluster(2);
    let paths = ["a/_0.parquet", "b/0.parquet.bak", "c/_d/.0.parquet", "d/[0]*.parquet"];
    let place = |worker| {
        for path in paths.map(|it| cluster.input_dir(worker).join(it)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::copy(shell.path("parcels/1.parquet"), path).unwrap();
        }
    };
    place(0);
    for path in [paths[0], paths[1], paths[2], "d"] {
        shell.ok(&format!("attach {} {path} --min-copies 1", &path[..1]));
    }
    place(1);
    shell.ok("scrub");
    for table in ["a", "b", "c", "d"] {
        let holders = || shell.json(&format!("segments {table}"))["segments"][0]["holders"].take();
        wait_until(|| holders().as_array().unwrap().len() == 2);
    }
}
