//! Tables in S3, on a real server. `deltalake` reads every result, and DuckDB judges what it saw.

use std::fs;
use std::sync::Arc;

use arrow_array::{Int32Array, RecordBatch, StructArray, Time64MicrosecondArray};
use lazyjoin_testbed::s3::{S3, ServerMode};
use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::{CHECKER, Shell, assert_within_memory, spec};
use crate::samples::{self, numbers, texts};

pub const JOIN: &str = "join s3://lake/scans/ s3://lake/parcels/ --on id --into s3://lake/out/";

/// A server with the sample tables, and a shell with the same as folders.
pub struct Lake {
    pub s3: S3,
    pub shell: Shell,
}

impl Lake {
    /// With no cluster, so the shell has the credentials.
    pub fn alone() -> Lake {
        let (s3, mut shell) = (S3::start().unwrap(), Shell::new());
        for table in ["scans", "parcels"] {
            s3.put(&shell.path(table), table).unwrap();
        }
        shell.env = s3.env();
        Lake { s3, shell }
    }

    /// The shell has no credentials.
    pub fn on_cluster() -> (Lake, Cluster) {
        let Lake { s3, shell } = Lake::alone();
        let cluster = Cluster::start(ClusterSpec { env: s3.env(), ..spec(3) }).unwrap();
        (Lake { s3, shell: shell.on(&cluster) }, cluster)
    }

    #[track_caller]
    pub fn check_delta(&self, folder: &str, version: usize, how: &str) -> u64 {
        self.s3.read_delta(folder, version, &self.shell.path("seen")).unwrap();
        let rows = self.shell.check_folder("seen", how);
        fs::remove_dir_all(self.shell.path("seen")).unwrap();
        rows
    }

    pub fn history(&self, folder: &str) -> Vec<String> {
        self.s3.history(folder).unwrap()
    }
}

#[test]
fn a_cluster_joins_from_s3_into_a_delta_table_and_replaces_it() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { shell, s3 } = &lake;
    let first = shell.json(&format!("{JOIN} --job-id first"));
    assert_eq!(first["rows"], lake.check_delta("out", 0, "inner"));
    assert_eq!((&first["delta_version"], &first["copied_bytes"]), (&0.into(), &0.into()));
    assert!(shell.tables().is_empty(), "the listings of the inputs are dropped");

    let keys = s3.keys("out").unwrap();
    assert_eq!(shell.json(&format!("{JOIN} --job-id first"))["delta_version"], 0);
    shell.fails(JOIN, 2, &["s3://lake/out", "--replace"]);
    assert!(s3.keys("out").unwrap().iter().all(|key| keys.contains(key)));

    let racing = ["full", "anti"]
        .map(|how| shell.spawn(&format!("{JOIN} --how {how} --job-id {how} --replace")));
    racing.into_iter().for_each(|join| drop(join.exits(0)));
    let history = lake.history("out");
    assert_eq!((history.len(), history[0].as_str()), (3, "first"));
    lake.check_delta("out", 0, "inner");
    lake.check_delta("out", 1, &history[1]);
    lake.check_delta("out", 2, &history[2]);
}

#[test]
fn tables_in_s3_mix_with_the_clusters_own() {
    let (lake, _cluster) = Lake::on_cluster();
    let shell = &lake.shell;
    shell.ok("load parcels parcels");
    assert_eq!(shell.json("attach scans s3://lake/scans")["files"], samples::SCAN_FILES);
    assert_eq!(shell.json("status")["short"], serde_json::json!([]));
    for line in ["export scans copy", "head scans", "head s3://lake/scans"] {
        shell.fails(line, 2, &["lies in object storage", "deltalake"]);
    }
    for line in ["export parcels s3://lake/copy", "load more s3://lake/scans"] {
        shell.fails(line, 2, &["not a local path"]);
    }

    shell.ok("join scans s3://lake/parcels --on id --how left --into kept");
    shell.check_table("kept", "left");
    shell.ok("join scans parcels --on id --how right --into s3://lake/deep/er/out");
    lake.check_delta("deep/er/out", 0, "right");

    // More objects than one worker is asked to describe.
    for row in 0..150 {
        let columns = [("id", numbers(row..row + 100)), ("depot", texts(row..row + 100))];
        samples::write(&shell.path(&format!("scans/more/{row}.parquet")), columns);
    }
    lake.s3.put(&shell.path("scans"), "scans").unwrap();
    shell.ok(JOIN);
    lake.check_delta("out", 0, "inner");
}

#[test]
fn a_dry_run_counts_the_store() {
    let Lake { shell, s3: _s3 } = &Lake::alone();
    let plan = shell.json(&format!("{JOIN} --dry-run"));
    let bytes = |side: &str| plan["inputs"][side]["bytes"].as_u64().unwrap();
    assert_eq!(plan["expected_downloaded_bytes"], bytes("left") + bytes("right"));
    let local = shell.json("join scans parcels --on id --into out --dry-run");
    assert_eq!(local["expected_downloaded_bytes"], 0);
}

