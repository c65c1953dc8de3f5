"""Starts a server for each kind of store on loopback, and moves files in and out of it without lazyjoin.

Each function is a context manager that yields a `Store`.
"""

import contextlib
import json
import logging
import socket
import subprocess
import threading
import time
import urllib.parse
import urllib.request
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable

START_SECONDS_MAX = 300
# The published key of the account that Azurite always has.
AZURITE_KEY = "Eby8vdM02xNOcqFlqUwJPLlmEtlCDXJ1OUzFT50uSRZ6IFsuFq2UVErCz4I6tq/K1SZFPTOtr/KBHBeksoGMGw=="


@dataclass
class Store:
    url: str
    env: dict
    put: Callable[[str, bytes], None]
    delete: Callable[[str], None]
    # How `deltalake` reaches a folder of the store: its URL and its options. None if the server takes no writes from lazyjoin.
    for_deltalake: Callable[[str], tuple] | None
    # Other spellings of `url`.
    aliases: list = field(default_factory=list)
    # Variables with which a join must be refused, and words that its error must have.
    refusal: tuple | None = None
    rename: Callable[[str, str], object] | None = None
    # How many replicas of blocks the store has written so far, and how many it has synced.
    syncs: Callable[[], list[int]] | None = None
    stop_data_node: Callable[[], object] | None = None
    # The report of `hdfs fsck -files -blocks` on a folder.
    fsck: Callable[[str], str] | None = None
    # Gives a file other bytes, as a new file or in place, and puts its time back.
    rewrite: Callable[[str, bytes, bool], None] | None = None
    # Changes a file's permissions and its number of replicas, but none of its bytes.
    retouch: Callable[[str], None] | None = None


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@contextlib.contextmanager
def running(command, log, **options):
    with open(log, "w") as output, subprocess.Popen(command, **{"stdout": output, "stderr": output} | options) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_port(port, process):
    deadline = time.monotonic() + START_SECONDS_MAX
    while True:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return
        assert process.poll() is None and time.monotonic() < deadline, f"{process.args[0]} did not start"
        time.sleep(0.2)


def request(method, url, body=None):
    with urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"}, method=method)) as response:
        return response.read()


@contextlib.contextmanager
def azurite(tools, home):
    from azure.storage.blob import ContainerClient

    port = free_port()
    flags = ["--blobPort", str(port), "--inMemoryPersistence", "--disableTelemetry", "--skipApiVersionCheck"]
    with running([tools / "node_modules/.bin/azurite-blob", *flags], home / "server.log") as process:
        wait_for_port(port, process)
        endpoint = f"http://127.0.0.1:{port}/devstoreaccount1"
        text = f"AccountName=devstoreaccount1;AccountKey={AZURITE_KEY};BlobEndpoint={endpoint}"
        container = ContainerClient.from_connection_string(text, "lake")
        container.create_container()
        options = {"account_name": "devstoreaccount1", "account_key": AZURITE_KEY, "azure_storage_endpoint": endpoint, "allow_http": "true"}
        yield Store(
            url="az://lake",
            env={"AZURE_STORAGE_CONNECTION_STRING": text},
            put=lambda key, data: container.upload_blob(key, data, overwrite=True),
            delete=container.delete_blob,
            for_deltalake=lambda folder: (f"az://lake/{folder}", options),
            aliases=["abfss://lake@devstoreaccount1.dfs.core.windows.net", "abfs://lake"],
            refusal=({"AZURE_STORAGE_ACCOUNT_KEY": "d3Jvbmc="}, "Authoriz"),
        )


@contextlib.contextmanager
def fake_gcs_server(tools, home):
    """It takes writes only through Google's JSON API, and lazyjoin writes through the XML API."""
    host = f"127.0.0.1:{free_port()}"
    flags = ["-scheme", "http", "-backend", "memory", "-host", "127.0.0.1", "-port", host.split(":")[1], "-public-host", host]
    with running([tools / "fake-gcs-server", *flags], home / "server.log") as process:
        wait_for_port(int(host.split(":")[1]), process)
        request("POST", f"http://{host}/storage/v1/b", json.dumps({"name": "lake"}).encode())
        quoted = lambda key: urllib.parse.quote(key, safe="")
        yield Store(
            url="gs://lake",
            env={"STORAGE_EMULATOR_HOST": host},
            put=lambda key, data: request("POST", f"http://{host}/upload/storage/v1/b/lake/o?uploadType=media&name={quoted(key)}", data),
            delete=lambda key: request("DELETE", f"http://{host}/storage/v1/b/lake/o/{quoted(key)}"),
            for_deltalake=None,
        )


