"""The cases of `bindings.rs`, which follow those of `services.py`."""
# ruff: noqa: F821

import itertools

from pyiceberg.types import LongType


def before_each_request(service, prepare, rival, statement, *flags):
    """Runs `statement` on a fresh table again and again, with `rival` before each request for its metadata in turn.

    It yields the table's name and the exit code. With the rival too late, the statement must succeed.
    """
    for turn in itertools.count():
        name, requests, acted = f"t{random.getrandbits(32)}", itertools.count(), []
        location = prepare(service, name)

        def hook(request, turn=turn, name=name, requests=requests, acted=acted):
            is_for_table = request.path.endswith(f"/tables/{name}")
            is_for_log = request.args.get("prefix") == f"{name}/_delta_log/"
            is_commit = request.method == "PUT" and request.path.endswith("1.json")
            if (is_for_table or is_for_log or is_commit) and next(requests) == turn:
                acted.append(name)
                rival(service, name)

        service.hook = hook
        words = [statement, f"--table=t={location}", *(it.format(location) for it in flags)]
        command = [BINARY, "sql", *words, "--sole-writer", "--threads=2"]
        ran = subprocess.run(command, capture_output=True, text=True, env=service.env, check=False)
        service.hook = lambda request: None
        if not acted:
            assert turn > 2 and ran.returncode == 0, ran
            return
        yield name, ran.returncode


def iceberg_table(service, name):
    service.add(service.create(name), f"{name}/data/0.parquet", [1, 2], [10, 20])
    return f"iceberg:lake.db.{name}"


def iceberg_rows(service, name):
    rows = service.catalog.table(name).scan().to_arrow().sort_by("id")
    return list(zip(rows["id"].to_pylist(), rows["v"].to_pylist(), strict=True))


def make_v_again(service, name):
    service.catalog.table(name).update_schema().delete_column("v").commit()
    service.catalog.table(name).update_schema().add_column("v", LongType()).commit()


def iceberg_column_made_again():
    service, update = Service(), "UPDATE t SET id = 3 WHERE id = 2"
    for name, code in before_each_request(service, iceberg_table, make_v_again, update):
        assert iceberg_rows(service, name) == [(1, None), ({0: 3, 1: 2}[code], None)]


def commit_to_delta(service, name, *actions):
    log = service.s3.list_objects_v2(Bucket="services", Prefix=f"{name}/_delta_log/0")
    text = "".join(json.dumps(it) + "\n" for it in actions)
    service.put(f"{name}/_delta_log/{log['KeyCount']:020}.json", text.encode())


def delta_columns(*names):
    """They are stored as `c1`, `c2` and so on."""
    mapping = lambda at: {  # noqa: E731
        "delta.columnMapping.id": at,
        "delta.columnMapping.physicalName": f"c{at}",
    }
    fields = [
        {"name": it, "type": "long", "nullable": True, "metadata": mapping(at)}
        for at, it in enumerate(names, 1)
    ]
    schema = json.dumps({"type": "struct", "fields": fields})
    properties = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "9"}
    metadata = {"id": "t", "format": {"provider": "parquet", "options": {}}, "schemaString": schema}
    return {"metaData": metadata | {"partitionColumns": [], "configuration": properties}}


def delta_table(service, name):
    size = service.put(f"{name}/0.parquet", pa.table({"c1": [1, 2], "c2": [10, 20]}))
    file = {"path": "0.parquet", "size": size, "partitionValues": {}, "modificationTime": 0}
    protocol = {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}}
    added = {"add": file | {"dataChange": True}}
    commit_to_delta(service, name, protocol, delta_columns("id", "v"), added)
    return f"s3://services/{name}"


def delta_rows(service, name):
    service.run("sql", f"FROM 's3://services/{name}'", "--into=out", "--replace")
    return sorted(tuple(it.values()) for it in pq.read_table("out").to_pylist())


def rename_v(service, name):
    commit_to_delta(service, name, delta_columns("id", "old", "v"))


def delta_column_renamed():
    service, update = Service(), "UPDATE t SET id = 3 WHERE id = 2"
    for name, code in before_each_request(service, delta_table, rename_v, update):
        assert delta_rows(service, name) == [(1, 10, None), ({0: 3, 1: 2}[code], 20, None)]


def replacement_from_itself():
    service, words = Service(), ["FROM t", "--into={}", "--replace"]
    for name, code in before_each_request(service, delta_table, rename_v, *words):
        assert code in (0, 1) and delta_rows(service, name) == [(1, 10, None), (2, 20, None)]
    for name, code in before_each_request(service, iceberg_table, make_v_again, *words):
        assert code in (0, 1) and iceberg_rows(service, name) == [(1, None), (2, None)]


def insert_into_swapped_columns():
    def swap(service, name):
        commit_to_delta(service, name, delta_columns("v", "id"))

    service = Service()
    for name, code in before_each_request(
        service, delta_table, swap, "INSERT INTO t VALUES (3, 30)"
    ):
        assert delta_rows(service, name) == [(1, 10), (2, 20)] + {0: [(3, 30)], 1: []}[code]


