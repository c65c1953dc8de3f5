//! A refresh after a file of its inputs or of its result was changed with no commit, or after a commit was cut short.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use lazyjoin_testbed::s3::{Gate, ServerMode};
use lazyjoin_testbed::{Cluster, ClusterSpec};
use serde_json::{Value, json};

use crate::harness::{Shell, entries, parquet_files, spec};
use crate::s3::{self, Lake};

const REFRESH: &str = "join big small --on id --into out --refresh --format";

/// The plain folders `big` and `small`, whose texts can be found in their files.
fn with_tables() -> Shell {
    let shell = Shell::empty();
    for (table, rows) in [("big", 5000), ("small", 500)] {
        fs::create_dir(shell.path(table)).unwrap();
        shell.sql(&format!(
            "COPY (SELECT i % 500 AS id, 'old-' || i || '.' AS {table} FROM range({rows}) t(i))
             TO '{table}/0.parquet' (COMPRESSION uncompressed)"
        ));
    }
    shell
}

/// Gives a file other bytes, and leaves its inode and its time of modification as they were.
fn overwrite(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let (mut bytes, time) = (fs::read(file).unwrap(), file.metadata().unwrap().modified().unwrap());
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
    File::open(file).unwrap().set_modified(time).unwrap();
}

fn replace_text(file: &Path, old: &str, new: &str) {
    overwrite(file, |bytes| {
        let at = bytes.windows(old.len()).position(|it| it == old.as_bytes()).unwrap();
        bytes[at..][..old.len()].copy_from_slice(new.as_bytes());
    });
}

fn schema(columns: &[&str]) -> Value {
    let fields = columns.iter().map(|&name| {
        let kind = if name == "id" { "long" } else { "string" };
        let metadata = json!({"delta.columnMapping.physicalName": name});
        json!({"name": name, "type": kind, "nullable": true, "metadata": metadata})
    });
    json!({"type": "struct", "fields": Vec::from_iter(fields)})
}

