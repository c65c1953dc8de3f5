//! `file://` tables in a folder that all workers share, and the limits that `--shared` sets.

use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::time::SystemTime;

use lazyjoin_testbed::{Cluster, ClusterSpec};
use serde_json::{Value, json};

use crate::harness::{Shell, copy_folder, entries, spec};
use crate::samples::{self, numbers};

/// A cluster that shares the shell's folder `lake`, which has the sample tables.
struct Share {
    shell: Shell,
    url: String,
    _cluster: Cluster,
}

impl Share {
    fn start() -> Share {
        let shell = Shell::new();
        let lake = shell.path("lake");
        fs::create_dir(&lake).unwrap();
        for table in ["scans", "parcels"] {
            copy_folder(&shell.path(table), &lake.join(table));
        }
        let worker_args = vec![format!("--shared={}", lake.display())];
        let cluster = Cluster::start(ClusterSpec { worker_args, ..spec(3) }).unwrap();
        let url = format!("file://{}", lake.display());
        Share { shell: shell.on(&cluster), url, _cluster: cluster }
    }

    fn join(&self, into: &str) -> String {
        format!("join {0}/scans {0}/parcels --on id --into {0}/{into}", self.url)
    }

    /// Checks the files that version 0 of a Delta table adds.
    fn check_first_version(&self, table: &str, how: &str) {
        let (table, seen) = (self.shell.path("lake").join(table), self.shell.path("seen"));
        fs::create_dir(&seen).unwrap();
        let log = fs::read_to_string(table.join(format!("_delta_log/{:020}.json", 0))).unwrap();
        for (number, line) in log.lines().enumerate() {
            let action: serde_json::Value = serde_json::from_str(line).unwrap();
            if let Some(path) = action["add"]["path"].as_str() {
                fs::copy(table.join(path), seen.join(format!("{number}.parquet"))).unwrap();
            }
        }
        self.shell.check_folder("seen", how);
        fs::remove_dir_all(seen).unwrap();
    }
}

#[test]
fn a_cluster_reads_and_writes_tables_in_a_shared_folder() {
    let share = Share::start();
    let Share { shell, url, .. } = &share;
    let summary = shell.json(&format!("{} --how semi", share.join("deep/out")));
    assert_eq!(summary["warnings"], serde_json::json!([]));
    share.check_first_version("deep/out", "semi");
    shell.fails(&share.join("deep/out"), 2, &["--replace"]);
    shell.ok(&format!("join {url}/deep/out {url}/parcels --on id --into again"));
    shell.check_table("again", "inner");

    // Workers keep their own files private, but a table is made as the user's umask says.
    let mode = |path: &std::path::Path| path.metadata().unwrap().permissions().mode();
    // Any file that the log does not name may be deleted at any moment.
    let log = fs::read_to_string(shell.path(&format!("lake/deep/out/_delta_log/{:020}.json", 0)));
    let added = log.unwrap().lines().find_map(|line| {
        let action: serde_json::Value = serde_json::from_str(line).unwrap();
        action["add"]["path"].as_str().map(str::to_owned)
    });
    let segment = &shell.path("lake/deep/out").join(added.unwrap());
    assert_eq!(mode(segment), mode(&shell.path("scans/0.parquet")));
    assert_eq!(mode(segment.parent().unwrap()), mode(&shell.path("scans")));
}

#[test]
fn a_large_segment_is_written_in_parts_with_no_cluster() {
    let shell = Shell::new();
    let noise =
        |row: i64| row.wrapping_mul(0x2545_f491_4f6c_dd1d).rotate_left(29).wrapping_mul(row);
    fs::remove_dir_all(shell.path("scans")).unwrap();
    let columns = [
        ("id", numbers((0..1_500_000).map(|_| 300))),
        ("depot", numbers((0..1_500_000).map(noise))),
    ];
    samples::write(&shell.path("scans/big.parquet"), columns);
    let url = format!("file://{}", shell.path("").display());
    shell.ok(&format!("join {url}scans parcels --on id --how semi --into {url}out"));
    shell.ok(&format!("join {url}out parcels --on id --into again"));
    shell.check_folder("again", "inner");
}

