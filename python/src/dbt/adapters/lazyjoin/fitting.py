"""Decides which columns a table has after a night, and how the night's rows are made to fit.

Names ignore case, as in the SQL, and keep the table's spelling.
"""

import re
from dataclasses import dataclass

from dbt.adapters.lazyjoin.names import LazyjoinColumn, quote

Columns = list[LazyjoinColumn]
EMPTY = "Null"
_UNITS = ["s", "ms", "µs"]


@dataclass(frozen=True)
class Fit:
    stored: Columns
    given: Columns
    """The query's."""
    wanted: Columns
    differences: list[str]

    @property
    def changes_table(self) -> bool:
        return self.wanted != self.stored

    @property
    def columns(self) -> Columns:
        """Those that the night sets. One that holds only nulls has nothing to set."""
        return [it for it in self.wanted if _find(self.given, it) and it.arrow_type != EMPTY]

    @property
    def can_be_merged(self) -> bool:
        """Only an append converts to a list or a struct."""
        nested = (it for it in self.columns if not it.has_sql_type)
        return all(_kind(it) == _kind(_find(self.given, it) or it) for it in nested)

    @property
    def missing(self) -> Columns:
        return [it for it in self.stored if not _find(self.given, it)]

    def new_rows(self, select: str) -> str:
        return _select(self.given, self.wanted, f"(\n{select}\n)")

    def typed(self, select: str) -> str:
        """All its columns, cast before they are stored. A stored bare NULL is an integer."""
        casts = [
            f"cast({quote(own.name)} as {it.dtype}) as {quote(own.name)}"
            for it in self.wanted
            if (own := _find(self.given, it)) and it.has_sql_type and own.dtype != it.dtype
        ]
        return f"select * replace ({', '.join(casts)}) from (\n{select}\n)" if casts else select

    def respelled(self, select: str) -> str:
        """For dbt's macros, which mind the case of a name."""
        names = [(_find(self.stored, it) or it).name for it in self.given]
        if names == [it.name for it in self.given]:
            return select
        return (
            f"select {', '.join(f'{quote(it)} as {quote(it)}' for it in names)} from (\n{select}\n)"
        )

    def old_rows(self, table: str) -> str:
        return _select(self.stored, self.wanted, table)

    def no_rows(self, table: str, select: str) -> str:
        """Nothing can be cast to a list or a struct, so each column is taken from where it is."""
        items = [
            f"{'old' if it in self.stored else 'new'}.{quote(it.name)} as {quote(it.name)}"
            for it in self.wanted
        ]
        sides = f"(from {table} where false) as old, (from (\n{select}\n) where false) as new"
        return f"select {', '.join(items)} from {sides}"


def fit(stored: Columns, given: Columns, on_schema_change: str) -> Fit:
    syncs = on_schema_change == "sync_all_columns"
    added = [it for it in given if not _find(stored, it)]
    wanted, differences = [], [f"`{it.name}` is new" for it in added]
    for old in stored:
        if not (new := _find(given, old)):
            differences.append(f"`{old.name}` is missing")
            wanted += [] if syncs else [old]
            continue
        differs = EMPTY not in (old.dtype, new.dtype) and _kind(old) != _kind(new)
        if differs:
            differences.append(f"`{old.name}` was {old.dtype}, and is {new.dtype}")
        is_retyped = _is_wider(new, old) or (syncs and differs and not _is_wider(old, new))
        wanted.append(LazyjoinColumn.from_arrow(old.name, new.arrow_type) if is_retyped else old)
    adds = syncs or on_schema_change == "append_new_columns"
    return Fit(stored, given, wanted + added if adds else wanted, differences)


def _find(columns: Columns, like: LazyjoinColumn) -> LazyjoinColumn | None:
    return next((it for it in columns if it.name.lower() == like.name.lower()), None)


def _kind(column: LazyjoinColumn) -> str:
    """The type, apart from how Arrow lays it out."""
    return re.sub(r"Large|View|non-null |, field: '\w+'", "", column.dtype)


def _is_wider(one: LazyjoinColumn, other: LazyjoinColumn) -> bool:
    """Whether `other` lacks room for its values, though no cast in a model could say so."""
    if EMPTY in (one.dtype, other.dtype):
        return one.dtype != EMPTY
    if one.has_sql_type or other.has_sql_type:
        return one.dtype == other.dtype and _unit(one) > _unit(other)
    return _fields(one) > _fields(other) or (EMPTY in other.dtype and EMPTY not in one.dtype)


def _unit(column: LazyjoinColumn) -> int:
    found = re.match(r"Time\w*\((s|ms|µs)", column.arrow_type)
    return _UNITS.index(found[1]) if found else 0


def _fields(column: LazyjoinColumn) -> set[str]:
    return set(re.findall(r'"([^"]*)": ', column.arrow_type.lower()))


def _select(columns: Columns, wanted: Columns, source: str) -> str:
    """What cannot be cast is left for the write to convert, or to fill with nulls."""
    items = []
    for target in wanted:
        own, name = _find(columns, target), quote(target.name)
        if own and target.has_sql_type and own.dtype != target.dtype:
            items.append(f"cast({name} as {target.dtype}) as {name}")
        elif own and (own.dtype != EMPTY or target.dtype == EMPTY):
            items.append(f"{name} as {name}")
    return f"select {', '.join(items)} from {source}"
