//! No attach and no retirement gives up the last sound copy of an attached file on a guess, or leaves out its rows.
#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use serde_json::json;

use crate::attach_inputs::place_scans;
use crate::choices::assert_has_rows_of;
use crate::harness::{Shell, cluster, cluster_from, spec, wait_until};
use crate::recovering::lose_coordinators;
use crate::replicating::{
    ATTACH, copied_and_kept, delete, file, managed_copies, restart_owner, restore, start_after,
    wait_until_whole_with, with_one_owner,
};
use crate::samples::{self, numbers};

pub fn decaying_cluster(workers: usize) -> (Cluster, Shell) {
    let shell = Shell::new();
    let env = shell.preload(include_str!("decay.c"), "DECAY_MARKERS");
    let spec = ClusterSpec { env, ..spec(workers) }.with_env("LAZYJOIN_SCRUB_INTERVAL", "1000h");
    let cluster = Cluster::start(spec).unwrap();
    let shell = shell.on(&cluster);
    (cluster, shell)
}

/// `kind` is `rotten` or `cached`, as in `decay.c`.
pub fn marker(kind: &str, path: &Path, shell: &Shell) -> Option<PathBuf> {
    let about = path.metadata().ok()?;
    Some(shell.path(&format!("{kind}-{}-{}", about.ino(), about.mtime_nsec())))
}

fn decay(kind: &str, path: &Path, shell: &Shell) {
    fs::create_dir(marker(kind, path, shell).unwrap()).unwrap();
}

#[track_caller]
fn assert_no_managed_copy_is_bad(cluster: &Cluster, shell: &Shell) {
    for copy in managed_copies(cluster, shell) {
        assert!(!marker("cached", &copy, shell).is_some_and(|it| it.exists()), "{copy:?}");
    }
}

fn address(cluster: &Cluster, worker: usize) -> String {
    cluster.address(Node::Worker(worker)).to_string()
}

fn retire(worker: usize, cluster: &Cluster, shell: &Shell) {
    shell.ok(&format!("retire {}", address(cluster, worker)));
    cluster.wait_for_exit(Node::Worker(worker));
}

#[test]
fn a_file_that_rots_does_not_replace_its_managed_copies() {
    let (cluster, shell) = decaying_cluster(3);
    place_scans(&cluster, &shell, "scans", [&[0], &[0], &[0]]);
    shell.ok(ATTACH);
    let folder = cluster.input_dir(0).join("scans");
    decay("rotten", &file(&folder, 5), &shell);
    shell.ok("scrub");
    wait_until_whole_with(7, &cluster, &shell);
    shell.fails(ATTACH, 1, &["`scans/5.parquet`", "damaged", "export"]);
    assert_has_rows_of(&shell, "scans", "scans");

    delete(&folder, 5..6);
    restore(&shell, &folder, 5..6);
    assert_eq!(copied_and_kept(&shell.json(ATTACH))[0], 0);
}

#[test]
fn no_attach_commits_a_managed_copy_that_is_bad_on_its_disk() {
    let (cluster, shell) = decaying_cluster(2);
    place_scans(&cluster, &shell, "scans", [&[0], &[0], &[0]]);
    fs::create_dir(shell.path("spoil")).unwrap();
    shell.ok(ATTACH);
    assert_no_managed_copy_is_bad(&cluster, &shell);
    assert_eq!(fs::read_dir(shell.path("spoil")).unwrap().count(), 6);
}

#[test]
fn a_retirement_does_not_count_on_an_attached_file_that_is_sound_only_in_the_page_cache() {
    let (cluster, shell) = decaying_cluster(3);
    place_scans(&cluster, &shell, "scans", [&[0, 1]; 3]);
    shell.ok("attach scans scans");
    decay("cached", &file(&cluster.input_dir(1).join("scans"), 3), &shell);
    let retire = format!("retire {} --stall-timeout 10s", address(&cluster, 0));
    shell.fails(&retire, 1, &["`scans/3.parquet`"]);
}

#[test]
fn a_retirement_replaces_managed_copies_that_are_sound_only_in_the_page_cache() {
    let (cluster, shell) = decaying_cluster(3);
    place_scans(&cluster, &shell, "scans", [&[0], &[0], &[0]]);
    shell.ok(ATTACH);
    managed_copies(&cluster, &shell).iter().for_each(|it| decay("cached", it, &shell));
    retire(0, &cluster, &shell);
    assert_no_managed_copy_is_bad(&cluster, &shell);
}

