"""The `Client`, through which a program uses a cluster, and `join`, which needs no cluster.

Each call runs the `lazyjoin` command once, so the package needs no protocol code of its own.
"""

import os
import re
import secrets
import tempfile
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import UTC, datetime, timedelta
from numbers import Real
from typing import Any, Literal, TypedDict, Unpack

import pyarrow as pa

from lazyjoin._command import Json, Run
from lazyjoin._errors import BadInputError
from lazyjoin._pandas import exact_in_pandas
from lazyjoin._progress import Display, Progress
from lazyjoin._records import Job, Summary, TableDescription, TableStatus
from lazyjoin._table import Table

Path = str | os.PathLike[str]
Duration = str | timedelta
Keys = str | Sequence[str] | Mapping[str, str]

_TRANSFORM = re.compile(r"(?i) *(identity|year|month|day|hour|bucket|truncate|void)s?\(.*\) *")
_QUOTED = re.compile("'[^']*'|\"[^\"]*\"")
# At the end of a key, each of `<>!` would join the equals sign that follows.
_EQUALITY = re.compile(r"(?<![<>!])=|<=>|[<>!]$|\bIS\s+NOT\s+DISTINCT\s+FROM\b", re.IGNORECASE)
_CASE = re.compile(r"\bCASE\b.*\bEND\b", re.IGNORECASE | re.DOTALL)
_INNERMOST_BRACKETS = re.compile(r"\([^()]*\)")


class JobOptions(TypedDict, total=False):
    replace: bool
    """Replace the table if it exists, atomically."""
    job_id: str
    """A second call with the same id attaches to the first job, and never repeats it."""
    stall_timeout: Duration
    """How long to go without progress, or without a quorum, before giving up."""
    progress: bool | Callable[[Progress], object]
    """Called about twice a second. `True`, the default, shows progress on stderr."""
    plain_parquet: bool
    """Read files as they are, although they bear the marks of a table format such as Iceberg."""


class LoadOptions(JobOptions, total=False):
    copies_across: Literal["racks", "machines"]
    """What the two copies of a file must not share. The default is racks, if workers name two."""


class QueryOptions(JobOptions, total=False):
    """What every join and every statement takes, with or without a cluster."""

    encodings: Literal["portable", "all"]
    """`all` makes floats smaller, in an encoding that Spark cannot read by default."""
    placement: Literal["lazy", "weighted", "even"]
    priority: Literal["low", "normal", "high"]
    """On a cluster, a join holds back those of a lower priority."""
    deadline: Duration | datetime
    """The earlier deadline goes first, and a miss only warns. A string may be `06:00`."""
    refresh: bool
    """Give the table the rows that `replace` would, joining only what has changed."""
    validate: Literal["1:1", "m:1", "1:m"]
    """Publish nothing if a table that is marked 1 has some key twice."""
    min_rows: int
    """Publish nothing if the result has fewer rows."""
    max_unmatched: float
    """Publish nothing if a larger share of the left rows has no partner. From 0 to 1."""
    append: bool
    """Add the rows to a table of files, or create it."""
    replace_partitions: bool
    """Replace only the partitions in which the result has rows."""
    overwrite_schema: bool
    """With `replace`, give the table the result's columns."""
    trust_reads_within: Duration
    """With `refresh`, read a kept file back only if its holder has not read it within so long."""
    sole_writer: bool
    """Vouch that no other program commits to the table while the join runs."""
    partition_by: str | Sequence[str]
    """Each item of a list is one column, or one of Iceberg's transforms such as `day(at)`."""
    format: Literal["parquet", "delta", "iceberg"]
    """The default is `iceberg` for `iceberg:CATALOG.NAMESPACE.TABLE`, `delta` for a URL, and
    `parquet` for a local folder."""
    target_file_size: str
    """Such as `512MiB`. Small files are merged into ones of about this size."""


class JoinShape(QueryOptions, total=False):
    how: Literal["inner", "left", "right", "full", "semi", "anti"]
    left_where: str
    """A SQL expression. Only the left rows for which it is true are joined."""
    right_where: str
    suffixes: tuple[str, str]
    """For the columns that both tables have."""
    select: Sequence[str]
    """The result's columns. `"city AS destination"` renames one."""


class StatementOptions(QueryOptions, total=False):
    tables: Mapping[str, Path]
    """Where the statement's tables are. A cluster's own tables need not be named."""
    lookup_size: str
    """Such as `64MiB`. Smaller tables go whole to every worker, and are joined with no shuffle."""


class RowsOptions(TypedDict, total=False):
    """What a statement takes whose rows are returned. Each is as for one that makes a table."""

    tables: Mapping[str, Path]
    lookup_size: str
    stall_timeout: Duration
    plain_parquet: bool