@contextlib.contextmanager
def gcs_imitation(_tools, _home):
    """Google's XML API is that of S3 with other names for its headers, so moto stands in for it once one header is translated."""
    import boto3
    from moto.server import create_backend_app
    from werkzeug.serving import make_server

    moto, lock = create_backend_app("s3"), threading.Lock()

    def serve(translates):
        def application(environ, respond):
            if "/moveTo/" in environ["PATH_INFO"]:
                respond("501 Not Implemented", [])
                return []
            if translates and environ.get("HTTP_X_GOOG_IF_GENERATION_MATCH") == "0":
                environ["HTTP_IF_NONE_MATCH"] = "*"
            environ["HTTP_AUTHORIZATION"] = "AWS4-HMAC-SHA256 Credential=any/20270101/us-east-1/s3/aws4_request, SignedHeaders=host, Signature=0"
            with lock:
                return moto(environ, respond)

        server = make_server("127.0.0.1", 0, application, threaded=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://127.0.0.1:{server.port}"

    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    endpoint, careless = serve(translates=True), serve(translates=False)
    keys = {"aws_access_key_id": "any", "aws_secret_access_key": "any"}
    s3 = boto3.client("s3", endpoint_url=endpoint, region_name="us-east-1", **keys)
    s3.create_bucket(Bucket="lake")
    yield Store(
        url="gs://lake",
        env={"STORAGE_EMULATOR_HOST": endpoint, "GOOGLE_DISABLE_BULK_DELETE": "true"},
        put=lambda key, data: s3.put_object(Bucket="lake", Key=key, Body=data),
        delete=lambda key: s3.delete_object(Bucket="lake", Key=key),
        for_deltalake=lambda folder: (f"s3://lake/{folder}", keys | {"endpoint_url": endpoint, "allow_http": "true", "region": "us-east-1"}),
        refusal=({"STORAGE_EMULATOR_HOST": careless}, "only if it is absent"),
    )


@contextlib.contextmanager
def mini_hdfs(tools, home):
    command = ["java", "-cp", f"{tools}/jars/*", Path(__file__).with_name("MiniHdfs.java"), home / "hdfs"]
    with running(command, home / "server.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        lines = (line.split() for line in process.stdout if line.startswith("hdfs://"))
        url, web = next(lines, None) or exit((home / "server.log").read_text()[-3000:])
        (home / "core-site.xml").write_text(f"<configuration><property><name>fs.defaultFS</name><value>{url}</value></property></configuration>")
        user = subprocess.check_output(["id", "-un"], text=True).strip()
        address = lambda key, operation: f"{web}/webhdfs/v1/{urllib.parse.quote(key)}?user.name={user}&op={operation}"

        def put(key, data):
            data_node = json.loads(request("PUT", address(key, "CREATE&overwrite=true&noredirect=true")))["Location"]
            request("PUT", data_node, data)

        def rewrite(key: str, data: bytes, is_in_place: bool) -> None:
            before = json.loads(request("GET", address(key, "GETFILESTATUS")))["FileStatus"]
            if is_in_place:
                request("POST", address(key, "TRUNCATE&newlength=0"))
                request("POST", json.loads(request("POST", address(key, "APPEND&noredirect=true")))["Location"], data)
            else:
                put(key, data)
            request("PUT", address(key, f"SETTIMES&modificationtime={before['modificationTime']}"))

        def retouch(key: str) -> None:
            request("PUT", address(key, "SETPERMISSION&permission=640"))
            request("PUT", address(key, "SETREPLICATION&replication=2"))

        def syncs(command: str = "") -> list[int]:
            print(command, file=process.stdin, flush=True)
            counts = next(line for line in process.stdout if line.startswith("replicas "))
            return [int(count) for count in counts.split()[1:]]

        yield Store(
            syncs=syncs,
            rewrite=rewrite,
            retouch=retouch,
            stop_data_node=lambda: syncs("k"),
            fsck=lambda key: request("GET", f"{web}/fsck?ugi={user}&files=1&blocks=1&openforwrite=1&path=/{key}").decode(),
            rename=lambda key, to: request("PUT", address(key, f"RENAME&destination=/{to}&renameoptions=OVERWRITE")),
            url=url,
            env={"HADOOP_CONF_DIR": str(home)},
            put=put,
            delete=lambda key: request("DELETE", address(key, "DELETE")),
            for_deltalake=lambda folder: (f"{url}/{folder}", {}),
            aliases=["hdfs://"],
            refusal=({"HADOOP_USER_NAME": "stranger"}, "Permission denied"),
        )


SERVERS = {"azure": [azurite], "gcs": [fake_gcs_server, gcs_imitation], "hdfs": [mini_hdfs]}
