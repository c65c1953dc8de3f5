"""The S3 server of a run with `--s3`, and the inputs that lie in it."""

import json
import os
import random
import secrets
import subprocess
import sys
import threading
from functools import cache
from io import BytesIO
from pathlib import Path

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

from cluster import shell
from data import FILES_OF_A_KIND, STORE_TABLES

PORT, BUCKET, REGION = 9000, "lake", "us-east-1"
ENDPOINT = f"http://127.0.0.1:{PORT}"
CATALOG = f"{ENDPOINT}/catalog"
FOR_DELTA = {"endpoint_url": ENDPOINT, "aws_access_key_id": "auditor", "aws_secret_access_key": "-", "region": REGION, "allow_http": "true"}
FOR_ICEBERG = {"s3.endpoint": ENDPOINT, "s3.access-key-id": "auditor", "s3.secret-access-key": "-", "s3.region": REGION}


def url(key):
    return f"s3://{BUCKET}/{key}"


def client():
    return boto3.client("s3", region_name=REGION, endpoint_url=ENDPOINT, aws_access_key_id="auditor", aws_secret_access_key="-")


class Store:
    """Only workers get credentials that it accepts."""

    def __init__(self, cluster):
        self.seed, self.talking, self.making = cluster.settings["seed"], threading.Lock(), threading.Lock()
        for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
            del os.environ[name]
        os.environ.update(AWS_ENDPOINT_URL=ENDPOINT, AWS_REGION=REGION, AWS_ACCESS_KEY_ID="stranger", AWS_SECRET_ACCESS_KEY="-", AWS_EC2_METADATA_DISABLED="true")
        self.secrets = {"AWS_SECRET_ACCESS_KEY": secrets.token_hex(20), "AWS_SESSION_TOKEN": secrets.token_hex(20), "PYICEBERG_CATALOG__LAKE__TOKEN": f"=worker/{secrets.token_hex(20)}"}
        self.credentials = os.environ | self.secrets | {"AWS_ACCESS_KEY_ID": "worker", "PYICEBERG_CATALOG__LAKE__URI": CATALOG}
        for prefix in [], cluster.inside("standby"):
            shell(*prefix, "ip", "link", "set", "lo", "up")
        words = [sys.executable, Path(__file__).with_name("store_server.py"), str(PORT), str(cluster.record.began), *cluster.hosts, "standby"]
        self.server = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(cluster.logs / "store.log", "w"), text=True)
        self.order("written")
        self.s3 = client()
        self.s3.create_bucket(Bucket=BUCKET)

    def order(self, order, **details):
        with self.talking:
            print(json.dumps({"order": order, **details}), file=self.server.stdin, flush=True)
            return json.loads(self.server.stdout.readline())

    def keys(self, prefix):
        return [entry["Key"] for page in self.s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix) for entry in page.get("Contents", [])]

    def get(self, key):
        return self.s3.get_object(Bucket=BUCKET, Key=key)["Body"].read()

    def put(self, key, rows, **options):
        pq.write_table(rows, content := BytesIO(), row_group_size=5000, **options)
        self.s3.put_object(Bucket=BUCKET, Key=key, Body=content.getvalue())

    def delete(self, prefix):
        for key in self.keys(prefix):
            self.s3.delete_object(Bucket=BUCKET, Key=key)

    def leaks(self, paths):
        """The files that hold one of the workers' secrets."""
        return [str(path) for path in paths if path.is_file() and any(secret.encode() in path.read_bytes() for secret in self.secrets.values())]

    def source(self, table, variant):
        with self.making:
            return self.make_source(table, variant)

    @cache
    def make_source(self, table, variant):
        """The URL and the file numbers of an input. In a Delta or Iceberg table, the files of one more number were added and deleted."""
        rng, kind, folder = random.Random(f"{self.seed} {table} {variant}"), table[:-1], f"inputs/{table}-{variant}"
        deleted, *numbers = rng.sample(range(FILES_OF_A_KIND), 1 + rng.choice([2, 4, 7]))
        read = lambda *numbers: pa.concat_tables(pq.read_table(f"pool/{kind}0-{number}.parquet") for number in numbers)
        parts, gone = [read(deleted, numbers[0]), read(*numbers[1:])], f"{kind}_id >= {deleted * 10**6} AND {kind}_id < {(deleted + 1) * 10**6}"
        if STORE_TABLES[table] == "parquet":
            for number in numbers:
                self.put(f"{folder}/{number}.parquet", read(number))
            return url(f"{folder}/"), sorted(numbers)
        if STORE_TABLES[table] == "delta":
            for part in parts:
                write_deltalake(url(folder), part, mode="append", storage_options=FOR_DELTA)
            DeltaTable(url(folder), storage_options=FOR_DELTA).delete(gone)
            return url(folder), sorted(numbers)
        catalog = SqlCatalog("audit", uri=f"sqlite:///catalog-{table}-{variant}", warehouse=url(folder), **FOR_ICEBERG)
        catalog.create_namespace("night")
        iceberg = catalog.create_table("night.input", parts[0].schema)
        for part in parts:
            iceberg.append(part)
        iceberg.delete(gone)
        return iceberg.metadata_location, sorted(numbers)
