"""Coordinators that cannot be sure of their state: beside a standby, after a leap of the clock, and among foreign disks."""

import os
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cases_admitted import Port
from cases_control import reroute, settle
from rig import PATIENTLY, Nodes, case, cluster, must, run, until, write

CLOCK_SOURCE = Path(__file__).resolve().with_name("clock.c")
SLOW_SYNCS = """#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { usleep(50000); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { usleep(50000); return syscall(SYS_fdatasync, fd); }
"""


def movable_clock() -> dict[str, str]:
    """The environment of a node whose wall clock `leap` moves."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "clock.so", CLOCK_SOURCE], check=True)
    Path("offset").write_bytes(bytes(8))
    return {"LD_PRELOAD": os.path.abspath("clock.so"), "AUDIT_CLOCK": os.path.abspath("offset")}


def leap() -> None:
    with open("offset", "r+b") as offset:
        offset.write(struct.pack("q", 3600))


def load_first(nodes: Nodes) -> None:
    write("rows/part.parquet", k=[1, 2, 3])
    must(nodes.ask("load", "first", "rows", *PATIENTLY))
    settle(nodes)


def waits_for(nodes: Nodes, worker: str) -> bool:
    """Whether `tables` names the worker before it ever lists a table."""
    said = until(
        lambda: (
            (it := nodes.json("tables")).get("tables")
            or nodes.address(worker) in it.get("error", "")
        )
    )
    return said is True


@case
def a_lone_coordinator_without_its_workers_gives_its_status_and_lets_an_operator_go_on() -> (
    str | None
):
    with cluster(3) as nodes:
        load_first(nodes)
        nodes.pause("c0")
        nodes.kill("w1", "w2")
        nodes.resume("c0")
        if not waits_for(nodes, "w2"):
            return "it lists tables, though a standby may have replaced it"
        status = nodes.json("status")
        # Only a stall of the machine makes it leave its epoch, and it then offers `recover`.
        if "must hear from more nodes" in status.get("error", ""):
            return None
        is_marked = "may be out of date" in str(status.get("warnings"))
        if not is_marked or len(status["workers"]) != 3:
            return f"its status does not show the outage: {status}"
        must(nodes.ask("retire", nodes.address("w2"), "--force", *PATIENTLY))
        if not until(lambda: nodes.json("tables").get("tables")):
            return "it still waits for a worker that was given up"
    return None


@case
def a_lone_coordinator_without_its_workers_says_why_they_cannot_retire() -> str | None:
    with cluster(3) as nodes:
        load_first(nodes)
        nodes.pause("c0")
        nodes.kill(*nodes.workers)
        nodes.resume("c0")
        if not waits_for(nodes, "w2"):
            return "it lists tables, though a standby may have replaced it"
        said = [
            nodes.json("retire", nodes.address(name), "--stall-timeout", "5s").get("error", "")
            for name in nodes.workers
        ]
        # Only a stall of the machine makes it leave its epoch.
        if not any("`first`" in it or "must hear from more nodes" in it for it in said):
            return f"the table in the way is not named: {said}"
    return None


@contextmanager
def replaced_coordinator(env: dict[str, str] | None = None) -> Iterator[Nodes]:
    """A standby has loaded `second` with w0 and w1, which are now down, and w0 has an old disk. The original has w2."""
    nodes = Nodes(3, 1)
    port = Port(nodes.address("c0"), nodes.address("c1"))
    must(run("keygen", "keys"))
    try:
        nodes.start("c1", "--advertise", nodes.address("c0"), env=env)
        for name in nodes.workers:
            nodes.start(name)
        must(nodes.ask("init", *PATIENTLY))
        nodes.wait_for(3)
        load_first(nodes)
        for name, copy in ("c1", "c2/data"), ("w0", "backup"):
            nodes.pause(name)
            shutil.copytree(f"{name}/data", copy)
            nodes.resume(name)
        reroute(port, nodes.address("c2"))
        nodes.pause("w2")
        nodes.start("c2", "--advertise", nodes.address("c0"))
        must(nodes.ask("load", "second", "rows", *PATIENTLY))
        nodes.kill("c2", "w0", "w1")
        shutil.rmtree("w0/data")
        os.rename("backup", "w0/data")
        reroute(port, nodes.address("c1"))
        nodes.resume("w2")
        yield nodes
    finally:
        nodes.kill(*list(nodes.processes))


@case
def a_witness_that_lost_its_promise_does_not_revive_a_replaced_coordinator() -> str | None:
    with replaced_coordinator() as nodes:
        nodes.start("w0")
        if nodes.ask("load", "third", "rows", "--stall-timeout", "20s").returncode == 0:
            return "both the original and its standby have confirmed a commit"
        if not waits_for(nodes, "w1"):
            return "a confirmed table is forgotten, though only one disk is old"
    return None


@case
def a_witness_that_lost_its_promise_answers_no_roll_call_before_it_is_doubted() -> str | None:
    """Clients are already asking when it returns, and the original is slow to log its doubt."""
    Path("slow.c").write_text(SLOW_SYNCS)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow.so", "slow.c"], check=True)
    with replaced_coordinator({"LD_PRELOAD": os.path.abspath("slow.so")}) as nodes:
        if not waits_for(nodes, "w1"):
            return "it lists tables with one worker of three"
        clients = []
        for turn in range(20):
            if turn == 10:
                nodes.start("w0")
            clients.append(nodes.begin("tables"))
            time.sleep(0.09)
        if 0 in [client.wait() for client in clients]:
            return "the replaced coordinator has listed its old tables"
    return None


@case
def a_worker_whose_clock_has_leapt_vouches_like_one_that_has_restarted() -> str | None:
    """It may have been resumed from a snapshot, and have forgotten a commit that it witnessed with the third."""
    with cluster(3) as nodes:
        nodes.kill("w0")
        nodes.start("w0", env=movable_clock())
        nodes.wait_for(3)
        load_first(nodes)
        nodes.kill("c0", "w2")
        leap()
        nodes.start("c0")
        if not waits_for(nodes, "w2"):
            return "its memory was believed"
        nodes.start("w2")
        if nodes.read("first") is None:
            return "the cluster does not go on with all of its workers"
    return None


@case
def coordinators_whose_clocks_have_leapt_need_the_workers_as_after_a_restart() -> str | None:
    """All three may have been resumed from snapshots."""
    with cluster(2, 3, env=movable_clock()) as nodes:
        load_first(nodes)
        nodes.kill(*nodes.workers)
        leap()
        if not waits_for(nodes, "w1"):
            return "their memory was believed"
        for name in nodes.workers:
            nodes.start(name)
        if nodes.read("first") is None:
            return "the cluster does not go on with all of its workers"
    return None


@case
def foreign_disks_on_two_machines_of_three_do_not_replace_the_cluster_that_ran_on() -> str | None:
    with cluster(3, 3) as nodes:
        load_first(nodes)
        everyone, swapped = [*nodes.coordinators, *nodes.workers], ["c1", "c2", "w1", "w2"]
        nodes.kill(*everyone)
        for name in everyone:
            os.rename(f"{name}/data", f"{name}/foreign")
            nodes.start(name)
        must(nodes.ask("init", *PATIENTLY))
        nodes.wait_for(3)
        must(nodes.ask("load", "second", "rows", *PATIENTLY))
        settle(nodes)
        nodes.kill(*swapped)
        for name in swapped:
            shutil.rmtree(f"{name}/data")
            os.rename(f"{name}/foreign", f"{name}/data")
            nodes.start(name)
        listed = [
            table["name"] for table in until(lambda: nodes.json("tables").get("tables")) or []
        ]
        if listed != ["second"]:
            return f"it lists {listed}"
    return None
