"""The progress of a running job, and its default display."""

import shutil
import sys
import time
from dataclasses import dataclass
from typing import Literal, Self

from lazyjoin._command import Json

LINE_INTERVAL_SECONDS = 3
BAR_WIDTH = 20


@dataclass(frozen=True)
class SlowLink:
    worker: str
    direction: Literal["inbound", "outbound"]
    bytes_per_second: int
    typical_bytes_per_second: int

    @classmethod
    def from_json(cls, json: Json) -> Self:
        return cls(**{name: json[name] for name in cls.__dataclass_fields__})


@dataclass(frozen=True)
class Progress:
    job_id: str
    phase: str
    """`waiting`, `scanning`, `shuffling`, `copying`, `merging`, `committing` or `publishing`."""
    fraction: float
    """From 0 to 1. It can fall, when work is lost."""
    seconds_left: float | None
    bottleneck: str | None
    """What a join is waiting for: `links`, `rack_uplinks`, `disks`, `processors` or `store`."""
    slow_links: tuple[SlowLink, ...]
    warnings: tuple[str, ...]
    text: str
    """All but the warnings, in one line for people."""

    @classmethod
    def from_json(cls, job_id: str, json: Json) -> Self:
        return cls(
            job_id=job_id,
            phase=json["phase"],
            fraction=json["fraction"],
            seconds_left=json["seconds_left"],
            bottleneck=json.get("bottleneck"),
            slow_links=tuple(map(SlowLink.from_json, json["slow_links"])),
            warnings=tuple(json["warnings"]),
            text=json["text"],
        )


class Display:
    """On stderr: a bar on a terminal, and a plain line every few seconds in a log."""

    def __init__(self) -> None:
        self._next_line = time.monotonic()
        self._has_bar = False
        self._warned: set[str] = set()

    def __call__(self, progress: Progress) -> None:
        self.warn(progress.warnings)
        if sys.stderr.isatty():
            bar = f"[{'=' * int(progress.fraction * BAR_WIDTH):{BAR_WIDTH}}] {progress.text}"
            width = shutil.get_terminal_size().columns - 1
            print(f"\r\x1b[K{bar[:width]}", end="", file=sys.stderr, flush=True)
            self._has_bar = True
        elif time.monotonic() >= self._next_line:
            self._next_line = time.monotonic() + LINE_INTERVAL_SECONDS
            print(f"job {progress.job_id}: {progress.text}", file=sys.stderr, flush=True)

    def warn(self, warnings: tuple[str, ...]) -> None:
        for warning in warnings:
            if warning not in self._warned:
                self._warned.add(warning)
                self.clear()
                print(f"warning: {warning}", file=sys.stderr, flush=True)

    def clear(self) -> None:
        if self._has_bar:
            print("\r\x1b[K", end="", file=sys.stderr, flush=True)
            self._has_bar = False
