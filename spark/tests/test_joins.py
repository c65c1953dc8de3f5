"""Which joins are handed over, and that they then give Spark's answers."""

import re

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyspark.errors import ArithmeticException

from harness import (
    Joins,
    compare,
    counting,
    explain,
    make_tables,
    plugin_off,
    rows,
    session,
    setting,
)

KINDS = ["INNER", "LEFT", "RIGHT", "FULL", "LEFT SEMI", "LEFT ANTI"]
ON = "scans s JOIN parcels p ON s.parcel_id = p.parcel_id"


@pytest.fixture(scope="module")
def spark(tmp_path_factory):
    with session(tmp_path_factory.mktemp("spark")) as spark:
        make_tables(spark)
        spark.sql("""
            CREATE TABLE odd (d double, name string COLLATE UTF8_LCASE, code char(4), span interval day,
                              parcel_id bigint) USING parquet""")
        spark.sql("INSERT INTO odd VALUES (-0.0, 'a', 'x', interval 1 day, 101)")
        spark.sql("INSERT INTO odd VALUES (0.0, 'A', 'x ', NULL, 102)")
        spark.sql("ALTER TABLE odd ADD COLUMN late int DEFAULT 7")
        spark.table("parcels").write.bucketBy(2, "parcel_id").saveAsTable("bucketed")
        spark.table("parcels").write.format("json").saveAsTable("text")
        yield spark


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    ("condition", "is_adaptive"),
    [("ON s.parcel_id = p.parcel_id", True), ("USING (parcel_id)", False)],
)
def test_every_kind_of_join_is_handed_over(spark, kind, condition, is_adaptive):
    query = f"SELECT * FROM scans s {kind} JOIN parcels p {condition}"
    with setting(spark, **{"spark.sql.adaptive.enabled": is_adaptive}):
        assert "LazyJoin" in explain(spark, query)
        assert compare(spark, query) == Joins(completed=1)


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT count(*) FROM {ON}",
        f"SELECT city, sum(price) FROM {ON} WHERE scan % 3 = 1 AND city LIKE 'Zü%2' GROUP BY city",
        f"SELECT scan, day FROM {ON} WHERE date_format(day, 'E') = 'Sat' AND details.grams > 600",
        f"SELECT scan FROM {ON} WHERE day > '2030-01-01'",
        "SELECT s.scan, p.note FROM scans s FULL JOIN parcels p ON s.parcel_id <=> p.parcel_id",
        "SELECT s.scan, p.note FROM scans s LEFT JOIN parcels p ON s.scan + 1 = p.parcel_id",
        "SELECT a.scan, b.scan FROM scans a JOIN scans b USING (parcel_id, day)",
        "SELECT p.note, s.details.tags FROM parcels p LEFT JOIN scans s USING (parcel_id)",
        "SELECT scan FROM scans WHERE parcel_id IN (SELECT parcel_id FROM parcels)",
    ],
)
def test_filters_projections_and_computed_keys_are_handed_over(spark, query):
    assert compare(spark, query) == Joins(completed=1)


@pytest.mark.parametrize(
    ("other", "added"),
    [
        ("scans b USING (day) WHERE b.scan = 7", "dynamicpruning"),
        ("parcels USING (parcel_id) WHERE price = 7", "might_contain"),
    ],
)
def test_sparks_runtime_filters_do_not_keep_a_join_in_spark(spark, other, added):
    query = f"SELECT a.seen FROM scans a JOIN {other}"
    threshold = "spark.sql.optimizer.runtime.bloomFilter.applicationSideScanSizeThreshold"
    with setting(spark, **{threshold: 0, "spark.sql.autoBroadcastJoinThreshold": -1}):
        assert added in spark.sql(query)._jdf.queryExecution().optimizedPlan().toString()
        assert "LazyJoin" in explain(spark, f"FORMATTED {query}")
        assert compare(spark, query) == Joins(completed=1)


