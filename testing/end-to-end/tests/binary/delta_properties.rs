//! A Delta table's properties mean what they do in Spark, which stores them as they were typed.

use std::fs;

use serde_json::{Value, json};

use crate::harness::Shell;

const WRITE: &str = "join scans parcels --on id --into t --format delta";

fn entry(version: u64) -> String {
    format!("t/_delta_log/{version:020}.json")
}

fn edit(shell: &Shell, version: u64, kind: &str, change: impl Fn(&mut Value)) {
    let path = shell.path(&entry(version));
    let edited = |line: &str| {
        let mut action: Value = serde_json::from_str(line).unwrap();
        action.get_mut(kind).into_iter().for_each(&change);
        format!("{action}\n")
    };
    let text = String::from_iter(fs::read_to_string(&path).unwrap().lines().map(edited));
    fs::write(path, text).unwrap();
}

fn table_with(properties: Value) -> Shell {
    let shell = Shell::new();
    shell.ok(WRITE);
    edit(&shell, 0, "metaData", |it| it["configuration"] = properties.clone());
    shell
}

#[test]
fn columns_are_mapped_whatever_the_case_of_the_mode() {
    let shell = table_with(json!({"delta.columnMapping.mode": "Name"}));
    edit(&shell, 0, "protocol", |it| *it = json!({"minReaderVersion": 2, "minWriterVersion": 5}));
    edit(&shell, 0, "metaData", |it| {
        let mut schema: Value = serde_json::from_str(it["schemaString"].as_str().unwrap()).unwrap();
        for (field, id) in schema["fields"].as_array_mut().unwrap().iter_mut().zip(1..) {
            field["metadata"]["delta.columnMapping.physicalName"] = field["name"].clone();
            field["metadata"]["delta.columnMapping.id"] = id.into();
            field["name"] = format!("new_{}", field["name"].as_str().unwrap()).into();
        }
        it["schemaString"] = schema.to_string().into();
    });
    let read = shell.json("sql `FROM t WHERE new_city LIKE 'text %'` --into read");
    assert_eq!(read["rows"], shell.json("join scans parcels --on id --into plain")["rows"]);
}

#[test]
fn a_checkpoint_keeps_the_tombstones_of_the_tables_own_retention() {
    let shell = table_with(
        json!({"delta.deletedFileRetentionDuration": "30 days", "delta.checkpointInterval": "3"}),
    );
    for (version, days) in [(1, 40), (2, 10)] {
        shell.ok(&format!("{WRITE} --replace"));
        edit(&shell, version, "remove", |it| {
            let time = &mut it["deletionTimestamp"];
            *time = (time.as_i64().unwrap() - days * 86_400_000).into();
        });
    }
    shell.ok(&format!("{WRITE} --append"));
    let checkpoint = shell.path(&entry(3)).with_extension("checkpoint.parquet");
    fs::copy(checkpoint, shell.path("kept.parquet")).unwrap();
    let kept = shell.json("sql `SELECT 1 FROM 'kept.parquet' WHERE remove IS NOT NULL` --into k");
    let recent = fs::read_to_string(shell.path(&entry(2))).unwrap();
    assert_eq!(kept["rows"], recent.matches(r#"{"remove""#).count().max(1));
}

#[test]
fn commits_have_timestamps_even_after_one_that_lacks_its_own() {
    let shell = table_with(json!({"delta.enableInCommitTimestamps": "True"}));
    let features = ["inCommitTimestamp"];
    let protocol =
        json!({"minReaderVersion": 1, "minWriterVersion": 7, "writerFeatures": features});
    edit(&shell, 0, "protocol", |it| *it = protocol.clone());
    for version in [1, 2] {
        shell.ok(&format!("{WRITE} --append"));
        let text = fs::read_to_string(shell.path(&entry(version))).unwrap();
        let first: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
        assert!(first["commitInfo"]["inCommitTimestamp"].is_i64(), "{first}");
    }
}

#[test]
fn a_checkpoint_keeps_statistics_as_a_struct_if_it_may_not_as_json() {
    let shell = table_with(
        json!({"delta.checkpoint.writeStatsAsJson": "false", "delta.checkpointInterval": "1"}),
    );
    let rows = shell.json("join scans parcels --on id --into plain")["rows"].as_u64().unwrap();
    shell.ok(&format!("{WRITE} --append"));
    let checkpoint = shell.path(&entry(1)).with_extension("checkpoint.parquet");
    fs::copy(checkpoint, shell.path("kept.parquet")).unwrap();
    let total = r#"SELECT sum("add".stats_parsed.numRecords) AS n FROM 'kept.parquet'"#;
    assert_eq!(
        shell.json(&format!("sql `FROM ({total}) WHERE n = 2 * {rows}` --into k"))["rows"],
        1
    );
}

#[test]
fn a_table_with_a_change_feed_gets_no_column_that_the_feed_reserves() {
    let shell = table_with(json!({"delta.enableChangeDataFeed": "true"}));
    let replace = format!("{WRITE} --replace --overwrite-schema --select");
    shell.fails(&format!("{replace} `id,city AS _change_type`"), 2, &["reserves", "_change_type"]);
    shell.ok(&format!("{replace} `id,city AS change_type`"));
}