def insert_into_dropped_table():
    def log(name):
        found = service.s3.list_objects_v2(Bucket="services", Prefix=f"{name}/_delta_log/0")
        return [it["Key"] for it in found.get("Contents", [])]

    def drop(service, name):
        service.catalog.tables.pop(name, None)
        for key in log(name):
            service.s3.delete_object(Bucket="services", Key=key)

    service, words = Service(), ["INSERT INTO t VALUES (3, 30)", "--stall-timeout=15s"]
    for table in [iceberg_table, delta_table]:
        for name, code in before_each_request(service, table, drop, *words):
            assert code and name not in service.catalog.tables and not log(name), code
            # From the intent on, each drop leaves the outcome unknown until the stall timeout.
            if code == 3:
                break


def iceberg_compaction():
    def two_files(service, name):
        location = iceberg_table(service, name)
        service.add(service.catalog.table(name), f"{name}/data/1.parquet", [5], [50])
        return location

    def compact(ids, service, name):
        """pyiceberg has no compaction, so its overwrite by the same rows is called one."""
        table, known = service.catalog.table(name), len(service.catalog.tables[name][1].snapshots)
        rows = f"id >= {ids[0]} and id <= {ids[1]}"
        table.overwrite(table.scan(rows).to_arrow(), rows)
        for snapshot in service.catalog.tables[name][1].snapshots[known:]:
            snapshot.summary.__dict__["operation"] = type(snapshot.summary.operation).REPLACE

    service, delete = Service(), "DELETE FROM t WHERE id = 2"
    for ids, codes in [((5, 5), {0}), ((1, 2), {0, 1})]:
        rival = lambda *it, ids=ids: compact(ids, *it)  # noqa: E731
        for name, code in before_each_request(service, two_files, rival, delete):
            assert code in codes, (ids, code)
            assert iceberg_rows(service, name) == [(1, 10), *[(2, 20)] * code, (5, 50)]


def delta_compaction():
    def added(service, name, file, ids):
        rows = pa.table({"c1": ids, "c2": [10 * it for it in ids]})
        size = service.put(f"{name}/{file}", rows)
        file = {"path": file, "size": size, "partitionValues": {}, "modificationTime": 0}
        return {"add": file | {"dataChange": False}}

    def two_files(service, name):
        protocol = {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}}
        files = [added(service, name, "0.parquet", [1, 2]), added(service, name, "1.parquet", [5])]
        commit_to_delta(service, name, protocol, delta_columns("id", "v"), *files)
        return f"s3://services/{name}"

    def compact(file, ids, service, name):
        log = service.s3.list_objects_v2(Bucket="services", Prefix=f"{name}/_delta_log/0")
        if log["KeyCount"] > 1:
            return
        removed = {"remove": {"path": file, "dataChange": False}}
        commit_to_delta(service, name, removed, added(service, name, "compacted.parquet", ids))

    service, delete = Service(), "DELETE FROM t WHERE id = 2"
    for file, ids, codes in [("1.parquet", [5], {0}), ("0.parquet", [1, 2], {0, 1})]:
        rival = lambda *it, file=file, ids=ids: compact(file, ids, *it)  # noqa: E731
        for name, code in before_each_request(service, two_files, rival, delete):
            assert code in codes, (file, code)
            assert delta_rows(service, name) == [(1, 10), *[(2, 20)] * code, (5, 50)]


def table_made_again():
    """The new table has a file of the same name, with the rows in the other order."""

    def make_again(service, name):
        del service.catalog.tables[name]
        service.add(service.create(name), f"{name}/data/0.parquet", [2, 1], [20, 10])

    service, words = Service(), ["DELETE FROM t WHERE id = 2", "--stall-timeout=15s"]
    for name, code in before_each_request(service, iceberg_table, make_again, *words):
        assert iceberg_rows(service, name) == [(1, 10), *[(2, 20)] * bool(code)], code
        # From the intent on, the outcome is unknown until the stall timeout.
        if code == 3:
            break


def plain_delta_table(service, kinds, partition=None, properties=None):
    """It has `id`, with 1 and 2, and columns of these `kinds` that its file lacks."""
    fields = [
        {"name": name, "type": kind, "nullable": True, "metadata": {}}
        for name, kind in ({"id": "long"} | kinds).items()
    ]
    metadata = delta_columns()["metaData"] | {
        "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "partitionColumns": list(partition or {}),
        "configuration": properties or {},
    }
    size = service.put("t/0.parquet", pa.table({"id": [1, 2]}))
    file = {"path": "0.parquet", "size": size, "modificationTime": 0, "dataChange": True}
    protocol = {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}
    added = {"add": file | {"partitionValues": partition or {}}}
    commit_to_delta(service, "t", protocol, {"metaData": metadata}, added)
    return "--table=t=s3://services/t", "--sole-writer"


