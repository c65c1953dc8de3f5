//! `attach --replicate` gives each file a second copy, keeps it, and makes it only once.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use serde_json::{Value, json};

use crate::attach_inputs::place_scans;
use crate::choices::{accepting, assert_has_rows_of};
use crate::harness::{
    JOIN, Running, Shell, cluster, cluster_from, contents, entries, parquet_files, spec, wait_until,
};
use crate::recovering::lose_coordinators;

pub const ATTACH: &str = "attach scans scans --replicate --replace";

/// Each of the first three workers has two of the six files, and no other has those.
pub fn replicated(workers: usize) -> (Cluster, Shell) {
    let (cluster, shell) = cluster(workers);
    place_scans(&cluster, &shell, "scans", [&[0], &[1], &[2]]);
    shell.fails("attach scans scans", 1, &["on only one worker", "--replicate"]);
    assert_eq!(copied_and_kept(&shell.json(ATTACH)), json!([6, 0]));
    shell.ok("load parcels parcels");
    (cluster, shell)
}

pub fn copied_and_kept(summary: &Value) -> Value {
    json!([summary["replicated"]["copied_files"], summary["replicated"]["kept_files"]])
}

pub fn managed_copies(cluster: &Cluster, shell: &Shell) -> Vec<PathBuf> {
    let version = shell.json("describe scans")["version"].as_str().unwrap().to_owned();
    let running =
        cluster.workers().filter(|&it| cluster.is_running(it) && cluster.data_dir(it).exists());
    running
        .flat_map(|it| parquet_files(&cluster.data_dir(it)))
        .filter(|path| path.parent().unwrap().ends_with(&version))
        .collect()
}

pub fn wait_until_whole_with(copies: usize, cluster: &Cluster, shell: &Shell) {
    wait_until(|| {
        managed_copies(cluster, shell).len() == copies && shell.json("status")["short"] == json!([])
    });
}

fn assert_joins(shell: &Shell) {
    shell.ok(&format!("{JOIN} --replace"));
    shell.check_table("out", "inner");
}

#[test]
fn a_join_and_a_reader_do_without_any_one_worker_as_soon_as_the_attach_has_ended() {
    let (cluster, shell) = replicated(3);
    for worker in cluster.workers() {
        cluster.kill(worker);
        assert_joins(&shell);
        assert_eq!(shell.json(&format!("export scans without-{worker}"))["rows"], 12_000);
        cluster.start_node(worker).unwrap();
        cluster.wait_until_up().unwrap();
    }
}

#[test]
fn the_next_attach_copies_only_what_is_new_or_changed_and_forgets_what_was_deleted() {
    let (cluster, shell) = replicated(3);
    assert_eq!(copied_and_kept(&shell.json(ATTACH)), json!([0, 6]));

    let [deleted, changed] = &entries(&cluster.input_dir(0).join("scans"))[..] else { panic!() };
    fs::rename(deleted, changed).unwrap();
    fs::copy(shell.path("scans/3.parquet"), cluster.input_dir(1).join("scans/new.parquet"))
        .unwrap();
    assert_eq!(copied_and_kept(&shell.json(ATTACH)), json!([2, 4]));
    cluster.kill(Node::Worker(0));
    assert_joins(&shell);

    cluster.start_node(Node::Worker(0)).unwrap();
    for table in ["scans", "parcels", "out"] {
        shell.ok(&format!("drop {table}"));
    }
    wait_until(|| cluster.workers().all(|it| parquet_files(&cluster.data_dir(it)).is_empty()));
}

#[test]
fn a_file_that_is_already_on_two_workers_gets_no_copy_until_it_loses_one() {
    let (cluster, shell) = cluster(3);
    place_scans(&cluster, &shell, "scans", [&[0, 1], &[1, 2], &[2]]);
    assert_eq!(copied_and_kept(&shell.json(ATTACH)), json!([2, 0]));
    fs::remove_file(cluster.input_dir(0).join("scans/0.parquet")).unwrap();
    wait_until_whole_with(3, &cluster, &shell);
}

