"""The peak private memory of another process, which is what `--memory` bounds. `../src/peak_memory.rs` explains the method."""

import re
import threading
import time
from pathlib import Path

LOOK_SECONDS = 0.02


def status_kib(pid: int) -> dict[str, int]:
    """The sizes in the process's status. There are none once it has ended."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return {}
    return {name: int(kib) for name, kib in re.findall(r"(\w+):\s*(\d+) kB", status)}


class PeakMemory:
    """Watches a process until it ends. The figure may include the code that ran before this was made, so make it early."""

    def __init__(self, pid: int) -> None:
        self._pid, self._peak_kib, self._shared_kib = pid, 0, 0
        self._lock = threading.Lock()
        threading.Thread(target=self._watch, daemon=True).start()

    def kib(self) -> int:
        self._look()
        return self._peak_kib

    def _watch(self) -> None:
        while self._look():
            time.sleep(LOOK_SECONDS)

    def _look(self) -> bool:
        """Returns whether the process still runs."""
        with self._lock:
            status = status_kib(self._pid)
            if "VmHWM" not in status:
                return False
            shared_kib = status["RssFile"] + status["RssShmem"]
            private_kib = status["VmHWM"] - min(self._shared_kib, shared_kib)
            self._peak_kib, self._shared_kib = max(self._peak_kib, private_kib), shared_kib
            return True
