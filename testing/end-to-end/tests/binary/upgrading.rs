//! Starts this build on the folders of clusters that released binaries ran.
//! `fixtures/stopped/make.py` says what each cluster did, and makes the fixtures of a new release.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use lazyjoin_testbed::s3::{S3, ServerMode};
use redb::{Database, Key, ReadableDatabase, ReadableTable, TableDefinition};
use serde::Deserialize;
use serde_json::Value;

use crate::choices::disputed;
use crate::harness::{Running, Shell, copy_folder, entries, spec, wait_until};
use crate::recovering::version;

const TURN_POLL: Duration = Duration::from_millis(100);
const SCANS: &str = "read_parquet('scans/*/*/*.parquet') AS scans";
const PARCELS: &str = "read_parquet('parcels/*.parquet') AS parcels";
const NOTES: &str = "read_parquet('notes/*.parquet') AS notes";
/// What the statements of `edited` leave of `days`.
const DAYS: &str =
    "(SELECT range AS id, range // 200000 AS day, (day < 2 AND id % 1000 = 2)::INT AS n
    FROM range(400100) WHERE if(day = 2, id % 2 = 0, id % 1000 <> 1) UNION ALL VALUES (-1, 0, 2))";

/// What a released binary has left of a cluster, in a shell's folder.
struct Stopped {
    /// By the name of each `--data`.
    running: BTreeMap<String, Running>,
    shell: Shell,
    s3: S3,
    record: Record,
    /// The catalog has fixed addresses, so only the test that holds this port may use them.
    _turn: TcpListener,
}

/// The fixture's `cluster.json`.
#[derive(Deserialize)]
struct Record {
    coordinators: String,
    /// The command line of each node.
    nodes: BTreeMap<String, String>,
    jobs: BTreeMap<String, RecordedJob>,
}

#[derive(Deserialize)]
struct RecordedJob {
    line: String,
    /// What the release said of the job, unless it was still running.
    status: Option<BTreeMap<String, Value>>,
}

impl Stopped {
    fn unpack(name: &str) -> Stopped {
        let archive =
            format!("{}/tests/fixtures/stopped/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let (mut shell, s3) = (Shell::empty(), S3::start().unwrap());
        let tar = Command::new("tar").args(["-xf", &archive, "-C"]).arg(shell.path("")).status();
        assert!(tar.unwrap().success());
        let record: Record =
            serde_json::from_slice(&fs::read(shell.path("cluster.json")).unwrap()).unwrap();
        for folder in entries(&shell.path("lake")) {
            s3.put(&folder, folder.file_name().unwrap().to_str().unwrap()).unwrap();
        }
        let keys = if shell.path("operator").exists() { "operator" } else { "keys" };
        shell.env = s3.env();
        shell.env.push(("LAZYJOIN_KEYS".into(), keys.into()));
        shell.env.push(("LAZYJOIN_COORDINATORS".into(), record.coordinators.clone()));
        let port = (record.coordinators.split(':').next().unwrap(), 7399);
        // Unlike `wait_until` this has no limit, since several tests may have their turns first.
        let _turn = loop {
            match TcpListener::bind(port) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => thread::sleep(TURN_POLL),
                turn => break turn.unwrap(),
            }
        };
        Stopped { running: BTreeMap::new(), shell, s3, record, _turn }
    }

    /// Starts each node that is not running, with the command line that it had.
    fn launch(&mut self, is_meant: impl Fn(&str) -> bool) {
        for (node, line) in self.record.nodes.iter().filter(|it| is_meant(it.0)) {
            self.running.entry(node.clone()).or_insert_with(|| self.shell.spawn(line));
        }
    }

    fn start(&mut self) {
        self.launch(|_| true);
        self.await_status(|status| {
            let all = |nodes: &str, field: &str, value: Value| {
                status[nodes]
                    .as_array()
                    .is_some_and(|nodes| nodes.iter().all(|it| it[field] == value))
            };
            all("workers", "state", "up".into())
                && all("coordinators", "voting", true.into())
                && status["short"].as_array().is_some_and(Vec::is_empty)
        });
    }

    fn await_status(&mut self, holds: impl Fn(&Value) -> bool) {
        wait_until(|| {
            self.running.values_mut().for_each(Running::assert_alive);
            self.shell.spawn("status --json").wait().json().is_some_and(|it| holds(&it))
        });
    }

