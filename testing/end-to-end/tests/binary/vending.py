"""The cases of `vending.rs`, which follow those of `services.py`."""
# ruff: noqa: F821

import sys
import time

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

# Every key, secret and token that the catalog hands out has this in it.
MARK = "HUSH"


class Vending(Service):
    """The catalog hands out credentials for one table at a time, and the bucket takes no others.

    It names `localhost` as their endpoint, where the process's own is 127.0.0.1. `trespasses` has
    each request that took them to another folder or endpoint.
    """

    def __init__(self):
        super().__init__()
        self.granted, self.trespasses, self.own_methods = {}, [], set()
        self.life, self.states_expiry, self.in_config, self.refusal = 3600, True, False, None
        self.extra, self.pause, self.hook = {}, lambda request: None, self.guard
        self.endpoint = self.env["AWS_ENDPOINT_URL"].replace("127.0.0.1", "localhost")
        self.env |= {"AWS_METADATA_ENDPOINT": self.endpoint, "LAZYJOIN_LOG": "debug"}

    def guard(self, request):
        if request.path.startswith("/latest/"):
            # Outside a cloud, nothing answers at the address of the machine's role.
            time.sleep(60)
        elif request.path.startswith("/catalog/"):
            wants = request.headers.get("X-Iceberg-Access-Delegation") == "vended-credentials"
            if wants and self.refusal:
                return self.refusal
            return self.answer(request, wants)
        answer = self.check(request)
        return answer or self.pause(request)

    def answer(self, request, wants_credentials):
        status, table = self.catalog.answer(request.path, request.data)
        if (
            request.path.endswith("/tables")
            and not (asked := json.loads(request.data))["stage-create"]
        ):
            self.keep(asked["name"], table)
        if status == 200 and wants_credentials:
            key, ends = f"{MARK}{random.getrandbits(64)}", time.time() + self.life
            self.granted[key] = table["metadata"]["location"].split("/", 3)[3] + "/", ends
            keys = {"s3.access-key-id": key, "s3.secret-access-key": f"{key}-secret"}
            keys |= {"s3.session-token": f"{key}-token"}
            if self.states_expiry:
                keys["s3.session-token-expires-at-ms"] = str(int(ends * 1000))
            table["config"] = {"s3.endpoint": self.endpoint} | (keys if self.in_config else {})
            if not self.in_config:
                table["storage-credentials"] = [{"prefix": "s3://services", "config": keys}]
            table |= self.extra
        return Response(json.dumps(table), status)

    def check(self, request):
        key, token = signer(request), request.headers.get("x-amz-security-token")

        def error(status, code):
            """As Amazon's do, it repeats the token."""
            text = f"<Code>{code}</Code><Message>No.</Message><Token-0>{token}</Token-0>"
            return Response(f"<Error>{text}</Error>", status)

        if key not in self.granted:
            return None if request.method in self.own_methods else error(403, "InvalidAccessKeyId")
        folder, ends = self.granted[key]
        names = [request.path.removeprefix("/services/")]
        if "list-type" in request.args:
            names = [request.args.get("prefix", "")]
        elif "delete" in request.args:
            names = re.findall("<Key>(.*?)</Key>", request.data.decode())
        if not all(it.startswith(folder) for it in names) or "localhost" not in request.host:
            self.trespasses.append(request)
            return error(403, "AccessDenied")
        if token != f"{key}-token" or not is_signed_with(request, f"{key}-secret"):
            return error(403, "SignatureDoesNotMatch")
        return error(400, "ExpiredToken") if time.time() > ends else None

    def revoke(self):
        self.granted |= {key: (folder, 0) for key, (folder, _) in list(self.granted.items())}

    def run(self, *words, **expected):
        ran = super().run(*words, "--stall-timeout=30s", **expected)
        assert MARK not in ran.stdout + ran.stderr and not self.trespasses, (ran, self.trespasses)

    def fill(self, *names):
        for name in names:
            table = self.create(name)
            for at in range(3):
                self.add(table, f"{name}/data/{at}.parquet", [at], [10 * at])

    def ids(self, name):
        return sorted(self.catalog.table(name).scan().to_arrow()["id"].to_pylist())


