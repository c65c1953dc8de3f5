"""Rounds in which so much is out that jobs must fail, or may be refused."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from clients import Client
from nemesis import Fault, Nemesis, a_round
from scripts import ATTACHED


def impatient(it: Nemesis) -> Client:
    """Its requests are doomed, so they need not wait long."""
    client = Client("operator", it.load)
    client.rng, client.patience = it.rng, ["--stall-timeout", "10s"]
    return client


@contextmanager
def doomed(it: Nemesis, fault: Fault, nodes: list[str], inputs: list[str]) -> Iterator[Client]:
    """One join meets the fault on its way. Another starts during it, and must fail."""
    client = impatient(it)
    it.results += ["joined10", "joined11"]
    with ThreadPoolExecutor() as pool:
        words, meaning = client.prepare("join", "joined10", inputs=inputs)
        joins = [pool.submit(client.ask, words, **meaning)]
        time.sleep(it.rng.uniform(0, 1))
        with fault(nodes):
            words, meaning = client.prepare("join", "joined11", inputs=inputs)
            joins += [pool.submit(client.ask, words, **meaning, expected=("P39", [1, 3]))]
            yield client
            for join in joins:
                join.result()


@a_round(1)
def too_little(it: Nemesis) -> None:
    """A join can commit neither with one worker nor without a quorum."""
    it.operator.make(ATTACHED)
    it.results += ATTACHED
    no_quorum = it.rng.sample(it.coordinators, len(it.coordinators) // 2 + 1)
    for nodes in it.rng.sample(it.workers, len(it.workers) - 1), no_quorum:
        with doomed(it, it.killed, nodes, ATTACHED):
            pass
        it.settle()


@a_round(1)
def sleeping_holders(it: Nemesis) -> None:
    """Both holders of one file are paused, so no join or reader may take the rest for the whole table."""
    first, second, third = it.rng.sample(it.workers, 3)
    holders = [[first, third], [first, second], [second, third]]
    it.results += ["scans10", "parcels10"]
    it.operator.write("load", "parcels10")
    if it.operator.write("attach", "scans10", holders=holders) == 0:
        sleep = doomed(it, it.paused, [first, second], ["scans10", "parcels10"])
        with sleep as client, ThreadPoolExecutor() as pool:
            stream = pool.submit(client.cat, "scans10", expected=("P18", [1, 3]))
            client.export("scans10", expected=("P17", [1, 3]))
            stream.result()


@a_round(1)
def unmounted_holders(it: Nemesis) -> None:
    """One holder of a file lacks its input, and then both. The other files have two copies in sight."""
    pair, others = it.workers[:2], it.workers[-2:]
    it.operator.make(ATTACHED)
    it.results += [*ATTACHED, "depots10", "joined10"]

    def attach(flags: list[str]) -> None:
        impatient(it).write("attach", "depots10", holders=[pair, others], flags=flags)

    for nodes in pair[:1], pair:
        how = it.rng.choice(
            ["while running", "missing while running", "at a restart", "missing at a restart"]
        )
        with it.unmounted(nodes, how, restarts=False), ThreadPoolExecutor() as pool:
            attaches = pool.map(attach, [[], ["--min-copies", "2"]])
            if nodes != pair:
                it.operator.write("join", "joined10", inputs=ATTACHED)
            list(attaches)
        it.settle()
