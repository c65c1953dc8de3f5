"""A cluster that was only paused, and a copy of it that was restored meanwhile on another network."""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from rig import Nodes, case, cluster, must, run, until, write

ROWS = 3_000_000


def join_into(lake, table_format):
    return ["join", "left", "right", "--on", "k", "--into", f"file://{lake}/out", "--format", table_format, "--job-id", "night"]


def finish_on_the_copy(net, lake, table_format):
    nodes = Nodes(3, 1)
    nodes.net = net
    nodes.flags[1] = nodes.address("c0")
    try:
        nodes.start("c0")
        for name in nodes.workers:
            nodes.start(name, "--shared", lake)
        must(nodes.ask(*join_into(lake, table_format)))
        until(lambda: not list(Path(lake).rglob("_staging/index-*")), 20)
    finally:
        nodes.kill(*list(nodes.processes))


def wake_the_original(table_format):
    lake = Path("lake").absolute()
    lake.mkdir()
    Path("original").mkdir()
    os.chdir("original")
    for table in ["left", "right"]:
        write(f"{table}/a.parquet", k=range(ROWS), **{table: range(ROWS)})
    with cluster(3, worker_flags=lambda _: ["--shared", lake]) as nodes:
        for table in ["left", "right"]:
            must(nodes.ask("load", table, table))
        join = nodes.begin(*join_into(lake, table_format))
        while join.poll() is None and not list(lake.rglob("_staging/index-*")):
            time.sleep(0.002)
        for name in nodes.processes:
            nodes.pause(name)
        if list(lake.rglob("_delta_log/0*.json")) + list(lake.rglob("*.metadata.json")):
            raise RuntimeError("the join had committed before the backup")
        shutil.copytree(".", "../copy")
        script = [sys.executable, __file__, nodes.net, lake, table_format]
        subprocess.run(["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "-", *script], cwd="../copy", check=True)
        read = lambda into: run("join", lake / "out", "right", "--on", "k", "--how", "semi", "--into", into)
        must(read("before"))
        for name in nodes.processes:
            nodes.resume(name)
        join.communicate()
        time.sleep(8)
        after = read("after")
        if after.returncode or f"{ROWS:,} rows" not in after.stdout:
            return f"the table that the copy committed is lost: {after.stderr[-200:]}"
        if join.returncode:
            return f"the original exited with {join.returncode}, although the table has its job"


@case
def a_cluster_that_wakes_keeps_the_delta_table_that_its_restored_copy_committed():
    return wake_the_original("delta")


@case
def a_cluster_that_wakes_keeps_the_iceberg_table_that_its_restored_copy_committed_in_namespaces():
    return wake_the_original("iceberg")


if __name__ == "__main__":
    finish_on_the_copy(*sys.argv[1:])