#[test]
fn a_lost_managed_copy_and_a_changed_own_one_are_both_replaced() {
    let (cluster, shell) = replicated(3);
    managed_copies(&cluster, &shell).iter().for_each(|path| fs::remove_file(path).unwrap());
    shell.ok("scrub");
    wait_until_whole_with(6, &cluster, &shell);

    let own = cluster.input_dir(0).join("scans/0.parquet");
    let mut bytes = fs::read(&own).unwrap();
    bytes[100] ^= 1;
    fs::write(&own, bytes).unwrap();
    shell.ok("scrub");
    wait_until_whole_with(7, &cluster, &shell);
    assert_joins(&shell);
}

#[test]
fn files_outlive_the_retirement_of_their_only_owner_through_later_attaches_and_a_recovery() {
    let (cluster, shell) = replicated(4);
    let owner = Node::Worker(0);
    shell.ok(&format!("retire {}", cluster.address(owner)));
    cluster.wait_for_exit(owner);
    let summary = shell.json(ATTACH);
    assert_eq!((&summary["rows"], copied_and_kept(&summary)), (&json!(12_000), json!([0, 8])));
    assert!(
        summary["warnings"].to_string().contains("kept from their managed copies"),
        "{summary}"
    );

    lose_coordinators(&cluster);
    shell.ok("recover");
    wait_until_whole_with(8, &cluster, &shell);
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
    cluster.kill(Node::Worker(1));
    assert_joins(&shell);
}

#[test]
fn files_outlive_a_disk_that_is_replaced_by_an_empty_one() {
    let (cluster, shell) = replicated(3);
    let owner = Node::Worker(0);
    cluster.wipe(owner).unwrap();
    fs::remove_dir_all(cluster.input_dir(0).join("scans")).unwrap();
    cluster.start_node(owner).unwrap();
    wait_until_whole_with(8, &cluster, &shell);
    shell.fails(ATTACH, 1, &["is now empty"]);
    shell.ok(&format!("{ATTACH} --accept-input {}", cluster.address(owner)));
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
    assert_joins(&shell);
}

#[test]
fn a_kept_file_that_is_put_back_under_another_name_does_not_count_twice() {
    let (cluster, shell) = replicated(4);
    let owner = Node::Worker(0);
    shell.ok(&format!("retire {}", cluster.address(owner)));
    cluster.wait_for_exit(owner);
    let folder = cluster.input_dir(1).join("scans");
    fs::copy(shell.path("scans/0.parquet"), folder.join("restored.parquet")).unwrap();
    shell.fails(ATTACH, 1, &["restored.parquet", "0.parquet", "count twice"]);

    fs::rename(folder.join("restored.parquet"), folder.join("0.parquet")).unwrap();
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
    assert_joins(&shell);
}

/// Gives the first worker empty disks, and then one new file of 2,000 rows, before it starts.
fn replace_owner_and_fill(cluster: &Cluster, shell: &Shell) {
    let (owner, folder) = (Node::Worker(0), cluster.input_dir(0).join("scans"));
    cluster.wipe(owner).unwrap();
    entries(&folder).iter().for_each(|it| fs::remove_file(it).unwrap());
    fs::copy(shell.path("scans/1.parquet"), folder.join("new.parquet")).unwrap();
    cluster.start_node(owner).unwrap();
    cluster.wait_until_up().unwrap();
}

/// No attach takes the first worker's files for deleted, and one that accepts its input keeps them.
fn assert_doubts_the_owner(attach: &str, rows: u64, cluster: &Cluster, shell: &Shell) {
    let accept = format!("--accept-input {}", cluster.address(Node::Worker(0)));
    for flags in ["", "--allow-absent-workers"] {
        shell.fails(&format!("{attach} {flags}"), 1, &["only 0 of the 2 files", &accept]);
    }
    assert_eq!(shell.json(&format!("{attach} {accept}"))["rows"], rows);
    assert_eq!(shell.json(attach)["rows"], rows);
}

