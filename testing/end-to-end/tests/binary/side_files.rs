//! A file that could hold rows is never left out unnamed, wherever its folder lies.

use std::fs;

use serde_json::Value;

use crate::harness::{Shell, cluster, copy_folder};
use crate::s3::Lake;

const ROWS: [&str; 3] = ["shipping_manifest.csv", "product_metadata.jsonl", "access.log"];

fn add_side_files(shell: &Shell) {
    for name in ROWS.into_iter().chain(["README.md"]) {
        fs::write(shell.path("scans").join(name), "1\n").unwrap();
    }
}

#[track_caller]
fn assert_names_them(summary: &Value) {
    let warnings = summary["warnings"].to_string();
    assert!(
        ROWS.iter().all(|it| warnings.contains(it)) && !warnings.contains("README"),
        "{warnings}"
    );
}

#[test]
fn an_attach_and_a_load_name_the_side_files_that_could_hold_rows() {
    let (cluster, shell) = cluster(2);
    add_side_files(&shell);
    copy_folder(&shell.path("scans"), &cluster.input_dir(1).join("scans"));
    assert_names_them(&shell.json("attach attached scans --min-copies 1"));
    assert_names_them(&shell.json("load loaded scans"));
}

#[test]
fn so_does_a_join_of_local_folders_or_of_objects() {
    let Lake { s3, shell } = Lake::alone();
    add_side_files(&shell);
    s3.put(&shell.path("scans"), "untidy").unwrap();
    let shared = format!("file://{}", shell.path("scans").display());
    for (number, folder) in ["scans", "s3://lake/untidy", &shared].iter().enumerate() {
        assert_names_them(
            &shell.json(&format!("join {folder} parcels --on id --into out-{number}")),
        );
    }
}
