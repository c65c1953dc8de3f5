"""Rounds in which disks lose power, fail, hang, rot unseen, or are lost for good."""

import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

from clients import TABLES
from nemesis import Nemesis, a_round, wait_until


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


@a_round(2)
def sick_disks(it: Nemesis) -> None:
    for health in "failing", "hung":
        it.find_leader()
        with it.sick(it.rng.choice([it.sharing("machines"), it.minority()]), health):
            it.work_through()
        it.settle()


def flip_silently(it: Nemesis, path: Path) -> None:
    with suppress(OSError, ValueError):  # The file may be gone, or empty.
        before = path.stat()
        it.flip_a_bit(path)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@a_round(2)
def flipped_bits(it: Nemesis) -> None:
    """Bits flip in any file of a running node, which then restarts on that disk and keeps it."""
    nodes = it.rng.choice([it.some(it.workers, 1), it.minority()[:1]])
    with it.fault("flipped bits", nodes, destroys=nodes):
        for _ in range(it.rng.randrange(5, 60)):
            flip_silently(it, it.rng.choice(it.cluster.files(nodes[0])))
            time.sleep(0.1)
        it.read_everything()
        it.restart(nodes)


@a_round(1)
def quick_scrub(it: Nemesis) -> None:
    """Nobody reads the damaged table and no worker restarts, so only the scrub can find out."""
    with it.reconfigured(scrub_interval="10s"):
        it.operator.write("load", "scans10", read=0, holders=[[]] * 12)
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
    it.operator.write("load", "scans10", read=0, holders=[[]] * 12)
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
def two_lost_disks(it: Nemesis) -> None:
    """Files are lost for good, which must never give a wrong row. The operator then starts afresh."""
    pair = [it.workers[0], it.rng.choice(it.workers[1:4])]  # They are in two racks.
    with it.fault("lost files", pair, destroys=pair):
        with it.wiped(pair):
            pass
        it.read_everything()
        with it.resting():
            for table in TABLES:
                it.operator.ask(["drop", table], table=table)
            it.operator.make(TABLES)
