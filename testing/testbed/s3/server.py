"""Wraps moto's S3 server so that tests can inject faults, and reads and writes Delta tables for them. `src/s3.rs` drives it.

It prints its port, and then answers each line of JSON on stdin with one on stdout. Requests that are signed with the
checker's key are never affected by faults, so a test can inspect the bucket in the middle of an outage.
"""

import json
import logging
import os
import random
import re
import socket
import sys
import threading
from collections.abc import Callable
from io import BytesIO
from pathlib import Path

import boto3
import pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
from deltalake.exceptions import TableNotFoundError
from moto.core import DEFAULT_ACCOUNT_ID
from moto.s3 import s3_backends
from moto.server import create_backend_app
from pyarrow.dataset import FileSystemDataset
from werkzeug.serving import make_server

KEY, CHECKER_KEY, BUCKET = sys.argv[1], "checker", sys.argv[2]
VERSION = re.compile(r"/_delta_log/\d{20}\.json$")
PLAIN_FILE = re.compile(rf"/{BUCKET}/(\w+/\w+\.parquet)", re.ASCII)
# What the bucket policy in docs/reference/guarantees.md covers.
POLICY = re.compile(r"/_delta_log/.{20}\.json$")
ICEBERG_VERSION = re.compile(r"/metadata/v\d+\.metadata\.json$")
SEGMENT = re.compile(r"/lazyjoin-[0-9a-f]{16}/")
# A job's shards are listed right after its folder, so holding that listing is enough.
SHARD = re.compile(r"%2F[0-9a-f]%2Flazyjoin-")
# The clean-up of an earlier job writes these, which must not pass for the first upload of the next.
FLAG = re.compile(r"/(flags/(claim|notice)-[0-9a-f]+|_committed)$")
NOTICE = re.compile(r"/flags/notice-[0-9a-f]+")


