//! Folders such as `day=2027-01-01/` as input.

use std::fs;

use lazyjoin_testbed::Cluster;

use crate::harness::{JOIN, Shell, cluster, parquet_files, spec};
use crate::s3::Lake;
use crate::samples::{self, numbers};

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";
const SCANS: &str = "read_parquet('scans/**/*.parquet', hive_partitioning = true)";

/// `scans` has a partition column of each type. `days` has a stored date and a stored 32-bit `shift`.
fn write_tables(shell: &Shell) {
    let folders = [
        "day=2027-01-01/shift=1/month=01/city=S%C3%A3o%20Paulo/since=2027-01-01 06:00:00".into(),
        "day=2027-01-01/shift=-2/month=02/city=a%2Fb+c%3D%zz/since=2027-01-01T06:30:00.5".into(),
        "day=2027-01-02/shift=1/extra/month=11/city=NULL/since=NULL".into(),
        format!("day={NULL}/shift={NULL}/month={NULL}/city={NULL}/since={NULL}"),
    ];
    for (folder, first) in folders.iter().zip((0..).step_by(100)) {
        let path = shell.path(&format!("scans/{folder}/0.parquet"));
        samples::write(&path, [("id", numbers(first..first + 100))]);
    }
    shell.sql(
        "COPY (SELECT DATE '2027-01-01' + i::INTEGER // 2 AS day, (i % 2)::INTEGER AS shift, i AS crew
             FROM range(8) t(i)) TO 'days.parquet'",
    );
}

#[test]
fn partition_values_are_typed_keys_operands_and_columns_in_one_process() {
    let shell = Shell::empty();
    write_tables(&shell);
    let join = "join scans days.parquet --on day,shift --how full --into out --replace";
    let tables = "FULL JOIN 'days.parquet' USING (day, shift)";
    shell.ok(&format!("{join} --select day,shift,id,city,month,since,crew"));
    let select = "day, shift, id, city, month, since, crew";
    shell.check_sql("out", &format!("SELECT {select} FROM {SCANS} {tables}"));

    for predicate in ["city LIKE 'São%' OR id > 350", "day IS NULL OR shift * 2 < 0"] {
        shell.ok(&format!("{join} --select shift,month --left-where `{predicate}`"));
        let left = format!("(FROM {SCANS} WHERE {predicate})");
        shell.check_sql("out", &format!("SELECT shift, month FROM {left} {tables}"));
    }
}

#[test]
fn only_folders_below_the_one_that_is_named_count_and_all_files_need_the_same() {
    let shell = Shell::empty();
    write_tables(&shell);
    let columns = |left: &str| {
        let plan = shell.json(&format!(
            "join {left} days.parquet --on id=crew --into out --dry-run \
            --suffixes ,_days"
        ));
        let names =
            plan["columns"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap());
        Vec::from_iter(names).join(" ")
    };
    assert_eq!(columns("scans/day=2027-01-01"), "id city month shift since day shift_days");

    samples::write(&shell.path("both/id=9/0.parquet"), [("id", numbers(0..3))]);
    assert_eq!(columns("both"), "id day shift");
    samples::write(&shell.path("scans/stray.parquet"), [("id", numbers(0..3))]);
    let join = "join scans days.parquet --on day --into out";
    shell.fails(join, 2, &["scans/stray.parquet", "in some files but not in others"]);
}

