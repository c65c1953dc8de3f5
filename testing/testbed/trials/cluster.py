"""A cluster of real processes on loopback, for trials whose tables only Python's libraries can write.

The testbed's Rust library starts and stops the nodes. `testbed trial NAME` runs a trial with the
address of a socket on which that library takes requests, as src/remote.rs describes.
"""

import json
import os
import socket
import subprocess
from pathlib import Path


class Cluster:
    """One coordinator and some workers, which all hold every file under `home`/input."""

    def __init__(self, binary, home, workers, memory_mib, *worker_args, env=None, coordinator_args=()):
        self.binary, self.home = Path(binary).resolve(), home
        self.testbed = socket.socket(socket.AF_UNIX)
        self.testbed.connect(os.environ["LAZYJOIN_TESTBED_SOCKET"])
        request = {"binary": self.binary, "home": home, "workers": workers, "memory_bytes": memory_mib << 20, "worker_args": worker_args, "coordinator_args": coordinator_args, "env": list((env or {}).items())}
        self.env = os.environ | dict(self.exchange(request))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        # The testbed closes its end only after it has stopped the nodes and deleted their disks.
        with self.testbed:
            self.testbed.shutdown(socket.SHUT_WR)
            self.testbed.recv(1)

    def exchange(self, request):
        self.testbed.sendall(json.dumps(request, default=str).encode() + b"\n")
        with self.testbed.makefile() as replies:
            if reply := replies.readline():
                return json.loads(reply)
        raise RuntimeError("the cluster has failed, and the testbed has printed why")

    def run(self, *arguments):
        outcome = subprocess.run([self.binary, *arguments], env=self.env, capture_output=True, text=True, timeout=1800)
        if outcome.returncode != 0:
            raise RuntimeError(outcome.stderr.strip()[-600:])
        return outcome.stdout

    def usage(self):
        """The largest `peak_memory_bytes` of any worker, and the `cpu_seconds` of all workers together."""
        return self.exchange("usage")
