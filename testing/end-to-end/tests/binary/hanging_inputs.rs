//! An `--input` or an object store that hangs holds up only the work that needs it.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::sync::Arc;

use arrow_array::BinaryArray;
use lazyjoin_testbed::s3::{Gate, ServerMode};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use crate::attach_inputs::place_scans;
use crate::harness::{Running, Shell, assert_within_memory, copy_folder, spec, wait_until};
use crate::recovering::start;
use crate::s3::Lake;
use crate::samples;

/// Each worker has one thread, so that one read that hangs could take all that it has.
fn hanging_cluster(shell: Shell, spec: ClusterSpec) -> (Cluster, Shell) {
    let env = shell.preload(include_str!("hang.c"), "HANG");
    let cluster = Cluster::start(ClusterSpec { env, threads: 1, ..spec }).unwrap();
    let shell = shell.on(&cluster);
    (cluster, shell)
}

fn hang(shell: &Shell, folder: &Path) {
    fs::write(shell.path("hung"), folder.canonicalize().unwrap().to_str().unwrap()).unwrap();
}

#[test]
fn a_join_goes_around_a_worker_whose_input_hangs() {
    let (cluster, shell) = hanging_cluster(Shell::new(), spec(2));
    place_scans(&cluster, &shell, "scans", [&[0, 1]; 3]);
    shell.ok("attach scans scans");
    shell.ok("load parcels parcels");
    hang(&shell, &cluster.input_dir(0));
    shell.join_and_check();
    assert!(shell.path("struck").exists());
}

#[test]
fn an_attach_fails_and_names_the_worker_whose_input_hangs() {
    let (cluster, shell) = hanging_cluster(Shell::new(), spec(2));
    place_scans(&cluster, &shell, "scans", [&[0]; 3]);
    hang(&shell, &cluster.input_dir(0));
    let hung = format!("{} gets no answer from its --input", cluster.address(Node::Worker(0)));
    shell.fails("attach scans scans --stall-timeout 3s", 1, &[&hung]);
}

#[test]
fn jobs_whose_folder_hangs_on_every_worker_hold_up_no_other_and_end_once_it_answers() {
    let shell = Shell::new();
    let input = shell.path("shared");
    for (table, folder) in [("scans", "scans"), ("parcels", "parcels"), ("scans", "dead/scans")] {
        copy_folder(&shell.path(table), &input.join(folder));
    }
    // The listing itself reads a file with no suffix, to see whether it is Parquet.
    fs::create_dir(input.join("dead/hive")).unwrap();
    fs::copy(shell.path("parcels/1.parquet"), input.join("dead/hive/part-0")).unwrap();
    let shared_input = Some(input.clone());
    let (_cluster, shell) = hanging_cluster(shell, ClusterSpec { shared_input, ..spec(2) });
    shell.ok("attach dead dead/scans");

    hang(&shell, &input.join("dead"));
    let begin = |line: &str, job: &str| shell.spawn_job(&format!("{line} --stall-timeout 1h"), job);
    let attaches = Vec::from_iter((0..8).map(|n| format!("a{n}")));
    let _listings =
        Vec::from_iter(attaches.iter().map(|a| begin(&format!("attach {a} dead/hive"), a)));
    wait_until(|| shell.path("struck").exists());
    shell.ok("cancel a0");
    shell.ok("attach parcels parcels");
    let join = begin("join dead parcels --on id --into late", "late");

    shell.ok("attach scans scans");
    shell.join_and_check();
    fs::remove_file(shell.path("hung")).unwrap();
    join.exits(0);
    shell.check_table("late", "inner");
}

#[test]
fn a_store_that_is_silent_holds_up_no_join_of_the_clusters_own_tables() {
    let Lake { s3, shell } = Lake::alone();
    let cluster = Cluster::start(ClusterSpec { env: s3.env(), threads: 1, ..spec(2) }).unwrap();
    let lake = Lake { s3, shell: shell.on(&cluster) };
    let shell = &lake.shell;
    shell.load_samples();
    shell.ok("attach remote s3://lake/scans/");

    lake.s3.set_gate(Some(Gate::Read)).unwrap();
    let begin = |line: &str, job: &str| shell.spawn_job(&format!("{line} --stall-timeout 1h"), job);
    let join = begin("join remote parcels --on id --into late", "late");
    let attaches = ["a", "b"].map(|it| begin(&format!("attach {it} s3://lake/parcels/"), it));
    wait_until(|| lake.s3.counts().unwrap().is_holding);
    shell.join_and_check();

    lake.release(ServerMode::Normal);
    attaches.into_iter().chain([join]).for_each(|job| drop(job.exits(0)));
    shell.check_table("late", "inner");
}

