"""Data on which lazyjoin must fail, so that Spark gives its own answer or its own error."""

import datetime
import decimal
import re
from collections import Counter

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from py4j.protocol import Py4JJavaError
from pyspark.errors import PySparkException

from harness import Joins, assert_same, counting, plugin_off, rows, session, setting

COMPLETED, GIVEN_BACK = Joins(completed=1), Joins(given_back=1)


@pytest.fixture(scope="module")
def spark(tmp_path_factory):
    folder = tmp_path_factory.mktemp("spark")
    with session(folder, "local[3]", **{"spark.lazyjoin.fallback": True}) as spark:
        # By their statistics, no value is null or negative.
        columns = ["id", "id + if(id % 10 = 9, 3000000000, 0) AS ref", "2147483647 AS most"]
        spark.range(0, 100, 1, 1).selectExpr(*columns).write.saveAsTable("orders")
        spark.range(0, 100, 1, 1).write.saveAsTable("keys")
        yield spark


def compare_outcomes(spark, query: str) -> Joins:
    def outcome() -> Counter:
        try:
            return rows(spark.sql(query))
        except (PySparkException, Py4JJavaError) as error:
            kind = r"\[[A-Z_.]{9,}]|UnsupportedOperationException: \S+"
            return Counter([re.search(kind, str(error))[0]])

    with plugin_off(spark):
        expected = outcome()
    with counting(spark) as joins:
        assert_same(outcome(), expected, query)
    return joins


@pytest.mark.parametrize(
    ("condition", "is_ansi", "joins"),
    [
        ("try_cast(ref AS int) IS NULL", True, COMPLETED),
        ("try_cast(ref AS tinyint) <=> 8", False, COMPLETED),
        ("try_add(most, 1) IS NULL", True, COMPLETED),
        ("try_multiply(ref, 9000000000) IS NULL", True, GIVEN_BACK),
        ("cast(ref AS int) < 0", False, GIVEN_BACK),
        ("cast(ref AS int) IN (-1294967287, -1)", False, GIVEN_BACK),
        ("cast(cast(ref AS int) AS double) < -0.5", False, GIVEN_BACK),
        ("cast(ref AS int) < 0", True, GIVEN_BACK),
        ("cast(ref AS int) IS NULL", True, GIVEN_BACK),
        ("most + 1 < 0", False, GIVEN_BACK),
        ("most + 1 IS NULL", True, GIVEN_BACK),
        ("cast(id AS tinyint) + 1 < 9", True, COMPLETED),
    ],
)
def test_statistics_hide_no_overflow(spark, condition, is_ansi, joins):
    side = f"(SELECT * FROM orders WHERE {condition}) o"
    with setting(spark, **{"spark.sql.ansi.enabled": is_ansi}):
        # With a further condition, the join becomes a statement, which has a planner of its own.
        for further in ["", "AND o.most > keys.id"]:
            query = f"SELECT * FROM {side} JOIN keys ON o.id = keys.id {further}"
            assert compare_outcomes(spark, query) == joins


DAY, TIME = datetime.date(2027, 1, 5), datetime.datetime(2027, 1, 5, 6, 7)
FIXED_AND_TEXT = pa.array([(b"ab", "c")], pa.struct({"a": pa.binary(2), "b": pa.string()}))


@pytest.mark.parametrize(
    ("columns", "declared", "joins"),
    [
        ({"x": [DAY]}, "timestamp", GIVEN_BACK),
        ({"x": [[{"day": DAY}]]}, "array<struct<day: timestamp>>", GIVEN_BACK),
        ({"x": [7]}, "double", GIVEN_BACK),
        ({"x": pa.array([2**32 - 1], pa.uint32())}, "double", GIVEN_BACK),
        ({"x": pa.array([TIME], pa.timestamp("ns", "UTC"))}, "timestamp", GIVEN_BACK),
        ({"x": [None]}, "string", GIVEN_BACK),
        ({"x": [{"a": 1, "b": None}]}, "struct<a: bigint, b: string>", GIVEN_BACK),
        ({"x": [1], "X": [2]}, "bigint", GIVEN_BACK),
        ({"x": [{"a": 1, "A": 2}]}, "struct<a: bigint>", GIVEN_BACK),
        ({"x": pa.array([7], pa.uint32())}, "int", GIVEN_BACK),
        ({"x": pa.array([7], pa.uint64())}, "int", GIVEN_BACK),
        ({"x": pa.array([7], pa.uint64())}, "bigint", GIVEN_BACK),
        ({"x": pa.array([b"ab"], pa.binary(2))}, "string", GIVEN_BACK),
        ({"x": pa.array([[b"ab"]], pa.list_(pa.binary(2)))}, "array<string>", GIVEN_BACK),
        ({"x": FIXED_AND_TEXT}, "struct<a: string, b: string>", GIVEN_BACK),
        ({"x": FIXED_AND_TEXT}, "struct<a: binary, b: string>", COMPLETED),
        ({"x": pa.array([60000], pa.uint16())}, "int", COMPLETED),
        ({"X": [1]}, "bigint", COMPLETED),
        ({"x": [None]}, "int", COMPLETED),
        ({"x": [DAY]}, "timestamp_ntz", COMPLETED),
        ({"x": pa.array([TIME], pa.timestamp("ms"))}, "timestamp", COMPLETED),
        ({"x": pa.array([7], pa.int32())}, "double", COMPLETED),
        ({"x": pa.array([7], pa.int32())}, "decimal(12, 2)", COMPLETED),
        ({"x": pa.array([2**32 - 1], pa.uint32())}, "bigint", COMPLETED),
        ({"x": pa.array([0.1], pa.float32())}, "double", COMPLETED),
        ({"x": [decimal.Decimal("1.5")]}, "decimal(30, 3)", COMPLETED),
        ({"x": pa.array([b"ab"], pa.binary(2))}, "binary", COMPLETED),
    ],
)
def test_a_file_is_read_only_as_spark_reads_it(spark, tmp_path, columns, declared, joins):
    pq.write_table(pa.table({"id": [1]} | columns), tmp_path / "old.parquet")
    frame = spark.read.schema(f"id bigint, x {declared}").parquet(str(tmp_path))
    frame.createOrReplaceTempView("old")
    assert compare_outcomes(spark, "SELECT x FROM old JOIN keys USING (id)") == joins


def test_both_zeros_are_one_group_of_a_window(spark):
    columns = ["id", "id % 5 AS k", "if(id % 2 = 0, -0.0d, double(id div 1000)) AS f"]
    spark.range(0, 100, 1, 1).selectExpr(*columns).write.saveAsTable("zeros")
    spark.range(0, 5, 1, 1).selectExpr("id AS k", "id + 4294967296 AS big").write.saveAsTable("big")
    latest = "SELECT *, row_number() OVER (PARTITION BY k, f ORDER BY id DESC) r FROM zeros"
    query = f"SELECT id FROM big JOIN ({latest}) USING (k) WHERE r = 1 AND cast(big AS int) >= 0"
    assert compare_outcomes(spark, query) == Joins()
