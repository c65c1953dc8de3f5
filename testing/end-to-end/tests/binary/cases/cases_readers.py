"""Readers of a cluster's tables: those of the workers' S3 endpoint, and `export`."""

import os
import random
import shutil
import socket
import socketserver
import ssl
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from itertools import product
from pathlib import Path
from typing import Any
from unittest import mock

import boto3
import botocore.auth
import botocore.config
import botocore.exceptions
import pyarrow as pa
import pyarrow.parquet as pq
import requests
from cases_control import back_up, restore
from cases_disks import disk, on_a_disk
from cases_recovery import knows_of
from rig import (
    LONG_WAIT,
    Missed,
    Nodes,
    arrow,
    awaited,
    case,
    cluster,
    end,
    run,
    stall_timeout,
    unless,
    until,
    write,
)

CHECKPOINT = {"Bucket": "lazyjoin", "Key": "t/_delta_log/_last_checkpoint"}


class Endpoint:
    """That of w0."""

    def __init__(self, nodes: Nodes) -> None:
        self.address = nodes.address("w0").replace(":7400", ":7443")
        nodes.kill("w0")
        nodes.add("w0", flags=("--s3-listen", self.address))
        self.key = nodes.must("keys", "s3", "routing")

    def client(self, **options: Any) -> Any:
        options = {
            "read_timeout": LONG_WAIT,
            "proxies": {},
            "s3": {"addressing_style": "path"},
        } | options
        return boto3.client(
            "s3",
            "us-east-1",
            endpoint_url=f"https://{self.address}",
            verify=self.key["ca_file"],
            aws_access_key_id=self.key["access_key_id"],
            aws_secret_access_key=self.key["secret_access_key"],
            config=botocore.config.Config(retries={"total_max_attempts": 1}, **options),
        )

    def file(self) -> dict[str, Any]:
        """The arguments that name the first file of `t`, once the endpoint answers."""
        listing = {"Bucket": "lazyjoin", "Prefix": "t/"}
        awaited(lambda: status(self.client().list_objects_v2, **listing) == 200)
        key = self.client().list_objects_v2(**listing)["Contents"][0]["Key"]
        return {"Bucket": "lazyjoin", "Key": key}


def status(call: Any, **arguments: object) -> int | None:
    """None if no answer comes."""
    try:
        response = call(**arguments)
    except botocore.exceptions.ClientError as error:
        response = error.response
    except botocore.exceptions.BotoCoreError:
        return None
    return int(response["ResponseMetadata"]["HTTPStatusCode"])


@contextmanager
def served(coordinators: int = 1) -> Iterator[tuple[Nodes, Endpoint]]:
    write("rows/0.parquet", k=range(1000))
    with cluster(2, coordinators) as nodes:
        endpoint = Endpoint(nodes)
        nodes.must("load", "t", "rows")
        yield nodes, endpoint


@case
def the_endpoint_refuses_what_was_signed_a_month_ago() -> str | None:
    then = datetime.now(UTC) - timedelta(days=30)
    with served() as (_, endpoint):
        file = endpoint.file()
        with (
            mock.patch.object(
                botocore.auth.HmacV1Auth, "_get_date", lambda _: f"{then:%a, %d %b %Y %T} GMT"
            ),
            mock.patch.object(botocore.auth, "get_current_datetime", lambda: then),
        ):
            signed = status(endpoint.client(signature_version="s3").get_object, **file)
            signer = endpoint.client(signature_version="s3v4")
            url = signer.generate_presigned_url("get_object", file, ExpiresIn=300 * 86400)
        session = requests.Session()
        session.trust_env = False
        presigned = session.get(url, verify=endpoint.key["ca_file"]).status_code
        is_refused = {signed, presigned} <= {400, 403}
        return unless(is_refused, f"a request got {signed}, and a presigned URL got {presigned}")


