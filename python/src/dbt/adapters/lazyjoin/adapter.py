"""What dbt and the macros of `dbt.include.lazyjoin` ask of a cluster."""

import secrets
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast

import agate
import pyarrow.parquet as pq
from dbt.adapters.base import BaseAdapter, BaseRelation, available
from dbt.adapters.base.impl import AdapterConfig, ConstraintSupport
from dbt.adapters.base.relation import InformationSchema
from dbt.adapters.contracts.connection import AdapterResponse
from dbt.adapters.contracts.relation import RelationType
from dbt_common.clients.agate_helper import table_from_rows
from dbt_common.contracts.constraints import ConstraintType
from dbt_common.exceptions import DbtRuntimeError

from dbt.adapters.lazyjoin import seeds
from dbt.adapters.lazyjoin.connections import LazyjoinConnections, respond
from dbt.adapters.lazyjoin.names import (
    MAIN,
    LazyjoinColumn,
    LazyjoinRelation,
    quote,
    schema_and_identifier,
)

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
        self, relation: BaseRelation, seed: agate.Table, types: Mapping[str, str]
    ) -> AdapterResponse:
        """dbt has left as text each column that has one of the `types`, for the cluster to cast."""
        casts = [
            f"cast({quote(it)} as {types[it]}) as {quote(it)}"
            for it in types
            if it in seed.column_names
        ]
        staged = f"{_table(relation)}__dbt_{secrets.token_hex(4)}"
        with tempfile.TemporaryDirectory() as folder, self.connections.session("seed") as session:
            file = Path(folder) / "seed.parquet"
            pq.write_table(seeds.as_arrow(seed), file)
            table = staged if casts else _table(relation)
            loaded = respond(session.commit(session.client.load, table, file, replace=True))
        if not casts:
            return loaded
        try:
            select = f"select * replace ({', '.join(casts)}) from {quote(staged)}"
            return self.connections.write(select, into=_table(relation), replace=True)
        finally:
            self.connections.drop(staged, may_be_absent=True)

    @available.parse_list
    def get_column_schema_from_query(self, sql: str) -> list[LazyjoinColumn]:
        return self._columns(sql)

    def _columns(self, sql: str) -> list[LazyjoinColumn]:
        with self.connections.session(sql) as session:
            plan = session.client.dry_run_sql(sql, into=f"dbt-{secrets.token_hex(8)}")
        return [LazyjoinColumn.from_arrow(it["name"], it["type"]) for it in plan["columns"]]

    @available.parse_list
    def get_columns_in_relation(self, relation: BaseRelation) -> list[LazyjoinColumn]:
        """As in other warehouses, a table that does not exist has none."""
        with self.connections.allowing("no_such_table"):
            return self._columns(f"from {relation.render()}")
        return []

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
            return [schema_and_identifier(it.name) for it in session.client.tables()]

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
