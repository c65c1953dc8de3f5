//! Whatever a catalog or a table's metadata demands of a reader is obeyed, or refused by name.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use serde_json::{Value, json};

use crate::s3::Lake;
use crate::statistics::STATED_FILES;
use crate::table_formats::write_iceberg;

/// Writes a Delta table of the ids 1 and 2, and lets `change` edit its first commit.
const EDITED_LOGS: &str = r#"
import json
from deltalake import DeltaTable, write_deltalake
def delta(name, change):
    write_deltalake(name, pa.table({"id": [1, 2]}))
    log = f"{name}/_delta_log/{0:020}.json"
    actions = {kind: it for line in open(log) for kind, it in json.loads(line).items()}
    change(actions)
    open(log, "w").write("\n".join(json.dumps({kind: it}) for kind, it in actions.items()))
"#;

fn join(table: &str) -> String {
    format!("join {table} ids.parquet --on id --into out --replace")
}

/// Starts a REST catalog with these settings and one table, and returns its address.
fn serve_catalog(defaults: Value, table: Value) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}", listener.local_addr().unwrap());
    let config = json!({ "defaults": defaults, "overrides": {} });
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let request = String::from_iter(lines.take_while(|it| !it.is_empty()));
            let body = if request.contains("/v1/config") { &config } else { &table };
            write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}").ok();
        }
    });
    address
}

