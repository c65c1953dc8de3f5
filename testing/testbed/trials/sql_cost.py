"""Runs a suite of statements with no cluster and in DuckDB, and compares their rows and their CPU time.

Both read the same Parquet files and write zstd Parquet. Only the rows decide whether it passes.
"""

import argparse
import json
import math
import os
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import duckdb
from costs.suites import SUITES

LONG_SECONDS = 10
"""From so much of DuckDB's CPU time on, the cost of starting counts for little."""
INEXACT_ROWS_MAX = 1_000_000


@dataclass
class Outcome:
    name: str
    verdict: str
    ours: float
    theirs: float

    @property
    def ratio(self) -> float:
        return self.ours / self.theirs


def run(
    options: argparse.Namespace, duck: duckdb.DuckDBPyConnection, tables: Path, name: str, sql: str
) -> Outcome:
    with tempfile.TemporaryDirectory(dir=options.work) as work:
        began = time.process_time()
        duck.execute(f"COPY ({sql}) TO '{work}/theirs.parquet' (COMPRESSION zstd)")
        theirs, began = time.process_time() - began, children_seconds()
        flags = [f"--into={work}/ours", f"--threads={options.threads}", "--memory=16GiB"]
        env = os.environ | {"LAZYJOIN_COORDINATORS": "", "TMPDIR": work}
        command = [options.binary, "sql", *flags, "--", sql]
        ended = subprocess.run(command, cwd=tables, env=env, capture_output=True, text=True)
        ours = children_seconds() - began
        if ended.returncode:
            print(ended.stderr[-600:])
        return Outcome(name, "FAILED" if ended.returncode else compare(duck, work), ours, theirs)


def children_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def compare(duck: duckdb.DuckDBPyConnection, work: str) -> str:
    """Sums of floats depend on the order of their rows, so those may differ in the tenth digit."""
    theirs, ours = f"FROM '{work}/theirs.parquet'", f"FROM '{work}/ours/*.parquet'"
    # The empty branch gives both the same types, on which their hashes depend.
    both = [f"({theirs} LIMIT 0) UNION ALL {ours}", f"{theirs} UNION ALL ({ours} LIMIT 0)"]
    [found], [wanted] = (
        duck.sql(f"SELECT count(*), sum(hash(*COLUMNS(*))) FROM ({it})").fetchall() for it in both
    )
    if found == wanted:
        return "equal" if found[0] else "empty"
    if found[0] != wanted[0] or found[0] > INEXACT_ROWS_MAX:
        return "WRONG"
    rows = (duck.sql(f"FROM ({it}) ORDER BY ALL").fetchall() for it in both)
    pairs = (pair for row in zip(*rows, strict=True) for pair in zip(*row, strict=True))
    return "equal" if all(is_close(*it) for it in pairs) else "WRONG"


def is_close(a: object, b: object) -> bool:
    return a == b or (isinstance(a, float) and isinstance(b, float) and math.isclose(a, b))


def summarize(what: str, outcomes: list[Outcome]) -> None:
    if outcomes:
        worst = max(outcomes, key=lambda it: it.ratio)
        ours, theirs = sum(it.ours for it in outcomes), sum(it.theirs for it in outcomes)
        print(
            f"{what} ({len(outcomes)}): median {statistics.median(it.ratio for it in outcomes):.2f},",
            f"worst {worst.ratio:.2f} ({worst.name}), in all {ours:.0f} CPU s against {theirs:.0f}",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=SUITES)
    parser.add_argument("only", nargs="*", help="the names of some statements")
    parser.add_argument("--binary", type=os.path.abspath, required=True)
    parser.add_argument("--scale", type=float, default=1, help="TPC-DS's, or ten million scans")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--data", type=Path, required=True, help="where the tables are kept")
    parser.add_argument("--work", default=tempfile.gettempdir(), help="for results and scratch")
    options = parser.parse_args()

    limits = {"threads": options.threads, "memory_limit": "16GiB"}
    spills = {"temp_directory": f"{options.work}/duckdb", "max_temp_directory_size": "8GB"}
    duck = duckdb.connect(config=limits | spills | {"preserve_insertion_order": False})
    duck.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
    folder = options.data.resolve() / f"{options.suite}-{options.scale:g}"
    if not (listed := folder / "statements.json").exists():
        shutil.rmtree(folder, ignore_errors=True)
        listed.write_text(json.dumps(SUITES[options.suite](duck, folder, options.scale)))
    for table in (folder / "input").iterdir():
        duck.execute(f"CREATE VIEW {table.name} AS FROM '{table}/*.parquet'")

    outcomes = []
    for name, sql in json.loads(listed.read_text()).items():
        if name in (options.only or [name]):
            it = run(options, duck, folder / "input", name, sql.strip().rstrip(";"))
            figures = f"{it.ours:7.2f} CPU s against {it.theirs:7.2f}: {it.ratio:5.2f}"
            print(f"{name:20} {it.verdict:6} {figures}", flush=True)
            outcomes.append(it)
    verdicts = [it.verdict for it in outcomes]
    print(", ".join(f"{verdicts.count(it)} {it}" for it in ["equal", "empty", "WRONG", "FAILED"]))
    summarize("all", outcomes)
    summarize("long in DuckDB", [it for it in outcomes if it.theirs >= LONG_SECONDS])
    sys.exit(not set(verdicts) <= {"equal", "empty"})


if __name__ == "__main__":
    main()
