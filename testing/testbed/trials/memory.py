"""Joins tables that strain a worker's memory or scratch, and prints a line of a Markdown table for each.

A case fails if the result differs from DuckDB's, or a worker's peak private memory passes --memory plus 64 MiB.
"""

import argparse
import sys
import tempfile
from functools import partial
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from cluster import Cluster

sys.path.append(str(Path(__file__).parent.parent / "checker"))
import check

MIB = 1 << 20
SLACK_BYTES = 64 * MIB
ROW_BYTES = 45


class Tables:
    """Writes the tables `big` and `small`. Sizes are given as multiples of one worker's memory."""

    def __init__(self, home, options):
        self.home, self.options = home, options
        self.db = duckdb.connect(config={"threads": 4, "temp_directory": str(home / "spill")})
        self.db.execute("SET enable_progress_bar = false")
        self.random = np.random.default_rng(1)

    def bytes(self, memories):
        return int(memories * self.options.memory * MIB * self.options.scale)

    def path(self, table, index=0):
        (self.home / "input" / table).mkdir(parents=True, exist_ok=True)
        return self.home / "input" / table / f"{index}.parquet"

    def narrow(self, table, rows, key="i", files=8, options="COMPRESSION zstd"):
        for file in range(files):
            span = f"{rows * file // files}, {rows * (file + 1) // files}"
            self.db.execute(f"COPY ({narrow_rows(table, span, key)}) TO '{self.path(table, file)}' ({options})")

    def blobs(self, table, keys, sizes, files=4, **options):
        for file in range(files):
            blobs = pa.array([self.random.bytes(size) for size in sizes[file::files]], pa.large_binary())
            pq.write_table(pa.table({"key": keys[file::files], f"{table}_blob": blobs}), self.path(table, file), **options)


def narrow_rows(table, span, key):
    return f"""SELECT ({key})::BIGINT AS key, md5(i::VARCHAR) AS {table}_code, 'depot ' || hash(i, 1) % 900 AS {table}_depot,
        hash(i, 2) / 7 AS {table}_weight, (hash(i, 3) >> 24)::BIGINT AS {table}_time, hash(i, 4) AS {table}_serial,
        CASE WHEN i % 9 > 0 THEN 'left with neighbour ' || hash(i, 5) % 50000 END AS {table}_note FROM range({span}) t(i)"""


