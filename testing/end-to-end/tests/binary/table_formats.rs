//! No part of a table that has a log is read as plain Parquet, wherever it lies and however it is
//! named. `deltalake` and pyiceberg write their own tables. The others are laid out by hand.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use lazyjoin_testbed::s3::ServerMode;
use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::{Shell, cluster, copy_folder, parquet_files, spec};
use crate::s3::Lake;
use crate::samples::{self, numbers};

/// Each table has had a row deleted, so its files hold more than it does.
const WRITE_TABLES: &str = r#"
import os, pyarrow as pa
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
rows = pa.table({"id": [1, 2, 3], "day": ["a"] * 3})
write_deltalake("tables/delta/t", rows, partition_by=["day"])
DeltaTable("tables/delta/t").delete("id = 2")
catalog = SqlCatalog("c", uri="sqlite:///:memory:", warehouse="file://" + os.getcwd() + "/tables")
catalog.create_namespace("iceberg")
table = catalog.create_table("iceberg.t", rows.schema, location="file://" + os.getcwd() + "/tables/iceberg/t")
table.append(rows)
table.delete("id = 2")
"#;

/// Each format's folder under `tables`, its name in errors, and a folder of data in its table `t`.
const FORMATS: [(&str, &str, &str); 6] = [
    ("delta", "a Delta table", "day=a"),
    ("iceberg", "an Iceberg table", "data"),
    ("hudi", "a Hudi table", "day=a"),
    ("paimon", "a Paimon table", "bucket-0"),
    ("hive", "a transactional Hive table", "delta_0000001_0000001_0000"),
    ("stream", "a Spark streaming query", "day=a"),
];

fn write_tables(Lake { s3, shell }: &Lake) {
    s3.run_python(&shell.path(""), WRITE_TABLES).unwrap();
    for (format, _, data) in &FORMATS[2..] {
        write_rows(&shell.path(&format!("tables/{format}/t/{data}/0.parquet")));
    }
    for log in [
        "hudi/t/.hoodie/hoodie.properties",
        "paimon/t/schema/schema-0",
        "stream/t/_spark_metadata/0",
    ] {
        write_note(&shell.path(&format!("tables/{log}")));
    }
}

fn write_rows(path: &Path) {
    samples::write(path, [("id", numbers(1..4))]);
}

fn write_note(path: &Path) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, "id\n1\n").unwrap();
}

#[test]
fn a_table_is_refused_from_above_at_its_root_and_from_inside() {
    let (lake, cluster) = Lake::on_cluster();
    write_tables(&lake);
    let Lake { s3, mut shell } = lake;
    s3.put(&shell.path("tables"), "tables").unwrap();
    copy_folder(&shell.path("tables"), &cluster.input_dir(0).join("tables"));
    let on_cluster = shell.env.clone();
    for (format, name, data) in FORMATS {
        let table = format!("tables/{format}/t");
        let file = parquet_files(&shell.path(&format!("{table}/{data}"))).remove(0);
        let file = file.strip_prefix(shell.path("")).unwrap().display().to_string();
        for path in [format!("tables/{format}"), table.clone(), format!("{table}/{data}"), file] {
            shell.env = on_cluster.clone();
            for line in [format!("load t {path}"), format!("attach t {path} --min-copies 1")] {
                let refusal = shell.fails(&line, 2, &[&format!("`{table}`"), name]);
                assert!(!refusal["error"].as_str().unwrap().contains("remove"), "{refusal}");
            }
            // In S3 and with no cluster, the root of a Delta table is read through its log.
            if path == "tables/delta/t" {
                assert_eq!(shell.json(&format!("attach t s3://lake/{path}"))["rows"], 2);
                shell.ok("drop t");
                shell.env.clear();
                assert_eq!(
                    shell.json(&format!("join {path} {path} --on id,day --into read"))["rows"],
                    2
                );
                continue;
            }
            shell.fails(&format!("attach t s3://lake/{path}"), 2, &[name]);
            shell.env.clear();
            let join = format!("join {path} parcels --on id --into out");
            shell.fails(&join, 2, &[&format!("`{table}`"), "plain Parquet"]);
        }
    }
}

#[test]
fn a_table_called_metadata_or_schema_refuses_only_its_own_files() {
    let (Lake { s3, shell }, cluster) = Lake::on_cluster();
    for file in ["orders/0.parquet", "metadata/day=a/0.parquet", "schema/day=a/0.parquet"] {
        write_rows(&shell.path(&format!("team/{file}")));
    }
    write_note(&shell.path("team/metadata/_delta_log/00000000000000000000.json"));
    write_note(&shell.path("team/schema/.hoodie/hoodie.properties"));
    s3.put(&shell.path("team"), "team").unwrap();
    copy_folder(&shell.path("team"), &cluster.input_dir(0).join("team"));
    for line in ["load t ", "attach t --min-copies 1 ", "attach t s3://lake/"] {
        assert_eq!(shell.json(&format!("{line}team/orders --replace"))["rows"], 3, "{line}");
    }
    for line in ["attach u --min-copies 1 ", "attach u s3://lake/"] {
        assert_eq!(shell.json(&format!("{line}team/o* --replace"))["rows"], 3, "{line}");
        for path in ["metadata/day=a", "m*", "m*/day=a", "m*/*/0.parquet"] {
            shell.fails(&format!("{line}team/{path} --replace"), 2, &["a Delta table"]);
        }
        shell.fails(&format!("{line}team/schema/day=a --replace"), 2, &["a Hudi table"]);
    }
}