@case
def the_endpoint_honours_the_conditions_and_ranges_of_s3() -> str | None:
    with served() as (_, endpoint):
        s3, file = endpoint.client(), endpoint.file()
        about = s3.head_object(**file)
        for condition, wanted in [
            ({"IfNoneMatch": about["ETag"]}, 304),
            ({"IfModifiedSince": about["LastModified"]}, 304),
            ({"IfUnmodifiedSince": about["LastModified"] - timedelta(days=1)}, 412),
            ({"Range": "bytes=0-3"}, 206),
            ({"Range": "bytes=99999999-"}, 416),
        ]:
            for call in s3.get_object, s3.head_object:
                if (found := status(call, **file, **condition)) != wanted:
                    return f"{call.__name__} with {condition} got {found} for {wanted}"
    return None


@case
def the_endpoint_follows_the_replacement_of_every_coordinator() -> str | None:
    with served(coordinators=3) as (nodes, endpoint):
        for seat, (old, new) in enumerate([("c0", "c3"), ("c1", "c4"), ("c2", "c5")]):
            nodes.coordinators[seat] = new
            nodes.flags[1] = ",".join(map(nodes.address, nodes.coordinators))
            nodes.start(new)
            nodes.must("replace-coordinator", nodes.address(old), nodes.address(new))
            nodes.kill(old)
            nodes.wait_for(2)
        found = status(endpoint.client().get_object, **CHECKPOINT)
        return unless(found == 200, f"a reader got {found}")


@case
def the_endpoint_turns_to_another_holder_if_its_own_slow_disk_is_cold() -> str | None:
    for name in "w0", "w1":
        noise = random.Random(1)
        write(f"{name}/input/t/0.parquet", pad=[noise.randbytes(1024) for _ in range(48 << 10)])
    with cluster(2) as nodes:
        endpoint = Endpoint(nodes)
        nodes.must("attach", "t", "t")
        nodes.kill("w0")
        on_a_disk(nodes, "w0")
        file = endpoint.file()
        # The whole file then takes longer than the endpoint keeps a silent connection.
        disk("w0").set_rate(3e5)
        found = status(endpoint.client().get_object, **file, Range="bytes=-8")
        if found in (None, 503):
            return "a request for 8 bytes was kept waiting"
        return unless(found == 206, f"a request for 8 bytes got {found}")


@case
def the_only_holder_of_a_cold_file_gets_further_with_each_try_of_a_reader() -> str | None:
    noise = random.Random(1)
    write("w1/input/t/0.parquet", pad=[noise.randbytes(1024) for _ in range(48 << 10)])
    with cluster(2) as nodes:
        endpoint = Endpoint(nodes)
        nodes.must("attach", "t", "t", "--min-copies=1")
        # The endpoint's first check of a file would outlast its reader anyway.
        file, reader = endpoint.file(), endpoint.client(read_timeout=3)
        endpoint.client().head_object(**file)
        nodes.kill("w1")
        on_a_disk(nodes, "w1")
        disk("w1").set_rate(6e6)
        is_served = until(lambda: status(reader.get_object, **file, Range="bytes=-8") == 206)
        return unless(is_served, "each try began to read the file afresh")


