//! A job reads the versions of its inputs that its own command has listed and planned for.

use std::fs;
use std::time::{Duration, Instant};

use lazyjoin_testbed::s3::Gate;
use serde_json::json;

use crate::harness::{Running, Shell, wait_until};
use crate::s3::Lake;

/// Writes the rows of `query` as the local file `name`, and as the object `name/0.parquet`.
fn put(Lake { s3, shell }: &Lake, name: &str, query: &str) {
    let file = format!("{}.parquet", name.replace('/', "-"));
    shell.sql(&format!("COPY ({query}) TO '{file}'"));
    s3.put(&shell.path(&file), &format!("{name}/0.parquet")).unwrap();
}

fn held_at_a_read(Lake { s3, shell }: &Lake, line: &str) -> Running {
    s3.set_gate(Some(Gate::Read)).unwrap();
    let mut command = shell.spawn(&format!("{line} --json"));
    command.until(|_| s3.counts().unwrap().is_holding);
    command
}

fn is_idle(shell: &Shell) -> bool {
    shell.json("jobs")["jobs"].as_array().unwrap().iter().all(|it| it["state"] != "running")
}

#[test]
fn no_other_command_of_a_job_id_replaces_or_drops_its_listing() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { s3, shell } = &lake;
    put(&lake, "days/day=1", "SELECT range AS k FROM range(10)");
    put(&lake, "keys", "SELECT range AS k FROM range(10)");
    shell.ok("load keys keys.parquet");
    let line = "join s3://lake/days keys --on k --into out --job-id night";
    let own = held_at_a_read(&lake, line);
    own.signal(libc::SIGSTOP);
    s3.set_gate(None).unwrap();
    wait_until(|| is_idle(shell));

    // A command that is killed lists other files.
    put(&lake, "days/day=2", "SELECT range AS k FROM range(5)");
    drop(held_at_a_read(&lake, line));
    s3.set_gate(None).unwrap();
    wait_until(|| is_idle(shell));
    assert_eq!(shell.tables().len(), 3, "each command has a listing of its own");
    shell.ok(&format!("{line} --dry-run"));

    own.signal(libc::SIGCONT);
    assert_eq!(own.exits(0).json().unwrap()["rows"], 10);
}

#[test]
fn a_paused_command_whose_listing_was_dropped_lists_again() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { s3, shell } = &lake;
    put(&lake, "keys", "SELECT range AS k FROM range(10)");
    let lines = ["join s3://lake/keys s3://lake/keys/ --on k", "sql `FROM 's3://lake/keys'`"];
    for line in lines {
        let command = held_at_a_read(&lake, &format!("{line} --into out"));
        command.signal(libc::SIGSTOP);
        s3.set_gate(None).unwrap();
        wait_until(|| !shell.tables().is_empty());
        shell.ok(&format!("drop {}", shell.tables()[0]));
        command.signal(libc::SIGCONT);
        assert_eq!(command.exits(0).json().unwrap()["rows"], 10);
        shell.ok("drop out");
    }
}

#[test]
fn a_statement_is_planned_again_for_a_table_that_was_replaced_meanwhile() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { s3, shell } = &lake;
    put(&lake, "old", "SELECT 1::INT AS x");
    put(&lake, "new", "SELECT 10.25::DECIMAL(9, 2) AS x");
    put(&lake, "u", "SELECT 100::BIGINT AS x");
    let line = "sql `SELECT x FROM t UNION ALL SELECT x FROM u` --table u=s3://lake/u --into out";
    let race = |flags| {
        shell.ok("load t old.parquet --replace");
        let command = held_at_a_read(&lake, &format!("{line} {flags}"));
        shell.ok("load t new.parquet --replace");
        s3.set_gate(None).unwrap();
        command.exits(0).json().unwrap()
    };
    assert_eq!(race("--dry-run")["columns"], shell.json(&format!("{line} --dry-run"))["columns"]);
    race("");
    shell.ok("export out out");
    shell.check_sql("out", "FROM 'new.parquet' UNION ALL FROM 'u.parquet'");
    assert_eq!(shell.tables(), ["out", "t"]);
}