class SqlOptions(StatementOptions, LoadOptions, total=False):
    """What a statement on a cluster takes."""


class JoinOptions(JoinShape, LoadOptions, total=False):
    """What a join on a cluster takes."""


class Resources(TypedDict, total=False):
    memory: str
    """Such as `2GiB`. The process that joins stays within this plus 64 MiB."""
    scratch: str
    """The disk space that it may use for spills."""
    threads: int


class LocalJoinOptions(JoinShape, Resources, total=False):
    """What a join with no cluster takes."""


class LocalSqlOptions(StatementOptions, Resources, total=False):
    """What a statement with no cluster takes."""


class LocalRowsOptions(RowsOptions, Resources, total=False):
    """The same with no cluster."""


def join(
    left: Path, right: Path, *, on: Keys, into: Path, **options: Unpack[LocalJoinOptions]
) -> Summary:
    """Joins two Parquet files or folders into the folder `into`, on this machine.

    It never uses a cluster, even if one is configured. An exception in this process, such as
    Ctrl-C, stops the join. `into` then has either the whole result or what it had before.
    """
    # An empty list of coordinators overrides LAZYJOIN_COORDINATORS.
    flags = {"coordinators": "", "on": on, "into": into, **options}
    return _run_job(["join"], [os.fspath(left), os.fspath(right)], flags, _job_id(flags))


def sql(statement: str, *, into: Path | None = None, **options: Unpack[LocalSqlOptions]) -> Summary:
    """Runs a `SELECT` in DuckDB's dialect into the folder `into`, as `join` runs a join.

    An `INSERT`, `DELETE`, `UPDATE` or `MERGE` names its own table, and takes no `into`.
    """
    flags = {"coordinators": "", "into": into, **options}
    return _run_job(["sql"], [statement], flags, _job_id(flags))


def query(statement: str, **options: Unpack[LocalRowsOptions]) -> pa.Table:
    """Runs a `SELECT` on this machine, and returns its rows, as `Client.query` does."""
    return _query(["sql"], statement, {"coordinators": "", **options})


