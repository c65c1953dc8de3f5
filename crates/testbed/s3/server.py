"""moto's S3 server behind a layer of faults, and a Delta reader and writer beside it.

It prints its port, and then answers each line of JSON on stdin with one on stdout. Requests that are signed with the
checker's key meet no faults, so the bucket can be judged in the middle of an outage.
"""

import json
import logging
import random
import re
import socket
import sys
import threading
from io import BytesIO
from pathlib import Path

import boto3
import pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
from deltalake.exceptions import TableNotFoundError
from moto.server import create_backend_app
from werkzeug.serving import make_server

KEY, CHECKER_KEY, BUCKET = sys.argv[1], "checker", sys.argv[2]
VERSION = re.compile(r"/_delta_log/\d{20}\.json$")
SEGMENT = re.compile(r"/lazyjoin-[0-9a-f]{16}/")


class Server:
    def __init__(self):
        self.moto = create_backend_app("s3")
        self.mood, self.gate, self.is_holding, self.served_bytes, self.refused = "calm", None, False, 0, 0
        # The inspection that precedes a join is let through.
        self.has_segments = False
        self.changed = threading.Condition()
        # moto checks a condition and then writes, in two steps.
        self.backend = threading.Lock()
        self.http = make_server("127.0.0.1", 0, self.serve, threaded=True)
        threading.Thread(target=self.http.serve_forever, daemon=True).start()
        endpoint = f"http://127.0.0.1:{self.http.port}"
        self.options = {"endpoint_url": endpoint, "aws_access_key_id": CHECKER_KEY, "aws_secret_access_key": "-"}
        self.s3 = boto3.client("s3", region_name="us-east-1", **self.options)
        self.options.update(region="us-east-1", allow_http="true")
        self.s3.create_bucket(Bucket=BUCKET)

    def serve(self, request, respond):
        signature = request.get("HTTP_AUTHORIZATION", "")
        if f"={CHECKER_KEY}/" in signature:
            return self.pass_on(request, respond)
        if f"={KEY}/" not in signature:
            # S3 too repeats what it was sent.
            return refuse(respond, "403 Forbidden", "InvalidAccessKeyId", request.get("HTTP_X_AMZ_SECURITY_TOKEN", ""))
        step = step_of(request)
        self.wait_at(step)
        if self.mood == "gone":
            return hang_up(request, respond)
        if self.mood == "busy" or self.mood == "throttling" and random.random() < 0.3:
            self.refused += 1
            return refuse(respond, "503 Slow Down", "SlowDown")
        if self.mood == "careless":
            request.pop("HTTP_IF_NONE_MATCH", None)
            request.pop("HTTP_IF_MATCH", None)
        body = self.pass_on(request, respond)
        self.served_bytes += len(body[0]) if request["PATH_INFO"].endswith(".parquet") else 0
        if step == "commit":
            self.wait_at("answer")
        return hang_up(request, lambda *_: None) if self.mood == "gone" else body

    def pass_on(self, request, respond):
        if request.get("CONTENT_LENGTH"):
            request["wsgi.input"] = BytesIO(request["wsgi.input"].read(int(request["CONTENT_LENGTH"])))
        with self.backend:
            return [b"".join(self.moto(request, respond))]

    def wait_at(self, step):
        """Holds requests at the gate. Of inspections it holds only one, since tidying looks the same."""
        with self.changed:
            if step and step == self.gate and (step != "inspection" or self.has_segments and not self.is_holding):
                self.is_holding = True
                self.changed.wait_for(lambda: self.gate != step)
            self.has_segments = step == "upload" or self.has_segments

    def set_mood(self, mood):
        self.mood = mood

    def set_gate(self, gate):
        with self.changed:
            self.gate, self.is_holding, self.has_segments = gate, False, False
            self.changed.notify_all()

    def counts(self):
        return {"is_holding": self.is_holding, "served_bytes": self.served_bytes, "refused": self.refused}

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

    def write_delta(self, source, folder):
        rows = pq.read_table(source)
        write_deltalake(
            f"s3://{BUCKET}/{folder}", rows, mode="overwrite", schema_mode="overwrite", storage_options=self.options
        )


def step_of(request):
    method, path = request["REQUEST_METHOD"], request["PATH_INFO"]
    if method == "PUT" and VERSION.search(path):
        return "commit"
    if method in ("PUT", "POST") and SEGMENT.search(path):
        return "upload"
    if method == "GET" and "lazyjoin-" in request["QUERY_STRING"]:
        return "inspection"
    return "read" if method == "GET" and path.endswith(".parquet") else None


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
