"""pandas reads integers that have a null among them as floats, unless it is told another dtype."""

import json
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

_EXACT_MAX = 2**53
_MASKED = {"int64": "Int64", "uint64": "UInt64"}


def exact_in_pandas(table: pa.Table) -> pa.Table:
    """Gives a masked dtype to each column that floats would round. The others stay as they are."""
    columns = zip(table.column_names, table.columns, strict=True)
    rounded = {name: str(it.type) for name, it in columns if _would_be_rounded(it)}
    if not rounded:
        return table
    metadata = table.schema.metadata or {}
    document = {"index_columns": [], "columns": [], **json.loads(metadata.get(b"pandas", "{}"))}
    entries = {it.get("field_name", it["name"]): it for it in document["columns"]}
    for name, kind in rounded.items():
        entry = entries.setdefault(name, {"name": name, "field_name": name, "metadata": None})
        if entry.get("numpy_type", kind) in (kind, "float64", "object"):
            entry |= {"pandas_type": kind, "numpy_type": _MASKED[kind]}
    document["columns"] = list(entries.values())
    return table.replace_schema_metadata({**metadata, b"pandas": json.dumps(document).encode()})


def _would_be_rounded(column: "pa.ChunkedArray[Any]") -> bool:
    if str(column.type) not in _MASKED or not column.null_count:
        return False
    return any(abs(end(column).as_py() or 0) > _EXACT_MAX for end in (pc.min, pc.max))
