//! `--dry-run` says what a join would do, refuses what it would refuse, and leaves no trace.

use serde_json::{Value, json};

use crate::harness::{JOIN, Shell, cluster};

/// The scans have 12,000 rows, whose `depot` is `text 0` to `text 11999`.
fn check_plan(shell: &Shell) -> Value {
    let line = format!("{JOIN} --dry-run --select city,id --left-where `depot LIKE '%7'`");
    let plan = shell.json(&line);
    assert_eq!(plan["state"], "planned");
    let columns = json!([{ "name": "city", "type": "Utf8" }, { "name": "id", "type": "Int64" }]);
    assert_eq!(plan["columns"], columns);
    let left = &plan["inputs"]["left"];
    assert_eq!((&left["rows"], &left["columns_read"]), (&json!(12_000), &json!(["id", "depot"])));
    assert!(shell.ok(&line).stdout.contains("nothing was published"));

    shell.fails(&format!("{JOIN} --dry-run --select weight"), 2, &["no column `weight`"]);
    shell.fails("join scans parcels --on id=city --into out --dry-run", 2, &["cannot join"]);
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
    let (_cluster, shell) = cluster(3);
    shell.load_samples();
    assert_eq!(check_plan(&shell)["expected_seconds"], Value::Null);
    assert!(shell.ok(&format!("{JOIN} --dry-run --job-id j")).stdout.contains("not known"));
    shell.fails("job j", 2, &["no job"]);
    assert_eq!(shell.tables(), ["parcels", "scans"]);
    shell.fails("join scans parcels --on id --into scans --dry-run", 2, &["exists"]);
}
