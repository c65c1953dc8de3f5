"""A run that is killed, interrupted or failed, and the run after it."""

import itertools
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from dbt.artifacts.schemas.run import RunExecutionResult
from harness import Cluster, wait_until, write
from project import Project

import lazyjoin
from dbt.adapters.lazyjoin.session import LazyjoinCredentials, Session
from lazyjoin._command import Run

ENDLESS = "select count(*) as n from range(1000000000000) t(n) where n % 7 = 3"
# The config and the columns of each. The table has `k` and `old`, and the hook adds a row.
MODELS = {
    "blind_append": ("materialized='incremental'", "k, old from {news}"),
    "filtered_append": (
        "materialized='incremental'",
        "k, old from {news} {{% if is_incremental() %}}"
        " where k > (select max(k) from {{{{ this }}}}) {{% endif %}}",
    ),
    "merge_with_other_columns": (
        "materialized='incremental', unique_key='k', on_schema_change='sync_all_columns'",
        "k, old as new from {news}",
    ),
    "snapshot": ("unique_key='k', strategy='timestamp', updated_at='at'", "* from {news}"),
}


@contextmanager
def dying_after(changes: int) -> Iterator[list[str]]:
    """No command starts once so many have changed the cluster. Yields those that were refused."""
    start, refused = Run.__init__, []
    made: list[object] = []

    def start_unless_dead(run: Run, words: list[str], **options: Any) -> None:
        if len(made) >= changes:
            refused.append(words[0])
            raise RuntimeError("killed")
        if words[0] == "drop" or any(it.startswith("--job-id=") for it in words):
            made.append(words)
        start(run, words, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Run, "__init__", start_unless_dead)
        yield refused


@pytest.mark.parametrize("kind", MODELS)
def test_a_run_that_dies_after_any_change_is_made_good_by_the_next(
    project: Project, kind: str
) -> None:
    client, schema = project.client, project.schema
    table, news, audit = (f"{schema}.{it}" for it in ["m", "news", "audit"])

    def write_model(config: str, select: str) -> None:
        text = f"{{{{ config({config}) }}}} select {select.format(news=news)}"
        if kind == "snapshot":
            project.write("snapshots/m.sql", f"{{% snapshot m %}} {text} {{% endsnapshot %}}")
        else:
            project.write("models/m.sql", text)

    config, select = MODELS[kind]
    client.sql("SELECT 1 AS k, 'a' AS old, TIMESTAMP '2027-01-01' AS \"at\"", into=news)
    write_model(config, select.replace(" as new", ""))
    project.run("build")
    client.sql(f"FROM {table}", into=f"{schema}.first")
    night = "SELECT k, 'b' AS old, TIMESTAMP '2027-01-02' AS \"at\", 5 AS kg"
    night += " FROM (VALUES (1), (2)) t(k)"
    client.sql(night, into=news, replace=True)
    hook = f", post_hook='insert into {audit} values (1)'"
    write_model(config + (hook if kind == "blind_append" else ""), select)

    def reset() -> None:
        client.sql(f"FROM {schema}.first", into=table, replace=True)
        client.sql("SELECT 0 AS n", into=audit, replace=True)

    def state() -> object:
        names = [it.name for it in client.tables() if it.name.startswith(schema)]
        return project.rows("m"), project.rows("audit"), names

    reset()
    before = project.rows("m")
    project.run("build")
    clean, after = state(), project.rows("m")
    assert after != before
    for changes in itertools.count(1):
        reset()
        with dying_after(changes) as refused:
            project.run("build", succeeds=None)
        assert project.rows("m") in (before, after), changes
        if not refused:
            break
        project.run("build")
        assert state() == clean, changes
    assert changes > 1


def test_the_job_and_the_command_of_a_killed_run_are_ended(project: Project) -> None:
    def running() -> list[str]:
        jobs = project.client.jobs()
        return [it.id for it in jobs if (it.state, it.table) == ("running", f"{project.schema}.m")]

    project.write("models/m.sql", f"{{{{ config(materialized='table') }}}} {ENDLESS}")
    main = "from dbt.cli.main import cli; cli()"
    with subprocess.Popen([sys.executable, "-c", main, "run"], cwd=project.folder) as run:
        try:
            wait_until(lambda: running() or run.poll() is not None)
            threads = Path(f"/proc/{run.pid}/task").glob("*/children")
            commands = [pid for it in threads for pid in it.read_text().split()]
        finally:
            run.kill()
    (job,) = running()
    try:
        assert commands
        wait_until(lambda: not any(Path(f"/proc/{it}/exe").exists() for it in commands))
        project.write("models/m.sql", "{{ config(materialized='table') }} select 1 as n")
        project.run("compile")
        assert running() == [job]
        project.run("run")
        assert (project.client.job(job).state, project.rows("m")) == ("cancelled", [(1,)])
    finally:
        project.client.cancel(job)