#[test]
fn nothing_outside_the_shared_folders_is_read_or_written() {
    let share = Share::start();
    let Share { shell, url, .. } = &share;
    let outside = format!("file://{}", shell.path("").display());
    fs::create_dir(shell.path("lake-not")).unwrap();
    symlink(shell.path("lake-not"), shell.path("lake/door")).unwrap();
    symlink(shell.path("scans"), shell.path("lake/window")).unwrap();
    symlink(shell.path("parcels/0.parquet"), shell.path("lake/parcels/link.parquet")).unwrap();
    for input in [format!("{outside}scans"), format!("{url}/window"), format!("{url}/parcels")] {
        shell.fails(&format!("attach t {input}"), 2, &["outside the worker's --shared"]);
    }
    for into in [format!("{outside}lake-not/out"), format!("{url}/door/out")] {
        let join = format!("join {url}/scans {url}/scans --on id --how semi --into {into}");
        shell.fails(&join, 2, &["outside the worker's --shared"]);
    }
    assert_eq!(entries(&shell.path("lake-not")), [] as [std::path::PathBuf; 0]);

    for folders in ["--input lake --shared lake/scans", "--input lake/scans --shared lake"] {
        let worker = format!("worker --listen 127.0.0.1:0 --data unused {folders}");
        let stderr = shell.spawn(&worker).exits(2).stderr;
        assert!(stderr.contains("overlaps --input"), "{stderr}");
    }
}

#[test]
fn a_shared_file_that_changes_or_goes_fails_the_join_and_nothing_is_published() {
    let share = Share::start();
    let Share { shell, url, .. } = &share;
    shell.ok(&format!("attach scans {url}/scans"));
    let join = format!("join scans {url}/parcels --on id --into {url}/out");
    let file = shell.path("lake/scans/3.parquet");
    File::open(&file).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    shell.fails(&join, 2, &["scans/3.parquet", "has changed or gone"]);

    shell.ok(&format!("attach scans {url}/scans --replace"));
    fs::remove_file(file).unwrap();
    shell.fails(&join, 2, &["scans/3.parquet", "has changed or gone"]);
    assert!(!shell.path(&format!("lake/out/_delta_log/{:020}.json", 0)).exists());
}

#[test]
fn a_join_reads_exactly_the_files_that_a_host_lists() {
    let share = Share::start();
    let Share { shell, url, .. } = &share;
    // The one stored column is declared twice, beside a partition column.
    let column = |name: &str, stored: &str| {
        let metadata = json!({ "delta.columnMapping.physicalName": stored });
        json!({ "name": name, "type": "long", "nullable": true, "metadata": metadata })
    };
    let fields = [column("key", "id"), column("again", "ID"), column("night", "night")];
    let bytes = shell.path("lake/scans/0.parquet").metadata().unwrap().len();
    let file = json!({ "url": format!("{url}/scans/0.parquet"), "bytes": bytes, "partition_values": { "night": "7" } });
    let list = |files: Value| {
        let schema = json!({ "type": "struct", "fields": fields });
        let list = json!({ "location": url, "schema": schema, "files": files });
        fs::write(shell.path("list.json"), list.to_string()).unwrap();
    };
    let arguments = "join|list:list.json|list:list.json|--on=key|--how=semi|--into=out|--replace";
    let mut arguments = Vec::from_iter(arguments.split('|'));
    arguments.push("--left-where=again = key AND night = 7");
    fs::write(shell.path("arguments.json"), json!(arguments).to_string()).unwrap();

    list(json!([file]));
    let summary: Value = shell.json("@arguments.json");
    let plain = format!("join {url}/scans/0.parquet {url}/scans --on id --how semi --into plain");
    assert_eq!(summary["rows"], shell.json(&plain)["rows"]);
    assert_eq!(shell.tables(), ["out", "plain"]);

    let with = |key: &str, value: Value| {
        let mut file = file.clone();
        file[key] = value;
        json!([file])
    };
    let vector =
        json!({ "rows": 1, "url": format!("{url}/v"), "file_bytes": 9, "offset": 1, "bytes": 9 });
    for (files, why) in [
        (json!([file, file]), "each file once"),
        (with("rows", json!(u64::MAX)), "more rows than it can hold"),
        (with("deletion_vector", vector), "deletes that exist"),
        (with("delete_files", json!([0])), "no delete file 0"),
        (with("partition_values", json!({ "day": "1" })), "no partition column `day`"),
    ] {
        list(files);
        shell.fails("@arguments.json", 2, &[why]);
    }
}
