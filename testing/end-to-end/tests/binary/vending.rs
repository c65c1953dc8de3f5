//! Tables whose files can be reached only with the credentials that their catalog hands out.

use std::fs;
use std::path::Path;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{entries, spec};
use crate::s3::Lake;
use crate::writing::{case_among, case_in};

fn cases() -> String {
    let catalog = include_str!("../../../testbed/s3/catalog.py");
    [catalog, include_str!("services.py"), include_str!("vending.py")].join("\n")
}

#[test]
fn each_table_is_read_and_written_with_its_own_credentials() {
    case_among(&cases(), "reads_and_writes");
}

#[test]
fn a_join_outlives_credentials_that_expire_or_are_revoked() {
    case_among(&cases(), "expiries");
}

#[test]
fn a_catalog_is_asked_only_for_what_the_own_credentials_cannot_do() {
    case_among(&cases(), "own_credentials_come_first");
}

#[test]
fn a_refusal_says_why_the_catalog_has_not_helped() {
    case_among(&cases(), "refusals");
}

#[test]
fn no_file_goes_to_the_server_of_another_table_with_the_same_location() {
    case_among(&cases(), "twins");
}

#[test]
fn nor_does_a_file_of_a_new_table() {
    case_among(&cases(), "new_twin");
}

#[test]
fn no_result_goes_to_a_bucket_of_the_same_name_on_another_server() {
    case_among(&cases(), "two_servers");
}

#[test]
fn nor_does_a_join_succeed_there_if_its_catalog_names_no_server() {
    case_among(&cases(), "unnamed_server");
}

#[test]
fn a_metadata_file_that_is_denied_replaced_or_sought_elsewhere_stops_no_join() {
    case_among(&cases(), "metadata_files_that_prove_nothing");
}

#[test]
fn tables_may_share_a_folder_for_their_data() {
    case_among(&cases(), "shared_data_path");
}

#[test]
fn a_look_above_a_folder_does_not_wait_for_a_catalog_that_it_has_no_need_of() {
    case_among(&cases(), "needless_catalog");
}

#[test]
fn a_public_table_is_read_without_a_search_for_credentials() {
    case_among(&cases(), "public_bucket");
}

#[test]
fn a_process_with_no_credentials_outlasts_a_catalogs_outage() {
    case_among(&cases(), "outage_with_no_credentials");
}

#[test]
fn new_leaders_and_workers_find_the_credentials_and_store_none() {
    let lake = Lake::alone();
    case_in(&lake, &cases(), "serve_cluster");
    let env = serde_json::from_slice(&fs::read(lake.shell.path("env.json")).unwrap()).unwrap();
    let cluster = Cluster::start(ClusterSpec { env, ..spec(3) }).unwrap();
    let (s3, shell) = (lake.s3, lake.shell.on(&cluster));
    let python = |code: &str| {
        let code = format!("service = __import__('sys').vending\n{code}");
        s3.run_python(&shell.path(""), &code).unwrap()
    };

    shell.ok("attach a iceberg:lake.db.a");
    for node in cluster.workers().chain([cluster.leader().unwrap()]) {
        cluster.restart(node).unwrap();
    }
    cluster.wait_until_up().unwrap();
    shell.ok("join a a --on id --how semi --into kept --dry-run");
    let join =
        shell.spawn("join a iceberg:lake.db.ab --on id --how semi --into iceberg:lake.db.out");
    python("assert service.is_holding.wait(120)");
    for node in [cluster.leader().unwrap(), Node::Worker(0), Node::Worker(1)] {
        cluster.restart(node).unwrap();
    }
    python("service.revoke(); service.go_on.set()");
    let outcome = join.exits(0);
    python("assert service.ids('out') == [0, 1, 2] and not service.trespasses");

    // A new table takes an old one's name, while the workers still know both by their old folders.
    python("tables = service.catalog.tables; tables['ab'] = tables.pop('out'); service.revoke()");
    shell.ok("join iceberg:lake.db.ab a --on id --how semi --into swapped");

    assert!(!format!("{outcome:?}").contains("HUSH"));
    [cluster.dir(), &cluster.log_dir()].into_iter().for_each(assert_no_secret);
}

fn assert_no_secret(path: &Path) {
    if path.is_dir() {
        return entries(path).iter().for_each(|it| assert_no_secret(it));
    }
    // A spill may have been deleted since it was listed.
    let text = String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let is_secret = |(at, _)| text[at + 4..].starts_with(|it: char| it.is_ascii_digit());
    assert!(!text.match_indices("HUSH").any(is_secret), "{path:?} has a secret");
}
