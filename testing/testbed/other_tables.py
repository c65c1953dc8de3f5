"""Times engines, with no cluster, on kinds of tables that no tuning has used. It needs DuckDB, which makes the tables and checks every result."""

import argparse
import resource
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import duckdb

# Both are of the row's number `i`. The second is the number of a row of the small table, and favours low ones.
DRAW = "hash(i, {seed})"
SKEWED = f"floor({{keys}} * pow({DRAW} % 1000003 / 1000003, 3))::BIGINT"
PLAIN = f"i AS id, {DRAW} % 100000 / 100 AS amount, 'kind' || {DRAW} % 17 AS kind"
WIDE = ", ".join(f"(hash(i, {n}) % {3 ** (n % 19 + 1)})::BIGINT AS c{n}" for n in range(100))
NESTED = f"{{{{'at': i, 'tags': ['t' || i % 50, 't' || i % 7]}}}} AS head, range(({DRAW} % 9)::INT) AS items"
TEXT = "array_to_string([md5((i + n % 11)::TEXT) FOR n IN range(100)], ' ') AS body"


@dataclass(frozen=True)
class Case:
    name: str
    rows: int
    columns: str = PLAIN
    #: The key's columns, of the number `n`.
    key: str = "n AS k"
    on: str = "k"
    #: The small table has one in so many of the big table's keys.
    sparseness: int = 1
    flags: tuple[str, ...] = ()
    is_sql: bool = False


CASES = [
    Case("integer", 60_000_000),
    Case("composite", 40_000_000, key="n // 1000 AS k, 'shop' || n % 1000 AS s", on="k,s"),
    Case("wide", 3_000_000, WIDE),
    Case("nested", 15_000_000, NESTED),
    Case("text", 600_000, TEXT),
    Case("few-matches", 60_000_000, sparseness=100),
    Case("1MB", 80_000),
    Case("16MiB", 4_000_000, flags=("--memory=16MiB", "--threads=2")),
    Case("sql", 60_000_000, is_sql=True),
]


def generate(case: Case, folder: Path, seed: int, scale: float) -> None:
    rows = int(case.rows * scale)
    keys = rows // 10
    big = (
        f"SELECT {case.key}, {case.columns} FROM (SELECT i, {SKEWED} AS n FROM range({rows}) t(i))"
    )
    small = f"SELECT {case.key}, md5(n::TEXT) AS name FROM range(0, {keys}, {case.sparseness}) t(n)"
    for name, query in [("big", big.format(seed=seed, keys=keys)), ("small", small)]:
        duckdb.sql(
            f"COPY ({query}) TO '{folder / name}' (FORMAT parquet, COMPRESSION zstd, FILE_SIZE_BYTES '32MB')"
        )


def digest(rows: str, columns: list[str]) -> object:
    return duckdb.sql(f"SELECT count(*), sum(hash({', '.join(columns)})) FROM ({rows})").fetchall()


def cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def timed(binary: Path, case: Case, folder: Path) -> str:
    """Returns the seconds and the CPU seconds of one join, and exits if its result is wrong."""
    statement = f"SELECT * FROM '{folder}/big' b JOIN '{folder}/small' s USING ({case.on})"
    words = ["sql", statement] if case.is_sql else ["join", "big", "small", "--on", case.on]
    began, cpu = time.monotonic(), cpu_seconds()
    command = [str(binary), *words, *case.flags, "--into", f"{folder}/out/"]
    ended = subprocess.run(command, cwd=folder, check=False, capture_output=True, text=True)
    if ended.returncode:
        raise SystemExit(f"{binary} failed on {case.name}: {ended.stderr[-300:]}")
    figures = f"{time.monotonic() - began:.2f}/{cpu_seconds() - cpu:.2f}"
    expected = (
        f"FROM '{folder}/big/*.parquet' b JOIN '{folder}/small/*.parquet' s USING ({case.on})"
    )
    columns = duckdb.sql(expected).columns
    if digest(f"FROM '{folder}/out/*.parquet'", columns) != digest(expected, columns):
        raise SystemExit(f"{binary} is WRONG on {case.name}")
    shutil.rmtree(folder / "out")
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "binaries", nargs="+", type=Path, help="engines, which take turns on each case"
    )
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--scale", type=float, default=1.0, help="multiplies the rows of every case"
    )
    parser.add_argument("--work", help="where the tables go")
    options = parser.parse_args()
    duckdb.sql("SET temp_directory = ''; SET enable_progress_bar = false")
    for case in CASES:
        with tempfile.TemporaryDirectory(dir=options.work) as work:
            folder = Path(work).resolve()
            generate(case, folder, options.seed, options.scale)
            turns = options.binaries * options.runs
            figures = [timed(binary.resolve(), case, folder) for binary in turns]
            print(case.name, *figures, flush=True)


if __name__ == "__main__":
    main()
