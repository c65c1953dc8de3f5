//! Rows are skipped only on statistics that prove it. Each input has statistics that would lose a row if
//! they were taken at their word.

use std::fs;

use crate::s3::Lake;
use crate::table_formats::write_iceberg;

/// Adds a file to a table with whatever its manifest is told to state.
pub const STATED_FILES: &str = r#"
import datetime as dt, json, struct
from unittest.mock import patch
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent, ManifestWriterV2
from pyiceberg.typedef import Record
def add(table, path, partition=(), content=DataFileContent.DATA, **stated):
    file = DataFile.from_args(
        content=content, file_path=f"file://{here}/{path}", file_format=FileFormat.PARQUET,
        partition=Record(*partition), file_size_in_bytes=os.path.getsize(path),
        **{"record_count": pq.read_metadata(path).num_rows, **stated})
    file.spec_id = table.spec().spec_id
    kind = ManifestContent.DELETES if content else ManifestContent.DATA
    with patch.object(ManifestWriterV2, "content", lambda _: kind):
        with table.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(file)
def field(name, kind, id):
    return pa.field(name, kind, metadata={"PARQUET:field_id": str(id)})
def edit(name, change):
    metadata = json.load(open(f"{name}.metadata.json"))
    change(metadata)
    json.dump(metadata, open(f"{name}.metadata.json", "w"))
"#;

#[track_caller]
fn ids(lake: &Lake, table: &str, filter: &str) -> String {
    let join = format!("join {table} ids.parquet --on id --into out --replace");
    lake.shell.ok(&format!("{join} --left-where `{filter}`"));
    lake.shell
        .sql("SELECT coalesce(string_agg(id::TEXT, ' ' ORDER BY id), '') FROM 'out/*.parquet'")[0]
        [0]
    .clone()
}

#[test]
fn a_footer_skips_no_row_that_its_statistics_only_seem_to_exclude() {
    let lake = Lake::alone();
    let code = r#"
import struct
def write(name, values, change):
    pq.write_table(pa.table({"id": [1, 2], "v": values}), name, store_schema=False)
    data = open(name, "rb").read()
    start = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
    footer = change(data[start:-8])
    assert footer != data[start:-8], name
    open(name, "wb").write(data[:start] + footer + struct.pack("<I", len(footer)) + b"PAR1")
small, large = 0x0102030405060708, 0xF1F2F3F4F5F6F7F8
low, high = struct.pack("<Q", small), struct.pack("<Q", large)
write("signed.parquet", pa.array([small, large], pa.uint64()),
      lambda it: high.join(part.replace(high, low) for part in it.split(low)))
one, two, nan = (struct.pack("<d", it) for it in [1.1, 2.2, float("nan")])
write("nan.parquet", [1.1, 2.2], lambda it: it.replace(two, nan).replace(one, two))
orders = b"\x19\x2c\x1c\x00\x00\x1c\x00\x00"
write("unordered.parquet", ["kbb", "ké"], lambda it: it.replace(orders, b"").replace("ké".encode(), b"kbb"))
write("cut.parquet", ["long", "longer"],
      lambda it: it.replace(b"\x06longer\x18\x04long\x11\x11", b"\x04long\x18\x04long\x12\x12"))
"#;
    write_iceberg(&lake, code);
    let old = include_bytes!("arrow-10-dictionary.parquet");
    fs::write(lake.shell.path("old.parquet"), old).unwrap();
    let found = [
        ("signed", "v = 72623859790382856"),
        ("nan", "v < 2"),
        ("unordered", "v = 'ké'"),
        ("cut", "v = 'longer'"),
        ("old", "s = 'z'"),
    ]
    .map(|(file, filter)| ids(&lake, &format!("{file}.parquet"), filter));
    assert_eq!(found, ["1", "1", "2", "2", "2"]);
}

