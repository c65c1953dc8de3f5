"""What Spark may rely on in a result of many batches, which its own tasks read."""

import psutil
import pytest
from pyspark.sql import DataFrame

import awkward
from harness import (
    Joins,
    compare,
    counting,
    explain,
    session,
    setting,
    wait_for,
)

ROWS = 300_000
JOIN = "features JOIN labels USING (id)"


@pytest.fixture(scope="module")
def spark(tmp_path_factory):
    with session(tmp_path_factory.mktemp("spark"), "local[3]") as spark:
        spark.conf.set("spark.sql.autoBroadcastJoinThreshold", -1)
        spark.conf.set("spark.sql.files.maxPartitionBytes", "256k")
        ids = spark.range(0, ROWS, 1, 2)
        ids.selectExpr("id", "md5(string(id)) AS noise").write.saveAsTable("features")
        ids.selectExpr("id", f"id % {awkward.ROWS} AS label").write.saveAsTable("labels")
        values = awkward.frame(spark, 0).coalesce(1)
        nested = "struct(record, list, array(record), map(1, record)) AS nested"
        values = values.selectExpr("*", nested, "monotonically_increasing_id() AS label")
        values.write.saveAsTable("awkward")
        yield spark


@pytest.mark.parametrize("generates_code", [True, False])
def test_every_type_is_read_across_batches(spark, generates_code):
    query = "SELECT count(*), sum(hash(string(struct(*)))) FROM labels JOIN awkward USING (label)"
    with setting(spark, **{"spark.sql.codegen.wholeStage": generates_code}):
        assert compare(spark, query) == Joins(completed=1)


def test_spark_knows_that_a_segment_may_be_made_again_in_another_order(spark):
    with counting(spark) as joins:
        rows = spark.sql(f"SELECT * FROM {JOIN}")._jdf.javaRDD()
    assert joins == Joins(completed=1)
    # Spark never mixes two runs of a shuffle that has this level.
    assert rows.repartition(5).rdd().outputDeterministicLevel().toString() == "INDETERMINATE"


def test_a_result_outlives_the_supervisor_of_its_worker(spark):
    frame = spark.sql(f"SELECT id FROM {JOIN} WHERE label = 7")
    expected = sorted(frame.collect())
    driver = spark._jvm.ProcessHandle.current().pid()
    children = (it for it in psutil.process_iter(["ppid", "cmdline"]) if it.info["ppid"] == driver)
    (supervisor,) = (it for it in children if "worker" in (it.info["cmdline"] or []))
    supervisor.kill()
    wait_for(lambda: not supervisor.is_running(), "the supervisor to end")
    assert sorted(frame.collect()) == expected


def ids(frame: DataFrame) -> list[int]:
    return sorted(frame.select("id").toArrow()["id"].to_pylist())


def test_the_parts_of_a_random_split_have_every_row_once(spark):
    train, test = spark.sql(f"SELECT * FROM {JOIN}").randomSplit([0.8, 0.2], seed=1)
    both = ids(train) + ids(test)
    assert len(both) == len(set(both)) == ROWS


def test_a_limit_and_an_offset_or_a_tail_have_every_row_once(spark):
    joined = spark.sql(f"SELECT id FROM {JOIN} WHERE label = 7")
    first, rest = joined.limit(1000).collect(), joined.offset(1000).collect()
    assert len(set(first + rest)) == ROWS // awkward.ROWS
    assert joined._jdf.tail(len(rest))[0].getLong(0) == rest[0].id


def test_a_limit_and_pythons_tail_have_every_row_once(spark):
    joined = spark.sql(f"SELECT id FROM {JOIN} WHERE label = 7")
    count = ROWS // awkward.ROWS
    with counting(spark) as joins:
        both = joined.take(1000) + joined.tail(count - 1000)
    assert (len(set(both)), joins) == (count, Joins())


@pytest.mark.parametrize("is_adaptive", [True, False])
@pytest.mark.parametrize(("use", "grouping"), [("collect", ""), ("explain", "GROUP BY id")])
def test_a_frame_that_has_a_plan_gives_the_tail_that_take_leaves(spark, use, grouping, is_adaptive):
    count = ROWS // awkward.ROWS
    with setting(spark, **{"spark.sql.adaptive.enabled": is_adaptive}):
        joined = spark.sql(f"SELECT id FROM {JOIN} WHERE label = 7 {grouping}")
        getattr(joined, use)()
        assert "LazyJoin" in joined._jdf.queryExecution().executedPlan().toString()
        assert len(set(joined.take(1000) + joined.tail(count - 1000))) == count
        assert len(set(joined.collect())) == count


