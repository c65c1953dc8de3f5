"""The cases of `services.rs`, which follow those of `writing.py` and the testbed's `catalog.py`."""
# ruff: noqa: F821

import io
import re
import threading
from collections import Counter
from unittest.mock import patch

import boto3
from moto.s3.models import s3_backends
from moto.server import create_backend_app
from pyiceberg.manifest import DataFile, DataFileContent, ManifestContent, ManifestWriterV2
from pyiceberg.typedef import Record
from werkzeug import Request, Response
from werkzeug.serving import make_server


class Service:
    """A bucket and a catalog. `hook` may answer lazyjoin's requests, which are kept in `seen`."""

    def __init__(self, bucket="services"):
        self.bucket, self.seen, self.hook = bucket, [], lambda request: None
        self.moto, self.lock = create_backend_app("s3"), threading.Lock()
        server = make_server("127.0.0.1", 0, Request.application(self.serve), threaded=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.port}"
        keys = {"aws_access_key_id": "checker", "aws_secret_access_key": "-"}
        self.s3 = boto3.client("s3", region_name="us-east-1", endpoint_url=url, **keys)
        self.s3.create_bucket(Bucket=bucket)
        self.catalog = Catalog(self.s3, bucket, url, "checker")
        self.env = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "-", "HOME": "."}
        self.env |= {"AWS_ENDPOINT_URL": url, "PYICEBERG_CATALOG__LAKE__URI": f"{url}/catalog"}

    def serve(self, request):
        body = request.get_data()
        if "=checker/" not in request.headers.get("Authorization", ""):
            self.seen.append(request)
            if answer := self.hook(request):
                return answer
        if request.path.startswith("/catalog/"):
            status, document = self.catalog.answer(request.path, body, request.method)
            return Response(json.dumps(document), status)
        return self.store(request.environ | {"wsgi.input": io.BytesIO(body)})

    def store(self, environ):
        with self.lock:
            return Response.from_app(self.moto, environ, buffered=True)

    def put(self, key, body):
        if isinstance(body, pa.Table):
            pq.write_table(body, "put.parquet")
            with open("put.parquet", "rb") as file:
                body = file.read()
        self.s3.put_object(Bucket=self.bucket, Key=key, Body=body)
        return len(body)

    def run(self, *words, code=0, says=""):
        self.seen.clear()
        command = [BINARY, *words, "--json", "--threads=2"]
        ran = subprocess.run(command, capture_output=True, text=True, env=self.env, check=False)
        assert ran.returncode == code and says in ran.stdout, ran
        return ran

    def write(self, ids, into, *flags, **expected):
        pq.write_table(pa.table({"id": ids}), "ids.parquet")
        self.run("sql", "FROM 'ids.parquet'", f"--into={into}", *flags, **expected)

    def read(self, table, column="id", *flags):
        self.run("sql", f"FROM '{table}'", "--into=out", "--replace", *flags)
        return sorted(pq.read_table("out")[column].to_pylist())

    def create(self, name):
        schema = pa.schema({"id": pa.int64(), "v": pa.int64()})
        catalog = RestCatalog("lake", **self.catalog.properties)
        catalog.create_table_transaction(f"db.{name}", schema).commit_transaction()
        return self.catalog.table(name)

    def add(self, table, key, *columns):
        """Commits a data file, or with only its ids a file of equality deletes."""
        names = ["id", "v"][: len(columns)]
        fields = [
            pa.field(it, pa.int64(), metadata={"PARQUET:field_id": str(at + 1)})
            for at, it in enumerate(names)
        ]
        deletes = len(columns) == 1
        bound = lambda pick: {1: pick(columns[0]).to_bytes(8, "little")}  # noqa: E731
        file = DataFile.from_args(
            content=DataFileContent.EQUALITY_DELETES if deletes else DataFileContent.DATA,
            file_path=f"s3://{self.bucket}/{key}",
            file_format="PARQUET",
            partition=Record(),
            record_count=len(columns[0]),
            file_size_in_bytes=self.put(key, pa.table(list(columns), pa.schema(fields))),
            equality_ids=[1] if deletes else None,
            null_value_counts={1: 0},
            lower_bounds=bound(min),
            upper_bounds=bound(max),
        )
        file.spec_id, kind = 0, ManifestContent.DELETES if deletes else ManifestContent.DATA
        with (
            patch.object(ManifestWriterV2, "content", lambda _: kind),
            table.transaction() as change,
            change.update_snapshot().fast_append() as append,
        ):
            append.append_data_file(file)