    #[track_caller]
    fn await_end_by_upgrade(&self, name: &str) {
        let job = || self.shell.spawn(&format!("job {name} --json")).wait().json().unwrap();
        wait_until(|| job()["state"] != "running");
        let job = job();
        assert_eq!([&job["state"], &job["error_kind"]], ["unknown", "upgraded"], "{job}");
    }

    /// Compares a table with a query, in the columns that the table has.
    #[track_caller]
    fn check_rows(&self, table: &str, columns: &str, query: &str) {
        let shell = &self.shell;
        shell.ok(&format!("export {table} exported"));
        let rows = |from: &str| shell.sql(&format!("SELECT {columns} FROM {from} ORDER BY ALL"));
        let expected = rows(query);
        assert!(!expected.is_empty());
        assert_eq!(rows("'exported/**/*.parquet'"), expected, "{table}");
        fs::remove_dir_all(shell.path("exported")).unwrap();
    }

    /// `others` are the tables besides those that every fixture has.
    fn check_tables(&self, others: &[&str]) {
        let mut expected =
            vec!["attached", "joined", "notes", "parcels", "remote", "replaced", "scans"];
        expected.extend(others);
        expected.sort();
        assert_eq!(self.shell.tables(), expected);
        let (scans, parcels) = ("id, scan, seen, day, depot", "id, city, price, stops, size");
        self.check_rows("scans", scans, SCANS);
        self.check_rows("parcels", parcels, PARCELS);
        self.check_rows("replaced", scans, &format!("{SCANS} ANTI JOIN {PARCELS} USING (id)"));
        let joined = format!("{SCANS} LEFT JOIN {PARCELS} USING (id) WHERE day > 1");
        self.check_rows("joined", "id, day, city, stops", &joined);
        self.check_rows("attached", scans, SCANS);
        self.check_rows("notes", "id, note", NOTES);

        let all = "id, scan, seen, day, depot, city, price, stops, size";
        for inputs in ["scans parcels", "attached remote"] {
            self.shell.ok(&format!("join {inputs} --on id --how full --into new"));
            self.check_rows("new", all, &format!("{SCANS} FULL JOIN {PARCELS} USING (id)"));
            self.shell.ok("drop new");
        }
    }

    /// Each job that had ended is reported as it was, and its id runs nothing again.
    fn check_jobs(&self) {
        let (shell, tables) = (&self.shell, self.shell.json("tables"));
        for (name, RecordedJob { line, status }) in &self.record.jobs {
            let Some(then) = status else { continue };
            let now = shell.spawn(&format!("job {name} --json")).wait().json().unwrap();
            for field in
                ["state", "kind", "table", "rows", "bytes", "files", "error_kind", "delta_version"]
            {
                assert_eq!(&now[field], then.get(field).unwrap_or_default(), "{field} of {name}");
            }
            let repeat = format!("{line} --job-id {name}");
            match name.as_str() {
                "first" => _ = shell.fails(&repeat, 2, &["`replaced` was replaced"]),
                "doomed" => _ = shell.fails(&repeat, 2, &["another --job-id"]),
                "doomed-later" => _ = shell.fails(&repeat, 2, &["`dropped-later` was dropped"]),
                "failed" => _ = shell.fails(&repeat, 2, &["nowhere"]),
                "cancelled" => _ = shell.fails(&repeat, 1, &["cancelled"]),
                _ => assert_eq!(shell.json(&repeat)["rows"], then["rows"], "{name}"),
            }
            shell.fails(&format!("load other parcels --job-id {name}"), 2, &["another --job-id"]);
        }
        let versions = |tables: Value| {
            Vec::from_iter(
                tables["tables"].as_array().unwrap().iter().map(|it| it["version"].clone()),
            )
        };
        assert_eq!(versions(shell.json("tables")), versions(tables));
        assert_eq!(self.s3.history("out").unwrap(), ["delta"]);
        self.check_delta("out");
    }

    fn check_delta(&self, folder: &str) {
        self.s3.read_delta(folder, 0, &self.shell.path(folder)).unwrap();
        let rows =
            |from: &str| self.shell.sql(&format!("SELECT scan, city FROM {from} ORDER BY scan"));
        assert_eq!(
            rows(&format!("'{folder}/*.parquet'")),
            rows(&format!("{SCANS} JOIN {PARCELS} USING (id)"))
        );
    }