class Server:
    def __init__(self):
        self.moto = create_backend_app("s3")
        self.mode, self.gate, self.is_holding, self.served_bytes, self.refused = "normal", None, False, 0, 0
        self.largest_read_bytes, self.withheld, self.hint_writes = 0, [], 0
        # A job also lists its output folder before it starts. Only a listing that follows an upload is held.
        self.has_segments, self.written = False, set()
        self.notices, self.deleted_notices, self.cut = set(), set(), set()
        self.changed = threading.Condition()
        # moto checks a condition and then writes in two steps, so only this lock makes a conditional write atomic.
        self.backend = threading.Lock()
        self.http = make_server("127.0.0.1", 0, self.serve, threaded=True)
        threading.Thread(target=self.http.serve_forever, daemon=True).start()
        endpoint = f"http://127.0.0.1:{self.http.port}"
        self.options = {"endpoint_url": endpoint, "aws_access_key_id": CHECKER_KEY, "aws_secret_access_key": "-"}
        self.s3 = boto3.client("s3", region_name="us-east-1", **self.options)
        self.options.update(region="us-east-1", allow_http="true")
        self.s3.create_bucket(Bucket=BUCKET)
        self.endpoint, self.catalog = endpoint, None

    def start_catalog(self, code):
        """From now on there is an Iceberg catalog, and the methods that tests have for tables are the catalog's."""
        module = {}
        exec(code, module)
        self.catalog = module["Catalog"](self.s3, BUCKET, self.endpoint, CHECKER_KEY)
        self.history, self.read_added, self.rewrite = self.catalog.history, self.catalog.read_added, self.catalog.rewrite
        self.snapshot_ids = self.catalog.snapshot_ids

    def serve(self, request, respond):
        signature = request.get("HTTP_AUTHORIZATION", "")
        if request["PATH_INFO"].startswith("/catalog/"):
            request["catalog.body"] = request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
        if f"={CHECKER_KEY}/" in signature:
            return self.pass_on(request, respond)
        if f"={KEY}/" not in signature:
            # Real S3 also echoes the session token, which the engine must keep out of its messages.
            return refuse(respond, "403 Forbidden", "InvalidAccessKeyId", request.get("HTTP_X_AMZ_SECURITY_TOKEN", ""))
        if self.mode == "createonly" and request["REQUEST_METHOD"] == "PUT" and "HTTP_IF_MATCH" in request:
            request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
            return refuse(respond, "400 Bad Request", "NotImplemented")
        is_log_entry = request["REQUEST_METHOD"] == "PUT" and POLICY.search(request["PATH_INFO"])
        if self.mode == "demanding" and is_log_entry and "HTTP_IF_NONE_MATCH" not in request:
            request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
            return refuse(respond, "403 Forbidden", "AccessDenied")
        if self.mode == "contended" and request["REQUEST_METHOD"] == "PUT" and "HTTP_IF_MATCH" in request:
            request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
            self.refused += 1
            return refuse(respond, "503 Slow Down", "SlowDown")
        if self.mode == "conflicting" and request["REQUEST_METHOD"] == "PUT" and "probe" in request["PATH_INFO"] and request["PATH_INFO"] not in self.written:
            request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
            self.written.add(request["PATH_INFO"])
            self.refused += 1
            return refuse(respond, "409 Conflict", "ConditionalRequestConflict")
        if self.mode == "undeletable" and (request["REQUEST_METHOD"] == "DELETE" or request["QUERY_STRING"].startswith("delete")):
            request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
            return refuse(respond, "403 Forbidden", "AccessDenied")
        if self.mode in ["unrouted", "unroutedinjson"] and "/namespaces/" in request["PATH_INFO"]:
            body = b"404 page not found" if self.mode == "unrouted" else b'{"error": {"code": 404, "message": "Not found"}}'
            self.mode = "normal"
            self.refused += 1
            respond("404 Not Found", [("Content-Type", "text/plain")])
            return [body]
        if self.mode == "secondunrouted" and request["PATH_INFO"].endswith("/v2.metadata.json"):
            self.refused += 1
            respond("404 Not Found", [("Content-Type", "text/plain")])
            return [b"no route"]
        if self.mode == "terse" and request["REQUEST_METHOD"] == "GET" and ".gz" in request["PATH_INFO"]:
            respond("404 Not Found", [])
            return []
        if self.mode == "appendonly" and b'"overwrite"' in request.get("catalog.body", b""):
            self.refused += 1
            return refuse(respond, "400 Bad Request", "AppendOnly")
        if self.mode == "cutting" and request["REQUEST_METHOD"] == "PUT" and request["PATH_INFO"] not in self.cut:
            return self.cut_write(request, respond)
        step = step_of(request)
        if step == "notice":
            self.notices.update(NOTICE.findall(request["PATH_INFO"]))
        is_hedge = "HTTP_AMZ_SDK_REQUEST" in request
        self.wait_at(step, is_hedge)
        if self.mode == "down":
            return hang_up(request, respond)
        if self.mode == "overloaded" or self.mode == "throttling" and random.random() < 0.3:
            self.refused += 1
            return refuse(respond, "503 Slow Down", "SlowDown")
        if request["REQUEST_METHOD"] == "PUT":
            is_overwrite = request["PATH_INFO"] in self.written and "HTTP_IF_NONE_MATCH" not in request
            if self.mode == "full" or self.mode == "writeonce" and is_overwrite:
                request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
                self.refused += 1
                return refuse(respond, "403 Forbidden", "QuotaExceeded" if self.mode == "full" else "AccessDenied")
            self.written.add(request["PATH_INFO"])
        if self.mode == "scoped" and "team" not in request["PATH_INFO"] + request["QUERY_STRING"]:
            return refuse(respond, "403 Forbidden", "AccessDenied")
        if self.mode == "garbling" and request["REQUEST_METHOD"] == "GET" and VERSION.search(request["PATH_INFO"]):
            return self.answer_as_gateway(respond)
        if self.mode == "withholding" and step == "commit":
            self.withheld.append((request["PATH_INFO"], request.get("catalog.body")))
            return self.answer_as_gateway(respond)
        if self.mode == "unconditional":
            request.pop("HTTP_IF_NONE_MATCH", None)
            request.pop("HTTP_IF_MATCH", None)
        if self.mode in ("tokenless", "breaking") and "list-type" in request["QUERY_STRING"]:
            if "continuation-token" in request["QUERY_STRING"]:
                return refuse(respond, "200 OK", "InternalError")
            request["QUERY_STRING"] += "&max-keys=2"
            if self.mode == "tokenless":
                request["QUERY_STRING"] = request["QUERY_STRING"].replace("list-type", "unknown")
        if self.mode == "weakening" and re.search(r"/delta/.*\.parquet$", request["PATH_INFO"]):
            respond = with_weak_etag(respond)
        body = self.pass_on(request, respond)
        if self.mode == "untagged" and "list-type" in request["QUERY_STRING"]:
            body = [body[0].replace(b"ETag>", b"Gone>")]
        if request["PATH_INFO"].endswith(".parquet") and not is_hedge:
            self.served_bytes += len(body[0])
            self.largest_read_bytes = max(self.largest_read_bytes, len(body[0]))
        if step == "hint":
            with self.changed:
                self.hint_writes += 1
        if step == "commit":
            self.wait_at("answer")
        return hang_up(request, lambda *_: None) if self.mode == "down" else body

    def cut_write(self, request, respond):
        self.cut.add(request["PATH_INFO"])
        request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
        if "HTTP_X_AMZ_CHECKSUM_SHA256" not in request:
            self.pass_on(request | {"CONTENT_LENGTH": "0", "wsgi.input": BytesIO()}, lambda *_: None)
        return refuse(respond, "502 Bad Gateway", "BadGateway")

    def answer_as_gateway(self, respond):
        self.refused += 1
        body = b'{"message": "Down for maintenance."}'
        respond("200 OK", [("Content-Type", "application/json"), ("Content-Length", str(len(body)))])
        return [body]

    def deliver_withheld(self):
        while self.withheld:
            self.catalog.answer(*self.withheld.pop())

    def pass_on(self, request, respond):
        if "catalog.body" in request:
            status, document = self.catalog.answer(request["PATH_INFO"], request["catalog.body"], request["REQUEST_METHOD"])
            respond(f"{status} Answered", [("Content-Type", "application/json")])
            return [json.dumps(document).encode()]
        if request.get("CONTENT_LENGTH"):
            request["wsgi.input"] = BytesIO(request["wsgi.input"].read(int(request["CONTENT_LENGTH"])))
            if request["QUERY_STRING"].startswith("delete"):
                self.deleted_notices.update(NOTICE.findall(request["wsgi.input"].getvalue().decode()))
        if request["REQUEST_METHOD"] == "DELETE":
            self.deleted_notices.update(NOTICE.findall(request["PATH_INFO"]))
        with self.backend:
            if self.reads_absent_file(request):
                return refuse(respond, "404 Not Found", "NoSuchKey")
            return [b"".join(self.moto(request, respond))]

    def reads_absent_file(self, request: dict[str, str]) -> bool:
        """moto takes milliseconds to word a 404, and a long list of files asks for tens of thousands."""
        file = PLAIN_FILE.fullmatch(request["PATH_INFO"])
        is_read = request["REQUEST_METHOD"] in ("GET", "HEAD") and not request["QUERY_STRING"]
        bucket = s3_backends[DEFAULT_ACCOUNT_ID]["aws"].buckets.get(BUCKET)
        return bool(is_read and file and bucket and file[1] not in bucket.keys)

    def wait_at(self, step, is_hedge=False):
        """Holds requests at the gate. `inspection` holds only one and its hedge, since the listing for deleting leftover segments looks the same."""
        with self.changed:
            if step == "inspection" and self.has_segments and self.gate == "inspections":
                step = self.gate
            if step in ("hint", "notice") and self.is_holding:
                return
            if step == self.gate == "inspection" and is_hedge:
                self.changed.wait_for(lambda: self.gate != step)
            elif step and step == self.gate and (step != "inspection" or self.has_segments and not self.is_holding):
                self.is_holding = True
                self.changed.wait_for(lambda: self.gate != step)
            self.has_segments = step == "upload" or self.has_segments

    def set_mode(self, mode):
        self.mode = mode

    def set_gate(self, gate):
        with self.changed:
            self.gate, self.is_holding, self.has_segments = gate, False, False
            self.changed.notify_all()

    def counts(self):
        return {"is_holding": self.is_holding, "served_bytes": self.served_bytes, "largest_read_bytes": self.largest_read_bytes, "refused": self.refused,
                "hint_writes": self.hint_writes, "open_notices": len(self.notices - self.deleted_notices)}

    def put(self, source, key):
        source = Path(source)
        for path in source.rglob("*") if source.is_dir() else [source]:
            if path.is_file():
                name = f"{key}/{path.relative_to(source)}" if source.is_dir() else key
                self.s3.put_object(Bucket=BUCKET, Key=name, Body=path.read_bytes())

    def delete(self, key):
        self.s3.delete_object(Bucket=BUCKET, Key=key)

    def keys(self, folder):
        pages = self.s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=f"{folder}/")
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]

    def table(self, folder, version=None):
        return DeltaTable(f"s3://{BUCKET}/{folder}", version=version, storage_options=self.options)

    def history(self, folder):
        """The job that wrote each version, or "" for another writer."""
        try:
            commits = self.table(folder).history()
        except TableNotFoundError:
            return []
        return [commit.get("userMetadata") or "" for commit in sorted(commits, key=lambda commit: commit["version"])]

    def read_delta(self, folder, version, into):
        Path(into).mkdir(parents=True)
        pq.write_table(self.table(folder, version).to_pyarrow_dataset().to_table(), f"{into}/all.parquet")

    def read_added(self, folder, version, into):
        """Writes the rows of the files that a version added. Returns how many earlier files it kept, and removed."""
        now = self.table(folder, version).to_pyarrow_dataset()
        before = set(self.table(folder, version - 1).to_pyarrow_dataset().files) if version else set()
        added = [file for file in now.get_fragments() if file.path not in before]
        Path(into).mkdir(parents=True)
        pq.write_table(FileSystemDataset(added, now.schema, now.format, now.filesystem).to_table(), f"{into}/all.parquet")
        return len(before.intersection(now.files)), len(before.difference(now.files))

    def run(self, code, folder):
        os.chdir(folder)
        exec(code, {"options": self.options})

    def rewrite(self, source, folder, mode):
        try:
            table = self.table(folder)
        except TableNotFoundError:
            return write_deltalake(f"s3://{BUCKET}/{folder}", pq.read_table(source), storage_options=self.options)
        write_deltalake(table, table.to_pyarrow_dataset().head(10), mode=mode)

    def write_delta(self, source, folder):
        rows = pq.read_table(source)
        write_deltalake(
            f"s3://{BUCKET}/{folder}", rows, mode="overwrite", schema_mode="overwrite", storage_options=self.options
        )


