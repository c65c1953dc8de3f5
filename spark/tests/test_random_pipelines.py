"""Random pipelines over large tables, with other settings than the defaults and killed executors.

A failure shows its pipeline. `LAZYJOIN_SPARK_SEEDS=17:18` replays that seed alone.
"""

import os
import random
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass

import psutil
import pyspark
import pytest
from pyspark.sql import DataFrame, SparkSession

from harness import (
    IS_LONG,
    counting,
    driver_host,
    executors,
    plugin_off,
    session,
    setting,
    table_formats,
    wait_for,
)

SEEDS = range(
    *map(int, os.environ.get("LAZYJOIN_SPARK_SEEDS", "0:60" if IS_LONG else "0:5").split(":"))
)
# Delta and Iceberg have no release for the newest Spark.
FORMATS = ["parquet", "delta", "iceberg"] if pyspark.__version__.startswith("4.1.") else ["parquet"]
EXECUTORS = 3
PHASES = ["never", "starting", "joining", "joined", "consuming"]

TABLES = {
    "facts": """
        SELECT id, if(id % 31 = 0, NULL, if(id % 9 = 0, 7, id * 7919 % 70000)) AS k,
               md5(string(id)) AS noise, timestamp_seconds(1800000000 + id) AS seen,
               if(id % 5 = 0, NULL, named_struct('n', id, 'tags', array('é', NULL))) AS record,
               date'2027-01-01' + int(id % 3) AS day
        FROM range(0, 250000, 1, 3)""",
    "dimensions": """
        SELECT id AS version, if(id % 37 = 0, NULL, id DIV 2) AS k, map(id % 3, id / 7) AS pairs,
               cast(id / 7 AS decimal(12, 2)) AS price, nullif(concat('a b/', id % 4), 'a b/0') AS city
        FROM range(0, 100000, 1, 2)""",
    "days": "SELECT date'2027-01-01' + int(id) AS day, id AS shift FROM range(0, 2, 1, 1)",
}
FILTERS = [
    "true",
    "true",
    "noise > '1'",
    "record.n % 7 > 0",
    "try_multiply(id, 99999999999999) > 9",
]
LATEST = """(SELECT * EXCEPT (rn) FROM
    (SELECT *, row_number() OVER (PARTITION BY k ORDER BY version DESC) rn FROM {}) WHERE rn = 1)"""
STEPS = {
    "none": lambda it: it,
    "sort": lambda it: it.orderBy("noise"),
    "repartition": lambda it: it.repartition(5),
    "cache": lambda it: it.cache(),
    "aggregate": lambda it: it.groupBy("day", "k").count(),
    "union": lambda it: it.union(it.where("k % 2 = 0")),
    "split": lambda it: DataFrame.union(*it.drop("pairs").randomSplit([0.8, 0.2], seed=1)),
}
SETTINGS = {
    "spark.sql.adaptive.enabled": False,
    "spark.sql.ansi.enabled": False,
    "spark.sql.codegen.wholeStage": False,
    "spark.sql.files.maxPartitionBytes": "1m",
    "spark.sql.parquet.enableVectorizedReader": False,
    "spark.sql.session.timeZone": "Asia/Kathmandu",
    "spark.sql.shuffle.partitions": 7,
    "spark.sql.sources.partitionOverwriteMode": "dynamic",
}
# Each of these keeps a write or a join in Spark, so they are chosen less often.
RARE_SETTINGS = {
    "spark.sql.caseSensitive": True,
    "spark.sql.files.maxRecordsPerFile": 50000,
    "spark.sql.optimizer.plannedWrite.enabled": False,
    "spark.sql.parquet.compression.codec": "gzip",
    "spark.sql.parquet.writeLegacyFormat": True,
}


def table_name(using: str, name: str) -> str:
    return f"ice.db.{name}" if using == "iceberg" else f"{name}_{using}"


@pytest.fixture(scope="module")
def spark(tmp_path_factory):
    folder = tmp_path_factory.mktemp("spark")
    settings = {"spark.lazyjoin.fallback": True, "spark.deploy.maxExecutorRetries": -1}
    # At this rate a join lasts long enough for a kill to meet it.
    settings["spark.lazyjoin.worker.options"] = "--bandwidth=24Mbit"
    settings |= table_formats(folder) if "delta" in FORMATS else {}
    with session(folder, f"local-cluster[{EXECUTORS},1,1024]", **settings) as spark:
        for using in FORMATS:
            for name, select in TABLES.items():
                spark.sql(f"CREATE TABLE {table_name(using, name)} USING {using} AS {select}")
        yield spark


