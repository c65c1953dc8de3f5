"""Models whose columns, types or kind change between two nights."""

from datetime import datetime
from typing import Any

import pyarrow as pa
import pytest
from harness import Cluster, write
from project import Project

SYNC = "on_schema_change='sync_all_columns'"


def incremental(project: Project, name: str, config: str, select: str) -> None:
    text = f"{{{{ config(materialized='incremental', {config}) }}}} {select}"
    project.write(f"models/{name}.sql", text)


def snapshot(project: Project, config: str, select: str) -> None:
    text = f"{{{{ config(unique_key='id', {config}) }}}} {select}"
    project.write("snapshots/snap.sql", f"{{% snapshot snap %}} {text} {{% endsnapshot %}}")


def arrive(project: Project, cluster: Cluster, **columns: Any) -> str:
    table = f"{project.schema}.arrivals"
    write(cluster.input / table / "0.parquet", pa.table(columns))
    cluster.client.load(table, cluster.input / table, replace=True)
    return table


def at(unit: str, zone: str | None = None, microsecond: int = 0) -> Any:
    kind: Any = pa.timestamp
    return pa.array([datetime(2027, 1, 1, microsecond=microsecond)], kind(unit, zone))


NIGHTS = {
    "zoned": (at("ns", "UTC"), at("us", "UTC")),
    "list": ([["a"]], pa.array([["b"]], pa.large_list(pa.large_string()))),
    "struct": ([{"kg": 1}], [{"kg": 1, "cm": 2}]),
    "finer": (at("ms"), at("us", microsecond=1)),
    "coarser": (at("us", microsecond=1), at("ms")),
    "empty": ([None], [None]),
    "filled": ([None], ["a"]),
    "emptied": (["a"], [None]),
}


@pytest.mark.parametrize("change", NIGHTS)
def test_second_night(project: Project, cluster: Cluster, change: str) -> None:
    configs = ["", SYNC, "unique_key='id'", "unique_key='id', incremental_strategy='delete+insert'"]
    for night, column in enumerate(NIGHTS[change]):
        arrivals = arrive(project, cluster, id=[night], it=column)
        for number, config in enumerate(configs):
            incremental(project, f"m{number}", config, f"from {arrivals}")
        project.run("run")
    nights = [pa.table({"id": [n], "it": it}) for n, it in enumerate(NIGHTS[change])]
    expected = pa.concat_tables(nights, promote_options="permissive").to_pylist()
    for number in range(len(configs)):
        assert project.rows(f"m{number}") == [tuple(it.values()) for it in expected]


def test_a_snapshot_in_milliseconds_gains_a_list_and_a_deletion(
    project: Project, cluster: Cluster
) -> None:
    config = "strategy='timestamp', updated_at='seen', hard_deletes='new_record'"
    snapshot(project, config, f"from {project.schema}.arrivals")
    arrive(project, cluster, id=[1], seen=at("ms"), Depot=["Oslo"])
    project.run("snapshot")
    arrive(project, cluster, id=[2], seen=at("ms"), depot=["Rome"], tags=[["a"]])
    project.run("snapshot")
    rows = project.client.query(
        f"SELECT id, depot, tags, dbt_is_deleted FROM {project.schema}.snap ORDER BY 1, 4"
    )
    assert [tuple(it.values()) for it in rows.to_pylist()] == [
        (1, "Oslo", None, "False"),
        (1, "Oslo", None, "True"),
        (2, "Rome", ["a"], "False"),
    ]


def test_an_append_can_be_validated_and_filtered(project: Project, cluster: Cluster) -> None:
    project.client.sql("SELECT 1::BIGINT AS id", into=(parcels := f"{project.schema}.parcels"))
    select = f"select night, id from {project.schema}.arrivals left join {parcels} using (id)"
    select += (
        "{% if is_incremental() %} where night > (select max(night) from {{ this }}) {% endif %}"
    )
    incremental(project, "m", "job_options={'validate': 'm:1'}", select)
    nights = [datetime(2027, 1, it, microsecond=5) for it in [1, 2, 3]]
    for count in [1, 2, 3]:
        arrive(project, cluster, night=nights[:count], id=[1] * count)
        if count == 3:
            project.client.sql(f"INSERT INTO {parcels} VALUES (1)")
        message = project.run("run", succeeds=count < 3)["m"]
    assert "a check has failed" in message
    assert project.rows("m") == [(it, 1) for it in nights[:2]]


