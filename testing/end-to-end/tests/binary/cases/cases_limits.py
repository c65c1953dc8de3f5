"""Inputs within the stated limits that are wide, dense, skewed or in very many files."""

import itertools
import os
import string
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from rig import (
    case,
    cluster,
    known_issue,
    outcome,
    stall_timeout,
    unless,
    with_peak_mib,
    write,
)

JOIN = ["join", "l", "r", "--on=k", "--into=out"]
SMALLEST = ["--memory=16MiB", "--threads=2"]
noise = np.random.default_rng(1)


def put(path: str, columns: dict[str, Any], **options: object) -> None:
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path, compression="zstd", **options)


def put_keys(count: int) -> None:
    put("r/0.parquet", {"k": np.arange(count), "v": np.arange(count)})


def put_codes(letters: int, codes: int, columns: int, rows: int) -> None:
    words = itertools.product(string.ascii_uppercase, repeat=letters)
    known = pa.array(map("".join, itertools.islice(words, codes)))
    picked = {f"c{it}": known.take(noise.integers(codes, size=rows)) for it in range(columns)}
    put("l/0.parquet", {"k": noise.integers(1000, size=rows), **picked})
    put_keys(1000)


def put_small_files(folder: str, count: int) -> None:
    """Each has ten rows."""
    for number in range(count):
        path = f"{folder}/{number // 1000}/{number}.parquet"
        if number % 1000:
            os.link(f"{folder}/{number // 1000}/{number // 1000 * 1000}.parquet", path)
        else:
            put(path, {"k": noise.integers(1000, size=10)}, store_schema=False)


def size(*folders: str) -> int:
    return sum(file.stat().st_size for folder in folders for file in Path(folder).iterdir())


@case
def short_scratch_costs_a_join_of_dense_files_only_passes() -> str | None:
    rows, options = 2_000_000, "COMPRESSION zstd, PARQUET_VERSION v2"
    for side in "lr":
        os.mkdir(side)
        query = f"SELECT i AS k, i * 3 AS {side}1, i * 7 AS {side}2, i * 11 AS {side}3 FROM range({rows}) t(i)"
        duckdb.sql(f"COPY ({query}) TO '{side}/0.parquet' ({options})")
    join = outcome(*JOIN, *SMALLEST, "--scratch=8MiB", stall_timeout(30))
    return unless(join.get("rows") == rows, f"with {size('l', 'r')} bytes of input it {join}")


@case
@known_issue("B703", "--scratch is used up")
def short_scratch_costs_a_hot_key_in_one_row_group_only_passes() -> str | None:
    rows = 1_000_000
    keys = np.where(noise.random(rows) < 0.9, 0, noise.integers(100_000, size=rows))
    put("l/0.parquet", {"k": keys, **{it: noise.integers(2**62, size=rows) for it in "abc"}})
    put_keys(100_000)
    join = outcome(*JOIN, *SMALLEST, "--scratch=8MiB", stall_timeout(30))
    return unless(join.get("rows") == rows, f"the join {join}")


@case
def many_dictionaries_of_short_codes_are_read_within_memory() -> str | None:
    put_codes(letters=3, codes=7000, columns=120, rows=14_000)
    for number in range(1, 8):
        os.link("l/0.parquet", f"l/{number}.parquet")
    join, peak = with_peak_mib(*JOIN, "--memory=128MiB", "--threads=8")
    join.must()
    return unless(peak <= 128 + 64, f"it peaked at {peak} MiB")


@case
def a_file_of_many_small_dictionaries_is_not_refused() -> str | None:
    put_codes(letters=2, codes=26 * 26, columns=1700, rows=1500)
    join = outcome(*JOIN, *SMALLEST)
    return unless(join.get("rows") == 1500, f"the join {join}")


@case
def a_join_of_49_000_columns_is_not_failed_as_stuck() -> str | None:
    values = pa.array(range(20))
    columns = {"k": values} | {f"c{number}": values for number in range(49_000)}
    put("l/0.parquet", columns, store_schema=False)
    put_keys(20)
    join = outcome(*JOIN, "--memory=1GiB", "--threads=2", "--stall-timeout=6s")
    return unless(join.get("rows") == 20, f"the join {join}")


