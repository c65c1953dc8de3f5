"""The table owns its columns: every type goes through every kind of edit, and keeps its description and its other values."""

import argparse
import datetime
import decimal
import io
import json
from pathlib import Path

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

from .bench import Bench, Case

SPARK = "org.apache.spark.sql.parquet.row.metadata"
SOME_TIME = 1_800_000_000


def coded(names, ordered=False):
    def array(numbers):
        codes = pa.array([None if it is None else it % len(names) for it in numbers], pa.int8())
        return pa.DictionaryArray.from_arrays(codes, pa.array(names), ordered=ordered)

    return array


def of(kind, value):
    return lambda numbers: pa.array([None if it is None else value(it) for it in numbers], kind)


def nested(array):
    return lambda numbers: pa.ListArray.from_arrays(range(len(numbers) + 1), array(numbers))


def enum(numbers):
    names = ["low", "mid", "high"]
    values = [None if it is None else names[it % 3] for it in numbers]
    pl.DataFrame({"it": pl.Series(values, dtype=pl.Enum(names))}).write_parquet(
        file := io.BytesIO()
    )
    return pq.read_table(file)


OSLO, POINT = pa.timestamp("us", "Europe/Oslo"), pa.struct([("x", pa.int32()), ("y", pa.string())])
# For each column: its values by number, and another type in which a result may bring them.
COLUMNS = {
    "small": (of(pa.int32(), lambda n: n), pa.int16()),
    "truth": (of(pa.bool_(), lambda n: n % 2 == 0), None),
    "tiny": (of(pa.uint8(), lambda n: n % 200), None),
    "single": (of(pa.float32(), lambda n: n / 4), None),
    "wide": (of(pa.decimal256(50, 2), lambda n: decimal.Decimal(n) / 4), None),
    "day": (of(pa.date32(), lambda n: n), None),
    "blob": (of(pa.large_binary(), lambda n: n.to_bytes(2)), pa.binary()),
    "uuid": (of(pa.uuid(), lambda n: n.to_bytes(16)), None),
    "json": (of(pa.json_(), lambda n: f"[{n}]"), None),
    "huge": (of(pa.uint64(), lambda n: 2**63 + n), None),
    "real": (of(pa.float64(), lambda n: n / 4), pa.float32()),
    "price": (of(pa.decimal128(20, 4), lambda n: decimal.Decimal(n) / 4), pa.decimal128(9, 2)),
    "large": (of(pa.large_string(), str), pa.string()),
    "bytes": (of(pa.binary(2), lambda n: n.to_bytes(2)), None),
    "oslo": (of(OSLO, lambda n: SOME_TIME * 10**6 + n), pa.timestamp("ns", "UTC")),
    "millis": (of(pa.timestamp("ms"), lambda n: SOME_TIME * 1000 + n), pa.timestamp("us")),
    "nanos": (of(pa.timestamp("ns"), lambda n: SOME_TIME * 10**9 + n), None),
    "clock": (of(pa.time32("ms"), lambda n: n), pa.time64("us")),
    "coarse": (of(pa.duration("us"), lambda n: n), pa.duration("ns")),
    "fine": (of(pa.duration("ns"), lambda n: n * 1000), pa.duration("us")),
    "waits": (nested(of(pa.duration("ns"), lambda n: n * 1000)), pa.list_(pa.duration("us"))),
    "hub": (coded(["z", "a", "m"]), pa.string()),
    "hubs": (nested(coded(["z", "a", "m"])), pa.list_(pa.string())),
    "size": (coded(["light", "heavy", "bulky"], ordered=True), pa.string()),
    "pair": (lambda ns: pa.array([[it, 1] for it in ns], pa.list_(pa.int64(), 2)), pa.list_(pa.int32())),
    "point": (of(POINT, lambda n: {"x": n, "y": str(n)}), pa.struct([("x", pa.int16()), POINT[1]])),
    "tags": (of(pa.map_(pa.string(), pa.int64()), lambda n: [("n", n)]), pa.map_(pa.string(), pa.int32())),
}  # fmt: skip
INT96 = {
    "seen": (of(pa.timestamp("ns"), lambda n: SOME_TIME * 10**9 + n * 1001 + 1), None),
    "seens": (nested(of(pa.timestamp("ns"), lambda n: SOME_TIME * 10**9 + n * 1001 + 1)), None),
}


