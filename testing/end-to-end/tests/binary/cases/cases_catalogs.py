"""Iceberg catalogs that answer as Glue and OneLake do. The testbed's catalog stands behind the proxy of `cases_lake.py`."""

import json
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from cases_lake import Answer, bucket
from rig import ALONE, Outcome, case, outcome, stall_timeout, unless, write

sys.path.append(str(Path(__file__).resolve().parents[4] / "testbed/s3"))
APPEND = ["--into=iceberg:lake.db.t", "--append"]


def answer(status: int, document: object, headers: dict[str, str] | None = None) -> Answer:
    headers = {"Content-Type": "application/json"} | (headers or {})
    return Answer(status, json.dumps(document).encode(), headers)


class Glue:
    """It cannot stage a table, so a job creates one before its work. `fault` may answer a request in its place."""

    def __init__(self, lake: Any) -> None:
        # Only these cases should pay for importing pyiceberg.
        from catalog import Catalog

        endpoint = lake.env["AWS_ENDPOINT_URL"]
        self.catalog = Catalog(lake.s3, "lake", endpoint, "id")
        self.env = os.environ | lake.env | {"PYICEBERG_CATALOG__LAKE__URI": f"{endpoint}/catalog"}
        self.fault: Callable[[Any], Answer | None] = lambda request: None
        lake.fault = lambda request: self.serve(request) if "/catalog/" in request.path else None

    def serve(self, request: Any) -> Answer:
        path = request.path.partition("?")[0]
        if fault := self.fault(request):
            return fault
        if path.endswith("/namespaces/db"):
            return answer(200, {"namespace": ["db"], "properties": {"location": "s3://lake"}})
        if request.command == "DELETE":
            self.catalog.tables.pop(path.rpartition("/")[2], None)
            return Answer(204)
        if not path.endswith("/tables"):
            return answer(*self.catalog.answer(path, request.body))
        if json.loads(request.body).get("stage-create"):
            message = "Stage create is currently not supported."
            error = {"code": 400, "type": "BadRequestException", "message": message}
            return answer(400, {"error": error})
        from pyiceberg.table.metadata import TableMetadataUtil

        _, table = self.catalog.answer(path, request.body)
        metadata = TableMetadataUtil.parse_obj(table["metadata"])
        name = json.loads(request.body)["name"]
        self.catalog.tables[name] = table["metadata-location"], metadata
        # To commit no change writes the table's first metadata file.
        self.catalog.commit(name, SimpleNamespace(requirements=(), updates=()))
        return answer(*self.catalog.answer(f"{path}/{name}", b""))

    def sql(self, *words: str) -> Outcome:
        return outcome("sql", *words, *ALONE, env=self.env)

    def fail_a_first_job(self) -> None:
        failed = self.sql("SELECT code::BIGINT AS id FROM scans", *APPEND)
        if failed.code != 2 or "t" not in self.catalog.tables:
            raise RuntimeError(f"the first job {failed}, and left {list(self.catalog.tables)}")


@contextmanager
def glue() -> Iterator[Glue]:
    write("scans/0.parquet", id=range(100), code=["x"] * 100)
    with bucket() as lake:
        yield Glue(lake)


@case
def an_append_keeps_what_an_owner_has_added_to_the_empty_table_of_a_failed_job() -> str | None:
    from pyiceberg.types import StringType

    with glue() as it:
        it.fail_a_first_job()
        it.catalog.table("t").update_schema().add_column("note", StringType()).commit()
        it.catalog.table("t").update_spec().add_identity("id").commit()
        append = it.sql("SELECT id FROM scans WHERE id < 2", *APPEND)
        table = it.catalog.table("t")
        columns, partitions = table.schema().column_names, [f.name for f in table.spec().fields]
        return unless(
            (columns, partitions) == (["id", "note"], ["id"]),
            f"the append {append}, and the table has {columns} and the partitions {partitions}",
        )


@case
def one_throttling_answer_of_glue_fails_no_job() -> str | None:
    kind = {"x-amzn-ErrorType": "ThrottlingException"}
    throttling = [answer(400, {"message": "Rate exceeded"}, kind)]
    with glue() as it:
        it.sql("FROM scans", *APPEND, "--job-id=first").must()
        it.fault = lambda request: (
            throttling.pop() if throttling and "/tables/" in request.path else None
        )
        repeat = it.sql("FROM scans", *APPEND, "--job-id=first")
        return unless(repeat.code == 0 and not throttling, f"the repeat {repeat}")


@case
def the_empty_table_of_a_failed_job_does_not_keep_nanoseconds_out() -> str | None:
    """pyiceberg cannot write version 3, so it is enough that the job asks for it."""
    asked = []

    def refuse_version_3(request: Any) -> Answer | None:
        if b'"format-version":3' not in request.body.replace(b'"3"', b"3"):
            return None
        asked.append(request)
        return answer(403, {"error": {"code": 403, "type": "ForbiddenException", "message": ""}})

    with glue() as it:
        it.fail_a_first_job()
        it.fault = refuse_version_3
        job = it.sql(
            "SELECT '2027-01-01 10:00:00.123456789'::TIMESTAMP_NS AS seen FROM scans", APPEND[0]
        )
        return unless(asked, f"the job {job}")


@case
def a_table_is_missing_if_its_catalog_says_so_with_no_type() -> str | None:
    missing = answer(404, {"error": {"code": "NotFound", "message": "The table has no metadata."}})
    with glue() as it:
        it.fault = lambda request: (
            missing if "/tables/t" in request.path and not it.catalog.tables else None
        )
        job = it.sql("FROM scans", *APPEND, stall_timeout(10))
        return unless(job.code == 0, f"the job {job}")