/// Has exports of the `dead` folders hang, and leaves the table `scans` sound.
fn after_hung_exports(dead: &[&str]) -> (Cluster, Shell) {
    let shell = Shell::new();
    let input = shell.path("shared");
    copy_folder(&shell.path("scans"), &input.join("scans"));
    for (folder, copy) in dead.iter().flat_map(|&it| (0..16).map(move |copy| (it, copy))) {
        fs::create_dir_all(input.join(folder)).unwrap();
        let file = input.join(format!("{folder}/{copy}.parquet"));
        fs::copy(shell.path("parcels/1.parquet"), file).unwrap();
    }
    let shared_input = Some(input.clone());
    let (cluster, shell) = hanging_cluster(shell, ClusterSpec { shared_input, ..spec(2) });
    dead.iter().chain(&["scans"]).for_each(|it| drop(shell.ok(&format!("attach {it} {it}"))));
    hang(&shell, &input.join("dead"));
    // Together they open more connections than a worker allows at once.
    let export = |(it, table)| shell.spawn(&format!("export {table} out-{it} --stall-timeout 2s"));
    let exports = Vec::from_iter((0..40).zip(dead.iter().cycle()).map(export));
    exports.into_iter().for_each(|it| drop(it.exits(1)));
    (cluster, shell)
}

#[test]
fn any_number_of_reads_that_hang_in_one_folder_hold_up_no_other_folder() {
    let (_cluster, shell) = after_hung_exports(&["dead"]);
    shell.ok("export scans sound --stall-timeout 1m");
}

#[test]
fn reads_that_hang_in_three_folders_hold_up_no_other_folder() {
    let (_cluster, shell) = after_hung_exports(&["dead", "dead2", "dead3"]);
    shell.ok("export scans sound --stall-timeout 1m");
}

#[test]
fn a_shared_folder_that_hangs_holds_up_no_other() {
    let shell = Shell::new();
    let [dead, sound] = ["mount", "sound"].map(|name| {
        copy_folder(&shell.path("scans"), &shell.path(name).join("scans"));
        shell.path(name).canonicalize().unwrap().display().to_string()
    });
    let worker_args = ["--shared", &dead, "--shared", &sound].map(String::from).into();
    let (_cluster, shell) = hanging_cluster(shell, ClusterSpec { worker_args, ..spec(2) });
    shell.ok("load parcels parcels");
    hang(&shell, Path::new(&dead));
    fs::write(shell.path("dead"), "").unwrap();
    shell.ok(&format!("attach scans file://{sound}/scans --stall-timeout 1m"));
    shell.join_and_check();
    shell.ok(&format!("join scans parcels --on id --into file://{sound}/out --format delta"));
    assert!(!shell.path("struck").exists());
}

/// A worker that shares the shell's folder, and that folder's URL.
fn sharing_worker() -> (Cluster, Shell, String) {
    let shell = Shell::new();
    let folder = shell.path("").canonicalize().unwrap().display().to_string();
    let (worker_args, memory_bytes) = (vec!["--shared".into(), folder.clone()], 16 << 20);
    let spec = ClusterSpec { worker_args, memory_bytes, ..spec(1) };
    let (cluster, shell) = hanging_cluster(shell, spec);
    (cluster, shell, format!("file://{folder}"))
}

/// Its one row cannot be compressed, and so is uploaded in parts.
fn begin_hung_upload(shell: &Shell, url: &str) -> Running {
    let noise = (0..3 << 18).flat_map(|it: u64| xxh3_64(&it.to_le_bytes()).to_le_bytes());
    let noise = Arc::new(BinaryArray::from_iter_values([Vec::from_iter(noise)]));
    samples::write(
        &shell.path("long/0.parquet"),
        [("id", samples::numbers(0..1)), ("noise", noise)],
    );
    samples::write(&shell.path("short/0.parquet"), [("id", samples::numbers(0..1))]);
    fs::create_dir(shell.path("mount")).unwrap();
    fs::write(shell.path("frozen"), "").unwrap();
    hang(shell, &shell.path("mount"));
    let join = format!("join {url}/long {url}/short --on id --into {url}/mount/out");
    let join = shell.spawn_job(&format!("{join} --stall-timeout 1h"), "late");
    wait_until(|| shell.path("struck").exists());
    join
}

