"""Rounds in which disks lose power, rot unseen, or are lost for good."""

import os
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from threading import Event

from clients import TABLES
from nemesis import NEED_MANY_WORKERS, Nemesis, a_round, wait_until
from scripts import ATTACHED
from shortages import impatient

NEED_MANY_WORKERS.extend(["new_machine", "two_lost_disks"])


@a_round(3)
def power_loss(it: Nemesis) -> None:
    """Each strikes around a commit. The last takes every node, just after a join was confirmed."""
    for nodes in it.rng.sample([it.sharing("racks"), it.some(it.workers, 1), it.minority()], 3):
        it.await_commit(it.rng.choice(it.workers))
        with it.without_power(nodes):
            time.sleep(it.rng.uniform(0, 2))
    it.operator.write("join", "joined0", inputs=["scans0", "parcels0"], read=0)
    with it.without_power(it.cluster.nodes):
        time.sleep(it.rng.uniform(0, 2))


def flip_silently(it: Nemesis, path: Path) -> None:
    with suppress(OSError, ValueError):  # The file may be gone, or empty.
        before = path.stat()
        it.flip_a_bit(path)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@contextmanager
def flipped_bits(it: Nemesis, nodes: list[str]) -> Iterator[None]:
    """Bits flip in any file of a running node, which keeps that disk. A coordinator may read its files only when it starts."""
    over = Event()

    def flip() -> None:
        while not over.wait(0.1):
            flip_silently(it, path := it.rng.choice(it.cluster.files(nodes[0])))
            with suppress(OSError):
                if path.suffix == ".parquet":
                    it.flipped.add((path, path.stat().st_ino))

    with it.fault("flipped bits", nodes, destroys=nodes), ThreadPoolExecutor() as pool:
        flipping = pool.submit(flip)
        yield
        over.set()
        flipping.result()
        if nodes[0] in it.coordinators or it.rng.random() < 0.5:
            it.restart(nodes)


@contextmanager
def slow_disks(it: Nemesis, nodes: list[str]) -> Iterator[None]:
    """Reading a table back takes them seconds, so their copies are made again elsewhere."""
    with it.fault("slow disk", [], slow=nodes):
        for node in nodes:
            it.cluster.disk(node).set_rate(it.rng.choice([2e5, 1e6]))
        yield
        for node in nodes:
            it.cluster.disk(node).set_rate(0)


@a_round(2)
def slow_and_rotting_disks(it: Nemesis) -> None:
    """One disk crawls while tables are made. Then bits flip on another, whose copies may be the ones that count instead."""
    slow, rotting = it.rng.sample(it.workers, 2)
    with slow_disks(it, [slow]):
        it.operator.write("load", "scans10", read=0, files=12)
        with flipped_bits(it, [rotting]):
            it.operator.write("join", "joined0", inputs=["scans0", "parcels0"], read=0)
            time.sleep(it.rng.uniform(0, 5))
    it.operator.export("scans10", expected=("P28", [0]))
    it.operator.ask(["drop", "scans10"], table="scans10")


@a_round(1)
def quick_scrub(it: Nemesis) -> None:
    """Nobody reads the damaged table and no worker restarts, so only the scrub can find out."""
    with it.reconfigured(scrub_interval="10s"):
        it.operator.write("load", "scans10", read=0, files=12)
        folder = Path("store", it.listed()["scans10"]["version"])

        def held() -> list[set[bytes]]:
            return [contents_of(it.cluster.data(worker) / folder) for worker in it.workers]

        def short() -> int:
            now = held()
            return sum(sum(content in own for own in now) < 2 for content in sound)

        sound = set.union(*held())
        for harm in "files", "store":
            worker = it.rng.choice(it.workers)
            copies = list((it.cluster.data(worker) / folder).glob("*.parquet"))
            with it.fault("unnoticed damage", [worker], destroys=[worker], how=harm):
                if harm == "store":  # A rename takes it at once, though the worker writes there.
                    store = it.cluster.data(worker) / "store"
                    shutil.rmtree(store.rename(f"{worker}/disk/gone"))
                for path in copies * (harm == "files"):
                    how = it.rng.choice(["delete", "truncate", None])
                    it.damage([path], how, share=1) if how else flip_silently(it, path)
                wait_until(lambda: not short(), 120)
                it.claim("P31", "how many damaged files have one sound copy", short(), 0)
            it.settle()
        it.operator.ask(["drop", "scans10"], table="scans10")