#[test]
fn symbolic_links_do_not_hide_a_table() {
    let (cluster, mut shell) = cluster(2);
    for root in [shell.path(""), cluster.input_dir(1)] {
        write_note(&root.join("t/metadata/v1.metadata.json"));
        for file in ["t/data/0.parquet", "elsewhere/0.parquet", "files/1.parquet"] {
            write_rows(&root.join(file));
        }
        symlink("t/data", root.join("folder")).unwrap();
        symlink("../t/data/0.parquet", root.join("files/0.parquet")).unwrap();
        symlink("../elsewhere", root.join("t/moved")).unwrap();
        // The table is in neither the written path nor the real one.
        symlink("t/moved", root.join("chain")).unwrap();
        std::fs::create_dir(root.join("picked")).unwrap();
        symlink("../t/moved/0.parquet", root.join("picked/0.parquet")).unwrap();
    }
    let (paths, words) =
        (["folder", "files", "t/moved", "chain", "picked"], ["t` is an Iceberg table"]);
    for path in paths {
        shell.fails(&format!("load t {path}"), 2, &words);
        shell.fails(&format!("attach t {path}"), 2, &words);
    }
    shell.ok("load t t/../scans");
    shell.env.clear();
    for path in paths {
        shell.fails(&format!("join {path} parcels --on id --into out"), 2, &words);
    }
}

#[test]
fn a_log_on_one_worker_refuses_the_files_on_another() {
    let (cluster, shell) = cluster(2);
    write_rows(&cluster.input_dir(0).join("t/day=a/0.parquet"));
    write_note(&cluster.input_dir(1).join("t/_delta_log/00000000000000000000.json"));
    shell.fails("attach t t/day=a", 2, &["`t` is a Delta table"]);

    // A worker may not follow this link, so it cannot tell what the folder is.
    write_rows(&cluster.input_dir(0).join("u/data/0.parquet"));
    symlink(shell.path("scans"), cluster.input_dir(0).join("u/metadata")).unwrap();
    shell.fails("attach u u/data", 2, &["u/metadata", "outside --input"]);
}

#[test]
fn a_log_above_the_input_refuses_its_files() {
    let shell = Shell::new();
    write_rows(&shell.path("table/data/t/0.parquet"));
    let shared_input = Some(shell.path("table/data"));
    let cluster = Cluster::start(ClusterSpec { shared_input, ..spec(2) }).unwrap();
    let shell = shell.on(&cluster);
    write_note(&shell.path("table/_delta_log/00000000000000000000.json"));
    shell.fails("attach t t", 2, &["table` is a Delta table"]);

    fs::remove_dir_all(shell.path("table/_delta_log")).unwrap();
    write_note(&shell.path("table/metadata/00000-1a2b.metadata.json"));
    shell.fails("attach t t", 2, &["table` is an Iceberg table"]);

    fs::remove_file(shell.path("table/metadata/00000-1a2b.metadata.json")).unwrap();
    write_note(&shell.path("table/metadata/metadata.json"));
    shell.ok("attach t t");
}

/// Joins a folder to itself where it is mounted at `part`, as in a container. Returns the error.
#[cfg(target_os = "linux")]
fn join_mounted(shell: &Shell, folder: &str, hides_rest: bool) -> String {
    fs::create_dir_all(shell.path("part")).unwrap();
    let hide = if hides_rest { "mount -t tmpfs none tables" } else { "true" };
    let join = shell.command("join part part --on id --how semi --into out --replace");
    let script = format!("mount --bind {folder} part && {hide} && exec \"$@\"");
    let mut unshare = std::process::Command::new("unshare");
    unshare.args(["-rm", "sh", "-c", &script, "sh"]).arg(join.get_program()).args(join.get_args());
    let output = unshare.env_remove("LAZYJOIN_COORDINATORS").current_dir(shell.path("")).output();
    let output = output.unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(matches!(output.status.code(), Some(0 | 2)), "{error}");
    if output.status.success() { String::new() } else { error }
}

#[cfg(target_os = "linux")]
#[test]
fn a_mounted_part_of_a_table_is_refused_in_namespaces() {
    let (lake, _cluster) = Lake::on_cluster();
    write_tables(&lake);
    let Lake { shell, .. } = lake;
    for (folder, format, data) in FORMATS {
        let error = join_mounted(&shell, &format!("tables/{folder}/t/{data}"), false);
        assert!(error.contains(format), "{folder}: {error}");
    }
    let error = join_mounted(&shell, "tables/iceberg/t/data", true);
    assert!(error.contains("a file of an Iceberg table"), "{error}");
    let error = join_mounted(&shell, "tables/delta/t/day=a", true);
    assert!(error.contains("written for a Delta table"), "{error}");

    write_rows(
        &shell.path("tables/plain/data/part-0-01970000-aaaa-7bbb-8ccc-0123456789ab.parquet"),
    );
    assert_eq!(join_mounted(&shell, "tables/plain/data", true), "");
}

