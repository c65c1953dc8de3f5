//! A file that leaves a replicated table stays readable from its managed copies, until a command ends that.
//! `cases_left_files.py` has the tests that move the clock, fill the disks or hold a lease.

use std::fs;
use std::path::Path;

use lazyjoin_testbed::{Cluster, Node, known_issue};
use serde_json::{Value, json};

use crate::attach_inputs::place_scans;
use crate::harness::{Shell, cluster, contents, parquet_files, wait_until};
use crate::recovering::lose_coordinators;
use crate::replicating::{ATTACH, delete, file, restore, with_one_owner};

fn kept_table(summary: &Value) -> String {
    summary["left"]["kept"]["table"].as_str().unwrap_or_else(|| panic!("{summary}")).into()
}

fn originals<const N: usize>(shell: &Shell, numbers: [usize; N]) -> Vec<Vec<u8>> {
    numbers.map(|it| fs::read(file(&shell.path("scans"), it)).unwrap()).into()
}

#[track_caller]
fn assert_has(table: &str, files: &[Vec<u8>], shell: &Shell) {
    shell.ok(&format!("export {table} read-back"));
    let (exported, mut files) = (contents(&shell.path("read-back")), files.to_vec());
    fs::remove_dir_all(shell.path("read-back")).unwrap();
    files.sort();
    assert!(exported == files, "`{table}` has other files");
}

/// How many managed copies have these bytes.
fn copies_of(bytes: &[u8], cluster: &Cluster) -> usize {
    let running =
        cluster.workers().filter(|&it| cluster.is_running(it) && cluster.data_dir(it).exists());
    let stored = running.flat_map(|it| parquet_files(&cluster.data_dir(it)));
    stored.filter(|it| fs::read(it).is_ok_and(|it| it == bytes)).count()
}

fn status_of(table: &str, shell: &Shell) -> Value {
    let mut tables = shell.json("tables")["tables"].take();
    tables.as_array_mut().unwrap().iter_mut().find(|it| it["name"] == table).unwrap().take()
}

fn wait_until_whole(shell: &Shell) {
    wait_until(|| shell.json("status")["short"] == json!([]));
}

/// Nothing tells a backup with fresh times from a rewrite.
fn copy_an_older_file_over(number: usize, folder: &Path, shell: &Shell) {
    fs::copy(file(&shell.path("scans"), 5), file(folder, number)).unwrap();
}

#[test]
fn deleted_and_overwritten_files_stay_readable_through_later_nights_until_their_table_is_dropped() {
    let (cluster, shell, folder) = with_one_owner(3);
    assert_eq!(shell.json(ATTACH)["left"], Value::Null);
    delete(&folder, 0..1);
    copy_an_older_file_over(1, &folder, &shell);
    let summary = shell.json(ATTACH);
    let (monday, left) = (kept_table(&summary), &summary["left"]);
    assert_eq!([&summary["rows"], &left["files"], &left["kept"]["files"]], [10_000, 2, 2]);
    assert_eq!(status_of(&monday, &shell)["kept_until"], left["kept"]["until"]);
    assert_has(&monday, &originals(&shell, [0, 1]), &shell);

    delete(&folder, 2..3);
    let told = shell.ok(ATTACH).stdout;
    let tuesday = shell.tables().into_iter().find(|it| *it != monday && it != "scans").unwrap();
    assert!(told.contains(&format!("can be read as the table `{tuesday}`")), "{told}");
    shell.ok(ATTACH);
    assert_has(&monday, &originals(&shell, [0, 1]), &shell);
    assert_has(&tuesday, &originals(&shell, [2]), &shell);
    shell.ok(&format!("join {monday} {tuesday} --on id --how semi --into both"));

    shell.ok(&format!("drop {monday}"));
    wait_until(|| originals(&shell, [0, 1]).iter().all(|it| copies_of(it, &cluster) == 0));
    assert_has(&tuesday, &originals(&shell, [2]), &shell);
    shell.ok("drop scans");
    assert_eq!(shell.tables(), ["both"]);
    lose_coordinators(&cluster);
    shell.ok("recover");
    assert_eq!(shell.tables(), ["both"]);
}

