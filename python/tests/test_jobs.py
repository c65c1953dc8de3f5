"""Joins and the other commands, and the errors that they raise."""

import json
import os
import pickle
import shutil
import signal
from collections.abc import Callable
from datetime import datetime, timedelta
from pathlib import Path
from typing import Unpack

import duckdb
import pyarrow.parquet as pq
import pytest
from harness import PARCELS, SCANS, Cluster, children, frozen

from lazyjoin import BadInputError, Client, FailedError, JoinOptions, OutcomeUnknownError, Progress


def test_a_join_from_start_to_end(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    summary = client.join("scans", "parcels", on="id", how="left", into="out")
    assert (summary.table, summary.rows) == ("out", SCANS)
    assert client.job(summary.job_id).state == "committed"
    tables = {table.name: table.rows for table in client.tables()}
    assert tables == {"scans": SCANS, "parcels": PARCELS, "out": SCANS}
    assert [worker["state"] for worker in client.status()["workers"]] == ["up", "up"]

    scans, parcels = (f"'{cluster.input / name}/*.parquet'" for name in ("scans", "parcels"))
    expected = duckdb.execute(
        f"FROM {scans} LEFT JOIN {parcels} USING (id) ORDER BY scan"
    ).fetchall()
    assert duckdb.from_arrow(client.read("out")).order("scan").fetchall() == expected

    client.report(summary.job_id, tmp_path / "report.html")
    assert summary.job_id in (tmp_path / "report.html").read_text()
    client.export("out", tmp_path / "out")
    assert pq.read_table(tmp_path / "out").num_rows == SCANS
    client.drop("out")
    assert {table.name for table in client.tables()} == {"scans", "parcels"}


def test_every_option_reaches_the_join(client: Client) -> None:
    options: JoinOptions = {
        "left_where": "scan < 10",
        "right_where": "scan >= 2000 AND id <> 0",
        "suffixes": ("", "_later"),
        "select": ["scan_later", "scan"],
        "placement": "even",
        "deadline": datetime(2020, 1, 1),
    }
    plan = client.dry_run("scans", "scans", on="id", into="out", **options)
    assert [column["name"] for column in plan["columns"]] == ["scan_later", "scan"]
    summary = client.join("scans", "scans", on={"id": "id"}, into="out", **options)
    assert any("deadline" in warning for warning in summary.warnings)
    rows = client.read("out").to_arrow().sort_by("scan").to_pydict()
    assert rows == {"scan_later": list(range(2001, 2010)), "scan": list(range(1, 10))}


def test_the_stall_timeout_is_passed_on(client: Client, tmp_path: Path) -> None:
    client.join("scans", "parcels", on="id", how="left", into="out", stall_timeout="1m")
    assert client.read("out", stall_timeout="1m").to_arrow().num_rows == SCANS
    with pytest.raises(BadInputError, match="--stall-timeout"):
        client.read("out", stall_timeout="soon")
    with pytest.raises(BadInputError, match="--stall-timeout"):
        client.export("out", tmp_path / "out", stall_timeout="soon")


def test_bad_input_has_its_kind(client: Client) -> None:
    client.join("scans", "parcels", on=["id"], into="-out", job_id="-first")
    calls: dict[str, Callable[[], object]] = {
        "no_such_table": lambda: client.join("scans", "nothing", on="id", into="t"),
        "bad_join": lambda: client.join("scans", "parcels", on={"id": "nothing"}, into="t"),
        "table_exists": lambda: client.join("scans", "parcels", on="id", into="-out"),
        "job_name_taken": lambda: client.attach("t", "scans", job_id="-first"),
        "no_such_job": lambda: client.job("nothing"),
        "no_such_column": lambda: client.read("-out", columns=["nothing"]),
        "usage": lambda: client.attach("t", "scans", stall_timeout="soon"),
    }
    for kind, call in calls.items():
        with pytest.raises(BadInputError) as raised:
            call()
        assert pickle.loads(pickle.dumps(raised.value)).kind == kind
    with pytest.raises(FailedError) as refused:
        client.cancel("-first")
    assert refused.value.kind == "too_late"


def test_a_client_without_a_cluster_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("LAZYJOIN_COORDINATORS", raising=False)
    with pytest.raises(BadInputError, match="LAZYJOIN_COORDINATORS"):
        Client()


def test_read_only_keys_read_and_nothing_else(cluster: Cluster, client: Client) -> None:
    keys = cluster.folder / "reader"
    keys.mkdir()
    for name in ("ca.crt", "reader.crt", "reader.key"):
        shutil.copy(cluster.keys / name, keys)
    reader = Client(cluster.addresses.split(","), keys)
    assert reader.read("parcels").to_arrow().num_rows == PARCELS
    with pytest.raises(BadInputError) as raised:
        reader.drop("parcels")
    assert raised.value.kind == "forbidden"


def test_a_job_can_be_cancelled_from_its_callback(cluster: Cluster, client: Client) -> None:
    def cancel(progress: Progress) -> None:
        assert 0 <= progress.fraction < 1
        assert client.cancel(progress.job_id).state == "cancelled"

    with frozen(cluster.workers[0]), pytest.raises(FailedError) as raised:
        client.join("scans", "parcels", on="id", into="out", progress=cancel)
    assert raised.value.kind == "cancelled"


def test_a_stuck_job_shows_progress_and_fails(
    cluster: Cluster, client: Client, capsys: pytest.CaptureFixture[str]
) -> None:
    os.kill(cluster.workers[0], signal.SIGKILL)
    with pytest.raises(FailedError) as raised:
        client.join("scans", "parcels", on="id", into="t", stall_timeout=timedelta(seconds=2))
    job = client.job(raised.value.job_id or "")
    assert (raised.value.kind, job.state, job.error_kind) == ("stuck", "failed", "stuck")
    assert f"job {job.id}: " in capsys.readouterr().err


def test_a_killed_command_leaves_the_outcome_unknown(cluster: Cluster, client: Client) -> None:
    others = children()

    def kill(_: Progress) -> None:
        for pid in children() - others:
            os.kill(pid, signal.SIGKILL)

    with frozen(cluster.workers[0]), pytest.raises(OutcomeUnknownError) as raised:
        client.join("scans", "parcels", on="id", into="out", job_id="j", progress=kill)
    assert (raised.value.kind, raised.value.job_id) == ("died", "j")


def test_an_interrupt_leaves_the_job_and_no_process(cluster: Cluster, client: Client) -> None:
    def interrupt(_: Progress) -> None:
        raise KeyboardInterrupt

    others = children()
    with frozen(cluster.workers[0]):
        with pytest.raises(KeyboardInterrupt, match="job `j` may still commit"):
            client.join("scans", "parcels", on="id", into="out", job_id="j", progress=interrupt)
        assert (client.job("j").state, children()) == ("running", others)


def test_a_failed_check_has_its_kind(client: Client) -> None:
    checks = JoinOptions(how="left", validate="m:1", max_unmatched=0.999, min_rows=SCANS + 1)
    with pytest.raises(FailedError, match="--min-rows") as raised:
        client.join("scans", "parcels", on="id", into="out", **checks)
    assert raised.value.kind == "check_failed"


def test_a_refresh_says_what_it_did(client: Client) -> None:
    def refresh(where: str) -> str | None:
        options = JoinOptions(how="left", right_where=where, refresh=True)
        summary = client.join("scans", "parcels", on="id", into="out", **options)
        assert summary.rows == SCANS
        assert summary.refresh_reason
        return summary.refresh

    kinds = [refresh(where) for where in ("id >= 0", "id >= 0", "id > 5")]
    assert kinds == ["full", "unchanged", "incremental"]


def test_a_partitioned_delta_table_is_created_and_changed(cluster: Cluster, client: Client) -> None:
    table = cluster.shared / "out"

    def write(where: str, **options: Unpack[JoinOptions]) -> list[tuple[str, str]]:
        options = {**options, "left_where": where, "how": "semi"}
        summary = client.join("scans", "scans", on="scan", into=table.as_uri(), **options)
        version = summary.details["delta_version"]
        lines = (table / "_delta_log" / f"{version:020}.json").read_text().splitlines()
        actions = [item for line in lines for item in json.loads(line).items()]
        files = [(kind, action) for kind, action in actions if kind in ("add", "remove")]
        return sorted((kind, action["partitionValues"]["scan"]) for kind, action in files)

    assert write("scan < 2", partition_by="scan", target_file_size="1GiB") == [
        ("add", "0"),
        ("add", "1"),
    ]
    assert write("scan = 2", append=True, sole_writer=True) == [("add", "2")]
    assert write("scan = 1", replace_partitions=True) == [("add", "1"), ("remove", "1")]
