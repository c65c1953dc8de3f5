//! What a Delta table's log says of its columns is honoured, when it is read and when it is written.

use crate::s3::Lake;

const IMPORTS: &str = r#"
import datetime, polars as pl, pyarrow as pa, pyarrow.parquet as pq
from deltalake import DeltaTable, Field, write_deltalake
rows = pa.table({"id": [1, 2, 3], "day": ["a", "a", "b"]})
pq.write_table(rows, "rows.parquet")
def write(name, rows, **more):
    write_deltalake(f"s3://lake/{name}", rows, storage_options=options, **more)
    return table(name)
def table(name):
    return DeltaTable(f"s3://lake/{name}", storage_options=options)
"#;

#[track_caller]
fn python(lake: &Lake, code: &str) {
    lake.s3.run_python(&lake.shell.path(""), &format!("{IMPORTS}{code}")).unwrap();
}

/// Copies the rows of `left` whose ids are 1, 2 or 3.
fn join(left: &str, into: &str) -> String {
    format!("join {left} rows.parquet --on id --how semi --into {into}")
}

#[test]
fn an_input_has_the_columns_of_its_log_whatever_its_files_have() {
    let lake = Lake::alone();
    python(
        &lake,
        r#"
write("grown", rows).alter.add_columns([Field("newest", "long")])
# Spark leaves this column in the data files that it rewrites for a table with a change data feed.
import json, os
write_deltalake("cdf", rows, configuration={"delta.enableChangeDataFeed": "true"})
log = f"cdf/_delta_log/{0:020}.json"
actions = [json.loads(line) for line in open(log)]
[add] = [action["add"] for action in actions if "add" in action]
pq.write_table(rows.append_column("_change_type", pa.nulls(3, pa.string())), "cdf/" + add["path"])
add["size"] = os.path.getsize("cdf/" + add["path"])
open(log, "w").write("\n".join(map(json.dumps, actions)))
"#,
    );
    let Lake { s3, shell } = &lake;
    s3.put(&shell.path("cdf"), "fed").unwrap();
    shell.ok(&join("s3://lake/grown", "grown"));
    shell.check_sql("grown", "SELECT *, NULL::BIGINT AS newest FROM 'rows.parquet'");
    shell.ok(&join("s3://lake/fed", "fed"));
    shell.check_sql("fed", "FROM 'rows.parquet'");
}

#[test]
fn columns_that_readers_of_delta_could_not_open_are_refused_before_any_work() {
    let lake = Lake::alone();
    python(
        &lake,
        r#"
grade = pl.Series(["low"], dtype=pl.Enum(["low", "high"]))
pl.DataFrame({"id": [1], "odd": grade}).write_parquet("enum.parquet")
pl.DataFrame({"id": [1], "odd": grade.implode()}).write_parquet("enums.parquet")
pq.write_table(pa.table({"id": [1], "odd": pa.array([[1]], pa.list_(pa.int32(), 1))}), "array.parquet")
pq.write_table(pa.table({"id": [1], "odd": pa.array([1], pa.bool8())}), "extension.parquet")
"#,
    );
    let Lake { s3, shell } = &lake;
    shell.sql(
        "COPY (SELECT 1 AS id, {'a': 1}::VARIANT AS odd) TO 'variant.parquet';
         COPY (SELECT 1 AS id, '{}'::JSON AS odd) TO 'json.parquet';
         COPY (SELECT 1 AS id, 'POINT(1 2)'::GEOMETRY AS odd) TO 'geometry.parquet'
             (GEOPARQUET_VERSION 'V2')",
    );
    for kind in ["enum", "enums", "array", "variant", "json"] {
        shell.json(&format!("{} --format delta", join(&format!("{kind}.parquet"), kind)));
        shell.sql(&format!(
            "SELECT error('{kind} differs') WHERE (SELECT odd::VARCHAR FROM '{kind}.parquet')
                 IS DISTINCT FROM (SELECT odd::VARCHAR FROM '{kind}/*/*.parquet')"
        ));
    }
    for kind in ["extension", "geometry"] {
        let line = join(&format!("{kind}.parquet"), "s3://lake/out");
        shell.fails(&line, 2, &["a Delta table cannot hold column `odd`"]);
    }
    assert_eq!(s3.keys("out").unwrap(), [""; 0]);
}

