"""Harms one node of a trial's cluster after another, by a seed, while its histories run."""

import contextlib
import json
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster

KINDS = ["kill", "kill", "wipe", "pause", "coordinator"]


@contextlib.contextmanager
def faults(cluster: Cluster, workers: int, seed: int) -> Iterator[None]:
    has_ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        harming = pool.submit(harm, cluster, workers, random.Random(seed), has_ended)
        try:
            yield
        finally:
            has_ended.set()
        inflicted = harming.result()
    print(f"faults: {dict(inflicted)}")
    assert inflicted, "the histories ended before any fault"


def harm(
    cluster: Cluster, workers: int, draw: random.Random, has_ended: threading.Event
) -> Counter[str]:
    inflicted = Counter[str]()
    while not has_ended.wait(draw.uniform(0, 3)):
        kind, worker, seconds = draw.choice(KINDS), draw.randrange(workers), draw.uniform(0, 4)
        inflicted[kind] += 1
        if kind == "coordinator":
            cluster.exchange("restart_coordinator")
            continue
        cluster.exchange({kind: worker})
        time.sleep(seconds)
        cluster.exchange({"resume" if kind == "pause" else "start": worker})
        # Two copies outlast the loss of one disk at a time.
        while kind == "wipe" and is_short(cluster) and not has_ended.wait(0.2):
            pass
    return inflicted


def is_short(cluster: Cluster) -> bool:
    return any(it["files_short"] for it in json.loads(cluster.run("tables", "--json"))["tables"])