def signer(request):
    return request.headers["Authorization"].split("Credential=")[1].split("/")[0]


def is_signed_with(request, secret):
    fields = dict(re.findall(r"(\w+)=([^, ]+)", request.headers["Authorization"]))
    headers = {it: request.headers[it] for it in fields["SignedHeaders"].split(";")}
    url = f"http://{request.host}{request.environ['RAW_URI'].split('?')[0]}"
    signed = AWSRequest(request.method, url, headers, params=request.args.to_dict())
    signed.context["timestamp"] = headers["x-amz-date"]
    auth = S3SigV4Auth(Credentials(signer(request), secret), "s3", "us-east-1")
    text = auth.string_to_sign(signed, auth.canonical_request(signed))
    return auth.signature(text, signed) == fields["Signature"]


JOIN = ["join", "iceberg:lake.db.a", "iceberg:lake.db.ab", "--on=id", "--how=semi"]


def reads_and_writes():
    service, into = Vending(), "--into=iceberg:lake.db.out"
    service.fill("a", "ab")
    service.add(service.catalog.table("a"), "a/data/deletes.parquet", [1])
    service.run(*JOIN, into, "--dry-run", code=2, says="dry run")
    assert "out" not in service.catalog.tables
    service.run(*JOIN, into)
    assert service.ids("out") == [0, 2]

    service.in_config = True
    service.run(*JOIN, into, "--append", "--dry-run")
    service.run(*JOIN, into, "--append")
    assert service.ids("out") == [0, 0, 2, 2]
    keys = service.s3.list_objects_v2(Bucket="services", Prefix="out/")["Contents"]
    assert not [it for it in keys if "_staging" in it["Key"]], keys

    del service.env["AWS_ACCESS_KEY_ID"], service.env["AWS_SECRET_ACCESS_KEY"]
    service.run(*JOIN, "--into=iceberg:lake.db.fresh", "--refresh")
    service.add(service.catalog.table("a"), "a/data/more.parquet", [1], [11])
    service.run(*JOIN, "--into=iceberg:lake.db.fresh", "--refresh")
    assert service.ids("fresh") == [0, 1, 2]


def expiries():
    service, ids = Vending(), [random.getrandbits(63) for _ in range(1_500_000)]
    service.fill("a")

    def outlast(request):
        """The credentials that begin an upload in parts have expired before its first part."""
        if "uploads" in request.args:
            beginners.add(signer(request))
            time.sleep(max(service.granted[signer(request)][1] - time.time(), 0))
        elif "uploadId" in request.args:
            part_signers.add(signer(request))

    service.life, service.pause, beginners, part_signers = 4, outlast, set(), set()
    service.write(ids, "iceberg:lake.db.t", "--memory=128MiB")
    assert beginners and part_signers, "it is uploaded in parts"
    assert service.ids("t") == sorted(ids)

    def revoke(request):
        """Each file's first read ends all credentials without notice, and the catalog fails once."""
        if request.path not in read:
            read.add(request.path)
            service.revoke()
            outages.append(Response("{}", 503))

    def answer(request, wants_credentials):
        if wants_credentials and outages and len(read) == 3:
            return outages.clear() or Response("{}", 503)
        return Vending.answer(service, request, wants_credentials)

    read, outages = set(), []
    service.life, service.states_expiry = 3600, False
    service.pause, service.answer = revoke, answer
    assert service.read("iceberg:lake.db.a") == [0, 1, 2]


def own_credentials_come_first():
    service, into = Vending(), "--into=iceberg:lake.db.out"
    service.fill("a", "ab")
    service.own_methods = {"GET", "HEAD", "PUT", "POST", "DELETE"}
    service.run(*JOIN, into)
    assert not service.granted and service.ids("out") == [0, 1, 2]

    service.own_methods = {"GET", "HEAD"}
    service.run(*JOIN, into, "--append")
    assert {folder for folder, _ in service.granted.values()} == {"out/"}
    assert service.ids("out") == [0, 0, 1, 1, 2, 2]


