//! A table has one history, through edits, drops, repeats and recoveries.
//!
//! A job that reads `s3://lake/gate` is held there, so that a rival can commit first.

use std::fs;

use lazyjoin_model::{JobId, Role};
use lazyjoin_protocol::client::{Request, Response};
use lazyjoin_testbed::Cluster;
use lazyjoin_testbed::s3::Gate;

use crate::harness::{Running, Shell, cluster, entries, wait_until};
use crate::hostile_requests::{ask, connect, leader_of, lone_leader};
use crate::recovering::{lose_coordinators, start, version};
use crate::s3::Lake;
use crate::table_logs::held_at;

const MAKE: &str = "sql `SELECT range AS k, range % 2 AS day FROM range(10)`";

/// Its table `gate` has the one row with `k` 100.
fn gated() -> (Lake, Cluster) {
    let (lake, cluster) = Lake::on_cluster();
    lake.shell.sql("COPY (SELECT 100::BIGINT AS k) TO 'gate.parquet'");
    lake.s3.put(&lake.shell.path("gate.parquet"), "gate/0.parquet").unwrap();
    lake.shell.ok("attach gate s3://lake/gate");
    lake.shell.ok(&format!("{MAKE} --into t"));
    (lake, cluster)
}

/// Starts the job, lets `rivals` run, and only then lets the job end.
fn overtaken(Lake { s3, shell }: &Lake, line: &str, job: &str, rivals: &[&str]) -> Running {
    s3.set_gate(Some(Gate::Read)).unwrap();
    let running = shell.spawn_job(&format!("{line} --json"), job);
    rivals.iter().for_each(|rival| _ = shell.ok(rival));
    s3.set_gate(None).unwrap();
    running
}

#[track_caller]
fn assert_is_forestalled(job: Running) {
    assert_eq!(job.exits(1).json().unwrap()["error_kind"], "forestalled");
}

fn rows(shell: &Shell) -> u64 {
    shell.json("describe t")["rows"].as_u64().unwrap()
}

#[test]
fn an_insert_follows_a_rivals_edit_and_never_makes_a_table_that_was_dropped_or_replaced() {
    let (lake, _cluster) = gated();
    let insert = "sql `INSERT INTO t (k) FROM gate`";
    overtaken(&lake, insert, "a", &["sql `DELETE FROM t WHERE k < 5`"]).exits(0);
    assert_eq!(rows(&lake.shell), 6);
    assert_is_forestalled(overtaken(&lake, insert, "b", &[&format!("{MAKE} --into t --replace")]));
    assert_is_forestalled(overtaken(&lake, insert, "c", &["drop t"]));
    assert_eq!(lake.shell.tables(), ["gate"]);

    // An append that is blind needs no table.
    lake.shell.ok(&format!("{MAKE} --into t"));
    overtaken(&lake, "sql `FROM gate` --into t --append", "d", &["drop t"]).exits(0);
    assert_eq!(rows(&lake.shell), 1);
}

#[test]
fn a_job_that_reads_its_own_table_commits_only_onto_the_rows_that_it_has_read() {
    let (lake, _cluster) = gated();
    let missing = "SELECT k, 0 AS day FROM gate ANTI JOIN t USING (k)";
    let lines = [
        format!("sql `INSERT INTO t {missing}`"),
        format!("sql `{missing}` --into t --append"),
        format!("sql `{missing}` --into t --replace-partitions"),
        format!("sql `{missing}` --into t --replace"),
        "sql `UPDATE t SET k = gate.k FROM gate WHERE t.k = 3`".into(),
    ];
    let make = format!("{MAKE} --into t --replace --partition-by day");
    for (at, line) in lines.iter().enumerate() {
        lake.shell.ok(&make);
        let rival = "sql `INSERT INTO t VALUES (100, 1)`";
        assert_is_forestalled(overtaken(&lake, line, &format!("a{at}"), &[rival]));
        assert_eq!(rows(&lake.shell), 11, "{line}");
        assert_is_forestalled(overtaken(&lake, line, &format!("b{at}"), &["drop t"]));
        assert_eq!(lake.shell.tables(), ["gate"], "{line}");

        lake.shell.ok(&make);
        overtaken(&lake, line, &format!("c{at}"), &["sql `DELETE FROM t WHERE k = 77`"]).exits(0);
        assert_eq!(lake.shell.json("sql `FROM t WHERE k = 100` --into new --replace")["rows"], 1);
        lake.shell.ok("drop new");
    }
}

#[test]
fn a_job_that_reads_its_own_delta_or_iceberg_table_conflicts_with_any_change_since() {
    let lake = Lake::alone();
    for format in ["delta", "iceberg"] {
        let into =
            format!("--table own=s3://lake/{format} --into s3://lake/{format} --format {format}");
        lake.shell.ok(&format!("{MAKE} {into} --partition-by day"));
        let next = "sql `SELECT max(k) + 1 AS k, 0::BIGINT AS day FROM own`";
        let blind = "sql `SELECT 7::BIGINT AS k, 1::BIGINT AS day`";
        for (query, flag, code) in
            [(next, "--append", 1), (next, "--replace-partitions", 1), (blind, "--append", 0)]
        {
            let line = format!("{query} {into} {flag}");
            let job = held_at(&lake, Gate::Upload, &line);
            job.signal(libc::SIGSTOP);
            lake.s3.set_gate(None).unwrap();
            lake.shell.ok(&format!("{blind} {into} --append"));
            job.signal(libc::SIGCONT);
            assert_eq!(job.exits(code).stderr.contains("this job has read"), code == 1, "{line}");
            lake.shell.ok(&line);
        }
    }
}

