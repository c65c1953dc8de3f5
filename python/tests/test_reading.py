"""Every row once and undamaged, or an error, whatever happens to the workers."""

import os
import signal
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness import PARCELS, Cluster, ShownError, children, frozen, known_issue, wait_until, write

from lazyjoin import BadInputError, Client, FailedError, Table
from lazyjoin._command import Run

FILES = 2
FILE_ROWS = 2_000_000

CONSUMERS: dict[str, Callable[[Table], object]] = {
    "pyarrow": lambda table: pa.table(table).num_rows,
    "polars": lambda table: pl.DataFrame(table).height,
    "duckdb": lambda table: duckdb.from_arrow(table).count("*").fetchall()[0][0],
}


@pytest.fixture
def big(cluster: Cluster) -> pa.Table:
    """Each of its files is far more than a reader holds, so a fault comes in mid-file."""
    rows = pa.table({"row": pa.array(range(FILES * FILE_ROWS))})
    rows = rows.append_column("noise", pc.random(len(rows), initializer=1))
    for file in range(FILES):
        write(cluster.input / f"big/{file}.parquet", rows.slice(file * FILE_ROWS, FILE_ROWS))
    cluster.client.load("big", cluster.input / "big")
    return rows


def in_order(batches: Iterable[pa.RecordBatch]) -> pa.Table:
    return pa.Table.from_batches(list(batches)).sort_by("row")


