//! No commit counts a copy that reads wrongly, though its metadata is untouched and its holder has
//! too much to read it all again whenever it is asked. `misread.c` is the fault.
#![cfg(target_os = "linux")]

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use lazyjoin_testbed::data::{Keys, Nightly};
use lazyjoin_testbed::shim::{self, DiskSpeed, MeteredDisk};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node, Query};

use crate::harness::{CHECKER, Shell, parquet_files, spec};

const DATA: Nightly = Nightly { bytes: 56_000_000, files: 16, keys: Keys::Uniform, seed: 1 };
const JOIN: &str = "join scans parcels --on parcel_id --into out";
/// Several times what a holder reads and confirms in one question, which is the leader's `BATCH_BYTES_MIN`.
const SMALL_HOLDER_BYTES_MAX: u64 = 32 << 20;

/// Two workers, so that each holds every file. Neither scrubs its store.
fn start() -> (Cluster, Shell) {
    let shell = Shell::empty();
    DATA.generate(&shell.path("")).unwrap();
    let env = shell.preload(include_str!("misread.c"), "MISREAD_MARKERS");
    let spec = ClusterSpec { env, shared_input: Some(shell.path("")), ..spec(2) };
    let cluster = Cluster::start(spec.with_env("LAZYJOIN_SCRUB_INTERVAL", "1000h")).unwrap();
    let shell = shell.on(&cluster);
    (cluster, shell)
}

fn attach(shell: &Shell) {
    shell.ok("attach scans scans --replace");
    shell.ok("attach parcels parcels --replace");
}

fn marker(shell: &Shell, about: &Metadata) -> PathBuf {
    shell.path(&format!("misread-{}-{}", about.ino(), about.mtime_nsec()))
}

/// Runs a command that makes `table`, and asserts at once that both workers have much of it, and no marked copy.
#[track_caller]
fn commit(cluster: &Cluster, shell: &Shell, table: &str, line: &str) -> serde_json::Value {
    let summary = shell.json(line);
    let version = shell.json(&format!("segments {table}"))["version"].take();
    for worker in cluster.workers() {
        let folder = cluster.data_dir(worker).join("store").join(version.as_str().unwrap());
        // Files that the table does not list may be deleted meanwhile.
        let copies =
            parquet_files(&folder).into_iter().filter_map(|it| Some((it.metadata().ok()?, it)));
        let mut bytes = 0;
        for (about, copy) in copies {
            assert!(!marker(shell, &about).exists(), "`{line}` committed {copy:?}");
            bytes += about.len();
        }
        assert!(bytes > SMALL_HOLDER_BYTES_MAX, "{worker} has only {bytes} bytes");
    }
    assert!(shell.names().iter().any(|name| name.starts_with("misread-")));
    summary
}

/// The two never run together again, so neither can mend the other's copies.
fn check_each_holder_alone(cluster: &Cluster, shell: &Shell) {
    let query = Query::new(&shell.path("scans"), &shell.path("parcels"), &["parcel_id"], "inner");
    let expected = CHECKER.expect(&query).unwrap();
    for (stays, goes) in [(0, 1), (1, 0)] {
        cluster.kill(Node::Worker(goes));
        cluster.start_node(Node::Worker(stays)).unwrap();
        CHECKER.check(&cluster.export("out").unwrap(), &expected).unwrap();
    }
}

#[test]
fn no_load_and_no_join_commits_a_copy_that_has_read_wrongly_since_its_sync() {
    let (cluster, shell) = start();
    commit(&cluster, &shell, "scans", "load scans scans");
    shell.ok("load parcels parcels");
    commit(&cluster, &shell, "out", JOIN);
    check_each_holder_alone(&cluster, &shell);
}

#[test]
fn no_refresh_keeps_a_copy_that_has_read_wrongly_since_the_last() {
    let (cluster, shell) = start();
    let (tonights, aside) = (shell.path("scans/part-00000.parquet"), shell.path("aside"));
    fs::rename(&tonights, &aside).unwrap();
    attach(&shell);
    let refresh = format!("{JOIN} --refresh");
    commit(&cluster, &shell, "out", &refresh);

    let copies = parquet_files(&cluster.data_dir(Node::Worker(0)).join("store"));
    for about in copies.iter().filter_map(|copy| copy.metadata().ok()) {
        fs::create_dir_all(marker(&shell, &about)).unwrap();
    }
    fs::rename(aside, tonights).unwrap();
    attach(&shell);
    assert_eq!(commit(&cluster, &shell, "out", &refresh)["refresh"], "incremental");
    check_each_holder_alone(&cluster, &shell);
}

#[test]
fn a_load_gives_a_slow_disk_little_of_its_share() {
    let shell = Shell::empty();
    Nightly { bytes: 24_000_000, files: 24, ..DATA }.generate(&shell.path("")).unwrap();
    let shim = shim::build(&shell.path("")).unwrap();
    let cluster = Cluster::prepare(spec(4).with_env("LD_PRELOAD", shim.display())).unwrap();
    let disk = MeteredDisk::install(&cluster.data_dir(Node::Worker(0))).unwrap();
    let cluster = cluster.launch().unwrap();
    let shell = shell.on(&cluster);
    let speed =
        DiskSpeed { operations_per_second: 1e4, bytes_per_second: 3e5, latency_seconds: 0.0 };
    disk.limit(Some(speed)).unwrap();

    let bytes = shell.json("load scans scans")["bytes"].as_u64().unwrap();
    let (written_bytes, share_bytes) = (disk.calls().unwrap().written_bytes, 2 * bytes / 4);
    assert!(written_bytes < share_bytes / 2, "{written_bytes} of {share_bytes} bytes");
}