def test_a_retry_after_an_outage_adds_no_row_twice(project: Project) -> None:
    project.write("models/log.sql", "{{ config(materialized='incremental') }} select now() as seen")
    project.run("run")
    sql = lazyjoin.Client.sql

    def unanswered(*words: Any, **options: Any) -> lazyjoin.Summary:
        summary = sql(*words, **options)
        if options["into"] == f"{project.schema}.log":
            raise lazyjoin.OutcomeUnknownError("lost", "outcome_unknown")
        return summary

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(lazyjoin.Client, "sql", unanswered)
        project.run("run", succeeds=False)
    project.run("retry")
    assert len(project.rows("log")) == 2


def with_hooks(project: Project, select: str) -> None:
    """The second post-hook fails until the table `late` is made."""
    hooks = [f"insert into {project.schema}.{it} values (1)" for it in ["audit", "late"]]
    project.client.sql("SELECT 0 AS n WHERE false", into=f"{project.schema}.audit")
    config = f"config(materialized='incremental', post_hook={hooks})"
    project.write("models/log.sql", f"{{{{ {config} }}}} {select}")


def test_retries_after_a_failed_hook_add_no_row_twice(project: Project) -> None:
    with_hooks(project, "select {{ var('night') }} as night, now() as seen")
    project.run("run", "--vars={night: 1}", succeeds=False)
    project.run("retry", succeeds=False)
    model = (project.folder / "models/log.sql").read_text()
    project.write("models/log.sql", model + "{% do run_query('typo') %}")
    project.run("retry", succeeds=False)
    project.write("models/log.sql", model)
    project.client.sql("SELECT 0 AS n WHERE false", into=f"{project.schema}.late")
    project.run("retry")
    assert [len(project.rows(it)) for it in ["log", "audit", "late"]] == [1, 1, 1]
    project.run("run", "--vars={night: 1}")
    assert len(project.rows("log")) == 2


def test_a_retry_that_skips_a_model_keeps_its_rows_known(project: Project) -> None:
    with_hooks(project, "select now() as seen")
    project.run("run", succeeds=False)
    settings = "{name: freight, profile: freight, flags: {skip_nodes_if_on_run_start_fails: true}"
    project.write("dbt_project.yml", settings + ", on-run-start: typo}")
    assert project.run("retry", succeeds=False)["log"] is None
    project.write("dbt_project.yml", settings + "}")
    project.client.sql("SELECT 0 AS n WHERE false", into=f"{project.schema}.late")
    assert "earlier run" in project.run("retry")["log"]
    assert len(project.rows("log")) == 1


@pytest.mark.parametrize("source", ["{schema}.news", "'{schema}.news'", "'file://{folder}/'"])
def test_an_input_in_quotes_may_have_changed(
    project: Project, cluster: Cluster, source: str
) -> None:
    folder = cluster.shared / project.schema
    source = source.format(schema=project.schema, folder=folder)
    with_hooks(project, f"select current_night from {source} -- https://example.com")
    for night in [1, 2, 2]:
        write(folder / "0.parquet", pa.table({"current_night": [night]}))
        project.client.load(f"{project.schema}.news", folder, replace=True)
        project.run("run", succeeds=False)
    assert project.rows("log") == [(1,), (2,)]


