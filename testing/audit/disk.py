"""A node's disk and wall clock, as the testbed's preloaded library lets a rig control them.

`shim.c` describes the control file and the log of unsynced writes.
"""

import os
import shutil
import struct
from contextlib import suppress
from pathlib import Path

SHIM = Path(__file__).resolve().parents[1] / "testbed/src/shim/shim.c"
HEALTHS = ["sound", "full", "failing", "hung"]  # In the order of `enum health`.
WORD, UNDO, RATE = struct.Struct("q"), struct.Struct("qqq"), struct.Struct("d")
METER_WORDS = 11


class Disk:
    def __init__(self, home: Path) -> None:
        self.home, self.unsynced = home, home.with_name("unsynced").resolve()

    def install(self) -> None:
        """The log lies elsewhere, so that it can be written while the disk is full."""
        self.unsynced.mkdir()
        (self.home / "unsynced").symlink_to(self.unsynced)
        (self.home / "faults").write_bytes(bytes(3 * WORD.size))
        (self.home / "meter").write_bytes(bytes(METER_WORDS * WORD.size))

    def set_rate(self, bytes_per_second: float) -> None:
        """Zero means no limit."""
        with open(self.home / "meter", "r+b") as file:
            os.pwrite(file.fileno(), RATE.pack(bytes_per_second), RATE.size)

    def set_health(self, health: str) -> None:
        self._set(0, HEALTHS.index(health))

    def set_clock(self, seconds: int) -> None:
        self._set(1, seconds)

    def forget_unsynced(self) -> None:
        for log in self.unsynced.iterdir():
            log.unlink(missing_ok=True)

    def lose_power(self) -> int:
        """Undoes what a dead node had not synced. Returns how many names and writes that was."""
        undone = self._undo(self.home / "data")
        self.forget_unsynced()
        return undone

    def scratch_bytes(self) -> int:
        """A lower bound. A listing is not atomic, so a file counts only if two in a row have it."""
        before, after = self._spills(), self._spills()
        return sum(min(before[path], after[path]) for path in before.keys() & after.keys())

    def _spills(self) -> dict[Path, int]:
        sizes = {}
        for folder, _, names in os.walk(self.home / "data/scratch"):
            for path in [Path(folder, name) for name in names if not name.startswith("draft-")]:
                with suppress(OSError):
                    sizes[path] = min((about := path.stat()).st_size, about.st_blocks * 512)
        return sizes

    def _set(self, field: int, value: int) -> None:
        with open(self.home / "faults", "r+b") as file:
            os.pwrite(file.fileno(), WORD.pack(value), field * WORD.size)

    def _undo(self, path: Path) -> int:
        if not path.exists():
            return 0
        log_path = self.unsynced / str(path.stat().st_ino)
        log = log_path.read_bytes() if log_path.exists() else b""
        if not path.is_dir():
            return undo_writes(path, log)
        names = [Path(os.fsdecode(name)) for name in log.split(b"\0")[:-1]]
        for name in names:
            shutil.rmtree(name) if name.is_dir() else name.unlink(missing_ok=True)
        return len(names) + sum(map(self._undo, list(path.iterdir())))


def undo_writes(path: Path, log: bytes) -> int:
    writes, start = [], 0
    while start + UNDO.size <= len(log):
        file_bytes, offset, old_bytes = UNDO.unpack_from(log, start)
        start += UNDO.size + old_bytes
        if start <= len(log):  # Otherwise the node died before this write began.
            writes.append((file_bytes, offset, log[start - old_bytes : start]))
    for file_bytes, offset, old in reversed(writes):
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), old, offset)
            file.truncate(file_bytes)
    return len(writes)
