"""Which table a name means, and the settings that a cluster cannot honour."""

from datetime import date
from pathlib import Path

import pyarrow as pa
import pytest
from dbt.cli.main import dbtRunner
from harness import SCANS, Cluster, write
from project import Project


def test_no_cte_hides_a_table_of_the_schema_main(tmp_path: Path, cluster: Cluster) -> None:
    project = Project(tmp_path, cluster, "main")
    cluster.client.attach("raw_scans", "scans")
    project.write("models/raw.yml", "sources: [{name: main, tables: [{name: raw_scans}]}]")
    project.write(
        "models/tally.sql",
        """{{ config(materialized='incremental',
            post_hook='create or replace table {{ target.schema }}.tallied as from {{ this }}') }}
        with tally as (select 0 as n), raw_scans as (from tally)
        select count(*) {% if is_incremental() %} + (select max(n) from {{ this }}) {% endif %} as n
        from {{ source('main', 'raw_scans') }}""",
    )
    project.run("run")
    project.run("run")
    tallied = cluster.client.query("FROM tallied ORDER BY n")
    assert tallied["n"].to_pylist() == [SCANS, 2 * SCANS]


@pytest.mark.parametrize("schema", ["main", "freight"])
def test_a_relation_can_name_its_columns(tmp_path: Path, cluster: Cluster, schema: str) -> None:
    project = Project(tmp_path, cluster, schema)
    project.write("models/pairs.sql", "select n from (values (1), (2)) t(n)")
    project.write(
        "models/rest.sql",
        """with pairs as (select 1 as n) select {{ ref('pairs') }}.*, '{{ ref("pairs") }}.n' as text
        from {{ ref('pairs') }}
        where not exists (from pairs where pairs.n = {{ ref('pairs') }}.n)""",
    )
    project.run("run")
    rows = cluster.client.read(f"{schema}.rest".removeprefix("main.")).to_arrow().to_pylist()
    assert rows == [{"n": 2, "text": f'"{schema}"."pairs".n'}]


def test_names_are_told_from_values_texts_and_comments(tmp_path: Path, cluster: Cluster) -> None:
    project = Project(tmp_path, cluster, "main")
    rows = pa.table({"n": [1], "times": [{"seen": date(2027, 1, 2)}]})
    write(cluster.input / "stops" / "0.parquet", rows)
    cluster.client.load("stops", cluster.input / "stops")
    project.write("models/raw.yml", "sources: [{name: main, tables: [{name: stops}]}]")
    stops = "{{ source('main', 'stops') }}"
    queries = {
        "member": f"select extract(day from s.times.seen) - 1 from {stops} s",
        "unlike": f"select n from {stops} s where date '2027-01-01' is distinct from s.times.seen",
        "both_ways": f"select stops.n from {stops} where {stops}.n = 1",
        "escaped": f"select length(E'\\'') from {stops} where 'a' <> 'b'",
        "dollars": f"select length($$'$$) from {stops} where 'a' <> 'b'",
        "nested": f"/* /* old */ it's */ select n from {stops} where 'a' <> 'b'",
    }
    for name, query in queries.items():
        project.write(f"models/{name}.sql", f"from ({query}) as t(n)")
    project.run("run")
    for name in queries:
        assert cluster.client.read(name).to_arrow()["n"].to_pylist() == [1], name


def test_debug_reaches_the_cluster(project: Project) -> None:
    where = [f"--project-dir={project.folder}", f"--profiles-dir={project.folder}"]
    assert dbtRunner().invoke(["debug", "--connection", *where]).success


def test_a_hook_replaces_a_table_in_any_case(project: Project) -> None:
    project.client.sql("SELECT 1 AS n", into=f"{project.schema}.audit")
    hook = f"create or replace table {project.schema}.AUDIT as select 2 as n"
    project.write("models/m.sql", f"{{{{ config(pre_hook='{hook}') }}}} select 1 as n")
    project.run("run")
    assert project.rows("audit") == [(2,)]


def test_a_hook_drops_a_table_in_any_case(project: Project) -> None:
    project.client.sql("SELECT 1 AS n", into="Leftover")
    project.write(
        "models/m.sql", "{{ config(pre_hook='drop table if exists main.LEFTOVER') }} select 1 as n"
    )
    project.run("run")
    assert "Leftover" not in [it.name for it in project.client.tables()]


SNAPSHOT = "config(target_database='dev', unique_key='n', strategy='check', check_cols='all')"


@pytest.mark.parametrize(
    ("file", "text", "reason"),
    [
        ("profiles.yml", "database: dev", "no databases"),
        ("profiles.yml", "host: dev", "takes no `host`"),
        ("models/m.sql", "{{ config(database='dev') }} select 1 as n", "no databases"),
        (
            "models/raw.yml",
            "sources: [{name: a, database: dev, tables: [{name: b}]}]",
            "no databases",
        ),
        (
            "snapshots/s.sql",
            f"{{% snapshot s %}}{{{{ {SNAPSHOT} }}}} select 1 as n {{% endsnapshot %}}",
            "no databases",
        ),
        ("models/m.sql", "{{ config(job_options={'append': true}) }} select 1 as n", "no append"),
    ],
)
def test_a_setting_that_would_be_ignored_is_refused(
    project: Project, file: str, text: str, reason: str
) -> None:
    if file == "profiles.yml":
        text = (project.folder / file).read_text().replace("threads: 4", text)
    project.write(file, text)
    where = [f"--project-dir={project.folder}", f"--profiles-dir={project.folder}"]
    outcome = dbtRunner().invoke(["build", *where])
    assert not outcome.success
    assert reason in str(outcome.exception or outcome.result)