@pytest.mark.parametrize("kind", KINDS)
def test_further_conditions_are_handed_over(spark, kind):
    on = "s.parcel_id = p.parcel_id AND (s.scan % 5 < p.price OR p.note IS NULL)"
    query = f"SELECT * FROM scans s {kind} JOIN parcels p ON {on}"
    assert compare(spark, query) == Joins(completed=1)


LATEST = """(SELECT *, row_number() OVER (PARTITION BY parcel_id ORDER BY details.grams, scan DESC) rn
             FROM scans)"""


@pytest.mark.parametrize(
    "query",
    [
        f"""SELECT scan, p.city, q.note, r.price FROM {ON} LEFT JOIN parcels q ON q.parcel_id = scan
            LEFT JOIN parcels r ON r.parcel_id = q.parcel_id + 1 AND r.price > p.price""",
        f"SELECT scan FROM {ON} LEFT ANTI JOIN parcels q ON q.parcel_id = scan + p.parcel_id",
        f"SELECT city, scan FROM parcels p LEFT JOIN {LATEST} s ON s.parcel_id = p.parcel_id AND rn = 1",
        f"SELECT city, scan FROM {LATEST} s JOIN parcels USING (parcel_id) WHERE rn <= 2 AND scan > 9",
    ],
)
def test_lookups_and_latest_rows_are_handed_over_with_their_join(spark, query, tmp_path):
    plan = explain(spark, query)
    assert not re.search("Window|HashJoin|SortMergeJoin", plan), plan
    assert compare(spark, query) == Joins(completed=1)
    with counting(spark) as joins:
        spark.sql(query).write.parquet(str(tmp_path / "out"))
    assert joins == Joins(completed=1, wrote_files=1)
    assert rows(spark.read.parquet(str(tmp_path / "out"))) == rows(spark.sql(query))


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    ("key", "kept", "further"),
    [
        ("note", "rn = 1", ""),
        ("parcel_id", "rn = 2", ""),
        ("parcel_id", "rn = 1 AND scan % 2 = 0", ""),
        ("parcel_id", "rn < 3", "AND scan > price"),
    ],
)
def test_latest_rows_are_handed_over_only_if_lazyjoin_takes_them(spark, kind, key, kept, further):
    numbered = f"SELECT *, row_number() OVER (PARTITION BY {key} ORDER BY scan) rn FROM scans"
    latest = f"(SELECT {key}, scan FROM ({numbered}) WHERE {kept}) s"
    on = f"s.{key} = p.{key} {further}"
    joins = compare(spark, f"SELECT * FROM parcels p {kind} JOIN {latest} ON {on}")
    if kind in ["INNER", "RIGHT"] or kept == "rn = 1":
        assert joins == Joins(completed=1)


def latest(table: str, order: str, kept: str = "rn = 1") -> str:
    numbered = (
        f"SELECT *, row_number() OVER (PARTITION BY parcel_id ORDER BY {order}) rn FROM {table}"
    )
    return f"(SELECT parcel_id, {order} FROM ({numbered}) WHERE {kept})"


@pytest.mark.parametrize(
    "tables",
    [
        *(
            f"{latest('scans', 'scan')} {it} JOIN {latest('parcels', 'note')} USING (parcel_id)"
            for it in KINDS
        ),
        f"""{latest("scans", "scan")} JOIN {latest("parcels", "note")} USING (parcel_id)
            JOIN parcels USING (parcel_id)""",
        f"scans s JOIN {latest('parcels', 'price')} p ON s.parcel_id = p.parcel_id AND scan > price",
        f"parcels p SEMI JOIN {latest('scans', 'scan')} s ON s.parcel_id = p.parcel_id + 1",
        """(SELECT * FROM parcels a FULL JOIN (SELECT note FROM parcels) b USING (note))
            JOIN scans USING (parcel_id)""",
    ],
)
def test_latest_rows_on_both_sides_or_a_large_lookup_need_no_second_stage(spark, tables):
    assert compare(spark, f"SELECT * FROM {tables}") == Joins(completed=1)


