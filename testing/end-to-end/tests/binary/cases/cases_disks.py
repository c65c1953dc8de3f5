"""Jobs beside disks that are slow, full, hanging or wrong, while other workers are sound."""

import os
import random
import re
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
from rig import (
    PATIENTLY,
    Missed,
    Nodes,
    awaited,
    case,
    cluster,
    end,
    known_issue,
    preloading,
    stall_timeout,
    unless,
    write,
)

sys.path.append(str(Path(__file__).resolve().parents[4] / "audit"))
from disk import SHIM, WORD, Disk  # noqa: E402

JOIN = ["join", "big", "small", "--on=k", "--into=out"]
# The places of the counts of bytes in `struct meter`.
READ, WRITTEN = 4, 6


def disk(name: str) -> Any:
    own = Disk(Path(name).absolute())
    own.unsynced = Path(f"{name}.unsynced").absolute()
    return own


def on_a_disk(nodes: Nodes, *names: str) -> None:
    """Starts workers whose disks `disk` controls."""
    for name in names:
        disk(name).install()
        flags = ("--data", os.path.abspath(f"{name}/data"), *nodes.node_flags[name])
        nodes.start(name, *flags, env=preloading(str(SHIM)))
    nodes.wait_until_seen("up", *names)


def metered(name: str, word: int) -> int:
    return int(WORD.unpack_from(Path(name, "meter").read_bytes(), word * WORD.size)[0])


def stored(name: str) -> dict[str, os.stat_result]:
    """By the files' names. A surplus copy may be trimmed at any moment."""
    found = {}
    for file in sorted(Path(name).glob("data/store/*/*.parquet")):
        with suppress(FileNotFoundError):
            found[file.name] = file.stat()
    return found


def land(nodes: Nodes, number: int, rows: int) -> None:
    """A file of `big`, on every worker. Its rows have 100 bytes."""
    noise = np.random.default_rng(number)
    write("file", k=np.arange(rows) % 1000, pad=[noise.bytes(96) for _ in range(rows)])
    for name in nodes.workers:
        Path(name, "input/big").mkdir(exist_ok=True)
        os.link("file", f"{name}/input/big/{number}.parquet")
    os.remove("file")


@contextmanager
def joinable(workers: int, rows: int) -> Iterator[Nodes]:
    """`big` has six files of so many rows."""
    write("small/0.parquet", k=range(1000), label=range(1000))
    with cluster(workers) as nodes:
        nodes.kill(*nodes.workers)
        on_a_disk(nodes, *nodes.workers)
        for number in range(6):
            land(nodes, number, rows)
        nodes.must("attach", "big", "big")
        nodes.must("load", "small", "small")
        yield nodes


@case
def an_insert_commits_though_both_holders_of_a_file_are_full() -> str | None:
    write("rows/0.parquet", k=range(1000))
    with cluster(2) as nodes:
        nodes.kill(*nodes.workers)
        on_a_disk(nodes, *nodes.workers)
        nodes.must("load", "t", "rows")
        nodes.add("w2", "w3", "w4", "w5")
        nodes.must("load", "later", "rows")
        for name in nodes.workers:
            disk(name).set_health("full")
        nodes.must("sql", "FROM t", "--into=copy")
        insert = nodes.outcome("sql", "INSERT INTO t VALUES (-1)", stall_timeout(15))
        return unless(insert.code == 0, f"the insert {insert}")


@case
def an_insert_commits_beside_a_full_holder_and_one_that_no_peer_reaches() -> str | None:
    write("rows/0.parquet", k=range(1000))
    with cluster(2) as nodes:
        nodes.kill("w0")
        on_a_disk(nodes, "w0")
        nodes.must("load", "t", "rows")
        nodes.add("w2", "w3", "w4", env=preloading("faults.c", CUT="cut"))
        nodes.must("load", "later", "rows")
        disk("w0").set_health("full")
        Path("cut").write_text(nodes.address("w1").partition(":")[0])
        insert = nodes.outcome("sql", "INSERT INTO t VALUES (-1)")
        return unless(insert.code == 0, f"the insert {insert}")


@case
def a_slow_disk_gets_the_copies_that_another_keeps_spoiling() -> str | None:
    with joinable(3, rows=10_000) as nodes:
        nodes.kill("w1")
        nodes.add("w1", env=preloading("faults.c", SPOILED_FILES=10**9))
        disk("w2").set_rate(1e6)
        join = nodes.begin(*JOIN, stall_timeout(10), "--json")

        def spoiled() -> int:
            return Path("w1.log").read_text().count("is damaged")

        awaited(lambda: join.poll() is not None or spoiled() > 300)
        if join.poll() is None:
            return f"the join has sent {spoiled()} files to be spoiled, and goes on"
        ended = end(join)
        return unless(ended.code == 0, f"the join {ended}")