    fn check_nodes(&self) {
        let status = self.shell.json("status");
        let addresses = |nodes: &str| {
            Vec::from_iter(
                status[nodes].as_array().unwrap().iter().map(|it| it["address"].as_str().unwrap()),
            )
        };
        assert_eq!(addresses("coordinators").join(","), self.record.coordinators);
        assert_eq!(addresses("workers").len(), 3, "the fourth was retired");
        assert_eq!(status["unknown_tables"], 0);
    }

    fn check_keys(&self) {
        self.shell.ok("tables --keys ada");
        self.shell.fails("tables --keys bob", 2, &["revoked"]);
    }

    /// Checks all that every fixture has, also after this build has read its own folders again.
    fn check(&mut self, other_tables: &[&str]) {
        self.check_nodes();
        self.check_tables(other_tables);
        self.check_jobs();
        self.running.clear();
        self.start();
        self.check_tables(other_tables);
    }

    /// The files of tables that were dropped or replaced, or of jobs that failed, are deleted.
    fn await_garbage_gone(&self) {
        let tables = self.shell.json("tables").to_string();
        let stores = (0..3).map(|worker| self.shell.path(&format!("worker-{worker}/store")));
        wait_until(|| {
            let has_files = |it: &PathBuf| fs::read_dir(it).is_ok_and(|mut it| it.next().is_some());
            let mut folders = stores.clone().flat_map(|store| entries(&store)).filter(has_files);
            folders.all(|it| tables.contains(it.file_name().unwrap().to_str().unwrap()))
        });
    }
}

#[test]
fn a_cluster_that_0_1_stopped_starts_whole() {
    let mut cluster = Stopped::unpack("7819989-stopped");
    cluster.start();
    cluster.await_garbage_gone();
    cluster.check(&[]);
}

#[test]
fn a_table_of_0_1_answers_to_the_plain_name_of_its_partition_column() {
    let mut cluster = Stopped::unpack("7819989-escaped");
    cluster.start();
    let shell = &cluster.shell;
    shell.ok("join shipped shipped --on `ship%20day` --how semi --into escaped");
    lazyjoin_testbed::known_issue("B137", "no column", || {
        shell.ok("join shipped shipped --on `ship day` --how semi --into plain");
    });
}

#[test]
fn a_load_of_0_1_from_escaped_folders_knows_its_repeat_and_keeps_its_column() {
    let mut cluster = Stopped::unpack("7819989-escaped");
    cluster.start();
    let (shell, repeat) = (&cluster.shell, "load shipped shipped --job-id load-shipped");
    assert_eq!(shell.json(repeat)["rows"], 10);
    assert!(shell.ok("head shipped").stdout.contains("ship%20day"));
    fs::rename(shell.path("shipped/ship%20day=1"), shell.path("shipped/ship%20day=2")).unwrap();
    shell.fails(repeat, 2, &["other arguments or files"]);
    shell.ok("export shipped exported");
    shell.ok("load shipped exported --replace");
    assert!(shell.ok("head shipped").stdout.contains("ship day"));
}

/// 0.1 left no receipt in a Delta table, so only its entry shows its commit, or a later job's note of that.
#[test]
fn a_delta_commit_of_0_1_is_not_called_lost_once_its_entry_is_cleaned_away() {
    let clean = r#"
import boto3
from deltalake import DeltaTable
s3 = boto3.client("s3", "us-east-1", endpoint_url=options["endpoint_url"], aws_access_key_id=options["aws_access_key_id"], aws_secret_access_key="-")
DeltaTable("s3://lake/out", storage_options=options).create_checkpoint()
s3.delete_object(Bucket="lake", Key=f"out/_delta_log/{0:020}.json")
"#;
    for (flags, code) in [("--job-id later", 0), ("", 3)] {
        let mut cluster = Stopped::unpack("7819989-stopped");
        cluster.start();
        let (shell, line) = (&cluster.shell, &cluster.record.jobs["delta"].line);
        let repeat = format!("{line} --job-id delta");
        shell.ok(&repeat);
        shell.ok(&format!("{line} --append {flags}"));
        cluster.s3.run_python(&shell.path(""), clean).unwrap();
        shell.spawn(&repeat).exits(code);
        assert_eq!(shell.json(&format!("{line} --append"))["warnings"], serde_json::json!([]));
    }
}

