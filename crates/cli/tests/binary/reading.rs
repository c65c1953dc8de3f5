//! `head` and `cat`. The tests of the Python package put the stream under faults.

use std::fs;
use std::io::Cursor;

use arrow_ipc::reader::StreamReader;
use arrow_schema::ArrowError;
use lazyjoin_testbed::Node;
use serde_json::json;

use crate::harness::{Shell, cluster};
use crate::samples;

/// The exit code, and the rows that a plain Arrow reader finds.
fn cat(shell: &Shell, line: &str) -> (Option<i32>, Result<usize, ArrowError>) {
    let output = shell.command(line).output().unwrap();
    let batches = StreamReader::try_new(Cursor::new(output.stdout), None).unwrap();
    (output.status.code(), batches.map(|batch| Ok(batch?.num_rows())).sum())
}

#[test]
fn head_shows_the_first_rows() {
    let (_cluster, shell) = cluster(2);
    shell.load_samples();
    let expected = "
   id  depot
Int64  Utf8
 null  text 0
    7  text 1
(2 of 12,000 rows)
";
    assert_eq!(shell.ok("head scans -n 2").stdout, expected[1..]);
    let head = &shell.json("head scans -n 2001 -c depot -c id")["head"];
    assert_eq!((&head[0], &head[2000]), (&json!(["text 0", null]), &json!(["text 2000", "500"])));
    assert_eq!(shell.json("head parcels -n 5000")["head"].as_array().unwrap().len(), 1800);
    assert_eq!(shell.fails("head scans -c city", 2, &["`depot`"])["error_kind"], "no_such_column");
    assert_eq!(shell.fails("head nothing", 2, &["nothing"])["error_kind"], "no_such_table");
}

#[test]
fn head_reads_only_what_it_needs_and_cat_never_ends_quietly() {
    let (cluster, shell) = cluster(2);
    let folder = cluster.input_dir(0).join("t");
    samples::write(&folder.join("0.parquet"), [("text", samples::texts(0..400_000))]);
    samples::write(&folder.join("1.parquet"), [("text", samples::texts(0..10))]);
    shell.ok("attach t t");
    assert!(matches!(cat(&shell, "cat t"), (Some(0), Ok(400_010))));

    // A worker that has started again must work out the sums afresh.
    cluster.kill(Node::Worker(0));
    cluster.restart(Node::Worker(0)).unwrap();
    assert!(matches!(cat(&shell, "cat t -n 7"), (Some(0), Ok(7))));

    let mut bytes = fs::read(folder.join("0.parquet")).unwrap();
    assert!(bytes.len() > 5 << 20);
    bytes[3 << 20] ^= 1;
    fs::write(folder.join("0.parquet"), bytes).unwrap();
    fs::remove_file(folder.join("1.parquet")).unwrap();
    assert_eq!(shell.json("head t -n 1")["head"], json!([["text 0"]]));
    assert!(matches!(cat(&shell, "cat t --patience 1s"), (Some(1), Err(_))));
}