class Trickle(socketserver.ThreadingTCPServer):
    """Stands before a worker. Once it `is_slow` it passes on 16 kB/s, so the worker is never silent for long."""

    daemon_threads, is_slow = True, False

    def __init__(self, worker: str) -> None:
        host, port = worker.split(":")
        super().__init__((host, 0), socketserver.BaseRequestHandler)
        self.worker, self.address = (host, int(port)), f"{host}:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request: Any, client_address: Any) -> None:
        with suppress(OSError), socket.create_connection(self.worker) as worker:
            threading.Thread(target=self.copy, args=(request, worker, False), daemon=True).start()
            self.copy(worker, request, True)

    def copy(self, source: socket.socket, sink: socket.socket, is_answer: bool) -> None:
        due = 0.0
        with suppress(OSError):
            while data := source.recv(1500):
                if is_answer and self.is_slow:
                    due = max(due, time.monotonic() - 1) + len(data) / 16_000
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@case
def the_endpoint_leaves_a_holder_that_only_trickles() -> str | None:
    for name in "w1", "w2":
        noise = random.Random(1)
        write(f"{name}/input/t/0.parquet", pad=[noise.randbytes(1024) for _ in range(4 << 10)])
    with cluster(2) as nodes, Trickle(nodes.address("w2")) as link:
        endpoint = Endpoint(nodes)
        nodes.start("w2", "--advertise", link.address)
        nodes.wait_for(3)
        nodes.must("attach", "t", "t")
        file, link.is_slow = endpoint.file(), True
        answer = endpoint.client().get_object(**file)["Body"].read()
        return unless(answer == Path("w1/input/t/0.parquet").read_bytes(), "it gave other bytes")


@case
def a_table_is_served_as_it_was_while_its_replacement_lacks_witnesses() -> str | None:
    others = ["w2", "w3", "w4", "w5"]
    with served(coordinators=3) as (nodes, endpoint):
        nodes.add(*others)
        awaited(lambda: all(knows_of(nodes, "w0", name) for name in others))
        nodes.must("load", "later", "rows")
        nodes.kill(*others)
        replace = ["sql", "FROM t WHERE k < 10", "--into=t", "--replace", "--stall-timeout=10s"]
        replaced = nodes.outcome(*replace)
        if replaced.code == 1:
            raise Missed("the replacement failed before it needed witnesses")
        if replaced.code != 3:
            return f"the replacement {replaced}"
        answer = endpoint.client().get_object(**endpoint.file())["Body"].read()
        if (rows := pq.read_table(pa.BufferReader(answer)).num_rows) != 1000:
            return f"a reader got {rows} rows"
        leased = arrow("cat", "t", "--lease=10m", *nodes.flags)
        if getattr(leased, "num_rows", None) != 1000:
            return f"a read under a lease got {leased}"
        found = status(endpoint.client().get_object, **CHECKPOINT)
        return unless(found == 200, f"a reader got {found}")


@case
def a_worker_serves_s3_with_a_certificate_that_can_sign_no_other() -> str | None:
    def shown() -> bytes | None:
        trust = ssl.create_default_context(cafile="keys/s3-ca.crt")
        with trust.wrap_socket(socket.create_connection((host, 7443)), server_hostname=host) as it:
            names = {name for _, name in it.getpeercert()["subjectAltName"]}
            assert names == {host, "localhost", "127.0.0.1"}, names
            return it.getpeercert(binary_form=True)

    with served() as (nodes, endpoint):
        host = endpoint.address.removesuffix(":7443")
        nodes.take_down("w0")
        os.mkdir("own")
        for name in "ca.crt", "node.crt", "node.key", "s3-ca.key":
            shutil.copy(f"keys/{name}", "own")
        usual, own = nodes.flags, [*nodes.flags[:-1], "own"]
        for problem in "keep s3-ca.key off the workers", f"it is not for {host}":
            flags = ["--listen", nodes.address("w0"), "--data=w0/data", *nodes.node_flags["w0"]]
            if problem not in (refusal := run("worker", *flags, *own).stderr):
                return f"a worker with no certificate of its own said: {refusal}"
            nodes.must("keys", "endpoint", "own", "elsewhere.example")
        os.remove("own/s3-ca.key")
        nodes.must("keys", "endpoint", "own", host)
        held, key = Path("own/s3-endpoint.pem").read_text(), Path("keys/s3-ca.key").read_text()
        if key.splitlines()[2] in held:
            return "the worker holds the authority's key"
        nodes.flags = own
        nodes.start("w0")
        nodes.flags = usual
        # The credentials are older than the certificate.
        file, first = endpoint.file(), shown()
        nodes.must("keys", "endpoint", "own", host)
        awaited(lambda: shown() != first)
        found = status(endpoint.client().get_object, **file)
        return unless(found == 200, f"a reader got {found}")


