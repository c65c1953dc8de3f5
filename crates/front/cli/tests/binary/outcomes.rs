//! A command that exits with 0 describes a result that is there.

use std::fs;

use lazyjoin_testbed::known_issue;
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
    let again = refresh();
    known_issue("B115", "it says unchanged", || {
        assert_ne!(again, "unchanged", "it says unchanged")
    });
}

#[test]
fn a_repeat_with_a_layout_does_not_list_files_that_are_gone() {
    let (lake, _cluster) = Lake::on_cluster();
    let field = json!({"name": "id", "type": "long", "nullable": true, "metadata": {}});
    let layout = json!({"schema": {"type": "struct", "fields": [field]}});
    fs::write(lake.shell.path("layout.json"), layout.to_string()).unwrap();
    let join = "join s3://lake/scans/ s3://lake/parcels/ --on id --select id --into s3://lake/out/ \
                --layout layout.json --job-id night";
    lake.shell.ok(join);
    let delete = "for key in keys('out/'): s3.delete_object(Bucket='lake', Key=key)";
    crate::table_logs::python(&lake, delete);
    let code = lake.shell.command(join).output().unwrap().status.code();
    known_issue("B92", "it confirms them", || assert_eq!(code, Some(2), "it confirms them"));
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
