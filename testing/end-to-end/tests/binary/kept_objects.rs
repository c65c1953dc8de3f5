//! What a worker keeps of the objects that a refresh has downloaded.

use std::fs;
use std::path::PathBuf;

use lazyjoin_testbed::s3::S3;
use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::{Shell, entries, parquet_files, spec, wait_until};
use crate::s3::JOIN;

/// It has one worker, so that no timing decides who scans what.
struct Nights {
    s3: S3,
    cluster: Cluster,
    shell: Shell,
    scans: &'static str,
}

impl Nights {
    fn start(scans: &'static str) -> Nights {
        let s3 = S3::start().unwrap();
        let env = [s3.env(), s3.start_catalog().unwrap().into()].concat();
        let cluster = Cluster::start(ClusterSpec { env, ..spec(1) }).unwrap();
        let nights = Nights { shell: Shell::empty().on(&cluster), s3, cluster, scans };
        nights.set_scans("first");
        nights
    }

    fn set(&self, table: &str, query: &str) {
        fs::create_dir_all(self.shell.path(table)).unwrap();
        self.shell.sql(&format!(
            "COPY ({query}) TO '{table}/all.parquet' (ROW_GROUP_SIZE 10000, COMPRESSION uncompressed)"
        ));
        self.s3.put(&self.shell.path(table), table).unwrap();
    }

    /// Every version has the same name and size.
    fn set_scans(&self, version: &str) {
        let columns = format!("i % 1000 AS id, md5('{version}' || i) AS scan");
        self.set("scans", &format!("SELECT {columns} FROM range(100000) t(i)"));
    }

    /// Changes one parcel, and returns what the refresh has downloaded, over the size of the scans.
    #[track_caller]
    fn refresh(&self, night: u32) -> f64 {
        self.set(
            "parcels",
            &format!("SELECT i AS id, i = {night} AS is_late FROM range(990) t(i)"),
        );
        let join = format!("join {} s3://lake/parcels --on id --into s3://lake/out", self.scans);
        let served_bytes = || self.s3.counts().unwrap().served_bytes;
        let (before, _, after) =
            (served_bytes(), self.shell.ok(&format!("{join} --refresh")), served_bytes());

        // This join drops no row, and leaves no deletion vector.
        let copy = "join s3://lake/out s3://lake/parcels --on id --how anti --right-where id<0";
        self.shell.ok(&format!("{copy} --into s3://lake/{night}"));
        let folder = night.to_string();
        self.s3.read_delta(&folder, 0, &self.shell.path(&folder)).unwrap();
        let expected = "FROM 'scans/all.parquet' s JOIN 'parcels/all.parquet' p USING (id)";
        self.shell.check_sql(&folder, expected);
        let scans = &parquet_files(&self.shell.path("scans"))[0];
        (after - before) as f64 / scans.metadata().unwrap().len() as f64
    }

    fn python(&self, code: &str) {
        self.s3.run_python(&self.shell.path(""), code).unwrap();
    }

    fn kept_files(&self) -> Vec<PathBuf> {
        let scratch = self.cluster.workers().map(|it| self.cluster.data_dir(it).join("scratch"));
        let is_kept = |it: &PathBuf| it.file_name().unwrap().to_string_lossy().starts_with("kept-");
        scratch.flat_map(|it| entries(&it)).filter(is_kept).collect()
    }
}

#[test]
fn the_big_table_is_downloaded_again_only_if_its_copy_is_damaged_lost_or_outdated() {
    let nights = Nights::start("s3://lake/scans");
    assert!(nights.refresh(0) > 0.9);
    assert!(nights.refresh(1) < 0.4);

    for file in nights.kept_files() {
        let mut bytes = fs::read(&file).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(file, bytes).unwrap();
    }
    assert!(nights.refresh(2) > 0.9);
    nights.kept_files().into_iter().for_each(|file| _ = fs::remove_file(file));
    assert!(nights.refresh(3) > 0.9);

    let outdated = nights.kept_files();
    assert!(!outdated.is_empty());
    nights.set_scans("other");
    assert!(nights.refresh(4) > 0.9);
    wait_until(|| outdated.iter().all(|file| !file.exists()));
}

const CONVERT: &str =
    "import deltalake\ndeltalake.convert_to_deltalake('s3://lake/scans', storage_options=options)";

/// The table's log is the same throughout, and no scan fails.
#[test]
fn a_repair_leaves_nothing_of_a_damaged_object_that_could_be_decoded() {
    let nights = Nights::start("s3://lake/scans");
    nights.set_scans("damaged");
    nights.python(CONVERT);
    nights.refresh(0);
    assert!(nights.refresh(1) < 0.4);

    nights.set_scans("restored");
    assert!(nights.refresh(2) > 0.9);
    assert!(nights.refresh(3) < 0.4);
}