def contents_of(folder: Path) -> set[bytes]:
    found = set()
    for path in folder.glob("*.parquet"):
        with suppress(OSError):
            found.add(path.read_bytes())
    return found


@a_round(1)
def lost_machine(it: Nemesis) -> None:
    """A machine stays away until its copies have been made again. Another may then fail."""
    it.operator.write("load", "scans10", read=0, files=12)
    lost = it.sharing("machines")

    def is_made_good() -> bool:
        workers = it.operator.ask(["status"])[1].get("workers", [])
        down = {node["address"] for node in workers if node["state"] == "down"}
        is_whole = it.listed().get("scans10", {}).get("files_short") == 0
        return down >= set(map(it.cluster.address, lost)) and is_whole

    with it.wiped(lost):
        what = "whether a table became whole without a lost machine"
        it.claim("P30", what, wait_until(is_made_good, 120), True)
        with it.killed(it.some([worker for worker in it.workers if worker not in lost], 1)):
            it.operator.export("scans10", expected=("P30", [0]))
    it.operator.ask(["drop", "scans10"], table="scans10")


@a_round(1)
def new_machine(it: Nemesis) -> None:
    """A machine is lost, and its input moves to a worker that arrives at a new address. The lost one is retired only later."""
    cluster, (worker, other, *rest) = it.cluster, it.rng.sample(it.workers, len(it.workers))
    lost = cluster.address(worker)

    def attach(*flags: str) -> None:
        holders, words = [rest[:2], rest[-2:]], ["--min-copies", "2", *flags]
        it.operator.write(
            "attach", "depots10", holders=holders, flags=words, expected=("P106", [0])
        )

    with it.fault("retirement", [worker], destroys=[worker], dead=True, force=True):
        cluster.stop([worker])
        cluster.replace_disk(worker, None)
        shutil.rmtree(f"{worker}/backup")
        cluster.move(worker)
        it.work_through()
        with ThreadPoolExecutor() as pool:
            joining = pool.submit(it.work_through)
            time.sleep(it.rng.uniform(0, 2))
            cluster.start(worker)
        joining.result()
        attach("--accept-input", cluster.address(worker))
        with it.killed([other]):
            attach("--allow-absent-workers")
        words = ["retire", lost, "--force", *it.longer_patience]
        has_ended = wait_until(
            lambda: (
                it.operator.ask(words, errand="new machine", expected=("P69", [0, 1, 2, 3]))[0] == 0
            ),
            120,
        )
        it.claim("P69", "whether a lost machine was retired within two minutes", has_ended, True)
    it.results.append("depots10")


@a_round(1)
def two_lost_disks(it: Nemesis) -> None:
    """Stored files are lost for good, which must never give a wrong row, nor fail a join of attached tables. The operator then starts afresh."""
    pair = [it.workers[0], it.rng.choice(it.workers[1:4])]  # They are in two racks.
    it.operator.make(ATTACHED)
    it.results += [*ATTACHED, "joined10"]
    join = partial(it.operator.write, "join", "joined10", inputs=ATTACHED, expected=("P37", [0]))
    with it.fault("lost files", pair, destroys=pair), ThreadPoolExecutor() as pool:
        joining = pool.submit(join, read=0)
        time.sleep(it.rng.uniform(0, 1))
        with it.wiped(pair):
            time.sleep(it.rng.uniform(0.5, 6))
        joining.result()
        join(read=0)
        it.operator.export("joined10", expected=("P28", [0]))
        it.read_everything(impatient(it))
        with it.resting():
            for table in TABLES:
                it.operator.ask(["drop", table], table=table)
            it.operator.make(TABLES)
