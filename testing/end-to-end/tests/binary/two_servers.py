"""The cases of `two_servers.rs`, which follow those of `services.py`."""
# ruff: noqa: F821

import sys

PROBE = "lazyjoin_probe"


class Server(Service):
    """Moto has one set of buckets, so each server keeps `services` under a name of its own."""

    def __init__(self):
        self.own = f"services-{random.getrandbits(64)}"
        super().__init__()
        self.url, self.stated = self.env["AWS_ENDPOINT_URL"], {}

    def serve(self, request):
        """pyiceberg would go to the endpoint that is `stated`, so only lazyjoin is told of it."""
        answer = super().serve(request)
        if request.path.startswith("/catalog/") and "Authorization" not in request.headers:
            answer.data = json.dumps(json.loads(answer.data) | {"config": self.stated})
        return answer

    def store(self, environ):
        moved = {
            it: environ[it].replace("/services", f"/{self.own}", 1)
            for it in ["PATH_INFO", "RAW_URI"]
        }
        return super().store(environ | moved)

    def ids(self, name):
        return sorted(self.catalog.table(name).scan().to_arrow()["id"].to_pylist())

    def objects(self):
        return {it["Key"] for it in self.s3.list_objects_v2(Bucket="services").get("Contents", [])}

    def fill(self, name, ids):
        self.add(self.create(name), f"{name}/data/0.parquet", ids, ids)


def store_error(status, code):
    return Response(f"<Error><Code>{code}</Code><Message>No.</Message></Error>", status)


def forbidden():
    return Response(json.dumps({"error": {"type": "ForbiddenException"}}), 403)


def forbid_probes(request):
    return PROBE.encode() in request.data and forbidden()


def dev_and_prod(warehouse="s3://services"):
    """Both have a table `t`, with a file of the same name and size. No variable names a server."""
    dev, prod = Server(), Server()
    dev.fill("t", [1, 2])
    prod.fill("t", [2, 3])
    del dev.env["AWS_ENDPOINT_URL"]
    for name, it in [("DEV", dev), ("PROD", prod)]:
        settings = {"URI": f"{it.url}/catalog", "WAREHOUSE": warehouse, "S3__ENDPOINT": it.url}
        settings |= {"S3__ACCESS_KEY_ID": name, "S3__SECRET_ACCESS_KEY": "-"}
        dev.env |= {f"PYICEBERG_CATALOG__{name}__{key}": value for key, value in settings.items()}
        it.hook = lambda request, name=name: (
            request.path.startswith("/services")
            and f"={name}/" not in request.headers["Authorization"]
            and store_error(403, "InvalidAccessKeyId")
        )
    return dev, prod


def two_catalogs():
    for warehouse in ["s3://services", "main"]:
        dev, prod = dev_and_prod(warehouse)
        before = dev.objects()
        prod.add(prod.catalog.table("t"), "t/data/deletes.parquet", [2])
        assert dev.read("iceberg:prod.db.t") == [3]
        dev.run(
            "sql",
            "FROM 'iceberg:dev.db.t' JOIN (SELECT id + 1 AS id FROM 'iceberg:dev.db.t' GROUP BY id) USING (id)",
            "--into=iceberg:prod.db.new",
        )
        dev.run("sql", "INSERT INTO 'iceberg:prod.db.t' FROM 'iceberg:dev.db.t'")
        dev.run("sql", "DELETE FROM 'iceberg:prod.db.t' WHERE id = 1")
        assert prod.ids("new") == [2] and dev.read("iceberg:prod.db.t") == [2, 3]
        assert dev.objects() == before and not [it for it in prod.objects() if "_staging" in it]
    dev.run(
        "sql",
        "FROM 's3://services/t/data/0.parquet'",
        "--into=s3://services/plain",
        code=2,
        says="`dev` or of `prod`",
    )

    # The record of a refresh outlasts the name by which its catalog was known.
    prod.fill("big", list(range(5000)))
    join = ["join", "iceberg:prod.db.big", "iceberg:dev.db.t", "--on=id", "--how=anti", "--refresh"]
    dev.run(*join, "--into=iceberg:prod.db.fresh")
    dev.env |= {key.replace("__PROD__", "__LIVE__"): it for key, it in dev.env.items()}
    dev.add(dev.catalog.table("t"), "t/data/1.parquet", [7], [7])
    dev.run(*join, "--into=iceberg:live.db.fresh", says='"incremental"')
    assert prod.ids("fresh") == [it for it in range(5000) if it not in (1, 2, 7)]


def misdirected():
    right, wrong = Server(), Server()
    right.fill("full", [1])
    right.create("empty")
    right.env["AWS_ENDPOINT_URL"] = wrong.url
    return right, wrong


