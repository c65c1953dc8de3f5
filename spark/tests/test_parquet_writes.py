"""Joins that feed a write to a plain Parquet table."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from pyspark.errors import AnalysisException

from harness import (
    Joins,
    check_awkward_write,
    check_write,
    counting,
    explain,
    kept_zeros,
    make_tables,
    session,
    setting,
    writers,
)

JOIN = "scans s LEFT JOIN parcels p USING (parcel_id)"
SELECT = f"SELECT parcel_id, details, seen, price, p.note AS `a note, odd`, city, day FROM {JOIN}"
WRITTEN = Joins(completed=1, wrote_files=1)


@pytest.fixture(scope="module")
def spark(tmp_path_factory):
    with session(tmp_path_factory.mktemp("spark")) as spark:
        make_tables(spark)
        yield spark


@pytest.mark.parametrize("clause", ["", "PARTITIONED BY (city, day)"])
def test_create_table_as_commits_lazyjoins_own_files(spark, clause):
    statement, table = f"CREATE TABLE {{}} USING parquet {clause} AS {SELECT}", f"made{len(clause)}"
    assert check_write(spark, lambda it: spark.sql(statement.format(it)), table) == WRITTEN
    assert writers(spark, f"{table}_on") == {"lazyjoin"}


def test_a_column_with_the_physical_name_of_another_table_is_stored_under_its_own(spark):
    frame = spark.sql(SELECT).withMetadata("city", {"delta.columnMapping.physicalName": "col-1"})
    assert check_write(spark, frame.write.saveAsTable, "renamed") == WRITTEN


def test_a_data_frame_is_written_in_sparks_save_modes(spark, tmp_path):
    frame, folder = spark.sql(SELECT), tmp_path / "été"
    rows = frame.count()
    with counting(spark) as joins:
        frame.write.parquet(str(folder))
        frame.write.mode("append").parquet(str(folder))
        assert spark.read.parquet(str(folder)).count() == 2 * rows
        with pytest.raises(AnalysisException, match="already exists"):
            frame.write.parquet(str(folder))
        frame.write.mode("overwrite").parquet(str(folder))
    assert joins == Joins(completed=3, wrote_files=3)
    assert spark.read.parquet(str(folder)).count() == rows
    assert {it.name for it in folder.glob("[!.p]*")} == {"_SUCCESS"}


@pytest.mark.parametrize(
    ("name", "partition", "last"),
    [("static", "(at = '2027-01-15 08:00:01')", ""), ("dynamic", "", ", seen")],
)
def test_an_overwrite_replaces_only_its_partitions(spark, name, partition, last):
    insert = (
        f"INSERT OVERWRITE {{}} {partition and 'PARTITION'} {partition} "
        f"SELECT scan, city {last} FROM {JOIN} WHERE scan < 3"
    )

    def write(table):
        spark.sql(
            f"CREATE TABLE {table} (n bigint, city string, at timestamp) USING parquet PARTITIONED BY (at)"
        )
        spark.sql(
            f"INSERT INTO {table} SELECT -1, 'old', timestamp_seconds(1800000001 + id * 9) FROM range(2)"
        )
        spark.sql(insert.format(table))

    with setting(spark, **{"spark.sql.sources.partitionOverwriteMode": name}):
        assert check_write(spark, write, name) == WRITTEN
        assert "LazyJoin writes Parquet" in explain(spark, insert.format(f"{name}_on"))
    on, off = (spark.sql(f"SHOW PARTITIONS {name}_{it}").collect() for it in ["on", "off"])
    assert on == off


def test_an_insert_that_is_cancelled_once_a_file_shows_has_all_its_rows_or_none(spark, tmp_path):
    # Each row has a partition of its own, so that the files take a while to move.
    frame = spark.sql(f"SELECT scan, city FROM {JOIN} WHERE scan < 100")
    with counting(spark) as joins, ThreadPoolExecutor() as pool:
        insert = pool.submit(frame.write.partitionBy("scan").mode("append").parquet, str(tmp_path))
        while not insert.done():
            if any(tmp_path.glob("scan=*")):
                spark.sparkContext.cancelAllJobs()
    assert joins == WRITTEN
    if insert.exception():
        assert not list(tmp_path.glob("scan=*/*.parquet"))
    else:
        assert spark.read.parquet(str(tmp_path)).count() == 100


@pytest.mark.parametrize("mode", ["static", "dynamic"])
def test_another_committer_gets_the_files_from_tasks(spark, mode):
    select = f"SELECT scan, city, day FROM {JOIN}"

    def write(table):
        spark.sql(f"CREATE TABLE {table} USING parquet PARTITIONED BY (city, day) AS {select}")
        spark.sql(f"INSERT OVERWRITE {table} {select} WHERE scan % 6 = 0")

    algorithm = "mapreduce.fileoutputcommitter.algorithm.version"
    with setting(spark, **{algorithm: 2, "spark.sql.sources.partitionOverwriteMode": mode}):
        assert check_write(spark, write, f"{mode}_2") == Joins(completed=2, wrote_files=2)
    assert writers(spark, f"{mode}_2_on") == {"lazyjoin"}


def test_an_empty_result_leaves_a_file_with_the_schema(spark, tmp_path):
    frame = spark.sql(f"{SELECT} WHERE scan < 0")
    with counting(spark) as joins:
        frame.write.parquet(str(tmp_path / "out"))
    assert joins == WRITTEN
    assert spark.read.parquet(str(tmp_path / "out")).columns == frame.columns


@pytest.mark.parametrize(
    ("table", "definition", "column", "reason"),
    [
        ("computed", "", "upper(city)", "Spark computes its column"),
        ("gzipped", "OPTIONS (compression 'gzip')", "city", "asks for gzip"),
        ("bucketed", "CLUSTERED BY (city) INTO 2 BUCKETS", "city", "bucketed"),
    ],
)
def test_spark_writes_the_result_where_lazyjoin_cannot(spark, table, definition, column, reason):
    insert = f"INSERT INTO {{}} SELECT {column} FROM {JOIN}"

    def write(name):
        spark.sql(f"CREATE TABLE {name} (city string) USING parquet {definition}")
        spark.sql(insert.format(name))

    assert check_write(spark, write, table) == Joins(completed=1)
    assert reason in explain(spark, insert.format(f"{table}_on")).partition("The write stays")[2]


def test_a_null_is_refused_where_spark_enforces_not_null(spark):
    if spark.version.startswith("4.1."):
        pytest.skip("this Spark never enforces NOT NULL in a plain table")
    with setting(spark, **{"spark.sql.fileSource.insert.enforceNotNull": True}):
        spark.sql("CREATE TABLE required (city string NOT NULL) USING parquet")
        with pytest.raises(Exception, match="NOT_NULL_ASSERT_VIOLATION"):
            spark.sql(f"INSERT INTO required SELECT city FROM {JOIN}")
    assert spark.table("required").count() == 0


def test_a_join_stays_in_spark_if_a_partition_column_may_have_both_zeros(spark):
    zeros = "SELECT 1 AS k, id, double(concat(if(id < 2, '', '-'), 0)) AS z FROM range(0, 4, 1, 1)"
    spark.sql(f"CREATE TABLE zeros USING parquet AS {zeros}")
    select = "SELECT /*+ MERGE(a) */ b.id, a.z FROM zeros a JOIN zeros b USING (k)"
    statement = f"CREATE TABLE {{}} USING parquet PARTITIONED BY (z) AS {select}"
    assert check_write(spark, lambda it: spark.sql(statement.format(it)), "signed") == Joins()
    with setting(spark, **{"spark.sql.optimizer.plannedWrite.enabled": False}):
        assert check_write(spark, lambda it: spark.sql(statement.format(it)), "direct") == Joins()


def test_awkward_values_are_written_as_spark_writes_them(spark):
    check_awkward_write(spark, "parquet", "stored")


CACHED_JOINS = pytest.mark.xfail(strict=True, reason='the known issue "Cached joins"')


@pytest.mark.parametrize(
    ("name", "keep", "kept", "written"),
    [
        ("cached", "cache", "a.z", "z"),
        ("checkpointed", "localCheckpoint", "a.z", "z"),
        ("member", "cache", "struct(a.z)", "z.z"),
    ],
)
def test_a_cached_join_stays_in_spark_if_a_partition_column_may_have_both_zeros(
    spark, name, keep, kept, written
):
    zeros = "SELECT 1 AS k, id, double(concat(if(id < 2, '', '-'), 0)) AS z FROM range(0, 4, 1, 1)"
    spark.sql(f"CREATE TABLE IF NOT EXISTS signs USING parquet AS {zeros}")
    query = f"SELECT /*+ MERGE(a) */ b.id, {kept} AS z FROM signs a JOIN signs b USING (k)"

    def write(table: str) -> None:
        joined = getattr(spark.sql(query), keep)()
        try:
            joined.selectExpr("id", f"{written} AS z").write.partitionBy("z").saveAsTable(table)
        finally:
            joined.unpersist()

    # If the rows of a join that was handed over happen to be written, the count still fails this.
    assert check_write(spark, write, f"zeros_{name}") == Joins()


@pytest.mark.parametrize(
    ("keep", "is_planned"),
    [("cache", True), ("localCheckpoint", True), pytest.param("cache", False, marks=CACHED_JOINS)],
)
def test_a_kept_join_is_written_to_the_partitions_of_both_zeros(spark, keep, is_planned):
    def write(table: str) -> None:
        with kept_zeros(spark, keep) as frame:
            frame.write.partitionBy("z").saveAsTable(table)

    with setting(spark, **{"spark.sql.optimizer.plannedWrite.enabled": is_planned}):
        assert check_write(spark, write, f"kept_{keep}_{is_planned}") == Joins(completed=1)


def test_a_cached_join_with_no_float_is_handed_over(spark):
    with counting(spark) as joins:
        joined = spark.sql("SELECT scan, price FROM scans JOIN parcels USING (parcel_id)").cache()
        joined.count()
    joined.unpersist()
    assert joins == Joins(completed=1)


@pytest.mark.parametrize(("column", "wrote_files"), [("plain", 1), ("nested", 1), ("short", 0)])
def test_plain_files_keep_the_metadata_of_their_columns(spark, tmp_path, column, wrote_files):
    spark.sql(f"""
        CREATE TABLE noted_{column} (parcel_id bigint, plain string COMMENT 'a', short varchar(5),
            nested array<struct<n: int COMMENT 'b'>>) USING parquet""")
    spark.sql(f"INSERT INTO noted_{column} VALUES (101, 'x', 'y', array(struct(1)))")
    query = f"SELECT {column}, city FROM noted_{column} JOIN parcels USING (parcel_id)"

    def write(name: str) -> None:
        spark.sql(query).write.parquet(str(tmp_path / name))
        spark.read.parquet(str(tmp_path / name)).createOrReplaceTempView(name)

    assert check_write(spark, write, "noted") == Joins(completed=1, wrote_files=wrote_files)