def load(bench, name, table, **options):
    pq.write_table(table, path := bench.home / "input" / f"{name}.parquet", **options)
    bench.run("load", name, path, "--replace")


def rows(columns, ids, numbers, is_converted=False):
    """Every seventh number is a null."""
    numbers = [it if it % 7 else None for it in numbers]
    arrays = {
        name: array(numbers).cast(other) if is_converted and other else array(numbers)
        for name, (array, other) in columns.items()
    }
    return pa.table({"id": pa.array(ids, pa.int64()), **arrays})


def by_id(table):
    """Times are taken as numbers, since Python's have no nanoseconds."""

    def plain(kind):
        if pa.types.is_list(kind):
            return pa.list_(plain(kind.value_type))
        return pa.int64() if pa.types.is_timestamp(kind) or pa.types.is_duration(kind) else kind

    table = table.cast(pa.schema([(it.name, plain(it.type)) for it in table.schema]))
    return {it["id"]: it for it in table.to_pylist()}


def description(table):
    categories = [
        it.chunk(0).dictionary.to_pylist()
        for it in table.columns
        if pa.types.is_dictionary(it.type)
    ]
    return table.schema.to_string(truncate_metadata=False), categories


def every_edit(bench, columns, count, **options):
    names, first = list(columns), rows(columns, range(count), range(count))
    load(bench, "t", first, **options)
    before, expected = description(bench.cat("t")), by_id(first)

    def edit(*words):
        bench.json("sql", *words)
        found = bench.cat("t")
        assert description(found) == before, (words, description(found), before)
        actual = by_id(found)
        wrong = [
            (actual.get(it), expected.get(it))
            for it in actual | expected
            if actual.get(it) != expected.get(it)
        ]
        assert not wrong and len(found) == len(expected), (words, wrong[:2])

    def take(ids, numbers, is_converted, only=names):
        load(bench, "new", rows(columns, ids, numbers, is_converted), **options)
        for key, row in by_id(rows(columns, ids, numbers)).items():
            expected[key] = expected.get(key, {"id": key}) | {it: row[it] for it in only}

    def setting(some):
        return ", ".join(f"{it} = new.{it}" for it in some)

    for step, is_converted in enumerate([False, True]):
        new = count + 100 * step
        take(range(new, new + 8), range(8), is_converted)
        edit("FROM new", "--into=t", "--append")
        take(range(new + 10, new + 18), range(8), is_converted)
        edit("INSERT INTO t FROM new")
        take([1, 2, 7], [9 + step, 14, 3], is_converted)
        edit(f"UPDATE t SET {setting(names)} FROM new WHERE t.id = new.id")
        take([3], [20 + step], is_converted, names[::2])
        take([4], [22 + step], is_converted, names[1::2])
        take([new + 20], [25], is_converted)
        load(
            bench,
            "new",
            rows(columns, [3, 4, new + 20], [20 + step, 22 + step, 25], is_converted),
            **options,
        )
        edit(
            f"""MERGE INTO t USING new ON t.id = new.id
            WHEN MATCHED AND t.id = 3 THEN UPDATE SET {setting(names[::2])}
            WHEN MATCHED THEN UPDATE SET {setting(names[1::2])} WHEN NOT MATCHED THEN INSERT *"""
        )
    # pyarrow cannot read a list of a fixed size that is null.
    nullable = [it for it in names if it != "pair"]
    expected[5] |= dict.fromkeys(nullable)
    edit(f"UPDATE t SET {', '.join(f'{it} = NULL' for it in nullable)} WHERE id = 5")
    expected[6] |= dict.fromkeys(nullable)
    nulls = ", ".join(f"{it} = NULL" for it in nullable)
    edit(f"MERGE INTO t USING (SELECT 6 AS n) ON id = n WHEN MATCHED THEN UPDATE SET {nulls}")
    del expected[8]
    edit("DELETE FROM t WHERE id = 8")
    bench.run("export", "t", folder := bench.home / f"exported-{count}-{len(names)}")
    zones = {
        str(pq.read_schema(it).field(names[6 % len(names)]).type) for it in folder.glob("*.parquet")
    }
    assert len(zones) == 1, zones
    expected[-1] = {"id": -1} | dict.fromkeys(names)
    edit(f"INSERT INTO t VALUES (-1{', NULL' * len(names)})")


def edits(options: argparse.Namespace, home: Path) -> None:
    with Bench(options, home) as bench:
        # A large file gets a deletion vector, and a small one is written again.
        for count in [30, 5000]:
            every_edit(bench, COLUMNS, count)
            every_edit(bench, INT96, count, use_deprecated_int96_timestamps=True)