def test_a_join_may_be_cached_or_be_in_a_subquery(spark):
    count = f"(SELECT count(*) FROM {ON} WHERE scan > {{}})"
    query = f"SELECT id + {count.format(100)}, id + {count.format(300)} FROM range(2)"
    assert compare(spark, query).completed > 0
    cached = spark.sql(f"SELECT scan, city FROM {ON}").cache()
    with counting(spark) as joins:
        assert cached.count() == len(cached.collect()) > 0
    cached.unpersist()
    assert joins == Joins(completed=1)


def test_an_exchange_is_reused_only_for_the_same_join(spark):
    part = f"SELECT city, count(*) FROM {ON} WHERE scan > {{}} GROUP BY city"
    query = " UNION ALL ".join(part.format(limit) for limit in [100, 300, 100])
    assert compare(spark, query) == Joins(completed=2)


def test_a_result_is_read_again_without_a_second_join(spark):
    frame = spark.sql(f"SELECT scan, city FROM {ON}")
    with counting(spark) as joins:
        first = frame.collect()
        spark._jvm.System.gc()
        assert sorted(frame.collect()) == sorted(first)
    assert joins == Joins(completed=1)


@pytest.mark.parametrize(
    ("query", "reason", "settings"),
    [
        (
            f"SELECT * FROM {ON}",
            "minBytes is",
            {"spark.lazyjoin.minBytes": "1g", "spark.sql.autoBroadcastJoinThreshold": -1},
        ),
        (f"SELECT * FROM {ON}", "Spark broadcasts", {"spark.sql.autoBroadcastJoinThreshold": "1m"}),
        (f"SELECT /*+ BROADCAST(p) */ * FROM {ON}", "a hint asks", {}),
        (f"SELECT * FROM {ON}", "corrupt", {"spark.sql.files.ignoreCorruptFiles": True}),
        (f"SELECT * FROM {ON}", "in any case", {"spark.sql.caseSensitive": True}),
        (f"SELECT seen FROM {ON}", "shift", {"spark.sql.parquet.int96RebaseModeInRead": "LEGACY"}),
        (
            f"SELECT details FROM {ON}",
            "lacks its members",
            {"spark.sql.legacy.parquet.returnNullStructIfAllFieldsMissing": True},
        ),
        (f"SELECT * FROM {ON} AND hash(scan) < price", "may not mean exactly", {}),
        (f"SELECT * FROM {ON} WHERE upper(city) = 'ZÜRICH 1'", "may not mean exactly", {}),
        (f"SELECT * FROM {ON} WHERE hour(seen) = 0", "may not mean exactly", {}),
        (f"SELECT s._metadata.file_name FROM {ON}", "metadata column", {}),
        (f"SELECT * FROM {ON} WHERE scan > (SELECT min(price) FROM parcels)", "subquery", {}),
        ("SELECT * FROM scans WHERE scan NOT IN (SELECT parcel_id FROM parcels)", "equi-join", {}),
        ("SELECT * FROM scans JOIN bucketed USING (parcel_id)", "bucketed", {}),
        ("SELECT * FROM scans JOIN text USING (parcel_id)", "JSON files", {}),
        (
            "SELECT * FROM scans JOIN (SELECT DISTINCT parcel_id FROM parcels) USING (parcel_id)",
            "not a scan",
            {},
        ),
        (
            "SELECT one FROM scans LEFT JOIN (SELECT *, 1 AS one FROM parcels) USING (parcel_id)",
            "computed before",
            {},
        ),
        ("SELECT a.parcel_id FROM odd a JOIN odd b USING (d)", "join on a DOUBLE", {}),
        ("SELECT a.parcel_id FROM odd a JOIN odd b USING (name)", "collationkey", {}),
        ("SELECT a.parcel_id FROM odd a JOIN odd b USING (code)", "may not mean exactly", {}),
        ("SELECT span FROM odd JOIN parcels USING (parcel_id)", "does not carry span", {}),
        ("SELECT late FROM odd JOIN parcels USING (parcel_id)", "has a default", {}),
    ],
)
def test_explain_says_why_a_join_stays_in_spark(spark, query, reason, settings):
    with setting(spark, **settings):
        plan = explain(spark, query)
        with plugin_off(spark):
            assert operators(plan) == operators(explain(spark, query))
    assert "LazyJoin" not in plan, plan
    assert reason in plan.partition("stays in Spark, because")[2], plan