def test_show_prints_the_rows_that_take_gives(spark, capsys):
    joined = spark.sql(f"SELECT id FROM {JOIN} WHERE label = 7")
    with counting(spark) as joins:
        joined.show()
    shown = [int(it) for it in capsys.readouterr().out.split("|") if it.strip().isdigit()]
    assert (shown, joins) == ([row.id for row in joined.take(20)], Joins())


def test_a_join_is_handed_over_if_what_is_shown_of_it_depends_on_no_position(spark):
    joined = spark.sql(f"SELECT * FROM {JOIN}")
    with counting(spark) as joins:
        joined.selectExpr("max(noise)").show()
        joined.groupBy("label").count().orderBy("label").show()
        joined.groupBy("label").count().orderBy("label").tail(3)
        assert not joined.isEmpty()
    assert joins == Joins(completed=4)


def test_a_row_has_one_generated_id_throughout_a_query(spark):
    numbered = spark.sql(f"SELECT *, monotonically_increasing_id() AS n FROM {JOIN}")
    pairs = numbered.select("n", "id").join(numbered.selectExpr("n", "id AS other", "noise"), "n")
    assert pairs.selectExpr("count_if(id = other)", "max(noise)").first()[0] == ROWS


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT * FROM (SELECT * FROM {JOIN}) TABLESAMPLE (1 PERCENT) REPEATABLE (1)",
        f"SELECT * FROM {JOIN} WHERE rand(1) < 0.01",
        f"SELECT * FROM {JOIN} ORDER BY rand(1) LIMIT 9",
        f"SELECT * FROM {JOIN} DISTRIBUTE BY rand(1)",
        f"SELECT id, uuid() FROM {JOIN}",
        f"SELECT id, spark_partition_id() FROM {JOIN}",
        f"SELECT id, monotonically_increasing_id() FROM (SELECT * FROM {JOIN} ORDER BY noise)",
        f"SELECT id FROM labels EXCEPT (SELECT id FROM {JOIN} LIMIT 9)",
        f"SELECT id FROM {JOIN} LIMIT 9",
        f"SELECT id FROM {JOIN} LIMIT 9 OFFSET 9",
        f"SELECT (SELECT sum(id) FROM {JOIN} WHERE rand(1) < 0.5)",
    ],
)
def test_a_join_stays_in_spark_if_the_positions_of_its_rows_matter(spark, query):
    plan = explain(spark, query)
    assert "LazyJoin" not in plan, plan
    assert "depends on where it puts each row" in plan


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT * FROM {JOIN} ORDER BY noise LIMIT 9",
        f"SELECT max(noise) FROM {JOIN} LIMIT 9",
        f"SELECT max(id) FROM (SELECT id FROM {JOIN} ORDER BY noise LIMIT 9 OFFSET 9)",
        f"SELECT max(id) FROM {JOIN} UNION ALL SELECT rand(1)",
    ],
)
def test_a_join_is_handed_over_if_they_do_not(spark, query):
    with counting(spark) as joins:
        spark.sql(query).collect()
    assert joins == Joins(completed=1)


@pytest.mark.parametrize("generates_code", [True, False])
def test_a_function_may_meet_a_null_in_a_nested_value(spark, generates_code):
    sizes = f"SELECT id, {awkward.NESTED_NULLS} FROM range(10)"
    spark.sql(f"CREATE TABLE IF NOT EXISTS sizes USING parquet AS {sizes}")
    query = f"SELECT {awkward.USES_OF_NESTED_NULLS} FROM sizes JOIN labels USING (id)"
    with setting(spark, **{"spark.sql.codegen.wholeStage": generates_code}):
        assert compare(spark, query) == Joins(completed=1)


@pytest.mark.parametrize("form", ["TIMESTAMP_MICROS", "TIMESTAMP_MILLIS", "INT96"])
def test_a_legacy_timestamp_is_rebased_by_the_type_that_is_declared(spark, tmp_path, form):
    legacy = dict.fromkeys(["datetimeRebaseModeInWrite", "int96RebaseModeInWrite"], "LEGACY")
    legacy["outputTimestampType"] = form
    old = "SELECT 1L AS id, timestamp'1000-01-01' AS t, timestamp_ntz'1000-01-01' AS wall"
    with setting(spark, **{f"spark.sql.parquet.{key}": it for key, it in legacy.items()}):
        spark.sql(old).write.parquet(f"{tmp_path}/old")
    for kind in ["timestamp", "timestamp_ntz"]:
        declared = spark.read.schema(f"id long, t {kind}, wall {kind}")
        declared.parquet(f"{tmp_path}/old").createOrReplaceTempView("old")
        query = "SELECT t::STRING, wall::STRING FROM old JOIN labels USING (id)"
        assert compare(spark, query) == Joins(completed=1)
