//! The scrub finds and repairs stored files that are damaged under a running worker, though no
//! client reads them.
#![cfg(target_os = "linux")]

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use lazyjoin_testbed::shim::Health;
use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{JOIN, Shell, entries, parquet_files, spec, wait_until};
use crate::monitoring::metric;
use crate::{disks, samples};

const VICTIM: Node = Node::Worker(0);

/// With two workers, each has a copy of every file.
fn start(interval: &str) -> (Cluster, Shell) {
    let spec = ClusterSpec { http: true, ..spec(2) }.with_env("LAZYJOIN_SCRUB_INTERVAL", interval);
    let (cluster, shell) = disks::start(spec);
    shell.load_samples();
    (cluster, shell)
}

fn store(cluster: &Cluster) -> PathBuf {
    cluster.data_dir(VICTIM).join("store")
}

/// Leaves the length and the time of change alone, as a failing disk would.
pub fn flip_silently(path: &Path) {
    let file = fs::File::options().write(true).open(path).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(&[fs::read(path).unwrap()[20] ^ 1], 20).unwrap();
    file.set_modified(modified).unwrap();
}

/// Damages the victim's files with `harm`, and waits until it has every one of them back.
fn assert_repaired_after(cluster: &Cluster, harm: impl FnOnce(&[PathBuf])) {
    let files = parquet_files(&store(cluster));
    let read = || Vec::from_iter(files.iter().map(|path| fs::read(path).ok()));
    let sound = read();
    harm(&files);
    wait_until(|| read() == sound);
}

fn files_short(shell: &Shell) -> u64 {
    let tables = shell.json("tables");
    tables["tables"].as_array().unwrap().iter().map(|it| it["files_short"].as_u64().unwrap()).sum()
}

#[test]
fn deleted_truncated_and_flipped_files_are_repaired_again_and_again() {
    let (cluster, shell) = start("1s");
    shell.ok(JOIN);
    for _ in 0..2 {
        assert_repaired_after(&cluster, |files| {
            fs::remove_file(&files[0]).unwrap();
            samples::truncate(&files[1]);
            files[2..].iter().for_each(|path| flip_silently(path));
        });
    }
    // The store goes in one step, since the worker may begin to fill it again at any moment.
    let elsewhere = cluster.data_dir(VICTIM).with_extension("gone");
    assert_repaired_after(&cluster, |_| fs::rename(store(&cluster), elsewhere).unwrap());
    wait_until(|| files_short(&shell) == 0);
    cluster.kill(Node::Worker(1));
    shell.check_table("out", "inner");
    assert!(metric(&cluster, VICTIM, "lazyjoin_worker_lost_copies_total") >= Some(24.0));
    assert!(metric(&cluster, VICTIM, "lazyjoin_worker_scrubbed_bytes_total") > Some(0.0));
}

#[test]
fn deleted_and_flipped_manifests_are_stored_again() {
    let (cluster, _shell) = start("1s");
    let folders = entries(&store(&cluster));
    let manifests = [0, 1].map(|at| folders[at].join("manifest.json"));
    let read = || manifests.each_ref().map(|path| fs::read(path).ok());
    wait_until(|| read().iter().all(Option::is_some));
    let sound = read();
    fs::remove_file(&manifests[0]).unwrap();
    // The text stays valid JSON, so only its checksum shows the damage.
    let text = fs::read_to_string(&manifests[1]).unwrap();
    let flipped = text.replacen("127.", "128.", 1);
    assert_ne!(flipped, text);
    fs::write(&manifests[1], flipped).unwrap();
    wait_until(|| read() == sound);
}

#[test]
fn a_scrub_can_be_asked_for() {
    let (cluster, shell) = start("1000h");
    wait_until(|| metric(&cluster, VICTIM, "lazyjoin_worker_scrub_passes_total") == Some(1.0));
    assert_repaired_after(&cluster, |files| {
        fs::remove_file(&files[0]).unwrap();
        flip_silently(&files[1]);
        assert_eq!(shell.json("scrub")["workers"], 2);
    });
}

/// The contents of the files at any depth. Those that vanish meanwhile are left out.
fn contents_under(path: &Path) -> HashSet<Vec<u8>> {
    let inner = fs::read_dir(path).into_iter().flatten().flatten();
    inner.flat_map(|entry| contents_under(&entry.path())).chain(fs::read(path)).collect()
}

#[test]
fn copies_that_stay_unreadable_are_given_up_and_count_again_once_the_disk_recovers() {
    let (cluster, shell) = start("1s");
    let sound = contents_under(&store(&cluster));
    disks::set_health(&cluster, cluster.workers(), Health::Failing);
    wait_until(|| shell.json("tables")["tables"][0]["files_unavailable"] == 2);
    disks::set_health(&cluster, cluster.workers(), Health::Sound);
    wait_until(|| files_short(&shell) == 0);
    assert_eq!(contents_under(&store(&cluster)), sound);
}

#[test]
fn files_that_come_back_under_a_running_worker_count_again() {
    let (cluster, shell) = start("1s");
    let files = parquet_files(&store(&cluster));
    let unavailable = || {
        let tables = shell.json("tables");
        let tables = tables["tables"].as_array().unwrap().iter();
        tables.map(|it| it["files_unavailable"].as_u64().unwrap() as usize).sum::<usize>()
    };
    // A new leader has no listings left to ask for, and with one worker it begins no repair.
    cluster.coordinators().for_each(|node| cluster.kill(node));
    cluster.coordinators().for_each(|node| cluster.start_node(node).unwrap());
    cluster.wait_until_up().unwrap();
    cluster.workers().for_each(|node| cluster.kill(node));
    files.iter().for_each(|it| fs::rename(it, it.with_extension("away")).unwrap());
    cluster.start_node(VICTIM).unwrap();
    let struck = |node| cluster.log(node).matches("a copy is missing or damaged").count();
    wait_until(|| cluster.coordinators().map(struck).sum::<usize>() >= files.len());
    wait_until(|| unavailable() == files.len());

    files.iter().for_each(|it| fs::rename(it.with_extension("away"), it).unwrap());
    wait_until(|| unavailable() == 0);
    shell.ok("export scans exported");
}

#[test]
fn deleted_files_are_noticed_while_the_manifests_are_being_read() {
    let spec = spec(2).with_env("LAZYJOIN_SCRUB_RATE", "1Mbit");
    let (cluster, shell) = disks::start(spec.with_env("LAZYJOIN_SCRUB_INTERVAL", "1s"));
    shell.load_samples();
    let manifest = entries(&store(&cluster))[0].join("manifest.json");
    wait_until(|| manifest.exists());
    // This sparse file takes hours to read at that rate.
    fs::File::options().write(true).open(manifest).unwrap().set_len(1 << 30).unwrap();
    // Each loss takes a check of its own, and an interval has ten.
    for _ in 0..12 {
        assert_repaired_after(&cluster, |files| fs::remove_file(&files[0]).unwrap());
    }
}