def damage_middle(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(path.stat().st_size * 3 // 5)
        file.write(b"not what was written")


def test_types_come_through_a_join(cluster: Cluster, client: Client) -> None:
    rows = pa.table(
        {
            "id": pa.array([1, 2]),
            "text": pa.array(["é", None]),
            "kind": pa.array(["a", "b"]).dictionary_encode(),
            "price": pa.array([Decimal("1.25"), None]),
            "day": pa.array([date(2027, 1, 1), None]),
            "at": pa.array([datetime(2027, 1, 1), None], pa.timestamp("us", "Europe/Oslo")),
            "stops": pa.array([[{"depot": 1}], []]),
            "tags": pa.array([[("k", 1)], None], pa.map_(pa.string(), pa.int32())),
        }
    )
    write(cluster.input / "typed/0.parquet", rows)
    client.attach("typed", "typed")
    client.join("typed", "parcels", on="id", how="semi", into="out")
    out = client.read("out")
    assert out.schema.types == rows.schema.types
    assert sorted(out.to_arrow().to_pylist(), key=lambda row: row["id"]) == rows.to_pylist()
    assert [consume(out) for consume in CONSUMERS.values()] == [2, 2, 2]


def test_files_that_differ_in_layout_have_one_schema(cluster: Cluster) -> None:
    names = pa.array(["a", "b"])
    write(cluster.input / "t/0.parquet", pa.table({"row": [0, 1], "name": names}))
    coded = pa.table({"name": names.dictionary_encode(), "row": pa.array([2, 3])})
    write(cluster.input / "t/1.parquet", coded)
    write(cluster.input / "t/2.parquet", coded.slice(0, 0))
    cluster.client.attach("t", "t")
    rows = in_order(cluster.client.read("t"))
    assert rows.to_pydict() == {"row": [0, 1, 2, 3], "name": ["a", "b", "a", "b"]}
    excerpt = cluster.client.read("t", columns=["name", "row"], limit=3).to_arrow()
    assert list(excerpt.to_pydict().items()) == [("name", ["a", "b", "a"]), ("row", [0, 1, 2])]


def test_hive_style_folders_are_columns(cluster: Cluster) -> None:
    write(cluster.input / "t/depot=north/0.parquet", pa.table({"row": [0, 1]}))
    write(cluster.input / "t/depot=south/0.parquet", pa.table({"row": [2]}))
    cluster.client.attach("t", "t")
    depots = cluster.client.read("t", columns=["depot"], limit=3).to_arrow()
    assert depots.to_pydict() == {"depot": ["north", "north", "south"]}


def test_an_empty_result_has_its_schema(client: Client) -> None:
    client.join("parcels", "scans", on="id", how="anti", into="out")
    assert pa.table(client.read("out")).to_pydict() == {"id": [], "size": []}


def test_duckdb_may_scan_twice_or_stop_early(cluster: Cluster, big: pa.Table) -> None:
    others = children()
    with duckdb.connect() as database:
        database.register("t", cluster.client.read("big", columns=["row"]))
        count = database.execute("SELECT count(*) FROM t JOIN t AS u USING (row)").fetchall()
        assert count == [(big.num_rows,)]
        assert len(database.sql("FROM t LIMIT 3").fetchall()) == 3
    wait_until(lambda: children() == others)


@pytest.mark.parametrize("worker", [0, 1])
def test_a_worker_dies_in_mid_stream(cluster: Cluster, big: pa.Table, worker: int) -> None:
    batches = iter(cluster.client.read("big"))
    first = next(batches)
    os.kill(cluster.workers[worker], signal.SIGKILL)
    assert in_order([first, *batches]).equals(big)


def test_a_worker_and_the_quorum_freeze_in_mid_stream(cluster: Cluster, big: pa.Table) -> None:
    batches = iter(cluster.client.read("big"))
    first = next(batches)
    with frozen(cluster.workers[0], *cluster.coordinators):
        assert in_order([first, *batches]).equals(big)


def test_damaged_copies_are_skipped_and_repaired(cluster: Cluster, big: pa.Table) -> None:
    def is_whole(path: Path) -> bool:
        with suppress(FileNotFoundError):
            return b"not what was written" not in path.read_bytes()
        return False

    copies = cluster.copies(0)
    assert len(copies) == FILES
    for copy in copies:
        damage_middle(copy)
    assert in_order(cluster.client.read("big")).equals(big)
    wait_until(lambda: any(map(is_whole, copies)))


def test_losing_both_copies_raises(cluster: Cluster, big: pa.Table) -> None:
    batches = iter(cluster.client.read("big", stall_timeout="1s"))
    next(batches)
    for worker in cluster.workers:
        os.kill(worker, signal.SIGKILL)
    with pytest.raises(FailedError) as raised:
        list(batches)
    assert raised.value.kind == "stuck"


@pytest.mark.parametrize("consumer", CONSUMERS)
def test_no_consumer_accepts_a_partial_table(
    cluster: Cluster, big: pa.Table, consumer: str
) -> None:
    cluster.client.attach("attached", "big")
    damage_middle(cluster.input / "big/1.parquet")
    with pytest.raises(Exception, match="its contents have changed"):
        CONSUMERS[consumer](cluster.client.read("attached", stall_timeout="1s"))


def test_a_killed_command_raises(cluster: Cluster, big: pa.Table) -> None:
    others = children()
    batches = iter(cluster.client.read("big"))
    next(batches)
    (command,) = children() - others
    os.kill(command, signal.SIGKILL)
    with pytest.raises(FailedError) as raised:
        list(batches)
    assert raised.value.kind == "died"


def test_a_preference_that_yields_tries_both_holders(cluster: Cluster, big: pa.Table) -> None:
    holder = cluster.client.status()["workers"][0]["address"]
    words = ["cat", "big", "--segments=0-1", f"--prefer={holder}"]
    words += [f"--coordinators={cluster.addresses}", f"--keys={cluster.keys}"]
    for more, holders in [([], 1), (["--unless-slower"], 2)]:
        with Run([*words, *more], keep_output=True) as run:
            assert in_order(pa.ipc.open_stream(run.output)) == big
            assert len(run.finish()["holders_asked"]) == holders


def test_two_versions_are_never_mixed(cluster: Cluster, client: Client) -> None:
    table = client.read("scans")
    client.attach("scans", "parcels", replace=True)
    with pytest.raises(FailedError) as raised:
        list(table)
    assert raised.value.kind == "withdrawn"


def test_a_lease_keeps_a_replaced_version_until_its_table_is_dropped(client: Client) -> None:
    client.join("scans", "parcels", on="id", into="out")
    table = client.read("out", lease="1h")
    rows = table.to_arrow().sort_by("scan")
    client.join("scans", "parcels", on="id", how="anti", into="out", replace=True)
    assert table.to_arrow().sort_by("scan") == rows
    client.drop("out")
    with pytest.raises(FailedError) as raised:
        list(table)
    assert raised.value.kind == "withdrawn"


def test_memory_does_not_grow_with_a_row_group(cluster: Cluster) -> None:
    rows = pa.table({"noise": pc.random(32_000_000)})
    pq.write_table(rows, cluster.folder / "wide.parquet", row_group_size=rows.num_rows)
    table_bytes = cluster.client.load("t", cluster.folder / "wide.parquet").bytes

    others, rows_left = children(), rows.num_rows
    for batch in cluster.client.read("t"):
        rows_left -= batch.num_rows
        if rows_left < rows.num_rows // 4:
            (command,) = children() - others
            status = Path(f"/proc/{command}/status").read_text().split()
            assert 1024 * int(status[status.index("VmHWM:") + 1]) < table_bytes / 3
            break
    assert (rows_left > 0, children()) == (True, others)


def test_a_polars_frame_has_every_row_each_time_that_it_is_used(
    client: Client, tmp_path: Path
) -> None:
    pq.write_table(pa.table({"id": range(10), "other": range(10)}), tmp_path / "ten.parquet")
    client.load("ten_for_polars", tmp_path / "ten.parquet")
    frame = client.read("ten_for_polars").to_polars()
    halves = [frame.filter(pl.col("other") < 5), frame.filter(pl.col("other") >= 5)]
    for query in [frame, frame, pl.concat(halves)]:
        assert sorted(query.select("id").collect()["id"]) == list(range(10))
    assert [it.head(3).collect().height for it in [frame, *halves]] == [3, 3, 3]
    assert frame.head(7).filter(pl.col("id") >= 5).collect().height == 2
    assert frame.select(pl.len()).collect().item() == 10


def test_a_polars_frame_has_its_rows_though_no_column_is_read(client: Client) -> None:
    frame = client.read("parcels").to_polars()
    assert frame.with_row_index().select(pl.col("index").max()).collect().item() == PARCELS - 1
    for some, rows in [(frame, PARCELS), (frame.head(3), 3)]:
        crossed = some.join(pl.LazyFrame({"rate": [1, 2]}), how="cross")
        assert crossed.select(pl.col("rate").sum()).collect().item() == 3 * rows


def test_a_polars_frame_takes_no_name_for_a_pattern(cluster: Cluster, tmp_path: Path) -> None:
    write(tmp_path / "t.parquet", pa.table({"ab": [1], "^a.*$": [2], "z": [3]}))
    cluster.client.load("patterns", tmp_path / "t.parquet")
    frame = cluster.client.read("patterns").to_polars()
    assert frame.select(pl.nth(2, 1)).collect(engine="in-memory").rows() == [(3, 2)]


def test_a_polars_frame_may_have_tensors(cluster: Cluster, tmp_path: Path) -> None:
    tensors: Any = pa.FixedShapeTensorArray.from_numpy_ndarray(np.arange(8).reshape(2, 2, 2))
    write(tmp_path / "t.parquet", pa.table({"tensor": tensors}))
    cluster.client.load("tensors", tmp_path / "t.parquet")
    frame = cluster.client.read("tensors").to_polars().collect()
    assert sorted(frame["tensor"].to_list()) == [[0, 1, 2, 3], [4, 5, 6, 7]]


def test_pandas_does_not_round_computed_integers_beside_a_null(cluster: Cluster) -> None:
    columns = f"nullif(i, 0) + {2**53} AS n, nullif(i, 0) AS small"
    cluster.client.sql(f"SELECT {columns} FROM range(2) t(i)", into="computed")
    united = cluster.client.query("FROM computed UNION ALL SELECT NULL, NULL")
    for frame in cluster.client.read("computed").to_pandas(), united.to_pandas():
        assert [int(it) for it in frame["n"].dropna()] == [2**53 + 1]
        assert frame["small"].dtype == "float64"


@known_issue("B1032")
def test_pandas_does_not_round_an_index_beside_a_null(cluster: Cluster, tmp_path: Path) -> None:
    frame = pd.DataFrame({"k": [1], "id": [2**53 + 1]}).set_index("id")
    frame.to_parquet(tmp_path / "0.parquet", index=True)
    cluster.client.load("indexed", tmp_path / "0.parquet")
    joined = cluster.client.query("FROM range(1, 3) r(k) LEFT JOIN indexed USING (k)")
    (found,) = joined.to_pandas().index.dropna()
    if int(found) != 2**53 + 1:
        raise ShownError(found)


def test_a_filter_gives_only_its_rows_at_every_use(cluster: Cluster, big: pa.Table) -> None:
    table = cluster.client.read("big", columns=["noise"], where="row % 1000000 = 7")
    expected = sorted(big["noise"][row].as_py() for row in range(7, len(big), 1_000_000))
    assert sorted(table.to_polars().collect()["noise"]) == expected
    assert table.num_rows == len(expected)
    assert sorted(table.to_pandas()["noise"]) == expected
    with pytest.raises(BadInputError, match="no column `city`"):
        cluster.client.read("big", where="city = 'Oslo'")