def refusals():
    service = Vending()
    service.fill("a")
    service.put("plain/0.parquet", pa.table({"id": [5]}))
    read = ["sql", "FROM 'iceberg:lake.db.a'"]
    words = ["join", "iceberg:lake.db.a", "s3://services/plain", "--on=id", "--into=out"]
    service.run(*words, code=2, says="InvalidAccessKeyId")

    inside = ["--into=s3://services/a/data/inner", "--format=iceberg"]
    service.run(*read, *inside, code=2)
    assert not [it for it in service.seen if it.method == "PUT"]

    service.extra = {"storage-credentials": []}
    service.run(*read, code=2, says="hands out no credentials")
    service.extra = {"read-restrictions": {"required-row-filter": False}}
    service.run(*read, code=2, says="read-restrictions")
    service.extra, service.refusal = {}, refusal("it has no role to assume")
    service.run(*read, code=2, says="it has no role to assume")
    service.write([1], "iceberg:lake.db.new", code=2, says="InvalidAccessKeyId")
    assert "new" not in service.catalog.tables

    # A file that the table names outside its own folders does not get its credentials.
    service.refusal = None
    service.add(service.catalog.table("a"), "plain/1.parquet", [7], [7])
    service.run(*read, code=2)


def twins():
    """Two catalogs have tables at one location, each on its own server."""
    first, second = Vending(), Vending()
    first.fill("a")
    second.fill("a")
    first.env["PYICEBERG_CATALOG__POND__URI"] = second.env["PYICEBERG_CATALOG__LAKE__URI"]
    words = ["sql", "FROM 'iceberg:lake.db.a'", "--into=iceberg:pond.db.a", "--append"]
    first.run(*words, code=2, says="different servers")
    assert second.ids("a") == [0, 1, 2] and not second.trespasses


def new_twin():
    """The table on the second server is made only after the first one's credentials have served."""
    first, second = Vending(), Vending()
    first.fill("a")
    first.env["PYICEBERG_CATALOG__POND__URI"] = second.env["PYICEBERG_CATALOG__LAKE__URI"]
    words = ["sql", "FROM 'iceberg:lake.db.a'", "--into=iceberg:pond.db.a"]
    first.run(*words, code=2, says="different servers")
    assert not [it for it in first.seen if it.method == "PUT" and signer(it) in first.granted]


def store_error(status, code):
    return Response(f"<Error><Code>{code}</Code><Message>No.</Message></Error>", status)


def two_servers():
    """The process's own credentials can write to a bucket of that name on the wrong server."""
    service, other, into = Service(), Service(), "iceberg:lake.db.out"
    setting = "PYICEBERG_CATALOG__LAKE__S3__ENDPOINT"
    service.env[setting] = other.env["AWS_ENDPOINT_URL"]
    for answer in [(404, "NoSuchKey"), (403, "InvalidAccessKeyId")]:
        other.hook = lambda request, answer=answer: store_error(*answer)
        service.write([1], into, code=2, says="another server")
        assert not service.catalog.tables
        assert not service.s3.list_objects_v2(Bucket="services")["KeyCount"]

    # It is the same server by another address, and then by one that only the catalog can reach.
    service.env[setting] = service.env["AWS_ENDPOINT_URL"].replace("127.0.0.1", "localhost")
    service.write([1], into)
    service.env[setting] = "http://127.0.0.1:1"
    service.write([2], into, "--append")
    service.env[setting] = "no address"
    service.write([3], into, "--append")
    assert service.read(into) == [1, 2, 3]

    # The catalog names the other server with each table.
    def answer(path, body, plain=service.catalog.answer):
        status, table = plain(path, body)
        return status, table | {"config": {"s3.endpoint": other.env["AWS_ENDPOINT_URL"]}}

    del service.env[setting]
    service.catalog.answer = answer
    for table in [into, "iceberg:lake.db.new"]:
        service.write([4], table, "--append", code=2, says="another server")


def lacking(*endings):
    return lambda request: request.path.endswith(endings) and store_error(404, "NoSuchKey")


