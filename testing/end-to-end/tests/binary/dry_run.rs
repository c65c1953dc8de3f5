//! `--dry-run` says what a join would do, refuses what it would refuse, and leaves no trace.

use lazyjoin_testbed::data::{Keys, Nightly};
use lazyjoin_testbed::{Cluster, ClusterSpec};
use serde_json::{Value, json};

use crate::harness::{JOIN, Shell, cluster_with_tables, spec};

/// The scans have 12,000 rows, whose `depot` is `text 0` to `text 11999`.
fn check_plan(shell: &Shell) -> Value {
    let line = format!("{JOIN} --dry-run --select city,id --left-where `depot LIKE '%7'`");
    let plan = shell.json(&line);
    assert_eq!(plan["state"], "planned");
    let columns = json!([{ "name": "city", "type": "Utf8" }, { "name": "id", "type": "Int64" }]);
    assert_eq!(plan["columns"], columns);
    let left = &plan["inputs"]["left"];
    assert_eq!((&left["rows"], &left["columns_read"]), (&json!(12_000), &json!(["id", "depot"])));
    // A split whose size was not estimated in time is overestimated, never underestimated.
    assert!((1200..12_000).contains(&left["expected_rows"].as_u64().unwrap()), "{plan}");
    assert!(shell.ok(&line).stdout.contains("nothing was published"));

    shell.fails(&format!("{JOIN} --dry-run --select weight"), 2, &["no column `weight`"]);
    shell.fails("join scans parcels --on id=city --into out --dry-run", 2, &["cannot join"]);
    let failing = format!("{JOIN} --dry-run --left-where `depot::INT > 0`");
    shell.fails(&failing, 2, &["--left-where fails on a row"]);
    plan
}

#[test]
fn in_one_process() {
    let shell = Shell::new();
    let plan = check_plan(&shell);
    assert_eq!((&plan["expected_seconds"], &plan["workers"]), (&Value::Null, &json!(1)));
    assert_eq!(shell.names(), ["parcels", "scans"]);
    shell.fails("join scans parcels --on id --into scans --dry-run", 2, &["exists"]);
}

#[test]
fn on_a_cluster() {
    let (_cluster, shell) = cluster_with_tables(3);
    assert_eq!(check_plan(&shell)["expected_seconds"], Value::Null);
    assert!(shell.ok(&format!("{JOIN} --dry-run --job-id j")).stdout.contains("not known"));
    shell.fails("join scans/ parcels/ --on id --into out/", 2, &["unset LAZYJOIN_COORDINATORS"]);
    shell.fails("job j", 2, &["no job"]);
    assert_eq!(shell.tables(), ["parcels", "scans"]);
    shell.fails("join scans parcels --on id --into scans --dry-run", 2, &["exists"]);
}

#[test]
fn once_a_join_has_measured_the_links_it_gives_a_time() {
    let worker_args = vec!["--bandwidth=8Mbit".into()];
    let cluster = Cluster::start(ClusterSpec { worker_args, ..spec(3) }).unwrap();
    let shell = Shell::empty().on(&cluster);
    let data = Nightly { bytes: 3_000_000, files: 6, keys: Keys::Uniform, seed: 1 };
    data.generate(&shell.path("")).unwrap();
    shell.load_samples();
    let join = "join scans parcels --on parcel_id --into out --replace";
    shell.ok(&format!("{join} --job-id first"));

    // A new leader has measured nothing itself.
    cluster.kill(cluster.leader().unwrap());
    let said = shell.ok(&format!("{join} --dry-run")).stdout;
    assert!(said.contains("as measured by job first"), "{said}");
    let plan = shell.json(&format!("{join} --dry-run"));
    assert!(plan["expected_seconds"].as_f64().unwrap() > 0.0, "{plan}");
}