#[test]
fn folders_that_only_look_like_table_metadata_are_read_and_narrow_credentials_are_warned_of() {
    let (Lake { s3, shell }, cluster) = Lake::on_cluster();
    for folder in ["data", "metadata", "schema", "base_20270101"] {
        write_rows(&shell.path(&format!("team/{folder}/0.parquet")));
    }
    write_note(&shell.path("team/metadata/metadata.json"));
    write_note(&shell.path("team/_old/_delta_log/00000000000000000000.json"));
    s3.put(&shell.path("team"), "team").unwrap();
    copy_folder(&shell.path("team"), &cluster.input_dir(0).join("team"));
    for (path, rows) in [("team", 12), ("team/data", 3)] {
        for line in ["load t ", "attach t --min-copies 1 ", "attach t s3://lake/"] {
            let summary = shell.json(&format!("{line}{path} --replace"));
            assert_eq!(summary["rows"], rows, "{line}{path}");
            assert!(!summary.to_string().contains("credentials"), "{summary}");
        }
    }
    s3.set_mode(ServerMode::Scoped).unwrap();
    for line in [
        "attach t s3://lake/team/data --replace",
        "join s3://lake/team/data t --on id --into joined",
    ] {
        let said = shell.ok(line);
        assert!(
            (said.stdout + &said.stderr).contains("do not allow listing `s3://lake`"),
            "{line}"
        );
    }
}

#[test]
fn a_csv_file_is_reported_as_not_parquet_rather_than_as_damaged() {
    let (Lake { s3, mut shell }, cluster) = Lake::on_cluster();
    write_note(&shell.path("t.csv"));
    write_note(&cluster.input_dir(0).join("t.csv"));
    s3.put(&shell.path("t.csv"), "t.csv").unwrap();
    let check = |shell: &Shell, line| {
        let refusal = shell.fails(line, 2, &["t.csv` is not a Parquet file", "convert"]);
        assert!(!refusal["error"].as_str().unwrap().contains("remove"), "{refusal}");
    };
    for line in ["load t t.csv", "attach t t.csv", "attach t s3://lake/t.csv"] {
        check(&shell, line);
    }
    shell.env.clear();
    check(&shell, "join t.csv parcels --on id --into out");
}

pub const ICEBERG_TABLES: &str = r#"
import os, shutil, pyarrow as pa, pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog
here = os.getcwd()
catalog = SqlCatalog("c", uri="sqlite:///catalog.db", warehouse=f"file://{here}/warehouse")
catalog.create_namespace("n")
pq.write_table(pa.table({"id": [1, 2]}), "ids.parquet")
def imported(name, **columns):
    rows = pa.table({"id": [1, 2], **columns})
    pq.write_table(rows, f"{name}.parquet")
    table = catalog.create_table(f"n.{name}", rows.schema)
    table.add_files([f"{here}/{name}.parquet"])
    return table
def publish(table, name):
    shutil.copy(table.metadata_location.removeprefix("file://"), f"{name}.metadata.json")
"#;

pub fn write_iceberg(lake: &Lake, code: &str) {
    lake.s3.run_python(&lake.shell.path(""), &format!("{ICEBERG_TABLES}{code}")).unwrap();
}

#[test]
fn a_name_mapping_that_fits_two_columns_of_a_file_is_refused() {
    let lake = Lake::alone();
    let code = r#"
table = imported("t", a=[10, 20], b=[30, 40])
table.update_schema().rename_column("a", "c").commit()
table.update_schema().rename_column("b", "a").commit()
publish(table, "t")
"#;
    write_iceberg(&lake, code);
    let join = "join t.metadata.json ids.parquet --on id --into out";
    lake.shell.fails(join, 2, &["column `a`", "name mapping"]);
}

#[test]
fn unsigned_integers_in_the_files_of_signed_columns_keep_their_values_or_fail() {
    let lake = Lake::alone();
    let code = r#"
numbers = {f"u{bits}": pa.array([200, None], f"uint{bits}") for bits in [8, 32, 64]}
table = imported("t", **numbers)
table.append(pq.read_table("t.parquet"))
publish(table, "t")
table.update_schema().add_column("large", table.schema().find_type("u32")).commit()
large = pa.table({"id": [1], "large": pa.array([2**31], pa.uint32())})
pq.write_table(large, "large.parquet", write_statistics=["id"])
table.add_files([f"{here}/large.parquet"])
publish(table, "large")
"#;
    write_iceberg(&lake, code);
    lake.shell.ok("join t.metadata.json ids.parquet --on id --into out");
    let wanted =
        "SELECT id, u8::INT AS u8, u32::INT AS u32, u64::BIGINT AS u64 FROM 't.parquet', range(2)";
    lake.shell.check_sql("out", wanted);
    let join = "join large.metadata.json ids.parquet --on id --into more";
    lake.shell.fails(join, 2, &["column `large`", "beyond the range"]);
}

/// Makes a table of pyiceberg's into one that lazyjoin can write without a catalog.
const WITH_HINT: &str = r#"
def add_hint(table):
    folder = table.location().removeprefix("file://") + "/metadata"
    shutil.copy(table.metadata_location.removeprefix("file://"), f"{folder}/v1.metadata.json")
    with open(f"{folder}/version-hint.text", "w") as hint:
        hint.write("1")
