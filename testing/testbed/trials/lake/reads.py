"""Tables that pyiceberg writes, or that are made by hand, and what lazyjoin must read from them or say about them."""

import datetime
import decimal
import gzip
import json
import random
import sys
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from cluster import Cluster
from pyiceberg import transforms
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import LongType, StringType

sys.path.append(str(Path(__file__).parents[2] / "checker"))
from peak_memory import PeakMemory

from .engine import assert_same
from .servers import KEY_ID, SECRET

DAY = datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)


def scans(start, count):
    ids = range(start, start + count)
    return pa.table({"id": ids, "at": [DAY + datetime.timedelta(hours=it) for it in ids], "depot": pa.array([None if it % 7 == 0 else f"d{it % 3}" for it in ids], pa.string()), "grams": pa.array(ids, pa.int32())})


def create(catalog, name, schema, partition_by=(), **properties):
    table = catalog.create_table(f"db.{name}", schema, properties=properties)
    if partition_by:
        with table.update_spec() as spec:
            for column, transform in partition_by:
                spec.add_field(column, transform)
    return table


def local_catalog(trial, name):
    catalog = SqlCatalog(name, uri=f"sqlite:///{trial.home}/{name}.db", warehouse=f"file://{trial.home}/{name}")
    catalog.create_namespace("db")
    return catalog


def add_file(table, path, rows, size, partition=(), kind=FileFormat.PARQUET, **more):
    """Commits an entry without looking at the file."""
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        entry = DataFile.from_args(content=DataFileContent.DATA, file_path=path, file_format=kind, partition=Record(*partition), record_count=rows, file_size_in_bytes=size, **more)
        append.append_data_file(entry)


def a_random_history_of_pyiceberg(trial):
    chance, version = random.Random(trial.seed), trial.seed % 2 + 1
    table = create(trial.lake.catalog, f"random_{trial.seed}", scans(0, 1).schema, [("at", transforms.DayTransform())], **{"format-version": str(version)})
    assert_same(trial.engine.read(f"iceberg:lake.db.random_{trial.seed}"), scans(0, 1).slice(1), "an empty table")

    def rows():
        found = scans(chance.randrange(100), 40)
        return pa.table({it.name: found[it.name].cast(it.type) if it.name in found.column_names else found["id"].cast(it.type) for it in table.schema().as_arrow()})

    steps = [
        lambda n: table.append(rows()),
        lambda n: table.delete(f"id < {chance.randrange(60)} and depot = 'd1'"),
        lambda n: table.overwrite(rows(), f"id > {chance.randrange(80, 140)}"),
        lambda n: table.update_schema().add_column(f"added{n}", chance.choice([LongType(), StringType()])).commit(),
        lambda n: table.update_schema().rename_column(table.schema().columns[-1].name, f"renamed{n}").commit(),
    ]
    table.append(rows())
    for number, step in enumerate(chance.sample(steps * 2, 10)):
        step(number)
    assert_same(trial.engine.read(f"iceberg:lake.db.random_{trial.seed}"), table.scan().to_arrow(), "the current snapshot")
    earlier = chance.choice(table.snapshots()).snapshot_id
    assert_same(trial.engine.read(f"{table.metadata_location}@v{earlier}"), table.scan(snapshot_id=earlier).to_arrow(), "an earlier snapshot")
    trial.engine.refuses(f"{table.metadata_location}@nightly", "no snapshot, branch or tag `nightly`")


def every_type_is_read_as_a_column_and_as_a_partition(trial):
    values = {
        "odd name.1": pa.array(["x", ""]),
        "uuid": pa.array([uuid.UUID(int=1).bytes, uuid.UUID(int=2**127 + 77).bytes], pa.uuid()),
        "fixed": pa.array([b"\xff\x00", b"ab"], pa.binary(2)),
        "time": pa.array([datetime.time(1, 2, 3, 4), None]),
        "real": pa.array([0.1, -1e30], pa.float32()),
        "big": pa.array([decimal.Decimal("-12345678901234567890.5"), decimal.Decimal("0.0")], pa.decimal128(30, 1)),
    }
    rows = pa.table({"id": [1, 2]} | values)
    table = create(local_catalog(trial, "types"), "t", rows.schema, [(name, transforms.IdentityTransform()) for name in values if name != "uuid"])
    table.append(rows)
    path = table.metadata_location.removeprefix("file://")
    assert_same(trial.engine.read(path), rows, "a local metadata file")
    compressed = trial.home / "00009-x.gz.metadata.json"
    compressed.write_bytes(gzip.compress(open(path, "rb").read()))
    assert_same(trial.engine.read(compressed.name, "--left-where=time = TIME '01:02:03.000004'"), rows.slice(0, 1), "compressed metadata")