#[test]
fn a_backup_that_is_copied_over_a_running_workers_file_changes_no_row() {
    let (_cluster, shell, folder) = with_one_owner(3);
    copy_an_older_file_over(0, &folder, &shell);
    shell.spawn(ATTACH).wait();
    known_issue("U2", "has other files", || {
        assert_has("scans", &originals(&shell, [0, 1, 2, 3, 4, 5]), &shell)
    });
}

#[test]
fn an_accepted_deletion_is_erased_at_once_though_earlier_files_are_kept() {
    let (cluster, shell, folder) = with_one_owner(3);
    delete(&folder, 0..1);
    let kept = kept_table(&shell.json(ATTACH));
    delete(&folder, 1..2);
    let owner = cluster.address(Node::Worker(0));
    let summary = shell.json(&format!("{ATTACH} --accept-deletions {owner}"));
    assert_eq!(summary["left"], json!({ "files": 1, "kept": null }));
    wait_until(|| copies_of(&originals(&shell, [1])[0], &cluster) == 0);
    assert_has(&kept, &originals(&shell, [0]), &shell);
}

#[test]
fn the_files_that_left_outlast_a_recovery_a_retirement_and_a_lost_disk() {
    let (cluster, shell, folder) = with_one_owner(4);
    delete(&folder, 0..2);
    let summary = shell.json(ATTACH);
    let (kept, files) = (kept_table(&summary), originals(&shell, [0, 1]));
    for _ in 0..2 {
        lose_coordinators(&cluster);
        shell.ok("recover");
        assert_eq!(shell.tables(), ["scans", &kept]);
        assert_eq!(status_of("scans", &shell)["rows"], 8_000);
        assert_eq!(status_of(&kept, &shell)["kept_until"], summary["left"]["kept"]["until"]);
        wait_until_whole(&shell);
        assert_has(&kept, &files, &shell);
    }

    shell.ok(&format!("retire {}", cluster.address(Node::Worker(1))));
    cluster.wait_for_exit(Node::Worker(1));
    cluster.wipe(Node::Worker(2)).unwrap();
    cluster.start_node(Node::Worker(2)).unwrap();
    wait_until(|| files.iter().all(|it| copies_of(it, &cluster) == 2));
    wait_until_whole(&shell);
    cluster.kill(Node::Worker(3));
    assert_has(&kept, &files, &shell);
    cluster.start_node(Node::Worker(3)).unwrap();
    shell.ok("drop scans");
    assert!(shell.tables().is_empty());
    wait_until(|| files.iter().all(|it| copies_of(it, &cluster) == 0));
}

#[test]
fn an_attach_without_replicate_keeps_the_files_that_it_leaves_out() {
    let (cluster, shell) = cluster(4);
    place_scans(&cluster, &shell, "scans", [&[0], &[1], &[2]]);
    shell.ok(ATTACH);
    let owned = contents(&cluster.input_dir(0).join("scans"));
    shell.ok(&format!("retire {}", cluster.address(Node::Worker(0))));
    cluster.wait_for_exit(Node::Worker(0));
    let summary = shell.json("attach scans scans --replace --min-copies 1");
    assert_eq!(summary["rows"], 8_000);
    assert_has(&kept_table(&summary), &owned, &shell);
    let stayed = contents(&cluster.input_dir(1).join("scans"));
    wait_until(|| stayed.iter().all(|it| copies_of(it, &cluster) == 0));
}

#[test]
fn a_file_stays_though_its_only_managed_copy_is_on_a_worker_that_is_down() {
    let (cluster, shell, folder) = with_one_owner(3);
    let first = originals(&shell, [0]);
    let has_it = |it: &Node| contents_of_store(*it, &cluster).contains(&first[0]);
    let holder = cluster.workers().find(has_it).unwrap();
    cluster.kill(holder);
    delete(&folder, 0..1);
    let kept = kept_table(&shell.json(&format!("{ATTACH} --allow-absent-workers")));
    cluster.start_node(holder).unwrap();
    cluster.wait_until_up().unwrap();
    wait_until_whole(&shell);
    assert_has(&kept, &first, &shell);
    // It may come back under its name, as a file of the table like any other.
    restore(&shell, &folder, 0..1);
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
}

fn contents_of_store(worker: Node, cluster: &Cluster) -> Vec<Vec<u8>> {
    parquet_files(&cluster.data_dir(worker)).iter().flat_map(fs::read).collect()
}