def step_of(request):
    """The gate that a request passes, or None."""
    method, path = request["REQUEST_METHOD"], request["PATH_INFO"]
    is_version = VERSION.search(path) or ICEBERG_VERSION.search(path)
    if method == "PUT" and is_version or b"add-snapshot" in request.get("catalog.body", b""):
        return "commit"
    if method == "PUT" and path.endswith("/version-hint.text"):
        return "hint"
    if method == "PUT" and NOTICE.search(path):
        return "notice"
    if method in ("PUT", "POST") and SEGMENT.search(path) and not FLAG.search(path):
        return "upload"
    if method == "GET" and "lazyjoin-" in request["QUERY_STRING"] and not SHARD.search(request["QUERY_STRING"]):
        return "inspection"
    return "read" if method == "GET" and path.endswith(".parquet") else None


def with_weak_etag(respond: Callable[..., object]) -> Callable[..., object]:
    return lambda status, headers: respond(status, [(name, f"W/{it}" if name.lower() == "etag" else it) for name, it in headers])


def refuse(respond, status, code, echo=""):
    respond(status, [("Content-Type", "application/xml")])
    return [f"<Error><Code>{code}</Code><Message>Not now.</Message><Token-0>{echo}</Token-0></Error>".encode()]


def hang_up(request, respond):
    try:
        request["werkzeug.socket"].shutdown(socket.SHUT_RDWR)
    except OSError:
        pass
    respond("500 Gone", [])
    return []


def main():
    logging.getLogger("werkzeug").setLevel(logging.CRITICAL)
    server = Server()
    print(server.http.port, flush=True)
    for line in sys.stdin:
        request = json.loads(line)
        try:
            reply = {"Ok": getattr(server, request.pop("action"))(**request)}
        except Exception as error:
            reply = {"Err": repr(error)}
        print(json.dumps(reply), flush=True)


main()
