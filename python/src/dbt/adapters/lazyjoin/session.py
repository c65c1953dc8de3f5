"""What one of dbt's threads does on the cluster, through `lazyjoin.Client`."""

import hashlib
import random
import secrets
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, fields
from os import environ
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from dbt.adapters.contracts.connection import Credentials
from dbt.adapters.events.logging import AdapterLogger
from dbt_common.exceptions import DbtRuntimeError

import lazyjoin
from dbt.adapters.lazyjoin.names import DATABASE, MAIN, check_database
from dbt.adapters.lazyjoin.statements import for_cluster
from lazyjoin._command import ending_with_caller

logger = AdapterLogger("lazyjoin")

# As many as the cluster runs at once. Each loss is another's commit, so each rival wins once.
JOBS_MAX = 64
POLL_SECONDS = 0.1
# Ctrl-C ends a command before dbt cancels its session.
REATTACH_SECONDS = 1


@dataclass
class LazyjoinCredentials(Credentials):
    database: str = DATABASE
    schema: str = MAIN
    coordinators: str | None = None
    keys: str | None = None
    insecure: bool = False
    stall_timeout: str | None = None
    retries: int = 3
    """How often to attach to a job again if its outcome is unknown."""

    @classmethod
    def validate(cls, data: Any) -> None:
        """A `host` that was ignored would send the run to the cluster of the environment."""
        known = [it.name for it in fields(cls) if not it.name.startswith("_")]
        if unknown := sorted(set(data) - set(known)):
            raise DbtRuntimeError(f"lazyjoin takes no `{unknown[0]}`; it takes {', '.join(known)}")
        check_database(data.get("database"))
        super().validate(data)

    @property
    def type(self) -> str:
        return "lazyjoin"

    @property
    def unique_field(self) -> str:
        return self.coordinators or environ.get("LAZYJOIN_COORDINATORS", "")

    def _connection_keys(self) -> tuple[str, ...]:
        return "coordinators", "keys", "database", "schema", "stall_timeout", "retries"


