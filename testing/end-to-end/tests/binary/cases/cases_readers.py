"""Readers of a cluster's tables: those of the workers' S3 endpoint, and `export`."""

import os
import random
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from itertools import product
from typing import Any
from unittest import mock

import boto3
import botocore.auth
import botocore.config
import botocore.exceptions
import requests
from cases_control import back_up, restore
from cases_disks import disk, on_a_disk
from cases_recovery import knows_of
from rig import (
    LONG_WAIT,
    Missed,
    Nodes,
    awaited,
    case,
    cluster,
    end,
    known_issue,
    patience,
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
@known_issue("B686", "got 200")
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
@known_issue("B690", "got 200")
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
@known_issue("B687", "got 503")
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
@known_issue("B688", "a request for 8 bytes was kept waiting", is_a_race=True)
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
        disk("w0").set_rate(1e6)
        reader = endpoint.client(read_timeout=patience(20))
        found = status(reader.get_object, **file, Range="bytes=-8")
        if found in (None, 503):
            return "a request for 8 bytes was kept waiting"
        return unless(found == 206, f"a request for 8 bytes got {found}")


@case
@known_issue("B689", "a reader got", is_a_race=True)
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
        found = status(endpoint.client().get_object, **CHECKPOINT)
        return unless(found == 200, f"a reader got {found}")


@case
@known_issue("B709", "dropped or replaced", is_a_race=True)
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
        awaited(lambda: status(s3.get_object, **file) != 200)
        nodes.kill("c0")
        restore("c0")
        nodes.start("c0")
        awaited(lambda: "recover" in nodes.outcome("tables").error)
        nodes.must("recover")
        is_served = until(lambda: status(s3.get_object, **file) == 200, 10)
        return unless(not is_served, "the dropped table's file is served again")


@case
def the_files_that_left_a_table_wait_for_its_reader_and_outlast_a_recovery_meanwhile() -> str | None:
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
@known_issue("B757", "exited 2")
def credentials_for_s3_can_be_revoked_by_name_after_a_recovery() -> str | None:
    with served() as (nodes, endpoint):
        nodes.lose_coordinators()
        nodes.must("recover")
        endpoint.file()
        revocation = nodes.outcome("keys", "revoke", "routing")
        return unless(revocation.code == 0, f"they still read, and their revocation {revocation}")
