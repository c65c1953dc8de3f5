//! Clusters so large that every pull is tiny, on shaped links.

use std::fs;
use std::path::PathBuf;

use lazyjoin_testbed::data::{Dataset, Keys, Nightly};
use lazyjoin_testbed::network::{Direction, Links, Network, Rate};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node, Query};
use tempfile::TempDir;

use crate::harness::{CHECKER, HANG_TIME, parquet_files, spec, wait_until};

const LINK_MBIT: f64 = 10.0;

struct Crowd {
    cluster: Cluster,
    data: Dataset,
    _folder: TempDir,
}

impl Crowd {
    fn start(workers: usize, bytes: u64) -> Option<Crowd> {
        let links = Links::new(Rate::mbit(LINK_MBIT), 1500);
        if let Err(why) = Network::new(1, links) {
            eprintln!("skipped: {why}");
            return None;
        }
        let folder = tempfile::tempdir().unwrap();
        let nightly = Nightly { bytes, files: 16 * workers, keys: Keys::Zipf, seed: 6 };
        let data = nightly.generate(folder.path()).unwrap();
        let (memory_bytes, timeout) = (16 << 20, 4 * HANG_TIME);
        let spec =
            ClusterSpec { links: Some(links), memory_bytes, threads: 1, timeout, ..spec(workers) };
        let cluster = Cluster::start(spec).unwrap();
        cluster.attach(&data, 2, 6).unwrap();
        Some(Crowd { cluster, data, _folder: folder })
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

    /// Returns how many files the result has.
    fn check(&self) -> usize {
        self.cluster.network().unwrap().lift().unwrap();
        let exported = self.cluster.export("out").unwrap();
        let expected = CHECKER.expect(&Query::of(&self.data, "inner")).unwrap();
        CHECKER.check(&exported, &expected).unwrap();
        fs::read_dir(exported).unwrap().count()
    }
}

#[test]
fn a_hundred_workers_are_exact_through_slow_links_and_a_crash() {
    let Some(crowd) = Crowd::start(100, 100_000_000) else { return };
    crowd.slow(&[3, 24, 45, 66, 87], 0.1);
    let mut join = crowd.cluster.spawn_join(&crowd.data, "out", &[]).unwrap();
    let has_segments = || Ok((crowd.stored().len() > 20).then_some(()));
    crowd.cluster.wait_until("the first segments", has_segments).unwrap();
    crowd.cluster.wipe(Node::Worker(50)).unwrap();
    assert!(!join.has_ended(), "the crash came too late to show anything");
    join.wait().unwrap().succeeded().unwrap();
    crowd.check();
}

#[test]
fn files_whose_holders_both_crawl_are_lent_and_the_borrowed_copies_are_deleted() {
    let Some(crowd) = Crowd::start(40, 12_000_000) else { return };
    // Some twenty files have both holders among these. A single one could be served as it is.
    crowd.slow(&[0, 5, 10, 15, 20, 25, 30, 35], 0.01);
    let mut join = crowd.cluster.spawn_join(&crowd.data, "out", &[]).unwrap();
    let has_arrived = || {
        let has_ended = join.has_ended();
        let is_stored = crowd.stores_an_input_file();
        assert!(is_stored || !has_ended, "no loan arrived");
        Ok(is_stored.then_some(()))
    };
    crowd.cluster.wait_until("a loan to arrive", has_arrived).unwrap();
    join.wait().unwrap().succeeded().unwrap();
    let mut logs = crowd.cluster.coordinators().map(|node| crowd.cluster.log(node));
    assert!(logs.any(|log| log.contains("a file is lent")));
    let files = crowd.check();
    wait_until(|| crowd.stored().len() == 2 * files);
}