@case
def a_refresh_commits_though_two_disks_each_hang_on_one_file() -> str | None:
    with joinable(5, rows=45_000) as nodes:
        nodes.must(*JOIN, "--refresh")
        nodes.kill(*nodes.workers)
        for name, other in ("w0", "w1"), ("w1", "w0"):
            if not (own := sorted(stored(name).keys() - stored(other).keys())):
                raise Missed("the two workers share every file")
            hanging = preloading("faults.c", HUNG_INODE=stored(name)[own[len(own) // 2]].st_ino)
            nodes.start(name, "--bandwidth=3Mbit", env=hanging)
        nodes.add("w2", "w3", "w4", flags=("--bandwidth=3Mbit",))
        nodes.wait_for(5)
        refresh = nodes.outcome(*JOIN, "--refresh", stall_timeout(15))
        return unless(refresh.code == 0, f"the refresh {refresh}")


@case
@known_issue("B699", "the slow disk", is_a_race=True)
def the_last_copies_on_a_very_slow_disk_are_sent_before_it_reads_back_the_rest() -> str | None:
    with joinable(4, rows=30_000) as nodes:
        nodes.must(*JOIN, "--refresh")
        land(nodes, 6, rows=10_000)
        nodes.must("attach", "big", "big", "--replace")
        lost = stored("w2")
        last = sum(file.st_size for name, file in stored("w1").items() if name in lost)
        for name in nodes.workers:
            disk(name).set_rate(1e5 if name == "w1" else 3e6)
        before, refresh = metered("w1", READ), nodes.begin(*JOIN, "--refresh", "--json")
        time.sleep(4.8)
        nodes.kill("w2")
        awaited(lambda: refresh.poll() is not None or metered("w1", READ) - before > 2.5 * last)
        if refresh.poll() is None:
            return f"the slow disk has read 2.5 times the {last} bytes that only it holds"
        ended = end(refresh)
        return unless(ended.code == 0, f"beside the slow disk, the refresh {ended}")


@case
@known_issue("B715", "the slow disk has read", is_a_race=True)
def a_partitioned_result_is_not_written_again_by_a_disk_that_has_turned_slow() -> str | None:
    query = "SELECT *, k % 5 AS day FROM big JOIN small USING (k)"
    with joinable(5, rows=100_000) as nodes:
        ended = Path("c0.log").read_text().count("a job has ended")
        job = nodes.begin("sql", query, "--into=out", "--partition-by=day", "--json")
        while job.poll() is None and Path("c0.log").read_text().count("a job has ended") == ended:
            time.sleep(0.005)
        disk("w3").set_rate(5e5)
        before = metered("w3", READ)
        awaited(lambda: job.poll() is not None or metered("w3", READ) - before > 6e6)
        if job.poll() is None:
            return "the slow disk has read 6 MB, though each of its files has another holder"
        end(job).must()
    return None


@case
@known_issue("B716", "the slow disk read", is_a_race=True)
def a_refresh_that_trusts_recent_reads_does_not_wait_for_a_slow_disk() -> str | None:
    with joinable(5, rows=50_000) as nodes:
        nodes.must(*JOIN, "--refresh")
        land(nodes, 6, rows=1000)
        nodes.must("attach", "big", "big", "--replace")
        # A worker reads all its files 10 s after its start. That reading too must grow old.
        time.sleep(32)
        held = sum(file.st_size for file in stored("w3").values())
        disk("w3").set_rate(held / 10)
        before = metered("w3", READ)
        nodes.must(*JOIN, "--refresh", "--trust-reads-within=15s")
        read = metered("w3", READ) - before
        return unless(read < 0.9 * held, f"the slow disk read {read} bytes, and holds {held}")


@case
def a_burst_of_appends_to_one_table_does_not_fail_a_load_of_another() -> str | None:
    write("rows/0.parquet", k=[1])
    with cluster(3, 3, env=preloading("faults.c", SYNC_MICROS=100_000)) as nodes:
        nodes.must("load", "one", "rows")
        appends = [nodes.begin("sql", "FROM one", "--into=busy", "--append") for _ in range(50)]

        def commits() -> int:
            """A clock that a busy machine slows as it does the load. The end of a stage has a name."""
            logs = (Path(f"{it}.log").read_text() for it in nodes.coordinators)
            return sum(len(re.findall(r"a job has ended job=\w+\n", it)) for it in logs)

        while any(append.poll() is None for append in appends):
            before = commits()
            load = nodes.outcome("load", "other", "rows", "--replace", *PATIENTLY)
            if load.code or commits() - before > 16:
                return f"a load {load}, after {commits() - before} commits"
        return unless(commits() >= len(appends), f"the logs show only {commits()} commits")


@case
def a_load_of_two_files_does_not_wait_for_one_slow_disk() -> str | None:
    for number in range(2):
        write(f"rows/{number}.parquet", pad=[random.randbytes(1000) for _ in range(10_000)])
    with cluster(3) as nodes:
        nodes.kill("w0")
        on_a_disk(nodes, "w0")
        disk("w0").set_rate(2e5)
        load = nodes.begin("load", "t", "rows", "--json")
        awaited(lambda: load.poll() is not None or metered("w0", WRITTEN) > 5e6)
        if load.poll() is None:
            return "the slow disk has written 5 MB of a load that two sound workers could take"
        end(load).must()
    return None
