"""The cases of `writing.rs`. Each runs in an empty folder, where `lazyjoin` writes and other libraries read back."""

import contextlib
import datetime as dt
import glob
import json
import os
import random
import shutil
import subprocess
from decimal import Decimal

import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deltalake import DeltaTable, QueryBuilder, write_deltalake

UTC = dt.timezone.utc


def copy(rows, into, *flags, code=0, says=""):
    """Has lazyjoin write `rows`, which must have an `id`, by joining them with their own ids."""
    pq.write_table(rows, "rows.parquet", row_group_size=20_000)
    pq.write_table(rows.select(["id"]), "ids.parquet")
    return join("rows.parquet", "ids.parquet", "--on=id", "--how=semi", f"--into={into}", *flags, code=code, says=says)


def join(*words, code=0, says=""):
    ran = subprocess.run([BINARY, "join", *words, "--json"], capture_output=True, text=True, env={"LAZYJOIN_COORDINATORS": ""})
    assert ran.returncode == code and says in ran.stdout, f"{words} exited with {ran.returncode}: {ran.stdout} {ran.stderr}"
    return json.loads(ran.stdout.splitlines()[-1])


def query(table, sql="SELECT * FROM t"):
    return pa.table(QueryBuilder().register("t", DeltaTable(table)).execute(sql).read_all())


def listed(rows):
    """The rows in an order and a spelling in which equal ones compare equal, NaN included."""
    rows = rows if isinstance(rows, list) else rows.to_pylist()
    plain = lambda value: value.astimezone(UTC) if isinstance(value, dt.datetime) and value.tzinfo else value
    return sorted(repr(sorted((name, plain(value)) for name, value in row.items())) for row in rows)


def check(found, expected, what):
    found, expected = listed(found), listed(expected)
    differing = next((pair for pair in zip(found, expected) if pair[0] != pair[1]), None)
    assert found == expected, f"{what}: {len(found)} rows for {len(expected)}, {differing}"


def actions(table, kind):
    lines = open(max(glob.glob(f"{table}/_delta_log/*.json")))
    return [action[kind] for action in map(json.loads, lines) if kind in action]


def random_history():
    draw, model, ids = random.Random(19), [], iter(range(10**6))
    schema = pa.schema({"id": pa.int64(), "day": pa.date32(), "hub": pa.string(), "kg": pa.int64()})
    partition = lambda row: (row["day"], row["hub"])

    def some():
        hubs, days = draw.sample(["a b", "c/d=%41", "é", None], 2), draw.sample(range(1, 5), 2)
        make = lambda: {"id": next(ids), "day": dt.date(2027, 1, draw.choice(days)), "hub": draw.choice(hubs), "kg": 1}
        return [make() for _ in range(draw.randrange(1, 40))]

    steps = ["--append", "--replace-partitions", "their append", "delete", "merge", "optimize"] * 3 + ["--replace"]
    draw.shuffle(steps)
    for step in ["create", *steps]:
        new = some()
        rows = pa.Table.from_pylist(new, schema)
        if step == "create":
            copy(rows, "t", "--format=delta", "--partition-by=DAY,hub")
        elif step.startswith("--"):
            copy(rows, "t", step, "--format=delta")
            is_kept = lambda row: step == "--append" or step != "--replace" and partition(row) not in map(partition, new)
            model = list(filter(is_kept, model))
        elif step == "their append":
            write_deltalake("t", rows, mode="append")
        elif step == "merge":
            changed = pa.Table.from_pylist([{**row, "kg": 2} for row in model[::4]] + new, schema)
            merge = DeltaTable("t").merge(changed, "s.id = t.id", source_alias="s", target_alias="t")
            merge.when_matched_update_all().when_not_matched_insert_all().execute()
            model = [{**row, "kg": 2} if at % 4 == 0 else row for at, row in enumerate(model)]
        elif step == "delete":
            DeltaTable("t").delete("id % 5 = 0")
            model, new = [row for row in model if row["id"] % 5], []
        else:
            DeltaTable("t").optimize.compact()
            new = []
        model += new
        check(DeltaTable("t").to_pyarrow_table(), model, step)
    check(pl.read_delta("t").to_dicts(), model, "Polars")
    assert DeltaTable("t").metadata().partition_columns == ["day", "hub"]
    assert not glob.glob("t/lazyjoin-*/_staging/*-*"), "a join with no cluster cleans up before it exits"


def partition_types():
    rows = pa.table({
        "id": [1, 2, 3],
        "text": ["a/b=c %41:é", "__x", None],
        "small": pa.array([-1, 0, None], pa.int8()),
        "flag": [True, False, None],
        "price": pa.array([Decimal("0.05"), Decimal("123456789012345678.50"), None], pa.decimal128(20, 2)),
        "real": [0.1, 1e20, None],
        "day": [dt.date(1969, 12, 31), dt.date(2027, 1, 1), None],
        "at": pa.array([dt.datetime(1969, 12, 31, 23, 59, 59, 999000), dt.datetime(2027, 1, 1), None], pa.timestamp("ms", "UTC")),
        "local": [dt.datetime(2027, 1, 1, 1, 2, 3, 456789), dt.datetime(1970, 1, 1), None],
    })
    by = "--partition-by=" + ",".join(rows.column_names[1:])
    copy(rows, "t", "--format=delta", by)
    check(DeltaTable("t").to_pyarrow_table(), rows, "deltalake")
    join("t", "ids.parquet", "--on=id", "--into=back")
    check(pq.read_table("back"), rows, "lazyjoin")

    # The other writer spells the same values in its own way.
    write_deltalake("theirs", DeltaTable("t").to_pyarrow_table(), partition_by=rows.column_names[1:])
    copy(rows.slice(1), "theirs", "--replace-partitions")
    assert len(actions("theirs", "remove")) == 2
    check(DeltaTable("theirs").to_pyarrow_table(), rows, "replaced partitions")

    empty, flags = pa.table({"id": [1], "text": [""]}), ["--format=delta", "--partition-by=text"]
    copy(empty, "empty", *flags, code=2, says="`text` has empty strings")
    copy(empty, "empty", *flags, "--select=id, nullif(text, '') AS text")
    check(query("empty"), [{"id": 1, "text": None}], "made null")
    copy(rows, "no", "--format=delta", "--partition-by=day(at)", code=2, says="partitioned by columns")
    copy(rows, "no", "--format=delta", "--partition-by=week", code=2, says="no column `week`")
    copy(rows.select(["id"]), "no", "--format=delta", "--partition-by=id", code=2, says="leaves no column")
    assert not glob.glob("no/**/*.*", recursive=True)