def unnamed_server():
    """The catalog names no endpoint, and its metadata files are not on the server that is written."""
    service, into = Service(), "iceberg:lake.db.new"
    service.create("old")
    apart = lacking(".metadata.json", "/staged")
    service.hook = lambda request: apart(request) or without_staging(service, request)
    for name in ["old", "placeholder"]:
        service.write([1], f"iceberg:lake.db.{name}", "--append", code=2, says="another server")
        assert service.catalog.history(name) == []

    # A staged table shows it only by its commit. On the catalog's server, the job's files are missing.
    pq.write_table(pa.table({"id": [1]}), "ids.parquet")
    words = ["sql", "FROM 'ids.parquet'", f"--into={into}", "--job-id=night"]
    for service.hook in [apart, apart, lacking(".avro")]:
        service.run(*words, "--stall-timeout=5s", code=3, says="another server")
        assert service.catalog.history("new") == ["night"]

    # The files have been copied.
    service.hook = lambda request: None
    service.run(*words)
    assert service.read(into) == [1]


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

    # The own credentials reach another server, but may not write there.
    service = Vending()
    service.own_methods, apart = {"GET", "HEAD"}, lacking(".metadata.json", "/staged")
    service.pause = lambda request: signer(request) == "dummy" and apart(request)
    service.write([5], into)
    assert service.ids("t") == [5]


def shared_data_path():
    """The input's credentials may only read."""
    service = Vending()
    service.fill("a")
    for table in [service.catalog.table("a"), service.create("out")]:
        with table.transaction() as change:
            change.set_properties({"write.data.path": "s3://services/data"})
    service.add(service.catalog.table("a"), "data/7.parquet", [7], [7])

    def check(request):
        folder, _ = service.granted.get(signer(request), (None, 0))
        is_allowed = folder == "out/" or folder == "a/" and request.method in ("GET", "HEAD")
        return None if is_allowed else store_error(403, "AccessDenied")

    service.check = check
    service.run("sql", "FROM 'iceberg:lake.db.a'", "--into=iceberg:lake.db.out", "--append")
    assert service.ids("out") == [0, 1, 2, 7]


def needless_catalog():
    """The own credentials do, but may not list the bucket's top. The catalog is down once it has shown the input."""
    service = Vending()
    service.fill("a")
    service.put("mine/plain/0.parquet", pa.table({"id": [1]}))

    def hook(request):
        if request.args.get("snapshots") == "refs":
            return Response("{}", 503)
        if not request.args.get("prefix", "mine/").startswith("mine/"):
            return store_error(403, "AccessDenied")
        return None

    service.hook = hook
    words = ["join", "iceberg:lake.db.a", "s3://services/mine/plain", "--on=id"]
    service.run(*words, "--into=s3://services/mine/out")
    assert not [it for it in service.seen if "snapshots" in it.args]
    assert service.read("s3://services/mine/out") == [1]


def public_bucket():
    service = Vending()
    service.fill("a")
    del service.env["AWS_ACCESS_KEY_ID"], service.env["AWS_SECRET_ACCESS_KEY"]
    service.env["AWS_SKIP_SIGNATURE"], service.check = "true", lambda request: None
    for it in service.s3.list_objects_v2(Bucket="services")["Contents"]:
        service.s3.put_object_acl(Bucket="services", Key=it["Key"], ACL="public-read")
    assert service.read("iceberg:lake.db.a") == [0, 1, 2]
    assert not service.granted and not [it for it in service.seen if "/latest/" in it.path]


def outage_with_no_credentials():
    """The search for the machine's role takes longer than the stall timeout."""
    service, outages = Vending(), [Response("{}", 503)]
    service.fill("a")
    del service.env["AWS_ACCESS_KEY_ID"], service.env["AWS_SECRET_ACCESS_KEY"]

    def hook(request):
        return outages.pop() if outages and "snapshots" in request.args else service.guard(request)

    service.hook = hook
    assert service.read("iceberg:lake.db.a") == [0, 1, 2] and not outages


def serve_cluster():
    """Holds the uploads of results until `sys.vending.go_on` is set."""
    service = sys.vending = Vending()
    service.fill("a", "ab")
    service.is_holding, service.go_on = threading.Event(), threading.Event()

    def hold(request):
        if request.method == "PUT" and request.data.startswith(b"PAR1"):
            service.is_holding.set()
            service.go_on.wait(120)

    service.pause = hold
    with open("env.json", "w") as file:
        json.dump(list(service.env.items()), file)
