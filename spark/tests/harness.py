"""Starts Spark with the plugin, and compares its answers with the plugin on and off."""

import os
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar
from urllib.parse import unquote, urlparse

import lazyjoin.spark
import psutil
import pyarrow.parquet as pq
import pytest
from pyspark.sql import DataFrame, SparkSession

import awkward

IS_LONG = os.environ.get("LAZYJOIN_SPARK_LONG") == "1"
JARS = Path(__file__).parents[1] / "target" / "jars"
# A limit for a machine that is hopelessly stuck. No test expects anything to take this long.
WAIT_SECONDS = 600

# Tests are short, so compiling code well would cost more than it gains.
JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m -XX:+UseSerialGC"

T = TypeVar("T")


@contextmanager
def session(
    folder: Path, master: str = "local-cluster[2,2,1024]", **settings: object
) -> Iterator[SparkSession]:
    """A join that lazyjoin fails also fails its query here, so falling back passes no test."""
    (folder / "local").mkdir(exist_ok=True)
    builder = SparkSession.builder.master(master).config(
        map={
            "spark.lazyjoin.minBytes": 0,
            "spark.lazyjoin.fallback": False,
            "spark.lazyjoin.binary": os.environ["LAZYJOIN_BINARY"],
            "spark.lazyjoin.stallTimeout": f"{WAIT_SECONDS}s",
            "spark.local.dir": str(folder / "local"),
            "spark.sql.warehouse.dir": str(folder / "warehouse"),
            "spark.sql.shuffle.partitions": 2,
            "spark.sql.session.timeZone": "America/Los_Angeles",
            "spark.driver.host": "127.0.0.1",
            "spark.driver.memory": "2g",
            "spark.network.timeout": f"{WAIT_SECONDS}s",
            "spark.ui.enabled": False,
            "spark.ui.showConsoleProgress": False,
            "spark.driver.extraJavaOptions": JAVA_OPTIONS,
            "spark.executor.extraJavaOptions": JAVA_OPTIONS,
        }
        | settings
    )
    with lazyjoin.spark.configure(builder).getOrCreate() as spark:
        yield spark


@contextmanager
def standing_cluster(folder: Path, *flags: str) -> Iterator[dict[str, str]]:
    """Yields the settings that name it. Its `local.log` lists the nodes."""
    command = [os.environ["LAZYJOIN_BINARY"], "local", f"--data={folder}/cluster", *flags]
    with (
        (folder / "local.log").open("w") as log,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True) as cluster,
    ):
        try:
            exports = (it.split()[1].split("=") for it in cluster.stdout if it.startswith("export"))
            yield {
                f"spark.lazyjoin.{name.removeprefix('LAZYJOIN_').lower()}": value.strip("'")
                for name, value in [next(exports), next(exports)]
            }
        finally:
            cluster.terminate()


@contextmanager
def setting(spark: SparkSession, **values: object) -> Iterator[None]:
    before = {key: spark.conf.get(key, None) for key in values}
    for key, value in values.items():
        spark.conf.set(key, str(value))
    try:
        yield
    finally:
        for key, earlier in before.items():
            spark.conf.unset(key) if earlier is None else spark.conf.set(key, earlier)


class ShownError(Exception):
    """The only failure that the mark of a known issue accepts."""


def known_issue(number: str, is_a_race: bool = False) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=number, raises=ShownError, strict=not is_a_race)


def plugin_off(spark: SparkSession):
    return setting(spark, **{"spark.lazyjoin.enabled": False})


@dataclass
class Joins:
    """What lazyjoin really did, by the plugin's own metrics, and not by the plan."""

    completed: int = 0
    wrote_files: int = 0
    given_back: int = 0


def driver_host(spark: SparkSession):
    return spark._jvm.io.lazyjoin.spark.cluster.DriverHost.current()


def executors(spark) -> dict[str, psutil.Process]:
    driver = psutil.Process(spark._jvm.ProcessHandle.current().pid())
    found = {}
    for child in driver.children():
        # A zombie raises this too.
        with suppress(psutil.NoSuchProcess):
            if "--executor-id" in (line := child.cmdline()):
                found[line[line.index("--executor-id") + 1]] = child
    return found


@contextmanager
def counting(spark: SparkSession) -> Iterator[Joins]:
    host, joins = driver_host(spark), Joins()
    counters = [host.completed(), host.wroteFiles(), host.givenBack()]
    before = [counter.getCount() for counter in counters]
    try:
        yield joins
    finally:
        after = (
            counter.getCount() - start for counter, start in zip(counters, before, strict=True)
        )
        joins.completed, joins.wrote_files, joins.given_back = after


def rows(frame: DataFrame) -> Counter[tuple[str | None, ...]]:
    """The rows as a multiset. Text tells NaN from null and -0.0 from 0.0, and holds any date."""
    named = frame.toDF(*(f"c{position}" for position in range(len(frame.columns))))
    text = named.selectExpr(*(f"hex(cast({name} AS string))" for name in named.columns))
    decode = lambda it: it and bytes.fromhex(it).decode(errors="backslashreplace")  # noqa: E731
    return Counter(tuple(map(decode, row)) for row in text.collect())