"#;

#[test]
fn a_double_that_a_manifest_has_rounded_is_read_filtered_and_replaced_by_its_true_value() {
    let lake = Lake::alone();
    let code = r#"
rows = pa.table({"id": [1, 2, 2, 3], "rate": [0.1, 0.7, 1e300, 5.0]})
pq.write_table(rows, "rows.parquet")
pq.write_table(pa.table({"id": [1], "rate": [0.7]}), "new.parquet")
table = catalog.create_table("n.t", rows.schema)
table.update_spec().add_identity("rate").commit()
table.append(rows)
table.delete("id = 3")
add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    let (shell, join) =
        (&lake.shell, "join warehouse/n/t ids.parquet --on id --into out --replace");
    for filter in ["true", "rate=0.1", "rate>=0.7", "rate=1e300"] {
        shell.ok(&format!("{join} --left-where {filter}"));
        shell.check_sql("out", &format!("FROM 'rows.parquet' WHERE id < 3 AND {filter}"));
    }
    let into = "--into warehouse/n/t --format iceberg --sole-writer --replace-partitions";
    shell.ok(&format!("join new.parquet ids.parquet --on id {into}"));
    shell.ok(join);
    let kept = "FROM 'rows.parquet' WHERE id < 3 AND rate <> 0.7";
    shell.check_sql("out", &format!("{kept} UNION ALL FROM 'new.parquet'"));
}

#[test]
fn an_imported_file_keeps_the_values_that_its_partition_leaves_out() {
    let lake = Lake::alone();
    let code = r#"
rows = pa.table({"id": [1, 2], "depot": ["OSL", None], "rate": pa.array([1.5, float("nan")], pa.float32())})
table = catalog.create_table("n.t", rows.schema)
table.update_spec().add_identity("depot").add_identity("rate").commit()
os.mkdir("files")
for has_statistics in [True, False]:
    pq.write_table(rows, f"files/{has_statistics}.parquet", write_statistics=has_statistics)
    table.add_files([f"{here}/files/{has_statistics}.parquet"])
publish(table, "t")
"#;
    write_iceberg(&lake, code);
    let join = "join t.metadata.json ids.parquet --on id --into out --replace";
    // In the files, DuckDB would lose the NaN by the footer's maximum.
    let rows = "SELECT t.* FROM (VALUES (1::BIGINT, 'OSL', 1.5::FLOAT), (2, NULL, 'NaN'::FLOAT)) \
                t(id, depot, rate), range(2)";
    for filter in ["true", "depot IS NULL", "depot = 'OSL'", "rate > 2"] {
        lake.shell.ok(&format!("{join} --left-where `{filter}`"));
        lake.shell.check_sql("out", &format!("{rows} WHERE {filter}"));
    }
}

#[test]
fn a_filter_finds_the_rows_of_a_file_that_was_imported_into_the_wrong_bucket() {
    let lake = Lake::alone();
    let code = r#"
from pyiceberg.transforms import BucketTransform
rows = pa.table({"id": [1, 2], "depot": ["OSL", "BGO"]})
pq.write_table(rows, "t.parquet", write_statistics=["id"])
pq.write_table(rows, "counts.parquet")
shutil.copy("counts.parquet", "none.parquet")
for name, metrics in [("t", "full"), ("counts", "counts"), ("none", "none")]:
    table = catalog.create_table(f"n.{name}", rows.schema, properties={"write.metadata.metrics.column.depot": metrics})
    table.update_spec().add_field("depot", BucketTransform(8)).commit()
    table.add_files([f"{here}/{name}.parquet"])
    publish(table, name)
# The manifest's range of buckets now leaves out that of OSL.
table.transaction().set_properties({"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": "1"}).commit_transaction()
table.append(pa.table({"id": [99], "depot": ["d2"]}))
assert len(table.current_snapshot().manifests(table.io)) == 1
publish(table, "merged")
"#;
    write_iceberg(&lake, code);
    for table in ["t", "counts", "none", "merged"] {
        let join = format!("join {table}.metadata.json ids.parquet --on id --into out --replace");
        for filter in ["true", "depot = 'OSL'", "depot IS NOT NULL"] {
            lake.shell.ok(&format!("{join} --left-where `{filter}`"));
            lake.shell.check_sql("out", &format!("FROM 't.parquet' WHERE {filter}"));
        }
    }
}

#[test]
fn a_partition_is_not_replaced_if_an_imported_file_has_its_rows_among_others() {
    let lake = Lake::alone();
    let code = r#"
def rows(*depots):
    return pa.table({"id": [1] * len(depots), "depot": pa.array(depots, pa.string())})
for name, depots, has_statistics in [("nulls", ["OSL", None], True), ("unknown", ["OSL", "BGO"], False), ("sound", ["OSL"] * 2, True)]:
    table = catalog.create_table(f"n.{name}", rows(None).schema)
    table.update_spec().add_identity("depot").commit()
    pq.write_table(rows(*depots), f"{name}.parquet", write_statistics=has_statistics)
    table.add_files([f"{here}/{name}.parquet"])
    add_hint(table)
for depot in ["OSL", "TRD", None]:
    pq.write_table(rows(depot), f"{depot}.parquet")
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    let replace = |depot: &str, table: &str| {
        let into = format!(
            "--into warehouse/n/{table} --format iceberg --sole-writer --replace-partitions"
        );
        format!("join {depot}.parquet ids.parquet --on id {into}")
    };
    for table in ["nulls", "unknown"] {
        for depot in ["OSL", "None"] {
            lake.shell.fails(&replace(depot, table), 2, &["was imported"]);
        }
    }
    lake.shell.ok(&replace("TRD", "nulls"));
    lake.shell.ok(&replace("OSL", "sound"));
    lake.shell.ok("join warehouse/n/sound ids.parquet --on id --into out");
    lake.shell.check_sql("out", "FROM 'OSL.parquet'");
}

