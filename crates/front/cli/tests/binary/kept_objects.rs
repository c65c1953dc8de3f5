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
}

impl Nights {
    fn start() -> Nights {
        let s3 = S3::start().unwrap();
        let cluster = Cluster::start(ClusterSpec { env: s3.env(), ..spec(1) }).unwrap();
        let nights = Nights { shell: Shell::empty().on(&cluster), s3, cluster };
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
        let served_bytes = || self.s3.counts().unwrap().served_bytes;
        let (before, _, after) =
            (served_bytes(), self.shell.ok(&format!("{JOIN} --refresh")), served_bytes());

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

    fn kept_files(&self) -> Vec<PathBuf> {
        let scratch = self.cluster.workers().map(|it| self.cluster.data_dir(it).join("scratch"));
        let is_kept = |it: &PathBuf| it.file_name().unwrap().to_string_lossy().starts_with("kept-");
        scratch.flat_map(|it| entries(&it)).filter(is_kept).collect()
    }
}

#[test]
fn the_big_table_is_downloaded_again_only_if_its_copy_is_damaged_lost_or_outdated() {
    let nights = Nights::start();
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

/// A Delta table's files have no ETag, so nothing else tells the repaired object from the damaged one.
#[test]
fn an_object_that_was_damaged_in_the_store_is_downloaded_again() {
    let nights = Nights::start();
    let Nights { s3, shell, .. } = &nights;
    let convert = "import deltalake\ndeltalake.convert_to_deltalake('s3://lake/scans', storage_options=options)";
    s3.run_python(&shell.path(""), convert).unwrap();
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