#[test]
fn a_dry_run_refuses_the_outputs_that_its_join_would() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { shell, s3 } = &lake;
    shell.ok(JOIN);
    let dry = format!("{JOIN} --dry-run");
    shell.fails(&dry, 2, &["s3://lake/out", "--replace"]);
    shell.fails(&dry.replace("lake/out", "pond/out"), 2, &["NoSuchBucket"]);
    shell.fails(&dry.replace("lake/out", "lake/scans"), 2, &["not a Delta table"]);
    shell.ok(&format!("{dry} --replace"));
    assert_eq!(lake.history("out").len(), 1);

    shell.load_samples();
    s3.set_mode(ServerMode::Overloaded).unwrap();
    let dry = "join scans parcels --on id --into s3://lake/new --dry-run";
    shell.fails(dry, 1, &["s3://lake/new"]);
}

#[test]
fn a_join_with_no_cluster_reads_and_writes_objects() {
    let lake = Lake::alone();
    let shell = &lake.shell;
    shell.ok(JOIN);
    lake.check_delta("out", 0, "inner");
    shell.ok("join scans s3://lake/parcels --on id --how semi --into s3://lake/out --replace");
    lake.check_delta("out", 1, "semi");
    shell.ok("join s3://lake/scans parcels --on id --how full --into here");
    shell.check_folder("here", "full");
    assert_eq!(
        shell.json("join s3://lake/scans/0.parquet scans/0.parquet --on id --how semi --into one")
            ["rows"],
        1979
    );
}

#[test]
fn a_delta_table_is_read_as_its_latest_version_whoever_wrote_it() {
    let lake = Lake::alone();
    let Lake { shell, s3 } = &lake;
    s3.write_delta(&shell.path("scans/0.parquet"), "theirs").unwrap();
    s3.write_delta(&shell.path("scans"), "theirs").unwrap();
    shell.ok("join s3://lake/theirs parcels --on id --into a");
    shell.check_folder("a", "inner");

    shell.ok("join scans scans/0.parquet --on id --how anti --into s3://lake/theirs --replace");
    shell.ok("join scans parcels --on id --how semi --into s3://lake/theirs --replace");
    lake.check_delta("theirs", 3, "semi");
    shell.ok("join s3://lake/theirs parcels --on id --into b");
    shell.check_folder("b", "inner");
    shell.fails("join s3://lake parcels --on id --into c", 2, &["`theirs` in it is a Delta table"]);
}

#[test]
fn an_attach_reads_only_footers_and_large_segments_go_up_in_parts() {
    let (lake, cluster) = Lake::on_cluster();
    let Lake { shell, s3 } = &lake;
    let noise = |row: i64| xxhash_rust::xxh3::xxh3_64(&row.to_le_bytes()) as i64;
    let columns = [
        ("id", numbers((0..1_500_000).map(|_| 300))),
        ("depot", numbers((0..1_500_000).map(noise))),
    ];
    fs::remove_dir_all(shell.path("scans")).unwrap();
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let one_group =
        parquet::file::properties::WriterProperties::builder().set_max_row_group_row_count(None);
    samples::write_batch(&shell.path("scans/big.parquet"), &batch, one_group.build());
    s3.put(&shell.path("scans"), "big").unwrap();

    let bytes = shell.json("attach big s3://lake/big")["bytes"].as_u64().unwrap();
    assert!(s3.counts().unwrap().served_bytes < bytes / 100);
    let joined = shell.json("join big s3://lake/parcels --on id --into s3://lake/out");
    assert!(joined["bytes"].as_u64().unwrap() > 10 << 20);
    lake.check_delta("out", 0, "inner");
    assert_within_memory(&cluster);
}

#[test]
fn an_object_that_changes_after_the_attach_fails_the_join() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { shell, s3 } = &lake;
    let join = "join scans s3://lake/parcels --on id --into s3://lake/out";
    shell.ok("attach scans s3://lake/scans");
    // The same length, so that only the ETag can tell.
    let path = shell.path("scans/3.parquet");
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(9).position(|text| text == b"text 6100").unwrap();
    bytes[at] = b'n';
    fs::write(&path, bytes).unwrap();
    s3.put(&path, "scans/3.parquet").unwrap();
    for mode in [ServerMode::Normal, ServerMode::Unconditional] {
        s3.set_mode(mode).unwrap();
        let join = "join scans s3://lake/parcels --on id --into kept";
        shell.fails(join, 2, &["s3://lake/scans/3.parquet", "has changed"]);
    }
    s3.set_mode(ServerMode::Normal).unwrap();
    shell.ok("attach scans s3://lake/scans --replace");
    shell.ok(join);
    lake.check_delta("out", 0, "inner");

    s3.delete("scans/5.parquet").unwrap();
    shell.fails(&format!("{join} --replace"), 2, &["s3://lake/scans/5.parquet", "gone"]);
    assert_eq!(lake.history("out").len(), 1);
}