#[test]
fn a_partition_is_not_replaced_if_an_imported_file_does_not_count_its_nulls() {
    let lake = Lake::alone();
    let code = r#"
import pyiceberg.io.pyarrow as files
read = files.data_file_statistics_from_parquet_metadata
def without_nulls(**arguments):
    statistics = read(**arguments)
    statistics.null_value_counts.clear()
    return statistics
files.data_file_statistics_from_parquet_metadata = without_nulls
rows = pa.table({"id": [1, 1], "depot": ["OSL", None]})
pq.write_table(rows, "both.parquet")
pq.write_table(rows.slice(0, 1), "OSL.parquet")
table = catalog.create_table("n.t", rows.schema)
table.update_spec().add_identity("depot").commit()
table.add_files([f"{here}/both.parquet"])
add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    let into = "--into warehouse/n/t --format iceberg --sole-writer --replace-partitions";
    lake.shell.fails(&format!("join OSL.parquet ids.parquet --on id {into}"), 2, &["was imported"]);
}

#[test]
fn a_partition_is_not_replaced_if_an_imported_file_counts_too_few_nulls() {
    let lake = Lake::alone();
    let code = r#"
import pyiceberg.io.pyarrow as files
read = files.data_file_statistics_from_parquet_metadata
def miscounted(**arguments):
    statistics = read(**arguments)
    statistics.null_value_counts.update(dict.fromkeys(statistics.null_value_counts, 0))
    return statistics
files.data_file_statistics_from_parquet_metadata = miscounted
rows = pa.table({"id": [1, 1, 1], "depot": ["OSL", None, "TRD"]})
for name, start, count in [("both", 0, 2), ("OSL", 0, 1), ("null", 1, 1), ("TRD", 2, 1), ("sound", 2, 1)]:
    pq.write_table(rows.slice(start, count), f"{name}.parquet")
table = catalog.create_table("n.t", rows.schema)
table.update_spec().add_identity("depot").commit()
table.add_files([f"{here}/both.parquet", f"{here}/sound.parquet"])
add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    let into = "--into warehouse/n/t --format iceberg --sole-writer --replace-partitions";
    let replace = |name: &str| format!("join {name}.parquet ids.parquet --on id {into}");
    for name in ["OSL", "null"] {
        lake.shell.fails(&replace(name), 2, &["both.parquet", "was imported"]);
    }
    lake.shell.ok(&replace("TRD"));
    lake.shell.ok("join warehouse/n/t ids.parquet --on id --into out");
    lake.shell.check_sql("out", "FROM read_parquet(['both.parquet', 'TRD.parquet'])");
}

#[test]
fn a_partition_is_not_replaced_if_an_imported_file_may_have_nan_among_its_numbers() {
    let lake = Lake::alone();
    let code = r#"
def rows(*rates):
    return pa.table({"id": [1] * len(rates), "rate": rates})
table = catalog.create_table("n.t", rows(0.0).schema)
table.update_spec().add_identity("rate").commit()
for name, rates in [("both", [1.5, float("nan")]), ("same", [1.5]), ("nan", [float("nan")]), ("other", [2.5])]:
    pq.write_table(rows(*rates), f"{name}.parquet")
table.add_files([f"{here}/both.parquet"])
table.append(rows(2.5, 2.5))
add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    let (shell, into) =
        (&lake.shell, "ids.parquet --on id --into warehouse/n/t --format iceberg --sole-writer");
    let replace = |name: &str| format!("join {name}.parquet {into} --replace-partitions");
    let check = |expected: &str| {
        shell.ok("join warehouse/n/t ids.parquet --on id --into out --replace");
        shell.check_sql("out", expected);
    };
    for name in ["same", "nan"] {
        shell.fails(&replace(name), 2, &["was imported"]);
    }
    shell.ok(&replace("other"));
    check("FROM read_parquet(['both.parquet', 'other.parquet'])");
    shell.ok(&format!("join warehouse/n/t {into} --replace"));
    shell.ok(&replace("same"));
    check("FROM read_parquet(['same.parquet', 'nan.parquet', 'other.parquet'])");
}

