"""What should hold, and does not yet. The fix of a bug deletes its mark."""

import json

import pyarrow as pa
from harness import Cluster, ShownError, known_issue, write
from project import Project


@known_issue("B800")
def test_a_new_run_after_a_failed_hook_knows_its_rebuilt_input(project: Project) -> None:
    audit = f"{project.schema}.audit"
    config = f"config(materialized='incremental', post_hook='insert into {audit} values (1)')"
    project.write("models/staged.sql", "select 1 as night")
    project.write("models/log.sql", f"{{{{ {config} }}}} from {{{{ ref('staged') }}}}")
    project.run("run", succeeds=False)
    project.client.sql("SELECT 0 AS n", into=audit)
    project.run("run")
    if (rows := project.rows("log")) != [(1,)]:
        raise ShownError(rows)


@known_issue("B801")
def test_a_validated_append_can_leave_out_known_keys(project: Project) -> None:
    project.client.sql("SELECT 1 AS id", into=(ids := f"{project.schema}.ids"))
    project.write(
        "models/log.sql",
        "{{ config(materialized='incremental', job_options={'validate': 'm:1'}) }}"
        f"select id from {ids} a left join {ids} b using (id)"
        "{% if is_incremental() %} where id not in (select id from {{ this }}) {% endif %}",
    )
    project.run("run")
    if "exactly one join" in (message := project.run("run", succeeds=None)["log"]):
        raise ShownError(message)
    assert message == "0 rows"


@known_issue("B802")
def test_a_unit_test_can_stand_in_for_a_location(project: Project, cluster: Cluster) -> None:
    write(cluster.shared / "depots" / "0.parquet", pa.table({"n": [1]}))
    table = {"name": "depots", "external": {"location": f"file://{cluster.shared}/depots/"}}
    given = [{"input": "source('lake', 'depots')", "rows": [{"n": 2}]}]
    test = {"name": "copies", "model": "m", "given": given, "expect": {"rows": [{"n": 2}]}}
    settings = {"sources": [{"name": "lake", "tables": [table]}], "unit_tests": [test]}
    project.write("models/m.yml", json.dumps(settings))
    project.write("models/m.sql", "from {{ source('lake', 'depots') }}")
    message = project.run("build", succeeds=None)["copies"]
    if "does not exist" in (message or ""):
        raise ShownError(message)
    assert project.rows("m") == [(1,)]