def lakes(options: argparse.Namespace, home: Path) -> None:
    """The same in Delta and Iceberg, for the types that both have."""
    lacked = {"clock", "coarse", "fine", "waits", "wide", "nanos", "huge"}
    columns = {name: it for name, it in COLUMNS.items() if name not in lacked}
    setting = ", ".join(f"{it} = new.{it}" for it in columns)
    with Bench(options, home) as bench:

        def stored(name, kind, ids, numbers):
            load(bench, "new", rows(columns, ids, numbers))
            location = f"file://{home}/lake/{kind}/{name}"
            bench.json("sql", "FROM new", f"--into={location}", f"--format={kind}", "--sole-writer")
            return location

        def read(location):
            bench.json("sql", f"FROM '{location}'", "--into=found", "--replace")
            return bench.cat("found")

        for kind in ["delta", "iceberg"]:
            table = stored("t", kind, range(30), range(30))
            before, expected = description(first := read(table)), by_id(first)
            for at, (ids, statement, *flags) in enumerate(
                [
                    ([40, 41], "FROM new", f"--into={table}", "--append"),
                    ([42, 43], "INSERT INTO t FROM new"),
                    ([1, 7], f"UPDATE t SET {setting} FROM new WHERE t.id = new.id"),
                    ([2, 44], "MERGE INTO t USING new ON t.id = new.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"),
                    ([3, 4], "DELETE FROM t USING new WHERE t.id = new.id"),
                ]
            ):  # fmt: skip
                # The new rows, as the format gives them back.
                expected |= by_id(read(stored(at, kind, ids, [35, 36 + at])))
                if statement.startswith("DELETE"):
                    expected = {key: it for key, it in expected.items() if key not in ids}
                bench.json(
                    "sql",
                    statement,
                    *flags,
                    f"--table=t={table}",
                    f"--format={kind}",
                    "--sole-writer",
                )
                found = read(table)
                assert description(found) == before, (kind, statement)
                assert by_id(found) == expected and len(found) == len(expected), (kind, statement)


def computed(options: argparse.Namespace, home: Path) -> None:
    """Values that a statement computes."""
    with Bench(options, home) as bench:
        load(
            bench,
            "t",
            first := rows(INT96, range(9), range(9)),
            use_deprecated_int96_timestamps=True,
        )
        bench.json("sql", "UPDATE t SET seen = '2027-01-01 10:00:00' WHERE id = 1")
        bench.json(
            "sql",
            """MERGE INTO t USING (VALUES (2, '2027-01-01 10:00:00'), (3, 'no time')) AS s(n, text) ON id = n
            WHEN MATCHED AND n = 2 THEN UPDATE SET seen = text WHEN MATCHED THEN UPDATE SET id = n""",
        )
        expected = by_id(first)
        expected[1]["seen"] = expected[2]["seen"] = 1_798_797_600 * 10**9
        assert by_id(bench.cat("t")) == expected

        load(bench, "t", rows(COLUMNS, range(4), range(1, 5)))
        before = description(bench.cat("t"))
        for at, text in enumerate(
            ["2027-01-01 10:00:00.1235", "1960-01-01 10:00:00.1235", "1960-01-01 10:00:00.1236"]
        ):
            bench.json(
                "sql",
                f"UPDATE t SET millis = '{text}', oslo = now(), hub = 'a', size = 'heavy' WHERE id = {at}",
            )
            [(rounded,)] = bench.duck.sql(f"SELECT TIMESTAMP '{text}'::TIMESTAMP_MS").fetchall()
            assert bench.cat("t", f"--where=id = {at}")["millis"].to_pylist() == [rounded]
        assert description(bench.cat("t")) == before

        load(
            bench,
            "new",
            pa.table({"id": [9], "wait": pa.array([3_600_000_000], pa.duration("us"))}),
        )
        update = "UPDATE t SET fine = {} FROM new WHERE t.id = 3".format
        bench.json("sql", update("wait * 2"), code=2, says="computed from microseconds")
        bench.json("sql", update("wait + wait"))
        assert bench.cat("t", "--where=id = 3")["fine"].to_pylist() == [datetime.timedelta(hours=2)]
        bench.json("sql", update("wait::BIGINT * 1000"))
        assert bench.cat("t", "--where=id = 3")["fine"].to_pylist() == [datetime.timedelta(hours=1)]

        bench.json("sql", "UPDATE t SET hub = 'new' WHERE id = 0")
        hubs = bench.cat("t")["hub"]
        assert hubs.type.index_type == pa.int8() and hubs.chunk(0).dictionary.to_pylist() == [
            *"zam",
            "new",
        ]
        bench.json(
            "sql",
            "INSERT INTO t (id, pair, hub) SELECT i, pair, md5(i::TEXT) FROM range(10, 3000) AS r(i), t WHERE id = 0",
        )
        assert len(set(bench.cat("t")["hub"].to_pylist()) - {None, *"zam"}) == 2991

        bench.load("u", "SELECT 0::BIGINT AS n, '' AS s WHERE false")
        for bench_or_duck in [lambda it: bench.json("sql", it), bench.duck.execute]:
            bench_or_duck("INSERT INTO u (n, s) ((VALUES (9007199254740993, 7), (1e3, 0.50)))")
        bench.check("in brackets", bench.cat("u"), "u")


