"""What dbt's own suite does not ask of an adapter."""

import csv
import json
from typing import Any

import pyarrow as pa
import pytest
from harness import Cluster, write
from project import Project

import lazyjoin
from dbt.adapters.lazyjoin import statements

HOSTILE = ["'); drop table scans; --", 'a"b', "back\\", "{{ 1 + 1 }}", "/* é", "two\nlines", "$0"]


def test_text_stays_text_in_seeds_names_and_locations(project: Project, cluster: Cluster) -> None:
    name = 'n" as x, 1 --'
    project.write(
        "seeds/notes.yml",
        f"seeds: [{{name: notes, config: {{column_types: {{'{name}': bigint}}}}}}]",
    )
    with (project.folder / "seeds" / "notes.csv").open("w", newline="") as file:
        csv.writer(file).writerows([(name, "it's"), *enumerate(HOSTILE)])
    write(cluster.shared / "o'clock" / "0.parquet", pa.table({"hour": [6]}))
    source = f'{{name: hours, external: {{location: "file://{cluster.shared}/o\'clock/"}}}}'
    project.write("models/lake.yml", f"sources: [{{name: lake, tables: [{source}]}}]")
    config = """{{ config(materialized='incremental', alias='a";b') }}"""
    tables = "{{ ref('notes') }}, {{ source('lake', 'hours') }}"
    project.write("models/copy.sql", f"{config} select notes.*, hour from {tables} -- the end")
    project.run("build")
    project.run("run")
    expected = [(number, text, 6) for number, text in enumerate(HOSTILE)]
    assert project.rows('a";b') == sorted(expected * 2)
    assert project.client.describe(f"{project.schema}.notes").columns[name] == "Int64"


def test_each_strategy_changes_only_its_own_rows(project: Project) -> None:
    strategies = ["append", "merge", "delete+insert", "insert_overwrite", "refresh"]
    for at, strategy in enumerate(strategies):
        key = "unique_key='k'" if at in (1, 2) else "partition_by='day'" if at == 3 else ""
        config = f"config(materialized='incremental', incremental_strategy='{strategy}', {key})"
        project.write(
            f"models/m{at}.sql",
            f"{{{{ {config} }}}}"
            "select * from {{ ref('news') }} {% if is_incremental() %} where k <> 9 {% endif %}",
        )
    project.write("seeds/news.csv", "k,day,note\n1,1,old\n2,1,old\n3,2,old\n")
    project.run("build")
    # Its columns come in another order.
    project.write("seeds/news.csv", "day,k,note\n1,2,new\n3,4,new\n4,9,late\n")
    project.run("build")
    old, new = [(1, 1, "old"), (2, 1, "old"), (3, 2, "old")], [(2, 1, "new"), (4, 3, "new")]
    assert project.rows("m0") == sorted(old + new)
    assert project.rows("m1") == project.rows("m2") == sorted([old[0], old[2], *new])
    assert project.rows("m3") == sorted([old[2], *new])
    assert project.rows("m4") == [(1, 2, "new"), (3, 4, "new"), (4, 9, "late")]

    before = project.rows("m1")
    project.write("seeds/news.csv", "k,day,note\n1,1,one\n1,1,other\n")
    assert "Database Error" in project.run("build", succeeds=False)["m1"]
    assert project.rows("m1") == before
    assert project.rows("m2") == [(1, 1, "one"), (1, 1, "other"), *before[1:]]