/// Each file lay on the first two workers, and the user has deleted the second's.
fn thinned() -> (Cluster, Shell) {
    let (cluster, shell) = cluster(4);
    place_scans(&cluster, &shell, "scans", [&[0, 1]; 3]);
    shell.ok(ATTACH);
    delete(&cluster.input_dir(1).join("scans"), 0..6);
    shell.ok("scrub");
    wait_until_whole_with(6, &cluster, &shell);
    (cluster, shell)
}

#[test]
fn a_former_owner_does_not_speak_for_one_that_has_retired() {
    let (cluster, shell) = thinned();
    retire(0, &cluster, &shell);
    for _ in 0..2 {
        assert_eq!(shell.json(ATTACH)["rows"], 12_000);
    }
}

/// The table's manifest still names both owners.
#[test]
fn a_former_owner_does_not_speak_for_one_that_retired_before_a_recovery() {
    let (cluster, shell) = thinned();
    retire(0, &cluster, &shell);
    shell.ok("load parcels parcels");
    lose_coordinators(&cluster);
    shell.ok("recover");
    wait_until_whole_with(12, &cluster, &shell);
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
}

#[test]
fn a_former_owner_does_not_speak_for_one_that_has_a_new_disk() {
    let (cluster, shell) = thinned();
    let folder = cluster.input_dir(0).join("scans");
    restart_owner(&cluster, || {
        fs::remove_dir_all(&folder).unwrap();
        restore(&shell, &folder, 0..1);
    });
    let accept = format!("--accept-input {}", address(&cluster, 0));
    shell.fails(ATTACH, 1, &["only 1 of the 6 files", &accept]);
    assert_eq!(shell.json(&format!("{ATTACH} {accept}"))["rows"], 12_000);
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
}

/// Moves the first file to a worker that has its managed copy or has not, and retires that worker.
fn moved_to_a_worker_that_retires(has_managed_copy: bool) -> (Cluster, Shell) {
    let (cluster, shell, folder) = with_one_owner(4);
    let first = fs::read(file(&folder, 0)).unwrap();
    let copies = managed_copies(&cluster, &shell);
    let copy = copies.iter().find(|it| fs::read(it).unwrap() == first).unwrap();
    let is_meant =
        |&it: &usize| copy.starts_with(cluster.data_dir(Node::Worker(it))) == has_managed_copy;
    let heir = (1..4).find(is_meant).unwrap();
    restore(&shell, &cluster.input_dir(heir).join("scans"), 0..1);
    shell.ok("scrub");
    wait_until(|| cluster.coordinators().any(|it| cluster.log(it).contains("files are found")));
    delete(&folder, 0..1);
    shell.ok("scrub");
    wait_until(|| cluster.coordinators().any(|it| cluster.log(it).contains("files are missing")));
    retire(heir, &cluster, &shell);
    (cluster, shell)
}

#[test]
fn a_file_outlives_the_worker_to_which_it_was_moved_though_that_had_its_managed_copy() {
    let (_cluster, shell) = moved_to_a_worker_that_retires(true);
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
}

#[test]
fn a_recovery_remembers_the_worker_to_which_a_file_was_moved() {
    let (cluster, shell) = moved_to_a_worker_that_retires(false);
    shell.ok("load parcels parcels");
    lose_coordinators(&cluster);
    shell.ok("recover");
    assert_eq!(shell.json(ATTACH)["rows"], 12_000);
}

#[test]
fn accepted_deletions_do_not_speak_for_another_owner() {
    let (cluster, shell) = thinned();
    fs::remove_dir_all(cluster.input_dir(0).join("scans")).unwrap();
    let [lost, former] = [0, 1].map(|it| address(&cluster, it));
    let attach = format!("{ATTACH} --accept-input {lost} --accept-deletions {former}");
    restore(&shell, &cluster.input_dir(2).join("scans"), 0..1);
    assert_eq!(shell.json(&attach)["rows"], 12_000);
}

#[test]
fn rot_passes_for_no_rewrite_on_the_worker_to_which_its_file_is_moved() {
    let (cluster, shell, folder) = with_one_owner(3);
    let (own, moved) = (file(&folder, 0), file(&cluster.input_dir(1).join("scans"), 0));
    let (mut bytes, modified) =
        (fs::read(&own).unwrap(), own.metadata().unwrap().modified().unwrap());
    bytes[100] ^= 1;
    fs::create_dir_all(moved.parent().unwrap()).unwrap();
    fs::write(&moved, bytes).unwrap();
    File::open(&moved).unwrap().set_modified(modified).unwrap();
    delete(&folder, 0..1);
    shell.fails(ATTACH, 1, &["`scans/0.parquet` has changed"]);
}

