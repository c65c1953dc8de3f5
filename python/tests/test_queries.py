"""Joins with no cluster, expressions as keys, and the descriptions of jobs and tables."""

from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import PARCELS, SCANS, write

import lazyjoin
from lazyjoin import BadInputError, Client, MatchCounts


def test_a_join_with_no_cluster_ignores_a_configured_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("LAZYJOIN_COORDINATORS", "127.0.0.1:1")
    scans, parcels, out = tmp_path / "scans", tmp_path / "parcels.parquet", tmp_path / "out"
    write(scans / "0.parquet", pa.table({"ref": ["P-1", "P-2", "P-2", "P-7", None]}))
    write(parcels, pa.table({"id": [1, 2, 3], "city": ["Oslo", "Bern", "Rome"]}))
    on = {"substring(ref, 3, 9)::BIGINT": "ID"}
    select = ["city AS town", "left(city, id) AS short"]
    summary = lazyjoin.join(
        scans, parcels, on=on, into=out, select=select, memory="64MiB", threads=1
    )
    expected = {"town": ["Bern", "Bern", "Oslo"], "short": ["Be", "Be", "O"]}
    assert pq.read_table(out).sort_by("town").to_pydict() == expected
    assert summary.matches("left") == MatchCounts(matched=3, unmatched=2)
    assert summary.matches("right") == MatchCounts(matched=2, unmatched=1)

    with pytest.raises(BadInputError, match="exists"):
        lazyjoin.join(scans, parcels, on=on, into=out)
    assert lazyjoin.join(scans, parcels, on=on, into=out, how="anti", replace=True).rows == 2


def test_nulls_match_in_a_null_safe_key(tmp_path: Path) -> None:
    table, out = tmp_path / "t.parquet", tmp_path / "out"
    write(table, pa.table({"k": [1, None, None], "s": ["a", "b", None]}))
    assert lazyjoin.join(table, table, on=["k <=> k", "s"], into=out).rows == 2
    with pytest.raises(BadInputError, match="is a condition"):
        lazyjoin.join(table, table, on="k < k", into=out, replace=True)


def test_each_item_of_select_is_one_column(tmp_path: Path) -> None:
    left, right, out = tmp_path / "l.parquet", tmp_path / "r.parquet", tmp_path / "out"
    write(left, pa.table({"k": [1], "a": [2], "b": [3], "a,b": [4]}))
    write(right, pa.table({"k": [1]}))
    lazyjoin.join(left, right, on="k", into=out, select=["a,b", "greatest(a,b) AS c"])
    assert pq.read_table(out).to_pydict() == {"a,b": [4], "c": [3]}
    lazyjoin.join(left, right, on="k", into=out, select=["a", "b"], replace=True)
    assert pq.read_table(out).to_pydict() == {"a": [2], "b": [3]}


@pytest.mark.parametrize("name", ["a,b", "price (usd)", "hours (total)", "a)", '"a"', 'a,5"'])
def test_each_item_of_partition_by_is_one_column(tmp_path: Path, name: str) -> None:
    left, right, out = tmp_path / "l.parquet", tmp_path / "r.parquet", tmp_path / "out"
    write(left, pa.table({"k": [1], "a": [2], "b": [3], name: [4]}))
    write(right, pa.table({"k": [1]}))
    lazyjoin.join(left, right, on="k", into=out, partition_by=[name, "k"])
    assert [it.parent for it in out.rglob("*.parquet")] == [out / f"{name}=4" / "k=1"]


@pytest.mark.parametrize("on", [["a,b"], {"a,b": "a,b"}, {"a,b"}, np.array(["a,b"])])
def test_each_item_of_any_collection_is_one_key(tmp_path: Path, on: Any) -> None:
    table, rows = tmp_path / "t.parquet", np.arange(5)[4]
    write(table, pa.table({"a": [1, 2], "b": [1, 2], "a,b": [4, 4]}))
    summary = lazyjoin.join(
        table, table, on=on, into=tmp_path / "out", suffixes=("_l", "_r"), min_rows=rows
    )
    assert summary.rows == 4


@pytest.mark.parametrize(
    "names",
    [["w (kg), net"], ["it's, ok"], ["[0, 9]"], ["a's", "b's"], ["w (kg, net)"], ['5", wide']],
)
def test_a_name_with_brackets_or_quotes_is_one_column(tmp_path: Path, names: list[str]) -> None:
    table, out = tmp_path / "t.parquet", tmp_path / "out"
    rows = {name: [1] for name in names}
    write(table, pa.table(rows))
    for on in (names, {name: name for name in names}):
        lazyjoin.join(table, table, on=on, select=names, into=out, replace=True)
        assert pq.read_table(out).to_pydict() == rows


@pytest.mark.parametrize("name", ["w (a, b)", "w 'a,b'", "w (a as x,b)"])
def test_a_name_is_not_cut_into_the_names_of_other_columns(tmp_path: Path, name: str) -> None:
    table, out, names = tmp_path / "t.parquet", tmp_path / "out", [name, "a("]
    rows = {it: [1] for it in names}
    write(table, pa.table(rows | {piece.strip(): [2] for piece in name.split(",")}))
    lazyjoin.join(table, table, on=names, how="semi", select=names, into=out)
    assert pq.read_table(out).to_pydict() == rows


@pytest.mark.parametrize("names", [["a(", "b)"], ["it's", "ok's"], ["concat('x", "y') AS w"]])
def test_two_items_of_select_are_never_read_as_one(tmp_path: Path, names: list[str]) -> None:
    table = tmp_path / "t.parquet"
    write(table, pa.table({"k": [1], "a(,b)": [2], "b)": [3], "it's,ok's": [4], "ok's": [5]}))
    with pytest.raises(BadInputError, match="has no column"):
        lazyjoin.join(table, table, on="k", how="semi", into=tmp_path / "out", select=names)