def assert_all_refused(right, wrong, names=("new", "empty", "full")):
    before = wrong.objects()
    for name in names:
        for mode in ["--append", "--replace"]:
            right.write(
                [5],
                f"iceberg:lake.db.{name}",
                mode,
                "--stall-timeout=20s",
                code=2,
                says="another server",
            )
    assert wrong.objects() == before and PROBE not in right.catalog.tables
    assert [right.catalog.history(it) for it in ["new", "empty", "full"]] == [[], [], [""]]


def wrong_server():
    right, wrong = misdirected()
    for stated in [{}, {"s3.endpoint": right.url}]:
        right.stated = stated
        assert_all_refused(right, wrong)
        assert "new" not in right.catalog.tables
    right.write(
        [5], "iceberg:lake.db.full", "--replace", "--dry-run", code=2, says="another server"
    )
    right.hook = lambda request: without_staging(right, request)
    assert_all_refused(right, wrong, ["new"])


def blind_credentials():
    right, wrong = misdirected()
    wrong.hook = lambda it: it.method in ("GET", "HEAD") and store_error(403, "AccessDenied")
    assert_all_refused(right, wrong)


def copy_bucket(source, target):
    for key in source.objects():
        target.put(key, source.s3.get_object(Bucket="services", Key=key)["Body"].read())


def copied():
    right, wrong = misdirected()
    copy_bucket(right, wrong)
    return right, wrong


def copied_bucket():
    right, wrong = copied()
    for stated in [{}, {"s3.endpoint": right.url}]:
        right.stated = stated
        assert_all_refused(right, wrong)


def copy_with_no_probe():
    right, wrong = copied()
    for answer in [forbidden, lambda: Response("{}", 500)]:
        right.hook = lambda it, answer=answer: PROBE.encode() in it.data and answer()
        assert_all_refused(right, wrong, ["empty", "full"])
    right.hook = forbid_probes
    copy_bucket(right, wrong)
    wrong.hook = hide_what_is_missing(wrong)
    assert_all_refused(right, wrong, ["full"])
    assert not right.catalog.table("full").properties

    right.hook = lambda it: forbid_probes(it) or (b"set-properties" in it.data and forbidden())
    wrong.hook = lambda request: None
    assert_all_refused(right, wrong, ["full"])


def hide_what_is_missing(server):
    """As S3 answers those who may not list."""

    def hook(request):
        is_missing = request.path.removeprefix("/services/") not in server.objects()
        return request.method in ("GET", "HEAD") and is_missing and store_error(403, "AccessDenied")

    return hook


def new_table_with_no_probe():
    server, into = Server(), "--into=iceberg:lake.db.new"
    server.hook = forbid_probes
    server.run("sql", "SELECT (i || 'x')::BIGINT AS id FROM range(3) t(i)", into, code=2)
    assert not server.catalog.tables
    server.run("sql", "SELECT i AS id FROM range(3) t(i)", into)
    assert server.ids("new") == [0, 1, 2] and not server.catalog.table("new").properties

    right, wrong = copied()
    right.hook = forbid_probes
    right.write([5], "iceberg:lake.db.new", "--stall-timeout=20s", code=2, says="another server")
    assert right.catalog.history("new") == []


def copy_of_a_probe():
    right, wrong = Server(), Server()
    right.hook = lambda it: it.method == "DELETE" and PROBE in it.path and forbidden()
    right.write([1], "iceberg:lake.db.first")
    copy_bucket(right, wrong)
    right.env["AWS_ENDPOINT_URL"] = wrong.url
    right.write([5], "iceberg:lake.db.new", "--stall-timeout=20s", code=2, says="another server")
    assert "new" not in right.catalog.tables

    # A job that was killed has left it, and this one may drop it.
    right.hook = lambda request: None
    right.write([5], "iceberg:lake.db.new", "--stall-timeout=20s", code=2, says="another server")
    assert set(right.catalog.tables) == {"first"}


def probe_on_the_catalogs_disk():
    server = Server()
    server.fill("t", [1])
    save = server.catalog.save

    def save_probe_apart(name, metadata):
        save(name, metadata)
        if name == PROBE:
            server.catalog.tables[name] = os.path.abspath("absent/0.metadata.json"), metadata

    server.catalog.save = save_probe_apart
    server.write([2], "iceberg:lake.db.t", "--append")
    assert server.ids("t") == [1, 2] and PROBE not in server.catalog.tables


def probe_amid_a_drop():
    def purge_first(request):
        if PROBE in request.path and request.path.endswith(".json") and not purged:
            purged.append(request.path)
        return request.path in purged and store_error(404, "NoSuchKey")

    server, purged = Server(), []
    server.fill("t", [1])
    server.hook = purge_first
    server.write([2], "iceberg:lake.db.t", "--append")
    assert purged and server.ids("t") == [1, 2] and PROBE not in server.catalog.tables