def test_an_append_whose_answer_is_lost_adds_its_rows_once(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    project.write("models/log.sql", "{{ config(materialized='incremental') }} select 1 as n")
    project.run("run")
    sql, losses = lazyjoin.Client.sql, [lazyjoin.OutcomeUnknownError("lost", "outcome_unknown")]

    def forgetful(*words: Any, **options: Any) -> Any:
        summary = sql(*words, **options)
        if losses:
            raise losses.pop()
        return summary

    monkeypatch.setattr(lazyjoin.Client, "sql", forgetful)
    project.run("run")
    assert (project.rows("log"), losses) == ([(1,), (1,)], [])


def test_a_model_that_fails_leaves_its_table_as_it_was(project: Project) -> None:
    config = "{{ config(materialized='table', job_options={'min_rows': 1}) }}"
    project.write("models/plan.sql", f"{config} select 1 as n where {{{{ var('has', 'true') }}}}")
    project.run("run")
    assert "--min-rows" in project.run("run", "--vars={has: 'false'}", succeeds=False)["plan"]
    assert project.rows("plan") == [(1,)]


def test_a_list_can_come_and_go_and_a_semicolon_can_stay(project: Project) -> None:
    config = "{{ config(materialized='incremental', on_schema_change='append_new_columns') }}"
    for select in ["1 as k", "k, list(k) as l from (select 2 as k) group by k", "3 as k"]:
        project.write("models/m.sql", f"{config} select {select};\n")
        project.run("run")
    assert project.rows("m") == [(1, None), (2, [2]), (3, None)]


def test_a_check_that_a_merge_lacks_is_refused_on_the_first_night(project: Project) -> None:
    config = "config(materialized='incremental', unique_key='k', job_options={'min_rows': 1})"
    project.write("models/m.sql", f"{{{{ {config} }}}} select 1 as k")
    assert "takes no min_rows" in project.run("run", succeeds=False)["m"]


def test_a_unit_test_takes_many_rows_and_unused_columns_of_any_type(project: Project) -> None:
    columns = "n, list(n) as tags, timestamptz '2027-01-01'::timestamptz_ns as seen"
    project.write("models/a.sql", f"select {columns} from (select 1 as n) group by n")
    hour = "{{ dbt.dateadd('HOUR', 0.5, dbt.dateadd('QUARTER', 1, \"'2027-01-01'\")) }}"
    project.write("models/b.sql", f"select n + 1 as n, {hour} as due from {{{{ ref('a') }}}}")
    for shift in [1, 2]:
        given = [{"input": "ref('a')", "rows": [{"n": it} for it in range(150)]}]
        rows = [{"n": it + shift, "due": "2027-04-01 00:30:00"} for it in range(150)]
        test = {"name": "adds", "model": "b", "given": given, "expect": {"rows": rows}}
        project.write("models/b.yml", json.dumps({"unit_tests": [test]}))
        message = project.run("build", succeeds=shift == 1)["adds"]
    assert "differs" in message


def test_a_stale_source_fails_its_freshness(project: Project) -> None:
    project.client.sql("SELECT now() - INTERVAL 3 HOUR AS seen", into="arrivals")
    for hours in [2, 4]:
        limit = f"{{error_after: {{count: {hours}, period: hour}}}}"
        table = f"{{name: arrivals, config: {{loaded_at_field: seen, freshness: {limit}}}}}"
        project.write("models/raw.yml", f"sources: [{{name: main, tables: [{table}]}}]")
        assert "arrivals" in project.run("source", "freshness", succeeds=hours > 3)


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (
            '/* x */ CREATE TABLE a."b""." AS(FROM c)',
            statements.Create('a.b".', "(FROM c)", False, False),
        ),
        ("drop table if exists a; -- done", statements.Drop("a", True)),
        ("drop table a, b", statements.Query),
        ("drop table a; drop table b", statements.Query),
        ("select 'drop table a'", statements.Query),
        ("-- drop table a\nselect 1", statements.Query),
        ("/* /* */ drop table a -- */ select 1", statements.Query),
        ("with a(n) as (select ')'), b as (from a) /* ( */ delete from t", statements.Change),
        ("with merge as (select 1) from merge", statements.Query),
        ("\n commit;", statements.Nothing),
        ("-- why\nMERGE into a", statements.Change),
    ],
)
def test_only_the_first_words_say_what_a_statement_is(sql: str, expected: object) -> None:
    assert expected in (statements.classify(sql), type(statements.classify(sql)))


def test_a_unit_test_can_stand_in_for_a_location(project: Project, cluster: Cluster) -> None:
    write(cluster.shared / "depots" / "0.parquet", pa.table({"n": [1]}))
    table = {"name": "depots", "external": {"location": f"file://{cluster.shared}/depots/"}}
    given = [{"input": "source('lake', 'depots')", "rows": [{"n": 2}]}]
    test = {"name": "copies", "model": "m", "given": given, "expect": {"rows": [{"n": 2}]}}
    settings = {"sources": [{"name": "lake", "tables": [table]}], "unit_tests": [test]}
    project.write("models/m.yml", json.dumps(settings))
    project.write("models/m.sql", "from {{ source('lake', 'depots') }}")
    assert "copies" in project.run("build")
    assert project.rows("m") == [(1,)]