#[test]
fn a_cluster_that_d6c88c6_stopped_starts_whole() {
    let mut cluster = Stopped::unpack("d6c88c6-stopped");
    cluster.start();
    cluster.await_garbage_gone();
    cluster.check(&[]);
    cluster.check_keys();
}

#[test]
fn a_cluster_that_48ea14f5_stopped_starts_whole_and_refreshes_its_results() {
    refresh_the_results_of("48ea14f5-stopped");
}

#[test]
fn a_cluster_that_c19fc0fc_stopped_starts_whole_and_refreshes_its_results() {
    refresh_the_results_of("c19fc0fc-stopped");
}

#[test]
fn a_cluster_that_8c22211a_stopped_starts_whole_and_refreshes_its_results() {
    refresh_the_results_of("8c22211a-stopped");
}

fn refresh_the_results_of(fixture: &str) {
    let mut cluster = Stopped::unpack(fixture);
    cluster.start();
    cluster.await_garbage_gone();
    cluster.check(&["refreshed"]);
    cluster.check_keys();
    let check_above = |id: u32| {
        let expected = format!("{SCANS} JOIN {PARCELS} USING (id) WHERE id > {id}");
        cluster
            .shell
            .ok("join s3://lake/refreshed/ notes --on id --how left --into copy --replace");
        for table in ["refreshed", "copy"] {
            cluster.check_rows(table, "id, scan, city", &expected);
        }
    };
    check_above(0);
    for (id, kind) in [(2, "full"), (4, "incremental")] {
        for into in ["refreshed", "s3://lake/refreshed/"] {
            let join = format!("join scans parcels --on id --right-where id>{id} --refresh");
            assert_eq!(cluster.shell.json(&format!("{join} --into {into}"))["refresh"], kind);
        }
        check_above(id);
    }
}

/// The refreshed table has deletion vectors and an index of that release.
#[test]
fn statements_change_the_tables_that_c19fc0fc_stored() {
    let mut cluster = Stopped::unpack("c19fc0fc-stopped");
    cluster.start();
    for table in ["scans", "refreshed"] {
        cluster.shell.ok(&format!("sql `DELETE FROM {table} WHERE id = 4`"));
    }
    cluster.check_rows("scans", "id, scan, seen, day, depot", &format!("{SCANS} WHERE id <> 4"));
    let rest = format!("{SCANS} JOIN {PARCELS} USING (id) WHERE id NOT IN (0, 4)");
    cluster.check_rows("refreshed", "id, scan, city", &rest);
}

/// That release stored no lineages.
#[test]
fn the_edits_of_8c22211a_are_repeated_exactly_while_their_tables_have_them() {
    let mut cluster = Stopped::unpack("8c22211a-edited");
    cluster.start();
    let check = |cluster: &Stopped, jobs: &[(&str, i32)]| {
        for &(name, code) in jobs {
            let RecordedJob { line, status } = &cluster.record.jobs[name];
            let repeat = format!("{} --job-id {name} --json", line.replace('\'', "`"));
            let now = cluster.shell.spawn(&repeat).exits(code).json().unwrap();
            for field in ["rows", "files"].into_iter().filter(|_| code == 0) {
                assert_eq!(now[field], status.as_ref().unwrap()[field], "{field} of {name}");
            }
        }
        let rest =
            "FROM (FROM notes UNION ALL FROM notes) WHERE id > 2 UNION ALL FROM notes WHERE id = 9";
        cluster.check_rows("kept", "id, note", &format!("(WITH notes AS (FROM {NOTES}) {rest})"));
        let sums = "SELECT day, n, count(*) AS ids, sum(id)::BIGINT AS total";
        cluster.shell.ok(&format!("sql `{sums} FROM days GROUP BY day, n` --into sums --replace"));
        cluster.check_rows(
            "sums",
            "day, n, ids, total",
            &format!("({sums} FROM {DAYS} GROUP BY ALL)"),
        );
    };
    let contained =
        ["kept-append", "kept-delete", "kept-last", "anew-last", "again-last"].map(|it| (it, 0));
    let gone = ["anew-append", "anew-delete", "again-append", "again-delete"].map(|it| (it, 2));
    let days = ["days-delete", "days-update", "days-insert", "days-partition"].map(|it| (it, 0));
    let jobs = [&contained[..], &days, &gone].concat();
    check(&cluster, &jobs);

    // The first edit by this build hands what the catalog knows on to the manifests.
    for table in ["kept", "anew", "again", "days"] {
        cluster.shell.ok(&format!("sql `DELETE FROM {table} WHERE id = -77`"));
    }
    check(&cluster, &jobs);
    cluster.running.remove("coordinator-0");
    fs::remove_dir_all(cluster.shell.path("coordinator-0")).unwrap();
    cluster.launch(|_| true);
    cluster.shell.ok("recover");
    check(&cluster, &jobs);
}

