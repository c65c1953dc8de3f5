"""The seeded input files, and DuckDB's answer for whatever is made from them.

What a table holds is named by a `Files` or a `Joined`. Both follow from the seed, so a record can be checked without its data.
"""

from functools import cache
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa

FILES_OF_A_KIND = 24
ROWS_AT_MOST = {"scans": 30_000, "parcels": 6_000, "depots": 3_000}
LAKE_TABLES = ("delta0", "iceberg0")
HELD = "held back"  # In the warning of a join that a more urgent one holds.
STORE = "store"  # The name of the S3 server among the nodes that a fault troubles.
STORE_TABLES = {f"{kind}{number}": format for kind in ROWS_AT_MOST for number, format in enumerate(["parquet", "delta", "iceberg"], 7)}  # Inputs in S3.


class Files(NamedTuple):
    kind: str
    numbers: tuple


class Joined(NamedTuple):
    left: tuple
    right: tuple
    how: str
    left_where: str | None


def make_file(settings, kind, number):
    rng = np.random.default_rng([settings["seed"], list(ROWS_AT_MOST).index(kind), number])
    rows = int(rng.integers(1, 100 if number % 4 == 0 else ROWS_AT_MOST[kind] * settings["scale"]))
    parcel = rng.integers(0, 40_000 * settings["scale"], rows)
    if kind == "scans":
        parcel = np.where(rng.random(rows) < 0.3, rng.zipf(1.6, rows), parcel)
    elif number % 3 == 0:
        parcel[:3] = [1, 2, 3][:rows]  # The hot keys match several rows.

    def with_nulls(values, type=None):
        return pa.array(values, type, mask=rng.random(rows) < 0.03)

    keys = {"parcel": parcel, "label": [f"TG-{key:09}" for key in parcel], "zone": [f"zone {key % 7}" for key in parcel + (rng.random(rows) < 0.1)]}
    columns = {name: with_nulls(keys[name], pa.int64() if name == "parcel" else pa.string()) for name in settings["keys"]}
    columns[f"{kind}_id"] = number * 1_000_000 + np.arange(rows)
    columns[f"{kind}_note"] = with_nulls([f"{word:x}" * (1 + word % 3) for word in rng.integers(0, 2**62, rows)], pa.string())
    if kind == "scans":
        columns["time"] = with_nulls(rng.integers(0, 2**50, rows), pa.timestamp("us"))
    elif kind == "parcels":
        columns["weight"] = with_nulls(rng.random(rows))
        columns["stops"] = with_nulls([list(range(n)) for n in rng.integers(0, 4, rows)], pa.list_(pa.int32()))
    else:
        columns["opened"] = with_nulls(rng.integers(0, 20_000, rows, dtype=np.int32), pa.date32())
        columns["staffed"] = with_nulls(rng.random(rows) < 0.5)
    return pa.table(columns)


def digest(relation):
    """Names, types and a checksum of all rows in any order."""
    rows, total = relation.aggregate(f"count(*), coalesce(sum(hash(hash({', '.join(relation.columns)}))), 0)").fetchall()[0]
    return {"columns": ", ".join(f"{name} {type}" for name, type in zip(relation.columns, relation.types)), "rows": rows, "sum": f"{total % 2**64:x}"}


class Oracle:
    def __init__(self, settings):
        self.keys, self.own_columns, self.db = settings["keys"], {}, duckdb.connect(config={"threads": 2})
        for kind in ROWS_AT_MOST:
            files = [make_file(settings, kind, number) for number in range(FILES_OF_A_KIND)]
            self.own_columns[kind] = files[0].column_names[len(self.keys) :]
            self.db.from_arrow(pa.concat_tables(files, promote_options="default")).create(kind)

    @cache
    def digest(self, content):
        return digest(self.db.sql(self.query(content)[0]))

    @cache
    def matches(self, content):
        """How many rows of each side of a join find a partner, and how many do not."""
        left, right = f"(FROM ({self.query(content.left)[0]}) WHERE {content.left_where or 'true'})", f"({self.query(content.right)[0]})"
        count = lambda own, how, other: self.db.sql(f"SELECT count(*) FROM {own} a {how} JOIN {other} b USING ({', '.join(self.keys)})").fetchall()[0][0]
        return {side: {"matched": count(own, "semi", other), "unmatched": count(own, "anti", other)} for side, own, other in (("left", left, right), ("right", right, left))}

    def query(self, content):
        """The SQL, and its columns other than the keys."""
        if isinstance(content, Files):
            return f"FROM {content.kind} WHERE {content.kind}_id // 1000000 IN {list(content.numbers)}", self.own_columns[content.kind]
        (left, left_columns), (right, right_columns) = self.query(content.left), self.query(content.right)
        columns = left_columns + ([] if content.how in ("semi", "anti") else right_columns)
        join = f"(FROM ({left}) WHERE {content.left_where or 'true'}) l {content.how} JOIN ({right}) r USING ({', '.join(self.keys)})"
        return f"SELECT {', '.join(self.keys + columns)} FROM {join}", columns
