//! `lazyjoin recover` takes the manifest of any table that could be committed, and one that it cannot take
//! costs no other table.

use std::fs;

use lazyjoin_manifest::Manifest;
use lazyjoin_model::{Checksum, FileStats, Location, TableFile};
use lazyjoin_testbed::Cluster;
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{Shell, cluster, copy_folder};
use crate::recovering::{lose_coordinators, start, version};

/// Loses the coordinators of a cluster with two tables, after `change` has been made to the attached one.
fn with_manifest(change: impl Fn(&mut Manifest)) -> (Cluster, Shell) {
    let (cluster, shell) = cluster(2);
    (0..2).for_each(|it| copy_folder(&shell.path("scans"), &cluster.input_dir(it).join("scans")));
    shell.ok("load parcels parcels");
    shell.ok("attach scans scans");
    let version = version(&shell, "scans");
    cluster.nodes().for_each(|node| cluster.kill(node));
    for worker in cluster.workers() {
        let path = cluster.data_dir(worker).join("store").join(&version).join("manifest.json");
        let Ok(text) = fs::read(&path) else { continue };
        let mut manifest = Manifest::decode(&text, Default::default()).unwrap();
        change(&mut manifest);
        fs::write(path, manifest.encode()).unwrap();
    }
    lose_coordinators(&cluster);
    start(&cluster, cluster.workers());
    (cluster, shell)
}

#[test]
fn a_table_whose_manifest_is_larger_than_any_request_of_a_client_is_recovered() {
    recover_files(20_000, 3400);
}

#[test]
#[ignore = "it takes a minute and some gigabytes"]
fn a_table_of_as_many_files_as_a_load_may_have_is_recovered() {
    recover_files(1 << 20, 40);
}

fn recover_files(count: usize, folder_bytes: usize) {
    let (_cluster, shell) = with_manifest(|manifest| {
        let first = manifest.table.files[0].clone();
        let file = |at| TableFile {
            location: Location::Input(format!("scans/{}/{at}.parquet", "x".repeat(folder_bytes))),
            stats: FileStats {
                checksum: Checksum(xxh3_64(&usize::to_le_bytes(at))),
                ..first.stats
            },
            ..first.clone()
        };
        manifest.table.files = (0..count).map(file).collect();
    });
    assert_eq!(shell.json("recover")["tables"][1]["files"], count);
    assert_eq!(shell.tables(), ["parcels", "scans"]);
    shell.ok("drop scans");
}

#[test]
fn a_table_that_the_leader_refuses_does_not_keep_the_others_from_being_recovered() {
    let (_cluster, shell) = with_manifest(|manifest| {
        // No two managed copies can have one name.
        manifest.replicated_folder = Some("scans".into());
        manifest.table.files.push(manifest.table.files[0].clone());
    });
    let report = shell.fails("recover", 1, &["1 table could not be recovered"]);
    assert!(report["unreadable"][0]["reasons"].to_string().contains("`scans`"), "{report}");
    assert_eq!(shell.tables(), ["parcels"]);
    shell.ok("head parcels");
}