#[test]
fn an_earlier_state_that_a_user_has_attached_can_be_appended_to_its_table() {
    let (Lake { shell, s3: _s3 }, _cluster) = Lake::on_cluster();
    for format in ["delta", "iceberg"] {
        let into = format!("--into s3://lake/{format} --format {format}");
        shell.ok(&format!("{MAKE} {into}"));
        shell.ok(&format!("attach old s3://lake/{format} --replace"));
        (0..2).for_each(|_| _ = shell.ok(&format!("sql `FROM old` {into} --append")));
    }
}

#[tokio::test]
async fn a_drop_takes_its_table_though_edits_have_committed_since_it_was_looked_up() {
    let (cluster, shell) = lone_leader();
    let client = &mut connect(&cluster, &leader_of(&cluster), Role::Client).await;
    let mut drop = async |version: &str, token| {
        let version = JobId(u64::from_str_radix(version, 16).unwrap());
        ask(client, Request::Drop { table: "t".into(), version, token }).await.unwrap().unwrap()
    };
    for is_replaced in [false, true] {
        shell.ok(&format!("{MAKE} --into t"));
        let first = version(&shell, "t");
        shell.ok("sql `INSERT INTO t VALUES (100, 0)`");
        let second = version(&shell, "t");
        shell.ok("sql `FROM t` --into t --replace");
        is_replaced.then(|| shell.ok(&format!("{MAKE} --into t --replace")));
        for _ in 0..2 {
            assert_eq!(drop(&second, 1).await, Response::Dropped);
            assert_eq!(drop(&first, 2).await, Response::DroppedByAnother);
            assert_eq!(shell.tables().len(), usize::from(is_replaced));
        }
    }
}

#[test]
fn the_repeat_of_an_edit_succeeds_exactly_while_its_table_has_it() {
    let (cluster, shell) = cluster(2);
    let edits = ["sql `INSERT INTO t VALUES (100, 0)`", "sql `DELETE FROM t WHERE k < 3`"];
    let make = format!("{MAKE} --into t --replace");
    for (round, ending) in
        [&[&*make][..], &["drop t", &make], &["drop t", &format!("{MAKE} --into t --append")]]
            .into_iter()
            .enumerate()
    {
        shell.ok(&make);
        let repeats = [0, 1].map(|at| format!("{} --job-id edit-{round}-{at}", edits[at]));
        let reports = || {
            repeats
                .each_ref()
                .map(|it| shell.json(it))
                .map(|it| (it["rows"].clone(), it["changed_rows"].clone()))
        };
        let first = reports();
        shell.ok("sql `FROM t` --into t --replace");
        shell.ok("sql `INSERT INTO t VALUES (101, 0)`");
        if round > 0 {
            lose_coordinators(&cluster);
            shell.ok("recover");
        }
        assert_eq!((reports(), rows(&shell)), (first, 9));
        shell.fails(
            &format!("sql `DELETE FROM t` --job-id edit-{round}-1"),
            2,
            &["another --job-id"],
        );

        ending.iter().for_each(|line| _ = shell.ok(line));
        repeats.iter().for_each(|it| _ = shell.fails(it, 2, &["`t` was replaced"]));
        assert_eq!(rows(&shell), 10);
    }
}

/// Stops all nodes, and leaves the workers' disks as if they had never had these kinds of records.
fn forget_records(cluster: &Cluster, kinds: &[&str]) {
    cluster.nodes().for_each(|node| cluster.kill(node));
    for worker in cluster.workers() {
        let records = kinds.iter().flat_map(|kind| entries(&cluster.data_dir(worker).join(kind)));
        records.for_each(|it| fs::remove_file(it).unwrap());
    }
    lose_coordinators(cluster);
    start(cluster, cluster.workers());
}

#[test]
fn an_append_that_only_its_successors_manifest_shows_does_not_run_again() {
    let (cluster, shell) = cluster(2);
    let append = |job| format!("{MAKE} --into t --append --job-id {job}");
    shell.ok(&append("first"));
    let first = version(&shell, "t");
    shell.ok(&append("second"));
    let has_manifest =
        |it| cluster.data_dir(it).join(format!("store/{first}/manifest.json")).exists();
    wait_until(|| !cluster.workers().any(has_manifest));
    forget_records(&cluster, &["spent"]);
    shell.ok("recover");
    assert_eq!(shell.json(&append("first"))["rows"], 10);
    assert_eq!(rows(&shell), 20);
}

#[test]
fn a_table_stays_dropped_once_the_records_of_its_versions_are_forgotten() {
    let (cluster, shell) = cluster(3);
    let away = cluster.workers().next().unwrap();
    shell.ok(&format!("{MAKE} --into t"));
    shell.ok(&format!("{MAKE} --into kept"));
    let manifest =
        cluster.data_dir(away).join(format!("store/{}/manifest.json", version(&shell, "t")));
    wait_until(|| manifest.exists());
    cluster.kill(away);
    wait_until(|| shell.json("status").to_string().contains("\"down\""));
    shell.ok("sql `INSERT INTO t VALUES (100, 0)`");
    shell.ok("drop t");
    forget_records(&cluster, &["dropped"]);
    assert_eq!(shell.json("recover")["dropped"][0]["name"], "t");
    assert_eq!(shell.tables(), ["kept"]);

    shell.ok(&format!("{MAKE} --into t"));
    forget_records(&cluster, &[]);
    shell.ok("recover");
    assert_eq!(shell.tables(), ["kept", "t"]);
}