#[test]
fn a_loaded_or_attached_table_keeps_its_partition_values_and_a_join_never_opens_what_they_rule_out()
{
    let cluster = Cluster::start(spec(2)).unwrap();
    let shell = Shell::empty().on(&cluster);
    write_tables(&shell);
    for file in parquet_files(&shell.path("scans")) {
        let copy = cluster.input_dir(0).join(file.strip_prefix(shell.path("")).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
    shell.ok("load days days.parquet");
    shell.ok(&format!("load loaded scans/day=2027-01-01 scans/day=2027-01-02/ ./scans/day={NULL}"));
    shell.ok("attach attached ./scans/ --min-copies 1");
    for table in ["loaded", "attached"] {
        shell.ok(&format!("export {table} {table}"));
        let exported = SCANS.replace("scans", table);
        assert_eq!(shell.sql(&format!("FROM {exported} EXCEPT FROM {SCANS}")).len(), 0);
        assert_eq!(parquet_files(&shell.path(table)).len(), 4);
        assert!(shell.ok(&format!("head {table} -n 400")).stdout.contains("São Paulo"));
    }

    fs::remove_dir_all(cluster.input_dir(0).join("scans/day=2027-01-01")).unwrap();
    for table in ["loaded", "attached"] {
        let predicate = "day > '2027-01-01' OR day IS NULL";
        shell.ok(&format!(
            "join {table} days --on day --how left --into out --replace --select id,city,crew \
             --left-where `{predicate}`"
        ));
        shell.ok(&format!("export out {table}-out"));
        let tables = format!("{SCANS} LEFT JOIN 'days.parquet' USING (day) WHERE {predicate}");
        shell.check_sql(&format!("{table}-out"), &format!("SELECT id, city, crew FROM {tables}"));
    }
}

#[test]
fn parquet_files_count_whatever_their_suffix_and_a_backup_is_refused() {
    let (Lake { s3, shell }, cluster) = Lake::on_cluster();
    let attached = cluster.input_dir(0).join("t");
    let add = |name: &str| {
        for folder in [shell.path("t"), attached.clone()] {
            samples::write(&folder.join(name), [("id", numbers(0..10))]);
            fs::write(folder.join("README"), "Not a table.").unwrap();
        }
    };
    let taken = ["_day=1/0.parquet", "_day=1/000000_0", "_day=2/3f-a1_data.0.parq"];
    let left_out = ["_day=2/1.parquet.tmp", "_day=2/.000001_0", "_temporary/000002_0"];
    taken.into_iter().chain(left_out).for_each(add);
    s3.put(&shell.path("t"), "t").unwrap();
    let lines = ["load loaded t", "attach attached t --min-copies 1", "attach listed s3://lake/t"];
    for line in lines {
        assert_eq!(shell.json(line)["rows"], 10 * taken.len(), "{line}");
    }

    add("_day=1/0.parquet.bak");
    s3.put(&shell.path("t"), "t").unwrap();
    for line in lines {
        shell.fails(&format!("{line} --replace"), 2, &["0.parquet.bak", "like a backup"]);
    }
}

#[test]
fn a_partition_in_another_format_is_refused_and_each_remedy_works() {
    let (Lake { s3, shell }, cluster) = Lake::on_cluster();
    let folders = [shell.path("t"), cluster.input_dir(0).join("t")];
    for folder in &folders {
        samples::write(&folder.join("day=1/part-0.parquet"), [("id", numbers(0..10))]);
        fs::write(folder.join("data_dictionary.csv"), "id,the parcel\n").unwrap();
        fs::create_dir(folder.join("day=2")).unwrap();
        fs::write(folder.join("day=2/part-0.snappy.orc"), b"ORC\x11\0\0").unwrap();
    }
    s3.put(&folders[0], "t").unwrap();
    let lines = ["load loaded t", "attach attached --min-copies 1 t", "attach listed s3://lake/t"];
    for line in lines {
        shell.fails(line, 2, &["part-0.snappy.orc", "not Parquet", "FOLDER/**/*.parquet"]);
    }
    for line in &lines[1..] {
        assert_eq!(shell.json(&format!("{line}/**/*.parquet"))["rows"], 10, "{line}");
    }
    let [old, new] = ["", "_"].map(|it| folders[0].join(format!("day=2/{it}part-0.snappy.orc")));
    fs::rename(old, new).unwrap();
    assert_eq!(shell.json("load renamed t")["rows"], 10);
}

#[test]
fn a_delta_table_on_a_disk_is_not_taken_for_a_folder_of_plain_files() {
    let ((_cluster, on_cluster), alone) = (cluster(2), Shell::new());
    for (shell, line, why) in [
        (alone, JOIN, "Delta log cannot be read"),
        (on_cluster, "load scans scans", "a Delta table"),
    ] {
        fs::create_dir(shell.path("scans/_delta_log")).unwrap();
        shell.fails(line, 2, &["`scans`", why]);
    }
}

#[test]
fn a_folder_with_an_offset_equals_its_own_text_and_an_escaped_name_is_decoded() {
    let shell = Shell::empty();
    for (time, id) in [("2027-01-02T04:00:00+01:00", 0), ("2027-01-02T04:00:00+00:00", 1)] {
        let path = shell.path(&format!("scans/seen%20at={time}/0.parquet"));
        samples::write(&path, [("id", numbers(id..id + 1))]);
    }
    samples::write(&shell.path("ids.parquet"), [("id", numbers(0..2))]);
    let filter = r#""seen at" = '2027-01-02T04:00:00+01:00'"#;
    shell.ok(&format!("join scans ids.parquet --on id --into out --left-where `{filter}`"));
    let wanted = r#"SELECT 0::BIGINT AS id, TIMESTAMPTZ '2027-01-02 03:00:00+00' AS "seen at""#;
    shell.check_sql("out", wanted);
}

#[test]
fn an_escaped_name_of_a_partition_column_is_exported_as_the_same_column() {
    let (_cluster, shell) = cluster(2);
    samples::write(&shell.path("t/seen%20at=a%20b/0.parquet"), [("id", numbers(0..1))]);
    shell.ok("load t t");
    shell.ok("export t copy");
    assert_eq!(shell.sql(r#"SELECT "seen at" FROM 'copy/*/*.parquet'"#), [["a b"]]);
    shell.ok("load copy copy");
    assert_eq!(shell.ok("head copy").stdout, shell.ok("head t").stdout);
}

#[test]
fn folders_with_different_times_never_give_one_value() {
    let shell = Shell::empty();
    samples::write(&shell.path("ids.parquet"), [("id", numbers(0..2))]);
    let cases = [
        (["2027-01-02T03:04:05.000000001", "2027-01-02T03:04:05.000000002"], "VARCHAR"),
        (["2016-12-31T23:59:60", "2017-01-01T00:00:00"], "VARCHAR"),
        (["2027-01-02T03:04:00+01:00", "2027-01-02T02:04:00.5"], "TIMESTAMPTZ"),
        (["2027-01-02T03:04+01:00", "2027-01-02T02:05"], "TIMESTAMPTZ"),
    ];
    for (case, (times, kind)) in cases.into_iter().enumerate() {
        let mut rows = Vec::new();
        for (id, time) in (0..).zip(times) {
            let path = shell.path(&format!("t{case}/seen={time}/0.parquet"));
            samples::write(&path, [("id", numbers(id..id + 1))]);
            let time = time.replace("T03:04+", "T03:04:00+");
            rows.push(format!("SELECT {id}::BIGINT AS id, '{time}'::{kind} AS seen"));
        }
        shell.ok(&format!("join t{case} ids.parquet --on id --into out --replace"));
        shell.check_sql("out", &rows.join(" UNION ALL "));
    }
}

#[test]
fn a_path_that_gives_a_column_two_values_is_refused() {
    let shell = Shell::empty();
    samples::write(&shell.path("t/day=1/day=1/0.parquet"), [("id", numbers(0..1))]);
    let join = "join t t --on id --how semi --into out --replace";
    shell.ok(join);
    samples::write(&shell.path("t/day=1/day=2/0.parquet"), [("id", numbers(1..2))]);
    shell.fails(join, 2, &["column `day` different values"]);
}
