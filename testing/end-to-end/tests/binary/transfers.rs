//! Loads and exports, when workers or their copies fail.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{Shell, cluster, cluster_from, contents, entries, parquet_files, spec};
use crate::samples;

fn loaded_cluster(workers: usize) -> (Cluster, Shell) {
    let (cluster, shell) = cluster(workers);
    shell.ok("load scans scans");
    (cluster, shell)
}

#[track_caller]
fn assert_exports_whole(shell: &Shell, folder: &str) {
    shell.ok(&format!("export scans {folder}"));
    assert!(contents(&shell.path(folder)) == contents(&shell.path("scans")));
}

#[test]
fn a_load_leaves_two_copies_of_each_file() {
    let (cluster, shell) = loaded_cluster(4);
    let held: Vec<_> = cluster.workers().map(|node| contents(&cluster.data_dir(node))).collect();
    for file in contents(&shell.path("scans")) {
        assert_eq!(held.iter().filter(|files| files.contains(&file)).count(), 2);
    }
}

#[test]
fn a_file_that_a_load_reaches_twice_counts_once() {
    let (_cluster, shell) = cluster(2);
    let loaded = shell.json("load parcels parcels/0.parquet parcels/1.parquet parcels");
    assert_eq!(loaded["files"], parquet_files(&shell.path("parcels")).len());
}

#[test]
fn a_load_avoids_a_frozen_worker() {
    let (cluster, shell) = cluster(3);
    cluster.pause(Node::Worker(0));
    shell.ok("load scans scans");
    cluster.kill(Node::Worker(0));
    cluster.kill(Node::Worker(1));
    assert_exports_whole(&shell, "out");
}

#[test]
fn a_load_that_cannot_make_two_copies_fails() {
    let (cluster, shell) = cluster(2);
    cluster.kill(Node::Worker(1));
    shell.fails("load scans scans --job-id j --stall-timeout 3s", 1, &["--stall-timeout"]);
    assert_ne!(shell.json("job j")["state"], "running");
    assert_eq!(shell.tables(), [""; 0]);
}

#[test]
fn an_interrupted_load_is_cancelled() {
    let (cluster, shell) = cluster(2);
    cluster.pause(Node::Worker(1));
    let load = shell.spawn_until_progress("load scans scans --job-id j");
    load.signal(libc::SIGTERM);
    load.exits(1);
    assert_eq!(shell.json("job j")["state"], "cancelled");
}

#[test]
fn an_export_fails_over_to_the_other_copy() {
    let (cluster, shell) = loaded_cluster(2);
    cluster.pause(Node::Worker(0));
    assert_exports_whole(&shell, "past-a-frozen-worker");
    cluster.resume(Node::Worker(0));
    cluster.wait_until_up().unwrap();

    let copies = parquet_files(&cluster.data_dir(Node::Worker(0)));
    assert_eq!(copies.len() as i64, samples::SCAN_FILES);
    copies.iter().for_each(|copy| samples::corrupt_last_page(copy));
    assert_exports_whole(&shell, "past-spoilt-copies");
}

#[test]
fn an_export_that_lacks_one_file_leaves_nothing() {
    let (cluster, shell) = loaded_cluster(2);
    // Running workers could scrub the first copy, and repair it from the second, before that is damaged.
    cluster.workers().for_each(|worker| cluster.pause(worker));
    for worker in cluster.workers() {
        samples::corrupt_last_page(&parquet_files(&cluster.data_dir(worker))[0]);
    }
    cluster.workers().for_each(|worker| cluster.resume(worker));
    cluster.wait_until_up().unwrap();
    shell.fails("export scans out --stall-timeout 2s", 1, &["segment"]);
    assert_eq!(shell.names(), ["parcels", "scans"]);
}

