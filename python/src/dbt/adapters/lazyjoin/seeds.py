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
    r"(?i)-?(nan|inf|infinity|(0|[1-9]\d*|(?=\.\d))(\.\d*)?(e[+-]?\d+)?)|\+\d+\.\d+"
)
_CODE = re.compile(r"(?i)\d+(e\d+)?")
# A whole date, and no digit below the microsecond. dbt also takes `22T10` for a time.
_PLAIN_TIME = re.compile(r"(\d{4}-\d\d?-\d\d?|\d{8})[ T]+[\d:]+([.,]\d{1,6}0*)?(Z|[+-][\d:]+)?")
_NULLS = ("null", "")


def read(file: Path, delimiter: str, typed: Collection[str]) -> pa.Table:
    """The `typed` columns stay text, for the cluster to cast."""
    names, rows = _cells(file, delimiter)
    if unknown := {it.lower() for it in typed} - {it.lower() for it in names}:
        logger.warning(f"`{file.name}` has no column `{min(unknown)}`, which `column_types` names")
    columns = []
    for at, name in enumerate(names):
        cells = {line: row[at] for line, row in rows.items()}
        is_typed = name.lower() in (it.lower() for it in typed)
        guessed = None if is_typed else _guessed(cells, f"`{file.name}`", name)
        as_text = [agate.Text(null_values=_NULLS).cast(it) for it in cells.values()]
        columns.append(pa.array(as_text, pa.string()) if guessed is None else guessed)
    return pa.Table.from_arrays(columns, names=names)


def _guessed(cells: dict[int, str], file: str, name: str) -> "pa.Array[Any] | None":
    """The cells in the type that dbt guesses, unless that would lose something of one."""
    [kind] = build_type_tester([]).run([[it] for it in cells.values()], [name])
    values = [kind.cast(it) for it in cells.values()]
    written = {line: it.strip() for line, it in cells.items() if it.strip().lower() not in _NULLS}
    match kind:
        case Integer() | agate.Number():
            for line, text in written.items():
                if "," in text:
                    raise DbtRuntimeError(
                        f"line {line} of {file} has `{text}` for `{name}`, whose comma may mark "
                        "decimals or thousands; write it like 1234.5, or make the column text "
                        "in `column_types`"
                    )
            if _are_numbers(written.values()):
                # dbt's own values are rounded to 28 digits.
                return _numbers([Decimal(written[it]) if it in written else None for it in cells])
        case agate.Boolean():
            return pa.array(values, pa.bool_())
        case agate.Date():
            return pa.array(values, pa.date32())
        case agate.DateTime() if all(map(_PLAIN_TIME.fullmatch, written.values())):
            has_zone = any(it and it.tzinfo for it in values)
            return pa.array(values, pa.timestamp("us", "UTC" if has_zone else None))
    return None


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


def _are_numbers(texts: Collection[str]) -> bool:
    """`2E10` is a code, unless a point or a sign shows that its column has measures."""
    are_codes = all(map(_CODE.fullmatch, texts)) and not all(map(str.isdigit, texts))
    return not are_codes and all(map(_PLAIN_NUMBER.fullmatch, texts))


def _numbers(values: list[Decimal | None]) -> "pa.Array[Any] | None":
    """In the first of integer, double and decimal that keeps every digit."""
    present = [it for it in values if it is not None]
    # By how it is written, so `1.0` is not.
    are_whole = all(it.as_tuple().exponent == 0 for it in present)
    if are_whole and (bits := max((int(it).bit_length() for it in present), default=0)) < 64:
        whole = [it if it is None else int(it) for it in values]
        return pa.array(whole, pa.int32() if bits < 32 else pa.int64())
    if not are_whole and all(map(_is_a_double, present)):
        return pa.array([it if it is None else float(it) for it in values], pa.float64())
    if not all(it.is_finite() for it in present):
        return None
    scale = max(0, *(-int(it.as_tuple().exponent) for it in present))
    digits = max(0, *(it.adjusted() + 1 for it in present)) + scale
    return pa.array(values, pa.decimal128(38, scale)) if digits <= 38 else None


def _is_a_double(number: Decimal) -> bool:
    """Whether the nearest double gives it back, in its shortest form or with as many digits."""
    if not number.is_finite():
        return True
    double, places = float(number), len(number.as_tuple().digits) - 1
    return number in (Decimal(repr(double)), Decimal(f"{double:.{places}e}"))
