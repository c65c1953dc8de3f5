//! Types that only Spark's metadata tells, on tables that Spark wrote. See `spark-types/make.py`.

use std::path::Path;

use lazyjoin_testbed::Cluster;
use serde_json::Value;

use crate::harness::{Shell, copy_folder, spec};

fn tables() -> Shell {
    let shell = Shell::empty();
    copy_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/spark-types"), &shell.path("."));
    shell
}

fn answers() -> Vec<(String, Vec<String>)> {
    serde_json::from_str(include_str!("../spark-types/answers.json")).unwrap()
}

/// JSON texts in one spelling and order.
fn normalised<'a>(rows: impl Iterator<Item = &'a String>) -> Vec<String> {
    let normalise = |row: &String| {
        let mut value: Value = serde_json::from_str(row).unwrap();
        value.sort_all_objects();
        value.to_string()
    };
    let mut rows = Vec::from_iter(rows.map(normalise));
    rows.sort();
    rows
}

#[track_caller]
fn check(shell: &Shell, folder: &str, arguments: &str, expected: &[String]) {
    let found = shell.sql(&format!("SELECT to_json(one) FROM '{folder}/*.parquet' one"));
    assert_eq!(normalised(found.iter().flatten()), normalised(expected.iter()), "{arguments}");
}

#[test]
fn a_char_gives_the_rows_of_spark_in_keys_filters_and_results() {
    let shell = tables();
    crate::harness::in_parallel(&Vec::from_iter(answers().iter().enumerate()), |(at, answer)| {
        let (arguments, expected) = answer;
        let rows = &shell.json(&format!("join {arguments} --into out{at}"))["rows"];
        assert_eq!(rows, expected.len(), "{arguments}");
        if !expected.is_empty() {
            check(&shell, &format!("out{at}"), arguments, expected);
        }
    });
}

#[test]
fn a_char_is_padded_on_a_cluster_and_its_files_are_still_pruned() {
    let shell = tables();
    let plan = shell.json("join five three --on k --left-where k='é' --into out --dry-run");
    assert_eq!(plan["inputs"]["left"]["files_read"], 1);

    let cluster = Cluster::start(spec(2)).unwrap();
    let shell = shell.on(&cluster);
    shell.sql("COPY (FROM 'varying/*.parquet') TO 'varying.parquet'");
    shell.ok("load varying varying.parquet");
    shell.ok("load plain plain");
    let arguments = "varying plain --on k --how full";
    shell.ok(&format!("join {arguments} --into out"));
    shell.ok("export out out");
    let (_, expected) = answers().into_iter().find(|it| it.0 == arguments).unwrap();
    check(&shell, "out", arguments, &expected);
}
