//! A folder whose files have gained columns or widened types is one table, matched by name. DuckDB's
//! `union_by_name` says what that table is.

use std::sync::Arc;

use arrow_array::{
    ArrayRef, DurationNanosecondArray, DurationSecondArray, FixedSizeListArray, Float64Array,
    NullArray, StructArray,
};
use arrow_ipc::reader::StreamReader;
use arrow_schema::{DataType, Field};
use parquet::arrow::ArrowWriter;

use crate::harness::{Shell, copy_folder};
use crate::s3::Lake;
use crate::samples::{self, numbers};

const WRITE_FILES: &str = "
    COPY (SELECT range::INT AS id, (range / 7)::FLOAT AS kg, (range / 4)::DECIMAL(9, 2) AS price, 'x' AS dropped,
                 [range::SMALLINT, NULL] AS list, IF(id % 3 = 0, NULL, [{'a': [id, 2]}, NULL, {'a': []}]) AS nested
          FROM range(-3000, 3000)) TO 't/0.parquet' (ROW_GROUP_SIZE 2048);
    COPY (SELECT [{'b': 'new', 'a': [range]}] AS nested, range + 5000000000 AS id, range / 7 AS kg,
                 (range / 8)::DECIMAL(20, 3) AS price, [range] AS list, {'hub': 'h' || range} AS added
          FROM range(100)) TO 't/1.parquet';
    COPY (SELECT -5000 AS id) TO 'nothing.parquet'";

const COLUMNS: &str = "id,kg,price,dropped,list,nested,added";
const TABLE: &str = "read_parquet('t/*.parquet', union_by_name = true)";

fn write_files(shell: &Shell) {
    std::fs::create_dir(shell.path("t")).unwrap();
    shell.sql(WRITE_FILES);
}

/// Writes the output of a `cat` to the folder `streamed`.
fn stream(shell: &Shell, line: &str) {
    let stream = shell.command(line).output().unwrap();
    let batches = StreamReader::try_new(&stream.stdout[..], None).unwrap();
    std::fs::create_dir(shell.path("streamed")).unwrap();
    let file = std::fs::File::create(shell.path("streamed/0.parquet")).unwrap();
    let mut writer = ArrowWriter::try_new(file, batches.schema(), None).unwrap();
    batches.for_each(|batch| writer.write(&batch.unwrap()).unwrap());
    writer.close().unwrap();
}

#[test]
fn missing_columns_are_null_and_narrow_types_are_widened_however_the_folder_is_named() {
    let (Lake { s3, mut shell }, cluster) = Lake::on_cluster();
    write_files(&shell);
    s3.put(&shell.path("t"), "t").unwrap();
    copy_folder(&shell.path("t"), &cluster.input_dir(0).join("t"));
    shell.ok("load nothing nothing.parquet");
    let all = format!("SELECT {COLUMNS} FROM {TABLE}");
    for (number, line) in
        ["attach t t --min-copies 1", "attach t s3://lake/t", "load t t"].iter().enumerate()
    {
        let warnings = shell.json(&format!("{line} --replace"))["warnings"].to_string();
        assert!(warnings.contains("matched by name"), "{warnings}");
        shell.ok("join t nothing --on id --how anti --into out --replace");
        shell.ok(&format!("export out out{number}"));
        shell.check_sql(&format!("out{number}"), &all);
        if !line.contains("s3:") {
            shell.ok(&format!("export t copy{number}"));
            shell.check_sql(&format!("copy{number}"), &all);
        }
    }

    shell.fails("cat t", 2, &["`list`", "differ between files"]);
    stream(&shell, "cat t -c id -c kg -c price -c dropped -c added");
    shell.check_sql("streamed", &format!("SELECT id, kg, price, dropped, added FROM {TABLE}"));

    shell.env.clear();
    for filter in ["true", "dropped='x'", "price>700.1", "kg<-400", "id>4000000000"] {
        shell.ok(&format!(
            "join t nothing.parquet --on id --how anti --into out --replace --left-where {filter}"
        ));
        shell.check_sql("out", &format!("{all} WHERE {filter}"));
    }
    // The key is widened to its table's type, and then cast to the type of the other side.
    shell.sql(
        "COPY (SELECT (range / 8)::DECIMAL(12, 5) AS price FROM range(50)) TO 'prices.parquet'",
    );
    shell.ok("join t prices.parquet --on price --select id --into out --replace");
    shell.check_sql("out", &format!("SELECT id FROM {TABLE} JOIN 'prices.parquet' USING (price)"));
}

