"""Turns a seed into Arrow. Its values never pass through SQL."""

from decimal import Decimal
from typing import Any

import agate
import pyarrow as pa
from dbt_common.clients.agate_helper import Integer


def as_arrow(seed: agate.Table) -> pa.Table:
    columns = [_array(column.data_type, list(column.values())) for column in seed.columns]
    return pa.Table.from_arrays(columns, names=list(seed.column_names))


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
