//! Joins that have what they need, although some disks are full or all have little room.
#![cfg(target_os = "linux")]

use std::io::PipeWriter;
use std::process::Command;

use lazyjoin_testbed::data::{Dataset, Keys, Nightly};
use lazyjoin_testbed::shim::Health;
use lazyjoin_testbed::{ClusterSpec, NaiveJoin, Node};
use serde_json::Value;

use crate::disks::{set_health, start};
use crate::harness::{Running, Shell, cluster_from, parquet_files, spec};
use crate::s3::{JOIN, Lake};

fn nightly(folder: &std::path::Path) -> Dataset {
    let data = Nightly { bytes: 30_000_000, files: 8, keys: Keys::Uniform, seed: 1 };
    data.generate(folder).unwrap()
}

fn with_room_for(bytes: u64, shell: &Shell) -> Vec<(String, String)> {
    let mut env = shell.preload(include_str!("no_room.c"), "UNUSED");
    env.push(("ROOM_BYTES".into(), bytes.to_string()));
    env
}

#[track_caller]
fn assert_unmerged(answer: &Value) {
    let warnings = answer["warnings"].to_string();
    assert!(warnings.contains("not merged") && answer["files"].as_u64() > Some(1), "{answer}");
}

#[test]
fn full_disks_that_hold_both_copies_of_the_input_hand_it_to_workers_with_room() {
    let (cluster, shell) = start(ClusterSpec { memory_bytes: 16 << 20, ..spec(4) });
    let data = nightly(&cluster.dir().join("data"));
    cluster.attach_across(&data, &[0, 1], 2, 1).unwrap();
    set_health(&cluster, [0, 1].map(Node::Worker), Health::Full);
    shell.ok(&format!("join scans parcels --on {} --into out", data.key));
    NaiveJoin::of(&data).unwrap().check(&cluster.export("out").unwrap()).unwrap();
    assert!(cluster.coordinators().any(|it| cluster.log(it).contains("a file is replicated")));
}

#[test]
fn a_result_that_no_disk_has_room_to_merge_is_published_as_it_is() {
    let Lake { s3, shell } = Lake::alone();
    let env = [s3.env(), with_room_for(4096, &shell)].concat();
    let (cluster, _) = cluster_from(ClusterSpec { env, ..spec(3) });
    let lake = Lake { s3, shell: shell.on(&cluster) };
    for (version, flags) in ["", "--replace --target-file-size 1GiB"].iter().enumerate() {
        let summary = lake.shell.json(&format!("{JOIN} {flags}"));
        assert_unmerged(&summary);
        assert_eq!(summary["rows"], lake.check_delta("out", version, "inner"));
    }
}

/// Such pieces are not Parquet files yet, so they cannot be published as they are.
#[test]
fn the_pieces_of_partitions_become_files_a_few_at_a_time_when_room_is_short() {
    let mut shell = Shell::new();
    shell.env = with_room_for(8192, &shell);
    shell.ok("join scans parcels --on id --into out --partition-by id");
    let digest = "SELECT count(*), sum(hash(id::BIGINT, depot, city)) FROM";
    let expected = "'scans/*.parquet' JOIN 'parcels/*.parquet' USING (id)";
    let digests = shell.sql(&format!("{digest} 'out/*/*.parquet' UNION ALL {digest} {expected}"));
    assert_eq!(digests[0], digests[1]);
}

#[test]
fn a_folder_with_no_room_for_merged_files_gets_the_small_ones() {
    let (cluster, mut shell) = cluster_from(spec(3));
    shell.load_samples();
    shell.ok("join scans parcels --on id --into joined");
    shell.env.extend(with_room_for(0, &shell));
    assert_unmerged(&shell.json("export joined exported"));
    shell.check_folder("exported", "inner");

    let mut alone = Shell::new();
    let data = nightly(&cluster.dir().join("data"));
    alone.env = with_room_for(1 << 40, &alone);
    let [scans, parcels] = ["scans", "parcels"].map(|it| cluster.dir().join("data").join(it));
    let tables = format!("{} {}", scans.display(), parcels.display());
    let summary = alone.json(&format!("join {tables} --on {} --into out", data.key));
    assert_unmerged(&summary);
    assert_eq!(summary["files"], parquet_files(&alone.path("out")).len());
    NaiveJoin::of(&data).unwrap().check(&alone.path("out")).unwrap();
}

/// Starts a worker on a disk of 1 MiB, which grows to 1 GiB when the pipe is dropped.
fn worker_on_a_tiny_disk(shell: &Shell, name: &str) -> (Running, PipeWriter) {
    let line = format!("worker --listen 127.0.0.1:0 --memory 16MiB --data {name} --machine {name}");
    let script = format!(
        "mkdir {name} && mount -t tmpfs -o size=1m none {name} || exit
         exec 3<&0
         (cat <&3; mount -o remount,size=1g {name} && echo grown) &
         exec \"$@\""
    );
    let (worker, (reader, writer)) = (shell.command(&line), std::io::pipe().unwrap());
    let mut unshare = Command::new("unshare");
    unshare
        .args(["-rm", "sh", "-c", &script, "sh"])
        .arg(worker.get_program())
        .args(worker.get_args());
    unshare.envs(shell.env.clone()).current_dir(shell.path("")).stdin(reader);
    let mut worker = Shell::spawn_as(unshare, &line);
    worker.until(|it| it.stderr().contains("following a leader"));
    (worker, writer)
}

#[test]
fn workers_that_start_on_full_disks_use_the_room_that_comes_later_in_namespaces() {
    let (_cluster, shell) = cluster_from(spec(0));
    let _workers = ["a", "b"].map(|name| {
        let (mut worker, pipe) = worker_on_a_tiny_disk(&shell, name);
        drop(pipe);
        worker.until(|it| it.stdout().contains("grown"));
        worker
    });
    shell.sql("COPY (SELECT 7 AS k, md5(range::TEXT) AS s FROM range(1500000)) TO 't.parquet'");
    shell.ok("load t t.parquet");
    // The rows of one key must fit on one worker, however many passes there are.
    let sql = "FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY s) <= 1400000";
    let summary = shell.json(&format!("sql `{sql}` --into out --stall-timeout 60s"));
    assert_eq!(summary["rows"], 1_400_000);
}
