"""Makes a machine behave as if its share of the input were many times its memory, and reads its disks' counters.

Run as a program, this holds all of the available memory but for a given number of bytes, until it is killed.
"""

import ctypes
import mmap
import os
import re
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

PAGE_CACHE_BYTES = 300_000_000
# This is the usual default. Some virtual disks have several MiB, which would hide small reads.
READ_AHEAD_KIB = 128
SECTOR_BYTES = 512
MCL_CURRENT = 1


@contextmanager
def cold(folders, worker_memory):
    """Shrinks the page cache, and sets the read-ahead of the folders' disks. This takes root. Both are undone on leaving."""
    queues = [device / "queue" if (device / "queue").exists() else device.parent / "queue" for device in devices(folders)]
    if not queues:
        sys.exit("--cold needs --work and --data to be on block devices")
    read_aheads = {queue / "read_ahead_kb": (queue / "read_ahead_kb").read_text() for queue in queues}
    number, prefix, binary = re.fullmatch(r"([\d.]+) *([kmg])(i?)b", worker_memory.lower()).groups()
    spared_bytes = PAGE_CACHE_BYTES + int(float(number) * (1024 if binary else 1000) ** ("kmg".index(prefix) + 1))
    # The holder ends when its standard input closes, so it cannot outlive this process.
    with subprocess.Popen([sys.executable, __file__, str(spared_bytes)], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        try:
            for path in read_aheads:
                path.write_text(str(READ_AHEAD_KIB))
            if not holder.stdout.readline():
                sys.exit("cannot hold this machine's memory")
            yield
            if holder.poll() is not None:
                sys.exit("the process that held this machine's memory was killed, so the run was not cold")
        finally:
            for path, before in read_aheads.items():
                path.write_text(before)


def devices(folders):
    """The folders in /sys of the block devices that hold those of `folders` that exist."""
    numbers = {folder.stat().st_dev for folder in folders if folder.exists()}
    paths = (Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}") for number in numbers)
    return [path.resolve() for path in paths if path.exists()]


def device_counters(devices):
    """The kernel's running totals for these devices, which include what other programs do."""
    rows = [list(map(int, (device / "stat").read_text().split())) for device in devices]
    reads, _, read_sectors, _, writes, _, written_sectors, _, _, busy_millis = (sum(row[column] for row in rows) for column in range(10))
    return {
        "device_reads": reads,
        "device_read_bytes": read_sectors * SECTOR_BYTES,
        "device_writes": writes,
        "device_written_bytes": written_sectors * SECTOR_BYTES,
        "device_busy_seconds": busy_millis / 1000,
    }


def hold_memory(spared_bytes):
    # If memory runs out, the kernel should kill this process and not the worker.
    Path("/proc/self/oom_score_adj").write_text("1000")
    available_bytes = 1024 * int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1])
    with mmap.mmap(-1, max(available_bytes - spared_bytes, 1), flags=mmap.MAP_PRIVATE):
        # Locking makes the kernel supply every page now, and keeps them out of swap.
        if ctypes.CDLL(None, use_errno=True).mlockall(MCL_CURRENT):
            sys.exit(f"mlockall: {os.strerror(ctypes.get_errno())}")
        print("holding", flush=True)
        sys.stdin.read()


if __name__ == "__main__":
    hold_memory(int(sys.argv[1]))