def test_a_name_in_another_case_is_the_same_column(project: Project) -> None:
    changes = ["sync_all_columns", "append_new_columns", "fail", "ignore"]
    for night, (key, name) in enumerate([("Id", "Depot"), ("id", "depot"), ("id", "DEPOT")]):
        select = f"select n as {key}, 'Oslo' as {name} from range({night + 1}) t(n)"
        for change in changes:
            config = f"unique_key='id', on_schema_change='{change}'"
            incremental(project, f"m_{change}", config, f"{select} where n = {night}")
        snapshot(project, "strategy='check', check_cols='all'", select)
        project.run("build")
    expected = [(night, "Oslo") for night in range(3)]
    assert [project.rows(f"m_{it}") for it in changes] == [expected] * 4
    assert [(*it[:2], len(it)) for it in project.rows("snap")] == [(*it, 6) for it in expected]


def test_a_model_that_fails_keeps_its_columns(project: Project) -> None:
    models = {
        "bad_row": (SYNC, "select cast(x as int) as id from (values ('n/a')) t(x)"),
        "too_few": (SYNC + ", job_options={'min_rows': 1}", "select 2 as id, 1 as kg where false"),
        "key_twice": (
            SYNC + ", unique_key='id'",
            "select 1 as id, cm from (values (1), (2)) t(cm)",
        ),
    }
    for name, (config, _) in models.items():
        incremental(project, name, config, "select 1 as id, 2.5::double as kg")
    project.run("run")
    before = [it for it in project.client.tables() if it.name.startswith(project.schema)]
    for name, (config, select) in models.items():
        incremental(project, name, config, select)
    assert all("Database Error" in it for it in project.run("run", succeeds=False).values())
    assert [it for it in project.client.tables() if it.name.startswith(project.schema)] == before


def test_new_columns_keep_the_partitions(project: Project) -> None:
    config = f"{SYNC}, incremental_strategy='insert_overwrite', partition_by='day'"
    for select in ["day, 'old' as note from (values (1), (2)) t(day)", "2 as day, 5 as kg"]:
        incremental(project, "m", config, f"select {select}")
        project.run("run")
    assert project.rows("m") == [(1, None), (2, 5)]
    assert project.client.describe(f"{project.schema}.m").partition_columns == ("day",)


