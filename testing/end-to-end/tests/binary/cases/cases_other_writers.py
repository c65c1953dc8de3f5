"""Delta and Iceberg tables in folders, which other programs have shaped or change meanwhile."""

import io
import json
import os
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from cases_lake import bucket
from deltalake import DeltaTable, write_deltalake
from rig import (
    ALONE,
    Nodes,
    Outcome,
    case,
    cluster,
    end,
    known_issue,
    outcome,
    stall_timeout,
    unless,
    write,
)

TABLE = f"file://{Path.cwd()}/shared/t"


def sharing(name: str) -> list[str]:
    Path("shared").mkdir(exist_ok=True)
    return ["--shared", os.path.abspath("shared")]


def merge_around(nodes: Nodes, statement: str, rival: Callable[[], object]) -> Outcome:
    """The rival acts while the statement is planned. Its source `s`, with the one id 1, is a list of files that comes through a pipe."""
    write(source := Path("shared/s/0.parquet").absolute(), id=[1])
    metadata = {"delta.columnMapping.physicalName": "id"}
    field = {"name": "id", "type": "long", "nullable": True, "metadata": metadata}
    listed = {
        "location": f"file://{source.parent}",
        "schema": {"type": "struct", "fields": [field]},
        "files": [{"url": f"file://{source}", "bytes": source.stat().st_size}],
    }
    os.mkfifo("s.json")
    merge = nodes.begin("sql", statement, f"--table=t={TABLE}", "--table=s=list:s.json", "--json")
    with open("s.json", "w") as pipe:
        rival()
        Path("again.json").write_text(json.dumps(listed))
        os.rename("again.json", "s.json")
        json.dump(listed, pipe)
    return end(merge)


@case
def a_merge_that_also_reads_its_table_by_an_attached_name_sees_a_rivals_commit() -> str | None:
    upsert = "MERGE INTO t USING ({}) n ON t.id = n.id WHEN NOT MATCHED THEN INSERT VALUES (n.id)"
    with cluster(2, worker_flags=sharing) as nodes:
        nodes.must("sql", "SELECT 0::BIGINT AS id", "--into", TABLE)
        nodes.must("attach", "known", TABLE)

        def rival() -> None:
            nodes.must("sql", upsert.format("SELECT 1 AS id"), f"--table=t={TABLE}")
            nodes.must("attach", "known", TABLE, "--replace")

        source = "FROM s WHERE id > (SELECT min(id) FROM known)"
        merge = merge_around(nodes, upsert.format(source), rival)
        count = nodes.must("sql", "FROM t WHERE id = 1", f"--table=t={TABLE}")["values"]
        return unless(len(count) == 1, f"the merge {merge}, and `t` has the key {len(count)} times")


@case
def a_compaction_of_another_partition_does_not_fail_a_merge() -> str | None:
    for first in 0, 10:
        rows = pa.table({"id": [first, first + 1], "day": [1, 2], "seen": [0, 0]})
        write_deltalake("shared/t", rows, mode="append", partition_by=["day"])
    statement = (
        "MERGE INTO t USING s ON t.id = s.id AND day = 2 WHEN MATCHED THEN UPDATE SET seen = 1"
    )
    compact = DeltaTable("shared/t").optimize.compact
    with cluster(2, worker_flags=sharing) as nodes:
        merge = merge_around(nodes, statement, lambda: compact([("day", "=", "1")]))
        return unless(merge.get("changed_rows") == 1, f"the merge {merge}")


@case
def a_delete_honours_a_change_feed_under_its_old_property() -> str | None:
    feed = {"delta.enableChangeDataFeed": "true"}
    write_deltalake("t", pa.table({"id": range(40)}), configuration=feed)
    first, second = (Path(f"t/_delta_log/{version:020}.json") for version in (0, 1))
    first.write_text(first.read_text().replace("ChangeDataFeed", "ChangeDataCapture"))
    delete = outcome("sql", "DELETE FROM t WHERE id = 3", *ALONE)
    is_right = delete.code == 2 or '"cdc"' in second.read_text()
    return unless(is_right, f"the delete {delete}, and wrote no changes for the feed")


@case
def a_job_into_an_iceberg_table_with_days_and_hours_commits() -> str | None:
    """The table gets the spec that Spark makes for `ADD PARTITION FIELD hours(ts)` beside `days(ts)`."""
    into = ["--into=t", "--format=iceberg", "--sole-writer", *ALONE]
    row = "SELECT TIMESTAMPTZ '2027-01-01' AS ts"
    outcome("sql", row, *into).must()
    (file,) = Path("t/metadata").glob("*.metadata.json")
    metadata = json.loads(file.read_text())
    fields = [
        {"name": f"ts_{unit}", "transform": unit, "source-id": 1, "field-id": number}
        for number, unit in [(1000, "day"), (1001, "hour")]
    ]
    metadata["partition-specs"].append({"spec-id": 1, "fields": fields})
    file.write_text(json.dumps(metadata | {"default-spec-id": 1, "last-partition-id": 1001}))
    append = outcome("sql", row, *into, "--append", stall_timeout(20))
    return unless(append.code == 0, f"the append {append}")


@case
def a_repeat_that_finds_its_commit_in_the_table_reports_its_changed_rows() -> str | None:
    write_deltalake("t", pa.table({"id": range(100)}))
    delete = ["sql", "DELETE FROM t WHERE id < 7", "--job-id=erase", *ALONE]
    outcome(*delete).must()
    changed = outcome(*delete).must().get("changed_rows")
    return unless(changed == 7, f"the repeat reports {changed} changed rows")


@case
@known_issue("B994", "mixed two versions", is_a_race=True)
def a_file_of_a_delta_table_that_is_overwritten_during_a_job_is_not_read_in_two_versions() -> (
    str | None
):
    def file(value: int) -> bytes:
        rows, sink = pa.table({"k": [value] * 800_000}), io.BytesIO()
        plain = {"compression": "none", "use_dictionary": False, "write_statistics": False}
        pq.write_table(rows, sink, row_group_size=200_000, **plain)
        return sink.getvalue()

    key, old, new, lock = "t/0.parquet", file(1), file(2), threading.Lock()

    def overwrite_after_the_first_rows(request: Any) -> Any:
        """The read of the footer begins in the last tenth."""
        if request.command != "GET" or request.key != key:
            return None
        with lock:
            answer = request.forward()
            if int(request.headers["Range"][len("bytes=") :].split("-")[0]) < 0.9 * len(old):
                lake.put(key, new)
            return answer

    with bucket() as lake:
        lake.write_log("t", 0, lake.add("t", "0.parquet", body=old))
        lake.fault = overwrite_after_the_first_rows
        query = ["SELECT k, count(*) FROM t GROUP BY k", "--table=t=s3://lake/t/"]
        job = outcome("sql", *query, "--memory=16MiB", "--threads=1", env=os.environ | lake.env)
    if job.code:
        return unless("has changed" in job.error, f"the job {job}")
    return unless(len(job["values"]) == 1, f"the job mixed two versions: {job['values']}")
