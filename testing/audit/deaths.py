"""Holders of a job's files die before it ends, and its copies are counted on the disks.

The dead keep their disks and return afterwards, so no other table loses a copy.
"""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack
from math import inf
from typing import Any

from errands import Errand
from history import History, Violation

NOTICE_SECONDS = 2  # For the leader to see that a connection has closed.
CONFIRMING_SECONDS = 8  # From a commit to its reply. Witnesses are waited for during five of them.


class Disks:
    """Watches for stored files. A copy's time is the last at which it was not yet there."""

    def __init__(self, it: Errand) -> None:
        self.it, self.looked = it, 0.0
        self.versions: dict[str, dict[str, dict[str, float]]] = defaultdict(dict)

    def look(self) -> None:
        now = self.it.load.record.now()
        for worker in self.it.cluster.workers:
            for path in self.it.cluster.files(worker):
                if path.suffix == ".parquet" and path.parts[-3] == "store":
                    copies = self.versions[path.parts[-2]].setdefault(path.name, {})
                    copies.setdefault(worker, self.looked)
        self.looked = now

    def watch(self, job: Future[Any]) -> None:
        while wait([job], 0.05).not_done:
            self.look()
        self.look()

    def holders(self, versions: set[str]) -> set[str]:
        files = [copies for name in versions for copies in list(self.versions[name].values())]
        return {worker for copies in files for worker in list(copies)}


def a_job(it: Errand, kind: str, table: str) -> list[str]:
    """The files differ in size, so that some are stored long before others."""
    for number, rows in enumerate([20_000, 25_000, 35_000]):
        it.save(f"scans/{number}.parquet", it.rows("scan", rows))
    if kind == "load":
        return ["load", table, str(it.folder / "scans")]
    it.ask("P13", "load", it.table("scans"), it.folder / "scans")
    words = ["join", it.table("scans"), it.upload("parcels", it.parcels), "--on", "id"]
    return [*words, "--into", table, *["--refresh"] * (kind == "refresh")]


def dying_holders(nemesis: Any, kind: str, it: Errand) -> None:
    """One or two die, but two workers stay. A refresh has run before, so its holders can die before it begins."""
    table, disks, record = it.table("result"), Disks(it), it.load.record
    words, kept = a_job(it, kind, table), set()
    if kind == "refresh":
        it.ask("P178", *words)
        kept = {it.ask("P122", "describe", table)["version"]}
    disks.look()
    others, deaths = set(disks.versions) - kept, dict[str, float]()
    count = min(it.rng.choice([1, 2, 2, 2]), len(it.cluster.workers) - 2)
    words += ["--job-id", it.name, *it.client.patience]

    def run() -> dict[str, Any]:
        time.sleep(it.rng.uniform(1, 6) * bool(kept))
        began, codes = record.now(), [0] if count == 1 else [0, 1, 3]
        code = it.client.ask(words, errand=it.name, expected=("P37", codes))[0]
        return {"began": began, "ended": record.now(), "code": code}

    with ExitStack() as faults, ThreadPoolExecutor() as pool:
        # An upload then takes seconds, and so does each copy that must be made again.
        faults.enter_context(nemesis.slowed(["operator"], (1, 0.09)))
        uplink = 1 / it.load.settings["worker_mbit"]
        faults.enter_context(nemesis.slowed(it.cluster.workers, (1, uplink)))
        job = pool.submit(run)
        watcher = pool.submit(disks.watch, job)
        while len(deaths) < count and wait([job], 0.02).not_done:
            if holders := disks.holders(set(disks.versions) - others) - set(deaths):
                victim = it.rng.choice(sorted(holders))
                faults.enter_context(nemesis.killed([victim]))
                deaths[victim] = record.now()
                wait([job], it.rng.uniform(0, 10))
        watcher.result()
    nemesis.settle()
    if job.result()["code"] == 0:
        version, lasting = it.ask("P122", "describe", table)["version"], Disks(it)
        lasting.look()
        files = {name: disks.versions[version].get(name, {}) for name in lasting.versions[version]}
        it.claim("P27", "whether a table has files on the disks", bool(files), True)
        record.add("census", kind=kind, **job.result(), deaths=deaths, files=files)


def censuses(history: History, judged: Counter[str]) -> Iterator[Violation]:
    """At some moment at which a job can have committed, each of its files must have been on living workers in two racks."""

    def is_safe(census: Any, moment: float) -> bool:
        def living(copies: dict[str, float]) -> list[str]:
            ends = {worker: census.deaths.get(worker, inf) + NOTICE_SECONDS for worker in copies}
            return [worker for worker, stored in copies.items() if stored <= moment < ends[worker]]

        return all(len(history.places("racks", living(it))) > 1 for it in census.files.values())

    for census in history.events["census"]:
        judged["commits whose copies were counted on the disks"] += 1
        earliest = max(census.began, census.ended - CONFIRMING_SECONDS)
        stored = [moment for copies in census.files.values() for moment in copies.values()]
        moments = [earliest, *(moment for moment in stored if earliest < moment <= census.ended)]
        if not any(is_safe(census, moment) for moment in moments):
            sentence = f"A {census.kind} succeeded, though a file lacked two living holders."
            yield Violation("P27", sentence, [census])