@contextmanager
def with_no_results() -> Iterator[None]:
    """As if the run were killed after its last model."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(RunExecutionResult, "write", lambda *_: None)
        yield


@pytest.mark.parametrize("killed", ["run", "retry"])
@pytest.mark.parametrize("hooks_end", [False, True])
def test_a_retry_knows_what_killed_runs_have_done_since_the_results(
    project: Project, killed: str, hooks_end: bool
) -> None:
    client, news, late = project.client, f"{project.schema}.news", f"{project.schema}.late"
    with_hooks(project, f"select *, now() as seen from {news}")
    project.run("run", succeeds=False)
    client.sql("SELECT 1 AS night", into=news)
    if hooks_end:
        client.sql("SELECT 0 AS n WHERE false", into=late)
    with with_no_results():
        project.run(killed, succeeds=hooks_end)
    client.sql("SELECT 0 AS n WHERE false", into=late, append=True)
    project.run("retry")
    assert [len(project.rows(it)) for it in ["log", "audit", "late"]] == [1, 1, 1]
    assert not [it for it in client.tables() if it.name.startswith(f"{project.schema}.log_")]


def test_the_retry_of_a_night_that_never_began_adds_its_rows(project: Project) -> None:
    with_hooks(project, "from {{ ref('staged') }}")
    for select, command in [("1", "run"), ("typo", "run"), ("2", "retry")]:
        project.write("models/staged.sql", f"select {select} as night")
        project.run(command, succeeds=False)
    assert project.rows("log") == [(1,), (2,)]


@pytest.mark.parametrize(("command", "is_filtered"), [("retry", True), ("run", False)])
def test_a_merge_is_not_repeated(project: Project, command: str, is_filtered: bool) -> None:
    select = "{{ config(unique_key='k') }} from (values (1, 5), (null, 5)) t(k, day)"
    new = "{% if is_incremental() %} where day >= (select max(day) from {{ this }}) {% endif %}"
    with_hooks(project, select + new * is_filtered)
    project.run("run", succeeds=False)
    project.client.sql("SELECT 0 AS n WHERE false", into=f"{project.schema}.late")
    project.run(command)
    assert [len(project.rows(it)) for it in ["log", "audit", "late"]] == [2, 1, 1]


@pytest.mark.parametrize("cleared", ["day = {{ var('day') }}", "day < {{ var('day') }}"])
def test_a_night_is_there_once_whatever_its_pre_hook_clears(project: Project, cleared: str) -> None:
    hook = "{% if is_incremental() %} delete from {{ this }} where " + cleared + " {% endif %}"
    with_hooks(project, f"{{{{ config(pre_hook={hook!r}) }}}} select {{{{ var('day') }}}} as day")
    for day in [1, 2, 2]:
        project.run("run", f"--vars={{day: {day}}}", succeeds=False)
    project.client.sql("SELECT 0 AS n WHERE false", into=f"{project.schema}.late")
    project.run("retry")
    assert project.rows("log").count((2,)) == 1


def test_a_pre_hook_that_deletes_no_row_does_not_hide_a_repeat(project: Project) -> None:
    late = f"{project.schema}.late"
    hooks = ["update {{ this }} set is_checked = true", f"insert into {late} values (1)"]
    config = f"materialized='incremental', post_hook={hooks}"
    config += ", pre_hook='delete from {{ this }} where day < 0'"
    project.write("models/log.sql", f"{{{{ config({config}) }}}} select 2 as day, false is_checked")
    project.client.sql("SELECT 1 AS day, true AS is_checked", into=f"{project.schema}.log")
    project.run("run", succeeds=False)
    project.client.sql("SELECT 0 AS n", into=late)
    project.run("run")
    assert project.rows("log") == [(1, True), (2, True)]


@pytest.mark.parametrize(("command", "column"), [("run", "0.5::double"), ("retry", "now()")])
def test_a_repeat_is_known_though_its_rows_would_differ(
    project: Project, command: str, column: str
) -> None:
    variables = ["--vars={day: 2027-01-02, at: 2027-01-02 03:00:00}"]
    with_hooks(project, f"select {column} as varying")
    project.run("run", *variables, succeeds=False)
    if command == "run":
        # As if it were a sum, whose terms had come in another order.
        names = [it.name for it in project.client.tables()]
        (kept,) = [it for it in names if it.startswith(f"{project.schema}.log__dbt_rows_")]
        project.client.sql(f'UPDATE "{kept}" SET varying = varying + 1e-15')
    project.client.sql("SELECT 0 AS n WHERE false", into=f"{project.schema}.late")
    project.run(command, *variables * (command == "run"))
    assert len(project.rows("log")) == 1


def test_a_new_column_does_not_erase_a_row_that_comes_at_the_last_moment(project: Project) -> None:
    model = "{{ config(materialized='incremental', on_schema_change='append_new_columns') }} select"
    project.write("models/log.sql", f"{model} 1 as id")
    project.run("run")
    project.write("models/log.sql", f"{model} 2 as id, 'new' as note")
    sql, table = lazyjoin.Client.sql, f"{project.schema}.log"

    def after_a_rival(*words: Any, **options: Any) -> lazyjoin.Summary:
        if options.get("into") == table:
            sql(project.client, f"INSERT INTO {table} VALUES (99)")
        return sql(*words, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(lazyjoin.Client, "sql", after_a_rival)
        assert "another job" in project.run("run", succeeds=False)["log"]
    project.run("retry")
    assert project.rows("log") == [(1, None), (2, "new"), (99, None)]


def test_the_night_after_a_failed_hook_is_not_taken_for_its_retry(project: Project) -> None:
    with_hooks(project, f"from {project.schema}.news")
    for night in [1, 2]:
        project.client.sql(f"SELECT {night} AS night", into=f"{project.schema}.news", replace=True)
        project.run("run", succeeds=False)
    assert project.rows("log") == [(1,), (2,)]

    project.client.sql(f"DELETE FROM {project.schema}.log WHERE night = 2")
    assert "has changed the table since" in project.run("retry", succeeds=False)["log"]


@pytest.mark.parametrize("has_table", [False, True])
def test_a_new_run_knows_the_rows_of_an_unfinished_one(project: Project, has_table: bool) -> None:
    def run(*values: int, succeeds: bool) -> list[int]:
        rows = ", ".join(f"({it})" for it in values)
        project.write("models/staged.sql", f"select n, null as e from (values {rows}) t(n)")
        project.run("run", succeeds=succeeds)
        return [it[0] for it in project.rows("log")]

    with_hooks(project, "from {{ ref('staged') }}")
    old = [1, 2, 2] * has_table
    assert not has_table or run(*old, succeeds=False) == old
    # The same values and the same count are not yet the same rows.
    assert run(1, 1, 2, succeeds=False) == run(2, 1, 1, succeeds=False) == sorted([*old, 1, 1, 2])
    project.client.sql("SELECT 0 AS n WHERE false", into=f"{project.schema}.late")
    assert run(1, 2, 1, succeeds=True) == sorted([*old, 1, 1, 2])
    assert [len(project.rows(it)) for it in ["audit", "late"]] == [1 + has_table, 1]
    assert not [
        it for it in project.client.tables() if it.name.startswith(f"{project.schema}.log_")
    ]
    assert len(run(1, 1, 2, succeeds=True)) == len(old) + 6


def test_a_first_night_that_dies_after_its_commit_is_known_by_its_rows(project: Project) -> None:
    news = f"{project.schema}.news"
    config = "config(materialized='incremental', partition_by='day')"
    project.write("models/log.sql", f"{{{{ {config} }}}} from {news}")
    project.client.sql("SELECT DATE '2027-01-01' AS day, 1 AS n", into=news)
    with dying_after(3):
        project.run("run", succeeds=False)
    project.client.sql(f"FROM {news}", into=news, replace=True)
    assert "earlier run" in project.run("run")["log"]
    assert len(project.rows("log")) == 1


def test_hooks_that_update_one_table_all_take_effect(project: Project) -> None:
    marks = f"{project.schema}.marks"
    project.client.sql("SELECT 0 AS n", into=marks)
    for name in "abcdef":
        config = f"config(materialized='table', post_hook='update {marks} set n = n + 1')"
        project.write(f"models/{name}.sql", f"{{{{ {config} }}}} select 1 as n")
    project.run("run")
    project.run("run")
    assert project.rows("marks") == [(12,)]


def session_on(cluster: Cluster) -> Session:
    settings: dict[str, Any] = {"coordinators": cluster.addresses, "keys": str(cluster.keys)}
    return Session(LazyjoinCredentials(**settings))


def test_a_job_that_was_cancelled_before_its_start_is_not_submitted_again(cluster: Cluster) -> None:
    """Ctrl-C ends the job's command, and has dbt's main thread cancel the session."""
    session, tries = session_on(cluster), []

    def job(**options: Any) -> lazyjoin.Summary:
        tries.append(options)
        session.cancel()
        raise lazyjoin.OutcomeUnknownError("the command was interrupted", "died")

    with pytest.raises(lazyjoin.LazyjoinError):
        session.commit(job)
    assert len(tries) == 1


def test_a_cancel_waits_for_the_job_that_is_being_submitted(cluster: Cluster) -> None:
    session, has_missed = session_on(cluster), threading.Event()
    cancel, canceller = session.client.cancel, threading.Thread(target=session.cancel)

    def watched(job_id: str) -> lazyjoin.Job:
        try:
            return cancel(job_id)
        finally:
            has_missed.set()

    def job(**options: Any) -> lazyjoin.Summary:
        canceller.start()
        has_missed.wait()
        return cluster.client.sql(ENDLESS, into="endless", **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(session.client, "cancel", watched)
        with pytest.raises(lazyjoin.FailedError, match="cancelled"):
            session.commit(job)
        canceller.join()
