//! A join reads a Delta table as Spark and `deltalake` do, from S3 and from a local disk, or
//! refuses it. The tables in `tests/spark-delta` were written by Spark, with the script beside them.

use std::fs;
use std::path::Path;

use crate::harness::{Shell, copy_folder, entries, parquet_files};
use crate::s3::Lake;

/// Each table has `NAME.parquet` beside it, with the rows that `deltalake` reads.
const WRITE_TABLES: &str = r#"
import datetime, glob, json, os, shutil, struct, pyarrow as pa, pyarrow.parquet as pq
from deltalake import DeltaTable, Field, write_deltalake
def rows(ids, **more):
    days = [datetime.date(2027, 1, 1 + id % 3) for id in ids]
    return pa.table({"id": ids, "day": days, "hub": [["a b", "c/d", None][id % 5 % 3] for id in ids], **more})
def expect(name, version=None):
    suffix = "" if version is None else f"@v{version}"
    pq.write_table(DeltaTable(name, version=version).to_pyarrow_table(), f"{name}{suffix}.parquet")

write_deltalake("t/history", rows(range(60), kg=range(60)), partition_by=["day", "hub"])
DeltaTable("t/history").delete("id % 7 = 0")
write_deltalake("t/history", rows(range(60, 70), kg=range(10), note=["n"] * 10), mode="append", schema_mode="merge")
DeltaTable("t/history").create_checkpoint()
DeltaTable("t/history").update({"kg": "-1"}, predicate="id < 10")
DeltaTable("t/history").alter.add_columns([Field("newest", "long")])
expect("t/history", 1)
expect("t/history")

shutil.copytree("t/history", "t/cleaned")
for version in range(3):
    os.remove(f"t/cleaned/_delta_log/{version:020}.json")
expect("t/cleaned")

def commit(name, change, **options):
    write_deltalake(name, rows(range(3)), **options)
    path = f"{name}/_delta_log/{0:020}.json"
    actions = [json.loads(line) for line in open(path)]
    for action in actions:
        change(action)
    open(path, "w").write("\n".join(map(json.dumps, actions)))
commit("t/uncounted", lambda it: it.get("add", {}).pop("stats", None), partition_by=["day"])
expect("t/uncounted")

# Spark leaves the partition values as they are when it widens a date.
def widen(action):
    if "protocol" in action:
        features = ["timestampNtz", "typeWidening"]
        action["protocol"] = dict(minReaderVersion=3, minWriterVersion=7, readerFeatures=features, writerFeatures=features)
    if "metaData" in action:
        action["metaData"]["schemaString"] = action["metaData"]["schemaString"].replace('"date"', '"timestamp_ntz"')
commit("t/widened-day", widen, partition_by=["day"])
days = rows(range(3))
pq.write_table(days.set_column(1, "day", days["day"].cast(pa.timestamp("us"))), "t/widened-day.parquet")

