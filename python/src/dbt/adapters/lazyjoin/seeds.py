"""Turns a seed into Arrow. Its values never pass through SQL.

dbt's reader takes `12,50` for 1250 and a blank line for a row, so the file is read again here.
"""

import csv
import re
from collections.abc import Collection
from decimal import Decimal
from pathlib import Path
from typing import Any

import agate
import pyarrow as pa
from dbt_common.clients.agate_helper import Integer, build_type_tester
from dbt_common.exceptions import DbtRuntimeError

from dbt.adapters.lazyjoin.session import logger

# As a number it would lose nothing, as a postcode's zero, a phone's plus or a unit would be lost.
_PLAIN_NUMBER = re.compile(
    r"(?i)null|-?(nan|inf|infinity|(0|[1-9]\d*|(?=\.\d))(\.\d*)?(e[+-]?\d+)?)|\+\d+\.\d+|"
)


def read(file: Path, delimiter: str, typed: Collection[str]) -> pa.Table:
    """The `typed` columns stay text, for the cluster to cast."""
    names, rows = _cells(file, delimiter)
    if unknown := {it.lower() for it in typed} - {it.lower() for it in names}:
        logger.warning(f"`{file.name}` has no column `{min(unknown)}`, which `column_types` names")
    texts = [it for it in names if it.lower() in {name.lower() for name in typed}]
    guessed = build_type_tester(texts).run(list(rows.values()), names)
    for at, (name, kind) in enumerate(zip(names, guessed, strict=True)):
        if not isinstance(kind, agate.Number):
            continue
        odd = {
            n: row[at] for n, row in rows.items() if not _PLAIN_NUMBER.fullmatch(row[at].strip())
        }
        for line, value in odd.items():
            if "," in value:
                raise DbtRuntimeError(
                    f"line {line} of `{file.name}` has `{value}` for `{name}`, whose comma may "
                    "mark decimals or thousands; write it like 1234.5, or make the column text "
                    "in `column_types`"
                )
        texts += [name] if odd else []
    seed = agate.Table(list(rows.values()), names, build_type_tester(texts))
    columns = [_array(column.data_type, list(column.values())) for column in seed.columns]
    return pa.Table.from_arrays(columns, names=list(seed.column_names))


def _cells(file: Path, delimiter: str) -> tuple[list[str], dict[int, list[str]]]:
    """The header, and each row by the number of its last line."""
    rows = {}
    with file.open(encoding="utf-8-sig", newline="") as text:
        reader = csv.reader(text, delimiter=delimiter, strict=True)
        try:
            for row in reader:
                # A row of nulls has its delimiters, or with one column its quotes.
                if len(row) > 1 or row == [""] or "".join(row).strip():
                    rows[reader.line_num] = row
        except csv.Error as error:
            raise DbtRuntimeError(f"line {reader.line_num} of `{file.name}`: {error}") from error
    if not rows:
        raise DbtRuntimeError(f"`{file.name}` has no header")
    names = [it.strip() for it in rows.pop(min(rows))]
    if len(names) == 1 and (other := set(names[0]) & set(",;\t|") - {delimiter}):
        raise DbtRuntimeError(
            f"the header of `{file.name}` has {min(other)!r}; set `delimiter` to that"
        )
    for line, row in rows.items():
        if len(row) != len(names):
            raise DbtRuntimeError(
                f"line {line} of `{file.name}` has {len(row)} values, and its header {len(names)}"
            )
    # A spreadsheet saves the empty columns that have once been touched.
    kept = [at for at, it in enumerate(names) if it or any(row[at] for row in rows.values())]
    for at in kept:
        if not names[at] or names[at].lower() in (it.lower() for it in names[:at]):
            raise DbtRuntimeError(
                f"column {at + 1} of `{file.name}` has no name of its own; "
                "the first line must be the header"
            )
    return [names[at] for at in kept], {n: [row[at] for at in kept] for n, row in rows.items()}


def _array(kind: agate.DataType, values: list[Any]) -> "pa.Array[Any]":
    present = [it for it in values if it is not None]
    match kind:
        case Integer() | agate.Number() if all(_is_whole(it) for it in present):
            bits = max((int(it).bit_length() for it in present), default=0)
            wide = pa.int64() if bits < 64 else pa.decimal128(38, 0)
            return pa.array(
                [it if it is None else int(it) for it in values], pa.int32() if bits < 32 else wide
            )
        case agate.Number():
            return pa.array([it if it is None else float(it) for it in values], pa.float64())
        case agate.Boolean():
            return pa.array(values, pa.bool_())
        case agate.Date():
            return pa.array(values, pa.date32())
        case agate.DateTime():
            has_zone = any(it.tzinfo for it in present)
            return pa.array(values, pa.timestamp("us", "UTC" if has_zone else None))
        case _:
            return pa.array(values, pa.string())


def _is_whole(number: int | Decimal) -> bool:
    """By how it is written, so `1.0` is not."""
    return isinstance(number, int) or (number.is_finite() and number.as_tuple().exponent == 0)