#[test]
fn files_outlive_a_retired_owner_whose_address_is_taken_before_a_recovery() {
    let (cluster, shell) = replicated(4);
    shell.ok(&format!("retire {}", cluster.address(Node::Worker(0))));
    cluster.wait_for_exit(Node::Worker(0));
    replace_owner_and_fill(&cluster, &shell);
    lose_coordinators(&cluster);
    shell.ok("recover");
    wait_until_whole_with(8, &cluster, &shell);
    assert_doubts_the_owner(ATTACH, 14_000, &cluster, &shell);
}

#[test]
fn files_outlive_a_new_disk_that_is_written_to_before_the_next_attach() {
    let (cluster, shell) = replicated(3);
    replace_owner_and_fill(&cluster, &shell);
    assert_doubts_the_owner(ATTACH, 14_000, &cluster, &shell);
}

#[test]
fn files_outlive_an_empty_disk_that_was_accepted_for_another_table() {
    let (cluster, shell) = replicated(3);
    let (owner, other) = (Node::Worker(0), "attach other scans --replicate --replace");
    shell.ok(other);
    cluster.wipe(owner).unwrap();
    fs::remove_dir_all(cluster.input_dir(0).join("scans")).unwrap();
    cluster.start_node(owner).unwrap();
    cluster.wait_until_up().unwrap();
    shell.ok(&format!("{other} --accept-input {}", cluster.address(owner)));
    assert_doubts_the_owner(ATTACH, 12_000, &cluster, &shell);
    assert_joins(&shell);
}

/// Retires the only owner, and returns the two workers that then have some file's managed copies.
fn holders_of_an_orphan(cluster: &Cluster, shell: &Shell) -> Vec<Node> {
    shell.ok(&format!("retire {}", cluster.address(Node::Worker(0))));
    cluster.wait_for_exit(Node::Worker(0));
    wait_until_whole_with(12, cluster, shell);
    let copies = managed_copies(cluster, shell);
    let twins = Vec::from_iter(copies.iter().filter(|it| it.file_name() == copies[0].file_name()));
    let holds = |it: &Node| twins.iter().any(|path| path.starts_with(cluster.data_dir(*it)));
    cluster.workers().filter(holds).collect()
}

