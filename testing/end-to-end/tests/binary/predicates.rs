//! `--left-where` and `--right-where`: what they mean, what they refuse, and what they save reading.

use std::fs;
use std::sync::Arc;

use arrow_array::Float64Array;

use crate::harness::{JOIN, Shell, cluster_with_tables, in_parallel};
use crate::s3::Lake;
use crate::samples::{self, numbers, texts};

const CASES: &str = include_str!("predicates.sql");

/// Five row groups. Many columns rise through them, so that statistics can rule some out.
const TABLE: &str = r#"
    SELECT i AS id, nullif(i % 9 - 3, 5)::TINYINT AS small, if(i < 5000, NULL, i) AS late,
        if(i % 3 = 0, NULL, i % 2 = 0) AS flag,
        if(i % 2 = 0, i::UBIGINT, 18446744073709551615 - i)::UBIGINT AS huge,
        (i * 400000)::UINTEGER AS unsigned, ((i - 5000) / 100)::DECIMAL(9, 2) AS price,
        ((i - 5000) * 10000000000000000::HUGEINT)::DECIMAL(30, 4) AS wide,
        coalesce(['NaN', '-NaN', '-0.0', 'inf', '-inf'][i % 3000 + 1]::DOUBLE, i / 2) AS ratio,
        (i / 10)::FLOAT AS single, if(i % 5 = 0, 'x', ' ') || i AS digits,
        if(i % 50 = 0, '', ['it''s ', 'Ünï ', 'a\b ', 'a_b ', ' pad ', NULL][i % 5 + i // 9000 + 1] || i)
            AS text,
        format('row {:05d}', i) AS sorted, ('a' || i % 7)::BLOB AS bytes,
        format('00000000-0000-0000-0000-{:012d}', i)::UUID AS uuid,
        DATE '2027-01-01' + (i // 100)::INTEGER AS day,
        TIMESTAMP '2027-01-01' + to_microseconds(i * 864000500) AS stamp,
        date_trunc('millisecond', stamp)::TIMESTAMP_MS AS millis, stamp::TIMESTAMP_NS AS nanos,
        stamp::TIMESTAMPTZ AS instant, stamp::TIME AS clock, if(i % 4 = 0, NULL, [i][:i % 2]) AS list,
        if(i % 8 = 0, NULL, {'a': late}) AS record, i % 5 AS "odd name"
    FROM range(10000) AS ids(i)"#;

#[test]
fn every_kind_of_expression_keeps_the_rows_that_duckdb_keeps() {
    let shell = Shell::empty();
    shell.sql(&format!("COPY ({TABLE}) TO 'all.parquet' (ROW_GROUP_SIZE 2048)"));
    let cases: Vec<_> = CASES.lines().enumerate().collect();
    in_parallel(&cases, |(number, case)| {
        let join = "join all.parquet all.parquet --on id --select id --threads 1";
        shell.ok(&format!("{join} --into out/number={number} --left-where `{case}`"));
    });

    let kept =
        |(number, case): &(_, _)| format!("SELECT {number}, id FROM everything WHERE {case}");
    let wrong = shell.sql(&format!(
        "CREATE TABLE everything AS FROM 'all.parquet';
         CREATE TABLE theirs(number, id) AS {};
         CREATE TABLE ours AS SELECT number, id FROM 'out/*/*.parquet';
         SELECT number, count(*), min(id) FROM (
             (FROM ours EXCEPT ALL FROM theirs) UNION ALL (FROM theirs EXCEPT ALL FROM ours)
         ) GROUP BY ALL",
        Vec::from_iter(cases.iter().map(kept)).join(" UNION ALL ")
    ));
    let explain = |row: &Vec<String>| {
        let case = cases[row[0].parse::<usize>().unwrap()].1;
        format!("`{case}` differs in {} rows, from id {}", row[1], row[2])
    };
    assert_eq!(Vec::from_iter(wrong.iter().map(explain)), [""; 0]);
}

#[test]
fn unknown_or_nondeterministic_functions_are_refused_before_the_tables_are_read() {
    let shell = Shell::empty();
    let deep = format!("{}1{} = 1", "(".repeat(500), ")".repeat(500));
    for (predicate, words) in [
        ("day < now()", "`now()` is not deterministic"),
        ("random() < 0.1", "`random()` is not deterministic"),
        ("day = CURRENT_DATE - 1", "`CURRENT_DATE` is not deterministic"),
        ("FALSE AND current_timestamp IS NULL", "not deterministic"),
        ("soundex(depot) = 'a'", "`soundex(depot)` is not supported"),
        ("id IN (SELECT 1)", "not supported"),
        ("abs(id) OVER () > 1", "not supported"),
        ("id >", "not a SQL expression"),
        ("id > 1; DROP TABLE scans", "not a SQL expression"),
        (&deep, "too deeply nested"),
        (&format!("{} = 1", ["id"; 20_000].join("+")), "too long"),
    ] {
        shell.fails(&format!("{JOIN} --right-where `{predicate}`"), 2, &["--right-where", words]);
    }
}

#[test]
fn a_predicate_that_does_not_fit_its_table_or_its_rows_publishes_nothing() {
    let (_cluster, shell) = cluster_with_tables(2);
    let doubling = (0..24).fold("(id > 1)".into(), |it, _| format!("{it} BETWEEN FALSE AND TRUE"));
    for (predicate, words) in [
        ("city = 'Oslo'", "no column `city`; use one of id, depot"),
        ("depot > 5", "an integer cannot meet text"),
        ("id + 1", "an integer where a boolean is needed"),
        ("id = 'seven'", "seven"),
        (&doubling, "too long"),
        ("CAST(depot AS INTEGER) > 0", "fails on a row of"),
        ("1000 // id > 0", "division by zero"),
    ] {
        shell.fails(&format!("{JOIN} --left-where `{predicate}`"), 2, &["--left-where", words]);
    }
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}

/// The last page of `depot` is garbage, so a join fails if it decodes that column in that row group.
#[test]
fn columns_and_row_groups_that_are_not_needed_are_not_read() {
    let shell = Shell::new();
    fs::remove_dir_all(shell.path("scans")).unwrap();
    let file = shell.path("scans/all.parquet");
    samples::write(&file, [("depot", texts(0..3000)), ("id", numbers(0..3000))]);
    fs::copy(&file, shell.path("sound.parquet")).unwrap();
    samples::corrupt_last_page(&file);

    shell.fails(JOIN, 2, &["all.parquet", "corrupt"]);
    shell.fails(&format!("{JOIN} --left-where `id <= 1500`"), 2, &["corrupt"]);
    shell.fails(&format!("{JOIN} --select id --left-where `depot LIKE '%7'`"), 2, &["corrupt"]);
    for (flags, select, predicate) in [
        ("--select city,id", "city, id", "TRUE"),
        ("--left-where `id < 1500`", "id, depot, city", "id < 1500"),
        (
            "--left-where `NOT id >= 700 OR id IN (900, 9000)`",
            "id, depot, city",
            "id < 700 OR id = 900",
        ),
        ("--left-where `depot > 'text 3'`", "id, depot, city", "depot > 'text 3'"),
    ] {
        shell.ok(&format!("{JOIN} --replace {flags}"));
        let tables = "'sound.parquet' JOIN 'parcels/*.parquet' USING (id)";
        shell.check_sql("out", &format!("SELECT {select} FROM {tables} WHERE {predicate}"));
    }
}

#[test]
fn a_nan_is_found_though_statistics_leave_it_out() {
    let shell = Shell::empty();
    let ratios = Arc::new(Float64Array::from(vec![1.0, f64::NAN, 2.0]));
    samples::write(&shell.path("t.parquet"), [("id", numbers(0..3)), ("ratio", ratios)]);
    shell.ok("join t.parquet t.parquet --on id --how semi --into out --left-where `ratio > 5`");
    shell.check_sql("out", "SELECT 1::BIGINT AS id, 'NaN'::DOUBLE AS ratio");
}

/// fastparquet wrote the file with `stats=True`. Its categories are 20, 10 and 30, and it says that the least is 20.
#[test]
fn the_bounds_that_fastparquet_states_for_a_categorical_skip_no_row() {
    let shell = Shell::empty();
    fs::write(shell.path("t.parquet"), include_bytes!("fastparquet-categorical.parquet")).unwrap();
    let join = "join t.parquet t.parquet --on id --how semi --into out --left-where size=10";
    assert_eq!(shell.json(join)["rows"], 1);
}

/// Each writer's footer is forged to count none of the 37 nulls. The two tables copy that count from it.
const MISCOUNTED: &str = r#"
import os, shutil, pyarrow as pa, pyarrow.parquet as pq
rows = pa.table({"id": range(100), "note": [None] * 37 + ["seen"] * 63})
pq.write_table(rows, "sound", store_schema=False, use_dictionary=False, write_statistics=["note"])
whole, text = open("sound", "rb").read(), lambda it: bytes([len(it)]) + it.encode()
start = len(whole) - 8 - int.from_bytes(whole[-8:-4], "little")
for name, writer in [("old", "parquet-mr version 1.8.1 (build 0)"), ("bare", "parquet-mr"), ("unknown", "my-writer 3.0"),
                     ("new", "parquet-mr version 1.10.0 (build 0)")]:
    footer = whole[start:-8].replace(text(pq.read_metadata("sound").created_by), text(writer))
    footer = footer.replace(bytes([0x36, 2 * 37]), bytes([0x36, 0]))
    os.mkdir(name)
    open(f"{name}/0.parquet", "wb").write(whole[:start] + footer + len(footer).to_bytes(4, "little") + b"PAR1")

import deltalake
deltalake.convert_to_deltalake(shutil.copytree("old", "delta"))

from pyiceberg.catalog.sql import SqlCatalog
catalog = SqlCatalog("c", uri="sqlite:///:memory:", warehouse=f"file://{os.getcwd()}/iceberg")
catalog.create_namespace("n")
table = catalog.create_table("n.t", rows.schema)
table.add_files([f"file://{os.getcwd()}/old/0.parquet"])
open("iceberg.txt", "w").write(table.metadata_location)
"#;

#[test]
fn a_count_of_no_nulls_is_believed_only_of_a_writer_that_counts_them_all() {
    let Lake { s3, shell } = Lake::alone();
    s3.run_python(&shell.path(""), MISCOUNTED).unwrap();
    let iceberg = fs::read_to_string(shell.path("iceberg.txt")).unwrap();
    let rows = |table: &str| {
        let flags = "--on id --how semi --into out --replace --left-where `note IS NULL`";
        shell.json(&format!("join {table} old {flags}"))["rows"].as_u64().unwrap()
    };
    // The last shows that a sound writer's row groups are still skipped.
    let tables = ["old", "bare", "unknown", "delta", &iceberg, "new"];
    assert_eq!(tables.map(rows), [37, 37, 37, 37, 37, 0]);
}

/// A library that gives nonsense stands in for one whose last bits differ.
#[cfg(target_os = "linux")]
#[test]
fn no_function_takes_its_value_from_the_systems_library() {
    let mut shell = Shell::empty();
    samples::write(&shell.path("t.parquet"), [("id", numbers(1..100))]);
    let calls = "exp(x), ln(x), log(x), log2(x), log(3, x), pow(x, x), sin(x), cos(x), tan(x), asin(x), \
                 acos(x), atan(x), atan2(x, 3), round(x, 3)";
    let select = format!("SELECT {calls} FROM (SELECT id / 101 AS x FROM 't.parquet')");
    shell.ok(&format!("sql `{select}` --into plain"));
    let names = "exp log log2 log10 pow sin cos tan asin acos atan atan2".split(' ');
    let library = String::from_iter(names.map(|it| format!("double {it}() {{ return 7; }}\n")));
    shell.env = shell.preload(&library, "UNUSED");
    shell.ok(&format!("sql `{select}` --into skewed"));
    shell.check_sql("skewed", "FROM 'plain/*.parquet'");
}