#[test]
fn an_imported_file_in_a_folder_for_null_may_have_that_word_as_text() {
    let lake = Lake::alone();
    let code = r#"
rows = pa.table({"id": [1], "depot": ["null"]})
os.mkdir("depot=null")
pq.write_table(rows, "depot=null/a.parquet")
pq.write_table(rows, "text.parquet")
pq.write_table(rows.set_column(1, "depot", pa.nulls(1, pa.string())), "null.parquet")
table = catalog.create_table("n.t", rows.schema, properties={"write.metadata.metrics.default": "none"})
table.update_spec().add_identity("depot").commit()
table.add_files([f"{here}/depot=null/a.parquet"])
add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    lake.shell
        .ok("join warehouse/n/t ids.parquet --on id --into out --left-where `depot = 'null'`");
    lake.shell.check_sql("out", "FROM 'text.parquet'");
    let into = "--into warehouse/n/t --format iceberg --sole-writer --replace-partitions";
    lake.shell.fails(
        &format!("join null.parquet ids.parquet --on id {into}"),
        2,
        &["was imported"],
    );
}

#[test]
fn a_filter_finds_the_numbers_of_a_file_that_was_imported_from_a_folder_for_null() {
    let lake = Lake::alone();
    let code = r#"
rows = pa.table({"id": [1, 1], "rate": [None, 2.5]})
os.mkdir("rate=null")
pq.write_table(rows, "rate=null/a.parquet")
pq.write_table(rows.slice(1), "number.parquet")
table = catalog.create_table("n.t", rows.schema, properties={"write.metadata.metrics.default": "none"})
table.update_spec().add_identity("rate").commit()
table.add_files([f"{here}/rate=null/a.parquet"])
add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    lake.shell.ok("join warehouse/n/t ids.parquet --on id --into out --left-where `rate > 2`");
    lake.shell.check_sql("out", "FROM 'number.parquet'");
}

/// Puts a null and a number into the table's own folder for null by hand, and imports them with no metrics.
fn import_from_own_null_folder(transform: &str) -> Lake {
    let lake = Lake::alone();
    let code = format!(
        r#"
from pyiceberg import transforms
rows = pa.table({{"id": [1, 1], "rate": [None, 3]}})
pq.write_table(rows.slice(0, 1), "null.parquet")
pq.write_table(rows.slice(1), "number.parquet")
table = catalog.create_table("n.t", rows.schema, properties={{"write.metadata.metrics.default": "none"}})
table.update_spec().add_field("rate", transforms.{transform}).commit()
folder = f"data/{{table.spec().fields[0].name}}=null"
os.makedirs(f"warehouse/n/t/{{folder}}")
pq.write_table(rows, f"warehouse/n/t/{{folder}}/a.parquet")
table.add_files([f"{{table.location()}}/{{folder}}/a.parquet"])
add_hint(table)
"#
    );
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    lake
}

#[test]
fn a_number_that_was_put_into_a_tables_own_folder_for_null_is_found_and_not_replaced() {
    let lake = import_from_own_null_folder("IdentityTransform()");
    lake.shell.ok("join warehouse/n/t ids.parquet --on id --into out --left-where `rate > 2`");
    lake.shell.check_sql("out", "FROM 'number.parquet'");
    let into = "--into warehouse/n/t --format iceberg --sole-writer --replace-partitions";
    let line = format!("join null.parquet ids.parquet --on id {into}");
    lake.shell.fails(&line, 2, &["was imported"]);
}

#[test]
fn a_number_that_was_put_into_a_tables_own_null_bucket_is_found_and_not_replaced() {
    let lake = import_from_own_null_folder("BucketTransform(8)");
    lake.shell.ok("join warehouse/n/t ids.parquet --on id --into out --left-where `rate > 2`");
    lake.shell.check_sql("out", "FROM 'number.parquet'");
    let into = "--into warehouse/n/t --format iceberg --sole-writer --replace-partitions";
    for rows in ["null", "number"] {
        let line = format!("join {rows}.parquet ids.parquet --on id {into}");
        lake.shell.fails(&line, 2, &["was imported"]);
    }
}

#[test]
fn a_nan_that_was_put_into_a_tables_own_folder_for_a_number_is_found_and_not_replaced() {
    let lake = Lake::alone();
    let code = r#"
rows = pa.table({"id": [1, 1], "rate": [1.5, float("nan")]})
pq.write_table(rows.slice(0, 1), "number.parquet")
pq.write_table(rows.slice(1), "nan.parquet")
table = catalog.create_table("n.t", rows.schema)
table.update_spec().add_identity("rate").commit()
os.makedirs("warehouse/n/t/data/rate=1.5")
pq.write_table(rows, "warehouse/n/t/data/rate=1.5/a.parquet")
table.add_files([f"{table.location()}/data/rate=1.5/a.parquet"])
add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    let into = "--into warehouse/n/t --format iceberg --sole-writer --replace-partitions";
    for rows in ["number", "nan"] {
        let line = format!("join {rows}.parquet ids.parquet --on id {into}");
        lake.shell.fails(&line, 2, &["was imported"]);
    }
    lake.shell.ok("join warehouse/n/t ids.parquet --on id --into out --left-where `rate > 2`");
    lake.shell.check_sql("out", "FROM 'nan.parquet'");
}