def large_input(tables, times, hot=0):
    rows = tables.bytes(times * tables.options.workers) // ROW_BYTES
    tables.narrow("big", rows * 15 // 16, f"CASE WHEN hash(i, 9) % 100 < {hot} THEN 0 ELSE hash(i) % {rows // 16} END", files=16)
    tables.narrow("small", rows // 16)


def large_small_table(tables):
    rows = tables.bytes(4 * tables.options.workers) // ROW_BYTES
    tables.narrow("big", 2 * rows, f"hash(i) % {rows}")
    tables.narrow("small", rows)


def wide_hot_key(tables):
    rows = tables.bytes(1.5) // MIB + 1
    for table in ("big", "small"):
        tables.blobs(table, np.zeros(rows, np.int64), [MIB] * rows, compression="zstd")


def duckdb_row_group(tables, options):
    rows = tables.bytes(12) // ROW_BYTES
    tables.narrow("big", rows, f"hash(i) % {rows // 16}", files=1, options=f"ROW_GROUP_SIZE {2 * rows}, {options}")
    tables.narrow("small", rows // 16)


def pyarrow_row_group(tables, repeats=1, **options):
    rows = tables.bytes(12) // ROW_BYTES
    big = tables.db.sql(narrow_rows("big", rows // repeats, f"hash(i) % {rows // 16}")).to_arrow_table()
    if repeats > 1:
        big = big.take(tables.random.integers(0, len(big), rows))
    pq.write_table(big, tables.path("big"), row_group_size=rows, max_rows_per_page=rows, **{"compression": "zstd", **options})
    tables.narrow("small", rows // 16)


def blobs(tables, **options):
    rows = tables.bytes(8 * tables.options.workers) // (5 * MIB) + 4
    for table, keys in ("big", np.arange(2 * rows) % rows), ("small", np.arange(rows)):
        tables.blobs(table, keys, tables.random.integers(2 * MIB, 8 * MIB, len(keys)), **options)


def many_columns(tables, writer, columns=600):
    rows = tables.bytes(8 * tables.options.workers) // (4 * columns)
    kinds = ["hash(i, {}) >> 40", "(hash(i, {}) % 99999) / 100", "'item ' || hash(i, {}) % 5000", "(hash(i, {}) >> 16)::VARCHAR"]
    for table, count in ("big", rows), ("small", rows // 4):
        values = ", ".join(f"{kinds[at % 4].format(at)} AS {table}_{at}" for at in range(columns))
        query = f"SELECT i % {rows // 4} AS key, {values} FROM range({count}) t(i)"
        if writer == "duckdb":
            tables.db.execute(f"COPY ({query}) TO '{tables.path(table)}' (COMPRESSION zstd)")
        else:
            pq.write_table(tables.db.sql(query).to_arrow_table(), tables.path(table))


ONE_PAGE = {"data_page_size": 1 << 30, "use_dictionary": False}
CASES = {
    "input-50x": partial(large_input, times=50),
    "input-200x": partial(large_input, times=200),
    "small-table-4x": large_small_table,
    "wide-hot-key": wide_hot_key,
    "group-duckdb": partial(duckdb_row_group, options="COMPRESSION zstd"),
    "group-duckdb-v2": partial(duckdb_row_group, options="COMPRESSION snappy, PARQUET_VERSION v2"),
    "group-pyarrow": pyarrow_row_group,
    "group-one-page": partial(pyarrow_row_group, **ONE_PAGE),
    "group-dictionary": partial(pyarrow_row_group, repeats=3, dictionary_pagesize_limit=1 << 30),
    "group-split": partial(pyarrow_row_group, **ONE_PAGE, use_byte_stream_split=["key", "big_weight", "big_time", "big_serial"]),
    "group-delta": partial(pyarrow_row_group, **ONE_PAGE, column_encoding={"big_code": "DELTA_BYTE_ARRAY", "big_note": "DELTA_LENGTH_BYTE_ARRAY"}),
    "blobs": partial(blobs, compression="zstd"),
    "blobs-plain": partial(blobs, use_dictionary=False),
    "columns-duckdb": partial(many_columns, writer="duckdb"),
    "columns-pyarrow": partial(many_columns, writer="pyarrow"),
    "scratch-ample": partial(large_input, times=12),
    "scratch-quarter": partial(large_input, times=12),
    "scratch-ample-hot": partial(large_input, times=12, hot=40),
    "scratch-quarter-hot": partial(large_input, times=12, hot=40),
    "scratch-quarter-hot-full": partial(large_input, times=12, hot=40),
}


def bytes_under(folder):
    return sum(path.stat().st_size for path in folder.rglob("*.parquet"))


def run(name, home, options):
    how = "full" if name.endswith("full") else "inner"
    tables = Tables(home, options)
    CASES[name](tables)
    input_bytes = bytes_under(home / "input")
    flags = ["--scratch", f"{input_bytes // options.workers // 4}B"] if "quarter" in name else []
    with Cluster(options.binary, home, options.workers, options.memory, *flags) as cluster:
        for table in ("big", "small"):
            cluster.run("attach", table, table)
        cluster.run("join", "big", "small", "--on", "key", "--how", how, "--into", "result")
        cluster.run("export", "result", home / "result")
        usage = cluster.usage()
    peak_bytes, cpu_seconds = usage["peak_memory_bytes"], usage["cpu_seconds"]
    query = {"left": home / "input/big", "right": home / "input/small", "on": ["key"], "how": how}
    problems = check.check(tables.db, home / "result", check.expect(tables.db, query))
    if peak_bytes > options.memory * MIB + SLACK_BYTES:
        problems.append("over its memory")
    figures = [input_bytes / 1e6, bytes_under(home / "result") / 1e6, peak_bytes / MIB, cpu_seconds]
    return [f"{figure:.0f}" for figure in figures], problems


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=f"of {', '.join(CASES)}; all by default")
    parser.add_argument("--binary", default="target/release/lazyjoin")
    parser.add_argument("--memory", type=int, default=16, help="each worker's, in MiB")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size of every table")
    options = parser.parse_args()
    print("| Case | Input MB | Result MB | Peak MiB | CPU s | Verdict |\n|---|--:|--:|--:|--:|---|")
    failed = False
    for name in options.cases:
        with tempfile.TemporaryDirectory() as home:
            try:
                figures, problems = run(name, Path(home), options)
            except RuntimeError as error:
                figures, problems = [""] * 4, [str(error)]
        print("|", " | ".join([name, *figures, "; ".join(problems) or "met"]), "|", flush=True)
        failed |= bool(problems)
    sys.exit(failed)


if __name__ == "__main__":
    main()
