//! A repeated `--job-id` says "committed" only if the table is what the command asks for.

use std::fs;

use crate::attach_inputs::place_scans;
use crate::harness::{JOIN, cluster, cluster_with_tables, contents, entries};
use crate::s3::Lake;
use crate::samples;

#[test]
fn a_load_is_bound_to_its_files() {
    let (_cluster, shell) = cluster(2);
    let load = "load t scans --replace --job-id L";
    assert_eq!(shell.json(load), shell.json(load));
    shell.fails("load t parcels --replace --job-id L", 2, &["`L`", "other arguments or files"]);
    let files = entries(&shell.path("scans"));
    fs::copy(&files[0], &files[1]).unwrap();
    shell.fails(load, 2, &["`L`", "other arguments or files"]);
}

#[test]
fn an_attach_is_bound_to_its_files() {
    let (cluster, shell) = cluster(2);
    place_scans(&cluster, &shell, "scans", [&[0], &[1], &[]]);
    let attach = "attach t scans --min-copies 1 --replace --job-id A";
    assert_eq!(shell.json(attach), shell.json(attach));
    shell.fails("attach t other --min-copies 1 --replace --job-id A", 2, &["other arguments"]);

    place_scans(&cluster, &shell, "scans", [&[], &[], &[1]]);
    shell.fails(attach, 2, &["`A`", "has appeared"]);
    let files = entries(&cluster.input_dir(1).join("scans"));
    files.iter().skip(1).step_by(2).for_each(|added| fs::remove_file(added).unwrap());
    shell.ok(attach);
    fs::copy(&entries(&shell.path("parcels"))[0], &files[0]).unwrap();
    shell.fails(attach, 2, &["was rewritten"]);
    fs::remove_file(&files[0]).unwrap();
    shell.fails(attach, 2, &["can no longer be found"]);
}

#[test]
fn a_repeated_join_attaches_and_warns_of_an_input_that_has_changed() {
    let (_cluster, shell) = cluster_with_tables(2);
    let join = format!("{JOIN} --replace --job-id J");
    let first = shell.json(&join);
    shell.ok("export out before");
    shell.ok("load scans scans --replace");
    assert!(!shell.ok(&join).stderr.contains("committed earlier"));

    fs::remove_file(&entries(&shell.path("scans"))[0]).unwrap();
    shell.ok("load scans scans --replace");
    assert!(shell.ok(&join).stderr.contains("the files that `scans` was given since"));
    let again = shell.json(&join);
    assert_eq!(again["rows"], first["rows"]);
    assert!(again["warnings"].to_string().contains("committed earlier"), "{again}");
    shell.ok("export out after");
    assert!(contents(&shell.path("before")) == contents(&shell.path("after")));
    shell.ok("drop scans");
    shell.ok(&join);
}

#[test]
fn a_job_whose_table_is_gone_does_not_succeed_again() {
    let (_cluster, shell) = cluster_with_tables(2);
    let join = format!("{JOIN} --job-id J");
    shell.ok(&join);
    shell.ok("drop out");
    assert_eq!(shell.fails(&join, 2, &["`out` was dropped"])["error_kind"], "job_outdated");
    shell.ok("load out parcels");
    shell.fails(&join, 2, &["`out` was replaced"]);
    assert_eq!(shell.json("job J")["state"], "committed");
}

#[test]
fn a_repeated_attach_needs_as_many_workers_as_the_first_did() {
    let (cluster, shell) = cluster(3);
    place_scans(&cluster, &shell, "scans", [&[0, 1], &[1, 2], &[0, 2]]);
    let [plain, covered] =
        ["attach a scans --job-id A", "attach b scans --job-id B --min-copies 2"];
    shell.ok(plain);
    shell.ok(covered);
    cluster.kill(lazyjoin_testbed::Node::Worker(2));
    shell.ok(covered);
    shell.fails(&format!("{plain} --stall-timeout 5s"), 3, &["committed earlier"]);
}

#[test]
fn an_attach_from_object_storage_is_bound_to_its_files() {
    let (Lake { s3, shell }, _cluster) = Lake::on_cluster();
    let write = |name: &str, ids| {
        samples::write(&shell.path(&format!("t/{name}.parquet")), [("id", samples::numbers(ids))]);
        s3.put(&shell.path("t"), "t").unwrap();
    };
    write("a", 10..20);
    let attach = "attach t s3://lake/t --job-id A";
    assert_eq!(shell.json(attach), shell.json(attach));
    write("a", 20..30);
    shell.fails(attach, 2, &["committed earlier", "have changed"]);
    write("a", 10..20);
    shell.ok(attach);
    write("b", 10..20);
    shell.fails(attach, 2, &["committed earlier", "have changed"]);
    assert_eq!(shell.tables(), ["t"]);
}