#[test]
fn a_manifest_skips_no_file_that_its_statistics_only_seem_to_exclude() {
    let lake = Lake::alone();
    let code = r#"
def table(name, values, lower=None, upper=None, partition=(), stores=True, **stated):
    rows = pa.table([[1], values], pa.schema([field("id", pa.int64(), 1), field("v", values.type, 2)]))
    table = catalog.create_table(f"n.{name}", pa.table({"id": [1], "v": values}).schema)
    if partition:
        table.update_spec().add_identity("v").commit()
    pq.write_table(rows if stores else rows.select(["id"]), f"{name}.parquet")
    if lower:
        stated |= dict(lower_bounds={2: lower}, upper_bounds={2: upper or lower})
    add(table, f"{name}.parquet", partition, **stated)
    publish(table, name)
long = lambda it: struct.pack("<q", it)
table("millis", pa.array([1772359200_250999], pa.timestamp("us")), long(1772359200_250000))
table("cut", pa.array(["ab😀"]), b"ab", "ab\ufffd".encode())
table("inverted", pa.array([5]), long(9), long(5))
table("counted", pa.array([5]), long(5), null_value_counts={2: 1})
table("hive", pa.array([5]), partition=[5], stores=False, null_value_counts={2: 1})
table("empty", pa.array([5]), partition=[5], record_count=0)
"#;
    write_iceberg(&lake, &format!("{STATED_FILES}{code}"));
    let found = [
        ("millis", "v = TIMESTAMP '2026-03-01 10:00:00.250999'"),
        ("cut", "v = 'ab😀'"),
        ("inverted", "v = 5"),
        ("counted", "v = 5"),
        ("hive", "v = 5"),
        ("empty", "v = 5"),
    ]
    .map(|(table, filter)| ids(&lake, &format!("{table}.metadata.json"), filter));
    assert_eq!(found, ["1"; 6]);
}

#[test]
fn a_delete_applies_although_its_bounds_were_cut() {
    let lake = Lake::alone();
    let code = r#"
times = pa.array([1772359200_250999, 0], pa.timestamp("us"))
rows = pa.table([[1, 2], times], pa.schema([field("id", pa.int64(), 1), field("v", times.type, 2)]))
pq.write_table(rows, "rows.parquet")
def table(name, **stated):
    table = catalog.create_table(f"n.{name}", pa.table({"id": [1, 2], "v": times}).schema)
    add(table, "rows.parquet", **stated)
    return table

by_position, path, PATH = table("position"), f"file://{here}/rows.parquet", 2147483546
schema = pa.schema([field("file_path", pa.string(), PATH), field("pos", pa.int64(), PATH - 1)])
pq.write_table(pa.table([[path], [0]], schema), "positions.parquet")
prefix = {PATH: path[:16].encode()}
add(by_position, "positions.parquet", content=DataFileContent.POSITION_DELETES, lower_bounds=prefix, upper_bounds=prefix)
publish(by_position, "position")

bound = lambda it: {2: struct.pack("<q", it)}
by_value = table("value", lower_bounds=bound(0), upper_bounds=bound(1772359200_250000), null_value_counts={2: 0})
pq.write_table(rows.slice(0, 1).select(["v"]), "values.parquet")
exact = bound(1772359200_250999)
add(by_value, "values.parquet", content=DataFileContent.EQUALITY_DELETES, equality_ids=[2], lower_bounds=exact, upper_bounds=exact)
publish(by_value, "value")
"#;
    write_iceberg(&lake, &format!("{STATED_FILES}{code}"));
    let found = ["position", "value"].map(|it| ids(&lake, &format!("{it}.metadata.json"), "true"));
    assert_eq!(found, ["2"; 2]);
}

#[test]
fn a_delta_log_skips_no_file_that_its_statistics_only_seem_to_exclude() {
    let lake = Lake::alone();
    let code = r#"
import json
from deltalake import write_deltalake
def table(name, values, **stated):
    write_deltalake(name, pa.table({"id": [1, 2], "v": values}))
    log = f"{name}/_delta_log/{0:020}.json"
    actions = [json.loads(it) for it in open(log)]
    for add in [it["add"] for it in actions if "add" in it]:
        add["stats"] = json.dumps(json.loads(add["stats"]) | {kind: {"v": it} for kind, it in stated.items()})
    open(log, "w").write("\n".join(map(json.dumps, actions)))
table("inverted", [5, 9], minValues=9, maxValues=5)
table("counted", [5, 9], nullCount=2)
table("java", ["a😀", "a\uff21"], minValues="a😀", maxValues="a\uff21")
table("cut", ["aé", "b"], minValues="a\ufffd")
"#;
    write_iceberg(&lake, code);
    let found =
        [("inverted", "v = 5"), ("counted", "v = 5"), ("java", "v = 'a😀'"), ("cut", "v = 'aé'")]
            .map(|(table, filter)| ids(&lake, table, filter));
    assert_eq!(found, ["1"; 4]);
}