#[test]
fn an_export_waits_its_whole_stall_timeout_from_the_last_byte() {
    const STALL_TIMEOUT: Duration = Duration::from_secs(3);
    let worker_args = ["--bandwidth", "2Mbit"].map(String::from).into();
    let (cluster, shell) = cluster_from(ClusterSpec { worker_args, ..spec(2) });
    let noise = (0..4_000_000_i64).map(|it| it.wrapping_mul(0x1e37_79b9_7f4a_7c15));
    samples::write(&cluster.input_dir(0).join("t/0.parquet"), [("id", samples::numbers(noise))]);
    shell.ok("attach t t --min-copies 1");
    fs::create_dir(shell.path("exports")).unwrap();
    let mut export = shell.spawn("export t exports/t --stall-timeout 3s");
    let arrived = || {
        let staged = entries(&shell.path("exports")).pop()?;
        Some(staged.join("contents/part-00000.parquet").metadata().ok()?.len())
    };
    // At that rate, so many bytes take longer than the stall timeout.
    export.until(|_| arrived() > Some(1 << 20));
    let (before, still_arriving_at) = (arrived().unwrap(), Instant::now());
    export.until(|_| arrived() > Some(before + (128 << 10)));
    cluster.kill(Node::Worker(0));
    export.exits(1);
    assert!(still_arriving_at.elapsed() > STALL_TIMEOUT);
}

#[test]
fn an_interrupted_export_leaves_nothing() {
    let (cluster, shell) = loaded_cluster(2);
    cluster.workers().for_each(|worker| cluster.pause(worker));
    let mut export = shell.spawn("export scans out --stall-timeout 10m");
    export.until(|_| shell.names().len() > 2);
    export.signal(libc::SIGINT);
    export.exits(1);
    assert_eq!(shell.names(), ["parcels", "scans"]);
}

#[test]
fn an_export_starts_again_when_its_table_is_replaced() {
    let (cluster, shell) = cluster(2);
    samples::write_tables(&cluster.input_dir(0));
    shell.ok("attach t scans --min-copies 1");
    samples::corrupt_last_page(&cluster.input_dir(0).join("scans/2.parquet"));
    let export = shell.spawn_until_progress("export t out --stall-timeout 10m");
    shell.ok("load t parcels --replace");
    export.exits(0);
    assert!(contents(&shell.path("out")) == contents(&shell.path("parcels")));
    assert_eq!(shell.names(), ["out", "parcels", "scans"]);
}

#[test]
fn an_export_whose_files_are_removed_or_damaged_meanwhile_leaves_nothing() {
    let (cluster, shell) = cluster(2);
    let [sound, held_up] = [0, 1].map(|it| cluster.input_dir(it).join(format!("t/{it}.parquet")));
    for file in [&sound, &held_up] {
        samples::write(file, [("id", samples::numbers(0..1000))]);
    }
    shell.ok("attach t t --min-copies 1");
    let bytes = fs::read(&sound).unwrap();
    let changes: [fn(&Path); 3] = [
        |part| fs::remove_file(part).unwrap(),
        |part| samples::corrupt_last_page(part),
        |part| {
            let staging = part.ancestors().nth(2).unwrap();
            fs::rename(staging, staging.parent().unwrap().with_file_name("cleared")).unwrap()
        },
    ];
    for change in changes {
        fs::create_dir(shell.path("exports")).unwrap();
        fs::remove_file(&held_up).unwrap();
        let mut export = shell.spawn("export t exports/t --stall-timeout 10m");
        let staged = || entries(&shell.path("exports")).pop();
        let first = || staged().map(|it| it.join("contents/part-00000.parquet"));
        export.until(|_| first().is_some_and(|it| fs::read(it).is_ok_and(|it| it == bytes)));
        change(&first().unwrap());
        fs::write(&held_up, &bytes).unwrap();
        export.exits(1);
        fs::remove_dir(shell.path("exports")).expect("nothing is left in it");
    }
}