#[test]
fn a_catalog_that_restricts_readers_or_plans_their_scans_is_refused_by_name() {
    let mut lake = Lake::alone();
    write_iceberg(&lake, r#"publish(imported("t"), "t")"#);
    let metadata: Value =
        serde_json::from_slice(&fs::read(lake.shell.path("t.metadata.json")).unwrap()).unwrap();
    let restricted = |it: Value| json!({ "read-restrictions": it });
    let mode = |mode: &str| json!({ "scan-planning-mode": mode });
    let mask = json!([{ "field-id": 1, "action": "replace-with-null" }]);
    let void = json!({ "required-column-projections": [], "required-row-filter": true });
    for (defaults, mut table, refusal) in [
        (json!({}), restricted(json!({ "required-column-projections": mask })), "projections"),
        (json!({}), restricted(json!({ "required-row-filter": false })), "required-row-filter"),
        (json!({}), restricted(json!({ "required-sampling": 0.1 })), "required-sampling"),
        (json!({}), json!({ "config": mode("server") }), "scan-planning-mode: server"),
        (mode("server"), json!({}), "scan-planning-mode: server"),
        (mode("server"), json!({ "config": mode("client") }), ""),
        (json!({}), restricted(void), ""),
    ] {
        table["metadata"] = metadata.clone();
        lake.shell.env = vec![("PYICEBERG_CATALOG__C__URI".into(), serve_catalog(defaults, table))];
        match refusal {
            "" => assert_eq!(lake.shell.json(&join("iceberg:c.n.t"))["rows"], 2),
            refusal => {
                drop(lake.shell.fails(&join("iceberg:c.n.t"), 2, &["`iceberg:c.n.t`", refusal]))
            }
        }
    }
}

#[test]
fn a_delete_in_the_partition_of_one_zero_spares_that_of_the_other() {
    let lake = Lake::alone();
    let code = r#"
table = catalog.create_table("n.t", pa.schema([("id", pa.int64()), ("rate", pa.float64())]))
table.update_spec().add_identity("rate").commit()
for name, rate in [("plus", 0.0), ("minus", -0.0)]:
    schema = pa.schema([field("id", pa.int64(), 1), field("rate", pa.float64(), 2)])
    pq.write_table(pa.table([[1], [rate]], schema), f"{name}.parquet")
    add(table, f"{name}.parquet", [rate])
shutil.copy("plus.parquet", "deletes.parquet")
add(table, "deletes.parquet", [0.0], DataFileContent.EQUALITY_DELETES, equality_ids=[1])
publish(table, "t")
"#;
    write_iceberg(&lake, &format!("{STATED_FILES}{code}"));
    lake.shell.ok(&join("t.metadata.json"));
    assert_eq!(lake.shell.sql("SELECT rate::TEXT FROM 'out/*.parquet'"), [["-0.0"]]);
}

#[test]
fn a_manifest_may_define_one_decimal_type_for_each_of_its_partition_fields() {
    let lake = Lake::alone();
    let code = r#"
from decimal import Decimal
rates = {name: pa.array([Decimal(it)], pa.decimal128(5, 2)) for name, it in zip("abc", ["1.25", "-2", "0"])}
rows = pa.table({"id": [1], **rates})
table = catalog.create_table("n.t", rows.schema)
table.update_spec().add_identity("a").add_identity("b").add_identity("c").commit()
table.append(rows)
publish(table, "t")
"#;
    write_iceberg(&lake, &format!("{STATED_FILES}{code}"));
    lake.shell.ok(&format!("{} --left-where b=-2", join("t.metadata.json")));
    let rows = lake.shell.sql("SELECT a::TEXT, b::TEXT, c::TEXT FROM 'out/*.parquet'");
    assert_eq!(rows, [["1.25", "-2.00", "0.00"]]);
}

#[test]
fn a_delta_table_that_asks_more_of_its_readers_is_refused_by_name() {
    let lake = Lake::alone();
    let code = r#"
def with_feature(actions, name, *writer_features):
    actions["protocol"] = {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": [name], "writerFeatures": [name, *writer_features]}
def changed_from(kind, to="long"):
    def change(actions):
        with_feature(actions, "typeWidening")
        schema = json.loads(actions["metaData"]["schemaString"])
        schema["fields"][0]["metadata"]["delta.typeChanges"] = [{"fromType": kind, "toType": to}]
        actions["metaData"]["schemaString"] = json.dumps(schema)
    return change
def managed(actions):
    with_feature(actions, "catalogManaged", "inCommitTimestamp")
    actions["metaData"]["configuration"]["delta.enableInCommitTimestamps"] = "true"
    actions["commitInfo"]["inCommitTimestamp"] = 1
delta("widened", changed_from("short"))
delta("changed", changed_from("date"))
delta("lengthened", changed_from("char(2)", "varchar(9)"))
delta("unbounded", changed_from("varchar(9)", "string"))
delta("parsed", changed_from("varchar(9)"))
delta("orc", lambda it: it["metaData"]["format"].update(provider="orc"))
delta("moved", lambda it: it["metaData"]["configuration"].update({"delta.redirectWriterOnly-preview": "{}"}))
delta("unknown", lambda it: with_feature(it, "rowFilters"))
delta("managed", managed)
"#;
    write_iceberg(&lake, &format!("{EDITED_LOGS}{code}"));
    for table in ["widened", "lengthened", "unbounded"] {
        assert_eq!(lake.shell.json(&join(table))["rows"], 2, "{table}");
    }
    for (table, words) in [
        ("managed", "atalog"),
        ("unknown", "rowFilters"),
        ("changed", "delta.typeChanges"),
        ("parsed", "delta.typeChanges"),
        ("orc", "the file format `orc`"),
        ("moved", "delta.redirectWriterOnly-preview"),
    ] {
        lake.shell.fails(&join(table), 2, &[words]);
    }
}

/// The protocol makes such a file optional for readers. This one is not reconciled, and adds a removed file.
#[test]
fn a_compacted_log_file_changes_no_row() {
    let lake = Lake::alone();
    let code = r#"
delta("t", lambda it: None)
write_deltalake("t", pa.table({"id": [2]}), mode="overwrite")
commits = [open(f"t/_delta_log/{it:020}.json").read().strip() for it in [1, 0]]
open(f"t/_delta_log/{0:020}.{1:020}.compacted.json", "w").write("\n".join(commits))
"#;
    write_iceberg(&lake, &format!("{EDITED_LOGS}{code}"));
    assert_eq!(lake.shell.json(&join("t"))["rows"], 1);
}

#[test]
fn a_part_of_a_checkpoint_may_have_no_row_groups() {
    let lake = Lake::alone();
    let code = r#"
delta("t", lambda it: None)
DeltaTable("t").create_checkpoint()
stem = f"t/_delta_log/{0:020}.checkpoint"
first, second = (f"{stem}.{part:010}.{2:010}.parquet" for part in [1, 2])
os.rename(f"{stem}.parquet", first)
pq.ParquetWriter(second, pq.read_schema(first)).close()
os.remove("t/_delta_log/_last_checkpoint")
"#;
    write_iceberg(&lake, &format!("{EDITED_LOGS}{code}"));
    assert_eq!(lake.shell.json(&join("t"))["rows"], 2);
}

#[test]
fn iceberg_2_may_have_a_default_and_iceberg_1_no_manifest_list() {
    let lake = Lake::alone();
    let code = r#"
from pyiceberg.types import LongType
rows = pa.table({"id": [1, 2], "a": [7, 7]})
pq.write_table(rows, "rows.parquet")
table = catalog.create_table("n.second", rows.select(["id"]).schema)
table.append(rows.select(["id"]))
table.update_schema().add_column("a", LongType(), default_value=7).commit()
publish(table, "second")

table = catalog.create_table("n.first", rows.schema, properties={"format-version": "1"})
table.append(rows.slice(0, 1))
table.update_spec().add_identity("a").commit()
table.append(rows.slice(1))
publish(table, "first")
def change(metadata):
    for snapshot in metadata["snapshots"]:
        del snapshot["manifest-list"]
        manifests = table.snapshot_by_id(snapshot["snapshot-id"]).manifests(table.io)
        snapshot["manifests"] = [it.manifest_path for it in manifests]
edit("first", change)
"#;
    write_iceberg(&lake, &format!("{STATED_FILES}{code}"));
    for table in ["second", "first"] {
        lake.shell.ok(&join(&format!("{table}.metadata.json")));
        lake.shell.check_sql("out", "FROM 'rows.parquet'");
    }
}
