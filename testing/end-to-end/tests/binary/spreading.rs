//! Tables that ask for their files to be spread over the prefixes of a store.

use std::collections::BTreeSet;

use lazyjoin_testbed::s3::{Gate, ServerMode};
use lazyjoin_testbed::store_proxy::{Kind, StoreLimits};
use lazyjoin_testbed::{Cluster, ClusterSpec, wait_until};

use crate::harness::spec;
use crate::s3::{JOIN, Lake};

/// The data files of `out`, by the folders before their job's own.
fn prefixes(lake: &Lake) -> Vec<String> {
    let keys = lake.s3.keys("out").unwrap().into_iter().filter(|it| it.ends_with(".parquet"));
    keys.filter_map(|it| Some(it.split_once("lazyjoin-")?.0.to_owned())).collect()
}

#[test]
fn a_delta_table_gets_random_prefixes_and_a_cancelled_job_leaves_nothing_in_them() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { shell, s3 } = &lake;
    shell.ok(JOIN);
    let plain = prefixes(&lake);
    assert!(plain.iter().all(|it| it == "out/"));
    let randomize = r#"
import json, boto3
s3 = boto3.client("s3", region_name="us-east-1", **{k: v for k, v in options.items() if k.startswith(("aws", "endpoint"))})
log = "out/_delta_log/%020d.json"
lines = map(json.loads, s3.get_object(Bucket="lake", Key=log % 0)["Body"].read().splitlines())
action = next(it for it in lines if "metaData" in it)
action["metaData"]["configuration"]["delta.randomizeFilePrefixes"] = "true"
s3.put_object(Bucket="lake", Key=log % 1, Body=json.dumps(action).encode())
"#;
    s3.run_python(&shell.path(""), randomize).unwrap();

    let replace = format!("{JOIN} --replace --sole-writer");
    s3.set_gate(Some(Gate::Inspections)).unwrap();
    let mut join = shell.spawn(&format!("{replace} --job-id j"));
    join.until(|_| s3.counts().unwrap().is_holding);
    // The first job's clean-up may be what is held.
    join.until(|_| prefixes(&lake).iter().any(|it| it.len() == "out/0/".len()));
    shell.ok("cancel j");
    lake.release(ServerMode::Normal);
    join.wait();
    // The first job's orphans may go first, so a count of files would prove nothing.
    wait_until(|| prefixes(&lake).iter().all(|it| it == "out/"));
    wait_until(|| prefixes(&lake).len() <= plain.len());

    // The files that were merged into others go, and the published ones stay.
    let files = shell.json(&replace)["files"].as_u64().unwrap() as usize;
    wait_until(|| s3.keys("out").unwrap().iter().all(|it| !it.contains("_staging")));
    wait_until(|| prefixes(&lake).iter().filter(|it| *it != "out/").count() == files);
    lake.check_delta("out", 2, "inner");
    lake.check_delta("out", 0, "inner");
}

#[test]
fn an_iceberg_table_gets_the_layout_for_object_stores() {
    let Lake { s3, shell } = Lake::alone();
    let env = [s3.env(), s3.start_catalog().unwrap().into()].concat();
    let cluster = Cluster::start(ClusterSpec { env, ..spec(3) }).unwrap();
    let lake = Lake { s3, shell: shell.on(&cluster) };
    let join = "join s3://lake/scans s3://lake/parcels --on id --into iceberg:lake.db.out";
    lake.shell.ok(&format!("{join} --partition-by `bucket(64,id)`"));
    let enable = r#"
from pyiceberg.catalog.rest import RestCatalog
url = options["endpoint_url"]
settings = {"s3.endpoint": url, "s3.access-key-id": "checker", "s3.secret-access-key": "-", "s3.region": "us-east-1"}
table = RestCatalog("lake", uri=f"{url}/catalog", token="=checker/", **settings).load_table("db.out")
table.transaction().set_properties({"write.object-storage.enabled": "true"}).commit_transaction()
"#;
    lake.s3.run_python(&lake.shell.path(""), enable).unwrap();
    lake.shell.ok(&format!("{join} --append"));
    let spread = BTreeSet::from_iter(prefixes(&lake).into_iter().filter(|it| it != "out/data/"));
    assert!(spread.len() > 8 && spread.iter().all(|it| it.len() == "out/data/0/".len()));
    lake.s3.read_added("out", 1, &lake.shell.path("seen")).unwrap();
    lake.shell.check_folder("seen", "inner");
}

#[test]
fn the_commit_of_an_ordinary_table_lists_no_shards() {
    let mut lake = Lake::alone();
    let proxy = lake.s3.proxy(StoreLimits::NONE).unwrap();
    lake.shell.env.extend([proxy.env()]);
    let join = lake.join_up_to(Gate::Commit, "");
    let listed_shards = || {
        let counts = proxy.counts().0;
        let shards = (0..16).filter_map(|shard| counts.get(&format!("out/{shard:x}/")));
        shards.filter(|it| it.contains_key(&Kind::List)).count()
    };
    // The files have been checked twice by now.
    assert_eq!(listed_shards(), 0);
    lake.release(ServerMode::Normal);
    join.exits(0);
    // The clean-up lists every shard, which shows that the proxy sees such listings.
    assert_eq!(listed_shards(), 16);
    lake.check_delta("out", 0, "inner");
}
