//! Clusters of 40 and 100 workers on shaped links, where each pull carries only a few rows.

use std::fs;
use std::path::PathBuf;

use lazyjoin_testbed::data::{Dataset, Keys, Nightly};
use lazyjoin_testbed::network::{Direction, Links, Rate};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node, Query};
use tempfile::TempDir;

use crate::harness::{CHECKER, HANG_TIME, parquet_files, spec, wait_until};

const LINK_MBIT: f64 = 10.0;

struct LargeCluster {
    cluster: Cluster,
    data: Dataset,
    _folder: TempDir,
}

impl LargeCluster {
    fn start(workers: usize, bytes: u64) -> LargeCluster {
        let links = Links::new(Rate::mbit(LINK_MBIT), 1500);
        let folder = tempfile::tempdir().unwrap();
        let nightly = Nightly { bytes, files: 16 * workers, keys: Keys::Zipf, seed: 6 };
        let data = nightly.generate(folder.path()).unwrap();
        let (memory_bytes, timeout) = (16 << 20, 4 * HANG_TIME);
        let spec =
            ClusterSpec { links: Some(links), memory_bytes, threads: 1, timeout, ..spec(workers) };
        let cluster = Cluster::start(spec).unwrap();
        cluster.attach(&data, 2, 6).unwrap();
        LargeCluster { cluster, data, _folder: folder }
    }

    fn slow(&self, workers: &[usize], part: f64) {
        let rate = Some(Rate::mbit(LINK_MBIT * part));
        self.cluster.network().unwrap().shape(workers, Direction::Both, rate).unwrap();
    }

    fn stored(&self) -> Vec<PathBuf> {
        let stores = self.cluster.workers().map(|node| self.cluster.data_dir(node).join("store"));
        stores.filter(|store| store.exists()).flat_map(|store| parquet_files(&store)).collect()
    }

    fn stores_an_input_file(&self) -> bool {
        let is_input = |stored: &PathBuf| {
            let Ok(about) = stored.metadata() else { return false };
            self.data.tables().into_iter().any(|table| {
                let mut alike = table.files.iter().filter(|file| file.bytes == about.len());
                alike.any(|file| fs::read(stored).ok() == fs::read(table.dir.join(&file.name)).ok())
            })
        };
        self.stored().iter().any(is_input)
    }

    fn check(&self) {
        self.cluster.network().unwrap().lift().unwrap();
        let exported = self.cluster.export("out").unwrap();
        let expected = CHECKER.expect(&Query::of(&self.data, "inner")).unwrap();
        CHECKER.check(&exported, &expected).unwrap();
    }
}

#[test]
fn a_hundred_workers_are_exact_through_slow_links_and_a_crash_in_namespaces() {
    let large = LargeCluster::start(100, 100_000_000);
    large.slow(&[3, 24, 45, 66, 87], 0.1);
    let mut join = large.cluster.spawn_join(&large.data, "out", &[]).unwrap();
    let has_segments = || Ok((large.stored().len() > 20).then_some(()));
    large.cluster.wait_until("the first segments", has_segments).unwrap();
    large.cluster.kill(Node::Worker(50));
    // The join does not wait while the dead worker's files are removed, which is slow on a busy disk.
    if join.has_ended() {
        join.wait().unwrap().succeeded().unwrap();
        panic!("the crash came too late to show anything");
    }
    large.cluster.wipe(Node::Worker(50)).unwrap();
    join.wait().unwrap().succeeded().unwrap();
    large.check();
}

#[test]
fn files_with_two_slow_holders_get_temporary_replicas_that_are_deleted_later_in_namespaces() {
    let large = LargeCluster::start(40, 12_000_000);
    // About twenty files have both of their holders among these workers. A single such file could
    // be served over its slow link without needing a replica.
    large.slow(&[0, 5, 10, 15, 20, 25, 30, 35], 0.01);
    let mut join = large.cluster.spawn_join(&large.data, "out", &[]).unwrap();
    let has_arrived = || {
        let has_ended = join.has_ended();
        let is_stored = large.stores_an_input_file();
        assert!(is_stored || !has_ended, "no temporary replica arrived");
        Ok(is_stored.then_some(()))
    };
    large.cluster.wait_until("a temporary replica to arrive", has_arrived).unwrap();
    let summary = join.wait().unwrap().succeeded().unwrap().json().unwrap();
    let mut logs = large.cluster.coordinators().map(|node| large.cluster.log(node));
    assert!(logs.any(|log| log.contains("a file is replicated")));
    large.check();
    let files = summary["files"].as_u64().unwrap() as usize;
    wait_until(|| large.stored().len() == 2 * files);
}