#[test]
fn what_cannot_become_a_delta_table_is_refused_before_any_work() {
    let lake = Lake::alone();
    let Lake { shell, s3 } = &lake;
    let odd =
        [("noon", Arc::new(Time64MicrosecondArray::from(vec![1])) as _), ("CITY", texts(0..1))];
    for (name, values) in odd {
        samples::write(&shell.path("odd.parquet"), [("id", numbers(300..301)), (name, values)]);
        let words = ["a Delta table cannot hold", &name.to_lowercase()];
        shell.fails("join odd.parquet parcels --on id --into s3://lake/out", 2, &words);
    }
    shell.fails(
        "join scans parcels --on id --into s3://lake/scans --replace",
        2,
        &["not a Delta table"],
    );
    shell.fails(
        "join scans parcels --on id --into s3://id:key@lake/out",
        2,
        &["s3://BUCKET/FOLDER/"],
    );
    shell.fails("join scans parcels --on id --into ftp://lake/out", 2, &["only s3://"]);
    assert!(!shell.path("ftp:").exists());
    s3.set_mode(ServerMode::Unconditional).unwrap();
    shell.fails("join scans parcels --on id --into s3://lake/out", 2, &["ignores If-None-Match"]);
    assert_eq!(s3.keys("out").unwrap(), [""; 0]);
}

#[test]
fn every_type_that_delta_has_comes_through() {
    let lake = Lake::alone();
    let kinds = [
        "Boolean",
        "Int8",
        "Int16",
        "Int32",
        "Float32",
        "Float64",
        "Utf8",
        "LargeUtf8",
        "Date32",
        "Decimal128(9, 2)",
        "Decimal128(38, 5)",
        "Dictionary(Int32, Utf8)",
        "List(Int32)",
        "Timestamp(Microsecond, None)",
        "Timestamp(Microsecond, Some(\"+00:00\"))",
    ];
    let small = Int32Array::from_iter((0..100).map(|row| (row % 7 > 0).then_some(row)));
    let cast = |kind: &str| arrow_cast::cast(&small, &kind.parse().unwrap()).unwrap();
    let mut columns =
        Vec::from_iter(kinds.iter().zip(0..).map(|(kind, at)| (format!("c{at}"), cast(kind))));
    let members = RecordBatch::try_from_iter(columns.clone()).unwrap();
    columns.push(("nested".into(), Arc::new(StructArray::from(members))));
    columns.push((
        "bytes".into(),
        arrow_cast::cast(&texts(0..100), &"Binary".parse().unwrap()).unwrap(),
    ));
    columns.push(("id".into(), numbers(150..250)));
    fs::remove_dir_all(lake.shell.path("scans")).unwrap();
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    samples::write_batch(&lake.shell.path("scans/all.parquet"), &batch, Default::default());

    // The first version has no local times, so the second must raise the table's protocol.
    lake.shell.ok("join parcels scans --on id --how semi --into s3://lake/out");
    lake.shell.ok("join scans parcels --on id --how full --into s3://lake/out --replace");
    lake.check_delta("out", 1, "full");
}

#[test]
fn object_keys_give_partition_columns_and_what_is_ruled_out_is_not_fetched() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { shell, s3 } = &lake;
    for (file, day) in [(0, 1), (1, 2), (2, 2)] {
        let key = format!("by day/day=2027-01-0{day}/{file}%.parquet");
        s3.put(&shell.path(&format!("scans/{file}.parquet")), &format!("hive/{key}")).unwrap();
    }
    shell.ok("attach scans s3://lake/hive");
    s3.delete("hive/by day/day=2027-01-01/0%.parquet").unwrap();
    let join = "join scans s3://lake/parcels --on id --how semi --left-where day>'2027-01-01' --into s3://lake/out";
    shell.ok(&format!("{join} --dry-run"));
    assert_eq!(s3.keys("out").unwrap(), [""; 0]);
    shell.ok(&format!("{join} --select id,depot"));
    for file in [0, 3, 4, 5] {
        fs::remove_file(shell.path(&format!("scans/{file}.parquet"))).unwrap();
    }
    lake.check_delta("out", 0, "semi");

    shell.ok("join scans s3://lake/parcels --on id --left-where day>'2027-01-01' --right-where id<0 --into s3://lake/out --replace");
    s3.read_delta("out", 1, &shell.path("empty")).unwrap();
    assert_eq!(CHECKER.summarize(&shell.path("empty")).unwrap().rows, 0);
}