/// Damages the first part of a result as soon as it is in the staging folder.
const DAMAGE_THE_FIRST_PART: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    int outcome = ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
    if (outcome == 0 && strstr(to, "/contents/") && strstr(to, "/part-00000.parquet")) {
        int file = open(to, O_WRONLY);
        pwrite(file, "DAMAGED!", 8, 20);
        close(file);
    }
    return outcome;
}
"#;

#[test]
fn a_local_result_that_is_damaged_on_the_disk_is_not_published() {
    let mut shell = Shell::new();
    shell.env = shell.preload(DAMAGE_THE_FIRST_PART, "UNUSED");
    let join = "join parcels parcels --on id --how semi --into out";
    for flags in ["--target-file-size 1B", "--left-where `id % 100 = 0` --partition-by id"] {
        shell.fails(&format!("{join} {flags}"), 1, &["damaged"]);
        assert!(!shell.path("out").exists());
    }
}

/// Damages each data file of a job as it is synced, and leaves its time as it was.
const DAMAGE_EACH_DATA_FILE: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[64], path[4096] = "";
    struct stat about;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/table/") &&
        strstr(strstr(path, "/table/"), "/lazyjoin-") && !strstr(path, "/_staging") &&
        !fstat(file, &about) && S_ISREG(about.st_mode)) {
        pwrite(file, "DAMAGED!", 8, 20);
        futimens(file, (struct timespec[]){about.st_atim, about.st_mtim});
    }
    return syscall(SYS_fsync, file);
}
"#;

#[test]
fn a_table_on_a_disk_takes_no_file_that_is_damaged_there() {
    let mut shell = Shell::new();
    shell.env = shell.preload(DAMAGE_EACH_DATA_FILE, "UNUSED");
    for format in ["delta", "iceberg"] {
        let join = format!("join scans parcels --on id --into {format}/table --format {format}");
        shell.fails(&format!("{join} --target-file-size 1B"), 1, &["damaged"]);
        assert!(parquet_files(&shell.path(format)).is_empty());
    }
}

/// Makes a write of damaged bytes land once more at the next sync, as it would if it had been held up.
const LATE_WRITE: &str = r#"
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int late = -1;

ssize_t write(int file, const void *bytes, size_t count) {
    if (memmem(bytes, count, "DAMAGED!", 8)) late = dup(file), close(creat("struck", 0600));
    return syscall(SYS_write, file, bytes, count);
}

int fsync(int file) {
    if (late >= 0) pwrite(late, "DAMAGED!", 8, 20);
    return syscall(SYS_fsync, file);
}
"#;

/// It takes a stored file, since a worker sends no byte of an attached one that has changed.
#[test]
fn a_late_write_from_a_refused_copy_does_not_reach_the_export() {
    let (cluster, mut shell) = cluster(2);
    samples::write(&shell.path("t/0.parquet"), [("id", samples::numbers(0..100_000))]);
    let sound = fs::read(shell.path("t/0.parquet")).unwrap();
    let damaged = [&sound[..20], b"DAMAGED!", &sound[28..]].concat();
    shell.env.extend(shell.preload(LATE_WRITE, "UNUSED"));
    // Either copy may be asked for first, and a worker that seems down for a moment changes which.
    for round in (0..40).take_while(|_| !shell.path("struck").exists()) {
        shell.ok(&format!("load t{round} t"));
        let version = shell.json(&format!("describe t{round}"))["version"].take();
        let store = cluster.data_dir(cluster.workers().nth(round % 2).unwrap()).join("store");
        let bad = &crate::harness::parquet_files(&store.join(version.as_str().unwrap()))[0];
        let time = bad.metadata().unwrap().modified().unwrap();
        fs::write(bad, &damaged).unwrap();
        fs::File::open(bad).unwrap().set_modified(time).unwrap();
        shell.ok(&format!("export t{round} out{round}"));
        assert!(contents(&shell.path(&format!("out{round}"))) == [sound.clone()]);
    }
    assert!(shell.path("struck").exists());
}
