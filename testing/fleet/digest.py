"""A checksum of every column of an inner join, which DuckDB computes in pieces on the machines that hold the data.

A result row counts as (hash of its left columns) x (hash of its right columns), modulo 2^64, and the digest is the sum
over all rows. Products distribute over sums, so the right answer is also the sum, over keys, of (sum of the key's left
hashes) x (sum of its right hashes). That form needs only the inputs, and only one small row for each key has to travel.
Hashes are made odd, because multiplying by an even number modulo 2^64 could erase a change in the other factor.
"""

import math
import sys
from collections import defaultdict
from pathlib import Path

import duckdb

sys.path.append(str(Path(__file__).resolve().parent.parent / "testbed/checker"))
from check import columns, hashable, name

MODULUS = 2**64
SAMPLE_ROWS = 2_000_000
# How far a machine's clock may be off.
CLOCK_SECONDS = 0.5


class BadFile(Exception):
    pass


class Digester:
    """`sides` holds the names and types of the left and the right table's columns."""

    def __init__(self, key, spill, sides=None):
        self.key, self.sides = name(key), sides
        self.db = duckdb.connect(config={"temp_directory": str(spill), "preserve_insertion_order": False})
        self.db.execute("SET enable_progress_bar = false")

    def columns(self, path):
        return columns(self.db, scan([path]))

    def sum_by_key(self, tables, buckets, folder):
        """Counts the rows and sums their hashes for each key of each table. Returns a file of those sums for each bucket of keys."""
        rows = " UNION ALL ".join(
            f"SELECT {self.key} AS key, {side} AS side, {self.row_hash(side)} AS hash FROM {scan(paths)}"
            for side, paths in enumerate(tables)
            if paths
        )
        self.db.execute(
            f"CREATE OR REPLACE TABLE sums AS SELECT hash(key) % {buckets} AS bucket, key, side, count(*) AS n, "
            f"{wrap('sum(hash)')} AS hash FROM ({rows}) WHERE key IS NOT NULL GROUP BY key, side ORDER BY bucket"
        )
        paths = [folder / f"sums-{bucket}.parquet" for bucket in range(buckets)]
        for bucket, path in enumerate(paths):
            self.db.execute(f"COPY (FROM sums WHERE bucket = {bucket}) TO {quote(path)} (COMPRESSION zstd)")
        self.db.execute("DROP TABLE sums")
        return paths

    def expect(self, sums):
        """The digest of one bucket of the right answer, from every machine's sums for that bucket."""
        left, right = (
            f"(SELECT key, sum(n) AS n, {wrap('sum(hash)')} AS hash FROM {scan(sums)} WHERE side = {side} GROUP BY key)"
            for side in (0, 1)
        )
        query = f"SELECT sum(l.n * r.n), sum({times('l.hash', 'r.hash')}) FROM {left} l JOIN {right} r USING (key)"
        return total([self.db.execute(query).fetchone()])

    def find(self, path):
        """The digest of one file of the result."""
        query = f"SELECT count(*), sum({times(self.row_hash(0), self.row_hash(1))}) FROM {scan([path])}"
        try:
            found, wanted = self.columns(path), {**self.sides[0], **self.sides[1]}
            if found != wanted:
                raise BadFile(f"{path} has the columns {found}, not {wanted}")
            return total([self.db.execute(query).fetchone()])
        except duckdb.Error as error:
            raise BadFile(f"DuckDB cannot read {path}: {error}") from error

    def reference_bytes_per_row(self, paths, scratch):
        """The bytes for each row, in a sample of these files, when DuckDB writes them in key order as zstd Parquet."""
        sample = f"(FROM {scan(paths)} LIMIT {SAMPLE_ROWS})"
        self.db.execute("SET preserve_insertion_order = true")
        copy = f"COPY (FROM {sample} ORDER BY {self.key}) TO {quote(scratch)} (COMPRESSION zstd)"
        (rows,) = self.db.execute(copy).fetchone()
        return scratch.stat().st_size / max(rows, 1)

    def row_hash(self, side):
        values = ", ".join(hashable(column, kind) for column, kind in sorted(self.sides[side].items()))
        return f"(hash(hash({values})) | 1::UBIGINT)"


def total(digests):
    """Adds up digests, each of which is [number of rows, sum of their hashes]."""
    digests = list(digests)
    return [sum(rows or 0 for rows, _ in digests), sum(value or 0 for _, value in digests) % MODULUS]


def find_problems(machines, expected):
    """The ways in which a result is wrong. `machines` has, for each machine, the digests of its segments by name."""
    copies = defaultdict(list)
    for segments in machines:
        for segment, digest in segments.items():
            copies[segment].append(digest)
    problems = [f"{segment} is on one machine only" for segment, found in copies.items() if len(found) < 2]
    problems += [f"the copies of {segment} differ" for segment, found in copies.items() if found.count(found[0]) < len(found)]
    return problems + compare(total(found[0] for found in copies.values()), expected)


def find_lapses(machines: list[dict[str, list[list[float]]]], segments: set[str]) -> list[str]:
    """The segments that lacked a copy for a while. `machines` has, for each machine, the spans of time in which it stored each file."""
    spans = defaultdict(list)
    for files in machines:
        for segment in files.keys() & segments:
            spans[segment] += [(since - CLOCK_SECONDS, until + CLOCK_SECONDS, id(files)) for since, until in files[segment]]

    def has_lapsed(stays: list[tuple[float, float, int]]) -> bool:
        moments = [0, *(until for _, until, _ in stays if until < math.inf)]
        return any(len({machine for since, until, machine in stays if since <= moment < until}) < 2 for moment in moments)

    return [f"{segment} was on fewer than two machines for a while" for segment in sorted(segments) if has_lapsed(spans[segment])]


def compare(found, expected):
    if found[0] != expected[0]:
        return [f"it has {found[0]} rows, not {expected[0]}"]
    return [] if found == expected else ["it has the right number of rows, but not the right rows"]


def times(a, b):
    return wrap(f"{a}::UHUGEINT * {b}::UHUGEINT")


def wrap(value):
    """SQL for a value modulo 2^64."""
    return f"(({value})::UHUGEINT & {MODULUS - 1}::UHUGEINT)::UBIGINT"


def scan(paths):
    return f"read_parquet([{', '.join(map(quote, paths))}], hive_partitioning = false)"


def quote(path):
    return "'" + str(path).replace("'", "''") + "'"