/// Nothing in the metadata shows any more that pyiceberg wrote these files, or what 0.1 was before it was rounded.
#[test]
fn pyicebergs_own_partitions_are_replaced_after_their_snapshots_have_expired() {
    let lake = Lake::alone();
    let code = r#"
import datetime
rows = pa.table({"id": [1, 1, 1, 1, 2], "rate": [0.1, 1.5, 1.50000001, None, 7.0]})
pq.write_table(rows.slice(0, 4), "old.parquet")
for name, rate in [("tenth", 0.1), ("round", 1.5), ("null", None)]:
    pq.write_table(pa.table({"id": [2], "rate": [rate]}, rows.schema), f"{name}.parquet")
for name, metrics in [("full", "full"), ("none", "none"), ("unmapped", "counts")]:
    table = catalog.create_table(f"n.{name}", rows.schema, properties={"write.metadata.metrics.default": metrics})
    table.update_spec().add_identity("rate").commit()
    if name != "unmapped":
        table.add_files([])
    table.append(rows)
    table.delete("id = 2")
    table.maintenance.expire_snapshots().older_than(datetime.datetime(2200, 1, 1)).commit()
    assert len(table.snapshots()) == 1
    add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    for table in ["unmapped", "full", "none"] {
        let into = format!(
            "--into warehouse/n/{table} --format iceberg --sole-writer --replace-partitions"
        );
        for rows in ["tenth", "round", "null"] {
            lake.shell.ok(&format!("join {rows}.parquet ids.parquet --on id {into}"));
        }
        lake.shell
            .ok(&format!("join warehouse/n/{table} ids.parquet --on id --into out --replace"));
        let new = "FROM read_parquet(['tenth.parquet', 'round.parquet', 'null.parquet'])";
        lake.shell
            .check_sql("out", &format!("{new} UNION ALL FROM 'old.parquet' WHERE rate > 1.5"));
    }
}

#[test]
fn a_file_whose_double_cannot_be_read_has_a_replacement_refused_unless_it_is_empty() {
    let lake = Lake::alone();
    let code = r#"
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
rows = pa.table({"id": [1], "rate": [1.5]})
pq.write_table(rows, "new.parquet")
for name, format, count in [("empty", FileFormat.PARQUET, 0), ("avro", FileFormat.AVRO, 1)]:
    table = catalog.create_table(f"n.{name}", rows.schema)
    table.update_spec().add_identity("rate").commit()
    with open(name, "wb") as out:
        out.write(b"Obj\x01") if count else pq.write_table(table.schema().as_arrow().empty_table(), out)
    file = DataFile.from_args(
        content=DataFileContent.DATA, file_path=f"file://{here}/{name}", file_format=format,
        partition=Record(1.5), record_count=count, file_size_in_bytes=os.path.getsize(name))
    file.spec_id = table.spec().spec_id
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    let join =
        "join new.parquet ids.parquet --on id --format iceberg --sole-writer --replace-partitions";
    lake.shell.fails(&format!("{join} --into warehouse/n/avro"), 2, &["rewrite it first"]);
    lake.shell.ok(&format!("{join} --into warehouse/n/empty"));
    lake.shell.ok("join warehouse/n/empty ids.parquet --on id --into out");
    lake.shell.check_sql("out", "FROM 'new.parquet'");
}

/// A delete file is listed where its data file is, which is under the rounded value.
#[test]
fn a_deleted_row_does_not_return_when_the_double_that_it_was_rounded_to_is_replaced() {
    let lake = Lake::alone();
    let code = r#"
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent, ManifestWriterV2
from unittest.mock import patch
rows = pa.table({"id": [1, 2, 1, 3], "rate": [1.50000001, 1.50000001, 1.5, 7.0]})
pq.write_table(rows.take([1, 2]), "expected.parquet")
pq.write_table(rows.take([2]), "new.parquet")
for name in ["full", "none"]:
    table = catalog.create_table(f"n.{name}", rows.schema, properties={"write.metadata.metrics.default": name})
    table.update_spec().add_identity("rate").commit()
    table.append(rows)
    table.delete("id = 3")
    [file] = [it.file for it in table.scan().plan_files() if it.file.record_count == 2]
    assert file.partition[0] == 1.5
    field = lambda name, kind, id: pa.field(name, kind, False, {"PARQUET:field_id": str(id)})
    schema = pa.schema([field("file_path", pa.string(), 2147483546), field("pos", pa.int64(), 2147483545)])
    path = f"{here}/{name}-deletes.parquet"
    pq.write_table(pa.table([[file.file_path], [0]], schema=schema), path)
    deletes = DataFile.from_args(
        content=DataFileContent.POSITION_DELETES, file_path=f"file://{path}", file_format=FileFormat.PARQUET,
        partition=file.partition, record_count=1, file_size_in_bytes=os.path.getsize(path))
    deletes.spec_id = file.spec_id
    with patch.object(ManifestWriterV2, "content", lambda _: ManifestContent.DELETES):
        with table.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(deletes)
    add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    for table in ["warehouse/n/full", "warehouse/n/none"] {
        let check = || {
            lake.shell.ok(&format!("join {table} ids.parquet --on id --into out --replace"));
            lake.shell.check_sql("out", "FROM 'expected.parquet'");
        };
        check();
        let into = format!("--into {table} --format iceberg --sole-writer --replace-partitions");
        lake.shell.ok(&format!("join new.parquet ids.parquet --on id {into}"));
        check();
    }
}

