"""A real cluster on loopback, whose processes can be killed and frozen."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lazyjoin import Client
from lazyjoin._command import binary

HANG_SECONDS = 180
SCANS = 3000
PARCELS = 900


class Cluster:
    """Two workers, so each has a copy of every file. `input` has `scans` and `parcels`."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.input = folder / "input"
        self.keys = folder / "keys"
        scans = {"id": [row % 1000 for row in range(SCANS)], "scan": list(range(SCANS))}
        parcels = {"id": list(range(PARCELS)), "size": [row % 7 for row in range(PARCELS)]}
        write(self.input / "scans" / "0.parquet", pa.table(scans))
        write(self.input / "parcels" / "0.parquet", pa.table(parcels))

        flags = ["--workers=2", "--memory=256MiB", "--threads=2", f"--input={self.input}"]
        self.shared = folder / "shared"
        self.shared.mkdir()
        flags.append(f"--shared={self.shared}")
        log = folder / "local.log"
        with log.open("w") as stderr:
            self._process = subprocess.Popen(
                [binary(), "local", f"--data={folder}", *flags],
                stdout=subprocess.PIPE,
                stderr=stderr,
                text=True,
            )
        assert self._process.stdout is not None
        _, _, self.addresses = self._process.stdout.readline().strip().partition("=")
        assert self.addresses, log.read_text()
        nodes = [line.split() for line in log.read_text().splitlines()]
        self.workers = [int(node[2]) for node in nodes if node and node[0].startswith("worker-")]
        self.coordinators = [int(node[2]) for node in nodes if node and "coordinator-" in node[0]]
        self.client = Client(self.addresses, self.keys)

    def environment(self) -> dict[str, str]:
        cluster = {"LAZYJOIN_COORDINATORS": self.addresses, "LAZYJOIN_KEYS": str(self.keys)}
        return {**os.environ, **cluster}

    def copies(self, worker: int) -> list[Path]:
        return sorted((self.folder / f"worker-{worker}").rglob("*.parquet"))

    def stop(self) -> None:
        self._process.terminate()
        self._process.communicate()


class ShownError(Exception):
    """The only failure that the mark of a known issue accepts."""


def known_issue(number: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=number, raises=ShownError, strict=True)


@contextmanager
def frozen(*pids: int) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def children() -> set[int]:
    """The processes that this one has started and not reaped."""
    found: set[int] = set()
    for thread in Path("/proc/self/task").iterdir():
        # A thread of DuckDB or pyarrow may end at any moment.
        with suppress(FileNotFoundError, ProcessLookupError):
            found.update(map(int, (thread / "children").read_text().split()))
    return found


def write(path: Path, table: pa.Table) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, path)


def wait_until(holds: Callable[[], object]) -> None:
    began = time.monotonic()
    while not holds():
        assert time.monotonic() - began < HANG_SECONDS, "it never happened"
        time.sleep(0.02)
