//! A command that exits with 0 describes a result that is there.

use std::fs;

use serde_json::json;

use crate::harness::{JOIN, cluster, cluster_with_tables};
use crate::s3::Lake;

#[test]
fn a_load_cannot_take_the_name_of_a_table_in_a_catalog() {
    let (_cluster, shell) = cluster(2);
    shell.fails("load iceberg:lake.db.t scans", 2, &["plain name"]);
}

#[test]
fn a_repeat_after_a_recovery_does_not_call_a_full_refresh_unchanged() {
    let (cluster, shell) = cluster_with_tables(2);
    let refresh = || shell.json(&format!("{JOIN} --refresh --job-id night"))["refresh"].clone();
    assert_eq!(refresh(), "full");
    crate::recovering::lose_coordinators(&cluster);
    shell.ok("recover");
    assert_eq!(refresh(), "written");
}

#[test]
fn a_repeat_with_a_layout_does_not_list_files_that_are_gone() {
    let (lake, _cluster) = Lake::on_cluster();
    let field = json!({"name": "id", "type": "long", "nullable": true, "metadata": {}});
    let layout = json!({"schema": {"type": "struct", "fields": [field]}});
    fs::write(lake.shell.path("layout.json"), layout.to_string()).unwrap();
    let join = "join s3://lake/scans/ s3://lake/parcels/ --on id --select id --into s3://lake/out/ \
                --layout layout.json --job-id night";
    assert_eq!(lake.shell.json(join)["file_list"], lake.shell.json(join)["file_list"]);
    let one = "listed = next(it for it in keys('out/') if it.endswith('_files.json'))
first = s3.get_object(Bucket='lake', Key=listed)['Body'].read().splitlines()[0]
delete(['out/' + json.loads(first)['path']])";
    for deletion in [one, "delete(keys('out/'))"] {
        crate::table_logs::python(&lake, deletion);
        lake.shell.fails(join, 2, &["committed earlier", "all of its files"]);
    }
}

#[test]
fn a_table_whose_name_is_like_that_of_a_list_is_joined() {
    let (_cluster, shell) = cluster_with_tables(2);
    shell.ok("load list:scans scans");
    let rows = shell.json("join list:scans parcels --on id --into out")["rows"].clone();
    assert_eq!(rows, shell.check_table("out", "inner"));
    let statement = "sql `FROM \"list:scans\" JOIN parcels USING (id)` --into list:out";
    assert_eq!(shell.json(statement)["rows"], rows);
    shell.fails("join list:typo parcels --on id --into other", 2, &["`list:typo`", "a file"]);
}

#[test]
fn a_load_does_not_report_the_job_that_took_its_id_after_a_recovery() {
    let (cluster, shell) = cluster_with_tables(2);
    let away = lazyjoin_testbed::Node::Worker(0);
    cluster.kill(away);
    let first = shell.spawn_until_progress("load mine scans --job-id night --stall-timeout 10m");
    first.signal(libc::SIGSTOP);
    cluster.restart(away).unwrap();
    crate::recovering::lose_coordinators(&cluster);
    shell.ok("recover");
    shell.ok("load theirs parcels --job-id night");
    first.signal(libc::SIGCONT);
    assert!(first.exits(3).stderr.contains("other arguments"));
    assert_eq!(shell.tables(), ["parcels", "scans", "theirs"]);
}

#[test]
fn a_load_that_a_recovery_has_forgotten_does_not_end_the_load_that_took_its_id() {
    let (cluster, shell) = cluster_with_tables(2);
    let away = lazyjoin_testbed::Node::Worker(0);
    let stopped_load = |words: String| {
        let load = shell.spawn_until_progress(&format!("load {words} --stall-timeout 10m"));
        load.signal(libc::SIGSTOP);
        load
    };
    let stopped_loads = |folder: &str| {
        cluster.kill(away);
        let loads =
            ["a", "b"].map(|id| stopped_load(format!("{folder}-{id} {folder} --job-id {id}")));
        cluster.restart(away).unwrap();
        loads
    };
    let forgotten = stopped_loads("scans");
    crate::recovering::lose_coordinators(&cluster);
    shell.ok("recover");
    let later = stopped_loads("parcels");
    forgotten[0].signal(libc::SIGINT);
    for (loads, code) in [(forgotten, 3), (later, 0)] {
        for load in loads {
            load.signal(libc::SIGCONT);
            load.exits(code);
        }
    }
    assert_eq!(shell.tables(), ["parcels", "parcels-a", "parcels-b", "scans"]);
}

#[test]
fn a_repeat_with_replace_is_not_told_to_pass_replace() {
    let (lake, _cluster) = crate::s3::Lake::on_cluster();
    let join = "join s3://lake/scans s3://lake/parcels --on id --into s3://lake/out";
    lake.shell.ok(join);
    lake.shell.fails(&format!("{join} --job-id again"), 2, &["--replace"]);
    let refusal = lake.shell.fails(&format!("{join} --job-id again --replace"), 2, &["--job-id"]);
    assert_eq!(refusal["error_kind"], "job_name_taken");
    assert!(!refusal["error"].to_string().contains("--replace"), "{refusal}");
}

#[test]
fn a_job_id_is_bound_to_replace() {
    let (_cluster, shell) = crate::harness::cluster(2);
    shell.ok("load t scans --job-id first");
    shell.fails("load t scans --job-id first --replace", 2, &["another --job-id"]);
    shell.ok("load t scans --job-id second --replace");
    shell.fails("load t scans --job-id second", 2, &["another --job-id"]);
    shell.ok("load t scans --job-id second --replace");
}
