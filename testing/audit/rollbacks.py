"""Rounds that commit a table, and then try to make the coordinators forget it.

Each lists the tables while the nodes that know better are away, and any answer must have the table.
A worker goes back only as a witness, and keeps its files. So no loss is excused, not even that of a running job.
"""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import PORT, shell
from nemesis import NEED_MANY_WORKERS, Nemesis, a_round

# Twice as long as the followers take to form a quorum by themselves, if the workers do not object.
FOUNDING_SECONDS = 6
TABLE = "scans10"
NEED_MANY_WORKERS.extend(["halves_swap", "old_beside_the_leader"])


@contextmanager
def rollback(it: Nemesis) -> Iterator[tuple[str, list[str]]]:
    """Gives the leader and the followers."""
    leader = it.find_leader() or it.coordinators[0]
    with it.fault("rollback", it.cluster.nodes):
        yield leader, [name for name in it.coordinators if name != leader]
    it.operator.ask(["tables"])
    it.results.append(TABLE)


def mark(it: Nemesis, worker: str) -> Path | None:
    """The file whose name is the position in the log that the worker has witnessed."""
    found: Path | None = next(it.cluster.data(worker).glob("mark-*"), None)
    return found


def set_back(it: Nemesis, worker: str, earlier: Path | None) -> None:
    if earlier and (latest := mark(it, worker)):
        latest.rename(earlier)


def list_briefly(it: Nemesis) -> None:
    it.operator.ask(["tables"], meanwhile=it.killer(FOUNDING_SECONDS))


@a_round(1)
def full_then_old_disks(it: Nemesis) -> None:
    """Only one worker has room for an attach's manifest, and it returns with its earlier position.
    So only the full disks can expose the followers' backups, while the leader stays down."""
    cluster, (*full, keeper) = it.cluster, it.workers
    with rollback(it) as (leader, followers):
        earlier = mark(it, keeper)
        for worker in full:
            cluster.disk(worker).set_health("full")
        for name in followers:
            cluster.back_up(name, "backup")
        flags = ["--min-copies", "2"]
        it.operator.write("attach", TABLE, read=0, flags=flags, expected=("P98", [0]))
        cluster.stop(cluster.nodes)
        for worker in full:
            cluster.disk(worker).set_health("sound")
        for name in followers:
            cluster.replace_disk(name, "backup")
        set_back(it, keeper, earlier)
        cluster.start(*it.workers, *followers)
        list_briefly(it)
        cluster.start(leader)


@a_round(1)
def halves_swap(it: Nemesis) -> None:
    """Half of the nodes commit. Then only the others return, beside coordinators with empty disks and a worker that has lost its position."""
    cluster, half = it.cluster, len(it.workers) // 2
    away, (forgetful, *present) = it.workers[:half], it.workers[half:]
    with rollback(it) as (leader, followers):
        unaware, emptied = followers[: len(followers) // 2], followers[-1]
        cluster.stop(away + unaware)
        it.operator.write("load", TABLE, read=0)
        cluster.stop([node for node in cluster.nodes if node not in away + unaware])
        cluster.replace_disk(emptied, None)
        if position := mark(it, forgetful):
            position.unlink()
        cluster.start(*away, forgetful, *unaware, emptied)
        list_briefly(it)
        cluster.start(*present, leader, *followers[len(unaware) : -1])


@a_round(1)
def old_beside_the_leader(it: Nemesis) -> None:
    """The followers and all workers but one go back to before a commit, while the leader runs on."""
    cluster = it.cluster
    with rollback(it) as (_, followers):
        earlier = {worker: mark(it, worker) for worker in it.workers[1:]}
        for name in followers:
            cluster.back_up(name, "backup")
        it.operator.write("load", TABLE, read=0)
        cluster.stop([*followers, *earlier])
        for name in followers:
            cluster.replace_disk(name, "backup")
        for worker, position in earlier.items():
            set_back(it, worker, position)
        cluster.start(*earlier, *followers)


def found_another_cluster(it: Nemesis, data: Path) -> None:
    """It has one coordinator and one worker, on the stranger's loopback interface."""
    cluster, keys = it.cluster, f"foreign{next(it.load.numbers)}"
    shell(cluster.binary, "keygen", keys)
    program, address = [*cluster.inside("stranger"), cluster.binary], f"127.0.0.1:{PORT + 2}"
    flags = ["--keys", keys, "--coordinators", address]
    nodes = [
        subprocess.Popen([*program, *words, *flags], stderr=subprocess.DEVNULL)
        for words in (
            ["coordinator", "--listen", address, "--data", data],
            ["worker", "--listen", f"127.0.0.1:{PORT + 3}", "--data", f"{keys}-worker"],
        )
    ]
    shell(*program, "init", "--stall-timeout", "120s", *flags)
    for node in nodes:
        node.kill()
        node.wait()


@a_round(1)
def younger_clusters_disk(it: Nemesis) -> None:
    """Every node restarts, and the leader has the disk of a younger cluster. It gets an empty one in the end."""
    cluster, foreign = it.cluster, Path("foreign")
    found_another_cluster(it, foreign)
    with rollback(it) as (leader, _):
        it.operator.write("load", TABLE, read=0)
        cluster.stop(cluster.nodes)
        cluster.replace_disk(leader, "../foreign")
        cluster.start(*cluster.nodes)
    shutil.rmtree(foreign)
    with it.fault("foreign disk", [leader], destroys=[leader]):
        it.work_through()
        with it.wiped([leader]):
            pass
