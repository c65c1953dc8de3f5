//! Types that only Spark's metadata tells, on tables that Spark wrote. See `spark-types/make.py`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow_array::{DurationMillisecondArray, DurationSecondArray};
use lazyjoin_testbed::Cluster;
use serde_json::Value;

use crate::harness::{Shell, copy_folder, in_parallel, parquet_files, spec};
use crate::samples::{numbers, write};

fn tables() -> Shell {
    let shell = Shell::empty();
    copy_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/spark-types"), &shell.path("."));
    shell
}

fn answers() -> Vec<(String, Vec<String>)> {
    serde_json::from_str(include_str!("../spark-types/answers.json")).unwrap()
}

/// JSON texts in one spelling and order.
fn normalised<'a>(rows: impl Iterator<Item = &'a String>) -> Vec<String> {
    let normalise = |row: &String| {
        let mut value: Value = serde_json::from_str(row).unwrap();
        value.sort_all_objects();
        value.to_string()
    };
    let mut rows = Vec::from_iter(rows.map(normalise));
    rows.sort();
    rows
}

#[track_caller]
fn check(shell: &Shell, folder: &str, arguments: &str, expected: &[String]) {
    let found = shell.sql(&format!("SELECT to_json(one) FROM '{folder}/*.parquet' one"));
    assert_eq!(normalised(found.iter().flatten()), normalised(expected.iter()), "{arguments}");
}

#[test]
fn chars_and_defaults_give_the_rows_of_spark_in_keys_filters_and_results() {
    let shell = tables();
    in_parallel(&Vec::from_iter(answers().iter().enumerate()), |(at, answer)| {
        let (arguments, expected) = answer;
        let rows = &shell.json(&format!("join {arguments} --into out{at}"))["rows"];
        assert_eq!(rows, expected.len(), "{arguments}");
        if !expected.is_empty() {
            check(&shell, &format!("out{at}"), arguments, expected);
        }
    });
}

#[test]
fn a_char_is_padded_on_a_cluster_and_its_files_are_still_pruned() {
    let shell = tables();
    let plan = shell.json("join five three --on k --left-where k='é' --into out --dry-run");
    assert_eq!(plan["inputs"]["left"]["files_read"], 1);

    let cluster = Cluster::start(spec(2)).unwrap();
    let shell = shell.on(&cluster);
    shell.sql("COPY (FROM 'varying/*.parquet') TO 'varying.parquet'");
    shell.ok("load varying varying.parquet");
    shell.ok("load plain plain");
    let arguments = "varying plain --on k --how full";
    shell.ok(&format!("join {arguments} --into out"));
    shell.ok("export out out");
    let (_, expected) = answers().into_iter().find(|it| it.0 == arguments).unwrap();
    check(&shell, "out", arguments, &expected);
}

#[test]
fn a_char_keeps_its_padding_in_partitioned_folders_and_in_delta() {
    let shell = tables();
    let arguments = "nested five --on a --how semi";
    let (_, expected) = answers().into_iter().find(|it| it.0 == arguments).unwrap();
    for (into, flags) in [("folders", "--partition-by a"), ("table", "--format delta")] {
        shell.ok(&format!("join {arguments} --into {into} {flags}"));
        shell.ok(&format!("join {into} five --on a --how semi --into out --replace"));
        check(&shell, "out", flags, &expected);
    }
}

/// Delta's own Spark writes no collation, so one is put in place of a `CHAR`.
#[test]
fn a_collated_column_of_a_delta_table_is_carried_and_never_compared() {
    let shell = tables();
    let entry = shell.path(&format!("three/_delta_log/{:020}.json", 0));
    let log = std::fs::read_to_string(&entry).unwrap().replace(
        r#"\"__CHAR_VARCHAR_TYPE_STRING\":\"char(3)\""#,
        r#"\"__COLLATIONS\":{\"k\":\"spark.UTF8_LCASE\"}"#,
    );
    std::fs::write(entry, log).unwrap();
    let join = "join three varying --how semi --into out";
    shell.fails(&format!("{join} --on k"), 2, &["the collation spark.UTF8_LCASE"]);
    shell.fails(
        &format!("{join} --on b --left-where k='AB'"),
        2,
        &["collated text cannot be compared"],
    );
    let plain = "join three three --how semi --into lowered --on lower(k)=lower(upper(k))";
    let all = shell.json(&format!("{plain} --left-where `k IS NOT NULL`"))["rows"].clone();
    assert_ne!(all, 0);
    assert_eq!(shell.json(&format!("{plain} --replace --left-where `k::TEXT >= ''`"))["rows"], all);
    assert_eq!(shell.json(&format!("{join} --on b"))["rows"], 5);
}

#[test]
fn a_default_is_also_streamed_and_one_that_depends_on_a_time_zone_is_refused() {
    let shell = tables();
    let words = ["column `seen` has Spark's default TIMESTAMP"];
    shell.fails("join defaults five --on a --how semi --into out", 2, &words);

    let cluster = Cluster::start(spec(2)).unwrap();
    let shell = shell.on(&cluster);
    shell.ok("load defaults defaults");
    let rows = shell.ok("head defaults --column a --column i --column n --column s").stdout;
    let first = rows.lines().find(|it| it.contains("it's 100%41")).expect(&rows);
    assert!(first.contains('7') && first.contains("1.25"), "{rows}");
}