#[test]
fn files_that_disagree_in_other_ways_are_refused() {
    let shell = Shell::new();
    write_files(&shell);
    std::fs::create_dir(shell.path("t/dropped=y")).unwrap();
    for (file, columns, why) in [
        ("t/2.parquet", "1.5::FLOAT AS id", "column `id` is"),
        ("t/2.parquet", "1.5::DOUBLE AS price", "column `price` is"),
        ("t/2.parquet", "1 AS ID", "is spelled"),
        ("t/dropped=y/2.parquet", "1 AS id", "`dropped` is in some files but not in others"),
    ] {
        shell.sql(&format!("COPY (SELECT {columns}) TO '{file}'"));
        shell.fails("join t nothing.parquet --on id --into out", 2, &[why]);
        std::fs::remove_file(shell.path(file)).unwrap();
    }
}

/// pyarrow, pandas and Polars give no type to a column in which they saw no value.
#[test]
fn nulls_of_no_type_take_the_type_of_the_other_files_or_of_the_other_key() {
    let (Lake { mut shell, .. }, _cluster) = Lake::on_cluster();
    let nulls = || Arc::new(NullArray::new(2)) as ArrayRef;
    let element = Arc::new(Field::new("element", DataType::Null, true));
    let lists = FixedSizeListArray::new(element.clone(), 1, nulls(), None);
    let lists = arrow_cast::cast(&lists, &DataType::List(element.clone())).unwrap();
    let member = StructArray::from(vec![(element, nulls())]);
    for (name, ids) in [("t/0.parquet", 0..2), ("t/2.parquet", 4..6)] {
        let columns = [
            ("id", numbers(ids)),
            ("note", nulls()),
            ("size", nulls()),
            ("tags", lists.clone()),
            ("box", Arc::new(member.clone())),
        ];
        samples::write(&shell.path(name), columns);
    }
    samples::write(&shell.path("blank.parquet"), [("note", nulls())]);
    let typed =
        "SELECT range AS id, 'n' || range AS note, {'kg': range} AS size, [{'a': 'x'}] AS tags,
                        {'element': 'e'} AS box FROM range(2, 4)";
    shell.sql(&format!("COPY ({typed}) TO 't/1.parquet'"));
    let all = format!(
        "{typed} UNION ALL SELECT *, NULL, NULL, [NULL], {{'element': NULL}} FROM unnest([0, 1, 4, 5])"
    );
    shell.ok("load t t");
    shell.ok("export t copy");
    shell.check_sql("copy", &all);
    stream(&shell, "cat t -c id -c note -c size");
    shell.check_sql("streamed", &format!("SELECT id, note, size FROM ({all})"));

    shell.env.clear();
    let join = "--on note --into out --replace --select id,note,size,tags,box";
    for filter in ["true", "note='n3'", "size.kg IS NULL", "box.element IS NULL"] {
        shell.ok(&format!("join t blank.parquet {join} --how left --left-where `{filter}`"));
        shell.check_sql("out", &format!("FROM ({all}) WHERE {filter}"));
    }
    shell.ok(&format!("join blank.parquet t {join} --how full"));
    shell.check_sql(
        "out",
        &format!("{all} UNION ALL SELECT NULL, NULL, NULL, NULL, NULL FROM range(2)"),
    );
}