#[test]
fn int96_timestamps_of_any_year_can_be_read_back() {
    let lake = Lake::alone();
    let times = r#"
times = [datetime.datetime(9999, 12, 31, tzinfo=datetime.timezone.utc), None,
         datetime.datetime(1600, 1, 1, 1, 2, 3, 456789, tzinfo=datetime.timezone.utc)]
timed = pa.table({"id": [1, 2, 3], "at": times, "all": [times, None, []]})
"#;
    let write = "pq.write_table(timed, 't.parquet', use_deprecated_int96_timestamps=True, store_schema=False)";
    python(&lake, &format!("{times}{write}"));
    lake.shell.ok(&join("t.parquet", "s3://lake/out"));
    let check = r#"
assert table("out").to_pyarrow_dataset().to_table().sort_by("id").to_pylist() == timed.to_pylist()
assert pl.read_delta(table("out")).sort("id").to_dicts() == timed.to_pylist()
"#;
    python(&lake, &format!("{times}{check}"));
}

#[test]
fn an_int96_is_not_written_without_its_nanoseconds() {
    let lake = Lake::alone();
    let write = r#"
timed = pa.table({"id": [1, 2], "at": pa.array([1000, 1001], pa.timestamp("ns"))})
pq.write_table(timed, "t.parquet", use_deprecated_int96_timestamps=True)
"#;
    python(&lake, write);
    for format in ["delta", "iceberg"] {
        let line = format!("{} --format {format}", join("t.parquet", format));
        lake.shell.fails(&line, 2, &["column `at`", "precision"]);
    }
}

#[test]
fn a_data_file_is_not_read_without_its_nanoseconds() {
    let lake = Lake::alone();
    let write = r#"
import glob
from deltalake import write_deltalake
for name, last in [("whole", 2000), ("fine", 1001)]:
    write_deltalake(name, pa.table({"id": [1, 2], "at": pa.array([1, 2], pa.timestamp("us", "UTC"))}))
    [path] = glob.glob(f"{name}/*.parquet")
    size = os.path.getsize(path)
    pq.write_table(pa.table({"id": [1, 2], "at": pa.array([1000, last], pa.timestamp("ns", "UTC"))}), path)
    [log] = glob.glob(f"{name}/_delta_log/*.json")
    text = open(log).read().replace(f'"size":{size}', f'"size":{os.path.getsize(path)}')
    open(log, "w").write(text)
"#;
    python(&lake, &format!("import os{write}"));
    lake.shell.ok("join whole whole --on id --how semi --into out");
    assert_eq!(lake.shell.sql("SELECT sum(epoch_us(\"at\")) FROM 'out/*.parquet'"), [["3"]]);
    let line = "join fine whole --on id --how semi --into more";
    lake.shell.fails(line, 2, &["column `at`", "precision"]);
}