def long_log():
    service, table, last = Service(), "s3://services/t", 1100
    entry = lambda version, kind="json": f"t/_delta_log/{version:020}.{kind}"  # noqa: E731
    write_deltalake("t", pa.table({"id": [0]}))
    DeltaTable("t").create_checkpoint()
    for path in [*glob.glob("t/*.parquet"), entry(0), entry(0, "checkpoint.parquet")]:
        with open(path, "rb") as file:
            service.put(path, checkpoint := file.read())
    by = lambda writer: json.dumps({"commitInfo": writer}).encode() + b"\n"  # noqa: E731
    plain = {f"/services/{entry(version)}" for version in range(2, last + 1) if version != 200}
    for path in plain:
        s3_backends["123456789012"]["aws"].put_object("services", path.split("/", 2)[2], by({}))
    # Moto takes ten times as long for each.
    headers = {"ETag": '"1"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
    service.hook = lambda request: request.path in plain and Response(by({}), headers=headers)
    service.put(entry(1), by({"engineInfo": "lazyjoin", "txnId": "1", "userMetadata": "of-0.1"}))
    service.put(entry(200), by({}))
    service.put(entry(last, "checkpoint.parquet"), checkpoint)

    def oldest_read():
        """The first version that lazyjoin has read or listed."""
        lists = (it.args for it in service.seen if it.args.get("prefix") == "t/_delta_log/")
        names = [it.get("start-after", "0" * 20) for it in lists]
        names += [it.path for it in service.seen if it.path.endswith(".json")]
        return min(int(found[0]) for it in names if (found := re.search(r"\d{20}", it)))

    for hint in ["{", '{"version": 5}', '{"version": 5000}', f'{{"version": {last}}}']:
        service.put("t/_delta_log/_last_checkpoint", hint.encode())
        assert service.read(table) == [0], hint
    assert oldest_read() > 90
    assert service.read(f"{table}@v7") == [0]

    service.write([1], table, "--append", "--job-id=first")
    assert oldest_read() == 0
    service.write([2], table, "--append", "--job-id=second")
    assert oldest_read() > 90
    service.write([3], table, "--append", "--job-id=of-0.1", code=2, says="job_forgotten")
    assert service.read(table) == [0, 1, 2]

    service.put("t/_delta_log/.tmp/1.json", b"{}")
    service.write([4], table, "--append", code=2, says="a lock of its own")
    service.s3.delete_object(Bucket="services", Key="t/_delta_log/.tmp/1.json")
    service.put(entry(200), by({"engineInfo": "Delta-Lake/3.3.0"}))
    service.write([4], table, "--append", "--job-id=third", code=2, says="version 200")


def upserts():
    service, draw, commits = Service(), random.Random(72), 32
    table, model = service.create("t"), {}
    for commit in range(commits):
        # Bounds leave some files out, so that no list is a part of another.
        low = draw.choice([0, 0, 0, 100, 200])
        ids = draw.sample(range(low, low + draw.choice([100, 300, 300])), draw.randrange(5, 60))
        service.add(table, f"t/deletes-{commit}.parquet", ids + ids[:2])
        kept = ids[: len(ids) - 3]
        values = [1000 * commit + it for it in kept]
        service.add(table, f"t/{draw.random()}.parquet", kept, values)
        model = {key: it for key, it in model.items() if key not in ids}
        model |= dict(zip(kept, values, strict=True))
    for memory in ["16MiB", "1GiB"]:
        assert service.read("iceberg:lake.db.t", "v", f"--memory={memory}") == sorted(
            model.values()
        )
    reads = Counter(it.path for it in service.seen if "deletes-" in it.path)
    # The first of them applies to one data file, and the last to nearly all.
    assert max(reads.values()) <= 12 * min(reads.values()), reads


def double_slashes():
    service = Service()
    service.add(service.create("t"), "t/data//0.parquet", [1, 2], [3, 4])
    assert service.read("iceberg:lake.db.t") == [1, 2]

    service.put("plain/0.parquet", pa.table({"id": [5]}))
    service.put("plain//", b"")
    inputs = ["s3://services/plain", "s3://services/plain/**/*.parquet"]
    assert [service.read(it) for it in inputs] == [[5], [5]]
    service.put("plain//1.parquet", pa.table({"id": [6]}))
    for it in inputs:
        service.run("sql", f"FROM '{it}'", code=2, says="`plain//1.parquet` has two slashes")


def conflicts():
    service, left = Service(), [None] * 40

    def hook(request):
        probes = [it for it in service.seen if it.method == "PUT" and "probe" in it.path]
        # Only the first of the probe's two writes is turned down, however often it is sent.
        if request in probes and request.data == b"1" and request.path == probes[0].path and left:
            left.pop()
            return Response("<Error><Code>ConditionalRequestConflict</Code></Error>", 409)
        return None

    service.hook = hook
    service.write([1], "s3://services/t")
    assert len(left) < 40 and service.read("s3://services/t") == [1]


def refusal(message):
    error = {"type": "InvalidInputException", "message": message}
    return Response(json.dumps({"error": error}), 400)


def without_staging(service, request):
    """Answers as Glue does."""
    if request.path.endswith("/namespaces/db"):
        return Response(json.dumps({"properties": {"location": f"s3://{service.bucket}/"}}))
    if not request.path.endswith("/tables"):
        return None
    asked = json.loads(request.data)
    if asked["stage-create"]:
        return refusal("Stage create is not supported")
    if asked.get("location") != f"s3://{service.bucket}/{asked['name']}":
        return refusal("Location information cannot be null")
    return None


def glue():
    service, into = Service(), "iceberg:lake.db.t"
    service.hook = lambda request: without_staging(service, request)
    service.write([1], into, "--dry-run", code=2, says="dry run")
    assert not service.catalog.tables

    service.run("sql", "SELECT 1 // (range - 1) AS other FROM range(3)", f"--into={into}", code=2)
    assert service.catalog.history("t") == []
    for _ in range(2):
        service.write([1, 2], into, "--job-id=night")
    service.write([3], into, code=2, says="exists")
    assert service.catalog.history("t") == ["night"]
    assert service.catalog.table("t").scan().to_arrow().sort_by("id").to_pydict() == {"id": [1, 2]}

    def rival_first(request):
        if b"add-snapshot" in request.data and not service.catalog.history("raced"):
            service.catalog.table("raced").append(pa.table({"id": [9]}))
        return without_staging(service, request)

    service.hook = rival_first
    service.write([1], "iceberg:lake.db.raced", code=1, says="neither --append nor --replace")
    assert service.read("iceberg:lake.db.raced") == [9]
    for ids in [1], [2]:
        service.write(ids, "iceberg:lake.db.refreshed", "--refresh")
    assert service.read("iceberg:lake.db.refreshed") == [2]
    assert len(service.catalog.table("refreshed").schemas()) == 1


def placeholders():
    service, into = Service(), "iceberg:lake.db.t"
    failing = "SELECT 1 // (range - 1) AS id FROM range(3)"

    def rival_first(request):
        if b"add-snapshot" in request.data and rivals:
            service.write(rivals.pop(), into, "--append")
        return without_staging(service, request)

    service.hook, rivals = rival_first, [[7]]
    service.run("sql", failing, f"--into={into}", code=2)
    service.run("sql", f"FROM '{into}'", "--into=out", code=2, says="no such Iceberg table")

    # Both take the placeholder for a free name, and the rival keeps its columns.
    other = ["sql", "SELECT 1 AS other", f"--into={into}", "--append"]
    service.run(*other, code=1, says="other columns")
    assert service.catalog.table("t").scan().to_arrow().to_pydict() == {"id": [7]}
    assert "lazyjoin.created-by" not in service.catalog.table("t").properties

    into, rivals = "iceberg:lake.db.alike", [[7]]
    service.write([8], into, "--append")
    assert service.read(into) == [7, 8]


def s3_tables():
    service, into, refused = Service("own--table-s3"), "iceberg:lake.db.t", []

    def hook(request):
        if {"list-type", "delete"} & request.args.keys() or request.method == "DELETE":
            refused.append(request)
            return Response("<Error><Code>MethodNotAllowed</Code></Error>", 405)
        if loses_files and request.method == "HEAD" and request.path.endswith(".parquet"):
            service.s3.delete_object(Bucket=service.bucket, Key=request.path.split("/", 2)[2])
        return without_staging(service, request)

    service.hook, loses_files = hook, False
    service.write([1, 2], into, "--partition-by=id")
    service.write([3], into, "--append")
    service.run("sql", f"SELECT max(id) + 1 AS id FROM '{into}'", f"--into={into}", "--append")
    assert service.read(into) == [1, 2, 3, 4]
    service.write([5], into, "--replace")
    service.write([6], into, "--refresh", "--replace", code=2, says="use --replace")
    loses_files = True
    service.write([7], into, "--append", code=1)
    loses_files = False
    assert service.read(into) == [5] and not refused, refused
