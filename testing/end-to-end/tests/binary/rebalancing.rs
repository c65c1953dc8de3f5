//! Stored files move to new workers by themselves, and `status` shows that.

use std::collections::BTreeMap;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::attaching_again::write_constant;
use crate::harness::{cluster_from, parquet_files, spec, wait_until};

const FILES: i64 = 40;

/// The bytes in each worker's store, and the number of copies of each file.
fn census(cluster: &Cluster) -> (Vec<u64>, Vec<usize>) {
    let mut copies = BTreeMap::<_, usize>::new();
    let bytes = Vec::from_iter(cluster.workers().map(|worker| {
        let files = parquet_files(&cluster.data_dir(worker));
        files
            .iter()
            .for_each(|it| *copies.entry(it.file_name().unwrap().to_owned()).or_default() += 1);
        files.iter().filter_map(|it| Some(it.metadata().ok()?.len())).sum()
    }));
    (bytes, copies.into_values().collect())
}

#[test]
fn new_workers_get_their_share_and_every_file_keeps_two_copies() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 2, ..spec(2) });
    (0..FILES).for_each(|file| write_constant(&shell.path(&format!("t/{file}.parquet")), file));
    shell.ok("load t t");
    assert_eq!(shell.json("status")["balance"]["state"], "settled");

    (2..4).for_each(|it| cluster.start_node(Node::Worker(it)).unwrap());
    wait_until(|| shell.json("status")["balance"]["state"] == "rebalancing");
    wait_until(|| shell.json("status")["balance"]["state"] == "settled");
    wait_until(|| census(&cluster).1 == [2; FILES as usize]);
    let (bytes, status) = (census(&cluster).0, shell.json("status"));
    let (fullest, mean) = (*bytes.iter().max().unwrap(), bytes.iter().sum::<u64>() / 4);
    assert!(fullest * 100 <= mean * 115, "{bytes:?}");
    assert_eq!(
        [&status["balance"]["fullest_bytes"], &status["balance"]["mean_bytes"]],
        [fullest, mean]
    );

    cluster.kill(Node::Worker(0));
    shell.ok("export t exported");
    shell.check_sql("exported", "FROM 't/*.parquet'");
}