class Client:
    """A handle on one cluster.

    It holds no connection, so it is safe to share between threads, to fork and to pickle.
    Arguments that are not given come from `LAZYJOIN_COORDINATORS` and `LAZYJOIN_KEYS`.
    """

    def __init__(
        self,
        coordinators: str | Sequence[str] | None = None,
        keys: Path | None = None,
        *,
        insecure: bool = False,
    ) -> None:
        coordinators = coordinators or os.environ.get("LAZYJOIN_COORDINATORS", "").strip()
        # Without this, `join` would take its tables for folders and join them here.
        if not coordinators:
            raise BadInputError(
                "no cluster is configured; pass `coordinators` or set LAZYJOIN_COORDINATORS "
                "(`lazyjoin.join` joins folders with no cluster)",
                "usage",
            )
        self._cluster = _flags({"coordinators": coordinators, "keys": keys, "insecure": insecure})

    def join(
        self, left: str, right: str, *, on: Keys, into: str, **options: Unpack[JoinOptions]
    ) -> Summary:
        """Joins two tables into a third, and waits for the commit.

        Any of the three may be a folder in S3, `s3://BUCKET/FOLDER/`. A result there is a Delta
        table.

        `on` is a key, several, or a mapping from left keys to right keys. A key is a column or a
        SQL expression, and the nulls of `"a <=> b"` match each other. An exception in this process,
        such as Ctrl-C, leaves the job running: `cancel` stops it.
        """
        return self._run_job("join", [left, right], {"on": on, "into": into, **options})

    def dry_run(
        self, left: str, right: str, *, on: Keys, into: str, **options: Unpack[JoinOptions]
    ) -> dict[str, Any]:
        """Checks a join, and returns its plan, sizes and expected time. Nothing is run."""
        flags = {"on": on, "into": into, **options, "progress": None, "dry_run": True}
        return self._ask("join", [left, right], flags)

    def sql(
        self, statement: str, *, into: str | None = None, **options: Unpack[SqlOptions]
    ) -> Summary:
        """Runs a `SELECT` in DuckDB's dialect into a table, as `join` runs a join.

        An `INSERT`, `DELETE`, `UPDATE` or `MERGE` names its own table, and takes no `into`.
        """
        return self._run_job("sql", [statement], {"into": into, **options})

    def query(self, statement: str, **options: Unpack[RowsOptions]) -> pa.Table:
        """Runs a `SELECT`, and returns its rows in the order of its `ORDER BY`.

        It refuses more than a million rows. `sql` makes a table of any size.
        """
        return _query(["sql", *self._cluster], statement, options)

    def dry_run_sql(
        self, statement: str, *, into: str | None = None, **options: Unpack[SqlOptions]
    ) -> dict[str, Any]:
        """Checks a statement, and returns its stages and its result's columns. Nothing is run."""
        flags = {"into": into, **options, "progress": None, "dry_run": True}
        return self._ask("sql", [statement], flags)

    def attach(
        self,
        table: str,
        folder: str,
        *,
        replicate: bool = False,
        min_copies: int | None = None,
        min_workers: int | None = None,
        accept_input: Sequence[str] | None = None,
        accept_deletions: Sequence[str] | None = None,
        allow_absent_workers: bool = False,
        **options: Unpack[JobOptions],
    ) -> Summary:
        """Registers the Parquet files under the workers' `--input`, or in object storage."""
        flags = {
            "replicate": replicate,
            "min_copies": None if min_copies is None else str(min_copies),
            "min_workers": None if min_workers is None else str(min_workers),
            "accept_input": accept_input or None,
            "accept_deletions": accept_deletions or None,
            "allow_absent_workers": allow_absent_workers,
            **options,
        }
        return self._run_job("attach", [table, folder], flags)

    def load(self, table: str, *paths: Path, **options: Unpack[LoadOptions]) -> Summary:
        """Uploads Parquet files, or folders of them, as two scattered copies."""
        return self._run_job("load", [table, *(os.fspath(p) for p in paths)], dict(options))

    def read(
        self,
        table: str,
        *,
        columns: Sequence[str] | None = None,
        where: str | None = None,
        limit: int | None = None,
        lease: Duration | None = None,
        stall_timeout: Duration | None = None,
    ) -> Table:
        """The table as it is committed now. Other columns, and rows past `limit`, are not fetched.

        `where` is a SQL expression. Files and row groups in which no row matches it are skipped.
        With a `lease`, a replaced version stays readable until nobody has read it for that long.
        Reading fails once no copy of some file has been reachable for `stall_timeout`.
        """
        names = [columns] if isinstance(columns, str) else columns
        if limit is not None and limit < 0:
            raise BadInputError(f"`limit` is {limit}; leave it out to read every row", "usage")
        if names is not None and len(names) == 0:
            raise BadInputError("`columns` is empty; name some, or leave it out", "usage")
        flags = _flags({"lease": lease, "stall_timeout": stall_timeout})
        flags += [f"--column={name}" for name in names or []]
        return Table(["cat", *self._cluster, *flags], table, limit, where)

    def export(self, table: str, folder: Path, *, stall_timeout: Duration | None = None) -> None:
        """Writes a table as `folder/*.parquet`: all of it, or an error and no folder."""
        self._ask("export", [table, os.fspath(folder)], {"stall_timeout": stall_timeout})

    def tables(self) -> list[TableStatus]:
        return [TableStatus.from_json(table) for table in self._ask("tables", [], {})["tables"]]

    def describe(self, table: str) -> TableDescription:
        return TableDescription.from_json(self._ask("describe", [table], {}))

    def jobs(self, limit: int | None = None) -> list[Job]:
        """The running jobs, and then the latest that have ended. The default `limit` is 20.

        A failed job has only its `error_kind` here. `job` gives its message too.
        """
        return [Job.from_json(job) for job in self._ask("jobs", [], {"limit": limit})["jobs"]]

    def status(self) -> dict[str, Any]:
        """The leader, the workers and the running jobs, as `lazyjoin status --json` has them."""
        return self._ask("status", [], {})

    def job(self, job_id: str) -> Job:
        return Job.from_json(self._ask("job", [job_id], {}))

    def report(self, job_id: str, file: Path) -> None:
        """Saves a join's timeline and links as one HTML file."""
        self._ask("job", [job_id], {"report": file})

    def cancel(self, job_id: str) -> Job:
        """Raises `FailedError`, of the kind `too_late`, if it can no longer be stopped."""
        with self._start("cancel", [job_id], {}) as run:
            return Job.from_json(run.finish(changes=True, job_id=job_id))

    def drop(self, table: str) -> None:
        with self._start("drop", [table], {}) as run:
            run.finish(changes=True)

    def job_id_for(self, task: str) -> str:
        """The job id to use for a scheduler's `task`, on its first try or any later one.

        It is the one of `task.1`, `task.2`, ... that has committed or is running, or else the one
        after the last that failed. So a retry starts another job only when no earlier one can ever
        publish. An error on an earlier try does not prove that.
        """
        return str(self._ask("job-id-for", [task], {})["job"])

    def _run_job(self, command: str, words: list[str], options: dict[str, Any]) -> Summary:
        job_id = _job_id(options)
        try:
            return _run_job([command, *self._cluster], words, options, job_id)
        except KeyboardInterrupt as interrupt:
            interrupt.add_note(f"job `{job_id}` may still commit; `cancel` stops it")
            raise

    def _ask(self, command: str, words: list[str], options: Mapping[str, object]) -> Json:
        with self._start(command, words, options) as run:
            return run.finish()

    def _start(self, command: str, words: list[str], options: Mapping[str, object]) -> Run:
        return Run([command, *self._cluster, *_flags(options), "--", *words])