#[test]
fn a_drop_does_not_let_a_join_into_its_own_input_undo_a_replacement() {
    let (Lake { s3, shell }, _cluster) = Lake::on_cluster();
    shell.ok("attach scans s3://lake/scans");
    let statement = "sql `SELECT DISTINCT depot FROM t JOIN scans USING (id)`";
    for (job, line) in [("a", "join t scans --on id"), ("b", statement)] {
        shell.ok("load t parcels");
        s3.set_gate(Some(Gate::Read)).unwrap();
        let join = shell.spawn_job(&format!("{line} --into t --replace --json"), job);
        shell.ok("load t parcels --replace");
        shell.ok("drop t");
        s3.set_gate(None).unwrap();
        assert_eq!(join.exits(1).json().unwrap()["error_kind"], "forestalled");
        assert_eq!(shell.tables(), ["scans"]);
    }
}

/// Writes `file` as a list of one new object, which has the keys up to `rows`.
pub fn write_list(lake: &Lake, file: &str, rows: u64) {
    put(lake, &format!("k{rows}"), &format!("SELECT range AS k FROM range({rows})"));
    let bytes = lake.shell.path(&format!("k{rows}.parquet")).metadata().unwrap().len();
    let metadata = json!({ "delta.columnMapping.physicalName": "k" });
    let field = json!({ "name": "k", "type": "long", "nullable": true, "metadata": metadata });
    let list = json!({
        "location": "s3://lake/keys",
        "schema": { "type": "struct", "fields": [field] },
        "files": [{ "url": format!("s3://lake/k{rows}/0.parquet"), "bytes": bytes }],
    });
    fs::write(lake.shell.path(file), list.to_string()).unwrap();
}

#[test]
fn a_job_id_is_bound_to_the_names_of_its_lists() {
    let (lake, _cluster) = Lake::on_cluster();
    let line = |list| format!("join list:{list} list:all --on k --into out --job-id daily");
    for (file, rows) in [("monday", 5), ("tuesday", 8), ("all", 10)] {
        write_list(&lake, file, rows);
    }
    assert_eq!(lake.shell.json(&line("monday"))["rows"], 5);
    assert!(!lake.shell.ok(&line("monday")).stderr.contains("committed earlier"));
    lake.shell.fails(&line("tuesday"), 2, &["other arguments"]);
    write_list(&lake, "monday", 6);
    assert!(lake.shell.ok(&line("monday")).stderr.contains("that `list:monday` was given since"));
    assert_eq!(lake.shell.tables(), ["out"]);
}

#[test]
fn a_url_is_not_read_at_the_version_of_a_name_that_was_attached_earlier() {
    let (Lake { s3: _s3, shell }, _cluster) = Lake::on_cluster();
    shell.sql("COPY (SELECT range AS k FROM range(15)) TO 'keys.parquet'");
    shell.ok("load keys keys.parquet");
    shell.ok("sql `FROM keys WHERE k < 10` --into s3://lake/t");
    shell.ok("attach earlier s3://lake/t");
    shell.ok("sql `FROM keys WHERE k >= 10` --into s3://lake/t --append");
    for (left, right) in [("earlier", "'s3://lake/t'"), ("'s3://lake/t'", "earlier")] {
        for (how, rows) in [("FULL", 15), ("INNER", 10)] {
            let sql = format!("FROM {left} x {how} JOIN {right} y USING (k)");
            let summary = shell.json(&format!("sql `{sql}` --into out --replace"));
            assert_eq!(summary["rows"], rows, "{sql}");
        }
    }
}

#[test]
fn a_statement_waits_its_stall_timeout_to_look_up_a_table() {
    /// Longer than a request without a stall timeout waits for a leader.
    const OUTAGE: Duration = Duration::from_secs(18);
    let (lake, cluster) = Lake::on_cluster();
    put(&lake, "keys", "SELECT range AS k FROM range(10)");
    let line = "sql `FROM 's3://lake/keys'` --into out --stall-timeout 10m";
    let mut command = held_at_a_read(&lake, line);
    command.signal(libc::SIGSTOP);
    lake.s3.set_gate(None).unwrap();
    wait_until(|| is_idle(&lake.shell));
    cluster.coordinators().for_each(|it| cluster.kill(it));
    command.signal(libc::SIGCONT);
    let began = Instant::now();
    command.until(|_| began.elapsed() > OUTAGE);
    cluster.coordinators().for_each(|it| cluster.start_node(it).unwrap());
    assert_eq!(command.exits(0).json().unwrap()["rows"], 10);
}