def statistics():
    draw, count = random.Random(7), 240_000
    long_text, far = "\U0010ffff" * 3 + "é" * 40, dt.datetime(2027, 1, 1, tzinfo=UTC)

    def row(id):
        part = id % 4
        return {
            "id": id,
            "part": part,
            "number": None if id % 9 == 0 else part * 1000 - 2000 + id % 1000,
            "real": float("nan") if id == 1 else part + draw.random(),
            "price": Decimal(10**20 * (part - 2) + id).scaleb(-3),
            "text": f"{part}{long_text}{id % 50}",
            "at": far + dt.timedelta(days=part, microseconds=id + 1),
            "inner": None if id % 7 == 0 else {"day": dt.date(2027, 1 + part, 1 + id % 28)},
            "list": [id],
        }

    rows = pa.Table.from_pylist([row(id) for id in range(count)])
    # One file is made of copied row groups, and the others of rows that were spilled and decoded again.
    whole = copy(rows, "whole", "--format=delta", "--threads=1")
    parted = copy(rows, "parted", "--format=delta", "--partition-by=part", "--memory=16MiB")
    assert (whole["files"], parted["files"]) == (1, 4), (whole["files"], parted["files"])
    for table in ["whole", "parted"]:
        assert DeltaTable(table).to_pyarrow_table().sort_by("id").drop(["real"]).equals(rows.drop(["real"]).cast(DeltaTable(table).to_pyarrow_table().drop(["real"]).schema))
        for add in actions(table, "add"):
            stats, stored = json.loads(add["stats"], parse_float=Decimal), pq.read_table(f"{table}/{add['path']}", partitioning=None)
            assert stats["numRecords"] == len(stored) and stats["nullCount"]["number"] == stored["number"].null_count
            assert stats["nullCount"]["inner"]["day"] == stored["inner"].null_count and "list" not in stats["nullCount"]
            assert ("real" in stats["maxValues"]) != pc.any(pc.is_nan(stored["real"])).as_py()
            for name, parse in {"id": int, "number": int, "price": Decimal, "text": str, "at": dt.datetime.fromisoformat}.items():
                low, high = parse(stats["minValues"][name]), parse(stats["maxValues"][name])
                true = pc.min_max(stored[name]).as_py()
                assert low <= true["min"] and true["max"] <= high, (name, low, true, high)
                assert name in ["text", "at"] or (low, high) == (true["min"], true["max"]), (name, low, true, high)
            footer = pq.ParquetFile(f"{table}/{add['path']}")
            for group in range(footer.num_row_groups):
                stated, true = footer.metadata.row_group(group).column(0).statistics, footer.read_row_group(group, ["id"])["id"]
                assert (stated.min, stated.max) == (pc.min(true).as_py(), pc.max(true).as_py())

    dataset = DeltaTable("parted").to_pyarrow_dataset()
    for name in ["number", "price", "text", "at"]:
        for value in pc.min_max(rows.filter(pc.field("part") == 2)[name]).values():
            is_it, expected = pc.field(name) == value, rows.filter(pc.field(name) == value).num_rows
            assert len(list(dataset.get_fragments(is_it))) == 1, f"{name} skips no files"
            assert dataset.count_rows(is_it) == expected, name
            assert len(pl.scan_delta("parted").filter(pl.col(name) == pl.lit(pl.from_arrow(pa.array([value]))).first()).collect()) == expected
    assert query("parted", "SELECT id FROM t WHERE real > 100").to_pylist() == [{"id": 1}], "NaN is greatest"


def fitting_a_table():
    element = pa.struct({"n": pa.int64(), "added": pa.string()})
    schema = pa.schema([
        pa.field("Note", pa.string(), metadata={"comment": "kept"}),
        pa.field("id", pa.int64(), nullable=False),
        ("real", pa.float64()),
        ("price", pa.decimal128(22, 4)),
        ("s", pa.struct([("added", pa.list_(pa.int32())), pa.field("x", pa.int64(), nullable=False)])),
        ("optional", element),
        ("l", pa.list_(element)),
        ("m", pa.map_(pa.string(), pa.float64())),
        ("absent", pa.struct({"a": pa.int32()})),
    ])
    write_deltalake("t", schema.empty_table(), configuration={"delta.logRetentionDuration": "interval 9 days"})
    before = DeltaTable("t")
    rows = pa.table({
        "id": pa.array([1, 2, 3], pa.int32()),
        "m": pa.array([[("k", 0.5), ("n", None)], [], None], pa.map_(pa.string(), pa.float32())),
        "l": pa.array([[{"n": 1}, None, {"n": None}], [], None], pa.list_(pa.struct({"n": pa.int16()}))),
        "s": pa.array([{"X": -1}, {"X": 2}, {"X": 3}], pa.struct({"X": pa.int32()})),
        "optional": pa.array([{"N": -1}, None, {"N": None}], pa.struct({"N": pa.int32()})),
        "price": pa.array([Decimal("-1.25"), None, Decimal("0")], pa.decimal128(5, 2)),
        "real": pa.array([0.5, None, -2], pa.float32()),
        "note": ["a", None, "c"],
    })
    copy(rows, "t", "--append")
    expected = [
        {"Note": "a", "id": 1, "real": 0.5, "price": Decimal("-1.25"), "s": {"x": -1}, "optional": {"n": -1}, "l": [{"n": 1}, None, {}], "m": [("k", 0.5), ("n", None)]},
        {"id": 2, "s": {"x": 2}, "l": [], "m": []},
        {"Note": "c", "id": 3, "real": -2.0, "price": Decimal("0"), "s": {"x": 3}, "optional": {}},
    ]
    after = DeltaTable("t")
    check(after.to_pyarrow_table(), pa.Table.from_pylist(expected, schema), "appended")
    assert (after.schema(), after.metadata().configuration) == (before.schema(), before.metadata().configuration)

    for more, says in [
        ({"extra": [1]}, "`extra` is in the result and not in the table"),
        ({"real": [1]}, "`real` is Int64 in the result and Float64 in the table"),
        ({"Note": [b"\xff"]}, "`Note` is Binary"),
        ({"s": [{"x": 1, "y": 2}]}, "`s.y` is in the result and not in the table"),
        ({"s": [{"added": None}]}, "`s`"),
        ({"s": pa.array([{"x": None}], pa.struct({"x": pa.int64()}))}, "`s` of the result has a null where the table says NOT NULL"),
    ]:
        copy(pa.table({"id": [4], **more}), "t", "--append", code=2, says=says)
    pq.write_table(pa.table({"id": [5, None]}), "nulls.parquet")
    join("nulls.parquet", "ids.parquet", "--on=id", "--how=anti", "--into=t", "--append", code=2, says="`id` of the result has a null")
    copy(rows, "t", "--append", "--partition-by=note", code=2, says="is not partitioned")
    copy(rows, "t", "--replace-partitions", code=2, says="needs a partitioned table")
    copy(rows, "t", "--replace", code=2, says="--replace with --format delta")
    assert DeltaTable("t").version() == 1 and len(glob.glob("t/lazyjoin-*/**/*.*", recursive=True)) == 1

    other = pa.table({"id": [7], "day": ["a"], "local": [dt.datetime(2027, 1, 1)]})
    copy(other, "t", "--format=delta", "--replace", code=2, says="--overwrite-schema")
    copy(other, "t", "--format=delta", "--replace", "--overwrite-schema", "--partition-by=day")
    check(DeltaTable("t").to_pyarrow_table(), other, "with a new schema")
    assert (DeltaTable("t").metadata().id, DeltaTable("t").metadata().configuration) == (before.metadata().id, before.metadata().configuration)


