//! A table is refused if it shows a writer that can overwrite a commit, and a commit that such a writer has
//! overwritten is reported.

use lazyjoin_testbed::s3::{Gate, ServerMode};
use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::{Shell, spec, wait_until};
use crate::s3::Lake;
use crate::table_logs::{copy_ids, data_files, held_at, python, with_ids};

const SPARK: &str = "Apache-Spark/4.1.4 Delta-Lake/4.4.1";
const TABLE: &str = "s3://lake/out";

/// Writes a version that adds no rows with no condition, as Spark does. `actions` are its lines, in Python.
fn put_entry(lake: &Lake, version: u64, actions: &str) {
    let key = format!("out/_delta_log/{version:020}.json");
    let body = format!("''.join(json.dumps(it) + '\\n' for it in [{actions}])");
    python(lake, &format!("s3.put_object(Bucket='lake', Key='{key}', Body={body})"));
}

fn commit_as(lake: &Lake, version: u64, engine: &str) {
    put_entry(lake, version, &format!("{{'commitInfo': {{'engineInfo': '{engine}'}}}}"));
}

fn append(flags: &str) -> String {
    copy_ids(TABLE, &format!("--append {flags}"))
}

/// A table that `deltalake` has made, with the id 7.
fn lake() -> Lake {
    let lake = with_ids(Lake::alone());
    python(&lake, "append(7)");
    lake
}

fn on_cluster(Lake { s3, shell }: Lake) -> (Lake, Cluster) {
    let cluster = Cluster::start(ClusterSpec { env: s3.env(), ..spec(2) }).unwrap();
    (Lake { s3, shell: shell.on(&cluster) }, cluster)
}

fn check_refusal_before_any_work(lake: &Lake) {
    commit_as(lake, 1, SPARK);
    python(lake, "append(8); delta().create_checkpoint()");
    let keys = lake.s3.keys("out").unwrap();
    // An upload would never be answered.
    lake.s3.set_gate(Some(Gate::Upload)).unwrap();
    for flags in ["--append", "--replace --job-id j", "--append --dry-run"] {
        lake.shell.fails(&copy_ids(TABLE, flags), 2, &[SPARK, "version 1", "--sole-writer"]);
    }
    lake.release(ServerMode::Normal);
    assert_eq!(lake.s3.keys("out").unwrap(), keys);
    lake.shell.ok(&append("--sole-writer --job-id vouched"));
    // The flag is not among a job's arguments.
    lake.shell.ok(&append("--job-id vouched"));
    python(lake, "holds(1, 2, 7, 8)");
}

#[test]
fn a_table_that_an_early_spark_has_written_in_s3_takes_sole_writer() {
    check_refusal_before_any_work(&lake());
}

#[test]
fn a_cluster_too_refuses_a_table_that_an_early_spark_has_written() {
    let (lake, _cluster) = on_cluster(lake());
    check_refusal_before_any_work(&lake);
}

#[test]
fn a_rival_is_also_known_by_its_last_line_or_by_the_files_of_its_lock() {
    let lake = lake();
    let first = "{'txn': {'appId': 'a', 'version': 1}}";
    put_entry(
        &lake,
        1,
        &format!("{first}, {{'commitInfo': {{'clientVersion': 'delta-rs.0.17.0'}}}}"),
    );
    lake.shell.fails(&append(""), 2, &["delta-rs.0.17.0"]);
    commit_as(&lake, 1, "Apache-Spark/4.2.0 Delta-Lake/4.5.0");
    lake.shell.ok(&append(""));
    let staged = "out/_delta_log/.tmp/00000000000000000001.json.7f1c";
    python(&lake, &format!("s3.put_object(Bucket='lake', Key='{staged}', Body='{{}}')"));
    lake.shell.fails(&append(""), 2, &["_delta_log/.tmp/", "--sole-writer"]);
}

