"""What happens to a running join when executors come and go, or its query is cancelled."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import lazyjoin
import psutil
import pytest

from harness import (
    Joins,
    compare,
    counting,
    executors,
    make_tables,
    plugin_off,
    session,
    standing_cluster,
    wait_for,
)

BINARY = os.environ["LAZYJOIN_BINARY"]
ROWS = 200_000
QUERY = """SELECT count(*), sum(hash(id, a.noise, b.noise)) FROM noise a JOIN noise b USING (id)"""
# The rows cannot be compressed, so at this rate a join takes many seconds on any machine.
SLOW = {"spark.lazyjoin.worker.options": "--bandwidth=4Mbit"}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("spark")


def prepare(spark, folder: Path):
    """Returns Spark's own answer to the query."""
    path = folder / "noise"
    frame = spark.range(0, ROWS, 1, 12).selectExpr("id", "unhex(md5(string(id))) AS noise")
    frame.write.mode("ignore").parquet(str(path))
    spark.read.parquet(str(path)).createOrReplaceTempView("noise")
    with plugin_off(spark):
        return spark.sql(QUERY).first()


def nodes(folder: Path, role: str = "") -> list[psutil.Process]:
    """The processes of lazyjoin that run from, or keep their files in, this test's folder."""
    commands = (
        (it, " ".join(it.info["cmdline"] or [])) for it in psutil.process_iter(["name", "cmdline"])
    )
    return [
        it
        for it, line in commands
        if it.info["name"] == "lazyjoin" and str(folder) in line and role in line
    ]


def local_paths(folder: Path, pattern: str) -> list[Path]:
    """Unlike `glob`, this does not raise if a folder is deleted while it looks."""
    listings = os.walk(folder / "local")
    paths = (Path(parent, name) for parent, folders, files in listings for name in folders + files)
    return [path for path in paths if path.match(pattern)]


def shown(spark, metric: str) -> int:
    """A metric of the latest query's LazyJoin node, from the store that the SQL tab draws on."""
    store = spark._jsparkSession.sharedState().statusStore()
    latest = store.executionsList().last()
    names = re.findall(rf"SQLPlanMetric\({metric},(\d+),", latest.metrics().toString())
    values = dict(
        re.findall(r"(\d+) -> ([\d,]*\d)", store.executionMetrics(latest.executionId()).toString())
    )
    return next((int(values[it].replace(",", "")) for it in names if it in values), 0)


def disturbed(spark, disturb: Callable[[], object]) -> Future:
    """Runs the query, and calls `disturb` when the UI shows its join to be partly done."""
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(lambda: spark.sql(QUERY).collect()[0])
        wait_for(lambda: answer.done() or 10 <= shown(spark, "percent done") < 100, "progress")
        assert not answer.done(), f"the join ended undisturbed, with {answer.result()}"
        disturb()
    return answer


def test_a_killed_or_decommissioned_executor_costs_no_row_and_leaves_nothing_behind(folder):
    settings = SLOW | {"spark.decommission.enabled": True, "spark.task.maxFailures": 1}
    with session(folder, "local-cluster[3,1,1024]", **settings) as spark:
        expected = prepare(spark, folder)
        wait_for(lambda: spark.sparkContext.defaultParallelism == 3, "the executors")

        def signal_one(number: signal.Signals):
            id, process = min(executors(spark).items())
            process.send_signal(number)
            wait_for(lambda: id not in executors(spark), "the executor to end")

        with counting(spark) as joins:
            assert disturbed(spark, lambda: signal_one(signal.SIGKILL)).result() == expected
            assert disturbed(spark, lambda: signal_one(signal.SIGPWR)).result() == expected
        assert joins == Joins(completed=2)
        wait_for(lambda: shown(spark, "number of output rows") == ROWS, "the UI")
        assert shown(spark, "percent done") == 100

        with pytest.raises(Exception, match="cancelled"):
            disturbed(spark, spark.sparkContext.cancelAllJobs).result()
        assert "cancelled" in states(folder)
        assert "running" not in states(folder)
        assert nodes(folder)
    wait_for(lambda: not nodes(folder), "the nodes to end")
    wait_for(lambda: not local_paths(folder, "lazyjoin*"), "their files to go")


