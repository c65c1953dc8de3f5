"""Joins with no cluster, expressions as keys, and the descriptions of jobs and tables."""

from pathlib import Path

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
    with pytest.raises(BadInputError, match="ROLLUP"):
        client.sql("SELECT k FROM sql_input GROUP BY ROLLUP (k)", into="sql_refused")
