"""`spark.read.format("lazyjoin")`, compared with Spark's own reading of the inputs."""

import datetime as dt
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import lazyjoin
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import awkward
from harness import assert_same, rows, session, setting, standing_cluster, wait_for

SCANS = 120_000
DAYS = 4


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("spark")


@pytest.fixture(scope="module")
def settings(folder):
    with standing_cluster(folder, "--workers=3", "--memory=256MiB", "--threads=2") as settings:
        yield settings


@pytest.fixture(scope="module")
def client(settings):
    return lazyjoin.Client(*settings.values())


@pytest.fixture(scope="module")
def spark(folder, settings, client):
    more = {"spark.lazyjoin.enabled": False, "spark.sql.files.openCostInBytes": 1}
    with session(folder, "local[2]", **settings, **more) as spark:
        scans = spark.range(0, SCANS, 1, 1).selectExpr(
            "id AS scan", "id % 5000 AS parcel", "md5(string(id)) AS note",
            f"date'2027-01-01' + int(id % {DAYS}) AS day",
        )  # fmt: skip
        writer = scans.write.partitionBy("day").option("parquet.block.size", 128 << 10)
        writer.saveAsTable("scans")
        client.load("scans", folder / "warehouse" / "scans")
        yield spark


def read(spark, table, **options):
    return spark.read.format("lazyjoin").options(**options).load(table)


def digest(frame):
    return frame.selectExpr("count(*)", "sum(hash(scan, parcel, note, day, hub))").first()


def fetched(frame) -> tuple[int, int]:
    """Runs the frame, and returns the bytes and the number of tasks of its one scan."""
    frame.collect()
    scan = frame._jdf.queryExecution().executedPlan().collectLeaves().head()
    return scan.metrics().apply("fetchedBytes").value(), scan.inputPartitions().size()


def test_a_function_may_meet_a_null_in_a_nested_value(spark, client, folder):
    sizes = f"SELECT {awkward.NESTED_NULLS} FROM range(10)"
    spark.sql(f"CREATE TABLE sizes USING parquet AS {sizes}")
    client.load("sizes", folder / "warehouse" / "sizes")
    read(spark, "sizes").createTempView("read_sizes")
    query = f"SELECT {awkward.USES_OF_NESTED_NULLS} FROM "
    assert_same(rows(spark.sql(f"{query} read_sizes")), rows(spark.sql(f"{query} ({sizes})")))


def test_a_map_may_have_sorted_keys(spark, client, tmp_path):
    kind = pa.map_(pa.string(), pa.int32(), keys_sorted=True)
    maps = {"m": pa.array([[("a", 1)]], kind), "ms": pa.array([[[("b", 2)]]], pa.list_(kind))}
    pq.write_table(pa.table(maps), tmp_path / "0.parquet")
    client.load("sorted_maps", tmp_path)
    assert tuple(read(spark, "sorted_maps").first()) == ({"a": 1}, [{"b": 2}])


def test_every_type_and_filter_gives_sparks_own_rows(spark, client, folder):
    values = awkward.frame(spark, 0).selectExpr("*", 'array(record) AS `a "é.`')
    values.write.saveAsTable("awkward")
    client.load("loaded_é", folder / "warehouse" / "awkward")
    client.sql('FROM "loaded_é"', into="copied")
    tests = ["record.n = 1", "list IS NULL", "word LIKE '_'", "startswith(word, 'a')"]
    tests += ["whole IN (1, 127)", f"big NOT IN ({', '.join(map(str, range(20)))})"]
    for name, (*some, _, _) in list(awkward.VALUES.items())[:-3]:
        tests += [f"{name} >= {it}" for it in some[:1]] + [f"{name} <> {it}" for it in some[-1:]]
    # It overflows, which lazyjoin would refuse.
    tests += ["whole + 1 < 0", "twice = 0", "word = 'é'"]
    query = " UNION ALL ".join(
        f"SELECT {at}, count(*), sum(hash(big, word)) FROM {{0}} WHERE {it}"
        for at, it in enumerate(tests)
    )
    with setting(spark, **{"spark.sql.ansi.enabled": False}):
        expected = rows(spark.sql(query.format("awkward")))
        read(spark, "copied").createTempView("direct")
        direct = spark.sql(query.format("direct"))
        assert_same(rows(direct), expected)
        assert (
            direct._jdf.queryExecution().sparkPlan().toString().count(" where ") >= len(tests) - 1
        )
    for table in ["loaded_é", "copied"]:
        assert read(spark, table).dtypes == values.dtypes
        assert_same(rows(read(spark, table)), rows(values))