@case
@known_issue("B706", "it peaked at")
def a_join_of_80_000_files_with_no_cluster_stays_within_memory() -> str | None:
    put_small_files("l", 80_000)
    put_keys(1000)
    join, peak = with_peak_mib(*JOIN, *SMALLEST)
    join.must()
    return unless(peak <= 16 + 64, f"it peaked at {peak} MiB")


@case
@known_issue("B707", "a row needs more memory")
def a_long_struct_counts_once_in_its_row_if_it_is_the_key() -> str | None:
    key = [{"x": noise.bytes(3 << 20), "y": noise.bytes(3 << 20)}]
    write("l/0.parquet", k=key, a=[0])
    write("r/0.parquet", k=key, b=[0])
    join = outcome(*JOIN, *SMALLEST)
    return unless(join.get("rows") == 1, f"the join {join}")


@case
@known_issue("B711", "its footer needs more memory")
def a_wide_result_can_be_read_with_the_memory_that_wrote_it() -> str | None:
    rows, flags = 2800, ["--memory=128MiB", "--threads=8"]
    columns = {f"c{number}": noise.integers(100, size=rows) for number in range(7000)}
    for number in range(4):
        part = {name: values[number::4] for name, values in columns.items()}
        put(f"l/{number}.parquet", {"k": part["c0"], **part}, use_dictionary=False)
    put_keys(100)
    outcome(*JOIN, *flags).must()
    read = outcome("sql", "SELECT sum(c1) FROM out", *flags)
    return unless(read.get("values") == [[str(columns["c1"].sum())]], f"reading it {read}")


@case
@known_issue("B714", "read calls")
def a_dictionary_in_scratch_is_not_read_value_by_value() -> str | None:
    def read_calls() -> int:
        """These include the calls of commands that have ended."""
        return int(Path("/proc/self/io").read_text().partition("syscr:")[2].split()[0])

    rows = 40_000
    columns = {f"c{number}": noise.permutation(rows) for number in range(90)}
    put("l/0.parquet", {"k": noise.integers(1000, size=rows), **columns})
    put_keys(1000)
    before = read_calls()
    outcome(*JOIN, *SMALLEST).must()
    calls = read_calls() - before
    return unless(calls < rows, f"{rows} rows took {calls} read calls")


@case
@known_issue("B717", "times the coordinator's CPU", is_a_race=True)
def the_leaders_work_grows_in_step_with_the_files_of_a_table() -> str | None:
    put_keys(1000)
    with cluster(2) as nodes:

        def ticks() -> int:
            status = Path(f"/proc/{nodes.processes['c0'].pid}/stat").read_text()
            return sum(map(int, status.rpartition(")")[2].split()[11:13]))

        nodes.must("load", "r", "r")
        spent = []
        for count in 6000, 96_000:
            put_small_files(f"w0/input/{count}", count)
            nodes.must("attach", "l", count, "--min-copies=1", "--replace")
            before = ticks()
            nodes.must(*JOIN, "--replace")
            spent.append(ticks() - before)
        growth = spent[1] / spent[0]
        return unless(
            growth <= 32, f"16 times the files took {growth:.1f} times the coordinator's CPU"
        )


@case
@known_issue("B718", "the last rows shuffled", is_a_race=True)
def a_filter_that_drops_the_first_rows_of_each_file_gets_no_worse_plan() -> str | None:
    rows, keys = 200_000, 4_200_000
    for day in range(8):
        columns = {"k": noise.integers(keys, size=rows), "seq": np.arange(rows)}
        put(f"l/{day}.parquet", columns | {it: noise.integers(2**62, size=rows) for it in "abc"})
    for number, own in enumerate(np.split(np.arange(keys), 6)):
        put(f"r/{number}.parquet", {"k": own, "v": noise.integers(2**62, size=len(own))})
    with cluster(6, worker_flags=lambda _: ["--memory", "64MiB", "--threads", "2"]) as nodes:
        nodes.must("load", "l", "l")
        nodes.must("load", "r", "r")
        first, last = (
            nodes.must(*JOIN, "--replace", f"--left-where=seq // {rows // 2} = {half}")[
                "shuffled_bytes"
            ]
            for half in (0, 1)
        )
        return unless(last < 1.5 * first, f"the last rows shuffled {last} bytes, the first {first}")
