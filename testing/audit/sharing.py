"""Long joins: some that outlive their workers and coordinators, and some that compete."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event
from typing import Any

from errands import CutShort, Errand
from places import Place, an_input


@contextmanager
def ephemeral_workers(nemesis: Any) -> Iterator[None]:
    """They come and go all the while, which excuses no failed join. In the end all vanish."""
    cluster, rng, over = nemesis.cluster, nemesis.rng, Event()

    def live(name: str) -> None:
        cluster.start(name)
        while not over.wait(rng.uniform(3, 20)):
            faults = [nemesis.killed, nemesis.killed, nemesis.drained, nemesis.paused, nemesis.cut]
            with rng.choice(faults)([name]):
                if name not in cluster.processes and rng.random() < 0.7:
                    cluster.replace_disk(name, None)
                over.wait(rng.choice([1, 5, 15, 30]))
        cluster.stop([name])
        cluster.replace_disk(name, None)

    def listed() -> list[str]:
        workers = nemesis.operator.ask(["status"])[1].get("workers")
        return [it["address"] for it in workers if it["ephemeral"]] if workers else ["no answer"]

    with ThreadPoolExecutor() as pool:
        lives = pool.map(live, cluster.ephemeral)
        try:
            yield
        finally:
            over.set()
        with nemesis.fault("vanish", cluster.ephemeral):
            list(lives)
    deadline = time.monotonic() + 30
    while (left := listed()) and time.monotonic() < deadline:
        time.sleep(1)
    what = "the ephemeral workers that are listed 30 s after their end"
    nemesis.record.add("claim", promise="P182", what=what, found=left, truth=[])


def a_large_join(it: Errand) -> tuple[list[str], Any]:
    """Its words and its rows."""
    scans, how = it.rows("scan", 250_000), it.rng.choice(["inner", "left", "full"])
    spread = "SELECT * REPLACE (id * 10 + {} % 10 AS id) FROM t"
    scans = it.sql(spread.format("scan"), t=scans)
    parcels = it.sql(spread.format("parcel"), t=it.rows("parcel", 80_000, day=False))
    inputs = an_input(it, "scans", scans, 12), an_input(it, "parcels", parcels)
    truth = it.sql(f"FROM l {how} JOIN r USING (id)", l=scans, r=parcels)
    return ["join", *inputs, "--on", "id", "--how", how], truth


def must_commit(it: Errand, promise: str, job: str, *words: str) -> None:
    asked = [*words, "--job-id", f"{it.name}-{job}"]
    if it.client.ask(asked, errand=it.name, expected=(promise, [0]))[0] != 0:
        raise CutShort


def appends_that_outlive_their_nodes(it: Errand) -> None:
    (words, truth), place = a_large_join(it), Place(it, it.rng.choice(["delta", "iceberg"]))
    for job in "first", "second":
        must_commit(it, "P181", job, *words, *place.words, "--append", "--stall-timeout=60s")
    time.sleep(5)  # Leftovers are deleted meanwhile, and no published file may be.
    twice = it.sql("FROM t UNION ALL FROM t", t=truth)
    it.claim("P181", "a table to which two long joins appended", place.read("P181"), twice)


def a_backfill_among_urgent_joins(it: Errand) -> None:
    """Urgent joins follow each other for over three stall timeouts. `check.priorities` judges the progress."""
    words, truth = a_large_join(it)
    words += [*it.client.patience, "--replace", "--priority"]
    places, deadline, running = [Place(it) for _ in range(3)], time.monotonic() + 70, {0: "low"}

    def urge(number: int) -> None:
        while number not in running or (time.monotonic() < deadline and not backfill.done()):
            running[number] = f"high{next(it.load.numbers)}"
            must_commit(it, "P183", running[number], *words, "high", *places[number].words)

    with ThreadPoolExecutor() as pool:
        backfill = pool.submit(must_commit, it, "P184", "low", *words, "low", *places[0].words)
        runs = [backfill, pool.submit(urge, 1), pool.submit(urge, 2)]
        while not all(run.done() for run in runs):
            for job in list(running.values()):
                it.client.ask(["job", f"{it.name}-{job}"], errand=it.name)
            time.sleep(1)
    for run, place in zip(runs, places, strict=True):
        run.result()
        it.claim("P184", "the result of a join that shared the cluster", place.read("P184"), truth)
