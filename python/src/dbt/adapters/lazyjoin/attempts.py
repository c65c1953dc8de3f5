"""Lets a run finish a model whose rows an earlier run has committed, and not add them again.

An attempt has a token, from which the ids of its write and its hooks follow, so the cluster can say
how far it came. Two records lead to that token, and both stay until dbt has reported the model
as done. A retry goes by the *note*, and any other run by the *kept rows*.
"""

import json
import secrets
from contextlib import suppress
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any, Self

import pyarrow as pa
from dbt_common.exceptions import DbtRuntimeError

import lazyjoin
from dbt.adapters.lazyjoin.names import quote, table_name
from dbt.adapters.lazyjoin.session import Session, digest, ignoring
from dbt.adapters.lazyjoin.statements import names_in, texts_in

WRITE = "write"
_NOTES = "__dbt_unfinished"
_ROWS = "__dbt_rows_"
_INVOCATIONS_MAX = 100
_JOBS_LISTED_MAX = 1000
_CLOCKS = ("now", "today", "current_", "get_current_", "localtime", "transaction_timestamp")


@dataclass(frozen=True)
class Results:
    """What `dbt retry` goes by."""

    author: str | None
    successes: set[str]
    with_batches: set[str]
    """The models of which some batch has succeeded."""

    @classmethod
    def of(cls, config: Any, folder: Path | None = None) -> Self:
        file = Path(config.project_root, folder or config.target_path, "run_results.json")
        # A run that was killed may have left half a file.
        with suppress(FileNotFoundError, ValueError):
            found = json.loads(file.read_bytes())
            successes = {it["unique_id"] for it in found["results"] if it["status"] == "success"}
            begun = (
                it for it in found["results"] if (it.get("batch_results") or {}).get("successful")
            )
            author = found["metadata"]["invocation_id"]
            return cls(author, successes, {it["unique_id"] for it in begun})
        return cls(None, set(), set())


@dataclass(frozen=True)
class Invocation:
    id: str
    earlier: str | None
    """The one whose results this has found. They are still there if this one dies."""
    is_retry: bool


@dataclass(frozen=True)
class Note:
    token: str
    invocations: list[str]
    """A retry of the results of any of these continues the attempt."""
    settings: str
    """What the command line has set."""
    inputs: str
    """Equal for two attempts only if their queries must give the same rows, but for rounding."""


