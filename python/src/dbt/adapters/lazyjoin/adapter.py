"""What dbt and the macros of `dbt.include.lazyjoin` ask of a cluster."""

import json
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast

import agate
import click
import pyarrow as pa
from dbt.adapters.base import BaseAdapter, BaseRelation, available
from dbt.adapters.base.impl import AdapterConfig, ConstraintSupport
from dbt.adapters.base.relation import InformationSchema
from dbt.adapters.contracts.connection import AdapterResponse
from dbt.adapters.contracts.relation import RelationType
from dbt.flags import get_flags
from dbt_common.clients.agate_helper import table_from_rows
from dbt_common.contracts.constraints import ConstraintType
from dbt_common.exceptions import DbtRuntimeError
from dbt_common.invocation import get_invocation_id
from dbt_common.utils.encoding import JSONEncoder

from dbt.adapters.lazyjoin import copies, fitting, seeds, views
from dbt.adapters.lazyjoin.attempts import (
    WRITE,
    Attempt,
    Invocation,
    Results,
    new_token,
    note_retry_of_all,
)
from dbt.adapters.lazyjoin.connections import LazyjoinConnections, respond
from dbt.adapters.lazyjoin.names import (
    MAIN,
    LazyjoinColumn,
    LazyjoinRelation,
    literal,
    quote,
    schema_and_identifier,
    table_name,
)
from dbt.adapters.lazyjoin.session import Session, digest, logger
from dbt.adapters.lazyjoin.statements import names_in, scalar_subqueries

WRITING_COMMANDS = ("build", "clone", "run", "seed", "snapshot", "test")
CATALOG_COLUMNS = (
    *("table_database", "table_schema", "table_name", "table_type", "table_comment"),
    *("table_owner", "column_name", "column_index", "column_type", "column_comment"),
)


@dataclass
class LazyjoinConfig(AdapterConfig):
    partition_by: str | list[str] | None = None
    job_options: dict[str, Any] | None = None
    """Further options of `Client.sql`, such as `priority` and `min_rows`."""


def _table(relation: BaseRelation) -> str:
    return cast(LazyjoinRelation, relation).table_name