#[test]
fn a_file_whose_managed_copies_are_all_on_absent_workers_is_not_left_out() {
    let (cluster, shell, _) = with_one_owner(7);
    let holders = holders_of_an_orphan(&cluster, &shell);
    holders.iter().for_each(|&it| cluster.kill(it));
    wait_until(|| shell.json("status")["workers"].to_string().matches(r#""down""#).count() == 2);
    let attach = format!("{ATTACH} --allow-absent-workers --stall-timeout 10s");
    shell.fails(&attach, 1, &["lacks two managed copies"]);
    holders.iter().for_each(|&it| cluster.start_node(it).unwrap());
    assert_eq!(shell.json("export scans whole")["rows"], 12_000);
}

/// The first worker has all six files, of 2,000 rows each, in a folder that this returns.
pub fn with_one_owner(workers: usize) -> (Cluster, Shell, PathBuf) {
    let (cluster, shell) = cluster(workers);
    place_scans(&cluster, &shell, "scans", [&[0], &[0], &[0]]);
    shell.ok(ATTACH);
    let folder = cluster.input_dir(0).join("scans");
    (cluster, shell, folder)
}

pub fn restart_owner(cluster: &Cluster, meanwhile: impl FnOnce()) {
    cluster.kill(Node::Worker(0));
    meanwhile();
    cluster.start_node(Node::Worker(0)).unwrap();
    cluster.wait_until_up().unwrap();
}

pub fn file(folder: &Path, number: usize) -> PathBuf {
    folder.join(format!("{number}.parquet"))
}

pub fn delete(folder: &Path, files: Range<usize>) {
    files.for_each(|it| fs::remove_file(file(folder, it)).unwrap());
}

pub fn restore(shell: &Shell, folder: &Path, files: Range<usize>) {
    fs::create_dir_all(folder).unwrap();
    for number in files {
        fs::copy(file(&shell.path("scans"), number), file(folder, number)).unwrap();
    }
}

#[test]
fn files_outlive_a_disk_that_is_restored_in_part() {
    let (cluster, shell, folder) = with_one_owner(3);
    let accept = format!("--accept-input {}", cluster.address(Node::Worker(0)));
    // First in the folder itself, under the worker that has listed it.
    delete(&folder, 0..6);
    restore(&shell, &folder, 1..6);
    shell.fails(ATTACH, 1, &["only 5 of the 6 files", &accept]);

    restart_owner(&cluster, || {
        fs::remove_dir_all(cluster.input_dir(0)).unwrap();
        restore(&shell, &folder, 2..6);
    });
    shell.fails(ATTACH, 1, &["only 4 of the 6 files", &accept]);
    assert_eq!(shell.json(&format!("{ATTACH} {accept}"))["rows"], 12_000);
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
    assert_has_rows_of(&shell, "scans", "scans");
}

#[test]
fn a_backup_does_not_replace_a_file_that_was_written_again_after_it() {
    let (cluster, shell, folder) = with_one_owner(3);
    fs::copy(file(&shell.path("scans"), 1), file(&folder, 0)).unwrap();
    shell.ok(ATTACH);
    let latest = contents(&folder);
    restart_owner(&cluster, || {
        fs::remove_dir_all(&folder).unwrap();
        restore(&shell, &folder, 0..6);
    });
    let accept = format!("{ATTACH} --accept-input {}", cluster.address(Node::Worker(0)));
    for attach in [ATTACH, &accept] {
        shell.fails(attach, 1, &["`scans/0.parquet` has changed", "move it away"]);
    }
    delete(&folder, 0..1);
    shell.ok(&accept);
    shell.ok("export scans kept");
    assert!(contents(&shell.path("kept")) == latest);

    // The restore is run again.
    restore(&shell, &folder, 0..1);
    let accept = format!("--accept-deletions {}", cluster.address(Node::Worker(0)));
    shell.fails(ATTACH, 1, &["`scans/0.parquet` has changed", &accept]);
    shell.ok(&format!("{ATTACH} {accept}"));
    assert_has_rows_of(&shell, "scans", "scans");
}

/// A restore that has only begun looks the same.
#[test]
fn a_folder_that_is_replaced_under_its_worker_shows_no_deletion() {
    let (cluster, shell, folder) = with_one_owner(3);
    fs::rename(&folder, shell.path("away")).unwrap();
    fs::create_dir(&folder).unwrap();
    fs::copy(file(&shell.path("scans"), 1), file(&folder, 0)).unwrap();
    let accept = format!("--accept-deletions {}", cluster.address(Node::Worker(0)));
    shell.fails(ATTACH, 1, &["only 1 of the 6 files", &accept]);
    assert_eq!(shell.json(&format!("{ATTACH} {accept}"))["rows"], 2_000);
}

#[test]
fn a_folder_that_is_written_anew_under_its_old_names_needs_no_flag() {
    let (_cluster, shell, folder) = with_one_owner(3);
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    for number in 0..7 {
        fs::copy(file(&shell.path("scans"), (number + 1) % 6), file(&folder, number)).unwrap();
    }
    assert_eq!(shell.json(ATTACH)["rows"], 14_000);
}

#[test]
fn files_with_no_owner_stay_when_their_folder_is_named_in_another_way() {
    let (cluster, shell) = replicated(4);
    shell.ok(&format!("retire {}", cluster.address(Node::Worker(0))));
    cluster.wait_for_exit(Node::Worker(0));
    let rows =
        |folder| shell.json(&format!("attach scans {folder} --replicate --replace"))["rows"].take();
    for folder in ["scans/**/*.parquet", ".", "scans"] {
        assert_eq!(rows(folder), 12_000, "{folder}");
    }
    assert_eq!(rows("scans/[0-2].parquet"), 6_000);
}

/// An image has the very inodes of the older files. So has the disk of a user who deleted the latest.
#[test]
fn a_disk_that_returns_without_its_latest_file_may_be_an_old_image() {
    let (cluster, shell, folder) = with_one_owner(3);
    restart_owner(&cluster, || delete(&folder, 5..6));
    let accept = format!("--accept-deletions {}", cluster.address(Node::Worker(0)));
    shell.fails(ATTACH, 1, &["only 5 of the 6 files", &accept]);
    assert_eq!(shell.json(&format!("{ATTACH} {accept}"))["rows"], 10_000);
}

#[test]
fn an_image_does_not_pass_for_the_disk_because_an_old_file_was_changed_on_both() {
    let (cluster, shell, folder) = with_one_owner(3);
    let chmod = || fs::set_permissions(file(&folder, 0), PermissionsExt::from_mode(0o640)).unwrap();
    chmod();
    shell.ok(ATTACH);
    restart_owner(&cluster, || {
        delete(&folder, 2..6);
        chmod();
    });
    shell.fails(ATTACH, 1, &["only 2 of the 6 files"]);
}

#[test]
fn an_image_from_before_a_worker_was_given_some_files_does_not_show_their_deletion() {
    let (cluster, shell) = replicated(4);
    let (heir, folder) = (Node::Worker(1), cluster.input_dir(1).join("scans"));
    let own = cluster.input_dir(0).join("scans");
    let given = Vec::from_iter(entries(&own).iter().map(|it| folder.join(it.file_name().unwrap())));
    entries(&own).iter().zip(&given).for_each(|(from, to)| _ = fs::copy(from, to).unwrap());
    shell.ok("scrub");
    wait_until(|| cluster.coordinators().any(|it| cluster.log(it).contains("files are found")));
    shell.ok(&format!("retire {}", cluster.address(Node::Worker(0))));
    cluster.wait_for_exit(Node::Worker(0));

    cluster.kill(heir);
    given.iter().for_each(|it| fs::remove_file(it).unwrap());
    cluster.start_node(heir).unwrap();
    let accept = format!("--accept-input {}", cluster.address(heir));
    shell.fails(ATTACH, 1, &["that it had", &accept]);
    assert_eq!(shell.json(&format!("{ATTACH} {accept}"))["rows"], 12_000);
}

/// Starts the spare worker with the folder `input`, in a namespace in which this command has run.
pub fn start_after(mount: &str, cluster: &Cluster, shell: &Shell) -> Running {
    let address = cluster.address(Node::Worker(2));
    let line = format!("worker --listen {address} --data data --input input --machine own");
    let (worker, mut unshare) = (shell.command(&line), Command::new("unshare"));
    unshare.args(["-rm", "sh", "-c", &format!("{mount} && exec \"$@\""), "sh"]);
    unshare.arg(worker.get_program()).args(worker.get_args());
    unshare.envs(shell.env.clone()).current_dir(shell.path(""));
    let mut worker = Shell::spawn_as(unshare, &line);
    worker.until(|it| it.stderr().contains("following a leader"));
    worker
}

/// Both folders are on one device, as two volumes of a container may be.
#[test]
fn files_outlive_a_bound_folder_that_is_not_mounted_again_in_namespaces() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    restore(&shell, &shell.path("volume"), 0..5);
    restore(&shell, &shell.path("input/scans"), 5..6);
    fs::create_dir(shell.path("input/scans/older")).unwrap();
    let worker = start_after("mount --bind volume input/scans/older", &cluster, &shell);
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
    drop(worker);
    let _worker = start_after("true", &cluster, &shell);
    shell.fails(ATTACH, 1, &["mounted at `scans/older`"]);
    // The catalog now forgets the disk, which leaves only the table's landmarks.
    let owner = cluster.address(Node::Worker(2));
    shell.ok(&format!("attach other scans --min-copies 1 --accept-input {owner}"));
    shell.fails(ATTACH, 1, &["only 1 of the 6 files"]);
}

#[test]
fn files_outlive_a_new_disk_that_is_mounted_or_linked_over_them_in_namespaces() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    let (older, volume) = (shell.path("input/scans/older"), shell.path("volume"));
    restore(&shell, &older, 0..4);
    restore(&shell, &shell.path("input/scans"), 4..6);
    fs::create_dir(&volume).unwrap();
    let start = |mount| start_after(mount, &cluster, &shell);
    let worker = start("true");
    shell.ok(ATTACH);
    drop(worker);

    let worker = start("mount --bind volume input/scans/older");
    shell.fails(ATTACH, 1, &["only 2 of the 6 files"]);
    restore(&shell, &volume, 0..4);
    fs::copy(file(&volume, 1), file(&volume, 0)).unwrap();
    shell.fails(ATTACH, 1, &["`scans/older/0.parquet` has changed"]);
    drop(worker);

    delete(&volume, 0..1);
    fs::rename(&older, shell.path("input/disk")).unwrap();
    symlink("../disk", &older).unwrap();
    let _worker = start("mount --bind volume input/disk");
    shell.fails(ATTACH, 1, &["only 5 of the 6 files"]);
    // A whole copy needs no flag, and old files then expire on both disks.
    restore(&shell, &volume, 0..1);
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
    delete(&volume, 0..2);
    delete(&shell.path("input/scans"), 4..5);
    assert_eq!(shell.json(ATTACH)["rows"], 6_000);
}

