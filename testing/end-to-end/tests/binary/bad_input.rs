//! Bad input gets one error that names its cause. Nothing is published, and no node exits.

use std::fs;
use std::os::unix::fs::symlink;

use lazyjoin_testbed::Cluster;

use crate::harness::{JOIN, Shell, cluster, cluster_with_tables, spec};
use crate::samples::{self, numbers, texts};

#[track_caller]
fn assert_unharmed(cluster: &Cluster, shell: &Shell, tables: &[&str]) {
    assert_eq!(shell.tables(), tables);
    cluster.ensure_none_ended().unwrap();
}

#[test]
fn bad_flags() {
    let shell = Shell::empty();
    let worker = "worker --listen 127.0.0.1:0 --data d --coordinators 127.0.0.1:1";
    shell.fails(&format!("{worker} --insecure --memory 15MiB"), 2, &["--memory", "16MiB"]);
    shell.fails(&format!("{worker} --insecure --scratch lots"), 2, &["--scratch"]);
    shell.fails("local --workers 2 --input nowhere", 2, &["--input", "nowhere"]);
    shell.fails(worker, 2, &["--keys", "--insecure"]);
    shell.fails(&format!("{JOIN} --how sideways"), 2, &["--how", "anti"]);
    shell.fails(&format!("{JOIN} --stall-timeout soon"), 2, &["--stall-timeout"]);
    shell.fails("join a b --on x= --into c", 2, &["--on"]);
    shell.fails("join a b --into c", 2, &["--on"]);
    shell.fails("status", 2, &["--coordinators", "LAZYJOIN_COORDINATORS"]);
    shell.fails("status --insecure --coordinators portless", 2, &["portless", "HOST:PORT"]);
    shell.fails("status --coordinators a:1 --keys nowhere", 2, &["nowhere", "keygen"]);
    shell.fails("status --coordinators a:1 --keys k --insecure", 2, &["--keys", "--insecure"]);
    shell.ok("keygen keys");
    shell.fails("keygen keys", 2, &["keys", "exists"]);
}

#[test]
fn missing_tables_columns_and_jobs() {
    let (cluster, shell) = cluster_with_tables(2);
    shell.fails("join scans ghosts --on id --into out", 2, &["ghosts"]);
    shell.fails("join scans parcels --on depot --into out", 2, &["depot"]);
    shell.fails("join scans parcels --on id --into a/b", 2, &["a/b"]);
    shell.fails(&format!("{JOIN} --memory 1GiB"), 2, &["--memory"]);
    for command in ["job", "cancel", "drop"] {
        shell.fails(&format!("{command} ghosts"), 2, &["ghosts"]);
    }
    assert_unharmed(&cluster, &shell, &["parcels", "scans"]);
}

#[test]
fn incompatible_keys_and_clashing_columns() {
    let (cluster, shell) = cluster(2);
    samples::write(&shell.path("named.parquet"), [("id", texts(0..9))]);
    shell.ok("load scans scans");
    shell.ok("load named named.parquet");
    shell.fails("join scans named --on id --into out", 2, &["`id`"]);
    shell.fails("join scans scans --on id --into out", 2, &["`depot`"]);
    assert_unharmed(&cluster, &shell, &["named", "scans"]);
}

#[test]
fn outputs_that_exist() {
    let (cluster, shell) = cluster_with_tables(2);
    let tables = shell.json("tables");
    shell.fails("join scans parcels --on id --into parcels", 2, &["parcels", "--replace"]);
    shell.fails("load scans parcels", 2, &["scans", "--replace"]);
    shell.fails("export scans parcels", 2, &["parcels", "exists"]);
    assert_eq!(shell.json("tables"), tables);
    assert_unharmed(&cluster, &shell, &["parcels", "scans"]);
}

#[test]
fn files_that_cannot_be_loaded() {
    let (cluster, shell) = cluster(2);
    fs::create_dir(shell.path("hollow")).unwrap();
    shell.fails("load t scans nowhere", 2, &["nowhere"]);
    shell.fails("load t scans hollow", 2, &["hollow"]);
    samples::write(&shell.path("named/0.parquet"), [("id", texts(0..9))]);
    shell.fails("load t scans named", 2, &["scans/0.parquet", "named/0.parquet", "`id`"]);
    samples::truncate(&shell.path("scans/3.parquet"));
    shell.fails("load t scans", 2, &["scans/3.parquet"]);
    assert_unharmed(&cluster, &shell, &[]);
}