/// Makes a Delta table of one of those folders.
fn add_log(shell: &Shell, table: &str) {
    let size = shell.path(&format!("{table}/0.parquet")).metadata().unwrap().len();
    let mut schema = schema(&["id", table]);
    (0..2).for_each(|at| schema["fields"][at]["metadata"] = json!({}));
    let actions = [
        json!({"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}),
        json!({"metaData": {"id": table, "format": {"provider": "parquet", "options": {}},
            "schemaString": schema.to_string(), "partitionColumns": [], "configuration": {}}}),
        json!({"add": {"path": "0.parquet", "size": size, "partitionValues": {},
            "modificationTime": 0, "dataChange": true}}),
    ];
    let (log, text) = (shell.path(table).join("_delta_log"), actions.map(|it| it.to_string()));
    fs::create_dir(&log).unwrap();
    fs::write(log.join(format!("{:020}.json", 0)), text.join("\n")).unwrap();
}

fn count_rows(shell: &Shell, condition: &str) -> Value {
    let read = "join out small --on id --how semi --into read --replace";
    shell.json(&format!("{read} --left-where `{condition}`"))["rows"].clone()
}

#[test]
fn a_file_of_a_delta_input_that_is_rewritten_in_place_is_joined_again() {
    let (shell, refresh) = (with_tables(), format!("{REFRESH} delta"));
    ["big", "small"].iter().for_each(|table| add_log(&shell, table));
    shell.ok(&refresh);
    for (table, kind, rows) in [("small", "incremental", 10), ("big", "incremental", 1)] {
        replace_text(&shell.path(&format!("{table}/0.parquet")), "old-77.", "new-77.");
        assert_eq!(shell.json(&refresh)["refresh"], kind);
        assert_eq!(count_rows(&shell, &format!("{table} = 'new-77.'")), rows);
        assert_eq!(shell.json(&refresh)["refresh"], "unchanged");
    }
}

#[test]
fn a_rewritten_file_of_a_table_that_is_looked_up_is_noticed() {
    let shell = with_tables();
    fs::create_dir(shell.path("tiny")).unwrap();
    shell.sql(
        "COPY (SELECT i AS id, 'old-' || i || '.' AS tiny FROM range(9) t(i))
         TO 'tiny/0.parquet' (COMPRESSION uncompressed)",
    );
    add_log(&shell, "tiny");
    let refresh = "sql `SELECT b.id, big, small, tiny FROM big b JOIN small s ON b.id = s.id \
                   LEFT JOIN tiny t ON length(s.small) = t.id` --into out --format delta --refresh";
    shell.ok(refresh);
    assert_eq!(shell.json(refresh)["refresh"], "unchanged");
    replace_text(&shell.path("tiny/0.parquet"), "old-6.", "new-6.");
    assert_eq!(shell.json(refresh)["refresh"], "full");
    assert_eq!(count_rows(&shell, "tiny = 'new-6.'"), 100);
}

#[test]
fn a_listed_object_or_delete_file_that_is_written_again_at_its_size_is_joined_again() {
    let (Lake { s3, .. }, cluster) = Lake::on_cluster();
    let shell = with_tables().on(&cluster);
    shell.sql(
        "COPY (SELECT unnest(['a', 'old-1.', 'z']) AS big) TO 'big/deletes.parquet' (COMPRESSION uncompressed)",
    );
    let file = |key: &str| {
        let bytes = shell.path(key).metadata().unwrap().len();
        json!({"url": format!("s3://lake/{key}"), "bytes": bytes})
    };
    for table in ["big", "small"] {
        let mut list = json!({
            "location": format!("s3://lake/{table}"),
            "schema": schema(&["id", table]),
            "files": [file(&format!("{table}/0.parquet"))],
        });
        if table == "big" {
            list["delete_files"] = json!([file("big/deletes.parquet")]);
            list["delete_files"][0]["key"] = schema(&["big"]);
            list["files"][0]["delete_files"] = json!([0]);
        }
        fs::write(shell.path(&format!("{table}.json")), list.to_string()).unwrap();
        s3.put(&shell.path(table), table).unwrap();
    }
    let refresh = "join list:big.json list:small.json --on id --into out --refresh";
    shell.ok("load small small");
    shell.ok(refresh);
    for (key, [old, new], kind, (condition, rows)) in [
        ("small/0.parquet", ["old-77.", "new-77."], "incremental", ("small = 'new-77.'", 10)),
        ("big/0.parquet", ["old-77.", "new-77."], "incremental", ("big = 'new-77.'", 1)),
        ("big/deletes.parquet", ["old-1.", "old-2."], "incremental", ("big = 'old-1.'", 1)),
    ] {
        replace_text(&shell.path(key), old, new);
        s3.put(&shell.path(key), key).unwrap();
        assert_eq!(shell.json(refresh)["refresh"], kind, "{key}");
        assert_eq!(count_rows(&shell, condition), rows, "{key}");
        assert_eq!(shell.json(refresh)["refresh"], "unchanged", "{key}");
    }
}

#[test]
fn a_delta_input_with_weak_etags_is_read_and_never_taken_for_unchanged() {
    let lake = Lake::alone();
    lake.s3.write_delta(&lake.shell.path("scans"), "delta").unwrap();
    lake.s3.set_mode(ServerMode::Weakening).unwrap();
    let refresh = "join s3://lake/delta parcels --on id --into s3://lake/out --refresh";
    for _ in 0..2 {
        assert_eq!(lake.shell.json(refresh)["refresh"], "full");
    }
    lake.shell.ok("join s3://lake/out parcels --on id --how semi --into read");
    lake.shell.check_folder("read", "inner");
}

#[test]
fn a_result_is_kept_though_its_stores_listings_have_no_etags() {
    let lake = Lake::alone();
    lake.s3.set_mode(ServerMode::Untagged).unwrap();
    let refresh = "join scans parcels --on id --into s3://lake/out --refresh";
    for kind in ["full", "unchanged"] {
        assert_eq!(lake.shell.json(refresh)["refresh"], kind);
    }
}

#[test]
fn a_file_that_is_rewritten_under_an_attached_table_is_noticed() {
    let shell = with_tables();
    add_log(&shell, "big");
    let worker_args = vec![format!("--shared={}", shell.path("big").display())];
    let cluster = Cluster::start(ClusterSpec { worker_args, ..spec(2) }).unwrap();
    let (shell, refresh) =
        (shell.on(&cluster), "join big small --on id --into out --refresh --json");
    let attach = format!("attach big file://{} --replace", shell.path("big").display());
    shell.ok(&attach);
    shell.ok("load small small");
    let night = || shell.spawn(refresh).wait().json().unwrap();
    for kind in ["full", "unchanged"] {
        assert_eq!(night()["refresh"], kind);
    }
    replace_text(&shell.path("big/0.parquet"), "old-77.", "new-77.");
    let refusal = night().to_string();
    assert!(refusal.contains("0.parquet` has changed or gone"), "{refusal}");
    shell.ok(&attach);
    shell.ok(refresh);
    assert!(shell.ok("head out -n 100000").stdout.contains("new-77."));
}

#[test]
fn a_join_refuses_an_attached_file_that_was_rewritten_at_its_size_and_time() {
    let shell = with_tables();
    add_log(&shell, "big");
    let worker_args = vec![format!("--shared={}", shell.path("").display())];
    let cluster = Cluster::start(ClusterSpec { worker_args, ..spec(2) }).unwrap();
    let (shell, join) = (shell.on(&cluster), "join big small --on id --into out --replace");
    let attach =
        |it| shell.ok(&format!("attach {it} file://{} --replace", shell.path(it).display()));
    attach("big");
    attach("small");
    for table in ["big", "small"] {
        replace_text(&shell.path(&format!("{table}/0.parquet")), "old-77.", "new-77.");
        shell.fails(join, 2, &[&format!("{table}/0.parquet` has changed or gone")]);
        attach(table);
        shell.ok(join);
    }
    assert_eq!(count_rows(&shell, "big = 'new-77.' AND small = 'new-77.'"), 1);
}

#[test]
fn an_iceberg_result_that_has_lost_its_manifests_is_made_again() {
    let (shell, refresh) = (with_tables(), format!("{REFRESH} iceberg --json"));
    shell.ok(&refresh);
    let mut manifests = entries(&shell.path("out/metadata"));
    manifests.retain(|it| it.extension().is_some_and(|it| it == "avro"));
    assert!(!manifests.is_empty());
    manifests.iter().for_each(|it| fs::remove_file(it).unwrap());
    let night = shell.spawn(&refresh).wait().json().unwrap();
    assert_eq!(night["refresh"], "full", "{night}");
    assert_eq!(count_rows(&shell, "id >= 0"), 5000);
}

/// The files in the jobs' own folders, which leaves out the table's metadata and its hidden files.
fn written_files(folder: &Path) -> Vec<PathBuf> {
    let is_wanted = |it: &PathBuf| {
        let name = it.file_name().unwrap().to_string_lossy();
        !name.starts_with(['_', '.']) && name != "metadata"
    };
    let inside = |it: PathBuf| if it.is_dir() { written_files(&it) } else { vec![it] };
    entries(folder).into_iter().filter(is_wanted).flat_map(inside).collect()
}

/// Harms a data file, and then a file of deletes, before nights that would read neither.
fn check_that_a_refresh_mends(harm: fn(&Path)) {
    for format in ["delta", "iceberg"] {
        let (shell, refresh) = (with_tables(), format!("{REFRESH} {format}"));
        let mend = |file: &Path| {
            harm(file);
            assert_eq!(shell.json(&refresh)["refresh"], "full", "{file:?}");
            assert_eq!(count_rows(&shell, "id >= 0"), 5000);
        };
        shell.ok(&refresh);
        mend(&parquet_files(&shell.path("out"))[0]);

        let earlier = written_files(&shell.path("out"));
        replace_text(&shell.path("small/0.parquet"), "old-77.", "new-77.");
        assert_eq!(shell.json(&refresh)["refresh"], "incremental");
        // Data files lie deeper, in the folders of stages.
        let new = written_files(&shell.path("out")).into_iter().filter(|it| !earlier.contains(it));
        mend(&new.min_by_key(|it| it.components().count()).unwrap());
        assert_eq!(shell.json(&refresh)["refresh"], "unchanged");
    }
}

#[test]
fn a_file_of_the_result_that_was_zeroed_is_made_again() {
    check_that_a_refresh_mends(|file| overwrite(file, |bytes| bytes.fill(0)));
}

#[test]
fn a_file_of_the_result_that_was_cut_short_is_made_again() {
    check_that_a_refresh_mends(|file| overwrite(file, |bytes| bytes.truncate(9)));
}

#[test]
fn a_file_of_the_result_that_was_lost_is_made_again() {
    check_that_a_refresh_mends(|file| fs::remove_file(file).unwrap());
}

#[test]
fn an_object_that_is_damaged_while_a_refresh_keeps_it_is_made_again_by_the_next() {
    let (lake, refresh) = (Lake::alone(), format!("{} --how left --refresh", s3::JOIN));
    lake.add_parcel(1);
    lake.shell.ok(&refresh);
    let kept = lake.s3.keys("out").unwrap().into_iter().find(|it| it.ends_with(".parquet"));
    lake.add_parcel(2);
    let running = lake.join_up_to(Gate::Inspection, "--how left --refresh --json");
    let name = kept.as_ref().unwrap().rsplit('/').next().unwrap();
    let zero = format!(
        "import boto3\n\
         s3 = boto3.client('s3', endpoint_url=options['endpoint_url'], aws_access_key_id='checker', aws_secret_access_key='-')\n\
         it = next(it for it in s3.list_objects_v2(Bucket='lake', Prefix='out/')['Contents'] if it['Key'].endswith('{name}'))\n\
         s3.put_object(Bucket='lake', Key=it['Key'], Body=bytes(it['Size']))"
    );
    lake.s3.run_python(&lake.shell.path(""), &zero).unwrap();
    lake.s3.set_gate(None).unwrap();
    running.exits(0);
    lake.shell.ok(&refresh);
    lake.check_refreshed();
}

#[test]
fn an_unchanged_refresh_shows_readers_the_commit_of_one_that_died_before_its_hint() {
    let (shell, refresh) = (with_tables(), format!("{REFRESH} iceberg"));
    let hint = shell.path("out/metadata/version-hint.text");
    for (version, hint_before) in [("1", None), ("2", Some("1"))] {
        replace_text(&shell.path("small/0.parquet"), &format!("old-{version}."), "newer.");
        shell.ok(&refresh);
        hint_before.map_or_else(|| fs::remove_file(&hint), |it| fs::write(&hint, it)).unwrap();
        for (flag, hint_after) in [("--dry-run", hint_before), ("", Some(version))] {
            assert_eq!(shell.json(&format!("{refresh} {flag}"))["refresh"], "unchanged");
            assert_eq!(fs::read_to_string(&hint).ok().as_deref(), hint_after);
        }
    }
}

#[test]
fn an_unchanged_refresh_records_the_commit_of_one_that_died_before_it_could() {
    for format in ["delta", "iceberg"] {
        let (lake, flags) = (Lake::alone(), format!("--refresh --format {format}"));
        let records =
            || lake.s3.keys("out").unwrap().iter().filter(|it| it.contains("/commit-")).count();
        drop(lake.join_up_to(Gate::Answer, &flags));
        lake.s3.set_gate(None).unwrap();
        assert_eq!(records(), 0);
        assert_eq!(lake.shell.json(&format!("{} {flags}", s3::JOIN))["refresh"], "unchanged");
        assert_eq!(records(), 1);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_refresh_reports_a_local_table_as_unchanged_only_once_it_is_synced() {
    for (format, log) in [("delta", "out/_delta_log"), ("iceberg", "out/metadata")] {
        let (mut shell, refresh) = (with_tables(), format!("{REFRESH} {format}"));
        shell.ok(&refresh);
        std::os::unix::fs::symlink(log, shell.path("box")).unwrap();
        let unsyncable = shell.preload(include_str!("unsyncable.c"), "UNSYNCABLE");
        let sound = std::mem::replace(&mut shell.env, unsyncable);
        shell.fails(&format!("{refresh} --stall-timeout 3s"), 1, &[]);
        shell.env = sound;
        assert_eq!(shell.json(&refresh)["refresh"], "unchanged");
    }
}