# No writer at hand puts a deletion vector into the log itself, so one of Spark's is moved there.
def z85(data):
    digits = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$\x23"
    words = struct.iter_unpack(">I", data + bytes(-len(data) % 4))
    return "".join(digits[word // 85**power % 85] for (word,) in words for power in range(4, -1, -1))
shutil.copytree("t/mapped-by-name", "t/inline")
shutil.copy("t/mapped-by-name.parquet", "t/inline.parquet")
[stored] = glob.glob("t/inline/**/*.bin", recursive=True)
last = max(glob.glob("t/inline/_delta_log/*.json"))
actions = [json.loads(line) for line in open(last)]
for vector in (action["add"]["deletionVector"] for action in actions if "add" in action):
    bitmap = open(stored, "rb").read()[vector.pop("offset") + 4:][:vector["sizeInBytes"]]
    vector.update(storageType="i", pathOrInlineDv=z85(bitmap))
open(last, "w").write("\n".join(map(json.dumps, actions)))
os.remove(stored)

future = dict(minReaderVersion=3, minWriterVersion=7, readerFeatures=["teleportation"], writerFeatures=["teleportation"])
commit("t/future", lambda it: it.get("protocol", {}).update(future))
commit("t/elsewhere", lambda it: it.get("add", {}).update(path="ftp://host/0.parquet"))
commit("t/vacuumed", lambda it: it.get("add", {}).update(path="gone.parquet"))
def narrow(action):
    if "metaData" in action:
        action["metaData"]["schemaString"] = action["metaData"]["schemaString"].replace('"date"', '"byte"')
    action.get("add", {}).update(partitionValues={"day": "300"})
commit("t/too-wide", narrow, partition_by=["day"])
DeltaTable.create("t/empty", rows([1]).schema)

# Every column is greater in the second file, and the first cannot be read.
for number in [1, 2]:
    seen = datetime.datetime(2027, 1, number, tzinfo=datetime.UTC)
    row = {"id": number, "day": seen.date(), "seen": seen, "hub": f"h{number}", "s": {"x": number}, "note": [None, "n"][number - 1]}
    write_deltalake("t/skipping", pa.Table.from_pylist([row], pa.Table.from_pylist([row | {"note": ""}]).schema), mode="append")
    if number == 1:
        os.remove(*glob.glob("t/skipping/*.parquet"))
"#;

/// A lake with the tables of both writers under `t`, in the bucket and on the disk.
fn with_tables(lake: Lake) -> Lake {
    let Lake { s3, shell } = &lake;
    copy_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/spark-delta"), &shell.path("t"));
    s3.run_python(&shell.path(""), WRITE_TABLES).unwrap();
    s3.put(&shell.path("t"), "t").unwrap();
    shell.sql("COPY (SELECT -5 AS id) TO 'nothing.parquet'");
    lake
}

/// Copies a table, because none of its rows has a match.
fn copy(table: &str) -> String {
    format!("join {table} nothing.parquet --on id --how anti --into out --replace")
}

/// Spark writes its own timestamps as INT96, which does not say that they are in UTC.
fn expected(name: &str) -> String {
    let utc = match name {
        "deleted" | "deleted@v2" => r#"REPLACE (timezone('UTC', "at") AS "at")"#,
        "partitioned" => "REPLACE (timezone('UTC', t) AS t)",
        _ => "",
    };
    format!("SELECT * {utc} FROM 't/{name}.parquet'")
}

#[test]
fn every_table_has_the_rows_that_its_writer_reads() {
    let Lake { shell, s3: _s3 } = with_tables(Lake::alone());
    let by_spark =
        ["deleted", "deleted@v2", "mapped-by-name", "mapped-by-id", "widened", "partitioned"];
    for name in by_spark.into_iter().chain([
        "history",
        "history@v1",
        "cleaned",
        "uncounted",
        "inline",
        "widened-day",
    ]) {
        for place in ["t", "s3://lake/t"] {
            shell.ok(&copy(&format!("{place}/{name}")));
            shell.check_sql("out", &expected(name));
        }
    }
    for place in ["t", "s3://lake/t"] {
        // With no key, this is a lookup.
        let join = format!("'nothing.parquet' n LEFT JOIN '{place}/deleted' d ON n.id < d.id");
        shell.ok(&format!("sql `SELECT d.* FROM {join}` --into out --replace"));
        shell.check_sql("out", &expected("deleted"));
        shell.ok(&format!(
            "join {place}/empty nothing.parquet --on id --how right --into out --replace"
        ));
        shell.check_sql("out", "SELECT -5::BIGINT AS id, NULL::DATE AS day, NULL::TEXT AS hub");
    }
}

#[test]
fn predicates_see_the_table_and_not_its_files() {
    let Lake { shell, s3: _s3 } = with_tables(Lake::alone());
    for (name, predicate) in [
        // The cast would fail on a deleted row.
        ("deleted", "CAST(text AS INT) < 9 AND id > 2000"),
        ("mapped-by-name", "a < 'b5' AND gone IS NULL AND s IS NOT NULL"),
        (
            "widened",
            "price > -1.26 AND price < -1.24 AND real < 0 AND day < TIMESTAMP '1970-01-01 00:00:00'",
        ),
        ("partitioned", "b AND d < 0 AND s LIKE 'a/b=c%'"),
    ] {
        let mut join = shell.command(&copy(&format!("t/{name}")));
        let outcome = join.args(["--left-where", predicate]).output().unwrap();
        assert!(outcome.status.success(), "{outcome:?}");
        shell.check_sql("out", &format!("FROM ({}) WHERE {predicate}", expected(name)));
    }
}

#[test]
fn a_file_whose_statistics_rule_out_the_predicate_is_not_opened() {
    let Lake { shell, s3: _s3 } = with_tables(Lake::alone());
    let join = |predicate: &str| {
        shell.command(&copy("t/skipping")).args(["--left-where", predicate]).output().unwrap()
    };
    for predicate in [
        "id > 1",
        "day = DATE '2027-01-02'",
        "seen > TIMESTAMP '2027-01-01 00:05:00'",
        "hub IN ('h2', 'h3')",
        "s.x >= 2",
        "note IS NOT NULL",
    ] {
        let outcome = join(predicate);
        assert!(outcome.status.success(), "{predicate}: {outcome:?}");
        assert_eq!(shell.sql("SELECT id FROM 'out/*.parquet'"), [["2"]]);
    }
    assert_eq!(join("id > 0").status.code(), Some(2));
}

#[test]
fn a_cluster_keeps_the_version_that_it_attached_and_opens_no_pruned_file() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { shell, s3 } = with_tables(lake);
    for file in parquet_files(&shell.path("t/history/day=2027-01-02")) {
        let key = file.strip_prefix(shell.path("")).unwrap().to_str().unwrap().to_owned();
        fs::write(&file, "not Parquet").unwrap();
        s3.put(&file, &key).unwrap();
    }
    shell.ok("load nothing nothing.parquet");
    let rows = shell.json("attach deleted s3://lake/t/deleted")["rows"].to_string();
    assert_eq!(shell.sql("SELECT count(*) FROM 't/deleted.parquet'"), [[rows]]);
    let delete = "from deltalake import DeltaTable; DeltaTable('s3://lake/t/uncounted', storage_options=options).delete()";
    shell.ok("attach earlier s3://lake/t/uncounted");
    s3.run_python(&shell.path(""), delete).unwrap();

    for (number, (table, filter, query)) in [
        ("deleted", "", expected("deleted")),
        ("earlier", "", expected("uncounted")),
        (
            "s3://lake/t/history",
            "--left-where day<>'2027-01-02'",
            expected("history") + " WHERE day <> '2027-01-02'",
        ),
    ]
    .into_iter()
    .enumerate()
    {
        shell.ok(&format!("join {table} nothing --on id --how anti --into out --replace {filter}"));
        shell.ok(&format!("export out out{number}"));
        shell.check_sql(&format!("out{number}"), &query);
    }
    shell.fails("join s3://lake/t/history nothing --on id --into all", 2, &["day=2027-01-02"]);
}

#[test]
fn what_cannot_be_read_rightly_is_refused_by_name() {
    let Lake { shell, s3 } = with_tables(Lake::alone());
    for place in ["t", "s3://lake/t"] {
        for (name, why) in [
            ("future", "teleportation"),
            ("elsewhere", "unknown kind of store"),
            ("vacuumed", "gone.parquet` has changed or gone"),
            ("too-wide", "out of range"),
            ("history@v9", "version"),
            ("cleaned@v1", "Delta log cannot be read"),
        ] {
            shell.fails(&copy(&format!("{place}/{name}")), 2, &[why]);
        }
    }
    damage_deletion_vectors(&shell);
    s3.put(&shell.path("t/deleted"), "t/deleted").unwrap();
    for place in ["t", "s3://lake/t"] {
        shell.fails(&copy(&format!("{place}/deleted")), 2, &["deletion vector", "corrupt"]);
    }
    assert!(!shell.path("out").exists());
}

/// As git-annex and DVC leave a file whose contents have not been fetched.
#[test]
fn a_commit_that_is_a_link_to_nothing_is_not_passed_over() {
    let Lake { shell, .. } = with_tables(Lake::alone());
    let mut log = entries(&shell.path("t/history/_delta_log"));
    log.retain(|file| file.extension().is_some_and(|it| it == "json"));
    let latest = log.into_iter().max().unwrap();
    fs::rename(&latest, shell.path("fetched")).unwrap();
    std::os::unix::fs::symlink(shell.path("contents"), &latest).unwrap();
    shell.fails(&copy("t/history"), 2, &["link to nothing"]);

    fs::rename(shell.path("fetched"), shell.path("contents")).unwrap();
    shell.ok(&copy("t/history"));
    shell.check_sql("out", &expected("history"));
}

fn damage_deletion_vectors(shell: &Shell) {
    let mut files = entries(&shell.path("t/deleted"));
    files.retain(|file| file.extension().is_some_and(|it| it == "bin"));
    for file in files {
        let mut bytes = fs::read(&file).unwrap();
        let in_bitmap = bytes.len() - 6;
        bytes[in_bitmap] ^= 1;
        fs::write(file, bytes).unwrap();
    }
}

#[test]
fn a_table_may_have_a_percent_sign_in_its_path() {
    let Lake { shell, s3 } = with_tables(Lake::alone());
    copy_folder(&shell.path("t/deleted"), &shell.path("at=10%3A00"));
    s3.put(&shell.path("at=10%3A00"), "at=10%3A00").unwrap();
    let into = "s3://lake/at=11%3A00";
    for table in ["at=10%3A00", "s3://lake/at=10%3A00"] {
        shell.ok(&format!(
            "join {table} nothing.parquet --on id --how anti --into {into} --replace"
        ));
        shell.ok(&copy(into));
        shell.check_sql("out", &expected("deleted"));
    }
}