class Attempt:
    """One run of an incremental model that adds rows."""

    def __init__(self, session: Session, table: str, invocation: Invocation) -> None:
        self._session, self._table, self._invocation = session, table, invocation
        self._notes = table + _NOTES

    def note_retry(self) -> None:
        """It comes before all that can fail, since the next retry knows only this invocation."""
        note, own = self._note_of_retry(), self._invocation.id
        if note and own not in note.invocations:
            self._store(replace(note, invocations=[*note.invocations, own][-_INVOCATIONS_MAX:]))

    def resume_retry(self, settings: str) -> bool:
        note = self._note_of_retry()
        if not (note and note.settings == settings and self._has_written(note.token)):
            return False
        if self._has_hook_changed_table(note.token):
            return False
        self._session.token = note.token
        return True

    def inputs_of(self, sql: str) -> str:
        """Any doubt gives a new value, which leaves the decision to the rows."""
        names, texts = names_in(sql), [*texts_in(sql), *self._session.tables.values()]
        has_clock = any(it[-1].lower().startswith(_CLOCKS) for it in names)
        if has_clock or any("://" in it or it.startswith(("iceberg:", "list:")) for it in texts):
            return new_token()
        read = {it.lower() for it in [*map(table_name, names), *texts]}
        tables = self._session.client.tables()
        return digest(sql, sorted(it.version for it in tables if it.name.lower() in read))

    def keep_rows(self, select: str, options: dict[str, object]) -> str:
        """Returns the token of a new attempt, whose rows are then in `rows_of` that."""
        token = new_token()
        self._session.write(select, into=self.rows_of(token), **options)
        return token

    def rows_of(self, token: str) -> str:
        return self._table + _ROWS + token

    def begin(self, token: str, settings: str, inputs: str, may_resume: bool) -> bool:
        """Returns true if it has taken up an earlier attempt instead, which wrote the same rows."""
        session, kept = self._session, self._tokens_with_rows()
        try:
            earlier = (
                self._writer_of_same_rows(token, inputs, kept - {token}) if may_resume else None
            )
        except Exception:
            session.drop(self.rows_of(token))
            raise
        session.token = earlier or token
        invocations = [self._invocation.earlier, self._invocation.id]
        self._store(Note(session.token, list(filter(None, invocations)), settings, inputs))
        for other in kept - {session.token}:
            session.drop(self.rows_of(other))
        return earlier is not None

    def forget(self, token: str) -> None:
        """Call it once dbt has reported the model, or if the attempt can never write."""
        note = self._note()
        if note and note.token == token:
            self._session.drop(self._notes)
        self._session.drop(self.rows_of(token))

    def forget_any(self) -> None:
        """For a model that no longer adds rows."""
        note = self._note()
        for token in self._tokens_with_rows() | ({note.token} if note else set()):
            self.forget(token)

    def abandon(self) -> None:
        """After a failure whose outcome is known, only a record of committed rows is of use."""
        with suppress(lazyjoin.LazyjoinError):
            if (token := self._session.token) and not self._has_written(token):
                self.forget(token)

    def _writer_of_same_rows(self, token: str, inputs: str, others: set[str]) -> str | None:
        session, own = self._session, self.rows_of(token)
        for other in filter(self._has_written, others):
            rows, note = self.rows_of(other), self._note()
            # A sum of doubles has other last digits each time.
            is_repeat = note is not None and (note.token, note.inputs) == (other, inputs)
            if not is_repeat and not _have_same_rows(session, own, rows):
                continue
            if not self._has_hook_changed_table(other) or _has_rows_of(session, self._table, rows):
                return other
        return None

    def _has_written(self, token: str) -> bool:
        return self._session.has_committed(WRITE, token)

    def _has_hook_changed_table(self, token: str) -> bool:
        """Whether a later run's pre-hook has, and so may have deleted the attempt's rows."""
        session = self._session
        for job in session.client.jobs(_JOBS_LISTED_MAX):
            if (job.table, job.state) != (self._table, "committed"):
                continue
            if job.id.startswith(session.prefix_for(token)):
                return False
            if session.client.job(job.id).details.get("changed_rows") == 0:
                continue
            if job.id.startswith(session.prefix_for(None)):
                return True
            raise DbtRuntimeError(
                f"an unfinished run has written these rows, but job `{job.id}` has changed the "
                f"table since; to write them again, drop the tables `{self._table}__dbt_*` first"
            )
        return False

    def _tokens_with_rows(self) -> set[str]:
        start, names = self.rows_of(""), (it.name for it in self._session.client.tables())
        return {it.removeprefix(start) for it in names if it.startswith(start)}

    def _note_of_retry(self) -> Note | None:
        note = self._note() if self._invocation.is_retry else None
        return note if note and self._invocation.earlier in note.invocations else None

    def _note(self) -> Note | None:
        with ignoring("no_such_table"):
            return Note(**self._session.client.read(self._notes).to_arrow().to_pylist()[0])
        return None

    def _store(self, note: Note) -> None:
        self._session.load(self._notes, pa.Table.from_pylist([asdict(note)]))


def new_token() -> str:
    return secrets.token_hex(8)


def note_retry_of_all(session: Session, invocation: Invocation) -> None:
    """A retry may skip a model, which the next one then runs."""
    for table in session.client.tables():
        if table.name.endswith(_NOTES):
            Attempt(session, table.name.removesuffix(_NOTES), invocation).note_retry()


def _have_same_rows(session: Session, one: str, other: str) -> bool:
    """Whether two tables have the same columns, and each row equally often."""
    columns, others = (session.columns(f"from {quote(it)}") for it in (one, other))
    return columns == others and not _is_uneven(session, one, other, columns, "<> 0")


def _has_rows_of(session: Session, table: str, rows: str) -> bool:
    """By the columns that the table stores. A doubt leaves the rows to be written."""
    stored, given = (session.columns(f"from {quote(it)}") for it in (table, rows))
    names = {it["name"].lower() for it in stored}
    shared = [it for it in given if it["name"].lower() in names]
    with suppress(lazyjoin.BadInputError):
        return not _is_uneven(session, rows, table, shared, "> 0")
    return False


def _is_uneven(
    session: Session, one: str, other: str, columns: list[dict[str, str]], test: str
) -> bool:
    """Whether some row's count in `one`, less its count in `other`, passes the test."""
    items = ", ".join(f"{quote(it['name'])} as c{at}" for at, it in enumerate(columns))
    both = f"select {items}, 1 as n from {quote(one)}"
    both += f" union all select {items}, -1 from {quote(other)}"
    keys = ", ".join(f"c{at}" for at in range(len(columns)))
    uneven = f"select 1 as one from ({both}) group by {keys} having sum(n) {test} limit 1"
    return session.query(uneven).num_rows > 0