def wide(options: argparse.Namespace, home: Path) -> None:
    """A `MERGE` computes more columns than a stage may have steps."""
    names = [f"c{it}" for it in range(300)]
    with Bench(options, home) as bench:
        for table, kind, ids in [("t", "BIGINT", "0, 3"), ("new", "INTEGER", "2, 5")]:
            values = ", ".join(f"(i * {len(table)} + {it[1:]})::{kind} AS {it}" for it in names)
            bench.load(table, f"SELECT i AS id, {values} FROM range({ids}) AS r(i)")
        sums = ", ".join(f"{it} = t.{it} + new.{it}" for it in names)
        for update in ["*", sums]:
            statement = f"""MERGE INTO t USING new ON t.id = new.id
                WHEN MATCHED THEN UPDATE SET {update} WHEN NOT MATCHED THEN INSERT *"""
            bench.json("sql", statement)
            bench.duck.execute(statement)
            bench.check(update[:20], bench.cat("t"), "t")


def refused(options: argparse.Namespace, home: Path) -> None:
    with Bench(options, home) as bench:
        first = rows(COLUMNS, range(4), range(1, 5))
        load(
            bench,
            "t",
            first.append_column(
                enum([0, 1, 2, 0]).field(0).with_name("level"), enum([0, 1, 2, 0])[0]
            ),
        )
        before = bench.cat("t")
        for name, values, says in [
            ("size", coded(["light", "tiny"], ordered=True)([1]), "`tiny`, which is none of"),
            ("size", pa.array(["tiny"]), "`tiny`, which is none of"),
            ("level", pa.array(["top"]), "`top`, which is none of"),
            ("pair", pa.array([[1, 2, 3]]), "a list of 3"),
            ("pair", pa.array([[]], pa.list_(pa.int64())), "a list of 0"),
            ("coarse", pa.array([1], pa.duration("ns")), "beyond the range or precision"),
        ]:
            load(bench, "new", pa.table({"id": [0], name: values}))
            bench.json("sql", "FROM new", "--into=t", "--append", code=2, says=says)
            bench.json(
                "sql",
                f"UPDATE t SET {name} = new.{name} FROM new WHERE t.id = new.id",
                code=2,
                says=says,
            )
        load(
            bench,
            "new",
            pa.table({"millis": pa.array([1_798_797_600_123_456], pa.timestamp("us"))}),
        )
        bench.json(
            "sql", "FROM new", "--into=t", "--append", code=2, says="2027-01-01 10:00:00.123456"
        )
        assert bench.cat("t") == before