#[test]
fn files_that_cannot_be_attached() {
    let (cluster, shell) = cluster(2);
    let file = |worker, name: &str| cluster.input_dir(worker).join(name);
    shell.fails("attach t nowhere", 2, &["nowhere"]);

    samples::write(&file(0, "cut/a.parquet"), [("id", numbers(0..99))]);
    samples::truncate(&file(0, "cut/a.parquet"));
    shell.fails("attach t cut", 2, &["cut/a.parquet"]);

    samples::write(&file(0, "mixed/a.parquet"), [("id", numbers(0..9))]);
    samples::write(&file(1, "mixed/b.parquet"), [("id", texts(0..9))]);
    shell.fails("attach t mixed", 2, &["mixed/a.parquet", "mixed/b.parquet", "`id`"]);

    samples::write(&file(0, "twins/a.parquet"), [("id", numbers(0..9))]);
    samples::write(&file(1, "twins/a.parquet"), [("id", numbers(1..10))]);
    shell.fails("attach t twins", 2, &["twins/a.parquet", "differ"]);
    assert_unharmed(&cluster, &shell, &[]);
}

#[test]
fn paths_that_escape_the_input() {
    let (cluster, shell) = cluster(2);
    let input = cluster.input_dir(0);
    samples::write(&input.join("../secrets/a.parquet"), [("id", numbers(0..9))]);
    symlink("../secrets", input.join("door")).unwrap();
    fs::create_dir(input.join("room")).unwrap();
    symlink("../../secrets/a.parquet", input.join("room/window.parquet")).unwrap();

    shell.fails("attach t ../secrets", 2, &["../secrets", "--input"]);
    shell.fails(&format!("attach t {}", shell.path("scans").display()), 2, &["scans", "--input"]);
    shell.fails("attach t door", 2, &["door", "--input"]);
    shell.fails("attach t room", 2, &["room", "--input"]);
    assert_unharmed(&cluster, &shell, &[]);
}

#[test]
fn a_corrupt_page() {
    let (cluster, shell) = cluster(2);
    for input in [0, 1].map(|worker| cluster.input_dir(worker)) {
        samples::write_tables(&input);
        samples::corrupt_last_page(&input.join("scans/4.parquet"));
    }
    shell.attach_samples();
    shell.fails(&format!("{JOIN} --job-id j"), 2, &["scans/4.parquet"]);
    assert_eq!(shell.json("job j")["state"], "failed");
    assert_unharmed(&cluster, &shell, &["parcels", "scans"]);
}

#[test]
fn a_file_changed_since_it_was_attached() {
    let (cluster, shell) = cluster(2);
    samples::write_tables(&cluster.input_dir(0));
    shell.attach_samples();
    let scans = cluster.input_dir(0).join("scans");
    fs::copy(scans.join("1.parquet"), scans.join("2.parquet")).unwrap();
    shell.fails(JOIN, 2, &["scans/2.parquet", "changed"]);
    assert_unharmed(&cluster, &shell, &["parcels", "scans"]);
}

#[test]
fn the_wrong_keys_or_none() {
    let (cluster, shell) = cluster_with_tables(2);
    shell.ok("keygen other");
    shell.fails(&format!("{JOIN} --keys other"), 2, &["other keys", "--keys"]);
    shell.fails("init --keys other", 2, &["other keys"]);
    shell.fails("drop scans --insecure", 2, &["TLS", "--keys"]);
    assert_unharmed(&cluster, &shell, &["parcels", "scans"]);
}

#[test]
fn no_reachable_coordinator() {
    let cluster = Cluster::prepare(spec(2)).unwrap();
    let first = cluster.address(cluster.coordinators().next().unwrap()).to_string();
    Shell::empty().on(&cluster).fails(JOIN, 1, &[&first, "--coordinators"]);
}

#[test]
fn a_cluster_that_was_never_initialized() {
    let cluster = Cluster::prepare(spec(2)).unwrap();
    cluster.coordinators().for_each(|node| cluster.start_node(node).unwrap());
    Shell::empty().on(&cluster).fails(JOIN, 1, &["lazyjoin init"]);
}