def test_only_a_view_is_built_anew_when_it_becomes_incremental(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("dbt.adapters.lazyjoin.views.FILES_MAX", 1)
    for kind in ["view", "table"]:
        project.write(
            f"models/a_{kind}.sql", f"{{{{ config(materialized='{kind}') }}}} select 1 as n"
        )
    project.write("models/other.sql", "from {{ ref('a_view') }}")
    project.run("run")
    for kind in ["view", "table"]:
        incremental(project, f"a_{kind}", "", "select {{ 3 if is_incremental() else 2 }} as n")
    project.run("run")
    project.run("run")
    assert project.rows("a_view") == [(2,), (3,)]
    assert project.rows("a_table") == [(1,), (3,), (3,)]
    assert project.client.describe("dbt-views").rows <= len(project.client.tables())


def test_a_merged_struct_can_lose_a_field(project: Project, cluster: Cluster) -> None:
    for night, size in enumerate([{"kg": 1, "cm": 2}, {"kg": 3}]):
        arrivals = arrive(project, cluster, id=[night], size=[size])
        incremental(project, "m", "unique_key='id'", f"from {arrivals}")
        project.run("run")
    assert project.rows("m") == [(0, {"kg": 1, "cm": 2}), (1, {"kg": 3, "cm": None})]


def test_a_merged_list_can_be_empty_for_a_night(project: Project, cluster: Cluster) -> None:
    for tags in [["a"], None]:
        arrivals = arrive(project, cluster, id=[1], tags=[tags])
        incremental(project, "m", "unique_key='id'", f"from {arrivals}")
        project.run("run")
    assert project.rows("m") == [(1, None)]


def test_keys_in_one_string_and_times_as_text(project: Project) -> None:
    keys = "unique_key='a, b', incremental_strategy='delete+insert'"
    incremental(project, "keyed", keys, "select 1 as a, 2 as b")
    batches = (
        "incremental_strategy='microbatch', event_time='day', batch_size='day', begin='2027-01-01'"
    )
    incremental(project, "batched", batches, "select '2027-01-01' as day")
    for _ in range(2):
        project.run("run", "--event-time-start=2027-01-01", "--event-time-end=2027-01-02")
    assert (project.rows("keyed"), project.rows("batched")) == ([(1, 2)], [("2027-01-01",)])


def test_a_bare_null_fits_a_column_of_dates(project: Project) -> None:
    for night in ["1 as id, date '2027-01-01'", "2 as id, null"]:
        incremental(project, "appended", "incremental_strategy='append'", f"select {night} as day")
        incremental(project, "merged", "unique_key='id'", f"select {night} as day")
        project.run("run")
    for model in ["appended", "merged"]:
        assert [(it, day and day.year) for it, day in project.rows(model)] == [(1, 2027), (2, None)]


def test_a_batch_reads_and_replaces_the_same_times_of_text(project: Project) -> None:
    times = ["2027-01-01", "2027-01-02 00:00:00", "2027-01-02 01:00:00+02", "2027-01-02T12:00:00"]
    rows = ", ".join(f"('{it}')" for it in times)
    project.write("models/scans.sql", f"{{{{ config(event_time='t') }}}} from (values {rows}) v(t)")
    config = (
        "incremental_strategy='microbatch', event_time='t', batch_size='day', begin='2027-01-01'"
    )
    incremental(project, "m", config, "select * from {{ ref('scans') }}")
    project.run("run", "--event-time-start=2027-01-01", "--event-time-end=2027-01-04")
    assert project.rows("m") == [(it,) for it in times]


def test_the_last_nanosecond_of_a_batch_is_its_own(project: Project) -> None:
    rows = ", ".join(
        f"({it}, '2027-01-0{it} 23:59:59.999999999'::timestamp_ns)" for it in (1, 2, 3)
    )
    project.write(
        "models/scans.sql", f"{{{{ config(event_time='t') }}}} from (values {rows}) v(n, t)"
    )
    config = (
        "incremental_strategy='microbatch', event_time='t', batch_size='day', begin='2027-01-01'"
    )
    incremental(project, "m", config, "select * from {{ ref('scans') }}")
    project.write("models/days.sql", "select n from {{ ref('m') }}")
    for start, end in (1, 4), (2, 3):
        project.run(
            "run", f"--event-time-start=2027-01-0{start}", f"--event-time-end=2027-01-0{end}"
        )
        assert project.rows("days") == [(1,), (2,), (3,)]


def test_a_view_that_becomes_batches_keeps_every_batch_and_no_old_row(project: Project) -> None:
    project.write("models/m.sql", "select date '2026-01-01' as day")
    project.run("run")
    config = (
        "incremental_strategy='microbatch', event_time='day', batch_size='day', begin='2027-01-01'"
    )
    day = "{{ model.batch.event_time_start.date() if model.batch }}"
    incremental(project, "m", config, f"select date '{day}' as day")
    project.run("run", "--event-time-start=2027-01-01", "--event-time-end=2027-01-04")
    assert [it.day for (it,) in project.rows("m")] == [1, 2, 3]


def test_the_retry_of_a_full_refresh_keeps_the_batches_that_had_succeeded(project: Project) -> None:
    config = "incremental_strategy='microbatch', event_time='day', batch_size='day'"
    config += ", begin='2027-01-01'"
    select = "select date '{{ model.batch.event_time_start.date() if model.batch }}' as day"
    typo = "{{ ', typo' if model.batch and model.batch.event_time_start.day == 2 }}"
    incremental(project, "m", config, select + typo)
    days = ["--event-time-start=2027-01-01", "--event-time-end=2027-01-04"]
    project.run("run", "--full-refresh", *days, succeeds=False)
    project.run("retry", succeeds=False)
    incremental(project, "m", config, select)
    project.run("retry")
    assert [it.day for (it,) in project.rows("m")] == [1, 2, 3]


def test_the_tables_of_job_options_are_known_on_every_night(project: Project) -> None:
    project.client.sql("SELECT 1 AS n", into=(news := f"{project.schema}.news"))
    select = "select n {% if is_incremental() %} + (select max(n) from {{ this }}) {% endif %} as n"
    incremental(project, "m", f"job_options={ {'tables': {'src': news}} }", f"{select} from src")
    project.run("run")
    project.run("run")
    assert project.rows("m") == [(1,), (2,)]


def test_a_validated_append_can_leave_out_known_keys(project: Project) -> None:
    project.client.sql("SELECT 1 AS id", into=(ids := f"{project.schema}.ids"))
    project.write(
        "models/log.sql",
        "{{ config(materialized='incremental', job_options={'validate': 'm:1'}) }}"
        f"select id from {ids} a left join {ids} b using (id)"
        "{% if is_incremental() %} where id not in (select id from {{ this }}) {% endif %}",
    )
    project.run("run")
    project.client.sql(f"INSERT INTO {ids} VALUES (2)")
    project.run("run")
    project.client.sql(f"INSERT INTO {ids} VALUES (3), (3)")
    assert "has the key (3)" in project.run("run", succeeds=False)["log"]
    assert project.rows("log") == [(1,), (2,)]
