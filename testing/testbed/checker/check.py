"""Checks a join's result against DuckDB's. Reads one JSON request on stdin and prints one JSON reply.

Tables are compared as multisets: the names and types of their columns, their row counts, and the sums of their rows'
hashes. A sum notices a doubled row, which XOR would not. The order of rows and of columns does not matter.
"""

import json
import os
import re
import sys
import time
from pathlib import Path

import duckdb

# DuckDB's hash confuses some values of other types, such as an empty list and a null one, so those are hashed as text.
HASHED_DIRECTLY = re.compile(r"BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT)|VARCHAR|BLOB|DATE|TIMESTAMP[A-Z_ ]*|DECIMAL\((\d|1[0-8]),\d+\)")

# DuckDB rounds nanoseconds to microseconds before it takes a part of a time, which puts the last instant of 1969 in 1970.
# pyarrow, Polars and pandas cut them off. So each of these functions is shadowed by a macro that cuts them off first.
DATE_PARTS = ["year", "quarter", "month", "day", "hour", "minute", "second"]


def expect(db, query):
    """The digest of the right answer."""
    if any(query.get("predicates", [])):
        # The engine skips row groups by their statistics, so DuckDB must not, or both could make the same mistake.
        db.execute("SET disabled_optimizers = 'filter_pushdown,statistics_propagation'")
        for part in DATE_PARTS:
            cut = "make_timestamp((epoch_ns(t) - (epoch_ns(t) % 1000 + 1000) % 1000) // 1000)"
            db.execute(f"CREATE MACRO {part}(t) AS CASE WHEN typeof(t) = 'TIMESTAMP_NS' THEN system.main.{part}({cut}) ELSE system.main.{part}(t) END")
    left, right = (columns(db, side_of(query, side)) for side in ("left", "right"))
    # Where the sides' keys differ in type the result may use either, so keys are compared in a type that holds both.
    common = columns(db, join({**query, "how": "full", "select": query["on"]}))
    widened = {key: common[key] for key in query["on"] if left[key] != right[key] and key in (query.get("select") or [key])}
    return {**digest(db, join(query), widened), "widened": widened}


def expect_statement(db, sql: str, folders: dict[str, str]) -> dict:
    """The digest of a statement's rows. `folders` has the folder of each table that it names."""
    for table_name, folder in folders.items():
        db.execute(f"CREATE VIEW {name(table_name)} AS FROM {table(folder, True)}")
    return {**digest(db, f"({sql})", {}), "widened": {}}


def check(db, result, expected):
    """The ways in which the files in the folder `result` are wrong."""
    relation = table(result, any(Path(result).glob("*=*/")))
    if Path(result, "_delta_log").is_dir():
        relation = delta_table(db, result)
    elif not files(result):
        return ["it has no Parquet files"]
    elif count_schemas(db, result) > 1:
        return ["its files differ in schema"]
    found = columns(db, relation)
    if found.keys() != expected["columns"].keys():
        return [f"its columns are {sorted(found)}, not {sorted(expected['columns'])}"]
    found = digest(db, relation, expected["widened"])
    problems = [
        f"column {column} is {found['columns'][column]}, not {kind}"
        for column, kind in expected["columns"].items()
        if found["columns"][column] != kind
    ]
    if found["rows"] != expected["rows"]:
        problems.append(f"it has {found['rows']} rows, not {expected['rows']}")
    elif found["hash_sum"] != expected["hash_sum"] and not problems:
        problems.append("it has the right number of rows, but not the right rows")
    return problems


def summarize(db, result):
    """The digest of the files in a folder. It equals `expect`'s for the query that they answer, unless its keys differ in type."""
    if not files(result) or count_schemas(db, result) > 1:
        sys.exit("it has no Parquet files, or they differ in schema")
    return {**digest(db, table(result), {}), "widened": {}}


def reference(db, query):
    """The rows, bytes and CPU time of the same join when DuckDB writes it in key order as zstd Parquet."""
    path = Path("reference.parquet")
    order = ", ".join(map(name, query["on"]))
    began = time.process_time()
    (rows,) = db.execute(f"COPY (FROM {join(query)} ORDER BY {order}) TO '{path}' (COMPRESSION zstd)").fetchone()
    return {"rows": rows, "bytes": path.stat().st_size, "cpu_seconds": time.process_time() - began}


