"""What refreshes cost over several nights, in bytes and files."""

import os
import re
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from rig import ALONE, Nodes, case, cluster, known_issue, outcome, unless, write

JOIN = ["join", "scans", "parcels", "--on=k", "--how=left"]
noise = np.random.default_rng(1)


def one_input(name: str) -> list[str]:
    Path("in").mkdir(exist_ok=True)
    return ["--input", "in"]


def attach(nodes: Nodes) -> None:
    for table in "scans", "parcels":
        nodes.must("attach", table, table, "--replace")


def randoms(names: str, rows: int) -> dict[str, Any]:
    return {name: noise.integers(2**62, size=rows) for name in names}


def nights_with_expiry(nodes: Nodes) -> Iterator[None]:
    """`scans` has no partitions. Each night a fortieth of its files expire, a twentieth are new, and `parcels` loses a fiftieth of its keys."""
    rows, count = 25_000, 150_000
    parcels, files = pa.table({"k": np.arange(count), **randoms("wxyz", count)}), list[str]()
    while True:
        for _ in range(4 if files else 80):
            files.append(f"in/scans/{noise.integers(2**62):016x}.parquet")
            write(files[-1], k=noise.integers(count, size=rows), **randoms("abc", rows))
        write(
            "in/parcels/0.parquet", **dict(zip(parcels.column_names, parcels.columns, strict=True))
        )
        attach(nodes)
        yield
        parcels = parcels.filter(noise.random(parcels.num_rows) > 0.018)
        for _ in range(2):
            os.remove(files.pop(0))


@case
@known_issue("B712", "an incremental night moved", is_a_race=True)
def an_incremental_night_moves_fewer_bytes_than_a_replacement() -> str | None:
    with cluster(3, worker_flags=one_input) as nodes:
        for _ in zip(range(3), nights_with_expiry(nodes), strict=False):
            whole = nodes.must(*JOIN, "--into=whole", "--replace")
            kept = nodes.must(*JOIN, "--into=kept", "--refresh")
            moved = [it["shuffled_bytes"] + it["copied_bytes"] for it in (kept, whole)]
            if kept["refresh"] == "incremental" and moved[0] > moved[1]:
                return f"an incremental night moved {moved[0]} bytes, and --replace {moved[1]}"
    return None


@case
@known_issue("B713", "times as large", is_a_race=True)
def a_result_whose_files_expire_stays_near_the_size_of_a_fresh_one() -> str | None:
    with cluster(2, worker_flags=one_input) as nodes:
        for _ in zip(range(6), nights_with_expiry(nodes), strict=False):
            kept = nodes.must(*JOIN, "--into=kept", "--refresh")
        ratio = kept["bytes"] / nodes.must(*JOIN, "--into=fresh", "--refresh")["bytes"]
        return unless(ratio <= 1.4, f"the result is {ratio:.2f} times as large as a fresh one")


def gives_nothing_back(how: str = "LEFT", key: str = "int64", is_int96: bool = False) -> str | None:
    """Every scan has one partner, and the result has all of its columns."""
    count = 20_000
    for day in range(6):
        seen = pa.array([datetime(2027, 1, 1 + day)] * count)
        scans = pa.table(
            {"parcel": pa.array(range(count), key), "seen": seen, **randoms("a", count)}
        )
        Path(f"in/scans/day={day}").mkdir(parents=True)
        path = f"in/scans/day={day}/0.parquet"
        pq.write_table(scans, path, use_deprecated_int96_timestamps=is_int96)
    query = f"SELECT s.*, p.* FROM scans s {how} JOIN parcels p ON parcel = id"
    with cluster(2, worker_flags=one_input) as nodes:
        for night in range(2):
            write("in/parcels/0.parquet", id=range(count), city=[night, *range(1, count)])
            attach(nodes)
            reason = nodes.must("sql", query, "--into=out", "--refresh")["refresh_reason"]
        return unless("gives back" in reason, f"one changed key reads the big table: {reason}")


@case
@known_issue("B719", "reads the big table")
def a_result_gives_back_rows_with_int96() -> str | None:
    return gives_nothing_back(is_int96=True)


@case
@known_issue("B719", "reads the big table")
def a_result_gives_back_rows_whose_key_is_narrower_than_their_partners() -> str | None:
    return gives_nothing_back(key="int32")


@case
@known_issue("B719", "reads the big table")
def the_result_of_a_full_join_in_sql_gives_back_rows() -> str | None:
    return gives_nothing_back(how="FULL")


@case
@known_issue("B720", "one night compacted")
def one_night_compacts_only_a_part_of_a_table_with_no_partitions() -> str | None:
    files, rows = 20, 80_000
    for number in range(files):
        write(
            f"scans/{number:02}.parquet", k=noise.integers(rows, size=rows), **randoms("abc", rows)
        )
    for night in range(5):
        write("parcels/0.parquet", k=np.arange(rows), city=np.arange(rows) % 10 < night)
        refresh = outcome(*JOIN, "--into=out", "--format=delta", "--refresh", *ALONE).must()
        again = re.search(r"(\d+) to compact or mend", refresh["refresh_reason"])
        if again and int(again[1]) > files / 2:
            return f"one night compacted {again[1]} of {files} files"
    return None


@case
@known_issue("B721", "a quiet night read", is_a_race=True)
def files_that_were_compacted_are_read_only_once() -> str | None:
    rows, days = 100_000, [Path(f"in/scans/day={day}") for day in range(4)]
    for file in [day / name for day in days for name in ("a.parquet", "b.parquet")]:
        write(file, k=noise.integers(1000, size=rows), **randoms("a", rows))
    write("in/parcels/0.parquet", k=range(1000), city=range(1000))
    with cluster(2, worker_flags=one_input) as nodes:

        def read_by_a_refresh() -> int:
            def total() -> int:
                counts = [Path(f"/proc/{nodes.processes[it].pid}/io") for it in nodes.workers]
                return sum(int(it.read_text().split()[1]) for it in counts)

            before = total()
            nodes.must(*JOIN, "--into=out", "--refresh")
            return total() - before

        attach(nodes)
        read_by_a_refresh()
        usual = read_by_a_refresh()
        for day in days:
            old = sorted(day.iterdir())
            pq.write_table(pq.read_table(old, partitioning=None), day / "both.parquet")
            list(map(os.remove, old))
        attach(nodes)
        read_by_a_refresh()
        more, size = (
            read_by_a_refresh() - usual,
            sum(f.stat().st_size for f in Path("in").rglob("*.parquet")),
        )
        return unless(
            more < size / 2, f"a quiet night read {more} bytes more, of a table of {size}"
        )
