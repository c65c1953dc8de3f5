"""Iceberg tables as the inputs and the output of a join."""

import pyarrow.parquet as pq
import pytest

from harness import (
    Joins,
    check_awkward_write,
    check_write,
    compare,
    counting,
    explain,
    kept_zeros,
    make_tables,
    session,
    table_formats,
    writers,
)

SELECT = """SELECT parcel_id, details, seen, price, city, day
            FROM ice.db.scans s LEFT JOIN ice.db.parcels p USING (parcel_id)"""


@pytest.fixture(scope="module")
def spark(tmp_path_factory):
    folder = tmp_path_factory.mktemp("spark")
    with session(folder, **table_formats(folder)) as spark:
        make_tables(spark, "iceberg", "ice.db.")
        yield spark


@pytest.mark.parametrize("version", [2, 3])
def test_a_scan_follows_field_ids_partition_evolution_and_deletes(spark, version):
    table = f"ice.db.version_{version}"
    spark.sql(f"""
        CREATE TABLE {table} USING iceberg PARTITIONED BY (day) TBLPROPERTIES (
          'format-version' = '{version}', 'write.delete.mode' = 'merge-on-read'
        ) AS SELECT * FROM ice.db.scans""")
    spark.sql(f"ALTER TABLE {table} REPLACE PARTITION FIELD day WITH bucket(2, parcel_id)")
    spark.sql(f"INSERT INTO {table} SELECT * FROM ice.db.scans")
    spark.sql(f"ALTER TABLE {table} RENAME COLUMN details.grams TO weight")
    spark.sql(f"ALTER TABLE {table} ALTER COLUMN scan TYPE bigint")
    spark.sql(f"ALTER TABLE {table} DROP COLUMN note")
    spark.sql(f"ALTER TABLE {table} ADD COLUMN note string")
    spark.sql(f"DELETE FROM {table} WHERE scan % 4 = 0")
    assert spark.table(f"{table}.delete_files").count() > 0
    query = (
        f"SELECT * FROM {table} LEFT JOIN ice.db.parcels USING (parcel_id) WHERE day > '2027-01-01'"
    )
    assert compare(spark, query) == Joins(completed=1)


def test_a_scan_follows_equality_deletes(spark):
    spark.sql("CREATE TABLE ice.db.upserted USING iceberg AS SELECT * FROM ice.db.parcels")
    # Spark writes no equality deletes, so one of its data files is committed as if it were one.
    spark.sql(
        "CREATE TABLE ice.db.keys USING iceberg AS SELECT /*+ COALESCE(1) */ * FROM ice.db.parcels WHERE price < 1"
    )
    keys, iceberg = spark.table("ice.db.keys.files").first(), spark._jvm.org.apache.iceberg
    table = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, "ice.db.upserted")
    ids = spark.sparkContext._gateway.new_array(spark._jvm.int, 1)
    ids[0] = table.schema().findField("parcel_id").fieldId()
    deletes = iceberg.FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(ids)
    deletes = deletes.withPath(keys.file_path).withFileSizeInBytes(keys.file_size_in_bytes)
    table.newRowDelta().addDeletes(deletes.withRecordCount(keys.record_count).build()).commit()
    assert spark.table("ice.db.upserted").count() < spark.table("ice.db.parcels").count()
    query = "SELECT p.city FROM ice.db.upserted p JOIN ice.db.parcels USING (note)"
    assert compare(spark, query) == Joins(completed=1)


def test_a_scan_stays_in_spark_if_it_reads_a_member_that_partitions_its_table(spark):
    table = "ice.db.by_member"
    rows = "SELECT parcel_id, named_struct('zone', parcel_id % 2) AS place FROM ice.db.scans"
    spark.sql(f"CREATE TABLE {table} USING iceberg PARTITIONED BY (place.zone) AS {rows}")
    join = f"FROM {table} JOIN ice.db.parcels USING (parcel_id)"
    assert compare(spark, f"SELECT place, city {join}") == Joins()
    assert compare(spark, f"SELECT city {join}") == Joins(completed=1)


def test_tables_are_created_and_changed_in_one_snapshot_each(spark):
    def write(table):
        partitions = "bucket(2, parcel_id), days(seen), truncate(8, city)"
        spark.sql(f"CREATE TABLE {table} USING iceberg PARTITIONED BY ({partitions}) AS {SELECT}")
        spark.sql(f"INSERT OVERWRITE {table} {SELECT} WHERE scan < 300")
        spark.sql(f"INSERT INTO {table} {SELECT}")
        spark.sql(f"{SELECT} WHERE parcel_id = 102").writeTo(table).overwritePartitions()

    assert check_write(spark, write, "ice.db.changed") == Joins(completed=4, wrote_files=4)
    assert writers(spark, "ice.db.changed_on") == {"lazyjoin"}
    assert "LazyJoin writes Iceberg" in explain(spark, f"INSERT INTO ice.db.changed_on {SELECT}")
    for summary in [
        "SELECT operation FROM {}.snapshots ORDER BY committed_at",
        "SELECT partition, record_count FROM {}.partitions ORDER BY partition",
        "SELECT count(*) FROM {} WHERE price > 15 AND parcel_id > 160",
    ]:
        on, off = (
            spark.sql(summary.format(f"ice.db.changed_{it}")).collect() for it in ["on", "off"]
        )
        assert on == off


