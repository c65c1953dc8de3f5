"""How dbt's relations and columns are written in SQL, and what the cluster calls them.

A cluster has no schemas. So the relation `marts.loads` is the table `marts.loads`, and `main.scans`
is the table `scans`. In SQL a relation always has its schema, so that no CTE can hide it.
"""

import re
from dataclasses import dataclass
from typing import Any, Self

from dbt.adapters.base import BaseRelation, Column
from dbt.adapters.base.relation import EventTimeFilter
from dbt.adapters.contracts.relation import ComponentName, RelationConfig
from dbt_common.exceptions import DbtRuntimeError

DATABASE = "lazyjoin"
MAIN = "main"

# By Arrow's names, as the command writes them.
_SQL_TYPES = {
    "Boolean": "BOOLEAN",
    "Int8": "TINYINT",
    "Int16": "SMALLINT",
    "Int32": "INTEGER",
    "Int64": "BIGINT",
    "UInt8": "UTINYINT",
    "UInt16": "USMALLINT",
    "UInt32": "UINTEGER",
    "UInt64": "UBIGINT",
    "Float32": "FLOAT",
    "Float64": "DOUBLE",
    r"(Large)?Utf8(View)?|Dictionary\(\w+, (Large)?Utf8\)": "TEXT",
    "(Large)?Binary(View)?": "BLOB",
    "arrow.uuid": "UUID",
    "Date32": "DATE",
    r"Time64\(ns\)": "TIME_NS",
    r"Time\d\d\(.?s\)": "TIME",
    r"Timestamp\(ns, .*\)": "TIMESTAMPTZ_NS",
    r"Timestamp\(ns\)": "TIMESTAMP_NS",
    r"Timestamp\(.?s\)": "TIMESTAMP",
    r"Timestamp\([^n]?s, .*\)": "TIMESTAMPTZ",
    r"Decimal\d+\((\d+), (\d+)\)": r"DECIMAL(\1,\2)",
}


def quote(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def check_database(database: str | None) -> None:
    if database and database.lower() != DATABASE:
        raise DbtRuntimeError(
            f"a cluster has no databases, so `{database}` would share its tables with every other;"
            " leave out `database`, and keep them apart by `schema`"
        )


def table_name(parts: list[str]) -> str:
    return ".".join(parts[1:] if len(parts) > 1 and parts[0].lower() == MAIN else parts)


def schema_and_identifier(table: str) -> tuple[str, str]:
    schema, dot, identifier = table.partition(".")
    return (schema, identifier) if dot else (MAIN, table)


@dataclass(frozen=True, eq=False, repr=False)
class LazyjoinRelation(BaseRelation):
    require_alias: bool = False
    location: str | None = None
    """Of a source that is not a table of the cluster."""
    query: str | None = None
    """Stands for a model's new rows, where dbt's macros expect a temporary table of them."""

    @classmethod
    def create_from(cls, quoting: Any, relation_config: RelationConfig, **kwargs: Any) -> Self:
        location = getattr(getattr(relation_config, "external", None), "location", None)
        return super().create_from(quoting, relation_config, location=location, **kwargs)

    @property
    def table_name(self) -> str:
        return table_name(self._parts())

    def render(self) -> str:
        if self.query is not None:
            return f"(\n{self.query}\n)"
        if self.location is not None:
            return literal(self.location)
        return super().render() if self.is_cte else ".".join(map(quote, self._parts()))

    def _render_event_time_filtered(self, event_time_filter: EventTimeFilter) -> str:
        """dbt compares with bare text, which a column of text would meet as text."""
        column, start, end = (
            event_time_filter.field_name,
            event_time_filter.start,
            event_time_filter.end,
        )
        # The first lets files be skipped, but rounds nanoseconds. The second cuts them off.
        near, exact = f"cast({column} as timestamptz)", f"cast({column} as text)::timestamptz"
        bounds = ((">", ">=", start), ("<", "<", end))
        return " and ".join(
            f"{near} {inside}= '{at}' and ({near} {inside} '{at}' or {exact} {sign} '{at}')"
            for inside, sign, at in bounds
            if at
        )

    def _parts(self) -> list[str]:
        """A name that dbt does not quote is in lower case, as its cache of relations expects."""
        check_database(self.database)
        schema, identifier = (
            name if name is None or self.quote_policy.get_part(part) else name.lower()
            for part in (ComponentName.Schema, ComponentName.Identifier)
            for name in [self.path.get_part(part)]
        )
        return [it for it in (schema, identifier) if it]


@dataclass
class LazyjoinColumn(Column):
    arrow_type: str = ""

    @classmethod
    def from_arrow(cls, name: str, arrow_type: str) -> Self:
        """A type to which nothing can be cast, such as a list, keeps Arrow's name."""
        for pattern, sql_type in _SQL_TYPES.items():
            if match := re.fullmatch(pattern, arrow_type):
                return cls(name, match.expand(sql_type), arrow_type=arrow_type)
        return cls(name, arrow_type, arrow_type=arrow_type)

    @property
    def has_sql_type(self) -> bool:
        return self.dtype != self.arrow_type

    @property
    def data_type(self) -> str:
        return self.dtype

    def is_integer(self) -> bool:
        return self.dtype.upper().endswith(("INT", "INTEGER"))

    def is_numeric(self) -> bool:
        return self.dtype.upper().startswith(("DECIMAL", "NUMERIC"))