def files_from_hive_have_no_ids_and_lack_their_partition_column(trial):
    rows = scans(1, 2).set_column(2, "depot", pa.array(["a/b", "a/b"]))
    table = create(local_catalog(trial, "hive"), "t", rows.schema, [("depot", transforms.IdentityTransform())])
    path = trial.home / "hive.parquet"
    pq.write_table(rows.drop_columns("depot"), path)
    add_file(table, str(path), 2, path.stat().st_size, ["a/b"])
    with table.transaction() as transaction:
        transaction.remove_properties(*[it for it in table.properties if "name-mapping" in it])
    trial.engine.refuses(table.metadata_location, "field id")
    with table.transaction() as transaction:
        transaction.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
    table.update_schema().rename_column("grams", "weight").update_column("grams", LongType()).commit()
    assert_same(trial.engine.read(table.metadata_location), rows.rename_columns({"grams": "weight"}), "a name mapping")


def what_a_filter_rules_out_is_never_opened(trial):
    """The depot d2 has the middle one of the three buckets, so there is one to prune on each side."""
    table = create(trial.lake.catalog, "pruned", scans(0, 1).schema, [("at", transforms.DayTransform()), ("depot", transforms.BucketTransform(8))], **{"write.metadata.metrics.column.at": "none", "write.metadata.metrics.column.depot": "none"})
    table.append(scans(0, 24))
    first_manifest = table.current_snapshot().manifests(table.io)[0].manifest_path
    table.append(scans(24, 48))
    wanted = {task.file.file_path for task in table.scan("id >= 48 and depot = 'd2'").plan_files()}
    for path in {task.file.file_path for task in table.scan().plan_files()} - wanted:
        table.io.delete(path)
    rows = scans(48, 24).filter(pc.field("depot") == "d2")
    assert_same(trial.engine.read("iceberg:lake.db.pruned", "--left-where=id >= 48 AND depot IN ('d2')"), rows, "statistics and a bucket")
    trial.engine.refuses("iceberg:lake.db.pruned", ".parquet", "--left-where=depot = 'd2'")
    table.io.delete(first_manifest)
    assert_same(trial.engine.read("iceberg:lake.db.pruned", "--left-where=depot = 'd2' AND CAST(\"at\" AS DATE) >= DATE '2027-01-03'"), rows, "a hidden partition")
    trial.engine.refuses("iceberg:lake.db.pruned", f"{first_manifest}` is not there")


def what_is_not_supported_is_refused_by_name(trial):
    catalog = local_catalog(trial, "refused")
    for name, entry in {"ORC": {"kind": FileFormat.ORC}, "Avro": {"kind": FileFormat.AVRO}, "encryption": {"key_metadata": b"key"}}.items():
        table = create(catalog, name, scans(0, 1).schema)
        add_file(table, "file:///absent", 1, 100, **entry)
        trial.engine.refuses(table.metadata_location, name)
    text = open(create(catalog, "plain", scans(0, 1).schema).metadata_location.removeprefix("file://")).read()
    for words, old, new in [("format version 4", '"format-version":2', '"format-version":4'), ("geometry(srid:4326) for `depot`", '"string"', '"geometry(srid:4326)"'), ("unknown for `depot`", '"string"', '"unknown"')]:
        changed = json.loads(text.replace(old, new))
        changed |= {"format-version": max(3, changed["format-version"]), "next-row-id": 0}
        (trial.home / "changed.metadata.json").write_text(json.dumps(changed))
        trial.engine.refuses("changed.metadata.json", words)


def a_catalog_is_configured_as_for_pyiceberg_and_its_secrets_are_never_shown(trial):
    lake, engine, name = trial.lake, trial.engine, "iceberg:my_lake.db.configured"
    create(lake.catalog, "configured", scans(0, 1).schema).append(scans(0, 5))
    engine.using({}).refuses(name, "PYICEBERG_CATALOG__MY_LAKE__URI")
    folder = trial.home / "settings"
    folder.mkdir()
    (folder / ".pyiceberg.yaml").write_text("catalog:\n  my_lake:\n" + "".join(f"    {key}: {value}\n" for key, value in lake.properties.items()))
    from_file = {"PYICEBERG_HOME": str(folder)}
    assert_same(engine.using(from_file).read(name), scans(0, 5), "a catalog in a file")
    token = lake.catalog._session.post(f"{lake.uri}/v1/oauth/tokens", data={"grant_type": "client_credentials", "client_id": KEY_ID, "client_secret": SECRET}, headers={"Content-type": "application/x-www-form-urlencoded"}).json()["access_token"]
    assert_same(engine.using(lake.aws | lake.variables("my_lake", credential=None, token=token)).read(name), scans(0, 5), "a token")
    signed = lake.variables("my_lake", credential=None, **{"rest.sigv4-enabled": "true", "rest.signing-name": "s3"})
    assert_same(engine.using(lake.aws | signed).read(name), scans(0, 5), "a signature")
    for variable, value, words in [("CREDENTIAL", f"{KEY_ID}:wrong-secret", "check its `credential`"), ("S3__SECRET_ACCESS_KEY", "wrong-secret", "SignatureDoesNotMatch"), ("TYPE", "hive", "not a REST catalog")]:
        message = engine.using(from_file | {f"PYICEBERG_CATALOG__MY_LAKE__{variable}": value}).refuses(name, words)
        assert "wrong-secret" not in message and SECRET not in message, message
    engine.refuses("iceberg:lake.db.absent", "no such Iceberg table")
    engine.refuses("iceberg:lake.absent", "iceberg:CATALOG.NAMESPACE.TABLE")