def tables_of_spark():
    for name, flag, is_kept in [
        ("deleted", "--replace", lambda row: False),
        ("mapped-by-name", "--replace-partitions", lambda row: row["the day"] != dt.date(2027, 1, 1)),
        ("mapped-by-id", "--append", lambda row: True),
        ("widened", "--append", lambda row: True),
    ]:
        shutil.copytree(f"{SPARK_TABLES}/{name}", name)
        before = pq.read_table(f"{SPARK_TABLES}/{name}.parquet", coerce_int96_timestamp_unit="us")
        if "at" in before.column_names:
            before = before.cast(before.schema.set(2, pa.field("at", pa.timestamp("us", "UTC"))))
        new = before.filter(pc.field("id") < 4)
        copy(new, name, "--format=delta", flag)
        expected = list(filter(is_kept, before.to_pylist())) + new.to_pylist()
        join(name, name, "--on=id", "--how=semi", f"--into={name}-back")
        check(pq.read_table(f"{name}-back"), expected, name)
        # deltalake does not read widened types.
        if name != "widened":
            check(query(name), expected, f"deltalake, {name}")
    assert any("deletionVector" in remove for remove in actions("deleted", "remove"))


def writer_features():
    rows = pa.table({"id": [1], "kg": [2]})

    def table(name, features=(), properties={}, column={}):
        write_deltalake(name, rows)
        [metadata] = actions(name, "metaData")
        schema = json.loads(metadata["schemaString"])
        schema["fields"][1]["metadata"] = column
        metadata.update(schemaString=json.dumps(schema), configuration=properties)
        protocol = {"minReaderVersion": 1, "minWriterVersion": 7, "writerFeatures": features}
        info = {"inCommitTimestamp": 5 * 10**12, "timestamp": 1}
        lines = [{"commitInfo": info}, {"protocol": protocol}, {"metaData": metadata}]
        open(f"{name}/_delta_log/{1:020}.json", "w").write("\n".join(map(json.dumps, lines)))
        return name

    for name, says in [
        (table("pattern", ["checkConstraints"], {"delta.constraints.odd": "hash(kg) > 0"}), "`hash(kg)` in the CHECK constraint `odd`"),
        (table("identity", ["identityColumns"], column={"delta.identity.start": 1}), "`kg` is GENERATED ALWAYS"),
        (table("future", ["telepathy"]), "the writer feature telepathy"),
        (table("frozen", ["appendOnly"], {"delta.appendOnly": "true"}), "append-only"),
    ]:
        for more in [[], ["--dry-run"]]:
            copy(rows, name, "--format=delta", "--replace", *more, code=2, says=says)
        assert not glob.glob(f"{name}/lazyjoin-*")
    copy(rows, "frozen", "--append")
    table("default", ["allowColumnDefaults"], column={"CURRENT_DEFAULT": "0"})
    copy(rows, "default", "--append", "--select=id")
    copy(rows, "default", "--append")
    assert sorted(pq.read_table(glob.glob("default/lazyjoin-*/*.parquet"))["kg"].to_pylist()) == [0, 2]
    for name, says in [
        (table("check", ["checkConstraints"], {"delta.constraints.light": "kg < 9"}), "kg = 9 breaks the CHECK constraint `light`"),
        (table("invariant", ["invariants"], column={"delta.invariants": '{"expression":{"expression":"kg < 9"}}'}), "the invariant of `kg`"),
        (table("generated", ["generatedColumns"], column={"delta.generationExpression": "id + 1"}), "the generated column `kg`"),
    ]:
        copy(pa.table({"id": [1, 2], "kg": [2, 9]}), name, "--append", code=2, says=says)
        assert len(glob.glob(f"{name}/_delta_log/*.json")) == 2
        copy(rows, name, "--append")
    for _ in range(2):
        many = pa.table({"id": pc.multiply(pa.array(range(10**6)), 7_777_777_777)})
        copy(many, "identity", "--append", "--memory=16MiB")
    numbers = pq.read_table(glob.glob("identity/lazyjoin-*/*.parquet"))["kg"]
    marked = json.loads(actions("identity", "metaData")[0]["schemaString"])["fields"][1]["metadata"]
    assert (len(pc.unique(numbers)), pc.max(numbers).as_py()) == (2 * 10**6, marked["delta.identity.highWaterMark"])

    timed = {"delta.enableInCommitTimestamps": "true", "delta.inCommitTimestampEnablementVersion": "1",
             "delta.inCommitTimestampEnablementTimestamp": str(5 * 10**12)}
    table("tracked", ["rowTracking", "domainMetadata", "inCommitTimestamp"], timed)
    for step in range(2):
        copy(pa.table({"id": [1, 2, 3]}), "tracked", "--append")
        assert actions("tracked", "commitInfo")[0]["inCommitTimestamp"] == 5 * 10**12 + step + 1
        assert [add["baseRowId"] for add in actions("tracked", "add")] == [3 * step]
        assert actions("tracked", "commitInfo")[0]["tags"] == {"delta.rowTracking.preserved": "true"}
    copy(pa.table({"id": [1]}), "tracked", "--replace", "--format=delta")
    assert actions("tracked", "commitInfo")[0]["tags"] == {"delta.rowTracking.preserved": "false"}

    write_deltalake("stored", rows, partition_by="kg")
    DeltaTable("stored").alter.set_table_properties({"delta.writePartitionColumnsToParquet": "true"}, raise_if_not_exists=False)
    copy(rows, "stored", "--append")
    assert pq.read_schema(f"stored/{actions('stored', 'add')[0]['path']}").names == ["id", "kg"]

    write_deltalake("fed", rows, configuration={"delta.enableChangeDataFeed": "true"})
    copy(pa.table({"id": [5], "kg": [6]}), "fed", "--format=delta", "--replace")
    changes = pa.table(DeltaTable("fed").load_cdf(starting_version=1).read_all()).select(["id", "_change_type"])
    check(changes, [{"id": 1, "_change_type": "delete"}, {"id": 5, "_change_type": "insert"}], "the change data feed")


def retries():
    rows = pa.table({"id": [1, 2], "kg": [3, 4]})
    first = copy(rows, "t", "--format=delta", "--append", "--job-id=night")
    write_deltalake("t", rows, mode="append")
    DeltaTable("t").create_checkpoint()
    again = copy(rows, "t", "--append", "--job-id=night")
    assert [again[key] for key in ["delta_version", "rows", "files"]] == [0, 2, first["files"]], again
    copy(rows.slice(1), "t", "--append", "--job-id=night", code=2, says="other arguments or files")
    os.remove(f"t/_delta_log/{0:020}.json")
    again = copy(rows, "t", "--append", "--job-id=night")
    assert [again[key] for key in ["delta_version", "rows", "files"]] == [0, 2, first["files"]], again
    copy(rows.slice(1), "t", "--append", "--job-id=night", code=2, says="another --job-id")
    assert DeltaTable("t").version() == 1 and len(glob.glob("t/lazyjoin-*/*.parquet")) == 1