#[test]
fn a_profile_gives_the_endpoint_and_the_credentials() {
    let mut lake = Lake::alone();
    let own: std::collections::BTreeMap<_, _> =
        lake.shell.env.extract_if(.., |(name, _)| name.starts_with("AWS_")).collect();
    let profile = |name: &str, key: &str| {
        let keys = format!(r#"{{"Version": 1, "AccessKeyId": "{key}", "SecretAccessKey": "s"}}"#);
        let endpoint = &own["AWS_ENDPOINT_URL"];
        format!("[profile {name}]\nendpoint_url = {endpoint}\ncredential_process = echo '{keys}'\n")
    };
    let config = profile("ours", &own["AWS_ACCESS_KEY_ID"]) + &profile("theirs", "AKIAOTHER");
    fs::create_dir(lake.shell.path(".aws")).unwrap();
    fs::write(lake.shell.path(".aws/config"), config).unwrap();
    lake.shell.env.push(("HOME".into(), lake.shell.path("").display().to_string()));

    for (name, words) in [("theirs", "InvalidAccessKeyId"), ("typo", "no profile `typo`")] {
        lake.shell.env.push(("AWS_PROFILE".into(), name.into()));
        lake.shell.fails(JOIN, 2, &[words]);
    }
    lake.shell.env.push(("AWS_PROFILE".into(), "ours".into()));
    lake.shell.ok(JOIN);
    lake.check_delta("out", 0, "inner");
}

#[test]
fn a_large_row_group_is_downloaded_in_parts_if_memory_allows() {
    let Lake { shell, s3 } = &Lake::alone();
    let noise =
        |row: i64| row.wrapping_mul(0x2545_f491_4f6c_dd1d).rotate_left(29).wrapping_mul(row);
    // Few rows match, and they are spread over a column chunk of 40 MiB.
    let rows = 0..5 << 20;
    let ids = rows.clone().map(|row| if row % 1000 == 0 { 300 } else { -1 });
    let columns = [("id", numbers(ids)), ("depot", numbers(rows.map(noise)))];
    let one_group =
        parquet::file::properties::WriterProperties::builder().set_max_row_group_row_count(None);
    fs::remove_dir_all(shell.path("scans")).unwrap();
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    samples::write_batch(&shell.path("scans/big.parquet"), &batch, one_group.build());
    s3.put(&shell.path("scans"), "big").unwrap();

    let largest_read = |memory: &str| {
        shell.ok(&format!(
            "join s3://lake/big parcels --on id --into {memory} --memory {memory} --threads 2"
        ));
        shell.check_folder(memory, "inner");
        s3.counts().unwrap().largest_read_bytes
    };
    assert_eq!(largest_read("2GiB"), 8 << 20);
    assert!(largest_read("64MiB") > 19 << 20);
}

#[test]
fn a_listing_that_breaks_off_fails_the_join() {
    let Lake { s3, shell } = Lake::alone();
    for (mode, code, word) in
        [(ServerMode::Tokenless, 2, "ListObjectsV2"), (ServerMode::Breaking, 1, "--stall-timeout")]
    {
        s3.set_mode(mode).unwrap();
        for scans in ["s3://lake/scans/", "s3://lake/scans/*.parquet"] {
            let join = format!("join {scans} parcels --on id --into out");
            let patience = if code == 1 { "--stall-timeout 3s" } else { "" };
            shell.fails(&format!("{join} {patience}"), code, &[word]);
        }
    }
}

#[test]
fn an_object_that_has_lost_its_bytes_is_an_error_and_a_folders_marker_is_not() {
    let Lake { s3, shell } = Lake::alone();
    let empty = shell.path("empty");
    fs::write(&empty, "").unwrap();
    s3.put(&shell.path("scans"), "t/by-spark.parquet").unwrap();
    s3.put(&shell.path("scans"), "u/by-hadoop.parquet").unwrap();
    for marker in ["t/", "t/by-spark.parquet/", "t/none.parquet/", "t/flag", "u/by-hadoop.parquet"]
    {
        s3.put(&empty, marker).unwrap();
    }
    let join = |scans| format!("join s3://lake/{scans} parcels --on id --into out --replace");
    for scans in ["t/", "t/*.parquet", "t/by-spark.parquet/*", "u/"] {
        shell.ok(&join(scans));
        shell.check_folder("out", "inner");
    }
    s3.put(&empty, "t/cut.parquet").unwrap();
    for scans in ["t/", "t/*.parquet"] {
        shell.fails(&join(scans), 2, &["cut.parquet", "empty"]);
    }

    for _ in 0..2 {
        s3.write_delta(&shell.path("scans"), "delta").unwrap();
    }
    s3.put(&empty, "delta/_delta_log/00000000000000000001.json").unwrap();
    shell.fails(&join("delta"), 2, &["version 1", "empty"]);
}
