"""Turns a node's debug log into a Parquet file, with a row for each thing that the node did.

A row has its `kind`, which is the log line's message, and the columns of `COLUMNS`. Times are in
milliseconds, and `ended` counts from the join's submission. Workers are named by their ids.
"""

import csv
import json
import re
from datetime import datetime
from pathlib import Path
from typing import Any

import duckdb
from digest import quote

LOGGING = {
    "LAZYJOIN_LOG": "info,lazyjoin_worker=debug,lazyjoin_scheduler=debug",
    "LAZYJOIN_LOG_FORMAT": "json",
}
KINDS = {"scan", "pull", "a pull failed", "join", "copy", "read back"}
KINDS |= {"a resource is slow", "a link is found slow", "revoked"}
COLUMNS = {
    "kind": "TEXT",
    "ended": "INT",
    "took": "INT",
    # For a thread, a turn, or a pull's first byte.
    "waited": "INT",
    "sync": "INT",
    # The sender of a transfer, or the worker that the leader has judged.
    "peer": "INT",
    "kilobytes": "INT",
    # The first partition of a pull, which identifies its task.
    "task": "INT",
    "splits": "INT",
    "percent": "INT",
    "detail": "TEXT",
}
DETAILS = ("resource", "reason", "error", "split", "direction", "sample", "queue_noise")
MILLIS = {"ns": 1e-6, "µs": 1e-3, "ms": 1.0, "s": 1e3}


def convert(log: Path, start: float, parquet: Path) -> int | None:
    """Writes the events of `log`. Returns the worker's id, if the node is a worker."""
    worker, draft = None, parquet.with_suffix(".csv")
    with open(log) as lines, open(draft, "w", newline="") as output:
        writer = csv.DictWriter(output, COLUMNS)
        for text in lines:
            # A killed node can leave half a line.
            if not (text.startswith("{") and text.endswith("}\n")):
                continue
            line = json.loads(text)
            if line.get("message") == "following a leader":
                worker = first_number(line["worker"])
            elif line.get("message") in KINDS:
                writer.writerow(row(line, start))
    source = f"read_csv({quote(draft)}, columns = {COLUMNS}, auto_detect = false, header = false)"
    duckdb.execute(
        f"COPY (FROM {source}) TO {quote(parquet)} (COMPRESSION zstd, PARQUET_VERSION v2)"
    )
    draft.unlink()
    return worker


def row(line: dict[str, Any], start: float) -> dict[str, Any]:
    either = lambda *names: next((line[name] for name in names if name in line), None)  # noqa: E731
    ended = datetime.fromisoformat(line["timestamp"]).timestamp() - start
    size = either("block_bytes", "run_bytes", "bytes")
    return {
        "kind": line["message"],
        "ended": round(ended * 1e3),
        "took": millis(line.get("took")),
        "waited": millis(either("waited", "first_byte")),
        "sync": millis(line.get("sync")),
        "peer": first_number(either("from", "worker", "open.worker")),
        "kilobytes": size and round(size / 1e3),
        "task": first_number(line.get("partitions")),
        "splits": line.get("splits"),
        "percent": round(100 * line["speed"]) if "speed" in line else None,
        "detail": " ".join(str(line[name]) for name in DETAILS if name in line),
    }


def millis(duration: str | None) -> int | None:
    """Reads a duration as Rust prints it, such as `1.5s` or `Some(12µs)`."""
    match = re.search(r"([\d.]+)(ns|µs|ms|s)", duration or "")
    return round(float(match[1]) * MILLIS[match[2]]) if match else None


def first_number(value: object) -> int | None:
    match = re.search(r"\d+", str(value))
    return int(match[0]) if match else None