def plain_folders():
    rows = pa.table({"id": range(3000), "hub": [["a b", "c/d=%41", None][id % 3] for id in range(3000)],
                     "day": [dt.date(2027, 1, 1) + dt.timedelta(id % 10) for id in range(3000)]})
    summary = copy(rows, "out", "--partition-by=day,hub")
    assert summary["files"] == len(glob.glob("out/day=2027-01-*/hub=*/part-*.parquet")) == 30
    check(pl.read_parquet("out", hive_partitioning=True).to_dicts(), rows, "Polars")
    join("out", "ids.parquet", "--on=id", "--into=back")
    check(pq.read_table("back"), rows, "lazyjoin")

    open("out/day=2027-01-01/notes.txt", "w").write("mine")
    copy(rows, "out", "--replace", code=2, says="notes.txt")
    os.remove("out/day=2027-01-01/notes.txt")
    copy(rows, "out", "--replace", "--partition-by=hub", "--left-where=id < 0")
    assert os.listdir("out") == ["part-00000.parquet"] and pq.read_table("out").column_names == rows.column_names
    copy(rows, "out", "--append", code=2, says="--format delta")


def stated_layout():
    from pyiceberg.transforms import BucketTransform, DayTransform, TruncateTransform
    from pyiceberg.types import LongType, StringType, TimestamptzType

    field = lambda name, kind, id, **more: {"name": name, "type": kind, "nullable": True, "metadata": {"parquet.field.id": id, **more}}
    tags = {"type": "array", "elementType": "integer", "containsNull": False}
    fields = [
        field("at", "timestamp", 1), field("id", "long", 2, **{"delta.columnMapping.physicalName": "col-2"}),
        field("s", {"type": "struct", "fields": [field("hub", "string", 5)]}, 3),
        field("tags", tags, 4, **{"parquet.field.nested.ids": {"tags.element": 6}}),
    ]
    by = [("at_day", ["at"], "day"), ("id_bucket", ["id"], "bucket[4]"), ("hub", ["s", "hub"], "truncate[1]")]
    layout = {"schema": {"type": "struct", "fields": fields}, "stores_partition_columns": True,
              "partition_by": [dict(zip(["name", "source", "transform"], it)) for it in by]}
    json.dump(layout, open("layout.json", "w"))
    start = dt.datetime(1969, 12, 31, tzinfo=UTC)
    rows = pa.table({"id": pa.array(range(-50, 50), pa.int32()), "at": [start + dt.timedelta(hours=at / 2) for at in range(100)],
                     "s": [[None, {"hub": None}, {"hub": "éa"}, {"hub": "bb"}][at % 4] for at in range(100)],
                     "tags": pa.array([[at] for at in range(100)], pa.list_(pa.int32()))})
    os.mkdir("out")
    open("out/theirs.txt", "w").write("The folder may hold anything.")
    summary = copy(rows, "out", "--layout=layout.json")
    files = [json.loads(line) for line in open(summary["file_list"].removeprefix("file://"))]
    assert sum(file["rows"] for file in files) == 100 and len(files) == summary["files"] == len({str(it["partition"]) for it in files})
    assert sorted(glob.glob("out/**/*.parquet", recursive=True)) == sorted(f"out/{file['path']}" for file in files)
    for file in files:
        stored = pq.read_table(f"out/{file['path']}", partitioning=None)
        assert [column["field_id"] for column in file["columns"]] == [1, 2, 5, 6]
        assert stored.schema.field("tags").type.value_field.metadata == {b"PARQUET:field_id": b"6"}
        assert file["columns"][1]["max"] == str(pc.max(stored["col-2"]).as_py())
        for row in stored.to_pylist():
            day = dt.date(1970, 1, 1) + dt.timedelta(DayTransform().transform(TimestamptzType())(row["at"]))
            bucket = BucketTransform(4).transform(LongType())(row["col-2"])
            hub = TruncateTransform(1).transform(StringType())((row["s"] or {}).get("hub"))
            assert file["partition"] == [str(day), str(bucket), hub], (file["partition"], row)


def foreign_types():
    moment = dt.datetime(2026, 3, 1, 10, 0, 0, 7)
    columns = {
        "u8": (pa.uint8(), 255, pa.int16()),
        "u32": (pa.uint32(), 2**32 - 1, pa.int64()),
        "u64": (pa.uint64(), 2**64 - 1, pa.decimal128(20, 0)),
        "at": (pa.timestamp("ns"), moment, pa.timestamp("us")),
        "pair": (pa.list_(pa.uint16(), 2), [65535, None], pa.list_(pa.int32())),
        "hash": (pa.binary(2), b"ab", pa.binary()),
        "hashes": (pa.list_(pa.binary(2)), [b"ab", None], pa.list_(pa.binary())),
        "json": (pa.json_(), "{}", pa.string()),
    }
    rows, expected = (pa.table({"id": [1], **{name: pa.array([it[1]], it[at]) for name, it in columns.items()}}) for at in [0, 2])
    copy(rows, "t", "--format=delta")
    check(query("t"), expected, "Delta")
    copy(rows, "i", "--format=iceberg")
    check(pq.read_table(glob.glob("i/data/*/*.parquet")[0]).drop_columns("at"), expected.drop_columns("at"), "Iceberg")

    fine = pa.table({"id": [2], "at": pa.array([1_772_359_200_000_000_001], pa.timestamp("ns"))})
    copy(fine, "t", "--append", code=2, says="2026-03-01 10:00:00.000000001")
    write_deltalake("narrow", pa.table({"id": [0], "u32": pa.array([7], pa.uint32())}))
    copy(pa.table({"id": [1], "u32": pa.array([8], pa.uint32())}), "narrow", "--append")
    copy(rows.select(["id", "u32"]), "narrow", "--append", code=2, says="4294967295")
    assert (query("t").num_rows, query("narrow").num_rows) == (1, 2)


