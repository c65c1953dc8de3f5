"""The rounds in which files get managed copies, or move to an emptier worker, while a node dies at each step.

No fault here destroys a disk unless the story says so, so the copies are counted on the disks themselves.
"""

import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa
from cluster import fingerprint
from errands import Errand
from nemesis import ROUNDS

SECOND_COPY, NO_LOSS, EVEN = "P187", "P188", "P189"


def wait_until(condition: Callable[[], Any], seconds: float) -> Any:
    """It looks often, since a step may be over in a fraction of a second."""
    deadline = time.monotonic() + seconds
    while not (holds := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return holds


def stored(it: Errand, version: str | None = None) -> dict[str, set[str]]:
    """The names of each worker's stored files, of one version or of all, with their folders."""

    def names(worker: str) -> set[str]:
        paths = [path for path in it.cluster.files(worker) if path.suffix == ".parquet"]
        return {
            f"{path.parts[-2]}/{path.name}" for path in paths if version in (None, path.parts[-2])
        }

    return {worker: names(worker) for worker in it.cluster.workers}


def are_apart(it: Errand, workers: list[str]) -> bool:
    return len({it.load.settings["racks"][worker] for worker in workers}) > 1


def strike(nemesis: Any, workers: list[str]) -> None:
    """Kills the leader or one of these workers for a moment, perhaps with all that it has not synced."""
    node = nemesis.rng.choice(
        [nemesis.find_leader() or workers[0], *nemesis.rng.choices(workers, k=2)]
    )
    with nemesis.rng.choice([nemesis.killed, nemesis.without_power])([node]):
        time.sleep(nemesis.rng.uniform(0.2, 2))


def nights_with_single_copies(nemesis: Any, it: Errand) -> None:
    table, files = it.table("scans"), dict[Path, tuple[str, pa.Table]]()

    def add(count: int) -> None:
        for _ in range(count):
            rows, owner = it.rows("scan", 25_000), it.rng.choice(it.cluster.workers)
            path = Path(owner, "files", it.name, f"{next(it.load.numbers)}.parquet")
            path.parent.mkdir(exist_ok=True)
            os.link(it.save(path.name, rows), path)
            files[path] = owner, rows

    def unsafe() -> list[str]:
        version = it.ask("P122", "describe", table)["version"]
        prints = {path: fingerprint(it.folder / path.name) for path in files}
        managed = it.cluster.holders(set(prints.values()), version)
        holders = {path: managed[prints[path]] + [files[path][0]] * path.exists() for path in files}
        return [path.name for path in files if not are_apart(it, holders[path])]

    def attach(step: Callable[[], object] | None) -> dict[str, Any]:
        with ThreadPoolExecutor() as pool:
            job = pool.submit(
                it.ask, SECOND_COPY, "attach", table, it.name, "--replicate", "--replace"
            )
            if step:
                wait_until(lambda: job.done() or step(), 30)
                strike(nemesis, it.cluster.workers)
            summary: dict[str, Any] = job.result()
        it.claim(SECOND_COPY, "the attached files that lack a second copy", unsafe(), [])
        return summary

    def has_stored(count: int) -> Callable[[], bool]:
        before = set[str]().union(*stored(it).values())
        return lambda: len(set[str]().union(*stored(it).values()) - before) >= count

    # A node dies as the files are listed, as the first are copied or linked, and as the last are.
    for new, landed in (6, 0), (6, 1), (6, 14), (0, 18):
        add(new)
        attach(has_stored(landed))
    nemesis.settle()
    add(1)
    gone = next(iter(files))
    gone.unlink()
    _, expired = files.pop(gone)
    night = attach(None)
    it.claim(SECOND_COPY, "the files that a night copies", night["replicated"]["copied_files"], 1)
    kept = night["left"]["kept"]["table"]
    it.claim(SECOND_COPY, "a file that has left its table", it.cat(SECOND_COPY, kept), expired)

    victim = it.rng.choice(it.cluster.workers)
    with nemesis.wiped([victim]):
        for path in [path for path, (owner, _) in files.items() if owner == victim]:
            path.unlink()
        truth = pa.concat_tables(rows for _, rows in files.values())
        it.claim(
            SECOND_COPY, "a replicated table without one machine", it.cat(SECOND_COPY, table), truth
        )
    strike(nemesis, it.cluster.workers)
    wait_until(lambda: not unsafe(), it.load.settings["settle_seconds"])
    it.claim(SECOND_COPY, "the attached files that were not repaired", unsafe(), [])


def a_worker_fills_up(nemesis: Any, it: Errand) -> None:
    table, newcomer = it.table("scans"), it.rng.choice(it.cluster.workers)
    parts = [it.rows("scan", 25_000) for _ in range(9 * len(it.cluster.workers))]
    for number, rows in enumerate(parts):
        it.save(f"scans/{number}.parquet", rows)
    with nemesis.killed([newcomer]):
        it.ask("P13", "load", table, it.folder / "scans")
        version = it.ask("P122", "describe", table)["version"]
        first = last = stored(it, version)
    names, short = set[str]().union(*first.values()), set[str]()

    def look() -> dict[str, set[str]]:
        """One look takes time, so a file counts where either of two looks has seen it."""
        nonlocal last
        before, last = last, stored(it, version)
        for name in names:
            if not are_apart(
                it, [worker for worker in last if name in last[worker] | before[worker]]
            ):
                short.add(name)
        return last

    def is_settled() -> bool:
        if sum(map(len, look().values())) != 2 * len(names):
            return False
        time.sleep(0.5)
        status = it.client.ask(["status"])[1]
        is_up = [worker["state"] == "up" for worker in status.get("workers", [])]
        return all(is_up) and status.get("balance", {}).get("state") == "settled"

    # A node dies once a copy has landed, once one has been deleted, and again.
    for is_landing in True, False, True, False:
        before = look()

        def changed(
            before: dict[str, set[str]] = before, is_landing: bool = is_landing
        ) -> list[str]:
            now = look()
            return [w for w in now if (now[w] - before[w] if is_landing else before[w] - now[w])]

        if workers := wait_until(changed, 15):
            strike(nemesis, workers)
    it.claim(EVEN, "whether rebalancing ended", bool(wait_until(is_settled, 180)), True)
    it.claim(EVEN, "whether an empty worker was given files", bool(last[newcomer]), True)
    it.claim(NO_LOSS, "the files that lacked a copy while they moved", sorted(short), [])
    it.claim(NO_LOSS, "a table that has moved", it.cat(NO_LOSS, table), pa.concat_tables(parts))


def play(story: Callable[[Any, Errand], None], nemesis: Any) -> None:
    """The other clients rest, so that every new file is the story's, and files move at full speed."""
    with nemesis.resting():
        Errand(nemesis.load, nemesis.workers).run(partial(story, nemesis))


ROUNDS["replication"] = partial(play, nights_with_single_copies), 1
ROUNDS["rebalancing"] = partial(play, a_worker_fills_up), 1