def _job_id(options: Mapping[str, Any]) -> str:
    return options.get("job_id") or f"{datetime.now(UTC):%Y%m%d}-{secrets.token_hex(6)}"


def _run_job(command: list[str], words: list[str], options: dict[str, Any], job_id: str) -> Summary:
    """Runs a command that makes a table, and shows its progress as `options` ask."""
    display = Display()
    progress = options.pop("progress", True)
    show = display if progress is True else progress or (lambda _: None)
    try:
        flags = {**options, "job_id": job_id, "generated_job_id": not options.get("job_id")}
        with Run([*command, *_flags(flags), "--", *words]) as run:
            outcome = run.finish(
                changes=True,
                job_id=job_id,
                on_progress=lambda json: show(Progress.from_json(job_id, json)),
            )
    finally:
        display.clear()
    summary = Summary.from_json(outcome)
    if progress is True:
        display.warn(summary.warnings)
    return summary


def _query(command: list[str], statement: str, options: Mapping[str, object]) -> pa.Table:
    # The command tells its progress while nothing reads that, so its rows go to a file.
    with tempfile.TemporaryFile() as stream:
        with Run([*command, "--arrow", *_flags(options), "--", statement], output=stream) as run:
            run.finish()
        stream.seek(0)
        return exact_in_pandas(pa.ipc.open_stream(stream).read_all())


def _flags(options: Mapping[str, object]) -> list[str]:
    """Each option is the flag of the same name. The command refuses those that it does not know."""
    flags = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        match value:
            case None | False:
                pass
            case True:
                flags.append(flag)
            case str() | os.PathLike():
                flags.append(f"{flag}={os.fspath(value)}")
            case Real():
                flags.append(f"{flag}={value}")
            case timedelta():
                flags.append(f"{flag}={value // timedelta(milliseconds=1)}ms")
            case datetime():
                flags.append(f"{flag}={value.astimezone(UTC).isoformat()}")
            case Mapping() if name == "tables":
                flags += [f"--table={table}={os.fspath(path)}" for table, path in value.items()]
            case Mapping():
                flags += _list_flags(flag, [_pair(name, a, b) for a, b in value.items()])
            case Iterable():
                # A set is sorted, so that a repeat of its job id is the same request.
                items = sorted(value) if isinstance(value, set | frozenset) else value
                flags += _list_flags(flag, [_one_item(name, it) for it in items])
            case _:
                raise TypeError(f"`{name}` cannot be {value!r}")
    return flags


def _list_flags(flag: str, items: list[str]) -> list[str]:
    """Columns get a flag each, so that no bracket or quote in one can be closed by another."""
    own = {"--select": "--select-item", "--on": "--on"}.get(flag)
    return [f"{own}={it}" for it in items] if own and items else [f"{flag}={','.join(items)}"]


def _pair(option: str, left: str, right: str) -> str:
    """The command cuts a key at its first equality, which must be the one between the two."""
    if option != "on":
        return f"{_one_item(option, left)}={_one_item(option, right)}"
    outer = _outer_level(left)
    if outer is not None and not _EQUALITY.search(outer):
        left = _one_item(option, left)
    else:
        left = f"({left})" if outer and _CASE.search(outer) else _quoted(left)
    is_name = _outer_level(right) is None or right.startswith("=")
    return f"{left}={_quoted(right) if is_name else _one_item(option, right)}"


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def _one_item(option: str, item: str) -> str:
    """Quotes a column's name if the command would take a part of it for syntax."""
    quoted = _quoted(item)
    outer = _outer_level(item)
    is_cut = "," in (item if outer is None else outer)
    match option:
        case "on" if is_cut or (outer is None and "=" not in item):
            return quoted
        case "partition_by" if not _TRANSFORM.fullmatch(item) and set(item) & set(',()" '):
            return quoted
    return item


def _outer_level(text: str) -> str | None:
    """What is outside quotes and brackets, or `None` if those are not balanced."""
    text, count = _QUOTED.sub("", text), 1
    while count and set(text).isdisjoint("'\""):
        text, count = _INNERMOST_BRACKETS.subn("", text)
    return text if set(text).isdisjoint("()'\"") else None