def checkpoints():
    rows, made = pa.table({"id": [1]}), lambda name: [int(it[-39:-19]) for it in sorted(glob.glob(f"{name}/_delta_log/*.checkpoint.parquet"))]
    write_deltalake("often", rows, configuration={"delta.checkpointInterval": "2"})
    for _ in range(3):
        copy(rows, "often", "--append")
    assert made("often") == [2], made("often")

    # Another writer's commit of 12 MB, whose last lines are not about files.
    copy(rows, "heavy", "--format=delta", "--job-id=first")
    [metadata], [add] = actions("heavy", "metaData"), actions("heavy", "add")
    metadata["configuration"]["delta.appendOnly"] = "true"
    shutil.copy(f"heavy/{add['path']}", "heavy/copy.parquet")
    lines = [{"remove": {"path": f"{n:0300}", "dataChange": True, "deletionTimestamp": 1}} for n in range(32_000)]
    lines += [{"add": {**add, "path": "copy.parquet"}}, {"metaData": metadata}]
    open(f"heavy/_delta_log/{1:020}.json", "w").write("\n".join(map(json.dumps, lines)))
    copy(rows, "heavy", "--format=delta", "--replace", code=2, says="append-only")
    copy(rows, "heavy", "--append", "--dry-run")
    assert made("heavy") == []
    copy(rows, "heavy", "--append", "--memory=4GiB")
    assert made("heavy") == [1], made("heavy")
    for version in [0, 1]:
        os.remove(f"heavy/_delta_log/{version:020}.json")
    copy(pa.table({"id": [5]}), "heavy", "--append", "--job-id=first", code=2, says="first")
    assert query("heavy").num_rows == 3


def define(name, columns, protocol, properties={}, partitions=()):
    """Writes the log of an empty table. `columns` maps the name of each one after `id` to its type and metadata."""
    columns = {"id": ("long", {}), **columns}
    fields = [{"name": it, "type": kind, "nullable": True, "metadata": more} for it, (kind, more) in columns.items()]
    metadata = {"id": name, "format": {"provider": "parquet", "options": {}}, "partitionColumns": partitions,
                "schemaString": json.dumps({"type": "struct", "fields": fields}), "configuration": properties}
    lines = [{"protocol": {"minReaderVersion": 1, "minWriterVersion": 7, **protocol}}, {"metaData": metadata}]
    os.makedirs(f"{name}/_delta_log")
    open(f"{name}/_delta_log/{0:020}.json", "w").write("\n".join(map(json.dumps, lines)))


def add_files(name, values):
    """Commits one row for each of these spellings of the partition `p`. The ids count from 10."""
    adds = []
    for id, value in enumerate(values, 10):
        pq.write_table(pa.table({"id": [id]}), f"{name}/{id}.parquet")
        adds.append({"add": {"path": f"{id}.parquet", "partitionValues": {"p": value}, "modificationTime": 1,
                             "size": os.path.getsize(f"{name}/{id}.parquet"), "dataChange": True}})
    open(f"{name}/_delta_log/{1:020}.json", "w").write("\n".join(map(json.dumps, adds)))


def partition_spellings():
    protocol = {"minReaderVersion": 3, "readerFeatures": ["timestampNtz"], "writerFeatures": ["timestampNtz"]}
    text = lambda kind: ("string", {"__CHAR_VARCHAR_TYPE_STRING": kind})
    for at, (column, value, same, others) in enumerate([
        (text("char(5)"), "ab", ["ab", "ab ", "ab   "], [" ab", "abc", None]),
        (text("varchar(5)"), "ab", ["ab"], ["ab "]),
        (("string", {}), "A", ["A"], ["A ", "%41"]),
        (("timestamp_ntz", {}), dt.datetime(2020, 1, 1), ["2020-01-01", "2020-01-01 00:00:00"], ["2020-01-02"]),
        (("decimal(12,2)", {}), Decimal("7.00"), ["7", "7.0", "7.00"], ["70", "0.07"]),
        (("decimal(30,8)", {}), Decimal("0.00"), ["0", "0E-8"], ["1E-8", None]),
        (("double", {}), 1e20, ["1.0E20", "100000000000000000000"], ["NaN", "-Infinity"]),
    ]):
        define(f"t{at}", {"p": column}, protocol, partitions=["p"])
        add_files(f"t{at}", same + others)
        copy(pa.table({"id": [1], "p": [value]}), f"t{at}", "--replace-partitions")
        removed = [it["partitionValues"]["p"] for it in actions(f"t{at}", "remove")]
        assert sorted(removed) == sorted(same), (column, removed)


def checkpoints_with_rules():
    mapped = {"delta.columnMapping.id": 1, "delta.columnMapping.physicalName": "c1"}
    for name, (columns, protocol, properties) in {
        "invariant": ({"id": ("long", {"delta.invariants": '{"expression":{"expression":"id < 9"}}'})}, {"minWriterVersion": 2}, {}),
        "check": ({}, {"minWriterVersion": 3}, {"delta.constraints.light": "id < 9"}),
        "feed": ({}, {"minWriterVersion": 4}, {"delta.enableChangeDataFeed": "true"}),
        "mapped": ({"id": ("long", mapped)}, {"minReaderVersion": 2, "minWriterVersion": 5},
                   {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "1"}),
        "identity": ({"n": ("long", {"delta.identity.start": 1})}, {"minWriterVersion": 6}, {}),
        "protected": ({}, {"writerFeatures": ["checkpointProtection"]}, {}),
    }.items():
        define(name, columns, protocol, {**properties, "delta.checkpointInterval": "1"})
        copy(pa.table({"id": [1]}), name, "--append")
        shutil.copytree(name, f"{name}_commits", ignore=shutil.ignore_patterns("*checkpoint*"))
        shutil.copytree(name, f"{name}_checkpoint", ignore=shutil.ignore_patterns("*.json"))
        tables = [DeltaTable(f"{name}_{it}") for it in ["commits", "checkpoint"]]
        logged, kept = ((it.protocol(), it.metadata().configuration, json.loads(it.schema().to_json())) for it in tables)
        assert logged == kept, (logged, kept)
        assert query(f"{name}_checkpoint")["id"].to_pylist() == [1], name


def rules_of_stored_values():
    generated = lambda kind: ("string", {"delta.generationExpression": "hub", "__CHAR_VARCHAR_TYPE_STRING": kind})
    columns = {"hub": ("string", {}), "short": generated("varchar(2)"), "padded": generated("char(3)")}
    known = {"delta.constraints.known": "hub IS NOT NULL OR id = 0"}
    define("t", columns, {"minWriterVersion": 4}, known, ["hub"])
    copy(pa.table({"id": [0, 1], "hub": [None, "abc"]}), "t", "--append", code=2, says="`short` gives `abc`")
    copy(pa.table({"id": [1], "hub": [""]}), "t", "--append", code=2, says="empty strings")
    copy(pa.table({"id": [1, 2], "hub": [None, "a"]}), "t", "--append", code=2, says="the CHECK constraint `known`")
    copy(pa.table({"id": [0, 1], "hub": [None, "é"]}), "t", "--append")
    check(query("t"), pa.table({"id": [0, 1], "hub": [None, "é"], "short": [None, "é"], "padded": [None, "é  "]}), "stored")