def operators(plan: str) -> str:
    """A physical plan without its ids, and without the plugin's reasons."""
    return re.sub(r"\d+", "", plan.partition("== Extended Information")[0])


def test_an_overflow_is_given_back_to_spark_which_wraps_or_throws(spark):
    query = f"SELECT scan FROM {ON} WHERE scan * 10000000 < 0"
    with setting(spark, **{"spark.lazyjoin.fallback": True, "spark.sql.ansi.enabled": False}):
        assert compare(spark, query) == Joins(given_back=1)
        with setting(spark, **{"spark.sql.ansi.enabled": True}), pytest.raises(ArithmeticException):
            rows(spark.sql(query))


def test_text_that_is_not_utf8_is_carried_as_it_is(spark):
    spark.sql("CREATE TABLE raw USING parquet AS SELECT 101L AS parcel_id, string(X'ff41') AS raw")
    query = "SELECT hex(raw), city FROM raw JOIN parcels USING (parcel_id)"
    assert compare(spark, query) == Joins(completed=1)


def test_files_may_lack_columns_and_have_odd_names(spark, tmp_path):
    folder = tmp_path / "é %41 #?"
    spark.sql("SELECT 101L AS `Parcel Id`, 'x' AS `a,b.c`").write.parquet(f"{folder}/k=a%2Fb")
    spark.sql("SELECT 102 AS `parcel id`").write.parquet(f"{folder}/k=__HIVE_DEFAULT_PARTITION__")
    schema = "`parcel id` bigint, `a,b.c` string, k string"
    spark.read.schema(schema).parquet(str(folder)).createOrReplaceTempView("evolved")
    query = "SELECT * FROM evolved JOIN parcels ON `parcel id` = parcel_id"
    assert compare(spark, query) == Joins(completed=1)


def test_nanoseconds_are_not_cut_to_fit_a_declared_timestamp(spark, tmp_path):
    times = pa.array([1000, 1001], pa.timestamp("ns", "UTC"))
    pq.write_table(pa.table({"at": times}), tmp_path / "fine.parquet")
    spark.read.schema("at timestamp").parquet(str(tmp_path)).createOrReplaceTempView("fine")
    with (
        setting(spark, **{"spark.lazyjoin.fallback": True}),
        counting(spark) as joins,
        pytest.raises(Exception, match="FAILED_READ_FILE"),
    ):
        rows(spark.sql("SELECT * FROM fine a JOIN fine b USING (at)"))
    assert joins == Joins(given_back=1)


def test_a_filter_on_a_variant_keeps_its_rows(spark):
    # As Spark 4.0 writes it, the file has a plain struct.
    with setting(spark, **{"spark.sql.parquet.variant.annotateLogicalType.enabled": False}):
        events = "SELECT id AS parcel_id, parse_json(to_json(struct(id))) AS event FROM range(200)"
        spark.sql(f"CREATE TABLE events USING parquet AS {events}")
    query = """SELECT city FROM events JOIN parcels USING (parcel_id)
               WHERE variant_get(event, '$.id', 'int') > 150"""
    with setting(spark, **{"spark.sql.variant.pushVariantIntoScan": True}):
        assert compare(spark, query) == Joins()
        assert rows(spark.sql(query))