#[test]
fn a_bucket_that_rejects_a_rivals_writes_needs_no_flag() {
    let lake = lake();
    commit_as(&lake, 1, SPARK);
    for mode in [ServerMode::Demanding, ServerMode::WriteOnce] {
        lake.s3.set_mode(mode).unwrap();
        lake.shell.ok(&append(""));
    }
    python(&lake, "holds(1, 1, 2, 2, 7); assert not [it for it in keys('out/') if '-ow' in it]");
}

#[test]
fn spark_is_no_rival_of_a_delta_table_on_a_local_disk() {
    let shell = Shell::new();
    let line = "join scans parcels --on id --into out --format delta --append";
    shell.ok(line);
    let entry = format!("{{\"commitInfo\":{{\"engineInfo\":\"{SPARK}\"}}}}\n");
    std::fs::write(shell.path(&format!("out/_delta_log/{:020}.json", 1)), entry).unwrap();
    assert_eq!(shell.json(line)["delta_version"], 2);
}

#[test]
fn a_rival_that_first_commits_during_the_join_refuses_its_commit() {
    for gate in [Gate::Inspection, Gate::Commit] {
        let lake = lake();
        let join = held_at(&lake, gate, &append(""));
        commit_as(&lake, 1, SPARK);
        lake.release(ServerMode::Normal);
        assert!(join.exits(2).stderr.contains(SPARK));
        python(&lake, "holds(7)");
        wait_until(|| data_files(&lake) == 0);
    }
}

const LOSS: [&str; 3] = ["job `night` committed earlier", "version 1 of", "lost"];

#[test]
fn a_commit_that_a_rivals_first_write_has_erased_is_reported_by_the_next_job_and_by_a_repeat() {
    let lake = lake();
    lake.shell.ok(&append("--job-id night"));
    commit_as(&lake, 1, SPARK);
    lake.shell.fails(&append(""), 2, &[&LOSS[..], &[SPARK]].concat());
    // The log is then cleaned of the rival, and the loss is still known.
    for (flags, then) in [("--sole-writer", "clean()"), ("", "")] {
        let warnings = lake.shell.json(&append(flags))["warnings"].to_string();
        assert!(LOSS.iter().all(|it| warnings.contains(it)), "{warnings}");
        lake.shell.fails(&append(&format!("--job-id night {flags}")), 2, &LOSS);
        python(&lake, then);
    }
    python(&lake, "holds(1, 1, 2, 2, 7); delete(['out/_delta_log/_lazyjoin/commit-1'])");
    assert_eq!(lake.shell.json(&append(""))["warnings"], serde_json::json!([]));
}

#[test]
fn a_rivals_first_write_erases_no_commit() {
    let lake = lake();
    lake.shell.ok(&append(""));
    commit_as(&lake, 1, SPARK);
    lazyjoin_testbed::known_issue("K1", "AssertionError", || python(&lake, "holds(1, 2, 7)"));
}

#[test]
fn a_cluster_does_not_tell_a_repeat_that_an_erased_job_has_committed() {
    let lake = lake();
    // The cluster knows this job only as one that an earlier run had committed.
    lake.shell.ok(&append("--job-id elsewhere"));
    let (lake, _cluster) = on_cluster(lake);
    for id in ["elsewhere", "night", "elsewhere", "night"] {
        let report = lake.shell.json(&append(&format!("--job-id {id}")));
        assert_eq!(report["matches"]["left"]["matched"], 2);
    }
    lake.s3.set_mode(ServerMode::Down).unwrap();
    lake.shell.fails(&append("--job-id night --stall-timeout 5s"), 3, &["is not known"]);
    lake.s3.set_mode(ServerMode::Normal).unwrap();
    commit_as(&lake, 2, SPARK);
    let report = lake.shell.fails(&append("--job-id night"), 2, &["lost its version 2"]);
    assert_eq!(report["error_kind"], "job_outdated");
    lake.shell.fails(&append("--job-id next"), 2, &["job `night` committed earlier", SPARK]);
    python(&lake, "append(8); clean()");
    lake.shell.fails(&append("--job-id night"), 2, &["lost its version 2"]);
}