#[test]
fn timestamps_in_different_units_take_the_finest_or_fail_if_it_cannot_hold_them() {
    let (Lake { mut shell, .. }, cluster) = Lake::on_cluster();
    std::fs::create_dir(shell.path("t")).unwrap();
    let write = |shell: &Shell, name: &str, time: &str| {
        shell.sql(&format!("COPY (SELECT {time} AS seen) TO '{name}.parquet'"));
    };
    write(&shell, "t/0", "TIMESTAMP_MS '1969-12-31 23:59:59.999'");
    write(&shell, "t/1", "TIMESTAMP '9999-12-31 00:00:00.000001'");
    let all = "SELECT seen::TIMESTAMP AS seen FROM 't/0.parquet' UNION ALL FROM 't/1.parquet'";
    shell.ok("load t t");
    stream(&shell, "cat t");
    shell.check_sql("streamed", all);
    shell.ok("export t copy");
    shell.check_sql("copy", all);
    write(&shell, "t/2", "TIMESTAMP_NS '2027-01-01'");
    shell.fails("load t t --replace", 2, &["t/1.parquet", "beyond the range"]);
    copy_folder(&shell.path("t"), &cluster.input_dir(0).join("t"));
    shell.ok("attach t t --min-copies 1 --replace");
    shell.fails("export t unfit", 2, &["beyond the range"]);
    assert!(!shell.path("unfit").exists());
    std::fs::remove_file(shell.path("t/2.parquet")).unwrap();

    shell.env.clear();
    let join = "join t t/0.parquet --on seen --how left --into out --replace";
    shell.ok(join);
    shell.check_sql("out", all);
    write(&shell, "t/2", "TIMESTAMP_NS '2027-01-01'");
    shell.fails(join, 2, &["beyond the range"]);
    write(&shell, "t/2", "TIMESTAMPTZ '2027-01-01'");
    shell.fails(join, 2, &["column `seen` is"]);
}

#[test]
fn a_table_with_an_untyped_column_in_one_file_is_exported() {
    let (_cluster, shell) = crate::harness::cluster(2);
    let nulls = Arc::new(NullArray::new(2)) as ArrayRef;
    for (day, note) in [nulls, numbers(0..2)].into_iter().enumerate() {
        let file = shell.path(&format!("t/day={day}/0.parquet"));
        samples::write(&file, [("id", numbers(0..2)), ("note", note)]);
    }
    shell.ok("load t t");
    shell.ok("export t copy");
    let rows =
        "SELECT concat_ws(' ', day, id, note, typeof(note)) FROM 'copy/*/*.parquet' ORDER BY 1";
    let expected = ["0 0 BIGINT", "0 1 BIGINT", "1 0 0 BIGINT", "1 1 1 BIGINT"];
    assert_eq!(shell.sql(rows).concat(), expected);
    let stored = "SELECT DISTINCT name FROM parquet_schema('copy/*/*.parquet') WHERE name = 'day'";
    assert!(shell.sql(stored).is_empty());
}

#[test]
fn signed_and_unsigned_integers_take_a_type_that_holds_both() {
    let shell = Shell::empty();
    std::fs::create_dir(shell.path("t")).unwrap();
    shell.sql("COPY (SELECT -1::INT AS id) TO 't/0.parquet'; COPY (SELECT 4000000000::UINTEGER AS id) TO 't/1.parquet'");
    shell.ok("join t t --on id --into out");
    shell.check_sql("out", &format!("FROM {TABLE}"));
}

/// pandas writes a column of integers as doubles whenever one of them is missing.
#[test]
fn integers_beside_doubles_and_durations_in_two_units_keep_their_values_or_fail() {
    let (cluster, mut shell) = crate::harness::cluster(2);
    let write = |name: &str, id, kg: ArrayRef, wait: ArrayRef| {
        let columns = [("id", numbers(id..id + 1)), ("kg", kg), ("wait", wait)];
        samples::write(&shell.path(&format!("{name}.parquet")), columns);
    };
    let seconds = |count| Arc::new(DurationSecondArray::from(vec![count]));
    for table in ["t", "inexact", "long"] {
        let nanos = Arc::new(DurationNanosecondArray::from(vec![1]));
        write(&format!("{table}/0"), 0, Arc::new(Float64Array::from(vec![0.5])), nanos);
    }
    write("t/1", 1, numbers(-1 << 60..(-1 << 60) + 1), seconds(-2));
    write("inexact/1", 1, numbers((1 << 53) + 1..(1 << 53) + 2), seconds(2));
    write("long/1", 1, numbers(1..2), seconds(1 << 40));
    let all = "SELECT id::BIGINT AS id, kg::DOUBLE AS kg, wait::BIGINT AS wait
               FROM (VALUES (0, 5e-1, 1), (1, -pow(2, 60), -2000000000)) t(id, kg, wait)";
    shell.ok("load t t");
    stream(&shell, "cat t");
    shell.check_sql("streamed", all);
    for (table, why) in [("inexact", "a double cannot hold"), ("long", "overflow")] {
        shell.fails(&format!("load {table} {table}"), 2, &["beyond the range"]);
        copy_folder(&shell.path(table), &cluster.input_dir(0).join(table));
        shell.ok(&format!("attach {table} {table} --min-copies 1"));
        shell.fails(&format!("head {table}"), 2, &[why]);
        shell.fails(&format!("export {table} copy"), 2, &["beyond the range"]);
    }

    shell.env.clear();
    let join = |table| format!("join {table} {table} --on id --how semi --into out --replace");
    for filter in ["true", "kg<-1e18", "wait<-1000"] {
        shell.ok(&format!("{} --left-where {filter}", join("t")));
        shell.check_sql("out", &format!("{all} WHERE {filter}"));
    }
    shell.fails(&join("inexact"), 2, &["`kg`", "beyond the range"]);
    shell.fails(&join("long"), 2, &["`wait`", "beyond the range"]);
}

