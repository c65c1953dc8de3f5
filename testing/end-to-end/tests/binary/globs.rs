//! Globs choose the same files on a local disk, under `--input`, in a shared folder and in S3.

use std::fs;

use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::{Shell, spec};
use crate::s3::Lake;
use crate::samples::{self, numbers};

/// Each file has one row, whose `id` is its place in this list.
const FILES: [&str; 8] = [
    "days/day=1/a.parquet",
    "days/day=1/b.parquet",
    "days/day=2/a.parquet",
    "days/day=10/a.parquet",
    "days/day=2/_temporary/a.parquet",
    "odd[1]/a.parquet",
    "odd1/a.parquet",
    "delta/day=1/a.parquet",
];

/// Each glob, and the rows that it gives.
const CASES: [(&str, &str); 6] = [
    ("days/day=?", "0 1;1 1;2 2"),
    ("days/day={2,10}/*.parquet", "2 2;3 10"),
    ("days/**/a.parquet", "0 1;2 2;3 10"),
    ("days/day=1/[b-z]*", "1"),
    ("odd[1]", "5"),
    ("odd[0-9]", "6"),
];

fn write_files(shell: &Shell) {
    for (id, file) in (0..).zip(FILES) {
        samples::write(&shell.path(&format!("in/{file}")), [("id", numbers(id..id + 1))]);
    }
    samples::write(&shell.path("in/ids.parquet"), [("id", numbers(0..100))]);
    fs::create_dir(shell.path("in/delta/_delta_log")).unwrap();
    fs::write(shell.path(&format!("in/delta/_delta_log/{:020}.json", 0)), "{}").unwrap();
}

#[track_caller]
fn assert_rows(shell: &Shell, folder: &str, expected: &str, glob: &str) {
    let files = shell.path(folder).join("*.parquet");
    let rows = shell.sql(&format!("SELECT * FROM '{}' ORDER BY id", files.display()));
    let rows: Vec<_> = rows.iter().map(|row| row.join(" ")).collect();
    assert_eq!(rows.join(";"), expected, "{glob}");
}

#[test]
fn a_glob_chooses_the_same_files_on_a_disk_and_in_any_store() {
    let Lake { shell, s3 } = &Lake::alone();
    write_files(shell);
    s3.put(&shell.path("in"), "in").unwrap();
    for root in
        ["in".into(), format!("file://{}", shell.path("in").display()), "s3a://lake/in".into()]
    {
        let join = |glob| format!("join {root}/{glob} in/ids.parquet --on id --into out --replace");
        for (glob, expected) in CASES {
            shell.ok(&join(glob));
            assert_rows(shell, "out", expected, &format!("{root}/{glob}"));
        }
        shell.fails(&join("days/day=3*"), 2, &["days/day=3*", "no Parquet"]);
        shell.fails(&join("days/{a"), 2, &["`{a` is not a glob"]);
        for glob in ["delta/day=*", "de*/day=1", "del*"] {
            shell.fails(&join(glob), 2, &["is a Delta table"]);
        }
    }
    shell.fails("join scans parcels --on id --into s3://lake/out*", 2, &["no `*` in an output"]);
    shell.fails("join o*/*.parquet parcels --on id --into out --replace", 2, &["would delete"]);
}

#[test]
fn an_attach_takes_a_glob_under_the_workers_input() {
    let shell = Shell::empty();
    write_files(&shell);
    let shared_input = Some(shell.path("in"));
    let cluster = Cluster::start(ClusterSpec { shared_input, ..spec(2) }).unwrap();
    let shell = shell.on(&cluster);
    shell.ok("attach ids ids.parquet");
    for (number, (glob, expected)) in CASES.into_iter().enumerate() {
        shell.ok(&format!("attach chosen {glob} --replace"));
        shell.ok("join chosen ids --on id --into joined --replace");
        shell.ok(&format!("export joined out{number}"));
        assert_rows(&shell, &format!("out{number}"), expected, glob);
    }
}
