"""The cases of `atomic_renames.rs`, which follow those of `writing.py` and use its functions."""
# ruff: noqa: F821

import hashlib
import re
import threading
from urllib.parse import unquote

from werkzeug import Request, Response
from werkzeug.serving import make_server

SECOND_VERSION = re.compile(r"/(0{19}1|v2\.metadata)\.json$")
TIME = "Fri, 01 Jan 2027 00:00:00 GMT"


class Store:
    """One bucket, in as much of the three stores' dialects as a small join needs."""

    def __init__(self, url, renames):
        self.url, self.renames, self.is_azure = url, renames, url.startswith("az:")
        self.objects, self.successor, self.renamed, self.lock = {}, None, [], threading.Lock()
        self.throttled_renames = 0
        server = make_server("127.0.0.1", 0, self.serve, threaded=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoints = ["AWS_ENDPOINT_URL", "STORAGE_EMULATOR_HOST", "AZURE_STORAGE_ENDPOINT"]
        names = [
            "AWS_ACCESS_KEY_ID",
            "AWS_SECRET_ACCESS_KEY",
            "AZURE_STORAGE_ACCOUNT",
            "AZURE_STORAGE_KEY",
        ]
        self.env = dict.fromkeys(endpoints, f"http://127.0.0.1:{server.port}")
        self.env |= dict.fromkeys(names, "test") | {"GOOGLE_DISABLE_BULK_DELETE": "true"}

    def append(self, format, code=0):
        pq.write_table(pa.table({"id": [1]}), "ids.parquet")
        words = f"join ids.parquet ids.parquet --on=id --append --format={format} --sole-writer --stall-timeout=15s"
        command = [BINARY, *words.split(), f"--into={self.url}/a table"]
        ran = subprocess.run(command, capture_output=True, text=True, env=self.env, check=False)
        assert ran.returncode == code, ran

    def has_second_version(self):
        return any(SECOND_VERSION.search(key) and it for key, it in self.objects.items())

    def serve(self, environ, respond):
        request = Request(environ)
        request.get_data()
        if self.renames == "unanswered" and "x-ms-rename-source" in request.headers:
            threading.Event().wait()
        with self.lock:
            return self.answer(request)(environ, respond)

    def answer(self, request):
        key, headers = request.path[1:].partition("/")[2], request.headers
        source = unquote(headers.get("x-amz-rename-source", ""))
        source += unquote(headers.get("x-ms-rename-source", "")).removeprefix("/lake/")
        if move := re.fullmatch("/storage/v1/b/lake/o/(.*)/moveTo/o/(.*)", request.path):
            source, key = move.groups()
        if request.method in ["GET", "HEAD"]:
            return self.read(request, key) if key else self.list(request.args)
        if not key or request.method == "DELETE":
            return self.delete(request, key)
        if source and self.throttled_renames:
            self.throttled_renames -= 1
            return Response(status=503)
        is_denied = {
            "under a policy of conditions": not request.if_none_match,
            "under a policy of no hidden names": ".tmp" in key,
            "only to hidden names": source and ".tmp" not in key,
        }
        if re.search("/_delta_log/[^/]*$", key) and is_denied.get(self.renames):
            return Response(status=403)
        if self.successor and SECOND_VERSION.search(key):
            self.objects, self.successor = self.successor, None
        generation = headers.get("x-goog-if-generation-match") or request.args.get(
            "ifGenerationMatch"
        )
        is_careless = source and self.renames == "with no condition"
        if key in self.objects and (generation == "0" or request.if_none_match) and not is_careless:
            return Response(status=409 if self.is_azure else 412)
        if source and self.renames == "denied":
            return Response(status=403)
        if source and source not in self.objects:
            return Response(status=404)
        is_rename = source and self.renames != "as empty writes"
        self.objects[key] = self.objects.pop(source) if is_rename else request.data
        self.renamed += [key] if source else []
        return Response(headers=self.about(key))

    def about(self, key):
        kind = {} if self.renames == "in a flat namespace" else {"x-ms-resource-type": "file"}
        etag = hashlib.sha256(self.objects[key]).hexdigest()
        return {"ETag": f'"{etag}"', "Last-Modified": TIME, "x-goog-generation": "1", **kind}

    def read(self, request, key):
        if key not in self.objects:
            return Response(status=404)
        whole = Response(self.objects[key], headers=self.about(key))
        return whole.make_conditional(request, True, len(self.objects[key]))

    def list(self, query):
        prefix, entries = query.get("prefix", ""), {}
        for key in sorted(self.objects):
            if (
                not key.startswith(prefix)
                or key <= query.get("start-after", "")
                or key < query.get("startFrom", "")
            ):
                continue
            name, is_folder, _ = key[len(prefix) :].partition(query.get("delimiter", "\0"))
            size, etag = len(self.objects[key]), self.about(key)["ETag"]
            if is_folder:
                outer, inner = (
                    ("BlobPrefix", "Name") if self.is_azure else ("CommonPrefixes", "Prefix")
                )
                entries[name] = xml({outer: {inner: f"{prefix}{name}/"}})
            elif self.is_azure:
                facts = {
                    "Last-Modified": TIME,
                    "Content-Length": size,
                    "Content-Type": "a/b",
                    "Etag": etag,
                }
                entries[name] = xml({"Blob": {"Name": key, "Properties": facts}})
            else:
                facts = {
                    "Key": key,
                    "LastModified": "2027-01-01T00:00:00Z",
                    "Size": size,
                    "ETag": etag,
                }
                entries[name] = xml({"Contents": facts})
        page = "".join(entries.values())
        if self.is_azure:
            return Response(xml({"EnumerationResults": {"Blobs": page, "NextMarker": ""}}))
        return Response(xml({"ListBucketResult": xml({"IsTruncated": "false"}) + page}))

    def delete(self, request, key):
        text = unquote(request.data.decode())
        keys = [key] if key else re.findall("(?:<Key>|DELETE /lake/)(.*?)(?:</Key>| HTTP)", text)
        for it in keys:
            self.objects.pop(it, None)
        if not self.is_azure:
            return Response(
                xml({"DeleteResult": "".join(xml({"Deleted": {"Key": it}}) for it in keys)})
            )
        part = "--b\r\nContent-Type: application/http\r\nContent-ID: {}\r\n\r\nHTTP/1.1 202 Accepted\r\nx-ms-version: 1\r\n\r\n"
        parts = "".join(map(part.format, range(len(keys))))
        return Response(parts + "--b--\r\n", 202, content_type="multipart/mixed; boundary=b")


def xml(value):
    if isinstance(value, dict):
        return "".join(f"<{name}>{xml(it)}</{name}>" for name, it in value.items())
    return str(value)


def made_again(url, throttled_renames=0):
    """Another table takes the folder while the request that commits is on its way."""
    for format in ["delta", "iceberg"]:
        store, other = Store(url, "atomically"), Store(url, "atomically")
        store.append(format), other.append(format)
        store.successor, store.throttled_renames = dict(other.objects), throttled_renames
        store.append(format, code=3)
        assert store.successor is None and not store.has_second_version(), "it has landed"
        other.append(format)
        assert other.has_second_version() and not any(".tmp" in it for it in other.objects)


def made_again_in_google():
    made_again("gs://lake")


def made_again_in_azure():
    made_again("az://lake")


def made_again_in_a_directory_bucket():
    made_again("s3://lake--use1-az4--x-s3")


def made_again_after_throttling():
    made_again("gs://lake", throttled_renames=1)


def policy_of_conditions():
    store = Store("s3://lake--use1-az4--x-s3", "under a policy of conditions")
    store.append("delta"), store.append("delta")
    assert store.has_second_version() and any(map(SECOND_VERSION.search, store.renamed))


def unanswered_renames():
    store = Store("az://lake", "unanswered")
    store.append("delta"), store.append("delta")
    assert store.has_second_version()


def unfit_renames():
    for url, renames in [
        ("gs://lake", "denied"),
        ("gs://lake", "under a policy of no hidden names"),
        ("gs://lake", "only to hidden names"),
        ("gs://lake", "with no condition"),
        ("az://lake", "in a flat namespace"),
        ("s3://lake--use1-az4--x-s3", "as empty writes"),
    ]:
        store = Store(url, renames)
        store.append("delta"), store.append("delta")
        assert store.has_second_version() and all(".tmp" in it for it in store.renamed), renames
        assert not any(".tmp" in it for it in store.objects), renames
