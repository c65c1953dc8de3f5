"""Tells what a statement asks for, from its first words. The rest goes to the cluster as it is,
but for names with a schema.

The `sql` command takes as flags what dbt's macros and users' hooks write as `CREATE` and `DROP`.
"""

import re
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise

from dbt.adapters.lazyjoin.names import MAIN, quote, table_name


def _comment(depth: int) -> str:
    inner = f"|{_comment(depth - 1)}" if depth > 1 else ""
    return rf"/\*(?:(?!\*/|/\*).{inner})*+\*/"


_GAP = rf"(?:\s|--[^\n]*+|{_comment(depth=8)})"
_TEXT = r"(?P<text>'(?:[^']|'')*+'|[eE]'(?:[^'\\]|\\.|'')*+'|(?P<tag>\$\w*+\$).*?(?P=tag))"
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
_TOKEN = re.compile(rf"{_GAP}|{_TEXT}|{_PART}|.", re.DOTALL)
_NAME_OR_OTHER = re.compile(rf"{_GAP}|{_TEXT}|{_NAME}(?P<star>\.\*)?", re.DOTALL)
_BEFORE_TABLE = {"from", "join", "into", "update", "using"}
_BEFORE_ROWS = {*_BEFORE_TABLE, "", "all", "any", "as", "exists", "in", "union"}
_SELECT = _head(r"select\b")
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
        return Create(table_name(_parts(found["name"])), sql[found.end() :], *flags)
    if found := _DROP.match(sql):
        return Drop(table_name(_parts(found["name"])), bool(found["may_be_absent"]))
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


def names_in(sql: str) -> list[list[str]]:
    """Each word and dotted name outside comments and text, in parts."""
    return [_parts(it["name"]) for it in _NAME_OR_OTHER.finditer(sql) if it["name"]]


def texts_in(sql: str) -> list[str]:
    """What stands between the quotes of each text."""
    found = (it for it in _NAME_OR_OTHER.finditer(sql) if it["text"])
    return [it["text"].split(it["tag"] or "'", 1)[1].removesuffix(it["tag"] or "'") for it in found]


def for_cluster(sql: str) -> tuple[str, dict[str, str]]:
    """Returns the statement, and the `tables` that say which table each `main.NAME` is.

    A column cannot follow both a schema and a table, so such a table's name becomes one word.
    """
    names = names_in(sql)
    # `FROM` also precedes a struct's member, as in `extract(day FROM scan.times.seen)`.
    after_from = (it for before, it in pairwise(names) if before[0].lower() in _BEFORE_TABLE)
    pairs = {_pair(it) for it in after_from if len(it) == 2}
    in_main = [it for it in names if len(it) > 1 and it[0].lower() == MAIN]
    pairs |= {_pair(it) for it in in_main if len(it) == 2}
    found = [it for it in _NAME_OR_OTHER.finditer(sql) if it["name"]]
    lengths = [len(it) + bool(at["star"]) for it, at in zip(names, found, strict=True)]
    owners = pairs & {_pair(it) for it, length in zip(names, lengths, strict=True) if length > 2}
    # Its columns may also follow its name alone, if that is the name of nothing else.
    others = {it[0].lower() for it, length in zip(names, lengths, strict=True) if length == 1}
    tables = {_pair(it): it[1].lower() for it in names if len(it) > 1 and _pair(it) in pairs}
    counts = Counter([*others, *tables.values()])
    short = {tables[it]: it for it in owners if counts[tables[it]] == 1}

    def spell(token: re.Match[str]) -> str:
        parts = _parts(token["name"] or "")
        if _pair(parts) in owners:
            parts[:2] = [".".join(parts[:2])]
        elif parts and parts[0].lower() in short and _pair(parts) not in pairs:
            parts[0] = short[parts[0].lower()]
        else:
            return token[0]
        return ".".join(map(quote, parts)) + (token["star"] or "")

    return _NAME_OR_OTHER.sub(spell, sql), {_pair(it): it[1] for it in in_main if "=" not in it[1]}


def scalar_subqueries(sql: str, table: str) -> list[tuple[int, int]]:
    """Where each innermost bracket is that stands for a value and reads the table."""
    found: list[tuple[int, int]] = []
    opened: list[tuple[int, str]] = []
    last = ""
    for token in _TOKEN.finditer(sql):
        if token[0] == "(":
            opened.append((token.start(), last))
        elif token[0] == ")" and opened:
            start, before = opened.pop()
            names = names_in(sql[start : token.end()])
            is_query = _SELECT.match(sql, start + 1) and before not in _BEFORE_ROWS
            reads = any(len(it) > 1 and table_name(it).lower() == table.lower() for it in names)
            if is_query and reads and not (found and found[-1][0] > start):
                found.append((start, token.end()))
        last = last if re.match(_GAP, token[0], re.DOTALL) else token[0].lower()
    return found


def _pair(parts: list[str]) -> str:
    return ".".join(parts[:2]).lower()


def _parts(name: str) -> list[str]:
    return [it[1:-1].replace('""', '"') if it[0] == '"' else it for it in re.findall(_PART, name)]