#[test]
fn members_of_one_name_keep_their_own_values_and_are_not_matched_with_other_files() {
    let Lake { s3, shell } = Lake::alone();
    let write = r#"
import os, pyarrow as pa, pyarrow.parquet as pq
def write(path, *values):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    members = pa.StructArray.from_arrays([pa.array([it]) for it in values], ["a"] * len(values))
    pq.write_table(pa.table({"id": [1], "s": members}), path)
for path in ["alike/0.parquet", "alike/1.parquet", "unlike/1.parquet"]:
    write(path, 3, 5)
write("unlike/0.parquet", 3)
pq.write_table(pa.table({"id": [1]}), "ids.parquet")
"#;
    s3.run_python(&shell.path(""), write).unwrap();
    shell.ok("join alike ids.parquet --on id --into out");
    let read = "SELECT s.* FROM 'out/*.parquet'";
    assert_eq!(shell.sql(read), [["3", "5"], ["3", "5"]]);
    shell.ok("join alike ids.parquet --on id --into parts --partition-by id");
    assert_eq!(shell.sql("SELECT s.* FROM 'parts/*/*.parquet'"), [["3", "5"], ["3", "5"]]);
    shell.fails("join unlike ids.parquet --on id --into more", 2, &["`s`"]);
}

/// pandas stores an index of evenly spaced integers only as a range in its footer.
#[test]
fn an_index_that_some_files_have_only_as_a_range_is_not_read_as_nulls() {
    let (Lake { s3, mut shell }, cluster) = Lake::on_cluster();
    let write = |shell: &Shell, path: &str, rows: &str, name: &str| {
        std::fs::create_dir_all(shell.path(path).parent().unwrap()).unwrap();
        let range =
            format!(r#"{{"kind": "range", "name": {name}, "start": 1, "stop": 3, "step": 1}}"#);
        let document = format!(r#"{{"index_columns": [{range}], "columns": []}}"#);
        shell.sql(&format!("COPY ({rows}) TO '{path}' (KV_METADATA {{pandas: '{document}'}})"));
    };
    let id = r#""id""#;
    // The range outlasts the widening of the only column beside it.
    write(&shell, "t/0.parquet", "SELECT range::INT AS v FROM range(2)", id);
    write(&shell, "t/1.parquet", "SELECT range AS v FROM range(2)", "null");
    write(&shell, "t/2.parquet", "SELECT 7 AS v, 9 AS id", "null");
    s3.put(&shell.path("t"), "t").unwrap();
    copy_folder(&shell.path("t"), &cluster.input_dir(0).join("t"));
    for line in ["attach t t --min-copies 1", "attach t s3://lake/t", "load t t"] {
        shell.fails(line, 2, &["`id`", "RangeIndex"]);
    }
    shell.env.clear();
    shell.fails("join t t/2.parquet --on id --how semi --into out", 2, &["`id`", "RangeIndex"]);

    // No value is lost in a file that has no rows or also stores the index, or if the index has no name.
    write(&shell, "t/0.parquet", "SELECT range::INT AS v FROM range(0)", id);
    write(&shell, "t/2.parquet", "SELECT 7 AS v, 9 AS id", id);
    assert_eq!(shell.json("join t t/2.parquet --on id --how semi --into out")["rows"], 1);
}
