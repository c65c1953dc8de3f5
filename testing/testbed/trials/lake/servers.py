"""The real systems that the Iceberg trials run against: SeaweedFS, which is both S3 and a REST catalog, and Spark."""

import contextlib
import ctypes
import os
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from pyiceberg.catalog.rest import RestCatalog

from .spark import start_session

KEY_ID, SECRET = "AKIATESTBED", "testbed-secret-key"
START_SECONDS_MAX = 300
STARTS_MAX = 5
PORTS = ["master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port", "s3.port.grpc", "s3.port.iceberg", "admin.port"]
PR_SET_PDEATHSIG = 1


class Lake:
    """A SeaweedFS server on loopback, with the catalog `lake`, the namespace `db`, and a plain bucket called `plain`."""

    def __init__(self, home):
        for attempt in range(STARTS_MAX):
            # Another process may take one of the ports before the server does.
            if self.start(home / f"seaweedfs-{attempt}"):
                return
        raise RuntimeError(f"SeaweedFS did not start:\n{self.log.read_text()[-3000:]}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        self.claims.close()
        for port in self.ports.values():
            for leftover in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                leftover.unlink(missing_ok=True)

    def start(self, folder):
        folder.mkdir()
        (self.ports, self.claims), self.log = free_ports(), folder / "log"
        flags = [f"-{name}={port}" for name, port in self.ports.items()]
        flags += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-bucket=plain", "-tableBucket=ice", "-master.telemetry=false", "-webdav=false", "-admin.ui=false", "-s3.port.lance=0", "-master.volumeSizeLimitMB=64", "-volume.max=100"]
        self.s3, self.uri = (f"http://127.0.0.1:{self.ports[name]}" for name in ["s3.port", "s3.port.iceberg"])
        self.aws = {"AWS_ENDPOINT_URL": self.s3, "AWS_ACCESS_KEY_ID": KEY_ID, "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_REGION": "us-east-1"}
        self.properties = {"uri": self.uri, "warehouse": "s3://ice", "credential": f"{KEY_ID}:{SECRET}", "s3.endpoint": self.s3, "s3.access-key-id": KEY_ID, "s3.secret-access-key": SECRET, "s3.region": "us-east-1"}
        with self.log.open("w") as log:
            command = [Path(sys.executable).with_name("weed"), "mini", f"-dir={folder}", *flags]
            self.process = subprocess.Popen(command, env=os.environ | self.aws, stdin=subprocess.DEVNULL, stdout=log, stderr=log, preexec_fn=die_with_parent)
        deadline = time.monotonic() + START_SECONDS_MAX
        while self.process.poll() is None and time.monotonic() < deadline:
            with contextlib.suppress(Exception):
                if "are running and ready" in self.log.read_text():
                    self.catalog = RestCatalog("lake", **self.properties)
                    self.catalog.create_namespace_if_not_exists("db")
                    self.io = self.catalog._load_file_io({}, "s3://plain")
                    self.put("s3://plain/ready", b"ready")
                    return True
            time.sleep(0.2)
        self.__exit__()
        return False

    def variables(self, name="lake", **changed):
        """How a user of pyiceberg would configure the catalog."""
        prefix = f"PYICEBERG_CATALOG__{name.upper()}__"
        return {prefix + key.upper().replace(".", "__").replace("-", "_"): value for key, value in (self.properties | changed).items() if value}

    def put(self, url, data):
        with self.io.new_output(url).create(overwrite=True) as stream:
            stream.write(data)

    def get(self, url):
        with self.io.new_input(url).open() as stream:
            return stream.read()


def free_ports():
    """Returns the ports, and the claims that keep other trials off them: the UDP ports of the same numbers.

    They lie below the ranges from which `lazyjoin local` and the kernel pick, so that neither takes one meanwhile.
    """
    while True:
        first = random.SystemRandom().randrange(2_000, 7_000)
        ports = dict(zip(PORTS, range(first, first + len(PORTS))))
        # The server's own workers look for this port here, whatever the flag says.
        ports["admin.port.grpc"] = ports["admin.port"] + 10_000
        with contextlib.suppress(OSError), contextlib.ExitStack() as claims:
            for port in ports.values():
                claims.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
                socket.create_server(("127.0.0.1", port)).close()
            return ports, claims.pop_all()


def die_with_parent():
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def start_spark(python, jars, lake, home):
    """A session with the catalogs `lake` and `folder`. The second keeps its tables in `home`/warehouse, without a server."""
    rest = lake.properties | {"type": "rest", "io-impl": "org.apache.iceberg.aws.s3.S3FileIO", "s3.path-style-access": "true", "client.region": "us-east-1"}
    settings = {"sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions"}
    for name, properties in {"lake": rest, "folder": {"type": "hadoop", "warehouse": f"file:{home}/warehouse"}}.items():
        settings[f"sql.catalog.{name}"] = "org.apache.iceberg.spark.SparkCatalog"
        settings |= {f"sql.catalog.{name}.{key}": value for key, value in (properties | {"cache-enabled": "false"}).items()}
    return start_session(python, jars, home, settings)
