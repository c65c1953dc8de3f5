"""Lets a run finish a model whose rows an earlier run has committed, and not add them again.

A note is stored before the model's write, and dropped after its last hook. The ids of the write
and of the hooks follow from it, so the cluster can say how far a run came that left its note.
"""

import json
import secrets
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any, Self

import click
import pyarrow as pa
from dbt_common.exceptions import DbtRuntimeError

import lazyjoin
from dbt.adapters.lazyjoin.names import table_name
from dbt.adapters.lazyjoin.session import Session, digest, ignoring, logger
from dbt.adapters.lazyjoin.statements import names_in, texts_in

WRITE = "write"
_NOTES = "__dbt_unfinished"
_INVOCATIONS_MAX = 100
_JOBS_LISTED_MAX = 1000
_CLOCKS = ("now", "today", "current_", "get_current_", "localtime", "transaction_timestamp")


@dataclass(frozen=True)
class Note:
    token: str
    invocations: list[str]
    """The run and its retries. One that dies leaves the results of the one before it."""
    variables: str
    query: str
    inputs: str
    """Equal for two runs only if they must give the same rows."""

    @classmethod
    def new(cls, session: Session, sql: str, invocation: str, variables: Any) -> Self:
        names, texts = names_in(sql), texts_in(sql)
        read = {it.lower() for it in [*map(table_name, names), *texts]}
        versions = sorted(it.version for it in session.client.tables() if it.name.lower() in read)
        has_clock = any(it[-1].lower().startswith(_CLOCKS) for it in names)
        has_location = "://" in sql or any(it.startswith("iceberg:") for it in texts)
        token = secrets.token_hex(8)
        inputs = token if has_clock or has_location else digest(versions)
        return cls(token, [invocation], digest(sorted(variables.items())), digest(sql), inputs)

    def is_repeated_by(self, later: Self, is_append: bool, has_pre_hooks: bool) -> bool:
        if later.invocations[0] in self.invocations and later.variables == self.variables:
            # A merge of another query corrects the rows, whereas an append would double them.
            return is_append or later.query == self.query
        # A hook may bring other input.
        return (later.query, later.inputs) == (self.query, self.inputs) and not has_pre_hooks


class Attempt:
    """One run of an incremental model that adds rows."""

    def __init__(self, session: Session, table: str) -> None:
        self._session, self._table = session, table
        self._notes = table + _NOTES

    def note_retry(self, retried: str, invocation: str) -> None:
        """It comes before all that can fail, since the next retry knows only this invocation."""
        note = self._left_behind()
        if note and retried in note.invocations and invocation not in note.invocations:
            latest = [*note.invocations, invocation][-_INVOCATIONS_MAX:]
            self._store(replace(note, invocations=latest))

    def resume(self, is_repeat: Callable[[Note], bool], invocation: str) -> bool:
        """Takes the place of an unfinished run, if that has written the same rows."""
        session = self._session
        if not (earlier := self._left_behind()):
            return False
        session.token = earlier.token
        if not (is_repeat(earlier) and session.has_committed(WRITE)):
            session.token = None
            return False
        if invocation not in earlier.invocations:
            self._store(replace(earlier, invocations=[invocation]))
        jobs = session.client.jobs(_JOBS_LISTED_MAX)
        last = next((it for it in jobs if (it.table, it.state) == (self._table, "committed")), None)
        if last and not last.id.startswith(session.prefix):
            raise DbtRuntimeError(
                f"an unfinished run has written these rows, but job `{last.id}` has changed the "
                f"table since; to write them again, run `lazyjoin drop {self._notes}` first"
            )
        return True

    def begin(self, note: Note) -> None:
        self._session.token = note.token
        self._store(note)

    def finish(self) -> None:
        """The model must not fail once its note may be gone, since a retry would run it again."""
        try:
            self._session.drop(self._notes)
        except lazyjoin.LazyjoinError as error:
            logger.warning(f"`{self._notes}` was not dropped: {error}")

    def abandon(self) -> None:
        """After a failure whose outcome is known, only a note of committed rows is of use."""
        with suppress(lazyjoin.LazyjoinError):
            if self._session.token and not self._session.has_committed(WRITE):
                self.finish()

    def _left_behind(self) -> Note | None:
        if self._session.describe(self._notes) is None:
            return None
        return Note(**self._session.client.read(self._notes).to_arrow().to_pylist()[0])

    def _store(self, note: Note) -> None:
        self._session.load(self._notes, pa.Table.from_pylist([asdict(note)]))


def note_retry_of_all(session: Session, retried: str, invocation: str) -> None:
    """A retry may skip a model, which the next one then runs."""
    for table in session.client.tables():
        if table.name.endswith(_NOTES):
            with ignoring("no_such_table"):
                Attempt(session, table.name.removesuffix(_NOTES)).note_retry(retried, invocation)


def retried_invocation(config: Any) -> str | None:
    """Only dbt's main thread can tell, and only before the run has written its own results."""
    context = click.get_current_context(silent=True)
    if context is None or context.info_name != "retry":
        return None
    state = context.obj["flags"].state or config.target_path
    results = Path(config.project_root, state, "run_results.json")
    return (
        json.loads(results.read_text())["metadata"]["invocation_id"] if results.exists() else None
    )