#[test]
fn an_attached_delta_table_is_read_only_in_the_version_that_was_attached() {
    let nights = Nights::start("scans");
    nights.python(CONVERT);
    nights.shell.ok("attach scans s3://lake/scans");
    nights.refresh(0);
    assert!(nights.refresh(1) < 0.4);

    nights.set_scans("other");
    let plain = "join scans s3://lake/parcels --on id --into s3://lake/plain";
    nights.shell.fails(plain, 2, &["scans/all.parquet", "attach"]);
    nights.shell.ok("attach scans s3://lake/scans --replace");
    assert!(nights.refresh(2) > 0.9);
}

#[test]
fn an_object_that_was_damaged_in_the_store_is_downloaded_again() {
    let nights = Nights::start("s3://lake/scans");
    let Nights { s3, shell, .. } = &nights;
    nights.python(CONVERT);
    nights.refresh(0);

    nights.kept_files().into_iter().for_each(|file| _ = fs::remove_file(file));
    let mut bytes = fs::read(shell.path("scans/all.parquet")).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle..middle + middle / 2].fill(255);
    fs::write(shell.path("damaged"), bytes).unwrap();
    s3.put(&shell.path("damaged"), "scans/all.parquet").unwrap();
    nights.set("parcels", "SELECT i AS id, i = 1 AS is_late FROM range(990) t(i)");
    shell.fails(&format!("{JOIN} --refresh"), 2, &["scans/all.parquet"]);

    s3.put(&shell.path("scans"), "scans").unwrap();
    nights.refresh(1);
}

const DELTA: &str = r#"
import json, os, pyarrow.parquet as pq
from deltalake import DeltaTable, Schema
def commit(version, id, time):
    schema = Schema.from_arrow(pq.read_schema("scans/all.parquet")).to_json()
    size = os.path.getsize("scans/all.parquet")
    actions = dict(
        protocol=dict(minReaderVersion=1, minWriterVersion=2),
        metaData=dict(id=id, format=dict(provider="parquet", options={}), schemaString=schema, partitionColumns=[], configuration={}),
        add=dict(path="all.parquet", size=size, partitionValues={}, modificationTime=time, dataChange=True),
    )
    os.makedirs("log", exist_ok=True)
    with open(f"log/{version:020}.json", "w") as file:
        file.write("\n".join(json.dumps({name: it}) for name, it in actions.items()))
"#;

#[test]
fn a_delta_file_that_is_added_again_with_its_name_and_size_is_read_again() {
    let nights = Nights::start("s3://lake/scans");
    // The second differs only in the table's id, and the third only in the file's time.
    for (night, arguments) in (0..).zip(["0, 'a', 1", "0, 'b', 1", "1, 'b', 2"]) {
        nights.set_scans(&night.to_string());
        nights.python(&format!("{DELTA}commit({arguments})"));
        nights.s3.put(&nights.shell.path("log"), "scans/_delta_log").unwrap();
        assert!(nights.refresh(night) > 0.9);
    }
    let table = "DeltaTable('s3://lake/scans', storage_options=options)";
    nights.python(&format!("{DELTA}{table}.create_checkpoint()"));
    assert!(nights.refresh(3) < 0.4);
}

const ICEBERG: &str = r#"
import pyarrow as pa, pyarrow.parquet as pq
from pyiceberg.catalog.rest import RestCatalog
url, schema = options["endpoint_url"], pq.read_schema("scans/all.parquet")
settings = {"s3.endpoint": url, "s3.access-key-id": "checker", "s3.secret-access-key": "-", "s3.region": "us-east-1"}
merging = {"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": "2"}
catalog = RestCatalog("lake", uri=f"{url}/catalog", token="=checker/", **settings)
"#;

#[test]
fn an_iceberg_file_that_is_added_again_with_its_name_and_size_is_read_again() {
    let nights = Nights::start("iceberg:lake.db.scans");
    let add = "table.add_files(['s3://lake/scans/all.parquet'])";
    let create = "catalog.create_table_transaction('db.scans', schema, properties=merging)";
    nights.python(&format!("{ICEBERG}with {create} as table: {add}"));
    assert!(nights.refresh(0) > 0.9);

    let change = |code: &str| {
        nights.python(&format!("{ICEBERG}table = catalog.load_table('db.scans'); {code}"))
    };
    change("table.delete()");
    nights.set_scans("other");
    change(add);
    assert!(nights.refresh(1) > 0.9);

    // This row matches nothing, and its commit moves the other file to a new manifest.
    change("table.append(pa.table([[-1], ['']], schema=schema))");
    change("assert table.current_snapshot().manifests(table.io)[0].existing_files_count == 1");
    assert!(nights.refresh(2) < 0.4);

    // It is read again even with no commit.
    nights.set_scans("third");
    assert!(nights.refresh(3) > 0.9);
}
