//! Joins in one process, with no cluster configured.

use std::fs;

use crate::harness::{JOIN, Shell, contents};
use crate::samples::{self, numbers, texts};

const INPUTS: [&str; 2] = ["parcels", "scans"];

#[test]
fn a_join_of_folders_keeps_one_copy_and_leaves_only_the_result() {
    let shell = Shell::new();
    let outcome = shell.ok("join scans/ parcels/ --on id --into out/");
    assert!(outcome.stdout.contains("one copy"), "{outcome:#?}");
    assert_eq!(outcome.stderr.lines().find(|line| !line.contains('%')), None);
    shell.check_folder("out", "inner");
    assert_eq!(shell.names(), ["out", "parcels", "scans"]);
}

/// Several threads checksum the large file. Its hot key is cut among tasks, and those shrink towards the end.
#[test]
fn one_large_file_is_joined_by_many_threads_in_any_memory() {
    let shell = Shell::empty();
    shell.sql(
        "COPY (SELECT if(i % 9 = 0, 7, i % 5000) AS k, i, md5(i::TEXT) AS text FROM range(1000000) AS r(i))
         TO 'large.parquet' (COMPRESSION uncompressed);
         COPY (SELECT i AS k, -i AS n FROM range(4000) AS r(i)) TO 'small.parquet'",
    );
    assert!(fs::metadata(shell.path("large.parquet")).unwrap().len() > 40 << 20);
    for memory in ["64MiB", "2GiB"] {
        let flags = format!("--threads 6 --memory {memory} --into {memory}");
        shell.ok(&format!("join large.parquet small.parquet --on k {flags}"));
        shell.check_sql(memory, "FROM 'large.parquet' JOIN 'small.parquet' USING (k)");
    }
}

#[test]
fn single_files_are_joined_whatever_their_names() {
    let shell = Shell::new();
    fs::rename(shell.path("parcels/1.parquet"), shell.path("_more.pq")).unwrap();
    let summary = shell.json("join scans/0.parquet _more.pq --on id --how semi --into few");
    let all = shell.json("join scans _more.pq --on id --how semi --into all --memory 16MiB");
    assert!(Some(0) < summary["rows"].as_u64() && summary["rows"].as_u64() < all["rows"].as_u64());
}

#[test]
fn an_output_is_replaced_only_when_asked_and_only_by_a_whole_result() {
    let shell = Shell::new();
    shell.ok(JOIN);
    let first = contents(&shell.path("out"));
    shell.fails(JOIN, 2, &["out", "--replace"]);
    shell.fails("join scans parcels --on ghost --into out --replace", 2, &["ghost"]);
    shell.fails("join scans/0.parquet parcels --on id --into scans --replace", 2, &["scans/0"]);
    assert!(contents(&shell.path("out")) == first);

    shell.ok(&format!("{JOIN} --how anti --replace --threads 1"));
    shell.check_folder("out", "anti");
    assert_eq!(shell.names(), ["out", "parcels", "scans"]);
}

#[test]
fn replacing_deletes_nothing_that_a_join_did_not_write() {
    let (shell, replace) = (Shell::new(), format!("{JOIN} --replace"));
    shell.ok(JOIN);
    fs::create_dir(shell.path("out/keep")).unwrap();
    shell.fails(&replace, 2, &["would delete `out/keep`"]);
    fs::remove_dir(shell.path("out/keep")).unwrap();
    // The last is named like a result, but another writer made it.
    for name in ["out/notes.txt", "out/.hidden", "out/part-00999.parquet"] {
        fs::copy(shell.path("scans/0.parquet"), shell.path(name)).unwrap();
        shell.fails(&replace, 2, &[&format!("would delete `{name}`")]);
        fs::remove_file(shell.path(name)).unwrap();
    }
    shell.check_folder("out", "inner");

    fs::write(shell.path("thesis"), "Chapter 1").unwrap();
    shell.fails("join scans parcels --on id --into thesis --replace", 2, &["would delete"]);
    assert_eq!(fs::read_to_string(shell.path("thesis")).unwrap(), "Chapter 1");
}

#[test]
fn a_part_of_an_input_is_never_replaced() {
    let shell = Shell::new();
    fs::create_dir(shell.path("scans/late")).unwrap();
    fs::rename(shell.path("scans/0.parquet"), shell.path("scans/late/0.parquet")).unwrap();
    let scans = contents(&shell.path("scans"));
    for part in ["scans/late", "scans/1.parquet"] {
        shell.fails(
            &format!("join scans parcels --on id --into {part} --replace"),
            2,
            &["`scans`"],
        );
    }
    assert!(contents(&shell.path("scans")) == scans);
    for _ in 0..2 {
        shell.ok("join scans parcels --on id --into scans/_out --replace");
    }
}

#[test]
fn errors_name_the_paths_as_they_were_given() {
    let shell = Shell::new();
    shell.fails("join scans ghosts --on id --into out", 2, &["`ghosts`", "--coordinators"]);
    fs::create_dir(shell.path("scans/hollow")).unwrap();
    shell.fails("join scans/hollow parcels --on id --into out", 2, &["`scans/hollow`"]);
    samples::corrupt_last_page(&shell.path("scans/1.parquet"));
    shell.fails(JOIN, 2, &["`scans/1.parquet`"]);
    fs::remove_file(shell.path("scans/1.parquet")).unwrap();
    samples::write(&shell.path("parcels/1.parquet"), [("id", texts(0..9))]);
    shell.fails(JOIN, 2, &["`parcels/0.parquet`", "`parcels/1.parquet`"]);
    samples::truncate(&shell.path("scans/0.parquet"));
    shell.fails("join ./scans parcels --on id --into deep/out", 2, &["`./scans/0.parquet`"]);
    assert_eq!(shell.names(), INPUTS);
}

#[test]
fn a_signal_leaves_nothing_behind_and_the_next_run_clears_up_after_a_kill() {
    let shell = Shell::empty();
    // Ten billion result rows, so that the join cannot end first.
    for (table, column) in [("scans", "depot"), ("parcels", "city")] {
        let columns = [("id", numbers((0..100_000).map(|_| 1))), (column, numbers(0..100_000))];
        samples::write(&shell.path(&format!("{table}/0.parquet")), columns);
    }
    let start = || shell.spawn_until_progress(&format!("{JOIN} --threads 1"));
    drop(start());
    assert!(!shell.path("out").exists());
    let join = start();
    join.signal(libc::SIGTERM);
    join.exits(1);
    assert_eq!(shell.names(), INPUTS);
}