def compare(spark: SparkSession, query: str) -> Joins:
    """Asserts that the query has one answer with the plugin on and off."""
    with plugin_off(spark):
        expected = rows(spark.sql(query))
    with counting(spark) as joins:
        found = rows(spark.sql(query))
    assert_same(found, expected, query)
    return joins


def assert_same(found: Counter, expected: Counter, what: str = "") -> None:
    extra, missing = list(found - expected), list(expected - found)
    assert not extra + missing, (
        f"{what}\nonly lazyjoin has {extra[:3]}\nonly Spark has {missing[:3]}"
    )


def explain(spark: SparkSession, query: str) -> str:
    return spark.sql(f"EXPLAIN {query}").first()[0]


def wait_for(condition: Callable[[], T], what: str) -> T:
    deadline = time.monotonic() + WAIT_SECONDS
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return value


def make_tables(spark: SparkSession, using: str = "parquet", prefix: str = "") -> None:
    """Both tables have null keys, repeated keys, keys that match nothing, and a column `note`."""
    spark.sql(f"""
        CREATE TABLE {prefix}scans USING {using} PARTITIONED BY (day) AS
        SELECT if(id % 11 = 0, NULL, id % 170) AS parcel_id, cast(id AS int) AS scan,
               concat('scan ', id % 7) AS note, timestamp_seconds(1800000000 + id) AS seen,
               named_struct('grams', id * 3, 'tags', array('a', cast(id AS string))) AS details,
               date'2027-01-01' + cast(id % 3 AS int) AS day
        FROM range(0, 500, 1, 2)""")
    spark.sql(f"""
        CREATE TABLE {prefix}parcels USING {using} AS
        SELECT if(id % 13 = 0, NULL, id DIV 2 + 100) AS parcel_id, concat('Zürich ', id % 5) AS city,
               concat('parcel ', id) AS note, cast(id / 7 AS decimal(9, 2)) AS price
        FROM range(0, 300, 1, 2)""")


def table_formats(folder: Path) -> dict[str, str]:
    """The settings for Delta in the session's catalog, and for an Iceberg catalog named `ice`."""
    return {
        "spark.jars": ",".join(map(str, sorted((JARS / "formats").glob("*.jar")))),
        "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension,"
        "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.databricks.delta.snapshotPartitions": "1",
        "spark.sql.catalog.ice": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.ice.type": "hadoop",
        "spark.sql.catalog.ice.warehouse": str(folder / "ice"),
    }


def check_write(spark: SparkSession, write: Callable[[str], object], table: str) -> Joins:
    """Has `write` make or change two tables, with the plugin on and off, and compares them."""
    with plugin_off(spark):
        write(f"{table}_off")
    with counting(spark) as joins:
        write(f"{table}_on")
    found, expected = spark.table(f"{table}_on"), spark.table(f"{table}_off")
    assert found.schema == expected.schema
    assert_same(rows(found), rows(expected))
    return joins


@contextmanager
def kept_zeros(spark: SparkSession, keep: str) -> Iterator[DataFrame]:
    """A cache or checkpoint of a join that was planned. Only in lazyjoin's do its zeros alternate."""
    signs = "SELECT 1 AS k, id, if(id < 2, '0', '-0') AS z FROM range(0, 4, 1, 1)"
    spark.sql(f"CREATE TABLE IF NOT EXISTS signs_as_text USING parquet AS {signs}")
    join = "signs_as_text a JOIN signs_as_text b USING (k)"
    joined = spark.sql(f"SELECT /*+ MERGE(a) */ b.id, a.z FROM {join}")
    joined.explain()
    kept = getattr(joined, keep)()
    try:
        yield kept.selectExpr("id", "double(z) AS z")
    finally:
        kept.unpersist()


def writers(spark: SparkSession, table: str) -> set[str]:
    """The programs that wrote a table's files, by their footers."""
    names = spark.table(table).selectExpr("input_file_name()").distinct().collect()
    # Iceberg gives a plain path, and the others give a URL.
    paths = (unquote(urlparse(it).path) if it.startswith("file:") else it for (it,) in names)
    return {pq.read_metadata(path).created_by.split()[0] for path in paths}


def check_awkward_write(spark: SparkSession, using: str, table: str) -> None:
    """Writes awkward values, and reads them with filters that the files' statistics must not fool."""
    # Iceberg has no integers narrower than 32 bits, so Spark would have to cast those.
    awkward.frame(spark, 0).drop("tiny", "small").write.saveAsTable("awkward")
    select = """SELECT * FROM awkward LEFT JOIN (SELECT whole, day AS other FROM awkward) USING (whole)
                WHERE word <> '\\0'"""

    def write(name: str) -> None:
        spark.sql(f"CREATE TABLE {name} USING {using} PARTITIONED BY (word) AS {select}")

    assert check_write(spark, write, table) == Joins(completed=1, wrote_files=1)
    filters = [
        "twice > 1.7e308",
        "single <= 0",
        "huge < 0",
        "instant > '9999-01-01'",
        "wall < '1000-01-01'",
        "record.n IS NULL",
    ]
    counts = " UNION ALL ".join(f'SELECT "{it}", count(*) FROM {{0}} WHERE {it}' for it in filters)
    with plugin_off(spark):
        assert_same(*(rows(spark.sql(counts.format(it))) for it in [f"{table}_on", f"({select})"]))