#[test]
fn files_expire_with_no_flag_after_one_of_their_owners_has_retired() {
    let (cluster, shell) = cluster(4);
    place_scans(&cluster, &shell, "scans", [&[0, 1]; 3]);
    shell.ok(ATTACH);
    retire(0, &cluster, &shell);
    delete(&cluster.input_dir(1).join("scans"), 0..2);
    assert_eq!(shell.json(ATTACH)["rows"], 8_000);
}

#[test]
fn an_accepted_input_does_not_replace_a_file_by_reusing_its_name() {
    let (cluster, shell, folder) = with_one_owner(3);
    fs::remove_dir_all(&folder).unwrap();
    samples::write(&file(&folder, 0), [("today", numbers(0..10))]);
    let attach = format!("{ATTACH} --accept-input {}", address(&cluster, 0));
    shell.fails(&attach, 1, &["`scans/0.parquet` has changed", "--accept-deletions"]);
}

#[test]
fn a_backup_in_which_every_file_differs_replaces_none_though_the_worker_has_run_on() {
    let (_cluster, shell, folder) = with_one_owner(3);
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    let yesterday = SystemTime::now() - Duration::from_secs(86_400);
    for number in 0..6 {
        fs::copy(file(&shell.path("scans"), (number + 1) % 6), file(&folder, number)).unwrap();
        File::open(file(&folder, number)).unwrap().set_modified(yesterday).unwrap();
    }
    shell.fails(ATTACH, 1, &["`scans/0.parquet` has changed", "restored"]);
}

#[test]
fn an_image_from_before_a_folder_was_moved_in_does_not_show_its_deletion() {
    let (cluster, shell) = cluster(3);
    let [staged, first, second] =
        ["staged", "scans/a", "scans/b"].map(|it| cluster.input_dir(0).join(it));
    let changed_at = |path: &Path| path.metadata().map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
    restore(&shell, &staged, 0..3);
    // Times advance only with the kernel's tick.
    wait_until(|| {
        fs::remove_dir_all(&first).ok();
        restore(&shell, &first, 3..6);
        changed_at(&file(&first, 3)) > changed_at(&file(&staged, 2))
    });
    wait_until(|| {
        fs::rename(&second, &staged).ok();
        fs::rename(&staged, &second).unwrap();
        changed_at(&second) > changed_at(&file(&first, 5))
    });
    shell.ok(ATTACH);
    restart_owner(&cluster, || fs::rename(&second, &staged).unwrap());
    shell.fails(ATTACH, 1, &["only 3 of the 6 files"]);
}

#[test]
fn files_with_no_owner_stay_though_their_folder_has_a_wildcard_in_its_name() {
    let (cluster, shell) = cluster(4);
    place_scans(&cluster, &shell, "scans[eu]", [&[0], &[1], &[2]]);
    let attach = "attach scans scans[eu]/*.parquet --replicate --replace";
    shell.ok(attach);
    retire(0, &cluster, &shell);
    assert_eq!(shell.json(attach)["rows"], 12_000);
}

#[test]
fn kept_files_have_the_partition_values_that_listed_ones_would() {
    let (cluster, shell) = cluster(4);
    let path =
        |worker, month| cluster.input_dir(worker).join(format!("scans/month={month}/0.parquet"));
    samples::write(&path(0, "11"), [("id", numbers(0..1))]);
    samples::write(&path(1, "12"), [("id", numbers(1..2))]);
    shell.ok(ATTACH);
    retire(0, &cluster, &shell);

    samples::write(&path(1, "12"), [("id", numbers(1..2)), ("month", numbers(12..13))]);
    shell.fails(ATTACH, 2, &["month"]);

    // This value makes text of the column.
    samples::write(&path(1, "12"), [("id", numbers(1..2))]);
    samples::write(&path(1, "01"), [("id", numbers(2..3))]);
    shell.ok(ATTACH);
    shell.ok("export scans exported");
    let months = shell.sql("SELECT id, month::INT FROM 'exported/**/*.parquet' ORDER BY id");
    assert_eq!(months, [["0", "11"], ["1", "12"], ["2", "1"]]);
}

