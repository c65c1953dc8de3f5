"""What should hold, and does not yet. The fix of a bug deletes its mark."""

from datetime import datetime
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from harness import Cluster, ShownError, known_issue, write
from project import Project

import lazyjoin
from dbt.adapters.lazyjoin.connections import LazyjoinCredentials, Session


@pytest.fixture
def project(tmp_path: Path, cluster: Cluster) -> Project:
    return Project(tmp_path, cluster, tmp_path.name[5:].replace("_", ""))


@known_issue("B683")
def test_a_retry_after_a_failed_hook_adds_no_row_twice(project: Project) -> None:
    audit = f"{project.schema}_audit"
    config = f"config(materialized='incremental', post_hook='insert into {audit} values (1)')"
    project.write("models/log.sql", f"{{{{ {config} }}}} select 1 as night")
    project.run("run", succeeds=False)
    project.client.sql("SELECT 0 AS n", into=audit)
    project.run("retry")
    if (rows := project.rows("log")) != [(1,)]:
        raise ShownError(rows)


@known_issue("B684")
def test_a_job_that_was_cancelled_before_its_start_is_not_submitted_again(cluster: Cluster) -> None:
    """Ctrl-C ends the job's command, and has dbt's main thread cancel the session."""
    settings: dict[str, Any] = {"coordinators": cluster.addresses, "keys": str(cluster.keys)}
    session, tries = Session(LazyjoinCredentials(**settings)), []

    def job(**options: Any) -> lazyjoin.Summary:
        tries.append(options)
        if len(tries) == 1:
            session.cancel()
            raise lazyjoin.OutcomeUnknownError("the command was interrupted", "interrupted")
        raise ShownError("the job was submitted again")

    with pytest.raises((lazyjoin.LazyjoinError, KeyboardInterrupt)):
        session.commit(job)


def at(unit: str, zone: str | None = None, microsecond: int = 0) -> Any:
    kind: Any = pa.timestamp
    return pa.array([datetime(2027, 1, 1, microsecond=microsecond)], kind(unit, zone))


SYNC = "on_schema_change='sync_all_columns'"
NIGHTS = {
    "zoned": ("", at("ns", "UTC"), at("us", "UTC"), "literal int"),
    "list": ("", [["a"]], pa.array([["a"]], pa.large_list(pa.large_string())), "not supported"),
    "struct": (SYNC, [{"kg": 1}], [{"kg": 1, "cm": 2}], "not valid SQL"),
    "finer": (SYNC, at("ms"), at("us", microsecond=1), "precision"),
    "empty": ("unique_key='id'", [None], [None], "IS NULL"),
}


@known_issue("B691")
@pytest.mark.parametrize("change", NIGHTS)
def test_second_night(project: Project, cluster: Cluster, change: str) -> None:
    options, first, second, reason = NIGHTS[change]
    arrivals, config = f"arrivals_{change}", f"config(materialized='incremental', {options})"
    project.write("models/log.sql", f"{{{{ {config} }}}} from {arrivals}")
    for night, column in enumerate([first, second]):
        write(cluster.input / arrivals / "0.parquet", pa.table({"id": [night], "it": column}))
        cluster.client.load(arrivals, cluster.input / arrivals, replace=True)
        message = project.run("run", succeeds=None)["log"]
        if night and reason in message:
            raise ShownError(message)
    assert len(project.rows("log")) == 2, message