#[test]
fn only_an_int96_is_cut_in_a_table_with_field_ids_and_it_is_cut_as_in_spark() {
    let lake = Lake::alone();
    let write = r#"
import json, os, struct
ids = {"id": 1, "at": 2}
types = {"id": pa.int64(), "at": pa.timestamp("ns", "UTC")}
schema = pa.schema(pa.field(it, types[it], metadata={"PARQUET:field_id": str(ids[it])}) for it in ids)
rows = pa.table([[1, 2, 3, 4], [1001, -1001, -2001, -3000]], schema=schema)
fields = [{"name": it, "type": kind, "nullable": True,
           "metadata": {"delta.columnMapping.id": ids[it], "delta.columnMapping.physicalName": it}}
          for it, kind in [("id", "long"), ("at", "timestamp")]]
for name in ["int64", "int96"]:
    os.makedirs(f"{name}/_delta_log")
    path = f"{name}/a.parquet"
    pq.write_table(rows, path, use_deprecated_int96_timestamps=name == "int96", compression="none")
    data = open(path, "rb").read()
    for nanos in [-2001, -3000] if name == "int96" else []:
        usual = struct.pack("<qi", 86400 * 10**9 + nanos, 2440587)
        assert usual in data
        data = data.replace(usual, struct.pack("<qi", nanos, 2440588))
    open(path, "wb").write(data)
    actions = [
        {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
        {"metaData": {"id": name, "format": {"provider": "parquet", "options": {}}, "partitionColumns": [],
                      "schemaString": json.dumps({"type": "struct", "fields": fields}),
                      "configuration": {"delta.columnMapping.mode": "id", "delta.columnMapping.maxColumnId": "2"}}},
        {"add": {"path": "a.parquet", "partitionValues": {}, "size": len(data), "modificationTime": 1, "dataChange": True}},
    ]
    open(f"{name}/_delta_log/{0:020}.json", "w").write("\n".join(map(json.dumps, actions)))
"#;
    python(&lake, write);
    lake.shell.ok("join int96 int96 --on id --how semi --into out");
    let micros = lake.shell.sql("SELECT epoch_us(\"at\") FROM 'out/*.parquet' ORDER BY id");
    assert_eq!(micros, [["1"], ["-2"], ["-2"], ["-3"]]);
    let line = "join int64 int96 --on id --how semi --into more";
    lake.shell.fails(line, 2, &["column `at`", "precision"]);
}

#[test]
fn an_empty_string_does_not_become_a_null_in_a_partition_column_that_is_not_null() {
    let lake = Lake::alone();
    let write = r#"
strict = rows.schema.set(1, rows.schema[1].with_nullable(False))
write("strict", rows.cast(strict), partition_by=["day"])
pq.write_table(pa.table({"id": [1], "day": [""]}, strict), "t.parquet")
"#;
    python(&lake, write);
    let append = format!("{} --append", join("t.parquet", "s3://lake/strict"));
    lake.shell.fails(&append, 2, &["`day`", "NOT NULL"]);
    python(&lake, r#"assert table("strict").version() == 0"#);
    lake.shell.ok(&format!("{} --partition-by day", join("t.parquet", "plain")));
}

#[test]
fn computed_columns_take_the_types_of_a_table_and_may_be_its_partitions() {
    let lake = Lake::alone();
    python(&lake, r#"write("parted", rows.slice(0, 1), partition_by=["day"])"#);
    let select = "--append --select `upper(day) AS day,(id * 10)::SMALLINT AS id`";
    lake.shell.ok(&format!("{} {select}", join("rows.parquet", "s3://lake/parted")));
    let check = r#"
found = table("parted").to_pyarrow_table().sort_by("id")
assert found.to_pydict() == {"id": [1, 10, 20, 30], "day": ["a", "A", "A", "B"]}, found
"#;
    python(&lake, check);
}

#[test]
fn replacing_keeps_the_definition_of_a_table_or_is_refused() {
    let lake = Lake::alone();
    python(
        &lake,
        r#"
write("parted", rows, partition_by=["day"])
write("other", rows.rename_columns(["id", "week"]))
write("strict", rows.append_column(pa.field("kg", pa.int64(), nullable=False), [[1, 2, 3]]))
commented = rows.schema.set(1, rows.schema[1].with_metadata({"comment": "of the scan"}))
write("fitting", rows.slice(2).cast(commented), configuration={"delta.logRetentionDuration": "interval 9 days"})
"#,
    );
    let shell = &lake.shell;
    let replace =
        |table| format!("{} --replace", join("rows.parquet", &format!("s3://lake/{table}")));
    for (table, words) in
        [("other", "`day` is in the result and not in the table"), ("strict", "NOT NULL")]
    {
        shell.fails(&replace(table), 2, &[words]);
        shell.fails(&format!("{} --dry-run", replace(table)), 2, &[words]);
        assert_eq!(lake.history(table).len(), 1);
    }
    shell.ok(&replace("fitting"));
    shell.ok(&replace("parted"));
    python(
        &lake,
        r#"
assert table("parted").metadata().partition_columns == ["day"]
assert table("parted").to_pyarrow_dataset().count_rows() == 3
fitting = table("fitting")
assert fitting.to_pyarrow_dataset().count_rows() == 3
assert fitting.schema().fields[1].metadata == {"comment": "of the scan"}
assert fitting.metadata().configuration == {"delta.logRetentionDuration": "interval 9 days"}
"#,
    );
    shell.fails(
        &format!("{} --select `id,day AS week`", replace("fitting")),
        2,
        &["--overwrite-schema"],
    );

    shell.ok(&replace("ours"));
    let summary = shell.json(&format!("{} --select id", replace("ours")));
    assert!(summary["warnings"].to_string().contains("`day` is in the log and not"), "{summary}");
}

#[test]
fn every_tenth_version_is_checkpointed_and_a_table_with_only_a_checkpoint_can_be_replaced() {
    let lake = Lake::alone();
    python(&lake, "for _ in range(10): write('long', rows, mode='append')");
    let (Lake { s3, shell }, url) = (&lake, "s3://lake/long");
    let replace = format!("{} --replace", join("rows.parquet", url));
    assert_eq!(shell.json(&replace)["delta_version"], 10);
    for version in 0..10 {
        s3.delete(&format!("long/_delta_log/{version:020}.json")).unwrap();
    }
    let check = "assert table('long').to_pyarrow_dataset().count_rows() == 3";
    python(&lake, check);
    assert_eq!(shell.json(&replace)["delta_version"], 11);
    python(&lake, check);
    assert_eq!(shell.json(&join(url, "out"))["rows"], 3);
}