def odd_delta_columns():
    service = Service()
    table = plain_delta_table(service, {"nothing": "void", "code": "binary"}, {"code": "é/1"})
    service.run("sql", "UPDATE t SET id = 3 WHERE id = 2", *table)
    service.run("sql", "INSERT INTO t VALUES (4, NULL, 'a%20'), (5, NULL, NULL)", *table)
    service.run("sql", "DELETE FROM t WHERE id = 1", *table)
    service.run("sql", r"INSERT INTO t (code) VALUES ('\xFF')", *table, code=2, says="not UTF-8")
    service.run("sql", "INSERT INTO t (code) VALUES ('')", *table, code=2, says="empty strings")
    service.run("sql", "INSERT INTO t (nothing) VALUES (1)", *table, code=2, says="nothing")
    assert delta_rows(service, "t") == [
        (3, None, "é/1".encode()),
        (4, None, b"a%20"),
        (5, None, None),
    ]


def append_only():
    service = Service()
    table = plain_delta_table(service, {}, properties={"delta.appendOnly": "true"})
    merge = (
        "MERGE INTO t USING range(2, 4) ON id = range WHEN NOT MATCHED THEN INSERT VALUES (range)"
    )
    service.run("sql", merge, *table)
    for statement in ["DELETE FROM t WHERE id = 1", f"{merge} WHEN MATCHED THEN UPDATE SET id = 9"]:
        service.run("sql", statement, *table, code=2, says="may only insert")
    assert delta_rows(service, "t") == [(1,), (2,), (3,)]


def suffixes():
    service = Service()
    delta, in_catalog = delta_table(service, "d"), iceberg_table(service, "c")
    in_folder = "s3://services/i"
    service.run("sql", f"FROM '{delta}'", f"--into={in_folder}", "--format=iceberg")
    snapshot = service.catalog.snapshot_ids("c")[0]
    for table, present, past, flags in [
        (delta, "tz=UTC", "v0", ["--sole-writer"]),
        (in_folder, "main", "other", ["--sole-writer", "--format=iceberg"]),
        (in_catalog, "main", snapshot, []),
    ]:
        service.run("sql", f"INSERT INTO '{table}@{present}' VALUES (3, 30)", *flags)
        service.run("sql", f"DELETE FROM '{table}@{present}' WHERE id = 1", *flags)
        service.run("sql", f"INSERT INTO '{table}@{past}' VALUES (4, 40)", *flags, code=2)
        for suffix in [present, past]:
            service.write([4], f"{table}@{suffix}", "--append", *flags, code=2)
        assert service.read(table) == service.read(f"{table}@{present}") == [2, 3]
    assert not [
        it for it in service.s3.list_objects_v2(Bucket="services")["Contents"] if "@" in it["Key"]
    ]

    service.write([1], "s3://services/own@main")
    service.run("sql", "INSERT INTO 's3://services/own@main/' VALUES (2)")
    assert service.read("s3://services/own@main") == [1, 2]
    service.write([1], "local", "--format=delta")
    service.write([2], "local@v0", code=2, says="another table")


def evolved_specs():
    service = Service()
    field = lambda at, name, transform, source: {  # noqa: E731
        "field-id": 1000 + at,
        "name": name,
        "transform": transform,
        "source-id": source,
    }
    rows = "SELECT range AS id, TIMESTAMPTZ '2027-01-01' AS ts FROM range(2)"
    for name, fields in {
        "hours": [field(0, "ts_day", "day", 2), field(1, "ts_hour", "hour", 2)],
        "dropped": [field(0, "id", "void", 1)],
        "gone": [field(0, "p", "void", 3)],
    }.items():
        flags = ["--format=iceberg", "--sole-writer"]
        service.run("sql", rows, f"--into={name}", *flags)
        load = lambda at, name=name: json.load(open(f"{name}/metadata/v{at}.metadata.json"))  # noqa: E731, SIM115
        metadata = load(1)
        metadata["partition-specs"].append({"spec-id": 1, "fields": fields})
        metadata |= {"default-spec-id": 1, "last-partition-id": 1001, "last-column-id": 3}
        with open(f"{name}/metadata/v1.metadata.json", "w") as file:
            json.dump(metadata, file)
        service.run("sql", rows, f"--into={name}", "--append", *flags)
        service.run("sql", f"DELETE FROM {name} WHERE id = 0", *flags)
        assert service.read(name) == [1, 1]
        for key in ["partition-specs", "default-spec-id", "last-partition-id"]:
            assert load(3)[key] == metadata[key], key
        service.run(
            "sql",
            rows,
            f"--into={name}",
            "--replace",
            "--overwrite-schema",
            "--partition-by=ts",
            *flags,
        )
        assert service.read(name) == [0, 1] and len(load(4)["partition-specs"]) == 3