def rules_that_spark_enforces():
    struct = lambda name, kind, nullable: {"type": "struct", "fields": [{"name": name, "type": kind, "nullable": nullable, "metadata": {}}]}
    define("nested", {"s": (struct("in", struct("x", "long", False), True), {})}, {"minWriterVersion": 2})
    rows = pa.table({"id": [1, 2, 3], "s": [{"in": {"x": 1}}, {"in": None}, None]})
    for refused in [rows.slice(1, 1), rows.slice(2), rows.select(["id"])]:
        copy(refused, "nested", "--append", code=2, says="NOT NULL")
    copy(rows.slice(0, 1), "nested", "--append")

    define("divided", {"a": ("long", {}), "q": ("double", {"delta.generationExpression": "a / id"})}, {"minWriterVersion": 4})
    copy(pa.table({"id": [0], "a": [1]}), "divided", "--append", code=2, says="division by zero")
    copy(pa.table({"id": [0, 2], "a": [None, 1]}), "divided", "--append")
    check(query("divided", "SELECT q FROM t"), [{"q": None}, {"q": 0.5}], "quotients")


LOS_ANGELES = {"lazyjoin.timeZone": "America/Los_Angeles"}


def rules_in_a_zone():
    utc = lambda *parts: dt.datetime(*parts, tzinfo=UTC)
    # The clocks show 01:30 for the second time at 09:30 UTC on 2026-11-01, and skip 02:30 on 2026-03-08.
    for at, (kind, text, time, expected) in enumerate([
        ("date", "CAST(t AS DATE)", utc(2027, 1, 2, 2), dt.date(2027, 1, 1)),
        ("integer", "hour(t)", utc(2500, 7, 1, 12), 5),
        ("string", "date_format(t, 'yyyy-MM')", utc(2027, 1, 1, 2), "2026-12"),
        ("timestamp", "date_trunc('HOUR', t)", utc(2026, 11, 1, 9, 30), utc(2026, 11, 1, 9)),
        ("timestamp", "t + INTERVAL 1 DAY", utc(2026, 3, 7, 11, 30), utc(2026, 3, 8, 10, 30)),
        ("boolean", "t < '2027-01-01'", utc(2027, 1, 1, 2), True),
        ("boolean", "t = TIMESTAMP '2026-03-08 02:30:00'", utc(2026, 3, 8, 10, 30), True),
    ]):
        columns, rows = {"t": ("timestamp", {}), "g": (kind, {"delta.generationExpression": text})}, pa.table({"id": [1], "t": [time]})
        define(f"unstated{at}", columns, {"minWriterVersion": 4})
        copy(rows, f"unstated{at}", "--append", code=2, says="lazyjoin.timeZone")
        define(f"stated{at}", columns, {"minWriterVersion": 4}, LOS_ANGELES)
        copy(rows, f"stated{at}", "--append")
        check(query(f"stated{at}", "SELECT g FROM t"), [{"g": expected}], text)

    checks = ["t + INTERVAL 1 HOUR > t", "t > TIMESTAMP '2020-01-01 00:00:00Z'", "date_trunc('SECOND', t) <= t",
              "date_format(d, 'yyyy') = '2027'", "trunc(d, 'MM') <= d", "year(d) = 2027"]
    columns = {"t": ("timestamp", {}), "d": ("date", {})}
    define("free", columns, {"minWriterVersion": 4}, {f"delta.constraints.c{at}": it for at, it in enumerate(checks)})
    copy(rows.append_column("d", [[dt.date(2027, 1, 2)]]), "free", "--append")
    define("unknown", columns, {"minWriterVersion": 4}, {"lazyjoin.timeZone": "it's late"})
    copy(rows, "unknown", "--append", code=2, says="not a time zone")


def partitions_in_a_zone():
    define("t", {"p": ("timestamp", {})}, {"minWriterVersion": 2}, LOS_ANGELES, ["p"])
    add_files("t", ["2027-01-01 18:00:00", "2027-01-02T02:00:00.000000Z", "2027-01-02 02:00:00"])
    times = [dt.datetime(2027, 1, 2, hour, tzinfo=UTC) for hour in [2, 10]]
    copy(pa.table({"id": [1], "p": times[:1]}), "t", "--replace-partitions")
    join("t", "t", "--on=id", "--how=semi", "--into=back")
    check(pq.read_table("back"), pa.table({"id": [1, 12], "p": times}), "replaced")


def partitions_in_no_zone():
    at = lambda day, hour: dt.datetime(2027, 1, day, hour, tzinfo=UTC)
    replace = lambda table, time, **outcome: copy(pa.table({"id": [1], "p": [time]}), table, "--replace-partitions", **outcome)
    read = lambda name, **outcome: join(name, name, "--on=id", "--how=semi", "--into=back", "--replace", **outcome)
    # A Spark in Los Angeles logs 10:00 and 18:00 UTC in this way.
    define("spark", {"p": ("timestamp", {})}, {"minWriterVersion": 2}, partitions=["p"])
    add_files("spark", ["2027-01-01 02:00:00", "2027-01-01 10:00:00"])
    replace("spark", at(1, 10), code=2, says="lazyjoin.timeZone")
    read("spark", code=2, says="@tz=UTC")
    read("spark@tz=Nowhere", code=2, says="not a time zone")
    replace("spark", at(3, 0))
    read("spark@tz=America/Los_Angeles")
    check(pq.read_table("back"), pa.table({"id": [10, 11, 1], "p": [at(1, 10), at(1, 18), at(3, 0)]}), "named")
    read("spark@v1@tz=+02:00")
    check(pq.read_table("back"), pa.table({"id": [10, 11], "p": [at(1, 0), at(1, 8)]}), "an earlier version")

    for number, text in enumerate(["2027-01-01T10:00:00", "2027-01-01 10:00:00.5", "2027-01-01 10:00", "2027-01-01"]):
        define(f"t{number}", {"p": ("timestamp", {})}, {"minWriterVersion": 2}, partitions=["p"])
        add_files(f"t{number}", [text])
        read(f"t{number}", code=2, says="no time zone")

    # Earlier releases of delta-rs logged UTC as the first two.
    define("clear", {"p": ("timestamp", {})}, {"minWriterVersion": 2}, partitions=["p"])
    add_files("clear", ["2027-01-01 10:00:00.000000", "2027-01-01 18:00:00.000000", "2027-01-01T13:00:00+02:00", None])
    replace("clear", at(1, 10))
    read("clear")
    check(pq.read_table("back"), pa.table({"id": [1, 11, 12, 13], "p": [at(1, 10), at(1, 18), at(1, 11), None]}), "clear")

    # The zone that is given for Spark's values does not move those.
    define("both", {"p": ("timestamp", {})}, {"minWriterVersion": 2}, LOS_ANGELES, ["p"])
    add_files("both", ["2027-01-01 10:00:00.000000", "2027-01-01 10:00:00"])
    replace("both", at(1, 18))
    read("both")
    check(pq.read_table("back"), pa.table({"id": [1, 10], "p": [at(1, 18), at(1, 10)]}), "both")