class Session:
    def __init__(self, credentials: LazyjoinCredentials) -> None:
        self.client = lazyjoin.Client(
            credentials.coordinators, credentials.keys, insecure=credentials.insecure
        )
        self._model = "dbt"
        self.token: str | None = None
        """Of the model's attempt, which a later run may take up."""
        self.next_step: str | None = None
        """In an attempt it names the next job, so that a later run can ask about that."""
        self.tables: dict[str, str] = {}
        """Where the tables are that the model's options name."""
        self.is_in_doubt = False
        """Whether some job may commit although its call has failed."""
        self._retries = credentials.retries
        self._timeout: dict[str, Any] = {"stall_timeout": credentials.stall_timeout}
        self._running: tuple[str, int] | None = None
        self._cancelled = threading.Event()

    def prefix_for(self, token: str | None) -> str:
        """Of each job's id. The jobs of a model's hooks count as the model's."""
        return f"{self._model}-{token}" if token else self._model

    def query(self, sql: str) -> pa.Table:
        sql, tables = for_cluster(sql)
        return self.client.query(sql, tables=tables | self.tables, **self._timeout)

    def columns(self, sql: str, **options: Any) -> list[dict[str, str]]:
        sql, tables = for_cluster(sql)
        into, tables = f"dbt-{secrets.token_hex(8)}", tables | self.tables
        return list(self.client.dry_run_sql(sql, into=into, tables=tables, **options)["columns"])

    def write(self, sql: str, **options: Any) -> lazyjoin.Summary:
        sql, tables = for_cluster(sql)
        tables |= self.tables | options.pop("tables", {})
        return self.commit(self.client.sql, sql, tables=tables, **options)

    def commit(
        self,
        job: Callable[..., lazyjoin.Summary],
        *words: Any,
        losses_max: int = JOBS_MAX,
        **options: Any,
    ) -> lazyjoin.Summary:
        """Runs a job. One that has lost to a rival has changed nothing, and runs again."""
        step, self.next_step = self.next_step, None
        losses = 0
        while True:
            own = f"{self.prefix_for(self.token)}-{secrets.token_hex(8)}"
            job_id = self._job_id_for(step, self.token) if step and self.token else own
            try:
                return self._run_once(job_id, job, *words, **options)
            except lazyjoin.FailedError as error:
                if error.kind != "forestalled" or losses == losses_max:
                    raise
            losses += 1
            self._pause(random.uniform(0, POLL_SECONDS * losses))

    def _run_once(
        self, job_id: str, job: Callable[..., lazyjoin.Summary], *words: Any, **options: Any
    ) -> lazyjoin.Summary:
        """Every try has one id, so none can add rows twice."""
        options = {**self._timeout, **options, "job_id": job_id, "progress": False}
        self._running = job_id, threading.get_ident()
        try:
            self._pause(0)
            # A command that outlived dbt could submit its job after the next run has looked.
            with ending_with_caller():
                for _ in range(self._retries):
                    with suppress(lazyjoin.OutcomeUnknownError):
                        return job(*words, **options)
                    self.is_in_doubt = True
                    self._pause(REATTACH_SECONDS)
                return job(*words, **options)
        except BaseException as error:
            self.is_in_doubt |= not isinstance(error, lazyjoin.FailedError | lazyjoin.BadInputError)
            if isinstance(error, KeyboardInterrupt) or self._cancelled.is_set():
                self._stop(job_id)
            raise
        finally:
            self._running = None

    def cancel(self) -> None:
        """Ends the running job, even one whose command has yet to submit it, and starts no more."""
        self._cancelled.set()
        while (running := self._running) and running[1] != threading.get_ident():
            if self._stop(running[0]):
                return
            time.sleep(POLL_SECONDS)

    def _stop(self, job_id: str) -> bool:
        """Returns false if the cluster does not have the job."""
        try:
            self.client.cancel(job_id)
        except lazyjoin.LazyjoinError as error:
            if error.kind == "no_such_job":
                return False
            logger.warning(f"job `{job_id}` was not cancelled: {error}")
        return True

    def _pause(self, seconds: float) -> None:
        if self._cancelled.wait(seconds):
            raise lazyjoin.FailedError("the run was cancelled", "cancelled")

    def take_over(self, table: str) -> None:
        """Ends the jobs of earlier runs of a table's model, and waits for its other writers."""
        self._model = f"dbt-{digest(table)}"
        for job in self.client.jobs(JOBS_MAX):
            is_earlier_run = job.id.startswith(f"{self._model}-")
            if job.state == "running" and (is_earlier_run or job.table == table):
                logger.info(f"{'Ending' if is_earlier_run else 'Awaiting'} job `{job.id}`")
                with ignoring("too_late"):
                    if is_earlier_run:
                        self.client.cancel(job.id)
                self._outcome_of(job.id)

    def has_committed(self, step: str, token: str | None) -> bool:
        return self._outcome_of(self._job_id_for(step, token)) == "committed"

    def _job_id_for(self, step: str, token: str | None) -> str:
        return self.client.job_id_for(f"{self.prefix_for(token)}-{digest(step)}")

    def load(self, table: str, rows: pa.Table) -> lazyjoin.Summary:
        with tempfile.TemporaryDirectory() as folder:
            pq.write_table(rows, file := Path(folder) / "rows.parquet")
            return self.commit(self.client.load, table, file, replace=True)

    def drop(self, table: str) -> None:
        with ignoring("no_such_table"):
            self.client.drop(table)

    def _outcome_of(self, job_id: str) -> str | None:
        with ignoring("no_such_job"):
            while (state := self.client.job(job_id).state) == "running":
                self._pause(POLL_SECONDS)
            return state
        return None

    def spelling_of(self, table: str) -> str:
        """A query's names ignore case, and the cluster's other commands do not."""
        alike = [it.name for it in self.client.tables() if it.name.lower() == table.lower()]
        return alike[0] if alike and table not in alike else table

    def describe(self, table: str) -> lazyjoin.TableDescription | None:
        with ignoring("no_such_table"):
            return self.client.describe(table)
        return None


@contextmanager
def ignoring(kind: str) -> Iterator[None]:
    try:
        yield
    except lazyjoin.LazyjoinError as error:
        if error.kind != kind:
            raise


def digest(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:16]
