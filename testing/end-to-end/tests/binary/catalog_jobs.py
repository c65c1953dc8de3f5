"""The cases of `catalog_jobs.rs`, which follow those of `services.py`."""
# ruff: noqa: F821

import sys

SECRET = "HUSH-7f3a"


class Filled(Service):
    """Its tables `a` and `b` have the ids from 0 to 2."""

    def __init__(self):
        super().__init__()
        for name in "ab":
            table = self.create(name)
            for at in range(3):
                self.add(table, f"{name}/data/{at}.parquet", [at], [10 * at])

    def ids(self, name):
        return sorted(self.catalog.table(name).scan().to_arrow()["id"].to_pylist())


def public_bucket():
    service = Filled()
    del service.env["AWS_ACCESS_KEY_ID"], service.env["AWS_SECRET_ACCESS_KEY"]
    service.env["AWS_SKIP_SIGNATURE"] = "true"
    # A search for the machine's role would come here.
    service.env["AWS_METADATA_ENDPOINT"] = service.env["AWS_ENDPOINT_URL"]
    for it in service.s3.list_objects_v2(Bucket="services")["Contents"]:
        service.s3.put_object_acl(Bucket="services", Key=it["Key"], ACL="public-read")
    assert service.read("iceberg:lake.db.a") == [0, 1, 2]
    assert not [it for it in service.seen if "/latest/" in it.path or "Authorization" in it.headers]


def shared_data_path():
    service, into = Filled(), "--into=iceberg:lake.db.out"
    for table in [service.catalog.table("a"), service.create("out")]:
        with table.transaction() as change:
            change.set_properties({"write.data.path": "s3://services/data"})
    service.add(service.catalog.table("a"), "data/7.parquet", [7], [7])
    service.run("sql", "FROM 'iceberg:lake.db.a'", into, "--append")
    assert service.ids("out") == [0, 1, 2, 7]

    service.run("sql", "INSERT INTO 'iceberg:lake.db.a' VALUES (8, 8)")
    service.run("sql", "FROM 'iceberg:lake.db.a' WHERE id > 2", into, "--replace")
    service.run("sql", "DELETE FROM 'iceberg:lake.db.out' WHERE id = 7")
    assert service.ids("a") == [0, 1, 2, 7, 8] and service.ids("out") == [8]
    files = [it.file.file_path for it in service.catalog.table("out").scan().plan_files()]
    assert all(it.startswith("s3://services/data/") for it in files), files


def guarded():
    """The catalog and the bucket take only the secrets in the catalog's settings."""
    service = Filled()
    settings = {"TOKEN": SECRET, "S3__ACCESS_KEY_ID": "own", "S3__SECRET_ACCESS_KEY": SECRET}
    settings["S3__SESSION_TOKEN"] = SECRET
    service.env |= {f"PYICEBERG_CATALOG__LAKE__{key}": it for key, it in settings.items()}

    def guard(request):
        header = "Authorization" if request.path.startswith("/catalog/") else "x-amz-security-token"
        return SECRET not in request.headers.get(header, "") and Response("", 403)

    service.hook = service.guard = guard
    return service


def echoed_secrets():
    service = guarded()
    text = (
        f"<Error><Code>InvalidToken</Code><Message>No.</Message><Token-0>{SECRET}</Token-0></Error>"
    )
    error = {"error": {"type": "NotAuthorizedException", "message": f"{SECRET} is not valid"}}
    for path, answer in [("/services/", (text, 400)), ("/catalog/", (json.dumps(error), 401))]:
        service.hook = lambda it, path=path, answer=answer: (
            it.path.startswith(path) and Response(*answer)
        )
        ran = service.run("sql", "FROM 'iceberg:lake.db.a'", "--stall-timeout=20s", code=2)
        assert SECRET not in ran.stdout + ran.stderr, ran


def serve_cluster():
    """Holds the uploads of results until `sys.guarded.go_on` is set."""
    service = sys.guarded = guarded()
    service.is_holding, service.go_on = threading.Event(), threading.Event()

    def hold(request):
        if request.method == "PUT" and request.data.startswith(b"PAR1"):
            service.is_holding.set()
            service.go_on.wait(120)
        return service.guard(request)

    service.hook = hold
    with open("env.json", "w") as file:
        json.dump(list(service.env.items()), file)
