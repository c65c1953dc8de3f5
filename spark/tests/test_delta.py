"""Delta tables as the inputs and the output of a join."""

import pytest

from harness import (
    Joins,
    check_awkward_write,
    check_write,
    compare,
    make_tables,
    session,
    setting,
    table_formats,
    writers,
)

JOIN = "scans s FULL JOIN parcels p USING (parcel_id)"
SELECT = f"SELECT parcel_id, details, seen, price, city, day FROM {JOIN}"
WRITTEN = Joins(completed=1, wrote_files=1)


@pytest.fixture(scope="module")
def spark(tmp_path_factory):
    folder = tmp_path_factory.mktemp("spark")
    with session(folder, "local[3]", **table_formats(folder)) as spark:
        make_tables(spark)
        yield spark


@pytest.mark.parametrize("mapping", ["name", "id"])
def test_a_scan_follows_column_mapping_deletion_vectors_and_versions(spark, mapping):
    table = f"mapped_by_{mapping}"
    spark.sql(f"""
        CREATE TABLE {table} USING delta PARTITIONED BY (day) TBLPROPERTIES (
          'delta.columnMapping.mode' = '{mapping}', 'delta.enableDeletionVectors' = true
        ) AS SELECT * FROM scans""")
    spark.sql(f"ALTER TABLE {table} RENAME COLUMN details.grams TO weight")
    spark.sql(f"ALTER TABLE {table} DROP COLUMN note")
    spark.sql(f"ALTER TABLE {table} ADD COLUMN note string")
    spark.sql(f"DELETE FROM {table} WHERE scan % 4 = 0")
    history = spark.sql(f"DESCRIBE HISTORY {table}").first()
    assert int(history.operationMetrics["numDeletionVectorsAdded"]) > 0
    query = f"""SELECT new.*, old.details.grams FROM {table} new
                RIGHT JOIN {table} VERSION AS OF 0 old ON new.scan = old.scan AND new.day > '2027-01-01'"""
    assert compare(spark, query) == Joins(completed=1)


def test_tables_are_created_replaced_and_changed_in_one_version_each(spark):
    def write(table):
        spark.sql(f"CREATE TABLE {table} USING delta AS SELECT scan FROM {JOIN}")
        spark.sql(f"""CREATE OR REPLACE TABLE {table} USING delta PARTITIONED BY (city, day)
                      TBLPROPERTIES ('delta.columnMapping.mode' = 'name') AS {SELECT}""")
        spark.sql(f"INSERT OVERWRITE {table} {SELECT.replace('FULL', 'INNER')}")
        spark.sql(f"INSERT INTO {table} {SELECT}")

    assert check_write(spark, write, "changed") == Joins(completed=4, wrote_files=4)
    assert writers(spark, "changed_on") == {"lazyjoin"}
    on, off = (
        spark.sql(f"DESCRIBE HISTORY changed_{it}").select("operation").collect()
        for it in ["on", "off"]
    )
    assert on == off
    # Delta skips files by their statistics, and so would lose rows if those were wrong.
    on, off = (
        spark.table(f"changed_{it}").where("price > 40 AND parcel_id > 245").count()
        for it in ["on", "off"]
    )
    assert on == off > 0


def test_a_data_frame_is_saved_to_a_path_and_as_a_table(spark, tmp_path):
    def save(table):
        frame = spark.sql(f"SELECT scan, city, seen FROM {JOIN} WHERE scan < 3")
        frame.write.format("delta").partitionBy("seen").save(str(tmp_path / table))
        spark.read.format("delta").load(str(tmp_path / table)).createTempView(table)

    def save_as_table(table):
        spark.sql(SELECT).write.format("delta").mode("overwrite").saveAsTable(table)

    assert check_write(spark, save, "saved") == WRITTEN
    assert not list((tmp_path / "saved_on").glob("*.parquet"))
    for _ in ["create", "replace"]:
        assert check_write(spark, save_as_table, "named") == WRITTEN


def test_the_history_counts_what_was_written_and_no_other_file_is_left(spark, tmp_path):
    spark.sql(f"CREATE TABLE counted USING delta LOCATION '{tmp_path}' AS {SELECT}")
    spark.sql(f"INSERT INTO counted {SELECT}")
    assert writers(spark, "counted") == {"lazyjoin"}
    history = [it.operationMetrics for it in spark.sql("DESCRIBE HISTORY counted").collect()]
    detail = spark.sql("DESCRIBE DETAIL counted").first()
    expected = {
        "numOutputRows": spark.table("counted").count(),
        "numOutputBytes": detail.sizeInBytes,
        "numFiles": detail.numFiles,
    }
    assert {name: sum(int(it[name]) for it in history) for name in expected} == expected
    assert len(list(tmp_path.rglob("*.parquet"))) == detail.numFiles


def test_an_insert_may_leave_out_columns(spark):
    def write(table):
        spark.sql(f"""CREATE TABLE {table} (scan int, other struct<n: int>, city string, region string)
                      USING delta PARTITIONED BY (region)""")
        spark.sql(f"INSERT OVERWRITE {table} (city, scan) SELECT city, scan FROM {JOIN}")
        spark.sql(f"INSERT INTO {table} (scan) SELECT scan FROM {JOIN}")

    assert check_write(spark, write, "sparse") == Joins(completed=2, wrote_files=2)


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("parquet.compression.codec", "gzip"),
        ("parquet.outputTimestampType", "INT96"),
        ("parquet.datetimeRebaseModeInWrite", "LEGACY"),
        ("files.maxRecordsPerFile", "300"),
    ],
)
def test_spark_writes_the_files_if_the_session_asks_for_others(spark, key, value):
    def write(table):
        spark.sql(f"CREATE TABLE {table} USING delta AS {SELECT}")

    with setting(spark, **{f"spark.sql.{key}": value}):
        assert check_write(spark, write, f"with_{value}") == Joins(completed=1)


def test_spark_writes_a_table_with_a_constraint_and_enforces_it(spark):
    spark.sql("CREATE TABLE checked (scan int) USING delta")
    spark.sql("ALTER TABLE checked ADD CONSTRAINT low CHECK (scan < 400)")
    with pytest.raises(Exception, match="CHECK constraint low"):
        spark.sql("INSERT INTO checked SELECT scan FROM scans JOIN parcels USING (parcel_id)")
    assert spark.table("checked").count() == 0


def test_spark_writes_a_table_with_a_member_that_is_not_null(spark):
    spark.sql("""CREATE TABLE members (
                   details struct<grams: bigint NOT NULL, tags: array<string>>) USING delta""")
    with pytest.raises(Exception, match="NOT NULL constraint"):
        spark.sql(f"INSERT INTO members SELECT details FROM {JOIN}")
    assert spark.table("members").count() == 0


def test_awkward_values_are_written_as_spark_writes_them(spark):
    check_awkward_write(spark, "delta", "stored")