@case
def an_export_ends_beside_inserts() -> str | None:
    for number in range(24):
        pad = [random.randbytes(1000) for _ in range(500)]
        write(f"rows/{number}.parquet", k=[number] * 500, pad=pad)
    with cluster(2) as nodes:
        nodes.must("load", "t", "rows")
        nodes.kill(*nodes.workers)
        nodes.add(*nodes.workers, flags=("--bandwidth", "8Mbit"))
        export = nodes.begin("export", "t", "out", "--json")
        while not until(lambda: export.poll() is not None, 1):
            nodes.must("sql", "INSERT INTO t (k) VALUES (-1)")
        ended = end(export)
        return unless(ended.code == 0, f"the export {ended}")


@contextmanager
def attached_and_served() -> Iterator[tuple[Nodes, Endpoint]]:
    """Each of three workers has both files of `t`."""
    for worker, day in product(range(3), range(2)):
        write(f"w{worker}/input/t/{day}.parquet", k=range(day, 100))
    with cluster(3) as nodes:
        endpoint = Endpoint(nodes)
        nodes.must("attach", "t", "t")
        yield nodes, endpoint


@case
def a_leased_version_of_a_dropped_table_is_not_served_after_a_restore() -> str | None:
    with attached_and_served() as (nodes, endpoint):
        nodes.must("load", "other", "w0/input/t")
        s3, file = endpoint.client(), endpoint.file()
        nodes.must("attach", "t", "t", "--replace")
        back_up(nodes, "c0")
        nodes.must("drop", "t")
        awaited(lambda: status(s3.get_object, **file) == 400)
        nodes.kill("c0")
        restore("c0")
        nodes.start("c0")
        awaited(lambda: "recover" in nodes.outcome("tables").error)
        nodes.must("recover")
        is_served = until(lambda: status(s3.get_object, **file) == 200, 10)
        return unless(not is_served, "the dropped table's file is served again")


@case
def the_files_that_left_a_table_wait_for_its_reader_and_outlast_a_recovery_meanwhile() -> (
    str | None
):
    for day in range(3):
        write(f"w1/input/t/{day}.parquet", k=range(day, 100))
    with cluster(3) as nodes:
        endpoint = Endpoint(nodes)
        nodes.must("attach", "t", "t", "--replicate")
        file = endpoint.file()
        os.remove("w1/input/t/0.parquet")
        kept = nodes.must("attach", "t", "t", "--replicate", "--replace")["left"]["kept"]
        if not kept["awaits_readers"] or status(endpoint.client().get_object, **file) != 200:
            return f"the reader has lost its version to {kept}"
        nodes.lose_coordinators()
        nodes.must("recover")
        awaited(lambda: not nodes.must("status")["short"])
        rows = {name: len(nodes.read(name) or []) for name in nodes.tables()}
        return unless(rows == {"t": 197, kept["table"]: 100}, f"the tables have {rows}")


@case
def a_lease_on_a_file_that_has_expired_does_not_hold_up_a_retirement() -> str | None:
    with attached_and_served() as (nodes, endpoint):
        endpoint.file()
        for name in nodes.workers:
            os.remove(f"{name}/input/t/0.parquet")
        nodes.must("attach", "t", "t", "--replace")
        retirement = nodes.outcome("retire", nodes.address("w1"), stall_timeout(15))
        return unless(retirement.code == 0, f"retire {retirement}")


@case
def credentials_for_s3_can_be_revoked_by_name_after_a_recovery() -> str | None:
    with served() as (nodes, endpoint):
        nodes.lose_coordinators()
        nodes.must("recover")
        endpoint.file()
        revocation = nodes.outcome("keys", "revoke", "routing")
        return unless(revocation.code == 0, f"they still read, and their revocation {revocation}")
