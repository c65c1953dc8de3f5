"""Jobs that advance slowly or not at all, behind repairs, beside inserts or under leaders that keep changing."""

import random
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from cases_disks import disk, on_a_disk, stored
from rig import (
    BINARY,
    PATIENTLY,
    Missed,
    Nodes,
    awaited,
    case,
    cluster,
    end,
    known_issue,
    preloading,
    until,
    write,
)

UNDER_LEADERS = ("--stall-timeout=8s", "--json")


def write_noise(folder: str, files: int, rows: int) -> None:
    """Each row has 1 kB."""
    for number in range(files):
        pad = [random.randbytes(1000) for _ in range(rows)]
        write(f"{folder}/{number}.parquet", k=range(rows), pad=pad)


def stored_bytes(name: str) -> int:
    """With those of files that are still arriving, and each hard link counted once."""
    sizes = {}
    with suppress(FileNotFoundError):
        for file in Path(name, "data").rglob("*"):
            with suppress(FileNotFoundError):
                about = file.stat()
                sizes[about.st_ino] = about.st_size
    return sum(sizes.values())


def outlasts_leaders(
    nodes: Nodes, job: subprocess.Popen[str], gain: Callable[[], int]
) -> str | None:
    """Each leader lasts for 3 s, and then until the job has gained something under it."""
    for _ in range(12):
        nodes.leader()
        before = gain()
        time.sleep(3)
        awaited(lambda old=before: job.poll() is not None or gain() > old)
        if job.poll() is not None:
            break
        nodes.kill("c0")
        nodes.start("c0")
    ended = end(job)
    if ended.code and "none got further" not in ended.error:
        raise Missed(f"the job {ended}")
    return f"though it gained under each leader, the job {ended}" if ended.code else None


@case
@known_issue("B1020", "though it gained", is_a_race=True)
def an_append_that_loses_a_holder_of_its_links_outlasts_leaders_while_it_copies() -> str | None:
    write_noise("rows", files=80, rows=100)
    with cluster(2) as nodes:
        nodes.kill(*nodes.workers)
        on_a_disk(nodes, *nodes.workers)
        nodes.must("load", "t", "rows")
        for name in nodes.workers:
            disk(name).set_rate(5e5)
        insert = nodes.begin("sql", "INSERT INTO t (k) VALUES (-1)", *UNDER_LEADERS)
        awaited(lambda: insert.poll() is not None or len(stored("w1")) > 160)
        time.sleep(2)
        nodes.kill("w1")
        disk("w0").set_rate(0)
        nodes.start("w2", "--bandwidth=1Mbit")
        return outlasts_leaders(nodes, insert, lambda: len(stored("w2")))


@case
def an_unchanged_refresh_waits_for_a_repair_that_is_queued_behind_others() -> str | None:
    """A worker takes 16 copies at once, and seven workers have 21 repairs under way."""
    write_noise("big", files=18, rows=1000)
    write("small/0.parquet", k=[0])
    refresh = ["join", "small", "small", "--on=k", "--into=t", "--refresh"]
    with cluster(7, worker_flags=lambda name: ["--rack", "a" if name < "w6" else "b"]) as nodes:
        nodes.must("load", "small", "small")
        # Repairs begin in the order of their versions, which are drawn at random.
        while True:
            nodes.must("load", "big", "big", "--replace")
            nodes.must(*refresh)
            if nodes.tables()["big"]["version"] < nodes.tables()["t"]["version"]:
                break
            nodes.must("drop", "t")
        nodes.take_down("w6")
        nodes.add("w7", flags=("--rack=b", "--bandwidth=4Mbit"))
        awaited(lambda: stored_bytes("w7") > 1e6)
        before = stored_bytes("w7")
        ended = nodes.outcome(*refresh, "--stall-timeout=10s")
        if ended.code and stored_bytes("w7") < before + 1e6:
            raise Missed("the repairs did not advance")
        return f"behind repairs that advance, the refresh {ended}" if ended.code else None


@case
def an_attach_outlasts_leaders_while_its_one_copy_arrives() -> str | None:
    write_noise("w0/input/rows", files=1, rows=14_000)
    with cluster(2, worker_flags=lambda name: ["--bandwidth=1Mbit"]) as nodes:
        attach = nodes.begin("attach", "t", "rows", "--replicate", *UNDER_LEADERS)
        return outlasts_leaders(nodes, attach, lambda: stored_bytes("w1"))


@case
@known_issue("B1023", "dropped or replaced", is_a_race=True)
def a_readers_export_of_equal_files_ends_beside_inserts() -> str | None:
    write_noise("rows", files=1, rows=200)
    for number in range(1, 40):
        shutil.copy("rows/0.parquet", f"rows/{number}.parquet")
    with cluster(3, worker_flags=lambda name: ["--bandwidth=8Mbit"]) as nodes:
        nodes.must("load", "t", "rows")
        Path("reader").mkdir()
        for name in ("ca.crt", "reader.crt", "reader.key"):
            shutil.copy(f"keys/{name}", "reader")
        flags = ["--coordinators", nodes.address("c0"), "--keys=reader", "--json", *PATIENTLY]
        words = [BINARY, "export", "t", "out", *flags]
        export = subprocess.Popen(
            words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        while export.poll() is None:
            nodes.must("sql", "INSERT INTO t (k) VALUES (-1)")
            time.sleep(0.5)
        ended = end(export)
        return f"the export {ended}" if ended.code else None


@case
@known_issue("B1024", "has not ended", is_a_race=True)
def a_join_whose_copies_are_all_spoiled_fails_though_its_leaders_keep_changing() -> str | None:
    write_noise("rows", files=4, rows=50)
    with cluster(2) as nodes:
        nodes.must("load", "t", "rows")
        nodes.kill("w1")
        nodes.add("w1", env=preloading("faults.c", SPOILED_FILES=10**9))
        join = nodes.begin("sql", "FROM t", "--into=out", "--stall-timeout=8s", "--json")
        for _ in range(11):
            nodes.leader()
            if until(lambda: join.poll() is not None, 4.5):
                ended = end(join)
                return None if ended.code in (1, 3) else f"the join {ended}"
            nodes.kill("c0")
            nodes.start("c0")
        join.kill()
        join.wait()
        return "after 49 s under leaders, a join with a stall timeout of 8 s has not ended"
