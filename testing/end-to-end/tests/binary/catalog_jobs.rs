//! Jobs on a catalog's tables: without credentials, in a shared folder, and through restarts.

use std::fs;
use std::path::Path;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{entries, spec};
use crate::s3::Lake;
use crate::writing::{case_among, case_in};

/// As in `catalog_jobs.py`.
const SECRET: &str = "HUSH-7f3a";

fn cases() -> String {
    let catalog = include_str!("../../../testbed/s3/catalog.py");
    [catalog, include_str!("services.py"), include_str!("catalog_jobs.py")].join("\n")
}

#[test]
fn a_public_table_is_read_without_a_search_for_credentials() {
    case_among(&cases(), "public_bucket");
}

#[test]
fn tables_may_share_a_folder_for_their_data() {
    case_among(&cases(), "shared_data_path");
}

#[test]
fn an_answer_that_repeats_a_secret_is_not_shown() {
    case_among(&cases(), "echoed_secrets");
}

#[test]
fn a_job_outlasts_restarts_and_no_node_stores_or_logs_a_secret() {
    let lake = Lake::alone();
    case_in(&lake, &cases(), "serve_cluster");
    let env = serde_json::from_slice(&fs::read(lake.shell.path("env.json")).unwrap()).unwrap();
    let cluster = Cluster::start(ClusterSpec { env, ..spec(3) }).unwrap();
    let (s3, shell) = (lake.s3, lake.shell.on(&cluster));
    let python = |code: &str| {
        let code = format!("service = __import__('sys').guarded\n{code}");
        s3.run_python(&shell.path(""), &code).unwrap()
    };

    shell.ok("attach a iceberg:lake.db.a");
    let join =
        shell.spawn("join a iceberg:lake.db.b --on id --how semi --into iceberg:lake.db.out");
    python("assert service.is_holding.wait(120)");
    for node in [cluster.leader().unwrap(), Node::Worker(0), Node::Worker(1)] {
        cluster.restart(node).unwrap();
    }
    python("service.go_on.set()");
    let outcome = join.exits(0);
    python("assert service.ids('out') == [0, 1, 2] and len(service.catalog.history('out')) == 1");

    // A new table takes an old one's name, while the workers still know both by their old folders.
    python("tables = service.catalog.tables; tables['b'] = tables.pop('out')");
    shell.ok("join iceberg:lake.db.b a --on id --how semi --into iceberg:lake.db.swapped");
    python("assert service.ids('swapped') == [0, 1, 2]");

    assert!(!format!("{outcome:?}").contains(SECRET));
    [cluster.dir(), &cluster.log_dir()].into_iter().for_each(assert_no_secret);
}

fn assert_no_secret(path: &Path) {
    if path.is_dir() {
        return entries(path).iter().for_each(|it| assert_no_secret(it));
    }
    // A spill may have been deleted since it was listed.
    let bytes = fs::read(path).unwrap_or_default();
    assert!(!String::from_utf8_lossy(&bytes).contains(SECRET), "{path:?} has a secret");
}