#[test]
fn a_cluster_of_0_1_that_was_killed_during_jobs_ends_them_explicitly() {
    let mut cluster = Stopped::unpack("7819989-killed");
    cluster.start();
    let repeat = |name: &str| format!("{} --job-id {name}", cluster.record.jobs[name].line);
    cluster.shell.fails(&repeat("joining"), 1, &["upgraded from release 0.1"]);
    cluster.shell.fails(&repeat("publishing"), 3, &["version 0 of `s3://lake/late`"]);
    cluster.await_garbage_gone();
    cluster.check(&["spanned"]);
    cluster.check_rows("spanned", "scan, note", &format!("{SCANS} JOIN {NOTES} USING (id)"));
    ["held", "late"].into_iter().for_each(|it| cluster.check_delta(it));
}

#[test]
fn a_cluster_of_d6c88c6_that_was_killed_during_jobs_finishes_them() {
    finish_the_jobs_of("d6c88c6-killed", &["interrupted", "spanned"]);
}

#[test]
fn a_cluster_of_48ea14f5_that_was_killed_during_jobs_finishes_them() {
    finish_the_jobs_of("48ea14f5-killed", &["interrupted", "refreshed", "spanned"]);
}

#[test]
fn a_cluster_of_c19fc0fc_that_was_killed_during_jobs_finishes_them() {
    finish_the_jobs_of("c19fc0fc-killed", &["interrupted", "refreshed", "spanned"]);
}

#[test]
fn a_cluster_of_8c22211a_that_was_killed_during_jobs_finishes_them() {
    finish_the_jobs_of("8c22211a-killed", &["interrupted", "refreshed", "spanned"]);
}

#[test]
fn a_refresh_into_delta_that_8c22211a_left_midway_starts_over() {
    start_the_refresh_over("8c22211a-refreshing");
}

#[test]
fn a_refresh_into_delta_that_48ea14f5_left_midway_starts_over() {
    start_the_refresh_over("48ea14f5-refreshing");
}

#[test]
fn a_refresh_into_delta_that_c19fc0fc_left_midway_starts_over() {
    start_the_refresh_over("c19fc0fc-refreshing");
}

fn start_the_refresh_over(fixture: &str) {
    let mut cluster = Stopped::unpack(fixture);
    cluster.start();
    let line = &cluster.record.jobs["refreshing"].line;
    cluster.await_end_by_upgrade("refreshing");
    assert_eq!(cluster.shell.json(&format!("{line} --job-id refreshing"))["refresh"], "full");
    cluster.shell.ok("join s3://lake/night/ parcels --on id --how left --into copy");
    cluster.check_rows("copy", "scan, note", &format!("{SCANS} JOIN {NOTES} USING (id)"));
    assert_eq!(cluster.shell.json(line)["refresh"], "unchanged");
}

#[test]
fn one_repeat_suffices_though_the_earlier_run_has_yet_to_look_for_its_commit() {
    let mut cluster = Stopped::unpack("48ea14f5-refreshing");
    cluster.s3.set_mode(ServerMode::Down).unwrap();
    cluster.start();
    let line = &cluster.record.jobs["refreshing"].line;
    let repeat = cluster.shell.spawn(&format!("{line} --job-id refreshing"));
    // Nothing shows that the repeat is being held. If it comes later, it must succeed all the same.
    thread::sleep(Duration::from_secs(3));
    cluster.s3.set_mode(ServerMode::Normal).unwrap();
    repeat.exits(0);
    assert_eq!(cluster.s3.history("night").unwrap(), ["refreshing"]);
}

fn finish_the_jobs_of(fixture: &str, other_tables: &[&str]) {
    let mut cluster = Stopped::unpack(fixture);
    cluster.start();
    cluster.await_end_by_upgrade("joining");
    assert!(!cluster.shell.tables().contains(&"interrupted".into()));
    for name in ["joining", "publishing"] {
        cluster.shell.ok(&format!("{} --job-id {name}", cluster.record.jobs[name].line));
    }
    cluster.await_garbage_gone();
    cluster.check(other_tables);
    cluster.check_keys();
    for (table, how) in [("spanned", "INNER"), ("interrupted", "FULL")] {
        cluster.check_rows(table, "scan, note", &format!("{SCANS} {how} JOIN {NOTES} USING (id)"));
    }
    assert_eq!(cluster.s3.history("late").unwrap(), ["publishing"]);
    ["held", "late"].into_iter().for_each(|it| cluster.check_delta(it));
}

