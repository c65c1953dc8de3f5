//! What the holder of each role's keys can do.

use std::fs;

use lazyjoin_testbed::{Cluster, Node};

use crate::harness::{JOIN, Shell, cluster};

/// Makes a folder with the keys of `role` alone, under the names of `posing_as`.
pub fn key_folder_flag(shell: &Shell, cluster: &Cluster, role: &str, posing_as: &str) -> String {
    let (name, keys) = (format!("{role}-as-{posing_as}"), cluster.keys_dir());
    let folder = shell.path(&name);
    fs::create_dir(&folder).unwrap();
    fs::copy(keys.join("ca.crt"), folder.join("ca.crt")).unwrap();
    for kind in ["crt", "key"] {
        fs::copy(keys.join(format!("{role}.{kind}")), folder.join(format!("{posing_as}.{kind}")))
            .unwrap();
    }
    format!("--keys {name}")
}

#[test]
fn a_client_runs_joins_and_a_reader_only_reads() {
    let (cluster, shell) = cluster(3);
    let [client, reader] =
        ["client", "reader"].map(|role| key_folder_flag(&shell, &cluster, role, role));
    for line in ["load scans scans", "load parcels parcels", &format!("{JOIN} --job-id j")] {
        shell.ok(&format!("{line} {client}"));
    }
    for line in ["status", "tables", "job j", "head out", "export out exported"] {
        shell.ok(&format!("{line} {reader}"));
    }
    shell.check_folder("exported", "inner");
    let join = format!("{JOIN} --replace");
    for line in [&join, "load more scans", "attach more scans", "drop out", "cancel j", "init"] {
        shell.fails(&format!("{line} {reader}"), 2, &["read-only"]);
    }
    let dry = format!("join scans parcels --on id --dry-run {reader} --into");
    shell.ok(&format!("{dry} new"));
    shell.fails(&format!("{dry} s3://lake/new"), 2, &["read-only"]);
    let disguised = key_folder_flag(&shell, &cluster, "reader", "client");
    shell.fails(&format!("drop out {disguised}"), 2, &["another role"]);
    assert_eq!(shell.tables(), ["out", "parcels", "scans"]);
}

#[test]
fn a_client_neither_poses_as_a_node_nor_removes_one() {
    let (cluster, shell) = cluster(2);
    let [client, disguised] =
        ["client", "node"].map(|name| key_folder_flag(&shell, &cluster, "client", name));
    for node in ["worker", "coordinator"] {
        let line = format!("{node} --listen 127.0.0.1:0 --data data");
        shell.fails(&format!("{line} {client}"), 2, &["node.crt"]);
        shell.fails(&format!("{line} {disguised}"), 2, &["another role"]);
    }
    let (worker, coordinator) =
        (cluster.address(Node::Worker(0)), cluster.address(Node::Coordinator(0)));
    shell.fails(&format!("retire {worker} {client}"), 2, &["node.crt"]);
    shell.fails(&format!("replace-coordinator {coordinator} new:1 {client}"), 2, &["node.crt"]);
    shell.fails(&format!("recover {client}"), 2, &["node.crt"]);
    assert_eq!(shell.json("status")["workers"].as_array().unwrap().len(), 2);
}
