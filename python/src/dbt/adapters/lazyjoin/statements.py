"""Tells what a statement asks for, from its first words. The rest goes to the cluster as it is.

The `sql` command takes as flags what dbt's macros and users' hooks write as `CREATE` and `DROP`.
"""

import re
from dataclasses import dataclass

_GAP = r"(?:\s|--[^\n]*+|/\*(?:(?!\*/|/\*).)*+\*/)"
_PART = r'"(?:[^"]|"")++"|\w++'
_NAME = rf"(?P<name>(?:{_PART})(?:\.(?:{_PART}))*+)"


def _head(pattern: str) -> re.Pattern[str]:
    """Each space in the pattern stands for any spaces and comments."""
    spaced = pattern.replace(" ", f"{_GAP}++")
    return re.compile(f"{_GAP}*+{spaced}", re.IGNORECASE | re.DOTALL)


_END = rf"(?:{_GAP}|;)*+\Z"
_CREATE = _head(
    rf"create (?P<replaces>or replace )?table (?P<may_exist>if not exists )?{_NAME} as\b"
)
_DROP = _head(rf"drop table (?P<may_be_absent>if exists )?{_NAME}{_END}")
_CHANGE = _head(r"(?:insert|update|delete|merge)\b")
_WITH = _head(r"with\b")
_TOKEN = re.compile(rf"{_GAP}|'[^']*+'|{_PART}|.", re.DOTALL)
_NOTHING = _head(rf"(?:begin|commit)?{_END}")


@dataclass(frozen=True)
class Create:
    table: str
    query: str
    replaces: bool
    may_exist: bool


@dataclass(frozen=True)
class Drop:
    table: str
    may_be_absent: bool


class Change:
    """`INSERT`, `UPDATE`, `DELETE` or `MERGE`."""


class Nothing:
    """Only comments, or the bounds of a transaction. Each statement commits by itself."""


class Query:
    """Anything else, which the cluster may yet refuse."""


def classify(sql: str) -> Create | Drop | Change | Nothing | Query:
    if found := _CREATE.match(sql):
        flags = bool(found["replaces"]), bool(found["may_exist"])
        return Create(_table(found["name"]), sql[found.end() :], *flags)
    if found := _DROP.match(sql):
        return Drop(_table(found["name"]), bool(found["may_be_absent"]))
    if _CHANGE.match(sql, _body(sql) if _WITH.match(sql) else 0):
        return Change()
    return Nothing() if _NOTHING.match(sql) else Query()


def _body(sql: str) -> int:
    """Where the statement after a `WITH` begins. The cluster refuses one that is misjudged here."""
    depth, last = 0, ""
    for token in _TOKEN.finditer(sql):
        if depth == 0 and last == ")" and token[0].isalpha() and token[0].lower() != "as":
            return token.start()
        depth += (token[0] == "(") - (token[0] == ")")
        last = last if re.match(_GAP, token[0], re.DOTALL) else token[0]
    return 0


def _table(name: str) -> str:
    parts = re.findall(_PART, name)
    return ".".join(it[1:-1].replace('""', '"') if it[0] == '"' else it for it in parts)