#[test]
fn workers_that_share_an_input_are_one_copy_even_after_a_scrub_and_a_recovery() {
    let shell = Shell::new();
    let input = shell.path("shared");
    restore(&shell, &input.join("scans"), 0..6);
    let cluster =
        Cluster::start(ClusterSpec { shared_input: Some(input.clone()), ..spec(3) }).unwrap();
    let shell = shell.on(&cluster);
    assert_eq!(copied_and_kept(&shell.json(ATTACH)), json!([6, 0]));
    shell.ok("scrub");
    lose_coordinators(&cluster);
    shell.ok("recover");
    wait_until(|| {
        let segments = shell.json("segments scans")["segments"].take();
        let mut segments = segments.as_array().unwrap().iter();
        segments.all(|it| it["holders"].as_array().unwrap().len() == 2)
    });
    let copies = managed_copies(&cluster, &shell);
    assert_eq!(BTreeSet::from_iter(copies.iter().map(|it| it.file_name())).len(), 6);
    delete(&input.join("scans"), 0..6);
    assert_has_rows_of(&shell, "scans", "scans");
}

#[test]
fn files_of_a_shared_input_expire_after_the_worker_that_scanned_them_has_retired() {
    let shell = Shell::new();
    let input = shell.path("shared");
    restore(&shell, &input.join("scans"), 0..6);
    let cluster =
        Cluster::start(ClusterSpec { shared_input: Some(input.clone()), ..spec(3) }).unwrap();
    let shell = shell.on(&cluster);
    shell.ok(ATTACH);
    // The holders of a file are the one that scans it and the one that has its managed copy.
    let first = fs::read(file(&input.join("scans"), 0)).unwrap();
    let copies = managed_copies(&cluster, &shell);
    let copy = copies.iter().find(|it| fs::read(it).unwrap() == first).unwrap();
    let holders = shell.json("segments scans")["segments"][0]["holders"].to_string();
    let scans_it = |&it: &usize| {
        holders.contains(&format!("\"{}\"", address(&cluster, it)))
            && !copy.starts_with(cluster.data_dir(Node::Worker(it)))
    };
    retire((0..3).find(scans_it).unwrap(), &cluster, &shell);
    delete(&input.join("scans"), 0..2);
    assert_eq!(shell.json(ATTACH)["rows"], 8_000);
}

#[test]
fn a_stray_file_hides_neither_a_lost_copy_nor_a_new_one() {
    let (cluster, shell, folder) = with_one_owner(3);
    fs::write(folder.join("rejects.csv"), "id\n1\n").unwrap();
    delete(&folder, 0..1);
    shell.ok("scrub");
    wait_until_whole_with(7, &cluster, &shell);

    shell.ok("attach globbed scans/*.parquet --min-copies 1");
    let other = cluster.input_dir(1).join("scans");
    restore(&shell, &other, 1..6);
    fs::write(other.join("rejects.csv"), "id\n1\n").unwrap();
    shell.ok("scrub");
    let holders = || shell.json("segments globbed")["segments"][0]["holders"].take();
    wait_until(|| holders().as_array().unwrap().len() == 2);
}

/// The spare worker's `--input` is a tmpfs with half of the files. Another takes its place once `swap` exists.
#[test]
fn a_disk_that_is_swapped_under_its_worker_is_no_deletion_in_namespaces() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    restore(&shell, &cluster.input_dir(0).join("scans"), 3..6);
    fs::create_dir(shell.path("input")).unwrap();
    let mount = "mount -t tmpfs none input && mkdir input/scans";
    let await_file = |name| format!("until [ -e {name} ]; do kill -0 $$ || exit; sleep 0.1; done");
    let script = format!(
        "{mount} && cp scans/[0-2].parquet input/scans && \
         {{ ({}; umount -l input; {mount}; touch swapped; {}; cp scans/0.parquet input/scans; touch filled) & }}",
        await_file("swap"),
        await_file("fill")
    );
    let _worker = start_after(&script, &cluster, &shell);
    let attach = "attach scans scans --replace --min-copies 1";
    assert_eq!(shell.json(attach)["rows"], 12_000);
    for (order, done, words) in
        [("swap", "swapped", "is now empty"), ("fill", "filled", "no longer has the disk")]
    {
        fs::write(shell.path(order), "").unwrap();
        wait_until(|| shell.path(done).exists());
        shell.fails(attach, 1, &[&address(&cluster, 2), words, "--accept-input"]);
    }
    shell.ok(&format!("{attach} --accept-input {}", address(&cluster, 2)));
    assert_eq!(shell.json(attach)["rows"], 8_000);
}