#[test]
fn a_backup_does_not_replace_a_file_though_it_has_no_other() {
    let (cluster, shell, folder) = with_one_owner(3);
    restart_owner(&cluster, || {
        fs::remove_dir_all(&folder).unwrap();
        fs::create_dir(&folder).unwrap();
        fs::copy(file(&shell.path("scans"), 1), file(&folder, 0)).unwrap();
    });
    let owner = cluster.address(Node::Worker(0));
    shell.fails(&format!("{ATTACH} --accept-input {owner}"), 1, &["0.parquet` has changed"]);
    assert_eq!(shell.json(&format!("{ATTACH} --accept-deletions {owner}"))["rows"], 2_000);
}

#[test]
fn old_files_expire_with_no_flag_whatever_their_share_and_whatever_has_restarted() {
    let (cluster, shell, folder) = with_one_owner(3);
    restart_owner(&cluster, || delete(&folder, 0..1));
    assert_eq!(shell.json(ATTACH)["rows"], 10_000);

    lose_coordinators(&cluster);
    shell.ok("recover");
    delete(&folder, 1..4);
    assert_eq!(shell.json(ATTACH)["rows"], 4_000);

    // The worker looks for its landmark before it misses the other file.
    let owner = format!("\"{}\"", cluster.address(Node::Worker(0)));
    let holds = || shell.json("segments scans")["segments"].to_string().matches(&owner).count();
    assert_eq!(holds(), 2);
    restart_owner(&cluster, || delete(&folder, 4..5));
    // It is a holder again at once if it gets that file's second managed copy.
    let missed = fs::read(file(&shell.path("scans"), 4)).unwrap();
    let is_copy = |path: &PathBuf| fs::read(path).is_ok_and(|it| it == missed);
    let stored = || parquet_files(&cluster.data_dir(Node::Worker(0)));
    wait_until(|| holds() == 1 || stored().iter().any(is_copy));
    delete(&folder, 5..6);
    restore(&shell, &cluster.input_dir(1).join("scans"), 0..1);
    assert_eq!(shell.json(ATTACH)["rows"], 2_000);
}

/// The recovered catalog has heard of those copies from nobody.
#[test]
fn a_file_whose_managed_copies_are_on_workers_that_a_recovery_missed_is_not_left_out() {
    let (cluster, shell, _) = with_one_owner(7);
    let holders = holders_of_an_orphan(&cluster, &shell);
    holders.iter().for_each(|&it| cluster.kill(it));
    lose_coordinators(&cluster);
    let absent = accepting(&cluster, &holders);
    shell.spawn(&format!("recover{absent}")).wait();
    let absent = || shell.json("status")["workers"].to_string().matches(r#""down""#).count();
    wait_until(|| absent() == 2);
    let attach = format!("{ATTACH} --allow-absent-workers --stall-timeout 10s");
    shell.fails(&attach, 1, &["lacks two managed copies"]);
    holders.iter().for_each(|&it| cluster.start_node(it).unwrap());
    wait_until(|| shell.json("status")["short"] == json!([]));
    assert_eq!(shell.json("export scans whole")["rows"], 12_000);
}

#[test]
fn a_store_is_not_replicated() {
    let (_cluster, shell) = cluster(2);
    shell.fails("attach t s3://bucket/folder/ --replicate", 2, &["a store keeps its own copies"]);
}
