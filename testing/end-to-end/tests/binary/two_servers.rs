//! Two servers of S3 that have a bucket of one name, each with an Iceberg catalog.

use std::fs;

use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::spec;
use crate::s3::Lake;
use crate::writing::{case_among, case_in};

fn cases() -> String {
    let catalog = include_str!("../../../testbed/s3/catalog.py");
    [catalog, include_str!("services.py"), include_str!("two_servers.py")].join("\n")
}

#[test]
fn each_catalogs_tables_are_read_and_written_on_its_own_server() {
    case_among(&cases(), "two_catalogs");
}

#[test]
fn no_kind_of_table_is_committed_through_another_server() {
    case_among(&cases(), "wrong_server");
}

#[test]
fn nor_with_credentials_that_are_not_told_what_is_missing() {
    case_among(&cases(), "blind_credentials");
}

#[test]
fn nor_through_a_copy_of_the_bucket() {
    case_among(&cases(), "copied_bucket");
}

#[test]
fn nor_through_a_copy_if_the_catalog_forbids_a_probe() {
    case_among(&cases(), "copy_with_no_probe");
}

#[test]
fn nor_through_a_copy_that_has_the_file_of_an_old_probe() {
    case_among(&cases(), "copy_of_a_probe");
}

#[test]
fn nor_by_a_worker_that_was_right_until_the_catalog_moved() {
    let lake = Lake::alone();
    case_in(&lake, &cases(), "serve_moving_catalog");
    let env = serde_json::from_slice(&fs::read(lake.shell.path("env.json")).unwrap()).unwrap();
    let cluster = Cluster::start(ClusterSpec { env, ..spec(1) }).unwrap();
    let (s3, shell) = (lake.s3, lake.shell.on(&cluster));
    let python = |code| s3.run_python(&shell.path(""), &format!("import sys\n{code}")).unwrap();
    let join = "join iceberg:lake.db.t iceberg:lake.db.t --on id --how semi --append --into";
    shell.ok(&format!("{join} iceberg:lake.db.t"));
    python("sys.move()");
    for name in ["t", "new"] {
        shell.spawn(&format!("{join} iceberg:lake.db.{name}")).exits(2);
    }
    python("assert len(sys.catalog.history('t')) == 2 and list(sys.catalog.tables) == ['t']");
}

#[test]
fn a_probe_in_another_kind_of_store_stops_no_join() {
    case_among(&cases(), "probe_on_the_catalogs_disk");
}

#[test]
fn nor_does_one_whose_file_goes_before_its_table() {
    case_among(&cases(), "probe_amid_a_drop");
}

#[test]
fn nor_does_a_catalog_that_fails_to_create_any_table() {
    case_among(&cases(), "probe_that_fails");
}

#[test]
fn a_new_table_whose_catalog_forbids_a_probe_is_not_there_until_its_join_has_ended() {
    case_among(&cases(), "new_table_with_no_probe");
}

#[test]
fn a_commit_whose_files_are_elsewhere_is_confirmed_only_once_they_are_copied() {
    case_among(&cases(), "commit_with_files_elsewhere");
}

#[test]
fn the_right_server_is_accepted_by_any_address_and_no_other_is_contacted() {
    case_among(&cases(), "right_server");
}

#[test]
fn a_probe_that_is_forbidden_left_behind_or_raced_stops_no_join() {
    case_among(&cases(), "troubled_probes");
}

#[test]
fn a_metadata_file_that_is_denied_or_replaced_stops_no_join() {
    case_among(&cases(), "metadata_files_that_prove_nothing");
}

#[test]
fn an_attached_table_keeps_its_catalog_through_restarts() {
    let lake = Lake::alone();
    case_in(&lake, &cases(), "serve_cluster");
    let env = serde_json::from_slice(&fs::read(lake.shell.path("env.json")).unwrap()).unwrap();
    let cluster = Cluster::start(ClusterSpec { env, ..spec(3) }).unwrap();
    let (s3, shell) = (lake.s3, lake.shell.on(&cluster));
    shell.ok("attach a iceberg:prod.db.t");
    for node in cluster.workers().chain([cluster.leader().unwrap()]) {
        cluster.restart(node).unwrap();
    }
    cluster.wait_until_up().unwrap();
    for into in ["iceberg:prod.db.both", "iceberg:dev.db.both"] {
        shell.ok(&format!("join a iceberg:dev.db.t --on id --how semi --into {into}"));
    }
    let check = "assert [it.ids('both') for it in __import__('sys').servers] == [[2], [2]]";
    s3.run_python(&shell.path(""), check).unwrap();
}