@dataclass
class Pipeline:
    query: str
    step: str
    using: str | None
    """The format of the table that it writes, if it writes one."""
    is_partitioned: bool
    mode: str
    settings: dict[str, object]

    @staticmethod
    def choose(dice: random.Random) -> "Pipeline":
        facts, dimensions, days = (table_name(dice.choice(FORMATS), it) for it in TABLES)
        kind = dice.choice(["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
        right = dice.choice(["{}", "{}", LATEST]).format(dimensions)
        lookup = dice.choice(["", "", f"LEFT JOIN {days} USING (day)"])
        left = f"(SELECT * FROM {facts} WHERE {dice.choice(FILTERS)})"
        settings = {key: value for key, value in SETTINGS.items() if dice.random() < 0.4}
        settings |= {key: value for key, value in RARE_SETTINGS.items() if dice.random() < 0.05}
        return Pipeline(
            query=f"SELECT * FROM {left} {kind} JOIN {right} USING (k) {lookup}",
            step=dice.choice(["none", dice.choice(list(STEPS))]),
            using=dice.choice(FORMATS) if dice.random() < 0.8 else None,
            is_partitioned=dice.random() < 0.5,
            mode=dice.choice(["create", "append", "overwrite"]),
            settings=settings,
        )

    def prepare(self, spark: SparkSession, table: str) -> None:
        """An existing table has a row in a partition that gets more, and one in another."""
        if self.using and self.mode != "create":
            empty = STEPS[self.step](spark.sql(self.query)).limit(0)
            old = spark.sql("SELECT * FROM VALUES (date'2027-01-01'), (date'2020-01-01') AS t(day)")
            self.create(empty.unionByName(old, allowMissingColumns=True), table)

    def create(self, frame: DataFrame, table: str) -> None:
        writer = frame.write.format(self.using)
        (writer.partitionBy("day") if self.is_partitioned else writer).saveAsTable(table)

    def run(self, spark: SparkSession, table: str) -> tuple:
        """Returns the schema, and the count and checksum of the rows."""
        frame = result = STEPS[self.step](spark.sql(self.query))
        if self.using:
            if self.mode == "create":
                self.create(frame, table)
            else:
                writer = frame.select(spark.table(table).columns).write
                writer.insertInto(table, overwrite=self.mode == "overwrite")
            result = spark.table(table)
        totals = result.selectExpr("count(*)", "sum(hash(string(struct(*))))").collect()
        frame.unpersist()
        return result.schema, totals


def await_phase(spark: SparkSession, phase: str, run: Future, completed: int) -> bool:
    """Returns whether the run got there. `completed` counts the joins that came before it."""
    host, tracker = driver_host(spark), spark.sparkContext.statusTracker()

    def stages() -> list:
        return list(filter(None, map(tracker.getStageInfo, tracker.getActiveStageIds())))

    def is_command_running() -> bool:
        driver = psutil.Process(spark._jvm.ProcessHandle.current().pid())
        with suppress(psutil.NoSuchProcess):
            lines = (" ".join(it.cmdline()) for it in driver.children())
            return any(it.endswith(("-join.json", "-sql.json")) for it in lines)
        return False

    def is_joined() -> bool:
        return host.completed().getCount() > completed

    has_begun = {
        "never": lambda: False,
        "starting": lambda: not host.joins().isEmpty(),
        "joining": is_command_running,
        "joined": is_joined,
        "consuming": lambda: is_joined() and any(it.numCompletedTasks for it in stages()),
    }[phase]
    wait_for(lambda: run.done() or has_begun(), phase)
    return not run.done()


def test_random_pipelines_give_sparks_rows_and_tables(spark):
    tally = Counter()
    with counting(spark) as joins, ThreadPoolExecutor() as pool:
        for seed in SEEDS:
            dice = random.Random(seed)
            pipeline, phase = Pipeline.choose(dice), PHASES[seed % len(PHASES)]
            off, on = (table_name(pipeline.using or "none", f"{it}_{seed}") for it in ["off", "on"])
            wait_for(lambda: spark.sparkContext.defaultParallelism == EXECUTORS, "the executors")
            print(f"seed {seed}, {phase}: {pipeline}", flush=True)
            with setting(spark, **pipeline.settings), counting(spark) as own:
                with plugin_off(spark):
                    pipeline.prepare(spark, off)
                    pipeline.prepare(spark, on)
                    expected = pipeline.run(spark, off)
                completed = driver_host(spark).completed().getCount()
                run = pool.submit(pipeline.run, spark, on)
                if await_phase(spark, phase, run, completed):
                    # A kill may come at any moment of its phase.
                    wait([run], timeout=dice.choice([0, dice.random() / 2]))
                    tally[f"killed when {phase}"] += not run.done()
                    for process in list(executors(spark).values())[: dice.choice([1, 1, 2, 3])]:
                        with suppress(psutil.NoSuchProcess):
                            process.kill()
                assert run.result() == expected, f"seed {seed}"
            tally["handed over" if own.completed else "run by Spark"] += 1
            tally[f"{pipeline.using} written by workers"] += own.wrote_files
            for table in [off, on]:
                spark.sql(f"DROP TABLE IF EXISTS {table}")
    print(f"{len(SEEDS)} random pipelines: {joins}, {dict(+tally)}")
    assert tally["handed over"] >= len(SEEDS) // 2
