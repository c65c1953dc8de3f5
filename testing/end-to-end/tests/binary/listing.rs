//! `jobs` and `describe`.

use lazyjoin_testbed::Node;
use serde_json::{Value, json};

use crate::busy::Busy;
use crate::harness::{JOIN, Shell, cluster};

/// Some fields of each job that is listed, in order.
fn listed(shell: &Shell, flags: &str, fields: &[&str]) -> Value {
    let jobs = shell.json(&format!("jobs {flags}"))["jobs"].take();
    let pick = |job: &Value| fields.iter().map(|&field| job[field].clone()).collect::<Value>();
    jobs.as_array().unwrap().iter().map(pick).collect()
}

#[test]
fn jobs_lists_every_kind_of_job_with_the_latest_first() {
    let (_cluster, shell) = cluster(2);
    assert_eq!(shell.json("jobs"), json!({ "jobs": [] }));
    shell.ok("load scans scans --job-id a");
    shell.ok("load parcels parcels --job-id b");
    let rows = shell.json(&format!("{JOIN} --job-id c"))["rows"].take();
    shell.fails("attach nothing nowhere --job-id d", 2, &["nowhere"]);
    assert_eq!(
        listed(&shell, "", &["job", "kind", "table", "state", "rows", "error_kind"]),
        json!([
            ["d", "attach", "nothing", "failed", null, "no_files"],
            ["c", "join", "out", "committed", rows, null],
            ["b", "load", "parcels", "committed", 1800, null],
            ["a", "load", "scans", "committed", 12_000, null],
        ])
    );
    let text = shell.ok("jobs -n 2").stdout;
    assert_eq!(Vec::from_iter(text.lines().map(|line| &line[..1])), ["j", "d", "c"], "{text}");
}

#[test]
fn jobs_shows_a_join_while_it_runs_and_once_it_is_cancelled() {
    let busy = Busy::of(2);
    // With one of its two workers frozen, the join cannot commit before it has been listed.
    busy.cluster.pause(Node::Worker(1));
    let _join = busy.shell.spawn_job("join scans parcels --on parcel_id --into slow", "slow");
    assert_eq!(listed(&busy.shell, "-n 1", &["job", "state"]), json!([["slow", "running"]]));
    assert!(listed(&busy.shell, "-n 1", &["started_at"])[0][0].is_string());
    busy.shell.ok("cancel slow");
    assert_eq!(listed(&busy.shell, "-n 1", &["job", "state"]), json!([["slow", "cancelled"]]));
}

#[test]
fn describe_shows_columns_partition_columns_and_size() {
    let (_cluster, shell) = cluster(2);
    shell.sql(
        "COPY (SELECT i AS id, 'x' AS note, i % 3 AS shift FROM range(30) t(i))
             TO 'shifts' (FORMAT parquet, PARTITION_BY shift)",
    );
    let loaded = shell.json("load shifts shifts");
    let column = |name, kind| json!({ "name": name, "type": kind });
    let expected = json!({
        "table": "shifts",
        "version": shell.json("tables")["tables"][0]["version"],
        "rows": 30,
        "bytes": loaded["bytes"],
        "files": 3,
        "columns": [column("id", "Int64"), column("note", "Utf8"), column("shift", "Int64")],
        "partition_columns": ["shift"],
    });
    assert_eq!(shell.json("describe shifts"), expected);
    let text = shell.ok("describe shifts").stdout;
    assert!(text.contains("partitioned by shift") && text.contains("note    Utf8"), "{text}");
    assert_eq!(shell.fails("describe ghost", 2, &["ghost"])["error_kind"], "no_such_table");
}