def define_mapped(name, features, properties, partitions=()):
    """The table has the columns `id`, `y` and `z`, which are stored as `c1` to `c3`."""
    mapped = lambda at: ("long", {"delta.columnMapping.id": at, "delta.columnMapping.physicalName": f"c{at}"})
    protocol = {"minReaderVersion": 2, "writerFeatures": ["columnMapping", *features]}
    properties = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "3", **properties}
    define(name, {"id": mapped(1), "y": mapped(2), "z": mapped(3)}, protocol, properties, partitions)
    return pa.table({"id": [1, 2], "y": [3, 4], "z": [5, 6]})


def iceberg_compatible_partitions():
    compatible = ["icebergCompatV2"], {"delta.enableIcebergCompatV2": "true"}
    rows, replace = define_mapped("t", *compatible, ["y"]), ["--replace", "--format=delta"]
    for flag in ["--partition-by=z", "--partition-by=y,z", "--overwrite-schema"]:
        copy(rows, "t", *replace, flag, code=2, says="must stay partitioned by `y`")
    assert copy(rows, "t", *replace, "--partition-by=y")["delta_version"] == 1
    define_mapped("flat", *compatible)
    define_mapped("off", compatible[0], {}, ["y"])
    for table in ["flat", "off"]:
        copy(rows, table, *replace, "--partition-by=z")
        assert actions(table, "metaData")[0]["partitionColumns"] == ["z"]


def clustering_statistics():
    rows = define_mapped("t", ["clustering", "domainMetadata"], {"delta.dataSkippingNumIndexedCols": "1"})
    domain = {"domain": "delta.clustering", "configuration": json.dumps({"clusteringColumns": [["c3"]]}), "removed": False}
    open(f"t/_delta_log/{1:020}.json", "w").write(json.dumps({"domainMetadata": domain}))
    copy(rows.slice(1), "t", "--append")
    [stats] = [json.loads(it["stats"]) for it in actions("t", "add")]
    bounds = {"c1": 2, "c3": 6}
    assert stats == {"numRecords": 1, "minValues": bounds, "maxValues": bounds, "nullCount": {"c1": 0, "c3": 0}}, stats


def unknown_transforms():
    rows = pa.table({"id": range(8), "x": range(8)})
    copy(rows, "t", "--format=iceberg", "--partition-by=bucket(4, id)")
    for sources in [{"source-id": 1}, {"source-ids": [1, 2]}]:
        with edited_metadata("t") as table:
            curve = {"transform": "curve[4]", **sources}
            [field] = table["partition-specs"][-1]["fields"]
            table["partition-specs"][-1]["fields"] = [{"name": field["name"], "field-id": field["field-id"], **curve}]
            order = {"order-id": 1, "fields": [{"direction": "asc", "null-order": "nulls-first", **curve}]}
            table |= {"sort-orders": [order], "default-sort-order-id": 1}
        join("t", "ids.parquet", "--on=id", "--left-where=id IN (3, 6)", "--into=back", "--replace")
        check(pq.read_table("back"), rows.take([3, 6]), sources)
        copy(rows, "t", "--append", code=2, says="the transform `curve[4]`")


def refreshed_identities():
    protocol = {"minReaderVersion": 3, "readerFeatures": ["deletionVectors"], "writerFeatures": ["deletionVectors", "identityColumns"]}
    columns = {"n": ("long", {"delta.identity.start": 1}), "is_late": ("boolean", {})}
    define("t", columns, protocol, {"delta.enableDeletionVectors": "true"})
    pq.write_table(pa.table({"id": range(10_000)}), "scans.parquet")
    for night, kind in enumerate(["full", "incremental", "incremental"]):
        parcels = pa.table({"id": range(1000), "is_late": [it == night for it in range(1000)]})
        pq.write_table(parcels, f"parcels{night}.parquet")
        summary = join("scans.parquet", f"parcels{night}.parquet", "--on=id", "--into=t", "--format=delta", "--refresh", "--replace")
        assert summary["refresh"] == kind, summary
        check(query("t", "SELECT id, is_late FROM t"), parcels, kind)
        assert len(pc.unique(query("t")["n"])) == 1000


def iceberg_defaults():
    defaults = {
        "ok": (True, True), "kg": (-7, -7), "rate": (0.1, 0.1), "hub": ("é", "é"), "code": ("00FF", b"\0\xff"),
        "price": ("-1.50", Decimal("-1.50")), "day": ("1969-12-30", dt.date(1969, 12, 30)),
    }
    first = {"id": 1, "place": {"zone": 3, "depot": 4}, **{name: it[1] for name, it in defaults.items()}}
    copy(pa.Table.from_pylist([first]), "t", "--format=iceberg")
    path = max(glob.glob("t/metadata/v*.metadata.json"))
    metadata = json.load(open(path))
    _, place, *others = metadata["schemas"][-1]["fields"]
    place["type"]["fields"][0]["write-default"] = 3
    for field in others:
        field["write-default"] = defaults[field["name"]][0]
    open(path, "w").write(json.dumps({**metadata, "format-version": 3, "next-row-id": 0}))
    flags = ["--format=iceberg", "--append", "--sole-writer"]
    copy(pa.table({"id": [2], "place": [{"depot": 5}]}), "t", *flags, code=2, says="lacks `place.zone`")
    copy(pa.table({"id": [2]}), "t", *flags)
    check(pq.read_table(glob.glob("t/data/*/*.parquet")), [first, {**first, "id": 2, "place": None}], "defaults")


@contextlib.contextmanager
def edited_metadata(name):
    """Changes an Iceberg table's latest metadata file in place."""
    path = max(glob.glob(f"{name}/metadata/v*.metadata.json"))
    metadata = json.load(open(path))
    yield metadata
    open(path, "w").write(json.dumps(metadata))


def unnumber_records(name):
    """Leaves the records of an Iceberg table's commits as earlier releases wrote them, also in format version 1."""
    for path in glob.glob(f"{name}/metadata/_lazyjoin/commit-*"):
        job = open(path).readline().strip()
        open(path, "w").write(job)


def iceberg_upgraded():
    append = lambda name: copy(pa.table({"id": [1]}), name, "--format=iceberg", "--append", "--sole-writer")
    # The snapshot that is left was made before the upgrade from version 1, or after it.
    for name, number, has_parent in [("before", 0, True), ("after", 1, True), ("orphaned", 1, False)]:
        append(name), append(name), unnumber_records(name)
        with edited_metadata(name) as table:
            del table["snapshots"][0], table["snapshot-log"][0]
            table["last-sequence-number"] = table["snapshots"][0]["sequence-number"] = number
            if not has_parent:
                del table["snapshots"][0]["parent-snapshot-id"]
        assert append(name)["warnings"] == [], name