#[test]
fn the_killed_coordinators_have_logs_before_and_after_a_snapshot() {
    for name in ["7819989-killed", "d6c88c6-killed"] {
        let shell = Stopped::unpack(name).shell;
        let [behind, ahead] =
            ["coordinator-0", "coordinator-1"].map(|it| contents(&shell.path(it)));
        assert!(behind.snapshot_chunks.len() < ahead.snapshot_chunks.len(), "{name}");
        assert!(!behind.log.is_empty() && !ahead.log.is_empty(), "{name}");
    }
}

/// 0.1 kept no manifest of an attached table, no record of a drop, and no order among manifests.
#[test]
fn what_0_1_confirmed_survives_a_later_loss_of_every_coordinator() {
    let mut cluster = Stopped::unpack("7819989-stopped");
    // Until the recovery, this worker keeps the manifest of `dropped-later`.
    cluster.launch(|node| node != "worker-2");
    cluster.await_status(|status| status["leader"].is_string());
    cluster.shell.ok("load parcels parcels --replace");
    cluster.running.clear();
    fs::remove_dir_all(cluster.shell.path("coordinator-0")).unwrap();
    cluster.launch(|_| true);
    cluster.shell.ok("recover");
    cluster.start();
    cluster.check_tables(&[]);
    for name in ["first", "doomed", "doomed-later", "load-parcels"] {
        let repeat = format!("{} --job-id {name}", cluster.record.jobs[name].line);
        cluster.shell.fails(&repeat, 2, &["another --job-id"]);
    }
}

#[test]
fn the_workers_of_c19fc0fc_give_back_its_tables_if_the_catalog_is_lost_before_the_upgrade() {
    let mut cluster = Stopped::unpack("c19fc0fc-stopped");
    fs::remove_dir_all(cluster.shell.path("coordinator-0")).unwrap();
    cluster.launch(|_| true);
    // One worker missed this drop, and that release's records do not say whether they were confirmed.
    let [dropped] = &disputed(&cluster.shell, "dropped-later")[..] else { panic!("one claimant") };
    cluster.shell.ok(&format!("recover --set-aside {dropped}"));
    cluster.start();
    cluster.shell.ok(&format!("drop dropped-later.{dropped}"));
    cluster.check_tables(&["refreshed"]);
    let expected = format!("{SCANS} JOIN {PARCELS} USING (id) WHERE id > 0");
    cluster.check_rows("refreshed", "id, scan, city", &expected);
}

/// One worker keeps the manifest of `dropped-later`, and the others have 48ea14f5's record of that drop.
#[test]
fn a_drop_by_48ea14f5_outlasts_a_recovery_whether_or_not_this_build_has_run() {
    for has_run in [false, true] {
        let mut cluster = Stopped::unpack("48ea14f5-stopped");
        if has_run {
            let (data, old) = (cluster.shell.path("worker-2"), cluster.shell.path("old"));
            copy_folder(&data, &old);
            cluster.start();
            cluster.running.clear();
            fs::remove_dir_all(&data).unwrap();
            fs::rename(old, data).unwrap();
        }
        fs::remove_dir_all(cluster.shell.path("coordinator-0")).unwrap();
        cluster.launch(|_| true);
        let dropped = cluster.shell.json("recover")["dropped"].to_string();
        assert!(dropped.contains("dropped-later"), "{dropped}");
        assert!(!cluster.shell.tables().contains(&"dropped-later".into()));
    }
}