def test_two_keys_are_never_read_as_one(tmp_path: Path) -> None:
    left, right = tmp_path / "l.parquet", tmp_path / "r.parquet"
    write(left, pa.table({"a(": [1, 1], "b)": [2, 3]}))
    write(right, pa.table({"x": [1], "y": [2]}))
    assert lazyjoin.join(left, right, on=["a(=x", "b)=y"], into=tmp_path / "out").rows == 1


@pytest.mark.parametrize(
    "on",
    [
        {"CASE WHEN l = 1 THEN a END": "b"},
        {"1 * case when l == 1 then a end": "CASE WHEN b = 5 THEN b END"},
        {"(l = 1)": "(b = 5)", "a": "b"},
        {"p=q": "b"},
        {"p<=>q": "=b"},
        {"it's=": "b=("},
        {"p!": "b"},
    ],
)
def test_a_pair_of_keys_is_cut_only_between_them(tmp_path: Path, on: dict[str, str]) -> None:
    left, right = tmp_path / "l.parquet", tmp_path / "r.parquet"
    names = {name: [5, 6] for name in ["p=q", "p<=>q", "it's=", "p!"]}
    write(left, pa.table({"l": [1, 2], "a": [5, 5], **names}))
    write(right, pa.table({name: [5] for name in ["b", "=b", "b=("]}))
    lazyjoin.join(left, right, on=on, how="semi", select=["l"], into=tmp_path / "out")
    assert pq.read_table(tmp_path / "out").to_pydict() == {"l": [1]}


def test_the_keys_of_a_dict_keep_their_order(tmp_path: Path) -> None:
    table, out = tmp_path / "t.parquet", tmp_path / "out"
    write(table, pa.table({"k": [1], "year": [2027], "month": [3]}))
    names: Any = {"year": 0, "month": 0}.keys()
    lazyjoin.join(table, table, on="k", how="semi", into=out, select=names)
    assert pq.read_table(out).column_names == ["year", "month"]
    lazyjoin.join(table, table, on="k", how="semi", into=tmp_path / "parts", partition_by=names)
    assert (tmp_path / "parts" / "year=2027" / "month=3").is_dir()


def test_a_negative_limit_is_refused(client: Client) -> None:
    with pytest.raises(lazyjoin.BadInputError, match="`limit` is -1"):
        client.read("scans", limit=-1)


def test_a_statement_may_be_longer_than_a_command_line(tmp_path: Path) -> None:
    table = tmp_path / "t.parquet"
    write(table, pa.table({"k": [1, 2, 3]}))
    statement = f"SELECT k FROM t /* {'é' * 70_000} */ WHERE k > 1"
    assert lazyjoin.sql(statement, tables={"t": table}, into=tmp_path / "out").rows == 2


def test_jobs_and_describe(client: Client) -> None:
    client.join("scans", "parcels", on="id", how="left", into="out", job_id="last")
    assert [(job.table, job.state) for job in client.jobs()] == [
        (table, "committed") for table in ("out", "parcels", "scans")
    ]
    assert [job.id for job in client.jobs(limit=1)] == ["last"]
    out = client.describe("out")
    assert (out.rows, list(out.columns), out.partition_columns) == (
        SCANS,
        ["id", "scan", "size"],
        (),
    )
    assert client.describe("parcels").rows == PARCELS


def test_a_statement_runs_with_and_without_a_cluster(client: Client, tmp_path: Path) -> None:
    table, out = tmp_path / "a,b=c.parquet", tmp_path / "out"
    write(table, pa.table({"k": [1, 1, None]}))
    statement = "-- totals\nSELECT k, count(*) AS n FROM t JOIN u USING (k) GROUP BY k"
    lazyjoin.sql(statement, tables={"t": table, "u": table}, into=out, threads=1)
    assert pq.read_table(out).to_pydict() == {"k": [1], "n": [4]}

    client.load("sql_input", table)
    tables = {"t": "sql_input", "u": "sql_input"}
    assert client.dry_run_sql(statement, tables=tables, into="sql_totals")["stages"]
    assert client.sql(statement, tables=tables, into="sql_totals", lookup_size="0").rows == 1
    with pytest.raises(BadInputError, match="RECURSIVE"):
        client.sql("WITH RECURSIVE r AS (FROM sql_input) FROM r", into="sql_refused")


def test_a_statement_changes_its_own_table(client: Client, tmp_path: Path) -> None:
    table = tmp_path / "t.parquet"
    write(table, pa.table({"k": [1, 2, 3]}))
    client.load("changed", table)
    assert client.sql("INSERT INTO changed VALUES (4)").rows == 1
    for _ in range(2):
        assert client.sql("UPDATE changed SET k = -k WHERE k > 2", job_id="once").changed_rows == 2
    assert client.query("FROM changed ORDER BY k").to_pydict() == {"k": [-4, -3, 1, 2]}
    client.drop("changed")


def test_a_query_returns_its_rows_in_order(client: Client, tmp_path: Path) -> None:
    table = tmp_path / "t.parquet"
    write(table, pa.table({"k": [2, None, 3, 2]}))
    client.load("query_input", table)
    statement = "SELECT k, count(*) AS n FROM t GROUP BY k ORDER BY k DESC"
    expected = {"k": [3, 2, None], "n": [1, 2, 1]}
    assert lazyjoin.query(statement, tables={"t": table}, threads=1).to_pydict() == expected
    assert client.query(statement, tables={"t": "query_input"}).to_pydict() == expected
    assert client.query("FROM query_input WHERE k > 9").to_pydict() == {"k": []}
    with pytest.raises(BadInputError, match="no column"):
        client.query("SELECT j FROM query_input")