def test_a_result_that_is_lost_while_it_is_read_is_made_again_and_no_row_comes_twice(
    folder, tmp_path
):
    # The JVM keeps the settings of its first session, so Spark's default of four tries is restated.
    settings = {"spark.sql.files.maxPartitionBytes": "256k", "spark.task.maxFailures": 4}
    with session(folder, "local-cluster[3,1,1024]", **settings) as spark:
        prepare(spark, folder)
        wait_for(lambda: spark.sparkContext.defaultParallelism == 3, "the executors")

        def read(rows):
            """The first task reads all of its rows, and the others stop after one until told to go on."""
            ids = [next(rows).id]
            try:
                (tmp_path / "first").mkdir()
            except FileExistsError:
                while not (tmp_path / "go").exists():
                    time.sleep(0.05)
            return [ids + [row.id for row in rows]]

        def has_one_finished() -> bool:
            tracker = spark.sparkContext.statusTracker()
            stages = [tracker.getStageInfo(it) for it in tracker.getActiveStageIds()]
            return any(it and "collect" in it.name and it.numCompletedTasks for it in stages)

        with counting(spark) as joins, ThreadPoolExecutor() as pool:
            rows = spark.sql("SELECT * FROM noise a JOIN noise b USING (id)").rdd
            answer = pool.submit(rows.mapPartitions(read).collect)
            try:
                wait_for(has_one_finished, "a task to finish")
                for process in [*executors(spark).values(), *nodes(folder, "hosted worker")]:
                    with suppress(psutil.NoSuchProcess):
                        process.kill()
            finally:
                (tmp_path / "go").touch()
            assert sorted(id for ids in answer.result() for id in ids) == list(range(ROWS))
        assert joins == Joins(completed=1)


def test_nothing_outlives_a_driver_that_is_killed_during_a_join(tmp_path):
    script = f"""
from test_executors import *
folder = Path("{tmp_path}")
with session(folder, "local-cluster[2,1,1024]", **SLOW) as spark:
    spark.conf.set("spark.lazyjoin.stallTimeout", "1h")
    prepare(spark, folder)
    wait_for(lambda: spark.sparkContext.defaultParallelism == len(executors(spark)) == 2, "executors")
    disturbed(spark, psutil.Process(spark._jvm.ProcessHandle.current().pid()).kill)
    os._exit(0)
"""
    subprocess.run([sys.executable, "-c", script], cwd=Path(__file__).parent, check=True)
    try:
        wait_for(lambda: not nodes(tmp_path), "every process of lazyjoin to end")
    finally:
        for process in nodes(tmp_path):
            process.kill()


def states(folder: Path) -> list[str]:
    """The state of each job, as the cluster inside Spark tells it."""
    address = next(
        it for it in nodes(folder, "hosted worker")[0].cmdline() if "--coordinators=" in it
    )
    keys = local_paths(folder, "keys")[0]
    jobs = subprocess.check_output([BINARY, "jobs", "--json", address, f"--keys={keys}"])
    return [job["state"] for job in json.loads(jobs)["jobs"]]


def test_dynamic_allocation_adds_workers_to_a_running_join(folder):
    settings = SLOW | {
        "spark.dynamicAllocation.enabled": True,
        "spark.dynamicAllocation.minExecutors": 2,
        "spark.dynamicAllocation.executorIdleTimeout": "1s",
        "spark.lazyjoin.worker.options": "--bandwidth=2Mbit",
    }
    with session(folder, "local-cluster[3,1,1024]", **settings) as spark:
        expected = prepare(spark, folder)
        spark.conf.set("spark.sql.files.maxPartitionBytes", "1m")

        def has_three_workers() -> bool:
            wait_for(lambda: len(executors(spark)) == 2, "idle executors to be released")
            with counting(spark) as joins:
                assert spark.sql(QUERY).first() == expected
            assert joins == Joins(completed=1)
            return wait_for(lambda: shown(spark, "number of workers"), "the UI") >= 3

        # On a busy machine, a new executor may take longer to start than one join lasts.
        wait_for(has_three_workers, "a third executor to take part")


def test_a_join_on_a_standing_cluster_leaves_no_table(tmp_path):
    (tmp_path / "warehouse").mkdir()
    with standing_cluster(tmp_path, "--workers=2", f"--shared={tmp_path}/warehouse") as settings:
        with session(tmp_path, "local[2]", **settings) as spark:
            make_tables(spark)
            query = "SELECT * FROM scans JOIN parcels USING (parcel_id)"
            assert compare(spark, query) == Joins(completed=1)
            assert not nodes(tmp_path, "hosted")
        assert lazyjoin.Client(*settings.values()).tables() == []