#[test]
fn a_cleaned_log_is_no_loss_and_only_the_latest_commits_stay_recorded() {
    let lake = lake();
    for night in 0..19 {
        assert_eq!(lake.shell.json(&append(""))["warnings"], serde_json::json!([]));
        if night % 7 == 2 {
            python(&lake, "clean()");
        }
    }
    assert_eq!(lake.s3.keys("out/_delta_log/_lazyjoin").unwrap().len(), 17);
}

/// Commits a change of no rows as this version of the Iceberg table `out`, on top of the one before.
fn commit_metadata(shell: &Shell, version: u64) {
    let file = |version| shell.path(&format!("out/metadata/v{version}.metadata.json"));
    std::fs::copy(file(version - 1), file(version)).unwrap();
}

#[test]
fn an_iceberg_folder_that_another_program_has_written_takes_sole_writer_and_its_loss_is_reported() {
    let shell = Shell::new();
    let line =
        |flags| format!("join scans parcels --on id --into out --format iceberg --append {flags}");
    shell.ok(&line(""));
    shell.ok(&line("--job-id night"));
    commit_metadata(&shell, 2);
    let words = ["another program has committed", "--sole-writer", LOSS[0]];
    shell.fails(&line(""), 2, &words);
    shell.fails(&line("--job-id night --sole-writer"), 2, &[LOSS[0], LOSS[2]]);
    assert!(shell.json(&line("--sole-writer"))["warnings"].to_string().contains(LOSS[0]));
}

#[test]
fn another_programs_first_commit_to_an_iceberg_folder_in_s3_refuses_a_running_join() {
    let lake = with_ids(Lake::alone());
    lake.shell.ok(&append("--format iceberg"));
    let join = held_at(&lake, Gate::Commit, &append("--format iceberg"));
    let (from, to) = ("lake/out/metadata/v1.metadata.json", "out/metadata/v2.metadata.json");
    python(&lake, &format!("s3.copy_object(Bucket='lake', CopySource='{from}', Key='{to}')"));
    lake.release(ServerMode::Normal);
    assert!(join.exits(2).stderr.contains("--sole-writer"));
}

#[test]
fn a_store_that_cannot_keep_the_version_hint_right_takes_sole_writer_once_the_table_exists() {
    let lake = with_ids(Lake::alone());
    lake.s3.set_mode(ServerMode::CreateOnly).unwrap();
    lake.shell.ok(&append("--format iceberg"));
    lake.shell.fails(&append("--format iceberg"), 2, &["version hint", "--sole-writer"]);
    lake.shell.ok(&append("--format iceberg --sole-writer"));
}

/// A generated id has no property in an Iceberg table, so nothing is left of its job.
#[test]
fn a_repeat_does_not_call_a_commit_lost_whose_snapshot_has_expired() {
    let (lake, _cluster) = on_cluster(with_ids(Lake::alone()));
    let line = |flags: &str| append(&format!("--format iceberg {flags}"));
    let generated = lake.shell.json(&line(""))["job"].as_str().unwrap().to_owned();
    lake.shell.ok(&line("--job-id named"));
    let repeat = line(&format!("--job-id {generated}"));
    lake.shell.ok(&repeat);
    let expire = "table = json.load(s3.get_object(Bucket='lake', Key='out/metadata/v2.metadata.json')['Body'])
table |= {'snapshots': [], 'snapshot-log': [], 'refs': {}, 'current-snapshot-id': -1}
s3.put_object(Bucket='lake', Key='out/metadata/v3.metadata.json', Body=json.dumps(table))";
    python(&lake, expire);
    lake.shell.fails(&repeat, 3, &["committed earlier", "may have expired"]);
    lake.shell.ok(&line("--job-id named"));
}