def test_a_null_in_a_required_column_commits_nothing(spark):
    spark.sql("CREATE TABLE ice.db.strict (city string NOT NULL) USING iceberg")
    with pytest.raises(Exception, match="(?i)null"):
        spark.sql(f"INSERT INTO ice.db.strict SELECT city FROM ({SELECT})")
    assert spark.table("ice.db.strict.snapshots").count() == 0


def test_a_join_stays_in_spark_if_a_partition_column_may_have_both_zeros(spark, tmp_path):
    zeros = "SELECT 1 AS k, id, double(concat(if(id < 2, '', '-'), 0)) AS z FROM range(0, 4, 1, 1)"
    spark.sql(f"CREATE TABLE zeros USING parquet AS {zeros}")
    select = "SELECT /*+ MERGE(a) */ b.id, a.z FROM zeros a JOIN zeros b USING (k)"

    def write(table):
        layout = "PARTITIONED BY (z) TBLPROPERTIES ('write.spark.fanout.enabled' = 'false')"
        spark.sql(f"CREATE TABLE {table} USING iceberg {layout} AS {select}")
        spark.sql(f"INSERT INTO {table} {select}")
        stream = spark.readStream.table("zeros").where("id = 0").select()
        writer = stream.crossJoin(spark.sql(select)).writeStream.trigger(availableNow=True)
        writer.toTable(table, checkpointLocation=str(tmp_path / table)).awaitTermination()

    assert check_write(spark, write, "ice.db.signed") == Joins()


def test_a_cached_join_is_written_to_the_partitions_of_both_zeros(spark):
    def write(table):
        with kept_zeros(spark, "cache") as frame:
            writer = frame.writeTo(table).tableProperty("write.spark.fanout.enabled", "false")
            writer.partitionedBy("z").create()

    assert check_write(spark, write, "ice.db.kept") == Joins(completed=1)


def test_awkward_values_are_written_as_spark_writes_them(spark):
    check_awkward_write(spark, "iceberg", "ice.db.stored")


def test_the_bounds_of_a_file_hold_for_row_groups_that_have_none(spark):
    spark.sql("""
        CREATE TABLE readings USING parquet AS
        SELECT *, named_struct('kg', float(kg)) AS scale, double('nan') AS broken, double(id) AS sound,
          IF(id = 40, unhex(repeat('ff', 99)), binary(note)) AS raw,
          IF(id = 40, repeat('\\U0010FFFF', 99), note) AS label
        FROM (
          SELECT id, IF(id <= 40, 7, id % 1000) AS k, sha2(string(id), 512) AS note,
            CASE WHEN id < 40 THEN 1e6 WHEN id = 40 THEN double('nan') ELSE id % 100 END AS kg
          FROM range(150000))""")
    spark.sql("CREATE TABLE routes USING parquet AS SELECT id AS k, -id AS route FROM range(1000)")
    table = "ice.db.weighed"
    with counting(spark) as joins:
        join = "SELECT * FROM readings JOIN routes USING (k)"
        spark.sql(f"CREATE TABLE {table} USING iceberg AS {join}")
    assert joins == Joins(completed=1, wrote_files=1)

    def count(where):
        return len(spark.sql(f"SELECT id FROM {table} WHERE {where}").collect())

    expected = {"kg = 1e6": 40, "scale.kg = float(1e6)": 40, "kg > 1e7": 1, "broken > 3": 150000}
    expected |= {"raw > x'fe'": 1, "label > 'z'": 1}
    assert {it: count(it) for it in expected} == expected
    files = spark.sql(f"SELECT file_path, readable_metrics.* FROM {table}.files").collect()
    (failed,) = (it for it in files if it.kg.nan_value_count)
    assert pq.read_metadata(failed.file_path).num_row_groups > 1
    assert (failed.kg.nan_value_count, failed.sound.nan_value_count) == (1, 0)
    assert max(it.sound.upper_bound for it in files) == 149999
    assert all(it.note.lower_bound < it.note.upper_bound for it in files)
    spark.sql(f"DELETE FROM {table} WHERE kg < 1000")
    assert count("true") == 41


@pytest.mark.parametrize(("mode", "nans"), [("none", None), ("counts", 0)])
def test_a_file_has_no_more_statistics_than_its_table_asks_for(spark, mode, nans):
    spark.sql(f"CREATE TABLE {mode}_kg USING parquet AS SELECT id, double(id) AS kg FROM range(9)")
    with counting(spark) as joins:
        spark.sql(f"""
            CREATE TABLE ice.db.{mode} USING iceberg
            TBLPROPERTIES ('write.metadata.metrics.default' = '{mode}')
            AS SELECT a.* FROM {mode}_kg a JOIN {mode}_kg b USING (id)""")
    assert joins == Joins(completed=1, wrote_files=1)
    files = spark.sql(f"SELECT readable_metrics.kg.* FROM ice.db.{mode}.files").collect()
    assert {(it.nan_value_count, it.upper_bound) for it in files} == {(nans, None)}