/// Only worker-2, which is away until the recovery, has the manifests of `dropped-later` and of `notes`.
#[test]
fn a_table_that_8c22211a_dropped_is_asked_about_once_later_versions_have_displaced_that_record() {
    let mut cluster = Stopped::unpack("8c22211a-stopped");
    cluster.launch(|node| node != "worker-2");
    let others = ["worker-0", "worker-1"].map(|it| cluster.shell.path(it));
    cluster.await_status(|status| status["leader"].is_string());
    let notes = version(&cluster.shell, "notes");
    wait_until(|| others.iter().any(|it| it.join(format!("recovered/{notes}-inherited")).exists()));
    cluster.running.clear();
    for data in &others {
        fs::remove_file(data.join(format!("store/{notes}/manifest.json"))).ok();
        entries(&data.join("dropped")).into_iter().for_each(|it| fs::remove_file(it).unwrap());
    }
    for job in 0..20_000 {
        fs::write(others[0].join(format!("dropped/{job:016x}-settled")), "").unwrap();
    }
    fs::remove_dir_all(cluster.shell.path("coordinator-0")).unwrap();
    cluster.launch(|_| true);
    let [dropped] = &disputed(&cluster.shell, "dropped-later")[..] else { panic!("one claimant") };
    cluster.shell.ok(&format!("recover --set-aside {dropped}"));
    assert_eq!(version(&cluster.shell, "notes"), notes);
    assert!(!cluster.shell.tables().contains(&"dropped-later".into()));
}

/// One worker also has the records that it got from a catalog which never knew the table.
#[test]
fn a_drop_by_48ea14f5_outlasts_a_worker_that_has_followed_a_catalog_without_it() {
    let unaware = lazyjoin_testbed::Cluster::start(spec(1)).unwrap();
    let data = unaware.data_dir(lazyjoin_testbed::Node::Worker(0));
    wait_until(|| data.join("records-receipt.lazyjoin").exists());
    unaware.nodes().for_each(|node| unaware.kill(node));
    let mut cluster = Stopped::unpack("48ea14f5-stopped");
    for record in entries(&data.join("dropped")) {
        let copy = cluster.shell.path("worker-0/dropped").join(record.file_name().unwrap());
        fs::copy(record, copy).unwrap();
    }
    fs::remove_dir_all(cluster.shell.path("coordinator-0")).unwrap();
    cluster.launch(|_| true);
    cluster.shell.ok("recover");
    assert!(!cluster.shell.tables().contains(&"dropped-later".into()));
}

#[test]
fn a_false_record_of_48ea14f5_takes_no_table_if_the_catalog_is_lost_before_the_upgrade() {
    let mut cluster = Stopped::unpack("48ea14f5-stopped");
    let is_of_parcels = |folder: &PathBuf| {
        let bytes = fs::read(folder.join("manifest.json")).unwrap_or_default();
        let manifest = lazyjoin_manifest::Manifest::decode(&bytes, Default::default());
        manifest.is_ok_and(|it| it.name.as_deref() == Some("parcels"))
    };
    let folder = entries(&cluster.shell.path("worker-0/store")).into_iter().find(is_of_parcels);
    let record = cluster.shell.path("worker-0/dropped").join(folder.unwrap().file_name().unwrap());
    fs::write(record, "").unwrap();
    fs::remove_dir_all(cluster.shell.path("coordinator-0")).unwrap();
    cluster.launch(|_| true);
    let shell = &cluster.shell;
    shell.ok(&format!("recover --choose {}", disputed(shell, "parcels")[0]));
    cluster.start();
    cluster.check_rows("parcels", "id, city", PARCELS);
}

/// The coordinator's disk counts as a backup: one worker has two later replacements, and is away at first.
#[test]
fn a_replacement_by_0_1_is_offered_before_a_migrated_backup_but_after_a_later_commit() {
    let mut cluster = Stopped::unpack("7819989-stopped");
    let store = cluster.shell.path("worker-2/store");
    let model = entries(&store).iter().find_map(|it| fs::read(it.join("manifest.json")).ok());
    let mut manifest: Value = serde_json::from_slice(&model.unwrap()).unwrap();
    let [notes, parcels] = [(1, "notes"), (2, "parcels")].map(|(job, name)| {
        manifest["name"] = name.into();
        manifest["table"]["job"] = job.into();
        manifest["table"]["files"] = Value::Array(Vec::new());
        let version = format!("{job:016x}");
        fs::create_dir(store.join(&version)).unwrap();
        fs::write(store.join(&version).join("manifest.json"), manifest.to_string()).unwrap();
        version
    });
    cluster.launch(|node| node != "worker-2");
    cluster.await_status(|status| status["leader"].is_string());
    cluster.shell.ok("load parcels parcels --replace");
    cluster.running.clear();
    fs::remove_dir_all(cluster.shell.path("coordinator-0")).unwrap();
    cluster.launch(|_| true);
    let latest = ["notes", "parcels"].map(|name| disputed(&cluster.shell, name).remove(0));
    cluster.shell.ok(&format!("recover --choose {}", latest.join(",")));
    assert_eq!(version(&cluster.shell, "notes"), notes);
    assert_ne!(version(&cluster.shell, "parcels"), parcels);
}