def probe_that_fails():
    server = Server()
    server.fill("t", [1])
    for status in [500, 429, 404, 409]:
        server.hook = lambda it, status=status: PROBE.encode() in it.data and Response("{}", status)
        server.write([status], "iceberg:lake.db.t", "--append", "--stall-timeout=20s")
    assert server.ids("t") == [1, 404, 409, 429, 500] and not server.catalog.table("t").properties


def commit_with_files_elsewhere():
    server, into = Server(), "iceberg:lake.db.new"
    server.stated = {"s3.endpoint": server.url}
    pq.write_table(pa.table({"id": [1]}), "ids.parquet")
    words = ["sql", "FROM 'ids.parquet'", f"--into={into}", "--job-id=night"]
    for lacked in [".metadata.json", ".avro"]:
        server.hook = lambda it, end=lacked: it.path.endswith(end) and store_error(404, "NoSuchKey")
        server.run(*words, "--stall-timeout=20s", code=3, says="another server")
        assert server.catalog.history("new") == ["night"]

    # The files have been copied.
    server.hook = lambda request: None
    server.run(*words)
    assert server.ids("new") == [1]


def right_server():
    server, other = Server(), Server()
    addresses = [
        server.url + "/",
        server.url.replace("127.0.0.1", "localhost"),
        other.url,
        "no address",
        None,
    ]
    for at, address in enumerate(addresses):
        server.stated = {"s3.endpoint": address} if address else {}
        server.write([1], f"iceberg:lake.db.t{at}", "--dry-run")
        assert not [it for it in server.seen if PROBE.encode() in it.data]
        for ids in [1], [2]:
            server.write(ids, f"iceberg:lake.db.t{at}", "--append")
            probes = [
                it
                for it in server.seen
                if it.path.endswith("/tables") and PROBE.encode() in it.data
            ]
            assert len(probes) <= (at > 0)
        assert server.ids(f"t{at}") == [1, 2]
    assert not other.seen and PROBE not in server.catalog.tables
    assert not [it for it in server.objects() if PROBE in it]


def troubled_probes():
    server = Server()
    server.hook = forbid_probes
    server.stated = {"s3.endpoint": "http://127.0.0.1:1"}
    for ids in [1], [2]:
        server.write(ids, "iceberg:lake.db.a", "--append")

    server.hook = lambda it: it.method == "DELETE" and PROBE in it.path and forbidden()
    for name in "bc":
        server.write([1], f"iceberg:lake.db.{name}")
    assert set(server.catalog.tables) == {"a", "b", "c", PROBE}

    server.s3.delete_object(Bucket="services", Key=server.catalog.tables[PROBE][0].split("/", 3)[3])
    server.write([1], "iceberg:lake.db.f")

    def rival_first(request):
        if PROBE in request.path and request.path.endswith(".json") and not deleted:
            deleted.append(request.path)
            del server.catalog.tables[PROBE]
        return request.path in deleted and store_error(404, "NoSuchKey")

    server.hook, deleted = rival_first, []
    server.write([1], "iceberg:lake.db.d")
    assert deleted and PROBE not in server.catalog.tables

    server.fill(PROBE, [9])
    server.write([1], "iceberg:lake.db.e")
    assert [server.ids(it) for it in [*"abcde", PROBE]] == [[1, 2], [1], [1], [1], [1], [9]]


def metadata_files_that_prove_nothing():
    service, into = Service(), "iceberg:lake.db.t"
    service.hook = lambda it: (
        it.path.endswith(".metadata.json") and store_error(403, "AccessDenied")
    )
    for ids in [1], [2]:
        service.write(ids, into, "--append")

    def commit_and_clean(request):
        if request.path.endswith(".metadata.json") and not deleted:
            service.catalog.table("t").append(pa.table({"id": [3]}))
            deleted.append(request.path)
        return request.path in deleted and store_error(404, "NoSuchKey")

    service.hook, deleted = commit_and_clean, []
    service.write([4], into, "--append")
    assert deleted and service.read(into) == [1, 2, 3, 4]


def serve_moving_catalog():
    old, new = Server(), Server()
    old.fill("t", [1])

    def move():
        copy_bucket(old, new)
        old.catalog.s3 = new.s3

    sys.catalog, sys.move = old.catalog, move
    with open("env.json", "w") as file:
        json.dump(list(old.env.items()), file)


def serve_cluster():
    dev, _ = sys.servers = dev_and_prod()
    with open("env.json", "w") as file:
        json.dump(list(dev.env.items()), file)