#[test]
fn a_disk_below_the_input_that_an_earlier_attach_saw_is_missed_in_namespaces() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    restore(&shell, &shell.path("volume"), 0..5);
    // Written while the disk was not mounted.
    restore(&shell, &shell.path("input/scans/older"), 5..6);
    let start = || start_after("mount --bind volume input/scans/older", &cluster, &shell);
    let worker = start();
    assert_eq!(shell.json("attach monday scans --min-copies 1")["rows"], 10_000);
    drop(worker);

    let worker = start_after("true", &cluster, &shell);
    for flags in ["--min-copies 1", "--replicate"] {
        shell.fails(&format!("attach tuesday scans {flags}"), 1, &["mounted at `scans/older`"]);
    }
    drop(worker);

    delete(&shell.path("volume"), 0..5);
    restore(&shell, &shell.path("volume"), 5..6);
    let _worker = start();
    assert_eq!(shell.json("attach tuesday scans --min-copies 1")["rows"], 2_000);
}

/// It may have tonight's files, or those of another table.
#[test]
fn a_replicated_table_misses_a_disk_that_had_none_of_its_files_in_namespaces() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    restore(&shell, &shell.path("input/scans"), 0..3);
    for folder in ["volume", "input/scans/newer"] {
        fs::create_dir(shell.path(folder)).unwrap();
    }
    let worker = start_after("mount --bind volume input/scans/newer", &cluster, &shell);
    shell.ok(ATTACH);
    drop(worker);
    restore(&shell, &shell.path("volume"), 3..6);
    let _worker = start_after("true", &cluster, &shell);
    shell.fails(ATTACH, 1, &["mounted at `scans/newer`"]);
    shell.ok(&format!("{ATTACH} --accept-deletions {}", address(&cluster, 2)));
    assert_eq!(shell.json(ATTACH)["rows"], 6_000);
}

#[test]
fn a_disk_is_missed_with_the_folders_above_its_mount_point_in_namespaces() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    restore(&shell, &shell.path("input/scans"), 0..3);
    restore(&shell, &shell.path("volume"), 3..6);
    fs::create_dir_all(shell.path("input/scans/site/disk")).unwrap();
    let attach = "attach scans scans --replace --min-copies 1";
    let worker = start_after("mount --bind volume input/scans/site/disk", &cluster, &shell);
    assert_eq!(shell.json(attach)["rows"], 12_000);
    drop(worker);
    fs::remove_dir_all(shell.path("input/scans/site")).unwrap();
    let _worker = start_after("true", &cluster, &shell);
    shell.fails(attach, 1, &["mounted at `scans/site/disk`"]);

    // A worker that lacks the attached folder looks at the one above, which has the way to that disk too.
    fs::remove_dir_all(shell.path("input/scans")).unwrap();
    restore(&shell, &shell.path("input/kept"), 0..1);
    restore(&shell, &cluster.input_dir(0).join("other"), 0..1);
    shell.ok("attach other other --min-copies 1");
    shell.fails(attach, 1, &["mounted at `scans/site/disk`"]);
}

#[test]
fn a_disk_that_is_mounted_above_the_input_is_missed_in_namespaces() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 1, ..spec(2) });
    restore(&shell, &shell.path("volume/input/scans"), 0..5);
    // Written while the disk was not mounted.
    restore(&shell, &shell.path("disk/input/scans"), 5..6);
    symlink("disk/input", shell.path("input")).unwrap();
    let attach = "attach scans scans --replace --min-copies 1";
    for _ in 0..2 {
        let _worker = start_after("mount --bind volume disk", &cluster, &shell);
        assert_eq!(shell.json(attach)["rows"], 10_000);
    }
    let _worker = start_after("true", &cluster, &shell);
    shell.fails(attach, 1, &["mounted at or above its --input"]);
}

#[test]
fn an_input_with_nothing_but_empty_folders_may_be_an_unmounted_disk() {
    let cluster = Cluster::prepare(spec(4)).unwrap();
    let shell = Shell::new().on(&cluster);
    place_scans(&cluster, &shell, "scans", [&[0, 1]; 3]);
    for worker in [2, 3] {
        fs::create_dir_all(cluster.input_dir(worker).join("scans/day=1")).unwrap();
    }
    let cluster = cluster.launch().unwrap();
    let attach = "attach scans scans --min-copies 2 --min-workers 4";
    shell.fails(attach, 1, &[&address(&cluster, 3), "has always been empty"]);
}