def test_other_writers_types_are_converted_exactly_or_refused(spark, client, folder):
    moment = dt.datetime(2027, 1, 1, 2, 3, 4, 5000)
    columns = {
        "unsigned": pa.array([2**64 - 1], pa.uint64()),
        "category": pa.array(["hub"]).dictionary_encode(),
        "large": pa.array([["é"]], pa.large_list(pa.large_string())),
        "fixed": pa.array([b"ab"], pa.binary(2)),
        "milli": pa.array([moment], pa.timestamp("ms")),
        "nano": pa.array([moment], pa.timestamp("ns")),
        "finer": pa.array([1], pa.timestamp("ns")),
        "clock": pa.array([dt.time(1)]),
    }
    pq.write_table(pa.table(columns), folder / "odd.parquet")
    client.load("odd", folder / "odd.parquet")
    with pytest.raises(Exception, match="`clock` has a type that Spark cannot be given"):
        read(spark, "odd")
    odd = read(spark, "odd", columns=",".join(list(columns)[:-1]))
    expected = (Decimal(2**64 - 1), "hub", ["é"], b"ab", moment, moment)
    assert odd.drop("finer").where("unsigned > 1 AND fixed = X'6162'").collect() == [expected]
    with pytest.raises(Exception, match="`finer` has a time that Spark's microseconds cannot"):
        odd.collect()


def test_a_char_is_padded_and_compared_as_spark_does(spark, client, folder):
    spark.sql("CREATE TABLE codes (code CHAR(3)) USING parquet")
    spark.sql("INSERT INTO codes VALUES ('a'), ('abc')")
    spark.table("codes").write.parquet(str(folder / "codes"))
    client.load("codes", folder / "codes")
    for test in ["code = 'a'", "code <> 'a'"]:
        expected = spark.read.parquet(str(folder / "codes")).where(test)
        assert_same(rows(read(spark, "codes").where(test)), rows(expected))


def test_columns_files_and_row_groups_are_skipped(spark, client):
    scans, size = read(spark, "scans"), client.describe("scans").bytes
    with setting(spark, **{"spark.sql.files.maxPartitionBytes": "1k"}):
        whole, tasks = fetched(scans.where("hash(scan, parcel, note) = 0"))
        assert (whole >= size, tasks) == (True, DAYS)
        one_day, tasks = fetched(scans.where("day = '2027-01-02' AND hash(note) = 0"))
        assert (one_day < size / 3, tasks) == (True, 1)
        assert fetched(scans.select("parcel").where("hash(parcel) = 0"))[0] < size / 5
        assert fetched(scans.where("scan = 77"))[0] < size / DAYS
    assert scans.count() == SCANS
    assert scans.where("day > '2030-01-01'").count() == 0


def refresh(spark, client, folder, night):
    """Changes some parcels and removes others. Returns the rows that `nightly` must then have."""
    parcels = spark.range(3 * night, 5000, 1, 1)
    parcels = parcels.selectExpr("id AS parcel", f"if(id % 90 < {night}, -id, id) AS hub")
    parcels.write.parquet(str(folder / f"parcels-{night}"))
    client.load("parcels", folder / f"parcels-{night}", replace=True)
    summary = client.join("scans", "parcels", on="parcel", into="nightly", refresh=True)
    assert summary.refresh == ("incremental" if night else "full")
    return spark.table("scans").join(parcels, "parcel")


def test_a_read_keeps_its_version_across_a_refresh_and_a_killed_worker(spark, client, folder):
    refresh(spark, client, folder, 0)
    expected = digest(refresh(spark, client, folder, 1))
    readers = folder / "readers"
    readers.mkdir()
    for name in ["ca.crt", "reader.crt", "reader.key"]:
        shutil.copy(folder / "cluster" / "keys" / name, readers)
    old, unleased = read(spark, "nightly"), read(spark, "nightly", keys=str(readers))
    assert digest(unleased) == expected

    def held(some_rows):
        """The task stops within its first segment, and has yet to open the others."""
        (folder / "begun").touch()
        while not (folder / "go").exists():
            time.sleep(0.05)
        return some_rows

    nodes = (it.split() for it in (folder / "local.log").read_text().splitlines())
    victim = next(int(it[2]) for it in nodes if it and it[0].startswith("worker-"))
    small_tasks = {"spark.sql.files.maxPartitionBytes": "1k"}
    with setting(spark, **small_tasks), ThreadPoolExecutor() as pool:
        # A task that waits holds a core, and Spark's own join needs the other.
        reading = pool.submit(digest, old.coalesce(1).rdd.mapPartitions(held).toDF(old.schema))
        try:
            wait_for(lambda: (folder / "begun").exists() or reading.done(), "the first rows")
            newer = digest(refresh(spark, client, folder, 2))
            os.kill(victim, signal.SIGKILL)
        finally:
            (folder / "go").touch()
        assert reading.result() == expected != newer
    assert digest(old.where("parcel >= 0")) == expected
    assert digest(read(spark, "nightly")) == newer

    with pytest.raises(Exception, match="dropped or replaced"):
        digest(unleased)
    client.drop("nightly")
    with pytest.raises(Exception, match="dropped or replaced"):
        digest(old)