class LazyjoinAdapter(BaseAdapter):
    ConnectionManager = LazyjoinConnections
    Relation = LazyjoinRelation
    Column = LazyjoinColumn
    AdapterSpecificConfigs = LazyjoinConfig
    CONSTRAINT_SUPPORT = dict.fromkeys(ConstraintType, ConstraintSupport.NOT_SUPPORTED)

    connections: LazyjoinConnections

    def __init__(self, config: Any, mp_context: Any) -> None:
        super().__init__(config, mp_context)
        self._has_connected = False
        self._finished: dict[str, tuple[str, str]] = {}
        """By node, the table and the token of each attempt that dbt has yet to report."""
        self._invocation = Invocation(get_invocation_id(), None, is_retry=False)
        self._continued: set[str] = set()
        # Only dbt's main thread has the command, and only now are the results the earlier run's.
        command = click.get_current_context(silent=True)
        if command and command.info_name in (*WRITING_COMMANDS, "retry"):
            is_retry = command.info_name == "retry"
            earlier = Results.of(config, command.obj["flags"].state if is_retry else None)
            self._invocation = Invocation(get_invocation_id(), earlier.author, is_retry)
            self._continued = earlier.with_batches if is_retry else set()
            command.call_on_close(self._forget_reported)

    def _forget_reported(self) -> None:
        """Until dbt has written a model's success, a retry would run even a finished one."""
        results = Results.of(self.config)
        reported = results.successes if results.author == self._invocation.id else set()
        try:
            for node, (table, token) in self._finished.items():
                if node in reported or not get_flags().WRITE_JSON:
                    Attempt(Session(self.config.credentials), table, self._invocation).forget(token)
        except Exception as error:
            # To fail now would have a scheduler run the finished models again.
            logger.warning(f"the notes of finished models were not dropped: {error}")

    def _attempt(self, session: Session, relation: BaseRelation) -> Attempt:
        return Attempt(session, _table(relation), self._invocation)

    @contextmanager
    def connection_named(
        self, name: str, query_header_context: Any = None, should_release_connection: bool = True
    ) -> Iterator[None]:
        """dbt calls this before it compiles a node, which may already read the node's table."""
        with super().connection_named(name, query_header_context, should_release_connection):
            is_first, self._has_connected = not self._has_connected, True
            if is_first and self._invocation.is_retry:
                # A failure here ends the retry before it writes its results.
                with self.connections.session("note the retry") as session:
                    note_retry_of_all(session, self._invocation)
            if not self._is_about_to_write(node := query_header_context):
                yield
                return
            relation = self.Relation.create_from(self.config, node)
            self._take_over(relation, node.config)
            try:
                yield
            except Exception:
                with self.connections.session("clear up") as session:
                    if not session.is_in_doubt:
                        self._attempt(session, relation).abandon()
                raise

    def _is_about_to_write(self, node: Any) -> bool:
        if getattr(get_flags(), "WHICH", None) not in WRITING_COMMANDS:
            return False
        return getattr(node, "is_relational", False) and not node.is_ephemeral_model

    def _take_over(self, relation: BaseRelation, config: Any) -> None:
        with self.connections.session(f"take over {relation}") as session:
            session.take_over(_table(relation))
            if config.materialized not in ("incremental", "snapshot"):
                return
            self._attempt(session, relation).note_retry()
            # dbt has listed the tables before those jobs ended.
            found = session.describe(_table(relation))
            is_view = found and views.is_view(session, found.version)
        # The cache takes a schema of which it has one table for one that it has listed.
        self.list_relations(relation.database, relation.schema or MAIN)
        self.cache_dropped(relation)
        if found:
            self.cache_added(relation.incorporate(type="view" if is_view else "table"))

    @available.parse_none
    def original_source(self, fixture: Mapping[str, Any]) -> BaseRelation | None:
        """dbt's copy of a source for a unit test lacks its `external`."""
        wanted = [fixture.get(it) for it in ("package_name", "source_name", "name")]
        for source in cast(Any, self.get_macro_resolver()).sources.values():
            if [source.package_name, source.source_name, source.name] == wanted:
                return self.Relation.create_from(self.config, source)
        return None

    @available.parse_none
    def remember_view(self, relation: BaseRelation) -> None:
        with self.connections.session(f"note that {relation} is a view") as session:
            views.remember(session, _table(relation))

    @available.parse_none
    def continues_batches(self, node: str) -> bool:
        """A retry runs only the batches that failed, though dbt still asks for a full refresh."""
        return node in self._continued

    @available.parse_none
    def name_tables(self, tables: Mapping[str, str] | None) -> None:
        self.connections.get_thread_connection().handle.tables = dict(tables or {})

    @available.parse_none
    def resume_retry(self, relation: BaseRelation) -> bool:
        with self.connections.session(f"look for an unfinished run of {relation}") as session:
            return self._attempt(session, relation).resume_retry(self._settings())

    def _settings(self) -> str:
        is_full = bool(getattr(get_flags(), "FULL_REFRESH", False))
        # A retry gets its variables back from JSON, where a date is text.
        variables = json.loads(json.dumps(self.config.cli_vars, cls=JSONEncoder))
        return digest(json.dumps(variables, sort_keys=True), is_full)

    @available.parse_none
    def reads(self, sql: str, relation: BaseRelation) -> bool:
        names = (table_name(it).lower() for it in names_in(sql) if len(it) > 1)
        return _table(relation).lower() in names

    @available.parse_none
    def begin_attempt(
        self,
        relation: BaseRelation,
        sql: str,
        keeps_rows: bool,
        may_resume: bool,
        options: Mapping[str, Any],
    ) -> str | None:
        """Returns the query of the rows to write, or nothing if an earlier run has written them."""
        with self.connections.session(sql) as session:
            attempt = self._attempt(session, relation)
            inputs = attempt.inputs_of(sql) if keeps_rows else ""
            token = attempt.keep_rows(sql, dict(options)) if keeps_rows else new_token()
            if attempt.begin(token, self._settings(), inputs, keeps_rows and may_resume):
                return None
        return f"from {quote(attempt.rows_of(token))}" if keeps_rows else sql

    @available.parse_none
    def finish_attempt(self, relation: BaseRelation, node: str) -> None:
        with self.connections.session(f"finish the run of {relation}") as session:
            copies.drop_outdated(session, _table(relation))
            if session.token:
                self._finished[node] = _table(relation), session.token
            else:
                self._attempt(session, relation).forget_any()

    @available.parse_none
    def name_next_job(self, step: str | None = WRITE) -> None:
        self.connections.get_thread_connection().handle.next_step = step

    @available.parse_none
    def has_committed(self, step: str) -> bool:
        with self.connections.session("ask how far the earlier run came") as session:
            return session.has_committed(step, session.token)

    @available.parse_none
    def with_values_for(self, relation: BaseRelation, sql: str) -> str:
        """Puts its value in the place of each scalar subquery of the table."""
        for start, end in reversed(scalar_subqueries(sql, _table(relation))):
            select = f"select {sql[start:end]}"
            kind = self._columns(select)[0].dtype
            with self.connections.session(select) as session:
                text = session.query(select).column(0).cast(pa.string())[0].as_py()
            value = "null" if text is None else literal(text)
            sql = f"{sql[:start]}cast({value} as {kind}){sql[end:]}"
        return sql

    @available.parse_none
    def fit(self, relation: BaseRelation, sql: str, on_schema_change: str) -> fitting.Fit:
        return fitting.fit(self._columns(f"from {relation}"), self._columns(sql), on_schema_change)

    @available.parse_none
    def rows_to_merge(self, relation: BaseRelation, fit: fitting.Fit, sql: str) -> str:
        if fit.can_be_merged:
            return f"({fit.new_rows(sql)})"
        with self.connections.session(f"convert the rows for {relation}") as session:
            rows = copies.convert_rows(session, cast(LazyjoinRelation, relation), fit, sql)
        return f"(from {rows})"

    @available.parse_none
    def change_with_columns(
        self,
        relation: BaseRelation,
        fit: fitting.Fit,
        sql: str,
        change: Callable[[BaseRelation], object],
    ) -> None:
        """Has `change` write the rows of `sql`. New columns and those rows come in one commit."""
        if fit.changes_table:
            with self.connections.session(f"change the columns of {relation}") as session:
                copies.change_copy(session, cast(LazyjoinRelation, relation), fit, sql, change)
        else:
            self.name_next_job()
            change(relation)

    @available.parse_none
    def write_table(
        self, relation: BaseRelation, sql: str, options: Mapping[str, Any]
    ) -> AdapterResponse:
        """`options` are those of `Client.sql`, and say how the table changes."""
        return self.connections.write(sql, into=_table(relation), **options)

    @available.parse_none
    def change_table(self, sql: str, options: Mapping[str, Any]) -> AdapterResponse:
        return self.connections.write(sql, **options)

    @available.parse_none
    def rewrite_table(self, relation: BaseRelation, select: str) -> None:
        """Replaces a table by a query of itself, and keeps its partitioning."""
        with self.connections.session(f"describe {relation}") as session:
            partitions = session.client.describe(_table(relation)).partition_columns
        self.write_table(relation, select, {"replace": True, "partition_by": partitions or None})

    @available.parse_none
    def load_seed(
        self,
        relation: BaseRelation,
        file: str,
        delimiter: str,
        types: Mapping[str, str],
        options: Mapping[str, Any],
    ) -> AdapterResponse:
        rows = seeds.read(Path(file), delimiter, types)
        spelled = {it.lower(): quote(it) for it in rows.column_names}
        casts = [
            f"cast({it} as {kind}) as {it}"
            for name, kind in types.items()
            if (it := spelled.get(name.lower()))
        ]
        with self.connections.session("seed") as session:
            if not casts and not any(options.values()):
                return respond(session.load(_table(relation), rows))
            staged = f"{_table(relation)}__dbt_tmp"
            try:
                session.load(staged, rows)
                replaced = f"replace ({', '.join(casts)})" if casts else ""
                select = f"select * {replaced} from {quote(staged)}"
                return self.connections.write(
                    select, into=_table(relation), replace=True, **options
                )
            finally:
                session.drop(staged)

    @available.parse_list
    def get_column_schema_from_query(self, sql: str) -> list[LazyjoinColumn]:
        return self._columns(sql)

    def _columns(self, sql: str) -> list[LazyjoinColumn]:
        with self.connections.session(sql) as session:
            columns = session.columns(sql)
        return [LazyjoinColumn.from_arrow(it["name"], it["type"]) for it in columns]

    @available.parse_list
    def get_columns_in_relation(self, relation: BaseRelation) -> list[LazyjoinColumn]:
        """As in other warehouses, a table that does not exist has none."""
        with self.connections.allowing("no_such_table"):
            return self._columns(f"from {relation.render()}")
        return []

    @available.parse_list
    def get_missing_columns(
        self, from_relation: BaseRelation, to_relation: BaseRelation
    ) -> list[Any]:
        present = {it.name.lower() for it in self.get_columns_in_relation(to_relation)}
        return [
            it
            for it in self.get_columns_in_relation(from_relation)
            if it.name.lower() not in present
        ]

    def validate_sql(self, sql: str) -> AdapterResponse:
        self._columns(sql)
        return AdapterResponse("OK")

    def list_schemas(self, database: str) -> list[str]:
        return sorted({MAIN, *(schema for schema, _ in self._tables())})

    @available.parse_list
    def list_relations_without_caching(self, schema_relation: BaseRelation) -> list[BaseRelation]:
        wanted = (schema_relation.schema or "").lower()
        return [
            self.Relation.create(schema_relation.database, schema, name, RelationType.Table)
            for schema, name in self._tables()
            if schema.lower() == wanted
        ]

    def _tables(self) -> list[tuple[str, str]]:
        with self.connections.session("list the tables") as session:
            names = [it.name for it in session.client.tables()]
        # `main.scans` is not the relation of that name.
        listed = (it for it in names if it != views.VIEWS and not it.lower().startswith(f"{MAIN}."))
        return [schema_and_identifier(it) for it in listed]

    def _get_one_catalog(
        self,
        information_schema: InformationSchema,
        schemas: set[str],
        used_schemas: frozenset[tuple[str, str]],
    ) -> agate.Table:
        database = information_schema.database
        rows = [
            (database, table.schema, table.name, "table", None, None, it.name, at, it.dtype, None)
            for schema in schemas
            for table in self.list_relations_without_caching(self.Relation.create(database, schema))
            for at, it in enumerate(self.get_columns_in_relation(table), 1)
        ]
        catalog = table_from_rows(rows, CATALOG_COLUMNS, CATALOG_COLUMNS[:7])
        return self._catalog_filter_table(catalog, used_schemas)

    @available.parse_none
    def create_schema(self, relation: BaseRelation) -> None:
        """A schema is only the start of its tables' names."""
        if "." in (relation.schema or ""):
            raise DbtRuntimeError(f"the schema `{relation.schema}` has a dot in its name")

    @available.parse_none
    def drop_schema(self, relation: BaseRelation) -> None:
        for table in self.list_relations_without_caching(relation):
            self.drop_relation(table)
        self.cache.drop_schema(relation.database, relation.schema)

    @available.parse_none
    def drop_relation(self, relation: BaseRelation) -> None:
        self.cache_dropped(relation)
        self.connections.drop(_table(relation), may_be_absent=True)

    @available.parse_none
    def truncate_relation(self, relation: BaseRelation) -> None:
        self.rewrite_table(relation, f"from {relation.render()} where false")

    @available.parse_none
    def rename_relation(self, from_relation: BaseRelation, to_relation: BaseRelation) -> None:
        raise DbtRuntimeError("lazyjoin renames no table; `create or replace table` is atomic")

    def expand_column_types(self, goal: BaseRelation, current: BaseRelation) -> None:
        """Text has no length to expand."""

    @available
    @classmethod
    def quote(cls, identifier: str) -> str:
        return quote(identifier)

    @classmethod
    def is_cancelable(cls) -> bool:
        return True

    @classmethod
    def date_function(cls) -> str:
        return "now()"

    @classmethod
    def convert_text_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "text"

    @classmethod
    def convert_number_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "double"

    @classmethod
    def convert_boolean_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "boolean"

    @classmethod
    def convert_datetime_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "timestamp"

    @classmethod
    def convert_date_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "date"

    @classmethod
    def convert_time_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "time"
