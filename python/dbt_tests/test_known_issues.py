"""What should hold, and does not yet. The fix of a bug deletes its mark."""

from harness import ShownError, known_issue
from project import Project


def expect_days(project: Project, wanted: list[int]) -> None:
    if (days := [it[0] for it in project.rows("log")]) != wanted:
        raise ShownError(days)


def with_audit(project: Project, select: str) -> None:
    """Its hook fails until `mend_audit`."""
    hook = f"insert into {project.schema}.audit values (1)"
    config = f"config(materialized='incremental', post_hook={hook!r})"
    project.write("models/log.sql", f"{{{{ {config} }}}} {select}")


def mend_audit(project: Project) -> None:
    project.client.sql("SELECT 0 AS n", into=f"{project.schema}.audit")


@known_issue("B985")
def test_a_retry_knows_its_rows_after_another_day_has_run(project: Project) -> None:
    with_audit(project, "select {{ var('day') }} as day")
    project.run("run", "--vars={day: 1}", "--target-path=first", succeeds=False)
    mend_audit(project)
    project.run("run", "--vars={day: 2}", "--target-path=second")
    project.run("retry", "--target-path=first", succeeds=None)
    expect_days(project, [1, 2])


@known_issue("B986")
def test_a_new_run_knows_the_same_rows_of_a_filtered_first_night(project: Project) -> None:
    with_audit(
        project, "from (select 1 as day) {% if is_incremental() %} where day = 1 {% endif %}"
    )
    project.run("run", succeeds=False)
    mend_audit(project)
    project.run("run")
    expect_days(project, [1])
