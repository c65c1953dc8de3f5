"""A cluster of real processes on loopback, for trials whose tables only Python's libraries can write."""

import json
import os
import re
import socket
import subprocess
import time
from pathlib import Path


class Cluster:
    """One coordinator and some workers, which all hold every file under `home`/input."""

    def __init__(self, binary, home, workers, *flags):
        self.binary, self.home = Path(binary).resolve(), home
        leader, *others = free_addresses(1 + workers)
        self.env = {**os.environ, "LAZYJOIN_COORDINATORS": leader, "LAZYJOIN_KEYS": str(home / "keys")}
        self.run("keygen", home / "keys")
        self.coordinator = self.start("coordinator", leader, "--peers", leader)
        self.workers = [self.start("worker", address, "--input", home / "input", "--machine", address, *flags) for address in others]

    def __enter__(self):
        try:
            self.run("init")
            while sum(worker["state"] == "up" for worker in self.ask("status")["workers"]) < len(self.workers):
                assert all(worker.poll() is None for worker in self.workers), "a worker did not start"
                time.sleep(0.05)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in [self.coordinator, *self.workers]:
            node.kill()
            node.wait()

    def start(self, role, address, *flags):
        data = self.home / f"{role}-{address.split(':')[1]}"
        with open(data.with_suffix(".log"), "w") as log:
            return subprocess.Popen([self.binary, role, "--listen", address, "--data", data, *flags], env=self.env, stderr=log)

    def run(self, *arguments):
        outcome = subprocess.run([self.binary, *arguments], env=self.env, capture_output=True, text=True, timeout=1800)
        if outcome.returncode != 0:
            raise RuntimeError(outcome.stderr.strip()[-600:])
        return outcome.stdout

    def ask(self, *arguments):
        return json.loads(self.run(*arguments, "--json").splitlines()[-1])

    def peak_memory_bytes(self):
        return max(int(re.search(r"VmHWM:\s+(\d+)", proc(worker, "status"))[1]) << 10 for worker in self.workers)

    def cpu_seconds(self):
        ticks = (proc(worker, "stat").rpartition(")")[2].split()[11:13] for worker in self.workers)
        return sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK")


def proc(process, name):
    return Path(f"/proc/{process.pid}/{name}").read_text()


def free_addresses(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    addresses = [f"127.0.0.1:{each.getsockname()[1]}" for each in sockets]
    for each in sockets:
        each.close()
    return addresses
