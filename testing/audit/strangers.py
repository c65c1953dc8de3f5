"""A machine of the audit's own network that has no keys, or those of another cluster."""

import os
import random
import resource
import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from threading import Event

from cluster import PORT, enter_network, shell
from nemesis import Nemesis

IDLE_IN_ALL = min(12_000, resource.getrlimit(resource.RLIMIT_NOFILE)[1] // 2)
# Huge lengths: plain prefixes in either byte order, a varint, a TLS record and a TLS handshake.
LENGTHS = ["ff" * 8, "7fffffff", "ffffff7f", "ffffffff0f", "160301ffff", "160301400001ffffff"]


def pester(host: str, how: str, idle_at_most: int, over: Event) -> int:
    """Returns how many connections it made."""
    idle: list[socket.socket] = []
    made = 0
    while not over.wait(0.001 if how == "idle" and len(idle) < idle_at_most else 0.01):
        with suppress(OSError):  # Being hung up on is the expected answer.
            if len(idle) == (idle_at_most if how == "idle" else 1):
                idle.pop(0).close()
            idle.append(socket.create_connection((host, PORT), timeout=0.3))
            made += 1
            if how != "idle":
                length = bytes.fromhex(random.choice(LENGTHS)) * (how == "huge lengths")
                idle[-1].sendall(length + os.urandom(1 << random.randrange(16)))
    for connection in idle:
        connection.close()
    return made


@contextmanager
def bad_traffic(how: str, it: Nemesis, nodes: list[str]) -> Iterator[None]:
    """It excuses nothing."""
    hosts, over = [it.cluster.hosts[node] for node in nodes], Event()
    pool = ThreadPoolExecutor(len(hosts), "", enter_network, ("stranger",))
    with it.fault("bad traffic", [], how=how), pool:
        calls = [pool.submit(pester, host, how, IDLE_IN_ALL // len(hosts), over) for host in hosts]
        yield
        over.set()
    it.record.add("reached", mechanisms=["a stranger's call"] * any(it.result() for it in calls))


@contextmanager
def wrong_keys(it: Nemesis, _: list[str]) -> Iterator[None]:
    """A client lists and drops tables with other keys and with none, and a worker with those keys tries to join."""
    cluster, keys = it.cluster, f"other{next(it.load.numbers)}"
    shell(cluster.binary, "keygen", keys)
    address, flags = cluster.address("stranger"), cluster.flags(keys=keys)
    words = [cluster.binary, "worker", "--listen", address, "--data", f"{keys}-data", *flags]

    def intrude(words: list[str], keys: str) -> None:
        it.operator.ask(words, keys=keys, errand="wrong keys", expected=("P60", [1, 2, 3]))

    with it.fault("wrong keys", []), ThreadPoolExecutor() as pool:
        worker = subprocess.Popen([*cluster.inside("stranger"), *words], stderr=subprocess.DEVNULL)
        drop = ["drop", "scans0"]
        attempts = pool.map(intrude, [["tables"], drop, drop], [keys, keys, "none"])
        yield
        list(attempts)
        listed = [node["address"] for node in it.operator.ask(["status"])[1].get("workers", [])]
        worker.kill()
        worker.wait()
    it.claim("P60", "whether a worker with other keys is listed", address in listed, False)
