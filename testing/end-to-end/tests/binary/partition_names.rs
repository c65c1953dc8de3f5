//! Partitions and tables keep their meaning, however their names and values are spelt in storage.

use crate::harness::Shell;
use crate::table_logs::python;
use crate::writing::lake_with_catalog;

#[track_caller]
fn case(name: &str) {
    crate::writing::case_among(include_str!("partition_names.py"), name);
}

#[test]
fn a_partition_column_keeps_a_name_that_needs_escapes() {
    case("escaped_columns");
}

#[test]
fn a_delta_table_may_have_a_backslash_in_its_path() {
    case("backslash");
}

#[test]
fn the_partition_of_the_least_integers_is_replaced_after_its_column_is_widened() {
    let lake = lake_with_catalog();
    let copy = |file: &str, flags: &str| {
        lake.shell.ok(&format!("join {file} {file} --on id --into iceberg:lake.db.out {flags}"));
    };
    let write = |file, id| {
        format!("pq.write_table(pa.table({{'id': pa.array([{id}], pa.int32())}}), '{file}')\n")
    };
    python(&lake, &(write("max.parquet", i32::MAX) + &write("min.parquet", i32::MIN + 1)));
    copy("max.parquet", "--partition-by truncate(10,id)");
    python(&lake, APPEND_AS_SPARK_AND_WIDEN);
    copy("min.parquet", "--replace-partitions");
    python(&lake, "expect(iceberg().scan().to_arrow(), [1 - 2**31, 2**31 - 1])");
}

const APPEND_AS_SPARK_AND_WIDEN: &str = "
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import LongType
table, sink = iceberg(), pa.BufferOutputStream()
pq.write_table(pa.table({'id': [-2**31]}, table.schema().as_arrow()), sink)
body = sink.getvalue().to_pybytes()
s3.put_object(Bucket='lake', Key='out/wrapped.parquet', Body=body)
file = DataFile.from_args(
    content=DataFileContent.DATA, file_path='s3://lake/out/wrapped.parquet', file_format=FileFormat.PARQUET,
    partition=Record(2**31 - 2), record_count=1, file_size_in_bytes=len(body))
file.spec_id = 0
with table.transaction() as change, change.update_snapshot().fast_append() as snapshot:
    snapshot.append_data_file(file)
iceberg().update_schema().update_column('id', LongType()).commit()
";

#[test]
fn a_partition_value_beyond_its_type_fails_the_job_and_no_worker() {
    case("overflowing_values");
}

#[test]
fn a_stored_column_keeps_its_values_beside_a_partition_column_that_is_escaped_to_its_name() {
    let shell = Shell::empty();
    std::fs::create_dir_all(shell.path("t/km%2Fh=5")).unwrap();
    shell.sql(r#"COPY (SELECT 1 AS k, 70 AS "km%2Fh") TO 't/km%2Fh=5/0.parquet'"#);
    shell.sql("COPY (SELECT 1 AS k) TO 'k.parquet'");
    shell.ok("join t k.parquet --on k --into out");
    assert_eq!(shell.sql(r#"SELECT "km%2Fh", "km/h" FROM 'out/*.parquet'"#), [["70", "5"]]);
}

#[test]
fn either_of_two_columns_that_differ_only_by_escapes_may_partition_a_table() {
    case("lookalikes");
}