def a_cluster_keeps_the_snapshot_that_it_attached_and_needs_no_secret_in_its_client(trial):
    table = create(trial.lake.catalog, "attached", scans(0, 1).schema, [("depot", transforms.IdentityTransform())])
    table.append(scans(0, 50))
    home = trial.home / "cluster"
    (home / "input").mkdir(parents=True)
    shared = trial.home / "shared"
    shared.mkdir()
    with Cluster(trial.engine.binary, home, 2, 64, f"--shared={shared}", env=trial.lake.variables()) as cluster:
        client = type(trial.engine)(trial.engine.binary, shared, {name: value for name, value in cluster.env.items() if name.startswith("LAZYJOIN_")})
        cluster.run("attach", "scans", "iceberg:lake.db.attached")
        table.overwrite(scans(100, 5))
        assert_same(client.read("scans"), scans(0, 50), "an attached table")
        assert_same(client.read("iceberg:lake.db.attached", "--left-where=id > 101"), scans(102, 3), "a table in a catalog")
        client.copy("scans", "iceberg:lake.db.from_cluster", "--partition-by=depot")
        assert_same(trial.lake.catalog.load_table("db.from_cluster").scan().to_arrow(), scans(0, 50), "a table that a cluster wrote")
        for path in home.rglob("*"):
            assert not path.is_file() or SECRET.encode() not in path.read_bytes(), f"{path} has the secret"


def equality_deletes_may_be_far_larger_than_memory(trial):
    """Held all at once, these 60 MB of keys would break the bound of --memory plus 64 MiB."""
    count, name = 600_000, "folder.db.large_deletes"
    trial.spark.sql(f"CREATE TABLE {name} USING iceberg AS SELECT id, repeat(md5(string(id)), 3) AS key FROM range(0, {2 * count}, 25, 1)")
    iceberg, gateway = trial.spark._jvm.org.apache.iceberg, trial.spark.sparkContext._gateway
    table, path = iceberg.spark.Spark3Util.loadIcebergTable(trial.spark._jsparkSession, name), trial.home / "keys"
    keys = trial.spark.sql(f"SELECT repeat(md5(string(id)), 3) AS key FROM range(0, {2 * count}, 2, 1)")
    keys.withMetadata("key", {"parquet.field.id": 2}).write.parquet(str(path))
    path, ids = next(path.glob("*.parquet")), gateway.new_array(gateway.jvm.int, 1)
    ids[0] = 2
    deletes = iceberg.FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(ids).withPath(str(path)).withFileSizeInBytes(path.stat().st_size).withRecordCount(count)
    table.newRowDelta().addDeletes(deletes.build()).commit()
    process = trial.engine.start_copy("warehouse/db/large_deletes", "survivors", "--memory=16MiB", "--threads=1")
    peak = PeakMemory(process.pid)
    assert process.wait() == 0, process.stderr.read()
    assert sorted(pq.read_table(trial.home / "survivors")["id"].to_pylist()) == list(range(25, 2 * count, 50)), "the wrong rows were deleted"
    assert 0 < peak.kib() < (16 + 64) << 10, f"the peak was {peak.kib()} KiB"
    path.unlink()
    trial.engine.refuses("warehouse/db/large_deletes", f"{path.name}` has changed or is gone")


WITHOUT_SPARK = [
    a_random_history_of_pyiceberg,
    every_type_is_read_as_a_column_and_as_a_partition,
    files_from_hive_have_no_ids_and_lack_their_partition_column,
    what_a_filter_rules_out_is_never_opened,
    what_is_not_supported_is_refused_by_name,
    a_catalog_is_configured_as_for_pyiceberg_and_its_secrets_are_never_shown,
    a_cluster_keeps_the_snapshot_that_it_attached_and_needs_no_secret_in_its_client,
]
WITH_SPARK = [equality_deletes_may_be_far_larger_than_memory]