def iceberg_dropped_partition():
    copy(pa.table({"id": [1, 2], "p": [3, 4]}), "t", "--format=iceberg", "--partition-by=p")
    with edited_metadata("t") as table:
        [schema], [spec] = table["schemas"], table["partition-specs"]
        table["schemas"].append({**schema, "schema-id": 1, "fields": schema["fields"][:1]})
        table["partition-specs"].append({"spec-id": 1, "fields": [{**spec["fields"][0], "transform": "void"}]})
        table.update({"current-schema-id": 1, "default-spec-id": 1})
    join("t", "ids.parquet", "--on=id", "--into=back")
    check(pq.read_table("back"), [{"id": 1}, {"id": 2}], "read")
    for flag, ids in [("--append", [1, 2, 3]), ("--replace", [3])]:
        copy(pa.table({"id": [3]}), "t", flag, "--sole-writer")
        join("t", "t", "--on=id", "--into=back", "--replace")
        check(pq.read_table("back"), pa.table({"id": ids}), flag)
        with edited_metadata("t") as written:
            assert written["partition-specs"] == table["partition-specs"]


def iceberg_retyped():
    rows = pa.table({"id": [1], "p": [5 * 10**9]})
    copy(rows, "t", "--format=iceberg", "--partition-by=p")
    with edited_metadata("t") as table:
        [schema] = table["schemas"]
        table["schemas"].append({**schema, "schema-id": 1, "fields": [{**it, "type": "int"} for it in schema["fields"]]})
        table["refs"]["old"] = {"type": "tag", "snapshot-id": table["current-snapshot-id"]}
        table["current-schema-id"] = 1
    join("t@old", "ids.parquet", "--on=id", "--left-where=p > 4000000000", "--into=back")
    check(pq.read_table("back"), rows, "the tag")


def read_back(table, columns):
    join(table, table, "--on=id", "--how=semi", f"--into={table}-back")
    return pq.read_table(f"{table}-back").sort_by("id").select(columns)


def far_partitions():
    days = pa.array([2932897, -800000, 20000], pa.date32())
    rows = pa.table({"id": [1, 2, 3], "d": days, "t": days.cast(pa.timestamp("us", "UTC")), "n": days.cast(pa.timestamp("us"))})
    copy(rows, "t", "--format=delta", "--partition-by=d,t,n")
    copy(rows.slice(1), "t", "--replace-partitions")
    assert read_back("t", rows.column_names).columns == rows.columns


def remainders():
    for at, text in enumerate(["x % id", "mod(x, id)", "pmod(7, id)"]):
        define(f"t{at}", {"x": ("double", {})}, {"minWriterVersion": 3}, {"delta.constraints.k": f"{text} > 0"})
        copy(pa.table({"id": [0], "x": [4.5]}), f"t{at}", "--append", code=2, says="division by zero")
        copy(pa.table({"id": [2], "x": [4.5]}), f"t{at}", "--append")


def zones_as_offsets():
    columns = {"t": ("timestamp", {}), "g": ("integer", {"delta.generationExpression": "hour(t)"})}
    for zone, hour in [("GMT+8", 8), ("UTC-3:30", 20), ("UT+0200", 2), ("+5", 5), ("Z", 0), ("PST", 16), ("EST", 19)]:
        define(f"t{hour}", columns, {"minWriterVersion": 4}, {"lazyjoin.timeZone": zone})
        copy(pa.table({"id": [1], "t": [dt.datetime(2027, 1, 1, tzinfo=UTC)]}), f"t{hour}", "--append")
        check(read_back(f"t{hour}", ["g"]), [{"g": hour}], zone)


def iceberg_replaced_and_upgraded():
    write = lambda flag: copy(pa.table({"id": [1]}), "t", "--format=iceberg", flag, "--sole-writer")
    write("--append"), write("--replace"), unnumber_records("t")
    with edited_metadata("t") as table:
        del table["snapshots"][0], table["snapshot-log"][0]
        [left] = table["snapshots"]
        table["last-sequence-number"] = left["sequence-number"] = 1
        del left["parent-snapshot-id"], left["summary"]["deleted-data-files"]
    assert write("--append")["warnings"] == []
    os.remove("t/metadata/v1.metadata.json")
    assert write("--append")["warnings"] == []


def long_partition_values():
    rows = pa.table({"id": [1, 2], "p": ["仓" * 29, "/ %41" + "仓" * 65]})
    for kind in ["parquet", "delta", "iceberg"]:
        copy(rows, kind, f"--format={kind}", "--partition-by=p")
        check(read_back(kind, ["id", "p"]), rows, kind)
    check(query("delta"), rows, "deltalake")
    check(pq.read_table("parquet"), rows, "pyarrow")


def overlong_folder_name():
    for kind in ["parquet", "delta", "iceberg"]:
        rows = pa.table({"id": [1], "p": ["/" * 100]})
        copy(rows, kind, f"--format={kind}", "--partition-by=p", "--stall-timeout=10s", code=2, says="too long")


def respelled_schema():
    copy(pa.table({"id": [1]}), "t", "--format=delta")
    [metadata] = actions("t", "metaData")
    metadata["schemaString"] = json.dumps(json.loads(metadata["schemaString"], object_pairs_hook=lambda it: dict(it[::-1])))
    open(f"t/_delta_log/{1:020}.json", "w").write(json.dumps({"metaData": metadata}))
    copy(pa.table({"id": [1], "v": [2]}), "t", "--format=delta", "--replace")
    check(query("t"), [{"id": 1, "v": 2}], "replaced")


def iceberg_table(name):
    from pyiceberg.table import StaticTable

    return StaticTable.from_metadata(os.path.abspath(name))


def iceberg_entries(name):
    table = iceberg_table(name)
    return [it for manifest in table.current_snapshot().manifests(table.io) for it in manifest.fetch_manifest_entry(table.io, False)]


def former_uuid_partition():
    copy(pa.table({"id": [1], "u": pa.array([b"\xf7" * 16], pa.binary(16))}), "t", "--format=iceberg", "--partition-by=u")
    with edited_metadata("t") as table:
        table["schemas"][0]["fields"][1]["type"] = "uuid"
        table["partition-specs"].append({"spec-id": 1, "fields": []})
        table["default-spec-id"] = 1
    copy(pa.table({"id": [2]}), "t", "--format=iceberg", "--replace", "--sole-writer")
    check(read_back("t", ["id"]), [{"id": 2}], "replaced")
    [removed] = [it.data_file.partition[0] for it in iceberg_entries("t") if it.status == 2]
    assert str(removed) == "f7f7f7f7-f7f7-f7f7-f7f7-f7f7f7f7f7f7", removed


def check_of_a_char():
    columns = {"c": ("string", {"__CHAR_VARCHAR_TYPE_STRING": "char(5)"})}
    # The verdicts are those of Spark's UPDATE of such a row.
    for at, (text, code) in enumerate([("length(c) = 5", 0), ("length(c) = 2", 2), ("c = 'ab'", 0), ("c LIKE 'ab'", 2)]):
        define(f"t{at}", columns, {"minWriterVersion": 3}, {"delta.constraints.k": text})
        copy(pa.table({"id": [1], "c": ["ab"]}), f"t{at}", "--append", code=code)