#[test]
fn a_worker_goes_on_after_a_job_is_cancelled_while_its_upload_hangs() {
    let (_cluster, shell, url) = sharing_worker();
    let _join = begin_hung_upload(&shell, &url);
    shell.ok("cancel late");
    shell.ok(&format!("join {url}/scans {url}/parcels --on id --into {url}/sound"));
}

#[test]
fn an_upload_that_hangs_holds_up_no_other_job() {
    let (_cluster, shell, url) = sharing_worker();
    let join = begin_hung_upload(&shell, &url);
    shell.ok(&format!("join {url}/scans {url}/parcels --on id --into {url}/sound"));
    fs::remove_file(shell.path("hung")).unwrap();
    join.exits(0);
}

#[test]
fn a_cancelled_attach_of_a_delta_log_that_hangs_keeps_only_the_thread_of_its_read() {
    const ATTACHES: u64 = 20;
    let (cluster, shell, url) = sharing_worker();
    let threads = || cluster.usage(Node::Worker(0)).threads;
    let before = threads();
    shell.ok(&format!("join {url}/scans {url}/parcels --on id --into {url}/t --format delta"));
    hang(&shell, &shell.path("t/_delta_log"));
    for job in (0..ATTACHES).map(|it| format!("a{it}")) {
        let _attach = shell.spawn_job(&format!("attach t {url}/t --stall-timeout 1h"), &job);
        wait_until(|| fs::remove_file(shell.path("struck")).is_ok());
        shell.ok(&format!("cancel {job}"));
    }
    wait_until(|| threads() < before + 2 * ATTACHES);
}

#[test]
fn a_suspect_whose_disk_hangs_in_its_child_process_holds_up_no_other_job() {
    let (cluster, shell) = hanging_cluster(Shell::new(), spec(2));
    shell.load_samples();
    place_scans(&cluster, &shell, "dead", [&[0, 1]; 3]);
    hang(&shell, &cluster.input_dir(0));
    let attach = shell.spawn_job("attach dead dead --stall-timeout 1h", "late");
    wait_until(|| shell.path("struck").exists());
    // A worker that is lost makes suspects of the files that it was reading.
    cluster.kill(Node::Worker(0));
    fs::remove_file(shell.path("struck")).unwrap();
    cluster.start_node(Node::Worker(0)).unwrap();
    wait_until(|| shell.path("struck").exists());
    shell.ok("attach other dead --stall-timeout 3s --min-copies 2");
    shell.join_and_check();
    fs::remove_file(shell.path("hung")).unwrap();
    attach.exits(0);
}

#[test]
fn a_worker_starts_while_its_input_hangs() {
    let (cluster, shell) = hanging_cluster(Shell::new(), spec(2));
    shell.load_samples();
    cluster.kill(Node::Worker(0));
    hang(&shell, &cluster.input_dir(0));
    fs::write(shell.path("dead"), "").unwrap();
    cluster.start_node(Node::Worker(0)).unwrap();
    // The result needs a copy on each worker.
    shell.join_and_check();
    assert!(shell.path("struck").exists());
}

#[test]
fn a_repeated_attach_notices_a_rewrite_of_the_same_size() {
    let (cluster, shell) = hanging_cluster(Shell::new(), spec(2));
    let file = cluster.input_dir(0).join("t/0.parquet");
    let write = |ids| {
        samples::write(&file, [("id", samples::numbers(ids))]);
        file.metadata().unwrap().len()
    };
    let bytes = write(10..20);
    let attach = "attach t t --min-copies 1 --job-id A";
    shell.ok(attach);
    shell.ok(attach);
    assert_eq!(write(20..30), bytes);
    shell.fails(attach, 2, &["was rewritten"]);
    fs::write(&file, vec![0; bytes as usize]).unwrap();
    shell.fails(attach, 2, &["was rewritten"]);
    write(20..30);

    // This stands for a folder that takes long to read. One repeat outwaits the other.
    hang(&shell, &cluster.input_dir(0));
    let patient = shell.spawn(&format!("{attach} --stall-timeout 1h"));
    wait_until(|| shell.path("struck").exists());
    let hung = cluster.address(Node::Worker(0)).to_string();
    let unproven =
        shell.fails(&format!("{attach} --stall-timeout 5s"), 3, &["committed earlier", &hung]);
    assert!(!unproven.to_string().contains("may or may not commit"), "{unproven}");
    assert_eq!(unproven["error_kind"], "outcome_unknown");
    assert!(unproven["job"] == "A" && unproven["state"] == "unknown", "{unproven}");
    fs::remove_file(shell.path("hung")).unwrap();
    assert!(patient.exits(2).stderr.contains("was rewritten"));
    write(10..20);
    shell.ok(attach);
}