#[test]
fn a_partition_is_not_replaced_if_a_file_with_field_ids_has_its_rows_among_others() {
    let lake = Lake::alone();
    let code = r#"
for name, rate, other, metrics in [("nan", 1.5, float("nan"), "full"), ("null", 1.5, None, "full"), ("value", None, 1.5, "none")]:
    rows = pa.table({"id": [1] * 1000, "rate": [rate] * 999 + [other]})
    table = catalog.create_table(f"n.{name}", rows.schema, properties={"write.metadata.metrics.default": metrics})
    table.update_spec().add_identity("rate").commit()
    pq.write_table(rows.cast(table.schema().as_arrow()), f"{name}-all.parquet", row_group_size=600)
    pq.write_table(rows.slice(0, 1), f"{name}.parquet")
    table.add_files([f"{here}/{name}-all.parquet"])
    add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    for name in ["nan", "null", "value"] {
        let into = format!(
            "--into warehouse/n/{name} --format iceberg --sole-writer --replace-partitions"
        );
        let line = format!("join {name}.parquet ids.parquet --on id {into}");
        lake.shell.fails(&line, 2, &["was imported"]);
    }
}

/// In both tables the file has the folder and the name that pyiceberg gave it, and an entry with no metrics.
#[test]
fn a_null_bucket_is_trusted_only_if_the_commit_that_added_its_file_wrote_it() {
    let lake = Lake::alone();
    let code = r#"
from pyiceberg.transforms import BucketTransform
rows = pa.table({"id": [1, 1], "rate": [None, 3]})
pq.write_table(rows.slice(0, 1), "null.parquet")
pq.write_table(rows.slice(1), "number.parquet")
for name in ["written", "imported"]:
    table = catalog.create_table(f"n.{name}", rows.schema, properties={"write.metadata.metrics.default": "none"})
    table.update_spec().add_field("rate", BucketTransform(8)).commit()
    table.append(rows.slice(0, 1))
    (path,) = [it.file.file_path for it in table.scan().plan_files()]
    if name == "written":
        table.add_files([])
        assert table.name_mapping()
        table.append(rows.slice(1))
        table.io.delete(path)
    else:
        table.delete()
        pq.write_table(rows, path.removeprefix("file://"))
        table.add_files([path])
    add_hint(table)
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    for table in ["written", "imported"] {
        let join = format!("join warehouse/n/{table} ids.parquet --on id --into out --replace");
        lake.shell.ok(&format!("{join} --left-where `rate > 2`"));
        lake.shell.check_sql("out", "FROM 'number.parquet'");
    }
    let replace = |table: &str| {
        let into = format!(
            "--into warehouse/n/{table} --format iceberg --sole-writer --replace-partitions"
        );
        format!("join null.parquet ids.parquet --on id {into}")
    };
    lake.shell.fails(&replace("imported"), 2, &["was imported"]);
    lake.shell.ok(&replace("written"));
    lake.shell.ok("join warehouse/n/written ids.parquet --on id --into out --replace");
    lake.shell.check_sql("out", "FROM read_parquet(['null.parquet', 'number.parquet'])");
}

#[test]
fn a_file_that_lacks_its_partition_column_gets_it_although_its_entry_counts_the_values() {
    let lake = Lake::alone();
    let code = r#"
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
rows = pa.table({"id": [1, 2], "depot": ["OSL"] * 2, "rate": [1.5] * 2})
pq.write_table(rows, "rows.parquet")
pq.write_table(rows.select(["id"]), "hive.parquet")
table = catalog.create_table("n.t", rows.schema)
table.update_spec().add_identity("depot").add_identity("rate").commit()
with table.transaction() as transaction:
    transaction.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
    with transaction.update_snapshot().fast_append() as append:
        append.append_data_file(DataFile.from_args(
            content=DataFileContent.DATA, file_path=f"{here}/hive.parquet", file_format=FileFormat.PARQUET,
            partition=Record("OSL", 1.5), record_count=2, file_size_in_bytes=os.path.getsize("hive.parquet"),
            value_counts={1: 2, 2: 2, 3: 2}, column_sizes={1: 50, 3: 0}))
publish(table, "t")
"#;
    write_iceberg(&lake, code);
    lake.shell.ok("join t.metadata.json ids.parquet --on id --into out");
    lake.shell.check_sql("out", "FROM 'rows.parquet'");
}

#[test]
fn a_column_fills_only_one_of_two_whose_names_differ_in_case() {
    let lake = Lake::alone();
    let code = r#"
pq.write_table(pa.table({"id": [1], "a": [10], "s": [{"B": 20}]}), "new.parquet")
schema = pa.table({"id": [1], "A": [0], "a": [0], "s": [{"b": 0, "B": 0}]}).schema
add_hint(catalog.create_table("n.t", schema))
"#;
    write_iceberg(&lake, &format!("{WITH_HINT}{code}"));
    let shell = &lake.shell;
    shell.ok("join new.parquet ids.parquet --on id --into warehouse/n/t --format iceberg --sole-writer --append");
    shell.ok("join warehouse/n/t ids.parquet --on id --into out");
    let check = r#"
import pyarrow.parquet as pq
rows = pq.read_table("out").to_pylist()
assert rows == [{"id": 1, "A": None, "a": 10, "s": {"b": None, "B": 20}}], rows
"#;
    lake.s3.run_python(&shell.path(""), check).unwrap();
}