#[test]
fn counts_of_different_units_are_not_compared_as_numbers() {
    let shell = tables();
    let seconds = Arc::new(DurationSecondArray::from(vec![2]));
    let millis = Arc::new(DurationMillisecondArray::from(vec![2000]));
    write(&shell.path("durations"), [("a", numbers(1..2)), ("s", seconds), ("ms", millis)]);
    let join =
        |table, flags| format!("join {table} {table} --how semi --into out --replace {flags}");
    for (table, flags, words) in [
        ("intervals", "--on s.months=s.time", "months cannot meet a count of microseconds"),
        ("intervals", "--on a --left-where s.months=s.time", "months cannot meet"),
        ("durations", "--on abs(s)=ms", "seconds cannot meet a count of milliseconds"),
        ("durations", "--on a --left-where s+0<ms", "seconds cannot meet"),
    ] {
        shell.fails(&join(table, flags), 2, &[words]);
    }
    for (table, flags) in [
        ("intervals", "--on s.months=s.years"),
        ("durations", "--on s=ms"),
        ("durations", "--on s*1000=ms --left-where `s = 2 AND ms > s::BIGINT`"),
    ] {
        assert_eq!(shell.json(&join(table, flags))["rows"], 1, "{flags}");
    }
}

/// DuckDB reads each file by itself, and so by that file's own shredding.
fn each_file(shell: &Shell, folder: &str, columns: &str) -> Vec<Vec<String>> {
    let select = |it: &PathBuf| format!("SELECT {columns} FROM '{}'", it.display());
    let selects = Vec::from_iter(parquet_files(&shell.path(folder)).iter().map(select));
    let mut rows = shell.sql(&selects.join(" UNION ALL "));
    rows.sort();
    rows
}

#[test]
fn variants_that_spark_shredded_come_through_from_a_folder_and_from_delta() {
    let shell = tables();
    let columns = "a, v IS NULL, v::JSON, s.v::JSON, s.n, l::JSON, m::JSON";
    let expected = each_file(&shell, "variants", columns);
    assert_eq!(expected.len(), 9);
    for table in ["variants", "shredded"] {
        let join = format!("join {table} nested --on a --how left --into out --replace");
        shell.ok(&format!("{join} --suffixes ,_n --select a,v,s,l,m"));
        assert_eq!(each_file(&shell, "out", columns), expected, "{table}");
        let filter = "--left-where `v IS NULL OR s.v IS NULL OR s.n = 4`";
        assert_eq!(shell.json(&format!("{join} --suffixes ,_n --select a {filter}"))["rows"], 2);
    }
}

#[test]
fn variants_of_every_type_and_size_keep_their_values_whatever_each_file_shreds() {
    let wide = Vec::from_iter((0..300).map(|n| format!("f{n}: nullif(i % 300, {n})"))).join(", ");
    let values = [
        "{x: i, y: 's' || i}",
        "{x: 'text', z: {deep: [[i], [], NULL], none: NULL}}",
        "{x: i::DOUBLE / 3, f: 0.5::FLOAT, b: i % 2 = 0, t: -5::TINYINT, s: -300::SMALLINT, n: -i::INTEGER}",
        "{a: -123.5::DECIMAL(4, 1), b: (i - 9e14)::DECIMAL(18, 3), c: -1e30::DECIMAL(38, 2), u: md5(i::TEXT)::UUID}",
        "{d: DATE '1500-01-01', far: DATE '300000-01-01', t: TIME '01:02:03.456789', bytes: '\\xFF'::BLOB}",
        "{us: TIMESTAMP '2027-01-01 01:02:03.4', tz: TIMESTAMPTZ '1960-01-01 01:02:03Z',
          ns: TIMESTAMP_NS '2027-01-01 01:02:03.456789123'}",
        "range(i % 3 * 200)",
        "{long: repeat('é', if(i % 500 = 0, 40000, i % 40))}",
        "['{\"x\": 1, \"w\": 2}', '{\"x\": \"s\", \"a\": {\"b\": 1}}', '[1, \"s\"]', '7', NULL][i % 5 + 1]::JSON",
        &format!("{{{wide}}}"),
    ];
    let cluster = Cluster::start(spec(2)).unwrap();
    let shell = Shell::empty().on(&cluster);
    std::fs::create_dir(shell.path("events")).unwrap();
    let copy = |(at, value): (usize, &&str)| {
        let shredding = if at == 8 { ", SHREDDING {v: 'STRUCT(x BIGINT)'}" } else { "" };
        format!(
            "COPY (SELECT i AS id, ({value})::VARIANT AS v FROM range({at} * 3000, {at} * 3000 + 3000) t(i))
             TO 'events/{at}.parquet' (ROW_GROUP_SIZE 2048{shredding});"
        )
    };
    shell.sql(&String::from_iter(values.iter().enumerate().map(copy)));
    shell.sql("COPY (SELECT range AS id FROM range(30001)) TO 'ids.parquet'");
    shell.ok("load events events");
    shell.ok("load ids ids.parquet");
    shell.ok("join events ids --on id --how right --into out");

    let member = |name| format!("variant_typeof(v.{name})");
    let types =
        ["x", "f", "t", "s", "n", "a", "b", "c", "u", "d", "us", "tz", "ns", "bytes"].map(member);
    let columns = format!("id, md5(v::TEXT), variant_typeof(v), {}", types.join(", "));
    let expected = each_file(&shell, "events", &columns);
    for table in ["out", "events"] {
        shell.ok(&format!("export {table} {table}-copy"));
        let mut found = each_file(&shell, &format!("{table}-copy"), &columns);
        found.retain(|row| row[0] != "30000");
        assert_eq!(found.len(), expected.len());
        found.iter().zip(&expected).for_each(|(found, expected)| assert_eq!(found, expected));
    }
}