def write_result(db, query: dict, folder: str) -> None:
    """Writes the join as DuckDB does fastest: each thread has a file of its own, and the rows are in no order."""
    db.execute("SET preserve_insertion_order = false")
    db.execute(f"COPY {join(query)} TO ? (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, PER_THREAD_OUTPUT)", [folder])


def run(db, folder, sql):
    """The rows that the last statement yields, as text."""
    os.chdir(folder)
    return [list(map(str, row)) for row in db.execute(sql).fetchall()]


def try_each(db, folder, queries):
    def rows(sql):
        try:
            return run(db, folder, sql)
        except duckdb.Error:
            return []

    return list(map(rows, queries))


def digest(db, relation, widened):
    kinds = {**columns(db, relation), **widened}
    values = ", ".join(hashable(column, kinds[column]) for column in sorted(kinds))
    rows, hash_sum = db.execute(f"SELECT count(*), coalesce(sum(hash(hash({values}))), 0) FROM {relation}").fetchone()
    return {"columns": kinds, "rows": rows, "hash_sum": str(hash_sum)}


def hashable(column, kind):
    """SQL for the values that stand for a column in a row's hash. The sign bit tells 0.0 from -0.0."""
    if kind in ("FLOAT", "DOUBLE"):
        return f"{name(column)}::{kind}, signbit({name(column)})"
    if HASHED_DIRECTLY.fullmatch(kind):
        return f"{name(column)}::{kind}"
    return f"{name(column)}::{kind}::VARCHAR"


def count_schemas(db, folder):
    """The number of different schemas among the files. A plain read would hide them, by casting every file to the first one's types."""
    fields = "list_sort(list((name, type, converted_type, scale, precision)))"
    each = f"SELECT {fields} AS fields FROM parquet_schema({files(folder)}) WHERE type IS NOT NULL GROUP BY file_name"
    return db.execute(f"SELECT count(DISTINCT fields) FROM ({each})").fetchone()[0]


def join(query):
    left, right = (
        f"(FROM {side_of(query, side)} WHERE {predicate or 'true'})" for side, predicate in zip(("left", "right"), query.get("predicates", [None, None]))
    )
    select, keys = (", ".join(map(name, query.get(names, []))) for names in ("select", "on"))
    return f"(SELECT {select or '*'} FROM {left} l {query['how']} JOIN {right} r USING ({keys}))"


def columns(db, relation):
    return {column: kind for column, kind, *_ in db.execute(f"DESCRIBE FROM {relation}").fetchall()}


def side_of(query, side):
    return table(query[side], query.get("has_partition_columns", False))


def table(folder, has_partition_columns=False):
    return f"read_parquet({files(folder)}, hive_partitioning = {has_partition_columns})"


def delta_table(db, folder):
    """The rows that `deltalake` finds in a Delta table. They can be read once."""
    from deltalake import DeltaTable, QueryBuilder
    from pyarrow import RecordBatchReader

    db.register("delta", RecordBatchReader.from_stream(QueryBuilder().register("t", DeltaTable(folder)).execute("SELECT * FROM t")))
    return "delta"


def files(folder):
    paths = sorted(str(path).replace("'", "''") for path in Path(folder).rglob("*.parquet"))
    return "['" + "', '".join(paths) + "']" if paths else None


def name(column):
    return '"' + column.replace('"', '""') + '"'


def main():
    request = json.load(sys.stdin)
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    db = duckdb.connect(config={"memory_limit": f"{memory_bytes // 2}B", "temp_directory": "spill"})
    db.execute("SET enable_progress_bar = false")
    db.execute("SET TimeZone = 'UTC'")
    actions = [expect, expect_statement, check, summarize, reference, write_result, run, try_each]
    action = {it.__name__: it for it in actions}[request.pop("action")]
    json.dump(action(db, **request), sys.stdout)


if __name__ == "__main__":
    main()