#[test]
fn an_old_disk_of_0_1_is_not_taken_for_the_whole_catalog() {
    let mut cluster = Stopped::unpack("7819989-killed");
    for newer in ["coordinator-1", "coordinator-3"] {
        fs::remove_dir_all(cluster.shell.path(newer)).unwrap();
    }
    cluster.launch(|_| true);
    cluster
        .await_status(|it| it["error"].as_str().is_some_and(|it| it.contains("lazyjoin recover")));
}

#[test]
fn a_coordinator_of_0_1_is_not_migrated_into_a_quorum_of_another_size() {
    let cluster = Stopped::unpack("7819989-killed");
    fs::remove_file(cluster.shell.path("coordinator-0/seating")).unwrap();
    let (line, peers) = cluster.record.nodes["coordinator-0"].split_once("--peers ").unwrap();
    let alone = format!("{line} --peers {}", peers.split(',').next().unwrap());
    cluster.shell.fails(&alone, 1, &["3 coordinators", "--peers"]);
    assert!(!cluster.shell.path("coordinator-0/coordinator-format-5").exists());
}

/// One coordinator of three can begin no epoch, so its store stays as the migration has left it.
#[test]
fn a_crash_at_any_step_of_a_migration_loses_nothing() {
    for (release, format) in [("7819989", 3), ("d6c88c6", 4)] {
        let mut cluster = Stopped::unpack(&format!("{release}-killed"));
        let crashing = cluster.shell.preload(include_str!("crash.c"), "CRASH");
        let (shell, line) = (&cluster.shell, &cluster.record.nodes["coordinator-0"]);
        let (data, original) = (shell.path("coordinator-0"), shell.path("original"));
        fs::rename(&data, &original).unwrap();
        let is_migrated = || !data.join(format!("coordinator-format-{format}")).exists();
        // Step 0 never comes.
        let run_until = |step: u32| {
            fs::write(shell.path("crash"), step.to_string()).unwrap();
            let mut command = shell.command(line);
            let mut node = command.envs(crashing.clone()).stderr(Stdio::null()).spawn().unwrap();
            wait_until(|| node.try_wait().unwrap().is_some() || is_migrated());
            node.kill().unwrap();
            assert_eq!(node.wait().unwrap().code(), None, "it gave up at step {step}");
            is_migrated()
        };
        copy_folder(&original, &data);
        assert!(run_until(0));
        let whole = contents(&data);
        let last = (1..).find(|&step| {
            fs::remove_dir_all(&data).unwrap();
            copy_folder(&original, &data);
            let has_ended = run_until(step);
            assert!(has_ended || run_until(0));
            assert!(contents(&data) == whole, "{release}, after a crash at step {step}");
            has_ended
        });
        assert!(last.unwrap() > 10, "the steps were not counted");
        cluster.start();
        cluster.check_nodes();
        assert!(cluster.shell.tables().contains(&"spanned".into()));
    }
}

/// A coordinator's `--data`, without what redb chooses freely.
#[derive(PartialEq)]
struct Contents {
    files: Vec<PathBuf>,
    membership: Option<Vec<u8>>,
    head: Vec<Vec<u8>>,
    snapshot_chunks: Vec<Vec<u8>>,
    log: Vec<Vec<u8>>,
}

fn contents(data: &Path) -> Contents {
    fn records<K: Key + 'static>(store: &Database, table: &str) -> Vec<Vec<u8>> {
        let definition = TableDefinition::<K, (u64, &[u8])>::new(table);
        let table = store.begin_read().unwrap().open_table(definition).unwrap();
        table.iter().unwrap().map(|record| record.unwrap().1.value().1.to_vec()).collect()
    }
    let store = Database::open(data.join("quorum.redb")).unwrap();
    Contents {
        files: entries(data),
        membership: fs::read(data.join("membership")).ok(),
        head: records::<()>(&store, "head"),
        snapshot_chunks: records::<(bool, u64)>(&store, "snapshot"),
        log: records::<(u64, u64)>(&store, "log"),
    }
}