def metadata(options: argparse.Namespace, home: Path) -> None:
    """What Spark and a table's folders say of a column is the table's own."""

    def from_spark(table, name, kind, marks):
        fields = [
            {"name": "id", "type": "long", "metadata": {}},
            {"name": name, "type": kind, "metadata": marks},
        ]
        return table.replace_schema_metadata(
            {SPARK: json.dumps({"type": "struct", "fields": fields})}
        )

    def values(statement):
        return [[str(it) for it in row] for row in bench.json("sql", statement)["values"]]

    with Bench(options, home) as bench:
        codes = pa.table({"id": [1, 2], "code": ["ab", "cd"]})
        load(
            bench,
            "chars",
            from_spark(codes, "code", "string", {"__CHAR_VARCHAR_TYPE_STRING": "char(5)"}),
        )
        load(bench, "texts", codes)
        bench.json("sql", "UPDATE chars SET id = 3 WHERE id = 2")
        bench.json("sql", "FROM chars", "--into=texts", "--append")
        assert values("SELECT id FROM chars WHERE code = 'ab'") == [["1"]]
        assert values("SELECT code FROM texts WHERE id = 1 ORDER BY 1") == [["ab"], ["ab   "]]

        folder = bench.write("SELECT 0::BIGINT AS id")
        pq.write_table(pa.table({"id": [1], "x": [1]}), folder / "1.parquet")
        bench.run("load", "grown", folder)
        load(
            bench,
            "new",
            from_spark(pa.table({"id": [2], "x": [2]}), "x", "long", {"EXISTS_DEFAULT": "7L"}),
        )
        bench.json("sql", "FROM new", "--into=grown", "--append")
        assert values("SELECT x FROM grown ORDER BY id") == [["None"], ["1"], ["2"]]

        bench.load(
            "scans",
            "SELECT i AS id, lpad(i::TEXT, 2, '0') AS month FROM range(1, 11) AS r(i)",
            ", PARTITION_BY month",
        )
        bench.load("months", "SELECT 1 AS month, 5 AS days")
        join = ["join", "scans", "months", "--on=month", "--into=out", "--replace"]
        for statement in ["DELETE FROM scans WHERE id = 10", "INSERT INTO scans VALUES (11, '11')"]:
            bench.json("sql", statement)
            assert bench.json(*join)["rows"] == 1
        bench.json("sql", "INSERT INTO scans VALUES (12, 'May')")
        bench.json(*join, code=2, says="incompatible")


def exported(options: argparse.Namespace, home: Path) -> None:
    """pandas reads a folder as its first file says, whichever that is."""
    with Bench(options, home) as bench:
        frames = [
            pd.DataFrame({"id": [2**53 + 1], "hub": pd.Categorical(["a"])}),
            pd.DataFrame(
                {"id": pd.array([None] * 200, "Int64"), "hub": pd.Categorical(map(str, range(200)))}
            ),
        ]
        for name, frame in zip(["t", "new"], frames, strict=True):
            load(bench, name, pa.table(frame))
        bench.json("sql", "FROM new", "--into=t", "--append")
        bench.run("export", "t", home / "out")
        found = pd.read_parquet(home / "out")
        assert list(found["id"].dropna()) == [2**53 + 1] and found["hub"].nunique() == 201


def defaults(options: argparse.Namespace, home: Path) -> None:
    """A null that is given is stored, whatever a Delta table's default."""

    def field(name, kind, default, **marks):
        return {
            "name": name,
            "type": kind,
            "nullable": True,
            "metadata": {"CURRENT_DEFAULT": default, **marks},
        }

    with Bench(options, home) as bench:
        fields = [
            field("id", "integer", "0"),
            field("country", "string", "'NO'", __CHAR_VARCHAR_TYPE_STRING="char(2)"),
            field(
                "tags",
                {"type": "array", "elementType": "integer", "containsNull": True},
                "array(1)",
            ),
        ]
        actions = [
            {
                "protocol": {
                    "minReaderVersion": 1,
                    "minWriterVersion": 7,
                    "writerFeatures": ["allowColumnDefaults"],
                }
            },
            {
                "metaData": {
                    "id": "t",
                    "format": {"provider": "parquet", "options": {}},
                    "partitionColumns": [],
                    "configuration": {},
                    "schemaString": json.dumps({"type": "struct", "fields": fields}),
                }
            },
        ]
        (log := home / "lake/t/_delta_log").mkdir(parents=True)
        (log / f"{0:020}.json").write_text("\n".join(map(json.dumps, actions)))
        table = f"--table=t=file://{home}/lake/t"
        bench.json("sql", "INSERT INTO t VALUES (1, NULL, NULL), (2, 'SE', NULL)", table)
        bench.json("sql", "INSERT INTO t (tags, country) SELECT NULL, NULL", table)
        bench.json("sql", "INSERT INTO t (id, tags) VALUES (3, NULL)", table)
        found = bench.json("sql", "FROM t ORDER BY id", table)["values"]
        assert found == [
            ["0", None, None],
            ["1", None, None],
            ["2", "SE", None],
            ["3", "NO", None],
        ], found


CASES: dict[str, Case] = {
    f"columns-{it.__name__}": it
    for it in [edits, lakes, computed, wide, refused, metadata, exported, defaults]
}