#[test]
fn large_iceberg_tables_that_hang_neither_fill_a_worker_nor_hold_up_another() {
    let (cluster, shell, url) = sharing_worker();
    let summary = (0..15).map(|it| (format!("total-of-some-kind-{it}"), json!("1234")));
    let mut summary = serde_json::Map::from_iter(summary);
    summary.insert("operation".into(), "append".into());
    let list = format!("{url}/lists/list.avro");
    let snapshot = |id| json!({ "snapshot-id": id, "timestamp-ms": 1, "summary": summary, "manifest-list": list });
    let column = json!({ "id": 1, "name": "id", "required": false, "type": "long" });
    let mut metadata = json!({
        "format-version": 1, "location": url, "last-updated-ms": 1, "last-column-id": 1,
        "schema": { "type": "struct", "fields": [column] }, "partition-spec": [],
        "snapshots": Vec::from_iter((1..5000).map(snapshot)),
    });
    fs::write(shell.path("sound.metadata.json"), metadata.to_string()).unwrap();
    metadata["current-snapshot-id"] = 1.into();
    fs::create_dir(shell.path("lists")).unwrap();
    fs::write(shell.path("lists/list.avro"), "it is never read").unwrap();
    hang(&shell, &shell.path("lists"));
    let attach =
        |name: &str| format!("attach {name} {url}/{name}.metadata.json --stall-timeout 1h");
    let _hung = ["a", "b", "c"].map(|name| {
        fs::write(shell.path(&format!("{name}.metadata.json")), metadata.to_string()).unwrap();
        let running = shell.spawn(&attach(name));
        wait_until(|| fs::remove_file(shell.path("struck")).is_ok());
        running
    });
    shell.ok(&attach("sound"));
    assert_within_memory(&cluster);
}

#[test]
fn a_read_outlasts_a_fault_late_in_a_long_check_of_an_attached_file() {
    let shell = Shell::empty();
    let env = shell.preload(include_str!("slow_input.c"), "SLOW");
    let cluster = Cluster::start(ClusterSpec { env, ..spec(2) }).unwrap();
    let (shell, file) = (shell.on(&cluster), cluster.input_dir(0).join("t.parquet"));
    let rows = "SELECT md5(range::TEXT) FROM range(400000)";
    shell.sql(&format!("COPY ({rows}) TO '{}'", file.display()));
    shell.ok("attach t t.parquet --min-copies 1");
    for line in ["export t out", "head t"] {
        // The worker forgets the file's checksums.
        cluster.kill(Node::Worker(0));
        start(&cluster, [Node::Worker(0)]);
        fs::write(shell.path("slow"), "").unwrap();
        shell.ok(&format!("{line} --stall-timeout 10s"));
        assert!(!shell.path("slow").exists(), "no read has failed");
    }
}

/// B340
#[test]
fn a_refresh_whose_scans_give_way_still_takes_only_the_changed_keys() {
    let (cluster, shell) = hanging_cluster(Shell::new(), spec(2));
    // With a second holder, its scans would differ from the first, and the join would be redone.
    place_scans(&cluster, &shell, "scans", [&[0]; 3]);
    shell.ok("attach scans scans --min-copies 1");
    shell.ok("load parcels parcels");
    shell.ok("load other scans");
    let refresh = "join scans parcels --on id --into kept --refresh";
    shell.ok(&format!("{refresh} --right-where `id <> 700`"));

    hang(&shell, &cluster.input_dir(0));
    let night = shell.spawn_job(&format!("{refresh} --stall-timeout 1h --json"), "night");
    wait_until(|| shell.path("struck").exists());
    shell.ok("join other parcels --on id --into meanwhile --placement even");
    fs::remove_file(shell.path("hung")).unwrap();
    let summary = night.exits(0).json().unwrap();
    assert_eq!(summary["refresh"], "incremental", "{}", summary["refresh_reason"]);
    shell.check_table("kept", "inner");
}
